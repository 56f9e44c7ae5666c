//! The keepers of a plant whose site has four plants or more, in a fleet of several sites.
//!
//! Such a site must start by itself after a power cut, though one machine is dead or its link to the others is down. Every
//! keeper has then restarted, and a start believes that only of two that had a tick. So three of four keepers must have each
//! tick, and at least three of the four are at the site, also while they are away.

use super::lists::{KEEPERS_MAX, may_keep};
use crate::core::PlantCore;
use std::collections::BTreeSet;
use twinlaw_history::{Keepers, WriterId};

const LOCAL_QUORUM: usize = 3;

/// A plant that may be a keeper.
#[derive(Clone, Copy)]
struct Candidate {
    id: WriterId,
    is_mate: bool,
    /// It could keep a tick now.
    is_able: bool,
}

/// The best come first. The fourth place goes to a plant elsewhere only for want of a mate that is able.
fn choose(candidates: &[Candidate]) -> Option<Vec<Candidate>> {
    let mut candidates = candidates.to_vec();
    candidates.sort_by_key(|it| (!it.is_mate, !it.is_able));
    let (mates, rest) = candidates.split_at_checked(LOCAL_QUORUM)?;
    let fourth = rest.iter().min_by_key(|it| !it.is_able)?;
    mates.iter().all(|it| it.is_mate).then(|| [mates, &[*fourth]].concat())
}

pub(super) enum Local {
    /// The plant is at no such site, or has yet to find enough of its mates.
    NotDue,
    Stays,
    Better(Keepers),
}

impl PlantCore {
    pub(super) fn local_list(&self) -> Local {
        let (me, keepers) = (self.replica.identity().id(), &self.plant.keepers);
        if !keepers.sites.are_several {
            return Local::NotDue;
        }
        let (latest, rested) = (&keepers.lists.now.keepers, keepers.lists.may_improve(self.now.steady_ms));
        let others = self.exchange.other_plants().iter();
        let mut others =
            Vec::from_iter(others.filter(|(id, name)| may_keep(&self.config.keepers, name) && !self.is_gone(**id)));
        others.sort_by_key(|(id, _)| {
            let round_trip_ms = keepers.reach.get(**id).and_then(|plant| plant.round_trip_ms).unwrap_or(u64::MAX);
            (rested && keepers.late.contains(id), !latest.plants.contains(id), round_trip_ms, **id < me, **id)
        });
        // A plant and its replacement are one.
        let mut names = BTreeSet::new();
        others.retain(|(_, name)| names.insert(*name));
        let candidate = |id: WriterId| Candidate {
            id,
            is_mate: keepers.sites.map.are_together(me, id),
            is_able: keepers.reach.get(id).is_some_and(|plant| plant.is_able() && plant.ready),
        };
        let Some(chosen) = choose(&Vec::from_iter(others.into_iter().map(|(id, _)| candidate(*id)))) else {
            return Local::NotDue;
        };
        let mut plants = Vec::from_iter(chosen.iter().map(|it| it.id));
        plants.sort_unstable();
        debug_assert_eq!(plants.len(), KEEPERS_MAX);
        let (able, is_local) = (chosen.iter().filter(|it| it.is_able).count(), latest.quorum == LOCAL_QUORUM);
        let able_now = latest.plants.iter().filter(|id| candidate(**id).is_able).count();
        let has_gone = latest.plants.iter().any(|id| self.is_gone(*id));
        match (able >= LOCAL_QUORUM, is_local) {
            (false, false) => Local::NotDue,
            (true, true) if plants == latest.plants || !(rested || has_gone || able > able_now) => Local::Stays,
            (false, true) => Local::Stays,
            (true, _) => Local::Better(Keepers { plants, quorum: LOCAL_QUORUM, site: None }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A mate is `m` and a plant elsewhere is `e`, in capitals if it is able.
    fn chosen(plants: &str) -> Option<String> {
        let candidate = |it: u8| Candidate { id: WriterId([it; 32]), is_mate: it | 32 == b'm', is_able: it & 32 == 0 };
        let chosen = choose(&Vec::from_iter(plants.bytes().map(candidate)))?;
        Some(chosen.iter().map(|it| char::from(it.id.0[0])).collect())
    }

    #[test]
    fn at_most_one_keeper_is_elsewhere_however_many_mates_are_away() {
        let lists = ["EEMMMM", "EEMMM", "EEmMMM", "EEmmmM", "eemMMM", "MMM", "EEMM"].map(chosen);
        let expected = [Some("MMMM"), Some("MMME"), Some("MMME"), Some("MmmE"), Some("MMMm"), None, None];
        assert_eq!(lists.each_ref().map(Option::as_deref), expected);
    }
}
