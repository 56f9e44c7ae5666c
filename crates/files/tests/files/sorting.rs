//! No row is lost for resembling a header or a label, and no label for resembling a harmless one.

use twinlaw_files::Options;

use crate::{alone, assert_refused, assert_twins, convert, fields, for_part, ignoring};

#[track_caller]
fn refused(text: &str, message: &str) {
    assert_refused("a.csv", text, &for_part("S1"), message);
}

#[test]
fn a_row_with_the_words_of_a_header_is_a_row() {
    assert_twins("a.csv", "Serial,Char,Method,Result\nS1,OD,Go/No-Go,PASS\nS1,ID,Go/No-Go,@\n", "FAIL", "PASS");
    assert_twins("a.csv", "Char,Upper,Value,Method\nOD,21,20 mm,Measurement\nID,12.1,@ mm,Measurement\n", "13", "12");
    assert_twins("a.csv", "Char,Method,Result\nID,Go/No-Go,@\nOD,Go/No-Go,OK\n", "NOK", "OK");
    refused("Char,Method,Result\nOD,plug,OK\n\nID,Go/No-Go,FAIL\n", "line 4: this may be a header or a row");
    refused("Char,Method,Value\nOD,plug,5\nID,Measurement,ERR\n", "line 3: this may be a header or a row");
    let two = "Char,Value,Status\nOD,5,OK\nChar,Accept,Reject\nID,yes,\nChar,Accept,Reject\n";
    assert_eq!(fields(&convert("a.csv", two, &for_part("S1")), "characteristic"), ["OD", "ID"]);
}

#[test]
fn a_check_with_the_name_of_a_label_is_a_row() {
    for name in ["Heat Number", "Revision", "Temperature", "Serial Number", "Material"] {
        assert_twins("a.csv", &format!("Char,Accept,Reject\nFinish,Yes,\n{name},@\nThread,Yes,\n"), ",X", "Yes,");
        let text = format!("Char,Lower,Upper,Method\nC1,9.9,10.1,CMM\n{name},,,Visual\n");
        let plan = twinlaw_files::plan("p.csv", text.as_bytes(), &Options::default(), &alone).unwrap();
        assert_eq!(plan.characteristics[1].characteristic, name);
    }
    refused("Char,Value,Status\nOD,5,OK\nTemperature,95\n", "line 3: this may be a label or a row");
    refused("Char,Value\nOD,5\nGauge,1077\n", "line 3: this may be a label or a row");
    assert_eq!(
        convert("a.csv", "Char,Value,Status\nOD,5,OK\nTemperature:,20\nInspector,ana\n", &for_part("S1")).count,
        1
    );
}

#[test]
fn ditto_marks_swallow_nothing() {
    refused("Char,Gauge,Value\nC0,G-3,1\nC1,\",9\nC2,\",1\n", "line 3: a quotation mark opens");
    refused("Char,Value,Gauge,Unit,By\nC0,1,G-3,mm,ana\nC1,1,\",\",ana\n", "line 3: a quotation mark opens");
    refused("Char,Value,Gauge\nC0,1,G-3\nC1,1,\"\"\"\"\n", "may have \"G-3\" from above");
}

#[test]
fn a_label_is_harmless_only_by_its_whole_name() {
    let file = |label: &str| format!("{label}\nChar,Value\nC1,10\n");
    for label in ["Inspection passed", "Part Approved", "Conforms to drawing", "Material OK"] {
        refused(&file(&format!("{label}: No")), &format!("line 1: the label {label:?} is not known"));
        assert_eq!(convert("a.csv", file(&format!("{label}: No")), &ignoring(label, for_part("S1"))).count, 1);
    }
    for text in [
        "Inspection: Bad",
        "Approved by: not approved",
        "Inspector: FAIL",
        "Gauge: G-3 expired",
        "Note: all dimensions in inches",
        "Note: general tolerance ±0.01",
        "Comment: measured with gauge G-7",
        "Shift: NOK",
        "Measured with G-7",
        "Inspected 2026-03-02",
        "Method: Caliper 1042",
    ] {
        refused(&file(text), "--ignore");
    }
    for text in ["Material: Ti-6Al-4V", "Aerolux Ltd", "# Source: Lyon", "Method: per ASTM E1417", "Machine: Lathe 4"] {
        assert_eq!(convert("a.csv", file(text), &for_part("S1")).count, 1, "{text}");
    }
}

#[test]
fn an_empty_label_does_not_take_the_one_above() {
    for (label, value) in [("Serial Number", "S1"), ("Gauge", "G-3"), ("Date", "2026-03-02"), ("Unit", "mm")] {
        for blank in ["", "N/A"] {
            let text = format!("{label}:,{value}\nChar,Value\nC1,10\n\n{label}:,{blank}\nChar,Value\nC2,5\n");
            refused(&text, &format!("line 5: {label:?} is empty here"));
        }
    }
    refused("Serial,Operator\nS1,ana\nChar,Value\nC1,10\nSerial,Operator,Lot\n,bo,7\nChar,Value\nC2,5\n", "line 5");
    assert_refused("a.csv", "Serial,,Customer,Aerolux\nChar,Value\nC1,10\n", &Options::default(), "no serial number");
    assert_eq!(convert("a.csv", "Date:,2026-03-02\nChar,Value,Unit\nC1,10,mm\nDate:\n", &for_part("S1")).count, 1);
}
