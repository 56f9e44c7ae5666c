//! The results that can be made out of a refused table.

use std::collections::BTreeSet;

use super::dates::Dates;
use super::fields::Field;
use super::limits::Numbers;
use super::row::Row;
use super::rows::{Shape, Table};
use super::{RESULTS, results, verdicts};
use crate::sheet::{Measure, joined};
use crate::skim::{Skim, tells_of_trouble};
use crate::words::{self, Verdict};
use crate::{Error, Options, asides, trouble};

fn condemns(text: &str, options: &Options) -> bool {
    trouble::condemns(text) && tells_of_trouble(text, options)
}

fn has_a_tick_for_no(row: &Row) -> bool {
    let mut unread = (0..row.headings.cells.len()).filter(|&at| row.headings.field_at(at).is_none());
    unread.any(|at| row.headings.is_the_answer_no(at) && row.cells.get(at).is_some_and(verdicts::is_a_tick))
}

/// Whether a cell that is no remark tells of a failure. That may be just what refused the file.
fn has_trouble_in_words(row: &Row, options: &Options) -> bool {
    let texts = (0..).zip(row.cells).filter(|(_, text)| text.contains(char::is_alphabetic));
    texts.filter(|(_, text)| words::verdict(text).is_none()).any(|(at, text)| match row.headings.field_at(at) {
        None | Some(Field::Verdict | Field::Conforms | Field::Value) => tells_of_trouble(text, options),
        Some(Field::Description | Field::Detail | Field::Piece | Field::Other) => condemns(text, options),
        _ => false,
    })
}

pub(crate) fn skim(text: &str, options: &Options, skim: &mut Skim) -> Result<(), Error> {
    let table = Table::find(text, options, &RESULTS)?.skimmed();
    let (numbers, labels) = Numbers::survey(&table, options)?;
    // If a serial number closes the file, each may be for the rows above it.
    let are_labels_in_doubt = labels.ends_with_a_part() || labels.has_an_empty_part;
    let (mut pieces, mut failing) = (BTreeSet::new(), BTreeSet::new());
    // A merged cell gives its text only in the first of its rows.
    let mut above = None;
    let mut dates = Dates::below(labels.closing_times().unwrap_or_default());
    table.skim(|row, shape| {
        let is_no_verdict = |field| field == Field::Ignored || (field == Field::Remark && shape == Shape::Whole);
        let mut cells = (0..).zip(row.cells).filter(|(at, _)| !row.headings.field_at(*at).is_some_and(is_no_verdict));
        let says_fail = cells.any(|(_, cell)| asides::is_a_fail(cell.rsplit(':').next().unwrap_or(cell).trim()));
        if shape == Shape::NoResult {
            return failing.extend(says_fail.then_some(row.line));
        }
        let is_named = row.stated(Field::Part).is_some() || !are_labels_in_doubt;
        let names = row.serial(options).ok().zip(row.of_part(Field::PartNumber).ok()).filter(|_| is_named);
        let piece = names.as_ref().map(|(serial, number)| (serial.as_deref(), *number));
        if pieces.len() < 2 {
            pieces.insert(piece.map(|(serial, number)| [serial, number].map(|it| it.map(str::to_owned))));
        }
        if row.get(Field::Characteristic).is_some_and(|it| !words::is_ditto(it)) {
            above = row.characteristic().ok();
        }
        let (characteristic, sample) = (&above, joined([row.feature().as_deref(), row.get(Field::Sample)]));
        let (place, names) = ((row.line, piece), [characteristic.as_deref(), sample.as_deref()]);
        skim.date(|times| dates.next(row, options, times));
        if shape == Shape::Slipped {
            return skim.add(place, names, None, says_fail || row.cells.iter().any(|it| condemns(it, options)));
        }
        let (values, required) = results::plain_values(row, &numbers, options);
        let says_fail = says_fail
            || has_a_tick_for_no(row)
            || has_trouble_in_words(row, options)
            || verdicts::FIELDS
                .into_iter()
                .any(|field| row.all(field).any(|it| verdicts::read(field, it.1) == Ok(Some(Verdict::Fail))));
        let all_fail = says_fail && !values.iter().any(|it| it.1);
        let result = Measure {
            characteristic: names[0].unwrap_or_default(),
            value: values.last().map(|it| it.0),
            verdict: (says_fail || values.iter().any(|it| it.1)).then_some(Verdict::Fail),
            ..required
        };
        row.all(Field::Remark).for_each(|(_, text)| skim.remark(place, Some(result), text, options));
        values.iter().for_each(|&(value, is_outside)| skim.add(place, names, Some(value), is_outside || all_fail));
        if values.is_empty() {
            skim.add(place, names, None, says_fail);
        }
    });
    skim.date(|_| Ok(None));
    let only = pieces.first().and_then(Option::as_ref).filter(|_| pieces.len() == 1);
    let only = only.map(|[serial, number]| (serial.as_deref(), number.as_deref()));
    for (line, _, text) in labels.remarks.iter().filter(|it| it.1.is_a_remark()) {
        failing.remove(line);
        skim.remark((*line, only), None, text, options);
    }
    failing.extend(labels.fails.iter().map(|it| it.0));
    failing.into_iter().for_each(|line| skim.add((line, only), [None; 2], None, true));
    Ok(())
}
