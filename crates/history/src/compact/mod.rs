//! Runs and their proofs in the compact form in which they answer a work list.
//!
//! This form is never stored as history, and no id covers it. The receiver builds the very same runs and proofs again,
//! and then checks them as it would any others. So a fault here can make a good run fail, but never a bad one pass.
//!
//! | what is left out | how the receiver gets it |
//! | --- | --- |
//! | a parent, or an effect, from an earlier run of the chunk | by hashing that run |
//! | any other id after its first use | from its number |
//! | what a measurement shares with earlier ones | from those |
//! | a seal's root, and the part of a path that an earlier proof has shown | by climbing the tree |

mod columns;
mod measurements;
mod proofs;
mod values;

pub use columns::{expand, squeeze};

use crate::cbor::{Codec, Reader, Writer};
use crate::entry::Action;
use crate::{EntryId, FleetId, Height, Invalid, PlanId, Position, Proof, Run, WriterId, limits};
use columns::{Column, Columns, Cursors};
use foldhash::HashMap;
use std::collections::BTreeSet;

/// The most that the runs of one chunk may take, with their proofs. It leaves room for the largest run.
pub const CHUNK_BYTES_MAX: usize = limits::ORDER_RUN_BYTES + (8 << 20);
pub const CHUNK_RUNS_MAX: usize = 16_384;

const MALFORMED: Invalid = Invalid::Broken("a chunk of an answer is malformed");

/// A run, with its proof unless another vouches for it.
pub type Proven = (Run, Option<Box<Proof>>);

/// What a run counts against [`CHUNK_BYTES_MAX`].
pub fn size_bytes((run, proof): &Proven) -> usize {
    run.bytes().len() + proof.as_ref().map_or(0, |proof| size_of::<Proof>() + size_of_val(&proof.path[..]))
}

/// What all runs from one start of a writer have in common: the header's bytes before the part, and its nonce.
type Life<'a> = (usize, &'a [u8], &'a [u8]);

/// Codes for a run's part. Any higher one is a part's number, plus [`NUMBERED_PART`].
const SAME_PART: u64 = 0;
const NEXT_PART: u64 = 1;
const NUMBERED_PART: u64 = 2;

/// A header's bytes before its part, those of its part, those of its nonce, and those after its parents.
fn header_fields(run: &Run) -> [&[u8]; 4] {
    let (bytes, mut r) = (run.header_bytes(), Reader::new(run.header_bytes()));
    r.array().expect("a run's header was checked");
    let [schema, part, nonce, parents] = [(); 4].map(|()| r.skip().map(|()| r.offset()).expect("it was checked"));
    [&bytes[..schema], &bytes[schema..part], &bytes[part..nonce], &bytes[parents..]]
}

/// Numbers values in the order of their first use. Returns a value's number, and whether it is new.
fn number<K: std::hash::Hash + Eq>(numbers: &mut HashMap<K, usize>, key: K) -> (usize, bool) {
    let next = numbers.len();
    let number = *numbers.entry(key).or_insert(next);
    (number, number == next)
}

/// Some runs in compact form.
pub struct Body {
    pub bytes: Vec<u8>,
    /// The writers that [`decode`] must be given.
    pub writers: Vec<WriterId>,
    /// The plans that the runs cite, ascending.
    pub plans: Vec<PlanId>,
}

/// Encodes runs that are in a causal order.
pub fn encode(runs: &[Proven]) -> Body {
    let mut plans = BTreeSet::new();
    let (mut out, mut writers, mut last_part) = (Columns::for_runs(runs), Vec::new(), 0);
    let (mut writer_numbers, mut lives, mut parts) = (HashMap::default(), HashMap::default(), HashMap::default());
    let mut ends = HashMap::<EntryId, usize>::with_capacity_and_hasher(runs.len(), Default::default());
    let (mut values, mut measurements, mut proofs) =
        (values::Encoder::new(runs.len()), measurements::Encoder::default(), proofs::Encoder::default());
    for (index, (run, proof)) in runs.iter().enumerate() {
        let [lead, part, nonce, rest] = header_fields(run);
        let (writer, is_new_writer) = number(&mut writer_numbers, run.writer());
        writers.extend(is_new_writer.then(|| run.writer()));
        let (life, is_new) = number::<Life<'_>>(&mut lives, (writer, lead, nonce));
        out.number(Column::Lives, if is_new { 0 } else { life as u64 + 1 });
        if is_new {
            out.number(Column::Shape, if is_new_writer { 0 } else { writer as u64 + 1 });
            [lead, nonce].into_iter().for_each(|bytes| out.string(Column::Text, bytes));
        }
        let (part_number, is_new) = number(&mut parts, part);
        let code = match part_number.checked_sub(std::mem::replace(&mut last_part, part_number)) {
            Some(step @ (0 | 1)) => step as u64,
            _ => NUMBERED_PART + part_number as u64,
        };
        out.number(Column::Shape, code);
        if is_new {
            out.string(Column::Text, part);
        }
        out.number(Column::Parents, run.parents().len() as u64);
        for parent in run.parents() {
            let distance = ends.get(&parent.id).filter(|at| runs[**at].0.last() == *parent).map_or(0, |at| index - at);
            out.number(Column::Parents, distance as u64);
            if distance == 0 {
                out.number(Column::Shape, parent.height.0);
                values.id(&mut out, &parent.id.0);
            }
        }
        values.values(&mut out, rest);
        out.number(Column::Shape, run.count().into());
        let mut entries = run.entry_bytes();
        while !entries.is_empty() {
            entries = measurements.encode(&mut out, entries).unwrap_or_else(|| values.entry(&mut out, entries));
        }
        proofs.encode(&mut out, proof.as_deref());
        ends.insert(run.last().id, index);
        let submission = values::submission_of(run);
        if submission.iter().flat_map(|it| &it.steps).any(|step| matches!(step.action, Action::Revise { .. })) {
            plans.extend(&run.summary().plans);
        }
        let may_be_named = runs.get(index + 1).is_some_and(|(next, _)| next.part() == run.part());
        values.end_run(submission.as_deref().filter(|_| may_be_named).map(|it| (it, run.part())));
    }
    Body { bytes: out.finish(), writers, plans: Vec::from_iter(plans) }
}

/// The runs that were encoded. They are well formed, but nothing has been checked against a signature.
pub fn decode(bytes: &[u8], writers: &[WriterId], fleet: FleetId) -> Result<Vec<Proven>, Invalid> {
    let columns = Columns::parse(bytes)?;
    let mut decoder = Decoder::new(&columns, writers);
    let runs_max = decoder.from.rest(Column::Lives).len().min(CHUNK_RUNS_MAX);
    let (mut runs, mut total_bytes) = (Vec::<Proven>::with_capacity(runs_max), 0);
    while !decoder.from.is_done(Column::Lives) {
        Invalid::unless_within("the number of runs in a chunk", runs.len() + 1, CHUNK_RUNS_MAX)?;
        let (writer, bytes) = decoder.run(&runs).ok_or(MALFORMED)?;
        let run = Run::parse(writer, bytes.into())?;
        let proof = decoder.proofs.decode(&mut decoder.from, &run, fleet).ok_or(MALFORMED)?;
        runs.push((run, proof));
        total_bytes += runs.last().map_or(0, size_bytes);
        Invalid::unless_within("the size of a chunk's runs", total_bytes, CHUNK_BYTES_MAX)?;
    }
    Ok(runs)
}

struct Decoder<'a> {
    from: Cursors<'a>,
    writers: &'a [WriterId],
    /// How many of them have been used.
    writers_used: usize,
    lives: Vec<Life<'a>>,
    parts: Vec<&'a [u8]>,
    last_part: usize,
    values: values::Decoder,
    measurements: measurements::Decoder<'a>,
    proofs: proofs::Decoder,
    bytes: Vec<u8>,
}

impl<'a> Decoder<'a> {
    fn new(columns: &'a Columns, writers: &'a [WriterId]) -> Self {
        let (lives, parts, values, measurements, proofs, bytes) = Default::default();
        let from = columns.cursors();
        Decoder { from, writers, writers_used: 0, lives, parts, last_part: 0, values, measurements, proofs, bytes }
    }

    fn life(&mut self) -> Option<Life<'a>> {
        let from = &mut self.from;
        if let Some(known) = from.index(Column::Lives)?.checked_sub(1) {
            return self.lives.get(known).copied();
        }
        let writer = from.index(Column::Shape)?.checked_sub(1).unwrap_or(self.writers_used);
        self.writers_used += usize::from(writer == self.writers_used);
        self.lives.push((writer, from.string(Column::Text)?, from.string(Column::Text)?));
        self.lives.last().copied()
    }

    fn part(&mut self) -> Option<&'a [u8]> {
        self.last_part = match self.from.number(Column::Shape)? {
            SAME_PART => self.last_part,
            NEXT_PART => self.last_part + 1,
            code => usize::try_from(code - NUMBERED_PART).ok()?,
        };
        if self.last_part == self.parts.len() {
            self.parts.push(self.from.string(Column::Text)?);
        }
        self.parts.get(self.last_part).copied()
    }

    /// The next run's writer and bytes.
    fn run(&mut self, earlier: &[Proven]) -> Option<(WriterId, Vec<u8>)> {
        let ((writer, lead, nonce), part) = (self.life()?, self.part()?);
        let Decoder { from, values, measurements, bytes, .. } = self;
        bytes.clear();
        [lead, part, nonce].into_iter().for_each(|field| bytes.extend_from_slice(field));
        let parents = from.index(Column::Parents).filter(|count| *count <= limits::RUN_PARENTS)?;
        Writer::new(bytes).array(parents);
        for _ in 0..parents {
            let parent = match from.index(Column::Parents)? {
                0 => Position { height: Height(from.number(Column::Shape)?), id: EntryId(values.id(from, earlier)?) },
                distance => earlier[earlier.len().checked_sub(distance)?].0.last(),
            };
            parent.encode(&mut Writer::new(bytes));
        }
        values.values(from, earlier, bytes)?;
        for _ in 0..from.number(Column::Shape)? {
            if !measurements.decode(from, bytes)? {
                values.values(from, earlier, bytes)?;
            }
            (bytes.len() <= limits::ORDER_RUN_BYTES).then_some(())?;
        }
        Some((*self.writers.get(writer)?, bytes.clone()))
    }
}
