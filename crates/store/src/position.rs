use std::cmp::Ordering;
use twinlaw_archive::PackAt;
use twinlaw_history::cbor::{Codec, Malformed, Reader, Writer};

/// Marks a pack in the archive. The bits below have its era, and its index there.
const ARCHIVED: u64 = 1 << 62;

/// A byte offset in a node's pack log, or the place in the archive of a pack that is below the floor. It means nothing at
/// another node. Positions order causally, with the archive's before the log's. Their numbers do not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Default)]
pub struct LogPosition(pub u64);

impl LogPosition {
    pub(crate) fn archived(self) -> Option<PackAt> {
        (self.0 >> 62 == 1).then_some(PackAt { era: ((self.0 ^ ARCHIVED) >> 32) as u32, index: self.0 as u32 })
    }
}

impl From<PackAt> for LogPosition {
    fn from(at: PackAt) -> LogPosition {
        assert!(at.era < 1 << 30, "an era each second would take 34 years to get here");
        LogPosition(ARCHIVED | u64::from(at.era) << 32 | u64::from(at.index))
    }
}

impl Codec for LogPosition {
    fn encode(&self, w: &mut Writer<'_>) {
        self.0.encode(w);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        u64::decode(r).map(LogPosition)
    }
}

impl Ord for LogPosition {
    #[inline]
    fn cmp(&self, other: &LogPosition) -> Ordering {
        (self.0 ^ ARCHIVED).cmp(&(other.0 ^ ARCHIVED))
    }
}

impl PartialOrd for LogPosition {
    #[inline]
    fn partial_cmp(&self, other: &LogPosition) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
