use crate::site::*;
use serde_json::{Value, json};
use twinlaw_history::{Basis, Role};
use twinlaw_runtime::*;

fn basis(reading: &Value) -> Basis {
    reading["basis"].as_str().unwrap().parse().unwrap()
}

/// Without the frontier, which it checks.
fn deep(node: &Replica, part: &str, at: &At) -> Value {
    let mut deep: Value = serde_json::from_slice(&node.deep_reading(part, at).unwrap()).unwrap();
    let frontier = match at {
        At::Latest => Some(node.history_hash().unwrap()),
        At::Frontier(frontier) => Some(frontier.history_hash),
        At::Basis(_) => None,
    };
    assert_eq!(deep["frontier"].take(), json!(frontier));
    deep
}

fn through_a_file(frontier: FrontierFile) -> At {
    At::Frontier(serde_json::from_str(&serde_json::to_string(&frontier).unwrap()).unwrap())
}

#[test]
fn a_read_at_a_basis_shows_nothing_beyond_it() {
    let site = Site::new();
    let (tablet, plant) = (site.tablet(), site.plant());
    record(&tablet, &[count("A")]);
    let early = read(&tablet, "A");
    record(&tablet, &[count("A")]);
    let at = At::Basis(basis(&early));
    assert_eq!(plant.reading("A", &at).unwrap_err().code(), "basis-not-held");
    assert_eq!(plant.trail("A", &At::Latest).unwrap_err().code(), "no-such-part");
    assert_eq!([&tablet, &plant].map(|node| node.holds("A", &basis(&early)).unwrap()), [true, false]);
    assert_eq!([&tablet, &plant].map(|node| node.has_part("A").unwrap()), [true, false]);
    assert_eq!(read_at(&tablet, "A", &at), early);

    send(&tablet, &plant);
    site.accept(&plant, &[hold("A", "H")]);
    assert!(plant.holds("A", &basis(&early)).unwrap() && !plant.holds("B", &basis(&early)).unwrap());
    assert_eq!(read_at(&plant, "A", &at), early);
    assert_eq!(plant.trail("A", &at).unwrap().iter().filter(|byte| **byte == b'\n').count(), 1);
}

#[test]
fn reads_at_earlier_bases_of_a_long_lane_are_right_in_any_order() {
    let site = Site::new();
    let (tablet, plant) = (site.tablet(), site.plant());
    record(&tablet, &vec![count("A"); 3000]);
    let mut readings = Vec::new();
    for round in 0..8 {
        record(&tablet, &[count("A")]);
        readings.push(read(&tablet, "A"));
        if round % 3 == 0 {
            send(&tablet, &plant);
            site.accept(&plant, &[revise("A"), hold("A", "H")]);
            readings.push(read(&plant, "A"));
            fetch(&tablet, &plant, &["A"]);
        }
    }
    send(&tablet, &plant);
    for _ in 0..12 {
        readings.push(read(&plant, "A"));
        site.accept(&plant, &[revise("A"), hold("A", "H")]);
    }
    fetch(&tablet, &plant, &["A"]);
    record(&tablet, &[count("A")]);
    for reading in readings.iter().chain(readings.iter().rev()) {
        let at = At::Basis(basis(reading));
        assert_eq!([&read_at(&plant, "A", &at), &read_at(&tablet, "A", &at)], [reading; 2]);
    }
}

#[test]
fn a_frontier_file_gives_the_same_readings_later_and_elsewhere() {
    let site = Site::new();
    let (plant, far, tablet, follower) = (site.plant(), site.plant(), site.tablet(), site.tablet());
    follower.as_tablet().set_work_list(WorkList::All).unwrap();
    site.accept(&plant, &[revise("A")]);
    send(&plant, &follower);
    assert_eq!(follower.history_hash().unwrap(), plant.history_hash().unwrap());
    fetch(&tablet, &plant, &["A"]);
    [&tablet, &follower].iter().for_each(|node| drop(record(node, &[count("A")])));
    assert_ne!(follower.history_hash().unwrap(), plant.history_hash().unwrap());

    // The plant's chain forks, and only one branch is in its frontier.
    let clone = site.copy(&plant);
    site.accept(&plant, &[hold("A", "H")]);
    site.accept(&clone, &[hold("A", "other branch"), hold("B", "H")]);
    let moments = [&plant, &tablet, &follower].map(|node| {
        assert_eq!(node.frontier().unwrap().history_hash, node.history_hash().unwrap());
        (through_a_file(node.frontier().unwrap()), read(node, "A"))
    });
    assert!(moments.iter().all(|(at, _)| far.reading("A", at).unwrap_err().code() == "basis-not-held"));
    [&tablet, &follower].iter().for_each(|node| drop(record(node, &[count("A")])));
    [&clone, &plant, &tablet, &follower].iter().for_each(|node| _ = send(node, &far));
    for (at, reading) in moments {
        assert_eq!(read_at(&far, "A", &at), reading);
        assert_eq!(far.reading("B", &at).unwrap_err().status(), 404);
    }
}

#[test]
fn work_list_nodes_with_the_same_lanes_have_one_hash() {
    let site = Site::new();
    let (plant, one, two) = (site.plant(), site.tablet(), site.tablet());
    site.accept(&plant, &[revise("A"), revise("B")]);
    fetch(&one, &plant, &["A", "B"]);
    fetch(&two, &plant, &["B"]);
    assert_ne!(one.history_hash().unwrap(), two.history_hash().unwrap());
    record(&one, &[count("A"), count("C")]);
    let unsealed = one.history_hash().unwrap();
    one.as_tablet().seal(Vec::new()).unwrap();
    fetch(&two, &one, &["A", "C"]);
    assert_eq!(two.history_hash().unwrap(), unsealed);
    assert_eq!(site.restart(one).history_hash().unwrap(), unsealed);
}

#[test]
fn a_tablet_that_gave_up_its_list_names_the_lanes_whose_packs_it_lacks() {
    let site = Site::new();
    let (plant, other, tablet) = (site.plant(), site.plant(), site.tablet());
    site.accept(&plant, &[hold("A", "H")]);
    tablet.as_tablet().set_work_list(WorkList::Parts(["A".to_owned()].into())).unwrap();
    fetch(&tablet, &plant, &["A"]);
    tablet.as_tablet().set_work_list(WorkList::All).unwrap();
    let tablet = site.restart(tablet);
    site.accept(&other, &[hold("B", "H")]);
    send(&other, &tablet);
    assert_ne!(tablet.history_hash().unwrap(), other.history_hash().unwrap());
    let frontier = tablet.frontier().unwrap();
    assert_eq!(frontier.history_hash, tablet.history_hash().unwrap());
    assert_eq!(tablet.reading("A", &At::Frontier(frontier)).unwrap(), plant.reading("A", &At::Latest).unwrap());

    let without_notes = site.copy(&tablet);
    let notes_bytes = twinlaw_store::Disk::open(&without_notes.disk, "manifest").unwrap().size_bytes().unwrap();
    [0, 4 * notes_bytes].into_iter().for_each(|bit| without_notes.disk.flip_bit("manifest", bit));
    assert_eq!(site.restart(without_notes).history_hash().unwrap(), tablet.history_hash().unwrap());

    send(&plant, &other);
    send(&other, &tablet);
    assert_eq!(tablet.frontier().unwrap(), other.frontier().unwrap());
    assert_eq!(site.restart(tablet).history_hash().unwrap(), other.history_hash().unwrap());
}

#[test]
fn a_deep_read_shows_the_worst_component_as_of_its_basis() {
    let site = Site::new();
    let plant = site.plant();
    site.accept(&plant, &[install("bolt", "wing"), install("wing", "top")]);
    let (then, frontier) = (At::Basis(basis(&read(&plant, "top"))), At::Frontier(plant.frontier().unwrap()));
    let before = deep(&plant, "top", &At::Latest);
    site.accept(&plant, &[hold("bolt", "H")]);

    let now = deep(&plant, "top", &At::Latest);
    assert_eq!((&now["status"], &now["reading"]), (&json!("held"), &read(&plant, "top")));
    assert_eq!(now["parts"]["bolt"], json!({ "basis": read(&plant, "bolt")["basis"], "status": "held" }));
    assert_eq!((&before["status"], &before["one_sided"]), (&json!("in-work"), &json!([])));
    assert_eq!((deep(&plant, "top", &then), deep(&plant, "top", &frontier)), (before.clone(), before));
}

#[test]
fn a_deep_read_says_when_it_has_one_side_of_an_order() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    site.accept(&plant, &[revise("bolt")]);
    fetch(&tablet, &plant, &["bolt"]);
    let order = site.accept(&plant, &[install("bolt", "top"), install("nut", "top")]).answer.order;
    fetch(&tablet, &plant, &["top"]);
    let stale = deep(&tablet, "top", &At::Latest);
    let missing = |part: &str| json!({ "held_in": "top", "missing_in": part, "order": order });
    assert_eq!(
        (&stale["one_sided"], &stale["parts"]["nut"]),
        (&json!([missing("bolt"), missing("nut")]), &Value::Null)
    );
    fetch(&tablet, &plant, &["bolt", "nut"]);
    assert_eq!(deep(&tablet, "top", &At::Latest), deep(&plant, "top", &At::Latest));
}

#[test]
fn a_deep_read_at_a_basis_leaves_out_another_plants_receipt_for_a_retried_order() {
    let site = Site::new();
    let (north, south, tablet) = (site.plant(), site.plant(), site.tablet());
    let plans = ["top", "bolt", "nut"].map(revise);
    site.accept(&north, &[&plans[..], &[install("bolt", "top"), install("nut", "top")]].concat());
    record(&tablet, &["top", "bolt", "nut"].map(|part| measure(part, "1.5")));
    send(&tablet, &north);
    site.accept(&north, &[release("nut")]);
    send(&north, &south);
    site.accept(&north, &[hold("nut", "H")]);
    let ship = |plant: &Replica| gist(&tick(plant, vec![keyed("ship", &[release("bolt"), release("top")])])[0]);
    assert_eq!([ship(&north), ship(&south)], ["component-not-released", "accepted"]);

    let then = At::Basis(basis(&read(&north, "top")));
    let before = deep(&north, "top", &then);
    assert_eq!(before["parts"]["bolt"]["status"], "in-work");
    send(&south, &north);
    assert_eq!(deep(&north, "top", &then), before);
}

#[test]
fn an_order_that_names_no_other_lane_in_a_component_is_held_there_all_the_same() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    site.accept(&plant, &[revise("top"), revise("bolt"), install("bolt", "top")]);
    record(&tablet, &["top", "bolt"].map(|part| measure(part, "1.5")));
    send(&tablet, &plant);
    site.accept(&plant, &[release("bolt"), release("top")]);
    assert_eq!(deep(&plant, "top", &At::Frontier(plant.frontier().unwrap())), deep(&plant, "top", &At::Latest));
}

fn parts(page: &ChangesPage) -> Vec<&str> {
    page.changes.iter().map(|change| change.part.as_str()).collect()
}

#[test]
fn the_feed_gives_each_changed_part_and_refuses_a_cursor_from_before_a_restore() {
    let site = Site::new();
    let plant = site.plant();
    site.accept(&plant, &[revise("A")]);
    let restored = site.copy(&plant);
    site.accept(&plant, &[hold("B", "H")]);
    let first = plant.changes(None, 1).unwrap();
    let second = plant.changes(Some(&first.cursor), 1).unwrap();
    assert_eq!((parts(&first), first.more, parts(&second), second.more), (vec!["A"], true, vec!["B"], false));
    assert_eq!((&second.changes[0], second.changes[0].status.name()), (&plant.part_status("B").unwrap(), "held"));
    assert_eq!(plant.changes(Some("now"), 1).unwrap().cursor, second.cursor);
    assert_eq!(plant.changes(Some("later"), 1).unwrap_err().status(), 400);

    let plant = site.restart(plant);
    assert_eq!(plant.changes(Some(&second.cursor), 9).unwrap().changes, []);
    site.accept(&restored, &[hold("C", "H"), hold("D", "H")]);
    assert_eq!(restored.changes(Some(&second.cursor), 9).unwrap_err().status(), 409);
}

#[test]
fn a_cursor_from_other_laws_gives_every_part_again() {
    let site = Site::new();
    let plant = site.plant();
    let restored = site.copy(&plant);
    site.accept(&plant, &[revise("A"), hold("B", "H")]);
    let earlier = plant.store().snapshot().cursor().to_string();
    let page = plant.changes(Some(&earlier), 9).unwrap();
    assert_eq!(parts(&page), ["A", "B"]);
    assert_eq!(plant.changes(Some(&page.cursor), 9).unwrap().changes, []);
    assert_eq!(restored.changes(Some(&earlier), 9).unwrap_err().kind(), Code::StaleCursor);
}

#[test]
fn a_tablets_feed_has_its_unsealed_patches() {
    let site = Site::new();
    let tablet = site.tablet();
    record(&tablet, &[count("A")]);
    let first = tablet.changes(None, 9).unwrap();
    record(&tablet, &[count("B")]);
    let second = tablet.changes(Some(&first.cursor), 9).unwrap();
    assert_eq!((parts(&first), parts(&second)), (vec!["A"], vec!["B"]));
    assert_eq!(tablet.changes(Some(&second.cursor), 9).unwrap().changes, []);
    record(&tablet, &[count("C")]);
    assert!(parts(&site.restart(tablet).changes(Some(&second.cursor), 9).unwrap()).contains(&"C"));
}

#[test]
fn a_tablet_refuses_a_cursor_that_has_seen_patches_which_a_restore_took() {
    let site = Site::new();
    let tablet = site.tablet();
    record(&tablet, &[count("Z")]);
    let [restored, busy] = [(); 2].map(|()| site.copy(&tablet));
    record(&tablet, &[count("B")]);
    let cursor = tablet.changes(None, 9).unwrap().cursor;
    let restarted = site.restart(tablet);
    for cursor in [&cursor, &restarted.changes(Some(&cursor), 9).unwrap().cursor] {
        assert_eq!(restored.changes(Some(cursor), 9).unwrap_err().status(), 409);
    }
    record(&busy, &[count("B"), count("C")]);
    assert_eq!(site.restart(busy).changes(Some(&cursor), 9).unwrap_err().status(), 409);
}

#[test]
fn a_tablet_tells_a_restore_from_restarts_whatever_it_has_recorded_since() {
    for is_backed_up_after_a_cursor in [false, true] {
        let site = Site::new();
        let tablet = site.tablet();
        record(&tablet, &[count("Z")]);
        let early = is_backed_up_after_a_cursor.then(|| tablet.changes(None, 9).unwrap().cursor);
        let restored = site.copy(&tablet);
        record(&tablet, &[count("B")]);
        let late = tablet.changes(None, 9).unwrap().cursor;
        let tablet = site.restart(tablet);
        let after_restart = tablet.changes(Some(&late), 9).unwrap().cursor;
        let tablet = site.restart(site.restart(tablet));
        record(&restored, &[count("Y"), count("X")]);
        let restored = site.restart(restored);
        for cursor in [&late, &after_restart] {
            assert!(tablet.changes(Some(cursor), 9).is_ok());
            assert_eq!(restored.changes(Some(cursor), 9).unwrap_err().status(), 409);
        }
        assert!(early.iter().all(|cursor| restored.changes(Some(cursor), 9).is_ok()));
    }
}

#[test]
fn the_cache_comes_back_to_its_bound_and_a_larger_lane_still_reads() {
    const BOUND_BYTES: usize = 100_000;
    let site = Site::new();
    let tablet = site.node(Role::Tablet, |options| options.cache_bytes = BOUND_BYTES);
    let names: Vec<_> = (0..500).map(|index| format!("P{index}")).collect();
    record(&tablet, &names.iter().map(|part| measure(part, "1")).collect::<Vec<_>>());
    assert!(names.iter().all(|part| read(&tablet, part)["entries"] == 1));
    (0..2).for_each(|_| tablet.rest());
    assert!((BOUND_BYTES / 2..=BOUND_BYTES).contains(&tablet.cached_lanes().1));
    record(&tablet, &vec![measure("giant", "1"); 20_000]);
    tablet.as_tablet().seal(Vec::new()).unwrap();
    record(&tablet, &[measure("giant", "2")]);
    assert_eq!(read(&tablet, "giant")["measurements"]["C1"]["count"], 20_001);
}

#[test]
fn the_feed_gives_every_released_assembly_above_a_component_that_goes_bad() {
    let site = Site::new();
    let plant = site.plant();
    let unplanned = |part| json!({ "kind": "revise", "part": part, "revision": "A", "characteristics": [] });
    for part in ["blade", "rotor", "engine"] {
        site.accept(&plant, &[unplanned(part)]);
    }
    site.accept(&plant, &[install("blade", "rotor"), install("rotor", "engine")]);
    site.accept(&plant, &["blade", "rotor", "engine"].map(release));
    let news = |patch: Value| {
        let (cursor, tablet) = (plant.changes(Some("now"), 9).unwrap().cursor, site.tablet());
        record(&tablet, &[patch]);
        send(&tablet, &plant);
        let changes = plant.changes(Some(&cursor), 9).unwrap().changes;
        changes.into_iter().map(|it| json!([it.part, it.status, it.unreleased_component])).collect::<Vec<_>>()
    };
    assert_eq!(news(count("blade")), [json!(["blade", "released", null])]);
    let worst = json!({ "part": "blade", "status": "escape", "open_finding_in": "blade" });
    let [engine, rotor] = ["engine", "rotor"].map(|part| json!([part, "released", worst]));
    let crack = json!({ "kind": "flag", "part": "blade", "code": "crack", "text": "at the root" });
    assert_eq!(news(crack), [json!(["blade", "escape", null]), engine.clone(), rotor]);
    assert_eq!(news(count("engine")), [engine]);
}
