//! When the orders that part old values from new ones were given, by a tablet's own clock.
//!
//! A receipt's time is from a plant's clock, which may be slow. But an order was given before a tablet held it, and before a
//! plant did. A plant can say how long ago that was, by a clock that nobody sets. A value that is dated later follows the order.

use crate::state::end_mark;
use crate::{State, order_of};
use std::sync::Arc;
use twinlaw_history::entry::{Action, Outcome, Time, Voided, effect_id};
use twinlaw_history::{EffectId, Run};

/// Where a value lies in time against an order, from the worst for it to the best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sequence {
    Before,
    Unsure,
    After,
}

impl Sequence {
    pub fn after_if(follows: bool) -> Sequence {
        if follows { Sequence::After } else { Sequence::Before }
    }
}

/// What a tablet knows of the time of one order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct News {
    /// The tablet held the order by this time.
    pub heard: Time,
    /// A plant held it by this time, which is no later.
    pub given_by: Time,
    /// It was not given before this time. None if no plant has said, as one that has restarted cannot.
    pub not_before: Option<Time>,
}

/// Files give their times to the second at best.
pub(crate) fn second(time: Time) -> i64 {
    time.unix_ms().div_euclid(1000)
}

impl News {
    /// Of an order that reached the tablet as it was given.
    pub fn at(heard: Time) -> News {
        News { heard, given_by: heard, not_before: Some(heard) }
    }

    pub(super) fn place(&self, at: Time) -> Sequence {
        let is_whole_second = at.unix_ms() % 1000 == 0;
        let may_follow = |given: Time| at >= given || (is_whole_second && second(at) == second(given));
        match at >= self.given_by {
            true => Sequence::After,
            false if self.not_before.is_none_or(may_follow) => Sequence::Unsure,
            false => Sequence::Before,
        }
    }

    /// As [`News::place`], but a date in the very second in which the tablet heard follows too.
    pub(super) fn place_to_the_second(&self, at: Time) -> Sequence {
        self.place(at).max(Sequence::after_if(second(at) >= second(self.heard)))
    }
}

/// Gives the news of each of a lane's [turning points](State::turning_points).
#[derive(Clone)]
pub struct Heard {
    when: Arc<dyn Fn(&EffectId) -> News + Send + Sync>,
    /// The last plant that the tablet met showed its clock to be slow.
    pub is_by_a_slow_clock: bool,
}

impl Heard {
    pub fn new(when: impl Fn(&EffectId) -> News + Send + Sync + 'static) -> Heard {
        Heard { when: Arc::new(when), is_by_a_slow_clock: false }
    }

    /// Every order came at one time.
    pub fn all_at(time: Time) -> Heard {
        Heard::new(move |_| News::at(time))
    }

    pub fn of(&self, turning_point: &EffectId) -> News {
        (self.when)(turning_point)
    }
}

impl std::fmt::Debug for Heard {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Heard")
    }
}

/// An id by which a value can say that it follows an order.
pub struct TurningPoint {
    pub id: EffectId,
    /// For a gauge's mark, which stands for that gauge's earlier voids too.
    pub gauge: Option<String>,
}

impl State {
    /// Those of `run`, which has just been folded: a rework, the end of a release or of a recall, or a void of a gauge.
    pub fn turning_points(&self, run: &Run) -> Vec<TurningPoint> {
        let accepted = order_of(run).filter(|(_, receipt)| receipt.rejection.is_none());
        let Some((submission, receipt)) = accepted else { return Vec::new() };
        let (order, mut ids, mut marks) = (submission.order_id(run.part()), Vec::new(), Vec::new());
        for ((index, step), outcome) in submission.indexed_steps().zip(&receipt.outcomes) {
            match (&step.action, outcome) {
                (Action::Void { what: Voided::Gauge(gauge), .. }, _) => {
                    let of_gauge = self.decisions.voided_gauges.get(gauge).into_iter().flat_map(|voids| voids.marks());
                    marks.extend(of_gauge.map(|id| TurningPoint { id, gauge: Some(gauge.clone()) }));
                }
                (Action::Void { what: Voided::Recalled { recall, end: Some(_), .. }, .. }, _) => ids.push(*recall),
                (_, Outcome::RecallEnded { recalls }) => {
                    ids.extend(recalls.iter().copied().chain([end_mark(effect_id(&order, index), receipt.at)]));
                }
                (Action::Dispose { verdict, .. }, Outcome::Disposed { ends, .. }) if verdict.is_rework() => {
                    ids.extend(ends.iter().copied().chain([effect_id(&order, index)]));
                }
                (_, Outcome::Revised { ends, .. } | Outcome::Moved { ends, .. }) => ids.extend(ends),
                _ => {}
            }
        }
        ids.into_iter().map(|id| TurningPoint { id, gauge: None }).chain(marks).collect()
    }
}
