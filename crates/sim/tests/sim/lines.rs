//! Orders on one part take effect in the order in which they came, whatever any of them waits for.

use crate::keepers::{fleet, hold};
use serde_json::{Value, json};
use twinlaw_history::Basis;
use twinlaw_runtime::{Code, Contents};
use twinlaw_sim::{NodeId, World};

fn order(key: &str, step: Value) -> String {
    json!({"key": key, "by": "quality", "steps": [step]}).to_string()
}

fn revise(revision: &str) -> String {
    order(revision, json!({"kind": "revise", "part": "A", "revision": revision, "characteristics": []}))
}

fn release() -> String {
    order("release", json!({"kind": "release", "part": "A"}))
}

/// The plant shows this patch, and cannot build on it for some seconds.
fn spread_slowly(world: &mut World, plant: NodeId, patch: Value) {
    let (tablet, mut rng) = (world.add_tablet("tablet", &[]), fastrand::Rng::with_seed(1));
    for _ in 0..200 {
        let text: String = std::iter::repeat_with(|| rng.alphanumeric()).take(1_000).collect();
        world.record(tablet, &json!({"kind": "note", "part": "other", "text": text}).to_string()).unwrap();
    }
    world.record(tablet, &patch.to_string()).unwrap();
    world.timing.bytes_per_ms = 20;
    world.begin_sync(tablet, plant);
    assert!(world.run_until(60_000, |world| world.read(plant, "other").is_ok()));
}

#[test]
fn releases_of_one_part_that_come_together_share_a_round_trip() {
    let (mut world, plant, others) = fleet::<4>();
    others.into_iter().for_each(|other| world.set_distance(plant, other, 100));
    world.run_for(10_000);
    world.order(plant, &revise("1")).unwrap();
    let began_ms = world.now_ms();
    let begin =
        |number: u32| world.begin_order(plant, &order(&format!("r{number}"), json!({"kind": "release", "part": "A"})));
    for pending in Vec::from_iter((0..20).map(begin)) {
        assert!(world.wait(pending).unwrap().decision.answer.is_accepted());
    }
    assert!(world.now_ms() < began_ms + 1_000, "{} ms", world.now_ms() - began_ms);
}

#[test]
fn no_order_passes_a_release_that_waits_to_be_in_touch() {
    let (mut world, plant, _) = fleet::<4>();
    world.order(plant, &revise("1")).unwrap();
    world.isolate(&[plant]);
    world.run_for(10_000);
    let first = world.begin_order(plant, &release());
    world.run_for(2_000);
    let second = world.begin_order(plant, &revise("2"));
    world.order(plant, &hold("B")).unwrap();
    world.heal();
    [first, second].into_iter().for_each(|it| assert!(world.wait(it).unwrap().decision.answer.is_accepted()));
    assert_eq!(world.read(plant, "A").unwrap()["status"], "in-work");
}

#[test]
fn a_plant_that_is_out_of_touch_refuses_the_releases_that_hold_up_another_order() {
    for follower in
        [hold("B"), order("next", json!({"kind": "revise", "part": "B", "revision": "1", "characteristics": []}))]
    {
        let (mut world, plant, _) = fleet::<4>();
        world.isolate(&[plant]);
        world.run_for(10_000);
        let began_ms = world.now_ms();
        let [apart, releases @ ..] = [&["C"][..], &["A"], &["A", "B"], &["B"]].map(|parts| {
            let steps = Vec::from_iter(parts.iter().map(|part| json!({"kind": "release", "part": part})));
            world.begin_order(
                plant,
                &json!({"key": format!("r{}", parts.concat()), "by": "quality", "steps": steps}).to_string(),
            )
        });
        world.order(plant, &follower).unwrap();
        releases.into_iter().for_each(|it| assert_eq!(world.wait(it).unwrap_err().kind(), Code::OutOfTouch));
        assert_eq!((world.now_ms() - began_ms) / 1_000, 1);
        world.heal();
        world.wait(apart).unwrap();
    }
}

#[test]
fn orders_that_wait_for_a_shift_keep_their_turn_and_none_passes_them() {
    for gap_ms in [0, 30, 500, 1_700] {
        let (mut world, plant, _) = fleet::<3>();
        spread_slowly(
            &mut world,
            plant,
            json!({"kind": "flag", "part": "A", "ref": "F", "code": "crack", "text": "seen"}),
        );
        let dispose = |how| order(how, json!({"kind": "dispose", "part": "A", "finding": "F", "verdict": how}));
        let pending = [dispose("use-as-is"), dispose("rework"), revise("1")].map(|order| {
            world.run_for(gap_ms);
            world.begin_order(plant, &order)
        });
        let answers = pending.map(|it| world.wait(it).unwrap());
        assert!(answers[0].waited);
        let heights = answers.map(|it| it.decision.bases["A"].parse::<Basis>().unwrap().next_height());
        assert!(heights.is_sorted(), "{gap_ms} ms apart: {heights:?}");
    }
}

#[test]
fn a_retry_that_cannot_get_its_copies_is_told_of_its_receipt() {
    let (mut world, plant, _) = fleet::<2>();
    let asking = |key| hold(key).replacen('{', r#"{"min_copies":2,"#, 1);
    world.isolate(&[plant]);
    for _ in 0..2 {
        let refusal = world.order(plant, &asking("A")).unwrap_err();
        assert!(refusal.detail().contains("has a receipt"), "{refusal}");
        world.run_for(10_000);
    }
    assert_eq!(world.order(plant, &asking("B")).unwrap_err().kind(), Code::TooFewCopies);
    assert_eq!(world.read(plant, "B").unwrap_err().kind(), Code::NoSuchPart);
}

#[test]
fn an_order_that_waits_for_a_lost_cause_is_refused_on_time() {
    let mut world = World::new(1);
    let [plant, far] = ["plant", "far"].map(|name| world.add_plant(name, &[]));
    world.run_until_quiet();
    world.order(plant, &revise("1")).unwrap();
    world.order(far, &hold("gap")).unwrap();
    let (before, mut file) = (world.replica(far).frontier().unwrap(), Vec::new());
    world.order(far, &hold("A")).unwrap();
    twinlaw_runtime::write_suffix(world.replica(far), &Contents::Beyond(before), &mut file).unwrap();
    world.import(plant, &file).unwrap_err();
    let began_ms = world.now_ms();
    assert_eq!(world.order(plant, &release()).unwrap_err().kind(), Code::Deferred);
    assert_eq!((world.now_ms() - began_ms) / 100, 300);
}

/// To a plant, a cut looks the same as the end of a pause in which its clocks stood still.
#[test]
fn a_release_that_has_waited_for_a_shift_or_for_its_turn_asks_the_other_plants_again() {
    for is_behind in [false, true] {
        let (mut world, plant, _) = fleet::<3>();
        world.order(plant, &revise("1")).unwrap();
        spread_slowly(&mut world, plant, json!({"kind": "flag", "part": "A", "ref": "F", "code": "x", "text": "seen"}));
        let dispose = order("dispose", json!({"kind": "dispose", "part": "A", "finding": "F", "verdict": "no-defect"}));
        is_behind.then(|| world.begin_order(plant, &dispose));
        let pending = world.begin_order(plant, &release());
        world.run_for(1_000);
        world.isolate(&[plant]);
        assert_eq!(world.wait(pending).map(drop).map_err(|error| error.kind()), Err(Code::OutOfTouch));
    }
}
