//! Compressing a backlog for a long link.
//!
//! Ticks travel uncompressed, since one alone gains little. But each is much like the others, and a socket carries only a
//! few megabytes in a round trip.

use super::source::Piece;
use crate::MESSAGE_BYTES_MAX;
use bytes::Bytes;
use twinlaw_history::cbor::Codec;
use twinlaw_history::cbor_struct;
use twinlaw_history::compression::{QUICK_LEVEL, compress, decompress};

/// The pieces of one message.
#[derive(Debug, Clone)]
pub(crate) struct Squeezed {
    raw_bytes: u32,
    stored: Bytes,
}
cbor_struct!(Squeezed { raw_bytes, stored });

impl Squeezed {
    /// None if that saves too little, as with shifts.
    pub fn of(pieces: &Vec<Piece>) -> Option<Squeezed> {
        let raw = pieces.to_cbor();
        let (raw_bytes, stored) = (raw.len().try_into().ok()?, compress(&raw, QUICK_LEVEL));
        (stored.len() < raw.len()).then(|| Squeezed { raw_bytes, stored: stored.into_owned().into() })
    }

    /// None if it is malformed, or would not have fitted in a message as it was.
    pub fn expand(&self) -> Option<Vec<Piece>> {
        let raw_bytes = Some(self.raw_bytes as usize).filter(|bytes| *bytes <= MESSAGE_BYTES_MAX)?;
        Codec::from_cbor(&decompress(&self.stored, raw_bytes).ok()?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_come_back_as_they_were_unless_the_size_is_false() {
        let pieces = vec![(Bytes::from(vec![7; 900]), false), (Bytes::new(), true)];
        let squeezed = Squeezed::of(&pieces).unwrap();
        assert_eq!(squeezed.expand().unwrap(), pieces);
        for raw_bytes in [0, squeezed.raw_bytes - 1, squeezed.raw_bytes + 1, u32::MAX] {
            assert_eq!(Squeezed { raw_bytes, ..squeezed.clone() }.expand(), None);
        }
    }

    #[test]
    fn nothing_expands_past_the_size_of_a_message() {
        let squeezed = Squeezed::of(&vec![(Bytes::from(vec![0; MESSAGE_BYTES_MAX]), true)]).unwrap();
        assert_eq!(squeezed.expand(), None);
    }
}
