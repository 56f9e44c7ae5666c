//! Histories in which it is in doubt which came first.

use crate::corrected::with;
use crate::world::*;
use serde_json::{Value, json};
use twinlaw_history::entry::Time;
use twinlaw_history::{Item, Nonce, Run};
use twinlaw_laws::testing::{Site, doubting};
use twinlaw_laws::{Heard, Laws, News, Order, RECALLS};

const PARTS: [&str; 3] = ["P", "A", RECALLS];
const WRITERS: [&str; 3] = [NORTH, SOUTH, ANA];

/// Seals each run that `site` holds, and exports those of `parts` that it has. The first is the one that is read.
pub fn sealed(mut world: World, site: &Site, parts: &[&str]) -> Vec<u8> {
    world.laws = Laws::Four;
    world.plans.extend(site.plans.clone());
    for run in &site.log {
        let writer = WRITERS.into_iter().find(|name| world.identity(name).id() == run.writer()).unwrap();
        WRITERS
            .iter()
            .for_each(|name| _ = world.node(name).lanes.entry(run.part().to_owned()).or_default().add(run.clone()));
        world.seal(writer, vec![Item::Run(Run::clone(run))], false);
    }
    let parts = parts.iter().copied().filter(|part| site.parts().any(|held| held == *part));
    world.draft(NORTH, &Vec::from_iter(parts)).sign()
}

pub fn export(seed: u64) -> Vec<u8> {
    let world = World::new();
    let [north, south, tablet] = WRITERS.map(|name| world.identity(name).id());
    sealed(world, &doubting(seed, [north, south], tablet), &PARTS)
}

struct Shop {
    plant: Site,
    tablet: Site,
}

impl Shop {
    /// P has a plan and a value.
    fn new(laws: Laws) -> Shop {
        let [plant, tablet] = [NORTH, ANA].map(|name| Site::new(World::new().identity(name).id()));
        let mut shop = Shop { plant, tablet };
        (shop.plant.laws, shop.tablet.laws) = (laws, laws);
        shop.revise("2");
        shop.deliver(&value("1.5"), None);
        shop
    }

    /// Takes one step on P, or on the recalls if it has a null `part`.
    fn order(&mut self, step: Value) {
        let (key, step) = (self.plant.log.len().to_string(), with(json!({"part": "P"}), step));
        self.plant.order(&json!({"key": key, "by": "quality-4", "steps": [step]}).to_string());
    }

    fn revise(&mut self, upper: &str) {
        let lines = [json!({"characteristic": "bore", "upper": upper})];
        self.order(json!({"kind": "revise", "revision": upper, "characteristics": lines}));
    }

    fn deliver(&mut self, patch: &Value, key: Option<Nonce>) {
        self.tablet.learn(&self.plant);
        self.tablet.record_call(&patch.to_string(), key);
        self.plant.learn(&self.tablet);
    }

    fn carry_recalls(&mut self) {
        let [recalls, lane] = [RECALLS, "P"].map(|part| self.plant.state(part));
        let voids = recalls.steps_owed("P", &lane).into_iter().map(|(_, void)| void).chain(recalls.doubts_owed(&lane));
        voids.for_each(|void| _ = self.plant.decide(&Order::of_a_plant(self.plant.log.len().to_string(), "P", void)));
    }
}

fn value(value: &str) -> Value {
    json!({"kind": "measure", "part": "P", "characteristic": "bore", "value": value, "gauge": "G-3"})
}

fn dated(patch: Value) -> Value {
    with(patch, json!({"at": "2027-01-15T08:04:00Z"}))
}

/// P is released on a keyed value that follows a void. A tablet from before the void then saves the call again.
fn repeated(patch: &Value) -> Shop {
    let mut shop = Shop::new(Laws::Four);
    let mut restored = shop.tablet.clone();
    shop.order(json!({"kind": "void", "gauge": "G-3", "text": "dropped"}));
    shop.deliver(patch, Some(*b"some key"));
    shop.order(json!({"kind": "release"}));
    restored.ahead_ms = 60_000;
    restored.record_call(&patch.to_string(), Some(*b"some key"));
    shop.plant.learn(&restored);
    shop
}

/// A value fails only the plan of the release, and no plant knew the age of the revision that ended that.
fn age_lost() -> Shop {
    let (mut shop, heard) = (Shop::new(Laws::Four), Time::saturating_from_unix_ms(1_800_000_290_000));
    shop.order(json!({"kind": "release"}));
    shop.revise("3");
    shop.tablet.heard = Some(Heard::new(move |_| News { not_before: None, ..News::at(heard) }));
    shop.deliver(&dated(value("2.5")), None);
    shop
}

/// A release is rejected for an end of laws 2, and accepted once that is confirmed. Then the end is corrected.
fn end_resolved() -> Shop {
    let mut shop = Shop::new(Laws::Two);
    shop.plant.ahead_ms = -3_600_000;
    for kind in ["recall", "end-recall"] {
        shop.order(json!({"kind": kind, "part": null, "gauge": "G-3", "text": "worn"}));
    }
    let upgraded = Site::new(shop.plant.writer);
    let old = std::mem::replace(&mut shop.plant, upgraded);
    shop.plant.learn(&old);
    let recall = old.state(RECALLS).recalls().next().unwrap().id;
    for ended in [None, Some("2027-01-15T08:00:01Z")] {
        shop.carry_recalls();
        shop.order(json!({"kind": "release"}));
        shop.order(json!({"kind": "resolve", "part": null, "recall": recall, "ended": ended, "text": "from the log"}));
    }
    shop.carry_recalls();
    shop
}

pub fn valid() -> Vec<(&'static str, Vec<u8>)> {
    let resolved = |mut shop: Shop, taken| {
        shop.order(json!({"kind": "resolve", "taken": taken, "text": "asked the inspector"}));
        shop
    };
    let stories = [
        ("copies-of-one-date", repeated(&dated(value("1.5")))),
        ("copies-disagree", repeated(&value("1.5"))),
        ("copies-resolved-after", resolved(repeated(&value("1.5")), "after")),
        ("age-lost", age_lost()),
        ("age-resolved-before", resolved(age_lost(), "before")),
        ("end-resolved", end_resolved()),
    ];
    stories.map(|(name, shop)| (name, sealed(World::new(), &shop.plant, &PARTS))).into()
}

#[test]
fn they_pass_and_can_be_explained() {
    let mut reasons = std::collections::BTreeSet::new();
    for seed in 0..200 {
        let dossier = twinlaw_audit::Dossier::open(export(seed).into(), None)
            .unwrap_or_else(|fault| panic!("seed {seed}: {fault}"));
        let why = dossier.as_exported().why();
        reasons
            .extend(["only one copy saw", "whose age no plant knew"].into_iter().filter(|words| why.contains(words)));
    }
    assert_eq!(reasons.len(), 2);
}
