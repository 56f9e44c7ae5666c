//! Evidence of when entries were first held by a node other than their writer.

use crate::contents::Contents;
use crate::lanes::ProvenLane;
use crate::{Fault, Place};
use std::collections::BTreeMap;
use twinlaw_history::{Invalid, Proof, ProofChecker, Role, Seal, SealId, Witness, WriterId, cbor_struct};

/// A witness that travels without its pack.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Sighting {
    pub witness: Witness,
    pub proof: Proof,
    /// The witnessed chain from its tip backwards, as far as needed. Each link shows the id of the seal before it.
    pub links: Vec<Seal>,
}
cbor_struct!(Sighting { witness, proof, links });

/// A node's word that it held a run by a claimed time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Witnessed {
    pub at_ms: i64,
    /// What it witnessed was a later run that descends from this one.
    pub through_descendant: bool,
    pub by: WriterId,
}

/// One sighting, for one of the seals that it covers.
#[derive(Debug, Clone, Copy)]
struct Cover {
    witnessed: Witnessed,
    /// Its witness is a plant that was trusted when it sealed this.
    counts: bool,
    is_of_the_tip: bool,
    /// Each seal between the covered one and the witnessed tip says that more follows.
    is_unbroken: bool,
}

/// The witnesses of each seal that sightings cover.
#[derive(Debug, Default)]
pub(crate) struct Sightings(BTreeMap<SealId, Vec<Cover>>);

impl Sightings {
    pub fn check(sightings: &[Sighting], contents: &Contents, checker: &mut ProofChecker) -> Result<Self, Fault> {
        let mut covered = BTreeMap::<_, Vec<_>>::new();
        for (index, Sighting { witness, proof, links }) in sightings.iter().enumerate() {
            let place = || Place::Sighting(index);
            let Witness::Suffix { writer, tip, at_ms } = witness else {
                return Err(place().breaks("its witness is not of a writer's chain"));
            };
            let by = contents.writer(proof.seal.writer, place)?;
            checker.check_witness(witness, proof, by).map_err(|reason| place().invalid(reason))?;
            let witnessed = Witnessed { at_ms: *at_ms, through_descendant: false, by: by.id() };
            let mut next = Some(tip.id);
            for link in links {
                if next != Some(link.id()) {
                    return Err(place().invalid(Invalid::Broken("its links do not lead back from the witnessed tip")));
                }
                checker.check_seal(link, contents.writer(*writer, place)?).map_err(|reason| place().invalid(reason))?;
                next = link.previous;
            }
            let counts = by.role() == Role::Plant && contents.trusts(&proof.seal);
            let mut cover = Cover { witnessed, counts, is_of_the_tip: true, is_unbroken: true };
            covered.entry(tip.id).or_default().push(cover);
            for link in links {
                (cover.is_unbroken, cover.is_of_the_tip) =
                    (cover.is_unbroken && (cover.is_of_the_tip || link.more), false);
                link.previous.into_iter().for_each(|seal| covered.entry(seal).or_default().push(cover));
            }
        }
        Ok(Sightings(covered))
    }

    fn of_run(&self, lane: &ProvenLane, run: usize) -> impl Iterator<Item = &Cover> {
        lane.seals[run].and_then(|seal| self.0.get(&seal.id)).into_iter().flatten()
    }

    /// The time of each trusted plant's sighting of a run, and whether that names the end of the run's own suffix.
    pub fn dates(&self, lane: &ProvenLane, run: usize) -> impl Iterator<Item = (i64, bool)> {
        let is_prompt = move |cover: &Cover| cover.is_of_the_tip || (cover.is_unbroken && lane.has_more[run]);
        self.of_run(lane, run).filter(|cover| cover.counts).map(move |cover| (cover.witnessed.at_ms, is_prompt(cover)))
    }

    /// For each run of a lane, the earliest claim among the nodes that `counts`.
    pub fn first(&self, lane: &ProvenLane, counts: impl Fn(WriterId) -> bool) -> Vec<Option<Witnessed>> {
        let runs = lane.lane.runs();
        let mut first = vec![None::<Witnessed>; runs.len()];
        for (index, held) in runs.iter().enumerate().rev() {
            let direct = self.of_run(lane, index).map(|cover| cover.witnessed);
            first[index] = direct.filter(|witnessed| counts(witnessed.by)).chain(first[index]).min();
            let Some(witnessed) = first[index] else { continue };
            for parent in held.parents.iter().filter(|parent| parent.count == runs[parent.run].run.count()) {
                let inherited = Witnessed { through_descendant: true, ..witnessed };
                first[parent.run] = first[parent.run].into_iter().chain([inherited]).min();
            }
        }
        first
    }
}
