//! What a plant's word is worth to another that is starting.
//!
//! A plant whose disk was wiped lacks what it kept for others, and its history does not show that. So each plant has a
//! note that only its present disk has. Its hello repeats the note, as a [`Standing`].

use crate::message::Message;
use crate::{Class, Exchange, Host, KnownPlant, LinkId};
use std::collections::BTreeSet;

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
    pub(crate) ready: bool,
    /// The plant has been ready with this disk.
    pub established: bool,
    /// This disk has had all of the other's ticks, at a time when the other was ready. So it has each one that the
    /// plant ever said that it kept.
    pub vouches: bool,
    pub provenance: Provenance,
}

/// As few bits as it takes, since every sync pays for the size of a hello.
impl Codec for Standing {
    fn encode(&self, w: &mut Writer<'_>) {
        let flags = u64::from(self.ready) | u64::from(self.established) << 1 | u64::from(self.vouches) << 2;
        w.uint(flags | (self.provenance as u64) << 3);
    }

    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        match r.uint()? {
            bits @ 0..24 => {
                let provenance = [Provenance::New, Provenance::Copied, Provenance::Lost][bits as usize >> 3];
                Ok(Standing { ready: bits & 1 != 0, established: bits & 2 != 0, vouches: bits & 4 != 0, provenance })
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
    /// None while the disk has a note that is no longer true.
    saved: Option<Note>,
    /// None while the note is being saved.
    save_ms: Option<u64>,
    /// The links on which something is still to be said.
    open: BTreeSet<LinkId>,
}

/// One link's share.
#[derive(Debug, Default)]
pub(crate) struct Vouch {
    pub theirs: Standing,
    /// The peer has said which plants it knows.
    pub introduced: bool,
    said_introduced: bool,
    said_ready: bool,
    said_vouches: bool,
    /// The peer's own tips, from when it was ready.
    awaited: Option<Vec<Tip>>,
}

impl Vouching {
    pub fn new(host: &dyn Host) -> Self {
        let read = host.note(STANDING_NOTE).and_then(|bytes| <(bool, Vec<String>)>::from_cbor(&bytes).ok());
        let read = read.map_or_else(Note::default, |(established, names)| (established, BTreeSet::from_iter(names)));
        // A log that was cut at a damaged place has forgotten something.
        let saved = host.store().recovery().cut_at.is_none().then_some(read);
        Vouching { note: saved.clone().unwrap_or_default(), saved, save_ms: Some(0), open: BTreeSet::new() }
    }

    /// Only once that is durable, so that a peer can count on it after this plant's restart.
    fn vouches_for(&self, name: &str) -> bool {
        self.saved.as_ref().is_some_and(|(_, names)| names.contains(name))
    }
}

impl Exchange {
    /// Whether this plant has been ready with its present disk.
    pub fn is_established(&self) -> bool {
        self.vouching.note.0 || self.node.host.is_ready()
    }

    /// For the hello on this link.
    pub(crate) fn standing_for(&mut self, id: LinkId) -> Standing {
        let established = self.is_established();
        let link = self.node.links.get_mut(&id).expect("the caller found the link");
        link.vouch.said_vouches = self.vouching.vouches_for(link.peer.name());
        Standing {
            ready: self.node.host.is_ready(),
            established,
            vouches: link.vouch.said_vouches,
            provenance: self.node.config.provenance,
        }
    }

    /// Two plants have greeted each other.
    pub(crate) fn begin_vouching(&mut self, id: LinkId) {
        self.vouching.open.insert(id);
    }

    pub(crate) fn on_peer_ready(&mut self, id: LinkId, tips: Vec<Tip>) -> Result<(), &'static str> {
        if tips.len() > TIPS_MAX {
            return Err("a plant named too many tips of its own");
        }
        self.node.links.entry(id).and_modify(|link| link.vouch.awaited = Some(tips));
        Ok(())
    }

    pub(crate) fn advance_vouching(&mut self) {
        let ready = self.node.role == Role::Plant && self.node.host.is_ready();
        self.vouching.note.0 |= ready;
        // An empty plant cannot name a peer that has not answered, and those that hear it must not take it to know none.
        // It learns who is at an address as the link opens, but passes that on only after the hello.
        let is_named = |known: &KnownPlant<'_>| {
            let KnownPlant::Writer(id) = *known else { return false };
            self.plants().any(|it| it.enrolment.id() == id) || self.dialler.addresses().iter().any(|it| it.0 == id)
        };
        let knows_all = self.is_established() || self.known_plants().iter().all(is_named);
        for id in self.vouching.open.clone() {
            if self.vouch_on(id, ready, knows_all) {
                self.vouching.open.remove(&id);
            }
        }
        self.save_standing();
    }

    /// True once there is no more to say on this link.
    fn vouch_on(&mut self, id: LinkId, ready: bool, knows_all: bool) -> bool {
        let Some(link) = self.node.links.get_mut(&id) else { return true };
        let (vouch, peer) = (&mut link.vouch, &link.peer);
        let is_held = |tip: &Tip| self.node.view.holds_seal(peer.id(), *tip).unwrap_or(false);
        if vouch.awaited.take_if(|tips| tips.iter().all(is_held)).is_some() {
            self.vouching.note.1.insert(peer.name().to_owned());
        }
        let vouches = self.vouching.vouches_for(peer.name());
        let say_vouches = vouches && !std::mem::replace(&mut vouch.said_vouches, true);
        let say_introduced = knows_all && !std::mem::replace(&mut vouch.said_introduced, true);
        let say_ready = ready && !std::mem::replace(&mut vouch.said_ready, true);
        // What the peer held when the link opened is not what it became ready with.
        let outdated = !ready && link.peer_ready && !vouch.theirs.established && link.opening.caught_up;
        if outdated && self.node.now.steady_ms >= link.opened_ms + self.node.config.tuning.outdated_hello_ms {
            self.close(id, "the peer has become ready, and must be heard again");
            return true;
        }
        if say_introduced {
            self.node.send(id, &Message::Plants(self.dialler.addresses()));
            self.send_roster(id);
            self.node.send(id, &Message::Introduced);
        }
        if say_ready {
            let tips = self.node.host.store().snapshot().tips(self.node.me);
            self.node.send(id, &Message::Ready(tips.into_iter().rev().take(TIPS_MAX).collect()));
        }
        if say_vouches {
            self.node.send(id, &Message::Vouches);
        }
        ready && vouches
    }

    fn save_standing(&mut self) {
        let Vouching { note, saved, save_ms, .. } = &mut self.vouching;
        // Names are only ever added.
        let is_saved = saved.as_ref().is_some_and(|saved| (saved.0, saved.1.len()) == (note.0, note.1.len()));
        if is_saved || save_ms.take_if(|due_ms| *due_ms <= self.node.now.steady_ms).is_none() {
            return;
        }
        let note = note.clone();
        let bytes = (note.0, Vec::from_iter(note.1.clone())).to_cbor();
        let save = move |host: &dyn Host| host.set_note(STANDING_NOTE, &bytes);
        self.job(Class::Urgent, save, |exchange, result| {
            exchange.vouching.save_ms =
                Some(exchange.node.now.steady_ms + result.as_ref().map_or(SAVE_RETRY_MS, |()| 0));
            match result {
                Ok(()) => exchange.vouching.saved = Some(note),
                Err(error) => tracing::warn!(%error, "could not save which plants this one vouches for"),
            }
        });
    }
}
