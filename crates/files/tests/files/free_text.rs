//! A failure, a value or a gauge is heard in each place that can hold free text, and ordinary names are not.

use crate::every_cell::QIF;
use crate::{alone, assert_refused, convert, for_part, ignoring, stops};

pub const TABLE: &str = "Char,LSL,USL,Value,Gauge\nC1,9.9,10.1,10.0,G-71\n";
pub const DFQ: &str = "K0100 1\nK2001/1 C1\nK2110/1 9.9\nK2111/1 10.1\nK2401/1 G-71\nK0001/1 10.0\n";

pub fn column(heading: &str) -> String {
    format!("Char,LSL,USL,Value,Gauge,{heading}\nC1,9.9,10.1,10.0,G-71,\"@\"\n")
}

pub fn qif(before: &str, added: &str) -> String {
    QIF.replace(before, &format!("{added}{before}"))
}

pub fn remarks() -> Vec<String> {
    let partial = "<PartialInspection><ReasonForPartialInspection>@</ReasonForPartialInspection></PartialInspection>";
    let mut files = vec![
        column("Comment"),
        format!("Note: @\n{TABLE}"),
        qif("</InspectionTraceability>", partial),
        qif("<Name>C1", "<Attributes><AttributeStr name='Note' value='@'/></Attributes>"),
    ];
    files.extend(["K0009", "K1900", "K2900", "K2901"].map(|key| format!("{DFQ}{key}/1 @\n")));
    files
}

pub fn names() -> Vec<String> {
    let mut files = Vec::from(["Operation", "Lot", "Description", "Program"].map(column));
    files.extend(["Operation", "Lot", "Approved by", "Program"].map(|label| format!("{label}: @\n{TABLE}")));
    files.extend(["K0006", "K1002", "K2002", "K2311"].map(|key| format!("{DFQ}{key}/1 @\n")));
    files.push(qif("</InspectionTraceability>", "<LotNumber>@</LotNumber>"));
    files
}

/// A text is heard if it refuses the file or stops the part.
#[track_caller]
pub fn assert_heard(files: &[String], texts: &[&str], is_heard: bool) {
    let all = files.iter().flat_map(|file| texts.iter().map(|text| file.replace('@', text)));
    let wrong = all.filter(|file| {
        let patches = twinlaw_files::patches("a", file.as_bytes(), &for_part("S1"), &alone);
        patches.ok().is_none_or(|patches| stops(&patches)) != is_heard
    });
    assert_eq!(Vec::from_iter(wrong), [""; 0]);
}

#[test]
fn each_remark_is_searched_alike() {
    let failures = [
        "bad",
        "NotOK",
        "N.O.K.",
        "O.O.T.",
        "OutTol",
        "no thread - part scrapped",
        "no thread so scrapped",
        "check shows crack",
        "pin does not fit",
        "bore too small",
        "C1 actual 10.5",
    ];
    assert_heard(&remarks(), &failures, true);
    let ordinary = ["no visible damage", "no nicks or burrs", "check for cracks", "after rework", "not applicable"];
    assert_heard(&remarks(), &ordinary, false);
}

#[test]
fn a_field_for_a_name_may_not_hold_a_failure() {
    assert_heard(&names(), &["MRB hold", "on hold", "aborted", "quarantine", "sent to scrap"], true);
    let ordinary =
        ["Crack test", "Hold-down bracket", "Deburr", "Repair bush", "A. Ng", "Pass/Fail", "Plug gauge M8-6H"];
    assert_heard(&names(), &ordinary, false);
}

#[test]
fn a_gauge_that_is_not_recorded_is_heard_wherever_it_is_named() {
    let texts = ["Bore (gauge G-7)", "measured with G-7", "micrometer no. 12", "per WI-12 with gauge G-7"];
    assert_heard(&[remarks(), names(), vec![column("Method")]].concat(), &texts, true);
    assert_heard(&[column("Method")], &["per WI-12 with scope 1042"], true);
    assert_heard(&[column("Method")], &["per ASTM E 1417 rev 3"], false);
    assert_heard(
        &[column("Description"), format!("Note: @\n{TABLE}"), format!("{DFQ}K1900 @\n")],
        &["gauge G-71", "pin gauge 0.25"],
        false,
    );
    let attribute = qif("<Name>C1", "<Attributes><AttributeStr name='Gauge' value='G-7'/></Attributes>");
    assert_refused("a.qif", attribute, &for_part("S1"), "--ignore \"Gauge\"");
}

#[test]
fn a_design_may_have_a_code_and_the_advice_for_a_title_works() {
    for label in ["Description: M8 bolt", "Part Description,Bracket 7075-T6", "Name: Rib 4821"] {
        assert_eq!(convert("a.csv", format!("{label}\n{TABLE}"), &for_part("S1")).count, 1);
    }
    for title in ["Inspection of 2026", &"Report 2026 of the line".repeat(5)] {
        let file = format!("Title: {title}\n{TABLE}");
        let shown = &title[..title.len().min(80)];
        assert_refused("a.csv", &file, &for_part("S1"), &format!("--ignore \"{shown}\""));
        assert_eq!(convert("a.csv", &file, &ignoring(shown, for_part("S1"))).count, 1);
    }
}
