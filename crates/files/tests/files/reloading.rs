//! What a file adds to a history that has some of it.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use twinlaw_files::{Comparison, Histories, Loading, Options, Patches};

use crate::{convert, for_part};

const LOADED: &str = "2026-06-01T12:00:00.250Z";

/// The lines of all trails, as a tablet would give them.
#[derive(Default)]
struct History(Vec<Value>);

impl Histories for History {
    type Error = ();

    fn trail(&self, part: &str, see: &mut dyn FnMut(&str)) -> Result<(), ()> {
        self.0.iter().filter(|line| line["part"] == part).for_each(|line| see(&line.to_string()));
        Ok(())
    }

    fn reading(&self, _: &str) -> Result<Value, ()> {
        Ok(Value::Null)
    }
}

impl History {
    fn push(&mut self, mut line: Value) {
        line["id"] = self.0.len().to_string().into();
        line["height"] = self.0.iter().filter(|it| it["part"] == line["part"]).count().into();
        if line["at"].as_str().is_none_or(|at| at == "unknown") {
            line["at"] = LOADED.into();
        }
        self.0.push(line);
    }

    /// Loads a file as `--only-new` does. Returns what was saved, and whether that option was needed.
    fn load(&mut self, name: &str, text: &str) -> (Vec<Value>, bool) {
        let patches = read(name, text);
        let found = patches.compare("own", self).unwrap();
        let saved = parsed(&patches.only(&found, |line| !found.old.contains(&line)));
        saved.iter().for_each(|line| self.push(line.clone()));
        (saved, found.doubt.is_some())
    }

    fn order(&mut self, part: &Value, step: Value, outcome: Value) {
        let order = self.0.len().to_string();
        self.push(json!({"kind": "submission", "part": part, "order": order, "steps": [step]}));
        self.push(
            json!({"kind": "receipt", "part": part, "order": order, "verdict": "accepted", "outcomes": [outcome]}),
        );
    }
}

fn read(name: &str, text: &str) -> Patches {
    convert(name, text, &Options { loading: Some(Loading::here_and_now()), ..Options::default() })
}

fn parsed(json_lines: &str) -> Vec<Value> {
    json_lines.lines().filter(|line| !line.is_empty()).map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn compare(name: &str, text: &str, held: &[&str]) -> Comparison {
    convert(name, text, &for_part("P")).compare("own", &History(parsed(&held.join("\n")))).unwrap()
}

/// How often each measurement comes among some patches.
fn counts<'a>(patches: impl IntoIterator<Item = &'a Value>) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for patch in patches.into_iter().filter(|patch| patch["kind"] == "measure") {
        let at = patch["at"].as_str().filter(|&at| at != "unknown").unwrap_or(LOADED);
        let what = format!("{} {} {} {at}", patch["part"], patch["characteristic"], patch["value"]);
        *counts.entry(what).or_default() += 1;
    }
    counts
}

#[test]
fn no_change_to_a_file_revives_or_doubles_a_value_or_drops_a_failure() {
    let (mut doubts, mut failures) = (0, 0);
    for seed in 0..120 {
        let (random, style) = (&mut fastrand::Rng::with_seed(seed), seed % 4);
        let is_timed = style >= 2;
        let time = |step: usize| match style {
            0 => String::new(),
            1 => format!(",2026-03-{:02}", 1 + step / 8),
            2 => format!(",2026-03-02 08:{:02}:09", step / 2),
            _ => format!(",2026-03-02T08:{step:02}:00Z"),
        };
        let result = |random: &mut fastrand::Rng| {
            let (part, value) = (random.choice(["P", "Q"]), random.choice(["10.01", "10.02", "10.03", "11.50"]));
            format!("{},C{},G-7,10.5,{}", part.unwrap(), random.u8(1..3), value.unwrap())
        };
        // One row stays, since a file that repeats only disposed failures reports them anew.
        let head = format!("Serial,Char,Gauge,USL,Value{}\n", if style == 0 { "" } else { ",Timestamp" });
        let kept = format!("R,C1,G-8,10.5,10.00{}\n", time(0));
        let (mut history, mut rows, mut settled) = (History::default(), Vec::<(String, String)>::new(), Vec::new());
        let (mut disowned, mut struck) = (Vec::new(), Vec::new());
        for step in 0..24 {
            let at = random.usize(..=rows.len());
            match random.u8(..6) {
                0 => random.shuffle(&mut rows),
                1 if at < rows.len() => drop(rows.remove(at)),
                2 if at < rows.len() && style < 3 => rows[at].0 = result(random),
                _ => rows.insert(at, (result(random), time(step))),
            }
            let values = history.0.iter().filter(|it| it["kind"] == "measure" && it["part"] != "R");
            if let Some(old) = random.choice(Vec::from_iter(values)).filter(|_| random.u8(..4) == 0).cloned() {
                let (part, id) = (&old["part"], &old["id"]);
                let fate = random.u8(..5);
                disowned.extend((fate != 2 && !disowned.contains(&old)).then(|| old.clone()));
                match fate {
                    0 => history.push(json!({"kind": "correct", "part": part, "target": id})),
                    1 => history.push(json!({"kind": "correct", "part": part, "target": id, "value": "9.77"})),
                    2 => history.order(part, json!({"kind": "void", "gauge": "G-7"}), json!({})),
                    3 if old["value"] == "11.50" => {
                        history.order(part, json!({"kind": "dispose", "verdict": "no-defect"}), json!({"finding": id}));
                    }
                    _ => history.order(part, json!({"kind": "void", "measurements": [id]}), json!({})),
                }
                // Each row is dated before any void, so a gauge's void strikes all of its part's values.
                let is_disposed = fate == 3 && old["value"] == "11.50";
                struck.extend((!is_disposed).then_some(if fate == 2 { part } else { id }).cloned());
                settled.push(old);
            }
            let text =
                rows.iter().fold(format!("{head}{kept}"), |text, (result, time)| format!("{text}{result}{time}\n"));
            let name = format!("{}.csv", random.u8(..3));
            let (before, file) = (counts(&history.0), counts(&parsed(&read(&name, &text).json_lines)));
            let doubt = read(&name, &text).compare("own", &history).unwrap().doubt.unwrap_or_default().0;
            let stands = |it: &&Value| !struck.contains(&it["id"]) && !struck.contains(&it["part"]);
            let standing = Vec::from_iter(history.0.iter().filter(stands).cloned());
            let (saved, is_in_doubt) = history.load(&name, &text);

            let beyond = |(what, count): (&String, &usize)| {
                Some((what.clone(), count.checked_sub(before.get(what).copied().unwrap_or(0)).filter(|&it| it > 0)?))
            };
            let (mut news, saved_counts) = (BTreeMap::from_iter(file.iter().filter_map(beyond)), counts(&saved));
            // A pass may be an equal one that was taken back and that the file lacks, with its time written anew.
            // Each of those holds back one row. If the file keeps some of several equal values, they may be any of them.
            let untimed = |what: &str| what.rsplit_once(' ').unwrap().0.to_owned();
            let mut lacking = BTreeMap::<_, (usize, usize)>::new();
            for (what, count) in counts(&disowned).into_iter().filter(|it| !it.0.contains("11.50")) {
                let kept = file.get(&what).copied().unwrap_or(0);
                let (least, most) = lacking.entry(untimed(&what)).or_default();
                *least += count.saturating_sub(kept);
                *most += count.min(before[&what].saturating_sub(kept));
            }
            let mut is_held_back = false;
            for (result, (least, most)) in lacking {
                let (mut new, mut held_back) = (0, 0);
                for (what, count) in news.iter_mut().filter(|it| untimed(it.0) == result) {
                    let kept = saved_counts.get(what).copied().unwrap_or(0).min(*count);
                    (new, held_back, *count) = (new + *count, held_back + *count - kept, kept);
                }
                assert!((least.min(new)..=most).contains(&held_back), "seed {seed}, step {step}: {result}\n{text}");
                is_held_back |= held_back > 0;
            }
            news.retain(|_, count| *count > 0);
            assert_eq!(saved_counts, news, "seed {seed}, step {step}\n{text}");
            assert!(is_in_doubt || !is_held_back, "seed {seed}, step {step}: left out in silence\n{text}");
            let may_be_new = counts(&settled).keys().any(|what| file.get(what) >= before.get(what));
            assert!(is_timed || is_in_doubt || !may_be_new, "seed {seed}, step {step}: no question\n{text}");
            // The only other question is about a pass with the sample and time of a standing value that the file lacks.
            let rivals = Vec::from_iter(standing.iter().filter(|old| {
                let is_lacking = counts([*old]).keys().all(|what| file.get(what) < before.get(what));
                let is_in_its_place = |new: &Value| {
                    new["value"] != "11.50"
                        && ["kind", "part", "characteristic", "sample", "at"].iter().all(|it| new[it] == old[it])
                };
                is_timed && is_lacking && saved.iter().any(is_in_its_place)
            }));
            let says_changed = doubt.contains("another value at the same time");
            assert!(!rivals.is_empty() || !says_changed, "seed {seed}, step {step}: {doubt}\n{text}");
            // It must be asked if the file has no equal value, and has the name or a row of the file that gave that one.
            let file_of = |it: &Value| it["source"].as_str().unwrap()[..name.len()].to_owned();
            let is_kept = |it: &&Value| counts([*it]).keys().any(|what| file.get(what) >= before.get(what));
            let kept_files = Vec::from_iter(standing.iter().filter(is_kept).map(file_of));
            let is_plainly_changed = rivals.iter().any(|old| {
                (file_of(old) == name || kept_files.contains(&file_of(old)))
                    && counts([*old]).keys().all(|what| !file.contains_key(what))
            });
            assert!(says_changed || !is_plainly_changed, "seed {seed}, step {step}: changed in silence\n{text}");
            let asks_more = is_in_doubt && (!says_changed || doubt.contains("; also, "));
            assert!(!is_timed || asks_more == is_held_back, "seed {seed}, step {step}: refused\n{text}");
            doubts += usize::from(is_in_doubt);
            failures += saved.iter().filter(|it| it["value"] == "11.50").count();
        }
    }
    assert!(doubts > 100 && failures > 100, "{doubts} doubts and {failures} failures");
}

#[test]
fn a_withdrawn_value_stays_so_however_its_row_is_edited() {
    let (plain, timed) =
        ("Serial,Char,Value\nP,A,10.013\n", "Serial,Char,Value,Timestamp\nP,A,10.013,2026-03-02 07:05:09\n");
    let gauged = "Serial,Char,Value,Gauge,Inspector\nP,A,10.013,G-7,Ann\n";
    for (first, second) in [
        (plain, plain.replace("10.013", "10.01")),
        (plain, plain.replace("10.013", "10.2")),
        (plain, timed.into()),
        (plain, gauged.into()),
        (plain, "Serial,Char,Hole,Value\nP,A,left,10.013\n".into()),
        (timed, plain.into()),
        (timed, timed.replace("2026-03-02 07:05:09", "02.03.2026 07:05")),
        (timed, timed.replace(" 07:05:09", "")),
        (timed, timed.replace("07:05:09", "07:06")),
        (timed, timed.replace(" 07:05:09", "T09:05+01:00")),
        (plain, plain.replace("10.013", "10.0131")),
        ("Serial,Char,Hole,Value\nP,A,a,10.013\n", "Serial,Char,Hole,Value\nP,A,A,10.013\n".into()),
        (gauged, gauged.replace("Ann", "Bob")),
        (gauged, gauged.replace("G-7", "G-8")),
        (gauged, format!("Gauge: CMM-1\n{gauged}")),
    ] {
        let mut history = History::default();
        history.load("a.csv", first);
        history.push(json!({"kind": "correct", "part": "P", "target": "0", "value": "10.2"}));
        history.push(json!({"kind": "correct", "part": "P", "target": "0"}));
        assert_eq!(history.load("b.csv", &second).0, Vec::<Value>::new(), "{second}");
    }
}

#[test]
fn a_value_that_is_dated_after_a_withdrawal_is_new() {
    let mut history = History::default();
    history.load("a.csv", "Serial,Char,Value,Timestamp\nP,A,1,2026-03-02T07:05Z\n");
    history.push(json!({"kind": "correct", "part": "P", "target": "0"}));
    let (saved, is_in_doubt) = history.load("a.csv", "Serial,Char,Value,Timestamp\nP,A,1,2026-06-01T12:05Z\n");
    assert_eq!((saved.len(), is_in_doubt), (1, false));
}

#[test]
fn a_file_of_json_lines_that_has_grown_saves_only_its_new_lines() {
    let value = |value| json!({"kind": "measure", "part": "P", "characteristic": "A", "value": value});
    let flag = |number| json!({"kind": "flag", "part": "P", "code": "dent", "text": "a dent", "ref": number});
    let (mut history, mut log) = (History::default(), String::new());
    for line in [value("1"), value("2"), value("1"), flag("NCR-1"), value("3")] {
        log += &format!("{line}\n");
        assert_eq!(history.load("log.jsonl", &log), (vec![line], false));
    }
    assert_eq!(history.load("log.jsonl", &log.replace("NCR-1", "NCR-2")).0, [flag("NCR-2")]);
}

#[test]
fn a_line_that_says_it_is_after_the_rework_needs_no_date() {
    struct Open(History);
    impl Histories for Open {
        type Error = ();

        fn trail(&self, part: &str, see: &mut dyn FnMut(&str)) -> Result<(), ()> {
            self.0.trail(part, see)
        }

        fn reading(&self, _: &str) -> Result<Value, ()> {
            Ok(json!({"open_findings": [{"id": "0"}]}))
        }
    }
    let mut history = Open(History::default());
    history.0.load("a.csv", "Serial,Char,Result\nP,A,FAIL\n");
    history.0.order(&json!("P"), json!({"kind": "dispose", "verdict": "rework"}), json!({"finding": "0"}));
    for (at, early) in [("unknown", 1), ("after-rework", 0)] {
        let line = json!({"kind": "measure", "part": "P", "characteristic": "A", "verdict": "pass", "at": at});
        assert_eq!(read("a.jsonl", &line.to_string()).compare("own", &history).unwrap().early.len(), early, "{at}");
    }
    for (at, early) in [(None, 1), (Some("after-rework"), 0)] {
        let line =
            json!({"kind": "measure", "part": "P", "characteristic": "A", "verdict": "pass", "gauge": "G", "at": at});
        let mut event = read("stdin", &line.to_string());
        event.mark_undated(true);
        assert_eq!(event.compare("own", &history).unwrap().early.len(), early, "{at:?}");
    }
}

#[test]
fn a_placeholder_names_no_part() {
    for (rows, is_read) in [("0,A,1", false), ("tbd,A,1", false), ("S1,A,1\n000,A,1", false), ("0,A,1\n1,A,1", true)] {
        let text = format!("Serial,Char,Value\n{rows}\n");
        let read = twinlaw_files::patches("a.csv", text.as_bytes(), &Options::default(), &crate::alone);
        assert_eq!(read.is_ok(), is_read, "{rows}");
    }
}

#[test]
fn a_new_repeat_never_takes_the_sample_of_an_old_one() {
    let mut history = History::default();
    let mut samples = |rows: &[&str]| {
        let rows = String::from_iter(rows.iter().map(|value| format!("P,A,11,{value},{value}9\n")));
        let saved = history.load("a.csv", &format!("Serial,Char,USL,Value,Actual Max\n{rows}")).0;
        Vec::from_iter(saved.iter().map(|patch| patch["sample"].as_str().unwrap_or("_").to_owned()))
    };
    assert_eq!(samples(&["10.1", "10.2"]), ["_", "max", "2", "2/max"]);
    assert_eq!(samples(&["10.3", "10.1", "10.2"]), ["3", "3/max"]);
    assert_eq!(samples(&["10.2", "10.4"]), ["4", "4/max"]);
    // The second row is not the second sample, since the row before it has moved.
    assert_eq!(samples(&["10.4", "10.5"]), ["5", "5/max"]);
}

#[test]
fn a_local_time_is_known_again_with_another_offset_or_without_its_seconds() {
    let read = |time: &str, offset: &str| {
        let options = Options { utc_offset: offset.parse().ok(), ..for_part("P") };
        convert("a.csv", format!("Char,Value,Timestamp\nA,1,2026-03-02 {time}\n"), &options)
    };
    let history = History(parsed(&read("07:05:09", "+02:00").json_lines));
    for (time, offset, old) in [("07:05:09", "+01:00", 1), ("07:05", "+02:00", 1), ("08:05:09", "+02:00", 0)] {
        let found = read(time, offset).compare("own", &history).unwrap();
        assert_eq!((found.old.len(), found.doubt), (old, None), "{time} {offset}");
    }
}

#[test]
fn a_failure_beside_other_values_may_be_new_although_no_disposition_is_known() {
    let sheet = |rows: &str| format!("Serial,Char,Result\nP,thread,FAIL\n{rows}");
    for (rows, is_in_doubt) in [("P,bore,PASS\nP,face,PASS\n", false), ("P,face,PASS\n", true)] {
        let mut history = History::default();
        history.load("a.csv", &sheet("P,bore,PASS\n"));
        assert_eq!(history.load("a.csv", &sheet(rows)).1, is_in_doubt, "{rows}");
    }
    let mut history = History::default();
    for value in ["1", "2"] {
        let (saved, is_in_doubt) = history.load("a.csv", &format!("Serial,Char,Value\nP,A,{value}\nResult: FAIL\n"));
        assert_eq!((saved.len(), is_in_doubt), (2, false));
    }
}

#[test]
fn a_history_shows_values_that_another_reader_took_from_the_same_lines() {
    let held = [
        r#"{"kind":"measure","part":"P","characteristic":"A","value":"1","source":"old.csv:2","at":"2026-03-02T10:00:00Z"}"#,
        r#"{"kind":"measure","part":"P","characteristic":"B","value":"2","source":"old.csv:3","at":"2026-03-02T10:00:00Z"}"#,
    ];
    for (text, is_held) in [
        ("Char,Value,Spec\nA,1,1 ±0.1\nB,2,\n", true),
        ("Char,Value\nA,1\nB,2\nTest Date: 2026-03-01 08:00Z\n", true),
        ("Char,Value\nA,1\nB,2\nDate: 2026-03-01 08:00Z\n", true),
        // A bare date below the table may be the report's, so it does not show that the values are new.
        ("Char,Value\nA,1\nB,2\nDate: 2026-03-03 08:00Z\n", true),
        ("Char,Value\nA,1\nB,2\n", true),
        ("Char,Value\nA,1\nB,2\nResult: FAIL\n", true),
        ("Char,Value,Spec\nA,1.1,1 ±0.1\nB,3,\n", false),
        ("Char,Value\nA,1\nB,2\nTest Date: 2026-03-03 08:00Z\n", false),
    ] {
        assert_eq!(compare("a.csv", text, &held).earlier, is_held.then(|| "old.csv:2".into()), "{text}");
    }
    assert!(compare("a.csv", "Char,Value,Spec\nA,1,1 ±0.1\nB,3,\n", &held).doubt.is_some());
    let others = held.map(|line| line.replace('{', r#"{"writer":"other","#));
    assert_eq!(compare("a.csv", "Char,Value\nA,1\nB,2\n", &others.each_ref().map(String::as_str)).earlier, None);
    for name in ["old.csv", "stdin", "final.csv"] {
        let compared = compare(name, "Char,Value\nA,1\nB,2\nResult: FAIL\n", &held);
        assert_eq!((compared.earlier.is_some(), Vec::from_iter(compared.unsaved)), (true, vec![3]), "{name}");
    }
}

#[test]
fn a_date_below_the_table_shows_new_values_only_if_it_is_the_inspections() {
    let held = r#"{"kind":"measure","part":"P","characteristic":"A","value":"1","source":"old.csv:2","at":"2026-03-02T10:00:00Z"}"#;
    for (label, at, is_new) in [("Date", "unknown", false), ("Inspection Date", "2026-03-03T08:00:00Z", true)] {
        let text = format!("Char,Value\nA,1\n{label}: 2026-03-03 08:00Z\n");
        assert_eq!(crate::fields(&convert("a.csv", &text, &for_part("P")), "at"), [at]);
        assert_eq!(compare("a.csv", &text, &[held]).old.is_empty(), is_new, "{label}");
    }
}

#[test]
fn rows_are_known_again_under_another_name_or_on_another_line() {
    let log = |hours: &[u8]| {
        let rows = hours.iter().map(|hour| format!("A,1.{hour},2026-03-02T0{hour}:00Z\n"));
        format!("Char,Value,Timestamp\n{}", rows.collect::<String>())
    };
    let sheet = |rows: &str| format!("Char,Value\n{rows}");
    let dfq = |first| format!("K0100 2\nK2001/1 A\nK2001/2 B\n{first}\x0f5\n");
    for (loads, name, text, news) in [
        (vec![log(&[1])], "b.csv", log(&[1, 2]), Ok(vec![2])),
        (vec![log(&[1]), log(&[2])], "a.csv", log(&[2, 3]), Ok(vec![2])),
        (vec![log(&[2, 1])], "a.csv", log(&[3, 2, 1]), Ok(vec![1])),
        (vec![sheet("A,1\n"), sheet("A,2\n")], "a.csv", sheet("A,2\nB,3\n"), Ok(vec![2])),
        (vec![sheet("A,1\nNote: blue crate\n")], "a.csv", sheet("A,1\nB,2\nNote: blue crate\n"), Ok(vec![2])),
        (vec![sheet("A,1\n")], "a.csv", format!("Gauge: G-7\n{}", sheet("A,1\n")), Err(vec![])),
        (vec![sheet("A,1\n")], "b.csv", format!("Gauge: G-7\n{}", sheet("A,1\n")), Err(vec![])),
        (vec![sheet("A,1\n")], "b.csv", sheet("A,1\nB,2\n"), Ok(vec![2])),
        (vec![sheet("A,1\n")], "a.csv", sheet("B,2\nA,1\n"), Ok(vec![1])),
        (vec![sheet("A,1\nB,2\n")], "a.csv", sheet("A,3\nB,2\n"), Err(vec![1])),
        (vec![dfq(1)], "a.dfq", dfq(2), Err(vec![1])),
    ] {
        let first = format!("a{}", &name[1..]);
        let held: String = loads.iter().map(|it| convert(&first, it, &for_part("P")).json_lines).collect();
        let found = compare(name, &text, &Vec::from_iter(held.lines()));
        let lines = 1..=convert(name, &text, &for_part("P")).count;
        let outcome = match found.doubt {
            Some(_) => Err(Vec::from_iter(found.unsaved)),
            None => Ok(Vec::from_iter(lines.filter(|line| !found.old.contains(line)))),
        };
        assert_eq!(outcome, news, "{name}: {text}");
    }
}

#[test]
fn another_file_is_not_taken_for_one_that_is_recorded() {
    for (heading, first, second, is_held) in [
        ("Char", "1", "11", false),
        ("Char", "1", "1.1", false),
        ("Char", "Thread", "Thread depth", false),
        ("Char", "LOC1", "LOC1.X", true),
        ("Hole", "A", "B", false),
        ("Gauge", "G-1", "G-12", false),
        ("Gauge", "G-1", "", true),
        ("Inspector", "Ann", "Bob", false),
        ("Date", "2026-03-05", "2026-03-02", false),
    ] {
        let named = if heading == "Char" { ("", "") } else { ("Char,", "C1,") };
        let file = |cell| format!("{}{heading},Result\n{}{cell},PASS\n", named.0, named.1);
        let held = convert("a.csv", file(first), &for_part("P")).json_lines;
        assert_eq!(compare("a.csv", &file(second), &[&held]).earlier.is_some(), is_held, "{second}");
    }
}

#[test]
fn a_history_shows_what_a_second_load_would_add_or_change() {
    let held = r#"{"kind":"measure","part":"P","characteristic":"A","value":"1","gauge":"G-7","source":"a.csv:2","at":"2026-03-02T10:00:00Z"}"#;
    // A line that differs is either missing or only redated.
    for (rest, missing, redated) in [
        ("G-7,2026-03-02T10:00Z\n", None, None),
        ("G-7,\n", None, None),
        ("G-7,2026-03-02T11:00Z\n", None, Some("a.csv:2")),
        ("G-7,2026-03-02T09:00Z\n", Some("a.csv:2"), None),
        ("G-8,\n", Some("a.csv:2"), None),
        ("G-7,\nResult: FAIL\n", Some("a.csv:3"), None),
        ("G-7,2026-03-02T11:00Z\nResult: FAIL\n", Some("a.csv:3"), Some("a.csv:2")),
    ] {
        let compared = compare("a.csv", &format!("Char,Value,Gauge,Date\nA,1,{rest}"), &[held]);
        assert_eq!(Vec::from_iter(compared.missing.iter().map(|it| &*it.1)), missing.as_slice(), "{rest}");
        assert_eq!(compared.redated.as_deref(), redated, "{rest}");
    }
}

#[test]
fn a_value_that_was_dated_by_a_signature_is_not_recorded_as_it_is_read_now() {
    let held = r#"{"kind":"measure","part":"P","characteristic":"A","value":"1","gauge":"G-7","source":"a.csv:4 (2026-04-01)","at":"2026-04-01T00:00:00Z"}"#;
    let compared = compare("a.csv", "Approved by: ana\nDate: 2026-04-01\nChar,Value,Gauge\nA,1,G-7\n", &[held]);
    assert_eq!(compared.missing, [(1, "a.csv:4".into())]);
}

#[test]
fn flags_that_differ_only_in_their_ref_are_each_known_again() {
    let flag = |number| json!({"kind": "flag", "part": "P", "code": "dent", "text": "a dent", "ref": number});
    let (mut history, mut log) = (History::default(), String::new());
    for line in ["NCR-1", "NCR-2", "NCR-3"].map(flag) {
        log += &format!("{line}\n");
        assert_eq!(history.load("log.jsonl", &log), (vec![line], false));
    }
}

#[test]
fn a_count_is_known_again_however_its_number_is_written() {
    let count = |delta| json!({"kind": "count", "part": "P", "counter": "cycles", "delta": delta}).to_string();
    assert_eq!(compare("a.jsonl", &count(json!("+02")), &[&count(json!(2))]).old.len(), 1);
}

#[test]
fn a_grown_dfq_file_starts_with_the_earlier_one() {
    let (mut history, first) = (History::default(), "K0100 1\nK2001/1 A\nK2111/1 4\nK0001/1 5\nK0014/1 P\n");
    history.load("a.dfq", first);
    let grown = read("a.dfq", &format!("{first}\nK0001/1 6\nK0014/1 Q\n"));
    assert!(grown.keys_of_starts(&grown.compare("own", &history).unwrap()).contains(&read("a.dfq", first).text_key()));
}

#[test]
fn a_row_that_was_emptied_or_changed_is_in_doubt_until_its_value_is_withdrawn() {
    let log = |value| format!("Serial,Char,Value,Timestamp\nP,A,{value},2026-03-02 07:05\nQ,A,2,2026-03-02 08:05\n");
    for value in ["", "1.1"] {
        let mut history = History::default();
        history.load("a.csv", &log("1.5"));
        let is_in_doubt =
            |history: &History| read("a.csv", &log(value)).compare("own", history).unwrap().doubt.is_some();
        assert!(is_in_doubt(&history), "{value}");
        history.push(json!({"kind": "correct", "part": "P", "target": "0"}));
        assert!(!is_in_doubt(&history), "{value}");
    }
}

#[test]
fn a_withdrawal_settles_a_row_with_its_extremes_and_further_gauges() {
    let log = |cells| {
        format!(
            "Serial,Char,Value,Measured Max,Gauge,Timestamp\nP,A,{cells},G-1 + G-2,2026-03-02 07:05\nQ,A,2,,G-1,2026-03-02 08:05\n"
        )
    };
    for cells in [",", "1.1,1.2"] {
        let mut history = History::default();
        history.load("a.csv", &log("1.5,1.6"));
        let is_in_doubt =
            |history: &History| read("a.csv", &log(cells)).compare("own", history).unwrap().doubt.is_some();
        assert!(is_in_doubt(&history), "{cells}");
        history.push(json!({"kind": "correct", "part": "P", "target": "1"}));
        assert!(!is_in_doubt(&history), "{cells}");
    }
}

#[test]
fn what_a_withdrawal_took_back_is_not_saved_again_at_another_tablet() {
    let line = |(name, sample, value)| {
        let at = "2026-03-02T07:05:09Z";
        json!({"kind": "measure", "part": "P", "characteristic": name, "sample": sample, "value": value, "at": at})
    };
    let lines = [("A", None, "1.5"), ("A", Some("max"), "1.6"), ("A deviation", Some("min"), "0.1")].map(line);
    let sheet = "Serial,Char,Value,Measured Max,Gauge,Timestamp\nP,A,1.5,1.6,G-1,2026-03-02 07:05\n";
    for (name, text) in [("a.jsonl", &*lines.map(|it| format!("{it}\n")).concat()), ("a.csv", sheet)] {
        let mut history = History::default();
        history.load(name, text);
        history.0.iter_mut().for_each(|line| line["writer"] = "other".into());
        history.push(json!({"kind": "correct", "part": "P", "target": "0"}));
        assert_eq!(history.load(name, text), (Vec::new(), false), "{name}");
    }
}

#[test]
fn a_time_that_is_written_anew_and_read_in_another_zone_is_in_doubt() {
    let in_zone = |time: &str, offset: &str| {
        let options = Options { utc_offset: Some(offset.parse().unwrap()), ..for_part("P") };
        convert("a.csv", format!("Char,Value,Timestamp\nA,1,{time}\n"), &options)
    };
    let history = History(parsed(&in_zone("2026-03-22 07:05:09", "+01:00").json_lines));
    for (time, offset, is_in_doubt) in [
        ("2026-03-22 7:05", "+02:00", true),
        ("3/22/2026 7:05", "-05:00", true),
        ("22.03.2026 07:05:09", "+00:00", true),
        ("3/22/2026 7:05 AM", "-11:00", true),
        ("3/22/2026 7:05", "+13:00", true),
        ("3/22/2026 7:05 PM", "+03:00", false),
        ("2026-03-23 7:05", "+03:00", false),
        ("2026-03-22 7:05:40", "+02:00", false),
        ("3/22/2026 7:05 PM", "+01:00", false),
        ("2026-03-23 7:05", "+01:00", false),
        ("2026-03-23 7:05", "+02:00", false),
    ] {
        let found = in_zone(time, offset).compare("own", &history).unwrap();
        assert_eq!((found.doubt.is_some(), found.old.len()), (is_in_doubt, usize::from(is_in_doubt)), "{time}");
    }
}

#[test]
fn a_failures_time_is_its_own_only_if_it_stood_alone_among_old_rows() {
    let sheet = |rows: &str| {
        let row = |row: &str| format!("P,{},1,2026-03-02 0{}:00\n", row[..1].repeat(2), &row[1..]);
        format!(
            "Serial,Char,Value,Timestamp\nP,leak,FAIL,2026-03-02 06:00\n{}",
            String::from_iter(rows.split(' ').map(row))
        )
    };
    for (first, second, is_own) in [
        ("A7", "A7 B8", true),
        ("A6", "B8", false),
        ("A7", "B8", false),
        ("A6 B7", "B7", false),
        ("A7", "A7 B6", false),
    ] {
        let mut history = History::default();
        history.load("a.csv", &sheet(first));
        let found = read("b.csv", &sheet(second)).compare("own", &history).unwrap();
        assert_eq!(found.unproven.is_empty(), is_own, "{first}; {second}");
    }
}

#[test]
fn only_old_rows_show_that_a_failures_time_is_not_the_start_of_a_job() {
    let sheet = |rows: &str| {
        let row = |row: &str| format!("{},leak,PASS,2026-03-02 0{}:00\n", &row[..1], &row[1..]);
        let rows = String::from_iter(rows.split(' ').map(row));
        format!("Serial,Char,Result,Timestamp\n{rows}P,leak,FAIL,2026-03-02 06:00\n")
    };
    for (first, second, is_own) in [("Q6", "R7", false), ("Q6", "R8 S7 Q6", false), ("Q7", "R8 Q7", true)] {
        let mut history = History::default();
        history.load("a.csv", &sheet(first));
        let found = read("b.csv", &sheet(second)).compare("own", &history).unwrap();
        assert_eq!(found.unproven.is_empty(), is_own, "{first}; {second}");
    }
}

#[test]
fn a_time_beside_a_date_with_a_clock_tells_two_tests_apart() {
    let file = |date: &str, time: &str| format!("Serial,Char,Value,Date,Time\nP,A,1,{date},{time}\n");
    for (first, second, time, is_old, is_in_doubt) in [
        ("2026-03-22 00:00:00", "2026-03-22 00:00:00", "09:05:09", false, false),
        ("2026-03-22 00:00:00", "3/22/2026 0:00", "7:05", true, false),
        ("2026-03-22 00:00:00", "2026-03-22", "07:05:09", true, false),
        ("2026-03-22T00:00:00Z", "2026-03-22T00:00:00Z", "09:05:09", true, true),
        ("2026-03-22 06:00", "2026-03-22 06:00", "09:05:09", true, true),
        ("2026-03-22 06:00", "22.03.2026 6:00", "7:05", true, false),
    ] {
        let mut history = History::default();
        history.load("a.csv", &file(first, "07:05:09"));
        let (saved, doubt) = history.load("b.csv", &file(second, time));
        assert_eq!((saved.is_empty(), doubt), (is_old, is_in_doubt), "{first}; {second} {time}");
    }
    // Both releases dropped the `Time`, so their failure may be any of that day.
    let held = r#"{"kind":"measure","part":"P","characteristic":"A","verdict":"fail","source":"a.csv:2 (2026-03-22 00:00:00)","at":"2026-03-22T00:00:00Z"}"#;
    let timed = r#"{"kind":"measure","part":"P","characteristic":"A","value":"1","source":"a.csv:3","at":"2026-03-23T08:00:00Z"}"#;
    let text = "Serial,Char,Value,Date,Time\nP,A,FAIL,2026-03-22 00:00:00,07:05\nP,A,1,2026-03-23T08:00:00Z,\n";
    let found = read("a.csv", text).compare("own", &History(parsed(&[held, timed].join("\n")))).unwrap();
    assert_eq!((found.old.len(), Vec::from_iter(found.unproven)), (2, vec![1]));
}

#[test]
fn a_time_that_parts_of_one_job_share_is_not_their_own() {
    // P fails, and the second job's values have its start for a time, or one of their own.
    let job = |index, parts: &str, key: &str| {
        let time = format!("{key}/{index} 02.03.2026/0{index}:00:00\n");
        let (start, own) = if key == "K1204" { (&*time, "") } else { ("", &*time) };
        let value = |part| format!("K0001/{index} {}\n{own}K0014/{index} {part}\n", u8::from(part == 'P'));
        let head = format!("K1001/{index} PN-{index}\n{start}K2001/{index} Leak\nK2111/{index} 0.5\n");
        head + &String::from_iter(parts.chars().map(value))
    };
    for (parts, key, is_own) in [("P", "K0004", true), ("PQ", "K0004", false), ("P", "K1204", false)] {
        let file = |others| format!("K0100 2\n{}{}", job(1, parts, key), job(2, others, key));
        let mut history = History::default();
        history.load("a.dfq", &file("R"));
        let found = read("b.dfq", &file("SR")).compare("own", &history).unwrap();
        assert_eq!(found.unproven.is_empty(), is_own, "{parts} {key}");
    }
}

#[test]
fn a_flag_that_a_refusal_saved_takes_no_sample_from_its_value() {
    let (mut history, text) = (History::default(), "Serial,Char,Value,Comment\nP,A,1,rattles\n");
    history.push(parsed(&read("a.csv", text).json_lines).into_iter().find(|it| it["kind"] == "flag").unwrap());
    let (saved, _) = history.load("a.csv", text);
    assert_eq!((saved.len(), &saved[0]["value"], &saved[0]["sample"]), (1, &json!("1"), &Value::Null));
}

#[test]
fn the_starts_of_two_jobs_do_not_show_that_a_bare_value_is_old() {
    let job = |hour, part| format!("Inspection Date: 2026-03-02 0{hour}:00\nSerial,Char,Value\n{part},pores,3\n");
    let mut history = History::default();
    history.load("a.csv", &[job(6, "P"), job(7, "Q"), job(8, "R")].concat());
    let found = read("b.csv", &[job(6, "P"), job(7, "Q")].concat()).compare("own", &history).unwrap();
    assert_eq!(found.unproven.len(), 2);
}

#[test]
fn a_withdrawn_verdict_holds_back_the_values_of_a_machines_result() {
    let result = crate::qif::measurement("PASS", "<MaxValue>0.02</MaxValue><MinValue>0.01</MinValue>");
    let qif = crate::qif::file("Flatness", "<ToleranceValue>0.05</ToleranceValue>", &result);
    // A person who replaces a verdict with a value has made a new row.
    for (name, text, saved) in [("a.qif", &*qif, 0), ("a.csv", "Serial,Char,Value,Result\nS1,R&1,0.01,PASS\n", 1)] {
        let (mut history, source) = (History::default(), format!("{name}:3"));
        history.push(
            json!({"kind": "measure", "part": "S1", "characteristic": "R&1", "verdict": "pass", "source": source}),
        );
        history.push(json!({"kind": "correct", "part": "S1", "target": "0"}));
        assert_eq!(history.load(name, text).0.len(), saved, "{name}");
    }
}

#[test]
fn a_bare_value_whose_time_a_new_part_shares_is_old_only_if_its_file_has_grown() {
    struct Marked(History, String);
    impl Histories for Marked {
        type Error = ();

        fn trail(&self, part: &str, see: &mut dyn FnMut(&str)) -> Result<(), ()> {
            self.0.trail(part, see)
        }

        fn reading(&self, part: &str) -> Result<Value, ()> {
            self.0.reading(part)
        }

        fn is_marked(&self, key: &str) -> Result<bool, ()> {
            Ok(key == self.1)
        }
    }
    let sheet = |parts: &str| {
        let rows = String::from_iter(parts.chars().map(|part| format!("{part},pores,3,2026-03-02 07:00\n")));
        format!("Serial,Char,Value,Timestamp\n{rows}Z,burrs,2,2026-03-02 09:00\n")
    };
    let mut history = Marked(History::default(), read("a.csv", &sheet("QP")).text_key());
    history.0.load("a.csv", &sheet("QP"));
    for (parts, unproven) in [("RQP", 0), ("RP", 1)] {
        assert_eq!(read("b.csv", &sheet(parts)).compare("own", &history).unwrap().unproven.len(), unproven, "{parts}");
    }
}
