//! The parts that a plant has served since they last joined the work list. What a tablet holds of any other may be of any age,
//! also if another tablet has just handed it over.

use crate::Tablet;
use std::sync::Arc;
use twinlaw_exchange::WorkList;
use twinlaw_replica::read::Served;

impl Tablet {
    /// For a folder that turns out to be a copy. Its original may have shown a hold since.
    pub fn forget_what_was_served(&self) -> twinlaw_replica::Result<()> {
        let tablet = self.state();
        let (joined, mut served) = (tablet.joined.lock(), tablet.served.lock());
        *served = Served::only([]);
        super::joined::write(&*self.disk, &joined, &served)
    }

    pub fn served(&self) -> Served {
        self.state().served.lock().clone()
    }

    /// The folder is a copy, and its original may have shown a hold since.
    pub fn forget_served(&self) {
        let tablet = self.state();
        let (same_list, mut served) = (tablet.joined.lock(), tablet.served.lock());
        let before = std::mem::replace(&mut *served, Served::only([]));
        drop((same_list, served));
        if before.0.is_none_or(|parts| !parts.is_empty()) {
            self.save_joined();
        }
    }

    /// A plant that lacks no history has brought these lanes up to date. It never waits for the disk, and is true if
    /// [`Tablet::save_joined`] is due.
    pub fn on_served_by_plant(&self, lanes: &Arc<WorkList>) -> bool {
        let tablet = self.state();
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
