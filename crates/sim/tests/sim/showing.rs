//! Every view of a tablet agrees on whether a part is current, stale or withheld.

use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_runtime::Roles;
use twinlaw_runtime::{Code, Filter, Showing, Work, WorkList, WorkQuery};
use twinlaw_sim::{NodeId, Site, World};
use twinlaw_store::Disk;

fn fleet(seed: u64) -> (World, Vec<NodeId>, [NodeId; 2]) {
    let mut world = World::new(seed);
    let plants = world.add_sites(&[(Site(0), 2), (Site(40), 1)]);
    world.run_for(60_000);
    let tablets = ["tablet", "colleague"].map(|name| world.add_tablet(name, &[]));
    world.config(tablets[0]).disk_budget_bytes = Some(1 << 20);
    world.options(tablets[0]).journal_bytes = 64 << 10;
    world.restart(tablets[0]);
    (world, plants, tablets)
}

fn hold(part: &str, key: &str) -> String {
    json!({"key": key, "by": "quality", "steps": [{"kind": "hold", "part": part, "ref": key, "text": "check"}]})
        .to_string()
}

fn flag(part: &str) -> String {
    json!({"kind": "flag", "part": part, "code": "burr", "text": "sharp"}).to_string()
}

/// Other work fills the budget, until the tablet has let go of this part.
fn let_go(world: &mut World, tablet: NodeId, plant: NodeId, part: &str) {
    let mut rng = fastrand::Rng::with_seed(world.replica(plant).entries());
    for _ in 0..60 {
        let filler = format!("P{}", rng.u64(..));
        let text = |_| String::from_iter((0..4_000).map(|_| rng.alphanumeric()));
        let note = |text| format!("{}\n", json!({"kind": "note", "part": filler, "text": text}));
        world.record(tablet, &String::from_iter((0..8).map(text).map(note))).unwrap();
        world.sync(tablet, plant).unwrap();
        world.run_for(3_000);
        if world.replica(tablet).has_let_go_of(part).unwrap() {
            return;
        }
    }
    panic!("it has not let go of {part}");
}

fn work(world: &mut World, tablet: NodeId, parts: Option<&[&str]>) -> Vec<Work> {
    let parts = parts.map(|parts| parts.iter().map(|it| it.to_string()).collect());
    let query = WorkQuery { parts, after: String::new(), limit: 100 };
    world.replica(tablet).as_tablet().work(&Default::default(), &query, 0).unwrap().parts
}

fn tabled(world: &World, node: NodeId) -> Vec<String> {
    let (replica, mut parts) = (world.replica(node), Vec::new());
    let Ok(survey) = replica.begin_survey("", &Default::default(), None) else { return parts };
    let (names, _) = replica.survey_names(&survey, "").unwrap();
    for name in names.chunks(1) {
        replica.survey(&survey, name, u64::MAX, |_| parts.push(name[0].clone())).unwrap();
    }
    parts
}

/// The feed's last word on each part: its status, and whether it is stale.
#[derive(Default)]
struct Subscriber {
    cursor: Option<String>,
    heard: BTreeMap<String, (String, bool)>,
}

impl Subscriber {
    fn poll(&mut self, world: &World, node: NodeId) {
        while self.turn_page(world, node, 10_000) {}
    }

    /// True if there is more.
    fn turn_page(&mut self, world: &World, node: NodeId, limit: usize) -> bool {
        let page = world.replica(node).changes(self.cursor.as_deref(), limit).unwrap();
        self.heard.extend(page.changes.into_iter().map(|it| (it.part, (it.status.to_string(), it.stale))));
        self.heard.retain(|part, _| !page.withheld.contains(part));
        self.cursor = Some(page.cursor);
        page.more
    }

    fn takes_for_current(&self, part: &str) -> bool {
        self.heard.get(part).is_some_and(|(_, is_stale)| !is_stale)
    }
}

#[test]
fn a_lane_from_any_other_tablet_is_stale_until_a_plant_serves_it_also_across_a_restart() {
    for list in [only_a(), WorkList::All] {
        let (mut world, plants, [tablet, colleague]) = fleet(1);
        world.order(plants[0], &hold("A", "h-1")).unwrap();
        world.set_work_list(colleague, list).unwrap();
        world.sync(colleague, plants[0]).unwrap();
        world.follow(tablet, &["A"]).unwrap();
        for (peer, showing) in [(colleague, Showing::Stale), (plants[0], Showing::Current)] {
            world.sync(tablet, peer).unwrap();
            assert_eq!(world.read(tablet, "A").unwrap()["status"], "held");
            assert_eq!(world.replica(tablet).showing("A").unwrap(), showing);
            world.run_for(1_000);
            world.kill(tablet);
            world.start(tablet).unwrap();
            assert_eq!(world.replica(tablet).showing("A").unwrap(), showing);
        }
    }
}

#[test]
fn a_restored_or_upgraded_tablet_calls_no_part_current() {
    let (mut world, plants, [_, tablet]) = fleet(1);
    world.follow(tablet, &["A"]).unwrap();
    for is_restored in [true, false] {
        world.sync(tablet, plants[0]).unwrap();
        world.run_for(1_000);
        if is_restored {
            let backup = world.run_backup(tablet);
            world.restore(tablet, &backup);
        } else {
            world.kill(tablet);
            // An earlier release had this file only while a part had joined.
            world.disk(tablet).remove("work-list-joined").unwrap();
        }
        world.start(tablet).unwrap();
        assert_eq!(world.replica(tablet).showing("A").unwrap(), Showing::Stale);
    }
}

#[test]
fn a_shift_that_only_its_tablet_has_fails_no_other_sync() {
    let (mut world, plants, [tablet, colleague]) = fleet(1);
    world.disk(plants[0]).fail_after(0);
    world.record(colleague, &flag("B")).unwrap();
    world.sync(colleague, plants[0]).unwrap_err();
    world.heal_disk(plants[0]);
    world.follow(tablet, &["A"]).unwrap();
    world.sync(tablet, plants[0]).unwrap();
}

#[test]
fn a_carried_shift_does_not_make_a_joined_part_current() {
    let (mut world, plants, [tablet, colleague]) = fleet(2);
    let steps = ["A", "B"].map(|part| json!({"kind": "hold", "part": part, "ref": "H", "text": "crack"}));
    world.order(plants[0], &json!({"key": "k", "by": "quality", "steps": steps}).to_string()).unwrap();
    for it in [tablet, colleague] {
        world.follow(it, &["A"]).unwrap();
        world.sync(it, plants[0]).unwrap();
        world.record(it, &flag("B")).unwrap();
    }
    world.follow(tablet, &["A", "B"]).unwrap();
    let _ = world.sync(tablet, colleague);
    assert_eq!(world.replica(tablet).showing("B").unwrap(), Showing::Stale);
    world.sync(tablet, plants[0]).unwrap();
    assert_eq!(world.read(tablet, "B").unwrap()["status"], "held");
}

#[test]
fn an_idle_tablet_turns_from_a_plant_that_cannot_save_and_no_sync_with_that_succeeds() {
    let (mut world, plants, [offline, colleague]) = fleet(3);
    let (sound, full) = (plants[0], plants[2]);
    let linked = world.add_tablet("linked", &[full]);
    world.follow(linked, &["A"]).unwrap();
    world.run_for(10_000);
    world.disk(full).fail_after(0);
    world.record(colleague, &flag("A")).unwrap();
    world.sync(colleague, sound).unwrap();
    world.run_for(20_000);
    assert_eq!(world.read(linked, "A").unwrap()["status"], "nonconforming");
    world.follow(offline, &["A"]).unwrap();
    let refusal = world.sync(offline, full).unwrap_err();
    assert!(refusal.to_string().contains("may lack a hold"), "{refusal}");
    assert_eq!(world.replica(offline).showing("A").unwrap(), Showing::Stale);
    world.heal_disk(full);
    world.run_for(40_000);
    world.sync(offline, full).unwrap();
    assert_eq!(world.replica(offline).showing("A").unwrap(), Showing::Current);
    assert!(world.status(linked).unwrap().exchange.peers.iter().all(|peer| peer.level));
}

#[test]
fn a_sync_fails_if_its_plant_lacks_what_the_tablet_once_had_of_a_followed_part() {
    let (mut world, plants, [tablet, _]) = fleet(4);
    world.isolate(&[plants[1]]);
    world.heal_between(plants[1], tablet);
    world.run_for(30_000);
    let mut feed = subscriber_of_a(&mut world, tablet, plants[0], only_a());
    // Fetched lanes fill the budget, so that the tablet has no shift which the cut-off plant would defer.
    let mut rng = fastrand::Rng::with_seed(4);
    while !world.replica(tablet).has_let_go_of("A").unwrap() {
        let part = format!("P{}", rng.u64(..));
        let text = String::from_iter((0..50_000).map(|_| rng.alphanumeric()));
        let order =
            json!({"key": part, "by": "quality", "steps": [{"kind": "hold", "part": part, "ref": "H", "text": text}]});
        world.order(plants[0], &order.to_string()).unwrap();
        world.follow(tablet, &[&part]).unwrap();
        world.sync(tablet, plants[0]).unwrap();
        world.run_for(3_000);
        assert!(world.replica(plants[0]).entries() < 200);
    }
    world.follow(tablet, &["A"]).unwrap();
    assert!(world.sync(tablet, plants[1]).unwrap_err().to_string().contains("has let go of the history of part \"A\""));
    feed.poll(&world, tablet);
    assert!(!feed.takes_for_current("A"));
    world.sync(tablet, plants[0]).unwrap();
    assert_eq!(world.read(tablet, "A").unwrap()["status"], "held");
}

#[test]
fn a_tablet_that_follows_everything_has_each_part_as_its_work() {
    let (mut world, plants, [_, tablet]) = fleet(5);
    world.order(plants[0], &hold("A", "h-1")).unwrap();
    world.set_work_list(tablet, WorkList::All).unwrap();
    world.sync(tablet, plants[0]).unwrap();
    let shown = work(&mut world, tablet, None).into_iter().map(|it| (it.part, it.stale));
    assert_eq!(Vec::from_iter(shown), [("A".to_owned(), false)]);
}

#[test]
fn a_part_that_was_let_go_is_in_no_view_until_it_is_back_and_the_feed_then_names_it() {
    let (mut world, plants, [tablet, colleague]) = fleet(6);
    let mut feed = Subscriber::default();
    world.record(tablet, &flag("A")).unwrap();
    check(&mut world, tablet, &mut feed, "at first");
    let_go(&mut world, tablet, plants[0], "A");
    world.record(tablet, &flag("A")).unwrap();
    check(&mut world, tablet, &mut feed, "with a new patch");
    world.order(plants[0], &hold("A", "h-1")).unwrap();
    world.follow(colleague, &["A"]).unwrap();
    world.sync(colleague, plants[0]).unwrap();
    world.record(colleague, &flag("A")).unwrap();
    let _ = world.sync(colleague, tablet);
    world.sync(tablet, plants[0]).unwrap();
    assert_eq!(check(&mut world, tablet, &mut feed, "with a carried shift")[0], Showing::Withheld);
    world.follow(tablet, &["A"]).unwrap();
    assert_eq!(world.sync(tablet, plants[0]).unwrap().received, 0);
    assert_eq!(check(&mut world, tablet, &mut feed, "in the end")[0], Showing::Current);
}

/// A subscriber that has heard of the held part A as current.
fn subscriber_of_a(world: &mut World, tablet: NodeId, plant: NodeId, list: WorkList) -> Subscriber {
    let mut feed = Subscriber::default();
    world.order(plant, &hold("A", "h-1")).unwrap();
    world.set_work_list(tablet, list).unwrap();
    world.sync(tablet, plant).unwrap();
    feed.poll(world, tablet);
    assert!(feed.takes_for_current("A"));
    feed
}

fn only_a() -> WorkList {
    WorkList::Parts(["A".to_owned()].into())
}

#[test]
fn a_paused_subscriber_hears_of_a_part_let_go_though_the_tablet_has_forgotten_its_turn() {
    for (list, restarts) in [(only_a(), true), (WorkList::All, false)] {
        let (mut world, plants, [tablet, _]) = fleet(7);
        let mut feed = subscriber_of_a(&mut world, tablet, plants[0], list);
        world.follow(tablet, &[]).unwrap();
        let_go(&mut world, tablet, plants[0], "A");
        if restarts {
            world.restart(tablet);
        }
        while feed.turn_page(&world, tablet, 1) {}
        assert!(!feed.takes_for_current("A"));
        world.restart(tablet);
        world.follow(tablet, &["B"]).unwrap();
        let again = world.replica(tablet).changes(feed.cursor.as_deref(), 100).unwrap();
        assert!(again.withheld.is_empty(), "nothing more was let go of");
    }
}

#[test]
fn a_feed_that_starts_again_names_a_part_that_is_let_go_before_its_page() {
    let (mut world, plants, [tablet, _]) = fleet(8);
    for part in ["B", "C", "D"] {
        world.record(tablet, &flag(part)).unwrap();
        world.sync(tablet, plants[0]).unwrap();
    }
    let mut feed = subscriber_of_a(&mut world, tablet, plants[0], only_a());
    world.follow(tablet, &[]).unwrap();
    world.restart(tablet);
    assert!(feed.turn_page(&world, tablet, 1) && feed.takes_for_current("A"));
    let_go(&mut world, tablet, plants[0], "A");
    feed.poll(&world, tablet);
    assert!(!feed.takes_for_current("A"));
}

#[test]
fn a_paused_subscriber_hears_of_a_part_that_has_left_the_list_and_waits_to_come_back() {
    let (mut world, plants, [_, tablet]) = fleet(9);
    let mut feed = subscriber_of_a(&mut world, tablet, plants[0], only_a());
    world.follow(tablet, &[]).unwrap();
    world.set_work_list(tablet, WorkList::All).unwrap();
    assert_eq!(world.replica(tablet).showing("A").unwrap(), Showing::Withheld);
    feed.poll(&world, tablet);
    assert!(!feed.takes_for_current("A"));
}

const PARTS: [&str; 4] = ["A", "B", "C", "D"];

/// Compares each view of each part with how the tablet says that it shows the part.
fn check(world: &mut World, tablet: NodeId, feed: &mut Subscriber, when: &str) -> [Showing; 4] {
    feed.poll(world, tablet);
    let (work, tabled) = (work(world, tablet, Some(&PARTS)), tabled(world, tablet));
    let readings = PARTS.map(|part| world.read(tablet, part));
    let replica = world.replica(tablet);
    let listed = replica.parts(&Filter::default(), None, 100).unwrap().parts;
    let (unsynced, frontier) = (replica.as_tablet().unsynced_parts().unwrap(), replica.frontier().unwrap());
    std::array::from_fn(|index| {
        let (part, work, reading) = (PARTS[index], &work[index], &readings[index]);
        let showing = replica.showing(part).unwrap();
        let about = format!("{when}, {part} is {showing:?}");
        let status = reading.as_ref().ok().map(|it| it["status"].as_str().unwrap().to_owned());
        let is_refused = reading.as_ref().is_err_and(|error| error.kind() == Code::Deferred);
        assert_eq!(is_refused, showing == Showing::Withheld, "{about}");
        assert_eq!((work.status.map(|it| it.to_string()), work.stale), (status.clone(), showing != Showing::Current));
        assert_eq!(listed.iter().find(|it| it.part == part).map(|it| it.status.to_string()), status, "{about}");
        let is_named = frontier.lanes.contains_key(part) && frontier.only.as_ref().is_none_or(|it| it.contains(part));
        assert!(status.is_some() || !is_named, "{about}: the frontier");
        assert!(status.is_some() || !tabled.iter().any(|it| it == part), "{about}: the table");
        if let Some(status) = status {
            let is_warned_of = !replica.work_list().follows(part) || unsynced.iter().any(|it| it == part);
            let is_marked = listed.iter().any(|it| it.part == part && it.stale);
            assert_eq!([is_warned_of, is_marked], [showing == Showing::Stale; 2], "{about}");
            assert_eq!(feed.heard.get(part), Some(&(status, showing == Showing::Stale)), "{about}: the feed");
        }
        showing
    })
}

#[test]
fn every_view_agrees_and_a_part_is_current_only_if_a_plant_has_served_it_since_it_joined() {
    let mut met = [0; 3];
    for seed in 0..24 {
        let (mut world, plants, [tablet, colleague]) = fleet(seed);
        let (mut rng, mut feed) = (fastrand::Rng::with_seed(seed), Subscriber::default());
        let (mut list, mut served) = (Vec::new(), BTreeSet::new());
        let (mut pauses, mut slow) = (fastrand::Rng::with_seed(!seed), Subscriber::default());
        if seed % 3 == 0 {
            world.set_work_list(colleague, WorkList::All).unwrap();
        }
        for step in 0..50 {
            let (part, some) = (PARTS[rng.usize(..4)], Vec::from_iter(PARTS.into_iter().filter(|_| rng.bool())));
            match rng.u8(..12) {
                0 => _ = world.order(plants[0], &hold(part, &format!("h-{step}"))).unwrap(),
                1 => _ = world.record(tablet, &flag(part)).unwrap(),
                2 => _ = world.record(colleague, &flag(part)).unwrap(),
                3 | 4 => {
                    world.follow(tablet, &some).unwrap();
                    served.retain(|part| some.contains(part));
                    list = some;
                }
                5 if seed % 3 != 0 => world.follow(colleague, &some).unwrap(),
                5 | 6 => _ = world.sync(colleague, plants[0]).unwrap(),
                7 | 8 => _ = world.sync(tablet, colleague),
                9 => world.restart(tablet),
                kind => {
                    if kind == 10 && !list.contains(&part) && world.read(tablet, part).is_ok() {
                        let_go(&mut world, tablet, plants[0], part);
                    }
                    world.sync(tablet, plants[0]).unwrap();
                    served.extend(list.iter().copied());
                }
            }
            world.run_for(1_000);
            let when = format!("after step {step} of seed {seed}");
            let is_at_end = pauses.u8(..4) == 0 && (0..pauses.u8(1..30)).any(|_| !slow.turn_page(&world, tablet, 2));
            for part in PARTS.iter().filter(|_| is_at_end) {
                assert_eq!(
                    slow.takes_for_current(part),
                    served.contains(part) && world.read(tablet, part).is_ok(),
                    "{when}, {part}"
                );
            }
            for (part, showing) in PARTS.iter().zip(check(&mut world, tablet, &mut feed, &when)) {
                assert_eq!(showing == Showing::Current, served.contains(part), "{when}, {part} is {showing:?}");
                met[showing as usize] += 1;
            }
        }
    }
    assert!(met.iter().all(|count| *count > 100), "{met:?}");
}

fn order(world: &mut World, plant: NodeId, step: serde_json::Value) {
    let order = json!({"key": step.to_string(), "by": "quality", "steps": [step]});
    assert!(world.order(plant, &order.to_string()).unwrap().decision.answer.is_accepted());
}

fn measure_a(world: &mut World, tablet: NodeId) {
    let fields = json!({"heat": "H-9"});
    let value = json!({"kind": "measure", "part": "A", "characteristic": "C", "verdict": "pass", "gauge": "G", "fields": fields});
    world.record(tablet, &value.to_string()).unwrap();
}

/// The tablet follows A, which is in B, which is in C. It has heard of this recall, and then records a value that it covers.
fn awaiting(recall: serde_json::Value) -> (World, NodeId, [NodeId; 2], Subscriber) {
    let (mut world, plants, tablets @ [tablet, _]) = fleet(5);
    for (part, assembly) in [("A", "B"), ("B", "C")] {
        order(&mut world, plants[0], json!({"kind": "install", "part": part, "assembly": assembly}));
    }
    order(&mut world, plants[0], recall);
    world.follow(tablet, &["A", "B", "C"]).unwrap();
    world.sync(tablet, plants[0]).unwrap();
    let mut feed = Subscriber::default();
    feed.poll(&world, tablet);
    assert_eq!(current(&feed), [true; 3]);
    measure_a(&mut world, tablet);
    (world, plants[0], tablets, feed)
}

fn current(feed: &Subscriber) -> [bool; 3] {
    ["A", "B", "C"].map(|part| feed.takes_for_current(part))
}

#[test]
fn the_feed_names_each_assembly_as_its_component_begins_and_ceases_to_await_a_recall() {
    let (mut world, plant, [tablet, _], mut feed) = awaiting(json!({"kind": "recall", "gauge": "G", "text": "bent"}));
    let mut later = Subscriber::default();
    [&mut feed, &mut later].into_iter().for_each(|it| it.poll(&world, tablet));
    let stale = [current(&feed), current(&later)];
    for _ in 0..2 {
        world.sync(tablet, plant).unwrap();
        world.run_for(10_000);
    }
    [&mut feed, &mut later].into_iter().for_each(|it| it.poll(&world, tablet));
    assert_eq!((stale, [current(&feed), current(&later)]), ([[false; 3]; 2], [[true; 3]; 2]));
}

#[test]
fn the_feed_names_a_part_whose_recall_has_ended_before_it_reached_the_lane() {
    let recall = |kind: &str| json!({"kind": kind, "having": {"heat": "h-9"}, "text": "cracks"});
    let (mut world, plant, [tablet, colleague], _) = awaiting(recall("recall"));
    // That seals the value, so its lane does not change again.
    world.sync(tablet, colleague).unwrap();
    let mut feed = Subscriber::default();
    feed.poll(&world, tablet);
    assert_eq!(current(&feed), [false; 3]);
    order(&mut world, plant, recall("end-recall"));
    world.sync(tablet, plant).unwrap();
    feed.poll(&world, tablet);
    assert_eq!(current(&feed), [true; 3]);
}

#[test]
fn the_feed_names_an_assembly_whose_component_awaits_a_recall_and_is_not_followed() {
    let (mut world, plants, [tablet, _]) = fleet(6);
    let recall = |kind: &str| json!({"kind": kind, "having": {"heat": "H-9"}, "text": "cracks"});
    order(&mut world, plants[0], json!({"kind": "install", "part": "A", "assembly": "B"}));
    order(&mut world, plants[0], recall("recall"));
    world.follow(tablet, &["B"]).unwrap();
    world.sync(tablet, plants[0]).unwrap();
    let mut feed = Subscriber::default();
    feed.poll(&world, tablet);
    measure_a(&mut world, tablet);
    feed.poll(&world, tablet);
    assert!(!feed.takes_for_current("B"));
    order(&mut world, plants[0], recall("end-recall"));
    world.sync(tablet, plants[0]).unwrap();
    feed.poll(&world, tablet);
    assert!(feed.takes_for_current("B"));
}

/// An open bug. The tablet rightly does not show the part, but each sync then fails until the part leaves its list.
#[test]
#[should_panic(expected = "has let go of the history of part")]
fn a_tablet_syncs_though_every_plant_has_lost_what_it_let_go_of_a_followed_part() {
    let (mut world, plants, [tablet, _]) = fleet(7);
    let backups = Vec::from_iter(plants.iter().map(|plant| world.run_backup(*plant)));
    subscriber_of_a(&mut world, tablet, plants[0], only_a());
    world.follow(tablet, &[]).unwrap();
    let_go(&mut world, tablet, plants[0], "A");
    plants.iter().zip(&backups).for_each(|(plant, backup)| world.restore(*plant, backup));
    plants.iter().for_each(|plant| world.start(*plant).unwrap());
    world.follow(tablet, &["A"]).unwrap();
    for _ in 0..5 {
        world.run_for(30_000);
        _ = world.sync(tablet, plants[0]);
    }
    world.sync(tablet, plants[0]).unwrap();
}
