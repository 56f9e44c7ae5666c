//! QIF 2 is read as QIF 3 is.

use twinlaw_files::Options;

use crate::every_cell::QIF;
use crate::{alone, assert_refused, convert, fields, qif, stops};

fn as_2_1(text: &str) -> String {
    let renamed = [
        ("qif3", "qif2"),
        ("<Results>", "<MeasurementsResults>"),
        ("</Results>", "</MeasurementsResults>"),
        ("CharacteristicMeasurement", "CharacteristicActual"),
        ("FeatureMeasurement", "FeatureActual"),
        ("PositionMeasurement", "PositionActual"),
        ("CharacteristicDesignator", "KeyCharacteristic"),
        ("<MeasuredFeatures>", "<MeasuredFeatures><FeatureActuals>"),
        ("</MeasuredFeatures>", "</FeatureActuals></MeasuredFeatures>"),
        ("BASIC_OR_TED", "BASIC"),
    ];
    renamed.iter().fold(text.to_owned(), |text, (new, old)| text.replace(new, old))
}

fn as_2_0(text: &str) -> String {
    let lists = ["MeasurementResultsSet", "ActualComponentSets"];
    lists.iter().fold(as_2_1(text), |text, tag| text.replace(&format!("<{tag}>"), "").replace(&format!("</{tag}>"), ""))
}

#[test]
fn each_version_gives_the_same_patches_and_the_same_plan() {
    let segment = |end, tag, value| {
        format!("<SecondCompositeSegmentPosition{end}><{tag}>{value}</{tag}></SecondCompositeSegmentPosition{end}>")
    };
    let composite = qif::file(
        "Position",
        &format!("<ToleranceValue>0.8</ToleranceValue>{}", segment("Definition", "ToleranceValue", "0.2")),
        &qif::measurement("PASS", &format!("<Value>0.7</Value>{}", segment("Measurement", "Value", "0.3"))),
    );
    assert!(stops(&convert("a.qif", as_2_1(&composite), &Options::default())));
    let designated = "<CharacteristicDesignator><Designator>7</Designator></CharacteristicDesignator>";
    let files = [
        QIF.to_owned(),
        QIF.replace("<Name>C1</Name>", designated),
        qif::ordinary().replace("PASS", "BASIC_OR_TED"),
        qif::ordinary().replace("UNDEFINED", "FAIL"),
        composite,
    ];
    let plan = |text: &str| twinlaw_files::plan("a.qif", text.as_bytes(), &Options::default(), &alone).unwrap();
    for (new, old) in files.iter().flat_map(|it| [(it, as_2_1(it)), (it, as_2_0(it))]) {
        let [of_new, of_old] = [new, &old].map(|text| convert("a.qif", text, &Options::default()).json_lines);
        assert_eq!(of_old, of_new);
        assert_eq!(plan(&old).characteristics, plan(new).characteristics);
    }
}

#[test]
fn a_measured_feature_keeps_its_device_and_its_checks() {
    let devices = "<MeasurementResources><MeasurementDevices><Caliper id='60'><Name>G-1</Name></Caliper>\
        <Caliper id='61'><Name>G-2</Name></Caliper></MeasurementDevices></MeasurementResources><Characteristics>";
    let file = |rest| {
        let feature = format!(
            "<MeasuredFeatures><CircleFeatureMeasurement><MeasurementDeviceIds><Id>61</Id></MeasurementDeviceIds>{rest}\
             </CircleFeatureMeasurement></MeasuredFeatures><MeasuredCharacteristics>"
        );
        as_2_1(&qif::ordinary().replace("<Characteristics>", devices).replace("<MeasuredCharacteristics>", &feature))
    };
    assert_eq!(fields(&convert("a.qif", file("<Sweep/>"), &Options::default()), "gauge"), ["G-2"]);
    assert_refused("a.qif", file("<Verdict>bad</Verdict>"), &Options::default(), "Verdict in CircleFeature");
}

#[test]
fn an_attribute_that_is_only_an_id_does_not_matter() {
    let id = "<Attributes><AttributeQPId name='QPId'><Value>0f00c17e-2877</Value></AttributeQPId></Attributes>";
    for place in ["<CharacteristicNominalId>", "<MeasuredCharacteristics>"] {
        let file = as_2_1(&qif::ordinary().replace(place, &format!("{id}{place}")));
        assert_eq!(convert("a.qif", file, &Options::default()).count, 1);
    }
}
