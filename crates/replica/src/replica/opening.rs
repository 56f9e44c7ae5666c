//! The steps of a start that both roles take.

use super::{BUSY_CACHE_FACTOR, Options, Replica, cache, describe_loss, ledger, losses, notes, plans, room};
use crate::Result;
use crate::overlay::Overlay;
use crate::recall::Catalogue;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use twinlaw_exchange::WorkList;
use twinlaw_history::{Identity, Role};
use twinlaw_store::{Disk, Holding, Loss, Reserving, Store};

/// A node's disk, on which its role is about to open the store.
pub struct Opening {
    pub disk: Arc<Reserving>,
    pub identity: Identity,
    pub options: Options,
    role: Role,
}

pub fn holding(list: &WorkList) -> Holding {
    if *list == WorkList::All { Holding::Whole } else { Holding::WorkList }
}

impl Opening {
    pub fn begin(disk: Arc<dyn Disk>, role: Role, identity: Identity, options: Options) -> Result<Opening> {
        let disk = Reserving::new(disk, role == Role::Plant);
        losses::record_missing_logs(&(disk.clone() as Arc<dyn Disk>), role)?;
        losses::forget_unreadable_indexes(&*disk)?;
        Ok(Opening { disk, identity, options, role })
    }

    pub fn open_store(&self) -> twinlaw_store::Result<Store> {
        Store::open(self.disk.clone(), self.options.store.clone())
    }

    /// `seed` must be new at each start: it keeps a restored or cloned node's entries apart from those of its other lives.
    pub fn finish<O: Overlay>(
        self,
        (store, work_list): (Store, WorkList),
        seed: u64,
        open_overlay: impl FnOnce(&Opening, &Store, &WorkList) -> Result<O>,
    ) -> Result<Replica> {
        let reserved_bytes = self.disk.reserved_bytes();
        store.set_holding(holding(&work_list));
        let (overlay, snapshot) = (open_overlay(&self, &store, &work_list)?, store.snapshot());
        let Opening { disk: reserving, identity, options, role } = self;
        let (disk, is_tablet): (Arc<dyn Disk>, _) = (reserving.clone(), role == Role::Tablet);
        assert_eq!(overlay.offline().is_some(), is_tablet, "exactly the tablets have a journal");
        assert!(is_tablet || work_list == WorkList::All, "a plant follows everything");
        let (notes, losses) = (notes::read(store.manifest()), Loss::all(&*disk)?);
        losses.iter().for_each(|loss| tracing::error!("{}", describe_loss(loss)));
        let busy_bytes = if is_tablet { options.cache_bytes * BUSY_CACHE_FACTOR } else { 0 };
        Ok(Replica {
            overlay: Box::new(overlay),
            hold_reserve: room::HoldReserve::take(reserving, reserved_bytes, role, &options, &snapshot),
            nonce: seed.to_be_bytes(),
            ready: AtomicBool::new(is_tablet),
            reason_to_wait: Mutex::new("starting".to_owned()),
            doubt: Default::default(),
            unsaved_history: Mutex::default(),
            lanes: cache::LaneCache::new(options.cache_bytes).while_busy(busy_bytes),
            blocks: cache::LaneCache::new(options.cache_bytes),
            marked: Mutex::default(),
            catalogue: Mutex::new(Catalogue::new(disk.clone(), options.cache_bytes / 32)),
            listings: Default::default(),
            plans: Mutex::new(plans::PlanCache::new(options.cache_bytes / 8)),
            ledger: Mutex::new(ledger::Ledger::new(snapshot)),
            lane_heads: Mutex::default(),
            notes: Mutex::new(notes),
            feed_lives: super::FeedLives::read(&store, &losses),
            floor_lock: Default::default(),
            openness: Arc::default(),
            had_losses: !losses.is_empty(),
            work_list: Mutex::new(Arc::new(work_list)),
            identity,
            options,
            disk,
            store,
        })
    }
}
