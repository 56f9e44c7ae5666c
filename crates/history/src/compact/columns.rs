//! The streams of bytes that a chunk is sorted into. Each holds one kind of thing, and so compresses well by itself.

use super::{CHUNK_BYTES_MAX, MALFORMED, Proven};
use crate::Invalid;
use crate::cbor::{Reader, Writer};
use crate::pack::compression::{QUICK_LEVEL, compress, decompress};
use std::borrow::Cow;

#[derive(Clone, Copy)]
pub(super) enum Column {
    /// Who wrote each run.
    Lives,
    Parents,
    /// All other numbers about runs.
    Shape,
    /// Names, and entries other than measurements.
    Text,
    /// How far back the orders are whose effects those entries name.
    Effects,
    /// The numbers of the other ids that they name again.
    Known,
    /// The steps between their times.
    Stamps,
    /// For each entry, how it differs from the measurement that was expected.
    Kinds,
    Forms,
    /// The steps between measurements' times and between their values, each as its lowest byte and the rest.
    TimeLow,
    TimeHigh,
    ValueLow,
    ValueHigh,
    /// Ids, which are not worth trying to compress.
    Random,
}

const COLUMNS: usize = Column::Random as usize + 1;
/// No column is much longer than the runs that it is made from.
pub(super) const COLUMNS_BYTES_MAX: usize = 2 * CHUNK_BYTES_MAX;
/// Anything shorter would gain less than a compressed frame's own header takes.
const COMPRESSED_BYTES_MIN: usize = 24;

/// Compresses bytes, for [`expand`].
pub fn squeeze(raw: &[u8], w: &mut Writer<'_>) {
    let stored = if raw.len() < COMPRESSED_BYTES_MIN { Cow::Borrowed(raw) } else { compress(raw, QUICK_LEVEL) };
    w.uint(raw.len() as u64).bytes(&stored);
}

/// The bytes that [`squeeze`] was given, unless they are more than `size_bytes_max`.
pub fn expand<'a>(r: &mut Reader<'a>, size_bytes_max: usize) -> Result<Cow<'a, [u8]>, Invalid> {
    let size_bytes = usize::try_from(r.uint()?).unwrap_or(usize::MAX);
    Invalid::unless_within("the size of compressed bytes", size_bytes, size_bytes_max)?;
    decompress(r.bytes()?, size_bytes)
}

#[derive(Default)]
pub(super) struct Columns([Vec<u8>; COLUMNS]);

impl Columns {
    /// With room for about what these runs need.
    pub fn for_runs(runs: &[Proven]) -> Columns {
        let entries: usize = runs.iter().map(|(run, _)| run.count() as usize).sum();
        Columns(std::array::from_fn(|column| {
            Vec::with_capacity(match column {
                _ if column == Column::Text as usize => 128 * runs.len(),
                _ if column >= Column::Kinds as usize && column != Column::Random as usize => entries,
                _ => 4 * runs.len(),
            })
        }))
    }

    #[inline]
    pub fn byte(&mut self, column: Column, byte: u8) {
        self.0[column as usize].push(byte);
    }

    #[inline]
    pub fn raw(&mut self, column: Column, bytes: &[u8]) {
        self.0[column as usize].extend_from_slice(bytes);
    }

    #[inline]
    pub fn number(&mut self, column: Column, number: u64) {
        put_number(&mut self.0[column as usize], number);
    }

    #[inline]
    pub fn signed(&mut self, column: Column, number: i64) {
        self.number(column, folded(number));
    }

    #[inline]
    pub fn string(&mut self, column: Column, bytes: &[u8]) {
        self.number(column, bytes.len() as u64);
        self.raw(column, bytes);
    }

    pub fn finish(self) -> Vec<u8> {
        let [columns @ .., random] = &self.0;
        let mut bytes = Vec::with_capacity(self.0.iter().map(Vec::len).sum());
        columns.iter().for_each(|column| squeeze(column, &mut Writer::new(&mut bytes)));
        Writer::new(&mut bytes).bytes(random);
        bytes
    }
}

/// In LEB128.
#[inline]
pub(super) fn put_number(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline(always)]
pub(super) fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let (mut byte, mut shift) = (*bytes.split_off_first()?, 0);
    let mut number = u64::from(byte & 0x7f);
    while byte >= 0x80 {
        (byte, shift) = (*bytes.split_off_first()?, shift + 7);
        number |= u64::from(byte & 0x7f).checked_shl(shift)?;
    }
    Some(number)
}

/// With its sign as its lowest bit.
#[inline]
pub(super) fn folded(number: i64) -> u64 {
    (number << 1 ^ number >> 63) as u64
}

#[inline]
pub(super) fn unfolded(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
}

/// A string, with the bytes that happen to follow it. A short one is then copied or compared with no call and no loop.
#[derive(Clone, Copy, Default)]
pub(super) struct Piece<'a> {
    onwards: &'a [u8],
    len: usize,
}

impl<'a> Piece<'a> {
    /// The first `len` of `bytes`, and the rest.
    #[inline(always)]
    pub fn split(bytes: &'a [u8], len: usize) -> Option<(Self, &'a [u8])> {
        Some((Piece { onwards: bytes, len }, bytes.get(len..)?))
    }

    pub fn bytes(self) -> &'a [u8] {
        &self.onwards[..self.len]
    }

    #[inline(always)]
    pub fn append_to(self, out: &mut Vec<u8>) {
        let end = out.len() + self.len;
        match self.onwards.first_chunk::<32>() {
            Some(window) if self.len <= window.len() => out.extend_from_slice(window),
            _ => out.extend_from_slice(self.bytes()),
        }
        out.truncate(end);
    }

    /// What follows it, if `bytes` start with it.
    #[inline(always)]
    pub fn strip_from(self, bytes: &[u8]) -> Option<&[u8]> {
        match self.onwards.first_chunk().zip(bytes.first_chunk()) {
            Some((ours, theirs)) if self.len <= 16 => {
                let equal_bits = (u128::from_le_bytes(*ours) ^ u128::from_le_bytes(*theirs)).trailing_zeros();
                (equal_bits as usize >= 8 * self.len).then(|| &bytes[self.len..])
            }
            _ => bytes.strip_prefix(self.bytes()),
        }
    }
}

/// The columns of a chunk that has come.
pub(super) struct Expanded<'a>([Cow<'a, [u8]>; COLUMNS]);

impl<'a> Expanded<'a> {
    pub fn parse(r: &mut Reader<'a>) -> Result<Self, Invalid> {
        let (mut parsed, mut room_bytes) = (Expanded(Default::default()), COLUMNS_BYTES_MAX);
        let [columns @ .., random] = &mut parsed.0;
        for column in columns {
            *column = expand(r, room_bytes)?;
            room_bytes = room_bytes.checked_sub(column.len()).ok_or(MALFORMED)?;
        }
        *random = r.bytes()?.into();
        Ok(parsed)
    }

    pub fn cursors(&self) -> Cursors<'_> {
        Cursors(self.0.each_ref().map(|column| &column[..]))
    }
}

/// What has yet to be read of each column. A method gives none if its column ends too soon.
pub(super) struct Cursors<'a>([&'a [u8]; COLUMNS]);

impl<'a> Cursors<'a> {
    pub fn is_done(&self, column: Column) -> bool {
        self.rest(column).is_empty()
    }

    #[inline]
    pub fn rest(&self, column: Column) -> &'a [u8] {
        self.0[column as usize]
    }

    #[inline]
    pub fn byte(&mut self, column: Column) -> Option<u8> {
        self.0[column as usize].split_off_first().copied()
    }

    #[inline]
    pub fn raw(&mut self, column: Column, len: usize) -> Option<&'a [u8]> {
        self.0[column as usize].split_off(..len)
    }

    pub fn random<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.raw(Column::Random, N)?.try_into().ok()
    }

    #[inline]
    pub fn number(&mut self, column: Column) -> Option<u64> {
        take_number(&mut self.0[column as usize])
    }

    #[inline]
    pub fn index(&mut self, column: Column) -> Option<usize> {
        self.number(column)?.try_into().ok()
    }

    #[inline]
    pub fn signed(&mut self, column: Column) -> Option<i64> {
        self.number(column).map(unfolded)
    }

    #[inline(always)]
    pub fn piece(&mut self, column: Column) -> Option<Piece<'a>> {
        let len = self.index(column)?;
        let piece;
        (piece, self.0[column as usize]) = Piece::split(self.rest(column), len)?;
        Some(piece)
    }

    pub fn string(&mut self, column: Column) -> Option<&'a [u8]> {
        self.index(column).and_then(|len| self.raw(column, len))
    }
}
