//! Bytes that change after they were committed.

use crate::fixtures::*;

struct Scene {
    disk: MemoryDisk,
    /// Of one tablet in lanes `0` to `3`, and last another tablet's in lane `4`.
    packs: Vec<Pack>,
    positions: Vec<LogPosition>,
}

fn scene(patches: usize, checkpoint: bool) -> Scene {
    scene_with(patches, checkpoint, options())
}

fn scene_with(patches: usize, checkpoint: bool, options: Options) -> Scene {
    let (disk, mut authors) = (MemoryDisk::new(1), [tablet(1), tablet(2)]);
    let checkpoint_bytes = if checkpoint { 1 } else { 1 << 30 };
    let store = Store::open(Arc::new(disk.clone()), Options { checkpoint_bytes, ..options }).unwrap();
    let mut packs = Vec::new();
    for part in 0..5 {
        let author = &mut authors[part / 4];
        let run = author.patches(&part.to_string(), &[], patches);
        packs.push(author.seal([run]));
        admit(&store, &packs[part]);
        settle(&store);
    }
    Scene { disk, packs, positions: store.snapshot().scan().map(|pack| pack.unwrap().0).collect() }
}

impl Scene {
    fn check(&self, store: &Store) -> Result<()> {
        let held = store.snapshot();
        for (part, pack) in self.packs.iter().enumerate() {
            let run = pack.items().unwrap().pop().unwrap();
            assert_eq!(lane(&held, &part.to_string())?, [run.run().unwrap().last()]);
            assert_eq!(held.pack(pack.seal().unwrap().writer, tip(pack))?.unwrap().bytes, pack.bytes());
        }
        Ok(())
    }

    /// A copy of the disk for each of some bits of these files after any head, with that bit flipped.
    fn flips(&self, prefix: &str, step_bits: usize) -> impl Iterator<Item = MemoryDisk> {
        names(&self.disk, prefix).into_iter().flat_map(move |name| {
            let bits = 8 * records_offset(&name)..8 * self.disk.map(&name).unwrap().len() as u64;
            bits.step_by(step_bits).map(move |bit| {
                let disk = self.disk.snapshot();
                disk.flip_bit(&name, bit);
                disk
            })
        })
    }
}

#[test]
fn a_flipped_bit_in_any_byte_of_the_log_is_repaired() {
    for (scene, step_bits) in [(scene(1, false), 7), (scene(1, true), 7), (scene(3000, true), 25_013)] {
        for disk in scene.flips("log.v", step_bits) {
            let store = open(&disk);
            scene.check(&store).unwrap();
            assert_eq!(store.snapshot().scan().map(Result::unwrap).count(), 5);
            for name in names(&disk, "log.v") {
                assert!(disk.map(&name).unwrap() == scene.disk.map(&name).unwrap());
            }
        }
    }
}

#[test]
fn a_flipped_bit_in_the_index_is_never_served() {
    let (scene, mut found) = (scene(1, true), 0);
    for disk in scene.flips("index.", 29) {
        let store = open(&disk);
        if let Err(error) = scene.check(&store) {
            assert!(matches!(error, Error::IndexDamaged) && store.needs_maintenance());
            settle(&store);
            scene.check(&store).unwrap();
            found += 1;
        }
    }
    assert!(found > 100);
}

#[test]
fn any_of_the_index_can_be_deleted() {
    let scene = scene(5, true);
    for name in names(&scene.disk, "index.") {
        let disk = scene.disk.snapshot();
        disk.remove(&name).unwrap();
        let store = open(&disk);
        scene.check(&store).unwrap();
        assert_eq!(store.recovery().replayed_bytes, store.snapshot().log_bytes());
    }
}

#[test]
fn a_damaged_pack_is_named_and_mended_by_a_copy() {
    for (victim, offset) in [(1, 0), (1, 100), (3, 10_000)] {
        let scene = scene(3000, true);
        scribble(&scene.disk, "log", scene.positions[victim].0 + offset);
        let store = open(&scene.disk);
        let damage =
            Damage { position: scene.positions[victim], pack: Some((tablet(1).id(), tip(&scene.packs[victim]))) };
        assert!(matches!(scene.check(&store), Err(Error::Damaged(found)) if found == damage));
        assert_eq!(store.damage(), [damage]);
        assert!(store.snapshot().locator(tablet(1).id()).is_ok());
        assert_eq!(offer(&store, [&scene.packs[victim]]), Outcome::Known);
        assert_eq!(store.damage(), []);
        drop(store);
        scene.disk.power_loss();
        scene.check(&open(&scene.disk)).unwrap();
    }
}

#[test]
fn a_copy_mends_a_pack_that_fills_only_a_part_of_an_unreadable_sector() {
    let scene = scene(3000, true);
    let (store, name) = (open(&scene.disk), names(&scene.disk, "log.v").pop().unwrap());
    // The last pack's last bytes, and its commit.
    let end = scene.disk.map(&name).unwrap().len();
    scene.disk.lose(&name, end - 100..end, true);
    scene.disk.lose_parity();
    assert!(matches!(scene.check(&store), Err(Error::Damaged(Damage { pack: Some(_), .. }))));
    assert_eq!(offer(&store, [&scene.packs[4]]), Outcome::Known);
    scene.check(&store).unwrap();
}

fn admit_shelved(store: &Store) {
    for shelved in store.shelf().list() {
        let suffix = store.verify(store.shelf().load(shelved.id).unwrap().unwrap(), Source::Peer).unwrap();
        assert!(matches!(store.admit(&suffix).unwrap().0, Outcome::Ready | Outcome::Known));
    }
}

#[test]
fn damage_found_in_recovery_loses_only_the_damaged_pack_even_if_that_recovery_crashes() {
    let scene = scene(5, false);
    scribble(&scene.disk, "log", scene.positions[1].0 + 50);
    for operations in 0.. {
        let disk = scene.disk.snapshot();
        disk.fail_after(operations);
        let first = Store::open(Arc::new(disk.clone()), options()).ok();
        if let Some(store) = &first {
            assert!(store.recovery().cut_at.is_some_and(|at| at <= scene.positions[1]));
            assert_eq!(store.snapshot().tips(tablet(1).id()), [tip(&scene.packs[0])]);
            assert_eq!(store.snapshot().tips(tablet(2).id()), [tip(&scene.packs[4])]);
            assert_eq!((store.shelf().list().len(), names(&disk, "damaged-").len()), (2, 1));
        }
        let finished = first.is_some();
        drop(first);
        disk.power_loss();
        let store = open(&disk);
        admit(&store, &scene.packs[1]);
        admit_shelved(&store);
        scene.check(&store).unwrap();
        if finished {
            break;
        }
    }
}

/// A tablet's log whose first shift is damaged. Each of the 100 after it is in a batch of its own, and may have to wait for that one.
fn damaged_before_many_shifts(must_wait: bool) -> (MemoryDisk, Options) {
    let options = Options { checkpoint_bytes: 1 << 30, large_suffix_bytes: 1 << 20, is_tablet: true, ..options() };
    let (disk, mut authors) = (MemoryDisk::new(1), [tablet(1), tablet(2)]);
    let store = Store::open(Arc::new(disk.clone()), options.clone()).unwrap();
    for part in 0..=100 {
        let author = &mut authors[usize::from(part > 0 && !must_wait)];
        let run = author.patches(&part.to_string(), &[], 5);
        admit(&store, &author.seal([run]));
    }
    let first = store.snapshot().scan().next().unwrap().unwrap().0;
    drop(store);
    scribble(&disk, "log", first.0 + 50);
    (disk, options)
}

#[test]
fn damage_after_a_cut_leaves_most_of_the_shifts_that_it_moved() {
    for must_wait in [true, false] {
        let (disk, options) = damaged_before_many_shifts(must_wait);
        let open = || Store::open(Arc::new(disk.clone()), options.clone()).unwrap();
        let kept = |store: Store| {
            let shelved = store.shelf().list().into_iter().flat_map(|suffix| store.shelf().packs_of(suffix.id));
            store.snapshot().scan().count() + shelved.count()
        };
        let store = open();
        let second = store.snapshot().scan().nth(1).map(|pack| pack.unwrap().0);
        assert_eq!((second.is_none(), kept(store)), (must_wait, 100));
        second.map_or_else(|| scribble(&disk, "shelf", 100), |second| scribble(&disk, "log", second.0));
        let left = kept(open());
        assert!((85..100).contains(&left), "{left} are left");
    }
}

#[test]
fn a_cut_that_is_interrupted_shelves_no_shift_twice() {
    let (damaged, options) = damaged_before_many_shifts(true);
    for operations in (0..).step_by(23) {
        let disk = damaged.snapshot();
        let open = || Store::open(Arc::new(disk.clone()), options.clone());
        disk.fail_after(operations);
        let has_finished = open().is_ok();
        disk.power_loss();
        let store = open().unwrap();
        let file_bytes: usize = names(&disk, "shelf.v").iter().map(|name| records_in(&disk, name).len()).sum();
        assert_eq!(store.shelf().list().len(), 100);
        assert!((file_bytes as u64) < store.shelf().size_bytes() * 3 / 2);
        if has_finished {
            break;
        }
    }
}

#[test]
fn damage_to_the_last_commit_is_not_taken_for_a_torn_tail() {
    let scene = scene(5, false);
    scribble(&scene.disk, "log", scene.positions[4].0);
    assert!(open(&scene.disk).recovery().cut_at.is_some());
}

#[test]
fn the_readable_half_of_a_damaged_shift_is_not_admitted() {
    let (disk, mut tablet) = (MemoryDisk::new(1), tablet(1));
    let runs = ["a", "b"].map(|part| Item::Run(tablet.patches(part, &[], 5)));
    let shift = [tablet.seal_items([runs[0].clone()], true), tablet.seal_items([runs[1].clone()], false)];
    let store = open(&disk);
    assert_eq!(offer(&store, &shift), Outcome::Ready);
    scribble(&disk, "log", store.snapshot().lane("b", START).unwrap()[0].position.0 + 30);
    drop(store);
    assert_eq!(open(&disk).snapshot().entries(), 0);
}

#[test]
fn a_damaged_unsealed_pack_is_dropped_at_the_next_start() {
    let scene = scene(5, true);
    let (photo, store) = (vec![7; 3000], open(&scene.disk));
    let (id, pack) = (PhotoId(Domain::Photo.hash(&photo)), unsealed([Item::Photo(photo.into())]));
    let position = store.admit(&store.verify_packs([&pack], Source::Peer).unwrap()).unwrap().1.suffixes[0].range.start;
    let mut writer = store.writer();
    writer.memo(b"later", &[1; 3000]).unwrap();
    writer.commit().unwrap();
    drop(writer);
    settle(&store);
    scribble(&scene.disk, "log", position.0 + 20);
    assert!(matches!(store.snapshot().photo(id), Err(Error::Damaged(Damage { pack: None, .. }))));
    settle(&store);
    drop(store);
    let store = open(&scene.disk);
    scene.check(&store).unwrap();
    assert!(store.snapshot().memo(b"later").unwrap().is_some());
    admit(&store, &pack);
}

#[test]
fn a_spool_that_changes_after_it_was_verified_is_not_logged() {
    let ((disk, store), mut tablet) = (fresh(), tablet(1));
    let run = tablet.patches("a", &[], 3000);
    let mut spool = store.spool();
    spool.append_pack(tablet.seal([run]).bytes()).unwrap();
    let suffix = store.verify(spool, Source::Peer).unwrap();
    disk.flip_bit(&names(&disk, "temporary")[0], 8000);
    assert!(matches!(store.admit(&suffix), Err(Error::DamagedFile(_))));
    assert_eq!(store.snapshot().entries(), 0);
}

#[test]
fn a_log_that_ends_before_its_checkpoint_is_reported() {
    let scene = scene(5, true);
    scene.disk.lose_parity();
    let name = &names(&scene.disk, "log.v")[0];
    scene.disk.open(name).unwrap().truncate(records_offset(name) + scene.positions[2].0 + 9).unwrap();
    let store = open(&scene.disk);
    assert_eq!((store.snapshot().entries(), store.recovery().cut_at), (10, Some(store.snapshot().position())));
    assert_eq!(offer(&store, &scene.packs), Outcome::Ready);
    scene.check(&store).unwrap();
}

#[test]
fn a_log_with_no_readable_record_is_left_alone() {
    for scene in [scene(5, true), scene(5, false)] {
        scene.disk.lose_parity();
        for name in names(&scene.disk, "log.v") {
            let noise: Vec<u8> = scene.disk.map(&name).unwrap().iter().map(|byte| byte ^ 0x55).collect();
            scene.disk.open(&name).unwrap().write_at(0, &noise).unwrap();
        }
        let before = scene.disk.operations();
        assert!(matches!(Store::open(Arc::new(scene.disk.clone()), options()), Err(Error::Unreadable(_))));
        assert_eq!(scene.disk.operations(), before);
    }
}

#[test]
fn what_looks_like_a_torn_tail_is_reported_and_kept() {
    let plain = || Options { has_heads: false, ..options() };
    let open = |disk: &MemoryDisk| Store::open(Arc::new(disk.clone()), plain()).unwrap();
    let scene = scene_with(5, false, plain());
    assert_eq!((open(&scene.disk).recovery().torn_bytes, names(&scene.disk, "torn-")), (0, vec![]));
    let size_bytes = scene.disk.map(&names(&scene.disk, "log.v")[0]).unwrap().len() as u64;
    scribble(&scene.disk, "log", size_bytes - 14);
    // A write that is cut short is never noted as acknowledged, and gets no parity.
    names(&scene.disk, "parity-").iter().for_each(|name| scene.disk.remove(name).unwrap());
    let (earlier, unnoted) = (scene.disk.snapshot(), scene.disk.snapshot());
    earlier.open(&names(&earlier, "log.v")[0]).unwrap().truncate(scene.positions[4].0).unwrap();
    drop(open(&earlier));
    scene.disk.create("end-of-log").unwrap().write_at(0, &earlier.map("end-of-log").unwrap()).unwrap();
    let has_kept = |disk: &MemoryDisk, prefix| {
        let (kept, pack) = (disk.map(&names(disk, prefix)[0]).unwrap(), scene.packs[4].bytes());
        kept.windows(pack.len()).any(|window| window == pack)
    };
    let recovery = open(&scene.disk).recovery();
    assert_eq!((recovery.torn_bytes, recovery.cut_at), (size_bytes - scene.positions[4].0, None));
    assert!(has_kept(&scene.disk, "torn-log") && twinlaw_store::Loss::all(&scene.disk).unwrap().is_empty());

    // With no note, nothing shows that it was not acknowledged.
    unnoted.create("end-of-log").unwrap();
    assert!(open(&unnoted).recovery().cut_at.is_some());
    assert!(has_kept(&unnoted, "damaged-") && twinlaw_store::Loss::all(&unnoted).unwrap()[0].is_in_doubt());
}

#[test]
fn damage_to_the_very_end_of_the_log_is_not_taken_for_a_torn_tail() {
    let scene = scene(5, false);
    let name = &names(&scene.disk, "log.v")[0];
    let size_bytes = scene.disk.map(name).unwrap().len() as u64;
    for end in [size_bytes - 14, records_offset(name) + scene.positions[4].0] {
        let disk = scene.disk.snapshot();
        disk.lose_parity();
        disk.open(name).unwrap().write_at(end, &vec![0; (size_bytes - end) as usize]).unwrap();
        assert!(open(&disk).recovery().cut_at.is_some());
        disk.power_loss();
        assert_eq!(open(&disk).recovery().cut_at, None, "it has been dealt with");
    }
}

/// Damages the last segment of the index, and the first pack from this byte on. Returns a store that has met both.
fn with_index_and_pack_damaged(scene: &Scene, offset: u64) -> Store {
    for name in names(&scene.disk, "index.segment") {
        let size_bytes = scene.disk.map(&name).unwrap().len() as u64;
        (0..size_bytes).step_by(64).for_each(|byte| scene.disk.flip_bit(&name, 8 * byte));
    }
    scribble(&scene.disk, "log", scene.positions[0].0 + offset);
    let store = open(&scene.disk);
    assert!(matches!(scene.check(&store), Err(Error::IndexDamaged)));
    assert!(matches!(store.maintain(), Err(Error::Damaged(_))));
    store
}

#[test]
fn a_peers_copy_mends_a_pack_that_a_damaged_index_must_be_rebuilt_from() {
    let scene = scene(3000, true);
    let store = with_index_and_pack_damaged(&scene, 9000);
    assert_eq!(store.damage()[0].pack, Some((scene.packs[0].seal().unwrap().writer, tip(&scene.packs[0]))));
    assert!(!store.is_stuck());
    drop(store.admit(&store.verify_packs([&scene.packs[0]], Source::Peer).unwrap()));
    settle(&store);
    scene.check(&store).unwrap();
}

#[test]
fn a_store_whose_index_cannot_be_rebuilt_asks_to_be_opened_again() {
    // The first has lost the head that names the pack. For the second, no peer has a copy.
    for (offset, tries) in [(20, 0), (9000, 20)] {
        let scene = scene(3000, true);
        let store = with_index_and_pack_damaged(&scene, offset);
        (0..tries).for_each(|_| assert!(store.maintain().is_err()));
        assert!(store.is_stuck());
        drop(store);
        let store = open(&scene.disk);
        assert_eq!(offer(&store, &scene.packs), Outcome::Ready);
        scene.check(&store).unwrap();
    }
}

#[test]
fn damaged_packs_in_a_row_are_mended_from_the_last_to_the_first() {
    let scene = scene(3000, true);
    scene.positions[..3].iter().for_each(|position| scribble(&scene.disk, "log", position.0));
    let store = open(&scene.disk);
    assert!(scene.check(&store).is_err());
    for victim in (0..3).rev() {
        let pack = Some((tablet(1).id(), tip(&scene.packs[victim])));
        assert_eq!(store.damage(), [Damage { position: scene.positions[victim], pack }]);
        assert_eq!(offer(&store, [&scene.packs[victim]]), Outcome::Known);
    }
    scene.check(&store).unwrap();
}

#[test]
fn a_pack_that_no_peer_has_is_cut_out_only_if_there_is_room_for_that() {
    for has_room in [true, false] {
        let scene = scene(3000, true);
        scribble(&scene.disk, "log", scene.positions[1].0);
        let store = open(&scene.disk);
        assert!(scene.check(&store).is_err());
        scene.disk.set_capacity((!has_room).then(|| scene.disk.used_bytes() + 10_000));
        store.give_up_on(store.damage()[0].pack.unwrap());
        settle(&store);
        assert_eq!(store.is_stuck(), has_room);
        drop(store);
        assert_eq!(open(&scene.disk).recovery().cut_at.is_some(), has_room);
    }
}

#[test]
fn a_damaged_photo_does_not_keep_a_plant_with_little_room_from_starting() {
    let scene = scene(5, true);
    let (store, mut rng) = (open(&scene.disk), fastrand::Rng::with_seed(1));
    let photos = [(); 5].map(|()| Vec::from_iter((0..50_000).map(|_| rng.u8(..))));
    let start = store.snapshot().position();
    photos.iter().for_each(|photo| admit(&store, &unsealed([Item::Photo(photo.clone().into())])));
    settle(&store);
    scribble(&scene.disk, "log", start.0 + 20_000);
    drop(store);
    let store = open(&scene.disk);
    scene.disk.set_capacity(Some(scene.disk.used_bytes() + 100_000));
    assert!(store.snapshot().photo(PhotoId(Domain::Photo.hash(&photos[0]))).is_err());
    settle(&store);
    drop(store);
    scene.check(&open(&scene.disk)).unwrap();
}
