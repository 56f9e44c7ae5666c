//! A part can become stale, current or readable with no new entry: when the work list changes, or a sync brings nothing. The feed
//! names it all the same. A cursor has a digest of the [`Following`] that it saw, and the tablet remembers which parts *turned*
//! between its latest few.

use crate::Tablet;
use std::collections::{BTreeSet, VecDeque};
use twinlaw_replica::read::Following;

/// The feed of a cursor that is further behind than either starts again.
const TURNS_MAX: usize = 1_024;
const TURNED_PARTS_MAX: usize = 65_536;

#[derive(Default)]
pub(super) struct Turns {
    latest: Option<(u64, Following)>,
    /// Each earlier digest, with the parts that turned when it ended. The oldest is first.
    earlier: VecDeque<(u64, BTreeSet<String>)>,
}

impl Turns {
    pub fn note(&mut self, now: &Following) -> u64 {
        if let Some((digest, _)) = self.latest.as_ref().filter(|(_, latest)| latest.is(now)) {
            return *digest;
        }
        let digest = now.digest();
        if let Some((ended, before)) = self.latest.replace((digest, now.clone())) {
            match now.turned_since(&before) {
                Some(parts) => self.earlier.push_back((ended, parts)),
                None => self.earlier.clear(),
            }
        }
        let mut parts: usize = self.earlier.iter().map(|(_, parts)| parts.len()).sum();
        while parts > TURNED_PARTS_MAX || self.earlier.len() > TURNS_MAX {
            parts -= self.earlier.pop_front().map_or(0, |(_, parts)| parts.len());
        }
        digest
    }

    /// The parts that have turned between a cursor's digest and `now`. None if that is no longer known.
    pub fn turned(&mut self, digest: Option<u64>, now: &Following) -> Option<Vec<String>> {
        if self.note(now) == digest? {
            return Some(Vec::new());
        }
        let since = self.earlier.iter().rposition(|(ended, _)| Some(*ended) == digest)?;
        Some(self.earlier.range(since..).flat_map(|(_, parts)| parts).cloned().collect())
    }
}

impl Tablet {
    pub(crate) fn following(&self) -> Following {
        let joined = self.state().joined.lock();
        Following { list: self.work_list(), joined: joined.clone(), served: self.served() }
    }
}
