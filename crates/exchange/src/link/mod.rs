//! One connection: who is at its other end, how far its greeting has come, and whether it is alive.

mod codec;
mod pulse;
mod rise;
pub(crate) mod silence;
#[cfg(test)]
mod tests;

pub use codec::kind_of_message;
pub(crate) use codec::{NOT_OF_VERSION, channel, encode, hello_version, is_optional, version_in};

use crate::Channel;
use crate::fetch::Behind;
use crate::level::{Opening, Sync};
use crate::message::{Hello, Message, PlantHello};
use crate::spread::letters::Stamp;
use crate::spread::sites::Place;
use crate::status::Unserved;
use crate::vouch::{Standing, Vouch};
pub use pulse::Distance;
use pulse::{Pulse, Worth};
use twinlaw_history::{Enrolment, Role};

/// How long a ping to a plant may go unanswered before the plant is out of reach, and before its link is ended.
const PLANT_SILENT_MS: u64 = 1_000;
const PLANT_DEAD_MS: u64 = 5_500;
/// A tablet's link may be slow, and a plant has thousands of them.
pub(crate) const TABLET_DEAD_MS: u64 = 20_000;

/// What a peer may send before the hellos are through.
const EARLY_BYTES_MAX: u64 = 2 * crate::MESSAGE_BYTES_MAX as u64;
const EARLY_MESSAGES_MAX: usize = 64;
const EARLY_BULK_MAX: usize = 256;

/// What the network knows of a link.
#[derive(Debug, Clone, Default)]
pub struct Ends {
    pub remote_ip: Option<String>,
    /// Where this node listens, if the peer could not tell that from where the link comes from.
    pub listen: Option<String>,
    pub is_brokered: bool,
    /// Between two plants, the addresses of the socket for urgent messages: this node's, and the other end's.
    pub addresses: Option<[String; 2]>,
    /// The handshake has shown that the peer's program is from before 0.3.0, and so reads only the
    /// [earlier formats](twinlaw_history::Formats::EARLIER).
    pub is_old: bool,
}

#[derive(Debug)]
pub(crate) struct Link {
    pub peer: Enrolment,
    pub ends: Ends,
    /// Where this node dialled it.
    pub address: Option<String>,
    pub once: bool,
    /// The peer's hello has come, and been answered.
    pub greeted: bool,
    /// This node's hello has gone.
    pub spoke: bool,
    /// A hello that waits for this node to be able to answer it, or bulk that came before the hello.
    early: Vec<Message>,
    pub peer_start: u64,
    /// See [`Hello::loose`].
    pub peer_loose: u64,
    pub peer_whole: bool,
    pub peer_ready: bool,
    /// What another plant last said of its fitness.
    pub unfit: Option<crate::Unfit>,
    /// Both ends are plants, and the link is not for one exchange only.
    pub mesh: bool,
    pub opened_ms: u64,
    pub greeted_ms: u64,
    pub pulse: Pulse,
    pub silence: silence::Silence,
    pub place: Option<Place>,
    /// The longest chain of messages, each sent after the one before arrived, that has reached this end.
    pub hops: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub opening: Opening,
    pub behind: Behind,
    pub unserved: Unserved,
    /// This node's hello said that it would follow a referral.
    pub may_be_referred: bool,
    /// The peer has been referred, so all else that it has sent is ignored.
    pub is_referred: bool,
    /// It ends for a reason that only an operator can remove.
    pub is_refused: bool,
    /// This node is a tablet, and has been suspended since the link opened.
    pub is_stale: bool,
    /// The peer's disk did not take what it was last handed.
    pub cannot_save: bool,
    /// Between a plant and a tablet, the last [`Message::UnsavedHistory`].
    pub unsaved_history: Option<String>,
    /// The digest of the list of plants that a tablet has.
    pub neighbours: u32,
    /// What a tablet has sent ahead of its offer.
    pub enclosed: Option<crate::tablet::Enclosed>,
    /// A [`Message::Passing`] has come with that.
    pub encloses_passes: bool,
    pub vouch: Vouch,
    pub peer_plant: Option<Box<PlantHello>>,
    /// The one that this plant has given the peer.
    pub stamp: Option<Stamp>,
}

impl Link {
    /// With a `sync`, it is for that one exchange.
    pub fn new(peer: Enrolment, ends: Ends, address: Option<String>, sync: Option<Sync>, now_ms: u64) -> Link {
        let (once, mut opening) = (sync.is_some(), Opening::default());
        opening.sync = sync;
        Link {
            address,
            peer,
            ends,
            once,
            greeted: false,
            spoke: false,
            early: Vec::new(),
            peer_start: 0,
            peer_loose: 0,
            peer_whole: false,
            peer_ready: false,
            unfit: None,
            mesh: false,
            opened_ms: now_ms,
            greeted_ms: 0,
            pulse: Pulse::new(now_ms),
            silence: Default::default(),
            place: None,
            hops: 0,
            bytes_sent: 0,
            bytes_received: 0,
            opening,
            behind: Behind::default(),
            unserved: Unserved::new(now_ms),
            may_be_referred: false,
            is_referred: false,
            is_refused: false,
            is_stale: false,
            cannot_save: false,
            unsaved_history: None,
            neighbours: 0,
            enclosed: None,
            encloses_passes: false,
            vouch: Vouch::default(),
            peer_plant: None,
            stamp: None,
        }
    }

    /// Takes in what the peer's hello says of it. This node has the role `own`.
    /// Why a tablet that has all of this plant's history may still lack a hold.
    pub fn lack(&self) -> Option<crate::Problem> {
        let (plant, reason) = (self.peer.name(), self.unsaved_history.as_ref()?);
        let detail = format!("{plant} cannot save what other plants have, so it may lack a hold: {reason}");
        (self.peer.role() == Role::Plant).then(|| crate::Problem::deferred(detail))
    }

    pub fn on_hello(&mut self, hello: &Hello, own: Role, now_ms: u64) {
        (self.greeted, self.greeted_ms, self.peer_start) = (true, now_ms, hello.start);
        (self.peer_ready, self.peer_whole, self.vouch.theirs) =
            (hello.standing.ready, hello.whole.is_some(), hello.standing);
        self.once |= hello.once;
        self.peer_plant.clone_from(&hello.plant);
        (self.peer_loose, self.neighbours) = (hello.loose, hello.neighbours.unwrap_or(0));
        self.mesh = own == Role::Plant && self.peer.role() == Role::Plant && !self.once;
    }

    /// `are_quick` says that both ends have quick round trips to other plants.
    pub fn on_pong(&mut self, sent_ms: u64, are_ready: bool, are_quick: bool, now_ms: u64) {
        let worth = match (are_ready && !self.ends.is_brokered, are_quick) {
            (false, _) => Worth::Nothing,
            (true, false) => Worth::Plain,
            (true, true) => Worth::Vouched,
        };
        self.silence.on_pong();
        self.pulse.on_pong(now_ms.saturating_sub(sent_ms));
        self.pulse.on_sample(sent_ms, worth, now_ms);
    }

    /// Keeps a message that cannot be handled yet, and otherwise gives it back.
    pub fn hold_if_early(&mut self, message: Message, can_speak: bool) -> Result<Option<Message>, &'static str> {
        const TOO_MANY: &str = "too many messages came early";
        let held_max = if !self.greeted && self.bytes_received > EARLY_BYTES_MAX {
            return Err(TOO_MANY);
        } else if !self.spoke && (!can_speak || !self.early.is_empty()) {
            EARLY_MESSAGES_MAX
        } else if !self.greeted && channel(&message) == Channel::Bulk {
            // The answer to a want that went with this node's hello can overtake the peer's.
            EARLY_BULK_MAX
        } else {
            return Ok(Some(message));
        };
        self.early.push(message);
        if self.early.len() <= held_max { Ok(None) } else { Err(TOO_MANY) }
    }

    pub fn take_early(&mut self) -> Vec<Message> {
        std::mem::take(&mut self.early)
    }

    /// Whether it stands, has been measured, and its peer answers.
    pub fn is_settled(&self, now_ms: u64) -> bool {
        let is_measured =
            !self.mesh || self.ends.is_brokered || self.pulse.distance().is_some() || self.pulse.is_long_sampled();
        let is_prompt = self.pulse.unanswered_ms(now_ms) <= 2 * self.pulse.round_trip_ms().unwrap_or(0);
        self.greeted && !self.once && self.peer_ready && is_measured && is_prompt
    }

    pub fn is_responsive(&self, now_ms: u64) -> bool {
        if !self.mesh {
            return !self.is_dead(now_ms);
        }
        let is_unheard = self.silence.is_unheard(self.pulse.round_trip_ms().unwrap_or(0), now_ms);
        self.pulse.unanswered_ms(now_ms) < PLANT_SILENT_MS && !is_unheard
    }

    /// Whether its plant is silent, though that plant's machine still takes what is sent.
    pub fn is_paused(&self, now_ms: u64) -> bool {
        let unanswered_ms = self.pulse.unanswered_ms(now_ms);
        unanswered_ms >= PLANT_SILENT_MS
            && !self.ends.is_brokered
            && self.silence.is_machine_alive(unanswered_ms, now_ms)
    }

    /// Its peer may have given up on the handshake, and then neither end would dial again until it timed out.
    pub fn is_half_open(&self, now_ms: u64) -> bool {
        !self.greeted && now_ms > self.opened_ms + PLANT_DEAD_MS
    }

    pub fn is_dead(&self, now_ms: u64) -> bool {
        match self.mesh {
            true => self.pulse.unanswered_ms(now_ms) > PLANT_DEAD_MS,
            false => now_ms - self.pulse.heard_ms() > TABLET_DEAD_MS,
        }
    }
}

/// Another plant that this one has a standing link to.
#[derive(Debug, Clone, Copy)]
pub struct PlantLink<'a> {
    pub enrolment: &'a Enrolment,
    /// Tells it from its other starts, and from its clones.
    pub start: u64,
    pub round_trip_ms: Option<u64>,
    pub distance: Option<Distance>,
    /// The site that it has stated on this link.
    pub site: Option<&'a str>,
    pub heard_ms: u64,
    pub responsive: bool,
    /// It is silent, but its machine is not, so it has not been cut off.
    pub is_paused: bool,
    /// It has caught up since it started.
    pub ready: bool,
    /// Why it has said that it should have no role.
    pub unfit: Option<crate::Unfit>,
    /// It is short of time, and should be spared what others can do.
    pub busy: bool,
    /// How long it usually takes to commit others' ticks.
    pub commit_ms: u64,
    /// It relays its site's ticks.
    pub is_hub: bool,
    /// It is working off a backlog of ticks, and could only shelve a new one.
    pub lagging: bool,
    /// This node has admitted all that the plant held when the link opened, and knows the plants that it knew.
    pub caught_up: bool,
    pub standing: Standing,
    /// A later enrolment has its name, so it stands for that name no more.
    pub has_successor: bool,
    /// When the link opened, it held ticks of this very plant that are still missing here.
    pub has_ours: bool,
    /// When it was greeted.
    pub greeted_ms: u64,
    pub is_brokered: bool,
}
