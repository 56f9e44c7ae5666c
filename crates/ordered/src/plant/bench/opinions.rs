//! Giving an [opinion](crate::plant::opinion), and deciding an order by one without loading its lanes.
//!
//! A tick takes an opinion only if each of the opinion's lanes has exactly the same entries here, all settled, with nothing
//! deferred. The laws give one verdict on one history, so the receipt is then the one that this plant would have written.

use super::{Bench, Judged};
use crate::plant::budget::needs_warming;
use crate::plant::opinion::{OPINION_BYTES_MAX, Opinion, SeenLane, Terms};
use crate::{Plant, TickInput, WaitingOrder};
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_exchange::Lag;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::Time;
use twinlaw_history::{Basis, Run};
use twinlaw_laws::{Judgement, Order, RECALLS};
use twinlaw_replica::Result;
use twinlaw_store::{Appended, LogPosition};

/// An opinion whose lanes were found to be this plant's, a moment before its tick.
pub(in crate::plant) struct Agreed {
    /// None once a tick has taken it.
    judgement: Mutex<Option<Judgement>>,
    terms: Terms,
    has_seen_recalls: bool,
    position: LogPosition,
    appended: Appended,
}

/// The heads and entries that the lane of recalls has been found to have. Each release names that lane, and it may be long.
pub(in crate::plant) type KnownRecalls = Option<(Basis, u64)>;

impl Plant {
    /// For each order, the encoded opinion if there is one. The `input` has no orders of its own.
    pub(crate) fn opinions_on(&self, orders: &[Bytes], input: &TickInput) -> Vec<Option<Bytes>> {
        let snapshot = self.store().ahead();
        let opine = |json: &Bytes| {
            let waiting = WaitingOrder::new(Order::parse(json).ok()?, "mate", json.len()).for_tick(false);
            let opinion = Bench::new(self, input, snapshot.clone(), BTreeMap::new()).opinion_on(&waiting)?;
            Some(Bytes::from(opinion.to_cbor())).filter(|bytes| bytes.len() <= OPINION_BYTES_MAX)
        };
        orders.iter().map(opine).collect()
    }
}

impl Bench<'_> {
    fn terms(&self) -> Terms {
        Terms { laws: self.moment.replica.laws(), root: self.moment.replica.root_seal() }
    }

    /// None if anything would be written with the order, or if its verdict takes more than short, settled lanes. The budget of an
    /// order that is not warmed sees to the second, since whatever asks this plant's own witnesses or clocks spends all of it.
    fn opinion_on(mut self, waiting: &WaitingOrder) -> Option<Opinion> {
        let terms = self.terms();
        self.require_few_pages(waiting).and_then(|()| self.prepare(waiting)).ok()?;
        let Judged::Now(judgement) = self.judge_after_recalls(waiting).ok()? else { return None };
        if !self.runs.is_empty() || self.terms() != terms || self.lanes.values().any(|lane| lane.widest.is_some()) {
            return None;
        }
        let seen = self.lanes.into_iter().map(|(part, lane)| {
            let unread: u64 = lane.unread.iter().map(|place| u64::from(place.entries)).sum();
            SeenLane { part, heads: lane.heads, entries: lane.settled.state.entries() + unread }
        });
        Opinion::new(judgement, terms.laws, seen.collect())
    }

    /// Holds the order's opinion, if it has one, against the index. That may be slow, so it is done while imports go on.
    pub fn agree(&self, waiting: &WaitingOrder, recalls: &mut KnownRecalls) -> Result<Option<Agreed>> {
        let Some((at_ms, bytes)) = self.input.opinions.get(&waiting.id()) else { return Ok(None) };
        let Ok(opinion) = Opinion::from_cbor(bytes) else { return Ok(None) };
        let (snapshot, terms) = (&self.moment.snapshot, self.terms());
        for SeenLane { part, heads, entries } in &opinion.lanes {
            if part == RECALLS && recalls.as_ref().is_some_and(|known| (&known.0, &known.1) == (heads, entries)) {
                continue;
            }
            let Some(places) = snapshot.lane_if_exactly(part, heads.positions(), *entries)? else { return Ok(None) };
            if places.iter().any(|place| self.moment.unsettled.of(place.position).is_some()) {
                return Ok(None);
            }
            if part == RECALLS {
                *recalls = Some((heads.clone(), *entries));
            }
        }
        let has_seen_recalls = opinion.lanes.iter().any(|lane| lane.part == RECALLS && lane.entries > 0);
        Ok(opinion.judgement(waiting, terms, Time::saturating_from_unix_ms(*at_ms)).map(|judgement| Agreed {
            judgement: Mutex::new(Some(judgement)),
            terms,
            has_seen_recalls,
            position: snapshot.position(),
            appended: snapshot.appended(),
        }))
    }

    /// For a tick. None if anything that the opinion rests on has changed, or if this plant knows what the mate may not.
    pub fn judge_as_agreed(&self, agreed: &Agreed) -> Result<Option<Judgement>> {
        let Some(judgement) = agreed.judgement.lock().take() else { return Ok(None) };
        let (replica, snapshot) = (self.moment.replica, &self.moment.snapshot);
        // A tablet's slow clock can bring a value under a recall, and only the plants that have met the tablet know of it.
        let knows_more =
            replica.may_be_revoking(snapshot) || (agreed.has_seen_recalls && replica.note(Lag::NOTE).is_some());
        if knows_more || agreed.appended.is_undone() || agreed.terms != self.terms() {
            return Ok(None);
        }
        for part in judgement.read.iter() {
            let is_as_it_was = self.input.deferred.touching(part).is_empty()
                && self.runs.iter().all(|run| run.part() != part)
                && (agreed.position == snapshot.position() || snapshot.lane(part, agreed.position)?.is_empty());
            if !is_as_it_was {
                return Ok(None);
            }
        }
        Ok(Some(judgement))
    }

    /// As [`Bench::write`]. If that fails, the order is sent back to be judged here.
    pub fn write_as_agreed(&mut self, order: &Arc<Order>, judgement: Judgement) -> Result<Vec<Arc<Run>>> {
        let runs = self.write(order, judgement).map_err(|_| needs_warming())?;
        self.closed.extend(runs.iter().map(|run| run.part().to_owned()));
        Ok(runs)
    }
}
