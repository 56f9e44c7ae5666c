//! What a download is for. It is handed back when the download ends.

use super::{Cargo, spill};
use crate::message::ChainTip;
use twinlaw_history::{Tip, WriterId};

#[derive(Debug)]
pub(crate) enum Purpose {
    /// With `shelve`, a suffix that cannot be admitted is held durably.
    Chain {
        writer: WriterId,
        tips: Vec<Tip>,
        shelve: bool,
    },
    Stream {
        tips: Vec<ChainTip>,
        everything: bool,
        shelve: bool,
    },
    /// Ticks that a release waits for. They most likely come by another way too, so nothing follows if it fails.
    Chase,
    Photos,
    /// A photo that somebody waits for, and that this plant will not keep.
    SoughtPhoto,
    Causes,
    Mend,
}

impl Purpose {
    /// What rests if the disk cannot take this download.
    pub(super) fn cargo(&self) -> Option<Cargo> {
        match self {
            Purpose::Chain { writer, .. } => Some(Cargo::Chain(*writer)),
            Purpose::Stream { .. } => Some(Cargo::Stream),
            Purpose::Photos => Some(Cargo::Photos),
            Purpose::Chase | Purpose::SoughtPhoto | Purpose::Causes | Purpose::Mend => None,
        }
    }

    pub(super) fn resume_key(&self, peer: impl FnOnce() -> WriterId) -> Option<ResumeKey> {
        match self {
            Purpose::Chain { writer, .. } => Some(ResumeKey::Chain(*writer)),
            Purpose::Stream { .. } => Some(ResumeKey::Stream),
            Purpose::Photos => Some(ResumeKey::Photos(peer())),
            Purpose::Causes => Some(ResumeKey::Causes(peer())),
            Purpose::Chase | Purpose::SoughtPhoto | Purpose::Mend => None,
        }
    }
}

/// Which later transfer may start with the same bytes. The sender checks that it does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ResumeKey {
    Chain(WriterId),
    Stream,
    Photos(WriterId),
    Causes(WriterId),
}

impl ResumeKey {
    pub fn to_bytes(self) -> spill::Key {
        let (kind, writer) = match self {
            ResumeKey::Chain(writer) => (0, writer),
            ResumeKey::Stream => (1, WriterId::default()),
            ResumeKey::Photos(peer) => (2, peer),
            ResumeKey::Causes(peer) => (3, peer),
        };
        std::array::from_fn(|index| index.checked_sub(1).map_or(kind, |index| writer.0[index]))
    }

    pub fn from_bytes([kind, writer @ ..]: spill::Key) -> Option<ResumeKey> {
        let writer = WriterId(writer);
        [ResumeKey::Chain(writer), ResumeKey::Stream, ResumeKey::Photos(writer), ResumeKey::Causes(writer)]
            .get(usize::from(kind))
            .copied()
    }
}
