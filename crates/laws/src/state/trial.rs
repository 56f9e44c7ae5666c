//! Holds one value against its own limits and some lines of plans.

use super::evidence::Limits;
use crate::Laws;
use twinlaw_history::entry::{Characteristic, Decimal, Verdict};
use twinlaw_history::units;

/// What a value and a verdict amount to so far. Each line for their characteristic is put to it in turn.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Trial {
    value: Option<Decimal>,
    pub fails: bool,
    /// It has a verdict or a limit of its own.
    pub judges_itself: bool,
    has_line: bool,
    has_required_line: bool,
    has_line_with_limits: bool,
}

impl Trial {
    #[inline]
    pub fn new(value: Option<Decimal>, verdict: Option<Verdict>, own: Limits) -> Trial {
        Trial {
            value,
            fails: verdict == Some(Verdict::Fail) || value.is_some_and(|value| value.is_outside(own)),
            judges_itself: verdict.is_some() || own.0.is_some() || own.1.is_some(),
            has_line: false,
            has_required_line: false,
            has_line_with_limits: false,
        }
    }

    /// Puts it to a line of a plan in force.
    #[inline]
    pub fn put(&mut self, laws: Laws, line: &Characteristic, unit: Option<&[u8]>) {
        self.has_required_line |= line.required;
        self.put_replaced(laws, line, unit);
    }

    /// Puts it to a line of a plan that is no longer in force. Its limits still hold, and it requires nothing.
    #[inline]
    pub fn put_replaced(&mut self, laws: Laws, line: &Characteristic, unit: Option<&[u8]>) {
        self.fails |= breaks(laws, line, self.value, unit);
        self.has_line = true;
        self.has_line_with_limits |= has_limits(line);
    }

    #[inline]
    pub fn has_value(&self) -> bool {
        self.value.is_some()
    }

    /// Whether a verdict or a limit says anything of it.
    #[inline]
    pub fn is_judged(&self) -> bool {
        self.judges_itself || self.has_line_with_limits
    }

    /// Whether nothing judges it, though something must. Laws 1 take any line as enough.
    #[inline]
    pub fn is_unjudged(&self, laws: Laws) -> bool {
        !self.is_judged() && (!self.has_line || (laws > Laws::One && self.has_required_line))
    }

    /// Whether it is good enough to answer a rework.
    #[inline]
    pub fn can_answer(&self, laws: Laws) -> bool {
        let lacks_value = self.value.is_none() && self.has_line_with_limits;
        !self.fails && !lacks_value && (laws == Laws::One || self.is_judged())
    }

    /// The word that a reading of laws 2 has for it.
    pub fn result(&self) -> &'static str {
        match self {
            Trial { fails: true, .. } => "fail",
            _ if self.is_judged() => "pass",
            _ if self.is_unjudged(Laws::Two) => "unjudged",
            _ => "reference",
        }
    }
}

/// Whether a value or its unit fails a line.
#[inline]
pub(crate) fn breaks(laws: Laws, line: &Characteristic, value: Option<Decimal>, unit: Option<&[u8]>) -> bool {
    has_other_unit(laws, line, unit) || value.is_some_and(|value| value.is_outside((line.lower, line.upper)))
}

#[inline]
pub(crate) fn has_limits(line: &Characteristic) -> bool {
    line.lower.is_some() || line.upper.is_some()
}

/// Before laws 3, each spelling is a unit of its own.
#[inline]
pub(crate) fn has_other_unit(laws: Laws, line: &Characteristic, unit: Option<&[u8]>) -> bool {
    unit.zip(line.unit.as_deref().map(str::as_bytes))
        .is_some_and(|(unit, wanted)| unit != wanted && (laws < Laws::Three || !units::are_one(unit, wanted)))
}
