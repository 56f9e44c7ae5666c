use crate::LogPosition;
use std::cmp::Ordering;

const ITEM_BITS: u32 = 24;
const COUNT_BITS: u32 = 16;
pub const MAX_ITEM: u32 = (1 << ITEM_BITS) - 1;
pub const MAX_NUMBER: u64 = (1 << (64 - ITEM_BITS)) - 1;
/// 256 TiB. Positions are never used twice, so this bounds all that one folder ever logs.
pub const MAX_POSITION: u64 = (1 << (64 - COUNT_BITS)) - 1;

/// The one shape of everything in the index, as it lies on disk. [`Keys`](super::Keys) gives the fields their meaning.
#[derive(Debug, Clone, Copy, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub struct Row([[u8; 8]; 4]);

impl Row {
    pub const BYTES: usize = size_of::<Row>();

    #[inline]
    pub fn new(key: u64, number: u64, item: u32, position: u64, count: u16, print: u64) -> Row {
        assert!(number <= MAX_NUMBER && item <= MAX_ITEM, "the format limits heights, seal numbers and items");
        assert!(position <= MAX_POSITION, "no record is indexed past the last position");
        let words = [key, number << ITEM_BITS | u64::from(item), position << COUNT_BITS | u64::from(count), print];
        Row(words.map(u64::to_le_bytes))
    }

    #[inline]
    fn word(&self, index: usize) -> u64 {
        u64::from_le_bytes(self.0[index])
    }

    #[inline]
    pub fn key(&self) -> u64 {
        self.word(0)
    }

    #[inline]
    pub fn number(&self) -> u64 {
        self.word(1) >> ITEM_BITS
    }

    #[inline]
    pub fn item(&self) -> u32 {
        self.word(1) as u32 & MAX_ITEM
    }

    #[inline]
    pub fn position(&self) -> LogPosition {
        LogPosition(self.word(2) >> COUNT_BITS)
    }

    #[inline]
    pub fn count(&self) -> u16 {
        self.word(2) as u16
    }

    /// For a run's row: the height of its first entry.
    #[inline]
    pub fn first_height(&self) -> u64 {
        (self.number() + 1).saturating_sub(self.count().into())
    }

    #[inline]
    pub fn print(&self) -> u64 {
        self.word(3)
    }

    /// Rows stay sorted if their positions are changed in a way that keeps their order.
    #[inline]
    pub fn at(mut self, position: u64) -> Row {
        debug_assert!(position <= MAX_POSITION, "no record is indexed past the last position");
        self.0[2] = (position << COUNT_BITS | u64::from(self.count())).to_le_bytes();
        self
    }
}

impl Ord for Row {
    #[inline]
    fn cmp(&self, other: &Row) -> Ordering {
        let rest = |row: &Row| (row.word(1), row.word(2), row.word(3));
        self.key().cmp(&other.key()).then_with(|| rest(self).cmp(&rest(other)))
    }
}

impl PartialOrd for Row {
    #[inline]
    fn partial_cmp(&self, other: &Row) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
