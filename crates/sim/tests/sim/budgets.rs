//! A tablet stays within its disk budget, and loses, repeats and hides nothing for it.

mod full;
mod gaps;
mod rounds;
mod trust;

use crate::split_fleet::hold;
use serde_json::json;
use twinlaw_runtime::Roles;
use twinlaw_runtime::{Archiving, At, Code, Mode, WorkList};
use twinlaw_sim::{NodeId, Site, World};
use twinlaw_store::Disk;

const BUDGET_BYTES: u64 = 1 << 20;
const COUNT: &str = r#"{"kind":"count","part":"old","counter":"c","delta":1}"#;
const SHEET: &str = "part,characteristic,value,lower,upper\nold,C1,1.0,0,2\nold,C2,1.5,0,2\n";

/// Two plants at one site and a third at another, and a tablet.
fn fleet(seed: u64) -> (World, Vec<NodeId>, NodeId) {
    fleet_at(seed, &[(Site(0), 2), (Site(40), 1)])
}

fn fleet_at(seed: u64, sites: &[(Site, usize)]) -> (World, Vec<NodeId>, NodeId) {
    let mut world = World::new(seed);
    let plants = world.add_sites(sites);
    world.run_for(60_000);
    let tablet = world.add_tablet("tablet", &[]);
    world.config(tablet).disk_budget_bytes = Some(BUDGET_BYTES);
    world.options(tablet).journal_bytes = 64 << 10;
    world.restart(tablet);
    (world, plants, tablet)
}

/// A call of about 24 KB that does not compress, on a part of its own.
fn shift(number: u64) -> String {
    let mut rng = fastrand::Rng::with_seed(number);
    let note = |_| json!({"kind": "note", "part": format!("P{number}"), "text": String::from_iter((0..4_000).map(|_| rng.alphanumeric()))});
    (0..8).map(note).map(|patch| format!("{patch}\n")).collect()
}

fn work(world: &mut World, tablet: NodeId, plant: NodeId, shifts: std::ops::Range<u64>) {
    for number in shifts {
        world.record(tablet, &shift(number)).unwrap();
        world.sync(tablet, plant).unwrap();
        world.run_for(3_000);
    }
}

fn let_go_of_old(world: &mut World, tablet: NodeId, plant: NodeId) {
    world.follow(tablet, &["kept"]).unwrap();
    work(world, tablet, plant, 0..30);
    assert!(world.replica(tablet).has_let_go_of("old").unwrap());
}

fn bring_back_old(world: &mut World, tablet: NodeId, plant: NodeId) {
    world.follow(tablet, &["old"]).unwrap();
    world.sync(tablet, plant).unwrap();
    assert_eq!(world.read(tablet, "old").unwrap(), world.read(plant, "old").unwrap());
}

fn over(world: &mut World, tablet: NodeId) -> String {
    world.status(tablet).unwrap().budget.unwrap().over.unwrap_or_default()
}

#[test]
fn it_stays_within_its_budget_with_one_chain_and_an_idle_sync_costs_what_it_did() {
    let (mut world, plants, tablet) = fleet(1);
    for number in 0..200 {
        work(&mut world, tablet, plants[0], number..number + 1);
        assert!(world.disk(tablet).used_bytes() <= BUDGET_BYTES, "after shift {number}");
    }
    assert!(world.status(plants[2]).unwrap().forks.is_empty());
    assert_eq!(world.replica(plants[2]).entries(), 1_600);
    world.sync(tablet, plants[0]).unwrap();
    world.run_for(3_000);
    let idle = world.sync(tablet, plants[0]).unwrap();
    assert!(idle.round_trips == 1 && idle.bytes_sent < 250, "{idle:?}");
}

#[test]
fn it_keeps_what_only_one_site_has_and_says_so_and_takes_patches_all_the_same() {
    let (mut world, plants, tablet) = fleet(2);
    world.kill(plants[2]);
    work(&mut world, tablet, plants[0], 0..60);
    assert_eq!(world.replica(tablet).entries(), 480);
    assert!(over(&mut world, tablet).contains("two sites"));
    world.start(plants[2]).unwrap();
    world.run_for(70_000);
    work(&mut world, tablet, plants[0], 60..61);
    assert_eq!(over(&mut world, tablet), "");
}

#[test]
fn a_tablet_with_the_whole_history_lets_go_of_nothing_until_it_has_a_list_and_then_cannot_go_back() {
    let (mut world, plants, tablet) = fleet(3);
    world.order(plants[0], &hold("old")).unwrap();
    world.set_work_list(tablet, WorkList::All).unwrap();
    work(&mut world, tablet, plants[0], 100..160);
    assert!(over(&mut world, tablet).contains("whole history") && world.read(tablet, "P100").is_ok());
    let_go_of_old(&mut world, tablet, plants[0]);
    assert_eq!(over(&mut world, tablet), "");
    assert_eq!(world.set_work_list(tablet, WorkList::All).unwrap_err().kind(), Code::BadInput);
}

#[test]
fn a_held_part_that_was_let_go_is_not_shown_until_a_plant_has_served_it_again() {
    let (mut world, plants, tablet) = fleet(4);
    let stale = world.add_tablet("stale", &[]);
    world.record(stale, COUNT).unwrap();
    world.sync(stale, plants[0]).unwrap();
    world.order(plants[0], &hold("old")).unwrap();
    bring_back_old(&mut world, tablet, plants[0]);
    let cursor = world.replica(tablet).changes(Some("now"), 10).unwrap().cursor;
    world.order(plants[0], &hold("kept")).unwrap();
    let_go_of_old(&mut world, tablet, plants[0]);
    let refusal = |world: &World| world.read(tablet, "old").unwrap_err().kind();
    assert_eq!((refusal(&world), world.read(tablet, "new").unwrap_err().kind()), (Code::Deferred, Code::NoSuchPart));
    let is_known = |part: &str| world.replica(tablet).require_parts(&[part.to_owned()].into()).is_ok();
    assert!(is_known("old") && !is_known("new"));
    world.record(tablet, COUNT).unwrap();
    world.follow(tablet, &["old"]).unwrap();
    world.sync(tablet, stale).unwrap();
    world.restart(tablet);
    assert_eq!(refusal(&world), Code::Deferred);
    let changes = world.replica(tablet).changes(Some(&cursor), 1_000).unwrap().changes;
    assert!(changes.iter().any(|it| it.part == "kept") && changes.iter().all(|it| it.part != "old"));
    bring_back_old(&mut world, tablet, plants[0]);
    world.follow(tablet, &[]).unwrap();
    world.restart(tablet);
    assert_eq!(world.read(tablet, "old").unwrap()["status"], "held");
}

#[test]
fn a_part_does_not_come_back_without_its_failure_from_a_plant_that_was_cut_off() {
    let (mut world, plants, tablet) = fleet_at(10, &[(Site(0), 2), (Site(40), 2)]);
    let lagging = plants[1];
    world.record(tablet, COUNT).unwrap();
    world.sync(tablet, lagging).unwrap();
    world.run_for(3_000);
    plants.iter().filter(|plant| **plant != lagging).for_each(|plant| world.cut(lagging, *plant));
    world.record(tablet, r#"{"kind":"flag","part":"old","code":"crack","text":"seen"}"#).unwrap();
    world.run_for(60_000);
    let_go_of_old(&mut world, tablet, plants[0]);
    world.follow(tablet, &["old"]).unwrap();
    // The plant cannot take the tablet's shifts, which follow what it lacks. It serves the part all the same.
    world.sync(tablet, lagging).unwrap_err();
    assert_eq!(world.read(tablet, "old").map_err(|error| error.kind()), Err(Code::Deferred));
    bring_back_old(&mut world, tablet, plants[0]);
    assert_eq!(world.read(tablet, "old").unwrap()["status"], "nonconforming");
}

#[test]
fn a_call_and_a_file_count_once_after_their_part_was_let_go_also_from_a_backup() {
    let (mut world, plants, tablet) = fleet(5);
    let first = world.record_with_key(tablet, COUNT, Some("key")).unwrap();
    let long = format!("{COUNT}\n").repeat(5);
    let of_long = world.record_with_key(tablet, &long, Some("long")).unwrap();
    let values = ["1", "3"]
        .map(|it| json!({"kind": "measure", "part": "old", "characteristic": "D", "value": it, "upper": "2"}));
    let values = format!("{}\n{}", values[0], values[1]);
    let of_values = world.record_with_key(tablet, &values, Some("values")).unwrap();
    let loaded = world.load(tablet, "a.csv", SHEET, Mode::Plain).unwrap().recorded.ids;
    let_go_of_old(&mut world, tablet, plants[0]);
    let backup = world.run_backup(tablet);
    world.restore(tablet, &backup);
    world.start(tablet).unwrap();

    for (call, key, first) in [(COUNT, "key", &first), (&values, "values", &of_values)] {
        let again = world.record_with_key(tablet, call, Some(key)).unwrap();
        assert!(again.repeated && (&again.ids, &again.verdicts) == (&first.ids, &first.verdicts), "{again:?}");
        assert_eq!([again.warnings.len(), again.concerns.len()], [usize::from(key == "values"); 2]);
    }
    let again = world.record_with_key(tablet, &long, Some("long")).unwrap();
    assert!(again.repeated && again.ids.is_empty() && again.warnings[0].contains("let go"));
    assert_eq!(
        world.record_with_key(tablet, &COUNT.replace('1', "2"), Some("key")).unwrap_err().kind(),
        Code::KeyReused
    );
    assert_eq!(world.load(tablet, "b.csv", SHEET, Mode::Plain).unwrap().left_out, 2);
    let (corrected, fix) = (
        SHEET.replace("1.5", "1.6"),
        json!({"kind": "correct", "part": "old", "target": loaded[0], "text": "misread"}),
    );
    let refusals = [Mode::Plain, Mode::OnlyNew, Mode::Replace]
        .map(|mode| world.load(tablet, "a.csv", &corrected, mode).unwrap_err());
    for refusal in refusals.into_iter().chain(world.record(tablet, &fix.to_string()).map(|_| panic!()).err()) {
        assert!(refusal.to_string().contains("disk budget"), "{refusal}");
    }
    bring_back_old(&mut world, tablet, plants[0]);
    // The tablet could not tell the part's plan, so each of the refused sheet's two values has a flag. The one load has a note.
    assert_eq!(world.read(plants[0], "old").unwrap()["entries"], 10 + 2 + 1);
    assert_eq!(world.record_with_key(tablet, &long, Some("long")).unwrap().ids, of_long.ids);
    assert_eq!(world.record_with_key(tablet, COUNT, Some("key")).unwrap().ids, first.ids);
    assert_eq!(world.load(tablet, "a.csv", &corrected, Mode::Replace).unwrap().withdrawn, loaded[1..]);
    world.record(tablet, &fix.to_string()).unwrap();
}

#[test]
fn a_file_is_taken_or_refused_as_if_its_part_had_not_been_let_go() {
    let (mut world, plants, tablet) = fleet(12);
    let roomy = world.add_tablet("roomy", &[]);
    let (other, grown) = (SHEET.replace(",C", ",D"), format!("{SHEET}old,C2,1.7,0,2\n"));
    let (longer, changed) = (format!("{grown}old,C2,1.8,0,2\n"), other.replace("1.5", "1.6"));
    let parted = format!("{SHEET}old,C2,1.9,0,2\n");
    let files =
        [(SHEET, Some(2)), (&other, Some(2)), (&grown, Some(1)), (&longer, Some(1)), (&changed, None), (&parted, None)];
    for (round, (text, saved)) in (0..).zip(files) {
        for node in [roomy, tablet] {
            let loaded = world.load(node, "a.csv", text, Mode::Plain);
            assert_eq!(loaded.as_ref().ok().map(|it| it.recorded.ids.len()), saved, "{node} {text} {loaded:?}");
        }
        work(&mut world, tablet, plants[0], round * 30..(round + 1) * 30);
        assert!(world.replica(tablet).store().snapshot().holds_lane("old").is_no());
    }
}

#[test]
fn a_carrier_keeps_a_shift_until_a_second_site_has_it() {
    // With no names, an idle fleet puts off finding the distance to a plant that has no mate.
    carry_to_a_second_site(&[]);
    carry_to_a_second_site(&["north", "north", "south"]);
}

fn carry_to_a_second_site(names: &[&str]) {
    let (mut world, plants, carrier) = fleet(9);
    for (plant, site) in plants.iter().zip(names) {
        world.config(*plant).site = Some(site.to_string());
        world.restart(*plant);
        world.run_for(20_000);
    }
    let writer = world.add_tablet("writer", &[]);
    world.record(writer, COUNT).unwrap();
    world.sync(writer, carrier).unwrap();
    let carries = |world: &World| !world.replica(carrier).store().shelf().list().is_empty();
    world.kill(plants[2]);
    work(&mut world, carrier, plants[0], 0..5);
    assert!(carries(&world) && world.read(plants[1], "old").is_ok() && world.status(carrier).unwrap().unsent == 0);
    world.start(plants[2]).unwrap();
    world.run_for(60_000);
    work(&mut world, carrier, plants[0], 5..7);
    assert!(!carries(&world));
}

#[test]
fn a_carrier_lets_go_of_shifts_that_plants_have_only_in_the_archive() {
    let (mut world, plants, carrier) = fleet_at(11, &[(Site(0), 2), (Site(40), 2)]);
    let restart = |world: &mut World| plants.iter().for_each(|plant| (world.restart(*plant), world.run_for(20_000)).1);
    for plant in &plants {
        world.give_archive(*plant, &[0, 1], Archiving { budget_bytes: 256 << 10, ..Archiving::default() });
    }
    restart(&mut world);
    let writer = world.add_tablet("writer", &[]);
    for number in 0..3 {
        world.record(writer, &shift(number)).unwrap();
        world.sync(writer, carrier).unwrap();
    }
    work(&mut world, writer, plants[0], 3..40);
    restart(&mut world);
    assert!(world.status(plants[0]).unwrap().archive.unwrap().floor_era > 3);
    for _ in 0..2 {
        world.sync(carrier, plants[0]).unwrap();
        world.run_for(3_000);
    }
    assert!(world.replica(carrier).store().shelf().list().is_empty());
}

#[test]
fn a_carrier_that_hands_back_the_first_shift_forks_nothing() {
    let (mut world, plants, tablet) = fleet(6);
    let carrier = world.add_tablet("carrier", &[]);
    world.record(tablet, COUNT).unwrap();
    world.sync(tablet, carrier).unwrap();
    let_go_of_old(&mut world, tablet, plants[0]);
    world.sync(carrier, tablet).unwrap();
    world.restart(tablet);
    work(&mut world, tablet, plants[0], 30..32);
    let status = world.status(tablet).unwrap();
    assert!(status.forks.is_empty() && status.unsent == 0 && world.replica(tablet).store().shelf().list().is_empty());
}

#[test]
fn a_tablet_that_loses_its_manifest_afterwards_delivers_all_on_one_chain_and_forgets_no_key() {
    let (mut world, plants, tablet) = fleet(7);
    world.record_with_key(tablet, COUNT, Some("key")).unwrap();
    let_go_of_old(&mut world, tablet, plants[0]);
    world.record(tablet, &shift(30)).and_then(|_| world.replica(tablet).as_tablet().seal(Vec::new())).unwrap();
    world.kill(tablet);
    world.disk(tablet).remove("manifest").unwrap();
    world.start(tablet).unwrap();
    assert!(world.record_with_key(tablet, COUNT, Some("key")).unwrap().repeated);
    assert!(world.replica(tablet).has_let_go_of("old").unwrap());
    work(&mut world, tablet, plants[0], 31..90);
    assert_eq!(world.replica(plants[0]).entries(), 1 + 90 * 8);
    assert!(world.status(plants[0]).unwrap().forks.is_empty());
    assert_eq!(over(&mut world, tablet), "");
}

/// The tablet is assured of nearly all under a large budget, and then starts with a small one, so it frees room at once.
#[test]
fn a_crash_or_a_full_disk_at_any_step_loses_nothing() {
    let (mut world, plants, tablet) = fleet(8);
    world.config(tablet).disk_budget_bytes = Some(3 * BUDGET_BYTES);
    world.restart(tablet);
    world.order(plants[0], &hold("kept")).unwrap();
    world.follow(tablet, &["kept"]).unwrap();
    world.record_with_key(tablet, COUNT, Some("key")).unwrap();
    work(&mut world, tablet, plants[0], 0..35);
    world.record(tablet, &shift(35)).and_then(|_| world.replica(tablet).as_tablet().seal(Vec::new())).unwrap();
    world.record(tablet, &shift(36)).unwrap();
    let read =
        |world: &World| ["kept", "P35", "P36"].map(|part| world.replica(tablet).reading(part, &At::Latest).unwrap());
    let (before, image) = (read(&world), world.backup(tablet));
    world.config(tablet).disk_budget_bytes = Some(BUDGET_BYTES);
    let try_with = |world: &mut World, fault: &dyn Fn(&mut World)| {
        world.restore(tablet, &image);
        world.start(tablet).unwrap();
        let first = world.disk(tablet).operations();
        fault(world);
        world.run_for(900);
        let operations = world.disk(tablet).operations() - first;
        let is_saved = world.record(tablet, &shift(37)).is_ok_and(|_| world.is_running(tablet));
        is_saved.then(|| world.replica(tablet).as_tablet().seal(Vec::new()).is_ok());
        world.crash(tablet);
        world.heal_disk(tablet);
        world.start(tablet).unwrap();
        let had_let_go = world.replica(tablet).has_let_go_of("old").unwrap();
        world.run_for(3_000);
        assert!(read(world) == before && (!is_saved || world.read(tablet, "P37").unwrap()["entries"] == 8));
        assert!(world.record_with_key(tablet, COUNT, Some("key")).unwrap().repeated);
        let (replica, files) = (world.replica(tablet), world.disk(tablet).list().unwrap());
        assert!(replica.verify(&mut |_| {}).unwrap().is_sound() && replica.losses().unwrap().is_empty());
        assert!(
            replica.used_bytes().unwrap() < BUDGET_BYTES / 2 && files.iter().all(|it| !it.starts_with("successor")),
            "{files:?}"
        );
        (operations, had_let_go)
    };
    let (operations, had_let_go) = try_with(&mut world, &|_| {});
    assert!(had_let_go && !try_with(&mut world, &|world| world.crash_after(tablet, 1)).1);
    for step in 0..operations {
        try_with(&mut world, &|world| world.crash_after(tablet, step));
        try_with(&mut world, &|world| world.disk(tablet).fail_sync_after(step));
        try_with(&mut world, &|world| {
            world.disk(tablet).set_capacity(Some(world.disk(tablet).used_bytes() + step * 8_000))
        });
    }
}

#[test]
fn a_log_that_passed_goes_on_growing_after_its_first_part_has_gone() {
    let (mut world, plants, tablet) = fleet(13);
    let plan = json!([{"characteristic": "C1", "lower": "0", "upper": "2"}]);
    let step = json!({"kind": "revise", "part": "old", "revision": "A", "characteristics": plan});
    world.order(plants[0], &json!({"key": "plan", "by": "quality", "steps": [step]}).to_string()).unwrap();
    bring_back_old(&mut world, tablet, plants[0]);
    let mut log = "part,characteristic,value\nold,C1,1.0\n".to_owned();
    world.load(tablet, "a.csv", &log, Mode::Plain).unwrap();
    let_go_of_old(&mut world, tablet, plants[0]);
    log += "new,C1,1.1\n";
    assert_eq!(world.load(tablet, "a.csv", &log, Mode::Plain).unwrap().left_out, 1);
}

#[test]
fn a_carrier_frees_the_lanes_that_a_delivered_shift_has_kept() {
    let (mut world, plants, carrier) = fleet(14);
    let writer = world.add_tablet("writer", &[]);
    world
        .record(writer, &Vec::from_iter((0..50).map(|it| COUNT.replace("old", &format!("P{it}")))).join("\n"))
        .unwrap();
    let parts = (0..50).map(|it| format!("P{it}")).collect();
    world.set_work_list(carrier, WorkList::Parts(parts)).unwrap();
    work(&mut world, carrier, plants[0], 0..53);
    let idle =
        |world: &mut World| (0..3).for_each(|_| (world.sync(carrier, plants[0]).unwrap(), world.run_for(70_000)).1);
    idle(&mut world);
    world.sync(writer, carrier).and_then(|_| world.follow(carrier, &[])).unwrap();
    world.run_for(3_000);
    assert_ne!(over(&mut world, carrier), "");
    idle(&mut world);
    assert_eq!(over(&mut world, carrier), "");
}

/// A tablet loads three budgets' worth of files, is wiped, and syncs once.
fn synced_after_a_wipe() -> (World, NodeId, NodeId) {
    let (mut world, plants, tablet) = fleet(1);
    for number in 0..120 {
        world.load(tablet, "a.jsonl", &shift(number), Mode::Plain).unwrap();
        world.sync(tablet, plants[0]).unwrap();
        world.run_for(3_000);
    }
    crate::forgetting::wipe(&mut world, tablet);
    world.sync(tablet, plants[0]).unwrap();
    (world, plants[0], tablet)
}

#[test]
#[should_panic = "over its budget"]
fn it_stays_within_its_budget_while_it_gets_its_loads_back() {
    let (mut world, _, tablet) = synced_after_a_wipe();
    for waited_ms in [0, 30_000] {
        world.run_for(waited_ms);
        assert!(world.disk(tablet).used_bytes() <= BUDGET_BYTES, "over its budget");
    }
}

#[test]
fn it_lets_go_of_the_loads_that_it_got_back_at_its_next_sync() {
    let (mut world, plant, tablet) = synced_after_a_wipe();
    world.run_for(30_000);
    world.sync(tablet, plant).unwrap();
    world.run_for(30_000);
    assert!(world.disk(tablet).used_bytes() <= BUDGET_BYTES);
}
