//! Where a tablet goes when none of its own peers can serve it.
//!
//! Each plant tells its tablets of the other plants, and how far each is from it. A tablet keeps that list across starts.
//! While no `--peer` serves it, it keeps a link to the nearest plant that does, and ends that link when a `--peer` is back.
//! While its own plant is cut off from half of the fleet or more, it does the same with the plants beyond the cut.

use super::{ADDRESS_BYTES_MAX, PLANTS_MAX};
use crate::link::Link;
use crate::note::{self, Hint};
use crate::{Host, LinkId, Node};
use std::collections::BTreeMap;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Role, WriterId, cbor_struct};

const NOTE: &str = "fallback";
/// A peer that has been silent for this much longer than the gap between pings may be gone with its site.
const SILENT_MS: u64 = 3_000;
/// How long a dial has, by how often its address was tried before. One in three suits a very slow link.
const PATIENCE_MS: [u64; 3] = [2_000, 3_000, 8_000];
/// Dials at once to addresses that have not been tried yet. That passes over the rest of a site in one step.
const FIRST_DIALS_MAX: usize = 5;
/// The same for later tries. A tablet that is offline goes on with them for hours.
const LATER_DIALS_MAX: usize = 2;
/// How long a plant that answered and could not serve is left alone.
const PASSED_OVER_MS: u64 = 30_000;
/// A sync tries this many of the nearest plants, and as many that are spread over the rest.
const SYNC_PLANTS: usize = 6;

/// One plant, as another sees it.
#[derive(Debug, Clone)]
pub(crate) struct Neighbour {
    pub plant: WriterId,
    pub address: String,
    /// `u32::MAX` if it is out of reach.
    pub round_trip_ms: u32,
}
cbor_struct!(Neighbour { plant, address, round_trip_ms });

/// What a plant tells its tablets.
#[derive(Debug, Clone, Default)]
pub(crate) struct Neighbours {
    /// It stays the same while the round trips change only a little. It is 0 for none.
    pub digest: u32,
    pub plants: Vec<Neighbour>,
}
cbor_struct!(Neighbours { digest, plants });

impl Neighbours {
    pub fn new(plants: Vec<Neighbour>) -> Neighbours {
        let coarse = |it: &Neighbour| Neighbour { round_trip_ms: (it.round_trip_ms / 8 + 1).ilog2(), ..it.clone() };
        let digest = xxhash_rust::xxh3::xxh3_64(&Vec::from_iter(plants.iter().map(coarse)).to_cbor()) as u32;
        Neighbours { digest: digest.max(1), plants }
    }

    fn beyond_a_cut(&self) -> Vec<WriterId> {
        let beyond = Vec::from_iter(self.plants.iter().filter(|it| it.round_trip_ms == u32::MAX).map(|it| it.plant));
        if 2 * beyond.len() >= self.plants.len() { beyond } else { Vec::new() }
    }
}

/// What has come of an address since the tablet's own peers last served it.
#[derive(Debug, Clone, Copy, Default)]
struct Tries {
    count: usize,
    dialled_ms: u64,
    due_ms: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Fallback {
    /// The nearest first.
    known: Neighbours,
    note: Hint,
    /// Those that its own plant does not reach, if they are half of the fleet or more.
    beyond: Vec<WriterId>,
    /// When one of its own peers last served it, or it started.
    served_ms: u64,
    tries: BTreeMap<String, Tries>,
    links: BTreeMap<LinkId, String>,
    dialled_ms: u64,
    is_revoked: bool,
}

/// One of a name's addresses leads to the plant that the name does, and that plant may be slow to refuse a second time.
fn cannot_save(node: &Node, link: &Link) -> bool {
    let has_said_so = |link: &Link| link.cannot_save || link.unsaved_history.is_some();
    has_said_so(link) || node.links().values().any(|other| has_said_so(other) && other.peer.id() == link.peer.id())
}

fn serves(node: &Node, link: &Link) -> bool {
    let is_heard = node.now_ms() < link.pulse.heard_ms() + node.tuning().tablet_ping_ms + SILENT_MS;
    link.greeted && is_heard && !cannot_save(node, link) && (link.peer_ready || link.peer.role() != Role::Plant)
}

impl Fallback {
    pub fn new(host: &dyn Host, now_ms: u64) -> Fallback {
        let known: Neighbours = note::read(host, NOTE).unwrap_or_default();
        Fallback { beyond: known.beyond_a_cut(), known, served_ms: now_ms, ..Fallback::default() }
    }

    pub fn plants(&self) -> impl Iterator<Item = WriterId> {
        self.known.plants.iter().map(|it| it.plant)
    }

    pub fn digest(&self) -> u32 {
        self.known.digest
    }

    /// The sender is among them, with no address. It is kept at the one that was dialled. If the sender has called this
    /// tablet, it stays where an earlier list had it.
    pub fn on_neighbours(&mut self, node: &mut Node, link: LinkId, mut told: Neighbours) {
        let Link { peer, address, .. } = &node.links()[&link];
        let sender = told.plants.iter_mut().find(|it| it.plant == peer.id());
        let earlier = self.known.plants.iter().find(|it| it.plant == peer.id()).map(|it| &it.address);
        sender
            .into_iter()
            .for_each(|sender| sender.address = address.as_ref().or(earlier).cloned().unwrap_or_default());
        told.plants.retain(|it| (1..=ADDRESS_BYTES_MAX).contains(&it.address.len()));
        told.plants.truncate(PLANTS_MAX);
        // The tablets of a lost site are to spread over the next one.
        let mut blurred = |ms: u64| ms * 16 + node.rng().u64(..=32 + ms * 4);
        told.plants.sort_by_cached_key(|it| blurred(it.round_trip_ms.into()));
        // A plant that it has fallen back on may be far away, and so may those that are near that one.
        if self.links.contains_key(&link) {
            let earlier = |it: &Neighbour| self.known.plants.iter().position(|known| known.plant == it.plant);
            told.plants.sort_by_cached_key(|it| earlier(it).unwrap_or(usize::MAX));
        } else if !node.links()[&link].once {
            self.beyond = told.beyond_a_cut();
        }
        self.known = told;
        self.note.on_changed();
        self.save_if_due(node);
    }

    fn save_if_due(&mut self, node: &mut Node) {
        if self.note.is_due() {
            self.note.save(node, NOTE, &self.known, |fallback: &mut Self| &mut fallback.note);
        }
    }

    /// No plant would serve it.
    pub fn on_revoked(&mut self) {
        self.is_revoked = true;
    }

    pub fn address_of(&self, link: LinkId) -> Option<String> {
        self.links.get(&link).cloned()
    }

    /// `link` is none if nobody answered.
    pub fn on_ended(&mut self, node: &Node, id: LinkId, link: Option<&Link>) {
        let tries = self.links.remove(&id).and_then(|address| self.tries.get_mut(&address));
        let could_not_serve = link.is_some_and(|link| !link.greeted || cannot_save(node, link) || !link.peer_ready);
        tries.into_iter().filter(|_| could_not_serve).for_each(|tries| tries.due_ms = node.now_ms() + PASSED_OVER_MS);
    }

    /// The addresses of the plants that are not among these, which the tablet reaches in its own way. The nearest come first.
    pub fn plants_but(&self, own: &[WriterId]) -> impl Iterator<Item = &String> {
        self.known.plants.iter().filter(move |it| !own.contains(&it.plant)).map(|it| &it.address)
    }

    /// Those of them that a sync tries.
    pub fn some_plants_but(&self, own: &[WriterId]) -> Vec<String> {
        let mut nearest = Vec::from_iter(self.plants_but(own).cloned());
        let rest = nearest.split_off(nearest.len().min(SYNC_PLANTS));
        nearest.extend(rest.iter().step_by(rest.len().div_ceil(SYNC_PLANTS).max(1)).cloned());
        nearest
    }

    /// The address of a plant that serves it in place of its own.
    pub fn serving(&self, node: &Node) -> Option<&String> {
        self.links.iter().find(|(id, _)| node.link(**id).is_some_and(|link| serves(node, link))).map(|(_, at)| at)
    }

    /// When it begins to dial, unless a peer of its own serves the tablet by then.
    pub fn due_ms(&self, node: &Node, swept_ms: u64) -> Option<u64> {
        Some(self.served_ms + node.tuning().fallback_ms).filter(|due_ms| *due_ms > swept_ms)
    }

    /// Dials the `candidates`, of which the best come first, if that is due. Returns the links that must end.
    pub fn sweep(&mut self, node: &mut Node, candidates: impl FnOnce(&Self) -> Vec<String>) -> Vec<LinkId> {
        self.save_if_due(node);
        let now_ms = node.now_ms();
        let is_own = |id: &LinkId, link: &Link| !link.once && link.address.is_some() && !self.links.contains_key(id);
        let mut own = node.links().iter().filter(|(id, link)| is_own(id, link) && serves(node, link)).peekable();
        let has_own = own.peek().is_some();
        let is_served = own.any(|(_, link)| self.beyond.is_empty() || self.beyond.contains(&link.peer.id()));
        if is_served || self.is_revoked || node.config().peers.is_empty() {
            self.served_ms = now_ms;
            self.tries.clear();
            return self.links.keys().copied().collect();
        }
        // A link that has only broken is often back at once. A plant that says that it cannot save is not.
        let was_sent_away = node.links().iter().any(|(id, link)| is_own(id, link) && link.unsaved_history.is_some());
        if now_ms < self.served_ms + node.tuning().fallback_ms && !was_sent_away {
            return Vec::new();
        }
        let mut candidates = candidates(self);
        let beyond = || self.known.plants.iter().filter(|it| self.beyond.contains(&it.plant));
        candidates.retain(|address| !has_own || beyond().any(|it| it.address == *address));
        let rank = |address: &String| candidates.iter().position(|it| it == address).unwrap_or(candidates.len());
        let serving = self.links.iter().filter(|(id, _)| node.link(**id).is_some_and(|link| serves(node, link)));
        let best = serving.map(|(id, address)| (rank(address), *id, self.tries[address].dialled_ms)).min();
        let is_over = |(id, address): &(&LinkId, &String)| {
            let Tries { count, dialled_ms, .. } = self.tries[*address];
            let is_overdue = now_ms >= dialled_ms + PATIENCE_MS[(count - 1) % PATIENCE_MS.len()];
            let has_failed = node.link(**id).map_or(is_overdue, |link| link.greeted && !serves(node, link));
            has_failed || best.is_some_and(|(best_rank, best, _)| (rank(address), **id) > (best_rank, best))
        };
        let over = self.links.iter().filter(is_over).map(|(id, _)| *id).collect();
        let tries = |address: &String| self.tries.get(address).copied().unwrap_or_default();
        let is_due = |address: &&String| {
            // A nearer plant may have been tried only while the tablet had no network at all.
            let is_stale = |(_, _, best_ms)| tries(address).dialled_ms < best_ms;
            now_ms >= tries(address).due_ms
                && !self.links.values().any(|it| it == *address)
                && best.is_none_or(is_stale)
        };
        let nearer = &candidates[..best.map_or(candidates.len(), |(rank, ..)| rank)];
        let Some(next) = nearer.iter().filter(is_due).min_by_key(|address| tries(address).count) else { return over };
        let dials = self.links.keys().filter(|id| node.link(**id).is_none()).count();
        let is_later = tries(next).count > 0 && best.is_none();
        let (dials_max, gap_ms) =
            if is_later { (LATER_DIALS_MAX, node.tuning().redial_max_ms / 2) } else { (FIRST_DIALS_MAX, 0) };
        if dials < dials_max && now_ms >= self.dialled_ms + gap_ms {
            let tries = self.tries.entry(next.clone()).or_default();
            (tries.count, tries.dialled_ms, self.dialled_ms) = (tries.count + 1, now_ms, now_ms);
            self.links.insert(node.dial(next), next.clone());
            if !is_later {
                node.end_rest();
            }
        }
        over
    }
}
