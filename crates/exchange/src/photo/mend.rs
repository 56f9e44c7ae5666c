//! Asking peers for a copy of a damaged pack, until one has it or none is left to ask.

use crate::message::ChainTip;
use crate::transfer::message::Want;
use crate::{LinkId, Node, Problem};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::Role;

#[derive(Default)]
pub(crate) struct Mender {
    asking: Option<ChainTip>,
    /// The links whose answers left each pack damaged.
    asked: BTreeMap<ChainTip, BTreeSet<LinkId>>,
}

fn damaged(node: &Node) -> Vec<ChainTip> {
    node.host().store().damage().into_iter().filter_map(|damage| damage.pack).collect()
}

fn linked_plants(node: &Node) -> Vec<LinkId> {
    node.link_ids(|link| link.greeted && link.peer.role() == Role::Plant)
}

impl Mender {
    /// A damaged pack to download. [`Mender::on_answered`] must follow.
    pub fn next(&mut self, node: &mut Node) -> Option<Want> {
        if !linked_plants(node).is_empty() {
            node.host().store().give_up_on_unsealed();
        }
        let damaged = damaged(node);
        self.asked.retain(|pack, _| damaged.contains(pack));
        let (writer, tip) = node.rng().choice(damaged).filter(|_| self.asking.is_none())?;
        self.asking = Some((writer, tip));
        Some(Want::Pack { writer, tip, earlier: node.host().store().lost_before((writer, tip)) })
    }

    /// True if the pack is mended. Once every linked plant has answered without a copy, the store stops
    /// waiting: nothing that follows the pack in its chain can leave this node until then.
    pub fn on_answered(&mut self, node: &Node, link: LinkId, problem: Option<&Problem>) -> bool {
        let pack = self.asking.take().expect("a pack was asked for");
        if !damaged(node).contains(&pack) {
            return true;
        }
        let plants = linked_plants(node);
        if problem.is_none() && plants.contains(&link) {
            let asked = self.asked.entry(pack).or_default();
            asked.retain(|link| node.link(*link).is_some());
            asked.insert(link);
            if plants.iter().all(|plant| asked.contains(plant)) {
                node.host().store().give_up_on(pack);
            }
        }
        false
    }
}
