//! Nothing acknowledged is lost or counted twice, whatever happens to a tablet's disk.

use crate::site::*;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_history::{EntryId, Role};
use twinlaw_runtime::*;
use twinlaw_store::MemoryDisk;

const PARTS: [&str; 2] = ["A", "B"];
const CALLS: usize = 12;

fn held(node: &Replica) -> BTreeSet<EntryId> {
    let parts = PARTS.into_iter().filter(|part| node.has_part(part).unwrap());
    parts.flat_map(|part| trail(node, part)).map(|entry| entry["id"].as_str().unwrap().parse().unwrap()).collect()
}

fn call(tablet: &Replica, index: usize) -> Result<Recorded> {
    tablet.as_tablet().record(&lines(&[count("A"), count("B"), count("A")]), Some(&format!("call-{index}")), NOW_MS)
}

/// Records and seals, with a journal so small that it also seals by itself. `between` runs after each step.
fn shift(tablet: &Node, between: impl Fn()) -> Vec<Option<Vec<EntryId>>> {
    let step = |index| {
        let ids = call(tablet, index).ok().map(|recorded| recorded.ids);
        between();
        if index % 7 == 6 {
            drop(tablet.as_tablet().seal(Vec::new()));
            between();
        }
        ids
    };
    (0..CALLS).map(step).collect()
}

/// The client repeats every call. It must get its earlier ids, and a plant must end up with each patch once.
fn check(site: &Site, tablet: Node, acknowledged: Vec<Option<Vec<EntryId>>>) {
    let tablet = site.restart(tablet);
    let held = held(&tablet);
    assert!(acknowledged.iter().flatten().flatten().all(|id| held.contains(id)));
    assert_eq!((held.len() % 3, tablet.entries()), (0, held.len() as u64), "a call is saved whole or not at all");
    for (index, ids) in acknowledged.into_iter().enumerate() {
        let again = call(&tablet, index).unwrap();
        assert!(ids.is_none_or(|ids| ids == again.ids));
    }
    let plant = site.plant();
    send(&tablet, &plant);
    assert_eq!((plant.entries(), read(&plant, "A")), (3 * CALLS as u64, read(&tablet, "A")));
    assert_eq!(plant.store().snapshot().forks().count(), 0);
    assert_sound(&tablet);
}

fn small_tablet(site: &Site) -> Node {
    site.node(Role::Tablet, |options| options.journal_bytes = 700)
}

fn operations_of_a_shift(site: &Site) -> u64 {
    let tablet = small_tablet(site);
    let before = tablet.disk.operations();
    shift(&tablet, || {});
    assert!(tablet.store().snapshot().tips(tablet.identity().id())[0].number.0 > 1, "it sealed by itself too");
    tablet.disk.operations() - before
}

#[test]
fn power_is_lost_at_every_write() {
    let site = Site::new();
    for operation in (0..=operations_of_a_shift(&site)).flat_map(|operation| [operation; 3]) {
        let tablet = small_tablet(&site);
        tablet.disk.fail_after(operation);
        let acknowledged = shift(&tablet, || {});
        check(&site, tablet, acknowledged);
    }
}

#[test]
fn the_disk_fails_at_every_write_and_then_works_again() {
    let site = Site::new();
    for operation in 0..operations_of_a_shift(&site) {
        let tablet = small_tablet(&site);
        let failing_from = tablet.disk.operations() + operation;
        tablet.disk.fail_after(operation);
        let acknowledged = shift(&tablet, || {
            if tablet.disk.operations() > failing_from {
                tablet.disk.heal();
            }
        });
        let saved: BTreeSet<_> = acknowledged.iter().flatten().flatten().copied().collect();
        assert!(saved.len() >= 3 * (CALLS - 1));
        assert_eq!((held(&tablet), &read(&tablet, "A")["entries"]), (saved.clone(), &(saved.len() / 3 * 2).into()));
        check(&site, tablet, acknowledged);
    }
}

#[test]
fn a_full_disk_is_an_error_and_not_an_acknowledgement() {
    let tablet = Site::new().tablet();
    call(&tablet, 0).unwrap();
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
    let error = tablet.as_tablet().record(&lines(&vec![count("A"); 100_000]), None, NOW_MS).unwrap_err();
    assert_eq!((error.status(), tablet.entries(), &read(&tablet, "A")["entries"]), (507, 3, &2.into()));
    tablet.disk.heal();
    assert!(!call(&tablet, 1).unwrap().repeated);
}

#[test]
fn a_shift_sealed_at_the_size_limit_is_closed_before_it_travels() {
    let site = Site::new();
    let mut tablet = small_tablet(&site);
    tablet.as_tablet().set_connected(true);
    record(&tablet, &vec![count("A"); 60]);
    assert_eq!(tablet.unsealed_entries(), 60);
    tablet.as_tablet().set_connected(false);
    record(&tablet, &[count("A")]);
    tablet = site.restart(tablet);
    let more = |tablet: &Replica| {
        let packs = tablet.store().snapshot().missing(&[(tablet.identity().id(), Vec::new())]);
        packs.map(|pack| pack.unwrap().more).collect::<Vec<_>>()
    };
    assert_eq!((tablet.unsealed_entries(), tablet.as_tablet().needs_seal(), more(&tablet)), (0, true, vec![true]));
    tablet.as_tablet().seal(Vec::new()).unwrap().unwrap();
    assert_eq!((tablet.as_tablet().needs_seal(), more(&tablet)), (false, vec![true, false]));
}

#[test]
fn a_restored_tablet_loses_nothing_and_counts_nothing_twice() {
    for learns_before_sealing in [false, true] {
        let site = Site::new();
        let (tablet, plant) = (site.tablet(), site.plant());
        record(&tablet, &[count("A"), count("A")]);
        let restored = site.copy(&tablet);
        let lost = record(&tablet, &[count("A")]);
        send(&tablet, &plant);

        assert_ne!(record(&restored, &[count("A")]), lost, "equal content in another life is another patch");
        if learns_before_sealing {
            fetch(&restored, &plant, &["A"]);
            assert_eq!((restored.entries(), &read(&restored, "A")["counters"]["n"]), (4, &"4".into()));
        }
        send(&restored, &plant);
        fetch(&restored, &plant, &["A"]);
        assert_eq!(read(&plant, "A")["counters"]["n"], "4");
        assert_eq!((plant.entries(), restored.entries(), read(&restored, "A")), (4, 4, read(&plant, "A")));
        assert_eq!(plant.store().snapshot().forks().count(), 1);
        assert_sound(&plant);
        assert_sound(&restored);
    }
}

#[test]
fn a_branch_that_was_left_open_goes_on_before_a_longer_one() {
    let site = Site::new();
    let (tablet, plant) = (small_tablet(&site), site.plant());
    let other_life = site.copy(&tablet);
    for _ in 0..3 {
        record(&other_life, &[count("B")]);
        other_life.as_tablet().seal(Vec::new()).unwrap();
    }
    record(&tablet, &vec![count("A"); 60]);
    send(&other_life, &tablet);
    send(&site.restart(tablet), &plant);
    assert_eq!(plant.entries(), 63);
}

#[test]
fn a_wiped_tablet_that_has_its_chain_back_extends_it() {
    let site = Site::new();
    let (tablet, plant) = (site.tablet(), site.plant());
    record(&tablet, &[count("A")]);
    send(&tablet, &plant);
    let wiped = site.open(MemoryDisk::new(0), tablet.identity().clone(), tablet.options.clone());
    send(&plant, &wiped);
    record(&wiped, &[count("A")]);
    send(&wiped, &plant);
    assert_eq!((plant.entries(), plant.store().snapshot().forks().count()), (2, 0));
}

#[test]
fn a_backup_has_all_that_was_acknowledged() {
    let site = Site::new();
    let (tablet, other) = (small_tablet(&site), site.tablet());
    let acknowledged = shift(&tablet, || {});
    assert!(tablet.unsealed_entries() > 0);
    tablet.as_tablet().set_work_list(WorkList::Parts(["A".to_owned()].into())).unwrap();
    tablet.set_note("peer", Some(b"address")).unwrap();
    record(&other, &[count("C")]);
    let carried = offer(&other, &tablet);
    tablet.store().shelf().put(&[&carried]).unwrap();

    let disk = MemoryDisk::new(1);
    let figures = tablet.backup(Arc::new(disk.clone())).unwrap();
    assert_eq!((figures.entries, figures.history_hash), (tablet.entries(), tablet.history_hash().unwrap()));
    disk.power_loss();
    let copy = site.open(disk, tablet.identity().clone(), tablet.options.clone());
    assert_eq!((copy.work_list(), copy.note("peer")), (tablet.work_list(), tablet.note("peer")));
    assert!(copy.store().shelf().contains(carried.id()));
    check(&site, copy, acknowledged);
}

#[test]
fn a_repeat_of_a_call_whose_patches_damage_took_is_told_what_to_do() {
    let (site, mut rng) = (Site::new(), fastrand::Rng::with_seed(1));
    let (tablet, text) = (site.tablet(), String::from_iter((0..5000).map(|_| rng.alphanumeric())));
    let body = lines(&[serde_json::json!({"kind": "note", "part": "A", "text": text})]);
    tablet.as_tablet().record(&body, Some("key"), NOW_MS).unwrap();
    tablet.as_tablet().seal(Vec::new()).unwrap();
    tablet.disk.lose_parity();
    tablet.disk.lose("log.v1.000000000000", 2048..2560, false);
    let tablet = site.restart(tablet);
    let error = tablet.as_tablet().record(&body, Some("key"), NOW_MS).unwrap_err();
    assert!(error.kind() == Code::BasisNotHeld && error.to_string().contains("under a new key"), "{error}");
    assert!(!tablet.as_tablet().record(&body, Some("new key"), NOW_MS).unwrap().repeated);
}
