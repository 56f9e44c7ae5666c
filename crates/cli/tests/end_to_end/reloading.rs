//! Loading a file through the command and the API. The runtime's tests have the rules themselves.

use crate::harness::*;
use base64::{Engine, engine::general_purpose::STANDARD};
use serde_json::json;
use std::time::{Duration, SystemTime};

#[test]
fn the_command_tells_the_tablet_when_a_file_was_written() {
    let site = Site::new();
    let (_tablet, log) = (site.tablet("bay", &[]), "serial,characteristic,result\nP,leak,FAIL\n");
    site.write("log.csv", log);
    assert_eq!(site.run("record --data bay log.csv").ok(), "saved 1 patch\n");
    assert!(site.run("record --data bay log.csv").ok().contains("already recorded"));
    let refusal = ["written since", "nothing changed", "these rows fail", "--only-new", "--again"];
    site.run_with_input("record --data bay -", log).fails(&refusal);
    let file = std::fs::File::options().write(true).open(site.path("log.csv")).unwrap();
    file.set_modified(SystemTime::now() + Duration::from_secs(9)).unwrap();
    site.run("record --data bay log.csv").fails(&refusal);
    assert!(site.run("record --data bay log.csv --json").stdout.contains("may-be-recorded"));
    for options in [" --only-new", ""] {
        assert!(site.run(&format!("record --data bay log.csv{options}")).ok().contains("already recorded"));
    }
}

#[test]
fn each_option_settles_an_edited_sheet_in_its_own_way() {
    for (option, printed, count) in [
        ("--only-new", "saved 1 patch\n", 2),
        ("--again", "saved 2 patches\n", 2),
        ("--replace", "saved 1 patch, and withdrew 1 value\n", 1),
    ] {
        let site = Site::new();
        let (tablet, sheet) = (site.tablet("bay", &[]), "serial,characteristic,value\nP,depth,5\nP,bore,10.01\n");
        site.write("a.csv", sheet);
        site.run("record --data bay a.csv").ok();
        site.write("a.csv", sheet.replace("10.01", "10.03"));
        site.run("record --data bay a.csv").fails(&["a.csv:2", option]);
        let run = site.run(&format!("record --data bay a.csv {option}"));
        assert_eq!(run.stderr.contains("left out 1 patch"), option != "--again", "{run:?}");
        assert_eq!((&*run.ok(), &tablet.reading("P")["measurements"]["bore"]["count"]), (printed, &json!(count)));
        assert_eq!(site.run("record --data bay a.csv --again --replace").code, Some(2));
    }
}

#[test]
fn a_timed_file_counts_once_however_it_comes_and_piped_json_lines_count_each_time() {
    let site = Site::new();
    let tablet = site.tablet("bay", &[]);
    let file = "serial,characteristic,value,timestamp\nP,bore,10.0,2026-03-02 07:05:09\n";
    let options = json!({"utc_offset": "+01:00"});
    let load = || {
        tablet.call(
            "POST",
            "/v1/files",
            json!({"name": "b.csv", "base64": STANDARD.encode(file), "options": options}).to_string(),
        )
    };
    assert_eq!(load().json()["repeated"], false);
    site.write("a.csv", file.replace('\n', "\r\n"));
    for source in ["a.csv", "-"] {
        let command = format!("record --data bay {source} --utc-offset +01:00");
        assert!(site.run_with_input(&command, if source == "-" { file } else { "" }).ok().contains("already recorded"));
    }
    // The value, and the note of its file.
    assert_eq!((&load().json()["left_out"], &tablet.reading("P")["entries"]), (&json!(1), &json!(2)));
    for _ in 0..2 {
        assert_eq!(
            site.run_with_input("record --data bay -", &json_lines(&[note("P", "seen")])).ok(),
            "saved 1 patch\n"
        );
    }
}

#[test]
fn the_api_refuses_a_file_with_its_cause() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    let body = |rows: &str, options| {
        let text = format!("serial,characteristic,value\n{rows}");
        json!({"name": "a.csv", "base64": STANDARD.encode(text), "options": options}).to_string()
    };
    let load = |rows, options| tablet.call("POST", "/v1/files", body(rows, options));
    plant.call("POST", "/v1/files", body("P,bore,1", json!({}))).is_problem(400, "wrong-role", &[]);
    load("P,bore,1", json!({"decimal": "dot"})).is_problem(400, "bad-input", &["point or comma"]);
    load("P,bore,1", json!({"colour": "red"})).is_problem(400, "bad-input", &["colour"]);
    load("2026-0012,bore,1", json!({})).is_problem(400, "bad-input", &["a.csv line 2", "--one-serial"]);
    site.run("follow --data bay 2026-0012").ok();
    load("2026-0012,bore,1", json!({})).json();
    load("2026-0012,bore,2", json!({})).is_problem(409, "may-be-recorded", &["a.csv:2"]);

    let head = |places| json!({"outline": {"name": "a.jsonl", "places": places, "empty_rows": []}});
    let converted = |places| tablet.call("POST", "/v1/converted-files", json_lines(&[head(places), note("P", "seen")]));
    converted(json!([])).is_problem(400, "bad-input", &["one place for each patch"]);
    assert_eq!(converted(json!([[1, "none", null]])).json()["repeated"], false);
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

#[test]
fn a_refusal_ends_with_the_options_to_save_and_a_load_notes_them() {
    let site = Site::new();
    let tablet = site.tablet("bay", &[]);
    let sheet = "Serial,Char,Value,Foo,Bar\nP,bore,10.01,x1,y2\n";
    site.write("a.csv", sheet);
    let refusal = site.run("record --data bay a.csv");
    assert_eq!(refusal.code, Some(1), "{refusal:?}");
    let needed = refusal.stderr.split_once('\n').unwrap().1;
    site.write("cmm.options", needed);
    assert_eq!(site.run("record --data bay a.csv --options cmm.options").ok(), "saved 1 patch\n");
    assert_eq!(tablet.get("/v1/originals?part=P").json()["originals"][0]["options"], "--ignore Foo --ignore Bar");
    let load = |saved: Option<&str>| {
        let mut body = json!({"name": "b.csv", "base64": STANDARD.encode(sheet.replace("P,", "Q,"))});
        saved.into_iter().for_each(|saved| body["saved_options"] = saved.into());
        tablet.call("POST", "/v1/files", body.to_string())
    };
    load(None).is_problem(400, "bad-input", &[needed]);
    load(Some("--again")).is_problem(400, "bad-input", &["saved_options line 1"]);
    assert_eq!(load(Some(needed)).json()["repeated"], false);
}
