//! A file that comes again, saved anew or grown, adds only what is new. Its old values answer no rework.

use crate::harness::*;
use serde_json::json;

fn kinds(node: &Node, kind: &str) -> usize {
    node.get("/v1/trail?part=P").text().matches(&format!(r#""kind":"{kind}""#)).count()
}

#[test]
fn old_values_answer_no_rework_however_they_come() {
    let site = Site::new();
    let (plant, tablets) = (site.plant("lyon", &[]), ["bay", "lab"].map(|name| site.tablet(name, &[])));
    site.write("a.csv", "serial,characteristic,upper,value\nP,bore,10.1,10.00\n");
    site.run("record --data bay a.csv").ok();
    let flag = json!({"kind": "flag", "part": "P", "code": "burr", "text": "t", "ref": "F", "characteristic": "bore"});
    tablets[0].record(&[flag]);
    tablets[0].sync(&plant).json();
    plant.accept("rework", json!({"kind": "dispose", "part": "P", "finding": "F", "verdict": "rework"}));
    site.write("saved.csv", "Final inspection\nserial;characteristic;upper;value\nP;bore;10,1;10\n");
    site.write("a.jsonl", r#"{"kind":"measure","part":"P","characteristic":"bore","value":"10.0","upper":"10.1"}"#);
    for (name, tablet) in ["bay", "lab"].into_iter().zip(&tablets) {
        site.run(&format!("follow --data {name} P")).ok();
        tablet.sync(&plant).json();
        for file in ["saved.csv", "a.jsonl"] {
            site.run(&format!("record --data {name} {file}")).fails(&["rework", "--again"]);
        }
    }
    site.run("record --data lab a.csv").fails(&["rework", "--again"]);
    site.write("new.csv", "serial,characteristic,upper,value\nP,bore,10.1,10.02\n");
    site.run("record --data bay new.csv").fails(&["rework", "--again"]);
    site.run("record --data bay new.csv --again").ok();
    assert_eq!(tablets[0].reading("P")["open_findings"], json!([]));
    site.run("record --data bay saved.csv").ok();
}

#[test]
fn a_file_that_has_grown_adds_only_its_new_lines() {
    let site = Site::new();
    let tablet = site.tablet("bay", &[]);
    let mut text = "serial,characteristic,upper,value\n".to_owned();
    for (count, row) in (1..).zip(["P,bore,10.1,10.0\n", "P,depth,5,5.2\n", "P,bore,10.1,10.0\n"]) {
        text += row;
        site.write("log.csv", &text);
        assert_eq!(site.run("record --data bay log.csv").ok(), "saved 1 patch\n");
        assert!(site.run("record --data bay log.csv").ok().contains("already recorded"));
        assert_eq!(kinds(&tablet, "measure"), count);
    }
}

#[test]
fn a_failure_is_saved_although_the_values_beside_it_are_old() {
    let table = "serial,characteristic,upper,value\nP,bore,10.1,10.0\nP,depth,6,5\n";
    for (name, text, measures) in [
        ("a.csv", format!("{table}Result: FAIL\n"), 2),
        ("b.csv", format!("{table}Result: FAIL\n"), 2),
        ("b.csv", table.replace(",6,", ",4,"), 3),
    ] {
        let site = Site::new();
        let tablet = site.tablet("bay", &[]);
        site.write("a.csv", table);
        site.run("record --data bay a.csv").ok();
        site.write(name, &text);
        for _ in 0..2 {
            site.run(&format!("record --data bay {name}")).ok();
            let findings = tablet.reading("P")["open_findings"].as_array().map(Vec::len);
            assert_eq!((findings, kinds(&tablet, "measure")), (Some(1), measures), "{text}");
        }
    }
}

#[test]
fn a_failure_that_comes_again_after_its_disposition_is_new() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    site.write("first.csv", "serial,characteristic,result\nP,thread,FAIL\n");
    site.run("record --data bay first.csv").ok();
    site.run("follow --data bay P").ok();
    tablet.sync(&plant).json();
    let finding = plant.reading("P")["open_findings"][0]["id"].clone();
    plant.accept("fine", json!({"kind": "dispose", "part": "P", "finding": finding, "verdict": "no-defect"}));
    tablet.sync(&plant).json();
    assert!(site.run("record --data bay first.csv").ok().contains("already recorded"));
    site.write("final.csv", "Serial,Characteristic,Result\nP,thread,FAIL\n");
    site.run("record --data bay final.csv").ok();
    assert_eq!(tablet.reading("P")["status"], "nonconforming");
}

#[test]
fn a_file_from_which_an_earlier_release_read_less_adds_only_the_rest() {
    let site = Site::new();
    let tablet = site.tablet("bay", &[]);
    let old = |name, line: &str| {
        let mut patch = measure("P", name, "10.0");
        patch["source"] = line.into();
        patch
    };
    tablet.record(&[old("bore", "a.csv:2"), old("depth", "a.csv:4")]);
    site.write("a.csv", "serial,characteristic,value (mm)\nP,bore,10.0\nP,ID,7\nP,depth,10.0\n");
    assert_eq!(site.run("record --data bay a.csv").ok(), "saved 1 patch\n");
}

#[test]
fn a_value_that_only_the_plan_fails_is_new_when_it_comes_again_after_its_rework() {
    let table = "serial,characteristic,value (mm)\nP,bore,12.0\n";
    for (name, text) in [("final.csv", table.replace("serial", "Serial")), ("a.csv", format!("{table}P,depth,5\n"))] {
        let site = Site::new();
        let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
        plant.accept("plan", revise("P"));
        site.write("a.csv", table);
        site.run("record --data bay a.csv").ok();
        site.run("follow --data bay P").ok();
        tablet.sync(&plant).json();
        let finding = plant.reading("P")["open_findings"][0]["id"].clone();
        plant.accept("rework", json!({"kind": "dispose", "part": "P", "finding": finding, "verdict": "rework"}));
        tablet.sync(&plant).json();
        tablet.record(&[measure("P", "bore", "10.0")]);
        assert_eq!(tablet.reading("P")["open_findings"], json!([]));
        site.write(name, text);
        site.run(&format!("record --data bay {name}")).ok();
        assert_eq!(tablet.reading("P")["status"], "nonconforming", "{name}");
    }
}

#[test]
fn failures_are_saved_once_from_a_file_that_may_not_answer_a_rework() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    plant.accept("plan", revise("P"));
    site.run("follow --data bay P").ok();
    tablet.record(&[measure("P", "bore", "12.0")]);
    tablet.sync(&plant).json();
    let finding = plant.reading("P")["open_findings"][0]["id"].clone();
    plant.accept("rework", json!({"kind": "dispose", "part": "P", "finding": finding, "verdict": "rework"}));
    tablet.sync(&plant).json();
    site.write("a.csv", "serial,characteristic,upper,value (mm)\nP,bore,,10.0\nP,bore,,13.0\nP,depth,5,5.2\n");
    for _ in 0..2 {
        site.run("record --data bay a.csv").fails(&["a.csv:2", "rework", "--again"]);
        assert_eq!(kinds(&tablet, "measure"), 3);
    }
    site.write("b.csv", "serial,characteristic,value (mm)\nP,bore,12.5\n");
    site.run("record --data bay b.csv").ok();
    assert_eq!(tablet.reading("P")["open_findings"].as_array().map(Vec::len), Some(4));
}

#[test]
fn a_result_that_may_be_old_or_new_is_refused_until_an_option_says_which() {
    for (option, measures) in [("--only-new", 3), ("--again", 4)] {
        let site = Site::new();
        let tablet = site.tablet("bay", &[]);
        site.write("a.csv", "serial,characteristic,upper,value\nP,bore,10.1,10.0\nP,depth,6,5\n");
        site.run("record --data bay a.csv").ok();
        site.write("a.csv", "serial,characteristic,upper,value\nP,depth,6,5\nP,bore,10.1,10.4\n");
        for _ in 0..2 {
            site.run("record --data bay a.csv").fails(&["a.csv:2", "--only-new", "--again"]);
            assert_eq!(kinds(&tablet, "measure"), 3);
        }
        site.run(&format!("record --data bay a.csv {option}")).ok();
        assert_eq!(kinds(&tablet, "measure"), measures, "{option}");
        site.run("record --data bay a.csv --again").ok();
        assert_eq!(kinds(&tablet, "measure"), measures + 2, "{option}");
    }
}

#[test]
fn a_value_that_is_added_to_a_log_after_a_rework_may_be_its_answer_or_a_further_sample() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    let head = "serial,characteristic,upper,value,timestamp\n";
    let old = "P,bore,10.1,10.4,2026-03-02T08:00:00Z\n";
    site.write("log.csv", format!("{head}{old}"));
    site.run("record --data bay log.csv").ok();
    site.run("follow --data bay P").ok();
    tablet.sync(&plant).json();
    let finding = plant.reading("P")["open_findings"][0]["id"].clone();
    plant.accept("rework", json!({"kind": "dispose", "part": "P", "finding": finding, "verdict": "rework"}));
    tablet.sync(&plant).json();
    tablet.record(&[note("P", "reworked")]);
    let trail = tablet.get("/v1/trail?part=P").text().to_owned();
    let now: serde_json::Value = serde_json::from_str(trail.lines().last().unwrap()).unwrap();
    let new = format!("P,bore,10.1,10.0,{}\n", now["at"].as_str().unwrap());
    for rows in [format!("{new}{old}"), format!("{old}{new}")] {
        site.write("log.csv", format!("{head}{rows}"));
        site.run("record --data bay log.csv").fails(&["rework", "--only-new", "a file of its own"]);
    }
    site.write("answer.csv", format!("{head}{new}"));
    site.run("record --data bay answer.csv").ok();
    site.run("record --data bay log.csv").ok();
    assert_eq!((kinds(&tablet, "measure"), &tablet.reading("P")["open_findings"]), (2, &json!([])));
}

#[test]
fn a_refusal_at_a_rework_leads_to_no_old_value_and_no_wrong_sample() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    let sheet = |values: &[&str]| {
        let rows = String::from_iter(values.iter().map(|value| format!("P,bore,10.1,{value}\n")));
        site.write("log.csv", format!("serial,characteristic,upper,value\n{rows}"));
    };
    sheet(&["10.01", "10.4", "10.03"]);
    site.run("record --data bay log.csv").ok();
    site.run("follow --data bay P").ok();
    tablet.sync(&plant).json();
    let finding = plant.reading("P")["open_findings"][0]["id"].clone();
    plant.accept("rework", json!({"kind": "dispose", "part": "P", "finding": finding, "verdict": "rework"}));
    tablet.sync(&plant).json();
    sheet(&["10.01", "10.02", "10.03"]);
    site.run("record --data bay log.csv --only-new").fails(&["log.csv:3", "no date", "a file of its own"]);
    sheet(&["10.03", "10.04"]);
    site.run("record --data bay log.csv").fails(&["log.csv:3", "the rework of sample \"2\"", "--only-new"]);
    site.run("record --data bay log.csv --only-new").ok();
    assert_eq!((kinds(&tablet, "measure"), &tablet.reading("P")["open_findings"][0]["id"]), (4, &finding));
}

fn count(part: &str) -> String {
    format!("{}\n", json!({"kind": "count", "part": part, "counter": "cycles", "delta": 1}))
}

#[test]
fn json_lines_that_have_grown_save_no_patch_twice() {
    let site = Site::new();
    let tablet = site.tablet("bay", &[]);
    let photo = |kind, base64| {
        let attachment = json!({"name": "a.png", "type": "image/png", "base64": base64});
        let mut patch = json!({"kind": kind, "part": "P", "text": "a dent", "attachment": attachment});
        patch.as_object_mut().unwrap().extend((kind == "flag").then(|| ("code".into(), "dent".into())));
        format!("{patch}\n")
    };
    let tag = |kind| format!("{}\n", json!({"kind": kind, "part": "P", "tag": "rush"}));
    let lines = [count("P"), count("Q"), count("P"), tag("tag"), tag("untag"), tag("tag"), photo("note", "AAEC")];
    let mut log = String::new();
    for (step, line) in lines.into_iter().chain([photo("flag", "AAEC"), photo("flag", "AAED"), count("Q")]).enumerate()
    {
        log += &(line + if step == 3 { "\n" } else { "" });
        site.write("log.jsonl", if step == 1 { log.trim_end() } else { &log });
        assert_eq!(site.run("record --data bay log.jsonl").ok(), "saved 1 patch\n", "{step}");
        assert!(site.run("record --data bay log.jsonl").ok().contains("already recorded"));
    }
    let reading = tablet.reading("P");
    assert_eq!((&reading["counters"]["cycles"], &reading["tags"]), (&json!("2"), &json!(["rush"])));
}

#[test]
fn a_count_that_equals_another_is_old_only_by_its_time_or_by_its_file() {
    for (option, total) in [("--only-new", "1"), ("--again", "2")] {
        let site = Site::new();
        let tablet = site.tablet("bay", &[]);
        tablet.record(&[serde_json::from_str(&count("P")).unwrap()]);
        site.write("a.jsonl", count("P") + &count("Q"));
        site.run("record --data bay a.jsonl").fails(&["line 1", "--only-new", "--again"]);
        site.run(&format!("record --data bay a.jsonl {option}")).ok();
        assert!(site.run("record --data bay a.jsonl").ok().contains("already recorded"));
        site.write("a.jsonl", count("P") + &count("Q") + &count("R"));
        assert_eq!(site.run("record --data bay a.jsonl").ok(), "saved 1 patch\n");
        assert_eq!(tablet.reading("P")["counters"]["cycles"], total);
        let timed = |hour: u8| count("P").replace('{', &format!(r#"{{"at":"2026-03-02T0{hour}:00:00Z","#));
        for text in [timed(1), timed(2) + &timed(1)] {
            site.write("b.jsonl", text);
            assert_eq!(site.run("record --data bay b.jsonl").ok(), "saved 1 patch\n");
        }
    }
}

#[test]
fn a_refused_file_is_completed_once_whatever_became_of_its_failure() {
    for (option, measures) in [("--only-new", 3), ("--again", 4)] {
        let site = Site::new();
        let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
        site.write("a.csv", "serial,characteristic,upper,value\nP,bore,10.1,10.0\nP,depth,6,5\n");
        site.run("record --data bay a.csv").ok();
        site.write("a.csv", "serial,characteristic,upper,value\nP,depth,6,5\nP,bore,10.1,10.4\n");
        site.run("record --data bay a.csv").fails(&["--only-new"]);
        site.run("follow --data bay P").ok();
        tablet.sync(&plant).json();
        let finding = plant.reading("P")["open_findings"][0]["id"].clone();
        plant.accept("fine", json!({"kind": "dispose", "part": "P", "finding": finding, "verdict": "use-as-is"}));
        tablet.sync(&plant).json();
        site.run(&format!("record --data bay a.csv {option}")).ok();
        assert_eq!(kinds(&tablet, "measure"), measures, "{option}");
        assert!(site.run("record --data bay a.csv").ok().contains("already recorded"));
        assert_eq!(tablet.reading("P")["open_findings"], json!([]));
    }
}

#[test]
fn a_value_that_is_added_to_a_log_after_a_void_may_replace_the_voided_one() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    let head = "serial,characteristic,value (mm),gauge,timestamp\n";
    let (old, new) = ("P,bore,10.0,G-7,2026-03-02T08:00:00Z\n", "P,bore,10.01,G-8,2026-03-02T09:00:00Z\n");
    plant.accept("plan", revise("P"));
    site.write("log.csv", format!("{head}{old}"));
    site.run("record --data bay log.csv").ok();
    site.run("follow --data bay P").ok();
    tablet.sync(&plant).json();
    plant.accept("void", json!({"kind": "void", "part": "P", "gauge": "G-7", "text": "worn"}));
    tablet.sync(&plant).json();
    site.write("log.csv", format!("{head}{old}{new}"));
    site.run("record --data bay log.csv").fails(&["log.csv:3", "voided", "a file of its own"]);
    site.write("answer.csv", format!("{head}{new}"));
    site.run("record --data bay answer.csv").ok();
    assert!(site.run("record --data bay log.csv").ok().contains("already recorded"));
    tablet.sync(&plant).json();
    plant.accept("release", json!({"kind": "release", "part": "P"}));
}

#[test]
fn a_failure_with_no_day_or_no_time_is_old_only_beside_all_of_its_file() {
    for (heading, time) in [
        ("", ""),
        (",date", ",2026-03-02"),
        (",time", ",08:00"),
        (",date", ",2026-03-02 00:00:00"),
        (",date", ",2026-03-02 06:00:00"),
    ] {
        let site = Site::new();
        let _tablet = site.tablet("bay", &[]);
        let record = |name: &str, rows: &[&str]| {
            let rows = String::from_iter(rows.iter().map(|row| format!("leak,{row}{time}\n")));
            site.write(name, format!("characteristic,serial,result{heading}\n{rows}"));
            site.run(&format!("record --data bay {name}"))
        };
        record("a.csv", &["P,FAIL", "Q,PASS", "R,PASS"]).ok();
        for name in ["a.csv", "b.csv"] {
            record(name, &["P,FAIL", "Q,PASS", "S,PASS"]).fails(&[".csv:2", "--only-new", "--again"]);
        }
        record("c.csv", &["S,PASS", "R,PASS", "P,FAIL", "Q,PASS"]).fails(&["c.csv:4"]);
        assert_eq!(record("c.csv", &["P,FAIL", "Q,PASS", "R,PASS", "S,PASS"]).ok(), "saved 1 patch\n");
    }
}

#[test]
fn a_unit_meets_its_plan_in_another_spelling() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    plant.accept("plan", revise("P"));
    site.run("follow --data bay P").ok();
    tablet.sync(&plant).json();
    let mut log = "serial,characteristic,value,unit\n".to_owned();
    for (unit, findings) in [("Millimeter", 0), ("inch", 1)] {
        log += &format!("P,bore,10.0,{unit}\n");
        site.write("a.csv", &log);
        assert_eq!(site.run("record --data bay a.csv").ok(), "saved 1 patch\n");
        assert_eq!(tablet.reading("P")["open_findings"].as_array().map(Vec::len), Some(findings));
    }
}

#[test]
fn a_row_is_not_the_old_one_under_another_heading_or_with_another_description() {
    let site = Site::new();
    let _tablet = site.tablet("bay", &[]);
    let record = |text: String| {
        site.write("a.csv", text);
        site.run("record --data bay a.csv")
    };
    let report = |number| format!("Report Number,{number}\nSerial,Char,Result\nS,leak,FAIL\n");
    record(report(101)).ok();
    record(report(101).replace(',', ";")).fails(&["a.csv:3", "nothing changed", "--only-new"]);
    assert!(site.run("record --data bay a.csv --only-new").ok().contains("nothing changed"));
    record(report(117)).fails(&["a.csv:3", "--again"]);
    let log = |rows: &str| format!("Serial,Char,Description,Result\n{}\n", rows.replace(';', ",OK\n"));
    record(log("P,C1,Bore size;")).ok();
    record(log("P,C1,Bore size;Q,C1,Hole size;")).fails(&["other parts lack it", "--ignore"]);
    assert_eq!(site.run("record --data bay a.csv --ignore Description").ok(), "saved 1 patch\n");
    record(log("T,C1,Thread check;U,C1,Thread check;V,C1,Thread check;")).ok();
    record(log("T,C1,Thread check;U,C1,Thread torn;V,C1,Thread check;")).fails(&["a.csv line 3", "torn"]);
}

#[test]
fn asking_about_a_key_saves_nothing_and_leaves_it_unused() {
    let site = Site::new();
    let tablet = site.tablet("bay", &[]);
    let body = json_lines(&[note("P", "seen")]);
    let headers = [("Authorization", &*format!("Bearer {}", tablet.token)), ("Idempotency-Key", "k")];
    let is_repeated = |target| tablet.call_with("POST", target, &headers, body.as_bytes()).json()["repeated"] == true;
    let (ask, save) = ("/v1/patches?only_repeat=true", "/v1/patches");
    assert_eq!([ask, ask, save, ask].map(is_repeated), [false, false, false, true]);
    assert_eq!(tablet.reading("P")["entries"], 1);
}
