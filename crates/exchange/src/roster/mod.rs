//! The plants that count: those that have ever been linked to the fleet, less those that are revoked or retired.
//!
//! History cannot say who they are, since it also has the ticks of sites with no link. So each plant keeps a list in a
//! note, and gives it to every plant that it meets. Two lists merge in any order to the same result.
//!
//! A retired plant may come back on one side of a split, unknown to the other, and so may one that has worked apart. So that
//! also leaves the sets of plants that counted before it. They are saved and passed on with it, until half of each has been heard.

mod events;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{WriterId, cbor_struct, limits};

/// The most plants that are listed.
const MEMBERS_MAX: usize = 4_096;
/// Changes are passed on together, at most this often.
const TELL_MS: u64 = 200;
/// How long a note that could not be saved rests.
const SAVE_RETRY_MS: u64 = 1_000;

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Member {
    pub id: WriterId,
    /// Empty until some plant can tell it.
    pub name: String,
    /// How often it has been retired or has come back. It is retired while this is odd.
    pub turns: u32,
}
cbor_struct!(Member { id, name, turns });

impl Member {
    fn is_retired(&self) -> bool {
        self.turns % 2 == 1
    }

    fn label(&self) -> String {
        if self.name.is_empty() { format!("{:.12}", self.id) } else { self.name.clone() }
    }
}

/// A plant's whole list, or its latest changes.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Listing {
    members: Vec<Member>,
    earlier: Vec<Vec<WriterId>>,
}
cbor_struct!(Listing { members, earlier });

impl From<Vec<Member>> for Listing {
    fn from(members: Vec<Member>) -> Self {
        Listing { members, earlier: Vec::new() }
    }
}

#[derive(Debug)]
pub(crate) struct Roster {
    own_name: String,
    members: BTreeMap<WriterId, Member>,
    revoked: BTreeSet<WriterId>,
    /// The other plants that count, with their names. A replacement has the name of the plant that it replaces.
    counted: BTreeMap<WriterId, String>,
    has_changed: bool,
    /// The sets of plants that counted before a return, each with the time from which this plant has passed it on.
    earlier: BTreeMap<Vec<WriterId>, Option<u64>>,
    /// The plants that an operator has retired here while this list may be old.
    ordered: BTreeSet<WriterId>,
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

    pub fn listing(&self) -> Listing {
        self.listing_of(self.members())
    }

    fn listing_of(&self, members: Vec<Member>) -> Listing {
        Listing { members, earlier: self.earlier.keys().cloned().collect() }
    }

    fn unretired(&self) -> Vec<WriterId> {
        self.members.values().filter(|member| !member.is_retired()).map(|member| member.id).collect()
    }

    /// Takes in what another plant has sent. A link can outlast its plant by seconds, so only a plant itself says that it
    /// is back. It hears of its retirement too.
    pub fn hear(&mut self, listing: Listing, me: WriterId) {
        self.take_in(listing, vec![self.unretired()], me);
    }

    /// `sides` are the sets that have counted until now, which a return leaves behind.
    fn take_in(&mut self, Listing { members, mut earlier }: Listing, mut sides: Vec<Vec<WriterId>>, me: WriterId) {
        let is_back =
            |it: &Member| !it.is_retired() && it.turns > self.members.get(&it.id).map_or(0, |ours| ours.turns);
        let mut has_return = members.iter().any(is_back);
        let has_stranger = members.iter().any(|it| !self.members.contains_key(&it.id));
        self.merge(members);
        if let Some(own) = self.members.get(&me).filter(|own| own.is_retired()).cloned() {
            has_return = true;
            sides.push(self.unretired());
            self.set(Member { turns: own.turns.saturating_add(1), ..own });
        }
        if has_return {
            earlier.append(&mut sides);
        }
        if has_return || has_stranger {
            self.earlier.extend(earlier.into_iter().map(|plants| (plants, None)));
        }
    }

    fn merge(&mut self, members: Vec<Member>) {
        for mut member in members.into_iter().filter(|member| member.name.len() <= limits::NAME_BYTES) {
            match self.members.get(&member.id) {
                Some(ours) => {
                    member.turns = member.turns.max(ours.turns);
                    member.name = member.name.max(ours.name.clone());
                }
                None if self.members.len() >= MEMBERS_MAX => continue,
                None => {}
            }
            if self.members.get(&member.id) != Some(&member) {
                self.set(member);
            }
        }
    }

    /// Takes in the whole list of a plant that has just been linked.
    ///
    /// If one of the two has retired the other, they have been apart, and each side may have retired the plants of the
    /// other. Those are not gone. So the retirements that only one list has then stand only if the plants that it counts
    /// are over half of those that either does. Otherwise they count again, in the same change that brings this one back.
    pub fn meet(&mut self, Listing { members: mut theirs, earlier }: Listing, me: WriterId, peer: WriterId) {
        // A list that has nothing new for the other is only an old state of that one, and stands for no side.
        let ours = self.members();
        let has_news = |list: &[Member], other: &[Member]| {
            let other = BTreeMap::from_iter(other.iter().map(|it| (it.id, it.turns)));
            list.iter().any(|it| other.get(&it.id) < Some(&it.turns))
        };
        let is_outlived = theirs.iter().any(|it| it.id == me && it.is_retired()) && !has_news(&ours, &theirs);
        if is_outlived && !std::mem::take(&mut self.earlier).is_empty() {
            // The fleet has retired this plant and gone on. Its own set takes the place of these.
            (self.is_saved, self.has_changed) = (false, true);
        }
        let sides = [(&ours, &theirs), (&theirs, &ours)].into_iter().filter(|(list, other)| has_news(list, other));
        let unretired = |list: &[Member]| list.iter().filter(|it| !it.is_retired()).map(|it| it.id).collect();
        let sides = sides.map(|(list, _)| unretired(list)).collect();
        // The operator knew of a return that this list had missed.
        let is_overtaken = |it: &&Member| {
            let ours = self.members.get(&it.id).filter(|_| self.ordered.contains(&it.id) && it.id != peer);
            !it.is_retired() && ours.is_some_and(|ours| ours.is_retired() && ours.turns < it.turns)
        };
        for member in Vec::from_iter(theirs.iter().filter(is_overtaken).cloned()) {
            self.ordered.remove(&member.id);
            self.merge(vec![Member { turns: member.turns + 1, ..member }]);
        }
        let turns = |member: &Member| (member.id, member.turns);
        let lists: [BTreeMap<_, _>; 2] =
            [self.members.values().map(turns).collect(), theirs.iter().map(turns).collect()];
        // Whether that list retires a plant of which the other has an earlier word.
        let is_retired_by = |side: usize, id: &WriterId| {
            let turns = lists[side].get(id).zip(lists[1 - side].get(id));
            turns.is_some_and(|(own, other)| own % 2 == 1 && other % 2 == 0 && own > other)
        };
        if is_retired_by(0, &peer) || is_retired_by(1, &me) {
            let counted = lists.each_ref().map(|list| {
                let counted = list.iter().filter(|(id, turns)| *turns % 2 == 0 && !self.revoked.contains(id));
                BTreeSet::from_iter(counted.map(|(id, _)| *id))
            });
            let all = counted[0].union(&counted[1]).count();
            for side in [0, 1].into_iter().filter(|side| 2 * counted[*side].len() <= all) {
                let retired = lists[side].iter().filter(|(id, _)| is_retired_by(side, id));
                theirs.extend(retired.map(|(id, turns)| Member {
                    id: *id,
                    name: String::new(),
                    turns: turns.saturating_add(1),
                }));
            }
        }
        self.take_in(Listing { members: theirs, earlier }, sides, me);
    }

    /// A hello can outlast its plant too, so this brings no retired plant back.
    pub fn on_linked(&mut self, id: WriterId, name: &str) {
        self.merge(vec![Member { id, name: name.to_owned(), turns: 0 }]);
    }

    pub fn retire(&mut self, id: WriterId) {
        if let Some(member) = self.members.get(&id).filter(|member| !member.is_retired()) {
            self.set(Member { turns: member.turns + 1, ..member.clone() });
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
    pub fn take_news(&mut self, now_ms: u64) -> Option<Listing> {
        if self.untold.is_empty() || now_ms < self.tell_ms {
            return None;
        }
        self.tell_ms = now_ms + TELL_MS;
        let changed = std::mem::take(&mut self.untold).iter().map(|id| self.members[id].clone()).collect();
        Some(self.listing_of(changed))
    }

    /// The list, if it should be saved now. [`Roster::on_saved`] must follow.
    pub fn take_unsaved(&mut self, now_ms: u64) -> Option<Listing> {
        self.save_ms.take_if(|due_ms| !self.is_saved && *due_ms <= now_ms)?;
        self.is_saved = true;
        Some(self.listing())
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
