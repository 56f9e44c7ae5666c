//! *Letters* are short messages from one plant to another that ride in the tree's bundles, and so cost no packets of their own.
//!
//! A letter is lost if the tree changes under it. So only what is asked again when it is late travels in this way.

use super::Spread;
use super::sites::Member;
use crate::message::{ChainTip, Message, Outcome};
use crate::touch::{Ask, Echo, Track};
use crate::{LinkId, Node};
use twinlaw_history::{cbor_enum, cbor_struct};

/// Plants may briefly disagree on the tree, and a letter must not circle among them.
const HOPS_MAX: u32 = 8;

#[derive(Debug, Clone)]
pub(crate) enum Word {
    Ask(Ask),
    Echo(Echo),
    /// A keeper has admitted this tick. Its writer has no use for fewer than `of` such letters, and waits for that many.
    Kept {
        tick: ChainTip,
        of: u32,
    },
    /// From a hub: the receiver's tick has just missed a [beat](super::beat).
    Missed,
}
cbor_enum!(Word, "a kind of letter" { 0 => Ask(ask), 1 => Echo(echo), 2 => Kept { tick, of }, 3 => Missed });

impl Word {
    /// The message that says the same.
    fn message(self) -> Option<Message> {
        Some(match self {
            Word::Missed => return None,
            Word::Ask(ask) => Message::Ask(ask),
            Word::Echo(echo) => Message::Echo(echo),
            Word::Kept { tick: (writer, tip), .. } => {
                Message::Outcome { writer, tip, outcome: Outcome::Held { safe: None } }
            }
        })
    }

    fn track(&mut self) -> Option<&mut Track> {
        match self {
            Word::Ask(Ask { track, .. }) | Word::Echo(Echo { track, .. }) => Some(track),
            Word::Kept { .. } | Word::Missed => None,
        }
    }

    /// It comes or goes as a letter on this link.
    fn cross(&mut self, node: &Node, link: LinkId) {
        self.track().into_iter().for_each(|track| track.cross(node.start(), link));
    }

    pub fn send_directly(mut self, node: &mut Node, link: LinkId) {
        self.track().map(std::mem::take);
        self.message().iter().for_each(|message| node.send(link, message));
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Letter {
    from: Member,
    pub to: Member,
    hops: u32,
    pub word: Word,
}
cbor_struct!(Letter { from, to, hops, word });

impl Spread {
    /// Sends a letter to the plant on this link, or a message if the tree does not lead there.
    pub fn post(&mut self, node: &mut Node, link: LinkId, mut word: Word) {
        let to = node.link(link).map(|link| link.peer_start);
        match to.and_then(|to| Some((to, self.sites.way_to(to)?))) {
            Some((to, way)) => {
                word.cross(node, way);
                self.relay.post(self.sites.tree(), way, Letter { from: node.start(), to, hops: 1, word })
            }
            None => word.send_directly(node, link),
        }
    }

    /// Passes a letter on. One for this plant comes back as the message that its sender's own link would have brought.
    pub fn on_letter(&mut self, node: &Node, via: LinkId, mut letter: Letter) -> Option<(LinkId, Message)> {
        letter.word.cross(node, via);
        if letter.to == node.start() {
            if matches!(letter.word, Word::Missed) {
                self.beat.on_missed();
            }
            return self.sites.link_to(letter.from).zip(letter.word.message());
        }
        let way = self.sites.way_to(letter.to).filter(|_| letter.hops < HOPS_MAX)?;
        letter.word.cross(node, way);
        self.relay.post(self.sites.tree(), way, Letter { hops: letter.hops + 1, ..letter });
        None
    }

    /// Tells the plant on this link that its tick is admitted here, in the way that it last asked.
    pub fn answer_kept(&mut self, node: &mut Node, link: LinkId, tick: ChainTip) {
        match self.asked_by_tree.get(&link) {
            Some(&of) => self.post(node, link, Word::Kept { tick, of }),
            None => Word::Kept { tick, of: 1 }.send_directly(node, link),
        }
    }

    pub fn on_asked_directly(&mut self, link: LinkId) {
        self.asked_by_tree.remove(&link);
    }
}
