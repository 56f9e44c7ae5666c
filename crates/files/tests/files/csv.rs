use serde_json::json;
use twinlaw_files::{DecimalMark, LowerTolerance, MAX_FILE_BYTES, Options};

use crate::{alone, assert_refused, convert, fields, for_part};

pub const CLEAN: &str = "serial,characteristic,value,unit,lower,upper,verdict\n\
    SN-1,Ø bore,12.7010,mm,12.69,12.71,pass\n\
    SN-2,Ø bore,12.700,mm,12.69,12.71,fail\n";

#[track_caller]
fn read(text: &str, names: &str) -> Vec<String> {
    fields(&convert("a.csv", text, &for_part("P")), names)
}

#[track_caller]
fn refused(text: &str, message: &str) {
    assert_refused("a.csv", text, &for_part("P"), message);
}

#[test]
fn a_row_becomes_a_patch_that_names_its_line() {
    let patches = convert("a.csv", CLEAN, &Options::default());
    assert_eq!(
        patches.json_lines.lines().nth(1).unwrap(),
        r#"{"kind":"measure","part":"SN-2","characteristic":"Ø bore","value":"12.700","verdict":"fail","unit":"mm","lower":"12.69","upper":"12.71","at":"unknown","source":"a.csv:3"}"#
    );
    assert_eq!((patches.count, patches.warnings.len()), (2, 0));
    let spaced = "Report\r\n\r\nchar,value,note\r\n\r\nA,1,\"two\r\nlines\"\r\n,,\r\nB,2,";
    assert_eq!(read(spaced, "source"), ["a.csv:5", "a.csv:5", "a.csv:8"]);
}

#[test]
fn spreadsheet_habits_change_nothing() {
    let all = "kind part characteristic value unit lower upper verdict";
    let expected = fields(&convert("a.csv", CLEAN, &Options::default()), all);
    let (header, body) = CLEAN.split_once('\n').unwrap();
    let utf16 = format!("\u{feff}{}", CLEAN.replace(',', "\t")).encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = [
        CLEAN.replace(',', ";").replace('.', ","),
        format!("\u{feff}{CLEAN}"),
        CLEAN.replace('\n', "\r\n"),
        CLEAN.replace('\n', "\r"),
        CLEAN.replace('\n', ",\n"),
        CLEAN.replace(',', " , "),
        CLEAN.replace('\n', "\n\n,,,,,,\n"),
        format!("{}\n{body}", header.to_uppercase()),
        format!("sep=,\nFinal inspection; line 4, 5\" flange\n\n{CLEAN}{header}\n"),
        format!("sep=,\n\"Final inspection; line 4, 5\"\" flange\"\n\n{CLEAN}{header}\n"),
    ];
    for bytes in texts.map(String::into_bytes).into_iter().chain([utf16]) {
        assert_eq!(fields(&convert("a.csv", &bytes, &Options::default()), all), expected, "{bytes:?}");
    }
}

#[test]
fn another_encoding_must_be_named() {
    let bytes = b"char,value\n\xd8 bore,1\n";
    assert_refused("a.csv", bytes, &for_part("P"), "a.csv line 2: this is not UTF-8");
    let options = Options { encoding: Some("windows-1252".into()), ..for_part("P") };
    assert_eq!(fields(&convert("a.csv", bytes, &options), "characteristic"), ["Ø bore"]);
}

#[test]
fn a_number_with_two_readings_is_refused() {
    let doubtful = "char,value\nA,\"1,234\"\n";
    refused(doubtful, "line 2: \"1,234\" may be a decimal or thousands");
    refused("char;value\nA;0,5\nB;1.234\n", "line 3");
    refused("char,value,unit\nA,12,5,\n", "line 2: the row has more cells");
    assert_eq!(read(&format!("{doubtful}B,\"0,5\"\n"), "value"), ["1.234", "0.5"]);
    for (mark, value) in [(DecimalMark::Point, "1234"), (DecimalMark::Comma, "1.234")] {
        let options = Options { decimal: Some(mark), ..for_part("P") };
        assert_eq!(fields(&convert("a.csv", doubtful, &options), "value"), [value]);
    }
}

#[test]
fn a_standing_decimal_option_makes_no_thousands_of_the_files_own_decimal_mark() {
    for (mark, rows, expected) in [
        (DecimalMark::Comma, "A;10.010\nB;0.5", None),
        (DecimalMark::Point, "A;10,010\nB;0,5", None),
        (DecimalMark::Comma, "A;10.010\nB;0,5", Some("10010")),
        (DecimalMark::Comma, "A;10.010\nB;0,5\nC;0.5", Some("10010")),
        (DecimalMark::Point, "A;10.010\nB;0,5", Some("10.010")),
    ] {
        let (text, options) = (format!("char;value\n{rows}\n"), Options { decimal: Some(mark), ..for_part("P") });
        match expected {
            Some(value) => assert_eq!(fields(&convert("a.csv", &text, &options), "value")[0], value),
            None => crate::assert_refused("a.csv", &text, &options, "check --decimal"),
        }
    }
}

#[test]
fn values_keep_their_digits() {
    let text = "char;value\nA;1.234,50\nA;,50\nA;1,250E-02\nA;2E3\nA;−3\nA;25,399999999999999\n";
    assert_eq!(read(text, "value"), ["1234.50", "0.50", "0.01250", "2000", "-3", "25.399999999999999"]);
    assert_eq!(read(text, "sample"), ["_", "2", "3", "4", "5", "6"]);
}

#[test]
fn an_unreadable_value_is_a_flag_and_never_a_pass() {
    for value in ["ERR", "#N/A", "NaN", "1e999", "1.2.3", "<0.01", ".", ".-5"] {
        assert_eq!(read(&format!("char,value,status\nA,{value},OK\n"), "kind code"), ["flag unreadable-value"]);
    }
    assert_eq!(read("char,value,status\nA,ERR,NOK\n", "kind verdict"), ["flag _", "measure fail"]);
    assert_eq!(read("char,value,status\nA,go,\nB,OK,fail\nC,no go,ok\n", "verdict"), ["pass", "fail", "fail"]);
    let patches = convert("a.csv", "char,value\nA,\nB,1\n", &for_part("P"));
    assert_eq!(patches.warnings, ["a.csv line 2: \"A\" has no value or verdict, and is not recorded"]);
}

#[test]
fn tolerances_are_added_exactly_and_their_sign_is_never_guessed() {
    let file = |rows: &str| format!("Dimension;Nominal;+Tol;-Tol;Measured (mm);Row\n{rows}");
    assert_eq!(read(&file("A;0,1;0,2;-0,05;0,3;9\n"), "lower upper unit"), ["0.05 0.3 mm"]);
    assert_eq!(read(&file("A;10;0,1;0,1;10;9\nB;10;0,2;0,1;10;9\n"), "lower upper"), ["9.9 10.1", "9.9 10.2"]);
    assert_eq!(read(&file("A;10;0,1;-0,1;10;9\nB;10;0,2;0,1;10;9\n"), "lower upper"), ["9.9 10.1", "10.1 10.2"]);
    let doubtful = file("B;10;0,2;0,1;10;9\n");
    refused(&doubtful, "line 2: the lower tolerance 0.1 may lie above or below nominal");
    let options = Options { lower_tolerance: Some(LowerTolerance::Unsigned), ..for_part("P") };
    assert_eq!(fields(&convert("a.csv", &doubtful, &options), "lower"), ["9.9"]);
    assert_eq!(read("char,nominal,+/- tol,value\nA,5,±0.25,5\n", "lower upper"), ["4.75 5.25"]);
}

#[test]
fn a_file_that_could_be_misread_is_refused_at_its_line() {
    refused("char,value,actual\nA,1,2\n", "line 1: both \"value\" and \"actual\"");
    refused("char,nominal,tolerance,value\nA,1,2,3\n", "line 2: the tolerance \"2\" looks like a limit");
    refused("char,value (mm),upper (µm)\nA,1,2\n", "line 1: the columns are in different units");
    refused("char,value,lower,upper\nA,1,3,2\n", "line 2: the lower limit 3 is above the upper 2");
    refused("char,value,upper\nA,1,max\n", "line 2: the upper \"max\" is not a number");
    refused("char,value,upper,nominal,+tol\nA,1,2,1,0.5\n", "line 2: the limits disagree");
    refused("char,value,verdict\nA,1,maybe\n", "line 2: the verdict \"maybe\"");
    refused("char,value,verdict\nA,1,ok\nB,1", "line 3: the row has 2 cells");
    refused("char,value,note\nA,1,\"deep\nB,2,\nC,3,5\"\n", "line 2: a quotation mark opens");
    refused("serial,char,value\n1.23457E+11,A,1\n", "line 2: a spreadsheet has rounded");
    refused(&format!("char,value\n{},1\n", "x".repeat(1025)), "longer than 1024 bytes");
    assert_refused("a.csv", vec![b'\n'; MAX_FILE_BYTES + 1], &for_part("P"), "limit of 64 MiB");
    let padded = [&br#"{"kind":"tag","tag":"t"}"#[..], &vec![b' '; MAX_FILE_BYTES]].concat();
    assert_eq!(crate::convert("a.jsonl", padded, &for_part("P")).count, 1);
}

#[test]
fn a_column_map_reads_other_layouts() {
    let text = "Merkmal;Istwert;Status\nA;1,5;archiviert\n";
    refused(text, "--column characteristic=HEADING");
    let columns = ["characteristic=merkmal", "value=Istwert", "verdict="].map(|text| text.parse().unwrap()).into();
    let options = Options { columns, ..for_part("P") };
    assert_eq!(fields(&convert("a.csv", text, &options), "characteristic value verdict"), ["A 1.5 _"]);
}

#[test]
fn two_parts_never_become_one() {
    refused(CLEAN, "line 2: the serial is \"SN-1\", but --part is \"P\"");
    let renamed = Options { rename: true, ..for_part("P") };
    assert_refused("a.csv", CLEAN, &renamed, "line 3: this line and line 2 are about different parts");
    assert_eq!(fields(&convert("a.csv", CLEAN, &for_part("PN-7/{serial}")), "part"), ["PN-7/SN-1", "PN-7/SN-2"]);
    let same_serial = "Part No.,S/N,char,value\nPN-1,001,A,1\nPN-2,001,A,1\n";
    assert_refused("a.csv", same_serial, &Options::default(), "--part '{number}/{serial}'");
    assert_eq!(
        fields(&convert("a.csv", same_serial, &for_part("{number}/{serial}")), "part"),
        ["PN-1/001", "PN-2/001"]
    );
    assert_refused("a.csv", "sn,char,value\n1,A,1\n,A,2\n", &Options::default(), "line 3: there is no serial");
    assert_refused("a.csv", "char,value\nA,1\n", &Options::default(), "name the part with --part");
}

#[test]
fn a_local_time_stays_in_the_source() {
    let text = "char,value,date\nA,1,2026-03-04T10:00:00+01:00\nB,1,2026-03-04 10:00\nC,1,03/24/2026 10:00\n";
    assert_eq!(
        read(text, "at source"),
        ["2026-03-04T09:00:00Z a.csv:2", "unknown a.csv:3 (2026-03-04 10:00)", "unknown a.csv:4 (03/24/2026 10:00)"]
    );
    let options = Options { utc_offset: Some("-05:00".parse().unwrap()), ..for_part("P") };
    assert_eq!(
        fields(&convert("a.csv", text, &options), "at"),
        ["2026-03-04T09:00:00Z", "2026-03-04T15:00:00Z", "2026-03-24T15:00:00Z"]
    );
}

#[test]
fn a_plan_lists_each_characteristic_once() {
    let plan = |text: &str| twinlaw_files::plan("p.csv", text.as_bytes(), &Options::default(), &alone);
    let text = "Balloon;Description;Nominal;-Tol;+Tol;Unit;Required\n1;Bore;8,00;0;0,015;mm;\n2;Burrs;;;;;no\n";
    assert_eq!(
        json!(plan(&format!("{text}2;Burrs;;;;;no\n")).unwrap().characteristics),
        json!([
            {"characteristic": "1", "nominal": "8.00", "lower": "8.00", "upper": "8.015", "unit": "mm",
             "requirement": "Bore", "required": true},
            {"characteristic": "2", "requirement": "Burrs", "required": false},
        ])
    );
    let error = plan(&format!("{text}2;Burrs;;;;;yes\n")).unwrap_err();
    assert_eq!(error.to_string(), "p.csv line 4: \"2\" is defined differently on line 3");
    assert_eq!(plan(text).unwrap().warnings, [""; 0]);
    let warnings = plan(&format!("{text}3;Depth;4,0;;;mm;\n")).unwrap().warnings;
    assert_eq!(warnings, ["p.csv line 4: \"3\" has a nominal and no limits, so the plan cannot judge its values"]);
}

#[test]
fn a_nodes_warning_names_the_files_own_line() {
    let no_file = |_: &str| Err(std::io::ErrorKind::NotFound.into());
    let locate = |name, text: &str| {
        twinlaw_files::patches(name, text.as_bytes(), &for_part("P"), &no_file)
            .unwrap()
            .outline
            .locate("line 1: odd".into())
    };
    assert_eq!(locate("a.csv", "Report\n\nChar,Value\nbore,1\n"), "a.csv:4: odd");
    assert_eq!(locate("a.jsonl", r#"{"kind":"note","text":"x","source":"b.csv:9"}"#), "line 1: odd");
}
