//! Stamps across splits and withdrawals. The vectors in `vectors/laws-6` have an example of each rule for one plant.

use super::*;
use twinlaw_history::entry::{Action, Disposition, Meaning, Time, Warrant};
use twinlaw_history::{Identity, Lane, SecretKey};
use twinlaw_laws::testing::{Person, meaning_of, warrant};
use twinlaw_laws::{Check, NeedState, Occasion, Order, RECALLS, Rejudge, UNSTAMPED_HOLD, stamp_json, time_text};

const RELEASE: Meaning = Meaning::Release { operation: None };
const DAY_MS: i64 = 86_400_000;

fn root() -> Identity {
    Identity::found(SecretKey::from_seed([1; 32]))
}

fn person(seed: u8, roles: &[&str]) -> Person {
    Person::warranted_by(&root(), seed, warrant(seed, &format!("person {seed}"), roles))
}

fn needing(release: &[&str]) -> Value {
    with(revise("2"), "needs", json!({"release": release, "dispose": ["mrb"], "revise": ["engineer"]}))
}

/// P has a plan with no needs, and a passing value.
fn plain() -> Site {
    let mut site = site(1);
    (site.laws, site.fleet) = (Laws::Six, root().fleet());
    site.accept(revise("2"));
    site.patch(measure("1.5"));
    site
}

fn guarded(release: &[&str]) -> Site {
    let mut site = plain();
    site.accept(needing(release));
    site
}

fn stamp(site: &mut Site, person: &Person, role: &str, meaning: Meaning) {
    site.patch(stamp_json(P, &person.stamp_at(site, P, role, meaning)));
}

fn states(site: &Site) -> Vec<NeedState> {
    site.state(P).needs(Occasion { fleet: site.fleet, part: P, at: site.now() }).iter().map(|it| it.state).collect()
}

fn withdraw(site: &mut Site, person: &Person, since: Option<Time>) {
    let key = person.credential.holder().key_text();
    site.accept(
        json!({"kind": "recall", "part": RECALLS, "stamp": key, "since": since.map(time_text), "text": "lost"}),
    );
}

/// Writes what P is owed, as a plant does that has witnessed no patch, and returns how many steps that was.
fn pay(site: &mut Site) -> usize {
    let mut owed = site.state(RECALLS).holds_for_withdrawals(&site.state(P), |_, _| false);
    owed.extend(
        site.state(P).steps_owed_alone(&Lane::from_iter(site.log.iter().filter(|run| run.part() == P).cloned())),
    );
    for step in &owed {
        assert!(site.decide(&Order::of_a_plant(format!("owed-{}", site.log.len()), P, step.clone())).is_accepted());
    }
    owed.len()
}

fn lift(site: &Site) -> Value {
    json!({"kind": "lift", "hold": site.reading(P)["holds"][0]["id"]})
}

fn all_receipts_are_true(site: &Site) -> bool {
    site.log.iter().all(|run| Rejudge::default().check(run, site) == Check::True)
}

#[test]
fn each_kind_of_evidence_makes_a_stamp_stale_and_nothing_else_does() {
    let (mut site, ana) = (guarded(&["inspector"]), person(2, &["inspector"]));
    let [value, spare] = [(); 2].map(|()| site.patch(measure("1.6")).to_string());
    stamp(&mut site, &ana, "inspector", RELEASE);
    site.patch(json!({"kind": "note", "text": "packed"}));
    site.accept(hold("H"));
    site.accept(json!({"kind": "lift", "hold": "H"}));
    assert_eq!(states(&site), [NeedState::Met]);
    for patch in [
        measure("1.7"),
        json!({"kind": "flag", "code": "scratch", "text": "seen"}),
        json!({"kind": "correct", "target": value, "text": "typo", "value": "1.61"}),
        json!({"kind": "correct", "target": spare, "text": "twice"}),
    ] {
        let mut changed = site.clone();
        changed.patch(patch);
        assert_eq!(states(&changed), [NeedState::Stale]);
    }
    site.accept(json!({"kind": "install", "part": "bolt", "assembly": P}));
    assert_eq!(site.reject(release(), Reason::StaleStamp), ["inspector"]);
}

#[test]
fn people_are_shared_out_among_roles_however_they_stamped() {
    let mut site = guarded(&["engineer", "inspector"]);
    let (both, namesake) = (person(2, &["engineer", "inspector"]), warrant(3, "person 2", &["engineer"]));
    ["engineer", "inspector"].into_iter().for_each(|role| stamp(&mut site, &both, role, RELEASE));
    stamp(&mut site, &Person::warranted_by(&root(), 3, namesake), "engineer", RELEASE);
    stamp(&mut site, &Person::warranted_by(&root(), 2, warrant(2, "an alias", &["engineer"])), "engineer", RELEASE);
    assert_eq!(site.reject(release(), Reason::SamePerson), ["engineer", "inspector"]);
    for role in ["engineer", "inspector"] {
        let mut site = site.clone();
        stamp(&mut site, &person(4, &[role]), role, RELEASE);
        site.accept(release());
        assert!(all_receipts_are_true(&site));
    }
}

#[test]
fn an_old_stamp_brings_back_no_disposition_and_no_revision() {
    let (mut site, bo) = (guarded(&[]), person(2, &["engineer", "mrb"]));
    let finding = site.patch(measure("3"));
    stamp(&mut site, &bo, "mrb", Meaning::Dispose { finding, verdict: Disposition::UseAsIs });
    site.reject(dispose(finding, "no-defect"), Reason::MissingStamp);
    site.accept(dispose(finding, "use-as-is"));
    site.accept(dispose(finding, "rework"));
    site.reject(dispose(finding, "use-as-is"), Reason::StaleStamp);

    let [loose, tight] = ["9", "1.9"].map(|upper| with(revise(upper), "needs", needing(&[])["needs"].clone()));
    for step in [&loose, &tight] {
        stamp(&mut site, &bo, "engineer", meaning_of(&about_p(step.clone())));
        site.reject(with(step.clone(), "needs", Value::Null), Reason::MissingStamp);
        site.accept(step.clone());
    }
    site.reject(loose, Reason::StaleStamp);
    assert!(all_receipts_are_true(&site));
}

#[test]
fn a_warrant_that_ran_out_counts_only_for_stamps_that_a_receipt_had_shown() {
    let mut site = guarded(&["inspector"]);
    let until = Time::saturating_from_unix_ms(site.now().unix_ms() + DAY_MS);
    let ana = Person::warranted_by(&root(), 2, Warrant { until, ..warrant(2, "ana", &["inspector"]) });
    let (mut at_a_plant, signed) = (site.clone(), stamp_json(P, &ana.stamp_at(&site, P, "inspector", RELEASE)));
    site.patch(signed.clone());
    at_a_plant.accept(signed);
    (site.ahead_ms, at_a_plant.ahead_ms) = (2 * DAY_MS, 2 * DAY_MS);
    assert_eq!(states(&site), [NeedState::Expired]);
    site.reject(release(), Reason::MissingStamp);
    at_a_plant.accept(release());
}

#[test]
fn a_concurrent_revision_sheds_no_needs() {
    let mut north = plain();
    let mut south = peer(&north, 2);
    north.accept(needing(&["inspector"]));
    south.accept(revise("2"));
    let mut shipped = south.clone();
    shipped.accept(release());
    shipped.learn(&north);
    assert_eq!(shipped.status(P), Status::Contested);
    shipped.reject(revise("2"), Reason::MissingStamp);
    // The plans are the same, so there is no contest.
    south.learn(&north);
    south.reject(release(), Reason::MissingStamp);
    south.reject(revise("2"), Reason::MissingStamp);
}

#[test]
fn a_disposition_from_before_the_needs_must_be_stamped_before_a_release_or_is_held_after_one() {
    let mut north = plain();
    let mut south = peer(&north, 2);
    north.accept(needing(&["inspector"]));
    let finding = south.patch(measure("3"));
    south.accept(dispose(finding, "use-as-is"));
    let (ana, bo) = (person(2, &["inspector"]), person(3, &["mrb"]));
    let agreed = Meaning::Dispose { finding, verdict: Disposition::UseAsIs };

    let mut healed = north.clone();
    healed.learn(&south);
    stamp(&mut healed, &ana, "inspector", RELEASE);
    assert_eq!(healed.reject(release(), Reason::MissingStamp), [format!("mrb for {finding}")]);
    stamp(&mut healed, &bo, "mrb", agreed.clone());
    healed.accept(release());
    assert_eq!(pay(&mut healed), 0);

    stamp(&mut north, &ana, "inspector", RELEASE);
    north.accept(release());
    north.learn(&south);
    assert_eq!((pay(&mut north), pay(&mut north), north.status(P)), (1, 0, Status::Escape));
    assert_eq!(north.reading(P)["holds"][0]["ref"], UNSTAMPED_HOLD);
    stamp(&mut north, &bo, "mrb", agreed);
    north.reject(lift(&north), Reason::StaleStamp);
    stamp(&mut north, &ana, "inspector", RELEASE);
    north.accept(lift(&north));
    assert_eq!((pay(&mut north), north.status(P)), (0, Status::Released));
    assert!(all_receipts_are_true(&north));
}

#[test]
fn a_withdrawal_spares_only_what_a_plant_had_before_its_time() {
    let (mut site, ana) = (guarded(&["inspector"]), person(2, &["inspector"]));
    stamp(&mut site, &ana, "inspector", RELEASE);
    let mut shipped = site.clone();
    shipped.accept(release());
    for (site, owed, status) in [(&mut site, 1, Status::Held), (&mut shipped, 0, Status::Released)] {
        site.ahead_ms = DAY_MS;
        withdraw(site, &ana, Some(site.now()));
        assert_eq!(site.state(RECALLS).holds_for_withdrawals(&site.state(P), |_, _| true), []);
        assert_eq!((pay(site), pay(site), site.status(P)), (owed, 0, status));
    }
    assert_eq!(states(&site), [NeedState::Withdrawn]);
    stamp(&mut site, &ana, "inspector", RELEASE);
    site.reject(lift(&site), Reason::MissingStamp);
    stamp(&mut site, &person(3, &["inspector"]), "inspector", RELEASE);
    site.accept(lift(&site));
    site.accept(release());
    site.patch(measure("1.6"));
    assert_eq!((pay(&mut site), site.status(P), states(&site)), (0, Status::Released, vec![NeedState::Met]));
}

#[test]
fn a_registrars_withdrawal_covers_the_people_that_it_warranted() {
    let (mut site, registrar) = (guarded(&["inspector"]), person(2, &["registrar"]));
    stamp(&mut site, &registrar.grant(3, warrant(3, "ana", &["inspector"])), "inspector", RELEASE);
    site.accept(release());
    withdraw(&mut site, &registrar, None);
    assert!(matches!(site.state(RECALLS).steps_owed(P, &site.state(P))[..], [(P, Action::HoldLot { .. })]));
    assert_eq!((pay(&mut site), site.status(P), states(&site)), (1, Status::Escape, vec![NeedState::Withdrawn]));
}

#[test]
fn a_lift_does_not_answer_for_what_a_withdrawn_key_did_across_a_split() {
    let (mut north, ana) = (guarded(&["inspector"]), person(2, &["inspector"]));
    stamp(&mut north, &ana, "inspector", RELEASE);
    let mut south = peer(&north, 2);
    withdraw(&mut north, &ana, None);
    pay(&mut north);
    stamp(&mut north, &person(3, &["inspector"]), "inspector", RELEASE);
    north.accept(lift(&north));
    south.patch(measure("1.9"));
    stamp(&mut south, &ana, "inspector", RELEASE);
    south.accept(release());
    north.learn(&south);
    assert_eq!((pay(&mut north), north.status(P)), (1, Status::Escape));
}

#[test]
fn a_lift_across_a_split_leaves_no_person_in_two_roles() {
    let (mut north, ana) = (guarded(&["engineer", "inspector"]), person(2, &["engineer", "inspector"]));
    let bo = person(3, &["engineer"]);
    stamp(&mut north, &ana, "inspector", RELEASE);
    stamp(&mut north, &bo, "engineer", RELEASE);
    let mut south = peer(&north, 2);
    south.accept(release());
    withdraw(&mut north, &bo, None);
    pay(&mut north);
    stamp(&mut north, &ana, "engineer", RELEASE);
    north.accept(lift(&north));
    north.learn(&south);
    assert_eq!((pay(&mut north), north.status(P)), (1, Status::Escape));
    north.reject(lift(&north), Reason::SamePerson);
    stamp(&mut north, &person(4, &["engineer"]), "engineer", RELEASE);
    north.accept(lift(&north));
    assert_eq!((pay(&mut north), north.status(P)), (0, Status::Released));
}

#[test]
fn a_lift_stands_through_later_values_only_if_its_plant_had_the_release() {
    for had_the_release in [true, false] {
        let (mut north, ana, bo) = (guarded(&["inspector"]), person(2, &["inspector"]), person(3, &["inspector"]));
        stamp(&mut north, &ana, "inspector", RELEASE);
        let mut south = peer(&north, 2);
        north.patch(measure("1.6"));
        stamp(&mut north, &ana, "inspector", RELEASE);
        north.accept(release());
        north.patch(measure("1.7"));
        had_the_release.then(|| south.learn(&north));
        withdraw(&mut south, &ana, None);
        assert_eq!(pay(&mut south), 1);
        stamp(&mut south, &bo, "inspector", RELEASE);
        south.accept(lift(&south));
        north.learn(&south);
        north.patch(measure("1.8"));
        let expected = if had_the_release { (0, Status::Released) } else { (1, Status::Escape) };
        assert_eq!((pay(&mut north), north.status(P)), expected);
    }
}

#[test]
fn a_name_in_another_spelling_is_the_same_person() {
    let named = |seed, name, role| Person::warranted_by(&root(), seed, warrant(seed, name, &[role]));
    let mut site = guarded(&["engineer", "inspector"]);
    stamp(&mut site, &named(2, "José Ruiz", "inspector"), "inspector", RELEASE);
    for (seed, name) in [(3, "JOSÉ RUIZ"), (4, "Jose\u{301} Ruiz"), (5, "José\u{a0} Ruiz")] {
        stamp(&mut site, &named(seed, name, "engineer"), "engineer", RELEASE);
        site.reject(release(), Reason::SamePerson);
    }
    stamp(&mut site, &named(6, "José Ruiz (2)", "engineer"), "engineer", RELEASE);
    site.accept(release());
}

#[test]
fn no_release_rests_on_a_revision_that_a_withdrawn_key_let_through() {
    let (mut north, bo) = (guarded(&["inspector"]), person(2, &["engineer"]));
    let shedding = meaning_of(&about_p(revise("2")));
    stamp(&mut north, &bo, "engineer", shedding.clone());
    let mut south = peer(&north, 2);
    south.accept(revise("2"));
    withdraw(&mut north, &bo, None);
    pay(&mut north);
    north.accept(lift(&north));
    north.learn(&south);
    assert_eq!(states(&north), [NeedState::Withdrawn]);
    assert_eq!(north.reject(release(), Reason::MissingStamp), ["engineer for the revision"]);
    stamp(&mut north, &person(3, &["engineer"]), "engineer", shedding);
    north.accept(release());
    assert_eq!((pay(&mut north), north.status(P)), (0, Status::Released));
    assert!(all_receipts_are_true(&north));
}

#[test]
fn only_runs_that_say_something_of_stamps_have_schema_6() {
    let (mut site, ana) = (guarded(&["inspector"]), person(2, &["inspector"]));
    site.accept(hold("H"));
    site.accept(json!({"kind": "lift", "hold": "H"}));
    stamp(&mut site, &ana, "inspector", RELEASE);
    site.accept(release());
    withdraw(&mut site, &ana, None);
    pay(&mut site);
    assert_eq!(Vec::from_iter(site.log.iter().map(|run| run.schema())), [5, 5, 6, 5, 5, 6, 6, 5, 5]);
}

#[test]
fn needs_that_leave_a_way_round_are_refused() {
    let refusal = |step: Value| Order::parse(order_json("k", [step]).as_bytes()).unwrap_err().cause;
    for (needs, said) in [
        (json!({"release": ["inspector"], "revise": ["engineer"]}), "missing field \"dispose\""),
        (json!({"release": ["inspector"], "dispose": [], "revise": []}), "anyone could replace the plan"),
        (json!({"release": ["a", "a"], "dispose": [], "revise": ["b"]}), "listed twice"),
        (json!({"release": [], "dispose": ["mrb@20"], "revise": ["b"]}), "with no @"),
        (json!({"release": ["inspector@"], "dispose": [], "revise": ["b"]}), "1 to 64 bytes"),
    ] {
        assert!(refusal(with(revise("2"), "needs", needs)).contains(said), "{said}");
    }
    let end = json!({"kind": "end-recall", "part": RECALLS, "having": {"twinlaw/stamp": "00"}, "text": "found"});
    assert!(refusal(end).contains("A withdrawal never ends"));
}
