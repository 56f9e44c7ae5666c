//! Decoding all of a pack's items, and checking them against its head's hashes.

use super::stencil::Expanded;
use super::{FrameSpan, Pack};
use crate::cbor::Reader;
use crate::item::own_run;
use crate::merkle::{self, Node};
use crate::run::{Measurements, last_ids};
use crate::{EntryId, Invalid, Item, Refusal, Run};
use bytes::Bytes;
use std::borrow::Cow;

/// Frames are expanded together until they have this many items, so that there are enough runs to hash side by side, or this
/// many bytes, which still fit in the processor's second cache.
const TOGETHER_ITEMS: u32 = 16;
const TOGETHER_BYTES: usize = 640 << 10;

pub(super) const FALSE_HASH: Invalid = Invalid::Broken("the frame that starts here does not match its hash");

/// Hands over each item with its index, before its frame's hash is checked. Each is dropped before the next is decoded,
/// which keeps its memory in the allocator's fastest cache.
pub(super) fn visit<E: From<Refusal>>(
    pack: &Pack,
    visit: &mut impl FnMut(u32, Item) -> Result<(), E>,
) -> Result<(), E> {
    let mut spans = pack.head.spans();
    while !spans.is_empty() {
        let before = spans.iter().scan(0, |sum, span| Some(std::mem::replace(sum, *sum + span.raw_len)));
        let end = spans[0].node.leaves.start + TOGETHER_ITEMS;
        let has_room =
            |(raw_bytes, span): &(usize, &FrameSpan)| *raw_bytes < TOGETHER_BYTES && span.node.leaves.start < end;
        let count = before.zip(spans).take_while(has_room).count();
        let group = spans.split_off(..count).expect("counted");
        let frames: Vec<_> = group.iter().map(|span| expand(pack, span)).collect();
        let hashed = pack.bare_ids.is_none().then(|| own_ids(pack, group, &frames));
        let mut ids = hashed.as_ref().or(pack.bare_ids.as_ref()).expect("it is one or the other").iter();
        for (span, raw) in group.iter().zip(frames) {
            // A broken hash comes before whatever `visit` makes of the broken bytes.
            let mut failure = None;
            decode(pack, span, raw, &mut ids, |index, item| {
                if failure.is_none() {
                    failure = visit(index, item).err();
                }
            })?;
            failure.map_or(Ok(()), Err)?;
        }
    }
    Ok(())
}

/// A frame's raw bytes, and what is [known](Expanded::measurements) of them.
type Raw = Result<(Bytes, Vec<(usize, Measurements)>), Invalid>;

fn expand(pack: &Pack, span: &FrameSpan) -> Raw {
    let Expanded { raw, measurements } = pack.head.stencils().expand(&pack.bytes[span.bytes.clone()], span.raw_len)?;
    Ok(match raw {
        Cow::Borrowed(stored) => (pack.bytes.slice_ref(stored), measurements),
        Cow::Owned(raw) => (raw.into(), measurements),
    })
}

/// The last id of each of the sealer's own runs, as far as the frames are well formed. Decoding stops no later.
fn own_ids(pack: &Pack, spans: &[FrameSpan], frames: &[Raw]) -> Vec<EntryId> {
    let Some(writer) = pack.head.writer_of_runs() else { return Vec::new() };
    let items = spans.iter().zip(frames.iter().map_while(|raw| raw.as_ref().ok())).flat_map(|(span, (raw, _))| {
        let mut r = Reader::new(raw);
        span.node.leaves.clone().map(move |_| r.skip_over())
    });
    last_ids(writer, &Vec::from_iter(items.map_while(Result::ok).filter_map(own_run))).collect()
}

fn decode<'a>(
    pack: &Pack,
    FrameSpan { node, .. }: &FrameSpan,
    raw: Raw,
    ids: &mut impl Iterator<Item = &'a EntryId>,
    mut visit: impl FnMut(u32, Item),
) -> Result<(), Refusal> {
    let refuse_frame = |reason| pack.head.refuse(Some(node.leaves.start), reason);
    let ((raw, measurements), sealer) = (raw.map_err(refuse_frame)?, pack.head.writer_of_runs());
    let (mut r, is_hashed) = (Reader::new(&raw), pack.bare_ids.is_some());
    let mut leaves = Vec::with_capacity(if is_hashed { 0 } else { node.leaves.len() });
    for index in node.leaves.clone() {
        let start = r.offset();
        let item = match own_run(r.rest()).zip(sealer) {
            Some((run, writer)) => {
                r.skip().expect("it is an array of a number and these bytes");
                let last =
                    measurements.binary_search_by_key(&r.offset(), |(end, _)| *end).ok().map(|at| measurements[at].1);
                Run::parse_ending_in(writer, raw.slice_ref(run), ids.next().copied(), last).map(Item::Run)
            }
            None => Item::decode(&mut r, sealer),
        };
        let item = item.map_err(|reason| pack.head.refuse(Some(index), reason))?;
        if !is_hashed {
            leaves.push(Node { leaves: index..index + 1, hash: item.leaf(&raw[start..r.offset()]) });
        }
        visit(index, item);
    }
    r.finish().map_err(|malformed| refuse_frame(malformed.into()))?;
    if !is_hashed && merkle::root(&leaves) != node.hash {
        return Err(refuse_frame(FALSE_HASH));
    }
    Ok(())
}
