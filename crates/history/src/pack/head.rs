use super::slice::{self, SLICE_MARK, Whole};
use super::stencil::Stencils;
use super::{Frame, bare};
use crate::cbor::{Codec, Reader, Writer};
use crate::item::{FOREIGN, RUN, WITNESS};
use crate::merkle::{self, Node, Tree};
use crate::{EntryId, FORMAT_VERSION, FleetId, Hash, Invalid, Item, Proof, Refusal, Seal, WriterId, limits};
use std::borrow::Cow;
use std::ops::Range;

/// The encodings, which say how frames are laid out and compressed. No id covers them, so later versions may add others.
const PLAIN: u64 = 1;
const STENCILLED: u64 = 2;
const CUT_SHORT: Invalid = Invalid::Broken("the pack ends inside its head");

/// Where a frame is in its pack, and what it holds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FrameSpan {
    /// Its items' indexes, and the hash over them.
    pub node: Node,
    /// Its stored bytes, counted from the start of the pack.
    pub bytes: Range<usize>,
    pub raw_len: usize,
}

/// The start of a pack: its seal and its table of frames.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PackHead {
    fleet: FleetId,
    seal: Option<Seal>,
    spans: Vec<FrameSpan>,
    stencils: Stencils,
    /// Over the frames of a sealed pack.
    tree: Option<Tree>,
    pack_len: usize,
    /// Set if the pack is a slice.
    pub(super) whole: Option<Box<Whole>>,
}

impl PackHead {
    /// How many bytes [`PackHead::parse`] needs, given the first 5 of a pack or 6 of a slice. Of a bare pack, it needs all.
    pub fn len_from(start: &[u8], pack_len: usize) -> Result<usize, Invalid> {
        if start.first() == Some(&bare::BARE_MARK) {
            return bare::check_len(pack_len);
        }
        let mut r = Reader::new(start.strip_prefix(&[SLICE_MARK]).unwrap_or(start));
        let len = usize::try_from(r.uint()?).unwrap_or(usize::MAX);
        Invalid::unless_within("a pack's head", len, limits::PACK_BYTES)?;
        Ok(start.len() - r.rest().len() + len)
    }

    /// Reads the head from the first [`PackHead::len_from`] bytes of a pack, or more of it.
    pub fn parse(start: &[u8], fleet: FleetId) -> Result<PackHead, Invalid> {
        Ok(Self::parse_with_ids(start, fleet)?.0)
    }

    /// A bare pack's head is made by hashing its items, so this also gives the last id of each of its own runs.
    pub(super) fn parse_with_ids(start: &[u8], fleet: FleetId) -> Result<(PackHead, Option<Vec<EntryId>>), Invalid> {
        let head_len = Self::len_from(start, start.len())?;
        let ((mut seal, spans, stencils), ids) = match start[0] {
            bare::BARE_MARK => bare::parse(start, fleet)
                .map(|(seal, span, ids)| ((Some(seal), vec![span], Stencils::default()), Some(ids)))?,
            SLICE_MARK => {
                let (whole, spans) = slice::parse(start.get(..head_len).ok_or(CUT_SHORT)?, fleet)?;
                let (pack_len, whole) = (spans[spans.len() - 1].bytes.end, Some(whole.into()));
                let (seal, tree, stencils) = Default::default();
                return Ok((PackHead { fleet, seal, tree, pack_len, spans, stencils, whole }, None));
            }
            _ => (decode_head(start.get(..head_len).ok_or(CUT_SHORT)?, fleet)?, None),
        };
        let tree = seal.is_some().then(|| Tree::new(nodes(&spans)));
        if let Some((seal, tree)) = seal.as_mut().zip(tree.as_ref()) {
            seal.count = spans.last().map_or(0, |last| last.node.leaves.end);
            seal.root = tree.root();
        }
        let pack_len = spans.last().map_or(head_len, |last| last.bytes.end);
        Ok((PackHead { fleet, seal, tree, pack_len, spans, stencils, whole: None }, ids))
    }

    /// Who sealed a whole pack, if anyone did, and whether more follows it. Nothing is hashed.
    pub fn sealer(pack: &[u8], fleet: FleetId) -> Result<Option<(WriterId, bool)>, Invalid> {
        let head = pack.get(..Self::len_from(pack, pack.len())?).ok_or(CUT_SHORT)?;
        let seal = match pack[0] {
            bare::BARE_MARK => Some(bare::split(pack, fleet)?.0),
            SLICE_MARK => None,
            _ => decode_head(head, fleet)?.0,
        };
        Ok(seal.map(|seal| (seal.writer, seal.more)))
    }

    /// The head's bytes, for frames of these spans and their stored stencils.
    pub(super) fn encode(seal: Option<&Seal>, spans: &[FrameSpan], stencils: &[Vec<u8>]) -> Vec<u8> {
        let mut head = Vec::new();
        let mut w = Writer::new(&mut head);
        _ = if stencils.is_empty() { w.array(3).uint(PLAIN) } else { w.array(4).uint(STENCILLED) };
        match seal {
            // The fleet is the reader's own, and the count and root follow from the table of frames.
            Some(Seal { writer, number, previous, more, signature, .. }) => {
                w.array(6).uint(FORMAT_VERSION).put(writer).put(number).put(previous).put(more).put(signature)
            }
            None => w.null(),
        };
        w.array(spans.len());
        for FrameSpan { node, bytes, raw_len } in spans {
            w.array(4).uint(node.leaves.len() as u64).uint(*raw_len as u64).uint(bytes.len() as u64).put(&node.hash);
        }
        if !stencils.is_empty() {
            stencils.iter().fold(w.array(stencils.len()), |w, stencil| w.encoded(stencil));
        }
        [(head.len() as u64).to_cbor(), head].concat()
    }

    pub fn fleet(&self) -> FleetId {
        self.fleet
    }

    pub fn seal(&self) -> Option<&Seal> {
        self.seal.as_ref()
    }

    /// Its own, or for a slice that of the whole pack.
    fn original(&self) -> &PackHead {
        self.whole.as_ref().map_or(self, |whole| &whole.head)
    }

    /// The seal of the pack that a slice was cut from.
    pub fn seal_of_slice(&self) -> Option<&Seal> {
        self.whole.as_ref()?.head.seal()
    }

    /// Who wrote the runs whose items name no writer.
    pub(super) fn writer_of_runs(&self) -> Option<WriterId> {
        self.original().seal.as_ref().map(|seal| seal.writer)
    }

    pub fn spans(&self) -> &[FrameSpan] {
        &self.spans
    }

    pub fn pack_len(&self) -> usize {
        self.pack_len
    }

    /// The index of the frame that holds an item.
    pub fn frame_of(&self, item: u32) -> Option<usize> {
        let index = self.spans.partition_point(|span| span.node.leaves.end <= item);
        (index < self.spans.len()).then_some(index)
    }

    /// About how much memory its tables hold.
    pub fn size_bytes(&self) -> usize {
        let whole = self.whole.as_ref().map_or(0, |whole| size_of::<Whole>() + whole.head.size_bytes());
        self.spans.len() * (size_of::<FrameSpan>() + merkle::TREE_NODE_BYTES) + self.stencils.size_bytes() + whole
    }

    /// The raw bytes of one of its frames.
    pub fn expand<'a>(&self, span: &FrameSpan, stored: &'a [u8]) -> Result<Cow<'a, [u8]>, Invalid> {
        Ok(self.stencils().expand(stored, span.raw_len, None)?.raw)
    }

    pub(super) fn stencils(&self) -> &Stencils {
        &self.original().stencils
    }

    /// Decompresses frame `index` from its stored bytes.
    pub fn frame(&self, index: usize, stored: &[u8]) -> Result<Frame, Refusal> {
        if self.is_as_sent(stored) {
            return Frame::as_sent(self, stored);
        }
        let span @ FrameSpan { node, .. } = &self.spans[index];
        let above = self.whole.as_ref().and_then(|whole| whole.head.proof_of_frame(whole.first_frame + index));
        self.expand(span, stored)
            .and_then(|raw| Frame::new(index, node, self.writer_of_runs(), raw.into_owned(), above))
            .map_err(|reason| self.refuse(Some(node.leaves.start), reason))
    }

    /// The path from a frame to the seal, with the index of the frame's first item.
    fn proof_of_frame(&self, frame: usize) -> Option<Box<Proof>> {
        let mut path = Vec::new();
        self.tree.as_ref()?.path(frame, &mut path);
        Some(Proof { seal: self.seal.clone()?, index: self.spans[frame].node.leaves.start, path }.into())
    }

    /// The proof for item `index`, which is in `frame`: made from the seal for the sealer's own run or witness, and
    /// for a foreign run the one that it came with, if any.
    pub fn proof(&self, frame: &Frame, index: u32) -> Option<Proof> {
        if let Some(item) = frame.decoded(index) {
            return if let Item::Foreign { proof, .. } = item { proof.as_deref().cloned() } else { None };
        }
        if let Some(proof) = frame.proof_in_slice(index) {
            return Some(proof);
        }
        match frame.encoded(index) {
            [_, FOREIGN, ..] => match frame.item(index).ok()? {
                Item::Foreign { proof, .. } => proof.map(|proof| *proof),
                _ => None,
            },
            [_, RUN | WITNESS, ..] => {
                let mut path = Vec::new();
                frame.tree()?.path((index - frame.first_item) as usize, &mut path);
                self.tree.as_ref()?.path(frame.index, &mut path);
                Some(Proof { seal: self.seal.clone()?, index, path })
            }
            _ => None,
        }
    }

    /// Blames this pack, or one of its items.
    pub fn refuse(&self, item: Option<u32>, reason: Invalid) -> Refusal {
        Refusal { pack: self.seal.as_ref().map(|seal| (seal.writer, seal.number)), item, reason }
    }
}

pub(super) fn nodes(spans: &[FrameSpan]) -> Vec<Node> {
    spans.iter().map(|span| span.node.clone()).collect()
}

fn decode_head(head: &[u8], fleet: FleetId) -> Result<(Option<Seal>, Vec<FrameSpan>, Stencils), Invalid> {
    let mut r = Reader::new(head);
    r.uint()?;
    let fields = r.array()?;
    let has_stencils = match (r.uint()?, fields) {
        (PLAIN, 3) => false,
        (STENCILLED, 4) => true,
        (PLAIN | STENCILLED, _) => return Err(r.expected("a head with the fields of its encoding").into()),
        (encoding, _) => return Err(Invalid::UnknownEncoding(encoding)),
    };
    let seal = if r.null() { None } else { Some(decode_short_seal(&mut r, fleet)?) };
    let spans = decode_spans(&mut r, head.len())?;
    let raw_len = spans.iter().map(|span| span.raw_len).sum();
    let stencils = if has_stencils { Stencils::decode(&mut r, raw_len)? } else { Stencils::default() };
    r.finish()?;
    Ok((seal, spans, stencils))
}

/// A seal that still lacks its count and root.
fn decode_short_seal(r: &mut Reader<'_>, fleet: FleetId) -> Result<Seal, Invalid> {
    let fields = r.array()?;
    Invalid::unless_version_1("format version", r.uint()?)?;
    if fields != 6 {
        return Err(r.expected("a seal of 6 fields").into());
    }
    Ok(Seal {
        fleet,
        writer: Codec::decode(r)?,
        number: Codec::decode(r)?,
        previous: Codec::decode(r)?,
        more: Codec::decode(r)?,
        count: 0,
        root: Hash::default(),
        signature: Codec::decode(r)?,
    })
}

fn decode_spans(r: &mut Reader<'_>, head_len: usize) -> Result<Vec<FrameSpan>, Invalid> {
    let mut spans = Vec::new();
    let (mut items, mut offset, mut raw_total) = (0_u32, head_len, 0_usize);
    for _ in 0..r.array()? {
        r.array_of(4)?;
        let (count, raw_len, stored_len) = (u32::decode(r)?, u32::decode(r)? as usize, u32::decode(r)? as usize);
        let leaves = items..items.saturating_add(count);
        let bytes = offset..offset.saturating_add(stored_len);
        (items, offset, raw_total) = (leaves.end, bytes.end, raw_total.saturating_add(raw_len));
        Invalid::unless_within("the number of items in a frame", count as usize, limits::FRAME_ITEMS)?;
        Invalid::unless_within("the number of items in a pack", items as usize, limits::PACK_ITEMS)?;
        Invalid::unless_within("a pack's size before compression", raw_total, limits::PACK_RAW_BYTES)?;
        Invalid::unless_within("a pack's size", offset, limits::PACK_BYTES)?;
        if count == 0 || stored_len > raw_len {
            return Err(r.expected("a frame with items, no larger stored than raw").into());
        }
        spans.push(FrameSpan { node: Node { leaves, hash: Codec::decode(r)? }, bytes, raw_len });
    }
    if spans.iter().all(|span| merkle::is_node(&span.node.leaves, items)) {
        Ok(spans)
    } else {
        Err(Invalid::Broken("a frame is not a node of the Merkle tree"))
    }
}
