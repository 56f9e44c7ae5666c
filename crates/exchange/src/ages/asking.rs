//! A tablet's side. It asks the next plant that it meets, however an order came.

use super::{Age, CLOCK_LAG_MS_MAX, OrderRun, QUESTION_RUNS_MAX};
use crate::message::Message;
use crate::{Class, Commit, Exchange, Given, LinkId, Node};
use std::collections::{BTreeMap, VecDeque};
use twinlaw_history::Role;

/// Of more orders than this, it asks about the latest. The others are dated by when it heard of them.
const UNASKED_MAX: usize = 65_536;

impl Exchange {
    /// A tablet's note of this name is not empty if its clock was slow when it last met a plant.
    pub const SLOW_CLOCK_NOTE: &str = "slow clock";
}

enum Question {
    /// At this time by the tablet's own clock.
    Sent(i64, Vec<OrderRun>),
    /// A job is saving the answer.
    Answered,
}

#[derive(Default)]
pub(crate) struct Asking {
    unasked: VecDeque<OrderRun>,
    questions: BTreeMap<LinkId, Question>,
    /// How many jobs are saving [`Exchange::SLOW_CLOCK_NOTE`].
    noting: usize,
}

impl Asking {
    pub fn on_commit(&mut self, node: &mut Node, commit: &Commit) {
        if node.role() == Role::Tablet {
            self.add(node, commit.suffix.turning_runs());
        }
    }

    fn add(&mut self, node: &mut Node, runs: &[OrderRun]) {
        if !runs.is_empty() {
            self.unasked.extend(runs.iter().cloned());
            self.unasked.drain(..self.unasked.len().saturating_sub(UNASKED_MAX));
            node.link_ids(|link| link.peer.role() == Role::Plant).into_iter().for_each(|link| node.stir(link));
        }
    }

    /// Holds this tablet's clock against a plant's.
    pub fn check_clock(&mut self, node: &mut Node, link: LinkId, plant_ms: i64) {
        if node.role() != Role::Tablet || node.link(link).is_none_or(|link| link.peer.role() != Role::Plant) {
            return;
        }
        let is_slow = plant_ms.saturating_sub(node.wall_ms()) > CLOCK_LAG_MS_MAX;
        if is_slow == node.host().note(Exchange::SLOW_CLOCK_NOTE).is_some_and(|note| !note.is_empty()) {
            return;
        }
        self.noting += 1;
        node.job(
            Class::Commit,
            move |host| host.set_note(Exchange::SLOW_CLOCK_NOTE, if is_slow { &[1] } else { &[] }),
            |asking: &mut Asking, node, saved| {
                if let Err(error) = saved {
                    tracing::warn!(reason = error.reason, "cannot note whether the clock is slow");
                }
                asking.noting -= 1;
                node.link_ids(|_| true).into_iter().for_each(|link| node.stir(link));
            },
        );
    }

    /// Asks the peer, if that is a plant and there is anything to ask. Returns whether the link has a question open,
    /// or waits for a note.
    pub fn ask(&mut self, node: &mut Node, link: LinkId) -> bool {
        let is_plant = node.link(link).is_some_and(|link| link.peer.role() == Role::Plant);
        if is_plant && !self.unasked.is_empty() && !self.questions.contains_key(&link) {
            let runs = Vec::from_iter(self.unasked.drain(self.unasked.len().saturating_sub(QUESTION_RUNS_MAX)..));
            node.send(link, &Message::HowLong(runs.clone()));
            self.questions.insert(link, Question::Sent(node.wall_ms(), runs));
        }
        self.questions.contains_key(&link) || self.noting > 0
    }

    /// The plant read its clock between the question and now, so each bound errs by that while, and outwards.
    pub fn on_answer(&mut self, node: &mut Node, link: LinkId, ages: Vec<Option<Age>>) -> Result<(), &'static str> {
        let (asked_ms, runs) = match self.questions.remove(&link) {
            Some(Question::Sent(asked_ms, runs)) if runs.len() == ages.len() => (asked_ms, runs),
            _ => return Err("the ages of orders came unasked"),
        };
        self.questions.insert(link, Question::Answered);
        let given = |Age { least_ms, most_ms }| Given {
            by_ms: node.wall_ms().saturating_sub_unsigned(least_ms),
            not_before_ms: most_ms.map(|most_ms| asked_ms.saturating_sub_unsigned(most_ms)),
        };
        let orders = Vec::from_iter(runs.iter().zip(ages).filter_map(|((_, end), age)| Some((end.id, given(age?)))));
        node.job(
            Class::Commit,
            move |host| host.date_orders(&orders),
            move |asking: &mut Asking, node, saved| {
                if let Err(error) = saved {
                    tracing::warn!(reason = error.reason, "cannot note when orders were given");
                }
                asking.questions.remove(&link);
                node.stir(link);
            },
        );
        Ok(())
    }

    pub fn forget_link(&mut self, node: &mut Node, link: LinkId) {
        if let Some(Question::Sent(_, runs)) = self.questions.remove(&link) {
            self.add(node, &runs);
        }
    }
}
