//! The units that stand among other words, as in `0.05 MAX (mm)`, `HRC 58-62` and `Runout [in]`.

use std::ops::Range;
use std::sync::LazyLock;

use regex::Regex;

use crate::remembered::remembered;
use crate::words::{self, listed};

/// Units whose spellings the laws do not know. Each is followed by its spellings, without case, spaces and signs.
const FURTHER: [(&str, &str); 37] = [
    ("Nm", "nm"),
    ("Ncm", "ncm"),
    ("in-lb", "inlb inlbs inlbf lbin lbfin"),
    ("ft-lb", "ftlb ftlbs ftlbf lbft lbfft"),
    ("kN", "kn"),
    ("lbf", "lbf"),
    ("lb", "lb lbs"),
    ("oz", "oz"),
    ("mg", "mg"),
    ("MPa", "mpa"),
    ("kPa", "kpa"),
    ("N/mm²", "n/mm² n/mm2"),
    ("mbar", "mbar"),
    ("ksi", "ksi"),
    ("°C", "°c degc ℃"),
    ("°F", "°f degf"),
    ("HB", "hb bhn"),
    ("HV1", "hv1"),
    ("HV10", "hv10"),
    ("daNm", "danm"),
    ("mm²", "mm² mm2"),
    ("HBW", "hbw"),
    ("HRA", "hra"),
    ("HRB", "rockwellb"),
    ("HRC", "rockwellc rc"),
    ("Shore A", "shorea"),
    ("Shore D", "shored"),
    ("Hz", "hz"),
    ("kHz", "khz"),
    ("rpm", "rpm"),
    ("mV", "mv"),
    ("mA", "ma"),
    ("ohm", "ohm ohms ω"),
    ("ml", "ml"),
    ("ppm", "ppm"),
    ("%IACS", "%iacs"),
    ("h", "hr hrs hours"),
];
/// These may also be a datum or a modifier, so their case counts.
const LETTERS: [&str; 6] = ["m", "g", "s", "N", "V", "J"];
/// These are also plain words.
const WORDS_TOO: &str = "in bar mil rad";

/// A word, with those that a sign joins to it.
static WORD: LazyLock<Regex> = LazyLock::new(|| {
    let of_two =
        r"(?i:(?:shore|rockwell) [a-d]|% ?iacs|(?:°|deg) ?[cf]|(?:in|ft)\.? lb[sf]?|lbf? (?:in|ft)$|(?-i:N m))\b";
    Regex::new(&format!(r#"{of_two}|\p{{L}}[\p{{L}}\p{{N}}]*(?:[·⋅*./-]\p{{L}}[\p{{L}}\p{{N}}]*)*|[°℃%"]"#))
        .expect("the pattern is fixed")
});

/// The usual spelling of a unit that the laws do not list.
pub(crate) fn further(text: &str) -> Option<&'static str> {
    remembered!(text, Option<&'static str>, {
        if text == "nm" {
            return Some("nm");
        }
        let plain = text.to_lowercase().replace([' ', '·', '⋅', '*', '.', '-'], "");
        FURTHER.iter().find(|(_, spellings)| listed(spellings, &plain)).map(|it| it.0)
    })
}

/// Matches the units that are written in letters.
pub(crate) fn pattern() -> String {
    let lists = twinlaw_history::units::SPELLINGS.into_iter().chain(FURTHER.map(|it| it.1));
    let all = lists.flat_map(|list| list.split(' ')).chain(FURTHER.map(|it| it.0));
    Vec::from_iter(all.filter(|it| it.len() > 1 && it.ends_with(char::is_alphabetic)).map(regex::escape)).join("|")
}

/// Each word of a text by its place, with the unit that it is.
pub(crate) fn among_words(text: &str) -> impl Iterator<Item = (Range<usize>, Option<&'static str>)> {
    WORD.find_iter(text).map(|word| (word.range(), unit_at(text, word.range())))
}

fn is_bracketed(text: &str, place: &Range<usize>) -> bool {
    let before = text[..place.start].trim_end();
    // `Hole(s)` and `Corner (RAD)` have none.
    !matches!(&text[place.clone()], "s" | "RAD" | "Rad")
        && before.strip_suffix("in").unwrap_or(before).ends_with(['(', '['])
        && text[place.end..].trim_start_matches([' ', '.']).starts_with([')', ']'])
}

fn follows_a_number(text: &str, place: &Range<usize>) -> bool {
    let last = text[..place.start].trim_end_matches([' ', '-']).rsplit(|c: char| !c.is_ascii_alphanumeric()).next();
    last.is_some_and(|it| it.trim_start_matches(['R', 'x', 'X']).parse::<u128>().is_ok())
}

fn unit_at(text: &str, place: Range<usize>) -> Option<&'static str> {
    let (before, word, after) = (text[..place.start].trim_end(), &text[place.clone()], &text[place.end..]);
    let letter = LETTERS.into_iter().find(|&it| it == word);
    let is_a_letter = word.len() == 1 && word.starts_with(char::is_alphabetic);
    let unit = if is_a_letter { letter } else { words::unit(word).or_else(|| further(word)) }?;
    let follows_digits = before.ends_with(|c: char| c.is_ascii_digit());
    let follows_a_limit = || words::split(before).last().is_some_and(|it| listed("max min tir fim", it));
    let is_last = || {
        let next = after.trim_start().split(|c: char| !c.is_alphabetic()).next().unwrap_or_default().to_lowercase();
        !before.is_empty() && (next.is_empty() || listed("max min", &next))
    };
    let is_one = match &*word.to_lowercase() {
        _ if is_a_letter && crate::callout::names_a_zone(text) => false,
        // As in `V groove`, `lead in` and `tie bar`.
        _ if is_a_letter && words::split(after).first().is_some_and(|next| crate::wording::is_a_feature(next)) => false,
        "in" | "bar"
            if !before.ends_with(['(', '['])
                && words::split(before).last().is_some_and(|it| listed("lead run tie", it)) =>
        {
            false
        }
        _ if follows_digits || is_bracketed(text, &place) => true,
        "\"" | "rad" => false,
        _ if is_a_letter => follows_a_limit(),
        word if listed(WORDS_TOO, word) => is_last() || follows_a_limit() && word != "in",
        _ => true,
    };
    is_one.then_some(unit)
}

/// The unit that a name gives its values, as `Runout (mm)` and `Hardness HRC` do. That of `Depth of the 5 mm hole` is
/// only its number's.
pub(crate) fn of_name(text: &str) -> Option<&'static str> {
    remembered!(text, Option<&'static str>, {
        among_words(text).find_map(|(place, unit)| {
            // Out of brackets, `RC` or `MA` is more often a part of a name.
            let is_plain = words::unit(&text[place.clone()]).is_some_and(|it| it.len() > 1)
                && !listed(WORDS_TOO, &text[place.clone()].to_lowercase());
            unit.filter(|_| is_bracketed(text, &place) || is_plain && !follows_a_number(text, &place))
        })
    })
}
