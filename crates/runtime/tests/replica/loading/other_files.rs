//! Rows for a characteristic that has a result from another file.

use super::*;

#[test]
fn a_failed_retest_is_never_left_out_as_old() {
    let stale = |other: &str| format!("{other},leak,PASS,2026-03-02 07:10:01;S1,leak,FAIL,2026-03-02 07:00:01");
    let form =
        "Report Number,#\nSerial,Char,Result,Timestamp\nS1,leak,FAIL,2026-03-02 06:00\nS1,thread,@,2026-03-02 06:00\n";
    let jobs = |others: &str| {
        let check = |job, part: &str, defects| format!("K0020/{job} 1000\nK0021/{job} {defects}\nK0014/{job} {part}\n");
        let job = |job, part| {
            let start =
                format!("K1001/{job} PN-{job}\nK1204/{job} 02.03.2026/0{job}:00:00\nK2001/{job} Leak\nK2004/{job} 1\n");
            start + &check(job, &format!("{others}{job}"), 0) + &check(job, part, 1)
        };
        format!("K0100 2\n{}{}", job(1, "S1"), job(2, "T1"))
    };
    let overall = |hour| {
        let start =
            "<InspectionTraceability><InspectionStart>2026-03-02T06:00:00Z</InspectionStart></InspectionTraceability>";
        let file =
            qif("S1", "<Name>CMM</Name>", &format!("<TimeStamp>2026-03-02T{hour}:12:09Z</TimeStamp>"), "FAIL", start);
        file.replace("<Value>10.01", &format!("<Value>10.0{hour}"))
    };
    let report =
        |number, rows| format!("Report Number,{number}\nSerial,S1\nChar,Result\n{rows}Comment: rattles when shaken\n");
    let remark = |rest| {
        let start = "small scratch on the outer flange near the second hole, which was blended out by hand";
        format!("Serial,Char,Result,Timestamp,Comment\nS1,visual,PASS,2026-03-02 07:00:01,\"{start}{rest}\"\n")
    };
    for (name, first, second) in [
        ("a.csv", text(VERDICTS, "S1,leak,FAIL"), text(VERDICTS, "S2,leak,PASS;S1,leak,FAIL")),
        ("a.csv", text(TIMED_VERDICTS, &stale("S2")), text(TIMED_VERDICTS, &stale("S3"))),
        ("a.csv", form.replace('#', "101").replace('@', "PASS"), form.replace('#', "117").replace('@', "")),
        ("a.csv", report(101, "leak,PASS\n"), report(117, "leak,PASS\nspin,PASS\n")),
        ("a.csv", report(101, "leak,PASS\n"), report(117, "spin,PASS\n")),
        ("a.csv", remark(""), remark("; under it the flange is cracked")),
        ("a.dfq", jobs("U"), jobs("V")),
        ("a.qif", overall(11), overall(12)),
    ] {
        let shop = Shop::new();
        shop.plan_nothing("S1");
        shop.load(name, &first);
        shop.dispose("S1", "no-defect");
        for name in [name.to_owned(), format!("other-{name}")] {
            shop.refuses(
                &name,
                &second,
                &["already recorded", "nothing changed", &format!("these rows fail: {name}:")],
            );
        }
        shop.load_with(name, &second, Mode::Again);
        assert_eq!(shop.order(release("S1")), "open-finding", "{second}");
    }
}

#[test]
fn a_bare_value_is_never_left_out_where_the_plan_is_unknown() {
    for (heading, time) in [("", ""), (",Start Time", ",2026-03-02 07:00:00")] {
        let shop = Shop::new();
        let batch = |other| format!("Serial,Char,Value{heading}\n{other},pores,0{time}\nS1,pores,3{time}\n");
        shop.load("batch.csv", &batch("S2"));
        shop.refuses("batch.csv", &batch("S3"), &["batch.csv:3", "--again"]);
        shop.refuses("second.csv", &batch("S3"), &["second.csv:3", "--again"]);
    }
}

#[test]
fn a_withdrawn_value_does_not_come_back_however_its_row_is_edited() {
    let (plain, timed) = (text(VALUES, "P,C1,10.013"), text(TIMED_VALUES, "P,C1,10.013,2026-03-02 07:05:49"));
    let gauged = "Serial,Char,Value,Gauge,Inspector\nP,C1,10.013,G-7,Ann\n".to_owned();
    let extremes =
        "Serial,Char,Value,Measured Min,Measured Max,Timestamp\nP,C1,10.013,10.002,10.021,2026-03-02 07:05:11\n";
    let dated = "Serial,Char,Value,Inspection Date\n";
    for (first, second) in [
        (&plain, text(VALUES, "Q,C1,10.021;P,C1,10.013")),
        (&plain, plain.replace("10.013", "10.01")),
        (&plain, timed.clone()),
        (&plain, gauged.clone()),
        (&plain, "Serial,Char,Hole,Value\nP,C1,left,10.013\n".into()),
        (&timed, plain.clone()),
        (&timed, timed.replace("2026-03-02 07:05:49", "02.03.2026 07:05")),
        (&timed, timed.replace(" 07:05:49", "")),
        (&timed, timed.replace("07:05:49", "07:06")),
        (&timed, timed.replace("07:05:49", "7:05 PM")),
        (&timed, timed.replace(" 07:05:49", "T21:06-12:00")),
        (&timed, timed.replace("13,2026-03-02 07:05:49", "1,2026-03-02 08:05:49")),
        (&timed, timed.replace("13,2026-03-02 07:05:49", "1349,2026-03-02 08:05:49").replace("10.01349", "10.0134")),
        (&gauged, gauged.replace("Ann", "Bob")),
        (&gauged, gauged.replace("G-7", "G-8")),
        (&extremes.to_owned(), extremes.replace("10.013", "")),
        (
            &text(dated, "Q,C1,10.021,2026-03-02;P,C1,10.013,2026-03-02"),
            text(dated, "P,C1,10.013,2026-03-02;Q,C1,10.018,2026-03-03"),
        ),
    ] {
        let shop = Shop::with_plans(&["P"]);
        shop.load("a.csv", first);
        shop.withdraw("P", "10.013");
        shop.refuses("b.csv", &second, &["already recorded, from a.csv:"]);
        assert_eq!(shop.order(release("P")), "missing-measurement");
    }
}

#[test]
fn a_later_row_is_saved_unless_it_repeats_a_value_within_27_hours() {
    for (recorded, row, is_saved) in [
        ("10.013", "10.014,2026-03-02 07:01", true),
        ("10.013", "10.014,2026-03-02 07:00", false),
        ("10.013", "10.014,2026-03-01 07:00", false),
        ("10.013", "10.013,2026-03-03 10:00", false),
        ("10.013", "10.013,2026-03-03 10:01", true),
        ("10.013", "10.01,2026-03-02 09:00", false),
        ("10.013", "10,2026-03-02 09:00", false),
        ("10.013", "10.02,2026-03-02 09:00", true),
        ("10.015", "10.02,2026-03-02 09:00", false),
        ("10.015", "10.01,2026-03-02 09:00", false),
        ("10.01", "10.0149,2026-03-02 09:00", false),
        ("10.01", "10.0151,2026-03-02 09:00", true),
        ("-0.016", "-0.02,2026-03-02 09:00", false),
        ("-0.016", "-0.01,2026-03-02 09:00", true),
        ("FAIL", "FAIL,2026-03-02 09:00", false),
        ("FAIL", "PASS,2026-03-02 09:00", true),
    ] {
        let shop = Shop::new();
        shop.load("a.csv", &text(TIMED_VALUES, &format!("P,C1,{recorded},2026-03-02 07:00")));
        let loaded = shop.try_load("b.csv", &text(TIMED_VALUES, &format!("P,C1,{row}")), Mode::Plain);
        assert_eq!(loaded.is_ok(), is_saved, "{recorded} and {row}: {loaded:?}");
    }
}

#[test]
fn a_later_row_that_repeats_a_corrected_value_is_in_doubt() {
    let shop = Shop::new();
    shop.load("a.csv", &text(TIMED_VALUES, "P,C1,10.31,2026-03-02 07:00"));
    let target = &shop.entries("P", "measure")[0]["id"];
    shop.record(json!({"kind": "correct", "part": "P", "target": target, "text": "typo", "value": "10.03"}));
    shop.refuses("b.csv", &text(TIMED_VALUES, "P,C1,10.03,2026-03-02 08:00"), &["27 hours"]);
}

#[test]
fn other_characteristics_and_typed_values_raise_no_doubt() {
    let shop = Shop::with_plans(&["S1"]);
    shop.record(json!({"kind": "measure", "part": "S1", "characteristic": "C1", "verdict": "pass", "gauge": "plug"}));
    shop.accept(json!({"kind": "void", "part": "S1", "gauge": "plug", "text": "worn"}));
    shop.record(count("S1"));
    assert_eq!(shop.load("S1.qif", &qif("S1", "<Name>CMM</Name>", "", "PASS", "")), 1);
    assert_eq!(shop.load("hand.csv", &text(VERDICTS, "S1,C1.X,PASS;S1,C2,PASS")), 2);
    assert_eq!(shop.load("count.jsonl", &json_lines(&[count("S1")])), 1);
    shop.accept(release("S1"));
}

#[test]
fn a_value_of_json_lines_with_no_time_is_later_than_a_sheet_but_not_than_other_json_lines() {
    let shop = Shop::new();
    shop.load("a.csv", &text(TIMED_VALUES, "P,C1,10.01,2020-01-01 08:00"));
    shop.refuses("a.jsonl", &json_lines(&[measure("P", "10.01")]), &["from a.csv:2", "no date"]);
    assert_eq!(shop.load("a.jsonl", &json_lines(&[measure("P", "10.02")])), 1);
    shop.refuses("a.jsonl", &json_lines(&[measure("P", "10.03")]), &["no date", "--replace"]);
}

#[test]
fn an_emptied_row_is_refused_under_any_name() {
    for rows in ["S1,C1,;S3,C1,10.00", "S9,C1,10.00;S1,C1,"] {
        let shop = Shop::with_plans(&["S1"]);
        shop.load("log.csv", &text(VALUES, "S1,C1,10.01"));
        for name in ["log.csv", "log-2.csv"] {
            shop.refuses(name, &text(VALUES, rows), &["is empty", "from log.csv:2", "--replace"]);
        }
        shop.load_with("log-2.csv", &text(VALUES, rows), Mode::Replace);
        assert_eq!(shop.order(release("S1")), "missing-measurement");
    }
}

#[test]
fn a_patch_that_is_no_measurement_goes_by_equal_patches() {
    let at = |time: &str| json!({"kind": "count", "part": "P", "counter": "n", "delta": "1", "at": time});
    let flag = |reference: &str| json!({"kind": "flag", "part": "P", "code": "dent", "text": "t", "ref": reference});
    for (first, second, is_saved) in [
        (count("P"), count("P"), false),
        (at("2026-03-02T07:00:00Z"), count("P"), false),
        (at("2026-03-02T07:00:00Z"), at("2026-03-02T08:00:00+01:00"), false),
        (at("2026-03-02T07:00:00Z"), at("2026-03-02T06:00:00Z"), true),
        (flag("F-1"), flag("F-1"), false),
        (flag("F-1"), flag("F-2"), true),
    ] {
        let shop = Shop::new();
        shop.load("a.jsonl", &json_lines(&[first]));
        let second = json_lines(&[count("Q"), second]);
        assert_eq!(shop.try_load("b.jsonl", &second, Mode::Plain).is_ok(), is_saved, "{second}");
        assert_eq!(shop.load_with("b.jsonl", &second, Mode::OnlyNew), usize::from(!is_saved));
    }
}

#[test]
fn an_undated_value_answers_a_rework_only_on_the_users_word() {
    let gauged = json!({"kind": "measure", "part": "P", "characteristic": "C1", "value": "10.00", "gauge": "G-7"});
    for (name, file) in [
        ("p.csv", text(VALUES, "P,C1,10.00")),
        ("p.jsonl", json_lines(&[measure("P", "10.00")])),
        ("p.jsonl", json_lines(&[gauged])),
    ] {
        let shop = Shop::with_plans(&["P"]);
        shop.record(measure("P", "11.00"));
        shop.dispose("P", "rework");
        for mode in [Mode::Plain, Mode::OnlyNew] {
            shop.refuses_with(name, &file, mode, &["would answer a rework", "date it or give --again"]);
        }
        shop.load_with(name, &file, Mode::Again);
        shop.accept(release("P"));
    }
}

#[test]
fn a_rounded_copy_answers_no_rework() {
    let shop = Shop::with_plans(&["P"]);
    shop.load("p.csv", &text(VALUES, "P,C1,10.004"));
    shop.record(measure("P", "11.00"));
    shop.dispose("P", "rework");
    shop.refuses("p.csv", &text(VALUES, "P,C1,10.00"), &["already recorded", "rework"]);
    assert_eq!(shop.load_with("p.csv", &text(VALUES, "P,C1,10.0040"), Mode::OnlyNew), 0);
    assert_eq!(shop.order(release("P")), "open-finding");
}

#[test]
fn events_are_saved_each_time_but_a_repeated_one_answers_no_rework() {
    let shop = Shop::with_plans(&["P"]);
    let pipe =
        |patch: Value| shop.load_as("stdin", &json_lines(&[patch]), &Load { are_events: true, ..Load::default() });
    let by_gauge = |value, at: Option<&str>| json!({"kind": "measure", "part": "P", "characteristic": "C1", "value": value, "gauge": "G-7", "at": at});
    for patch in [count("P"), count("P"), measure("P", "10.00"), measure("P", "10.00"), measure("P", "11.00")] {
        assert_eq!(pipe(patch).unwrap().recorded.ids.len(), 1);
    }
    shop.dispose("P", "rework");
    assert_eq!(pipe(measure("P", "10.00")).unwrap_err().kind(), Code::MayBeRecorded);
    pipe(by_gauge("10.01", Some("unknown"))).unwrap();
    assert_eq!(shop.open_findings("P"), 1);
    pipe(by_gauge("10.02", None)).unwrap();
    assert_eq!(shop.open_findings("P"), 0);
}

#[test]
fn a_value_of_json_lines_with_a_gauge_and_no_time_follows_no_void() {
    for are_events in [false, true] {
        let shop = Shop::with_plans(&["P"]);
        shop.accept(json!({"kind": "void", "part": "P", "gauge": "G-7", "text": "worn"}));
        let value = json!({"kind": "measure", "part": "P", "characteristic": "C1", "value": "10.00", "gauge": "G-7"});
        shop.load_as("a.jsonl", &json_lines(&[value]), &Load { are_events, ..Load::default() }).unwrap();
        assert_eq!(shop.order(release("P")), "missing-measurement");
    }
}

#[test]
fn a_dfq_value_that_is_marked_as_empty_is_an_emptied_row() {
    let (head, other) = ("K0100 2\nK2001/1 C1\nK2001/2 C2\n", "K0001/2 5\nK0014/2 S2\n");
    let own_serial = format!("{head}K0001/1 0\nK0002/1 255\nK0014/1 S1\n{other}");
    let only_piece = format!("{head}K0001/1 0\nK0002/1 255\n{}", other.replace("S2", "S1"));
    for emptied in [own_serial, only_piece] {
        let shop = Shop::with_plans(&["S1"]);
        shop.load("a.dfq", &format!("{head}K0001/1 10.01\nK0014/1 S1\n"));
        shop.refuses("a.dfq", &emptied, &["a.dfq:4", "is empty", "--replace"]);
        assert_eq!(shop.load_with("a.dfq", &emptied, Mode::Replace), 1);
        assert_eq!(shop.order(release("S1")), "missing-measurement");
    }
}

#[test]
fn a_line_that_says_it_is_after_the_rework_needs_no_date() {
    let (shop, mut value) = (Shop::with_plans(&["P"]), measure("P", "10.00"));
    shop.record(measure("P", "11.00"));
    shop.dispose("P", "rework");
    value["at"] = "after-rework".into();
    assert_eq!(shop.load("p.jsonl", &json_lines(&[value])), 1);
    shop.accept(release("P"));
}

#[test]
fn a_numbered_row_among_fewer_repeats_makes_up_for_no_other_rows_value() {
    let head = "No.,Serial,Char,Value,Gauge\n";
    for (is_voided, is_ignored) in [(false, false), (false, true), (true, false)] {
        let mut shop = Shop::with_plans(&["P"]);
        let first = if is_voided { "10.00" } else { "10.50" };
        shop.load("a", &text(head, &format!("1,P,C1,{first},G-1;2,P,C1,10.00,G-2")));
        let lone = text(head, "2,P,C1,10.01,G-2");
        shop.refuses_with("b", &lone, Mode::Again, &["may mean another"]);
        if is_voided {
            shop.accept(json!({"kind": "void", "part": "P", "gauge": "G-1", "text": "worn"}));
        } else {
            shop.dispose("P", "rework");
        }
        let lone = text(head, "2,P,C1,10.01,G-1");
        shop.refuses_with("b", &lone, Mode::Again, &["may mean another", r#"--ignore "No.""#]);
        assert_ne!(shop.order(release("P")), "accepted");

        shop.options.ignore.extend(is_ignored.then(|| "No.".into()));
        let rows = if is_ignored { "1,P,C1,10.02,G-2" } else { "1,P,C1,10.02,G-2;2,P,C1,10.01,G-2" };
        shop.load_with("b", &text(head, rows), Mode::Again);
        shop.accept(release("P"));
        shop.load_with("c", &text(head, r#"2,P,C1,10.03,"G-1, G-2""#), Mode::Again);
    }
}
