//! Checks an export's runs, and threads them into the lanes that its statement names.

use crate::contents::{Carried, Contents};
use crate::{Claim, Fault};
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use twinlaw_history::{Basis, Invalid, Lane, Outline, ProofChecker, Tip, vouch};
use twinlaw_laws::State;

/// A lane that is whole up to the exporter's heads, each run of which is by the writer that it names.
#[derive(Debug)]
pub(crate) struct ProvenLane {
    pub lane: Arc<Lane>,
    /// The seal in each run's proof. A run that is vouched for has none.
    pub seals: Vec<Option<Tip>>,
    /// For each run, whether that seal says that more follows.
    pub has_more: Vec<bool>,
    /// Of the whole lane, once something has asked for it.
    pub state: OnceLock<State>,
}

pub(crate) fn prove(
    claim: &Claim,
    runs: Vec<Carried>,
    contents: &Contents,
    checker: &mut ProofChecker,
) -> Result<BTreeMap<String, ProvenLane>, Fault> {
    let mut by_lane: Vec<Vec<Carried>> = claim.lanes.iter().map(|_| Vec::new()).collect();
    for carried in runs {
        let Carried { run, proof, .. } = &carried;
        let author = contents.writer(run.writer(), || carried.place())?;
        checker.check(run, proof.as_deref(), author).map_err(|reason| carried.place().invalid(reason))?;
        if let Some(plan) = run.summary().plans.iter().find(|plan| !contents.plans.contains_key(plan)) {
            return Err(Fault::NoPlan { place: carried.place(), plan: *plan });
        }
        let lane = claim.lanes.binary_search_by(|(part, _)| part.as_str().cmp(run.part()));
        by_lane[lane.map_err(|_| carried.place().breaks("the statement does not name its lane"))?].push(carried);
    }
    let mut lanes = BTreeMap::new();
    for ((part, heads), runs) in claim.lanes.iter().zip(by_lane) {
        let (lane, vouching) = rayon::join(|| thread(&runs), || check_vouching(&runs));
        // A gap is reported first: it also breaks the vouching below it, which would blame a sound run.
        let lane = lane?;
        check_carried(part, &lane, heads)?;
        vouching?;
        if lane.heads() != *heads {
            return Err(Fault::OtherHeads { part: part.clone() });
        }
        let seals = runs.iter().map(|carried| carried.proof.as_ref().map(|proof| proof.seal.tip())).collect();
        let has_more = runs.iter().map(|carried| carried.proof.as_ref().is_some_and(|proof| proof.seal.more)).collect();
        lanes.insert(part.clone(), ProvenLane { lane: Arc::new(lane), seals, has_more, state: OnceLock::new() });
    }
    check_carried(&claim.part, &lanes[&claim.part].lane, &claim.basis)?;
    Ok(lanes)
}

fn thread(runs: &[Carried]) -> Result<Lane, Fault> {
    let mut lane = Lane::default();
    lane.reserve(runs.len());
    for (index, carried) in runs.iter().enumerate() {
        lane.add(carried.run.clone());
        let Some(held) = lane.runs().get(index) else {
            return Err(carried.place().breaks("the file has this run twice"));
        };
        if held.parents.len() < held.run.parents().len() {
            let parent = held.run.parents().iter().find(|parent| lane.find(**parent).is_none());
            return Err(Fault::NoParent {
                place: carried.place(),
                parent: *parent.expect("a run is not its own parent"),
            });
        }
        if held.parents.iter().any(|parent| parent.count == 1 && lane.runs()[parent.run].run.summary().key.is_some()) {
            return Err(carried.place().invalid(Invalid::SubmissionAsParent));
        }
    }
    Ok(lane)
}

fn check_carried(part: &str, lane: &Lane, basis: &Basis) -> Result<(), Fault> {
    match basis.positions().iter().find(|position| lane.find(**position).is_none()) {
        Some(position) => Err(Fault::NotCarried { part: part.to_owned(), position: *position }),
        None => Ok(()),
    }
}

fn check_vouching(runs: &[Carried]) -> Result<(), Fault> {
    let outlines: Vec<_> = runs.iter().map(|carried| Outline::from(&*carried.run)).collect();
    vouch(&outlines, |index, vouched| match &runs[index] {
        Carried { proof: Some(_), .. } => Ok(true),
        _ if vouched => Ok(false),
        unproven => Err(unproven.place().invalid(Invalid::Unproven)),
    })
}
