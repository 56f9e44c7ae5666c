//! What a checkpoint costs, and what a start makes of one that it cannot use.

use crate::fixtures::*;

/// A store of 300 tablets, one of which has gone on through many checkpoints, and the sizes of those.
fn scene() -> (MemoryDisk, Snapshot, Vec<u64>) {
    let (disk, store) = fresh();
    let mut tablets = Vec::from_iter((0..300).map(tablet));
    let mut sizes = Vec::new();
    for turn in (0..300).chain([7; 40]) {
        let run = tablets[turn].patches(&format!("part-{}", sizes.len()), &[], if turn == 7 { 600 } else { 1 });
        admit(&store, &tablets[turn].seal([run]));
        settle(&store);
        sizes.push(disk.open("index.checkpoint").map_or(0, |file| file.size_bytes().unwrap()));
    }
    (disk, store.snapshot(), sizes.split_off(300))
}

fn assert_same(store: &Store, earlier: &Snapshot) {
    let held = store.snapshot();
    assert!(held.all_tips().eq(earlier.all_tips()) && held.enrolments().eq(earlier.enrolments()));
    assert_eq!((held.entries(), lane(&held, "part-9").unwrap().len()), (earlier.entries(), 1));
}

#[test]
fn a_checkpoint_does_not_repeat_the_writers_that_have_not_moved() {
    let (disk, held, sizes) = scene();
    let all_bytes = disk.open(&names(&disk, "index.writers")[0]).unwrap().size_bytes().unwrap();
    assert!(sizes.iter().sum::<u64>() < 4 * all_bytes, "{sizes:?} against {all_bytes}");
    let store = open(&disk);
    assert!(store.recovery().replayed_bytes < 4096 && names(&disk, "index.writers").len() == 1);
    assert_same(&store, &held);
}

#[test]
fn an_index_of_another_version_or_without_its_writers_is_made_again() {
    let (disk, held, _) = scene();
    let (older, lacking) = (disk.snapshot(), disk.snapshot());
    let mut checkpoint = read_file(&older, "index.checkpoint").unwrap().unwrap();
    assert_eq!(std::mem::replace(&mut checkpoint[2], 1), 2);
    replace_file(&older, "index.checkpoint", &checkpoint).unwrap();
    lacking.remove(&names(&lacking, "index.writers")[0]).unwrap();
    for store in [older, lacking].iter().map(open) {
        assert_eq!((store.recovery().replayed_bytes, store.recovery().cut_at), (held.log_bytes(), None));
        assert_same(&store, &held);
    }
}

#[test]
fn a_long_merge_is_done_while_another_holds_the_commit_lock() {
    let ((disk, store), mut tablet, mut merges) = (fresh(), tablet(1), 0);
    for shift in 0..9 {
        let runs: Vec<_> = (0..100).map(|part| tablet.patches(&format!("{shift}-{part}"), &[], 5)).collect();
        admit(&store, &tablet.seal(runs));
        while store.needs_maintenance() {
            if store.is_merging_long() {
                let _writer = store.writer();
                store.merge_at_leisure().unwrap();
                merges += 1;
            } else {
                store.maintain().unwrap();
            }
        }
    }
    assert_eq!((merges, names(&disk, "index.segment").len()), (2, 3));
    assert!((0..9).all(|shift| lane(&open(&disk).snapshot(), &format!("{shift}-7")).unwrap().len() == 1));
}
