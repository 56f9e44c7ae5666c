//! Decoding all of a pack's items, and checking them against its head's hashes.

use super::stencil::{Checkers, Expanded};
use super::{FrameSpan, Pack};
use crate::cbor::Reader;
use crate::entry::{Known, Measurements};
use crate::item::{leaves_and_ids, own_run};
use crate::merkle;
use crate::{EntryId, Hash, Invalid, Item, Refusal, Run};
use bytes::Bytes;
use std::borrow::Cow;

/// Frames are expanded together, so that there are so many items to hash side by side.
const TOGETHER_ITEMS: usize = 16;
/// A group ends sooner once it has so many bytes, which still fit in the processor's second cache.
const TOGETHER_BYTES_MAX: usize = 640 << 10;
/// A group goes on while its items are this short on average, up to the second number of bytes, for its trees' sake.
const SHORT_BYTES: [usize; 2] = [1 << 10, 96 << 10];

pub(super) const FALSE_HASH: Invalid = Invalid::Broken("the frame that starts here does not match its hash");

/// Hands over each item with its index, before its frame's hash is checked. Each is dropped before the next is decoded,
/// which keeps its memory in the allocator's fastest cache.
pub(super) fn visit<E: From<Refusal>>(
    pack: &Pack,
    visit: &mut impl FnMut(u32, Item) -> Result<(), E>,
) -> Result<(), E> {
    let (mut spans, mut checkers) = (pack.head.spans(), Checkers::default());
    while !spans.is_empty() {
        let before = spans.iter().scan(0, |sum, span| Some(std::mem::replace(sum, *sum + span.raw_len)));
        let has_room = |(raw_bytes, span): &(usize, &FrameSpan)| match (span.node.leaves.start
            - spans[0].node.leaves.start)
            as usize
        {
            ..TOGETHER_ITEMS => *raw_bytes < TOGETHER_BYTES_MAX,
            items => *raw_bytes < SHORT_BYTES[1].min(items * SHORT_BYTES[0]),
        };
        let count = before.zip(spans).take_while(has_room).count();
        let group = spans.split_off(..count).expect("counted");
        let frames: Vec<_> = group.iter().map(|span| expand(pack, span, &mut checkers)).collect();
        let (roots, hashed) = pack.bare_ids.is_none().then(|| hash_frames(pack, group, &frames)).unzip();
        let mut ids = hashed.as_ref().or(pack.bare_ids.as_ref()).expect("it is one or the other").iter();
        for (place, (span, raw)) in group.iter().zip(frames).enumerate() {
            // A broken hash comes before whatever `visit` makes of the broken bytes.
            let mut failure = None;
            decode(pack, span, raw, &mut ids, |index, item| {
                if failure.is_none() {
                    failure = visit(index, item).err();
                }
            })?;
            if roots.as_ref().is_some_and(|roots| roots.get(place) != Some(&span.node.hash)) {
                return Err(pack.head.refuse(Some(span.node.leaves.start), FALSE_HASH).into());
            }
            failure.map_or(Ok(()), Err)?;
        }
    }
    Ok(())
}

/// A frame's raw bytes, and what is [known](Expanded::measurements) of them.
type Raw = Result<(Bytes, Vec<Measurements>), Invalid>;

fn expand(pack: &Pack, span: &FrameSpan, checkers: &mut Checkers) -> Raw {
    let Expanded { raw, measurements } =
        pack.head.stencils().expand(&pack.bytes[span.bytes.clone()], span.raw_len, Some(checkers))?;
    Ok(match raw {
        Cow::Borrowed(stored) => (pack.bytes.slice_ref(stored), measurements),
        Cow::Owned(raw) => (raw.into(), measurements),
    })
}

/// The hash of each frame, and the last id of each of the sealer's own runs, as far as the frames are well formed. Decoding
/// stops no later.
fn hash_frames(pack: &Pack, spans: &[FrameSpan], frames: &[Raw]) -> (Vec<Hash>, Vec<EntryId>) {
    let mut items = Vec::with_capacity(spans.iter().map(|span| span.node.leaves.len()).sum());
    let mut counts = Vec::with_capacity(spans.len());
    for (span, (raw, _)) in spans.iter().zip(frames.iter().map_while(|raw| raw.as_ref().ok())) {
        let (mut r, before) = (Reader::new(raw), items.len());
        items.extend(span.node.leaves.clone().map_while(|_| r.skip_over().ok()));
        if items.len() - before < span.node.leaves.len() {
            break;
        }
        counts.push(span.node.leaves.len());
    }
    let (mut leaves, ids) = leaves_and_ids(pack.head.writer_of_runs(), &items);
    leaves.truncate(counts.iter().sum());
    (merkle::roots(leaves, counts), ids)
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
    let (mut r, mut later) = (Reader::new(&raw), &measurements[..]);
    for index in node.leaves.clone() {
        let item = match own_run(r.rest()).zip(sealer) {
            Some((run, writer)) => {
                r.skip().expect("it is an array of a number and these bytes");
                let (end, ended) = (r.offset(), later.iter().take_while(|it| it.bytes.end <= r.offset()).count());
                let known = Known { stretches: later.split_off(..ended).expect("counted"), end };
                Run::parse_knowing(writer, raw.slice_ref(run), ids.next().copied(), known).map(Item::Run)
            }
            None => Item::decode(&mut r, sealer),
        };
        visit(index, item.map_err(|reason| pack.head.refuse(Some(index), reason))?);
    }
    r.finish().map_err(|malformed| refuse_frame(malformed.into()))
}
