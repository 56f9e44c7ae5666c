//! Which of a tablet's seals two plants hold, so that its sync may end, and it and its carriers may let go of them.

use crate::message::ChainTip;
use crate::{LinkId, Node};
use std::collections::BTreeMap;
use twinlaw_history::{Tip, WriterId};

const SAFE_TIPS_MAX: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct Safe {
    /// The latest seals of each writer that this plant and another are known to hold.
    tips: BTreeMap<WriterId, Vec<Tip>>,
    /// The other plants whose word that rests on, each with whether it has left the fleet.
    plants: BTreeMap<WriterId, bool>,
    /// What each sync under way has handed over, and until when it waits for a second plant to have that.
    uncopied: BTreeMap<LinkId, (Vec<ChainTip>, u64)>,
}

impl Safe {
    /// The plant on this link has this chain in its log through `tip`.
    pub fn note(&mut self, node: &mut Node, link: LinkId, writer: WriterId, tip: Tip) {
        let plant = node.link(link).map(|link| link.peer.id()).filter(|plant| *plant != node.me());
        let is_other = plant.is_some_and(|plant| !*self.plants.entry(plant).or_default());
        let is_noted = self.tips.get(&writer).is_some_and(|safe| safe.contains(&tip));
        if is_other && !is_noted && node.holds(writer, tip).is_yes() {
            let safe = self.tips.entry(writer).or_default();
            safe.insert(0, tip);
            safe.truncate(SAFE_TIPS_MAX);
            let waiting = self.uncopied.iter().filter(|(_, (tips, _))| tips.iter().any(|it| it.0 == writer));
            waiting.for_each(|(id, _)| node.stir(*id));
        }
    }

    /// A plant that has left is no second copy. The others are asked again when a tablet next offers its seal.
    pub fn forget_plants(&mut self, is_gone: impl Fn(WriterId) -> bool) {
        for (plant, has_left) in &mut self.plants {
            let had_left = std::mem::replace(has_left, is_gone(*plant));
            if *has_left && !had_left {
                self.tips.clear();
            }
        }
    }

    /// The latest seal up to `tip` that two plants are known to hold.
    pub fn through(&self, node: &Node, writer: WriterId, tip: Tip) -> Option<Tip> {
        let (held, logged) = (node.snapshot(), node.snapshot().log_alone());
        // A carrier's seal may be archived. A seal before it that has been dropped is not worth a fetch.
        let on_one_branch = |safe: &&Tip| match tip <= **safe {
            true => held.descends(writer, **safe, tip).is_yes(),
            false => logged.descends(writer, tip, **safe).is_yes(),
        };
        self.tips.get(&writer)?.iter().filter(on_one_branch).map(|safe| tip.min(*safe)).max()
    }

    /// The sync on this link has handed over `tip`, and should not end while one power loss could hold that up.
    pub fn await_second_copy(&mut self, node: &Node, id: LinkId, tip: ChainTip) {
        if node.link(id).is_some_and(|link| link.once) {
            let (tips, until_ms) = self.uncopied.entry(id).or_default();
            tips.retain(|(writer, _)| *writer != tip.0);
            tips.push(tip);
            *until_ms = node.now_ms() + node.tuning().second_copy_ms;
        }
    }

    pub fn lacks_second_copy(&self, node: &Node, id: LinkId) -> bool {
        let is_lone = |(writer, tip): &ChainTip| self.through(node, *writer, *tip) != Some(*tip);
        self.uncopied.get(&id).is_some_and(|(tips, until_ms)| node.now_ms() < *until_ms && tips.iter().any(is_lone))
    }

    pub fn sweep(&mut self, node: &mut Node) {
        self.uncopied.retain(|id, _| node.link(*id).is_some());
        self.uncopied.keys().for_each(|id| node.stir(*id));
    }
}
