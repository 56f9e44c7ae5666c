//! Checking a measurement whose bytes come in pieces, so that a piece which many measurements share is checked once.
//!
//! Like [`skim`](super::skim) it refuses nothing, and its one duty is never to pass bytes that the decoder would refuse.

use super::limits::{MAX_NAME_BYTES, MAX_ROW_MARK};
use super::record::{name, positive};
use super::{Decimal, FieldsRef, Tie, Time, Verdict};
use crate::cbor::{Codec, Reader};
use std::ops::RangeInclusive;

/// The places in a measurement's record.
const KIND: u8 = 0;
const TIME: u8 = 1;
const AUTHOR: u8 = 2;
const CHARACTERISTIC: u8 = 3;
const VALUE: u8 = 4;
const GAUGE: u8 = 5;
const UNIT: u8 = 6;
const VERDICT: u8 = 7;
const SAMPLE: u8 = 8;
const LOWER: u8 = 9;
const UPPER: u8 = 10;
const SOURCE: u8 = 11;
const FIELDS: u8 = 12;
const TIE: u8 = 13;
const FURTHER_COUNT: u8 = 14;
const ROW_MARK: u8 = 15;

/// What the last place that was begun still lacks.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
enum Lack {
    #[default]
    Nothing,
    /// The integer of a decimal.
    Integer,
    TextBytes(usize),
    /// So many fields, whose names must come after this one.
    Fields(usize, String),
}

/// All that the bytes of a measurement so far demand of the rest. The default is before its first byte.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Progress {
    /// How many places its record has, and how many of them have begun.
    places: u8,
    begun: u8,
    lack: Lack,
    /// It has neither a value nor a verdict so far.
    lacks_result: bool,
}

/// What an integer is in a measurement.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum IntegerRole {
    Time,
    OfDecimal,
    RowMark,
}

impl IntegerRole {
    pub fn range(self) -> RangeInclusive<i64> {
        match self {
            IntegerRole::Time => Time::RANGE_MS,
            IntegerRole::OfDecimal => i64::MIN..=i64::MAX,
            IntegerRole::RowMark => 1..=MAX_ROW_MARK as i64,
        }
    }
}

impl Progress {
    /// If the measurement is whole and well formed, the first schema that has all that it says.
    pub fn schema(&self) -> Option<u64> {
        let is_whole = self.places > 0 && self.begun == self.places && self.lack == Lack::Nothing && !self.lacks_result;
        is_whole.then_some(if self.places > FIELDS { 4 } else { 1 })
    }

    /// Takes in more bytes. They may end inside a name, between two fields, or before a decimal's integer.
    pub fn take_bytes(&mut self, bytes: &[u8]) -> Option<()> {
        let mut r = Reader::new(bytes);
        while !r.is_done() {
            match &mut self.lack {
                Lack::Nothing if self.places == 0 => {
                    self.places =
                        r.array_head().ok()?.try_into().ok().filter(|len| (5..=ROW_MARK + 1).contains(len))?;
                }
                Lack::Nothing => self.begin_place(&mut r)?,
                Lack::Integer => return None,
                Lack::TextBytes(len) => {
                    // Pieces that are each UTF-8 are so together.
                    let (text, rest) = r.rest().split_at(r.rest().len().min(*len));
                    self.take_text(str::from_utf8(text).ok()?.len())?;
                    r = Reader::new(rest);
                }
                Lack::Fields(count, last) => {
                    let (count, name) = (*count - 1, FieldsRef::read_pair(&mut r, last).ok()?);
                    self.lack = if count == 0 { Lack::Nothing } else { Lack::Fields(count, name.to_owned()) };
                }
            }
        }
        Some(())
    }

    /// Takes in so many bytes of UTF-8.
    pub fn take_text(&mut self, len: usize) -> Option<()> {
        let Lack::TextBytes(lacked) = self.lack else { return None };
        self.lack = Some(lacked.checked_sub(len)?).filter(|left| *left > 0).map_or(Lack::Nothing, Lack::TextBytes);
        Some(())
    }

    /// Takes in a CBOR integer, which must be in the range of the role that this returns.
    pub fn take_integer(&mut self) -> Option<IntegerRole> {
        match std::mem::take(&mut self.lack) {
            Lack::Integer => Some(IntegerRole::OfDecimal),
            Lack::Nothing => match self.next_place()? {
                TIME => Some(IntegerRole::Time),
                ROW_MARK => Some(IntegerRole::RowMark),
                _ => None,
            },
            _ => None,
        }
    }

    fn next_place(&mut self) -> Option<u8> {
        let place = Some(self.begun).filter(|place| *place < self.places)?;
        self.begun += 1;
        Some(place)
    }

    fn begin_place(&mut self, r: &mut Reader<'_>) -> Option<()> {
        let place = self.next_place()?;
        if !matches!(place, KIND | TIME | CHARACTERISTIC) && r.null() {
            self.lacks_result |= place == VALUE;
            return (self.begun < self.places).then_some(());
        }
        self.lacks_result &= place != VERDICT;
        let is_good = match (place, r.rest()) {
            (KIND, _) => r.uint() == Ok(0),
            (TIME, _) => Time::decode(r).is_ok(),
            (AUTHOR | CHARACTERISTIC | GAUGE | UNIT, _) => name(r).is_ok(),
            (SAMPLE | SOURCE, _) => {
                let len = r.text_head().ok().filter(|len| *len <= MAX_NAME_BYTES as u64)?;
                self.lack = Lack::TextBytes(len as usize);
                self.take_text(0).is_some()
            }
            (VALUE | LOWER | UPPER, [0x82, 0..24] | [0x82, 0x18, 24..=Decimal::MAX_SCALE]) => {
                (self.lack, *r) = (Lack::Integer, Reader::new(&[]));
                true
            }
            (VALUE | LOWER | UPPER, _) => Decimal::decode(r).is_ok(),
            (VERDICT, _) => Verdict::decode(r).is_ok(),
            (FIELDS, _) => {
                self.lack = Lack::Fields(FieldsRef::pairs_in(r.array_head().ok()?)?, String::new());
                true
            }
            (TIE, _) => Tie::decode(r).is_ok(),
            (FURTHER_COUNT, _) => positive(r).is_ok(),
            _ => r.int().is_ok_and(|mark| IntegerRole::RowMark.range().contains(&mark)),
        };
        is_good.then_some(())
    }
}
