//! An operation, a part number or a revision that a file states once for several rows.

use twinlaw_files::{BlankCell, Options};

use crate::shop::Shop;
use crate::{alone, assert_refused, convert, for_part, ignoring};

fn blank(cell: BlankCell) -> Options {
    Options { blank_field: Some(cell), ..Options::default() }
}

#[track_caller]
fn each(file: &str, name: &str, options: &Options) -> String {
    let field = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["fields"][name].take();
    let patches = convert("a", file, options);
    let texts = patches.json_lines.lines().map(|line| field(line).as_str().unwrap_or("_").to_owned());
    Vec::from_iter(texts).join(" ")
}

/// S2 is planned as revision C of PN-1, with C1 at operation 60.
fn planned() -> Shop {
    let mut shop = Shop::of(&[]);
    shop.plan_from("S2", "C", "Part Number,Operation,Char,Lower,Upper\nPN-1,60,C1,9.95,10.05\n");
    shop
}

#[test]
fn an_empty_cell_below_a_filled_one_is_refused_until_an_option_says_what_it_means() {
    for (heading, name, text) in [("Op", "operation", "20"), ("P/N", "part_number", "PN-2"), ("Rev", "revision", "A")] {
        let header = format!("{heading},Serial,Char,Value\n");
        let first = format!("{header}{text},S1,C1,10.01\n");
        let last = format!("Serial,Char,Value,{heading}\nS1,C1,10.01,{text}\nS2,C1,10.01,\n");
        for file in [format!("{first},S2,C1,10.01\n"), format!("{first}\n{header},S2,C1,10.01\n"), last] {
            assert_refused(
                "a",
                &file,
                &Options::default(),
                &format!("may be \"{text}\" from above; give --blank-field"),
            );
            assert_eq!(each(&file, name, &blank(BlankCell::Above)), format!("{text} {text}"));
            assert_eq!(each(&file, name, &blank(BlankCell::None)), format!("{text} _"));
            let mut shop = Shop { options: blank(BlankCell::Above), ..planned() };
            shop.record(&file).unwrap();
            assert!(!shop.is_released("S2"), "{file}");
        }
        let with_none = format!("{header},S0,C1,5\n{text},S1,C1,5\n,S1,C2,\nN/A,S2,C1,5\n,S3,C1,5\n");
        assert_eq!(each(&with_none, name, &Options::default()), format!("_ {text} _ _"));
    }
    let ditto = "Op,Serial,Char,Value\n20,S1,C1,5\nditto,S1,C2,5\n";
    assert_refused("a", ditto, &Options::default(), "--blank-field");
    assert_eq!(each(ditto, "operation", &blank(BlankCell::Above)), "20 20");
}

#[test]
fn a_pieces_own_part_number_and_revision_and_a_text_that_is_stated_elsewhere_need_no_option() {
    let (plain, rows) =
        (Options::default(), "P/N,Rev,Serial,Char,Value\nPN-1,A,S1,C1,5\n,,S1,C2,5\nPN-2,B,S2,C1,5\n,,S2,C2,5\n");
    assert_eq!([each(rows, "part_number", &plain), each(rows, "revision", &plain)], ["PN-1 PN-1 PN-2 PN-2", "A A B B"]);
    assert_eq!(each("Rev,Char,Value\nA,C1,5\n,C2,5\n", "revision", &for_part("S1")), "A A");
    assert_eq!(each("Operation: 20\nOp,Serial,Char,Value\n20,S1,C1,5\n,S1,C2,5\n", "operation", &plain), "20 20");
    assert_eq!(
        each("Op,Operation Name,Serial,Char,Value\n20,Turn,S1,C1,5\n60,,S1,C2,5\n", "operation", &plain),
        "20 60"
    );
    assert_refused("a", "Rev,Drawing Rev,Serial,Char,Value\nA,4,S1,C1,5\n,4,S2,C1,5\n", &plain, "--blank-field");
}

#[test]
fn a_plans_empty_operation_is_in_doubt_too() {
    let file = "P/N,Op,Char,Upper\nPN-1,60,bore,5\n,,pin,5\n";
    let plan = |options| twinlaw_files::plan("p", file.as_bytes(), &options, &alone);
    assert!(plan(Options::default()).unwrap_err().to_string().contains("line 3: \"Op\" is not stated"));
    let demands =
        [BlankCell::Above, BlankCell::None].map(|it| plan(blank(it)).unwrap().characteristics[1].demands.len());
    assert_eq!(demands, [1, 0]);
}

#[test]
fn so_is_an_empty_label_after_a_filled_one() {
    for (label, name) in [("Operation", "operation"), ("Rev", "revision")] {
        let first = format!("{label}: 20\nSerial,Char,Value\nS1,C1,5\n{label}:\n");
        let file = format!("{first}Serial,Char,Value\nS2,C1,5\n");
        assert_refused("a", &file, &Options::default(), "line 4");
        assert_eq!([BlankCell::Above, BlankCell::None].map(|it| each(&file, name, &blank(it))), ["20 20", "20 _"]);
        assert_eq!(each(&first, name, &Options::default()), "20");
    }
}

#[test]
fn a_title_states_an_operation_for_the_rows_below_it() {
    let file = "Final inspection, op 20\nSerial,Char,Value\nS1,C1,5\nOperation 60,,\nS1,C2,5\n";
    assert_eq!(each(file, "operation", &Options::default()), "20 60");
    assert_eq!(each(file, "operation", &ignoring("Operation 60", Options::default())), "20 20");
    for (operation, is_stopped) in [(20, true), (60, false)] {
        let file = format!("Operation {operation}\nSerial,Char,Value\nS2,C1,10.01\n");
        assert_eq!(planned().is_stopped_by("S2", &file), is_stopped);
    }
}

#[test]
fn a_label_part_with_a_code_is_the_part_number_beside_a_serial() {
    for (text, number) in [("PN-2", "PN-2"), ("Bracket", "_"), ("Rib 4", "_"), ("S2", "_")] {
        assert_eq!(
            each(&format!("Part: {text}\nSerial,Char,Value\nS2,C1,5\n"), "part_number", &Options::default()),
            number
        );
    }
    assert_eq!(each("Part: S2\nChar,Value\nC1,5\n", "part_number", &for_part("S2")), "_");
}

#[test]
fn the_operations_of_a_dfq_part_and_its_characteristic_must_agree_if_both_are_numbers() {
    let file = |own| format!("K0100 1\nK1014 S1\nK1086 60\nK2001/1 C1\nK2311/1 {own}\nK0001/1 5\n");
    assert_refused("a", file("20"), &Options::default(), "the operation is both \"60\" and \"20\"");
    assert_eq!(["60", "Turning"].map(|own| each(&file(own), "operation", &Options::default())), ["60", "60"]);
}
