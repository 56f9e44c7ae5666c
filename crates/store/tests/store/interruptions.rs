//! Joined batches, files of writers, long merges and the rebuilding of an older index, with the disk failing at every step.

use crate::fixtures::*;

const ROUNDS: usize = 6;

struct Scene {
    /// The suffixes of each commit, in no causal order.
    rounds: Vec<Vec<Pack>>,
    /// The disk before the first of them.
    disk: MemoryDisk,
    /// What a store with no faults holds after each number of rounds.
    expected: Vec<String>,
}

fn open(disk: &MemoryDisk) -> Result<Store> {
    Store::open(Arc::new(disk.clone()), Options { large_suffix_bytes: 1 << 20, first_dictionary_packs: 8, ..options() })
}

/// What the index and the checkpoint answer for.
fn contents(store: &Store) -> String {
    let held = store.snapshot();
    let lanes = ["rotor", "3-7"].map(|part| lane(&held, part).unwrap());
    let (tips, writers) = (Vec::from_iter(held.all_tips()), Vec::from_iter(held.enrolments().map(Enrolment::id)));
    format!("{:?}", (held.entries(), held.scan().map(Result::unwrap).count(), lanes, tips, writers))
}

fn commit(store: &Store, packs: &[Pack]) -> Result<()> {
    let suffixes = Vec::from_iter(packs.iter().map(|pack| store.verify_packs([pack], Source::Peer).unwrap()));
    let mut batch = store.batch(&Vec::from_iter(&suffixes))?;
    assert_eq!(batch.added.len(), packs.len());
    batch.writer.commit().map(drop)
}

/// As a node does it. Says how many steps of long merges that took.
fn keep_up(store: &Store) -> Result<usize> {
    let mut long_steps = 0;
    while store.needs_maintenance() {
        let is_long = store.is_merging_long();
        if is_long { store.merge_at_leisure() } else { store.maintain() }?;
        long_steps += usize::from(is_long);
    }
    Ok(long_steps)
}

impl Scene {
    fn new() -> Scene {
        let (mut plants, mut head, mut rng) = ([1, 2, 3].map(plant), None, fastrand::Rng::with_seed(1));
        let disk = MemoryDisk::new(1);
        let store = open(&disk).unwrap();
        commit(&store, &plants.each_mut().map(|plant| plant.seal([]))).unwrap();
        let round = |round: usize| {
            let mut tablet = tablet(round as u16).noisy();
            let runs = Vec::from_iter((0..30).map(|part| tablet.patches(&format!("{round}-{part}"), &[], 3)));
            let mut packs = vec![tablet.seal(runs)];
            for tick in 0..6 {
                let run =
                    plants[tick % 3].order(&format!("{round}-{tick}"), "rotor", head.as_slice(), None, Vec::new());
                head = Some(run.last());
                packs.push(plants[tick % 3].seal([run]));
            }
            rng.shuffle(&mut packs);
            packs
        };
        let rounds = Vec::from_iter((0..ROUNDS).map(round));
        let (first, mut expected, mut long_steps) = (disk.snapshot(), vec![contents(&store)], 0);
        for packs in &rounds {
            commit(&store, packs).unwrap();
            long_steps += keep_up(&store).unwrap();
            expected.push(contents(&store));
        }
        assert!(long_steps > 0 && !names(&disk, "index.writers").is_empty());
        Scene { rounds, disk: first, expected }
    }

    /// Goes on from the rounds that are `done`, and counts there each one that is acknowledged.
    fn play(&self, store: &Store, done: &mut usize) -> Result<()> {
        for packs in &self.rounds[*done..] {
            commit(store, packs)?;
            *done += 1;
            keep_up(store)?;
        }
        Ok(())
    }

    /// How many rounds a start finds. It fails unless they are whole.
    fn rounds_on(&self, disk: &MemoryDisk) -> usize {
        let store = open(disk).unwrap();
        assert_eq!(store.recovery().cut_at, None);
        let held = contents(&store);
        self.expected.iter().position(|expected| *expected == held).expect("only whole rounds are held")
    }
}

#[test]
fn joined_batches_and_their_upkeep_lose_nothing_wherever_the_disk_stops() {
    let scene = Scene::new();
    for operations in 0.. {
        let (disk, mut done) = (scene.disk.snapshot(), 0);
        let store = open(&disk).unwrap();
        disk.fail_after(operations);
        let is_finished = scene.play(&store, &mut done).is_ok();
        assert_eq!(contents(&store), scene.expected[done]);
        for power_losses in [0, 1, 1, 1] {
            let crashed = disk.snapshot();
            (0..power_losses).for_each(|_| crashed.power_loss());
            let store = open(&crashed.snapshot()).unwrap();
            assert!(
                done < 3 || store.recovery().replayed_bytes < store.snapshot().log_bytes(),
                "a checkpoint was lost"
            );
            assert!((done..=done + 1).contains(&scene.rounds_on(&crashed)), "at operation {operations}");
        }
        disk.heal();
        scene.play(&store, &mut done).and_then(|()| keep_up(&store)).unwrap();
        drop(store);
        disk.power_loss();
        assert_eq!(open(&disk).unwrap().recovery().replayed_bytes, 0, "at operation {operations}");
        assert_eq!(scene.rounds_on(&disk), ROUNDS);
        if is_finished {
            break;
        }
    }
}

#[test]
fn replacing_an_older_index_loses_nothing_wherever_the_disk_stops() {
    let scene = Scene::new();
    let older = scene.disk.snapshot();
    scene.play(&open(&older).unwrap(), &mut 0).unwrap();
    let mut checkpoint = read_file(&older, "index.checkpoint").unwrap().unwrap();
    assert_eq!(std::mem::replace(&mut checkpoint[2], 1), 2, "this byte is the version");
    replace_file(&older, "index.checkpoint", &checkpoint).unwrap();
    for operations in 0.. {
        let disk = older.snapshot();
        disk.fail_after(operations);
        let is_finished = open(&disk).is_ok();
        for _ in 0..3 {
            let crashed = disk.snapshot();
            crashed.power_loss();
            assert_eq!(scene.rounds_on(&crashed), ROUNDS, "at operation {operations}");
        }
        if is_finished {
            break;
        }
    }
}
