//! Making an unsealed suffix of runs that arrive loose, and verifying it on the way.
//!
//! It makes every check that [`Store::verify`] makes. The packs are made here from the checked items, so they need not be
//! decompressed and hashed a second time.

use super::ahead::WrittenAhead;
use super::spool::LENGTH_BYTES;
use super::verify::{Verifier, check_expansion};
use super::{Spool, Verified};
use crate::disk::Temporaries;
use crate::{Error, Missing, Result, Snapshot, Store, limits};
use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::Plan;
use twinlaw_history::*;

/// The most that a tablet decompresses to read one run. Neighbouring lanes share seals and paths, which cost their
/// bytes once a frame.
pub const UNSEALED_FRAME_BYTES: usize = 64 << 10;
/// A suffix that has become large gets room for this many more runs at once.
const LONG_RUNS: usize = 128 << 10;

/// An unsealed pack whose enrolments, plans and proofs are good. Any thread can make one.
pub struct CheckedPack {
    pack: Pack,
    items: Vec<Item>,
}

impl CheckedPack {
    /// `authors` are the enrolments of its runs' writers. They need not be checked yet, since a writer's id covers its
    /// key and role, and [`Gathering::add`] wants a checked enrolment with that id. `roots` makes checking
    /// many enrolments quicker.
    pub fn new(held: &Snapshot, mut items: Vec<Item>, authors: &[Enrolment], roots: &Signers) -> Result<CheckedPack> {
        items.retain(|item| !matches!(item, Item::Enrolment(it) if held.enrolment(it.id()) == Some(it)));
        let authors: foldhash::HashMap<_, _> = authors.iter().map(|author| (author.id(), author)).collect();
        let enrolments = items.iter().filter_map(|item| if let Item::Enrolment(it) = item { Some(it) } else { None });
        let (mut grants, mut proofs, mut builder) =
            (CheckedGrants::confirmed(enrolments, roots), ProofChecker::default(), PackBuilder::default());
        let size_bytes = |item: &Item| match item {
            Item::Foreign { run, proof } => {
                run.bytes().len() + proof.as_ref().map_or(48, |it| 320 + 34 * it.path.len())
            }
            Item::Plan(bytes) => bytes.len() + 8,
            _ => 256,
        };
        builder.reserve(items.iter().map(size_bytes).sum());
        for item in &items {
            let checked = item.check_sealer(None).and(match item {
                Item::Enrolment(enrolment) => enrolment.check_among(held.fleet(), &mut grants),
                Item::Plan(bytes) => Plan::from_cbor(bytes).map(drop).map_err(Invalid::from),
                Item::Foreign { run, proof } => {
                    let author = held.enrolment(run.writer()).or(authors.get(&run.writer()).copied());
                    proofs.check(run, proof.as_deref(), author.ok_or(Error::Missing(Missing::Enrolment(run.writer())))?)
                }
                _ => Err(Invalid::Misplaced("lanes come with enrolments and plans, and nothing else")),
            });
            checked.map_err(Refusal::from)?;
            builder.push(item);
        }
        Ok(CheckedPack { pack: builder.unsealed_in_frames(held.fleet(), UNSEALED_FRAME_BYTES)?, items })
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
    pub fn add(&mut self, held: &Snapshot, CheckedPack { pack, items }: CheckedPack) -> Result<()> {
        if items.is_empty() {
            return Ok(());
        }
        // The earlier packs are taken while they are still in memory, since a spool's file has no checksums.
        if self.spool.in_memory_bytes().is_some()
            && !self.spool.has_memory_for(LENGTH_BYTES + pack.bytes().len() as u64)
        {
            self.ahead = self.write_ahead().ok();
            self.verifier.reserve(LONG_RUNS);
        }
        self.spool.append_pack(pack.bytes())?;
        self.ahead.take_if(|ahead| ahead.push(pack.bytes()).is_err());
        self.verifier.held = held.clone();
        self.verifier.begin(&pack)?;
        check_expansion(self.verifier.raw_bytes, self.spool.len(), limits::SUFFIX_ALL_RAW_BYTES)?;
        (0..).zip(items).try_for_each(|(index, item)| self.verifier.note(index, item))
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
