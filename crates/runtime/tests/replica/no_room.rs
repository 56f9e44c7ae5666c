//! A node starts though its disk has no room to cut damage out of its log.

use crate::site::*;
use crate::wide_damage::*;
use std::sync::Arc;
use twinlaw_runtime::*;
use twinlaw_store::{Disk, RecordFile, StandIn};

fn start_on_a_full_disk(site: &Site, node: &Node) -> Replica {
    node.disk.power_loss();
    node.disk.reserve(0).unwrap();
    node.disk.set_capacity(Some(node.disk.used_bytes()));
    let started =
        start_replica(Arc::new(node.disk.clone()), node.identity().clone(), site.next(), node.options.clone());
    started.inspect(|replica| replica.set_ready(true)).unwrap()
}

#[test]
fn a_tablet_delivers_each_patch_once_and_acknowledges_nothing_that_only_memory_has() {
    for loses_header in [false, true] {
        let site = Site::new();
        let (plant, tablet, middle) = following(&site);
        record(&tablet, &[count("B"), note("B", 2, 12_000)]);
        let first = batch_to_lose(&tablet, "A");
        record(&tablet, &[count("A"), count("B")]);
        tablet.disk.lose_parity();
        tablet.disk.lose(LOG, middle..middle + 512, false);
        loses_header.then(|| tablet.disk.lose(JOURNAL, first..first + 512, false));
        let check = |life: &Replica| {
            assert_eq!((deliver(life, &plant), plant.entries()), (0, 6 - u64::from(loses_header)));
            assert_eq!(["A", "B"].map(|part| read(&plant, part)["counters"]["n"].clone()), ["1", "2"]);
        };
        for _ in 0..2 {
            let life = start_on_a_full_disk(&site, &tablet);
            check(&life);
            assert!(life.want_of_room().is_some() && !life.losses().unwrap().is_empty() && !life.store().is_stuck());
            // Room that appears is of use only to the next start.
            tablet.disk.set_capacity(Some(1 << 30));
            assert_eq!(
                life.as_tablet().record(&lines(&[count("A")]), None, NOW_MS).unwrap_err().kind(),
                Code::DiskFull
            );
            assert!(life.as_tablet().set_work_list(WorkList::All).is_err() && life.store().is_stuck());
        }
        check(&site.restart(tablet));
    }
}

#[test]
fn a_plant_with_no_index_reads_what_is_on_both_sides_of_the_damage_and_takes_no_order() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    site.accept(&plant, &[hold("A", "H")]);
    let before = log_end(&plant);
    record(&tablet, &[note("B", 1, 5000)]);
    send(&tablet, &plant);
    let middle = before.midpoint(log_end(&plant));
    site.accept(&plant, &[hold("C", "H")]);
    plant.disk.lose_sector_of("log", middle as u64);
    let life = start_on_a_full_disk(&site, &plant);
    assert_eq!(["A", "C"].map(|part| read(&life, part)["status"].clone()), ["held", "held"]);
    assert!(life.store().losses_found() > 0);
    let ticked = life.as_plant().tick(input(vec![site.order(&[hold("D", "H")])]));
    assert!(ticked.is_err_and(|error| error.kind() == Code::DiskFull));
    assert_eq!(site.restart(plant).entries(), life.entries());
}

#[test]
fn patches_that_left_from_memory_keep_their_ids_though_a_failed_start_then_cuts_the_journals_damaged_end() {
    for loses_header in [true, false] {
        let site = Site::new();
        let (plant, tablet, middle) = following(&site);
        let first = batch_to_lose(&tablet, "B");
        record(&tablet, &[count("A"), count("B")]);
        let last = batch_to_lose(&tablet, "C");
        tablet.disk.power_loss();
        tablet.disk.lose_parity();
        tablet.disk.lose(JOURNAL, last..tablet.disk.map(JOURNAL).unwrap().len(), false);
        let (file, at) = if loses_header { (JOURNAL, first) } else { (LOG, middle) };
        tablet.disk.lose(file, at..at + 512, false);
        let memory = Arc::new(StandIn::new(Arc::new(tablet.disk.clone())));
        deliver(&open_replica(memory, tablet.identity().clone(), site.next(), tablet.options.clone()).unwrap(), &plant);
        drop(RecordFile::open(Arc::new(tablet.disk.clone()), "journal").unwrap());
        let names = tablet.disk.list().unwrap();
        names.iter().filter(|it| it.starts_with("damaged-journal")).for_each(|it| tablet.disk.remove(it).unwrap());
        assert_eq!(deliver(&site.restart(tablet), &plant), 0);
        assert_eq!(["A", "B"].map(|part| read(&plant, part)["counters"]["n"].clone()), ["1", "1"], "{loses_header}");
        assert_eq!(trail(&plant, "A").iter().filter(|entry| entry["kind"] == "count").count(), 1);
    }
}
