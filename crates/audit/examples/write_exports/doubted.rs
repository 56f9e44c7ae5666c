//! Histories in which it is in doubt which came first.

use crate::world::*;
use twinlaw_history::{Item, Run};
use twinlaw_laws::testing::{Site, doubting};
use twinlaw_laws::{Laws, RECALLS};

const WRITERS: [&str; 3] = [NORTH, SOUTH, ANA];

/// Seals each run that `site` holds, and exports its lanes.
fn sealed(mut world: World, site: &Site) -> Vec<u8> {
    world.laws = Laws::Four;
    world.plans.extend(site.plans.clone());
    for run in &site.log {
        let writer = WRITERS.into_iter().find(|name| world.identity(name).id() == run.writer()).unwrap();
        WRITERS
            .iter()
            .for_each(|name| _ = world.node(name).lanes.entry(run.part().to_owned()).or_default().add(run.clone()));
        world.seal(writer, vec![Item::Run(Run::clone(run))], false);
    }
    let parts = ["P", "A", RECALLS].into_iter().filter(|part| site.parts().any(|held| held == *part));
    world.draft(NORTH, &Vec::from_iter(parts)).sign()
}

pub fn export(seed: u64) -> Vec<u8> {
    let world = World::new();
    let [north, south, tablet] = WRITERS.map(|name| world.identity(name).id());
    sealed(world, &doubting(seed, [north, south], tablet))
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
