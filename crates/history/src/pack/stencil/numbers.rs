//! The three ways to write a cell's number. Each function returns how many bytes the number took, and may change those after it.

use super::{CLOCK, DAY_S, DIGITS, INTEGER, NO_NUMBER};

pub(super) type Room = [u8; 32];

/// The most bytes that a number takes.
pub(super) const NUMBER_BYTES_MAX: usize = 20;
pub(super) const CLOCK_BYTES: usize = 8;

#[inline(always)]
fn put<const N: usize>(out: &mut [u8], at: usize, bytes: [u8; N]) {
    *out[at..].first_chunk_mut().expect("there is room") = bytes;
}

/// `first` is the number of the row's first cell.
#[inline(always)]
pub(super) fn write(out: &mut Room, code: u8, number: i64, first: i64) -> usize {
    match code {
        NO_NUMBER => 0,
        INTEGER => write_integer(out, number),
        CLOCK => write_clock(out, number, first),
        _ => write_digits(out, number as u64, least_digits(code)),
    }
}

#[inline(always)]
pub(super) fn least_digits(code: u8) -> usize {
    usize::from(code - DIGITS) + 1
}

/// As CBOR. Values of two and four bytes alternate, so no branch parts them.
#[inline(always)]
fn write_integer(out: &mut Room, number: i64) -> usize {
    let (major, size) = ((number >> 63) as u8 & 0x20, (number ^ (number >> 63)) as u64);
    let (head, len) = match size {
        0x1_0000_0000.. => (27, 8),
        0x100.. => (25 + u8::from(size >= 0x1_0000), 2 + 2 * u32::from(size >= 0x1_0000)),
        24.. => (24, 1),
        _ => (size as u8, 0),
    };
    out[0] = major | head;
    put(out, 1, size.rotate_right(8 * len).to_be_bytes());
    1 + len as usize
}

/// Gives each number under 100, whose lowest byte is in `places`, its tens there and its units in the next byte.
#[inline(always)]
fn split_tens(numbers: u64, places: u64) -> u64 {
    let tens = (numbers * 103) >> 10 & (places * 0xf);
    tens | (numbers - 10 * tens) << 8
}

#[inline(always)]
fn write_clock(out: &mut Room, offset_s: i64, time_ms: i64) -> usize {
    let of_day = offset_s.wrapping_add(time_ms.div_euclid(1_000)).rem_euclid(DAY_S) as u32;
    let [hours, minutes, seconds] = [of_day / 3_600, of_day / 60 % 60, of_day % 60].map(u64::from);
    let digits = split_tens(hours | minutes << 24 | seconds << 48, 1 | 1 << 24 | 1 << 48);
    put(out, 0, (digits | u64::from_le_bytes(*b"00:00:00")).to_le_bytes());
    CLOCK_BYTES
}

#[inline(always)]
fn write_digits(out: &mut Room, number: u64, least: usize) -> usize {
    if number >= 100_000_000 || least > 8 {
        return write_many_digits(out, number, least);
    }
    let fours = (number / 10_000) | (number % 10_000) << 32;
    let hundreds = (fours * 10_486) >> 20 & 0x7f_0000_007f;
    let digits = split_tens(hundreds | (fours - 100 * hundreds) << 16, 0x0001_0001_0001_0001);
    let zeros = (digits | 1 << (8 * (8 - least))).trailing_zeros() / 8;
    put(out, 0, ((digits | u64::from_le_bytes([b'0'; 8])) >> (8 * zeros)).to_le_bytes());
    8 - zeros as usize
}

#[cold]
fn write_many_digits(out: &mut Room, mut number: u64, least: usize) -> usize {
    let len = count_digits(number, least);
    for digit in out[..len].iter_mut().rev() {
        (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
    }
    len
}

pub(super) fn count_digits(number: u64, least: usize) -> usize {
    (number.checked_ilog10().unwrap_or(0) as usize + 1).max(least)
}
