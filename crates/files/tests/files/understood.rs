//! Text passes only if all of it is understood, and a gauge, a date or a part only if it is beyond doubt.

use twinlaw_files::{BlankCell, Options};

use crate::every_cell::QIF;
use crate::free_text::{DFQ, TABLE, assert_heard, column, names, qif, remarks};
use crate::qif::document;
use crate::tracing::{all, in_utc};
use crate::{assert_refused, convert, fields, for_part, ignoring, stops};

fn remarks_and_titles() -> Vec<String> {
    let titles = [format!("\"@\"\n{TABLE}"), format!("Title,\"@\"\n{TABLE}"), format!("{TABLE}\"@\",,,,\n")];
    let described = [
        qif("<Value>", "<Description>@</Description>"),
        qif("<Results>", "<Header><Description>@</Description></Header>"),
    ];
    [&remarks()[..], &titles, &described].concat()
}

#[test]
fn a_remark_with_words_on_no_list_is_heard() {
    let texts =
        ["thread stripped", "dropped on the floor", "Gewinde ausgerissen", "要再加工", "hole in flange", "✗", "ok?"];
    assert_heard(&remarks_and_titles(), &texts, true);
}

#[test]
fn no_word_added_to_a_harmless_remark_goes_unheard() {
    for harmless in ["no visible burrs or dents", "checked by eye", "first off", "per drawing rev B", "bore ok"] {
        assert_heard(&remarks(), &[harmless], false);
        let words: Vec<_> = harmless.split(' ').collect();
        for (at, word) in (0..=words.len()).flat_map(|at| ["galled", "not", "barely"].map(|word| (at, word))) {
            let text = [&words[..at], &[word], &words[at..]].concat().join(" ");
            assert_heard(&remarks_and_titles(), &[&text], true);
        }
    }
}

#[test]
fn a_word_that_excuses_covers_only_its_own_phrase() {
    let texts = [
        "no burrs, rejected",
        "no burrs and crack found",
        "check failed",
        "check for cracks - found",
        "cracked and must be scrapped",
        "should be scrapped",
        "do not ship",
        "plug does not enter",
        "crack in the web",
        "bore oversize",
        "no rework possible",
        "not a pass",
    ];
    assert_heard(&[remarks_and_titles(), names(), vec![qif("</FeatureName>", " @")]].concat(), &texts, true);
    assert_heard(&remarks(), &["no thread", "no pass", "go/no go", "not for flight", "zero pass"], true);
    assert_heard(&[column("Description"), column("Feature")], &["thread stripped", "Bore (galled)"], true);
    let demands = [
        "Surface shall be free from cracks and porosity",
        "Remove all burrs and sharp edges",
        "FPI per ASTM E1417, no cracks permitted",
        "Surface defects",
        "Holes equally spaced",
        "Bore nitrided",
        "Slot broached",
        "Not to exceed drawing",
    ];
    assert_heard(&[column("Description")], &demands, false);
}

#[test]
fn a_remark_is_recorded_whole() {
    let long = "the thread of the third hole is stripped, ".repeat(4) + "see the tag";
    for text in ["first off", "tool marks", &long, &format!("cracked: {long}")] {
        let patches = convert("a.csv", column("Comment").replace('@', text), &for_part("S1"));
        assert!(fields(&patches, "text").iter().any(|it| it.contains(text)), "{}", patches.json_lines);
    }
    let vouched =
        convert("a.csv", column("Comment").replace('@', "new fixture B"), &ignoring("new fixture B", for_part("S1")));
    assert!(!stops(&vouched) && vouched.json_lines.contains("new fixture B"));
}

#[test]
fn a_gauge_in_any_text_is_recorded_or_heard() {
    let texts = ["used G-7", "Bore w/ G-7", "Bore (G-7)", "gauge 7", "bore gauge BG 12", "on CMM-2", "G-7 gauge"];
    assert_heard(&[remarks(), names()].concat(), &texts, true);
    let table = "Char,Value,Gauge\nC1,10,G-7\nC2,5,G-3\n";
    assert_refused("a.csv", format!("Note: measured with G-7\n{table}"), &for_part("S1"), "the gauge \"G-7\"");
    for (cell, gauges) in
        [("Mic G-7", "G-7 Mic G-7"), ("Caliper #1042", "1042 Caliper #1042"), ("G-7 (mic)", "G-7 G-7 (mic)")]
    {
        assert_eq!(all("a.csv", &format!("Char,Value,Gauge\nC1,10,{cell}\n"), &for_part("S1"), "gauge"), gauges);
    }
    assert_eq!(all("a.qif", &qif("<Name>G-3", "<SerialNumber>N/A</SerialNumber>"), &for_part("S1"), "gauge"), "G-3");
}

#[test]
fn a_merged_gauge_cell_is_never_taken_for_none() {
    for text in [
        "Char,Value,Designed Tooling\nC1,10,G-7\nC2,5,\n",
        "Char,Description,Result,Gauge\nC1,Bore,OK,G-7\nC2,Depth of marking,OK,\n",
    ] {
        assert_refused("a.csv", text, &for_part("S1"), "--blank-gauge");
        assert_eq!(
            all("a.csv", text, &Options { blank_gauge: Some(BlankCell::Above), ..for_part("S1") }, "gauge"),
            "G-7"
        );
    }
    let dated = "Date: 2026-04-01\nChar,Value,Date\nC1,10,2026-03-02\nC2,5,\n";
    assert_eq!(all("a.csv", dated, &in_utc(), "at"), "2026-03-02T00:00:00Z");
}

#[test]
fn a_date_of_signing_is_no_time_of_measuring() {
    for text in [
        format!("{TABLE}Date: 2026-04-01\n"),
        format!("{TABLE}Approved by: ana\nTimestamp: 2026-04-01T08:00Z\n"),
        format!("{TABLE}Inspector: ana,Date: 2026-04-01\n"),
        format!("Checked by,ana,Date,2026-04-01\n{TABLE}"),
        format!("Date: 2026-04-01\nApproved by: ana\n{TABLE}"),
        format!("Approved by: ana\nDepartment: Quality\nDate: 2026-04-01\n{TABLE}"),
        format!("Date,Signature\n2026-04-01,ana\n{TABLE}"),
        "Char,Value,Signature,Date\nC1,10,ana,2026-04-01\n".into(),
    ] {
        assert_eq!(all("a.csv", &text, &in_utc(), "at"), "unknown", "{text}");
    }
    for text in [
        format!("Inspection Date: 2026-03-02\nApproved by: ana\nDate: 2019-01-01\n{TABLE}"),
        format!("Inspection Date: 2026-03-02\n{TABLE}Reviewed by: ana\nDate: 2019-01-01\n"),
        format!("Inspection Date: 2026-04-01\nApproved by: ana\nInspector: bo\nDate: 2026-03-02\n{TABLE}"),
        format!("End Date: 2026-04-01\nApproved by: ana\nDate: 2026-03-02\n{TABLE}"),
        format!("Inspection Date: 2026-03-02\nApproved by: ana\nDate: 2026-04-01\n{TABLE}"),
        format!("Date: 2026-03-02\nPrepared by: ana\nEnd Date: 2026-04-01\n{TABLE}"),
        format!("Date: 2026-03-02\nPrepared by: ana\nEnd Date: 2026-03-02 16:00\n{TABLE}"),
        format!("End Date: 2026-04-01\n{TABLE}Signature: ana\nDate: 2026-03-02\n"),
        "Date: 2026-03-02\nPrepared by: ana\nChar,Value,End Date\nC1,10,2026-04-01\n".into(),
        "Inspection Date: 2026-04-01\nChar,Value,Signature,Date\nC1,10,ana,2026-03-02\n".into(),
        format!("Inspection Date: 2026-03-02\n{TABLE}Time: 16:00\n"),
        format!("Date: 2026-04-01\n{TABLE}Date: 2026-03-02 16:00\n"),
    ] {
        assert_eq!(all("a.csv", &text, &in_utc(), "at"), "2026-03-02T00:00:00Z", "{text}");
    }
    assert_refused("a.csv", format!("Date: Mon. 03/11/2026\n{TABLE}"), &in_utc(), "--date-order");
}

#[test]
fn a_name_with_no_digits_is_held_to_the_files_part_number() {
    let file = |number| format!("Part Number: {number}\nSerial: SN-1\n{TABLE}");
    for part in ["BRACKET/{serial}", "BRACKET-{serial}", "BRACKET-SN-1"] {
        assert_refused("a.csv", file("HOUSING"), &for_part(part), "--rename");
        assert_refused("a.csv", file("70001"), &for_part(part), "--rename");
        assert_eq!(convert("a.csv", file("Bracket"), &for_part(part)).count, 1);
    }
    assert_refused("a.csv", format!("Part Number: HOUSING\n{TABLE}"), &for_part("BRACKET-SN-1"), "--rename");
}

#[test]
fn a_failure_is_heard_in_the_corners_of_qif_and_dfq() {
    let study = "<Statistics><Status><StatsEvalStatusEnum>@</StatsEvalStatusEnum></Status></Statistics>";
    assert_heard(&[qif("</QIFDocument>", study), qif("<Name>G-3", "<Description>@</Description>")], &["FAIL"], true);
    assert_heard(&[qif("</QIFDocument>", study), QIF.into()], &["PASS"], false);
    assert_heard(&[format!("{DFQ}K0009/1 first off\nK0009/0 @\n")], &["cracked"], true);
}

#[test]
fn ordinary_forms_load() {
    let titles = ["Page 1/2", "Page 1 of 2", "Form QF-104 Rev B", "Corvane Aero - First Article Inspection Report"];
    assert_heard(&[format!("@\n{TABLE}"), format!("{TABLE}@\n")], &titles, false);
    let labels = ["Inspector: Ng", "Approved by: Ng", "Date: ________", "Date: __/__/____", "Date:"];
    assert_heard(&[format!("@\n{TABLE}"), format!("{TABLE}@\n")], &labels, false);
    assert_heard(&[format!("Date: 2026-03-02\n{TABLE}Signature:\n@\n{TABLE}")], &["Date:"], false);
    assert_heard(&[column("Inspector")], &["Ng"], false);
    assert_heard(&[column("Inspector")], &["NG"], true);
    let threads = ["Char", "Char No.,Requirement", "Char,Description", "Char,Gauge", "Char,Comment", "Char,Nominal"];
    let threads = threads.map(|heads| format!("{heads},Result\n{}@,PASS\n", if heads == "Char" { "" } else { "7," }));
    assert_heard(&threads, &["1/4-20 UNC-2B"], false);
    for (date, at) in [("2026-03-02 07:05 CET", "2026-03-02T06:05:00Z"), ("02MAR2026", "2026-03-02T00:00:00Z")] {
        assert_eq!(all("a.csv", &format!("Date: {date}\n{TABLE}"), &in_utc(), "at"), at);
    }
}

#[test]
fn harmless_phrases_do_not_add_up_to_a_failure() {
    let texts =
        ["marking - none", "deburred (n/a)", "thread, major", "max 10.5", "≥ max", "+", "bore 12.5", "mic 12.5"];
    assert_heard(&remarks(), &texts, true);
    let files = [column("Comment"), format!("{DFQ}K0009/1 @\n")];
    assert_heard(&files, &["none", "max 10.1", "major characteristic", "No cracks, burrs or dents"], false);
}

#[test]
fn a_defect_or_an_extent_before_report_is_not_taken_for_a_name() {
    let title = [format!("@\n{TABLE}"), format!("Title: @\n{TABLE}")];
    assert_heard(&title, &["Partial Inspection", "Leak Report", "Partial First Article Inspection"], true);
    assert_heard(&title, &["Final Inspection Report", "Corvane Aero Inspection Report", "Lyon report"], false);
}

#[test]
fn a_pin_that_is_wider_than_the_hole_may_be_is_heard() {
    let files = [column("Comment"), "Char,Value,Comment\nC1,10.0,\"@\"\n".into()];
    assert_heard(&files, &["pin gauge 10.5, ok", "pin gage 10,5"], true);
    assert_heard(&files, &["pin gauge 9.95, ok"], false);
}

#[test]
fn prose_in_place_of_a_lot_is_heard_whatever_its_words() {
    let lot = qif("</InspectionTraceability>", "<LotNumber>@</LotNumber>");
    let files = [column("Lot"), column("Batch"), format!("Heat No: @\n{TABLE}"), format!("{DFQ}K0006/1 @\n"), lot];
    assert_heard(&files, &["4711 mix-up with mild steel"], true);
    assert_heard(&files, &["4711", "AB 4711-C", "4711 Boehler"], false);
}

#[test]
fn a_report_that_is_not_real_or_not_of_a_sound_part_is_heard() {
    assert_heard(&[format!("@\n{TABLE}")], &["Dummy Report", "Salvage Report", "Trial Inspection"], true);
}

#[test]
fn a_heat_may_name_its_material_and_nothing_else() {
    let files = [column("Lot"), format!("Heat: @\n{TABLE}")];
    assert_heard(&files, &["Ti 6Al 4V bar stock AMS 4928", "4711 stainless steel plate"], false);
    assert_heard(&files, &["Ti 6Al 4V bar stock mixup", "4711 steel instead of titanium"], true);
}

#[test]
fn the_entry_of_a_catalogue_is_searched_if_a_value_cites_it() {
    for (key, entry) in [("K0061", "K4273"), ("K0062", "K4282"), ("K0063", "K4792"), ("K0010", "K4063")] {
        let file = |cited| format!("{entry}/1 series\n{entry}/2 @\n{DFQ}{key}/1 {cited}\n");
        assert_heard(&[file(2), format!("{DFQ}{key}/1 2\n{entry}/2 @\n")], &["scrap", "used G-7"], true);
        assert_heard(&[file(1)], &["scrap"], false);
        assert_heard(&[file(2)], &["first off"], false);
    }
}

#[test]
fn a_time_that_may_be_the_gauges_gives_only_a_day() {
    assert_eq!(all("a.dfq", &format!("K2076/1 02.03.2026/07:05:09\n{DFQ}"), &in_utc(), "at"), "2026-03-02T00:00:00Z");
}

fn flatness(nominals: &[u8]) -> String {
    let nominals = String::from_iter(nominals.iter().map(|id| {
        format!(
            "<FlatnessCharacteristicNominal id='{id}'><CharacteristicDefinitionId>1</CharacteristicDefinitionId>\
             </FlatnessCharacteristicNominal>"
        )
    }));
    format!(
        "<Characteristics><CharacteristicDefinitions><FlatnessCharacteristicDefinition id='1'>\
         <ToleranceValue>0.1</ToleranceValue></FlatnessCharacteristicDefinition></CharacteristicDefinitions>\
         <CharacteristicNominals>{nominals}</CharacteristicNominals><CharacteristicItems>\
         <FlatnessCharacteristicItem id='9'><Name>C1</Name><CharacteristicNominalId>2</CharacteristicNominalId>\
         </FlatnessCharacteristicItem></CharacteristicItems></Characteristics>"
    )
}

#[test]
fn a_plan_drops_no_nominal() {
    let plan = |ids: &[u8], options| {
        twinlaw_files::plan("a.qif", document(&flatness(ids)).as_bytes(), &options, &crate::alone).map(drop)
    };
    plan(&[2], Options::default()).unwrap();
    assert!(plan(&[2, 3], Options::default()).unwrap_err().to_string().contains("CharacteristicNominals"));
    plan(&[2, 3], ignoring("CharacteristicNominals", Options::default())).unwrap();
}

#[test]
fn results_and_their_plan_do_not_lend_each_other_a_unit() {
    let mm = "<FileUnits><PrimaryUnits><LinearUnit><UnitName>mm</UnitName></LinearUnit></PrimaryUnits></FileUnits>";
    for (own, planned) in [("", ""), (mm, mm), ("", mm), (mm, "")] {
        let results = document(&format!(
            "<ExternalQIFReferences><ExternalQIFDocument id='1'><QPId>ab-1</QPId><URI>plan.qif</URI></ExternalQIFDocument>\
             </ExternalQIFReferences>{own}<Results><MeasurementResultsSet><MeasurementResults id='2'>\
             <MeasuredCharacteristics><CharacteristicMeasurements><FlatnessCharacteristicMeasurement id='3'>\
             <CharacteristicItemId xId='9'>1</CharacteristicItemId><Value>0.0005</Value>\
             </FlatnessCharacteristicMeasurement></CharacteristicMeasurements></MeasuredCharacteristics>\
             </MeasurementResults></MeasurementResultsSet></Results>"
        ));
        let plan = |_: &str| Ok(document(&format!("{planned}{}", flatness(&[2]))).into_bytes());
        let read = |options| twinlaw_files::patches("a.qif", results.as_bytes(), &options, &plan);
        assert_eq!(read(for_part("P")).is_ok(), own == planned, "{own} and {planned}");
        read(ignoring("FileUnits", for_part("P"))).unwrap();
    }
}

#[test]
fn a_composite_tolerance_is_no_range() {
    let file = ["Char,Requirement,Value\n@\n".to_owned()];
    assert_heard(&file, &["C1,Position 0.20/0.10 A B,0.15", "C1,⌖ Ø0.2 / Ø0.1,0.15", "Profile,.010/.006,.008"], true);
    assert_heard(&file, &["C1,Ra 1.6/0.8,1.2", "X position,10.05/9.95,10", "C1,0.20/0.10,0.15"], false);
}

#[test]
fn a_label_of_inches_does_not_yield_to_a_requirement_in_millimetres() {
    let file = ["Units,inch\nChar,Requirement,Value\nC1,@\n".to_owned()];
    assert_heard(&file, &["Flatness 0.05 mm,0.004", "Runout 20 µm,0.05"], true);
    assert_heard(&["Units,inch\nChar,Upper (mm),Value\nC1,@\n".into()], &["0.05,0.004"], true);
    assert_heard(&file, &["Ra 32 µin,16"], false);
    assert_heard(&file, &["Flatness 0.05 mm,0.004 mm", "45° ±1°,45.2", "Flatness 0.005,0.004"], false);
}

#[test]
fn a_note_of_a_plan_makes_no_line_optional_and_hides_no_limit() {
    for (row, is_required) in [
        ("Penetrant inspect,,(3)", Some(true)),
        ("Penetrant inspect,[2],", Some(true)),
        (",,(3)", Some(true)),
        ("(12.0),,", Some(false)),
        (",(12.0),", Some(false)),
        ("9.90 - 10.10,,10.05 MAX", None),
        ("10.10 MAX,,9.95 MIN", None),
        ("10 - 12,,11 MAX", None),
        ("9.90 - 10.10,,9.95-10.05 after plating", None),
        ("9.90 - 10.10,,holes 1-4", Some(true)),
        ("9.90 - 10.10,,10.10 MAX", Some(true)),
        ("9.90 - 10.10,,Ra 1.6", Some(true)),
    ] {
        let text = format!("Char,Requirement,Description,Note\nC1,{row}\n");
        let plan = twinlaw_files::plan("a.csv", text.as_bytes(), &Options::default(), &crate::alone);
        assert_eq!(plan.ok().map(|it| it.characteristics[0].required), is_required, "{row}");
    }
}

#[test]
fn a_span_of_hours_is_no_time_with_an_offset() {
    let file = [column("Timestamp")];
    assert_heard(&file, &["2026-03-02 13:00-15:30", "2026-03-02 22:00-06:00", "2026-03-02T13:00-15:30"], true);
    assert_heard(&file, &["2026-03-02T13:00-05:00", "2026-03-02 13:00:00-05:00", "2026-03-02 13:00 -0500"], false);
}

#[test]
fn a_planned_zone_is_as_narrow_below_zero() {
    for (requirement, lower) in [("Runout 0.05", Some("-0.05")), ("Profile 0.05", Some("0")), ("0.05 MAX", None)] {
        let text = format!("Char,Requirement\nC1,{requirement}\n");
        let plan = twinlaw_files::plan("a.csv", text.as_bytes(), &Options::default(), &crate::alone).unwrap();
        assert_eq!(serde_json::json!(plan.characteristics)[0]["lower"].as_str(), lower, "{requirement}");
    }
}

#[test]
fn each_failed_inspection_of_a_file_has_its_flag() {
    let flags = |text: &str| {
        let kinds =
            fields(&convert("a", text, &Options { same_piece: !text.starts_with("Char"), ..for_part("S1") }), "kind");
        kinds.iter().filter(|kind| *kind == "flag").count()
    };
    let inspection = |id| {
        let status = "<InspectionStatus><InspectionStatusEnum>FAIL</InspectionStatusEnum></InspectionStatus>";
        format!("<MeasurementResults id='{id}'>{status}</MeasurementResults>")
    };
    for count in [1, 2] {
        let all = String::from_iter((0..count).map(inspection));
        assert_eq!(
            flags(&document(&format!("<Results><MeasurementResultsSet>{all}</MeasurementResultsSet></Results>"))),
            count
        );
        assert_eq!(flags(&format!("{TABLE}Result: FAIL\nDisposition: reject\n").repeat(count)), count);
    }
}

#[test]
fn a_failure_that_is_marked_as_empty_is_heard() {
    let file = [format!("{DFQ}K0001/1 @\nK0002/1 255\n")];
    assert_heard(&file, &["10.5"], true);
    assert_heard(&file, &["0.000", "10.0"], false);
}

#[test]
fn a_required_zero_says_no_only_beside_a_one() {
    for (other, is_read) in [("", false), ("1", true)] {
        let text = format!("Char,Required\nCracks,0\nBore,{other}\n");
        assert_eq!(twinlaw_files::plan("a.csv", text.as_bytes(), &Options::default(), &crate::alone).is_ok(), is_read);
    }
}
