//! A shift is all or nothing, wherever the disk stops.

use crate::fixtures::*;

const EARLIER_ENTRIES: u64 = 6 * 20;
const SHIFT_ENTRIES: u64 = 50_000;

struct Scene {
    disk: MemoryDisk,
    options: Options,
    shift: Vec<Pack>,
}

impl Scene {
    /// A store with three segments, so that the shift's own checkpoint sets off a merge, and a shift of four packs.
    fn new(large_suffix_bytes: u64) -> Scene {
        let ((disk, store), mut other, mut tablet) = (fresh(), tablet(2), tablet(1).noisy());
        let mut parents = vec![Vec::new(); 400];
        for (part, parents) in parents[..6].iter_mut().enumerate() {
            let run = other.patches(&format!("part-{part}"), &[], 20);
            parents.push(run.last());
            admit(&store, &other.seal([run]));
            if part % 2 == 1 {
                let mut writer = store.writer();
                writer.memo(b"padding", &[0; 2048]).unwrap();
                writer.commit().unwrap();
                drop(writer);
                settle(&store);
            }
        }
        assert_eq!(names(&disk, "index.segment").len(), 3);
        let runs: Vec<_> =
            (0..400).map(|part| Item::Run(tablet.patches(&format!("part-{part}"), &parents[part], 125))).collect();
        let shift = runs.chunks(100).zip(0..).map(|(runs, pack)| tablet.seal_items(runs.to_vec(), pack < 3)).collect();
        Scene { disk, options: Options { large_suffix_bytes, ..options() }, shift }
    }

    fn open(&self, disk: &MemoryDisk) -> Result<Store> {
        Store::open(Arc::new(disk.clone()), self.options.clone())
    }

    /// Whether all of the shift is held. It fails if only some is.
    fn holds_shift(&self, store: &Store) -> bool {
        let held = store.snapshot();
        let whole = held.entries() != EARLIER_ENTRIES;
        assert_eq!(held.entries(), EARLIER_ENTRIES + SHIFT_ENTRIES * u64::from(whole));
        assert_eq!(held.tips(tablet(1).id()), Vec::from_iter(whole.then(|| tip(&self.shift[3]))));
        assert_eq!(lane(&held, "part-0").unwrap().len(), 1 + usize::from(whole));
        assert_eq!(lane(&held, "part-399").unwrap().len(), usize::from(whole));
        assert_eq!(held.scan().map(Result::unwrap).count(), 6 + 4 * usize::from(whole));
        assert_eq!(store.recovery().cut_at, None);
        whole
    }

    /// The disk as an import and its maintenance leave it after this many operations, whether the import was
    /// acknowledged, and whether all ran to its end.
    fn interrupted(&self, operations: u64) -> (MemoryDisk, Store, bool, bool) {
        let disk = self.disk.snapshot();
        let store = self.open(&disk).unwrap();
        disk.fail_after(operations);
        let acknowledged = try_offer(&store, &self.shift).is_ok();
        let finished = acknowledged && try_settle(&store).is_ok();
        assert_eq!(self.holds_shift(&store), acknowledged);
        (disk, store, acknowledged, finished)
    }

    fn crash_everywhere(&self) {
        let mut outcomes = [0; 2];
        for operations in 0.. {
            let (crashed, store, acknowledged, finished) = self.interrupted(operations);
            drop(store);
            // A process can also die while its machine goes on. An import is few writes, which can tear in many ways.
            let power_losses = if acknowledged { 1 } else { 4 };
            let lives = (0..).flat_map(|count| (0..=power_losses).map(move |life| (count, life > 0)));
            let mut is_done = [false; 2];
            for (recovery_operations, loses_power) in lives {
                let disk = crashed.snapshot();
                if loses_power {
                    disk.power_loss();
                }
                disk.fail_after(recovery_operations);
                let served = self.open(&disk).ok().map(|store| self.holds_shift(&store));
                disk.power_loss();
                let held = self.holds_shift(&self.open(&disk).unwrap());
                assert!(held || !acknowledged, "an acknowledged shift was lost at operation {operations}");
                assert!(served.is_none_or(|served| served == held), "a recovery was undone at operation {operations}");
                outcomes[usize::from(held)] += 1;
                is_done[usize::from(loses_power)] |= served.is_some();
                if is_done == [true; 2] {
                    break;
                }
            }
            if finished {
                break;
            }
        }
        println!("crashes that left none and all of the shift: {outcomes:?}");
        assert!(outcomes[0] > 100 && outcomes[1] > 100);
    }
}

#[test]
fn a_crash_at_every_operation_of_an_import_and_of_its_recovery() {
    Scene::new(1 << 20).crash_everywhere();
}

#[test]
fn a_crash_at_every_operation_of_a_staged_import_and_of_its_recovery() {
    Scene::new(64 << 10).crash_everywhere();
}

#[test]
fn the_store_goes_on_once_a_failing_disk_works_again() {
    for scene in [1 << 20, 64 << 10].map(Scene::new) {
        for operations in 0.. {
            let (disk, store, acknowledged, finished) = scene.interrupted(operations);
            disk.heal();
            assert_eq!(offer(&store, &scene.shift), if acknowledged { Outcome::Known } else { Outcome::Ready });
            settle(&store);
            drop(store);
            disk.power_loss();
            let store = scene.open(&disk).unwrap();
            assert!(scene.holds_shift(&store));
            assert_eq!((store.recovery().replayed_bytes, names(&disk, "temporary")), (0, vec![]));
            if finished {
                break;
            }
        }
    }
}

#[test]
fn a_full_disk_says_so_and_still_opens() {
    for scene in [1 << 20, 64 << 10].map(Scene::new) {
        for free_bytes in [0, 5, 100_000, 200_000] {
            let disk = scene.disk.snapshot();
            disk.set_capacity(Some(disk.used_bytes() + free_bytes));
            assert!(matches!(try_offer(&scene.open(&disk).unwrap(), &scene.shift), Err(Error::Full(_))));
            let store = scene.open(&disk).unwrap();
            assert!(!scene.holds_shift(&store));
            disk.heal();
            assert_eq!(offer(&store, &scene.shift), Outcome::Ready);
        }
    }
}

/// After a failed sync the page cache can show a commit that the disk will never have.
#[test]
fn what_a_restart_serves_after_a_failed_sync_survives_a_power_loss() {
    let (mut served, pack) = (0, tablet(1).seal([tablet(1).patches("a", &[], 3)]));
    for seed in 0..20 {
        let disk = MemoryDisk::new(seed);
        let store = open(&disk);
        let suffix = store.verify_packs([&pack], Source::Peer).unwrap();
        let mut writer = store.writer();
        writer.add(&suffix).unwrap();
        // The commit record is written, the sync fails, and so does all that would undo the batch.
        disk.fail_next_sync();
        disk.fail_after(2);
        assert!(writer.commit().is_err());
        drop(writer);
        drop(store);
        disk.heal();
        let entries = open(&disk).snapshot().entries();
        disk.power_loss();
        assert_eq!(open(&disk).snapshot().entries(), entries);
        served += entries;
    }
    assert!(served > 0);
}

#[test]
fn a_restart_replays_a_bounded_tail_even_if_nobody_maintains() {
    let ((disk, store), mut tablet) = (fresh(), tablet(1));
    for part in 0..600 {
        let run = tablet.patches(&part.to_string(), &[], 1);
        admit(&store, &tablet.seal([run]));
    }
    drop(store);
    let store = open(&disk);
    assert!(store.snapshot().log_bytes() > 50 * options().checkpoint_bytes);
    assert!(store.recovery().replayed_bytes < 5 * options().checkpoint_bytes);
    assert!(names(&disk, "index.segment").len() <= 12);
}

#[test]
fn a_crash_in_a_new_stores_first_moments_leaves_one_that_opens() {
    let pack = tablet(1).seal([]);
    for seed in 0..600 {
        let disk = MemoryDisk::new(seed);
        disk.fail_after(seed % 30);
        let saved = Store::open(Arc::new(disk.clone()), options()).and_then(|store| try_offer(&store, [&pack])).is_ok();
        disk.power_loss();
        assert!(offer(&open(&disk), [&pack]) == Outcome::Known || !saved);
    }
}
