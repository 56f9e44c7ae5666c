//! Asking other plants for an *account* of their orders, and waiting until this plant has saved those too.
//!
//! An echo for a release would not do. It counts ticks that wait only in memory, which this plant could not pass on, and a
//! plant that is starting or in doubt gives none. Nothing is asked while nothing changes.

use super::disks::Disk;
use super::handover::{Seat, Word};
use super::{Roster, Telling};
use crate::message::Message;
use crate::touch::Named;
use crate::{LinkId, Node};
use std::collections::VecDeque;
use twinlaw_history::{WriterId, cbor_enum, cbor_struct};

/// What an account names may leave its giver's shelf and never come, so one that is not met is asked for again.
const ASK_AGAIN_MS: u64 = 2_000;

#[derive(Debug, Clone)]
pub(crate) enum Talk {
    Ask(u64),
    Account(Box<Account>),
    /// Two processes with the receiver's key have answered the sender, and the other is the one to count.
    RunsTwice,
    /// A restored plant of an earlier release asks a tablet this. It gets no answer, and so waits for its operator.
    WhichPlants,
}
cbor_enum!(Talk, "a word on a handover" { 0 => Ask(number), 1 => Account(account), 2 => RunsTwice, 3 => WhichPlants });

#[derive(Debug, Clone)]
pub(crate) struct Account {
    number: u64,
    telling: Telling,
    orders: Named,
    /// Another process with the asker's key is linked to the giver, and is the one to count.
    sees_clone: bool,
}
cbor_struct!(Account { number, telling, orders, sees_clone });

/// What came with an account.
#[derive(Debug)]
pub(super) struct Heard {
    pub word: Option<Word>,
    seat: Seat,
    is_in_doubt: bool,
    sees_clone: bool,
}

/// A link on which a roster has come. Its plant may come back with another disk, so none of this outlasts the link.
#[derive(Debug)]
pub(super) struct Peer {
    pub id: WriterId,
    pub disk: Disk,
    pub seat: Seat,
    pub is_in_doubt: bool,
    pub word: Option<Word>,
    /// It had saved the roster that it sent last. Until it has, its account would have no word.
    pub is_saved: bool,
    /// The latest account whose orders are all saved here.
    pub heard: Option<Heard>,
    /// The oldest and the newest of the others, each with what is lacking.
    awaited: VecDeque<(Heard, Named)>,
    /// The numbers of the latest question to it, and of the latest that it has answered.
    asked: u64,
    answered: u64,
    asked_ms: u64,
    /// How many of its accounts in a row did not know that this disk stands for this plant.
    unaware: u32,
    /// Its own latest question, until that is answered.
    question: Option<u64>,
    /// The last that was answered, and whether a clone was seen then. It is answered again if that changes.
    last_answer: Option<(u64, bool)>,
    /// The question that it was asked together with another process of its plant.
    asked_with_clone: Option<u64>,
}

impl Peer {
    pub fn has_answered_any(&self) -> bool {
        self.answered > 0
    }

    pub fn new(id: WriterId) -> Peer {
        let (word, heard, question, asked_with_clone, awaited) = Default::default();
        Peer {
            id,
            disk: Disk::default(),
            seat: Seat::default(),
            is_in_doubt: true,
            word,
            is_saved: false,
            heard,
            awaited,
            asked: 0,
            answered: 0,
            asked_ms: 0,
            unaware: 0,
            question,
            last_answer: None,
            asked_with_clone,
        }
    }

    pub fn sees_clone(&self) -> bool {
        self.heard.as_ref().is_some_and(|heard| heard.sees_clone)
    }

    fn ask(&mut self, node: &mut Node, link: LinkId, number: u64) {
        (self.asked, self.asked_ms) = (number, node.now_ms());
        node.send(link, &Message::Handover(Talk::Ask(number)));
    }
}

impl Roster {
    pub fn on_talk(&mut self, link: LinkId, from: WriterId, talk: Talk) {
        self.has_open_talk = true;
        match talk {
            Talk::Ask(number) => self.peers.entry(link).or_insert_with(|| Peer::new(from)).question = Some(number),
            Talk::Account(account) => {
                let Account { number, telling, orders, sees_clone } = *account;
                self.on_listing(link, from, &telling);
                let (word, seat) = (self.word_in(from, &telling), Seat::of(from, &telling.listing));
                let heard = Heard { word, seat, is_in_doubt: self.is_doubted(from, &telling), sees_clone };
                let knows_claim = !self.has_claimed || telling.disks.latest(self.membership.me) >= self.disks.own;
                if let Some(peer) = self.peers.get_mut(&link).filter(|peer| number <= peer.asked) {
                    peer.answered = number;
                    peer.unaware = if knows_claim { 0 } else { peer.unaware.saturating_add(1) };
                    peer.awaited.truncate(1);
                    peer.awaited.extend(knows_claim.then_some((heard, orders)));
                }
            }
            Talk::RunsTwice => {
                tracing::warn!("another process runs as this plant, so this one does not count: stop one of the two");
                self.doubt();
            }
            Talk::WhichPlants => {}
        }
        self.is_stirred = true;
    }

    /// From now on this plant counts for no release, until it has heard enough others anew.
    pub fn doubt(&mut self) {
        self.is_seated = false;
        self.hear_anew();
    }

    /// An operator has made this disk count, and it now catches up with the others.
    pub(super) fn on_seated(&mut self) {
        self.hear_anew();
        (self.has_claimed, self.is_seated, self.is_saved, self.is_told, self.is_stirred) =
            (true, true, false, false, true);
    }

    fn hear_anew(&mut self) {
        self.set_doubt(true);
        self.has_claimed = false;
        self.met.clear();
        self.peers.values_mut().for_each(|peer| (peer.heard, peer.awaited) = Default::default());
    }

    /// Tells the others that this disk stands for the plant, and hears them anew.
    pub(super) fn claim(&mut self, node: &mut Node) {
        self.hear_anew();
        self.disks.claim(node.me(), node.start());
        (self.has_claimed, self.is_saved, self.is_stirred) = (true, false, true);
        node.send_to_plants(&Message::Roster(self.listing()));
    }

    /// Whether anything has happened that could let an account be given or met. Few of a plant's turns need look at those.
    pub fn is_in_talks(&self) -> bool {
        self.is_stirred || self.has_open_talk
    }

    pub fn has_questions(&self) -> bool {
        self.peers.values().any(|peer| peer.question.is_some())
    }

    pub fn answer(&mut self, node: &mut Node, orders: &Named) {
        let asking = self.peers.iter_mut().filter_map(|(link, peer)| Some((*link, peer.question.take()?)));
        for (link, number) in Vec::from_iter(asking) {
            let sees_clone = self.clone_of(node, link).is_some();
            self.peers.entry(link).and_modify(|peer| peer.last_answer = Some((number, sees_clone)));
            let account = Account { number, telling: self.listing(), orders: orders.clone(), sees_clone };
            node.send(link, &Message::Handover(Talk::Account(Box::new(account))));
        }
    }

    /// Asks every plant. Returns a number for [`Roster::has_answered`].
    pub fn call_roll(&mut self, node: &mut Node) -> u64 {
        self.questions += 1;
        self.extend_roll(node, self.questions);
        self.questions
    }

    /// Asks on each link that has had no question since this roll was called.
    pub fn extend_roll(&mut self, node: &mut Node, roll: u64) {
        for link in node.mesh().to_vec() {
            let Some(id) = node.link(link).map(|it| it.peer.id()) else { continue };
            let peer = self.peers.entry(link).or_insert_with(|| Peer::new(id));
            if peer.asked < roll {
                peer.ask(node, link, roll);
            }
        }
    }

    pub(super) fn has_answered(&self, plant: WriterId, roll: u64) -> bool {
        self.peers.values().any(|peer| peer.id == plant && peer.answered >= roll)
    }

    pub(super) fn is_peer_in_doubt(&self, plant: WriterId) -> bool {
        self.peers.values().all(|peer| peer.id != plant || peer.is_in_doubt)
    }

    /// A link to another start of the same plant, which answers, has the latest disk, and is ahead of this one.
    fn clone_of(&self, node: &Node, link: LinkId) -> Option<LinkId> {
        let own = node.link(link)?;
        let is_ahead =
            |other: LinkId, it: &Peer| !self.has_an_old_disk(other) && (!it.is_in_doubt || self.has_an_old_disk(link));
        let others = self.peers.iter().filter(|(other, peer)| peer.id == own.peer.id() && is_ahead(**other, peer));
        let is_other = |it: &crate::link::Link| it.peer_start != own.peer_start && it.is_responsive(node.now_ms());
        others.map(|(other, _)| *other).find(|other| node.link(*other).is_some_and(is_other))
    }

    /// A link can outlast its process, so a plant runs twice only if two starts answer one question.
    pub(super) fn look_for_clones(&mut self, node: &mut Node) {
        let answers = self
            .peers
            .iter()
            .filter(|(_, peer)| peer.is_in_doubt)
            .filter_map(|(link, it)| Some((*link, it.last_answer?)));
        let outdated = answers.filter(|(link, (_, saw_clone))| *saw_clone != self.clone_of(node, *link).is_some());
        for (link, (number, _)) in Vec::from_iter(outdated) {
            self.peers.entry(link).and_modify(|peer| _ = peer.question.get_or_insert(number));
            self.has_open_talk = true;
        }
        let sure = self.peers.iter().filter(|(_, peer)| !peer.is_in_doubt && peer.id != node.me());
        let pairs = sure.filter_map(|(link, _)| Some([*link, self.clone_of(node, *link)?]));
        let start = |link: &LinkId| node.links()[link].peer_start;
        for pair in Vec::from_iter(pairs.filter(|[one, other]| start(one) > start(other))) {
            let [one, other] = pair.map(|link| &self.peers[&link]);
            match one.asked_with_clone.filter(|number| other.asked_with_clone >= Some(*number)) {
                Some(number) if one.answered.min(other.answered) >= number => {
                    node.send(pair[0], &Message::Handover(Talk::RunsTwice));
                    self.peers.entry(pair[0]).and_modify(|it| (it.is_in_doubt, it.asked_with_clone) = (true, None));
                }
                Some(_) => {}
                None => {
                    self.questions += 1;
                    for (link, peer) in self.peers.iter_mut().filter(|(link, _)| pair.contains(link)) {
                        peer.asked_with_clone = Some(self.questions);
                        peer.ask(node, *link, self.questions);
                    }
                }
            }
        }
    }

    /// `is_saved` takes out of an account what this plant has, and says whether that was all.
    pub fn look_at_accounts(&mut self, is_saved: impl Fn(&mut Named) -> bool) {
        let mut is_seen_twice = false;
        for peer in self.peers.values_mut() {
            let Some(latest) = peer.awaited.iter_mut().rposition(|(_, lacking)| is_saved(lacking)) else { continue };
            peer.heard = peer.awaited.drain(..=latest).next_back().map(|(heard, _)| heard);
            self.met
                .extend(peer.heard.as_ref().map(|heard| (peer.id, (!heard.is_in_doubt).then(|| heard.seat.clone()))));
            is_seen_twice |= peer.sees_clone();
            self.is_stirred = true;
        }
        // The account of a process in doubt takes nothing from that of the process which counts in its place.
        for peer in self.peers.values().filter(|peer| !peer.is_in_doubt && !peer.sees_clone()) {
            if let Some((met @ None, heard)) = self.met.get_mut(&peer.id).zip(peer.heard.as_ref()) {
                *met = (!heard.is_in_doubt).then(|| heard.seat.clone());
            }
        }
        self.has_open_talk = self.peers.values().any(|peer| peer.question.is_some() || !peer.awaited.is_empty());
        // The plants that were heard earlier may have been linked to the clone since.
        if is_seen_twice && self.is_in_doubt {
            self.met.clear();
            self.peers.values_mut().filter(|peer| !peer.sees_clone()).for_each(|peer| peer.heard = None);
        }
    }

    /// Asks each plant whose account could let this one take a step.
    pub(super) fn ask_for_accounts(&mut self, node: &mut Node) {
        self.ask_ms = None;
        let is_untold = |peer: &Peer| peer.unaware > 0 && peer.answered == peer.asked;
        let roster = self.peers.values().any(is_untold).then(|| Message::Roster(self.listing()));
        for (link, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.answered == peer.asked) {
            let heard = peer.heard.as_ref();
            let must_hear = |word| self.membership.must_hear(word, heard.and_then(|it| it.word.as_ref()));
            let has_news = (peer.is_saved && peer.word.as_ref().is_some_and(must_hear))
                || (self.is_in_doubt
                    && heard.is_none_or(|it| !peer.is_in_doubt && (it.is_in_doubt || it.seat != peer.seat)));
            if has_news {
                let due_ms = if peer.awaited.is_empty() && peer.unaware < 2 { 0 } else { peer.asked_ms + ASK_AGAIN_MS };
                if node.now_ms() >= due_ms {
                    // A link that opened after the claim has had no roster, if this plant cannot yet name every plant.
                    roster.iter().filter(|_| is_untold(peer)).for_each(|roster| node.send(*link, roster));
                    self.questions += 1;
                    peer.ask(node, *link, self.questions);
                } else {
                    self.ask_ms = Some(self.ask_ms.map_or(due_ms, |ms| ms.min(due_ms)));
                }
            }
        }
    }
}
