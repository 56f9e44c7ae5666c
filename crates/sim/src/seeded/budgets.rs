//! Tablets with tiny disk budgets, and lists that keep changing.

use super::Run;
use super::shape::{Action, among};
use crate::NodeId;
use crate::check::demand;
use serde_json::json;
use twinlaw_runtime::{At, WorkList};

pub(super) const WORK: &[Action] = &[
    ("work: a shift on a short list", Run::work_a_shift),
    ("work: a shift on a short list", Run::work_a_shift),
    ("work: record again", Run::record_again),
    ("work: load a log", Run::load_log),
];

/// Far more shifts than it takes to outweigh all that a tablet cannot let go of.
const SHIFTS_MAX: usize = 200;
/// With a plant cut off, a tablet may rightly never let go.
const LAGGING_SHIFTS_MAX: usize = 20;

impl Run {
    pub(super) fn draw_budgets(&mut self) {
        for tablet in self.tablets.iter().filter(|_| self.shape.has_budgets) {
            self.world.config(*tablet).disk_budget_bytes = Some(among(&mut self.rng, &[4 << 10, 32 << 10, 256 << 10]));
        }
    }

    /// No plant can stand for a site that it has never heard of.
    pub(super) fn await_whole_fleet(&mut self) {
        let knows_all =
            |run: &Run, plant| run.plants.iter().all(|it| *it == plant || run.world.knows_by_key(plant, *it));
        while self.shape.has_budgets && !self.plants.iter().all(|plant| knows_all(self, *plant)) {
            demand!("convergence", self.world.now_ms() < 600_000, "the plants never meet");
            self.run_for(500);
        }
    }

    fn work_a_shift(&mut self) -> Option<()> {
        let (tablet, plant) = (self.awake(self.tablets.clone())?, self.pick(&self.plants.clone())?);
        let list = WorkList::Parts((0..self.rng.usize(..3)).map(|_| self.draw_part()).collect());
        tracing::info!("{tablet} follows {list:?}");
        self.world.set_work_list(tablet, list).inspect_err(|error| self.check.check_error(tablet, error, &[])).ok()?;
        self.look_at(tablet);
        self.record_at(tablet);
        self.sync_if_awake(tablet, plant);
        Some(())
    }

    /// A plant is cut off before a part's last patch, and serves the part after the tablet has let go of it.
    fn return_from_a_lagging_plant(&mut self, tablet: NodeId, plant: NodeId) -> Option<()> {
        let lagging = self.pick(&self.plants.clone()).filter(|it| *it != plant && self.plants.len() > 2)?;
        let note = || vec![json!({"kind": "note", "part": "lagged", "text": "seen"})];
        self.record_new(tablet, note(), Vec::new());
        self.converge();
        self.nodes().into_iter().filter(|node| *node != lagging).for_each(|node| self.world.cut(lagging, node));
        self.record_new(tablet, note(), Vec::new());
        (0..LAGGING_SHIFTS_MAX).find(|shift| {
            self.deliver_a_shift(&format!("L{shift}"), tablet, plant);
            self.check.has_let_go_of(tablet, "lagged")
        })?;
        self.world.heal();
        for node in self.nodes().into_iter().filter(|node| ![lagging, tablet].contains(node)) {
            [lagging, tablet].into_iter().for_each(|apart| self.world.cut(apart, node));
        }
        self.follow_too(tablet, vec!["lagged".to_owned()])?;
        let pending = self.world.begin_sync(tablet, lagging);
        let _ = self.wait(tablet, pending);
        let is_shown = self.world.replica(tablet).reading("lagged", &At::Latest).is_ok();
        demand!(
            "budget",
            !is_shown || !self.check.lacks_what_went(tablet, tablet, "lagged"),
            "{tablet} shows less than it had"
        );
        self.check.tally.add("budgets: parts that a lagging plant was asked for", 1);
        Some(())
    }

    fn deliver_a_shift(&mut self, part: &str, tablet: NodeId, plant: NodeId) {
        let patches = self.bulk(part);
        self.record_new(tablet, patches, Vec::new());
        self.sync(tablet, plant);
        self.run_for(5_000);
    }

    /// In a healthy fleet a tablet lets go of an old part in the end. Each part that it follows again reads as at a plant.
    pub(super) fn check_budgets(&mut self) -> Option<()> {
        self.shape.has_budgets.then_some(())?;
        let (tablet, plant) = (self.pick(&self.tablets.clone())?, self.pick(&self.plants.clone())?);
        (*self.world.replica(tablet).work_list() != WorkList::All).then_some(())?;
        let is_whole_fleet = self.world.nodes().all(|node| !self.check.has_other_lives(node) && !self.has_left(node));
        if is_whole_fleet && self.rng.bool() {
            self.return_from_a_lagging_plant(tablet, plant);
            self.world.heal();
            self.converge();
        }
        for shift in (0..).take_while(|_| is_whole_fleet) {
            if self.plants.len() < 2 || self.check.has_let_go_of(tablet, "S0") {
                break;
            }
            demand!("budget", shift < SHIFTS_MAX, "{tablet} never lets go: {:?}", self.status(tablet).budget);
            self.deliver_a_shift(&format!("S{shift}"), tablet, plant);
        }
        let parts = self.check.parts_let_go_of(tablet);
        self.follow_too(tablet, parts.clone())?;
        self.converge();
        let pending = self.world.begin_sync(tablet, plant);
        self.wait(tablet, pending).ok().filter(|_| !self.check.has_orphans())?;
        for part in parts.iter().filter(|part| self.world.replica(tablet).work_list().follows(part)) {
            if self.check.lacks_what_went(plant, tablet, part) {
                self.check.tally.add("excused: parts that cannot come back, since the plants lost some of them", 1);
                continue;
            }
            let [ours, theirs] =
                [tablet, plant].map(|node| self.world.fetching(node, |it| it.reading(part, &At::Latest)).ok());
            demand!("budget", ours == theirs, "{tablet} follows {part} again, and does not read it as {plant} does");
            self.check.tally.add("budgets: parts that came back", 1);
        }
        Some(())
    }
}
