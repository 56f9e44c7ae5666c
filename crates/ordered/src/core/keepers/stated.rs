//! The site that each other plant stated when it was last linked.
//!
//! That goes before what its chain declares. A plant declares only once it is ready and has keepers, and its highest
//! declaration may be on a branch that it has abandoned. But a plant that is not linked may have moved since, so if
//! it has declared another site, it counts for neither.

use crate::Plant;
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
    let folded = form.normalize(name).trim().to_lowercase().to_uppercase().to_lowercase();
    // The Turkish capital of `i` keeps its dot as a mark of its own.
    form.normalize(&folded.replace("i\u{307}", "i")).into_owned()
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

    pub fn is_linked(&self, plant: WriterId) -> bool {
        self.starts.iter().any(|(id, _)| *id == plant)
    }

    /// Returns the plants whose word has changed, each with whether it had given one before.
    pub fn look(&mut self, replica: &Plant, links: &[PlantLink<'_>]) -> Vec<(WriterId, bool)> {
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
    pub fn saver(&self) -> impl FnOnce(&Plant) + use<> {
        let note = self.names.clone().unwrap_or_default().to_cbor();
        move |replica| drop(replica.set_note(NOTE, Some(&note)))
    }

    fn of(&self, plant: WriterId) -> Option<&BTreeSet<Option<String>>> {
        self.names.as_ref()?.get(&plant)
    }

    /// Whether the plant has declared a name that it did not state.
    pub fn disputes(&self, plant: WriterId, declared: &Site) -> bool {
        declared.name.is_some() && self.of(plant).is_some_and(|stated| !stated.contains(&declared.name))
    }

    /// None if the plant may be at any of several sites.
    pub fn site_of(&self, plant: WriterId, declared: Site) -> Option<Site> {
        let Some(stated) = self.of(plant) else { return Some(declared) };
        let is_sure = stated.len() == 1 && (self.is_linked(plant) || !self.disputes(plant, &declared));
        let name = stated.first().filter(|_| is_sure)?;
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
        assert_eq!(["İzmir", "İZMİR", "IZMIR"].map(fold_site_name), ["izmir"; 3]);
        assert_ne!(fold_site_name("Zurich"), fold_site_name("Zürich"));
    }
}
