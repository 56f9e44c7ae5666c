//! zstd, with one context a thread, since making one costs more than compressing a tick.

use crate::Invalid;
use std::borrow::Cow;
use std::cell::RefCell;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{MAGICNUMBER, find_frame_compressed_size};

pub(super) const LEVEL: i32 = 3;
/// For what is compressed anew for each reader.
pub const QUICK_LEVEL: i32 = 1;
/// Levels below zero leave bytes that repeat nothing as they are.
pub(super) const MATCHES_ONLY_LEVEL: i32 = -1;
/// In a frame header's descriptor, and as its window descriptor (RFC 8878, section 3.1.1.1).
const SINGLE_SEGMENT: u8 = 0x20;
const WINDOW_128_MIB: u8 = 0x88;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(LEVEL).expect("the level exists"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// A frame's stored bytes: compressed if that saves an eighth, and otherwise as they are.
pub fn compress(raw: &[u8], level: i32) -> Cow<'_, [u8]> {
    let compress = |zstd: &mut Compressor<'_>| zstd.set_compression_level(level).and_then(|()| zstd.compress(raw));
    let compressed = COMPRESSOR.with_borrow_mut(compress).expect("compressing to memory");
    if compressed.len() < raw.len() - raw.len() / 8 { Cow::Owned(compressed) } else { Cow::Borrowed(raw) }
}

/// Never uses more than `raw_len` bytes, whatever the compressed bytes claim: one-shot decoding needs no window.
pub fn decompress(stored: &[u8], raw_len: usize) -> Result<Cow<'_, [u8]>, Invalid> {
    if stored.len() == raw_len {
        return Ok(Cow::Borrowed(stored));
    }
    // The library would go on through further frames and skip others, where another decoder might stop.
    if find_frame_compressed_size(stored) != Ok(stored.len()) || !stored.starts_with(&MAGICNUMBER.to_le_bytes()) {
        return Err(Invalid::Compression);
    }
    // The library's own limit on the window is lower on 32-bit machines. A single segment declares no window.
    if matches!(stored[4..], [flags, window, ..] if flags & SINGLE_SEGMENT == 0 && window > WINDOW_128_MIB) {
        return Err(Invalid::Compression);
    }
    let mut raw = Vec::with_capacity(raw_len);
    match DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(stored, &mut raw)) {
        Ok(len) if len == raw_len => Ok(Cow::Owned(raw)),
        _ => Err(Invalid::Compression),
    }
}
