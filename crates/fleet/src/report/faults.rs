//! Faults during a run. They change what is timed, and never what is checked.

use std::collections::{BTreeMap, BTreeSet};

use crate::records::Record;
use crate::rig::{Rig, site_name, span_us};
use crate::workload::{Part, Workload};

#[derive(clap::Args, Clone, Debug, Default)]
#[command(next_help_heading = "Faults that the run was given")]
pub struct Faults {
    /// This plant was down for a while: time the others
    #[arg(long, value_name = "N")]
    pub lost_plant: Option<u32>,
    /// The fleet was split between these seconds of the run: time apart what the split held up
    #[arg(long, num_args = 2, value_names = ["FROM", "TO"])]
    pub split_s: Option<Vec<u32>>,
    /// This site was nearest to the destroyed one: time its later receipts apart, since they need a farther site
    #[arg(long, value_name = "NAME")]
    pub nearest_site: Option<String>,
}

impl Faults {
    /// These faults, and those that the run caused itself.
    pub fn with(&self, rig: &Rig) -> Faults {
        let lost_plant = self.lost_plant.or(rig.harms_plant_0().then_some(0));
        let nearest_site = self.nearest_site.clone().or(rig.sites.map(|_| site_name(1)));
        Faults { lost_plant, split_s: self.split_s.clone().or(rig.split_s.clone()), nearest_site }
    }

    /// The split's start and end.
    pub fn split_us(&self) -> Option<(i64, i64)> {
        span_us(&self.split_s)
    }

    pub fn any(&self) -> bool {
        self.lost_plant.is_some() || self.split_s.is_some()
    }

    /// The records to time, and how long after the split's end every plant showed all that was due before it.
    pub fn sift(&self, workload: &Workload, records: &[Record]) -> (Vec<Record>, Option<i64>) {
        let shifts = || 0..workload.shape.shifts;
        let probes = shifts().flat_map(|shift| workload.probes(shift));
        let due_us: BTreeMap<Part, i64> = probes.map(|(due_us, part)| (part, due_us)).collect();
        let holds = shifts().flat_map(|shift| workload.hold_probes(shift));
        let lost_holds: BTreeSet<Part> =
            holds.filter(|(plant, _)| Some(*plant) == self.lost_plant).map(|(_, order)| order.steps[0].part).collect();
        let mut converged_us = None;
        let is_timed = |record: &&Record| match (record, self.split_us()) {
            (Record::Seen { plant, .. } | Record::Orders { plant, .. } | Record::Replayed { plant, .. }, _)
                if Some(*plant) == self.lost_plant =>
            {
                false
            }
            (Record::Seen { part, .. }, _) if lost_holds.contains(part) => false,
            (Record::Seen { part, delay_us, .. }, Some((_, to_us))) => {
                let held_up = due_us.get(part).filter(|due_us| (**due_us..*due_us + delay_us).contains(&to_us));
                converged_us = converged_us.max(held_up.map(|due_us| due_us + delay_us - to_us));
                held_up.is_none()
            }
            _ => true,
        };
        (records.iter().filter(is_timed).cloned().collect(), converged_us)
    }
}

/// The records to time without these plants, their holds and their tablets.
pub fn without(plants: &BTreeSet<u32>, workload: &Workload, records: &[Record]) -> Vec<Record> {
    let holds = (0..workload.shape.shifts).flat_map(|shift| workload.hold_probes(shift));
    let holds = BTreeSet::from_iter(holds.filter(|(at, _)| plants.contains(at)).map(|(_, order)| order.steps[0].part));
    let is_timed = |record: &&Record| match record {
        Record::Seen { plant, part, .. } => !plants.contains(plant) && !holds.contains(part),
        Record::Orders { plant, .. } => !plants.contains(plant),
        Record::Synced(sync) => !plants.contains(&workload.home(sync.tablet)),
        Record::RefusedProbe { .. } => true,
        _ => false,
    };
    records.iter().filter(is_timed).cloned().collect()
}
