//! Over generated files: each lot, heat, revision or the like that a file gives a part, anywhere, is on that part's patches
//! under its heading's name. Otherwise the file is refused.

use fastrand::Rng;
use serde_json::Value;
use twinlaw_files::{BlankCell, Options};

use crate::shop::{self, Shop};
use crate::{alone, assert_refused, convert, fields, pick};

const ROUNDS: u64 = 600;

/// A heading, the field that it gives, and a text for it.
const FACTS: [(&str, &str, &str); 11] = [
    ("Lot", "lot", "4711"),
    ("Lot", "lot", "L-9"),
    ("Batch", "batch", "B-7"),
    ("Heat", "heat", "H-9"),
    ("Cavity", "cavity", "3"),
    ("Work Order", "work_order", "88123"),
    ("Machine", "machine", "M-4"),
    ("Op", "operation", "20"),
    ("Operation", "operation", "20"),
    ("Rev", "revision", "B"),
    ("Drawing rev", "revision", "B"),
];
const PARTS: [&str; 3] = ["S1", "S2", "S3"];

fn above() -> Options {
    Options { blank_field: Some(BlankCell::Above), ..Options::default() }
}

/// Returns whether the file loads. A recall needs its field on some patch, and a plan needs it on each value.
#[track_caller]
fn is_kept(file: &str, parts: &[&str], (name, text): (&str, &str), options: &Options) -> bool {
    let patches = match twinlaw_files::patches("a", file.as_bytes(), options, &alone) {
        Ok(patches) => patches,
        Err(error) => {
            assert!(error.line.is_some() && error.cause.contains("; "), "{error} lacks a line or a way on\n{file}");
            return false;
        }
    };
    let all = Vec::from_iter(patches.json_lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    for &part in parts {
        let (mut own, has_it) = (all.iter().filter(|it| it["part"] == part), |it: &Value| it["fields"][name] == text);
        let is_on_each = own.clone().filter(|it| it["kind"] == "measure").all(has_it);
        let is_kept = own.any(has_it) && (is_on_each || !matches!(name, "operation" | "revision"));
        assert!(is_kept, "{part} lacks the {name} {text}\n{file}\n{}", patches.json_lines);
    }
    true
}

/// A file of the part S1 with `text` in one of the places that take free text.
fn with_free_text(rng: &mut Rng, text: &str) -> String {
    let (table, dfq) = ("Serial;Char;Value\nS1;C1;10.01\n", "K0100 1\nK2001/1 C1\nK0001/1 10.01\nK0014/1 S1\n");
    let (qif, described) = (shop::qif("", "S1", "10.01"), format!("<Description>{text}</Description>"));
    let comment = format!("<Attributes><AttributeStr name='Comment' value='{text}'/></Attributes>");
    match rng.u8(..13) {
        0 => format!("{text}\n{table}"),
        1 => format!("{table}\n{text}\n"),
        2 => format!("Title;{text}\n{table}"),
        3 => format!("Comment:;{text}\n{table}"),
        4 => format!("{table}\nNote:;{text}\n"),
        5 => format!("Serial;Char;Value;Comment\nS1;C1;10.01;{text}\n"),
        6 => format!("{dfq}K0009/1 {text}\n"),
        7 => format!("{dfq}K1900 {text}\n"),
        8 => format!("{dfq}K2900/1 {text}\n"),
        9 => qif.replace("<Value>", &format!("{described}<Value>")),
        10 => qif.replace("<Value>", &format!("{comment}<Value>")),
        11 => qif.replace("</ActualComponent>", &format!("{comment}</ActualComponent>")),
        _ => qif.replace("</MeasurementResults>", &format!("{comment}</MeasurementResults>")),
    }
}

#[test]
fn a_field_in_a_title_or_a_remark_is_kept_or_the_file_is_refused() {
    let loaded = (0..ROUNDS).filter(|&seed| {
        let rng = &mut Rng::with_seed(seed);
        let (heading, name, text) = pick(rng, &FACTS);
        let heading = [heading.to_owned(), heading.to_lowercase(), heading.to_uppercase()][rng.usize(..3)].clone();
        let said = format!("{heading}{}{text}", pick(rng, &[" ", " ", " # ", " #", " no ", " No. "]));
        let said =
            pick(rng, &["@", "@", "Final inspection - @", "per @", "OK, @", "@ (first off)", "@."]).replace('@', &said);
        is_kept(&with_free_text(rng, &said), &["S1"], (name, text), &Options::default())
    });
    assert!(loaded.count() as u64 > ROUNDS * 2 / 3);
}

#[test]
fn a_lot_or_a_heat_in_any_name_is_kept() {
    for (heading, name, text) in &FACTS[..4] {
        for file in [
            "Material: Ti @\nSerial;Char;Value\nS1;C1;5\n",
            "Serial;Char;Value\nS1;C1;5\n\nReport: @\n",
            "Serial;Char;Description;Value\nS1;C1;Coupon of @;5\n",
            "Serial;Char;Supplier;Value\nS1;C1;Acme, @;5\n",
            "K0100 1\nK1002 Rib @\nK2001/1 C1\nK0001/1 5\nK0014/1 S1\n",
        ] {
            let file = file.replace('@', &format!("{heading} {text}"));
            assert!(is_kept(&file, &["S1"], (name, text), &Options::default()), "{file}");
        }
    }
}

#[test]
fn free_text_may_give_several_lots() {
    for text in
        ["Lot code 12", "Lot N° 12", "Lot 11 / 12", "Lots 9, 12", "Batches 11 and 12", "Lot 12/Heat H9", "Lot/Heat 12"]
    {
        let file = format!("Material: {text}\nSerial;Char;Value\nS1;C1;5\n");
        assert!(is_kept(&file, &["S1"], ("lot", "12"), &Options::default()), "{text}");
    }
}

#[test]
fn each_code_of_a_list_in_a_remark_is_kept() {
    let loaded = (0..ROUNDS).filter(|&seed| {
        let rng = &mut Rng::with_seed(seed);
        let codes = Vec::from_iter((0..rng.usize(2..4)).map(|_| pick(rng, &["H9", "H-10", "4410", "26.14", "AB12C"])));
        let list = codes.join(pick(rng, &["; ", ";", ", ", " and ", ", and ", " or ", " & ", " + ", " / ", " | "]));
        let file =
            format!("Serial,Char,Value,Comment\nS1,C1,5,\"{} {list}\"\n", pick(rng, &["Heat", "heats", "Heat no."]));
        codes.iter().all(|code| is_kept(&file, &["S1"], ("heat", code), &Options::default()))
    });
    assert!(loaded.count() as u64 > ROUNDS * 9 / 10);
    for (remark, heats) in [
        ("Heat H9 H10", &["H9", "H10"][..]),
        ("Heat code ABC", &["ABC"]),
        ("Heat H9, 5 pcs", &["H9"]),
        ("Heat H9; 20 mm", &["H9"]),
        ("Heat H9, OP20", &["H9"]),
        ("Heats LOT-1, LOT-2", &["LOT-1", "LOT-2"]),
        ("Heats H9 and H10 of order 77", &["H9", "H10"]),
        ("Heats 4711, 4712 each", &["4711", "4712"]),
        ("Heat H9 (bar), H10 (plate)", &["H9", "H10"]),
        ("Heats AB, CD", &["AB", "CD"]),
        ("Heat 44, 10:30", &["44"]),
        ("Heat 4711, 2026-03-01", &["4711"]),
    ] {
        let patches = convert("a", format!("Material: {remark}\nSerial|Char|Value\nS1|C1|5\n"), &Options::default());
        let patches = patches.json_lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let mut kept = Vec::from_iter(patches.filter_map(|it| Some(it["fields"]["heat"].as_str()?.to_owned())));
        kept.dedup();
        assert_eq!(kept, heats, "{remark}");
    }
}

#[test]
fn a_revision_that_may_be_the_reports_own_needs_another_or_the_users_word() {
    for title in ["Inspection Report - Rev 2", "Inspection Sheet (Rev B)"] {
        let file = format!("{title}\nSerial,Char,Value\nS1,C1,5\n");
        assert_refused("a", &file, &Options::default(), &format!("--ignore {title:?}"));
        assert!(!convert("a", &file, &crate::ignoring(title, Options::default())).json_lines.contains("revision"));
        assert!(is_kept(&format!("Revision: C\n{file}"), &["S1"], ("revision", "C"), &Options::default()));
    }
}

#[test]
fn a_dfq_file_with_fewer_characteristics_than_it_counts_gets_a_warning() {
    for (count, warnings) in [(1, 0), (2, 1)] {
        let patches = convert("a", format!("K0100 {count}\nK1014 S1\nK2001/1 C1\nK0001/1 5\n"), &Options::default());
        assert_eq!(patches.warnings.iter().filter(|it| it.contains("may be cut short")).count(), warnings);
    }
}

#[test]
fn a_dfq_piece_with_no_order_after_one_with_an_order_is_in_doubt() {
    for value in ["K0001/1 5", "5"] {
        let file = format!("K0100 1\nK2001/1 C1\n{value}\nK0053/1 W-7\nK0014/1 S1\n{value}\nK0014/1 S2\n");
        assert_refused("a", &file, &Options::default(), "may be \"W-7\" from above; give --blank-field");
        assert!(is_kept(&file, &PARTS[..2], ("work_order", "W-7"), &above()));
    }
}

#[test]
fn a_field_in_a_column_reaches_each_part_or_the_file_is_refused_with_an_option_that_does_that() {
    for seed in 0..ROUNDS {
        let rng = &mut Rng::with_seed(seed);
        let (heading, name, text) = pick(rng, &FACTS);
        let (has_lots, may_list) = (name == "batch" && rng.bool(), matches!(name, "lot" | "heat" | "batch"));
        let other = text.replace(['1', '7', '9'], "8");
        let listed = format!("{other}{}{text}", pick(rng, &[", ", "/", " & ", " ", " and "]));
        let stated = if may_list && rng.bool() { &listed } else { text };
        let (mut file, mut is_plain) =
            (format!("Serial;{heading};Char;Value{}\n", if has_lots { ";Lot" } else { "" }), true);
        for (index, part) in PARTS.into_iter().enumerate() {
            for row in 0..rng.usize(1..3) {
                let cell =
                    if index + row == 0 { stated } else { pick(rng, &[stated, stated, stated, "", "ditto", "〃"]) };
                let value = if may_list && index > 0 { pick(rng, &["5", "5", ""]) } else { "5" };
                let lot = if has_lots { [";L-1", ";N/A", ";L-3"][index] } else { "" };
                is_plain &= cell == stated;
                file += &format!("{part};{cell};C{row};{value}{lot}\n");
            }
        }
        assert!(is_kept(&file, &PARTS, (name, text), &Options::default()) || !is_plain, "seed {seed}\n{file}");
        assert!(is_kept(&file, &PARTS, (name, text), &above()), "seed {seed}\n{file}");
    }
}

#[test]
fn a_dfq_line_takes_over_what_it_leaves_off_also_from_an_empty_field() {
    for seed in 0..ROUNDS / 4 {
        let rng = &mut Rng::with_seed(seed);
        let stated = ["5", "0", "15.01.2026/10:00:00", "0", "#L-9", "3", "0", "4", "", "7"];
        let (mut file, is_empty) = ("K0100 1\nK2001/1 C1\n".to_owned(), rng.bool());
        file.extend(is_empty.then(|| format!("0\x14255\x14{}\n", stated[2..].join("\x14"))));
        for (index, part) in PARTS.into_iter().enumerate() {
            let count = if index == 0 && !is_empty { stated.len() } else { rng.usize(1..=stated.len()) };
            file += &format!("{}\nK0014/1 {part}\n", stated[..count].join("\x14"));
        }
        for field in [("lot", "L-9"), ("cavity", "3"), ("machine", "4")] {
            assert!(is_kept(&file, &PARTS, field, &Options::default()), "seed {seed}");
        }
        assert_eq!(fields(&convert("a", &file, &Options::default()), "gauge"), ["7"; 3], "seed {seed}");
        let ended = format!("{file}5\x140\x14\x140\x14#\x140\x140\x140\nK0014/1 S4\n5\nK0014/1 S5\n");
        assert_eq!(convert("a", ended, &Options::default()).json_lines.matches("fields").count(), 3);
    }
}

#[test]
fn an_empty_label_and_a_keyed_value_with_no_batch_are_in_doubt() {
    let labels = "Lot: L-9\nSerial,Char,Value\nS1,C1,5\nLot:\nSerial,Char,Value\nS2,C1,5\n";
    let keyed = "K0100 1\nK2001/1 C1\nK0001/1 5\nK0006/1 L-9\nK0014/1 S1\nK0001/1 5\nK0014/1 S2\n";
    for file in [labels, keyed] {
        assert_refused("a", file, &Options::default(), "may be \"L-9\" from above; give --blank-field");
        assert!(is_kept(file, &PARTS[..2], ("lot", "L-9"), &above()));
    }
}

#[test]
fn a_name_that_a_spreadsheet_has_spoilt_is_refused_in_each_place() {
    for spoilt in ["2.02601E+11", "#REF!", "#N/A", "#NAME?", "#DIV/0!", "#WERT!", "####", "=A2", "'0042", "Err:502"] {
        for heading in FACTS.iter().map(|it| it.0).chain(["Gauge", "P/N"]) {
            let column = format!("Serial;{heading};Char;Value\nS1;{spoilt};C1;5\n");
            assert_refused("a", column, &Options::default(), "line 2: a spreadsheet has");
        }
        assert_refused("a", format!("Serial;Char;Value\n{spoilt};C1;5\n"), &Options::default(), "a spreadsheet has");
    }
    for (saved, name) in [("#12", "#12"), ("12E4", "12E4"), ("1.10", "1.10"), ("4,711", "4711"), ("4711.0", "4711")] {
        assert!(is_kept(&format!("Serial;Heat;Char;Value\nS1;{saved};C1;5\n"), &["S1"], ("heat", name), &above()));
    }
}

#[test]
fn only_the_parts_own_revision_and_operation_keep_a_value_from_its_plan() {
    for (text, is_released) in [
        ("Drawing rev B", false),
        ("Comment: per drawing rev B", false),
        ("Comment: op 20", false),
        ("Drawing: 4711 Rev B", false),
        ("Drawing No: EN-4711 Sheet 2 Rev B", false),
        ("Drawing: 4711_RevB", false),
        ("Comment: measured as per issue B", false),
        ("Comment: per drawing version B", false),
        ("Material: 7075 QQ-A-250/12 Rev F", true),
        ("Description: Stock left for OP 30", true),
        ("Drawing rev C", true),
        ("Operation: 60\nComment: op 60", true),
        ("AS9102 Rev B", true),
        ("Form 3 - Rev B", true),
        ("Comment: per procedure WI-12 rev B", true),
        ("Program: Bracket rev 3", true),
        ("Material Spec: AMS 4928 Rev R", true),
        ("Lot: 7\nComment: lot 8", true),
    ] {
        let mut shop = Shop::of(&[]);
        shop.plan_from("S1", "C", "Operation,Char,Lower,Upper\n60,C1,9.95,10.05\n");
        shop.record(&format!("{text}\nSerial,Char,Value\nS1,C1,10.01\n")).unwrap();
        assert_eq!(shop.is_released("S1"), is_released, "{text}");
    }
}

#[test]
fn a_heat_on_any_element_of_a_qif_file_is_kept_or_the_file_is_refused() {
    let sections = "<Header></Header><Product><PartSet><Part id='20'><ModelNumber>PN1</ModelNumber></Part></PartSet></Product>\
        <ManufacturingProcessTraceabilities><ManufacturingProcessTraceability id='29'></ManufacturingProcessTraceability>\
        <ManufacturingProcessTraceability id='30'></ManufacturingProcessTraceability><ManufacturingProcessTraceability id='31'>\
        <PreviousOperationId>30</PreviousOperationId></ManufacturingProcessTraceability></ManufacturingProcessTraceabilities>\
        <Features><FeatureItems><PlaneFeatureItem id='40'></PlaneFeatureItem></FeatureItems></Features>";
    let feature = "<MeasuredFeatures><PlaneFeatureMeasurement id='41'></PlaneFeatureMeasurement></MeasuredFeatures>";
    let file = shop::qif(sections, "S1", "10.01")
        .replace("<MeasuredCharacteristics>", &format!("{feature}<MeasuredCharacteristics>"))
        .replace(
            "</ActualComponent>",
            "<Traceability><ManufacturingProcessId>31</ManufacturingProcessId></Traceability></ActualComponent>",
        );
    let with = |at: usize, name: &str, text: &str| {
        format!("{}<Attributes><AttributeStr name='{name}' value='{text}'/></Attributes>{}", &file[..at], &file[at..])
    };
    let ends = file.match_indices("></").map(|(at, _)| at + 1);
    let loaded = ends.filter(|&at| is_kept(&with(at, "Heat", "H-9"), &["S1"], ("heat", "H-9"), &Options::default()));
    assert!(loaded.count() > 15);
    for end in ["</Part>", "</Header>"] {
        let file = with(file.find(end).unwrap(), "Revision", "B");
        assert!(is_kept(&file, &["S1"], ("revision", "B"), &Options::default()));
        let plan = twinlaw_files::plan("p", file.as_bytes(), &Options::default(), &alone).unwrap();
        assert!(plan.steps("S1", "C", false, &[]).is_err_and(|error| error.cause.contains("revision \"B\"")));
    }
}

#[test]
fn a_dfq_file_moves_no_failure_to_another_part_and_drops_none() {
    let second = "K0100 2\nK1014/1 S1\nK2001/1 C1\nK1014/2 S2\n@\nK2001/2 C2\nK0001/1 9\nK0001/2 11\n";
    assert_eq!(fields(&convert("a", second.replace('@', "K1222/0 ana"), &Options::default()), "part"), ["S1", "S2"]);
    assert_refused(
        "a",
        second.replace('@', "K1900 cracked"),
        &Options::default(),
        "line 5: K1900 may be of the first part",
    );
    let file = |rest| format!("K0100 1\nK1014 S1\nK2001/1 C1\n{rest}");
    for (rest, cause) in [
        ("K2115/1 10.1\nK0001/1 11\nK0002/1 255\n", "marked as empty fails"),
        ("K0001/1 NOK\nK0002/1 255\n", "marked as empty fails"),
        ("K1004 B\nK1800 Revision\nK1802 C\nK0001/1 5\n", "the revision is both"),
    ] {
        assert_refused("a", file(rest), &Options::default(), cause);
    }
    let counted = file("K2004/1 1\nK2110/1 9.9\nK2111/1 10.1\nK0001/1 @\nK0020/1 1\nK0021/1 0\n");
    ["10", "0"].into_iter().for_each(|good| crate::assert_twins("a", &counted, "11", good));
}
