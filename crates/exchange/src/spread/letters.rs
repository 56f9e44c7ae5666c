//! *Letters* are short messages from one plant to another that ride in the tree's bundles, and so cost no packets of their own.
//!
//! A letter is lost if the tree changes under it. So only what is asked again when it is late travels in this way.
//! Each bears a stamp that only its two ends can make, so a plant on the way can lose a letter but not write one.

use super::Spread;
use super::sites::Member;
use crate::message::{ChainTip, Message, Outcome};
use crate::touch::{Ask, Echo, Track};
use crate::{LinkId, Node};
use siphasher::sip::SipHasher24;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Domain, Identity, WriterId, cbor_enum, cbor_struct};

/// Plants may briefly disagree on the tree, and a letter must not circle among them.
const HOPS_MAX: u32 = 8;

#[derive(Debug, Clone)]
pub(crate) enum Word {
    Ask(Ask),
    Echo(Echo),
    /// A keeper has admitted this tick. Its writer has no use for fewer than `of` such letters, and waits for that many.
    /// Nothing waits for a letter `of` none.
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

/// A key that one start of a plant gives to one other plant, on their own link.
#[derive(Clone, Copy)]
pub(crate) struct Stamp {
    key: [u8; 16],
}
cbor_struct!(Stamp { key });

impl std::fmt::Debug for Stamp {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Stamp")
    }
}

impl Stamp {
    pub fn new(giver: &Identity, start: Member, sender: WriterId) -> Stamp {
        let hash =
            Domain::Key.hash(&[&b"letters"[..], &giver.secret().seed(), &start.to_le_bytes(), &sender.0].concat());
        Stamp { key: *hash.first_chunk().expect("16 of 32 bytes") }
    }

    /// It leaves out the track, which changes on the way.
    fn on(&self, from: Member, word: &mut Word) -> u64 {
        let track = word.track().map(std::mem::take);
        let mut bytes = word.to_cbor();
        word.track().into_iter().zip(track).for_each(|(emptied, track)| *emptied = track);
        bytes.extend(from.to_le_bytes());
        SipHasher24::new_with_key(&self.key).hash(&bytes)
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Letter {
    from: Member,
    pub to: Member,
    hops: u32,
    pub word: Word,
    stamped: u64,
}
cbor_struct!(Letter { from, to, hops, word, stamped });

impl Spread {
    /// Sends a letter to the plant on this link, or a message if the tree does not lead there.
    pub fn post(&mut self, node: &mut Node, link: LinkId, mut word: Word) {
        let to = node.link(link).and_then(|link| Some((link.peer_start, link.peer_plant.as_ref()?.stamp)));
        match to.and_then(|(to, stamp)| Some((to, stamp, self.sites.way_to(to)?))) {
            Some((to, stamp, way)) => {
                let stamped = stamp.on(node.start(), &mut word);
                word.cross(node, way);
                self.relay.post(self.sites.tree(), way, Letter { from: node.start(), to, hops: 1, word, stamped })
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
            let link = self.sites.link_to(letter.from)?;
            let is_genuine = node.link(link)?.stamp?.on(letter.from, &mut letter.word) == letter.stamped;
            return Some((link, letter.word.message().filter(|_| is_genuine)?));
        }
        let way = self.sites.way_to(letter.to).filter(|_| letter.hops < HOPS_MAX)?;
        letter.word.cross(node, way);
        self.relay.post(self.sites.tree(), way, Letter { hops: letter.hops + 1, ..letter });
        None
    }

    /// Tells the plant on this link that its tick is admitted here, in the way that it last asked.
    pub fn answer_kept(&mut self, node: &mut Node, link: LinkId, tick: ChainTip, is_passing: bool) {
        match self.asked_by_tree.get(&link) {
            _ if is_passing => self.post(node, link, Word::Kept { tick, of: 0 }),
            Some(&of) => self.post(node, link, Word::Kept { tick, of }),
            None => Word::Kept { tick, of: 1 }.send_directly(node, link),
        }
    }

    pub fn on_asked_directly(&mut self, link: LinkId) {
        self.asked_by_tree.remove(&link);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wiring::bench::Bench;
    use twinlaw_history::Role;

    #[test]
    fn a_hub_cannot_answer_for_another_plant() {
        let mut bench = Bench::new(Role::Plant);
        let [hub, keeper] = [1, 2].map(|start| bench.greeted_plant(start));
        let (mut spread, node) = (Spread::new(bench.node()), bench.node());
        spread.update_place(node, &Default::default(), 2, 0, true, &Default::default());
        let kept = |of| Word::Kept { tick: (node.me(), crate::level::FIRST_TIP), of };
        let mut is_believed = |stamper, of| {
            let stamped = node.links()[&stamper].stamp.unwrap().on(2, &mut kept(1));
            spread
                .on_letter(node, hub, Letter { from: 2, to: node.start(), hops: 2, word: kept(of), stamped })
                .is_some()
        };
        assert_eq!([is_believed(keeper, 1), is_believed(hub, 1), is_believed(keeper, 2)], [true, false, false]);
    }
}
