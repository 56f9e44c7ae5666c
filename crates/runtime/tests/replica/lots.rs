//! Recalls of lots and since a time, and dry runs, at a plant whose sweep runs only when it is told to.

use crate::gauges::{deferred, deliver, sweep, tips};
use crate::site::*;
use serde_json::{Value, json};
use twinlaw_runtime::*;

fn of_heat(kind: &str) -> Value {
    json!({ "kind": kind, "having": { "heat": "H-9" }, "text": "brittle" })
}

fn hot(patch_or_step: Value) -> Value {
    with_fields(patch_or_step, json!({ "heat": "H-9 ", "lot": 7 }))
}

fn statuses<const N: usize>(plant: &Replica, parts: [&str; N]) -> [Value; N] {
    sweep(plant, usize::MAX);
    parts.map(|part| read(plant, part)["status"].take())
}

/// Each blocker as its part, its reason and how many things it lists.
fn blockers(run: &DryRun) -> Vec<(&str, &str, usize)> {
    run.blockers.iter().map(|it| (&*it.part, it.reason, it.blocked_by.len())).collect()
}

#[test]
fn no_release_gets_ahead_of_the_sweep_wherever_the_field_is_stated() {
    let site = Site::new();
    let (plant, parts) = (site.plant(), ["value", "count", "step", "own", "top", "in", "other"]);
    site.accept(&plant, &[&parts.map(revise)[..], &[hot(revise("step")), install("in", "top")]].concat());
    deliver(&site, &plant, &parts.map(|part| measure(part, "1.5")));
    deliver(&site, &plant, &[measure("value", "1.5"), count("count"), count("in")].map(hot));
    site.accept(&plant, &[release("in")]);
    let steps = [of_heat("recall"), release("value"), release("count"), release("step"), hot(release("own"))];
    let orders = steps.into_iter().chain(["top", "other"].map(release)).map(|step| site.order(&[step]));
    let held = "open-hold";
    assert_eq!(
        gists(&tick(&plant, orders.collect())),
        ["accepted", held, held, held, held, "component-not-released", "accepted"]
    );

    site.accept(&plant, &[of_heat("end-recall")]);
    site.accept(&plant, &[release("top")]);
    assert_eq!(statuses(&plant, ["own", "value", "in"]), ["in-work", "in-work", "released"]);
    assert_eq!(gists(&tick(&plant, vec![site.order(&[of_heat("end-recall")])])), ["no-such-recall"]);
    assert_sound(&plant);
}

#[test]
fn a_lift_answers_one_part_whichever_plants_wrote_its_hold() {
    let site = Site::new();
    let (plant, other) = (site.plant(), site.plant());
    deliver(&site, &plant, &["A", "B"].map(count).map(hot));
    site.accept(&plant, &[of_heat("recall")]);
    send(&plant, &other);
    assert_eq!(statuses(&plant, ["A", "B"]), statuses(&other, ["A", "B"]));
    site.accept(&plant, &[lift("A", "heat=H-9")]);
    send(&other, &plant);
    deliver(&site, &plant, &["A", "late"].map(count).map(hot));
    assert_eq!(statuses(&plant, ["A", "B", "late"]), ["in-work", "held", "held"]);
    assert_eq!(read(&plant, "B")["holds"].as_array().unwrap().len(), 1);
    site.accept(&plant, &[of_heat("recall")]);
    assert_eq!(statuses(&plant, ["A"]), ["held"]);
}

#[test]
fn a_recall_of_two_fields_holds_a_part_once_it_has_both() {
    let site = Site::new();
    let plant = site.plant();
    deliver(&site, &plant, &[hot(count("A"))]);
    site.accept(&plant, &[json!({ "kind": "recall", "having": { "lot": 7, "supplier": "X" }, "text": "mixed" })]);
    assert_eq!(statuses(&plant, ["A"]), ["in-work"]);
    site.accept(&plant, &[with_fields(revise("A"), json!({ "supplier": "X" }))]);
    assert_eq!(statuses(&plant, ["A"]), ["held"]);
}

#[test]
fn a_field_that_is_still_spreading_or_a_recall_that_is_only_deferred_stops_a_release() {
    let site = Site::new();
    let (plant, other) = (site.plant(), site.plant());
    site.accept(&plant, &["A", "B"].map(revise));
    deliver(&site, &plant, &["A", "B"].map(|part| measure(part, "1.5")));
    let unsettled = vec![deliver(&site, &plant, &[hot(count("A"))])];
    site.accept(&other, &[revise("C")]);
    send(&other, &plant);
    site.accept(&other, &[revise("D")]);
    let before = tips(&other);
    site.accept(&other, &[of_heat("recall")]);
    let releases =
        || TickInput { unsettled: unsettled.clone(), ..input(["A", "B"].map(|it| site.order(&[release(it)])).into()) };
    let deferred = [deferred(&other, &plant, &before)].into_iter().collect();
    assert_eq!(
        gists(&plant.as_plant().tick(TickInput { deferred, ..releases() }).unwrap().answers),
        ["waiting", "accepted"]
    );
    send(&other, &plant);
    assert_eq!(gists(&plant.as_plant().tick(releases()).unwrap().answers), ["open-hold", "accepted"]);
}

#[test]
fn a_recall_since_a_time_spares_older_values_also_after_its_end_until_a_wider_one_comes() {
    let site = Site::new();
    let (plant, year) = (site.plant(), |year: &str| format!("{year}-01-01T00:00:00Z"));
    let recall = |since| json!({ "kind": "recall", "gauge": "G", "since": year(since), "text": "dropped" });
    let value = |part| json!({ "kind": "measure", "part": part, "characteristic": "C1", "value": "1.5", "gauge": "G", "at": year(part) });
    let parts = ["2020", "2021", "2022"];
    site.accept(&plant, &parts.map(revise));
    deliver(&site, &plant, &parts.map(value));
    site.accept(&plant, &parts.map(release));
    assert!(
        matches!(&tick(&plant, vec![site.order(&[recall("2999")])])[0], Answer::Failed(it) if it.kind() == Code::BadInput)
    );
    for step in [recall("2022"), json!({ "kind": "end-recall", "gauge": "G", "text": "calibrated" })] {
        site.accept(&plant, &[step]);
        assert_eq!(statuses(&plant, parts), ["released", "released", "escape"]);
    }
    site.accept(&plant, &[recall("2021")]);
    assert_eq!(statuses(&plant, parts), ["released", "escape", "escape"]);
    assert_sound(&plant);
}

#[test]
fn a_dry_run_gives_every_blocker_of_every_step_and_writes_nothing() {
    let site = Site::new();
    let plant = site.plant();
    site.accept(&plant, &[revise("A"), revise("B"), hot(revise("C")), hold("A", "H"), install("B", "A")]);
    deliver(&site, &plant, &[vec![measure("A", "9"); 12], vec![measure("C", "1.5")]].concat());
    site.accept(&plant, &[of_heat("recall")]);
    let (frontier, order) =
        (plant.history_hash().unwrap(), site.order(&[release("A"), lift("B", "H"), release("B"), release("C")]));
    let run = plant.as_plant().dry_run(&order, NOW_MS).unwrap();
    let expected = [
        ("A", "open-hold", 1),
        ("A", "open-finding", 12),
        ("A", "component-not-released", 1),
        ("B", "no-such-hold", 1),
        ("B", "missing-measurement", 1),
        ("C", "open-hold", 1),
    ];
    assert_eq!((blockers(&run), run.would_be, &run.changes), (expected.into(), "rejected", &Vec::new()));
    assert_eq!([run.frontier, plant.history_hash().unwrap()], [frontier; 2]);

    let order = keyed("once", &[lift("A", "H"), hold("new", "H")]);
    let changes =
        json!([{ "part": "A", "from": "held", "to": "nonconforming" }, { "part": "new", "from": null, "to": "held" }]);
    assert_eq!(json!(plant.as_plant().dry_run(&order, NOW_MS).unwrap().changes), changes);
    tick(&plant, vec![order.clone()]);
    let again = plant.as_plant().dry_run(&order, NOW_MS).unwrap();
    assert_eq!((again.would_be, again.repeated, again.changes), ("accepted", true, Vec::new()));
    assert_eq!(plant.as_plant().dry_run(&keyed("once", &[release("A")]), NOW_MS).unwrap_err().kind(), Code::KeyReused);
}

#[test]
fn a_lot_that_an_order_states_holds_its_part_only_if_that_is_accepted_as_its_dry_run_foretells() {
    let site = Site::new();
    let plant = site.plant();
    deliver(&site, &plant, &["P", "A"].map(|part| measure(part, "1.5")));
    site.accept(&plant, &[revise("P"), revise("A"), release("P")]);
    site.accept(&plant, &[of_heat("recall")]);
    let mistakes = [(); 2].map(|()| site.order(&[hot(install("P", "A")), release("A")]));
    assert_eq!(gists(&tick(&plant, mistakes.into())), ["component-not-released"; 2]);
    assert_eq!(statuses(&plant, ["P"]), ["released"]);

    let order = site.order(&[hot(install("P", "A"))]);
    let foretold = json!(plant.as_plant().dry_run(&order, NOW_MS).unwrap().changes);
    assert_eq!(foretold, json!([{ "part": "P", "from": "released", "to": "escape" }]));
    tick(&plant, vec![order]);
    assert_eq!(statuses(&plant, ["P"]), ["escape"]);
    deliver(&site, &plant, &[measure("Q", "1.5")]);
    site.accept(&plant, &[hot(revise("Q")), lift("Q", "heat=H-9"), release("Q")]);
    assert_eq!(statuses(&plant, ["Q"]), ["released"]);
    assert_sound(&plant);
}

#[test]
fn a_dry_run_gives_the_same_blockers_before_and_after_its_part_is_read() {
    let site = Site::new();
    let plant = site.plant();
    deliver(&site, &plant, &vec![measure("P", "1.5"); 3]);
    let try_it = || plant.as_plant().dry_run(&keyed("k", &[release("P")]), NOW_MS).unwrap();
    let first = try_it();
    assert_eq!(blockers(&first), [("P", "no-revision", 0), ("P", "unjudged-value", 1)]);
    read(&plant, "P");
    assert_eq!(try_it(), first);
}

#[test]
fn a_value_and_its_companion_are_void_at_a_tablet_that_holds_the_recall_of_either_gauge() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    site.accept(&plant, &[revise("P")]);
    site.accept(&plant, &[json!({ "kind": "recall", "gauge": "worn", "text": "worn" })]);
    fetch(&tablet, &plant, &["P", twinlaw_laws::RECALLS]);
    for is_read in [false, true] {
        for (further, own, verdict) in [("worn", "good", "void"), ("good", "worn", "void"), ("good", "fine", "pass")] {
            let [mut companion, mut value] = [(); 2].map(|()| measure("P", "1.5"));
            (companion["further"], companion["gauge"], value["gauge"]) = ("gauge".into(), further.into(), own.into());
            is_read.then(|| read(&tablet, "P"));
            let recorded = tablet.as_tablet().record(&lines(&[companion, value]), None, NOW_MS).unwrap();
            assert_eq!(json!(recorded.verdicts), json!([verdict, verdict]));
            assert_eq!(recorded.concerns.len(), if verdict == "void" { 2 } else { 0 });
        }
    }
}

/// A revision whose first line states the heat.
fn planned_hot(part: &str) -> Value {
    let mut step = revise(part);
    step["characteristics"][0]["fields"] = json!({ "heat": "H-9" });
    step
}

fn listed_by_heat(plant: &Replica) -> Vec<String> {
    let fields = twinlaw_history::entry::Fields::parse_sought(&["heat=H-9"]).unwrap();
    let page = plant.parts(&Filter { fields, ..Filter::default() }, None, 10_000).unwrap();
    page.parts.into_iter().map(|it| it.part).collect()
}

#[test]
fn a_recall_and_a_listing_reach_every_spelling_and_the_lines_of_a_plan() {
    let site = Site::new();
    let plant = site.plant();
    let spellings = [json!({ "heat": "h-9" }), json!({ "heat": "H-9\u{a0}" }), json!({ "Heat ": "H\u{2011}9" })];
    let write = |[planned, spelled @ ..]: [&str; 4]| {
        site.accept(&plant, &[planned_hot(planned)]);
        let patches = spelled.iter().zip(&spellings).map(|(part, fields)| with_fields(count(part), fields.clone()));
        deliver(&site, &plant, &Vec::from_iter(patches));
    };
    let (early, late) = (["a", "b", "c", "d"], ["e", "f", "g", "h"]);
    write(early);
    deliver(&site, &plant, &[with_fields(count("other"), json!({ "heat": "H-90" })), measure("own", "1.5")]);
    site.accept(&plant, &[of_heat("recall")]);
    assert_eq!(statuses(&plant, early), ["held"; 4]);
    write(late);
    assert_eq!(statuses(&plant, late), ["held"; 4]);
    assert_eq!(statuses(&plant, ["other"]), ["in-work"]);
    assert_eq!(listed_by_heat(&plant), [early, late].concat());
    assert_eq!(gists(&tick(&plant, vec![site.order(&[planned_hot("own"), release("own")])])), ["open-hold"]);
    site.accept(&plant, &[of_heat("end-recall")]);
    assert_eq!(statuses(&plant, early), ["in-work"; 4]);
}

#[test]
fn a_recall_goes_on_past_a_page_that_ends_at_a_name_that_starts_with_nul() {
    let site = Site::new();
    let plant = site.plant();
    let parts = (0..4100).map(|it| format!("\0{it}")).chain(["plain".into()]);
    deliver(&site, &plant, &Vec::from_iter(parts.map(|part| hot(count(&part)))));
    site.accept(&plant, &[of_heat("recall")]);
    assert_eq!(statuses(&plant, ["plain"]), ["held"]);
}

#[test]
fn a_recall_of_a_gauge_and_its_end_reach_every_spelling() {
    let site = Site::new();
    let (plant, parts) = (site.plant(), ["G-7", "g-7", "G\u{2011}7\u{a0}", "G-70"]);
    let value =
        |part| json!({ "kind": "measure", "part": part, "characteristic": "C1", "value": "1.5", "gauge": part });
    site.accept(&plant, &parts.map(revise));
    deliver(&site, &plant, &parts.map(value));
    site.accept(&plant, &parts.map(release));
    for kind in ["recall", "end-recall"] {
        site.accept(&plant, &[json!({ "kind": kind, "gauge": "G-7", "text": "dropped" })]);
        assert_eq!(statuses(&plant, parts), ["escape", "escape", "escape", "released"]);
        deliver(&site, &plant, &[value("g - 7")]);
        sweep(&plant, usize::MAX);
        for part in ["g-7", "g - 7"] {
            assert_eq!(read(&plant, part)["voided_gauges"][0]["recalled"], kind == "recall");
        }
    }
    assert_sound(&plant);
}

#[test]
fn a_lift_of_a_stated_lot_lets_no_release_get_ahead_of_the_sweep() {
    let site = Site::new();
    let (plant, parts) = (site.plant(), ["top", "new", "in"]);
    site.accept(&plant, &[revise("top"), revise("new"), hot(revise("in")), install("in", "top")]);
    deliver(&site, &plant, &parts.map(|part| measure(part, "1.5")));
    site.accept(&plant, &[release("in"), release("new")]);
    let steps = [hot(install("new", "top")), lift("new", "heat=H-9"), release("top")];
    let orders = vec![site.order(&[of_heat("recall")]), site.order(&steps)];
    assert_eq!(gists(&tick(&plant, orders)), ["accepted", "component-not-released"]);
    assert_sound(&plant);
}

#[test]
fn a_hold_that_is_owed_spoils_an_expect_in_a_dry_run_too() {
    let site = Site::new();
    let (plant, mut step) = (site.plant(), release("A"));
    site.accept(&plant, &[hot(revise("A"))]);
    step["expect"] = read(&plant, "A")["basis"].take();
    site.accept(&plant, &[of_heat("recall")]);
    let order = site.order(&[step]);
    assert_eq!(blockers(&plant.as_plant().dry_run(&order, NOW_MS).unwrap())[0].1, "changed");
    assert_eq!(gists(&tick(&plant, vec![order])), ["changed"]);
}

#[test]
fn a_rejected_order_that_states_a_recalled_lot_spoils_no_expect() {
    let site = Site::new();
    let plant = site.plant();
    deliver(&site, &plant, &["P", "Q"].map(|part| measure(part, "1.5")));
    site.accept(&plant, &[revise("P"), revise("Q")]);
    site.accept(&plant, &[of_heat("recall")]);
    let [same_tick, later] = ["P", "Q"].map(|part| {
        let mut step = release(part);
        step["expect"] = read(&plant, part)["basis"].clone();
        site.order(&[step])
    });
    let [first, second] = ["P", "Q"].map(|part| site.order(&[hot(release(part))]));
    assert_eq!(gists(&tick(&plant, vec![first, second, same_tick])), ["open-hold", "open-hold", "accepted"]);
    assert_eq!(gists(&tick(&plant, vec![later])), ["accepted"]);
    assert_sound(&plant);
}
