//! Ids in a run's `seen` that name no effect, and say what its writer knew of the dates of its measurements.

use twinlaw_history::{EffectId, SealNumber, WriterId};

/// Their dates are unknown or false. They follow no recall's end, not even one that goes by dates alone and that their
/// writer had not heard of.
pub(crate) const UNDATED: EffectId = EffectId([0xff; 32]);

/// The run has the [`complement`] of each id that they may or may not follow.
pub(crate) const UNSURE: EffectId = EffectId([0xfd; 32]);

/// Their dates do not vouch for what the run saw. They brought none, and may have been given their gauge's cut-off, which another
/// copy can get at another time. Or they are flags that may be from before the end of a release.
pub(crate) const STAMPED: EffectId = EffectId([0xfc; 32]);

/// Their tablet dated them by a clock that the orders which it held show to be slow. So they are not known to be older than anything.
pub(crate) const BEHIND: EffectId = EffectId([0xfb; 32]);

/// In a plant's run: the lane was only in an archive that did not answer, so the order was judged on none of it.
pub(crate) const BLIND: EffectId = EffectId([0xf7; 32]);

const SPAN_START: [u8; 24] = [0xfa; 24];

/// They may have been taken up to this long after their dates, as one with only a day may.
pub(crate) fn span_mark(span_ms: u64) -> EffectId {
    EffectId([&SPAN_START[..], &span_ms.to_be_bytes()].concat().try_into().expect("these are 32 bytes"))
}

pub(crate) fn span_ms(mark: &EffectId) -> Option<u64> {
    Some(u64::from_be_bytes(mark.0.strip_prefix(&SPAN_START)?.try_into().ok()?))
}

/// That of the greatest [`span_mark`] among these ascending ids, or 0.
pub(crate) fn longest_span_ms(seen: &[EffectId]) -> u64 {
    seen[..seen.partition_point(|id| id.0[..SPAN_START.len()] <= SPAN_START[..])].last().and_then(span_ms).unwrap_or(0)
}

pub(crate) fn complement(id: &EffectId) -> EffectId {
    EffectId(id.0.map(|byte| !byte))
}

const CHAIN_START: [u8; 8] = [0xe0; 8];
/// So much of a chain mark is the same for each of one writer.
const CHAIN_BYTES: usize = 24;

/// In a plant's run: how much of a plant's chain its writer held, which is all through `tip`.
pub(crate) fn chain_mark(plant: WriterId, tip: Option<SealNumber>) -> EffectId {
    let (writer, length) = (&plant.0[..CHAIN_BYTES - CHAIN_START.len()], tip.map_or(0, |number| number.0 + 1));
    EffectId([&CHAIN_START[..], writer, &length.to_be_bytes()].concat().try_into().expect("these are 32 bytes"))
}

pub(crate) fn chain_marks(seen: &[EffectId]) -> Vec<EffectId> {
    seen.iter().copied().filter(|id| id.0.starts_with(&CHAIN_START)).collect()
}

/// Whether a plant with these marks held more of a chain than `mark` says.
pub(crate) fn held_more(marks: &[EffectId], mark: &EffectId) -> bool {
    marks.iter().any(|it| it.0[..CHAIN_BYTES] == mark.0[..CHAIN_BYTES] && it > mark)
}
