//! The last of a plant's disk, which it keeps for holds and drops, and how long the rest will last.

use super::{Options, Replica};
use crate::{Code, Error, Result};
use parking_lot::Mutex;
use std::sync::Arc;
use twinlaw_history::Role;
use twinlaw_store::{Disk, Snapshot, Verified};

/// On a small disk the reserve is at most this fraction of the room for the log.
const RESERVE_FRACTION: u64 = 16;
/// A drop has up to this many times the room of holds. Its floor and amendment list every writer five times over.
const DROP_FACTOR: u64 = 4;
/// A shorter time says nothing about a day.
const FORECAST_AFTER_MS: u64 = 10_000;
const DAY_MS: f64 = 86_400_000.0;

/// What a plant's disk may still be used for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Room {
    All,
    /// Its own holds, and other plants' ticks. Plants tend to fill up together, and their holds must still spread.
    Ticks,
    OwnHolds,
}

/// Room that other programs cannot take either. The share for holds is given up when the disk is all but full. The share for
/// drops is only lent to one, since a drop must write its floor before it frees anything.
#[derive(Default)]
pub(super) struct HoldReserve {
    size_bytes: u64,
    drop_bytes: u64,
    given: Mutex<Given>,
}

/// Which shares the file system has.
#[derive(Default, Clone, Copy)]
struct Given {
    to_holds: bool,
    to_a_drop: bool,
}

impl HoldReserve {
    /// An earlier start's reserve must have been given back.
    pub fn take(disk: &dyn Disk, options: &Options, held: &Snapshot) -> HoldReserve {
        let share =
            |log_bytes| disk.free_bytes().map_or(u64::MAX, |free| free.saturating_add(log_bytes) / RESERVE_FRACTION);
        let drop_bytes =
            (DROP_FACTOR * options.hold_reserve_bytes).min(share(held.position().0 - held.floor_position().0) / 2);
        let reserve = HoldReserve {
            size_bytes: options.hold_reserve_bytes.min(share(held.log_bytes())),
            drop_bytes: options.archive.as_ref().map_or(0, |_| drop_bytes),
            given: Mutex::new(Given { to_holds: true, to_a_drop: false }),
        };
        // If this fails, the disk's next write says why.
        let _ = reserve.keep(disk, *reserve.given.lock());
        reserve.room(disk);
        reserve
    }

    fn keep(&self, disk: &dyn Disk, given: Given) -> std::io::Result<()> {
        disk.reserve(self.size_bytes * u64::from(!given.to_holds) + self.drop_bytes * u64::from(!given.to_a_drop))
    }

    fn lend(&self, disk: &dyn Disk, to_a_drop: bool) {
        let mut given = self.given.lock();
        if std::mem::replace(&mut given.to_a_drop, to_a_drop) != to_a_drop {
            let _ = self.keep(disk, *given);
        }
    }

    fn room(&self, disk: &dyn Disk) -> Room {
        if self.size_bytes == 0 {
            return Room::All;
        }
        let (mut given, margin_bytes) = (self.given.lock(), self.size_bytes / 4);
        let lent_bytes = self.drop_bytes * u64::from(given.to_a_drop);
        let mut free_bytes = disk.free_bytes().map_or(u64::MAX, |free| free.saturating_sub(lent_bytes));
        if given.to_holds && free_bytes >= self.size_bytes + 2 * margin_bytes {
            given.to_holds = false;
            let _ = self.keep(disk, *given);
        } else if !given.to_holds
            && free_bytes < margin_bytes
            && self.keep(disk, Given { to_holds: true, ..*given }).is_ok()
        {
            (given.to_holds, free_bytes) = (true, free_bytes + self.size_bytes);
        }
        match given.to_holds {
            false => Room::All,
            true if free_bytes > self.size_bytes / 2 => Room::Ticks,
            true => Room::OwnHolds,
        }
    }
}

impl Room {
    pub fn require_all(self) -> Result<()> {
        let detail = "the disk is full, but for room that this plant keeps for holds: free some";
        if self == Room::All { Ok(()) } else { Err(Error::new(Code::DiskFull, detail)) }
    }

    pub(super) fn require_for(self, suffixes: &[Arc<Verified>]) -> Result<()> {
        let has_no_shift = |suffix: &Arc<Verified>| {
            !suffix.seals().is_empty() && suffix.seals().iter().all(|seal| seal.role != Role::Tablet)
        };
        if self == Room::Ticks && suffixes.iter().all(has_no_shift) { Ok(()) } else { self.require_all() }
    }
}

impl Replica {
    pub(crate) fn room(&self) -> Room {
        self.hold_reserve.room(&*self.disk)
    }

    /// Only one drop may be under way.
    pub(super) fn with_room_to_drop<T>(&self, drop: impl FnOnce() -> T) -> T {
        let (reserve, disk) = (&self.hold_reserve, &*self.disk);
        reserve.lend(disk, disk.free_bytes().is_some_and(|free| free < reserve.drop_bytes));
        let dropped = drop();
        reserve.lend(disk, false);
        dropped
    }
}

/// How long the free room lasts if the log goes on growing as it has. None if it has not grown, or it is too soon to say.
pub(crate) fn days_left(free_bytes: u64, grown_bytes: u64, elapsed_ms: u64) -> Option<f64> {
    let days = free_bytes as f64 / grown_bytes as f64 * elapsed_ms as f64 / DAY_MS;
    (grown_bytes > 0 && elapsed_ms >= FORECAST_AFTER_MS).then(|| (days * 100.0).floor() / 100.0)
}
