use super::*;
use crate::wiring::bench::Bench;

fn dials(dialler: &Dialler) -> Vec<(&str, LinkId)> {
    dialler.targets.iter().filter_map(|(address, target)| Some((address.as_str(), target.link?))).collect()
}

#[test]
fn the_wait_between_dials_grows_to_its_limit() {
    let (mut bench, tuning) = (Bench::new(Role::Tablet), crate::Tuning::default());
    let mut dialler = Dialler::new(&*bench.host, &Config { peers: vec!["a:1".to_owned()], ..Config::default() });
    let mut dialled_ms = Vec::new();
    for now_ms in 0..20_000 {
        dialler.sweep(bench.node());
        if let [(_, link)] = dials(&dialler)[..] {
            dialled_ms.push(now_ms);
            dialler.on_ended(bench.node(), link, "refused", None);
        }
        bench.pass(1);
    }
    let gaps_ms = Vec::from_iter(dialled_ms.windows(2).map(|pair| pair[1] - pair[0]));
    assert!(gaps_ms[0] <= 2 * tuning.redial_first_ms && gaps_ms.len() > 6, "{gaps_ms:?}");
    assert!(gaps_ms[5..].iter().all(|ms| (tuning.redial_max_ms / 2..=tuning.redial_max_ms).contains(ms)));
}

#[test]
fn a_plants_first_address_is_saved_and_a_second_is_tried_only_once_the_first_fails() {
    let (mut bench, plant) = (Bench::new(Role::Plant), WriterId([9; 32]));
    let teller = bench.link(Role::Plant);
    bench.with(|dialler: &mut Dialler, node| {
        dialler.on_plants(node, teller, vec![(plant, "a:1".to_owned()), (plant, "b:1".to_owned())]);
        dialler.sweep(node);
        let [("a:1", first)] = dials(dialler)[..] else { panic!("{dialler:?}") };
        dialler.on_ended(node, first, "refused", None);
        dialler.sweep(node);
        assert!(matches!(dials(dialler)[..], [("b:1", _)]));
    });
    bench.run_jobs();
    assert_eq!(Dialler::new(&*bench.host, &Config::default()).address_of(plant), Some("a:1"));
}

#[test]
fn a_plant_is_looked_for_at_an_address_that_was_that_of_one_which_is_linked_elsewhere() {
    let (mut bench, newcomer) = (Bench::new(Role::Plant), WriterId([9; 32]));
    let mut dialler = Dialler::new(&*bench.host, &Config { peers: vec!["a:1".to_owned()], ..Config::default() });
    let link = bench.link(Role::Plant);
    let node = bench.node();
    let moved = node.links()[&link].peer.id();
    dialler.learn(moved, "a:1".to_owned());
    dialler.learn(moved, "b:1".to_owned());
    dialler.sweep(node);
    assert_eq!(dials(&dialler), []);
    dialler.on_plants(node, link, vec![(newcomer, "a:1".to_owned()), (WriterId([8; 32]), "b:1".to_owned())]);
    bench.pass(400);
    dialler.sweep(bench.node());
    assert!(matches!(dials(&dialler)[..], [("a:1", _)]), "{dialler:?}");
}

/// When a node dials its one `--peer` in two minutes, if `end` says how each dial ends.
fn dialled_ms(role: Role, end: impl Fn(&mut Dialler, &mut Node, LinkId)) -> Vec<u64> {
    let mut bench = Bench::new(role);
    let mut dialler = Dialler::new(&*bench.host, &Config { peers: vec!["a:1".to_owned()], ..Config::default() });
    let times_ms = (0..120_000).step_by(50).filter(|_| {
        dialler.sweep(bench.node());
        let link = dials(&dialler).first().map(|(_, link)| *link);
        link.inspect(|link| end(&mut dialler, bench.node(), *link));
        bench.pass(50);
        link.is_some()
    });
    times_ms.collect()
}

#[test]
fn a_lasting_refusal_is_met_ever_more_seldom() {
    let times_ms = dialled_ms(Role::Plant, |dialler, node, link| {
        dialler.on_address(node, "a:1", AddressNews::Refuses);
        dialler.on_ended(node, link, "another fleet", None);
    });
    assert!((8..=13).contains(&times_ms.len()), "{times_ms:?}");
}

#[test]
fn an_address_is_the_nodes_own_only_after_many_tries_and_is_still_tried_now_and_then() {
    let times_ms = dialled_ms(Role::Plant, |dialler, node, link| {
        dialler.on_answered(link, node.me());
        dialler.on_ended(node, link, OWN_ADDRESS, None);
    });
    let soon = times_ms.iter().filter(|ms| **ms < 10_000).count();
    assert!(soon == OWN_TRIES as usize && (3..=8).contains(&(times_ms.len() - soon)), "{times_ms:?}");
}
