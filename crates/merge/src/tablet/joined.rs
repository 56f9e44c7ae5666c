//! What has joined a tablet's work list since it last fetched that list from a whole-history node.

use crate::Tablet;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use twinlaw_exchange::WorkList;
use twinlaw_history::cbor::Codec;
use twinlaw_replica::Result;
use twinlaw_replica::read::Following;
use twinlaw_replica::read::{Growth, Joined, Served};
use twinlaw_store::{Disk, Snapshot, read_file, replace_file};

/// It is written before the list. Without it nothing has joined, and no part is known to be [served](Served).
const FILE: &str = "work-list-joined";

/// `held`, `settled` and `may_be_halved`. An earlier release's file has only this.
type StoredGrowth = ((Vec<String>, Vec<String>), bool);

/// Without a readable file, any part may have joined. If the log cannot be read either, each listed part may have a lane.
pub(super) fn read(disk: &dyn Disk, log: &Snapshot, list: &WorkList) -> (Joined, Served) {
    let Some(bytes) = read_file(disk, FILE).transpose() else { return (None, Served::only([])) };
    let bytes = bytes.unwrap_or_default();
    let listed = |_| if let WorkList::Parts(parts) = list { parts.iter().cloned().collect() } else { Vec::new() };
    let unknown = |_| ((log.all_parts().unwrap_or_else(listed), Vec::new()), false);
    let (growth, served) = <(Option<StoredGrowth>, Option<Vec<String>>)>::from_cbor(&bytes)
        .unwrap_or_else(|_| (Some(StoredGrowth::from_cbor(&bytes).unwrap_or_else(unknown)), Some(Vec::new())));
    let joined = growth.map(|((held, settled), may_be_halved)| {
        let [held, settled] = [held, settled].map(BTreeSet::from_iter);
        Arc::new(Growth { held, settled, may_be_halved, ..Growth::default() })
    });
    (joined, served.map(Served::only).unwrap_or_default())
}

pub(super) fn write(disk: &dyn Disk, joined: &Joined, served: &Served) -> Result<()> {
    let listed = |parts: &BTreeSet<String>| Vec::from_iter(parts.iter().cloned());
    let growth = joined.as_ref().map(|it| ((listed(&it.held), listed(&it.settled)), it.may_be_halved));
    match replace_file(disk, FILE, &(growth, served.0.as_deref().map(listed)).to_cbor()) {
        // This needs no room. A file that stays only makes the next start doubt those parts again.
        Err(_) if joined.is_none() => _ = disk.remove(FILE),
        written => written?,
    }
    Ok(())
}

/// What has joined once the list `old` has become `new`. `waits` says that some parts are withheld.
pub(super) fn after(joined: Joined, old: &WorkList, new: &WorkList, log: &Snapshot, waits: bool) -> Result<Joined> {
    let (mut held, mut settled) = (joined.as_ref().map(|it| it.held.clone()).unwrap_or_default(), BTreeSet::new());
    let was_settled = |part: &&String| joined.as_ref().is_none_or(|it| it.settled.contains(*part));
    match (old, new) {
        (WorkList::Parts(old), WorkList::Parts(new)) if new.is_subset(old) => return Ok(joined),
        (WorkList::Parts(old), WorkList::Parts(new)) => {
            settled.extend(old.intersection(new).filter(was_settled).cloned());
            for part in new.difference(old) {
                // A lane that cannot be looked up may have anything.
                held.extend((!log.holds_lane(part).is_no()).then(|| part.clone()));
            }
        }
        (WorkList::Parts(old), WorkList::All) => {
            settled.extend(old.iter().filter(was_settled).cloned());
            // Another tablet has served these, which it does only if they then agree with the rest of the list.
            for part in old.iter().filter(|part| !waits && !was_settled(part) && !held.contains(*part)) {
                for place in log.lane(part, Default::default())? {
                    if log.seal_at(place.position)?.is_none() {
                        settled.insert(part.clone());
                        break;
                    }
                }
            }
            held.extend(log.all_parts()?.into_iter().filter(|part| !old.contains(part)));
        }
        (WorkList::All, _) if waits => {
            settled.extend(joined.iter().flat_map(|it| &it.settled).filter(|part| new.follows(part)).cloned());
        }
        (WorkList::All, _) => {}
    }
    held.remove(twinlaw_laws::RECALLS);
    Ok(Some(Arc::new(Growth { held, settled, may_be_halved: waits, ..Growth::default() })))
}

impl Tablet {
    pub fn joined(&self) -> Joined {
        self.state().joined.lock().clone()
    }

    /// The parts on the work list that are stale, and of which it holds something. A sync with a plant ends that.
    pub fn unsynced_parts(&self) -> Result<Vec<String>> {
        self.look_for_runs_without_packs();
        let reader = self.reader();
        let Following { list, served: served @ Served(Some(_)), .. } = self.following() else { return Ok(Vec::new()) };
        let mut held = BTreeSet::from_iter(reader.unsealed_parts(0).map(str::to_owned));
        let log = reader.snapshot.clone();
        drop(reader);
        match &*list {
            WorkList::All => held.extend(log.all_parts()?),
            WorkList::Parts(parts) => held.extend(parts.iter().filter(|part| !log.holds_lane(part).is_no()).cloned()),
        }
        Ok(held.into_iter().filter(|part| list.follows(part) && served.is_stale(&list, part)).collect())
    }

    fn look_for_runs_without_packs(&self) {
        if *self.work_list() == WorkList::All && self.joined().is_some() {
            // After an error the growth just stays.
            let _ = self.loose_heads(&self.reader());
        }
    }

    /// A run does not say where else its tick or shift writes, so until its pack has come any part may lack the rest.
    pub(crate) fn end_growth_if_whole(&self) {
        let tablet = self.state();
        tablet.joined.lock().take_if(|it| it.was_level.load(Ordering::Relaxed) && self.is_known_to_have_all_packs());
    }

    /// The [followed](Tablet::followed) lanes without those that have joined. None if none has.
    pub fn list_before_growth(&self) -> Option<WorkList> {
        let (joined, list) = (self.joined()?, self.followed());
        let settled = joined.settled.iter().filter(|part| list.follows(part)).cloned();
        Some(WorkList::Parts(settled.chain([twinlaw_laws::RECALLS.to_owned()]).collect()))
    }

    /// A whole-history node has brought these [followed](Tablet::followed) lanes up to date. It never waits for the
    /// disk, and is true if [`Tablet::save_joined`] is due.
    pub fn on_list_fetched(&self, list: &Arc<WorkList>) -> bool {
        let tablet = self.state();
        let mut joined = tablet.joined.lock();
        let Some(growth) = joined.as_ref().filter(|_| Arc::ptr_eq(list, &self.followed())) else { return false };
        growth.was_level.store(**list == WorkList::All, Ordering::Relaxed);
        joined.take_if(|_| **list != WorkList::All || self.is_known_to_have_all_packs());
        true
    }

    /// The same for some of those lanes, which then no longer count as having joined.
    pub fn on_rest_fetched(&self, list: &Arc<WorkList>, rest: &WorkList) -> bool {
        let WorkList::Parts(rest) = rest else { return false };
        let mut joined = self.state().joined.lock();
        let Some(growth) = joined.as_mut().filter(|_| Arc::ptr_eq(list, &self.followed())) else { return false };
        let settled = BTreeSet::from_iter(rest.iter().filter(|part| *part != twinlaw_laws::RECALLS).cloned());
        let is_news = !settled.is_subset(&growth.settled);
        if is_news {
            let (held, may_be_halved) = (&growth.held - rest, growth.may_be_halved);
            *growth = Arc::new(Growth { held, settled, may_be_halved, ..Growth::default() });
        }
        is_news
    }

    pub fn save_joined(&self) {
        let tablet = self.state();
        self.look_for_runs_without_packs();
        let _turn = tablet.following.lock();
        // What stays on the disk only makes the next start doubt more parts.
        let Following { joined, served, .. } = self.following();
        let _ = write(&*self.disk, &joined, &served);
    }

    /// Gives a new backup this node's list, and what had joined it. The tablet may show a hold after this, so each part is stale in it.
    pub(crate) fn copy_work_list(&self, Following { list, joined, .. }: &Following) -> Result<()> {
        self.set_work_list(WorkList::clone(list))?;
        write(&*self.disk, joined, &Served::only([]))
    }
}
