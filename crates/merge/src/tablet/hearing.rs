//! What a tablet knows of the fleet's recalls, and when it heard of orders.
//!
//! A value counts after a recall only if its tablet had heard of the end, so every tablet follows the lane of the recalls. For
//! values that bring dates of their own, it notes by its own clock how far its log had come whenever orders arrived. It also
//! saves what plants say of how long they had held those orders.

use crate::Tablet;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use twinlaw_exchange::{Commit, Exchange, Given, WorkList};
use twinlaw_history::EntryId;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::Time;
use twinlaw_laws::{Heard, News, RECALLS, State};
use twinlaw_replica::Result;
use twinlaw_store::{LogPosition, Snapshot};

const NOTE: &str = "heard";
/// Before the id of an order's last entry, it is the key of a memo.
pub(crate) const GIVEN_KEY: &[u8] = b"given ";
/// An order that came a while ago may seem to have come later, by at most this fraction of that while.
const PRECISION: i64 = 256;
/// A call that is saved after a sync may have the earlier time by this much, with no change to the clock.
const OVERTAKEN_MS_MAX: i64 = 60_000;

/// Positions that the log had reached, each with a time by which it had. Both ascend, but for times after the clock went back.
///
/// Nothing shows whether the clock was wrong before that step or after it. So both times are kept, and the first counts unless it
/// is still to come.
type Timeline = Vec<(u64, Time)>;

#[derive(Default)]
pub(crate) struct Hearing {
    /// A work list, and the same with the lane of the recalls.
    followed: Mutex<Option<[Arc<WorkList>; 2]>>,
    /// No order has come since this start's last [`Tablet::take_news_of_orders`].
    is_current: AtomicBool,
    /// `None` until it is read from its note. Its lock is taken after the journal's.
    timeline: Mutex<Option<Arc<Timeline>>>,
}

impl Hearing {
    pub fn on_commit(&self, commit: &Commit) {
        self.is_current.fetch_and(!commit.suffix.has_orders(), Ordering::AcqRel);
    }
}

/// The timeline with one more point. A point that is left out only makes orders seem to have come later.
fn extended(timeline: &Timeline, (position, now): (u64, Time)) -> Timeline {
    let mut points = Timeline::new();
    let last = (timeline.last().map_or(position, |last| last.0.max(position)), now);
    for point in timeline.iter().copied().chain([last]) {
        if let [.., (_, before), (_, between)] = points[..]
            && (before..=point.1).contains(&between)
            && (point.1.unix_ms() - before.unix_ms()).saturating_mul(PRECISION) <= now.unix_ms() - point.1.unix_ms()
        {
            points.pop();
        }
        points.push(point);
    }
    points
}

/// The key of the memo that says when the order with this last entry was [`Given`].
fn memo_key(order: &EntryId) -> Vec<u8> {
    [GIVEN_KEY, &order.0[..]].concat()
}

impl Tablet {
    pub fn date_orders(&self, orders: &[(EntryId, Given)]) -> Result<()> {
        self.set_memos(orders.iter().map(|(order, given)| (memo_key(order), given.to_cbor())))
    }

    /// The lanes that it fetches: those of its work list, and that of the recalls. It too is the same `Arc` for as long
    /// as the list is the same.
    pub fn followed(&self) -> Arc<WorkList> {
        let list = self.work_list();
        let WorkList::Parts(parts) = &*list else { return list };
        let hearing = &self.state().hearing;
        let mut known = hearing.followed.lock();
        known.take_if(|[of, _]| !Arc::ptr_eq(of, &list));
        let with_recalls = || WorkList::Parts(parts.iter().cloned().chain([RECALLS.to_owned()]).collect());
        known.get_or_insert_with(|| [list.clone(), Arc::new(with_recalls())])[1].clone()
    }

    /// How far its log has come, if [`Tablet::hear_orders`] is due. It says so once for each change.
    pub(crate) fn take_news_of_orders(&self) -> Option<LogPosition> {
        self.tell_overlay_of_commits();
        let is_due = !self.state().hearing.is_current.swap(true, Ordering::AcqRel);
        is_due.then(|| self.store().snapshot().position())
    }

    /// Notes that a tablet's log had reached `position` by `now_ms`. A value that is dated earlier follows none of the
    /// orders that came since the last such note.
    pub fn hear_orders(&self, position: LogPosition, now_ms: i64) {
        self.timeline(position.0, Time::saturating_from_unix_ms(now_ms));
    }

    fn timeline(&self, position: u64, now: Time) -> Arc<Timeline> {
        let hearing = &self.state().hearing;
        let mut held = hearing.timeline.lock();
        let timeline = held.get_or_insert_with(|| Arc::new(self.saved_timeline().unwrap_or_default()));
        let (reached, at) = timeline.last().copied().unwrap_or_default();
        if position > reached || (reached > 0 && at.unix_ms() - now.unix_ms() > OVERTAKEN_MS_MAX) {
            // News that was overtaken by earlier news must not look like a clock that went back.
            let is_overtaken = (0..=OVERTAKEN_MS_MAX).contains(&(at.unix_ms() - now.unix_ms()));
            *timeline = Arc::new(extended(timeline, (position, if is_overtaken { at } else { now })));
            self.note_timeline(timeline);
        }
        timeline.clone()
    }

    fn note_timeline(&self, timeline: &Timeline) {
        let note = (self.store().snapshot().cursor().to_string(), Vec::clone(timeline)).to_cbor();
        // Without the note, the next start takes the orders for new. That voids more values, and never fewer.
        if let Err(error) = self.set_note(NOTE, Some(&note)) {
            tracing::warn!(%error, "cannot note when orders came");
        }
    }

    pub(crate) fn timeline_so_far(&self) -> Timeline {
        let held = self.state().hearing.timeline.lock().clone();
        held.map_or_else(|| self.saved_timeline().unwrap_or_default(), Arc::unwrap_or_clone)
    }

    /// For the successor of a log, where the same orders have other positions.
    pub(crate) fn set_timeline(&self, timeline: Timeline) {
        *self.state().hearing.timeline.lock() = Some(Arc::new(timeline));
        self.state().hearing.is_current.store(false, Ordering::Release);
    }

    pub(crate) fn save_timeline(&self) {
        self.state().hearing.timeline.lock().iter().for_each(|timeline| self.note_timeline(timeline));
    }

    /// None if the log has been cut since, so that its positions mean something else.
    fn saved_timeline(&self) -> Option<Timeline> {
        let (cursor, timeline) = <(String, Timeline)>::from_cbor(&self.note(NOTE)?).ok()?;
        self.store().snapshot().continues(&cursor.parse().ok()?).ok()?.then_some(timeline)
    }

    /// A lane's orders, and when they came. What has no note yet came at `now`. The caller holds the journal's lock.
    pub(crate) fn heard(&self, part: &str, snapshot: &Snapshot, now: Time) -> Result<(State, Heard)> {
        let (state, arrivals) = self.with_brief(part, snapshot, |it| Ok((it.state.clone(), it.arrivals.clone())))?;
        let timeline = self.timeline(0, now);
        let heard_at = move |position: LogPosition| {
            let later = &timeline[timeline.partition_point(|(reached, _)| *reached <= position.0)..];
            // A clock that was fast when an order came must not void dated values until that time.
            later.iter().map(|(_, at)| *at).find(|at| at.unix_ms() - now.unix_ms() <= OVERTAKEN_MS_MAX).unwrap_or(now)
        };
        // An order whose memo cannot be read has no known age, as if no plant had told it.
        let snapshot = snapshot.clone();
        let given = move |order: &EntryId| Given::from_cbor(&snapshot.memo(&memo_key(order)).ok()??).ok();
        let known = Mutex::new(BTreeMap::new());
        let when = move |id: &_| {
            let work_out = || arrivals.news(id, &heard_at, &given).unwrap_or(News::at(now));
            *known.lock().entry(*id).or_insert_with(work_out)
        };
        let mut heard = Heard::new(when);
        heard.is_by_a_slow_clock = self.note(Exchange::SLOW_CLOCK_NOTE).is_some_and(|note| !note.is_empty());
        Ok((state, heard))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timeline_stays_short_and_moves_no_order_earlier_or_much_later() {
        let at = |position: u64| Time::saturating_from_unix_ms(position as i64 * 1000);
        let timeline = (1..=5000).fold(Timeline::new(), |timeline, it| extended(&timeline, (it, at(it))));
        assert!(timeline.len() < 2000, "{}", timeline.len());
        for position in 1..=5000 {
            let (_, heard) = timeline[timeline.partition_point(|(reached, _)| *reached < position)];
            assert!((at(position)..=at(position + (5000 - position) / PRECISION as u64)).contains(&heard));
        }
    }
}
