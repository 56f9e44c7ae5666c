//! The site that each other plant stated when it was last linked.
//!
//! That goes before what its chain declares. A plant declares only once it is ready and has keepers, and its highest
//! declaration may be on a branch that it has abandoned.

use crate::Replica;
use icu_normalizer::ComposingNormalizerBorrowed;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_exchange::{PlantLink, PlantStart};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Site, WriterId};

const NOTE: &str = "sites";

/// One spelling for all that differ only in case, in outer spaces or in how letters are composed.
pub fn fold_site_name(name: &str) -> String {
    let form = ComposingNormalizerBorrowed::new_nfkc();
    // Only capitals make `ß` and `ss` alike, and the capital `ẞ` must first become `ß`.
    form.normalize(&form.normalize(name).trim().to_lowercase().to_uppercase().to_lowercase()).into_owned()
}

/// A plant has several if its clones disagree.
type Names = BTreeMap<WriterId, BTreeSet<Option<String>>>;

#[derive(Default)]
pub(super) struct Stated {
    /// None until the note has been read.
    names: Option<Names>,
    /// Those that were linked at the last look.
    starts: Vec<PlantStart>,
}

impl Stated {
    pub fn has_looked_at(&self, start: PlantStart) -> bool {
        self.starts.contains(&start)
    }

    /// Returns the plants whose word has changed, each with whether it had given one before.
    pub fn look(&mut self, replica: &Replica, links: &[PlantLink<'_>]) -> Vec<(WriterId, bool)> {
        let saved = || replica.note(NOTE).and_then(|note| Names::from_cbor(&note).ok()).unwrap_or_default();
        let (names, mut now) = (self.names.get_or_insert_with(saved), Names::new());
        let starts = links.iter().map(|link| (link.enrolment.id(), link.start));
        if !starts.clone().eq(self.starts.iter().copied()) {
            self.starts = starts.collect();
            links
                .iter()
                .for_each(|it| _ = now.entry(it.enrolment.id()).or_default().insert(it.site.map(fold_site_name)));
        }
        now.retain(|id, stated| names.get(id) != Some(stated));
        now.into_iter().map(|(id, stated)| (id, names.insert(id, stated).is_some())).collect()
    }

    /// Saves them for a start that is cut off. If that fails, such a start goes by the declarations.
    pub fn saver(&self) -> impl FnOnce(&Replica) + use<> {
        let note = self.names.clone().unwrap_or_default().to_cbor();
        move |replica| drop(replica.set_note(NOTE, Some(&note)))
    }

    /// None if the plant runs at several sites, so that a copy on it may be at any.
    pub fn site_of(&self, plant: WriterId, declared: Site) -> Option<Site> {
        let Some(stated) = self.names.as_ref().and_then(|names| names.get(&plant)) else { return Some(declared) };
        let name = stated.first().filter(|_| stated.len() == 1)?;
        Some(renamed(declared, name.clone()))
    }
}

/// A plant whose site has another name may have moved, so what it has measured no longer holds.
pub(super) fn renamed(declared: Site, name: Option<String>) -> Site {
    if declared.name == name { declared } else { Site { name, ..Site::default() } }
}

#[cfg(test)]
mod tests {
    use super::fold_site_name;

    #[test]
    fn spellings_of_one_name_are_one_site() {
        assert_eq!(["Gießen", " GIESSEN ", "GIEẞEN"].map(fold_site_name), ["giessen"; 3]);
        assert_eq!(["Z\u{fc}rich", "ZU\u{308}RICH"].map(fold_site_name), ["z\u{fc}rich"; 2]);
        assert_eq!(fold_site_name("ΒΟΛΟΣ"), fold_site_name("βολοσ"));
        assert_ne!(fold_site_name("Zurich"), fold_site_name("Zürich"));
    }
}
