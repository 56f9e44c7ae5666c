//! Limits that are written as on a drawing.

use serde_json::json;
use twinlaw_files::Options;

use crate::{alone, assert_refused, assert_twins, convert, fields, for_part, ignoring};

fn plan(heading: &str, text: &str) -> Result<String, String> {
    let file = format!("Char No.\t{heading}\n1\t{text}\n");
    let plan =
        twinlaw_files::plan("p.tsv", file.as_bytes(), &Options::default(), &alone).map_err(|error| error.cause)?;
    let line = json!(plan.characteristics[0]);
    Ok(["lower", "upper", "unit"].map(|name| line[name].as_str().unwrap_or("_")).join(" "))
}

#[test]
fn each_form_of_callout_gives_its_limits() {
    for (text, limits) in [
        ("6.40 +/- 0.02", "6.38 6.42 _"),
        ("4X Ø.250 ±.005 in THRU", "0.245 0.255 in"),
        ("R3,0 ±0,2 mm (2 places)", "2.8 3.2 mm"),
        ("Offset -1.5 ± 0.1", "-1.6 -1.4 _"),
        ("30° ±0.5°", "29.5 30.5 deg"),
        ("4.00 ±2.5%", "3.90 4.10 _"),
        ("20 +0.2/-0.1", "19.9 20.2 _"),
        ("20 +0.2 +0.1", "20.1 20.2 _"),
        ("20 0/-0.1", "19.9 20 _"),
        ("20.0 -0.1/-0.3", "19.7 19.9 _"),
        ("20.0 +0.1/0", "20.0 20.1 _"),
        ("7.95 - 8.05", "7.95 8.05 _"),
        ("8.05/7.95", "7.95 8.05 _"),
        ("58-62 HRC", "58 62 HRC"),
        ("1.0 MIN / 2.0 MAX", "1.0 2.0 _"),
        ("0.8 MAX", "_ 0.8 _"),
        ("Wall min. 1.2 mm", "1.2 _ mm"),
        ("Ra ≤ 1.6 µm", "_ 1.6 µm"),
        ("63 Ra", "_ 63 _"),
        ("Ra 3.2", "_ 3.2 _"),
        (".002 TIR", "-0.002 0.002 _"),
        ("Flatness 0.05", "-0.05 0.05 _"),
        ("Planéité 0.05", "-0.05 0.05 _"),
        ("Ebenheit 0,05", "-0.05 0.05 _"),
        ("Length 25.0 mm", "_ _ _"),
        ("Break sharp edges 0.2", "_ _ _"),
        ("Mark per note 3.1", "_ _ _"),
        ("⌖|Ø0.2|A|B|C", "-0.2 0.2 _"),
        ("Position 0.2 M A B", "-0.2 0.2 _"),
        ("Profile 0.4 A B", "0 0.4 _"),
        ("Ø18 H7", "18.000 18.018 mm"),
        ("Ø18.5 H7", "18.500 18.521 mm"),
        ("25 g6", "24.980 24.993 mm"),
        ("40 K7", "39.982 40.007 mm"),
        ("40 P7", "39.958 39.983 mm"),
        ("40 js6", "39.992 40.008 mm"),
        ("M8x1.25-6H", "_ _ _"),
        ("1/4-20 UNC-2B", "_ _ _"),
        ("Anodize per MIL-A-8625", "_ _ _"),
        ("Passivate per AMS 2700-1", "_ _ _"),
        ("No burrs", "_ _ _"),
    ] {
        assert_eq!(plan("Requirement", text).as_deref(), Ok(limits), "{text}");
    }
}

#[test]
fn a_callout_that_could_mean_two_things_is_refused() {
    for text in [
        "10 +0.1",
        "10.0 -0.1",
        "10 mm ±5 µm",
        "10.00 ±5 µm",
        "40% ±5%",
        "0.5 x 45° ±2°",
        "30° ±30'",
        "10 +0.2/0.1",
        "5.0 ±0.1, depth 8.0 ±0.5",
        "Flatness 0.05/25.0",
        "less than 3",
        "Ovalización 0.05",
        "平面度 0.05mm",
        "Épaisseur mini 1.2",
        "900 H7",
        "12 U7",
        "12 j6",
        "1/2 ±1/64",
    ] {
        assert!(plan("Requirement", text).is_err_and(|cause| cause.contains("cannot be read")), "{text}");
    }
    let text = "Char,Requirement,Value\n1,less than 3,4\n";
    assert_refused("a.csv", text, &for_part("P"), "--ignore \"Requirement\"");
    assert_eq!(convert("a.csv", text, &ignoring("requirement", for_part("P"))).count, 1);
    assert_refused("a.csv", "Char,Spec,LSL,USL,Value\n1,5 ±0.1,4.8,5.2,5.15\n", &for_part("P"), "disagrees");
}

#[test]
fn a_description_gives_only_limits_that_are_plain() {
    for (text, limits) in [("Holes 1-4", "_ _ _"), ("Position 2", "_ _ _"), ("Slot 6.0 ±0.1", "5.9 6.1 _")] {
        assert_eq!(plan("Description", text).as_deref(), Ok(limits), "{text}");
    }
}

#[test]
fn results_carry_the_limits_of_their_requirement_and_a_reference_is_optional() {
    let text = "Char,Requirement,Results\n1,6.40 ±0.02,6.5\n2,(12.0),12.3\n";
    assert_eq!(fields(&convert("a.csv", text, &for_part("P")), "value lower upper"), ["6.5 6.38 6.42", "12.3 _ _"]);
    let plan = twinlaw_files::plan("a.csv", text.as_bytes(), &Options::default(), &alone).unwrap();
    assert_eq!(Vec::from_iter(plan.characteristics.iter().map(|line| line.required)), [true, false]);
}

#[test]
fn a_number_beside_unknown_words_is_refused_once_a_value_would_be_held_against_it() {
    let file = |result| format!("Char,Requirement,Result,Status\n1,Rugosité 3,{result},Pass\n");
    assert_refused("a.csv", file("4"), &for_part("P"), "cannot be read");
    assert_eq!(convert("a.csv", file("OK"), &for_part("P")).count, 1);
}

#[test]
fn each_gauge_in_a_list_gets_the_value() {
    let text = "Char;Value;Gauge\n1;4;G-3, G-7\n2;5;Caliper, 150 mm\n";
    let patches = convert("a.csv", text, &for_part("P"));
    assert_eq!(fields(&patches, "value sample gauge"), ["4 gauge 2 G-7", "4 _ G-3", "5 _ Caliper, 150 mm"]);
}

#[test]
fn a_pass_does_not_hide_limits_in_a_form_that_is_not_known() {
    let file = |text| format!("Char;Requirement;Result;Status\n1;{text};7;Pass\n");
    for text in
        ["4 bis 6", "LSL 4.9 USL 5.1", "5.0 (0.1)", "Flatness 0.05 over 100 mm", "Rq1.6", "Per ISO 6508 38-43 HRC"]
    {
        assert_refused("a.csv", file(text), &for_part("P"), "cannot be read");
    }
    for text in ["Ø7.0", "Depth 7 mm", "M8x1.25-6H", "2X 0.5 x 45°", "Hardness per AMS 2759"] {
        assert_eq!(convert("a.csv", file(text), &for_part("P")).count, 1, "{text}");
    }
    assert_refused("a.csv", "Char,Nominal,+Tol (µm),-Tol (µm),Value\n1,10,5,-5,10.5\n", &for_part("P"), "its unit");
}

#[test]
fn limits_in_a_name_a_negative_zone_and_trouble_in_other_words_stop_the_part() {
    for (text, bad, good) in [
        ("Char,Value,Status\nBore 10 ±0.05,@,Pass\n", "10.2", "10.0"),
        ("Char,Value,Status\n@,3,Pass\n", "Flatness 0.05", "Position 2"),
        ("Char,Requirement,Value\n1,Runout 0.05,@\n", "-0.09", "-0.04"),
        ("Char,Nominal,+Tol,-Tol,Value\n1,0,0.1,,@\n", "-0.3", "0.05"),
        ("Char,Description,Upper,Value\n1,@,0.1,-0.3\n", "Flatness of face A", "Radial offset"),
        ("Char,Lower,Upper,Value,Status\n1,1,2,1.5,Pass\n1,,,1.6,Pass\n1,,,@,Pass\n2,,,9,Pass\n", "3", "1.7"),
        ("Char,Upper,Value\nRunout B,0.1,@\n", "-0.3", "-0.1"),
        ("Char,Status,Comment\n1,Pass,@\n", "check failed", "check for burrs"),
        ("Char,Status,Comment\n1,Pass,@\n", "n.i.O.", "i.O."),
        ("Char,Status,Comment\n1,Pass,@\n", "outside tolerance", "outside diameter"),
    ] {
        assert_twins("a.csv", text, bad, good);
    }
    // This may be a name or a zone, so a value that only the zone would fail is neither passed nor failed.
    assert_refused("a.csv", "Char,Value,Status\nPosition 1.2,3,Pass\n", &for_part("S1"), "--ignore");
    assert_twins("a.csv", "Char,Value,Status\nPosition 1.2,1.1,@\n", "Fail", "Pass");
    let dfq = "K0100 1\nK1201 CMM\nK1802 @\nK2001/1 A\nK2111/1 2\nK2401/1 probe\nK0001/1 1.5\n";
    assert_twins("a.dfq", dfq, "gesperrt", "frei");
    // The shop's field is a remark, so it is recorded too.
    for (text, remark) in [("@", "flag _"), ("frei", "note _")] {
        let patches = convert("a.dfq", dfq.replace('@', text), &for_part("P"));
        assert_eq!(fields(&patches, "kind gauge"), ["measure CMM", "measure probe", remark]);
    }
}
