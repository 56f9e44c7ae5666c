use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fmt, io};
use twinlaw_archive::{Archive, MemoryPlace, Place};
use twinlaw_places::Timely;

const PATIENCE: Duration = Duration::from_millis(100);

/// A place that can keep some calls waiting.
struct Share {
    place: MemoryPlace,
    /// What the names that wait begin with, and each name that was asked for.
    state: Mutex<(Option<&'static str>, Vec<String>)>,
    changed: Condvar,
    /// Unless it is 0, more bytes have arrived at each look.
    arrived_bytes: AtomicU64,
}

impl Share {
    fn hanging_on(names: Option<&'static str>) -> Arc<Share> {
        let (place, state) = (MemoryPlace::new(0), Mutex::new((names, Vec::new())));
        Arc::new(Share { place, state, changed: Condvar::new(), arrived_bytes: 0.into() })
    }

    fn pass(&self, name: &str) -> &MemoryPlace {
        let mut state = self.state.lock();
        state.1.push(name.to_owned());
        self.changed.wait_while(&mut state, |(names, _)| names.is_some_and(|names| name.starts_with(names)));
        &self.place
    }

    fn asked_for(&self, name: &str) -> usize {
        self.state.lock().1.iter().filter(|it| it.starts_with(name)).count()
    }
}

impl Place for Share {
    fn get(&self, name: &str) -> io::Result<Bytes> {
        self.pass(name).get(name)
    }

    fn get_ranges(&self, ranges: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        self.pass(&ranges[0].0).get_ranges(ranges)
    }

    fn arrived_bytes(&self) -> u64 {
        self.arrived_bytes.fetch_update(Relaxed, Relaxed, |bytes| (bytes > 0).then_some(bytes + 1)).unwrap_or(0)
    }

    fn settle(&self, name: &str) -> io::Result<()> {
        self.pass(name).settle(name)
    }

    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        self.pass(folder).list(folder, after)
    }

    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.pass(name).put(name, bytes)
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        self.pass(name).put_if_absent(name, bytes)
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("share")
    }
}

#[track_caller]
fn eventually(mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(60));
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn a_hung_place_fails_takes_no_more_calls_and_returns_though_old_calls_never_do() {
    let share = Share::hanging_on(Some(""));
    let place = Timely::new(share.clone(), PATIENCE);
    for _ in 0..100 {
        assert_eq!(place.put("a", "b".into()).unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
    assert!(share.asked_for("a") <= 1 && place.delay() >= PATIENCE);
    share.state.lock().0 = None;
    eventually(|| place.put("a", "b".into()).is_ok());
}

#[test]
fn a_long_call_goes_on_while_its_place_answers_others() {
    let share = Share::hanging_on(Some("large"));
    let place = Timely::new(share.clone(), Duration::from_secs(5));
    let call = std::thread::spawn(move || place.put("large", "b".into()));
    eventually(|| share.asked_for("id") > 6 || call.is_finished());
    share.state.lock().0 = None;
    share.changed.notify_all();
    call.join().unwrap().unwrap();
}

#[test]
fn a_read_gets_past_a_hung_place_and_later_ones_do_not_wait_for_it() {
    let shares = [None, None].map(Share::hanging_on);
    let left = Archive::new(vec![shares[0].clone(), shares[1].clone()]).leave_packs(&[]).unwrap();
    let archive = Archive::new(vec![Arc::new(Timely::new(shares[0].clone(), PATIENCE)), shares[1].clone()]);
    *shares[0].state.lock() = (Some(""), Vec::new());
    (0..100).for_each(|_| assert!(archive.left_packs(left).is_ok()));
    assert!(shares[0].asked_for("objects") <= 1);
}

#[test]
fn a_place_that_answers_no_probe_is_not_down_while_bytes_arrive_from_it() {
    let share = Share::hanging_on(Some(""));
    share.arrived_bytes.store(1, Relaxed);
    let place = Timely::new(share.clone(), PATIENCE);
    let call = std::thread::spawn(move || place.get("large"));
    eventually(|| share.asked_for("id") > 3 || call.is_finished());
    share.state.lock().0 = None;
    share.changed.notify_all();
    assert_eq!(call.join().unwrap().unwrap_err().kind(), io::ErrorKind::NotFound);
}
