//! The names by which a recall may seek a lot, a heat or the like, given the text that a file has for it.

use std::sync::LazyLock;

use regex::Regex;
use twinlaw_history::entry::limits::MAX_FIELD_TEXT_BYTES;

use crate::remembered::remembered;
use crate::report::quoted;
use crate::{Options, kept, words};

/// The most names that one text may list.
const LISTED_MAX: usize = 32;
/// What stands between the ends of a range.
pub(crate) const UP_TO: &str = r"\s+(?:to|thru|through|bis)\s+|\s*(?:\.{2,3}|…|~)\s*";

pub(crate) const DASHES: [char; 3] = ['-', '–', '—'];

fn fixed(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is fixed")
}

/// The parts of a text between the signs of a list.
pub(crate) fn pieces(text: &str) -> Vec<&str> {
    let pieces = text
        .split([',', ';', '&', '+', '|', '\n', '、', '，', '；'])
        .flat_map(|it| it.split(" and "))
        .flat_map(|it| it.split(" / "));
    pieces.map(str::trim).filter(|it| !it.is_empty()).collect()
}

/// Whether these are several codes of one make, as `H-8` and `H-10` are, and `2026` and `14` are not.
pub(crate) fn are_alike(codes: &[&str]) -> bool {
    let shape = |code: &str| {
        let mut shape = Vec::from_iter(code.chars().map(|c| (c.is_numeric(), c.is_alphabetic())));
        if code.contains(char::is_alphabetic) {
            shape.dedup();
        }
        shape
    };
    codes.len() > 1 && codes[0].contains(char::is_numeric) && codes.iter().all(|it| shape(it) == shape(codes[0]))
}

/// Codes that differ only in the rising number that ends them.
struct Range<'a> {
    stem: &'a str,
    width: usize,
    from: u64,
    to: u64,
}

impl<'a> Range<'a> {
    fn between(first: &'a str, last: &'a str) -> Option<Self> {
        let [(stem, from), (own, to)] =
            [first, last].map(|it| it.split_at(it.trim_end_matches(|c: char| c.is_ascii_digit()).len()));
        let (width, from, to) = (from.len(), from.parse::<u64>().ok()?, to.parse::<u64>().ok()?);
        let is_a_range = width <= MAX_FIELD_TEXT_BYTES && (own.is_empty() || own == stem) && from < to;
        is_a_range.then_some(Self { stem, width, from, to })
    }

    /// `None` if there are too many.
    fn names(&self) -> Option<Vec<String>> {
        let Self { stem, width, from, to } = *self;
        (to - from < LISTED_MAX as u64).then(|| (from..=to).map(|number| format!("{stem}{number:0width$}")).collect())
    }

    /// Whether its ends look like two of a series, as in `H1-H90` and `4710-4750`, and unlike `2026-4712`.
    fn is_of_one_series(&self) -> bool {
        !self.stem.is_empty() || self.to - self.from <= (self.from / 10).max(100)
    }
}

/// The `4711` of `Lot 4711`, `No. 4711` and `#4711`.
fn without_its_heading(text: &str) -> &str {
    static HEADING: LazyLock<Regex> = LazyLock::new(|| {
        let words = r"lot|batch|heat|ht|l/n|charge|work|wo|order|job|cavity|cav|nest|machine|no|nr|n[°º]|number|id";
        fixed(&format!(r"(?i)^(?:(?:{words})(?:e?s)?[\s.:#]+|#\s*)+"))
    });
    HEADING.find(text).map(|it| &text[it.end()..]).filter(|it| it.contains(char::is_numeric)).unwrap_or(text)
}

/// The codes of a range of the field `name`. A dash may also be within one code, so one that makes no range refuses nothing.
pub(crate) fn in_range(name: &str, piece: &str, options: &Options) -> Result<Vec<String>, String> {
    static RANGE: LazyLock<Regex> =
        LazyLock::new(|| fixed(&format!(r"(?i)^(\S*[0-9]\S*?)(?:{UP_TO})(?:\p{{L}}+\.? )?(\S*[0-9]\S*)")));
    let refusal = || format!("{} is no plain range of up to {LISTED_MAX} names, so list each one", quoted(piece));
    if let Some(found) = RANGE.captures(piece) {
        return Range::between(&found[1], &found[2]).and_then(|it| it.names()).ok_or_else(refusal);
    }
    // The lot `26-41` is a year and a week.
    let digits_min = if [kept::CAVITY, kept::MACHINE].contains(&name) { 1 } else { 3 };
    let is_a_number = |it: &str| it.len() >= digits_min && it.parse::<u64>().is_ok();
    let bare = piece.split(" (").next().unwrap_or(piece);
    let ends = bare
        .match_indices(DASHES)
        .map(|(at, dash)| (bare[..at].trim(), without_its_heading(bare[at + dash.len()..].trim())));
    let mut ends = ends.take(4).filter(|&(first, last)| {
        (last.len() >= digits_min || last.starts_with(char::is_alphabetic))
            && (are_alike(&[first, last]) || [first, last].into_iter().all(is_a_number))
    });
    let Some(range) = ends.find_map(|(first, last)| Range::between(first, last)) else { return Ok(Vec::new()) };
    let doubt = format!("{} range", name.replace('_', " "));
    if !range.is_of_one_series() || options.ignores(&doubt) {
        return Ok(Vec::new());
    }
    range.names().ok_or_else(|| format!("{}; if it is one name, give --ignore {}", refusal(), quoted(&doubt)))
}

/// Each name that a piece may list, as `H-8/H-9` does. Any code among its words may be the name, as in `Acme 4712`.
fn listed_in(piece: &str) -> Vec<&str> {
    let codes = Vec::from_iter(
        piece.split(|c: char| c.is_whitespace() || "/\\()".contains(c)).filter(|it| it.contains(char::is_numeric)),
    );
    if are_alike(&codes) {
        return codes;
    }
    let whole = piece.split(" (").next().unwrap_or(piece).trim_end_matches('.');
    let all = Vec::from_iter(whole.split('(').next().unwrap_or(whole).split_whitespace());
    let is_a_name = |it: &str| it.contains(char::is_numeric) && (it.len() > 2 || it.starts_with(char::is_alphabetic));
    // The number of `AB 4711` is a part of its code, and that of `500 kg` is a quantity.
    let is_a_prefix = |it: &str| it.len() <= 3 && it.bytes().all(|byte| byte.is_ascii_uppercase());
    let stands_alone = |&at: &usize| {
        let follows_a_prefix = at > 0 && is_a_prefix(all[at - 1]) && all[at].starts_with(char::is_numeric);
        !follows_a_prefix && all.get(at + 1).is_none_or(|it| words::unit(it).is_none())
    };
    let lists = (0..all.len()).filter(stands_alone).map(|at| all[at].split(['/', '\\']));
    let names = lists.filter(|list| list.clone().all(is_a_name)).flatten();
    let first = codes.first().map(|it| it.trim_end_matches('.')).filter(|it| it.starts_with(char::is_alphabetic));
    let mut names = Vec::from_iter([whole].into_iter().chain(first).chain(names));
    names.dedup();
    names
}

/// The `4711` that a spreadsheet may have saved as `4,711` or `4711.0`.
fn unformatted(text: &str) -> Option<String> {
    static FORMATTED: LazyLock<Regex> =
        LazyLock::new(|| fixed(r"^([1-9][0-9]{0,2}(?:[.,'\s][0-9]{3})+|[0-9]+)(?:[.,]00?)?$"));
    Some(FORMATTED.captures(text)?[1].replace(|c: char| !c.is_ascii_digit(), ""))
}

/// Each name but the text itself. An error goes after the field's name.
pub(crate) fn further_names(name: &str, text: &str, options: &Options) -> Result<Vec<String>, String> {
    // An option can only take a range away.
    let has_none = || list_further_names(name, text, &Options::default()) == Ok(Vec::new());
    if remembered!(&[name, "=", text].concat(), bool, has_none()) {
        return Ok(Vec::new());
    }
    list_further_names(name, text, options)
}

fn list_further_names(name: &str, text: &str, options: &Options) -> Result<Vec<String>, String> {
    let mut names = Vec::new();
    for piece in pieces(text).into_iter().map(without_its_heading) {
        let range = in_range(name, piece, options)?;
        let listed = listed_in(piece).into_iter().filter(|it| !range.iter().any(|other| other == it));
        names.extend(listed.filter(|&it| it != text && !it.is_empty()).map(str::to_owned));
        names.extend(range);
        if names.len() > LISTED_MAX {
            return Err(format!("lists more than {LISTED_MAX} names"));
        }
    }
    // `WO 1, WO 2` may also be recalled as it is written.
    let headed = pieces(text).into_iter().filter(|&it| it != without_its_heading(it)).flat_map(listed_in);
    names.extend(headed.map(str::to_owned).chain(unformatted(text)).filter(|it| it != text));
    Ok(names)
}

#[test]
fn a_text_with_no_further_names_has_none_whatever_is_ignored() {
    let pieces = ["", "H-8", "H-10", "4710", "4712", "9999", "3", "Lot ", "-", " to ", ", ", "/", ".0"];
    let texts = pieces.iter().flat_map(|a| pieces.iter().flat_map(move |b| pieces.map(|c| [*a, *b, c].concat())));
    let options = Options { ignore: vec!["lot range".into(), "cavity range".into()], ..Options::default() };
    for text in texts {
        for name in [kept::LOT, kept::CAVITY, kept::HEAT] {
            assert_eq!(further_names(name, &text, &options), list_further_names(name, &text, &options));
        }
    }
}
