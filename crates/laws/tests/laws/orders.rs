//! Atomic orders, retries and `expect`.

use crate::*;
use twinlaw_laws::{JudgeError, Order, Sitting, judge};

const SITTING: fn() -> Sitting<'static> =
    || Sitting { fleet: Default::default(), at: Default::default(), token: "test", root: None };

#[test]
fn a_rejected_order_is_written_in_every_lane_and_has_no_effect() {
    let mut site = site(1);
    let answer = site.submit([with(hold("H"), "part", "Q"), release(), with(hold("H"), "part", "R")]);
    assert_eq!((site.status("Q"), site.status("R")), (Status::InWork, Status::InWork));
    assert_eq!(
        site.log.iter().map(|run| Answer::of(run).unwrap()).collect::<Vec<_>>(),
        [(); 3].map(|()| answer.clone())
    );
    let told = json!({
        "order": answer.order, "verdict": "rejected", "reason": "no-revision", "detail": "the part has no revision",
        "step": 1, "blocked_by": [], "blocked_count": 0,
    });
    assert_eq!(serde_json::to_value(&answer).unwrap(), told);
}

#[test]
fn a_rejection_names_a_few_blockers_and_counts_them_all() {
    let mut site = revised();
    let mut ids: Vec<_> = (0..20).map(|_| site.patch(measure("3")).to_string()).collect();
    ids.sort();
    let answer = site.submit([release()]);
    assert_eq!((answer.blocked_by(), answer.rejection.unwrap().count), (ids[..8].to_vec(), 20));
}

#[test]
fn a_lift_resolves_an_id_or_a_ref_of_one_open_hold() {
    let mut site = site(1);
    let lift = |hold: &str| json!({"kind": "lift", "hold": hold});
    site.reject(lift("H"), Reason::NoSuchHold);
    assert!(site.submit([hold("H"), hold("H")]).is_accepted());
    let ids = site.reject(lift("H"), Reason::AmbiguousRef);
    assert!(site.submit([lift(&ids[0]), lift("H")]).is_accepted());
    site.reject(lift(&ids[0]), Reason::NoSuchHold);
    site.reject(json!({"kind": "void", "measurements": [ids[0]], "text": "x"}), Reason::NoSuchMeasurement);
}

#[test]
fn a_retried_order_takes_effect_once_and_is_replaced_once_any_copy_is() {
    let (mut a, mut b, mut c) = (site(1), site(2), site(3));
    let order = order_json("once", [hold("H"), revise("2")]);
    assert_eq!(a.order(&order), b.order(&order));
    a.learn(&b);
    let reading = a.reading(P);
    assert_eq!((reading["holds"].as_array().unwrap().len(), reading["revisions"].as_array().unwrap().len()), (1, 1));
    assert!(a.submit([json!({"kind": "lift", "hold": "H"}), revise("3")]).is_accepted());
    c.order(&order);
    a.learn(&c);
    assert_eq!((a.status(P), &a.reading(P)["revisions"][0]["revision"]), (Status::InWork, &json!("3")));
}

#[test]
fn an_order_takes_effect_if_either_plant_accepted_it() {
    let mut a = revised();
    let mut b = peer(&a, 2);
    a.patch(measure("1.5"));
    let order = order_json("once", [release()]);
    assert!(a.order(&order).is_accepted() && !b.order(&order).is_accepted());
    b.learn(&a);
    assert_eq!(b.status(P), Status::Released);
}

#[test]
fn two_retried_orders_in_opposite_orders_are_a_contest() {
    let mut base = revised();
    let failure = base.patch(measure("2.5"));
    base.accept(dispose(failure, "use-as-is"));
    let pairs = [
        (revise("3"), revise("4")),
        (dispose(failure, "no-defect"), dispose(failure, "use-as-is")),
        (release(), revise("3")),
    ];
    for (x, y) in pairs {
        let (mut a, mut b, mut third) = (peer(&base, 2), peer(&base, 3), peer(&base, 4));
        let (first, second) = (order_json("x", [x]), order_json("y", [y.clone()]));
        assert!([a.order(&first), a.order(&second), b.order(&second), b.order(&first)].iter().all(Answer::is_accepted));
        a.learn(&b);
        assert_eq!(a.status(P), Status::Contested);
        // An order that saw neither must not hide the two that replace each other.
        third.accept(y.clone());
        a.learn(&third);
        assert!(a.status(P) == Status::Contested || first.contains("release"));
        a.accept(y);
        assert_eq!(a.status(P), Status::InWork);
    }
}

#[test]
fn expect_sees_through_joins_and_rejections_but_not_effects() {
    let mut site = revised();
    let mut tablet = peer(&site, 2);
    let expecting = with(hold("H"), "expect", site.heads(P).to_string());
    site.join(P);
    site.reject(release(), Reason::MissingMeasurement);
    assert!(site.clone().submit([expecting.clone(), expecting.clone()]).is_accepted());

    let note = tablet.patch(json!({"kind": "note", "text": "dropped it"}));
    let ahead =
        Order::parse(order_json("k", [with(hold("H"), "expect", tablet.heads(P).to_string())]).as_bytes()).unwrap();
    assert_eq!(judge(&ahead, &SITTING(), &mut &site), Err(JudgeError::BasisNotHeld { part: P.into() }));
    site.learn(&tablet);
    assert!(site.reject(expecting, Reason::Changed).contains(&note.to_string()));
}

#[test]
fn judgements_agree_unless_the_verdict_or_a_resolved_id_differs() {
    let mut settled = revised();
    settled.patch(measure("1.5"));
    let order = Order::parse(order_json("k", [release()]).as_bytes()).unwrap();
    let agrees = |more: &dyn Fn(&mut Site)| {
        let mut everything = settled.clone();
        more(&mut everything);
        let on = |site: &Site| judge(&order, &SITTING(), &mut { site }).unwrap();
        on(&settled).agrees_with(&on(&everything))
    };
    assert!(agrees(&|site| _ = site.patch(measure("1.6"))));
    assert!(!agrees(&|site| _ = site.patch(measure("3"))));
    assert!(!agrees(&|site| site.accept(revise("2"))));
}

#[test]
fn a_retried_order_whose_ref_meant_two_things_closes_neither() {
    let flag = |code| json!({"kind": "flag", "code": code, "text": "t", "ref": "N1"});
    for is_hold in [false, true] {
        let mut north = revised();
        north.patch(measure("1.5"));
        let mut south = peer(&north, 2);
        for (plant, code) in [(&mut north, "scratch"), (&mut south, "crack")] {
            if is_hold {
                plant.accept(hold("N1"))
            } else {
                _ = plant.patch(flag(code))
            }
            let step = if is_hold { json!({"kind": "lift", "hold": "N1"}) } else { dispose("N1", "use-as-is") };
            assert!(plant.order(&order_json("retried", [step])).is_accepted());
            assert_eq!(plant.status(P), Status::InWork);
        }
        north.learn(&south);
        assert_eq!(by_laws(Laws::Two, &north).status(P), Status::InWork);
        assert_eq!(north.state(P).under(Laws::Two).status(), Status::InWork);
        assert_eq!(north.status(P), if is_hold { Status::Held } else { Status::Contested });

        let open = north.reading(P)[if is_hold { "holds" } else { "open_findings" }].take();
        assert_eq!(open.as_array().unwrap().len(), 2);
        for id in [0, 1].map(|index| open[index]["id"].as_str().unwrap()) {
            north.accept(if is_hold { json!({"kind": "lift", "hold": id}) } else { dispose(id, "use-as-is") });
        }
        north.accept(release());
    }
}

#[test]
fn an_order_whose_rejection_would_be_too_large_in_all_its_lanes_gets_no_receipt() {
    let (mut site, long) = (site(1), |letter: char| letter.to_string().repeat(1024));
    let lines = Vec::from_iter(('a'..='h').map(|letter| json!({"characteristic": long(letter)})));
    site.accept(with(revise("2"), "characteristics", lines));
    let judged = |holds| {
        let steps =
            [release()].into_iter().chain((0..holds).map(|serial| with(hold("H"), "part", format!("S{serial}"))));
        judge(&Order::parse(order_json(&long('k'), steps).as_bytes()).unwrap(), &SITTING(), &mut &site)
            .map(|it| it.writes.len())
    };
    assert_eq!(judged(1_000), Ok(1_001));
    assert!(judged(30_000).is_err_and(|error| error.to_string().contains("split it into several orders")));
}
