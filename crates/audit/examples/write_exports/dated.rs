//! Stories that hold dating and confirmation to `spec/dating.md`.

use crate::draft::Draft;
use crate::valid::{PART, escaped, measure, measured, note, release};
use crate::world::*;
use serde_json::json;
use twinlaw_audit::Dossier;
use twinlaw_history::entry::Time;
use twinlaw_history::{Item, Role};

fn open(draft: &Draft) -> Dossier {
    Dossier::open(draft.sign().into(), None).unwrap()
}

/// The status as known then, and how many entries are later and undated.
fn known(draft: &Draft, at_ms: i64) -> (&'static str, usize, usize) {
    let dossier = open(draft);
    let known = dossier.known_at(&draft.claim.part, Time::saturating_from_unix_ms(at_ms)).unwrap();
    assert_eq!(known.is_sure(), known.view.is_some() && !known.report().contains("Undated"));
    (known.view.as_ref().map_or("unknown", |it| it.status().name()), known.later(), known.undated())
}

#[test]
fn a_failure_counts_from_when_a_plant_witnessed_it_and_is_undated_with_no_witness() {
    let world = escaped();
    let (mut draft, heard_ms) = (world.draft(NORTH, &[PART]), world.now_ms);
    assert_eq!([heard_ms - 1, heard_ms].map(|at| known(&draft, at)), [("released", 1, 0), ("escape", 0, 0)]);
    assert_eq!(known(&draft, 0), ("unknown", 6, 0));
    draft.sightings.clear();
    assert_eq!([heard_ms - 1, heard_ms].map(|at| known(&draft, at)), [("released", 0, 1); 2]);
    // All else descends from the plan, which was ordered later.
    assert_eq!(known(&draft, 0), ("unknown", 6, 0));
}

#[test]
fn a_witness_of_a_later_suffix_shows_only_that_a_run_was_known_by_then() {
    for (is_one_suffix, before) in [(true, ("in-work", 2, 0)), (false, ("in-work", 1, 1))] {
        let mut world = measured();
        let failure = world.run(BO, PART, &[measure("C17", "12.7420")]);
        world.seal(BO, vec![Item::Run(failure)], is_one_suffix);
        world.record(BO, PART, &[note("the next day")]);
        world.pass(BO, NORTH);
        let draft = world.draft(NORTH, &[PART]);
        assert_eq!([world.now_ms - 1, world.now_ms].map(|at| known(&draft, at)), [before, ("nonconforming", 0, 0)]);
    }
}

#[test]
fn no_tablet_and_no_revoked_plant_dates_anything() {
    let mut world = measured();
    world.record(BO, PART, &[measure("C17", "12.7420")]);
    world.pass(BO, ANA);
    let at_a_tablet_ms = world.now_ms;
    world.seal(SOUTH, Vec::new(), false);
    let last = world.nodes[SOUTH].tip;
    world.pass(BO, SOUTH);
    world.order(SOUTH, "hold", &[json!({"kind": "hold", "part": PART, "ref": "H", "text": "stolen key"})]);
    world.pass(SOUTH, NORTH);
    let draft = world.draft(NORTH, &[PART]);
    assert_eq!([at_a_tablet_ms, world.now_ms].map(|at| known(&draft, at)), [("in-work", 2, 0), ("held", 0, 0)]);
    world.revoke(SOUTH, last);
    assert_eq!(known(&world.draft(NORTH, &[PART]), world.now_ms), ("in-work", 0, 2));
}

#[test]
fn entries_that_a_restored_tablet_sealed_twice_are_known_by_either_run() {
    let world = crate::valid::restored();
    let (draft, minutes) = (world.draft(NORTH, &[PART]), |count: i64| 1_798_761_600_000 + count * 60_000);
    let dossier = open(&draft);
    let entries =
        |at| dossier.known_at(PART, Time::saturating_from_unix_ms(minutes(at))).unwrap().view.unwrap().trail().count();
    assert_eq!([2, 4, 6, 8].map(entries), [3, 4, 4, 5]);
    assert_eq!([2, 4, 6, 8].map(|at| known(&draft, minutes(at)).1), [2, 1, 1, 0]);
}

/// A released assembly, whose component's failure the north plant hears of last.
fn assembly() -> World {
    let mut world = measured();
    world.record(BO, PART, &[measure("C17", "12.7420")]);
    let plan = json!({"kind": "revise", "part": "E", "revision": "A", "characteristics": []});
    world.order(
        NORTH,
        "build",
        &[release(PART), plan, json!({"kind": "install", "part": PART, "assembly": "E"}), release("E")],
    );
    world.pass(NORTH, SOUTH);
    world.pass(BO, NORTH);
    world
}

#[test]
fn components_are_read_and_dated_at_the_same_time() {
    let world = assembly();
    let mut draft = world.draft(NORTH, &["E", PART]);
    let dossier = open(&draft);
    let component = |at| {
        let view = dossier.known_at("E", Time::saturating_from_unix_ms(at)).unwrap().view.unwrap();
        view.components()[0].0.unwrap().name()
    };
    assert_eq!([world.now_ms - 1, world.now_ms].map(component), ["released", "escape"]);
    assert_eq!(known(&draft, world.now_ms - 1), ("released", 1, 0));
    draft.sightings.clear();
    assert_eq!(known(&draft, world.now_ms), ("released", 0, 1));
}

#[test]
fn only_equal_exports_of_enough_unrevoked_plants_confirm_a_part() {
    let mut world = assembly();
    let lagging = world.draft(SOUTH, &["E", PART]);
    world.enrol("root", "plant-east", Role::Plant);
    [SOUTH, "plant-east", ANA].into_iter().for_each(|node| world.pass(NORTH, node));
    let [north, south, east, tablet] = [NORTH, SOUTH, "plant-east", ANA].map(|node| world.draft(node, &["E", PART]));
    let (lacking, of_the_component) = (world.draft(SOUTH, &["E"]), world.draft(SOUTH, &[PART, "E"]));
    world.revoke("plant-east", None);
    let with_the_decree = world.draft(SOUTH, &["E", PART]);
    let confirms = |all: &[&Draft], plants| {
        let others = Vec::from_iter(all[1..].iter().map(|it| open(it)));
        open(all[0]).confirm(&others, plants).unwrap().is_confirmed
    };
    assert!(confirms(&[&north, &south, &east], 3) && confirms(&[&tablet, &north, &north, &east], 2));
    assert!(!confirms(&[&north, &south, &east], 4) && !confirms(&[&lacking], 1) && !confirms(&[&tablet], 0));
    for other in [&tablet, &north, &lagging, &lacking, &of_the_component, &with_the_decree] {
        assert!(!confirms(&[&north, other, &east], 3));
    }
    assert!(!confirms(&[&north, &south, &east, &lagging], 3));
}
