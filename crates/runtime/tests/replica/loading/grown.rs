//! A file that is, or starts with, the text of a loaded one.

use super::*;
use crate::losses::{names, noise, scribble};
use std::sync::Arc;
use twinlaw_runtime::Roles;
use twinlaw_store::{Disk, MemoryDisk};

const WRITTEN_SINCE: &[&str] = &["written since", "--only-new", "--again"];

fn written_at(at_ns: i64) -> Load {
    Load { written_at_ns: Some(at_ns), ..Load::default() }
}

#[test]
fn a_copy_saves_nothing_and_a_grown_log_only_its_new_rows() {
    let shop = Shop::with_plans(&["P", "Q"]);
    let timed = ["P,C1,10.20,2026-03-02 07:00:01", "Q,C1,10.01,2026-03-02 07:05", "P,C1,10.20,2026-03-02 06:00"];
    let undated = ["P,C2,5,6", "Q,C2,5,6", "P,C2,5,6"];
    for (head, rows) in [(TIMED_VALUES, timed), ("Serial,Char,Value,Upper\n", undated)] {
        for count in 1..=rows.len() {
            let log = text(head, &rows[..count].join(";"));
            assert_eq!(shop.load(&format!("log-{count}.csv"), &log), 1);
            for copy in [log.replace('\n', "\r\n"), format!("\u{feff}{log}\n,,,\n"), log.trim_end().to_owned()] {
                let loaded = shop.try_load("copy.csv", &copy, Mode::Plain).unwrap();
                assert_eq!((loaded.recorded.repeated, loaded.left_out), (true, count));
            }
        }
    }
    assert_eq!(shop.values("P"), ["10.20", "2=10.20", "5", "2=5"]);
}

#[test]
fn a_withdrawn_value_stays_so_when_its_log_grows() {
    let line = |part| json!({"kind": "measure", "part": part, "characteristic": "C1", "value": "10.01"});
    for (name, first, rest) in [
        ("log.csv", text(TIMED_VALUES, "P,C1,10.01,2026-03-02T07:41:09Z"), text("", "Q,C1,10.02,2026-03-02T11:15:40Z")),
        ("log.csv", text(VALUES, "P,C1,10.01"), text("", "Q,C1,10.02")),
        ("log.jsonl", json_lines(&[line("P")]), json_lines(&[line("Q")])),
    ] {
        let shop = Shop::with_plans(&["P", "Q"]);
        shop.load(name, &first);
        shop.withdraw("P", "10.01");
        assert_eq!(shop.load(&format!("noon-{name}"), &(first + &rest)), 1);
        assert_eq!([shop.order(release("P")), shop.order(release("Q"))], ["missing-measurement", "accepted"]);
    }
}

#[test]
fn a_failure_with_no_time_of_day_may_be_a_retest_once_its_file_has_been_written_again() {
    for (heading, time) in [("", ""), (",Date", ",2026-03-02"), (",Time", ",08:00"), (",Date", ",2026-03-02 00:00:00")]
    {
        let shop = Shop::new();
        shop.plan_nothing("S1");
        let first = format!("Serial,Char,Result{heading}\nS1,Leak,FAIL{time}\n");
        shop.load_as("test.csv", &first, &written_at(7)).unwrap();
        shop.dispose("S1", "no-defect");
        assert!(shop.load_as("renamed.csv", &first, &written_at(7)).unwrap().recorded.repeated);
        assert_eq!(shop.load_as("test.csv", &first, &Load::default()).unwrap_err().kind(), Code::MayBeRecorded);
        let grown = format!("{first}S2,Leak,PASS{time}\n");
        assert_eq!(shop.load_as("test.csv", &grown, &written_at(7)).unwrap_err().kind(), Code::MayBeRecorded);
        for (name, retest) in [("test.csv", &first), ("retest.csv", &first), ("retest.csv", &grown)] {
            shop.refuses(name, retest, &["written since", &format!("these rows fail: {name}:2"), "--again"]);
        }
        assert_eq!(shop.load_with("retest.csv", &first, Mode::Again), 1);
        assert_eq!(shop.order(release("S1")), "open-finding");
    }
}

#[test]
fn whatever_is_not_known_to_pass_is_in_doubt_when_its_file_grows() {
    let note = json!({"kind": "note", "part": "Q", "text": "seen"});
    let fix = json!({"kind": "correct", "part": "P", "target": "ab".repeat(32), "text": "typo", "value": "10.02"});
    let flag = json!({"kind": "flag", "part": "P", "code": "burr", "text": "at the edge"});
    let bare = json!({"kind": "measure", "part": "unplanned", "characteristic": "C1", "value": "10.01"});
    let tag = json!({"kind": "tag", "part": "P", "tag": "rush"});
    for (patch, is_in_doubt) in [
        (count("P"), true),
        (fix, true),
        (flag, true),
        (bare, true),
        (measure("P", "10.2"), true),
        (measure("P", "10.01"), false),
        (note, false),
        (tag, false),
    ] {
        let shop = Shop::with_plans(&["P"]);
        shop.load("log.jsonl", &json_lines(std::slice::from_ref(&patch)));
        let grown = json_lines(&[patch, count("R")]);
        if is_in_doubt {
            shop.refuses("log.jsonl", &grown, WRITTEN_SINCE);
        }
        assert_eq!(shop.load_with("log.jsonl", &grown, if is_in_doubt { Mode::OnlyNew } else { Mode::Plain }), 1);
    }
}

#[test]
fn a_log_of_failures_that_grows_makes_no_escape() {
    let shop = Shop::new();
    shop.plan_nothing("S1");
    shop.load("failures.csv", &text(VERDICTS, "S1,leak,FAIL"));
    shop.dispose("S1", "rework");
    shop.load_with("retest.csv", &text(VERDICTS, "S1,leak,PASS"), Mode::Again);
    shop.accept(release("S1"));
    let grown = text(VERDICTS, "S1,leak,FAIL;S2,leak,FAIL");
    shop.refuses("failures.csv", &grown, WRITTEN_SINCE);
    assert_eq!(shop.load_with("failures.csv", &grown, Mode::OnlyNew), 1);
    assert_eq!((&shop.reading("S1")["status"], shop.open_findings("S2")), (&json!("released"), 1));
    // The same failure once more is a new row, and not the old one.
    assert_eq!(shop.load_with("failures.csv", &format!("{grown}S1,leak,FAIL\n"), Mode::OnlyNew), 1);
    assert_eq!(shop.reading("S1")["status"], "escape");
}

#[test]
fn the_start_of_a_job_shows_that_a_copy_is_old_but_not_that_a_longer_file_is() {
    let check = |part: &str, defects: u8| format!("K0020/1 1000\nK0021/1 {defects}\nK0014/1 {part}\n");
    let first = format!("K0100 1\nK1204 02.03.2026/06:00:00\nK2001/1 Leak\nK2004/1 1\n{}", check("S1", 1));
    let shop = Shop::new();
    assert_eq!([shop.load("job.dfq", &first), shop.load("copy.dfq", &first)], [1, 0]);
    shop.refuses("job.dfq", &(first + &check("S2", 0)), WRITTEN_SINCE);
}

#[test]
fn a_dfq_file_that_grows_by_a_large_part_saves_only_that() {
    let part = |number: usize, value: &str| {
        let keys = (number - 1) * 15 + 1..=number * 15;
        let fields = keys.clone().map(|k| format!("K2001/{k} C{k}\nK2110/{k} 9.95\nK2111/{k} 10.05\nK2142/{k} mm\n"));
        let values = keys.map(|k| format!("K0001/{k} {value}\nK0014/{k} S{number}\n"));
        format!("K1001/{number} PN{number}\n{}{}", String::from_iter(fields), String::from_iter(values))
    };
    let (shop, first) = (Shop::new(), format!("K0100 30\n{}", part(1, "10.5")));
    shop.load("run.dfq", &first);
    let grown = first + &part(2, "10.01");
    shop.refuses("run.dfq", &grown, WRITTEN_SINCE);
    shop.load_with("run.dfq", &grown, Mode::OnlyNew);
    assert_eq!([shop.values("S1").len(), shop.values("S2").len()], [15, 15]);
}

#[test]
fn a_half_written_last_line_is_another_row_once_it_is_whole() {
    let (shop, whole) = (Shop::with_plans(&["P", "Q"]), text(VALUES, "P,C1,10.01;Q,C1,10.04"));
    shop.load("log.csv", whole.strip_suffix("4\n").unwrap());
    shop.refuses("log.csv", &whole, &["log.csv:3", "1 of 2", "--replace"]);
    assert_eq!(shop.load_with("log.csv", &whole, Mode::Replace), 1);
    assert_eq!([shop.counting("P", "C1"), shop.counting("Q", "C1")], [(1, "10.01".into()), (1, "10.04".into())]);

    // A line that was cut before its value gave no result, so the rows above it need no option.
    let shop = Shop::with_plans(&["P", "Q"]);
    shop.load("log.csv", whole.strip_suffix("10.04\n").unwrap());
    assert_eq!(shop.load("log.csv", &whole), 1);
}

#[test]
fn other_options_make_other_rows() {
    let mut shop = Shop::new();
    let form = "Char,Result\nLeak,FAIL\n";
    shop.options.part = Some("B".into());
    shop.load("b.csv", &form.replace("Result", "Status"));
    shop.options.part = Some("A".into());
    shop.load_as("form.csv", form, &written_at(1)).unwrap();
    shop.options.part = Some("C".into());
    assert_eq!(shop.load_as("form.csv", form, &written_at(2)).unwrap().recorded.ids.len(), 1);
    // A was loaded from an earlier writing, and B from another text.
    for part in ["A", "B"] {
        shop.options.part = Some(part.into());
        assert_eq!(shop.load_as("form.csv", form, &written_at(2)).unwrap_err().kind(), Code::MayBeRecorded);
    }

    shop.options.part = None;
    let timed = text(TIMED_VALUES, "P,C1,10.01,2026-03-02 07:05:09");
    shop.load("a.csv", &timed);
    shop.options.utc_offset = "-01:00".parse().ok();
    shop.refuses("a.csv", &timed, &["27 hours"]);
    shop.load_with("a.csv", &timed, Mode::Replace);
    assert_eq!(
        (shop.counting("P", "C1").0, &shop.entries("P", "measure")[1]["at"]),
        (1, &json!("2026-03-02T08:05:09Z"))
    );
}

#[test]
fn a_log_that_is_begun_anew_counts_each_row_once() {
    let shop = Shop::with_plans(&["P", "Q", "R"]);
    shop.load("log.csv", &text(TIMED_VALUES, "P,C1,10.013,2026-03-02T15:00:00Z"));
    let mut log = TIMED_VALUES.to_owned();
    for (hour, part) in (6..).zip(["P", "Q", "R"]) {
        log += &format!("{part},C1,10.02{hour},2026-03-03T0{hour}:00:00Z\n");
        assert_eq!(shop.load("log.csv", &log), 1);
    }
}

#[test]
fn an_empty_row_that_was_loaded_is_old_until_its_log_has_filled_it() {
    let shop = Shop::new();
    shop.load("log.csv", &text(TIMED_VALUES, "S1,C1,10.01,2026-03-02 07:00;S1,C2,5.0,2026-03-02 07:01"));
    let mut log = text(TIMED_VALUES, "S1,C1,10.02,2026-03-03 07:00;S1,C2,,2026-03-03 07:01");
    shop.refuses("log.csv", &log, &["log.csv:3", "is empty", "--only-new"]);
    assert_eq!(shop.load_with("log.csv", &log, Mode::OnlyNew), 1);
    log += "S3,C1,10.00,2026-03-03 08:00\n";
    assert_eq!(shop.load("log.csv", &log), 1);
    assert_eq!(shop.load_with("log.csv", &log.replace("C2,", "C2,5.1"), Mode::OnlyNew), 1);
    shop.refuses("log.csv", &(log + "S5,C1,10.00,2026-03-03 10:00\n"), &["log.csv:3", "is empty"]);
}

#[test]
fn a_new_row_of_a_log_is_a_further_sample_and_replaces_no_voided_value() {
    let (shop, head) = (Shop::with_plans(&["S1"]), "Serial,Char,Value,Gauge,Timestamp\n");
    let (old, new) = ("S1,C1,10.01,Mic G-1,2026-03-02T08:15:07Z", "S1,C1,10.02,G-2,2026-03-09T09:41:52Z");
    shop.load("log.csv", &text(head, old));
    shop.accept(json!({"kind": "void", "part": "S1", "gauge": "G-1", "text": "worn"}));
    assert_eq!(shop.load("log.csv", &text(head, &format!("{old};{new}"))), 1);
    assert_eq!(shop.order(release("S1")), "missing-measurement");
    shop.refuses("row.csv", &text(head, new), &["--again"]);
    shop.load_with("row.csv", &text(head, new), Mode::Again);
    shop.accept(release("S1"));
}

#[test]
fn loaded_files_are_remembered_through_restarts_seals_backups_and_restores() {
    let log = text(VERDICTS, "S1,leak,FAIL");
    for is_sealed in [false, true] {
        let mut shop = Shop::new();
        shop.load_as("log.csv", &log, &written_at(1)).unwrap();
        // Only the memos know of this text and this time, since their load saved no patch.
        let copy = log.replace(',', ";");
        shop.load_as("copy.csv", &copy, &Load { mode: Mode::OnlyNew, ..written_at(2) }).unwrap();
        if is_sealed {
            shop.sync();
        }
        shop.tablet = shop.site.restart(shop.tablet);
        let backup = MemoryDisk::new(1);
        shop.tablet.backup(Arc::new(backup.clone())).unwrap();
        shop.tablet = shop.site.open(backup, shop.tablet.identity().clone(), shop.tablet.options.clone());
        for (text, at_ns) in [(&log, 1), (&copy, 2)] {
            assert!(shop.load_as("log.csv", text, &written_at(at_ns)).unwrap().recorded.repeated);
            shop.refuses("log.csv", text, WRITTEN_SINCE);
        }
    }
}

#[test]
fn a_load_that_a_restore_has_forgotten_counts_once() {
    let log = text(VERDICTS, "S1,leak,FAIL");
    for has_synced in [true, false] {
        let mut shop = Shop::new();
        let backup = shop.site.copy(&shop.tablet);
        shop.load_as("log.csv", &log, &written_at(1)).unwrap();
        shop.sync();
        shop.tablet = backup;
        if has_synced {
            shop.sync();
            shop.refuses("log.csv", &log, &["already recorded", "--only-new"]);
        }
        assert_eq!(shop.load_as("log.csv", &log, &written_at(1)).unwrap().recorded.repeated, has_synced);
        shop.sync();
        assert_eq!((shop.load_with("log.csv", &log, Mode::OnlyNew), shop.open_findings("S1")), (0, 1));
    }
}

#[test]
fn rows_that_damage_took_are_saved_again_also_after_the_loss_is_accepted() {
    let (mut shop, file) = (Shop::new(), json_lines(&[noise("P"), count("P")]));
    shop.load_as("a.jsonl", &file, &written_at(1)).unwrap();
    shop.tablet.as_tablet().seal(Vec::new()).unwrap();
    shop.tablet = shop.site.restart(shop.tablet);
    scribble(&shop.tablet.disk, "log");
    for prefix in ["index", "damaged-"] {
        names(&shop.tablet.disk, prefix).iter().for_each(|name| shop.tablet.disk.remove(name).unwrap());
        shop.tablet = shop.site.copy(&shop.tablet);
    }
    assert_eq!((shop.tablet.entries(), shop.tablet.losses().unwrap().len()), (0, 0));
    assert_eq!([(); 2].map(|()| shop.load_as("a.jsonl", &file, &written_at(1)).unwrap().recorded.ids.len()), [2, 0]);
}

#[test]
fn loads_at_one_time_save_a_row_once() {
    let shop = Shop::new();
    let (tablet, options) = (&shop.tablet, &shop.options);
    for part in (0..20).map(|number| format!("S{number}")) {
        let short = text(TIMED_VERDICTS, &format!("{part},leak,FAIL,2026-03-02 07:00:01"));
        let long = format!("{short}{part},spin,PASS,2026-03-02 07:20:01\n");
        std::thread::scope(|scope| {
            for (name, text) in [("a.csv", &short), ("b.csv", &short), ("c.csv", &long)] {
                scope.spawn(move || {
                    let file = RawFile { name, bytes: text.as_bytes(), options, beside: &|_| Ok(Vec::new()) };
                    // The short file is refused if it comes after the long one.
                    _ = tablet.as_tablet().load_file(&file, &Load::default(), NOW_MS);
                });
            }
        });
        assert_eq!(shop.values(&part), ["fail", "pass"]);
    }
}

#[test]
fn a_row_of_a_log_meets_its_plans_unit_in_another_spelling() {
    let (shop, mut log) = (Shop::with_plans(&["P"]), "Serial,Char,Value,Unit\n".to_owned());
    for (unit, findings) in [("Millimeter", 0), ("inch", 1)] {
        log += &format!("P,C1,10.0,{unit}\n");
        assert_eq!((shop.load("a.csv", &log), shop.open_findings("P")), (1, findings));
    }
}

#[test]
fn an_option_that_gives_a_row_a_gauge_or_an_operation_makes_it_another_row() {
    for heading in ["Gauge", "Op"] {
        let (mut shop, sheet) =
            (Shop::with_plans(&["S", "T"]), format!("Serial,Char,Value,{heading}\nS,C1,10,7\nT,C1,10,\n"));
        [shop.options.blank_gauge, shop.options.blank_field] = ["none".parse().ok(); 2];
        shop.load("d.csv", &sheet);
        [shop.options.blank_gauge, shop.options.blank_field] = ["above".parse().ok(); 2];
        shop.refuses("d.csv", &sheet, &["d.csv:3", "--replace"]);
        assert_eq!((shop.load_with("d.csv", &sheet, Mode::Replace), shop.counting("T", "C1").0), (1, 1));
    }
}

#[test]
fn a_row_that_was_cut_inside_its_date_is_not_its_own_retest() {
    for (start, end) in [
        ("Serial,Char,Value,Timestamp\nP,C1,10.01,2026-03-1", "2 10:00:05\n"),
        ("K0100 1\nK2001/1 C1\nK0001/1 10.01\nK0014/1 P\nK0004/1 01.03.20", "26/10:00:05\n"),
    ] {
        let (mut shop, whole) = (Shop::with_plans(&["P"]), format!("{start}{end}"));
        shop.options.date_order = "day-first".parse().ok();
        shop.load("log", start);
        shop.refuses("log", &whole, &["may be that one with another time", "--replace"]);
        shop.load_with("log", &whole, Mode::Replace);
        assert_eq!(shop.counting("P", "C1").0, 1);
    }
}

#[test]
fn a_row_that_was_cut_inside_its_date_is_known_after_its_log_has_dropped_a_row() {
    for (mode, end) in [(Mode::Plain, "2 10:00:05\n"), (Mode::OnlyNew, "2 10:00:05\n"), (Mode::Plain, "2\n")] {
        let (shop, cut) = (Shop::with_plans(&["P", "Q"]), "P,C1,10.01,2026-03-1");
        shop.load("log", &format!("{TIMED_VALUES}Q,C1,10.00,2026-03-12 09:00\n{cut}"));
        let whole = format!("{TIMED_VALUES}{cut}{end}");
        shop.refuses_with("log", &whole, mode, &["may be that one with another time", "--replace"]);
        shop.load_with("log", &whole, Mode::Replace);
        shop.load("log", &format!("{whole}Q,C2,1,2026-03-13 09:00\n"));
        assert_eq!(shop.counting("P", "C1").0, 1);
    }
}

#[test]
fn a_value_that_a_later_save_calls_invalid_refuses_its_file_until_that_replaces_it() {
    let dfq = "K0100 1\nK2001/1 C1\nK0001/1 10.01\nK0002/1 0\nK0014/1 P\n";
    let timed = format!("{dfq}K0004/1 12.03.2026/10:00:05\n");
    for (file, [valid, invalid], modes) in [
        (dfq, ["K0002/1 0", "K0002/1 290"], &[Mode::Plain][..]),
        (&timed, ["K0002/1 0", "K0002/1 290"], &[Mode::Plain, Mode::OnlyNew]),
        (&text(TIMED_VALUES, "P,C1,10.01,12.03.2026 10:00"), ["10.01", "ERR"], &[Mode::Plain, Mode::OnlyNew]),
    ] {
        let (shop, struck) = (Shop::with_plans(&["P"]), file.replace(valid, invalid));
        shop.load("a", file);
        modes.iter().for_each(|mode| shop.refuses_with("a", &struck, *mode, &["no valid value", "--replace"]));
        shop.load_with("a", &struck, Mode::Replace);
        assert_eq!(shop.open_findings("P"), 1);
        shop.dispose("P", "no-defect");
        assert_eq!(shop.order(release("P")), "missing-measurement");

        if file != dfq {
            let shop = Shop::with_plans(&["P"]);
            shop.load("a", file);
            shop.load("b", &struck.replace("12.03", "13.03"));
        }
    }
}

#[test]
fn a_retest_in_another_file_is_no_row_that_was_cut_inside_its_date() {
    let shop = Shop::with_plans(&["P"]);
    shop.load("a", &text(TIMED_VERDICTS, "P,Leak,OK,2026/3/2"));
    assert_eq!(shop.load("b", &text(TIMED_VERDICTS, "P,Leak,OK,2026/3/20")), 1);
}
