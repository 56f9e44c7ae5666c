//! Sites that keep a beat.

use crate::keepers::hold;
use serde_json::json;
use twinlaw_sim::{NodeId, Site, Timing, World};

const BEAT_MS: u64 = 20;

/// Three sites of five, which are 12 and 100 ms from the first.
fn fleet() -> (World, Vec<NodeId>) {
    let mut world = World::new(1);
    world.timing = Timing { jitter_ms: 0, job_ms: 1, stall_ms: 1, bytes_per_ms: 125_000, ..Timing::default() };
    world.tuning.relay_gather_ms = BEAT_MS;
    let plants = world.add_sites(&[(Site(0), 5), (Site(6), 5), (Site(50), 5)]);
    world.run_for(5_000);
    load(&mut world, &plants, 15, 500);
    (world, plants)
}

/// Gives each plant an order in each gap, of which a fifth release. Returns the longest times to the answer of a hold at
/// the first two sites, and of any release.
fn load(world: &mut World, plants: &[NodeId], gap_ms: u64, duration_ms: u64) -> [u64; 2] {
    let (end_ms, mut open, mut longest_ms) = (world.now_ms() + duration_ms, Vec::new(), [0; 2]);
    while world.now_ms() < end_ms || !open.is_empty() {
        let now_ms = world.now_ms();
        assert!(now_ms < end_ms + 10_000, "some order is never answered");
        for (index, plant) in (0..).zip(plants).filter(|(index, _)| (now_ms + index).is_multiple_of(gap_ms)) {
            let (part, releases) = (format!("P{index}-{now_ms}"), (now_ms / gap_ms + index).is_multiple_of(5));
            let release = json!({"key": part, "by": "quality", "steps": [{"kind": "release", "part": part}]});
            let pending = world.begin_order(*plant, &if releases { release.to_string() } else { hold(&part) });
            let is_timed = now_ms < end_ms && (releases || world.site(*plant) != Some(Site(50)));
            open.extend(is_timed.then_some((now_ms, usize::from(releases), pending)));
        }
        world.run_for(1);
        open.retain(|(sent_ms, kind, pending)| {
            let Some(answer) = pending.poll().map(Result::unwrap) else { return true };
            // While the tree is broken, a tick may overtake the one before it, and one keeper of its quorum then has it on its shelf.
            let copies = if world.nodes().all(|it| world.is_running(it)) { 4 } else { 3 };
            assert!(answer.copies >= copies && answer.likely_sites >= 2, "{answer:?}");
            longest_ms[*kind] = longest_ms[*kind].max(now_ms - sent_ms);
            false
        });
    }
    longest_ms
}

/// In one second, from the fewest. The hubs are last.
fn packets(world: &mut World, plants: &[NodeId], gap_ms: u64) -> Vec<(u64, NodeId)> {
    let (began_ms, _) = (world.now_ms(), world.take_traffic());
    let [hold_ms, release_ms] = load(world, plants, gap_ms, 1_000);
    assert!(hold_ms < 50 && release_ms < 200 + 5 * BEAT_MS, "{hold_ms} {release_ms}");
    let (span_ms, traffic) = (world.now_ms() - began_ms, world.take_traffic());
    let mut packets =
        Vec::from_iter(traffic.iter().map(|(plant, it)| (it["packets with data"] * 1_000 / span_ms, *plant)));
    packets.sort_unstable();
    packets
}

#[test]
fn five_times_the_orders_take_few_more_packets() {
    let (mut world, plants) = fleet();
    let [few, many] = [15, 3].map(|gap_ms| packets(&mut world, &plants, gap_ms)[plants.len() / 2].0);
    assert!(few < 650 && many < few * 5 / 4, "{few} {many}");
}

#[test]
fn a_hub_that_falls_silent_holds_up_no_order_for_long() {
    let (mut world, mut plants) = fleet();
    let busiest = packets(&mut world, &plants, 15).into_iter().map(|(_, plant)| plant);
    let hub = busiest.rev().find(|plant| world.site(*plant) == Some(Site(0))).unwrap();
    world.crash(hub);
    plants.retain(|plant| *plant != hub);
    let (first, later) = (load(&mut world, &plants, 15, 2_000), load(&mut world, &plants, 15, 1_000));
    assert!(first[0] < 500 && first[1] < 1_500 && later[0] < 60 && later[1] < 300, "{first:?} {later:?}");
}

#[test]
fn a_release_asks_on_its_own_links_when_its_hub_cannot_pass_letters_on() {
    let (mut world, plants) = fleet();
    let busiest = packets(&mut world, &plants, 15).into_iter().map(|(_, plant)| plant);
    let (mut mates, others): (Vec<_>, Vec<_>) = busiest.partition(|plant| world.site(*plant) == Some(Site(0)));
    let hub = mates.pop().unwrap();
    world.run_for(20);
    others.iter().for_each(|other| world.cut_one_way(hub, *other));
    let [_, release_ms] = load(&mut world, &mates, 15, 500);
    assert!(release_ms < 1_500, "{release_ms}");
}

#[test]
fn ticks_are_in_time_for_the_beat_though_the_site_and_its_disks_are_slow() {
    let (mut world, plants) = fleet();
    for (index, plant) in plants.iter().enumerate() {
        world.slow_syncs(*plant, 3);
        plants[index / 5 * 5..index].iter().for_each(|mate| world.set_distance(*plant, *mate, 2));
    }
    load(&mut world, &plants, 15, 500);
    // If no hub told of a miss, a plant's ticks would drift through a whole period in this time.
    let [hold_ms, _] = load(&mut world, &plants, 15, 4_000);
    assert!(hold_ms < 49, "{hold_ms}");
}

#[test]
fn no_receipt_waits_for_a_slow_hub_or_for_a_slow_keeper_elsewhere() {
    let (mut world, mut plants) = fleet();
    let busiest = Vec::from_iter(packets(&mut world, &plants, 15).into_iter().map(|(_, plant)| plant));
    let hub = *busiest.iter().rfind(|plant| world.site(**plant) == Some(Site(0))).unwrap();
    let keeper = *busiest.iter().filter(|plant| world.site(**plant) == Some(Site(6))).nth(2).unwrap();
    [hub, keeper].into_iter().for_each(|plant| world.slow_down(plant, 40));
    plants.retain(|plant| ![hub, keeper].contains(plant));
    let ([first_ms, _], [later_ms, _]) = (load(&mut world, &plants, 15, 2_500), load(&mut world, &plants, 15, 1_000));
    assert!(first_ms > 80 && later_ms < 55, "{first_ms} {later_ms}");
    let busiest = packets(&mut world, &plants, 15).into_iter().map(|(_, plant)| plant);
    assert_ne!(busiest.rev().find(|plant| world.site(*plant) == Some(Site(0))), Some(hub));
}
