//! No join, retirement or return lets a minority release a part.

use super::*;

#[test]
fn no_plant_joins_one_half_of_a_split_fleet() {
    let (mut world, east, [_, west, west_too]) = fleet::<3>();
    let fifth = world.enrol("fifth", twinlaw_history::Role::Plant);
    world.set_peers(fifth, &[east]);
    world.isolate(&[west, west_too]);
    world.start(fifth).unwrap();
    world.run_for(60_000);
    assert!(world.status(fifth).unwrap().waiting_for.is_some_and(|reason| reason.contains("other-1, other-2")));
    world.heal();
    assert!(world.run_until(20_000, |world| is_ready(world, fifth)));
}

#[test]
fn a_plant_that_went_on_alone_retires_nobody_where_it_returns() {
    for was_retired in [true, false] {
        let (mut world, lyon, [graz, writer, ..]) = fleet::<4>();
        let release = releasable(&mut world, lyon, "A");
        world.run_until_quiet();
        world.isolate(&[graz]);
        world.run_for(10_000);
        if was_retired {
            retire(&mut world, lyon, "other-0");
        }
        ["other-1", "other-2", "other-3", "plant"].into_iter().for_each(|name| retire(&mut world, graz, name));
        world.run_for(1_000);
        world.isolate(&[lyon]);
        world.order(writer, &hold("A")).unwrap();
        world.run_for(10_000);
        world.heal_between(lyon, graz);
        world.run_for(10_000);
        [lyon, graz].into_iter().for_each(|plant| assert_is_not_released(&mut world, plant, &release));
    }
}

fn retire(world: &mut World, plant: NodeId, name: &str) {
    let names = [name.to_owned()];
    let pending = world.begin(plant, move |core, reply| core.retire(&names, true, reply));
    world.wait(pending).unwrap();
}

fn assert_releases(world: &mut World, plant: NodeId, part: &str) {
    let release = releasable(world, plant, part);
    assert!(!world.order(plant, &release.to_string()).unwrap().waited_for_touch);
}

#[test]
fn a_plant_that_went_on_alone_retires_nobody_in_a_fleet_that_has_grown() {
    let (mut world, lyon, [graz, turin]) = fleet::<2>();
    let release = releasable(&mut world, lyon, "A");
    world.isolate(&[graz]);
    world.run_for(10_000);
    retire(&mut world, lyon, "other-0");
    ["plant", "other-1"].into_iter().for_each(|name| retire(&mut world, graz, name));
    world.kill(graz);
    ["new-0", "new-1"].into_iter().for_each(|name| _ = world.add_plant(name, &[lyon]));
    world.run_for(20_000);
    [lyon, graz].into_iter().for_each(|plant| world.isolate(&[plant]));
    world.order(turin, &hold("A")).unwrap();
    world.heal_between(lyon, graz);
    world.start(graz).unwrap();
    world.run_for(20_000);
    let unheard = world.status(lyon).unwrap().out_of_touch_with;
    assert!(unheard.contains(&"other-1".to_owned()), "{unheard:?}");
    assert_is_not_released(&mut world, lyon, &release);
}

#[test]
fn a_plant_that_returns_to_a_minority_makes_no_half_of_it() {
    let (mut world, lyon, [graz, writer, _]) = fleet::<3>();
    let release = releasable(&mut world, lyon, "A");
    world.run_until_quiet();
    world.isolate(&[graz]);
    world.run_for(10_000);
    retire(&mut world, lyon, "other-0");
    world.run_for(1_000);
    world.isolate(&[lyon]);
    world.order(writer, &hold("A")).unwrap();
    world.run_for(10_000);
    world.heal_between(lyon, graz);
    world.run_for(10_000);
    [lyon, graz].into_iter().for_each(|plant| assert_is_not_released(&mut world, plant, &release));
    world.heal();
    world.run_for(20_000);
    world.isolate(&[lyon, graz, writer]);
    world.run_for(10_000);
    assert_releases(&mut world, graz, "B");
}

/// All but three plants have been retired, have gone on alone and have retired all others. They then return to one
/// plant of three, which is cut off from the two that have put A on hold.
fn return_to_a_minority<const N: usize>() -> (World, Vec<NodeId>, serde_json::Value) {
    let (mut world, lyon, others) = fleet::<N>();
    let release = releasable(&mut world, lyon, "A");
    world.run_until_quiet();
    let (name, sites) = (|world: &World, it| world.identity(it).enrolment().name().to_owned(), &others[2..]);
    sites.iter().for_each(|site| world.isolate(&[*site]));
    world.run_for(10_000);
    for site in sites.iter().copied() {
        for (at, gone) in world.nodes().filter(|it| *it != site).map(|it| (site, it)).chain([(lyon, site)]) {
            let gone = name(&world, gone);
            retire(&mut world, at, &gone);
        }
    }
    world.run_for(1_000);
    world.isolate(&[lyon]);
    world.order(others[0], &hold("A")).unwrap();
    world.run_for(10_000);
    let mut side = vec![lyon];
    for site in sites.iter().copied() {
        side.iter().for_each(|plant| world.heal_between(*plant, site));
        side.push(site);
        world.run_for(10_000);
    }
    (world, side, release)
}

#[test]
fn sites_that_went_on_alone_make_no_half_of_the_minority_to_which_they_return() {
    for (mut world, side, release) in [return_to_a_minority::<3>(), return_to_a_minority::<4>()] {
        side.iter().for_each(|plant| assert_is_not_released(&mut world, *plant, &release));
        world.heal();
        world.run_for(20_000);
        let away = world.nodes().find(|plant| !side.contains(plant)).unwrap();
        world.isolate(&[away]);
        world.run_for(10_000);
        side.iter().zip(["B", "C", "D"]).for_each(|(plant, part)| assert_releases(&mut world, *plant, part));
    }
}

#[test]
fn a_restart_does_not_forget_that_the_other_side_has_not_heard_of_a_return() {
    let (mut world, side, release) = return_to_a_minority::<4>();
    for plant in side.iter().copied() {
        world.config(plant).start_alone = true;
        world.restart(plant);
    }
    world.run_for(20_000);
    side.iter().for_each(|plant| assert_is_not_released(&mut world, *plant, &release));
}

#[test]
fn a_retirement_at_a_plant_with_an_old_list_outlasts_a_return_that_the_list_had_missed() {
    let (mut world, plant, [gone, other, _]) = fleet::<3>();
    let image = world.backup(plant);
    world.kill(gone);
    world.run_for(1_000);
    retire(&mut world, other, "other-0");
    world.start(gone).unwrap();
    world.run_for(20_000);
    world.kill(gone);
    world.isolate(&[plant]);
    world.restore(plant, &image);
    world.start(plant).unwrap();
    retire(&mut world, plant, "other-0");
    world.heal();
    world.run_for(20_000);
    world.isolate(&[plant]);
    world.run_for(10_000);
    assert_eq!(world.status(plant).unwrap().out_of_touch_with, ["other-1", "other-2"]);
}

#[test]
fn a_plant_that_returns_with_an_empty_disk_brings_back_no_plant_that_was_closed() {
    let (mut world, lyon, [graz, first, second]) = fleet::<3>();
    for (plant, name) in [(first, "other-1"), (second, "other-2"), (graz, "other-0")] {
        world.kill(plant);
        world.run_for(10_000);
        retire(&mut world, lyon, name);
    }
    world.wipe(graz);
    world.start(graz).unwrap();
    assert!(world.run_until(20_000, |world| is_ready(world, graz)));
    world.run_for(2_000);
    assert_releases(&mut world, lyon, "A");
}

/// The last plant looks just like a site that has gone on alone.
#[test]
fn plants_that_the_last_one_retired_together_are_awaited_until_they_are_retired_again() {
    let (mut world, lyon, [graz, first, second]) = fleet::<3>();
    [graz, first, second].into_iter().for_each(|plant| world.kill(plant));
    world.run_for(10_000);
    ["other-0", "other-1", "other-2"].into_iter().for_each(|name| retire(&mut world, lyon, name));
    world.wipe(graz);
    world.start(graz).unwrap();
    assert!(!world.run_until(20_000, |world| is_ready(world, graz)));
    let reason = world.status(graz).unwrap().waiting_for.unwrap();
    assert!(["other-1", "other-2", "retire"].iter().all(|word| reason.contains(word)), "{reason}");
    let release = releasable(&mut world, lyon, "B");
    assert_is_not_released(&mut world, lyon, &release);
    ["other-1", "other-2"].into_iter().for_each(|name| retire(&mut world, lyon, name));
    assert!(world.run_until(20_000, |world| is_ready(world, graz)));
    world.run_for(2_000);
    assert_releases(&mut world, lyon, "A");
}

#[test]
fn plants_that_wait_to_join_stop_no_release_and_allow_none() {
    let (mut world, plant, [dead, _]) = fleet::<2>();
    world.kill(dead);
    ["new-0", "new-1"].into_iter().for_each(|name| _ = world.add_plant(name, &[plant]));
    world.run_for(20_000);
    assert_releases(&mut world, plant, "A");

    let (mut world, plant, others) = fleet::<2>();
    let release = releasable(&mut world, plant, "A");
    others.into_iter().for_each(|other| world.kill(other));
    ["new-0", "new-1"].into_iter().for_each(|name| _ = world.add_plant(name, &[plant]));
    world.run_for(20_000);
    assert_is_not_released(&mut world, plant, &release);
}

#[test]
fn two_plants_wait_beside_a_dead_one_of_three_and_join_once_it_is_retired() {
    let (mut world, plant, [dead, _]) = fleet::<2>();
    world.kill(dead);
    let joiners = ["new-0", "new-1"].map(|name| world.add_plant(name, &[plant]));
    assert!(!world.run_until(20_000, |world| joiners.iter().any(|it| is_ready(world, *it))));
    assert!(world.status(joiners[0]).unwrap().waiting_for.unwrap().starts_with("waiting for other-0, since"));
    retire(&mut world, plant, "other-0");
    world.run_for(5_000);
    assert_eq!(world.status(plant).unwrap().counted_plants.len(), 4);
    assert_releases(&mut world, plant, "A");
}

/// One plant of three is cut off, and the other two hold a part.
fn minority_of_three() -> (World, NodeId, [NodeId; 2], serde_json::Value) {
    let (mut world, lyon, others) = fleet::<2>();
    let release = releasable(&mut world, lyon, "A");
    world.run_until_quiet();
    world.isolate(&[lyon]);
    world.order(others[0], &hold("A")).unwrap();
    (world, lyon, others, release)
}

fn enrol_apart(world: &mut World, name: &str, peers: &[NodeId], apart_from: [NodeId; 2]) -> NodeId {
    let plant = world.enrol(name, Role::Plant);
    apart_from.into_iter().for_each(|other| world.cut(plant, other));
    world.set_peers(plant, peers);
    plant
}

#[test]
fn a_site_that_is_first_heard_of_through_an_empty_plant_makes_no_half_of_a_minority() {
    // The empty plant meets either of the two first, or both at once.
    for late in [None, Some(0), Some(1)] {
        let (mut world, lyon, others, release) = minority_of_three();
        let site = enrol_apart(&mut world, "site", &[], others);
        world.start(site).unwrap();
        world.order(site, &hold("B")).unwrap();
        let new = enrol_apart(&mut world, "new", &[lyon, site], others);
        world.cut(lyon, site);
        late.iter().for_each(|late| world.cut(new, [lyon, site][*late]));
        world.start(new).unwrap();
        for (one, other) in late.map(|late| (new, [lyon, site][late])).into_iter().chain([(lyon, site)]) {
            world.run_for(2_000);
            world.heal_between(one, other);
        }
        world.run_for(60_000);
        assert!(world.knows_of(lyon, site));
        [lyon, site].into_iter().for_each(|plant| assert_is_not_released(&mut world, plant, &release));
        world.heal();
        world.run_for(60_000);
        assert_releases(&mut world, site, "C");
    }
}

#[test]
fn a_plant_that_is_started_alone_beside_a_minority_makes_no_half_of_it() {
    let (mut world, lyon, others, release) = minority_of_three();
    let new = enrol_apart(&mut world, "new", &[lyon], others);
    world.start(new).unwrap();
    world.run_for(10_000);
    world.kill(new);
    world.config(new).start_alone = true;
    world.start(new).unwrap();
    world.order(new, &hold("B")).unwrap();
    world.run_for(10_000);
    [lyon, new].into_iter().for_each(|plant| assert_is_not_released(&mut world, plant, &release));
    world.heal();
    world.run_for(60_000);
    assert_releases(&mut world, new, "C");
}

fn name_of(world: &World, plant: NodeId) -> String {
    world.identity(plant).enrolment().name().to_owned()
}

/// The last of five plants has no link. The fleet retires it, and it retires the fleet.
fn fleet_and_site() -> (World, [NodeId; 4], NodeId, serde_json::Value) {
    let (mut world, lyon, [a, b, c, site]) = fleet::<4>();
    let release = releasable(&mut world, lyon, "A");
    world.run_until_quiet();
    world.isolate(&[site]);
    world.run_for(10_000);
    for (at, gone) in [(lyon, site), (site, lyon), (site, a), (site, b), (site, c)] {
        let gone = name_of(&world, gone);
        retire(&mut world, at, &gone);
    }
    world.run_for(2_000);
    (world, [lyon, a, b, c], site, release)
}

#[test]
fn a_wiped_plant_does_not_believe_a_site_that_has_retired_the_fleet() {
    let (mut world, [lyon, others @ ..], site, _) = fleet_and_site();
    world.order(lyon, &hold("A")).unwrap();
    world.wipe(lyon);
    world.heal();
    world.isolate(&others);
    world.set_peers(lyon, &[others[0], site]);
    world.start(lyon).unwrap();
    world.run_for(60_000);
    assert!(world.knows_of(lyon, site) && !is_ready(&world, lyon));
    world.heal();
    assert!(world.run_until(60_000, |world| is_ready(world, lyon)));
    assert_eq!(world.read(lyon, "A").unwrap()["status"], "held");
}

#[test]
fn two_sides_that_meet_through_newcomers_do_not_retire_each_other() {
    let (mut world, old, site, release) = fleet_and_site();
    let [second, new] = [("second", site), ("new", old[0])].map(|(name, peer)| {
        let plant = world.enrol(name, Role::Plant);
        world.set_peers(plant, &[peer]);
        plant
    });
    world.isolate(&[site, second]);
    for (plant, part) in [(second, "B"), (new, "C")] {
        world.start(plant).unwrap();
        assert!(world.run_until(60_000, |world| is_ready(world, plant)));
        world.order(plant, &hold(part)).unwrap();
    }
    world.run_for(10_000);
    world.isolate(&old);
    world.order(old[0], &hold("A")).unwrap();
    world.heal_between(new, second);
    world.set_peers(second, &[site, new]);
    world.restart(second);
    world.run_for(60_000);
    assert!(world.knows_of(new, second));
    assert_is_not_released(&mut world, new, &release);
}

#[test]
fn a_site_that_returns_to_one_plant_stops_no_release_at_the_others() {
    let (mut world, plants, site, _) = fleet_and_site();
    world.heal_between(plants[0], site);
    world.run_for(60_000);
    assert_eq!(world.replica(site).entries(), world.replica(plants[0]).entries());
    plants.into_iter().zip(["B", "C", "D", "E"]).for_each(|(plant, part)| assert_releases(&mut world, plant, part));
}

#[test]
fn a_plant_that_returns_to_one_half_takes_holds_and_does_not_count_and_neither_half_releases() {
    let (mut world, [a, b, c, d], site, release) = fleet_and_site();
    world.heal();
    world.isolate(&[c, d]);
    world.order(a, &hold("A")).unwrap();
    world.run_for(20_000);
    world.order(site, &hold("B")).unwrap();
    let status = world.status(site).unwrap();
    assert_eq!((status.counts, status.joining_awaits), (false, [c, d].map(|it| name_of(&world, it)).into()));
    [b, c, site].into_iter().for_each(|plant| assert_is_not_released(&mut world, plant, &release));
    world.heal();
    assert!(world.run_until(20_000, |world| world.replica(c).entries() == world.replica(site).entries()));
    world.run_for(5_000);
    assert_eq!(world.status(d).unwrap().counted_plants.len(), 5);
}

#[test]
fn a_closed_plant_that_is_switched_on_brings_back_none_that_a_majority_has_retired() {
    let (mut world, lyon, [_, closed @ ..]) = fleet::<4>();
    for gone in closed {
        world.kill(gone);
        world.run_for(10_000);
        let gone = name_of(&world, gone);
        retire(&mut world, lyon, &gone);
    }
    world.start(closed[0]).unwrap();
    world.run_for(20_000);
    assert_releases(&mut world, lyon, "A");
}

#[test]
fn a_wiped_plant_that_let_others_join_makes_no_majority_of_those_that_missed_it() {
    let (mut world, mover, others) = fleet::<6>();
    let release = releasable(&mut world, mover, "A");
    world.run_until_quiet();
    let few = keepers_of(&world, mover)[..3].to_vec();
    let holder = others.into_iter().find(|it| !few.contains(it)).unwrap();
    for name in ["first", "second"] {
        let new = world.enrol(name, Role::Plant);
        world.isolate(&few);
        world.set_peers(new, &[holder]);
        world.config(new).start_alone = true;
        world.start(new).unwrap();
        assert!(world.run_until(60_000, |world| is_ready(world, new)));
        world.run_for(5_000);
        world.order(new, &hold(name)).unwrap();
    }
    world.wipe(mover);
    world.run_for(60_000);
    few.iter().for_each(|it| world.heal_between(*it, mover));
    world.isolate(&[&few[..], &[mover]].concat());
    world.order(holder, &hold("A")).unwrap();
    world.set_peers(mover, &few);
    world.start(mover).unwrap();
    for _ in 0..2 {
        assert!(world.run_until(60_000, |world| is_ready(world, mover)));
        [few[0], mover].into_iter().for_each(|plant| assert_is_not_released(&mut world, plant, &release));
        world.restart(mover);
    }
    let late = world.enrol("late", Role::Plant);
    world.isolate(&[&few[..], &[mover, late]].concat());
    world.set_peers(late, &few);
    world.start(late).unwrap();
    assert!(!world.run_until(60_000, |world| is_ready(world, late)), "it has joined on the wiped plant's word");
    world.heal();
    world.run_for(60_000);
    assert!(is_ready(&world, late));
    assert_releases(&mut world, mover, "B");
}

#[test]
fn two_wiped_plants_do_not_end_each_others_doubt_of_who_joined() {
    let (mut world, first, others) = fleet::<6>();
    let release = releasable(&mut world, first, "A");
    world.run_until_quiet();
    let few = keepers_of(&world, first)[..3].to_vec();
    let mut most = Vec::from_iter(others.into_iter().filter(|it| !few.contains(it)));
    most.sort_by_key(|it| keepers_of(&world, *it).iter().filter(|keeper| few.contains(keeper)).count());
    let (holder, movers) = (most[0], [first, most[2]]);
    for name in ["first", "second", "third", "fourth"] {
        let new = world.enrol(name, Role::Plant);
        world.isolate(&few);
        world.set_peers(new, &[holder]);
        world.config(new).start_alone = true;
        world.start(new).unwrap();
        assert!(world.run_until(60_000, |world| is_ready(world, new)));
        world.run_for(5_000);
        world.order(new, &hold(name)).unwrap();
    }
    movers.into_iter().for_each(|it| world.wipe(it));
    world.run_for(60_000);
    world.heal();
    world.isolate(&[&few[..], &movers].concat());
    // Six plants of eleven have this hold.
    world.order(holder, &hold("A")).unwrap();
    for mover in movers {
        world.set_peers(mover, &few);
        world.start(mover).unwrap();
    }
    assert!(world.run_until(60_000, |world| movers.iter().all(|it| is_ready(world, *it))));
    [few[0], first].into_iter().for_each(|plant| assert_is_not_released(&mut world, plant, &release));
    world.heal();
    world.run_for(60_000);
    assert_releases(&mut world, first, "B");
}

#[test]
fn no_plant_joins_on_a_consent_that_a_snapshot_could_take_back() {
    let (mut world, mover, others) = fleet::<6>();
    let release = releasable(&mut world, mover, "A");
    world.run_until_quiet();
    let (image, few) = (world.backup(mover), keepers_of(&world, mover)[..3].to_vec());
    let holder = others.into_iter().find(|it| !few.contains(it)).unwrap();
    let joiners = ["first", "second"].map(|name| world.enrol(name, Role::Plant));
    world.isolate(&few);
    for new in joiners {
        world.set_peers(new, &[holder]);
        world.start(new).unwrap();
    }
    assert!(!world.run_until(60_000, |world| joiners.iter().any(|new| is_ready(world, *new))));

    world.heal();
    assert!(world.run_until(60_000, |world| joiners.iter().all(|new| is_ready(world, *new))));
    world.crash(mover);
    world.heal();
    world.isolate(&[&few[..], &[mover]].concat());
    world.restore(mover, &image);
    world.order(holder, &hold("A")).unwrap();
    world.start(mover).unwrap();
    world.run_for(60_000);
    assert_is_not_released(&mut world, few[1], &release);
}
