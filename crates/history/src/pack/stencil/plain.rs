//! Writing rows that are *plain measurements*: a time, an author, a characteristic with its value, and up to three more fields.
//!
//! Each piece is looked at once, when it is read. A row whose pieces all have their [`part`] is then a well-formed measurement
//! for any value and any usual time, so nobody need scan its bytes. Any other row is left to the general writer and the scan.

use super::expand::{Cells, Piece, SHORT_BYTES};
use super::{INTEGER, NO_NUMBER};
use crate::entry::skim;
use std::ops::Range;

/// Of a piece that can be in no plain measurement.
const NO_PART: u8 = u8::MAX;
/// The gauge, the unit and the verdict.
const LATER_FIELDS_MAX: u8 = 3;
/// What writing one row may touch.
pub(super) const ROW_BYTES: usize = 256;

/// What a piece is in this slot of a plain measurement. In the first and the last slot, that is how many fields follow the value.
pub(super) fn part(slot: usize, bytes: &[u8], code: u8) -> u8 {
    let is_whole = |rest: Option<&[u8]>| rest.is_some_and(<[u8]>::is_empty);
    let part = match (slot, code, bytes) {
        _ if bytes.len() > SHORT_BYTES => None,
        (0, INTEGER, [head, 0]) => head.checked_sub(skim::SHORTEST_HEAD).filter(|count| *count <= LATER_FIELDS_MAX),
        (1, NO_NUMBER, _) => is_whole(skim::author(bytes)).then_some(0),
        (2, INTEGER, _) => matches!(skim::name(bytes), Some([0x82, 0..24])).then_some(0),
        (3, NO_NUMBER, _) => (0..=LATER_FIELDS_MAX).find(|count| is_whole(skim::after_value(*count, bytes))),
        _ => None,
    };
    part.unwrap_or(NO_PART)
}

/// Returns how many bytes the rows took. None unless all are plain measurements, with room to spare.
#[inline(never)]
pub(super) fn write_rows(out: &mut [u8], slots: &[Cells<'_>], rows: Range<usize>) -> Option<usize> {
    let [heads, authors, names, ends] = slots else { return None };
    let (times, values) = (&heads.numbers[rows.clone()], &names.numbers[rows.clone()]);
    let (head_picks, author_picks) = (&heads.picks[rows.clone()], &authors.picks[rows.clone()]);
    let (name_picks, end_picks, mut len) = (&names.picks[rows.clone()], &ends.picks[rows], 0);
    for row in 0..times.len() {
        let (head, author) = (heads.piece(head_picks[row])?, authors.piece(author_picks[row])?);
        let (name, end) = (names.piece(name_picks[row])?, ends.piece(end_picks[row])?);
        let has_parts = head.part == end.part && head.part | author.part | name.part != NO_PART;
        (has_parts && skim::is_usual_time(times[row])).then_some(())?;
        let bytes: &mut [u8; ROW_BYTES] = out.get_mut(len..)?.first_chunk_mut()?;
        put(bytes, 0, [head.short[0], 0, 0x1b, 0]);
        put(bytes, 3, times[row].to_be_bytes());
        let at = put_piece(bytes, 11, author);
        let at = put_piece(bytes, at, name);
        let at = at + write_integer(bytes[at..].first_chunk_mut()?, values[row]) % 16;
        len += put_piece(bytes, at, end);
    }
    Some(len)
}

#[inline(always)]
fn put<const N: usize>(bytes: &mut [u8], at: usize, new: [u8; N]) {
    *bytes[at..].first_chunk_mut().expect("there is room") = new;
}

/// Returns where it ends. The remainder changes nothing, and shows the compiler that the row has room.
#[inline(always)]
fn put_piece(bytes: &mut [u8; ROW_BYTES], at: usize, piece: &Piece) -> usize {
    put(bytes, at, piece.short);
    at + usize::from(piece.short_len) % 64
}

/// Writes it as CBOR, and returns how many bytes that took. Values of two and four bytes alternate, so no branch parts them.
#[inline(always)]
pub(super) fn write_integer(out: &mut [u8; 32], number: i64) -> usize {
    let (major, size) = ((number >> 63) as u8 & 0x20, (number ^ (number >> 63)) as u64);
    let (head, len) = match size {
        0x100..0x1_0000_0000 => (25 + u8::from(size >= 0x1_0000), 2 + 2 * u32::from(size >= 0x1_0000)),
        ..24 => (size as u8, 0),
        24..0x100 => (24, 1),
        _ => (27, 8),
    };
    out[0] = major | head;
    put(out, 1, size.rotate_right(8 * len).to_be_bytes());
    1 + len as usize
}
