//! A loaded plant lets its mates judge its orders, and decides each as it would have alone. All times are virtual.

use crate::keepers::hold;
use serde_json::{Value, json};
use twinlaw_runtime::{OrderAnswer, ShareOrders};
use twinlaw_sim::{NodeId, Site, Timing, World};

/// A site of five plants that share in this way, and one of three that is 20 ms away.
fn fleet(share_orders: ShareOrders) -> (World, Vec<NodeId>) {
    let mut world = World::new(1);
    world.timing = Timing { jitter_ms: 0, job_ms: 1, stall_ms: 1, bytes_per_ms: 100_000, ..world.timing };
    let plants = world.add_sites(&[(Site(0), 5), (Site(10), 3)]);
    world.run_for(10_000);
    for plant in &plants[..5] {
        world.config(*plant).share_orders = share_orders;
        world.restart(*plant);
        world.run_for(5_000);
    }
    plants.iter().for_each(|plant| _ = world.order(*plant, &hold(&format!("first {plant}"))).unwrap());
    world.run_for(1_000);
    (world, plants)
}

fn order(key: &str, steps: &[Value]) -> String {
    json!({"key": key, "by": "quality", "steps": steps}).to_string()
}

fn revise(part: &str) -> Value {
    json!({"kind": "revise", "part": part, "revision": "A", "characteristics": []})
}

fn release(part: &str) -> Value {
    json!({"kind": "release", "part": part})
}

/// Gives an order to the first plant, and says whether a mate judged it.
fn decide(world: &mut World, plants: &[NodeId], order: &str) -> (OrderAnswer, bool) {
    let before = world.shared_orders(plants[0]);
    (world.order(plants[0], order).unwrap(), world.shared_orders(plants[0]) > before)
}

fn assert_all_verify(world: &mut World, plants: &[NodeId]) {
    world.heal();
    world.run_for(20_000);
    for plant in plants {
        assert!(world.replica(*plant).verify(&mut |_| {}).unwrap().is_sound(), "{plant}");
    }
}

#[test]
fn shared_orders_of_every_shape_get_the_answers_of_a_plant_that_shares_none() {
    let install = |kind, part| json!({"kind": kind, "part": part, "assembly": "E"});
    let orders = [
        vec![revise("A"), revise("B"), revise("E")],
        vec![json!({"kind": "hold", "part": "A", "ref": "H", "text": "wait"})],
        vec![release("B"), release("A")],
        vec![json!({"kind": "lift", "part": "A", "hold": "H"}), release("A"), install("install", "A")],
        vec![install("install", "B")],
        vec![release("E")],
        vec![install("remove", "B"), release("E")],
        vec![revise("E")],
        vec![json!({"kind": "void", "part": "B", "gauge": "G", "text": "worn"})],
    ];
    let [alone, shared] = [ShareOrders::Never, ShareOrders::Always].map(|share_orders| {
        let (mut world, plants) = fleet(share_orders);
        let answers = Vec::from_iter(orders.iter().enumerate().map(|(key, steps)| {
            let (answer, is_shared) = decide(&mut world, &plants, &order(&key.to_string(), steps));
            assert_eq!(is_shared, share_orders == ShareOrders::Always, "{steps:?}");
            assert_eq!(answer.decision.writer, world.identity(plants[0]).id());
            world.run_for(100);
            (answer.decision.answer, Vec::from_iter(answer.decision.bases.into_keys()), answer.copies >= 4)
        }));
        assert_all_verify(&mut world, &plants);
        answers
    });
    assert_eq!(alone, shared);
    assert_eq!(alone.iter().filter(|(answer, ..)| !answer.is_accepted()).count(), 2);
}

#[test]
fn a_failure_that_comes_at_any_moment_of_a_round_is_in_the_verdict_or_after_the_receipt() {
    let (mut world, plants) = fleet(ShareOrders::Always);
    let (tablet, mut outcomes) = (world.add_tablet("tablet", &[]), std::collections::BTreeSet::new());
    world.place(&[tablet], Site(0));
    // The mates hear of the failure only after they have judged.
    plants[1..5].iter().for_each(|mate| world.set_distance(plants[0], *mate, 3));
    for lead_ms in 0..70 {
        let part = format!("P{lead_ms}");
        world.order(plants[0], &order(&part, &[revise(&part)])).unwrap();
        let failure = json!({"kind": "measure", "part": part, "characteristic": "C1", "value": "1", "verdict": "fail"});
        world.record(tablet, &failure.to_string()).unwrap();
        world.run_for(300);
        let before = world.shared_orders(plants[0]);
        let pending = world.begin_order(plants[0], &order(&format!("release {part}"), &[release(&part)]));
        world.run_for(lead_ms);
        let sync = world.begin_sync(tablet, plants[0]);
        let is_accepted = world.wait(pending).unwrap().decision.answer.is_accepted();
        world.wait(sync).unwrap();
        let log = world.replica(plants[0]).store().snapshot();
        let runs = log.load(&part, &log.lane(&part, Default::default()).unwrap()).unwrap();
        assert_eq!(is_accepted, runs[1].is_order(), "the failure came {lead_ms} ms after the release");
        outcomes.insert((is_accepted, world.shared_orders(plants[0]) > before));
    }
    assert!(outcomes.contains(&(true, true)) && outcomes.contains(&(false, false)), "{outcomes:?}");
    assert_all_verify(&mut world, &plants);
}

#[test]
fn orders_on_one_part_keep_their_turn_and_a_retry_anywhere_gets_the_first_receipt() {
    let (mut world, plants) = fleet(ShareOrders::Always);
    for gap_ms in 0..12 {
        let part = format!("P{gap_ms}");
        let lift = order(&format!("lift {part}"), &[json!({"kind": "lift", "part": part, "hold": "H"})]);
        let held = order(&part, &[json!({"kind": "hold", "part": part, "ref": "H", "text": "wait"})]);
        let pending = [&held, &lift, &held].map(|order| {
            world.run_for(gap_ms);
            world.begin_order(plants[0], order)
        });
        let [first, lifted, again] = pending.map(|pending| world.wait(pending).unwrap().decision);
        assert!(lifted.answer.is_accepted() && again == first, "{gap_ms} ms apart");
        world.run_for(100);
        assert!(plants.iter().all(|plant| world.order(*plant, &held).unwrap().decision == first));
    }
    assert!(world.shared_orders(plants[0]) >= 12);
    assert_all_verify(&mut world, &plants);
}

/// Gives each of these plants a hold every 3 ms. Returns the longest wait for an answer.
fn load(world: &mut World, plants: &[NodeId], duration_ms: u64) -> u64 {
    let (end_ms, mut open, mut longest_ms) = (world.now_ms() + duration_ms, Vec::new(), 0);
    while world.now_ms() < end_ms || !open.is_empty() {
        let now_ms = world.now_ms();
        for plant in plants.iter().filter(|_| now_ms < end_ms && now_ms.is_multiple_of(3)) {
            open.push((now_ms, world.begin_order(*plant, &hold(&format!("{plant} {now_ms}")))));
        }
        world.run_for(1);
        open.retain(|(sent_ms, pending)| {
            longest_ms = longest_ms.max(now_ms - sent_ms);
            pending.poll().map(Result::unwrap).is_none()
        });
    }
    longest_ms
}

#[test]
fn only_a_plant_with_several_times_its_share_of_the_orders_shares_them() {
    for (loaded, shares) in [(1, true), (5, false)] {
        let (mut world, plants) = fleet(ShareOrders::WhenLoaded);
        load(&mut world, &plants[..loaded], 1_500);
        let shared = Vec::from_iter(plants.iter().map(|plant| world.shared_orders(*plant)));
        assert!(shared[1..].iter().all(|count| *count == 0), "{shared:?}");
        assert!(if shares { shared[0] > 100 } else { shared[0] == 0 }, "{shared:?}");
    }
}

#[test]
fn a_sick_or_lost_mate_costs_an_order_little_and_the_others_go_on_judging() {
    let harms: [fn(&mut World, NodeId); 5] = [
        |world, mate| world.pause(mate, 60_000),
        |world, mate| world.hang_disk(mate, 60_000),
        |world, mate| world.slow_down(mate, 200),
        |world, mate| world.crash(mate),
        |world, mate| {
            world.wipe(mate);
            world.start(mate).unwrap();
        },
    ];
    for (index, harm) in harms.into_iter().enumerate() {
        let [alone_ms, shared_ms] = [ShareOrders::Never, ShareOrders::WhenLoaded].map(|share_orders| {
            let (mut world, plants) = fleet(share_orders);
            load(&mut world, &plants[..1], 1_200);
            let before = world.shared_orders(plants[0]);
            harm(&mut world, plants[1 + index % 4]);
            let longest_ms = load(&mut world, &plants[..1], 1_500);
            let shared = world.shared_orders(plants[0]) - before;
            assert_eq!(shared > 200, share_orders == ShareOrders::WhenLoaded, "harm {index}: {shared} orders");
            longest_ms
        });
        assert!(shared_ms <= alone_ms + 150, "harm {index}: {shared_ms} ms, and {alone_ms} ms with no sharing");
    }
}
