//! An option that a format's reader would pass over is refused.

use serde_json::json;
use twinlaw_files::Options;

use crate::{alone, assert_refused, qif, with_columns};

const CSV: &str = "Serial,Char,Upper,Value\nS1,C1,11,10\n";
const DFQ: &str = "K0100 1\nK2001/1 C1\nK0001/1 10.01\nK0006/1 #HT7741\nK0014/1 S1\n";
const JSON_LINES: &str = r#"{"kind": "note", "part": "S1", "text": "seen"}"#;

#[test]
fn each_option_is_followed_by_its_formats_and_refused_by_the_others() {
    let qif = qif::ordinary();
    for (flag, given, followers) in [
        ("--column", json!({"columns": ["characteristic=Char"]}), "csv csv-plan"),
        ("--ignore", json!({"ignore": ["Trolley"]}), "csv qif dfq csv-plan qif-plan"),
        ("--encoding", json!({"encoding": "windows-1252"}), "csv qif dfq jsonl csv-plan qif-plan"),
        ("--decimal", json!({"decimal": "point"}), "csv csv-plan"),
        ("--lower-tolerance", json!({"lower_tolerance": "signed"}), "csv csv-plan"),
        ("--blank-tolerance", json!({"blank_tolerance": "zero"}), "csv csv-plan"),
        ("--blank-field", json!({"blank_field": "above"}), "csv dfq csv-plan"),
        ("--blank-gauge", json!({"blank_gauge": "above"}), "csv dfq"),
        ("--gauge-list", json!({"gauge_list": "one"}), "csv qif dfq"),
        ("--utc-offset", json!({"utc_offset": "+01:00"}), "csv qif dfq"),
        ("--date-order", json!({"date_order": "day-first"}), "csv qif dfq"),
        ("--one-serial", json!({"one_serial": true}), "csv qif dfq"),
        ("--rename", json!({"rename": true}), "csv qif dfq"),
        ("--same-piece", json!({"same_piece": true}), "qif dfq"),
        // No component of the QIF file lacks a serial.
        ("--missing-serial", json!({"missing_serial": "S9"}), ""),
    ] {
        let options: Options = serde_json::from_value(given).unwrap();
        let of_results = Options { part: Some("S1".into()), ..options.clone() };
        let results = [("csv", CSV), ("qif", &qif), ("dfq", DFQ), ("jsonl", JSON_LINES)]
            .map(|(format, text)| (format, twinlaw_files::patches("a", text.as_bytes(), &of_results, &alone).err()));
        let plans = [("csv-plan", CSV), ("qif-plan", &qif)]
            .map(|(format, text)| (format, twinlaw_files::plan("a", text.as_bytes(), &options, &alone).err()));
        for (format, refusal) in results.into_iter().chain(plans) {
            let expected = (!followers.split(' ').any(|it| it == format)).then_some(true);
            assert_eq!(refusal.as_ref().map(|it| it.cause.starts_with(flag)), expected, "{flag} {format} {refusal:?}");
        }
    }
}

#[test]
fn a_column_that_would_not_be_read_is_refused() {
    assert_refused("a.dfq", DFQ, &with_columns(&["part=K0014", "heat=K0006"]), "--column");
    assert_refused("a.csv", format!("Customer: Aerolux\n{CSV}"), &with_columns(&["sample=Customer"]), "--column");
}
