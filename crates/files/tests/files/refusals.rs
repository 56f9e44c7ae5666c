//! A refused file saves none of its failures, so its refusal names them first.

use crate::{alone, for_part, qif};

#[test]
fn a_refusal_starts_with_the_rows_that_fail_also_those_below_its_cause() {
    let failed = qif::measurement("PASS", "<Odd>1</Odd>") + &qif::measurement("FAIL", "<Value>9</Value>");
    let flag = r#"{"kind": "flag", "code": "crack", "text": ""}"#;
    for (name, file, rows) in [
        ("a", "Char,Upper,Value,Odd\n1,5,4,x\n2,5,6,x\n3,5,4,NOK\n\nResult: FAIL\n", "a:3, a:4, a:6"),
        ("a", "Odd: x\nChar,Requirement,Value\n1,max.5,4\n2,5 ±0.1,6\n", "a:4"),
        ("a", "Char,Value,Comment,Date\n1,4,cracked,03/04/2026\n", "a:2"),
        ("a", "K0100 1\nK9999 x\nK2001/1 C1\nK2111/1 5\n4\n6\n", "a:6"),
        ("a", &qif::file("Diameter", qif::OFFSETS, &failed), "a:4"),
        ("a.jsonl", &format!("{{\n{flag}\n"), "a.jsonl:2"),
    ] {
        let refusal = twinlaw_files::patches(name, file.as_bytes(), &for_part("S1"), &alone).unwrap_err().to_string();
        assert!(refusal.starts_with(&format!("these rows fail: {rows}. ")), "{refusal}");
    }
    let refusal = twinlaw_files::patches("a", b"Char,Upper,Value,Odd\n1,5,4,x\n", &for_part("S1"), &alone).unwrap_err();
    assert!(refusal.to_string().starts_with("a line 2: "), "{refusal}");
}
