//! The messages about held history, and this node's answer when it is asked whether it lacks a pack.

use super::Held;
use super::copies::Listed;
use super::inquiry::{ASKED_MAX, Party};
use super::survey::Lanes;
use crate::follow::{Fate, Named};
use crate::message::{ChainTip, Message};
use crate::{Class, Host, LinkId, Node};
use std::collections::BTreeSet;
use twinlaw_history::{Role, WriterId, cbor_enum};
use twinlaw_store::{Lookup, Missing};

#[derive(Debug, Clone)]
pub(crate) enum Talk {
    /// The sender is a plant, and has these stuck on its shelf. An empty list ends those that it had when the link opened.
    Stuck(Vec<Listed>),
    /// Asks whether the receiver lacks the packs that hold these, each with its writer.
    Ask(Vec<(WriterId, Missing)>),
    /// True for each that the sender is sure to lack, and how far it has their writers' chains.
    Denied(Vec<bool>, Vec<ChainTip>),
    /// Takes back the sender's [`Message::Level`], since the receiver has shown runs that the sender lacks. It goes on
    /// the bulk channel, so that the end of the answer to a work list cannot overtake it.
    NotLevel,
    /// Some of the heads that a tablet has outside its work list or its chains. An empty list ends them.
    Heads(Lanes),
    /// The sender has taken back its [`Message::Level`], if those heads are a reason to.
    HeadsNoted,
    /// Asks a plant about seals under which a tablet has runs in lanes that it no longer follows.
    Seals(Named),
    /// One for each of those seals.
    Fates(Vec<Fate>),
}
cbor_enum!(Talk, "a kind of message about held history" {
    0 => Stuck(listed), 1 => Ask(packs), 2 => Denied(flags, tips), 3 => NotLevel, 4 => Heads(lanes), 5 => HeadsNoted,
    6 => Seals(named), 7 => Fates(fates),
});

pub(crate) fn tell(node: &mut Node, link: LinkId, talk: Talk) {
    node.send(link, &Message::Held(talk));
}

impl Held {
    pub fn on_talk(&mut self, node: &mut Node, id: LinkId, talk: Talk) -> Result<(), &'static str> {
        let Some(link) = node.link(id) else { return Ok(()) };
        match talk {
            Talk::Stuck(listed) if link.mesh => self.copies.on_listed(id, listed)?,
            Talk::Ask(packs) if link.peer.role() == Role::Plant && packs.len() <= ASKED_MAX => {
                return self.on_asked(node, id, packs);
            }
            Talk::Denied(denied, tips) if link.mesh => {
                self.inquiry.on_plant_answer(id, denied, tips);
                self.count_plant_answers(node);
            }
            Talk::Denied(mut denied, tips) => {
                // This plant may have failed to save its chain, or it may have got more of it since it handed it over.
                let is_saved = |tip: &ChainTip| {
                    node.holds(tip.0, tip.1).is_yes()
                        || self.room.get(tip).is_some()
                        || self.shelf.is_shelved(tip.0, tip.1)
                };
                if !tips.iter().all(is_saved) {
                    denied.fill(false);
                }
                self.inquiry.on_answer(id, &denied, node.now_ms() + node.tuning().inquire_again_ms);
                node.stir(id);
            }
            Talk::NotLevel if !link.mesh => node.opening_mut(id).into_iter().for_each(|it| it.forget_peer_level()),
            Talk::Heads(heads) if heads.is_empty() => tell(node, id, Talk::HeadsNoted),
            Talk::Heads(heads) => self.on_lanes_ahead(node, id, heads),
            Talk::HeadsNoted => self.on_heads_noted(node, id),
            Talk::Stuck(_) | Talk::Ask(_) | Talk::NotLevel | Talk::Seals(_) | Talk::Fates(_) => {
                return Err("this message is not for this kind of link");
            }
        }
        Ok(())
    }

    /// Asks about the missing packs that this peer has yet to deny. True until it has answered.
    pub(super) fn inquire(&mut self, node: &mut Node, link: LinkId, party: Party) -> bool {
        if let Some(packs) = self.inquiry.question(link, party, node.now_ms()) {
            tell(node, link, Talk::Ask(packs));
        }
        self.inquiry.is_asking(link)
    }

    pub(super) fn count_plant_answers(&mut self, node: &Node) {
        let is_logged = |tip: ChainTip| node.has_seen(tip).is_yes();
        let again_ms = node.now_ms() + node.tuning().inquire_again_ms;
        self.inquiry.count_plant_answers(is_logged, again_ms);
    }

    fn on_asked(&mut self, node: &mut Node, id: LinkId, packs: Vec<(WriterId, Missing)>) -> Result<(), &'static str> {
        if !self.answering.insert(id) {
            return Err("a question came before the last one was answered");
        }
        if node.role() == Role::Plant {
            self.inquiry.on_asked(&packs);
        }
        // A tablet that was restored may carry packs of its own on its shelf. A plant lists only what is stuck.
        let carried = if node.role() == Role::Tablet { self.shelf.tips(Some(node.me())) } else { Vec::new() };
        let unsure = (node.role() == Role::Plant).then(|| self.unlisted());
        // A plant that is catching up may be about to fetch the pack, from one that the asker cannot hear.
        let is_silent =
            node.role() == Role::Plant && !(node.host().is_ready() && self.has_started() && self.has_listed_all(id));
        let look = move |host: &dyn Host| {
            let log = host.store().snapshot();
            let is_lacked = |(writer, what): &(WriterId, Missing)| {
                !is_silent
                    && unsure.as_ref().is_none_or(|unsure| !unsure.may_have(*writer, what))
                    && Lookup::of(log.holder(what), |holder| holder.is_some()).is_no()
            };
            let writers = BTreeSet::from_iter(packs.iter().map(|(writer, _)| *writer));
            let tips =
                writers.into_iter().flat_map(|writer| log.tips(writer).into_iter().map(move |tip| (writer, tip)));
            Talk::Denied(packs.iter().map(is_lacked).collect(), tips.chain(carried.iter().copied()).collect())
        };
        node.read(Class::Bulk, look, move |held: &mut Self, node, denied| {
            held.answering.remove(&id);
            tell(node, id, denied);
        });
        Ok(())
    }
}
