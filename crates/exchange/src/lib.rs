//! The one protocol that any two nodes speak: compare, offer, admit, acknowledge.
//!
//! [`Exchange`] has no sockets, threads or clock. Its driver feeds it link events, the time and the results of
//! jobs, and carries out what [`Exchange::poll`] returns. `docs/protocol.md` describes the conversation.
//!
//! | module | job |
//! | --- | --- |
//! | `dial`, `link` | finding peers, greeting them, noticing that they are gone |
//! | `offer`, `fetch` | offering suffixes, finding the chains that differ, and fetching what is lacking |
//! | `follow`, `watch` | a work list, on the tablet and on the node that serves it |
//! | `referral` | sending a busy plant's tablets to others at its site |
//! | `transfer` | moving bytes, with flow control and resumption |
//! | `intake`, `parcel` | admitting suffixes, or shelving them to be carried |
//! | `held` | all history that is held and not admitted |
//! | `sealing`, `carry` | a tablet's own packs, and those that it carries |
//! | `sites`, `relay`, `spread` | the tree of plants, and sending ticks and shifts to every plant |
//! | `tempo` | how long an order waits for others to share its tick |
//! | `holders` | when every plant has a large suffix, so that ticks do not build on it too early |
//! | `lone` | whether a tick's causes are on another plant |
//! | `roster` | the plants that count |
//! | `touch` | whether this plant has heard half of them lately, so that it may release parts |
//! | `vouch` | whether a plant's disk still has what it kept for another |
//! | `level` | the end of an exchange, and its outcome |
//! | `status`, `arrears`, `catch_up` | what an operator is shown: who is behind, and how long tablets take |
//! | `tuning` | every timer |

mod arrears;
mod dial;
mod fetch;
mod follow;
mod held;
mod holders;
mod intake;
mod level;
mod link;
mod lone;
mod message;
mod needs;
mod note;
mod photo;
mod problem;
mod referral;
mod relay;
mod roster;
mod safe;
mod seam;
mod sites;
mod spared;
mod spread;
mod status;
mod tablet;
mod tempo;
mod touch;
mod transfer;
mod tuning;
mod vouch;
mod watch;
mod wiring;
mod witnesses;

pub use tablet::Delivered;

pub use dial::{KnownPlant, reachable};
pub use fetch::compare::converse;
pub use held::{Adopted, Deferred, DeferredStatus, Orphans, name_of};
pub use intake::Imported;
pub use level::Synced;
pub use link::PlantLink;
pub use problem::{Deferral, Delay, Problem};
pub use seam::*;
pub use status::{CatchUpStatus, PeerStatus, RefusalStatus, Status};
pub use touch::{Lease, TOUCH_MS};
pub use transfer::{write_spool, write_suffix};
pub use tuning::{Timer, Tuning};
pub use vouch::{Provenance, STANDING_NOTE, Standing};

use std::collections::BTreeMap;
use std::sync::Arc;
use wiring::{Node, Part};

/// A longer gap between calls means that this process was paused, and its peers were not silent.
const PAUSE_MS: u64 = 1_000;

#[derive(Debug, Clone, Default)]
pub struct Config {
    /// Addresses to keep in sync with.
    pub peers: Vec<String>,
    /// Where other plants can reach this one.
    pub advertise: Option<String>,
    pub provenance: Provenance,
    pub tuning: Tuning,
    /// The filler that opens a long link's windows. A network that has no windows needs none.
    pub warming_bytes: usize,
}

/// The time, as the driver tells it.
#[derive(Debug, Clone, Copy, Default)]
pub struct Now {
    /// Never goes back. Timeouts use this alone.
    pub steady_ms: u64,
    /// Since 1970, for claimed times.
    pub wall_ms: i64,
}

pub struct Exchange {
    node: Node,
    started_ms: u64,
    swept_ms: u64,
    dialler: dial::Dialler,
    owed: level::Owed,
    syncs: level::Syncs,
    fetch: fetch::Fetch,
    downloads: transfer::Downloads,
    rests: transfer::Rests,
    uploads: transfer::Uploads,
    intake: intake::Intake,
    held: held::Held,
    sealer: tablet::Sealer,
    carrier: tablet::Carrier,
    spread: spread::Spread,
    safe: safe::Safe,
    lone: lone::Lone,
    roster: roster::Roster,
    sites: sites::Sites,
    spared: spared::Spared,
    is_place_stale: bool,
    /// When to look for another link to warm.
    warm_ms: u64,
    relay: relay::Relay,
    tempo: tempo::Tempo,
    holders: holders::Holders,
    /// None at a tablet.
    touch: Option<Box<touch::Touch>>,
    /// None at a tablet.
    arrears: Option<Box<arrears::Arrears>>,
    catch_ups: status::CatchUps,
    vouching: vouch::Vouching,
    watches: watch::Watches,
    follower: follow::Follower,
    loads: referral::Loads,
    detours: referral::Detours,
    photos: photo::Photos,
    refusals: status::Refusals,
    needs: needs::Needs,
    witnesses: witnesses::Witnesses,
}

impl Exchange {
    /// `seed` must be fresh at each start.
    pub fn new(host: Arc<dyn Host>, config: Config, seed: u64, now: Now) -> Self {
        let mut node = Node::new(host, config, seed, now);
        let (host, start) = (&*node.host, node.start);
        let mut exchange = Exchange {
            watches: watch::Watches::new(node.rng.u64(..)),
            started_ms: now.steady_ms,
            swept_ms: now.steady_ms,
            dialler: dial::Dialler::new(host, &node.config),
            owed: Default::default(),
            syncs: Default::default(),
            fetch: Default::default(),
            downloads: Default::default(),
            rests: Default::default(),
            uploads: Default::default(),
            intake: Default::default(),
            held: held::Held::new(host),
            sealer: Default::default(),
            carrier: tablet::Carrier::new(host),
            spread: Default::default(),
            safe: Default::default(),
            lone: Default::default(),
            roster: roster::Roster::load(host),
            sites: sites::Sites::new(host.identity().id(), start),
            spared: Default::default(),
            is_place_stale: false,
            warm_ms: 0,
            relay: relay::Relay::new(start),
            tempo: Default::default(),
            holders: Default::default(),
            touch: None,
            arrears: None,
            catch_ups: Default::default(),
            vouching: vouch::Vouching::new(host),
            follower: Default::default(),
            loads: referral::Loads::new(node.config.tuning.referral_queue),
            detours: Default::default(),
            photos: Default::default(),
            refusals: Default::default(),
            needs: Default::default(),
            witnesses: Default::default(),
            node,
        };
        exchange.held.load_shelf(&mut exchange.node);
        exchange.follower.load_tokens(&mut exchange.node);
        exchange.downloads.start(&mut exchange.node);
        exchange.roster.start(&exchange.node, exchange.dialler.addresses());
        exchange.start_touch();
        exchange.start_arrears();
        exchange
    }

    /// Call this before each batch of other calls.
    pub fn set_time(&mut self, now: Now) {
        let gap_ms = now.steady_ms.saturating_sub(self.node.now.steady_ms);
        if gap_ms > PAUSE_MS {
            self.node.links.values_mut().for_each(|link| link.pulse.on_pause(gap_ms, now.steady_ms));
        }
        self.doubt_touch(now);
        self.node.now = now;
    }

    /// Acts on all that happened since the last call. Call it after each batch of other calls, after any commit or
    /// change of work list, and at [`Exchange::wake_ms`].
    pub fn advance(&mut self) {
        self.fetch.on_batch_ended();
        self.take_work_list();
        self.take_commits();
        if self.node.now.steady_ms >= self.swept_ms + self.sweep_ms() {
            self.swept_ms = self.node.now.steady_ms;
            self.sweep_links();
            self.dialler.sweep(&mut self.node);
            self.sweep_lag();
            self.sweep_held();
            self.sweep_streams();
            self.lone.sweep(&mut self.node, &self.holders);
            self.watches.sweep(&mut self.node);
            self.follower.sweep_links(&mut self.node);
            self.act_on_follower();
            self.sweep_referrals();
            self.sweep_downloads();
            self.carrier.sweep(&mut self.node, || self.held.shelf().tips(None));
            self.sweep_photos();
            self.sweep_arrears();
        }
        self.seal_if_due();
        self.follower.advance(&mut self.node);
        self.act_on_follower();
        self.advance_openings();
        self.roster.advance(&mut self.node);
        self.advance_vouching();
        if self.is_place_stale {
            self.update_place();
        }
        self.advance_spread();
        self.advance_touch();
        self.start_pulls();
        self.start_imports();
        self.uploads.advance(&mut self.node);
        self.advance_watches();
    }

    /// When to call [`Exchange::advance`] if nothing else happens.
    pub fn wake_ms(&self) -> u64 {
        let idle =
            self.node.links.is_empty() && self.dialler.is_idle() && self.detours.is_idle() && self.held.is_idle();
        let sweep_ms = self.swept_ms + if idle { PAUSE_MS } else { self.sweep_ms() };
        let touch_ms = self.touch.as_ref().and_then(|touch| touch.wake_ms());
        [self.intake.wake_ms(), self.relay.wake_ms(), touch_ms].into_iter().flatten().fold(sweep_ms, u64::min)
    }

    fn sweep_ms(&self) -> u64 {
        if self.held.has_just_deferred(&self.node) {
            self.node.config.tuning.busy_sweep_ms
        } else {
            self.node.config.tuning.sweep_ms
        }
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.node.out.pop_front()
    }

    fn take_work_list(&mut self) {
        let list = self.node.host.work_list();
        if Arc::ptr_eq(&list, &self.node.list) {
            return;
        }
        let was_whole = self.node.is_whole();
        self.node.list = list;
        if was_whole == self.node.is_whole() {
            self.follower.on_list_changed(&mut self.node);
        } else {
            self.restart_links("the tablet's work list changed its kind");
            self.follower.reset();
            self.held.reload(&mut self.node);
        }
    }

    fn take_commits(&mut self) {
        let (commits, view) = self.node.host.take_commits();
        self.node.view = view;
        let mut last_commits = BTreeMap::new();
        for (index, commit) in commits.iter().enumerate() {
            last_commits.extend(commit.suffix.seals().iter().map(|seal| (seal.writer, index)));
        }
        for (index, commit) in commits.into_iter().enumerate() {
            self.roster.on_commit(&self.node, &commit);
            self.tell_touch(&commit);
            self.tell_arrears(&commit);
            self.mark_watches(&commit);
            self.follower.on_commit(&mut self.node, &commit);
            self.begin_spread(&commit);
            let me = self.node.me;
            let is_fetched = |tip| self.held.missing(me, tip).is_some() || self.fetch.wants.is_coming(me);
            self.lone.on_commit(&self.node, &commit, &self.holders, is_fetched);
            for writer in commit.suffix.seals().iter().map(|seal| seal.writer) {
                if last_commits.get(&writer) != Some(&index) {
                    continue;
                }
                last_commits.remove(&writer);
                self.fetch.wants.forget(writer, |tip| self.node.view.holds_seal(writer, tip).unwrap_or(false));
                self.rests.on_committed(writer);
                self.settle_owed(writer);
            }
            self.photos.on_commit(&self.node, &commit);
            self.offer_commit(&commit);
            self.held.on_commit(&commit);
            self.node.out.push_back(Output::Notice(Notice::Committed(commit)));
        }
    }
}
