//! A connected tablet loses all of its own peers.

use super::Run;
use crate::NodeId;
use crate::check::demand;
use twinlaw_runtime::{Code, SyncWith};

const DELIVERY_MS_MAX: u64 = 30_000;
/// Longer than a plant takes to tell its tablets of a change in the fleet.
const LEARNING_MS: u64 = 6_000;

impl Run {
    /// The sync may be put off, but it must reach another plant.
    fn sync_past_a_dark_plant(&mut self, tablet: NodeId, dark: NodeId) {
        let first = SyncWith::First(self.world.address(dark));
        let pending = self.world.begin(tablet, |core, reply| core.sync(first, reply));
        self.when(tablet, pending, move |_, answer| {
            let is_lost = answer.as_ref().is_err_and(|error| error.kind() == Code::Unreachable);
            demand!("fallback", !is_lost, "{tablet}'s sync reached no plant: {answer:?}");
        });
        self.run_for(DELIVERY_MS_MAX / 2);
    }

    /// It delivers to another plant in time, with no sync.
    pub(super) fn cut_a_tablet_from_its_peers(&mut self) -> Option<()> {
        let tablet = self.pick(&self.tablets.clone())?;
        let peers = self.world.config(tablet).peers.clone();
        let (own, others): (Vec<_>, Vec<_>) =
            self.plants.iter().partition(|plant| peers.contains(&self.world.address(**plant)));
        // A clone of its own plant is no other plant, and no list has its address.
        let id = |plant: &NodeId| self.world.identity(*plant).id();
        let has_another = others.iter().any(|other| own.iter().all(|own| id(own) != id(other)));
        (!own.is_empty() && has_another).then_some(())?;
        self.run_for(LEARNING_MS);
        tracing::info!(ms = self.world.now_ms(), "{tablet} is cut from its peers");
        own.iter().chain(&self.tablets).for_each(|node| self.world.cut(tablet, *node));
        let patches = vec![self.failure("fallback")];
        self.record_new(tablet, patches, Vec::new());
        self.run_for(DELIVERY_MS_MAX);
        let has_it = others.iter().any(|plant| self.world.read(*plant, "fallback").is_ok());
        demand!("fallback", has_it, "{tablet} has delivered to none of {others:?}");
        self.check.tally.add("tablets that fell back on another plant", 1);
        self.sync_past_a_dark_plant(tablet, own[0]);
        self.world.heal();
        self.converge();
        Some(())
    }
}
