//! Which samples of a characteristic a void has left with no measurement.

use super::examiner::Fate;
use super::trial::{Trial, has_limits};
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use twinlaw_history::entry::Characteristic;

/// How many measurements of one characteristic, or of one sample of it, are of each sort.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Counts {
    pub counting: u32,
    /// Those that count and have a value.
    pub valued: u32,
    /// Those that a void struck or that are incomplete, and that are not withdrawn.
    pub voided: u32,
    /// Those of them that no void struck by id, and that have a verdict or a limit of their own.
    pub lapsed: u32,
}

/// What a release asks of a characteristic.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Demand {
    /// A required line with no limits.
    Measurement,
    /// A required line with a limit.
    Value,
    /// The plan has no line for it, so its measurements stood on their own.
    Replacement,
}

impl Demand {
    pub const ALL: [Demand; 3] = [Demand::Measurement, Demand::Value, Demand::Replacement];

    /// Of a required line.
    pub fn of(line: &Characteristic) -> Demand {
        if has_limits(line) { Demand::Value } else { Demand::Measurement }
    }
}

impl Counts {
    /// Of one measurement, as its corrections left it.
    #[inline]
    pub fn of(fate: Fate, trial: &Trial) -> Counts {
        let has_lapsed = matches!(fate, Fate::VoidedByGauge | Fate::Incomplete);
        Counts {
            counting: (fate == Fate::Counts).into(),
            valued: (fate == Fate::Counts && trial.has_value()).into(),
            voided: (fate == Fate::VoidedById || has_lapsed).into(),
            lapsed: (has_lapsed && trial.judges_itself).into(),
        }
    }

    #[inline]
    pub fn adjust(&mut self, share: Counts, step: i32) {
        adjust(&mut self.counting, share.counting, step);
        adjust(&mut self.valued, share.valued, step);
        adjust(&mut self.voided, share.voided, step);
        adjust(&mut self.lapsed, share.lapsed, step);
    }

    pub fn meet(&self, demand: Demand) -> bool {
        (if demand == Demand::Value { self.valued } else { self.counting }) > 0
    }

    /// Whether a void took what met the demand, and nothing has replaced it.
    #[inline]
    pub fn lost(&self, demand: Demand) -> bool {
        (if demand == Demand::Replacement { self.lapsed } else { self.voided }) > 0 && !self.meet(demand)
    }
}

#[inline]
pub(super) fn adjust(total: &mut u32, share: u32, step: i32) {
    *total = total.checked_add_signed(step * share as i32).expect("only a share that was added is removed");
}

/// By characteristic and sample.
#[derive(Debug, Clone, Default)]
pub(crate) struct Samples(HashMap<(u32, u32), Counts, FixedState>);

impl Samples {
    /// Also keeps up `lost`, which counts the characteristic's samples that have lost each [`Demand`].
    #[inline]
    pub fn adjust(&mut self, key: (u32, u32), share: Counts, step: i32, lost: &mut [u32; 3]) {
        let counts = self.0.entry(key).or_default();
        let before = *counts;
        counts.adjust(share, step);
        for (total, demand) in lost.iter_mut().zip(Demand::ALL) {
            *total = *total + u32::from(counts.lost(demand)) - u32::from(before.lost(demand));
        }
    }

    /// Each characteristic and sample that has a voided measurement and no counting one.
    pub fn lost(&self) -> impl Iterator<Item = (u32, u32)> {
        self.0.iter().filter(|(_, counts)| counts.lost(Demand::Measurement)).map(|(key, _)| *key)
    }

    pub fn size_bytes(&self) -> usize {
        self.0.capacity() * 25
    }
}
