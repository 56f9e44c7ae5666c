//! Tablets that stay connected, and send each patch as it is recorded.

use serde_json::json;
use twinlaw_history::SealNumber;
use twinlaw_sim::{NodeId, Site, Timing, World};

const TABLETS: usize = 200;

fn count(world: &mut World, tablet: NodeId, part: &str) {
    world.record(tablet, &json!({"kind": "count", "part": part, "counter": "n", "delta": 1}).to_string()).unwrap();
}

#[test]
fn patches_that_come_together_share_commits_and_reach_whoever_follows_them() {
    let mut world = World::new(3);
    let plant = world.add_plant("plant", &[]);
    let tablets: Vec<_> = (0..TABLETS).map(|index| world.add_tablet(&format!("tablet-{index}"), &[plant])).collect();
    // Two tablets to a part, so each must hear of the other's patch though it is not told of its own.
    let part = |index: usize| format!("P{}", index / 2);
    tablets.iter().enumerate().for_each(|(index, tablet)| world.follow(*tablet, &[&part(index)]).unwrap());
    world.run_until_quiet();

    let before = world.disk(plant).operations();
    tablets.iter().enumerate().for_each(|(index, tablet)| count(&mut world, *tablet, &part(index)));
    world.run_until_quiet();
    let operations = world.disk(plant).operations() - before;
    // Each patch is one write, and a commit of its own would be three more operations.
    assert!(operations < 3 * TABLETS as u64, "{operations} disk operations for {TABLETS} patches");
    assert_eq!(world.replica(plant).entries(), TABLETS as u64);
    for (index, tablet) in tablets.iter().enumerate() {
        assert_eq!(world.replica(*tablet).entries(), 2);
        assert_eq!(world.read(*tablet, &part(index)).unwrap(), world.read(plant, &part(index)).unwrap());
    }
}

#[test]
fn a_tablet_with_two_links_to_a_plant_hears_of_changes_whichever_ends() {
    for (lost, seed) in [(0, 1), (1, 1), (0, 2), (1, 2)] {
        let mut world = World::new(seed);
        let plant = world.add_plant("plant", &[]);
        let [tablet, writer] = ["tablet", "writer"].map(|name| world.add_tablet(name, &[]));
        world.follow(tablet, &["A"]).unwrap();
        world.move_to(plant, "wireless:1");
        world.config(tablet).peers = vec![world.address(plant), "wireless:1".to_owned()];
        world.restart(tablet);
        world.run_until_quiet();
        world.drop_one_connection(tablet, lost);
        world.run_until_quiet();
        count(&mut world, writer, "A");
        world.sync(writer, plant).unwrap();
        world.run_until_quiet();
        assert_eq!(world.read(tablet, "A"), world.read(plant, "A"));
    }
}

#[test]
fn values_that_pass_share_a_seal_and_anything_else_takes_them_along_at_once() {
    let value = |value: &str| json!({"kind": "measure", "part": "A", "characteristic": "C", "value": value});
    let with_limit = |mut patch: serde_json::Value| {
        patch["upper"] = "10".into();
        patch
    };
    let mut world = World::new(1);
    let plant = world.add_plant("plant", &[]);
    let tablet = world.add_tablet("tablet", &[plant]);
    world.run_until_quiet();
    let seals = |world: &World| seals(world, plant, tablet);
    let is_delivered = |world: &World| world.read(plant, "A") == world.read(tablet, "A");
    for _ in 0..40 {
        world.run_for(250);
        world.record(tablet, &with_limit(value("9")).to_string()).unwrap();
    }
    assert!(world.run_until(2_100, is_delivered));
    assert!(seals(&world) <= 7, "{} seals", seals(&world));

    // A failure, a value that nothing judges, and a patch of another kind.
    for other in [with_limit(value("11")), value("9"), json!({"kind": "note", "part": "A", "text": "burr"})] {
        world.record(tablet, &with_limit(value("9")).to_string()).unwrap();
        assert!(!world.run_until(500, is_delivered));
        world.record(tablet, &other.to_string()).unwrap();
        world.record(tablet, &with_limit(value("9")).to_string()).unwrap();
        let before = seals(&world);
        assert!(world.run_until(200, |world| seals(world) > before), "{other}");
    }
}

/// Two sites of three plants, and tablets at each plant that have all delivered before.
fn busy_benches() -> (World, Vec<NodeId>, Vec<NodeId>) {
    let mut world = World::new(1);
    world.timing = Timing { jitter_ms: 0, job_ms: 1, stall_ms: 1, ..Timing::default() };
    let plants = world.add_sites(&[(Site(0), 3), (Site(10), 3)]);
    world.run_for(5_000);
    let connect = |index: usize| {
        let plant = plants[index % plants.len()];
        let tablet = world.add_tablet(&format!("tablet-{index}"), &[plant]);
        world.set_distance(tablet, plant, 0);
        measure(&mut world, tablet, &format!("P{index}"), "9");
        tablet
    };
    let tablets = Vec::from_iter((0..TABLETS).map(connect));
    world.run_for(5_000);
    (world, plants, tablets)
}

/// A value over 10 fails.
fn measure(world: &mut World, tablet: NodeId, part: &str, value: &str) {
    let patch = json!({"kind": "measure", "part": part, "characteristic": "C", "value": value, "upper": "10"});
    world.record(tablet, &patch.to_string()).unwrap();
}

fn seals(world: &World, plant: NodeId, writer: NodeId) -> u64 {
    world.replica(plant).store().snapshot().tips(world.identity(writer).id())[0].number.0
}

#[test]
fn a_trickle_of_passing_values_shares_commits_and_ticks_and_a_failure_waits_for_neither() {
    let (mut world, plants, tablets) = busy_benches();
    let work =
        |world: &World| Vec::from_iter(plants.iter().map(|it| (world.disk(*it).syncs(), seals(world, *it, *it))));
    let (before, began_ms) = (work(&world), world.now_ms());
    let mut longest_ms = [0; 2];
    let mut open = Vec::new();
    for step in 0..TABLETS + 300 {
        if let Some(tablet) = tablets.get(step) {
            let fails = step % 50 == 49;
            measure(&mut world, *tablet, &format!("P{step}"), if fails { "11" } else { "9" });
            open.push((*tablet, fails, world.now_ms()));
        }
        world.run_for(if step < TABLETS { 2 } else { 1 });
        let is_everywhere =
            |(tablet, ..): &mut (_, _, _)| plants.iter().all(|plant| seals(&world, *plant, *tablet) == 2);
        for (_, fails, recorded_ms) in open.extract_if(.., is_everywhere) {
            longest_ms[usize::from(fails)] = longest_ms[usize::from(fails)].max(world.now_ms() - recorded_ms);
        }
    }
    assert!(open.is_empty() && longest_ms[0] < 150 && longest_ms[1] < 40, "{longest_ms:?}");
    world.run_for(1_000);
    for ((syncs, ticks), (syncs_before, ticks_before)) in work(&world).into_iter().zip(before) {
        let (syncs, ticks) = (syncs - syncs_before, ticks - ticks_before);
        assert!(syncs < 130 && ticks <= 3, "{syncs} syncs and {ticks} ticks in {} ms", world.now_ms() - began_ms);
    }
    for tablet in tablets {
        let (log, writer) = (world.replica(plants[0]).store().snapshot(), world.identity(tablet).id());
        assert_eq!(log.witnesses(writer, SealNumber(2), 9).unwrap().len(), 1, "each seal is still witnessed");
    }
}

#[test]
fn a_tablet_that_delivers_values_is_not_pinged_and_learns_that_two_plants_have_them() {
    let (mut world, _, tablets) = busy_benches();
    world.take_traffic();
    for _ in 0..10 {
        measure(&mut world, tablets[0], "P0", "9");
        world.run_for(2_000);
    }
    world.run_for(2_000);
    let traffic = world.take_traffic();
    assert!(traffic[&tablets[0]].get("Ping").is_none_or(|pings| *pings <= 1), "{:?}", traffic[&tablets[0]]);
    assert!(traffic.values().all(|counts| !counts.contains_key("CopyPhotos")), "no value has a photo");
    world.run_for(30_000);
    let traffic = &world.take_traffic()[&tablets[0]];
    assert!(traffic["Ping"] >= 6 && traffic["Offers"] == 1, "the first answer says that it is safe: {traffic:?}");
}
