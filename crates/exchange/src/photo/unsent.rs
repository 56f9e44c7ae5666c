//! The photos that a tablet names to a plant as the last of its shift leaves, so that its link is not idle while the plant
//! checks and commits the shift.
//!
//! The names are only a hint. A plant that has admitted a shift asks for each cited photo that it still lacks.

use super::Photos;
use super::holders::WORD_PHOTOS_MAX;
use crate::{Class, Commit, Host, Node};
use std::collections::BTreeSet;
use twinlaw_history::{Pack, PhotoId, SealNumber, Tip};
use twinlaw_store::Error;

/// A photo that this tablet's own chain cites, after the number of the seal that cites it.
type Cited = (SealNumber, PhotoId);

/// The latest [`WORD_PHOTOS_MAX`] photos at most.
#[derive(Default)]
pub(crate) struct Unsent(BTreeSet<Cited>);

fn cited_after(host: &dyn Host, delivered: Vec<Tip>) -> Result<Vec<Cited>, Error> {
    let (log, mut cited) = (host.store().snapshot(), Vec::new());
    for pack in log.missing(&[(host.identity().id(), delivered)]) {
        let pack = pack?;
        let number = pack.tip()?.number;
        Pack::parse(pack.bytes, log.fleet())?.revisit::<Error>(|_, item| {
            cited.extend(item.run().into_iter().flat_map(|run| &run.summary().photos).map(|(id, _)| (number, *id)));
            Ok(())
        })?;
    }
    Ok(cited)
}

impl Unsent {
    /// Finds the photos that an earlier process sealed after the `delivered` seals.
    pub fn load(node: &mut Node, delivered: &[Tip]) {
        if node.view().tips(node.me()).iter().any(|tip| !delivered.contains(tip)) {
            let delivered = delivered.to_vec();
            let read = move |host: &dyn Host| cited_after(host, delivered).unwrap_or_default();
            node.job(Class::Heavy, read, |photos: &mut Photos, _, cited| photos.unsent.add(cited));
        }
    }

    pub fn on_own_commit(&mut self, commit: &Commit) {
        if let Some(seal) = commit.suffix.seals().last() {
            self.add(commit.suffix.attached_photos().map(|id| (seal.tip.number, id)));
        }
    }

    fn add(&mut self, cited: impl IntoIterator<Item = Cited>) {
        self.0.extend(cited);
        while self.0.len() > WORD_PHOTOS_MAX {
            self.0.pop_first();
        }
    }

    /// Those of the seals that a plant with this locator lacks.
    pub fn beyond(&self, locator: &[Tip]) -> Vec<PhotoId> {
        let held = locator.iter().map(|tip| tip.number).max();
        self.0.iter().filter(|(number, _)| Some(*number) > held).map(|(_, id)| *id).collect()
    }
}
