//! What `--only-new` and `--again` save after a refusal.

use super::*;

#[test]
fn a_sheet_that_gains_a_row_anywhere_saves_that_row_with_only_new() {
    let (footer, limits) = ("Inspector: Ann\n", "Serial,Char,Value,Lower,Upper,Timestamp\n");
    let own_times = "S1,C1,10.5,9.95,10.05,2026-03-02 07:05:11;S1,C2,10.01,9.95,10.05,2026-03-02 07:06:12";
    let failures = "S1,leak,FAIL,2026-03-02 07:05:11;S2,leak,FAIL,2026-03-02 07:16:12";
    for (above, new, below) in [
        (text(TIMED_VALUES, "S1,leak,FAIL,2026-03-02 06:00"), "S1,bore,10,2026-03-02 07:00", footer.to_owned()),
        (text(limits, own_times), "S1,C3,10.03,9.95,10.05,2026-03-02 07:09:13", footer.into()),
        (text(TIMED_VERDICTS, failures), "S1,spin,FAIL,2026-03-02 09:09:13", footer.into()),
        (VALUES.into(), "S1,C2,10.09", text("", "S1,C1,10.01")),
        ("Serial: S1\nChar,LSL,USL,Value\nC1,9.95,10.05,10.01\n".into(), "C2,4.9,5.1,5.02", "Note: rattles\n".into()),
    ] {
        let shop = Shop::new();
        shop.load("sheet.csv", &format!("{above}{below}"));
        let (before, grown) = (shop.values("S1").len(), format!("{above}{new}\n{below}"));
        shop.refuses("sheet.csv", &grown, &["--only-new"]);
        assert_eq!(shop.load_with("sheet.csv", &grown, Mode::OnlyNew), 1, "{grown}");
        assert_eq!(shop.values("S1").len(), before + 1);
    }
}

#[test]
fn a_filled_cell_is_saved_with_only_new() {
    let shop = Shop::new();
    shop.load("batch.csv", &text(VALUES, "S1,C1,10.01;S2,C1,"));
    shop.refuses("batch.csv", &text(VALUES, "S1,C1,10.01;S2,C1,10.09"), &["--only-new"]);
    assert_eq!(shop.load_with("batch.csv", &text(VALUES, "S1,C1,10.01;S2,C1,10.09"), Mode::OnlyNew), 1);
    assert_eq!(shop.values("S2"), ["10.09"]);
}

#[test]
fn a_log_with_its_newest_row_first_counts_each_row_once_under_a_sample_of_its_own() {
    let (shop, mut rows) = (Shop::with_plans(&["P", "Q"]), String::new());
    for (minute, row) in (0..).zip(["P,C1,10.00", "P,C1,10.00", "Q,C1,10.02", "P,C1,10.01"]) {
        rows = format!("{row},2026-03-02T08:0{minute}:00Z\n{rows}");
        if minute > 0 {
            shop.refuses("log.csv", &format!("{TIMED_VALUES}{rows}"), &["--only-new"]);
        }
        assert_eq!(shop.load_with("log.csv", &format!("{TIMED_VALUES}{rows}"), Mode::OnlyNew), 1);
    }
    assert_eq!(shop.values("P"), ["10.00", "2=10.00", "3=10.01"]);
}

#[test]
fn a_row_that_moves_into_the_place_of_a_failure_answers_no_rework() {
    let (shop, head) = (Shop::with_plans(&["P"]), "Serial,Char,Value,Measured Max\n");
    shop.load("log.csv", &text(head, "P,C1,10.01,;P,C1,10.4,;P,C1,10.03,"));
    shop.dispose("P", "rework");
    let in_place = text(head, "P,C1,10.01,;P,C1,10.02,;P,C1,10.03,");
    shop.refuses_with("log.csv", &in_place, Mode::OnlyNew, &["log.csv:3", "no date", "a file of its own"]);
    shop.load_with("log.csv", &text(head, "P,C1,10.03,;P,C1,10.04,10.045"), Mode::OnlyNew);
    assert_eq!(shop.values("P")[3..], ["4=10.04", "4/max=10.045"]);
    assert_eq!(shop.open_findings("P"), 1);
}

#[test]
fn a_new_number_that_makes_a_sample_too_long_refuses_the_file() {
    let (shop, hole) = (Shop::new(), "h".repeat(1022));
    let sheet = |values: &[u8]| String::from_iter(values.iter().map(|value| format!("P,C1,{hole},{value}\n")));
    shop.load("a.csv", &format!("Serial,Char,Hole,Value\n{}", sheet(&[1, 2, 3, 4, 5, 6, 7, 8, 9])));
    let error = shop.try_load("a.csv", &format!("Serial,Char,Hole,Value\n{}", sheet(&[0, 1])), Mode::OnlyNew);
    assert_eq!(error.unwrap_err().kind(), Code::TooLarge);
}

#[test]
fn equal_values_are_paired_by_their_times() {
    let (shop, old) = (Shop::with_plans(&["P"]), "P,C1,10.01,2026-03-02T08:03:00Z;P,C1,10.01,2026-03-02T08:04:00Z");
    shop.load("log.csv", &text(TIMED_VALUES, old));
    shop.withdraw("P", "10.01");
    let sorted = text(TIMED_VALUES, &format!("P,C1,10.00,2026-03-02T08:05:00Z;{old}"));
    assert_eq!((shop.load_with("log.csv", &sorted, Mode::OnlyNew), shop.counting("P", "C1")), (1, (1, "10.00".into())));

    let times = "Serial,Char,Result,Time\n";
    shop.load("a.csv", &text(times, "P,leak,FAIL,07:05"));
    assert_eq!(shop.load_with("b.csv", &text(times, "P,leak,FAIL,09:10"), Mode::OnlyNew), 1);
}

#[test]
fn only_new_saves_whole_each_row_that_differs_in_more_than_a_label() {
    let head = "Serial,Char,Value,Measured Min,Measured Max,Unit,Gauge,Inspector\n";
    for (row, saved) in [
        ("10.010,9.96,10.02,mm,G-7,Ann", 0),
        ("10.01,9.96,10.09,mm,G-7,Ann", 3),
        ("10.01,9.96,,mm,G-7,Ann", 2),
        ("10.01,9.96,10.02,in,G-7,Ann", 3),
        ("10.01,9.96,10.02,mm,G-8,Ann", 3),
    ] {
        let shop = Shop::with_plans(&["S1"]);
        shop.load("1.csv", &text(head, "S1,C1,10.01,9.96,10.02,mm,G-7,Ann"));
        shop.refuses("2.csv", &text(head, &format!("S1,C1,{row}")), &["--only-new"]);
        assert_eq!(shop.load_with("2.csv", &text(head, &format!("S1,C1,{row}")), Mode::OnlyNew), saved, "{row}");
    }
}

#[test]
fn another_inspectors_equal_row_needs_again_unless_it_fails() {
    let head = "Serial,Char,Value,Measured Min,Measured Max,Inspector\n";
    for (max, mode) in [("10.02", Mode::Again), ("10.09", Mode::OnlyNew)] {
        let (shop, sheet) = (Shop::with_plans(&["S1"]), |by| text(head, &format!("S1,C1,10.01,9.96,{max},{by}")));
        shop.load("1.csv", &sheet("Ann"));
        if mode == Mode::Again {
            shop.refuses_with("2.csv", &sheet("Bob"), Mode::OnlyNew, &["--again"]);
        }
        assert_eq!(shop.load_with("2.csv", &sheet("Bob"), mode), 3);
    }
}

#[test]
fn a_withdrawal_takes_the_whole_row_of_a_file_that_was_refused_at_first() {
    for mode in [Mode::OnlyNew, Mode::Again] {
        let (shop, head) = (Shop::with_plans(&["S1"]), "Serial,Char,Value,Measured Min,Measured Max\n");
        shop.load("1.csv", &text(head, "S1,C1,10.01,9.96,10.02"));
        let second = text(head, "S1,C1,10.01,9.96,10.09");
        shop.refuses("2.csv", &second, &["these rows fail: 2.csv:2"]);
        shop.load_with("2.csv", &second, mode);
        shop.withdraw("S1", "10.01");
        shop.dispose("S1", "no-defect");
        assert_eq!(shop.order(release("S1")), "missing-measurement");
    }
}

#[test]
fn an_old_flag_between_a_new_value_and_its_max_does_not_part_them() {
    let (shop, flag) = (Shop::with_plans(&["P"]), json!({"kind": "flag", "part": "P", "code": "burr", "text": "t"}));
    let max = json!({"kind": "measure", "part": "P", "characteristic": "C1", "value": "10.02", "sample": "max", "further": "value"});
    shop.load("a.jsonl", &json_lines(std::slice::from_ref(&flag)));
    assert_eq!(shop.load_with("b.jsonl", &json_lines(&[measure("P", "10.01"), flag, max]), Mode::OnlyNew), 2);
    assert_eq!(shop.counting("P", "C1").0, 2);
    shop.withdraw("P", "10.01");
    assert_eq!(shop.counting("P", "C1").0, 0);
}

#[test]
fn a_remark_in_two_rows_is_flagged_twice() {
    let remark = "rattles a little when it is shaken by hand on the bench beside the north door of the long hall";
    let sheet = |rows: &str| text("Serial,Char,Value,Upper,Comment\n", &rows.replace('@', remark)) + "Inspector: ana\n";
    let shop = Shop::new();
    shop.load("sheet.csv", &sheet("S1,C1,10.11,11,@"));
    shop.load_with("sheet.csv", &sheet("S1,C2,10.2,11,@;S1,C1,10.11,11,@;S1,C1,10.31,11,@"), Mode::OnlyNew);
    assert_eq!(
        (shop.entries("S1", "flag").len(), shop.values("S1")),
        (3, ["10.11", "10.2", "2=10.31"].map(String::from).into())
    );
}

#[test]
fn a_refusal_saves_no_correction_and_again_saves_every_line_in_order() {
    let shop = Shop::with_plans(&["S1"]);
    shop.load("values.csv", &text(VALUES, "S1,C1,10.01"));
    let target = &shop.entries("S1", "measure")[0]["id"];
    let fix = |value| json!({"kind": "correct", "part": "S1", "target": target, "text": "typo", "value": value});
    let note = json!({"kind": "note", "part": "S1", "text": "seen"});
    shop.load("fix.jsonl", &json_lines(&[fix("10.02"), note.clone()]));
    let longer = json_lines(&[fix("10.02"), fix("10.20"), note]);
    shop.refuses("fix.jsonl", &longer, &["fix.jsonl line 1", "these rows fail: fix.jsonl line 2."]);
    assert_eq!(
        (shop.load_with("fix.jsonl", &longer, Mode::Again), shop.counting("S1", "C1")),
        (3, (1, "10.20".into()))
    );
}

#[test]
fn again_answers_a_rework_and_saves_each_failure_once() {
    let (shop, head) = (Shop::with_plans(&["P", "Q"]), "Serial,Char,Value,Measured Max\n");
    shop.load("first.csv", &text(VALUES, "P,C1,11.00"));
    shop.dispose("P", "rework");
    let second = text(head, "P,C1,10.01,10.06;Q,C1,11.20,");
    shop.refuses("second.csv", &second, &["these rows fail: second.csv:2, second.csv:3.", "--again"]);
    shop.load_with("second.csv", &second, Mode::Again);
    assert_eq!([shop.open_findings("P"), shop.open_findings("Q")], [1, 1]);
    shop.dispose("P", "no-defect");
    shop.accept(release("P"));
}

#[test]
fn a_retest_with_one_unchanged_value_needs_again_and_one_with_none_needs_nothing() {
    for (second_value, mode) in [("5.02", Mode::Again), ("5.03", Mode::Plain)] {
        let mut shop = Shop::with_plans(&["P"]);
        shop.options.part = Some("P".into());
        let head = "K0100 2\nK2001/1 C1\nK2110/1 9.95\nK2111/1 10.05\nK2001/2 C2\nK2110/2 4.9\nK2111/2 5.1\n";
        let file = |first, second| format!("{head}{first}\x140\x14{0}\x0f{second}\x140\x14{0}\n", shop.now());
        shop.load("first.dfq", &file("10.20", "5.02"));
        shop.dispose("P", "rework");
        if mode == Mode::Again {
            shop.refuses("second.dfq", &file("10.01", second_value), &["27 hours", "--again"]);
        }
        assert_eq!(shop.load_with("second.dfq", &file("10.01", second_value), mode), 2);
        shop.accept(release("P"));
    }
}

#[test]
fn again_counts_a_file_once_more_each_time_unless_its_key_is_known() {
    for file in [text(VALUES, "P,C1,10.01"), text(TIMED_VALUES, "P,C1,10.01,2026-03-02 07:00")] {
        let shop = Shop::new();
        for mode in [Mode::Plain, Mode::Again, Mode::Again] {
            shop.load_with("a.csv", &file, mode);
        }
        let keyed = Load { mode: Mode::Again, key: Some("k".into()), ..Load::default() };
        assert_eq!([(); 2].map(|()| shop.load_as("a.csv", &file, &keyed).unwrap().recorded.repeated), [false, true]);
        assert_eq!(shop.load_as("a.csv", &file.replace("P,", "Q,"), &keyed).unwrap_err().kind(), Code::KeyReused);
        assert_eq!(shop.counting("P", "C1").0, 4);
    }
}
