//! A plant releases a part that needs a stamp only on one whose signer saw each value that the plant has, and whose keys the plant
//! does not know to be withdrawn. In the end each part with a withdrawn stamp is held.
//!
//! This does not use the laws. No seed replaces a plan that has needs, so a part needs a stamp for good once it has such a plan.

use super::basis::Read;
use super::facts::RunFacts;
use super::{Checker, demand};
use crate::{NodeId, World};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use twinlaw_history::entry::{Action, Body, Credential, Entry, STAMP_FIELD, Stamp, Time, Unsigned, Warrant};
use twinlaw_history::{EntryId, Run, SecretKey};
use twinlaw_laws::{Order, from_text, order_of, stamp_json};
use twinlaw_runtime::{At, Code, Error, Signer};

pub(crate) const ROLE: &str = "inspector";
/// A node refuses a stamp whose date is further from its clock.
const CLOCK_MS: u64 = 300_000;

/// What a refusal says for each reason.
const UNFINALISED: &str = "need a finalised fleet";
const WITHDRAWN: &str = "is withdrawn";
const MISDATED: &str = "over 5 minutes";

#[derive(Clone)]
pub(crate) struct Person {
    pub key: SecretKey,
    pub credential: Credential,
}

#[derive(Default)]
pub(super) struct Stamps {
    /// What the signer's node showed of the part, by each stamp's signature.
    shown: BTreeMap<[u8; 64], Rc<Read>>,
    pub asked_to_withdraw: BTreeSet<String>,
}

/// What one run has that bears on stamps. A rejected order has nothing.
#[derive(Default)]
pub(super) struct Stamping {
    has_needs: bool,
    values: Vec<EntryId>,
    stamps: Vec<Stamp>,
    withdrawn_keys: Vec<String>,
}

impl Stamping {
    pub fn of(run: &Run) -> Stamping {
        let mut found = Stamping::default();
        for (position, entry) in run.entries() {
            let Entry::Patch(patch) = entry else { continue };
            match patch.body {
                Body::Measure(_) => found.values.push(position.id),
                Body::Stamp(stamp) => found.stamps.push(*stamp),
                _ => {}
            }
        }
        let Some((order, _)) = order_of(run).filter(|(_, receipt)| receipt.rejection.is_none()) else { return found };
        for step in order.steps.iter().filter(|step| step.part.is_none()) {
            match &step.action {
                Action::Revise { needs, .. } => found.has_needs |= needs.is_some(),
                Action::Stamp(stamp) => found.stamps.push((**stamp).clone()),
                Action::Recall { of, .. } => {
                    found.withdrawn_keys.extend(of.lot().and_then(|lot| lot.get(STAMP_FIELD)).map(str::to_owned));
                }
                _ => {}
            }
        }
        found
    }
}

fn has_key_among(credential: &Credential, keys: &BTreeSet<String>) -> bool {
    credential.warrants().map(Warrant::key_text).any(|key| keys.contains(&key))
}

/// What some runs say of one part.
struct Part<'a> {
    has_needs: bool,
    values: Vec<&'a EntryId>,
    good: Vec<&'a Stamp>,
    withdrawn: Vec<&'a Stamp>,
}

impl<'a> Part<'a> {
    fn in_runs(part: &str, runs: &[&'a RunFacts]) -> Part<'a> {
        let keys = BTreeSet::from_iter(runs.iter().flat_map(|run| &run.stamping.withdrawn_keys).cloned());
        let own = || runs.iter().filter(|run| run.part == part).map(|run| &run.stamping);
        let (withdrawn, good) =
            own().flat_map(|it| &it.stamps).partition(|it| has_key_among(&it.says.credential, &keys));
        Part {
            has_needs: own().any(|it| it.has_needs),
            values: own().flat_map(|it| &it.values).collect(),
            good,
            withdrawn,
        }
    }
}

impl Checker {
    /// A person stamps a part's release at a node. It gives the stamp as a patch or a step.
    pub fn stamp(&mut self, world: &World, node: NodeId, part: &str, person: &Person) -> Option<Value> {
        let shown = self.read(world, node, part, &At::Latest).ok()?;
        let order = serde_json::json!({"key": "k", "by": "b", "steps": [{"kind": "release", "part": part}]});
        let order = Order::parse(order.to_string().as_bytes()).expect("it is well formed");
        let steps = Vec::from_iter(order.steps().map(|(part, step)| (part, &step.action)));
        let signer = Signer { credential: &person.credential, role: ROLE, operation: None };
        let to_sign = world.fetching(node, |it| it.to_sign(&signer, &steps, world.wall_ms(node)));
        let to_sign = to_sign.inspect_err(|error| match error.kind() {
            Code::BadInput => {
                let doubts = self.doubts(world, node, Some((&person.credential, None)));
                self.check_refusal_of_a_stamp(node, error, &doubts);
            }
            _ => self.check_read_error(world, node, error),
        });
        let says: Unsigned = from_text(&to_sign.ok()?[0].stamp).expect("stamps: a node asks for no stamp");
        let stamp = says.sign(part, &person.key);
        self.stamps.shown.insert(stamp.signature, shown);
        Some(stamp_json(part, &stamp))
    }

    /// The reasons for which a node may now refuse needs, or a stamp with this credential and date.
    fn doubts(&self, world: &World, node: NodeId, stamp: Option<(&Credential, Option<Time>)>) -> Vec<&'static str> {
        let now = Time::saturating_from_unix_ms(world.wall_ms(node));
        let doubts = [
            (UNFINALISED, world.is_running(node) && !world.replica(node).store().snapshot().is_finalised()),
            (WITHDRAWN, stamp.is_some_and(|(it, _)| has_key_among(it, &self.stamps.asked_to_withdraw))),
            (MISDATED, stamp.and_then(|it| it.1).is_some_and(|at| at.unix_ms().abs_diff(now.unix_ms()) > CLOCK_MS)),
        ];
        doubts.into_iter().filter_map(|(doubt, applies)| applies.then_some(doubt)).collect()
    }

    /// The same for an order. There are none unless it has needs or a stamp.
    pub fn doubts_of_stamps(&self, world: &World, plant: NodeId, order: &Value) -> Vec<&'static str> {
        let steps = order["steps"].as_array().into_iter().flatten();
        let doubts = |step: &Value| {
            let says = step["stamp"].as_str().and_then(|text| from_text::<Unsigned>(text).ok());
            self.doubts(world, plant, says.as_ref().map(|says| (&says.credential, Some(says.at))))
        };
        steps.filter(|step| step["kind"] == "stamp" || step["needs"].is_object()).flat_map(doubts).collect()
    }

    pub fn check_refusal_of_a_stamp(&mut self, node: NodeId, error: &Error, doubts: &[&str]) {
        let has_cause = doubts.iter().any(|doubt| error.detail().contains(doubt));
        demand!("P8", has_cause, "{node} answered {} for no reason: {error}", error.code());
        self.tally.add("stamps: refusals", 1);
    }

    /// The last of `tick` releases its part, and the plant held all before that. False if the part needs no stamp.
    pub(super) fn check_stamps_of_a_release(&self, plant: NodeId, tick: &[RunFacts]) -> bool {
        let name = &tick.last().expect("it has the release").part;
        let part = Part::in_runs(name, &Vec::from_iter(self.machines[&plant].holdings.runs().chain(tick)));
        let is_fresh = |it: &&Stamp| part.values.iter().all(|id| self.stamps.shown[&it.signature].ids.contains(id));
        let (stale, withdrawn) = (part.good.len(), part.withdrawn.len());
        let is_backed = !part.has_needs || part.good.iter().any(is_fresh);
        demand!("stamps", is_backed, "{plant} released {name} with {stale} stale and {withdrawn} withdrawn stamps");
        part.has_needs
    }

    /// Call this once the fleet has converged.
    pub fn check_stamps(&mut self, world: &World) {
        let (plant, machine) = self.remaining_plants().next().expect("a fleet has a plant");
        let (runs, mut held) = (Vec::from_iter(machine.holdings.runs()), 0);
        let stamped = runs.iter().filter(|run| run.stamping.has_needs || !run.stamping.stamps.is_empty());
        for name in BTreeSet::from_iter(stamped.map(|run| &run.part)) {
            let (part, reading) = (Part::in_runs(name, &runs), world.read(plant, name).expect("a healthy plant reads"));
            let is_backed = !part.has_needs || !part.good.is_empty() || reading["status"] != "released";
            demand!("stamps", is_backed, "{name} reads as released at {plant}, with no stamp that counts");
            let is_for_a_key = |it: &Value| it["ref"].as_str().is_some_and(|it| it.starts_with("twinlaw/stamp="));
            let is_held = reading["holds"].as_array().into_iter().flatten().any(is_for_a_key);
            let is_due = !part.withdrawn.is_empty();
            let is_right = is_held == is_due || (is_due && self.releases.may_have_lifted(name));
            demand!(
                "stamps",
                is_right,
                "{name} has {} withdrawn stamps, and {plant} reads {reading}",
                part.withdrawn.len()
            );
            held += usize::from(is_held);
        }
        self.tally.add("stamps: parts held for a withdrawal", held);
    }
}
