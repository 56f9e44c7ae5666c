//! Orders at a plant with a floor. A tick never waits for the archive, and a hold can do without it.

use super::{Bench, Judged};
use crate::WaitingOrder;
use crate::plant::budget::needs_warming;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_archive::gather;
use twinlaw_history::{KeyId, Nonce, Run};
use twinlaw_laws::{Judgement, Order};
use twinlaw_replica::Result;

/// About a millisecond.
const PAGES_MAX: usize = 4;
/// One order's runs have no more than 32 MiB of them. It counts as having seen nothing of a plant that they leave out.
const CHAIN_MARKS_MAX: usize = 1 << 20;

impl Bench<'_> {
    /// False if the part's folded lane shows that no dropped order there has this key. That saves reading a busy lane.
    pub fn may_have_dropped_order(&self, part: &str, key: KeyId) -> bool {
        let handle = self.handles.get(part).cloned().or_else(|| self.moment.replica.state().folded.peek(part));
        let floor = self.moment.snapshot.floor_position();
        self.moment.replica.archive().is_none()
            || !handle.is_some_and(|lane| lane.try_lock().is_some_and(|lane| lane.lacks_key_before(key, floor)))
    }

    /// Fails if an order that is not warmed would have a tick decode many pages of the archive.
    pub fn require_few_pages(&self, waiting: &WaitingOrder) -> Result<()> {
        let (snapshot, order) = (&self.moment.snapshot, &waiting.order);
        if !waiting.is_unwarmed || snapshot.floor().is_none() {
            return Ok(());
        }
        let unread = order.parts().filter(|part| self.may_have_dropped_order(part, order.key_id()));
        let pages = gather(unread.map(|part| snapshot.old_pages(part)))?;
        if pages.iter().map(Vec::len).sum::<usize>() <= PAGES_MAX { Ok(()) } else { Err(needs_warming()) }
    }

    /// Cold unless the order's runs can be admitted. So one order never fails the commit of a whole tick.
    pub(super) fn touch_causes(&self, judgement: &Judgement) -> Result<()> {
        let snapshot = &self.moment.snapshot;
        let writes = judgement.writes.iter().take_while(|_| snapshot.floor().is_some());
        let named = writes.clone().flat_map(|it| &it.receipt.named).filter(|named| !named.written);
        let bases = writes.map(|it| (&it.part, &it.parents)).chain(named.map(|it| (&it.part, &it.basis)));
        Ok(gather(bases.map(|(part, basis)| snapshot.touch_basis(part, basis))).map(drop)?)
    }

    /// Notes all that is cold of the components of the lanes that are open, so that they are not fetched one by one.
    pub(super) fn touch_components<'p>(&self, parts: impl Iterator<Item = &'p String>) -> Result<()> {
        let components = parts.flat_map(|part| self.lanes[part].settled.state.components());
        let replica = self.moment.replica;
        replica.touch_lanes(&self.moment.snapshot, components.filter(|part| !self.lanes.contains_key(*part)))
    }

    /// Judges a hold on what is at hand. In a lane that cannot be read, or whose heads were dropped, it has no parents.
    /// None if not even such a run could be admitted with no archive.
    pub fn judge_unsighted(&mut self, hold: &WaitingOrder) -> Result<Option<Judged>> {
        let (snapshot, me) = (self.moment.snapshot.clone(), self.moment.replica.identity.id());
        self.moment.budget.begin_order(hold.is_unwarmed);
        self.moment.skips_patches = true;
        if !snapshot.rules_out_old_twins(me, self.previous)? {
            return Ok(None);
        }
        let mut unsighted = BTreeSet::new();
        for part in hold.order.parts() {
            let is_readable = match self.open(part).map(|lane| lane.heads.clone()) {
                Err(error) if error.unfetched().is_some() => false,
                heads => snapshot.unlogged(part, heads?.positions())?.is_empty(),
            };
            unsighted.extend((!is_readable).then(|| part.to_owned()));
        }
        self.unsighted = unsighted;
        let mut judged = self.judge(hold);
        if let Ok(Judged::Now(judgement)) = &mut judged {
            judgement.writes.iter_mut().for_each(|write| write.is_blind = self.unsighted.contains(&write.part));
        }
        self.unsighted.clear();
        judged.map(Some)
    }

    pub fn write_unsighted(&mut self, nonce: Nonce, order: &Arc<Order>, judgement: Judgement) -> Result<Vec<Arc<Run>>> {
        self.closed.extend(judgement.writes.iter().map(|write| write.part.clone()));
        let snapshot = &self.moment.snapshot;
        let plants = snapshot.enrolled_plants().map(|it| it.id());
        let last_seal = |plant| Some((plant, snapshot.tips(plant).iter().map(|tip| tip.number).max()?));
        let held = Vec::from_iter(plants.filter_map(last_seal).take(CHAIN_MARKS_MAX / judgement.writes.len()));
        self.write_under(nonce, order, judgement, &held)
    }
}
