//! The scheduler's view of what waits.

use foldhash::HashMap;
use std::collections::BTreeSet;
use std::sync::{Arc, RwLock};
use twinlaw_history::Hash;
use twinlaw_store::Verified;

/// The deferred suffixes by part, as they are now. Clones share them.
#[derive(Debug, Clone, Default)]
pub struct Deferred(Arc<RwLock<HashMap<String, Vec<Arc<Verified>>>>>, Arc<RwLock<BTreeSet<Hash>>>);

impl Deferred {
    pub fn touching(&self, part: &str) -> Vec<Arc<Verified>> {
        self.0.read().expect("a panic ends the process").get(part).cloned().unwrap_or_default()
    }

    /// Whether it has waited too long to be merely late, so that no order but a release should wait for it.
    pub fn is_stuck(&self, suffix: &Verified) -> bool {
        self.1.read().expect("a panic ends the process").contains(&suffix.id())
    }

    pub(crate) fn set_stuck(&self, ids: BTreeSet<Hash>) {
        *self.1.write().expect("a panic ends the process") = ids;
    }

    pub(crate) fn is_exactly<'a>(&self, suffixes: impl Iterator<Item = &'a Arc<Verified>>) -> bool {
        let (by_part, mut count) = (self.0.read().expect("a panic ends the process"), 0);
        let mut pairs = suffixes.flat_map(|suffix| suffix.parts().map(move |part| (part, suffix)));
        let has_all = pairs.all(|(part, suffix)| {
            count += 1;
            by_part.get(part).is_some_and(|listed| listed.iter().any(|it| Arc::ptr_eq(it, suffix)))
        });
        has_all && count == by_part.values().map(Vec::len).sum::<usize>()
    }

    pub(crate) fn add(&self, suffix: &Arc<Verified>) {
        let mut by_part = self.0.write().expect("a panic ends the process");
        suffix.parts().for_each(|part| by_part.entry(part.to_owned()).or_default().push(suffix.clone()));
    }

    pub(crate) fn remove(&self, suffix: &Arc<Verified>) {
        let mut by_part = self.0.write().expect("a panic ends the process");
        for part in suffix.parts() {
            let suffixes = by_part.get_mut(part).expect("the suffix was added");
            suffixes.remove(suffixes.iter().position(|it| Arc::ptr_eq(it, suffix)).expect("the suffix was added"));
            if suffixes.is_empty() {
                by_part.remove(part);
            }
        }
    }
}

impl FromIterator<Arc<Verified>> for Deferred {
    fn from_iter<I: IntoIterator<Item = Arc<Verified>>>(suffixes: I) -> Self {
        let deferred = Deferred::default();
        suffixes.into_iter().for_each(|suffix| deferred.add(&suffix));
        deferred
    }
}
