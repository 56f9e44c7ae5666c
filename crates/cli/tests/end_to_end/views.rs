//! Every view of a part says the same of it.

use crate::harness::*;
use serde_json::{Value, json};

#[track_caller]
fn says(site: &Site, command: &str, phrases: &[&str]) {
    let shown = site.run(command).ok();
    phrases.iter().for_each(|phrase| assert!(shown.contains(phrase), "no {phrase:?} in:\n{shown}"));
}

fn release(part: &str) -> Value {
    json!({ "kind": "release", "part": part })
}

#[test]
fn a_released_assembly_is_never_shown_without_the_bad_part_deep_inside_it() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    for (part, assembly) in [("pin", "hinge"), ("spring", "hinge"), ("hinge", "door"), ("door", "")] {
        let plan = json!({ "kind": "revise", "part": part, "revision": "A", "characteristics": [] });
        plant.accept(&format!("plan {part}"), plan);
        plant.accept(&format!("release {part}"), release(part));
        if !assembly.is_empty() {
            plant.accept(&format!("fit {part}"), json!({ "kind": "install", "part": part, "assembly": assembly }));
        }
    }
    for view in ["read --data lyon door", "why --data lyon door", "form3 --data lyon door", "parts --data lyon"] {
        assert!(!site.run(view).ok().to_lowercase().contains("but "), "{view}");
    }
    let cursor = plant.get("/v1/changes?after=now").json()["cursor"].take();
    plant.accept("hold", hold("hinge", "H-1"));
    plant.accept("lift", json!({ "kind": "lift", "part": "hinge", "hold": "H-1" }));
    tablet.record(&[json!({ "kind": "flag", "part": "pin", "code": "crack", "text": "at the head" })]);
    site.run("follow --data bay door").ok();
    tablet.sync(&plant).json();

    let verdict = "released, but component pin is escape";
    says(&site, "read --data lyon door", &[verdict]);
    says(
        &site,
        "form3 --data lyon door",
        &[verdict, r#""component pin","escape, with an open finding""#, r#""component spring","released""#],
    );
    says(&site, "why --data lyon door", &["But its component \"pin\" is escape"]);
    says(&site, "parts --data lyon --prefix door", &[verdict]);
    says(&site, "uses --data lyon door", &[verdict]);
    let listed = plant.get("/v1/parts?status=released").json();
    let inside: Vec<_> = (0..3).map(|row| listed["parts"][row]["unreleased_component"]["part"].as_str()).collect();
    assert_eq!(inside, [Some("pin"), Some("pin"), None]);
    let feed = plant.get(&format!("/v1/changes?after={}", cursor.as_str().unwrap())).json();
    assert_eq!(
        feed["changes"][0]["unreleased_component"],
        json!({ "part": "pin", "status": "escape", "open_finding_in": "pin" })
    );
    assert_eq!(feed["changes"][2]["installed_in"], json!(["hinge"]));
    says(&site, "read --data bay door", &["released, but component hinge is not held here"]);
}

#[test]
fn a_held_or_unfinished_assembly_is_never_shown_without_its_bad_component() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    for (part, assembly) in [("pin", "hinge"), ("hinge", "door")] {
        plant.accept(&format!("fit {part}"), json!({ "kind": "install", "part": part, "assembly": assembly }));
    }
    plant.accept("hold", hold("door", "H-1"));
    for view in ["read --data lyon door", "why --data lyon door", "parts --data lyon", "uses --data lyon pin"] {
        assert!(!site.run(view).ok().to_lowercase().contains("but "), "{view}");
    }
    tablet.record(&[json!({ "kind": "flag", "part": "pin", "code": "crack", "text": "at the head" })]);
    tablet.sync(&plant).json();

    let [door, hinge] = ["held", "in-work"].map(|own| format!("{own}, but component pin is nonconforming"));
    says(&site, "read --data lyon door", &[&door]);
    says(&site, "form3 --data lyon door", &[&door]);
    let basis = plant.reading("door")["basis"].take();
    says(&site, &format!("form3 --data lyon door --basis {}", basis.as_str().unwrap()), &["NOT CURRENT"]);
    says(&site, "why --data lyon door", &["But its component \"pin\" is nonconforming"]);
    says(&site, "parts --data lyon", &[&door, &hinge]);
    says(&site, "uses --data lyon pin", &[&door, &hinge]);
}

#[test]
fn a_reading_names_the_limit_the_unit_the_scrap_or_the_void() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    let with = |part: &str, value: &str, field: &str, text: &str| {
        plant.accept(part, revise(part));
        let mut patch = measure(part, "bore", value);
        patch[field] = text.into();
        patch
    };
    let patches = [
        with("own", "10.05", "upper", "10.02"),
        with("unit", "10", "unit", "in"),
        with("scrap", "9", "sample", "2"),
        with("void", "10", "gauge", "M-1"),
    ];
    let ids = tablet.record(&patches)["ids"].take();
    tablet.sync(&plant).json();
    plant.accept("a", json!({ "kind": "dispose", "part": "scrap", "finding": ids[2], "verdict": "scrap" }));
    plant.accept("b", release("void"));
    plant.accept("c", json!({ "kind": "void", "part": "void", "gauge": "M-1", "text": "worn" }));

    says(&site, "read --data lyon own", &["10.05 mm is above its own upper limit 10.02", "fail", "at most 10.02"]);
    says(&site, "read --data lyon unit", &["bore = 10 in is not in revision A's unit mm"]);
    says(&site, "read --data lyon scrap", &["scrapped: bore sample 2 = 9 mm is below revision A's lower limit 9.9"]);
    says(&site, "read --data lyon void", &["its release now lacks a value for bore", "gauge M-1 was voided: worn"]);
}

#[test]
fn every_view_shows_what_a_release_would_find_unmeasured() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    let with = |part: &str, field: &str, text: &str| json!({ "kind": "measure", "part": part, "characteristic": "bore", "value": "10", "unit": "mm", field: text });
    ["void", "other"].into_iter().for_each(|part| _ = plant.accept(part, revise(part)));
    let mut other = with("other", "sample", "1");
    other["fields"] = json!({ "revision": "Z", "heat": "H-9" });
    tablet.record(&[with("void", "gauge", "M-1"), with("void", "sample", "2"), other]);
    tablet.sync(&plant).json();
    plant.accept("worn", json!({ "kind": "void", "part": "void", "gauge": "M-1", "text": "worn" }));

    says(&site, "read --data lyon void", &["incomplete", "the one with no sample is not replaced"]);
    says(&site, "why --data lyon void", &["\"bore\", the value with no sample"]);
    assert_eq!(plant.get("/v1/values?part=void").json()["values"].as_array().unwrap().len(), 1);
    assert_eq!(plant.get("/v1/values?part=other").json()["values"][0]["mismatched"], true);
    says(&site, "form3 --data lyon void", &["NOT MEASURED again: the value with no sample"]);
    says(
        &site,
        "read --data lyon other",
        &["mismatched", "heat=[H-9]", "states revision \"Z\", and the plan demands \"A\""],
    );
    says(
        &site,
        "why --data lyon other",
        &["not enough for a release", "\"bore\" states revision \"Z\", and the plan demands \"A\"", "heat: \"H-9\""],
    );
    says(&site, "form3 --data lyon other", &["NOT MEASURED for revision A: a value is for Z"]);
}

#[test]
fn fields_reach_the_reading_the_trail_and_an_export_and_a_rejection_names_the_one_that_differs() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    let (mut plan, heat) = (revise("P"), json!({ "heat": "H-9" }));
    (plan["fields"], plan["demands"]) = (heat.clone(), json!({ "part_number": "PN-100" }));
    plan["characteristics"][0]["demands"] = json!({ "operation": 60 });
    plant.accept("plan", plan);
    site.run("follow --data bay P").ok();
    tablet.sync(&plant).json();
    let (mut value, mut greatest) = (measure("P", "bore", "10.0"), measure("P", "bore", "10.0"));
    [&mut value, &mut greatest].into_iter().for_each(|it| it["fields"] = json!({ "operation": "20" }));
    greatest["further"] = "value".into();
    let warnings = tablet.call("POST", "/v1/patches", format!("{value}\n{greatest}")).json()["warnings"].to_string();
    assert!(warnings.contains(r#"states operation \"20\", and the plan demands \"60\""#), "{warnings}");
    tablet.sync(&plant).json();

    let answer = plant.call("POST", "/v1/orders", order("ship", release("P"))).json();
    let why = json!(["mismatched-field", [r#"bore: operation is "20", not "60""#]]);
    assert_eq!(json!([answer["reason"], answer["blocked_by"]]), why);
    plant.accept("hold", json!({ "kind": "hold", "part": "P", "ref": "H", "text": "wait", "fields": heat }));
    assert_eq!(plant.reading("P")["fields"], json!({ "heat": ["H-9"], "operation": ["20"] }));
    says(&site, "trail --data lyon P", &["fields=[heat=H-9]", "fields=[operation=20]", "further=value"]);
    site.run("export --data lyon P --output P.export").ok();
    says(&site, "replay --why P.export", &["(heat \"H-9\")", "states operation \"20\""]);
}

#[test]
fn a_name_that_the_json_library_keeps_for_itself_is_a_name_like_any_other() {
    let (site, name) = (Site::new(), "$serde_json::private::RawValue");
    let tablet = site.tablet("bay", &[]);
    tablet.record(&[
        json!({ "kind": "measure", "part": "pin", "characteristic": name, "value": "1", "verdict": "fail" }),
        json!({ "kind": "count", "part": "pin", "counter": name, "delta": 1 }),
    ]);
    site.run("export --data bay pin --output pin.export").ok();
    for view in ["read", "read --json", "read --deep --json", "why", "form3"] {
        says(&site, &format!("{view} --data bay pin"), &[name]);
    }
    says(&site, "replay --why pin.export", &[name]);
}

#[test]
fn a_tablet_does_not_vouch_for_a_part_that_it_has_dropped() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    let plan = |part| json!({ "kind": "revise", "part": part, "revision": "A", "characteristics": [] });
    let install = json!({ "kind": "install", "part": "pin", "assembly": "door" });
    for (key, step) in [plan("pin"), release("pin"), plan("door"), install, release("door")].into_iter().enumerate() {
        plant.accept(&key.to_string(), step);
    }
    site.run("follow --data bay door pin").ok();
    tablet.sync(&plant).json();
    let deep = || tablet.get("/v1/reading?part=door&deep=true").json();
    assert_eq!(deep()["status"], "released");
    assert_eq!(site.run("why --data bay door").stderr, "");

    site.run("follow --data bay --drop pin").ok();
    assert_eq!([&deep()["status"], &deep()["parts"]["pin"]], [&json!("in-work"), &Value::Null]);
    let listed = tablet.get("/v1/parts?prefix=door").json();
    assert_eq!(listed["parts"][0]["unreleased_component"], json!({ "part": "pin", "status": null }));
    for command in ["read", "read --json", "read --deep", "trail", "form3", "why", "export --output PART.export"] {
        for part in ["door", "pin"] {
            let ran = site.run(&format!("{} --data bay {part}", command.replace("PART", part)));
            assert!(
                ran.code == Some(0) && ran.stderr.contains(r#"does not follow "pin""#),
                "{command} {part}: {ran:?}"
            );
        }
    }
    for command in ["parts --data bay", "uses --data bay pin"] {
        assert!(site.run(command).stderr.contains(r#"does not follow "pin""#), "{command}");
    }
}

#[test]
fn a_listing_shows_a_cycle_that_no_single_lane_does() {
    let site = Site::new();
    let (lyon, graz) = (site.plant("lyon", &[]), site.plant("graz", &[]));
    let order = |plant: &Node, key: &str, steps: Vec<Value>| {
        let body = json!({ "key": key, "by": "quality", "steps": steps, "allow_stale": true });
        assert_eq!(plant.call("POST", "/v1/orders", body.to_string()).json()["verdict"], "accepted");
    };
    let carry =
        |from: &Node, to: &Node| to.call("POST", "/v1/receive", from.call("POST", "/v1/send", "{}").body).json();
    let plan = |part| json!({ "kind": "revise", "part": part, "revision": "A", "characteristics": [] });
    let fit = |part, assembly| [json!({ "kind": "install", "part": part, "assembly": assembly }), release(assembly)];
    order(&lyon, "make", ["A", "B", "C"].map(|part| [plan(part), release(part)]).concat());
    carry(&lyon, &graz);
    order(&lyon, "one", [fit("A", "B"), fit("B", "C")].concat());
    order(&graz, "two", fit("C", "A").to_vec());
    carry(&graz, &lyon);
    let listed = lyon.get("/v1/parts?prefix=C").json();
    assert_eq!(listed["parts"][0]["unreleased_component"], json!({ "part": "A", "status": "contested" }));
}

#[test]
fn a_file_for_standard_output_follows_what_is_there_and_resolve_takes_a_short_id() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    site.write("a.csv", "part,characteristic,value\nP,bore,10.0\n");
    site.run("record --data bay a.csv").ok();
    tablet.sync(&plant).json();
    let all = site.path("all");
    for (command, output) in [("table measurements", "-"), ("table measurements", "/dev/stdout"), ("frontier", "-")] {
        site.write("all", "earlier\n");
        let appended = std::fs::File::options().append(true).open(&all).unwrap();
        let mut command = site.command(&format!("{command} --data lyon --output {output}"));
        assert!(command.stdout(appended).status().unwrap().success());
        assert!(std::fs::read(&all).unwrap().strip_prefix(b"earlier\n").is_some_and(|rest| rest.len() > 100));
    }

    let id = plant.get("/v1/values?part=P").json()["values"][0]["id"].as_str().unwrap().to_owned();
    let resolve = |id| site.run(&format!("resolve --data lyon P --taken before --key k --by q --text t --entry {id}"));
    assert_eq!(resolve(&id[..12]).stderr, resolve(&id).stderr);
}

#[test]
fn a_crack_shows_in_every_view_of_the_assemblies_above_it() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    for (part, assembly) in [("vane", Some("disk")), ("disk", Some("engine")), ("engine", None)] {
        let plan = json!({ "kind": "revise", "part": part, "revision": "A", "characteristics": [] });
        plant.accept(&format!("plan {part}"), plan);
        plant.accept(&format!("release {part}"), release(part));
        if let Some(assembly) = assembly {
            plant.accept(&format!("fit {part}"), json!({ "kind": "install", "part": part, "assembly": assembly }));
        }
    }
    tablet.record(&[json!({ "kind": "flag", "part": "vane", "code": "crack", "text": "at the root" })]);
    tablet.sync(&plant).json();
    for part in ["disk", "engine"] {
        plant.accept(&format!("hold {part}"), json!({ "kind": "hold", "part": part, "ref": "H", "text": "papers" }));
    }
    let named = "escape, but component vane is escape, and vane has an open finding";
    let views = [
        ("parts --prefix engine", named),
        ("uses engine", named),
        ("read engine", named),
        ("form3 engine", named),
        ("read engine --deep", "escape, with an open finding"),
        ("parts --prefix vane", "escape, with an open finding"),
        ("uses vane", "escape, with an open finding"),
        ("why engine", "Its component \"vane\" has an open finding."),
    ];
    for (command, says) in views {
        let shown = site.run(&format!("{command} --data lyon")).ok();
        assert!(shown.contains(says), "{command}: {shown}");
    }
    site.run("export --data lyon engine --output engine.export").ok();
    let remarks = site.run("replay engine.export").stderr;
    assert!(remarks.contains("Its component \"vane\" has an open finding."), "{remarks}");
    site.run("follow --data bay vane").ok();
    tablet.sync(&plant).json();
    says(&site, "work --data bay vane", &["escape, with an open finding"]);
    let deep = plant.get("/v1/reading?part=engine&deep=true&laws=5").json();
    assert_eq!(deep["parts"]["vane"].get("open_finding"), None, "a reading keeps the bytes that it had");
}

#[test]
fn no_view_at_a_tablet_lets_a_reloaded_value_end_an_escape_in_silence() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    let load = |sheet: &str, option: &str| {
        site.write("a.csv", sheet);
        site.run(&format!("record --data bay a.csv {option}")).ok();
    };
    let sheet = |order: u8| format!("Work Order: W-{order}\nSerial,Char,Value\nP,bore,10.01\n");
    let line = json!({ "characteristic": "bore", "lower": "9", "upper": "11" });
    plant.accept("plan", json!({ "kind": "revise", "part": "P", "revision": "A", "characteristics": [line] }));
    site.run("follow --data bay P").ok();
    tablet.sync(&plant).json();
    load(&sheet(71), "");
    tablet.sync(&plant).json();
    plant.accept("release", release("P"));
    let basis = plant.reading("P")["basis"].as_str().unwrap().to_owned();
    let trail = plant.get("/v1/trail?part=P");
    let mut entries = trail.text().lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let value = entries.find(|entry| entry["kind"] == "measure").unwrap();
    plant.accept("void", json!({ "kind": "void", "part": "P", "measurements": [value["id"]], "text": "bad setup" }));
    tablet.sync(&plant).json();
    let views = ["read P", "form3 P", "parts", "why P", &format!("diff P {basis}")];
    let warned = || views.map(|view| site.run(&format!("{view} --data bay")).stderr.matches("worse than").count());
    let is_stale = || tablet.get("/v1/work").json()["parts"][0]["stale"] == true;

    load(&sheet(17), "--replace");
    assert!(is_stale());
    assert_eq!((&tablet.reading("P")["status"], warned()), (&json!("released"), [1; 5]));
    let export = format!("export --data bay P --basis {basis} --output P.export");
    site.run(&export).fails(&["--as-held"]);
    site.run(&format!("{export} --as-held")).ok();
    assert!(site.run("replay P.export").stderr.contains("was made as held"));

    // The retest is still in the tablet's journal when the first view looks.
    load("Serial,Char,Value\nP,bore,10.02\n", "--again");
    assert!(!is_stale());
    assert_eq!((&tablet.reading("P")["status"], warned()), (&json!("released"), [0; 5]));
}
