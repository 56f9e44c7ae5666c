//! From files, through the real laws, to the table.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use serde_json::{Value, json};
use twinlaw_files::Options;
use twinlaw_history::entry::{Plan, Time};
use twinlaw_history::{Basis, Header, Lane, PlanId, RunBuilder, WriterId};
use twinlaw_laws::{Lanes, Order, Since, Sitting, State};

use crate::{alone, convert, for_part, qif};

#[derive(Default)]
struct Part {
    lane: Lane,
    plans: HashMap<PlanId, Arc<Plan>>,
}

impl Lanes for Part {
    type Error = Infallible;

    fn lane(&mut self, _: &str) -> Result<(State, Basis), Infallible> {
        Ok((self.state(), self.lane.heads()))
    }

    fn since(&mut self, _: &str, _: &Basis) -> Result<Since, Infallible> {
        unreachable!("no order here expects a basis")
    }
}

impl Part {
    fn state(&self) -> State {
        twinlaw_laws::replay(&self.lane, &|id: &PlanId| self.plans.get(id).cloned()).unwrap()
    }

    /// Returns the patches' ids.
    fn record(&mut self, file: &str) -> Vec<String> {
        let (state, patches) = (self.state(), convert("file", file, &for_part("P")));
        let header = Header { part: "P".into(), nonce: [0; 8], parents: self.lane.heads(), seen: state.seen() };
        let mut run = RunBuilder::in_schema(4, WriterId([1; 32]), &header);
        let drafts = twinlaw_laws::parse_patches(patches.json_lines.as_bytes()).unwrap();
        let ids = drafts.iter().map(|draft| run.push(&draft.entry(&state, Time::default())).id.to_string()).collect();
        self.lane.add(run.finish().unwrap().into());
        ids
    }

    /// Returns whether the order was accepted.
    fn order(&mut self, mut steps: Vec<Value>) -> bool {
        steps.iter_mut().for_each(|step| step["part"] = "P".into());
        let order = json!({"key": self.lane.entries().to_string(), "by": "quality", "steps": steps});
        let order = Order::parse(order.to_string().as_bytes()).unwrap();
        self.plans.extend(order.plans().map(|(id, plan)| (*id, plan.clone())));
        let judged = twinlaw_laws::judge(
            &order,
            &Sitting { fleet: Default::default(), at: Time::default(), token: "t", root: None },
            self,
        )
        .unwrap();
        for write in judged.writes {
            self.lane.add(write.into_run(WriterId([2; 32]), [0; 8]).unwrap().into());
        }
        judged.answer.rejection.is_none()
    }

    fn reading(&self) -> String {
        String::from_utf8(twinlaw_laws::reading(&self.state(), "P", &self.lane.heads())).unwrap()
    }

    fn trail(&self) -> String {
        String::from_utf8(twinlaw_laws::trail(&self.lane)).unwrap()
    }

    fn values(&self) -> String {
        String::from_utf8(self.state().counting_values()).unwrap()
    }

    /// The table's rows, with only those columns.
    fn table(&self, columns: &[usize]) -> Vec<String> {
        let table = twinlaw_files::form3(&self.reading(), &self.trail(), &self.values(), None).unwrap();
        assert!(table.starts_with("\u{feff}\"Char No.\","));
        let rows = ::csv::Reader::from_reader(table.as_bytes()).into_records().map(Result::unwrap);
        rows.map(|row| columns.iter().map(|&column| &row[column]).collect::<Vec<_>>().join("|")).collect()
    }
}

fn planned() -> Part {
    let text =
        "char,description,lower,upper,unit,required\nC2,Bore,7.9,8.1,mm,\nC10,Step,-0.5,0.5,mm,\nC11,Burrs,,,,no\n";
    let plan = twinlaw_files::plan("plan.csv", text.as_bytes(), &Options::default(), &alone).unwrap();
    let mut part = Part::default();
    assert!(part.order(vec![json!({"kind": "revise", "revision": "B", "characteristics": plan.characteristics})]));
    part
}

#[test]
fn each_planned_characteristic_has_a_row_with_what_counts() {
    let mut part = planned();
    part.record("char,value,unit,gauge\nC2,8.00,mm,G-1\nC10,-0.10,mm,G-2\n");
    assert_eq!(
        part.table(&[0, 3, 4, 5, 6, 7, 8, 9, 10]),
        [
            "C2|Bore: min 7.9, max 8.1 mm|8.00|G-1|||P|B|in-work",
            "C10|Step: min -0.5, max 0.5 mm|-0.10|G-2|||P|B|in-work",
            "C11|Burrs||||not required|P|B|in-work",
        ]
    );
    let earlier = part.trail();
    assert!(part.order(vec![json!({"kind": "void", "gauge": "G-1", "text": "worn"})]));
    assert_eq!(part.table(&[0, 4, 7])[0], "C2||NOT MEASURED; 1 voided");
    let error = twinlaw_files::form3(&part.reading(), &earlier, &part.values(), None).unwrap_err();
    assert_eq!(error.to_string(), "the trail: it is not at the reading's basis");
}

#[test]
fn a_companion_shares_the_correction_of_its_value() {
    let mut part = planned();
    let ids = part.record("Gauge: G-1\nchar,value,unit,gauge\nC2,8.01,mm,G-2\nC10,0.1,mm,G-2\n");
    part.record(&json!({"kind": "correct", "target": ids[1], "text": "the wrong piece"}).to_string());
    part.record(&json!({"kind": "correct", "target": ids[3], "text": "a slip", "value": "0.2"}).to_string());
    assert_eq!(part.table(&[4, 5, 7])[0], "||NOT MEASURED");
    assert_eq!(part.table(&[4])[1], "0.2");
    part.record("char,value,unit,gauge\nC2,8.04,mm,G-3\n");
    assert_eq!(part.table(&[4, 5, 7])[0], "8.04|G-3|");
}

fn withdrawal(id: &str) -> String {
    json!({"kind": "correct", "target": id, "text": "the wrong piece"}).to_string()
}

#[test]
fn a_withdrawal_takes_back_all_the_values_of_a_qif_result() {
    let deviations =
        "<WorstPositiveDeviation>0.01</WorstPositiveDeviation><WorstNegativeDeviation>-0.01</WorstNegativeDeviation>";
    let extremes = "<MinValue>0.01</MinValue><MaxValue>0.03</MaxValue>";
    // Each is a kind, a remark, the further values, and whether a measurement of 0 follows.
    for (kind, remark, further, has_a_zero) in [
        ("Flatness", "burr found", "<MaxFlatness>0.03</MaxFlatness>", false),
        ("Flatness", "flat", "<MinValue>?</MinValue><MaxValue>0.03</MaxValue>", false),
        ("Flatness", "flat", extremes, true),
        ("SurfaceProfile", "face", deviations, false),
        ("SurfaceProfile", "face", deviations, true),
    ] {
        let remark = format!("<Description>{remark}</Description>");
        let zero = if has_a_zero { qif::measurement("PASS", "<Value>0</Value>") } else { String::new() };
        let measured = qif::measurement("PASS", &format!("{remark}<Value>0.02</Value>{further}")) + &zero;
        let text = qif::file(kind, "<ToleranceValue>0.05</ToleranceValue>", &measured).replace(">S1<", ">P<");
        let mut part = Part::default();
        part.record(&text);
        let trail = part.trail();
        let mut lines = trail.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        part.record(&withdrawal(lines.find(|it| it["value"] == "0.02").unwrap()["id"].as_str().unwrap()));
        let reading: Value = serde_json::from_str(&part.reading()).unwrap();
        let left = reading["measurements"].as_object().unwrap().values().map(|it| it["count"].as_u64().unwrap());
        assert_eq!(left.sum::<u64>(), u64::from(has_a_zero), "{further} {has_a_zero}");
    }
}

#[test]
fn the_form_has_the_extremes_that_the_reading_has() {
    let measure = |name, sample: Option<&str>, gauge| {
        json!({"kind": "measure", "characteristic": name, "sample": sample, "value": "8", "gauge": gauge}).to_string()
    };
    let of_its_own = [measure("C2", None, "G-1"), measure("C10", None, "G-1"), measure("C2", Some("max"), "G-1")];
    let further = |name| measure(name, Some("max"), "G-2").replacen('{', r#"{"further":"value","#, 1);
    let tied = [measure("C2", None, "G-2"), further("C2"), further("C2 deviation")];
    let mut part = planned();
    let ids = [of_its_own, tied].map(|lines| part.record(&lines.join("\n")).remove(0));
    part.record(&[measure("C2", Some("a"), "G-3"), measure("C2 deviation", Some("a"), "G-3")].join("\n"));
    ids.iter().for_each(|id| _ = part.record(&withdrawal(id)));
    assert_eq!(part.table(&[0, 5])[..2], ["C2|G-1; G-3", "C2 deviation|G-3"]);
}

#[test]
fn a_finding_stays_on_the_form_with_its_standing_disposition() {
    let mut part = planned();
    let id = part.record("char,value,unit\nC2,7.5,mm\n").remove(0);
    let dispose = |verdict| json!({"kind": "dispose", "finding": id, "verdict": verdict});
    assert!(!part.order(vec![dispose("use-as-is"), json!({"kind": "release"})]));
    assert_eq!(part.table(&[4, 6, 7])[0], format!("7.5|{id}|finding 1 (7.5): OPEN"));
    assert!(part.order(vec![dispose("repair")]));
    assert!(part.order(vec![dispose("rework")]));
    assert_eq!(part.table(&[7])[0], "finding 1 (7.5): OPEN, rework");
    part.record("char,value,unit\nC2,8.0,mm\n");
    assert_eq!(part.table(&[4, 6, 7])[0], format!("8.0|{id}|2 measurements, the last 8.0; finding 1 (7.5): rework"));
}

#[test]
fn own_limits_unjudged_values_voided_samples_and_holds_are_on_the_form() {
    let mut part = planned();
    part.record("char,sample,value,upper,unit,gauge\nC2,1,8.05,8.02,mm,G-2\nC10,a,0,,mm,G-1\nC10,b,0,,mm,G-2\nC12,1,3,,mm,G-2\n");
    let hold = json!({"kind": "hold", "ref": "H-1", "text": "audit"});
    assert!(part.order(vec![json!({"kind": "void", "gauge": "G-1", "text": "worn"}), hold]));
    assert_eq!(
        part.table(&[0, 7]),
        [
            "C2|its own limits: max 8.02; finding 1 (8.05): OPEN",
            "C10|1 voided; NOT MEASURED on sample a",
            "C11|not required",
            "C12|not in the plan; measured in mm; NOT JUDGED",
            "|the part as a whole; HOLD H-1: audit",
        ]
    );
}

#[test]
fn a_pass_hides_neither_a_missing_value_nor_a_failure_of_another_sample() {
    let mut part = planned();
    part.record("char,hole,result\nC2,,OK\nC11,A,FAIL\nC11,B,PASS\n");
    let table = part.table(&[0, 4, 7]);
    assert_eq!(table[0], "C2|pass|NOT MEASURED: the plan's limits need a value");
    assert!(table[2].starts_with("C11|fail|"), "{table:?}");
}

#[test]
fn a_rework_takes_only_its_own_sample_out_of_the_results() {
    let mut part = planned();
    let id = part.record("char,hole,value\nC2,A,7.95\nC2,B,7.5\n").remove(1);
    assert!(part.order(vec![json!({"kind": "dispose", "finding": id, "verdict": "rework"})]));
    assert_eq!(part.table(&[4])[0], "min 7.5, max 7.95");
    part.record("char,hole,value\nC2,B,8.0\n");
    assert_eq!(part.table(&[4])[0], "min 7.95, max 8.0");
}

#[test]
fn text_stays_text() {
    let mut part = Part::default();
    part.record("char,value,upper,gauge\n\"=1+1,\"\"x\"\"\",-1,0,@G\n1.10,ok,,N/A\n");
    part.record(r#"{"kind":"flag","code":"dent","text":"on the rim","ref":"+NC-7"}"#);
    assert_eq!(
        part.table(&[0, 3, 4, 5, 6, 7]),
        [
            "'1.10||pass|||not in the plan",
            "'=1+1,\"x\"|max 0|-1|'@G||not in the plan",
            "||||'+NC-7|the part as a whole; finding 1 (dent): OPEN",
        ]
    );
}

#[test]
fn values_in_two_units_are_given_apart_with_every_gauge_that_counts() {
    let mut part = Part::default();
    part.record("char,value,unit,upper,gauge\nC1,25.40,mm,25.45,G-1\nC1,1.000,in,1.002,G-2\nC1,25.41,mm,25.45,G-3\n");
    let id = part.record("char,value,unit,upper,gauge\nC1,0.999,in,1.002,G-4\n").remove(0);
    part.record(&json!({"kind": "correct", "target": id, "text": "typo", "value": "1.001"}).to_string());
    let row = "min 25.40, max 25.41 mm; min 1.000, max 1.001 in|G-1; G-2; G-3; G-4";
    assert_eq!(part.table(&[4, 5]), [row]);
    assert!(!part.table(&[7])[0].contains("measured in"));
    assert!(part.order(vec![json!({"kind": "void", "gauge": "G-3", "text": "worn"})]));
    part.record(&json!({"kind": "correct", "target": id, "text": "wrong part"}).to_string());
    assert_eq!(part.table(&[4, 5]), ["25.40 mm; 1.000 in|G-1; G-2"]);
}

#[test]
fn a_failure_that_is_still_open_is_among_the_results_although_a_later_one_was_reworked() {
    let mut part = planned();
    part.record("char,value\nC2,12.0\n");
    let id = part.record("char,value\nC2,8.2\n").remove(0);
    assert!(part.order(vec![json!({"kind": "dispose", "finding": id, "verdict": "rework"})]));
    part.record("char,value\nC2,8.0\n");
    assert_eq!(part.table(&[4])[0], "min 8.0, max 12.0");
}

#[test]
fn the_form_names_a_recalled_gauge_and_the_status_of_a_part_with_no_results() {
    let mut part = Part::default();
    part.record(r#"{"kind":"note","text":"received"}"#);
    assert_eq!(part.table(&[7, 8, 10]), ["the part as a whole|P|in-work"]);
    let mut reading: Value = serde_json::from_str(&part.reading()).unwrap();
    reading["voided_gauges"] = json!([{"gauge": "G-1", "before": null, "recalled": true, "text": "worn"}]);
    assert!(
        twinlaw_files::form3(&reading.to_string(), &part.trail(), &part.values(), None)
            .unwrap()
            .contains("G-1 is RECALLED")
    );
}

#[test]
fn a_voided_value_with_no_sample_is_not_hidden_by_its_repeat() {
    for (gauge, remark) in
        [("G-1", "NOT MEASURED again: the value with no sample"), ("G-2", "NOT MEASURED on sample 2")]
    {
        let mut part = planned();
        part.record("char,value,unit,gauge\nC2,8.00,mm,G-1\nC2,8.01,mm,G-2\n");
        assert!(part.order(vec![json!({"kind": "void", "gauge": gauge, "text": "worn"})]));
        assert_eq!(part.table(&[7])[0], format!("1 voided; {remark}"));
    }
}

#[test]
fn the_extremes_of_a_withdrawn_value_leave_the_form() {
    let mut part = planned();
    let ids = part.record("char,value,measured max,unit,gauge\nC2,8.01,8.03,mm,G-2\n");
    part.record(&json!({"kind": "correct", "target": ids[0], "text": "the wrong piece"}).to_string());
    assert_eq!(part.table(&[4, 5, 7])[0], "||NOT MEASURED");
    part.record("char,value,unit,gauge\nC2,8.04,mm,G-3\n");
    assert_eq!(part.table(&[4, 5, 7])[0], "8.04|G-3|");
}

#[test]
fn an_extreme_of_another_gauge_stays_on_the_form() {
    let mut part = planned();
    let ids = part.record("char,value,measured max,unit,gauge\nC2,8.01,8.03,mm,G-2\n");
    let own = json!({"kind": "measure", "characteristic": "C2", "value": "8.02", "unit": "mm", "gauge": "G-3", "sample": "overall"});
    part.record(&own.to_string());
    part.record(&json!({"kind": "correct", "target": ids[0], "text": "the wrong piece"}).to_string());
    assert_eq!(part.table(&[4, 5, 7])[0], "8.02|G-3|");
}

#[test]
fn a_characteristic_that_is_incomplete_for_no_stated_cause_is_not_measured_in_full() {
    let mut part = planned();
    part.record("char,value,unit\nC2,8.00,mm\n");
    // An earlier release's further gauge with no value reads so.
    let mut reading: Value = serde_json::from_str(&part.reading()).unwrap();
    let says_so = |reading: &Value| {
        let table = twinlaw_files::form3(&reading.to_string(), &part.trail(), &part.values(), None).unwrap();
        table.contains("NOT MEASURED in full")
    };
    assert!(!says_so(&reading));
    reading["measurements"]["C2"]["incomplete"] = true.into();
    assert!(says_so(&reading));
}

#[test]
fn a_rework_of_a_value_with_no_sample_leaves_the_others_among_the_results() {
    let mut part = planned();
    part.record("char,value\nC2,7.95\n");
    let id = part.record("char,value\nC2,8.2\n").remove(0);
    assert!(part.order(vec![json!({"kind": "dispose", "finding": id, "verdict": "rework"})]));
    part.record("char,value\nC2,8.0\n");
    assert_eq!(part.table(&[4])[0], "min 7.95, max 8.0");
}

#[test]
fn in_random_histories_the_form_has_each_finding_that_the_laws_have_with_its_standing_verdicts() {
    let mut disposed = 0;
    for seed in 0..400 {
        let whole = twinlaw_laws::testing::History::rich(seed, 80).whole;
        for part in whole.parts() {
            let (state, lane) = (whole.state(part), twinlaw_laws::Archive::lane(&whole, part).unwrap());
            let texts = [
                twinlaw_laws::reading(&state, part, &lane.heads()),
                twinlaw_laws::trail(&lane),
                state.counting_values(),
            ];
            let [reading, trail, values] = texts.map(|bytes| String::from_utf8(bytes).unwrap());
            let form = twinlaw_files::form3(&reading, &trail, &values, None).unwrap();
            let fold =
                |state: &mut State, held: &_| state.fold_next(held, &|id: &_| twinlaw_laws::Archive::plan(&whole, id));
            let replayed = twinlaw_laws::rows::Replayed::new(part, &lane, &|_| None, fold).unwrap();
            replayed.findings(&Default::default(), |finding| {
                let reference = match &finding.patch.body {
                    twinlaw_history::entry::Body::Flag(flag) => flag.reference.map(str::to_owned),
                    _ => None,
                };
                let number = reference.unwrap_or_else(|| finding.id.to_string());
                let shows =
                    |row: &str| row.contains(&number) && finding.verdicts.iter().all(|it| row.contains(it.name()));
                assert!(form.split("\r\n").any(shows), "seed {seed}: {number} is not in {form}");
                disposed += finding.verdicts.len();
            });
        }
    }
    assert!(disposed > 100, "{disposed}");
}

#[test]
fn dispositions_that_replace_each_other_both_stand() {
    let [mut one, mut other] = [1, 2].map(|it| twinlaw_laws::testing::Site::new(WriterId([it; 32])));
    let id = one.record(r#"{"kind": "measure", "part": "P", "characteristic": "C1", "verdict": "fail"}"#)[0];
    other.learn(&one);
    let step = json!({"kind": "dispose", "part": "P", "finding": id, "verdict": "use-as-is"});
    for (site, keys) in [(&mut one, ["a", "b"]), (&mut other, ["b", "a"])] {
        keys.iter().for_each(|key| _ = site.order(&json!({"key": key, "by": "q", "steps": [step]}).to_string()));
    }
    one.learn(&other);
    let part = Part { lane: Lane::clone(&twinlaw_laws::Archive::lane(&one, "P").unwrap()), ..Part::default() };
    assert_eq!(part.table(&[4, 6, 7]), [format!("fail|{id}|not in the plan; finding 1 (fail): use-as-is, use-as-is")]);
}

#[test]
fn a_node_that_is_silent_on_dispositions_gives_no_form() {
    let mut part = Part::default();
    part.record("Char,Value\nC1,1.5\n");
    let mut values: Value = serde_json::from_str(&part.values()).unwrap();
    assert_eq!(values.as_object_mut().unwrap().remove("dispositions"), Some(json!([])));
    let error = twinlaw_files::form3(&part.reading(), &part.trail(), &values.to_string(), None).unwrap_err();
    assert!(error.to_string().contains("dispositions"), "{error}");
}

#[test]
fn a_location_and_a_designator_come_from_the_plan_or_else_from_the_last_value() {
    for (headings, cells, shown) in [
        ("Reference Location,Characteristic Designator", "B4,Key", "B4|Key"),
        ("6. Reference Location,7. Characteristic Designator", "B4,Key", "B4|Key"),
        ("Sheet,Zone,Classification", "2,B4,Major", "sheet 2, B4|Major"),
    ] {
        let text = format!("char,lower,upper,{headings}\nC2,7.9,8.1,{cells}\n");
        let plan = twinlaw_files::plan("plan.csv", text.as_bytes(), &Options::default(), &alone).unwrap();
        let mut part = Part::default();
        assert!(part.order(vec![json!({"kind": "revise", "revision": "B", "characteristics": plan.characteristics})]));
        part.record("char,value,zone\nC2,8.0,F9\nC3,1.0,D1\n");
        assert_eq!(part.table(&[0, 1, 2]), [format!("C2|{shown}"), "C3|D1|".to_owned()]);
    }
}
