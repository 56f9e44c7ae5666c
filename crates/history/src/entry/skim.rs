//! Steps over an ordinary measurement without decoding it. Nearly all that an importer reads is one of those.
//!
//! It refuses nothing: whatever it does not recognise goes to the decoder. So its one duty is never to recognise bytes
//! that the decoder would refuse, which a test checks by changing every byte of several measurements to every value.

use super::limits::MAX_ROW_MARK;
use super::{FieldsRef, Time};
use crate::cbor::Reader;

const NULL: u8 = 0xf6;
/// Of a measurement that ends with its value.
const SHORTEST_HEAD: u8 = 0x85;

/// The bytes after the measurement at the start of `bytes`, if it has a value, a time after February 1970, names of
/// under 256 bytes, and decimals of 64 bits with a scale under 24.
#[inline(always)]
pub(super) fn measurement(bytes: &[u8]) -> Option<&[u8]> {
    let [head @ 0x85..=0x8c, 0x00, 0x1b, rest @ ..] = bytes else { return None };
    through_source(head - SHORTEST_HEAD, rest)
}

/// The same for one of schema 4 that has fields, a tie or count of under 24, or a row mark of over 32 bits. A file's rows often
/// repeat their fields, so it is given the bytes of the last that it checked.
#[inline(always)]
pub(super) fn longer_measurement<'a>(bytes: &'a [u8], fields: &mut &'a [u8]) -> Option<&'a [u8]> {
    let [head @ 0x8d..=0x90, 0x00, 0x1b, rest @ ..] = bytes else { return None };
    let rest = match through_source(head - SHORTEST_HEAD, rest)? {
        [NULL, rest @ ..] if *head > 0x8d => rest,
        rest if !fields.is_empty() && rest.starts_with(fields) => &rest[fields.len()..],
        rest => {
            let after = few_fields(rest)?;
            *fields = &rest[..rest.len() - after.len()];
            after
        }
    };
    match (head, rest) {
        (0x8d, rest)
        | (0x8e, [0x01..0x18 | 0x20..0x38, rest @ ..])
        | (0x8f, [NULL | 0x01..0x18 | 0x20..0x38, 0x01..0x18, rest @ ..]) => Some(rest),
        (0x90, [NULL | 0x01..0x18 | 0x20..0x38, NULL | 0x01..0x18, 0x1b, rest @ ..]) => {
            let (mark, rest) = rest.split_first_chunk()?;
            (1 << 32..=MAX_ROW_MARK).contains(&u64::from_be_bytes(*mark)).then_some(rest)
        }
        _ => None,
    }
}

/// The bytes after a patch's fields. It is quick for up to 11, whose texts are short and start with no space.
#[inline(always)]
fn few_fields(bytes: &[u8]) -> Option<&[u8]> {
    let quickly = || {
        let (&count, mut rest) =
            bytes.split_first().filter(|(head, _)| matches!(head, 0x82..0x98) && *head % 2 == 0)?;
        let mut last = &[0][..];
        for _ in 0..(count - 0x80) / 2 {
            let ([len @ 0x61..0x78, ..], text) = (rest, name(rest)?) else { return None };
            let own = &rest[1..=usize::from(len - 0x60)];
            let is_filled = matches!(text, [0x61..0x78, 0x21..=0xff, ..] | [0x78, _, 0x21..=0xff, ..]);
            (is_filled && (own[0] > last[0] || own > last)).then_some(())?;
            (last, rest) = (own, name(text)?);
        }
        Some(rest)
    };
    quickly().or_else(|| Some(&bytes[FieldsRef::read(&mut Reader::new(bytes)).ok()?.as_bytes().len()..]))
}

/// From the time on, in a record that has `optional` places after its value.
#[inline(always)]
fn through_source(optional: u8, rest: &[u8]) -> Option<&[u8]> {
    let (ms, rest) = rest.split_first_chunk()?;
    is_usual_time(i64::from_be_bytes(*ms)).then_some(())?;
    after_value(optional, decimal(name(author(rest)?)?)?)
}

/// Whether it is valid, and takes eight bytes.
#[inline(always)]
fn is_usual_time(ms: i64) -> bool {
    ms >= 1 << 32 && Time::from_unix_ms(ms).is_some()
}

#[inline(always)]
fn author(bytes: &[u8]) -> Option<&[u8]> {
    if let [NULL, rest @ ..] = bytes { Some(rest) } else { name(bytes) }
}

/// The gauge, unit, verdict, sample, lower limit, upper limit and source. The record's last is not null.
#[inline(always)]
fn after_value(optional: u8, mut rest: &[u8]) -> Option<&[u8]> {
    for field in 0..optional.min(7) {
        rest = match (field, rest) {
            (_, [NULL, rest @ ..]) if field + 1 < optional => rest,
            (2, [0x00 | 0x01, rest @ ..]) => rest,
            (0 | 1 | 3 | 6, _) => name(rest)?,
            (4 | 5, _) => decimal(rest)?,
            _ => return None,
        };
    }
    Some(rest)
}

#[inline(always)]
fn name(bytes: &[u8]) -> Option<&[u8]> {
    let (len, after_head) = match bytes {
        [head @ 0x60..0x78, rest @ ..] => (head - 0x60, rest),
        [0x78, len @ 24..=255, rest @ ..] => (*len, rest),
        _ => return None,
    };
    let (text, rest) = after_head.split_at_checked(len.into())?;
    // Short ASCII is told by one load, with the bytes past the text masked off.
    let is_short_ascii = len < 16
        && after_head.first_chunk().is_some_and(|window| {
            u128::from_le_bytes(*window) & u128::from_le_bytes([0x80; 16]) & ((1 << (8 * len)) - 1) == 0
        });
    (is_short_ascii || is_long_ascii(text) || std::str::from_utf8(text).is_ok()).then_some(rest)
}

/// Whether it has 16 bytes or more, and all are ASCII. The library's test is a call.
#[inline(always)]
fn is_long_ascii(text: &[u8]) -> bool {
    let all = |last| text.as_chunks().0.iter().fold(last, |all, chunk| all | u128::from_le_bytes(*chunk));
    text.last_chunk().is_some_and(|last| all(u128::from_le_bytes(*last)) & u128::from_le_bytes([0x80; 16]) == 0)
}

#[inline(always)]
fn decimal(bytes: &[u8]) -> Option<&[u8]> {
    let [0x82, 0..24, head @ 0..0x40, rest @ ..] = bytes else { return None };
    match (head & 0x1f, rest) {
        (0..24, _) => Some(rest),
        (24, [24..=255, rest @ ..]) | (25, [1..=255, _, rest @ ..]) => Some(rest),
        (26, [a, b, _, _, rest @ ..]) if a | b != 0 => Some(rest),
        (27, [a @ 0..0x80, b, c, d, _, _, _, _, rest @ ..]) if a | b | c | d != 0 => Some(rest),
        _ => None,
    }
}
