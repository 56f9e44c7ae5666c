//! The photos that a suffix cites.

use super::{Mention, Verified};
use std::collections::BTreeSet;
use twinlaw_history::PhotoId;

impl Verified {
    /// Those that it cites and does not bring, in ascending order.
    pub fn absent_photos(&self) -> Vec<PhotoId> {
        let (mut cited, mut brought) = (BTreeSet::new(), BTreeSet::new());
        for (_, mention) in self.facts().packs.iter().flat_map(|pack| &pack.mentions) {
            match mention {
                Mention::CitedPhoto(photo, _) => _ = cited.insert(*photo),
                Mention::Photo(photo) => _ = brought.insert(*photo),
                _ => {}
            }
        }
        cited.difference(&brought).copied().collect()
    }
}
