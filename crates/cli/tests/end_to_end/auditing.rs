//! From a running fleet to a checked export, as `docs/auditing.md` goes.

use crate::harness::{Site, hold, measure, revise};
use serde_json::json;

#[test]
fn an_auditor_replays_explains_and_compares_exports_with_no_node() {
    let site = Site::new();
    let (lyon, early, late) = (site.plant("lyon", &[]), site.tablet("early", &[]), site.tablet("late", &[]));
    lyon.accept("plan", revise("SN-1"));
    let attachment = json!({ "name": "../crack.png", "type": "image/png", "base64": "cGhvdG8=" });
    early.record(&[
        measure("SN-1", "bore", "10.0"),
        json!({ "kind": "note", "part": "SN-1", "text": "", "attachment": attachment }),
    ]);
    late.record(&[measure("SN-1", "bore", "10.2")]);
    early.sync(&lyon).json();
    let released = lyon.accept("ship", json!({ "kind": "release", "part": "SN-1" }));
    let released = released["bases"]["SN-1"].as_str().unwrap();
    site.run("export --data lyon SN-1 --output before").ok();
    site.run("export --data late SN-1 --output offline").ok();
    let offline = site.run("read --data late SN-1 --json").ok();
    late.sync(&lyon).json();

    // A plant writes its witness a moment after it has saved a suffix.
    let why = crate::harness::eventually("the failure was witnessed", || {
        Some(site.run("why --data lyon SN-1").ok()).filter(|why| why.contains("first witnessed by lyon"))
    });
    assert!(why.contains("reads escape") && why.contains("OPEN FINDING: measure bore = 10.2 mm"), "{why}");
    site.run("export --data lyon SN-1 --output now").ok();
    site.run(&format!("export --data lyon SN-1 --basis {released} --output then")).ok();
    site.run("export --data early SN-1 --photos --output photos").ok();
    let [now, then, trail] = ["read", &format!("read --basis {released}"), "trail"]
        .map(|command| site.run(&format!("{command} --data lyon SN-1 --json")).ok());
    let difference = site.run(&format!("diff --data lyon SN-1 {released}")).ok();
    drop((lyon, early, late));

    let replay = site.run(&format!("replay now --fleet {}", site.fleet_id));
    assert!(replay.stderr.contains(&site.fleet_id) && replay.stderr.contains("complete only up to its basis"));
    assert_eq!(replay.ok(), now);
    let replay = site.run("replay then");
    assert!(replay.stderr.contains("own word") && replay.stderr.contains("With those, the part reads escape"));
    assert_eq!(replay.ok(), then);
    for (arguments, expected) in [
        ("offline", &offline),
        ("then --latest", &now),
        (&format!("now --basis {released}"), &then),
        ("now --trail", &trail),
        ("now --why", &why),
        (&format!("now --since {released}"), &difference),
    ] {
        assert_eq!(&site.run(&format!("replay {arguments}")).ok(), expected, "{arguments}");
    }

    let compared = site.run("replay before --compare now");
    assert!(compared.code == Some(3) && compared.stdout.contains("The first export leaves out (1)"), "{compared:?}");
    site.run("replay then --compare now").ok();
    site.run("replay photos --photos saved").ok();
    let saved =
        std::fs::read_dir(site.path("saved")).unwrap().map(|entry| std::fs::read(entry.unwrap().path()).unwrap());
    assert!(saved.eq([b"photo"]));
}

#[test]
fn a_bad_export_prints_no_reading_and_a_bad_request_writes_no_file() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    lyon.accept("hold", hold("SN-1", "H-1"));
    lyon.get("/v1/export?part=SN-2").is_problem(404, "no-such-part", &["SN-2"]);
    lyon.get("/v1/export?part=SN-1&basis=x").is_problem(400, "bad-input", &["basis"]);
    site.run("export --data lyon SN-2 --output none").fails(&["no history"]);
    assert!(!site.path("none").exists());

    let mut file = lyon.get("/v1/export?part=SN-1&photos=true").body;
    site.write("good", &file);
    site.run("replay good").ok();
    site.run(&format!("replay good --fleet {}", "0".repeat(64))).fails(&["is from fleet", &site.fleet_id]);
    site.run("replay good --part SN-2").fails(&["no part \"SN-2\""]);
    site.run("replay lyon.log").fails(&["not a twinlaw export"]);
    *file.last_mut().unwrap() ^= 1;
    site.write("bad", &file);
    let refused = site.run("replay bad");
    assert_eq!(refused.stdout, "");
    refused.fails(&["bad is refused", "pack 1"]);
}

#[test]
fn a_plant_adopts_a_lost_cause_from_a_tablets_export() {
    let site = Site::new();
    let (burnt, graz, tablet) = (site.plant("lyon", &[]), site.plant("graz", &[]), site.tablet("bay-1", &[]));
    // The export then has the root's sealed pack as well.
    site.run("enrol fleet --role tablet --name lost --data lost").ok();
    site.run("revoke fleet --name lost --data lyon").ok();
    burnt.accept("plan", revise("SN-1"));
    burnt.accept("hold", hold("SN-1", "H-1"));
    site.run("follow --data bay-1 SN-1").ok();
    tablet.sync(&burnt).json();
    drop(burnt);
    site.run("export --data bay-1 SN-1 --output orphans").ok();

    site.run("adopt --data graz orphans").ok();
    // The first of the two ticks has no proof of its own, and nobody is left to make one.
    site.run("revoke fleet --name lyon --data graz").ok();
    site.run("export --data graz SN-1 --output adopted").ok();
    let newcomer = site.tablet("bay-2", &[]);
    site.run("follow --data bay-2 SN-1").ok();
    newcomer.sync(&graz).json();
    tablet.sync(&graz).json();
    let basis = site.run("replay orphans").json()["basis"].take();
    let replayed = site.run(&format!("replay adopted --basis {}", basis.as_str().unwrap())).ok();
    assert_eq!(replayed, site.run("replay orphans").ok());
    assert_eq!(site.run(&format!("read --data bay-2 SN-1 --json --basis {}", basis.as_str().unwrap())).ok(), replayed);
}

#[test]
fn the_examples_in_the_manual_print_what_it_shows() {
    let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let manual = std::fs::read_to_string(root.join("docs/auditing.md")).unwrap();
    let fleet = manual.lines().find_map(|line| line.strip_prefix("FLEET=")).unwrap();
    let blocks = manual.split("```console\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let examples: Vec<_> = blocks.flat_map(|block| block.split("$ twinlaw ").skip(1)).collect();
    assert!(examples.len() >= 5);
    let site = Site::new();
    for (line, shown) in examples.into_iter().map(|example| example.split_once('\n').unwrap()) {
        let arguments = line.trim_end_matches(" > reading.json").replace("$FLEET", fleet);
        let output = site.command(&arguments).current_dir(root.join("vectors")).output().unwrap();
        let printed = if line.ends_with(" > reading.json") { output.stderr } else { output.stdout };
        assert_eq!(String::from_utf8(printed).unwrap(), shown, "{line}");
    }
}

#[test]
fn why_and_the_table_of_releases_show_what_earlier_orders_accepted() {
    let site = Site::new();
    let (lyon, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    let release =
        |certificate| json!({"kind": "release", "part": "P", "certificate": certificate, "fields": {"customer": "X"}});
    let scratch = json!({"kind": "flag", "part": "Q", "code": "scratch", "text": "on the flange"});
    let ids = tablet.record(&[measure("P", "bore", "10.2"), scratch])["ids"].take();
    tablet.sync(&lyon).json();
    lyon.accept("plan", revise("P"));
    lyon.call("POST", "/v1/orders", crate::harness::order("early", release("CoC-0"))).json();
    lyon.accept(
        "mrb-7",
        json!({"kind": "dispose", "part": "P", "finding": ids[0], "verdict": "use-as-is", "text": "stress agrees"}),
    );
    lyon.accept("first", release("CoC-1"));
    lyon.accept("again", revise("P"));
    lyon.accept("second", release("CoC-2"));
    let why = site.run("why --data lyon P").ok();
    let closed = why.split("Findings that a disposition has closed (1):").nth(1).unwrap().split("\n\n").next().unwrap();
    assert!(
        ["bore = 10.2", "\"mrb-7\"", "use-as-is", "stress agrees", "by quality"].iter().all(|it| closed.contains(it)),
        "{why}"
    );
    lyon.accept("mrb-8", json!({"kind": "dispose", "part": "Q", "finding": ids[1], "verdict": "rework"}));
    let why = site.run("why --data lyon Q").ok();
    assert!(why.contains("rework-verified") && !why.contains("has closed"), "{why}");

    lyon.accept("late", hold("P", "H-1"));
    let table = site.run("table releases --data lyon --output - --field customer=X").ok();
    let rows = Vec::from_iter(table.lines().skip(1).map(|row| Vec::from_iter(row.split(',').take(6)).join(",")));
    assert_eq!(rows, ["P,CoC-1,A,false,escape,", "P,CoC-2,A,true,escape,"], "{table}");
    assert_eq!(site.run("table releases --data lyon --output - --until 2020-01-01").ok().lines().count(), 1);
    site.run("table releases --data lyon --output releases.parquet").ok();
    site.run("table releases --data lyon --output - --gauge G").fails(&["no gauge"]);
}
