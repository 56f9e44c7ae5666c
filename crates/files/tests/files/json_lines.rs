use twinlaw_files::Options;

use crate::{assert_refused, convert, for_part};

#[test]
fn json_lines_keep_their_text_and_their_line_numbers() {
    let (own, bare) = (r#"{"kind":"count","part":"P","counter":"c","delta":1}"#, r#"{"kind":"tag","tag":"t"}"#);
    let text = format!("\u{feff}{own}\r\n\r\n{bare}");
    let patches = convert("stdin", &text, &for_part("P"));
    assert_eq!(patches.json_lines, format!("{own}\n\n{{\"part\":\"P\",\"kind\":\"tag\",\"tag\":\"t\"}}\n"));
    assert_eq!(Vec::from_iter(patches.outline.places.iter().map(|place| place.line)), [1, 3]);
    assert_refused("a.jsonl", &text, &Options::default(), "line 3: the patch has no part");
    assert_refused("a.jsonl", &text, &for_part("Q"), "line 1: the patch is about \"P\"");
    assert_refused("a.jsonl", format!("{own}\n{{\"kind\""), &Options::default(), "line 2: EOF");
}
