use super::*;
use crate::spread::sites::tests::fleet;

const TIP: ChainTip = (WriterId([1; 32]), FIRST_TIP);

fn holders(sizes: &[usize]) -> Vec<Holders> {
    let in_tree = |sites: &crate::spread::sites::Sites| {
        let mut holders = Holders::default();
        holders.set_tree(sites.tree(), |_| true, 0);
        holders
    };
    fleet(sizes, &[]).0.iter().map(in_tree).collect()
}

fn admit(holders: &mut Holders) {
    holders.begin(TIP, LogPosition(0)..LogPosition(9), 0);
    holders.announce(TIP);
}

/// Passes reports until there are none, and returns how many there were.
fn gossip(plants: &mut [Holders], now_ms: u64) -> usize {
    let steps = |(from, plant): (usize, &mut Holders)| plant.take_steps(now_ms).into_iter().map(move |it| (from, it));
    let mut reports = 0;
    for (from, step) in Vec::from_iter(plants.iter_mut().enumerate().flat_map(steps)) {
        if let Step::Tell(LinkId(to), Offer { kind: OfferKind::Covered(cover), .. }) = step {
            plants[to as usize].on_covered(LinkId(from as u64), TIP, cover, false, now_ms);
            reports += 1;
        }
    }
    if reports == 0 { 0 } else { reports + gossip(plants, now_ms) }
}

#[test]
fn a_suffix_settles_nowhere_until_the_last_plant_has_it_and_then_everywhere() {
    for seed in 0..20 {
        let (mut plants, mut order, mut reports) = (holders(&[5, 1, 20, 5]), Vec::from_iter(0..31), 0);
        fastrand::Rng::with_seed(seed).shuffle(&mut order);
        for (before, plant) in order.into_iter().enumerate() {
            assert_eq!(plants.iter().map(Holders::len).sum::<usize>(), before, "seed {seed}");
            admit(&mut plants[plant]);
            reports += gossip(&mut plants, 0);
        }
        assert!(plants.iter().all(|plant| plant.len() == 0 && plant.bytes() == 0), "seed {seed}");
        assert_eq!(reports, 2 * 27 + 4 * 3);
    }
}

#[test]
fn what_a_child_reported_does_not_speak_for_the_fleet_once_it_is_the_hub() {
    let (mate, far, mut holders) = (LinkId(1), LinkId(2), Holders::default());
    holders.set_tree(&Tree { parent: None, hubs: vec![far], children: vec![mate] }, |_| true, 0);
    admit(&mut holders);
    holders.on_covered(mate, TIP, Cover::Branch, true, 0);
    holders.set_tree(&Tree { parent: Some(mate), ..Tree::default() }, |_| true, 0);
    for (cover, spreading) in [(Cover::Site, 1), (Cover::Fleet, 0)] {
        holders.on_covered(mate, TIP, cover, true, 60_000);
        holders.take_steps(60_000);
        assert_eq!(holders.len(), spreading);
    }
}

#[test]
fn a_neighbour_that_is_lost_for_a_moment_is_not_passed_over_though_an_order_waits() {
    let (tree, mut holders) = (Tree { children: vec![LinkId(1)], ..Tree::default() }, Holders::default());
    holders.set_tree(&tree, |_| true, 0);
    admit(&mut holders);
    holders.hurry(TIP, 0);
    holders.set_tree(&tree, |_| false, 100);
    for (now_ms, spreading) in [(100, 1), (100 + PATIENCE_MS_PER_SUFFIX, 0)] {
        holders.sweep(now_ms);
        holders.take_steps(now_ms);
        assert_eq!(holders.len(), spreading);
    }
}

#[test]
fn a_stalled_plant_is_given_up_only_for_a_suffix_that_an_order_waits_for() {
    let mut plants = holders(&[3, 3]);
    plants[..5].iter_mut().for_each(admit);
    let mut spreading_at = |now_ms, is_hurried| {
        for plant in &mut plants {
            _ = is_hurried && plant.hurry(TIP, now_ms);
            plant.sweep(now_ms);
        }
        gossip(&mut plants, now_ms);
        plants.iter().map(Holders::len).sum::<usize>()
    };
    assert_eq!(spreading_at(60_000, false), 5);
    assert_eq!(spreading_at(60_000, true), 5);
    assert_eq!(spreading_at(60_000 + STALLED_MS, false), 0);
}
