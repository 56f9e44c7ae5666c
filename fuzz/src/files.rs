//! Inspection files. An input's first byte chooses the options, and the rest is the file.

use twinlaw_files::{DecimalMark, LowerTolerance, Options};

/// Whatever a file is turned into, a node must take.
pub fn convert(name: &str, input: &[u8]) -> Option<()> {
    let (choices, file) = input.split_first()?;
    let chosen = |bit: u8| choices & 1 << bit != 0;
    // An option that its format does not follow would refuse the file unread.
    let is_csv = name.ends_with(".csv");
    let options = Options {
        part: chosen(0).then(|| "SN-{serial}".to_owned()),
        decimal: (is_csv && chosen(1)).then_some(if chosen(2) { DecimalMark::Comma } else { DecimalMark::Point }),
        lower_tolerance: (is_csv && chosen(3)).then_some(if chosen(4) {
            LowerTolerance::Signed
        } else {
            LowerTolerance::Unsigned
        }),
        encoding: chosen(5).then(|| "windows-1252".to_owned()),
        utc_offset: chosen(6).then(|| "-05:00".parse().unwrap()),
        same_piece: !is_csv && chosen(7),
        ..Options::default()
    };
    // A file that refers to another finds itself.
    let beside = |_: &str| Ok(file.to_vec());
    let of_a_plan = Options { part: None, utc_offset: None, same_piece: false, ..options.clone() };
    let plan = twinlaw_files::plan(name, file, &of_a_plan, &beside).ok().map(|plan| {
        let step = serde_json::json!({
            "kind": "revise", "part": "P", "revision": "A", "characteristics": plan.characteristics,
        });
        let steps = plan.steps("P", "A", true, &[]).unwrap_or_else(|_| vec![step]);
        let order = serde_json::json!({ "key": "k", "by": "quality", "steps": steps }).to_string();
        unless_too_large(twinlaw_laws::Order::parse(order.as_bytes()));
    });
    let patches = twinlaw_files::patches(name, file, &options, &beside).ok().map(|patches| {
        let drafts = unless_too_large(twinlaw_laws::parse_patches(patches.json_lines.as_bytes()));
        assert!(drafts.is_none_or(|drafts| drafts.len() == patches.count));
    });
    if let Some(needed) = twinlaw_files::options_for_patches(name, file, &options, &beside) {
        let saved = Options::default().with_saved("saved", needed.as_bytes());
        assert!(saved.is_ok() || needed.len() > 64 << 10, "{needed}\n{saved:?}");
    }
    plan.or(patches)
}

/// What a saved file says must read back from the words that a load's note has.
pub fn saved_options(input: &[u8]) -> Option<()> {
    let options = Options::default().with_saved("saved", input).ok()?;
    assert_eq!(options.with_saved("empty", b"").unwrap().words(), options.words());
    Some(())
}

pub fn saved_options_seeds() -> Vec<Vec<u8>> {
    vec!["# CMM\r\n--part 'PN/{serial}' --rename\n--column \"value=Ist\" --ignore=x --decimal comma --utc-offset EST=-05:00".into()]
}

/// The limits on names and texts are the node's to enforce.
fn unless_too_large<T>(parsed: Result<T, twinlaw_laws::BadInput>) -> Option<T> {
    parsed.inspect_err(|error| assert!(error.too_large, "a node refuses what the file became: {error}")).ok()
}

fn with_a_part(files: &[&str]) -> Vec<Vec<u8>> {
    files.iter().map(|file| [&[0b100_0001], file.as_bytes()].concat()).collect()
}

pub fn csv_seeds() -> Vec<Vec<u8>> {
    with_a_part(&[
        "serial,characteristic,value,unit,lower,upper,verdict\nS1,\"Ø, bore\",12.7010,mm,12.69,12.71,pass\n",
        "\u{feff}Serial;Feature;Nominal;+Tol;-Tol;Actual;Date;Gauge\r\nS1;bore;10,0;0,1;-0,1;10,05;2027-01-02 03:04;G\r\n",
        "characteristic\tnominal\tlower\tupper\tunit\trequirement\nbore\t10\t9.9\t1.01E1\tmm\t\nface\t\t\t\t\tno burrs\n",
    ])
}

pub fn dfq_seeds() -> Vec<Vec<u8>> {
    let head = "K0100 2\r\nK1001/1 PN-9\r\nK2142/0 mm\r\nK2001/1 bore\r\nK2110/1 7.9\r\nK2111/1 8.1\r\nK2401/1 G\r\n\
        K2001/2 depth\r\nK2004/2 0\r\nK2101/2 20\r\nK2112/2 -0,05\r\nK2113/2 0.10\r\n";
    with_a_part(&[
        &format!("{head}K0001/1 8.10\nK0002/1 0\nK0004/1 2.3.2026/07:05\nK0001/2 2.0E+01\nK0014/0 S1\n"),
        &format!("{head}8\x140\x1402.03.2026/07:05:09\x0f20\x140\nK0014/0 S1\n"),
    ])
}

pub fn qif_seeds() -> Vec<Vec<u8>> {
    let offsets = "<Tolerance><MaxValue>0.2</MaxValue><MinValue>-0.1</MinValue>\
        <DefinedAsLimit>false</DefinedAsLimit></Tolerance>";
    let zone = "<ToleranceValue>10.5</ToleranceValue><MaterialCondition>MAXIMUM</MaterialCondition>";
    let document = |kind: &str, definition: &str, target: &str| {
        let c = format!("{kind}Characteristic");
        format!(
            "<QIFDocument xmlns='http://qifstandards.org/xsd/qif3'><QPId>ab-1</QPId><FileUnits><PrimaryUnits>\
             <LinearUnit><UnitName>mm</UnitName></LinearUnit></PrimaryUnits></FileUnits><Characteristics>\
             <CharacteristicDefinitions><{c}Definition id='1'>{definition}</{c}Definition></CharacteristicDefinitions>\
             <CharacteristicNominals><{c}Nominal id='2'><CharacteristicDefinitionId>1</CharacteristicDefinitionId>\
             {target}</{c}Nominal></CharacteristicNominals><CharacteristicItems><{c}Item id='3'><Name>R&amp;1</Name>\
             <CharacteristicNominalId>2</CharacteristicNominalId></{c}Item></CharacteristicItems></Characteristics>\n\
             <Results><MeasurementResultsSet><MeasurementResults><MeasuredCharacteristics><CharacteristicMeasurements>\
             <{c}Measurement><Status><CharacteristicStatusEnum>PASS</CharacteristicStatusEnum></Status>\
             <TimeStamp>2027-01-02T03:04:05</TimeStamp><CharacteristicItemId>3</CharacteristicItemId>\
             <Value>10.15</Value></{c}Measurement></CharacteristicMeasurements></MeasuredCharacteristics>\
             <ActualComponentIds><Id>4</Id></ActualComponentIds></MeasurementResults></MeasurementResultsSet>\
             <ActualComponentSets><ActualComponentSet><ActualComponent id='4'><SerialNumber>S1</SerialNumber>\
             </ActualComponent></ActualComponentSet></ActualComponentSets></Results></QIFDocument>"
        )
    };
    with_a_part(&[
        &document("Diameter", offsets, "<TargetValue>10.1</TargetValue>"),
        &document("Position", zone, ""),
        &document("PointProfile", "<ToleranceValue>0.5</ToleranceValue><OuterDisposition>0.1</OuterDisposition>", ""),
    ])
}
