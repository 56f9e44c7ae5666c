//! One consistent look at a node: a snapshot of its store and, on a tablet, the unsealed runs on top.

use super::Following;
use crate::overlay::{Unsealed, UnsealedRuns};
use crate::replica::{CachedLane, View};
use crate::{At, Code, Error, Replica, Result};
use bytes::Bytes;
use parking_lot::MappedMutexGuard;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::{Basis, Lane, PhotoId, PlanId, Run};
use twinlaw_laws::{Past, State, Way};
use twinlaw_store::Snapshot;

pub struct Reader<'a> {
    pub replica: &'a Replica,
    /// A tablet's, from just before the snapshot. So a sync that ends during a read cannot make an old lane pass for current.
    pub following: Option<Following>,
    pub snapshot: Snapshot,
    /// Held so that no patch is seen before it is durable, and none moves to the store meanwhile.
    journal: Option<MappedMutexGuard<'a, dyn Unsealed>>,
    /// Whether lanes are cut at the snapshot. Only a read across parts needs that.
    pub exact: bool,
    /// Whether it sweeps over many lanes, which should not fill the cache.
    pub passing: bool,
}

/// A lane with this many entries keeps the state of a read at an earlier basis, for the next such read.
const PAST_ENTRIES_LEAST: u64 = 2048;

/// What a lane gives under its lock: the answer, or the runs that it must be folded from.
enum Found<T> {
    Answer(T),
    Runs(Box<Lane>),
    Way(Box<Way>),
}

impl Replica {
    pub fn reader(&self) -> Reader<'_> {
        let journal = self.offline().map(|tablet| tablet.lock_journal());
        let following = self.offline().map(|tablet| tablet.following(self));
        Reader { replica: self, journal, following, snapshot: self.store().snapshot(), exact: false, passing: false }
    }
}

/// `lane` with a tablet's unsealed runs.
pub fn extended<'a>(lane: &'a Lane, unsealed: Option<&(impl UnsealedRuns + ?Sized)>) -> Result<Cow<'a, Lane>> {
    let mut lane = Cow::Borrowed(lane);
    for run in unsealed.map(UnsealedRuns::runs).transpose()?.unwrap_or_default() {
        lane.to_mut().add(run);
    }
    Ok(lane)
}

pub fn under(lane: &Lane, part: &str, basis: &Basis) -> Result<Lane> {
    lane.at(basis).map_err(|position| {
        Error::new(Code::BasisNotHeld, format!("entry {} of part {part:?} is not held here", position.id))
    })
}

impl Reader<'_> {
    pub fn journal(&self) -> Option<&dyn Unsealed> {
        self.journal.as_deref()
    }

    pub fn unsealed(&self, part: &str) -> Option<&dyn UnsealedRuns> {
        self.journal()?.lane(part)
    }

    pub fn unsealed_runs(&self, part: &str) -> Result<Vec<Arc<Run>>> {
        self.unsealed(part).map_or(Ok(Vec::new()), UnsealedRuns::runs)
    }

    pub fn unsealed_ends(&self, part: &str) -> Result<Basis> {
        Ok(self.unsealed_runs(part)?.iter().map(|run| run.last()).collect())
    }

    pub fn unsealed_photo(&self, id: PhotoId) -> Option<Bytes> {
        self.journal()?.photo(id)
    }

    pub fn unsealed_entries(&self) -> u64 {
        self.journal().map_or(0, Unsealed::entries)
    }

    /// The parts whose unsealed runs changed after the journal's write number `after`.
    pub fn unsealed_parts(&self, after: u64) -> impl Iterator<Item = &str> {
        self.journal().into_iter().flat_map(move |journal| journal.parts_after(after))
    }

    /// The number of the journal's latest write.
    pub fn writes(&self) -> u64 {
        self.journal().map_or(0, Unsealed::writes)
    }

    /// What `at` names in one lane. `None` is all of it.
    pub fn basis(&self, part: &str, at: &At) -> Result<Option<Basis>> {
        match at {
            At::Latest => Ok(None),
            At::Basis(basis) => Ok(Some(basis.clone())),
            At::Frontier(frontier) => frontier.basis(self, part).map(Some),
        }
    }

    pub fn heads(&self, part: &str) -> Result<Basis> {
        self.replica.with_passing_lane(part, &self.snapshot, |cached| {
            Ok(match self.cut(cached) {
                Some(view) => extended(view.lane(), self.unsealed(part))?.heads(),
                None => extended(cached.all.lane(), self.unsealed(part))?.heads(),
            })
        })
    }

    /// A copy of the lane, which can be worked on without its lock.
    pub fn lane(&self, part: &str, basis: Option<&Basis>) -> Result<Lane> {
        self.with_view(part, |view| {
            let lane = extended(view.lane(), self.unsealed(part))?;
            basis.map_or_else(|| Ok(lane.as_ref().clone()), |basis| under(&lane, part, basis))
        })
    }

    /// A copy of what `at` names of a lane, which must have an entry.
    pub fn lane_at(&self, part: &str, at: &At) -> Result<Lane> {
        let lane = self.lane(part, self.basis(part, at)?.as_ref())?;
        if lane.runs().is_empty() { Err(super::no_such_part(part)) } else { Ok(lane) }
    }

    /// Calls `show` with the state under `basis` and its heads, unless there is no entry under it.
    ///
    /// For the latest state it is called under the lane's lock. A clone would let the lock go sooner, but would make
    /// the next patch that lands copy every measurement.
    pub fn state<T>(&self, part: &str, basis: Option<&Basis>, show: impl Fn(&State, &Basis) -> T) -> Result<Option<T>> {
        // Another basis is likely to need the runs, so a lane is not folded just to see.
        if basis.is_none() || self.replica.is_folded(part) {
            let answer = self.replica.with_latest(part, &self.snapshot, self.passing, |latest| {
                let is_too_new = self.exact && latest.last >= self.snapshot.position();
                let fits = basis.map_or(!is_too_new, |basis| *basis == latest.heads);
                let earlier = || basis.and_then(|basis| Some(show(latest.recent_at(basis)?, basis)));
                fits.then(|| show(latest.state, &latest.heads)).or_else(earlier)
            })?;
            if let Some(answer) = answer.flatten() {
                return Ok(Some(answer));
            }
        }
        let unsealed = self.unsealed(part);
        let found = self.with_view(part, |view| {
            let lane = extended(view.lane(), unsealed)?;
            let heads = lane.heads();
            let Some(basis) = basis.filter(|basis| **basis != heads) else {
                let is_empty = lane.runs().is_empty();
                let state = (!is_empty).then(|| view.state(self.replica, unsealed)).transpose()?;
                return Ok(Found::Answer(state.map(|state| show(state, &heads))));
            };
            let is_worth_keeping = lane.entries() >= PAST_ENTRIES_LEAST && !basis.positions().is_empty();
            match is_worth_keeping.then(|| view.past.way_to(&lane, basis)).flatten() {
                Some(way) => {
                    // The way must be its only owner, or each patch that it folds would copy all the measurements.
                    view.past = Past::default();
                    Ok(Found::Way(way.into()))
                }
                None => Ok(Found::Runs(under(&lane, part, basis)?.into())),
            }
        })?;
        match found {
            Found::Answer(answer) => Ok(answer),
            Found::Way(way) => {
                let plans =
                    way.plans().map(|id| Ok((id, self.replica.plan(id)?))).collect::<Result<BTreeMap<_, _>>>()?;
                let gone = way.go(&|id: &PlanId| plans[id].clone());
                let (state, heads, past) = gone.map_err(|cause| Error::unreadable(&format!("part {part:?}"), cause))?;
                let answer = show(&state, &heads);
                self.with_view(part, |view| {
                    view.past = past;
                    Ok(())
                })?;
                Ok(Some(answer))
            }
            Found::Runs(lane) if lane.runs().is_empty() => Ok(None),
            Found::Runs(lane) => {
                let heads = lane.heads();
                Ok(Some(show(View::from(*lane).stored_state(self.replica)?, &heads)))
            }
        }
    }

    fn with_view<T>(&self, part: &str, work: impl FnOnce(&mut View) -> Result<T>) -> Result<T> {
        let work = |cached: &mut CachedLane| match self.cut(cached) {
            Some(mut view) => work(&mut view),
            None => work(&mut cached.all),
        };
        if self.passing {
            self.replica.with_passing_lane(part, &self.snapshot, work)
        } else {
            self.replica.with_lane(part, &self.snapshot, work)
        }
    }

    /// The lane at the snapshot, if the cache has gone further and that matters.
    fn cut(&self, cached: &CachedLane) -> Option<View> {
        let runs = cached.runs_before(self.snapshot.position());
        (self.exact && runs < cached.places.len()).then(|| cached.all.prefix(runs))
    }
}
