//! Steps over a usual order without decoding it: one step on one lane, with no `expect` and no fields.
//!
//! Like [`skim`](super::skim), it refuses nothing, and must never recognise bytes that the decoder would refuse.

use super::limits::{MAX_BLOCKERS, MAX_NAME_BYTES};
use super::record::Record;
use super::{Disposition, Law, RECEIPT, Reason, SUBMISSION, Summary, Time};
use crate::cbor::{Codec, Malformed, Reader};
use crate::{Domain, Hash, KeyId, OrderId, PlanId, SealNumber};
use sha2::Digest;

/// The kinds of step that it knows. Each has an outcome with the same number.
const REVISE: u8 = 0;
const HOLD: u8 = 1;
const LIFT: u8 = 2;
const DISPOSE: u8 = 3;
const RELEASE: u8 = 5;

const ARRAY_OF_1: u8 = 0x81;
const NULL: u8 = 0xf6;
const SUBMISSION_START: [u8; 2] = [0x84, SUBMISSION as u8];

struct Submission<'a> {
    key: &'a [u8],
    /// Where its step starts.
    step: usize,
    kind: u8,
    /// Its step leaves out its last field.
    is_short: bool,
    plan: Option<PlanId>,
    is_rework: bool,
}

/// No longer text is usual either.
#[inline(always)]
fn name<'a>(r: &mut Reader<'a>) -> Option<&'a [u8]> {
    let name = r.text_bytes().ok().filter(|name| name.len() <= MAX_NAME_BYTES)?;
    (name.is_ascii() || std::str::from_utf8(name).is_ok()).then_some(name)
}

/// Passes over ascending ids, and says how many they were.
#[inline]
fn ids(r: &mut Reader<'_>) -> Option<usize> {
    let (count, mut last) = (r.array().ok()?, None);
    for _ in 0..count {
        let id = Some(Hash(r.fixed().ok()?));
        (std::mem::replace(&mut last, id) < id).then_some(())?;
    }
    Some(count)
}

#[inline]
fn submission<'a>(r: &mut Reader<'a>) -> Option<Submission<'a>> {
    r.rest().starts_with(&SUBMISSION_START).then(|| r.array().and(r.uint()))?.ok()?;
    let key = name(r)?;
    name(r).and(r.array_of(1).ok())?;
    let (step, fields, kind) = (r.offset(), r.array().ok()?, u8::try_from(r.uint().ok()?).ok()?);
    let mut found = Submission { key, step, kind, is_short: false, plan: None, is_rework: false };
    match (kind, fields) {
        (REVISE, 3) => found.plan = Some(name(r).and(PlanId::decode(r).ok())?),
        (HOLD, 3) => _ = name(r).and(name(r))?,
        (LIFT | RELEASE, 2) => _ = name(r)?,
        (DISPOSE, 3 | 4) => {
            let verdict = name(r).and(Disposition::decode(r).ok()).filter(|it| *it <= Disposition::NoDefect)?;
            (found.is_rework, found.is_short) = (verdict.is_rework(), fields == 3);
            (found.is_short || name(r).is_some()).then_some(())?;
        }
        (RELEASE, 1) => found.is_short = true,
        _ => return None,
    }
    Some(found)
}

/// The plan, if any, of the order whose submission `bytes` start with.
pub(crate) fn usual_order_plan(bytes: &[u8]) -> Option<Option<PlanId>> {
    submission(&mut Reader::new(bytes)).map(|it| it.plan)
}

/// The id of the order whose submission `bytes` start with. `part` is its lane's, as CBOR.
pub(crate) fn usual_order_id(bytes: &[u8], part: &[u8]) -> Option<OrderId> {
    let mut r = Reader::new(bytes);
    let Submission { step, is_short, .. } = submission(&mut r)?;
    // The id covers `[key, by, [step]]`, where the step has its part as one more field.
    let (head, absent) = ([bytes[step] + 1 + u8::from(is_short)], &[NULL][..usize::from(is_short)]);
    let pieces = [&[0x83], &bytes[SUBMISSION_START.len()..step], &head, &bytes[step + 1..r.offset()], absent, part];
    Some(OrderId(pieces.into_iter().fold(Domain::Order.hasher(), Digest::chain_update).finalize().into()))
}

/// Passes over the outcome of a step, and says whether it is turning.
#[inline]
fn outcome(r: &mut Reader<'_>, step: &Submission<'_>) -> Option<bool> {
    let fields = r.array().ok()?;
    (r.uint() == Ok(step.kind.into())).then_some(())?;
    match (step.kind, fields) {
        (REVISE, 3) => ids(r).and(ids(r)).map(|ends| ends > 0),
        (HOLD, 2) => ids(r).map(|_| false),
        (LIFT, 2) => r.fixed::<32>().ok().map(|_| false),
        (DISPOSE, 4) => r.fixed::<32>().ok().and(ids(r)).and(ids(r)).map(|_| step.is_rework),
        (RELEASE, 5) => ids(r).and(ids(r)).and(ids(r)).and(u32::decode(r).ok()).map(|_| false),
        _ => None,
    }
}

/// Of the first step, for a reason that every schema has. Ids come before names.
fn rejection(r: &mut Reader<'_>) -> Option<()> {
    (r.array_of(4).and(r.uint()) == Ok(0) && Reason::decode(r).ok()? <= Reason::Cycle).then_some(())?;
    let count = u32::decode(r).and(r.array()).ok().filter(|count| *count <= MAX_BLOCKERS)?;
    let mut last = None;
    for _ in 0..count {
        let is_name = *r.rest().first()? >= 0x60;
        let blocker = Some((is_name, if is_name { name(r)? } else { r.bytes().ok().filter(|id| id.len() == 32)? }));
        (std::mem::replace(&mut last, blocker) < blocker).then_some(())?;
    }
    Some(())
}

/// The summary of a usual order's entries, in a run of this schema.
pub(super) fn summary(schema: u64, entries: &[u8]) -> Option<Summary> {
    const UNUSUAL: Malformed = Malformed { expected: "a usual order", offset: 0 };
    let mut r = Reader::new(entries);
    let step = submission(&mut r)?;
    let mut f = Record::open(&mut r).ok()?;
    (f.required(Reader::uint) == Ok(RECEIPT)).then(|| f.required(Time::decode))?.ok()?;
    f.required(|r| name(r).ok_or(UNUSUAL)).ok()?;
    let passed = f.required(|r| match r.rest().first() {
        Some(&ARRAY_OF_1) => r.array().and_then(|_| outcome(r, &step).map(Some).ok_or(UNUSUAL)),
        _ => r.array_of(0).map(|()| None),
    });
    let passed = passed.ok()?;
    f.optional(SealNumber::decode).and(f.optional(|_| Err::<(), _>(UNUSUAL))).ok()?;
    let is_rejected = f.optional(|r| rejection(r).ok_or(UNUSUAL)).ok()?.is_some();
    let allows_stale = f.optional(Reader::bool).ok()?;
    f.close().ok()?;
    (r.is_done() && is_rejected == passed.is_none() && allows_stale.is_none_or(|it| it && schema >= 2)).then(|| {
        Summary {
            count: 2,
            law: Law::Ordered,
            plans: Vec::from_iter(step.plan),
            photos: Vec::new(),
            named: Vec::new(),
            key: Some(KeyId(Domain::Key.hash(step.key))),
            names_a_recall: false,
            is_turning: passed == Some(true),
        }
    })
}
