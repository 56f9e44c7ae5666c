//! A sync with a carrier succeeds only if the carrier has all that a plant will need.

use super::*;
use crate::split_fleet::{count, cycles, hold};

fn tablets<const N: usize>(world: &mut World) -> [NodeId; N] {
    std::array::from_fn(|n| world.add_tablet(&format!("tablet-{n}"), &[]))
}

#[test]
fn a_carrier_takes_the_photo_of_a_pack_that_it_got_without_it() {
    let (mut world, [plant]) = fleet();
    let [writer, whole, carrier, next] = tablets(&mut world);
    let photo = photograph(&mut world, writer, 1);
    world.set_work_list(whole, WorkList::All).unwrap();
    world.begin_sync(writer, whole);
    assert!(world.run_until(10_000, |world| world.read(whole, "A").is_ok()));
    world.restart(writer);
    world.sync(whole, carrier).unwrap();
    assert!(carried(&world, carrier) == 1 && !has_photo(&world, whole, photo));

    world.sync(writer, carrier).unwrap();
    let mut file = Vec::new();
    world.replica(carrier).write_suffix(&Contents::Everything, &mut file).unwrap();
    world.import(whole, &file).unwrap();
    assert!(has_photo(&world, whole, photo), "the carrier's file has it");
    world.sync(carrier, next).unwrap();
    world.sync(next, plant).unwrap();
    assert!(has_photo(&world, plant, photo));
}

#[test]
fn a_plant_takes_the_photo_of_a_shift_that_it_defers() {
    let (mut world, [north, south]) = fleet();
    let [writer] = tablets(&mut world);
    world.cut(north, south);
    world.order(north, HOLD).unwrap();
    world.follow(writer, &["A"]).unwrap();
    world.sync(writer, north).unwrap();
    let photo = photograph(&mut world, writer, 1);
    assert!(world.sync(writer, south).is_err(), "it lacks the hold");
    assert!(has_photo(&world, south, photo));
}

#[test]
fn a_carrier_takes_the_causes_in_a_lane_that_it_has_dropped() {
    let (mut world, [plant]) = fleet();
    let [writer, carrier] = tablets(&mut world);
    world.follow(writer, &["A"]).unwrap();
    world.follow(carrier, &["A", "X"]).unwrap();
    world.sync(carrier, writer).unwrap();
    world.follow(carrier, &["X"]).unwrap();
    world.order(plant, &hold("A")).unwrap();
    world.sync(writer, plant).unwrap();
    count(&mut world, writer, "A");
    world.sync(carrier, writer).unwrap();
    assert_eq!(world.read(carrier, "A").unwrap()["status"], "held");
}

#[test]
fn a_carrier_asks_the_writer_for_causes_that_another_carrier_lacked() {
    let (mut world, _) = fleet::<1>();
    let [writer, first, second] = tablets(&mut world);
    count(&mut world, writer, "A");
    let mut file = Vec::new();
    world.replica(writer).write_suffix(&Contents::Everything, &mut file).unwrap();
    world.import(first, &file).unwrap();
    world.sync(first, second).unwrap();
    world.run_until_quiet();
    assert_eq!(cycles(&world, second, "A"), "");
    world.sync(writer, second).unwrap();
    assert_eq!(cycles(&world, second, "A"), "1");
}
