//! Slips that the product must accept or could overlook, and what it says of them.

use crate::harness::*;
use serde_json::json;

#[test]
fn a_hold_or_void_that_names_nothing_is_accepted_with_a_warning() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    tablet.record(&[
        json!({ "kind": "measure", "part": "SN-1", "characteristic": "bore", "value": "1", "gauge": "G-3" }),
    ]);
    tablet.sync(&plant).json();
    let warnings = |key, step| {
        let ran = site.run_with_input("order --data lyon -", &order(key, step));
        assert_eq!(ran.code, Some(0), "{ran:?}");
        ran.stderr.lines().filter(|line| line.starts_with("warning")).collect::<String>()
    };
    let void = |gauge| json!({ "kind": "void", "part": "SN-1", "gauge": gauge, "text": "drift" });
    assert_eq!([warnings("a", hold("SN-1", "H")), warnings("b", void("G-3")), warnings("c", revise("new"))], [""; 3]);
    assert!(warnings("d", hold("SN-l", "H")).contains("\"SN-l\" had no history"));
    let lift = json!({ "kind": "lift", "part": "SN-I", "hold": "H" });
    assert_eq!(site.run_with_input("order --data lyon -", &order("rejected", lift)).code, Some(3));
    assert!(warnings("after it", hold("SN-I", "H")).contains("\"SN-I\" had no history"));
    assert!(warnings("e", void("G3")).contains("gauge \"G3\""));
}

#[test]
fn a_tablet_says_when_it_reads_a_part_that_it_does_not_follow() {
    let site = Site::new();
    let tablet = site.tablet("bay-1", &[]);
    tablet.record(&[note("P", "seen")]);
    assert!(site.run("read --data bay-1 P").stderr.contains("does not follow"));
    site.run("follow --data bay-1 P").ok();
    assert!(site.run("read --data bay-1 P").stderr.contains("since this tablet last synced with a plant"));
    assert!(site.run("table --data bay-1 findings --output -").stderr.contains("may be old"));
    let is_marked = || tablet.get("/v1/reading?part=P").headers.contains_key("twinlaw-stale");
    assert!(is_marked());
    tablet.sync(&site.plant("lyon", &[])).json();
    assert!(!is_marked());
    assert_eq!(site.run("read --data bay-1 P").stderr, "");
}

#[test]
fn a_dry_run_refuses_what_the_node_would() {
    let site = Site::new();
    let typo = json!({ "kind": "measure", "part": "P", "characteristic": "bore", "valu": "1" });
    site.run_with_input("record - --dry-run", &json_lines(&[note("P", "fine"), typo])).fails(&["line 2", "valu"]);
}

#[test]
fn a_name_or_a_folder_that_is_taken_does_not_pass_unnoticed() {
    let site = Site::new();
    assert_eq!(site.run("enrol fleet --role plant --name lyon --data first").stderr, "");
    assert!(site.run("enrol fleet --role plant --name lyon --data second").stderr.contains("replaces it"));
    site.run("backup --data first --output second").fails(&["already exists"]);
    site.run("backup --data first --output fleet").fails(&["already exists"]);
}
