//! A photo travels with the right pack, and a carrier keeps it until a plant has answered for it.

use super::*;
use crate::split_fleet::count;
use twinlaw_runtime::Code;
use twinlaw_runtime::Roles;

fn everything(world: &World, node: NodeId) -> Vec<u8> {
    let mut file = Vec::new();
    twinlaw_runtime::write_suffix(world.replica(node), &Contents::Everything, &mut file).unwrap();
    file
}

/// Each pack of a file, with its length before it.
fn packs(mut file: &[u8]) -> Vec<&[u8]> {
    let next = || file.split_off(..4 + u32::from_be_bytes(*file.first_chunk()?) as usize);
    std::iter::from_fn(next).collect()
}

pub fn without_photos(file: &[u8]) -> Vec<u8> {
    packs(file).into_iter().filter(|pack| pack.len() < 100_000).flatten().copied().collect()
}

#[test]
fn a_carrier_keeps_a_later_seals_photo_that_came_in_an_earlier_parcel() {
    let (mut world, [north, _]) = fleet();
    let [writer, carrier] = tablets(&mut world);
    count(&mut world, writer, "A");
    world.sync(writer, north).unwrap();
    world.run_until_quiet();
    let photo = photograph(&mut world, writer, 1);
    let file = everything(&world, writer);
    world.wipe(writer);
    // The file ends before the pack that cites the photo, as half of a large one may.
    world.import(carrier, &packs(&file).split_last().unwrap().1.concat()).unwrap();
    world.sync(carrier, north).unwrap();
    world.run_until_quiet();
    assert_eq!(carried(&world, carrier), 0);

    world.import(carrier, &without_photos(&file)).unwrap();
    world.sync(carrier, north).unwrap();
    assert!(has_photo(&world, north, photo));
}

#[test]
fn a_plant_asks_a_carrier_once_for_the_lost_photos_of_all_its_writers() {
    let (mut world, [plant]) = fleet();
    let [carrier, writers @ ..] = tablets::<4>(&mut world);
    for (number, writer) in (1..).zip(writers) {
        photograph(&mut world, writer, number);
        world.import(carrier, &without_photos(&everything(&world, writer))).unwrap();
    }
    world.sync(carrier, plant).unwrap();
    world.run_until_quiet();
    assert_eq!((world.sync(carrier, plant).unwrap().round_trips, carried(&world, carrier)), (2, 3));
}

#[test]
fn a_photo_does_not_travel_with_a_pack_that_it_merely_follows_in_a_log() {
    let (mut world, [plant]) = fleet();
    let [writer, other, carrier] = tablets(&mut world);
    lose_a_photo(&mut world, writer, plant);
    repeat(&mut world, writer);
    world.replica(writer).as_tablet().seal(Vec::new()).unwrap();
    let photo = photograph(&mut world, other, 2);
    let file = everything(&world, other);
    world.import(writer, packs(&file).iter().find(|pack| pack.len() > 100_000).unwrap()).unwrap();
    assert!(has_photo(&world, writer, photo));
    assert!(world.sync(writer, carrier).unwrap().bytes_sent < 300_000);
    assert_eq!(unsent(&mut world, writer), 1);
}

/// The plant gets a keyed call's pack without its photo, and the tablet is then restored.
fn lose_a_photo(world: &mut World, writer: NodeId, plant: NodeId) {
    world.follow(writer, &["A", "B"]).unwrap();
    let backup = world.run_backup(writer);
    world.record_with_key(writer, &photo_patch(1).0, Some("crack")).unwrap();
    world.import(plant, &without_photos(&everything(world, writer))).unwrap();
    world.restore(writer, &backup);
    world.start(writer).unwrap();
    world.sync(writer, plant).unwrap();
}

fn repeat(world: &mut World, writer: NodeId) -> PhotoId {
    let (patch, photo) = photo_patch(1);
    assert!(world.record_with_key(writer, &patch, Some("crack")).unwrap().repeated);
    photo
}

#[test]
fn a_repeated_calls_photo_goes_on_from_a_whole_history_tablet() {
    let (mut world, [plant]) = fleet();
    let [writer, whole, carrier] = tablets(&mut world);
    world.set_work_list(whole, WorkList::All).unwrap();
    lose_a_photo(&mut world, writer, plant);
    let photo = repeat(&mut world, writer);
    world.sync(writer, whole).unwrap();
    assert_eq!(unsent(&mut world, whole), 1);
    world.sync(whole, carrier).unwrap();
    world.sync(carrier, plant).unwrap();
    assert!(has_photo(&world, plant, photo));
}

#[test]
fn a_repeated_calls_photo_reaches_a_plant_that_lacks_the_pack_which_cites_it() {
    let (mut world, [north, south]) = fleet();
    world.cut(north, south);
    let [writer] = tablets(&mut world);
    lose_a_photo(&mut world, writer, north);
    let photo = repeat(&mut world, writer);
    world.sync(writer, south).unwrap();
    assert!(has_photo(&world, south, photo));
}

#[test]
fn a_repeated_calls_photo_stays_with_its_pack_in_a_file() {
    let (mut world, [plant, _]) = fleet();
    let [writer, other, carrier, next] = tablets(&mut world);
    lose_a_photo(&mut world, writer, plant);
    // The writer's packs build on one that it carries, so the file has them last.
    count(&mut world, other, "B");
    world.sync(other, writer).unwrap();
    count(&mut world, writer, "B");
    let photo = repeat(&mut world, writer);
    world.import(carrier, &everything(&world, writer)).unwrap();
    // The carrier lets go of the other pack.
    world.sync(other, plant).unwrap();
    world.run_until_quiet();
    world.disk(plant).fail_after(0);
    assert!(world.sync(carrier, plant).is_err());
    world.heal_disk(plant);
    world.run_until_quiet();
    world.sync(carrier, next).unwrap();
    world.sync(next, plant).unwrap();
    assert!(has_photo(&world, plant, photo));
}

#[test]
fn a_photo_that_comes_after_a_plant_has_asked_for_it_is_unsent() {
    for is_by_file in [false, true] {
        let (mut world, [plant]) = fleet();
        let [writer, carrier] = tablets(&mut world);
        let photo = photograph(&mut world, writer, 1);
        let file = everything(&world, writer);
        world.import(carrier, &without_photos(&file)).unwrap();
        world.sync(carrier, plant).unwrap();
        assert_eq!(unsent(&mut world, carrier), 0);
        if is_by_file {
            world.import(carrier, &file).unwrap();
        } else {
            world.sync(writer, carrier).unwrap();
        }
        world.run_until_quiet();
        world.restart(carrier);
        assert_eq!(unsent(&mut world, carrier), 1);
        world.sync(carrier, plant).unwrap();
        world.run_until_quiet();
        world.restart(carrier);
        world.run_until_quiet();
        assert!(has_photo(&world, plant, photo) && unsent(&mut world, carrier) == 0);
    }
}

#[test]
fn a_photo_that_comes_while_a_plant_is_asking_for_it_is_not_let_go() {
    for after_ms in (0..1_000).step_by(50) {
        let (mut world, [north, _]) = fleet();
        let [writer, carrier] = tablets(&mut world);
        let photo = photograph(&mut world, writer, 1);
        let file = everything(&world, writer);
        world.import(carrier, &without_photos(&file)).unwrap();
        world.sync(carrier, north).unwrap();
        world.run_until_quiet();
        world.import(carrier, &without_photos(&file)).unwrap();
        world.set_distance(carrier, north, 100);
        let sync = world.begin_sync(carrier, north);
        world.run_for(after_ms);
        world.import(carrier, &file).unwrap();
        world.wait(sync).unwrap();
        world.run_until_quiet();
        world.sync(carrier, north).unwrap();
        assert!(has_photo(&world, north, photo), "it came after {after_ms} ms");
    }
}

#[test]
fn a_photo_that_a_whole_history_tablet_gets_after_its_pack_is_unsent_and_passed_on() {
    let (mut world, [plant]) = fleet();
    let [writer, whole] = tablets(&mut world);
    world.set_work_list(whole, WorkList::All).unwrap();
    let photo = photograph(&mut world, writer, 1);
    world.import(plant, &without_photos(&everything(&world, writer))).unwrap();
    world.sync(whole, plant).unwrap();
    world.sync(writer, whole).unwrap();
    assert_eq!(unsent(&mut world, whole), 1);
    world.follow(whole, &["B"]).unwrap();
    world.sync(whole, plant).unwrap();
    assert!(has_photo(&world, plant, photo) && unsent(&mut world, whole) == 0);
}

#[test]
fn a_delivered_photo_is_not_unsent_because_a_pack_from_the_plant_cites_it_again() {
    let (mut world, [plant]) = fleet();
    let [writer, whole] = tablets(&mut world);
    world.set_work_list(whole, WorkList::All).unwrap();
    photograph(&mut world, writer, 1);
    world.sync(whole, writer).unwrap();
    for _ in 0..2 {
        photograph(&mut world, writer, 1);
        world.sync(writer, plant).unwrap();
        world.sync(whole, plant).unwrap();
        assert_eq!(unsent(&mut world, whole), 0);
    }
}

#[test]
fn a_photo_of_an_earlier_life_does_not_stay_unsent_at_a_connected_tablet() {
    let (mut world, [plant, _]) = fleet();
    let [tablet, carrier] = tablets(&mut world);
    let photo = photograph(&mut world, tablet, 1);
    [carrier, plant].iter().for_each(|peer| _ = world.sync(tablet, *peer).unwrap());
    world.set_peers(tablet, &[plant]);
    crate::split_fleet::lose_disk(&mut world, tablet);
    world.set_work_list(tablet, WorkList::All).unwrap();
    count(&mut world, tablet, "A");
    world.run_for(60_000);
    assert!(!has_photo(&world, tablet, photo));
    world.sync(carrier, tablet).unwrap();
    world.run_for(60_000);
    assert!(has_photo(&world, tablet, photo));
    assert_eq!(unsent(&mut world, tablet), 0);
    assert!(world.status(tablet).unwrap().exchange.peers.iter().all(|peer| peer.level));
}

/// P7 allows an idle node 300 B/s beside the heartbeats of its links.
#[test]
fn plants_fall_quiet_though_hundreds_of_photos_are_gone_for_good() {
    let [usual, with_loss] = [false, true].map(|is_lost| {
        let (mut world, plants) = fleet::<2>();
        let [writer] = tablets(&mut world);
        count(&mut world, writer, "A");
        world.sync(writer, plants[0]).unwrap();
        for number in 0..260 {
            let attachment = json!({"name": "view.jpg", "type": "image/jpeg", "base64": format!("{number:04}")});
            let patch = json!({"kind": "note", "part": "A", "text": "see", "attachment": attachment});
            world.record(writer, &patch.to_string()).unwrap();
        }
        let file = everything(&world, writer);
        world.wipe(writer);
        // The last pack cites the photos.
        world.import(plants[0], if is_lost { packs(&file).pop().unwrap() } else { &file }).unwrap();
        // The back-off has reached its limit by then.
        world.run_for(400_000);
        assert_eq!(plants.map(|plant| world.status(plant).unwrap().photos_missing), [if is_lost { 260 } else { 0 }; 2]);
        let before = world.bytes_sent();
        world.run_for(128_000);
        (world.bytes_sent() - before) / 128 / 2
    });
    assert!(with_loss <= usual + 300, "it goes on asking: a plant sends {with_loss} B/s, and {usual} with no loss");
}

#[test]
fn a_lost_photo_of_a_deferred_shift_costs_each_sync_one_short_question_until_it_turns_up() {
    let (mut world, [plant]) = fleet();
    let [writer] = tablets(&mut world);
    count(&mut world, writer, "A");
    world.sync(writer, plant).unwrap();
    let backup = world.run_backup(writer);
    count(&mut world, writer, "A");
    world.replica(writer).as_tablet().seal(Vec::new()).unwrap();
    let photo = photograph(&mut world, writer, 1);
    let file = everything(&world, writer);
    let last = packs(&without_photos(&file)).pop().unwrap().to_vec();
    assert_eq!(world.import(plant, &last).unwrap_err().kind(), Code::Deferred);
    world.restore(writer, &backup);
    world.start(writer).unwrap();
    world.sync(writer, plant).unwrap();
    let synced = world.sync(writer, plant).unwrap();
    assert!(synced.round_trips == 2 && synced.bytes_sent + synced.bytes_received < 900, "{synced:?}");
    world.import(writer, packs(&file).iter().find(|pack| pack.len() > 100_000).unwrap()).unwrap();
    world.sync(writer, plant).unwrap();
    assert!(has_photo(&world, plant, photo));
}

#[test]
fn a_photo_that_came_after_its_pack_is_unsent_though_the_tablet_is_killed_at_once() {
    for (follows_all, was_whole, is_by_file) in
        [(true, true, false), (true, true, true), (false, true, true), (false, false, false), (false, false, true)]
    {
        let (mut world, [plant]) = fleet();
        let [writer, carrier] = tablets(&mut world);
        let photo = photograph(&mut world, writer, 1);
        let file = everything(&world, writer);
        was_whole.then(|| world.set_work_list(carrier, WorkList::All).unwrap());
        world.import(carrier, &without_photos(&file)).unwrap();
        world.sync(carrier, plant).unwrap();
        (!follows_all).then(|| world.follow(carrier, &["B"]).unwrap());
        world.run_until_quiet();
        let marks = world.replica(carrier).note("marks").unwrap();
        if is_by_file {
            world.import(carrier, &file).unwrap();
        } else {
            world.sync(writer, carrier).unwrap();
        }
        world.run_until_quiet();
        world.replica(carrier).set_note("marks", Some(&marks)).unwrap();
        world.crash(carrier);
        world.start(carrier).unwrap();
        assert_eq!(unsent(&mut world, carrier), 1, "{follows_all} {was_whole} {is_by_file}");
        world.sync(carrier, plant).unwrap();
        assert!(has_photo(&world, plant, photo) && unsent(&mut world, carrier) == 0);
    }
}

#[test]
fn a_repeated_calls_photo_is_unsent_for_its_part() {
    let (mut world, [plant]) = fleet();
    let [writer] = tablets(&mut world);
    lose_a_photo(&mut world, writer, plant);
    repeat(&mut world, writer);
    for _ in 0..2 {
        let (delivered, mut parts) = (world.status(writer).unwrap().exchange.delivered, Vec::new());
        world
            .replica(writer)
            .as_tablet()
            .unsent_by_part(&delivered, |part, count| parts.push((part.to_owned(), count)))
            .unwrap();
        assert_eq!(parts, [("A".to_owned(), 1)]);
        world.replica(writer).as_tablet().seal(Vec::new()).unwrap();
    }
}
