//! Cutting a measurement into cells. The format leaves the cuts to the writer.
//!
//! Fields that change together share a cell, since each slot costs every reader some time.

use super::{CLOCK, DAY_S, DIGITS, INTEGER, NO_NUMBER};
use crate::cbor::{Reader, len_of};

/// The record's head and kind, and the time.
pub(super) const TIME: usize = 0;
const AUTHOR: usize = 1;
/// The characteristic and the value.
pub(super) const VALUE: usize = 2;
/// With the unit and the verdict.
pub(super) const GAUGE: usize = 3;
pub(super) const SAMPLE: usize = 4;
pub(super) const LIMITS: usize = 5;
/// Three slots, as in `log.csv:` 17, ` (2027-01-04 ` 06:10:59, and `)`.
const SOURCE: usize = 6;
/// One slot for each field, and the last for all that are left.
const FIELDS: usize = 9;
/// With the count of further values.
const TIE: usize = 17;
const ROW_MARK: usize = 18;
pub(super) const SLOTS: usize = 19;

/// Any number of so many digits fits 63 bits.
const NUMBER_DIGITS_MAX: usize = 18;

/// Bytes, and the code for the number after them.
pub(super) type Piece<'a> = (&'a [u8], u8);

/// Takes a measurement's cells in the order of their slots. Any that it is not given is empty.
pub(super) trait Row<'a> {
    fn cell(&mut self, slot: usize, piece: Piece<'a>, number: i64);
}

/// The values of a record that have not been cut off.
struct Rest<'a> {
    bytes: &'a [u8],
    count: u8,
}

impl<'a> Rest<'a> {
    /// As many as there are of the next `count`.
    #[inline(always)]
    fn values(&mut self, count: u8) -> &'a [u8] {
        let count = count.min(self.count);
        self.count -= count;
        self.bytes.split_off(..len_of(self.bytes, count)).expect("they are whole")
    }

    /// Cuts off `len` bytes, and the integer after them if they may have one and do.
    #[inline(always)]
    fn cut(&mut self, len: usize, may_have_integer: bool, slot: usize, row: &mut impl Row<'a>) {
        let (bytes, after) = self.bytes.split_at(len);
        let mut r = Reader::new(after);
        let (piece, number, len) = match may_have_integer.then(|| r.int()) {
            Some(Ok(number)) => ((bytes, INTEGER), number, len + r.offset()),
            other => {
                let len = len + len_of(after, other.is_some().into());
                ((&self.bytes[..len], NO_NUMBER), 0, len)
            }
        };
        row.cell(slot, piece, number);
        self.bytes = &self.bytes[len..];
    }
}

#[inline(always)]
pub(super) fn is_measurement(entries: &[u8]) -> bool {
    matches!(entries, [0x85..=0x90, 0, ..])
}

/// Cuts the measurement that `entries` start with, and returns the rest.
#[inline(always)]
pub(super) fn cut<'a>(entries: &'a [u8], row: &mut impl Row<'a>) -> &'a [u8] {
    let mut rest = Rest { bytes: entries, count: entries[0] - 0x84 };
    rest.cut(2, true, TIME, row);
    row.cell(AUTHOR, (rest.values(1), NO_NUMBER), 0);
    let name_len = len_of(rest.bytes, 1);
    let has_value = rest.bytes[name_len] == 0x82;
    rest.cut(name_len + 1 + len_of(&rest.bytes[name_len + 1..], has_value.into()), has_value, VALUE, row);
    row.cell(GAUGE, (rest.values(3), NO_NUMBER), 0);
    if rest.count == 0 { rest.bytes } else { cut_from_sample(entries, rest, row) }
}

#[inline(never)]
fn cut_from_sample<'a>(entry: &'a [u8], mut rest: Rest<'a>, row: &mut impl Row<'a>) -> &'a [u8] {
    let sample = rest.values(1);
    // The first few samples of a characteristic may be different things, and so get lines of their own.
    let (piece, number) = if sample.len() > 2 { with_digits(sample) } else { ((sample, NO_NUMBER), 0) };
    row.cell(SAMPLE, piece, number);
    row.cell(LIMITS, (rest.values(2), NO_NUMBER), 0);
    let mut source = rest.values(1);
    if let Some(([line, between, end], clock_s)) = with_clock(source) {
        let at_ms = Reader::new(&entry[2..]).int().expect("a patch has a time");
        row.cell(SOURCE + 1, (between, CLOCK), (clock_s - at_ms.div_euclid(1_000)).rem_euclid(DAY_S));
        row.cell(SOURCE + 2, (end, NO_NUMBER), 0);
        source = line;
    }
    let (piece, number) = with_digits(source);
    row.cell(SOURCE, piece, number);
    if rest.count > 0 {
        let mut r = Reader::new(rest.bytes);
        let texts = if r.null() { 0 } else { r.array().expect("a patch's fields are an array") as u8 };
        let (mut head_len, mut left) = (r.offset(), texts);
        for slot in FIELDS..TIE {
            let count = if slot + 1 == TIE { left } else { left.min(2) };
            rest.cut(head_len + len_of(&rest.bytes[head_len..], count), false, slot, row);
            (head_len, left) = (0, left - count);
            if left == 0 {
                break;
            }
        }
        rest.count -= 1;
    }
    if rest.count > 0 {
        row.cell(TIE, (rest.values(2), NO_NUMBER), 0);
        rest.cut(0, rest.count > 0, ROW_MARK, row);
    }
    rest.bytes
}

/// Bytes as a piece and the number that they end with, if they do.
#[inline]
fn with_digits(bytes: &[u8]) -> (Piece<'_>, i64) {
    let count = bytes.iter().rev().take(NUMBER_DIGITS_MAX).take_while(|byte| byte.is_ascii_digit()).count();
    let (stem, digits) = bytes.split_at(bytes.len() - count);
    let code = match digits {
        [] => NO_NUMBER,
        [b'0', more @ ..] => DIGITS + more.len() as u8,
        _ => DIGITS,
    };
    ((stem, code), digits.iter().fold(0, |number, digit| 10 * number + i64::from(digit - b'0')))
}

/// A source that ends with a time in brackets: the bytes before that, those up to its time of day, those after it,
/// and the second of the day.
#[inline]
fn with_clock(source: &[u8]) -> Option<([&[u8]; 3], i64)> {
    source.last().filter(|last| **last == b')')?;
    let start = source.windows(8).rposition(|text| matches!(text, [_, _, b':', _, _, b':', _, _]))?;
    let part = |at: usize, limit: u8| match source[start + at..] {
        [tens @ b'0'..=b'9', units @ b'0'..=b'9', ..] => {
            Some(10 * (tens - b'0') + (units - b'0')).filter(|part| *part < limit).map(i64::from)
        }
        _ => None,
    };
    let clock_s = 3_600 * part(0, 24)? + 60 * part(3, 60)? + part(6, 60)?;
    let (line, between) = source[..start].split_at(source[..start].windows(2).rposition(|text| text == b" (")?);
    Some(([line, between, &source[start + 8..]], clock_s))
}
