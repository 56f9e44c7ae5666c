//! Nodes find the fleet's plants through names and through each other, and tablets outlive their site.

use crate::split_fleet::{count, hold};
use twinlaw_history::Role;
use twinlaw_sim::{NodeId, Site, World};

const NAME: &str = "plants.example:1";

/// Three plants at each of three sites. The nearest to the first is the last.
fn sites() -> (World, Vec<NodeId>) {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 3), (Site(90), 3), (Site(15), 3)]);
    world.run_until_quiet();
    (world, plants)
}

fn tablet_at_home(world: &mut World, peers: &[NodeId]) -> NodeId {
    let tablet = world.add_tablet("bay", peers);
    world.place(&[tablet], Site(0));
    tablet
}

fn linked(world: &mut World, node: NodeId) -> Vec<NodeId> {
    let peers = world.status(node).unwrap().exchange.peers;
    let is_linked = |name: &str| peers.iter().any(|peer| peer.connected && peer.name.as_deref() == Some(name));
    world.nodes().filter(|other| is_linked(world.identity(*other).enrolment().name())).collect()
}

#[test]
fn a_tablet_whose_site_is_gone_delivers_to_the_nearest_other_and_comes_back() {
    for restarts in [false, true] {
        let (mut world, plants) = sites();
        let tablet = tablet_at_home(&mut world, &plants[..2]);
        world.run_for(3_000);
        plants[..3].iter().for_each(|plant| world.isolate(&[*plant]));
        restarts.then(|| world.restart(tablet));
        count(&mut world, tablet, "A");
        assert!(world.run_until(20_000, |world| world.read(plants[4], "A").is_ok()));
        world.run_for(25_000);
        let linked_to = linked(&mut world, tablet);
        assert!(matches!(linked_to[..], [plant] if plants[6..].contains(&plant)), "{linked_to:?}");
        world.heal();
        world.run_for(10_000);
        assert_eq!(linked(&mut world, tablet), plants[..2]);
    }
}

#[test]
fn a_tablet_whose_plant_is_cut_off_also_hears_a_plant_beyond_the_cut() {
    let (mut world, plants) = sites();
    let tablet = tablet_at_home(&mut world, &plants[..1]);
    world.follow(tablet, &["A"]).unwrap();
    world.run_for(3_000);
    plants[..3].iter().for_each(|here| plants[3..].iter().for_each(|there| world.cut(*here, *there)));
    world.order(plants[4], &crate::keepers::hold("A")).unwrap();
    assert!(world.run_until(60_000, |world| world.read(tablet, "A").is_ok_and(|it| it["status"] == "held")));
    world.heal();
    world.run_for(60_000);
    assert_eq!(linked(&mut world, tablet), plants[..1]);
}

#[test]
fn a_tablet_that_was_offline_while_its_site_went_ends_at_the_nearest_other() {
    for offline_ms in (60_000..80_000).step_by(4_000) {
        let (mut world, plants) = sites();
        let tablet = tablet_at_home(&mut world, &plants[..1]);
        world.run_for(3_000);
        world.isolate(&[tablet]);
        world.run_for(offline_ms);
        count(&mut world, tablet, "A");
        plants[3..].iter().for_each(|plant| world.heal_between(tablet, *plant));
        assert!(world.run_until(30_000, |world| world.read(plants[4], "A").is_ok()));
        world.run_for(25_000);
        let linked_to = linked(&mut world, tablet);
        assert!(matches!(linked_to[..], [plant] if plants[6..].contains(&plant)), "{linked_to:?}");
    }
}

#[test]
fn a_tablet_with_no_peer_stays_offline_and_its_sync_goes_to_the_nearest_plant_that_is_left() {
    let (mut world, plants) = sites();
    let tablet = tablet_at_home(&mut world, &[]);
    world.sync(tablet, plants[0]).unwrap();
    world.run_for(1_000);
    plants[..3].iter().for_each(|plant| world.isolate(&[*plant]));
    world.restart(tablet);
    count(&mut world, tablet, "A");
    world.run_for(30_000);
    assert!(world.read(plants[6], "A").is_err());
    let (began_ms, pending) = (world.now_ms(), world.begin(tablet, |core, reply| core.sync(None, reply)));
    let peer = world.wait(pending).unwrap().peer;
    assert!(plants[6..].iter().any(|plant| world.identity(*plant).enrolment().name() == peer));
    assert!(world.now_ms() < began_ms + 10_000);
}

#[test]
fn a_tablet_still_knows_where_a_plant_is_after_that_plant_has_called_it() {
    let mut world = World::new(1);
    let plants = world.add_sites(&[(Site(0), 1), (Site(15), 1)]);
    world.run_until_quiet();
    let tablet = tablet_at_home(&mut world, &plants[..1]);
    world.run_for(3_000);
    world.cut(tablet, plants[0]);
    // A tablet asks for the caller's list only if it has something to deliver.
    count(&mut world, tablet, "A");
    world.sync(plants[1], tablet).unwrap();
    count(&mut world, tablet, "B");
    assert!(world.run_until(30_000, |world| world.read(plants[1], "B").is_ok()));
}

#[test]
fn a_tablet_goes_on_from_a_plant_whose_disk_is_full() {
    let (mut world, plants) = sites();
    let tablet = tablet_at_home(&mut world, &plants[..1]);
    world.run_for(3_000);
    world.disk(plants[0]).set_capacity(Some(0));
    let text = String::from_iter((0..200_000).map(|n| fastrand::Rng::with_seed(n).alphanumeric()));
    world.record(tablet, &serde_json::json!({"kind": "note", "part": "A", "text": text}).to_string()).unwrap();
    assert!(world.run_until(20_000, |world| world.read(plants[4], "A").is_ok()));
}

#[test]
fn a_plant_whose_own_address_comes_first_under_its_peers_name_founds_no_fleet() {
    for is_cut_off in [false, true] {
        let (mut world, plants) = sites();
        world.order(plants[0], &hold("A")).unwrap();
        let new = world.enrol("new", Role::Plant);
        world.list_under(NAME, &[new, plants[0], plants[1]]);
        world.config(new).peers = vec![NAME.to_owned()];
        is_cut_off.then(|| world.isolate(&[new]));
        world.start(new).unwrap();
        if is_cut_off {
            assert!(!world.run_until(60_000, |world| world.replica(new).is_ready()));
            world.heal();
        }
        assert!(world.run_until(20_000, |world| world.replica(new).is_ready()));
        assert_eq!(world.read(new, "A").unwrap()["status"], "held");
    }
}

#[test]
fn plants_that_all_have_one_name_as_their_peer_found_one_fleet() {
    for size in [1, 4] {
        let mut world = World::new(1);
        let plants = Vec::from_iter((0..size).map(|n| world.enrol(&format!("plant-{n}"), Role::Plant)));
        world.list_under(NAME, &plants);
        for plant in &plants {
            world.config(*plant).peers = vec![NAME.to_owned()];
            world.start(*plant).unwrap();
            world.run_for(6_000);
            assert_eq!(world.replica(plants[0]).is_ready(), Some(plant) == plants.last());
        }
        plants.iter().for_each(|plant| assert_eq!(linked(&mut world, *plant).len(), size - 1));
    }
}

/// The plant answers a second link only when it next tries to save, and so that link looks sound for a while.
#[test]
fn a_tablet_does_not_fall_back_on_the_failing_plant_that_its_peers_name_lists_first() {
    let mut late = Vec::new();
    for (seed, is_full) in (1..=8).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut world = World::new(seed);
        let plants = world.add_sites(&[(Site(0), 3)]);
        world.run_until_quiet();
        let tablet = world.enrol("bay", Role::Tablet);
        world.list_under(NAME, &plants);
        world.config(tablet).peers = vec![NAME.to_owned()];
        world.start(tablet).unwrap();
        world.run_for(1_000);
        if is_full {
            world.disk(plants[0]).set_capacity(Some(0))
        } else {
            world.disk(plants[0]).fail_after(0)
        }
        count(&mut world, tablet, "A");
        late.extend((!world.run_until(7_500, |world| world.read(plants[2], "A").is_ok())).then_some((seed, is_full)));
    }
    assert_eq!(late, []);
}

#[test]
fn a_sync_is_served_elsewhere_within_five_seconds_whenever_its_site_goes_dark() {
    let mut elsewhere = 0;
    for (job_ms, dark_after_ms) in [2, 8].into_iter().flat_map(|job_ms| (0..12).map(move |ms| (job_ms, ms))) {
        let (mut world, plants) = sites();
        world.timing.job_ms = job_ms;
        let tablet = tablet_at_home(&mut world, &[]);
        world.sync(tablet, plants[0]).unwrap();
        world.run_for(1_000);
        count(&mut world, tablet, "A");
        let first = twinlaw_runtime::SyncWith::First(world.address(plants[1]));
        let (began_ms, pending) = (world.now_ms(), world.begin(tablet, |core, reply| core.sync(first, reply)));
        world.run_for(dark_after_ms);
        plants[..3].iter().for_each(|plant| world.isolate(&[*plant]));
        let synced = world.wait(pending).unwrap();
        elsewhere += u32::from(synced.peer != world.identity(plants[1]).enrolment().name());
        assert!(world.now_ms() < began_ms + 5_000, "{dark_after_ms}: {synced:?} after {}", world.now_ms() - began_ms);
    }
    assert!(elsewhere > 9, "{elsewhere}");
}
