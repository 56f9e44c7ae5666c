//! Which plants could take a tick now.
//!
//! Looking at every link costs in proportion to the fleet, so it is done a few times a second and not for each message.

use std::collections::{BTreeMap, BTreeSet};
use twinlaw_exchange::PlantLink;
use twinlaw_history::WriterId;

/// A link that breaks is often back at once, so its plant stays in reach this long.
const RELINK_MS: u64 = 500;

/// Another plant, as it was when it was last seen.
#[derive(Debug, Clone, Copy)]
pub(super) struct Neighbour {
    pub id: WriterId,
    pub round_trip_ms: Option<u64>,
    /// It is linked, and has spoken lately.
    pub responsive: bool,
    pub ready: bool,
    pub vouches: bool,
    /// `--keeper` allows it.
    pub may_keep: bool,
    greeted_ms: u64,
    seen_ms: u64,
}

#[derive(Default)]
pub(super) struct Reach {
    plants: BTreeMap<WriterId, Neighbour>,
    /// Plants in whose place a new enrolment of the same name is linked.
    replaced: BTreeSet<WriterId>,
}

impl Reach {
    /// Returns the plants whose link has ended or is another one. Each may have lost its disk.
    pub fn look<'a>(
        &mut self,
        links: impl Iterator<Item = PlantLink<'a>>,
        counted: &BTreeMap<WriterId, String>,
        may_keep: impl Fn(&str) -> bool,
        now_ms: u64,
    ) -> BTreeSet<WriterId> {
        let (before, mut names) = (std::mem::take(&mut self.plants), BTreeSet::new());
        for link in links {
            let (id, name) = (link.enrolment.id(), link.enrolment.name());
            let PlantLink { round_trip_ms, responsive, ready, greeted_ms, .. } = link;
            let (vouches, may_keep) = (link.standing.vouches, may_keep(name));
            let seen =
                Neighbour { id, round_trip_ms, responsive, ready, vouches, may_keep, greeted_ms, seen_ms: now_ms };
            // A plant and its clone each have a link.
            let known = self.plants.entry(id).or_insert(seen);
            if (responsive, vouches, ready) > (known.responsive, known.vouches, known.ready) {
                *known = seen;
            }
            names.insert(name);
        }
        let is_replaced =
            |(id, name): &(&WriterId, &String)| !self.plants.contains_key(id) && names.contains(&name[..]);
        self.replaced = counted.iter().filter(is_replaced).map(|(id, _)| *id).collect();
        let mut changed = BTreeSet::new();
        for (id, old) in before {
            if self.plants.get(&id).is_none_or(|new| new.greeted_ms != old.greeted_ms) {
                changed.insert(id);
            }
            if now_ms < old.seen_ms + RELINK_MS {
                self.plants.entry(id).or_insert(Neighbour { responsive: false, ..old });
            }
        }
        changed
    }

    /// A plant that is linked, or was a moment ago. One that is silent may only be slow, until its link is given up.
    pub fn get(&self, id: WriterId) -> Option<&Neighbour> {
        self.plants.get(&id)
    }

    pub fn all(&self) -> impl Iterator<Item = &Neighbour> {
        self.plants.values()
    }

    pub fn is_replaced(&self, id: WriterId) -> bool {
        self.replaced.contains(&id)
    }
}
