//! The plants that are known, and those of them that count.
//!
//! History cannot say who they are, since it also has the ticks of sites with no link, and a plant that has yet to catch up
//! can write none. So each plant keeps its [`Listing`] in a note, and tells it whole to every plant that it is linked to.
//! `membership.rs`, `handover.rs` and `quorum.rs` have the rules, and this part gives them their facts.

mod age;
mod disks;
mod former;
mod founding;
mod handover;
mod hearing;
mod list;
mod membership;
mod quorum;
mod retiring;
#[cfg(test)]
mod tests;

pub use founding::NotFounded;
pub(crate) use hearing::Talk;
pub use quorum::Quorum;
pub use retiring::{Leavers, NotRetired, Roll, Shortfall};

use crate::message::Message;
use crate::{Commit, Host, LinkId, Node, Provenance, STANDING_NOTE, note};
use age::Age;
use disks::Disks;
use handover::{Change, Facts, Met, Seat, Word};
use hearing::Peer;
use list::Stage;
use membership::{Listing, Membership};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Role, WriterId, cbor_struct};

const NOTE: &str = "roster";
/// A plant has this note unless it is known to be its fleet's first. It then founds no fleet unless it is started alone.
pub const JOINS_NOTE: &str = "joins";
/// What that note says at a first plant that has later ones. It founds a fleet with any plant that knows of none.
pub const FOUNDS_WITH_ANOTHER: &[u8] = b"first";
/// What it says at a plant whose backup may have no list. If it knows of no other plant it begins one, which may be outdated.
pub const FOUNDS_IN_DOUBT: &[u8] = b"restored";
/// `former.rs` reads the note's earlier forms.
const NOTE_FORM: u64 = 7;
/// Changes are passed on together. The gap is this long for each plant, since a listing grows with the fleet.
const TELL_MS_PER_PLANT: u64 = 5;
/// How long a note that could not be saved rests.
const SAVE_RETRY_MS: u64 = 1_000;

/// What a plant sends of its roster.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Telling {
    listing: Listing,
    /// Its disk has this listing.
    is_saved: bool,
    is_in_doubt: bool,
    taken_over: BTreeSet<Change>,
    disks: Disks,
    age: Age,
}
cbor_struct!(Telling { listing, is_saved, is_in_doubt, taken_over, disks, age });

#[derive(Default)]
struct Saved {
    form: u64,
    listing: Listing,
    is_in_doubt: bool,
    disks: Disks,
    age: Age,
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
    peers: BTreeMap<LinkId, Peer>,
    /// How many questions have been numbered, and when one is next due.
    questions: u64,
    ask_ms: Option<u64>,
    /// This plant's disk was lost or restored, or it runs twice, and it has yet to hear most of the others.
    is_in_doubt: bool,
    /// The plants that have been heard since the start or the doubt began.
    met: Met,
    disks: Disks,
    age: Age,
    /// Every plant that the fleet had enrolled at this start, if that is known.
    enrolled: Option<BTreeSet<WriterId>>,
    /// The plants that this start has been linked to, until they are enough to have noticed another process of this plant.
    too_few_linked: Option<BTreeSet<WriterId>>,
    /// The retirements of an earlier release that this plant's return has undone, and when to repeat them.
    undone: Option<(Vec<WriterId>, u64)>,
    /// It is in doubt, and has claimed that its disk stands for the plant.
    has_claimed: bool,
    /// Something has happened that may let this plant take a step.
    is_stirred: bool,
    was_ready: bool,
    could_be_ready: bool,
    is_told: bool,
    tell_ms: u64,
    is_saved: bool,
    /// None while the note is being saved.
    save_ms: Option<u64>,
}

/// Whether a plant with these notes was still waiting to hear that its fleet has not grown.
pub fn was_outdated(note: impl FnOnce(&str) -> Option<bytes::Bytes>) -> bool {
    note(NOTE).and_then(|note| Saved::from_cbor(&note).ok()).is_some_and(|saved| saved.age != Age::Current)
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
        let mut roster = Roster {
            membership: Membership::new(own.id(), own.name(), &listing),
            others: BTreeMap::new(),
            retired: BTreeSet::new(),
            succeeded: BTreeSet::new(),
            quorums: Vec::new(),
            has_new_quorums: true,
            peers: BTreeMap::new(),
            questions: 0,
            ask_ms: None,
            is_in_doubt,
            met: BTreeMap::new(),
            disks,
            age,
            enrolled: None,
            too_few_linked: Some(BTreeSet::new()),
            undone: None,
            has_claimed: false,
            is_stirred: true,
            was_ready: false,
            could_be_ready: false,
            is_told: true,
            tell_ms: 0,
            is_saved,
            save_ms: Some(0),
        };
        roster.work_out();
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
        let has_news = std::mem::take(&mut self.has_new_quorums);
        has_news.then(|| if self.knows_its_fleet() { self.quorums.clone() } else { Vec::new() })
    }

    pub fn knows_its_fleet(&self) -> bool {
        !self.quorums.is_empty() && self.age == Age::Current
    }

    /// Whether it has a list that may be from before the fleet grew.
    pub fn may_be_outdated(&self) -> bool {
        !self.quorums.is_empty() && self.age != Age::Current
    }

    pub fn take_for_current(&mut self) {
        self.set_age(Age::Current);
    }

    fn set_age(&mut self, age: Age) {
        if std::mem::replace(&mut self.age, age) != age {
            (self.is_saved, self.is_told, self.has_new_quorums, self.is_stirred) = (false, false, true, true);
        }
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

    /// Whether it may found a fleet without being told to.
    pub fn may_found(&self, node: &Node) -> bool {
        let has_company = || node.plants().any(|link| link.vouch.introduced && link.peer.id() != node.me());
        let allows = |note: &[u8]| match note {
            FOUNDS_WITH_ANOTHER => has_company(),
            FOUNDS_IN_DOUBT => self.others.is_empty(),
            _ => false,
        };
        node.host().note(JOINS_NOTE).is_none_or(|note| allows(&note)) || self.has_had_a_list()
    }

    pub fn has_had_a_list(&self) -> bool {
        self.membership.has_had_a_list()
    }

    /// Why this plant does not count or others still do, and what ends that. A join is told apart.
    pub fn trouble(&self, node: &Node) -> Option<String> {
        let leaving = BTreeSet::from_iter(self.quorums.iter().flat_map(Quorum::leaving_names).map(String::as_str));
        let said = if self.quorums.is_empty() {
            if !node.host().is_ready() {
                return None;
            }
            "this plant has met no plant that counts. Give it a --peer that reaches its fleet. A new fleet begins once the \
             plant that was enrolled first has met another. To found a fleet here instead, start this plant once with \
             --start-alone and with no silent --peer"
        } else if self.membership.is_replaced() {
            "another enrolment of this plant's name counts in its place. Stop this plant and revoke it, or retire the other"
        } else if let Some(trouble) = self.age.trouble(self.has_every_enrolled_plant()).filter(|_| self.has_met_all()) {
            trouble
        } else if self.is_in_doubt && self.is_seen_twice() {
            "another process runs as this plant, and counts in its place. Stop one of the two"
        } else if !leaving.is_empty() {
            &format!(
                "releases reckon with {} until over half of the plants that stay have caught up with half of the fleet, not \
                 counting wiped or restored plants. If too many are gone for good, retire those plants with --force",
                Vec::from_iter(leaving).join(", ")
            )
        } else if self.is_in_doubt {
            "this plant may have lost orders, so it counts for no release until it has caught up with over half of the others \
             whose disks are intact, or with all. If too many are gone for good, retire those plants with --force"
        } else if self.too_few_linked.is_some() && node.host().is_ready() {
            "this plant counts for no release until it has been linked to over half of the others since its start, as an image \
             of its disk could be running among those. Bring one of them back, or retire one that is gone for good"
        } else {
            return None;
        };
        Some(said.to_owned())
    }

    /// Whether no enrolled plant can have joined or returned without this one's knowledge.
    fn has_every_enrolled_plant(&self) -> bool {
        self.enrolled.as_ref().is_some_and(|plants| age::are_settled(&self.membership, plants))
    }

    fn has_met_all(&self) -> bool {
        self.quorums.iter().all(|quorum| quorum.are_all(|id| id == self.membership.me || self.met.contains_key(&id)))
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
        self.is_saved && self.save_ms.is_some()
    }

    pub fn listing(&self) -> Telling {
        Telling {
            listing: self.membership.listing.clone(),
            is_saved: self.is_durable(),
            is_in_doubt: self.is_in_doubt,
            taken_over: self.membership.taken_over.clone(),
            disks: self.disks.clone(),
            age: self.age,
        }
    }

    fn set_doubt(&mut self, is_in_doubt: bool) {
        self.has_claimed &= is_in_doubt;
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
        (self.has_new_quorums, self.is_stirred) = (true, true);
    }

    pub fn start(&mut self, node: &Node, addresses: Vec<(WriterId, String)>, is_established: bool) {
        self.enrolled.clone_from(&node.config().enrolled_plants);
        if node.role() == Role::Plant && !is_established && node.config().provenance != Provenance::New {
            if node.host().note(STANDING_NOTE).is_none() && self.age == Age::Current {
                self.set_age(Age::Unknown);
            }
            // A plant that knows of no other saves this with the first that it meets.
            (self.is_in_doubt, self.is_saved) = (true, self.is_saved && self.others.is_empty());
        }
        if node.role() == Role::Plant && node.host().note(NOTE).is_none() {
            // Release 0.1.0 kept only the plants' addresses. The first of them to be ready founds their list.
            let name = |id| node.view().enrolment(id).map_or("", |enrolment| enrolment.name());
            self.change(|it| addresses.into_iter().for_each(|(id, _)| it.learn(id, name(id))));
        }
        self.take_revocations(node);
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
        if self.quorums.is_empty() && told.age != Age::Current && !told.listing.lists.is_empty() {
            self.set_age(Age::Unknown);
        }
        let is_restored = told.is_in_doubt && !self.is_in_doubt;
        self.change(|it| if is_restored { it.merge_restored(from, &told.listing) } else { it.merge(&told.listing) });
        self.too_few_linked.iter_mut().for_each(|linked| _ = linked.insert(from));
        let counts_in = |listing| self.membership.longest_of(listing).is_some_and(|(_, list)| list.counts(from));
        if told.age == Age::Current
            && self.age != told.age
            && [&told.listing, &self.membership.listing].into_iter().all(counts_in)
        {
            self.take_for_current();
        }
        if self.disks.merge(&told.disks, |id| self.membership.listing.names.contains_key(&id)) {
            (self.is_saved, self.is_told, self.has_new_quorums) = (false, false, true);
            if self.disks.own < self.disks.latest(self.membership.me) && (self.has_claimed || !self.is_in_doubt) {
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
        told.is_in_doubt || told.disks.own < self.disks.latest(from)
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

    /// For a plant that is ready, and has looked for a fleet in which some plant counts.
    pub fn found(&mut self, node: &Node) {
        // Plants that found a fleet together mostly come to the same origin, which saves them from merging their lists.
        let origin = node.plants().map(|link| link.peer_start).fold(node.start(), u64::min);
        let is_restored = node.host().note(JOINS_NOTE).is_some_and(|note| note == FOUNDS_IN_DOUBT);
        let is_guess = is_restored && !self.has_had_a_list() && !node.config().start_alone;
        self.change(|it| it.found(origin));
        self.set_age(if is_guess { Age::Unknown } else { Age::Current });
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
            self.change(|it| {
                it.hand_over(&Facts { is_ready, could_be_ready, is_in_doubt, words: &words, heard: &heard })
            });
            self.peers = peers;
            self.count_links(node);
            if is_in_doubt && self.age == Age::Current && !self.is_seen_twice() && self.membership.ends_doubt(&self.met)
            {
                // A plant that alone counts has nobody to tell, and must start on a full disk too.
                let is_alone = self.counts() && self.quorums.iter().all(|quorum| quorum.names().count() == 1);
                let needs_no_claim = is_alone && self.disks.own >= self.disks.latest(node.me());
                if self.has_claimed || needs_no_claim { self.set_doubt(!is_ready) } else { self.claim(node) }
            }
            self.look_for_clones(node);
            self.ask_for_accounts(node);
        }
        if !self.is_told && now_ms >= self.tell_ms {
            (self.is_told, self.tell_ms) = (true, now_ms + TELL_MS_PER_PLANT * self.others.len() as u64);
            node.send_to_plants(&Message::Roster(self.listing()));
        }
        if self.save_ms.take_if(|due_ms| !self.is_saved && *due_ms <= now_ms).is_some() {
            self.is_saved = true;
            let saved = Saved {
                form: NOTE_FORM,
                listing: self.membership.listing.clone(),
                is_in_doubt: self.is_in_doubt,
                disks: self.disks.clone(),
                age: self.age,
            };
            note::save(node, NOTE, &saved, |it: &mut Self, node, worked| {
                it.is_saved &= worked;
                it.is_told &= !worked;
                it.save_ms = Some(node.now_ms() + if worked { 0 } else { SAVE_RETRY_MS });
            });
        }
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
