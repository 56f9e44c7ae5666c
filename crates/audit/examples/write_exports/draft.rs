//! An export before it is signed, open to any tampering.

use crate::world::World;
use std::convert::Infallible;
use twinlaw_audit::{Claim, Sighting, write_export};
use twinlaw_history::cbor::Codec;
use twinlaw_history::*;

#[derive(Clone)]
pub struct Draft {
    pub exporter: Identity,
    pub claim: Claim,
    pub sightings: Vec<Sighting>,
    pub sealed: Vec<Pack>,
    /// Enrolments, plans and photos.
    pub others: Vec<Item>,
    pub runs: Vec<(Run, Option<Proof>)>,
}

impl World {
    /// The first of `parts` at the node's heads, with a proof for every run.
    pub fn draft(&self, node: &str, parts: &[&str]) -> Draft {
        let mut lanes: Vec<_> = parts.iter().map(|part| (part.to_string(), self.lane(node, part).heads())).collect();
        let (part, basis) = lanes[0].clone();
        lanes.sort();
        let enrolments = self.nodes.values().filter(|node| node.identity.role() != Role::Root);
        let others = (enrolments.map(|node| Item::Enrolment(node.identity.enrolment().clone())))
            .chain(self.plans.values().map(|plan| Item::Plan(plan.to_cbor().into())))
            .chain(self.photos.iter().map(|photo| Item::Photo(photo.clone().into())));
        let runs = parts.iter().flat_map(|part| self.lane(node, part).runs().to_vec());
        Draft {
            exporter: self.identity(node).clone(),
            claim: Claim { laws: self.laws, is_as_held: false, at_ms: self.now_ms + 60_000, part, basis, lanes },
            sightings: self.sightings.clone(),
            sealed: self.root_packs.clone(),
            others: others.collect(),
            runs: runs.map(|held| ((*held.run).clone(), Some(self.proofs[&held.run.last().id].clone()))).collect(),
        }
    }
}

impl Draft {
    /// Drops each proof that vouching makes needless, but for those of `revoked` writers.
    pub fn vouched(mut self, revoked: &[WriterId]) -> Draft {
        let runs = self.runs.clone();
        let Ok(()) =
            vouch::<Infallible>(&runs.iter().map(|(run, _)| run.into()).collect::<Vec<_>>(), |index, vouched| {
                self.runs[index].1.take_if(|_| vouched);
                Ok(!vouched && !revoked.contains(&runs[index].0.writer()))
            });
        self
    }

    pub fn with(&self, change: impl FnOnce(&mut Draft)) -> Vec<u8> {
        let mut draft = self.clone();
        change(&mut draft);
        draft.sign()
    }

    pub fn suffix(&self) -> Vec<u8> {
        let runs = self.runs.iter().cloned().map(|(run, proof)| Item::Foreign { run, proof: proof.map(Box::new) });
        let mut builder = PackBuilder::default();
        self.others.iter().cloned().chain(runs).for_each(|item| builder.push(&item));
        let mut suffix = Vec::new();
        let unsealed = builder.unsealed(self.exporter.fleet()).unwrap();
        self.sealed.iter().chain([&unsealed]).for_each(|pack| pack.append_to(&mut suffix));
        suffix
    }

    pub fn sign(&self) -> Vec<u8> {
        self.sign_over(&self.suffix())
    }

    pub fn sign_over(&self, suffix: &[u8]) -> Vec<u8> {
        write_export(&self.exporter, self.claim.clone(), &self.sightings, suffix).unwrap()
    }
}
