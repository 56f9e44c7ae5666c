//! Each sector of each file is lost in turn, as zeros and as unreadable. It must cost nothing, with no peer to help.

use crate::site::*;
use serde_json::{Value, json};
use std::sync::Arc;
use twinlaw_history::Role;
use twinlaw_runtime::*;
use twinlaw_store::{Disk, MemoryDisk};

const PARTS: [&str; 3] = ["A", "B", "C"];

fn photo(part: &str, seed: u64) -> Value {
    let mut rng = fastrand::Rng::with_seed(seed);
    let base64 = String::from_iter((0..6800).map(|_| rng.alphanumeric()));
    let attachment = json!({"name": "view.jpg", "type": "image/jpeg", "base64": base64});
    json!({"kind": "note", "part": part, "text": "see the photo", "attachment": attachment})
}

/// Small, so that some of the log is before a checkpoint and some in files of its own.
fn small(options: &mut Options) {
    (options.journal_bytes, options.store.checkpoint_bytes, options.store.large_suffix_bytes) = (4000, 8000, 5400);
    options.store.inline_suffix_bytes = 0;
    options.store.first_dictionary_packs = 8;
}

fn settle(node: &Replica) {
    while node.store().needs_maintenance() {
        node.store().maintain().unwrap();
    }
}

/// All that the node holds: every byte of its log and shelf, its readings, and its settings.
fn holdings(node: &Replica) -> impl PartialEq + use<> {
    // The index is made again once its damage is met.
    let _ = node.store().snapshot().check_index();
    settle(node);
    let (held, shelf) = (node.store().snapshot(), node.store().shelf());
    let packs = Vec::from_iter(held.scan().map(|pack| pack.unwrap().1));
    let shelved = shelf.list().into_iter().map(|it| shelf.load(it.id).unwrap().unwrap());
    let shelved = Vec::from_iter(shelved.map(|spool| Vec::from_iter(spool.packs().map(Result::unwrap))));
    (packs, shelved, PARTS.map(|part| trail(node, part)), node.work_list(), node.note("peer"))
}

/// Calls `go_on` with each damaged node, which has been shown to hold what the sound one does.
fn lose_each_sector(site: &Site, sound: &Node, go_on: impl Fn(&Replica)) {
    let expected = holdings(sound);
    let open = |disk: &MemoryDisk| site.open(disk.clone(), sound.identity().clone(), sound.options.clone());
    for name in sound.disk.list().unwrap() {
        let size_bytes = sound.disk.map(&name).unwrap().len();
        for (size, is_unreadable) in [(512, false), (512, true), (4096, false), (4096, true)] {
            for (start, is_running) in (0..size_bytes).step_by(size).flat_map(|start| [(start, false), (start, true)]) {
                println!("{size} bytes at {start} of {name}, unreadable: {is_unreadable}, running: {is_running}");
                let disk = sound.disk.snapshot();
                let running = is_running.then(|| open(&disk));
                disk.lose(&name, start..start + size, is_unreadable);
                let node = running.unwrap_or_else(|| open(&disk));
                assert!(holdings(&node) == expected);
                assert_eq!((node.store().recovery().cut_at, node.store().damage()), (None, Vec::new()));
                assert_eq!(Recovery::of(&node).unwrap().journal, [""; 0]);
                go_on(&node);
            }
        }
    }
}

#[test]
fn a_tablet_with_delivered_sealed_unsent_and_carried_history_delivers_each_patch_once() {
    let site = Site::new();
    let (tablet, other, plant) = (site.node(Role::Tablet, small), site.tablet(), site.plant());
    site.accept(&plant, &PARTS.map(revise));
    tablet.as_tablet().set_work_list(WorkList::Parts(PARTS.map(String::from).into())).unwrap();
    tablet.set_note("peer", Some(b"address")).unwrap();
    fetch(&tablet, &plant, &PARTS);
    record(&tablet, &[count("A"), photo("A", 1)]);
    send(&tablet, &plant);
    record(&other, &Vec::from_iter((0..100).map(|value| measure("C", &value.to_string()))));
    tablet.store().shelf().put(&[&offer(&other, &tablet)]).unwrap();
    record(&tablet, &[count("A"), photo("B", 2)]);
    tablet.as_tablet().seal(Vec::new()).unwrap();
    settle(&tablet);
    let keyed = |tablet: &Replica| {
        tablet.as_tablet().record(&lines(&[count("A"), photo("B", 3)]), Some("key"), NOW_MS).unwrap().ids
    };
    let ids = keyed(&tablet);
    (0..12).for_each(|_| _ = record(&tablet, &[count("A"), measure("C", "3")]));
    assert!(tablet.unsealed_entries() > 0 && tablet.disk.list().unwrap().contains(&"index.checkpoint".to_owned()));

    lose_each_sector(&site, &tablet, |tablet| {
        let plant = site.copy(&plant);
        assert_eq!(keyed(tablet), ids);
        record(tablet, &[count("A")]);
        send(tablet, &plant);
        assert_eq!(read(&plant, "A")["counters"]["n"], "16");
        assert_eq!(PARTS.map(|part| trail(&plant, part)), PARTS.map(|part| trail(tablet, part)));
    });
}

#[test]
fn a_plant_hands_on_every_tick_and_takes_more_orders() {
    let site = Site::new();
    let (plant, tablet) = (site.node(Role::Plant, small), site.tablet());
    plant.set_note("peer", Some(b"address")).unwrap();
    for number in 0..30 {
        site.accept(&plant, &[hold(PARTS[number % 3], &format!("H{number}"))]);
        if number == 15 {
            record(&tablet, &[photo("A", 1), count("B")]);
            admit(
                &plant,
                verified(&plant, tablet.as_tablet().seal(Vec::new()).unwrap().unwrap().suffix.spool().clone()),
            );
            settle(&plant);
        }
    }
    record(&tablet, &[count("C")]);
    plant.store().shelf().put(&[&offer(&tablet, &plant)]).unwrap();

    lose_each_sector(&site, &plant, |plant| {
        let other = site.plant();
        site.accept(plant, &[hold("A", "later")]);
        send(plant, &other);
        assert_eq!(other.history_hash().unwrap(), plant.history_hash().unwrap());
    });
}

#[test]
fn a_backup_has_what_a_sector_took_from_its_source() {
    let site = Site::new();
    let (plant, disk) = (site.plant(), MemoryDisk::new(1));
    PARTS.iter().for_each(|part| _ = site.accept(&plant, &[hold(part, "H")]));
    let (log, offset) = plant.disk.locate("log", 512);
    plant.disk.lose(&log, offset as usize..offset as usize + 512, true);
    assert_eq!(plant.backup(Arc::new(disk)).unwrap().history_hash, plant.history_hash().unwrap());
}
