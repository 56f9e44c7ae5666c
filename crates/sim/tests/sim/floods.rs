//! Many shifts at once, at a distance, and beside slow tablets. All times are virtual.

use serde_json::json;
use twinlaw_sim::{NodeId, Site, World};

/// One way.
const FAR_MS: u64 = 100;

/// Quick machines on links of 1 Gbit/s, so that only round trips and waits take time.
fn fleet(sites: &[(Site, usize)]) -> (World, Vec<NodeId>) {
    let mut world = World::new(1);
    let timing = &mut world.timing;
    (timing.jitter_ms, timing.job_ms, timing.stall_ms, timing.bytes_per_ms) = (0, 1, 1, 125_000);
    let plants = world.add_sites(sites);
    world.run_for(30_000);
    (world, plants)
}

/// A tablet at the first site with one entry for each 750 bytes of its shift, which is on a part with its own name.
fn with_shift(world: &mut World, name: &str, entries: u64) -> NodeId {
    let tablet = world.add_tablet(name, &[]);
    let mut rng = fastrand::Rng::with_seed(world.nodes().count() as u64);
    let text = |_| String::from_iter((0..1_000).map(|_| rng.alphanumeric()));
    let notes =
        (0..entries).map(text).map(|text| json!({"kind": "note", "part": name, "text": text}).to_string() + "\n");
    world.place(&[tablet], Site(0));
    world.follow(tablet, &[name]).unwrap();
    world.record(tablet, &String::from_iter(notes)).unwrap();
    tablet
}

fn with_shifts(world: &mut World, count: u64, entries: u64) -> Vec<NodeId> {
    (0..count).map(|n| with_shift(world, &format!("T{n}"), entries)).collect()
}

/// How long it takes until each of these plants has so many entries.
fn time_to_hold(world: &mut World, plants: &[NodeId], entries: u64) -> u64 {
    let began_ms = world.now_ms();
    assert!(world.run_until(60_000, |world| plants.iter().all(|plant| world.replica(*plant).entries() >= entries)));
    world.now_ms() - began_ms
}

#[test]
fn many_small_shifts_reach_a_far_plant_in_three_crossings() {
    let (mut world, plants) = fleet(&[(Site(0), 1), (Site(FAR_MS), 1)]);
    for tablet in with_shifts(&mut world, 150, 30) {
        world.begin_sync(tablet, plants[0]);
    }
    let took_ms = time_to_hold(&mut world, &plants, 150 * 30);
    assert!(took_ms < 4 * FAR_MS, "{took_ms} ms");
}

#[test]
fn plants_take_a_flood_in_one_order_so_that_shifts_settle_while_it_lasts() {
    let (mut world, plants) = fleet(&[(Site(0), 5)]);
    plants[1..].iter().for_each(|plant| world.set_rate(plants[0], *plant, 40_000));
    for tablet in with_shifts(&mut world, 80, 300) {
        world.begin_sync(tablet, plants[0]);
    }
    time_to_hold(&mut world, &plants, 40 * 300);
    let is_everywhere = |n: &u64| plants.iter().all(|plant| world.read(*plant, &format!("T{n}")).is_ok());
    let everywhere = (0..80).filter(is_everywhere).count();
    // Tablets are referred, so each plant also has some of the latest.
    assert!(everywhere >= 28, "each plant has 40 shifts, and {everywhere} are at all of them");
}

#[test]
fn slow_tablets_do_not_hold_up_another_sync() {
    for (entries, limit_ms) in [(5, 30), (200, 500)] {
        let (mut world, plants) = fleet(&[(Site(0), 1)]);
        let quick = with_shift(&mut world, "quick", entries);
        for slow in with_shifts(&mut world, 100, 200) {
            world.set_rate(slow, plants[0], 20);
            world.begin_sync(slow, plants[0]);
        }
        world.run_for(50);
        let saved_ms = world.sync(quick, plants[0]).unwrap().saved_ms;
        assert!(saved_ms < limit_ms, "{entries} entries took {saved_ms} ms");
    }
}

#[test]
fn shifts_reach_every_other_plant_soon_whichever_loses_power() {
    for (lost, flood_bytes) in (1..6).flat_map(|lost| [(lost, u64::MAX), (lost, 0)]) {
        let (mut world, mut plants) = fleet(&[(Site(0), 3), (Site(FAR_MS), 3)]);
        world.config(plants[0]).tuning.flood_bytes = flood_bytes.min(world.tuning.flood_bytes);
        world.restart(plants[0]);
        world.run_for(10_000);
        let lost = plants.remove(lost);
        let mut longest_ms = 0;
        for (n, tablet) in (0..).zip(with_shifts(&mut world, 40, 100)) {
            world.begin_sync(tablet, plants[0]);
            world.run_for(100);
            if n == 10 {
                world.isolate(&[lost]);
                world.crash(lost);
            }
            let is_everywhere = |n: &u64| plants.iter().all(|plant| world.read(*plant, &format!("T{n}")).is_ok());
            longest_ms = longest_ms.max(100 * (0..=n).skip_while(is_everywhere).count());
        }
        assert!(longest_ms < 3_000, "{longest_ms} ms without {lost}");
    }
}
