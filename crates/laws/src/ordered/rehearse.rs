//! Judges an order that will not be written, and goes on past whatever blocks it.

use super::judge::{Bench, READS_MAX, effect_of};
use super::objections::Objections;
use super::steps::{decide, moved_in};
use super::{JudgeError, Lanes};
use crate::state::Effect;
use crate::{Laws, OWED_KEY, Order, Since, State};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use twinlaw_history::entry::{Action, Rejection, Step, Time};
use twinlaw_history::{Basis, FleetId};

pub enum Rehearsal {
    /// With each lane that the order writes to, as it would leave it.
    Accepted(BTreeMap<String, State>),
    /// With every reason of every step that fails, each with its part and all of its blockers. A receipt would have the first.
    Rejected(Vec<(String, Rejection)>),
}

/// Each step finds the effects of the earlier ones that passed.
pub fn rehearse<L: Lanes>(
    laws: Laws,
    order: &Order,
    (fleet, at): (FleetId, Time),
    lanes: &mut L,
) -> Result<Rehearsal, JudgeError<L::Error>> {
    let (mut bench, mut written, mut rejections, mut reads) =
        (Bench::new(lanes, laws, (fleet, at)), BTreeSet::new(), Vec::new(), 0);
    for (index, (part, step)) in (0..).zip(order.steps()) {
        let mut objections = Objections::All(Vec::new());
        let decided = decide(&mut bench, &mut objections, part, step)?;
        let (mut failures, mut outcomes) = (objections.into_passed_over(), BTreeMap::new());
        let mut listed = Vec::new();
        match decided {
            Ok(passed) if failures.is_empty() => {
                for assembly in passed.assemblies {
                    let outcome = moved_in(&bench.peek(&assembly)?, part);
                    outcomes.insert(assembly, outcome);
                }
                outcomes.insert(part.to_owned(), passed.outcome);
                listed = passed.stamps;
            }
            decided => failures.extend(decided.err()),
        }
        reads += std::mem::take(&mut bench.read).len() * outcomes.len().max(1);
        if reads > READS_MAX {
            return Err(JudgeError::TooLarge { step: index });
        }
        for (lane, outcome) in outcomes {
            let step = Step { part: (lane != part).then(|| part.to_owned()), ..step.clone() };
            let effect = Effect { stamps: listed.clone(), ..effect_of(order, index, step, outcome, (at, laws)) };
            bench.open(&lane)?.0.effects.push_back((index, effect));
            written.insert(lane);
        }
        rejections.extend(failures.into_iter().map(|blocked| (part.to_owned(), blocked.at(index))));
        bench.index = index + 1;
    }
    if !rejections.is_empty() {
        return Ok(Rehearsal::Rejected(rejections));
    }
    let states = written.into_iter().map(|lane| bench.peek(&lane).map(|state| (lane, state)));
    states.collect::<Result<_, _>>().map(Rehearsal::Accepted)
}

/// One lane, for steps that read no other and expect nothing.
struct Alone(State);

impl Lanes for Alone {
    type Error = Infallible;

    fn lane(&mut self, _: &str) -> Result<(State, Basis), Infallible> {
        Ok((self.0.clone(), Basis::default()))
    }

    fn since(&mut self, _: &str, _: &Basis) -> Result<Since, Infallible> {
        Ok(Since::Unchanged)
    }
}

impl State {
    /// The state of `part` once a plant has written these steps, which [it is owed](State::steps_owed).
    pub fn once_paid(self, part: &str, owed: Vec<Action>, at: Time) -> State {
        if owed.is_empty() {
            return self;
        }
        let steps = owed.into_iter().map(|action| (part.to_owned(), Step::new(action))).collect();
        // No step that is owed needs a stamp, so any fleet will do.
        match rehearse(
            self.laws(),
            &Order::new(OWED_KEY.into(), String::new(), steps, []),
            (FleetId::default(), at),
            &mut Alone(self),
        ) {
            Ok(Rehearsal::Accepted(mut states)) => states.remove(part).expect("each step is about this part"),
            _ => unreachable!("a step that is owed passes"),
        }
    }
}
