use twinlaw_files::Options;

use crate::{assert_refused, convert, fields, for_part};

pub const HEAD: &str = "K0100 2\r\nK1001/1 PN-9\r\nK2142/0 mm\r\n\
    K2001/1 bore\r\nK2110/1 7.9\r\nK2111/1 8.1\r\nK2401/1 G-3\r\n\
    K2001/2 depth\r\nK2101/2 20\r\nK2112/2 -0,05\r\nK2113/2 0.10\r\n";

#[track_caller]
pub fn read(rest: &str, names: &str) -> Vec<String> {
    let has_serial = rest.contains("K0014") || rest.contains("K1014");
    let options = if has_serial { Options::default() } else { for_part("{number}") };
    fields(&convert("a.dfq", format!("{HEAD}{rest}"), &options), names)
}

#[track_caller]
pub fn refused(rest: &str, message: &str) {
    assert_refused("a.dfq", format!("{HEAD}{rest}"), &Options::default(), message);
}

#[test]
fn every_notation_gives_the_same_values() {
    for values in [
        "K0001/1 8.10\nK0014/1 S1\nK0001/2 20.2\nK0014/2 S1\nK0001/1 7.95\nK0014/1 S2\n",
        "K0001/1 8.10\nK0001/2 20.2\nK0014/0 S1\nK0001/1 7.95\nK0014/0 S2\n\x1a",
        "K0001/1/1 8.10\nK0001/2/1 20.2\nK0001/1/2 7.95\nK0014/1/2 S2\nK0014/1/1 S1\nK0014/2/1 S1\n",
        "K0001 8.10\x0f20.2\nK0014 S1\x0fS1\nK0001 7.95\nK0014 S2\n",
        "8.10E+0000\x140\x0f2.02E+0001\x140\nK0014/0 S1\n7,95\x140\x0f0\x14255\nK0014/0 S2\n",
    ] {
        assert_eq!(
            read(values, "part characteristic sample value unit lower upper gauge"),
            ["S1 bore _ 8.10 mm 7.9 8.1 G-3", "S1 depth _ 20.2 mm 19.95 20.10 _", "S2 bore _ 7.95 mm 7.9 8.1 G-3"],
            "{values:?}"
        );
    }
}

#[test]
fn without_serials_each_part_number_is_a_part() {
    let text = format!("{HEAD}K0001/1 8\nK0001/1 8.2\nK1001/2 PN-10\nK2001/3 bore\nK0001/3 5\n");
    let patches = convert("a.dfq", &text, &Options::default());
    assert_eq!(fields(&patches, "part sample upper"), ["PN-9 _ 8.1", "PN-9 2 8.1", "PN-10 _ _"]);
    assert_eq!(patches.warnings[0], "a.dfq line 12: no serial number, so the part is \"PN-9\"");
    let single = text.replace("K0001/1 8.2\n", "");
    assert_refused("a.dfq", single, &Options::default(), "a.dfq line 12: the file has no serial number");
    assert_refused("a.dfq", &text, &for_part("P"), "different parts");
}

#[test]
fn a_serial_spreads_only_where_there_is_no_other() {
    assert_eq!(read("K1014/1 S0\nK0001/1 8\n", "part"), ["S0"]);
    assert_eq!(read("K0001/1 8\nK0014/1 S1\nK0001/2 20\n", "part"), ["S1", "S1"]);
    refused("K0001/1 8\nK0014/1 S1\nK0001/2 20\nK0001/1 8\nK0014/1 S2\n", "line 14: there is no serial");
    refused("K0014/0 S1\nK0001/1 8\nK0014/0 S2\nK0001/1 8\n", "line 12: K0014/0 does not follow a value");
}

#[test]
fn counts_of_defects_are_verdicts() {
    let values =
        "K2001/3 burrs\nK2004/3 1\nK0020/3 1000\nK0021/3 0\n\x0f\x0f1000\x142\x140\x140\nK0001/3 1\nK0001/3 1\n";
    assert_eq!(read(values, "kind verdict")[..3], ["measure pass", "measure fail", "flag _"]);
}

#[test]
fn doubtful_values_are_flagged() {
    assert_eq!(read("K0001/1 8\nK0002/1 290\nK0001/2 ***\n", "code"), ["unclear-status", "unreadable-value"]);
}

#[test]
fn a_local_time_needs_an_offset() {
    let text = format!("{HEAD}K0001/1 8\nK0004/1 2.3.2026/07:05:09\n");
    assert_eq!(fields(&convert("a.dfq", &text, &for_part("P")), "at source"), ["unknown a.dfq:12 (2.3.2026/07:05:09)"]);
    let options = Options { utc_offset: Some("+01:00".parse().unwrap()), ..for_part("P") };
    assert_eq!(
        fields(&convert("a.dfq", &text, &options), "at source"),
        ["2026-03-02T06:05:09Z a.dfq:12 (2.3.2026/07:05:09)"]
    );
}

#[test]
fn broken_files_are_refused_at_their_line() {
    refused("K0001/3 1\n", "line 12: characteristic 3 has a value, but has not been described");
    refused("K2111/1 9\n", "line 12: K2111/1 has another value on line 6");
    refused("K2111/2 wide\n", "line 12: \"wide\" is not a number");
    refused("K0001/1/99999999999 1\n", "line 12");
    refused("end of report\n", "line 12");
}

#[test]
fn the_fields_that_a_statistics_program_adds_need_no_option() {
    let added = "K1403/1 20\nK2135/1 0.000\nK2213/1 10.012\nK2601/1 2\nK2631/1 2.000\nK2656/1 1\nK2738/1 1.00\n\
        K2996/1 0/0/1/0//0/-1/0/\n";
    let file = |added: &str| format!("K0100 1\nK2001/1 C1\n{added}K0001/1 10.012\nK0014/1 S1\n");
    let read = |added| fields(&convert("a.dfq", file(added), &Options::default()), "value gauge");
    assert_eq!(read(added), ["10.012 _"]);
    // A recall may name the standard to which a gauge was set.
    assert_eq!(read("K2211/1 N-4\n"), ["10.012 N-4"]);
    assert_refused("a.dfq", file("K2135/1 9.9\n"), &Options::default(), "K2135 is not a known field");
}

#[test]
fn a_setting_with_no_public_meaning_may_hold_only_a_number() {
    let file = |text| format!("K0100 1\nK1014 S1\nK2001/1 C1\nK2650/1 {text}\nK0001/1 5\n");
    for text in ["1", "0,002", "-1E301"] {
        assert_eq!(convert("a.dfq", file(text), &Options::default()).count, 1);
    }
    for text in ["weeps at the seam", "G-7"] {
        crate::assert_refused("a.dfq", file(text), &Options::default(), "K2650 is not a known field");
    }
}
