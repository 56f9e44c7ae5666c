//! In a finalised fleet with archives, a photo goes to plants at two sites and into the archives, and any plant can give it.

use crate::delivery::photo_patch;
use crate::eras::{archive, run_for, work};
use std::collections::BTreeSet;
use twinlaw_archive::{Fault, Place};
use twinlaw_history::{Domain, Formats, Item, PhotoId, Role, seal_suffix};
use twinlaw_runtime::folder::Archived;
use twinlaw_runtime::{Archiving, At, Code, Contents, ExportRequest, Roles};
use twinlaw_sim::{NodeId, Site, World};

const PHOTO_BYTES: u64 = 200_000;
const ARCHIVING: Archiving = Archiving { budget_bytes: 4 << 20, copies_min: 2, shape: SHAPE };
const SHAPE: twinlaw_archive::Shape =
    twinlaw_archive::Shape { node_bytes: 300, page_bytes: 2_000, volume_block_bytes: 1_500, object_bytes: 3_000 };

/// Two plants at each of three sites, and a tablet. Those for which `has_archive` says so have two archives.
fn unfinalised(has_archive: impl Fn(usize) -> bool, archiving: Archiving) -> (World, [NodeId; 6], NodeId) {
    let mut world = World::new(1);
    let plants: [_; 6] = std::array::from_fn(|index| world.enrol(&format!("plant-{index}"), Role::Plant));
    for (index, plant) in plants.into_iter().enumerate() {
        world.place(&[plant], Site(20 * (index / 2) as u64));
        if has_archive(index) {
            world.give_archive(plant, &[0, 1], archiving);
        }
        world.set_peers(plant, &plants);
    }
    plants.iter().for_each(|plant| world.start(*plant).unwrap());
    let tablet = world.add_tablet("tablet", &[]);
    world.run_for(60_000);
    (world, plants, tablet)
}

fn finalise(world: &mut World, plant: NodeId) {
    let mut file = Vec::new();
    seal_suffix(world.root(), None, [Item::Decree(Formats::FINALISED.decree())], false).unwrap()[0]
        .append_to(&mut file);
    world.import(plant, &file).unwrap();
    world.run_for(3_000);
}

fn fleet_with(archiving: Archiving) -> (World, [NodeId; 6], NodeId) {
    let (mut world, plants, tablet) = unfinalised(|_| true, archiving);
    finalise(&mut world, plants[0]);
    (world, plants, tablet)
}

fn fleet() -> (World, [NodeId; 6], NodeId) {
    fleet_with(ARCHIVING)
}

fn photograph(world: &mut World, tablet: NodeId, seed: u64) -> PhotoId {
    let (patch, photo) = photo_patch(seed);
    world.record(tablet, &patch).unwrap();
    photo
}

fn deliver(world: &mut World, tablet: NodeId, plant: NodeId, seed: u64) -> PhotoId {
    let photo = photograph(world, tablet, seed);
    world.sync(tablet, plant).unwrap();
    world.run_for(3_000);
    photo
}

fn holders(world: &World, plants: &[NodeId], photo: PhotoId) -> Vec<NodeId> {
    let holds = |plant: &NodeId| !world.replica(*plant).held_photos(vec![photo]).unwrap().held.is_empty();
    plants.iter().copied().filter(|plant| world.is_running(*plant)).filter(holds).collect()
}

fn sites_with(world: &World, plants: &[NodeId], photo: PhotoId) -> usize {
    BTreeSet::from_iter(holders(world, plants, photo).into_iter().map(|plant| world.site(plant).unwrap().0)).len()
}

fn name_of(photo: PhotoId) -> String {
    format!("photos/{photo:.2}/{photo}")
}

fn archives_with(world: &World, photo: PhotoId) -> usize {
    world.places().iter().filter(|place| place.objects().contains_key(&name_of(photo))).count()
}

fn fail_archives(world: &World, places: &[usize], share: f64) {
    places.iter().for_each(|place| world.places()[*place].set_faults(&[Fault::Failure], share));
}

#[track_caller]
fn assert_readable(world: &mut World, plants: &[NodeId], photo: PhotoId) {
    for plant in plants {
        assert_eq!(Domain::Photo.hash(&world.photo(*plant, photo).unwrap()), photo.0);
        assert_eq!(world.status(*plant).unwrap().photos_missing, 0);
    }
}

fn shown_at(world: &mut World, plant: NodeId, photo: PhotoId) -> twinlaw_runtime::Result<bytes::Bytes> {
    let viewer = world.add_tablet(&format!("viewer-{}", world.nodes().count()), &[plant]);
    world.run_for(2_000);
    let pending = world.begin(viewer, move |core, reply| core.fetch_photo(photo, reply));
    world.wait(pending).and_then(|()| world.replica(viewer).photo(photo))
}

#[test]
fn a_photo_crosses_one_link_between_plants_and_ends_only_in_the_archives() {
    let (mut world, plants, tablet) = fleet();
    let before_bytes = world.bytes_sent();
    let photo = deliver(&mut world, tablet, plants[0], 1);
    assert!(world.bytes_sent() - before_bytes < 3 * PHOTO_BYTES);
    assert_eq!((holders(&world, &plants, photo), archives_with(&world, photo)), (vec![], 2));
    assert!(plants.iter().all(|plant| world.replica(*plant).store().snapshot().log_bytes() < PHOTO_BYTES));
    assert_readable(&mut world, &plants, photo);
    assert!(shown_at(&mut world, plants[5], photo).is_ok() && holders(&world, &plants, photo).is_empty());
    assert!(world.sync(tablet, plants[3]).unwrap().bytes_sent < PHOTO_BYTES);
    assert_eq!(world.status(tablet).unwrap().unsent, 0);
}

#[test]
fn a_photo_is_sent_while_its_shift_waits_for_the_plants_disk_also_after_the_tablet_has_restarted() {
    let (mut world, plants, tablet) = fleet();
    deliver(&mut world, tablet, plants[0], 1);
    for (seed, restarts) in [(2, false), (3, true)] {
        let photo = photograph(&mut world, tablet, seed);
        if restarts {
            world.replica(tablet).as_tablet().seal(Vec::new()).unwrap();
            world.kill(tablet);
            world.start(tablet).unwrap();
            world.run_for(1_000);
        }
        let entries = |world: &World| world.replica(plants[0]).store().snapshot().entries();
        let (before_bytes, before_entries) = (world.bytes_sent(), entries(&world));
        world.hang_disk(plants[0], 1_500);
        let sync = world.begin_sync(tablet, plants[0]);
        assert!(world.run_until(1_000, |world| world.bytes_sent() - before_bytes > PHOTO_BYTES));
        assert_eq!(entries(&world), before_entries);
        world.wait(sync).unwrap();
        world.run_for(5_000);
        assert_eq!((archives_with(&world, photo), world.status(tablet).unwrap().unsent), (2, 0));
    }
}

#[test]
fn two_sites_keep_a_photo_while_one_archive_fails_and_each_lost_holder_is_made_up_for() {
    let (mut world, plants, tablet) = fleet();
    fail_archives(&world, &[1], 1.0);
    let photo = deliver(&mut world, tablet, plants[0], 1);
    world.wipe(tablet);
    fail_archives(&world, &[0], 1.0);
    assert_eq!((holders(&world, &plants, photo).len(), sites_with(&world, &plants, photo)), (2, 2));
    assert_readable(&mut world, &plants, photo);
    assert!(shown_at(&mut world, plants[1], photo).is_ok());
    assert_eq!(world.status(plants[0]).unwrap().photos_unarchived, 1);

    let second = holders(&world, &plants, photo)[1];
    for lost in [plants[0], second] {
        world.wipe(lost);
        world.run_for(15_000);
        assert_eq!(sites_with(&world, &plants, photo), 2);
    }
    fail_archives(&world, &[0, 1], 0.0);
    world.run_for(15_000);
    assert_eq!((holders(&world, &plants, photo), archives_with(&world, photo)), (vec![], 2));
}

#[test]
fn second_copies_are_spread_over_the_plants_at_other_sites() {
    let (mut world, plants, tablet) = fleet_with(Archiving { budget_bytes: 1 << 30, ..ARCHIVING });
    fail_archives(&world, &[0, 1], 1.0);
    (0..12).for_each(|seed| _ = photograph(&mut world, tablet, seed));
    world.sync(tablet, plants[0]).unwrap();
    world.run_for(5_000);
    assert_eq!(plants.map(|plant| world.replica(plant).store().photos().count()), [12, 0, 3, 3, 3, 3]);
}

#[test]
fn a_carrier_keeps_a_photo_until_a_second_site_has_it() {
    let (mut world, plants, tablet) = fleet();
    let carrier = world.add_tablet("carrier", &[]);
    fail_archives(&world, &[0, 1], 1.0);
    let full = plants[2..].iter().map(|plant| world.disk(*plant).clone()).collect::<Vec<_>>();
    full.iter().for_each(|disk| disk.set_capacity(Some(disk.used_bytes() + PHOTO_BYTES + 100_000)));
    let photo = photograph(&mut world, tablet, 1);
    world.sync(tablet, carrier).unwrap();
    let is_carried = |world: &mut World| {
        for _ in 0..4 {
            world.sync(carrier, plants[0]).unwrap();
            world.run_for(15_000);
        }
        !world.replica(carrier).store().shelf().list().is_empty()
    };
    assert!(is_carried(&mut world) && sites_with(&world, &plants, photo) == 1);
    assert_eq!(world.read(plants[2], "A").unwrap()["entries"], 1);
    full.iter().for_each(|disk| disk.set_capacity(None));
    world.run_for(70_000);
    assert!(!is_carried(&mut world) && sites_with(&world, &plants, photo) == 2);
}

#[test]
fn a_plant_that_cannot_give_a_photo_says_why() {
    let (mut world, plants, tablet) = fleet();
    let archived = deliver(&mut world, tablet, plants[0], 1);
    assert_eq!(world.photo(plants[1], PhotoId([7; 32])).unwrap_err().kind(), Code::NoSuchPhoto);
    fail_archives(&world, &[0, 1], 1.0);
    assert_eq!(world.photo(plants[1], archived).unwrap_err().kind(), Code::ArchiveStalled);
    assert_eq!(shown_at(&mut world, plants[1], archived).unwrap_err().kind(), Code::Deferred);

    let held = deliver(&mut world, tablet, plants[0], 2);
    assert!(archive(&mut world, plants[0]).stalled.is_some());
    holders(&world, &plants, held).into_iter().for_each(|plant| world.kill(plant));
    fail_archives(&world, &[0, 1], 0.0);
    world.run_for(10_000);
    assert!(world.photo(plants[1], held).unwrap_err().to_string().contains("plant-0 may have it"));
    assert_eq!(world.status(plants[1]).unwrap().photos_missing, 1);
    world.places().iter().for_each(|place| _ = place.edit(|all| all.remove(&name_of(archived))));
    assert!(world.photo(plants[1], archived).unwrap_err().to_string().contains("no archive has a sound copy"));
}

#[test]
fn an_empty_folder_under_a_share_is_no_copy() {
    let (mut world, plants, tablet) = fleet();
    world.places()[1].edit(|share| share.clear());
    let photo = deliver(&mut world, tablet, plants[0], 1);
    world.run_for(20_000);
    assert_eq!((sites_with(&world, &plants, photo), archives_with(&world, photo)), (2, 1));
}

#[test]
fn an_archive_that_was_put_back_to_its_backup_gets_the_photos_of_the_eras_that_it_lacks() {
    let (mut world, plants, tablet) = fleet_with(Archiving { budget_bytes: 64 << 10, ..ARCHIVING });
    let backup = world.places()[1].objects();
    let photo = deliver(&mut world, tablet, plants[0], 1);
    work(&mut world, plants[0], "B", 20);
    world.places()[1].edit(|all| *all = backup);
    work(&mut world, plants[0], "C", 20);
    assert_eq!(archives_with(&world, photo), 2);
}

#[test]
fn a_file_with_a_lost_sector_is_set_aside_and_made_up_for() {
    for is_unreadable in [false, true] {
        let (mut world, plants, tablet) = fleet();
        fail_archives(&world, &[0, 1], 1.0);
        let photo = deliver(&mut world, tablet, plants[0], 1);
        world.disk(plants[0]).lose(&format!("photo.{photo}"), 8_192..8_704, is_unreadable);
        assert_eq!(world.replica(plants[0]).verify(&mut |_| {}).unwrap().fault_count, 1);
        world.run_for(10_000);
        assert_eq!(sites_with(&world, &plants, photo), 2);
        assert_readable(&mut world, &plants, photo);
    }
}

#[test]
fn a_backup_has_the_photos_that_are_in_no_archive() {
    let (mut world, plants, tablet) = fleet();
    fail_archives(&world, &[0, 1], 1.0);
    let photo = deliver(&mut world, tablet, plants[0], 1);
    let (backup, lost) = (world.run_backup(plants[0]), holders(&world, &plants, photo));
    lost.iter().chain([&tablet]).for_each(|node| world.wipe(*node));
    world.restore(plants[0], &backup);
    fail_archives(&world, &[0, 1], 0.0);
    lost.iter().for_each(|plant| world.start(*plant).unwrap());
    run_for(&mut world, 30_000);
    assert_eq!((holders(&world, &plants, photo), archives_with(&world, photo)), (vec![], 2));
    assert_readable(&mut world, &plants, photo);
}

#[test]
fn a_plant_that_has_leapt_still_asks_for_a_photo_that_never_came_and_for_no_other() {
    let (mut world, plants, tablet) = fleet_with(Archiving { budget_bytes: 64 << 10, ..ARCHIVING });
    let delivered = deliver(&mut world, tablet, plants[0], 1);
    let (late, mut file) = (photograph(&mut world, tablet, 2), Vec::new());
    twinlaw_runtime::write_suffix(world.replica(tablet), &Contents::Everything, &mut file).unwrap();
    world.import(plants[0], &crate::delivery::photos::without_photos(&file)).unwrap();
    work(&mut world, plants[0], "B", 100);
    world.wipe(plants[3]);
    world.start(plants[3]).unwrap();
    assert_eq!(run_for(&mut world, 15_000), 1);
    assert_eq!(world.status(plants[3]).unwrap().photos_missing, 1);
    assert_eq!(world.sync(tablet, plants[3]).unwrap().bytes_sent / PHOTO_BYTES, 1);
    world.run_for(3_000);
    [delivered, late].into_iter().for_each(|photo| assert_readable(&mut world, &plants, photo));
}

#[test]
fn a_lone_plant_finds_a_photo_whose_tick_it_has_lost() {
    let (mut world, [plant]) = crate::eras::fleet_with(&[0, 1], 1 << 30);
    finalise(&mut world, plant);
    let (tablet, mut file) = (world.add_tablet("tablet", &[]), Vec::new());
    let photo = photograph(&mut world, tablet, 1);
    twinlaw_runtime::write_suffix(world.replica(tablet), &Contents::Everything, &mut file).unwrap();
    world.import(plant, &crate::delivery::photos::without_photos(&file)).unwrap();
    let backup = world.backup(plant);
    world.sync(tablet, plant).unwrap();
    world.run_for(3_000);
    world.restore(plant, &backup);
    world.config(plant).start_alone = true;
    world.start(plant).unwrap();
    world.run_for(30_000);
    assert_eq!(world.replica(plant).held_photos(vec![photo]).unwrap().archived, [photo]);
}

#[test]
fn a_fleet_that_is_finalised_late_gives_its_earlier_photos_and_its_later_ones() {
    let (mut world, plants, tablet) = unfinalised(|_| true, ARCHIVING);
    let earlier = deliver(&mut world, tablet, plants[0], 1);
    world.run_for(10_000);
    assert_eq!((holders(&world, &plants, earlier).len(), archives_with(&world, earlier)), (6, 0));
    finalise(&mut world, plants[0]);
    let later = deliver(&mut world, tablet, plants[0], 2);
    assert_eq!((holders(&world, &plants, later).len(), archives_with(&world, later)), (0, 2));
    [earlier, later].into_iter().for_each(|photo| assert_readable(&mut world, &plants, photo));
}

#[test]
fn with_archives_at_only_one_site_every_plant_gives_every_photo() {
    let (mut world, plants, tablet) = unfinalised(|index| index < 2, ARCHIVING);
    finalise(&mut world, plants[0]);
    fail_archives(&world, &[0, 1], 1.0);
    let photos = [(plants[0], 1), (plants[4], 2)].map(|(plant, seed)| deliver(&mut world, tablet, plant, seed));
    world.run_for(30_000);
    assert!(photos.iter().all(|photo| sites_with(&world, &plants, *photo) == 3));
    fail_archives(&world, &[0, 1], 0.0);
    let later = deliver(&mut world, tablet, plants[0], 3);
    world.run_for(15_000);
    for photo in photos.into_iter().chain([later]) {
        assert_eq!((holders(&world, &plants[..2], photo), archives_with(&world, photo)), (vec![], 2));
        assert_readable(&mut world, &plants, photo);
    }
}

#[test]
fn a_plant_reads_a_logged_photo_back_before_it_drops_or_leaps_if_its_eras_only_call_that_archived() {
    for is_away in [false, true] {
        let archiving = Archiving { budget_bytes: 64 << 10, ..ARCHIVING };
        let (mut world, plants, tablet) = unfinalised(|index| index < 5, archiving);
        finalise(&mut world, plants[0]);
        let photo = deliver(&mut world, tablet, plants[5], 1);
        world.run_for(15_000);
        assert_eq!((holders(&world, &plants, photo), archives_with(&world, photo)), (vec![plants[5]], 2));
        if is_away {
            world.kill(plants[5]);
        }
        work(&mut world, plants[0], "B", 100);
        world.places().iter().for_each(|place| _ = place.edit(|all| all.insert(name_of(photo), "rot".into())));
        if !is_away {
            world.kill(plants[5]);
        }
        world.give_archive(plants[5], &[0, 1], archiving);
        world.start(plants[5]).unwrap();
        assert_eq!(run_for(&mut world, 15_000), usize::from(is_away));
        work(&mut world, plants[0], "C", 30);
        assert_eq!(holders(&world, &plants, photo), []);
        assert_readable(&mut world, &plants, photo);
    }
}

#[test]
fn verify_names_a_photo_that_an_archive_lacks_and_mend_copies_it_and_an_export_has_it() {
    let (mut world, plants, tablet) = fleet_with(Archiving { budget_bytes: 64 << 10, ..ARCHIVING });
    let [gone, rotten] = [1, 2].map(|seed| deliver(&mut world, tablet, plants[0], seed));
    work(&mut world, plants[0], "B", 30);
    plants.iter().for_each(|plant| world.kill(*plant));
    world.places()[0].edit(|all| all.remove(&name_of(gone)));
    world.places()[1].edit(|all| all.insert(name_of(rotten), "rot".into()));
    let places = world.places().iter().map(|place| place.clone() as std::sync::Arc<dyn Place>).collect();
    let archived = Archived::open(places, world.root().fleet()).unwrap();
    let eras = Vec::from_iter((1..=archived.latest().era()).map(|number| archived.era(number).unwrap()));
    let problems = || Vec::from_iter(eras.iter().flat_map(|era| archived.verify(era).unwrap()));
    let named = [gone, rotten].map(|photo| problems().iter().filter(|it| it.contains(&photo.to_string())).count());
    assert_eq!((named, problems().len()), ([1, 1], 2));

    let request =
        ExportRequest { part: "A".into(), at: At::Latest, photos: true, as_held: false, known_at: None, now_ms: 0 };
    let export = || archived.export(world.identity(tablet).clone(), &request, &[]);
    assert_eq!(export().unwrap().len() as u64 / PHOTO_BYTES, 2);
    assert_eq!(eras.iter().map(|era| archived.mend_photos(era).unwrap().copied).sum::<u64>(), 2);
    assert_eq!((problems(), archived.verify_latest_photos()), (vec![], (vec![], 0)));
    world.places().iter().for_each(|place| _ = place.edit(|all| all.remove(&name_of(gone))));
    assert!(export().unwrap_err().to_string().contains(&gone.to_string()));
}
