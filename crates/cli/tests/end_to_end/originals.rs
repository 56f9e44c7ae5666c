//! A load's file: its hash in the history, and its bytes at any plant. The runtime's tests have the rules for repeats.

use crate::archiving::{ARCHIVES, age, make_archives};
use crate::harness::*;
use base64::{Engine, engine::general_purpose::STANDARD};
use serde_json::json;
use std::fs;

/// A byte-order mark and Windows line ends, which the reader's text does not have.
const SHEET: &str = "\u{feff}Serial;Char;Value;Shift\r\nA;bore;10,01;late\r\nB;bore;10,02;late\r\n";
/// From `sha256sum`.
const SHA256: &str = "dbe7690e04680ef406707abbeaf00c427942108bea81dac4f6878b07f2a51b4b";

#[test]
fn another_plant_gives_a_kept_file_back_after_its_tablet_is_wiped_and_its_plant_is_lost() {
    for archives in ["", ARCHIVES] {
        let site = Site::new();
        make_archives(&site);
        for name in ["lyon", "graz"] {
            site.run(&format!("enrol fleet --role plant --name {name} --data {name}")).ok();
        }
        let lyon = site.serve("lyon", archives);
        let (graz, tablet) =
            (site.serve("graz", &format!("{archives} --peer {}", lyon.address)), site.tablet("bay", &[]));
        site.write("cmm.csv", SHEET);
        let saved = site.run("record --data bay cmm.csv --keep --decimal comma").ok();
        assert_eq!(saved, "saved 2 patches; the file is now kept\n");
        tablet.sync(&lyon).json();
        converge(&[&lyon, &graz]);
        let photo = graz.get("/v1/originals?part=A").json()["originals"][0]["photo"].take();
        eventually("the file was at the other plant or in the archives", || {
            let found = graz.call("POST", "/v1/held-photos", json!({ "ids": [photo] }).to_string()).json();
            [&found["held"], &found["archived"]].contains(&&json!([photo])).then_some(())
        });
        if !archives.is_empty() {
            age(&graz, &tablet);
        }
        drop((tablet, lyon));
        fs::remove_dir_all(site.path("bay")).unwrap();
        for part in ["A", "B"] {
            site.run(&format!("original --data graz {part} --output {part}.csv")).ok();
            assert_eq!(site.read(&format!("{part}.csv")), SHEET);
        }
        let listed = site.run("original --data graz B").ok();
        assert!(["cmm.csv", "bay", SHA256, "--decimal comma"].iter().all(|it| listed.contains(it)), "{listed}");
    }
}

#[test]
fn an_auditor_checks_a_file_against_an_export_which_has_its_bytes_only_with_photos() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    let before = plant.accept("plan", revise("A"))["bases"]["A"].take();
    site.write("cmm.csv", SHEET);
    site.write("forged.csv", SHEET.replace("10,02", "10,03"));
    site.run("record --data bay cmm.csv --keep").ok();
    // A note that only claims the forged file's hash, directly after the true one.
    let claim = twinlaw_history::Hash(<sha2::Sha256 as sha2::Digest>::digest(site.read("forged.csv")).into());
    tablet.record(&[
        json!({"kind": "note", "part": "A", "text": "loaded with no option", "fields": {"file_sha256": claim}}),
    ]);
    tablet.sync(&plant).json();
    for (photos, count) in [("", 0), ("--photos", 1)] {
        site.run(&format!("export --data lyon A --output a.export {photos}")).ok();
        let said = site.run("replay a.export --original cmm.csv --photos saved").ok();
        assert!([SHA256, "is an original", "on bay", "1 patch"].iter().all(|it| said.contains(it)), "{said}");
        assert_eq!(fs::read_dir(site.path("saved")).unwrap().count(), count);
        let refused = site.run("replay a.export --original forged.csv");
        assert!(refused.code == Some(3) && refused.stdout.contains(SHA256), "{refused:?}");
    }
    let earlier = site.run(&format!("replay a.export --original cmm.csv --basis {}", before.as_str().unwrap()));
    assert_eq!(earlier.code, Some(3), "{earlier:?}");
}

#[test]
fn loading_again_adds_nothing_but_a_first_keep() {
    let site = Site::new();
    let tablet = site.tablet("bay", &[]);
    site.write("cmm.csv", SHEET);
    let load = |options: &str| {
        (site.run(&format!("record --data bay cmm.csv {options}")).ok(), tablet.status()["entries"].take())
    };
    assert_eq!(load(""), ("saved 2 patches\n".into(), json!(4)));
    site.run("original --data bay A --output a.csv").fails(&["without --keep", SHA256]);
    assert_eq!(load("").1, 4);
    assert_eq!(load("--keep"), ("its rows are already recorded; the file is now kept\n".into(), json!(6)));
    for options in ["--keep", "", "--keep --only-new"] {
        let (said, entries) = load(options);
        assert!(said.contains("nothing changed") && entries == 6, "{said} {entries}");
    }
    site.run("original --data bay A --output a.csv").ok();
    assert_eq!((&*site.read("a.csv"), &tablet.reading("A")["measurements"]["bore"]["count"]), (SHEET, &json!(1)));

    let retest = SHEET.replace("10,01", "10,00");
    let body = json!({"name": "retest.csv", "base64": STANDARD.encode(&retest), "mode": "again", "keep": true});
    let loaded = tablet.call("POST", "/v1/files", body.to_string()).json();
    let last = tablet.get("/v1/originals?part=A").json()["originals"][2].take();
    assert_eq!(
        [&loaded["kept"], &last["options"], &last["ids"]],
        [&json!(true), &json!("--again"), &json!([loaded["ids"][0]])]
    );
    site.run("original --data bay A --output a.csv").fails(&["name one", &SHA256[..12], "retest.csv"]);
    site.run(&format!("original --data bay A {} --output a.csv", &last["sha256"].as_str().unwrap()[..8])).ok();
    assert_eq!(site.read("a.csv"), retest);
}

#[test]
fn a_recall_of_a_file_holds_exactly_its_parts() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay", &[]));
    site.write("cmm.csv", SHEET);
    site.write("other.csv", SHEET.replace("A;bore", "A;depth").replace("B;", "C;"));
    ["cmm.csv", "other.csv"].iter().for_each(|file| _ = site.run(&format!("record --data bay {file}")).ok());
    tablet.sync(&plant).json();
    site.run(&format!("recall --data lyon --field file_sha256={SHA256} --key R-1 --by ana --text probe")).ok();
    assert_eq!(["A", "B", "C"].map(|part| plant.reading(part)["status"].take()), ["held", "held", "in-work"]);
    site.run("recall --data lyon --field file_name=other.csv --key R-2 --by ana --text probe").ok();
    assert_eq!(["A", "B", "C"].map(|part| plant.reading(part)["holds"].as_array().unwrap().len()), [2, 1, 1]);
}

#[test]
fn a_file_that_is_too_large_to_keep_saves_no_value_and_stops_its_failing_part() {
    let site = Site::new();
    let tablet = site.tablet("bay", &[]);
    let failure = json!({"kind": "measure", "part": "A", "characteristic": "leak", "verdict": "fail"});
    let rows = json_lines(&[failure, measure("B", "bore", "10.0")]);
    site.write("large.jsonl", rows.clone() + &" ".repeat((32 << 20) + 1 - rows.len()));
    site.run("record --dry-run large.jsonl --keep").fails(&["32 MiB", "--keep"]);
    site.run("record --data bay large.jsonl --keep").fails(&["32 MiB", "--keep"]);
    let (stopped, other) = (tablet.reading("A"), tablet.get("/v1/reading?part=B"));
    assert_eq!([&stopped["status"], &stopped["measurements"]], [&json!("nonconforming"), &json!({})]);
    assert!(other.status == 404 || other.json()["measurements"] == json!({}));
    site.run_with_input("record --data bay - --keep", &json_lines(&[note("A", "seen")])).fails(&["no file to keep"]);

    let original = json!({"sha256": SHA256, "length": 1, "options": [], "base64": "AA=="});
    let outline = json!({"name": "a.jsonl", "places": [[1, "none", null]], "empty_rows": []});
    let body =
        json_lines(&[json!({"outline": outline, "load": {"keep": true, "original": original}}), note("C", "seen")]);
    tablet.call("POST", "/v1/converted-files", body).is_problem(400, "bad-input", &["its hash"]);
}
