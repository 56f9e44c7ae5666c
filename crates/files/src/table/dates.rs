//! Which of a sheet's dates say when a row was measured.
//!
//! A form is signed after it is filled in. So a date that may be a signature's never dates a value by itself.

use super::fields::Field;
use super::labels::{self, Label};
use super::row::Row;
use crate::sheet::Sheet;
use crate::time::{self, When};
use crate::{Error, Options};

pub(super) struct Dates {
    /// The labels below the last row that say what their time is of.
    closing: Vec<(String, String)>,
    /// The days that the others give. They can only make a time earlier.
    bounds: Vec<(String, String)>,
    /// So can the last day that a row gave, since a merged cell gives it only once.
    above: Vec<(String, String)>,
}

impl Dates {
    pub fn below(closing: Vec<Label>) -> Self {
        let (bare, named): (Vec<_>, Vec<_>) = closing.into_iter().partition(|label| label.is_bare);
        let bounds = bare.into_iter().filter_map(|label| Some((label.name, time::day_of(&label.value)?))).collect();
        Self { closing: named.into_iter().map(|label| (label.name, label.value)).collect(), bounds, above: Vec::new() }
    }

    pub fn next(&mut self, row: &Row, options: &Options, sheet: &mut Sheet) -> Result<Option<When>, Error> {
        let is_signed = |at: usize| {
            let signs = |at| row.headings.field_at(at).is_some_and(|it| it == Field::Other || it == Field::Ignored);
            let mut titles = row.headings.cells.iter().enumerate().filter(|(at, _)| signs(*at));
            titles.any(|(_, title)| labels::is_signing(title))
                && labels::is_a_bare_time(&row.headings.headings[at], options)
        };
        let own = row.all(Field::At).filter(|(at, _)| !is_signed(*at));
        let own = Vec::from_iter(own.map(|(at, text)| (row.headings.cells[at].trim(), text)));
        let days = Vec::from_iter(own.iter().filter_map(|(name, text)| Some((name.to_string(), time::day_of(text)?))));
        if !days.is_empty() || !row.headings.has(Field::At) {
            self.above = days;
        }
        let labelled = row.labels.all(Field::At).map(|label| (&*label.name, &*label.value));
        let mut labelled = Vec::from_iter(labelled.chain(self.closing.iter().map(|it| (&*it.0, &*it.1))));
        if labelled.iter().any(|(_, text)| time::day_of(text).is_some()) {
            labelled.extend(self.bounds.iter().chain(&self.above).map(|it| (&*it.0, &*it.1)));
        }
        sheet.times.add(row.line, &[&own, &labelled])
    }
}
