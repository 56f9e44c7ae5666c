//! One list of plants. Two copies of a list merge in any order to the same result.

use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{WriterId, cbor_struct};

/// The most plants that are known or listed.
pub(super) const PLANTS_MAX: usize = 4_096;

/// Tells a list from those that were begun elsewhere.
pub(super) type Origin = u64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Joining,
    /// It has caught up once, and the others list it. It counts once it has the orders that they took until then.
    Entering,
    Counting,
    /// Another enrolment of its name counts in its place. It is not retired, so it is still asked for what it has.
    Replaced,
    /// It is retired or revoked, and releases reckon with it until its orders are handed over.
    Leaving,
    Retired,
    /// It was retired with no majority and no handover.
    ForcedOut,
}

pub(super) const STAGES: [Stage; 7] = [
    Stage::Joining,
    Stage::Entering,
    Stage::Counting,
    Stage::Replaced,
    Stage::Leaving,
    Stage::Retired,
    Stage::ForcedOut,
];
const ROUND: u32 = STAGES.len() as u32;

/// How far a plant has gone round the stages. It only ever grows, so the greater of two is the later.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Step {
    pub number: u32,
}
cbor_struct!(Step { number });

impl Step {
    pub fn new(returns: u32, stage: Stage) -> Step {
        Step { number: returns.saturating_mul(ROUND).saturating_add(stage as u32) }
    }

    pub fn stage(self) -> Stage {
        STAGES[(self.number % ROUND) as usize]
    }

    /// How often its plant has come back.
    pub fn returns(self) -> u32 {
        self.number / ROUND
    }

    /// How often its plant has left.
    pub fn departures(self) -> u64 {
        u64::from(self.returns()) + u64::from(self.stage() >= Stage::Retired)
    }

    /// The first step of this stage, from this one on.
    fn on_to(self, stage: Stage) -> Step {
        Step::new(self.returns() + u32::from(stage < self.stage()), stage)
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct List {
    pub steps: BTreeMap<WriterId, Step>,
    /// Its plants have all gone over to a longer list.
    pub is_ended: bool,
    /// The lists that this one has set aside, if a forced retirement began it.
    pub replaces: BTreeSet<Origin>,
    /// The plants that have seen that and had no objection, or have joined since.
    pub accepted_by: BTreeSet<WriterId>,
    /// A plant that was forced out is running, so this list sets none aside.
    pub is_disputed: bool,
}
cbor_struct!(List { steps, is_ended, replaces, accepted_by, is_disputed });

impl List {
    pub fn stage(&self, id: WriterId) -> Option<Stage> {
        self.steps.get(&id).map(|step| step.stage())
    }

    pub fn counts(&self, id: WriterId) -> bool {
        self.stage(id) == Some(Stage::Counting)
    }

    /// Whether a plant counts, and has had a say in that. A forced list copies plants that may never have heard of it.
    pub fn binds(&self, id: WriterId) -> bool {
        self.counts(id) && (!self.is_disputed || self.accepted_by.contains(&id))
    }

    pub fn at(&self, stage: Stage) -> impl Iterator<Item = WriterId> {
        self.steps.iter().filter(move |(_, step)| step.stage() == stage).map(|(id, _)| *id)
    }

    /// The plants that count, or are about to.
    pub fn listed(&self) -> impl Iterator<Item = WriterId> {
        self.at(Stage::Counting).chain(self.at(Stage::Entering))
    }

    pub fn set(&mut self, id: WriterId, stage: Stage) {
        let step = self.steps.entry(id).or_default();
        *step = step.on_to(stage);
    }

    /// A plant that may count must be handed over first.
    pub fn dismiss(&mut self, id: WriterId) {
        match self.stage(id) {
            None => self.set(id, Stage::Retired),
            Some(stage) => self.set(id, stage.max(Stage::Leaving)),
        }
    }

    pub fn end(&mut self) {
        (self.is_ended, self.steps) = (true, BTreeMap::new());
    }

    pub fn merge(&mut self, other: &List) {
        for (id, step) in &other.steps {
            if self.steps.len() < PLANTS_MAX || self.steps.contains_key(id) {
                let ours = self.steps.entry(*id).or_default();
                *ours = (*ours).max(*step);
            }
        }
        if self.is_ended || other.is_ended {
            self.end();
        }
        self.replaces.extend(&other.replaces);
        self.accepted_by.extend(&other.accepted_by);
        self.is_disputed |= other.is_disputed;
    }
}
