//! Damage past repair, and writes that the disk refused: what is put on record, and what a look or a backup makes of them.

use crate::site::*;
use serde_json::json;
use std::sync::Arc;
use twinlaw_runtime::Roles;
use twinlaw_runtime::{Code, Recovery, Replica};
use twinlaw_store::{Disk, Loss, MemoryDisk, Overlay};

pub fn names(disk: &MemoryDisk, prefix: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with(prefix)).collect()
}

pub fn noise(part: &str) -> serde_json::Value {
    let mut rng = fastrand::Rng::with_seed(1);
    json!({ "kind": "note", "part": part, "text": String::from_iter((0..3000).map(|_| rng.alphanumeric())) })
}

/// It has something in each of its logs.
fn used_tablet(site: &Site) -> Node {
    let (tablet, other) = (site.tablet(), site.tablet());
    record(&tablet, &[noise("sealed")]);
    tablet.as_tablet().seal(Vec::new()).unwrap();
    record(&tablet, &[noise("unsealed")]);
    record(&other, &[noise("carried")]);
    tablet.store().shelf().put(&[&offer(&other, &tablet)]).unwrap();
    tablet.set_note("a note", Some(&[])).unwrap();
    tablet
}

/// With no parity, as in a folder of an earlier release.
pub fn scribble(disk: &MemoryDisk, place: &str) {
    disk.lose_parity();
    names(disk, "parity-").iter().for_each(|name| disk.remove(name).unwrap());
    let name = names(disk, &format!("{place}.v")).pop().unwrap();
    let end = disk.map(&name).unwrap().iter().rposition(|byte| *byte != 0).unwrap();
    assert!(end - 1000 >= twinlaw_store::records_offset(&name) as usize);
    disk.lose(&name, end - 1000..end - 500, false);
}

fn remove_every_trace(disk: &MemoryDisk, place: &str) {
    names(disk, "").iter().filter(|name| name.contains(place)).for_each(|name| disk.remove(name).unwrap());
}

fn open(node: &Node, disk: Arc<dyn Disk>) -> twinlaw_runtime::Result<Replica> {
    twinlaw_runtime::open_replica(disk, node.identity().clone(), 99, node.options.clone())
}

fn places(replica: &Replica) -> Vec<String> {
    replica.losses().unwrap().iter().map(|loss| loss.place().to_owned()).collect()
}

#[test]
fn a_cut_that_takes_what_a_cursor_saw_in_the_journal_makes_it_stale_after_any_restarts() {
    let site = Site::new();
    let tablet = site.tablet();
    record(&tablet, &[noise("lost")]);
    let cursor = tablet.changes(None, 9).unwrap().cursor;
    let tablet = site.restart(tablet);
    tablet.as_tablet().seal(Vec::new()).unwrap();
    let tablet = site.restart(tablet);
    assert!(tablet.changes(Some(&cursor), 9).is_ok());

    scribble(&tablet.disk, "log");
    names(&tablet.disk, "index").iter().for_each(|name| tablet.disk.remove(name).unwrap());
    let tablet = site.copy(&tablet);
    assert_eq!((places(&tablet), tablet.entries()), (vec!["log".to_owned()], 0));
    assert_eq!(tablet.changes(Some(&cursor), 9).unwrap_err().kind(), Code::StaleCursor);
    names(&tablet.disk, "damaged-").iter().for_each(|name| tablet.disk.remove(name).unwrap());
    assert_eq!(site.copy(&tablet).changes(Some(&cursor), 9).unwrap_err().kind(), Code::StaleCursor);
}

#[test]
fn a_look_fails_on_a_loss_and_a_start_puts_it_on_record_wherever_it_crashes() {
    let tablet = used_tablet(&Site::new());
    assert_sound(&open(&tablet, Arc::new(Overlay::new(Arc::new(tablet.disk.snapshot())))).unwrap());
    for place in ["log", "shelf", "journal"] {
        for damage in [scribble, remove_every_trace] {
            let damaged = tablet.disk.snapshot();
            damage(&damaged, place);
            names(&damaged, "").iter().for_each(|name| damaged.open(name).unwrap().sync().unwrap());
            damaged.sync_folder().unwrap();
            let before = damaged.operations();
            let error = open(&tablet, Arc::new(Overlay::new(Arc::new(damaged.clone())))).err().unwrap();
            assert!(error.kind() == Code::Damaged && error.to_string().contains(place), "{error}");
            assert_eq!(damaged.operations(), before);

            for operations in 0.. {
                let disk = damaged.snapshot();
                disk.fail_after(operations);
                let has_finished = open(&tablet, Arc::new(disk.clone())).is_ok();
                disk.power_loss();
                let replica = open(&tablet, Arc::new(disk)).unwrap();
                assert_eq!(places(&replica), [place], "after {operations} operations");
                let Recovery { cut_at, journal, losses, .. } = Recovery::of(&replica).unwrap();
                assert_eq!((cut_at.is_some(), losses.is_empty()), (place == "log", place == "journal"));
                assert!([journal, losses].concat()[0].contains(&format!("store/damaged-{place}")));
                if has_finished {
                    break;
                }
            }
        }
    }
}

#[test]
fn a_shelf_that_has_lost_the_first_of_its_files_says_so() {
    let site = Site::new();
    let plant = site.node(twinlaw_history::Role::Plant, |options| {
        (options.store.large_suffix_bytes, options.store.inline_suffix_bytes) = (1000, 0)
    });
    for patch in [count("small"), noise("large")] {
        let tablet = site.tablet();
        record(&tablet, &[patch]);
        plant.store().shelf().put(&[&offer(&tablet, &plant)]).unwrap();
    }
    plant.disk.remove(&names(&plant.disk, "shelf.")[0]).unwrap();
    let plant = site.copy(&plant);
    assert_eq!((plant.store().shelf().list().len(), plant.losses().unwrap()), (1, vec![Loss::at("shelf", 0)]));
}

#[test]
fn a_tablet_with_nothing_left_but_its_notes_has_lost_each_of_its_logs() {
    let site = Site::new();
    let tablet = used_tablet(&site);
    tablet.set_note("peer", Some(b"known")).unwrap();
    names(&tablet.disk, "")
        .iter()
        .filter(|name| *name != "manifest")
        .for_each(|name| tablet.disk.remove(name).unwrap());
    assert_eq!(places(&site.copy(&tablet)), ["journal", "log", "shelf"]);
}

#[test]
fn a_small_file_that_cannot_be_read_is_a_loss_until_that_is_accepted() {
    for (file, place, is_gone) in
        [("manifest", "notes", false), ("manifest", "notes", true), ("work-list", "worklist", false)]
    {
        let site = Site::new();
        let tablet = used_tablet(&site);
        tablet.as_tablet().set_work_list(twinlaw_runtime::WorkList::All).unwrap();
        tablet.disk.lose(file, 0..usize::MAX, false);
        is_gone.then(|| tablet.disk.remove(file).unwrap());
        let tablet = site.restart(site.copy(&tablet));
        assert_eq!(places(&tablet), [place]);
        tablet.disk.remove(&Loss::at(place, 0).file).unwrap();
        assert_eq!(places(&site.copy(&tablet)), [""; 0]);
    }
}

#[test]
fn a_look_names_an_index_that_it_had_to_make_again() {
    let site = Site::new();
    let plant = site.node(twinlaw_history::Role::Plant, |options| options.store.checkpoint_bytes = 1);
    site.accept(&plant, &[hold("P", "H")]);
    while plant.store().needs_maintenance() {
        plant.store().maintain().unwrap();
    }
    for (prefix, named) in [("index.checkpoint", "index.checkpoint"), ("index.segment", "index.*")] {
        let disk = plant.disk.snapshot();
        disk.open(&names(&disk, prefix)[0]).unwrap().truncate(9).unwrap();
        let overlay = Arc::new(Overlay::new(Arc::new(disk)));
        assert_eq!(open(&plant, overlay.clone()).unwrap().entries(), plant.entries());
        assert_eq!(Vec::from_iter(overlay.mended()), [named]);
    }
}

#[test]
fn a_full_disk_has_room_for_the_record_of_a_loss_from_the_shelf() {
    let tablet = used_tablet(&Site::new());
    let disk = tablet.disk.snapshot();
    scribble(&disk, "shelf");
    disk.set_capacity(Some(0));
    assert_eq!(places(&open(&tablet, Arc::new(disk)).unwrap()), ["shelf"]);
}

#[test]
fn a_running_node_finds_damage_to_each_of_its_logs_when_it_verifies() {
    for place in ["log", "shelf", "journal"] {
        let tablet = used_tablet(&Site::new());
        scribble(&tablet.disk, place);
        let faults = tablet.verify(&mut |_| {}).unwrap().faults;
        assert!(faults.iter().any(|fault| fault.starts_with(&format!("the {place}"))), "{faults:?}");
    }
}

#[test]
fn a_backup_of_a_running_node_has_everything_or_fails() {
    let site = Site::new();
    let size_bytes = used_tablet(&site).store().snapshot().log_bytes() as usize;
    for start in (0..size_bytes - 40).step_by(97) {
        let tablet = used_tablet(&site);
        tablet.disk.lose_parity();
        tablet.disk.lose(&names(&tablet.disk, "log.v")[0], start..start + 512, false);
        let error = tablet.backup(Arc::new(MemoryDisk::new(1))).unwrap_err();
        assert_eq!(error.kind(), Code::Damaged, "from byte {start}: {error}");
    }
    let tablet = used_tablet(&site);
    scribble(&tablet.disk, "shelf");
    assert_eq!(tablet.backup(Arc::new(MemoryDisk::new(1))).unwrap_err().kind(), Code::Damaged);
    assert_eq!(places(&tablet), ["shelf"]);

    let (tablet, disk) = (used_tablet(&site), MemoryDisk::new(1));
    tablet.backup(Arc::new(disk.clone())).unwrap();
    let copy = open(&tablet, Arc::new(disk)).unwrap();
    assert_eq!((copy.entries(), copy.store().shelf().list().len(), places(&copy).len()), (2, 1, 0));
}

#[test]
fn a_refused_write_is_undone_once_the_disk_works_with_no_other_write() {
    for operations in 0.. {
        let site = Site::new();
        let (plant, tablet) = (site.plant(), site.tablet());
        site.accept(&plant, &[hold("P", "H")]);
        record(&tablet, &[count("P")]);
        let entries = [plant.entries(), tablet.entries()];
        [&plant, &tablet].iter().for_each(|node| node.disk.fail_after(operations));
        let lifted = plant
            .as_plant()
            .tick(input(vec![site.order(&[lift("P", "H")])]))
            .is_ok_and(|it| gist(&it.answers[0]) == "accepted");
        let counted = tablet.as_tablet().record(&lines(&[count("P")]), None, NOW_MS).is_ok();
        for (node, is_acknowledged, before) in [(plant, lifted, entries[0]), (tablet, counted, entries[1])] {
            node.disk.heal();
            if node.can_rest() {
                node.rest();
            }
            assert_eq!(site.copy(&node).entries() > before, is_acknowledged, "after {operations} operations");
            assert_eq!(site.restart(node).entries() > before, is_acknowledged, "after {operations} operations");
        }
        if lifted && counted {
            break;
        }
    }
}

#[test]
fn a_tablet_delivers_its_journal_though_nothing_of_its_log_or_shelf_can_be_read() {
    for place in ["log", "shelf"] {
        let site = Site::new();
        let (tablet, plant) = (used_tablet(&site), site.plant());
        tablet.disk.lose_parity();
        names(&tablet.disk, &format!("{place}.v")).iter().for_each(|name| tablet.disk.lose(name, 0..usize::MAX, false));
        let tablet = site.copy(&tablet);
        assert!(places(&tablet).iter().all(|lost| lost == place) && !places(&tablet).is_empty());
        tablet.as_tablet().seal(Vec::new()).unwrap();
        send(&tablet, &plant);
        assert_eq!(trail(&plant, "unsealed").len(), 1);
    }
}

#[test]
fn verifying_a_running_tablet_mends_its_journal_on_the_disk() {
    let site = Site::new();
    let tablet = used_tablet(&site);
    tablet.disk.lose(&names(&tablet.disk, "journal.").pop().unwrap(), 4096..4608, false);
    assert_sound(&tablet);
    tablet.disk.lose_parity();
    assert_eq!(site.copy(&tablet).entries(), 2);
}
