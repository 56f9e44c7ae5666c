//! Whatever in a QIF file bears on conformance or identity is read, or refuses the file.

use serde_json::json;
use twinlaw_files::Options;

use crate::qif::{OFFSETS, characteristic, document, file, measurement, ordinary, read, results};
use crate::{alone, assert_refused, assert_twins, convert, fields, for_part, ignoring};

const PER_LENGTH: &str = "<ToleranceValue>0.4</ToleranceValue><ToleranceZonePerUnitLength>\
    <ToleranceValuePerUnit>0.1</ToleranceValuePerUnit><UnitLength>50</UnitLength></ToleranceZonePerUnitLength>";
const COMPOSITE: &str = "<ToleranceValue>1</ToleranceValue><SecondCompositeSegmentPositionDefinition>\
    <ToleranceValue>0.2</ToleranceValue></SecondCompositeSegmentPositionDefinition>";
const ZONE: &str = "<ToleranceValue>0.4</ToleranceValue>";

fn tag(name: &str, text: &str) -> String {
    format!("<{name}>{text}</{name}>")
}

fn fit(letters: &str) -> String {
    format!(
        "<LimitsAndFitsSpecification zoneVariance='SHAFT'><FormVariance>{letters}</FormVariance><Grade>6</Grade></LimitsAndFitsSpecification>"
    )
}

#[test]
fn each_value_is_judged_by_its_own_limit_whatever_the_status() {
    let value = |text| tag("Value", text);
    let worst = tag("WorstPositiveDeviation", "@") + &tag("WorstNegativeDeviation", "-0.1");
    for (kind, definition, rest, bad, good) in [
        ("Diameter", fit("g"), value("@"), "10.100", "10.090"),
        ("Straightness", PER_LENGTH.into(), value("@") + &tag("MaxStraightness", "0.3"), "0.2", "0.1"),
        ("Straightness", PER_LENGTH.into(), value("0.1") + &tag("MaxStraightness", "@"), "0.5", "0.4"),
        ("Flatness", ZONE.into(), value("@"), "-0.5", "-0.3"),
        ("Diameter", tag("Description", "10.1 ±0.1"), value("@"), "10.3", "10.2"),
        ("Diameter", tag("Description", "Roundness 0.4"), value("@"), "-0.5", "-0.3"),
        ("Flatness", ZONE.into(), tag("Description", "actual @") + &value("0.1"), "0.5", "0.4"),
        ("Flatness", ZONE.into(), value("0.1") + &tag("MaxFlatness", "@"), "0.5", "0.4"),
        ("TotalRunout", ZONE.into(), value("0.1") + &tag("MaxValue", "@"), "0.5", "0.4"),
        (
            "Position",
            COMPOSITE.into(),
            value("0.7") + &tag("SecondCompositeSegmentPositionMeasurement", &value("@")),
            "0.3",
            "0.2",
        ),
        ("LineProfile", ZONE.into(), value("0.3") + &worst, "0.25", "0.2"),
        ("LineProfile", ZONE.to_owned() + &tag("OuterDisposition", "0.1"), value("0.3") + &worst, "0.15", "0.1"),
        ("SurfaceProfile", ZONE.into(), value("0.3") + &tag("MaxValue", "0.1") + &tag("MinValue", "@"), "-0.3", "-0.2"),
        ("SurfaceTexture", tag("RoughnessAverage", "1.6"), tag("RoughnessAverageValue", "@"), "1.7", "1.6"),
        ("Position", ZONE.into(), value("0.1") + &tag("DatumsOk", "@"), "false", "true"),
        ("Position", ZONE.into(), value("0.1") + &tag("NonConformanceDesignator", "@"), "NC-12", "NA"),
        ("Position", ZONE.into(), value("0.1") + &tag("Description", "@"), "wrong probe", "top face"),
    ] {
        for status in ["NOT_ANALYZED", "PASS"] {
            assert_twins("a.qif", &file(kind, &definition, &measurement(status, &rest)), bad, good);
        }
    }
}

#[test]
fn each_further_zone_is_a_line_of_the_plan_and_is_missed_if_it_has_no_value() {
    for (kind, definition, lines) in [
        ("Straightness", PER_LENGTH, json!([["R&1", "0.1"], ["R&1 overall", "0.4"]])),
        ("Position", COMPOSITE, json!([["R&1", "1"], ["R&1 segment 2", "0.2"]])),
    ] {
        let text = file(kind, definition, &measurement("NOT_ANALYZED", "<Value>0.1</Value>"));
        let plan = twinlaw_files::plan("p.qif", text.as_bytes(), &Options::default(), &alone).unwrap();
        let plan = plan.characteristics.iter().map(|line| json!([line.characteristic, json!(line)["upper"]]));
        assert_eq!(json!(Vec::from_iter(plan)), lines);
        assert_eq!(read(&text, "kind code"), ["measure _", "flag not-measured"]);
    }
}

#[test]
fn an_attribute_is_judged_by_the_words_of_its_nominal() {
    let lists = tag("PassValues", &tag("StringValue", "blue")) + "</UserDefinedAttributeCharacteristicNominal>";
    let text = file("UserDefinedAttribute", "", &measurement("NOT_ANALYZED", "<Value>@</Value>"));
    assert_twins("a.qif", &text.replace("</UserDefinedAttributeCharacteristicNominal>", &lists), "red", "blue");
}

#[test]
fn what_only_the_machine_can_judge_needs_its_verdict() {
    for (kind, definition, rest) in [
        ("Thread", String::new(), tag("PitchDiameter", "7.1")),
        ("Flatness", ZONE.to_owned() + &tag("NotConvex", "true"), tag("Value", "0.1")),
        ("SurfaceProfile", ZONE.to_owned() + &tag("OuterDisposition", "0"), tag("Value", "0.1")),
        ("SurfaceProfileNonUniform", ZONE.to_owned() + &tag("ToPointToleranceValue", "0.1"), tag("Value", "0.3")),
        ("Width", OFFSETS.to_owned(), tag("Value", "99")),
    ] {
        let text = |status| file(kind, &definition, &measurement(status, &rest));
        assert_refused("a.qif", text("NOT_ANALYZED"), &Options::default(), "which only the machine can judge");
        assert_twins("a.qif", &text("@"), "FAIL", "PASS");
    }
}

#[test]
fn an_element_that_is_not_known_refuses_the_file_until_it_is_ignored() {
    for before in [
        "<Value>",
        "<Tolerance>",
        "<DefinedAsLimit>",
        "<TargetValue>",
        "<Name>",
        "<InspectionStatus>",
        "<SerialNumber>",
        "<Results>",
    ] {
        let text = ordinary().replace(before, &format!("<Extra>9</Extra>{before}"));
        assert_refused("a.qif", &text, &Options::default(), "--ignore \"Extra\"");
        assert_eq!(convert("a.qif", &text, &ignoring("Extra", Options::default())).count, 1);
    }
    let refused = |text: String, message| assert_refused("a.qif", text, &Options::default(), message);
    refused(ordinary().replace("<Value>", "<Value>10.2</Value><Value>"), "has a second Value");
    refused(ordinary().replace("Diameter", "Waviness"), "Waviness is no type of characteristic");
    refused(file("Diameter", &fit("zc"), &measurement("PASS", "")), "the limits of the fit \"zc6\" are not known");
}

#[test]
fn an_inspection_can_fail_apart_from_its_measurements() {
    let group = tag("CharacteristicGroupStatus", &tag("Status", &tag("CharacteristicStatusEnum", "@")));
    let groups = tag("CharacteristicGroupStatuses", &group) + "</MeasuredCharacteristics>";
    assert_twins("a.qif", &ordinary().replace("</MeasuredCharacteristics>", &groups), "FAIL", "PASS");
    let traced = ordinary()
        .replace("<MeasuredCharacteristics>", &(tag("InspectionTraceability", "@") + "<MeasuredCharacteristics>"));
    assert_twins("a.qif", &traced, &tag("Errors", &tag("Error", "probe crash")), "");
}

#[test]
fn components_with_one_serial_are_one_part_only_if_the_file_or_the_user_says_so() {
    let good = measurement("PASS", "<Value>10.2</Value>");
    let twice = characteristic("Diameter", OFFSETS) + &results(&[("7", "PASS", &good), ("7", "PASS", &good)]);
    assert_refused("a.qif", document(&twice), &Options::default(), "a second component with the serial \"7\"");
    assert_eq!(convert("a.qif", document(&twice), &Options { same_piece: true, ..Options::default() }).count, 2);

    let model = |id, number| {
        format!(
            "<Part id='{id}1'><ModelNumber>{number}</ModelNumber></Part><Component id='{id}2'><Part><Id>{id}1</Id></Part>\
             </Component><AsmPath id='{id}3'><ComponentIds><Id>{id}2</Id></ComponentIds></AsmPath>"
        )
    };
    let placed = |second: &str| {
        let text = twice.replace("id='100'>", "id='100'><AsmPathId>43</AsmPathId>");
        let text = text.replace("id='101'>", &format!("id='101'>{}", tag("AsmPathId", second)));
        document(&(tag("Product", &(model(4, "LEFT") + &model(5, "RIGHT"))) + &text))
    };
    assert_eq!(read(&placed("43"), "part"), ["7", "7"]);
    assert_refused("a.qif", placed("53"), &Options::default(), "--part '{number}/{serial}'");
    assert_eq!(fields(&convert("a.qif", placed("53"), &for_part("{number}/{serial}")), "part"), ["LEFT/7", "RIGHT/7"]);

    let run = tag("MeasurementResults", &tag("MeasuredCharacteristics", &tag("CharacteristicMeasurements", &good)));
    let runs = characteristic("Diameter", OFFSETS) + &tag("Results", &tag("MeasurementResultsSet", &run.repeat(2)));
    assert_refused("a.qif", document(&runs), &for_part("P"), "--same-piece");
}

#[test]
fn each_feature_of_a_pattern_is_a_sample_of_its_own() {
    let features = "<Features><Item id='7'><FeatureName>rear</FeatureName></Item>\
        <Measured id='8'><FeatureItemId>7</FeatureItemId></Measured></Features><Results>";
    let rear = measurement("PASS", "<FeatureMeasurementIds><Id>8</Id></FeatureMeasurementIds><Value>10.2</Value>");
    assert_eq!(read(&file("Diameter", OFFSETS, &rear).replace("<Results>", features), "sample"), ["rear"]);
}

/// A diameter whose item has `of_item`, with the elements that it refers to.
fn item_with(of_item: &str, elements: &str, measurements: &str) -> String {
    let text = file("Diameter", OFFSETS, measurements).replace("<Results>", &format!("{elements}<Results>"));
    text.replace("</DiameterCharacteristicItem>", &format!("{of_item}</DiameterCharacteristicItem>"))
}

#[test]
fn each_device_gets_the_value_so_that_a_recall_of_any_finds_it() {
    let devices =
        "<MeasurementResources><D id='7'><Name>CMM</Name></D><D id='8'><Name>probe</Name></D></MeasurementResources>";
    let both = tag("MeasurementDeviceIds", "<Id>7</Id><Id>8</Id>");
    for (of_item, of_measurement) in [("", &*both), (&*both, "")] {
        let text = item_with(of_item, devices, &measurement("PASS", &format!("{of_measurement}<Value>10.2</Value>")));
        assert_eq!(read(&text, "value sample gauge"), ["10.2 gauge 2 probe", "10.2 _ CMM"]);
    }
}

#[test]
fn an_item_whose_features_were_not_all_measured_is_flagged() {
    let features = "<Features><Item id='7'><FeatureName>front</FeatureName></Item><Item id='8'><FeatureName>rear</FeatureName></Item>\
        <Measured id='17'><FeatureItemId>7</FeatureItemId></Measured><Measured id='27'><FeatureItemId>7</FeatureItemId></Measured>\
        <Measured id='18'><FeatureItemId>8</FeatureItemId></Measured></Features>";
    let of = |id: &str| measurement("PASS", &(tag("FeatureMeasurementIds", &tag("Id", id)) + "<Value>10.2</Value>"));
    let pattern =
        |measurements: &str| item_with("<FeatureItemIds><Id>7</Id><Id>8</Id></FeatureItemIds>", features, measurements);
    assert_twins("a.qif", &pattern(&(of("17") + &of("@"))), "27", "18");
    assert_eq!(read(&pattern(&of("18")), "code text")[1], "not-measured \"R&1\" was measured on 1 of its 2 features");
    assert_eq!(convert("a.qif", pattern(&of("18")), &ignoring("R&1", for_part("S1"))).count, 1);
}

#[test]
fn a_comment_cannot_cut_a_value_short() {
    let text = file("Diameter", OFFSETS, &measurement("PASS", "<Value>10<!-- probe 2 -->.9</Value>"));
    assert_refused("a.qif", text, &for_part("S1"), "middle of a value");
}
