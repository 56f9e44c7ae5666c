//! Damage that parity cannot undo costs a tablet what was in it. All else arrives once, and the tablet goes on.

use crate::site::*;
use serde_json::{Value, json};
use twinlaw_history::{Domain, PhotoId, Role};
use twinlaw_runtime::*;
use twinlaw_store::Disk;

pub const LOG: &str = "log.v1.000000000000";

fn noise(seed: u64, size: usize) -> String {
    let mut rng = fastrand::Rng::with_seed(seed);
    (0..size).map(|_| rng.alphanumeric()).collect()
}

pub fn note(part: &str, seed: u64, size: usize) -> Value {
    json!({"kind": "note", "part": part, "text": noise(seed, size)})
}

fn photo(part: &str, seed: u64) -> Value {
    let attachment = json!({"name": "view.jpg", "type": "image/jpeg", "base64": noise(seed, 80_000)});
    json!({"kind": "note", "part": part, "text": "see the photo", "attachment": attachment})
}

pub fn log_end(node: &Replica) -> usize {
    node.store().snapshot().log_bytes() as usize
}

fn lose_sector(site: &Site, node: Node, file: &str, at: usize) -> Node {
    node.disk.lose_parity();
    node.disk.lose(file, at..at + 512, false);
    site.restart(node)
}

/// Hands over the log and then the shelf, each checked as a peer's. Returns how many suffixes lack a cause.
pub fn deliver(tablet: &Replica, plant: &Replica) -> usize {
    send(tablet, plant);
    let shelf = tablet.store().shelf();
    let shelved = shelf.list().into_iter().map(|it| verified(plant, shelf.load(it.id).unwrap().unwrap()));
    let sealed = Vec::from_iter(shelved.filter(|suffix| !suffix.seals().is_empty()));
    plant.admit(&sealed).unwrap().outcomes.iter().filter(|outcome| matches!(outcome, Admit::Deferred(_))).count()
}

/// A tablet that seals at every larger call, and whose log starts with a long lane that it has fetched. Also gives the
/// middle of that lane.
pub fn following(site: &Site) -> (Node, Node, usize) {
    let (plant, other) = (site.plant(), site.tablet());
    let tablet = site.node(Role::Tablet, |options| options.journal_bytes = 10_000);
    record(&other, &[note("A", 1, 5000)]);
    send(&other, &plant);
    fetch(&tablet, &plant, &["A"]);
    let middle = log_end(&tablet) / 2;
    (plant, tablet, middle)
}

fn has(node: &Replica, part: &str, id: impl ToString) -> bool {
    trail(node, part).iter().any(|entry| entry["id"] == id.to_string())
}

#[test]
fn a_sound_shift_in_several_packs_arrives_under_its_ids_though_its_causes_are_lost_here() {
    for is_ended in [true, false] {
        let site = Site::new();
        let (plant, tablet, middle) = following(&site);
        let ids = [2, 3].map(|seed| record(&tablet, &[note("A", seed, 12_000)])[0]);
        is_ended.then(|| tablet.as_tablet().seal(Vec::new()).unwrap());
        let tablet = site.restart(lose_sector(&site, tablet, LOG, middle));
        let later = record(&tablet, &[count("B")])[0];
        assert_eq!((deliver(&tablet, &plant), plant.entries()), (0, 4));
        assert!(ids.iter().all(|id| has(&plant, "A", id)) && has(&plant, "B", later));
    }
}

#[test]
fn a_rescue_that_is_interrupted_is_finished_by_the_next_start() {
    let site = Site::new();
    let (plant, tablet, middle) = following(&site);
    [2, 3].into_iter().for_each(|seed| _ = record(&tablet, &[note("A", seed, 12_000)]));
    tablet.disk.lose_parity();
    tablet.disk.lose(LOG, middle..middle + 512, false);
    for operations in 0.. {
        let (disk, plant) = (tablet.disk.snapshot(), site.copy(&plant));
        let (identity, options) = (tablet.identity().clone(), tablet.options.clone());
        disk.fail_after(operations);
        let has_finished =
            open_replica(std::sync::Arc::new(disk.clone()), identity.clone(), 1, options.clone()).is_ok();
        disk.power_loss();
        assert_eq!((deliver(&site.open(disk, identity, options), &plant), plant.entries()), (0, 3));
        if has_finished {
            break;
        }
    }
}

#[test]
fn a_log_that_cannot_be_read_is_kept_as_it_was() {
    let site = Site::new();
    let (_, tablet, middle) = following(&site);
    let before = tablet.disk.map(LOG).unwrap();
    tablet.disk.lose_parity();
    tablet.disk.fail_reads(LOG, middle..middle + 512, std::time::Duration::MAX);
    let disk = site.restart(tablet).disk.clone();
    let kept = disk.list().unwrap().into_iter().find(|name| name.starts_with("unread-log")).unwrap();
    assert!(disk.map(&kept).unwrap()[..middle + 512] == before[..middle + 512]);
}

#[test]
fn a_damaged_photo_costs_only_itself() {
    let site = Site::new();
    let (plant, tablet, _) = following(&site);
    let before = log_end(&tablet);
    record(&tablet, &[measure("A", "1"), photo("A", 1), photo("B", 2), photo("C", 3)]);
    let middle = before.midpoint(log_end(&tablet));
    let photos = |tablet: &Replica| {
        let packs = tablet.store().snapshot().scan().map(|pack| pack.unwrap().1);
        let items =
            packs.flat_map(|pack| twinlaw_history::Pack::parse(pack, site.root.fleet()).unwrap().items().unwrap());
        Vec::from_iter(items.filter_map(|item| match item {
            twinlaw_history::Item::Photo(bytes) => Some(PhotoId(Domain::Photo.hash(&bytes))),
            _ => None,
        }))
    };
    let sound = photos(&tablet);
    let tablet = lose_sector(&site, tablet, LOG, middle);
    assert_eq!(photos(&tablet), [sound[0], sound[2]]);
    record(&tablet, &[count("A")]);
    assert_eq!((deliver(&tablet, &plant), plant.entries(), plant.store().snapshot().forks().count()), (0, 6, 0));
}

#[test]
fn a_damaged_pack_costs_only_the_runs_in_its_damaged_frames_and_holds_up_nothing() {
    for checkpoint_bytes in [1, 1 << 30] {
        let site = Site::new();
        let (plant, tablet) =
            (site.plant(), site.node(Role::Tablet, |options| options.store.checkpoint_bytes = checkpoint_bytes));
        let settle = |tablet: &Replica| {
            while tablet.store().needs_maintenance() {
                tablet.store().maintain().unwrap();
            }
        };
        let parts = ["A", "B", "C", "D", "E"];
        let ids = record(&tablet, &Vec::from_iter((0..).zip(parts).map(|(seed, part)| note(part, seed, 40_000))));
        tablet.as_tablet().seal(Vec::new()).unwrap();
        settle(&tablet);
        let middle = log_end(&tablet) / 2;
        let mut tablet = lose_sector(&site, tablet, LOG, middle);
        if checkpoint_bytes == 1 {
            // A read meets it, and the node then opens its store again.
            assert!(tablet.reading("C", &At::Latest).is_err());
            settle(&tablet);
            tablet = site.restart(tablet);
        }
        record(&tablet, &[count("A")]);
        assert_eq!((deliver(&tablet, &plant), plant.entries()), (0, 5));
        assert!([0, 1, 3, 4].into_iter().all(|index| has(&plant, parts[index], ids[index])));
    }
}

#[test]
fn delivered_patches_do_not_come_again() {
    for is_in_journal in [false, true] {
        let site = Site::new();
        let (plant, tablet, middle) = following(&site);
        (0..40).for_each(|_| _ = record(&tablet, &[count("A")]));
        send(&tablet, &plant);
        let (file, at) = if is_in_journal { ("journal.v1.000000000000", 512) } else { (LOG, middle) };
        let tablet = lose_sector(&site, tablet, file, at);
        assert_eq!((deliver(&tablet, &plant), &read(&plant, "A")["counters"]["n"]), (0, &"40".into()));
    }
}

#[test]
fn delivered_patches_count_once_though_the_journal_loses_its_end_and_the_log_their_causes() {
    for (loses_seal, loses_header) in [(false, false), (true, false), (false, true)] {
        let site = Site::new();
        let (plant, tablet, middle) = following(&site);
        let (first, fetched_end) = (batch_to_lose(&tablet, "A"), log_end(&tablet));
        (0..2).for_each(|_| _ = record(&tablet, &[count("A")]));
        record(&tablet, &[note("B", 2, 1000)]);
        send(&tablet, &plant);
        let end = journal_end(&tablet);
        tablet.disk.lose(JOURNAL, end - 100..end + 1, false);
        loses_header.then(|| tablet.disk.lose(JOURNAL, first..first + 512, false));
        loses_seal.then(|| tablet.disk.lose(LOG, fetched_end..fetched_end + 512, false));
        let tablet = site.restart(lose_sector(&site, tablet, LOG, middle));
        assert_eq!(
            (deliver(&tablet, &plant), plant.entries(), &read(&plant, "A")["counters"]["n"]),
            (0, 5, &"2".into())
        );
    }
}

#[test]
fn patches_that_left_from_a_full_disk_or_in_another_life_count_once_though_their_causes_are_lost_here() {
    for is_restored in [false, true] {
        let site = Site::new();
        let (plant, tablet, middle) = following(&site);
        record(&tablet, &[count("A"), note("A", 2, 5000)]);
        let backup = twinlaw_store::MemoryDisk::new(1);
        tablet.backup(std::sync::Arc::new(backup.clone())).unwrap();
        tablet.disk.reserve(0).unwrap();
        tablet.disk.set_capacity(Some(tablet.disk.used_bytes()));
        send(&tablet, &plant);
        assert!(tablet.store().has_unsaved());
        is_restored.then(|| tablet.disk.restore(&backup));
        let tablet = lose_sector(&site, tablet, LOG, middle);
        assert_eq!((deliver(&tablet, &plant), plant.entries()), (0, 3));
        record(&tablet, &[count("B")]);
        tablet.as_tablet().seal(Vec::new()).unwrap();
        assert!(!tablet.store().manifest().has_sign(twinlaw_store::Sign::Offered));
    }
}

#[test]
fn unsent_patches_arrive_under_their_ids_though_the_journal_loses_its_end_and_the_log_their_causes() {
    let site = Site::new();
    let (plant, tablet, middle) = following(&site);
    let id = record(&tablet, &[count("A")])[0];
    let at = batch_to_lose(&tablet, "B");
    tablet.disk.lose(JOURNAL, at..usize::MAX, false);
    let tablet = site.restart(lose_sector(&site, tablet, LOG, middle));
    assert_eq!((deliver(&tablet, &plant), plant.entries(), has(&plant, "A", id)), (0, 2, true));
}

#[test]
fn a_withdrawal_an_untag_and_a_key_follow_their_patches_to_new_ids() {
    let site = Site::new();
    let (plant, tablet, middle) = following(&site);
    let tag = |kind| json!({"kind": kind, "part": "A", "tag": "red"});
    let keyed = |tablet: &Replica| {
        tablet.as_tablet().record(&lines(&[measure("A", "1"), tag("tag")]), Some("key"), NOW_MS).unwrap()
    };
    let target = keyed(&tablet).ids[0];
    record(&tablet, &[json!({"kind": "correct", "part": "A", "target": target, "text": "wrong piece"}), tag("untag")]);
    let tablet = lose_sector(&site, tablet, LOG, middle);
    let again = keyed(&tablet);
    assert!(
        again.repeated && again.ids[0] != target && tablet.as_tablet().journal_losses().unwrap()[0].contains("new ids")
    );
    deliver(&tablet, &plant);
    assert!(trail(&plant, "A").iter().any(|entry| entry["target"] == again.ids[0].to_string()));
    assert_eq!(read(&plant, "A")["tags"], json!([]));
}

#[test]
fn moved_patches_mean_the_same_when_a_backup_from_any_time_brings_their_old_ids() {
    for (loses_log, calls_backed_up) in [false, true].into_iter().flat_map(|it| (0..=8).map(move |calls| (it, calls))) {
        let site = Site::new();
        let (plant, tablet, middle) = following(&site);
        record(&tablet, &[count("A")]);
        // So many that a moved fix is lower than the old copy of the one before it.
        record(&tablet, &Vec::from_iter(std::iter::repeat_n(note("A", 2, 400), 9)));
        let at = journal_end(&tablet) - 2000;
        let (tag, mut backup) = (|kind| json!({"kind": kind, "part": "A", "tag": "red"}), site.copy(&tablet));
        let target = record(&tablet, &[measure("A", "1.5")])[0];
        let fix = |value| json!({"kind": "correct", "part": "A", "target": target, "text": "typo", "value": value});
        let calls = [count("A"), fix("1.6"), tag("tag"), tag("untag"), count("A"), fix("1.7"), tag("tag"), count("A")];
        for (number, patch) in (1..).zip(calls) {
            record(&tablet, &[patch]);
            if number == calls_backed_up {
                backup = site.copy(&tablet);
            }
        }
        let meaning = |node: &Replica| {
            let reading = read(node, "A");
            let values = reading["measurements"].as_object().unwrap().values().map(|it| [&it["count"], &it["value"]]);
            json!([reading["counters"], reading["tags"], Vec::from_iter(values)])
        };
        let meant = meaning(&tablet);
        let tablet = lose_sector(&site, tablet, JOURNAL, at);
        let tablet = if loses_log { lose_sector(&site, tablet, LOG, middle) } else { tablet };
        assert_eq!((deliver(&tablet, &plant), deliver(&backup, &plant)), (0, 0));
        assert_eq!(meaning(&plant), meant, "{loses_log} {calls_backed_up}");
    }
}

/// Loses the sector of the journal that has the middle of the `note` with this seed and a size of 4000.
fn lose_note(site: &Site, tablet: Node, seed: u64) -> Node {
    let name = tablet.disk.list().unwrap().into_iter().find(|name| name.starts_with("journal.v1.")).unwrap();
    let text = noise(seed, 32);
    let at = tablet.disk.map(&name).unwrap().windows(32).position(|bytes| bytes == text.as_bytes()).unwrap();
    lose_sector(site, tablet, &name, at + 2000)
}

#[test]
fn the_last_correction_wins_whichever_others_are_lost_moved_or_brought_back() {
    for choice in 0..16 {
        let [first_is_keyed, last_is_keyed, moves_again, loses_many] = [1, 2, 4, 8].map(|bit| choice & bit != 0);
        let site = Site::new();
        let (plant, tablet) = (site.plant(), site.tablet());
        let target = record(&tablet, &[measure("A", "1")])[0];
        let fix = |value| json!({"kind": "correct", "part": "A", "target": target, "text": "typo", "value": value});
        record(&tablet, &[note("A", 1, 4000)]);
        record(&tablet, &[vec![count("A"); 40], vec![note("A", 2, 4000), fix("2")]].concat());
        let backup = site.copy(&tablet);
        tablet.as_tablet().record(&lines(&[fix("3")]), first_is_keyed.then_some("first"), NOW_MS).unwrap();
        let tablet = lose_note(&site, tablet, 2);
        record(&tablet, &[vec![fix("4"); if loses_many { 10 } else { 1 }], vec![note("A", 3, 4000)]].concat());
        tablet.as_tablet().record(&lines(&[fix("5")]), last_is_keyed.then_some("last"), NOW_MS).unwrap();
        let tablet = lose_note(&site, if moves_again { lose_note(&site, tablet, 1) } else { tablet }, 3);
        for node in [&tablet, &backup] {
            assert_eq!(deliver(node, &plant), 0);
            let reading = read(&plant, "A");
            let measured = reading["measurements"].as_object().unwrap().values().next().unwrap();
            assert_eq!(measured["value"], "5", "{choice}");
        }
    }
}

#[test]
fn a_moved_untag_that_listed_only_the_last_of_many_adds_removes_those_that_kept_their_ids() {
    for (is_sealed, is_last_lost) in [(false, false), (false, true), (true, false), (true, true)] {
        let site = Site::new();
        let (tablet, tag) = (site.tablet(), |kind| json!({"kind": kind, "part": "A", "tag": "red"}));
        record(&tablet, &vec![tag("tag"); 40]);
        is_sealed.then(|| tablet.as_tablet().seal(Vec::new()).unwrap());
        record(&tablet, &[tag("tag"), note("A", 9, 4000)]);
        let at = journal_end(&tablet) - 2000;
        (!is_last_lost).then(|| record(&tablet, &[tag("tag")]));
        record(&tablet, &[tag("untag")]);
        assert_eq!(read(&lose_sector(&site, tablet, JOURNAL, at), "A")["tags"], json!([]));
    }
}

#[test]
fn a_tablet_that_has_lost_both_copies_of_its_work_list_starts() {
    let site = Site::new();
    let tablet = site.tablet();
    tablet.as_tablet().set_work_list(WorkList::All).unwrap();
    record(&tablet, &[count("A")]);
    tablet.disk.lose("work-list", 0..tablet.disk.map("work-list").unwrap().len(), false);
    let tablet = site.restart(tablet);
    assert_eq!((tablet.entries(), &*tablet.work_list()), (1, &WorkList::Parts([].into())));
}

pub const JOURNAL: &str = "journal.v1.000000000000";

fn journal_end(node: &Node) -> usize {
    node.disk.map(JOURNAL).unwrap().iter().rposition(|byte| *byte != 0).unwrap()
}

/// Writes the journal again as the first two releases did, with one record in each batch.
fn drop_prints(tablet: &Node) {
    use twinlaw_history::cbor::{Codec, Reader, Writer};
    let open = || twinlaw_store::RecordFile::open(std::sync::Arc::new(tablet.disk.clone()), "journal").unwrap();
    let records = open().1;
    for name in tablet.disk.list().unwrap().iter().filter(|name| name.contains("journal")) {
        tablet.disk.remove(name).unwrap();
    }
    let mut file = open().0;
    for record in &records {
        let (mut r, mut old) = (Reader::new(record), Vec::new());
        match (r.array().unwrap(), r.uint().unwrap()) {
            (6, 5) => {
                let (part, _schema, bytes) =
                    (String::decode(&mut r).unwrap(), r.uint(), bytes::Bytes::decode(&mut r).unwrap());
                Writer::new(&mut old).array(3).uint(1).put(&part).put(&bytes);
            }
            (2, 6) => continue,
            _ => old.clone_from(record),
        }
        file.append(&[old]).unwrap();
    }
}

/// The patches that are attached to a part's flags.
fn set_aside(node: &Replica, part: &str) -> Vec<Value> {
    let flags = trail(node, part).into_iter().filter(|entry| entry["code"] == "lost-patches");
    let files = flags.map(|flag| node.photo(flag["attachment"]["photo"].as_str().unwrap().parse().unwrap()).unwrap());
    files
        .flat_map(|file| Vec::from_iter(serde_json::Deserializer::from_slice(&file).into_iter().map(|it| it.unwrap())))
        .collect()
}

fn kinds(patches: &[Value]) -> Vec<&str> {
    patches.iter().map(|patch| patch["kind"].as_str().unwrap()).collect()
}

/// Records a large note in a batch of its own, and gives a place in the middle of that batch.
pub fn batch_to_lose(tablet: &Node, part: &str) -> usize {
    record(tablet, &[note(part, 9, 4000)]);
    journal_end(tablet) - 2000
}

#[test]
fn a_journal_that_was_written_again_loses_only_the_calls_that_damage_hits() {
    let site = Site::new();
    let (plant, mut tablet) = (site.plant(), site.tablet());
    for call in 0..30 {
        record(&tablet, &[count("A"), note("A", call, 1000), count("B")]);
    }
    for _ in 0..3 {
        let name = tablet.disk.list().unwrap().into_iter().find(|name| name.starts_with("journal.v1.")).unwrap();
        tablet = lose_sector(&site, tablet, &name, 8192);
    }
    deliver(&tablet, &plant);
    let [a, b] = ["A", "B"].map(|part| read(&plant, part)["counters"]["n"].as_str().map_or(0, |n| n.parse().unwrap()));
    assert!(a == b && (24..=27).contains(&a) && plant.entries() == 3 * a, "{a} and {b} calls are left");
}

#[test]
fn sealed_patches_count_once_though_a_crash_kept_them_in_a_journal_that_then_lost_a_batch() {
    for lost in [0, 2] {
        let site = Site::new();
        let tablet = site.tablet();
        let mut at = 0;
        for batch in 0..5 {
            if batch == lost {
                at = batch_to_lose(&tablet, "A");
            } else {
                record(&tablet, &[measure("A", &batch.to_string()), count("A")]);
            }
        }
        for operations in 0.. {
            let (life, plant) = (site.copy(&tablet), site.plant());
            life.disk.fail_after(operations);
            let has_finished = life.as_tablet().seal(Vec::new()).is_ok();
            life.disk.power_loss();
            life.disk.heal();
            let life = lose_sector(&site, life, JOURNAL, at);
            let is_sealed = life.store().snapshot().entries() > 0;
            deliver(&life, &plant);
            assert_eq!((plant.entries(), &read(&plant, "A")["counters"]["n"]), (8 + u64::from(is_sealed), &"4".into()));
            if has_finished {
                break;
            }
        }
    }
}

#[test]
fn a_lost_batch_of_the_journal_releases_no_part_on_a_withdrawn_value_and_brings_back_no_tag() {
    for (has_header, has_prints) in [(false, false), (false, true), (true, false), (true, true)] {
        let site = Site::new();
        let (plant, tablet) = (site.plant(), site.tablet());
        site.accept(&plant, &[revise("A")]);
        fetch(&tablet, &plant, &["A"]);
        has_header.then(|| record(&tablet, &[count("A")]));
        let at = batch_to_lose(&tablet, "A");
        let tag = |kind| json!({"kind": kind, "part": "A", "tag": "red"});
        let target = record(&tablet, &[tag("tag"), measure("A", "1.5")])[1];
        record(&tablet, &[json!({"kind": "correct", "part": "A", "target": target, "text": "wrong piece"})]);
        record(&tablet, &[tag("untag")]);
        if !has_prints {
            drop_prints(&tablet);
        }
        let tablet = site.restart(lose_sector(&site, tablet, JOURNAL, at));
        deliver(&tablet, &plant);
        assert_ne!(gists(&tick(&plant, vec![site.order(&[release("A")])])), ["accepted"]);
        let trail = trail(&plant, "A");
        let of_kind = |kind: &str| trail.iter().find(|entry| entry["kind"] == kind);
        if has_prints {
            assert_eq!(of_kind("correct").unwrap()["target"], of_kind("measure").unwrap()["id"]);
            assert!(of_kind("flag").is_none());
        } else {
            assert_eq!(kinds(&set_aside(&tablet, "A")), ["tag", "measure", "correct", "untag"]);
            assert!(of_kind("measure").is_none());
        }
        assert_eq!(read(&plant, "A")["tags"], json!([]));
    }
}

#[test]
fn a_lost_batch_of_another_part_changes_no_id_and_raises_no_flag() {
    let site = Site::new();
    let tablet = site.tablet();
    record(&tablet, &[count("A")]);
    let at = batch_to_lose(&tablet, "B");
    let target = record(&tablet, &[measure("A", "1.5")])[0];
    record(&tablet, &[json!({"kind": "correct", "part": "A", "target": target, "text": "wrong piece"})]);
    let before = trail(&tablet, "A");
    let tablet = lose_sector(&site, tablet, JOURNAL, at);
    assert_eq!((trail(&tablet, "A"), tablet.entries()), (before, 3));
}

#[test]
fn a_patch_after_a_lost_batch_is_kept_though_a_sealed_one_has_the_same_bytes() {
    for (has_prints, loses_header) in [(true, true), (true, false), (false, true), (false, false)] {
        let site = Site::new();
        let tablet = site.tablet();
        record(&tablet, &[measure("A", "1.5"), count("A")]);
        tablet.as_tablet().seal(Vec::new()).unwrap();
        let at = batch_to_lose(&tablet, "A");
        record(&tablet, &[count("A")]);
        if !has_prints {
            drop_prints(&tablet);
        }
        let tablet = lose_sector(&site, tablet, JOURNAL, if loses_header { 100 } else { at });
        let again = set_aside(&tablet, "A");
        assert_eq!(again.len(), usize::from(!has_prints));
        record(&tablet, &again);
        assert_eq!(read(&tablet, "A")["counters"]["n"], "2");
    }
}

#[test]
fn patches_with_no_prints_get_no_new_ids_so_a_backup_counts_them_once() {
    let site = Site::new();
    let (plant, tablet) = (site.plant(), site.tablet());
    record(&tablet, &[count("A")]);
    let at = batch_to_lose(&tablet, "A");
    record(&tablet, &[count("A"), measure("A", "1.5")]);
    // Its run has a header, and builds on those.
    let keyed = |tablet: &Replica| tablet.as_tablet().record(&lines(&[count("A")]), Some("key"), NOW_MS).unwrap();
    keyed(&tablet);
    drop_prints(&tablet);
    let backup = site.copy(&tablet);
    let tablet = site.restart(lose_sector(&site, tablet, JOURNAL, at));
    assert_eq!(kinds(&set_aside(&tablet, "A")), ["count", "measure", "count"]);
    assert!(!keyed(&tablet).repeated, "the key is set aside with its patch");
    assert_eq!((deliver(&tablet, &plant), deliver(&backup, &plant)), (0, 0));
    let reading = read(&plant, "A");
    assert_eq!((&reading["counters"]["n"], &reading["status"]), (&"3".into(), &"nonconforming".into()));
}

#[test]
fn patches_with_no_prints_raise_no_flag_if_a_later_run_proves_their_ids_or_their_seal() {
    for is_sealed in [false, true] {
        let site = Site::new();
        let tablet = site.tablet();
        record(&tablet, &[count("A")]);
        let at = batch_to_lose(&tablet, if is_sealed { "A" } else { "B" });
        record(&tablet, &[count("A")]);
        tablet.as_tablet().record(&lines(&[count("A")]), Some("key"), NOW_MS).unwrap();
        drop_prints(&tablet);
        let (before, other_life) = (trail(&tablet, "A"), site.copy(&tablet));
        is_sealed.then(|| send(&other_life, &tablet));
        assert_eq!(trail(&lose_sector(&site, tablet, JOURNAL, at), "A"), before);
    }
}

#[test]
fn a_gap_between_batches_that_follow_one_seal_leaves_no_patch_waiting_for_a_lost_one() {
    let site = Site::new();
    let (plant, tablet, middle) = following(&site);
    let first = batch_to_lose(&tablet, "B");
    tablet.as_tablet().record(&lines(&[count("B")]), Some("key"), NOW_MS).unwrap();
    let second = batch_to_lose(&tablet, "C");
    record(&tablet, &[count("D")]);
    [first, second].into_iter().for_each(|at| tablet.disk.lose(JOURNAL, at..at + 512, false));
    let tablet = lose_sector(&site, tablet, LOG, middle);
    assert_eq!((deliver(&tablet, &plant), &read(&plant, "B")["counters"]["n"]), (0, &"1".into()));
}

#[test]
fn a_tablet_with_little_room_ends_and_delivers_the_long_shift_that_follows_its_damage() {
    let site = Site::new();
    let small = |options: &mut Options| (options.journal_bytes, options.store.checkpoint_bytes) = (10_000, 100_000);
    let (plant, tablet) = (site.plant(), site.node(Role::Tablet, small));
    record(&tablet, &[photo("A", 0)]);
    tablet.as_tablet().seal(Vec::new()).unwrap();
    (1..=100).for_each(|number| _ = record(&tablet, &[note("B", number, 15_000)]));
    tablet.disk.set_capacity(Some(tablet.disk.used_bytes() + 1_300_000));
    let tablet = lose_sector(&site, tablet, LOG, 30_000);
    tablet.as_tablet().seal(Vec::new()).unwrap();
    assert_eq!((deliver(&tablet, &plant), plant.entries()), (0, 101));
}

#[test]
fn a_node_makes_an_index_with_an_unreadable_sector_again_before_it_maps_it() {
    let site = Site::new();
    let [tablet, plant] =
        [Role::Tablet, Role::Plant].map(|it| site.node(it, |options| options.store.checkpoint_bytes = 1));
    record(&tablet, &[count("A")]);
    send(&tablet, &plant);
    for node in [tablet, plant] {
        node.store().maintain().unwrap();
        let node = site.restart(node);
        assert_eq!(node.store().recovery().replayed_bytes, 0);
        node.disk.lose("index.segment.0", 0..512, true);
        let node = site.restart(node);
        assert_eq!(node.store().recovery().replayed_bytes, log_end(&node) as u64);
    }
}

#[test]
fn a_second_cut_and_an_accepted_loss_strand_no_shift_that_shares_a_batch_with_fetched_lanes() {
    let site = Site::new();
    let (plant, other, tablet) = (site.plant(), site.tablet(), site.tablet());
    record(&other, &[note("A", 1, 5000), note("B", 2, 5000), note("C", 3, 5000)]);
    send(&other, &plant);
    let [first, second, _] = [&["A"][..], &["A", "B"], &["A", "B", "C"]].map(|parts| {
        fetch(&tablet, &plant, parts);
        log_end(&tablet) - 2000
    });
    let id = record(&tablet, &[count("P")])[0];
    tablet.as_tablet().seal(Vec::new()).unwrap();
    let tablet = lose_sector(&site, tablet, LOG, second);
    // The store alone cuts the log, as an earlier release did, and the operator accepts the loss.
    let disk = tablet.disk.snapshot();
    disk.lose_parity();
    disk.lose(LOG, first..first + 512, false);
    drop(twinlaw_store::Store::open(std::sync::Arc::new(disk.clone()), tablet.options.store.clone()).unwrap());
    disk.list().unwrap().iter().filter(|name| name.starts_with("damaged-")).for_each(|name| disk.remove(name).unwrap());
    let tablet = site.open(disk, tablet.identity().clone(), tablet.options.clone());
    send(&tablet, &plant);
    assert!(has(&plant, "P", id));
}

#[test]
fn a_run_whose_header_is_lost_takes_nothing_from_the_header_of_the_run_before() {
    for seen_first in [false, true] {
        let site = Site::new();
        let (plant, tablet) = (site.plant(), site.tablet());
        site.accept(&plant, &[revise("A")]);
        site.accept(&plant, &[json!({"kind": "void", "part": "A", "gauge": "G-1", "text": "dropped"})]);
        fetch(&tablet, &plant, &["A"]);
        let value = |name: &str, is_new: bool| {
            let mut value =
                json!({"kind": "measure", "part": "A", "characteristic": name, "value": "1", "gauge": "G-1"});
            (!is_new).then(|| value["at"] = "unknown".into());
            value
        };
        record(&tablet, &[value("first", seen_first)]);
        record(&tablet, &[value("lost", !seen_first), note("A", 9, 4000)]);
        let at = journal_end(&tablet) - 2000;
        record(&tablet, &[value("last", !seen_first)]);
        let counts = |node: &Node| ["first", "last"].map(|name| read(node, "A")["measurements"].get(name).is_some());
        assert_eq!(counts(&tablet), [seen_first, !seen_first]);
        assert_eq!(counts(&lose_sector(&site, tablet, JOURNAL, at)), [seen_first, !seen_first]);
    }
}

#[test]
fn a_backup_is_held_to_its_manifest_though_a_start_would_admit_a_shift_from_its_shelf() {
    let site = Site::new();
    let tablet = site.tablet();
    let other_life = site.copy(&tablet);
    record(&other_life, &[count("A")]);
    tablet.store().shelf().put(&[&offer(&other_life, &tablet)]).unwrap();
    let disk = twinlaw_store::MemoryDisk::new(1);
    let held = tablet.backup(std::sync::Arc::new(disk.clone())).unwrap();
    let (identity, options) = (tablet.identity(), &tablet.options);
    let opens =
        |held| open_backup(std::sync::Arc::new(disk.snapshot()), identity.clone(), options.clone(), &held).is_ok();
    assert!(!opens(BackedUp { history_hash: Default::default(), ..held }) && opens(held.clone()));
    assert_eq!(site.open(disk, identity.clone(), options.clone()).entries(), held.entries + 1);
}
