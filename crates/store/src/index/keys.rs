//! What the index's rows are filed under.

use siphasher::sip::SipHasher13;
use twinlaw_history::Run;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What a row is about. All rows also have the position of their record in the log.
///
/// | topic | key from | number | item | count | print |
/// | --- | --- | --- | --- | --- | --- |
/// | run | part | last height | its index | entries | 48 bits of the last id, 16 of the header |
/// | seal | writer | seal number | record size, low bits | branch | the seal's id |
/// | witness | witnessed writer | witnessed number | its index | | |
/// | plan, photo | its id | | its index | | the same id |
/// | order | its key's id, in 48 bits | | its index | | |
/// | memo | its key | | | | |
/// | dictionary | nothing | | | | |
/// | adoption | the adopted run's writer | | its index | | the writer |
#[derive(Debug, Clone, Copy)]
pub enum Topic {
    Run = 1,
    Seal,
    Witness,
    Plan,
    Photo,
    Order,
    Memo,
    Adoption,
    Dictionary,
}

const HEADER_PRINT: u64 = 0xffff;

/// Hashes with a secret salt, so that no sender can aim at a collision or at one bucket.
#[derive(Debug, Clone, Copy)]
pub struct Keys {
    pub salt: u64,
}

impl Keys {
    /// The bit that is set in the keys of seals and orders, and in no others.
    pub const PACKED: u64 = 1 << 15;

    /// Whether a segment keeps the key's rows in packed blocks.
    pub fn is_packed(key: u64) -> bool {
        key & Keys::PACKED != 0
    }

    /// Writers choose the names of parts, so this is a hash that was made to withstand chosen input.
    pub fn key(self, topic: Topic, name: &[u8]) -> u64 {
        let hash = SipHasher13::new_with_keys(self.salt, topic as u64).hash(name);
        match topic {
            Topic::Seal => hash | Keys::PACKED,
            // Whoever finds an order's row checks the key in its run.
            Topic::Order => hash & !0xffff | Keys::PACKED,
            _ => hash & !Keys::PACKED,
        }
    }

    /// Stands for an id. An id that is not held matches a given row's print by a chance of 2^-48 at most.
    pub fn print(self, id: &[u8; 32]) -> u64 {
        xxh3_64_with_seed(id, self.salt) & !HEADER_PRINT
    }

    /// Runs can share entries only if they agree in the bits that this adds to the print of their last id.
    pub fn print_of(self, run: &Run) -> u64 {
        self.prints_of(run).0
    }

    /// The same, with more such bits than a row has room for.
    pub fn prints_of(self, run: &Run) -> (u64, u32) {
        let header = xxh3_64_with_seed(run.header_bytes(), self.print(&run.writer().0));
        (self.print(&run.last().id.0) | header & HEADER_PRINT, (header >> 32) as u32)
    }

    pub fn same_id(print: u64, other: u64) -> bool {
        (print ^ other) & !HEADER_PRINT == 0
    }

    /// The [`Keys::print`] of the last id, from a run's print.
    pub fn id_print(print: u64) -> u64 {
        print & !HEADER_PRINT
    }

    pub fn header_print(print: u64) -> u64 {
        print & HEADER_PRINT
    }
}
