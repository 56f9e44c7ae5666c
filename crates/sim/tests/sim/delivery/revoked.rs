//! What a revoked plant has does not count as delivered.

use super::*;
use crate::hard_cases::decree;
use crate::split_fleet::{count, cycles};
use twinlaw_history::Decree;

fn revoke(world: &mut World, at: NodeId, plant: NodeId) {
    let revoke = decree(world.root(), Decree::Revoke { writer: world.identity(plant).id(), last: None });
    world.import(at, &revoke).unwrap();
    world.run_for(10_000);
}

#[test]
fn a_plant_that_knows_that_it_is_revoked_takes_nothing_from_a_tablet() {
    for is_told in [false, true] {
        let (mut world, [good, revoked]) = fleet();
        let (offline, connected) = (world.add_tablet("offline", &[]), world.add_tablet("connected", &[revoked]));
        world.run_until_quiet();
        // Or it would deliver there.
        world.cut(connected, good);
        if is_told {
            revoke(&mut world, good, revoked);
        } else {
            // It holds the decree, and so would the tablet that is linked.
            world.kill(connected);
            revoke(&mut world, revoked, revoked);
            world.start(connected).unwrap();
        }
        for tablet in [offline, connected] {
            count(&mut world, tablet, "A");
            world.run_for(5_000);
            assert_eq!(unsent(&mut world, tablet), 1);
            let error = world.sync(tablet, revoked).unwrap_err();
            assert!(error.detail().contains("revoked"), "{error}");
            assert_eq!(unsent(&mut world, tablet), 1);
        }
    }
}

#[test]
fn a_plant_remembers_that_it_was_told_that_it_is_revoked() {
    let (mut world, [good, revoked]) = fleet();
    revoke(&mut world, good, revoked);
    world.kill(good);
    world.config(revoked).start_alone = true;
    world.restart(revoked);
    world.run_for(10_000);
    assert!(world.order(revoked, HOLD).unwrap_err().detail().contains("it is revoked"));
}

#[test]
fn what_only_a_revoked_plant_has_is_unsent_again() {
    for is_delivered_again in [false, true] {
        let (mut world, [good, revoked]) = fleet();
        world.cut(good, revoked);
        let [writer, carrier, messenger] = tablets(&mut world);
        count(&mut world, writer, "A");
        world.sync(writer, carrier).unwrap();
        revoke(&mut world, good, revoked);
        world.sync(messenger, good).unwrap();
        for tablet in [writer, carrier] {
            world.sync(tablet, revoked).unwrap();
            assert_eq!(unsent(&mut world, tablet), 0, "neither knows yet");
            world.run_until_quiet();
            world.restart(tablet);
        }
        for tablet in [writer, carrier] {
            world.sync(tablet, if is_delivered_again { good } else { messenger }).unwrap();
            assert_eq!(unsent(&mut world, tablet), u64::from(!is_delivered_again));
            world.restart(tablet);
            assert!(is_delivered_again || unsent(&mut world, tablet) == 1);
        }
        assert_eq!(cycles(&world, good, "A") == "1", is_delivered_again);
    }
}

#[test]
fn a_tablet_fetches_a_revocation_that_it_could_only_carry() {
    let (mut world, [good, other, revoked]) = fleet();
    let [writer, carrier] = tablets(&mut world);
    [good, other].iter().for_each(|plant| world.cut(*plant, revoked));
    revoke(&mut world, writer, revoked);
    count(&mut world, writer, "A");
    let mut file = Vec::new();
    twinlaw_runtime::write_suffix(world.replica(writer), &Contents::Everything, &mut file).unwrap();
    world.sync(writer, good).unwrap();
    world.run_for(10_000);
    // The log refuses the decree, so it goes to the shelf with the rest of the file.
    world.disk(carrier).fail_next_sync();
    world.import(carrier, &file).unwrap();
    let decrees = |world: &World| world.replica(carrier).store().snapshot().decrees().len();
    assert_eq!(decrees(&world), 0);
    // The first sync delivers the decree, and the tablet lets go of it.
    for _ in 0..3 {
        world.sync(carrier, good).unwrap();
        world.run_for(60_000);
    }
    let was_fooled = world.sync(carrier, revoked).is_ok();
    world.restart(carrier);
    world.sync(carrier, good).unwrap();
    assert_eq!(decrees(&world), 1);
    assert!(!was_fooled, "it syncs with a revoked plant");
}

#[test]
fn a_photo_at_a_revoked_plant_is_unsent_wherever_a_sync_with_another_broke() {
    for after_ms in (0..1_500).step_by(100) {
        let (mut world, [good, revoked]) = fleet();
        world.cut(good, revoked);
        let [writer] = tablets(&mut world);
        let photo = photograph(&mut world, writer, 1);
        world.sync(writer, revoked).unwrap();
        world.set_distance(writer, good, 100);
        let sync = world.begin_sync(writer, good);
        world.run_for(after_ms);
        world.cut(writer, good);
        let _ = world.wait(sync);
        revoke(&mut world, writer, revoked);
        assert!(has_photo(&world, good, photo) || unsent(&mut world, writer) > 0, "it broke after {after_ms} ms");
    }
}
