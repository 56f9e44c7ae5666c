//! A plant's side. A question costs one look-up in the index for each order, and reads nothing from the log.

use super::timeline::Timeline;
use super::{OrderRun, QUESTION_RUNS_MAX};
use crate::message::Message;
use crate::{Class, Commit, LinkId, Node};
use std::collections::BTreeSet;
use twinlaw_history::Role;

pub(crate) struct Telling {
    timeline: Timeline,
    /// The links whose questions a job has.
    asked: BTreeSet<LinkId>,
}

impl Telling {
    pub fn new(node: &Node) -> Telling {
        Telling { timeline: Timeline::new(node.view().position(), node.now_ms()), asked: BTreeSet::new() }
    }

    pub fn on_commit(&mut self, node: &Node, commit: &Commit) {
        if node.role() == Role::Plant && !commit.suffix.turning_runs().is_empty() {
            self.timeline.add(commit.range.end, node.now_ms(), node.host().is_ready());
        }
    }

    pub fn on_question(&mut self, node: &mut Node, link: LinkId, runs: Vec<OrderRun>) -> Result<(), &'static str> {
        if node.role() != Role::Plant || runs.len() > QUESTION_RUNS_MAX || !self.asked.insert(link) {
            return Err("the ages of orders were asked of a tablet, twice at once, or past a limit");
        }
        let log = node.view().clone();
        let find = move |(part, end): &OrderRun| Ok(log.run_ending_with(part, *end)?.map(|place| place.position));
        let count = runs.len();
        node.job(
            Class::Hurried,
            move |_| runs.iter().map(find).collect::<twinlaw_store::Result<Vec<_>>>(),
            move |telling: &mut Telling, node, positions| {
                telling.asked.remove(&link);
                // To give no age is never wrong, and lets the sync end.
                let positions = positions.unwrap_or_else(|error| {
                    tracing::warn!(%error, "cannot tell a tablet the ages of orders");
                    vec![None; count]
                });
                let ages = positions.into_iter().map(|position| telling.timeline.age(position?, node.now_ms()));
                node.send(link, &Message::Ages(ages.collect()));
            },
        );
        Ok(())
    }
}
