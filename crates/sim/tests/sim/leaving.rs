//! Nodes that are retired or revoked.

use crate::regressions::{file_of, hold_step, order, under_many_timers};
use crate::split_fleet::*;
use std::collections::BTreeSet;
use twinlaw_history::Role;
use twinlaw_runtime::Contents;
use twinlaw_sim::{NodeId, World};

/// By force if need be. Returns the plants that still count.
pub fn retire(world: &mut World, plant: NodeId, names: &[&str]) -> BTreeSet<String> {
    let names = Vec::from_iter(names.iter().map(|name| (*name).to_owned()));
    let pending = world.begin(plant, move |core, reply| core.retire(&names, true, reply));
    world.wait(pending).unwrap()
}

#[test]
fn a_plant_that_has_yet_to_notice_a_death_does_not_undo_the_retirement() {
    for is_dead in [true, false] {
        under_many_timers(|world| {
            let Fleet { mut world, north, south, west, .. } = split(world);
            world.heal_between(north, west);
            world.run_until_quiet();
            if is_dead {
                world.crash(north);
            }
            retire(&mut world, south, &["north"]);
            world.run_until_quiet();
            for plant in [south, west] {
                assert_eq!(world.knows_gone(plant, north), is_dead);
            }
        });
    }
}

#[test]
fn a_plant_of_which_only_history_has_come_can_be_retired_so_that_no_adoption_waits_for_it() {
    let mut fleet = with_orphans();
    let Fleet { ref mut world, south, tablet, .. } = fleet;
    let far = world.add_plant("far", &[]);
    world.order(far, &hold("F")).unwrap();
    world.import(south, &file_of(world, far, &Contents::Everything)).unwrap();
    fleet.hand_over(tablet, south);
    fleet.destroy_north();
    fleet.world.run_for(ADOPTED_MS);
    assert_eq!(fleet.world.status(south).unwrap().exchange.deferred[0].awaits, ["far"]);

    retire(&mut fleet.world, south, &["far"]);
    fleet.world.run_for(ADOPTED_MS);
    fleet.assert_shift_is_read();
}

#[test]
fn a_retired_plants_order_is_not_shown_in_pieces_until_its_file_comes_or_an_operator_gives_it_up() {
    for has_file in [true, false] {
        let Fleet { mut world, north, south, west, tablet } = split_fleet();
        retire(&mut world, south, &["north"]);
        world.order(north, &order("both", &[hold_step("A", "H"), hold_step("C", "H")])).unwrap();
        world.sync(tablet, north).unwrap();
        count(&mut world, tablet, "A");
        world.sync(tablet, south).unwrap_err();
        world.run_for(LONG_MS);
        assert!(world.read(west, "A").is_err());
        let deferred = world.status(west).unwrap().exchange.deferred;
        assert!(!deferred.is_empty() && deferred.iter().all(|it| it.awaits == ["north"]), "{deferred:?}");

        match has_file {
            true => _ = world.import(south, &file_of(&world, north, &Contents::Everything)).unwrap(),
            false => _ = give_up(&mut world, south, "north"),
        }
        world.run_for(ADOPTED_MS);
        assert_eq!((cycles(&world, west, "A"), world.read(west, "C").is_ok()), ("1".into(), has_file));
    }
}

#[test]
fn an_order_goes_to_another_plant_before_its_answer_when_the_only_named_keeper_is_retired() {
    under_many_timers(|mut world| {
        let (north, south) = (world.add_plant("north", &[]), world.enrol("south", Role::Plant));
        let west = world.add_plant("west", &[north]);
        world.set_peers(south, &[north, west]);
        world.config(south).keepers = vec!["north".into()];
        world.start(south).unwrap();
        world.set_distance(south, west, 50);
        world.run_until_quiet();
        assert_eq!(world.order(south, &hold("A")).unwrap().copies, 2);
        world.crash(north);
        world.run_until_quiet();
        retire(&mut world, south, &["north"]);
        world.run_until_quiet();
        assert_eq!(world.order(south, &hold("B")).unwrap().copies, 1);
        assert!(world.read(west, "B").is_ok());
    });
}

#[test]
fn a_tablet_refuses_to_retire_a_plant() {
    let mut world = World::new(1);
    let plant = world.add_plant("plant", &[]);
    let tablet = world.add_tablet("tablet", &[plant]);
    world.run_until_quiet();
    let pending = world.begin(tablet, |core, reply| core.retire(&[], false, reply));
    assert_eq!(world.wait(pending).unwrap_err().kind(), twinlaw_runtime::Code::WrongRole);
}

#[test]
fn a_retirement_at_a_wiped_plant_that_is_cut_off_is_refused_until_it_meets_the_fleet() {
    let (mut world, plant, [dead, other, _, _]) = crate::keepers::fleet();
    world.order(dead, &hold("A")).unwrap();
    world.run_until_quiet();
    world.kill(dead);
    world.isolate(&[plant]);
    world.wipe(plant);
    world.start(plant).unwrap();
    world.import(plant, &file_of(&world, other, &Contents::Everything)).unwrap();
    world.run_for(10_000);
    let retire_unforced = |world: &mut World| {
        let pending = world.begin(plant, |core, reply| core.retire(&["other-0".to_owned()], false, reply));
        world.wait(pending)
    };
    let refusal = retire_unforced(&mut world).unwrap_err();
    assert!(refusal.kind() == twinlaw_runtime::Code::NoMajority && refusal.detail().contains("--force"), "{refusal}");
    world.heal();
    world.run_for(30_000);
    assert_eq!(retire_unforced(&mut world).unwrap().len(), 4);
    world.run_for(30_000);
    assert!([plant, other].into_iter().all(|it| !retire(&mut world, it, &[]).contains("other-0")));
}
