//! Which of a sheet's dates say when a row was measured.
//!
//! A form is signed after it is filled in. So a date that may be a signature's never dates a value by itself.
//! It may also be the day on which the work began, so it does make any other date earlier. That of an approval does not,
//! where the file says when the inspection was.

use super::fields::{Field, Heading};
use super::labels::{self, Label};
use super::row::Row;
use crate::time::{self, Stated, Times, When};
use crate::{Error, Options};

pub(super) struct Dates {
    /// The labels below the last row that say what their time is of.
    closing: Vec<(String, String)>,
    /// The others. They can only make a time earlier.
    bounds: Vec<Label>,
    /// So can the last day that a row gave, since a merged cell gives it only once.
    above: Vec<(String, String)>,
    /// So can the last time of day that stood alone in a row.
    clocks_above: Vec<(String, String)>,
}

impl Dates {
    pub fn below(closing: Vec<Label>) -> Self {
        let (bounds, named): (Vec<_>, Vec<_>) = closing.into_iter().partition(|label| label.is_bare);
        Self {
            closing: named.into_iter().map(|label| (label.name, label.value)).collect(),
            bounds,
            above: Vec::new(),
            clocks_above: Vec::new(),
        }
    }

    pub fn next(&mut self, row: &Row, options: &Options, times: &mut Times) -> Result<Option<When>, Error> {
        let is_signed = |at: usize| {
            let signs = |at| row.headings.field_at(at).is_some_and(|it| it == Field::Other || it == Field::Ignored);
            let mut titles = row.headings.cells.iter().enumerate().filter(|(at, _)| signs(*at));
            titles.any(|(_, title)| labels::is_signing(title))
                && labels::is_a_bare_time(&row.headings.headings[at], options)
        };
        let stated = |(at, text): (usize, _)| (row.headings.cells[at].trim(), text);
        let (mut own, mut beside) = (Vec::new(), Vec::new());
        row.all(Field::At).for_each(|cell| if is_signed(cell.0) { &mut beside } else { &mut own }.push(stated(cell)));
        let days = Vec::from_iter(own.iter().filter_map(|(name, text)| Some((name.to_string(), time::day_of(text)?))));
        if !days.is_empty() || !row.headings.has(Field::At) {
            self.above = days;
        }
        let labelled = row.labels.all(Field::At).map(|label| (&*label.name, &*label.value));
        let mut labelled = Vec::from_iter(labelled.chain(self.closing.iter().map(|it| (&*it.0, &*it.1))));
        let has_day = |stated: &Stated| time::has_day(stated.1);
        let dated = Vec::from_iter(own.iter().chain(&labelled).copied().filter(has_day));
        let is_named = |name: &str| !time::is_an_end(name) && !labels::is_a_bare_time(&Heading::of(name), options);
        let signed = row.labels.signed.iter().chain(&self.bounds);
        let signed = signed.filter(|label| !label.is_of_an_approval || !dated.iter().any(|it| is_named(it.0)));
        let signed = signed.map(|label| (&*label.name, &*label.value)).chain(beside.iter().copied());
        let (beside, signed) = (bounds(beside.iter().copied(), &dated), bounds(signed, &dated));
        if labelled.iter().any(has_day) {
            labelled.extend(self.above.iter().map(|it| (&*it.0, &*it.1)));
        }
        if !own.is_empty() || !row.headings.has(Field::At) {
            let bare = own.iter().filter(|it| !has_day(it));
            self.clocks_above = bare.map(|it| (it.0.to_owned(), it.1.to_owned())).collect();
        } else if labelled.iter().any(|it| has_day(it) && time::has_clock(it.1)) {
            labelled.extend(self.clocks_above.iter().map(|it| (&*it.0, &*it.1)));
        }
        labelled.extend(signed.iter().map(|it| (it.0, &*it.1)));
        if own.iter().any(|stated| has_day(stated) && !time::is_an_end(stated.0)) {
            own.extend(beside.iter().map(|it| (it.0, &*it.1)));
        }
        times.add(row.line, &[&own, &labelled])
    }
}

/// What the times of signatures add to those that give a value's day. A bare day must not take their time of day.
fn bounds<'a>(signed: impl Iterator<Item = Stated<'a>>, dated: &[Stated]) -> Vec<(&'a str, String)> {
    let has_clocks = || dated.iter().all(|(_, text)| time::has_clock(text));
    let bound = |text: &str| time::day_of(text).map(|day| if has_clocks() { text.to_owned() } else { day });
    signed.filter(|_| !dated.is_empty()).filter_map(|(name, text)| Some((name, bound(text)?))).collect()
}
