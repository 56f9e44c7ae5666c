use super::*;

const NONE: BTreeSet<u64> = BTreeSet::new();

fn order(key: &str, kind: &str, parts: &[&str], padding: usize) -> WaitingOrder {
    let fields = if kind == "hold" { r#","ref":"H","text":"check""# } else { "" };
    let steps: Vec<_> = parts.iter().map(|part| format!(r#"{{"kind":"{kind}","part":"{part}"{fields}}}"#)).collect();
    let json = format!(r#"{{"key":"{key}","by":"q","steps":[{}]}}{}"#, steps.join(","), " ".repeat(padding));
    WaitingOrder::parse(json.as_bytes(), "token").unwrap()
}

fn keys(orders: &[Submitted]) -> Vec<&str> {
    orders.iter().map(|submitted| submitted.order.key()).collect()
}

#[test]
fn holds_pass_other_orders_but_never_one_on_the_same_part() {
    let mut queue = Queue::default();
    let orders = [("a", "release", "A"), ("b", "release", "B"), ("hold-a", "hold", "A"), ("hold-c", "hold", "C")];
    orders.into_iter().for_each(|(key, kind, part)| queue.submit(order(key, kind, &[part], 0), None, 0));
    assert_eq!(keys(&queue.take(8, &NONE)), ["hold-c", "a", "hold-a", "b"]);
}

#[test]
fn a_flood_of_holds_leaves_room_for_the_oldest() {
    let mut queue = Queue::default();
    queue.submit(order("old", "release", &["A"], 0), None, 0);
    (0..100).for_each(|index| queue.submit(order("hold", "hold", &[&index.to_string()], 0), None, 0));
    assert_eq!(keys(&queue.take(8, &NONE))[6..], ["hold", "old"]);
}

#[test]
fn an_order_whose_client_has_gone_is_dropped_and_a_hold_only_from_a_long_queue() {
    for (others, left) in [(0, 1), (pressure::SHORT_QUEUE, 0)] {
        let mut queue = Queue::default();
        for kind in ["hold", "release"] {
            queue.submit(order("gone", kind, &["A"], 0).for_client(&Arc::new(())), Some(Box::new(drop)), 0);
        }
        (0..others).for_each(|_| queue.submit(order("waits", "release", &["B"], 0), Some(Box::new(drop)), 0));
        assert_eq!(keys(&queue.take(1_000, &NONE)).iter().filter(|key| **key == "gone").count(), left);
        assert_eq!((queue.len(), queue.size_bytes()), (0, 0));
    }
}

#[test]
fn one_very_large_order_is_warm_at_a_time_and_holds_up_no_small_one() {
    let mut queue = Queue::default();
    ["A", "B"].into_iter().for_each(|part| queue.submit(order(part, "hold", &[part], 3 << 20), None, 0));
    queue.submit(order("small", "release", &["C"], 0), None, 0);
    let first = queue.take_cold(false);
    assert_eq!((first.len(), queue.take_cold(false).len()), (1, 0));
    assert_eq!(keys(&queue.take(8, &NONE)), ["small"]);
    queue.on_warmed(&[first[0].0], &Arc::default());
    assert!(queue.take_cold(false).is_empty());
    assert_eq!(keys(&queue.take(8, &NONE)), ["A"]);
    assert_eq!(queue.take_cold(false)[0].1.key(), "B");
}

#[test]
fn each_parts_orders_are_decided_in_turn_however_they_are_warmed_parked_and_put_back() {
    for seed in 0..100 {
        let (mut rng, mut queue) = (fastrand::Rng::with_seed(seed), Queue::default());
        let (mut warming, mut parked, mut last, mut decided) = (Vec::new(), Vec::new(), BTreeMap::new(), 0);
        for step in 0..4_000 {
            parked.extract_if(.., |_| rng.u8(..4) == 0).for_each(|ticket| _ = queue.wake(ticket, 0));
            if step < 300 {
                let parts = [0, 1].map(|_| rng.u8(..12).to_string());
                let (kind, padding) =
                    (["hold", "release"][rng.usize(..2)], LARGE_ORDER_BYTES * usize::from(rng.u8(..9) == 0));
                let order = order("key", kind, &[&parts[0], &parts[1]], padding);
                let order = if rng.u64(50..100) <= seed { order.in_stream(&Arc::default(), step) } else { order };
                queue.submit(order, Some(Box::new(drop)), 0);
            }
            load_streamed(&mut queue);
            warming.extend(queue.take_cold(false).into_iter().map(|(ticket, _)| ticket));
            queue.on_warmed(&Vec::from_iter(warming.extract_if(.., |_| rng.bool())), &Arc::default());
            let mut taken = queue.take(rng.usize(..8), &NONE);
            for submitted in taken.split_off(rng.usize(..=taken.len())) {
                let is_cold = submitted.warmed.is_none() && rng.bool();
                match rng.u8(..4) {
                    0 => parked.push(queue.park(submitted)),
                    _ => queue.put_back(submitted, is_cold),
                }
            }
            for submitted in taken {
                for part in submitted.order.part_hashes() {
                    assert!(last.insert(*part, submitted.ticket) < Some(submitted.ticket), "seed {seed}");
                }
                decided += 1;
            }
        }
        assert_eq!((decided, queue.lines.len(), queue.warm_large_bytes, queue.asked), (300, 0, 0, 0), "seed {seed}");
        assert_eq!(queue.streamed.count, 0);
    }
}

#[test]
fn a_large_order_behind_a_parked_one_takes_no_room_from_it() {
    let mut queue = Queue::default();
    queue.submit(order("first", "release", &["A"], 3 << 20), None, 0);
    let warm = |queue: &mut Queue| {
        let tickets = Vec::from_iter(queue.take_cold(false).into_iter().map(|(ticket, _)| ticket));
        queue.on_warmed(&tickets, &Arc::default());
    };
    warm(&mut queue);
    let first = queue.take(8, &NONE).remove(0);
    queue.submit(order("second", "hold", &["A"], 3 << 20), None, 0);
    warm(&mut queue);
    let ticket = queue.park(first);
    queue.submit(order("third", "hold", &["A"], 0), Some(Box::new(drop)), 0);
    assert!(queue.take_cold(false).is_empty() && queue.take(8, &NONE).is_empty());
    queue.wake(ticket, 0);
    for expected in [&["first"][..], &["second", "third"]] {
        warm(&mut queue);
        assert_eq!(keys(&queue.take(8, &NONE)), expected);
    }
}

#[test]
fn a_parked_order_whose_client_has_gone_gives_up_its_place() {
    let (mut queue, client) = (Queue::default(), Arc::new(()));
    queue.submit(order("gone", "release", &["A"], 0).for_client(&client), Some(Box::new(drop)), 0);
    let gone = queue.take(8, &NONE).remove(0);
    let ticket = queue.park(gone);
    queue.submit(order("hold", "hold", &["A"], 0), Some(Box::new(drop)), 0);
    assert_eq!((queue.asked(), queue.moving()), (0, 0));
    drop(client);
    queue.drop_abandoned(0);
    assert_eq!(keys(&queue.take(8, &NONE)), ["hold"]);
    assert!(queue.wake(ticket, 0).is_none());
}

#[test]
fn an_order_that_is_held_up_leaves_its_line_once_its_token_is_removed() {
    #[derive(Debug)]
    struct Removed;
    impl crate::Authority for Removed {
        fn check(&self) -> Result<()> {
            Err(twinlaw_replica::Error::new(twinlaw_replica::Code::Unauthorized, "removed"))
        }
    }
    let (mut queue, (sender, answers)) = (Queue::default(), std::sync::mpsc::channel());
    let reply = move |answer: Result<OrderAnswer>| sender.send(answer.err().map(|error| error.kind())).unwrap();
    queue.submit(order("removed", "release", &["A"], 0).under(Arc::new(Removed)), Some(Box::new(reply)), 0);
    let removed = queue.take(8, &NONE).remove(0);
    queue.park(removed);
    queue.submit(order("hold", "hold", &["A"], 0), Some(Box::new(drop)), 0);
    queue.drop_abandoned(0);
    assert_eq!(keys(&queue.take(8, &NONE)), ["hold"]);
    assert_eq!(answers.try_recv(), Ok(Some(twinlaw_replica::Code::Unauthorized)));
}

#[test]
fn a_cold_hold_shares_its_job_with_no_other_kind_of_order() {
    let mut queue = Queue { all_cold_until_ms: 1, ..Queue::default() };
    let take = |queue: &mut Queue, is_only_for_holds| {
        String::from_iter(queue.take_cold(is_only_for_holds).iter().map(|(_, order)| order.key()))
    };
    for (part, kind) in [("A", "release"), ("B", "hold"), ("C", "release"), ("D", "hold")] {
        queue.submit(order(part, kind, &[part], 0), None, 0);
    }
    assert_eq!(take(&mut queue, false), "AC");
    queue.submit(order("E", "release", &["E"], 0), None, 0);
    assert_eq!([true, true, false].map(|is_only_for_holds| take(&mut queue, is_only_for_holds)), ["BD", "", "E"]);
}

fn load_streamed(queue: &mut Queue) {
    let tickets = Vec::from_iter(queue.take_unloaded().into_iter().map(|(ticket, _)| ticket));
    queue.on_loaded(&tickets);
}

#[test]
fn a_streams_orders_go_last_unless_another_clients_order_waits_for_them() {
    let (mut queue, stream) = (Queue::default(), Arc::default());
    let lines = [("a", &["A"][..]), ("b", &["B"]), ("c", &["C"]), ("bd", &["B", "D"]), ("e", &["E"])];
    for (number, (key, parts)) in (1..).zip(lines) {
        queue.submit(order(key, "hold", parts, 0).in_stream(&stream, number), Some(Box::new(drop)), 0);
    }
    assert_eq!((queue.asked(), queue.has_due(&NONE)), (0, false));
    load_streamed(&mut queue);
    queue.submit(order("release", "release", &["F"], 0), Some(Box::new(drop)), 0);
    queue.submit(order("hold", "hold", &["D"], 0), Some(Box::new(drop)), 0);
    assert_eq!(keys(&queue.take(80, &NONE)), ["b", "bd", "hold", "release", "a", "c", "e"]);
}

#[test]
fn a_streams_order_that_comes_back_ahead_of_another_clients_no_longer_goes_last() {
    let (mut queue, stream) = (Queue::default(), Arc::default());
    for (number, part) in (1..).zip(["A", "B"]) {
        queue.submit(order(part, "release", &[part], 0).in_stream(&stream, number), Some(Box::new(drop)), 0);
    }
    load_streamed(&mut queue);
    let taken = queue.take(80, &NONE);
    queue.submit(order("hold", "hold", &["B"], 0), Some(Box::new(drop)), 0);
    taken.into_iter().for_each(|submitted| queue.put_back(submitted, false));
    assert_eq!(keys(&queue.take(80, &NONE)), ["B", "hold", "A"]);
}

#[test]
fn a_refused_line_leaves_nobody_waiting_on_a_part_that_it_only_read() {
    let (mut queue, stream) = (Queue::default(), Arc::default());
    let [assembly, component] =
        [("A", 1), ("C", 2)].map(|(it, line)| order(it, "release", &[it], 0).in_stream(&stream, line));
    queue.submit(assembly.clone(), Some(telling_its_stream(&assembly, Box::new(drop))), 0);
    load_streamed(&mut queue);
    let mut taken = queue.take(8, &NONE).remove(0);
    taken.order.take_turns_on(component.part_hashes().to_vec());
    queue.put_back(taken, false);
    queue.take(8, &NONE).remove(0).answer(Err(twinlaw_replica::Error::new(twinlaw_replica::Code::Deferred, "waited")));
    let awaited = |part| component.stream_line.as_ref().unwrap().awaited_lanes([part].into_iter());
    assert!(awaited("C") == Ok(Vec::new()) && awaited("A").is_err());
}

#[test]
fn a_job_loads_new_orders_that_lack_a_lane_newest_first_and_delays_none() {
    let mut queue = Queue::default();
    let submit = |queue: &mut Queue, keys: std::ops::Range<u32>| {
        keys.map(|key| key.to_string()).for_each(|key| queue.submit(order(&key, "release", &[&key], 0), None, 0));
    };
    let take = |queue: &mut Queue| {
        let orders = queue.take_aside(|order| !order.key().ends_with('5'));
        Vec::from_iter(orders.iter().map(|order| order.key().to_owned()))
    };
    submit(&mut queue, 0..10);
    assert!(take(&mut queue).is_empty());
    submit(&mut queue, 10..20);
    assert_eq!(take(&mut queue), ["15", "5"]);
    submit(&mut queue, 20..40);
    assert!(take(&mut queue).is_empty());
    queue.aside.is_loading = false;
    assert_eq!(take(&mut queue), ["35", "25"]);
    assert_eq!(queue.take(100, &NONE).len(), 40);
}
