//! What waits to be written on one link.

use super::limits::{LINK_QUEUED_BYTES, LINK_QUEUED_SHARE_BYTES, NODE_QUEUED_BYTES};
use super::writer::Writer;
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::sync::{Notify, SetOnce};
use twinlaw_runtime::{Channel, MESSAGE_BYTES_MAX};

/// Small messages are gathered up to this many bytes, so that they share a TLS record and a system call.
const BATCH_BYTES: usize = 16 << 10;
/// More than this is left to the socket's own task, so that the sender is not held up.
const WRITTEN_NOW_BYTES_MAX: usize = 128 << 10;

pub(super) type Batch = bytes::buf::Chain<Bytes, Bytes>;

/// Which channels a socket carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub(super) enum Carries {
    Both,
    Urgent,
    Bulk,
}

/// Why a link is ending.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Ending {
    ClosedHere,
    ClosedThere,
    Overflow,
    TooLong,
}

#[derive(Default)]
struct Queues {
    urgent: VecDeque<Bytes>,
    bulk: VecDeque<Bytes>,
    bytes: usize,
}

pub(super) struct Outbox {
    queues: Mutex<Queues>,
    /// Each socket's writer waits on the one for what it carries.
    wake: [Notify; 3],
    lent: Mutex<Option<Writer>>,
    ending: SetOnce<Ending>,
    node_bytes: Arc<AtomicUsize>,
    peer_bytes: Arc<AtomicUsize>,
    /// Of the socket for urgent messages, between two plants.
    pub sounder: std::sync::OnceLock<super::acknowledged::Sounder>,
}

impl Outbox {
    pub fn new(node_bytes: Arc<AtomicUsize>, peer_bytes: Arc<AtomicUsize>) -> Self {
        Outbox {
            queues: Mutex::default(),
            wake: Default::default(),
            lent: Mutex::default(),
            ending: SetOnce::new(),
            node_bytes,
            peer_bytes,
            sounder: Default::default(),
        }
    }

    /// Queues a message, for [`Outbox::stir`] to send. Past a limit it ends the link, so the peer never sees a gap in a channel.
    pub fn push(&self, channel: Channel, message: Bytes) {
        // What a peer shows or asks for can make an answer this long, so it is no broken invariant.
        if message.len() > MESSAGE_BYTES_MAX {
            self.end(Ending::TooLong);
        }
        let mut queues = self.queues.lock();
        let crowded =
            self.node_bytes.load(Relaxed) > NODE_QUEUED_BYTES || self.peer_bytes.load(Relaxed) > LINK_QUEUED_BYTES;
        if crowded && queues.bytes > LINK_QUEUED_SHARE_BYTES {
            self.end(Ending::Overflow);
        }
        if self.ending.initialized() {
            return;
        }
        queues.bytes += message.len();
        self.node_bytes.fetch_add(message.len(), Relaxed);
        self.peer_bytes.fetch_add(message.len(), Relaxed);
        match channel {
            Channel::Urgent => queues.urgent.push_back(message),
            Channel::Bulk => queues.bulk.push_back(message),
        }
    }

    /// Has what is queued on this channel sent.
    pub fn stir(&self, channel: Channel) {
        let alone = match channel {
            Channel::Urgent if self.write_now() => return,
            Channel::Urgent => Carries::Urgent,
            Channel::Bulk => Carries::Bulk,
        };
        self.wake[alone as usize].notify_one();
        self.wake[Carries::Both as usize].notify_one();
    }

    /// Writes a plant's urgent messages on the calling thread, since waking another costs as much as the write. False if some
    /// are left.
    fn write_now(&self) -> bool {
        let mut lent = self.lent.lock();
        let Some(writer) = &mut *lent else { return false };
        let mut given_bytes = 0;
        while given_bytes <= WRITTEN_NOW_BYTES_MAX && writer.finish_now() {
            let Some(batch) = self.take(Carries::Urgent) else { return true };
            given_bytes += batch.remaining();
            writer.give(batch);
        }
        false
    }

    fn release(&self, bytes: usize) {
        self.node_bytes.fetch_sub(bytes, Relaxed);
        self.peer_bytes.fetch_sub(bytes, Relaxed);
    }

    /// Takes no more messages. The first reason stands.
    pub fn end(&self, why: Ending) {
        if self.ending.set(why).is_ok() {
            self.wake.iter().for_each(Notify::notify_one);
        }
    }

    pub async fn ending(&self) -> Ending {
        *self.ending.wait().await
    }

    /// Read it before [`Outbox::take`]: a message that was pushed before the end is then always seen.
    pub fn is_ending(&self) -> bool {
        self.ending.initialized()
    }

    /// Returns once there may be more to take, or `timer` has run out, and says whether it has. Meanwhile the writer of a
    /// socket for urgent messages is lent to [`Outbox::write_now`], which may leave it unfinished.
    pub async fn wait(&self, carries: Carries, writer: Writer, timer: impl Future<Output = ()>) -> (Writer, bool) {
        let kept = Mutex::new(None);
        let place = if carries == Carries::Urgent { &self.lent } else { &kept };
        *place.lock() = Some(writer);
        let has_run_out = tokio::select! {
            biased;
            () = self.wake[carries as usize].notified() => false,
            () = timer => true,
        };
        (place.lock().take().expect("only its task takes a writer"), has_run_out)
    }

    /// Lets the socket close, once its task has ended.
    pub fn drop_writer(&self) {
        self.lent.lock().take();
    }

    /// Messages, urgent ones first, each after its length in 4 big-endian bytes. The one that fills the batch is not copied.
    pub fn take(&self, carries: Carries) -> Option<Batch> {
        let mut queues = self.queues.lock();
        let (mut gathered, mut last) = (Vec::new(), Bytes::new());
        while last.is_empty() {
            let urgent = if carries == Carries::Bulk { None } else { queues.urgent.pop_front() };
            let bulk = || if carries == Carries::Urgent { None } else { queues.bulk.pop_front() };
            let Some(message) = urgent.or_else(bulk) else { break };
            queues.bytes -= message.len();
            self.release(message.len());
            gathered.extend_from_slice(&(message.len() as u32).to_be_bytes());
            if gathered.len() + message.len() < BATCH_BYTES {
                gathered.extend_from_slice(&message);
            } else {
                last = message;
            }
        }
        (!gathered.is_empty()).then(|| Bytes::from(gathered).chain(last))
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        self.release(self.queues.lock().bytes);
    }
}
