//! Which parts a tablet follows, and which of those a plant has served.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use twinlaw_exchange::WorkList;
use twinlaw_laws::RECALLS;
use xxhash_rust::xxh3::Xxh3;

/// All that decides how a node shows a part, apart from its log.
#[derive(Clone)]
pub struct Following {
    pub list: Arc<WorkList>,
    pub joined: Joined,
    pub served: Served,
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

    pub fn is(&self, other: &Following) -> bool {
        self.sets().map(|set| set.map(std::ptr::from_ref)) == other.sets().map(|set| set.map(std::ptr::from_ref))
    }

    pub fn digest(&self) -> u64 {
        let mut hasher = Xxh3::new();
        self.sets().hash(&mut hasher);
        hasher.finish()
    }

    /// None if parts that neither names may have turned.
    pub fn turned_since(&self, before: &Following) -> Option<BTreeSet<String>> {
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

/// None if nothing has.
pub type Joined = Option<Arc<Growth>>;

#[derive(Default)]
pub struct Growth {
    /// The parts that have joined, and of which the tablet already held something, of whatever age.
    pub held: BTreeSet<String>,
    /// The parts that have been on the list all along, or that a plant has served since.
    pub settled: BTreeSet<String>,
    /// It went back to a list while it [withheld](super::Withheld) the other parts, so it still does.
    pub may_be_halved: bool,
    /// A tablet that now follows everything has been level with a whole-history node, which may have lacked some of its runs.
    pub was_level: AtomicBool,
}

impl Growth {
    pub fn beyond(settled: BTreeSet<String>) -> Growth {
        Growth { settled, ..Growth::default() }
    }
}

/// None for all of the list.
#[derive(Clone, Default)]
pub struct Served(pub Option<Arc<BTreeSet<String>>>);

impl Served {
    pub fn only(parts: impl IntoIterator<Item = String>) -> Served {
        Served(Some(Arc::new(parts.into_iter().collect())))
    }

    fn has(&self, part: &str) -> bool {
        self.0.as_ref().is_none_or(|parts| parts.contains(part))
    }

    pub fn is_stale(&self, list: &WorkList, part: &str) -> bool {
        part != RECALLS && !(list.follows(part) && self.has(part))
    }

    /// Once the list `old` has become `new`. It is true beside either, since a crash may leave either.
    pub fn after(&self, old: &WorkList, new: &WorkList) -> Served {
        let parts = match (self.0.as_deref(), old, new) {
            (None, WorkList::All, _) => return Served(None),
            (None, WorkList::Parts(old), WorkList::Parts(new)) if new.is_subset(old) => return Served(None),
            (Some(parts), ..) | (None, WorkList::Parts(parts), _) => parts,
        };
        Served::only(parts.iter().filter(|part| old.follows(part) && new.follows(part)).cloned())
    }
}
