//! A tablet goes on delivering to nodes that lack the shifts which it has let go of.

use super::*;
use twinlaw_runtime::Roles;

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
        world.found(plants[0], true).unwrap();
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

#[test]
fn a_carrier_drops_adopted_shifts_once_two_sites_have_them_with_their_photos() {
    let (mut world, plants, tablet) = fleet(22);
    let carrier = world.add_tablet("carrier", &[]);
    world.record(tablet, COUNT).unwrap();
    let backups = Vec::from_iter(plants.iter().map(|plant| world.run_backup(*plant)));
    let_go_of_old(&mut world, tablet, plants[0]);
    plants.iter().zip(&backups).for_each(|(plant, backup)| world.restore(*plant, backup));
    plants.iter().for_each(|plant| world.start(*plant).unwrap());
    world.found(plants[0], true).unwrap();
    let carry = |world: &mut World, seed| {
        let (patch, photo) = crate::delivery::photo_patch(seed);
        world.record(tablet, &patch).unwrap();
        world.sync(tablet, carrier).unwrap();
        for _ in 0..4 {
            world.run_for(20_000);
            let _ = (world.sync(carrier, plants[0]), world.sync(tablet, plants[0]));
        }
        (photo, world.status(carrier).unwrap().exchange.shelved)
    };
    assert_eq!(carry(&mut world, 1).1, 0);
    world.kill(plants[2]);
    let (photo, shelved) = carry(&mut world, 2);
    assert_ne!(shelved, 0, "only one site has it");
    world.start(plants[2]).unwrap();
    assert_eq!(carry(&mut world, 3).1, 0);
    world.replica(plants[2]).photo(photo).unwrap();
}

#[test]
fn a_lost_tick_is_adopted_while_the_shifts_of_its_plants_backlog_count_as_spreading() {
    let (mut world, plants, tablet) = fleet_at(23, &[(Site(0), 3)]);
    let (lost, backup) = (plants[2], world.run_backup(plants[2]));
    (world.config(lost).tuning.flood_suffixes, world.config(lost).tuning.lag_ticks) = (2, 8);
    world.follow(tablet, &["old"]).unwrap();
    for number in 0..4 {
        let other = world.add_tablet(&format!("other-{number}"), &[]);
        world.record(other, &String::from_iter((0..8).map(|it| shift(8 * number + it)))).unwrap();
        world.sync(other, plants[0]).unwrap();
    }
    (0..30).for_each(|number| _ = world.order(plants[0], &hold(&format!("H{number}"))).unwrap());
    world.isolate(&[lost, tablet]);
    world.run_for(20_000);
    world.order(lost, &hold("old")).unwrap();
    world.sync(tablet, lost).unwrap();
    world.record(tablet, COUNT).unwrap();
    world.restore(lost, &backup);
    world.heal();
    world.start(lost).unwrap();
    for _ in 0..3 {
        world.run_for(20_000);
        let _ = world.sync(tablet, lost);
    }
    assert_eq!(world.read(plants[0], "old").unwrap()["counters"]["c"], "1");
}

#[test]
fn it_keeps_its_log_if_the_files_of_the_next_one_are_removed() {
    let (mut world, plants, tablet) = fleet(24);
    world.config(tablet).disk_budget_bytes = Some(3 * BUDGET_BYTES);
    world.restart(tablet);
    work(&mut world, tablet, plants[0], 0..35);
    world.record(tablet, COUNT).and_then(|_| world.replica(tablet).as_tablet().seal(Vec::new())).unwrap();
    world.config(tablet).disk_budget_bytes = Some(BUDGET_BYTES);
    world.restart(tablet);
    let drafted = |world: &World| {
        Vec::from_iter(world.disk(tablet).list().unwrap().into_iter().filter(|name| name.starts_with("successor")))
    };
    assert!(world.run_until(5_000, |world| !drafted(world).is_empty()));
    drafted(&world).iter().for_each(|name| world.disk(tablet).remove(name).unwrap());
    world.run_for(5_000);
    world.restart(tablet);
    world.sync(tablet, plants[0]).unwrap();
    assert_eq!(world.read(plants[0], "old").unwrap()["counters"]["c"], "1");
    assert!(world.replica(tablet).has_let_go_of("P0").unwrap());
}

/// The tablet's last shift is a pack with no entries, and it has let go of all before that.
fn let_go_of_every_shift(world: &mut World, tablet: NodeId, plant: NodeId) {
    world.config(tablet).disk_budget_bytes = Some(4_096);
    world.restart(tablet);
    world.record(tablet, COUNT).unwrap();
    work(world, tablet, plant, 0..1);
    for _ in 0..4 {
        world.sync(tablet, plant).unwrap();
        world.run_for(5_000);
    }
    assert!(["old", "P0"].iter().all(|part| world.replica(tablet).has_let_go_of(part).unwrap()));
}

#[test]
fn no_sync_succeeds_at_a_plant_that_has_yet_to_get_what_went() {
    let (mut world, plants, tablet) = fleet(25);
    world.isolate(&[plants[1]]);
    world.run_for(20_000);
    let_go_of_every_shift(&mut world, tablet, plants[0]);
    world.heal();
    world.isolate(&[plants[1], tablet]);
    for _ in 0..4 {
        assert_eq!(world.sync(tablet, plants[1]).unwrap_err().kind(), Code::Deferred);
        world.run_for(20_000);
    }
    world.heal();
    world.run_for(20_000);
    world.sync(tablet, plants[1]).unwrap();
    assert_eq!(world.read(plants[1], "old").unwrap()["counters"]["c"], "1");
}

#[test]
fn a_plant_remembers_that_what_went_is_gone_for_good() {
    for keeps_its_note in [true, false] {
        let (mut world, plants, tablet) = fleet(26);
        let backups = Vec::from_iter(plants.iter().map(|plant| world.run_backup(*plant)));
        let_go_of_every_shift(&mut world, tablet, plants[0]);
        plants.iter().zip(&backups).for_each(|(plant, backup)| world.restore(*plant, backup));
        plants.iter().for_each(|plant| world.start(*plant).unwrap());
        for _ in 0..3 {
            world.run_for(20_000);
            let _ = world.sync(tablet, plants[0]);
        }
        world.run_for(20_000);
        if !keeps_its_note {
            world.replica(plants[0]).set_note("closed-gaps", None).unwrap();
        }
        world.restart(plants[0]);
        assert!(world.run_until(60_000, |world| world.replica(plants[0]).is_ready()));
        world.kill(plants[2]);
        world.run_for(40_000);
        assert_eq!(world.sync(tablet, plants[0]).is_ok(), keeps_its_note);
    }
}

#[test]
fn an_idle_tablet_syncs_again_once_what_went_is_gone_for_good() {
    let (mut world, plants, tablet) = fleet(26);
    let backups = Vec::from_iter(plants.iter().map(|plant| world.run_backup(*plant)));
    let_go_of_every_shift(&mut world, tablet, plants[0]);
    plants.iter().zip(&backups).for_each(|(plant, backup)| world.restore(*plant, backup));
    plants.iter().for_each(|plant| world.start(*plant).unwrap());
    for plant in [plants[0], plants[0], plants[2]] {
        for _ in 0..2 {
            world.run_for(20_000);
            let _ = world.sync(tablet, plant);
        }
        world.run_for(20_000);
        world.sync(tablet, plant).unwrap();
        world.restart(plant);
    }
}

#[test]
fn a_start_keeps_an_imported_copy_of_the_last_shift_that_went() {
    let (mut world, plants, tablet) = fleet(23);
    world.record(tablet, COUNT).unwrap();
    let_go_of_old(&mut world, tablet, plants[0]);
    let mut file = Vec::new();
    twinlaw_runtime::write_suffix(world.replica(plants[0]), &twinlaw_runtime::Contents::Everything, &mut file).unwrap();
    world.import(tablet, &file).unwrap();
    let (log, me) = (world.replica(tablet).store().snapshot(), world.identity(tablet).id());
    let last_gone = log.let_go_through(me, log.tips(me)[0]).unwrap();
    drop(log);
    let is_shelved = |world: &World| {
        let shelf = world.replica(tablet).store().shelf();
        let packs = shelf.list().into_iter().flat_map(|suffix| shelf.packs_of(suffix.id));
        packs
            .map(|pack| twinlaw_history::Pack::parse(pack.unwrap(), world.root().fleet()).unwrap())
            .any(|pack| pack.seal().is_some_and(|seal| seal.writer == me && seal.number == last_gone))
    };
    assert!(is_shelved(&world));
    let backup = world.run_backup(tablet);
    world.restore(tablet, &backup);
    world.start(tablet).unwrap();
    assert!(is_shelved(&world), "the shift is in neither its log nor its shelf");
}
