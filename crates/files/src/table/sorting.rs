//! What a row below a header is. No row is taken for a header or a label only because it resembles one.

use super::fields::{Field, NUMBERS};
use super::headings::Headings;
use super::labels;
use super::row::Row;
use super::verdicts;
use crate::text::filled;
use crate::{Options, words};

/// Anything in one of these columns says what was found.
const FINDINGS: [Field; 7] =
    [Field::Value, Field::Min, Field::Max, Field::Deviation, Field::Verdict, Field::Conforms, Field::Failed];

pub(super) enum Sort {
    Result,
    /// One text, which may be a section's title or a characteristic with no result.
    Title,
    Labels,
    /// It reads as a label, and as a row of the table too.
    LabelOrResult,
}

pub(super) fn is_number(cell: &str) -> bool {
    let cell = cell.trim();
    cell.chars().all(|c| c.is_ascii_digit() || ".,+-".contains(c)) && cell.contains(char::is_numeric)
}

pub(super) fn has_a_finding(row: &Row) -> bool {
    FINDINGS.into_iter().any(|field| row.stated(field).is_some())
}

/// Whether a row that has the words of the header `other` holds a value or a verdict, as `S1,ID,Go/No-Go,FAIL` does.
pub(super) fn has_a_result(row: &Row, other: &Headings) -> bool {
    let name =
        |headings: &Headings| headings.column(Field::Characteristic).map(|at| (at, headings.title(at).to_owned()));
    let is_verdict = |text| words::verdict(text).is_some() || verdicts::yes_or_no(text).is_some();
    let is_value = |at, text: &str| text.contains(char::is_numeric) && other.field_at(at).is_none();
    let mut findings = FINDINGS.into_iter().flat_map(|field| row.all(field));
    name(row.headings) != name(other) && findings.any(|(at, text)| is_verdict(text) || is_value(at, text))
}

/// `needs` are the fields of which a result has one. `is_whole` says that the row has the table's shape.
pub(super) fn sort(row: &Row, is_whole: bool, needs: &[Field], options: &Options) -> Sort {
    let is_named = row.get(Field::Characteristic).is_some();
    let is_usual = is_whole && is_named && needs.iter().any(|&field| row.get(field).is_some());
    let cells = row.cells.iter().enumerate().filter_map(|(at, cell)| Some((at, filled(cell)?)));
    if is_usual && cells.clone().nth(2).is_some() {
        return Sort::Result;
    }
    let cells = Vec::from_iter(cells);
    let is_result = is_usual || is_whole && is_named && has_a_finding(row);
    let label = (!is_usual || cells.len() == 2).then(|| labels::first_label(row.cells, options)).flatten();
    let (Some(label), [(first, text), rest @ ..]) = (label, &cells[..]) else {
        return if cells.len() == 1 { Sort::Title } else { Sort::Result };
    };
    let Some(&(second, value)) = rest.first() else {
        return if is_whole && is_named { Sort::Title } else { Sort::Labels };
    };
    let (has_colon, is_pair) = (labels::split(text).is_some(), second == first + 1);
    if is_result {
        // Under two columns, `Serial,S2` has the shape of a result. `Serial,OK` is the check of a marking.
        let is_an_answer = row.headings.field_at(second).is_some_and(|it| it == Field::Conforms || it == Field::Failed);
        let is_label = match (label, words::verdict(value)) {
            _ if cells.len() > 2 => false,
            _ if is_an_answer && !has_colon && (value.len() == 1 || verdicts::yes_or_no(value).is_some()) => false,
            (Field::Part | Field::PartNumber | Field::Unit, verdict) => verdict.is_none() && (is_pair || has_colon),
            (Field::Gauge | Field::At, None) if is_pair && !has_colon => return Sort::LabelOrResult,
            (Field::Gauge | Field::At, _) => has_colon,
            (Field::Verdict, verdict) => verdict == Some(words::Verdict::Fail),
            _ => false,
        };
        return if is_label { Sort::Labels } else { Sort::Result };
    }
    if has_colon || !is_named || verdicts::FIELDS.contains(&label) || label == Field::Remark || label == Field::Ignored
    {
        return Sort::Labels;
    }
    let fits = |&(at, text): &(usize, &str)| match row.headings.field_at(at) {
        Some(field) if NUMBERS.contains(&field) => is_number(text),
        Some(field) if FINDINGS.contains(&field) => text.len() == 1 || words::verdict(text).is_some(),
        _ => is_whole,
    };
    match (rest.iter().all(fits), is_pair) {
        (false, _) => Sort::Labels,
        (true, false) if is_whole => Sort::Result,
        (true, _) => Sort::LabelOrResult,
    }
}
