//! Addresses that change, peers that are down, and disks that are full.

use serde_json::json;
use twinlaw_history::Role;
use twinlaw_sim::{NodeId, Site, World};

fn is_meshed(world: &mut World, plants: &[NodeId]) -> bool {
    plants.iter().all(|plant| {
        let status = world.status(*plant).unwrap();
        let peers = &status.exchange.peers;
        status.ready && peers.len() == plants.len() - 1 && peers.iter().all(|peer| peer.connected)
    })
}

#[test]
fn plants_find_each_other_however_their_addresses_change() {
    for seed in 0..12 {
        let (mut world, mut rng) = (World::new(seed), fastrand::Rng::with_seed(seed));
        // Each is told only the first one's name.
        let plants = Vec::from_iter((0..5).map(|n| world.enrol(&format!("plant-{n}"), Role::Plant)));
        plants[1..].iter().for_each(|plant| world.set_peers(*plant, &plants[..1]));
        let mut addresses = Vec::from_iter((0..plants.len() + seed as usize % 4).map(|n| format!("10.0.0.{n}:1")));
        for _ in 0..3 {
            rng.shuffle(&mut addresses);
            plants.iter().zip(&addresses).for_each(|(plant, address)| world.move_to(*plant, address));
            plants.iter().for_each(|plant| world.start(*plant).unwrap());
            world.run_for(10_000);
            assert!(is_meshed(&mut world, &plants), "seed {seed}, at {addresses:?}");
            plants.iter().for_each(|plant| world.kill(*plant));
        }
    }
}

#[test]
fn plants_that_have_long_been_refused_dial_again_within_a_second() {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 8)]);
    world.run_until_quiet();
    // It knows nobody's address, so it is the others that must dial.
    world.kill(plants[7]);
    world.wipe(plants[7]);
    world.set_peers(plants[7], &[]);
    plants[1..7].iter().for_each(|plant| world.kill(*plant));
    for _ in 0..5 {
        world.run_for(30_000);
        world.start(plants[7]).unwrap();
        world.run_for(700);
        assert!(world.status(plants[7]).unwrap().exchange.peers.iter().any(|peer| peer.connected));
        world.kill(plants[7]);
        world.wipe(plants[7]);
    }
}

#[test]
fn a_sync_uses_a_peer_that_answers_and_names_all_if_none_does() {
    let mut world = World::new(2);
    let plants = world.add_sites(&[(Site(0), 3)]);
    let tablet = world.add_tablet("bay", &plants);
    world.run_until_quiet();
    let sync = |world: &mut World| {
        let pending = world.begin(tablet, |core, reply| core.sync(None, reply));
        world.wait(pending)
    };
    assert_eq!(sync(&mut world).unwrap().peer, "plant-0");
    world.crash(plants[0]);
    assert_eq!(sync(&mut world).unwrap().peer, "plant-1");

    world.cut(tablet, plants[1]);
    world.run_for(30_000);
    let began_ms = world.now_ms();
    assert_eq!(sync(&mut world).unwrap().peer, "plant-2");
    assert!(world.now_ms() - began_ms < 1_000, "it waited for a peer that is known to be silent");

    world.kill(plants[2]);
    let error = sync(&mut world).unwrap_err().to_string();
    assert!(plants.iter().all(|plant| error.contains(&world.address(*plant))), "{error}");
}

#[test]
fn a_plant_that_waits_says_whom_it_cannot_reach() {
    let mut world = World::new(3);
    let plants = world.add_sites(&[(Site(0), 5)]);
    world.run_until_quiet();
    plants[1..4].iter().for_each(|other| world.cut(plants[4], *other));
    world.kill(plants[4]);
    world.wipe(plants[4]);
    world.start(plants[4]).unwrap();
    world.run_for(20_000);
    let hold = json!({"key": "h", "by": "q", "steps": [{"kind": "hold", "part": "A", "ref": "H", "text": "wait"}]});
    let refusal = world.order(plants[4], &hold.to_string()).unwrap_err().to_string();
    let cause = format!("cannot reach plant-1 at {} (the dial timed out)", world.address(plants[1]));
    for reason in [refusal, world.status(plants[4]).unwrap().waiting_for.unwrap()] {
        assert!(reason.contains(&cause) && !reason.contains("plant-0 at"), "{reason}");
    }
}

#[test]
fn a_full_node_fetches_the_same_history_ever_less_often_and_catches_up_with_room() {
    for (which, full) in ["a tablet with a list", "the tablet's plant", "another plant"].into_iter().enumerate() {
        let (mut world, mut rng) = (World::new(4), fastrand::Rng::with_seed(4));
        let plants = world.add_sites(&[(Site(0), 6)]);
        let (writer, reader) = (world.add_tablet("writer", &plants[..1]), world.add_tablet("reader", &plants[..1]));
        world.follow(reader, &["A"]).unwrap();
        world.run_until_quiet();
        let node = [reader, plants[0], plants[5]][which];
        world.disk(node).set_capacity(Some(0));
        let mut note =
            || json!({"kind": "note", "part": "A", "text": String::from_iter((0..1_000).map(|_| rng.alphanumeric()))});
        let shift = String::from_iter((0..1_000).map(|_| format!("{}\n", note())));
        world.record(writer, &shift).unwrap();
        world.run_for(60_000);
        let received = |world: &World| world.nodes().map(|other| world.bytes_sent_between(other, node)).sum::<u64>();
        let before = received(&world);
        world.run_for(120_000);
        let copies = (received(&world) - before) / 750_000;
        assert!(copies <= 10 && world.read(node, "A").is_err(), "{full} fetched {copies} copies");
        world.disk(node).set_capacity(None);
        assert!(world.run_until(35_000, |world| world.read(node, "A").is_ok()), "{full}");
    }
}

#[test]
fn a_dead_plant_stays_as_far_behind_through_the_restarts_of_one_that_watches_it() {
    let mut world = World::new(5);
    let plants = world.add_sites(&[(Site(0), 5)]);
    world.run_until_quiet();
    world.kill(plants[4]);
    world.order(plants[0], &crate::keepers::hold("A")).unwrap();
    world.run_for(600_000);
    let behind = |world: &mut World| {
        let peers = world.status(plants[0]).unwrap().exchange.peers;
        let dead = peers.into_iter().find(|peer| peer.name.as_deref() == Some("plant-4")).unwrap();
        (dead.behind_since_ms.map(|since_ms| since_ms / 1_000), dead.behind_entries)
    };
    let before = behind(&mut world);
    assert!(before.0.is_some() && before.1 == Some(2), "{before:?}");
    for _ in 0..2 {
        world.restart(plants[0]);
        world.run_for(20_000);
        assert_eq!(behind(&mut world), before);
    }
    world.start(plants[4]).unwrap();
    world.run_for(30_000);
    assert_eq!(behind(&mut world), (None, Some(0)));
}
