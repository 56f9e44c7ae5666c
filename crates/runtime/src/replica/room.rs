//! The last of a plant's disk, which it keeps for holds, and how long the rest will last.

use super::Replica;
use crate::{Code, Error, Result};
use parking_lot::Mutex;
use std::sync::Arc;
use twinlaw_history::Role;
use twinlaw_store::{Disk, Verified};

/// On a small disk the reserve is at most this fraction of the room for the log.
const RESERVE_FRACTION: u64 = 16;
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

/// Room that other programs cannot take either. It is given up when the disk is all but full.
#[derive(Default)]
pub(super) struct HoldReserve {
    size_bytes: u64,
    is_spent: Mutex<bool>,
}

impl HoldReserve {
    /// An earlier start's reserve must have been given back.
    pub fn take(disk: &dyn Disk, wanted_bytes: u64, log_bytes: u64) -> HoldReserve {
        let share_bytes = disk.free_bytes().map_or(u64::MAX, |free| free.saturating_add(log_bytes) / RESERVE_FRACTION);
        let reserve = HoldReserve { size_bytes: wanted_bytes.min(share_bytes), is_spent: Mutex::new(true) };
        reserve.room(disk);
        reserve
    }

    fn room(&self, disk: &dyn Disk) -> Room {
        if self.size_bytes == 0 {
            return Room::All;
        }
        let (mut is_spent, margin_bytes) = (self.is_spent.lock(), self.size_bytes / 4);
        let mut free_bytes = disk.free_bytes().unwrap_or(u64::MAX);
        if *is_spent && free_bytes >= self.size_bytes + 2 * margin_bytes {
            // If this fails, the disk's next write says why.
            let _ = disk.reserve(self.size_bytes);
            *is_spent = false;
        } else if !*is_spent && free_bytes < margin_bytes && disk.reserve(0).is_ok() {
            (*is_spent, free_bytes) = (true, free_bytes + self.size_bytes);
        }
        match *is_spent {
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
}

/// How long the free room lasts if the log goes on growing as it has. None if it has not grown, or it is too soon to say.
pub(crate) fn days_left(free_bytes: u64, grown_bytes: u64, elapsed_ms: u64) -> Option<f64> {
    let days = free_bytes as f64 / grown_bytes as f64 * elapsed_ms as f64 / DAY_MS;
    (grown_bytes > 0 && elapsed_ms >= FORECAST_AFTER_MS).then(|| (days * 100.0).floor() / 100.0)
}
