//! Which of a tablet's seals two plants hold, so that its sync may end, and it and its carriers may let go of them.

use crate::message::{ChainTip, Message, hand};
use crate::{LinkId, Node};
use std::collections::BTreeMap;
use twinlaw_history::{Tip, WriterId};

const SAFE_TIPS_MAX: usize = 4;
/// So many more plants are asked each time that a second copy is overdue.
const FURTHER_PLANTS: usize = 3;

/// What a sync under way has handed over.
#[derive(Debug, Default)]
struct Uncopied {
    tips: Vec<ChainTip>,
    /// Until when the sync waits for a second plant to have them.
    until_ms: u64,
    /// When to ask further plants, and how often that has been done.
    ask_ms: u64,
    asks: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Safe {
    /// The latest seals of each writer that this plant and another are known to hold.
    tips: BTreeMap<WriterId, Vec<Tip>>,
    /// The other plants whose word that rests on, each with whether it has left the fleet.
    plants: BTreeMap<WriterId, bool>,
    uncopied: BTreeMap<LinkId, Uncopied>,
}

fn next_ask_ms(node: &Node, asks: usize) -> u64 {
    let nearest_ms = node.plants().filter_map(|link| link.pulse.least_round_trip_ms()).min().unwrap_or(0);
    node.now_ms() + nearest_ms + (node.tuning().second_copy_ask_ms << asks)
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
            let waiting =
                self.uncopied.iter().filter(|(_, Uncopied { tips, .. })| tips.iter().any(|it| it.0 == writer));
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
            let Uncopied { tips, until_ms, ask_ms, asks } = self.uncopied.entry(id).or_default();
            (*ask_ms, *asks) = (next_ask_ms(node, 0), 0);
            tips.retain(|(writer, _)| *writer != tip.0);
            tips.push(tip);
            *until_ms = node.now_ms() + node.tuning().second_copy_ms;
        }
    }

    pub fn lacks_second_copy(&self, node: &Node, id: LinkId) -> bool {
        let is_lone = |(writer, tip): &ChainTip| self.through(node, *writer, *tip) != Some(*tip);
        self.uncopied.get(&id).is_some_and(|it| node.now_ms() < it.until_ms && it.tips.iter().any(is_lone))
    }

    pub fn has_overdue(&self, now_ms: u64) -> bool {
        self.uncopied.values().any(|it| now_ms >= it.ask_ms)
    }

    /// The plant that should have taken a second copy may be sick. In a storm all are late, and none `may_ask`.
    pub fn ask_further_plants(&mut self, node: &mut Node, may_ask: bool) {
        let due = self.uncopied.iter().filter(|(_, it)| node.now_ms() >= it.ask_ms);
        for (id, is_lone) in Vec::from_iter(due.map(|(id, _)| (*id, self.lacks_second_copy(node, *id)))) {
            let sync = self.uncopied.get_mut(&id).expect("it was just found");
            if is_lone && may_ask {
                let offers = Message::Offers(sync.tips.iter().map(|(writer, tip)| hand(*writer, *tip)).collect());
                let plants = node.nearest_plants().into_iter().skip(sync.asks * FURTHER_PLANTS).take(FURTHER_PLANTS);
                plants.for_each(|plant| node.send(plant, &offers));
                sync.asks += 1;
            }
            sync.ask_ms = if is_lone { next_ask_ms(node, sync.asks) } else { u64::MAX };
        }
    }

    pub fn sweep(&mut self, node: &mut Node) {
        self.uncopied.retain(|id, _| node.link(*id).is_some());
        self.uncopied.keys().for_each(|id| node.stir(*id));
    }
}
