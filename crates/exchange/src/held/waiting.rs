//! Verified suffixes that lack a cause. Each is admitted by itself when its cause comes.

use super::{Event, Held};
use crate::held::room::{Gapless, Times, Waiting, name_of};
use crate::intake::{self, Fate, Origin};
use crate::message::{ChainTip, Message};
use crate::{Class, Deferred, Node};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Hash, Role, WriterId};
use twinlaw_store::{Missing, Verified};

/// With more chains than this waiting, their causes are looked for at each sweep and not at each commit.
const EAGER_CHAINS_MAX: usize = 64;
/// A walk over what waits is followed by a millisecond's rest for each so many steps. So a backlog of any size takes the same
/// small share of the state machine's time.
const STEPS_PER_RESTING_MS: usize = 20;

pub(super) fn rest_after_walk_ms(steps: usize) -> u64 {
    (steps / STEPS_PER_RESTING_MS) as u64
}

/// How many of a chain's suffixes are tried again at once: more while some chain's all get in, and otherwise fewer. Ticks
/// wait for a batch, so the more chains it has, the fewer of each it takes.
const DEPTH_MIN: usize = 8;
const DEPTH_MAX: usize = 256;
const BATCH_SUFFIXES: usize = 1_024;
/// Larger suffixes are tried in a batch of their own.
const SMALL_BYTES_MAX: u64 = 16 << 10;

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
    /// When causes may next be asked for.
    asking_ms: u64,
    /// Those on their way to the shelf.
    shelving: BTreeSet<ChainTip>,
}

impl Held {
    /// The waiting suffixes that go on from this writer's chain in the log with no gap. With `durable`, one that is
    /// only in memory is a gap.
    pub fn gapless(&self, node: &Node, writer: WriterId, durable: bool) -> Gapless<'_> {
        self.room.gapless(writer, durable, |tip| node.holds(writer, tip).is_yes())
    }

    /// Whether the cause of one of this writer's waiting suffixes has come. At a tablet, where little waits, any other
    /// writer's counts too, since that suffix may be the cause.
    pub fn awaits_retry(&self, node: &Node, writer: WriterId) -> bool {
        let snapshot = node.snapshot();
        let others = self.room.heads().take(if node.role() == Role::Tablet { usize::MAX } else { 0 });
        self.room.of(writer).chain(others).any(|(_, waiting)| {
            (waiting.is_cold() && !node.is_archive_down()) || snapshot.may_hold(waiting.missing()).is_yes()
        })
    }

    pub fn on_blocks_fetched(&mut self) {
        self.room.stir(|waiting| waiting.is_cold());
        self.retries.due = true;
    }

    pub fn deferred_by_part(&self) -> Deferred {
        self.room.by_part.clone()
    }

    /// Whether a suffix was deferred so lately that it may soon have to be shelved or asked about.
    pub fn has_just_deferred(&self, node: &Node) -> bool {
        !self.room.is_empty() && node.now_ms() <= self.retries.deferred_ms + 2 * node.tuning().cause_ask_ms
    }

    pub fn hurry_deferred(&mut self, node: &mut Node, ids: &[Hash]) {
        let now_ms = node.now_ms();
        let unasked = |waiting: &Waiting| {
            waiting.origin.handed && waiting.ask_ms <= now_ms && ids.contains(&name_of(waiting.suffix()))
        };
        for key in self.room.heads().filter(|(_, waiting)| unasked(waiting)).map(|(key, _)| *key).collect::<Vec<_>>() {
            let waiting = self.room.get_mut(&key).expect("it was just listed");
            waiting.ask_ms = now_ms + node.tuning().cause_ask_again_ms;
            let need = Message::Need(waiting.missing().clone());
            node.send_to_plants(&need);
        }
    }

    pub fn reread_deferred(&mut self) {
        let waiting = self.room.all().filter(|(_, it)| !it.is_adopted()).map(|(_, it)| it.suffix());
        let suffixes: Vec<_> = waiting.chain(self.loose.all()).cloned().collect();
        suffixes.into_iter().for_each(|suffix| self.reread(suffix));
    }

    /// False if there is no room for it.
    pub fn defer(
        &mut self,
        node: &Node,
        suffix: Arc<Verified>,
        missing: Missing,
        origin: Origin,
        shelved: bool,
    ) -> bool {
        let now_ms = node.now_ms();
        if !self.room.put(
            suffix.clone(),
            missing,
            origin,
            shelved,
            Times { now_ms, ask_ms: now_ms + node.tuning().cause_ask_ms },
        ) {
            return false;
        }
        // The cause may have been committed since the job looked.
        (self.retries.due, self.retries.deferred_ms) = (true, now_ms);
        if shelved {
            self.shelf.shelved(&suffix);
        }
        true
    }

    pub fn retry_waiting(&mut self, node: &mut Node) {
        let (now_ms, room) = (node.now_ms(), &self.room);
        let rest_ms = node.tuning().sweep_ms.max(rest_after_walk_ms(room.heads().len()));
        let patient = room.heads().len() > EAGER_CHAINS_MAX && now_ms < self.retries.looked_ms + rest_ms;
        if !self.retries.due || room.is_empty() || patient || self.retries.running == [true; 2] {
            return;
        }
        let snapshot = node.snapshot();
        let is_large = |waiting: &Waiting| waiting.suffix().size_bytes() > SMALL_BYTES_MAX;
        let (mut ready, mut hopeful) = ([Vec::new(), Vec::new()], Vec::new());
        for ((writer, tip), waiting) in room.heads() {
            let moot = snapshot.holds_seal(*writer, *tip).is_yes();
            if moot || waiting.is_stirred || !snapshot.may_hold(waiting.missing()).is_no() {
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
        (self.retries.looked_ms, self.retries.due) = (now_ms, false);
        for (large, mut starts) in ready.into_iter().enumerate() {
            if starts.is_empty() || self.retries.running[large] {
                continue;
            }
            // From each chain's first that can get in. Any number before it, as on a fork's other branch, may never.
            starts.sort_by_key(|(writer, _)| *writer);
            starts.dedup_by_key(|(writer, _)| *writer);
            let depth = self.retries.depth.min(BATCH_SUFFIXES / starts.len()).clamp(DEPTH_MIN, DEPTH_MAX);
            let chains = starts.iter().flat_map(|start| self.room.from(*start).take(depth));
            let mut batch: Vec<_> = chains.filter(|(_, waiting)| large == 1 || !is_large(waiting)).collect();
            batch.sort_by_key(|(_, waiting)| waiting.since_ms);
            let (keys, suffixes): (Vec<_>, Vec<_>) =
                batch.iter().map(|(key, waiting)| (**key, waiting.suffix().clone())).unzip();
            keys.iter().for_each(|key| self.room.get_mut(key).expect("it was just listed").is_stirred = false);
            self.retries.running[large] = true;
            let class = if large == 1 { Class::Commit } else { Class::Urgent };
            node.job(
                class,
                |host| intake::retry(host, suffixes),
                move |held: &mut Self, _, fates| {
                    held.retries.running[large] = false;
                    let mut gone = BTreeMap::<WriterId, usize>::new();
                    for ((writer, _), fate) in keys.iter().zip(&fates) {
                        *gone.entry(*writer).or_default() += usize::from(!matches!(fate, Fate::Deferred { .. }));
                    }
                    held.retries.depth = if gone.values().any(|n| *n == depth) { 2 * depth } else { depth / 2 };
                    held.events.extend(keys.into_iter().zip(fates).map(|(key, fate)| Event::Retried(key, fate)));
                },
            );
        }
    }

    /// Where the suffix came from, if others must hear of its fate.
    pub fn on_retried(&mut self, node: &Node, key: ChainTip, fate: &Fate) -> Option<Origin> {
        let waiting = self.room.get(&key)?;
        let (origin, id) = (waiting.origin, waiting.suffix().id());
        match fate {
            // Trouble of this node's own: the next sweep tries again.
            Fate::Failed(crate::Problem::Deferred(_)) => {
                if waiting.is_shelved() {
                    self.reread(waiting.suffix().clone());
                }
                return None;
            }
            Fate::Deferred { .. } => {}
            _ => {
                self.room.remove(&key);
                self.retries.due = true;
                self.unshelve(node, id);
            }
        }
        Some(origin)
    }

    pub fn sweep_waiting(&mut self, node: &mut Node, is_inbox_behind: bool) {
        if self.room.is_empty() {
            return;
        }
        let now_ms = node.now_ms();
        self.retries.due = true;
        if now_ms >= self.retries.expired_ms + 1_000 {
            self.retries.expired_ms = now_ms;
            let expiry_ms = node.tuning().waiting_expiry_ms;
            self.drop_waiting(|waiting| now_ms > waiting.since_ms + expiry_ms);
            let floor = node.view().floor_position();
            self.room.stir(|waiting| std::mem::replace(&mut waiting.floor, floor) != floor || waiting.is_cold());
        }
        // A plant that is working off its inbox will most likely find the causes there.
        if !is_inbox_behind && now_ms >= self.retries.asking_ms {
            self.retries.asking_ms = now_ms + rest_after_walk_ms(self.room.heads().len());
            let unasked = self.room.heads().filter(|(_, waiting)| waiting.origin.single && waiting.ask_ms <= now_ms);
            for key in Vec::from_iter(unasked.map(|(key, _)| *key)) {
                self.ask_for_cause(node, key);
            }
        }
        let is_due = |key: &&ChainTip| {
            self.room.get(key).is_some_and(|waiting| now_ms >= waiting.since_ms + node.tuning().shelve_ms)
        };
        let unkept = self.room.unkept.difference(&self.retries.shelving);
        let keys: Vec<_> = unkept.filter(is_due).copied().collect();
        if !keys.is_empty() && node.host().is_ready() {
            self.keep(node, keys);
        }
    }

    /// Of those that wait in memory only. Their senders still have them.
    pub fn drop_waiting(&mut self, goes: impl Fn(&Waiting) -> bool) {
        let unshelved = self.room.unshelved().filter(|(key, _)| !self.retries.shelving.contains(key));
        let gone: Vec<_> = unshelved.filter(|(_, waiting)| goes(waiting)).map(|(key, _)| *key).collect();
        self.events.push(Event::Dropping(gone));
    }

    /// Follows [`Event::Dropping`].
    pub fn drop_unshelved(&mut self, keys: &[ChainTip]) {
        for key in keys {
            if self.room.get(key).is_some_and(|it| !it.is_shelved()) && !self.retries.shelving.contains(key) {
                self.room.remove(key);
            }
        }
    }

    fn ask_for_cause(&mut self, node: &mut Node, key: ChainTip) {
        let waiting = self.room.get_mut(&key).expect("the caller found it");
        let Some(link) = waiting.origin.link.filter(|id| node.link(*id).is_some_and(|link| link.mesh)) else {
            return;
        };
        waiting.ask_ms = node.now_ms() + node.tuning().cause_ask_again_ms;
        match waiting.missing().clone() {
            Missing::Seal { writer, tip } => self.events.push(Event::Lacks(link, (writer, tip))),
            missing => node.send(link, &Message::Need(missing)),
        }
    }

    /// Makes ticks durable without admitting them, and tells their writers of those that leave no gap.
    fn keep(&mut self, node: &mut Node, keys: Vec<ChainTip>) {
        self.retries.shelving.extend(&keys);
        let suffixes: Vec<_> = keys.iter().filter_map(|key| self.room.get(key)).map(|it| it.suffix().clone()).collect();
        let shelve = |host: &dyn crate::Host| {
            let put = host.store().shelf().put(&suffixes.iter().map(|suffix| &**suffix).collect::<Vec<_>>());
            put.ok().map(|()| suffixes)
        };
        node.job(Class::Urgent, shelve, move |held: &mut Self, node, suffixes| {
            let mut senders = BTreeMap::new();
            for key in &keys {
                held.retries.shelving.remove(key);
            }
            for (key, suffix) in keys.iter().zip(suffixes.into_iter().flatten()) {
                held.shelf.shelved(&suffix);
                match held.room.set_shelved(*key) {
                    Some(waiting) => senders.extend(waiting.origin.link.map(|link| (key.0, link))),
                    None => held.unshelve(node, suffix.id()),
                }
            }
            let kept = senders.into_iter().map(|(writer, link)| Event::Kept(writer, link));
            held.events.extend(kept);
        });
    }
}
