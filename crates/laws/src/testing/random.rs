use super::Site;
use crate::{Laws, Order, RECALLS};
use fastrand::Rng;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::entry::{Action, Body, Entry, Law, Patch, Time};
use twinlaw_history::{Basis, EntryId, OrderId, RunBuilder, WriterId};

/// The parts of a random history. They are few, so that writers clash.
pub const PARTS: [&str; 4] = ["P-0", "P-1", "P-2", "Ü/3"];
/// The last two sort one way by UTF-8 and the other by UTF-16.
const CHARACTERISTICS: [&str; 4] = ["C1", "C\"2\n", "\u{ff21}", "\u{1f4cf}"];

/// Writers that work apart and sync now and then, with every kind of patch and step, retried orders, late patches,
/// clones, and runs that are prefixes or twins of others.
#[derive(Debug, Clone)]
pub struct History {
    /// A site that holds everything. Its log is in the order of writing.
    pub whole: Site,
    /// Each writer, as it was left.
    pub sites: Vec<Site>,
    /// Of each patch that a tablet was given.
    pub circumstances: BTreeMap<EntryId, Circumstances>,
    rng: Rng,
    /// It also has fields, demands, extremes, sources and loads.
    is_rich: bool,
    /// Each order with the plant that took it.
    orders: Vec<(OrderId, String, usize)>,
    /// Bases that some plant read, with the plant and the part.
    bases: Vec<(usize, &'static str, String)>,
}

/// What a patch's ancestors and its own fields do not show.
#[derive(Debug, Clone)]
pub struct Circumstances {
    /// As it was sent.
    pub at: Option<String>,
    /// What its tablet held of the lane of the recalls.
    pub recalls: Basis,
}

fn ids(first: u8) -> [WriterId; 3] {
    [0, 1, 2].map(|index| WriterId([first + index; 32]))
}

impl History {
    /// Three plants and three tablets, with made-up ids.
    pub fn random(seed: u64, actions: usize) -> History {
        History::random_by(seed, actions, &ids(1), &ids(101))
    }

    /// The same, with all that schema 4 can state.
    pub fn rich(seed: u64, actions: usize) -> History {
        History::make(seed, actions, [&ids(1), &ids(101)], true)
    }

    /// The same seed, count and writers give the same history.
    pub fn random_by(seed: u64, actions: usize, plants: &[WriterId], tablets: &[WriterId]) -> History {
        History::make(seed, actions, [plants, tablets], false)
    }

    fn make(seed: u64, actions: usize, [plants, tablets]: [&[WriterId]; 2], is_rich: bool) -> History {
        let sites = plants.iter().chain(tablets).map(|writer| Site::new(*writer)).collect();
        let (whole, rng) = (Site::default(), Rng::with_seed(seed));
        let mut history = History {
            whole,
            sites,
            circumstances: BTreeMap::new(),
            rng,
            is_rich,
            orders: Vec::new(),
            bases: Vec::new(),
        };
        // How busy the parts and how frequent the syncs are differs from seed to seed.
        let (parts, syncs) = (history.rng.usize(1..=PARTS.len()), history.rng.u32(2..12));
        // In some, one plant has not been upgraded.
        history.sites[0].laws = Laws::ALL[history.rng.usize(..5)];
        history.sites[plants.len()].has_earlier_patches = history.rng.bool();
        for _ in 0..actions {
            let part = history.pick(&PARTS[..parts]);
            let (plant, tablet) =
                (history.rng.usize(..plants.len()), history.rng.usize(plants.len()..history.sites.len()));
            history.act(plant, tablet, part, syncs);
        }
        history
    }

    fn act(&mut self, plant: usize, tablet: usize, part: &'static str, syncs: u32) {
        match self.rng.u32(..22 + syncs) {
            0..5 => {
                let patches: Vec<_> = (0..self.rng.usize(1..5)).map(|_| self.patch(tablet, part)).collect();
                self.record(tablet, &patches);
            }
            5..12 => {
                let count = if self.rng.u8(..4) == 0 { self.rng.usize(2..5) } else { 1 };
                let parts: Vec<_> = (0..count)
                    .map(|_| if self.rng.u8(..3) == 0 && count > 1 { self.pick(&PARTS) } else { part })
                    .collect();
                let steps = parts.into_iter().map(|part| self.step(plant, part)).collect();
                self.order(plant, steps);
            }
            12..15 => self.bring_to_release(plant, tablet, part),
            15..18 => self.retry(plant),
            18 => self.write(plant, |site| site.join(part)),
            19 => self.restore(tablet),
            20 | 21 if self.sites[plant].laws > Laws::One => self.use_schema_2(plant, part),
            _ => {
                let (to, from) = (self.rng.usize(..self.sites.len()), self.rng.usize(..self.sites.len()));
                self.sync(to, from);
            }
        }
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())].clone()
    }

    /// `value` once in `times`, and otherwise null.
    fn rarely(&mut self, times: u8, value: impl Into<Value>) -> Value {
        if self.rng.u8(..times) == 0 { value.into() } else { Value::Null }
    }

    fn sync(&mut self, to: usize, from: usize) {
        if let Ok([to, from]) = self.sites.get_disjoint_mut([to, from]) {
            to.learn(from);
        }
    }

    fn write(&mut self, site: usize, write: impl FnOnce(&mut Site)) {
        let site = &mut self.sites[site];
        let known = site.log.len();
        write(site);
        self.whole.plans.extend(site.plans.clone());
        self.whole.photos.extend(site.photos.clone());
        site.log[known..].iter().for_each(|run| self.whole.admit(run.clone()));
    }

    fn record(&mut self, tablet: usize, patches: &[Value]) {
        let is_earlier = self.sites[tablet].has_earlier_patches;
        // Some values rest on both gauges.
        let with_companion = |patch: &Value| {
            let mut companion = patch.clone();
            (companion["gauge"], companion["sample"]) = ("G2".into(), "gauge 2".into());
            companion["further"] = (!is_earlier).then_some("gauge").into();
            let has_one = patch["gauge"] == "G1" && patch["sample"].is_null() && patch["unit"].is_null();
            has_one.then_some(companion).into_iter().chain([patch.clone()])
        };
        let mut patches = Vec::from_iter(patches.iter().flat_map(with_companion));
        if self.is_rich {
            patches = patches.into_iter().flat_map(|patch| self.enrich(patch, is_earlier)).collect();
        }
        let lines: Vec<_> = patches.iter().map(Value::to_string).collect();
        let (mut ids, recalls) = (Vec::new(), self.sites[tablet].heads(RECALLS));
        if self.is_rich && !is_earlier && self.rng.u8(..8) == 0 {
            let (nonce, last) = (self.rng.u64(..).to_be_bytes(), self.sites.len() - 1);
            [last, tablet]
                .into_iter()
                .for_each(|it| self.write(it, |site| ids = site.load(&lines.join("\n"), nonce, true)));
        } else {
            self.write(tablet, |site| ids = site.record(&lines.join("\n")));
        }
        let of =
            |patch: &Value| Circumstances { at: patch["at"].as_str().map(str::to_owned), recalls: recalls.clone() };
        self.circumstances.extend(ids.into_iter().zip(patches.iter().map(of)));
    }

    /// The patch, perhaps with fields or a source, and perhaps with an extreme after it.
    fn enrich(&mut self, mut patch: Value, is_earlier: bool) -> Vec<Value> {
        let (source, fields) = (self.pick(&["a:1", "a:2"]), self.fields());
        patch["source"] = self.rarely(2, source);
        patch["fields"] = if is_earlier { Value::Null } else { fields };
        if patch["kind"] != "measure" || patch["further"] == "gauge" || self.rng.u8(..4) > 0 {
            return vec![patch];
        }
        let mut extreme = patch.clone();
        (extreme["sample"], extreme["further"]) = ("max".into(), (!is_earlier).then_some("value").into());
        let note = self.rng.bool().then(|| json!({"kind": "note", "part": patch["part"], "text": "between"}));
        [patch].into_iter().chain(note).chain([extreme]).collect()
    }

    /// They serve as demands too.
    fn fields(&mut self) -> Value {
        let (name, text) = self.pick(&[("operation", "10"), ("operation", " 20"), ("revision", "A"), ("lot", "7")]);
        if self.is_rich { self.rarely(3, json!({name: text})) } else { Value::Null }
    }

    fn order(&mut self, plant: usize, steps: Vec<Value>) {
        let json = json!({"key": format!("k{}", self.orders.len()), "by": "quality", "steps": steps}).to_string();
        self.orders.push((Order::parse(json.as_bytes()).expect("a well-formed order").id(), json.clone(), plant));
        self.write(plant, |site| _ = site.order(&json));
    }

    /// These orders are never retried, since the next plant may not know their steps.
    fn use_schema_2(&mut self, plant: usize, part: &str) {
        let (key, site) = (format!("new-{}", self.whole.log.len()), &self.sites[plant]);
        let (recalls, state, head) =
            (site.state(RECALLS), site.state(part), site.heads(part).positions().last().copied());
        // A plant of laws 2 knows neither an end that must be seen, nor that a void puts its recall back.
        let is_known = |(lane, void): &(&str, Action)| site.laws >= Laws::Three || (*lane == part && void.schema() < 3);
        let owed = recalls.steps_owed(part, &state).into_iter().find(is_known);
        let piece = head.map(|head| Action::Piece { writer: site.writer, runs: vec![head.id], text: "lost".into() });
        let choice = self.rng.u8(..8);
        let order = match owed.or(piece.filter(|_| choice == 0).map(|piece| (part, piece))) {
            Some((lane, action)) => Order::of_a_plant(key, lane, action),
            None => {
                let step = match choice {
                    0 | 1 => json!({"kind": "clear", "part": part, "suffix": OrderId::default(), "text": "unreadable"}),
                    2..5 => json!({"kind": "recall", "gauge": "G2", "text": "drifted"}),
                    _ => json!({"kind": "end-recall", "gauge": "G2", "text": "calibrated"}),
                };
                let json = json!({"key": key, "by": "quality", "steps": [step], "allow_stale": self.rng.bool()});
                Order::parse(json.to_string().as_bytes()).expect("a well-formed order")
            }
        };
        self.write(plant, |site| _ = site.decide(&order));
    }

    /// Takes some of the latest orders again, in any order, at a plant that has no receipt for them.
    fn retry(&mut self, plant: usize) {
        let mut recent = self.orders[self.orders.len().saturating_sub(4)..].to_vec();
        self.rng.shuffle(&mut recent);
        for (id, json, first) in recent {
            let is_new = !self.sites[plant]
                .log
                .iter()
                .any(|run| crate::Answer::of(run).is_some_and(|answer| answer.order == id));
            if first != plant && is_new && !json.contains("\"expect\":\"") {
                self.write(plant, |site| _ = site.order(&json));
            }
        }
    }

    /// A backup of a tablet, taken in the middle of its last run, seals that much or goes on from there.
    fn restore(&mut self, tablet: usize) {
        let site = &self.sites[tablet];
        let Some(run) = site.log.iter().rfind(|run| run.writer() == site.writer && run.summary().law == Law::Merge)
        else {
            return;
        };
        let mut twin = RunBuilder::in_schema(run.schema(), run.writer(), run.header());
        run.decoded().take(self.rng.usize(1..=run.count() as usize)).for_each(|(entry, _)| _ = twin.push(&entry));
        if self.rng.bool() {
            let body = Body::Count { counter: "cycles", delta: self.rng.i64(1..1000) };
            twin.push(&Entry::Patch(Patch::new(Time::default(), body)));
        }
        let nonce = self.rng.u64(..).to_be_bytes();
        self.write(tablet, |site| {
            site.admit(Arc::new(twin.finish().expect("a run within the limits")));
            site.nonce = nonce;
        });
    }

    /// Does what a quality department would, so that releases are accepted often enough to clash.
    fn bring_to_release(&mut self, plant: usize, tablet: usize, part: &str) {
        self.sync(tablet, plant);
        let measure = |name| {
            let (verdict, sample) = (self.rarely(2, "pass"), self.rarely(4, 2));
            let verdict = if name == CHARACTERISTICS[1] { "pass".into() } else { verdict };
            json!({
                "kind": "measure", "part": part, "characteristic": name, "value": "5.0", "gauge": "G1",
                "verdict": verdict, "sample": sample,
            })
        };
        let patches = CHARACTERISTICS.map(measure);
        self.record(tablet, &patches);
        self.sync(plant, tablet);
        let reading = self.sites[plant].reading(part);
        let all = |field: &str| reading[field].as_array().cloned().unwrap_or_default();
        let mut steps = Vec::new();
        if all("revisions").is_empty() || !all("contests").is_empty() {
            steps.push(self.revise(part));
        }
        steps.extend(all("holds").iter().map(|hold| json!({"kind": "lift", "part": part, "hold": hold["id"]})));
        let accept = |finding: &Value| json!({"kind": "dispose", "part": part, "finding": finding["id"], "verdict": "use-as-is"});
        steps.extend(all("open_findings").iter().map(accept));
        if !steps.is_empty() && self.rng.bool() {
            self.order(plant, std::mem::take(&mut steps));
        }
        steps.push(json!({"kind": "release", "part": part, "certificate": self.rarely(2, "CoC-1")}));
        self.order(plant, steps);
    }

    /// The id of a measurement that the site holds, or now and then of none.
    fn measurement(&mut self, site: usize, part: &str) -> String {
        let runs = self.sites[site].log.iter().filter(|run| run.part() == part);
        let measurements = runs
            .flat_map(|run| run.entries())
            .filter(|(_, entry)| matches!(entry, Entry::Patch(Patch { body: Body::Measure(_), .. })));
        let mut ids: Vec<_> = measurements.map(|(position, _)| position.id).collect();
        ids.drain(..ids.len().saturating_sub(12));
        ids.push(Default::default());
        self.pick(&ids).to_string()
    }

    fn patch(&mut self, tablet: usize, part: &str) -> Value {
        let (name, tag) = (self.pick(&CHARACTERISTICS), self.pick(&["wip", "rush"]));
        let value = self.pick(&["5", "5.0", "5.00", "4.5", "6.0", "6.5", "7.0001", "-0.25"]);
        let (verdict, reference) = (self.pick(&["pass", "pass", "fail"]), self.pick(&["N1", "N2", "N3"]));
        let at = self.pick(&["2020-12-01T08:00:00Z", "2020-12-01T08:00:00Z", "after-rework", "unknown"]);
        let sample = self.pick(&[json!(2), json!(2), json!("gauge 2")]);
        // The model of the tests ties by that name.
        let sample = if self.is_rich || self.sites[tablet].has_earlier_patches { sample } else { json!(2) };
        let mut patch = match self.rng.u8(..16) {
            0..7 => json!({
                "kind": "measure", "characteristic": name, "value": value, "verdict": self.rarely(5, verdict),
                "gauge": self.pick(&[json!("G1"), json!("G2"), Value::Null]), "sample": self.rarely(3, sample),
                "unit": self.pick(&[json!("in"), json!("mm"), json!("mm"), Value::Null, Value::Null]),
                "lower": self.rarely(8, "4.6"), "upper": self.rarely(8, "6.0"),
                "at": self.rarely(4, at),
            }),
            7 => json!({"kind": "measure", "characteristic": name, "verdict": verdict}),
            8 => {
                json!({"kind": "flag", "code": "burr", "text": "edge", "ref": reference, "characteristic": self.rarely(2, name)})
            }
            9 => {
                json!({"kind": "note", "text": "\u{7f}\u{1}\\", "attachment": self.rarely(2, json!({"name": "a", "type": "image/png", "base64": "AAEC"}))})
            }
            10 => json!({"kind": "tag", "tag": tag}),
            11 => json!({"kind": "untag", "tag": tag}),
            12 => json!({"kind": "count", "counter": self.pick(&["cycles", "hours"]), "delta": self.rng.i64(-5..6)}),
            _ => {
                // Sometimes of a measurement that this tablet has not seen.
                let site = if self.rng.u8(..4) == 0 { self.rng.usize(..self.sites.len()) } else { tablet };
                let target = self.measurement(site, part);
                json!({"kind": "correct", "target": target, "text": "typo", "value": self.rarely(2, value), "verdict": self.rarely(3, verdict)})
            }
        };
        patch["part"] = part.into();
        patch["by"] = self.rarely(2, "ana");
        patch
    }

    fn revise(&mut self, part: &str) -> Value {
        let (count, upper) = self.pick(&[(4, "7"), (4, "7"), (4, "6.0"), (3, "7"), (2, "6.50")]);
        let (is_visual_required, lower, unit) = (
            self.rng.bool(),
            self.pick(&[Some("4"), Some("4"), Some("4.6"), None]),
            self.pick(&[Some("mm"), Some("mm"), None]),
        );
        let lines = CHARACTERISTICS[..count].iter().enumerate().map(|(index, name)| match index {
            1 => json!({"characteristic": name, "requirement": "no burrs", "required": is_visual_required}),
            _ => json!({"characteristic": name, "lower": lower, "upper": upper, "unit": unit, "required": index != 3}),
        });
        let mut lines = Vec::from_iter(lines);
        lines[0]["demands"] = self.fields();
        let (revision, demands) = (self.pick(&["A", "B"]), self.fields());
        json!({"kind": "revise", "part": part, "revision": revision, "characteristics": lines, "demands": demands})
    }

    fn step(&mut self, plant: usize, part: &'static str) -> Value {
        let reading = self.sites[plant].reading(part);
        let any = |history: &mut Self, field: &str, key: &str, otherwise: &[&str]| {
            let listed =
                reading[field].as_array().into_iter().flatten().map(|item| item.get(key).unwrap_or(item).clone());
            let choices: Vec<_> = listed.chain([history.pick(otherwise).into()]).collect();
            history.pick(&choices)
        };
        let mut step = match self.rng.u8(..20) {
            0..3 => self.revise(part),
            3 => json!({"kind": "hold", "ref": self.pick(&["H1", "H2"]), "text": "wait"}),
            4 => json!({"kind": "lift", "hold": any(self, "holds", "id", &["H1", "H2"])}),
            5..11 => {
                let verdict = self.pick(&["rework", "rework", "repair", "use-as-is", "no-defect"]);
                let verdict = if self.rng.u8(..20) == 0 { "scrap" } else { verdict };
                json!({"kind": "dispose", "finding": any(self, "open_findings", "id", &["N1", "N2"]), "verdict": verdict})
            }
            11 => json!({"kind": "void", "measurements": [self.measurement(plant, part)], "text": "bad"}),
            12 => json!({"kind": "void", "gauge": self.pick(&["G1", "G2"]), "text": "bad"}),
            13..16 => json!({"kind": "release"}),
            16..19 => json!({"kind": "install", "assembly": self.pick(&PARTS)}),
            _ => json!({"kind": "remove", "assembly": any(self, "installed_in", "", &PARTS)}),
        };
        self.bases.push((plant, part, self.sites[plant].heads(part).to_string()));
        let read_here = self.bases.iter().rev().filter(|(reader, read, _)| (*reader, *read) == (plant, part));
        let recent: Vec<_> = read_here.take(3).map(|(_, _, basis)| basis.clone()).collect();
        let expect = self.pick(&recent);
        step["fields"] = if self.sites[0].laws >= Laws::Four { self.fields() } else { Value::Null };
        step["expect"] = self.rarely(8, expect);
        step["part"] = part.into();
        step
    }
}
