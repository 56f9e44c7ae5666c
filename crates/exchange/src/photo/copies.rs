//! What a plant knows of a second copy of each writer's photos. A carrier may let go of a pack only once two plants have
//! both the pack and its photos.

use std::collections::BTreeMap;
use twinlaw_history::{PhotoId, Tip, WriterId};
use twinlaw_store::{SealFacts, Snapshot};

/// The branches of one writer's chain that are remembered. One that is forgotten is asked about again.
const BRANCHES_MAX: usize = 4;

/// Another plant has the photos that a chain cites through `tip`, but for these.
#[derive(Debug)]
struct Copied {
    tip: Tip,
    lacked: Vec<PhotoId>,
}

#[derive(Debug, Default)]
pub(super) struct Copies {
    /// The newest first.
    by_writer: BTreeMap<WriterId, Vec<Copied>>,
}

impl Copies {
    /// A pack that cites no photo needs no question, if its chain needed none before it.
    pub fn on_pack_without_photos(&mut self, seal: &SealFacts) {
        if seal.previous.is_none() {
            return self.remember(seal.writer, Copied { tip: seal.tip, lacked: Vec::new() });
        }
        let mut known = self.by_writer.get_mut(&seal.writer).into_iter().flatten();
        if let Some(copied) = known.find(|copied| Some(copied.tip) == seal.previous) {
            copied.tip = seal.tip;
        }
    }

    /// Another plant holds this chain through `tip`, and lacks only these of its writer's photos.
    pub fn on_answer(&mut self, writer: WriterId, tip: Tip, lacked: Vec<PhotoId>, held: &Snapshot) {
        if let Some(known) = self.by_writer.get_mut(&writer) {
            known.retain(|copied| !held.descends(writer, tip, copied.tip).is_yes());
        }
        self.remember(writer, Copied { tip, lacked });
    }

    fn remember(&mut self, writer: WriterId, copied: Copied) {
        let known = self.by_writer.entry(writer).or_default();
        known.insert(0, copied);
        known.truncate(BRANCHES_MAX);
    }

    /// The latest seal up to `tip` through which another plant has each photo on this one's disk. Any other photo is
    /// archived or may be gone for good, and must not keep a carrier from letting go. So the answer needs no block of an archive.
    pub fn through(&self, writer: WriterId, tip: Tip, held: &Snapshot) -> Option<Tip> {
        let is_on_branch = |copied: &&Copied| held.descends(writer, tip.max(copied.tip), tip.min(copied.tip)).is_yes();
        let is_whole = |copied: &&Copied| copied.lacked.iter().all(|id| held.stores_photo(*id).is_no());
        self.by_writer.get(&writer)?.iter().filter(is_on_branch).filter(is_whole).map(|it| tip.min(it.tip)).max()
    }
}
