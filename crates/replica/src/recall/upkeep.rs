//! Bringing the catalogue up to date ahead of any question.

use super::archived::UNFOLDED;
use super::layers::{Clue, after};
use super::row::{Folded, Row};
use super::{Catalogue, Moment, segment};
use crate::{Error, Replica, Result};
use parking_lot::MutexGuard;
use twinlaw_laws::State;
use twinlaw_store::LogPosition;

/// Lanes that one step folds, some tens of milliseconds, and rows that it looks at for them.
pub(super) const STEP_FOLDS: usize = 256;
const STEP_ROWS: usize = 16 << 10;
/// After a sweep, rows in memory are saved if they take this part of their limit.
const WORTH_SAVING: usize = 32;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Upkeep {
    More,
    /// The catalogue has all that the node held when the last sweep began.
    Done,
}

impl Replica {
    /// As [`Replica::tend_catalogue`], but it folds nothing, and so takes no lane's lock.
    pub fn skim_for_catalogue(&self) -> Result<Upkeep> {
        self.mending_catalogue(|| {
            let mut catalogue = self.catalogue.lock();
            let snapshot = self.store().snapshot();
            catalogue.follow(&snapshot, &|plan| self.line_fields(plan))?;
            let upkeep = if catalogue.position() < snapshot.position() { Upkeep::More } else { Upkeep::Done };
            MutexGuard::unlock_fair(catalogue);
            Ok(upkeep)
        })
    }

    /// Does one step toward a catalogue from which listings need to fold nothing. No answer depends on it.
    pub fn tend_catalogue(&self) -> Result<Upkeep> {
        self.mending_catalogue(|| {
            let mut catalogue = self.catalogue.lock();
            let snapshot = self.store().snapshot();
            catalogue.follow(&snapshot, &|plan| self.line_fields(plan))?;
            let end = snapshot.position();
            if catalogue.position() < end {
                MutexGuard::unlock_fair(catalogue);
                return Ok(Upkeep::More);
            }
            if catalogue.settled == end.0 {
                return Ok(Upkeep::Done);
            }
            let sweep = catalogue.sweep.get_or_insert((end.0, String::new())).clone();
            let (layers, unsettled) = (catalogue.layers.clone(), Clue { since: catalogue.settled, ..Clue::default() });
            drop(catalogue);

            let moment = self.moment_of(snapshot);
            let (mut folds, mut next) = (Vec::new(), None);
            for (looked, found) in layers.search(&sweep.1, &unsettled).enumerate() {
                let (part, row) = found?;
                if row.folded_at(end).is_none() {
                    folds.push((part.clone(), moment.share_with_no_fetch(&part, row)?));
                }
                if folds.len() == STEP_FOLDS || looked == STEP_ROWS {
                    next = Some((sweep.0, after(&part)));
                    break;
                }
            }
            drop(layers);
            self.marked.lock().add(&folds);
            let mut catalogue = self.catalogue.lock();
            catalogue.keep_folds(end, folds)?;
            // Otherwise another thread has taken the sweep on, or has begun the catalogue again.
            if catalogue.sweep.as_ref() == Some(&sweep) {
                catalogue.sweep = next;
                if catalogue.sweep.is_none() {
                    catalogue.settled = sweep.0;
                    return catalogue.save_past(WORTH_SAVING).map(|()| Upkeep::Done);
                }
            }
            Ok(Upkeep::More)
        })
    }

    /// Calls `work` again, with an empty catalogue, if it finds a file of it damaged.
    pub fn mending_catalogue<T>(&self, work: impl Fn() -> Result<T>) -> Result<T> {
        work().or_else(|error| {
            if !segment::is_damage(&error) {
                return Err(error);
            }
            tracing::warn!("making the damaged catalogue of parts again from the log");
            self.catalogue.lock().forget();
            work()
        })
    }
}

impl Catalogue {
    /// Adds folds of the runs before `end`, unless it has been begun again and has not come that far.
    pub(super) fn keep_folds(&mut self, end: LogPosition, folds: Vec<(String, Row)>) -> Result<()> {
        if end <= self.position() {
            self.make_room()?;
            folds.into_iter().for_each(|(part, share)| self.add(&part, share));
        }
        Ok(())
    }
}

impl Moment<'_> {
    /// For a part that the catalogue has a run of.
    pub(super) fn fold(&self, part: &str) -> Result<Folded> {
        self.state(part, |state| Folded::of(state, self.end))?.ok_or_else(|| lacking(part))
    }

    /// A cold lane's row says that it is. Only a listing, or the sweep for struck values, fetches that lane.
    fn share_with_no_fetch(&self, part: &str, row: Row) -> Result<Row> {
        match twinlaw_archive::noting(|| self.share(part, &row)).0 {
            Err(error) if error.unfetched().is_some() => Ok(Row { terms: vec![(UNFOLDED, 0)], folded: None, ..row }),
            share => share,
        }
    }

    /// What a sweep adds to a row. A busy lane that has changed again is not loaded for a fold that is already stale:
    /// its row learns of the later run instead, which keeps it unsettled.
    fn share(&self, part: &str, row: &Row) -> Result<Row> {
        let fold = |state: &State| Folded::of(state, self.end);
        Ok(match self.folded_state(part, fold)? {
            Some(Ok(folded)) => row.with_fold(folded),
            Some(Err(last)) => Row { last: last.0, terms: Vec::new(), folded: None, ..*row },
            None => row.with_fold(self.loaded_state(part, fold)?.ok_or_else(|| lacking(part))?),
        })
    }
}

fn lacking(part: &str) -> Error {
    Error::unreadable(&format!("part {part:?}"), "it is in the log and not in the index")
}
