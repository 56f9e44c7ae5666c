//! The photos that a suffix cites.

use super::{Mention, Verified};
use std::collections::BTreeSet;
use twinlaw_history::PhotoId;

impl Verified {
    /// Those that it cites and does not bring, in ascending order.
    pub fn absent_photos(&self) -> Vec<PhotoId> {
        let (cited, brought) = self.photos();
        cited.difference(&brought).copied().collect()
    }

    /// Whether it brings one that it does not cite.
    pub fn has_uncited_photos(&self) -> bool {
        let (cited, brought) = self.photos();
        !brought.is_subset(&cited)
    }

    pub fn brought_photos(&self) -> BTreeSet<PhotoId> {
        self.photos().1
    }

    /// Those that a plant says it has read back from the archives.
    pub fn archived_photos(&self) -> impl Iterator<Item = PhotoId> {
        let mentions = self.facts().packs.iter().flat_map(|pack| &pack.mentions);
        mentions.filter_map(|(_, it)| if let Mention::ArchivedPhoto(photo) = it { Some(*photo) } else { None })
    }

    fn photos(&self) -> (BTreeSet<PhotoId>, BTreeSet<PhotoId>) {
        let (mut cited, mut brought) = (BTreeSet::new(), BTreeSet::new());
        for (_, mention) in self.facts().packs.iter().flat_map(|pack| &pack.mentions) {
            match mention {
                Mention::CitedPhoto(photo, _) => _ = cited.insert(*photo),
                Mention::Photo(photo) => _ = brought.insert(*photo),
                _ => {}
            }
        }
        (cited, brought)
    }
}
