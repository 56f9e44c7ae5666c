//! Where numbers can be read in two ways, the file is refused. Where they can be read in one, they are judged.

use serde_json::json;
use twinlaw_files::Options;

use crate::{alone, assert_refused, assert_twins, convert, fields, for_part, ignoring, stops};

#[track_caller]
fn refused(text: &str, message: &str) {
    assert_refused("a.csv", text, &for_part("S1"), message);
}

fn plan(text: &str) -> Result<Vec<String>, String> {
    let plan = twinlaw_files::plan("p.csv", text.as_bytes(), &Options::default(), &alone).map_err(|it| it.cause)?;
    let words =
        |line| ["lower", "upper", "required"].map(|name| json!(line)[name].to_string().replace('"', "")).join(" ");
    Ok(plan.characteristics.iter().map(words).collect())
}

#[test]
fn a_bare_min_and_max_are_neither_taken_for_limits_nor_for_values() {
    let text = "Char,Min,Max,Actual\nC1,9.74,10.31,10.02\n";
    for text in [
        text,
        "Char,Nominal,+Tol,-Tol,Min,Max,Actual\nC1,0,0.05,,0,0.05,\n",
        "Char,Nominal,Tolerance,Min,Max,Actual\nC1,,,7.95,8.05,\n",
        "Char,Nominal,Tolerance,Min,Max,Actual\nC1,,,7.95,8.05,8.00\n",
        "Char,Nominal,±,Min,Max,Actual\nC1,8,0.1,7.95,8.05,\n",
    ] {
        refused(text, "line 2: \"Min\" may be a limit or a measured value; give --column lower=\"Min\"");
    }
    for (columns, read) in [
        (["lower=Min", "upper=Max"], &["10.02 10.31"][..]),
        (["min=Min", "max=Max"], &["10.02 _", "9.74 _", "10.31 _"]),
    ] {
        let options = Options { columns: columns.map(|it| it.parse().unwrap()).into(), ..for_part("S1") };
        assert_eq!(fields(&convert("a.csv", text, &options), "value upper"), read);
    }
    assert_eq!(plan("Char,Nominal,Min,Max\nC1,10,9.9,10.1\n").unwrap(), ["9.9 10.1 true"]);
    assert!(plan("Char,Nominal,±,Min,Max\nC1,,,9.9,10.1\n").unwrap_err().contains("may be a limit"));
}

#[test]
fn limits_that_may_be_offsets_are_refused() {
    let file = |cells| format!("Char,Nominal,Upper Limit,Lower Limit,Measured\nC1,{cells},0.03\n");
    for cells in ["0.100,0.050,-0.050", "10,0.05,-0.05", "0.1,0.2,-0.2", "0.100,0.050,0", "0.100,0.050,", "-5,0.1,-0.1"]
    {
        refused(&file(cells), "looks like an offset");
    }
    for cells in ["25,24.993,24.980", "0,0.05,-0.05", "1,3,-1", "10,10.1,", "10,,5"] {
        assert_eq!(convert("a.csv", file(cells), &for_part("S1")).count, 1, "{cells}");
    }
}

#[test]
fn a_tolerance_that_may_be_in_a_smaller_unit_is_refused() {
    for text in ["45° ±30′", "45° ±30’", "45° ±30 arcmin", "25 ±50 µm", "25 +5/-5 µm", "25 ±5 µ", "5 ±50 mV"]
    {
        assert!(
            plan(&format!("Char,Requirement\n1,{text}\n")).is_err_and(|it| it.contains("cannot be read")),
            "{text}"
        );
    }
    let plain = plan("Char,Requirement\n1,25 µm ±5 µm\n2,30° ±1 TYP\n3,50 ±5 Nm\n");
    assert_eq!(plain.unwrap(), ["20 30 true", "29 31 true", "45 55 true"]);
}

#[test]
fn a_word_beside_a_nominal_is_read_with_it() {
    for heading in ["Tolerance", "Note", "Description"] {
        assert_twins("a.csv", &format!("Char,Nominal,{heading},Actual,Result\n1,0.030,MAX,@,Pass\n"), "0.045", "0.02");
        assert_twins("a.csv", &format!("Char,Nominal,{heading},Actual,Result\n1,1.200,Min.,@,Pass\n"), "1.05", "1.3");
    }
    refused("Char,Requirement,Lower,Value\n1,less than 3,0,9\n", "cannot be read");
    refused("Char,Nominal,Tolerance,Actual,Result\n1,0.030,or less,0.045,Pass\n", "--ignore \"Tolerance\"");
    let lines = plan("Char,Nominal,Tolerance\n1,0.03,MAX\n2,12.0,BASIC\n3,30.0,REF\n");
    assert_eq!(lines.unwrap(), ["null 0.03 true", "null null false", "null null false"]);
}

#[test]
fn a_thread_is_no_range() {
    assert_eq!(plan("Char,Requirement\n1,#10-32 UNF\n2,.250-20 UNC\n3,10-32UNJF\n").unwrap(), ["null null true"; 3]);
}

#[test]
fn numbers_in_words_show_the_decimal_mark_too() {
    for rows in ["1;10,00 ±0,05\n2;min. 1.200 N\n", "1;10.00 ±0.05\n2;min. 1,200 N\n"] {
        assert!(plan(&format!("Char;Requirement\n{rows}")).unwrap_err().contains("--decimal"), "{rows}");
    }
    refused("Char;Value\n1;10,02 mm\n2;1.200\n", "--decimal");
    assert_eq!(plan("Char;Requirement\n1;Mark per note 3.1\n2;12,700 ±0,010\n").unwrap()[1], "12.690 12.710 true");
}

#[test]
fn a_deviation_is_always_checked() {
    for text in [
        "Char,Nominal,+Tol,-Tol,Deviation (mm),Status\nC1,10,0.1,-0.1,@,OK\n",
        "Char,Requirement,Actual,Deviation\nC1,Flatness 0.05,0.02,@\n",
        "Char,Lower,Upper,Actual,Deviation\nC1,9.9,10.1,10.02,@\n",
        "Char,Nominal,Actual,Deviation\nC1,10,10.02,@\n",
    ] {
        refused(&text.replace('@', "0.30"), "the deviation is out of tolerance");
        refused(&text.replace('@', "0.30 over"), "is not a number");
        assert!(!stops(&convert("a.csv", text.replace('@', "0.02"), &for_part("S1"))));
    }
    refused("Char,Upper,Actual,Deviation\nC1,9,1,1\nC2,0.05,,0.30\n", "line 3: the deviation is out of tolerance");
    refused("Char,Upper,Actual,Deviation\nC1,9,1,1\nC2,0.05,,0.01\n", "line 3: the deviation is the row's only");
    refused("Char,Nominal,±,Actual (mm),Dev (µm)\nC1,10,0.1,10,300\n", "another unit");
}

#[test]
fn a_bonus_widens_only_a_zone() {
    let file = |requirement: &str| format!("Char,Requirement,Actual,Bonus\n7,{requirement},0.3,0.2\n");
    refused(&file("Ø0.2 MAX"), "--ignore \"Bonus\"");
    refused("Char,Nominal,+Tol,-Tol,Actual,Bonus\n7,0,0.2,-0.2,0.3,0.2\n", "--ignore \"Bonus\"");
    assert_eq!(fields(&convert("a.csv", file("Ø0.4 MAX"), &for_part("S1")), "upper"), ["0.4"]);
    assert_eq!(fields(&convert("a.csv", file("Position 0.2"), &for_part("S1")), "upper"), ["0.4"]);
}

#[test]
fn limits_in_a_name_are_kept_or_refuse_a_value_that_they_would_fail() {
    for (text, bad, good) in [
        ("Char,Value,Status\nWall 1.2 MIN,@,OK\n", "0.9", "1.3"),
        ("Char,Lower,Value\nBurr 0.2 MAX,0,@\n", "0.9", "0.1"),
        ("Char,Value,Status\nBore 12 H7,@,OK\n", "12.3", "12.01"),
        ("Char,Value,Status\nRa 1.6,@,OK\n", "3.2", "0.8"),
        ("Char,Value,Status\nRa1.6,@,OK\n", "3.2", "0.8"),
        ("Char,Value,Status\nØ12H7,@,OK\n", "12.3", "12.01"),
        ("Char No,Characteristic,Value,Status\n1,Bore 10 ±0.05,@,OK\n", "10.3", "10"),
        ("Balloon,Dimension,Value,Status\n1,10.00 ±0.05,@,OK\n", "10.3", "10"),
    ] {
        assert_twins("a.csv", text, bad, good);
    }
    for (name, file, limits) in [
        ("a.csv", "Char,Value,Status\n@,8.3,OK\n", "Bore 7.95 - 8.05"),
        ("a.csv", "Char,Value,Status\n@,3,OK\n", "Position 1.2"),
        ("a.csv", "Char,Lower,Upper,Value\n@,9,11,10.3\n", "Bore 10 ±0.05"),
        ("a.csv", "Char,Value,Status\n@,0.3,OK\n", "Wall>1.2"),
        ("a.csv", "Char,Value,Status\n@,12,OK\n", "Bore 9.9 bis 10.1"),
        ("a.csv", "Char,Description,Value,Status\n1,@,40,OK\n", "Hardness 58-62 HRC"),
        ("a.csv", "Char,Upper,Value,Note\nweb,5,4.2,@\n", "max 4.1"),
        ("a.dfq", "K0100 1\nK2001/1 @\nK0001/1 0.9\n", "Wall 1.2 MIN"),
        ("a.qif", &crate::every_cell::QIF.replace("C1", "@"), "Bore 10.01 MAX"),
    ] {
        let file = file.replace('@', limits);
        assert_refused(name, &file, &for_part("S1"), &format!("--ignore {limits:?}"));
        let kinds = fields(&convert(name, &file, &ignoring(limits, for_part("S1"))), "kind");
        // A remark is always recorded.
        assert_eq!(kinds, if file.contains("Note") { &["measure", "note"][..] } else { &["measure"] }, "{file}");
    }
    assert_eq!(plan("Char,Description\nWall 1.2 MIN,web\n").unwrap(), ["1.2 null true"]);
}
