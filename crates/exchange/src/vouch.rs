//! What a plant's word is worth to another that is starting.
//!
//! A plant whose disk was wiped lacks what it kept for others, and its history does not show that. So each plant has a
//! note that only its present disk has. Its hello repeats the note, as a [`Standing`]. A disk that has lost anything, from
//! its log or its shelf, begins again with an empty note.

use crate::message::Message;
use crate::{Class, Host, LinkId, Node, note};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::cbor::{Codec, Malformed, Reader, Writer};
use twinlaw_history::{Role, Tip};

/// The note's key. A backup must leave it out, since it is true only of a disk that has forgotten nothing.
pub const STANDING_NOTE: &str = "standing";
/// How long a note that could not be saved rests.
const SAVE_RETRY_MS: u64 = 1_000;
const TIPS_MAX: usize = 1_000;

/// Where a plant's store came from. It matters until the plant is established.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Provenance {
    /// It was made at the plant's first start, so it has forgotten nothing.
    New = 0,
    /// It may be an old copy, which knows only of the plants that there were then.
    #[default]
    Copied = 1,
    /// It was made in place of one that was lost.
    Lost = 2,
}

/// What one plant says of its disk to another.
#[derive(Debug, Clone, Copy, Default)]
pub struct Standing {
    /// The plant has caught up since it started.
    pub ready: bool,
    /// The plant has been ready with this disk.
    pub established: bool,
    /// This disk has had all of the other's ticks, at a time when the other was ready. So it has each one that the
    /// plant ever said that it kept.
    pub vouches: bool,
    /// It has had them all since it started too, so no snapshot can have taken one away.
    pub is_unbroken: bool,
    pub provenance: Provenance,
}

/// As few bits as it takes, since every sync pays for the size of a hello.
impl Codec for Standing {
    fn encode(&self, w: &mut Writer<'_>) {
        let flags = u64::from(self.ready) | u64::from(self.established) << 1 | u64::from(self.vouches) << 2;
        w.uint(flags | (self.provenance as u64) << 3 | u64::from(self.is_unbroken) << 5);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        match r.uint()? {
            bits @ (0..24 | 32..56) => {
                let provenance = [Provenance::New, Provenance::Copied, Provenance::Lost][bits as usize >> 3 & 3];
                let [ready, established, vouches, is_unbroken] = [1, 2, 4, 32].map(|bit| bits & bit != 0);
                Ok(Standing { ready, established, vouches, is_unbroken, provenance })
            }
            _ => Err(r.expected("a standing")),
        }
    }
}

/// Whether this disk is established, and the names of the plants that it vouches for.
type Note = (bool, BTreeSet<String>);

#[derive(Debug, Default)]
pub(crate) struct Vouching {
    note: Note,
    /// The names in the note that have been earned since this start.
    unbroken: BTreeSet<String>,
    /// None while the disk has a note that is no longer true.
    saved: Option<Note>,
    /// None while the note is being saved.
    save_ms: Option<u64>,
    /// The store's count of losses when the note was last emptied.
    losses: u64,
    /// The links on which something is still to be said.
    open: BTreeMap<LinkId, Said>,
}

/// What has passed on one link.
#[derive(Debug, Default)]
pub(crate) struct Vouch {
    pub theirs: Standing,
    /// The peer has said which plants it knows.
    pub introduced: bool,
    /// What this node's hello said.
    pub ours: Standing,
}

#[derive(Debug, Default)]
struct Said {
    introduced: bool,
    ready: bool,
    vouches: bool,
    /// The peer has said on this link that it is ready.
    is_peer_ready: bool,
    /// The peer's own tips, from when it was ready.
    awaited: Option<Vec<Tip>>,
}

impl Vouching {
    pub fn new(host: &dyn Host) -> Self {
        let read = note::read::<(bool, Vec<String>)>(host, STANDING_NOTE);
        let read = read.map_or_else(Note::default, |(established, names)| (established, BTreeSet::from_iter(names)));
        let losses = host.store().losses_found();
        let saved = (losses == 0).then_some(read);
        Vouching { note: saved.clone().unwrap_or_default(), saved, save_ms: Some(0), losses, ..Vouching::default() }
    }

    /// Empties the note if the store has lost something since the last call. The links to other plants must then be
    /// closed, since what was said on them is no longer true.
    pub fn forgets(&mut self, node: &Node) -> bool {
        let losses = node.host().store().losses_found();
        let has_lost = std::mem::replace(&mut self.losses, losses) != losses;
        if has_lost {
            (self.note, self.unbroken, self.saved) = Default::default();
        }
        has_lost
    }

    /// Only once that is durable, so that a peer can count on it after this plant's restart.
    fn vouches_for(&self, name: &str) -> bool {
        self.saved.as_ref().is_some_and(|(_, names)| names.contains(name))
    }

    /// Whether this plant has been ready with its present disk.
    pub fn is_established(&self, node: &Node) -> bool {
        self.note.0 || node.host().is_ready()
    }

    /// For the hello on this link.
    pub fn standing_for(&self, node: &Node, id: LinkId) -> Standing {
        let name = node.links()[&id].peer.name();
        Standing {
            ready: node.host().is_ready(),
            established: self.is_established(node),
            vouches: self.vouches_for(name),
            is_unbroken: self.unbroken.contains(name),
            provenance: node.config().provenance,
        }
    }

    /// Two plants have greeted each other.
    pub fn on_greeted(&mut self, node: &Node, id: LinkId) {
        self.open.insert(id, Said { vouches: node.links()[&id].vouch.ours.vouches, ..Said::default() });
    }

    pub fn on_peer_ready(&mut self, id: LinkId, tips: Vec<Tip>) -> Result<(), &'static str> {
        if tips.len() > TIPS_MAX {
            return Err("a plant named too many tips of its own");
        }
        self.open.entry(id).and_modify(|said| (said.awaited, said.is_peer_ready) = (Some(tips), true));
        Ok(())
    }

    /// The links on which something is still to be said.
    pub fn open_links(&self) -> Vec<LinkId> {
        self.open.keys().copied().collect()
    }

    /// Says what has become true. Once this plant can name all that it knows, `introduction` gives the messages that do.
    /// On an error the link must be closed.
    pub fn speak(
        &mut self,
        node: &mut Node,
        id: LinkId,
        introduction: Option<impl FnOnce() -> [Message; 2]>,
    ) -> Result<(), &'static str> {
        let (Some(mut said), Some(link)) = (self.open.remove(&id), node.link(id)) else { return Ok(()) };
        let (ready, peer) = (node.host().is_ready(), &link.peer);
        let is_held = |tip: &Tip| node.has_seen((peer.id(), *tip)).is_yes();
        if said.awaited.take_if(|tips| tips.iter().all(is_held)).is_some() {
            self.note.1.insert(peer.name().to_owned());
            self.unbroken.insert(peer.name().to_owned());
        }
        // A peer that is starting fetches only what this plant held at its hello. That may be less than it has come to
        // vouch for since, through a link to the peer's last start.
        let may_vouch = said.is_peer_ready || link.vouch.ours.is_unbroken;
        let (vouches, is_unbroken) = (may_vouch && self.vouches_for(peer.name()), self.unbroken.contains(peer.name()));
        // What the peer held when the link opened is not what it became ready with.
        let outdated = !ready && link.peer_ready && !link.vouch.theirs.established && link.opening.caught_up;
        if outdated && node.now_ms() >= link.opened_ms + node.tuning().outdated_hello_ms {
            return Err("the peer has become ready, and must be heard again");
        }
        if let Some(introduction) = introduction.filter(|_| !std::mem::replace(&mut said.introduced, true)) {
            introduction().iter().for_each(|message| node.send(id, message));
        }
        if ready && !std::mem::replace(&mut said.ready, true) {
            let tips = node.snapshot().tips(node.me());
            node.send(id, &Message::Ready(tips.into_iter().rev().take(TIPS_MAX).collect()));
        }
        if vouches && !std::mem::replace(&mut said.vouches, true) {
            node.send(id, &Message::Vouches);
        }
        self.open.extend((!(ready && vouches && is_unbroken)).then_some((id, said)));
        Ok(())
    }

    pub fn save_if_due(&mut self, node: &mut Node) {
        self.note.0 |= node.role() == Role::Plant && node.host().is_ready();
        // Names are only ever added.
        let is_saved = self.saved.as_ref().is_some_and(|it| (it.0, it.1.len()) == (self.note.0, self.note.1.len()));
        if is_saved || self.save_ms.take_if(|due_ms| *due_ms <= node.now_ms()).is_none() {
            return;
        }
        let (value, new) = ((self.note.0, Vec::from_iter(self.note.1.clone())), self.note.clone());
        let losses = self.losses;
        note::save(node, STANDING_NOTE, &value, move |vouching: &mut Self, node, worked| {
            vouching.save_ms = Some(node.now_ms() + if worked { 0 } else { SAVE_RETRY_MS });
            if worked && vouching.losses == losses && vouching.saved.replace(new).is_none() {
                // If this fails, the next start only empties the note again.
                node.job(Class::Urgent, move |host| drop(host.store().heed_losses(losses)), |_: &mut Self, _, ()| {});
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wiring::bench::Bench;
    use std::sync::atomic::Ordering::Relaxed;

    fn says_vouches(bench: &mut Bench, link: LinkId) -> bool {
        bench.with(|vouching: &mut Vouching, node| {
            vouching.speak(node, link, None::<fn() -> _>).unwrap();
            vouching.save_if_due(node);
        });
        bench.sent().iter().any(|(_, message)| matches!(message, Message::Vouches))
    }

    #[test]
    fn a_plant_vouches_once_it_has_the_peers_ticks_and_has_saved_that() {
        let mut bench = Bench::new(Role::Plant);
        let link = bench.link(Role::Plant);
        bench.with(|vouching: &mut Vouching, node| vouching.on_greeted(node, link));
        bench.with(|it: &mut Vouching, _| it.on_peer_ready(link, vec![crate::level::LAST_TIP])).unwrap();
        assert_eq!([(); 2].map(|()| says_vouches(&mut bench, link)), [false; 2]);

        bench.host.is_failing.store(true, Relaxed);
        bench.with(|it: &mut Vouching, _| it.on_peer_ready(link, Vec::new())).unwrap();
        assert_eq!([(); 2].map(|()| says_vouches(&mut bench, link)), [false; 2]);

        bench.host.is_failing.store(false, Relaxed);
        bench.pass(SAVE_RETRY_MS);
        assert_eq!([(); 3].map(|()| says_vouches(&mut bench, link)), [false, true, false]);
        assert!(Vouching::new(&*bench.host).standing_for(bench.node(), link).vouches);
    }

    #[test]
    fn a_plant_that_finds_its_shelf_damaged_takes_its_word_back() {
        let mut bench = Bench::new(Role::Plant);
        let link = bench.link(Role::Plant);
        bench.with(|vouching: &mut Vouching, node| vouching.on_greeted(node, link));
        bench.with(|it: &mut Vouching, _| it.on_peer_ready(link, Vec::new())).unwrap();
        assert_eq!([(); 2].map(|()| says_vouches(&mut bench, link)), [false, true]);

        let (host, disk) = (bench.host.clone(), bench.host.disk());
        let packs = twinlaw_history::seal_suffix(host.identity(), None, [], false).unwrap();
        let suffix = host.store().verify_packs(&packs, twinlaw_store::Source::Own).unwrap();
        host.store().shelf().put(&[&suffix]).unwrap();
        for name in disk.list().unwrap().iter().filter(|name| name.contains("shelf.")) {
            disk.open(name)
                .unwrap()
                .write_at(20, &vec![0xa5; twinlaw_store::records_offset(name) as usize + 100])
                .unwrap();
        }
        assert!(host.store().shelf().load(suffix.id()).is_err());
        assert!(!Vouching::new(&*host).vouches_for("peer-2"), "nor would it at a start");
        let says = |it: &mut Vouching, node: &mut Node| (it.forgets(node), it.standing_for(node, link).vouches);
        assert_eq!([(); 2].map(|()| bench.with(says)), [(true, false), (false, false)]);
    }
}
