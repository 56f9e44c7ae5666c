//! Encoding 2, in which a pack's head has *stencils* that hold what its measurements share.
//!
//! A stencilled frame is literal bytes with *stretches* of *rows* among them. A row has one *cell* for each of the stencil's
//! *slots*, and a cell is a *piece* of bytes and then perhaps a number. Each row goes by one of the stencil's *lines*, which
//! has the usual piece and number for each slot. So the frame stores little but how its rows differ from their lines.
//!
//! Expanding gives the frame's raw bytes, which are then hashed like any others, and scanned unless the [`checker`] passes them.
//! `spec/stencils.md` has the layout.

mod cells;
mod chapter;
mod checker;
mod column;
mod expand;
mod numbers;
mod packing;
mod pieces;
mod rows;
#[cfg(test)]
mod tests;
mod write;

pub(super) use write::Encoder;

use super::compression;
use crate::Invalid;
use crate::cbor::{Codec, Malformed, Reader};
use crate::entry::Measurements;
use crate::item::in_own_run;
use bytes::Bytes;
use checker::Checker;
use expand::Stencil;
use std::borrow::Cow;
use std::sync::OnceLock;

const STENCILS_MAX: usize = 256;
const SLOTS_MAX: usize = 32;
/// The most that a pack's stencils may [weigh](weight_bytes). Nor may they weigh more than its raw bytes.
const WEIGHT_BYTES_MAX: usize = 2 << 20;
/// A Zstandard frame starts with another byte.
const BLOCK_HEAD: u8 = 0x84;

fn weight_bytes(lines: usize, outline_bytes: usize) -> usize {
    lines.saturating_mul(32).saturating_add(outline_bytes)
}

fn cells_max(raw_len: usize) -> usize {
    (2 * raw_len).min(1 << 21)
}

/// How a cell's number is written after its piece. Any later code is for decimal digits, at least so many more than one.
const NO_NUMBER: u8 = 0;
const INTEGER: u8 = 1;
const CLOCK: u8 = 2;
const DIGITS: u8 = 3;
const DIGITS_MAX: u8 = 20;
const DAY_S: i64 = 86_400;

/// A stencil or a stencilled frame, as it is stored.
struct Block<'a> {
    /// A stencil's count of lines, or the index of a frame's stencil.
    number: usize,
    outline_len: usize,
    outline: &'a [u8],
    bits: &'a [u8],
}

impl<'a> Block<'a> {
    fn parse(stored: &'a [u8]) -> Result<Self, Malformed> {
        let r = &mut Reader::new(stored);
        r.array_of(4)?;
        let (number, outline_len) = (u32::decode(r)? as usize, u32::decode(r)? as usize);
        let block = Block { number, outline_len, outline: r.bytes()?, bits: r.bytes()? };
        if block.outline.len() > outline_len {
            return Err(r.expected("an outline that is no larger stored than raw"));
        }
        r.finish().map(|()| block)
    }
}

fn is_stencilled(stored: &[u8], raw_len: usize) -> bool {
    stored.len() != raw_len && stored.first() == Some(&BLOCK_HEAD)
}

/// The parts of the sealer's own runs among a stencilled frame's literal bytes. It reads no stencil and no row.
/// None for any other frame, and if the rows are not whole entries.
pub(super) fn literal_parts(stored: &[u8], raw_len: usize) -> Option<Vec<String>> {
    let frame = Block::parse(stored).ok().filter(|it| is_stencilled(stored, raw_len) && it.outline_len <= raw_len)?;
    let outline = compression::decompress(frame.outline, frame.outline_len).ok()?;
    let (mut r, mut parts) = (Reader::new(&outline), Vec::new());
    r = Reader::new(r.array_of(7).and_then(|()| r.bytes()).ok()?);
    while !r.is_done() {
        match in_own_run(r.rest()) {
            Some(run) => {
                // `Header::decode` would also look at the run's first entry, which is not here.
                r = Reader::new(run);
                let mut header = Reader::new(r.skip_over().ok()?);
                parts.push(header.array().and_then(|_| header.uint()).and_then(|_| header.text()).ok()?.to_owned());
            }
            None => r.skip().ok()?,
        }
    }
    Some(parts)
}

pub(super) struct Expanded<'a> {
    pub raw: Cow<'a, [u8]>,
    /// The stretches that are known to be measurements. They ascend.
    pub measurements: Vec<Measurements>,
}

/// What has been checked so far of each of one pack's stencils.
#[derive(Default)]
pub(super) struct Checkers(Vec<Checker>);

/// A pack's stencils. Each is decoded when a frame first needs it.
#[derive(Debug, Clone, Default)]
pub(super) struct Stencils {
    stored: Vec<(Bytes, OnceLock<Option<Stencil>>)>,
    weight_bytes: usize,
}

impl PartialEq for Stencils {
    fn eq(&self, other: &Self) -> bool {
        self.stored.iter().map(|(bytes, _)| bytes).eq(other.stored.iter().map(|(bytes, _)| bytes))
    }
}

impl Eq for Stencils {}

impl Stencils {
    /// For a pack that has `raw_len` bytes of items.
    pub fn decode(r: &mut Reader<'_>, raw_len: usize) -> Result<Self, Invalid> {
        let (mut stencils, count) = (Stencils::default(), r.array()?);
        Invalid::unless_within("the number of stencils in a pack", count, STENCILS_MAX)?;
        for _ in 0..count {
            let stored = r.skip_over()?;
            let Block { number: lines, outline_len, .. } = Block::parse(stored)?;
            stencils.weight_bytes = stencils.weight_bytes.saturating_add(weight_bytes(lines, outline_len));
            let limit = WEIGHT_BYTES_MAX.min(raw_len);
            Invalid::unless_within("the weight of a pack's stencils", stencils.weight_bytes, limit)?;
            stencils.stored.push((Bytes::copy_from_slice(stored), OnceLock::new()));
        }
        Ok(stencils)
    }

    /// The raw bytes of any frame of their pack. Only with `checkers` is any stretch known to be measurements.
    pub fn expand<'a>(
        &self,
        stored: &'a [u8],
        raw_len: usize,
        checkers: Option<&mut Checkers>,
    ) -> Result<Expanded<'a>, Invalid> {
        if !is_stencilled(stored, raw_len) {
            return Ok(Expanded { raw: compression::decompress(stored, raw_len)?, measurements: Vec::new() });
        }
        let expand = || {
            let frame = Block::parse(stored).ok().filter(|frame| frame.outline_len <= raw_len)?;
            let (bytes, stencil) = self.stored.get(frame.number)?;
            let stencil = stencil.get_or_init(|| Stencil::decode(&Block::parse(bytes).ok()?)).as_ref()?;
            let checker = checkers.map(|Checkers(all)| {
                all.resize_with(self.stored.len(), Checker::default);
                &mut all[frame.number]
            });
            stencil.expand(&frame, raw_len, checker)
        };
        expand().ok_or(Invalid::Compression)
    }

    /// About how much memory they hold once they are decoded.
    pub fn size_bytes(&self) -> usize {
        2 * self.weight_bytes
    }
}
