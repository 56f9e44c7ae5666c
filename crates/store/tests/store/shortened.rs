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
