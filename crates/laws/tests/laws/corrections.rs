//! Where laws 2 read a part worse than laws 1 did.

use crate::*;
use twinlaw_laws::{Archive, Check, Rejudge};

fn plan(lines: Value) -> Value {
    json!({"kind": "revise", "revision": "A", "characteristics": lines})
}

fn void_gauge(gauge: &str) -> Value {
    json!({"kind": "void", "gauge": gauge, "text": "drifted"})
}

fn sample(sample: u32, gauge: &str) -> Value {
    with(with(measure("1.5"), "sample", sample), "gauge", gauge)
}

fn statuses(site: &Site) -> [Status; 2] {
    [by_laws_1(site).status(P), site.status(P)]
}

#[test]
fn a_bare_value_supports_a_release_only_on_a_line_for_reference() {
    let mut site = site(1);
    site.accept(plan(json!([{"characteristic": "C1", "requirement": "Ra 1.6 at most", "unit": "um"}])));
    let bare = site.patch(measure("6.3"));
    assert_eq!(site.reject(release(), Reason::UnjudgedValue), ["C1"]);
    assert_eq!(site.reading(P)["measurements"]["C1"]["result"], "unjudged");
    by_laws_1(&site).accept(release());

    let mut judged = peer(&site, 2);
    judged.patch(json!({"kind": "correct", "target": bare, "verdict": "pass", "text": "compared with the sample"}));
    judged.accept(release());
    site.accept(plan(json!([{"characteristic": "C1", "required": false}])));
    site.accept(release());
    site.patch(measure("9"));
    assert_eq!(
        (site.status(P), &site.reading(P)["measurements"]["C1"]["result"]),
        (Status::Released, &json!("reference"))
    );
}

#[test]
fn a_value_that_nothing_judges_makes_a_release_an_escape_until_it_is_voided() {
    let mut site = released();
    let late = site.patch(with(measure("7"), "characteristic", "c1"));
    assert_eq!(statuses(&site), [Status::Released, Status::Escape]);
    assert_eq!(site.reading(P)["releases"][0]["unjudged"], json!(["c1"]));
    site.accept(json!({"kind": "void", "measurements": [late], "text": "another part's"}));
    assert_eq!(site.status(P), Status::Released);
}

#[test]
fn an_ended_release_answers_only_for_values_that_did_not_see_it_end_and_that_its_plan_does_not_pass() {
    let (mut plant, mut early, mut offline) = (site(1), site(2), site(3));
    early.patch(measure("1.5"));
    plant.learn(&early);
    assert!(plant.submit([revise("2"), release(), plan(json!([]))]).is_accepted());
    plant.patch(with(measure("7"), "characteristic", "C9"));
    assert_eq!((plant.status(P), &plant.reading(P)["unjudged"]), (Status::InWork, &json!(["C1", "C9"])));
    offline.patch(measure("2.5"));
    plant.learn(&offline);
    assert_eq!(statuses(&plant), [Status::InWork, Status::Escape]);
}

#[test]
fn a_value_for_reference_answers_no_rework() {
    let mut site = site(1);
    site.accept(plan(json!([{"characteristic": "C1", "required": false}])));
    let finding = site.patch(with(measure("3"), "upper", "2"));
    site.accept(dispose(finding, "rework"));
    site.patch(measure("3"));
    assert_eq!(statuses(&site), [Status::InWork, Status::Nonconforming]);
}

#[test]
fn each_sample_that_a_void_struck_must_be_measured_again() {
    let mut site = revised();
    let ids = [sample(1, "G-3"), sample(2, "G-3"), sample(3, "G-7")].map(|patch| site.patch(patch));
    site.accept(release());
    let mut by_id = peer(&site, 2);
    by_id.accept(json!({"kind": "void", "measurements": [ids[2]], "text": "burr on the anvil"}));
    assert_eq!(statuses(&by_id), [Status::Released, Status::Escape]);
    by_id.patch(json!({"kind": "correct", "target": ids[2], "text": "there is no third sample"}));
    assert_eq!(by_id.status(P), Status::Released);

    site.accept(void_gauge("G-3"));
    assert_eq!(statuses(&site), [Status::Released, Status::Escape]);
    let reading = site.reading(P);
    assert_eq!(reading["voided"], json!({"C1": {"count": 2, "samples": ["1", "2"]}}));
    assert_eq!(
        (&reading["releases"][0]["unmeasured"], &reading["voided_gauges"][0]["text"]),
        (&json!(["C1"]), &json!("drifted"))
    );
    site.patch(sample(1, "G-7"));
    site.patch(measure("1.5"));
    assert_eq!(site.reject(release(), Reason::MissingMeasurement), ["C1"]);
    site.patch(sample(2, "G-3"));
    assert_eq!(site.status(P), Status::Released);
}

#[test]
fn a_gauges_void_also_takes_values_that_stood_on_their_own_limits() {
    let mut site = site(1);
    site.accept(plan(json!([])));
    site.patch(with(with(measure("1.5"), "upper", "2"), "gauge", "G"));
    site.accept(release());
    site.accept(void_gauge("G"));
    assert_eq!(statuses(&site), [Status::Released, Status::Escape]);
    site.patch(with(measure("1.5"), "upper", "2"));
    assert_eq!(site.status(P), Status::Released);
}

#[test]
fn a_value_that_is_dated_before_its_gauges_void_stays_void_when_it_is_loaded_again() {
    let mut site = released();
    site.accept(void_gauge("G"));
    site.patch(with(sample(1, "G"), "at", "2020-12-01T08:00:00Z"));
    assert_eq!(statuses(&site), [Status::Released, Status::Escape]);
}

#[test]
fn a_slow_clock_does_not_void_a_value_that_is_taken_after_the_void() {
    let (mut plant, mut tablet) = (released(), site(2));
    (0..10).for_each(|_| plant.accept(with(hold("H"), "part", "other")));
    plant.accept(void_gauge("G"));
    tablet.plans = plant.plans.clone();
    // A site's clock is the length of its log.
    plant.lane(P).unwrap().runs().iter().for_each(|held| tablet.admit(held.run.clone()));
    tablet.patch(with(measure("1.5"), "gauge", "G"));
    assert_eq!(tablet.status(P), Status::Released);
}

#[test]
fn a_finding_says_which_limit_or_unit_it_breaks_also_once_it_is_scrapped() {
    let mut site = revised();
    let finding = site.patch(
        json!({"kind": "measure", "characteristic": "C1", "value": "3", "unit": "in", "lower": "3.5", "upper": "4"}),
    );
    site.accept(dispose(finding, "scrap"));
    let reading = site.reading(P);
    let breaks = json!([{"lower": "3.5"}, {"plan": reading["revisions"][0]["plan"], "upper": "2", "unit": "mm"}]);
    assert_eq!(reading["scrapped_findings"][0]["breaks"], breaks);
    let shown = ["lower", "upper", "result", "failing"].map(|field| reading["measurements"]["C1"][field].clone());
    assert_eq!(shown, [json!("3.5"), json!("4"), json!("fail"), json!(1)]);
}

#[test]
fn a_receipt_is_judged_again_by_the_laws_that_it_was_made_under() {
    let mut old = by_laws_1(&site(1));
    old.accept(plan(json!([{"characteristic": "C1"}])));
    old.patch(measure("6.3"));
    old.accept(release());
    let mut new = site(1);
    new.learn(&old);
    new.reject(release(), Reason::UnjudgedValue);
    let mut rejudge = Rejudge::default();
    new.log.iter().for_each(|run| assert_eq!(rejudge.check(run, &new), Check::True));
    let backdated = crate::receipts::forge(&new.log[3], |write| write.laws = Laws::One).unwrap();
    let postdated = crate::receipts::forge(&new.log[2], |write| write.laws = Laws::Two).unwrap();
    assert!([backdated, postdated].iter().all(|run| matches!(rejudge.check(run, &new), Check::False(_))));
}

#[test]
fn allow_stale_is_in_the_receipt_and_not_in_the_orders_id() {
    let (plain, mut site) = (order_json("k", [hold("H")]), site(1));
    let stale = with(serde_json::from_str(&plain).unwrap(), "allow_stale", true).to_string();
    assert_eq!(site.order(&stale).order, site.order(&plain).order);
    let lines = twinlaw_laws::trail_lines(&site.lane(P).unwrap()).collect::<Vec<_>>();
    let field = |line: usize| serde_json::from_slice::<Value>(&lines[line]).unwrap()["allow_stale"].clone();
    assert_eq!([field(1), field(3)], [json!(true), Value::Null]);
}
