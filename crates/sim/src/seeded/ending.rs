//! After the last fault has ended: convergence, adoption where a cause was destroyed, and then quiet.
//!
//! No node is restarted to help it along, and a tablet that is connected to a plant is never told to sync.

use super::Run;
use crate::check::{cost, demand};
use crate::{NodeId, Pending};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use twinlaw_exchange::Tuning;
use twinlaw_runtime::core::Core;
use twinlaw_runtime::{Adoption, Code, Contents, Result, Status, WorkList};
use twinlaw_store::Disk;

/// Several times the longest back-off.
const CONVERGE_MS_MAX: u64 = 150_000;
const POLL_MS: u64 = 250;
/// Longer than a dead link lasts unnoticed, so that dialling is over too.
const DRAIN_MS: u64 = 25_000;
const ADOPT_MS_MAX: u64 = 60_000;
/// A plant waits ten minutes at most for a cause, and a carrier may have to do so before it.
const GIVE_UP_MS_MAX: u64 = 1_380_000;
const REBUILD_MS: u64 = 3_000;
const REFERRALS_MAX: usize = 3;
/// A sync does not wait for a slow archive to say what became of an old seal, and a table has a few levels.
const COLD_SYNCS: usize = 3;
const UNLOADING_SYNCS_MAX: usize = 12;
const IDLE_MS: u64 = 4_000;
/// A plant witnesses its history once more, up to a minute after it last moved.
const WITNESS_MS: u64 = 62_000;

impl Run {
    pub(super) fn end(&mut self) {
        self.faults.over = true;
        self.finish_agenda();
        self.faults.marked.clear();
        self.settle_departures();
        self.finish_agenda();
        tracing::info!(ms = self.world.now_ms(), "the faults are over");
        self.converge();
        self.await_seats();
        self.strike_a_calm_fleet();
        self.await_seats();
        self.world.nodes().for_each(|node| self.check.on_disk_failing(node, false));
        self.check.on_archive_trouble(false);
        self.find_flipped_bits();
        self.try_stopped_releases();
        self.deliver_from_a_full_disk();
        self.hold_on_full_disks();
        for tablet in self.tablets.clone() {
            if self.check.is_stranded(tablet) {
                self.rescue(tablet);
            }
        }
        self.check.check_nothing_lost();
        self.check.check_calls_whole();
        self.count_all_rows();
        self.check.tally.add("seeds that end with orphans", self.check.has_orphans().into());
        self.give_up_orphans();
        self.check_archived();
        self.withdraw_in_a_calm_fleet();
        self.unload_carriers();
        self.check_budgets();
        self.read_photos();
        self.go_quiet();
        self.measure_syncs();
        self.retire_and_return();
        // A running node does not see a flip in a file that it has mapped, and that step may have restarted one.
        self.find_flipped_bits();
        self.check_promptness();
        self.fetch_long_lists();
        self.check.check_recalls(&self.world);
        self.check.check_lots(&self.world);
        self.check.check_stated(&self.world);
        self.check.check_stamps(&self.world);
        self.let_followers_catch_up();
        for node in self.nodes() {
            self.check.check_reads(&self.world, node);
            self.check.check_log(&self.world, node);
            let status = self.status(node);
            self.check.check_refusals(node, &status);
            self.check.tally.add("suffixes that end stranded", status.exchange.stranded.len());
        }
        if self.one_in(8) {
            self.damage_and_mend();
        } else if self.one_in(4) {
            self.cut_a_tablet_from_its_peers();
        } else if self.one_in(4) {
            self.suspend_a_tablet();
        }
    }

    /// Each plant gives each photo that was acknowledged and delivered.
    fn read_photos(&mut self) {
        let (plants, photos) = (self.plants.clone(), self.check.delivered_photos());
        for (plant, id) in plants.iter().flat_map(|plant| photos.iter().map(|id| (*plant, *id))) {
            let pending = self.world.begin(plant, move |core, reply| core.find_photo(id, reply));
            let found = self.wait(plant, pending).transpose();
            let found = found.unwrap_or_else(|| self.world.fetching(plant, |it| it.photo(id)));
            let found = found.map(|bytes| twinlaw_history::Domain::Photo.hash(&bytes));
            demand!("photos", found.as_ref().is_ok_and(|it| *it == id.0), "{plant} cannot give {id:?}: {found:?}");
            self.check.tally.add("photos: read at the end", 1);
        }
    }

    pub(super) fn finish_agenda(&mut self) {
        while let Some(((due_ms, _), _)) = self.agenda.last_key_value() {
            self.run_for(due_ms - self.world.now_ms());
        }
    }

    /// Amid other faults, these seldom get as far as they mean to.
    fn strike_a_calm_fleet(&mut self) {
        // Only a fleet of over five has a plant that is no keeper.
        if (self.plants.len() > 5 || self.one_in(3)) && self.roll_back_beside_a_keeper().is_some() {
            self.check.tally.add("fault: rollback in a calm fleet", 1);
        } else if self.one_in(16) {
            self.release_past_a_copied_failure();
        } else if self.one_in(16) {
            self.back_up_a_returned_shift();
        } else if self.one_in(8) {
            self.repeat_a_recalled_value();
        } else if self.one_in(8) {
            self.recall_since_with_a_slow_tablet();
        } else if self.rng.bool() {
            self.order_after_a_dry_run();
        }
        self.finish_agenda();
        self.converge();
    }

    /// A tablet acknowledges patches, and then something else takes all the room on its disk.
    fn deliver_from_a_full_disk(&mut self) -> Option<()> {
        let (tablet, plant) = (self.pick(&self.tablets.clone())?, self.pick(&self.plants.clone())?);
        self.one_in(4).then_some(())?;
        let patches = if self.rng.bool() { self.bulk("full") } else { vec![self.failure("full")] };
        self.record_new(tablet, patches, Vec::new());
        tracing::info!(ms = self.world.now_ms(), "the disk of {tablet} is full");
        if self.rng.bool() {
            self.world.disk(tablet).reserve(0).expect("giving room back takes none");
        }
        self.world.disk(tablet).set_capacity(Some(self.world.disk(tablet).used_bytes()));
        self.check.on_disk_failing(tablet, true);
        // It may have no room for what it fetches, so the sync itself may fail.
        self.sync(tablet, plant);
        self.finish_calls(POLL_MS);
        self.run_for(REBUILD_MS);
        self.check.check_last_call_delivered(tablet);
        self.world.heal_disk(tablet);
        self.converge();
        self.check.on_disk_failing(tablet, false);
        Some(())
    }

    /// A failure or a hold that no plant can admit must stop a release at each of them.
    fn try_stopped_releases(&mut self) {
        for part in self.check.parts_stopped_from_shelves() {
            let plant = self.plants[self.rng.usize(..self.plants.len())];
            self.order_release(plant, &part);
            self.check.tally.add("releases tried against a shelf", 1);
            if self.one_in(3) {
                let status = self.status(plant);
                self.clear_one_of(plant, &status);
                self.finish_agenda();
            }
        }
        self.converge();
    }

    /// Each suffix that a plant holds is read or stranded in the end, and no tablet's syncs go on failing.
    fn give_up_orphans(&mut self) {
        let deadline_ms = self.world.now_ms() + GIVE_UP_MS_MAX;
        while let Some(reason) = self.still_deferred() {
            if self.world.now_ms() >= deadline_ms {
                demand!("convergence", self.drop_parts_that_hold_back(), "{reason}");
            }
            self.revoke_awaited_plants();
            self.run_for(ADOPT_MS_MAX);
        }
        self.converge();
    }

    fn still_deferred(&mut self) -> Option<String> {
        let plant = self.plants[0];
        let failed = self.offline_tablets().into_iter().filter_map(|tablet| {
            let pending = self.world.begin_sync(tablet, plant);
            self.wait(tablet, pending).err().map(|error| format!("{tablet} cannot sync with {plant}: {error}"))
        });
        let failed = failed.last();
        // The status lists a loose lane only once it is stuck.
        if self.plants.iter().any(|it| !self.world.replica(*it).store().shelf().list().is_empty()) {
            let timers = self.plants.iter().map(|it| self.world.config(*it).tuning);
            let stuck_ms = timers.map(|it| it.stuck_ms + 2 * it.stuck_look_ms).max();
            self.run_for(stuck_ms.unwrap_or(0));
        }
        let deferred = self.plants.clone().into_iter().find_map(|plant| {
            let deferred = self.status(plant).exchange.deferred;
            deferred.first().map(|suffix| format!("{plant} still defers {suffix:?}"))
        });
        deferred.or(failed)
    }

    pub(super) fn status(&mut self, node: NodeId) -> Status {
        let pending = self.world.begin(node, Core::status);
        self.wait(node, pending).expect("a healthy node gives its status")
    }

    /// The read that finds a damaged index fails, and the index is then rebuilt. None may fail after that.
    fn find_flipped_bits(&mut self) {
        for node in self.faults.flipped.clone() {
            drop(self.world.fetching(node, |it| it.verify(&mut |_| {})));
            self.check.parts_at(node).iter().for_each(|part| _ = self.check.read_latest(&self.world, node, part));
            self.run_for(REBUILD_MS);
        }
    }

    pub(super) fn wait<T: 'static>(&mut self, node: NodeId, pending: Pending<T>) -> Result<T> {
        let answer = Rc::new(RefCell::new(None));
        let slot = answer.clone();
        self.when(node, pending, move |_, answer| *slot.borrow_mut() = Some(answer));
        self.finish_calls(1);
        answer.take().expect("all calls have finished")
    }

    pub(super) fn finish_calls(&mut self, poll_ms: u64) {
        let deadline_ms = self.world.now_ms() + CONVERGE_MS_MAX;
        while let Some((node, _)) = self.calls.first() {
            demand!("P8", self.world.now_ms() < deadline_ms, "{node} never answers a call");
            let node = *node;
            self.run_for(poll_ms);
            // It takes no more steps, and a call fails only once the last job that had it is dropped.
            if self.has_left(node) {
                self.look_at(node);
            }
        }
    }

    fn offline_tablets(&mut self) -> Vec<NodeId> {
        let plants: Vec<_> = self.plants.iter().map(|plant| self.world.address(*plant)).collect();
        let mut tablets = self.tablets.clone();
        tablets.retain(|tablet| !self.world.config(*tablet).peers.iter().any(|peer| plants.contains(peer)));
        tablets
    }

    pub(super) fn converge(&mut self) {
        let (mut started_ms, mut sync_ms) = (self.world.now_ms(), 0);
        self.finish_calls(POLL_MS);
        while let Some(reason) = self.check.unconverged(&self.world).or_else(|| Some(self.doubt_of_a_new_id()?.1)) {
            let waited_ms = self.world.now_ms() - started_ms;
            if waited_ms > CONVERGE_MS_MAX && self.drop_parts_that_hold_back() {
                (started_ms, sync_ms) = (self.world.now_ms(), 0);
                continue;
            }
            demand!("convergence", waited_ms <= CONVERGE_MS_MAX, "{reason}. Tablets say {:?}", self.tablets_problems());
            if waited_ms >= sync_ms {
                self.name_unused_places();
                self.accept_a_new_id();
                self.found_again_if_all_is_lost();
                self.repeat_departures();
                sync_ms = waited_ms + waited_ms / 4;
                for tablet in self.offline_tablets() {
                    let plant = self.plants[self.rng.usize(..self.plants.len())];
                    self.sync(tablet, plant);
                }
            }
            self.run_for(POLL_MS);
            self.finish_calls(POLL_MS);
        }
    }

    /// An operator does what the refusal of a grown list says. False if no tablet waits for that.
    fn drop_parts_that_hold_back(&mut self) -> bool {
        let mut has_dropped = false;
        for tablet in self.tablets.clone() {
            let WorkList::Parts(list) = &*self.world.replica(tablet).work_list() else { continue };
            let parts = self.check.parts_that_hold_back(&self.world, tablet);
            if !parts.is_empty() {
                self.check.tally.add("excused: grown lists from which an operator must drop a part", 1);
                self.world.set_work_list(tablet, WorkList::Parts(list - &parts)).expect("a tablet takes a work list");
                has_dropped = true;
            }
        }
        has_dropped
    }

    /// What goes wrong in a sync with the first plant, for the report of a failure.
    fn tablets_problems(&mut self) -> BTreeSet<String> {
        let syncs = self.tablets.iter().map(|tablet| self.world.sync(*tablet, self.plants[0]));
        syncs.filter_map(|synced| Some(synced.err()?.to_string())).collect()
    }

    fn start_alone(&mut self, plant: NodeId) {
        self.world.kill(plant);
        self.check.observe(&self.world, plant);
        self.world.config(plant).start_alone = true;
        self.start(plant);
        self.world.config(plant).start_alone = false;
    }

    /// Only an operator can say that no plant has kept its disk.
    fn found_again_if_all_is_lost(&mut self) {
        let is_lost = |plant: &NodeId| {
            let reason = self.world.is_running(*plant).then(|| self.world.replica(*plant).waiting_for()).flatten();
            // With an era in the archive, a plant that is alone waits for that instead, and asks for the same remedy.
            reason
                .is_some_and(|it| it.contains("has lost its store") || it.contains("hear a plant that knows the fleet"))
        };
        let id = |plant: &NodeId| self.world.identity(*plant).id();
        let is_beyond_help =
            |lost: &NodeId| is_lost(lost) && self.plants.iter().all(|it| is_lost(it) || id(it) == id(lost));
        // A tablet may just have brought one of its ticks to another plant. `--start-alone` is an order not to wait for it.
        let has_its_ticks = |lost: &NodeId| {
            let log = |plant: &NodeId| self.world.replica(*plant).store().snapshot();
            let mut tips = self.plants.iter().filter(|it| is_lost(it)).flat_map(|it| log(it).tips(id(lost)));
            tips.all(|tip| log(lost).holds_seal(id(lost), tip).known().unwrap_or(true))
        };
        if let Some(plant) = self.plants.iter().copied().find(is_beyond_help).filter(has_its_ticks) {
            self.check.on_founded_again();
            self.start_alone(plant);
        }
    }

    /// A tablet's patches rest on a pack that is gone for good. A plant adopts them by itself, or sooner for an operator.
    fn rescue(&mut self, tablet: NodeId) {
        let plant = self.plants[self.rng.usize(..self.plants.len())];
        self.sync(tablet, plant);
        self.finish_calls(POLL_MS);
        if !(self.one_in(3) && self.adopt(plant, tablet)) {
            let deadline_ms = self.world.now_ms() + ADOPT_MS_MAX;
            while self.check.is_stranded(tablet) && self.world.now_ms() < deadline_ms {
                // The writer of a missing pack is asked for it only when it syncs.
                self.offline_tablets().into_iter().for_each(|tablet| self.sync(tablet, plant));
                self.run_for(REBUILD_MS);
                self.revoke_awaited_plants();
            }
        }
        self.give_up_stranded(plant, tablet);
        self.converge();
        demand!("P1", !self.check.is_stranded(tablet), "{tablet} synced with {plant}, which still lacks its patches");
        self.check.tally.add("adoptions", 1);
    }

    /// The tablet's cause is in another tablet's shift that can never be read whole. Only an operator may step over that.
    /// A stranded tick is no excuse: plants adopt what can be read of that by themselves.
    fn give_up_stranded(&mut self, plant: NodeId, tablet: NodeId) {
        let stranded = if self.check.is_stranded(tablet) { self.status(plant).exchange.stranded } else { Vec::new() };
        let writers = self.check.unreadable_shifts_under(plant, tablet);
        let names = writers.into_iter().map(|node| self.world.identity(node).enrolment().name().to_owned());
        for name in BTreeSet::from_iter(names.filter(|name| stranded.iter().any(|it| it.writer == *name))) {
            self.check.on_operator_adopts(plant);
            self.check.tally.add("excused: tablets that an operator must give up, since they are stranded", 1);
            let adoption = Adoption { lanes: None, name: Some(name) };
            let pending = self.world.begin(plant, |core, reply| core.adopt(adoption, reply));
            self.wait(plant, pending)
                .err()
                .inspect(|error| self.check.check_error(plant, error, &[Code::Deferred, Code::BadInput]));
            self.run_for(ADOPT_MS_MAX / 4);
        }
    }

    /// False if the plant refuses, since a suffix from another life of the tablet has causes that this one lacks.
    fn adopt(&mut self, plant: NodeId, tablet: NodeId) -> bool {
        let mut causes = Vec::new();
        tracing::info!(ms = self.world.now_ms(), "{plant} adopts from {tablet}");
        let written =
            twinlaw_runtime::write_suffix(self.world.replica(tablet), &Contents::Causes { after: None }, &mut causes);
        written.expect("a healthy tablet writes its causes");
        self.check.on_operator_adopts(plant);
        let name = self.world.identity(tablet).enrolment().name().to_owned();
        for name in [Some(name), None] {
            let may_refuse = name.is_some() && self.check.has_other_lives(tablet);
            let adoption = Adoption { lanes: self.world.spool(plant, &causes).ok(), name };
            let pending = self.world.begin(plant, |core, reply| core.adopt(adoption, reply));
            let adopted = self.wait(plant, pending);
            tracing::info!("{adopted:?}");
            match adopted {
                Ok(_) => break,
                Err(error) if error.kind() == Code::Deferred && may_refuse => return false,
                // The plant holds no deferred suffix of the tablet.
                Err(error) => self.check.check_error(plant, &error, &[Code::BadInput]),
            }
        }
        true
    }

    /// The rate of the quickest heartbeat that was drawn, as a share of its default's, and at least that.
    fn heartbeat_percent(&mut self) -> u64 {
        let (usual, nodes) = (Tuning::default(), self.world.nodes());
        let percent =
            |it: Tuning| (100 * usual.probe_ms / it.probe_ms).max(100 * usual.touch_round_ms / it.touch_round_ms);
        nodes.map(|node| percent(self.world.config(node).tuning)).fold(100, u64::max)
    }

    /// Traffic falls to heartbeats, and then stays there.
    pub(super) fn go_quiet(&mut self) {
        let deadline_ms = self.world.now_ms() + DRAIN_MS + WITNESS_MS;
        let is_idle_for = |run: &mut Run, duration_ms: u64| {
            let (bytes, packs) = (run.world.bytes_sent(), run.check.packs());
            run.run_for(duration_ms);
            let bytes_max = cost::idle_bytes_max(run.plants.len(), run.tablets.len(), duration_ms);
            let bytes_max = bytes_max * run.heartbeat_percent() / 100;
            run.check.packs() == packs && run.world.bytes_sent() - bytes <= bytes_max
        };
        while !is_idle_for(self, IDLE_MS) {
            demand!("P7", self.world.now_ms() < deadline_ms, "traffic never dies down");
        }
        if self.one_in(100) {
            self.run_for(DRAIN_MS + WITNESS_MS);
            demand!("P7", is_idle_for(self, WITNESS_MS), "traffic starts again by itself");
        }
        self.converge();
    }

    /// A carrier lets go of what all plants have, or its syncs would cost more for good.
    fn unload_carriers(&mut self) {
        for tablet in self.offline_tablets() {
            let mut syncs = 0;
            while self.check.carries_in_vain(tablet, &self.plants) {
                demand!("P7", syncs < UNLOADING_SYNCS_MAX, "{tablet} goes on carrying what every plant has");
                // One whose clone counts in its place is not in touch, and so assures a carrier of nothing.
                let mut plants = self.plants.clone().into_iter();
                let in_touch = plants.find(|plant| {
                    let status = self.status(*plant);
                    status.out_of_touch_with.is_empty() && status.counting_problem.is_none()
                });
                let pending = self.world.begin_sync(tablet, in_touch.unwrap_or(self.plants[0]));
                let _ = self.wait(tablet, pending);
                self.run_for(DRAIN_MS);
                syncs += 1;
            }
        }
    }

    /// An offline tablet syncs with nothing missing, and then with one order missing.
    fn measure_syncs(&mut self) {
        let (offline, plant) = (self.offline_tablets(), self.plants[self.rng.usize(..self.plants.len())]);
        let mut alone = offline.into_iter().filter(|tablet| self.world.config(*tablet).peers.is_empty());
        // A tablet that is over its budget has questions of its own to ask.
        let Some(tablet) = alone.next().filter(|_| !self.shape.has_budgets) else { return };
        // Another tablet could hand it a pack between two of these syncs.
        self.tablets.iter().for_each(|other| self.world.cut(tablet, *other));
        self.measure_syncs_of(tablet, plant);
        self.world.heal();
        self.converge();
    }

    fn measure_syncs_of(&mut self, tablet: NodeId, plant: NodeId) {
        let sync = |run: &mut Run| {
            let pending = run.world.begin_sync(tablet, plant);
            run.wait(tablet, pending).expect("P8: a sync fails in a healthy fleet")
        };
        if *self.world.replica(tablet).work_list() != WorkList::All {
            self.world.follow(tablet, &["P0", "last"]).expect("a healthy tablet takes a work list");
        }
        let packs = self.check.packs();
        // A sync that is referred leaves this plant's first contact still to come.
        let name = self.world.identity(plant).enrolment().name().to_owned();
        if !(0..REFERRALS_MAX).any(|_| sync(self).peer == name) {
            return;
        }
        if self.world.replica(plant).store().snapshot().floor().is_some() && self.can_fetches_be_slow(plant) {
            self.check.tally.add("excused: syncs that came before the measured one, for a slow archive", COLD_SYNCS);
            (0..COLD_SYNCS).for_each(|_| _ = sync(self));
        }
        // It goes on offering a pack that it has let go of until the job that removes it has ended.
        self.run_for(2 * self.world.timing.stall_ms + 2 * self.world.timing.job_ms);
        // What no second plant is known to have is offered at every sync.
        let carried = self.world.replica(tablet).store().shelf().list().len();
        let (level, snapshot) = (sync(self), self.world.replica(tablet).store().snapshot());
        let own = snapshot.tips(self.world.identity(tablet).id()).len();
        let tips = snapshot.all_tips().map(|(_, tips)| tips.len()).sum::<usize>();
        let lacked_photos = self.check.lacked_photos(plant);
        if self.check.packs() == packs {
            let is_whole = *self.world.replica(tablet).work_list() == WorkList::All;
            let branches = self.world.replica(plant).store().snapshot().tips(self.world.identity(tablet).id()).len();
            let tips = (tips - own.min(1) + carried, branches.saturating_sub(own.max(1)));
            cost::check_no_entry_missing(tablet, &level, tips, (lacked_photos, is_whole));
        }
        if lacked_photos > 0 {
            return self.check.tally.add("syncs that were asked for photos that are gone", 1);
        }
        let hold = r#"{"key":"last","by":"quality","steps":[{"kind":"hold","part":"last","ref":"H","text":"wait"}]}"#;
        let pending = self.world.begin_order(plant, hold);
        self.wait(plant, pending).expect("P8: an order fails in a healthy fleet");
        let synced = sync(self);
        if self.check.packs().0 == packs.0 + 1 {
            cost::check_one_order_missing(tablet, &synced);
            self.check.tally.add("syncs whose cost was checked", 1);
        }
    }
}
