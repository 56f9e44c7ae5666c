//! Reads that only find out what is cold, so that work which cannot be begun again meets nothing cold halfway.

use crate::{LogPosition, Result, Snapshot, Whereabouts};
use std::collections::BTreeSet;
use twinlaw_archive::gather;
use twinlaw_history::{Basis, Height, Nonce, PlanId, Position, Tip, WriterId};

/// The most plans of one directory whose rows are fetched ahead.
const PLANS_MAX: usize = 20_000;

/// A run with this nonce cannot have been written before the seal was, so it has no twin among what came before.
pub fn nonce_after(seal: Option<Tip>) -> Nonce {
    seal.map_or(Nonce::default(), |tip| *tip.id.0.first_chunk().expect("an id is longer than a nonce"))
}

impl Snapshot {
    /// A view that takes the log for all of history. It is never cold, and what it does not find may well be held: to
    /// tell dropped from absent, ask for [`Snapshot::whereabouts`].
    pub fn log_alone(&self) -> Snapshot {
        let mut alone = self.clone();
        alone.is_replaying = true;
        alone
    }

    /// Where the run that ends with this entry is. It is cold only if the log does not have that run.
    pub fn whereabouts(&self, part: &str, end: Position) -> Result<Whereabouts> {
        Ok(match self.run_ending_with(part, end)?.map(|place| place.position) {
            Some(position) if position.archived().is_some() => Whereabouts::Dropped { floor: self.floor_position() },
            Some(position) => Whereabouts::Logged(position),
            None => Whereabouts::Absent,
        })
    }

    /// Cold until these lanes can be read whole. It decodes no page, and adds the plans that their archived runs cite.
    pub fn touch_citing<'a>(
        &self,
        parts: impl IntoIterator<Item = &'a str>,
        plans: &mut BTreeSet<PlanId>,
    ) -> Result<()> {
        let lanes = parts.into_iter().take_while(|_| self.below().is_some()).map(|part| -> Result<()> {
            let pages = self.old_pages(part)?;
            plans.extend(pages.iter().flat_map(|(_, plans)| plans));
            Ok(gather(pages.iter().map(|(page, _)| self.blocks().touch(*page))).map(drop)?)
        });
        gather(lanes).map(drop)
    }

    pub fn touch_lanes<'a>(&self, parts: impl IntoIterator<Item = &'a str>) -> Result<()> {
        self.touch_citing(parts, &mut BTreeSet::new())
    }

    /// Cold until a run that builds on `basis`, or names it, can be admitted.
    pub fn touch_basis(&self, part: &str, basis: &Basis) -> Result<()> {
        let first = Height(basis.positions().last().map_or(0, |top| top.height.0) + 1);
        // Otherwise this plant is to have the blocks that another may ask it for.
        if self.dropped_ends_of(part, first.0).rules_out(first.0, first.0)
            && self.unlogged(part, basis.positions())?.is_empty()
        {
            return Ok(());
        }
        let Some(heads) = self.old_heads(part)? else { return Ok(()) };
        let twins = self.visit_old_at(part, (first <= heads.top()).then_some(first).into_iter(), |_| {});
        let doubtful = basis.positions().iter().filter(|it| it.height <= heads.top() && !heads.ends().contains(it));
        let parents = self.old_ends(part, &heads, self.unlogged(part, doubtful)?.into_iter()).map(drop);
        gather([parents, twins]).map(drop)
    }

    /// Those of these entries that end no run in the log.
    pub fn unlogged<'a>(&self, part: &str, entries: impl IntoIterator<Item = &'a Position>) -> Result<Vec<Position>> {
        let (log, mut lacked) = (self.log_alone(), Vec::new());
        for entry in entries {
            lacked.extend(log.run_ending_with(part, *entry)?.is_none().then_some(*entry));
        }
        Ok(lacked)
    }

    /// Whether no dropped order can be a twin of one that has the [nonce](nonce_after) of this seal. Such a twin would be
    /// under a seal that follows it, or adopted. It is cold only while the floor's era is of the first format.
    pub fn rules_out_old_twins(&self, writer: WriterId, seal: Option<Tip>) -> Result<bool> {
        Ok(self.rules_out_old_successors(writer, seal)? && !self.has_old_adoption(writer, nonce_after(seal))?)
    }

    fn has_old_adoption(&self, writer: WriterId, nonce: Nonce) -> Result<bool> {
        let Some(floor) = &self.floor else { return Ok(false) };
        Ok(floor.eras.adopted_orders(Some(writer))?.binary_search(&nonce).is_ok())
    }

    /// Whether the log alone shows that no seal which follows this one was dropped.
    pub(crate) fn rules_out_old_successors(&self, writer: WriterId, seal: Option<Tip>) -> Result<bool> {
        let dropped = self.dropped_tips(writer);
        let Some(seal) = seal else { return Ok(dropped.is_empty()) };
        Ok(dropped.iter().all(|tip| tip.number <= seal.number)
            || dropped.contains(&seal)
            || self.seal_row(writer, seal)?.is_some())
    }

    /// Cold until any plant's list of keepers can be admitted, and any order on a new part.
    pub fn touch_for_ticks(&self) -> Result<()> {
        let plants = || self.enrolled_plants().map(|it| it.id());
        let adopted = plants().map(|plant| self.has_old_adoption(plant, Nonce::default()).map(drop));
        let forked = plants().filter(|plant| self.tips(*plant).len() > 1);
        let declared =
            forked.flat_map(|it| self.declarations(it).map(move |(tip, _)| self.branch_of(it, tip).map(drop)));
        gather(declared.chain(adopted).chain([self.touch_names()])).map(drop)
    }

    /// Cold until a run that builds on these lanes' heads can be admitted.
    pub fn touch_heads(&self, parts: &[String]) -> Result<()> {
        gather(parts.iter().map(|part| self.old_heads(part))).map(drop)
    }

    /// As [`Eras::list_lane_rows`](twinlaw_archive::Eras::list_lane_rows).
    pub fn list_old_lane_rows(&self, room_bytes: u64) -> Result<()> {
        self.below().map_or(Ok(()), |floor| Ok(floor.eras.list_lane_rows(room_bytes)?))
    }

    /// Cold until admission can tell whether the archive has any plan.
    pub fn touch_plans(&self) -> Result<()> {
        self.below().map_or(Ok(()), |floor| Ok(floor.eras.touch_plans(PLANS_MAX)?))
    }

    /// Cold until all that is held of any writer can be listed, as a revocation does.
    pub fn touch_adoptions(&self) -> Result<()> {
        self.below().map_or(Ok(()), |floor| Ok(floor.eras.touch_adoptions()?))
    }

    /// The last seal below the floor on each branch of a chain that has any there.
    pub fn dropped_tips(&self, writer: WriterId) -> Vec<Tip> {
        (0..).map_while(|branch| self.dropped_tip(writer, branch)).collect()
    }

    /// Whether this was a position in the log, and has been dropped. What was there has another position now.
    pub fn has_dropped(&self, position: LogPosition) -> bool {
        position.archived().is_none() && position < self.floor_position()
    }
}
