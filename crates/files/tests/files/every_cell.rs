//! The rule itself: change or add any one cell of a file that loads, and the result differs, or the file is refused, or
//! the cell is on a short list.

use std::collections::BTreeSet;

use twinlaw_files::{Loading, Options};

use crate::alone;

/// A failure, a gauge, a serial number, a day, a value, a limit and an answer.
const PROBES: [&str; 7] = ["FAIL", "G-77", "SN-99", "2025-11-27", "99.5", "1.5 MAX", "No"];

/// The patches without their lines, or `None` if the file is refused.
fn outcome(name: &str, text: &str) -> Option<Vec<String>> {
    let options = Options { loading: Some(Loading::here_and_now()), ..Options::default() };
    let patches = twinlaw_files::patches(name, text.as_bytes(), &options, &alone).ok()?;
    Some(patches.json_lines.lines().map(|line| line.split(",\"source\"").next().unwrap().to_owned()).collect())
}

/// The places whose edits, each a place, a probe and a whole file, leave the result as it was.
#[track_caller]
fn unheard(name: &str, text: &str, edits: impl IntoIterator<Item = (String, &'static str, String)>) -> String {
    let plain = outcome(name, text);
    assert!(plain.is_some(), "the file itself is refused");
    let mut places = BTreeSet::new();
    for (place, probe, _) in edits.into_iter().filter(|(.., edited)| outcome(name, edited) == plain) {
        places.insert(if probe == "FAIL" { format!("a failure in {place}") } else { place });
    }
    Vec::from_iter(places).join(", ")
}

const SHEET: &str = "\
    Final inspection\n\
    Customer,Aerolux\n\
    Serial Number,S1\n\
    Equipment,CMM-1\n\
    Inspector,ana\n\
    Inspection Date,2026-03-02\n\
    Overall Result,PASS\n\
    Char No.,Feature,Nominal,+Tol,-Tol,Actual,Deviation,Min,Max,Unit,Gauge,Tool,Time,Status,OutTol,Shift\n\
    1,left,10.00,0.10,-0.10,10.02,0.02,10.01,10.03,mm,G-3,T-1,07:05,OK,0,early\n\
    2,right,5.00,0.10,-0.10,5.01,0.01,4.99,5.02,mm,G-4,T-2,07:06,OK,0,early\n\
    Signature,A. Weber\n";

fn rows(text: &str) -> Vec<Vec<&str>> {
    text.lines().map(|line| line.split(',').collect()).collect()
}

fn csv(rows: &[Vec<&str>]) -> String {
    rows.iter().map(|row| row.join(",") + "\n").collect()
}

#[test]
fn each_cell_of_a_sheet_is_heard() {
    let plain = rows(SHEET);
    let mut edits = Vec::new();
    for (row, cells) in plain.iter().enumerate() {
        for (column, probe) in (0..cells.len()).flat_map(|column| PROBES.map(|probe| (column, probe))) {
            let mut edited = plain.clone();
            edited[row][column] = probe;
            let place = if cells.len() > 2 { plain[7][column] } else { cells[0] };
            // As headings and labels, `FAIL` and `No` have meanings of their own. `No` is also nothing out of tolerance.
            let is_a_heading = row == 7 || column == 0 && cells.len() == 2;
            if !(is_a_heading && matches!(probe, "FAIL" | "No") || (place, probe) == ("OutTol", "No")) {
                edits.push((place.to_owned(), probe, csv(&edited)));
            }
        }
    }
    assert_eq!(unheard("a.csv", SHEET, edits), "Signature");
}

#[test]
fn a_cell_that_is_added_to_a_sheet_is_heard() {
    let plain = rows(SHEET);
    let mut edits = Vec::new();
    for (row, probe) in (0..=plain.len()).flat_map(|row| PROBES.map(|probe| (row, probe))) {
        let labels =
            ["Inspection passed", "Report gauge", "Date of test", "Material OK", "Order limit", "Gauge", "Result"];
        let labelled = labels.map(|label| format!("{label}: {probe}"));
        let new_rows = labels.iter().map(|&label| vec![label, probe]).chain(labelled.iter().map(|cell| vec![&**cell]));
        for cells in new_rows.chain([vec![probe]]) {
            let mut edited = plain.clone();
            edited.insert(row, cells.clone());
            edits.push((format!("{cells:?} above row {row}"), probe, csv(&edited)));
        }
        // A heading over empty cells says nothing.
        if row < plain.len() && row != 7 {
            let mut edited = plain.clone();
            edited[row].push(probe);
            edits.push((format!("{probe} after row {row}"), probe, csv(&edited)));
        }
    }
    assert_eq!(unheard("a.csv", SHEET, edits), "");
}

const DFQ: &str =
    "K0100 1\nK1001/1 PN-1\nK2001/1 C1\nK2101/1 10.00\nK2110/1 9.95\nK2111/1 10.05\nK0001/1 10.01\nK0014/1 S1\n";

#[test]
fn each_k_field_is_heard_unless_it_is_listed() {
    // Catalogues list what may happen, labels and types say nothing alone, and the next test has the shop's fields.
    let keys = (0..10_000)
        .filter(|key| !(matches!(key, 4000..5000) || matches!(key, 1800..1900 | 2800..2900) && key % 10 < 2));
    let edits = keys.flat_map(|key| {
        ["FAIL", "4077"].map(|probe| (format!("{key:04}"), probe, format!("{DFQ}K{key:04}/1 {probe}\n")))
    });
    let places = unheard("a.dfq", DFQ, edits);
    assert_eq!(places.split_once("a failure").map(|it| it.1), None);
    let keys: Vec<u16> = places.split(", ").map(|key| key.parse().unwrap()).collect();
    let runs = keys.chunk_by(|a, b| a + 1 == *b).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    // Beside those that do not matter, these are limits that the value meets.
    let listed = "0 8 11 15 17 20 31-34 61-63 80-81 97-101 1000 1003 1005-1013 1015-1018 1020-1023 1030-1033 1040 \
        1043-1048 1050-1052 1054 1060-1063 1070-1073 1080 1083-1085 1087 1091-1092 1100-1115 1203 1206-1207 1209-1210 \
        1212 1215 1221 1223 1230-1232 1300-1301 1303-1304 1341-1344 1350 1401-1411 1997-1998 2000 2003 2005-2009 \
        2011-2031 2041 2044-2068 2071-2075 2080 2090-2100 2102-2107 2115 2120-2121 2131 2143-2146 2151-2152 2160-2163 \
        2170-2186 2201-2207 2212-2215 2217 2220-2246 2303-2307 2312-2313 2320-2323 2331-2333 2341-2344 2403-2404 2406 \
        2408-2410 2421-2423 2430-2432 2434 2436 2438 2440-2448 2501-2506 2600-2746 2996-2999 5000-5113 8000-8613";
    assert_eq!(runs.collect::<Vec<_>>().join(" "), listed);
}

#[test]
fn a_field_of_the_shops_own_is_heard_by_its_label() {
    let keys = (1800..1900).chain(2800..2900).step_by(10);
    let edits = keys.flat_map(|key| PROBES.map(|probe| (key, probe))).flat_map(|(key, probe)| {
        let file = |label| format!("{DFQ}K{key}/1 {label}\nK{}/1 {probe}\n", key + 2);
        ["Gauge", "Passed", "Visual check", "Customer"].map(|label| (label.to_owned(), probe, file(label)))
    });
    assert_eq!(unheard("a.dfq", DFQ, edits), "");
}

pub const QIF: &str = "<QIFDocument xmlns='http://qifstandards.org/xsd/qif3'>\
    <MeasurementResources><MeasurementDevices><MeasurementDevice id='3'><Name>G-3</Name></MeasurementDevice>\
    <MeasurementDevice id='7'><Name>G-7</Name></MeasurementDevice></MeasurementDevices></MeasurementResources>\
    <Characteristics><CharacteristicDefinitions><DiameterCharacteristicDefinition id='10'><Tolerance>\
    <MaxValue>10.1</MaxValue><MinValue>9.9</MinValue><DefinedAsLimit>true</DefinedAsLimit></Tolerance>\
    </DiameterCharacteristicDefinition></CharacteristicDefinitions><CharacteristicNominals>\
    <DiameterCharacteristicNominal id='20'><CharacteristicDefinitionId>10</CharacteristicDefinitionId>\
    </DiameterCharacteristicNominal></CharacteristicNominals><CharacteristicItems><DiameterCharacteristicItem id='30'>\
    <Name>C1</Name><CharacteristicNominalId>20</CharacteristicNominalId><MeasurementDeviceIds><Id>3</Id>\
    </MeasurementDeviceIds></DiameterCharacteristicItem></CharacteristicItems></Characteristics>\
    <Results><MeasurementResultsSet><MeasurementResults><InspectionTraceability></InspectionTraceability>\
    <MeasuredFeatures><CircleFeatureMeasurement id='45'><FeatureName>bore</FeatureName></CircleFeatureMeasurement>\
    </MeasuredFeatures><MeasuredCharacteristics><CharacteristicMeasurements><DiameterCharacteristicMeasurement>\
    <Status><CharacteristicStatusEnum>PASS</CharacteristicStatusEnum></Status>\
    <CharacteristicItemId>30</CharacteristicItemId><FeatureMeasurementIds><Id>45</Id></FeatureMeasurementIds>\
    <Value>10.02</Value></DiameterCharacteristicMeasurement></CharacteristicMeasurements></MeasuredCharacteristics>\
    <InspectionStatus><InspectionStatusEnum>PASS</InspectionStatusEnum></InspectionStatus>\
    <ActualComponentIds><Id>60</Id></ActualComponentIds></MeasurementResults></MeasurementResultsSet>\
    <ActualComponentSets><ActualComponentSet><ActualComponent id='60'><SerialNumber>S1</SerialNumber>\
    <Traceability></Traceability></ActualComponent></ActualComponentSet></ActualComponentSets></Results></QIFDocument>";

#[test]
fn each_text_and_each_added_element_of_qif_results_is_heard() {
    let additions = [
        ("FAIL", "<Verdict>FAIL</Verdict>"),
        ("FAIL", "<Errors><Error>probe collision</Error></Errors>"),
        ("FAIL", "<Attributes><AttributeStr name='Visual' value='cracked'/></Attributes>"),
        ("No", "<Attributes><AttributeBool name='Accepted' value='false'/></Attributes>"),
        ("G-77", "<Attributes><AttributeStr name='Gauge' value='G-77'/></Attributes>"),
        ("G-7", "<MeasurementDeviceIds><Id>7</Id></MeasurementDeviceIds>"),
        ("2015", "<TimeStamp>2015-10-23T05:36:11Z</TimeStamp>"),
        ("2015", "<InspectionEnd>2015-10-23T05:36:11Z</InspectionEnd>"),
        ("FAIL", "<ReportPreparationDate>FAIL</ReportPreparationDate>"),
    ];
    let mut edits = Vec::new();
    for (end, _) in QIF.match_indices("</") {
        let (before, after) = QIF.split_at(end);
        let (tag, start) = (&after[2..after.find('>').unwrap()], before.rfind('>').unwrap() + 1);
        // Nothing was measured with the second device.
        if start < end && &QIF[start..end] != "G-7" {
            edits.extend(PROBES.map(|probe| (tag.to_owned(), probe, format!("{}{probe}{after}", &QIF[..start]))));
        }
        if end > QIF.find("<Results>").unwrap() {
            edits.extend(
                additions.map(|(probe, added)| (format!("in {tag}"), probe, format!("{before}{added}{after}"))),
            );
        }
    }
    assert_eq!(unheard("a.qif", QIF, edits), "");
}
