//! From format 3 on, a pack with many patches is in the archive only once: whole, in the volume. A lane's row names the pack's
//! head and one of its frames, each as a block within the pack's own.

use crate::block::{BlockRef, hash, kind};
use crate::{BookRun, Error, ItemAt, Proofs, Result};
use bytes::Bytes;
use twinlaw_history::{FleetId, Frame, Hash, Item, Pack, PackHead, Tip, WriterId};

/// The pack's block begins with both, and its head's block with the second.
const KINDS: [u8; 2] = [kind::SHIFT, kind::HEAD];

fn misplaced() -> Error {
    Error::Format("a lane's row names no run of a shift".to_owned())
}

/// The hashes and sizes of a pack's head and of each frame, in their order.
pub(crate) struct Pieces(Vec<(Hash, u32)>);

impl Pieces {
    /// With the pack's block.
    pub fn of(pack: &Pack) -> (Pieces, Vec<u8>) {
        let (block, spans) = ([&KINDS[..], pack.bytes()].concat(), pack.head().spans());
        let head = &block[1..KINDS.len() + spans[0].bytes.start];
        let pieces = [head].into_iter().chain(spans.iter().map(|span| &pack.bytes()[span.bytes.clone()]));
        (Pieces(pieces.map(|piece| (hash(piece), piece.len() as u32)).collect()), block)
    }

    /// The head and then each frame, given where the pack's block is.
    pub fn within(&self, whole: BlockRef) -> Vec<BlockRef> {
        let place = |offset: &mut u64, &(hash, size_bytes): &(Hash, u32)| {
            let block = BlockRef { object: whole.object, offset: *offset, size_bytes, hash };
            *offset = block.end();
            Some(block)
        };
        self.0.iter().scan(whole.offset + 1, place).collect()
    }
}

/// The pack in a block of the kind [`kind::SHIFT`].
pub(crate) fn pack_in(body: &[u8]) -> Result<Bytes> {
    body.strip_prefix(&KINDS[1..]).map(Bytes::copy_from_slice).ok_or_else(misplaced)
}

pub(crate) struct ShiftHead {
    pub head: PackHead,
    pub holder: (WriterId, Tip),
}

impl ShiftHead {
    pub fn parse(body: &[u8], fleet: FleetId) -> Result<ShiftHead> {
        let head = PackHead::parse(body, fleet)?;
        let holder = head.seal().map(|seal| (seal.writer, seal.tip())).ok_or_else(misplaced)?;
        Ok(ShiftHead { head, holder })
    }

    /// Expands the frame that has this item.
    pub fn frame(&self, item: u32, stored: &[u8]) -> Result<Frame> {
        Ok(self.head.frame(self.head.frame_of(item).ok_or_else(misplaced)?, stored)?)
    }

    pub fn run(&self, frame: &Frame, at: ItemAt, proofs: Proofs) -> Result<BookRun> {
        let Some(Item::Run(run)) = frame.has(at.item).then(|| frame.item(at.item)).transpose()? else {
            return Err(misplaced());
        };
        let proof = (proofs == Proofs::With).then(|| self.head.proof(frame, at.item)).flatten().map(Box::new);
        Ok(BookRun { at, run, proof, holder: Some(self.holder) })
    }
}
