//! Getting the blocks of old history that something has found cold.
//!
//! A block is asked for once, however many wait for it. It comes from the archive. If that fails or is slow, the linked plants
//! are asked for their copies too: a plant that has built on a block has it, and its ticks must not wait for an archive.
//!
//! A large block can take minutes on a slow link. The archive is silent only while no bytes arrive, and a fetch that is under way
//! serves whoever comes to need its blocks, also after its first reader has given up.

mod copies;
mod returning;

use crate::message::Message;
use crate::{Class, Deferral, Delay, Exchange, Node};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use twinlaw_archive::{Cold, ColdBlock, Fetched, Pins};

/// A job asks the archive for this many blocks at once.
const REQUEST_BLOCKS: usize = 32;
/// A read of more is large.
const SMALL_BLOCKS: usize = 4 * REQUEST_BLOCKS;
/// A dead archive can hold each job's thread for ever. Large reads leave a quarter of them to small ones.
const JOBS_MAX: usize = 48;
const LARGE_JOBS_MAX: usize = JOBS_MAX * 3 / 4;
/// So many of the nearest plants are asked first, and then all.
const NEAR_PLANTS: usize = 2;
/// The bytes of a slow link come in bursts. A gap is no silence until it is this many times what counts as slow.
const GAP_FACTOR: u64 = 4;
/// What was fetched stays at hand for this long, as far as it fits in this.
const LEASE_MS: u64 = 30_000;
const LEASED_BYTES_MAX: usize = 32 << 20;

/// How long something waits while none of its blocks comes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Patience {
    /// Until the archive counts as slow. The blocks are still fetched afterwards.
    Short,
    /// Bytes that arrive from the archive renew this patience, unless a fetch of one of its own blocks has failed.
    Long,
}

pub(crate) type Then = Box<dyn FnOnce(&mut Exchange, Result<Pins, Deferral>) + Send>;
type Ended = Vec<(Then, Result<Pins, Deferral>)>;

struct Waiter {
    cold: Cold,
    lacking: usize,
    pins: Pins,
    /// When it began, or the last of its blocks came.
    heard_ms: u64,
    /// A fetch of one of its blocks has failed, so the bytes that arrive may never help it.
    has_failed: bool,
    patience: Patience,
    /// None if it only stirs the exchange.
    then: Option<Then>,
}

struct Request {
    blocks: Vec<ColdBlock>,
    /// When it is next asked of the plants, and of the archive again.
    again_ms: u64,
    tries: u32,
    /// The jobs that have it.
    jobs: usize,
}

/// Whether it is for a large read, and its number. Lower goes first.
type RequestId = (bool, u64);

#[derive(Default)]
pub(crate) struct Fetcher {
    waiters: BTreeMap<u64, Waiter>,
    /// With who waits for each.
    wanted: BTreeMap<ColdBlock, Vec<u64>>,
    requests: BTreeMap<RequestId, Request>,
    queue: BTreeSet<RequestId>,
    /// The blocks that jobs are fetching, each with its latest request.
    under_way: BTreeMap<ColdBlock, RequestId>,
    numbers: u64,
    jobs: usize,
    /// Since when the archive has been asked, and has given neither a whole answer nor any bytes.
    silent_ms: Option<u64>,
    /// What the archive had given at the last look.
    arrived_bytes: u64,
    /// Bytes have arrived while the present jobs were under way.
    is_flowing: bool,
    /// Why it last failed, and a block to ask it for until it gives that.
    failure: Option<(String, ColdBlock)>,
    /// When to do so next. None while a job does.
    probe_ms: Option<u64>,
    leased: VecDeque<(u64, Pins)>,
    leased_bytes: usize,
    is_pinning: bool,
    copying: copies::Copying,
    returning: returning::Returning,
    ended: Ended,
    /// Something has come for a look-up that did not wait.
    has_news: bool,
}

impl Fetcher {
    pub fn wait(&mut self, node: &Node, cold: Cold, patience: Patience, then: Option<Then>) {
        self.numbers += 1;
        let (number, now_ms, mut new) = (self.numbers, node.now_ms(), Vec::new());
        let is_large = cold.blocks().len() > SMALL_BLOCKS;
        for block in cold.blocks() {
            let waiters = self.wanted.entry(*block).or_default();
            // A small read does not wait for the turn of a large one that needs the same block.
            let is_asked =
                waiters.iter().any(|other| is_large || self.waiters[other].cold.blocks().len() <= SMALL_BLOCKS);
            let is_coming = |id: &RequestId| (is_large || !id.0) && self.requests.contains_key(id);
            let is_asked = is_asked || self.under_way.get(block).is_some_and(is_coming);
            new.extend((!is_asked).then_some(*block));
            waiters.push(number);
        }
        let again_ms = now_ms + if self.is_down(node) { 0 } else { node.tuning().archive_slow_ms / 2 };
        for blocks in new.chunks(REQUEST_BLOCKS) {
            self.numbers += 1;
            let id = (is_large, self.numbers);
            self.requests.insert(id, Request { blocks: blocks.into(), again_ms, tries: 0, jobs: 0 });
            self.queue.insert(id);
        }
        let (lacking, pins) = (cold.blocks().len(), Pins::default());
        self.waiters
            .insert(number, Waiter { cold, lacking, pins, heard_ms: now_ms, has_failed: false, patience, then });
    }

    /// Whether the archive has answered nothing for so long that nobody should count on it.
    pub fn is_down(&self, node: &Node) -> bool {
        let patience_ms = node.tuning().archive_slow_ms * if self.is_flowing { GAP_FACTOR } else { 1 };
        self.silent_ms.is_some_and(|since_ms| node.now_ms() >= since_ms + patience_ms)
    }

    /// Whether bytes have arrived from the archive since the last call.
    fn take_arrivals(&mut self, node: &Node) -> bool {
        let places = node.host().archive().into_iter().flat_map(|archive| archive.places());
        let arrived_bytes = places.map(|place| place.arrived_bytes()).sum();
        std::mem::replace(&mut self.arrived_bytes, arrived_bytes) != arrived_bytes
    }

    /// The archive was not silent while this process stood still.
    pub fn on_pause(&mut self, gap_ms: u64) {
        let heard = self.waiters.values_mut().map(|waiter| &mut waiter.heard_ms);
        heard.chain(&mut self.silent_ms).for_each(|ms| *ms += gap_ms);
    }

    pub fn is_idle(&self) -> bool {
        self.waiters.is_empty()
    }

    /// What waits for the archive and why, if that has failed or is slow.
    pub fn stall(&self, node: &Node) -> Option<String> {
        (self.failure.is_some() || self.is_down(node)).then(|| {
            let count = self.waiters.len();
            let waiting = if count > 0 { format!(" for {count} reads, orders or imports") } else { String::new() };
            format!("old history cannot be fetched{waiting}, because {}", self.cause())
        })
    }

    fn cause(&self) -> &str {
        self.failure.as_ref().map_or("the archive does not answer", |(why, _)| why)
    }

    /// Those who have waited to an end, and whether look-ups that did not wait may now succeed.
    pub fn take_ended(&mut self) -> (Ended, bool) {
        (std::mem::take(&mut self.ended), std::mem::take(&mut self.has_news))
    }

    pub fn sweep(&mut self, node: &mut Node) {
        let (now_ms, tuning) = (node.now_ms(), *node.tuning());
        if self.jobs > 0 && self.take_arrivals(node) {
            self.is_flowing = true;
            self.silent_ms = self.silent_ms.and(Some(now_ms));
            let hopeful = self.waiters.values_mut().filter(|it| it.patience == Patience::Long && !it.has_failed);
            hopeful.for_each(|waiter| waiter.heard_ms = now_ms);
        }
        let is_over = |_: &u64, waiter: &mut Waiter| {
            let silent_ms = self.silent_ms.map_or(waiter.heard_ms, |since_ms| since_ms.min(waiter.heard_ms));
            match waiter.patience {
                Patience::Short => now_ms >= silent_ms + tuning.archive_slow_ms,
                // However long the archive has been down, the plants get time to answer.
                Patience::Long => {
                    now_ms >= (silent_ms + tuning.archive_wait_ms).max(waiter.heard_ms + tuning.archive_slow_ms)
                }
            }
        };
        for (number, mut waiter) in Vec::from_iter(self.waiters.extract_if(.., is_over)) {
            let reason = format!("some of this history is only in the archive, and {}", self.cause());
            self.ended.extend(waiter.then.take().map(|then| (then, Err(Deferral { delay: Delay::Archive, reason }))));
            if waiter.patience == Patience::Short {
                self.waiters.insert(number, Waiter { patience: Patience::Long, ..waiter });
                continue;
            }
            for block in waiter.cold.blocks() {
                if let Entry::Occupied(mut waiters) = self.wanted.entry(*block) {
                    waiters.get_mut().retain(|other| *other != number);
                    waiters.get().is_empty().then(|| waiters.remove());
                }
            }
            self.lease(node, waiter.pins);
        }
        self.ask_again(node);
        self.lease(node, Pins::default());
        if let Some((_, block)) = self.failure.as_ref().filter(|_| self.probe_ms.is_some_and(|ms| ms <= now_ms))
            && !(self.is_flowing && self.under_way.contains_key(block))
        {
            self.probe_ms = None;
            self.ask_archive(node, vec![*block], Vec::new());
        }
    }

    /// Starts the jobs that are due.
    pub fn advance(&mut self, node: &mut Node) {
        self.pin_strays(node);
        self.fetch_returning(node);
        while self
            .queue
            .first()
            .is_some_and(|(is_large, _)| self.jobs < if *is_large { LARGE_JOBS_MAX } else { JOBS_MAX })
        {
            let (mut blocks, mut ids) = (Vec::new(), Vec::new());
            // Requests share a job only once jobs are getting short.
            while (ids.is_empty() || (blocks.len() < REQUEST_BLOCKS && self.jobs >= JOBS_MAX / 4))
                && let Some(id) = self.queue.pop_first()
            {
                let request = self.requests.get_mut(&id).expect("the queue follows the map");
                request.jobs += 1;
                if request.jobs == 1 {
                    request.blocks.retain(|block| self.wanted.contains_key(block));
                }
                blocks.extend(&request.blocks);
                self.under_way.extend(request.blocks.iter().map(|block| (*block, id)));
                ids.push(id);
            }
            self.silent_ms = self.silent_ms.or((!blocks.is_empty()).then(|| node.now_ms()));
            self.ask_archive(node, blocks, ids);
        }
    }

    /// A look-up that may not wait takes even the blocks on this node's disk for cold.
    fn pin_strays(&mut self, node: &mut Node) {
        let may_have_some = !self.is_pinning && node.view().floor().is_some();
        let Some(cold) = may_have_some.then(|| node.view().blocks().take_strays()).flatten() else { return };
        self.is_pinning = true;
        node.job(
            Class::Urgent,
            move |host| host.store().blocks().pin(cold.blocks()),
            |it: &mut Self, node, (fetched, lacking)| {
                (it.is_pinning, it.has_news) = (false, it.has_news || fetched.size_bytes() > 0);
                it.lease(node, fetched);
                let is_awaited =
                    |block| it.wanted.get(block).is_some_and(|all| all.iter().any(|n| it.waiters[n].then.is_none()));
                let new = Cold::of(lacking.iter().filter(|block| !is_awaited(block)).copied());
                new.into_iter().for_each(|cold| it.wait(node, cold, Patience::Long, None));
            },
        );
    }

    /// With no `ids` it is a probe.
    fn ask_archive(&mut self, node: &mut Node, wanted: Vec<ColdBlock>, ids: Vec<RequestId>) {
        if self.jobs == 0 {
            self.take_arrivals(node);
        }
        self.jobs += 1;
        let (blocks, archive) = (node.view().blocks().clone(), node.host().archive().cloned());
        let fetch = move || {
            let (fetched, why) = match &archive {
                Some(archive) => {
                    let (fetched, outcome) = blocks.fetch_each(&wanted, archive);
                    (fetched, outcome.err().map(|error| error.to_string()))
                }
                None => (Vec::new(), Some("this plant was started with no archive".to_owned())),
            };
            let came = BTreeSet::from_iter(fetched.iter().map(|(block, _)| *block));
            (fetched, why.zip(wanted.into_iter().find(|block| !came.contains(block))))
        };
        node.archive_job(fetch, |it: &mut Self, node, (fetched, failure)| it.on_answer(node, ids, fetched, failure));
    }

    fn on_answer(
        &mut self,
        node: &mut Node,
        ids: Vec<RequestId>,
        fetched: Fetched,
        failure: Option<(String, ColdBlock)>,
    ) {
        self.jobs -= 1;
        let (now_ms, has_failed) = (node.now_ms(), failure.is_some());
        self.silent_ms.take_if(|_| !has_failed && !fetched.is_empty());
        self.is_flowing &= self.jobs > 0;
        self.failure.take_if(|(_, probed)| fetched.iter().any(|(block, _)| block == probed));
        if ids.is_empty() || self.failure.is_none() {
            self.probe_ms = Some(now_ms + node.tuning().archive_slow_ms);
        }
        if let Some((why, _)) = failure.as_ref().filter(|_| self.failure.is_none()) {
            tracing::warn!("old history cannot be fetched: {why}");
        }
        self.failure = failure.or(self.failure.take());
        self.take(node, fetched);
        for id in ids {
            let Entry::Occupied(mut entry) = self.requests.entry(id) else { continue };
            let request = entry.get_mut();
            request.jobs -= 1;
            for block in &request.blocks {
                if (request.jobs == 0 || !has_failed) && self.under_way.get(block) == Some(&id) {
                    self.under_way.remove(block);
                }
                for number in self.wanted.get(block).into_iter().flatten().filter(|_| has_failed) {
                    self.waiters.entry(*number).and_modify(|waiter| waiter.has_failed = true);
                }
            }
            if !has_failed {
                entry.remove();
                self.queue.remove(&id);
            } else if request.tries == 0 {
                request.again_ms = now_ms;
            }
        }
        if has_failed {
            self.ask_again(node);
        }
    }

    fn ask_again(&mut self, node: &mut Node) {
        let (now_ms, is_down) = (node.now_ms(), self.is_down(node));
        for (id, mut request) in Vec::from_iter(self.requests.extract_if(.., |_, it| it.again_ms <= now_ms)) {
            let wanted =
                Vec::from_iter(request.blocks.iter().filter(|it| self.wanted.contains_key(it)).map(ColdBlock::hash));
            if wanted.is_empty() {
                self.queue.remove(&id);
                if request.jobs == 0 {
                    continue;
                }
            } else if is_down || !self.queue.contains(&id) {
                // A request that is queued only waits for its turn, unless the archive is down.
                let ask = Message::WantBlocks(wanted);
                let plants =
                    node.nearest_plants().into_iter().take(if request.tries == 0 { NEAR_PLANTS } else { usize::MAX });
                plants.for_each(|link| node.send(link, &ask));
                // A second job may get past a place that hangs.
                self.queue.extend((request.jobs == 0 || (request.jobs == 1 && is_down)).then_some(id));
                request.tries += 1;
            }
            let slow_ms = node.tuning().archive_slow_ms;
            request.again_ms = now_ms + (2 * slow_ms).min((slow_ms / 16) << request.tries.min(5));
            self.requests.insert(id, request);
        }
    }

    fn take(&mut self, node: &Node, fetched: Fetched) {
        for (block, pins) in fetched {
            for number in self.wanted.remove(&block).unwrap_or_default() {
                let Entry::Occupied(mut entry) = self.waiters.entry(number) else {
                    unreachable!("it leaves its blocks")
                };
                let waiter = entry.get_mut();
                waiter.pins.add(&pins);
                (waiter.lacking, waiter.heard_ms) = (waiter.lacking - 1, node.now_ms());
                if waiter.lacking == 0 {
                    let Waiter { pins, then, .. } = entry.remove();
                    self.has_news |= then.is_none();
                    self.ended.extend(then.map(|then| (then, Ok(pins.clone()))));
                    self.lease(node, pins);
                }
            }
        }
    }

    /// Whoever tries again without pins of its own then gets further, however small the caches are.
    fn lease(&mut self, node: &Node, pins: Pins) {
        let is_due = |(until_ms, _): &(u64, Pins), bytes| *until_ms <= node.now_ms() || bytes > LEASED_BYTES_MAX;
        while let Some((_, old)) = self.leased.pop_front_if(|it| is_due(it, self.leased_bytes + pins.size_bytes())) {
            self.leased_bytes -= old.size_bytes().min(LEASED_BYTES_MAX);
        }
        if pins.size_bytes() > 0 {
            self.leased_bytes += pins.size_bytes().min(LEASED_BYTES_MAX);
            self.leased.push_back((node.now_ms() + LEASE_MS, pins));
        }
    }
}
