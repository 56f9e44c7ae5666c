//! What operators and accidents do to the plants and their links. Nobody uses `--force`.

use super::{FAST_BYTES_PER_MS, Fate, Run};
use crate::{NodeId, Pending};
use fastrand::Rng;
use std::collections::BTreeSet;
use twinlaw_history::Decree;

const PLANTS_MAX: usize = 10;
/// A silent link has ended after this long.
const NOTICE_MS: u64 = 9_000;

type Action = fn(&mut Run) -> Option<()>;

/// With the weight of each.
const ALWAYS: [(&str, Action, usize); 5] = [
    ("members: a hold", Run::place_hold, 1),
    ("members: a hold that a minority lacks", Run::leave_behind, 3),
    ("members: a split", Run::split, 1),
    ("members: a slow line", Run::slow_line, 2),
    ("members: all links are mended", Run::mend_links, 1),
];
/// A seed leaves out about half of these.
const CHANGES: [(&str, Action, usize); 8] = [
    ("members: plants join", Run::join, 2),
    ("members: plants are retired", Run::retire, 4),
    ("members: a plant is revoked", Run::revoke, 1),
    ("members: a plant is replaced", Run::replace, 2),
    ("members: a plant is destroyed", Run::destroy, 1),
    ("members: a plant is wiped or restored", Run::lose_disk, 3),
    ("members: a backup", Run::back_up, 1),
    ("members: a plant stops or starts", Run::stop_or_start, 3),
];

/// Each as often as its weight.
pub(super) fn draw(rng: &mut Rng) -> Vec<(&'static str, Action)> {
    let actions = ALWAYS.into_iter().chain(CHANGES.into_iter().filter(|_| rng.bool()));
    actions.flat_map(|(name, action, weight)| std::iter::repeat_n((name, action), weight)).collect()
}

/// Links.
impl Run {
    fn draw_side(&mut self) -> Vec<NodeId> {
        if let Some(lacking) = self.plants_lacking_a_hold().filter(|_| self.rng.u8(..6) > 0) {
            return lacking;
        }
        let mut plants = self.running();
        // Else the newest plants stay together.
        if self.rng.u8(..3) > 0 {
            self.rng.shuffle(&mut plants);
        }
        plants.split_off(self.rng.usize(..=plants.len()))
    }

    fn place_hold(&mut self) -> Option<()> {
        self.place_hold_outside(&[])
    }

    fn place_hold_outside(&mut self, side: &[NodeId]) -> Option<()> {
        let plant = self.pick(&Vec::from_iter(self.ready().into_iter().filter(|it| !side.contains(it))))?;
        self.place_hold_at(plant)
    }

    pub(super) fn leave_behind(&mut self) -> Option<()> {
        let mut side = self.staying();
        self.rng.shuffle(&mut side);
        side.truncate((side.len() - 1) / 2);
        self.mend_links();
        self.slow_line_to(&side);
        self.place_hold_outside(&side)?;
        self.run_for(1_000);
        Some(())
    }

    pub(super) fn split(&mut self) -> Option<()> {
        let side = self.draw_side();
        self.cut_off(&side);
        Some(())
    }

    fn cut_off(&mut self, side: &[NodeId]) {
        tracing::info!("{side:?} are cut off");
        self.world.heal();
        self.world.isolate(side);
    }

    fn slow_line(&mut self) -> Option<()> {
        let side = self.draw_side();
        self.slow_line_to(&side);
        self.world.heal();
        Some(())
    }

    fn slow_line_to(&mut self, side: &[NodeId]) {
        let bytes_per_ms = self.rng.u64(2..12);
        tracing::info!("{side:?} get {bytes_per_ms} bytes a millisecond");
        for from in self.world.nodes().filter(|it| !side.contains(it)) {
            side.iter().for_each(|to| self.world.set_rate(from, *to, bytes_per_ms));
        }
    }

    pub(super) fn mend_links(&mut self) -> Option<()> {
        for from in self.world.nodes() {
            self.world.nodes().for_each(|to| self.world.set_rate(from, to, FAST_BYTES_PER_MS));
        }
        self.world.heal();
        Some(())
    }
}

/// Plants.
impl Run {
    fn doom(&mut self, plant: NodeId, fate: Fate) {
        tracing::info!("{plant} is {fate:?}");
        let its = self.plants.entry(plant).or_default();
        (its.fate, its.has_always_counted) = (fate.max(its.fate), false);
    }

    /// A plant that stays, unless it is the last.
    fn victim(&mut self) -> Option<NodeId> {
        let staying = self.staying();
        self.pick(&staying).filter(|_| staying.len() > 1)
    }

    /// Plants that are started alone take orders while they still fetch.
    fn join(&mut self) -> Option<()> {
        let count = self.rng.usize(1..=4).min(PLANTS_MAX.saturating_sub(self.plants.len()));
        let all_count = self.staying().into_iter().all(|it| self.world.is_running(it) && self.status(it).counts);
        let are_alone = all_count && self.rng.bool();
        let new = Vec::from_iter((0..count).map(|_| self.enrol(&format!("plant-{}", self.plants.len()))));
        let behind = [self.plants_lacking_a_hold().unwrap_or_default(), new.clone()].concat();
        self.slow_line_to(&behind);
        for plant in &new {
            self.world.config(*plant).start_alone = are_alone;
            self.start(*plant);
        }
        self.run_for(2_000);
        self.place_hold_outside(&behind).filter(|()| count > 0)
    }

    /// Those that are only cut off return by themselves.
    fn retire(&mut self) -> Option<()> {
        if self.rng.bool() {
            self.split();
            self.run_for(NOTICE_MS);
        }
        let at = self.pick(&self.running())?;
        let mut absent = self.plants_that(|run, it| !run.world.is_running(it) || run.world.is_cut(at, it));
        absent.retain(|_| self.rng.u8(..4) > 0);
        absent.first()?;
        absent.iter().for_each(|plant| self.doom(*plant, Fate::Retired));
        tracing::info!("{at} is told so");
        let pending = self.begin_retirement(at, &absent);
        self.retirements.push(pending);
        Some(())
    }

    pub(super) fn begin_retirement(&mut self, at: NodeId, plants: &[NodeId]) -> Pending<BTreeSet<String>> {
        let ids = Vec::from_iter(plants.iter().map(|plant| format!("{:.12}", self.world.identity(*plant).id())));
        self.world.begin(at, move |core, reply| core.retire(&ids, false, reply))
    }

    /// It goes on running.
    fn revoke(&mut self) -> Option<()> {
        let plant = self.victim()?;
        let at = self.pick(&self.running()).filter(|at| *at != plant)?;
        let writer = self.world.identity(plant).id();
        let last = self.world.replica(at).store().snapshot().tips(writer).last().copied();
        let file = self.decrees.seal(self.world.root(), Decree::Revoke { writer, last });
        self.world.begin_import(at, &file);
        self.doom(plant, Fate::Revoked);
        tracing::info!("{at} is told so");
        Some(())
    }

    /// The old machine may go on running.
    fn replace(&mut self) -> Option<()> {
        let old = self.victim().filter(|_| self.plants.len() < PLANTS_MAX)?;
        self.doom(old, Fate::Replaced);
        let new = self.enrol(&self.name(old));
        if self.rng.bool() {
            self.world.crash(old);
        }
        self.world.wipe(new);
        self.start(new);
        self.split()
    }

    fn destroy(&mut self) -> Option<()> {
        let plant = self.victim()?;
        self.world.crash(plant);
        self.doom(plant, Fate::Destroyed);
        Some(())
    }

    fn back_up(&mut self) -> Option<()> {
        let plant = self.pick(&self.ready())?;
        self.plants.entry(plant).or_default().backup = Some(self.world.run_backup(plant));
        Some(())
    }

    fn lose_disk(&mut self) -> Option<()> {
        let plant = self.victim()?;
        tracing::info!("{plant} loses its disk, and has a backup: {}", self.plants[&plant].backup.is_some());
        match &self.plants[&plant].backup {
            Some(backup) => self.world.restore(plant, backup),
            None => self.world.wipe(plant),
        }
        self.lose_holds_of(plant);
        self.plants.entry(plant).or_default().has_lost_a_disk = true;
        self.start(plant);
        if self.rng.bool() { self.split() } else { self.slow_line() }
    }

    fn stop_or_start(&mut self) -> Option<()> {
        let down = self.plants_that(|run, it| !run.world.is_running(it) && run.plants[&it].fate != Fate::Destroyed);
        match self.pick(&down) {
            Some(plant) => self.start(plant),
            None => {
                let plant = self.pick(&self.running())?;
                tracing::info!("{plant} stops");
                self.world.crash(plant);
            }
        }
        Some(())
    }
}
