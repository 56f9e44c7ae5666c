//! On whose word a tablet lets go.

use super::*;
use crate::hard_cases::decree;
use twinlaw_history::Decree;

/// The tablet gets a part of its own to let go of, and another tablet's shift to carry.
fn burden(world: &mut World, tablet: NodeId) {
    let writer = world.add_tablet("writer", &[]);
    world.record(writer, &shift(1_000)).unwrap();
    world.sync(writer, tablet).unwrap();
    world.record(tablet, COUNT).unwrap();
}

fn has_let_go(world: &World, tablet: NodeId) -> [bool; 2] {
    let replica = world.replica(tablet);
    [replica.has_let_go_of("old").unwrap(), replica.store().shelf().list().is_empty()]
}

#[test]
fn a_cut_off_pair_assures_of_nothing() {
    let (mut world, plants, tablet) = fleet_at(30, &[(Site(0), 6)]);
    burden(&mut world, tablet);
    plants[..2].iter().for_each(|one| plants[2..].iter().for_each(|other| world.cut(*one, *other)));
    world.run_for(20_000);
    work(&mut world, tablet, plants[0], 0..30);
    assert_eq!(has_let_go(&world, tablet), [false; 2]);
    world.heal();
    world.run_for(70_000);
    work(&mut world, tablet, plants[0], 30..34);
    assert_eq!(has_let_go(&world, tablet), [true; 2]);
}

#[test]
fn plants_that_have_forgotten_another_assure_of_nothing_until_it_is_back_or_revoked() {
    for is_revoked in [false, true] {
        let (mut world, plants, tablet) = fleet_at(31, &[(Site(0), 2)]);
        let backups = Vec::from_iter(plants.iter().map(|plant| world.run_backup(*plant)));
        let far = world.add_plant("far", &plants);
        world.run_for(60_000);
        work(&mut world, tablet, far, 100..101);
        world.restart(tablet);
        world.kill(far);
        plants.iter().zip(&backups).for_each(|(plant, backup)| world.restore(*plant, backup));
        plants.iter().for_each(|plant| world.start(*plant).unwrap());
        world.run_for(10_000);
        // Plants that do not count would assure of nothing in any case.
        world.found(plants[0], true).unwrap();
        world.run_for(60_000);
        burden(&mut world, tablet);
        work(&mut world, tablet, plants[0], 0..30);
        assert_eq!(has_let_go(&world, tablet), [false; 2]);
        if is_revoked {
            let revoke = decree(world.root(), Decree::Revoke { writer: world.identity(far).id(), last: None });
            world.import(plants[0], &revoke).unwrap();
        } else {
            world.start(far).unwrap();
            world.run_for(10_000);
            world.found(plants[0], true).unwrap();
        }
        world.run_for(70_000);
        work(&mut world, tablet, plants[0], 30..34);
        assert_eq!(has_let_go(&world, tablet), [true; 2], "revoked: {is_revoked}");
    }
}

/// The tablet is assured under a large budget, and then starts with a small one.
#[test]
fn what_only_revoked_plants_assured_it_of_stays_and_is_unsent() {
    for is_revoked in [false, true] {
        let (mut world, plants, tablet) = fleet_at(32, &[(Site(0), 2)]);
        world.config(tablet).disk_budget_bytes = Some(3 * BUDGET_BYTES);
        world.restart(tablet);
        world.record(tablet, COUNT).unwrap();
        work(&mut world, tablet, plants[0], 0..35);
        if is_revoked {
            let revoke = decree(world.root(), Decree::Revoke { writer: world.identity(plants[0]).id(), last: None });
            world.import(tablet, &revoke).unwrap();
        }
        world.config(tablet).disk_budget_bytes = Some(BUDGET_BYTES);
        world.restart(tablet);
        world.run_for(10_000);
        assert_eq!(has_let_go(&world, tablet)[0], !is_revoked);
        assert_eq!(world.status(tablet).unwrap().unsent, if is_revoked { 1 + 35 * 8 } else { 0 });
    }
}
