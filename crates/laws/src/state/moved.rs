//! Patches that a tablet saved again under new ids, because damage took what their old ids cover.
//!
//! The old ones may still arrive, from a backup or a plant. So the new run has a *move mark* in its `seen`, with the nonce
//! and the height that its first patch had. One life writes one chain in a lane, so those name the patch, and the two
//! are [copies](super::calls).

use twinlaw_history::{EffectId, Height, Nonce};

const PREFIX: [u8; 19] = [254; 19];

/// Where a patch was first saved.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Moved {
    pub nonce: Nonce,
    pub height: Height,
}

impl Moved {
    pub fn of_mark(id: &EffectId) -> Option<Moved> {
        let (nonce, height) = id.0.strip_prefix(&PREFIX)?.split_first_chunk()?;
        Some(Moved { nonce: *nonce, height: Height(height.iter().fold(0, |sum, byte| sum << 8 | u64::from(*byte))) })
    }

    /// Of a run's first patch.
    pub fn find(seen: &[EffectId]) -> Option<Moved> {
        seen.get(seen.partition_point(|id| id.0[..PREFIX.len()] < PREFIX[..])).and_then(Moved::of_mark)
    }

    pub fn mark(&self) -> EffectId {
        let fields = [&PREFIX[..], &self.nonce, &self.height.0.to_be_bytes()[3..]];
        EffectId(fields.concat().try_into().expect("these are 32 bytes"))
    }
}
