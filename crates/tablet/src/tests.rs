//! What the bindings cannot reach. `clients/tablet` tests the rest against a real plant.

use crate::host::{Host, Open};
use crate::*;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use tempfile::TempDir;
use twinlaw_history::{Role, SecretKey};
use twinlaw_runtime::Config;
use twinlaw_runtime::folder::{DataFolder, FleetFolder};

/// Two tablets of one fleet, each of which listens.
fn tablets() -> (TempDir, [Tablet; 2]) {
    let site = tempfile::tempdir().unwrap();
    let fleet = FleetFolder::create(&site.path().join("fleet"), SecretKey::from_seed([0; 32])).unwrap();
    let tablets = [1, 2].map(|seed| {
        let folder = site.path().join(seed.to_string());
        fleet.enrol_node(&folder, SecretKey::from_seed([seed; 32]), &seed.to_string(), Role::Tablet).unwrap();
        Tablet::new(folder.to_str().unwrap(), Settings { listen: Some("127.0.0.1:0".into()), ..Settings::default() })
            .unwrap()
    });
    (site, tablets)
}

fn count(tablet: &Tablet) -> Result<Recorded> {
    let (part, counter) = ("A".into(), "cycles".into());
    tablet
        .record(vec![Patch::Count { part, counter, delta: 1, by: None, taken: None, source: None, fields: None }], None)
}

#[test]
fn a_kept_file_comes_back_with_the_ids_that_it_saved() {
    let (_site, [tablet, _]) = tablets();
    let (sheet, options) = (b"Serial,Char,Value\r\nA,bore,10.01\r\n", LoadOptions { keep: true, ..Default::default() });
    let loaded = tablet.load_bytes("a.csv", sheet.into(), options, None, None).unwrap();
    let [original] = &tablet.originals("A").unwrap()[..] else { panic!("it was loaded once") };
    assert!(loaded.kept && original.ids == loaded.recorded.ids && original.at.is_some());
    assert_eq!(tablet.photo(original.photo.as_ref().unwrap()).unwrap(), sheet);
}

/// Runs its closure while the stack unwinds.
struct Meanwhile<F: FnMut()>(F);

impl<F: FnMut()> Drop for Meanwhile<F> {
    fn drop(&mut self) {
        self.0();
    }
}

#[test]
fn a_panic_on_any_thread_is_an_error_and_the_tablet_goes_on_with_all_that_it_saved() {
    let on_the_callers: fn(&Open) = |_| panic!("planted");
    let on_the_cores: fn(&Open) = |open| {
        let (alive, is_alive) = channel::<()>();
        open.runtime.observe(move |_| panic!("planted {alive:?}"));
        is_alive.recv().unwrap_err();
    };
    let handed_on: fn(&Open) = |_| std::panic::resume_unwind(Box::new("planted"));
    let (_site, [tablet, other]) = tablets();
    let address = tablet.status().unwrap().listening_at;
    for panic in [on_the_callers, on_the_cores, handed_on] {
        count(&tablet).unwrap();
        let failed = tablet.host.call(|open| {
            panic(open);
            Ok(())
        });
        assert!(matches!(&failed, Err(TabletError::Bug(detail)) if detail.contains("planted")), "{failed:?}");
    }
    assert_eq!(tablet.reading("A", None).unwrap().counters["cycles"], "3");
    other.follow(vec!["A".into()]).unwrap();
    other.sync(address).unwrap();
    assert_eq!(other.reading("A", None).unwrap().counters["cycles"], "3");
}

#[test]
fn nothing_is_saved_between_a_panic_and_the_next_opening() {
    let (_site, [tablet, other]) = tablets();
    let line = br#"{"kind":"count","part":"A","counter":"cycles","delta":100}"#;
    count(&tablet).unwrap();
    let failed = tablet.host.call::<()>(|open| {
        let _late = Meanwhile(|| drop((open.runtime.record(line, None), count(&other))));
        panic!("planted")
    });
    assert!(failed.is_err());
    assert_eq!([tablet, other].map(|it| it.reading("A", None).unwrap().counters["cycles"].clone()), ["1", "1"]);
}

#[test]
fn a_tablet_that_cannot_open_its_data_again_says_why_and_tries_again_at_the_next_call() {
    let (site, [tablet, _]) = tablets();
    let (key, aside) = (site.path().join("1/key"), site.path().join("aside"));
    std::fs::rename(&key, &aside).unwrap();
    tablet.host.call::<()>(|_| panic!("planted")).unwrap_err();
    assert!(matches!(count(&tablet), Err(TabletError::Storage(detail)) if detail.contains("key")));
    std::fs::rename(aside, key).unwrap();
    count(&tablet).unwrap();
}

#[test]
fn lost_sectors_are_an_error_and_the_tablet_fetches_again_what_was_in_them() {
    let (site, [tablet, other]) = tablets();
    let parts = Vec::from_iter((0..40).map(|number| format!("P{number}")));
    let mut rng = fastrand::Rng::with_seed(1);
    for part in parts.clone() {
        let text = std::iter::repeat_with(|| rng.alphanumeric()).take(30_000).collect();
        let (attachment, by, taken, source, fields) = Default::default();
        other.record(vec![Patch::Note { part, text, attachment, by, taken, source, fields }], None).unwrap();
    }
    let address = other.status().unwrap().listening_at;
    tablet.follow(parts.clone()).and_then(|()| tablet.sync(address.clone())).unwrap();
    drop(tablet);

    let tablet = Tablet::new(site.path().join("1").to_str().unwrap(), Settings::default()).unwrap();
    let mut files = std::fs::read_dir(site.path().join("1/store")).unwrap().map(|entry| entry.unwrap().path());
    let log = files.find(|path| path.file_name().unwrap().to_str().unwrap().starts_with("log.v")).unwrap();
    std::fs::File::options().write(true).open(log).unwrap().write_all_at(&vec![0; 500_000], 100_000).unwrap();
    let read_all = || parts.iter().map(|part| Ok(tablet.reading(part, None)?.entries)).sum::<Result<u64>>();
    assert!(matches!(read_all(), Err(TabletError::Damaged(_))));
    let deadline = Instant::now() + Duration::from_secs(120);
    while tablet.sync(address.clone()).and_then(|_| read_all()) != Ok(40) {
        assert!(Instant::now() < deadline, "{:?}", read_all());
    }
    assert!(tablet.status().unwrap().problems.concat().contains("damaged"));
}

#[test]
fn the_types_hold_every_field_of_each_reading_among_the_vectors() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/laws-4/valid");
    let mut counts = (0, 0);
    for path in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        let (name, bytes) = (path.to_str().unwrap(), std::fs::read(&path).unwrap());
        if name.ends_with(".reading.json") {
            counts.0 += usize::from(reading::typed::<Reading>(&bytes).expect(name).laws == 4);
        } else if name.ends_with(".trail.jsonl") {
            let lines = bytes.split_inclusive(|byte| *byte == b'\n');
            counts.1 += lines.filter(|line| reading::typed::<Entry>(line).expect(name).height > 0).count();
        }
    }
    assert!(counts.0 > 10 && counts.1 > 100, "{counts:?}");
}

#[test]
fn a_time_whose_sign_the_bindings_lose_is_refused() {
    let (_site, [tablet, _]) = tablets();
    let record_at = |ms| {
        let taken = Some(Taken::At { time: std::time::UNIX_EPOCH + Duration::from_millis(ms) });
        let (part, counter) = ("A".into(), "cycles".into());
        tablet.record(vec![Patch::Count { part, counter, delta: 1, by: None, taken, source: None, fields: None }], None)
    };
    assert!(matches!(record_at(500), Err(TabletError::BadInput(_))));
    assert!(record_at(0).is_ok() && record_at(1_000).is_ok());
}

/// Stays in its first call until its gate is dropped.
struct Busy {
    gate: parking_lot::Mutex<Receiver<()>>,
    entered: Sender<()>,
    heard: Sender<Change>,
}

impl Listener for Busy {
    fn parts_changed(&self, changes: Vec<Change>) {
        changes.into_iter().for_each(|change| _ = self.heard.send(change));
    }

    fn status_changed(&self, _: Status) {
        let _ = (self.entered.send(()), self.gate.lock().recv());
    }
}

#[test]
fn a_busy_listener_hears_that_a_part_was_let_go_of_which_the_app_had_only_read() {
    let site = tempfile::tempdir().unwrap();
    let fleet = FleetFolder::create(&site.path().join("fleet"), SecretKey::from_seed([0; 32])).unwrap();
    let start = |seed: u8, role, config| {
        let folder = site.path().join(seed.to_string());
        fleet.enrol_node(&folder, SecretKey::from_seed([seed; 32]), &seed.to_string(), role).unwrap();
        let host = Host::start(DataFolder::open(&folder).unwrap(), config, Some("127.0.0.1:0".into())).unwrap();
        Tablet { host, herald: Default::default(), current: Default::default() }
    };
    let north = start(1, Role::Plant, Config { site: Some("north".into()), ..Config::default() });
    north.host.call(|open| twinlaw_runtime::wait(|reply| open.runtime.found(false, reply))).unwrap();
    let address = north.host.call(|open| Ok(open.listening_at.map(|it| it.to_string()))).unwrap();
    let peers = Vec::from_iter(address.clone());
    let _south = start(2, Role::Plant, Config { site: Some("south".into()), peers, ..Config::default() });
    let tablet = start(3, Role::Tablet, Config { disk_budget_bytes: Some(4_096), ..Config::default() });
    let patience = Duration::from_secs(120);
    let sync_until = |is_done: &dyn Fn() -> bool| {
        let deadline = Instant::now() + patience;
        while tablet.sync(address.clone()).is_err() || !is_done() {
            assert!(Instant::now() < deadline, "{:?}", tablet.status());
            std::thread::sleep(Duration::from_millis(100));
        }
    };

    let parts = ["A", "B", "C"].map(String::from);
    tablet.follow(parts.to_vec()).unwrap();
    let mut rng = fastrand::Rng::with_seed(1);
    for part in parts.clone() {
        let text = std::iter::repeat_with(|| rng.alphanumeric()).take(30_000).collect();
        let (attachment, by, taken, source, fields) = Default::default();
        tablet.record(vec![Patch::Note { part, text, attachment, by, taken, source, fields }], None).unwrap();
    }
    sync_until(&|| true);
    assert!(!tablet.work_list(None, Some(1)).unwrap()[0].stale);
    assert!(!tablet.reading("B", None).unwrap().stale && !tablet.work("C".into()).unwrap().stale);

    let ((opener, gate), (entered, has_entered), (heard, changes)) = (channel(), channel(), channel());
    tablet.set_listener(Box::new(Busy { gate: gate.into(), entered, heard })).unwrap();
    has_entered.recv().unwrap();
    tablet.unfollow(parts.to_vec()).unwrap();
    let has_let_go_of = |part: &String| tablet.host.read(|open| open.runtime.replica().has_let_go_of(part)).unwrap();
    sync_until(&|| parts.iter().all(has_let_go_of));
    drop(opener);
    let heard = std::iter::from_fn(|| changes.recv_timeout(patience).ok());
    assert_eq!(Vec::from_iter(heard.filter(|it| it.stale).map(|it| it.part).take(parts.len())), parts);
}
