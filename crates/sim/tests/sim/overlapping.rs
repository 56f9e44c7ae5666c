//! What only a tablet has is saved, and nothing is adopted early, also when something else happens in the middle.

use crate::split_fleet::*;
use serde_json::json;
use twinlaw_runtime::{Contents, WorkList};
use twinlaw_sim::{NodeId, World};
use twinlaw_store::Disk;

/// With this, [`record_bulk`] takes about 15 s to send.
const SLOW_BYTES_PER_MS: u64 = 10;

/// Records 200 kB that do not compress well.
fn record_bulk(world: &mut World, tablet: NodeId, part: &str) {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..200 {
        let text: String = std::iter::repeat_with(|| rng.alphanumeric()).take(1_000).collect();
        world.record(tablet, &json!({"kind": "note", "part": part, "text": text}).to_string()).unwrap();
    }
}

/// The tablet syncs with south while north, which is cut off from it, is sending it much of B.
fn sync_with_south_during_a_sync_with_north(fleet: &mut Fleet) {
    let Fleet { ref mut world, north, south, tablet, .. } = *fleet;
    let writer = world.add_tablet("writer", &[]);
    record_bulk(world, writer, "B");
    world.sync(writer, north).unwrap();
    world.timing.bytes_per_ms = SLOW_BYTES_PER_MS;
    let slow = world.begin_sync(tablet, north);
    world.run_for(2_000);
    world.sync(tablet, south).unwrap();
    assert!(slow.poll().is_none());
    world.wait(slow).unwrap();
}

fn has_saved_a_hold_on_a(world: &mut World, plant: NodeId) -> bool {
    world.run_for(5_000);
    let is_read = world.read(plant, "A").is_ok_and(|reading| reading["status"] == "held");
    is_read || world.status(plant).unwrap().exchange.deferred.iter().any(|it| it.loose && it.writer == "south")
}

#[test]
fn a_lane_that_came_during_a_fetch_from_another_plant_is_stated_to_that_one_after_a_restart() {
    let mut fleet = split_fleet();
    fleet.world.order(fleet.south, &hold("A")).unwrap();
    sync_with_south_during_a_sync_with_north(&mut fleet);
    let Fleet { ref mut world, north, tablet, .. } = fleet;
    assert!(!has_saved_a_hold_on_a(world, north));
    world.restart(tablet);
    world.sync(tablet, north).unwrap();
    assert!(has_saved_a_hold_on_a(world, north));
}

#[test]
fn a_whole_history_tablet_gives_a_run_whose_pack_comes_from_elsewhere_during_the_sync() {
    let mut fleet = split_fleet();
    let Fleet { ref mut world, south, tablet, .. } = fleet;
    // It has what both plants have, so neither sync waits for the other to bring that.
    world.set_work_list(tablet, WorkList::All).unwrap();
    world.sync(tablet, south).unwrap();
    world.follow(tablet, &["A"]).unwrap();
    world.order(south, &hold("A")).unwrap();
    world.sync(tablet, south).unwrap();
    world.set_work_list(tablet, WorkList::All).unwrap();
    sync_with_south_during_a_sync_with_north(&mut fleet);
    assert!(has_saved_a_hold_on_a(&mut fleet.world, fleet.north));
}

#[test]
fn a_run_is_not_adopted_while_an_earlier_pack_of_its_writer_is_on_its_way() {
    let Fleet { mut world, north, south, west, tablet } = split_fleet();
    let writer = world.add_tablet("writer", &[]);
    record_bulk(&mut world, writer, "C");
    count(&mut world, writer, "C");
    world.sync(writer, north).unwrap();
    let image = world.backup(north);
    count(&mut world, writer, "A");
    world.sync(writer, north).unwrap();
    world.sync(tablet, north).unwrap();
    world.restore(north, &image);
    world.start(north).unwrap();
    lose_disk(&mut world, writer);
    world.sync(tablet, south).unwrap();
    world.run_for(5_000);
    world.sync(writer, south).unwrap();
    world.timing.bytes_per_ms = SLOW_BYTES_PER_MS;
    world.heal();
    let shows_a = |world: &World| [south, west].into_iter().find(|plant| cycles(world, *plant, "A") == "1");
    assert!(world.run_until(LONG_MS, |world| shows_a(world).is_some()));
    assert_eq!(cycles(&world, shows_a(&world).unwrap(), "C"), "1");
}

#[test]
fn a_run_is_not_adopted_while_its_restored_writer_carries_the_pack_on_its_shelf() {
    let Fleet { mut world, north, south, tablet, .. } = split_fleet();
    let (writer, mut file) = (world.add_tablet("writer", &[]), Vec::new());
    record_bulk(&mut world, writer, "C");
    count(&mut world, writer, "C");
    count(&mut world, writer, "A");
    world.sync(writer, north).unwrap();
    twinlaw_runtime::write_suffix(world.replica(writer), &Contents::Everything, &mut file).unwrap();
    world.sync(tablet, north).unwrap();
    world.set_peers(writer, &[south]);
    [north, writer].into_iter().for_each(|node| lose_disk(&mut world, node));
    world.follow(writer, &["D"]).unwrap();
    world.heal();
    world.run_until_quiet();
    world.timing.bytes_per_ms = SLOW_BYTES_PER_MS;
    assert_eq!(world.import(writer, &file).unwrap().outcome, "carried");
    world.sync(tablet, south).unwrap();
    assert!(world.run_until(LONG_MS, |world| cycles(world, south, "A") == "1"));
    assert_eq!(cycles(&world, south, "C"), "1");
}

#[test]
fn what_is_stuck_is_read_from_the_shelf_again_if_its_staged_copy_is_damaged() {
    let mut fleet = with_orphans();
    let Fleet { ref mut world, south, .. } = fleet;
    world.options(south).store.large_suffix_bytes = 1;
    world.options(south).store.inline_suffix_bytes = 0;
    world.restart(south);
    fleet.hand_over(fleet.tablet, south);
    fleet.world.run_for(5_000);
    let disk = fleet.world.disk(south);
    let is_staged = |name: &String| name.starts_with("temporary") && name != twinlaw_store::NO_ROLLBACK_FILE;
    let staged = Vec::from_iter(disk.list().unwrap().into_iter().filter(is_staged));
    assert_eq!(staged.len(), 2, "the shift, and the lane that it builds on");
    staged.iter().for_each(|name| disk.flip_bit(name, 8 * (disk.open(name).unwrap().size_bytes().unwrap() - 20)));
    fleet.world.restart(fleet.west);
    fleet.world.run_for(100_000);
    fleet.destroy_north();
    fleet.world.run_for(ADOPTED_MS);
    fleet.assert_shift_is_read();
}

#[test]
fn a_held_shift_of_which_no_copy_is_sound_is_fetched_again() {
    let mut fleet = with_orphans();
    let Fleet { ref mut world, south, west, tablet, .. } = fleet;
    world.cut(south, west);
    world.options(south).store.large_suffix_bytes = 50_000;
    world.options(south).store.inline_suffix_bytes = 0;
    world.restart(south);
    record_bulk(world, tablet, "B");
    fleet.hand_over(tablet, south);
    fleet.world.run_for(5_000);
    let disk = fleet.world.disk(south);
    let size_bytes = |name: &String| disk.open(name).unwrap().size_bytes().unwrap();
    let is_copy = |name: &String| !name.starts_with("log") && (100_000..300_000).contains(&size_bytes(name));
    let copies = Vec::from_iter(disk.list().unwrap().into_iter().filter(is_copy));
    assert_eq!(copies.len(), 2, "one is staged and one is on the shelf: {copies:?}");
    // More than the shelf can repair.
    copies.iter().for_each(|name| (50_000..51_000).for_each(|byte| disk.flip_bit(name, 8 * byte)));
    fleet.world.run_for(100_000);
    fleet.hand_over(tablet, south);
    fleet.world.wipe(tablet);
    fleet.destroy_north();
    fleet.world.run_for(ADOPTED_MS);
    fleet.assert_shift_is_read();
}

#[test]
fn a_link_that_opens_while_a_tablet_rests_after_a_full_disk_fetches_its_list_afterwards() {
    let mut world = World::new(1);
    let plant = world.add_plant("plant", &[]);
    let tablet = world.add_tablet("tablet", &[plant]);
    world.follow(tablet, &["A"]).unwrap();
    world.run_until_quiet();
    world.disk(tablet).set_capacity(Some(0));
    world.order(plant, &hold("A")).unwrap();
    world.run_for(20_000);
    // The failure starts a new rest.
    world.sync(tablet, plant).unwrap_err();
    world.drop_connections(tablet, plant);
    world.disk(tablet).set_capacity(None);
    world.run_for(60_000);
    assert_eq!(world.read(tablet, "A").unwrap()["status"], "held");
}

#[test]
fn a_carrier_hands_over_a_pack_that_it_failed_to_remove_once_the_plants_have_lost_it() {
    let mut world = World::new(1);
    let north = world.add_plant("north", &[]);
    let south = world.add_plant("south", &[north]);
    let [writer, carrier] = ["writer", "carrier"].map(|name| world.add_tablet(name, &[]));
    world.follow(carrier, &["B"]).unwrap();
    world.run_until_quiet();
    let images = [north, south].map(|plant| (plant, world.backup(plant)));
    count(&mut world, writer, "A");
    world.sync(writer, carrier).unwrap();
    world.sync(writer, north).unwrap();
    world.run_until_quiet();
    world.disk(carrier).set_capacity(Some(0));
    // Two plants have the pack, so the carrier lets go of it, though its disk takes no write.
    drop(world.sync(carrier, north));
    world.run_for(5_000);
    world.disk(carrier).set_capacity(None);
    world.wipe(writer);
    images.iter().for_each(|(plant, image)| world.restore(*plant, image));
    images.iter().for_each(|(plant, _)| world.start(*plant).unwrap());
    world.run_for(60_000);
    world.sync(carrier, north).unwrap();
    assert_eq!(cycles(&world, north, "A"), "1");
}
