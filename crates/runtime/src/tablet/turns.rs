//! A part can become stale, current or readable with no new entry: when the work list changes, or a sync brings nothing. The feed
//! names it all the same. A cursor has a digest of the [`Following`] that it saw, and the tablet remembers which parts *turned*
//! between its latest few.

use super::joined::Joined;
use super::served::Served;
use crate::{Replica, WorkList};
use std::collections::{BTreeSet, VecDeque};
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use xxhash_rust::xxh3::Xxh3;

/// The feed of a cursor that is further behind than either starts again.
const TURNS_MAX: usize = 1_024;
const TURNED_PARTS_MAX: usize = 65_536;

/// All that decides how a node shows a part, apart from its log.
#[derive(Clone)]
pub(crate) struct Following {
    pub(super) list: Arc<WorkList>,
    pub(super) joined: Joined,
    pub(super) served: Served,
}

impl Following {
    pub fn is_stale(&self, part: &str) -> bool {
        self.served.is_stale(&self.list, part)
    }

    /// None if it follows everything.
    pub fn listed(&self) -> Option<&BTreeSet<String>> {
        if let WorkList::Parts(parts) = &*self.list { Some(parts) } else { None }
    }

    /// None stands for every part.
    fn sets(&self) -> [Option<&BTreeSet<String>>; 3] {
        [self.listed(), self.joined.as_ref().map(|growth| &growth.settled), self.served.0.as_deref()]
    }

    fn is(&self, other: &Following) -> bool {
        self.sets().map(|set| set.map(std::ptr::from_ref)) == other.sets().map(|set| set.map(std::ptr::from_ref))
    }

    fn digest(&self) -> u64 {
        let mut hasher = Xxh3::new();
        self.sets().hash(&mut hasher);
        hasher.finish()
    }

    /// None if parts that neither names may have turned.
    fn turned_since(&self, before: &Following) -> Option<BTreeSet<String>> {
        let standing = |following: &Following, part: Option<&String>| {
            let has = |set: Option<&BTreeSet<String>>| set.is_none_or(|set| part.is_some_and(|it| set.contains(it)));
            let [is_listed, is_settled, is_served] = following.sets().map(has);
            (is_listed && is_settled, is_listed && is_served)
        };
        let has_turned = |part| standing(self, part) != standing(before, part);
        let named = self.sets().into_iter().chain(before.sets()).flatten().flatten();
        (!has_turned(None)).then(|| named.filter(|part| has_turned(Some(part))).cloned().collect())
    }
}

#[derive(Default)]
pub(super) struct Turns {
    latest: Option<(u64, Following)>,
    /// Each earlier digest, with the parts that turned when it ended. The oldest is first.
    earlier: VecDeque<(u64, BTreeSet<String>)>,
}

impl Turns {
    fn note(&mut self, now: &Following) -> u64 {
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
}

impl Replica {
    pub(crate) fn following(&self) -> Following {
        let Some(tablet) = &self.tablet else {
            return Following { list: self.work_list(), joined: None, served: Served::default() };
        };
        let joined = tablet.joined.lock();
        Following { list: self.work_list(), joined: joined.clone(), served: self.served() }
    }

    /// It changes whenever a part may have turned. A plant has none.
    pub fn turn(&self) -> Option<u64> {
        self.tablet.as_ref().and_then(|_| self.turn_of(&self.following()))
    }

    pub(crate) fn turn_of(&self, following: &Following) -> Option<u64> {
        Some(self.tablet.as_ref()?.turns.lock().note(following))
    }

    /// The parts that have turned between a cursor's digest and `now`. None if that is no longer known.
    pub(crate) fn turned(&self, digest: Option<u64>, now: Option<&Following>) -> Option<Vec<String>> {
        let (Some(tablet), Some(now)) = (&self.tablet, now) else { return Some(Vec::new()) };
        let mut turns = tablet.turns.lock();
        if turns.note(now) == digest? {
            return Some(Vec::new());
        }
        let since = turns.earlier.iter().rposition(|(ended, _)| Some(*ended) == digest)?;
        Some(turns.earlier.range(since..).flat_map(|(_, parts)| parts).cloned().collect())
    }
}
