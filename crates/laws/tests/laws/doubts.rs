//! Patches that may or may not follow an order, and the step that resolves that.

use crate::*;
use twinlaw_history::entry::Time;
use twinlaw_laws::{Heard, News};

const KEY: [u8; 8] = *b"some key";
/// After every receipt.
const DATE: &str = "2027-01-15T08:04:00Z";

fn by_gauge(value: &str) -> Value {
    with(measure(value), "gauge", "G")
}

fn resolve(taken: &str) -> Value {
    json!({"kind": "resolve", "taken": taken, "text": "asked the inspector"})
}

fn call(site: &mut Site, patch: &Value) -> EntryId {
    site.record_call(&about_p(patch.clone()).to_string(), Some(KEY))[0]
}

fn contests(site: &Site) -> Vec<Value> {
    site.reading(P)["contests"].as_array().unwrap().iter().map(|contest| contest["kind"].clone()).collect()
}

/// Orders after which P needs a new value.
const ORDERS: [fn(&mut Site); 3] = [
    |site| {
        let finding = site.patch(measure("9"));
        site.accept(dispose(finding, "rework"));
    },
    |site| site.accept(json!({"kind": "void", "gauge": "G", "text": "dropped"})),
    |site| {
        let step = |kind| json!({"kind": kind, "part": null, "gauge": "G", "text": "worn"});
        assert!(site.submit([step("recall"), step("end-recall")]).is_accepted());
        crate::recalls::settle(site);
    },
];

/// P is released on a keyed value that follows an order. A life of the tablet from before that order then saves the call too.
fn repeated(order: fn(&mut Site), patch: &Value) -> Site {
    let mut site = revised();
    site.patch(by_gauge("1.5"));
    let mut restored = site.clone();
    order(&mut site);
    call(&mut site, patch);
    site.accept(release());
    restored.ahead_ms = 60_000;
    call(&mut restored, patch);
    site.learn(&restored);
    site
}

#[test]
fn copies_with_one_date_saw_whatever_any_of_them_saw() {
    for order in ORDERS {
        let site = repeated(order, &with(by_gauge("1.5"), "at", DATE));
        assert_eq!([site.status(P), by_laws(Laws::Three, &site).status(P)], [Status::Released, Status::Escape]);
    }
}

#[test]
fn other_copies_that_disagree_make_a_contest_until_a_resolve_or_a_new_value() {
    for order in ORDERS {
        let site = repeated(order, &by_gauge("1.5"));
        assert_eq!((site.status(P), contests(&site)), (Status::Contested, vec![json!("copies")]));
        assert_eq!(by_laws(Laws::Three, &site).status(P), Status::Escape);
        let [mut after, mut before, mut measured] = [(); 3].map(|()| site.clone());
        assert_eq!(json!(after.reject(release(), Reason::Contested)), site.reading(P)["contests"][0]["sides"]);
        after.accept(resolve("after"));
        before.accept(resolve("before"));
        measured.patch(by_gauge("1.5"));
        assert_eq!(
            [&after, &before, &measured].map(|it| it.status(P)),
            [Status::Released, Status::Escape, Status::Released]
        );
        assert!([&after, &before, &measured].iter().all(|it| contests(it).is_empty()));
        after.reject(resolve("after"), Reason::NothingInDoubt);
    }
}

#[test]
fn a_copy_that_missed_a_looser_revision_is_no_finding_if_the_value_was_taken_after_that() {
    let looser: fn(&mut Site) = |site| ["2.2", "3"].into_iter().for_each(|upper| site.accept(revise(upper)));
    let dated = repeated(looser, &with(measure("2.5"), "at", DATE));
    assert_eq!([dated.status(P), by_laws(Laws::Three, &dated).status(P)], [Status::Released, Status::Escape]);
    assert_eq!(dated.reading(P)["measurements"]["C1"]["failing"], 0);
    assert_eq!(repeated(looser, &with(measure("2.5"), "at", "2027-01-15T07:00:00Z")).status(P), Status::Escape);
    for (taken, status) in [("after", Status::Released), ("before", Status::Escape)] {
        let mut site = repeated(looser, &measure("2.5"));
        assert_eq!(json!(site.reject(release(), Reason::Contested)), json!([site.reading(P)["revisions"][0]["id"]]));
        site.accept(resolve(taken));
        assert_eq!(site.status(P), status);
    }
}

#[test]
fn and_nor_is_the_repeat_of_a_correction_of_that_value() {
    let mut site = revised();
    let mut restored = site.clone();
    site.accept(revise("3"));
    for life in [&mut site, &mut restored] {
        let target = call(life, &with(measure("1.5"), "at", DATE));
        let fix = json!({"kind": "correct", "target": target, "text": "misread", "value": "2.5"});
        life.record_call(&about_p(fix).to_string(), Some(*b"next key"));
    }
    site.accept(release());
    site.learn(&restored);
    assert_eq!([site.status(P), by_laws(Laws::Three, &site).status(P)], [Status::Released, Status::Escape]);
}

#[test]
fn before_holds_over_after_whichever_plant_said_it_and_can_correct_it() {
    let mut north = repeated(ORDERS[0], &measure("1.5"));
    let (mut south, entries) = (peer(&north, 2), north.reading(P)["contests"][0]["entries"].clone());
    north.accept(resolve("after"));
    let mut corrected = north.clone();
    corrected.accept(with(resolve("before"), "entries", entries.clone()));
    south.accept(resolve("before"));
    north.learn(&south);
    assert_eq!([north.status(P), corrected.status(P)], [Status::Escape; 2]);
    assert_eq!(
        json!(north.reject(with(resolve("after"), "entries", entries.clone()), Reason::NothingInDoubt)),
        entries
    );
}

#[test]
fn a_resolve_covers_no_doubt_that_came_later_or_that_only_its_retry_met() {
    let restored = revised();
    let mut north = repeated(ORDERS[0], &measure("1.5"));
    let (mut south, retried) = (peer(&north, 2), order_json("retried", [resolve("after")]));
    north.order(&retried);
    // A third life takes the call after a second rework.
    ORDERS[0](&mut south);
    let mut third = restored;
    third.learn(&south);
    call(&mut third, &measure("1.5"));
    south.learn(&third);
    assert!(south.order(&retried).is_accepted());
    assert_eq!(south.status(P), Status::InWork);
    north.learn(&south);
    assert_eq!((north.status(P), north.open_findings().len()), (Status::Contested, 1));
}

#[test]
fn copies_that_were_both_dated_at_their_gauges_cut_off_do_not_share_a_date() {
    let mut site = revised();
    site.ahead_ms = 3_600_000;
    ORDERS[1](&mut site);
    let finding = site.patch(measure("9"));
    site.ahead_ms = 0;
    let mut restored = site.clone();
    restored.generation = 1;
    call(&mut site, &by_gauge("1.5"));
    restored.accept(dispose(finding, "rework"));
    call(&mut restored, &by_gauge("1.5"));
    site.learn(&restored);
    assert_eq!(site.status(P), Status::Nonconforming);
}

#[test]
fn copies_of_a_flag_share_the_end_of_a_release_only_if_their_date_is_known_to_follow_that() {
    let (early, ahead) = ("2027-01-15T07:00:00Z", "2027-01-16T08:00:00Z");
    for (at, is_earlier, is_sure) in
        [(DATE, false, true), (early, false, false), (ahead, false, false), (DATE, true, false)]
    {
        let (mut site, flag) = (released(), json!({"kind": "flag", "code": "dent", "text": "seen", "at": at}));
        site.has_earlier_patches = is_earlier;
        let mut restored = site.clone();
        site.accept(revise("3"));
        [&mut site, &mut restored].into_iter().for_each(|life| _ = call(life, &flag));
        site.learn(&restored);
        if !is_sure {
            assert_eq!(site.status(P), Status::Contested, "{at}");
            site.accept(resolve("after"));
        }
        assert_eq!(site.status(P), Status::Nonconforming, "{at}");
    }
}

/// Saves a dated value at a tablet that heard of every order after that date, from a plant that knows their ages or does not.
fn load(site: &mut Site, value: &str, has_age: bool) -> EntryId {
    let heard = Time::saturating_from_unix_ms(1_800_000_290_000);
    site.heard = Some(Heard::new(move |_| News { not_before: has_age.then_some(heard), ..News::at(heard) }));
    site.patch(with(by_gauge(value), "at", DATE))
}

#[test]
fn an_escape_that_only_a_lost_age_decides_is_a_contest() {
    let wider: fn(&mut Site) = |site| site.accept(revise("3"));
    for (order, value, settled) in
        [(wider, "2.5", Status::InWork), (ORDERS[1], "1.5", Status::Released), (ORDERS[2], "1.5", Status::Released)]
    {
        let mut site = released();
        order(&mut site);
        let mut known = site.clone();
        load(&mut known, value, true);
        assert_eq!(known.status(P), Status::Escape);

        let id = load(&mut site, value, false);
        assert_eq!((site.status(P), contests(&site)), (Status::Contested, vec![json!("age")]));
        assert_eq!(site.reading(P)["contests"][0]["entries"], json!([id]));
        assert_eq!(by_laws(Laws::Three, &site).status(P), Status::Escape);
        let (mut held, mut before) = (site.clone(), site.clone());
        held.learn(&{
            let mut south = peer(&released(), 2);
            south.accept(hold("H"));
            south
        });
        before.accept(resolve("before"));
        site.accept(resolve("after"));
        assert_eq!([&held, &before, &site].map(|it| it.status(P)), [Status::Escape, Status::Escape, settled]);
    }
}

#[test]
fn a_lost_age_that_decides_no_escape_leaves_the_value_short_until_it_is_named_in_a_resolve() {
    let mut site = revised();
    ORDERS[0](&mut site);
    let id = load(&mut site, "1.5", false);
    assert_eq!((site.status(P), contests(&site)), (Status::Nonconforming, vec![]));
    site.reject(resolve("after"), Reason::NothingInDoubt);
    site.accept(with(resolve("after"), "entries", json!([id])));
    site.accept(release());
}
