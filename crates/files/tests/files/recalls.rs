//! A recall finds each value of its gauge, by what the file says of its gauges and its times.

use serde_json::json;
use twinlaw_history::WriterId;
use twinlaw_laws::Status;
use twinlaw_laws::testing::Site;

use crate::for_part;
use crate::shop::{Shop, device, qif};

const TABLE: &str = "Serial,Char,Value,Gauge\nP,C1,10.00,G-7\n";

/// `@` in the file is a time after the recall has ended.
fn is_stopped_after_a_recall(file: &str) -> bool {
    let mut shop = Shop::of(&["P"]);
    let now = shop.recall_and_end("G-7");
    shop.record(&file.replace('@', &now)).unwrap();
    !shop.is_released("P")
}

#[test]
fn the_approval_of_a_blank_form_does_not_void_a_new_value() {
    assert!(!is_stopped_after_a_recall(&format!("Inspection Date: @\nApproved by: ana\nDate: 2019-01-01\n{TABLE}")));
}

#[test]
fn a_signature_does_not_let_a_late_date_hide_an_early_one() {
    assert!(is_stopped_after_a_recall(&format!("Date: 2026-03-02\nPrepared by: ana\nEnd Date: @\n{TABLE}")));
    let signed = "Inspection Date: @\nSerial,Char,Value,Gauge,Date,Signature\nP,C1,10.00,G-7,2026-03-02,ana\n";
    assert!(is_stopped_after_a_recall(signed));
}

#[test]
fn the_timestamp_of_an_approval_dates_no_value() {
    assert!(is_stopped_after_a_recall(&format!("{TABLE}\nApproved by: ana\nTimestamp: @\n")));
}

#[test]
fn a_qif_value_is_as_old_as_its_points() {
    for (taken, is_stopped) in [("2025-03-02T07:05:09Z", true), ("@", false)] {
        let points = format!(
            "<MeasuredFeatures><CircleFeatureMeasurement id='10'><PointList><WholePointSetId>11</WholePointSetId></PointList>\
             </CircleFeatureMeasurement></MeasuredFeatures><MeasuredPointSets><MeasuredPointSet id='11'>\
             <Points>5 0 0 0 5 0 -5 0 0</Points><MeasurementDeviceId>9</MeasurementDeviceId><TimeStamp>{taken}</TimeStamp>\
             </MeasuredPointSet></MeasuredPointSets><MeasuredCharacteristics>"
        );
        let own = "<TimeStamp>@</TimeStamp><FeatureMeasurementIds><Id>10</Id></FeatureMeasurementIds><Value>";
        let file = qif(&device("<Name>G-7</Name>"), "P", "10.01").replace("<Value>", own);
        assert_eq!(is_stopped_after_a_recall(&file.replace("<MeasuredCharacteristics>", &points)), is_stopped);
    }
}

#[test]
fn a_gauge_that_qif_names_outside_its_results_is_refused_or_recalled() {
    let attribute = "<Attributes><AttributeStr name='Gauge ID' value='G-7'/></Attributes>";
    for rest in ["<Description>Bore gauge G-7</Description>", attribute] {
        let file = qif(&device(&format!("<Name>Bore gauge</Name>{rest}")), "P", "10.01");
        assert!(Shop::of(&["P"]).record(&file).unwrap_err().cause.contains("\"G-7\""));
    }
    let mut shop = Shop { beside: qif(&device("<Name>G-7</Name>"), "P", "10.01"), ..Shop::of(&["P"]) };
    let link = "<ExternalQIFReferences><ExternalQIFDocument id='30'><QPId>ab-1</QPId><URI>plan.qif</URI>\
        </ExternalQIFDocument></ExternalQIFReferences>";
    let file = qif(link, "P", "10.01").replace("<CharacteristicItemId>3", "<CharacteristicItemId xId='3'>30");
    assert!(!shop.is_stopped_by("P", &file));
    shop.recall("G-7");
    assert_eq!(shop.plant.status("P"), Status::Escape);
}

#[test]
fn a_value_with_two_gauges_outlives_the_recall_of_neither() {
    let of_qif = qif(&device("<Name>G-3</Name><SerialNumber>G-7</SerialNumber>"), "", "10.01");
    let files = [
        &of_qif,
        "K0100 1\nK2001/1 C1\nK2401/1 G-3\nK1201 G-7\nK0001/1 10.01\n",
        "Char,Value,Gauge\nC1,10.01,\"G-3, G-7\"\n",
        "Char,Value,Gauge\nC1,10.01,G-3\nC1,10.02,G-7\n",
    ];
    for (file, gauge) in files.into_iter().flat_map(|file| ["G-3", "G-7"].map(|gauge| (file, gauge))) {
        let mut shop = Shop::of(&["shipped", "waiting"]);
        for part in ["shipped", "waiting"] {
            shop.options = for_part(part);
            shop.record(file).unwrap();
        }
        assert!(shop.is_released("shipped"));
        shop.recall(gauge);
        assert_eq!(shop.plant.status("shipped"), Status::Escape, "{gauge} in {file}");
        assert!(!shop.is_released("waiting"), "{gauge} in {file}");
    }
}

#[test]
fn an_older_value_with_two_gauges_does_not_stand_in_for_a_recalled_one() {
    let inspect = |shop: &mut Shop, machine: u8, value| {
        let gauge = device(&format!("<Name>CMM-{machine}</Name><SerialNumber>5301{machine}</SerialNumber>"));
        let dated = format!("<TimeStamp>{}</TimeStamp><Value>", shop.later());
        shop.record(&qif(&gauge, "P", value).replace("<Value>", &dated)).unwrap();
    };
    let ends: [fn(&mut Shop); 3] = [
        |shop| {
            shop.patch(json!({"kind": "flag", "part": "P", "code": "burr", "text": "t", "characteristic": "C1"}));
            shop.rework("P");
        },
        |shop| shop.withdraw("P", &shop.values("P").last().unwrap()["id"].clone()),
        |shop| shop.recall("CMM-1"),
    ];
    for end in ends {
        let mut shop = Shop::of(&["P"]);
        inspect(&mut shop, 1, "10.01");
        end(&mut shop);
        inspect(&mut shop, 2, "10.02");
        assert!(shop.is_released("P"));
        shop.recall("53012");
        assert_eq!(shop.plant.status("P"), Status::Escape);
    }
}

#[test]
fn one_gauge_replaces_a_voided_value_that_had_two() {
    let (mut shop, head) = (Shop::of(&["S1"]), "Serial,Char,Value,Gauge,Timestamp\n");
    shop.record(&format!("{head}S1,C1,10.01,Mic G-4,2026-03-02T08:15:07Z\n")).unwrap();
    shop.recall("G-4");
    assert!(!shop.is_stopped_by("S1", &format!("{head}S1,C1,10.02,G-5,2026-03-09T09:41:52Z\n")));
}

#[test]
fn form_3_keeps_a_value_that_counts_although_the_void_of_an_ended_recall_comes_after_it() {
    let measure = |sample, value, gauge, unit: Option<&str>| {
        json!({"kind": "measure", "part": "P", "characteristic": "C1", "sample": sample, "value": value,
            "gauge": gauge, "unit": unit})
    };
    let (mut shop, mut offline) = (Shop::of(&["P"]), Site::new(WriterId([3; 32])));
    offline.learn(&shop.plant);
    offline.record(&measure("a", "10.00", "G-7", Some("mm")).to_string());
    shop.recall_and_end("G-7");
    shop.patch(measure("a", "10.04", "G-7", Some("mm")));
    shop.patch(measure("b", "10.01", "G-3", Some("mm")));
    shop.patch(measure("c", "10.02", "G-3", None));
    shop.plant.learn(&offline);
    shop.sync();
    assert!(shop.is_released("P"));
    let summary = &shop.plant.reading("P")["measurements"]["C1"];
    assert_eq!((&summary["count"], &summary["max"]), (&json!(3), &json!("10.04")));
    let [results, tooling, _] = shop.form3("P");
    assert_eq!([results, tooling], ["min 10.01, max 10.04 mm; 10.02 (no unit)", "G-7; G-3"]);
}
