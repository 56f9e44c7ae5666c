//! A value keeps its part, each of its gauges and its time, wherever the file gives them.

use twinlaw_files::{BlankCell, DateOrder, GaugeList, Options};

use crate::every_cell::QIF;
use crate::{alone, assert_refused, assert_twins, convert, fields, for_part, ignoring};

const TABLE: &str = "Char,Value\nC1,10\n";
const BORE: &str = "K0100 1\nK1001/1 PN-1\nK2001/1 C1\nK2110/1 9.95\nK2111/1 10.05\n";

pub fn in_utc() -> Options {
    Options { utc_offset: Some("+00:00".parse().unwrap()), ..for_part("S1") }
}

/// The distinct texts of a field.
#[track_caller]
pub fn all(name: &str, text: &str, options: &Options, field: &str) -> String {
    Vec::from_iter(std::collections::BTreeSet::from_iter(fields(&convert(name, text, options), field))).join(" ")
}

#[test]
fn every_gauge_of_a_sheet_is_kept() {
    for (text, gauges) in [
        (format!("Gauge: G-3\nGauge: G-7\n{TABLE}"), "G-3 G-7"),
        (format!("Equipment: CMM-1\nGauge: G-7\n{TABLE}"), "CMM-1 G-7"),
        (format!("Equipment,CMM\nShift,2\n{TABLE}"), "CMM"),
        (format!("Gauge Name: G-7\n{TABLE}"), "G-7"),
        (format!("Inspection Gauge: G-7\n{TABLE}"), "G-7"),
        ("CMM: Z-1\nChar,Value,Gauge\nC1,10,G-7\n".into(), "G-7 Z-1"),
        ("Char,Value,Equipment ID,Instrument\nC1,10,G-7,Micrometer\n".into(), "G-7 Micrometer"),
        ("Char,Value,Equipment ID,Gauge\nC1,10,G-7,\n".into(), "G-7"),
    ] {
        assert_eq!(all("a.csv", &text, &for_part("S1"), "gauge"), gauges, "{text}");
    }
    let tables = format!("Equipment: CMM-1\nGauge: G-3\n{TABLE}Gauge: G-7\n{TABLE}");
    assert_eq!(fields(&convert("a.csv", tables, &for_part("S1")), "gauge"), ["G-3", "CMM-1", "G-7", "CMM-1"]);
    let again = format!("Gauge: G-3\n{TABLE}Gauge: G-3\nGauge: G-7\n{TABLE}");
    assert_eq!(fields(&convert("a.csv", again, &for_part("S1")), "gauge"), ["G-3", "G-7", "G-3"]);
    let noted = |gauge| format!("Char,Value,Gauge,Note\nC1,10,{gauge},with gauge G-7\n");
    assert_refused("a.csv", noted("G-3"), &for_part("S1"), "line 2: a remark names the gauge \"G-7\"");
    assert_eq!(all("a.csv", &noted("G-7"), &for_part("S1"), "kind gauge"), "measure G-7 note _");
    assert_refused("a.csv", format!("Gauge,G-3,G-7\n{TABLE}"), &for_part("S1"), "line 1: \"G-7\" may bear");
    assert_refused("a.csv", format!("{TABLE}Gauge: G-7\n"), &for_part("S1"), "line 3: this label may be for the rows");
}

#[test]
fn a_text_that_may_be_several_gauges_needs_an_option() {
    let file = |cell| format!("Char,Value,Gauge\nC1,10,\"{cell}\"\n");
    let with = |list| Options { gauge_list: Some(list), ..for_part("S1") };
    for (cell, gauges) in
        [("1042, 1077", "1042 1077"), ("G-3A, G-8", "G-3A G-8"), ("G-3\nG-9", "G-3 G-9"), ("G-3/G-9", "G-3 G-9")]
    {
        assert_refused("a.csv", file(cell), &for_part("S1"), "--gauge-list");
        assert_eq!(all("a.csv", &file(cell), &with(GaugeList::Several), "gauge"), gauges);
        assert_eq!(all("a.csv", &file(cell), &with(GaugeList::One), "gauge"), cell);
    }
    for cell in ["Caliper, 150 mm", "1/4-20 plug", "Go/No-Go", "Pin gauge 0.250"] {
        assert_eq!(all("a.csv", &file(cell), &for_part("S1"), "gauge"), cell);
    }
    for cell in ["G-7 w/ 1042", "Mic G-7 Caliper 1077", "Mic 1042 (1077)"] {
        assert_refused("a.csv", file(cell), &for_part("S1"), "--gauge-list");
    }
    assert_refused("a.dfq", format!("{BORE}K2401/1 1042, 1077\nK0001/1 10\n"), &for_part("S1"), "--gauge-list");
}

#[test]
fn a_value_with_no_gauge_below_one_with_a_gauge_needs_an_option() {
    let keyed = format!("{BORE}K0001/1 10\nK0012/1 7\nK0001/1 10\n");
    for (name, text) in [("a.csv", "Char,Value,Gauge\nC1,10,7\nC2,5,\n"), ("a.dfq", &keyed)] {
        assert_refused(name, text, &for_part("S1"), "--blank-gauge");
        for (blank, gauges) in [(BlankCell::Above, "7"), (BlankCell::None, "7 _")] {
            assert_eq!(all(name, text, &Options { blank_gauge: Some(blank), ..for_part("S1") }, "gauge"), gauges);
        }
    }
    assert_eq!(
        all("a.csv", "Char,Value,Gauge\nC1,10,7\nVisual,OK,\nC3,5,N/A\nC4,5,\n", &for_part("S1"), "gauge"),
        "7 _"
    );
    let dittos =
        ["as above", "same as C1", "-do-", "^"].map(|cell| format!("Char,Value,Gauge\nC1,10,7\nC2,5,{cell}\n"));
    let merged = [
        "Char,Result,Gauge\nC1,PASS,7\nC2,PASS,\n",
        "Char,Value,Gauge\nC1,10,7\nC2,OK,\n",
        "Char,Value,Equipment,Gauge\nC1,10,7,\nC2,5,,\n",
        "Char,Value,Equipment,Gauge\nC1,10,7,7\nC2,5,,7\n",
    ];
    for text in dittos.iter().map(String::as_str).chain(merged) {
        assert_refused("a.csv", text, &for_part("S1"), "line 3: this value names no gauge");
        assert_eq!(
            all("a.csv", text, &Options { blank_gauge: Some(BlankCell::Above), ..for_part("S1") }, "gauge"),
            "7"
        );
    }
    assert_refused("a.csv", "Serial,Char,Value\nS1,C1,10\n^,C2,5\n", &Options::default(), "line 3: \"^\" stands for");
}

#[test]
fn every_time_of_a_sheet_is_kept() {
    for (text, at) in [
        ("Char,Value,Date,Time\nC1,10,2026-03-02,07:05:09\n".into(), "2026-03-02T07:05:09Z"),
        ("Date: 2026-03-02\nChar,Value,Time\nC1,10,07:05:09\n".into(), "2026-03-02T07:05:09Z"),
        (format!("Time: 07:05:09\nDate: 2026-03-02\n{TABLE}"), "2026-03-02T07:05:09Z"),
        (format!("Report Date: 2026-04-01\nInspection Date: 2026-03-02\n{TABLE}"), "2026-03-02T00:00:00Z"),
        (format!("{TABLE}Inspection Date: 2026-03-02\n"), "2026-03-02T00:00:00Z"),
        ("Inspection Date: 2026-03-02\nChar,Value,Report Date\nC1,10,2026-04-01\n".into(), "2026-03-02T00:00:00Z"),
        ("Start Date: 2026-03-02\nChar,Value,End Date\nC1,10,2026-04-01\n".into(), "2026-03-02T00:00:00Z"),
        (format!("Report Date: 2026-03-02\n{TABLE}"), "unknown"),
        (format!("{TABLE}Approved by: ana\nDate: 2026-03-02\n"), "unknown"),
        (format!("Printed: 2026-03-02\n{TABLE}"), "unknown"),
    ] {
        assert_eq!(all("a.csv", &text, &in_utc(), "at"), at, "{text}");
    }
    let footed = format!("{TABLE}Date: 2026-03-02\n").repeat(2);
    assert_refused("a.csv", footed, &in_utc(), "may be for the rows above it or below it");
    let text = "Char,Value,Date\nC1,10,03/04/2026\n";
    assert_refused("a.csv", text, &in_utc(), "line 2: \"03/04/2026\" may be one of two days; give --date-order");
    for (order, at) in [(DateOrder::DayFirst, "2026-04-03T00:00:00Z"), (DateOrder::MonthFirst, "2026-03-04T00:00:00Z")]
    {
        assert_eq!(all("a.csv", text, &Options { date_order: Some(order), ..in_utc() }, "at"), at);
    }
}

#[test]
fn the_order_that_is_given_holds_for_every_form_of_date() {
    for (date, date_order, day) in [
        ("03.11.2020", None, "2020-11-03"),
        ("03.11.2020", Some(DateOrder::MonthFirst), "2020-03-11"),
        ("20.03.25", Some(DateOrder::YearFirst), "2020-03-25"),
        ("20-Mar-25", Some(DateOrder::YearFirst), "2020-03-25"),
        ("03.24.2026", None, "2026-03-24"),
    ] {
        let at = all("a.csv", &format!("Date: {date}\n{TABLE}"), &Options { date_order, ..in_utc() }, "at");
        assert_eq!(at, format!("{day}T00:00:00Z"));
    }
}

#[test]
fn a_line_of_values_takes_over_the_time_and_gauge_of_the_line_before() {
    let line = |time: &str, gauge: &str| format!("10\x140\x14{time}{}{gauge}\n", "\x14".repeat(7));
    let text = format!("{BORE}{}10\n{}10\n", line("02.03.2026/07:05:09", "7"), line("03.03.2026/08:00:00", "0"));
    let (first, second) = ("7 2026-03-02T07:05:09Z", "_ 2026-03-03T08:00:00Z");
    assert_eq!(fields(&convert("a.dfq", text, &in_utc()), "gauge at"), [first, first, second, second]);
    let long = format!("{BORE}{}", line("", "7\x14NOK"));
    assert_refused("a.dfq", long, &in_utc(), "line 6: \"NOK\" stands after the last field");
}

#[test]
fn every_gauge_time_and_remark_of_a_dfq_file_is_kept() {
    for (rest, field, read) in [
        ("K2415/1 4077", "gauge", "4077"),
        ("K2405/1 4077", "gauge", "4077"),
        ("K1208/1 4077", "gauge", "4077"),
        ("K2401/1 G-7\nK2402/1 Micrometer\nK0012/1 3", "gauge", "3 G-7"),
        ("K4072/3 G-7\nK0012/1 3", "gauge", "3 G-7"),
        ("K1204 02.03.2026/07:05:09\nK1205 02.03.2026/09:00:00", "at", "2026-03-02T07:05:09Z"),
        ("K1204 02.03.2026/07:05:09\nK2412/1 05.03.2026/09:00:00", "at", "2026-03-02T07:05:09Z"),
        ("K2411/1 02.03.2026/07:05:09", "at", "2026-03-02T07:05:09Z"),
    ] {
        assert_eq!(all("a.dfq", &format!("{BORE}K0001/1 10\n{rest}\n"), &in_utc(), field), read, "{rest}");
    }
    for key in (1802..1900).step_by(10) {
        assert_twins("a.dfq", &format!("{BORE}K{} Visual check\nK{key} @\nK0001/1 10\n", key - 2), "NOK", "OK");
    }
}

#[test]
fn a_line_of_values_that_may_be_of_either_part_is_refused() {
    let second = "K1001/2 PN-2\nK2001/2 C1\nK2111/2 10.02\n";
    let options = for_part("{number}");
    for values in ["10.04\x140", "K0001 10.04"] {
        assert_refused("a.dfq", format!("{BORE}10.01\n{second}{values}\n"), &options, "line 10: these values may be");
    }
    let both = convert("a.dfq", format!("{BORE}{second}10.01\x0f10.04\n"), &options);
    assert_eq!(fields(&both, "part upper"), ["PN-1 10.05", "PN-2 10.02"]);
}

#[test]
fn every_gauge_error_and_time_of_a_qif_file_is_kept() {
    let with = |tag: &str, added: &str| QIF.replace(&format!("</{tag}>"), &format!("{added}</{tag}>"));
    for tag in ["Traceability", "CircleFeatureMeasurement"] {
        let text = with(tag, "<MeasurementDeviceIds><Id>7</Id></MeasurementDeviceIds>");
        assert_eq!(all("a.qif", &text, &in_utc(), "gauge"), "G-3 G-7");
    }
    for (tag, time, at) in [
        ("Traceability", "InspectionEnd", "2015-10-23T05:36:11Z"),
        ("InspectionTraceability", "ReportPreparationDate", "unknown"),
    ] {
        let text = with(tag, &format!("<{time}>2015-10-23T05:36:11</{time}>"));
        assert_eq!(all("a.qif", &text, &in_utc(), "at"), at);
    }
    assert_twins("a.qif", &with("Traceability", "@"), "<Errors><Error>probe collision</Error></Errors>", "");
    let unnamed = QIF.replace("<Id>3</Id>", "");
    assert_refused("a.qif", &unnamed, &in_utc(), "--ignore \"MeasurementDevices\"");
    assert_eq!(all("a.qif", &unnamed, &ignoring("MeasurementDevices", in_utc()), "gauge"), "_");
}

#[test]
fn a_file_of_another_part_number_is_refused() {
    let file = |number| format!("Part Number: {number}\nSerial: SN-1\nChar,Upper,Value\nC1,11,10\n");
    for (number, part, is_same) in [
        ("PN-70001", "PN-48213/{serial}", false),
        ("PN-70001", "PN-48213-{serial}", false),
        ("4821-1", "4821-12/SN-1", false),
        ("4821", "4821-12/SN-1", false),
        ("12", "4821-12/SN-1", false),
        ("4821", "PN-4821/SN-1", true),
        ("4821-1", "lyon/4821-1/{serial}", true),
        ("4821-1", "4821-1-{serial}", true),
        ("4821-1", "SN-1", true),
    ] {
        let loaded = twinlaw_files::patches("a.csv", file(number).as_bytes(), &for_part(part), &alone);
        assert_eq!(loaded.err().map(|error| error.cause.contains("--rename")), (!is_same).then_some(true), "{part}");
        if part.contains('/') {
            let plan = twinlaw_files::plan("a.csv", file(number).as_bytes(), &Options::default(), &alone).unwrap();
            assert_eq!(plan.steps(&part.replace("{serial}", "SN-2"), "A", false, &[]).is_ok(), is_same, "{part}");
        }
    }
    assert_eq!(convert("a.csv", file("7"), &Options { rename: true, ..for_part("8/{serial}") }).count, 1);
}

#[test]
fn a_name_with_no_slash_may_show_its_part_number_too() {
    let file = format!("Part Number: PN-4821\n{TABLE}");
    for part in ["PN-999-SN-7", "999_SN7", "PN-48213-7"] {
        assert_refused("a.csv", &file, &for_part(part), "--rename");
    }
    for part in ["PN-4821-SN-7", "PN-4821-7", "SN-7", "S1"] {
        assert_eq!(all("a.csv", &file, &for_part(part), "part"), part);
    }
}

#[test]
fn a_file_of_another_piece_or_of_none_is_refused() {
    let calypso = |piece| format!("planid\tpartnb\tid\tactual\nHub\t{piece}\tC1\t10\nEND\n");
    let options = for_part("PN-1/SN-0012");
    for piece in ["SN-0099", "0099", "4711"] {
        assert_refused("a.txt", calypso(piece), &options, "--column part=\"partnb\"");
    }
    assert_eq!(convert("a.txt", calypso("SN-0012"), &options).warnings, [""; 0]);
    assert!(convert("a.txt", calypso("13"), &options).warnings[0].contains("partnb 13 is taken for a count"));
    assert_refused("a.dfq", format!("{BORE}K0001/1 10\nK0055/1 SN-0099\n"), &options, "--column part=K0055");
    let twice = format!("{BORE}K1014/1 S2\nK0001/1 10\nK0014/1 S1\n");
    assert_refused("a.dfq", twice, &Options::default(), "--ignore \"K1014\"");
    for (name, text) in [("a.csv", format!("Part Number: PN-1\n{TABLE}")), ("a.dfq", format!("{BORE}K0001/1 10\n"))] {
        assert_refused(name, &text, &Options::default(), "no serial number; name the part with --part");
        assert_eq!(all(name, &text, &for_part("{number}"), "part"), "PN-1");
    }
}

#[test]
fn an_old_file_with_local_times_is_dated_in_the_past() {
    let text = "char,value,date\nA,1,04.03.2021 10:00\nB,1,13/04/2021\n";
    let options = Options { loading: Some(twinlaw_files::Loading::here_and_now()), ..for_part("P") };
    let times = crate::fields(&convert("a.csv", text, &options), "at");
    assert_eq!(Vec::from_iter(times.iter().map(|at| &at[..9])), ["2021-03-0", "2021-04-1"]);
}
