//! Deterministic CBOR (RFC 8949, 4.2.1), restricted to integers, byte and text strings, arrays, booleans and null.
//!
//! One value has one encoding. The [`Reader`] refuses every other, so bytes that decode are bytes that
//! [`Codec::encode`] would have written.

mod checked;
mod codec;
mod reader;
mod writer;

pub(crate) use checked::{len_of, len_of_number};
pub use codec::Codec;
pub use reader::Reader;
pub use writer::Writer;

/// Why bytes are not the canonical form of what was expected.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("expected {expected} at byte {offset}")]
pub struct Malformed {
    pub expected: &'static str,
    pub offset: usize,
}

const UNSIGNED: u8 = 0x00;
const NEGATIVE: u8 = 0x20;
const BYTES: u8 = 0x40;
const TEXT: u8 = 0x60;
const ARRAY: u8 = 0x80;
const FALSE: u8 = 0xf4;
const TRUE: u8 = 0xf5;
const NULL: u8 = 0xf6;
