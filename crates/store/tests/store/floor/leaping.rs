use super::compare::{Subjects, compare};
use super::*;
use fastrand::Rng;

/// A store with most of some random history, in an order of its own.
fn with_some_of(suffixes: &[Vec<Pack>], percent: u8, rng: &mut Rng) -> (MemoryDisk, Store) {
    let disk = MemoryDisk::new(rng.u64(..));
    let store = Store::open(Arc::new(disk.clone()), Options { checkpoint_bytes: 64, ..options() }).unwrap();
    for suffix in suffixes.iter().chain(suffixes).filter(|_| rng.u8(..100) < percent) {
        offer(&store, suffix);
    }
    (disk, store)
}

fn packs_of(store: &Store) -> Vec<Pack> {
    store.snapshot().scan().map(|pack| Pack::parse(pack.unwrap().1, root().fleet()).unwrap()).collect()
}

fn twin_of(logs: &[&[Pack]]) -> Snapshot {
    let twin = fresh().1;
    logs.iter().for_each(|packs| _ = offer(&twin, *packs));
    twin.snapshot()
}

#[test]
fn a_leap_adds_the_era_and_loses_nothing_whenever_the_power_fails() {
    let (mut carried, mut outcomes) = (0, [0, 0]);
    for seed in 0..16 {
        let (mut rng, archive) = (Rng::with_seed(seed), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
        let mut suffixes = crate::model::history_with(&mut rng, 40, super::seeded::extras);
        suffixes.extend((0..5).map(|number| vec![unsealed([Item::Photo(vec![number; 9].into())])]));
        let ((_, writer), (disk, store)) =
            (with_some_of(&suffixes, 80, &mut rng), with_some_of(&suffixes, 75, &mut rng));
        let (theirs, ours) = (packs_of(&writer), packs_of(&store));
        let era = write_era(&archive, None, &writer.snapshot(), START..writer.snapshot().position()).unwrap();
        if seed % 2 == 1 {
            // All that it has is in a rival era.
            let end = store.close().unwrap();
            let rival = write_era(&archive, None, &store.snapshot(), START..end).unwrap();
            settle(&store);
            assert!(store.warm(&archive, || store.raise_floor(end, &rival)).unwrap());
        }
        drop(store);
        let (before, after) = (twin_of(&[&ours]), twin_of(&[&theirs, &ours]));
        carried += after.entries() - writer.snapshot().entries();

        for operations in 0.. {
            let disk = disk.snapshot();
            let open = || Store::open(Arc::new(disk.clone()), options());
            let store = open().unwrap();
            disk.fail_after(operations);
            let is_done = store.leap(&archive, &era).and_then(|()| open()).is_ok();
            disk.power_loss();
            disk.heal();
            let store = open().unwrap();
            let (held, subjects) = (store.snapshot(), Subjects::of(suffixes.iter().flatten()));
            let has_leapt = held.floor().is_some_and(|(_, floor)| floor.id() == era.id());
            let twin = if has_leapt { &after } else { &before };
            assert!(held.all_tips().eq(twin.all_tips()) && held.entries() == twin.entries(), "seed {seed}");
            if is_done || rng.u8(..20) == 0 {
                compare(&held, twin, &subjects, &mut rng, &|ask| store.warm(&archive, ask).unwrap());
            }
            assert!((has_leapt || !is_done) && store.recovery().cut_at.is_none() && store.losses_found() == 0);
            assert!(names(&disk, "next.").is_empty());
            outcomes[usize::from(has_leapt)] += usize::from(!is_done);
            if is_done {
                assert_eq!(names(&disk, "floor.").len(), 1);
                break;
            }
        }
    }
    assert!(carried > 0 && !outcomes.contains(&0), "{carried} {outcomes:?}");
}
