//! The pieces of one slot, and the cells that pick from them.

use super::{DIGITS, DIGITS_MAX};
use crate::cbor::Reader;

/// The bytes that must follow an outline, so that any piece of it can be copied with so many.
pub(super) const SPARE_BYTES: usize = 64;

/// Its bytes stay in the outline that it was read from.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Piece {
    pub start: u32,
    pub len: u32,
    pub code: u8,
}

#[derive(Debug, Clone, Default)]
pub(super) struct Pieces {
    pub all: Vec<Piece>,
    pub longest_len: usize,
    /// If all have the same.
    pub only_code: Option<u8>,
}

impl Pieces {
    /// `r` reads a whole outline.
    pub fn read(r: &mut Reader<'_>, count_max: usize) -> Option<Pieces> {
        let count = r.array().ok().filter(|count| *count <= count_max)?;
        let mut pieces = Pieces { all: Vec::with_capacity(count), ..Pieces::default() };
        for _ in 0..count {
            let (&code, bytes) = r.bytes().ok()?.split_last().filter(|(code, _)| **code < DIGITS + DIGITS_MAX)?;
            pieces.all.push(Piece { start: (r.offset() - 1 - bytes.len()) as u32, len: bytes.len() as u32, code });
            pieces.longest_len = pieces.longest_len.max(bytes.len());
            pieces.only_code = Some(code).filter(|_| pieces.all.len() == 1 || pieces.only_code == Some(code));
        }
        Some(pieces)
    }
}

/// One slot of a frame.
#[derive(Clone, Copy)]
pub(super) struct Cells<'a> {
    /// Where its pieces are, with [`SPARE_BYTES`] at the end.
    pub outline: &'a [u8],
    pub pieces: &'a Pieces,
    /// They are the frame's own, and not its stencil's.
    pub has_own_pieces: bool,
    /// These are by row.
    pub picks: &'a [i64],
    pub numbers: &'a [i64],
}

impl<'a> Cells<'a> {
    #[inline(always)]
    pub fn piece(&self, pick: i64) -> Option<Piece> {
        self.pieces.all.get(usize::try_from(pick as u64).ok()?).copied()
    }

    pub fn bytes(&self, piece: Piece) -> &'a [u8] {
        &self.outline[piece.start as usize..][..piece.len as usize]
    }
}

/// Whether all these picks are the same.
pub(super) fn are_alike(picks: &[i64]) -> bool {
    picks.first() == picks.last() && picks.get(1..).is_none_or(|later| later == &picks[..later.len()])
}
