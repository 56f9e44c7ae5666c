//! Batches that are appended while earlier ones are not yet durable.

use crate::fixtures::*;

const STRIPE: usize = 2 << 20;

fn open(disk: &MemoryDisk) -> Store {
    let options = Options { checkpoint_bytes: 1 << 30, file_bytes: STRIPE as u64 + 30_000, ..options() };
    Store::open(Arc::new(disk.clone()), options).unwrap()
}

fn append(store: &Store, key: usize, size_bytes: usize) -> Result<Appended> {
    let mut writer = store.writer();
    writer.memo(&key.to_le_bytes(), &vec![key as u8 + 1; size_bytes])?;
    Ok(writer.append()?.snapshot.appended())
}

/// Appends each batch, and then waits for the one before. So one is always pending. Returns how many were acknowledged.
fn overlap(store: &Store, first_key: usize, sizes: &[usize]) -> usize {
    let mut all: Vec<Appended> = Vec::new();
    for (key, size) in (first_key..).zip(sizes) {
        let Ok(appended) = append(store, key, *size) else { break };
        if all.last().is_some_and(|before| store.await_durable(before).is_err()) {
            break;
        }
        all.push(appended);
    }
    all.iter().filter(|appended| appended.is_durable()).count()
}

#[test]
fn a_batch_costs_one_sync_while_others_follow_and_is_shown_only_after_two() {
    let disk = MemoryDisk::new(1);
    let (store, before) = (open(&disk), disk.syncs());
    assert_eq!((overlap(&store, 0, &[700; 51]), has_memo(&store, 49)), (50, true));
    assert!(disk.syncs() - before <= 51);
    let (before, last) = (disk.operations(), append(&store, 51, 700).unwrap());
    assert_eq!(disk.operations(), before);
    assert!(!has_memo(&store, 51) && store.ahead().memo(&51_usize.to_le_bytes()).unwrap().is_some());
    store.await_durable(&last).unwrap();
    assert!(has_memo(&store, 51));
}

/// Before each of the first rounds, another batch is appended, as another thread would do.
struct Busy {
    disk: MemoryDisk,
    between_rounds: std::sync::Mutex<Option<Box<dyn FnMut() + Send>>>,
}

impl Disk for Busy {
    fn give_way(&self) {
        self.between_rounds.lock().unwrap().iter_mut().for_each(|work| work());
    }
    fn open(&self, name: &str) -> std::io::Result<Arc<dyn File>> {
        self.disk.open(name)
    }
    fn create(&self, name: &str) -> std::io::Result<Arc<dyn File>> {
        self.disk.create(name)
    }
    fn rename(&self, from: &str, to: &str) -> std::io::Result<()> {
        self.disk.rename(from, to)
    }
    fn remove(&self, name: &str) -> std::io::Result<()> {
        self.disk.remove(name)
    }
    fn list(&self) -> std::io::Result<Vec<String>> {
        self.disk.list()
    }
    fn sync_folder(&self) -> std::io::Result<()> {
        self.disk.sync_folder()
    }
    fn map(&self, name: &str) -> std::io::Result<bytes::Bytes> {
        self.disk.map(name)
    }
}

/// These fill a stripe, and then a file.
const SIZES: [usize; 8] = [700, 5000, 9000, 700, 40_000, 700, 3000, 700];

fn nearly_full_stripe() -> MemoryDisk {
    let disk = MemoryDisk::new(1);
    try_log_memo(&open(&disk), 99, STRIPE - 9000).unwrap();
    disk
}

/// Appends one batch before each round, until one fails. Returns how many were acknowledged.
fn stream(disk: &MemoryDisk, strike: impl FnOnce()) -> usize {
    let busy = Arc::new(Busy { disk: disk.clone(), between_rounds: None.into() });
    let store = Arc::new(Store::open(busy.clone(), open(&disk.snapshot()).options().clone()).unwrap());
    strike();
    let all = Arc::new(std::sync::Mutex::new(Vec::new()));
    let (writer, appended, mut sizes) = (store.clone(), all.clone(), SIZES.into_iter().enumerate());
    *busy.between_rounds.lock().unwrap() =
        Some(Box::new(move || match sizes.next().map(|(key, size)| append(&writer, key, size)) {
            Some(Ok(next)) => appended.lock().unwrap().push(next),
            _ => sizes.by_ref().for_each(drop),
        }));
    busy.give_way();
    let next = || all.lock().unwrap().iter().find(|it| !it.is_durable()).cloned();
    while next().is_some_and(|next| store.await_durable(&next).is_ok()) {}
    busy.between_rounds.lock().unwrap().take();
    let saved = all.lock().unwrap().iter().filter(|it| it.is_durable()).count();
    assert_eq!(held(&store), saved);
    saved
}

/// It fails if there is a gap.
fn held(store: &Store) -> usize {
    let count = (0..SIZES.len()).take_while(|key| has_memo(store, *key)).count();
    assert!(has_memo(store, 99) && !(count..SIZES.len()).any(|key| has_memo(store, key)));
    count
}

#[test]
fn a_power_loss_at_any_operation_raises_no_alarm_and_loses_nothing_acknowledged_though_a_page_is_lost_too() {
    let sound = nearly_full_stripe();
    for operations in 0.. {
        let disk = sound.snapshot();
        let saved = stream(&disk, || disk.fail_after(operations));
        let saved_end = (STRIPE - 6900 + SIZES[..saved].iter().sum::<usize>()) as u64;
        for life in 0..6 {
            let disk = disk.snapshot();
            disk.power_loss();
            let (name, offset) = disk.locate("log", saved_end - 100);
            let page = offset as usize / 4096 * 4096;
            disk.lose(&name, page..page + life % 2 * 4096, false);
            assert!(held(&open(&disk)) >= saved, "{operations}");
            // The page may also have had a later batch, whose note outlived the power loss and whose parity did not.
            assert!(life % 2 == 1 || Loss::all(&disk).unwrap().is_empty(), "{operations}");
        }
        if saved == SIZES.len() {
            assert_eq!(names(&disk, "log.v").len(), 2);
            break;
        }
    }
}

#[test]
fn a_failed_sync_undoes_every_batch_that_was_not_acknowledged_and_no_other() {
    let (sound, mut counts) = (nearly_full_stripe(), std::collections::BTreeSet::new());
    for syncs in 0..24 {
        let disk = sound.snapshot();
        let saved = stream(&disk, || disk.fail_sync_after(syncs));
        disk.heal();
        assert_eq!(held(&open(&disk.snapshot())), saved);
        disk.power_loss();
        assert_eq!((held(&open(&disk)), Loss::all(&disk).unwrap()), (saved, vec![]));
        counts.insert(saved);
    }
    assert!(counts.len() > 5 && counts.contains(&0) && counts.contains(&SIZES.len()));
}

#[test]
fn what_was_prepared_on_an_undone_batch_is_judged_again() {
    let ((disk, store), mut tablet) = (fresh(), tablet(1));
    admit(&store, &tablet.seal([]));
    let [first, second] = [(); 2].map(|()| store.verify_packs([&tablet.seal([])], Source::Peer).unwrap());
    let appended = store.batch(&[&first]).unwrap().writer.append().unwrap().snapshot.appended();
    let [known, ready] = [&first, &second].map(|suffix| store.prepare(suffix).unwrap());
    disk.fail_next_sync();
    assert!(store.await_durable(&appended).is_err() && appended.is_undone());
    assert!(matches!(store.writer().add_prepared(ready), Ok(Outcome::Deferred(_))));
    assert_eq!(store.writer().add_prepared(known).unwrap(), Outcome::Ready);
}

#[test]
fn threads_keep_just_what_they_were_told_while_syncs_fail() {
    let (disk, store) = fresh();
    let write = |keys: std::ops::Range<usize>| {
        Vec::from_iter(keys.map(|key| {
            if key % 16 == 0 {
                disk.fail_sync_after(key as u64 % 3);
            }
            let is_saved = append(&store, key, 300).and_then(|it| store.await_durable(&it)).is_ok();
            let _ = try_settle(&store);
            (key, is_saved)
        }))
    };
    let told = std::thread::scope(|scope| {
        [0, 60, 120, 180].map(|first| scope.spawn(move || write(first..first + 60))).map(|it| it.join().unwrap())
    });
    let agrees = |store: &Store| told.iter().flatten().all(|(key, is_saved)| has_memo(store, *key) == *is_saved);
    disk.heal();
    store.undo_refused().unwrap();
    assert!(agrees(&store) && told.iter().flatten().any(|(_, is_saved)| !is_saved));
    drop(store);
    disk.power_loss();
    assert!(agrees(&crate::fixtures::open(&disk)));
}

#[test]
fn pages_of_a_staged_file_that_are_lost_before_its_parity_is_saved_are_restored() {
    let (mut photo, mut pack) = (vec![0; 2 * STRIPE + 50_000], PackBuilder::default());
    fastrand::Rng::with_seed(1).fill(&mut photo);
    pack.push(&Item::Photo(photo.into()));
    let disk = MemoryDisk::new(1);
    let store = open(&disk);
    let suffix = store.verify_packs([&pack.unsealed(root().fleet()).unwrap()], Source::Own).unwrap();
    let appended = store.batch(&[&suffix]).unwrap().writer.append().unwrap().snapshot.appended();
    let after_power_loss = || {
        let disk = disk.snapshot();
        disk.power_loss();
        (open(&disk).snapshot().scan().map(Result::unwrap).count(), Loss::all(&disk).unwrap())
    };
    assert_eq!(after_power_loss(), (0, vec![]));
    for position in [9000, STRIPE + 9000, 2 * STRIPE + 9000] {
        let (name, offset) = disk.locate("log", position as u64);
        disk.lose(&name, offset as usize..offset as usize + 4096, false);
    }
    store.await_durable(&appended).unwrap();
    assert_eq!(after_power_loss(), (1, vec![]));
}

#[test]
fn a_last_page_that_is_lost_between_two_steps_fails_no_batch() {
    for (lost_before, is_unreadable) in (0..4).flat_map(|step| [(step, false), (step, true)]) {
        let busy = Arc::new(Busy { disk: MemoryDisk::new(1), between_rounds: None.into() });
        let store = Arc::new(Store::open(busy.clone(), open(&MemoryDisk::new(1)).options().clone()).unwrap());
        try_log_memo(&store, 99, 5000).unwrap();
        let (disk, writer, mut steps) = (busy.disk.clone(), store.clone(), 0..5);
        *busy.between_rounds.lock().unwrap() = Some(Box::new(move || {
            let Some(step) = steps.next() else { return };
            append(&writer, step, 300).unwrap();
            let (name, offset) = disk.locate("log", 4096);
            disk.lose(&name, offset as usize..offset as usize + usize::from(step == lost_before) * 4096, is_unreadable);
        }));
        busy.give_way();
        for _ in 0..5 {
            let last = store.ahead().appended();
            store.await_durable(&last).unwrap();
        }
        busy.between_rounds.lock().unwrap().take();
        busy.disk.power_loss();
        assert_eq!((held(&open(&busy.disk)), Loss::all(&busy.disk).unwrap()), (5, vec![]));
    }
}

#[test]
fn a_log_that_has_acknowledged_nothing_opens_though_its_first_batch_is_torn_and_its_first_sector_lost() {
    let disk = MemoryDisk::new(1);
    drop(open(&disk));
    let (name, offset) = disk.locate("log", 0);
    disk.open(&name).unwrap().write_at(offset, &[[0; 512], [7; 512]].concat()).unwrap();
    try_log_memo(&open(&disk), 0, 700).unwrap();
    assert!(has_memo(&open(&disk), 0) && Loss::all(&disk).unwrap().is_empty());
}
