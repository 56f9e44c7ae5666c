//! One chunk of an answer: some runs in [compact](twinlaw_history::compact) form, after what is needed to check them.
//!
//! A chunk's body is the same for every tablet. Its introduction is not, since it leaves out the enrolments and plans
//! that this answer has brought before.

use super::mark::Mark;
use super::{enrolment_of, plan_bytes};
use crate::{Replica, Result};
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use twinlaw_history::cbor::{Codec, Reader, Writer};
use twinlaw_history::compact::{self, Body, Proven};
use twinlaw_history::{Enrolment, Invalid, Item, PlanId, Signers, WriterId, cbor_enum, limits};
use twinlaw_store::{CheckedPack, Snapshot};
use xxhash_rust::xxh3::xxh3_64;

/// The most runs in a chunk, and about the most bytes of them before they are encoded.
pub(super) const CHUNK_RUNS: usize = 2_048;
const CHUNK_RUN_BYTES: usize = 1 << 20;
/// The longest body of several runs, and the size of the fragments in which a longer body of one run is sent. A break
/// loses the chunk that it cuts, so a link must carry this much to make progress.
const BODY_BYTES_MAX: usize = 64 << 10;

/// Cuts runs into bodies. It learns how well they compress, so that few have to be encoded twice.
pub(super) struct Cutter {
    run_bytes_max: usize,
}

impl Default for Cutter {
    fn default() -> Self {
        Cutter { run_bytes_max: 8 * BODY_BYTES_MAX }
    }
}

impl Cutter {
    /// Encodes as many of the first of `runs` as one body holds, and says how many that is.
    pub fn cut(&mut self, runs: &[Proven]) -> (Body, usize) {
        loop {
            let (mut count, mut run_bytes) = (0, 0);
            while let Some(run) = runs.get(count).filter(|_| count < CHUNK_RUNS)
                && (count == 0 || run_bytes + compact::size_bytes(run) <= self.run_bytes_max)
            {
                (count, run_bytes) = (count + 1, run_bytes + compact::size_bytes(run));
            }
            let body = compact::encode(&runs[..count]);
            let bytes = &body.bytes;
            // A short body says little about a full one.
            if bytes.len() > BODY_BYTES_MAX / 4 || count < runs.len() {
                let fitting_bytes = run_bytes as u64 * (BODY_BYTES_MAX as u64 * 3 / 4) / bytes.len() as u64;
                self.run_bytes_max = CHUNK_RUN_BYTES.min(fitting_bytes as usize);
            }
            if bytes.len() <= BODY_BYTES_MAX || count == 1 {
                return (body, count);
            }
        }
    }
}

pub(super) fn size_bytes(body: &Body) -> usize {
    size_of::<Body>() + body.bytes.len() + size_of_val(&body.writers[..]) + size_of_val(&body.plans[..])
}

enum Author {
    /// By its number among the writers that the answer has brought.
    Known(u32),
    New(Enrolment),
}
cbor_enum!(Author, "an author" { 0 => Known(number), 1 => New(enrolment) });

type Introduction = (Vec<Author>, Vec<Bytes>);

fn encode(mark: Option<Mark>, introduction: &Introduction, body: &[u8]) -> Bytes {
    let mut bytes = mark.to_cbor();
    compact::squeeze(&introduction.to_cbor(), &mut Writer::new(&mut bytes));
    bytes.extend_from_slice(body);
    bytes.into()
}

/// What an answer has introduced so far.
#[derive(Default)]
pub(super) struct Sender {
    writers: HashMap<WriterId, u32>,
    plans: HashSet<PlanId>,
    /// The hash of a very long body, and how much of it the tablet has.
    begun: Option<(u64, u64)>,
}

impl Sender {
    pub fn after(kept: &[Mark]) -> Sender {
        let begun = |mark: &Mark| if let Mark::Bytes { hash, len } = mark { Some((*hash, *len)) } else { None };
        Sender { begun: kept.iter().rev().find_map(begun), ..Sender::default() }
    }

    /// Sends the part of a very long body that the tablet lacks, each fragment after its mark.
    fn send_fragments(&mut self, body: &[u8], out: &mut Vec<Bytes>) {
        let hash = xxh3_64(body);
        // The tablet keeps the start of only one body.
        let held = self.begun.take().filter(|(begun, len)| *begun == hash && *len <= body.len() as u64);
        let mut len = held.map_or(0, |(_, len)| len);
        for fragment in body[len as usize..].chunks(BODY_BYTES_MAX) {
            len += fragment.len() as u64;
            out.push([&Some(Mark::Bytes { hash, len }).to_cbor(), fragment].concat().into());
        }
    }

    /// Adds a body's chunk to `out`. If it cites large plans, those go first in chunks of their own.
    pub fn send(
        &mut self,
        replica: &Replica,
        snapshot: &Snapshot,
        body: &Body,
        mark: Option<Mark>,
        out: &mut Vec<Bytes>,
    ) -> Result<()> {
        let (mut authors, mut plans, mut plans_bytes) = (Vec::new(), Vec::new(), 0);
        for plan in body.plans.iter().filter(|plan| self.plans.insert(**plan)) {
            plans.push(plan_bytes(replica, *plan)?);
            plans_bytes += plans.last().map_or(0, Bytes::len);
            if plans_bytes >= CHUNK_RUN_BYTES {
                out.push(encode(None, &(Vec::new(), std::mem::take(&mut plans)), &compact::encode(&[]).bytes));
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
        let is_long = body.bytes.len() > BODY_BYTES_MAX && mark.is_some();
        if is_long {
            self.send_fragments(&body.bytes, out);
        }
        out.push(encode(mark, &(authors, plans), if is_long { &[] } else { &body.bytes }));
        Ok(())
    }
}

/// How far the answer has come with this chunk, if the chunk says.
pub(super) fn mark_of(chunk: &[u8]) -> Option<Mark> {
    Codec::decode(&mut Reader::new(chunk)).ok().flatten()
}

#[derive(Default)]
pub(super) struct Receiver {
    /// The enrolments that the present answer has brought.
    writers: Vec<Enrolment>,
    /// The start of a very long body, which the next answer may go on with.
    fragments: Vec<u8>,
}

/// A chunk whose introduction has been read. It no longer depends on the chunks before it.
pub(super) struct Opened {
    items: Vec<Item>,
    authors: Vec<Enrolment>,
    body: Bytes,
}

impl Receiver {
    pub fn begin_answer(&mut self) {
        self.writers.clear();
    }

    /// None for a fragment.
    pub fn open(&mut self, chunk: &Bytes) -> Result<Option<Opened>, Invalid> {
        let mut r = Reader::new(chunk);
        if let Some(Mark::Bytes { len, .. }) = Codec::decode(&mut r)? {
            let start = usize::try_from(len)
                .ok()
                .filter(|len| *len <= limits::PACK_BYTES)
                .and_then(|len| len.checked_sub(r.rest().len()));
            self.fragments
                .truncate(start.filter(|start| *start <= self.fragments.len()).ok_or(r.expected("the next fragment"))?);
            self.fragments.extend_from_slice(r.rest());
            return Ok(None);
        }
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
                    self.writers.get(number as usize).cloned().ok_or(r.expected("a writer that came before"))?
                }
                Author::New(enrolment) => {
                    self.writers.push(enrolment.clone());
                    items.push(Item::Enrolment(enrolment.clone()));
                    enrolment
                }
            });
        }
        let body = if r.is_done() { std::mem::take(&mut self.fragments).into() } else { chunk.slice(r.offset()..) };
        Ok(Some(Opened { items, authors, body }))
    }
}

impl Opened {
    pub fn size_bytes(&self) -> usize {
        self.body.len()
    }

    /// Nearly all the work of taking an answer in is here.
    pub fn check(mut self, held: &Snapshot, roots: &Signers) -> twinlaw_store::Result<CheckedPack> {
        let writers: Vec<_> = self.authors.iter().map(Enrolment::id).collect();
        let runs = compact::decode(&self.body, &writers, held.fleet()).map_err(twinlaw_history::Refusal::from)?;
        self.items.extend(runs.into_iter().map(|(run, proof)| Item::Foreign { run, proof }));
        CheckedPack::new(held, self.items, &self.authors, roots)
    }
}
