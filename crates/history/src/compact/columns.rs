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
    /// All other numbers about runs and proofs.
    Shape,
    /// Names, and entries other than measurements.
    Text,
    /// How far back the orders are whose effects those entries name.
    Effects,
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
    /// Hashes and signatures, which are not worth trying to compress.
    Random,
}

const COLUMNS: usize = Column::Random as usize + 1;
/// No column is much longer than the runs that it is made from.
const COLUMNS_BYTES_MAX: usize = 2 * CHUNK_BYTES_MAX;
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
        let mut columns = Columns(std::array::from_fn(|_| Vec::with_capacity(entries + runs.len())));
        [Column::Text, Column::Random]
            .into_iter()
            .for_each(|column| columns.0[column as usize].reserve(128 * runs.len()));
        columns
    }

    #[inline]
    pub fn byte(&mut self, column: Column, byte: u8) {
        self.0[column as usize].push(byte);
    }

    #[inline]
    pub fn raw(&mut self, column: Column, bytes: &[u8]) {
        self.0[column as usize].extend_from_slice(bytes);
    }

    /// In LEB128.
    #[inline]
    pub fn number(&mut self, column: Column, mut number: u64) {
        while number >= 0x80 {
            self.byte(column, number as u8 | 0x80);
            number >>= 7;
        }
        self.byte(column, number as u8);
    }

    #[inline]
    pub fn signed(&mut self, column: Column, number: i64) {
        self.number(column, (number << 1 ^ number >> 63) as u64);
    }

    pub fn string(&mut self, column: Column, bytes: &[u8]) {
        self.number(column, bytes.len() as u64);
        self.raw(column, bytes);
    }

    pub fn finish(self) -> Vec<u8> {
        let ([columns @ .., random], mut bytes) = (&self.0, Vec::new());
        columns.iter().for_each(|column| squeeze(column, &mut Writer::new(&mut bytes)));
        bytes.extend_from_slice(random);
        bytes.shrink_to_fit();
        bytes
    }

    pub fn parse(bytes: &[u8]) -> Result<Columns, Invalid> {
        let (mut r, mut parsed, mut room_bytes) = (Reader::new(bytes), Columns::default(), COLUMNS_BYTES_MAX);
        let [columns @ .., random] = &mut parsed.0;
        for column in columns {
            *column = expand(&mut r, room_bytes)?.into_owned();
            room_bytes = room_bytes.checked_sub(column.len()).ok_or(MALFORMED)?;
        }
        random.extend_from_slice(r.rest());
        Ok(parsed)
    }

    pub fn cursors(&self) -> Cursors<'_> {
        Cursors(self.0.each_ref().map(Vec::as_slice))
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
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.byte(column)?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }

    #[inline]
    pub fn index(&mut self, column: Column) -> Option<usize> {
        self.number(column)?.try_into().ok()
    }

    #[inline]
    pub fn signed(&mut self, column: Column) -> Option<i64> {
        self.number(column).map(|number| (number >> 1) as i64 ^ -((number & 1) as i64))
    }

    pub fn string(&mut self, column: Column) -> Option<&'a [u8]> {
        self.index(column).and_then(|len| self.raw(column, len))
    }
}
