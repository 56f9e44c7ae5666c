//! Exchanges that need restored disks, silent links or thousands of nodes.

use serde_json::{Value, json};
use std::sync::Arc;
use twinlaw_history::entry::{Body, Entry, Patch, Time};
use twinlaw_history::{Decree, Header, Identity, Item, Role, RunBuilder, SecretKey, seal_suffix};
use twinlaw_runtime::{Code, WorkList};
use twinlaw_sim::{NodeId, World};
use twinlaw_store::Source;

fn count(part: &str) -> String {
    format!("{}\n", json!({ "kind": "count", "part": part, "counter": "cycles", "delta": 1 }))
}

fn hold(part: &str, reference: &str) -> Value {
    json!({ "kind": "hold", "part": part, "ref": reference, "text": "check" })
}

fn order(key: &str, steps: &[Value]) -> String {
    json!({ "key": key, "by": "quality", "steps": steps }).to_string()
}

#[track_caller]
fn accept(world: &mut World, plant: NodeId, key: &str, steps: &[Value]) {
    let answer = serde_json::to_value(world.order(plant, &order(key, steps)).unwrap()).unwrap();
    assert_eq!(answer["verdict"], "accepted", "{answer}");
}

/// A root's first pack, as a suffix.
pub fn decree(root: &Identity, decree: Decree) -> Vec<u8> {
    let mut suffix = Vec::new();
    seal_suffix(root, None, vec![Item::Decree(decree)], false).unwrap()[0].append_to(&mut suffix);
    suffix
}

/// Plants that meet only in a sync.
fn apart<const N: usize>() -> (World, [NodeId; N]) {
    let mut world = World::new(1);
    let plants = std::array::from_fn(|number| world.add_plant(&format!("plant-{number}"), &[]));
    world.run_for(100);
    (world, plants)
}

/// A plant with a hold on each of 200 parts, and a tablet that has them all.
fn long_list() -> (World, NodeId, NodeId) {
    let (mut world, [plant]) = apart();
    let parts: Vec<_> = (0..200).map(|number| format!("P{number}")).collect();
    accept(&mut world, plant, "first", &parts.iter().map(|part| hold(part, "H-1")).collect::<Vec<_>>());
    let tablet = world.add_tablet("tablet", &[]);
    world.set_work_list(tablet, WorkList::Parts(parts.into_iter().collect())).unwrap();
    assert_eq!(world.sync(tablet, plant).unwrap().received, 400);
    world.run_for(1_000);
    (world, plant, tablet)
}

#[test]
fn a_restarted_tablet_pays_only_for_what_is_missing() {
    let (mut world, plant, tablet) = long_list();
    world.restart(tablet);
    let synced = world.sync(tablet, plant).unwrap();
    assert!(synced.round_trips == 1 && synced.bytes_sent + synced.bytes_received <= 500, "{synced:?}");
    for round in 0..3 {
        world.run_for(1_000);
        world.record(tablet, &count("P1")).unwrap();
        world.restart(tablet);
        accept(&mut world, plant, &format!("k{round}"), &[hold("P2", &format!("R-{round}"))]);
        let synced = world.sync(tablet, plant).unwrap();
        assert_eq!((synced.sent, synced.received), (1, 2));
        assert!(synced.bytes_sent + synced.bytes_received < 3_000, "{synced:?}");
    }
}

#[test]
fn an_empty_sync_is_one_round_trip_and_500_bytes_also_after_a_successor_roots_decree() {
    let (mut world, plant, tablet) = long_list();
    world.add_plant("second", &[plant]);
    let successor = world.root().enrol_with_secret(SecretKey::from_seed([7; 32]), "root", Role::Root).unwrap();
    for root in [world.root().clone(), successor] {
        world.import(plant, &decree(&root, Decree::Schema(1))).unwrap();
    }
    world.record(tablet, &count("P1")).unwrap();
    world.sync(tablet, plant).unwrap();
    world.run_until_quiet();
    let synced = world.sync(tablet, plant).unwrap();
    assert!(synced.round_trips == 1 && synced.bytes_sent + synced.bytes_received <= 500, "{synced:?}");
    assert_eq!(world.replica(tablet).store().snapshot().decrees().len(), 2);
}

#[test]
fn a_restored_tablet_gets_all_that_it_lost_whatever_its_token_says() {
    // The later life shows the same token, a newer one that it saved, or one for another list.
    for (holds, relists) in [(1, false), (200, false), (1, true)] {
        let (mut world, plant, tablet) = long_list();
        let backup = world.backup(tablet);
        let steps: Vec<_> = (0..holds).map(|number| hold(&format!("P{number}"), "H-2")).collect();
        if relists {
            world.follow(tablet, &["P199"]).unwrap();
        }
        accept(&mut world, plant, "second", &steps);
        for _ in 0..3 {
            world.sync(tablet, plant).unwrap();
            world.run_for(1_000);
        }
        world.restore(tablet, &backup);
        world.start(tablet).unwrap();
        assert_eq!(world.sync(tablet, plant).unwrap().received, 2 * holds, "{holds} {relists}");
    }
}

#[test]
fn a_power_loss_at_any_point_of_a_sync_never_leaves_the_token_ahead() {
    for operations in 0..40 {
        let (mut world, plant, tablet) = long_list();
        let steps: Vec<_> = (0..200).map(|number| hold(&format!("P{number}"), "H-2")).collect();
        accept(&mut world, plant, "second", &steps);
        world.crash_after(tablet, operations);
        drop(world.sync(tablet, plant));
        world.run_for(1_000);
        world.heal_disk(tablet);
        world.restart(tablet);
        world.sync(tablet, plant).unwrap();
        assert_eq!(world.status(tablet).unwrap().entries, 800, "after {operations} operations");
    }
}

#[test]
fn a_long_answer_that_breaks_off_at_any_step_is_admitted_whole_or_not_at_all() {
    let parts: Vec<_> = (0..500).map(|number| format!("P{number}")).collect();
    let (mut world, [plant]) = apart();
    accept(&mut world, plant, "first", &parts.iter().map(|part| hold(part, "H-1")).collect::<Vec<_>>());
    let mut broken = 0;
    for steps in 0.. {
        let tablet = world.add_tablet(&format!("tablet-{steps}"), &[]);
        world.set_work_list(tablet, WorkList::Parts(parts.iter().cloned().collect())).unwrap();
        let sync = world.begin_sync(tablet, plant);
        (0..steps).for_each(|_| _ = world.step(u64::MAX));
        if sync.poll().is_some() {
            break;
        }
        world.drop_connections(tablet, plant);
        broken += u32::from(world.wait(sync).is_err());
        assert!([0, 1000].contains(&world.status(tablet).unwrap().entries), "after {steps} steps");
        world.sync(tablet, plant).unwrap();
        assert_eq!(world.status(tablet).unwrap().entries, 1000, "after {steps} steps");
        world.kill(tablet);
    }
    assert!(broken > 10, "{broken}");
}

#[test]
fn clones_that_start_from_one_token_both_stay_fresh() {
    let (mut world, plant, tablet) = long_list();
    world.set_peers(tablet, &[plant]);
    let clone = world.clone_node(tablet);
    world.restart(tablet);
    world.start(clone).unwrap();
    for round in 0..3 {
        accept(&mut world, plant, &format!("k{round}"), &[hold("P7", &format!("R-{round}"))]);
        world.run_for(2_000);
        for life in [tablet, clone] {
            assert_eq!(world.read(life, "P7"), world.read(plant, "P7"));
        }
    }
}

#[test]
fn a_restored_tablets_prefixes_and_twins_count_once() {
    let (mut world, [north, south]) = apart();
    let tablet = world.add_tablet("tablet", &[]);
    world.record(tablet, &(count("prefix") + &count("twin"))).unwrap();
    let backup = world.backup(tablet);
    world.record(tablet, &count("prefix")).unwrap();
    world.sync(tablet, north).unwrap();
    world.restore(tablet, &backup);
    world.start(tablet).unwrap();
    world.sync(tablet, south).unwrap();
    world.sync(south, north).unwrap();
    world.follow(tablet, &["prefix", "twin"]).unwrap();
    world.sync(tablet, south).unwrap();
    for node in [north, south, tablet] {
        let cycles = ["prefix", "twin"].map(|part| world.read(node, part).unwrap()["counters"]["cycles"].take());
        assert_eq!(cycles, ["2", "1"]);
        assert_eq!(world.replica(node).sealed_heads("prefix").unwrap().positions().len(), 1);
        assert_eq!(world.status(node).unwrap().entries, 3);
    }
}

#[test]
fn an_order_retried_at_another_plant_shows_both_receipts_and_takes_effect_once() {
    let (mut world, [north, south]) = apart();
    for plant in [north, south] {
        accept(&mut world, plant, "retried", &[hold("A", "H-1")]);
    }
    world.sync(north, south).unwrap();
    let reading = world.read(north, "A").unwrap();
    assert_eq!((&reading["entries"], reading["holds"].as_array().unwrap().len()), (&json!(4), 1));
    assert_eq!(world.read(south, "A").unwrap(), reading);
}

#[test]
fn the_order_that_settles_two_installs_reaches_a_tablet_that_follows_only_the_losing_assembly() {
    let (mut world, [north, south]) = apart();
    let install = |assembly: &str| [json!({ "kind": "install", "part": "blade", "assembly": assembly })];
    accept(&mut world, north, "k1", &install("left"));
    accept(&mut world, south, "k2", &install("right"));
    let tablet = world.add_tablet("tablet", &[]);
    world.follow(tablet, &["right"]).unwrap();
    world.sync(tablet, south).unwrap();
    assert_ne!(world.read(tablet, "right").unwrap()["components"], json!([]));
    world.sync(north, south).unwrap();
    assert_eq!(world.read(south, "blade").unwrap()["status"], "contested");
    accept(&mut world, north, "k3", &install("left"));
    world.sync(tablet, north).unwrap();
    assert_eq!(world.read(tablet, "right").unwrap()["components"], json!([]));
    assert_eq!(world.read(tablet, "right"), world.read(north, "right"));
}

#[test]
fn a_connected_tablet_sees_all_of_a_ticks_runs_or_none() {
    let (mut world, [plant]) = apart();
    let tablet = world.add_tablet("tablet", &[plant]);
    world.follow(tablet, &["A", "B"]).unwrap();
    let entries = |world: &World, part| world.read(tablet, part).map_or(0, |it| it["entries"].as_u64().unwrap());
    for round in 0..200 {
        let reference = format!("H-{round}");
        drop(world.begin_order(plant, &order(&reference, &[hold("A", &reference), hold("B", &reference)])));
        if round % 7 == 0 {
            world.drop_connections(tablet, plant);
        }
        let torn = world.run_until(round % 90, |world| entries(world, "A") != entries(world, "B"));
        assert!(!torn, "round {round}");
    }
    world.run_until_quiet();
    assert_eq!(entries(&world, "B"), 400);
}

#[test]
fn a_hand_over_goes_on_at_once_though_the_plant_has_not_seen_the_old_link_break() {
    // The seed decides how much of what was on its way still arrives. Now and then that is all of it.
    let resumed = (1..=6).filter(|seed| resumes_after_a_restart(*seed)).count();
    assert!(resumed >= 3, "{resumed}");
}

/// Restarts a tablet in the middle of a hand-over. False if it then had nothing left to send.
fn resumes_after_a_restart(seed: u64) -> bool {
    let mut world = World::new(seed);
    let plant = world.add_plant("plant", &[]);
    world.run_for(100);
    world.timing.bytes_per_ms = 500;
    let (tablet, mut rng) = (world.add_tablet("tablet", &[]), fastrand::Rng::with_seed(1));
    let mut note = |_| {
        let text: String = std::iter::repeat_with(|| rng.alphanumeric()).take(2_000).collect();
        format!("{}\n", json!({ "kind": "note", "part": "A", "text": text }))
    };
    world.record(tablet, &(0..1_000).map(&mut note).collect::<String>()).unwrap();
    drop(world.begin_sync(tablet, plant));
    world.run_for(2_000);
    world.restart(tablet);
    let (started_ms, synced) = (world.now_ms(), world.sync(tablet, plant).unwrap());
    assert_eq!(world.read(plant, "A").unwrap()["entries"], 1_000);
    // In virtual time: the plant gives a silent link 20 s.
    assert!(world.now_ms() - started_ms < 10_000, "{} ms", world.now_ms() - started_ms);
    assert!(synced.bytes_sent < 1_000_000, "it began again: {synced:?}");
    synced.sent == 1_000
}

#[test]
fn a_tablet_that_knows_of_a_revocation_can_use_a_plant_that_does_not() {
    let (mut world, [ahead, behind]) = apart();
    let (lost, reader) = (world.add_tablet("lost", &[]), world.add_tablet("reader", &[]));
    for _ in 0..3 {
        world.record(lost, &count("A")).unwrap();
        world.sync(lost, behind).unwrap();
    }
    let revoke = decree(world.root(), Decree::Revoke { writer: world.identity(lost).id(), last: None });
    world.import(ahead, &revoke).unwrap();
    world.sync(reader, ahead).unwrap();
    world.follow(reader, &["A"]).unwrap();
    assert_eq!(world.sync(reader, behind).unwrap().received, 3);
    assert_eq!(world.sync(lost, behind).unwrap_err().kind(), Code::Unreachable);
}

#[test]
fn an_order_that_waits_at_a_plant_is_refused_when_that_plant_learns_that_it_is_revoked() {
    let mut world = World::new(1);
    let plant = world.add_plant("revoked", &[]);
    ["a", "b", "c"].into_iter().for_each(|name| _ = world.add_plant(name, &[plant]));
    world.run_until_quiet();
    let plan = json!({ "kind": "revise", "part": "A", "revision": "1", "characteristics": [] });
    accept(&mut world, plant, "plan", &[plan]);
    world.isolate(&[plant]);
    let waiting = world.begin_order(plant, &order("release", &[json!({ "kind": "release", "part": "A" })]));
    world.run_for(1_000);
    assert!(waiting.poll().is_none());
    let revoke = decree(world.root(), Decree::Revoke { writer: world.identity(plant).id(), last: None });
    world.import(plant, &revoke).unwrap();
    let entries = world.replica(plant).entries();
    world.run_for(60_000);
    assert!(waiting.poll().unwrap().unwrap_err().detail().contains("it is revoked"));
    assert_eq!(world.replica(plant).entries(), entries);
}

#[test]
fn a_client_cannot_take_the_key_of_a_revocations_order() {
    let (mut world, [plant, _]) = apart();
    let hold =
        |key| format!(r#"{{"key":"{key}","by":"q","steps":[{{"kind":"hold","part":"A","ref":"H","text":"t"}}]}}"#);
    assert_eq!(world.order(plant, &hold("revocation/void/1")).unwrap_err().kind(), Code::BadInput);
    assert!(world.order(plant, &hold("revocation-1")).unwrap().decision.answer.is_accepted());
}

/// Has `node` hold a pack of its own with a false signature, as a faulty build might.
fn plant_forgery(world: &mut World, node: NodeId) {
    let writer = world.identity(node).clone();
    let header = Header { part: "A".to_owned(), nonce: [0; 8], parents: Default::default(), seen: Vec::new() };
    let mut run = RunBuilder::new(writer.id(), &header);
    let tag = Patch::new(Time::saturating_from_unix_ms(0), Body::Tag { tag: "forged" });
    run.push(&if writer.role() == Role::Plant { Entry::Join } else { Entry::Patch(tag) });
    let pack = seal_suffix(&writer, None, vec![Item::Run(run.finish().unwrap())], false).unwrap().remove(0);
    let mut bytes = Vec::new();
    pack.append_to(&mut bytes);
    let signature_at = bytes.windows(64).position(|bytes| bytes == pack.seal().unwrap().signature).unwrap();
    bytes[signature_at] ^= 1;
    let (spool, replica) = (world.spool(node, &bytes).unwrap(), world.replica(node));
    replica.admit(&[Arc::new(replica.store().verify(spool, Source::Own).unwrap())]).unwrap();
}

#[test]
fn every_kind_of_node_refuses_a_forgery_from_every_other_and_both_show_it() {
    let start = |world: &mut World, name: &str, kind| {
        let node = if kind == "plant" { world.add_plant(name, &[]) } else { world.add_tablet(name, &[]) };
        let list = if kind == "list" { WorkList::Parts(["A".to_owned()].into()) } else { WorkList::All };
        world.set_work_list(node, list).map(|()| node).unwrap()
    };
    for (from, to) in
        ["plant", "whole", "list"].into_iter().flat_map(|from| ["plant", "whole", "list"].map(|to| (from, to)))
    {
        let mut world = World::new(1);
        let (forger, honest) = (start(&mut world, "forger", from), start(&mut world, "honest", to));
        plant_forgery(&mut world, forger);
        for (node, peer) in [(forger, honest), (honest, forger)] {
            let error = world.sync(node, peer).unwrap_err();
            assert!(error.kind() == Code::Refused && error.to_string().contains("signature"), "{from} {to}: {error}");
        }
        world.run_for(100);
        let [theirs, ours] = [forger, honest].map(|node| world.status(node).unwrap());
        assert_eq!((ours.entries, ours.exchange.shelved), (0, 0), "{from} {to}");
        assert!(theirs.exchange.refusals[0].by_peer && !ours.exchange.refusals[0].by_peer, "{from} {to}");
    }
}

#[test]
fn a_part_that_3000_tablets_write_to_keeps_few_heads_and_a_short_basis() {
    let mut world = World::new(1);
    let first = world.add_plant("plant-0", &[]);
    let plants = [first, world.add_plant("plant-1", &[first]), world.add_plant("plant-2", &[first])];
    world.run_until_quiet();
    let heads = |world: &World, plant| world.replica(plant).sealed_heads("A").unwrap().positions().len();
    // None has seen another's patch, so each adds a head. They come a hundred at a time.
    for wave in 0..30 {
        let tablets: Vec<_> = (0..100).map(|index| world.enrol(&format!("t-{wave}-{index}"), Role::Tablet)).collect();
        let mut syncs = Vec::new();
        for (index, tablet) in tablets.iter().enumerate() {
            world.start(*tablet).unwrap();
            world.record(*tablet, &count("A")).unwrap();
            syncs.push(world.begin_sync(*tablet, plants[index % 3]));
        }
        syncs.into_iter().for_each(|sync| assert_eq!(world.wait(sync).unwrap().sent, 1));
        tablets.into_iter().for_each(|tablet| world.kill(tablet));
        world.run_for(200);
        assert!(plants.iter().all(|plant| heads(&world, *plant) <= 16), "wave {wave}: {}", heads(&world, first));
    }
    world.run_until_quiet();
    let reading = world.read(first, "A").unwrap();
    assert_eq!(reading["counters"]["cycles"], "3000");
    assert!(reading["basis"].as_str().unwrap().len() < 1_000, "{}", reading["basis"]);
    assert!(reading["entries"].as_u64() < Some(3_000 + 3_000 / 4), "joins set off joins: {}", reading["entries"]);

    let before = world.replica(first).store().snapshot().log_bytes();
    let answer = world.order(first, &order("k", &[hold("A", "H-1")])).unwrap();
    assert!(!answer.waited && world.replica(first).store().snapshot().log_bytes() - before < 2_000);
    world.run_until_quiet();
    for plant in plants {
        assert_eq!((heads(&world, plant), world.read(plant, "A")), (1, world.read(first, "A")));
    }
}
