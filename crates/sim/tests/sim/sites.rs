//! An order outlives its site, and a site starts by itself.

use crate::keepers::{hold, is_ready};
use serde_json::json;
use twinlaw_runtime::{Code, OrderAnswer, Result};
use twinlaw_sim::{NodeId, Site, World};

/// The first site has `size` plants, and two others have two each.
fn company(size: usize) -> (World, Vec<NodeId>, Vec<NodeId>) {
    let mut world = World::new(1);
    let mut site = world.add_sites(&[(Site(0), size), (Site(6), 2), (Site(40), 2)]);
    world.run_for(20_000);
    let others = site.split_off(size);
    (world, site, others)
}

fn name_sites(world: &mut World) {
    for plant in Vec::from_iter(world.nodes()) {
        world.config(plant).site = Some(format!("site-{}", world.site(plant).unwrap().0));
        world.restart(plant);
        world.run_for(5_000);
    }
}

fn order(world: &mut World, plant: NodeId, part: &str, options: &str) -> Result<OrderAnswer> {
    world.order(plant, &hold(part).replacen('{', &format!("{{{options}"), 1))
}

fn copies_and_sites(world: &mut World, plant: NodeId, part: &str, options: &str) -> Result<(bool, u32), Code> {
    order(world, plant, part, options).map(|it| (it.copies > 1, it.likely_sites)).map_err(|error| error.kind())
}

fn assert_takes_holds_within_15_s(world: &mut World, plants: &[NodeId]) {
    plants.iter().for_each(|plant| world.start(*plant).unwrap());
    let are_ready = world.run_until(15_000, |world| plants.iter().all(|plant| is_ready(world, *plant)));
    assert!(are_ready, "{:?}", Vec::from_iter(plants.iter().map(|plant| world.replica(*plant).waiting_for())));
    for plant in plants {
        assert!(world.order(*plant, &hold(&format!("after-{plant}"))).unwrap().decision.answer.is_accepted());
    }
}

#[test]
fn an_order_outlives_a_site_that_is_destroyed_as_it_is_answered() {
    let (mut world, site, others) = company(5);
    assert_eq!(copies_and_sites(&mut world, site[0], "A", ""), Ok((true, 2)));
    world.isolate(&site);
    site.iter().for_each(|plant| world.wipe(*plant));
    world.run_for(10_000);
    assert!(others.iter().all(|plant| world.read(*plant, "A").unwrap()["status"] == "held"));
}

#[test]
fn a_site_that_is_cut_off_goes_on_with_one_site_unless_an_order_demands_more() {
    let (mut world, site, _) = company(5);
    name_sites(&mut world);
    assert_eq!(copies_and_sites(&mut world, site[0], "A", r#""min_sites":3,"#), Ok((true, 3)));
    assert_eq!(copies_and_sites(&mut world, site[0], "B", r#""min_sites":4,"#), Err(Code::TooFewCopies));
    world.isolate(&site);
    let cut_ms = world.now_ms();
    assert_eq!(copies_and_sites(&mut world, site[0], "C", ""), Ok((true, 1)));
    assert!(world.now_ms() - cut_ms < 5_000);
    for options in [r#""min_sites":2,"#, r#""min_copies":2,"#] {
        assert_eq!(copies_and_sites(&mut world, site[0], "D", options), Err(Code::TooFewCopies));
    }
    assert!(world.read(site[0], "D").is_err(), "it was not decided");
    assert_eq!(copies_and_sites(&mut world, site[0], "D", r#""min_copies":3,"min_sites":1,"#), Ok((true, 1)));
    world.restart(site[0]);
    assert!(world.run_until(15_000, |world| is_ready(world, site[0])));
    assert_eq!(copies_and_sites(&mut world, site[0], "E", r#""min_copies":2,"#), Err(Code::TooFewCopies));
}

#[test]
fn only_sites_with_names_are_promised() {
    let (mut world, site, _) = company(4);
    let answer = order(&mut world, site[0], "A", "").unwrap();
    assert_eq!((answer.sites, answer.likely_sites), (1, 2));
    let refusal = order(&mut world, site[0], "B", r#""min_sites":2,"#).unwrap_err();
    assert!(refusal.to_string().contains("--site"), "{refusal}");
    world.isolate(&site);
    world.restart(site[0]);
    world.run_for(15_000);
    assert_eq!(copies_and_sites(&mut world, site[0], "B", r#""min_copies":2,"#), Err(Code::TooFewCopies));
    world.heal();
    name_sites(&mut world);
    assert_eq!(order(&mut world, site[0], "B", r#""min_sites":3,"#).unwrap().sites, 3);
}

#[test]
fn a_second_copy_in_a_new_fleet_waits_for_each_plant_that_may_be_elsewhere() {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 3), (Site(50), 1)]);
    world.run_for(8_000);
    assert_eq!(copies_and_sites(&mut world, plants[0], "A", r#""min_copies":2,"#), Ok((true, 1)));
    assert!(world.read(plants[3], "A").is_ok());
    world.isolate(&plants[3..]);
    world.run_for(8_000);
    assert_eq!(copies_and_sites(&mut world, plants[0], "B", r#""min_copies":2,"#), Err(Code::TooFewCopies));
    assert_eq!(copies_and_sites(&mut world, plants[0], "B", r#""min_copies":2,"min_sites":1,"#), Ok((true, 1)));
}

#[test]
fn a_fleet_of_one_site_waits_for_no_other_though_a_mate_has_become_slow() {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 5)]);
    world.run_for(20_000);
    plants[1..].iter().for_each(|other| world.set_distance(plants[0], *other, 50));
    plants.iter().for_each(|plant| world.restart(*plant));
    world.run_for(60_000);
    for plant in plants {
        assert_eq!(copies_and_sites(&mut world, plant, &plant.to_string(), r#""min_copies":2,"#), Ok((true, 1)));
        assert_eq!(world.status(plant).unwrap().site.unwrap(), "plant-0");
    }
}

/// Starts a plant with no name for its site, and returns as soon as it is ready. Its links take `slower_ms` longer each way.
fn join(world: &mut World, site: Site, slower_ms: u64) -> NodeId {
    let plants = Vec::from_iter(world.nodes());
    let newcomer = world.add_plant("newcomer", &plants[..1]);
    world.place(&[newcomer], site);
    slow_links(world, newcomer, slower_ms);
    assert!(world.run_until(15_000, |world| is_ready(world, newcomer)));
    newcomer
}

fn slow_links(world: &mut World, plant: NodeId, slower_ms: u64) {
    for other in world.nodes() {
        let [here, there] = [plant, other].map(|it| world.site(it).unwrap().0);
        world.set_distance(plant, other, here.abs_diff(there) + slower_ms);
    }
}

#[test]
fn a_plant_that_has_just_joined_gets_its_first_order_to_a_second_site() {
    for options in ["", r#""min_copies":2,"#] {
        let (mut world, mut site, others) = company(4);
        site.push(join(&mut world, Site(0), 15));
        assert_eq!(copies_and_sites(&mut world, site[4], "A", options).map(|it| it.1 > 1), Ok(true), "{options}");
        world.isolate(&site);
        world.run_for(10_000);
        assert!(others.iter().all(|plant| world.read(*plant, "A").unwrap()["status"] == "held"));
    }
}

#[test]
fn a_plant_that_has_just_joined_a_named_site_meets_min_sites() {
    let (mut world, mut site, others) = company(4);
    name_sites(&mut world);
    let newcomer = world.enrol("newcomer", twinlaw_history::Role::Plant);
    world.set_peers(newcomer, &site[..1]);
    world.config(newcomer).site = Some("site-0".to_owned());
    world.start(newcomer).unwrap();
    world.place(&[newcomer], Site(0));
    slow_links(&mut world, newcomer, 15);
    assert!(world.run_until(15_000, |world| is_ready(world, newcomer)));
    assert!(order(&mut world, newcomer, "A", r#""min_sites":2,"#).unwrap().sites > 1);
    site.push(newcomer);
    world.isolate(&site);
    world.run_for(10_000);
    assert!(others.iter().all(|plant| world.read(*plant, "A").unwrap()["status"] == "held"));
}

#[test]
fn a_plant_that_has_just_joined_a_site_that_is_then_cut_off_refuses_what_implies_a_second_site() {
    let (mut world, mut site, _) = company(4);
    site.push(join(&mut world, Site(0), 15));
    world.run_for(800);
    world.isolate(&site);
    world.run_for(8_000);
    assert_eq!(copies_and_sites(&mut world, site[4], "A", r#""min_copies":2,"#), Err(Code::TooFewCopies));
    assert_eq!(copies_and_sites(&mut world, site[4], "B", r#""min_copies":2,"min_sites":1,"#), Ok((true, 1)));
}

#[test]
fn a_mate_that_is_slow_from_its_first_start_passes_for_no_other_site() {
    // A full queue delays each message alike, for a while. A starved machine does so unevenly, for as long as it likes.
    for (seconds, unevenness_ms) in [(25, 0), (60, 150)] {
        let mut world = World::new(1);
        let plants = world.add_sites(&[(Site(0), 4)]);
        world.run_for(20_000);
        let (newcomer, mut rng) = (join(&mut world, Site(0), 15), fastrand::Rng::with_seed(1));
        let until_ms = world.now_ms() + seconds * 1_000;
        while world.now_ms() < until_ms {
            slow_links(&mut world, newcomer, 6 + rng.u64(..=unevenness_ms));
            world.run_for(300);
        }
        for plant in [plants[0], newcomer] {
            assert_eq!(copies_and_sites(&mut world, plant, &plant.to_string(), ""), Ok((true, 1)), "{seconds}");
        }
    }
}

#[test]
fn a_plant_that_stands_alone_is_a_site_within_a_minute() {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 4), (Site(20), 1)]);
    world.run_for(60_000);
    for plant in plants {
        assert_eq!(copies_and_sites(&mut world, plant, &plant.to_string(), ""), Ok((true, 2)));
    }
}

#[test]
fn a_lucky_ping_makes_an_idle_fleet_write_nothing() {
    let mut world = World::new(1);
    world.timing.jitter_ms = 40;
    let plants = world.add_sites(&[(Site(0), 3), (Site(4), 3)]);
    for (index, plant) in plants.iter().enumerate() {
        world.config(*plant).site = Some(format!("site-{}", index / 3));
        world.restart(*plant);
    }
    world.run_for(70_000);
    let hash = world.replica(plants[0]).history_hash();
    world.run_for(200_000);
    assert_eq!(world.replica(plants[0]).history_hash(), hash);
}

#[test]
fn named_sites_go_by_their_names_however_near_they_are() {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 4)]);
    world.run_for(20_000);
    for (plant, name) in plants.iter().zip(["east", "east", "east", "west"]) {
        world.config(*plant).site = Some(name.to_owned());
        world.restart(*plant);
        world.run_for(10_000);
    }
    assert_eq!(copies_and_sites(&mut world, plants[0], "A", ""), Ok((true, 2)));
    assert!(world.read(plants[3], "A").is_ok());
    world.kill(plants[3]);
    assert_eq!(copies_and_sites(&mut world, plants[0], "B", ""), Ok((true, 1)));
}

#[test]
fn one_slow_plant_elsewhere_delays_no_receipt() {
    for slow in 0..2 {
        let (mut world, site, others) = company(5);
        world.slow_down(others[slow], 20_000);
        let began_ms = world.now_ms();
        assert_eq!(copies_and_sites(&mut world, site[0], "A", ""), Ok((true, 2)));
        assert!(world.now_ms() - began_ms < 200);
    }
}

#[test]
fn a_site_starts_after_a_power_cut_with_one_machine_dead_or_with_no_link() {
    for (size, is_cut) in [(4, false), (4, true), (5, false), (5, true), (8, false), (8, true)] {
        let (mut world, site, _) = company(size);
        site.iter().for_each(|plant| world.crash(*plant));
        if is_cut {
            world.isolate(&site);
        }
        assert_takes_holds_within_15_s(&mut world, &site[usize::from(!is_cut)..]);
    }
}

#[test]
fn a_site_that_was_shut_down_in_turn_starts_with_one_machine_dead_or_with_no_link() {
    for (size, is_cut) in [(4, false), (4, true), (5, false), (5, true), (8, false), (8, true)] {
        let (mut world, site, _) = company(size);
        for (index, plant) in site.iter().enumerate() {
            world.kill(*plant);
            site[index + 1..]
                .iter()
                .for_each(|other| _ = world.order(*other, &hold(&format!("{plant}-{other}"))).unwrap());
            world.run_for(3_000);
        }
        if is_cut {
            world.isolate(&site);
        }
        assert_takes_holds_within_15_s(&mut world, &site[..size - usize::from(!is_cut)]);
    }
}

#[test]
fn a_site_keeps_its_copies_while_its_machines_die_in_turn_until_it_has_no_quorum() {
    let (mut world, site, _) = company(5);
    for (dead, has_copies) in [(4, true), (3, true), (2, false)] {
        world.kill(site[dead]);
        world.run_for(10_000);
        assert_eq!(copies_and_sites(&mut world, site[0], &dead.to_string(), ""), Ok((has_copies, 2)));
    }
    crate::leaving::retire(&mut world, site[0], &["plant-2", "plant-3", "plant-4"]);
    world.run_for(10_000);
    assert_eq!(copies_and_sites(&mut world, site[0], "retired", ""), Ok((true, 2)));
}

#[test]
fn one_snapshot_and_one_dead_machine_hide_no_order_of_a_site_that_was_cut_off() {
    for away in 1..5 {
        let (mut world, site, _) = company(5);
        let mates = Vec::from_iter(site[1..].iter().copied().filter(|it| *it != site[away]));
        let images = [site[0], mates[0]].map(|it| (it, world.backup(it)));
        world.isolate(&site);
        world.run_for(10_000);
        world.kill(site[away]);
        assert_eq!(copies_and_sites(&mut world, site[0], "A", ""), Ok((true, 1)));
        site.iter().for_each(|plant| world.crash(*plant));
        images.iter().for_each(|(plant, image)| world.restore(*plant, image));
        world.heal();
        assert_takes_holds_within_15_s(&mut world, &[site[0], site[away], mates[0], mates[1]]);
        assert_eq!(world.read(site[0], "A").unwrap()["status"], "held");
    }
}

#[test]
fn two_snapshots_and_one_dead_machine_hide_no_order_that_another_site_has() {
    for away in 1..5 {
        let (mut world, site, _) = company(5);
        let mates = Vec::from_iter(site[1..].iter().copied().filter(|it| *it != site[away]));
        let images = [site[0], mates[0], mates[1]].map(|it| (it, world.backup(it)));
        world.kill(site[away]);
        assert_eq!(copies_and_sites(&mut world, site[0], "A", ""), Ok((true, 2)));
        world.isolate(&site);
        site.iter().for_each(|plant| world.crash(*plant));
        images.iter().for_each(|(plant, image)| world.restore(*plant, image));
        site.iter().filter(|it| **it != mates[2]).for_each(|plant| world.start(*plant).unwrap());
        assert!(!world.run_until(20_000, |world| is_ready(world, site[0])));
        world.heal();
        assert!(world.run_until(15_000, |world| is_ready(world, site[0])));
        assert_eq!(world.read(site[0], "A").unwrap()["status"], "held");
    }
}

/// Four sites of three plants, of which the third is 100 ms from the first, there and back. All plants take orders, and the
/// first gets a release every 7 ms. Returns how long the slowest of the last 100 took.
fn slowest_release_ms(harm: impl Fn(&mut World, &[NodeId])) -> u64 {
    let mut world = World::new(1);
    world.timing.stall_ms = 0;
    let plants = world.add_sites(&[(Site(0), 3), (Site(6), 3), (Site(50), 3), (Site(100), 3)]);
    world.run_for(20_000);
    harm(&mut world, &plants);
    let (mut pending, mut slowest_ms) = (Vec::new(), 0);
    for now_ms in 0..6_000 {
        if now_ms % 7 == 0 && now_ms < 5_000 {
            let part = format!("P{now_ms}");
            let revise = json!({"kind": "revise", "part": part, "revision": "1", "characteristics": []});
            let order = json!({"key": part, "by": "quality", "steps": [revise, {"kind": "release", "part": part}]});
            pending.push((now_ms, world.begin_order(plants[0], &order.to_string())));
            world.begin_order(plants[1 + now_ms as usize / 7 % 11], &hold(&format!("H{now_ms}")));
        }
        world.run_for(1);
        for (sent_ms, _) in pending.extract_if(.., |(_, it)| it.poll().is_some_and(|answer| answer.is_ok())) {
            slowest_ms = slowest_ms.max(if sent_ms >= 4_300 { now_ms - sent_ms } else { 0 });
        }
    }
    assert!(pending.is_empty());
    slowest_ms
}

#[test]
fn a_release_takes_one_round_trip_to_the_quickest_majority() {
    let slowest_ms = slowest_release_ms(|_, _| {});
    assert!((100..190).contains(&slowest_ms), "{slowest_ms}");
}

#[test]
fn a_hub_on_a_narrow_line_hands_over_to_a_mate() {
    for narrow in 3..6 {
        let slowest_ms = slowest_release_ms(|world, plants| {
            plants.iter().for_each(|other| world.set_rate(plants[narrow], *other, 12));
        });
        assert!(slowest_ms < 190, "{narrow}: {slowest_ms}");
    }
}

#[test]
fn a_plant_on_a_slow_line_delays_no_release_elsewhere() {
    for slow in 3..6 {
        let slowest_ms = slowest_release_ms(|world, plants| {
            plants.iter().for_each(|other| world.set_distance(plants[slow], *other, 250));
        });
        assert!(slowest_ms < 190, "{slow}: {slowest_ms}");
    }
}

/// Starts a plant at a named site, a millisecond from every other.
fn add_named(world: &mut World, site: &str, keepers: &[&str]) -> NodeId {
    let first = Vec::from_iter(world.nodes().take(1));
    let plant = world.enrol(&format!("plant-{}", world.nodes().count()), twinlaw_history::Role::Plant);
    world.set_peers(plant, &first);
    world.config(plant).site = Some(site.to_owned());
    world.config(plant).keepers = keepers.iter().map(|name| (*name).to_owned()).collect();
    world.start(plant).unwrap();
    world.run_for(10_000);
    plant
}

#[test]
fn a_plant_that_has_no_keepers_stands_at_its_named_site_also_for_one_that_restarts_cut_off() {
    let mut world = World::new(1);
    let [west, ..] = [(); 4].map(|()| add_named(&mut world, "west", &[]));
    let east = add_named(&mut world, "east", &["mistyped"]);
    assert_eq!(copies_and_sites(&mut world, west, "A", ""), Ok((true, 2)));
    world.isolate(&[east]);
    world.restart(west);
    world.run_for(20_000);
    assert_eq!(copies_and_sites(&mut world, west, "B", r#""min_copies":2,"#), Err(Code::TooFewCopies));
}

#[test]
fn a_plant_that_was_restored_at_another_site_counts_for_that_one_before_it_can_declare_it() {
    let mut world = World::new(1);
    let west = [(); 2].map(|()| add_named(&mut world, "west", &[]));
    let east = [(); 5].map(|()| add_named(&mut world, "east", &[]));
    let backup = world.run_backup(east[0]);
    east.into_iter().for_each(|plant| world.kill(plant));
    world.restore(east[0], &backup);
    world.config(east[0]).site = Some("west".to_owned());
    world.start(east[0]).unwrap();
    for number in 0..40 {
        world.run_for(500);
        assert_eq!(order(&mut world, west[number % 2], &format!("P{number}"), "").unwrap().likely_sites, 1);
    }
}
