//! Free text that contradicts a passing result stops the part, and the text of ordinary forms does not.

use crate::names::assert_only_refused;
use crate::{assert_twins, convert, for_part, stops};

#[track_caller]
fn assert_all(template: &str, fillings: &[&str], is_bad: bool) {
    for filling in fillings {
        let patches = convert("a.csv", template.replace('@', filling), &for_part("S1"));
        assert_eq!(stops(&patches), is_bad, "{filling}\n{}", patches.json_lines);
    }
}

#[test]
fn a_description_that_reports_a_bad_state_is_refused_and_one_that_names_a_check_is_not() {
    let reports =
        ["cracked", "Flange (cracked)", "hole no 3 damaged", "crack found at the root", "edge chipped", "NOK, see tag"];
    let checks = [
        "Crack test",
        "Burr height",
        "Scratch depth",
        "Hold-down hole",
        "Repair bush bore",
        "Bent tab angle",
        "Sharp edges broken",
        "Must not be cracked",
        "Reject if cracked",
        "Check for damaged threads",
        "No cracked, chipped or missing teeth",
        "No leaks detected",
        "Marking present",
    ];
    for heading in ["Description", "Location", "Type"] {
        let template = format!("Char,{heading},Lower,Upper,Value,Status\n7,\"@\",1.9,2.1,2.0,Pass\n");
        reports.iter().for_each(|text| assert_only_refused("a.csv", &template.replace('@', text), text));
        assert_all(&template, &checks, false);
    }
}

#[test]
fn a_value_in_a_remark_is_held_to_the_limits() {
    let template = "Char,Lower,Upper,Unit,Value,Comment\nweb,1.9,2.1,mm,2.0,\"@\"\n";
    let failing = [
        "actual 2.5",
        "Act.: 2,5",
        "re-measured 25 mm",
        "reading was 0.2",
        "2.5",
        "2.15 at the far end",
        "other side 1.85mm",
        "measured 2.0 and 2.3",
    ];
    let harmless =
        ["actual 2.05", "measured 3 times", "measured at 20.5 °C", "rev 2.5", "per section 3.2", "probe 3.0", "4X"];
    // These fail nothing, but nor can they be checked.
    for unread in [
        "actual 0.079 inch",
        "nominal 2.2",
        "measured 02.03.2026",
        "measured 2026-03-02",
        "gauge G2.5",
        "cycle time 45.5",
        "was 2.2 ±0.1 in rev A",
    ] {
        let patches = convert("a.csv", template.replace('@', unread), &for_part("S1"));
        assert_eq!(crate::fields(&patches, "code"), ["_", "unread-remark"]);
    }
    assert_all(template, &failing, true);
    assert_all(template, &harmless, false);
}

#[test]
fn with_no_limits_a_remark_may_not_give_another_value_than_the_one_that_a_plan_will_judge() {
    assert_twins("a.csv", "Char,Value,Comment\nweb,2.0,actual @\n", "2.5", "2.00");
    assert_twins("a.csv", "Char,Result,Comment\nweb,Pass,@\n", "actual 2.5", "by eye");
}

#[test]
fn a_count_of_what_must_not_be_there_is_refused() {
    for (template, text) in [
        ("Char,Value,Status\nNo cracks,@,Pass\n", "No cracks"),
        ("Char,Value\nBurr free,@\n", "Burr free"),
        ("Char,Requirement,Value,Status\n4,Free of pores and scratches,@,OK\n", "Free of pores and scratches"),
        ("Char,Description,Value,Status\n4,without leaks,@,OK\n", "without leaks"),
    ] {
        assert_only_refused("a.csv", &template.replace('@', "2"), text);
        assert_all(template, &["0"], false);
    }
    let ordinary = [
        "Bore,no burrs,10.02",
        "No. of holes,,4",
        "No of defects,,2",
        "Burr height,,0.05",
        "Free length,,40",
        "5,Missing teeth,0",
    ];
    assert_all("Char,Description,Value,Status\n@,Pass\n", &ordinary, false);
}

#[test]
fn the_other_formats_are_read_alike() {
    let head = "K0100 1\nK1001 PN\nK2001/1 7\n";
    for (rest, bad, good, text) in [
        ("K2002/1 @\nK0001/1 2\n", "web, cracked", "crack length", "web, cracked"),
        ("K2002/1 No cracks\nK0001/1 @\n", "2", "0", "No cracks"),
    ] {
        assert_only_refused("a.dfq", &format!("{head}{}", rest.replace('@', bad)), text);
        assert!(!stops(&convert("a.dfq", format!("{head}{}", rest.replace('@', good)), &for_part("S1"))));
    }
    assert_twins("a.dfq", &format!("{head}K2110/1 1.9\nK2111/1 2.1\nK0001/1 2\nK0009/1 actual @\n"), "2.5", "2.1");
}
