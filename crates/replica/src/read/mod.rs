//! Readings, trails and the other questions that change nothing.

mod archived;
mod changes;
mod deep;
mod following;
mod frontier;
mod reader;
mod retelling;
mod stamps;
mod trail;
mod trust;
mod withheld;
mod witnessed;
mod writers;

pub(crate) use changes::place_in_log;
pub use changes::{ChangesPage, PartStatus};
pub use deep::FindingMarks;
pub use following::{Following, Growth, Joined, Served};
pub use frontier::FrontierFile;
pub use reader::{Reader, extended, under};
pub use stamps::{Signer, TO_SIGN_MAX, ToSign, Warranted};
pub use trail::Trail;
pub use withheld::{Showing, Withheld, Withholding};
pub use writers::WriterStatus;

use crate::{Code, Error, Replica, Result};
use std::collections::BTreeSet;
use std::ops::Range;
use twinlaw_history::{Basis, Enrolment, Position};
use twinlaw_laws::{Laws, State};
use twinlaw_store::LogPosition;

/// Which entries a read shows.
#[derive(Debug, Clone, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "a read has one, and borrows it")]
pub enum At {
    /// All that this node holds. A node that is catching up refuses it.
    Latest,
    Basis(Basis),
    Frontier(FrontierFile),
}

pub fn no_such_part(part: &str) -> Error {
    Error::new(Code::NoSuchPart, format!("part {part:?} has no history here"))
}

impl Replica {
    /// What this node reads and judges by: the highest laws that the root has decreed.
    pub fn laws(&self) -> Laws {
        Laws::allowed_by(self.store().snapshot().formats())
    }

    /// The same for one read. A frontier of the whole history names the decrees too, so it reads alike at every node.
    pub fn laws_at(&self, at: &At) -> Result<Laws> {
        let At::Frontier(frontier) = at else { return Ok(self.laws()) };
        Ok(Laws::allowed_by(frontier.formats(&self.store().snapshot())?))
    }

    /// A part's reading, as canonical JSON.
    pub fn reading(&self, part: &str, at: &At) -> Result<Vec<u8>> {
        self.reading_by(self.laws_at(at)?, part, at)
    }

    /// [`Replica::reading`] under any number of the laws.
    pub fn reading_by(&self, laws: Laws, part: &str, at: &At) -> Result<Vec<u8>> {
        let reader = self.reader_for(part, at)?;
        let basis = reader.basis(part, at)?;
        let show = |state: &State, heads: &Basis| twinlaw_laws::reading(&state.clone().under(laws), part, heads);
        let reading = reader.state(part, basis.as_ref(), show)?;
        reading.ok_or_else(|| no_such_part(part))
    }

    /// The measurements of a part that count, as JSON.
    pub fn counting_values(&self, part: &str, at: &At) -> Result<Vec<u8>> {
        let reader = self.reader_for(part, at)?;
        let basis = reader.basis(part, at)?;
        reader.state(part, basis.as_ref(), |state, _| state.counting_values())?.ok_or_else(|| no_such_part(part))
    }

    /// A part's entries by position, as JSON Lines. For a long one, [`Replica::trail_after`] takes less memory.
    pub fn trail(&self, part: &str, at: &At) -> Result<Vec<u8>> {
        let lane = self.reader_for(part, at)?.lane_at(part, at)?;
        Ok(twinlaw_laws::trail(&lane))
    }

    /// The files that a part's patches were loaded from.
    pub fn originals(&self, part: &str, at: &At) -> Result<Vec<twinlaw_laws::Original>> {
        let lane = self.reader_for(part, at)?.lane_at(part, at)?;
        Ok(twinlaw_laws::originals(&lane))
    }

    /// The lines of a part's trail that are past `after`. They are made as they are taken.
    pub fn trail_after(&self, part: &str, at: &At, after: Option<Position>) -> Result<Trail> {
        let lane = self.reader_for(part, at)?.lane_at(part, at)?;
        Ok(Trail::new(lane, after))
    }

    /// Some rows of a part's history as a graph of runs, in JSON. Row 0 is the newest.
    pub fn graph(&self, part: &str, at: &At, rows: Range<usize>) -> Result<Vec<u8>> {
        let reader = self.reader_for(part, at)?;
        let lane = reader.lane_at(part, at)?;
        let open = reader.state(part, Some(&lane.heads()), |state, _| state.open_findings())?;
        let snapshot = reader.snapshot.clone();
        drop(reader);
        let own = Some(self.identity().enrolment());
        let name = |writer| snapshot.enrolment(writer).or(own.filter(|own| own.id() == writer)).map(Enrolment::name);
        Ok(twinlaw_laws::graph(&lane, rows, &open.ok_or_else(|| no_such_part(part))?, name))
    }

    /// The basis of all that is held of a part, even if that is withheld.
    pub fn basis_held(&self, part: &str) -> Result<Basis> {
        self.require_current()?;
        self.reader().state(part, None, |_, heads| heads.clone())?.ok_or_else(|| no_such_part(part))
    }

    /// Whether a read at `basis` would be answered. It loads no lane.
    pub fn holds(&self, part: &str, basis: &Basis) -> Result<bool> {
        let reader = self.reader();
        let unsealed = reader.unsealed_runs(part)?;
        // The highest is the likeliest to be missing.
        for position in basis.positions().iter().rev() {
            let is_unsealed = unsealed.iter().any(|run| run.count_through(*position).is_some());
            if !is_unsealed && reader.snapshot.find(part, *position)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether a part has any history here. It loads no lane.
    pub fn has_part(&self, part: &str) -> Result<bool> {
        self.has_gained(part, &mut LogPosition::default())
    }

    /// Whether a part has gained history beyond a place in the log, which is moved to the log's end. A tablet's unsealed
    /// patches always count. It costs little when the place is recent.
    pub fn has_gained(&self, part: &str, after: &mut LogPosition) -> Result<bool> {
        let reader = self.reader();
        let after = std::mem::replace(after, reader.snapshot.position());
        let after = if reader.snapshot.has_dropped(after) { LogPosition::default() } else { after };
        Ok(reader.unsealed(part).is_some() || !reader.snapshot.lane(part, after)?.is_empty())
    }

    pub(crate) fn reader_for(&self, part: &str, at: &At) -> Result<Reader<'_>> {
        if *at == At::Latest {
            self.require_current()?;
            self.refuse_doubtful_release(part)?;
        }
        let reader = self.reader();
        if let At::Frontier(frontier) = at {
            frontier.check(&reader)?;
        }
        if !matches!(at, At::Basis(_)) {
            reader.refuse_withheld(part)?;
        }
        Ok(reader)
    }

    pub fn held_parts_after(&self, after: &str, limit: usize) -> Result<BTreeSet<String>> {
        let reader = self.reader();
        let (mut held, log) = (Vec::from_iter(reader.unsealed_parts(0).map(str::to_owned)), reader.snapshot.clone());
        drop(reader);
        held.extend(log.all_parts()?);
        held.retain(|part| part.as_str() > after && ![twinlaw_laws::RECALLS, twinlaw_laws::PEOPLE].contains(&&**part));
        Ok(BTreeSet::from_iter(held).into_iter().take(limit).collect())
    }

    pub fn unsealed_entries(&self) -> u64 {
        self.reader().unsealed_entries()
    }

    /// Reads again for as long as a new log takes the place of the one that was being read.
    pub fn despite_letting_go<T>(&self, mut read: impl FnMut() -> Result<T>) -> Result<T> {
        let floor = || self.store().snapshot().floor_position();
        loop {
            let (before, outcome) = (floor(), read());
            if outcome.as_ref().is_err_and(|error| error.is_below_floor()) {
                self.await_rise();
            }
            if outcome.is_ok() || floor() == before {
                return outcome;
            }
        }
    }
}

impl Reader<'_> {
    /// A basis names what it shows.
    fn withheld_at(&self, at: &At) -> Result<Withheld> {
        if let At::Basis(_) = at { Ok(Withheld::default()) } else { self.withheld() }
    }
}
