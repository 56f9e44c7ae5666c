//! Judges a stored receipt again, from its parents and the bases that it names.

use super::Progress;
use super::kept::{Kept, Sibling};
use super::objections::Objections;
use super::steps::{Need, World, decide, moved_in};
use crate::state::{effects_of, order_of};
use crate::{Laws, MissingPlan, Since, State, since};
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::entry::{Plan, Receipt, Rejection, Submission, Time};
use twinlaw_history::{Basis, FleetId, Lane, OrderId, PlanId, Run, WriterId};

/// A release may read 100,000 components. Past this size, the short ones are folded again for each release.
const COMPONENT_BYTES_MAX: usize = 64 << 20;

/// The history that receipts are checked against.
pub trait Archive {
    fn fleet(&self) -> FleetId;

    /// All that is held of a part's lane, with every run's ancestors. `None` if nothing is.
    fn lane(&self, part: &str) -> Option<Arc<Lane>>;

    fn plan(&self, id: &PlanId) -> Option<Arc<Plan>>;
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Check {
    /// The law gives this very receipt.
    True,
    /// It does not, and this is why.
    False(String),
    /// Nothing is wrong as far as it could be checked, and this is what the archive lacks.
    Unchecked(String),
}

impl From<MissingPlan> for Check {
    fn from(missing: MissingPlan) -> Self {
        Check::Unchecked(missing.to_string())
    }
}

/// Checks receipts, and keeps the lanes and states that it needed.
///
/// The bases that one plant builds on only grow. So when a lane's receipts are checked in causal order, each entry is
/// folded once for each plant and not once for each receipt. The archive is asked once for each long lane: to free memory,
/// or to see newer history, start a new `Rejudge`.
#[derive(Default)]
pub struct Rejudge {
    lanes: BTreeMap<String, Kept>,
    /// Of the short lanes that are kept only as components, when each was first folded.
    component_bytes: usize,
}

impl Rejudge {
    /// Checks the receipt in `run`. Any other run is true.
    pub fn check(&mut self, run: &Run, archive: &impl Archive) -> Check {
        let Some((submission, receipt)) = order_of(run) else { return Check::True };
        let mut retrial = Retrial {
            rejudge: self,
            archive,
            run,
            order: OnceCell::new(),
            submission: &submission,
            receipt: &receipt,
            open: BTreeMap::new(),
            index: 0,
        };
        retrial.check()
    }

    /// The state of all of a lane. It goes on from what `plant` last built on there.
    pub fn whole_state(&mut self, part: &str, plant: WriterId, archive: &impl Archive) -> Result<State, MissingPlan> {
        let kept = self.kept(part, archive);
        let state = kept.state_at(&kept.lane.heads(), plant, Laws::NEWEST, &|id: &PlanId| archive.plan(id))?;
        Ok(state.expect("a lane holds its heads"))
    }

    /// About how much memory it holds, at most.
    pub fn size_bytes(&self) -> usize {
        self.lanes.values().map(Kept::size_bytes).sum()
    }

    fn kept(&mut self, part: &str, archive: &impl Archive) -> &mut Kept {
        self.lanes.entry(part.to_owned()).or_insert_with(|| Kept::new(archive.lane(part).unwrap_or_default()))
    }
}

/// One receipt being checked. Its errors are never [`Check::True`].
struct Retrial<'a, A> {
    rejudge: &'a mut Rejudge,
    archive: &'a A,
    run: &'a Run,
    order: OnceCell<OrderId>,
    submission: &'a Submission,
    receipt: &'a Receipt,
    open: BTreeMap<(String, Need), Progress>,
    /// Of the step being judged.
    index: u32,
}

impl<'a, A: Archive> Retrial<'a, A> {
    fn check(&mut self) -> Check {
        let (submission, receipt) = (self.submission, self.receipt);
        let mut results: Vec<_> = (0..receipt.outcomes.len()).map(|place| self.check_step(place)).collect();
        if let Some(rejection) = &receipt.rejection {
            let next = submission.indexed_steps().nth(receipt.outcomes.len());
            results.push(match next {
                Some((index, _)) if index == rejection.step => self.check_step(receipt.outcomes.len()),
                _ => self.check_rejected_elsewhere(rejection),
            });
        }
        let errors = || results.iter().filter_map(|result| result.as_ref().err());
        errors().find(|check| matches!(check, Check::False(_))).or(errors().next()).cloned().unwrap_or(Check::True)
    }

    /// Checks the step at `place` among this lane's.
    fn check_step(&mut self, place: usize) -> Result<(), Check> {
        let (lane, step) = (self.run.part(), &self.submission.steps[place]);
        let (part, index) = (step.part_in(lane), self.submission.index(place));
        self.index = index;
        let lie = |what: String| Err(Check::False(format!("step {index} ({}) {what}", step.action.kind())));
        let is_unwritten = |part: &str| self.basis_of(part).is_ok_and(|(_, written)| !written);
        if [part].into_iter().chain(step.action.assembly()).any(is_unwritten) {
            return lie("is not written in both of its lanes".into());
        }
        match (decide(self, &mut Objections::First, part, step)?, self.receipt.outcomes.get(place)) {
            (Ok(_), None) => lie("was rejected, and the law accepts it".into()),
            (Ok(passed), Some(_)) if part != lane && !passed.assemblies.iter().any(|assembly| assembly == lane) => {
                lie("does not concern this lane".into())
            }
            (Ok(passed), Some(_)) if passed.stamps != self.receipt.stamps_of(index) => lie(format!(
                "lists the stamps {:?}, and the law gives {:?}",
                self.receipt.stamps_of(index),
                passed.stamps
            )),
            (Ok(passed), Some(stored)) => {
                let outcome = if part == lane { passed.outcome } else { moved_in(&self.structure(lane)?, part) };
                if outcome == *stored {
                    Ok(())
                } else {
                    lie(format!("records {stored:?}, and the law gives {outcome:?}"))
                }
            }
            (Err(blocked), stored) => match blocked.at(index) {
                rejection if stored.is_some() => lie(format!("passed, and the law rejects it: {}", rejection.reason)),
                rejection if self.receipt.rejection.as_ref() == Some(&rejection) => Ok(()),
                Rejection { reason, count, blocked_by, .. } => {
                    let first: Vec<_> = blocked_by.iter().map(ToString::to_string).collect();
                    lie(format!(
                        "was rejected on other grounds than the law's: {reason}, with {count} blocking: {first:?}"
                    ))
                }
            },
        }
    }

    /// The failing step is judged again in its own lane. Here it is enough that such a lane has it.
    fn check_rejected_elsewhere(&mut self, rejection: &Rejection) -> Result<(), Check> {
        let mut result = Err(Check::False(format!("no lane that it names has the failing step {}", rejection.step)));
        let has_it = |sibling: &Sibling| {
            sibling.submission.share.iter().any(|share| share.indexes.binary_search(&rejection.step).is_ok())
        };
        for named in self.receipt.named.iter().filter(|named| named.written && named.part != self.run.part()) {
            match self.sibling(&named.part, &named.basis) {
                Ok(sibling) if has_it(&sibling) => return Ok(()),
                Ok(_) => {}
                Err(unchecked @ Check::Unchecked(_)) => result = Err(unchecked),
                Err(lie) => return Err(lie),
            }
        }
        result
    }

    fn sibling(&mut self, part: &str, parents: &Basis) -> Result<Arc<Sibling>, Check> {
        let order = *self.order.get_or_init(|| self.submission.order_id(self.run.part()));
        match self.rejudge.kept(part, self.archive).sibling(order, self.run, parents) {
            Some(sibling) if sibling.receipt.rejection == self.receipt.rejection => Ok(sibling),
            Some(_) => Err(Check::False(format!("the order's receipt in part {part:?} has another verdict"))),
            None => Err(Check::Unchecked(format!("the order's run in part {part:?} is not held"))),
        }
    }

    /// The basis that the receipt gives for a lane, and whether the order wrote there.
    fn basis_of(&self, part: &str) -> Result<(&'a Basis, bool), Check> {
        let named = &self.receipt.named;
        match named.binary_search_by(|named| named.part.as_str().cmp(part)) {
            _ if part == self.run.part() => Ok((&self.run.header().parents, true)),
            Ok(place) => Ok((&named[place].basis, named[place].written)),
            Err(_) => {
                Err(Check::False(format!("step {} reads part {part:?}, which the receipt does not name", self.index)))
            }
        }
    }

    fn load(&mut self, part: &str, need: Need) -> Result<Progress, Check> {
        let ((basis, written), archive) = (self.basis_of(part)?, self.archive);
        let plans = |id: &PlanId| archive.plan(id);
        let (kept, laws) = (self.rejudge.kept(part, archive), Laws::of(self.run));
        let state = match need {
            Need::Everything => kept.state_at(basis, self.run.writer(), laws, &plans)?,
            _ => kept.orders_at(basis, &plans)?.map(|state| state.under(laws)),
        };
        let state = state.ok_or_else(|| Check::Unchecked(format!("part {part:?} is not held at basis {basis}")))?;
        let effects =
            if part == self.run.part() && self.submission.steps.len() == 1 && self.run.summary().plans.is_empty() {
                // No step follows that could see its effect, and it cites no plan that could be missing.
                Vec::new()
            } else if part == self.run.part() {
                effects_of((part, laws), self.submission, self.receipt, &plans, 0..self.receipt.outcomes.len())?
            } else if written {
                let Sibling { submission, receipt, own_steps, .. } = &*self.sibling(part, basis)?;
                match need > Need::Placement {
                    true => effects_of((part, laws), submission, receipt, &plans, 0..receipt.outcomes.len())?,
                    false => effects_of((part, laws), submission, receipt, &plans, own_steps.iter().copied())?,
                }
            } else {
                Vec::new()
            };
        Ok(Progress { state, effects: effects.into() })
    }
}

impl<A: Archive> World for Retrial<'_, A> {
    type Error = Check;

    /// If an install got the assembly's components, each of thousands of new ones would fold all the installs before
    /// its own.
    fn state(&mut self, part: &str, need: Need) -> Result<State, Check> {
        let key = (part.to_owned(), need);
        if need == Need::Everything && !self.basis_of(part)?.1 {
            let is_new = !self.rejudge.lanes.contains_key(part);
            let (state, Rejudge { lanes, component_bytes }) = (self.load(part, need)?.state, &mut *self.rejudge);
            match lanes.get(part).filter(|kept| is_new && kept.is_short()).map(Kept::size_bytes) {
                Some(size_bytes) if *component_bytes < COMPONENT_BYTES_MAX => *component_bytes += size_bytes,
                Some(_) => _ = lanes.remove(part),
                None => {}
            }
            return Ok(state);
        }
        if !self.open.contains_key(&key) {
            let progress = self.load(part, key.1)?;
            self.open.insert(key.clone(), progress);
        }
        Ok(self.open.get_mut(&key).expect("it was just loaded").before(part, self.index))
    }

    fn setting(&self) -> (FleetId, Time) {
        (self.archive.fleet(), self.receipt.at)
    }

    fn changed_since(&mut self, part: &str, expect: &Basis) -> Result<Option<Basis>, Check> {
        let heads = self.basis_of(part)?.0;
        let lane = &self.rejudge.kept(part, self.archive).lane;
        Ok((since(lane, heads, expect) != Since::Unchanged).then(|| heads.clone()))
    }
}
