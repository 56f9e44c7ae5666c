//! An object is blocks, end to end. A block is what is fetched, checked and cached at once.

use crate::original::Pattern;
use crate::page::PlainPage;
use crate::shift::{self, ShiftHead};
use crate::table::Node;
use crate::volume::Packs;
use crate::{Archive, Error, Page, Result};
use sha2::{Digest, Sha256};
use twinlaw_history::cbor::{Reader, Writer};
use twinlaw_history::{FleetId, Frame, Hash, cbor_struct, compact, limits};

/// No block is larger before compression. It leaves room for the largest pack behind a block's worth of others.
pub(crate) const RAW_BYTES_MAX: usize = 2 * limits::PACK_BYTES;

/// Plain SHA-256, so that `sha256sum` gives an object's name.
pub(crate) fn hash(bytes: &[u8]) -> Hash {
    Hash(Sha256::digest(bytes).into())
}

/// Where a block is, and what shows that it is the right one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BlockRef {
    pub object: Hash,
    pub offset: u64,
    pub size_bytes: u32,
    pub hash: Hash,
}
cbor_struct!(BlockRef { object, offset, size_bytes, hash });

impl BlockRef {
    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.size_bytes)
    }
}

/// How many of these blocks it takes to reach a size.
pub(crate) fn count_within<'a>(blocks: impl Iterator<Item = &'a BlockRef>, size_bytes: u64) -> usize {
    let sums = blocks.scan(0, |sum, block| Some(std::mem::replace(sum, *sum + u64::from(block.size_bytes))));
    sums.take_while(|before| *before < size_bytes).count()
}

/// A block's first byte. A new encoding takes a new one, since what is archived is never written again.
pub(crate) mod kind {
    pub const LEAF: u8 = b'l';
    pub const INDEX: u8 = b'i';
    pub const PAGE: u8 = b'b';
    pub const PACKS: u8 = b'v';
    pub const PLAIN_PAGE: u8 = b'p';
    pub const SHIFT: u8 = b's';
    pub const HEAD: u8 = b'h';
    pub const MANIFEST: u8 = b'm';
    /// Every kind but that of a manifest.
    pub const OF_BLOCKS: [u8; 7] = [LEAF, INDEX, PAGE, PACKS, PLAIN_PAGE, SHIFT, HEAD];
}

/// A block of this kind, with the rest compressed.
pub(crate) fn squeezed(kind: u8, raw: &[u8]) -> Vec<u8> {
    let mut bytes = vec![kind];
    #[cfg(test)]
    if crate::original::tests::IS_OTHER_BUILD.get() {
        Writer::new(&mut bytes).uint(raw.len() as u64).bytes(raw);
        return bytes;
    }
    compact::squeeze(raw, &mut Writer::new(&mut bytes));
    bytes
}

/// What [`squeezed`] was given, from the bytes after the kind.
pub(crate) fn expanded(body: &[u8]) -> Result<Vec<u8>> {
    let mut r = Reader::new(body);
    let raw = compact::expand(&mut r, RAW_BYTES_MAX)?.into_owned();
    r.finish()?;
    Ok(raw)
}

pub(crate) enum Block {
    Node(Node),
    Page(Page),
    Packs(Packs),
    PlainPage(PlainPage),
    Head(Box<ShiftHead>),
    /// It has no kind, and only its pack's head can expand it.
    Frame(Box<Frame>),
}

impl Block {
    pub fn parse(bytes: &[u8], fleet: FleetId) -> Result<Block> {
        Ok(match bytes.split_first() {
            Some((&kind @ (kind::LEAF | kind::INDEX), body)) => Block::Node(Node::parse(kind == kind::LEAF, body)?),
            Some((&kind::PAGE, body)) => Block::Page(Page::parse(body, fleet)?),
            Some((&kind::PACKS, body)) => Block::Packs(Packs::parse(body)?),
            Some((&kind::PLAIN_PAGE, body)) => Block::PlainPage(PlainPage::parse(body)?),
            Some((&kind::SHIFT, body)) => Block::Packs(Packs(vec![shift::pack_in(body)?])),
            Some((&kind::HEAD, body)) => Block::Head(ShiftHead::parse(body, fleet)?.into()),
            _ => return Err(unexpected()),
        })
    }

    /// The bytes that this build would write for what a block holds.
    pub fn encoded_anew(bytes: &[u8], fleet: FleetId) -> Result<Vec<u8>> {
        match bytes.split_first().ok_or_else(unexpected)? {
            (&kind::PAGE, body) => Page::block(&Vec::from_iter(&*Page::parse(body, fleet)?.0), fleet),
            (&kind::PLAIN_PAGE, body) => PlainPage::parse(body)?.encoded_anew(),
            (&kind::SHIFT, _) => Ok(bytes.to_vec()),
            (&kind, body) => Ok(squeezed(kind, &expanded(body)?)),
        }
    }

    /// About how much memory it holds.
    pub fn size_bytes(&self) -> usize {
        let own_bytes = match self {
            Block::Node(node) => node.size_bytes(),
            Block::Page(page) => page.size_bytes(),
            Block::Packs(packs) => packs.size_bytes(),
            Block::PlainPage(page) => page.size_bytes(),
            Block::Head(shift) => size_of::<ShiftHead>() + shift.head.size_bytes(),
            Block::Frame(frame) => frame.size_bytes(),
        };
        2 * size_of::<Block>() + own_bytes
    }

    pub fn node(&self) -> Result<&Node> {
        if let Block::Node(node) = self { Ok(node) } else { Err(unexpected()) }
    }

    pub fn page(&self) -> Result<Page> {
        if let Block::Page(page) = self { Ok(page.clone()) } else { Err(unexpected()) }
    }

    pub fn plain_page(&self) -> Result<&PlainPage> {
        if let Block::PlainPage(page) = self { Ok(page) } else { Err(unexpected()) }
    }

    pub fn shift_head(&self) -> Result<&ShiftHead> {
        if let Block::Head(head) = self { Ok(head) } else { Err(unexpected()) }
    }

    pub fn frame(&self) -> Result<&Frame> {
        if let Block::Frame(frame) = self { Ok(frame) } else { Err(unexpected()) }
    }

    pub fn packs(&self) -> Result<&Packs> {
        if let Block::Packs(packs) = self { Ok(packs) } else { Err(unexpected()) }
    }
}

fn unexpected() -> Error {
    Error::Format("a block is of an unexpected kind".to_owned())
}

/// Fills one object after another. A block can be named only once its object is whole, so each waits with a label.
pub(crate) struct ObjectWriter<Label> {
    bytes: Vec<u8>,
    blocks: Vec<(Label, u32, Hash)>,
    pattern: Pattern,
}

impl<Label> ObjectWriter<Label> {
    pub fn new(pattern: Pattern) -> Self {
        ObjectWriter { bytes: Vec::new(), blocks: Vec::new(), pattern }
    }

    pub fn push(&mut self, label: Label, block: Vec<u8>) -> Result<()> {
        let block = self.pattern.follow(block)?;
        self.bytes.extend_from_slice(&block);
        self.blocks.push((label, block.len() as u32, hash(&block)));
        Ok(())
    }

    /// Writes the object if it has this many bytes, and then returns its blocks. An empty one is never written.
    pub fn close(&mut self, size_bytes_min: u32, archive: &Archive) -> Result<Vec<(Label, BlockRef)>> {
        if self.bytes.len() < size_bytes_min.max(1) as usize {
            return Ok(Vec::new());
        }
        let (object, mut offset) = (archive.put(std::mem::take(&mut self.bytes).into())?, 0);
        let placed = self.blocks.drain(..).map(|(label, size_bytes, hash)| {
            let block = BlockRef { object, offset, size_bytes, hash };
            offset = block.end();
            (label, block)
        });
        Ok(placed.collect())
    }
}
