//! A file that names the whole history as it stood, so that any part can later be read as of that moment.

use super::Reader;
use crate::{Code, Error, Replica, Result};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_archive::{gather, noting};
use twinlaw_exchange::WorkList;
use twinlaw_history::{
    Basis, Enrolment, FleetId, Formats, Hash, Item, Pack, PhotoId, Role, SealNumber, Tip, Trusted, WriterId,
};
use twinlaw_store::{LogPosition, Snapshot};

/// Two seals that are taken for each other make `receive` fail for a missing cause.
const SAMPLE_BYTES: usize = 4;

/// It names the runs in the packs of `chains`, and the entries under `lanes`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FrontierFile {
    pub fleet: FleetId,
    pub history_hash: Hash,
    /// The tips of every chain of a whole-history node.
    pub chains: BTreeMap<WriterId, Vec<Tip>>,
    /// A basis for each lane of a work-list node, or for each in which a whole-history tablet holds more than its chains.
    pub lanes: BTreeMap<String, String>,
    /// The photos that the packs of `chains` cite and that the node lacked. They are no part of the history hash.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub photos_missing: Vec<PhotoId>,
    /// For each tip of `chains`, the first bytes of some seals before it, in hex. They show a node that lacks the tip where
    /// its own branch parts from that one. They are no part of the history hash.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub earlier: BTreeMap<WriterId, Vec<String>>,
    /// What a plant had on its shelf or had adopted, by writer. Only a revocation needs it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub beyond_tips: BTreeMap<WriterId, Trusted>,
    /// Why it may lack history that the fleet held, so that a revocation should not rest on it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stale: Option<String>,
    /// The plants that may have held more, with their names. A revocation of any other writer should not rest on it.
    /// None if no census came before it, and then no revocation should.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unheard: Option<BTreeMap<WriterId, String>>,
    /// If its tablet withheld parts, the only ones that can be read at it. Any other may lack half of an order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub only: Option<BTreeSet<String>>,
}

impl Replica {
    pub fn frontier(&self) -> Result<FrontierFile> {
        self.require_ready()?;
        let (beyond_tips, stale) = match (self.role() == Role::Plant).then(|| self.beyond_tips(None)).transpose() {
            Ok(beyond_tips) => (beyond_tips.unwrap_or_default(), None),
            // A frontier is also how a plant with no link asks for what would mend it.
            Err(error) => (BTreeMap::new(), Some(format!("could not read all that it holds ({error})"))),
        };
        let mut reader = self.reader();
        let history_hash = self.name_frontier(&mut reader)?;
        let (chains, lanes): (BTreeMap<_, _>, BTreeMap<_, _>);
        if *self.work_list() == WorkList::All {
            chains = reader.snapshot.all_tips().filter(|(_, tips)| !tips.is_empty()).collect();
            lanes = self.beyond_chains(&reader)?.into_iter().map(|(part, ends)| (part, ends.to_string())).collect();
        } else {
            let stored = reader.snapshot.all_parts()?;
            let parts = stored.iter().map(String::as_str).chain(reader.unsealed_parts(0));
            lanes = parts.map(|part| Ok((part.to_owned(), reader.heads(part)?.to_string()))).collect::<Result<_>>()?;
            chains = BTreeMap::new();
        }
        let only = reader.withheld()?.only_shown(lanes.keys())?;
        let photos_missing =
            reader.snapshot.wanted_photos(PhotoId::default()).take_while(|_| !chains.is_empty()).collect();
        let mut earlier = BTreeMap::new();
        for (writer, tips) in &chains {
            let samples = tips.iter().map(|tip| samples(&reader.snapshot, *writer, *tip));
            earlier.insert(*writer, samples.collect::<Result<_>>()?);
        }
        Ok(FrontierFile {
            fleet: self.identity.fleet(),
            history_hash,
            chains,
            lanes,
            photos_missing,
            earlier,
            beyond_tips,
            stale,
            unheard: None,
            only,
        })
    }
}

/// The numbers of the seals that a frontier has samples of, from the tip back. Each step is an eighth of the way so far, so a
/// file repeats at most an eighth of what its receiver is ahead by.
fn sampled(tip: Tip) -> impl Iterator<Item = SealNumber> {
    let behind = std::iter::successors(Some(1), |behind: &u64| behind.checked_add(1 + behind / 8));
    behind.map_while(move |behind| tip.number.0.checked_sub(behind).filter(|number| *number > 0).map(SealNumber))
}

fn sample(seal: Option<Tip>) -> String {
    hex::encode(&seal.map_or([0; 32], |seal| seal.id.0)[..SAMPLE_BYTES])
}

/// They stop at the floor, so that a frontier needs no archive.
fn samples(log: &Snapshot, writer: WriterId, tip: Tip) -> Result<String> {
    let is_logged = |number: &SealNumber| log.dropped_tips(writer).iter().all(|dropped| dropped.number < *number);
    sampled(tip).take_while(is_logged).map(|number| Ok(sample(log.ancestor(writer, tip, number)?))).collect()
}

impl FrontierFile {
    /// All that a plant holds, with only what reading at it needs.
    pub(crate) fn of_chains(log: &Snapshot, history_hash: Hash) -> FrontierFile {
        let (fleet, chains) = (log.fleet(), log.all_tips().collect());
        let (lanes, photos_missing, earlier, beyond_tips, stale, unheard, only) = Default::default();
        FrontierFile { fleet, history_hash, chains, lanes, photos_missing, earlier, beyond_tips, stale, unheard, only }
    }

    /// The latest seals of a chain in this log that its node is known to have had.
    pub fn shared_with(&self, log: &Snapshot, writer: WriterId) -> Result<Vec<Tip>> {
        let theirs = self.chains.get(&writer).map_or(&[][..], Vec::as_slice);
        let mut shared = theirs.to_vec();
        for (tip, samples) in theirs.iter().zip(self.earlier.get(&writer).into_iter().flatten()) {
            for ours in if log.holds_seal(writer, *tip).known()? { Vec::new() } else { log.tips(writer) } {
                for (number, theirs) in sampled(*tip).zip(samples.as_bytes().chunks(2 * SAMPLE_BYTES)) {
                    let seal = log.ancestor(writer, ours, number)?;
                    if seal.is_some() && sample(seal).as_bytes() == theirs {
                        shared.extend(seal);
                        break;
                    }
                }
            }
        }
        Ok(shared)
    }

    /// Whether its node had dropped this seal's part of the chain, on every branch, and so gave no sample from there.
    fn stops_short_of(&self, writer: WriterId, seal: Tip) -> bool {
        let tips = self.chains.get(&writer).into_iter().flatten();
        tips.zip(self.earlier.get(&writer).into_iter().flatten()).all(|(tip, samples)| {
            let mut numbers = sampled(*tip);
            let lowest = numbers.by_ref().take(samples.len() / (2 * SAMPLE_BYTES)).last().unwrap_or(tip.number);
            lowest > seal.number && numbers.next().is_some()
        })
    }

    /// A guess at the same, where the samples stop short, or where an earlier release gave none. A node that is further on most
    /// likely has all of the chain. This stops before its last shift or tick, so that a fork fails `receive` and is not passed over.
    pub fn likely_shared_with(&self, log: &Snapshot, writer: WriterId) -> Result<Option<Tip>> {
        let ours = match log.tips(writer)[..] {
            [ours] if self.stops_short_of(writer, ours) => ours,
            _ => return Ok(None),
        };
        if self.chains.get(&writer).into_iter().flatten().all(|theirs| theirs.number <= ours.number) {
            return Ok(None);
        }
        for number in (1..ours.number.0).rev().map(SealNumber) {
            let Some(seal) = log.ancestor(writer, ours, number)? else { break };
            if log.pack(writer, seal)?.is_some_and(|pack| !pack.more) {
                return Ok(Some(seal));
            }
        }
        Ok(None)
    }

    /// Checks that the node holds every chain as far as this names it. Otherwise a lane could lack a run unnoticed.
    pub(super) fn check(&self, reader: &Reader<'_>) -> Result<()> {
        if self.fleet != reader.replica.identity.fleet() {
            return Err(Error::new(Code::BadInput, format!("this frontier is of another fleet, {:.12}", self.fleet)));
        }
        let tips = self.chains.iter().flat_map(|(writer, tips)| tips.iter().map(move |tip| (writer, tip)));
        let checks = tips.map(|(writer, tip)| {
            if !reader.snapshot.holds_seal(*writer, *tip).known()? {
                let detail = format!("seal {} of writer {writer:.12} in this frontier is not held here", tip.number);
                return Err(Error::new(Code::BasisNotHeld, detail));
            }
            Ok(())
        });
        gather(checks).map(drop)
    }

    /// Where the first pack of a plant's log is that it does not name. That is 0 if it may be in the archive.
    pub(crate) fn first_unnamed(&self, log: &Snapshot) -> LogPosition {
        let named = |(writer, _)| (writer, self.chains.get(&writer).cloned().unwrap_or_default());
        match noting(|| log.missing(&Vec::from_iter(log.all_tips().map(named))).next()).0 {
            _ if self.only.is_some() || !self.lanes.is_empty() => LogPosition::default(),
            None => log.position(),
            Some(Ok(pack)) if pack.position >= log.floor_position() => pack.position,
            Some(_) => LogPosition::default(),
        }
    }

    /// The formats that its decrees allow. A work list's frontier names no decrees, so all that are held count.
    pub(super) fn formats(&self, log: &Snapshot) -> Result<Formats> {
        if self.chains.is_empty() || !log.is_finalised() {
            return Ok(log.formats());
        }
        let roots = log.enrolments().filter(|it| it.role() == Role::Root).map(Enrolment::id);
        let named = Vec::from_iter(roots.map(|root| (root, self.chains.get(&root).cloned().unwrap_or_default())));
        let mut decrees = log.decrees().to_vec();
        for later in log.missing(&named) {
            for item in Pack::parse(later?.bytes, log.fleet())?.items()? {
                let place = decrees.iter().position(|decree| matches!(&item, Item::Decree(it) if it == decree));
                place.map(|place| decrees.swap_remove(place));
            }
        }
        Ok(Formats::allowed_by(&decrees))
    }

    pub(super) fn leaves_out(&self, part: &str) -> bool {
        part != twinlaw_laws::RECALLS && self.only.as_ref().is_some_and(|only| !only.contains(part))
    }

    /// The ends of all runs that it names in one lane.
    pub(super) fn basis(&self, reader: &Reader<'_>, part: &str) -> Result<Basis> {
        if self.leaves_out(part) {
            let detail = format!(
                "this frontier was named while its tablet withheld parts, so part {part:?} may lack half of an order or \
                 a shift there: name another after a sync that succeeds"
            );
            return Err(Error::new(Code::BadInput, detail));
        }
        let named = self.lanes.get(part).map(|basis| basis.parse::<Basis>()).transpose();
        let named = named.map_err(|cause| Error::new(Code::BadInput, format!("frontier, part {part:?}: {cause}")))?;
        let mut places = Vec::new();
        if !self.chains.is_empty() {
            // The cache keeps one place for a run, and it may have been sealed twice.
            let all = reader.snapshot.lane(part, LogPosition::default())?;
            let mut runs = reader.snapshot.run_reader();
            gather(all.chunk_by(|a, b| a.position == b.position).map(|pack| -> Result<()> {
                if self.names_pack(reader, runs.holder(part, &pack[0])?)? {
                    places.extend_from_slice(pack);
                }
                Ok(())
            }))?;
        }
        let sealed = reader.snapshot.load(part, &places)?.into_iter().map(|run| run.last());
        Ok(sealed.chain(named.iter().flat_map(|basis| basis.positions()).copied()).collect())
    }

    fn names_pack(&self, reader: &Reader<'_>, holder: Option<(WriterId, Tip)>) -> Result<bool> {
        let Some((writer, seal)) = holder else { return Ok(false) };
        for tip in self.chains.get(&writer).into_iter().flatten() {
            if reader.snapshot.descends(writer, *tip, seal).known()? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
