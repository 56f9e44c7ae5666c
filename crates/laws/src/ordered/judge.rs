//! Judges a new order, and writes down the result for each lane that it touches.

use super::objections::Objections;
use super::steps::{Need, World, decide, moved_in};
use super::{Answer, Progress};
use crate::state::Effect;
use crate::state::{BLIND, chain_mark};
use crate::{Laws, Order, Since, State};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Action, Entry, Named, Outcome, Receipt, Share, Step, Submission, Time, effect_id};
use twinlaw_history::{
    Basis, EffectId, FleetId, Header, Invalid, Nonce, PLAIN_SCHEMA, Run, RunBuilder, SealNumber, StampId, WriterId,
};

/// The history that an order is judged on. It must not change during one call of [`judge`].
pub trait Lanes {
    type Error;

    /// A part's state and heads, which are empty if it has no history. It is asked once for each part.
    fn lane(&mut self, part: &str) -> Result<(State, Basis), Self::Error>;

    /// [`since`](crate::since) for that part's lane, at the heads that [`Lanes::lane`] gave.
    fn since(&mut self, part: &str, basis: &Basis) -> Result<Since, Self::Error>;
}

/// The most lanes that an order's steps read, counted again for each step and each lane that it is written to. The
/// receipts name them all.
pub(super) const READS_MAX: usize = 1 << 20;

/// The most bytes of names and ids that an order repeats across its lanes. Each lane's run has the order's key, its rejection and
/// the lanes that it read, so a small order can have huge receipts.
const REPEATED_BYTES_MAX: usize = 256 << 20;
/// A height and an id.
const POSITION_BYTES: usize = 40;

/// Why an order gets no receipt.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum JudgeError<E> {
    /// Another plant may hold it, so this is no ground for a rejection that would stand for ever.
    #[error("the basis expected of part {part:?} is not held here")]
    BasisNotHeld { part: String },
    #[error("by step {step}, this order's steps have read over {READS_MAX} parts in all: split it into several orders")]
    TooLarge { step: u32 },
    #[error(
        "each part of this order would get its key, its verdict and the names of the parts that it read, which is over {} MiB in \
         all: split it into several orders",
        REPEATED_BYTES_MAX >> 20
    )]
    TooWide,
    #[error(transparent)]
    Lanes(E),
}

/// Where and when an order is judged. Its receipt records all but the fleet.
#[derive(Debug, Clone, Copy)]
pub struct Sitting<'a> {
    pub fleet: FleetId,
    pub at: Time,
    pub token: &'a str,
    pub root: Option<SealNumber>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Judgement {
    pub answer: Answer,
    /// One for each lane that the order touches, ascending by part. A rejected order is written too.
    pub writes: Vec<LaneWrite>,
    /// Every lane that the judgement rests on, those written among them, ascending.
    pub read: Vec<String>,
    /// How much it took to judge, as the limit on an order's reads counts that.
    pub reads: usize,
}

/// One lane's run of an order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LaneWrite {
    pub part: String,
    pub parents: Basis,
    pub submission: Submission,
    pub receipt: Receipt,
    /// What it was judged by.
    pub laws: Laws,
    /// The number of the earliest laws that are sure to give this verdict.
    pub least_schema: u64,
    /// The plant could not read the lane, and gave it as empty.
    pub is_blind: bool,
}

impl Judgement {
    /// How many stamps its receipts list.
    pub fn listed_stamps(&self) -> usize {
        self.writes.iter().map(|write| write.receipt.stamps.len()).sum()
    }

    /// Whether two judgements of one order have the same verdict, failing step and reason, or else resolved the same
    /// ids in the same lanes. Parents and blockers may differ.
    pub fn agrees_with(&self, other: &Judgement) -> bool {
        fn resolved(judgement: &Judgement) -> impl Iterator<Item = (&String, &Vec<Outcome>)> {
            judgement.writes.iter().map(|write| (&write.part, &write.receipt.outcomes))
        }
        match (&self.answer.rejection, &other.answer.rejection) {
            (None, None) => resolved(self).eq(resolved(other)),
            (Some(ours), Some(theirs)) => (ours.step, ours.reason) == (theirs.step, theirs.reason),
            _ => false,
        }
    }
}

impl LaneWrite {
    /// A run that does not say which tick it is in. Fails only past a limit on runs, such as their size.
    pub fn into_run(self, writer: WriterId, nonce: Nonce) -> Result<Run, Invalid> {
        self.into_run_with(writer, nonce, Vec::new())
    }

    /// The same for the tick after the seal `previous`. A blind hold says which seals of plants were `held`, and the end of a
    /// release says which seal it follows. So no clock can put the hold after an end that its plant lacked.
    pub fn into_run_of_tick(
        self,
        (writer, previous): (WriterId, Option<SealNumber>),
        nonce: Nonce,
        held: &[(WriterId, SealNumber)],
    ) -> Result<Run, Invalid> {
        let is_end = |outcome: &Outcome| match outcome {
            Outcome::Revised { ends, .. } | Outcome::Disposed { ends, .. } | Outcome::Moved { ends, .. } => {
                !ends.is_empty()
            }
            _ => false,
        };
        let marks = match self.is_blind {
            true => held.iter().map(|(plant, tip)| chain_mark(*plant, Some(*tip))).collect(),
            false => Vec::from_iter(self.receipt.outcomes.iter().any(is_end).then(|| chain_mark(writer, previous))),
        };
        self.into_run_with(writer, nonce, marks)
    }

    /// The lowest schema that can state the run, so that a tablet which has yet to be upgraded can read it if any can. A receipt
    /// is judged again by the laws of its run's schema, so one that rests on a rule of later laws must have their schema.
    fn schema(&self) -> u64 {
        let stated = self.submission.steps.iter().map(Step::schema).fold(self.receipt.schema(), u64::max);
        stated.max(self.least_schema).min(self.laws.number())
    }

    fn into_run_with(self, writer: WriterId, nonce: Nonce, mut seen: Vec<EffectId>) -> Result<Run, Invalid> {
        seen.extend(self.is_blind.then_some(BLIND));
        seen.sort_unstable();
        let mut run = RunBuilder::in_schema(
            self.schema(),
            writer,
            &Header { part: self.part, nonce, parents: self.parents, seen },
        );
        run.push(&Entry::Submission(Box::new(self.submission)));
        run.push(&Entry::Receipt(Box::new(self.receipt)));
        run.finish()
    }
}

/// Judges each step on what the earlier ones left, and stops at the first that fails. It changes no state.
pub fn judge<L: Lanes>(order: &Order, sitting: &Sitting<'_>, lanes: &mut L) -> Result<Judgement, JudgeError<L::Error>> {
    judge_by(Laws::NEWEST, order, sitting, lanes)
}

/// [`judge`] by the laws that a plant's decrees allow, or by earlier ones for making test histories. Laws 1 know only the steps of schema 1.
pub fn judge_by<L: Lanes>(
    laws: Laws,
    order: &Order,
    sitting: &Sitting<'_>,
    lanes: &mut L,
) -> Result<Judgement, JudgeError<L::Error>> {
    let mut bench = Bench::new(lanes, laws, (sitting.fleet, sitting.at));
    let mut shares = BTreeMap::<String, LaneShare>::new();
    let (mut rejection, mut reads, mut repeated_bytes) = (None, 0, 0);
    let mut repeat = |bytes: usize| {
        repeated_bytes += bytes;
        if repeated_bytes > REPEATED_BYTES_MAX { Err(JudgeError::TooWide) } else { Ok(()) }
    };
    for (index, (part, step)) in (0..).zip(order.steps()) {
        bench.index = index;
        // The lanes that the step writes to, each with its outcome there if it passed.
        let mut written: BTreeMap<_, _> =
            [part].into_iter().chain(step.action.assembly()).map(|lane| (lane.to_owned(), None)).collect();
        let mut listed = Vec::new();
        if rejection.is_none() {
            match decide(&mut bench, &mut Objections::First, part, step)? {
                Ok(passed) => {
                    for assembly in passed.assemblies {
                        let outcome = moved_in(&bench.peek(&assembly)?, part);
                        written.insert(assembly, Some(outcome));
                    }
                    written.insert(part.to_owned(), Some(passed.outcome));
                    listed = passed.stamps;
                }
                Err(blocked) => rejection = Some((part, blocked.at(index))),
            }
        }
        let read = std::mem::take(&mut bench.read);
        reads += read.len() * written.len();
        if reads > READS_MAX {
            return Err(JudgeError::TooLarge { step: index });
        }
        for (lane, outcome) in written {
            let step = Step { part: (lane != part).then(|| part.to_owned()), ..step.clone() };
            let progress = &mut bench.open(&lane)?.0;
            if let Some(outcome) = outcome.clone().filter(|_| index as usize + 1 < order.steps().len()) {
                let effect = effect_of(order, index, step.clone(), outcome, (sitting.at, laws));
                progress.effects.push_back((index, Effect { stamps: listed.clone(), ..effect }));
            }
            let share = shares.entry(lane.clone()).or_default();
            for name in read.iter().filter(|name| **name != lane) {
                if share.read.insert(name.clone()) {
                    repeat(named_bytes(name, &bench.open[name].1))?;
                }
            }
            share.indexes.push(index);
            share.steps.push(step);
            share.outcomes.extend(outcome);
            // Only a move is written to several lanes, and a move lists none.
            share.stamps.extend(listed.iter().map(|id| (index, *id)));
        }
    }

    let rejection_bytes = rejection
        .as_ref()
        .map_or(0, |(failed, rejection)| named_bytes(failed, &bench.open[*failed].1) + rejection.to_cbor().len());
    repeat(shares.len() * (order.key().len() + order.by().len() + sitting.token.len() + rejection_bytes))?;

    let touched: BTreeSet<_> = shares.keys().cloned().collect();
    let rests_on_laws_6 = bench.open.values().any(|(progress, _)| progress.state.has_a_load_of_two_zones());
    let least_schema = if rests_on_laws_6 { Laws::Six.number() } else { PLAIN_SCHEMA };
    let heads = |part: &String| bench.open[part].1.clone();
    let writes = shares.into_iter().map(|(part, mut share)| {
        // A lane that only shares the order's fate points to the lane where the rejection can be checked.
        share.read.extend(rejection.as_ref().map(|(failed, _)| (*failed).to_owned()));
        share.read.remove(&part);
        let named =
            share.read.into_iter().map(|part| Named { basis: heads(&part), written: touched.contains(&part), part });
        LaneWrite {
            parents: heads(&part),
            part,
            laws,
            least_schema,
            is_blind: false,
            submission: Submission {
                key: order.key().to_owned(),
                by: order.by().to_owned(),
                steps: share.steps,
                share: (touched.len() > 1).then(|| Share { order: order.id(), indexes: share.indexes }),
            },
            receipt: Receipt {
                at: sitting.at,
                token: sitting.token.to_owned(),
                root: sitting.root,
                outcomes: share.outcomes,
                named: named.collect(),
                rejection: rejection.as_ref().map(|(_, rejection)| rejection.clone()),
                allow_stale: order.allow_stale(),
                stamps: share.stamps,
            },
        }
    });
    Ok(Judgement {
        writes: writes.collect(),
        answer: Answer { order: order.id(), rejection: rejection.map(|(_, rejection)| rejection) },
        read: bench.open.into_keys().collect(),
        reads,
    })
}

pub(super) fn effect_of(order: &Order, index: u32, step: Step, outcome: Outcome, (at, laws): (Time, Laws)) -> Effect {
    let plan = if let Action::Revise { plan, .. } = &step.action { order.plan(plan) } else { None };
    let is_of_a_revocation = crate::is_of_a_revocation(order.key());
    Effect {
        id: effect_id(&order.id(), index),
        step,
        outcome,
        plan,
        at,
        laws,
        is_blind: false,
        is_of_a_revocation,
        is_owed: order.key().starts_with(crate::OWED_KEY),
        chains: Vec::new(),
        stamps: Vec::new(),
    }
}

fn named_bytes(part: &str, heads: &Basis) -> usize {
    part.len() + heads.positions().len() * POSITION_BYTES
}

#[derive(Default)]
struct LaneShare {
    indexes: Vec<u32>,
    steps: Vec<Step>,
    outcomes: Vec<Outcome>,
    stamps: Vec<(u32, StampId)>,
    read: BTreeSet<String>,
}

pub(super) struct Bench<'a, L> {
    lanes: &'a mut L,
    laws: Laws,
    setting: (FleetId, Time),
    /// With each lane's heads before the order.
    open: BTreeMap<String, (Progress, Basis)>,
    /// Of the step being judged.
    pub index: u32,
    /// The lanes that this step's verdict rests on.
    pub read: BTreeSet<String>,
}

impl<'a, L: Lanes> Bench<'a, L> {
    pub fn new(lanes: &'a mut L, laws: Laws, setting: (FleetId, Time)) -> Self {
        Bench { lanes, laws, setting, open: BTreeMap::new(), index: 0, read: BTreeSet::new() }
    }

    pub fn open(&mut self, part: &str) -> Result<&mut (Progress, Basis), JudgeError<L::Error>> {
        if !self.open.contains_key(part) {
            let (state, heads) = self.lanes.lane(part).map_err(JudgeError::Lanes)?;
            self.open.insert(
                part.to_owned(),
                (Progress { state: state.under(self.laws), effects: Default::default() }, heads),
            );
        }
        Ok(self.open.get_mut(part).expect("it was just opened"))
    }

    /// A lane's state, for its own outcome only. No other lane's receipt need name it for that.
    pub fn peek(&mut self, part: &str) -> Result<State, JudgeError<L::Error>> {
        let index = self.index;
        Ok(self.open(part)?.0.before(part, index))
    }
}

impl<L: Lanes> World for Bench<'_, L> {
    type Error = JudgeError<L::Error>;

    fn state(&mut self, part: &str, _: Need) -> Result<State, Self::Error> {
        self.read.insert(part.to_owned());
        self.peek(part)
    }

    fn setting(&self) -> (FleetId, Time) {
        self.setting
    }

    fn changed_since(&mut self, part: &str, expect: &Basis) -> Result<Option<Basis>, Self::Error> {
        let heads = self.open(part)?.1.clone();
        match if heads == *expect {
            Since::Unchanged
        } else {
            self.lanes.since(part, expect).map_err(JudgeError::Lanes)?
        } {
            Since::Unchanged => Ok(None),
            Since::Changed => Ok(Some(heads)),
            Since::NotHeld => Err(JudgeError::BasisNotHeld { part: part.to_owned() }),
        }
    }
}
