//! Which plants could take a tick now.
//!
//! Looking at every link costs in proportion to the fleet, so it is done a few times a second and not for each message.

use std::collections::{BTreeMap, BTreeSet};
use twinlaw_exchange::{PlantLink, PlantStart, Unfit};
use twinlaw_history::WriterId;

/// A link that breaks is often back at once, so its plant stays in reach this long.
const RELINK_MS: u64 = 500;
/// The same for a link through a broker. It may be the broker that has died, and another takes many round trips.
const BROKERED_RELINK_MS: u64 = 3_000;

/// Another plant, as it was when it was last seen.
#[derive(Debug, Clone, Copy)]
pub(super) struct Neighbour {
    pub id: WriterId,
    pub start: u64,
    pub round_trip_ms: Option<u64>,
    /// It is linked, and has spoken lately.
    pub responsive: bool,
    /// It is silent, but its machine is not.
    pub is_paused: bool,
    /// Its link goes through another plant, so its silence may be only that plant's.
    pub is_brokered: bool,
    pub ready: bool,
    pub unfit: Option<Unfit>,
    pub busy: bool,
    pub commit_ms: u64,
    pub is_hub: bool,
    pub lagging: bool,
    pub vouches: bool,
    /// It is not stalled, and has not said that it cannot take a tick, or has said since that it has one.
    pub can_write: bool,
    /// `--keeper` allows it.
    pub may_keep: bool,
    greeted_ms: u64,
    /// Until when it stays in reach if its link ends.
    stays_ms: u64,
}

impl Neighbour {
    /// How long it should take to say that it has a tick.
    pub fn answer_ms(&self) -> Option<u64> {
        Some(self.round_trip_ms? + self.commit_ms)
    }

    /// Whether there is evidence that what this plant sends still gets there.
    pub fn is_reached(&self) -> bool {
        self.responsive || self.is_paused
    }

    /// Whether it could be a keeper now.
    pub fn is_able(&self) -> bool {
        self.responsive && self.vouches && self.may_keep && self.can_write && self.unfit.is_none()
    }
}

#[derive(Default)]
pub(super) struct Reach {
    /// A plant and its clone each have a link, and what is true of one need not be of the other.
    starts: BTreeMap<PlantStart, Neighbour>,
    failed: BTreeSet<PlantStart>,
    /// When the links were last looked at, and for how long they are known to have stayed so.
    looked_ms: u64,
    unchanged_ms: u64,
    /// The best start of each plant.
    plants: BTreeMap<WriterId, Neighbour>,
    /// Plants in whose place a new enrolment of the same name is linked, each with that one.
    replaced: BTreeMap<WriterId, WriterId>,
}

impl Reach {
    /// Returns the plants whose link has ended or is another one. Each may have lost its disk.
    pub fn look<'a>(
        &mut self,
        links: impl Iterator<Item = PlantLink<'a>>,
        named: impl Iterator<Item = (WriterId, &'a str)>,
        may_keep: impl Fn(&str) -> bool,
        now_ms: u64,
    ) -> BTreeSet<WriterId> {
        let (before, mut names) = (std::mem::take(&mut self.starts), BTreeMap::new());
        for link in links {
            let (id, name) = (link.enrolment.id(), link.enrolment.name());
            let PlantLink { start, round_trip_ms, responsive, ready, busy, lagging, greeted_ms, .. } = link;
            let (vouches, may_keep) = (link.standing.vouches, may_keep(name));
            let (can_write, stays_ms) = (true, now_ms + if link.is_brokered { BROKERED_RELINK_MS } else { RELINK_MS });
            self.starts.insert(
                (id, start),
                Neighbour {
                    id,
                    start,
                    round_trip_ms,
                    responsive,
                    is_paused: link.is_paused,
                    is_brokered: link.is_brokered,
                    busy,
                    commit_ms: link.commit_ms,
                    is_hub: link.is_hub,
                    lagging,
                    ready,
                    unfit: link.unfit,
                    vouches,
                    can_write,
                    may_keep,
                    greeted_ms,
                    stays_ms,
                },
            );
            names.insert(name, id);
        }
        let linked = BTreeSet::from_iter(self.starts.keys().map(|(id, _)| *id));
        let absent = named.filter(|(id, _)| !linked.contains(id));
        self.replaced = absent.filter_map(|(id, name)| Some((id, *names.get(name)?))).collect();
        let mut changed = BTreeSet::new();
        let unchanged_ms = std::mem::take(&mut self.unchanged_ms);
        self.looked_ms = now_ms;
        for (start, mut old) in before {
            old.stays_ms += if old.responsive { unchanged_ms } else { 0 };
            if self.starts.get(&start).is_none_or(|new| new.greeted_ms != old.greeted_ms) {
                changed.insert(old.id);
                self.failed.remove(&start);
            }
            if now_ms < old.stays_ms && !linked.contains(&old.id) {
                self.starts.insert(start, Neighbour { responsive: false, is_paused: false, ..old });
            }
        }
        self.failed.retain(|start| self.starts.contains_key(start));
        self.choose_starts();
        changed
    }

    /// Stands in for a look that would find every link as it was.
    pub fn on_unchanged(&mut self, now_ms: u64) {
        self.unchanged_ms = now_ms - self.looked_ms;
    }

    fn choose_starts(&mut self) {
        let rank = |it: &Neighbour| (it.can_write, it.responsive, it.vouches, it.ready);
        self.plants.clear();
        for (start, seen) in &self.starts {
            let can_write = !self.failed.contains(start) && seen.unfit != Some(Unfit::Stalled);
            let seen = Neighbour { can_write, ..*seen };
            let best = self.plants.entry(seen.id).or_insert(seen);
            if rank(&seen) > rank(best) {
                *best = seen;
            }
        }
    }

    pub fn set_can_write(&mut self, start: PlantStart, can_write: bool) {
        if if can_write { self.failed.remove(&start) } else { self.failed.insert(start) } {
            self.choose_starts();
        }
    }

    /// The plants of which some start cannot write.
    pub fn failed(&self) -> impl Iterator<Item = WriterId> {
        self.failed.iter().map(|(id, _)| *id)
    }

    pub fn forget_failures(&mut self) {
        if !std::mem::take(&mut self.failed).is_empty() {
            self.choose_starts();
        }
    }

    /// A plant that is linked, or was a moment ago. One that is silent may only be slow, until its link is given up.
    pub fn get(&self, id: WriterId) -> Option<&Neighbour> {
        self.plants.get(&id)
    }

    pub fn all(&self) -> impl Iterator<Item = &Neighbour> {
        self.plants.values()
    }

    /// The enrolment that is linked in this one's place, or else this one.
    pub fn successor(&self, id: WriterId) -> WriterId {
        self.replaced.get(&id).copied().unwrap_or(id)
    }
}
