//! Plants that have dropped their old history, with an archive and without one.

use std::sync::atomic::Ordering::Relaxed;
use twinlaw_archive::Shape;
use twinlaw_runtime::{Archiving, At, Code, Contents};
use twinlaw_sim::{NodeId, Site, World};
use twinlaw_store::Disk;

/// Past this, nothing that a plant has fetched is still in its memory.
const FORGOTTEN_MS: u64 = 60_000;
/// So that no part shares its blocks with many others.
const TINY: Shape = Shape { node_bytes: 100, page_bytes: 500, volume_block_bytes: 1_500, object_bytes: 30_000 };

fn order(key: &str, kind: &str, part: &str) -> String {
    let fields = match kind {
        "hold" => format!(r#","ref":"{key}","text":"check""#),
        "revise" => format!(r#","revision":"{key}","characteristics":[]"#),
        _ => String::new(),
    };
    format!(r#"{{"key":"{key}","by":"quality","steps":[{{"kind":"{kind}","part":"{part}"{fields}}}]}}"#)
}

fn count(part: &str) -> String {
    format!("{{\"kind\":\"count\",\"part\":\"{part}\",\"counter\":\"cycles\",\"delta\":1}}\n")
}

struct Aged {
    world: World,
    plants: [NodeId; 3],
    /// It follows `old` and `other`, and has not synced since they were new.
    tablet: NodeId,
    fillers: usize,
}

impl Aged {
    /// The parts `old` and `other` are only in the archive, and `recent` began there. No plant has a cache in memory.
    fn new(disk_bytes: u64) -> Aged {
        let mut world = World::new(1);
        let plants: [NodeId; 3] = world.add_sites(&[(Site(0), 3)]).try_into().unwrap();
        world.run_until_quiet();
        for plant in plants {
            world.give_archive(
                plant,
                &[0, 1],
                Archiving { budget_bytes: 1 << 20, shape: TINY, ..Archiving::default() },
            );
            let store = &mut world.options(plant).store;
            (store.archive_cache_bytes, store.archive_disk_bytes, store.has_heads) = (0, disk_bytes, false);
            world.restart(plant);
            world.run_until_quiet();
        }
        let tablet = world.add_tablet("tablet", &[]);
        for part in ["old", "other", "recent"] {
            world.order(plants[0], &order(part, "revise", part)).unwrap();
        }
        world.follow(tablet, &["old", "other"]).unwrap();
        world.sync(tablet, plants[0]).unwrap();
        world.order(plants[1], &order("first", "hold", "other")).unwrap();
        let mut aged = Aged { world, plants, tablet, fillers: 0 };
        aged.age();
        aged
    }

    /// Writes until each plant has dropped all that it holds now.
    fn age(&mut self) {
        let Aged { world, plants, fillers, .. } = self;
        world.run_until_quiet();
        let (log, mut rng) =
            (|world: &World, plant| world.replica(plant).store().snapshot(), fastrand::Rng::with_seed(1));
        let ends = plants.map(|plant| log(world, plant).position());
        while plants.iter().zip(ends).any(|(plant, end)| log(world, *plant).floor_position() < end) {
            *fillers += 1;
            assert!(*fillers < 2_000, "nothing is dropped");
            let text = String::from_iter(std::iter::repeat_with(|| rng.alphanumeric()).take(3_000));
            let (key, plant) = (format!("filler-{fillers}"), plants[*fillers % 3]);
            world.order(plant, &order(&key, "hold", &key).replace("check", &text)).unwrap();
            world.order(plant, &order(&format!("r{fillers}"), "revise", "recent")).unwrap();
            world.run_for(200);
        }
        world.run_for(FORGOTTEN_MS);
    }

    /// So that no lane is folded either.
    fn restart(&mut self) {
        for plant in self.plants {
            self.world.restart(plant);
            self.world.run_for(FORGOTTEN_MS);
        }
    }

    fn set_archive_dead(&mut self, is_dead: bool) {
        self.plants.iter().for_each(|plant| self.world.cut_off_from_archive(*plant, is_dead));
    }

    /// From an order's coming until every plant has it.
    fn spread_ms(&mut self, plant: NodeId, order: &str) -> u64 {
        let (began_ms, answer) = (self.world.now_ms(), self.world.order(plant, order).unwrap().decision);
        assert!(answer.answer.is_accepted(), "{answer:?}");
        let has_it = |world: &World, plant| {
            world.replica(plant).store().snapshot().holds_seal(answer.writer, answer.tip).is_yes()
        };
        assert!(self.world.run_until(20_000, |world| self.plants.iter().all(|plant| has_it(world, *plant))));
        self.world.now_ms() - began_ms
    }

    /// Gives the first plant a shift with these patches, and not the tablet's shift just before that one.
    fn defer(&mut self, tablet: NodeId, patches: &str) {
        let (world, mut file) = (&mut self.world, Vec::new());
        world.record(tablet, &count("new")).unwrap();
        twinlaw_runtime::write_suffix(world.replica(tablet), &Contents::Everything, &mut file).unwrap();
        world.import(self.plants[0], &file).unwrap();
        world.record(tablet, &count("new")).unwrap();
        let (id, replica, mut file) = (world.identity(tablet).id(), world.replica(tablet), Vec::new());
        twinlaw_runtime::write_suffix(replica, &Contents::Everything, &mut Vec::new()).unwrap();
        let mut before = replica.frontier().unwrap();
        before.chains.insert(id, replica.store().snapshot().tips(id));
        world.record(tablet, patches).unwrap();
        twinlaw_runtime::write_suffix(world.replica(tablet), &Contents::Beyond(before), &mut file).unwrap();
        assert_eq!(world.import(self.plants[0], &file).unwrap_err().kind(), Code::Deferred);
    }

    /// How many bytes a plant has asked its archive for.
    fn asked_bytes(&self, plant: NodeId) -> u64 {
        self.world.archive_reads(plant).asked_bytes.load(Relaxed)
    }

    /// Lets a second pass, in which bytes keep arriving from the archive.
    fn trickle(&mut self) {
        for _ in 0..10 {
            self.plants
                .iter()
                .for_each(|plant| _ = self.world.archive_reads(*plant).arrived_bytes.fetch_add(1, Relaxed));
            self.world.run_for(100);
        }
    }

    fn assert_all_read(&mut self, part: &str, pointer: &str, expected: impl Into<serde_json::Value> + Copy) {
        self.world.run_for(5_000);
        for plant in self.plants {
            assert_eq!(self.world.read(plant, part).unwrap().pointer(pointer), Some(&expected.into()));
            assert!(self.world.replica(plant).verify(&mut |_| {}).unwrap().is_sound());
            assert_eq!(self.world.status(plant).unwrap().archive.unwrap().stalled, None);
        }
    }
}

#[test]
fn with_a_dead_archive_a_hold_reaches_every_plant_and_other_orders_on_its_part_are_refused() {
    let mut aged = Aged::new(0);
    aged.restart();
    aged.set_archive_dead(true);
    let plant = aged.plants[2];
    let release = aged.world.begin_order(plant, &order("release", "release", "old"));
    aged.world.run_for(100);
    assert!(aged.spread_ms(plant, &order("hold", "hold", "old")) < 1_500);
    assert_eq!(release.poll().unwrap().unwrap_err().kind(), Code::ArchiveStalled);
    assert!(aged.spread_ms(plant, &order("first", "hold", "other")) < 400);
    let entries = aged.world.replica(plant).entries();
    assert!(aged.spread_ms(plant, &order("hold", "hold", "old")) < 400);
    assert_eq!(aged.world.replica(plant).entries(), entries, "its retry writes nothing");

    let world = &mut aged.world;
    assert_eq!(world.order(plant, &order("anew", "revise", "old")).unwrap_err().kind(), Code::ArchiveStalled);
    assert_eq!(world.replica(plant).reading("old", &At::Latest).unwrap_err().kind(), Code::ArchiveStalled);
    assert!(world.status(plant).unwrap().archive.unwrap().stalled.unwrap().contains("old history"));
    aged.set_archive_dead(false);
    aged.assert_all_read("old", "/status", "held");
    assert_eq!(
        aged.world.read(plant, "other").unwrap()["holds"].as_array().unwrap().len(),
        1,
        "an old hold counts once"
    );
}

#[test]
fn a_hold_needs_no_archive_at_plants_that_have_nothing_of_it() {
    let mut aged = Aged::new(0);
    aged.set_archive_dead(true);
    aged.restart();
    for (plant, part) in aged.plants.into_iter().zip(["old", "recent", "new"]) {
        assert!(aged.spread_ms(plant, &order(&format!("hold-{part}"), "hold", part)) < 1_500);
    }
    aged.set_archive_dead(false);
    ["old", "recent", "new"].into_iter().for_each(|part| aged.assert_all_read(part, "/status", "held"));
}

#[test]
fn a_hold_needs_no_archive_on_a_part_where_its_plant_once_lost_a_tick() {
    let mut aged = Aged::new(0);
    let (plant, Aged { world, plants, tablet, .. }) = (aged.plants[2], &mut aged);
    world.isolate(&[plant, *tablet]);
    // Otherwise the tick could still be on a link when that heals.
    world.run_for(FORGOTTEN_MS);
    world.order(plant, &order("lost", "revise", "old")).unwrap();
    world.sync(*tablet, plant).unwrap();
    world.record(*tablet, &count("old")).unwrap();
    world.wipe(plant);
    world.heal();
    world.start(plant).unwrap();
    world.run_for(FORGOTTEN_MS);
    drop(world.sync(*tablet, plants[0]));
    world.run_for(FORGOTTEN_MS);
    assert_eq!(world.read(plants[0], "old").unwrap()["pieces"].as_array().unwrap().len(), 1);
    aged.age();
    aged.restart();
    aged.set_archive_dead(true);
    assert!(aged.spread_ms(plant, &order("hold", "hold", "old")) < 1_500);
    aged.set_archive_dead(false);
    aged.assert_all_read("old", "/status", "held");
}

#[test]
fn a_hold_needs_no_archive_where_a_longer_branch_of_its_chain_was_dropped() {
    let mut aged = Aged::new(0);
    let plant = aged.plants[2];
    let clone = aged.world.clone_node(plant);
    aged.world.start(clone).unwrap();
    aged.world.run_for(FORGOTTEN_MS);
    for number in 0..1_500 {
        aged.world.order(clone, &order(&format!("clone-{number}"), "hold", &format!("C{number}"))).unwrap();
    }
    aged.world.kill(clone);
    aged.age();
    let tips = aged.world.replica(plant).store().snapshot().dropped_tips(aged.world.identity(plant).id());
    aged.set_archive_dead(true);
    aged.world.run_for(FORGOTTEN_MS);
    assert!(aged.spread_ms(plant, &order("hold", "hold", "old")) < 1_500);
    let tick = aged.world.order(plant, &order("hold", "hold", "old")).unwrap().decision.tip;
    assert!(tips.iter().any(|tip| tip.number > tick.number), "{tips:?}");
}

#[test]
fn a_lifted_hold_that_is_sent_again_with_a_dead_archive_stays_lifted() {
    let mut aged = Aged::new(0);
    let lift = r#"{"key":"lift","by":"quality","steps":[{"kind":"lift","part":"other","hold":"first"}]}"#;
    aged.spread_ms(aged.plants[0], lift);
    aged.age();
    aged.restart();
    aged.set_archive_dead(true);
    let entries = aged.world.replica(aged.plants[2]).entries();
    aged.spread_ms(aged.plants[2], &order("first", "hold", "other"));
    assert!(aged.world.replica(aged.plants[2]).entries() > entries, "it gets a second receipt");
    aged.set_archive_dead(false);
    aged.assert_all_read("other", "/status", "in-work");
}

#[test]
fn plants_that_cannot_reach_the_archive_get_a_ticks_blocks_from_its_writer() {
    let mut aged = Aged::new(0);
    aged.set_archive_dead(true);
    aged.world.cut_off_from_archive(aged.plants[2], false);
    assert!(aged.spread_ms(aged.plants[2], &order("release", "release", "old")) < 2_000);
}

#[test]
fn one_sync_delivers_patches_on_old_parts_and_fetches_what_was_dropped_since_the_last() {
    let mut aged = Aged::new(0);
    let Aged { world, plants, tablet, .. } = &mut aged;
    world.record(*tablet, &count("old")).unwrap();
    let synced = world.sync(*tablet, plants[0]).unwrap();
    assert_eq!((synced.sent, synced.received), (1, 2));
    assert_eq!(world.read(*tablet, "other"), world.read(plants[0], "other"));

    world.run_for(FORGOTTEN_MS);
    world.record(*tablet, &count("other")).unwrap();
    let mut file = Vec::new();
    twinlaw_runtime::write_suffix(world.replica(*tablet), &Contents::Everything, &mut file).unwrap();
    assert_eq!(world.import(plants[2], &file).unwrap().entries, 1);
    aged.assert_all_read("other", "/counters/cycles", "1");
}

#[test]
fn a_list_of_more_lanes_than_are_fetched_at_once_comes_whole() {
    let mut aged = Aged::new(0);
    let parts = Vec::from_iter((0..1_300).map(|serial| format!("SN-{serial}")));
    aged.world.record(aged.tablet, &String::from_iter(parts.iter().map(|part| count(part)))).unwrap();
    aged.world.sync(aged.tablet, aged.plants[0]).unwrap();
    aged.age();
    let reader = aged.world.add_tablet("reader", &[]);
    aged.world.follow(reader, &Vec::from_iter(parts.iter().map(String::as_str))).unwrap();
    assert_eq!(aged.world.sync(reader, aged.plants[1]).unwrap().received, 1_300);
    assert_eq!(aged.world.sync(reader, aged.plants[2]).unwrap().received, 0);
}

#[test]
fn a_list_of_new_parts_that_cite_many_old_plans_comes_in_one_sync() {
    let mut aged = Aged::new(0);
    let revise_all = |aged: &mut Aged, stem: &str| {
        let mut rng = fastrand::Rng::with_seed(1);
        let parts = Vec::from_iter((0..12).map(|serial| format!("{stem}-{serial}")));
        for part in &parts {
            let lines = (0..40).map(|_| format!(r#"{{"characteristic":"C{}","upper":"1"}}"#, rng.u128(..)));
            let plan = format!("[{}]", Vec::from_iter(lines).join(","));
            aged.world.order(aged.plants[0], &order(part, "revise", part).replace("[]", &plan)).unwrap();
        }
        parts
    };
    revise_all(&mut aged, "first");
    aged.age();
    let parts = revise_all(&mut aged, "second");
    aged.restart();
    let reader = aged.world.add_tablet("reader", &[]);
    aged.world.follow(reader, &Vec::from_iter(parts.iter().map(String::as_str))).unwrap();
    assert_eq!(aged.world.sync(reader, aged.plants[1]).unwrap().received, 24);
}

#[test]
fn a_shift_that_waits_for_the_archive_is_saved_and_is_never_given_up() {
    let mut aged = Aged::new(0);
    aged.set_archive_dead(true);
    let Aged { world, plants: [plant, ..], tablet, .. } = &mut aged;
    world.record(*tablet, &count("old")).unwrap();
    assert_eq!(world.sync(*tablet, *plant).unwrap_err().kind(), Code::Deferred);
    world.wipe(*tablet);
    world.crash(*plant);
    world.start(*plant).unwrap();
    world.run_for(1_200_000);
    let status = world.status(*plant).unwrap().exchange;
    assert_eq!((status.deferred.len(), status.stranded.len(), status.adopted), (1, 0, 0));
    aged.set_archive_dead(false);
    aged.assert_all_read("old", "/counters/cycles", "1");
}

#[test]
fn recent_and_new_parts_need_no_archive_even_after_a_restart() {
    let mut aged = Aged::new(256 << 10);
    aged.set_archive_dead(true);
    aged.restart();
    let Aged { world, plants: [_, plant, _], tablet, .. } = &mut aged;
    let (plant, began_ms) = (*plant, world.now_ms());
    world.follow(*tablet, &["recent", "new"]).unwrap();
    world.sync(*tablet, plant).unwrap();
    world.record(*tablet, &(count("recent") + &count("new"))).unwrap();
    assert_eq!(world.sync(*tablet, plant).unwrap().sent, 2);
    assert!(world.now_ms() - began_ms < 3_000);
    assert!(aged.spread_ms(plant, &order("release", "release", "recent")) < 400);
    assert!(aged.spread_ms(plant, &order("new", "revise", "new")) < 400);
}

/// Neither another plant nor its own memory can help the first.
fn assert_needs_no_archive(mut aged: Aged, part: &str) {
    aged.world.run_for(FORGOTTEN_MS);
    aged.set_archive_dead(true);
    aged.world.restart(aged.plants[0]);
    aged.world.run_for(FORGOTTEN_MS);
    aged.world.isolate(&aged.plants[..1]);
    aged.world.order(aged.plants[0], &order("anew", "revise", part)).unwrap();
}

#[test]
fn reads_of_old_parts_push_no_recent_one_out_of_the_cache() {
    let mut aged = Aged::new(256 << 10);
    (0..4).for_each(|_| aged.age());
    aged.world.order(aged.plants[0], &order("back", "revise", "old")).unwrap();
    aged.world.run_for(FORGOTTEN_MS);
    (1..=aged.fillers).for_each(|number| _ = aged.world.read(aged.plants[0], &format!("filler-{number}")).unwrap());
    assert_needs_no_archive(aged, "old");
}

#[test]
fn a_part_that_comes_back_is_recent_before_the_next_drop() {
    let mut aged = Aged::new(256 << 10);
    aged.world.order(aged.plants[1], &order("back", "revise", "old")).unwrap();
    assert_needs_no_archive(aged, "old");
}

#[test]
fn a_part_stays_recent_though_its_last_order_came_before_its_first_was_archived() {
    let mut aged = Aged::new(8 << 20);
    let (plant, mut rng) = (aged.plants[0], fastrand::Rng::with_seed(2));
    let parts = Vec::from_iter((0..200).map(|number| format!("P{number}")));
    for (earlier, part) in parts.iter().zip(&parts[20..]) {
        let text = String::from_iter(std::iter::repeat_with(|| rng.alphanumeric()).take(3_000));
        aged.world.order(plant, &order(part, "hold", part).replace("check", &text)).unwrap();
        aged.world.order(plant, &order(&format!("again-{earlier}"), "revise", earlier)).unwrap();
        aged.world.run_for(200);
    }
    aged.world.run_for(FORGOTTEN_MS);
    let log = aged.world.replica(plant).store().snapshot();
    let is_recent =
        |part: &&str| log.may_be_old(part).unwrap() && !log.lane(part, log.floor_position()).unwrap().is_empty();
    let recent = Vec::from_iter(parts.iter().map(String::as_str).filter(is_recent));
    assert!(recent.len() >= 10, "{recent:?}");
    assert!(log.touch_lanes(recent).is_ok());
}

#[test]
fn a_plant_that_starts_with_no_cache_fetches_its_recent_parts() {
    let mut aged = Aged::new(0);
    aged.world.order(aged.plants[1], &order("back", "revise", "old")).unwrap();
    aged.world.options(aged.plants[0]).store.archive_disk_bytes = 256 << 10;
    aged.restart();
    assert_needs_no_archive(aged, "old");
}

#[test]
fn a_hold_does_not_wait_for_an_archive_that_is_slow_and_keeps_answering() {
    let mut aged = Aged::new(0);
    aged.restart();
    aged.plants.iter().for_each(|plant| aged.world.slow_archive(*plant, 450));
    let plant = aged.plants[2];
    assert!(aged.spread_ms(plant, &order("hold", "hold", "old")) < 1_500);
    assert!(aged.spread_ms(plant, &order("anew", "revise", "other")) > 1_500);
    aged.assert_all_read("old", "/status", "held");
}

#[test]
fn an_order_on_an_old_part_keeps_no_other_waiting_for_a_far_archive() {
    let mut aged = Aged::new(256 << 10);
    aged.restart();
    aged.plants.iter().for_each(|plant| aged.world.slow_archive(*plant, 200));
    let plant = aged.plants[2];
    let (usual_ms, before) =
        (aged.spread_ms(plant, &order("first-hold", "hold", "new")), aged.world.replica(plant).entries());
    let _old = aged.world.begin_order(plant, &order("anew", "revise", "old"));
    assert!(aged.world.run_until(20_000, |world| world.replica(plant).entries() > before));
    let spread_ms = aged.spread_ms(plant, &order("second-hold", "hold", "new"));
    assert!(spread_ms < usual_ms + 100, "{spread_ms} ms, against {usual_ms}");
}

#[test]
fn a_work_list_is_served_at_once_though_a_power_cut_tore_the_cache() {
    let mut aged = Aged::new(1 << 30);
    let (plant, tablet) = (aged.plants[0], aged.tablet);
    let parts = Vec::from_iter((1..=10).map(|index| format!("filler-{index}")));
    aged.age();
    aged.world.follow(tablet, &Vec::from_iter(parts.iter().map(String::as_str))).unwrap();
    assert_eq!(aged.world.sync(tablet, plant).unwrap().received, 20);
    aged.restart();
    let usual = aged.world.sync(tablet, plant).unwrap();
    aged.world.kill(plant);
    let disk = aged.world.disk(plant);
    for name in disk.list().unwrap().iter().filter(|name| name.starts_with("cache.") && !name.ends_with(".list")) {
        disk.lose(name, 0..disk.open(name).unwrap().size_bytes().unwrap() as usize, false);
    }
    aged.restart();
    assert_eq!(aged.world.sync(tablet, plant).unwrap().round_trips, usual.round_trips);
}

#[test]
fn plants_mend_a_rotten_place_as_they_drop_though_nobody_reads_from_it() {
    let mut aged = Aged::new(256 << 10);
    aged.age();
    let rotten = aged.world.places()[1].clone();
    let is_volume = |bytes: &[u8]| bytes[0] == b'v';
    let lost = rotten.edit(|all| Vec::from_iter(all.extract_if(.., |_, bytes| is_volume(bytes))));
    aged.age();
    let mended = lost.iter().filter(|(name, bytes)| rotten.objects().get(name) == Some(bytes)).count() as u64;
    let counts = aged.plants.map(|plant| aged.world.status(plant).unwrap().archive.unwrap().mended_copies);
    assert!((1..=mended).contains(&counts.iter().sum()), "{mended} of {}, {counts:?}", lost.len());
}

#[test]
fn a_part_that_cannot_be_fetched_keeps_no_other_on_its_list_from_a_tablet() {
    let mut aged = Aged::new(0);
    aged.restart();
    aged.set_archive_dead(true);
    let plant = aged.plants[1];
    let reader = aged.world.add_tablet("reader", &[plant]);
    aged.spread_ms(plant, &order("before", "hold", "new"));
    aged.world.follow(reader, &["new", "old"]).unwrap();
    assert_eq!(aged.world.sync(reader, plant).unwrap_err().kind(), Code::Deferred);
    let holds = |world: &World| world.read(reader, "new").map_or(0, |it| it["holds"].as_array().unwrap().len());
    assert!(holds(&aged.world) == 1 && aged.world.read(reader, "old").is_err());
    aged.spread_ms(plant, &order("after", "hold", "new"));
    assert!(aged.world.run_until(3_000, |world| holds(world) == 2));
    aged.set_archive_dead(false);
    assert!(aged.world.run_until(10_000, |world| world.read(reader, "old").is_ok()));
}

#[test]
fn a_plant_that_was_paused_does_not_blame_the_archive() {
    for after_ms in 1..12 {
        let mut aged = Aged::new(0);
        aged.restart();
        let pending = aged.world.begin_order(aged.plants[0], &order("anew", "revise", "old"));
        aged.world.run_for(after_ms * 4);
        aged.world.pause(aged.plants[0], 30_000);
        aged.world.wait(pending).unwrap();
    }
}

#[test]
fn a_hold_with_expect_is_told_that_one_without_needs_no_archive() {
    let mut aged = Aged::new(0);
    let basis = aged.world.read(aged.plants[0], "old").unwrap()["basis"].take();
    aged.restart();
    aged.set_archive_dead(true);
    let hold = order("k", "hold", "old").replace(r#""ref""#, &format!(r#""expect":{basis},"ref""#));
    let error = aged.world.order(aged.plants[0], &hold).unwrap_err();
    assert!(error.kind() == Code::ArchiveStalled && error.to_string().contains("`expect`"), "{error}");
}

#[test]
fn a_release_of_a_new_part_needs_no_archive_after_an_old_revocation() {
    let mut aged = Aged::new(0);
    let (plant, writer) = (aged.plants[0], aged.world.identity(aged.tablet).id());
    let revocation =
        crate::hard_cases::decree(aged.world.root(), twinlaw_history::Decree::Revoke { writer, last: None });
    aged.world.import(plant, &revocation).unwrap();
    aged.age();
    let new_plan = r#"[{"characteristic":"C","required":false}]"#;
    aged.world.order(plant, &order("r", "revise", "new").replace("[]", new_plan)).unwrap();
    aged.world.restart(plant);
    // With no cache on disk, it needs the archive until it has the name sets.
    let has_names = |world: &World| world.replica(plant).store().snapshot().touch_names().is_ok();
    assert!(aged.world.run_until(5_000, has_names));
    aged.set_archive_dead(true);
    aged.world.run_for(5_000);
    aged.spread_ms(plant, &order("s", "release", "new"));
}

#[test]
fn all_that_is_held_of_a_tablet_is_listed_with_no_archive() {
    let mut aged = Aged::new(256 << 10);
    (0..4).for_each(|_| aged.age());
    (1..=aged.fillers).for_each(|number| _ = aged.world.read(aged.plants[0], &format!("filler-{number}")).unwrap());
    aged.set_archive_dead(true);
    aged.restart();
    let held = aged.world.replica(aged.plants[0]).all_held_of(aged.world.identity(aged.tablet).id());
    assert!(held.unwrap().loose_runs.is_empty());
}

#[test]
fn a_key_that_a_hold_took_again_with_a_dead_archive_is_reported_and_a_retrys_is_not() {
    let texts = [("check", &[][..]), ("another reason", &["first"])];
    for ((text, reused), restarts) in texts.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut aged = Aged::new(0);
        aged.restart();
        aged.set_archive_dead(true);
        aged.spread_ms(aged.plants[2], &order("first", "hold", "other").replace("check", text));
        if restarts {
            aged.restart();
        } else {
            aged.world.run_for(60_000);
        }
        aged.set_archive_dead(false);
        aged.world.run_for(10_000);
        assert_eq!(aged.world.status(aged.plants[2]).unwrap().archive.unwrap().reused_keys, reused);
    }
}

#[test]
fn a_dropped_key_is_refused_on_another_part_or_else_reported_once_the_archive_is_back() {
    let mut aged = Aged::new(0);
    let plant = aged.plants[2];
    for _ in 0..2 {
        assert_eq!(aged.world.order(plant, &order("first", "revise", "new")).unwrap_err().kind(), Code::KeyReused);
        aged.age();
        aged.restart();
    }
    aged.world.order(plant, &order("unused", "revise", "new")).unwrap();
    aged.set_archive_dead(true);
    aged.restart();
    aged.spread_ms(plant, &order("first", "hold", "new"));
    aged.set_archive_dead(false);
    aged.age();
    aged.restart();
    assert_eq!(aged.world.status(plant).unwrap().archive.unwrap().reused_keys, ["first"]);
}

#[test]
fn a_hold_with_a_dead_archive_makes_no_escape_of_a_release_that_had_ended() {
    let mut aged = Aged::new(0);
    aged.spread_ms(aged.plants[0], &order("out", "release", "old"));
    aged.spread_ms(aged.plants[0], &order("back", "revise", "old"));
    aged.age();
    aged.restart();
    aged.set_archive_dead(true);
    assert_eq!(aged.world.read(aged.plants[1], "old").unwrap_err().kind(), Code::ArchiveStalled);
    aged.spread_ms(aged.plants[1], &order("blind", "hold", "old"));
    aged.set_archive_dead(false);
    aged.world.run_for(10_000);
    aged.assert_all_read("old", "/status", "held");
}

/// A limit: the lane is the same if a restored plant ended the release later, under a seal's number that it had used before.
#[test]
#[should_panic(expected = "the hold came after the release had ended")]
fn a_slow_clock_makes_no_escape_of_a_hold_with_a_dead_archive() {
    let mut aged = Aged::new(0);
    let [plant, slow, _] = aged.plants;
    aged.spread_ms(plant, &order("out", "release", "old"));
    aged.spread_ms(plant, &order("back", "revise", "old"));
    aged.age();
    aged.world.jump_clock(slow, -3_600_000);
    aged.restart();
    aged.set_archive_dead(true);
    aged.spread_ms(slow, &order("blind", "hold", "old"));
    aged.set_archive_dead(false);
    aged.world.run_for(10_000);
    let status = &aged.world.read(plant, "old").unwrap()["status"];
    assert!(status == "held" || status == "escape", "{status}");
    assert_eq!(status, "held", "the hold came after the release had ended");
}

#[test]
fn a_fast_clock_does_not_undo_the_escape_of_a_hold_with_a_dead_archive() {
    for is_split in [false, true] {
        let mut aged = Aged::new(0);
        let [plant, fast, _] = aged.plants;
        aged.spread_ms(plant, &order("out", "release", "old"));
        aged.age();
        aged.restart();
        aged.set_archive_dead(true);
        aged.world.jump_clock(fast, 50_000);
        if is_split {
            aged.world.isolate(&[fast]);
        }
        aged.world.order(fast, &order("blind", "hold", "old")).unwrap();
        aged.world.run_for(1_000);
        aged.set_archive_dead(false);
        if !is_split {
            aged.assert_all_read("old", "/status", "escape");
        }
        aged.world.order(plant, &order("back", "revise", "old")).unwrap();
        aged.world.heal();
        aged.world.run_for(20_000);
        aged.assert_all_read("old", "/status", "escape");
    }
}

#[test]
fn the_photo_of_a_deferred_shift_is_saved_once_however_often_the_floor_rises_or_its_plant_starts() {
    let (mut aged, (patch, photo)) = (Aged::new(0), crate::delivery::photo_patch(1));
    aged.defer(aged.tablet, &patch);
    let plant = aged.plants[0];
    assert!(aged.world.replica(plant).store().snapshot().photo(photo).unwrap().is_some());
    for step in [Aged::age, Aged::restart] {
        step(&mut aged);
        let read = aged.world.replica(plant).store().snapshot().photo(photo).map(drop);
        assert!(matches!(read, Err(twinlaw_store::Error::Cold(_))), "the photo is only in the archive: {read:?}");
        assert_eq!(aged.world.status(plant).unwrap().exchange.deferred.len(), 1);
    }
}

#[test]
fn a_stuck_shift_is_not_looked_up_in_the_archive_again_when_another_joins_it() {
    let mut aged = Aged::new(0);
    let (plant, other) = (aged.plants[0], aged.world.add_tablet("other", &[]));
    aged.restart();
    let before_bytes = aged.asked_bytes(plant);
    aged.defer(aged.tablet, &count("old"));
    aged.world.run_for(40_000);
    assert!(aged.asked_bytes(plant) > before_bytes);
    aged.set_archive_dead(true);
    aged.defer(other, &count("new"));
    aged.world.run_for(5_000);
    let status = aged.world.status(plant).unwrap();
    assert_eq!(status.exchange.deferred.len(), 2);
    assert!(!status.archive.unwrap().stalled.unwrap_or_default().contains("old history cannot be fetched"));
}

#[test]
fn an_archive_is_waited_for_while_its_bytes_arrive_and_no_longer() {
    let mut aged = Aged::new(0);
    aged.restart();
    aged.plants.iter().for_each(|plant| aged.world.slow_archive(*plant, 25_000));
    let plant = aged.plants[2];
    let pending = aged.world.begin_order(plant, &order("anew", "revise", "old"));
    for _ in 0..20 {
        aged.trickle();
        assert!(pending.poll().is_none());
        assert_eq!(aged.world.status(plant).unwrap().archive.unwrap().stalled, None);
    }
    let began_ms = aged.world.now_ms();
    assert_eq!(aged.world.wait(pending).unwrap_err().kind(), Code::ArchiveStalled);
    assert!(aged.world.now_ms() < began_ms + 16_000);
}

#[test]
fn a_reader_that_tries_again_shares_the_fetch_that_is_still_under_way() {
    let asked_bytes = |tries| {
        let mut aged = Aged::new(0);
        aged.restart();
        aged.plants.iter().for_each(|plant| aged.world.slow_archive(*plant, 100_000));
        let plant = aged.plants[2];
        let before_bytes = aged.asked_bytes(plant);
        for _ in 0..tries {
            assert_eq!(
                aged.world.order(plant, &order("anew", "revise", "old")).unwrap_err().kind(),
                Code::ArchiveStalled
            );
            aged.world.run_for(5_000);
        }
        aged.world.run_for(200_000);
        aged.asked_bytes(plant) - before_bytes
    };
    assert_eq!(asked_bytes(4), asked_bytes(1));
}

#[test]
fn a_carrier_lets_go_of_a_shift_that_lies_many_eras_deep() {
    let mut aged = Aged::new(0);
    let [writer, carrier] = ["writer", "carrier"].map(|name| aged.world.add_tablet(name, &[]));
    for peer in [carrier, aged.plants[0]] {
        aged.world.record(writer, &count("carried")).unwrap();
        aged.world.sync(writer, peer).unwrap();
    }
    for _ in 0..6 {
        aged.age();
    }
    aged.plants.iter().for_each(|plant| aged.world.config(*plant).tuning.photo_question_ms = 2_000);
    aged.restart();
    let Aged { mut world, plants, .. } = aged;
    assert_eq!(world.replica(carrier).store().shelf().list().len(), 1);
    for _ in 0..2 {
        world.sync(carrier, plants[0]).unwrap();
        world.run_for(10_000);
    }
    assert_eq!(world.replica(carrier).store().shelf().list().len(), 0);
}

#[test]
fn a_survey_that_waits_long_for_the_archive_fetches_no_block_that_it_had_at_hand() {
    let asked_bytes = |delay_ms: u64| {
        let mut aged = Aged::new(0);
        let plant = aged.plants[0];
        aged.restart();
        // The blocks on the way to both parts are now at hand, for half a minute.
        aged.world.order(plant, &order("anew", "revise", "other")).unwrap();
        aged.plants.iter().for_each(|plant| aged.world.slow_archive(*plant, delay_ms));
        let before_bytes = aged.asked_bytes(plant);
        aged.defer(aged.tablet, &count("old"));
        (0..10 + 2 * delay_ms / 1_000).for_each(|_| aged.trickle());
        aged.asked_bytes(plant) - before_bytes
    };
    let quick_bytes = asked_bytes(0);
    assert!(quick_bytes > 0);
    assert_eq!(asked_bytes(35_000), quick_bytes);
}

#[test]
fn a_shift_on_old_parts_needs_no_archive_and_no_page_at_any_plant() {
    let mut aged = Aged::new(256 << 10);
    aged.restart();
    aged.set_archive_dead(true);
    let (Aged { world, plants, tablet, .. }, mut file) = (&mut aged, Vec::new());
    world.record(*tablet, &(count("old") + &count("other"))).unwrap();
    twinlaw_runtime::write_suffix(world.replica(*tablet), &Contents::Everything, &mut file).unwrap();
    let before = world.replica(plants[0]).entries();
    assert_eq!(world.import(plants[0], &file).unwrap().entries, 2);
    assert!(world.run_until(400, |world| plants.iter().all(|plant| world.replica(*plant).entries() == before + 2)));
    aged.set_archive_dead(false);
    aged.assert_all_read("other", "/counters/cycles", "1");
}

#[test]
fn a_carrier_lets_go_of_a_dropped_shift_whose_photos_are_lost() {
    let mut aged = Aged::new(256 << 10);
    let Aged { world, plants: [plant, ..], tablet, .. } = &mut aged;
    let (plant, writer, carrier) = (*plant, world.add_tablet("writer", &[]), world.add_tablet("carrier", &[]));
    let photos = |numbers: std::ops::Range<u32>| {
        let attachment = |number| format!(r#"{{"name":"a.jpg","type":"image/jpeg","base64":"{number:04}"}}"#);
        let note = |number| format!(r#"{{"kind":"note","part":"A","text":"see","attachment":{}}}"#, attachment(number));
        Vec::from_iter(numbers.map(note)).join("\n")
    };
    // So the eras have many photos, among which a plant would have to look for the lost ones.
    world.record(*tablet, &photos(8..300)).unwrap();
    world.sync(*tablet, plant).unwrap();
    world.record(writer, &photos(0..8)).unwrap();
    let carries = |world: &World| !world.replica(carrier).store().shelf().list().is_empty();
    // A tablet that follows everything gets a shift before its photos.
    let (whole, mut shift) = (world.add_tablet("whole", &[]), Vec::new());
    world.set_work_list(whole, twinlaw_runtime::WorkList::All).unwrap();
    world.begin_sync(writer, whole);
    assert!(world.run_until(10_000, |world| world.read(whole, "A").is_ok()));
    world.kill(writer);
    world.sync(whole, carrier).unwrap();
    assert!(carries(world));
    twinlaw_runtime::write_suffix(world.replica(carrier), &Contents::Everything, &mut shift).unwrap();
    world.import(plant, &shift).unwrap();
    aged.age();
    aged.world.options(plant).store.name_cache_bytes = 0;
    aged.restart();
    assert_eq!(aged.world.status(plant).unwrap().photos_missing, 8);
    for _ in 0..3 {
        aged.world.sync(carrier, plant).unwrap();
        aged.world.run_for(FORGOTTEN_MS);
    }
    assert!(!carries(&aged.world));
}

#[test]
fn plants_that_drop_the_same_eras_read_each_back_once() {
    let [alone, shared] = [0, 240_000].map(|read_back_ms| {
        let mut aged = Aged::new(0);
        aged.plants.iter().for_each(|plant| aged.world.config(*plant).tuning.read_back_ms = read_back_ms);
        aged.restart();
        let bytes = |aged: &Aged| {
            let read = aged.plants.iter().map(|plant| aged.world.archive_reads(*plant).whole_bytes.load(Relaxed));
            let kept = aged.world.places().iter().flat_map(|place| place.objects()).map(|(_, it)| it.len() as u64);
            [read.sum::<u64>(), kept.sum()]
        };
        let before = bytes(&aged);
        (0..2).for_each(|_| aged.age());
        let after = bytes(&aged);
        (after[0] - before[0]) as f64 / (after[1] - before[1]) as f64
    });
    assert!((1.5..2.5).contains(&(alone - shared)), "each byte was read {alone} times, and then {shared} times");
}

#[test]
fn a_plant_that_takes_anothers_word_for_an_era_still_finds_a_missing_copy() {
    let mut aged = Aged::new(0);
    let (late, floor_era) =
        (aged.plants[2], |world: &mut World, plant| world.status(plant).unwrap().archive.unwrap().floor_era);
    aged.world.config(late).archiving.budget_bytes += 256 << 10;
    aged.restart();
    aged.age();
    let [passed, read] = [late, aged.plants[0]].map(|plant| floor_era(&mut aged.world, plant));
    assert!(passed < read);
    let archive = twinlaw_archive::Archive::new(vec![aged.world.places()[0].clone()]);
    let floor = aged.world.replica(aged.plants[0]).store().snapshot().floor().unwrap().1.clone();
    let lost = Vec::from_iter(floor.objects().map(|(object, _)| format!("objects/{object:.2}/{object}")));
    assert_eq!(archive.faults(&floor).count(), 0);
    aged.world.places()[0].edit(|all| all.retain(|name, _| !lost.contains(name)));
    aged.age();
    assert_eq!(archive.faults(&floor).count(), 0);
}

#[test]
fn a_plant_takes_anothers_word_for_an_era_for_four_minutes_at_most() {
    let mut aged = Aged::new(0);
    let [first, _, late] = aged.plants;
    aged.world.config(late).archiving.budget_bytes += 256 << 10;
    aged.restart();
    aged.age();
    let floor = aged.world.replica(first).store().snapshot().floor().unwrap().1.clone();
    assert!(aged.world.status(late).unwrap().archive.unwrap().floor_era < floor.era());
    aged.world.run_for(240_000 - FORGOTTEN_MS);
    let rotten = Vec::from_iter(floor.objects().map(|(object, _)| format!("objects/{object:.2}/{object}")));
    aged.world.places()[0].edit(|all| {
        let rot = |bytes: &mut bytes::Bytes| *bytes = bytes.iter().map(|byte| !byte).collect();
        all.iter_mut().filter(|(name, _)| rotten.contains(name)).for_each(|(_, bytes)| rot(bytes));
    });
    aged.age();
    assert_eq!(twinlaw_archive::Archive::new(vec![aged.world.places()[0].clone()]).faults(&floor).count(), 0);
}

#[test]
fn the_status_gives_the_stores_present_size_while_an_archive_hangs() {
    let mut aged = Aged::new(0);
    let (plant, mut rng) = (aged.plants[0], fastrand::Rng::with_seed(1));
    aged.world.hang_place(0, true);
    aged.world.run_for(2_500);
    let store_bytes = |world: &mut World| world.status(plant).unwrap().archive.unwrap().store_bytes;
    let before_bytes = store_bytes(&mut aged.world);
    for key in (0..80).map(|number| format!("long-{number}")) {
        let text = String::from_iter(std::iter::repeat_with(|| rng.alphanumeric()).take(3_000));
        drop(aged.world.begin_order(plant, &order(&key, "hold", &key).replace("check", &text)));
    }
    aged.world.run_for(1_000);
    assert!(store_bytes(&mut aged.world) > before_bytes + 50_000);
}

#[test]
fn the_reserve_of_a_plant_with_the_least_budget_takes_under_a_sixth_of_it() {
    let (mut world, budget_bytes) = (World::new(1), 32 << 20);
    let plant = world.add_sites(&[(Site(0), 1)])[0];
    world.give_archive(plant, &[0, 1], Archiving { budget_bytes, ..Archiving::default() });
    world.options(plant).hold_reserve_bytes = 4 << 20;
    world.restart(plant);
    world.run_until_quiet();
    world.order(plant, &order("first", "revise", "new")).unwrap();
    assert!((5 << 20..budget_bytes / 6).contains(&world.disk(plant).reserved_bytes()));
}
