//! Making an unsealed suffix of runs that arrive loose, and verifying it on the way.
//!
//! It makes every check that [`Store::verify`] makes. All that concerns one chunk is done by the thread that checks it, and
//! each run is dropped as soon as its facts are known.

use super::ahead::WrittenAhead;
use super::spool::LENGTH_BYTES;
use super::verify::{Verifier, check_expansion};
use super::vouching::Loose;
use super::{Facts, Spool, Verified};
use crate::disk::Temporaries;
use crate::{Error, Result, Snapshot, Store, limits};
use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::compact::Care;
use twinlaw_history::entry::Plan;
use twinlaw_history::*;

/// The most that a tablet decompresses to read one run. Neighbouring lanes share seals and paths, which cost their
/// bytes once a frame.
pub const UNSEALED_FRAME_BYTES: usize = 64 << 10;
/// A suffix that has become this large gets room for this many more runs at once.
const LONG_BYTES: u64 = 128 << 10;
const LONG_RUNS: usize = 128 << 10;

/// A chunk of an answer that no longer depends on the chunks before it.
pub struct Chunk {
    /// Enrolments and plans.
    pub items: Vec<Item>,
    /// The enrolments of its runs' writers. They need not be checked yet, since a writer's id covers its key and role, and
    /// [`Gathering::add`] wants a checked enrolment with that id.
    pub authors: Vec<Enrolment>,
    /// Its runs, in compact form or as a slice.
    pub body: bytes::Bytes,
    /// Its lanes have most of their runs elsewhere. So it is cut into frames, or reading one lane would decode too much.
    pub is_scattered: bool,
}

/// An unsealed pack whose enrolments, plans and proofs are good. Any thread can make one.
pub struct CheckedPack {
    /// None if it would be empty.
    pack: Option<Pack>,
    facts: Facts,
    loose: Loose,
}

enum Making {
    AsSent(AsSent),
    Frames(PackBuilder),
}

/// A failure of either kind.
struct Failure(Error);

impl From<Invalid> for Failure {
    fn from(reason: Invalid) -> Failure {
        Failure(Refusal::from(reason).into())
    }
}

impl Chunk {
    fn is_slice(&self) -> bool {
        self.body.first() == Some(&SLICE_MARK)
    }

    /// A slice has no room for enrolments and plans, so they go before it in a chunk of their own.
    pub fn parted(mut self) -> impl Iterator<Item = Chunk> {
        let first = (self.is_slice() && !self.items.is_empty()).then(|| Chunk {
            items: std::mem::take(&mut self.items),
            authors: Vec::new(),
            body: compact::encode(&[]).bytes.into(),
            is_scattered: false,
        });
        first.into_iter().chain([self])
    }

    fn check_slice(self, held: &Snapshot) -> Result<CheckedPack> {
        let ([author], []) = (&self.authors[..], &self.items[..]) else {
            return Err(Refusal::from(Invalid::Misplaced("a slice has one author, and nothing but runs")).into());
        };
        let (pack, mut facts) = (Pack::parse(self.body, held.fleet())?, Facts::of_one_pack(held.keys(), held.fleet()));
        pack.verify_slice(author, |index, run| {
            facts.add_run(index, run, &[]);
            facts.grow(0)
        })?;
        facts.authors.insert(author.id());
        // Each of its runs is proven, and the sender relies on none of them to vouch for another.
        Ok(CheckedPack { pack: Some(pack), facts, loose: Loose::default() })
    }

    /// Nearly all the work of taking an answer in is here. `roots` makes checking many enrolments quicker.
    pub fn check(mut self, held: &Snapshot, roots: &Signers) -> Result<CheckedPack> {
        if self.is_slice() {
            return self.check_slice(held);
        }
        self.items.retain(|item| !matches!(item, Item::Enrolment(it) if held.enrolment(it.id()) == Some(it)));
        self.check_items(held.fleet(), roots).map_err(Refusal::from)?;
        let writers = Vec::from_iter(self.authors.iter().map(Enrolment::id));
        let authors: foldhash::HashMap<_, _> = writers.iter().zip(&self.authors).collect();
        let mut making = match self.is_scattered {
            false => Making::AsSent(AsSent::new(&self.items, &writers, &self.body)),
            true => Making::Frames(PackBuilder::default()),
        };
        let (mut facts, mut loose, mut index) = (Facts::of_one_pack(held.keys(), held.fleet()), Loose::default(), 0);
        for item in self.items {
            if let Making::Frames(builder) = &mut making {
                builder.push(&item);
            }
            facts.add(index, item)?;
            index += 1;
        }
        let check = |proofs: &mut ProofChecker| {
            compact::visit(&self.body, &writers, held.fleet(), Care::Checking, |proven, distances| {
                let (run, proof) = &proven;
                proofs.check(run, proof.as_deref(), authors[&run.writer()])?;
                loose.push(facts.runs.len(), run, proof.is_some(), distances);
                facts.add_run(index, run, distances);
                index += 1;
                match &mut making {
                    Making::AsSent(pack) => pack.count(&proven),
                    Making::Frames(builder) => builder.push(&Item::Foreign { run: proven.0, proof: proven.1 }),
                }
                facts.grow(0).map_err(Failure)
            })
        };
        ProofChecker::together(&Signers::new(0), check).map_err(|Failure(error)| error)?;
        facts.authors.extend(writers);
        let pack = (index > 0).then(|| match making {
            Making::AsSent(pack) => pack.finish(held.fleet()),
            Making::Frames(builder) => builder.unsealed_in_frames(held.fleet(), UNSEALED_FRAME_BYTES),
        });
        Ok(CheckedPack { pack: pack.transpose()?, facts, loose })
    }

    fn check_items(&self, fleet: FleetId, roots: &Signers) -> Result<(), Invalid> {
        let enrolments =
            self.items.iter().filter_map(|item| if let Item::Enrolment(it) = item { Some(it) } else { None });
        let mut grants = CheckedGrants::confirmed(enrolments, roots);
        self.items.iter().try_for_each(|item| match item {
            Item::Enrolment(enrolment) => enrolment.check_among(fleet, &mut grants),
            Item::Plan(bytes) => Plan::from_cbor(bytes).map(drop).map_err(Invalid::from),
            _ => Err(Invalid::Misplaced("lanes come with enrolments and plans, and nothing else")),
        })
    }
}

/// A suffix that grows by checked packs.
pub struct Gathering {
    verifier: Verifier,
    spool: Spool,
    temporaries: Arc<Temporaries>,
    /// From when the spool outgrows memory.
    ahead: Option<WrittenAhead>,
}

impl Gathering {
    pub fn new(store: &Store) -> Gathering {
        let (verifier, temporaries) = (Verifier::of_answer(store.snapshot()), store.temporaries.clone());
        Gathering { verifier, spool: store.spool(), temporaries, ahead: None }
    }

    /// `held` is the snapshot that the pack was checked against, or a later one. After an error, drop the gathering.
    pub fn add(&mut self, held: &Snapshot, CheckedPack { pack, facts, loose }: CheckedPack) -> Result<()> {
        let Some(pack) = pack else { return Ok(()) };
        if self.spool.len() < LONG_BYTES && self.spool.len() + pack.bytes().len() as u64 >= LONG_BYTES {
            self.verifier.reserve(LONG_RUNS);
        }
        // The earlier packs are taken while they are still in memory, since a spool's file has no checksums.
        if self.spool.in_memory_bytes().is_some()
            && !self.spool.has_memory_for(LENGTH_BYTES + pack.bytes().len() as u64)
        {
            self.ahead = self.write_ahead().ok();
        }
        self.spool.append_pack(pack.bytes())?;
        self.ahead.take_if(|ahead| ahead.push(pack.bytes()).is_err());
        self.verifier.held = held.clone();
        self.verifier.begin(&pack)?;
        check_expansion(self.verifier.raw_bytes, self.spool.len(), limits::SUFFIX_ALL_RAW_BYTES)?;
        self.verifier.take_items(facts, loose)
    }

    fn write_ahead(&self) -> Result<WrittenAhead> {
        let mut ahead = WrittenAhead::new(self.temporaries.create()?, &self.verifier.held.shared.packs.log)?;
        self.spool.packs().try_for_each(|pack| ahead.push(&pack?)).map(|()| ahead)
    }

    /// Checks that each run with no proof is vouched for. None if it has no packs.
    pub fn finish(mut self) -> Result<Option<Verified>> {
        self.ahead.take_if(|ahead| ahead.close().is_err());
        let suffix = (!self.spool.is_empty()).then(|| self.verifier.finish(Arc::new(self.spool))).transpose()?;
        Ok(suffix.inspect(|suffix| *suffix.ahead().lock() = self.ahead))
    }
}
