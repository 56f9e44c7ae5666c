//! A tablet goes on delivering to nodes that lack the shifts which it has let go of.

use super::*;

#[test]
fn every_later_shift_is_adopted_after_all_plants_have_lost_what_went() {
    for has_met in [true, false] {
        let (mut world, plants, tablet) = fleet_at(20, &[(Site(0), 2)]);
        world.record(tablet, COUNT).unwrap();
        work(&mut world, tablet, plants[0], 100..100 + u64::from(has_met));
        let backups = Vec::from_iter(plants.iter().map(|plant| world.run_backup(*plant)));
        let_go_of_old(&mut world, tablet, plants[0]);
        plants.iter().zip(&backups).for_each(|(plant, backup)| world.restore(*plant, backup));
        plants.iter().for_each(|plant| world.start(*plant).unwrap());
        for _ in 0..3 {
            world.run_for(20_000);
            let _ = world.sync(tablet, plants[0]);
        }
        for number in 30..90 {
            work(&mut world, tablet, plants[0], number..number + 1);
            world.run_for(10_000);
            assert!(world.read(plants[1], &format!("P{number}")).unwrap()["entries"].as_u64() >= Some(8));
            assert_eq!(world.status(tablet).unwrap().unsent, 0);
        }
        assert_eq!(over(&mut world, tablet), "");
    }
}

#[test]
fn a_whole_history_tablet_that_never_saw_the_writer_carries_its_shift() {
    let (mut world, plants, tablet) = fleet(21);
    let carrier = world.add_tablet("carrier", &[]);
    world.set_work_list(carrier, WorkList::All).unwrap();
    world.record(tablet, COUNT).unwrap();
    let_go_of_old(&mut world, tablet, plants[0]);
    world.record(tablet, &shift(30)).unwrap();
    let _ = world.sync(tablet, carrier);
    for _ in 0..2 {
        let _ = world.sync(carrier, plants[0]);
        world.run_for(3_000);
    }
    assert_eq!(world.read(plants[0], "P30").unwrap()["entries"], 8);
}
