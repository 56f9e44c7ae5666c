//! Verified suffixes that lack a cause. Each is admitted by itself when its cause comes.

use crate::held::room::{Gapless, Times, Waiting, is_compound, key_of, name_of};
use crate::intake::{self, Fate, Origin};
use crate::message::{ChainTip, Message, Offer, OfferKind, Outcome};
use crate::{Class, Deferred, Exchange, Node};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Hash, WriterId};
use twinlaw_store::{Missing, Verified};

/// With more chains than this waiting, their causes are looked for at each sweep and not at each commit.
const EAGER_CHAINS_MAX: usize = 64;

/// How many of a chain's suffixes are tried again at once: more while some chain's all get in, and otherwise fewer. Ticks
/// wait for a batch, so the more chains it has, the fewer of each it takes.
const DEPTH_MIN: usize = 8;
const DEPTH_MAX: usize = 256;
const BATCH_SUFFIXES: usize = 1_024;

/// When to try waiting suffixes again.
#[derive(Debug, Default)]
pub(crate) struct Retries {
    pub due: bool,
    /// Whether a job is trying small suffixes again, and large ones.
    running: [bool; 2],
    depth: usize,
    looked_ms: u64,
    deferred_ms: u64,
    expired_ms: u64,
    /// Those on their way to the shelf.
    shelving: BTreeSet<ChainTip>,
}

impl super::Held {
    /// The waiting suffixes that go on from this writer's chain in the log with no gap. With `durable`, one that is
    /// only in memory is a gap.
    pub fn gapless(&self, node: &Node, writer: WriterId, durable: bool) -> Gapless<'_> {
        self.room.gapless(writer, durable, |tip| node.holds(writer, tip))
    }

    /// Whether the cause of one of this writer's waiting suffixes has come.
    pub fn awaits_retry(&self, node: &Node, writer: WriterId) -> bool {
        let snapshot = node.snapshot();
        self.room.of(writer).any(|(_, waiting)| snapshot.may_hold(waiting.missing()).unwrap_or(false))
    }
}

impl Exchange {
    /// All that this node holds and has not admitted, by part, for the scheduler.
    pub fn deferred_by_part(&self) -> Deferred {
        self.held.room.by_part.clone()
    }

    /// Whether a suffix was deferred so lately that it may soon have to be shelved or asked about.
    pub(crate) fn has_just_deferred(&self) -> bool {
        !self.held.room.is_empty()
            && self.node.now.steady_ms <= self.held.retries.deferred_ms + 2 * self.node.config.tuning.cause_ask_ms
    }

    /// An order waits for the deferred suffixes with these names: ask every plant for their causes, not only their senders.
    pub fn hurry_deferred(&mut self, ids: &[Hash]) {
        let now_ms = self.node.now.steady_ms;
        let unasked = |waiting: &Waiting| {
            waiting.origin.handed && waiting.ask_ms <= now_ms && ids.contains(&name_of(waiting.suffix()))
        };
        for key in
            self.held.room.heads().filter(|(_, waiting)| unasked(waiting)).map(|(key, _)| *key).collect::<Vec<_>>()
        {
            let waiting = self.held.room.get_mut(&key).expect("it was just listed");
            waiting.ask_ms = now_ms + self.node.config.tuning.cause_ask_again_ms;
            let need = Message::Need(waiting.missing().clone());
            self.node.send_to_plants(&need);
        }
    }

    /// A deferred suffix could not be read.
    pub fn reread_deferred(&mut self) {
        let waiting = self.held.room.all().filter(|(_, it)| !it.is_adopted()).map(|(_, it)| it.suffix());
        let suffixes: Vec<_> = waiting.chain(self.held.loose.all()).cloned().collect();
        suffixes.into_iter().for_each(|suffix| self.reread(suffix));
    }

    /// False if there is no room for it.
    pub(crate) fn defer(&mut self, suffix: Arc<Verified>, missing: Missing, origin: Origin, shelved: bool) -> bool {
        let key = key_of(&suffix).expect("only sealed suffixes are deferred");
        let now_ms = self.node.now.steady_ms;
        if !self.held.room.put(
            suffix.clone(),
            missing,
            origin,
            shelved,
            Times { now_ms, ask_ms: now_ms + self.node.config.tuning.cause_ask_ms },
        ) {
            return false;
        }
        // The cause may have been committed since the job looked.
        (self.held.retries.due, self.held.retries.deferred_ms) = (true, now_ms);
        if shelved && !is_compound(&suffix) {
            self.held.shelf.shelved(&suffix);
            self.settle_owed(key.0);
        }
        true
    }

    pub(crate) fn retry_waiting(&mut self) {
        let (now_ms, room) = (self.node.now.steady_ms, &self.held.room);
        let patient = room.heads().len() > EAGER_CHAINS_MAX
            && now_ms < self.held.retries.looked_ms + self.node.config.tuning.sweep_ms;
        if !self.held.retries.due || room.is_empty() || patient || self.held.retries.running == [true; 2] {
            return;
        }
        let snapshot = self.node.host.store().snapshot();
        let is_large = |waiting: &Waiting| waiting.suffix().size_bytes() > crate::spread::PUSH_BYTES_MAX;
        let (mut ready, mut hopeful) = ([Vec::new(), Vec::new()], Vec::new());
        for ((writer, tip), waiting) in room.heads() {
            let moot = snapshot.holds_seal(*writer, *tip).unwrap_or(false);
            if moot || snapshot.may_hold(waiting.missing()).unwrap_or(false) {
                ready[usize::from(is_large(waiting))].push((*writer, *tip));
            } else if !is_large(waiting) && (now_ms < waiting.since_ms + 1_000 || waiting.is_tick_lacking_entry()) {
                hopeful.push((*writer, *tip));
            }
        }
        // Ticks of different plants wait for each other, and one batch lets them all through with one fsync. A batch for
        // each step of that would be slower than they were written.
        if !ready[0].is_empty() {
            ready[0].append(&mut hopeful);
        }
        (self.held.retries.looked_ms, self.held.retries.due) = (now_ms, false);
        for (large, mut starts) in ready.into_iter().enumerate() {
            if starts.is_empty() || self.held.retries.running[large] {
                continue;
            }
            // From each chain's first that can get in. Any number before it, as on a fork's other branch, may never.
            starts.sort_by_key(|(writer, _)| *writer);
            starts.dedup_by_key(|(writer, _)| *writer);
            let depth = self.held.retries.depth.min(BATCH_SUFFIXES / starts.len()).clamp(DEPTH_MIN, DEPTH_MAX);
            let chains = starts.iter().flat_map(|start| self.held.room.from(*start).take(depth));
            let mut batch: Vec<_> = chains.filter(|(_, waiting)| large == 1 || !is_large(waiting)).collect();
            batch.sort_by_key(|(_, waiting)| waiting.since_ms);
            let (keys, suffixes): (Vec<_>, Vec<_>) =
                batch.iter().map(|(key, waiting)| (**key, waiting.suffix().clone())).unzip();
            self.held.retries.running[large] = true;
            let class = if large == 1 { Class::Commit } else { Class::Urgent };
            self.job(
                class,
                |host| intake::admit(host, suffixes, false),
                move |exchange, fates| {
                    exchange.held.retries.running[large] = false;
                    let mut gone = BTreeMap::<WriterId, usize>::new();
                    for ((writer, _), fate) in keys.iter().zip(&fates) {
                        *gone.entry(*writer).or_default() += usize::from(!matches!(fate, Fate::Deferred { .. }));
                    }
                    exchange.held.retries.depth =
                        if gone.values().any(|n| *n == depth) { 2 * depth } else { depth / 2 };
                    keys.into_iter().zip(fates).for_each(|(key, fate)| exchange.on_retried(key, fate));
                },
            );
        }
    }

    fn on_retried(&mut self, key: ChainTip, fate: Fate) {
        let Some(waiting) = self.held.room.get(&key) else { return };
        let (origin, id) = (waiting.origin, waiting.suffix().id());
        match &fate {
            // Trouble of this node's own: the next sweep tries again.
            Fate::Failed(crate::Problem::Deferred(_)) if waiting.is_shelved() => {
                return self.reread(waiting.suffix().clone());
            }
            Fate::Failed(crate::Problem::Deferred(_)) => return,
            Fate::Deferred { .. } => {}
            _ => {
                self.held.room.remove(&key);
                self.held.retries.due = true;
                self.unshelve(id);
            }
        }
        self.on_fate(fate, origin, None);
    }

    pub(crate) fn sweep_waiting(&mut self) {
        if self.held.room.is_empty() {
            return;
        }
        let now_ms = self.node.now.steady_ms;
        self.held.retries.due = true;
        if now_ms >= self.held.retries.expired_ms + 1_000 {
            self.held.retries.expired_ms = now_ms;
            let expiry_ms = self.node.config.tuning.waiting_expiry_ms;
            self.drop_waiting(|waiting| now_ms > waiting.since_ms + expiry_ms);
        }
        let unasked = self.held.room.heads().filter(|(_, waiting)| waiting.origin.single && waiting.ask_ms <= now_ms);
        // A plant that is working off its inbox will most likely find the causes there.
        for key in unasked.filter(|_| !self.intake.inbox().is_behind()).map(|(key, _)| *key).collect::<Vec<_>>() {
            self.ask_for_cause(key);
        }
        let is_due = |key: &&ChainTip| {
            self.held
                .room
                .get(key)
                .is_some_and(|waiting| now_ms >= waiting.since_ms + self.node.config.tuning.shelve_ms)
        };
        let unkept = self.held.room.unkept.difference(&self.held.retries.shelving);
        let keys: Vec<_> = unkept.filter(is_due).copied().collect();
        if !keys.is_empty() && self.node.host.is_ready() {
            self.keep(keys);
        }
    }

    /// Of those that wait in memory only. Their senders still have them.
    pub(crate) fn drop_waiting(&mut self, goes: impl Fn(&Waiting) -> bool) {
        let unshelved = self.held.room.unshelved().filter(|(key, _)| !self.held.retries.shelving.contains(key));
        let gone: Vec<_> = unshelved.filter(|(_, waiting)| goes(waiting)).map(|(key, _)| *key).collect();
        gone.iter().for_each(|key| self.held.room.remove(key));
        self.touch.iter_mut().for_each(|touch| touch.on_dropped(&gone, self.node.now.steady_ms));
    }

    fn ask_for_cause(&mut self, key: ChainTip) {
        let waiting = self.held.room.get_mut(&key).expect("the caller found it");
        let Some(link) = waiting.origin.link.filter(|id| self.node.links.get(id).is_some_and(|link| link.mesh)) else {
            return;
        };
        waiting.ask_ms = self.node.now.steady_ms + self.node.config.tuning.cause_ask_again_ms;
        match waiting.missing().clone() {
            Missing::Seal { writer, tip } => self.on_offer(link, Offer { writer, tip, kind: OfferKind::Hurry }),
            missing => self.node.send(link, &Message::Need(missing)),
        }
    }

    /// Makes ticks durable without admitting them, and tells their writers of those that leave no gap.
    fn keep(&mut self, keys: Vec<ChainTip>) {
        self.held.retries.shelving.extend(&keys);
        let suffixes: Vec<_> =
            keys.iter().filter_map(|key| self.held.room.get(key)).map(|it| it.suffix().clone()).collect();
        let shelve = |host: &dyn crate::Host| {
            let put = host.store().shelf().put(&suffixes.iter().map(|suffix| &**suffix).collect::<Vec<_>>());
            put.ok().map(|()| suffixes)
        };
        self.job(Class::Urgent, shelve, move |exchange, suffixes| {
            let mut senders = BTreeMap::new();
            for key in &keys {
                exchange.held.retries.shelving.remove(key);
            }
            for (key, suffix) in keys.iter().zip(suffixes.into_iter().flatten()) {
                exchange.held.shelf.shelved(&suffix);
                match exchange.held.room.set_shelved(*key) {
                    Some(waiting) => senders.extend(waiting.origin.link.map(|link| (key.0, link))),
                    None => exchange.unshelve(suffix.id()),
                }
            }
            for (writer, link) in senders {
                exchange.settle_owed(writer);
                let last = exchange.held.gapless(&exchange.node, writer, true).tips().next_back();
                if let Some(tip) = last {
                    exchange.node.send(link, &Message::Outcome { writer, tip, outcome: Outcome::Shelved(None) });
                }
            }
        });
    }
}
