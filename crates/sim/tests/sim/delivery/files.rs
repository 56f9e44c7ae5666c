//! What a suffix file has of its sender's shelf, and of chains in which its receiver is further on.

use super::*;
use crate::split_fleet::{Fleet, count, cycles, with_orphans};
use twinlaw_history::{Decree, Header, Item, RunBuilder, seal_suffix};
use twinlaw_runtime::Roles;
use twinlaw_store::Disk;

#[test]
fn a_plants_file_has_a_deferred_pack_with_no_runs() {
    let (mut world, [here, there]) = fleet();
    world.cut(here, there);
    let (lost, mut previous) = (tablets::<2>(&mut world).map(|it| world.identity(it).id()), None);
    let [first, second] = lost.map(|writer| {
        let decree = [Item::Decree(Decree::Revoke { writer, last: None })];
        let (pack, mut file) = (seal_suffix(world.root(), previous, decree, false).unwrap().remove(0), Vec::new());
        previous = pack.tip();
        pack.append_to(&mut file);
        file
    });
    world.import(there, &first).unwrap();
    // With the root's enrolment, which its first pack has.
    let mut enrolment = twinlaw_history::PackBuilder::default();
    enrolment.push(&Item::Enrolment(world.root().enrolment().clone()));
    let mut file = Vec::new();
    enrolment.unsealed(world.root().fleet()).unwrap().append_to(&mut file);
    world.import(here, &[file, second].concat()).unwrap_err();
    world.run_for(5_000);
    world.import(there, &file_for(&world, here, there)).unwrap();
    assert!(world.replica(there).store().snapshot().is_revoked(lost[1]));
}

#[test]
fn a_plants_file_has_a_deferred_pack_with_nothing_new_if_a_shift_follows_it() {
    let Fleet { mut world, north, south, tablet, .. } = with_orphans();
    world.sync(tablet, south).unwrap_err();
    let (identity, log, mut file) = (world.identity(tablet), world.replica(tablet).store().snapshot(), Vec::new());
    let first = log.load("B", &log.lane("B", Default::default()).unwrap()).unwrap().remove(0);
    let mut run = RunBuilder::new(
        identity.id(),
        &Header { parents: [first.last()].into_iter().collect(), ..first.header().clone() },
    );
    run.push(&first.decoded().next().unwrap().0);
    let bare = seal_suffix(identity, log.tips(identity.id()).pop(), [], false).unwrap().remove(0);
    let shift = seal_suffix(identity, bare.tip(), run.finish().map(Item::Run), false).unwrap().remove(0);
    [bare, shift].iter().for_each(|pack| pack.append_to(&mut file));
    world.import(south, &file).unwrap_err();
    world.import(north, &file_for(&world, south, north)).unwrap();
    assert_eq!(cycles(&world, north, "B"), "2");
}

#[test]
fn a_file_has_the_rest_of_a_shelf_that_is_damaged() {
    for has_only_causes in [false, true] {
        let (mut world, [plant]) = fleet();
        let [hurt, sound, carrier] = tablets(&mut world);
        photograph(&mut world, hurt, 1);
        count(&mut world, sound, "B");
        [hurt, sound].iter().for_each(|writer| _ = world.sync(*writer, carrier).unwrap());
        let disk = world.disk(carrier).clone();
        disk.lose_parity();
        let shelf = disk.list().unwrap().into_iter().find(|name| name.starts_with("shelf.")).unwrap();
        disk.lose(&shelf, 100_000..100_512, false);
        let contents = if has_only_causes { Contents::Causes { after: None } } else { Contents::Everything };
        let mut file = Vec::new();
        twinlaw_runtime::write_suffix(world.replica(carrier), &contents, &mut file).unwrap();
        assert!(!twinlaw_store::Loss::all(&disk).unwrap().is_empty(), "the loss is on record");
        if !has_only_causes {
            world.import(plant, &file).unwrap();
            assert_eq!(cycles(&world, plant, "B"), "1");
        }
    }
}

#[test]
fn a_file_for_an_earlier_releases_frontier_repeats_one_pack_of_a_chain_in_which_that_is_further_on() {
    let (mut world, [here, there]) = fleet();
    world.cut(here, there);
    let [tablet] = tablets(&mut world);
    let backup = world.run_backup(tablet);
    let file_of = |world: &World, sender| {
        let (mut frontier, mut file) = (world.replica(there).frontier().unwrap(), Vec::new());
        frontier.earlier.clear();
        twinlaw_runtime::write_suffix(world.replica(sender), &Contents::Beyond(frontier), &mut file).unwrap();
        file
    };
    for shift in 0..20 {
        count(&mut world, tablet, "A");
        [there, here][..if shift < 15 { 2 } else { 1 }].iter().for_each(|it| _ = world.sync(tablet, *it).unwrap());
    }
    let (spool, writer) = (world.spool(there, &file_of(&world, here)).unwrap(), world.identity(tablet).id());
    let heads = spool.heads(world.identity(tablet).fleet()).map(Result::unwrap);
    assert_eq!(heads.filter(|head| head.seal().is_some_and(|seal| seal.writer == writer)).count(), 1);

    // A higher seal of the sender's own chain is on another life's branch.
    world.restore(tablet, &backup);
    world.start(tablet).unwrap();
    for _ in 0..3 {
        count(&mut world, tablet, "A");
        world.replica(tablet).as_tablet().seal(Vec::new()).unwrap();
    }
    assert_eq!(world.import(there, &file_of(&world, tablet)).unwrap().entries, 3);
}
