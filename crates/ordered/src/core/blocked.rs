//! When to wake each order that is parked because its verdict depends on history that a tick cannot build on yet.
//!
//! In a storm thousands wait for many seconds. So each is judged again when a suffix that it waits for has settled,
//! and otherwise ever less often.

use super::queue::Ticket;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use twinlaw_store::LogPosition;

/// The least time between two judgements of one order.
const REJUDGE_MS: u64 = 20;
/// An order is woken by this many of the suffixes that it waits for.
const WATCHED_MAX: usize = 16;

struct Entry {
    judged_ms: u64,
    due_ms: u64,
    watched: Vec<LogPosition>,
}

#[derive(Default)]
pub(super) struct Blocked {
    entries: BTreeMap<Ticket, Entry>,
    due: BTreeSet<(u64, Ticket)>,
    /// By the start of a suffix's place in the log.
    watchers: BTreeSet<(LogPosition, Ticket)>,
}

impl Blocked {
    pub fn due_ms(&self) -> Option<u64> {
        self.due.first().map(|(due_ms, _)| *due_ms)
    }

    /// `spreading` are the suffixes that it waits for and that [`Blocked::settled`] will be told of. With `others`, it
    /// also waits for something that nothing tells of. It is due at the end of `wait` at the latest.
    pub fn add(
        &mut self,
        ticket: Ticket,
        wait: Range<u64>,
        mut spreading: Vec<LogPosition>,
        others: bool,
        now_ms: u64,
    ) {
        let waited_ms = now_ms - wait.start;
        let is_polled = others || spreading.len() > WATCHED_MAX;
        let due_ms = now_ms + REJUDGE_MS + if is_polled { waited_ms / 4 } else { waited_ms + 200 };
        let due_ms = due_ms.min(wait.end);
        spreading.truncate(WATCHED_MAX);
        self.due.insert((due_ms, ticket));
        self.watchers.extend(spreading.iter().map(|start| (*start, ticket)));
        self.entries.insert(ticket, Entry { judged_ms: now_ms, due_ms, watched: spreading });
    }

    pub fn settled(&mut self, start: LogPosition) {
        for (_, ticket) in self.watchers.range((start, 0)..=(start, Ticket::MAX)) {
            let entry = self.entries.get_mut(ticket).expect("an order's watches go with it");
            self.due.remove(&(entry.due_ms, *ticket));
            entry.due_ms = entry.judged_ms + REJUDGE_MS;
            self.due.insert((entry.due_ms, *ticket));
        }
    }

    /// The order that has been due for longest, if any is.
    pub fn take_due(&mut self, now_ms: u64) -> Option<Ticket> {
        self.due_ms().filter(|due_ms| *due_ms <= now_ms)?;
        let (_, ticket) = self.due.pop_first()?;
        let entry = self.entries.remove(&ticket).expect("an order's time goes with it");
        entry.watched.iter().for_each(|start| _ = self.watchers.remove(&(*start, ticket)));
        Some(ticket)
    }
}
