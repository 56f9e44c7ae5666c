//! Making eras, dropping, and going on from the latest.

use crate::keepers::{hold, is_ready};
use crate::regressions::file_of;
use bytes::Bytes;
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_archive::{
    Archive, Attestation, Certificate, EraId, EraWriter, Fault, Format, MemoryPlace, Place, ReadOnly, Search,
};
use twinlaw_history::cbor::Writer;
use twinlaw_history::{Formats, Item, Pack, PackBuilder, Role};
use twinlaw_runtime::folder::Archived;
use twinlaw_runtime::{ArchiveStatus, Archiving, Contents, Provenance, WorkList};
use twinlaw_sim::{NodeId, Site, World};
use twinlaw_store::{Disk, MemoryDisk, NewEra, Source};

pub fn fleet_with<const N: usize>(places: &[usize], budget_bytes: u64) -> (World, [NodeId; N]) {
    let mut world = World::new(1);
    let plants: [_; N] = std::array::from_fn(|index| world.enrol(&format!("plant-{index}"), Role::Plant));
    world.place(&plants, Site(0));
    for plant in plants {
        world.give_archive(plant, places, Archiving { budget_bytes, ..Archiving::default() });
        world.set_peers(plant, &plants);
        world.start(plant).unwrap();
    }
    world.run_for(10_000);
    (world, plants)
}

pub fn fleet<const N: usize>() -> (World, [NodeId; N]) {
    fleet_with(&[0, 1], 64 << 10)
}

/// As a real node does, a plant starts again when it asks to. It gives how many did.
pub fn run_for(world: &mut World, duration_ms: u64) -> usize {
    let mut leaps = 0;
    for _ in 0..duration_ms / 100 {
        world.run_for(100);
        for node in world.nodes() {
            if world.is_running(node) && world.replica(node).store().is_stuck() {
                world.kill(node);
                world.start(node).unwrap();
                leaps += 1;
            }
        }
    }
    leaps
}

/// Holds the parts `NAME-0` and so on.
pub fn work(world: &mut World, plant: NodeId, name: &str, count: usize) {
    for index in 0..count {
        world.order(plant, &hold(&format!("{name}-{index}"))).unwrap();
        world.run_for(300);
    }
    world.run_for(5_000);
}

pub fn archive(world: &mut World, plant: NodeId) -> ArchiveStatus {
    world.status(plant).unwrap().archive.unwrap()
}

#[track_caller]
fn assert_stalled(world: &mut World, plant: NodeId, why: &str) {
    let status = archive(world, plant);
    assert!(status.floor_era == 0 && status.stalled.as_ref().is_some_and(|it| it.contains(why)), "{status:?}");
}

#[track_caller]
fn assert_level(world: &mut World, plants: &[NodeId], parts: &[&str]) {
    for plant in plants {
        assert_eq!(world.replica(*plant).history_hash(), world.replica(plants[0]).history_hash());
        parts.iter().for_each(|part| assert_eq!(world.read(*plant, part).unwrap()["status"], "held"));
        let status = archive(world, *plant);
        assert!(status.floor_era > 0 && status.floor_era + 3 >= status.era && status.stalled.is_none(), "{status:?}");
    }
}

#[test]
fn a_wiped_plant_fetches_no_more_from_an_old_fleet_than_from_a_young_one() {
    let [young, old] = [100, 800].map(|orders| {
        let (mut world, plants) = fleet::<4>();
        work(&mut world, plants[0], "A", orders);
        let (answer, reads) = (world.order(plants[0], &hold("A-0")).unwrap(), world.places()[0].reads());
        world.wipe(plants[0]);
        world.start(plants[0]).unwrap();
        assert!(run_for(&mut world, 10_000) == 1 && is_ready(&world, plants[0]));
        let reads = world.places()[0].reads() - reads;
        assert_level(&mut world, &plants, &["A-0", "A-99"]);
        assert_eq!(world.order(plants[0], &hold("A-0")).unwrap().decision, answer.decision);
        reads
    });
    assert!(old < 2 * young, "{old} reads, and {young}");
}

#[test]
fn a_fleet_is_rebuilt_with_new_plants_though_no_signer_of_its_last_era_is_left() {
    for count in 1..=3 {
        let (mut world, lost) = fleet::<3>();
        work(&mut world, lost[0], "A", 100);
        lost.iter().for_each(|plant| world.wipe(*plant));
        let new = Vec::from_iter((0..=count).map(|index| world.enrol(&format!("new-{index}"), Role::Plant)));
        world.place(&new, Site(0));
        for plant in &new {
            world.give_archive(*plant, &[0, 1], Archiving { budget_bytes: 64 << 10, ..Archiving::default() });
            world.set_peers(*plant, &new);
        }
        world.config(new[0]).start_alone = true;
        world.start(new[0]).unwrap();
        assert!((0..300).any(|_| run_for(&mut world, 100) == 1));
        // So the others count before the first has signed anything, and cannot just fetch all of history through it.
        world.slow_archive(new[0], 3_000);
        assert!(world.run_until(30_000, |world| is_ready(world, new[0])));
        world.cut_off_from_archive(new[0], true);
        let names = lost.map(|plant| world.identity(plant).enrolment().name().to_owned());
        let retiring = world.begin(new[0], move |core, reply| core.retire(&names, true, reply));
        world.wait(retiring).unwrap();
        new[1..].iter().for_each(|plant| world.start(*plant).unwrap());
        world.run_for(10_000);
        world.cut_off_from_archive(new[0], false);
        assert!(
            world.run_until(30_000, |world| new[1..].iter().all(|it| world.replica(*it).store().is_to_leap())),
            "{count}: {:?}",
            archive(&mut world, new[1])
        );
        world.slow_archive(new[0], 0);
        run_for(&mut world, 30_000);
        work(&mut world, new[1], "B", 10);
        assert_level(&mut world, &new, &["A-0", "B-0"]);
    }
}

/// The only plant of a fleet is wiped, and is given these places. Place 2 is a copy of place 0.
fn rebuilt_with(places: &[usize]) -> (World, NodeId) {
    let (mut world, [plant]) = fleet::<1>();
    work(&mut world, plant, "A", 30);
    world.wipe(plant);
    let archiving = Archiving { budget_bytes: 64 << 10, ..Archiving::default() };
    world.give_archive(plant, &[2], archiving);
    let copied = world.places()[0].objects();
    world.places()[2].edit(|objects| *objects = copied);
    world.give_archive(plant, places, archiving);
    world.config(plant).start_alone = true;
    world.start(plant).unwrap();
    run_for(&mut world, 30_000);
    (world, plant)
}

#[test]
fn a_rebuilt_plant_does_not_wait_for_a_second_path_to_one_place() {
    let (world, plant) = rebuilt_with(&[0, 1, 0]);
    assert_eq!(world.read(plant, "A-0").unwrap()["status"], "held");
}

#[test]
fn a_rebuilt_plant_waits_for_a_twin_that_may_cover_a_share_until_an_operator_accepts_it() {
    for places in [&[0, 0][..], &[0, 2], &[1, 1], &[0, 1, 2]] {
        let (mut world, plant) = rebuilt_with(places);
        let refusal = world.read(plant, "A-0").unwrap_err().to_string();
        assert!(refusal.contains("same id") && refusal.contains("archive accept"), "{places:?}: {refusal}");
        for place in Vec::from_iter(world.options(plant).archive.as_ref().unwrap().places().cloned()) {
            Archived::accept(vec![place], world.root().fleet()).unwrap();
        }
        run_for(&mut world, 30_000);
        assert_eq!(world.read(plant, "A-0").unwrap()["status"], "held", "{places:?}");
    }
}

#[test]
fn nothing_is_dropped_until_two_different_places_have_it() {
    let (mut world, [plant, _]) = fleet_with(&[0, 0], 64 << 10);
    work(&mut world, plant, "A", 30);
    assert_stalled(&mut world, plant, "count once");

    let (mut world, plants) = fleet::<2>();
    world.places()[1].set_faults(&[Fault::Failure], 1.0);
    work(&mut world, plants[0], "A", 30);
    assert_stalled(&mut world, plants[0], "archive-1");
    assert!(archive(&mut world, plants[0]).era > 5);

    // As a share that is not mounted.
    let mounted = world.places()[1].edit(std::mem::take);
    world.places()[1].set_faults(&[], 0.0);
    world.restart(plants[0]);
    world.run_for(20_000);
    assert_stalled(&mut world, plants[0], "Mount it again");
    assert!(world.places()[1].objects().is_empty());

    world.places()[1].edit(|objects| *objects = mounted);
    world.run_for(10_000);
    world.places()[0].set_faults(&[Fault::Failure], 1.0);
    world.restart(plants[1]);
    world.run_for(10_000);
    assert!(archive(&mut world, plants[1]).floor_era > 5);
    assert_eq!(world.read(plants[1], "A-0").unwrap()["status"], "held");
}

#[test]
fn any_three_plants_go_on_with_eras_and_two_of_a_larger_fleet_do_not() {
    for dead in 0..4 {
        let (mut world, mut plants) = fleet::<4>();
        plants.rotate_left(dead);
        work(&mut world, plants[1], "A", 10);
        world.crash(plants[0]);
        let era = archive(&mut world, plants[1]).era;
        work(&mut world, plants[1], "B", 30);
        assert!(archive(&mut world, plants[1]).floor_era > era);
    }
    let (mut world, plants) = fleet_with::<3>(&[0, 1], 512 << 10);
    world.crash(plants[2]);
    work(&mut world, plants[0], "A", 200);
    assert_stalled(&mut world, plants[0], "have no archive: plant-2");
}

#[test]
fn an_era_whose_book_lacks_a_hold_is_not_attested_and_does_not_stop_the_next() {
    [false, true].into_iter().for_each(offer_false_eras);
}

pub fn finalise(world: &mut World, plant: NodeId) {
    let file = crate::hard_cases::decree(&world.root().clone(), Formats::FINALISED.decree());
    world.import(plant, &file).unwrap();
}

#[test]
fn eras_have_format_3_only_once_the_fleet_is_finalised_and_a_line_with_both_formats_reads_whole() {
    let (mut world, plants @ [plant, ..]) = fleet::<3>();
    work(&mut world, plant, "A", 40);
    let earlier = archive(&mut world, plant);
    finalise(&mut world, plant);
    work(&mut world, plant, "B", 80);
    let (later, places) = (archive(&mut world, plant), Archive::new(vec![world.places()[0].clone()]));
    let formats = [&earlier, &later].map(|status| places.manifest(status.manifest.unwrap()).unwrap().format());
    assert!(formats == [Format::Second, Format::Third] && later.floor_era > earlier.era + 8, "{later:?}");
    assert_level(&mut world, &plants, &["A-0", "A-39", "B-0", "B-79"]);
}

fn offer_false_eras(is_finalised: bool) {
    let (mut world, plants @ [plant, .., rogue]) = fleet_with::<4>(&[0, 1], 1 << 20);
    is_finalised.then(|| finalise(&mut world, plant));
    work(&mut world, plant, "A", 3);
    let store = world.replica(rogue).store();
    let packs = Vec::from_iter(store.snapshot().scan().map(|pack| pack.unwrap().1));
    let places = Archive::new(world.places().iter().map(|place| place.clone() as Arc<dyn Place>).collect());
    let (options, fleet) = (store.options().clone(), world.root().fleet());
    let write = |format| {
        let (scratch, options, shape) = (Arc::new(MemoryDisk::new(0)), options.clone(), <_>::default());
        let new = NewEra {
            archive: &places,
            previous: None,
            shape,
            format,
            source: Source::Own,
            held: None,
            scratch,
            options,
        };
        new.write(packs.iter().cloned().map(Ok)).unwrap()
    };
    let true_one = write(Format::allowed_by(store.snapshot().formats()));
    // The earlier release could not read it.
    let too_new = (!is_finalised).then(|| (write(Format::Third), false));
    let mut writer = EraWriter::new(&places, fleet, None, true_one.shape(), true_one.format());
    let has_no_run = |pack: &Pack| pack.items().unwrap().iter().all(|item| item.run().is_none());
    let packs = packs.into_iter().map(|bytes| Pack::parse(bytes, fleet).unwrap());
    packs.filter(has_no_run).for_each(|pack| writer.push(&pack, 0).unwrap());
    let false_one = writer.finish(true_one.standing().clone()).unwrap();

    for (manifest, is_attested) in too_new.into_iter().chain([(false_one, false), (true_one, true)]) {
        let (era, mut word) = (EraId::from(&manifest), Vec::new());
        let signed = Certificate { era, attestations: vec![Attestation::new(world.identity(rogue), era); 3] };
        let (mut w, none) = (Writer::new(&mut word), None::<u64>);
        w.array(16).put(&Some(signed.clone())).put(&vec![signed]).uint(1).put(&false).put(&true).put(&true);
        w.uint(u64::MAX).put(&none).uint(0).put(&false).put(&none).put(&true).put(&false).put(&true);
        w.put(&true).put(&true);
        world.begin::<()>(rogue, |core, _| core.exchange().say_of_eras(word.into()));
        world.run_for(100_000);
        assert_eq!(archive(&mut world, plant).manifest, is_attested.then_some(manifest.id()));
    }
    work(&mut world, plant, "B", 60);
    assert!(plants.iter().all(|plant| archive(&mut world, *plant).era > 1));
}

#[test]
fn both_sides_of_a_split_drop_into_eras_of_their_own_and_lose_nothing() {
    let (mut world, plants) = fleet::<6>();
    work(&mut world, plants[0], "A", 10);
    world.isolate(&plants[..3]);
    world.run_for(20_000);
    work(&mut world, plants[0], "B", 30);
    work(&mut world, plants[3], "C", 20);
    assert_level(&mut world, &plants[..3], &["B-0"]);
    assert_level(&mut world, &plants[3..], &["C-0"]);
    world.heal();
    let leaps = (0..600).map(|_| {
        assert!(plants.iter().filter(|plant| !is_ready(&world, **plant)).count() <= 1, "they take turns");
        run_for(&mut world, 100)
    });
    assert_eq!(leaps.sum::<usize>(), 3);
    work(&mut world, plants[3], "D", 10);
    assert_level(&mut world, &plants, &["A-0", "B-0", "C-0", "D-0"]);
}

#[test]
fn a_plant_that_was_long_cut_off_leaps_with_the_orders_that_only_it_has() {
    let (mut world, plants @ [absent, other, ..]) = fleet::<4>();
    work(&mut world, absent, "A", 10);
    world.isolate(&[absent]);
    work(&mut world, absent, "B", 3);
    work(&mut world, other, "C", 300);
    world.timing.bytes_per_ms = 5;
    world.heal();
    assert_eq!(run_for(&mut world, 60_000), 1);
    work(&mut world, absent, "D", 10);
    assert_level(&mut world, &plants, &["A-0", "B-0", "C-0", "D-0"]);
    assert!(world.status(absent).unwrap().forks.is_empty());
}

#[test]
fn a_fleet_that_has_lost_every_disk_comes_back_from_its_archive() {
    let (mut world, plants) = fleet::<3>();
    work(&mut world, plants[0], "A", 30);
    world.config(plants[1]).start_alone = true;
    plants.iter().for_each(|plant| world.wipe(*plant));
    world.start(plants[1]).unwrap();
    assert!(!world.run_until(5_000, |world| is_ready(world, plants[1])), "it never shows an empty history");
    run_for(&mut world, 5_000);
    [plants[0], plants[2]].iter().for_each(|plant| world.start(*plant).unwrap());
    run_for(&mut world, 30_000);
    world.found(plants[0], true).unwrap();
    work(&mut world, plants[0], "B", 10);
    assert_level(&mut world, &plants, &["A-0", "A-20", "B-0"]);
}

#[test]
fn a_whole_history_tablet_is_served_from_below_the_floor() {
    let (mut world, [plant]) = fleet();
    work(&mut world, plant, "A", 300);
    (world.options(plant).store.archive_cache_bytes, world.options(plant).store.name_cache_bytes) = (0, 0);
    world.restart(plant);
    world.run_for(5_000);
    assert_level(&mut world, &[plant], &[]);
    let tablet = world.add_tablet("auditor", &[]);
    world.set_work_list(tablet, WorkList::All).unwrap();
    assert_eq!(world.sync(tablet, plant).unwrap().received, 600);
    assert_eq!(world.replica(tablet).history_hash(), world.replica(plant).history_hash());
}

#[test]
fn a_photo_that_only_one_plant_has_goes_into_an_era() {
    for holder in 0..3 {
        let (mut world, plants) = fleet::<3>();
        let (mut builder, mut file) = (PackBuilder::default(), Vec::new());
        builder.push(&Item::Photo(b"uncited"[..].into()));
        builder.unsealed(world.root().fleet()).unwrap().append_to(&mut file);
        world.import(plants[holder], &file).unwrap();
        work(&mut world, plants[0], "A", 30);
        assert_level(&mut world, &plants, &["A-0"]);
        let id = twinlaw_history::PhotoId(twinlaw_history::Domain::Photo.hash(b"uncited"));
        assert!(plants.iter().all(|plant| world.fetching(*plant, |it| it.photo(id)).is_ok()));
    }
}

#[test]
fn a_busy_plant_leaves_eras_to_the_others() {
    for busy in 0..4 {
        let (mut world, plants) = fleet_with::<4>(&[0, 1], 4 << 20);
        for index in 0..1_800 {
            drop(world.begin_order(plants[busy], &hold(&format!("A-{index}"))));
            world.run_for(5);
        }
        let places = Archive::new(world.places().iter().map(|place| place.clone() as Arc<dyn Place>).collect());
        let record = places.survey(0, world.root().fleet(), Search::Quick).unwrap();
        let latest = record.latest().unwrap();
        assert!(latest.attestations.iter().all(|it| it.plant.id() != world.identity(plants[busy]).id()));
        assert!(archive(&mut world, plants[busy]).unarchived_bytes < 200 << 10);
    }
}

#[test]
fn each_era_is_written_once_although_loads_change() {
    let (mut world, plants) = fleet_with::<5>(&[0, 1], 1 << 20);
    for plant in plants {
        world.restart(plant);
        world.run_for(3_600);
    }
    plants.into_iter().for_each(|plant| world.slow_down(plant, 700));
    for index in 0..6_000 {
        // They are all busy for 8 s, and then all idle.
        drop(world.begin_order(plants[index % 5], &hold(&format!("A-{index}"))));
        world.run_for(if index % 2_000 == 1_999 { 20_000 } else { 4 });
    }
    world.run_for(60_000);
    let manifests =
        world.places()[0].objects().into_iter().filter(|(name, it)| name.starts_with("objects/") && it[0] == b'm');
    let (written, attested) = (manifests.count() as u32, archive(&mut world, plants[0]).era);
    assert!(written == attested && attested >= 4, "{written} were written, and {attested} attested");
}

#[test]
fn a_plant_starts_without_either_file_of_its_floor() {
    let (mut world, [plant]) = fleet();
    work(&mut world, plant, "A", 30);
    for prefix in ["floor.", "spare-floor.", "floor."] {
        world.kill(plant);
        let name = world.disk(plant).list().unwrap().into_iter().find(|name| name.starts_with(prefix)).unwrap();
        world.disk(plant).remove(&name).unwrap();
        world.start(plant).unwrap();
        world.run_for(5_000);
        assert_level(&mut world, &[plant], &["A-0", "A-29"]);
    }
}

#[test]
fn either_of_two_clones_gets_its_turn_to_leap_while_the_other_need_not() {
    for late in 0..2 {
        let (mut world, plants) = fleet::<6>();
        work(&mut world, plants[0], "A", 10);
        let twins = [plants[5], world.clone_node(plants[5])];
        world.start(twins[1]).unwrap();
        world.run_for(5_000);
        world.isolate(&[plants[3], plants[4], twins[late]]);
        world.run_for(20_000);
        work(&mut world, plants[0], "B", 60);
        work(&mut world, plants[3], "C", 20);
        world.heal();
        assert_eq!(run_for(&mut world, 30_000), 3, "{late}");
    }
}

#[test]
fn a_wiped_plant_is_not_ready_without_its_orders_that_only_the_archive_has() {
    for is_archive_down in [false, true] {
        let (mut world, plants @ [plant, keeper]) = fleet::<2>();
        // It drops nothing, so it needs no archive to serve what it has.
        world.give_archive(keeper, &[0, 1], Archiving { budget_bytes: 1 << 30, ..Archiving::default() });
        world.restart(keeper);
        world.run_for(5_000);
        work(&mut world, plant, "A", 10);
        let image = world.backup(keeper);
        work(&mut world, plant, "B", 30);
        world.wipe(plant);
        world.restore(keeper, &image);
        for plant in plants {
            world.cut_off_from_archive(plant, is_archive_down);
            world.start(plant).unwrap();
        }
        if is_archive_down {
            run_for(&mut world, 100_000);
            assert_waits(&mut world, plant, "archive-0");
            plants.iter().for_each(|plant| world.cut_off_from_archive(*plant, false));
        }
        await_ready(&mut world, plant);
        assert!(world.read(plant, "B-0").is_ok());
    }
}

#[track_caller]
fn assert_waits(world: &mut World, plant: NodeId, why: &str) {
    let status = world.status(plant).unwrap();
    assert!(
        !status.ready && status.waiting_for.as_ref().is_some_and(|it| it.contains(why)),
        "{:?}",
        status.waiting_for
    );
}

#[track_caller]
pub fn await_ready(world: &mut World, plant: NodeId) {
    let deadline_ms = world.now_ms() + 25_000;
    while !is_ready(world, plant) {
        assert!(world.now_ms() < deadline_ms, "{:?}", world.status(plant).unwrap().waiting_for);
        run_for(world, 100);
    }
}

fn rebuild(world: &mut World, plant: NodeId) {
    world.wipe(plant);
    world.config(plant).start_alone = true;
    world.start(plant).unwrap();
    world.found(plant, true).unwrap();
}

/// What `twinlaw archive accept` does with one of this plant's paths.
fn accept(world: &mut World, plant: NodeId, path: usize) {
    let place = world.options(plant).archive.as_ref().unwrap().places().nth(path).unwrap().clone();
    Archived::accept(vec![place], world.root().fleet()).unwrap();
}

/// A plant that is rebuilt from this place alone has these holds.
#[track_caller]
fn assert_whole(world: &mut World, plant: NodeId, place: usize, parts: &[&str]) {
    world.give_archive(plant, &[place], Archiving { budget_bytes: 64 << 10, ..Archiving::default() });
    // It is now at the path of place 0.
    if place > 0 {
        accept(world, plant, 0);
    }
    rebuild(world, plant);
    await_ready(world, plant);
    parts.iter().for_each(|part| assert_eq!(world.read(plant, part).unwrap()["status"], "held"));
}

#[test]
fn a_wiped_plant_waits_for_shares_that_are_mounted_late() {
    let (mut world, [plant]) = fleet();
    work(&mut world, plant, "A", 30);
    let shares = [0, 1].map(|place| world.places()[place].edit(std::mem::take));
    rebuild(&mut world, plant);
    run_for(&mut world, 60_000);
    assert_waits(&mut world, plant, "Mount it again");
    for (place, share) in world.places().iter().zip(shares) {
        assert!(place.edit(|objects| std::mem::replace(objects, share)).is_empty());
    }
    await_ready(&mut world, plant);
    assert_eq!(world.read(plant, "A-0").unwrap()["status"], "held");
}

#[test]
fn a_wiped_plant_takes_no_bare_mount_point_for_a_copy() {
    let (mut world, [plant]) = fleet();
    work(&mut world, plant, "A", 30);
    let share = world.places()[1].edit(std::mem::take);
    rebuild(&mut world, plant);
    await_ready(&mut world, plant);
    let floor_era = archive(&mut world, plant).floor_era;
    work(&mut world, plant, "B", 30);
    assert!(world.places()[1].objects().is_empty() && archive(&mut world, plant).floor_era == floor_era);
    world.places()[1].edit(|objects| *objects = share);
    world.run_for(10_000);
    assert_whole(&mut world, plant, 1, &["A-0", "B-0", "B-20"]);
}

#[test]
fn a_copy_of_a_former_archive_does_not_pass_for_the_share_that_took_its_place() {
    let (mut world, [plant]) = fleet();
    let archiving = Archiving { budget_bytes: 64 << 10, ..Archiving::default() };
    work(&mut world, plant, "Z", 10);
    // The second path is given up for a third, and no era is made meanwhile.
    world.give_archive(plant, &[0, 1, 2], archiving);
    mend(&mut world, plant);
    world.restart(plant);
    world.run_for(20_000);
    world.kill(plant);
    let former = world.places()[1].objects();
    world.places()[2].edit(|objects| *objects = former);
    world.give_archive(plant, &[0, 0, 2], archiving);
    let given = world.options(plant).archive.take().unwrap();
    world.options(plant).archive = Some(given.among(&[0, 2], 2));
    rebuild(&mut world, plant);
    await_ready(&mut world, plant);
    // An operator's word holds only for the path that it was given with.
    Archived::accept(vec![world.places()[2].clone()], world.root().fleet()).unwrap();
    world.run_for(20_000);
    assert!(world.read(plant, "Z-0").unwrap_err().to_string().contains("archive accept"));
    accept(&mut world, plant, 1);
    world.run_for(20_000);
    assert_eq!(world.read(plant, "Z-0").unwrap()["status"], "held");
}

#[test]
fn a_rebuild_waits_for_the_only_place_that_has_the_latest_eras() {
    let (mut world, [plant]) = fleet();
    work(&mut world, plant, "A", 10);
    world.places()[1].set_faults(&[Fault::Failure], 1.0);
    work(&mut world, plant, "B", 10);
    world.kill(plant);
    world.places()[1].set_faults(&[], 0.0);
    world.places()[0].set_faults(&[Fault::Failure], 1.0);
    rebuild(&mut world, plant);
    run_for(&mut world, 60_000);
    assert_waits(&mut world, plant, "archive-0");
    world.places()[0].set_faults(&[], 0.0);
    await_ready(&mut world, plant);
    assert_eq!(world.read(plant, "B-0").unwrap()["status"], "held");
}

#[test]
fn plants_that_are_all_put_back_are_not_ready_before_they_have_the_latest_era() {
    let (mut world, plants) = fleet::<2>();
    work(&mut world, plants[0], "A", 3);
    let images = plants.map(|plant| world.backup(plant));
    work(&mut world, plants[0], "B", 4);
    plants.iter().zip(&images).for_each(|(plant, image)| world.restore(*plant, image));
    plants.iter().for_each(|plant| world.start(*plant).unwrap());
    await_ready(&mut world, plants[0]);
    assert_eq!(world.read(plants[0], "B-0").unwrap()["status"], "held");
}

#[test]
fn a_place_that_is_put_back_gets_the_eras_since() {
    let (mut world, [plant]) = fleet();
    work(&mut world, plant, "A", 30);
    let backup = world.places()[1].objects();
    work(&mut world, plant, "B", 100);
    world.places()[1].edit(|objects| *objects = backup);
    work(&mut world, plant, "C", 10);
    assert_whole(&mut world, plant, 1, &["A-0", "B-0", "B-20", "B-50", "C-0"]);
}

#[test]
fn the_eras_of_a_side_that_loses_every_disk_are_merged_from_the_archive() {
    for (kept_orders, are_retired) in [(60, false), (60, true), (10, false), (10, true), (0, true)] {
        let (mut world, plants) = fleet::<6>();
        let (kept, lost) = plants.split_at(3);
        work(&mut world, kept[0], "A", 10);
        world.isolate(kept);
        world.run_for(20_000);
        work(&mut world, lost[0], "B", 30);
        work(&mut world, kept[0], "C", kept_orders);
        lost.iter().for_each(|plant| world.wipe(*plant));
        world.heal();
        if are_retired {
            let names = Vec::from_iter(lost.iter().map(|it| world.identity(*it).enrolment().name().to_owned()));
            let retiring = world.begin(kept[0], move |core, reply| core.retire(&names, true, reply));
            world.wait(retiring).unwrap();
        } else {
            lost.iter().for_each(|plant| world.start(*plant).unwrap());
        }
        run_for(&mut world, 120_000);
        work(&mut world, kept[0], "D", 10);
        assert_level(&mut world, if are_retired { kept } else { &plants }, &["A-0", "B-0", "B-20", "D-0"]);
    }
}

#[test]
fn a_plant_does_not_leap_from_the_last_sound_copy() {
    let (mut world, plants @ [absent, other, ..]) = fleet::<4>();
    work(&mut world, absent, "A", 3);
    let books =
        |world: &World| Vec::from_iter(world.places()[0].objects().into_iter().filter(|(_, it)| it.starts_with(b"b")));
    // How soon an era is full depends on how many ticks the founding took.
    if books(&world).is_empty() {
        work(&mut world, absent, "more", 6);
    }
    world.kill(absent);
    let early = books(&world);
    work(&mut world, other, "B", 200);
    let rotten = early.iter().map(|(name, bytes)| (name.clone(), vec![0; bytes.len()].into()));
    world.places().iter().for_each(|place| place.edit(|objects| objects.extend(rotten.clone())));
    world.start(absent).unwrap();
    // It may leap once it has written those objects again from its log.
    let is_mended = |place: &MemoryPlace| early.iter().all(|(name, bytes)| place.objects().get(name) == Some(bytes));
    for _ in 0..300 {
        assert!(run_for(&mut world, 100) == 0 || world.places().iter().all(|place| is_mended(place)));
    }
    world.places()[0].edit(|objects| objects.extend(early));
    run_for(&mut world, 60_000);
    assert_level(&mut world, &plants, &["A-0", "A-2", "B-0"]);
}

#[test]
fn nothing_is_dropped_into_folders_that_cannot_be_synced() {
    let (mut world, [plant]) = fleet();
    world.places().iter().for_each(|place| place.fail_syncs(true));
    work(&mut world, plant, "A", 60);
    world.run_for(200_000);
    world.places().iter().for_each(|place| place.cut_power());
    world.places().iter().for_each(|place| place.fail_syncs(false));
    world.restart(plant);
    world.run_for(30_000);
    assert_whole(&mut world, plant, 0, &["A-0", "A-30"]);
}

#[test]
fn a_plant_that_is_behind_dead_archives_names_those_and_not_its_keepers() {
    let (mut world, [late, other, ..]) = fleet::<4>();
    work(&mut world, late, "A", 3);
    world.kill(late);
    work(&mut world, other, "B", 100);
    world.places().iter().for_each(|place| place.set_faults(&[Fault::Failure], 1.0));
    world.start(late).unwrap();
    run_for(&mut world, 25_000);
    assert_waits(&mut world, late, "archive-0");
    assert!(!world.status(late).unwrap().waiting_for.unwrap().contains("retire"));
}

const RELEASE: &str = r#"{"key":"s","by":"q","steps":[{"kind":"release","part":"B-0"}]}"#;

/// Leaves place 1 an empty folder, and gives its share, which alone has the hold of `B-0`.
fn unmount_the_only_hold(world: &mut World, plant: NodeId) -> BTreeMap<String, Bytes> {
    let revise = r#"{"key":"r","by":"q","steps":[{"kind":"revise","part":"B-0","revision":"A","characteristics":[]}]}"#;
    world.order(plant, revise).unwrap();
    work(world, plant, "A", 10);
    world.places()[0].set_faults(&[Fault::Failure], 1.0);
    work(world, plant, "B", 10);
    world.places()[0].set_faults(&[], 0.0);
    world.places()[1].edit(std::mem::take)
}

/// What `twinlaw archive mend` does on this plant's machine.
fn mend(world: &mut World, plant: NodeId) {
    let places = world.options(plant).archive.as_ref().unwrap().places().cloned().collect();
    let archived = Archived::open(places, world.root().fleet()).unwrap();
    let numbers = 1..=archived.latest().era();
    numbers.clone().for_each(|number| _ = archived.mend(&archived.era(number).unwrap()).unwrap());
    archived.declare_whole(&numbers).unwrap();
}

#[test]
fn a_mount_point_that_was_filled_does_not_pass_for_its_share() {
    for is_lost in [false, true] {
        let (mut world, [plant]) = fleet();
        let share = unmount_the_only_hold(&mut world, plant);
        world.kill(plant);
        mend(&mut world, plant);
        for _ in 0..2 {
            rebuild(&mut world, plant);
            await_ready(&mut world, plant);
            work(&mut world, plant, "C", 5);
            assert!(world.order(plant, RELEASE).unwrap_err().to_string().contains("archive accept"));
        }
        match is_lost {
            true => accept(&mut world, plant, 1),
            false => world.places()[1].edit(|objects| *objects = share),
        }
        run_for(&mut world, 60_000);
        assert_eq!(world.read(plant, "B-0").unwrap()["status"], if is_lost { "in-work" } else { "held" });
    }
}

#[test]
fn a_running_plant_accepts_a_filled_place_once_that_has_all_its_eras() {
    let (mut world, [plant]) = fleet();
    unmount_the_only_hold(&mut world, plant);
    mend(&mut world, plant);
    work(&mut world, plant, "C", 30);
    rebuild(&mut world, plant);
    await_ready(&mut world, plant);
    assert_eq!(world.read(plant, "B-0").unwrap()["status"], "held");
}

#[test]
fn a_plant_that_one_archive_shows_to_be_put_back_waits_for_the_other() {
    let (mut world, [plant]) = fleet();
    work(&mut world, plant, "Z", 3);
    let snapshot = world.backup(plant);
    let share = unmount_the_only_hold(&mut world, plant);
    world.places()[1].edit(|objects| *objects = share);
    world.places()[1].set_faults(&[Fault::Failure], 1.0);
    world.restore(plant, &snapshot);
    world.start(plant).unwrap();
    run_for(&mut world, 60_000);
    assert_waits(&mut world, plant, "archive-1");
    world.places()[1].set_faults(&[], 0.0);
    await_ready(&mut world, plant);
    assert_eq!(world.read(plant, "B-0").unwrap()["status"], "held");
}

#[test]
fn a_rebuilt_plant_reads_and_releases_nothing_until_an_empty_folder_has_been_mounted() {
    let (mut world, [plant]) = fleet();
    let (share, release) = (unmount_the_only_hold(&mut world, plant), RELEASE);
    let tablet = world.add_tablet("bay", &[]);
    world.set_work_list(tablet, WorkList::Parts(["B-0".to_owned()].into())).unwrap();
    let auditor = world.add_tablet("auditor", &[]);
    world.set_work_list(auditor, WorkList::All).unwrap();
    rebuild(&mut world, plant);
    for _ in 0..2 {
        await_ready(&mut world, plant);
        world.run_for(1_000);
        assert!(world.order(plant, release).unwrap_err().to_string().contains("archive-1"));
        assert!(world.read(plant, "B-0").unwrap_err().to_string().contains("archive-1"));
        for tablet in [tablet, auditor] {
            assert!(world.sync(tablet, plant).unwrap_err().to_string().contains("archive-1"));
        }
        world.restart(plant);
    }
    await_ready(&mut world, plant);
    work(&mut world, plant, "C", 30);
    world.places()[1].edit(|objects| *objects = share);
    run_for(&mut world, 10_000);
    assert!(!world.order(plant, release).unwrap().decision.answer.is_accepted());
}

#[test]
fn eras_that_only_a_lost_place_had_are_written_again_from_the_logs() {
    let (mut world, plants) = fleet::<3>();
    work(&mut world, plants[0], "A", 30);
    let mended = world.places()[0].objects();
    world.places()[1].set_faults(&[Fault::Failure], 1.0);
    work(&mut world, plants[0], "B", 20);
    world.places()[0].edit(|objects| *objects = mended);
    world.places()[1].set_faults(&[], 0.0);
    run_for(&mut world, 60_000);
    work(&mut world, plants[0], "C", 20);
    assert_level(&mut world, &plants, &["A-0", "B-0", "C-0"]);
}

/// An open bug. An era is written again only for a drop, and no drop is planned until a second place has been given that era.
#[test]
#[should_panic(expected = "it cannot be given era")]
fn plants_drop_again_after_an_object_was_lost_while_the_other_place_was_away() {
    let (mut world, plants) = fleet::<3>();
    work(&mut world, plants[0], "A", 30);
    world.places()[1].set_faults(&[Fault::Failure], 1.0);
    work(&mut world, plants[0], "B", 10);
    let lost = archive(&mut world, plants[0]).manifest.unwrap();
    work(&mut world, plants[0], "C", 20);
    world.places()[0].edit(|objects| objects.remove(&format!("objects/{lost:.2}/{lost}"))).unwrap();
    world.places()[1].set_faults(&[], 0.0);
    work(&mut world, plants[0], "D", 20);
    run_for(&mut world, 60_000);
    assert_eq!(archive(&mut world, plants[0]).stalled, None);
}

/// An open bug. The list of addresses has no checksum, so a damaged id can outrank the right one in every place.
#[test]
#[should_panic(expected = "it stands in for another archive")]
fn one_damaged_list_of_addresses_puts_no_rebuilt_plant_in_doubt() {
    let (mut world, [plant]) = fleet();
    work(&mut world, plant, "A", 10);
    world.kill(plant);
    world.places()[1].edit(|objects| {
        let mut list = objects["addresses"].to_vec();
        *list.iter_mut().rfind(|digit| digit.is_ascii_digit()).unwrap() = b'f';
        objects.insert("addresses".to_owned(), list.into());
    });
    rebuild(&mut world, plant);
    run_for(&mut world, 60_000);
    assert_eq!(world.read(plant, "A-0").unwrap()["status"], "held");
}

#[test]
fn a_rebuilt_plant_that_has_not_heard_a_place_vouches_for_no_new_or_wiped_one() {
    let (mut world, [plant]) = fleet();
    work(&mut world, plant, "A", 10);
    world.places()[1].edit(std::mem::take);
    rebuild(&mut world, plant);
    await_ready(&mut world, plant);
    let new = world.enrol("new", Role::Plant);
    world.give_archive(new, &[0, 1], Archiving::default());
    world.set_peers(new, &[plant]);
    for part in ["before its wipe", "after its wipe"] {
        world.start(new).unwrap();
        await_ready(&mut world, new);
        work(&mut world, new, part, 1);
        assert!(world.order(new, RELEASE).unwrap_err().to_string().contains("archive-1"));
        world.wipe(new);
    }
}

#[test]
fn a_rebuilt_plant_waits_for_a_bare_folder_beside_a_place_with_no_era() {
    let (mut world, [plant]) = fleet();
    work(&mut world, plant, "A", 10);
    world.places()[0].edit(std::mem::take);
    world.places()[1].edit(|objects| objects.retain(|name, _| name == "id"));
    rebuild(&mut world, plant);
    run_for(&mut world, 60_000);
    assert_waits(&mut world, plant, "archive-0");
}

#[test]
fn scattered_parts_do_not_take_the_room_of_a_recent_lot_in_the_cache() {
    let (mut world, [plant]) = fleet_with(&[0, 1], 4 << 20);
    let store = &mut world.options(plant).store;
    (store.archive_disk_bytes, store.archive_cache_bytes, store.has_heads) = (640 << 10, 0, false);
    let restart = |world: &mut World| {
        world.restart(plant);
        world.run_for(20_000);
    };
    restart(&mut world);
    let (mut rng, part) = (fastrand::Rng::with_seed(1), |serial: usize| format!("SN-{serial:05}"));
    let mut hold_all = |world: &mut World, serials: Vec<usize>| {
        let mut text = |size| String::from_iter(std::iter::repeat_with(|| rng.alphanumeric()).take(size));
        let step = |serial| json!({"kind": "hold", "part": part(serial), "ref": "H", "text": text(200)});
        let steps = Vec::from_iter(serials.into_iter().map(step));
        world.order(plant, &json!({"key": text(20), "by": "q", "steps": steps}).to_string()).unwrap();
        world.run_for(2_000);
    };
    (0..150).for_each(|lot| hold_all(&mut world, (100 * lot..100 * lot + 100).collect()));
    let scattered = Vec::from_iter((500..4_000).step_by(50));
    for serials in [(0..300).collect(), scattered.clone(), (20_000..20_100).collect()] {
        hold_all(&mut world, serials);
    }
    restart(&mut world);
    scattered.iter().for_each(|serial| _ = world.read(plant, &part(*serial)).unwrap());
    world.cut_off_from_archive(plant, true);
    restart(&mut world);
    assert!(scattered.iter().any(|serial| world.read(plant, &part(*serial)).is_err()), "the cache has room for all");
    assert!((0..300).all(|serial| world.read(plant, &part(serial)).is_ok()));
}

#[test]
fn a_plant_with_no_link_takes_another_plants_eras_with_no_restart() {
    let (mut world, [busy]) = fleet_with(&[0, 1], 256 << 10);
    let apart = world.enrol("apart", Role::Plant);
    world.give_archive(apart, &[0, 1], Archiving { budget_bytes: 256 << 10, ..Archiving::default() });
    world.config(apart).start_alone = true;
    world.start(apart).unwrap();
    await_ready(&mut world, apart);
    for index in 0..200 {
        world.order(busy, &hold(&format!("A-{index}"))).unwrap();
        assert_eq!(run_for(&mut world, 300), 0);
    }
    assert_eq!(world.read(apart, "A-150").unwrap()["status"], "held");
}

#[test]
fn a_backup_from_before_the_archives_takes_no_bare_folder_for_a_new_one() {
    let mut world = World::new(1);
    let plant = world.add_plant("plant", &[]);
    await_ready(&mut world, plant);
    work(&mut world, plant, "A", 1);
    let backup = world.run_backup(plant);
    world.give_archive(plant, &[0, 1], Archiving::default());
    world.restore(plant, &backup);
    world.start(plant).unwrap();
    run_for(&mut world, 30_000);
    assert_waits(&mut world, plant, "Mount it again");
}

#[test]
fn mend_copies_a_merged_line_of_eras_on_which_a_backup_rests() {
    let (mut world, plants) = fleet::<6>();
    work(&mut world, plants[0], "A", 10);
    world.isolate(&plants[..3]);
    world.run_for(20_000);
    work(&mut world, plants[0], "B", 60);
    work(&mut world, plants[3], "C", 20);
    let backup = world.run_backup(plants[3]);
    world.heal();
    run_for(&mut world, 60_000);
    work(&mut world, plants[0], "D", 10);
    plants.iter().for_each(|plant| world.kill(*plant));
    for place in 0..2 {
        world.places()[place].edit(BTreeMap::clear);
        mend(&mut world, plants[0]);
    }
    world.restore(plants[3], &backup);
    plants.iter().for_each(|plant| world.start(*plant).unwrap());
    run_for(&mut world, 60_000);
    assert_level(&mut world, &plants, &["B-0", "C-0"]);
}

#[test]
fn a_fleet_that_has_dropped_nothing_fills_new_places_after_losing_all() {
    // With one order, the era that is written again is the very one that was lost.
    for orders in [1, 3] {
        let (mut world, plants) = fleet_with::<3>(&[0, 1], 4 << 20);
        let mut rng = fastrand::Rng::with_seed(1);
        for key in 0..orders {
            let mut text = || String::from_iter(std::iter::repeat_with(|| rng.alphanumeric()).take(3_000));
            let step = |serial| json!({"kind": "hold", "part": format!("A-{serial}"), "ref": "H", "text": text()});
            let order = json!({"key": key.to_string(), "by": "q", "steps": Vec::from_iter((0..40).map(step))});
            world.order(plants[0], &order.to_string()).unwrap();
            world.run_for(3_000);
        }
        assert_eq!(archive(&mut world, plants[0]).era, orders);
        for place in world.places() {
            place.edit(BTreeMap::clear);
            Archived::accept(vec![place.clone()], world.root().fleet()).unwrap();
        }
        world.run_for(20_000);
        assert!(world.places().iter().all(|place| place.objects().contains_key("eras/latest")), "{orders}");
    }
}

#[test]
fn plants_that_go_back_to_before_they_had_met_come_back_from_their_archive() {
    let mut world = World::new(1);
    let plants = ["north", "south"].map(|name| world.enrol(name, Role::Plant));
    let backups = plants.map(|plant| {
        world.give_archive(plant, &[0, 1], Archiving { budget_bytes: 64 << 10, ..Archiving::default() });
        world.set_peers(plant, &plants);
        world.start(plant).unwrap();
        world.backup(plant)
    });
    world.run_for(10_000);
    work(&mut world, plants[0], "A", 10);
    plants.iter().zip(&backups).for_each(|(plant, backup)| world.restore(*plant, backup));
    plants.iter().for_each(|plant| world.start(*plant).unwrap());
    run_for(&mut world, 90_000);
    plants.iter().for_each(|plant| assert_eq!(world.read(*plant, "A-0").unwrap()["status"], "held"));
}

#[test]
fn a_mount_point_is_a_stand_in_though_the_other_archive_never_knew_its_address() {
    // An earlier release listed no address, and another machine listed others.
    for listed in [String::new(), "ab".repeat(32)] {
        let (mut world, [plant]) = fleet();
        unmount_the_only_hold(&mut world, plant);
        world.kill(plant);
        world.places()[0].edit(|objects| objects.insert("addresses".into(), listed.clone().into()));
        if listed.is_empty() {
            mend(&mut world, plant);
        }
        rebuild(&mut world, plant);
        await_ready(&mut world, plant);
        mend(&mut world, plant);
        world.run_for(10_000);
        assert!(world.read(plant, "B-0").unwrap_err().to_string().contains("archive accept"));
    }
}

#[test]
fn a_key_is_known_at_every_moment_of_its_orders_drop() {
    let (mut world, [plant]) = fleet_with(&[0, 1], 1 << 20);
    world.order(plant, RELEASE).unwrap();
    let is_forgotten = |world: &World| {
        let key = twinlaw_history::entry::key_id("s");
        world.replica(plant).store().snapshot().may_have_order(key, [], Default::default()).is_no()
    };
    for index in 0..2_000 {
        drop(world.begin_order(plant, &hold(&format!("A-{index}"))));
        assert!(!world.run_until(300, is_forgotten));
        if archive(&mut world, plant).floor_era > 1 {
            return;
        }
    }
    panic!("nothing is dropped");
}

#[test]
fn a_copied_folder_that_gets_history_in_its_first_start_founds_its_archives() {
    let mut world = World::new(1);
    let (plant, tablet) = (world.enrol("plant", Role::Plant), world.add_tablet("bay", &[]));
    world.record(tablet, r#"{"kind":"note","part":"A","text":"early"}"#).unwrap();
    let file = file_of(&world, tablet, &Contents::Everything);
    let (disk, identity) = (Arc::new(world.disk(plant).clone()), world.identity(plant).clone());
    let unstarted = twinlaw_runtime::open_replica(disk, identity, 1, world.options(plant).clone()).unwrap();
    unstarted.settle_provenance(Some(Provenance::Copied)).unwrap();
    drop(unstarted);
    world.give_archive(plant, &[0, 1], Archiving::default());
    world.start(plant).unwrap();
    world.begin_import(plant, &file);
    assert!(world.run_until(2_000, |world| world.replica(plant).entries() > 0) && !is_ready(&world, plant));
    await_ready(&mut world, plant);
    world.run_for(5_000);
    assert!(archive(&mut world, plant).places.iter().all(|place| place.id.is_some()));
}

#[test]
fn a_plant_with_no_archive_waits_for_the_archives_of_the_rebuilt_plant_that_it_joins() {
    for is_wiped in [false, true] {
        let (mut world, [plant]) = fleet();
        let share = unmount_the_only_hold(&mut world, plant);
        rebuild(&mut world, plant);
        await_ready(&mut world, plant);
        let new = world.add_plant("new", &[plant]);
        if is_wiped {
            world.wipe(new);
            world.start(new).unwrap();
        }
        run_for(&mut world, 20_000);
        assert_waits(&mut world, new, "archives of plant-0");
        world.kill(plant);
        run_for(&mut world, 20_000);
        assert_waits(&mut world, new, "archives of plant-0");
        world.places()[1].edit(|objects| *objects = share);
        world.start(plant).unwrap();
        await_ready(&mut world, new);
        assert_eq!(world.read(new, "B-0").unwrap()["status"], "held");
    }
}

#[test]
fn a_plant_with_no_archive_is_not_ready_until_it_has_what_the_awaited_archive_had() {
    for is_restarted in [false, true] {
        let (mut world, [plant]) = fleet();
        let share = unmount_the_only_hold(&mut world, plant);
        rebuild(&mut world, plant);
        await_ready(&mut world, plant);
        let new = world.add_plant("new", &[plant]);
        run_for(&mut world, 20_000);
        assert_waits(&mut world, new, "archives of plant-0");
        world.places()[1].edit(|objects| *objects = share);
        if is_restarted {
            world.kill(plant);
            world.start(plant).unwrap();
            assert!(world.run_until(60_000, |world| world.replica(plant).store().is_stuck()), "it asks to leap");
            world.kill(plant);
            world.start(plant).unwrap();
        }
        assert!(world.run_until(60_000, |world| is_ready(world, new)));
        assert_eq!(world.read(new, "B-0").unwrap()["status"], "held");
    }
}

#[test]
fn an_accepted_stand_in_does_not_pass_for_the_share_that_has_covered_it_since() {
    for is_lost in [false, true] {
        let (mut world, [plant]) = fleet();
        work(&mut world, plant, "Z", 10);
        let share = world.places()[1].edit(std::mem::take);
        mend(&mut world, plant);
        work(&mut world, plant, "Y", 10);
        let covered = world.places()[1].edit(|objects| std::mem::replace(objects, share));
        let share = unmount_the_only_hold(&mut world, plant);
        world.places()[1].edit(|objects| *objects = covered);
        rebuild(&mut world, plant);
        await_ready(&mut world, plant);
        work(&mut world, plant, "C", 5);
        assert!(world.read(plant, "B-0").unwrap_err().to_string().contains("archive accept"));
        let places = world.options(plant).archive.as_ref().unwrap().places().cloned().collect();
        assert!(Archived::open(places, world.root().fleet()).unwrap().require_known().is_err());
        match is_lost {
            true => accept(&mut world, plant, 1),
            false => world.places()[1].edit(|objects| *objects = share),
        }
        run_for(&mut world, 60_000);
        assert_eq!(world.read(plant, "B-0").unwrap()["status"], if is_lost { "in-work" } else { "held" });
    }
}

/// A limit: at this budget a plant knows the keys of two dropped eras, where a real one knows those of 1,024 or more.
#[test]
#[should_panic(expected = "a key is refused however old it is")]
fn a_key_from_beyond_the_eras_that_a_plant_remembers_is_refused_on_another_part() {
    let (mut world, [plant, ..]) = fleet::<3>();
    let hold = |part| hold(part).replacen(part, "once", 1);
    world.order(plant, &hold("first")).unwrap();
    assert!(world.order(plant, &hold("second")).is_err());
    work(&mut world, plant, "A", 100);
    assert!(world.order(plant, &hold("second")).is_err(), "a key is refused however old it is");
}

/// See journal/bugs/damaged-era-stops-all-drops.md.
#[test]
#[should_panic(expected = "keeps its log")]
fn a_plant_whose_log_has_another_order_drops_an_era_that_is_damaged_in_every_place() {
    // One of the two has written that era, and its log has the era's order.
    for dropping in 0..2 {
        let (mut world, plants) = fleet_with::<2>(&[0, 1], 4 << 20);
        world.isolate(&[plants[0]]);
        for (seed, plant) in plants.into_iter().enumerate() {
            order_noise(&mut world, plant, seed as u64, 15);
        }
        world.heal();
        world.run_for(30_000);
        assert!(archive(&mut world, plants[0]).era > 0);
        for place in world.places() {
            place.edit(|objects| {
                let volume = objects.values_mut().max_by_key(|bytes| bytes.len()).unwrap();
                *volume = [&volume[..volume.len() - 1], &[!volume[volume.len() - 1]]].concat().into();
            });
        }
        world.give_archive(plants[dropping], &[0, 1], Archiving { budget_bytes: 64 << 10, ..Archiving::default() });
        world.restart(plants[dropping]);
        await_ready(&mut world, plants[dropping]);
        work(&mut world, plants[0], "A", 50);
        let status = archive(&mut world, plants[dropping]);
        assert!(status.floor_era > 0, "{:?}", status.stalled);
    }
}

fn order_noise(world: &mut World, plant: NodeId, seed: u64, count: usize) {
    let mut rng = fastrand::Rng::with_seed(seed);
    for index in 0..count {
        let text = String::from_iter((0..3_000).map(|_| rng.alphanumeric()));
        let order = json!({"key": format!("{seed}/{index}"), "by": "quality", "steps": [{"kind": "hold", "part": "noisy", "ref": "H", "text": text}]});
        world.order(plant, &order.to_string()).unwrap();
    }
}

#[test]
fn mend_copies_from_a_place_that_it_may_only_read() {
    let (mut world, [plant]) = fleet();
    work(&mut world, plant, "A", 10);
    let (source, copy) = (Arc::new(ReadOnly(world.places()[0].clone())), Arc::new(MemoryPlace::new(9)));
    let archived = Archived::open(vec![source, copy], world.root().fleet()).unwrap();
    let numbers = 1..=archived.latest().era();
    numbers.clone().for_each(|number| _ = archived.mend(&archived.era(number).unwrap()).unwrap());
    archived.declare_whole(&numbers).unwrap();
    assert_eq!(archived.whole_places(), [0, 1]);
}

#[test]
fn an_operators_word_counts_only_until_the_share_is_in_use_again() {
    for is_covered in [false, true] {
        let (mut world, [plant]) = fleet();
        work(&mut world, plant, "Z", 10);
        let share = world.places()[1].edit(std::mem::take);
        mend(&mut world, plant);
        accept(&mut world, plant, 1);
        let covered = world.places()[1].edit(|objects| std::mem::replace(objects, share));
        unmount_the_only_hold(&mut world, plant);
        match is_covered {
            true => world.places()[1].edit(|objects| *objects = covered),
            false => accept(&mut world, plant, 1),
        }
        rebuild(&mut world, plant);
        await_ready(&mut world, plant);
        work(&mut world, plant, "C", 5);
        assert_eq!(world.read(plant, "B-0").is_err(), is_covered);
    }
}

#[test]
fn a_plant_awaits_no_archive_that_another_has_given_up() {
    let (mut world, [plant]) = fleet_with(&[0, 1], 8 << 20);
    let other = world.add_plant("other", &[plant]);
    await_ready(&mut world, other);
    work(&mut world, plant, "A", 1);
    world.places()[1].set_faults(&[Fault::Failure], 1.0);
    let backups = [plant, other].map(|it| (it, world.run_backup(it)));
    backups.iter().for_each(|(it, backup)| world.restore(*it, backup));
    backups.iter().for_each(|(it, _)| world.start(*it).unwrap());
    world.run_for(20_000);
    assert_waits(&mut world, other, "archives of plant-0");
    world.options(plant).archive = None;
    world.restart(plant);
    await_ready(&mut world, other);
}
