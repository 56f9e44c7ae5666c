//! A tick or a suffix is on a plant's shelf, and one of its causes is on no plant.

use crate::split_fleet::*;
use serde_json::{Value, json};
use twinlaw_runtime::{Code, Contents, OrderAnswer};

fn order(key: &str, steps: Value) -> String {
    json!({"key": key, "by": "quality", "steps": steps}).to_string()
}

fn holds_of_a_and_c() -> String {
    order("second", ["A", "C"].map(|part| json!({"kind": "hold", "part": part, "ref": "H-2", "text": "check"})).into())
}

/// South keeps a tick of west, which builds on a hold of north that only west and the tablet have seen. West is wiped.
fn with_kept_tick() -> (Fleet, OrderAnswer) {
    let mut fleet = split_fleet();
    let Fleet { ref mut world, north, south, west, tablet } = fleet;
    world.heal_between(north, west);
    world.run_for(20_000);
    world.order(north, &hold("A")).unwrap();
    let answer = world.order(west, &holds_of_a_and_c()).unwrap();
    assert!(world.run_until(100, |world| !world.replica(south).store().shelf().list().is_empty()));
    world.cut(south, west);
    world.sync(tablet, north).unwrap();
    world.run_for(10_000);
    world.wipe(west);
    (fleet, answer)
}

#[test]
fn a_tablet_that_has_built_on_the_readable_side_of_a_stranded_tick_is_read_with_no_operator() {
    let mut fleet = split_fleet();
    let Fleet { ref mut world, north, south, west, tablet } = fleet;
    world.heal_between(north, west);
    world.run_for(20_000);
    world.order(north, &hold("A")).unwrap();
    world.order(west, &holds_of_a_and_c()).unwrap();
    assert!(world.run_until(100, |world| !world.replica(south).store().shelf().list().is_empty()));
    world.cut(south, west);
    world.follow(tablet, &["C"]).unwrap();
    world.sync(tablet, west).unwrap();
    count(world, tablet, "C");
    world.run_for(10_000);
    lose_disk(world, west);
    fleet.destroy_north();
    let world = &mut fleet.world;
    world.run_for(ADOPTED_MS);
    assert_eq!(world.read(south, "C").unwrap_err().kind(), Code::NoSuchPart, "nothing rests on it yet");

    assert_eq!(world.sync(tablet, south).unwrap_err().kind(), Code::Deferred);
    for plant in [north, south, west].repeat(200) {
        world.run_for(100);
        assert!(world.status(plant).unwrap().exchange.stranded.iter().all(|it| it.writer == "west"));
    }
    world.sync(tablet, south).unwrap();
    for plant in [north, south, west] {
        let reading = world.read(plant, "C").unwrap();
        assert_eq!((cycles(world, plant, "C"), &reading["status"]), ("1".to_owned(), &json!("held")));
        assert_eq!(reading["pieces"].as_array().unwrap().len(), 1, "only the order is a piece");
    }
}

#[test]
fn a_plant_waits_for_any_plant_that_may_have_the_cause_of_its_kept_tick() {
    let (Fleet { mut world, north, west, .. }, answer) = with_kept_tick();
    world.kill(north);
    world.heal();
    world.start(west).unwrap();
    world.run_for(60_000);
    let reason = world.status(west).unwrap().waiting_for.unwrap();
    assert!(reason.starts_with("waiting for north, which may have a cause"), "{reason}");
    world.start(north).unwrap();
    assert!(world.run_until(10_000, |world| world.replica(west).is_ready()));
    assert_eq!(world.order(west, &holds_of_a_and_c()).unwrap().decision, answer.decision);
}

#[test]
fn a_kept_tick_whose_cause_is_on_no_plant_keeps_none_from_starting_and_is_read_when_the_cause_comes() {
    let (mut fleet, answer) = with_kept_tick();
    fleet.destroy_north();
    let Fleet { mut world, north, south, west, tablet } = fleet;
    world.start(west).unwrap();
    assert!(world.run_until(10_000, |world| [north, west].iter().all(|plant| world.replica(*plant).is_ready())));

    world.run_for(ADOPTED_MS);
    for plant in [south, west] {
        let status = world.status(plant).unwrap().exchange;
        assert_eq!((status.deferred.len(), status.stranded[0].writer.as_str()), (0, "west"));
    }
    assert_eq!(world.read(north, "C").unwrap_err().kind(), Code::NoSuchPart, "no side of the order is shown alone");
    world.sync(south, west).unwrap();

    world.kill(north);
    world.run_for(3_000);
    world.restart(west);
    world.run_for(10_000);
    assert_eq!(world.status(west).unwrap().waiting_for, None, "it need not hear every plant again");
    world.start(north).unwrap();

    world.sync(tablet, south).unwrap();
    world.run_for(2 * ADOPTED_MS);
    let (again, first) = (world.order(west, &holds_of_a_and_c()).unwrap().decision, answer.decision);
    // Only the tip differs: it is that of the adoption.
    assert_eq!((again.answer, again.tick, again.bases), (first.answer, first.tick, first.bases));
    assert_eq!(world.status(west).unwrap().exchange.stranded.len(), 0);
}

/// North has built its view on a shift of A, which now takes the other plants over 20 s to fetch.
fn with_slow_cause() -> Fleet {
    let mut fleet = split_fleet();
    let Fleet { ref mut world, north, tablet, .. } = fleet;
    world.heal();
    world.run_until_quiet();
    world.isolate(&[north, tablet]);
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..350 {
        let text: String = std::iter::repeat_with(|| rng.alphanumeric()).take(1_000).collect();
        world.record(tablet, &json!({"kind": "note", "part": "A", "text": text}).to_string()).unwrap();
    }
    // North has noticed that it is alone, so the shift does not set out before the links are slow.
    world.run_for(2_000);
    world.sync(tablet, north).unwrap();
    world.run_for(1_000);
    world.timing.bytes_per_ms = 10;
    world.heal();
    world.run_for(500);
    fleet
}

#[test]
fn no_piece_of_a_tick_is_adopted_while_its_writer_has_the_cause() {
    let mut fleet = with_slow_cause();
    fleet.world.begin_order(fleet.north, &holds_of_a_and_c());
    fleet.world.run_for(20_000);
    assert!(fleet.world.status(fleet.south).unwrap().exchange.deferred[0].durable);
    fleet.world.run_for(60_000);
    assert_eq!(fleet.world.read(fleet.south, "A").unwrap()["status"], "held");
    assert_eq!(fleet.adopted(), 0);
}

#[test]
fn a_tick_is_not_called_copied_while_only_its_plant_has_a_cause() {
    let Fleet { mut world, north, .. } = with_slow_cause();
    assert!(world.order(north, &hold("C")).unwrap().copies >= 2, "it does not build on the shift");
    let pending = world.begin_order(north, &hold("A"));
    world.run_for(15_000);
    assert!(pending.poll().is_none());
    assert!(world.wait(pending).unwrap().copies >= 2);
}

#[test]
fn a_stranded_suffix_stops_only_a_release_that_it_speaks_against() {
    for fails in [false, true] {
        let (mut fleet, mut file) = (with_orphans(), Vec::new());
        let Fleet { ref mut world, south, tablet, .. } = fleet;
        if fails {
            world.record(tablet, r#"{"kind":"flag","part":"A","code":"crack","text":"crack"}"#).unwrap();
        }
        twinlaw_runtime::write_suffix(world.replica(tablet), &Contents::Everything, &mut file).unwrap();
        world.import(south, &file).unwrap_err();
        world.wipe(tablet);
        fleet.destroy_north();
        let world = &mut fleet.world;
        world.run_for(ADOPTED_MS);
        let revise = json!({"kind": "revise", "part": "A", "revision": "1", "characteristics": []});
        world.order(south, &order("plan", json!([revise]))).unwrap();
        let basis = world.read(south, "A").unwrap()["basis"].clone();
        let release = order("release", json!([{"kind": "release", "part": "A", "expect": basis}]));
        let answer = world.order(south, &release).map(drop).map_err(|error| error.kind());
        assert_eq!(answer, if fails { Err(Code::Deferred) } else { Ok(()) });
        assert_eq!(world.read(south, "A").unwrap()["status"] == "released", !fails);
    }
}

/// A keeper offers their writer no ticks that are behind a gap, and this one writes nothing more.
#[test]
fn ticks_behind_a_gap_are_soon_stranded_once_their_plant_is_back_without_them() {
    let mut fleet = split_fleet();
    let Fleet { ref mut world, north, south, .. } = fleet;
    world.order(north, &hold("A")).unwrap();
    let release =
        json!({"key": "third", "by": "quality", "allow_stale": true, "steps": [{"kind": "release", "part": "A"}]});
    for order in [holds_of_a_and_c(), hold("D"), release.to_string()] {
        let (before, mut file) = (world.replica(north).frontier().unwrap(), Vec::new());
        world.order(north, &order).unwrap();
        twinlaw_runtime::write_suffix(world.replica(north), &Contents::Beyond(before), &mut file).unwrap();
        world.import(south, &file).unwrap_err();
    }
    fleet.destroy_north();
    let world = &mut fleet.world;
    world.run_for(ADOPTED_MS);
    let status = world.status(south).unwrap().exchange;
    assert_eq!((status.deferred.len(), status.stranded.len()), (0, 3));
    give_up(world, south, "north");
    world.run_for(ADOPTED_MS);
    assert_eq!(world.status(south).unwrap().exchange.stranded.len(), 2);
    assert_eq!(world.read(north, "D").unwrap()["status"], "held");
}

/// A tick whose writer is in reach counts as stuck only after a while, and no survey sees it until then.
#[test]
fn a_shift_is_not_called_stranded_while_its_cause_is_in_a_tick_that_has_just_been_shelved() {
    for is_elsewhere in [false, true] {
        let mut fleet = split_fleet();
        let Fleet { ref mut world, north, south, west, tablet } = fleet;
        world.order(north, &hold("D")).unwrap();
        let (before, mut file) = (world.replica(north).frontier().unwrap(), Vec::new());
        world.order(north, &hold("C")).unwrap();
        twinlaw_runtime::write_suffix(world.replica(north), &Contents::Beyond(before), &mut file).unwrap();
        world.follow(tablet, &["C"]).unwrap();
        world.sync(tablet, north).unwrap();
        count(world, tablet, "C");
        let mut shift = Vec::new();
        twinlaw_runtime::write_suffix(world.replica(tablet), &Contents::Everything, &mut shift).unwrap();
        fleet.destroy_north();
        let world = &mut fleet.world;
        world.run_for(ADOPTED_MS);
        world.import(if is_elsewhere { west } else { south }, &file).unwrap_err();
        world.import(south, &shift).unwrap_err();
        lose_disk(world, tablet);
        for _ in 0..60 {
            // It says that it lacks the cause too.
            drop(world.sync(tablet, south));
            assert_eq!(world.status(south).unwrap().exchange.stranded.len(), 0, "{is_elsewhere}");
            world.run_for(1_000);
        }
        assert_eq!(cycles(world, south, "C"), "1");
    }
}

/// The shift is surveyed alone, and its causes come before the plant has looked at them.
#[test]
fn a_shift_is_not_stranded_when_a_slow_tablet_has_just_given_its_cause() {
    for seed in 0..8 {
        let mut world = twinlaw_sim::World::new(seed);
        let (plant, tablet) = (world.add_plant("only", &[]), world.add_tablet("tablet", &[]));
        world.run_for(100);
        world.order(plant, &hold("A")).unwrap();
        world.follow(tablet, &["A"]).unwrap();
        world.sync(tablet, plant).unwrap();
        count(&mut world, tablet, "A");
        world.wipe(plant);
        world.config(plant).start_alone = true;
        world.start(plant).unwrap();
        world.slow_down(tablet, 3_000);
        let _sync = world.begin_sync(tablet, plant);
        assert!(world.run_until(60_000, |world| world.replica(plant).store().shelf().list().len() == 2));
        world.slow_down(tablet, 0);
        for _ in 0..ADOPTED_MS / 100 {
            world.run_for(100);
            let stranded = world.status(plant).unwrap().exchange.stranded;
            assert!(stranded.is_empty(), "seed {seed}: {stranded:?}");
        }
        assert_eq!(cycles(&world, plant, "A"), "1");
    }
}

/// North has lost an order about A and C, and has its run of C from the tablet. South has its tick, behind a gap, and has
/// been cut off for this long.
fn with_tick_at_south_alone(seed: u64, cut_ms: u64) -> Fleet {
    let mut fleet = split(twinlaw_sim::World::new(seed));
    let Fleet { ref mut world, north, south, tablet, .. } = fleet;
    world.order(north, &hold("D")).unwrap();
    let (before, mut file) = (world.replica(north).frontier().unwrap(), Vec::new());
    world.order(north, &holds_of_a_and_c()).unwrap();
    twinlaw_runtime::write_suffix(world.replica(north), &Contents::Beyond(before), &mut file).unwrap();
    world.follow(tablet, &["C"]).unwrap();
    world.sync(tablet, north).unwrap();
    count(world, tablet, "C");
    fleet.destroy_north();
    fleet.world.run_for(ADOPTED_MS);
    fleet.world.isolate(&[south]);
    fleet.world.run_for(cut_ms);
    fleet.hand_over(tablet, north);
    fleet.world.import(south, &file).unwrap_err();
    fleet
}

fn is_shown_whole_once_healed(Fleet { mut world, north, .. }: Fleet) -> bool {
    world.heal();
    assert!(world.run_until(4 * ADOPTED_MS, |world| world.read(north, "C").is_ok()));
    world.read(north, "A").is_ok_and(|it| it["status"] == "held")
}

/// South lists the tick while its writer is out of reach. When it is asked for it, the writer is back, so it is not stuck.
#[test]
fn a_listed_tick_is_sent_though_it_is_no_longer_stuck() {
    // The cut is too short to end the links, so the list comes as soon as it heals.
    let mut fleet = with_tick_at_south_alone(1, 2_000);
    fleet.world.run_for(1_800);
    assert!(is_shown_whole_once_healed(fleet));
}

/// The tick leaves south's list when its writer is back, and south is asked for it before its next survey has ended.
#[test]
fn a_slow_plant_does_not_deny_a_tick_that_has_left_its_list() {
    for seed in 2..8 {
        let mut fleet = with_tick_at_south_alone(seed, 10_000);
        let Fleet { ref mut world, south, west, .. } = fleet;
        world.run_for(3_000);
        world.slow_down(south, 3_000);
        world.heal_between(south, west);
        world.run_for(3_700);
        assert!(is_shown_whole_once_healed(fleet), "seed {seed}");
    }
}

#[test]
fn a_lost_pack_is_adopted_while_its_writer_goes_on_recording() {
    let (mut world, [plant]) = crate::delivery::fleet();
    let [writer, other] = ["writer", "other"].map(|name| world.add_tablet(name, &[]));
    [writer, other].iter().for_each(|tablet| world.follow(*tablet, &["A"]).unwrap());
    world.order(plant, &hold("N")).unwrap();
    world.run_until_quiet();
    let backups = [plant, writer].map(|node| (node, world.run_backup(node)));
    count(&mut world, writer, "A");
    [writer, other].iter().for_each(|tablet| _ = world.sync(*tablet, plant).unwrap());
    for (node, backup) in backups {
        world.restore(node, &backup);
        world.start(node).unwrap();
    }
    assert!(world.run_until(ADOPTED_MS, |world| world.replica(plant).is_ready()));
    world.sync(writer, other).unwrap();
    count(&mut world, writer, "A");
    world.set_peers(writer, &[plant]);
    world.restart(writer);
    for _ in 0..150 {
        count(&mut world, writer, "A");
        world.run_for(200);
    }
    assert_ne!(cycles(&world, plant, "A"), "", "the plant shows nothing after 30 s");
    world.run_until_quiet();
    assert_eq!(cycles(&world, plant, "A"), "152");
}
