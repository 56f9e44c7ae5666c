//! Real plants move their history into two folders.

use crate::harness::{Node, Site, converge, eventually, hold};
use crate::stored::stored;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use std::fs;

pub const ARCHIVES: &str = "--archive east --archive west --disk-budget 32MiB";

pub fn make_archives(site: &Site) {
    ["east", "west"].into_iter().for_each(|name| fs::create_dir(site.path(name)).unwrap());
}

/// Notes that take a mebibyte of a log. A photo would take none at a plant with an archive.
pub fn ballast(part: &str, seed: u64) -> Vec<serde_json::Value> {
    let mut noise = vec![0; 1 << 20];
    fastrand::Rng::with_seed(seed).fill(&mut noise);
    let note = |half| json!({"kind": "note", "part": part, "text": BASE64_STANDARD.encode(half)});
    noise.chunks(noise.len() / 2).map(note).collect()
}

/// Records notes until the plant has dropped all that it had before.
pub fn age(plant: &Node, tablet: &Node) {
    let end = plant.status()["log_bytes"].as_u64();
    for seed in 0..24 {
        tablet.record(&ballast(&format!("SN-{seed}"), seed));
        tablet.sync(plant).json();
    }
    eventually("the plant dropped its old log", || {
        let archive = plant.status()["archive"].take();
        (archive["floor_bytes"].as_u64() >= end && archive["store_bytes"].as_u64() <= Some(16 << 20)).then_some(())
    });
}

/// A plant's API is away for a moment as it leaps.
fn await_leap(site: &Site, name: &str) {
    eventually("the plant was ready on an era", || {
        let status: Value = serde_json::from_str(&site.run(&format!("status --data {name} --json")).stdout).ok()?;
        (status["ready"] == true && status["archive"]["floor_era"] != 0).then_some(())
    });
}

#[test]
fn plants_stay_within_their_budget_and_a_wiped_one_goes_on_from_the_latest_era() {
    let site = Site::new();
    make_archives(&site);
    for name in ["lyon", "graz"] {
        site.run(&format!("enrol fleet --role plant --name {name} --data {name}")).ok();
    }
    let lyon = site.serve("lyon", ARCHIVES);
    let options = format!("{ARCHIVES} --peer {}", lyon.address);
    let (graz, tablet) = (site.serve("graz", &options), site.tablet("bay", &[]));
    let receipt = graz.accept("first", hold("old", "H-1"));
    converge(&[&lyon, &graz]);
    let reading = lyon.reading("old");
    age(&lyon, &tablet);
    assert!(lyon.get("/metrics").text().contains("twinlaw_archive_sound_places 2\n"));

    drop(graz);
    fs::remove_dir_all(site.path("graz/store")).unwrap();
    let graz = site.launch("graz", &options, &[]);
    await_leap(&site, "graz");
    converge(&[&lyon, &graz]);
    for plant in [&lyon, &graz] {
        assert_eq!(plant.reading("old"), reading);
        assert_eq!(plant.accept("first", hold("old", "H-1"))["tick"], receipt["tick"]);
    }
    lyon.stop();
    site.run("serve --data lyon --listen 127.0.0.1:0").fails(&["give --archive"]);
}

#[test]
fn folders_of_every_release_go_on_into_an_archive_and_read_the_same() {
    for folder in ["before-laws-2", "before-laws-3", "before-laws-4"] {
        let site = stored(folder);
        make_archives(&site);
        let options = format!("{ARCHIVES} --start-alone");
        // A copy of a folder cannot know that these are new, and not its later archives' bare mount points.
        let tablet = site.serve("tablet", "");
        site.run(&format!(
            "archive accept --archive east --archive west --fleet {}",
            tablet.status()["fleet"].as_str().unwrap()
        ))
        .ok();
        let plant = site.serve("plant", &options);
        site.run("found --data plant --force").ok();
        tablet.sync(&plant).json();
        let listing = plant.get("/v1/parts").json();
        let read_all = |plant: &Node| {
            let parts = listing["parts"].as_array().unwrap().iter().map(|row| row["part"].as_str().unwrap());
            let read =
                |part| ["reading", "trail"].map(|what| plant.get(&format!("/v1/{what}?part={part}")).text().to_owned());
            Vec::from_iter(parts.map(read))
        };
        let before = read_all(&plant);
        age(&plant, &tablet);
        assert!(before.len() > 5 && read_all(&plant) == before, "{folder}");

        drop(plant);
        fs::remove_dir_all(site.path("plant/store")).unwrap();
        let plant = site.launch("plant", &options, &[]);
        await_leap(&site, "plant");
        assert!(read_all(&plant) == before, "{folder}");
    }
}

#[test]
fn a_tablet_whose_shifts_were_dropped_is_revoked_by_its_last_seal_while_the_archives_are_away() {
    let site = Site::new();
    make_archives(&site);
    site.run("enrol fleet --role plant --name lyon --data lyon").ok();
    let (lyon, stolen) = (site.serve("lyon", ARCHIVES), site.tablet("stolen", &[]));
    stolen.record(&[json!({"kind": "note", "part": "old", "text": "seen"})]);
    stolen.sync(&lyon).json();
    age(&lyon, &site.tablet("bay", &[]));
    lyon.stop();
    ["east", "west"].into_iter().for_each(|name| fs::remove_dir_all(site.path(name)).unwrap());
    let lyon = site.serve("lyon", ARCHIVES);
    site.run("revoke fleet --name stolen --data lyon").fails(&["not every archive answers", "--last-seal"]);
    let chain = lyon.get(&format!("/v1/chain?writer={}", stolen.status()["writer"].as_str().unwrap())).json();
    site.run(&format!(
        "revoke fleet --name stolen --data lyon --last-seal {}",
        chain["tips"][0]["id"].as_str().unwrap()
    ))
    .ok();
}

#[test]
fn options_that_cannot_work_are_refused() {
    let site = Site::new();
    site.run("enrol fleet --role tablet --name bay --data bay").ok();
    site.run("serve --data bay --archive east").fails(&["a tablet takes no --archive"]);
    site.run("enrol fleet --role plant --name north --data north").ok();
    site.run("serve --data north --disk-budget 31MiB").fails(&["at least 32MiB"]);
    for (option, why) in
        [("--archive gs://bucket", "gs://"), ("--disk-budget 100KiB", "32MiB"), ("--min-archives 0", "zero")]
    {
        let ran = site.run(&format!("serve --data bay {option}"));
        assert!(ran.code != Some(0) && ran.stderr.contains(why), "{ran:?}");
    }
}
