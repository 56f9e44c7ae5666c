//! A tablet can hand over all that it acknowledged, and says so if damage has taken some of it.

use crate::site::*;
use serde_json::{Value, json};
use std::sync::Arc;
use twinlaw_history::{Pack, PackBuilder, Role};
use twinlaw_runtime::*;
use twinlaw_store::{Disk, MemoryDisk, Source};

/// A note that hardly compresses.
fn noise(rng: &mut fastrand::Rng, size_bytes: usize) -> Value {
    json!({"kind": "note", "part": "A", "text": String::from_iter((0..size_bytes).map(|_| rng.alphanumeric()))})
}

#[test]
fn a_tablet_that_has_filled_its_disk_can_seal_all_that_it_acknowledged() {
    for (capacity_bytes, journal_bytes) in [(3 << 20, 4 << 20), (3 << 20, 300_000), (5 << 20, 2 << 20)] {
        let (site, mut rng) = (Site::new(), fastrand::Rng::with_seed(1));
        let (tablet, plant) = (site.node(Role::Tablet, |options| options.journal_bytes = journal_bytes), site.plant());
        tablet.disk.set_capacity(Some(capacity_bytes));
        let mut saved = 0;
        for size_bytes in [100_000, 3_000, 30] {
            while tablet.as_tablet().record(&lines(&[noise(&mut rng, size_bytes)]), None, NOW_MS).is_ok() {
                saved += 1;
            }
        }
        tablet.as_tablet().seal(Vec::new()).unwrap();
        send(&tablet, &plant);
        assert!(saved > 10 && plant.entries() == saved);
    }
}

#[test]
fn a_tablet_whose_disk_another_program_has_filled_starts_and_writes_its_file() {
    let (site, mut rng) = (Site::new(), fastrand::Rng::with_seed(1));
    let (tablet, plant) = (site.tablet(), site.plant());
    record(&tablet, &Vec::from_iter((0..30).map(|_| noise(&mut rng, 100_000))));
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
    let (identity, Node { disk, options, replica }) = (tablet.identity().clone(), tablet);
    drop(replica);
    let tablet = Arc::new(site.open(disk.clone(), identity, options).replica);
    tablet.as_tablet().seal(Vec::new()).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));

    let (mut file, mut spool) = (Vec::new(), plant.store().spool());
    write_suffix(&tablet, &Contents::Everything, &mut file).unwrap();
    spool.append(&file).unwrap();
    admit(&plant, verified(&plant, spool));
    assert_eq!(plant.entries(), 30);
}

/// As when another program takes the reserve, or the journal is from a release that kept none.
fn take_all_room(disk: &MemoryDisk) {
    disk.reserve(0).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
}

#[test]
fn a_tablet_with_no_room_at_all_delivers_and_counts_each_patch_once_whenever_it_crashes() {
    for (has_log, size_bytes) in [(false, 100), (true, 100), (true, 100_000)] {
        let (site, mut rng) = (Site::new(), fastrand::Rng::with_seed(1));
        let start = site.node(Role::Tablet, |options| options.store.checkpoint_bytes = 200);
        record(&start, &[count("A")]);
        has_log.then(|| start.as_tablet().seal(Vec::new()).unwrap());
        record(&start, &Vec::from_iter((0..20).map(|_| noise(&mut rng, size_bytes))));
        for operations in 0.. {
            let (tablet, plant) = (site.copy(&start), site.plant());
            take_all_room(&tablet.disk);
            tablet.as_tablet().seal(Vec::new()).unwrap();
            assert!(tablet.store().has_unsaved() && tablet.can_rest());
            send(&tablet, &plant);
            assert_eq!(plant.entries(), 21);

            tablet.disk.heal();
            record(&tablet, &[count("A")]);
            tablet.disk.fail_after(operations);
            let _ = tablet.store().maintain();
            tablet.rest();
            let has_finished = !tablet.store().has_unsaved() && tablet.as_tablet().seal(Vec::new()).is_ok();
            tablet.disk.power_loss();
            let tablet = site.restart(tablet);
            assert_eq!((tablet.entries(), tablet.losses().unwrap()), (22, Vec::new()));
            tablet.as_tablet().seal(Vec::new()).unwrap();
            send(&tablet, &plant);
            assert_eq!((plant.entries(), &read(&plant, "A")["counters"]["n"]), (22, &"2".into()));
            if has_finished {
                assert_eq!(plant.store().snapshot().tips(tablet.identity().id()).len(), 1);
                break;
            }
        }
    }
}

#[test]
fn a_tablet_that_starts_again_with_no_room_makes_the_same_seal() {
    let site = Site::new();
    let mut tablet = site.tablet();
    record(&tablet, &[count("A"), count("B")]);
    take_all_room(&tablet.disk);
    let first = tablet.as_tablet().seal(Vec::new()).unwrap().unwrap().tip;
    tablet = site.restart(tablet);
    assert_eq!(tablet.as_tablet().seal(Vec::new()).unwrap().unwrap().tip, first);
}

#[test]
fn a_long_backlog_is_cut_into_shifts_also_across_restarts() {
    let (site, mut rng) = (Site::new(), fastrand::Rng::with_seed(1));
    let mut tablet = site.node(Role::Tablet, |options| (options.journal_bytes, options.shift_bytes) = (1, 25_000));
    for _ in 0..7 {
        record(&tablet, &[noise(&mut rng, 10_000)]);
        tablet = site.restart(tablet);
    }
    let packs = tablet.store().snapshot().missing(&[(tablet.identity().id(), Vec::new())]);
    assert_eq!(Vec::from_iter(packs.map(|pack| pack.unwrap().more)), [true, true, false, true, true, false, true]);
}

fn attached(base64: &str) -> Value {
    json!({"kind": "note", "part": "A", "text": "", "attachment": {"name": "", "type": "", "base64": base64}})
}

#[test]
fn a_shift_of_attachments_is_cut_by_the_memory_that_a_plant_counts() {
    let (site, shift_bytes) = (Site::new(), 100_000);
    let tablet = site.node(Role::Tablet, |options| (options.journal_bytes, options.shift_bytes) = (1, shift_bytes));
    for call in 0..8 {
        record(&tablet, &Vec::from_iter((0..100).map(|note| attached(&format!("{call}{note:03}")))));
    }
    let packs = tablet.store().snapshot().missing(&[(tablet.identity().id(), Vec::new())]);
    assert_eq!(Vec::from_iter(packs.map(|pack| pack.unwrap().more)), [true, false].repeat(4));
}

#[test]
fn citing_a_photo_again_takes_a_plant_no_more_memory() {
    let fact_bytes = |notes| {
        let site = Site::new();
        let tablet = site.tablet();
        record(&tablet, &vec![attached("AA=="); notes]);
        offer(&tablet, &site.plant()).fact_bytes()
    };
    assert_eq!(fact_bytes(1000), fact_bytes(1));
}

#[test]
fn a_file_has_a_photo_once_however_many_shifts_cite_it() {
    let (site, mut rng) = (Site::new(), fastrand::Rng::with_seed(1));
    let (tablet, base64) = (site.tablet(), String::from_iter((0..40_000).map(|_| rng.alphanumeric())));
    for _ in 0..4 {
        record(&tablet, &[attached(&base64)]);
        tablet.as_tablet().seal(Vec::new()).unwrap();
    }
    let mut from = Arc::new(tablet.replica);
    for _ in 0..2 {
        let (plant, mut file) = (site.plant(), Vec::new());
        write_suffix(&from, &Contents::Everything, &mut file).unwrap();
        assert!((30_000..40_000).contains(&file.len()), "{} bytes", file.len());
        let mut spool = plant.store().spool();
        spool.append(&file).unwrap();
        admit(&plant, verified(&plant, spool));
        assert_eq!(plant.entries(), 4);
        from = Arc::new(plant.replica);
    }
}

/// The plant that is behind cannot tell what the tablet has of the long lane, and sends its own part again. The packs with
/// the proofs bring nothing, and are not logged.
#[test]
fn a_tablet_that_has_synced_with_a_plant_that_is_behind_is_sound_and_so_is_its_backup() {
    let site = Site::new();
    let (ahead, behind, tablet) = (site.plant(), site.plant(), site.tablet());
    for number in 0..4 {
        site.accept(&ahead, &[hold("long", &format!("H{number}"))]);
        (number == 2).then(|| send(&ahead, &behind));
    }
    site.accept(&behind, &[hold("A", "H")]);
    fetch(&tablet, &ahead, &["long"]);
    let anew = ["A", "long"].map(|part| LaneRequest { part: part.to_owned(), ..LaneRequest::default() });
    let (fleet, lanes) = (site.root.fleet(), behind.excerpt(&behind.store().snapshot(), &anew).unwrap().spool);
    let items = lanes.packs().flat_map(|pack| Pack::parse(pack.unwrap(), fleet).unwrap().items().unwrap());
    let items = Vec::from_iter(items);
    // A long lane fills several packs. Here its last run, which has the proof, gets one of its own.
    let packs = items.chunks(items.len() - 1).map(|items| {
        let mut pack = PackBuilder::default();
        items.iter().for_each(|item| pack.push(item));
        pack.unsealed(fleet).unwrap()
    });
    admit(&tablet, Arc::new(tablet.store().verify_packs(&Vec::from_iter(packs), Source::Peer).unwrap()));
    assert_eq!(assert_sound(&tablet).runs, 7, "two runs are in its log twice");

    let disk = MemoryDisk::new(1);
    tablet.backup(Arc::new(disk.clone())).unwrap();
    assert_sound(&site.open(disk, tablet.identity().clone(), tablet.options.clone()));
}

#[test]
fn a_patch_that_damage_took_from_the_end_of_the_journal_is_reported_until_someone_has_looked() {
    let site = Site::new();
    let tablet = site.tablet();
    record(&tablet, &[count("A")]);
    let name = tablet.disk.list().unwrap().into_iter().find(|name| name.starts_with("journal.")).unwrap();
    let before = tablet.disk.map(&name).unwrap();
    record(&tablet, &[count("B")]);
    tablet.disk.lose_parity();
    tablet.disk.create(&name).unwrap().write_at(0, &before).unwrap();

    let tablet = site.copy(&tablet);
    assert_eq!((tablet.entries(), tablet.as_tablet().journal_losses().unwrap().len()), (1, 1));
    let tablet = site.restart(tablet);
    assert_eq!(tablet.as_tablet().journal_losses().unwrap().len(), 1);
    let copy = tablet.disk.list().unwrap().into_iter().find(|name| name.starts_with("damaged-")).unwrap();
    tablet.disk.remove(&copy).unwrap();
    assert_eq!(site.copy(&tablet).as_tablet().journal_losses().unwrap().len(), 0);
}

#[test]
fn a_call_counts_once_though_a_restore_took_the_memory_of_its_key() {
    let several = vec![measure("A", "1"), measure("B", "1"), measure("A", "2")];
    for patches in [vec![count("A")], vec![measure("A", "1")], several] {
        let site = Site::new();
        let (tablet, plant) = (site.tablet(), site.plant());
        let call =
            |tablet: &Replica, key| tablet.as_tablet().record(&lines(&patches), Some(key), NOW_MS + site.next() as i64);
        record(&tablet, &[measure("A", "1")]);
        let restored = site.copy(&tablet);
        let first = call(&tablet, "file").unwrap();
        record(&tablet, &[measure("A", "1")]);
        send(&tablet, &plant);

        fetch(&restored, &plant, &["A"]);
        if patches.len() > 1 {
            // B's share may be lost for good, so it is saved again. It counts once if it is not.
            let life = site.copy(&restored);
            let (half, again) = (call(&life, "file").unwrap(), call(&life, "file").unwrap());
            assert_eq!([half.ids[0], half.ids[2]], [first.ids[0], first.ids[2]]);
            assert_eq!((half.repeated, again.repeated, &again.ids), (false, true, &half.ids));
            assert_eq!(read(&life, "B")["measurements"]["C1"]["count"], 1);
            fetch(&life, &plant, &["B"]);
            assert_eq!((trail(&life, "B").len(), &read(&life, "B")["measurements"]["C1"]["count"]), (2, &1.into()));
            fetch(&restored, &plant, &["B"]);
        }
        let again = call(&restored, "file").unwrap();
        assert_eq!((again.ids, again.warnings.len(), again.repeated), (first.ids, first.warnings.len(), true));
        let other = restored.as_tablet().record(&lines(&[measure("A", "3")]), Some("file"), NOW_MS);
        assert_eq!(other.unwrap_err().kind(), Code::KeyReused, "as it would be with no restore");
        assert!(!call(&restored, "another file").unwrap().repeated);
    }
}

#[test]
fn an_idle_tablet_seals_ahead_unless_that_would_cut_many_short_runs() {
    for (parts, unsealed) in [(10, 0), (1000, 30_001)] {
        let site = Site::new();
        let (tablet, plant) = (site.tablet(), site.plant());
        record(&tablet, &Vec::from_iter((0..30_000).map(|index| measure(&format!("P{}", index % parts), "1.5"))));
        tablet.rest();
        record(&tablet, &[measure("P0", "1.5")]);
        tablet.rest();
        assert_eq!(tablet.unsealed_entries(), 30_001, "it is still in use");
        tablet.rest();
        assert_eq!((tablet.unsealed_entries(), tablet.as_tablet().needs_seal()), (unsealed, true));
        send(&tablet, &plant);
        assert_eq!(plant.entries(), 30_001);
    }
}

#[test]
fn a_restart_does_not_change_the_hash_of_a_tablet_whose_clone_sealed_its_patches() {
    let site = Site::new();
    let tablet = site.tablet();
    tablet.as_tablet().set_work_list(WorkList::All).unwrap();
    record(&tablet, &[count("A")]);
    send(&site.copy(&tablet), &tablet);
    assert_eq!(tablet.history_hash().unwrap(), site.copy(&tablet).history_hash().unwrap());
}
