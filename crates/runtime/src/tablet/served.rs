//! The parts that a plant has served since they last joined the work list. What a tablet holds of any other may be of any age,
//! also if another tablet has just handed it over.

use crate::{Replica, WorkList};
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_laws::RECALLS;

/// None for all of the list.
#[derive(Clone, Default)]
pub(crate) struct Served(pub(super) Option<Arc<BTreeSet<String>>>);

impl Served {
    pub(super) fn only(parts: impl IntoIterator<Item = String>) -> Served {
        Served(Some(Arc::new(parts.into_iter().collect())))
    }

    fn has(&self, part: &str) -> bool {
        self.0.as_ref().is_none_or(|parts| parts.contains(part))
    }

    pub(crate) fn is_stale(&self, list: &WorkList, part: &str) -> bool {
        part != RECALLS && !(list.follows(part) && self.has(part))
    }

    /// Once the list `old` has become `new`. It is true beside either, since a crash may leave either.
    pub(super) fn after(&self, old: &WorkList, new: &WorkList) -> Served {
        let parts = match (self.0.as_deref(), old, new) {
            (None, WorkList::All, _) => return Served(None),
            (None, WorkList::Parts(old), WorkList::Parts(new)) if new.is_subset(old) => return Served(None),
            (Some(parts), ..) | (None, WorkList::Parts(parts), _) => parts,
        };
        Served::only(parts.iter().filter(|part| old.follows(part) && new.follows(part)).cloned())
    }
}

impl Replica {
    /// For a folder that turns out to be a copy. Its original may have shown a hold since.
    pub(crate) fn forget_what_was_served(&self) -> crate::Result<()> {
        let Some(tablet) = &self.tablet else { return Ok(()) };
        let (joined, mut served) = (tablet.joined.lock(), tablet.served.lock());
        *served = Served::only([]);
        super::joined::write(&*self.disk, &joined, &served)
    }

    pub(crate) fn served(&self) -> Served {
        self.tablet.as_ref().map(|tablet| tablet.served.lock().clone()).unwrap_or_default()
    }

    /// The folder is a copy, and its original may have shown a hold since.
    pub(crate) fn forget_served(&self) {
        let Some(tablet) = &self.tablet else { return };
        let (same_list, mut served) = (tablet.joined.lock(), tablet.served.lock());
        let before = std::mem::replace(&mut *served, Served::only([]));
        drop((same_list, served));
        if before.0.is_none_or(|parts| !parts.is_empty()) {
            self.save_joined();
        }
    }

    /// A plant that lacks no history has brought these lanes up to date. It never waits for the disk, and is true if
    /// [`Replica::save_joined`] is due.
    pub(crate) fn on_served_by_plant(&self, lanes: &Arc<WorkList>) -> bool {
        let Some(tablet) = &self.tablet else { return false };
        let (_same_list, mut served) = (tablet.joined.lock(), tablet.served.lock());
        let (Some(before), list) = (served.0.clone(), self.work_list()) else { return false };
        let after = match &**lanes {
            WorkList::Parts(parts) if !Arc::ptr_eq(lanes, &self.followed()) => {
                Served::only(before.union(parts).filter(|part| list.follows(part)).cloned())
            }
            _ => Served(None),
        };
        let is_news = after.0 != served.0;
        *served = if is_news { after } else { Served(Some(before)) };
        is_news
    }
}
