//! Seeded histories with every kind of patch and step, concurrent and retried orders, restores and revocations.

use crate::valid::{measure, note};
use crate::world::*;
use fastrand::Rng;
use serde_json::{Value, json};
use twinlaw_history::entry::Action;
use twinlaw_history::{Basis, Position, WriterId};
use twinlaw_laws::{Laws, Order, RECALLS};

const PARTS: [&str; 4] = ["A", "B", "C", "D"];
const PLANTS: [&str; 2] = [NORTH, SOUTH];
const TABLETS: [&str; 2] = [ANA, BO];
const CHARACTERISTICS: [&str; 3] = ["C1", "C2", "C3"];

struct Story {
    rng: Rng,
    world: World,
    /// The first few of [`PARTS`]. Fewer parts make more clashes.
    parts: &'static [&'static str],
    /// How often, in a hundred, something goes wrong with a part. Calm stories get as far as releases.
    trouble: u32,
    orders: Vec<(String, Vec<Value>)>,
    revoked: Vec<WriterId>,
    has_lied: bool,
}

/// An export, and whether a plant wrote a receipt that it knew might be false.
pub fn export(seed: u64) -> (Vec<u8>, bool) {
    let mut rng = Rng::with_seed(seed);
    let (parts, trouble) = (&PARTS[..rng.usize(1..=4)], [2, 10, 30][rng.usize(..3)]);
    let mut story =
        Story { rng, world: World::new(), parts, trouble, orders: vec![], revoked: vec![], has_lied: false };
    for part in parts {
        let revise = story.revise(part);
        story.world.order(NORTH, &format!("plan-{part}"), &[revise]);
    }
    // A fleet is upgraded after its plans were written, midway, or never.
    let length = story.rng.usize(20..120);
    let upgrade = story.pick(&[0, 0, length / 2, length]);
    let newest = story.pick(&[0, 0, length * 3 / 4, length]);
    let stated = story.pick(&[0, 0, 0, length / 2, length]);
    let spanned = story.pick(&[0, 0, length * 3 / 4, length]);
    for done in 0..length {
        story.world.laws = match done {
            _ if done < upgrade => Laws::One,
            _ if done < newest => Laws::Two,
            _ if done < stated => Laws::Three,
            _ if done < spanned => Laws::Four,
            _ => Laws::Five,
        };
        story.go_on(seed % 10 == 9);
    }
    (story.finish(), story.has_lied)
}

impl Story {
    fn pick<T: Clone>(&mut self, among: &[T]) -> T {
        among[self.rng.usize(..among.len())].clone()
    }

    fn one_in(&mut self, count: u32) -> bool {
        self.rng.u32(..count) == 0
    }

    fn is_troubled(&mut self) -> bool {
        self.rng.u32(..100) < self.trouble
    }

    /// Gives each of `fields` to `object` once in `odds` times.
    fn maybe(&mut self, mut object: Value, odds: u32, fields: Value) -> Value {
        for (name, value) in fields.as_object().unwrap() {
            if self.one_in(odds) {
                object[name] = value.clone();
            }
        }
        object
    }

    fn go_on(&mut self, may_lie: bool) {
        let (part, plant, tablet) = (self.pick(self.parts), self.pick(&PLANTS), self.pick(&TABLETS));
        match self.rng.u32(..44) {
            0..10 => {
                let patches: Vec<_> = (0..self.rng.usize(1..5)).map(|_| self.patch(tablet, part)).collect();
                self.world.record(tablet, part, &patches);
            }
            10 if self.world.laws >= Laws::Four => self.load(tablet, part),
            10..21 => self.order(plant, may_lie),
            21..35 => {
                let other = self.pick(&[NORTH, SOUTH, NORTH, SOUTH, ANA, BO]);
                let (from, to) = self.pick(&[(tablet, plant), (plant, tablet), (other, plant), (other, tablet)]);
                if from != to {
                    self.world.pass(from, to);
                }
            }
            35 | 36 if self.one_in(2) => self.repeat(tablet, part),
            35 => self.repeat_corrections(tablet, part),
            36 => self.restore(tablet, part),
            38 if self.world.laws >= Laws::Three => self.move_patches(tablet, part),
            37 if self.one_in(4) => {
                let last = self.world.nodes[tablet].tip.filter(|_| self.rng.bool());
                self.world.revoke(tablet, last);
                self.revoked.push(self.world.identity(tablet).id());
            }
            40.. if self.world.laws > Laws::One => self.use_schema_2(plant, part),
            _ => self.world.join(plant, part),
        }
    }

    fn use_schema_2(&mut self, plant: &str, part: &str) {
        let (key, lane) = (format!("new-{}", self.world.now_ms), self.world.lane(plant, part));
        let (recalls, state) = (self.world.state(&self.world.lane(plant, RECALLS)), self.world.state(&lane));
        let owed = recalls.steps_owed(part, &state).into_iter().next();
        let piece = lane.runs().last().filter(|_| self.one_in(8)).map(|held| &held.run);
        let piece =
            piece.map(|run| Action::Piece { writer: run.writer(), runs: vec![run.last().id], text: "lost".into() });
        let order = match owed.or(piece.map(|piece| (part, piece))) {
            Some((lane, action)) => Order::of_a_plant(key, lane, action),
            None => {
                let step = self.pick(&[
                    json!({"kind": "clear", "part": part, "suffix": "0".repeat(64), "text": "unreadable"}),
                    json!({"kind": "recall", "gauge": "G-4", "text": "drift"}),
                    json!({"kind": "end-recall", "gauge": "G-4", "text": "calibrated"}),
                    json!({"kind": "release", "part": part}),
                ]);
                let order = json!({"key": key, "by": "quality-4", "steps": [step], "allow_stale": self.rng.bool()});
                Order::parse(order.to_string().as_bytes()).unwrap()
            }
        };
        let judgement = self.world.decide(plant, &order);
        self.world.commit(plant, judgement);
    }

    /// A tablet seals a run that a plant takes, and then a prefix or a twin of it from a backup.
    fn restore(&mut self, tablet: &'static str, part: &str) {
        let mut patches: Vec<_> = (0..3).map(|_| self.patch(tablet, part)).collect();
        patches.iter_mut().for_each(|patch| patch["at"] = "2027-01-01T00:00:00.250Z".into());
        let (backup, plant) = (self.world.nodes[tablet].clone(), self.pick(&PLANTS));
        self.world.record(tablet, part, &patches);
        self.world.pass(tablet, plant);
        *self.world.node(tablet) = backup;
        patches.truncate(self.rng.usize(1..3));
        patches.extend(self.rng.bool().then(|| note("after the restore")));
        self.world.record(tablet, part, &patches);
        self.world.node(tablet).nonce = self.rng.u64(..).to_be_bytes();
    }

    /// A keyed call, more work, and then the call again after a restore. The first may be as laws 2 wrote it.
    fn repeat(&mut self, tablet: &'static str, part: &str) {
        let call: Vec<_> = (0..4).map(|_| self.patch(tablet, part)).collect();
        let (backup, plant, key) =
            (self.world.nodes[tablet].clone(), self.pick(&PLANTS), self.rng.u64(..).to_be_bytes());
        for has_mark in [!self.one_in(3), true] {
            self.begin_life(tablet, &backup, plant);
            for is_the_call in [false, true, false] {
                let (life, other) = (self.world.nodes[tablet].nonce, [self.patch(tablet, part)]);
                self.world.node(tablet).nonce = if is_the_call { key } else { life };
                let patches = if is_the_call { &call[..] } else { &other };
                for patches in patches.chunks(if has_mark { 4 } else { self.rng.usize(2..=4) }) {
                    let run = self.world.run_of_call(tablet, part, patches, (is_the_call && has_mark).then_some(key));
                    self.world.seal(tablet, vec![twinlaw_history::Item::Run(run)], false);
                }
                self.world.node(tablet).nonce = life;
            }
            self.world.pass(tablet, plant);
        }
    }

    /// A tablet saves patches, and another life saves the last of them again as after damage.
    fn move_patches(&mut self, tablet: &'static str, part: &str) {
        let (backup, plant) = (self.world.nodes[tablet].clone(), self.pick(&PLANTS));
        let mut patches: Vec<_> = (0..3).map(|_| self.patch(tablet, part)).collect();
        let mut on_two_gauges = [measure("C1", "1.5"), measure("C1", "1.5")];
        (on_two_gauges[0]["gauge"], on_two_gauges[1]["gauge"]) = ("G-3".into(), "G-4".into());
        on_two_gauges[0]["sample"] = "gauge 2".into();
        let at = self.rng.usize(..4);
        let mut extreme = measure("C1", "1.6");
        (extreme["sample"], extreme["gauge"]) = ("max".into(), if at == 0 { "G-3" } else { "G-4" }.into());
        if self.world.laws >= Laws::Four && !self.one_in(4) {
            (on_two_gauges[0]["further"], extreme["further"]) = ("gauge".into(), "value".into());
        }
        (on_two_gauges[1]["source"], extreme["source"]) =
            ("a:1".into(), self.pick(&[Some("a:1"), Some("a:2"), None]).into());
        let mut zero = on_two_gauges[1].clone();
        zero["value"] = "0".into();
        let between = self.pick(&[None, Some(note("between")), Some(zero)]);
        patches.splice(at..at, on_two_gauges.into_iter().chain(between).chain([extreme]));
        let (run, lost) = (self.world.run(tablet, part, &patches), self.rng.u64(..4));
        self.world.seal(tablet, vec![twinlaw_history::Item::Run(run.clone())], false);
        if self.one_in(3) {
            let target = run.entries().nth(at + 1).expect("that is the value").0.id;
            let withdrawal = json!({"kind": "correct", "target": target, "text": "another piece"});
            let withdrawal = self.world.run(tablet, part, &[withdrawal]);
            self.world.seal(tablet, vec![twinlaw_history::Item::Run(withdrawal)], false);
        }
        self.world.pass(tablet, plant);
        self.begin_life(tablet, &backup, plant);
        let mut header = run.header().clone();
        let height = twinlaw_history::Height(run.first_height().0 + lost);
        header.seen.push(twinlaw_laws::Moved { nonce: header.nonce, height }.mark());
        header.seen.sort_unstable();
        header.nonce = self.rng.u64(..).to_be_bytes();
        let mut moved = twinlaw_history::RunBuilder::in_schema(run.schema(), run.writer(), &header);
        run.entries().skip(lost as usize).take(self.rng.usize(1..6)).for_each(|(_, entry)| _ = moved.push(&entry));
        self.world.seal(tablet, vec![twinlaw_history::Item::Run(moved.finish().unwrap())], false);
        self.world.pass(tablet, plant);
    }

    /// A tablet loads a file, perhaps only in part, and then it or another does so again.
    fn load(&mut self, tablet: &'static str, part: &str) {
        let mut file = crate::stated::result(self.pick(&CHARACTERISTICS), self.value());
        file.push(self.patch(tablet, part));
        let (nonce, is_shared) = (self.rng.u64(..).to_be_bytes(), self.rng.bool());
        let marks = self.rng.bool().then(|| Vec::from_iter((self.rng.u64(1..1 << 61)..).take(file.len())));
        for loader in [tablet, self.pick(&TABLETS)] {
            let run = match &marks {
                Some(marks) => self.world.run_of_rows(loader, part, &file, self.rng.u64(..).to_be_bytes(), marks),
                None => self.world.run_of_load(loader, part, &file, nonce, is_shared),
            };
            let count = if self.one_in(4) { self.rng.u32(1..=run.count()) } else { run.count() };
            self.world.seal(loader, vec![twinlaw_history::Item::Run(run.prefix(count).unwrap())], false);
        }
    }

    /// They serve as demands too.
    fn fields(&mut self) -> Value {
        let (name, text) = self.pick(&[("operation", "10"), ("operation", "20 "), ("revision", "A"), ("lot", "é")]);
        if self.world.laws >= Laws::Four && self.one_in(3) { json!({name: text}) } else { Value::Null }
    }

    /// From a backup or as a clone, and with or without a sync.
    fn begin_life(&mut self, tablet: &'static str, backup: &Node, plant: &str) {
        let (nonce, generation) = (self.rng.u64(..).to_be_bytes(), self.rng.u16(..2));
        *self.world.node(tablet) = Node { nonce, generation, ..backup.clone() };
        if self.one_in(3) {
            self.world.pass(plant, tablet);
        }
    }

    /// Two lives each save a value and some of its corrections, with a key for each.
    fn repeat_corrections(&mut self, tablet: &'static str, part: &str) {
        let (backup, plant, key) = (self.world.nodes[tablet].clone(), self.pick(&PLANTS), self.rng.u64(..u64::MAX - 9));
        let mut calls = vec![measure("C1", "1.5")];
        calls.extend(["1.1", "1.2", "1.3"].map(|value| json!({"kind": "correct", "text": "typo", "value": value})));
        calls.push(json!({"kind": "correct", "text": "checked", "verdict": "pass"}));
        for _ in 0..2 {
            self.begin_life(tablet, &backup, plant);
            self.rng.shuffle(&mut calls[1..3]);
            let mut target = Value::Null;
            for mut patch in calls.clone() {
                let own_key = key + patch["value"].as_str().map_or(0, |value| value[2..].parse().unwrap());
                if !target.is_null() {
                    patch["target"] = target.clone();
                }
                let patch = if !target.is_null() && self.one_in(4) { note("other work") } else { patch };
                let run = self.world.run_of_call(tablet, part, &[patch], Some(own_key.to_be_bytes()));
                target = if target.is_null() { run.last().id.to_string().into() } else { target };
                self.world.seal(tablet, vec![twinlaw_history::Item::Run(run)], false);
            }
            self.world.pass(tablet, plant);
        }
    }

    /// The id of an entry of one of these kinds that the node holds, or else of nothing.
    fn entry(&mut self, node: &str, part: &str, kinds: &[&str]) -> Value {
        let lane = self.world.lane(node, part);
        let lines = twinlaw_laws::trail_lines(&lane).map(|line| serde_json::from_slice::<Value>(&line).unwrap());
        let ids: Vec<_> = lines.filter(|line| kinds.contains(&line["kind"].as_str().unwrap())).collect();
        self.rng.choice(ids).map_or("0".repeat(64).into(), |line| line["id"].clone())
    }

    /// One of a list in the node's reading.
    fn listed(&mut self, node: &str, part: &str, list: &str) -> Option<Value> {
        let lane = self.world.lane(node, part);
        let reading = twinlaw_laws::reading(&self.world.state(&lane), part, &lane.heads());
        self.rng.choice(serde_json::from_slice::<Value>(&reading).unwrap()[list].as_array().unwrap()).cloned()
    }

    fn value(&mut self) -> &'static str {
        let values = if self.is_troubled() { ["0.99", "2.001", "3", "-1"] } else { ["1", "1.5", "1.50", "2.0"] };
        self.pick(&values)
    }

    fn patch(&mut self, tablet: &str, part: &str) -> Value {
        let (characteristic, tag, value) = (self.pick(&CHARACTERISTICS), self.pick(&["x", "y"]), self.value());
        let verdict = if self.is_troubled() { "fail" } else { "pass" };
        let mut patch = match self.rng.u32(..20) {
            0 => note("seen"),
            1 => json!({"kind": "tag", "tag": tag}),
            2 => json!({"kind": "untag", "tag": tag}),
            3 => json!({"kind": "count", "counter": tag, "delta": self.rng.i64(-3..9)}),
            4 | 5 => {
                let correct =
                    json!({"kind": "correct", "target": self.entry(tablet, part, &["measure"]), "text": "typo"});
                self.maybe(correct, 2, json!({"value": value, "verdict": verdict}))
            }
            6..9 if self.is_troubled() => {
                let fields =
                    json!({"ref": self.pick(&["N1", "N2"]), "characteristic": characteristic, "severity": "minor"});
                self.maybe(json!({"kind": "flag", "code": "dent", "text": "seen"}), 2, fields)
            }
            9 => json!({"kind": "measure", "characteristic": characteristic, "verdict": verdict}),
            _ => {
                let fields = json!({"gauge": "G-4", "sample": "2", "verdict": verdict, "lower": "1", "upper": "2"});
                let patch = self.maybe(measure(characteristic, value), 4, fields);
                let patch = self.maybe(patch, 8, json!({"at": "2020-12-01T08:00:00Z", "sample": "3"}));
                let patch = self.maybe(patch, 10, json!({"at": "unknown", "sample": "gauge 2"}));
                self.maybe(patch, 500 / self.trouble, json!({"unit": "in", "characteristic": "unplanned"}))
            }
        };
        patch["fields"] = self.fields();
        patch
    }

    fn revise(&mut self, part: &str) -> Value {
        let lines = CHARACTERISTICS.map(|name| {
            let upper = if self.is_troubled() { "1.4" } else { self.pick(&["2", "3.0"]) };
            let line = json!({"characteristic": name, "required": self.one_in(3), "demands": self.fields()});
            self.maybe(line, 2, json!({"lower": "1", "upper": upper, "unit": "mm"}))
        });
        let (revision, demands) = (self.pick(&["A", "B"]), self.fields());
        json!({"kind": "revise", "part": part, "revision": revision, "characteristics": lines, "demands": demands})
    }

    fn step(&mut self, plant: &str) -> Value {
        let (part, reference) = (self.pick(self.parts), self.pick(&["N1", "N2"]));
        let named = |story: &mut Self, list| match story.listed(plant, part, list).filter(|_| !story.one_in(5)) {
            Some(thing) => thing["id"].clone(),
            None if story.rng.bool() => story.entry(plant, part, &["measure", "flag", "correct"]),
            None => reference.into(),
        };
        let others: Vec<_> = PARTS.into_iter().filter(|other| *other != part).collect();
        let assembly = self.pick(&others[..self.parts.len().max(2) - 1]);
        let mut step = match self.rng.u32(..20) {
            0 | 1 => self.revise(part),
            2..5 if self.is_troubled() => json!({"kind": "hold", "ref": reference, "text": "wait"}),
            5 | 6 => json!({"kind": "lift", "hold": named(self, "holds")}),
            7..12 => {
                let verdict = self.pick(&["use-as-is", "no-defect", "rework", "repair"]);
                let verdict = if self.is_troubled() && self.one_in(2) { "scrap" } else { verdict };
                json!({"kind": "dispose", "finding": named(self, "open_findings"), "verdict": verdict})
            }
            12 if self.one_in(3) => json!({"kind": "void", "gauge": self.pick(&["G-3", "G-4"]), "text": "drift"}),
            12 => json!({"kind": "void", "measurements": [self.entry(plant, part, &["measure"])], "text": "slip"}),
            13 | 14 => json!({"kind": "install", "assembly": assembly}),
            15 => {
                json!({"kind": "remove", "assembly": self.listed(plant, part, "installed_in").unwrap_or(assembly.into())})
            }
            _ => self.maybe(json!({"kind": "release"}), 2, json!({"certificate": "CoC"})),
        };
        (step["part"], step["fields"]) = (part.into(), self.fields());
        if self.one_in(8) {
            let heads = self.world.lane(plant, part).heads();
            step["expect"] = if self.rng.bool() { heads } else { self.basis(plant, part) }.to_string().into();
        }
        step
    }

    fn basis(&mut self, node: &str, part: &str) -> Basis {
        let lane = self.world.lane(node, part);
        let all: Vec<Position> = lane.runs().iter().flat_map(|held| held.run.entries()).map(|entry| entry.0).collect();
        (0..self.rng.usize(1..3)).filter_map(|_| self.rng.choice(&all).copied()).collect()
    }

    fn order(&mut self, plant: &str, may_lie: bool) {
        // Another plant may lack a basis that the order expects, and then gives no receipt.
        let can_retry = |(_, steps): &&(String, Vec<Value>)| steps.iter().all(|step| step.get("expect").is_none());
        let retry = self.orders.last().filter(can_retry).cloned().filter(|_| self.one_in(6));
        let (key, steps) = retry.unwrap_or_else(|| {
            let count = self.pick(&[1, 1, 1, 2, 3]);
            (format!("order-{}", self.orders.len()), (0..count).map(|_| self.step(plant)).collect())
        });
        let mut judgement = self.world.judge(plant, &key, &steps);
        if may_lie && self.one_in(8) {
            // The plant claims to have judged the order on another basis.
            let write = &mut judgement.writes[0];
            let basis = self.basis(plant, &write.part);
            write.parents = self.world.lane(plant, &write.part).at(&basis).unwrap().heads();
            self.has_lied = true;
        }
        self.world.commit(plant, judgement);
        self.orders.push((key, steps));
    }

    fn finish(&mut self) -> Vec<u8> {
        let exporter = self.pick(&[NORTH, NORTH, SOUTH, ANA]);
        for from in [BO, ANA, SOUTH, NORTH].into_iter().filter(|from| *from != exporter) {
            if from == NORTH || !self.one_in(4) {
                self.world.pass(from, exporter);
            }
        }
        let mut parts: Vec<_> =
            PARTS.into_iter().chain([RECALLS]).filter(|part| self.world.lane(exporter, part).entries() > 0).collect();
        self.rng.shuffle(&mut parts);
        if self.one_in(5) {
            parts.truncate(self.rng.usize(1..=parts.len()));
        }
        let mut draft = self.world.draft(exporter, &parts);
        if self.one_in(3) {
            draft.claim.basis = self.basis(exporter, parts[0]);
        }
        if self.one_in(4) { draft } else { draft.vouched(&self.revoked) }.sign()
    }
}

#[test]
fn honest_histories_pass_and_can_be_explained_and_lies_are_caught() {
    use twinlaw_audit::{Dossier, Fault};
    let (mut statuses, mut caught) = (std::collections::BTreeSet::new(), 0);
    for seed in 0..300 {
        let (file, has_lied) = export(seed);
        let dossier = match Dossier::open(file.into(), None) {
            Err(Fault::FalseReceipt { .. }) if has_lied => {
                caught += 1;
                continue;
            }
            outcome => outcome.unwrap_or_else(|fault| panic!("seed {seed}: {fault}")),
        };
        let (view, latest) = (dossier.as_exported(), dossier.view(&dossier.claim().part, None).unwrap());
        for report in [view.why(), view.summary(), latest.difference_from(&view)] {
            assert!(report.contains(&format!("reads {}", view.status())), "seed {seed}");
        }
        let parts = dossier.claim().lanes.iter().filter(|(part, _)| part != RECALLS);
        assert!(has_lied || parts.count() < PARTS.len() || dossier.unchecked().is_empty(), "seed {seed}");
        statuses.insert(view.status());
    }
    assert!(caught > 0 && statuses.len() == twinlaw_laws::Status::ALL.len(), "{caught} {statuses:?}");
}
