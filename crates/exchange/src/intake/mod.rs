//! Verifying and admitting suffixes, wherever they came from.
//!
//! Each source has a queue. A queue has one job at a time, which takes all that has gathered meanwhile and commits
//! it with one fsync. Meanwhile a second job verifies the next batch of a plant's long stream.

mod arrival;
mod fate;
mod import;
mod inbox;

pub(crate) use fate::Fate;
pub(crate) use import::admit;
pub(crate) use inbox::Pushed;

use crate::fetch::Haste;
use crate::message::TransferId;
use crate::transfer::Purpose;
use crate::{Class, Exchange, Host, LinkId, Reply};
use arrival::Arrival;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use twinlaw_history::{PackHead, Role, WriterId};
use twinlaw_store::Spool;

const BATCH_BYTES: u64 = 2 << 20;
/// The commit lock is held while a batch of small suffixes is added, so a tick waits for this many at most.
const BATCH_SUFFIXES: usize = 256;
const URGENT_BYTES: u64 = 64 << 10;
/// Tablets' suffixes up to this size are imported in groups, one group at a time. With a job and an fsync for each, a
/// thousand connected tablets would take all the threads of ticks.
const GROUPED_BYTES: u64 = 4 << 10;
/// The least time between the starts of two groups, which leaves the commit lock mostly free for ticks.
const GROUP_GAP_MS: u64 = 5;
/// Past this, finding a batch's causes takes so long that it would hold up the commits of others.
const GIANT_BYTES: u64 = 8 << 20;
const USUAL_COMPRESSION: u64 = 16;

/// The outcome of a suffix from a file.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct Imported {
    /// `admitted`, `known`, or `carried` by a tablet that does not follow everything.
    pub outcome: &'static str,
    pub entries: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    Pushed,
    Transfer(TransferId),
    File(u64),
    Shelf,
}

/// Where a suffix came from.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Origin {
    pub link: Option<LinkId>,
    /// The sender, if it is a tablet.
    pub tablet: Option<WriterId>,
    /// The sender waits to hear that it is durable here.
    pub keep: bool,
    /// It enters the fleet here, from a tablet or a file.
    pub handed: bool,
    /// It came in answer to a want for its own chain, or as a push, so its sender is worth asking for its causes.
    pub single: bool,
}

/// What one job takes from a queue.
struct Batch {
    source: Source,
    arrivals: Vec<Arc<Arrival>>,
    origins: Vec<Origin>,
    bytes: u64,
    shelve: bool,
}

#[derive(Default)]
struct Queue {
    spools: VecDeque<(Arc<Arrival>, Option<Origin>)>,
    bytes: u64,
    busy: bool,
}

#[derive(Default)]
pub(crate) struct Intake {
    queues: BTreeMap<Source, Queue>,
    files: BTreeMap<u64, Reply<Imported>>,
    files_started: u64,
    pub inbox: inbox::Inbox,
    /// A job is importing a group.
    is_grouping: bool,
    /// The earliest time for the next, and whether any suffix waits for that.
    grouped_ms: u64,
    awaits_group: bool,
}

/// What a suffix counts against its queue. It is never nothing, so that empty ones cannot come without end.
fn cost(spool: &Spool) -> u64 {
    spool.len().max(128)
}

impl Intake {
    /// `origin` is for a suffix whose source does not say where it came from.
    pub fn push(&mut self, source: Source, spool: Spool, origin: Option<Origin>) {
        let queue = self.queues.entry(source).or_default();
        queue.bytes += cost(&spool);
        queue.spools.push_back((Arc::new(Arrival::new(spool)), origin));
    }

    /// When small suffixes that are gathering should be imported.
    pub fn wake_ms(&self) -> Option<u64> {
        let gathered_ms = self.inbox.due_ms().filter(|_| !self.queues.contains_key(&Source::Pushed));
        let grouped_ms = (self.awaits_group && !self.is_grouping).then_some(self.grouped_ms);
        gathered_ms.into_iter().chain(grouped_ms).min()
    }

    /// None once everything from this source has been dealt with.
    pub fn backlog_bytes(&self, source: Source) -> Option<u64> {
        self.queues.get(&source).map(|queue| queue.bytes)
    }
}

impl Exchange {
    /// Admits a suffix that came as a file, whole or not at all. One that lacks a cause is held durably.
    pub fn import(&mut self, suffix: Spool, reply: Reply<Imported>) {
        self.intake.files_started += 1;
        self.intake.files.insert(self.intake.files_started, reply);
        self.intake.push(
            Source::File(self.intake.files_started),
            suffix,
            Some(Origin { handed: true, ..Origin::default() }),
        );
    }

    /// With `rush`, it does not wait for others to share its commit.
    pub(crate) fn on_push(&mut self, pushed: Pushed, rush: bool) {
        let jumps = pushed.keep && (rush || self.is_lagging());
        self.intake.inbox.push(pushed, jumps, self.node.now.steady_ms);
        if rush {
            self.intake.inbox.rush();
        }
    }

    /// How long other plants' ticks wait here because this plant is too busy to import them.
    pub fn import_lag_ms(&self) -> u64 {
        self.intake.inbox.lag_ms(self.node.now.steady_ms)
    }

    /// Whether a suffix of one pack is in the log. Nothing of it is checked.
    fn is_logged(&self, suffix: &[u8]) -> bool {
        let pack = suffix.split_first_chunk().filter(|(size, pack)| u32::from_be_bytes(**size) as usize == pack.len());
        let head = pack.and_then(|(_, pack)| PackHead::parse(pack, self.node.host.identity().fleet()).ok());
        head.as_ref().and_then(PackHead::seal).is_some_and(|seal| self.node.holds(seal.writer, seal.tip()))
    }

    fn take_pushed(&mut self) {
        let is_lagging = self.is_lagging();
        self.intake.inbox.set_paused(is_lagging);
        if self.intake.queues.contains_key(&Source::Pushed) {
            return;
        }
        let is_stale = self.intake.inbox.is_stale();
        for Pushed { bytes, link, keep } in self.intake.inbox.take(self.node.now.steady_ms, self.gather_ms()) {
            if keep || !is_stale || !self.is_logged(&bytes) {
                let origin = Origin { link, tablet: None, keep, handed: false, single: true };
                self.intake.push(Source::Pushed, Spool::from(Vec::from(bytes)), Some(origin));
            }
        }
    }

    pub(crate) fn start_imports(&mut self) {
        self.retry_waiting();
        self.take_pushed();
        let idle = self.intake.queues.iter().filter(|(_, queue)| !queue.busy);
        let now_ms = self.node.now.steady_ms;
        let mut group = Vec::new();
        let idle = Vec::from_iter(idle.map(|(source, _)| *source));
        self.intake.awaits_group = false;
        for source in idle {
            let may_group = self.is_small_from_tablet(source);
            if may_group
                && (self.intake.is_grouping || now_ms < self.intake.grouped_ms || group.len() >= BATCH_SUFFIXES)
            {
                self.intake.awaits_group = true;
                continue;
            }
            self.start_import(source, may_group.then_some(&mut group));
        }
        if !group.is_empty() {
            (self.intake.is_grouping, self.intake.grouped_ms) = (true, now_ms + GROUP_GAP_MS);
            self.import_batches(Class::Urgent, group, |exchange| exchange.intake.is_grouping = false);
        }
    }

    fn is_small_from_tablet(&self, source: Source) -> bool {
        let is_from_tablet = || matches!(source, Source::Transfer(transfer) if self.tablet_sending(transfer).is_some());
        self.node.role == Role::Plant && self.intake.queues[&source].bytes <= GROUPED_BYTES && is_from_tablet()
    }

    fn start_import(&mut self, source: Source, group: Option<&mut Vec<Batch>>) {
        let (mut origin, mut shelve, mut class) = (Origin::default(), source != Source::Pushed, Class::Bulk);
        let mut is_stream = false;
        if let Source::Transfer(transfer) = source {
            let (link, purpose) = self.downloads.get(transfer).expect("a transfer outlives its queue");
            (origin.link, is_stream) = (Some(link), matches!(purpose, Purpose::Stream { .. }));
            (shelve, origin.single) = match purpose {
                Purpose::Chain { shelve, .. } => (*shelve, true),
                Purpose::Stream { shelve, .. } => (*shelve, false),
                _ => (false, false),
            };
            class = match self.pulls.pull(transfer).map(|pull| pull.haste) {
                Some(Haste::Handed) => Class::Saving,
                Some(Haste::Cause) => Class::Blocking,
                Some(Haste::Awaited | Haste::Duty) => Class::Hurried,
                // Until a stream ends, the plant may be missing holds.
                None if is_stream && self.node.mesh.contains(&link) => Class::Blocking,
                None if is_stream => Class::Hurried,
                _ => Class::Bulk,
            };
            origin.handed = self.node.links.get(&link).map_or(shelve, |link| link.peer.role() == Role::Tablet);
        }
        let (tablet, fleet) =
            (origin.link.and_then(|link| self.node.tablet_at(link)), self.node.host.identity().fleet());
        origin.tablet = tablet;
        shelve &= tablet.is_none_or(|tablet| self.held.can_shelve_for(tablet));
        let queue = self.intake.queues.get_mut(&source).expect("the caller found it");
        let (mut spools, mut origins, mut bytes, mut work_bytes) = (Vec::new(), Vec::new(), 0, 0);
        while work_bytes < BATCH_BYTES && (spools.len() < BATCH_SUFFIXES || source == Source::Pushed) {
            let Some((arrival, own)) = queue.spools.pop_front() else { break };
            let spool = arrival.spool();
            bytes += cost(spool);
            // A tablet's suffix that is short only because it compresses well must not take the threads of ticks.
            let is_short = tablet.is_some() && spool.in_memory_bytes().is_some() && spool.len() <= URGENT_BYTES;
            let raw_bytes = if is_short { spool.raw_bytes(fleet).unwrap_or(0) } else { 0 };
            work_bytes += spool.len().max(raw_bytes / USUAL_COMPRESSION);
            spools.push(arrival);
            origins.push(own.unwrap_or(origin));
        }
        let next = queue.spools.iter().take(if is_stream && tablet.is_none() { spools.len() } else { 0 });
        let next: Vec<_> = next.map(|(arrival, _)| arrival.clone()).collect();
        queue.busy = true;
        let batch = Batch { source, arrivals: spools, origins, bytes, shelve };
        if let Some(group) = group.filter(|_| shelve && work_bytes <= GROUPED_BYTES) {
            group.push(batch);
        } else if source == Source::Pushed || work_bytes <= URGENT_BYTES {
            self.import_batch(Class::Urgent, batch);
        } else if work_bytes > GIANT_BYTES {
            self.import_batch(class, batch);
        } else {
            let arrivals = batch.arrivals.clone();
            let verify = move |host: &dyn Host| arrivals.iter().for_each(|it| it.verify_early(host.store()));
            self.job(class, verify, |exchange, ()| exchange.import_batch(Class::Commit, batch));
        }
        if !next.is_empty() {
            // From the back, so that if their own job starts meanwhile, the two share the work.
            let verify = move |host: &dyn Host| next.iter().rev().for_each(|it| it.verify_early(host.store()));
            self.job(class, verify, |_, ()| {});
        }
    }

    fn import_batch(&mut self, class: Class, batch: Batch) {
        self.import_batches(class, vec![batch], |_| {});
    }

    /// With one fsync for all. They must agree on whether to shelve.
    fn import_batches(&mut self, class: Class, mut batches: Vec<Batch>, then: fn(&mut Exchange)) {
        let (whole, shelve) = (self.node.is_whole(), batches[0].shelve);
        let arrivals = batches.iter_mut().flat_map(|batch| std::mem::take(&mut batch.arrivals)).collect();
        self.job(
            class,
            move |host| import::import(host, arrivals, whole, shelve),
            move |exchange, fates| {
                let mut fates = fates.into_iter();
                batches.into_iter().for_each(|batch| exchange.on_imported(batch, &mut fates));
                then(exchange);
            },
        );
    }

    fn on_imported(&mut self, Batch { source, origins, bytes, .. }: Batch, fates: impl Iterator<Item = Fate>) {
        for (origin, fate) in origins.into_iter().zip(fates) {
            self.on_fate(fate, origin, Some(source));
        }
        let queue = self.intake.queues.get_mut(&source).expect("a busy queue stays");
        (queue.busy, queue.bytes) = (false, queue.bytes - bytes);
        if queue.spools.is_empty() {
            self.intake.queues.remove(&source);
        }
        match source {
            Source::Transfer(transfer) => self.advance_download(transfer),
            Source::Shelf => self.load_next_shelved(),
            Source::Pushed | Source::File(_) => {}
        }
    }
}
