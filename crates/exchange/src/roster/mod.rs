//! The plants that count: those that have ever been linked to the fleet, less those that are revoked or retired.
//!
//! History cannot say who they are, since it also has the ticks of sites with no link. So each plant keeps a list in a
//! note, and gives it to every plant that it meets. Two lists merge in any order to the same result.
//!
//! A plant that joins needs over half of the fleet to hear of it. Any other can be added on one side of a split, unknown to
//! the other: a retired plant that comes back, a stranger that has already been ready, or one that was told to start alone. So
//! each of those leaves the sets of plants that counted before it. They are saved and passed on, until half of each has been heard.

mod events;
mod listing;
mod meeting;
#[cfg(test)]
mod tests;

pub(crate) use listing::{Listing, Member};

use listing::{Members, sets_of};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{WriterId, limits};

/// The most plants that are listed.
const MEMBERS_MAX: usize = 4_096;
/// Changes are passed on together, at most this often.
const TELL_MS: u64 = 200;
/// How long a note that could not be saved rests.
const SAVE_RETRY_MS: u64 = 1_000;

#[derive(Debug)]
pub(crate) struct Roster {
    own_name: String,
    members: Members,
    revoked: BTreeSet<WriterId>,
    /// The other plants that count, with their names. A replacement has the name of the plant that it replaces.
    counted: BTreeMap<WriterId, String>,
    has_changed: bool,
    /// The sets of plants that counted before a return, each with the time from which this plant has passed it on.
    earlier: BTreeMap<Vec<WriterId>, Option<u64>>,
    /// The plants that an operator has retired here while this list may be old.
    ordered: BTreeSet<WriterId>,
    /// The fleet knew this plant before its disk was lost or restored, and it has yet to meet over half of the others.
    has_forgotten: bool,
    /// The plants whose whole lists have come since the start, and whether each has last said that it may have forgotten plants.
    met: BTreeMap<WriterId, bool>,
    untold: BTreeSet<WriterId>,
    tell_ms: u64,
    is_saved: bool,
    /// None while the note is being saved.
    save_ms: Option<u64>,
}

impl Roster {
    pub fn new(own_name: &str, saved: Listing) -> Self {
        let mut roster = Roster {
            own_name: own_name.to_owned(),
            members: BTreeMap::new(),
            revoked: BTreeSet::new(),
            counted: BTreeMap::new(),
            has_changed: true,
            earlier: saved.earlier.into_iter().map(|plants| (plants, None)).collect(),
            ordered: BTreeSet::new(),
            has_forgotten: saved.has_forgotten,
            met: BTreeMap::new(),
            untold: BTreeSet::new(),
            tell_ms: 0,
            is_saved: true,
            save_ms: Some(0),
        };
        roster.merge(saved.members);
        (roster.untold, roster.is_saved) = (BTreeSet::new(), true);
        roster
    }

    pub fn counted(&self) -> &BTreeMap<WriterId, String> {
        &self.counted
    }

    /// The names under which a plant counts that has been ready.
    pub fn joined(&self) -> BTreeSet<&String> {
        self.counted.iter().filter(|(id, _)| !self.members[id].is_joining).map(|(_, name)| name).collect()
    }

    /// Whether the plants that count may have changed since the last call.
    pub fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// The names in each set of plants that counted before a return.
    pub fn earlier(&self) -> Vec<BTreeSet<String>> {
        self.earlier.keys().map(|plants| self.names_of(plants)).collect()
    }

    fn names_of(&self, plants: &[WriterId]) -> BTreeSet<String> {
        plants.iter().filter_map(|id| self.members.get(id)).map(Member::label).collect()
    }

    /// Forgets each earlier set of which half `were_told`, by what was passed on from the given time.
    pub fn forget_earlier(&mut self, now_ms: u64, were_told: impl Fn(&BTreeSet<String>, u64) -> bool) {
        for (plants, since_ms) in std::mem::take(&mut self.earlier) {
            let since_ms = since_ms.unwrap_or(now_ms);
            if were_told(&self.names_of(&plants), since_ms) {
                (self.is_saved, self.has_changed) = (false, true);
            } else {
                self.earlier.insert(plants, Some(since_ms));
            }
        }
    }

    pub fn name(&self, id: WriterId) -> Option<&str> {
        self.members.get(&id).map(|member| member.name.as_str()).filter(|name| !name.is_empty())
    }

    pub fn is_gone(&self, id: WriterId) -> bool {
        self.revoked.contains(&id) || self.members.get(&id).is_some_and(Member::is_retired)
    }

    pub fn members(&self) -> Vec<Member> {
        self.members.values().cloned().collect()
    }

    pub fn listing(&self, me: WriterId) -> Listing {
        self.telling(self.members(), me)
    }

    /// A plant learns that it has forgotten only from one that has not. So until it has been ready, it says that it may have.
    fn telling(&self, members: Vec<Member>, me: WriterId) -> Listing {
        let has_forgotten = self.has_forgotten || self.members.get(&me).is_none_or(|own| own.is_joining);
        Listing { has_forgotten, ..self.listing_of(members) }
    }

    fn listing_of(&self, members: Vec<Member>) -> Listing {
        Listing { members, earlier: self.earlier.keys().cloned().collect(), has_forgotten: self.has_forgotten }
    }

    /// A side that this plant was not on, and that is at most half of the plants, has no majority that it could miss.
    fn keep_earlier(&mut self, sets: impl IntoIterator<Item = Vec<WriterId>>, me: WriterId) {
        for plants in sets {
            let counted = plants.iter().filter(|id| self.counted.contains_key(id)).count();
            let matters = plants.contains(&me) || 2 * counted > self.joined().len() + 1;
            if matters && self.earlier.insert(plants, None).is_none() {
                (self.is_saved, self.has_changed) = (false, true);
            }
        }
    }

    /// Takes in what another plant has sent. A link can outlast its plant by seconds, so only a plant itself says that it
    /// is back. It hears of its retirement too.
    pub fn hear(&mut self, listing: Listing, me: WriterId, peer: WriterId) {
        self.met.entry(peer).and_modify(|has_forgotten| *has_forgotten = listing.has_forgotten);
        self.take_in(listing.members, listing.earlier, sets_of(&self.members).into(), me);
    }

    /// `sides` are the sets that have counted until now, which a return leaves behind.
    fn take_in(
        &mut self,
        members: Vec<Member>,
        mut earlier: Vec<Vec<WriterId>>,
        mut sides: Vec<Vec<WriterId>>,
        me: WriterId,
    ) {
        let is_back =
            |it: &Member| !it.is_retired() && it.turns > self.members.get(&it.id).map_or(0, |ours| ours.turns);
        let mut has_return = members.iter().any(is_back);
        let strangers = || members.iter().filter(|it| !self.members.contains_key(&it.id));
        let (has_stranger, has_ready_stranger) = (strangers().next().is_some(), strangers().any(|it| !it.is_joining));
        let has_joined = self.members.get(&me).is_some_and(|own| !own.is_joining);
        let before = (has_joined && has_ready_stranger).then(|| sets_of(&self.members));
        self.has_forgotten |= self.members.get(&me).is_some_and(|own| own.is_joining)
            && members.iter().any(|it| it.id == me && !it.is_joining);
        self.merge(members);
        if let Some(own) = self.members.get(&me).filter(|own| own.is_retired()).cloned() {
            has_return = true;
            sides.extend(sets_of(&self.members));
            self.set(own.after_turns(1));
        } else {
            earlier.extend(before.into_iter().flatten());
        }
        if has_return {
            earlier.append(&mut sides);
        }
        if has_return || has_stranger {
            self.keep_earlier(earlier, me);
        }
    }

    fn merge(&mut self, members: Vec<Member>) {
        for member in members.into_iter().filter(|member| member.name.len() <= limits::NAME_BYTES) {
            let member = match self.members.get(&member.id) {
                Some(ours) => ours.merged(&member),
                None if self.members.len() >= MEMBERS_MAX => continue,
                None => member,
            };
            if self.members.get(&member.id) != Some(&member) {
                self.set(member);
            }
        }
    }

    /// A hello can outlast its plant too, so this brings no retired plant back. Nor does it end a joining, since only a
    /// list says how that went.
    fn on_linked(&mut self, id: WriterId, name: &str, is_established: bool, me: WriterId) {
        let is_joining = !is_established || self.members.contains_key(&id);
        self.take_in(vec![Member { is_joining, ..Member::new(id, name) }], Vec::new(), Vec::new(), me);
    }

    /// This plant has been ready. If it `is_linked` to under half of those that have, it has not had their consent, and
    /// comes as one that returns.
    fn on_established(&mut self, me: WriterId, is_linked: impl Fn(WriterId) -> bool) {
        let Some(mut own) = self.members.get(&me).filter(|own| own.is_joining).cloned() else { return };
        if 2 * self.joined_among(is_linked) < self.joined().len() {
            self.keep_earlier(sets_of(&self.members), me);
            own = own.after_turns(2);
        }
        self.set(Member { is_joining: false, ..own });
    }

    fn joined_among(&self, is_among: impl Fn(WriterId) -> bool) -> usize {
        let among = self.counted.iter().filter(|(id, _)| !self.members[id].is_joining && is_among(**id));
        BTreeSet::from_iter(among.map(|(_, name)| name)).len()
    }

    /// Whether it may have been one of a majority that let plants join, and has met no other of that majority.
    pub fn may_miss_plants(&self) -> bool {
        self.has_forgotten
    }

    /// Whether another plant has said the same of itself.
    pub fn may_miss_plants_at(&self, name: &str) -> bool {
        self.met.iter().any(|(id, has_forgotten)| *has_forgotten && self.name(*id) == Some(name))
    }

    /// For a plant that is ready. One that may have forgotten too is no witness, unless there is nobody else to ask.
    fn recall_plants(&mut self, me: WriterId) {
        let has_met_most = |others: usize| {
            2 * self.joined_among(|id| self.met.get(&id) == Some(&false)) > others
                || self.joined_among(|id| self.met.contains_key(&id)) == others
        };
        if self.has_forgotten && has_met_most(self.joined().len()) {
            (self.has_forgotten, self.is_saved) = (false, false);
            self.untold.insert(me);
        }
    }

    fn retire(&mut self, plants: &[WriterId], is_linked: impl Fn(WriterId) -> bool) {
        let forced = self.members.values().filter(|it| it.is_forced_out() && !self.revoked.contains(&it.id)).count();
        let is_agreed = 2 * (self.joined_among(is_linked) + 1) > self.joined().len() + 1 + forced;
        for id in plants {
            if let Some(member) = self.members.get(id).filter(|member| !member.is_retired()) {
                self.set(Member { is_agreed, ..member.after_turns(1) });
            }
        }
    }

    pub fn on_revoked(&mut self, id: WriterId) {
        self.has_changed |= self.revoked.insert(id);
        self.counted.remove(&id);
    }

    fn set(&mut self, member: Member) {
        let id = member.id;
        if member.is_retired() || self.revoked.contains(&id) || member.name == self.own_name {
            self.counted.remove(&id);
        } else {
            self.counted.insert(id, member.label());
        }
        self.members.insert(id, member);
        self.untold.insert(id);
        (self.is_saved, self.has_changed) = (false, true);
    }

    /// The changes that the other plants should be told of now.
    pub fn take_news(&mut self, now_ms: u64, me: WriterId) -> Option<Listing> {
        if self.untold.is_empty() || now_ms < self.tell_ms {
            return None;
        }
        self.tell_ms = now_ms + TELL_MS;
        let changed = std::mem::take(&mut self.untold).iter().map(|id| self.members[id].clone()).collect();
        Some(self.telling(changed, me))
    }

    /// The list, if it should be saved now. [`Roster::on_saved`] must follow.
    pub fn take_unsaved(&mut self, now_ms: u64) -> Option<Listing> {
        self.save_ms.take_if(|due_ms| !self.is_saved && *due_ms <= now_ms)?;
        self.is_saved = true;
        Some(self.listing_of(self.members()))
    }

    pub fn on_saved(&mut self, worked: bool, now_ms: u64) {
        self.is_saved &= worked;
        self.save_ms = Some(now_ms + if worked { 0 } else { SAVE_RETRY_MS });
    }

    /// Whether the disk has every change.
    pub fn is_durable(&self) -> bool {
        self.is_saved && self.save_ms.is_some()
    }
}
