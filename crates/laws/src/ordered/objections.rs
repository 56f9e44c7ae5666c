//! Why a step fails. A receipt has the first reason and a few of its blockers, and a dry run has them all.

use twinlaw_history::entry::limits::MAX_BLOCKERS;
use twinlaw_history::entry::{Blocker, Reason, Rejection};

pub(super) struct Blocked {
    reason: Reason,
    count: usize,
    listed: Vec<Blocker>,
}

impl Blocked {
    pub fn at(self, step: u32) -> Rejection {
        Rejection { step, reason: self.reason, count: self.count as u32, blocked_by: self.listed }
    }
}

pub(super) enum Objections {
    First,
    /// With those that the step has gone on past.
    All(Vec<Blocked>),
}

impl Objections {
    /// Objects if there is a blocker. They come in ascending order.
    pub fn unless_any(
        &mut self,
        reason: Reason,
        blockers: impl ExactSizeIterator<Item = Blocker>,
    ) -> Result<(), Blocked> {
        if blockers.len() == 0 { Ok(()) } else { self.raise(self.blocked(reason, blockers)) }
    }

    pub fn raise(&mut self, blocked: Blocked) -> Result<(), Blocked> {
        let Objections::All(found) = self else { return Err(blocked) };
        found.push(blocked);
        Ok(())
    }

    pub fn blocked(&self, reason: Reason, blockers: impl ExactSizeIterator<Item = Blocker>) -> Blocked {
        let listed_max = if let Objections::First = self { MAX_BLOCKERS } else { usize::MAX };
        Blocked { reason, count: blockers.len(), listed: blockers.take(listed_max).collect() }
    }

    pub fn into_passed_over(self) -> Vec<Blocked> {
        if let Objections::All(found) = self { found } else { Vec::new() }
    }
}
