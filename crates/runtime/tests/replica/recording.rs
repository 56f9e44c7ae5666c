use crate::site::*;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use twinlaw_history::{Domain, Item, Pack, PhotoId, Role, Run, limits};
use twinlaw_runtime::*;

fn runs(node: &Replica, part: &str) -> Vec<Run> {
    let snapshot = node.store().snapshot();
    snapshot.load(part, &snapshot.lane(part, Default::default()).unwrap()).unwrap()
}

fn ids(trail: &[Value]) -> Vec<String> {
    trail.iter().map(|entry| entry["id"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn patches_read_the_same_unsealed_sealed_and_at_a_plant() {
    let site = Site::new();
    let (tablet, plant) = (site.tablet(), site.plant());
    let first = record(&tablet, &[measure("B", "1.5"), count("A"), measure("B", "1.6")]);
    let second = record(&tablet, &[measure("B", "1.7")]);
    assert_eq!(ids(&trail(&tablet, "B")), [first[0], first[2], second[0]].map(|id| id.to_string()));
    assert_eq!((tablet.entries(), tablet.unsealed_entries()), (4, 4));

    let (unsealed, hash) = (read(&tablet, "B"), tablet.history_hash().unwrap());
    assert_eq!(unsealed["measurements"]["C1"]["value"], "1.7");
    assert_eq!(tablet.as_tablet().seal(Vec::new()).unwrap().unwrap().entries, 4);
    assert!(tablet.as_tablet().seal(Vec::new()).unwrap().is_none());
    assert_eq!((tablet.entries(), tablet.unsealed_entries(), tablet.history_hash().unwrap()), (4, 0, hash));
    assert_eq!(runs(&tablet, "B").len(), 1, "a second call extends the open run");
    send(&tablet, &plant);
    assert_eq!((read(&tablet, "B"), read(&plant, "B")), (unsealed.clone(), unsealed));
}

#[test]
fn one_bad_line_saves_nothing() {
    let tablet = Site::new().tablet();
    let flag = record(&tablet, &[json!({ "kind": "flag", "part": "B", "code": "dent", "text": "deep" })])[0];
    let (before, hash) = (read(&tablet, "B"), tablet.history_hash().unwrap());
    // The first is refused as it is parsed, and the second only after earlier lines have been folded.
    for bad in [measure("B", "1,5"), json!({ "kind": "correct", "part": "B", "target": flag, "text": "no" })] {
        let error = tablet.as_tablet().record(&lines(&[count("A"), count("B"), bad]), Some("k"), NOW_MS).unwrap_err();
        assert_eq!((error.status(), &error.detail()[..7]), (400, "line 3:"));
        assert_eq!((read(&tablet, "B"), tablet.history_hash().unwrap()), (before.clone(), hash));
        assert_eq!(tablet.reading("A", &At::Latest).unwrap_err().status(), 404);
    }
    assert!(!tablet.as_tablet().record(&lines(&[count("A")]), Some("k"), NOW_MS).unwrap().repeated);
    assert_eq!(read(&tablet, "A")["counters"]["n"], "1");
}

#[test]
fn a_run_ends_when_its_lane_changes_and_the_next_names_what_it_saw() {
    let site = Site::new();
    let (tablet, plant) = (site.tablet(), site.plant());
    let recorded = tablet.as_tablet().record(&lines(&[measure("A", "9")]), None, NOW_MS).unwrap();
    assert!(recorded.warnings[0].starts_with("line 1: part \"A\" is unknown"), "{recorded:?}");
    site.accept(&plant, &[revise("A")]);
    fetch(&tablet, &plant, &["A"]);
    let heads = read(&tablet, "A")["basis"].clone();
    assert_eq!(tablet.as_tablet().record(&lines(&[measure("A", "1.5")]), None, NOW_MS).unwrap().warnings, [""; 0]);
    send(&tablet, &plant);

    let runs = runs(&plant, "A");
    assert_eq!((runs[1].parents().len(), runs[1].header().seen.len()), (0, 0));
    assert_eq!((runs[2].parents().len(), runs[2].header().seen.len()), (2, 1));
    assert_eq!(runs[2].header().parents.to_string(), heads);
    assert_eq!(read(&plant, "A"), read(&tablet, "A"));
}

#[test]
fn an_untag_removes_a_tag_of_the_same_call() {
    let tablet = Site::new().tablet();
    let tag = |kind: &str, tag: &str| json!({ "kind": kind, "part": "A", "tag": tag });
    record(&tablet, &[tag("tag", "red"), tag("tag", "blue"), tag("untag", "red")]);
    assert_eq!(read(&tablet, "A")["tags"], json!(["blue"]));
}

#[test]
fn runs_split_at_their_limits() {
    let site = Site::new();
    let (tablet, plant) = (site.node(Role::Tablet, |options| options.journal_bytes = u64::MAX), site.plant());
    let note = json!({ "kind": "note", "part": "long", "text": "x".repeat(1 << 20) });
    let short = json!({ "kind": "tag", "part": "many", "tag": "t", "at": "1970-01-01T00:00:00Z" });
    let body = [lines(&vec![note; 10]), lines(&[short]).repeat(limits::RUN_ENTRIES + 5)].concat();
    let first = tablet.as_tablet().record(&body, Some("k"), NOW_MS).unwrap();
    assert!(tablet.as_tablet().seal(Vec::new()).unwrap().unwrap().suffix.seals().len() > 1);
    assert_eq!(tablet.as_tablet().record(&body, Some("k"), NOW_MS).unwrap().ids, first.ids);
    send(&tablet, &plant);
    assert_eq!(runs(&plant, "many").iter().map(Run::count).collect::<Vec<_>>(), [limits::RUN_ENTRIES as u32, 5]);
    assert_eq!(plant.entries(), first.ids.len() as u64);
    assert_eq!(plant.sealed_heads("long").unwrap().positions().len(), 1);
}

#[test]
fn a_key_gives_the_same_ids_after_a_restart_and_after_sealing() {
    let site = Site::new();
    let mut tablet = site.tablet();
    record(&tablet, &[count("B")]);
    let body = lines(&[count("B"), count("A"), count("B")]);
    let ids = tablet.as_tablet().record(&body, Some("load-1"), NOW_MS).unwrap().ids;
    record(&tablet, &[count("B")]);
    for step in 0..4 {
        let again = tablet.as_tablet().record(&body, Some("load-1"), NOW_MS + 5).unwrap();
        assert_eq!((again.ids, again.repeated, tablet.entries()), (ids.clone(), true, 5));
        let error = tablet.as_tablet().record(&lines(&[count("A")]), Some("load-1"), NOW_MS).unwrap_err();
        assert_eq!((error.status(), error.code()), (409, "key-reused"));
        if step == 1 {
            tablet.as_tablet().seal(Vec::new()).unwrap();
        } else {
            tablet = site.restart(tablet);
        }
    }
}

#[test]
fn a_photo_is_saved_with_its_patch_and_travels_outside_the_seal() {
    let site = Site::new();
    let mut tablet = site.tablet();
    let attachment = json!({ "name": "dent.jpg", "type": "image/jpeg", "base64": "aGVsbG8=" });
    record(&tablet, &[json!({ "kind": "note", "part": "A", "text": "see", "attachment": attachment })]);
    let id = PhotoId(Domain::Photo.hash(b"hello"));
    tablet = site.restart(tablet);
    assert_eq!(tablet.photo(id).unwrap(), &b"hello"[..]);

    let sealed = tablet.as_tablet().seal(Vec::new()).unwrap().unwrap();
    assert_eq!(sealed.photos, [id]);
    let last = Pack::parse(sealed.suffix.spool().packs().last().unwrap().unwrap(), site.root.fleet()).unwrap();
    assert!(last.seal().is_none() && matches!(&last.items().unwrap()[..], [Item::Photo(_)]));
    tablet = site.restart(tablet);
    assert_eq!(tablet.photo(id).unwrap(), &b"hello"[..]);
    assert_eq!(tablet.photo(PhotoId::default()).unwrap_err().status(), 404);
}

#[test]
fn calls_from_many_threads_are_each_saved_once() {
    let site = Site::new();
    let tablet = site.tablet();
    let work = |thread: usize| {
        let call = |index: usize| {
            // Threads go in pairs that send the same calls.
            let key = format!("{}-{index}", thread / 2);
            tablet.as_tablet().record(&lines(&[count("A"), count(&key)]), Some(&key), NOW_MS).unwrap().ids
        };
        (0..50).flat_map(call).collect::<Vec<_>>()
    };
    let ids: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..8).map(|thread| scope.spawn(move || work(thread))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    assert!(ids.chunks(2).all(|pair| pair[0] == pair[1]));
    assert_eq!(ids.concat().into_iter().collect::<BTreeSet<_>>().len(), 400);
    let tablet = site.restart(tablet);
    assert_eq!((tablet.entries(), &read(&tablet, "A")["counters"]["n"]), (400, &json!("200")));
}

#[test]
fn a_history_hash_comes_with_its_own_count_while_patches_are_saved() {
    let tablet = Site::new().tablet();
    let mut counts = std::collections::BTreeMap::new();
    std::thread::scope(|scope| {
        let saving = scope.spawn(|| {
            (0..3000).for_each(|_| _ = tablet.as_tablet().record(&lines(&[count("A")]), None, NOW_MS).unwrap())
        });
        while !saving.is_finished() {
            let (entries, hash) = tablet.entries_and_hash().unwrap();
            assert_eq!(*counts.entry(hash).or_insert(entries), entries);
        }
    });
    assert_eq!(tablet.entries_and_hash().unwrap(), (3000, tablet.history_hash().unwrap()));
}

struct NoNetwork;

impl Network for NoNetwork {
    fn dial(&self, _: LinkId, _: &str) {}
    fn send(&self, _: LinkId, _: Channel, _: bytes::Bytes) {}
    fn close(&self, _: LinkId) {}
}

#[test]
fn each_role_refuses_the_others_work() {
    let site = Site::new();
    let [tablet, plant] = [site.tablet(), site.plant()]
        .map(|node| Runtime::start(node.replica.into(), Config::default(), std::sync::Arc::new(NoNetwork)));
    let errors = [
        plant.record(&lines(&[count("A")]), None).unwrap_err(),
        plant.follow(WorkList::Parts(BTreeSet::new())).unwrap_err(),
        wait(|reply| tablet.submit(site.order(&[hold("A", "H")]), reply)).unwrap_err(),
    ];
    assert_eq!(errors.map(|error| error.code()), ["wrong-role"; 3]);
    [tablet, plant].iter().for_each(Runtime::stop);
}

#[test]
fn the_work_list_and_notes_survive_a_power_loss() {
    let site = Site::new();
    let tablet = site.tablet();
    let list = WorkList::Parts((0..20_000).map(|index| format!("P{index}")).collect());
    tablet.as_tablet().set_work_list(list.clone()).unwrap();
    let unnamed = WorkList::Parts(BTreeSet::from([String::new()]));
    assert_eq!(tablet.as_tablet().set_work_list(unnamed).unwrap_err().status(), 400);
    tablet.set_note("kept", Some(b"yes")).unwrap();
    tablet.set_note("dropped", Some(b"no")).unwrap();
    tablet.set_note("dropped", None).unwrap();
    assert_eq!(tablet.set_note("huge", Some(&vec![0; 5 << 20])).unwrap_err().status(), 413);

    let tablet = site.restart(tablet);
    assert_eq!(*tablet.work_list(), list);
    assert_eq!(["kept", "dropped", "huge"].map(|key| tablet.note(key)), [Some("yes".into()), None, None]);
    tablet.as_tablet().set_work_list(WorkList::All).unwrap();
    assert_eq!(*site.restart(tablet).work_list(), WorkList::All);
}

/// One life of the tablet reads each part before it writes, and so writes on whole lanes. The other has only briefs.
#[test]
fn patches_need_no_lane_in_memory_and_come_out_the_same_without_one() {
    let site = Site::new();
    let (plant, other, tablet) = (site.plant(), site.tablet(), site.tablet());
    site.accept(&plant, &[revise("A")]);
    record(&other, &[measure("A", "1"), measure("B", "1")]);
    send(&other, &plant);
    fetch(&tablet, &plant, &["A", "B"]);
    let [reading, writing] = [(); 2].map(|()| {
        open_replica(std::sync::Arc::new(tablet.disk.snapshot()), tablet.identity().clone(), 7, tablet.options.clone())
            .unwrap()
    });
    let unknown = json!({ "kind": "measure", "part": "A", "characteristic": "C9", "value": "1" });
    let body =
        lines(&[measure("A", "3"), unknown, measure("B", "1"), measure("C", "1"), measure("C", "1"), count("A")]);
    for round in 0..4 {
        ["A", "B", "C"].into_iter().for_each(|part| drop(reading.reading(part, &At::Latest)));
        let [first, second] = [&reading, &writing].map(|life| life.as_tablet().record(&body, None, NOW_MS).unwrap());
        assert_eq!((first.warnings.is_empty(), first), (false, second));
        site.accept(&plant, &[hold("A", &format!("H{round}"))]);
        for life in [&reading, &writing] {
            (round == 2).then(|| life.as_tablet().seal(Vec::new()).unwrap());
            let all = [LaneRequest { part: "A".to_owned(), ..LaneRequest::default() }];
            admit(life, verified(life, plant.excerpt(&plant.store().snapshot(), &all).unwrap().spool));
        }
    }
    assert_eq!(writing.cached_lanes().0, 0);
}

#[test]
fn a_call_with_too_many_patches_or_parts_is_refused_and_saves_nothing() {
    let tablet = Site::new().tablet();
    let tag = |part: usize| format!("{{\"kind\":\"tag\",\"part\":\"{part}\",\"tag\":\"t\"}}\n");
    // The first line would be refused too, if it were parsed.
    let patches = "not a patch\n".to_owned() + &tag(0).repeat(1_000_000);
    for (body, limit) in [(patches, "1000000 patches"), (String::from_iter((0..=200_000).map(tag)), "200000 parts")] {
        let error = tablet.as_tablet().record(body.as_bytes(), None, NOW_MS).unwrap_err();
        assert!(error.kind() == Code::TooLarge && error.to_string().contains(limit), "{error}");
    }
    assert_eq!(tablet.entries(), 0);
}
