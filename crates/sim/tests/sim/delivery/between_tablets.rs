//! A tablet that syncs with another shows all of a tick or shift for its work list, or none.

use super::*;
use crate::split_fleet::{count, cycles};
use twinlaw_runtime::Code;

const HOLD_BOTH: &str = r#"{"key":"h","by":"quality","steps":[
    {"kind":"hold","part":"A","ref":"H","text":"check"},{"kind":"hold","part":"B","ref":"H","text":"check"}]}"#;

fn following(world: &mut World, parts: &[&str]) -> NodeId {
    let tablet = world.add_tablet(&format!("tablet-{}", world.nodes().count()), &[]);
    world.follow(tablet, parts).unwrap();
    tablet
}

fn held(world: &World, tablet: NodeId) -> [bool; 2] {
    ["A", "B"].map(|part| world.read(tablet, part).is_ok_and(|reading| reading["status"] == "held"))
}

#[test]
fn half_an_order_is_not_taken_from_a_tablet_that_has_fetched_only_that_half() {
    for later in [None, Some(WorkList::Parts(["A", "B"].map(str::to_owned).into())), Some(WorkList::All)] {
        let (mut world, [plant]) = fleet();
        let (narrow, wide) = (following(&mut world, &["A"]), following(&mut world, &["A", "B"]));
        world.order(plant, HOLD_BOTH).unwrap();
        world.sync(narrow, plant).unwrap();
        later.into_iter().for_each(|list| world.set_work_list(narrow, list).unwrap());
        assert_eq!(world.sync(wide, narrow).unwrap_err().kind(), Code::Deferred);
        assert_eq!(held(&world, wide), [false; 2]);
        world.sync(wide, plant).unwrap();
        world.sync(wide, narrow).unwrap();
    }
}

#[test]
fn half_a_shift_is_not_taken_either() {
    let (mut world, [plant]) = fleet();
    let [writer, narrow, wide] = [&[][..], &["A"], &["A", "B"]].map(|parts| following(&mut world, parts));
    ["A", "B"].iter().for_each(|part| count(&mut world, writer, part));
    [writer, narrow].iter().for_each(|tablet| _ = world.sync(*tablet, plant).unwrap());
    assert!(world.sync(narrow, wide).is_err());
    assert_eq!(cycles(&world, wide, "A"), "");
}

#[test]
fn an_order_passes_along_tablets_whose_lists_cover_the_next_also_after_restarts() {
    let (mut world, [mut source]) = fleet();
    world.order(source, HOLD_BOTH).unwrap();
    for parts in [&["A", "B", "C"][..], &["A", "B"], &["A", "B"], &["A", "B"]] {
        let tablet = following(&mut world, parts);
        world.sync(tablet, source).unwrap();
        assert_eq!(held(&world, tablet), [true; 2]);
        world.run_until_quiet();
        world.restart(tablet);
        source = tablet;
    }
}

#[test]
fn own_and_carried_shifts_pass_between_any_lists() {
    let (mut world, [plant]) = fleet();
    let [writer, carrier, reader] = [["A", "X"], ["A", "Y"], ["A", "Z"]].map(|parts| following(&mut world, &parts));
    world.order(plant, HOLD_BOTH).unwrap();
    [writer, carrier, reader].iter().for_each(|tablet| _ = world.sync(*tablet, plant).unwrap());
    for tablet in [writer, reader] {
        (0..20).for_each(|_| count(&mut world, tablet, "A"));
    }
    world.sync(writer, carrier).unwrap();
    world.sync(carrier, reader).unwrap();
    assert_eq!([carrier, reader].map(|tablet| cycles(&world, tablet, "A")), ["40"; 2]);
}
