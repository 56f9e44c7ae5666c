//! A plant and a tablet with no disk or network, which take files through the real laws.

use serde_json::{Value, json};
use twinlaw_files::{Error, Options};
use twinlaw_history::WriterId;
use twinlaw_laws::testing::Site;
use twinlaw_laws::{Archive, Order, RECALLS, Status};

const HOUR_MS: i64 = 3_600_000;

pub struct Shop {
    pub plant: Site,
    pub tablet: Site,
    pub options: Options,
    /// A file that others may refer to.
    pub beside: String,
}

impl Shop {
    /// Each part is planned to have C1 from 9.95 to 10.05.
    pub fn of(parts: &[&str]) -> Self {
        let [plant, tablet] = [1, 2].map(|id| Site::new(WriterId([id; 32])));
        let options = Options { utc_offset: "+00:00".parse().ok(), ..Options::default() };
        let mut shop = Self { plant, tablet, options, beside: String::new() };
        parts
            .iter()
            .for_each(|part| shop.plan(part, json!({"characteristic": "C1", "lower": "9.95", "upper": "10.05"})));
        shop
    }

    pub fn plan(&mut self, part: &str, line: Value) {
        assert!(self.order(json!({"kind": "revise", "part": part, "revision": "A", "characteristics": [line]})));
    }

    pub fn plan_from(&mut self, part: &str, revision: &str, file: &str) {
        let options = Options { utc_offset: None, part: None, ..self.options.clone() };
        let plan = twinlaw_files::plan("plan", file.as_bytes(), &options, &crate::alone).unwrap();
        assert!(plan.steps(part, revision, false, &[]).unwrap().into_iter().all(|step| self.order(step)));
    }

    /// The plant takes the tablet's patches and writes the voids that recalls call for. The tablet then has it all.
    pub fn sync(&mut self) {
        self.plant.learn(&self.tablet);
        for part in Vec::from_iter(self.plant.parts().filter(|&part| part != RECALLS).map(str::to_owned)) {
            for (lane, void) in self.plant.state(RECALLS).steps_owed(&part, &self.plant.state(&part)) {
                let key = format!("void-{}", self.plant.log.len());
                assert!(self.plant.decide(&Order::of_a_plant(key, lane, void)).is_accepted());
            }
        }
        self.tablet.learn(&self.plant);
    }

    /// Returns whether the step was accepted.
    pub fn order(&mut self, step: Value) -> bool {
        let order = json!({"key": self.plant.log.len().to_string(), "by": "quality", "steps": [step]});
        let is_accepted = self.plant.order(&order.to_string()).is_accepted();
        self.sync();
        is_accepted
    }

    pub fn is_released(&mut self, part: &str) -> bool {
        self.order(json!({"kind": "release", "part": part}));
        self.plant.status(part) == Status::Released
    }

    pub fn patch(&mut self, patch: Value) {
        self.tablet.record(&patch.to_string());
        self.sync();
    }

    fn convert(&self, file: &str) -> Result<String, Error> {
        let beside = |_: &str| Ok(self.beside.clone().into_bytes());
        twinlaw_files::patches("file", file.as_bytes(), &self.options, &beside).map(|it| it.json_lines)
    }

    /// Saves the whole file, unless it is refused.
    pub fn record(&mut self, file: &str) -> Result<(), Error> {
        self.tablet.record(&self.convert(file)?);
        self.sync();
        Ok(())
    }

    /// Saves a file whose undated values the inspector says were measured after the rework.
    pub fn record_again(&mut self, file: &str) {
        self.tablet.record(&self.convert(file).unwrap().replace(r#""at":"unknown""#, r#""at":"after-rework""#));
        self.sync();
    }

    /// Whether the file is refused, or else keeps the part from release.
    pub fn is_stopped_by(&mut self, part: &str, file: &str) -> bool {
        self.record(file).is_err() || !self.is_released(part)
    }

    pub fn rework(&mut self, part: &str) {
        for finding in self.plant.state(part).open_findings() {
            assert!(self.order(json!({"kind": "dispose", "part": part, "finding": finding, "verdict": "rework"})));
        }
    }

    pub fn withdraw(&mut self, part: &str, id: &Value) {
        self.patch(json!({"kind": "correct", "part": part, "target": id, "text": "another piece"}));
    }

    pub fn recall(&mut self, gauge: &str) {
        assert!(self.order(json!({"kind": "recall", "gauge": gauge, "text": "out of calibration"})));
    }

    /// Returns a time after the end.
    pub fn recall_and_end(&mut self, gauge: &str) -> String {
        self.recall(gauge);
        assert!(self.order(json!({"kind": "end-recall", "gauge": gauge, "text": "calibrated"})));
        self.later()
    }

    /// Lets two hours pass, and returns the time between them. A site's clock starts at 08:00 on this day.
    pub fn later(&mut self) -> String {
        self.plant.ahead_ms += 2 * HOUR_MS;
        self.tablet.ahead_ms = self.plant.ahead_ms;
        format!("2027-01-15T{:02}:00:01Z", 7 + self.plant.ahead_ms / HOUR_MS)
    }

    fn trail(&self, part: &str) -> String {
        String::from_utf8(twinlaw_laws::trail(&self.plant.lane(part).unwrap())).unwrap()
    }

    /// The part's measurements in its trail.
    pub fn values(&self, part: &str) -> Vec<Value> {
        let trail = self.trail(part);
        let entries = trail.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        entries.filter(|entry| entry["kind"] == "measure").collect()
    }

    /// The results, the tooling and the comments in the first row of the part's Form 3.
    pub fn form3(&self, part: &str) -> [String; 3] {
        let reading = self.plant.reading(part).to_string();
        let values = String::from_utf8(self.plant.state(part).counting_values()).unwrap();
        let table = twinlaw_files::form3(&reading, &self.trail(part), &values, None).unwrap();
        let row = ::csv::Reader::from_reader(table.as_bytes()).into_records().next().unwrap().unwrap();
        [4, 5, 7].map(|column| row[column].to_owned())
    }
}

/// A QIF file in which a diameter C1 of the part passes from 9.95 to 10.05. `before` stands before its characteristics.
pub fn qif(before: &str, part: &str, value: &str) -> String {
    let limits = "<Tolerance><MaxValue>10.05</MaxValue><MinValue>9.95</MinValue><DefinedAsLimit>true</DefinedAsLimit></Tolerance>";
    let file =
        crate::qif::file("Diameter", limits, &crate::qif::measurement("PASS", &format!("<Value>{value}</Value>")));
    let file = file.replace("R&amp;1", "C1").replace(">S1<", &format!(">{part}<"));
    file.replace("<Characteristics>", &format!("{before}<Characteristics>"))
}

pub fn device(children: &str) -> String {
    let devices =
        format!("<MeasurementDevices><MeasurementDevice id='9'>{children}</MeasurementDevice></MeasurementDevices>");
    format!("<MeasurementResources>{devices}</MeasurementResources>")
}
