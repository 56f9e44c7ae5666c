//! What a call writes one part's patches on: the whole lane, or only its brief.

use super::brief::Brief;
use super::unsealed::UnsealedLane;
use crate::Tablet;
use std::collections::BTreeSet;
use twinlaw_history::entry::Patch;
use twinlaw_history::{EffectId, Height, Position};
use twinlaw_laws::{Draft, Life, Round, State};
use twinlaw_replica::Result;
use twinlaw_replica::replica::View;
use twinlaw_store::{RunPlace, Snapshot};

pub(super) struct Desk<'a> {
    /// The lane's last run in the store. While it stays the same, an open run can go on.
    pub stored_last: Option<RunPlace>,
    sheet: Sheet<'a>,
}

enum Sheet<'a> {
    Whole(&'a mut View),
    /// Of the lane's patches, the state has only those of this call. The last run of those began at this height.
    Brief(&'a Brief, State, Height),
}

impl Desk<'_> {
    pub fn state(&self) -> &State {
        match &self.sheet {
            Sheet::Whole(view) => view.current(),
            Sheet::Brief(_, state, _) => state,
        }
    }

    /// The greatest in the stored lane, or in the tablet's last unsealed run.
    pub fn round(&self, unsealed: &UnsealedLane) -> Round {
        let stored = match &self.sheet {
            Sheet::Whole(view) => view.current().round(),
            Sheet::Brief(brief, ..) => brief.round,
        };
        let closed = || unsealed.closed().next_back().map(|run| &run.header().seen);
        unsealed.open.as_ref().map(|open| &open.seen).or_else(closed).map_or(stored, |seen| stored.max(Round::of(seen)))
    }

    /// The heads of the stored lane together with the tablet's unsealed runs, whose open one must be closed.
    pub fn heads(&self, unsealed: &UnsealedLane) -> BTreeSet<Position> {
        let stored = match &self.sheet {
            Sheet::Whole(view) => view.lane().heads(),
            Sheet::Brief(brief, ..) => brief.heads(),
        };
        let mut heads: BTreeSet<_> = stored.positions().iter().copied().chain(unsealed.last).collect();
        unsealed.closed().flat_map(|run| run.parents()).for_each(|parent| _ = heads.remove(parent));
        heads
    }

    /// Takes in the next patch, since the one after it may depend on it. If they are not saved after all, [`View::state`]
    /// finds that out.
    pub fn push(&mut self, life: &Life, seen: &[EffectId], position: Position, patch: Patch<'_>, begins_run: bool) {
        match &mut self.sheet {
            Sheet::Whole(view) => view.push(life, seen, position, patch, begins_run),
            Sheet::Brief(_, state, first) => {
                if begins_run || *first == Height(0) {
                    *first = position.height;
                }
                state.fold_patches(life, seen, *first, [(position, patch)]);
            }
        }
    }
}

impl Tablet {
    /// Calls `write` with what these drafts need. A lane that readers have folded is kept up to date for them.
    pub(super) fn with_desk(
        &self,
        (part, unsealed): (&str, Option<&UnsealedLane>),
        snapshot: &Snapshot,
        drafts: &[(usize, &Draft)],
        mut write: impl FnMut(Desk<'_>) -> Result<()>,
    ) -> Result<()> {
        let is_read = self.lanes.peek(part).is_some_and(|lane| lane.lock().all.current().entries() > 0);
        let on_brief = |brief: &Brief| {
            if drafts.iter().any(|(_, draft)| draft.reads_patches(&brief.state)) {
                return Ok(false);
            }
            let mut state = brief.state.clone();
            state.pass_over(unsealed.map_or(0, |_| 1));
            write(Desk { stored_last: brief.last, sheet: Sheet::Brief(brief, state, Height(0)) }).map(|()| true)
        };
        if !is_read && self.with_brief(part, snapshot, on_brief)? {
            return Ok(());
        }
        self.with_lane(part, snapshot, |cached| {
            cached.all.state(self, unsealed)?;
            write(Desk { stored_last: cached.places.last().copied(), sheet: Sheet::Whole(&mut cached.all) })
        })
    }
}
