//! Whether a file releases its part.

use serde_json::json;

use crate::shop::{Shop, device, qif};
use crate::{for_part, ignoring};

fn described(text: &str) -> String {
    format!("Serial,Char,Description,Value\nP,C1,\"{text}\",10.00\n")
}

#[test]
fn a_description_of_a_listed_process_releases_its_part_and_one_of_damage_does_not() {
    for text in ["bore, nitrided", "slot, broached", "pin, galvanized", "width, molded"] {
        assert!(!Shop::of(&["P"]).is_stopped_by("P", &described(text)), "{text}");
    }
    for text in ["seal pierced", "skin dimpled in transit, edge rolled", "bore left unmachined", "hole left unthreaded"]
    {
        assert!(Shop::of(&["P"]).is_stopped_by("P", &described(text)), "{text}");
    }
}

#[test]
fn a_description_of_an_unlisted_process_is_refused_and_releases_its_part_once_it_is_vouched_for() {
    for text in ["bore, siliconized", "face, planished", "pin, sherardized", "seat, stellited"] {
        let (mut shop, word) = (Shop::of(&["P"]), text.split(' ').next_back().unwrap());
        assert!(shop.record(&described(text)).unwrap_err().cause.starts_with(&format!("\"{word}\" in")));
        shop.options = ignoring(text, shop.options);
        assert!(!shop.is_stopped_by("P", &described(text)), "{text}");
        assert_eq!(shop.values("P")[0]["fields"]["description"], text);
    }
}

#[test]
fn a_later_row_that_abbreviates_a_description_changes_nothing_for_the_first() {
    let (mut shop, log) = (Shop::of(&["A", "B"]), "Serial,Char,Description,Value\nA,C1,Bore diameter,10.01\n");
    assert!(!shop.is_stopped_by("A", log));
    assert!(!shop.is_stopped_by("A", &format!("{log}B,C1,Bore dia,10.02\n")));
}

#[test]
fn the_value_after_an_empty_dfq_field_does_not_answer_the_rework_of_the_one_that_was_left_out() {
    for (first, is_stopped) in
        [("K0001/1 0\nK0002/1 255\n", true), ("K0001/1\n", true), ("K0001/1 10.0\nK0004/1 @\n", false)]
    {
        let (mut shop, head) = (Shop::of(&["S1"]), "K0100 1\nK1014 S1\nK2001/1 C1\nK2110/1 9.95\nK2111/1 10.05\n");
        shop.record(&format!("{head}K0001/1 10.20\nK0001/1 10.01\n")).unwrap();
        shop.rework("S1");
        let second = format!("{head}{first}K0001/1 10.02\nK0004/1 @\n").replace('@', &shop.later());
        assert_eq!(shop.is_stopped_by("S1", &second), is_stopped, "{first}");
    }
}

#[test]
fn a_placeholder_in_qif_or_dfq_is_no_serial() {
    let dfq = "K0100 1\nK1001 4821\nK2001/1 C1\nK2110/1 9.95\nK2111/1 10.05\nK0001/1 10.20\n";
    for file in [qif("", "N/A", "10.20"), format!("K1014 N/A\n{dfq}"), format!("{dfq}K0014/1 0\n")] {
        assert!(Shop::of(&[]).record(&file).unwrap_err().cause.contains("no serial number"), "{file}");
    }
}

#[test]
fn a_hold_in_a_qif_record_of_manufacture_is_heard() {
    let attribute = "<Attributes><AttributeStr name='Disposition' value='MRB hold'/></Attributes>";
    for (text, is_stopped) in [("<Description>MRB hold</Description>", true), (attribute, true), ("", false)] {
        let process = format!(
            "<ManufacturingProcessTraceabilities><ManufacturingProcessTraceability id='40'>{text}\
             </ManufacturingProcessTraceability></ManufacturingProcessTraceabilities>"
        );
        let made = "<Traceability><ManufacturingProcessId>40</ManufacturingProcessId></Traceability></ActualComponent>";
        let file = qif(&process, "S1", "10.01").replace("</ActualComponent>", made);
        assert_eq!(Shop::of(&["S1"]).is_stopped_by("S1", &file), is_stopped, "{text}");
    }
}

#[test]
fn a_qif_file_of_another_model_is_refused_although_its_component_has_no_place() {
    for (model, is_stopped) in [("4821-1", true), ("7733", false)] {
        let product =
            format!("<Product><PartSet><Part id='20'><ModelNumber>{model}</ModelNumber></Part></PartSet></Product>");
        let mut shop = Shop { options: for_part("PN-7733/{serial}"), ..Shop::of(&["PN-7733/S1"]) };
        assert_eq!(shop.is_stopped_by("PN-7733/S1", &qif(&product, "S1", "10.01")), is_stopped);
    }
}

#[test]
fn a_qif_inspection_that_was_not_measured_releases_nothing() {
    let file = qif("", "S1", "10.000").replace("PASS", "NOT_MEASURED").replace("UNDEFINED", "NOT_MEASURED");
    let file = file.replace("CharacteristicStatusEnum", "OtherCharacteristicStatus");
    let mut shop = Shop::of(&["S1"]);
    shop.record(&file).unwrap();
    assert!(!shop.is_released("S1"));
}

#[test]
fn the_words_of_an_attribute_check_are_heard_although_it_passes() {
    for (in_qif, in_dfq, is_stopped) in [("cracked at root", "NOK", true), ("OK", "OK", false)] {
        let measured = crate::qif::measurement("PASS", &format!("<Value>{in_qif}</Value>"));
        let qif = crate::qif::file("UserDefinedAttribute", "<WhatToMeasure>Visual</WhatToMeasure>", &measured);
        let dfq = format!("K0100 1\nK1014 S1\nK2001/1 C1\nK2004/1 1\nK0020/1 1000\nK0021/1 0\nK0001/1 {in_dfq}\n");
        for file in [qif.replace("R&amp;1", "C1"), dfq] {
            let mut shop = Shop::of(&[]);
            shop.plan("S1", json!({"characteristic": "C1"}));
            assert_eq!(shop.is_stopped_by("S1", &file), is_stopped, "{file}");
        }
    }
}

#[test]
fn a_unit_that_the_plan_spells_otherwise_fails_no_value_at_a_tablet_that_lacks_the_plan() {
    for (requirement, cells) in [("45° ±1°", "45.2,°"), ("1.000 ±.005 inch", "1.001,inch"), ("Ra 1.6 um", "0.8,um")]
    {
        let mut shop = Shop::of(&[]);
        let unaware = shop.tablet.clone();
        shop.plan_from("S1", "A", &format!("Char,Requirement\nC1,{requirement}\n"));
        shop.tablet = unaware;
        assert!(!shop.is_stopped_by("S1", &format!("Serial,Char,Value,Unit\nS1,C1,{cells}\n")), "{requirement}");
    }
}

#[test]
fn one_gauge_answers_the_rework_of_a_value_that_had_two() {
    let mut shop = Shop::of(&["S1"]);
    shop.record("Serial,Char,Value,Gauge\nS1,C1,10.90,Mic G-3\n").unwrap();
    shop.rework("S1");
    shop.record_again("Serial,Char,Value,Gauge\nS1,C1,10.02,G-4\n");
    assert!(shop.is_released("S1"));
}

#[test]
fn a_withdrawn_value_neither_counts_nor_shows_by_its_second_gauge() {
    let mut shop = Shop::of(&["S1"]);
    shop.record(&qif(&device("<Name>CMM-1</Name><SerialNumber>530117</SerialNumber>"), "S1", "10.01")).unwrap();
    let shown = shop.tablet.reading("S1")["measurements"]["C1"]["id"].take();
    assert_eq!(shop.values("S1").iter().find(|it| it["sample"].is_null()).unwrap()["id"], shown);
    shop.withdraw("S1", &shown);
    assert!(!shop.is_released("S1"));
    assert!(!shop.is_stopped_by("S1", "Serial,Char,Value\nS1,C1,10.04\n"));
    assert_eq!(shop.plant.reading("S1")["measurements"]["C1"]["min"], "10.04");
    assert_eq!(shop.form3("S1")[0], "10.04");
}

#[test]
fn form_3_leaves_out_a_reworked_value_although_only_its_file_states_a_unit() {
    let mut shop = Shop::of(&["P"]);
    shop.record("Serial,Char,Value (mm)\nP,C1,10.50\n").unwrap();
    shop.rework("P");
    shop.record_again("Serial,Char,Value\nP,C1,10.01\n");
    assert!(shop.is_released("P"));
    assert_eq!(shop.form3("P")[0], "10.01");
}

#[test]
fn a_value_for_another_operation_part_number_or_revision_releases_nothing_in_any_format() {
    let files = [
        "Part Number,Rev,Op,Serial,Char,Value\nPN-1,C,60,S1,C1,10.01\n".to_owned(),
        "Part Number: PN-1\nSerial Number: S1\nChar No.,Results\nC1,10.01\n\nPart Revision: C\nOperation: 60\n"
            .to_owned(),
        "K0100 1\nK1001 PN-1\nK1004 C\nK1086 60\nK1014 S1\nK2001/1 C1\nK0001/1 10.01\n".to_owned(),
        qif(
            "<Attributes><AttributeStr name='Operation' value='60'/><AttributeStr name='Revision' value='C'/></Attributes>\
             <Product><PartSet><Part id='20'><ModelNumber>PN-1</ModelNumber></Part></PartSet></Product>",
            "S1",
            "10.01",
        ),
    ];
    let planned = || {
        let mut shop = Shop::of(&[]);
        shop.plan_from("S1", "C", "Part Number,Operation,Char,Lower,Upper\nPN-1,60,C1,9.95,10.05\n");
        shop
    };
    let revisions = [",C,", ": C\n", "4 C\n", "'C'"];
    for (file, revision) in files.iter().zip(revisions) {
        for (wrong, said) in [
            (file.replace("60", "20"), "operation 60: a value is for 20"),
            (file.replace("PN-1", "PN-2"), "part number PN-1: a value is for PN-2"),
            (file.replace(revision, &revision.replace('C', "A")), "revision C: a value is for A"),
        ] {
            let mut shop = planned();
            shop.record(&wrong).unwrap();
            assert!(!shop.is_released("S1"), "{wrong}");
            assert!(shop.form3("S1")[2].contains(&format!("NOT MEASURED for {said}")), "{:?}", shop.form3("S1"));
            assert!(!shop.is_stopped_by("S1", file), "{file}");
            assert!(shop.form3("S1")[2].contains("1 of the results not for this plan"), "{:?}", shop.form3("S1"));
        }
    }
    assert!(!planned().is_stopped_by("S1", "Serial,Char,Value\nS1,C1,10.01\n"));
}

#[test]
fn form_3_keeps_a_sample_named_max_when_the_value_before_it_is_withdrawn() {
    let mut shop = Shop::of(&["P"]);
    shop.record("Serial,Char,Sample,Value,Gauge\nP,C1,,10.01,G-1\nP,C1,max,10.02,G-1\n").unwrap();
    shop.withdraw("P", &shop.values("P")[0]["id"].clone());
    assert_eq!(shop.form3("P"), ["10.02", "G-1", ""]);
}
