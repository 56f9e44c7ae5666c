//! A tablet delivers all that it acknowledged, and says truly how far that has got.

mod between_tablets;
mod carriers;
mod files;
pub mod photos;
mod resuming;
mod revoked;

use serde_json::json;
use twinlaw_history::{Domain, PhotoId};
use twinlaw_runtime::Roles;
use twinlaw_runtime::{Contents, WorkList};
use twinlaw_sim::{NodeId, World};

const COUNT: &str = r#"{"kind":"count","part":"A","counter":"cycles","delta":1}"#;
const HOLD: &str = r#"{"key":"h1","by":"quality","steps":[{"kind":"hold","part":"A","ref":"H-1","text":"check"}]}"#;

pub fn fleet<const N: usize>() -> (World, [NodeId; N]) {
    let mut world = World::new(1);
    let first = world.add_plant("plant-0", &[]);
    let plants = std::array::from_fn(|n| if n == 0 { first } else { world.add_plant(&format!("plant-{n}"), &[first]) });
    world.run_until_quiet();
    (world, plants)
}

fn tablets<const N: usize>(world: &mut World) -> [NodeId; N] {
    std::array::from_fn(|n| world.add_tablet(&format!("tablet-{n}"), &[]))
}

/// A note on part A with a photo that does not compress.
pub fn photo_patch(seed: u64) -> (String, PhotoId) {
    use base64::Engine;
    let mut bytes = vec![0; 200_000];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    let base64 = base64::prelude::BASE64_STANDARD.encode(&bytes);
    let attachment = json!({"name": "view.jpg", "type": "image/jpeg", "base64": base64});
    let patch = json!({"kind": "note", "part": "A", "text": "see", "attachment": attachment});
    (patch.to_string(), PhotoId(Domain::Photo.hash(&bytes)))
}

fn photograph(world: &mut World, tablet: NodeId, seed: u64) -> PhotoId {
    let (patch, photo) = photo_patch(seed);
    world.record(tablet, &patch).unwrap();
    photo
}

fn has_photo(world: &World, node: NodeId, id: PhotoId) -> bool {
    world.replica(node).photo(id).is_ok()
}

fn unsent(world: &mut World, tablet: NodeId) -> u64 {
    world.status(tablet).unwrap().unsent
}

fn carried(world: &World, tablet: NodeId) -> usize {
    world.replica(tablet).store().shelf().list().len()
}

#[test]
fn photos_are_unsent_until_a_plant_has_them() {
    let (mut world, [plant]) = fleet();
    let tablet = world.add_tablet("tablet", &[]);
    let photos = [1, 2, 3].map(|seed| photograph(&mut world, tablet, seed));
    assert_eq!(unsent(&mut world, tablet), 6);

    let disk = world.disk(plant).clone();
    disk.set_capacity(Some(disk.used_bytes() + 100_000));
    assert!(world.sync(tablet, plant).is_err());
    assert_eq!(world.read(plant, "A").unwrap()["entries"], 3);
    assert_eq!(unsent(&mut world, tablet), 3);
    world.run_until_quiet();
    world.restart(tablet);
    assert_eq!(unsent(&mut world, tablet), 3);

    world.heal_disk(plant);
    world.sync(tablet, plant).unwrap();
    assert!(photos.iter().all(|id| has_photo(&world, plant, *id)));
    assert_eq!(unsent(&mut world, tablet), 0);
}

#[test]
fn a_carrier_keeps_photos_until_two_plants_have_them() {
    let (mut world, [north, south]) = fleet();
    let (writer, carrier) = (world.add_tablet("writer", &[]), world.add_tablet("carrier", &[]));
    let photo = photograph(&mut world, writer, 1);
    world.sync(writer, carrier).unwrap();
    world.kill(writer);
    // There is room for the pack, but not for the photo.
    let disk = world.disk(south).clone();
    disk.set_capacity(Some(disk.used_bytes() + 100_000));
    for _ in 0..3 {
        world.sync(carrier, north).unwrap();
        world.run_until_quiet();
    }
    assert!(world.read(south, "A").is_ok() && has_photo(&world, north, photo) && !has_photo(&world, south, photo));
    assert_eq!(carried(&world, carrier), 1);

    world.heal_disk(south);
    for _ in 0..2 {
        world.sync(carrier, north).unwrap();
        world.run_until_quiet();
    }
    assert!(has_photo(&world, south, photo));
    assert_eq!(carried(&world, carrier), 0);
}

#[test]
fn a_photo_that_is_gone_for_good_does_not_keep_a_carrier_from_letting_go() {
    let (mut world, [north, _]) = fleet();
    let (writer, carrier) = (world.add_tablet("writer", &[]), world.add_tablet("carrier", &[]));
    let photo = photograph(&mut world, writer, 1);
    world.begin_sync(writer, north);
    assert!(world.run_until(10_000, |world| world.read(north, "A").is_ok()));
    world.wipe(writer);
    world.start(writer).unwrap();
    world.record(writer, COUNT).unwrap();
    world.sync(writer, carrier).unwrap();
    for _ in 0..3 {
        world.sync(carrier, north).unwrap();
        world.run_until_quiet();
    }
    assert!(!has_photo(&world, north, photo));
    assert_eq!(carried(&world, carrier), 0);
}

#[test]
fn the_photos_in_a_deferred_file_are_kept_though_its_packs_come_by_another_way() {
    let (mut world, [north, south]) = fleet();
    let tablet = world.add_tablet("tablet", &[]);
    world.cut(north, south);
    world.order(north, HOLD).unwrap();
    world.follow(tablet, &["A"]).unwrap();
    world.sync(tablet, north).unwrap();
    let (photo, mut file) = (photograph(&mut world, tablet, 1), Vec::new());
    twinlaw_runtime::write_suffix(world.replica(tablet), &Contents::Everything, &mut file).unwrap();
    assert!(world.import(south, &file).is_err(), "it lacks the hold");
    assert!(has_photo(&world, south, photo), "the photo needs no cause");
    world.begin_sync(tablet, north);
    assert!(world.run_until(10_000, |world| world.read(north, "A").unwrap()["entries"] == 3));
    world.wipe(tablet);
    world.heal();
    world.run_for(60_000);
    assert!(has_photo(&world, south, photo) && has_photo(&world, north, photo));
}

#[test]
fn a_restored_tablet_with_two_branches_says_when_both_are_at_a_plant() {
    let (mut world, [plant]) = fleet();
    let tablet = world.add_tablet("tablet", &[]);
    world.set_work_list(tablet, WorkList::All).unwrap();
    let backup = world.run_backup(tablet);
    for _ in 0..3 {
        world.record(tablet, COUNT).unwrap();
        world.sync(tablet, plant).unwrap();
    }
    world.restore(tablet, &backup);
    world.start(tablet).unwrap();
    world.record(tablet, COUNT).unwrap();
    world.sync(tablet, plant).unwrap();
    assert_eq!(unsent(&mut world, tablet), 0);
    world.record(tablet, COUNT).unwrap();
    world.replica(tablet).as_tablet().seal(Vec::new()).unwrap();
    assert_eq!(unsent(&mut world, tablet), 1, "it is on the shorter branch");
}

/// The file has the photographer's pack after the one that it builds on, and so away from its photo.
#[test]
fn a_carrier_keeps_a_photo_from_a_file_with_the_pack_that_cites_it() {
    let (mut world, [north, _]) = fleet();
    let [first, second, carrier] = ["first", "second", "carrier"].map(|name| world.add_tablet(name, &[]));
    world.record(first, COUNT).unwrap();
    world.sync(first, second).unwrap();
    let (photo, mut file) = (photograph(&mut world, second, 1), Vec::new());
    twinlaw_runtime::write_suffix(world.replica(second), &Contents::Everything, &mut file).unwrap();
    world.import(carrier, &file).unwrap();
    world.wipe(second);
    world.sync(first, north).unwrap();
    world.run_until_quiet();
    // The plant takes nothing more, but says that two plants have the first pack.
    world.disk(north).fail_after(0);
    assert!(world.sync(carrier, north).is_err());
    world.run_until_quiet();
    assert_eq!(carried(&world, carrier), 1);
    world.heal_disk(north);
    world.sync(carrier, north).unwrap();
    assert!(has_photo(&world, north, photo));
}

#[test]
fn a_repeated_call_saves_the_photo_that_was_lost_with_a_restore() {
    let (mut world, [plant]) = fleet();
    let tablet = world.add_tablet("tablet", &[]);
    world.follow(tablet, &["A"]).unwrap();
    let (backup, (patch, photo)) = (world.run_backup(tablet), photo_patch(1));
    world.record_with_key(tablet, &patch, Some("crack")).unwrap();
    world.begin_sync(tablet, plant);
    assert!(world.run_until(10_000, |world| world.read(plant, "A").is_ok()));
    world.restore(tablet, &backup);
    world.start(tablet).unwrap();
    world.sync(tablet, plant).unwrap();
    assert!(!has_photo(&world, plant, photo));

    assert!(world.record_with_key(tablet, &patch, Some("crack")).unwrap().repeated);
    world.restart(tablet);
    assert_eq!(unsent(&mut world, tablet), 1);
    world.replica(tablet).as_tablet().seal(Vec::new()).unwrap();
    assert_eq!(unsent(&mut world, tablet), 1);
    world.sync(tablet, plant).unwrap();
    assert!(has_photo(&world, plant, photo));
    assert_eq!(world.read(plant, "A").unwrap()["entries"], 1);
}

fn file_for(world: &World, sender: NodeId, receiver: NodeId) -> Vec<u8> {
    let (contents, mut file) = (Contents::Beyond(world.replica(receiver).frontier().unwrap()), Vec::new());
    twinlaw_runtime::write_suffix(world.replica(sender), &contents, &mut file).unwrap();
    file
}

#[test]
fn a_file_has_the_photos_of_packs_that_its_receiver_got_without_them() {
    let (mut world, [here, there]) = fleet();
    world.cut(here, there);
    let [writer, whole] = ["writer", "whole"].map(|name| world.add_tablet(name, &[]));
    let photo = photograph(&mut world, writer, 1);
    world.sync(writer, here).unwrap();
    world.set_work_list(whole, WorkList::All).unwrap();
    [here, there].iter().for_each(|plant| _ = world.sync(whole, *plant).unwrap());
    assert!(world.read(there, "A").is_ok() && !has_photo(&world, there, photo));
    world.import(there, &file_for(&world, here, there)).unwrap();
    assert!(has_photo(&world, there, photo));
}

#[test]
fn a_plants_file_has_the_shifts_that_it_has_deferred_until_they_are_adopted() {
    use crate::split_fleet::{ADOPTED_MS, cycles, with_orphans};
    for is_adopted in [false, true] {
        let mut fleet = with_orphans();
        let photo = photograph(&mut fleet.world, fleet.tablet, 1);
        fleet.hand_over(fleet.tablet, fleet.south);
        let mut receiver = fleet.north;
        if is_adopted {
            fleet.destroy_north();
            fleet.world.run_for(ADOPTED_MS);
            receiver = fleet.world.add_plant("apart", &[]);
            fleet.world.run_until_quiet();
        }
        let world = &mut fleet.world;
        world.import(receiver, &file_for(world, fleet.south, receiver)).unwrap();
        assert!(cycles(world, receiver, "B") == "1" && has_photo(world, receiver, photo));
    }
}

#[test]
fn sites_that_trade_files_do_not_multiply_a_deferred_shifts_photo() {
    let mut fleet = crate::split_fleet::with_orphans();
    photograph(&mut fleet.world, fleet.tablet, 1);
    fleet.hand_over(fleet.tablet, fleet.south);
    let (world, here) = (&mut fleet.world, fleet.south);
    let there = world.add_plant("apart", &[]);
    world.run_for(1_000);
    let mut sizes = Vec::new();
    for (from, to) in [(here, there), (there, here)].repeat(4) {
        let file = file_for(world, from, to);
        assert_eq!(world.import(to, &file).unwrap_err().kind(), twinlaw_runtime::Code::Deferred);
        sizes.push(file.len());
    }
    let photo_bytes = photo_patch(1).0.len() * 3 / 4;
    assert!(sizes.iter().all(|size| *size < photo_bytes * 3 / 2) && sizes[5] == sizes[7], "{sizes:?}");
}

#[test]
fn a_restored_tablets_file_has_all_of_its_shorter_branch() {
    let (mut world, [plant]) = fleet();
    let tablet = world.add_tablet("tablet", &[]);
    let backup = world.run_backup(tablet);
    let seal_shifts = |world: &mut World, shifts| {
        for _ in 0..shifts {
            world.record(tablet, COUNT).unwrap();
            world.replica(tablet).as_tablet().seal(Vec::new()).unwrap();
        }
        world.import(plant, &file_for(world, tablet, plant)).unwrap().entries
    };
    assert_eq!(seal_shifts(&mut world, 5), 5);
    world.restore(tablet, &backup);
    world.start(tablet).unwrap();
    assert_eq!(seal_shifts(&mut world, 2), 2);
}

#[test]
fn one_file_has_all_of_another_writers_shorter_branch() {
    for (common, longer) in [(0, 5), (0, 25), (2, 25)] {
        let (mut world, [here, there]) = fleet();
        world.cut(here, there);
        let tablet = world.add_tablet("tablet", &[]);
        for _ in 0..common {
            world.record(tablet, COUNT).unwrap();
            [here, there].iter().for_each(|plant| _ = world.sync(tablet, *plant).unwrap());
        }
        let backup = world.run_backup(tablet);
        for (plant, shifts) in [(there, longer), (here, 3)] {
            world.restore(tablet, &backup);
            world.start(tablet).unwrap();
            for _ in 0..shifts {
                world.record(tablet, COUNT).unwrap();
                world.sync(tablet, plant).unwrap();
            }
        }
        world.import(there, &file_for(&world, here, there)).unwrap();
        assert_eq!(world.read(there, "A").unwrap()["counters"]["cycles"], (common + longer + 3).to_string());
    }
}

#[test]
fn a_file_repeats_little_of_a_chain_in_which_its_receiver_is_further_on() {
    let (mut world, [here, there]) = fleet();
    world.cut(here, there);
    let tablet = world.add_tablet("tablet", &[]);
    for shift in 0..60 {
        world.record(tablet, COUNT).unwrap();
        [there, here][..if shift < 30 { 2 } else { 1 }].iter().for_each(|it| _ = world.sync(tablet, *it).unwrap());
        let (spool, writer) =
            (world.spool(there, &file_for(&world, here, there)).unwrap(), world.identity(tablet).id());
        let heads = spool.heads(world.identity(tablet).fleet()).map(Result::unwrap);
        let repeated = heads.filter(|head| head.seal().is_some_and(|seal| seal.writer == writer)).count();
        assert!(repeated <= usize::saturating_sub(shift, 29) / 8, "{repeated} packs after shift {shift}");
    }
}

#[test]
fn a_restored_tablets_last_delivery_is_on_its_shorter_branch() {
    let (mut world, [plant]) = fleet();
    let tablet = world.add_tablet("tablet", &[]);
    let backup = world.run_backup(tablet);
    let [before, after] = [5, 1].map(|shifts| {
        world.restore(tablet, &backup);
        world.start(tablet).unwrap();
        for _ in 0..shifts {
            world.record(tablet, COUNT).unwrap();
            world.sync(tablet, plant).unwrap();
        }
        world.run_for(60_000);
        world.replica(plant).writers().unwrap().into_iter().find_map(|writer| writer.witness).unwrap().at_ms
    });
    assert!(after > before + 50_000, "{before} {after}");
}

#[test]
fn a_release_from_before_a_part_joined_the_list_counts_for_nothing_until_a_plant_is_met() {
    for list in [WorkList::Parts(["A", "C"].map(str::to_owned).into()), WorkList::All] {
        let (mut world, [plant]) = fleet();
        let tablet = world.add_tablet("tablet", &[]);
        let line = json!({"characteristic": "C1", "required": false});
        let revise = |part| json!({"kind": "revise", "part": part, "revision": "1", "characteristics": [line]});
        let release = |part| json!({"kind": "release", "part": part});
        let steps = [
            revise("A"),
            revise("C"),
            release("C"),
            json!({"kind": "install", "part": "C", "assembly": "A"}),
            release("A"),
        ];
        world.order(plant, &json!({"key": "k", "by": "quality", "steps": steps}).to_string()).unwrap();
        let status = |world: &World| {
            let reading = world.replica(tablet).deep_reading("A", &twinlaw_runtime::At::Latest).unwrap();
            serde_json::from_slice::<serde_json::Value>(&reading).unwrap()["status"].clone()
        };
        world.follow(tablet, &["A", "C"]).unwrap();
        world.sync(tablet, plant).unwrap();
        let backup = world.run_backup(tablet);
        world.follow(tablet, &["A"]).unwrap();
        world.set_work_list(tablet, list).unwrap();
        assert_eq!(status(&world), "in-work");
        world.restart(tablet);
        assert_eq!(status(&world), "in-work");
        world.sync(tablet, plant).unwrap();
        assert_eq!(status(&world), "released");
        world.restore(tablet, &backup);
        world.start(tablet).unwrap();
        assert_eq!(status(&world), "in-work");
        world.sync(tablet, plant).unwrap();
        assert_eq!(status(&world), "released");
    }
}

#[test]
fn a_tablet_is_not_level_while_it_cannot_save_what_its_plant_has() {
    for list in [WorkList::Parts(["A".to_owned()].into()), WorkList::All] {
        let (mut world, [plant]) = fleet();
        let tablet = world.add_tablet("tablet", &[plant]);
        world.set_work_list(tablet, list).unwrap();
        let is_level_after = |world: &mut World, duration_ms| {
            world.run_for(duration_ms);
            world.status(tablet).unwrap().exchange.peers[0].level
        };
        assert!(is_level_after(&mut world, 5_000));
        world.disk(tablet).fail_after(0);
        world.order(plant, HOLD).unwrap();
        (0..20).for_each(|_| assert!(!is_level_after(&mut world, 5_000)));
        world.heal_disk(tablet);
        assert!(is_level_after(&mut world, 40_000));
        assert_eq!(world.read(tablet, "A").unwrap()["status"], "held");
    }
}

#[test]
fn a_connected_tablet_is_asked_again_for_lanes_that_a_failed_sync_did_not_save() {
    let (mut world, [north, south]) = fleet();
    world.cut(north, south);
    // The tablet must not fetch the hold from beyond the cut before the disk fails.
    world.tuning.fallback_ms = 3_600_000;
    let tablet = world.add_tablet("tablet", &[south]);
    world.follow(tablet, &["A"]).unwrap();
    world.order(north, HOLD).unwrap();
    world.run_until_quiet();
    world.sync(tablet, north).unwrap();
    world.kill(north);
    world.run_for(500);
    world.disk(south).fail_after(0);
    assert!(world.sync(tablet, south).is_err());
    world.heal_disk(south);
    world.run_for(60_000);
    assert_eq!(carried(&world, south), 1);
}

#[test]
fn a_running_plant_gets_a_damaged_photo_back_from_a_peer() {
    let (mut world, [hurt, sound]) = fleet();
    world.options(hurt).store.checkpoint_bytes = 1;
    let tablet = world.add_tablet("tablet", &[sound]);
    let photo = photograph(&mut world, tablet, 1);
    world.run_until_quiet();
    // The first start makes a checkpoint, so the second reads none of the photo.
    for _ in 0..2 {
        world.restart(hurt);
        world.run_until_quiet();
    }
    world.disk(hurt).lose_sector_of("log", 100_000);
    assert!(!has_photo(&world, hurt, photo));
    // A real node opens its store again by itself.
    assert!(world.run_until(60_000, |world| world.replica(hurt).store().is_stuck()));
    world.restart(hurt);
    assert!(world.run_until(60_000, |world| has_photo(world, hurt, photo)));
}

#[test]
fn a_tablets_status_tells_of_a_full_disk_until_there_is_room() {
    let (mut world, [_]) = fleet();
    let [tablet] = tablets(&mut world);
    world.disk(tablet).set_capacity(Some(world.disk(tablet).used_bytes()));
    world.record(tablet, &photo_patch(1).0).unwrap_err();
    assert!(world.status(tablet).unwrap().disk_problem.unwrap().contains("full"));
    world.disk(tablet).set_capacity(Some(1 << 30));
    assert_eq!(world.status(tablet).unwrap().disk_problem, None);
}
