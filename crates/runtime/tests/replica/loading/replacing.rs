//! `--replace`.

use super::*;

#[test]
fn a_corrected_sheet_leaves_only_its_own_values_however_often_it_is_corrected() {
    for (head, time) in [(VALUES, ""), (TIMED_VALUES, ",2026-03-02 07:00:01")] {
        let shop = Shop::with_plans(&["E"]);
        let sheet = |first, second| text(head, &format!("E,C1,{first}{time};E,C2,{second}{time}"));
        shop.load("e.csv", &sheet("10.01", "5"));
        shop.refuses("e.csv", &sheet("10.03", "5"), &["1 of 2", "--replace"]);
        for (first, second, changed) in [("10.03", "5", 1), ("10.03", "5", 0), ("10.04", "6", 2), ("10.01", "5", 2)] {
            let loaded = shop.try_load("fixed.csv", &sheet(first, second), Mode::Replace).unwrap();
            assert_eq!([loaded.recorded.ids.len(), loaded.withdrawn.len()], [changed; 2]);
            assert_eq!([shop.counting("E", "C1"), shop.counting("E", "C2")], [(1, first.into()), (1, second.into())]);
        }
    }
}

#[test]
fn it_touches_only_the_parts_that_the_file_names_and_only_the_earlier_load() {
    let shop = Shop::with_plans(&["A", "B"]);
    shop.load("sheet.csv", &text(VALUES, "A,C1,10.01;A,C2,5;B,C1,10.02"));
    shop.load("hand.csv", &text(VALUES, "A,C3,7"));
    shop.record(measure("A", "10.00"));
    shop.load_with("sheet.csv", &text(VALUES, "A,C1,10.03"), Mode::Replace);
    assert_eq!(["C1", "C2", "C3"].map(|name| shop.counting("A", name).0), [2, 0, 1]);
    assert_eq!(shop.counting("B", "C1").0, 1);

    let loaded = shop.try_load("new.csv", &text(VALUES, "A,C4,1"), Mode::Replace).unwrap();
    assert!(loaded.withdrawn.is_empty() && loaded.recorded.warnings.last().unwrap().contains("none was withdrawn"));
}

#[test]
fn it_is_refused_if_several_loads_fit() {
    for (second, mode) in [("P,C1,10.02", Mode::Again), ("P,C1,10.01", Mode::Again), ("P,C1,10.02", Mode::OnlyNew)] {
        let shop = Shop::with_plans(&["P"]);
        shop.load("a.csv", &text(VALUES, "P,C1,10.01"));
        shop.load_with("a.csv", &text(VALUES, second), mode);
        shop.refuses_with(
            "a.csv",
            &text(VALUES, "P,C1,10.2"),
            Mode::Replace,
            &["several earlier loads", "a.csv:2", "fail"],
        );
    }
}

#[test]
fn a_sheet_that_has_gained_rows_is_one_load() {
    let shop = Shop::with_plans(&["P", "Q", "R"]);
    shop.load("log.csv", &text(VALUES, "P,C1,10.01"));
    shop.load("log.csv", &text(VALUES, "P,C1,10.01;Q,C1,10.01"));
    shop.load_with("log.csv", &text(VALUES, "R,C1,10.01;P,C1,10.01;Q,C1,10.01"), Mode::OnlyNew);
    let corrected = text(VALUES, "R,C1,10.02;P,C1,10.02;Q,C1,10.02");
    assert_eq!(shop.try_load("log.csv", &corrected, Mode::Replace).unwrap().withdrawn.len(), 3);
    assert_eq!(shop.load("log.csv", &(corrected + "P,C1,10.03\n")), 1);
}

#[test]
fn it_closes_no_finding() {
    for (name, first, second) in [
        ("p.csv", text(VALUES, "P,C1,10.20"), text(VALUES, "P,C1,10.02")),
        ("p.jsonl", json_lines(&[measure("P", "10.20")]), json_lines(&[measure("P", "10.02")])),
    ] {
        for is_reworked in [false, true] {
            let shop = Shop::with_plans(&["P"]);
            shop.load(name, &first);
            if is_reworked {
                shop.dispose("P", "rework");
            }
            shop.load_with(name, &second, Mode::Replace);
            assert_eq!((shop.counting("P", "C1"), shop.order(release("P"))), ((1, "10.02".into()), "open-finding"));
        }
    }
}

#[test]
fn it_revives_no_withdrawn_value_and_raises_no_old_flag_again() {
    let (shop, head) = (Shop::with_plans(&["P"]), "Serial,Char,Value,Comment,Timestamp\n");
    let sheet = |time| text(head, &format!("P,C1,10.01,,2026-03-02 07:00;P,C2,5,rattles,2026-03-02 {time}"));
    shop.load("p.csv", &sheet("07:00"));
    shop.withdraw("P", "10.01");
    assert_eq!(shop.load_with("p.csv", &sheet("07:30"), Mode::Replace), 1);
    assert_eq!([shop.counting("P", "C1").0, shop.counting("P", "C2").0, shop.open_findings("P") as u64], [0, 1, 1]);
    assert_eq!(shop.load("p.csv", &sheet("07:30")), 0);
}

#[test]
fn it_takes_back_a_row_with_its_extremes_and_further_gauges() {
    let (shop, head) = (Shop::with_plans(&["P"]), "Serial,Char,Value,Measured Max,Gauge\n");
    shop.load("p.csv", &text(head, "P,C1,10.01,10.04,Mic G-1"));
    shop.load_with("p.csv", &text(head, "P,C1,10.01,,G-2"), Mode::Replace);
    assert_eq!(shop.counting("P", "C1"), (1, "10.01".into()));
}

#[test]
fn a_value_with_two_gauges_that_was_withdrawn_shows_nowhere_once_it_is_measured_again() {
    let shop = Shop::with_plans(&["S1"]);
    shop.load("cmm.qif", &qif("S1", "<Name>CMM-1</Name><SerialNumber>530117</SerialNumber>", "", "PASS", ""));
    let value = shop.entries("S1", "measure").into_iter().find(|it| it["sample"].is_null()).unwrap();
    shop.record(json!({"kind": "correct", "part": "S1", "target": value["id"], "text": "the wrong piece"}));
    shop.refuses("again.csv", &text(VALUES, "S1,C1,10.04"), &["--again"]);
    shop.load_with("again.csv", &text(VALUES, "S1,C1,10.04"), Mode::Again);
    shop.accept(release("S1"));
    assert_eq!(shop.reading("S1")["measurements"]["C1"]["min"], "10.04");
}

#[test]
fn it_records_as_it_is_read_now_what_an_earlier_reader_took_less_of() {
    let mut old = measure("P", "10.0");
    (old["characteristic"], old["source"]) = ("LOC1".into(), "old.csv:2".into());
    let shop = Shop::new();
    shop.record(old);
    let file = "Serial,Char,Axis,Requirement,Value\nP,LOC1,X,10 ±0.1,10.0\n";
    shop.refuses("renamed.csv", file, &["already recorded, from old.csv:2", "--replace"]);
    shop.load_with("renamed.csv", file, Mode::Replace);
    assert_eq!([shop.counting("P", "LOC1").0, shop.counting("P", "LOC1.X").0], [0, 1]);
}

#[test]
fn fields_that_an_earlier_reader_dropped_make_a_new_row_only_if_it_replaces_the_old() {
    let (mut old, mut new) = (measure("P", "10.0"), measure("P", "10.0"));
    (old["source"], new["source"], new["fields"]) = ("old.csv:2".into(), "old.csv:2".into(), json!({"heat": "H-9"}));
    let (shop, file) = (Shop::new(), json_lines(&[new]));
    shop.record(old);
    assert_eq!([Mode::OnlyNew, Mode::Replace].map(|mode| shop.load_with("a.jsonl", &file, mode)), [0, 1]);
    assert_eq!(shop.counting("P", "C1").0, 1);
}

/// Voids, withdraws or corrects the first value of the part P.
fn strike(shop: &Shop, how: &str) {
    let id = &shop.entries("P", "measure")[0]["id"];
    match how {
        "void" => shop.accept(json!({"kind": "void", "part": "P", "measurements": [id], "text": "bad setup"})),
        "withdraw" => shop.record(json!({"kind": "correct", "part": "P", "target": id, "text": "another piece"})),
        _ => shop.record(json!({"kind": "correct", "part": "P", "target": id, "value": "10.04", "text": "typo"})),
    }
}

#[test]
fn it_brings_back_no_struck_value_with_a_mended_label_gauge_or_time() {
    let sheet = |(order, gauge, time): (u8, u8, &str), parts: &[&str]| {
        let rows = Vec::from_iter(parts.iter().map(|part| format!("{part},C1,10.01,G-{gauge},{time}")));
        text(&format!("Work Order: W-{order}\nSerial,Char,Value,Gauge,Timestamp\n"), &rows.join(";"))
    };
    let first = (71, 1, "2026-03-02 07:00:05");
    for how in ["void", "withdraw", "correct"] {
        for mended in [(17, 1, first.2), (71, 2, first.2), (71, 1, "2026-03-03 07:00:05")] {
            let shop = Shop::with_plans(&["P", "Q"]);
            shop.load("a.csv", &sheet(first, &["P", "Q"]));
            strike(&shop, how);
            shop.refuses_with("a.csv", &sheet(mended, &["P", "Q"]), Mode::Replace, &["was voided", "Take that row"]);
            assert_eq!(shop.load_with("a.csv", &sheet(mended, &["Q"]), Mode::Replace), 1);
            assert_eq!(shop.counting("P", "C1").0, u64::from(how == "correct"));
        }
    }
}

#[test]
fn it_takes_a_value_that_equals_a_struck_one_and_is_later_or_sound() {
    let shop = Shop::with_plans(&["P"]);
    let sheet = |order, rows: &str| text(&format!("Work Order: W-{order}\n{TIMED_VALUES}"), rows);
    let sound = "P,C1,10.01,2026-03-02 07:01";
    shop.load("a.csv", &sheet(71, &format!("P,C1,10.01,2026-03-02 07:00;{sound}")));
    strike(&shop, "withdraw");
    shop.load_with("a.csv", &sheet(17, &format!("{sound};P,C1,10.01,{}", shop.now())), Mode::Replace);
    assert_eq!(shop.counting("P", "C1").0, 2);
}

#[test]
fn a_voided_sample_stays_unmeasured_when_its_row_is_taken_out_and_put_back() {
    let (shop, head) = (Shop::with_plans(&["P"]), "Serial,Char,Sample,Value\n");
    let both = text(head, "P,C1,left,10.01;P,C1,right,10.02");
    shop.load("a.csv", &both);
    strike(&shop, "void");
    for sheet in [text(head, "P,C1,right,10.03"), both] {
        shop.load_with("a.csv", &sheet, Mode::Replace);
        assert_ne!(shop.order(release("P")), "accepted");
    }
}
