use twinlaw_files::Options;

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
