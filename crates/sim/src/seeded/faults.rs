//! The faults, each with its end.

use super::Run;
use super::shape::Action;
use crate::NodeId;
use crate::check::{Age, Kept};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::Role;
use twinlaw_store::{Disk, MemoryDisk};

pub(super) const ACTIONS: &[Action] = &[
    ("fault: partition", Run::partition),
    ("fault: site cut off", Run::cut_site),
    ("fault: site without power", Run::cut_site_power),
    ("fault: one-way cut", Run::cut_one_way),
    ("fault: dropped connections", Run::drop_connections),
    ("fault: pause", Run::pause),
    ("fault: overload", Run::overload),
    ("fault: release behind a split", Run::release_behind_a_split),
    ("fault: clock jump", Run::jump_clock),
    ("fault: recall with wrong clocks", Run::recall_with_wrong_clocks),
    ("fault: old file after a slow end", Run::load_old_file_after_slow_end),
    ("fault: kill", Run::kill),
    ("fault: power loss", Run::lose_power),
    ("fault: power loss in a job", Run::lose_power_in_a_job),
    ("fault: failing writes", Run::fail_writes),
    ("fault: failed fsync", Run::fail_sync),
    ("fault: between two syncs", Run::strike_between_syncs),
    ("fault: full disk", Run::fill_disk),
    ("fault: flipped bit", Run::flip_bit),
    ("fault: lost sector", Run::lose_sector),
    ("fault: failing reads", Run::fail_reads),
    ("fault: clone", Run::clone_node),
];

/// The faults that can destroy the last copy of something.
pub(super) const LOSSES: &[Action] = &[
    ("fault: restore", Run::restore),
    ("fault: rollback beside a keeper", Run::roll_back_beside_a_keeper),
    ("fault: wipe", Run::wipe),
    ("fault: site destroyed", Run::destroy_site),
    ("fault: lost cause", Run::lose_cause),
    ("fault: lost lane", Run::lose_lane),
    ("fault: stranded tick", Run::strand_a_tick),
    ("fault: a node leaves", Run::leave),
];

const CLONES_MAX: usize = 2;
const SECTOR_BYTES: [usize; 2] = [512, 4_096];

/// A disk to put in place of a node's own.
#[derive(Clone)]
struct Replacement {
    disk: MemoryDisk,
    kept: Kept,
    /// It is an image of the whole disk, so nothing on it shows that it is old.
    is_image: bool,
    age: Age,
}

impl Replacement {
    fn empty() -> Self {
        Replacement { disk: MemoryDisk::new(0), kept: Kept::default(), is_image: false, age: Age::default() }
    }
}

#[derive(Default)]
pub(super) struct Faults {
    /// No more are started.
    pub over: bool,
    /// The nodes whose disks are failing or full.
    pub failing: BTreeSet<NodeId>,
    /// Those whose disks ever were. Their logs may have ends without parity, where a lost sector is a loss.
    pub ever_failing: BTreeSet<NodeId>,
    /// The nodes that have lost a bit or a sector. More damage near the first could be past repair, which is a loss.
    pub flipped: BTreeSet<NodeId>,
    /// Plants at whose next answer these nodes are wiped.
    pub marked: BTreeMap<NodeId, Vec<NodeId>>,
    /// Plants that are struck after so many more steps with a batch that is not yet durable.
    pub awaited: BTreeMap<NodeId, u8>,
    backups: BTreeMap<NodeId, Replacement>,
    clones: usize,
    pub troubles: super::eras::Troubles,
    pub departures: Vec<super::leaving::Departure>,
    /// All plants had met, or counted each other, before any left, lost a disk or was cloned.
    pub was_whole: bool,
}

impl Run {
    pub(super) fn draw_outage_ms(&mut self) -> u64 {
        let longest_ms = if self.rng.bool() { self.shape.outage_ms } else { self.shape.outage_ms / 10 };
        self.rng.u64(..=longest_ms)
    }

    pub(super) fn end_later(&mut self, end: impl FnOnce(&mut Run) + 'static) {
        let outage_ms = self.draw_outage_ms();
        self.later(outage_ms, end);
    }

    pub(super) fn victim(&mut self) -> NodeId {
        let node = if self.rng.bool() { self.plants[self.rng.usize(..self.plants.len())] } else { self.any_node() };
        tracing::info!("strikes {node}");
        node
    }

    pub(super) fn note_splits(&mut self) {
        let counted = Vec::from_iter(self.plants.iter().copied().chain(self.missed_plants()));
        self.check.reach.look(&self.world, &counted, &self.faults.failing);
    }

    pub(super) fn plan_start(&mut self, node: NodeId) {
        if self.faults.over {
            self.later(500, move |run| run.start(node))
        } else {
            self.end_later(move |run| run.start(node))
        }
    }

    pub(super) fn start(&mut self, node: NodeId) {
        if self.has_left(node) {
            return;
        }
        let (is_tablet, is_again) = (self.world.identity(node).role() == Role::Tablet, self.world.life(node) > 0);
        if is_again && is_tablet && self.one_in(4) {
            self.draw_peers(node);
        }
        if is_again && !self.faults.over && self.one_in(8) {
            self.doom(node);
        }
        self.starting.remove(&node);
        let started = self.world.start(node);
        tracing::info!(ms = self.world.now_ms(), "{node} starts: {started:?}");
        match started {
            Ok(()) => self.check.observe(&self.world, node),
            Err(error) => {
                crate::check::demand!("P8", self.faults.failing.contains(&node), "{node} cannot start: {error}");
                self.check.tally.add("starts that failed", 1);
            }
        }
    }

    pub(super) fn cut_off(&mut self, node: NodeId, others: &[NodeId], outage_ms: u64) {
        for other in others.iter().filter(|other| **other != node) {
            self.world.cut_one_way(*other, node);
            self.cut(node, *other, outage_ms);
        }
    }

    pub(super) fn cut(&mut self, from: NodeId, to: NodeId, outage_ms: u64) {
        self.world.cut_one_way(from, to);
        self.later(outage_ms, move |run| {
            tracing::info!(ms = run.world.now_ms(), "{from} and {to} are healed");
            run.world.heal_between(from, to);
        });
    }

    fn partition(&mut self) -> Option<()> {
        let (first, outage_ms, wide) = (self.victim(), self.draw_outage_ms(), self.rng.bool());
        let (side, others): (Vec<_>, Vec<_>) =
            self.world.nodes().partition(|node| *node == first || (wide && self.rng.bool()));
        tracing::info!("{side:?} are cut off for {outage_ms} ms");
        side.into_iter().for_each(|node| self.cut_off(node, &others, outage_ms));
        Some(())
    }

    fn cut_one_way(&mut self) -> Option<()> {
        let (from, to, outage_ms) = (self.victim(), self.victim(), self.draw_outage_ms());
        (from != to).then(|| self.cut(from, to, outage_ms))
    }

    fn drop_connections(&mut self) -> Option<()> {
        let node = self.victim();
        for other in self.world.nodes().filter(|_| self.rng.bool()).collect::<Vec<_>>() {
            self.world.drop_connections(node, other);
            self.check.reach.part(node, other);
        }
        Some(())
    }

    fn pause(&mut self) -> Option<()> {
        let (node, outage_ms) = (self.victim(), self.draw_outage_ms());
        self.world.pause(node, outage_ms);
        // So that the ending waits for it.
        self.later(outage_ms, |_| {});
        Some(())
    }

    fn overload(&mut self) -> Option<()> {
        let (node, by_ms) = (self.victim(), self.rng.u64(200..2_000));
        self.world.slow_down(node, by_ms);
        self.check.reach.overloaded_until_ms = u64::MAX;
        self.end_later(move |run| {
            run.world.slow_down(node, 0);
            if run.world.nodes().all(|node| !run.world.is_slowed(node)) {
                run.check.reach.overloaded_until_ms = run.world.now_ms() + 2 * by_ms;
            }
        });
        Some(())
    }

    fn jump_clock(&mut self) -> Option<()> {
        let node = self.victim();
        self.jump_clock_of(node);
        Some(())
    }

    pub(super) fn jump_clock_of(&mut self, node: NodeId) {
        let size_ms = 10_i64.pow(self.rng.u32(2..14));
        self.world.jump_clock(node, self.rng.i64(-size_ms..=size_ms));
    }

    fn kill(&mut self) -> Option<()> {
        let node = self.victim();
        self.world.is_running(node).then(|| self.world.kill(node))
    }

    fn lose_power(&mut self) -> Option<()> {
        let node = self.victim();
        self.world.crash(node);
        Some(())
    }

    fn lose_power_in_a_job(&mut self) -> Option<()> {
        let node = self.victim();
        self.doom(node)
    }

    fn doom(&mut self, node: NodeId) -> Option<()> {
        self.fail_disk(node)?;
        self.world.crash_after(node, self.rng.u64(..12));
        Some(())
    }

    /// One fault of a disk at a time.
    pub(super) fn fail_disk(&mut self, node: NodeId) -> Option<MemoryDisk> {
        self.faults.failing.insert(node).then_some(())?;
        self.faults.ever_failing.insert(node);
        self.check.on_disk_failing(node, true);
        self.end_later(move |run| {
            tracing::info!(ms = run.world.now_ms(), "the disk of {node} is healed");
            run.faults.failing.remove(&node);
            run.world.heal_disk(node);
        });
        Some(self.world.disk(node).clone())
    }

    fn fail_writes(&mut self) -> Option<()> {
        let node = self.victim();
        self.fail_disk(node).map(|disk| disk.fail_after(self.rng.u64(..8)))
    }

    fn fail_sync(&mut self) -> Option<()> {
        let node = self.victim();
        self.fail_disk(node).map(|disk| disk.fail_sync_after(self.rng.u64(..3)))
    }

    fn fill_disk(&mut self) -> Option<()> {
        let (node, room_bytes) = (self.victim(), 10_u64.pow(self.rng.u32(..5)));
        let (disk, room_bytes) = (self.fail_disk(node)?, self.rng.u64(..room_bytes));
        if self.tablets.contains(&node) && self.rng.bool() {
            self.take_reserve(node);
        }
        disk.set_capacity(Some(disk.used_bytes() + room_bytes));
        Some(())
    }

    /// A tablet's disk is about to fill, and another program gets the room of its reserve. The tablet must then seal in
    /// memory what it has just recorded, and it may go on recording, or stop, before it has room.
    fn take_reserve(&mut self, tablet: NodeId) {
        tracing::info!("{tablet} loses its reserve");
        self.record_at(tablet);
        self.world.disk(tablet).reserve(0).expect("giving room back takes none");
        let mut after_ms = 0;
        for step in 0..self.rng.u8(2..6) {
            let (peer, deed) = (self.any_node(), if step == 0 { 0 } else { self.rng.u8(..4) });
            self.later(after_ms, move |run| match deed {
                0 if peer != tablet => run.sync_if_awake(tablet, peer),
                0 | 1 => run.record_at(tablet),
                _ if run.faults.over => {}
                _ => run.world.crash(tablet),
            });
            after_ms += self.rng.u64(..600);
        }
    }

    /// The file is drawn first, so that small ones get their share.
    fn draw_file_to_damage(&mut self, node: NodeId) -> Option<String> {
        let file = self.pick(&self.world.disk(node).list().ok()?).filter(|_| self.faults.flipped.insert(node))?;
        self.check.on_damaged(node, &file);
        Some(file)
    }

    fn flip_bit(&mut self) -> Option<()> {
        let node = self.victim();
        let file = self.draw_file_to_damage(node)?;
        self.world.disk(node).flip_random_bit(&file).map(|(file, bit)| tracing::info!("flips bit {bit} of {file}"))
    }

    fn lose_sector(&mut self) -> Option<()> {
        let node = Some(self.victim()).filter(|node| !self.faults.ever_failing.contains(node))?;
        let file = self.draw_file_to_damage(node)?;
        self.lose_sector_of(node, &file, 0)
    }

    /// Some bytes inside a file cannot be read for less time than a reader tries. So nothing may be lost, or even fail.
    fn fail_reads(&mut self) -> Option<()> {
        let node = Some(self.victim()).filter(|node| !self.faults.flipped.contains(node))?;
        let disk = self.world.disk(node).clone();
        let file = self.pick(&disk.list().ok()?)?;
        let size_bytes = disk.open(&file).ok()?.size_bytes().ok()? as usize;
        let start = self.rng.choice((twinlaw_store::records_offset(&file) as usize + 1)..size_bytes)?;
        let (bytes, outage_ms) = (start..start + self.pick(&SECTOR_BYTES)?, self.rng.u64(1..4_000));
        tracing::info!("cannot read {bytes:?} of {file} for {outage_ms} ms");
        disk.fail_reads(&file, bytes, std::time::Duration::from_millis(outage_ms));
        // Nothing in it has been acknowledged, so a node does not wait for it.
        if file.starts_with("temporary") {
            self.check.on_unreadable(node);
        }
        Some(())
    }

    /// It is not one of the first `spared` that hold records, and reads as zeros or with an error.
    pub(super) fn lose_sector_of(&mut self, node: NodeId, file: &str, spared: usize) -> Option<()> {
        let disk = self.world.disk(node).clone();
        let (size_bytes, sector_bytes) = (disk.open(file).ok()?.size_bytes().ok()? as usize, self.pick(&SECTOR_BYTES)?);
        // A head would otherwise take most of the damage from a short file's records.
        let head_bytes = twinlaw_store::records_offset(file) as usize;
        let is_in_head = head_bytes > 0 && spared == 0 && self.one_in(4);
        let spared = if is_in_head { 0 } else { spared + head_bytes / sector_bytes };
        let size_bytes = if is_in_head { head_bytes } else { size_bytes };
        let start = self.rng.choice(spared..size_bytes.div_ceil(sector_bytes))? * sector_bytes;
        let is_unreadable = self.rng.bool();
        tracing::info!(
            "loses {sector_bytes} bytes from {start} of {file}, which has {size_bytes}. EIO: {is_unreadable}"
        );
        disk.lose(file, start..start + sector_bytes, is_unreadable);
        is_unreadable.then(|| self.check.on_unreadable(node));
        Some(())
    }

    fn clone_node(&mut self) -> Option<()> {
        let is_any = self.shape.theme == Some(super::Theme::Clones) || self.one_in(4);
        let original = if is_any { self.victim() } else { self.pick(&self.tablets.clone())? };
        (self.faults.clones < CLONES_MAX).then(|| self.faults.clones += 1)?;
        let clone = self.world.clone_node(original);
        tracing::info!("{clone} is a clone of {original}");
        self.check.add(&self.world, clone);
        self.check.on_restored(clone, self.check.kept(original));
        self.on_tablet_cloned(original);
        if self.faults.ever_failing.contains(&original) {
            self.faults.ever_failing.insert(clone);
        }
        if self.faults.flipped.contains(&original) {
            self.faults.flipped.insert(clone);
            self.check.on_damaged(clone, "");
            self.check.on_unreadable(clone);
        }
        if self.plants.contains(&original) {
            let address = self.world.address(original);
            self.world.config(clone).peers.push(address);
            self.plants.push(clone);
        } else {
            self.tablets.push(clone);
        }
        Some(())
    }

    fn replace_disk(&mut self, node: NodeId, Replacement { disk, kept, is_image, age }: Replacement) {
        if self.has_left(node) {
            return;
        }
        tracing::info!(ms = self.world.now_ms(), "{node} loses its disk");
        self.world.crash(node);
        // Answers that it has given are checked against the disk that gave them.
        self.look_at(node);
        self.world.restore(node, &disk);
        self.check.on_rolled_back(node, is_image, age, self.world.now_ms());
        self.check.on_restored(node, kept);
        self.work.calls.iter_mut().filter(|batch| batch.tablet == node).for_each(|batch| batch.is_forgotten = true);
        self.forget_log(node);
    }

    /// It is running, and nothing is wrong with its disk.
    pub(super) fn is_sound(&self, node: NodeId) -> bool {
        self.world.is_running(node) && !self.faults.failing.contains(&node) && !self.faults.flipped.contains(&node)
    }

    fn copy_disk(&mut self, node: NodeId, is_image: bool) -> Replacement {
        let disk = if is_image { self.world.backup(node) } else { self.world.run_backup(node) };
        let age = match (self.check.reach.has_met_any(node), self.world.config(node).peers.is_empty()) {
            (false, true) => Age::Alone,
            (false, false) if is_image => Age::Founding,
            _ => Age::Later,
        };
        Replacement { disk, kept: self.check.kept(node), is_image, age }
    }

    /// Takes an image of the node's disk, and returns what puts it back.
    pub(super) fn take_image(&mut self, node: NodeId) -> impl FnOnce(&mut Run) + use<> {
        let image = self.copy_disk(node, true);
        move |run| run.replace_disk(node, image)
    }

    /// A plant takes an order while all but two of its keepers are away. It is then put back to before that, and so is
    /// one of the two. The other may be put back or wiped as well. Whoever still has the order goes out of reach.
    pub(super) fn roll_back_beside_a_keeper(&mut self) -> Option<()> {
        let (plant, all) = (self.awake(self.plants.clone())?, Vec::from_iter(self.world.nodes()));
        let log = self.world.replica(plant).store().snapshot();
        let list = log.keepers(self.world.identity(plant).id()).unwrap_or_default();
        let mut others = Vec::from_iter(self.plants.iter().copied().filter(|it| *it != plant));
        self.rng.shuffle(&mut others);
        others.sort_by_key(|it| !list.contains(&self.world.identity(*it).id()));
        let ([first, second, away @ ..], rest) = others.split_at_checked(list.len().max(3))? else { return None };
        let mut disks = vec![(plant, self.copy_disk(plant, true)), (*first, self.copy_disk(*first, true))];
        let mut spared = self.tablets.clone();
        match self.rng.u8(..4) {
            0 => disks.push((*second, self.copy_disk(*second, true))),
            1 | 2 if !rest.is_empty() => disks.push((*second, Replacement::empty())),
            _ => spared.push(*second),
        }
        for (index, other) in rest.iter().copied().enumerate() {
            if index == 0 || self.rng.bool() {
                spared.push(other);
            } else {
                disks.push((other, self.copy_disk(other, true)));
            }
        }
        let (away_ms, outage_ms) = (self.rng.u64(500..3_000), self.rng.u64(8_000..20_000));
        // The end of a shorter cut would heal the longer one too.
        let near = Vec::from_iter(all.iter().copied().filter(|it| !spared.contains(it)));
        let mut away = away.to_vec();
        // Where a tick needs three keepers, a third may have it too, and be put back as well.
        let needs_three = log.declarations(self.world.identity(plant).id()).flat_map(|it| it.1).any(|it| it.quorum > 2);
        if needs_three && away.len() > 1 && self.rng.bool() {
            let third = away.remove(0);
            if self.rng.bool() {
                disks.push((third, self.copy_disk(third, true)));
            }
        }
        for keeper in &away {
            self.cut_off(*keeper, &near, away_ms);
            self.cut_off(*keeper, &spared, away_ms + outage_ms);
        }
        // In a calm fleet, nothing else tells the checkers of these cuts.
        self.note_splits();
        self.order_new(plant, vec![serde_json::json!({"kind": "hold", "part": "P0", "ref": "H", "text": "wait"})]);
        self.later(away_ms - 1, move |run| {
            // A cut only holds up what was sent.
            away.iter().for_each(|keeper| near.iter().for_each(|it| run.world.drop_connections(*keeper, *it)));
            spared.into_iter().for_each(|it| run.cut_off(it, &near, outage_ms));
            disks.into_iter().for_each(|(node, disk)| run.replace_disk(node, disk));
        });
        Some(())
    }

    /// Takes a backup, and some time later restores it.
    fn restore(&mut self) -> Option<()> {
        let node = self.victim();
        if let Some(backup) = self.faults.backups.get(&node).cloned().filter(|_| self.rng.bool()) {
            self.replace_disk(node, backup);
            return Some(());
        }
        let is_image = !(self.is_sound(node) && self.rng.bool());
        let backup = self.copy_disk(node, is_image);
        self.faults.backups.insert(node, backup.clone());
        let age_ms = self.rng.u64(..8_000);
        self.later(age_ms, move |run| run.replace_disk(node, backup));
        Some(())
    }

    fn wipe(&mut self) -> Option<()> {
        let node = self.victim();
        self.lose_disk(node);
        Some(())
    }

    pub(super) fn lose_disk(&mut self, node: NodeId) {
        self.replace_disk(node, Replacement::empty());
    }

    /// The node has just acknowledged something.
    pub(super) fn maybe_strike(&mut self, node: NodeId) {
        if let Some(victims) = self.faults.marked.remove(&node) {
            self.world.crash(node);
            let wipe = |run: &mut Run| victims.into_iter().for_each(|it| run.lose_disk(it));
            return self.later(0, wipe);
        }
        if self.faults.over || !self.shape.sudden_odds.is_some_and(|odds| self.one_in(odds)) {
            return;
        }
        self.check.tally.add("fault: just after an acknowledgement", 1);
        let wipes = self.shape.loses_disks && self.one_in(3);
        tracing::info!("{node} is struck at once");
        self.world.crash(node);
        self.later(0, move |run| {
            if wipes {
                run.lose_disk(node);
            }
        });
    }
}
