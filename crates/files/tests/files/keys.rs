use twinlaw_files::{Comparison, Options};

use crate::csv::CLEAN;
use crate::{assert_refused, convert, for_part};

#[test]
fn the_key_follows_content_and_meaning_but_not_the_name() {
    let first = convert("a.csv", CLEAN, &Options::default());
    assert_eq!(first.json_lines, convert("a.csv", CLEAN, &Options::default()).json_lines);
    assert_eq!(first.key, convert("copy of a.txt", CLEAN, &Options::default()).key);
    assert_eq!(first.key, convert("a.csv", CLEAN, &for_part("{serial}")).key);
    assert_ne!(first.key, convert("a.csv", CLEAN, &for_part("PN-1/{serial}")).key);
    // Two reports can differ only in what is not read, and still be two inspections.
    let titled = |title| convert("a.csv", format!("{title}\n{CLEAN}"), &Options::default()).key;
    assert_ne!(titled("Monday"), titled("Tuesday"));
}

#[test]
fn an_old_file_with_local_times_is_dated_in_the_past_and_keeps_the_key_that_it_had_without() {
    let text = "char,value,date\nA,1,04.03.2021 10:00\nB,1,13/04/2021\n";
    let options = Options { loading: Some(twinlaw_files::Loading::here_and_now()), ..for_part("P") };
    let dated = convert("a.csv", text, &options);
    assert_eq!(
        Vec::from_iter(crate::fields(&dated, "at").iter().map(|at| at[..9].to_owned())),
        ["2021-03-0", "2021-04-1"]
    );
    assert_eq!(dated.key, convert("a.csv", text, &for_part("P")).key);
}

/// The last release read less from each of these files, and gave them these keys.
#[test]
fn a_file_keeps_its_key_when_more_is_read_from_it() {
    for (name, text, key) in [
        (
            "a.csv",
            "Equipment: CMM-1\nGauge: G-7\nChar,Value,Date,Time\nWall 1.2 MIN,1.3,2026-03-02,07:05\n",
            "file-cd9ddf4be19d0cc7",
        ),
        (
            "a.csv",
            "Inspection Date: 2026-03-02\nChar,Accept,Reject\nFinish,Yes,\nHeat Number,,X\n",
            "file-3d10c8d664cfbc15",
        ),
        (
            "a.dfq",
            "K0100 1\nK1862 NOK\nK2001/1 C1\nK2415/1 4077\n10\x140\x1402.03.2026/07:05:09\n10\n",
            "file-bbfba9e08c77d6f1",
        ),
    ] {
        assert_eq!(&convert(name, text, &for_part("P")).key[..key.len()], key, "{text}");
    }
}

#[test]
fn a_history_shows_values_that_another_reader_took_from_the_same_lines() {
    let held = [
        r#"{"kind":"measure","part":"P","characteristic":"A","value":"1","source":"old.csv:2","at":"2026-03-02T10:00:00Z"}"#,
        r#"{"kind":"measure","part":"P","characteristic":"B","value":"2","source":"old.csv:3","at":"2026-03-02T10:00:00Z"}"#,
    ];
    for (text, is_held) in [
        ("Char,Value,Spec\nA,1,1 ±0.1\nB,2,\n", true),
        ("Char,Value\nA,1\nB,2\nTest Date: 2026-03-01 08:00Z\n", true),
        ("Char,Value\nA,1\nB,2\n", true),
        ("Char,Value\nA,1\nB,2\nResult: FAIL\n", true),
        ("Char,Value,Spec\nA,1,1 ±0.1\nB,3,\n", false),
        ("Char,Value\nA,1\nB,2\nTest Date: 2026-03-03 08:00Z\n", false),
    ] {
        assert_eq!(compare("a.csv", text, &held).earlier, is_held.then(|| "old.csv:2".into()), "{text}");
    }
    let others = held.map(|line| line.replace('{', r#"{"writer":"other","#));
    assert_eq!(compare("a.csv", "Char,Value\nA,1\nB,2\n", &others.each_ref().map(String::as_str)).earlier, None);
    for name in ["old.csv", "stdin", "final.csv"] {
        let compared = compare(name, "Char,Value\nA,1\nB,2\nResult: FAIL\n", &held);
        assert_eq!((compared.earlier.is_some(), Vec::from_iter(compared.news)), (true, vec![3]), "{name}");
    }
}

fn compare(name: &str, text: &str, held: &[&str]) -> Comparison {
    let trail = |_: &str| Ok::<_, ()>(held.iter().map(|&line| Ok(line.to_owned())));
    convert(name, text, &for_part("P")).compare("own", trail).unwrap()
}

#[test]
fn rows_are_known_again_under_another_name_or_on_another_line() {
    let log = |hours: &[u8]| {
        let rows = hours.iter().map(|hour| format!("A,1.{hour},2026-03-02T0{hour}:00Z\n"));
        format!("Char,Value,Timestamp\n{}", rows.collect::<String>())
    };
    let sheet = |rows: &str| format!("Char,Value\n{rows}");
    let dfq = |first| format!("K0100 2\nK2001/1 A\nK2001/2 B\n{first}\x0f5\n");
    for (loads, name, text, news) in [
        (vec![log(&[1])], "b.csv", log(&[1, 2]), Ok(vec![2])),
        (vec![log(&[1]), log(&[2])], "a.csv", log(&[2, 3]), Ok(vec![2])),
        (vec![log(&[2, 1])], "a.csv", log(&[3, 2, 1]), Ok(vec![1])),
        (vec![sheet("A,1\n"), sheet("A,2\n")], "a.csv", sheet("A,2\nB,3\n"), Ok(vec![2])),
        (vec![sheet("A,1\nNote: blue crate\n")], "a.csv", sheet("A,1\nB,2\nNote: blue crate\n"), Ok(vec![2])),
        (vec![sheet("A,1\n")], "a.csv", format!("Gauge: G-7\n{}", sheet("A,1\n")), Ok(vec![])),
        (vec![sheet("A,1\n")], "b.csv", format!("Gauge: G-7\n{}", sheet("A,1\n")), Ok(vec![])),
        (vec![sheet("A,1\n")], "b.csv", sheet("A,1\nB,2\n"), Err("undecided")),
        (vec![sheet("A,1\n")], "a.csv", sheet("B,2\nA,1\n"), Err("undecided")),
        (vec![sheet("A,1\nB,2\n")], "a.csv", sheet("A,3\nB,2\n"), Err("new")),
        (vec![dfq(1)], "a.dfq", dfq(2), Err("new")),
    ] {
        let first = format!("a{}", &name[1..]);
        let held: String = loads.iter().map(|it| convert(&first, it, &for_part("P")).json_lines).collect();
        let found = compare(name, &text, &Vec::from_iter(held.lines()));
        let outcome = match (found.undecided, found.earlier) {
            (Some(_), _) => Err("undecided"),
            (_, None) => Err("new"),
            _ => Ok(Vec::from_iter(found.news)),
        };
        assert_eq!(outcome, news, "{name}: {text}");
    }
}

#[test]
fn another_file_is_not_taken_for_one_that_is_recorded() {
    for (heading, first, second, is_held) in [
        ("Char", "1", "11", false),
        ("Char", "1", "1.1", false),
        ("Char", "Thread", "Thread depth", false),
        ("Char", "LOC1", "LOC1.X", true),
        ("Hole", "A", "B", false),
        ("Gauge", "G-1", "G-12", false),
        ("Gauge", "G-1", "", true),
        ("Inspector", "Ann", "Bob", false),
        ("Date", "2026-03-05", "2026-03-02", false),
    ] {
        let named = if heading == "Char" { ("", "") } else { ("Char,", "C1,") };
        let file = |cell| format!("{}{heading},Result\n{}{cell},PASS\n", named.0, named.1);
        let held = convert("a.csv", file(first), &for_part("P")).json_lines;
        assert_eq!(compare("a.csv", &file(second), &[&held]).earlier.is_some(), is_held, "{second}");
    }
}

#[test]
fn a_history_shows_what_a_second_load_would_add_or_change() {
    let held = r#"{"kind":"measure","part":"P","characteristic":"A","value":"1","gauge":"G-7","source":"a.csv:2","at":"2026-03-02T10:00:00Z"}"#;
    for (rest, missing, is_redated) in [
        ("G-7,2026-03-02T10:00Z\n", None, false),
        ("G-7,\n", None, false),
        ("G-7,2026-03-02T11:00Z\n", None, true),
        ("G-7,2026-03-02T09:00Z\n", Some("a.csv:2"), true),
        ("G-8,\n", Some("a.csv:2"), true),
        ("G-7,\nResult: FAIL\n", Some("a.csv:3"), true),
    ] {
        let compared = compare("a.csv", &format!("Char,Value,Gauge,Date\nA,1,{rest}"), &[held]);
        assert_eq!(
            (compared.missing.as_ref().map(|it| &*it.1), compared.redated.is_some()),
            (missing, is_redated),
            "{rest}"
        );
    }
}

#[test]
fn a_value_that_was_dated_by_a_signature_is_not_recorded_as_it_is_read_now() {
    let held = r#"{"kind":"measure","part":"P","characteristic":"A","value":"1","gauge":"G-7","source":"a.csv:4 (2026-04-01)","at":"2026-04-01T00:00:00Z"}"#;
    let compared = compare("a.csv", "Approved by: ana\nDate: 2026-04-01\nChar,Value,Gauge\nA,1,G-7\n", &[held]);
    assert_eq!(compared.missing, Some((1, "a.csv:4".into())));
}

#[test]
fn json_lines_keep_their_text_and_their_line_numbers() {
    let (own, bare) = (r#"{"kind":"count","part":"P","counter":"c","delta":1}"#, r#"{"kind":"tag","tag":"t"}"#);
    let text = format!("\u{feff}{own}\r\n\r\n{bare}");
    let patches = convert("stdin", &text, &for_part("P"));
    assert_eq!(patches.json_lines, format!("{own}\n\n{{\"part\":\"P\",\"kind\":\"tag\",\"tag\":\"t\"}}\n"));
    assert_eq!(patches.count, 2);
    assert_ne!(convert("a.jsonl", bare, &for_part("P")).key, convert("a.jsonl", bare, &for_part("Q")).key);
    assert_refused("a.jsonl", &text, &Options::default(), "line 3: the patch has no part");
    assert_refused("a.jsonl", &text, &for_part("Q"), "line 1: the patch is about \"P\"");
    assert_refused("a.jsonl", format!("{own}\n{{\"kind\""), &Options::default(), "line 2: EOF");
}
