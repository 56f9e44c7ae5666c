//! The plants that count: those that have ever been linked to the fleet, less those that are revoked or retired.
//!
//! History cannot say who they are, since it also has the ticks of sites with no link. So each plant keeps a list in a
//! note, and gives it to every plant that it meets. Two lists merge in any order to the same result.

mod events;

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
}

#[derive(Debug)]
pub(crate) struct Roster {
    own_name: String,
    members: BTreeMap<WriterId, Member>,
    revoked: BTreeSet<WriterId>,
    /// The other plants that count, with their names. A replacement has the name of the plant that it replaces.
    counted: BTreeMap<WriterId, String>,
    has_changed: bool,
    /// The names of the plants that have come back since the last look.
    returned: Vec<String>,
    untold: BTreeSet<WriterId>,
    tell_ms: u64,
    is_saved: bool,
    /// None while the note is being saved.
    save_ms: Option<u64>,
}

impl Roster {
    pub fn new(own_name: &str, saved: Vec<Member>) -> Self {
        let mut roster = Roster {
            own_name: own_name.to_owned(),
            members: BTreeMap::new(),
            revoked: BTreeSet::new(),
            counted: BTreeMap::new(),
            has_changed: true,
            returned: Vec::new(),
            untold: BTreeSet::new(),
            tell_ms: 0,
            is_saved: true,
            save_ms: Some(0),
        };
        roster.merge(saved, |_| false);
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

    pub fn take_returned(&mut self) -> Vec<String> {
        std::mem::take(&mut self.returned)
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

    /// Takes in another list. A plant that `is_alive` comes back if that list has retired it.
    pub fn merge(&mut self, members: Vec<Member>, is_alive: impl Fn(WriterId) -> bool) {
        for mut member in members.into_iter().filter(|member| member.name.len() <= limits::NAME_BYTES) {
            match self.members.get(&member.id) {
                Some(ours) => {
                    member.turns = member.turns.max(ours.turns);
                    member.name = member.name.max(ours.name.clone());
                }
                None if self.members.len() >= MEMBERS_MAX => continue,
                None => {}
            }
            if member.is_retired() && is_alive(member.id) {
                member.turns = member.turns.saturating_add(1);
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
    pub fn meet(&mut self, mut theirs: Vec<Member>, me: WriterId, peer: WriterId) {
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
        self.merge(theirs, |id| id == me);
    }

    /// A hello can outlast its plant too, so this brings no retired plant back.
    pub fn on_linked(&mut self, id: WriterId, name: &str) {
        self.merge(vec![Member { id, name: name.to_owned(), turns: 0 }], |_| false);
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
        let has_returned = !member.is_retired() && self.members.get(&id).is_some_and(|it| it.turns < member.turns);
        self.returned.extend(has_returned.then(|| member.name.clone()));
        if member.is_retired() || self.revoked.contains(&id) || member.name == self.own_name {
            self.counted.remove(&id);
        } else {
            self.counted.insert(id, if member.name.is_empty() { format!("{id:.12}") } else { member.name.clone() });
        }
        self.members.insert(id, member);
        self.untold.insert(id);
        (self.is_saved, self.has_changed) = (false, true);
    }

    /// The changes that the other plants should be told of now.
    pub fn take_news(&mut self, now_ms: u64) -> Option<Vec<Member>> {
        if self.untold.is_empty() || now_ms < self.tell_ms {
            return None;
        }
        self.tell_ms = now_ms + TELL_MS;
        Some(std::mem::take(&mut self.untold).iter().map(|id| self.members[id].clone()).collect())
    }

    /// The list, if it should be saved now. [`Roster::on_saved`] must follow.
    pub fn take_unsaved(&mut self, now_ms: u64) -> Option<Vec<Member>> {
        self.save_ms.take_if(|due_ms| !self.is_saved && *due_ms <= now_ms)?;
        self.is_saved = true;
        Some(self.members())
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

#[cfg(test)]
mod tests {
    use super::*;

    fn id(byte: u8) -> WriterId {
        WriterId([byte; 32])
    }

    fn names(roster: &Roster) -> Vec<&str> {
        roster.counted().values().map(String::as_str).collect()
    }

    fn fleet() -> Roster {
        let mut roster = Roster::new("own", Vec::new());
        ["own", "a", "b", "c"].into_iter().zip(0..).for_each(|(name, byte)| roster.on_linked(id(byte), name));
        roster
    }

    #[test]
    fn a_plant_counts_until_it_is_revoked_or_retired_and_never_counts_itself() {
        let mut roster = fleet();
        assert_eq!(names(&roster), ["a", "b", "c"]);
        roster.on_revoked(id(1));
        roster.retire(id(2));
        roster.merge(fleet().members(), |_| false);
        roster.on_linked(id(2), "b");
        assert_eq!(names(&roster), ["c"]);
        assert_eq!([1, 2, 3].map(|byte| roster.is_gone(id(byte))), [true, true, false]);
    }

    #[test]
    fn a_retired_plant_counts_again_everywhere_once_any_plant_is_linked_to_it() {
        let (mut here, mut there) = (fleet(), fleet());
        here.retire(id(2));
        here.retire(id(3));
        there.merge(here.members(), |linked| linked == id(2));
        here.merge(there.members(), |_| false);
        assert_eq!([names(&here), names(&there)], [["a", "b"]; 2]);
    }

    #[test]
    fn a_change_is_told_once_and_saved_until_that_works() {
        let mut roster = fleet();
        assert_eq!(roster.take_news(0).unwrap().len(), 4);
        roster.merge(fleet().members(), |_| false);
        assert_eq!(roster.take_news(TELL_MS), None);
        roster.take_unsaved(0).unwrap();
        roster.on_saved(false, 0);
        assert!(!roster.is_durable() && roster.take_unsaved(1).is_none());
        let saved = roster.take_unsaved(SAVE_RETRY_MS).unwrap();
        roster.on_saved(true, SAVE_RETRY_MS);
        assert!(roster.is_durable());
        assert_eq!(names(&Roster::new("own", saved)), ["a", "b", "c"]);
    }
}
