//! The top of the exchange, which owns the parts and routes between them.
//!
//! The fields of [`Exchange`] and [`Node`] are private to this module, and those of each part to its own. So a part cannot
//! reach another, and the code here can use a part only through its methods.

mod answers;
mod arrears;
#[cfg(test)]
pub(crate) mod bench;
mod budget;
mod builds;
mod census;
mod chases;
mod cold;
mod enclosed;
mod fallback;
mod fates;
mod fetches;
mod fitness;
mod fleet;
mod gate;
mod greetings;
mod held;
mod imports;
mod jobs;
mod links;
mod messages;
mod node;
mod offers;
mod openings;
mod photo_search;
mod photos;
mod referrals;
mod silences;
mod spreading;
mod status;
mod sweeps;
mod tablet;
mod touch;
mod transfers;
mod waking;
mod watches;

pub use fleet::CALLERS_MS;
pub(crate) use jobs::Part;
pub(crate) use node::Node;

use crate::{
    Config, Host, Notice, Now, Output, dial, fetch, follow, intake, level, lone, needs, photo, referral, roster, safe,
    spread, transfer, vouch, watch, witnesses,
};
use std::collections::BTreeMap;
use std::sync::Arc;

pub struct Exchange {
    node: Node,
    started_ms: u64,
    swept_ms: u64,
    /// As of the last sweep.
    may_rest: bool,
    dialler: dial::Dialler,
    fallback: dial::Fallback,
    told_neighbours_ms: u64,
    /// See [`Exchange::set_doubt`].
    doubt: Option<String>,
    /// What a plant tells its tablets of [`Exchange::unsaved_history`].
    told_unsaved_history: Option<String>,
    owed: level::Owed,
    syncs: level::Syncs,
    fetch: fetch::Fetch,
    downloads: transfer::Downloads,
    rests: transfer::Rests,
    uploads: transfer::Uploads,
    intake: intake::Intake,
    held: crate::held::Held,
    sealer: crate::tablet::Sealer,
    carrier: crate::tablet::Carrier,
    spread: spread::Spread,
    canvasses: crate::canvass::Canvasses,
    fitness: crate::fitness::Fitness,
    safe: safe::Safe,
    lone: lone::Lone,
    roster: roster::Roster,
    told: crate::revoked::Told,
    /// None at a tablet.
    touch: Option<Box<crate::touch::Touch>>,
    /// None at a tablet.
    arrears: Option<Box<crate::arrears::Arrears>>,
    asking: crate::ages::Asking,
    telling: crate::ages::Telling,
    seeking: crate::assurance::Asking,
    assuring: crate::assurance::Telling,
    /// A tablet is going on in a new log.
    is_silent: bool,
    censuses: crate::census::Censuses,
    contacts: crate::contacts::Contacts,
    roll_calls: crate::contacts::RollCalls,
    /// What each plant is told of eras as its link opens.
    word_of_eras: Option<crate::message::Message>,
    catch_ups: crate::status::CatchUps,
    vouching: vouch::Vouching,
    watches: watch::Watches,
    follower: follow::Follower,
    loads: referral::Loads,
    detours: referral::Detours,
    photos: photo::Photos,
    searches: photo_search::Searches,
    refusals: crate::status::Refusals,
    cold: crate::cold::Fetcher,
    needs: needs::Needs,
    witnesses: witnesses::Witnesses,
}

impl Exchange {
    /// `seed` must be fresh at each start.
    pub fn new(host: Arc<dyn Host>, config: Config, seed: u64, now: Now) -> Self {
        let mut node = Node::new(host, config, seed, now);
        let host = &*node.host;
        let mut exchange = Exchange {
            watches: watch::Watches::new(node.rng.u64(..)),
            started_ms: now.steady_ms,
            swept_ms: now.steady_ms,
            may_rest: false,
            dialler: dial::Dialler::new(host, &node.config),
            fallback: dial::Fallback::new(host, now.steady_ms),
            told_neighbours_ms: now.steady_ms,
            told_unsaved_history: None,
            doubt: None,
            owed: Default::default(),
            syncs: Default::default(),
            fetch: Default::default(),
            downloads: Default::default(),
            rests: Default::default(),
            uploads: Default::default(),
            intake: Default::default(),
            held: crate::held::Held::new(host),
            sealer: Default::default(),
            carrier: crate::tablet::Carrier::new(host),
            spread: spread::Spread::new(&node),
            canvasses: Default::default(),
            fitness: Default::default(),
            safe: Default::default(),
            lone: Default::default(),
            roster: roster::Roster::load(host),
            told: crate::revoked::Told::load(host),
            touch: None,
            arrears: None,
            asking: Default::default(),
            seeking: Default::default(),
            assuring: Default::default(),
            is_silent: false,
            telling: crate::ages::Telling::new(&node),
            censuses: Default::default(),
            contacts: crate::contacts::Contacts::load(&node),
            roll_calls: Default::default(),
            word_of_eras: None,
            catch_ups: Default::default(),
            vouching: vouch::Vouching::new(host),
            follower: Default::default(),
            loads: referral::Loads::new(node.config.tuning.referral_queue),
            detours: Default::default(),
            photos: Default::default(),
            searches: Default::default(),
            refusals: Default::default(),
            cold: Default::default(),
            needs: Default::default(),
            witnesses: Default::default(),
            node,
        };
        exchange.held.load_shelf(&mut exchange.node);
        exchange.follower.load_tokens(&mut exchange.node);
        exchange.downloads.start(&mut exchange.node);
        if let Some(own) = exchange.carrier.delivered().logged.get(&exchange.node.me) {
            photo::Unsent::load(&mut exchange.node, &own.packs);
        }
        exchange.roster.start(&exchange.node, exchange.dialler.addresses(), exchange.is_established());
        exchange.touch = crate::touch::Touch::start(&exchange.node);
        exchange.start_arrears();
        exchange
    }

    /// Call this before each batch of other calls.
    pub fn set_time(&mut self, now: Now) {
        let gap_ms = now.steady_ms.saturating_sub(self.node.now.steady_ms);
        let (is_pause, slept_ms) = (self.is_pause(gap_ms), self.suspended_ms(now));
        if is_pause {
            self.node.links.values_mut().for_each(|link| link.pulse.on_pause(gap_ms, now.steady_ms));
            self.cold.on_pause(gap_ms);
            self.fitness.on_pause(gap_ms, now.steady_ms);
        }
        self.touch.iter_mut().for_each(|touch| touch.on_time(self.node.now, now));
        self.node.now = now;
        slept_ms.into_iter().for_each(|slept_ms| self.on_waking(slept_ms));
    }

    /// Acts on all that happened since the last call. Call it after each batch of other calls, after any commit or
    /// change of work list, and at [`Exchange::wake_ms`].
    pub fn advance(&mut self) {
        self.fetch.on_batch_ended();
        self.advance_fitness();
        self.take_work_list();
        self.take_commits();
        self.sweep_if_due();
        self.advance_cold();
        self.seal_if_due();
        self.follower.advance(&mut self.node);
        self.act_on_follower();
        self.photos.advance(&mut self.node);
        self.advance_openings();
        self.advance_roster();
        self.advance_vouching();

        self.advance_spread();
        self.advance_touch();
        self.chase_ticks();
        self.spread.send_relayed(&mut self.node);
        self.start_pulls();
        self.start_imports();
        self.uploads.advance(&mut self.node);
        self.advance_watches();
    }

    /// When to call [`Exchange::advance`] if nothing else happens.
    pub fn wake_ms(&self) -> u64 {
        let touch_ms = self.touch.as_ref().and_then(|touch| touch.wake_ms());
        [self.intake.wake_ms(), self.spread.wake_ms(), self.roster.wake_ms(), touch_ms]
            .into_iter()
            .flatten()
            .fold(self.next_sweep_ms(), u64::min)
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
        self.node.end_rest();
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
            self.touch.iter_mut().for_each(|touch| touch.on_commit(&commit));
            self.tell_arrears(&commit);
            self.mark_watches(&commit);
            self.follower.on_commit(&mut self.node, &commit);
            self.spread.on_commit(&mut self.node, &self.fetch, &commit);
            let me = self.node.me;
            let is_fetched = |tip| self.held.missing(me, tip).is_some() || self.fetch.wants.is_coming(me);
            self.lone.on_commit(&self.node, &commit, self.spread.holders(), is_fetched);
            // An answer below asks another plant about photos, unless the pack is known to cite none. That question also
            // prepares the word on which a carrier lets go, so only a connected tablet's pack goes without it.
            let is_standing = |(_, id)| self.node.link(id).is_some_and(|link| !link.once && !link.mesh);
            let is_trickled = commit.suffix.seals().iter().any(|seal| self.owed.of(seal.writer).any(is_standing));
            if is_trickled {
                self.photos.on_commit(&self.node, &commit);
            }
            for writer in commit.suffix.seals().iter().map(|seal| seal.writer) {
                if last_commits.get(&writer) != Some(&index) {
                    continue;
                }
                last_commits.remove(&writer);
                self.fetch.wants.forget(writer, |tip| self.node.has_seen((writer, tip)).is_yes());
                self.rests.on_committed(writer, |tip| self.node.holds(writer, tip).is_yes());
                self.settle_owed(writer);
            }
            self.asking.on_commit(&mut self.node, &commit);
            self.telling.on_commit(&self.node, &commit, self.touch.as_deref());
            if !is_trickled {
                self.photos.on_commit(&self.node, &commit);
            }
            self.carrier.on_commit(&self.node, &commit);
            self.offer_commit(&commit);
            self.held.on_commit(&commit);
            self.node.notify(Notice::Committed(commit));
        }
    }
}
