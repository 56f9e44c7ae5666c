//! A long lane's states from just before its last few orders, for readers whose basis is a moment old.
//!
//! They share their measurements with the latest state, so they cost little. They are let go before a patch is folded,
//! which would otherwise have to copy those.

use crate::plant::standing::{Standing, is_tablets};
use std::collections::VecDeque;
use twinlaw_history::{Basis, Run};
use twinlaw_laws::State;

const STATES_MAX: usize = 8;
/// A shorter lane is cheap to fold again.
pub(super) const ENTRIES_LEAST: u64 = 2048;

#[derive(Default)]
pub(crate) struct Recent {
    /// Orders on a lane that nobody reads pay nothing.
    is_wanted: bool,
    pub states: VecDeque<(Basis, State)>,
}

impl Recent {
    pub(super) fn want(&mut self) {
        self.is_wanted = true;
    }

    /// Is told of each run just before that is added to `whole`.
    pub(super) fn before(&mut self, run: &Run, whole: &Standing) {
        if is_tablets(run) {
            self.states.clear();
        } else if self.is_wanted && whole.state.entries() >= ENTRIES_LEAST {
            self.states.truncate(STATES_MAX - 1);
            self.states.push_front((whole.heads(), whole.state.clone()));
        }
    }
}
