//! Finds the witnesses that show when an export's patches were first held by another node.

use super::lanes::Chosen;
use crate::{At, Error, Replica, Result};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_audit::Sighting;
use twinlaw_history::entry::Law;
use twinlaw_history::{EntryId, PackHead, Seal, Tip, Witness, WriterId};
use twinlaw_store::{LogPosition, RunPlace, Snapshot, Witnessed};

/// The most runs whose own witnesses are looked for. Each costs a replay about two signature checks. The others are
/// still shown to be no later than their witnessed descendants.
const RUNS_MAX: usize = 1024;
/// How many of a seal's witnesses are considered, in the order that they came.
const WITNESSES_MAX: usize = 4;
/// The same two, in an export that is made to say what was known at a time.
const DATED_RUNS_MAX: usize = 16_384;
const DATED_WITNESSES_MAX: usize = 16;
/// How far past a run's seal its witness may be. A shift has a seal for each few megabytes.
const LINKS_MAX: u64 = 64;

/// The sightings, and the last ids of the runs that they cover, which must travel with their proofs.
pub(super) fn gather(
    replica: &Replica,
    snapshot: &Snapshot,
    lanes: &[Chosen],
    is_dated: bool,
) -> Result<(Vec<Sighting>, BTreeSet<EntryId>)> {
    let (mut room, witnesses_max) =
        if is_dated { (DATED_RUNS_MAX, DATED_WITNESSES_MAX) } else { (RUNS_MAX, WITNESSES_MAX) };
    let (mut search, mut covered) = (Search { snapshot, witnesses_max, sightings: BTreeMap::new() }, BTreeSet::new());
    let (mut reader, mut looks) = (snapshot.run_reader(), Vec::new());
    for chosen in lanes.iter().filter(|chosen| chosen.is_subject) {
        for run in worth_witnessing(replica, chosen, room)? {
            room -= 1;
            let Some(proof) = reader.proof(&chosen.part, &chosen.places[run])? else { continue };
            let (end, is_covered) =
                (chosen.lane.runs()[run].run.last().id, search.cover(proof.seal.writer, proof.seal.tip()));
            looks.push(is_covered.map(|is_covered| covered.extend(is_covered.then_some(end))));
        }
    }
    twinlaw_archive::gather(looks)?;
    Ok((search.sightings.into_values().collect(), covered))
}

/// At most `room` runs of patches: those with open findings, and then the newest.
fn worth_witnessing(replica: &Replica, chosen: &Chosen, room: usize) -> Result<Vec<usize>> {
    let lane = &chosen.lane;
    let mut runs: Vec<_> =
        (0..lane.runs().len()).rev().filter(|run| lane.runs()[*run].run.summary().law == Law::Merge).collect();
    if room > 0 && runs.len() > room {
        let reading = replica.reading(&chosen.part, &At::Basis(lane.heads()))?;
        let Findings { open_findings } = serde_json::from_slice(&reading).expect("a reading has open findings");
        let open: BTreeSet<_> = open_findings.into_iter().map(|finding| finding.id).collect();
        // One pass over the entries. To find each among thousands of concurrent runs would hash them all each time.
        runs.sort_by_cached_key(|run| {
            !lane.runs()[*run].run.entries().any(|(position, _)| open.contains(&position.id))
        });
    }
    runs.truncate(room);
    Ok(runs)
}

#[derive(serde::Deserialize)]
struct Findings {
    open_findings: Vec<Finding>,
}

#[derive(serde::Deserialize)]
struct Finding {
    id: EntryId,
}

struct Search<'a> {
    snapshot: &'a Snapshot,
    witnesses_max: usize,
    /// By the witness's place in the log.
    sightings: BTreeMap<(LogPosition, u32), Sighting>,
}

impl Search<'_> {
    /// Adds each node's first witness of a seal, and says whether there is any.
    fn cover(&mut self, writer: WriterId, seal: Tip) -> Result<bool> {
        let mut nodes = BTreeSet::new();
        for found in self.snapshot.witnesses(writer, seal.number, self.witnesses_max)? {
            let Witness::Suffix { writer: witnessed, tip, .. } = found.witness else { continue };
            let links = tip.number.0.saturating_sub(seal.number.0);
            let covers = witnessed == writer && (tip == seal || self.snapshot.descends(writer, tip, seal).known()?);
            if covers && links <= LINKS_MAX && nodes.insert(found.seal.writer) {
                self.add(found, writer, tip, links)?;
            }
        }
        Ok(!nodes.is_empty())
    }

    fn add(&mut self, found: Witnessed, writer: WriterId, tip: Tip, links: u64) -> Result<()> {
        let Witnessed { witness, position, item, .. } = found;
        let lost = || Error::unreadable("a witness", "its seal or one that it covers is not held");
        let proof = self.snapshot.proof(&RunPlace { position, item, ..RunPlace::default() })?.ok_or_else(lost)?;
        let sighting = self.sightings.entry((position, item)).or_insert(Sighting { witness, proof, links: Vec::new() });
        while (sighting.links.len() as u64) < links {
            let next = sighting.links.last().map_or(Some(tip), Seal::previous_tip).ok_or_else(lost)?;
            let pack = self.snapshot.pack(writer, next)?.ok_or_else(lost)?;
            sighting.links.push(PackHead::parse(&pack.bytes, self.snapshot.fleet())?.seal().ok_or_else(lost)?.clone());
        }
        Ok(())
    }
}
