//! A plant's search for lines of eras that have no certificate. It merges those as it would a file.

use super::merging::holds_seals;
use super::places::Places;
use crate::Plant;
use std::collections::BTreeSet;
use twinlaw_archive::{Archive, EraId, Error, StraySearch};
use twinlaw_history::Hash;
use twinlaw_replica::Result;

/// A round looks at about this many objects, so a large archive keeps no plant from taking holds.
const ROUND_OBJECTS: usize = 4_096;

/// How far the places that now have ids have been searched.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) enum Searched {
    #[default]
    Not,
    /// With why the last step failed, if it did.
    Partly(Option<String>),
    /// With the tips of the lines of which this plant lacks something.
    Wholly(BTreeSet<EraId>),
}

impl Searched {
    pub fn lacked(&self) -> impl Iterator<Item = EraId> + use<> {
        let Searched::Wholly(tips) = self else { return BTreeSet::new().into_iter() };
        tips.clone().into_iter()
    }

    pub fn why_unfinished(&self) -> Option<String> {
        let Searched::Partly(failure) = self else { return None };
        let failure = failure.as_ref().map_or(String::new(), |it| format!(", but {it}"));
        Some(format!("It is searching the archives for eras with no certificate{failure}"))
    }
}

#[derive(Default)]
pub(super) struct Strays {
    /// Of the places that are being searched.
    ids: BTreeSet<Hash>,
    search: StraySearch,
    pub searched: Searched,
}

impl Strays {
    /// Call this in each round. The search goes on only if it `is_wanted`.
    pub fn review(&mut self, replica: &Plant, all: &Archive, places: &Places, is_wanted: bool) -> Result<()> {
        let ids = places.ids();
        if !ids.is_subset(&self.ids) {
            *self = Strays { ids: ids.clone(), ..Strays::default() };
        }
        if ids.is_empty() && self.ids.is_empty() {
            self.searched = Searched::Wholly(BTreeSet::new());
            return Ok(());
        }
        if is_wanted && !matches!(self.searched, Searched::Wholly(_)) {
            // A place that is left out now is searched once it is back.
            self.ids = ids;
            self.searched = self.step(replica, all, places).unwrap_or_else(|it| Searched::Partly(Some(it.to_string())));
        }
        for tip in self.searched.lacked() {
            let archive = &places.usable(all)?;
            let Some(era) = Error::unless_lost(archive.manifest(tip.manifest))? else {
                // The era before it is now the tip.
                *self = Strays::default();
                return Ok(());
            };
            if let Searched::Wholly(tips) = &mut self.searched
                && holds_seals(replica.store(), archive, &era)?
            {
                tips.remove(&tip);
            }
        }
        Ok(())
    }

    fn step(&mut self, replica: &Plant, all: &Archive, places: &Places) -> Result<Searched> {
        let (archive, fleet) = (places.usable(all)?, replica.identity().fleet());
        let tips = self.search.go_on(&archive, (fleet, &Vec::from_iter(places.tips().into_keys())), ROUND_OBJECTS);
        // The folder under a share that has gone meanwhile lists nothing, and does not fail.
        for index in 0..archive.places().len() {
            if archive.place_id(index, fleet, None).is_ok_and(|id| id.is_none()) {
                self.search = StraySearch::default();
                return Ok(Searched::Partly(Some("an archive is no longer mounted".to_owned())));
            }
        }
        Ok(tips?.map_or(Searched::Partly(None), |tips| Searched::Wholly(tips.into_iter().collect())))
    }
}
