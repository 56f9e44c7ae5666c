//! The three ways in which a cell gives a verdict.

use super::fields::Field;
use crate::number;
use crate::report::quoted;
use crate::words::{self, Verdict};

pub(crate) const FIELDS: [Field; 3] = [Field::Verdict, Field::Conforms, Field::Failed];

pub(crate) fn yes_or_no(text: &str) -> Option<bool> {
    match text.to_lowercase().as_str() {
        "yes" | "y" | "true" | "1" | "✓" | "✔" => Some(true),
        "no" | "n" | "false" | "0" => Some(false),
        _ => None,
    }
}

pub(super) fn is_a_tick(text: &str) -> bool {
    matches!(text.trim(), "x" | "X" | "1" | "✓" | "✔" | "✗" | "✘" | "☒" | "☑")
}

pub(crate) fn read(field: Field, text: &str) -> Result<Option<Verdict>, String> {
    let verdict = match (field, words::verdict(text), yes_or_no(text)) {
        // Nothing out of tolerance is no pass: machines also write that where there is no tolerance.
        (Field::Failed, word, answer) => {
            let is_zero = number::parse(&text.replace(',', ".")).is_some_and(|amount| number::sign(amount).is_eq());
            let is_clear = is_zero || answer == Some(false) || word == Some(Verdict::Pass);
            return Ok((!is_clear).then_some(Verdict::Fail));
        }
        (Field::Conforms, None, Some(answer)) => Some(if answer { Verdict::Pass } else { Verdict::Fail }),
        (_, word, _) => word,
    };
    verdict.map(Some).ok_or_else(|| format!("the verdict {} is neither pass nor fail", quoted(text)))
}
