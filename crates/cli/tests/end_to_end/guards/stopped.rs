//! Commands on a node that does not run leave its folder as it is, and hide nothing.

use super::damage::{lose_parity, middle_of};
use super::noise;
use crate::harness::{Site, hold};
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use twinlaw_runtime::folder::DataFolder;

fn contents(path: &Path) -> BTreeMap<PathBuf, (SystemTime, Vec<u8>)> {
    let own = (path.to_owned(), (path.metadata().unwrap().modified().unwrap(), fs::read(path).unwrap_or_default()));
    fs::read_dir(path).into_iter().flatten().flat_map(|entry| contents(&entry.unwrap().path())).chain([own]).collect()
}

fn files(site: &Site, node: &str, prefix: &str) -> Vec<PathBuf> {
    let has_prefix = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with(prefix);
    contents(&site.path(node)).into_keys().filter(has_prefix).collect()
}

fn lose_sector(site: &Site, node: &str, place: &str) {
    let path = files(site, node, &format!("{place}.v")).pop().unwrap();
    fs::File::options().write(true).open(&path).unwrap().write_all_at(&[0; 512], middle_of(&path)).unwrap();
}

/// Both have been killed. The plant has 20 patches in its log, and the tablet 20 more in its journal.
fn stopped() -> Site {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    tablet.record(&noise("P", 20));
    tablet.sync(&plant).json();
    tablet.record(&noise("P", 20));
    site
}

#[test]
fn a_sound_folder_and_its_backup_are_verified_and_stay_as_they_are() {
    let site = stopped();
    site.run("enrol fleet --role plant --name unused --data unused").ok();
    for node in ["lyon", "bay-1", "unused"] {
        let before = contents(&site.path(node));
        site.run(&format!("verify --data {node}")).ok();
        site.run(&format!("backup --data {node} --output {node}.backup")).ok();
        assert!(contents(&site.path(node)) == before, "{node} has changed");
        site.run(&format!("verify --data {node}.backup/data")).ok();
        site.run(&format!("restore {node}.backup --data {node}.restored")).ok();
    }
}

#[test]
fn damage_fails_both_commands_and_a_backup_waits_until_the_loss_is_accepted() {
    for (node, place) in [("lyon", "log"), ("bay-1", "journal")] {
        let site = stopped();
        lose_parity(&site, node);
        lose_sector(&site, node, place);
        let (before, backup) = (contents(&site.path(node)), format!("backup --data {node} --output backup"));
        assert_eq!(site.run(&format!("verify --data {node}")).code, Some(3));
        site.run(&backup).fails(&[place, "damaged"]);
        assert!(contents(&site.path(node)) == before && !site.path("backup").exists());

        let options = if place == "log" { "--start-alone" } else { "" };
        drop(site.serve(node, options));
        site.run(&backup).fails(&["may lack", "store/damaged-"]);
        assert!(site.run(&format!("verify --data {node}")).ok().contains("lost before"));
        let running = site.serve(node, options);
        assert!(site.run(&format!("status --data {node}")).ok().contains(&format!("store/damaged-{place}")));
        assert!(running.get("/metrics").text().contains("twinlaw_losses 1\n"));
        site.run(&backup).fails(&["may lack"]);
        files(&site, node, "damaged-").into_iter().for_each(|file| fs::remove_file(file).unwrap());
        site.run(&backup).ok();
        assert!(running.get("/metrics").text().contains("twinlaw_losses 0\n"));
    }
}

#[test]
fn a_sector_that_parity_can_restore_is_a_fault_and_the_backup_is_whole() {
    let site = stopped();
    let sound = site.run("backup --data lyon --output sound --json").json();
    lose_sector(&site, "lyon", "log");
    let before = contents(&site.path("lyon"));
    assert_eq!(site.run("verify --data lyon").code, Some(3));
    site.run("backup --data lyon --output mended").ok();
    assert!(contents(&site.path("lyon")) == before);
    assert_eq!(site.run("restore mended --data restored --json").json()["history_hash"], sound["history_hash"]);
}

#[test]
fn a_restore_copies_no_secret_before_its_checks_and_clears_what_a_killed_one_left() {
    let site = stopped();
    site.run("backup --data lyon --output backup").ok();
    fs::create_dir_all(site.path("new/.draft-0123/store")).unwrap();
    let checks = std::cell::Cell::new(0);
    let report = |stage: &str, _, _| {
        checks.set(checks.get() + u32::from(stage.starts_with("checking")));
        assert!(files(&site, "new", "key").is_empty() && files(&site, "new", "api-token").is_empty());
    };
    DataFolder::restore(&site.path("backup"), &site.path("new"), &report).unwrap();
    assert!(checks.get() > 0 && files(&site, "new", ".draft").is_empty());
}

#[test]
fn an_output_through_a_link_is_replaced_whole_and_not_written_over() {
    let site = stopped();
    let _tablet = site.serve("bay-1", "");
    site.write("file", "old");
    std::os::unix::fs::symlink("file", site.path("link")).unwrap();
    let old = fs::File::open(site.path("file")).unwrap();
    site.run("send --data bay-1 --output link").ok();
    assert_eq!(std::io::read_to_string(old).unwrap(), "old");
    assert!(site.path("link").is_symlink() && site.path("file").metadata().unwrap().len() > 1000);
}

#[test]
fn a_plant_that_has_lost_its_store_makes_no_backup_until_it_has_caught_up() {
    let site = Site::new();
    site.plant("lyon", &[]).accept("k", hold("P", "H-1"));
    fs::remove_dir_all(site.path("lyon/store")).unwrap();
    let backup = || site.run("backup --data lyon --output backup");
    backup().fails(&["missing"]);
    fs::create_dir(site.path("lyon/store")).unwrap();
    assert_eq!(site.run("verify --data lyon").code, Some(3));
    let waiting = site.launch("lyon", "", &[]);
    backup().fails(&["has not caught up"]);
    drop(waiting);
    backup().fails(&["has not caught up"]);
}
