//! The exchange that opens each link, from the hellos until both ends are level, and its outcome.

mod gate;
mod opening;
mod owed;
mod syncs;
#[cfg(test)]
mod tests;

pub(crate) use gate::Gate;
pub(crate) use opening::Opening;
pub(crate) use owed::Owed;
pub(crate) use syncs::SYNC_PING_MS;
pub(crate) use syncs::{Sync, Syncs};
pub use syncs::{SyncCall, SyncWith, Synced};

use twinlaw_history::{SealId, SealNumber, Tip};

pub(crate) const FIRST_TIP: Tip = Tip { number: SealNumber(0), id: SealId([0; 32]) };
pub(crate) const LAST_TIP: Tip = Tip { number: SealNumber(u64::MAX), id: SealId([0xff; 32]) };
