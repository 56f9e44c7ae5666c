//! Parts that retire. With `--new-parts`, each shift change works on a generation of its own.

use fastrand::Rng;

use super::{Part, Workload};

impl Workload {
    /// The counterpart, in this shift change's generation, of a part of the first.
    pub(super) fn in_shift(&self, shift: u32, part: Part) -> Part {
        let offset = if self.shape.new_parts { shift * self.shape.parts() } else { 0 };
        match part {
            Part::Serial(serial) => Part::Serial(serial + offset),
            Part::Assembly(serial) => Part::Assembly(serial + offset),
            other => other,
        }
    }

    /// As `in_shift`, but now and then a part of any earlier generation comes back.
    pub(super) fn in_or_before_shift(&self, shift: u32, part: Part, rng: &mut Rng) -> Part {
        match self.shape.new_parts && shift > 0 && rng.f64() < self.shape.returning_share {
            true => self.in_shift(rng.u32(..shift), self.ordinary_part(rng)),
            false => self.in_shift(shift, part),
        }
    }

    /// An ordinary part of any generation so far.
    pub fn part_of_any_age(&self, shift: u32, rng: &mut Rng) -> Part {
        self.in_shift(rng.u32(..=shift), self.ordinary_part(rng))
    }

    pub fn has_earlier_history(&self, part: Part) -> bool {
        self.shape.earlier_entries() > 0 && matches!(part, Part::Serial(serial) if serial < self.shape.parts())
    }
}
