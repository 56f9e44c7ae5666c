//! Files that come again: copied, grown, edited, corrected, or written by a second test.

mod earlier;
mod grown;
mod keyed;
mod options;
mod originals;
mod other_files;
mod other_tablets;
mod random;
mod reborn;
mod refused;
mod replacing;
mod restated;
mod struck;
mod struck_at_random;

use crate::site::*;
use serde_json::{Value, json};
use std::cell::Cell;
use std::collections::BTreeSet;
use twinlaw_runtime::Roles;
use twinlaw_runtime::{At, Code, Load, Loaded, Mode, RawFile, Result, TickInput};

const VALUES: &str = "Serial,Char,Value\n";
const VERDICTS: &str = "Serial,Char,Result\n";
const TIMED_VALUES: &str = "Serial,Char,Value,Timestamp\n";
const TIMED_VERDICTS: &str = "Serial,Char,Result,Timestamp\n";

/// A plant, and a tablet that is level with it after each step.
struct Shop {
    site: Site,
    plant: Node,
    tablet: Node,
    /// Each step takes a minute.
    now_ms: Cell<i64>,
    options: twinlaw_files::Options,
}

/// In these tests' files, `;` ends a row.
fn text(head: &str, rows: &str) -> String {
    format!("{head}{}\n", rows.replace(';', "\n"))
}

impl Shop {
    fn new() -> Shop {
        let site = Site::new();
        let options = twinlaw_files::Options { utc_offset: "+00:00".parse().ok(), ..Default::default() };
        Shop { plant: site.plant(), tablet: site.tablet(), site, now_ms: Cell::new(NOW_MS), options }
    }

    /// Each of these parts has C1, from 9.95 to 10.05 mm.
    fn with_plans(parts: &[&str]) -> Shop {
        let (shop, line) =
            (Shop::new(), json!({"characteristic": "C1", "lower": "9.95", "upper": "10.05", "unit": "mm"}));
        for part in parts {
            shop.accept(json!({"kind": "revise", "part": part, "revision": "A", "characteristics": [line]}));
        }
        shop
    }

    fn tick(&self) -> i64 {
        self.now_ms.set(self.now_ms.get() + 60_000);
        self.now_ms.get()
    }

    /// The time of the next load, as a file writes it.
    fn now(&self) -> String {
        twinlaw_laws::time_text(twinlaw_history::entry::Time::saturating_from_unix_ms(self.now_ms.get() + 60_000))
    }

    fn sync(&self) {
        send(&self.tablet, &self.plant);
        send(&self.plant, &self.tablet);
    }

    fn order(&self, step: Value) -> &'static str {
        send(&self.tablet, &self.plant);
        let input = TickInput { now_ms: self.tick(), ..input(vec![self.site.order(&[step])]) };
        let verdict = gist(&self.plant.as_plant().tick(input).unwrap().answers[0]);
        self.sync();
        verdict
    }

    #[track_caller]
    fn accept(&self, step: Value) {
        assert_eq!(self.order(step), "accepted");
    }

    /// Gives each open finding this disposition.
    #[track_caller]
    fn dispose(&self, part: &str, verdict: &str) {
        let findings = self.reading(part)["open_findings"].as_array().unwrap().clone();
        assert!(!findings.is_empty());
        findings.iter().for_each(|it| {
            self.accept(json!({"kind": "dispose", "part": part, "finding": it["id"], "verdict": verdict}))
        });
    }

    fn withdraw(&self, part: &str, value: &str) {
        for target in self.entries(part, "measure").iter().filter(|it| it["value"] == value) {
            self.record(json!({"kind": "correct", "part": part, "target": target["id"], "text": "the wrong piece"}));
        }
    }

    fn record(&self, patch: Value) {
        self.tablet.as_tablet().record(&lines(&[patch]), None, self.tick()).unwrap();
    }

    fn load_as(&self, name: &str, text: &str, load: &Load) -> Result<Loaded> {
        let alone = |_: &str| Err(std::io::ErrorKind::NotFound.into());
        // The times of JSON Lines have their own offsets.
        let utc_offset = self.options.utc_offset.clone().filter(|_| !text.trim_start().starts_with('{'));
        let options = &twinlaw_files::Options { utc_offset, ..self.options.clone() };
        let file = RawFile { name, bytes: text.as_bytes(), options, beside: &alone };
        self.tablet.as_tablet().load_file(&file, load, self.tick())
    }

    /// The file has just been written.
    fn try_load(&self, name: &str, text: &str, mode: Mode) -> Result<Loaded> {
        self.load_as(name, text, &Load { mode, written_at_ns: Some(self.now_ms.get()), ..Load::default() })
    }

    /// Returns how many patches were saved.
    #[track_caller]
    fn load_with(&self, name: &str, text: &str, mode: Mode) -> usize {
        self.try_load(name, text, mode).unwrap_or_else(|error| panic!("{error}\n{text}")).recorded.ids.len()
    }

    #[track_caller]
    fn load(&self, name: &str, text: &str) -> usize {
        self.load_with(name, text, Mode::Plain)
    }

    /// The refusal must have these words, and save at most one flag for each row that it names as failing. It must come a second
    /// time too, and then save nothing. Any other value may get one flag too, which must be no finding.
    #[track_caller]
    fn refuses_with(&self, name: &str, text: &str, mode: Mode, words: &[&str]) {
        let flags = || {
            let parts = ["S1", "S2", "S3", "S5", "S9", "E", "P", "Q"]
                .into_iter()
                .filter(|part| self.tablet.trail(part, &At::Latest).is_ok());
            let flags = parts.flat_map(|part| self.entries(part, "flag").into_iter().map(move |it| (part, it)));
            Vec::from_iter(flags)
        };
        let (before, flags_before) = (self.tablet.entries(), flags());
        for is_first in [true, false] {
            let entries = self.tablet.entries();
            let error = self.try_load(name, text, mode).expect_err(text);
            assert_eq!(error.kind(), Code::MayBeRecorded, "{error}");
            assert!(words.iter().all(|word| error.detail().contains(word)), "{error}\nlacks one of {words:?}");
            let failing = error.detail().strip_prefix("these rows fail").and_then(|it| it.split(". ").next());
            let new = flags().into_iter().filter(|it| flags_before.iter().all(|old| old.1["id"] != it.1["id"]));
            let (unjudged, new): (Vec<_>, Vec<_>) = new.partition(|it| it.1["code"] == "refused-value");
            let unjudged = BTreeSet::from_iter(unjudged.iter().map(|(part, flag)| {
                let open = self.reading(part)["open_findings"].clone();
                assert!(open.as_array().unwrap().iter().all(|it| it["id"] != flag["id"]));
                assert!(text.contains(flag["text"].as_str().unwrap().split(' ').next().unwrap()));
                (flag["source"].to_string(), flag["characteristic"].to_string())
            }));
            let new = new.into_iter().map(|it| it.1).filter(|it| it["code"] == "refused-file");
            let rows = BTreeSet::from_iter(
                new.map(|it| it["source"].as_str().unwrap().split(" (").next().unwrap().to_owned()),
            );
            assert!(rows.iter().all(|row| failing.is_some_and(|it| it.contains(row))), "{error}\nflags {rows:?}");
            assert_eq!(
                self.tablet.entries(),
                if is_first { before + (rows.len() + unjudged.len()) as u64 } else { entries }
            );
        }
    }

    #[track_caller]
    fn refuses(&self, name: &str, text: &str, words: &[&str]) {
        self.refuses_with(name, text, Mode::Plain, words);
    }

    fn reading(&self, part: &str) -> Value {
        read(&self.tablet, part)
    }

    fn entries(&self, part: &str, kind: &str) -> Vec<Value> {
        trail(&self.tablet, part).into_iter().filter(|it| it["kind"] == kind).collect()
    }

    /// Each recorded value or verdict, after its sample if it has one.
    fn values(&self, part: &str) -> Vec<String> {
        let describe = |it: &Value| {
            let value = it["value"].as_str().or(it["verdict"].as_str()).unwrap();
            it["sample"].as_str().map_or_else(|| value.to_owned(), |sample| format!("{sample}={value}"))
        };
        self.entries(part, "measure").iter().map(describe).collect()
    }

    /// How many values of a characteristic count, and the last.
    fn counting(&self, part: &str, characteristic: &str) -> (u64, String) {
        let counting = &self.reading(part)["measurements"][characteristic];
        (counting["count"].as_u64().unwrap_or(0), counting["value"].as_str().unwrap_or_default().to_owned())
    }

    fn open_findings(&self, part: &str) -> usize {
        self.reading(part)["open_findings"].as_array().unwrap().len()
    }

    /// Gives a part a plan with no lines.
    fn plan_nothing(&self, part: &str) {
        self.accept(json!({"kind": "revise", "part": part, "revision": "A", "characteristics": []}));
    }
}

/// A small QIF file whose only value is C1's. `time` goes into the measurement, and `job` into the results.
fn qif(serial: &str, device: &str, time: &str, overall: &str, job: &str) -> String {
    format!(
        r#"<QIFDocument xmlns="http://qifstandards.org/xsd/qif3"><QPId>ab-1</QPId>
<MeasurementResources><MeasurementDevices n="1"><MeasurementDevice id="9">{device}</MeasurementDevice>
</MeasurementDevices></MeasurementResources><Characteristics>
<CharacteristicDefinitions n="1"><DiameterCharacteristicDefinition id="1"><Tolerance><MaxValue>10.05</MaxValue>
<MinValue>9.95</MinValue><DefinedAsLimit>true</DefinedAsLimit></Tolerance></DiameterCharacteristicDefinition>
</CharacteristicDefinitions><CharacteristicNominals n="1"><DiameterCharacteristicNominal id="2">
<CharacteristicDefinitionId>1</CharacteristicDefinitionId></DiameterCharacteristicNominal></CharacteristicNominals>
<CharacteristicItems n="1"><DiameterCharacteristicItem id="3"><Name>C1</Name>
<CharacteristicNominalId>2</CharacteristicNominalId></DiameterCharacteristicItem></CharacteristicItems></Characteristics>
<Results><MeasurementResultsSet n="1"><MeasurementResults id="4"><MeasuredCharacteristics>
<CharacteristicMeasurements n="1"><DiameterCharacteristicMeasurement id="5">
<Status><CharacteristicStatusEnum>PASS</CharacteristicStatusEnum></Status><CharacteristicItemId>3</CharacteristicItemId>
{time}<Value>10.01</Value></DiameterCharacteristicMeasurement></CharacteristicMeasurements></MeasuredCharacteristics>
<InspectionStatus><InspectionStatusEnum>{overall}</InspectionStatusEnum></InspectionStatus>
<ActualComponentIds n="1"><Id>6</Id></ActualComponentIds></MeasurementResults></MeasurementResultsSet>
<ActualComponentSets n="1"><ActualComponentSet n="1"><ActualComponent id="6"><SerialNumber>{serial}</SerialNumber>
<Status><InspectionStatusEnum>{overall}</InspectionStatusEnum></Status></ActualComponent></ActualComponentSet>
</ActualComponentSets>{job}</Results></QIFDocument>
"#
    )
}

fn json_lines(patches: &[Value]) -> String {
    String::from_utf8(lines(patches)).unwrap()
}
