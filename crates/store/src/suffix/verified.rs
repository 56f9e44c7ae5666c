use super::ahead::WrittenAhead;
use super::{Facts, Mention, RunFacts, Spool};
use crate::{Error, Result, Snapshot};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::compact::{self, Proven};
use twinlaw_history::{Enrolment, Hash, Item, PLAIN_SCHEMA, Pack, Position, Refusal, Role, Run, Tip, WriterId};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SealFacts {
    pub writer: WriterId,
    pub role: Role,
    pub tip: Tip,
    pub previous: Option<Tip>,
    /// The seal says that more of its suffix follows.
    pub more: bool,
}

struct Inner {
    facts: Facts,
    spool: Arc<Spool>,
    id: Hash,
    seals: Vec<SealFacts>,
    /// If it was joined from others, their spools have its bytes.
    members: Vec<Arc<Spool>>,
    ahead: Mutex<Option<WrittenAhead>>,
}

/// A suffix whose bytes, hashes, signatures, roles and proofs are good. Only its causes remain to be checked, by the
/// store that verified it. Clones share everything.
#[derive(Clone)]
pub struct Verified(Arc<Inner>);

impl Verified {
    pub(crate) fn new(mut facts: Facts, spool: Arc<Spool>, id: Hash, seals: Vec<SealFacts>) -> Verified {
        facts.sort();
        Verified(Arc::new(Inner { facts, spool, id, seals, members: Vec::new(), ahead: Mutex::default() }))
    }

    /// Several as one, only to be prepared. Each must have packs.
    pub(crate) fn joined<'a>(members: impl ExactSizeIterator<Item = &'a Verified> + Clone) -> Verified {
        let first = members.clone().next().expect("there is a member");
        if members.len() == 1 {
            return first.clone();
        }
        let mut facts = Facts::new(first.facts().keys, first.facts().fleet);
        facts.runs.reserve(members.clone().map(|member| member.facts().runs.len()).sum());
        let members = members.inspect(|it| facts.join(it.facts())).map(|it| it.spool().clone()).collect();
        facts.sort();
        let (spool, id) = (Arc::new(Spool::in_memory()), Hash::default());
        Verified(Arc::new(Inner { facts, spool, id, seals: Vec::new(), members, ahead: Mutex::default() }))
    }

    /// Records for all its packs, if they were written while it arrived and no admission has taken them.
    pub(crate) fn ahead(&self) -> &Mutex<Option<WrittenAhead>> {
        &self.0.ahead
    }

    /// Whether it has packs, and a seal on each.
    pub(crate) fn is_all_sealed(&self) -> bool {
        !self.seals().is_empty() && self.seals().len() == self.facts().packs.len()
    }

    pub fn has_unsealed_runs(&self) -> bool {
        self.facts().packs.iter().any(|pack| pack.seal.is_none() && pack.first_run.is_some())
    }

    pub(crate) fn facts(&self) -> &Facts {
        &self.0.facts
    }

    /// The same for the same packs, on every node. It is the suffix's name on the shelf.
    pub fn id(&self) -> Hash {
        self.0.id
    }

    /// In the suffix's order.
    pub fn seals(&self) -> &[SealFacts] {
        &self.0.seals
    }

    /// Whether a plant adopts a run in it.
    pub fn has_adoptions(&self) -> bool {
        self.mentions().any(|mention| matches!(mention, Mention::Adoption(_)))
    }

    /// The decree that switches on a schema is a cause of each run of that schema. It must be `held`, or in this suffix.
    pub fn require_decree(&self, held: &Snapshot) -> Result<()> {
        let schema = self.facts().schema;
        let is_allowed = schema <= PLAIN_SCHEMA || schema <= held.formats().max(self.facts().formats()).schema();
        if is_allowed { Ok(()) } else { Err(Error::Undecreed(schema)) }
    }

    pub fn has_voids_of_recalls(&self) -> bool {
        self.facts().has_voids_of_recalls
    }

    /// The part and the end of each of its runs that [is turning](twinlaw_history::entry::Summary::is_turning).
    pub fn turning_runs(&self) -> &[(String, Position)] {
        &self.facts().turning
    }

    pub fn has_orders(&self) -> bool {
        self.facts().runs.iter().any(|run| run.is_ordered())
    }

    pub fn cites_photos(&self) -> bool {
        self.mentions().any(|mention| matches!(mention, Mention::CitedPhoto(..)))
    }

    /// Its unsealed packs that bring photos and no runs.
    pub fn photo_packs(&self) -> impl Iterator<Item = Result<bytes::Bytes>> {
        self.photo_indexes().map(|index| self.pack_bytes(index))
    }

    /// The indexes of those.
    pub fn photo_indexes(&self) -> impl Iterator<Item = usize> {
        let packs = self.facts().packs.iter().enumerate();
        let loose = packs.filter(|(_, pack)| pack.seal.is_none() && pack.first_run.is_none());
        let photos = loose.filter(|(_, pack)| pack.mentions.iter().any(|(_, it)| matches!(it, Mention::Photo(_))));
        photos.map(|(index, _)| index)
    }

    /// The photos in its [`Verified::photo_packs`].
    pub fn attached_photos(&self) -> impl Iterator<Item = twinlaw_history::PhotoId> {
        let mentions = self.photo_indexes().flat_map(|index| &self.facts().packs[index].mentions);
        mentions.filter_map(|(_, it)| if let Mention::Photo(photo) = it { Some(*photo) } else { None })
    }

    /// For each unsealed pack with photos that its sealed packs cite: the pack's index, and the index among
    /// [`Verified::seals`] of the first seal to cite each photo.
    pub fn photo_citers(&self) -> BTreeMap<usize, Vec<usize>> {
        let (packs, mut first, mut citers) = (&self.facts().packs, BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (seal, pack) in packs.iter().filter(|pack| pack.seal.is_some()).enumerate() {
            for (_, mention) in &pack.mentions {
                let Mention::CitedPhoto(photo, _) = mention else { continue };
                first.entry(*photo).or_insert(seal);
            }
        }
        for (index, pack) in packs.iter().enumerate().filter(|(_, pack)| pack.seal.is_none()) {
            for (_, mention) in &pack.mentions {
                let Mention::Photo(photo) = mention else { continue };
                first.get(photo).into_iter().for_each(|seal| citers.entry(index).or_default().push(*seal));
            }
        }
        citers
    }

    /// A writer's enrolment, if it brings it.
    pub fn enrolment(&self, writer: WriterId) -> Option<&Enrolment> {
        self.enrolments().find(|enrolment| enrolment.id() == writer)
    }

    pub fn enrolments(&self) -> impl Iterator<Item = &Enrolment> {
        self.mentions().filter_map(|mention| match mention {
            Mention::Enrolment(enrolment) => Some(&**enrolment),
            _ => None,
        })
    }

    fn mentions(&self) -> impl Iterator<Item = &Mention> {
        self.facts().packs.iter().flat_map(|pack| &pack.mentions).map(|(_, mention)| mention)
    }

    /// The entries in its runs, whether or not they are new.
    pub fn entries(&self) -> u64 {
        self.facts().runs.iter().map(|run| u64::from(run.row.count())).sum()
    }

    pub fn size_bytes(&self) -> u64 {
        self.0.spool.len()
    }

    /// About how much memory it takes besides its spool.
    pub fn fact_bytes(&self) -> u64 {
        self.facts().size_bytes()
    }

    pub fn spool(&self) -> &Arc<Spool> {
        &self.0.spool
    }

    /// Each part that it has runs for, once, in an order that follows from the store's seed.
    pub fn parts(&self) -> impl Iterator<Item = &str> {
        let facts = self.facts();
        facts
            .runs
            .chunk_by(|a, b| a.row.key() == b.row.key() && facts.part(a) == facts.part(b))
            .map(|runs| facts.part(&runs[0]))
    }

    pub fn touches(&self, part: &str) -> bool {
        self.facts().lane(part).iter().any(|run| self.facts().part(run) == part)
    }

    /// False if it surely lacks this entry.
    pub fn may_have(&self, part: &str, entry: twinlaw_history::Position) -> bool {
        let (height, print) = (entry.height.0, self.facts().keys.print(&entry.id.0));
        self.facts().lane(part).iter().map(|run| run.row).any(|row| {
            (row.first_height()..row.number()).contains(&height)
                || (row.number() == height && crate::index::Keys::same_id(row.print(), print))
        })
    }

    /// False if no entry or plan of `earlier` can be a direct cause of this suffix.
    pub fn may_build_on(&self, earlier: &Verified) -> bool {
        let brings = |plan| earlier.mentions().any(|mention| matches!(mention, Mention::Plan(it) if it == plan));
        earlier.parts().any(|part| self.touches(part))
            || self.mentions().any(|mention| match mention {
                Mention::NamedBasis(part, _) => earlier.touches(part),
                Mention::CitedPlan(plan) => brings(plan),
                _ => false,
            })
    }

    /// Its runs for one part, in the suffix's order.
    pub fn runs(&self, part: &str) -> Result<Vec<Run>> {
        let facts = self.facts();
        self.load(facts.lane(part).iter().filter(|run| facts.part(run) == part).collect())
    }

    /// The part and the last entry of each of its runs in these parts. Each pack is read once.
    pub fn run_ends<'a>(&self, parts: &'a [String]) -> Result<Vec<(&'a str, Position)>> {
        let (facts, mut runs) = (self.facts(), Vec::new());
        for part in parts {
            runs.extend(facts.lane(part).iter().filter(|run| facts.part(run) == part).map(|run| (run, part.as_str())));
        }
        runs.sort_unstable_by_key(|(run, _)| run.place());
        let loaded = self.load(runs.iter().map(|(run, _)| *run).collect())?;
        Ok(runs.iter().zip(loaded).map(|((_, part), run)| (*part, run.last())).collect())
    }

    /// Its sealers' own runs with these ends, each with its proof, in the suffix's order. None once they pass `bytes_max`.
    pub fn proven_runs(&self, ends: &BTreeSet<(&str, Position)>, mut bytes_max: usize) -> Result<Option<Vec<Proven>>> {
        let mut runs = Vec::new();
        for bytes in self.history_packs() {
            let pack = Pack::parse(bytes?, self.facts().fleet)?;
            for (index, span) in pack.head().spans().iter().enumerate() {
                let frame = pack.frame(index)?;
                for index in span.node.leaves.clone() {
                    let Item::Run(run) = frame.item(index).map_err(Refusal::from)? else { continue };
                    if ends.contains(&(run.part(), run.last())) {
                        let proven = (run, pack.head().proof(&frame, index).map(Box::new));
                        let Some(left) = bytes_max.checked_sub(compact::size_bytes(&proven)) else { return Ok(None) };
                        bytes_max = left;
                        runs.push(proven);
                    }
                }
            }
        }
        Ok(Some(runs))
    }

    /// These runs, in the suffix's order.
    pub(crate) fn load(&self, runs: Vec<&RunFacts>) -> Result<Vec<Run>> {
        let mut places: Vec<_> = runs.into_iter().map(RunFacts::place).collect();
        places.sort_unstable();
        let mut runs = Vec::new();
        for places in places.chunk_by(|a, b| a.0 == b.0) {
            let pack = Pack::parse(self.pack_bytes(places[0].0)?, self.facts().fleet)?;
            let frame_of = |&(_, item): &(usize, u32)| pack.head().frame_of(item).expect("the item was verified");
            for places in places.chunk_by(|a, b| frame_of(a) == frame_of(b)) {
                let frame = pack.frame(frame_of(&places[0]))?;
                for &(_, item) in places {
                    runs.extend(frame.item(item).map_err(Refusal::from)?.into_run());
                }
            }
        }
        Ok(runs)
    }

    pub fn pack_count(&self) -> usize {
        self.facts().packs.len()
    }

    /// Whether the pack with this index in the suffix has a seal.
    pub fn is_sealed(&self, index: usize) -> bool {
        self.facts().packs[index].seal.is_some()
    }

    /// Its packs that have a run or a plan.
    pub fn history_packs(&self) -> impl Iterator<Item = Result<bytes::Bytes>> {
        let packs = self.facts().packs.iter().enumerate().filter(|(_, pack)| {
            pack.first_run.is_some() || pack.mentions.iter().any(|(_, it)| matches!(it, Mention::Plan(_)))
        });
        packs.map(|(index, _)| self.pack_bytes(index))
    }

    /// The pack with this index in the suffix.
    pub fn pack_bytes(&self, index: usize) -> Result<bytes::Bytes> {
        let pack = &self.facts().packs[index];
        let spool = self.0.members.get(pack.member).unwrap_or(&self.0.spool);
        let bytes = spool.share(pack.offset, pack.len)?;
        let is_same = spool.in_memory_bytes().is_some() || xxh3_64(&bytes) == pack.checksum;
        if is_same { Ok(bytes) } else { Err(Error::DamagedFile("of a spooled suffix".into())) }
    }
}

impl std::fmt::Debug for Verified {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Verified({:?}, {} packs, {} bytes)", self.id(), self.facts().packs.len(), self.size_bytes())
    }
}
