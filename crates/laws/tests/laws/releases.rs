//! What a release needs, what ends it, and escapes.

use crate::*;
use twinlaw_laws::{Archive, reading, replay_at};

#[test]
fn a_release_needs_a_revision_and_evidence_that_can_be_judged() {
    let mut site = site(1);
    site.reject(release(), Reason::NoRevision);
    let optional = json!({"characteristic": "C2", "required": false});
    let lines = json!([{"characteristic": "C1", "upper": "2"}, optional, {"characteristic": "C3"}]);
    site.accept(with(revise("2"), "characteristics", lines));
    assert_eq!(site.reject(release(), Reason::MissingMeasurement), ["C1", "C3"]);
    for name in ["C1", "C3"] {
        site.patch(json!({"kind": "measure", "characteristic": name, "verdict": "pass"}));
    }
    assert_eq!(site.reject(release(), Reason::MissingMeasurement), ["C1"]);
    site.patch(measure("1.5"));
    let typo = site.patch(with(measure("9"), "characteristic", "C11"));
    site.patch(with(with(measure("9"), "characteristic", "extra"), "upper", "10"));
    assert_eq!(site.reject(release(), Reason::UnjudgedValue), ["C11"]);
    site.patch(json!({"kind": "correct", "target": typo, "text": "no such characteristic"}));
    site.accept(hold("H"));
    assert_eq!(site.status(P), Status::Held);
    site.reject(release(), Reason::OpenHold);
    assert!(site.submit([json!({"kind": "lift", "hold": "H"}), release()]).is_accepted());
    assert_eq!(site.status(P), Status::Released);
}

#[test]
fn a_late_failure_is_an_escape_and_the_earlier_reading_stands() {
    let mut plant = revised();
    let mut tablet = peer(&plant, 2);
    let failure = tablet.patch(measure("3"));
    plant.patch(measure("1.5"));
    plant.accept(release());
    let (basis, then) = (plant.heads(P), plant.reading_bytes(P));
    plant.learn(&tablet);
    assert_eq!(plant.status(P), Status::Escape);
    let (state, heads) = replay_at(&plant.lane(P).unwrap(), &basis, &|id: &_| plant.plan(id)).unwrap();
    assert_eq!(reading(&state, P, &heads), then);

    plant.accept(dispose(failure, "rework"));
    assert_eq!(plant.status(P), Status::Escape);
    plant.patch(measure("1.5"));
    assert_eq!(plant.status(P), Status::InWork);
    plant.accept(release());
    assert_eq!(plant.status(P), Status::Released);
}

#[test]
fn a_hold_scrap_or_lost_evidence_is_an_escape() {
    let mut held = released();
    held.accept(hold("H"));
    assert_eq!(held.status(P), Status::Escape);
    held.accept(json!({"kind": "lift", "hold": "H"}));
    assert_eq!(held.status(P), Status::Released);

    let mut scrapped = released();
    let failure = scrapped.patch(measure("3"));
    scrapped.accept(dispose(failure, "scrap"));
    assert_eq!(scrapped.status(P), Status::Escape);

    let mut voided = released();
    voided.accept(revise("3"));
    voided.accept(json!({"kind": "void", "gauge": "G", "text": "drift"}));
    assert_eq!((voided.status(P), &voided.reading(P)["releases"][0]["unmeasured"]), (Status::Escape, &json!(["C1"])));
}

#[test]
fn an_ended_release_counts_against_what_did_not_see_it_end() {
    let mut plant = released();
    let (mut tablet, mut other) = (peer(&plant, 2), peer(&plant, 3));
    plant.accept(revise("3"));
    assert_eq!(plant.status(P), Status::InWork);
    plant.patch(measure("4"));
    assert_eq!(plant.status(P), Status::Nonconforming);
    plant.accept(hold("H"));
    assert_eq!(plant.status(P), Status::Held);

    tablet.patch(measure("4"));
    other.accept(hold("H"));
    for mut late in [tablet, other] {
        late.learn(&plant);
        assert_eq!(late.status(P), Status::Escape);
    }
}

#[test]
fn a_hold_that_read_nothing_of_its_lane_goes_by_its_time() {
    for (is_blind, has_ended, ahead_ms, status) in [
        (true, true, 60_000, Status::Held),
        (true, true, 0, Status::Escape),
        (true, false, 60_000, Status::Escape),
        (false, true, 60_000, Status::Escape),
    ] {
        let (mut plant, mut blind) = (released(), site(2));
        if has_ended {
            plant.accept(revise("3"));
        }
        (blind.is_blind, blind.ahead_ms) = (is_blind, ahead_ms);
        blind.accept(hold("H"));
        plant.learn(&blind);
        assert_eq!([plant.status(P), by_laws(Laws::Four, &plant).status(P)], [status, Status::Escape]);
    }
}

#[test]
fn a_change_that_missed_a_release_is_a_contest() {
    let mut base = revised();
    let failure = base.patch(measure("3"));
    base.accept(dispose(failure, "use-as-is"));
    for change in [revise("2"), dispose(failure, "rework"), json!({"kind": "install", "part": "Q", "assembly": P})] {
        let (mut a, mut b) = (peer(&base, 2), peer(&base, 3));
        a.accept(release());
        b.accept(change);
        b.patch(measure("1.5"));
        a.learn(&b);
        assert_eq!((a.status(P), &a.reading(P)["contests"][0]["kind"]), (Status::Contested, &json!("release")));
        assert_eq!(a.reject(release(), Reason::Contested).len(), 2);
        a.accept(revise("2"));
        assert_eq!(a.status(P), Status::InWork);
    }
}

#[test]
fn two_plants_may_release_the_same_part() {
    let mut a = revised();
    a.patch(measure("1.5"));
    let mut b = peer(&a, 2);
    a.accept(release());
    b.accept(release());
    a.learn(&b);
    assert_eq!((a.status(P), a.reading(P)["releases"].as_array().unwrap().len()), (Status::Released, 2));
}

#[test]
fn concurrent_revisions_are_a_contest_only_if_their_plans_differ() {
    let mut a = site(1);
    let (mut same, mut tighter) = (site(2), site(3));
    a.accept(revise("2"));
    let id = a.patch(measure("1.8"));
    same.accept(with(revise("2"), "revision", "another name"));
    tighter.accept(revise("1.5"));
    a.learn(&same);
    assert_eq!(a.status(P), Status::InWork);
    a.learn(&tighter);
    assert_eq!((a.status(P), a.open_findings()), (Status::Contested, vec![id]));
    assert_eq!(a.reading(P)["revisions"].as_array().unwrap().len(), 3);
    assert!(a.submit([revise("2"), release()]).is_accepted());
}

#[test]
fn a_looser_revision_clears_no_value_that_failed_the_plan_that_was_shipped() {
    for is_late in [false, true] {
        let (mut plant, mut stranger) = (released(), site(2));
        let failure = stranger.patch(measure("3"));
        if !is_late {
            plant.learn(&stranger);
            assert_eq!(plant.status(P), Status::Escape);
        }
        plant.accept(revise("4"));
        plant.learn(&stranger);
        plant.patch(measure("3.5"));
        assert_eq!((plant.status(P), plant.open_findings()), (Status::Escape, vec![failure]));
        assert_eq!(plant.reading(P)["open_findings"][0]["breaks"][0]["upper"], "2");
        assert_eq!(by_laws(Laws::Two, &plant).status(P), Status::InWork);
        plant.reject(release(), Reason::OpenFinding);
        plant.accept(dispose(failure, "use-as-is"));
        plant.accept(release());
        stranger.patch(measure("3.75"));
        plant.learn(&stranger);
        assert_eq!(plant.status(P), Status::Released);
    }
}

#[test]
fn a_value_that_only_the_released_plan_fails_says_how_its_escape_ends() {
    let mut site = released();
    site.accept(revise("4"));
    let warning = |value| {
        let line = about_p(with(measure(value), "at", "unknown")).to_string();
        let drafts = twinlaw_laws::parse_patches(line.as_bytes()).unwrap();
        drafts[0].check(&site.state(P)).unwrap().unwrap().to_string()
    };
    assert_eq!(["3", "5"].map(|value| warning(value).ends_with("as no-defect")), [true, false]);
    let value = site.patch(with(measure("3"), "at", "unknown"));
    assert_eq!(site.status(P), Status::Escape);
    site.accept(dispose(value, "no-defect"));
    assert_eq!(site.status(P), Status::InWork);
    site.accept(release());
}
