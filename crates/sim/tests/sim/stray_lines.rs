//! Lines of eras that no certificate leads to.

use crate::eras::{archive, await_ready, fleet, fleet_with, run_for, work};
use crate::split_fleet::hold;
use std::io::Cursor;
use twinlaw_archive::{Manifest, Place};
use twinlaw_runtime::folder::Archived;
use twinlaw_runtime::folder::suffix_file::FIRST_LINE_BYTES;
use twinlaw_sim::{NodeId, World};

const RECALL: &str = r#"{"key":"r","by":"quality","steps":[{"kind":"recall","gauge":"G","text":"bent"}]}"#;

fn open(world: &World) -> Archived {
    let places = world.places().iter().map(|place| place.clone() as std::sync::Arc<dyn Place>);
    Archived::open(places.collect(), world.root().fleet()).unwrap()
}

pub fn remove(world: &World, is_lost: impl Fn(&str) -> bool) {
    world.places().iter().for_each(|place| place.edit(|objects| objects.retain(|name, _| !is_lost(name))));
}

/// Six dead plants. The first three made the latest era, and the others made a rival line that holds `B-0` and so on.
fn split_and_dead() -> (World, [NodeId; 6]) {
    let (mut world, plants) = fleet::<6>();
    let (kept, lost) = plants.split_at(3);
    work(&mut world, kept[0], "A", 10);
    world.isolate(kept);
    world.run_for(20_000);
    work(&mut world, kept[0], "C", 60);
    work(&mut world, lost[0], "B", 20);
    plants.iter().for_each(|plant| world.kill(*plant));
    (world, plants)
}

fn remove_certificates_after(world: &World, era: u32) {
    remove(world, |name| name.starts_with("eras/") && *name > *format!("eras/{era:010}"));
}

/// Adds objects that no era leads to, and that are no manifests.
pub fn swell(world: &World, count: u16) {
    let objects = (0..count).map(|index| {
        let name = twinlaw_history::Hash(std::array::from_fn(|at| index.to_le_bytes()[at % 2]));
        (format!("objects/{name:.2}/{name}"), b"v".as_slice().into())
    });
    world.places().iter().for_each(|place| place.edit(|all| all.extend(objects.clone())));
}

fn rebuild_alone(world: &mut World, plant: NodeId) {
    world.wipe(plant);
    world.config(plant).start_alone = true;
    world.start(plant).unwrap();
    await_ready(world, plant);
}

#[test]
fn a_rebuilt_plant_merges_a_rival_line_with_no_certificate_before_it_answers() {
    let (mut world, [plant, ..]) = split_and_dead();
    remove(&world, |name| name.starts_with("lines/"));
    rebuild_alone(&mut world, plant);
    ["B-0", "C-0"].iter().for_each(|part| assert_eq!(world.read(plant, part).unwrap()["status"], "held"));
}

#[test]
fn a_rebuilt_plant_merges_the_eras_whose_certificates_are_lost() {
    for are_all_lost in [false, true] {
        let (mut world, [plant]) = fleet();
        work(&mut world, plant, "A", 30);
        world.kill(plant);
        remove_certificates_after(&world, if are_all_lost { 0 } else { open(&world).latest().era() / 2 });
        rebuild_alone(&mut world, plant);
        assert_eq!(world.read(plant, "A-25").unwrap()["status"], "held");
    }
}

#[test]
fn a_rebuilt_plant_takes_holds_and_reads_nothing_while_it_searches_a_large_archive() {
    let (mut world, [plant, ..]) = split_and_dead();
    remove(&world, |name| name.starts_with("lines/"));
    swell(&world, 60_000);
    rebuild_alone(&mut world, plant);
    world.cut_off_from_archive(plant, true);
    assert!(world.read(plant, "B-0").unwrap_err().to_string().contains("no certificate"));
    world.order(plant, &hold("NEW")).unwrap();
    world.restart(plant);
    world.cut_off_from_archive(plant, false);
    await_ready(&mut world, plant);
    while world.replica(plant).require_no_doubt().is_err() {
        assert!(world.now_ms() < 300_000, "{:?}", world.replica(plant).require_no_doubt());
        run_for(&mut world, 100);
    }
    assert_eq!(world.read(plant, "B-0").unwrap()["status"], "held");
}

#[test]
fn a_rebuilt_plant_waits_for_a_line_that_it_cannot_read_until_that_is_given_up() {
    let (mut world, [plant, ..]) = split_and_dead();
    remove(&world, |name| name.starts_with("lines/"));
    let tip = open(&world).stray_lines(&|_, _, _| {}).unwrap()[0].tip.manifest;
    let era = Manifest::parse(world.places()[0].get(&format!("objects/{tip:.2}/{tip}")).unwrap()).unwrap();
    let is_volume = |bytes: &[u8]| bytes.starts_with(b"v");
    let lost = Vec::from_iter(era.objects().map(|(object, _)| format!("objects/{object:.2}/{object}")));
    let spoil = |all: &mut std::collections::BTreeMap<String, bytes::Bytes>| {
        all.retain(|name, bytes| !lost.contains(name) || !is_volume(bytes));
    };
    world.places().iter().for_each(|place| place.edit(spoil));
    world.wipe(plant);
    world.config(plant).start_alone = true;
    world.start(plant).unwrap();
    run_for(&mut world, 60_000);
    let (why, file) = (world.status(plant).unwrap().waiting_for.unwrap(), format!("objects/{tip:.2}/{tip}"));
    assert!(why.contains(&format!("remove {file}")), "{why}");
    remove(&world, |name| name == file);
    await_ready(&mut world, plant);
    assert_eq!(world.read(plant, "B-0").unwrap()["status"], "held");
}

#[test]
fn an_export_of_any_part_needs_a_later_line_that_has_a_recall() {
    let (mut world, [plant]) = fleet();
    work(&mut world, plant, "A", 10);
    let before = open(&world).latest().era();
    world.order(plant, RECALL).unwrap();
    work(&mut world, plant, "B", 10);
    world.kill(plant);
    remove_certificates_after(&world, before);
    let [stray] = &open(&world).stray_lines(&|_, _, _| {}).unwrap()[..] else { panic!("one line is found") };
    assert!(!stray.is_fork && open(&world).is_needed_for(stray, &["A-0"]).unwrap());
}

#[test]
fn a_rival_line_with_no_certificate_is_named_until_its_history_is_rescued() {
    let (mut world, plants) = split_and_dead();
    let kept = &plants[..3];
    assert!(open(&world).stray_lines(&|_, _, _| {}).unwrap().is_empty() && open(&world).verify_lines().len() == 1);

    remove(&world, |name| name.starts_with("lines/"));
    let (archived, mut file) = (open(&world), Cursor::new(Vec::new()));
    let [stray] = &archived.stray_lines(&|_, _, _| {}).unwrap()[..] else { panic!("one line is found") };
    assert!(stray.is_fork && archived.verify_lines().is_empty());
    assert!(archived.rescue(archived.latest().id(), &mut file).is_err());
    archived.rescue(stray.tip.manifest, &mut file).unwrap();

    kept.iter().for_each(|plant| world.config(*plant).start_alone = true);
    kept.iter().for_each(|plant| world.start(*plant).unwrap());
    run_for(&mut world, 30_000);
    assert!(world.read(kept[0], "B-0").is_err());
    world.import(kept[0], &file.get_ref()[FIRST_LINE_BYTES..]).unwrap();
    work(&mut world, kept[0], "D", 10);
    assert_eq!(world.read(kept[1], "B-10").unwrap()["status"], "held");
    assert!(open(&world).stray_lines(&|_, _, _| {}).unwrap().is_empty());
}

#[test]
fn eras_that_go_on_from_the_last_certificate_are_no_fork() {
    let (mut world, [plant]) = fleet();
    work(&mut world, plant, "A", 20);
    world.kill(plant);
    let latest = open(&world).latest().clone();
    remove_certificates_after(&world, latest.era() - 2);
    let [stray] = &open(&world).stray_lines(&|_, _, _| {}).unwrap()[..] else { panic!("one line is found") };
    assert_eq!((stray.tip, stray.is_fork), ((&latest).into(), false));
    let needs = |part: &str| open(&world).is_needed_for(stray, &[part]).unwrap();
    assert!(!needs("A-0") && (10..20).any(|index| needs(&format!("A-{index}"))));
}

#[test]
fn a_fork_is_covered_by_a_later_line_that_has_its_history() {
    let (mut world, plants) = split_and_dead();
    let before = open(&world).latest().era();
    world.heal();
    plants.iter().for_each(|plant| world.start(*plant).unwrap());
    run_for(&mut world, 60_000);
    work(&mut world, plants[0], "D", 10);
    plants.iter().for_each(|plant| world.kill(*plant));
    remove(&world, |name| name.starts_with("lines/") || name == "eras/latest");
    remove_certificates_after(&world, before);
    let strays = open(&world).stray_lines(&|_, _, _| {}).unwrap();
    assert!(strays.iter().any(|it| it.is_fork) && strays.iter().all(|it| it.is_covered == it.is_fork));
}

#[test]
fn a_fleet_that_goes_quiet_still_archives_all_that_a_losing_era_had() {
    let has_fork = |world: &World| open(world).stray_lines(&|_, _, _| {}).unwrap().iter().any(|it| it.is_fork);
    let has_written_a_rival = |cut: usize| {
        let (mut world, plants) = fleet_with::<4>(&[0, 1], 1 << 20);
        let (era_bytes, other, mut index) = (16 << 10, plants[(cut + 1) % 4], 0);
        let mut fill = |world: &mut World, plant: NodeId, until_bytes: u64| {
            while archive(world, plant).unarchived_bytes < until_bytes {
                index += 1;
                drop(world.begin_order(plant, &hold(&format!("A-{index}"))));
                world.run_for(30);
            }
        };
        for until_bytes in [era_bytes, era_bytes * 7 / 8] {
            fill(&mut world, other, until_bytes);
            world.run_for(10_000);
        }
        world.isolate(&[plants[cut]]);
        [plants[cut], other].into_iter().for_each(|plant| fill(&mut world, plant, era_bytes));
        world.run_for(40_000);
        let had_fork = has_fork(&world);
        world.heal();
        world.run_for(60_000);
        assert!(!has_fork(&world));
        had_fork
    };
    assert_eq!((0..4).filter(|cut| has_written_a_rival(*cut)).count(), 1);
}
