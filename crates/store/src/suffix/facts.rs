//! What admission needs to know of a suffix, in about 110 bytes a run.

use super::spool::LENGTH_BYTES;
use crate::index::{Keys, Row, Topic};
use crate::{Error, Result, limits};
use sha2::{Digest, Sha256};
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::Law;
use twinlaw_history::*;
use xxhash_rust::xxh3::xxh3_64;

/// How many photos of one pack are remembered, so that citing one again takes no more memory.
const CITED_PHOTOS_MAX: usize = 4096;
/// A plan is not noted again if it is among so many of its pack's last mentions.
const RECENT_MENTIONS: usize = 8;

/// The most that a tablet's run, with the photos that it cites, counts against [`limits::SUFFIX_FACT_BYTES`].
pub fn patch_run_fact_bytes(run: &Run) -> u64 {
    let mentions = 2 * run.summary().photos.len() * size_of::<(u32, Mention)>();
    (size_of::<RunFacts>() + run.part().len() + size_of_val(run.parents()) + mentions) as u64
}

/// Where a seal stands in its chain.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    pub writer: WriterId,
    pub tip: Tip,
    pub previous: Option<Tip>,
    pub more: bool,
}

#[derive(Clone, Default)]
pub(crate) struct PackFacts {
    /// Which of the joined suffixes it is from.
    pub member: usize,
    pub seal: Option<Link>,
    /// Where its bytes are in the spool.
    pub(super) offset: u64,
    pub len: usize,
    /// A spool's file has no checksums of its own, and the log must get the very bytes that were verified.
    pub(super) checksum: u64,
    pub first_run: Option<u32>,
    pub mentions: Vec<(u32, Mention)>,
    /// The item of each order, and its key in the index.
    pub orders: Vec<(u32, u64)>,
}

/// What an item holds or cites, other than entries and their parents.
#[derive(Clone)]
pub(crate) enum Mention {
    Plan(PlanId),
    Photo(PhotoId),
    /// A plant has read it back from the archives.
    ArchivedPhoto(PhotoId),
    Enrolment(Box<Enrolment>),
    Witness(WriterId, SealNumber),
    Keepers(Keepers),
    Decree(Box<Decree>),
    /// A run by this writer, in another's sealed pack.
    Adoption(WriterId),
    CitedPlan(PlanId),
    CitedPhoto(PhotoId, WriterId),
    NamedBasis(String, Basis),
}

pub(crate) struct RunFacts {
    /// Its row in the index, but with its pack's index in the suffix for a position.
    pub row: Row,
    part: Range<u32>,
    /// It may leave out those that end an earlier run of its lane in the same pack.
    pub parents: Range<u32>,
    /// Runs can share entries only if they agree in this too.
    pub header_print: u32,
    law: Law,
}

impl RunFacts {
    pub fn pack(&self) -> usize {
        self.row.position().0 as usize
    }

    pub fn is_ordered(&self) -> bool {
        self.law == Law::Ordered
    }

    /// Orders runs as the suffix does.
    pub fn place(&self) -> (usize, u32) {
        (self.pack(), self.row.item())
    }

    /// The last heights that a run which shares entries with this one can have.
    pub fn twin_heights(&self) -> RangeInclusive<u64> {
        let longest = if self.law == Law::Ordered { 2 } else { twinlaw_history::limits::RUN_ENTRIES as u64 };
        self.row.first_height()..=self.row.first_height() + longest - 1
    }
}

/// Names a suffix by what its packs commit to.
#[derive(Default)]
pub(crate) struct SuffixId(Sha256);

impl SuffixId {
    pub fn add(&mut self, head: &PackHead) {
        let frames: Vec<Hash> = head.spans().iter().map(|span| span.node.hash).collect();
        let seal = head.seal().map(|seal| (seal.writer, (seal.previous, seal.more)));
        self.0.update((seal, frames).to_cbor());
    }

    pub fn finish(self) -> Hash {
        Hash(self.0.finalize().into())
    }
}

pub(crate) struct Facts {
    pub keys: Keys,
    pub fleet: FleetId,
    pub packs: Vec<PackFacts>,
    /// After [`Facts::sort`], in the index's order: so by lane, then by last height.
    pub runs: Vec<RunFacts>,
    pub parents: Vec<Position>,
    parts: String,
    /// The writers of its seals and runs.
    pub authors: BTreeSet<WriterId>,
    pub has_voids_of_recalls: bool,
    /// The highest of its runs, or 0.
    pub schema: u64,
    /// The part and the end of each run that [is turning](twinlaw_history::entry::Summary::is_turning).
    pub turning: Vec<(String, Position)>,
    other_bytes: usize,
    pub(super) limit_bytes: u64,
    /// By the pack that began last.
    cited_photos: BTreeSet<(PhotoId, WriterId)>,
}

impl Facts {
    pub fn new(keys: Keys, fleet: FleetId) -> Facts {
        let (packs, runs, parents, parts, authors, cited_photos) = Default::default();
        let limit_bytes = limits::SUFFIX_FACT_BYTES;
        Facts {
            keys,
            fleet,
            packs,
            runs,
            parents,
            parts,
            authors,
            has_voids_of_recalls: false,
            schema: 0,
            turning: Vec::new(),
            other_bytes: 0,
            limit_bytes,
            cited_photos,
        }
    }

    /// For the items of an unsealed pack that has yet to be made. They go to [`Facts::take_items`].
    pub(super) fn of_one_pack(keys: Keys, fleet: FleetId) -> Facts {
        Facts { packs: vec![PackFacts::default()], ..Facts::new(keys, fleet) }
    }

    /// Takes in all the items of the pack that began last.
    pub(super) fn take_items(&mut self, mut other: Facts) {
        let index = self.packs.len() - 1;
        self.add_runs_of(&other, index);
        self.other_bytes += other.other_bytes;
        self.turning.append(&mut other.turning);
        let (PackFacts { first_run, mentions, orders, .. }, pack) = (other.packs.remove(0), &mut self.packs[index]);
        (pack.first_run, pack.mentions, pack.orders) = (first_run, mentions, orders);
    }

    /// Puts another suffix after those that it has, as one more member.
    pub fn join(&mut self, other: &Facts) {
        let (member, first) = (self.packs.last().map_or(0, |last| last.member + 1), self.packs.len());
        self.packs.extend(other.packs.iter().map(|pack| PackFacts { member, ..pack.clone() }));
        self.add_runs_of(other, first);
    }

    /// The other's packs are its own from number `first` on.
    fn add_runs_of(&mut self, other: &Facts, first: usize) {
        let moved = |range: &Range<u32>, by: usize| range.start + by as u32..range.end + by as u32;
        self.has_voids_of_recalls |= other.has_voids_of_recalls;
        self.schema = self.schema.max(other.schema);
        self.runs.extend(other.runs.iter().map(|run| RunFacts {
            row: run.row.at((first + run.pack()) as u64),
            part: moved(&run.part, self.parts.len()),
            parents: moved(&run.parents, self.parents.len()),
            header_print: run.header_print,
            law: run.law,
        }));
        self.parents.extend_from_slice(&other.parents);
        self.parts.push_str(&other.parts);
        self.authors.extend(&other.authors);
    }

    /// The packs of each member. A suffix that was not joined is its own one member.
    pub fn members(&self) -> impl Iterator<Item = Range<usize>> {
        let sizes = self.packs.chunk_by(|a, b| a.member == b.member).map(<[_]>::len);
        sizes.chain(self.packs.is_empty().then_some(0)).scan(0, |end, size| {
            *end += size;
            Some(*end - size..*end)
        })
    }

    /// What its own decrees allow.
    pub fn formats(&self) -> Formats {
        let mentions = self.packs.iter().flat_map(|pack| &pack.mentions);
        Formats::allowed_by(
            mentions.filter_map(|(_, it)| if let Mention::Decree(it) = it { Some(&**it) } else { None }),
        )
    }

    /// Whether it has the decree that finalises a fleet, or a run that needs that decree.
    pub fn shows_a_finalised_fleet(&self) -> bool {
        self.schema > PLAIN_SCHEMA || self.formats().is_finalised()
    }

    /// Where its last pack ends in the spool.
    pub fn end(&self) -> u64 {
        self.packs.last().map_or(0, |last| last.offset + last.len as u64)
    }

    pub fn begin_pack(&mut self, pack: &Pack) -> Result<()> {
        let link = |(seal, tip): (&Seal, Tip)| Link {
            writer: seal.writer,
            tip,
            previous: seal.previous_tip(),
            more: seal.more,
        };
        let seal = pack.seal().zip(pack.tip()).map(link);
        self.authors.extend(seal.map(|seal| seal.writer));
        self.runs.reserve(pack.head().spans().last().map_or(0, |span| span.node.leaves.end as usize));
        let offset = self.end() + LENGTH_BYTES;
        let (len, checksum) = (pack.bytes().len(), xxh3_64(pack.bytes()));
        self.packs.push(PackFacts { member: 0, seal, offset, len, checksum, ..PackFacts::default() });
        self.cited_photos.clear();
        self.grow(2 * size_of::<PackFacts>())
    }

    /// Counts memory, and refuses to go past the limit: compressed bytes can stand for far more than their size.
    pub fn grow(&mut self, other_bytes: usize) -> Result<()> {
        self.other_bytes += other_bytes;
        Error::check_limit("bytes of memory for one suffix's runs", self.size_bytes(), self.limit_bytes)
    }

    pub fn size_bytes(&self) -> u64 {
        (size_of_val(&self.runs[..]) + size_of_val(&self.parents[..]) + self.parts.len() + self.other_bytes) as u64
    }

    fn mention(&mut self, item: u32, heap_bytes: usize, mention: Mention) {
        self.other_bytes += size_of::<(u32, Mention)>() + heap_bytes;
        self.packs.last_mut().expect("a pack has begun").mentions.push((item, mention));
    }

    /// Adds an item of the pack that began last.
    pub fn add(&mut self, index: u32, item: Item) -> Result<()> {
        match item {
            Item::Run(run) => {
                self.add_run(index, &run, &[]);
                // Not for an adopted receipt: the other lanes that it names may be lost with its pack.
                for (part, basis) in &run.summary().named {
                    let size_bytes = part.len() + size_of_val(basis.positions());
                    self.mention(index, size_bytes, Mention::NamedBasis(part.clone(), basis.clone()));
                }
            }
            Item::Foreign { run, .. } => {
                self.authors.insert(run.writer());
                if self.packs.last().is_some_and(|pack| pack.seal.is_some()) {
                    self.mention(index, 0, Mention::Adoption(run.writer()));
                }
                self.add_run(index, &run, &[]);
            }
            Item::Plan(bytes) => self.mention(index, 0, Mention::Plan(PlanId(Domain::Plan.hash(&bytes)))),
            Item::Photo(bytes) => self.mention(index, 0, Mention::Photo(PhotoId(Domain::Photo.hash(&bytes)))),
            Item::ArchivedPhotos(photos) => {
                self.schema = self.schema.max(twinlaw_history::Formats::FINALISED.schema());
                photos.into_iter().for_each(|photo| self.mention(index, 0, Mention::ArchivedPhoto(photo)));
            }
            Item::Enrolment(enrolment) => self.mention(index, 1024, Mention::Enrolment(enrolment.into())),
            Item::Witness(Witness::Suffix { writer, tip, .. }) => {
                self.mention(index, 0, Mention::Witness(writer, tip.number))
            }
            Item::Witness(Witness::History { tips, .. }) => {
                tips.into_iter().for_each(|(writer, tip)| self.mention(index, 0, Mention::Witness(writer, tip.number)));
            }
            Item::Keepers(keepers) => self.mention(index, keepers.size_bytes(), Mention::Keepers(keepers)),
            Item::Decree(decree) => self.mention(index, size_of::<Decree>(), Mention::Decree(decree.into())),
        }
        self.grow(0)
    }

    /// A parent whose distance is given and above 0 is known to end an earlier run of this lane and pack.
    pub(super) fn add_run(&mut self, item: u32, run: &Run, distances: &[u32]) {
        let (pack, summary) = (self.packs.len() - 1, run.summary());
        let key = self.keys.key(Topic::Run, run.part().as_bytes());
        let (print, header_print) = self.keys.prints_of(run);
        let row = Row::new(key, run.last().height.0, item, pack as u64, run.count() as u16, print);
        let (part, parents) = (self.parts.len() as u32, self.parents.len() as u32);
        self.parts.push_str(run.part());
        self.parents.extend(run.parents().iter().zip(distances).filter(|it| *it.1 == 0).map(|(parent, _)| parent));
        self.parents.extend_from_slice(&run.parents()[distances.len()..]);
        let (part, parents) = (part..self.parts.len() as u32, parents..self.parents.len() as u32);
        self.runs.push(RunFacts { row, part, parents, header_print, law: summary.law });
        self.has_voids_of_recalls |= summary.names_a_recall;
        self.schema = self.schema.max(run.schema());
        if summary.is_turning {
            self.other_bytes += size_of::<(String, Position)>() + run.part().len();
            self.turning.push((run.part().to_owned(), run.last()));
        }
        self.packs[pack].first_run.get_or_insert(item);
        for &plan in &summary.plans {
            let mut recent = self.packs[pack].mentions.iter().rev().take(RECENT_MENTIONS);
            if !recent.any(|(_, it)| matches!(it, Mention::CitedPlan(cited) if *cited == plan)) {
                self.mention(item, 0, Mention::CitedPlan(plan));
            }
        }
        for &(photo, _) in &summary.photos {
            if self.cited_photos.len() == CITED_PHOTOS_MAX {
                self.cited_photos.clear();
            }
            if self.cited_photos.insert((photo, run.writer())) {
                self.mention(item, 0, Mention::CitedPhoto(photo, run.writer()));
            }
        }
        if let Some(key) = summary.key {
            self.other_bytes += size_of::<(u32, u64)>();
            self.packs[pack].orders.push((item, self.keys.key(Topic::Order, &key.0)));
        }
    }

    pub fn sort(&mut self) {
        self.cited_photos.clear();
        self.runs.sort_unstable_by_key(|run| run.row);
        // Admission goes through the runs several times. With their parents in the same order, it never jumps about.
        let mut parents = Vec::with_capacity(self.parents.len());
        for run in &mut self.runs {
            let start = parents.len() as u32;
            parents.extend(run.parents.clone().map(|slot| self.parents[slot as usize]));
            run.parents = start..parents.len() as u32;
        }
        self.parents = parents;
    }

    pub fn part(&self, run: &RunFacts) -> &str {
        &self.parts[run.part.start as usize..run.part.end as usize]
    }

    pub fn parents(&self, run: &RunFacts) -> &[Position] {
        &self.parents[run.parents.start as usize..run.parents.end as usize]
    }

    /// The runs of one lane, by last height.
    pub fn lane(&self, part: &str) -> &[RunFacts] {
        let key = self.keys.key(Topic::Run, part.as_bytes());
        let from = &self.runs[self.runs.partition_point(|run| run.row.key() < key)..];
        &from[..from.partition_point(|run| run.row.key() == key)]
    }

    pub fn refusal(&self, pack: usize, item: Option<u32>, reason: Invalid) -> Refusal {
        Refusal { pack: self.packs[pack].seal.map(|seal| (seal.writer, seal.tip.number)), item, reason }
    }
}
