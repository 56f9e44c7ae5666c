//! Keys made from the seed, so that hosts need not exchange any. Whoever has the plan has every key, so this suits
//! a benchmark's fleet and no other.

use std::collections::HashMap;

use anyhow::Result;
use twinlaw_history::{Formats, Identity, Item, Pack, Role, SecretKey, seal_suffix};

use crate::workload::{Node, Workload};

pub struct Keys<'a> {
    workload: &'a Workload,
    pub root: Identity,
}

impl<'a> Keys<'a> {
    pub fn new(workload: &'a Workload) -> Keys<'a> {
        Keys { workload, root: Identity::found(key(workload, "root")) }
    }

    pub fn node(&self, node: Node) -> Result<Identity> {
        self.enrol(&node.to_string(), if matches!(node, Node::Plant(_)) { Role::Plant } else { Role::Tablet })
    }

    /// The root's pack that finalises the fleet from its start, unless the shape leaves it unfinalised.
    pub fn first_decree(&self) -> Result<Option<Pack>> {
        let mut packs = seal_suffix(&self.root, None, vec![Item::Decree(Formats::FINALISED.decree())], false)?;
        Ok(packs.pop().filter(|_| !self.workload.shape.unfinalised))
    }

    /// Each node that writes during a run, by its writer's id.
    pub fn writers(&self) -> Result<HashMap<String, Node>> {
        let shape = &self.workload.shape;
        let nodes = (0..shape.plants).map(Node::Plant).chain((0..shape.tricklers().end).map(Node::Tablet));
        nodes.map(|node| Ok((self.node(node)?.id().to_string(), node))).collect()
    }

    pub fn enrol(&self, name: &str, role: Role) -> Result<Identity> {
        Ok(self.root.enrol_with_secret(key(self.workload, name), name, role)?)
    }
}

fn key(workload: &Workload, name: &str) -> SecretKey {
    let mut seed = [0; 32];
    workload.stream(&format!("key of {name}"), &[]).fill(&mut seed);
    SecretKey::from_seed(seed)
}
