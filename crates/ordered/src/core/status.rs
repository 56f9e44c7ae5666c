//! What only a plant says of itself.

use super::{ArchiveStatus, PlantCore};
use std::collections::BTreeSet;

/// These become the fields of the same names in a node's status. The default is what a tablet says.
#[derive(Debug, Clone, Default)]
pub struct PlantStatus {
    pub start_alone: bool,
    pub out_of_touch_with: Vec<String>,
    pub counted_plants: BTreeSet<String>,
    pub archive: Option<ArchiveStatus>,
    pub unasked_archives: Option<String>,
    pub keepers: Vec<String>,
    pub site: Option<String>,
    pub orders_waiting: usize,
    /// How many bytes the log has gained since the plant became ready, and in how many milliseconds.
    pub grown: Option<(u64, u64)>,
}

impl PlantCore {
    pub fn status(&mut self) -> PlantStatus {
        let (out_of_touch_with, snapshot) = (self.out_of_touch_with(), self.replica.store().snapshot());
        let keepers = snapshot.keepers(self.replica.identity().id());
        let since = |(ms, bytes)| (snapshot.log_bytes().saturating_sub(bytes), self.now.steady_ms - ms);
        PlantStatus {
            start_alone: self.config.start_alone,
            out_of_touch_with,
            counted_plants: self.plants_for_releases(),
            archive: self.archive_status(),
            unasked_archives: self.unasked_archives(),
            keepers: keepers.into_iter().flatten().map(|id| self.plant_name(*id)).collect(),
            site: self.site_name(),
            orders_waiting: self.plant.unanswered(),
            grown: self.ready_at.map(since),
        }
    }
}
