//! The last of a plant's disk, which it keeps for holds and drops, and how long the rest will last.

use super::{Options, Replica};
use crate::{Code, Error, Result};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use twinlaw_history::Role;
use twinlaw_store::{Disk, Reserving, Share, Snapshot, Verified};

/// On a small disk the reserve is at most this fraction of the room for the log.
const RESERVE_FRACTION: u64 = 16;
/// A drop has up to this many times the room of holds. Its floor and amendment list every writer five times over.
const DROP_FACTOR: u64 = 4;
/// A shorter time says nothing about a day.
const FORECAST_AFTER_MS: u64 = 10_000;
const DAY_MS: f64 = 86_400_000.0;

/// What a plant's disk may still be used for. Each allows all that those before it do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Room {
    OwnHolds,
    /// Plants tend to fill up together, and their holds must still spread.
    Ticks,
    /// The shifts that other plants have, since their ticks build on those.
    Shifts,
    All,
}

/// Room that other programs cannot take either. Any commit could use it, so each must first ask what there is [room](Room) for.
pub(super) struct HoldReserve {
    disk: Arc<Reserving>,
    /// The sizes of the shares for holds and for drops. They only grow.
    sizes: Mutex<[u64; 2]>,
    sizes_max: [u64; 2],
    /// The disk has been all but full, and has not gained much room since.
    is_short: AtomicBool,
    /// What the imports that are under way may still write.
    promised_bytes: AtomicU64,
}

impl HoldReserve {
    /// A tablet has none. It keeps for its next log what its journal has left of an earlier start's reserve.
    pub fn take(
        disk: Arc<Reserving>,
        earlier_bytes: u64,
        role: Role,
        options: &Options,
        held: &Snapshot,
    ) -> HoldReserve {
        let (mut sizes, mut sizes_max) = ([0; 2], [0; 2]);
        if role == Role::Plant {
            let room_bytes = disk.free_bytes().map_or(u64::MAX, |free| free.saturating_add(disk.reserved_bytes()));
            let share = |log_bytes| room_bytes.saturating_add(log_bytes) / RESERVE_FRACTION;
            let hold_max = options.hold_reserve_bytes;
            let drop_max =
                options.archive.as_ref().map_or(0, |_| DROP_FACTOR * hold_max).min(options.drop_reserve_bytes_max);
            let drop_bytes = drop_max.min(share(held.position().0 - held.floor_position().0) / 2);
            // A disk that another program has filled looks small, so what is kept already stays.
            let hold_bytes = hold_max.min(share(held.log_bytes()).max(earlier_bytes.saturating_sub(drop_bytes)));
            sizes = [hold_bytes, earlier_bytes.saturating_sub(hold_bytes).clamp(drop_bytes, drop_max)];
            sizes_max = [hold_max, drop_max];
            disk.divide(sizes[0], sizes[1]);
        } else if let Some(left_bytes @ 1..) = earlier_bytes.checked_sub(disk.kept_bytes(Share::Urgent)) {
            let _ = disk.keep(Share::Freeing, left_bytes);
        }
        let is_short = disk.unreserved_bytes().is_some_and(|free| free < sizes[0] / 2);
        HoldReserve { disk, sizes: sizes.into(), sizes_max, is_short: is_short.into(), promised_bytes: 0.into() }
    }

    /// The size of the share for holds. A plant that started on a full disk takes more once that disk has room.
    fn size_bytes(&self) -> u64 {
        let sizes = &mut *self.sizes.lock();
        if *sizes != self.sizes_max {
            let share_bytes = self.disk.unreserved_bytes().unwrap_or(u64::MAX) / RESERVE_FRACTION;
            for (index, share, due_bytes) in [(0, Share::Urgent, share_bytes), (1, Share::Freeing, share_bytes / 2)] {
                let due_bytes = due_bytes.min(self.sizes_max[index]);
                if due_bytes > sizes[index] {
                    sizes[index] = due_bytes;
                    let _ = self.disk.keep(share, due_bytes);
                }
            }
        }
        sizes[0]
    }

    /// What a commit of this size may be for.
    fn room_for(&self, commit_bytes: u64) -> Room {
        let (disk, quarter_bytes) = (&self.disk, self.size_bytes() / 4);
        if quarter_bytes == 0 {
            return Room::All;
        }
        disk.refill();
        let Some(free_bytes) = disk.unreserved_bytes() else { return Room::All };
        let is_short = free_bytes < quarter_bytes << u32::from(self.is_short.load(Relaxed));
        self.is_short.store(is_short, Relaxed);
        let room_bytes = free_bytes.saturating_add(disk.kept_bytes(Share::Urgent));
        match room_bytes.saturating_sub(commit_bytes) / quarter_bytes {
            0 | 1 => Room::OwnHolds,
            2 => Room::Ticks,
            4.. if !is_short => Room::All,
            _ => Room::Shifts,
        }
    }
}

impl Room {
    pub fn require_all(self) -> Result<()> {
        let detail = "the disk is full, but for room that this plant keeps for holds: free some";
        if self == Room::All { Ok(()) } else { Err(Error::new(Code::DiskFull, detail)) }
    }

    fn needed_by(suffix: &Verified) -> Room {
        match suffix.seals() {
            [] => Room::All,
            seals if seals.iter().any(|seal| seal.role == Role::Tablet) => Room::Shifts,
            _ => Room::Ticks,
        }
    }
}

/// Other imports count this room as used, until it is dropped.
pub(super) struct Promise<'a>(&'a AtomicU64, u64);

impl Drop for Promise<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Replica {
    pub fn reserving(&self) -> &Reserving {
        &self.hold_reserve.disk
    }

    pub fn room(&self) -> Room {
        self.hold_reserve.room_for(0)
    }

    /// Whether a plant's reserve would take more room if the disk had some. This call does not wait for the disk.
    pub(super) fn can_grow_reserve(&self) -> bool {
        let HoldReserve { disk, sizes, sizes_max, .. } = &self.hold_reserve;
        sizes_max[0] > 0 && (sizes.try_lock().is_some_and(|sizes| *sizes != *sizes_max) || disk.lacks_room())
    }

    /// Takes the room that a commit would take for the reserve, so that an idle plant has it when the disk fills again.
    pub(super) fn grow_reserve(&self) {
        self.hold_reserve.room_for(0);
    }

    pub(super) fn promise_room(&self, suffixes: &[Arc<Verified>]) -> Result<Promise<'_>> {
        // A larger suffix is first copied to a file of its own, which cannot use the reserve.
        let size_bytes = suffixes.iter().map(|it| it.spool().len().min(self.options.store.inline_suffix_bytes)).sum();
        let promised = &self.hold_reserve.promised_bytes;
        let (before_bytes, promise) = (promised.fetch_add(size_bytes, Relaxed), Promise(promised, size_bytes));
        let room = self.hold_reserve.room_for(before_bytes + size_bytes);
        if suffixes.iter().any(|suffix| room < Room::needed_by(suffix)) {
            room.require_all()?;
        }
        Ok(promise)
    }

    /// No tick builds on a shift that enters the fleet here, and another plant can take it.
    pub fn require_room_for_handed(&self, suffix: &Verified) -> Result<()> {
        if Room::needed_by(suffix) == Room::Shifts { self.room().require_all() } else { Ok(()) }
    }

    /// Photos stop short of the room that shifts and orders may use, since they pile up while the archives are stalled.
    pub(super) fn require_room_for_photos(&self, size_bytes: u64) -> Result<()> {
        let reserve = &self.hold_reserve;
        reserve.room_for(size_bytes + DROP_FACTOR * reserve.size_bytes()).require_all()
    }

    /// For a tick with orders other than holds. A small one fits in what [`Room::All`] leaves free.
    pub fn require_room_for_orders(&self, tick_bytes: u64) -> Result<()> {
        let reserve = &self.hold_reserve;
        if tick_bytes <= reserve.size_bytes() / 4 { Ok(()) } else { reserve.room_for(tick_bytes).require_all() }
    }
}

/// How long the free room lasts if the log goes on growing as it has. None if it has not grown, or it is too soon to say.
pub fn days_left(free_bytes: u64, grown_bytes: u64, elapsed_ms: u64) -> Option<f64> {
    let days = free_bytes as f64 / grown_bytes as f64 * elapsed_ms as f64 / DAY_MS;
    (grown_bytes > 0 && elapsed_ms >= FORECAST_AFTER_MS).then(|| (days * 100.0).floor() / 100.0)
}
