//! No value counts that was taken before its gauge's recall ended, whatever any clock said.
//!
//! This uses neither the laws nor clocks, only the order in which clients made their calls.

use super::{Checker, demand, trail};
use crate::World;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{EntryId, KeyId};
use twinlaw_runtime::At;

#[derive(Default)]
pub(crate) struct Recalls {
    /// For each gauge, the orders that have been sent to recall it.
    sent: BTreeMap<String, BTreeSet<KeyId>>,
    /// The gauges for which an end has been sent. It may be decided at any later time.
    ended: BTreeSet<String>,
    /// The gauges that measure nothing after an end, however late their values are recorded.
    idle: BTreeSet<String>,
    /// Each measurement's gauge, and the recalls whose end it may have followed.
    measurements: BTreeMap<EntryId, (String, BTreeSet<KeyId>)>,
}

impl Recalls {
    pub(super) fn add_order(&mut self, key: KeyId, recalled: Vec<String>, ended: Vec<String>) {
        recalled.into_iter().for_each(|gauge| _ = self.sent.entry(gauge).or_default().insert(key));
        self.ended.extend(ended);
    }

    pub fn add_idle_gauge(&mut self, gauge: &str) {
        self.idle.insert(gauge.to_owned());
    }

    pub fn add_measurement(&mut self, id: EntryId, gauge: &str) {
        let may_follow = self.ended.contains(gauge) && !self.idle.contains(gauge);
        let followed = self.sent.get(gauge).filter(|_| may_follow).cloned().unwrap_or_default();
        self.measurements.entry(id).or_insert((gauge.to_owned(), followed));
    }

    fn is_void(&self, measurement: EntryId, accepted: &BTreeSet<KeyId>) -> bool {
        let Some((gauge, followed)) = self.measurements.get(&measurement) else { return false };
        self.sent.get(gauge).is_some_and(|sent| sent.difference(followed).any(|key| accepted.contains(key)))
    }
}

impl Checker {
    /// Call this once the fleet has converged.
    pub fn check_recalls(&mut self, world: &World) {
        let (plant, machine) = self.remaining_plants().next().expect("a fleet has a plant");
        let orders = machine.holdings.runs().filter_map(|run| run.order);
        let accepted = orders.filter(|(_, is_accepted)| *is_accepted).map(|(key, _)| key).collect();
        for part in self.parts_at(plant) {
            let lines =
                trail::parse(&world.fetching(plant, |it| it.trail(&part, &At::Latest)).expect("a healthy plant reads"));
            let measurements = lines.iter().filter(|line| line.kind.as_deref() == Some("measure"));
            let (void, others): (Vec<_>, Vec<_>) = measurements.partition(|it| self.recalls.is_void(it.id, &accepted));
            let reading = world.read(plant, &part).expect("a healthy plant reads");
            let counts = reading["measurements"].as_object().into_iter().flat_map(|it| it.values());
            let (counted, most) = (counts.filter_map(|it| it["count"].as_u64()).sum::<u64>(), others.len() as u64);
            demand!(
                "recalls",
                counted <= most,
                "{plant} counts {counted} values of {part}, and all but {most} are recalled"
            );
            self.tally.add("recalled values checked", void.len());
        }
    }
}
