//! Faults that hit every plant of a site at once.

use super::Run;
use crate::NodeId;
use serde_json::json;

impl Run {
    fn draw_site(&mut self) -> Option<Vec<NodeId>> {
        let site = self.pick(&self.plants.clone()).and_then(|plant| self.world.site(plant))?;
        tracing::info!("strikes {site:?}");
        Some(self.plants.iter().copied().filter(|plant| self.world.site(*plant) == Some(site)).collect())
    }

    fn cut_site_off(&mut self, site: &[NodeId]) {
        let (others, outage_ms) =
            (Vec::from_iter(self.world.nodes().filter(|it| !site.contains(it))), self.draw_outage_ms());
        site.iter().for_each(|plant| self.cut_off(*plant, &others, outage_ms));
    }

    pub(super) fn cut_site(&mut self) -> Option<()> {
        self.draw_site().map(|site| self.cut_site_off(&site))
    }

    pub(super) fn cut_site_power(&mut self) -> Option<()> {
        self.draw_site()?.into_iter().for_each(|plant| self.world.crash(plant));
        Some(())
    }

    /// All its disks are lost as one of its plants answers an order. It may have been cut off just before.
    pub(super) fn destroy_site(&mut self) -> Option<()> {
        let site = self.draw_site().filter(|site| site.len() < self.plants.len())?;
        let plant = self.awake(site.clone())?;
        if self.one_in(3) {
            self.cut_site_off(&site);
        }
        self.order_new(plant, vec![json!({"kind": "hold", "part": "P0", "ref": "H", "text": "wait"})]);
        self.faults.marked.insert(plant, site);
        Some(())
    }
}
