//! One chunk of an answer: some runs in [compact](twinlaw_history::compact) form, after what is needed to check them.
//!
//! A chunk's body is the same for every tablet. Its introduction is not, since it leaves out the enrolments and plans
//! that this answer has brought before.

use super::mark::Mark;
use super::{enrolment_of, plan_bytes};
use crate::{Replica, Result};
use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use twinlaw_archive::gather;
use twinlaw_history::cbor::{Codec, Reader, Writer};
use twinlaw_history::compact::{self, Body, Proven};
use twinlaw_history::{Enrolment, Invalid, Item, PlanId, WriterId, cbor_enum, cbor_struct, limits};
use twinlaw_store::{Chunk, Snapshot};
use xxhash_rust::xxh3::xxh3_64;

/// The most runs in a chunk, and about the most bytes of them before they are encoded.
pub(super) const CHUNK_RUNS: usize = 2_048;
const CHUNK_RUN_BYTES: usize = 640 << 10;
/// The longest body of several runs, and the size of the fragments in which a longer chunk is sent. A break
/// loses the chunk that it cuts, so a link must carry about this much to make progress.
pub(super) const BODY_BYTES_MAX: usize = 64 << 10;
/// The room that a chunk has for its introduction besides.
const INTRODUCTION_BYTES: usize = 8 << 10;
/// Plans go in chunks of their own once they are this long together.
const PLANS_BYTES_MAX: usize = 64 << 10;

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

#[derive(Default)]
struct Introduction {
    authors: Vec<Author>,
    plans: Vec<Bytes>,
    /// See [`Chunk::is_scattered`].
    is_scattered: bool,
}
cbor_struct!(Introduction { authors, plans, is_scattered });

/// What an answer has introduced so far.
#[derive(Default)]
pub(super) struct Sender {
    writers: HashMap<WriterId, u32>,
    plans: HashSet<PlanId>,
    /// The hash of a very long chunk, and how much of it the tablet has.
    begun: Option<(u64, u64)>,
    /// The same for the plans of one body.
    begun_plans: Option<(u64, u64)>,
    /// What is yet to be sent, since the first cites a plan that is cold.
    unsent: Vec<(Body, bool, Option<Mark>)>,
}

impl Sender {
    pub fn after(kept: &[Mark]) -> Sender {
        let begun = |mark: &Mark| if let Mark::Bytes { hash, len } = mark { Some((*hash, *len)) } else { None };
        let plans = |mark: &Mark| if let Mark::Plans { hash, count } = mark { Some((*hash, *count)) } else { None };
        let (begun, begun_plans) = (kept.iter().rev().find_map(begun), kept.iter().rev().find_map(plans));
        Sender { begun, begun_plans, ..Sender::default() }
    }

    /// Adds a chunk to `out`. Of a very long one, what the tablet lacks goes first in fragments, and then its mark alone.
    fn push(&mut self, mark: Option<Mark>, introduction: &Introduction, body: &[u8], out: &mut Vec<Bytes>) {
        let mut content = Vec::new();
        compact::squeeze(&introduction.to_cbor(), &mut Writer::new(&mut content));
        content.extend_from_slice(body);
        if content.len() > BODY_BYTES_MAX + INTRODUCTION_BYTES && mark.is_some() {
            let (hash, content) = (xxh3_64(&content), std::mem::take(&mut content));
            // The tablet keeps the start of only one.
            let held = self.begun.take().filter(|(begun, len)| *begun == hash && *len <= content.len() as u64);
            let mut len = held.map_or(0, |(_, len)| len);
            for fragment in content[len as usize..].chunks(BODY_BYTES_MAX) {
                len += fragment.len() as u64;
                out.push([&Some(Mark::Bytes { hash, len }).to_cbor(), fragment].concat().into());
            }
        }
        out.push([mark.to_cbor(), content].concat().into());
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Cold until all that is unsent can be sent.
    pub fn touch_unsent(&self, replica: &Replica) -> Result<()> {
        gather(self.unsent.iter().map(|(body, ..)| self.touch(replica, body))).map(drop)
    }

    fn touch(&self, replica: &Replica, body: &Body) -> Result<()> {
        let new = body.plans.iter().filter(|plan| !self.plans.contains(*plan));
        gather(new.map(|plan| plan_bytes(replica, *plan).map(drop))).map(drop)
    }

    pub fn send_unsent(&mut self, replica: &Replica, snapshot: &Snapshot, out: &mut Vec<Bytes>) -> Result<()> {
        let mut unsent = std::mem::take(&mut self.unsent).into_iter();
        unsent.try_for_each(|(body, is_scattered, mark)| self.send(replica, snapshot, &body, is_scattered, mark, out))
    }

    /// Adds a body's chunk to `out`, or leaves it [unsent](Self::has_unsent). If it cites large plans, those go first in
    /// chunks of their own.
    pub fn send(
        &mut self,
        replica: &Replica,
        snapshot: &Snapshot,
        body: &Body,
        is_scattered: bool,
        mark: Option<Mark>,
        out: &mut Vec<Bytes>,
    ) -> Result<()> {
        let is_cold = || self.touch(replica, body).is_err_and(|error| error.unfetched().is_some());
        if self.has_unsent() || (snapshot.floor().is_some() && is_cold()) {
            self.unsent.push((body.clone(), is_scattered, mark));
            return Ok(());
        }
        let (mut authors, mut plans, mut plans_bytes) = (Vec::new(), Vec::new(), 0);
        let hash = xxh3_64(&body.plans.to_cbor());
        let held = self.begun_plans.filter(|(begun, _)| *begun == hash).map_or(0, |(_, count)| count);
        for (count, plan) in (1..).zip(&body.plans) {
            if !self.plans.insert(*plan) || count <= held {
                continue;
            }
            plans.push(plan_bytes(replica, *plan)?);
            plans_bytes += plans.last().map_or(0, Bytes::len);
            if plans_bytes >= PLANS_BYTES_MAX {
                let mark = mark.is_some().then_some(Mark::Plans { hash, count });
                let introduction = Introduction { plans: std::mem::take(&mut plans), ..Introduction::default() };
                self.push(mark, &introduction, &compact::encode(&[]).bytes, out);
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
        self.push(mark, &Introduction { authors, plans, is_scattered }, &body.bytes, out);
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
    /// The start of the last very long chunk, or all of it. The next answer may go on from there.
    fragments: Vec<u8>,
}

impl Receiver {
    pub fn begin_answer(&mut self) {
        self.writers.clear();
    }

    /// None for a fragment.
    pub fn open(&mut self, chunk: &Bytes) -> Result<Option<Chunk>, Invalid> {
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
        let content = if r.is_done() { self.fragments.clone().into() } else { chunk.slice(r.offset()..) };
        let mut r = Reader::new(&content);
        let introduction = compact::expand(&mut r, limits::PACK_RAW_BYTES)?;
        // Checked first, since a short name for an author stands for a whole enrolment.
        let mut peek = Reader::new(&introduction);
        if peek.array().and(peek.array())? > compact::CHUNK_RUNS_MAX {
            return Err(Invalid::TooLarge { what: "the number of writers in a chunk", limit: compact::CHUNK_RUNS_MAX });
        }
        let Introduction { authors: named, plans, is_scattered } = Introduction::from_cbor(&introduction)?;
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
        Ok(Some(Chunk { items, authors, body: content.slice(r.offset()..), is_scattered }))
    }
}
