//! One chunk of an answer: some runs in [compact](twinlaw_history::compact) form, after what is needed to check them.
//!
//! A chunk's body is the same for every tablet. Its introduction is not, since it leaves out the enrolments and plans
//! that this answer has brought before.

use super::{enrolment_of, plan_bytes};
use crate::{Replica, Result};
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use std::collections::BTreeSet;
use twinlaw_exchange::Kept;
use twinlaw_history::cbor::{Codec, Reader, Writer};
use twinlaw_history::compact::{self, Proven};
use twinlaw_history::{Enrolment, Invalid, Item, PlanId, WriterId, cbor_enum, limits};
use twinlaw_store::{CheckedPack, Snapshot};

/// A chunk ends once it has this many runs, or this many bytes of them. Larger ones would compress a little better, but
/// the tablet can check and keep only whole chunks.
pub(super) const CHUNK_RUNS: usize = 2_048;
const CHUNK_RUN_BYTES: usize = 1 << 20;

pub(super) struct Body {
    bytes: Vec<u8>,
    writers: Vec<WriterId>,
    plans: Vec<PlanId>,
}

impl Body {
    /// Encodes as many of the first of `runs` as one chunk holds, and leaves the rest.
    pub fn take(runs: &mut &[Proven]) -> Body {
        let mut size_bytes = 0;
        let has_room = |run: &&Proven| {
            size_bytes += compact::size_bytes(run);
            size_bytes - compact::size_bytes(run) < CHUNK_RUN_BYTES
        };
        let own =
            runs.split_off(..runs.iter().take(CHUNK_RUNS).take_while(has_room).count()).expect("they were counted");
        let plans: BTreeSet<_> = own.iter().flat_map(|(run, _)| &run.summary().plans).copied().collect();
        let (bytes, writers) = compact::encode(own);
        Body { bytes, writers, plans: Vec::from_iter(plans) }
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Body>() + self.bytes.len() + size_of_val(&self.writers[..]) + size_of_val(&self.plans[..])
    }
}

enum Author {
    /// By its number among the writers that the answer has brought.
    Known(u32),
    New(Enrolment),
}
cbor_enum!(Author, "an author" { 0 => Known(number), 1 => New(enrolment) });

type Introduction = (Vec<Author>, Vec<Bytes>);

fn encode(kept: Option<Kept>, introduction: &Introduction, body: &[u8]) -> Bytes {
    let mut bytes = kept.to_cbor();
    compact::squeeze(&introduction.to_cbor(), &mut Writer::new(&mut bytes));
    bytes.extend_from_slice(body);
    bytes.into()
}

/// What an answer has introduced so far.
#[derive(Default)]
pub(super) struct Sender {
    writers: HashMap<WriterId, u32>,
    plans: HashSet<PlanId>,
}

impl Sender {
    /// Adds a body's chunk to `out`. If it cites large plans, those go first in chunks of their own.
    pub fn send(
        &mut self,
        replica: &Replica,
        snapshot: &Snapshot,
        body: &Body,
        kept: Option<Kept>,
        out: &mut Vec<Bytes>,
    ) -> Result<()> {
        let (mut authors, mut plans, mut plans_bytes) = (Vec::new(), Vec::new(), 0);
        for plan in body.plans.iter().filter(|plan| self.plans.insert(**plan)) {
            plans.push(plan_bytes(replica, *plan)?);
            plans_bytes += plans.last().map_or(0, Bytes::len);
            if plans_bytes >= CHUNK_RUN_BYTES {
                out.push(encode(None, &(Vec::new(), std::mem::take(&mut plans)), &compact::encode(&[]).0));
                plans_bytes = 0;
            }
        }
        for writer in &body.writers {
            let next = self.writers.len() as u32;
            authors.push(match *self.writers.entry(*writer).or_insert(next) {
                number if number < next => Author::Known(number),
                _ => Author::New(enrolment_of(snapshot, *writer)?),
            });
        }
        out.push(encode(kept, &(authors, plans), &body.bytes));
        Ok(())
    }
}

/// How far the answer has come with this chunk, if the chunk says.
pub(super) fn kept_with(chunk: &[u8]) -> Option<Kept> {
    Codec::decode(&mut Reader::new(chunk)).ok().flatten()
}

/// The enrolments that an answer has brought so far.
#[derive(Default)]
pub(super) struct Receiver(Vec<Enrolment>);

/// A chunk whose introduction has been read. It no longer depends on the chunks before it.
pub(super) struct Opened {
    items: Vec<Item>,
    authors: Vec<Enrolment>,
    body: Bytes,
}

impl Receiver {
    pub fn open(&mut self, chunk: &Bytes) -> Result<Opened, Invalid> {
        let mut r = Reader::new(chunk);
        Option::<Kept>::decode(&mut r)?;
        let introduction = compact::expand(&mut r, limits::PACK_RAW_BYTES)?;
        // Checked first, since a short name for an author stands for a whole enrolment.
        let mut peek = Reader::new(&introduction);
        if peek.array().and(peek.array())? > compact::CHUNK_RUNS_MAX {
            return Err(Invalid::TooLarge { what: "the number of writers in a chunk", limit: compact::CHUNK_RUNS_MAX });
        }
        let (named, plans) = Introduction::from_cbor(&introduction)?;
        let (mut items, mut authors) = (Vec::from_iter(plans.into_iter().map(Item::Plan)), Vec::new());
        for author in named {
            authors.push(match author {
                Author::Known(number) => {
                    self.0.get(number as usize).cloned().ok_or(r.expected("a writer that came before"))?
                }
                Author::New(enrolment) => {
                    self.0.push(enrolment.clone());
                    items.push(Item::Enrolment(enrolment.clone()));
                    enrolment
                }
            });
        }
        Ok(Opened { items, authors, body: chunk.slice(r.offset()..) })
    }
}

impl Opened {
    /// Nearly all the work of taking an answer in is here.
    pub fn check(mut self, held: &Snapshot) -> twinlaw_store::Result<CheckedPack> {
        let writers: Vec<_> = self.authors.iter().map(Enrolment::id).collect();
        let runs = compact::decode(&self.body, &writers, held.fleet()).map_err(twinlaw_history::Refusal::from)?;
        self.items.extend(runs.into_iter().map(|(run, proof)| Item::Foreign { run, proof }));
        CheckedPack::new(held, self.items, &self.authors)
    }
}
