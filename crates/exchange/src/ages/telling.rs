//! A plant's side. A question costs one look-up in the index for each order, and reads nothing from the log.
//! Only an order that is neither in the log nor recent is looked for in the archive.

use super::lags::Lags;
use super::recent::Recent;
use super::timeline::Timeline;
use super::{OrderRun, QUESTION_RUNS_MAX};
use crate::message::Message;
use crate::touch::Touch;
use crate::{Class, Commit, LinkId, Node, Patience};
use std::collections::BTreeSet;
use twinlaw_history::Role;
use twinlaw_store::Whereabouts;

pub(crate) struct Telling {
    pub lags: Lags,
    timeline: Timeline,
    recent: Recent,
    /// The links whose questions a job has.
    asked: BTreeSet<LinkId>,
}

impl Telling {
    pub fn new(node: &Node) -> Telling {
        Telling {
            timeline: Timeline::new(node.view().position(), node.now_ms()),
            lags: Lags::new(node),
            recent: Recent::default(),
            asked: BTreeSet::new(),
        }
    }

    /// An order that this plant has not just taken may have been long on its way. It was given after its plant was last heard without it.
    pub fn on_commit(&mut self, node: &Node, commit: &Commit, touch: Option<&Touch>) {
        if node.role() == Role::Plant && !commit.suffix.turning_runs().is_empty() {
            let is_new = commit.is_fresh && !commit.suffix.has_adoptions();
            let lacked_ms = |plant| if is_new { Some(node.now_ms()) } else { touch?.heard_ms(plant) };
            let not_before_ms = commit.suffix.seals().iter().map(|seal| lacked_ms(seal.writer)).min().flatten();
            self.timeline.add(commit.range.clone(), node.now_ms(), not_before_ms.filter(|_| node.host().is_ready()));
            // Otherwise an order may have come long before this commit.
            if commit.new_entries == commit.suffix.entries() {
                commit.suffix.turning_runs().iter().for_each(|(_, end)| self.recent.add(&end.id, commit.range.start));
            }
        }
    }

    pub fn on_question(&mut self, node: &mut Node, link: LinkId, runs: Vec<OrderRun>) -> Result<(), &'static str> {
        if node.role() != Role::Plant || runs.len() > QUESTION_RUNS_MAX || !self.asked.insert(link) {
            return Err("the ages of orders were asked of a tablet, twice at once, or past a limit");
        }
        let runs = Vec::from_iter(runs.into_iter().map(|(part, end)| (part, end, self.recent.position(&end.id))));
        node.read_within(
            (Class::Hurried, Patience::Short),
            move |host| {
                let held = host.store().snapshot();
                Vec::from_iter(runs.iter().map(|(part, end, recent)| match *recent {
                    Some(position) if held.has_dropped(position) => Ok(Whereabouts::Logged(position)),
                    _ => held.whereabouts(part, *end),
                }))
            },
            move |telling: &mut Telling, node, found| {
                telling.asked.remove(&link);
                if let Some(Err(error)) = found.iter().find(|found| found.is_err()) {
                    tracing::warn!(%error, "cannot tell a tablet the ages of some orders");
                }
                let ages = found.into_iter().map(|found| match found {
                    Ok(Whereabouts::Logged(position)) => telling.timeline.age(position, node.now_ms()),
                    Ok(Whereabouts::Dropped { floor }) => telling.timeline.age_below(floor, node.now_ms()),
                    // With no age, a tablet counts fewer values and never more.
                    Ok(Whereabouts::Absent) | Err(_) => None,
                });
                node.send(link, &Message::Ages(ages.collect()));
            },
        );
        Ok(())
    }
}
