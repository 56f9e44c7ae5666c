//! Installs, and orders over several lanes.

use crate::*;
use std::cell::Cell;
use std::sync::Arc;
use twinlaw_history::entry::Plan;
use twinlaw_history::{Lane, PlanId};
use twinlaw_laws::{Archive, Check, Rejudge, deep, turn_of};

fn install(part: &str, assembly: &str) -> Value {
    json!({"kind": "install", "part": part, "assembly": assembly})
}

fn remove(part: &str, assembly: &str) -> Value {
    with(install(part, assembly), "kind", "remove")
}

#[test]
fn a_move_ends_the_assemblys_release_and_not_the_components() {
    let mut site = released();
    site.make("A");
    for step in [install(P, "A"), remove(P, "A")] {
        site.accept(step);
        assert_eq!((site.status(P), site.status("A")), (Status::Released, Status::InWork));
        site.accept(with(release(), "part", "A"));
    }
    site.reject(remove(P, "A"), Reason::NotInstalled);
}

#[test]
fn a_release_and_a_deep_read_look_at_every_depth() {
    let mut site = released();
    for (component, assembly) in [(P, "B"), ("B", "A")] {
        site.accept(install(component, assembly));
        site.make(assembly);
    }
    let worst = |site: &Site, lacking: &str| {
        deep("A", |part| Ok::<_, ()>((part != lacking).then(|| site.state(part)))).unwrap().status
    };
    assert_eq!((worst(&site, ""), worst(&site, P)), (Status::Released, Status::InWork));
    site.patch(measure("3"));
    assert_eq!((site.status("A"), worst(&site, "")), (Status::Released, Status::Escape));
    assert_eq!(site.reject(with(release(), "part", "A"), Reason::ComponentNotReleased), [P]);
}

#[test]
fn scrap_cycles_and_second_installs_are_rejected() {
    let mut site = revised();
    let failure = site.patch(measure("3"));
    site.accept(dispose(failure, "scrap"));
    site.reject(install(P, "A"), Reason::Scrapped);
    site.reject(install("A", P), Reason::Scrapped);
    site.reject(install("A", "A"), Reason::Cycle);
    let answer = site.submit([install("A", "B"), install("B", "C"), install("C", "A")]);
    assert_eq!((answer.reason(), answer.rejection.unwrap().step), (Some(Reason::Cycle), 2));
    assert_eq!(site.state("B").components().count(), 0);
    site.accept(install("A", "B"));
    assert_eq!(site.reject(install("A", "C"), Reason::AlreadyInstalled), ["B"]);
    assert!(site.submit([remove("A", "B"), install("A", "C")]).is_accepted());
}

#[test]
fn the_order_that_settles_two_installs_writes_to_the_losing_lane() {
    let (mut a, mut b) = (released(), site(2));
    a.accept(install(P, "A"));
    b.accept(install(P, "B"));
    a.learn(&b);
    assert_eq!((a.status(P), &a.reading(P)["installed_in"]), (Status::Contested, &json!(["A", "B"])));
    for settle in [install(P, "A"), remove(P, "B")] {
        let mut site = a.clone();
        site.accept(settle);
        assert_eq!((site.status(P), &site.reading(P)["installed_in"]), (Status::Released, &json!(["A"])));
        assert_eq!((&site.reading("A")["components"], &site.reading("B")["components"]), (&json!([P]), &json!([])));
    }
}

#[test]
fn a_cycle_of_concurrent_installs_is_never_released() {
    let mut a = released();
    a.make("Q");
    let mut b = peer(&a, 2);
    assert!(a.submit([install(P, "Q"), with(release(), "part", "Q")]).is_accepted());
    assert!(b.submit([install("Q", P), release()]).is_accepted());
    a.learn(&b);
    assert_eq!(by_laws_1(&a).reject(release(), Reason::ComponentNotReleased), [P]);
    assert_eq!([a.status(P), a.status("Q")], [Status::Contested; 2]);
    assert_eq!(a.reading(P)["contests"][0]["kind"], "cycle");
    assert_eq!(a.reject(release(), Reason::Contested).len(), 2);
    a.accept(remove("Q", P));
    assert_eq!([a.status(P), a.status("Q")], [Status::InWork, Status::Released]);
}

#[test]
fn a_longer_cycle_shows_in_a_deep_read() {
    let mut whole = site(9);
    ["A", "B", "C", "leaf"].into_iter().for_each(|part| _ = whole.make(part));
    whole.accept(install("leaf", "A"));
    for (mut plant, step) in [1, 2, 3].map(|id| peer(&whole, id)).into_iter().zip([("A", "B"), ("B", "C"), ("C", "A")])
    {
        assert!(plant.submit([install(step.0, step.1)]).is_accepted());
        whole.learn(&plant);
    }
    let read = |site: &Site| deep("B", |part| Ok::<_, ()>(Some(site.state(part)))).unwrap();
    assert_eq!(
        (read(&whole).status, read(&whole).cycle),
        (Status::Contested, ["A", "B", "C"].map(String::from).into())
    );
    assert_eq!(read(&whole).parts["leaf"], Some(Status::Released));
    assert_eq!(read(&by_laws_1(&whole)).status, Status::InWork);
}

/// How many other lanes the receipts of a site name, once each is found true.
fn named_lanes(site: &Site) -> usize {
    let mut rejudge = Rejudge::default();
    site.log.iter().for_each(|run| assert_eq!(rejudge.check(run, site), Check::True));
    site.log.iter().map(|run| run.summary().named.len()).sum()
}

#[test]
fn a_chain_of_installs_names_few_lanes_in_whatever_order_it_is_built() {
    let link = |n: usize| install(&format!("d{}", n + 1), &format!("d{n}"));
    let (down, mut up, mut shuffled, mut halves): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) =
        ((0..512).collect(), (0..512).collect(), (0..512).collect(), (0..512).collect());
    up.reverse();
    fastrand::Rng::with_seed(1).shuffle(&mut shuffled);
    halves.sort_by_key(|n: &usize| (n + 1).trailing_zeros());
    for order in [down, up, shuffled, halves] {
        let mut site = site(1);
        assert!(site.submit(order.into_iter().map(link)).is_accepted());
        assert!(named_lanes(&site) < 512 * 24, "{}", named_lanes(&site));
        for (part, assembly) in [("d0", "d512"), ("d0", "d1"), ("d0", "d300"), ("d0", "d0")] {
            site.reject(install(part, assembly), Reason::Cycle);
        }
    }
}

#[test]
fn a_release_sees_what_its_own_order_installed_deeper_down() {
    let mut site = released();
    site.make("B");
    site.accept(install("B", "A"));
    site.make("A");
    let release = |part| with(release(), "part", part);
    assert_eq!(site.submit([install(P, "B"), release("A")]).blocked_by(), ["B"]);
    assert!(site.submit([install(P, "B"), release("B"), release("A")]).is_accepted());
    assert!(site.log.iter().all(|run| Rejudge::default().check(run, &site) == Check::True));
}

#[test]
fn an_order_over_many_parts_costs_each_lane_its_own_share() {
    let bytes_each = |count: usize| {
        let mut site = site(1);
        assert!(site.submit((0..count).map(|index| install(&format!("C{index:04}"), "A"))).is_accepted());
        let mut rejudge = Rejudge::default();
        assert!(site.log.iter().all(|run| rejudge.check(run, &site) == Check::True));
        assert_eq!((site.state("A").components().count(), site.lane("A").unwrap().entries()), (count, 2));
        site.log.iter().map(|run| run.bytes().len()).sum::<usize>() / count
    };
    assert!(bytes_each(1000) <= bytes_each(100) + 4);
}

/// A plan is looked up each time that its revision is folded.
struct Counting<'a>(&'a Site, Cell<usize>);

impl Archive for Counting<'_> {
    fn fleet(&self) -> twinlaw_history::FleetId {
        self.0.fleet
    }

    fn lane(&self, part: &str) -> Option<Arc<Lane>> {
        self.0.lane(part)
    }

    fn plan(&self, id: &PlanId) -> Option<Arc<Plan>> {
        self.1.update(|count| count + 1);
        self.0.plan(id)
    }
}

#[test]
fn an_assembly_is_not_folded_again_for_each_component_whose_receipt_is_checked() {
    let (mut site, mut parts) = (site(1), Vec::from_iter((0..500).map(|n| format!("S{n}"))));
    fastrand::Rng::with_seed(1).shuffle(&mut parts);
    for part in &parts {
        site.accept(revise("2"));
        site.accept(install(part, P));
    }
    let (archive, mut rejudge) = (Counting(&site, Cell::new(0)), Rejudge::default());
    for lane in site.parts().filter_map(|part| site.lane(part)) {
        lane.runs().iter().for_each(|held| assert_eq!(rejudge.check(&held.run, &archive), Check::True));
    }
    assert!(archive.1.get() < 500 * 8, "{}", archive.1.get());
}

#[test]
fn a_part_is_not_folded_again_for_each_assembly_that_it_was_released_in() {
    let (mut site, mut assemblies) = (site(1), Vec::from_iter((0..300).map(|n| format!("A{n}"))));
    fastrand::Rng::with_seed(1).shuffle(&mut assemblies);
    for assembly in &assemblies {
        site.make(P);
        site.accept(install(P, assembly));
        site.make(assembly);
        site.accept(remove(P, assembly));
    }
    let lanes = Vec::from_iter(site.parts().filter_map(|part| site.lane(part)));
    let mut runs = Vec::from_iter(lanes.iter().flat_map(|lane| lane.runs()).map(|held| &held.run));
    runs.sort_by_cached_key(|run| turn_of(run));
    let (archive, mut rejudge) = (Counting(&site, Cell::new(0)), Rejudge::default());
    runs.iter().for_each(|run| assert_eq!(rejudge.check(run, &archive), Check::True));
    assert!(archive.1.get() < 300 * 24, "{}", archive.1.get());
}

#[test]
fn a_component_is_not_folded_again_for_each_release_of_its_assembly() {
    let mut site = site(1);
    for part in (0..20).map(|n| format!("S{n}")) {
        site.make(&part);
        site.accept(install(&part, P));
    }
    (0..100).for_each(|_| _ = site.make(P));
    let (archive, mut rejudge) = (Counting(&site, Cell::new(0)), Rejudge::default());
    site.lane(P).unwrap().runs().iter().for_each(|held| assert_eq!(rejudge.check(&held.run, &archive), Check::True));
    assert!(archive.1.get() < 100 * 10, "{}", archive.1.get());
}

/// Takes orders such as "X in A" under keys of the same words at two plants, which then meet.
fn after_retries(lists: [&[&str]; 2]) -> Site {
    let [mut first, second] = [1, 2].map(|id| {
        let mut plant = site(id);
        for key in lists[usize::from(id) - 1] {
            let [part, way, assembly, ..] = key.split(' ').collect::<Vec<_>>()[..] else { panic!("{key}") };
            let kind = if way == "in" { "install" } else { "remove" };
            plant.order(&order_json(key, [json!({"kind": kind, "part": part, "assembly": assembly})]));
        }
        plant
    });
    first.learn(&second);
    first
}

#[test]
fn after_retries_in_any_order_a_part_and_its_assemblies_agree_or_the_assembly_is_contested() {
    let keys = ["X in A", "X out A", "X in B", "X out B", "X in A again", "X out A again", "X in C"];
    let (mut rng, mut doubted) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..3000 {
        let lists = [(); 2].map(|()| {
            let mut list = keys.to_vec();
            rng.shuffle(&mut list);
            list
        });
        let site = after_retries([&lists[0], &lists[1]]);
        for assembly in ["A", "B", "C"] {
            let is_in = site.reading("X")["installed_in"].as_array().unwrap().contains(&json!(assembly));
            let is_listed = site.state(assembly).components().next().is_some();
            assert!(is_in == is_listed || (is_listed && site.status(assembly) == Status::Contested), "{lists:?}");
            doubted += usize::from(is_in != is_listed);
        }
    }
    assert!(doubted > 0);
}

#[test]
fn a_remove_settles_an_assembly_that_lists_a_part_which_has_gone_elsewhere() {
    let mut site = after_retries([&["Y in C", "Y out C", "Y in D"], &["Y in C before", "Y out C", "Y in C"]]);
    assert_eq!((&site.reading("Y")["installed_in"], site.status("Y")), (&json!(["D"]), Status::InWork));
    assert_eq!(site.reading("C")["contests"][0]["kind"], "component");
    assert_eq!(by_laws(Laws::Two, &site).status("C"), Status::InWork);
    site.accept(json!({"kind": "remove", "part": "Y", "assembly": "C"}));
    assert_eq!((&site.reading("C")["components"], site.status("C")), (&json!([]), Status::InWork));
    assert_eq!((&site.reading("Y")["installed_in"], site.status("Y")), (&json!(["D"]), Status::InWork));
}
