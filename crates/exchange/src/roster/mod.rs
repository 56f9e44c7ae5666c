//! The plants that are known, and those of them that count.
//!
//! History cannot say who they are, since it also has the ticks of sites with no link, and a plant that has yet to catch up
//! can write none. So each plant keeps its [`Listing`] in a note, and tells it whole to every plant that it is linked to.
//! `membership.rs`, `handover.rs` and `quorum.rs` have the rules, and this part gives them their facts.
//!
//! - Only an operator begins a list: see `founding.rs`.
//! - A plant that has lost its disk is *in doubt*. It forgets who counts, and helps no release and no change of a list.
//! - Only over half of the plants that count, none of them in doubt, change a list or end a doubt. Force alone overrides that.

mod disks;
mod former;
mod founding;
mod handover;
mod hearing;
mod list;
mod losses;
mod membership;
mod quorum;
mod retiring;
#[cfg(test)]
mod tests;

pub use founding::NotFounded;
pub(crate) use hearing::Talk;
pub use losses::{Loss, LossKind};
pub use quorum::Quorum;
pub use retiring::{Leavers, NotRetired, Roll, Shortfall};

use crate::message::Message;
use crate::{Commit, Host, LinkId, Node, Provenance, STANDING_NOTE, note};
use disks::{Disk, Disks};
use handover::{Change, Facts, Met, Seat, Word};
use hearing::Peer;
use list::Stage;
use membership::{Listing, Membership};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Role, WriterId, cbor_enum, cbor_struct};

const NOTE: &str = "roster";
/// Names the disk that has been given a seat, until it has caught up. A backup or a copy must leave this note out.
pub const SEAT_NOTE: &str = "seat";
/// `former.rs` reads the note's earlier forms.
const NOTE_FORM: u64 = 7;
/// Changes are passed on together. The gap is this long for each plant, since a listing grows with the fleet.
const TELL_MS_PER_PLANT: u64 = 5;
/// How long a note that could not be saved rests.
const SAVE_RETRY_MS: u64 = 1_000;

/// Earlier releases keep a restored plant's list, and say with this that the list may be outdated. They trust a restored list
/// as soon as another plant calls its own current, so a plant in doubt never does.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum ListAge {
    #[default]
    Current,
    Unknown,
    Outdated,
}
cbor_enum!(ListAge, "a list's age" { 0 => Current, 1 => Unknown, 2 => Outdated });

/// What a plant sends of its roster.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Telling {
    listing: Listing,
    /// Its disk has this listing.
    is_saved: bool,
    is_in_doubt: bool,
    taken_over: BTreeSet<Change>,
    disks: Disks,
    age: ListAge,
}
cbor_struct!(Telling { listing, is_saved, is_in_doubt, taken_over, disks, age });

#[derive(Default)]
struct Saved {
    form: u64,
    listing: Listing,
    is_in_doubt: bool,
    disks: Disks,
    age: ListAge,
}
cbor_struct!(Saved { form, listing, is_in_doubt, disks, age });

#[derive(Debug)]
pub(crate) struct Roster {
    membership: Membership,
    /// These four follow from it.
    others: BTreeMap<WriterId, String>,
    retired: BTreeSet<WriterId>,
    succeeded: BTreeSet<WriterId>,
    quorums: Vec<Quorum>,
    has_new_quorums: bool,
    has_news_of_losses: bool,
    peers: BTreeMap<LinkId, Peer>,
    /// How many questions have been numbered, and when one is next due.
    questions: u64,
    ask_ms: Option<u64>,
    /// This plant's disk was lost or restored, or it runs twice, and it has yet to hear most of the others.
    is_in_doubt: bool,
    /// The plants that have been heard since the start or the doubt began.
    met: Met,
    disks: Disks,
    /// Tells this process from any other of its plant.
    start: u64,
    /// The plants that this start has been linked to, until they are enough to have noticed another process of this plant.
    too_few_linked: Option<BTreeSet<WriterId>>,
    /// The retirements of an earlier release that this plant's return has undone, and when to repeat them.
    undone: Option<(Vec<WriterId>, u64)>,
    /// It is in doubt, and has claimed that its disk stands for the plant.
    has_claimed: bool,
    /// It is in doubt, and an operator's force or a finished join has made this very disk count. So the doubt ends once it has
    /// heard every other plant, even if those are in doubt too.
    is_seated: bool,
    saved_seat: Option<Disk>,
    /// Something has happened that may let this plant take a step.
    is_stirred: bool,
    /// Some plant may be owed an account, or have given one that is not yet met.
    has_open_talk: bool,
    was_ready: bool,
    could_be_ready: bool,
    is_told: bool,
    tell_ms: u64,
    is_saved: bool,
    /// None while the note is being saved.
    save_ms: Option<u64>,
}

impl Roster {
    pub fn load(host: &dyn Host) -> Roster {
        let (note, own) = (host.note(NOTE).unwrap_or_default(), host.identity().enrolment());
        let saved = Saved::from_cbor(&note).ok().filter(|saved| saved.form == NOTE_FORM);
        // In an earlier form, a plant that is revoked from now on would pass for handed over.
        let is_saved = saved.is_some() || note.is_empty();
        let former = || {
            let (listing, is_in_doubt) = former::read(&note, |id| host.store().snapshot().is_revoked(id))?;
            Some(Saved { listing, is_in_doubt, ..Saved::default() })
        };
        let Saved { listing, is_in_doubt, disks, age, .. } =
            saved.or_else(|| former::read_sixth(&note)).or_else(former).unwrap_or_default();
        let saved_seat = note::read::<Vec<Disk>>(host, SEAT_NOTE).and_then(|seat| seat.first().copied());
        let is_seated = is_in_doubt && saved_seat == Some(disks.own) && age == ListAge::Current;
        let mut roster = Roster {
            membership: Membership::new(own.id(), own.name(), &listing),
            others: BTreeMap::new(),
            retired: BTreeSet::new(),
            succeeded: BTreeSet::new(),
            quorums: Vec::new(),
            has_new_quorums: true,
            has_news_of_losses: true,
            peers: BTreeMap::new(),
            questions: 0,
            ask_ms: None,
            is_in_doubt,
            met: BTreeMap::new(),
            disks,
            start: 0,
            too_few_linked: Some(BTreeSet::new()),
            undone: None,
            has_claimed: is_seated,
            is_seated,
            saved_seat,
            is_stirred: true,
            has_open_talk: false,
            was_ready: false,
            could_be_ready: false,
            is_told: true,
            tell_ms: 0,
            is_saved,
            save_ms: Some(0),
        };
        roster.work_out();
        if age != ListAge::Current {
            roster.forget_who_counts();
        }
        roster
    }

    /// The other plants that are not revoked or retired, whether or not they count. A replacement has the name of the plant
    /// that it replaces.
    pub fn others(&self) -> &BTreeMap<WriterId, String> {
        &self.others
    }

    /// Each must be met for a release.
    pub fn quorums(&self) -> &[Quorum] {
        &self.quorums
    }

    /// Those that a release can go by.
    pub fn take_new_quorums(&mut self) -> Option<Vec<Quorum>> {
        std::mem::take(&mut self.has_new_quorums).then(|| self.quorums.clone())
    }

    /// Whether this plant may have forgotten plants with its disk, and has yet to hear of its fleet.
    pub fn may_know_too_few(&self) -> bool {
        self.is_in_doubt && self.quorums.is_empty()
    }

    /// Whether a restart could miss that this plant is in doubt, were the disk to call itself established now.
    pub fn has_unsaved_doubt(&self) -> bool {
        self.is_in_doubt && !self.is_durable()
    }

    pub fn is_seated(&self) -> bool {
        self.is_seated
    }

    pub fn counts(&self) -> bool {
        self.membership.counts() && !self.has_successor(self.membership.me)
    }

    /// Whether it may lack holds or joins that its plant is known to have had. It then counts for no release.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt || self.too_few_linked.is_some()
    }

    /// The plants that this one must still hear before it counts.
    pub fn awaited_to_count(&self) -> BTreeSet<String> {
        let [words, heard] = words_of(&self.peers);
        self.membership.awaited_to_count(&words, &heard)
    }

    /// Why this plant does not count or others still do, and what ends that. A join is told apart.
    pub fn trouble(&self, node: &Node) -> Option<String> {
        let leaving = BTreeSet::from_iter(self.quorums.iter().flat_map(Quorum::leaving_names).map(String::as_str));
        let said = if self.quorums.is_empty() {
            if !node.host().is_ready() {
                return None;
            }
            match self.is_in_doubt {
                false => {
                    "this plant has met no plant that counts. Give it a --peer that reaches its fleet. If the fleet is new, run \
                     `twinlaw found` at one of its plants"
                }
                true => {
                    "this plant was wiped, restored or copied, and has met no plant that counts. Give it a --peer that reaches \
                     its fleet. If the plants that are linked to it are all that are left, run `twinlaw found --force`"
                }
            }
        } else if self.membership.is_replaced() {
            "another enrolment of this plant's name counts in its place. Stop this plant and revoke it, or retire the other"
        } else if self.is_in_doubt && self.is_seen_twice() {
            "another process runs as this plant, and counts in its place. Stop one of the two"
        } else if !leaving.is_empty() {
            &format!(
                "releases reckon with {} until over half of the plants that count have handed their orders over, not counting \
                 wiped or restored plants. If half of the plants are gone for good or have lost their disks, run \
                 `twinlaw found --force`",
                Vec::from_iter(leaving).join(", ")
            )
        } else if self.is_in_doubt {
            "this plant may have lost orders, so it counts for no release until it has caught up with over half of the plants \
             that count, all with their disks intact. If half of the plants are gone for good or have lost their disks, run \
             `twinlaw found --force`"
        } else if let doubted @ [_, ..] = &self.doubted_half()[..] {
            &format!(
                "releases wait, since {} may have lost orders, and the other plants that count are not over half. Run \
                 `twinlaw found --force` unless that ends in a moment",
                doubted.join(", ")
            )
        } else if self.too_few_linked.is_some() && node.host().is_ready() {
            "this plant counts for no release until it has been linked to over half of the others since its start, as an image \
             of its disk could be running among those. Bring one of them back, or retire one that is gone for good"
        } else {
            return None;
        };
        Some(said.to_owned())
    }

    /// The linked plants that count and are in doubt, if they are at least half of a list.
    fn doubted_half(&self) -> Vec<&str> {
        let is_doubted = |id: &WriterId| self.peers.values().any(|it| it.id == *id) && self.is_peer_in_doubt(*id);
        let doubted = self.quorums.iter().map(|quorum| {
            let doubted = quorum
                .counting
                .iter()
                .filter(|(_, ids)| !ids.contains(&self.membership.me) && ids.iter().all(is_doubted));
            (Vec::from_iter(doubted.map(|(name, _)| name.as_str())), quorum.counting.len())
        });
        doubted.filter(|(names, size)| 2 * names.len() >= *size).flat_map(|(names, _)| names).collect()
    }

    fn is_seen_twice(&self) -> bool {
        self.peers.values().any(|it| it.sees_clone() || (it.id == self.membership.me && it.disk > self.disks.own))
    }

    /// Those of all plants that have been linked to the fleet.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.membership.listing.names.values().filter(|name| !name.is_empty())
    }

    pub fn name(&self, id: WriterId) -> Option<&str> {
        self.membership.listing.names.get(&id).map(String::as_str).filter(|name| !name.is_empty())
    }

    pub fn counts_or_joins(&self, id: WriterId) -> bool {
        self.membership.longest().and_then(|(_, list)| list.stage(id)).is_some_and(|stage| stage <= Stage::Counting)
    }

    /// Whether a plant has had its turn, and another enrolment has its name now.
    pub fn has_successor(&self, id: WriterId) -> bool {
        self.succeeded.contains(&id)
    }

    pub fn is_gone(&self, id: WriterId) -> bool {
        self.membership.revoked.contains(&id) || self.retired.contains(&id)
    }

    /// Whether the disk has every change.
    pub fn is_durable(&self) -> bool {
        self.is_saved && self.save_ms.is_some() && self.saved_seat == self.seat()
    }

    fn seat(&self) -> Option<Disk> {
        (self.is_seated && self.has_claimed).then_some(self.disks.own)
    }

    pub fn listing(&self) -> Telling {
        Telling {
            listing: self.membership.listing.clone(),
            is_saved: self.is_durable(),
            is_in_doubt: self.is_in_doubt,
            taken_over: self.membership.taken_over.clone(),
            disks: self.disks.clone(),
            age: if self.is_in_doubt { ListAge::Unknown } else { ListAge::Current },
        }
    }

    fn set_doubt(&mut self, is_in_doubt: bool) {
        self.has_claimed &= is_in_doubt;
        self.is_seated &= is_in_doubt;
        if std::mem::replace(&mut self.is_in_doubt, is_in_doubt) != is_in_doubt {
            (self.is_saved, self.is_told, self.has_new_quorums, self.is_stirred) = (false, false, true, true);
        }
    }

    fn change(&mut self, change: impl FnOnce(&mut Membership)) {
        let before = self.membership.clone();
        change(&mut self.membership);
        if self.membership.listing != before.listing {
            (self.is_saved, self.is_told) = (false, false);
        }
        self.is_told &= self.membership.taken_over.is_subset(&before.taken_over);
        if self.membership != before {
            self.work_out();
        }
    }

    fn work_out(&mut self) {
        let membership = &self.membership;
        (self.retired, self.quorums) = (membership.retired(), membership.quorums());
        self.succeeded = membership.succeeded();
        let own = membership.label(membership.me);
        let present = membership.listing.names.keys().filter(|id| !self.is_gone(**id));
        self.others = present.map(|id| (*id, membership.label(*id))).filter(|(_, name)| *name != own).collect();
        (self.has_new_quorums, self.has_news_of_losses, self.is_stirred) = (true, true, true);
    }

    pub fn start(&mut self, node: &Node, addresses: Vec<(WriterId, String)>, is_established: bool) {
        self.start = node.start();
        if node.role() == Role::Plant && !is_established && node.config().provenance != Provenance::New {
            // A store that has only lost some history still has its own list. So has one that was given a seat since its loss.
            match node.host().note(STANDING_NOTE).is_some() || self.is_seated {
                true => self.set_doubt(true),
                false => self.forget_who_counts(),
            }
        }
        if node.role() == Role::Plant && node.host().note(NOTE).is_none() {
            // Release 0.1.0 kept only the plants' addresses.
            let name = |id| node.view().enrolment(id).map_or("", |enrolment| enrolment.name());
            self.change(|it| addresses.into_iter().for_each(|(id, _)| it.learn(id, name(id))));
        }
        self.take_revocations(node);
    }

    /// A list from a backup may be from before any number of changes.
    fn forget_who_counts(&mut self) {
        self.change(Membership::forget_who_counts);
        self.set_doubt(true);
    }

    pub fn on_commit(&mut self, node: &Node, commit: &Commit) {
        if commit.suffix.seals().iter().any(|seal| seal.role == Role::Root) {
            self.take_revocations(node);
        }
    }

    fn take_revocations(&mut self, node: &Node) {
        self.change(|it| it.revoke(node.view().revoked()));
    }

    /// Two plants have greeted each other. A hello can outlast its plant, so only a plant itself says that it is back.
    pub fn on_greeted(&mut self, node: &Node, id: LinkId) {
        let peer = &node.links()[&id].peer;
        self.change(|it| it.learn(peer.id(), peer.name()));
    }

    pub fn on_listing(&mut self, link: LinkId, from: WriterId, told: &Telling) {
        if self.membership.counts() && !self.membership.listing.lists.values().any(|list| list.is_disputed) {
            self.undone = former::retired_with(&told.listing, self.membership.me).map(|plants| (plants, u64::MAX));
        }
        let is_in_doubt = self.is_in_doubt;
        self.change(|it| if is_in_doubt { it.merge_in_doubt(&told.listing) } else { it.merge(&told.listing) });
        self.too_few_linked.iter_mut().for_each(|linked| _ = linked.insert(from));
        if self.disks.merge(&told.disks, |id| self.membership.listing.names.contains_key(&id)) {
            (self.is_saved, self.is_told, self.has_new_quorums) = (false, false, true);
            if self.disks.take_seat(self.membership.me, self.start) {
                self.on_seated();
            } else if self.disks.own < self.disks.latest(self.membership.me) && (self.has_claimed || !self.is_in_doubt)
            {
                tracing::warn!(
                    "this plant has been restored on another disk, so this one must catch up before it counts"
                );
                self.doubt();
            }
        }
        let (word, is_in_doubt) = (self.word_in(from, told), self.is_doubted(from, told));
        let peer = self.peers.entry(link).or_insert_with(|| Peer::new(from));
        (peer.is_in_doubt, peer.is_saved, peer.word) = (is_in_doubt, word.is_some(), word.or(peer.word.take()));
        (peer.seat, peer.disk) = (Seat::of(from, &told.listing), told.disks.own);
        self.is_stirred = true;
    }

    fn is_doubted(&self, from: WriterId, told: &Telling) -> bool {
        told.is_in_doubt || told.age != ListAge::Current || told.disks.own < self.disks.latest(from)
    }

    /// Whether the process on this link has a disk that no longer stands for its plant.
    pub fn has_an_old_disk(&self, link: LinkId) -> bool {
        self.peers.get(&link).is_some_and(|peer| peer.disk < self.disks.latest(peer.id))
    }

    fn word_in(&self, from: WriterId, told: &Telling) -> Option<Word> {
        let word = self.membership.word_of(from, &told.listing, &told.taken_over, self.is_doubted(from, told));
        word.filter(|_| told.is_saved)
    }

    pub fn on_link_down(&mut self, link: LinkId) {
        self.is_stirred |= self.peers.remove(&link).is_some();
    }

    /// This plant's start waits only for its join.
    pub fn on_nearly_ready(&mut self) {
        self.is_stirred |= !std::mem::replace(&mut self.could_be_ready, true);
    }

    pub fn advance(&mut self, node: &mut Node) {
        let (is_ready, now_ms) = (node.host().is_ready(), node.now_ms());
        self.is_stirred |= std::mem::replace(&mut self.was_ready, is_ready) != is_ready;
        self.is_stirred |= self.ask_ms.is_some_and(|due_ms| due_ms <= now_ms);
        self.repeat_undone_retirements(node);
        while std::mem::take(&mut self.is_stirred) {
            let (peers, is_in_doubt) = (std::mem::take(&mut self.peers), self.is_in_doubt);
            let ([words, heard], could_be_ready) = (words_of(&peers), is_ready || self.could_be_ready);
            let has_counted = self.membership.counts();
            self.change(|it| {
                it.hand_over(&Facts { is_ready, could_be_ready, is_in_doubt, words: &words, heard: &heard })
            });
            self.peers = peers;
            // Over half of the plants have just handed their orders over to this disk.
            self.is_seated |= is_in_doubt && !has_counted && self.membership.counts();
            self.count_links(node);
            let has_caught_up =
                || self.membership.ends_doubt(&self.met) || (self.is_seated && self.membership.has_met_all(&self.met));
            if is_in_doubt && !self.is_seen_twice() && has_caught_up() {
                if self.has_claimed { self.set_doubt(!is_ready) } else { self.claim(node) }
            }
            self.look_for_clones(node);
            self.ask_for_accounts(node);
        }
        if !self.is_told && now_ms >= self.tell_ms {
            (self.is_told, self.tell_ms) = (true, now_ms + TELL_MS_PER_PLANT * self.others.len() as u64);
            node.send_to_plants(&Message::Roster(self.listing()));
        }
        self.save_if_due(node);
    }

    /// A seat is saved after the list that gives it.
    fn save_if_due(&mut self, node: &mut Node) {
        if self.is_durable() || self.save_ms.take_if(|due_ms| *due_ms <= node.now_ms()).is_none() {
            return;
        }
        let after_saving = |it: &mut Self, node: &Node, worked: bool| {
            it.is_told &= !worked;
            it.save_ms = Some(node.now_ms() + if worked { 0 } else { SAVE_RETRY_MS });
        };
        if std::mem::replace(&mut self.is_saved, true) {
            let seat = self.seat();
            return note::save(node, SEAT_NOTE, &Vec::from_iter(seat), move |it: &mut Self, node, worked| {
                it.saved_seat = if worked { seat } else { it.saved_seat };
                after_saving(it, node, worked);
            });
        }
        let saved = Saved {
            form: NOTE_FORM,
            listing: self.membership.listing.clone(),
            is_in_doubt: self.is_in_doubt,
            disks: self.disks.clone(),
            age: ListAge::Current,
        };
        note::save(node, NOTE, &saved, move |it: &mut Self, node, worked| {
            it.is_saved &= worked;
            after_saving(it, node, worked);
        });
    }

    fn count_links(&mut self, node: &Node) {
        let are_enough = |linked: &mut BTreeSet<WriterId>| {
            let would_notice =
                |it: &Quorum| it.would_notice_a_clone(node.me(), |id| linked.contains(&id), node.config().start_alone);
            !self.quorums.is_empty() && self.quorums.iter().all(would_notice)
        };
        self.has_new_quorums |= self.too_few_linked.take_if(are_enough).is_some();
    }

    pub fn wake_ms(&self) -> Option<u64> {
        (!self.is_told)
            .then_some(self.tell_ms)
            .into_iter()
            .chain(self.ask_ms)
            .chain(self.undone.as_ref().map(|it| it.1))
            .min()
    }
}

/// The latest words, and those as of which the plants have been heard.
fn words_of(peers: &BTreeMap<LinkId, Peer>) -> [Vec<&Word>; 2] {
    let heard = peers.values().filter_map(|peer| peer.heard.as_ref()?.word.as_ref());
    [peers.values().filter_map(|peer| peer.word.as_ref()).collect(), heard.collect()]
}
