//! Listing parts under a floor. The catalogue then has only the parts with a run in the log, and only those runs' terms.
//! The archive's directories name the other candidates, and each is judged on its lane.

use super::Moment;
use super::layers::{Clue, Layers};
use super::row::{Kind, Row, Term};
use crate::Result;
use twinlaw_archive::ANY_PART;
use twinlaw_history::Run;
use twinlaw_laws::Status;
use twinlaw_store::LogPosition;

/// The candidates whose lanes are fetched at once. A page ends after them.
pub const BATCH_PARTS: usize = 1_024;

/// Stands in a row for the fold that the catalogue could not make, since the lane was cold.
pub(super) const UNFOLDED: Term = Status::ALL.len() as Term;

/// Each part with one of these statuses has had one of these terms.
pub(super) fn terms_of(statuses: &[Status]) -> Vec<Term> {
    let needed = statuses.iter().map(|status| match status {
        Status::Held => Some(Kind::Hold.term("")),
        Status::Scrapped => Some(Kind::Scrap.term("")),
        Status::Released | Status::Escape => Some(Kind::Release.term("")),
        Status::Contested | Status::Nonconforming | Status::InWork => None,
    });
    needed.collect::<Option<Vec<_>>>().filter(|terms| !terms.is_empty()).unwrap_or(vec![ANY_PART])
}

/// Rows by name, and where the next batch starts.
type Batch = (Vec<(String, Row)>, Option<String>);

impl Moment<'_> {
    /// The next `count` parts with a prefix that either `clue` or the `archived` terms pick, and the one after those.
    pub fn names(
        &self,
        (layers, clue, archived): (&Layers, &Clue, &[Term]),
        (prefix, from): (&str, &str),
        count: usize,
    ) -> Result<(Vec<String>, Option<String>)> {
        let floor = self.snapshot.floor_position().0;
        let mut names = self.snapshot.old_parts(archived, from, 0, count + 1)?;
        let logged = layers.search(from, clue).filter(|found| !matches!(found, Ok((_, row)) if row.last < floor));
        for found in logged.take(count + 1) {
            names.insert(found?.0);
        }
        let mut names = Vec::from_iter(names.into_iter().take_while(|part| part.starts_with(prefix)).take(count + 1));
        let next = (names.len() > count).then(|| names.remove(count));
        Ok((names, next))
    }

    /// The same with their rows. Each has all of its `needed` terms.
    pub(super) fn batch(
        &self,
        search @ (layers, ..): (&Layers, &Clue, &[Term]),
        range: (&str, &str),
        needed: &[Vec<Term>],
        count: usize,
    ) -> Result<Batch> {
        let (snapshot, floor) = (&self.snapshot, self.snapshot.floor_position().0);
        let (names, next) = self.names(search, range, count)?;
        let mut rows = layers.rows(&names)?;
        rows.iter_mut().for_each(|row| _ = row.take_if(|row| row.last < floor || self.dropped.is_some()));
        let will_do = |row: &Row| row.first < self.end.0 && row.had_all(needed, self.end.0);
        let is_settled =
            |row: &Option<Row>| row.as_ref().is_some_and(|it| will_do(it) && it.folded_at(self.end).is_some());
        let unsettled = names.iter().zip(&rows).filter(|(part, row)| !is_settled(row) && !self.replica.is_folded(part));
        self.replica.touch_lanes(snapshot, unsettled.map(|(part, _)| part.as_str()))?;
        let (mut found, plans) = (Vec::new(), |plan| self.replica.line_fields(plan));
        for (part, mut row) in names.into_iter().zip(rows) {
            if !row.as_ref().is_some_and(will_do) {
                let mut add = |run: &Run| {
                    let share = Row::of_run(LogPosition(0), run.writer(), run.entry_bytes(), &plans);
                    row.get_or_insert_with(|| share.clone()).absorb(&share);
                };
                match &self.dropped {
                    Some(at) => self.lane(&part, at)?.runs().iter().for_each(|held| add(&held.run)),
                    None => snapshot.visit_dropped(&part, add)?,
                }
            }
            found.extend(row.map(|row| (part, row)));
        }
        Ok((found, next))
    }
}
