//! Runs and their proofs in the compact form in which they answer a work list.
//!
//! No id covers this form, in which a tablet also keeps them. The receiver builds the very same runs and proofs again,
//! and then checks them as it would any others. So a fault here can make a good run fail, but never a bad one pass.
//!
//! | what is left out | how the receiver gets it |
//! | --- | --- |
//! | a parent, or an effect, from an earlier run of the chunk | by hashing that run |
//! | any other id after its first use | from its number |
//! | what a measurement shares with earlier ones | from those |
//! | a seal's root, and the part of a path that an earlier proof has shown | by climbing the tree |

mod columns;
mod decode;
mod effects;
mod measurements;
mod proofs;
mod values;

pub use columns::{expand, squeeze};
pub use decode::{Care, decode, visit};

use crate::cbor::Reader;
use crate::{PlanId, Proof, Run, WriterId, entry, limits};
use columns::{Column, Columns};
use effects::Effects;
use foldhash::HashMap;
use std::collections::BTreeSet;

/// The most that the runs of one chunk may take, with their proofs. It leaves room for the largest run.
pub const CHUNK_BYTES_MAX: usize = limits::ORDER_RUN_BYTES + (8 << 20);
pub const CHUNK_RUNS_MAX: usize = 16_384;

const MALFORMED: crate::Invalid = crate::Invalid::Broken("a chunk of an answer is malformed");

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

/// The size of a CBOR head with this number.
fn head_len(number: u64) -> usize {
    match number {
        0..24 => 1,
        24..0x100 => 2,
        0x100..0x1_0000 => 3,
        0x1_0000..0x1_0000_0000 => 5,
        _ => 9,
    }
}

/// A header's bytes before its part, those of its part, and those of its nonce.
fn leading_fields(run: &Run) -> [&[u8]; 3] {
    let (lead, rest) = run.header_bytes().split_at(2);
    let (part, rest) = rest.split_at(head_len(run.part().len() as u64) + run.part().len());
    [lead, part, &rest[..1 + size_of::<crate::Nonce>()]]
}

/// The bytes of a header's last field.
fn seen_field(run: &Run) -> &[u8] {
    let (bytes, count) = (run.header_bytes(), run.header().seen.len());
    &bytes[bytes.len() - head_len(count as u64) - 34 * count..]
}

/// Whether a receipt has an outcome. An order with none has no effect.
fn has_outcome(receipt: &[u8]) -> bool {
    let mut r = Reader::new(receipt);
    r.array().and(r.uint()).and(r.int()).and(r.text_bytes()).and(r.array()).is_ok_and(|outcomes| outcomes > 0)
}

/// Numbers values in the order of their first use. Returns a value's number, and whether it is new.
fn number<K: std::hash::Hash + Eq>(numbers: &mut HashMap<K, usize>, key: K) -> (usize, bool) {
    let next = numbers.len();
    let number = *numbers.entry(key).or_insert(next);
    (number, number == next)
}

/// Some runs in compact form.
#[derive(Clone)]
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
    let (mut out, mut writers, mut last_part) = (Columns::for_runs(runs), Vec::new(), (0, &[][..]));
    let (mut writer_numbers, mut lives, mut parts) = (HashMap::default(), HashMap::default(), HashMap::default());
    // By the start of a last id. If two start alike, one is only sent whole.
    let start = |id: &[u8; 32]| u64::from_le_bytes(id.as_chunks().0[0]);
    let mut ends = HashMap::<u64, (u32, u32)>::with_capacity_and_hasher(runs.len(), Default::default());
    let (mut values, mut measurements) = (values::Encoder::new(runs.len()), measurements::Encoder::default());
    for (index, (run, _)) in (0..).zip(runs) {
        let [lead, part, nonce] = leading_fields(run);
        let (life, is_new) = number(&mut lives, (run.writer(), run.schema(), u64::from_le_bytes(run.header().nonce)));
        out.number(Column::Lives, if is_new { 0 } else { life as u64 + 1 });
        if is_new {
            let (writer, is_new_writer) = number(&mut writer_numbers, run.writer());
            writers.extend(is_new_writer.then(|| run.writer()));
            out.number(Column::Shape, if is_new_writer { 0 } else { writer as u64 + 1 });
            [lead, nonce].into_iter().for_each(|bytes| out.string(Column::Text, bytes));
        }
        let (part_number, is_new) = if last_part.1 == part { (last_part.0, false) } else { number(&mut parts, part) };
        let code = match part_number.checked_sub(std::mem::replace(&mut last_part, (part_number, part)).0) {
            Some(step @ (0 | 1)) => step as u64,
            _ => NUMBERED_PART + part_number as u64,
        };
        out.number(Column::Shape, code);
        if is_new {
            out.string(Column::Text, part);
        }
        out.number(Column::Parents, run.parents().len() as u64);
        for parent in run.parents() {
            let is_it =
                |(at, part): &&(u32, u32)| *part as usize == part_number && runs[*at as usize].0.last() == *parent;
            let distance = ends.get(&start(&parent.id.0)).filter(is_it).map_or(0, |(at, _)| index - at);
            out.number(Column::Parents, distance.into());
            if distance == 0 {
                out.number(Column::Shape, parent.height.0);
                values.id(&mut out, &parent.id.0);
            }
        }
        values.value(&mut out, seen_field(run));
        out.number(Column::Shape, run.count().into());
        let (mut entries, mut effects) = (run.entry_bytes(), None);
        if entry::is_order(entries) {
            let (ids_before, receipt) = (values.ids_met(), values.entry(&mut out, entries));
            let may_be_named = runs.get(index as usize + 1).is_some_and(|(next, _)| next.part() == run.part());
            effects = (may_be_named && has_outcome(receipt)).then(|| Effects::of(entries, part)).flatten();
            match entry::usual_order_plan(entries) {
                Some(plan) => plans.extend(plan),
                None if values.ids_met() == ids_before => {}
                None => plans.extend(&run.summary().plans),
            }
            entries = receipt;
        }
        while !entries.is_empty() {
            entries = measurements.encode(&mut out, entries).unwrap_or_else(|| values.entry(&mut out, entries));
        }
        ends.insert(start(&run.last().id.0), (index, part_number as u32));
        values.end_run(effects);
    }
    let mut bytes = out.finish();
    proofs::encode(runs.iter().map(|(_, proof)| proof.as_deref()), &mut bytes);
    bytes.shrink_to_fit();
    Body { bytes, writers, plans: Vec::from_iter(plans) }
}
