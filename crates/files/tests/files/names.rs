//! A name, a description, a lot or a title never raises a flag. It refuses the file, and the refusal names the word.

use twinlaw_files::Options;

use crate::free_text::{DFQ, TABLE, column, names, qif, remarks};
use crate::{alone, assert_refused, convert, fields, for_part, ignoring, stops};

/// The file is refused for the text, and with `--ignore` for that text it stops no part.
#[track_caller]
pub fn assert_only_refused(name: &str, file: &str, text: &str) {
    assert_refused(name, file, &for_part("S1"), &format!("--ignore \"{text}\""));
    assert!(!stops(&convert(name, file, &ignoring(text, for_part("S1")))), "{file}");
}

/// Each place for a name that a flag could be raised from.
fn descriptions() -> Vec<String> {
    let mut files = Vec::from(["Description", "Requirement", "Location", "Type", "Lot", "Operation"].map(column));
    files.extend([format!("{DFQ}K2002/1 @\n"), qif("<Name>C1", "<Description>@</Description>")]);
    files
}

#[test]
fn a_description_is_refused_for_its_word_and_loads_once_it_is_vouched_for() {
    for file in descriptions() {
        for (text, word) in [("face dented", "dented"), ("bore skived", "skived"), ("MRB tag", "MRB")] {
            let file = file.replace('@', text);
            assert_refused("a", &file, &for_part("S1"), &format!("\"{word}\" in \"{text}\""));
            assert_only_refused("a", &file, text);
        }
        assert!(!stops(&convert("a", file.replace('@', "no dents"), &for_part("S1"))));
    }
}

#[test]
fn a_title_or_a_named_field_of_the_shops_is_refused_for_its_word() {
    for file in [
        format!("@\n{TABLE}"),
        format!("Title: @\n{TABLE}"),
        format!("Part Description: @\n{TABLE}"),
        format!("{DFQ}K1800/1 Customer\nK1802/1 @\n"),
        qif("</InspectionTraceability>", "<Attributes><AttributeStr name='Program' value='@'/></Attributes>"),
    ] {
        let bad = file.replace('@', "INSPECTION ABORTED");
        assert_refused("a", &bad, &for_part("S1"), "\"ABORTED\" in \"INSPECTION ABORTED\"");
        assert_only_refused("a", &bad, "INSPECTION ABORTED");
        assert!(!stops(&convert("a", file.replace('@', "FINAL INSPECTION"), &for_part("S1"))));
    }
}

#[test]
fn no_place_for_a_name_raises_a_flag_and_a_comment_still_does() {
    let is_flagged = |file: &String, text| {
        let patches = twinlaw_files::patches("a", file.replace('@', text).as_bytes(), &for_part("S1"), &alone);
        patches.is_ok_and(|it| fields(&it, "kind").contains(&"flag".to_owned()))
    };
    for text in ["cracked", "on hold", "thread stripped", "not measured", "C1 actual 10.5", "crack found"] {
        for file in [names(), descriptions()].concat() {
            assert!(!is_flagged(&file, text), "{text} in {file}");
        }
    }
    assert!(remarks().iter().take(2).all(|file| is_flagged(file, "cracked")));
    let comment =
        qif("</InspectionTraceability>", "<Attributes><AttributeStr name='Note' value='cracked'/></Attributes>");
    assert!(stops(&convert("a", comment, &ignoring("Attributes", for_part("S1")))));
}

#[test]
fn a_description_that_other_parts_do_not_share_is_refused_whatever_its_words() {
    for (texts, refusal) in [
        (["M8 thread", "M8 thread torn", "M8 thread"], Some(("line 3: \"torn\"", "M8 thread torn"))),
        (["", "", "deep gouge"], Some(("line 4: \"deep\"", "deep gouge"))),
        (["M8 thread", "", ""], None),
        (["Seat 1", "seat 2", "Seat 3"], None),
    ] {
        let rows = String::from_iter((0..).zip(texts).map(|(serial, text)| format!("S{serial},C1,{text},10\n")));
        let (file, mut options) = (format!("Serial,Char,Description,Value\n{rows}"), Options::default());
        if let Some((message, text)) = refusal {
            assert_refused("a.csv", &file, &options, message);
            options = ignoring(text, options);
        }
        assert_eq!(fields(&convert("a.csv", &file, &options), "kind"), ["measure"; 3], "{texts:?}");
    }
}
