//! Another program cuts the last file of a log while the store runs.

use crate::fixtures::*;

#[test]
fn nothing_is_acknowledged_into_a_log_that_was_cut_and_the_next_start_reports_the_loss() {
    for (has_heads, kept_bytes) in [false, true].into_iter().flat_map(|it| [(it, None), (it, Some(0)), (it, Some(900))])
    {
        let disk = MemoryDisk::new(1);
        let open = || Store::open(Arc::new(disk.clone()), Options { has_heads, ..options() }).unwrap();
        let store = open();
        (0..100).for_each(|key| try_log_memo(&store, key, 700).unwrap());
        let name = names(&disk, "log.v").pop().unwrap();
        disk.open(&name).unwrap().truncate(kept_bytes.map_or(0, |kept| records_offset(&name) + kept)).unwrap();
        for key in 100..103 {
            assert!(try_log_memo(&store, key, 700).unwrap_err().to_string().contains("has been cut short"));
        }
        assert!(store.is_stuck());
        drop(store);
        let store = open();
        assert!(store.recovery().cut_at.is_some() && !store.is_stuck());
        try_log_memo(&store, 103, 700).unwrap();
        drop(store);
        assert!(has_memo(&open(), 103));
    }
}

#[test]
fn a_batch_that_is_pending_when_the_log_is_cut_is_refused() {
    let (disk, store) = fresh();
    try_log_memo(&store, 0, 700).unwrap();
    let mut writer = store.writer();
    let appended = writer.memo(b"key", b"value").and_then(|()| writer.append()).unwrap().snapshot.appended();
    drop(writer);
    disk.open(&names(&disk, "log.v")[0]).unwrap().truncate(0).unwrap();
    assert!(store.await_durable(&appended).is_err() && store.is_stuck());
}

#[test]
fn a_journal_that_was_cut_keeps_what_it_saves_afterwards() {
    let disk = MemoryDisk::new(1);
    let open = || RecordFile::open(Arc::new(disk.clone()), "journal").unwrap();
    let (mut journal, _) = open();
    (0..100).for_each(|number| journal.append(&[[number; 700]]).unwrap());
    disk.open(&names(&disk, "journal.v")[0]).unwrap().truncate(0).unwrap();
    journal.append(&[b"later"]).unwrap();
    drop(journal);
    let (journal, records) = open();
    assert!(records.last().unwrap() == b"later" && !journal.gaps().is_empty());
}

/// What it returns writes all the files of this log back as they are now, in place, as `cp` does.
fn copy_of(disk: &MemoryDisk, log: &str) -> impl FnOnce() + use<> {
    let files = disk.list().unwrap().into_iter().filter(|name| name.contains(log));
    let copies = Vec::from_iter(files.map(|name| (disk.open(&name).unwrap(), disk.map(&name).unwrap().to_vec())));
    || {
        for (file, bytes) in copies {
            file.truncate(0).and_then(|()| file.write_at(0, &bytes)).and_then(|()| file.sync()).unwrap();
        }
    }
}

fn save_in(log: &str, store: &Store, number: u16) -> Result<()> {
    if log == "log" {
        return try_log_memo(store, number.into(), 700);
    }
    let pack = tablet(number).seal([tablet(number).patches("a", &[], 1)]);
    store.shelf().put(&[&store.verify_packs([&pack], Source::Peer)?])
}

#[test]
fn an_earlier_copy_that_was_noticed_is_a_loss_at_the_next_start_and_at_no_later_one() {
    for (log, has_heads) in [("log", true), ("log", false), ("shelf", true), ("shelf", false)] {
        let disk = MemoryDisk::new(1);
        let open = || Store::open(Arc::new(disk.clone()), Options { has_heads, ..options() }).unwrap();
        let store = open();
        save_in(log, &store, 0).unwrap();
        let put_back = copy_of(&disk, log);
        (1..5).for_each(|number| save_in(log, &store, number).unwrap());
        put_back();
        assert!(save_in(log, &store, 5).unwrap_err().to_string().contains("has been cut short"));
        drop(store);
        disk.power_loss();
        assert!(open().losses_found() > 0, "{log}, {has_heads}");
        disk.remove(&names(&disk, &format!("damaged-{log}-"))[0]).and_then(|()| disk.sync_folder()).unwrap();
        disk.power_loss();
        save_in(log, &open(), 6).unwrap();
        assert!(names(&disk, "damaged-").is_empty());
    }
}

#[test]
fn a_cut_that_only_a_read_has_met_is_a_loss_at_the_next_start() {
    let (disk, store) = fresh();
    save_in("log", &store, 0).unwrap();
    let put_back = copy_of(&disk, "log");
    (1..5).for_each(|number| save_in("log", &store, number).unwrap());
    admit(&store, &tablet(1).seal([tablet(1).patches("a", &[], 1)]));
    put_back();
    assert!(lane(&store.snapshot(), "a").is_err());
    drop(store);
    disk.power_loss();
    assert!(open(&disk).recovery().cut_at.is_some());
}

#[test]
fn a_store_asks_for_no_restart_that_would_forget_a_cut() {
    let restarts = (0..40).filter(|&operations| {
        let (disk, store) = fresh();
        save_in("log", &store, 0).unwrap();
        let put_back = copy_of(&disk, "log");
        (1..5).for_each(|number| save_in("log", &store, number).unwrap());
        put_back();
        disk.fail_after(operations);
        save_in("log", &store, 5).unwrap_err();
        let is_stuck = store.is_stuck();
        drop(store);
        disk.power_loss();
        assert!(!is_stuck || open(&disk).recovery().cut_at.is_some(), "{operations}");
        is_stuck
    });
    assert!((1..40).contains(&restarts.count()));
}

#[test]
fn a_journal_that_went_on_after_an_earlier_copy_has_a_gap() {
    let disk = MemoryDisk::new(1);
    let open = || RecordFile::open(Arc::new(disk.clone()), "journal").unwrap();
    let (mut journal, _) = open();
    journal.append(&[b"first"]).unwrap();
    let put_back = copy_of(&disk, "journal");
    (0..5).for_each(|number| journal.append(&[[number; 700]]).unwrap());
    put_back();
    journal.append(&[b"later"]).unwrap();
    drop(journal);
    disk.power_loss();
    let (journal, records) = open();
    assert!(records == [b"first", b"later"] && journal.gaps().len() == 1);
}

#[test]
fn an_earlier_copy_that_no_write_has_met_is_a_loss_if_the_store_has_looked_for_it() {
    for (log, has_heads) in [("log", true), ("log", false), ("shelf", true), ("shelf", false)] {
        for (batches, is_put_back) in [(1, true), (100, true), (100, false)] {
            let disk = MemoryDisk::new(1);
            let open = || Store::open(Arc::new(disk.clone()), Options { has_heads, ..options() }).unwrap();
            let store = open();
            (0..batches).for_each(|number| save_in(log, &store, number).unwrap());
            let put_back = copy_of(&disk, log);
            save_in(log, &store, batches).unwrap();
            is_put_back.then(put_back);
            store.look_for_cuts().unwrap();
            drop(store);
            assert_eq!(open().losses_found() > 0, is_put_back, "{log} {has_heads} {batches}");
        }
    }
}
