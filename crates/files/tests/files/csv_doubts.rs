//! Whatever in a table bears on conformance or identity is read, or refuses the file.

use twinlaw_files::{BlankTolerance, Options};

use crate::{alone, assert_refused, assert_twins, convert, fields, for_part, ignoring, stops};

#[track_caller]
fn read(text: &str, names: &str) -> Vec<String> {
    fields(&convert("a.csv", text, &for_part("S1")), names)
}

#[track_caller]
fn refused(text: &str, message: &str) {
    assert_refused("a.csv", text, &for_part("S1"), message);
}

fn with_column(column: &str, part: &str) -> Options {
    Options { columns: vec![column.parse().unwrap()], ..for_part(part) }
}

#[test]
fn any_column_can_stop_a_part_whose_value_is_good() {
    for (heading, bad, good) in [
        ("Accept/Reject", "Reject", "Accept"),
        ("Conforms?", "N", "Y"),
        ("Disposition", "Scrap", "Accepted"),
        ("Pass/Fail,Status", "Pass,NOK", "Pass,OK"),
        ("Accept,Reject", ",X", "yes,"),
        ("OutTol", "0.004", "0.000"),
        ("NCR #", "NC-4471", "N/A"),
        ("Min,Max", "4.95,5.30", "4.95,5.05"),
        ("Measured Min", "4.70", "4.95"),
        ("Comments", "cracked at the edge", "no cracks or burrs"),
        ("Remark", "hole no 3 cracked", "burr free"),
        ("Notes", "gauge out of calibration", "measured after rework"),
    ] {
        assert_twins("a.csv", &format!("Char,Lower,Upper,Value,{heading}\npin,4.9,5.1,5.0,@\n"), bad, good);
    }
}

#[test]
fn limits_are_read_however_the_table_gives_them() {
    for (text, bad, good) in [
        ("Char,Nominal,+Tol %,-Tol %,Value\nweb,4.00,10,-10,@\n", "4.41", "4.40"),
        ("Char,Nominal,±,Value\nweb,4.00,10%,@\n", "3.59", "3.60"),
        ("Char,Nominal,Tolerance,Value\nweb,4.00,+0.1/-0.2,@\n", "4.15", "3.85"),
        ("Char,Nominal,Tol,Value\npin,6,h7,@\n", "6.001", "5.990"),
        ("Char,Requirement,+Tol,-Tol,Results\n1,Ø4.00,0.1,-0.1,@\nEnd of report\n", "4.2", "4.0"),
        ("Char No.,Characteristic,Value,Note\n1,web,@,max 4.1\n", "4.2", "4.0"),
        ("Char,Min Limit,Max Limit,Value\nweb,3.9,4.1,@\n", "4.2", "4.0"),
        ("Char,Nominal,+Tol,Bonus,Value\npos,0,0.2,0.05,@\n", "0.26", "0.24"),
        ("Char,Nominal,+Tol,-Tol,Bonus,Value\nhole,5,0.1,-0.1,0.2,@\n", "5.2", "5.1"),
        ("Char,Nominal,+Tol,Value,Min,Max\nform,0,0.2,0.1,@,0.05\n", "-0.3", "-0.05"),
        ("Char,Requirement,Results\n1,4X Ø5.0 ±0.1,@\n", "4.95 - 5.15", "4.95 - 5.05 mm"),
        ("Char,Lower,Upper,Value\npin,4.9,5.1,5.0\npin,4.9,5.1,@\n", "", "5.0"),
    ] {
        assert_twins("a.csv", text, bad, good);
    }
}

#[test]
fn rows_around_the_table_can_stop_a_part() {
    let table = "Char,Lower,Upper,Value\npin,4.9,5.1,5.0\n";
    for (text, bad, good) in [
        (format!("Serial No.,S1\nOverall Result,@\n\n{table}"), "FAIL", "PASS"),
        (format!("Result,@\n,,,\nCustomer,Aerolux\n{table}"), "FAIL", "PASS"),
        (format!("Serial: S1,,Result: @\n{table}"), "NOK", "OK"),
        (format!("Serial,Operator,Status\nS1,ana,@\n{table}"), "Rejected", "Accepted"),
        (format!("{table}\nOut of tolerance,@\n"), "2", "0"),
        (format!("{table}Final Result,@,,\n"), "Fail", "Pass"),
        (format!("Comment,@\n{table}"), "Do not ship", "Second shift"),
    ] {
        assert_twins("a.csv", &text, bad, good);
    }
}

#[test]
fn a_label_names_the_part_of_the_table_below_it() {
    let block = |serial: &str, unit: &str| format!("Serial Number:,{serial}\nUnits,{unit}\nChar,Value\npin,5\n\n");
    let two = block("S1", "mm") + &block("S2", "in");
    assert_eq!(fields(&convert("a.csv", &two, &Options::default()), "part unit"), ["S1 mm", "S2 in"]);
    refused(&block("S2", "mm"), "the serial is \"S2\", but --part is \"S1\"");
    assert_refused("a.csv", block("1", "mm"), &for_part("SN-11"), "--rename");
    assert_eq!(convert("a.csv", block("11", "mm"), &for_part("PN-4/SN-11")).count, 1);
    assert_refused("a.csv", format!("{two}Result,FAIL\n"), &Options::default(), "line 11: this tells of a failure");
    refused("Char,Lower,Value\npin,4,5\nSerial,S2\n", "line 3: this label may be for the rows above it or below it");
    refused("Serial,S2\nSerial,Char,Value\nS1,pin,5\n", "a label above says \"S2\"");
    refused("Report for SN 2\nChar,Value\npin,5\n", "line 1: \"Report for SN 2\" may bear on the results");
    refused("All dimensions in inches\nChar,Value\npin,5\n", "may bear on the results");
    refused("Part ID,S2\nChar,Value\npin,5\n", "the serial is \"S2\"");
    refused("Part,S2\nChar,Value\npin,5\n", "a label above says \"S2\", but --part is \"S1\"");
    assert_eq!(read("Part,Hub\nChar,Value\npin,5\n", "part"), ["S1"]);
    assert_refused("a.csv", "P/N,HUB-2\nChar,Value\npin,5\n", &for_part("HUB-3/S1"), "the part number is \"HUB-2\"");
    refused("rod;9.5\nChar,Value\npin,5\n", "looks like results outside a table");
    assert_refused("a.csv", "Char,Value\npin,5\n", &with_column("gauge=Lehre", "S1"), "no column has the heading");
    let foreign = "Werkstück,S1\nChar,Value\npin,5\n";
    refused(foreign, "line 1: the label \"Werkstück\" is not known");
    assert_eq!(fields(&convert("a.csv", foreign, &with_column("part=Werkstück", "{serial}")), "part"), ["S1"]);
}

#[test]
fn a_second_header_applies_to_the_rows_below_it() {
    let text = "Char,Value [mm],Upper [mm]\npin,5,6\n\nLengths\nChar,Upper (inch),Value (inch)\nrod,2,3\n";
    assert_eq!(read(text, "characteristic value upper unit"), ["pin 5 6 mm", "rod 3 2 inch"]);
}

#[test]
fn a_column_that_is_not_known_refuses_the_file_once_it_holds_anything() {
    let text = "Char,Value,Befund\npin,5,\nrod,6,Riss\n";
    refused(text, "line 3: a column that is not known could bear on the results: \"Befund\"");
    assert!(!stops(&convert("a.csv", text, &ignoring("befund", for_part("S1")))));
    assert!(stops(&convert("a.csv", text, &with_column("failed=Befund", "S1"))));
    assert_eq!(read("Char,Value,Befund\npin,5,\n", "value"), ["5"]);
    refused("Char,Value,Class\npin,5,NOK\n", "\"NOK\" looks like a verdict");
    refused("Char,,Value\npin,FAIL,5\n", "--ignore \"column 2\"");
    refused("Char,Value,Value B\npin,5,9\n", "\"Value B\"");
}

#[test]
fn features_and_axes_are_kept_apart() {
    let holes = |rows: &str| read(&format!("Characteristic,Location,Value\n{rows}"), "characteristic sample");
    assert_eq!(holes("pin,left,1\npin,right,2\npin,left,3\n"), ["pin left", "pin right", "pin left/2"]);
    // So a later file with only the other feature cannot answer the rework of the first.
    assert_eq!(holes("pin,right,2\n"), ["pin right"]);
    assert_eq!(read("Dim,Axis,Meas\nL1,X,1\nL1,Y,2\nD2,M,3\n", "characteristic sample"), ["L1.X _", "L1.Y _", "D2 _"]);
    refused("Char,Value,Note\npin,1.0,front\npin,2.0,rear\n", "differ in \"Note\"");
    let described = "Char,Description,Value\npin,front,1\npin,rear,2\n";
    refused(described, "line 3: this row and line 2 differ in \"Description\"");
    assert_eq!(
        fields(&convert("a.csv", described, &with_column("feature=Description", "S1")), "sample"),
        ["front", "rear"]
    );
    let plan = "Char,Hole,Lower,Upper\npin,A,1,2\npin,B,1,2\n";
    let error = twinlaw_files::plan("p.csv", plan.as_bytes(), &Options::default(), &alone).unwrap_err();
    assert!(error.cause.contains("--column axis=\"Hole\""), "{error}");
}

#[test]
fn two_pieces_never_complete_each_other() {
    for heading in ["Cavity", "Lot No.", "Rev", "partnb"] {
        refused(&format!("{heading},Char,Value\n1,pin,5\n2,rod,6\n"), "may be of different pieces");
    }
    refused("Part ID,S/N,Char,Value\n7,S1,pin,5\n8,S1,rod,6\n", "may be of different pieces");
    refused("Lot,7\nChar,Upper,Value\npin,9,5\nLot,8\nChar,Value\nrod,6\n", "may be of different pieces");
}

#[test]
fn numbers_that_contradict_each_other_or_could_mean_two_things_are_refused() {
    refused("Char,Value,Min,Max\npin,5,4,6\n", "\"Min\" may be a limit or a measured value");
    refused("Char,Nominal,±,Value,Dev\npin,5,0.1,5.0,0.3\n", "the deviation is out of tolerance");
    refused("Char,Nominal,Lower,Value\npin,5,-0.1,3\n", "looks like an offset");
    refused("Char,Lower (%),Upper (%),Value\npin,-5,5,3\n", "the columns are in percent and in another unit");
    refused("Char,Nominal,±,Unit,Value\nmix,40,5%,%,44\n", "may be no share of the nominal");
    refused("Char,Value (mm),Unit\npin,5,in\n", "different units, in and mm");
    refused("Char,Requirement,Results\npin,5 ±0.1 mm,5.0 in\n", "different units, in and mm");
    refused("Char,Nominal,+Tol,Tol,Value\npin,5,0.1,0.1,3\n", "looks like a limit, but not which");
    refused("Char,Value\npin,5\nTotal,5\n", "line 3: this looks like a row of totals");
    refused("Char,Value,Note\npin,5,95\n", "a number with a comma needs quotation marks");
    refused("Char,Value,Note\npin,5.0", "the row has 2 cells");
    refused("Char,Value,Status\npin,5.0\n", "the row has 2 cells");

    let blank = "Char,Nominal,+Tol,-Tol,Value\npin,5,0.1,,4.2\n";
    refused(blank, "--blank-tolerance");
    assert_eq!(read(&blank.replace("4.2", "5.05"), "upper"), ["5.1"]);
    for (meaning, is_bad) in [(BlankTolerance::Zero, true), (BlankTolerance::Open, false)] {
        assert_eq!(
            stops(&convert("a.csv", blank, &Options { blank_tolerance: Some(meaning), ..for_part("S1") })),
            is_bad
        );
    }
}
