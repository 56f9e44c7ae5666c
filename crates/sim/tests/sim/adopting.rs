//! Files of several shifts and ticks, and more that is stuck than one adoption takes.

use crate::regressions::{file_beyond, file_of, hold_step, order};
use crate::split_fleet::*;
use base64::{Engine, engine::general_purpose::STANDARD};
use serde_json::json;
use twinlaw_runtime::Roles;
use twinlaw_runtime::{Adoption, Code, Contents};
use twinlaw_sim::{NodeId, World};
use twinlaw_store::{MemoryDisk, Source};

/// The only plant, and a backup of it from before it took any order on the parts of these tests.
fn lone_plant() -> (World, NodeId, MemoryDisk) {
    let mut world = World::new(1);
    let plant = world.add_plant("plant", &[]);
    world.order(plant, &hold("N")).unwrap();
    world.run_until_quiet();
    let backup = world.backup(plant);
    (world, plant, backup)
}

fn restore(world: &mut World, plant: NodeId, backup: &MemoryDisk) {
    world.restore(plant, backup);
    world.start(plant).unwrap();
    assert!(world.run_until(ADOPTED_MS, |world| world.replica(plant).is_ready()));
}

fn tablet(world: &mut World, name: &str, parts: &[&str]) -> NodeId {
    let tablet = world.add_tablet(name, &[]);
    world.follow(tablet, parts).unwrap();
    tablet
}

fn hold_as(world: &mut World, plant: NodeId, part: &str, key: &str) {
    world.order(plant, &order(key, &[hold_step(part, key)])).unwrap();
}

fn pieces(world: &World, node: NodeId, part: &str) -> usize {
    world.read(node, part).unwrap()["pieces"].as_array().unwrap().len()
}

/// They hardly compress.
fn notes(world: &mut World, tablet: NodeId, part: &str, megabytes: usize) {
    let mut rng = fastrand::Rng::with_seed(world.now_ms());
    for _ in 0..megabytes * 2 {
        let text = String::from_iter((0..500_000).map(|_| rng.alphanumeric()));
        world.record(tablet, &json!({"kind": "note", "part": part, "text": text}).to_string()).unwrap();
    }
}

/// Two large shifts lie between two lost orders on A. The witness has a proof only of the second, which vouches for the
/// first. Each writer has both proofs.
fn with_large_shifts_between_lost_orders() -> (World, NodeId, NodeId, [NodeId; 2], [Vec<u8>; 2]) {
    let (mut world, plant, backup) = lone_plant();
    hold_as(&mut world, plant, "A", "first");
    let writers = ["one", "other"].map(|name| tablet(&mut world, name, &["A"]));
    writers.iter().for_each(|writer| _ = world.sync(*writer, plant).unwrap());
    let files = writers.map(|writer| {
        count(&mut world, writer, "A");
        notes(&mut world, writer, "B", 12);
        file_of(&world, writer, &Contents::Everything)
    });
    files.iter().for_each(|file| _ = world.import(plant, file).unwrap());
    hold_as(&mut world, plant, "A", "second");
    let witness = tablet(&mut world, "witness", &["A"]);
    [witness, writers[0], writers[1]].iter().for_each(|it| _ = world.sync(*it, plant).unwrap());
    restore(&mut world, plant, &backup);
    (world, plant, witness, writers, files)
}

#[test]
fn shifts_that_can_only_be_adopted_together_are_adopted_whatever_their_size() {
    let (mut world, plant, witness, _, files) = with_large_shifts_between_lost_orders();
    files.iter().for_each(|file| assert_eq!(world.import(plant, file).unwrap_err().kind(), Code::Deferred));
    world.sync(witness, plant).unwrap();
    world.run_for(ADOPTED_MS);
    assert_eq!(
        (cycles(&world, plant, "A"), pieces(&world, plant, "A"), pieces(&world, plant, "B")),
        ("2".into(), 2, 0)
    );
    assert_eq!(world.replica(plant).store().shelf().list(), []);
}

#[test]
fn a_writer_gives_the_proofs_with_which_its_shift_need_not_be_adopted() {
    let (mut world, plant, _, writers, files) = with_large_shifts_between_lost_orders();
    writers.iter().for_each(|writer| drop(world.sync(*writer, plant)));
    world.run_for(ADOPTED_MS);
    assert_eq!(cycles(&world, plant, "A"), "2");
    let shifts_bytes = files.iter().map(Vec::len).sum::<usize>() as u64;
    assert!(world.status(plant).unwrap().log_bytes < shifts_bytes * 5 / 4, "the log has the shifts once");
}

#[test]
fn a_file_that_lacks_a_cause_keeps_none_of_its_writers_later_shifts_from_being_adopted() {
    let (mut world, plant, backup) = lone_plant();
    hold_as(&mut world, plant, "Q", "lost");
    let (inspector, away) = (tablet(&mut world, "inspector", &["P"]), tablet(&mut world, "away", &["Q"]));
    world.sync(away, plant).unwrap();
    count(&mut world, inspector, "R");
    world.sync(inspector, away).unwrap();
    count(&mut world, away, "Q");
    let file = file_of(&world, away, &Contents::Everything);
    hold_as(&mut world, plant, "P", "first");
    world.sync(inspector, plant).unwrap();
    let before = world.replica(plant).frontier().unwrap();
    count(&mut world, inspector, "P");
    let later = file_of(&world, inspector, &Contents::Beyond(before));
    world.import(plant, &later).unwrap();
    hold_as(&mut world, plant, "P", "second");
    let witness = tablet(&mut world, "witness", &["P"]);
    world.sync(witness, plant).unwrap();

    restore(&mut world, plant, &backup);
    assert_eq!(world.import(plant, &file).unwrap_err().kind(), Code::Deferred);
    world.sync(witness, plant).unwrap();
    drop(world.sync(inspector, plant));
    world.run_for(ADOPTED_MS);
    assert_eq!(["R", "P", "Q"].map(|part| cycles(&world, plant, part)), ["1", "1", ""]);
    let deferred = world.status(plant).unwrap().exchange.deferred;
    assert_eq!(
        Vec::from_iter(deferred.iter().map(|it| (&it.writer[..], it.awaits.concat()))),
        [("away", "away".into())]
    );
}

#[test]
fn a_shift_is_not_shown_in_pieces_for_having_come_in_one_file_with_a_stranded_tick() {
    let (mut world, plant, backup) = lone_plant();
    hold_as(&mut world, plant, "Q", "lost");
    let before = world.replica(plant).frontier().unwrap();
    hold_as(&mut world, plant, "Q", "stranded");
    let (inspector, other) = (tablet(&mut world, "inspector", &["P", "Q"]), tablet(&mut world, "other", &["R"]));
    world.sync(inspector, plant).unwrap();
    ["P", "Q"].into_iter().for_each(|part| count(&mut world, inspector, part));
    world.sync(inspector, plant).unwrap();
    hold_as(&mut world, plant, "R", "behind");
    world.sync(other, plant).unwrap();
    let file = file_of(&world, plant, &Contents::Beyond(before));

    restore(&mut world, plant, &backup);
    assert_eq!(world.import(plant, &file).unwrap_err().kind(), Code::Deferred);
    count(&mut world, other, "R");
    drop(world.sync(other, plant));
    world.run_for(ADOPTED_MS);
    assert_eq!(["P", "Q", "R"].map(|part| cycles(&world, plant, part)), ["", "", "1"]);
    give_up(&mut world, plant, "plant");
    assert_eq!(cycles(&world, plant, "P"), "", "the operator has not given up the inspector");
}

#[test]
fn whole_shifts_are_not_marked_as_pieces_whatever_files_they_came_in() {
    let (mut world, plant, backup) = lone_plant();
    hold_as(&mut world, plant, "P", "first");
    let (remote, mut files) = (tablet(&mut world, "remote", &["P"]), Vec::new());
    world.sync(remote, plant).unwrap();
    let parts = Vec::from_iter((0..12).map(|shift| format!("SN-{shift}")));
    for day in parts.chunks(2) {
        let shift = |part: &String| {
            ["P", part].into_iter().for_each(|part| count(&mut world, remote, part));
            file_beyond(&world, remote, plant)
        };
        files.push(Vec::from_iter(day.iter().map(shift)).pop().unwrap());
        world.import(plant, files.last().unwrap()).unwrap();
    }
    hold_as(&mut world, plant, "P", "second");
    let witness = tablet(&mut world, "witness", &["P"]);
    world.sync(witness, plant).unwrap();

    restore(&mut world, plant, &backup);
    files.iter().for_each(|file| _ = world.import(plant, file).unwrap_err());
    world.sync(witness, plant).unwrap();
    world.run_for(ADOPTED_MS);
    assert_eq!(Vec::from_iter(parts.iter().map(|part| pieces(&world, plant, part))), [0; 12]);
}

/// A file with a sound shift on Z inside a long one, which builds on an order that the plant has lost.
fn with_one_shift_inside_another() -> (World, NodeId, Vec<u8>) {
    let (mut world, plant, backup) = lone_plant();
    hold_as(&mut world, plant, "X", "lost");
    let (sound, writer) = (tablet(&mut world, "sound", &["Z"]), tablet(&mut world, "writer", &["X", "Z"]));
    world.sync(writer, plant).unwrap();
    count(&mut world, sound, "Z");
    world.sync(writer, sound).unwrap();
    for part in ["X", "Z"] {
        notes(&mut world, writer, part, 1);
        world.run_for(5_000);
    }
    let file = file_of(&world, writer, &Contents::Everything);
    let spool = world.spool(plant, &file).unwrap();
    let seals = world.replica(plant).store().verify(spool, Source::Peer).unwrap().seals().to_vec();
    assert!(seals.windows(2).any(|it| it[0].more && it[0].writer != it[1].writer), "{seals:?}");
    restore(&mut world, plant, &backup);
    (world, plant, file)
}

#[test]
fn a_carrier_delivers_a_sound_shift_from_inside_a_stranded_one() {
    let (mut world, plant, file) = with_one_shift_inside_another();
    let carrier = tablet(&mut world, "carrier", &["W"]);
    world.import(carrier, &file).unwrap();
    world.sync(carrier, plant).unwrap();
    assert_eq!(cycles(&world, plant, "Z"), "1");
}

#[test]
fn a_file_that_an_earlier_release_shelved_uncut_is_cut_at_the_next_start() {
    for is_carried in [false, true] {
        let (mut world, plant, file) = with_one_shift_inside_another();
        let node = if is_carried { tablet(&mut world, "carrier", &["W"]) } else { plant };
        let spool = world.spool(node, &file).unwrap();
        let uncut = world.replica(node).store().verify(spool, Source::Peer).unwrap();
        world.replica(node).store().shelf().put(&[&uncut]).unwrap();
        world.restart(node);
        world.run_for(ADOPTED_MS);
        if is_carried {
            world.sync(node, plant).unwrap();
        }
        assert!(!world.replica(node).store().shelf().contains(uncut.id()));
        world.restart(plant);
        world.run_for(ADOPTED_MS);
        let deferred = world.status(plant).unwrap().exchange.deferred;
        assert_eq!((cycles(&world, plant, "Z"), deferred.len(), &deferred[0].writer[..]), ("1".into(), 1, "writer"));
    }
}

#[test]
fn what_is_stuck_is_copied_at_once_however_much_was_stuck_before() {
    let mut fleet = with_orphans();
    let Fleet { ref mut world, north, south, west, tablet: photographer } = fleet;
    let inspector = tablet(world, "inspector", &["A"]);
    world.sync(inspector, north).unwrap();
    let mut photo = vec![0; 30 << 20];
    fastrand::Rng::with_seed(1).fill(&mut photo);
    let attachment = json!({"name": "view.jpg", "type": "image/jpeg", "base64": STANDARD.encode(photo)});
    let note = json!({"kind": "note", "part": "A", "text": "see the photo", "attachment": attachment});
    world.record(photographer, &note.to_string()).unwrap();
    world.import(south, &file_of(world, photographer, &Contents::Everything)).unwrap_err();
    assert!(world.run_until(ADOPTED_MS, |world| !world.replica(west).store().shelf().list().is_empty()));
    count(world, inspector, "A");
    world.import(south, &file_of(world, inspector, &Contents::Everything)).unwrap_err();
    world.run_for(2_500);
    assert!(world.status(west).unwrap().exchange.deferred.iter().any(|it| it.writer == "inspector"));
}

#[test]
fn a_long_stranded_chain_hides_no_other_writer_from_the_status() {
    let (mut world, plant, backup) = lone_plant();
    hold_as(&mut world, plant, "A", "lost");
    let mut files = Vec::new();
    for name in ["one", "other"] {
        let writer = tablet(&mut world, name, &["A"]);
        world.sync(writer, plant).unwrap();
        for _ in 0..120 {
            count(&mut world, writer, "A");
            world.replica(writer).as_tablet().seal(Vec::new()).unwrap();
        }
        files.push((writer, file_of(&world, writer, &Contents::Everything)));
        lose_disk(&mut world, writer);
    }
    restore(&mut world, plant, &backup);
    files.iter().for_each(|(_, file)| _ = world.import(plant, file).unwrap_err());
    world.run_for(5_000);
    files.iter().for_each(|(writer, _)| _ = world.sync(*writer, plant).unwrap());
    world.run_for(ADOPTED_MS);
    let stranded = world.status(plant).unwrap().exchange.stranded;
    assert_eq!(["one", "other"].map(|name| stranded.iter().filter(|it| it.writer == name).count()), [50; 2]);
}

/// The plant takes two orders on A with a shift between them. Returns that shift, and a tablet that has fetched `parts`
/// only after both, and so has no proof of the first.
fn shift_between_orders(world: &mut World, plant: NodeId, parts: &[&str]) -> (Vec<u8>, NodeId) {
    hold_as(world, plant, "A", "first");
    let writer = tablet(world, "writer", &["A"]);
    world.sync(writer, plant).unwrap();
    ["A", "B"].into_iter().for_each(|part| count(world, writer, part));
    let shift = file_of(world, writer, &Contents::Everything);
    world.import(plant, &shift).unwrap();
    hold_as(world, plant, "A", "second");
    let witness = tablet(world, "witness", parts);
    world.sync(witness, plant).unwrap();
    (shift, witness)
}

#[test]
fn a_sound_shift_is_not_stranded_by_another_whose_lane_came_with_its_causes() {
    let (mut world, plant, backup) = lone_plant();
    hold_as(&mut world, plant, "X", "lost");
    let unlucky = tablet(&mut world, "unlucky", &["X"]);
    world.sync(unlucky, plant).unwrap();
    ["X", "Q"].into_iter().for_each(|part| count(&mut world, unlucky, part));
    let stranded = file_of(&world, unlucky, &Contents::Everything);
    world.import(plant, &stranded).unwrap();
    lose_disk(&mut world, unlucky);
    let (shift, witness) = shift_between_orders(&mut world, plant, &["A", "Q"]);

    restore(&mut world, plant, &backup);
    [stranded, shift].iter().for_each(|file| _ = world.import(plant, file).unwrap_err());
    world.sync(witness, plant).unwrap();
    world.run_for(5_000);
    world.sync(unlucky, plant).unwrap();
    world.run_for(ADOPTED_MS);
    assert_eq!(["A", "B", "Q"].map(|part| cycles(&world, plant, part)), ["1", "1", ""]);
    assert_eq!(pieces(&world, plant, "B"), 0);
}

/// The file of a tick on Q and A, whose cause in Q no other node has.
fn tick_to_be_stranded(world: &mut World, plant: NodeId) -> Vec<u8> {
    hold_as(world, plant, "Q", "lost");
    let before = world.replica(plant).frontier().unwrap();
    world.order(plant, &order("both", &[hold_step("Q", "both"), hold_step("A", "both")])).unwrap();
    file_of(world, plant, &Contents::Beyond(before))
}

#[test]
fn a_shift_through_which_a_lost_order_on_a_stranded_tick_is_proved_is_adopted_whole_with_no_operator() {
    let (mut world, plant, backup) = lone_plant();
    let tick = tick_to_be_stranded(&mut world, plant);
    let (shift, witness) = shift_between_orders(&mut world, plant, &["A"]);
    restore(&mut world, plant, &backup);
    [tick, shift].iter().for_each(|file| _ = world.import(plant, file).unwrap_err());
    world.sync(witness, plant).unwrap();
    world.run_for(ADOPTED_MS);
    assert_eq!(
        (cycles(&world, plant, "A"), pieces(&world, plant, "A"), pieces(&world, plant, "B")),
        ("1".into(), 3, 0)
    );
}

#[test]
fn loose_lanes_that_rest_on_a_stranded_tick_are_adopted_with_no_operator() {
    let (mut world, plant, backup) = lone_plant();
    let tick = tick_to_be_stranded(&mut world, plant);
    hold_as(&mut world, plant, "A", "later");
    let witness = tablet(&mut world, "witness", &["A"]);
    world.sync(witness, plant).unwrap();
    restore(&mut world, plant, &backup);
    world.import(plant, &tick).unwrap_err();
    world.sync(witness, plant).unwrap();
    world.run_for(ADOPTED_MS);
    assert_eq!(world.read(plant, "A").unwrap()["holds"].as_array().unwrap().len(), 2);
}

#[test]
fn an_operators_file_of_causes_marks_no_shift_that_the_plant_holds_whole() {
    let Fleet { mut world, south, tablet, .. } = with_orphans();
    world.import(south, &file_of(&world, tablet, &Contents::Everything)).unwrap_err();
    let causes = file_of(&world, tablet, &Contents::Causes { after: None });
    let lanes = Some(world.spool(south, &causes).unwrap());
    world.adopt(south, Adoption { lanes, name: None }).unwrap();
    assert_eq!(["A", "B"].map(|part| pieces(&world, south, part)), [1, 0], "only the lost hold is a piece");
}

#[test]
fn an_assembly_is_held_if_only_half_of_an_install_survives() {
    for (followed, holds) in [(&["A"][..], 1), (&["C"], 1), (&["A", "C"], 0)] {
        let (mut world, plant, backup) = lone_plant();
        world.order(plant, &order("fit", &[json!({"kind": "install", "part": "C", "assembly": "A"})])).unwrap();
        let witness = tablet(&mut world, "witness", followed);
        world.sync(witness, plant).unwrap();
        restore(&mut world, plant, &backup);
        drop(world.sync(witness, plant));
        let is_adopted =
            |world: &World| world.read(plant, followed[0]).is_ok() && pieces(world, plant, followed[0]) > 0;
        assert!(world.run_until(ADOPTED_MS, is_adopted));
        assert_eq!(world.read(plant, "A").unwrap()["holds"].as_array().unwrap().len(), holds, "{followed:?}");

        let mend = ["remove", "install"].map(|kind| json!({"kind": kind, "part": "C", "assembly": "A"}));
        assert!(world.order(plant, &order("mend", &mend)).unwrap().decision.answer.is_accepted(), "{followed:?}");
        assert_eq!(world.read(plant, "A").unwrap()["components"], json!(["C"]));
        assert_eq!(world.read(plant, "C").unwrap()["installed_in"], json!(["A"]));
    }
}

#[test]
fn an_assembly_is_held_if_only_half_of_a_removal_survives() {
    let step = |kind, assembly| json!({"kind": kind, "part": "C", "assembly": assembly});
    for (followed, held) in [(&["A"][..], "A"), (&["C"], "AB"), (&["B", "C"], "A"), (&["A", "B", "C"], "")] {
        let (mut world, plant, _) = lone_plant();
        world.order(plant, &order("fit", &[step("install", "A")])).unwrap();
        let backup = world.backup(plant);
        world.order(plant, &order("move", &[step("remove", "A"), step("install", "B")])).unwrap();
        let witness = tablet(&mut world, "witness", followed);
        world.sync(witness, plant).unwrap();
        restore(&mut world, plant, &backup);
        drop(world.sync(witness, plant));
        let is_adopted =
            |world: &World| world.read(plant, followed[0]).is_ok() && pieces(world, plant, followed[0]) > 0;
        assert!(world.run_until(ADOPTED_MS, is_adopted));
        let is_held = |part: &&str| world.read(plant, part).is_ok_and(|reading| reading["status"] == "held");
        assert_eq!(String::from_iter(["A", "B"].into_iter().filter(is_held)), held, "{followed:?}");
    }
}
