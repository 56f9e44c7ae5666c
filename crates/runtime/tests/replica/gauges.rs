//! Recalled gauges, at a plant whose sweep runs only when it is told to.

use crate::site::*;
use serde_json::{Value, json};
use std::sync::Arc;
use twinlaw_history::{Tip, WriterId};
use twinlaw_laws::RECALLS;
use twinlaw_runtime::*;
use twinlaw_store::Verified;

fn recall(kind: &str) -> Value {
    json!({ "kind": kind, "gauge": "G", "text": "dropped" })
}

fn by_gauge(part: &str, at: &str) -> Value {
    json!({ "kind": "measure", "part": part, "characteristic": "C1", "value": "1.5", "gauge": "G", "at": at })
}

const BEFORE: &str = "2020-01-01T00:00:00Z";

/// A value with no date, which is taken as it is recorded.
fn live(part: &str) -> Value {
    let mut value = by_gauge(part, "");
    value["at"].take();
    value
}

fn counting(node: &Replica, part: &str) -> u64 {
    read(node, part)["measurements"]["C1"]["count"].as_u64().unwrap_or(0)
}

/// Takes a step at a plant whose clock is off by this many minutes.
fn accept_at(site: &Site, plant: &Replica, step: Value, minutes: i64) {
    let input = TickInput { now_ms: NOW_MS + minutes * 60_000, ..input(vec![site.order(&[step])]) };
    assert_eq!(gists(&plant.as_plant().tick(input).unwrap().answers), ["accepted"]);
}

/// What `from` has committed since `tips`, which `to` cannot admit.
pub fn deferred(from: &Replica, to: &Replica, tips: &[(WriterId, Vec<Tip>)]) -> Arc<Verified> {
    let mut spool = to.store().spool();
    from.store().snapshot().missing(tips).for_each(|pack| spool.append_pack(&pack.unwrap().bytes).unwrap());
    let suffix = verified(to, spool);
    assert!(matches!(to.admit(std::slice::from_ref(&suffix)).unwrap().outcomes[0], Admit::Deferred(_)));
    suffix
}

pub fn tips(node: &Replica) -> Vec<(WriterId, Vec<Tip>)> {
    node.store().snapshot().all_tips().collect()
}

pub fn deliver(site: &Site, plant: &Replica, patches: &[Value]) -> std::ops::Range<twinlaw_store::LogPosition> {
    let tablet = site.tablet();
    record(&tablet, patches);
    send(&tablet, plant)
}

/// Runs a new sweep to its end, or through `orders_max` orders, and says how many it gave.
pub fn sweep(plant: &Replica, orders_max: usize) -> usize {
    let (mut sweep, mut orders) = (Sweep::default(), 0);
    while orders < orders_max {
        match sweep.step(plant.as_plant()).unwrap() {
            Swept { order: Some(order), .. } => orders += tick(plant, vec![order]).len(),
            Swept { more: false, .. } => break,
            _ => {}
        }
    }
    orders
}

#[test]
fn a_release_meets_a_recall_of_its_own_tick_also_in_a_component() {
    let site = Site::new();
    let plant = site.plant();
    let empty = json!({ "kind": "revise", "part": "top", "revision": "A", "characteristics": [] });
    site.accept(&plant, &[revise("A"), revise("B"), empty, install("B", "top")]);
    deliver(&site, &plant, &[by_gauge("A", BEFORE), by_gauge("B", BEFORE)]);
    site.accept(&plant, &[release("B")]);
    let orders = [recall("recall"), release("A"), release("top")].map(|step| site.order(&[step]));
    assert_eq!(gists(&tick(&plant, orders.into())), ["accepted", "missing-measurement", "component-not-released"]);
    assert_eq!(read(&plant, "B")["status"], "escape");

    deliver(&site, &plant, &[live("A")]);
    assert_eq!(gists(&tick(&plant, vec![site.order(&[release("A")])])), ["missing-measurement"]);
    site.accept(&plant, &[recall("end-recall")]);
    let tablet = site.tablet();
    fetch(&tablet, &plant, &[RECALLS]);
    record(&tablet, &[live("A")]);
    send(&tablet, &plant);
    site.accept(&plant, &[release("A")]);
    assert_eq!(read(&plant, "A")["measurements"]["C1"]["count"], 1);
    assert_sound(&plant);
}

#[test]
fn a_recalled_value_that_is_still_spreading_holds_up_a_release() {
    let site = Site::new();
    let plant = site.plant();
    site.accept(&plant, &[revise("A"), recall("recall")]);
    deliver(&site, &plant, &[measure("A", "1.5")]);
    let mut second = by_gauge("A", BEFORE);
    second["sample"] = 2.into();
    let unsettled = vec![deliver(&site, &plant, &[second])];
    let answers =
        plant.as_plant().tick(TickInput { unsettled, ..input(vec![site.order(&[release("A")])]) }).unwrap().answers;
    assert_eq!(gists(&answers), ["waiting"]);
}

#[test]
fn a_sweep_goes_on_after_a_crash_and_finds_what_came_while_it_was_not_running() {
    let site = Site::new();
    let plant = site.plant();
    let values = |parts: std::ops::Range<u32>| parts.map(|n| by_gauge(&format!("P{n}"), BEFORE)).collect::<Vec<_>>();
    deliver(&site, &plant, &values(0..4_160));
    assert!(!Sweep::default().step(plant.as_plant()).unwrap().has_recalls);
    site.accept(&plant, &[recall("recall")]);
    assert_eq!(sweep(&plant, 10), 10);
    assert!(!plant.as_plant().recalls().unwrap()[0].applied);

    let plant = site.restart(plant);
    assert_eq!(sweep(&plant, usize::MAX), 55, "64 voids fill an order");
    assert!(plant.as_plant().recalls().unwrap()[0].applied);
    deliver(&site, &plant, &values(4_100..4_224));
    let plant = site.restart(plant);
    assert_eq!(sweep(&plant, usize::MAX), 1);
    assert!((0..4_224).all(|n| read(&plant, &format!("P{n}"))["measurements"] == json!({})));
}

#[test]
fn a_release_waits_for_a_deferred_recall_only_if_the_part_rests_on_that_gauge() {
    let site = Site::new();
    let (plant, other) = (site.plant(), site.plant());
    site.accept(&plant, &[revise("A"), revise("B")]);
    deliver(&site, &plant, &[by_gauge("A", BEFORE), measure("B", "1.5")]);
    site.accept(&other, &[hold("C", "H")]);
    send(&other, &plant);
    site.accept(&other, &[hold("D", "H")]);
    let (writer, mut spool) = (other.identity().id(), plant.store().spool());
    let before = [(writer, other.store().snapshot().tips(writer))];
    site.accept(&other, &[recall("recall")]);
    other.store().snapshot().missing(&before).for_each(|pack| spool.append_pack(&pack.unwrap().bytes).unwrap());
    let early = vec![verified(&plant, spool)];
    assert!(matches!(plant.admit(&early).unwrap().outcomes[0], Admit::Deferred(_)));

    let orders = ["A", "B"].map(|part| site.order(&[release(part)]));
    let input = TickInput { deferred: early.iter().cloned().collect(), ..input(orders.to_vec()) };
    assert_eq!(gists(&plant.as_plant().tick(input).unwrap().answers), ["waiting", "accepted"]);
    assert_eq!(read(&plant, "A")["measurements"]["C1"]["count"], 1, "no void names a recall that is only deferred");

    send(&other, &plant);
    assert_eq!(gists(&tick(&plant, orders[..1].to_vec())), ["missing-measurement"]);
}

/// As a running tablet does after a sync.
fn hear(tablet: &Replica, now_ms: i64) {
    tablet.as_tablet().hear_orders(tablet.store().snapshot().position(), now_ms);
}

#[test]
fn a_slow_clock_at_the_plant_brings_back_no_value_that_was_delivered_or_offline_or_in_a_file() {
    let site = Site::new();
    let (plant, offline, loader) = (site.plant(), site.tablet(), site.tablet());
    deliver(&site, &plant, &[live("delivered")]);
    record(&offline, &[live("offline")]);
    ["recall", "end-recall"].into_iter().for_each(|kind| accept_at(&site, &plant, recall(kind), -60));

    fetch(&loader, &plant, &[RECALLS]);
    hear(&loader, NOW_MS);
    let loader = site.restart(loader);
    let dated =
        |part, ms| by_gauge(part, &twinlaw_laws::time_text(twinlaw_history::entry::Time::saturating_from_unix_ms(ms)));
    let values = [dated("old file", NOW_MS - 1), dated("new file", NOW_MS), live("live")];
    let warnings = loader.as_tablet().record(&lines(&values), None, NOW_MS + 60_000).unwrap().warnings;
    assert_eq!(warnings.iter().filter(|it| it.contains("so the value is void")).count(), 1, "{warnings:?}");

    [&offline, &loader].into_iter().for_each(|tablet| _ = send(tablet, &plant));
    sweep(&plant, usize::MAX);
    let counts = ["delivered", "offline", "old file", "new file", "live"].map(|part| counting(&plant, part));
    assert_eq!(counts, [0, 0, 0, 1, 1]);
}

#[test]
fn a_tablets_clock_that_was_wrong_for_a_while_brings_back_no_old_file_and_voids_no_new_one() {
    const DAY_MS: i64 = 24 * 3_600_000;
    for starts_ms in [[0, -DAY_MS, 0], [DAY_MS, 0, 0], [DAY_MS, 0, -DAY_MS]] {
        let site = Site::new();
        let (plant, mut tablet) = (site.plant(), site.tablet());
        ["recall", "end-recall"].into_iter().for_each(|kind| accept_at(&site, &plant, recall(kind), -60));
        fetch(&tablet, &plant, &[RECALLS]);
        for offset_ms in starts_ms {
            tablet = site.restart(tablet);
            hear(&tablet, NOW_MS + offset_ms);
        }
        let time = |ms| twinlaw_laws::time_text(twinlaw_history::entry::Time::saturating_from_unix_ms(ms));
        let values = [by_gauge("old", &time(NOW_MS - 1)), by_gauge("new", &time(NOW_MS))];
        tablet.as_tablet().record(&lines(&values), None, NOW_MS + 600_000).unwrap();
        send(&tablet, &plant);
        sweep(&plant, usize::MAX);
        assert_eq!(["old", "new"].map(|part| counting(&plant, part)), [0, 1], "{starts_ms:?}");
    }
}

#[test]
fn a_recall_that_a_fast_clock_ended_does_not_defeat_the_next() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    deliver(&site, &plant, &[live("A")]);
    for minutes in [24 * 60, 0] {
        accept_at(&site, &plant, recall("recall"), 0);
        accept_at(&site, &plant, recall("end-recall"), minutes);
        sweep(&plant, usize::MAX);
        assert_eq!(counting(&plant, "A"), 0);
        fetch(&tablet, &plant, &["A", RECALLS]);
        record(&tablet, &[live("A")]);
        send(&tablet, &plant);
        assert_eq!(counting(&plant, "A"), 1);
    }
}

#[test]
fn a_void_that_is_only_deferred_does_not_count_as_written() {
    let site = Site::new();
    let (plant, other) = (site.plant(), site.plant());
    site.accept(&other, &[revise("A"), recall("recall")]);
    deliver(&site, &other, &[live("A")]);
    send(&other, &plant);
    site.accept(&other, &[hold("B", "H")]);
    let (tablet, mut before) = (site.tablet(), tips(&other));
    before.insert(0, (tablet.identity().id(), Vec::new()));
    record(&tablet, &[measure("A", "1.5")]);
    send(&tablet, &other);
    assert_eq!(sweep(&other, usize::MAX), 1);

    let deferred = [deferred(&other, &plant, &before)].into_iter().collect();
    let input = TickInput { deferred, ..input(vec![site.order(&[release("A")])]) };
    assert_eq!(gists(&plant.as_plant().tick(input).unwrap().answers), ["waiting"]);
    assert_eq!(counting(&plant, "A"), 0);
}

#[test]
fn a_lane_with_much_deferred_history_holds_up_no_voids() {
    let site = Site::new();
    let (plant, other) = (site.plant(), site.plant());
    deliver(&site, &plant, &[live("A"), live("B")]);
    site.accept(&other, &[hold("A", "first")]);
    send(&other, &plant);
    site.accept(&other, &[hold("A", "missing")]);
    let next = |_| {
        let before = tips(&other);
        site.accept(&other, &[hold("A", "H")]);
        deferred(&other, &plant, &before)
    };
    let deferred = (0..20).map(next).collect();
    site.accept(&plant, &[recall("recall")]);
    let mut sweep = Sweep::default();
    let order = std::iter::repeat_with(|| sweep.step(plant.as_plant()).unwrap())
        .take(10)
        .find_map(|swept| swept.order)
        .unwrap();
    assert_eq!(
        gists(&plant.as_plant().tick(TickInput { deferred, ..input(vec![order]) }).unwrap().answers),
        ["accepted"]
    );
    assert_eq!(["A", "B"].map(|part| counting(&plant, part)), [0, 0]);
}

#[test]
fn a_lane_whose_voids_cannot_be_written_holds_up_no_other_and_is_not_forgotten() {
    let site = Site::new();
    let plant = site.plant();
    deliver(&site, &plant, &[live("bad"), live("good")]);
    site.accept(&plant, &[recall("recall")]);
    let mut failing = Sweep::default();
    for order in 0..10 {
        let Some(voids) = failing.step(plant.as_plant()).unwrap().order else { continue };
        // As if each order with that part had got an error.
        if format!("{voids:?}").contains("bad") {
            failing.on_order_failed()
        } else {
            _ = tick(&plant, vec![voids])
        }
        assert!(!plant.as_plant().recalls().unwrap()[0].applied, "after {order} orders");
    }
    assert_eq!(["bad", "good"].map(|part| counting(&plant, part)), [1, 0]);

    let plant = site.restart(plant);
    assert_eq!((sweep(&plant, usize::MAX), counting(&plant, "bad")), (1, 0));
    assert!(plant.as_plant().recalls().unwrap()[0].applied);
}

#[test]
fn a_damaged_pack_holds_up_no_other_lanes_voids_and_gets_its_own_once_it_is_mended() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    deliver(&site, &plant, &[live("A")]);
    record(&tablet, &[live("B")]);
    let pack = offer(&tablet, &plant);
    let damaged = admit(&plant, pack.clone()).start.0;
    deliver(&site, &plant, &[live("C")]);
    site.accept(&plant, &[recall("recall")]);
    plant.disk.scribble("log", damaged + 200..damaged + 202);

    sweep(&plant, usize::MAX);
    deliver(&site, &plant, &[live("D")]);
    sweep(&plant, usize::MAX);
    assert_eq!(["A", "C", "D"].map(|part| counting(&plant, part)), [0; 3]);
    assert!(!plant.as_plant().recalls().unwrap()[0].applied);

    plant.admit(&[pack]).unwrap();
    sweep(&plant, usize::MAX);
    assert!(counting(&plant, "B") == 0 && plant.as_plant().recalls().unwrap()[0].applied);
}

#[test]
fn a_lane_that_is_owed_many_voids_gets_them_in_several_orders_after_other_lanes() {
    let site = Site::new();
    let plant = site.plant();
    let of = |mut step: Value, gauge: usize| {
        step["gauge"] = format!("G{gauge}").into();
        step
    };
    deliver(&site, &plant, &Vec::from_iter((0..1100).map(|gauge| of(live("A"), gauge)).chain([of(live("B"), 0)])));
    site.accept(&plant, &Vec::from_iter((0..1100).map(|gauge| of(recall("recall"), gauge))));
    assert_eq!((sweep(&plant, 1), counting(&plant, "A"), counting(&plant, "B")), (1, 1100, 0));
    assert_eq!(sweep(&plant, usize::MAX), 2);
    assert!(counting(&plant, "A") == 0 && plant.as_plant().recalls().unwrap().iter().all(|recall| recall.applied));
}

#[test]
fn a_void_from_a_plant_that_had_not_heard_of_the_end_is_closed_by_another() {
    let site = Site::new();
    let (north, south, tablet) = (site.plant(), site.plant(), site.tablet());
    site.accept(&north, &[recall("recall")]);
    send(&north, &south);
    site.accept(&north, &[recall("end-recall")]);
    sweep(&north, usize::MAX);
    fetch(&tablet, &north, &[RECALLS]);
    record(&tablet, &[live("A")]);
    send(&tablet, &south);
    assert_eq!((sweep(&south, usize::MAX), counting(&south, "A")), (1, 0));
    send(&south, &north);
    assert_eq!((sweep(&north, usize::MAX), counting(&north, "A")), (1, 1));
}

#[test]
fn a_keyed_call_that_is_repeated_offline_after_a_restore_counts_once() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    let restored = site.copy(&tablet);
    record(&restored, &[count("A")]);
    read(&restored, "A");
    site.accept(&plant, &[revise("A")]);
    let call = lines(&[count("A"), measure("A", "3"), count("B"), count("A")]);
    for (life, now_ms) in [(&tablet, NOW_MS), (&restored, NOW_MS + 1)] {
        assert!(!life.as_tablet().record(&call, Some("key"), now_ms).unwrap().repeated);
        send(life, &plant);
    }
    fetch(&restored, &plant, &["A", "B"]);
    for node in [&plant, &restored] {
        let (a, b) = (read(node, "A"), read(node, "B"));
        assert_eq!([&a["counters"]["n"], &b["counters"]["n"]], ["3", "1"]);
        assert_eq!((counting(node, "A"), a["open_findings"].as_array().unwrap().len()), (1, 1));
    }
}

#[test]
fn the_only_recall_is_put_back_from_a_void_that_outlived_it_also_after_a_crash() {
    let site = Site::new();
    let (plant, lost) = (site.plant(), site.plant());
    deliver(&site, &plant, &[live("B")]);
    deliver(&site, &lost, &[live("A")]);
    site.accept(&lost, &[recall("recall")]);
    sweep(&lost, usize::MAX);
    adopt(&plant, &lost, &["A"]);
    let plant = site.restart(plant);
    sweep(&plant, usize::MAX);
    assert_eq!((plant.as_plant().recalls().unwrap(), counting(&plant, "B")), (lost.as_plant().recalls().unwrap(), 0));
}

#[test]
fn a_retry_of_a_move_misses_the_lane_of_the_assembly_that_lost_the_part() {
    let site = Site::new();
    let (plant, lost, other) = (site.plant(), site.plant(), site.plant());
    site.accept(&lost, &[install("P", "A")]);
    site.accept(&other, &[install("P", "B")]);
    send(&other, &lost);
    send(&lost, &plant);
    let settling = site.order(&[install("P", "A")]);
    assert_eq!(gists(&tick(&lost, vec![settling.clone()])), ["accepted"]);
    adopt(&plant, &lost, &["P", "A"]);
    let answers = tick(&plant, vec![settling.clone()]);
    assert!(matches!(&answers[0], Answer::Failed(error) if error.to_string().contains("part \"B\"")), "{answers:?}");
    adopt(&plant, &lost, &["B"]);
    assert_eq!(gists(&tick(&plant, vec![settling])), ["accepted"]);
}

#[test]
fn a_deferred_recall_that_is_cleared_for_a_part_stops_only_the_others() {
    let site = Site::new();
    let (plant, other) = (site.plant(), site.plant());
    site.accept(&plant, &[revise("A"), revise("B")]);
    deliver(&site, &plant, &[live("A"), live("B")]);
    site.accept(&other, &[hold("C", "H")]);
    send(&other, &plant);
    site.accept(&other, &[hold("C", "missing")]);
    let before = tips(&other);
    site.accept(&other, &[recall("recall")]);
    let suffix = deferred(&other, &plant, &before);
    site.accept(
        &plant,
        &[json!({ "kind": "clear", "part": "A", "suffix": twinlaw_exchange::name_of(&suffix), "text": "t" })],
    );
    let orders = ["A", "B"].map(|part| site.order(&[release(part)]));
    let input = TickInput { deferred: [suffix].into_iter().collect(), ..input(orders.to_vec()) };
    assert_eq!(gists(&plant.as_plant().tick(input).unwrap().answers), ["accepted", "waiting"]);
}

#[test]
fn a_tablet_remembers_when_it_heard_of_more_ends_than_its_notes_could_hold() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    for gauge in ["G", "H"] {
        let step = |kind: &str| json!({ "kind": kind, "gauge": gauge, "text": "t" });
        site.accept(&plant, &vec![step("recall"); if gauge == "G" { 1 } else { 99_000 }]);
        site.accept(&plant, &[step("end-recall")]);
    }
    fetch(&tablet, &plant, &[RECALLS]);
    hear(&tablet, NOW_MS);
    let tablet = site.restart(tablet);
    let warnings = tablet
        .as_tablet()
        .record(&lines(&[by_gauge("A", "2027-01-15T08:00:01Z")]), None, NOW_MS + 60_000)
        .unwrap()
        .warnings;
    assert!(warnings.iter().all(|it| !it.contains("void")), "{warnings:?}");
}

#[test]
fn a_repeated_call_is_warned_of_what_failed_or_was_void_when_it_was_saved() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    site.accept(&plant, &[revise("A"), revise("B"), recall("recall")]);
    fetch(&tablet, &plant, &["A", "B", RECALLS]);
    let (restored, call) = (site.copy(&tablet), lines(&[measure("A", "3"), measure("A", "1.5"), live("B")]));
    let warnings = |life: &Replica| life.as_tablet().record(&call, Some("key"), NOW_MS).unwrap().warnings;
    let first = warnings(&tablet);
    assert_eq!((first.len(), &warnings(&tablet)), (2, &first));

    send(&tablet, &plant);
    let looser = json!({ "kind": "revise", "part": "A", "revision": "B", "characteristics": [] });
    site.accept(&plant, &[looser, recall("end-recall")]);
    for life in [&tablet, &restored] {
        fetch(life, &plant, &["A", "B", RECALLS]);
        let again = warnings(life);
        assert!(again[0] == first[0] && again.iter().any(|it| it.ends_with("so the value is void")), "{again:?}");
    }
}

#[test]
fn a_rejected_order_does_not_make_a_name_known() {
    let site = Site::new();
    let (plant, names) = (site.plant(), ["typo".to_owned()].into());
    let errors =
        || [plant.require_parts(&names).err(), plant.uses(&names).err()].map(|it| it.map(|error| error.kind()));
    (0..2).for_each(|_| _ = tick(&plant, vec![site.order(&[lift("typo", "H")])]));
    assert_eq!(errors(), [Some(Code::NoSuchPart); 2]);
    site.accept(&plant, &[revise("typo")]);
    assert_eq!(errors(), [None; 2]);
}

#[test]
fn a_dated_value_follows_a_void_a_rework_or_a_releases_end_only_from_when_its_tablet_heard_of_it() {
    // No plant has told these orders' ages. Only that makes the last value an escape, so its part is contested.
    for (taken_ms, statuses) in [(-1000, ["missing-measurement", "open-finding", "contested"]), (0, ["accepted"; 3])] {
        let site = Site::new();
        let (plant, tablet) = (site.plant(), site.tablet());
        let parts = ["void", "rework", "end"];
        site.accept(&plant, &parts.map(revise));
        let earlier = lines(&[measure("rework", "3"), measure("end", "1.5")]);
        let failure = tablet.as_tablet().record(&earlier, None, NOW_MS - 7_200_000).unwrap().ids[0];
        send(&tablet, &plant);
        let line = json!({ "characteristic": "C1", "upper": "4" });
        let steps = [
            release("end"),
            json!({ "kind": "revise", "part": "end", "revision": "B", "characteristics": [line] }),
            json!({ "kind": "void", "part": "void", "gauge": "G", "text": "worn" }),
            json!({ "kind": "dispose", "part": "rework", "finding": failure, "verdict": "rework" }),
        ];
        steps.into_iter().for_each(|step| accept_at(&site, &plant, step, -60));
        fetch(&tablet, &plant, &parts);
        hear(&tablet, NOW_MS);
        site.accept(&plant, &[hold("other", "H")]);
        fetch(&tablet, &plant, &["other"]);
        hear(&tablet, NOW_MS + 30_000);

        let tablet = site.restart(tablet);
        let at = twinlaw_laws::time_text(twinlaw_history::entry::Time::saturating_from_unix_ms(NOW_MS + taken_ms));
        let mut values = parts.map(|part| by_gauge(part, &at));
        values[2]["value"] = "3".into();
        let warnings = tablet.as_tablet().record(&lines(&values), None, NOW_MS + 60_000).unwrap().warnings;
        assert_eq!(warnings.len(), if taken_ms < 0 { 3 } else { 0 }, "{warnings:?}");
        send(&tablet, &plant);
        assert_eq!(gists(&tick(&plant, parts.map(|part| site.order(&[release(part)])).to_vec())), statuses);
    }
}

#[test]
fn a_value_that_a_held_recall_will_void_finishes_no_work() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    site.accept(&plant, &[revise("P"), recall("recall")]);
    fetch(&tablet, &plant, &["P", RECALLS]);
    let query = WorkQuery { parts: Some(["P".to_owned()].into()), after: String::new(), limit: 1 };
    let to_do = || json!(tablet.as_tablet().work(&Default::default(), &query, 0).unwrap().parts[0].to_do);
    assert!(!tablet.awaits_a_recall("P", false));
    record(&tablet, &[live("P")]);
    assert_eq!(to_do(), json!([{ "characteristic": "C1", "sample": null, "why": "voided" }]));
    assert!(tablet.awaits_a_recall("P", false));
    record(&tablet, &[measure("P", "1.5")]);
    assert_eq!(to_do(), json!([]));
}
