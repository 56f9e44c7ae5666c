//! What two plants make of each other's whole lists.

use super::listing::{Members, sets_of};
use super::{Listing, Member, Roster};
use std::collections::BTreeSet;
use twinlaw_history::WriterId;

/// A list that has nothing new for the other is only an old state of that one, and stands for no side.
fn has_news(list: &Members, other: &Members) -> bool {
    let is_new = |it: &Member| other.get(&it.id).map_or(!it.is_joining, |known| known.turns < it.turns);
    list.values().any(is_new)
}

/// The plants that a list has retired, and of which the other has an earlier word or none.
fn retired_only_by<'a>(list: &'a Members, other: &'a Members) -> impl Iterator<Item = &'a Member> {
    let is_unaware = |it: &Member| other.get(&it.id).is_none_or(|known| !known.is_retired() && known.turns < it.turns);
    list.values().filter(move |it| it.is_retired() && is_unaware(it))
}

impl Roster {
    /// Takes in the whole list of a plant that has just been linked.
    pub fn meet(&mut self, Listing { members, earlier, has_forgotten }: Listing, me: WriterId, peer: WriterId) {
        let theirs = Members::from_iter(members.iter().map(|it| (it.id, it.clone())));
        let news = [has_news(&self.members, &theirs), has_news(&theirs, &self.members)];
        let is_outlived = theirs.get(&me).is_some_and(Member::is_retired) && !news[0];
        if is_outlived && !std::mem::take(&mut self.earlier).is_empty() {
            // The fleet has retired this plant and gone on. Its own set takes the place of these.
            (self.is_saved, self.has_changed) = (false, true);
        }
        // This plant may know the other side by hearsay, and so find no stranger in its list.
        let unknown_sides = earlier.iter().filter(|plants| !plants.contains(&me) && !self.is_gone(peer));
        let unknown_sides = Vec::from_iter(unknown_sides.cloned());
        let sides = [&self.members, &theirs].into_iter().zip(news).filter(|(_, has_news)| *has_news);
        let sides = sides.flat_map(|(list, _)| sets_of(list)).collect();
        self.retire_again(&theirs, peer);
        let brought_back = self.brought_back(&theirs, [me, peer], news == [true; 2]);
        self.take_in([members, brought_back].concat(), earlier, sides, me);
        self.keep_earlier(unknown_sides, me);
        self.met.insert(peer, has_forgotten);
    }

    /// The operator knew of any return that this list had missed.
    fn retire_again(&mut self, theirs: &Members, peer: WriterId) {
        let is_overtaken = |it: &&Member| {
            let ours = self.members.get(&it.id).filter(|_| self.ordered.contains(&it.id) && it.id != peer);
            !it.is_retired() && ours.is_some_and(|ours| ours.is_retired() && ours.turns < it.turns)
        };
        for member in Vec::from_iter(theirs.values().filter(is_overtaken)) {
            self.ordered.remove(&member.id);
            self.merge(vec![member.after_turns(1)]);
        }
    }

    /// Two plants have been apart if one has retired the other, or if each has changes that the other lacks. Each side
    /// may then have retired the plants of the other, which are not gone. So what only one side has retired, without over
    /// half of the fleet, stands only if that side is over half of the plants that would count otherwise.
    fn brought_back(&self, theirs: &Members, [me, peer]: [WriterId; 2], have_both_changed: bool) -> Vec<Member> {
        let lists = [(&self.members, theirs, peer), (theirs, &self.members, me)];
        let has_retired_other =
            lists.iter().any(|(list, other, id)| retired_only_by(list, other).any(|it| it.id == *id));
        if !has_retired_other && !have_both_changed {
            return Vec::new();
        }
        let is_trusted = |it: &&Member| !self.revoked.contains(&it.id);
        let sides = lists.map(|(list, other, _)| {
            let counted = Vec::from_iter(list.values().filter(is_trusted).filter(|it| !it.is_retired()));
            (counted, Vec::from_iter(retired_only_by(list, other).filter(is_trusted).filter(|it| it.is_forced_out())))
        });
        let all = BTreeSet::from_iter(
            sides.iter().flat_map(|(counted, forced)| counted.iter().chain(forced)).map(|it| it.id),
        );
        let pieces = sides.iter().filter(|(counted, _)| 2 * counted.len() <= all.len());
        pieces.flat_map(|(_, forced)| forced).map(|it| it.after_turns(1)).collect()
    }
}
