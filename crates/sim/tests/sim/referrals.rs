//! A plant at which many tablets arrive at once shares them with its site.

use serde_json::json;
use std::collections::BTreeMap;
use twinlaw_sim::{NodeId, Site, World};

const TABLETS: usize = 60;

/// Three plants at one site and one far away, and tablets that each have a patch and a list.
fn fleet() -> (World, Vec<NodeId>, Vec<NodeId>) {
    let mut world = World::new(3);
    let plants = world.add_sites(&[(Site(0), 3), (Site(40), 1)]);
    world.run_until_quiet();
    let hold =
        json!({"key": "h", "by": "quality", "steps": [{"kind": "hold", "part": "A", "ref": "H", "text": "wait"}]});
    world.order(plants[0], &hold.to_string()).unwrap();
    let tablets = Vec::from_iter((0..TABLETS).map(|index| world.add_tablet(&format!("tablet-{index}"), &[])));
    world.place(&tablets, Site(5));
    for tablet in &tablets {
        world.follow(*tablet, &["A"]).unwrap();
        world.record(*tablet, r#"{"kind":"count","part":"B","counter":"n","delta":1}"#).unwrap();
    }
    world.run_until_quiet();
    (world, plants, tablets)
}

/// Has all tablets sync with the first plant at once. Returns how many each plant served, and the time that it took.
fn flood(world: &mut World, plants: &[NodeId], tablets: &[NodeId]) -> (BTreeMap<String, usize>, u64) {
    let (began_ms, mut served) = (world.now_ms(), BTreeMap::new());
    let syncs = Vec::from_iter(tablets.iter().map(|tablet| world.begin_sync(*tablet, plants[0])));
    syncs.into_iter().for_each(|sync| *served.entry(world.wait(sync).unwrap().peer).or_default() += 1);
    let time_ms = world.now_ms() - began_ms;
    tablets.iter().for_each(|tablet| assert_eq!(world.read(*tablet, "A").unwrap()["status"], "held"));
    world.run_until_quiet();
    assert_eq!(world.read(plants[3], "B").unwrap()["counters"]["n"], TABLETS.to_string());
    (served, time_ms)
}

#[test]
fn a_flood_is_shared_over_the_site_and_no_further() {
    let (mut world, plants, tablets) = fleet();
    let (served, _) = flood(&mut world, &plants, &tablets);
    let near = plants[..3].iter().map(|plant| served[world.identity(*plant).enrolment().name()]);
    assert!(near.clone().sum::<usize>() == TABLETS && near.min() >= Some(TABLETS / 6), "{served:?}");
}

#[test]
fn tablets_that_come_one_by_one_stay_and_so_do_those_that_the_plant_knows() {
    let (mut world, plants, tablets) = fleet();
    let home = world.identity(plants[0]).enrolment().name().to_owned();
    tablets.iter().for_each(|tablet| assert_eq!(world.sync(*tablet, plants[0]).unwrap().peer, home));
    tablets.iter().for_each(|tablet| _ = world.record(*tablet, r#"{"kind":"note","part":"C","text":"more"}"#).unwrap());
    assert_eq!(flood(&mut world, &plants, &tablets).0, [(home, TABLETS)].into());
}

#[test]
fn a_tablet_that_cannot_reach_the_mate_comes_back_and_does_not_try_again() {
    let (mut world, plants, tablets) = fleet();
    tablets.iter().for_each(|tablet| plants[1..].iter().for_each(|mate| world.cut(*tablet, *mate)));
    let (served, first_ms) = flood(&mut world, &plants, &tablets);
    assert!(served.len() == 1 && (500..2_000).contains(&first_ms), "{served:?} in {first_ms} ms");
    // Each flood teaches most of those that have not tried yet.
    let mut again = |part: usize| {
        tablets.iter().for_each(|tablet| world.follow(*tablet, &["A", &part.to_string()]).unwrap());
        flood(&mut world, &plants, &tablets).1
    };
    assert!((0..12).any(|part| again(part) < 500));
}

#[test]
fn a_plant_that_is_still_catching_up_refers_even_one_tablet() {
    let (mut world, plants, tablets) = fleet();
    world.run_for(10_000);
    // Of its keepers, it then hears too few to start.
    world.isolate(&[plants[3]]);
    world.cut(plants[0], plants[2]);
    world.restart(plants[0]);
    world.run_for(3_000);
    assert!(!world.replica(plants[0]).is_ready());
    assert_eq!(world.sync(tablets[0], plants[0]).unwrap().peer, world.identity(plants[1]).enrolment().name());
    assert_eq!(world.read(tablets[0], "A").unwrap()["status"], "held");
}

#[test]
fn a_plant_that_is_still_catching_up_refers_the_tablets_that_knew_it() {
    let (mut world, plants, tablets) = fleet();
    world.sync(tablets[0], plants[0]).unwrap();
    world.run_for(10_000);
    world.isolate(&[plants[3]]);
    world.cut(plants[0], plants[2]);
    world.restart(plants[0]);
    world.run_for(3_000);
    assert!(!world.replica(plants[0]).is_ready());
    assert_eq!(world.sync(tablets[0], plants[0]).unwrap().peer, world.identity(plants[1]).enrolment().name());
}

/// The first two plants are full. Eight shifts come one by one, and then a sync after a pause. Says which plant served each.
fn served_in_shift_change(world: &mut World, plants: &[NodeId], tablets: &[NodeId]) -> Vec<usize> {
    let name = |world: &World, plant: NodeId| world.identity(plant).enrolment().name().to_owned();
    let shift = String::from_iter([r#"{"kind":"count","part":"C","counter":"n","delta":1}"#, "\n"].repeat(1_000));
    [plants[0], plants[1]].into_iter().for_each(|plant| world.slow_down(plant, 1));
    let mut served = Vec::new();
    for tablet in &tablets[..8] {
        world.record(*tablet, &shift).unwrap();
        served.push(world.sync(*tablet, plants[0]).unwrap().peer);
        assert_eq!(world.read(*tablet, "A").unwrap()["status"], "held");
        world.run_for(300);
    }
    world.run_for(6_000);
    served.push(world.sync(tablets[8], plants[0]).unwrap().peer);
    served.iter().map(|peer| plants.iter().position(|plant| name(world, *plant) == *peer).unwrap()).collect()
}

#[test]
fn in_a_shift_change_a_full_plant_refers_tablets_that_come_one_by_one() {
    let (mut world, plants, tablets) = fleet();
    assert_eq!(served_in_shift_change(&mut world, &plants, &tablets), [0, 0, 0, 0, 0, 2, 2, 2, 0]);
}

#[test]
fn a_full_plant_keeps_a_tablet_for_which_another_handshake_would_take_long() {
    let (mut world, plants, tablets) = fleet();
    world.place(&tablets[5..], Site(50));
    assert_eq!(served_in_shift_change(&mut world, &plants, &tablets), [0; 9]);
}

/// The first plant has just started, and cannot reach the others.
fn site_with_a_starting_plant(sites: &[(Site, usize)]) -> (World, Vec<NodeId>, NodeId) {
    let mut world = World::new(1);
    let plants = world.add_sites(sites);
    world.run_for(5_000);
    world.order(plants[0], &crate::keepers::hold("A")).unwrap();
    world.crash(plants[0]);
    world.isolate(&plants[..1]);
    world.start(plants[0]).unwrap();
    let tablet = world.add_tablet("t", &[]);
    world.follow(tablet, &["A"]).unwrap();
    (world, plants, tablet)
}

#[test]
fn a_starting_plant_refers_a_waiting_tablet_as_soon_as_it_finds_a_mate() {
    let (mut world, plants, tablet) = site_with_a_starting_plant(&[(Site(0), 5)]);
    let sync = world.begin_sync(tablet, plants[0]);
    world.run_for(100);
    world.heal_between(plants[0], plants[1]);
    assert_eq!(world.wait(sync).unwrap().peer, world.identity(plants[1]).enrolment().name());
}

#[test]
fn a_tablet_whose_first_sync_waited_for_a_starting_plant_learns_of_the_others() {
    let (mut world, plants, tablet) = site_with_a_starting_plant(&[(Site(0), 1), (Site(20), 2)]);
    let sync = world.begin_sync(tablet, plants[0]);
    world.run_for(100);
    world.heal();
    world.wait(sync).unwrap();
    world.crash(plants[0]);
    let first = twinlaw_exchange::SyncWith::First(world.address(plants[0]));
    let sync = world.begin(tablet, |core, reply| core.sync(first, reply));
    world.wait(sync).unwrap();
}
