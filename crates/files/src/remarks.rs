//! What free text says about the result beside it, which no value or verdict may show.

use std::sync::LazyLock;

use regex::{Captures, Regex};

use crate::number::{self, Decimal, Limits};
use crate::remembered::remembered;
use crate::sheet::Measure;
use crate::words::{self, TROUBLE, listed};

/// These tell of a state. `Crack`, `burr` or `leak` may only name a check.
const STATES: &str = "cracked fractured broken damaged dented scratched gouged chipped pitted corroded rusty warped \
    deformed leaking leaked missing failed rejected scrapped nok nio oot nonconforming defective \
    discrepant unacceptable quarantined gerissen beschädigt fehlerhaft fissuré rebuté refusé rechazado";
const FINDINGS: &str = "found detected observed seen noted present";
/// With one of these, a clause says what must be, and not what is.
const DEMANDS: &str = "no not none never without free zero must shall should may be if any whether check inspect \
    verify ensure confirm look examine remove replace reject report allowed permitted max edge edges corner corners";
/// Trouble words that are also plain names of operations, features or records.
const NO_DEFECTS: &str = "hold repair rework estimated";

/// A number just after one of these is a measured value.
const MEASURED: &str = "actual actually act measured measures meas remeasured recheck rechecked retest reads read \
    reading value result found got ist istwert gemessen mesuré";
/// A number just after one of these is not.
const NOT_MEASURED: &str = "rev revision issue version v section para paragraph per sheet page table fig figure item \
    note op operation step nominal nom target min max minimum maximum tol tolerance limit lsl usl spec ref basic \
    temp temperature humidity gauge gage pin probe tip stylus offset bonus at depth no char balloon zone";

static NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r#"(?<word>\p{L}+)?(?<gap>(?:[\s.:=(]|\bis\b|\bwas\b|\bof\b)*?)[øØ⌀]?(?<number>-?(?:\d+(?:[.,]\d+)*|\.\d+))(?<after>\s?[\p{L}°"%]+|[-/:]\d)?"#;
    Regex::new(pattern).expect("the pattern is fixed")
});

/// Whether a description reports a bad state, as `cracked` and `crack found` do. Most name a check or make a demand, as
/// `Crack test`, `must not be cracked` and `sharp edges broken` do.
pub(crate) fn reports_trouble(text: &str) -> bool {
    remembered!(text, bool, {
        text.split([',', ';', '.', '\n']).any(|clause| {
            let words = words::split(clause);
            let has = |list| words.iter().any(|word| listed(list, word));
            let is_about_edges = |word: &String| word.starts_with("edge") || word.starts_with("corner");
            let is_demand = words.iter().any(|word| listed(DEMANDS, word) && (!is_about_edges(word) || has("broken")));
            let is_demand =
                is_demand && !words.windows(2).any(|pair| pair[0] == "no" && number::parse(&pair[1]).is_some());
            !is_demand && (has(STATES) || has(FINDINGS) && words.iter().any(|word| is_defect(word)))
        }) && !is_a_list_of_what_must_not_be(text)
    })
}

/// As in `No cracked, chipped or missing teeth`, whose first word governs the rest.
fn is_a_list_of_what_must_not_be(text: &str) -> bool {
    let words = words::split(text);
    !text.contains([';', '\n']) && words.iter().any(|word| listed("or nor and", word)) && {
        words.iter().take_while(|word| !listed(STATES, word)).any(|word| listed(DEMANDS, word))
    }
}

fn is_defect(word: &str) -> bool {
    let is_listed =
        |word: &str| listed(TROUBLE, word) && !listed(NO_DEFECTS, word) || listed("leak pore pit chip", word);
    is_listed(word) || word.strip_suffix('s').is_some_and(is_listed) || word.strip_suffix("es").is_some_and(is_listed)
}

/// Whether the text demands that there be none of some defect, and gives no number that a value could be about.
pub(crate) fn demands_none(text: &str) -> bool {
    remembered!(text, bool, {
        let words = words::split(text);
        words.iter().any(|word| listed("no none zero without free absence keine", word))
            && words.iter().any(|word| is_defect(word))
            && !words.windows(2).any(|pair| pair[0] == "no" && pair[1] == "of")
            && !text.contains(char::is_numeric)
    })
}

/// A measured value in a remark that the limits fail. With no limits, any but the recorded one, since a plan may fail it.
pub(crate) fn other_value(text: &str, beside: Measure) -> Option<Decimal> {
    let text = text.to_lowercase().replace("re-", "re");
    // The word after one number may be the word before the next, as in `hole 3 actual 2.5`.
    let next = |last: &Captures| {
        let word = last.name("after").filter(|after| listed(MEASURED, after.as_str().trim_start()));
        NUMBER.captures_at(&text, word.map_or(last.get_match().end(), |word| word.start()))
    };
    std::iter::successors(NUMBER.captures(&text), next).find_map(|found| {
        let part = |name| found.name(name).map_or("", |it| it.as_str());
        let (word, digits, after) = (part("word"), part("number"), part("after").trim_start());
        let number = number::parse(&digits.replace(',', "."))?;
        let before = text[..found.get_match().start()].trim_end();
        let is_in_a_name = !word.is_empty() && part("gap").is_empty() || after.starts_with(['-', '/', ':']);
        let rest = &text[found.get_match().end()..];
        let is_a_limit = word.is_empty() && before.ends_with(['±', '+', '/', '<', '>', '≤', '≥', '#', '-', '§'])
            || rest.starts_with(char::is_numeric)
            || rest.trim_start().starts_with(['±', '+']);
        let unit = words::unit(after).filter(|_| after != "in");
        let is_other_unit = unit.is_some() && words::one_unit([beside.unit, unit]).is_err() || after.starts_with("°c");
        let is_a_count =
            !digits.contains(['.', ',']) && unit.is_none() && listed("x times places pcs pieces points", after);
        if is_in_a_name || is_a_limit || is_other_unit || is_a_count || listed("max min ref basic c f", after) {
            return None;
        }
        let is_only_a_number = found.get_match().len() == text.trim().len() && word.is_empty();
        let is_fraction = digits.contains(['.', ',']);
        let is_other = match (listed(MEASURED, word), beside.limits.is_open()) {
            (true, true) => beside.value.is_none_or(|value| Limits::between(value, value).exclude(number)),
            (true, false) => beside.limits.exclude(number),
            (false, _) if !is_fraction || listed(NOT_MEASURED, word) => false,
            (false, _) => beside.limits.exclude(number) && (is_only_a_number || is_near(number, beside.limits)),
        };
        is_other.then_some(number)
    })
}

/// A measured value that stops a part, in a remark on one of its results or on all of it. A result that fails stops it anyway.
pub(crate) fn unrecorded_value(text: &str, result: Option<Measure>) -> Option<Decimal> {
    match result {
        Some(result) if result.fails() => None,
        Some(result) => other_value(text, result),
        None => any_value(text),
    }
}

/// A measured value in a text that is about no one result, as in `C1 actual 10.5`.
pub(crate) fn any_value(text: &str) -> Option<Decimal> {
    let may_have = text.contains(['.', ',']) && text.contains(char::is_alphabetic);
    may_have.then(|| other_value(text, Measure::default()))?.filter(|value| value.scale() > 0)
}

/// Whether a number is of the size of a limit, and so is likely about the same quantity.
fn is_near(number: Decimal, limits: Limits) -> bool {
    let is_under_twice = |a, b| number::add(b, b).is_ok_and(|twice| !Limits::either_way(twice).exclude(a));
    let mut limits = [limits.lower, limits.upper].into_iter().flatten();
    limits.any(|limit| is_under_twice(number, limit) && is_under_twice(limit, number))
}
