//! A file that is gone never passes for history that was dropped.

use super::examples::Aging;
use super::*;

/// Twelve packs in one lane, two to a file. The first four have been dropped, in two rises.
fn partly_dropped() -> (Aging, Vec<Pack>, Vec<Position>) {
    let (mut aging, mut tablet, mut packs, mut ends) = (Aging::new(), tablet(1), Vec::new(), Vec::new());
    for number in 1..=12 {
        let run = tablet.patches("a", &Vec::from_iter(ends.last().copied()), 2);
        ends.push(run.last());
        packs.push(tablet.seal([run]));
        aging.admit(&packs[number - 1]);
        match number {
            2 | 4 => aging.drop_all(),
            6 | 8 | 10 => _ = aging.store.close().unwrap(),
            _ => {}
        }
        settle(&aging.store);
    }
    (aging, packs, ends)
}

#[test]
fn the_loss_of_any_one_file_keeps_the_floor_and_is_reported_if_it_costs_history() {
    let (Aging { disk: sound, store, archive, .. }, packs, ends) = partly_dropped();
    let floor = store.floor().0;
    assert_eq!(names(&sound, "log.v").len(), 4);
    for (name, is_zeroed) in names(&sound, "").iter().flat_map(|name| [(name, false), (name, true)]) {
        let (disk, is_of_log) = (sound.snapshot(), name.starts_with("log.v"));
        match is_zeroed {
            // That is a hole, which only a read finds.
            true if is_of_log => continue,
            true => disk.lose(name, 0..usize::MAX, false),
            false => disk.remove(name).unwrap(),
        }
        for _ in 0..2 {
            let store = open(&disk);
            assert_eq!(store.snapshot().floor().map(|(position, _)| position), Some(floor), "{name}");
            assert_eq!(Loss::all(&disk).unwrap().iter().any(|loss| loss.place() == "log"), is_of_log, "{name}");
            assert!(store.snapshot().check_index().is_ok() || name.starts_with("index.segment."), "{name}");
            settle(&store);
            for pack in packs.iter().filter(|_| is_of_log) {
                store.warm(&archive, || try_offer(&store, [pack])).unwrap();
            }
            assert_eq!(store.warm(&archive, || lane(&store.snapshot(), "a")).unwrap(), ends, "{name}");
        }
    }
}

#[test]
fn a_manifest_that_is_lost_at_any_step_of_a_rise_costs_no_history() {
    let (Aging { disk: sound, store, archive, .. }, _, ends) = partly_dropped();
    let (held, end) = (store.snapshot(), store.closed()[1].end);
    let era = write_era(&archive, held.floor().map(|(_, era)| era), &held, held.floor_position()..end).unwrap();
    for operations in 0.. {
        let disk = sound.snapshot();
        let store = open(&disk);
        let rise = store.warm(&archive, || store.plan_rise(end, &era)).unwrap().unwrap();
        disk.fail_after(operations);
        let is_done = store.rise(rise).is_ok();
        drop(store);
        disk.power_loss();
        disk.remove("manifest").unwrap();
        let store = open(&disk);
        assert_eq!(Loss::all(&disk).unwrap(), [Loss::at("notes", 0)], "{operations}");
        assert_eq!(store.warm(&archive, || lane(&store.snapshot(), "a")).unwrap(), ends, "{operations}");
        if is_done {
            assert_eq!(store.floor().0, end);
            break;
        }
    }
}

#[test]
fn a_store_with_no_floor_reports_a_lost_first_file_and_takes_its_packs_again() {
    for (is_tablet, loses_more) in [(false, false), (false, true), (true, false), (true, true)] {
        let (disk, mut tablet) = (MemoryDisk::new(1), tablet(1));
        let options = Options { is_tablet, has_heads: !is_tablet, checkpoint_bytes: 64, ..options() };
        let open = || Store::open(Arc::new(disk.clone()), options.clone()).unwrap();
        let (store, packs) = (open(), ["a", "b"].map(|part| tablet.patches(part, &[], 1)).map(|it| tablet.seal([it])));
        admit(&store, &packs[0]);
        store.close().unwrap();
        admit(&store, &packs[1]);
        settle(&store);
        drop(store);
        disk.remove(&names(&disk, "log.v")[0]).unwrap();
        ["manifest", "index.checkpoint"].iter().filter(|_| loses_more).for_each(|name| disk.remove(name).unwrap());
        let store = open();
        assert_eq!((store.recovery().cut_at, store.floor().0), (Some(START), START));
        offer(&store, &packs);
        assert_eq!(store.snapshot().all_parts().unwrap(), ["a", "b"]);
    }
}

#[test]
fn a_store_whose_files_are_all_taken_away_while_it_runs_can_still_be_copied() {
    let (Aging { disk, archive, .. }, _, ends) = partly_dropped();
    let (disk, target) = (disk.snapshot(), MemoryDisk::new(2));
    let store = open(&disk);
    names(&disk, "").iter().for_each(|name| disk.take_away(name));
    store.snapshot().copy_to(&target).unwrap();
    let copy = open(&target);
    assert_eq!(copy.warm(&archive, || lane(&copy.snapshot(), "a")).unwrap(), ends);
}
