//! A plant's side. A question costs one look-up in the index for each order, and reads nothing from the log.

use super::timeline::Timeline;
use super::{OrderRun, QUESTION_RUNS_MAX};
use crate::message::Message;
use crate::touch::Touch;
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

    /// An order that this plant has not just taken may have been long on its way. It was given after its plant was last heard without it.
    pub fn on_commit(&mut self, node: &Node, commit: &Commit, touch: Option<&Touch>) {
        if node.role() == Role::Plant && !commit.suffix.turning_runs().is_empty() {
            let is_new = commit.is_fresh && !commit.suffix.has_adoptions();
            let lacked_ms = |plant| if is_new { Some(node.now_ms()) } else { touch?.heard_ms(plant) };
            let not_before_ms = commit.suffix.seals().iter().map(|seal| lacked_ms(seal.writer)).min().flatten();
            self.timeline.add(commit.range.end, node.now_ms(), not_before_ms.filter(|_| node.host().is_ready()));
        }
    }

    pub fn on_question(&mut self, node: &mut Node, link: LinkId, runs: Vec<OrderRun>) -> Result<(), &'static str> {
        if node.role() != Role::Plant || runs.len() > QUESTION_RUNS_MAX || !self.asked.insert(link) {
            return Err("the ages of orders were asked of a tablet, twice at once, or past a limit");
        }
        // A dropped order has no position in the log any more, and so no age.
        let log = node.view().log_alone();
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
