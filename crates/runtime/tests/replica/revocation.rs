use crate::site::*;
use serde_json::json;
use twinlaw_history::{Decree, Item, Tip, Trusted, WriterId, seal_suffix};
use twinlaw_runtime::*;

fn orders_beyond(plant: &Replica, writer: WriterId, trusted: &Trusted) -> Vec<WaitingOrder> {
    let found = plant.as_plant().revocation_orders(&[Decree::revoking(writer, trusted.clone())]);
    assert!(found.trouble.is_none());
    found.orders
}

fn orders_after(plant: &Replica, writer: WriterId, last: Option<Tip>) -> Vec<WaitingOrder> {
    orders_beyond(plant, writer, &Trusted::through(last))
}

fn ids(orders: &[WaitingOrder]) -> Vec<twinlaw_history::OrderId> {
    orders.iter().map(WaitingOrder::id).collect()
}

#[test]
fn every_plant_voids_the_same_measurements_once() {
    let site = Site::new();
    let (plant, other, tablet) = (site.plant(), site.plant(), site.tablet());
    let trusted = record(&tablet, &[measure("A", "1.1"), measure("C", "1.1")]);
    // A life from before the last trusted seal seals the trusted patches again, after it.
    let restored = site.copy(&tablet);
    let (writer, last) = (tablet.identity().id(), Some(tablet.as_tablet().seal(Vec::new()).unwrap().unwrap().tip));
    let correction = json!({ "kind": "correct", "part": "C", "target": trusted[1], "text": "oops", "value": "1.9" });
    record(&tablet, &[measure("A", "1.2"), count("B"), correction]);
    record(&restored, &[measure("A", "1.3")]);
    for node in [&plant, &other] {
        send(&tablet, node);
        send(&restored, node);
    }

    let [here, there] = [&plant, &other].map(|node| orders_after(node, writer, last));
    assert_eq!((here.len(), ids(&here)), (4, ids(&there)));
    assert_eq!(gists(&[tick(&plant, here), tick(&other, there)].concat()), ["accepted"; 8]);
    send(&other, &plant);
    let measured = &read(&plant, "A")["measurements"]["C1"];
    assert_eq!((&measured["count"], &measured["value"]), (&json!(1), &json!("1.1")));
    assert_eq!(["B", "C"].map(|part| read(&plant, part)["holds"].as_array().unwrap().len()), [1, 1]);
    assert_eq!(ids(&orders_after(&plant, writer, last)), []);
}

#[test]
fn parts_on_which_a_revoked_plant_accepted_orders_are_held() {
    let site = Site::new();
    let (plant, revoked) = (site.plant(), site.plant());
    site.accept(&revoked, &[revise("earlier")]);
    send(&revoked, &plant);
    let (writer, last) = (revoked.identity().id(), Some(site.accept(&revoked, &[revise("trusted")]).tip));
    assert_eq!(ids(&orders_after(&plant, writer, last)), [], "the last trusted seal is still to come");
    tick(&revoked, vec![site.order(&[revise("accepted")]), site.order(&[release("rejected")])]);
    send(&revoked, &plant);

    tick(&plant, orders_after(&plant, writer, last));
    let statuses =
        ["earlier", "trusted", "accepted", "rejected"].map(|part| plant.part_status(part).unwrap().status.name());
    assert_eq!(statuses, ["in-work", "in-work", "held", "in-work"]);
    assert_eq!(orders_after(&plant, writer, None).len(), 2);
}

fn counted(plant: &Replica, part: &str) -> bool {
    !read(plant, part)["measurements"]["C1"].is_null()
}

fn holds(plant: &Replica, part: &str) -> usize {
    read(plant, part)["holds"].as_array().unwrap().len()
}

#[test]
fn every_branch_and_the_shelf_stay_trusted_and_what_comes_later_does_not() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    let (writer, restored) = (tablet.identity().id(), site.copy(&tablet));
    for (life, part) in [(&tablet, "one branch"), (&restored, "another")] {
        record(life, &[measure(part, "1.1")]);
        send(life, &plant);
    }
    record(&tablet, &[measure("shelved", "1.1")]);
    plant.store().shelf().put(&[&offer(&tablet, &plant)]).unwrap();
    let trusted = plant.all_held_of(writer).unwrap();
    let frontier = plant.frontier().unwrap();
    assert_eq!(Trusted { tips: frontier.chains[&writer].clone(), ..frontier.beyond_tips[&writer].clone() }, trusted);

    for (life, part) in [(&tablet, "later"), (&restored, "later too")] {
        record(life, &[measure(part, "1.1")]);
        send(life, &plant);
    }
    tick(&plant, orders_beyond(&plant, writer, &trusted));
    let parts = ["one branch", "another", "shelved", "later", "later too"];
    assert_eq!(parts.map(|part| counted(&plant, part)), [true, true, true, false, false]);
}

#[test]
fn what_may_lead_up_to_a_trusted_seal_that_never_comes_is_held_and_not_voided() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    let (writer, wiped) = (tablet.identity().id(), site.copy(&tablet));
    let lost = ["A", "B"].map(|part| {
        record(&tablet, &[measure(part, "1.1")]);
        tablet.as_tablet().seal(Vec::new()).unwrap().unwrap().tip
    });
    for part in ["lower", "level"] {
        record(&wiped, &[measure(part, "1.1")]);
        send(&wiped, &plant);
    }
    let trusted = Trusted { loose_seals: vec![lost[1]], ..Trusted::default() };
    tick(&plant, orders_beyond(&plant, writer, &trusted));
    assert_eq!(["lower", "level"].map(|part| (counted(&plant, part), holds(&plant, part))), [(true, 1), (false, 0)]);

    send(&tablet, &plant);
    tick(&plant, orders_beyond(&plant, writer, &trusted));
    assert_eq!(["A", "B", "lower"].map(|part| counted(&plant, part)), [true, true, false]);
}

#[test]
fn a_run_that_is_named_by_its_last_entry_is_trusted_in_any_pack() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    let ids = record(&tablet, &[measure("named", "1.1"), measure("other", "1.1")]);
    send(&tablet, &plant);
    let trusted = Trusted { loose_runs: vec![ids[0]], ..Trusted::default() };
    tick(&plant, orders_beyond(&plant, tablet.identity().id(), &trusted));
    assert_eq!(["named", "other"].map(|part| counted(&plant, part)), [true, false]);
}

#[test]
fn a_part_whose_tags_or_counters_a_revoked_tablet_changed_is_held() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    let tag = |kind: &str, part: &str| json!({ "kind": kind, "part": part, "tag": "suspect" });
    record(&tablet, &[tag("tag", "untagged")]);
    let last = tablet.as_tablet().seal(Vec::new()).unwrap().unwrap().tip;
    let note = json!({ "kind": "note", "part": "noted", "text": "seen" });
    record(&tablet, &[tag("untag", "untagged"), tag("tag", "tagged"), count("counted"), note]);
    send(&tablet, &plant);
    tick(&plant, orders_after(&plant, tablet.identity().id(), Some(last)));
    assert_eq!(["untagged", "tagged", "counted", "noted"].map(|part| holds(&plant, part)), [1, 1, 1, 0]);
}

#[test]
fn a_damaged_pack_stops_the_voids_of_no_other() {
    let site = Site::new();
    let (plant, first, second) = (site.plant(), site.tablet(), site.tablet());
    let packs = [(&first, "damaged"), (&first, "after it"), (&second, "of another")].map(|(tablet, part)| {
        record(tablet, &[measure(part, "1.1")]);
        send(tablet, &plant)
    });
    plant.disk.scribble("log", packs[0].start.0 + 200..packs[0].start.0 + 202);
    let decrees = [&first, &second].map(|tablet| Decree::Revoke { writer: tablet.identity().id(), last: None });
    let found = plant.as_plant().revocation_orders(&decrees);
    assert_eq!(found.trouble.map(|error| error.kind()), Some(Code::Damaged));
    assert_eq!(gists(&tick(&plant, found.orders)), ["accepted"; 2]);
    assert_eq!(["after it", "of another"].map(|part| counted(&plant, part)), [false; 2]);
}

#[test]
fn a_gauge_whose_recall_a_revoked_plant_ended_is_recalled_anew() {
    let site = Site::new();
    let (plant, revoked, tablet) = (site.plant(), site.plant(), site.tablet());
    let step = |kind: &str, gauge: &str| json!({ "kind": kind, "gauge": gauge, "text": "drift" });
    site.accept(&plant, &[step("recall", "G"), revise("A"), revise("B")]);
    send(&plant, &revoked);
    site.accept(&revoked, &[step("end-recall", "G")]);
    assert_eq!(gists(&tick(&revoked, vec![site.order(&[step("end-recall", "sound")])])), ["no-such-recall"]);
    send(&revoked, &plant);
    let writer = revoked.identity().id();
    assert_eq!(gists(&tick(&plant, orders_after(&plant, writer, None))), ["accepted"]);
    assert_eq!(ids(&orders_after(&plant, writer, None)), []);

    tablet.as_tablet().set_work_list(WorkList::All).unwrap();
    send(&plant, &tablet);
    let by = |part: &str, gauge: &str| json!({ "kind": "measure", "part": part, "characteristic": "C1", "value": "1.5", "gauge": gauge });
    record(&tablet, &[by("A", "G"), by("B", "sound")]);
    send(&tablet, &plant);
    let releases = tick(&plant, vec![site.order(&[release("A")]), site.order(&[release("B")])]);
    assert_eq!(releases.iter().map(|it| gist(it) == "accepted").collect::<Vec<_>>(), [false, true]);
}

fn revoke(site: &Site, plant: &Replica, writer: WriterId) {
    revoke_after(site, plant, writer, None);
}

pub fn revoke_after(site: &Site, plant: &Replica, writer: WriterId, last: Option<Tip>) {
    let (decree, mut spool) = (Item::Decree(Decree::Revoke { writer, last }), plant.store().spool());
    seal_suffix(&site.root, None, vec![decree], false)
        .unwrap()
        .iter()
        .for_each(|it| spool.append_pack(it.bytes()).unwrap());
    admit(plant, verified(plant, spool));
}

#[test]
fn a_release_waits_for_what_a_revocation_owes_its_part_or_a_component() {
    let site = Site::new();
    let (plant, lost, sound) = (site.plant(), site.tablet(), site.tablet());
    let empty = json!({ "kind": "revise", "part": "top", "revision": "A", "characteristics": [] });
    site.accept(&plant, &[revise("A"), revise("B"), revise("other"), empty, install("B", "top")]);
    record(&lost, &[measure("A", "1.5"), measure("B", "1.5")]);
    record(&sound, &[measure("other", "1.5")]);
    [&lost, &sound].iter().for_each(|tablet| _ = send(tablet, &plant));
    site.accept(&plant, &[release("B")]);
    revoke(&site, &plant, lost.identity().id());

    let releases = ["A", "top", "other"].map(|part| site.order(&[release(part)]));
    assert_eq!(gists(&tick(&plant, releases.to_vec())), ["waiting", "waiting", "accepted"]);
    let plant = site.restart(plant);
    let behind_them = [releases.to_vec(), orders_after(&plant, lost.identity().id(), None)].concat();
    assert_eq!(gists(&tick(&plant, behind_them)), ["waiting", "waiting", "accepted", "accepted", "accepted"]);
    assert_eq!(gists(&tick(&plant, releases.to_vec())), ["missing-measurement", "component-not-released", "accepted"]);
}

#[test]
fn a_recall_that_a_trusted_plant_also_ended_strikes_only_what_came_before_that_end() {
    let site = Site::new();
    let (plant, revoked, tablet) = (site.plant(), site.plant(), site.tablet());
    let step = |kind: &str| json!({ "kind": kind, "gauge": "G", "text": "drift" });
    site.accept(&plant, &[step("recall"), revise("early"), revise("late")]);
    send(&plant, &revoked);
    site.accept(&revoked, &[step("end-recall")]);
    plant
        .as_plant()
        .tick(TickInput { now_ms: NOW_MS + 2_000, ..input(vec![site.order(&[step("end-recall")])]) })
        .unwrap();
    send(&revoked, &plant);
    fetch(&tablet, &plant, &[twinlaw_laws::RECALLS]);
    for (part, now_ms) in [("early", NOW_MS + 1_000), ("late", NOW_MS + 3_000)] {
        let value = json!({ "kind": "measure", "part": part, "characteristic": "C1", "value": "1.5", "gauge": "G" });
        tablet.as_tablet().record(&lines(&[value]), None, now_ms).unwrap();
    }
    send(&tablet, &plant);
    let writer = revoked.identity().id();
    revoke(&site, &plant, writer);

    let releases = ["early", "late"].map(|part| site.order(&[release(part)]));
    assert_eq!(gists(&tick(&plant, releases.to_vec())), ["waiting"; 2]);
    assert_eq!(gists(&tick(&plant, orders_after(&plant, writer, None))), ["accepted"]);
    assert_eq!(gists(&tick(&plant, releases.to_vec())), ["missing-measurement", "accepted"]);
    assert!(plant.as_plant().recalls().unwrap().iter().all(|recall| recall.ended.is_some()));
}

#[test]
fn no_clock_keeps_a_value_that_followed_only_a_revoked_plants_end() {
    let site = Site::new();
    let (plant, revoked, tablet) = (site.plant(), site.plant(), site.tablet());
    let step = |kind: &str| json!({ "kind": kind, "gauge": "G", "text": "drift" });
    site.accept(&plant, &[step("recall"), revise("early"), revise("late")]);
    send(&plant, &revoked);
    site.accept(&revoked, &[step("end-recall")]);
    plant
        .as_plant()
        .tick(TickInput { now_ms: NOW_MS - 60_000, ..input(vec![site.order(&[step("end-recall")])]) })
        .unwrap();
    send(&revoked, &plant);
    for (part, source) in [("early", &revoked), ("late", &plant)] {
        fetch(&tablet, source, &[twinlaw_laws::RECALLS]);
        let value = json!({ "kind": "measure", "part": part, "characteristic": "C1", "value": "1.5", "gauge": "G" });
        tablet.as_tablet().record(&lines(&[value]), None, NOW_MS + 1_000).unwrap();
    }
    send(&tablet, &plant);
    let writer = revoked.identity().id();
    revoke(&site, &plant, writer);
    tick(&plant, orders_after(&plant, writer, None));
    let releases = ["early", "late"].map(|part| site.order(&[release(part)]));
    assert_eq!(gists(&tick(&plant, releases.to_vec())), ["missing-measurement", "accepted"]);
}

#[test]
fn nothing_is_released_on_what_may_not_lead_up_to_a_trusted_seal_that_has_not_come() {
    for (does_it_come, is_adopted) in [(false, false), (true, false), (false, true), (true, true)] {
        let site = Site::new();
        let (plant, tablet, sound) = (site.plant(), site.tablet(), site.tablet());
        let (writer, fork) = (tablet.identity().id(), site.copy(&tablet));
        site.accept(&plant, &[revise("forked"), revise("other")]);
        let tips = ["A", "B"].map(|part| {
            record(&tablet, &[measure(part, "1.5")]);
            tablet.as_tablet().seal(Vec::new()).unwrap().unwrap().tip
        });
        for (life, part) in [(&fork, "forked"), (&sound, "other")] {
            record(life, &[measure(part, "1.5")]);
            life.as_tablet().seal(Vec::new()).unwrap();
            if is_adopted { adopt(&plant, life, &[part]) } else { _ = send(life, &plant) }
        }
        revoke_after(&site, &plant, writer, Some(tips[1]));
        assert_eq!(ids(&plant.as_plant().search_for_revoked_entries().orders), []);
        let releases = ["forked", "other"].map(|part| site.order(&[release(part)]));
        assert_eq!(gists(&tick(&plant, releases.to_vec())), ["deferred", "accepted"]);

        if does_it_come {
            _ = send(&tablet, &plant)
        } else {
            revoke(&site, &plant, writer)
        }
        tick(&plant, plant.as_plant().search_for_revoked_entries().orders);
        assert_eq!(gists(&tick(&plant, releases[..1].to_vec())), ["missing-measurement"]);
    }
}

#[test]
fn no_release_waits_for_a_trusted_seal_that_could_change_nothing_for_it() {
    for (has_ended_it, expected) in [(false, "accepted"), (true, "deferred")] {
        let site = Site::new();
        let (plant, revoked, tablet) = (site.plant(), site.plant(), site.tablet());
        let step = |kind: &str| json!({ "kind": kind, "gauge": "G", "text": "drift" });
        site.accept(&plant, &[revise("A")]);
        record(&tablet, &[measure("A", "1.5")]);
        send(&tablet, &plant);
        site.accept(&revoked, &[step("recall")]);
        if has_ended_it {
            site.accept(&revoked, &[step("end-recall")]);
        }
        send(&revoked, &plant);
        let last = site.accept(&revoked, &[revise("B")]).tip;
        revoke_after(&site, &plant, revoked.identity().id(), Some(last));
        assert_eq!(gists(&tick(&plant, vec![site.order(&[release("A")])])), [expected]);
    }
}
