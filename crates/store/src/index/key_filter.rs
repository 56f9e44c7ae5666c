//! Tells from memory that a segment has no packed row with some key.
//!
//! Nearly every order has a new key, and finding that out would otherwise take a search and half a block's decoding in
//! every segment. A filter is not stored. It is made from the rows, on a thread that has time to spare.

use super::bucket_of;
use super::packed::Packed;
use crate::Result;

/// About 13 bits for each order, so that one new key in a hundred passes.
const WORDS_FOR_A_BLOCK: usize = 9;
/// A larger segment gets no filter, so none takes more than 72 MiB.
const BLOCKS_MAX: usize = 1 << 20;

pub(super) struct KeyFilter(Box<[u64]>);

/// The low 16 bits are alike in the keys of all orders, and the high ones choose the word.
fn bits_of(key: u64) -> u64 {
    [16, 22, 28, 34].into_iter().fold(0, |bits, shift| bits | 1 << (key >> shift & 63))
}

impl KeyFilter {
    pub fn of(packed: Packed<'_>) -> Result<KeyFilter> {
        let blocks = packed.blocks.len();
        if blocks > BLOCKS_MAX {
            return Ok(KeyFilter([u64::MAX].into()));
        }
        let mut words = vec![0; blocks * WORDS_FOR_A_BLOCK + 1];
        for block in 0..blocks {
            for row in packed.rows(block)? {
                let word = bucket_of(row.key(), words.len());
                words[word] |= bits_of(row.key());
            }
        }
        Ok(KeyFilter(words.into()))
    }

    pub fn may_have(&self, key: u64) -> bool {
        self.0[bucket_of(key, self.0.len())] & bits_of(key) == bits_of(key)
    }
}

#[cfg(test)]
mod tests {
    use super::super::packed::Packer;
    use super::super::{Keys, Row, SegmentInfo};
    use super::*;

    #[test]
    fn it_passes_every_key_of_the_rows_and_few_others() {
        let info = SegmentInfo { number: 1, level: 0, rows: 0, packed_blocks: 0, end: 0 };
        let (mut rng, mut packer) = (fastrand::Rng::with_seed(1), Packer::new());
        let mut keys: Vec<_> = (0..20_000).map(|_| rng.u64(..) << 16 | Keys::PACKED).collect();
        let others = keys.split_off(10_000);
        keys.sort_unstable();
        keys.iter().for_each(|key| packer.push(&info, &Row::new(*key, 0, 3, rng.u64(..1 << 24), 0, 0)));
        packer.close(&info);
        let filter = KeyFilter::of(Packed { info: &info, blocks: packer.full.as_chunks().0 }).unwrap();
        assert!(keys.iter().all(|key| filter.may_have(*key)));
        assert!(others.iter().filter(|key| filter.may_have(**key)).count() < 300);
        packer.full[700] ^= 1;
        assert!(KeyFilter::of(Packed { info: &info, blocks: packer.full.as_chunks().0 }).is_err());
    }
}
