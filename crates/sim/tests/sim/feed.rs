//! Cursors of a plant's feed that the plant's floor has passed.

use crate::eras::{await_ready, finalise, fleet, work};
use crate::split_fleet::hold;
use twinlaw_runtime::{ChangesPage, Code, Result};
use twinlaw_sim::{NodeId, World};

fn page(world: &World, plant: NodeId, after: &str) -> Result<ChangesPage> {
    world.fetching(plant, |it| it.changes(Some(after), 1_000))
}

/// The cursor after a new hold.
fn cursor_after(world: &mut World, plant: NodeId, part: &str) -> String {
    world.order(plant, &hold(part)).unwrap();
    page(world, plant, "now").unwrap().cursor
}

fn restart_and_drop(world: &mut World, plant: NodeId) {
    let end = world.replica(plant).store().snapshot().position();
    world.restart(plant);
    await_ready(world, plant);
    work(world, plant, "later", 100);
    assert!(world.replica(plant).store().snapshot().floor_position() > end);
}

#[test]
fn a_cursor_outlasts_a_power_cut_in_the_life_in_which_the_fleet_was_finalised() {
    let (mut world, [plant]) = fleet();
    cursor_after(&mut world, plant, "A");
    finalise(&mut world, plant);
    let cursor = cursor_after(&mut world, plant, "B");
    restart_and_drop(&mut world, plant);
    assert!(page(&world, plant, &cursor).unwrap().changes.iter().any(|it| it.part == "later-0"));
}

#[test]
fn a_plant_that_an_image_has_put_back_refuses_a_later_cursor_whichever_write_fails_at_its_start() {
    let has_started = |operations: &u64| {
        let (mut world, [plant]) = fleet();
        finalise(&mut world, plant);
        cursor_after(&mut world, plant, "A");
        let (image, cursor) = (world.backup(plant), cursor_after(&mut world, plant, "lost"));
        world.restore(plant, &image);
        world.disk(plant).fail_after(*operations);
        let started = world.start(plant);
        world.heal_disk(plant);
        let runs = started.is_ok() && !world.replica(plant).store().is_stuck();
        if runs {
            await_ready(&mut world, plant);
            work(&mut world, plant, "other", 3);
            restart_and_drop(&mut world, plant);
            let refusal = page(&world, plant, &cursor).map(drop).map_err(|error| error.kind());
            assert_eq!(refusal, Err(Code::StaleCursor), "after {operations} operations");
        }
        runs
    };
    let starts = (0..40).filter(has_started).count();
    assert!((1..40).contains(&starts), "{starts} of the starts outlasted their failure");
}
