//! Passing over values that are known to be well formed, more quickly than a [`Reader`] does.

use super::Reader;

/// The length of the first `count` values.
#[inline(always)]
pub(crate) fn len_of(bytes: &[u8], count: u8) -> usize {
    let mut len = 0;
    for _ in 0..count {
        len += match bytes[len] {
            short_text @ 0x60..0x78 => usize::from(short_text - 0x60) + 1,
            0x78 => usize::from(bytes[len + 1]) + 2,
            0..0x18 | 0xf6 => 1,
            _ => len_of_any(&bytes[len..]),
        };
    }
    len
}

/// The same for one value that is mostly a time or a decimal.
#[inline(always)]
pub(crate) fn len_of_number(bytes: &[u8]) -> usize {
    match bytes {
        [0x1b, ..] => 9,
        [0x82, 0..0x18, head @ (0x18..0x1c | 0x38..0x3c), ..] => 3 + (1 << (head & 3)),
        [0xf6, ..] => 1,
        _ => len_of_rare(bytes),
    }
}

#[inline(never)]
fn len_of_any(bytes: &[u8]) -> usize {
    len_of_number(bytes)
}

#[cold]
fn len_of_rare(bytes: &[u8]) -> usize {
    Reader::new(bytes).skip_over().expect("a run's entries were checked").len()
}
