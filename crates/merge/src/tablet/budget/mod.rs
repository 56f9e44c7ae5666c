//! Keeping a tablet within its disk budget, by letting go of lanes that it does not follow and that plants have assured it of.
//!
//! | module | job |
//! | --- | --- |
//! | this one | when room is freed, and the change to the new log |
//! | `claims` | what plants have assured, and what they are still to be asked |
//! | `choice` | what stays |
//! | `carry` | copying that to the log's successor |
//! | `names` | the parts that have gone |
//! | `prints` | how one of those is known to be back |
//! | `gone` | what follows for reads and calls on such a part |

mod carry;
mod choice;
mod claims;
mod gone;
mod names;
mod prints;

pub(crate) use gone::Gone;
pub(crate) use names::Loads;

use crate::Tablet;
use carry::{Carried, Carrier};
use choice::Choice;
use claims::Claims;
use foldhash::HashSet;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_exchange::{Thing, WorkList};
use twinlaw_history::Pack;
use twinlaw_replica::{Code, Error, Result};
use twinlaw_store::{LogPosition, Share, Snapshot, Successor, TOKENS_MEMO};

pub const TABLET_BUDGET_BYTES: u64 = 256 << 20;
pub const TABLET_BUDGET_BYTES_MIN: u64 = 4 << 20;
/// The log is looked at whenever it has grown by this share of the budget.
pub(crate) const LOOKS_IN_A_BUDGET: u64 = 64;
/// Only a disk with less free room than this has any of it kept for the next log.
const AMPLE_BYTES: u64 = 1 << 30;
/// A shift with nothing in it is smaller. It is never replaced by another, which would be replaced in turn.
const BARE_SHIFT_BYTES_MAX: u64 = 2 << 10;
/// Before a part's name, it is the key of a memo which says that the part is whole again after it was let go.
const SERVED_KEY: &[u8] = b"a part that was let go and is back: ";

/// What a tablet keeps in memory for its budget.
#[derive(Default)]
pub(super) struct Budget {
    names: Arc<names::Names>,
}

/// Why a tablet can free no more room.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Obstacle {
    #[error("it follows the whole history, and so lets go of nothing. Give it a work list, or a larger budget")]
    FollowsAll,
    #[error(
        "no plant has told it that plants at two sites, or two plants in a fleet of one site, have its older history. Sync with \
         a plant that can reach such another, is in touch with a majority, and knows each plant that this tablet has met. \
         Revoke any such plant that is gone for good"
    )]
    Unassured,
    #[error(
        "the parts that it follows or has just worked on take the room. Give it a shorter work list, or a larger budget"
    )]
    InUse,
    #[error(
        "the keys of its calls and the record of its loaded files take the room, and are never forgotten. Give it a larger budget"
    )]
    Keys,
    #[error("unsealed patches and the shifts that it carries take the room. Sync with a plant")]
    Undelivered,
    /// It has just sealed another, so the next look gets further.
    #[error("its last shift takes the room, and is about to go")]
    LastShift,
    #[error("it could not free room, and will try again: {0}")]
    Failed(String),
}

/// A log's successor that lacks only what has come since it was begun.
pub(crate) struct Draft {
    successor: Successor,
    carried: Carried,
    end: LogPosition,
    revocations: u64,
}

/// What one look at the budget has come to.
pub(crate) struct Look {
    /// The budget that it went by, which is no more than the disk has room for.
    pub budget_bytes: u64,
    /// What plants are to be asked, if that is more than before.
    pub things: Option<Vec<Thing>>,
    /// None while there is room.
    pub draft: Option<Result<Box<Draft>, Obstacle>>,
}

fn is_nearly_spent(used_bytes: u64, budget_bytes: u64) -> bool {
    used_bytes > budget_bytes / 4 * 3
}

impl Tablet {
    /// Writes down what has been `assured`, and drafts a smaller log if that is due. It holds up no call.
    ///
    /// A tablet begins to ask at a quarter of its budget, and frees room at half, so that both logs together fit.
    pub(crate) fn look_at_budget(&self, budget_bytes: u64, assured: &[Thing], is_first: bool) -> Result<Look> {
        let (used_bytes, log) = (self.used_bytes()?, self.store().snapshot().for_one_pass());
        let room_bytes = self.disk.free_bytes().map_or(u64::MAX, |free| free.saturating_add(used_bytes));
        let budget_bytes = budget_bytes.min(room_bytes.max(TABLET_BUDGET_BYTES_MIN));
        if *self.work_list() == WorkList::All {
            self.keep_room_for_successor(0, used_bytes);
            return Ok(Look { budget_bytes, things: Some(Vec::new()), draft: Some(Err(Obstacle::FollowsAll)) });
        }
        if used_bytes < budget_bytes / 4 && assured.is_empty() {
            self.keep_room_for_successor(0, used_bytes);
            return Ok(Look { budget_bytes, things: None, draft: None });
        }
        if self.store().has_unsaved() || self.disk.is_stand_in() {
            return Err(Error::new(Code::DiskFull, "the disk is full"));
        }
        let mut claims = Claims::load(&*self.disk, &log);
        claims.close(assured);
        // A few unread runs can keep large lanes, and a log that has filled its disk grows no further.
        let least_bytes = if is_nearly_spent(used_bytes, budget_bytes) { 1 } else { budget_bytes / LOOKS_IN_A_BUDGET };
        let has_grown = log.position().0 - claims.read.0 >= least_bytes;
        if has_grown {
            claims.read_on(&log)?;
        }
        if has_grown || !assured.is_empty() {
            claims.save(&*self.disk, &log)?;
        }
        if used_bytes < budget_bytes / 2 {
            self.keep_room_for_successor(0, used_bytes);
        }
        let draft = (used_bytes >= budget_bytes / 2).then(|| self.draft(&log, &claims, used_bytes, budget_bytes));
        Ok(Look { budget_bytes, things: (has_grown || is_first).then(|| claims.things()), draft: draft.transpose()? })
    }

    /// A tablet that has filled its disk must still be able to copy what stays. It takes at most half of the free room for that.
    fn keep_room_for_successor(&self, staying_bytes: u64, used_bytes: u64) {
        let (disk, kept_bytes) = (self.reserving(), self.reserving().kept_bytes(Share::Freeing));
        let room_bytes = disk.unreserved_bytes().map(|free| free.saturating_add(kept_bytes));
        let most_bytes = room_bytes.filter(|room| *room < AMPLE_BYTES).map_or(0, |room| kept_bytes.max(room / 2));
        // Its index, its parity, the names of what goes, and the lanes of the journal that is still to come.
        let wanted_bytes = 2 * staying_bytes + (used_bytes / 4).min(self.options.journal_bytes * 2 + used_bytes / 16);
        let size_bytes = wanted_bytes.min(most_bytes);
        if size_bytes != kept_bytes {
            let _ = disk.keep(Share::Freeing, size_bytes);
        }
    }

    /// The parts that are followed or have unsealed patches. None if all are followed.
    fn parts_in_use(&self, journal: &super::Journal) -> Option<BTreeSet<String>> {
        let WorkList::Parts(followed) = &*self.followed() else { return None };
        Some(followed.iter().chain(journal.unsealed.lanes.keys()).cloned().collect())
    }

    fn draft(
        &self,
        log: &Snapshot,
        claims: &Claims,
        used_bytes: u64,
        budget_bytes: u64,
    ) -> Result<Result<Box<Draft>, Obstacle>> {
        let (store, me, doubts) = (self.store(), self.identity.id(), claims.doubts());
        let (start, end) = (log.floor_position(), log.position());
        // Each new log costs a copy of all that stays. That is worth less gain the closer the budget is.
        let least_bytes = (end.0 - start.0) / if is_nearly_spent(used_bytes, budget_bytes) { 8 } else { 3 };
        let Some(in_use) = self.parts_in_use(super::overlay::journal_of(&self.reader())) else {
            return Ok(Err(Obstacle::FollowsAll));
        };
        let mut lanes = HashSet::from_iter(in_use);
        for pack in store.shelf().list().into_iter().flat_map(|suffix| store.shelf().packs_of(suffix.id)) {
            Pack::parse(pack?, log.fleet())?.skim(|_, part, _| _ = lanes.insert(part.to_owned()))?;
        }
        let choice = Choice::new(log, me, lanes, doubts, LogPosition(end.0.saturating_sub(budget_bytes / 32)))?;
        if choice.spare_shift_bytes > BARE_SHIFT_BYTES_MAX.max(budget_bytes / 8) {
            return self.seal_bare_shift().map(|()| Err(Obstacle::LastShift));
        }
        let mut names = names::Growing::new(log)?;
        let tally = choice.tally(log, &mut names)?;
        let staying_bytes = end.0 - start.0 - tally.freed_bytes;
        let lasting_bytes = staying_bytes.saturating_sub(tally.doubted_bytes) + tally.doubted_in_use_bytes;
        self.keep_room_for_successor(lasting_bytes, used_bytes);
        if tally.freed_bytes <= least_bytes {
            let causes = [
                (tally.kept_bytes.saturating_sub(tally.doubted_bytes), Obstacle::InUse),
                (tally.doubted_bytes, Obstacle::Unassured),
                (staying_bytes.saturating_sub(tally.kept_bytes), Obstacle::Keys),
                (self.bytes_of_files(&["shelf", "journal", "reserve"])?, Obstacle::Undelivered),
            ];
            return Ok(Err(causes.into_iter().max_by_key(|(bytes, _)| *bytes).expect("there are four").1));
        }
        let kept_bytes = self.reserving().kept_bytes(Share::Freeing);
        if store.disk_free_bytes().is_some_and(|free| free.saturating_add(kept_bytes) < staying_bytes) {
            return Err(Error::new(Code::DiskFull, "the disk has no room for a copy of what it keeps"));
        }
        let (successor, mut carried) = (store.begin_successor(me, choice.own_from)?, Carried::new(choice));
        let mut carrier = Carrier::new(&mut carried, log, successor.store())?;
        tally.packs.into_iter().try_for_each(|at| carrier.carry(at))?;
        carrier.carry_the_rest(start..end)?;
        names.finish(&mut carrier.writer)?;
        carrier.writer.commit()?;
        drop(carrier);
        // The tally is an estimate. A log that is hardly smaller would be followed by another, again and again.
        let size_bytes = |next: Snapshot| next.position().0 - next.floor_position().0;
        if size_bytes(successor.store().snapshot()) + least_bytes / 2 > end.0 - start.0 {
            return Ok(Err(Obstacle::InUse));
        }
        while successor.store().needs_maintenance() {
            successor.store().maintain()?;
        }
        Ok(Ok(Box::new(Draft { successor, carried, end, revocations: claims::revocations(log) })))
    }

    /// Adds to a draft all that has come or is needed since, and makes it the log. Calls wait meanwhile.
    pub(crate) fn go_on_in(&self, Draft { successor, mut carried, end, revocations }: Draft) -> Result<()> {
        let tablet = self.state();
        let put_off = |why| Error::new(Code::Deferred, why);
        let _no_backup = self.floor_lock.try_write().ok_or_else(|| put_off("a backup is being made"))?;
        let pause = self.store().pause_merging();
        let (following, mut journal) = (tablet.following.lock(), tablet.journal.lock());
        // A start tells the journal's sealed records from the others by finding them in the log.
        if self.store().has_unsaved() || !journal.has_only_unsealed() {
            return Err(put_off("the journal has records that are sealed already"));
        }
        if revocations != claims::revocations(&self.store().snapshot()) {
            return Err(put_off("a plant that assured it may have been revoked"));
        }
        let mut needed = self.parts_in_use(&journal).ok_or_else(|| put_off("it now follows the whole history"))?;
        let (list, gone, timeline) = (self.followed(), self.gone(&self.store().snapshot()), self.timeline_so_far());
        let moved_timeline = std::cell::Cell::new(Vec::new());
        let complete = |old: &Snapshot, next: &twinlaw_store::Store| {
            let mut carrier = Carrier::new(&mut carried, old, next)?;
            needed.extend(old.parts_between(end..old.position())?);
            needed.retain(|part| !carrier.carried.choice.lanes.contains(part));
            // Their names have been put among those that are gone.
            for part in &needed {
                if old.holds_lane(part).known()? && gone.loads(part)?.is_none() {
                    carrier.writer.memo(&gone::served_key(part), &[])?;
                }
            }
            carrier.revive(needed, end)?;
            old.packs_between(end..old.position()).try_for_each(|pack| carrier.carry(pack?.0))?;
            carrier.carry_the_rest(end..old.position())?;
            let new_end = carrier.writer.snapshot().position();
            let moved = |old| carrier.carried.moved(old, new_end);
            moved_timeline.set(timeline.into_iter().map(|(at, time)| (moved(LogPosition(at)).0, time)).collect());
            carrier.writer.memo(TOKENS_MEMO, &twinlaw_exchange::moved_tokens(old, &list, moved))?;
            carrier.writer.commit().map(drop)
        };
        let old_files = self.store().succeed((successor, &pause), complete, |new| self.on_new_log(new))?;
        self.set_timeline(moved_timeline.take());
        drop((journal, following, pause));
        self.save_timeline();
        self.forget_catalogue();
        drop(old_files);
        Ok(())
    }
}
