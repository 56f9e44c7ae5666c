//! What a log has that an era lacks.

use crate::{Error, LogPosition, Lookup, Result, Snapshot};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use twinlaw_archive::{Archive, Eras, Manifest as EraManifest, gather};
use twinlaw_history::{Domain, FleetId, Item, Pack, PackHead, PhotoId, PlanId, Refusal, SealNumber, Tip, WriterId};

/// The unsealed packs in this much log are looked up at once.
const BATCH_BYTES: usize = 4 << 20;

/// Something that may come without a seal.
pub(super) enum Unsealed {
    Photo(PhotoId),
    Plan(PlanId),
    Enrolment(WriterId),
    Other,
}

impl Unsealed {
    pub fn all_in(pack: Bytes, fleet: FleetId) -> Result<Vec<Unsealed>> {
        let name = |item| match item {
            Item::Photo(bytes) => Unsealed::Photo(PhotoId(Domain::Photo.hash(&bytes))),
            Item::Plan(bytes) => Unsealed::Plan(PlanId(Domain::Plan.hash(&bytes))),
            Item::Enrolment(enrolment) => Unsealed::Enrolment(enrolment.id()),
            _ => Unsealed::Other,
        };
        Ok(Pack::parse(pack, fleet)?.items()?.into_iter().map(name).collect())
    }

    pub fn are_in(things: &[Unsealed], eras: &Eras) -> Result<bool> {
        let has = |thing: &Unsealed| -> Result<bool> {
            Ok(match *thing {
                Unsealed::Photo(id) => eras.photo(id)?.is_some(),
                Unsealed::Plan(id) => eras.plan(id)?.is_some(),
                Unsealed::Enrolment(id) => {
                    eras.manifest().standing().enrolments.binary_search_by_key(&id, |it| it.id()).is_ok()
                }
                Unsealed::Other => false,
            })
        };
        Ok(!gather(things.iter().map(has))?.contains(&false))
    }
}

/// The seals of one branch that are in the log.
struct Logged {
    writer: WriterId,
    branch: usize,
    first: u64,
    tip: Tip,
    /// The first of them that the era lacks, or the number after the tip.
    lacked: u64,
}

/// A log beside an era, or beside none. Each call may wait for the archive.
pub struct Comparison<'a> {
    held: &'a Snapshot,
    archive: &'a Archive,
    eras: Option<Eras>,
    branches: Vec<Logged>,
    /// For each writer, the first of its packs in the log that the era lacks.
    firsts: BTreeMap<WriterId, LogPosition>,
}

impl Snapshot {
    /// Whether all that is sealed in an era, and in those before it, is held.
    pub fn holds_era(&self, manifest: &EraManifest) -> Lookup {
        let chains = manifest.standing().chains.iter();
        let tips = chains.flat_map(|(writer, chain)| chain.branches.iter().map(|branch| (*writer, branch.tip)));
        let found = Vec::from_iter(tips.map(|(writer, tip)| self.holds_seal(writer, tip)));
        match found.iter().any(Lookup::is_no) {
            true => Lookup::No,
            false => Lookup::of(gather(found.into_iter().map(Lookup::known)), |_| true),
        }
    }

    /// Reads an era through this store's cache.
    pub fn eras(&self, manifest: &EraManifest) -> Eras {
        Eras::new(manifest.clone(), self.shared.blocks.clone())
    }

    pub fn compare<'a>(&'a self, archive: &'a Archive, era: Option<&EraManifest>) -> Result<Comparison<'a>> {
        let (eras, (branches, firsts)) = (era.map(|manifest| self.eras(manifest)), Default::default());
        let mut found = Comparison { held: self, archive, eras, branches, firsts };
        let chains = found.warm(|| gather(self.state().chains.keys().map(|writer| found.branches_of(*writer))))?;
        found.branches = chains.into_iter().flatten().collect();
        for &Logged { writer, branch, lacked, .. } in found.branches.iter().filter(|it| it.lacked <= it.tip.number.0) {
            let position = self.branch_positions(writer, branch, lacked, lacked)?[0];
            found.firsts.entry(writer).and_modify(|first| *first = position.min(*first)).or_insert(position);
        }
        Ok(found)
    }
}

impl Comparison<'_> {
    fn warm<T>(&self, read: impl FnMut() -> Result<T>) -> Result<T> {
        self.held.shared.blocks.warm(self.archive, read)
    }

    /// The archive's branch that has the seal with this number in the log.
    fn find(&self, logged: &Logged, number: u64) -> Result<Option<usize>> {
        let Some(eras) = &self.eras else { return Ok(None) };
        let position = self.held.branch_positions(logged.writer, logged.branch, number, number)?[0];
        let tip = self.held.watch(self.held.seal_at(position)?.ok_or(Error::IndexDamaged))?.tip();
        Ok(eras.find_seal(logged.writer, tip)?.map(|(branch, _)| branch))
    }

    fn branches_of(&self, writer: WriterId) -> Result<Vec<Logged>> {
        let (held, chain) = (self.held, self.held.chain(writer).expect("it is one of the store's writers"));
        let archived = self.eras.iter().filter_map(|eras| eras.chain(writer)).flat_map(|chain| &chain.branches);
        let here = |tip: Tip| Ok::<_, Error>(held.branch_of(writer, tip)?.map(|branch| (branch, tip.number)));
        let tips: Vec<Option<(usize, SealNumber)>> = gather(archived.map(|branch| here(branch.tip)))?;
        let mut branches = Vec::new();
        for (branch, lacked) in chain.first_lacked(tips.iter().copied().flatten()).into_iter().enumerate() {
            let own = &chain.branches[branch];
            let first = held.dropped_tip(writer, branch).map_or(own.first.0, |tip| tip.number.0 + 1);
            let mut logged = Logged { writer, branch, first, tip: own.tip, lacked: lacked.max(first) };
            // Where the era goes further than the log, only the archive knows how far the two agree. Mostly that is the tip.
            let (mut next, mut end) = (own.tip.number.0, own.tip.number.0 + 1);
            while tips.contains(&None) && logged.lacked < end {
                match self.find(&logged, next)? {
                    Some(_) => logged.lacked = next + 1,
                    None => end = next,
                }
                next = logged.lacked.midpoint(end);
            }
            branches.push(logged);
        }
        Ok(branches)
    }

    /// Where the log's first sealed pack is that the era lacks, or else its end.
    pub fn first_sealed(&self) -> LogPosition {
        self.firsts.values().copied().fold(self.held.position(), Ord::min)
    }

    /// True only if the era has the pack of this writer that the log has at this position.
    pub(super) fn has(&self, writer: WriterId, position: LogPosition) -> bool {
        self.firsts.get(&writer).is_none_or(|first| position < *first)
    }

    /// The packs in a range of the log that the era lacks. Of a forked chain it may give some that the era has.
    pub fn lacked(&self, range: Range<LogPosition>) -> impl Iterator<Item = Result<(LogPosition, Bytes)>> {
        let mut packs = self.held.packs_between(range).peekable();
        let batches = std::iter::from_fn(move || packs.peek().is_some().then(|| self.next_lacked(&mut packs)));
        batches.flat_map(|batch| match batch {
            Ok(packs) => Vec::from_iter(packs.into_iter().map(Ok)),
            Err(error) => vec![Err(error)],
        })
    }

    fn next_lacked(
        &self,
        packs: &mut impl Iterator<Item = Result<(LogPosition, Bytes)>>,
    ) -> Result<Vec<(LogPosition, Bytes)>> {
        self.archive.require_wanted()?;
        let (mut batch, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < BATCH_BYTES
            && let Some((position, bytes)) = packs.next().transpose()?
        {
            size_bytes += bytes.len();
            let things = match PackHead::sealer(&bytes, self.held.fleet()).map_err(Refusal::from)? {
                Some((writer, _)) if self.has(writer, position) => continue,
                Some(_) => None,
                None => Some(Unsealed::all_in(bytes.clone(), self.held.fleet())?),
            };
            batch.push(((position, bytes), things));
        }
        self.unless_archived(batch)
    }

    /// Those of another node's packs that have no seal, and that the era lacks.
    pub fn unsealed_and_lacked(&self, packs: Vec<Bytes>) -> Result<Vec<Bytes>> {
        let (fleet, mut batch) = (self.held.fleet(), Vec::new());
        for pack in packs {
            if PackHead::sealer(&pack, fleet).map_err(Refusal::from)?.is_none() {
                batch.push((pack.clone(), Some(Unsealed::all_in(pack, fleet)?)));
            }
        }
        self.unless_archived(batch)
    }

    /// Each pack comes with what is in it, if it has no seal.
    fn unless_archived<T>(&self, batch: Vec<(T, Option<Vec<Unsealed>>)>) -> Result<Vec<T>> {
        let is_archived = |things: &Option<Vec<_>>| match things.as_ref().zip(self.eras.as_ref()) {
            Some((things, eras)) => Unsealed::are_in(things, eras),
            None => Ok(false),
        };
        let archived = self.warm(|| gather(batch.iter().map(|(_, things)| is_archived(things))))?;
        Ok(batch.into_iter().zip(archived).filter(|(_, is_archived)| !is_archived).map(|((pack, _), _)| pack).collect())
    }

    /// The eras that have some sealed pack of the log.
    pub fn eras_with_log(&self) -> Result<BTreeSet<u32>> {
        let eras_of = |logged: &Logged| -> Result<_> {
            let found = self.eras.as_ref().zip(self.find(logged, logged.lacked - 1)?);
            let (eras, branch) = found.ok_or_else(|| Error::Floor("an era lacks a pack that it lists".to_owned()))?;
            Ok(eras.sealing_eras(logged.writer, branch, logged.first..=logged.lacked - 1)?)
        };
        let eras = self.warm(|| gather(self.branches.iter().filter(|it| it.first < it.lacked).map(eras_of)))?;
        Ok(eras.into_iter().flatten().collect())
    }
}
