//! The fields that free text states, as `Final inspection - Lot 4711` and `per drawing rev B` do.

use std::sync::LazyLock;

use regex::Regex;

use crate::kept::{self, Kept};
use crate::remembered::remembered;
use crate::words::{self, listed};
use crate::{Options, lots, table, units};

const CODE: &str = r"[\p{L}\p{N}]+(?:[./_-][\p{L}\p{N}]+)*";
/// The next code of a list.
static FURTHER: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = format!(
        r"(?i)^\s*(?:\([^()]{{0,64}}\)\s*)?(?<joint>(?:(?:[,;&+/|]|\b(?:and|or|und|et)\b)\s*)*)#?(?<code>{CODE})"
    );
    Regex::new(&pattern).expect("the pattern is fixed")
});
/// What may be the end of a range.
static LAST: LazyLock<Regex> = LazyLock::new(|| {
    let heading = r"(?:(?:no|nr|number)\b\.? ?|(?<heading>\p{L}+) (?:(?:no|nr|number)\b\.? ?)?)?#?";
    let pattern = format!(r"(?i)^(?<joint>{}|\s*[-–—]\s*){heading}(?<code>{CODE})", lots::UP_TO);
    Regex::new(&pattern).expect("the pattern is fixed")
});
/// What makes the number before it an hour or a day.
static TIME_OR_DATE: LazyLock<Regex> = LazyLock::new(|| {
    let months = "jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may [0-9]+|june?|july?|aug(?:ust)?|sept?(?:ember)?|oct(?:ober)?|(?:nov|dec)(?:ember)?";
    Regex::new(&format!(r"(?i)^(?::[0-9]|\.?\s*(?:{months}|[ap]\.?m|h|hrs?|hours?|uhr|o'clock)\b)"))
        .expect("the pattern is fixed")
});
const FILE_ENDINGS: &str = "csv tsv txt dfq dfd dfx qif xml xls xlsx pdf";
/// A number before one of these is a count.
const COUNTED: &str = "pc pcs piece pieces part parts off of ea each places samples x";
/// A heading, and a code after it.
static MENTION: LazyLock<Regex> = LazyLock::new(|| {
    let heading = r"lot|l/n|batch|charge|heat|ht|cavity|cavities|nest|work\s?order|wo|order|job|machine|operation|op|revision|rev|issue|iss|version";
    let gap = r"(?:/(?:lot|heat|batch))?(?:[\s.:=#_-]|\bn[°º]|\b(?:no|nr|number|code|id)\b)*";
    let pattern = format!(r"(?i)(?:^|[^\p{{L}}\p{{N}}])(?<heading>{heading})(?:e?s)?(?<gap>{gap})(?<code>{CODE})");
    Regex::new(&pattern).expect("the pattern is fixed")
});
/// A revision after one of these is the design's.
const DRAWINGS: &str = "drawing dwg drg print blueprint";
const PARTS: &str = "part pn";
/// After one of these, it is that document's own.
const DOCUMENTS: &str =
    "form spec specification procedure instruction plan program routine software standard template method";
/// The same, unless they are a part of a drawing's number.
const STANDARDS: &str = "iso din en astm ams asme ansi mil nas sae as wi sop qf";
/// The same, if nothing but its number stands between them.
const REPORTS: &str = "report sheet fair";

/// The heading that a label would have for the revision that follows `before`, and whether it may as well be the report's.
/// `None` if it is not the part's.
fn heading_of_revision(before: &str, word: &str, is_a_name: bool) -> Option<(&'static str, bool)> {
    let all = words::split(before);
    let is_a_word =
        |at: usize| all[at] == "as" && !all.get(at + 1).is_some_and(|next| next.starts_with(char::is_numeric));
    let stems = (0..all.len()).rev().filter(|&at| !is_a_word(at)).map(|at| all[at].trim_end_matches(char::is_numeric));
    let stems = Vec::from_iter(stems.filter(|it| !it.is_empty()));
    let last = stems.first().filter(|_| before.trim_end().ends_with(char::is_alphanumeric));
    match stems.iter().find(|it| [DRAWINGS, PARTS, DOCUMENTS].iter().any(|list| listed(list, it))) {
        Some(owner) if listed(DOCUMENTS, owner) => None,
        Some(owner) if listed(DRAWINGS, owner) => Some(("drawing rev", false)),
        _ if stems.iter().any(|it| listed(STANDARDS, it)) || last.is_some_and(|it| listed(REPORTS, it)) => None,
        _ if word == "version" || word.starts_with("iss") && last.is_some_and(|it| !listed("per to iaw", it)) => None,
        None if is_a_name => None,
        _ => Some(("rev", stems.first().is_some_and(|it| listed(REPORTS, it)))),
    }
}

/// Whether the number before this text is a quantity, as in `heat 500 °C`.
fn starts_with_a_unit(after: &str) -> bool {
    let near = &after[..after.floor_char_boundary(64)];
    units::among_words(near).next().is_some_and(|(place, unit)| near[..place.start].trim().is_empty() && unit.is_some())
}

/// The same, or a count, as in `20 pcs`.
fn is_a_quantity(after: &str) -> bool {
    let next = after.trim_start().split(|c: char| !c.is_alphanumeric()).next().unwrap_or_default();
    starts_with_a_unit(after) || listed(COUNTED, &next.to_lowercase())
}

/// The next code of a list that starts with `first`, as in `Heat H9; H10 and 4410`, and the text after it.
fn next_code<'a>(first: &str, after: &'a str) -> Option<(&'a str, &'a str)> {
    let found = FURTHER.captures(after)?;
    let code = found.name("code")?;
    let after = &after[code.end()..];
    let code = code.as_str();
    let are_letters = |it: &str| it.len() == first.len() && it.bytes().all(|byte| byte.is_ascii_uppercase());
    let is_alike = lots::are_alike(&[first, code]) || [first, code].into_iter().all(are_letters) && code != "OK";
    let is_a_number = !code.contains(char::is_alphabetic);
    let is_a_date = code.matches(['-', '.', '/']).count() == 2;
    let may_be_one = code.contains(char::is_numeric) && !(is_a_number && (is_a_quantity(after) || is_a_date));
    let is_a_time = after.strip_prefix(':').is_some_and(|rest| rest.starts_with(char::is_numeric));
    // As the `OP20` of `Heat H9, OP20` is.
    let is_another_field = MENTION.is_match(code) && !MENTION.is_match(first);
    ((is_alike || may_be_one && !found["joint"].is_empty()) && !is_a_time && !is_another_field).then_some((code, after))
}

/// The codes and ranges that a list has besides its `first` code, as in `lots 4700, 4710 to 4712`.
fn rest_of_list(name: &str, heading: &str, first: &str, after: &str, options: &Options) -> Vec<String> {
    let (mut all, mut code, mut after) = (Vec::new(), first, after);
    while all.len() <= kept::MENTIONS_MAX {
        // Unlike numbers may be a count, as in `lot 4711, 10 to 12 pcs`.
        let may_start_one = code == first || lots::are_alike(&[first, code]);
        if let Some((range, rest)) = range_from(name, heading, code, after, options).filter(|_| may_start_one) {
            all.push(range);
            after = rest;
        }
        let Some(next) = next_code(first, after) else { break };
        (code, after) = next;
        all.push(code.to_owned());
    }
    all
}

/// The range that starts with `first`, as in `lots 4710 to 4712`, and the text after it. `heading` is the word before it.
fn range_from<'a>(
    name: &str,
    heading: &str,
    first: &str,
    after: &'a str,
    options: &Options,
) -> Option<(String, &'a str)> {
    let found = LAST.captures(after)?;
    let (last, is_ours) = (found.name("code")?, |word: &str| word.eq_ignore_ascii_case(heading));
    let range = [first, &found["joint"], last.as_str()].concat();
    let (rest, is_a_dash) = (&after[last.end()..], found["joint"].contains(lots::DASHES));
    let is_alike =
        lots::are_alike(&[first, last.as_str()]) || last.len() > first.len() && last.as_str().parse::<u64>().is_ok();
    let names = lots::in_range(name, &range, options);
    let is_a_range = names.as_ref().map_or(is_alike && !is_a_quantity(rest), |it| !it.is_empty());
    // A dash also stands before a time, a date or a count, as in `Machine 3 - 10:30`.
    let is_short = |digits: usize| last.len() <= digits && last.as_str().parse::<u16>().is_ok();
    let is_a_time = is_short(2) && TIME_OR_DATE.is_match(rest) && (is_a_dash || rest.starts_with(':'));
    let counts_a_word = is_short(3) && rest.trim_start().starts_with(char::is_alphabetic) && names.is_err();
    let is_another_number = is_a_time || is_a_dash && (is_a_quantity(rest) || counts_a_word);
    let is_a_code = found.name("heading").map_or(!is_another_number, |it| is_ours(it.as_str()));
    (is_a_range && is_a_code).then_some((range, rest))
}

/// Whether a text has any word that may state a field.
pub(crate) fn may_be_in(text: &str) -> bool {
    remembered!(text, bool, MENTION.is_match(text))
}

/// What a text states. A name comes with its `label`, which may be empty.
fn all_in(label: Option<&str>, text: &str, options: &Options) -> Vec<Kept> {
    if !may_be_in(text) {
        return Vec::new();
    }
    let (mut all, mut from) = (Vec::new(), 0);
    while let Some(found) = MENTION.captures_at(text, from) {
        let [heading, code] = ["heading", "code"].map(|name| found.name(name).expect("it is in each match"));
        from = heading.end();
        let (word, after) = (heading.as_str().to_lowercase(), &text[code.end()..]);
        let is_a_code = match code.as_str() {
            code if found["gap"].is_empty() => {
                let is_a_capital =
                    code.len() == 1 && code != code.to_lowercase() && heading.as_str().ends_with(char::is_lowercase);
                code.starts_with(char::is_numeric) || is_a_capital
            }
            code if code.contains(char::is_numeric) => true,
            code if code.len() == 1 => code != "a" || !after.trim_start().starts_with(char::is_alphabetic),
            code if code.len() > 2 && !found["gap"].contains(|c: char| c.is_alphabetic() || c == '#') => false,
            code => code == code.to_uppercase() && !listed("OK NO NR OF IS IN TO AT ON BY ID", code),
        };
        let heading = match &*word {
            _ if !is_a_code || starts_with_a_unit(after) => None,
            "rev" | "revision" | "issue" | "iss" | "version" => heading_of_revision(
                &format!("{} {}", label.unwrap_or_default(), &text[..heading.start()]),
                &word,
                label.is_some(),
            ),
            "l/n" => Some(("lot", false)),
            "charge" => Some(("batch", false)),
            // `Ht 25` may be a height.
            "ht" => found["gap"].contains(['#', 'n', 'N']).then_some(("heat", false)),
            "cavities" => Some(("cavity", false)),
            word => Some((word, false)),
        };
        let Some(((heading, is_in_doubt), (name, rank))) = heading.and_then(|it| Some((it, table::usual_of(it.0)?)))
        else {
            continue;
        };
        let usual = Some((name, if is_in_doubt { kept::DOUBTFUL_RANK } else { rank }));
        // As in `Lot 4711/Heat H9`.
        let cut = code.as_str().split_once('/').filter(|it| table::usual_of(it.1).is_some());
        let is_a_list = cut.is_none() && kept::RECALLED.contains(&name);
        let rest = if is_a_list { rest_of_list(name, &word, code.as_str(), after, options) } else { Vec::new() };
        let of_a_file = || code.as_str().rsplit_once('.').filter(|it| listed(FILE_ENDINGS, &it.1.to_lowercase()));
        let first = cut.or_else(of_a_file).map_or(code.as_str(), |it| it.0);
        for code in [first].into_iter().chain(rest.iter().map(String::as_str)) {
            all.push(Kept { is_mentioned: true, ..Kept::new(heading, usual, code).ignored_as(text) });
            if all.len() > kept::MENTIONS_MAX {
                return all;
            }
        }
    }
    all
}

/// A title or a remark states a field as a label does.
pub(crate) fn in_remark(text: &str, options: &Options) -> Vec<Kept> {
    let mut all = all_in(None, text, options);
    all.retain(|it| !options.ignores(text) && !options.ignores(it.heading()));
    all
}

/// A name, such as a description or a material, may speak of another operation or of a cavity that is a feature. So it
/// states a lot or a heat, and a drawing's or a part's revision only where nothing else does.
pub(crate) fn in_name(label: &str, text: &str, options: &Options) -> Vec<Kept> {
    let weighed = |kept: Kept| match kept.usual? {
        _ if options.ignores(text) || options.ignores(kept.heading()) => None,
        // `Lot: Lot 7` says it once.
        (name, _) if table::usual_of(label).is_some_and(|own| own.0 == name) => None,
        (kept::LOT | kept::HEAT, _) => Some(kept),
        (name @ kept::REVISION, _) => Some(Kept { usual: Some((name, kept::LAST_RANK)), ..kept }),
        _ => None,
    };
    all_in(Some(label), text, options).into_iter().filter_map(weighed).collect()
}

/// For a field of no known meaning, whose revision may be that of anything.
pub(crate) fn lots_in(text: &str, options: &Options) -> Vec<Kept> {
    let mut all = in_name("", text, options);
    all.retain(|it| it.usual.is_some_and(|it| kept::RECALLED.contains(&it.0)));
    all
}
