use super::Site;
use crate::{Heard, Laws, News, Order, RECALLS};
use fastrand::Rng;
use serde_json::{Value, json};
use twinlaw_history::WriterId;
use twinlaw_history::entry::Time;

const PART: &str = "P";
const ASSEMBLY: &str = "A";
/// Both are after every receipt, and not far enough ahead to be false.
const DATES: [&str; 2] = ["2027-01-15T08:04:00Z", "2027-01-15T08:04:30Z"];
/// Among the receipts.
const AMID: &str = "2027-01-15T08:00:03Z";

/// A random history that is full of doubts: repeats at restored tablets, orders of unknown age, recalls that ended under laws 2,
/// and steps that resolve them. It returns a site that holds everything, in the order of writing.
pub fn doubting(seed: u64, plants: [WriterId; 2], tablet: WriterId) -> Site {
    let (whole, rng) = (Site::default(), Rng::with_seed(seed));
    let (plants, lives) = (plants.map(Site::new), vec![Site::new(tablet)]);
    let mut story = Story { whole, rng, plants, lives, calls: Vec::new(), last_order: None };
    story.begin();
    (0..story.rng.usize(5..45)).for_each(|_| story.go_on());
    story.whole
}

struct Story {
    whole: Site,
    rng: Rng,
    plants: [Site; 2],
    /// The tablet as it was at each step.
    lives: Vec<Site>,
    /// The keyed calls.
    calls: Vec<String>,
    last_order: Option<String>,
}

fn measure(characteristic: &str, value: &str) -> Value {
    json!({"kind": "measure", "part": PART, "characteristic": characteristic, "value": value, "gauge": "G"})
}

fn revise(upper: &str) -> Value {
    let lines = ["C1", "C2"].map(|name| json!({"characteristic": name, "upper": upper}));
    json!({"kind": "revise", "part": PART, "revision": upper, "characteristics": lines})
}

fn of_gauge(kind: &str) -> Value {
    json!({"kind": kind, "gauge": "G", "text": "worn"})
}

impl Story {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())].clone()
    }

    /// Half of the stories begin under laws 2, with a recall and values that follow its end by their dates.
    fn begin(&mut self) {
        if self.rng.bool() {
            (self.plants[0].laws, self.lives[0].laws) = (Laws::Two, Laws::Two);
            ["recall", "end-recall"].into_iter().for_each(|kind| self.order(0, vec![of_gauge(kind)]));
            self.lives[0].ahead_ms = 1_000;
        }
        let empty = json!({"kind": "revise", "part": ASSEMBLY, "revision": "A", "characteristics": []});
        self.order(0, vec![revise("2"), empty, json!({"kind": "install", "part": PART, "assembly": ASSEMBLY})]);
        self.record(self.lives[0].clone(), &format!("{}\n{}", measure("C1", "1"), measure("C2", "1")), None);
        self.plants[0].learn(&self.whole);
        if self.rng.bool() {
            self.order(0, vec![json!({"kind": "release", "part": PART})]);
        }
        for site in self.plants.iter_mut().chain(&mut self.lives) {
            let old = std::mem::replace(site, Site::new(site.writer));
            site.learn(&old);
        }
    }

    fn go_on(&mut self) {
        let plant = usize::from(self.rng.u8(..5) == 0);
        if self.rng.u8(..5) > 0 {
            self.plants[plant].learn(&self.whole);
        }
        match self.rng.u8(..20) {
            0..4 => self.call(plant, true),
            4..9 => self.call(plant, false),
            9 => self.carry_recalls(plant),
            10 => {
                let retried = self.last_order.take().filter(|_| plant == 1);
                retried.into_iter().for_each(|order| self.write(plant, |site| _ = site.order(&order)));
            }
            11..14 => {
                self.carry_recalls(plant);
                let part = self.pick(&[PART, PART, ASSEMBLY]);
                self.order(plant, vec![json!({"kind": "release", "part": part})]);
            }
            _ => {
                let steps = self.steps(plant);
                self.order(plant, steps);
            }
        }
    }

    fn write(&mut self, plant: usize, write: impl FnOnce(&mut Site)) {
        write(&mut self.plants[plant]);
        self.whole.learn(&self.plants[plant]);
    }

    fn order(&mut self, plant: usize, steps: Vec<Value>) {
        let order = json!({"key": format!("k{}", self.whole.log.len()), "by": "quality", "steps": steps}).to_string();
        self.write(plant, |site| _ = site.order(&order));
        self.last_order = (plant == 0).then_some(order);
    }

    fn carry_recalls(&mut self, plant: usize) {
        let [recalls, lane] = [RECALLS, PART].map(|part| self.plants[plant].state(part));
        let doubts = recalls.doubts_owed(&lane).into_iter().map(|void| (PART, void));
        for (part, void) in recalls.steps_owed(PART, &lane).into_iter().chain(doubts) {
            let order = Order::of_a_plant(format!("void-{}", self.whole.log.len()), part, void);
            self.write(plant, |site| _ = site.decide(&order));
        }
    }

    /// The tablet goes back to some earlier state, may sync, and takes a new call or a recent one again.
    fn call(&mut self, plant: usize, is_new: bool) {
        if is_new || self.calls.is_empty() {
            let patches = Vec::from_iter((0..self.rng.usize(1..3)).map(|_| self.patch().to_string()));
            self.calls.push(patches.join("\n"));
        }
        let number = self.calls.len() - 1 - usize::from(!is_new && self.calls.len() > 1 && self.rng.u8(..4) == 0);
        let mut life = self.lives[self.rng.usize(self.lives.len().saturating_sub(3)..self.lives.len())].clone();
        if self.rng.u8(..3) > 0 {
            life.learn(&self.plants[plant]);
        }
        let (late, early) = (Time::saturating_from_unix_ms(1_800_000_290_000), Time::default());
        let news =
            self.pick(&[News::at(early), News::at(early), News::at(late), News { not_before: None, ..News::at(late) }]);
        (life.heard, life.generation) = (Some(Heard::new(move |_| news)), self.pick(&[0, 0, 0, 1]));
        life.ahead_ms = self.pick(&[0, 0, 20_000, -20_000]);
        self.record(life, &self.calls[number].clone(), Some((number as u64 + 1).to_be_bytes()));
    }

    fn record(&mut self, mut life: Site, lines: &str, key: Option<[u8; 8]>) {
        life.record_call(lines, key);
        self.whole.learn(&life);
        self.lives.push(life);
    }

    fn patch(&mut self) -> Value {
        let (name, value) = (self.pick(&["C1", "C1", "C2", "unplanned"]), self.pick(&["1", "1", "1", "2.5", "9"]));
        let mut patch = match self.rng.u8(..12) {
            0 => json!({"kind": "flag", "part": PART, "code": "dent", "text": "seen", "characteristic": name}),
            1 => json!({"kind": "correct", "part": PART, "target": self.latest(name), "text": "typo", "value": value}),
            2..10 if name == "unplanned" => measure("C2", value),
            _ => measure(name, value),
        };
        patch["at"] = self.pick(&[None, None, None, Some(DATES[0]), Some(DATES[1]), Some(AMID)]).into();
        patch
    }

    /// The id of a characteristic's last value, or of nothing.
    fn latest(&self, name: &str) -> Value {
        Some(self.whole.reading(PART)["measurements"][name]["id"].take())
            .filter(Value::is_string)
            .unwrap_or("0".repeat(64).into())
    }

    fn steps(&mut self, plant: usize) -> Vec<Value> {
        let (reading, taken) = (self.plants[plant].reading(PART), self.pick(&["after", "after", "before"]));
        let list = |value: &Value| value.as_array().cloned().unwrap_or_default();
        let findings = list(&reading["open_findings"]);
        let recalls = Vec::from_iter(self.plants[plant].state(RECALLS).recalls().map(|recall| recall.id));
        let resolve = json!({"kind": "resolve", "part": PART, "taken": taken, "text": "asked"});
        match self.rng.u8(..12) {
            0..4 if !findings.is_empty() => {
                let verdict = self.pick(&["rework", "rework", "use-as-is"]);
                let dispose =
                    |it: &Value| json!({"kind": "dispose", "part": PART, "finding": it["id"], "verdict": verdict});
                findings.iter().map(dispose).collect()
            }
            4 => vec![json!({"kind": "void", "part": PART, "gauge": "G", "text": "dropped"})],
            5 => vec![of_gauge("recall"), of_gauge("end-recall")],
            6 if !recalls.is_empty() => {
                let ended = self.pick(&[None, None, Some(DATES[1]), Some("2027-01-15T07:00:00Z")]);
                vec![json!({"kind": "resolve", "recall": self.pick(&recalls), "ended": ended, "text": "from the log"})]
            }
            7 | 8 if !list(&reading["contests"]).is_empty() => vec![resolve],
            9 => {
                let contested = list(&reading["contests"][0]["entries"]).into_iter().take(1);
                let mut step = resolve;
                step["entries"] = json!([self.pick(&Vec::from_iter(contested.chain([self.latest("C1")])))]);
                vec![step]
            }
            _ => vec![revise(self.pick(&["2", "3", "3"]))],
        }
    }
}
