use serde_json::json;
use twinlaw_files::Options;

use crate::{alone, assert_refused, convert, fields, for_part};

const MILLIMETRES: &str =
    "<FileUnits><PrimaryUnits><LinearUnit><UnitName>mm</UnitName></LinearUnit></PrimaryUnits></FileUnits>";
pub const OFFSETS: &str =
    "<Tolerance><MaxValue>0.2</MaxValue><MinValue>-0.1</MinValue><DefinedAsLimit>false</DefinedAsLimit></Tolerance>";
const AT_MMC: &str = "<ToleranceValue>0.5</ToleranceValue><MaterialCondition>MAXIMUM</MaterialCondition>";

pub fn document(body: &str) -> String {
    format!("<QIFDocument xmlns='http://qifstandards.org/xsd/qif3'><QPId>ab-1</QPId>\n{body}</QIFDocument>")
}

/// One characteristic, whose item has the id 3. A diameter has a nominal of 10.1.
pub fn characteristic(kind: &str, definition: &str) -> String {
    let target = if kind == "Diameter" { "<TargetValue>10.1</TargetValue>" } else { "" };
    let c = format!("{kind}Characteristic");
    format!(
        "{MILLIMETRES}<Characteristics>\
         <CharacteristicDefinitions><{c}Definition id='1'>{definition}</{c}Definition></CharacteristicDefinitions>\
         <CharacteristicNominals><{c}Nominal id='2'><CharacteristicDefinitionId>1</CharacteristicDefinitionId>\
         {target}</{c}Nominal></CharacteristicNominals>\
         <CharacteristicItems><{c}Item id='3'><Name>R&amp;1</Name><CharacteristicNominalId>2</CharacteristicNominalId>\
         </{c}Item></CharacteristicItems></Characteristics>\n"
    )
}

pub fn measurement(status: &str, rest: &str) -> String {
    format!(
        "<AnyCharacteristicMeasurement><Status><CharacteristicStatusEnum>{status}</CharacteristicStatusEnum></Status>\
         <CharacteristicItemId>3</CharacteristicItemId>{rest}</AnyCharacteristicMeasurement>\n"
    )
}

/// Each part is its serial, its status and its measurements.
pub fn results(parts: &[(&str, &str, &str)]) -> String {
    let (mut results, mut components) = (String::new(), String::new());
    for (id, (serial, status, measurements)) in (100..).zip(parts) {
        let status = format!("<InspectionStatusEnum>{status}</InspectionStatusEnum>");
        results += &format!(
            "<MeasurementResults><MeasuredCharacteristics><CharacteristicMeasurements>{measurements}\
             </CharacteristicMeasurements></MeasuredCharacteristics><InspectionStatus>{status}</InspectionStatus>\
             <ActualComponentIds><Id>{id}</Id></ActualComponentIds></MeasurementResults>"
        );
        components += &format!(
            "<ActualComponent id='{id}'><SerialNumber>{serial}</SerialNumber><Status>{status}</Status></ActualComponent>"
        );
    }
    format!(
        "<Results><MeasurementResultsSet>{results}</MeasurementResultsSet>\
         <ActualComponentSets><ActualComponentSet>{components}</ActualComponentSet></ActualComponentSets></Results>"
    )
}

pub fn file(kind: &str, definition: &str, measurements: &str) -> String {
    document(&(characteristic(kind, definition) + &results(&[("S1", "UNDEFINED", measurements)])))
}

pub fn ordinary() -> String {
    file("Diameter", OFFSETS, &measurement("PASS", "<Value>10.20</Value>"))
}

#[track_caller]
pub fn read(text: &str, names: &str) -> Vec<String> {
    fields(&convert("a.qif", text, &Options::default()), names)
}

#[test]
fn each_serial_gets_its_values_and_a_failed_part_one_flag() {
    let (good, bad) = (measurement("PASS", "<Value> 10.20 </Value>"), measurement("FAIL", "<Value>10.1</Value>"));
    let parts = results(&[("S1", "PASS", &good), ("S2", "FAIL", &bad), ("S3", "PASS", ""), ("S4", "SYSERROR", "")]);
    assert_eq!(
        read(
            &document(&(characteristic("Diameter", OFFSETS) + &parts)),
            "kind part characteristic value verdict code source"
        ),
        [
            "measure S1 R&1 10.20 pass _ a.qif:3",
            "measure S2 R&1 10.1 fail _ a.qif:4",
            "flag S2 _ _ _ part-failed a.qif:5",
            "note S3 _ _ _ _ a.qif:5",
            "flag S4 _ _ _ unclear-status a.qif:5",
        ]
    );
    let nameless = document(&results(&[("", "PASS", ""), ("", "FAIL", "")]));
    assert_refused("a.qif", nameless, &for_part("P"), "second component with no serial");
}

#[test]
fn each_kind_of_tolerance_gives_its_limits() {
    let zone = |rest: &str| format!("<ToleranceValue>1.5</ToleranceValue>{rest}");
    for (kind, definition, limits) in [
        ("Diameter", OFFSETS.to_owned(), "10.0 10.3"),
        ("Diameter", OFFSETS.replace("false", "true"), "-0.1 0.2"),
        ("Diameter", "<NonTolerance>MEASURED</NonTolerance>".to_owned(), "_ _"),
        ("Flatness", zone(""), "_ 1.5"),
        ("SurfaceProfile", zone(""), "0 1.5"),
        ("PointProfile", zone(""), "-0.75 0.75"),
        ("PointProfile", zone("<OuterDisposition>1</OuterDisposition>"), "-0.5 1"),
        ("PointProfile", zone("<UnequallyDisposedZone>-0.25</UnequallyDisposedZone>"), "-1.00 0.50"),
    ] {
        let text = file(kind, &definition, &measurement("PASS", "<Value>0.1</Value>"));
        assert_eq!(read(&text, "lower upper"), [limits], "{definition}");
    }
}

#[test]
fn a_bonus_widens_the_zone() {
    let upper =
        |definition: &str, status, rest: &str| read(&file("Position", definition, &measurement(status, rest)), "upper");
    let with_bonus = "<Value>0.6</Value><Bonus>0.25</Bonus>";
    assert_eq!(upper(AT_MMC, "PASS", with_bonus), ["0.75"]);
    assert_eq!(
        upper(&format!("{AT_MMC}<MaximumToleranceValue>0.55</MaximumToleranceValue>"), "PASS", with_bonus),
        ["0.55"]
    );
    let unstated = file("Position", AT_MMC, &measurement("PASS", "<Value>0.6</Value>"));
    assert_refused("a.qif", &unstated, &Options::default(), "--ignore Bonus");
    assert_eq!(fields(&convert("a.qif", &unstated, &crate::ignoring("Bonus", Options::default())), "upper"), ["_"]);
    assert_eq!(upper(AT_MMC, "NOT_ANALYZED", "<Value>0.6</Value>"), ["0.5"]);
    assert_eq!(upper(&AT_MMC.replace("MAXIMUM", "REGARDLESS"), "PASS", with_bonus), ["0.5"]);
}

#[test]
fn no_failure_hides_behind_a_pass() {
    let one = |status, rest| read(&file("Diameter", OFFSETS, &measurement(status, rest)), "kind sample value verdict");
    assert_eq!(one("REWORK", ""), ["measure _ _ fail"]);
    assert_eq!(one("PASS", "<Value>NaN</Value>"), ["flag _ _ _"]);
    assert_eq!(one("INDETERMINATE", "<Value>10.3</Value>"), ["flag _ _ _", "measure _ 10.3 _"]);
    assert_eq!(
        one("PASS", "<Value>10.2</Value><MaxValue>10.4</MaxValue>"),
        ["measure _ 10.2 pass", "measure max 10.4 _"]
    );
    let segment = "<SecondCompositeSegmentPositionMeasurement><Status><CharacteristicStatusEnum>FAIL\
                   </CharacteristicStatusEnum></Status></SecondCompositeSegmentPositionMeasurement>";
    assert_eq!(one("PASS", segment), ["measure _ _ fail"]);
}

#[test]
fn a_second_value_of_zero_is_kept_but_not_last() {
    let pair = measurement("PASS", "<Value>-0.3</Value>") + &measurement("PASS", "<Value>0</Value>");
    assert_eq!(
        read(&file("PointProfile", "<ToleranceValue>1</ToleranceValue>", &pair), "sample value"),
        ["2 0", "_ -0.3"]
    );
}

#[test]
fn units_are_named_and_never_mixed() {
    assert_eq!(read(&ordinary(), "unit"), ["mm"]);
    let pmi = "<PrimaryUnits><PMILinearUnit><UnitName>inch</UnitName></PMILinearUnit>";
    assert_eq!(read(&ordinary().replace("<PrimaryUnits>", pmi), "unit"), ["inch"]);
    let mixed = ordinary().replace("<Value>", "<Value linearUnit='inch'>");
    assert_refused("a.qif", mixed, &Options::default(), "line 3: \"R&1\" has values in both \"inch\" and \"mm\"");
}

#[test]
fn a_plan_in_another_file_is_read_from_the_same_folder_and_checked() {
    let link = "<ExternalQIFReferences><ExternalQIFDocument id='3'><QPId>AB-1</QPId>\
                <URI>..\\plans/the%20plan.qif</URI></ExternalQIFDocument></ExternalQIFReferences>";
    let measured =
        measurement("FAIL", "<Value>9</Value>").replace("<CharacteristicItemId>", "<CharacteristicItemId xId='3'>");
    let text = document(&(link.to_owned() + &results(&[("S1", "UNDEFINED", &measured)])));
    let with = |plan: String| {
        let beside = |name: &str| if name == "the plan.qif" { Ok(plan.clone().into_bytes()) } else { alone(name) };
        twinlaw_files::patches("a.qif", text.as_bytes(), &Options::default(), &beside)
    };
    let plan = document(&characteristic("Diameter", OFFSETS));
    assert_eq!(fields(&with(plan.clone()).unwrap(), "characteristic lower unit"), ["R&1 10.0 mm"]);
    assert!(with(plan.replace("ab-1", "ab-2")).unwrap_err().to_string().starts_with("the plan.qif: its QPId"));
    assert_refused("a.qif", &text, &Options::default(), "\"the plan.qif\", which must be in the same folder");
}

#[test]
fn a_plan_has_limits_wherever_the_file_has_a_tolerance() {
    let plan = |kind, definition| {
        let text = document(&characteristic(kind, definition));
        twinlaw_files::plan("p.qif", text.as_bytes(), &Options::default(), &alone)
    };
    let position = plan("Position", AT_MMC).unwrap();
    assert_eq!(
        json!(position.characteristics),
        json!([{"characteristic": "R&1", "upper": "0.5", "unit": "mm", "required": true,
                "requirement": "Position 0.5 at maximum material condition"}])
    );
    assert!(position.warnings[0].contains("no bonus in a plan"));
    assert!(!plan("Diameter", "<NonTolerance>SET</NonTolerance>").unwrap().characteristics[0].required);
    assert!(plan("Width", OFFSETS).unwrap_err().cause.contains("no TargetValue"));
}

#[test]
fn bad_xml_is_refused() {
    let refused = |text: String, message| assert_refused("a.qif", text, &Options::default(), message);
    refused(format!("<!DOCTYPE q [<!ENTITY a 'aaaa'>]>{}", ordinary()), "DTD");
    refused(document(&("<a>".repeat(200_000) + &"</a>".repeat(200_000))), "too deeply nested");
    refused(ordinary().replace("qif3", "qif4"), "not QIF 2 or 3");
    refused(ordinary().replace("</QIFDocument>", ""), "its XML is refused");
    refused(ordinary().replace("ItemId>3", "ItemId>2"), "line 3: CharacteristicItemId leads to a");
    refused(ordinary().replace("id='2'", "id='1'"), "line 2: the id \"1\" is used twice");
}
