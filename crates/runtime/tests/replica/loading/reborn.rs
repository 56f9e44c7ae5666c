//! Loads by a tablet that was wiped or restored, and does not yet hold what it loaded before.

use super::*;

impl Shop {
    /// Delivers all, and goes on in `backup` as a restore does.
    fn go_back_to(&mut self, backup: Node) {
        self.sync();
        backup.set_note("generation", Some(&1u16.to_be_bytes())).unwrap();
        self.tablet = backup;
    }

    /// Its tablet has the plans, and the backup has nothing.
    fn with_a_backup() -> (Shop, Node) {
        let mut shop = Shop::with_plans(&["A", "B"]);
        shop.tablet = shop.site.tablet();
        let backup = shop.site.copy(&shop.tablet);
        shop.sync();
        (shop, backup)
    }

    #[track_caller]
    fn call(&self, key: Option<&str>, mode: Mode, text: &str) {
        self.load_as("a.csv", text, &Load { mode, key: key.map(str::to_owned), ..Load::default() }).unwrap();
    }

    fn counts(&self) -> [u64; 2] {
        self.sync();
        ["A", "B"].map(|part| self.counting(part, "C1").0)
    }
}

#[test]
fn the_old_rows_of_a_grown_log_count_once() {
    let modes = [Mode::Plain, Mode::OnlyNew];
    for (mode, key) in modes.into_iter().flat_map(|mode| [(mode, None), (mode, Some("k"))]) {
        for (grown, counts) in [("A,C1,10.01;A,C1,10.02", [2, 0]), ("A,C1,10.01;B,C1,10.02", [1, 1])] {
            let (mut shop, backup) = Shop::with_a_backup();
            shop.load("a.csv", &text(VALUES, "A,C1,10.01"));
            shop.call(key, mode, &text(VALUES, grown));
            shop.go_back_to(backup);
            shop.call(key, mode, &text(VALUES, grown));
            assert_eq!(shop.counts(), counts, "{mode:?} {key:?} {grown}");
        }
    }
}

#[test]
fn a_retest_counts_though_it_has_an_old_value() {
    for (first, second, mode) in [
        ("A,C1,10.30", "A,C1,10.30", Mode::Plain),
        ("A,C1,10.01", "A,C1,10.01", Mode::Again),
        ("B,C1,10.02;A,C1,10.01", "B,C1,10.03;A,C1,10.01", Mode::Plain),
        ("A,C1,10.01;A,C1,10.02", "A,C1,10.01;A,C1,10.03", Mode::Plain),
    ] {
        let (mut shop, backup) = Shop::with_a_backup();
        shop.load("a.csv", &text(VALUES, first));
        let before = shop.counts();
        shop.go_back_to(backup);
        shop.load_with("a.csv", &text(VALUES, second), mode);
        assert_eq!(shop.counts(), before.map(|count| 2 * count), "{second}");
    }
}

#[test]
fn a_repeated_replacement_undoes_no_later_one_on_any_part() {
    let (mut shop, _) = Shop::with_a_backup();
    shop.load("a.csv", &text(VALUES, "A,C1,10.01;B,C1,10.00"));
    shop.sync();
    let (backup, second) = (shop.site.copy(&shop.tablet), text(VALUES, "A,C1,10.02;B,C1,10.00"));
    shop.call(Some("k"), Mode::Replace, &second);
    shop.go_back_to(backup);
    shop.call(None, Mode::Replace, &text(VALUES, "A,C1,10.30;B,C1,10.04"));
    shop.call(Some("k"), Mode::Replace, &second);
    shop.sync();
    assert_eq!(shop.reading("A")["measurements"]["C1"]["max"], "10.30");
    assert_eq!(shop.counting("B", "C1"), (1, "10.04".to_owned()));
}

#[test]
fn a_withdrawal_that_follows_a_repeated_one_counts() {
    let (mut shop, _) = Shop::with_a_backup();
    shop.load("a.csv", &text(VALUES, "A,C1,10.01;B,C1,10.00"));
    shop.record(measure("A", "10.03"));
    shop.sync();
    let (backup, second) = (shop.site.copy(&shop.tablet), text(VALUES, "A,C1,;B,C1,10.00"));
    shop.call(Some("k"), Mode::Replace, &second);
    shop.go_back_to(backup);
    shop.call(Some("k"), Mode::Replace, &second);
    shop.withdraw("A", "10.03");
    assert_eq!(shop.counts(), [0, 1]);
}

#[test]
fn the_unchanged_rows_of_a_repeated_replacement_count_once_and_can_be_replaced() {
    let (mut shop, backup) = Shop::with_a_backup();
    let second = text(VALUES, "A,C1,10.02;B,C1,10.00");
    shop.load("a.csv", &text(VALUES, "A,C1,10.01;B,C1,10.00"));
    shop.call(None, Mode::Replace, &second);
    shop.go_back_to(backup);
    shop.call(None, Mode::Replace, &second);
    assert_eq!(shop.counts(), [1, 1]);
    shop.call(None, Mode::Replace, &text(VALUES, "A,C1,10.02;B,C1,10.03"));
    assert_eq!((shop.counts(), shop.counting("B", "C1").1), ([1, 1], "10.03".to_owned()));
}

#[test]
fn a_replacement_brings_back_a_replaced_value() {
    let (mut shop, backup) = Shop::with_a_backup();
    shop.load("a.csv", &text(VALUES, "A,C1,10.01"));
    shop.call(None, Mode::Replace, &text(VALUES, "A,C1,10.02"));
    shop.go_back_to(backup);
    shop.call(None, Mode::Replace, &text(VALUES, "A,C1,10.01"));
    shop.sync();
    assert_eq!(shop.reading("A")["measurements"]["C1"]["min"], "10.01");
}

#[test]
fn a_keyed_dated_sheet_counts_once_on_either_side_of_a_plain_load() {
    for is_plain_first in [false, true] {
        let (mut shop, backup) = Shop::with_a_backup();
        let sheet = text(TIMED_VALUES, "A,C1,10.01,2026-01-05T10:15:00Z");
        is_plain_first.then(|| shop.load("a.csv", &sheet));
        shop.call(Some("k"), Mode::Again, &sheet);
        let before = shop.counts();
        shop.go_back_to(backup);
        (!is_plain_first).then(|| shop.load("a.csv", &sheet));
        shop.call(Some("k"), Mode::Again, &sheet);
        assert_eq!(shop.counts(), before, "{is_plain_first}");
    }
}

#[test]
fn a_repeat_of_any_keyed_load_of_distinct_values_changes_no_reading() {
    for seed in 0..300 {
        let (mut rng, (mut shop, empty)) = (fastrand::Rng::with_seed(seed), Shop::with_a_backup());
        let (mut rows, mut calls, mut backups) = (Vec::new(), Vec::new(), vec![empty]);
        let is_timed = rng.u8(..4) == 0;
        for number in 0..rng.usize(2..6) {
            let mode = rng.choice([Mode::Plain, Mode::OnlyNew, Mode::OnlyNew, Mode::Replace, Mode::Again]).unwrap();
            let value = format!("10.{}{number}", rng.choice([0, 0, 0, 3]).unwrap());
            match rng.choice(&mut rows).filter(|_| mode == Mode::Replace) {
                Some((_, old, _)) => *old = value,
                None => {
                    rows.push((rng.choice(["A", "B"]).unwrap(), value, is_timed.then(|| format!(",{}", shop.now()))))
                }
            }
            let lines =
                rows.iter().map(|(part, value, at)| format!("{part},C1,{value}{}", at.as_deref().unwrap_or("")));
            let sheet = text(if is_timed { TIMED_VALUES } else { VALUES }, &Vec::from_iter(lines).join(";"));
            let load = Load { mode, key: Some(number.to_string()), ..Load::default() };
            calls.extend(shop.load_as("a.csv", &sheet, &load).is_ok().then_some((sheet, load)));
            shop.sync();
            backups.push(shop.site.copy(&shop.tablet));
        }
        let gist = |shop: &Shop| ["A", "B"].map(|part| (shop.counting(part, "C1"), shop.open_findings(part)));
        let (before, backup) = (gist(&shop), rng.usize(..backups.len()));
        shop.go_back_to(backups.swap_remove(backup));
        let (sheet, load) = rng.choice(&calls).unwrap();
        // The backup may have an older version of the file, and refuse this one until it has synced.
        let _ = shop.load_as("a.csv", sheet, load);
        shop.sync();
        shop.load_as("a.csv", sheet, load).unwrap();
        assert_eq!(gist(&shop), before, "seed {seed}");
    }
}

#[test]
fn the_last_of_several_loads_stands_after_a_wipe() {
    let (a, b) = (text(VALUES, "A,C1,10.30"), text(VALUES, "A,C1,10.03"));
    let undone = [(None, Mode::OnlyNew, &a), (None, Mode::Replace, &b), (Some("k"), Mode::Replace, &a)];
    let replayed = [(None, Mode::Plain, &a), (Some("k"), Mode::Replace, &b)];
    for (before, after, last) in [(&undone[..1], &undone[..], "10.30"), (&replayed[..], &replayed[..], "10.03")] {
        let (mut shop, backup) = Shop::with_a_backup();
        before.iter().for_each(|(key, mode, sheet)| shop.call(*key, *mode, sheet));
        shop.go_back_to(backup);
        after.iter().for_each(|(key, mode, sheet)| shop.call(*key, *mode, sheet));
        shop.sync();
        assert_eq!(shop.counting("A", "C1"), (1, last.to_owned()));
    }
}

#[test]
fn another_inspectors_equal_failure_is_a_new_finding() {
    let (mut shop, backup) = Shop::with_a_backup();
    let sheet = |by| text("Serial,Char,Value,Inspector\n", &format!("A,C1,10.06,{by}"));
    shop.load("a.csv", &sheet("ana"));
    shop.dispose("A", "no-defect");
    shop.go_back_to(backup);
    shop.call(None, Mode::OnlyNew, &sheet("bob"));
    assert_eq!((shop.counts(), shop.open_findings("A")), ([2, 0], 1));
}

#[test]
fn another_rows_equal_maximum_is_a_new_finding() {
    for mode in [Mode::OnlyNew, Mode::Replace] {
        let (mut shop, backup) = Shop::with_a_backup();
        let sheet = |value| text("Serial,Char,Value,Measured Max\n", &format!("A,C1,{value},10.06"));
        shop.load("a.csv", &sheet("10.01"));
        shop.dispose("A", "no-defect");
        shop.go_back_to(backup);
        shop.call(None, mode, &sheet("10.04"));
        assert_eq!((shop.counts(), shop.open_findings("A")), ([4, 0], 1), "{mode:?}");
    }
}

#[test]
fn a_repeat_by_a_slow_clock_undoes_no_withdrawal() {
    let (mut shop, backup) = Shop::with_a_backup();
    let (other, second) = (shop.site.copy(&backup), text(VALUES, "A,C1,10.02"));
    shop.go_back_to(backup);
    shop.load("a.csv", &text(VALUES, "A,C1,10.01"));
    shop.call(Some("k"), Mode::Replace, &second);
    shop.go_back_to(other);
    shop.now_ms.set(NOW_MS - 86_400_000);
    shop.call(Some("k"), Mode::Replace, &second);
    assert_eq!(shop.counts(), [1, 0]);
}
