use super::record::Record;
use super::shape::Shapes;
use super::{Action, Entry, Submission, key_id, skim};
use crate::cbor::{Malformed, Reader};
use crate::{Basis, KeyId, NEWEST_SCHEMA, PhotoId, PlanId};

/// Which kind of writer may write a run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Law {
    /// Patches, from a tablet.
    Merge,
    /// An order or a join, from a plant.
    Ordered,
}

/// What an importer must know of a run's entries.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Summary {
    pub count: u32,
    pub law: Law,
    /// The plans that it cites, ascending. A rejected order cites its plans too.
    pub plans: Vec<PlanId>,
    /// Its attachments, each with its length in bytes.
    pub photos: Vec<(PhotoId, u64)>,
    /// The bases that its receipt names in other lanes. They are causes on whole-history nodes.
    pub named: Vec<(String, Basis)>,
    /// Its submission's key.
    pub key: Option<KeyId>,
    /// It has a void that names a recall.
    pub names_a_recall: bool,
    /// It is an accepted order that parts old values from new ones, so a tablet wants to know when it was given.
    pub is_turning: bool,
}

impl Summary {
    /// Of entries that cite nothing.
    pub(crate) fn plain(law: Law, count: u32) -> Summary {
        let (plans, photos, named, key, names_a_recall, is_turning) = Default::default();
        Summary { count, law, plans, photos, named, key, names_a_recall, is_turning }
    }
}

/// Bytes of a frame that are one or more whole measurements.
#[derive(Debug, Clone)]
pub(crate) struct Measurements {
    pub bytes: std::ops::Range<usize>,
    pub count: u32,
    /// They are well formed in this schema and in all later ones.
    pub schema: u64,
}

/// The stretches of a frame that a scan of one of its runs may step over.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Known<'a> {
    /// They ascend, and none ends after the run.
    pub stretches: &'a [Measurements],
    /// Where the run ends in the frame.
    pub end: usize,
}

impl Known<'_> {
    /// Steps over the stretches that `rest` of the run starts with, and says how many measurements they have.
    #[inline]
    fn pass(&mut self, schema: u64, rest: &mut &[u8]) -> u32 {
        let mut count = 0;
        while let Some(next) = self.stretches.first().filter(|next| next.bytes.start + rest.len() <= self.end) {
            if next.bytes.start + rest.len() == self.end && next.schema <= schema {
                (*rest, count) = (&rest[next.bytes.len()..], count + next.count);
            }
            self.stretches = &self.stretches[1..];
        }
        count
    }
}

/// Checks the bytes after a run's header: one or more patches, or a submission and its receipt, or a join.
pub fn scan(entries: &[u8]) -> Result<Summary, Malformed> {
    scan_in(NEWEST_SCHEMA, entries)
}

/// Whether the bytes after a run's header start with a submission.
pub(crate) fn is_order(entries: &[u8]) -> bool {
    let mut r = Reader::new(entries);
    r.array().and_then(|_| r.uint()) == Ok(super::SUBMISSION)
}

/// Of well-formed entries.
pub(crate) fn law_of(entries: &[u8]) -> Law {
    let mut r = Reader::new(entries);
    if r.array().and_then(|_| r.uint()).is_ok_and(super::is_patch) { Law::Merge } else { Law::Ordered }
}

/// As [`scan`], for a run whose header has `schema`.
pub(crate) fn scan_in(schema: u64, entries: &[u8]) -> Result<Summary, Malformed> {
    scan_knowing(schema, entries, Known::default())
}

/// The same result, without reading what is `known`.
pub(crate) fn scan_knowing(schema: u64, entries: &[u8], known: Known<'_>) -> Result<Summary, Malformed> {
    super::usual_order::summary(schema, entries).map_or_else(|| scan_any(schema, entries, known), Ok)
}

pub(super) fn scan_any(schema: u64, entries: &[u8], known: Known<'_>) -> Result<Summary, Malformed> {
    let mut summary = Summary::plain(Law::Ordered, 0);
    let mut r = Reader::new(entries);
    if super::is_patch(Record::open(&mut r.clone())?.required(Reader::uint)?) {
        Shapes::for_run(|shapes| scan_patches(schema, entries, known, shapes, &mut summary))?;
        return Ok(summary);
    }
    match Entry::decode(&mut r)? {
        Entry::Submission(submission) => scan_order(schema, &submission, &mut r, &mut summary)?,
        Entry::Join => summary.count = 1,
        _ => return Err(r.expected("a submission before a receipt")),
    }
    r.finish()?;
    Ok(summary)
}

fn scan_patches(
    schema: u64,
    entries: &[u8],
    mut known: Known<'_>,
    shapes: &mut Shapes,
    summary: &mut Summary,
) -> Result<(), Malformed> {
    let (mut rest, mut fields) = (entries, &[][..]);
    let mut count = known.pass(schema, &mut rest);
    while !rest.is_empty() {
        rest = match skim::measurement(rest) {
            Some(after) => {
                shapes.learn(&rest[..rest.len() - after.len()], after.len());
                after
            }
            None => scan_patch(schema, rest, &mut fields, summary)
                .map_err(|error| Malformed { offset: entries.len() - rest.len() + error.offset, ..error })?,
        };
        let passed = if known.stretches.is_empty() { shapes.pass(&mut rest) } else { known.pass(schema, &mut rest) };
        count = count.saturating_add(1).saturating_add(passed);
    }
    (summary.law, summary.count) = (Law::Merge, count);
    Ok(())
}

/// Returns the bytes after the patch. `fields` are the last that were found well formed.
#[inline(never)]
fn scan_patch<'a>(
    schema: u64,
    bytes: &'a [u8],
    fields: &mut &'a [u8],
    summary: &mut Summary,
) -> Result<&'a [u8], Malformed> {
    if schema >= 4
        && let Some(after) = skim::longer_measurement(bytes, fields)
    {
        return Ok(after);
    }
    let mut r = Reader::new(bytes);
    let Entry::Patch(patch) = Entry::decode(&mut r)? else { return Err(r.expected("a known kind of patch")) };
    if patch.schema() > schema {
        return Err(r.expected("only the fields of the run's schema"));
    }
    summary.photos.extend(patch.body.attachment().map(|attachment| (attachment.photo, attachment.length_bytes)));
    Ok(r.rest())
}

fn scan_order(
    schema: u64,
    submission: &Submission,
    r: &mut Reader<'_>,
    summary: &mut Summary,
) -> Result<(), Malformed> {
    let receipt = match Entry::decode(r)? {
        Entry::Receipt(receipt) if receipt.answers(submission) => receipt,
        _ => return Err(r.expected("a receipt that answers the submission")),
    };
    if receipt.schema() > schema || submission.steps.iter().any(|step| step.schema() > schema) {
        return Err(r.expected("only the steps, fields and reasons of the run's schema"));
    }
    for step in &submission.steps {
        if let Action::Revise { plan, .. } = step.action {
            summary.plans.push(plan);
        }
        summary.names_a_recall |= step.action.carried_recall().is_some();
    }
    let mut passed = submission.steps.iter().zip(&receipt.outcomes);
    summary.is_turning = receipt.rejection.is_none() && passed.any(|(step, outcome)| outcome.is_turning(&step.action));
    summary.plans.sort_unstable();
    summary.plans.dedup();
    summary.count = 2;
    summary.key = Some(key_id(&submission.key));
    summary.named = receipt.named.into_iter().map(|named| (named.part, named.basis)).collect();
    Ok(())
}
