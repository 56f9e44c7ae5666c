//! A result counts whole or not at all, its last correction wins, and no value from another operation releases a part.
//!
//! This does not use the laws. Each result has a characteristic of its own, and each correction lowers its value.

use super::{Checker, demand};
use crate::World;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use twinlaw_runtime::At;

/// Starts the characteristic of one result of three measurements, which a sample of its own follows.
pub(crate) const OF_RESULTS: &str = "result ";
/// A characteristic that is only ever measured at an early operation.
pub(crate) const EARLY: &str = "early";
/// A revision that requires it from a later one. It is only ever ordered together with a release.
pub(crate) const DEMANDED: &str = "plated";

impl Checker {
    /// Call this once the fleet has converged.
    pub fn check_stated(&mut self, world: &World) {
        let (plant, _) = self.remaining_plants().next().expect("a fleet has a plant");
        for part in self.parts_at(plant) {
            let trail = world.fetching(plant, |it| it.trail(&part, &At::Latest)).expect("a healthy plant reads");
            let lines = serde_json::Deserializer::from_slice(&trail).into_iter::<Value>();
            let lines = Vec::from_iter(lines.map(|line| line.expect("a trail is JSON Lines")));
            let reading = world.read(plant, &part).expect("a healthy plant reads");
            let demanding = Vec::from_iter(lines.iter().filter(|it| it["steps"][0]["revision"] == DEMANDED));
            for receipt in lines
                .iter()
                .filter(|it| it["kind"] == "receipt" && demanding.iter().any(|of| of["order"] == it["order"]))
            {
                demand!("stated", receipt["verdict"] == "rejected", "{part} was released on another operation's value");
                self.tally.add("releases rejected for a field", (receipt["reason"] == "mismatched-field").into());
            }
            let names = lines.iter().filter_map(|line| line["characteristic"].as_str());
            for name in BTreeSet::from_iter(names.filter(|name| name.starts_with(OF_RESULTS))) {
                let shown = &reading["measurements"][name];
                let (found, expected) = (json!([shown["count"], shown["min"]]), expected_of(name, &lines));
                demand!(
                    "stated",
                    found == expected,
                    "{name:?} of {part} has the count and least value {found}, not {expected}"
                );
                self.tally.add("results checked", 1);
            }
        }
    }
}

/// Its count and its least value. One call's share of a lane is in one run, so it is never there in part.
fn expected_of(name: &str, lines: &[Value]) -> Value {
    let ids = Vec::from_iter(lines.iter().filter(|line| line["characteristic"] == name).map(|line| &line["id"]));
    // Plants void all that a revoked tablet sealed beyond its trust.
    let voids = lines.iter().filter(|line| line["key"].as_str().is_some_and(|key| key.starts_with("revocation/")));
    let steps = voids.filter_map(|line| line["steps"].as_array()).flatten();
    let voided = Vec::from_iter(steps.filter_map(|step| step["measurements"].as_array()).flatten());
    // A void of one copy holds for all.
    let measurements = || lines.iter().filter(|line| line["characteristic"] == name);
    let is_voided = |sample: &Value| measurements().any(|it| it["sample"] == *sample && voided.contains(&&it["id"]));
    if measurements().all(|line| is_voided(&line["sample"])) {
        return json!([null, null]);
    }
    let corrections = lines.iter().filter(|line| ids.contains(&&line["target"]));
    match corrections.map(|line| line["value"].as_str()).min() {
        Some(None) => json!([1, "1.9"]),
        least => json!([4, least.flatten().unwrap_or("1.9")]),
    }
}
