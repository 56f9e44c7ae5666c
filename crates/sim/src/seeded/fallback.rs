//! A connected tablet loses all of its own peers.

use super::Run;
use crate::NodeId;
use crate::check::demand;

const DELIVERY_MS_MAX: u64 = 30_000;
/// Longer than a plant takes to tell its tablets of a change in the fleet.
const LEARNING_MS: u64 = 6_000;

impl Run {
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
        self.world.heal();
        self.converge();
        Some(())
    }
}
