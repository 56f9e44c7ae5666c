//! No piece is shown while its whole may still come, and nothing that survives stays behind.

use crate::split_fleet::*;
use serde_json::{Value, json};
use twinlaw_history::Witness;
use twinlaw_history::entry::{Action, Entry};
use twinlaw_runtime::Roles;
use twinlaw_runtime::{Code, Contents, WorkList};
use twinlaw_sim::{NodeId, World};

const CRACK: &str = r#"{"kind":"flag","part":"A","code":"crack","text":"crack"}"#;

fn send(world: &mut World, plant: NodeId, key: &str, step: Value) -> twinlaw_runtime::Result<bool> {
    let order = json!({"key": key, "by": "quality", "steps": [step]}).to_string();
    world.order(plant, &order).map(|answer| answer.decision.answer.is_accepted())
}

fn revise_a(world: &mut World, plant: NodeId) {
    send(world, plant, "plan", json!({"kind": "revise", "part": "A", "revision": "1", "characteristics": []})).unwrap();
}

fn release_a(world: &mut World, plant: NodeId) -> twinlaw_runtime::Result<bool> {
    send(world, plant, "release", json!({"kind": "release", "part": "A"}))
}

fn awaited(world: &mut World, plant: NodeId) -> Vec<String> {
    world.status(plant).unwrap().exchange.deferred[0].awaits.clone()
}

/// A file with only the tablet's next pack, which counts a cycle of this part.
fn next_pack(world: &mut World, tablet: NodeId, part: &str) -> Vec<u8> {
    world.set_work_list(tablet, WorkList::All).unwrap();
    let (before, mut file) = (world.replica(tablet).frontier().unwrap(), Vec::new());
    count(world, tablet, part);
    twinlaw_runtime::write_suffix(world.replica(tablet), &Contents::Beyond(before), &mut file).unwrap();
    file
}

/// The writer's shift on A and C got only to north, which is then destroyed. The fleet's tablet has read its A.
fn with_a_shift_in_one_lane() -> (Fleet, NodeId) {
    let mut fleet = split_fleet();
    let Fleet { ref mut world, north, tablet, .. } = fleet;
    let writer = world.add_tablet("writer", &[]);
    ["A", "C"].into_iter().for_each(|part| count(world, writer, part));
    world.sync(writer, north).unwrap();
    world.sync(tablet, north).unwrap();
    fleet.destroy_north();
    fleet.world.run_for(5_000);
    (fleet, writer)
}

#[test]
fn no_piece_of_a_shift_is_shown_while_its_writer_may_have_it() {
    let (mut fleet, writer) = with_a_shift_in_one_lane();
    count(&mut fleet.world, fleet.tablet, "A");
    fleet.hand_over(fleet.tablet, fleet.south);
    fleet.world.run_for(LONG_MS);
    assert_eq!(cycles(&fleet.world, fleet.south, "A"), "");
    assert_eq!(awaited(&mut fleet.world, fleet.north), ["writer"]);
    fleet.world.sync(writer, fleet.west).unwrap();
    fleet.world.run_for(ADOPTED_MS);
    fleet.assert_settled("2");
    assert_eq!((fleet.adopted(), cycles(&fleet.world, fleet.north, "C")), (0, "1".into()));
}

#[test]
fn what_survives_is_kept_and_marked_once_the_writer_and_then_every_plant_lack_its_pack() {
    let (mut fleet, writer) = with_a_shift_in_one_lane();
    let Fleet { ref mut world, north, south, west, tablet } = fleet;
    world.sync(tablet, south).unwrap();
    world.run_for(5_000);
    [tablet, south].into_iter().for_each(|node| world.wipe(node));
    lose_disk(world, writer);
    world.sync(writer, west).unwrap();
    world.run_for(LONG_MS);
    assert_eq!((cycles(world, west, "A"), awaited(world, west)), ("".into(), vec!["south".into()]));
    world.start(south).unwrap();
    world.run_for(ADOPTED_MS);
    let log = world.replica(north).store().snapshot();
    let runs = log.load("A", &log.lane("A", Default::default()).unwrap()).unwrap();
    let [piece, mark] = &runs[..] else { panic!("{runs:?}") };
    let Some((_, Entry::Submission(order))) = mark.entries().next() else { panic!("{mark:?}") };
    assert!(matches!(&order.steps[0].action, Action::Piece { runs, .. } if *runs == [piece.last().id]));
    fleet.assert_settled("1");
    assert_eq!(fleet.world.replica(north).store().shelf().list(), []);
}

#[test]
fn a_pack_after_a_gap_waits_for_its_writer_and_is_adopted_whole_only_if_that_has_lost_the_gap() {
    for is_lost in [false, true] {
        let Fleet { mut world, south, west, tablet, .. } = split_fleet();
        world.heal();
        let [first, _, third] = ["A", "B", "C"].map(|part| next_pack(&mut world, tablet, part));
        world.import(south, &first).unwrap();
        assert_eq!(world.import(south, &third).unwrap_err().kind(), Code::Deferred);
        world.run_for(LONG_MS);
        assert_eq!((cycles(&world, south, "C"), awaited(&mut world, west)), ("".into(), vec!["tablet".into()]));
        if is_lost {
            lose_disk(&mut world, tablet);
        }
        world.sync(tablet, west).unwrap();
        world.run_for(ADOPTED_MS);
        assert_eq!([cycles(&world, south, "B"), cycles(&world, south, "C")], [if is_lost { "" } else { "1" }, "1"]);
        assert_eq!(world.status(south).unwrap().exchange.deferred.len(), 0);
    }
}

/// The lost run has no proof but its writer's next, which builds on a shift that builds on the lost run.
#[test]
fn a_whole_shift_that_is_adopted_with_a_lost_run_is_not_marked_as_a_piece() {
    let mut fleet = split_fleet();
    let Fleet { ref mut world, north, south, west, tablet } = fleet;
    let [writer, between] = ["writer", "between"].map(|name| world.add_tablet(name, &[]));
    [writer, between].into_iter().for_each(|it| world.follow(it, &["A"]).unwrap());
    count(world, writer, "A");
    [writer, between].into_iter().for_each(|it| _ = world.sync(it, north).unwrap());
    let mut files = Vec::new();
    for (author, parts) in [(between, &["A", "B"][..]), (writer, &["A"])] {
        world.sync(author, north).unwrap();
        let (before, mut file) = (world.replica(north).frontier().unwrap(), Vec::new());
        parts.iter().for_each(|part| count(world, author, part));
        world.sync(author, north).unwrap();
        twinlaw_runtime::write_suffix(world.replica(north), &Contents::Beyond(before), &mut file).unwrap();
        files.push(file);
    }
    world.sync(tablet, north).unwrap();
    files.iter().for_each(|file| assert_eq!(world.import(south, file).unwrap_err().kind(), Code::Deferred));
    world.sync(tablet, south).unwrap();
    lose_disk(world, writer);
    fleet.destroy_north();
    fleet.world.run_for(5_000);
    fleet.world.sync(writer, west).unwrap();
    fleet.world.run_for(ADOPTED_MS);
    fleet.assert_settled("3");
    let world = &mut fleet.world;
    let lost = json!(world.identity(writer).id().to_string());
    let pieces = world.read(west, "A").unwrap()["pieces"].take();
    assert_eq!(Vec::from_iter(pieces.as_array().unwrap().iter().map(|piece| &piece["writer"])), [&lost; 2]);
    assert_eq!((cycles(world, west, "B"), world.read(west, "B").unwrap()["pieces"].take()), ("1".into(), json!([])));
    let named = [north, south, west].map(|plant| world.status(plant).unwrap().exchange.adopted_parts).concat();
    assert!(named.iter().all(|part| part == "A"), "{named:?}");
}

/// The log has every entry of a pack that has none, so that pack counts as adopted.
#[test]
fn a_pack_with_no_entries_between_two_deferred_shifts_is_not_taken_to_be_missing() {
    let mut fleet = with_orphans();
    let Fleet { south, tablet, .. } = fleet;
    fleet.hand_over(tablet, south);
    let (writer, replica) = (fleet.world.identity(tablet).id(), fleet.world.replica(tablet));
    let tip = replica.store().snapshot().tips(writer)[0];
    replica.as_tablet().seal(vec![Witness::Suffix { writer, tip, at_ms: 0 }]).unwrap();
    fleet.world.restart(tablet);
    fleet.hand_over(tablet, south);
    count(&mut fleet.world, tablet, "A");
    fleet.hand_over(tablet, south);
    fleet.world.run_for(ADOPTED_MS);
    let deferred = fleet.world.status(fleet.west).unwrap().exchange.deferred;
    assert!(deferred.iter().all(|it| it.awaits == ["north"]), "{deferred:?}");
    fleet.destroy_north();
    fleet.world.run_for(ADOPTED_MS);
    fleet.assert_settled("2");
}

#[test]
fn a_hold_that_only_a_tablet_has_is_saved_by_its_next_sync_and_stops_the_release_everywhere() {
    for has_met_south in [false, true] {
        let Fleet { mut world, north, south, west, tablet } = split_fleet();
        revise_a(&mut world, south);
        if has_met_south {
            world.sync(tablet, south).unwrap();
        }
        world.order(north, &hold("A")).unwrap();
        world.sync(tablet, north).unwrap();
        world.sync(tablet, south).unwrap();
        world.wipe(tablet);
        world.crash(south);
        world.start(south).unwrap();
        world.run_for(10_000);
        for plant in [south, west] {
            assert_eq!(release_a(&mut world, plant).unwrap_err().kind(), Code::Deferred);
        }
        lose_disk(&mut world, north);
        world.heal();
        world.run_for(ADOPTED_MS);
        assert_eq!(release_a(&mut world, north), Ok(false));
    }
}

#[test]
fn a_connected_tablet_gives_what_only_it_has() {
    let Fleet { mut world, north, south, tablet, .. } = split_fleet();
    world.order(north, &hold("A")).unwrap();
    world.sync(tablet, north).unwrap();
    lose_disk(&mut world, north);
    world.heal();
    world.set_peers(tablet, &[south]);
    world.restart(tablet);
    world.run_for(ADOPTED_MS);
    assert_eq!(world.read(north, "A").unwrap()["status"], "held");
}

#[test]
fn a_tablet_that_has_come_to_follow_everything_gives_what_only_it_has() {
    let Fleet { mut world, north, south, tablet, .. } = split_fleet();
    revise_a(&mut world, south);
    world.order(north, &hold("A")).unwrap();
    world.sync(tablet, north).unwrap();
    world.set_work_list(tablet, WorkList::All).unwrap();
    assert!(world.sync(tablet, south).unwrap_err().detail().contains("this tablet does not show part"));
    world.wipe(tablet);
    assert_eq!(release_a(&mut world, south).unwrap_err().kind(), Code::Deferred);
}

#[test]
fn a_tablet_gives_what_it_got_from_a_plant_that_was_alone_though_its_list_has_changed() {
    let Fleet { mut world, north, south, tablet, .. } = split_fleet();
    revise_a(&mut world, south);
    world.order(north, &hold("A")).unwrap();
    world.sync(tablet, north).unwrap();
    world.run_for(100);
    world.follow(tablet, &["C"]).unwrap();
    world.restart(tablet);
    world.sync(tablet, north).unwrap();
    let first = world.sync(tablet, south).unwrap();
    assert_eq!(release_a(&mut world, south).unwrap_err().kind(), Code::Deferred);
    assert!(first.round_trips > 2 && world.sync(tablet, south).unwrap().round_trips == 1, "they are stated once");
}

/// The tablet fetches the lane because it carries a pack there. That pack does not build on the hold.
#[test]
fn a_tablet_gives_a_lane_that_it_fetched_while_the_part_was_off_its_list() {
    for list in [&["A"][..], &["A", "B"]] {
        let Fleet { mut world, north, south, tablet, .. } = split_fleet();
        revise_a(&mut world, south);
        world.sync(tablet, south).unwrap();
        let other = world.add_tablet("other", &[]);
        world.follow(other, &["A"]).unwrap();
        count(&mut world, other, "A");
        world.order(north, &hold("A")).unwrap();
        world.sync(other, north).unwrap();
        world.follow(tablet, &["B"]).unwrap();
        world.sync(other, tablet).unwrap();
        world.follow(tablet, list).unwrap();
        // South cannot know whether the hold's tick wrote to B too, so it serves no list that has both.
        let refusal = world.sync(tablet, south).err().map(|error| error.kind());
        assert_eq!(refusal, list.contains(&"B").then_some(Code::Deferred));
        assert_eq!(release_a(&mut world, south).unwrap_err().kind(), Code::Deferred);
    }
}

#[test]
fn a_wiped_plant_has_what_is_stuck_at_the_others_before_it_takes_an_order() {
    let Fleet { mut world, north, south, west, tablet } = split_fleet();
    world.heal();
    // With one plant cut off and one wiped, over half are still left.
    let [fourth, fifth] = ["fourth", "fifth"].map(|name| world.add_plant(name, &[south]));
    world.run_until_quiet();
    [south, west, fourth, fifth].into_iter().for_each(|other| world.cut(north, other));
    world.run_for(10_000);
    // So much that it comes long after the history does.
    let (writer, mut rng) = (world.add_tablet("writer", &[]), fastrand::Rng::with_seed(1));
    for _ in 0..200 {
        let text: String = std::iter::repeat_with(|| rng.alphanumeric()).take(1_000).collect();
        world.record(writer, &json!({"kind": "note", "part": "A", "text": text}).to_string()).unwrap();
    }
    world.sync(writer, north).unwrap();
    revise_a(&mut world, south);
    world.order(north, &hold("A")).unwrap();
    world.sync(tablet, north).unwrap();
    world.sync(tablet, south).unwrap();
    world.run_for(10_000);
    world.set_peers(west, &[south]);
    world.timing.bytes_per_ms = 50;
    lose_disk(&mut world, west);
    assert!(world.run_until(30_000, |world| world.replica(west).is_ready()));
    assert_eq!(world.replica(west).store().shelf().list().len(), 1);
    assert_eq!(release_a(&mut world, west).unwrap_err().kind(), Code::Deferred);
}

#[test]
fn an_unreadable_failure_stops_the_release_at_every_plant_until_an_order_clears_it() {
    let (mut fleet, mut file) = (with_orphans(), Vec::new());
    let Fleet { ref mut world, north, south, west, tablet } = fleet;
    world.record(tablet, CRACK).unwrap();
    twinlaw_runtime::write_suffix(world.replica(tablet), &Contents::Everything, &mut file).unwrap();
    world.import(south, &file).unwrap_err();
    world.wipe(tablet);
    fleet.destroy_north();
    let world = &mut fleet.world;
    world.run_for(10_000);
    lose_disk(world, south);
    world.run_for(10_000);
    revise_a(world, west);
    let id = world.status(north).unwrap().exchange.deferred[0].id.clone();
    for plant in [north, south, west] {
        let error = release_a(world, plant).unwrap_err();
        assert!(error.kind() == Code::Deferred && error.to_string().contains(&id), "{error}");
    }
    let clear = |part| json!({"kind": "clear", "part": part, "suffix": id, "text": "measured again"});
    assert_eq!(send(world, west, "other", clear("B")), Ok(true));
    assert_eq!(release_a(world, west).unwrap_err().kind(), Code::Deferred, "it is cleared for one part at a time");
    assert_eq!(send(world, west, "clear", clear("A")), Ok(true));
    world.run_for(1_000);
    assert_eq!(release_a(world, north), Ok(true));
}

#[test]
fn a_carrier_of_packs_from_after_a_gap_that_have_a_parent_in_it_syncs_at_once() {
    let Fleet { mut world, north, south, tablet, .. } = split_fleet();
    let carrier = world.add_tablet("carrier", &[]);
    let [_, second] = ["A", "A"].map(|part| next_pack(&mut world, tablet, part));
    world.import(carrier, &second).unwrap();
    count(&mut world, carrier, "B");
    for plant in [south, north, south] {
        world.sync(carrier, plant).unwrap();
        assert_eq!([cycles(&world, plant, "A"), cycles(&world, plant, "B")], ["", "1"]);
        assert_eq!(world.status(plant).unwrap().exchange.deferred.len(), 1);
    }
}

#[test]
fn two_carriers_that_hand_over_the_same_adopted_pack_at_once_are_both_answered() {
    let Fleet { mut world, south, tablet, .. } = split_fleet();
    world.heal();
    let [_, second] = ["A", "B"].map(|part| next_pack(&mut world, tablet, part));
    let carriers = ["one", "other"].map(|name| world.add_tablet(name, &[]));
    for carrier in carriers {
        world.follow(carrier, &["C"]).unwrap();
        drop(world.import(carrier, &second));
    }
    assert_eq!(world.import(south, &second).unwrap_err().kind(), Code::Deferred);
    lose_disk(&mut world, tablet);
    world.run_for(LONG_MS);
    world.sync(tablet, south).unwrap();
    world.run_for(ADOPTED_MS);
    assert_eq!(cycles(&world, south, "B"), "1");
    let syncs = carriers.map(|carrier| world.begin_sync(carrier, south));
    world.run_for(ADOPTED_MS);
    assert!(syncs.iter().all(|sync| sync.poll().is_some_and(|synced| synced.is_ok())));
}
