//! Verifying and admitting suffixes, wherever they came from.
//!
//! Each source has a queue. A queue has one job at a time, which takes all that has gathered meanwhile and commits
//! it with one fsync. Meanwhile a second job verifies the next batch of a plant's long stream.

mod arrival;
mod batch;
mod commits;
mod cut;
mod file;
mod import;
mod inbox;
#[cfg(test)]
mod tests;
mod timing;

pub(crate) use batch::{Batch, Import, Sharing, Work};
pub(crate) use cut::{cut, is_compound};
pub(crate) use import::{Fate, admit, retry};
pub(crate) use inbox::{Pushed, Turn};
pub(crate) use timing::QUICK_MS;

use crate::message::TransferId;
use crate::{Class, LinkId, Node, Problem, Reply};
use arrival::Arrival;
use batch::Early;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use twinlaw_archive::Pins;
use twinlaw_history::{PackHead, Role, WriterId};
use twinlaw_store::Spool;

const BATCH_BYTES: u64 = 2 << 20;
/// The commit lock is held while a batch of small suffixes is added, so a tick waits for this many at most.
const BATCH_SUFFIXES: usize = 256;
/// A plant's ticks are joined and judged before that lock is taken. A backlog's speed is then set by how many share a commit.
const BATCH_TICKS: usize = 1_024;
/// Batches of what came unasked that may share their syncs. They are spread over the time that one takes, so each sync finds a new one.
const PUSHED_BATCHES_MAX: usize = 8;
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
    /// Each batch of what came unasked is a source of its own.
    Pushed(u64),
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
    /// Its tablet has said that it has only values that are known to pass. That only lets it wait for company.
    pub is_passing: bool,
}

/// How the suffixes from one source are to be imported.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Terms {
    pub origin: Origin,
    /// One that lacks a cause is held durably.
    pub shelve: bool,
    /// For verifying them, if they are large.
    pub class: Class,
    pub is_stream: bool,
    /// It is a tablet's chain at a plant. Thousands may come at once, and must not take the threads of ticks.
    pub is_shift: bool,
}

#[derive(Default)]
struct Queue {
    spools: VecDeque<(Arc<Arrival>, Option<Origin>)>,
    bytes: u64,
    busy: bool,
    /// What has been fetched for its first suffixes.
    pins: Pins,
    /// It has waited for the archive in vain, so from now on what is cold is deferred.
    is_impatient: bool,
    awaits_archive: bool,
    /// See [`Origin::is_passing`].
    is_passing: bool,
}

#[derive(Default)]
pub(crate) struct Intake {
    queues: BTreeMap<Source, Queue>,
    files: BTreeMap<u64, file::File>,
    files_started: u64,
    inbox: inbox::Inbox,
    /// How many batches it has given, the last suffix of the latest, and from when the next may overlap that one.
    pushed: u64,
    last_pushed: Weak<Spool>,
    overlap_ms: u64,
    /// How long the last of them took.
    pushed_ms: u64,
    timing: timing::Timing,
    commits: commits::Commits,
    /// A job is importing a group.
    is_grouping: bool,
    /// When the last one began, and when the next is due for the suffixes that wait.
    grouped_ms: Option<u64>,
    group_due_ms: Option<u64>,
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
        queue.spools.push_back((Arc::new(Arrival::new(spool, matches!(source, Source::File(_)))), origin));
    }

    /// See [`Origin::is_passing`]. It goes for all that this source has brought.
    pub fn set_passing(&mut self, source: Source, is_passing: bool) {
        self.queues.entry(source).and_modify(|queue| queue.is_passing = is_passing);
    }

    /// When small suffixes that are gathering should be imported.
    pub fn wake_ms(&self) -> Option<u64> {
        let gathered_ms = match self.pushed_under_way() {
            0 => self.inbox.due_ms(),
            count => {
                self.inbox.due_ms().map(|due_ms| due_ms.max(self.overlap_ms)).filter(|_| count < PUSHED_BATCHES_MAX)
            }
        };
        let grouped_ms = self.group_due_ms.filter(|_| !self.is_grouping);
        gathered_ms.into_iter().chain(grouped_ms).chain(self.commits.wake_ms()).min()
    }

    /// Whether some transfer, file or shelved suffix has yet to be dealt with.
    pub fn is_busy(&self) -> bool {
        !self.queues.is_empty()
    }

    /// None once everything from this source has been dealt with.
    pub fn backlog_bytes(&self, source: Source) -> Option<u64> {
        self.queues.get(&source).map(|queue| queue.bytes)
    }

    /// The same, without what waits for the archive and so takes no time here.
    pub fn work_bytes(&self, source: Source) -> Option<u64> {
        self.queues.get(&source).map(|queue| if queue.awaits_archive { 0 } else { queue.bytes })
    }

    /// [`Intake::put_back`] follows.
    pub fn on_cold(&mut self, batch: &Batch) {
        self.queues.entry(batch.source).and_modify(|queue| queue.awaits_archive = true);
    }

    pub fn push_file(&mut self, suffix: Spool, reply: Reply<Imported>) {
        self.files_started += 1;
        self.files.insert(self.files_started, file::File::new(reply));
        self.push(Source::File(self.files_started), suffix, Some(Origin { handed: true, ..Origin::default() }));
    }

    pub fn answer_file(&mut self, file: u64, result: Result<Imported, Problem>) {
        let waiting = self.files.remove(&file).expect("a file waits for all its suffixes").on_imported(result);
        self.files.extend(waiting.map(|waiting| (file, waiting)));
    }

    /// The halves take the place of the suffix that they were cut from.
    pub fn push_halves(&mut self, file: u64, halves: [Spool; 2], origin: Origin) {
        self.files.get_mut(&file).expect("a file waits for all its suffixes").on_halved();
        halves.into_iter().for_each(|half| self.push(Source::File(file), half, Some(origin)));
        self.queues.entry(Source::File(file)).and_modify(|queue| queue.spools.rotate_right(2));
    }

    pub fn push_unasked(&mut self, pushed: Pushed, turn: Turn, now_ms: u64) {
        let jumps = pushed.keep && !pushed.is_passing && turn != Turn::Last;
        self.inbox.push(pushed, jumps, now_ms);
        if turn == Turn::Now {
            self.inbox.rush();
        }
    }

    pub fn inbox(&self) -> &inbox::Inbox {
        &self.inbox
    }

    /// How long a commit of other plants' ticks usually takes.
    pub fn commit_ms(&self) -> u64 {
        self.timing.usual_ms()
    }

    /// Queues the next batch of what came unasked, if it is due.
    pub fn empty_inbox(&mut self, node: &Node, is_lagging: bool, gather_ms: u64) {
        self.inbox.set_paused(is_lagging);
        self.timing.sweep(node.now_ms());
        let (now_ms, under_way) = (node.now_ms(), self.pushed_under_way());
        if self.inbox.due_ms().is_none_or(|due_ms| now_ms < due_ms) || (under_way > 0 && now_ms < self.overlap_ms) {
            return;
        }
        self.overlap_ms = now_ms + node.tuning().overlap_ms.max(self.pushed_ms / PUSHED_BATCHES_MAX as u64);
        // A batch that overtook the one before would only be deferred.
        let only_syncs = || self.last_pushed.upgrade().is_some_and(|last| node.host().is_syncing(&last));
        if under_way >= PUSHED_BATCHES_MAX || (under_way > 0 && !only_syncs()) {
            return;
        }
        self.pushed += 1;
        let is_stale = self.inbox.is_stale();
        for Pushed { bytes, link, keep, is_passing } in
            self.inbox.take(node.now_ms(), gather_ms, node.tuning().passing_gather_ms)
        {
            if keep || !is_stale || !is_logged(node, &bytes) {
                let origin = Origin { link, tablet: None, keep, handed: false, single: true, is_passing };
                self.push(Source::Pushed(self.pushed), Spool::from(Vec::from(bytes)), Some(origin));
            }
        }
        if let Some((last, _)) = self.queues.get(&Source::Pushed(self.pushed)).and_then(|queue| queue.spools.back()) {
            self.last_pushed = last.weak_spool();
        }
    }

    fn pushed_under_way(&self) -> usize {
        self.queues.range(Source::Pushed(0)..=Source::Pushed(u64::MAX)).count()
    }

    /// The jobs to start for the queues that have none.
    pub fn take_work(
        &mut self,
        node: &Node,
        is_from_tablet: impl Fn(Source) -> bool,
        is_held_back: impl Fn(Source) -> bool,
        terms: impl Fn(Source) -> Terms,
    ) -> Vec<(Class, Work)> {
        let (mut work, mut group) = (Vec::new(), Vec::new());
        let may_group = |source: &Source, queue: &Queue| {
            node.role() == Role::Plant && queue.bytes <= GROUPED_BYTES && is_from_tablet(*source)
        };
        let gap_ms = |queue: &Queue| if queue.is_passing { node.tuning().passing_gather_ms } else { GROUP_GAP_MS };
        let may_start = |source: &Source, queue: &Queue| !queue.busy && !is_held_back(*source);
        let waiting = self.queues.iter().filter(|(source, queue)| may_start(source, queue) && may_group(source, queue));
        let due_ms = waiting.map(|(_, queue)| self.grouped_ms.map_or(0, |last_ms| last_ms + gap_ms(queue))).min();
        let is_group_due = !self.is_grouping && due_ms.is_some_and(|due_ms| due_ms <= node.now_ms());
        self.group_due_ms = None;
        for (source, queue) in self.queues.iter_mut().filter(|(source, queue)| may_start(source, queue)) {
            let may_group = may_group(source, queue);
            if may_group && (!is_group_due || group.len() >= BATCH_SUFFIXES) {
                self.group_due_ms = due_ms;
                continue;
            }
            let terms = terms(*source);
            let (batch, work_bytes) = queue.take_batch(node, *source, terms);
            let ahead = if terms.is_stream && terms.origin.tablet.is_none() { batch.arrivals.len() } else { 0 };
            if may_group && terms.shelve && work_bytes <= GROUPED_BYTES {
                group.push(batch);
            } else if matches!(source, Source::Pushed(_)) || (work_bytes <= URGENT_BYTES && !terms.is_shift) {
                work.push((Class::Urgent, Work::Import(Import::single(batch))));
            } else if work_bytes > GIANT_BYTES {
                work.push((Class::Giant, Work::Import(Import::single(batch))));
            } else {
                self.commits.expect();
                work.push((terms.class, Work::Verify(Early(batch.arrivals.clone()), Some(batch))));
            }
            // From the back, so that if their own job starts meanwhile, the two share the work.
            let next: Vec<_> = queue.spools.iter().take(ahead).rev().map(|(arrival, _)| arrival.clone()).collect();
            work.extend((!next.is_empty()).then(|| (terms.class, Work::Verify(Early(next), None))));
        }
        if !group.is_empty() {
            (self.is_grouping, self.grouped_ms) = (true, Some(node.now_ms()));
            work.push((Class::Urgent, Work::Import(Import { batches: group, sharing: Sharing::Small })));
        }
        work.extend(
            std::iter::from_fn(|| self.commits.take(node.now_ms())).map(|import| (Class::Commit, Work::Import(import))),
        );
        work
    }

    /// Call it once the fates of this batch's suffixes have been dealt with.
    pub fn on_imported(&mut self, batch: &Batch, now_ms: u64) {
        if matches!(batch.source, Source::Pushed(_)) {
            self.pushed_ms = now_ms - batch.taken_ms;
            self.timing.on_commit(self.pushed_ms);
        }
        let queue = self.queues.get_mut(&batch.source).expect("a busy queue stays");
        (queue.busy, queue.bytes, queue.pins) = (false, queue.bytes - batch.bytes, Pins::default());
        if queue.spools.is_empty() {
            self.queues.remove(&batch.source);
        }
    }

    /// In place of [`Intake::on_imported`] for a cold batch, once its fetch has ended, with or without `pins`.
    pub fn put_back(&mut self, Batch { source, arrivals, origins, bytes, .. }: Batch, pins: Option<Pins>) {
        let queue = self.queues.get_mut(&source).expect("a busy queue stays");
        (queue.busy, queue.bytes, queue.is_impatient) = (false, queue.bytes - bytes, pins.is_none());
        queue.awaits_archive = false;
        pins.iter().for_each(|pins| queue.pins.add(pins));
        for (arrival, origin) in arrivals.into_iter().rev().zip(origins.into_iter().rev()) {
            queue.bytes += cost(arrival.spool());
            queue.spools.push_front((arrival, Some(origin)));
        }
    }

    pub fn on_verified(&mut self, batch: Batch, now_ms: u64) {
        self.commits.push(batch, now_ms);
    }

    pub fn on_job_ended(&mut self, sharing: Sharing) {
        match sharing {
            Sharing::Alone => {}
            Sharing::Small => self.is_grouping = false,
            Sharing::Large => self.commits.on_committed(),
        }
    }
}

impl Queue {
    /// With the bytes that it counts as for the work of importing it.
    fn take_batch(&mut self, node: &Node, source: Source, Terms { origin, shelve, .. }: Terms) -> (Batch, u64) {
        let (mut arrivals, mut origins, mut bytes, mut work_bytes) = (Vec::new(), Vec::new(), 0, 0);
        let count_max = if origin.tablet.is_some() { BATCH_SUFFIXES } else { BATCH_TICKS };
        while work_bytes < BATCH_BYTES && (arrivals.len() < count_max || matches!(source, Source::Pushed(_))) {
            let Some((arrival, own)) = self.spools.pop_front() else { break };
            let spool = arrival.spool();
            bytes += cost(spool);
            // A tablet's suffix that is short only because it compresses well must not take the threads of ticks.
            let is_short = origin.tablet.is_some() && spool.in_memory_bytes().is_some() && spool.len() <= URGENT_BYTES;
            let raw_bytes = if is_short { spool.raw_bytes(node.host().identity().fleet()).unwrap_or(0) } else { 0 };
            work_bytes += spool.len().max(raw_bytes / USUAL_COMPRESSION);
            arrivals.push(arrival);
            origins.push(own.unwrap_or(Origin { is_passing: self.is_passing, ..origin }));
        }
        self.busy = true;
        // All plants' ticks share one queue, and a start waits for the shelf's.
        let may_wait = !self.is_impatient && matches!(source, Source::Transfer(_) | Source::File(_));
        (Batch { source, arrivals, origins, bytes, shelve, may_wait, taken_ms: node.now_ms() }, work_bytes)
    }
}

/// Whether a suffix of one pack is in the log. Nothing of it is checked.
fn is_logged(node: &Node, suffix: &[u8]) -> bool {
    let pack = suffix.split_first_chunk().filter(|(size, pack)| u32::from_be_bytes(**size) as usize == pack.len());
    let head = pack.and_then(|(_, pack)| PackHead::parse(pack, node.host().identity().fleet()).ok());
    head.as_ref().and_then(PackHead::seal).is_some_and(|seal| node.holds(seal.writer, seal.tip()).is_yes())
}
