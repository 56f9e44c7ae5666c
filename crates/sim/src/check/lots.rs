//! No plant releases a part of a heat that it knows to be recalled, and in the end every such part is held.
//!
//! This does not use the laws: a recall certainly holds a part while nobody has asked to end it, or to lift a hold there.

use super::facts::RunFacts;
use super::{Checker, demand};
use crate::{NodeId, World};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::Run;
use twinlaw_history::entry::{Action, Entry, Fields};
use twinlaw_laws::order_of;
use twinlaw_runtime::Filter;
use twinlaw_runtime::Roles;

/// What one run says of the field `heat`.
#[derive(Default)]
pub(super) struct Heats {
    stated: BTreeSet<String>,
    recalled: BTreeSet<String>,
    /// The other parts that an order of one release read, which are its components.
    components: Vec<String>,
}

impl Heats {
    pub fn of(run: &Run) -> Heats {
        let mut heats = Heats::default();
        for (entry, _) in run.decoded() {
            if let Entry::Patch(patch) = entry {
                heats.stated.extend(patch.fields.get("heat").map(str::to_owned));
            }
        }
        let Some((order, receipt)) = order_of(run).filter(|(_, receipt)| receipt.rejection.is_none()) else {
            return heats;
        };
        for step in order.steps.iter().filter(|step| step.part.is_none()) {
            heats.stated.extend(step.fields.get("heat").map(str::to_owned));
            match &step.action {
                Action::Recall { of, .. } => {
                    heats.recalled.extend(of.lot().and_then(|lot| lot.get("heat")).map(str::to_owned))
                }
                Action::Release { .. } if order.steps.len() == 1 => {
                    heats.components.extend(receipt.named.iter().map(|named| named.part.clone()));
                }
                _ => {}
            }
        }
        heats
    }
}

impl Checker {
    /// Each part that these runs certainly call for a hold on, with the heat.
    fn recalled_parts<'a>(&self, runs: &[&'a RunFacts]) -> Vec<(&'a String, &'a String)> {
        let recalled = BTreeSet::from_iter(runs.iter().flat_map(|run| &run.heats.recalled));
        let stated = runs.iter().flat_map(|run| run.heats.stated.iter().map(|heat| (&run.part, heat)));
        let is_open = |heat: &String| recalled.contains(heat) && !self.cleared_heats.contains(heat);
        stated.filter(|(part, heat)| is_open(heat) && !self.releases.may_have_lifted(part)).collect()
    }

    /// The last of `tick` releases its part. The plant held all before that.
    pub(super) fn check_release_of_a_lot(&self, plant: NodeId, tick: &[RunFacts]) {
        let release = tick.last().expect("it has the release");
        for (part, heat) in self.recalled_parts(&Vec::from_iter(self.machines[&plant].holdings.runs().chain(tick))) {
            let is_in_it = *part == release.part || release.heats.components.contains(part);
            demand!(
                "lots",
                !is_in_it,
                "{plant} released {}, and knew that {part} has the recalled heat {heat}",
                release.part
            );
        }
    }

    /// Call this once the fleet has converged.
    pub fn check_lots(&mut self, world: &World) {
        let (plant, machine) = self.remaining_plants().next().expect("a fleet has a plant");
        let runs = Vec::from_iter(machine.holdings.runs());
        let is_held = |part: &str, heat: &str| {
            let reading = world.read(plant, part).expect("a healthy plant reads");
            reading["holds"].as_array().into_iter().flatten().any(|hold| hold["ref"] == format!("heat={heat}"))
        };
        let recalled = self.recalled_parts(&runs);
        for (part, heat) in &recalled {
            demand!("lots", is_held(part, heat), "{plant} does not hold {part} for the recalled heat {heat}");
        }
        let mut by_heat = BTreeMap::<_, BTreeSet<_>>::new();
        for run in &runs {
            run.heats.stated.iter().for_each(|heat| _ = by_heat.entry(heat).or_default().insert(run.part.clone()));
        }
        let recalls = world.fetching(plant, |it| it.as_plant().recalls()).expect("a healthy plant reads");
        for (heat, parts) in by_heat {
            let filter =
                Filter { fields: Fields::sought([("heat", &**heat)]).expect("it is short"), ..Filter::default() };
            let listed = BTreeSet::from_iter(world.statuses(plant, &filter).into_keys());
            demand!("lots", listed == parts, "{plant} lists {listed:?} for heat {heat}, and not {parts:?}");
            let is_open = recalls
                .iter()
                .any(|it| it.ended.is_none() && it.having.iter().any(|lot| lot.get("heat") == Some(heat)));
            let held = parts.iter().find(|part| !is_open && is_held(part, heat));
            demand!("lots", held.is_none(), "{plant} holds {held:?} for heat {heat}, which has no open recall");
        }
        self.tally.add("parts of recalled lots checked", recalled.len());
    }

    /// Whether the plant's own receipt for the order with this key accepts it, if it has one.
    pub fn verdict_at(&self, plant: NodeId, key: twinlaw_history::KeyId) -> Option<bool> {
        let mut orders = self.machines[&plant].holdings.runs().filter_map(|run| run.order);
        orders.find_map(|(own, is_accepted)| (own == key).then_some(is_accepted))
    }
}
