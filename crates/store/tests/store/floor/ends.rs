//! Admission from the ends of dropped runs, which a plant keeps on its own disk.

use super::examples::Aging;
use super::*;

const ENDS: &str = "cache.ends.";

fn cached(archive_disk_bytes: u64) -> Options {
    Options { archive_disk_bytes, ..options() }
}

/// Ten drops, each with a run on the part `busy` and one on a part of its own.
fn aged(options: Options) -> (Aging, Vec<Run>) {
    let (mut aging, mut tablet, mut busy) = (Aging::with(options), tablet(1), Vec::<Run>::new());
    for era in 0..10 {
        busy.push(tablet.patches("busy", &Vec::from_iter(busy.last().map(Run::last)), 5));
        let own = tablet.patches(&format!("SN-{era}"), &[], 3);
        aging.admit(&tablet.seal([busy[era].clone(), own]));
        aging.drop_all();
    }
    (aging, busy)
}

/// A start after a power cut, with the name sets at hand and no other block.
fn restarted(Aging { disk, store, archive, .. }: Aging, change: impl FnOnce(&MemoryDisk)) -> (Store, Archive) {
    drop(store);
    disk.power_loss();
    names(&disk, "cache.").iter().filter(|name| !name.starts_with(ENDS)).for_each(|name| disk.remove(name).unwrap());
    change(&disk);
    let store = Store::open(Arc::new(disk), cached(1 << 20)).unwrap();
    store.warm(&archive, || store.snapshot().touch_names()).unwrap();
    (store, archive)
}

/// A new writer's shift with one patch on `busy`.
fn shift(writer: u16, parents: &[Position]) -> Pack {
    let mut other = tablet(writer);
    let run = other.patches("busy", parents, 1);
    other.seal([run])
}

/// What offering a new writer's run on `busy` gives with no fetch. None if that is cold.
fn outcome(store: &Store, writer: u16, parent: Position) -> Option<Outcome> {
    match try_offer(store, [&shift(writer, &[parent])]) {
        Err(Error::Cold(_)) => None,
        outcome => Some(outcome.unwrap()),
    }
}

#[test]
fn a_run_on_any_dropped_end_is_admitted_with_no_block_and_one_on_a_false_end_is_not() {
    let (aging, busy) = aged(cached(1 << 20));
    let (store, _) = restarted(aging, |_| {});
    for (writer, old) in (2..).zip(&busy) {
        assert_eq!(outcome(&store, writer, old.last()), Some(Outcome::Ready));
    }
    let unwritten = tablet(20).patches("busy", &[busy[9].last()], 9).last();
    assert!(matches!(outcome(&store, 21, unwritten), Some(Outcome::Deferred(_))));
    let beside = tablet(20).patches("busy", &[busy[2].last()], 5).last();
    assert_ne!(outcome(&store, 22, beside), Some(Outcome::Ready));
}

#[test]
fn a_twin_of_a_dropped_run_counts_once_whichever_ends_are_left() {
    for (room_bytes, has_lost_ends) in [(1 << 20, false), (1 << 20, true), (1_200, false)] {
        let (mut aging, busy) = aged(cached(room_bytes));
        assert!(names(&aging.disk, ENDS).len() < if room_bytes < 1 << 20 { 5 } else { 11 });
        if has_lost_ends {
            names(&aging.disk, ENDS).iter().for_each(|name| aging.disk.remove(name).unwrap());
            drop(std::mem::replace(&mut aging.store, fresh().1));
            let options = Options { checkpoint_bytes: 64, ..cached(room_bytes) };
            aging.store = Store::open(Arc::new(aging.disk.clone()), options).unwrap();
        }
        // The newest file then has the lane, but only a low run of it.
        aging.admit(&shift(2, &[]));
        aging.drop_all();
        let (entries, mut restored) = (aging.store.snapshot().entries(), tablet(1));
        aging.admit(&restored.seal([busy[3].clone()]));
        assert_eq!(aging.store.snapshot().entries(), entries);
    }
}

#[test]
fn ends_that_begin_late_say_how_high_the_archive_reaches() {
    let (mut aging, busy) = aged(cached(0));
    drop(std::mem::replace(&mut aging.store, fresh().1));
    aging.store =
        Store::open(Arc::new(aging.disk.clone()), Options { checkpoint_bytes: 64, ..cached(1 << 20) }).unwrap();
    let mut other = tablet(2);
    let run = other.patches("busy", &[busy[9].last()], 1);
    aging.admit(&other.seal([run.clone()]));
    aging.drop_all();
    let (store, _) = restarted(aging, |_| {});
    assert_eq!(outcome(&store, 3, run.last()), Some(Outcome::Ready));
    assert_eq!(outcome(&store, 4, busy[5].last()), None);
}

#[test]
fn a_flipped_bit_in_the_ends_leaves_the_answer_to_the_archive() {
    let name = |disk: &MemoryDisk| names(disk, ENDS)[6].clone();
    let sound = aged(cached(1 << 20)).0.disk;
    for offset in (0..sound.open(&name(&sound)).unwrap().size_bytes().unwrap()).step_by(7) {
        let (aging, busy) = aged(cached(1 << 20));
        let (store, archive) = restarted(aging, |disk| {
            let (file, mut byte) = (disk.open(&name(disk)).unwrap(), [0]);
            file.read_at(offset, &mut byte).and_then(|()| file.write_at(offset, &[byte[0] ^ 1])).unwrap();
        });
        assert_eq!(outcome(&store, 2, busy[8].last()), Some(Outcome::Ready));
        assert_eq!(outcome(&store, 3, busy[6].last()), None, "byte {offset}");
        let pack = shift(4, &[busy[6].last()]);
        assert_eq!(store.warm(&archive, || try_offer(&store, [&pack])).unwrap(), Outcome::Ready);
    }
}
