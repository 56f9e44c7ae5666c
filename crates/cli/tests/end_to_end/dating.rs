//! What plants knew at a time, and exports that several plants confirm. The audit crate's stories have the corners.

use crate::harness::*;
use serde_json::json;
use twinlaw_history::entry::Time;

/// A time after all that has happened, and before all that is still to happen.
fn now() -> String {
    let after =
        |earlier_ms| eventually("the clock moved", || Some(twinlaw_runtime::wall_ms()).filter(|it| *it > earlier_ms));
    let now_ms = after(twinlaw_runtime::wall_ms());
    after(now_ms);
    twinlaw_laws::time_text(Time::saturating_from_unix_ms(now_ms))
}

fn release(part: &str) -> serde_json::Value {
    json!({"kind": "release", "part": part})
}

#[test]
fn a_failure_that_was_still_offline_is_learnt_later_and_one_that_nothing_dates_is_no_sure_answer() {
    let site = Site::new();
    let (lyon, early, late) = (site.plant("lyon", &[]), site.tablet("early", &[]), site.tablet("late", &[]));
    let before = now();
    lyon.accept("plan", revise("P"));
    lyon.accept("assembly", json!({"kind": "revise", "part": "E", "revision": "A", "characteristics": []}));
    early.record(&[measure("P", "bore", "10.0")]);
    early.sync(&lyon).json();
    late.record(&[measure("P", "bore", "10.2")]);
    lyon.accept("ship", release("P"));
    lyon.accept("install", json!({"kind": "install", "part": "P", "assembly": "E"}));
    let (then, released) = (now(), lyon.get("/v1/reading?part=P").text().to_owned());
    late.sync(&lyon).json();
    let read = |part: &str, at: &str| lyon.get(&format!("/v1/reading?part={part}&known_at={at}&deep={}", part == "E"));
    let counts = |answer: &Answer| {
        ["twinlaw-learnt-later", "twinlaw-undated"].map(|it| answer.headers[it].to_str().unwrap().to_owned())
    };
    // A plant writes its witness a moment after it has saved a suffix.
    eventually("the failure was witnessed", || (counts(&read("P", &then)) == ["1", "0"]).then_some(()));
    assert_eq!(read("P", &then).text(), released);
    assert_eq!(
        [then.clone(), now()].map(|at| read("E", &at).json()["parts"]["P"]["status"].take()),
        ["released", "escape"]
    );
    read("P", &before).is_problem(404, "no-such-part", &["nothing here shows"]);
    lyon.get("/v1/reading?part=P&known_at=March").is_problem(400, "bad-input", &["known_at"]);
    lyon.get(&format!("/v1/trail?part=P&known_at={then}&wait_ms=1")).is_problem(400, "bad-input", &["wait_ms"]);

    for command in ["read", "why"] {
        let told = site.run(&format!("{command} --data lyon P --known-at {then}")).ok();
        let (known, later) = told.split_once("Learnt later (1):").unwrap();
        assert!(known.contains("reads released") && later.contains("OPEN FINDING: measure bore = 10.2"), "{told}");
    }
    assert_eq!(site.run(&format!("read --data lyon P --known-at {then} --json")).ok(), released);
    site.run(&format!("export --data lyon P --known-at {then} --output then")).ok();
    site.run("export --data lyon P --output now").ok();
    assert_eq!(site.run("replay then").ok(), released);
    let replayed = site.run(&format!("replay now --known-at {then}"));
    assert!(replayed.stderr.contains("Learnt later (1):"), "{replayed:?}");
    assert_eq!(replayed.ok(), released);
    let nothing = site.run("replay now --known-at 2020-01-01");
    assert_eq!((nothing.code, &*nothing.stdout), (Some(3), ""));

    // A tablet that follows a list holds no plant's witnesses.
    site.run("follow --data late P").ok();
    late.sync(&lyon).json();
    for command in ["read --data late P", "why --data late P", "export --data late P --output tablet", "replay tablet"]
    {
        let unsure = site.run(&format!("{command} --known-at {}", now()));
        let is_listed = (unsure.stdout.clone() + &unsure.stderr)
            .contains("Undated entries, which a plant may have had by then (1)");
        assert!(unsure.code == Some(3) && is_listed != command.starts_with("export"), "{unsure:?}");
    }
}

#[test]
fn three_equal_exports_confirm_a_part_and_a_tablets_a_repeated_or_a_lagging_one_does_not() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let (graz, pune, tablet) = (site.plant("graz", &[&lyon]), site.plant("pune", &[&lyon]), site.tablet("bay", &[]));
    lyon.accept("plan", revise("P"));
    converge(&[&lyon, &graz, &pune]);
    site.run("export --data pune P --output lagging").ok();
    site.run("follow --data bay P").ok();
    tablet.sync(&lyon).json();
    tablet.record(&[measure("P", "bore", "10.2")]);
    tablet.sync(&lyon).json();
    [&graz, &pune].iter().for_each(|plant| plant.await_status("P", "nonconforming"));
    for (node, file) in [("lyon", "a"), ("graz", "b"), ("pune", "c"), ("graz", "repeated"), ("bay", "tablet")] {
        site.run(&format!("export --data {node} P --output {file}")).ok();
    }
    let confirmed = site.run("replay a --compare b --compare c --min-plants 3");
    assert!(confirmed.stderr.contains("reads nonconforming, and 3 plants"), "{confirmed:?}");
    assert_eq!(confirmed.ok(), lyon.get("/v1/reading?part=P").text());
    for (third, says) in
        [("tablet", "a tablet does not count"), ("repeated", "counted already"), ("lagging", "leaves out (1)")]
    {
        let refused = site.run(&format!("replay a --compare b --compare {third} --min-plants 3"));
        assert!(refused.code == Some(3) && refused.stderr.contains(says), "{refused:?}");
    }
    let codes = [
        "--compare b --compare tablet",
        "--compare lagging --compare b",
        "--min-plants 2",
        "--compare b --min-plants 0",
    ];
    assert_eq!(codes.map(|options| site.run(&format!("replay a {options}")).code.unwrap()), [0, 3, 3, 2]);
}
