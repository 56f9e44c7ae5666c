use super::head::nodes;
use super::{FrameSpan, Pack, PackHead, bare, compression, stencil};
use crate::cbor::{Reader, Writer};
use crate::entry::Law;
use crate::merkle::{self, Node};
use crate::{FleetId, Identity, Invalid, Item, Refusal, Role, Seal, SealNumber, Tip, limits};

/// A frame takes the most items that fit in this many bytes and form one node of the Merkle tree.
const FRAME_TARGET_BYTES: usize = 32 << 10;
/// A proof hashes all the items of its frame and then all the frames of its pack, so there should be about as many of
/// each. Fewer items than this would compress badly.
const FRAME_ITEMS_LEAST: usize = 32;
/// A tick with up to this many bytes of items is bare even if a frame would be shorter. Nobody has to compress or
/// decompress it, and a log's dictionary saves more than zstd can on so little.
const BARE_TICK_BYTES: usize = 2 << 10;
/// A suffix goes on in another pack once one holds this many bytes before compression.
const PACK_TARGET_BYTES: usize = 8 << 20;

/// Collects the items of one pack.
#[derive(Debug, Default)]
pub struct PackBuilder {
    raw: Vec<u8>,
    ends: Vec<usize>,
    leaves: Vec<Node>,
    encoder: stencil::Encoder,
}

struct Frames {
    spans: Vec<FrameSpan>,
    stencils: Vec<Vec<u8>>,
    stored: Vec<u8>,
}

impl PackBuilder {
    /// Starts the pack that follows `previous` in the chain of `identity`.
    pub fn after(identity: &Identity, previous: Option<Tip>) -> Self {
        let mut builder = PackBuilder::default();
        if previous.is_none() {
            builder.push(&Item::Enrolment(identity.enrolment().clone()));
        }
        builder
    }

    /// Makes room for items of about this many bytes in all.
    pub fn reserve(&mut self, size_bytes: usize) {
        self.raw.reserve(size_bytes);
    }

    pub fn push(&mut self, item: &Item) {
        let (start, index) = (self.raw.len(), self.leaves.len() as u32);
        item.encode(&mut Writer::new(&mut self.raw));
        self.ends.push(self.raw.len());
        if let Some(run) = item.run().filter(|run| run.law() == Law::Merge) {
            // The run follows the item's kind, and a foreign run's writer.
            let mut r = Reader::new(&self.raw[start + 1..]);
            (0..if let Item::Run(_) = item { 2 } else { 3 }).try_for_each(|_| r.skip()).expect("it was just written");
            let end = start + 1 + r.offset();
            self.encoder.add_patches(end - run.entry_bytes().len()..end, run.count() as usize);
        }
        self.leaves.push(Node { leaves: index..index + 1, hash: item.leaf(&self.raw[start..]) });
    }

    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty()
    }

    /// Whether further items belong in another pack.
    pub fn is_full(&self) -> bool {
        self.raw.len() >= PACK_TARGET_BYTES || self.leaves.len() >= limits::PACK_ITEMS
    }

    /// Seals the pack after `previous`. `more` marks that its suffix goes on.
    pub fn seal(self, identity: &Identity, previous: Option<Tip>, more: bool) -> Result<Pack, Refusal> {
        let seal = |root| {
            let mut seal = Seal {
                fleet: identity.fleet(),
                writer: identity.id(),
                number: SealNumber(previous.map_or(0, |tip| tip.number.0) + 1),
                previous: previous.map(|tip| tip.id),
                more,
                count: self.leaves.len() as u32,
                root,
                signature: [0; 64],
            };
            seal.signature = identity.sign(&seal.id().0);
            seal
        };
        let is_small_tick = identity.enrolment().role() == Role::Plant && self.raw.len() <= BARE_TICK_BYTES;
        if is_small_tick && previous.is_some() && !more && !self.is_empty() {
            let bare = bare::encode(&seal(merkle::root(&self.leaves)), &self.raw).expect("it can be bare");
            return Pack::parse(bare.into(), identity.fleet());
        }
        let items_max = self.leaves.len().isqrt().next_power_of_two().max(FRAME_ITEMS_LEAST);
        let Frames { spans, stencils, stored } = self.frames(items_max, FRAME_TARGET_BYTES, compression::LEVEL)?;
        let seal = seal(merkle::root(&nodes(&spans)));
        let framed = [PackHead::encode(Some(&seal), &spans, &stencils), stored].concat();
        let bare = bare::encode(&seal, &self.raw).filter(|bare| bare.len() < framed.len());
        Pack::parse(bare.unwrap_or(framed).into(), identity.fleet())
    }

    pub fn unsealed(self, fleet: FleetId) -> Result<Pack, Refusal> {
        self.unsealed_in_frames(fleet, FRAME_TARGET_BYTES)
    }

    /// Larger frames compress better, and cost more to take one item from. No proof is made from these.
    pub fn unsealed_in_frames(self, fleet: FleetId, frame_bytes: usize) -> Result<Pack, Refusal> {
        let Frames { spans, stencils, stored } =
            self.frames(limits::FRAME_ITEMS, frame_bytes, compression::QUICK_LEVEL)?;
        Pack::parse([PackHead::encode(None, &spans, &stencils), stored].concat().into(), fleet)
    }

    fn frames(&self, items_max: usize, frame_bytes: usize, level: i32) -> Result<Frames, Invalid> {
        Invalid::unless_within("a pack's size before compression", self.raw.len(), limits::PACK_RAW_BYTES)?;
        let (mut nodes, mut ranges) = (Vec::new(), Vec::new());
        let (mut start, mut offset, total) = (0, 0, self.leaves.len());
        while start < total {
            let end_of = |count: usize| (start + count).min(total);
            let mut count = 1;
            while end_of(count) < total
                && count < items_max
                && start.is_multiple_of(count * 2)
                && self.ends[end_of(count * 2) - 1] - offset <= frame_bytes
            {
                count *= 2;
            }
            let end = end_of(count);
            nodes.push(Node { leaves: start as u32..end as u32, hash: merkle::root(&self.leaves[start..end]) });
            ranges.push(offset..self.ends[end - 1]);
            (start, offset) = (end, self.ends[end - 1]);
        }
        let encoded = self.encoder.encode(&self.raw, &ranges, level);
        let (mut spans, mut stored, mut stencilled) = (Vec::new(), Vec::new(), encoded.frames.into_iter());
        for (node, range) in nodes.into_iter().zip(ranges) {
            let (start, raw) = (stored.len(), &self.raw[range]);
            stored.extend(&*stencilled.next().flatten().map_or_else(|| compression::compress(raw, level), Into::into));
            spans.push(FrameSpan { node, bytes: start..stored.len(), raw_len: raw.len() });
        }
        Ok(Frames { spans, stencils: encoded.stencils, stored })
    }
}

/// Seals `items` after `previous` in as many packs as they fill. Each but the last says that more follows, and the
/// last does if `more` is set.
pub fn seal_suffix(
    identity: &Identity,
    mut previous: Option<Tip>,
    items: impl IntoIterator<Item = Item>,
    more: bool,
) -> Result<Vec<Pack>, Refusal> {
    let mut packs = Vec::new();
    let mut builder = PackBuilder::after(identity, previous);
    let items = Vec::from_iter(items);
    // Growing would copy a shift several times, each time to pages that have not been touched.
    let size_bytes = items.iter().filter_map(Item::run).map(|run| run.bytes().len() + 8).sum::<usize>();
    let room_bytes = size_bytes.min(PACK_TARGET_BYTES + PACK_TARGET_BYTES / 8);
    builder.reserve(room_bytes);
    for item in items {
        if builder.is_full() {
            let pack = std::mem::take(&mut builder).seal(identity, previous, true)?;
            previous = pack.seal().map(Seal::tip);
            packs.push(pack);
            builder.reserve(room_bytes);
        }
        builder.push(&item);
    }
    packs.push(builder.seal(identity, previous, more)?);
    Ok(packs)
}

/// Puts `items` in as many unsealed packs as they fill, and hands each to `emit` as soon as it is full.
pub fn unsealed_suffix<E: From<Refusal>>(
    fleet: FleetId,
    items: impl IntoIterator<Item = Result<Item, E>>,
    mut emit: impl FnMut(Pack) -> Result<(), E>,
) -> Result<(), E> {
    let mut builder = PackBuilder::default();
    for item in items {
        builder.push(&item?);
        if builder.is_full() {
            emit(std::mem::take(&mut builder).unsealed(fleet)?)?;
        }
    }
    if builder.is_empty() { Ok(()) } else { emit(builder.unsealed(fleet)?) }
}
