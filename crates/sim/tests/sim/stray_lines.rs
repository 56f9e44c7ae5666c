//! Lines of eras that no certificate leads to.

use crate::eras::{fleet, run_for, work};
use std::io::Cursor;
use twinlaw_archive::Place;
use twinlaw_runtime::folder::Archived;
use twinlaw_runtime::folder::suffix_file::FIRST_LINE_BYTES;
use twinlaw_sim::World;

fn open(world: &World) -> Archived {
    let places = world.places().iter().map(|place| place.clone() as std::sync::Arc<dyn Place>);
    Archived::open(places.collect(), world.root().fleet()).unwrap()
}

fn remove(world: &World, is_lost: impl Fn(&str) -> bool) {
    world.places().iter().for_each(|place| place.edit(|objects| objects.retain(|name, _| !is_lost(name))));
}

#[test]
fn a_rival_line_with_no_certificate_is_named_until_its_history_is_rescued() {
    let (mut world, plants) = fleet::<6>();
    let (kept, lost) = plants.split_at(3);
    work(&mut world, kept[0], "A", 10);
    world.isolate(kept);
    world.run_for(20_000);
    work(&mut world, kept[0], "C", 60);
    work(&mut world, lost[0], "B", 20);
    plants.iter().for_each(|plant| world.kill(*plant));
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
    remove(&world, |name| name.starts_with("eras/") && *name > *format!("eras/{:010}", latest.era() - 2));
    let [stray] = &open(&world).stray_lines(&|_, _, _| {}).unwrap()[..] else { panic!("one line is found") };
    assert_eq!((stray.tip, stray.is_fork), ((&latest).into(), false));
    let needs = |part: &str| open(&world).is_needed_for(stray, part).unwrap();
    assert!(!needs("A-0") && (10..20).any(|index| needs(&format!("A-{index}"))));
}
