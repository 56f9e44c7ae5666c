//! A store's background work, and its decisions about the damage that reads have met.

use super::{Store, first_state};
use crate::floor::Floor;
use crate::log::Scan;
use crate::upkeep::{self, Checkpoint, Maintainer, Survey, Writers};
use crate::{Damage, Error, LogPosition, Result, Snapshot};
use parking_lot::MutexGuard;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use twinlaw_history::{Tip, WriterId};

/// How many times maintenance finds the index waiting for a peer's copy of a pack, before the store stops waiting.
const MAX_STALLS: u64 = 20;

/// What is known of cutting damage out of the log.
#[derive(Default)]
pub(super) struct Cuts {
    /// The room that it takes, by the damage's position.
    needed_bytes: BTreeMap<LogPosition, u64>,
    /// No peer has this pack, and it has not been given up for want of room.
    lacking: Option<(WriterId, Tip)>,
}

impl Store {
    /// The damage that reads have met and that is not mended, in log order.
    pub fn damage(&self) -> Vec<Damage> {
        self.latest.read().shared.damage.lock().found.values().copied().collect()
    }

    /// How many of the packs just before this damaged one in its chain are known to need a copy too.
    pub fn lost_before(&self, pack: (WriterId, Tip)) -> u64 {
        self.latest.read().shared.damage.lock().lost_before(pack)
    }

    /// Damage that may turn out to need no cut. A tablet waits for no copy, and a damaged index cannot say what was lost.
    fn unexamined(&self) -> Option<LogPosition> {
        let held = self.snapshot();
        let can_refill = !self.options.is_tablet && !held.shared.index_damaged.load(Relaxed);
        held.shared.damage.lock().to_examine().filter(|_| can_refill)
    }

    /// How many flipped bits have been repaired in the log and on the shelf since the store was opened.
    pub fn repaired_bits(&self) -> u64 {
        self.latest.read().shared.packs.log.repaired_bits.load(Relaxed) + self.shelf.log().repaired_bits.load(Relaxed)
    }

    /// Mends the log's parity. Call it only once all of `checked` has been read without damage.
    pub fn renew_parity(&self, checked: &Snapshot) -> Result<()> {
        checked.shared.packs.log.renew_parity(checked.position().0)
    }

    /// No peer has a copy of this damaged pack. If there is room to cut it out, the store will soon [say so](Store::is_stuck).
    pub fn give_up_on(&self, pack: (WriterId, Tip)) {
        let held = self.snapshot();
        self.cuts.lock().lacking = Some(pack);
        if let Some(damage) = held.shared.damage.lock().found.values_mut().find(|damage| damage.pack == Some(pack))
            && self.has_room_to_cut(damage) == Some(true)
        {
            damage.pack = None;
            self.has_given_up.store(true, Relaxed);
        }
    }

    /// A peer may have what was in a damaged record that no copy can mend in place, such as a photo. It is fetched once that
    /// record has been cut out, so the store will soon [ask for that](Store::is_stuck), if there is room.
    pub fn give_up_on_unsealed(&self) {
        self.has_given_up.fetch_or(self.damage().iter().any(|damage| damage.pack.is_none()), Relaxed);
    }

    /// A cut moves the rest of the log to the shelf and back. A plant that could not finish that would not start again, so
    /// it goes on serving what it can read. A tablet with damage can deliver nothing, so it has nothing to lose.
    ///
    /// `None` until maintenance has read the rest of the log to find out.
    fn has_room_to_cut(&self, damage: &Damage) -> Option<bool> {
        let Some(free_bytes) = self.disk.free_bytes().filter(|_| !self.options.is_tablet) else { return Some(true) };
        self.cuts.lock().needed_bytes.get(&damage.position).map(|needed| free_bytes >= *needed)
    }

    /// Damage that only a cut can deal with, if it is not known whether there is room for that.
    fn unsurveyed(&self) -> Option<Damage> {
        let lacking = self.cuts.lock().lacking;
        let mut hopeless = self.damage().into_iter().filter(|damage| damage.pack.is_none() || damage.pack == lacking);
        hopeless.find(|damage| self.has_room_to_cut(damage).is_none()).filter(|_| self.unexamined().is_none())
    }

    fn survey(&self, Damage { position, pack }: Damage) -> Result<()> {
        let held = self.snapshot();
        let survey = Survey::new(&held.shared.packs, position.0, held.position().0, &self.options)?;
        // Nothing waits for a pack that had no seal.
        let spooled_bytes = if matches!(held.sealed_at(position), Ok(None)) { 0 } else { survey.spooled_bytes };
        self.cuts.lock().needed_bytes.insert(position, survey.needed_bytes() + spooled_bytes);
        pack.into_iter().for_each(|pack| self.give_up_on(pack));
        Ok(())
    }

    /// Whether the store must be opened again, which cuts a damaged record out of the log. No peer has mended that record,
    /// and either its chain or its photos wait for it, or commits do because a damaged index must be rebuilt from it.
    /// It also must if it lies on a [`StandIn`], and the disk has more room now, if it is to [leap](Store::request_leap), or if
    /// another program has cut the end off the log or the shelf.
    pub fn is_stuck(&self) -> bool {
        let stalls = self.stalls.load(Relaxed);
        (self.has_given_up.load(Relaxed) && self.maintainer.try_lock().is_some_and(|maintainer| maintainer.abandoned))
            || stalls >= MAX_STALLS
            || self.is_to_leap.load(Relaxed)
            || self.is_cut_short()
            || (self.require_one_log().is_err()
                && self.maintainer.try_lock().is_some_and(|_| self.require_one_log().is_err()))
            || self.disk.has_more_room()
            || (stalls > 0 && self.damage().iter().any(|damage| damage.pack.is_none()))
    }

    pub fn needs_maintenance(&self) -> bool {
        let held = self.snapshot();
        let pending = |maintainer: MutexGuard<'_, Maintainer>| maintainer.unsaved || self.must_abandon(&maintainer);
        held.shared.index_damaged.load(Relaxed)
            || upkeep::is_due(held.state(), self.options.checkpoint_bytes)
            || self.has_chores()
            || self.maintainer.try_lock().is_some_and(pending)
    }

    fn has_chores(&self) -> bool {
        self.shelf.needs_compaction()
            || self.temporaries.has_litter()
            || self.unexamined().is_some()
            || self.unsurveyed().is_some()
    }

    /// Whether [`Store::maintain`] would only go on with a long merge, which can be left to [`Store::merge_at_leisure`].
    pub fn is_merging_long(&self) -> bool {
        let is_long = |maintainer: &Maintainer| {
            let held = self.snapshot();
            let has_chores = self.must_abandon(maintainer) || self.has_chores();
            !has_chores && !held.shared.index_damaged.load(Relaxed) && maintainer.long_merge(held.state()).is_some()
        };
        self.maintainer.try_lock().is_some_and(|maintainer| is_long(&maintainer))
    }

    /// Does one step of such a merge, if there is one. It never takes the commit lock, and holds none that other upkeep
    /// needs while it works, so its thread may be starved. [`Store::maintain`] puts the result in place.
    pub fn merge_at_leisure(&self) -> Result<()> {
        let _one_at_a_time = self.long_step.lock();
        let mut maintainer = self.maintainer.lock();
        let held = self.snapshot();
        let Some(mut merge) = maintainer.lend(held.state())? else { return Ok(()) };
        let result = MutexGuard::unlocked(&mut maintainer, || held.watch(merge.step()));
        maintainer.take_back(result.is_ok().then_some(merge));
        result
    }

    /// Damage that no peer's copy can mend is left to a recovery, which finds it only if it reads the whole log.
    fn must_abandon(&self, maintainer: &Maintainer) -> bool {
        let is_to_be_cut = |damage: &Damage| damage.pack.is_none() && self.has_room_to_cut(damage) == Some(true);
        !maintainer.abandoned && self.damage().iter().any(is_to_be_cut) && self.unexamined().is_none()
    }

    /// Does one step of background work, of some tens of milliseconds: call it while [`Store::needs_maintenance`],
    /// with a pause after an error. It takes the commit lock for moments, so never call it while holding a [`Writer`].
    /// The exception is rebuilding a damaged index, which holds that lock throughout.
    pub fn maintain(&self) -> Result<()> {
        self.temporaries.remove_litter();
        self.unexamined().into_iter().for_each(|position| self.snapshot().examine(position));
        let surveyed = self.unsurveyed().map_or(Ok(()), |damage| self.survey(damage));
        let mut maintainer = self.maintainer.lock();
        self.require_one_log()?;
        if self.must_abandon(&maintainer) && !self.options.is_tablet {
            self.snapshot().forget_readable_damage();
        }
        if self.must_abandon(&maintainer) {
            Checkpoint::remove(&*self.disk)?;
            maintainer.abandoned = true;
        }
        if self.latest.read().shared.index_damaged.load(Relaxed) {
            // A rebuild holds up commits while it reads the log, so it is not begun again in vain.
            let waiting = self.damage().pop().filter(|_| self.stalls.load(Relaxed) > 0);
            let rebuilt = waiting.map_or_else(|| self.rebuild(&mut maintainer), |damage| Err(Error::Damaged(damage)));
            match rebuilt {
                Ok(()) => self.stalls.store(0, Relaxed),
                Err(Error::Damaged(_)) => _ = self.stalls.fetch_add(1, Relaxed),
                Err(_) => {}
            }
            return rebuilt;
        }
        maintainer.step(&self.snapshot(), &mut |change| self.edit(change))?;
        if self.shelf.needs_compaction() { self.shelf.compact().and(surveyed) } else { surveyed }
    }

    /// [Closes](Store::close) the log's last stretch, and has the next maintenance save a checkpoint that covers it. A floor can
    /// then pass all that is logged now.
    pub fn close_for_floor(&self) -> Result<()> {
        let (end, mut maintainer) = (self.close()?, self.maintainer.lock());
        self.require_one_log()?;
        let is_due = self.replayed_from() < end && !self.latest.read().shared.index_damaged.load(Relaxed);
        if is_due { maintainer.flush(&mut |change| self.edit(change)) } else { Ok(()) }
    }

    fn rebuild(&self, maintainer: &mut Maintainer) -> Result<()> {
        let _no_commits = self.between_commits();
        let old = self.snapshot();
        tracing::warn!("rebuilding the damaged index from the log");
        Checkpoint::remove(&*self.disk)?;
        let floor = Floor::load(&old.shared.packs.log, &old.shared.blocks)?;
        let state = first_state(&old.shared.packs.log, floor.as_deref());
        let mut fresh = Maintainer::new(
            self.disk.clone(),
            self.temporaries.clone(),
            self.options.checkpoint_bytes,
            (state.clone(), Writers::default()),
        )?;
        fresh.abandoned = maintainer.abandoned;
        let mut scan = Scan::new(&old.shared.packs.log, state.commit).until(old.position().0);
        let mut held = Snapshot::new(old.shared.clone(), state, floor);
        upkeep::replay(&mut held, &mut scan, &mut fresh, &self.options)?;
        if held.position() != old.position() {
            return Err(old.damaged(LogPosition(scan.stopped_at)));
        }
        *old.shared.rebuilds.lock() += 1;
        old.shared.index_damaged.store(false, Relaxed);
        self.publish(Snapshot::new(old.shared.clone(), held.state().clone(), old.floor.clone()));
        *maintainer = fresh;
        Ok(())
    }
}
