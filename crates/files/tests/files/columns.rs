//! Each filled column is read, or refuses the file.

use twinlaw_files::Options;

use crate::{assert_refused, convert, fields, ignoring, stops, with_columns};

fn sheet(headings: &str, cells: &str) -> String {
    format!("Serial,Char,LSL,USL,{headings}\nS1,C1,9.95,10.05,{cells}\n")
}

#[track_caller]
fn read(headings: &str, cells: &str, names: &str) -> Vec<String> {
    fields(&convert("a.csv", sheet(headings, cells), &Options::default()), names)
}

#[test]
fn numbered_readings_are_samples_as_rows_of_their_own_would_be() {
    for headings in [
        "Measured 1,Measured 2,Measured 3",
        "Reading #1,Reading #2,Reading #3",
        "Actual1 (mm),Actual2 (mm),Actual3 (mm)",
        "Result 1,Result 2,Result 3",
        "Value,Value 2,Value 3",
    ] {
        let expected = ["_ 10.01 10.05", "2 10.02 10.05", "3 10.31 10.05"];
        assert_eq!(read(headings, "10.01,10.02,10.31", "sample value upper"), expected, "{headings}");
    }
    // So a later sheet answers the rework of the same reading, however its columns stand.
    assert_eq!(read("Meas 3,Meas 1", "10.03,10.01", "sample value"), ["_ 10.01", "3 10.03"]);
    assert_eq!(read("Meas 2", "10.02", "sample"), ["2"]);
    assert_eq!(read("Sample,Meas 1,Meas 2", "A,10.01,10.02", "sample"), ["A", "A/2"]);
    assert_eq!(read("Hole,Meas 1,Meas 2", "A,10.01,10.02", "sample"), ["A", "A/2"]);
    assert_eq!(read("Reading 1,Reading 2,Result", "10.01,10.02,NOK", "verdict"), ["fail", "fail"]);
    assert_eq!(read("Meas 1,Meas 2", "OK,NOK", "verdict"), ["pass", "fail"]);
    let spread = read("Meas 1,Meas 2,Min Measured,Max Measured", "10.01,10.02,9.99,10.2", "sample value");
    assert_eq!(spread, ["_ 10.01", "min 9.99", "max 10.2", "2 10.02"]);
}

#[test]
fn a_gap_among_readings_is_flagged_and_empty_cells_after_the_last_are_not() {
    let read = |cells| read("Meas 1,Meas 2,Meas 3,Status", cells, "sample value code");
    assert_eq!(read("10.01,,10.02,OK"), ["_ 10.01 _", "3 10.02 _", "_ _ not-measured"]);
    assert_eq!(read(",10.01,,OK"), ["2 10.01 _", "_ _ not-measured"]);
    assert_eq!(read("10.01,N/A,10.02,OK"), ["_ 10.01 _", "3 10.02 _"]);
    assert_eq!(read("10.01,,-,OK"), ["_ 10.01 _"]);
    assert_eq!(read("10.01,ERR,,OK"), ["_ 10.01 _", "_ _ unreadable-value"]);
    assert_eq!(read(",,,OK"), ["_ _ _"]);
    // A reading's sample does not depend on how many the row above has.
    let two = sheet("Meas 1,Meas 2", "10.01,\nS1,C1,9.95,10.05,10.02,10.03");
    assert_eq!(fields(&convert("a.csv", two, &Options::default()), "sample"), ["_", "3", "4"]);
}

#[test]
fn every_reading_has_the_checks_of_a_lone_value() {
    let refused =
        |headings, cells, message| assert_refused("a.csv", sheet(headings, cells), &Options::default(), message);
    refused("Meas 1 (mm),Meas 2 (in)", "10.01,10.02", "different units, mm and in");
    refused("Meas 1,Meas 2", "10.01 mm,10.02 in", "different units, mm and in");
    refused("Meas 1,Meas 2", "10.01,\"10,020\"", "--decimal");
    refused("Meas 1,Meas 2,Min Measured,Max Measured", "10.01,10.04,10.0,10.02", "not between the least");
    refused("Meas 1,Meas 2,Dev", "10.01,10.02,0.5", "the deviation is out of tolerance");
    let zone = "Serial,Char,USL,Meas 1,Meas 2\nS1,Flatness,0.05,0.01,-0.2\n";
    assert_eq!(fields(&convert("a.csv", zone, &Options::default()), "verdict"), ["_", "fail"]);
}

#[test]
fn each_column_that_is_named_as_a_value_is_read() {
    for columns in [["value=First", "value=Second"], ["value=Second", "value=First"]] {
        let patches = convert("a.csv", sheet("First,Second", "10.01,10.31"), &with_columns(&columns));
        assert_eq!(fields(&patches, "sample value"), ["_ 10.01", "2 10.31"]);
    }
    let twins = sheet("Value,Value", "10.01,10.31");
    assert_refused("a.csv", &twins, &Options::default(), "--column value=HEADING for each");
    assert!(stops(&convert("a.csv", &twins, &with_columns(&["value=Value"]))));
}

/// Each field of one column, with a heading that it is known by.
const SINGLE: [(&str, &str); 18] = [
    ("part-number", "P/N"),
    ("characteristic", "Char No."),
    ("sample", "Sample"),
    ("unit", "Unit"),
    ("nominal", "Nominal"),
    ("minus-tolerance", "-Tol"),
    ("plus-tolerance", "+Tol"),
    ("tolerance", "±"),
    ("tolerance-text", "Tolerance"),
    ("lower", "Lower"),
    ("upper", "Upper"),
    ("min", "Measured Min"),
    ("max", "Measured Max"),
    ("deviation", "Dev"),
    ("bonus", "Bonus"),
    ("by", "By"),
    ("requirement", "Requirement"),
    ("description", "Description"),
];

#[test]
fn a_second_column_for_any_other_field_is_refused() {
    for (field, _) in SINGLE {
        let options = with_columns(&[&format!("{field}=A"), &format!("{field}=B")]);
        assert_refused("a.csv", "Serial,Char,Value,A,B\nS1,C1,1,1,2\n", &options, &format!("a row has one {field}"));
    }
    let plan =
        twinlaw_files::plan("p.csv", b"Char,A,B\nC1,2,1\n", &with_columns(&["upper=A", "upper=B"]), &crate::alone);
    assert!(plan.unwrap_err().cause.contains("a row has one upper"));
}

#[test]
fn a_known_heading_that_an_option_displaces_is_refused() {
    // A further name of the characteristic is read as a detail.
    let single = SINGLE.into_iter().filter(|(field, _)| *field != "characteristic");
    for (field, heading) in single.chain([("value", "Measured"), ("part", "S/N")]) {
        let (file, options) = (format!("Char,Result,A,{heading}\nC1,OK,1,2\n"), with_columns(&[&format!("{field}=A")]));
        assert_refused("a.csv", file, &options, &format!("\"{heading}\" is not read, since --column"));
    }
    let (file, options) = (sheet("First,Measured", "10.01,10.31"), with_columns(&["value=First"]));
    assert_refused("a.csv", &file, &options, "give --column value=\"Measured\" too");
    assert!(!stops(&convert("a.csv", &file, &ignoring("Measured", options.clone()))));
    assert_eq!(convert("a.csv", sheet("First,Measured", "10.01,"), &options).count, 1);
}

#[test]
fn a_second_value_in_one_qif_measurement_is_refused() {
    for second in [
        "<RoughnessAverageValue>9</RoughnessAverageValue>",
        "<MaxStraightness>0</MaxStraightness><MaxFlatness>9</MaxFlatness>",
    ] {
        let measured = crate::qif::measurement("PASS", &format!("<Value>0.01</Value>{second}"));
        let file = crate::qif::file("Flatness", "<ToleranceValue>0.05</ToleranceValue>", &measured);
        assert_refused("a.qif", file, &Options::default(), "the measurement has both");
    }
}
