//! A lane with its state, which is folded only when someone asks for it.

use super::Replica;
use crate::Result;
use crate::overlay::UnsealedRuns;
use std::collections::VecDeque;
use std::sync::Arc;
use twinlaw_history::entry::Patch;
use twinlaw_history::{EffectId, Height, Lane, Position, Run};
use twinlaw_laws::{Life, Past, State};

#[derive(Clone, Default)]
pub struct View {
    lane: Lane,
    state: State,
    /// How many of the lane's runs are in the state.
    folded: usize,
    /// The ends of a tablet's own runs that are in the state and not yet in the lane, oldest first.
    unsealed: VecDeque<Position>,
    /// Where the last run that [`View::push`] began starts.
    pushed_from: Height,
    /// For reads at earlier bases.
    pub past: Past,
}

impl From<Lane> for View {
    fn from(lane: Lane) -> Self {
        View { lane, ..View::default() }
    }
}

impl View {
    pub fn lane(&self) -> &Lane {
        &self.lane
    }

    pub fn reserve(&mut self, runs: usize) {
        self.lane.reserve(runs);
    }

    /// Returns whether the lane has one run more.
    pub fn add(&mut self, run: Arc<Run>) -> bool {
        let before = self.lane.runs().len();
        self.lane.add(run);
        self.lane.runs().len() > before
    }

    /// The view as it was with only its first runs.
    pub fn prefix(&self, runs: usize) -> View {
        let lane = self.lane.runs()[..runs].iter().map(|held| held.run.clone()).collect();
        if self.folded <= runs && self.unsealed.is_empty() {
            View { lane, state: self.state.clone(), folded: self.folded, ..View::default() }
        } else {
            View::from(lane)
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.lane.size_bytes()
            + self.past.size_bytes()
            + if self.state.entries() == 0 { 0 } else { self.state.size_bytes() }
    }

    /// The state of the lane together with `unsealed`.
    ///
    /// Whatever was pushed and is not in `unsealed`, as after a failed write, is noticed here and folded away.
    pub fn state(&mut self, replica: &Replica, unsealed: Option<&(impl UnsealedRuns + ?Sized)>) -> Result<&State> {
        self.catch_up(replica)?;
        if self.unsealed.back().copied() == unsealed.and_then(UnsealedRuns::last) {
            return Ok(&self.state);
        }
        if !self.unsealed.is_empty() {
            self.forget();
            self.catch_up(replica)?;
        }
        if let Some(unsealed) = unsealed {
            // The store may have twins of these runs from another life, and only a lane can tell.
            let mut lane = self.lane.clone();
            for run in unsealed.runs()? {
                if lane.add(run.clone()) < run.count() {
                    replica.fold(&mut self.state, lane.runs().last().expect("it was just added"))?;
                }
                self.unsealed.push_back(run.last());
            }
        }
        Ok(&self.state)
    }

    /// The state of the lane alone.
    pub fn stored_state(&mut self, replica: &Replica) -> Result<&State> {
        self.state(replica, None::<&dyn UnsealedRuns>)
    }

    /// The state as [`View::state`] and [`View::push`] left it.
    pub fn current(&self) -> &State {
        &self.state
    }

    /// Folds a tablet's next patch, which either begins a run or extends the last one. A keyed call's runs are pushed from
    /// their starts.
    pub fn push(&mut self, life: &Life, seen: &[EffectId], position: Position, patch: Patch<'_>, begins_run: bool) {
        if begins_run {
            self.pushed_from = position.height;
        } else {
            self.unsealed.pop_back();
        }
        self.unsealed.push_back(position);
        self.state.fold_patches(life, seen, self.pushed_from, [(position, patch)]);
    }

    fn forget(&mut self) {
        *self = View::from(std::mem::take(&mut self.lane));
    }

    fn catch_up(&mut self, replica: &Replica) -> Result<()> {
        self.state.reserve(&self.lane.runs()[self.folded..]);
        while let Some(held) = self.lane.runs().get(self.folded) {
            match self.unsealed.front() {
                Some(last) if *last == held.run.last() => drop(self.unsealed.pop_front()),
                // It may share entries with a run that is folded already.
                Some(_) if held.run.writer() == replica.identity.id() => {
                    self.forget();
                    continue;
                }
                _ => replica.fold(&mut self.state, held)?,
            }
            self.folded += 1;
        }
        Ok(())
    }
}
