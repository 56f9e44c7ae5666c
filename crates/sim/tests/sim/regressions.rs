//! Faults that seeds once found. Each is scripted, and runs under many timers, so that it does not depend on any.

use crate::split_fleet::*;
use serde_json::{Value, json};
use twinlaw_history::Role;
use twinlaw_runtime::{At, Code, Contents, OrderAnswer, WorkList};
use twinlaw_sim::{NodeId, Site, World, draw_tuning};

/// Longer than any wait for a cause.
const SETTLED_MS: u64 = 700_000;

pub fn under_many_timers(test: impl Fn(World)) {
    for seed in 0..6 {
        println!("the timers of seed {seed}");
        let mut world = World::new(seed);
        if seed > 0 {
            world.tuning = draw_tuning(&mut fastrand::Rng::with_seed(seed), 0);
        }
        test(world);
    }
}

pub fn order(key: &str, steps: &[Value]) -> String {
    json!({"key": key, "by": "quality", "steps": steps}).to_string()
}

pub fn hold_step(part: &str, reference: &str) -> Value {
    json!({"kind": "hold", "part": part, "ref": reference, "text": "check"})
}

pub fn file_of(world: &World, node: NodeId, contents: &Contents) -> Vec<u8> {
    let mut file = Vec::new();
    twinlaw_runtime::write_suffix(world.replica(node), contents, &mut file).unwrap();
    file
}

pub fn file_beyond(world: &World, node: NodeId, receiver: NodeId) -> Vec<u8> {
    file_of(world, node, &Contents::Beyond(world.replica(receiver).frontier().unwrap()))
}

/// How many entries of the part an order's receipt builds on, itself included.
fn entries_under(world: &World, plant: NodeId, answer: &OrderAnswer, part: &str) -> u64 {
    let basis = At::Basis(answer.decision.bases[part].parse().unwrap());
    let reading: Value = serde_json::from_slice(&world.replica(plant).reading(part, &basis).unwrap()).unwrap();
    reading["entries"].as_u64().unwrap()
}

/// A file with only the tick of this order.
pub fn tick_of(world: &mut World, plant: NodeId, order: &str) -> Vec<u8> {
    let before = world.replica(plant).frontier().unwrap();
    world.order(plant, order).unwrap();
    file_of(world, plant, &Contents::Beyond(before))
}

/// Notes on the part that do not compress, of about this size.
pub fn record_bulk(world: &mut World, tablet: NodeId, part: &str, kilobytes: usize) {
    let mut rng = fastrand::Rng::with_seed(world.now_ms());
    for _ in 0..kilobytes {
        let text: String = std::iter::repeat_with(|| rng.alphanumeric()).take(1_000).collect();
        world.record(tablet, &json!({"kind": "note", "part": part, "text": text}).to_string()).unwrap();
    }
}

#[test]
fn a_failure_that_came_with_a_cause_still_stops_a_release_once_that_cause_has_come() {
    under_many_timers(|world| {
        let Fleet { mut world, north, south, tablet, .. } = split(world);
        let revise = json!({"kind": "revise", "part": "A", "revision": "1", "characteristics": []});
        world.order(north, &order("plan", &[revise])).unwrap();
        let cause = file_of(&world, north, &Contents::Everything);
        world.sync(tablet, north).unwrap();
        count(&mut world, tablet, "A");
        let other = world.add_tablet("other", &[]);
        world.record(other, r#"{"kind":"flag","part":"A","code":"crack","text":"crack"}"#).unwrap();
        world.sync(other, north).unwrap();
        world.sync(tablet, north).unwrap();

        drop(world.sync(tablet, south));
        world.import(south, &cause).unwrap();
        world.run_for(10_000);
        assert_eq!(cycles(&world, south, "A"), "1");
        let answer = world.order(south, &order("release", &[json!({"kind": "release", "part": "A"})]));
        match answer {
            Ok(answer) => assert!(!answer.decision.answer.is_accepted()),
            Err(error) => assert_eq!(error.kind(), Code::Deferred),
        }
    });
}

#[test]
fn a_tick_that_builds_on_a_suffix_that_was_committed_twice_has_one_copy_until_that_has_spread() {
    under_many_timers(|world| {
        let Fleet { mut world, north, south, west, tablet } = split(world);
        world.heal();
        world.run_until_quiet();
        record_bulk(&mut world, tablet, "A", 350);
        let first = file_of(&world, tablet, &Contents::Everything);
        let carrier = world.add_tablet("carrier", &[]);
        world.import(carrier, &first).unwrap();
        count(&mut world, carrier, "B");
        let both = file_of(&world, carrier, &Contents::Everything);
        world.timing.bytes_per_ms = 10;
        world.import(north, &first).unwrap();
        world.import(north, &both).unwrap();

        let answer = world.order(north, &hold("A")).unwrap();
        let builds_on_it = entries_under(&world, north, &answer, "A") > 350;
        let has_spread = [south, west].iter().any(|plant| world.replica(*plant).entries() > 350);
        assert!(answer.copies == 1 || !builds_on_it || has_spread, "{answer:?}");
    });
}

/// One round trip for each lost tick would take half a minute.
#[test]
fn a_plant_refills_a_hole_of_many_ticks_from_a_far_peer_with_no_start_and_no_loss() {
    let mut world = World::new(1);
    let hurt = world.enrol("hurt", Role::Plant);
    world.options(hurt).store.checkpoint_bytes = 20_000;
    world.start(hurt).unwrap();
    let other = world.add_plant("other", &[hurt]);
    world.run_until_quiet();
    let mut ends = Vec::new();
    for number in 0..240 {
        world.order([hurt, other][number % 2], &hold(&format!("P{number}"))).unwrap();
        ends.push(world.replica(hurt).store().snapshot().log_bytes());
    }
    world.run_until_quiet();
    world.set_distance(hurt, other, 100);
    (ends[20]..ends[170]).step_by(512).for_each(|position| world.disk(hurt).lose_sector_of("log", position));

    let is_sound = |world: &World| world.replica(hurt).verify(&mut |_| {}).unwrap().is_sound();
    assert!(!is_sound(&world));
    world.run_for(8_000);
    assert!(is_sound(&world) && !world.replica(hurt).store().is_stuck());
    world.restart(hurt);
    assert_eq!(world.replica(hurt).losses().unwrap(), []);
}

/// A restored tablet seals a shorter copy of a run, and counting its new entries needs the pack with the first copy.
#[test]
fn a_plant_starts_though_a_pack_after_its_checkpoint_needs_a_damaged_one_before_it() {
    let mut world = World::new(1);
    let (plant, tablet) = (world.enrol("plant", Role::Plant), world.add_tablet("tablet", &[]));
    world.options(plant).store.checkpoint_bytes = 20_000;
    world.start(plant).unwrap();
    count(&mut world, tablet, "A");
    let image = world.backup(tablet);
    record_bulk(&mut world, tablet, "A", 40);
    world.sync(tablet, plant).unwrap();
    world.run_until_quiet();
    world.restore(tablet, &image);
    world.start(tablet).unwrap();
    world.sync(tablet, plant).unwrap();

    world.crash(plant);
    world.disk(plant).scribble("log", 10_000..10_016);
    world.start(plant).unwrap();
    assert!(world.replica(plant).store().recovery().cut_at.is_some(), "the damage was met");
}

#[test]
fn the_runs_of_a_stranded_tick_are_read_once_their_own_causes_are() {
    under_many_timers(|world| {
        let mut fleet = split(world);
        let Fleet { ref mut world, north, south, tablet, .. } = fleet;
        world.follow(tablet, &["C"]).unwrap();
        world.order(north, &hold("A")).unwrap();
        world.order(north, &hold("C")).unwrap();
        world.sync(tablet, north).unwrap();
        count(world, tablet, "C");
        let both = tick_of(world, north, &order("both", &[hold_step("A", "H2"), hold_step("C", "H2")]));
        let last = tick_of(world, north, &order("last", &[hold_step("C", "H3")]));
        [both, last].iter().for_each(|tick| drop(world.import(south, tick).unwrap_err()));
        fleet.destroy_north();
        let world = &mut fleet.world;
        world.run_for(SETTLED_MS);
        assert!(!world.status(south).unwrap().exchange.stranded.is_empty());

        drop(world.sync(tablet, south));
        give_up(world, south, "north");
        world.run_for(SETTLED_MS);
        assert_eq!(world.read(south, "C").unwrap()["holds"].as_array().unwrap().len(), 3);
        assert_eq!(world.status(south).unwrap().exchange.deferred.len(), 0);
    });
}

#[test]
fn plants_seldom_ask_each_other_for_photos_that_are_lost() {
    [8, 200].into_iter().for_each(ask_for_lost_photos);
}

fn ask_for_lost_photos(photos: u64) {
    under_many_timers(|mut world| {
        let plants = world.add_sites(&[(Site(0), 2)]);
        let (tablet, mut rng) = (world.add_tablet("tablet", &[]), fastrand::Rng::with_seed(1));
        let bytes_in_a_minute = |world: &mut World| {
            world.run_for(300_000);
            let before = world.bytes_sent();
            world.run_for(60_000);
            world.bytes_sent() - before
        };
        let idle_bytes = bytes_in_a_minute(&mut world);
        for _ in 0..photos {
            let base64: String = std::iter::repeat_with(|| rng.alphanumeric()).take(400).collect();
            let attachment = json!({"name": "view.jpg", "type": "image/jpeg", "base64": base64});
            let note = json!({"kind": "note", "part": "A", "text": "see", "attachment": attachment});
            world.record(tablet, &note.to_string()).unwrap();
        }
        drop(world.begin_sync(tablet, plants[0]));
        assert!(world.run_until(10_000, |world| world.replica(plants[0]).entries() == photos));
        world.wipe(tablet);

        let asking_bytes = bytes_in_a_minute(&mut world).saturating_sub(idle_bytes);
        let snapshot = world.replica(plants[1]).store().snapshot();
        assert_eq!(snapshot.wanted_photos(Default::default()).count() as u64, photos);
        // Each of the two may name each photo, in about 34 bytes, once in 5 s. A question and its answer take 60 more.
        assert!(asking_bytes < 2 * 12 * (photos * 34 + 60), "{asking_bytes} bytes a minute");
    });
}

#[test]
fn a_connected_tablet_reads_the_pack_of_its_clone_that_it_handed_over() {
    under_many_timers(|mut world| {
        let plant = world.add_plant("plant", &[]);
        let tablet = world.add_tablet("tablet", &[plant]);
        world.follow(tablet, &["A"]).unwrap();
        world.run_until_quiet();
        let clone = world.clone_node(tablet);
        world.set_peers(clone, &[]);
        world.start(clone).unwrap();
        count(&mut world, clone, "A");
        world.import(tablet, &file_of(&world, clone, &Contents::Everything)).unwrap();
        world.run_for(30_000);
        assert_eq!([cycles(&world, plant, "A"), cycles(&world, tablet, "A")], ["1", "1"]);
    });
}

#[test]
fn the_file_of_a_tablet_that_has_just_stopped_following_everything_is_valid() {
    under_many_timers(|world| {
        let Fleet { mut world, north, tablet, .. } = split(world);
        let carrier = world.add_tablet("carrier", &[]);
        world.set_work_list(carrier, WorkList::All).unwrap();
        world.order(north, &hold("A")).unwrap();
        world.sync(tablet, north).unwrap();
        count(&mut world, tablet, "A");
        drop(world.sync(tablet, carrier));
        world.follow(carrier, &["B"]).unwrap();
        world.import(north, &file_of(&world, carrier, &Contents::Everything)).unwrap();
        assert_eq!(cycles(&world, north, "A"), "1");
    });
}

/// Each plant accepts the other's dial, and a cut then makes both dials time out.
#[test]
fn two_plants_with_half_open_links_soon_dial_each_other_again() {
    under_many_timers(|mut world| {
        let [north, south] = ["north", "south"].map(|name| world.enrol(name, Role::Plant));
        world.set_distance(north, south, 100);
        for (plant, peer) in [(north, south), (south, north)] {
            world.set_peers(plant, &[peer]);
            world.start(plant).unwrap();
        }
        world.run_until_quiet();
        [north, south].into_iter().for_each(|plant| world.restart(plant));
        // A dial goes at the first sweep. It is accepted after three crossings, and the dialler knows after a fourth.
        world.run_for(world.tuning.sweep_ms + 350);
        world.cut(north, south);
        world.run_for(500);
        world.heal();
        assert!(world.run_until(10_000, |world| world.replica(north).is_ready()));
    });
}

/// The plant wakes to find, in one batch, that its link to the shifts' first plant has ended, and two routed shifts.
#[test]
fn a_shift_that_is_routed_from_a_plant_whose_link_has_just_ended_is_fetched_from_another() {
    for paused in [1, 2] {
        under_many_timers(|mut world| {
            let plants = world.add_sites(&[(Site(0), 1), (Site(20), 2)]);
            let tablet = world.add_tablet("tablet", &[]);
            world.run_until_quiet();
            world.pause(plants[paused], 2_000);
            // Its next look at its links falls due now, and so not between the two events.
            world.run_for(200);
            // So that its mate passes on both shifts before it says that it has either.
            world.slow_down(plants[3 - paused], 500);
            world.cut_one_way(plants[paused], plants[0]);
            world.drop_connections(plants[paused], plants[0]);
            for _ in 0..2 {
                record_bulk(&mut world, tablet, "A", 30);
                world.import(plants[0], &file_beyond(&world, tablet, plants[0])).unwrap();
            }
            world.run_for(3_000);
            world.heal();
            world.run_for(30_000);
            assert_eq!(world.replica(plants[paused]).entries(), 60);
        });
    }
}

/// With many suffixes that no other plant has, a plant keeps one record for several of a chain.
#[test]
fn a_tick_that_builds_on_a_lone_suffix_has_one_copy_though_a_later_one_of_that_chain_is_spreading() {
    under_many_timers(|mut world| {
        world.tuning.lone_separate = 1;
        let Fleet { mut world, north, south, west, tablet } = split(world);
        record_bulk(&mut world, tablet, "A", 350);
        world.sync(tablet, north).unwrap();
        world.timing.bytes_per_ms = 10;
        world.heal();
        world.run_for(6_000);
        record_bulk(&mut world, tablet, "B", 30);
        world.import(north, &file_beyond(&world, tablet, north)).unwrap();

        let answer = world.order(north, &hold("A")).unwrap();
        let has_spread = [south, west].iter().any(|plant| world.replica(*plant).entries() > 350);
        assert!(answer.copies == 1 || entries_under(&world, north, &answer, "A") < 350 || has_spread, "{answer:?}");
    });
}

/// That record must outlast the middle of a suffix that has several packs.
#[test]
fn a_tick_that_builds_on_a_lone_suffix_has_one_copy_though_a_longer_one_of_that_chain_has_followed() {
    under_many_timers(|mut world| {
        (world.tuning.lone_separate, world.tuning.flood_bytes) = (1, 0);
        let Fleet { mut world, north, south, west, tablet } = split(world);
        record_bulk(&mut world, tablet, "A", 14);
        world.sync(tablet, north).unwrap();
        // Each call now makes a pack.
        world.options(tablet).journal_bytes = 200;
        world.restart(tablet);
        record_bulk(&mut world, tablet, "B", 3);
        world.sync(tablet, north).unwrap();
        world.run_for(20_000);
        world.timing.bytes_per_ms = 2;
        world.heal();
        world.run_for(2_500);

        let answer = world.order(north, &hold("A")).unwrap();
        let has_spread = [south, west].iter().any(|plant| world.replica(*plant).entries() > 14);
        assert!(answer.copies == 1 || entries_under(&world, north, &answer, "A") < 14 || has_spread, "{answer:?}");
    });
}

/// A plant asks about its latest tick to learn that a keeper can write again, and one that has just started has none.
#[test]
fn the_first_order_of_a_start_waits_for_a_keeper_whose_disk_has_healed() {
    under_many_timers(|mut world| {
        let plants = world.add_sites(&[(Site(0), 2)]);
        world.run_until_quiet();
        world.order(plants[0], &hold("first")).unwrap();
        world.run_until_quiet();
        world.disk(plants[1]).set_capacity(Some(0));
        let tablet = world.add_tablet("tablet", &[]);
        count(&mut world, tablet, "A");
        world.sync(tablet, plants[0]).unwrap();
        world.run_for(5_000);
        world.restart(plants[0]);
        world.run_for(5_000);
        // The plant asks for a second copy of the shift, and is refused.
        world.sync(tablet, plants[0]).unwrap();
        world.run_for(10_000);
        world.heal_disk(plants[1]);
        world.run_for(10_000);
        assert_eq!(world.order(plants[0], &hold("second")).unwrap().copies, 2);
    });
}

/// After a long time with a failing disk, a plant rests for as long before it fetches that chain again.
#[test]
fn a_plant_that_has_saved_a_shift_again_fetches_the_next_of_that_tablet_at_once() {
    under_many_timers(|mut world| {
        let plants = world.add_sites(&[(Site(0), 2)]);
        let tablet = world.add_tablet("tablet", &[]);
        plants.iter().for_each(|plant| world.config(*plant).tuning.flood_bytes = 0);
        plants.iter().for_each(|plant| world.restart(*plant));
        world.run_until_quiet();
        world.disk(plants[1]).fail_after(0);
        for gap_ms in [20_000, 2_000] {
            record_bulk(&mut world, tablet, "A", 30);
            world.import(plants[0], &file_beyond(&world, tablet, plants[0])).unwrap();
            world.run_for(gap_ms);
        }
        world.heal_disk(plants[1]);
        world.import(plants[1], &file_beyond(&world, tablet, plants[1])).unwrap();

        record_bulk(&mut world, tablet, "A", 30);
        world.import(plants[0], &file_beyond(&world, tablet, plants[0])).unwrap();
        assert!(world.run_until(2_000, |world| world.replica(plants[1]).entries() == 90));
    });
}

#[test]
fn a_damaged_tick_that_no_other_plant_has_does_not_hold_up_later_ones() {
    let mut world = World::new(1);
    let hurt = world.enrol("hurt", Role::Plant);
    world.options(hurt).store.checkpoint_bytes = 1;
    world.start(hurt).unwrap();
    let other = world.add_plant("other", &[hurt]);
    world.run_until_quiet();
    world.kill(other);
    let before = world.replica(hurt).store().snapshot().log_bytes() as usize;
    let large = Vec::from_iter((0..500).map(|number| hold_step(&format!("B{number}"), "H")));
    world.order(hurt, &order("large", &large)).unwrap();
    let middle = before.midpoint(world.replica(hurt).store().snapshot().log_bytes() as usize);
    world.order(hurt, &hold("A")).unwrap();
    world.run_until_quiet();

    world.kill(hurt);
    world.disk(hurt).lose_sector_of("log", middle as u64);
    [hurt, other].into_iter().for_each(|plant| world.start(plant).unwrap());
    // A real node opens its store again by itself.
    assert!(world.run_until(60_000, |world| world.replica(hurt).store().is_stuck()));
    world.restart(hurt);
    assert!(world.run_until(SETTLED_MS, |world| world.read(other, "A").is_ok_and(|read| read["status"] == "held")));
}
