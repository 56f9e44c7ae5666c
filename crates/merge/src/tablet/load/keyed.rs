//! The mark that a load's key leaves in each of its runs.
//!
//! A restore takes the key's memo, but the runs come back from a plant. Their nonce cannot show the key, since it is mostly
//! the file's, and a replacement may save nothing but withdrawals. The mark is an id in `seen` that means nothing to the laws.

use crate::tablet::keys::{Key, key_reused};
use std::collections::BTreeMap;
use twinlaw_history::{EffectId, EntryId, Lane, Nonce, Run, WriterId};
use twinlaw_laws::place_in_call;
use twinlaw_replica::Result;

const PREFIX: [u8; 15] = [250; 15];

/// What a repeat must know of a load, in order to give the same answer, and to save the same in a lane that lacks it.
#[derive(Debug, Clone, Copy)]
pub(super) struct Manner {
    /// It left out no row.
    pub is_whole: bool,
    pub has_row_marks: bool,
    /// It was to replace a file, and found none.
    pub is_in_vain: bool,
}

pub(super) fn mark(key: &Key, Manner { is_whole, has_row_marks, is_in_vain }: Manner) -> EffectId {
    let flags = [u8::from(is_whole) | u8::from(has_row_marks) << 1 | u8::from(is_in_vain) << 2];
    EffectId([&PREFIX[..], &key.mark(), &key.content.0[..8], &flags].concat().try_into().expect("these are 32 bytes"))
}

pub(super) fn is_marked(run: &Run) -> bool {
    let is_a_span = |id: &EffectId| id.0.starts_with(&[250; 24]);
    run.header().seen.iter().any(|id| id.0.starts_with(&PREFIX) && !is_a_span(id))
}

/// What one lane has of a keyed load.
pub(super) struct Saved {
    pub manner: Manner,
    /// None if it only withdrew values there.
    pub nonce: Option<Nonce>,
    /// By each patch's place among those that the file has for the part.
    pub ids: BTreeMap<u64, EntryId>,
}

/// It fails if the key was used for another file or mode.
pub(super) fn find(lane: &Lane, writer: WriterId, key: &Key) -> Result<Option<Saved>> {
    let (start, mut saved) = ([&PREFIX[..], &key.mark()].concat(), None);
    for run in lane.runs().iter().map(|held| &held.run).filter(|run| run.writer() == writer) {
        let Some([content @ .., flags]) = run.header().seen.iter().find_map(|id| id.0.strip_prefix(&*start)) else {
            continue;
        };
        if !key.content.0.starts_with(content) {
            return Err(key_reused());
        }
        let manner = Manner { is_whole: flags & 1 != 0, has_row_marks: flags & 2 != 0, is_in_vain: flags & 4 != 0 };
        let Saved { nonce, ids, .. } = saved.get_or_insert(Saved { manner, nonce: None, ids: BTreeMap::new() });
        if let Some(first) = place_in_call(run) {
            *nonce = Some(run.header().nonce);
            (first..).zip(run.entries()).for_each(|(place, (at, _))| _ = ids.entry(place).or_insert(at.id));
        }
    }
    Ok(saved)
}
