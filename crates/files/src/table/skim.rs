//! The results that can be made out of a refused table.

use std::collections::BTreeSet;

use super::fields::Field;
use super::limits::Numbers;
use super::rows::{Shape, Table};
use super::{RESULTS, results};
use crate::skim::{Skim, tells_of_a_defect};
use crate::words::Verdict;
use crate::{Error, Options, asides};

pub(crate) fn skim(text: &str, options: &Options, skim: &mut Skim) -> Result<(), Error> {
    let table = Table::find(text, options, &RESULTS)?.skimmed();
    let (numbers, labels) = Numbers::survey(&table, options)?;
    // If a serial number closes the file, each may be for the rows above it.
    let are_labels_in_doubt = labels.ends_with_a_part() || labels.has_an_empty_part;
    let (mut pieces, mut failing) = (BTreeSet::new(), BTreeSet::from_iter(labels.fails.iter().map(|it| it.0)));
    failing.extend(
        labels.remarks.iter().filter(|it| it.1.is_a_remark() && tells_of_a_defect(&it.2, options)).map(|it| it.0),
    );
    table.skim(|row, shape| {
        let mut cells = (0..).zip(row.cells).filter(|(at, _)| row.headings.field_at(*at) != Some(Field::Ignored));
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
        let characteristic = row.characteristic().ok();
        let mut add = |value, fails| skim.add((row.line, piece), characteristic.as_deref(), value, fails);
        if shape == Shape::Slipped {
            return add(None, says_fail);
        }
        let says_fail = says_fail
            || row.verdict().is_ok_and(|verdict| verdict == Some(Verdict::Fail))
            || row.all(Field::Remark).any(|(_, text)| tells_of_a_defect(text, options));
        let values = results::plain_values(row, &numbers);
        values.iter().for_each(|&(value, is_outside)| add(Some(value), is_outside || (says_fail && values.len() == 1)));
        if values.len() != 1 && !values.iter().any(|it| it.1) {
            add(None, says_fail);
        }
    });
    let only = pieces.first().and_then(Option::as_ref).filter(|_| pieces.len() == 1);
    for line in failing {
        skim.add((line, only.map(|[serial, number]| (serial.as_deref(), number.as_deref()))), None, None, true);
    }
    Ok(())
}
