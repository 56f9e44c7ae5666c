//! What a state keeps about loads and strikes. No law reads any of it.

use crate::state::calls::{Call, CallKind, Marked};
use crate::state::decisions::{Effect, keep_earliest, update};
use crate::state::patches::RunHead;
use crate::state::register::unite;
use crate::state::{Map, Set, SortedSet, Stated};
use std::collections::BTreeSet;
use twinlaw_history::entry::{Action, Correction, Time, Voided, firm_gauge};
use twinlaw_history::{EffectId, EntryId, Height, Position, WriterId};

/// The text of the withdrawals that a corrected file makes.
pub const REPLACED: &str = "replaced by a corrected file";
/// Starts the key of each order by which a plant writes what a lane is owed. No client may use it.
pub const OWED_KEY: &str = "twinlaw/recall/";
/// The `ref` of a plant's hold for values in question.
pub const STRUCK_HOLD: &str = "twinlaw/struck";

/// What the user said of a file's rows that may be recorded already.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LoadOption {
    Plain,
    OnlyNew,
    Again,
    Replace,
}

/// What kind of time a file gave a row.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RowTime {
    Undated,
    /// A date with no time of day.
    Day,
    /// The time of day of its table or job.
    Inherited,
    Own,
}

/// What a load's run states of its measurements, by an id in `seen`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Loading {
    pub option: LoadOption,
    pub time: RowTime,
}

impl Loading {
    pub(crate) fn mark(self) -> Option<EffectId> {
        Stated::<246>(1 + 4 * self.option as u64 + self.time as u64).mark()
    }

    /// None for a run of an earlier release, which stated nothing.
    pub(crate) fn of(seen: &[EffectId]) -> Option<Loading> {
        let number = usize::try_from(Stated::<246>::of(seen).0).ok()?.checked_sub(1)?;
        let options = [LoadOption::Plain, LoadOption::OnlyNew, LoadOption::Again, LoadOption::Replace];
        let times = [RowTime::Undated, RowTime::Day, RowTime::Inherited, RowTime::Own];
        Some(Loading { option: *options.get(number / 4)?, time: times[number % 4] })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct LoadedRun {
    pub call: Call,
    pub writer: WriterId,
    pub first_height: Height,
}

impl LoadedRun {
    pub fn has_times_of_day(&self) -> bool {
        self.call.1 == CallKind::SharedLoad
    }
}

/// A person's withdrawal or fix.
#[derive(Debug, Clone, Copy)]
pub(super) struct Amended {
    pub position: Position,
    pub at: Time,
    pub target: EntryId,
    pub is_withdrawal: bool,
}

/// The share of a lane's patches.
#[derive(Debug, Clone, Default)]
pub(crate) struct Loads {
    /// Where the rows of each load's run begin, and those of the next run that is no load's.
    starts: Vec<(u32, Option<LoadedRun>)>,
    /// Some run is of a schema in which only a patch's `source` shows a file.
    has_unmarked_runs: bool,
    pub(super) amended: Vec<Amended>,
    /// Where the withdrawals of corrected files are.
    pub(super) replaced: BTreeSet<(WriterId, Height)>,
}

impl Loads {
    #[inline]
    pub(in crate::state) fn begin(&mut self, first_row: usize, head: &RunHead<'_>, marked: Option<Marked>) {
        let (writer, first_height) = (head.life.0, head.first_height);
        let run = marked.filter(Marked::is_load).map(|it| LoadedRun { call: it.call, writer, first_height });
        self.has_unmarked_runs |= head.schema < 4;
        if self.starts.last().and_then(|(_, last)| *last) != run {
            self.starts.push((first_row as u32, run));
        }
    }

    pub(in crate::state) fn correct(&mut self, writer: WriterId, position: Position, at: Time, it: &Correction<'_>) {
        if it.is_withdrawal() && it.text == REPLACED {
            self.replaced.insert((writer, position.height));
        } else {
            self.amended.push(Amended { position, at, target: it.target, is_withdrawal: it.is_withdrawal() });
        }
    }

    /// `has_a_source` is whether any value of an unmarked run may have a `source`.
    pub(super) fn may_have_a_file(&self, has_a_source: bool) -> bool {
        let has_a_trace = has_a_source || !self.amended.is_empty() || !self.replaced.is_empty();
        !self.starts.is_empty() || (self.has_unmarked_runs && has_a_trace)
    }

    pub(super) fn runs(&self) -> impl Iterator<Item = &LoadedRun> {
        self.starts.iter().filter_map(|(_, run)| run.as_ref())
    }

    pub(super) fn run_of(&self, row: u32) -> Option<&LoadedRun> {
        self.starts[..self.starts.partition_point(|(first, _)| *first <= row)].last()?.1.as_ref()
    }

    pub(in crate::state) fn size_bytes(&self) -> usize {
        size_of_val(&self.starts[..])
    }
}

/// The share of a lane's accepted orders.
#[derive(Debug, Clone, Default)]
pub(crate) struct Strikes {
    /// The voids that list each measurement. A revocation's are left out, since they doubt a tablet and not its files.
    pub(super) by_id: Map<EntryId, Vec<EffectId>>,
    /// The plain voids and the recalls of each gauge, by its firm form.
    pub(super) by_gauge: Map<String, Vec<EffectId>>,
    /// The time of the earliest copy of each of those.
    pub(super) times: Map<EffectId, Time>,
    /// The plants' holds for values in question, open or not.
    pub(super) holds: SortedSet<EffectId>,
    pub(super) plants_lifts: Set<EffectId>,
}

/// The id by which a void strikes. All the voids that carry one recall are one strike.
pub(super) fn strike_of(id: EffectId, what: &Voided) -> EffectId {
    if let Voided::Recalled { recall, .. } = what { *recall } else { id }
}

impl Strikes {
    pub(in crate::state) fn apply(&mut self, effect: &Effect) {
        match &effect.step.action {
            Action::Void { what: Voided::Measurements(_), .. } if effect.is_of_a_revocation => {}
            Action::Void { what, .. } => {
                let strike = strike_of(effect.id, what);
                let add = |strikes: &mut Vec<_>| _ = unite(strikes, &[strike]);
                keep_earliest(&mut self.times, strike, effect.at);
                match what {
                    Voided::Measurements(ids) => ids.iter().for_each(|id| update(&mut self.by_id, id, add)),
                    Voided::Gauge(gauge) | Voided::Recalled { gauge, .. } => {
                        update(&mut self.by_gauge, &firm_gauge(gauge), add);
                    }
                }
            }
            Action::Hold { reference, .. } if effect.is_owed && reference == STRUCK_HOLD => {
                self.holds.insert(effect.id)
            }
            Action::Lift { .. } if effect.is_owed => self.plants_lifts.insert(effect.id),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The marks are a stored format.
    #[test]
    fn a_mark_is_25_bytes_of_246_and_a_number_from_1_to_16() {
        let mark = Loading { option: LoadOption::Again, time: RowTime::Day }.mark().unwrap();
        assert_eq!(mark.0[..], [&[246; 25][..], &[0, 0, 0, 0, 0, 0, 10]].concat());
        for number in 0..20 {
            let seen = Vec::from_iter(Stated::<246>(number).mark());
            assert_eq!(Loading::of(&seen).and_then(Loading::mark), seen.first().copied().filter(|_| number <= 16));
        }
    }
}
