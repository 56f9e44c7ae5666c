//! A disk that is full or failing: a clear error, no false acknowledgement, and no restart needed afterwards.

use super::noise;
use crate::harness::{Answer, Node, Site, converge, eventually, hold, json_lines, order};
use rustix::process::{Resource, Rlimit, prlimit};
use serde_json::json;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    /// The node's data is on a small file system, which the test fills.
    Full,
    /// The process may not write past the first byte of any file.
    FileLimit,
    Writes,
    Syncs,
}

/// A node whose disk can be made to fail.
struct Patient<'a> {
    site: &'a Site,
    trouble: Trouble,
    node: Node,
    _mount: Option<Mount>,
}

struct Mount(PathBuf);

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

#[track_caller]
fn succeed(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}

impl Patient<'_> {
    fn start<'a>(site: &'a Site, role: &str, options: &str, trouble: Trouble) -> Patient<'a> {
        let mount = (trouble == Trouble::Full).then(|| {
            fs::create_dir(site.path("patient")).unwrap();
            succeed(
                Command::new("mount").args(["-t", "tmpfs", "-o", "size=8m,mode=700", "none"]).arg(site.path("patient")),
            );
            Mount(site.path("patient"))
        });
        site.run(&format!("enrol fleet --role {role} --name patient --data patient")).ok();
        site.write("shim.c", include_str!("failing_disk.c"));
        succeed(Command::new("cc").args(["-shared", "-fPIC", "-o", "shim.so", "shim.c"]).current_dir(site.path("")));
        let environment = [("LD_PRELOAD", "shim.so"), ("FAIL_WRITES", "writes"), ("FAIL_SYNCS", "syncs")];
        let node = site.serve_with("patient", options, &environment.map(|(name, file)| (name, site.path(file))));
        Patient { site, trouble, node, _mount: mount }
    }

    fn set_failing(&self, failing: bool) {
        let file = match self.trouble {
            Trouble::FileLimit => {
                let limit = Rlimit { current: failing.then_some(1), maximum: None };
                prlimit(Some(self.node.pid()), Resource::Fsize, limit).unwrap();
                return;
            }
            Trouble::Full => self.site.path("patient/filling"),
            Trouble::Writes => self.site.path("writes"),
            Trouble::Syncs => self.site.path("syncs"),
        };
        match (failing, self.trouble) {
            (false, _) => fs::remove_file(file).unwrap(),
            (true, Trouble::Full) => _ = fs::write(file, vec![0; 8 << 20]).unwrap_err(),
            (true, _) => fs::write(file, "").unwrap(),
        }
    }

    fn cause(&self) -> &'static str {
        if matches!(self.trouble, Trouble::Full | Trouble::FileLimit) { "the disk is full" } else { "the disk failed" }
    }

    #[track_caller]
    fn is_the_error(&self, answer: Answer) {
        let (status, code) = if self.cause().contains("full") { (507, "disk-full") } else { (503, "storage") };
        answer.is_problem(status, code, &[self.cause()]);
    }

    /// Kills the node, and asserts that it comes back sound and with the same reading.
    fn survives_a_crash(self, options: &str) {
        let reading = self.node.reading("P");
        drop(self.node);
        let node = self.site.serve("patient", options);
        assert_eq!(node.reading("P"), reading);
        assert_eq!(node.call("POST", "/v1/verify", "").json()["fault_count"], 0);
    }
}

/// Too large for what a full file system has left in a file's last page.
fn long_hold(reference: &str) -> serde_json::Value {
    let mut step = hold("P", reference);
    step["text"] = noise("", 8).iter().map(|note| note["text"].as_str().unwrap()).collect::<String>().into();
    step
}

fn a_plant(trouble: Trouble) {
    let site = Site::new();
    let graz = site.plant("graz", &[]);
    let options = format!("--peer {}", graz.address);
    let (patient, tablet) = (Patient::start(&site, "plant", &options, trouble), site.tablet("bay-1", &[]));
    let plant = &patient.node;
    assert_eq!(plant.accept("before", hold("P", "H-1"))["copies"], 2);
    assert_eq!(graz.accept("before, there", hold("P", "H-2"))["copies"], 2);
    converge(&[plant, &graz]);
    let before = plant.reading("P");

    patient.set_failing(true);
    if trouble == Trouble::Full {
        let mut rng = fastrand::Rng::with_seed(1);
        let is_taken = |number: &u32| {
            let mut step = hold("Q", &number.to_string());
            step["text"] = String::from_iter((0..2_000).map(|_| rng.alphanumeric())).into();
            plant.call("POST", "/v1/orders", order(&number.to_string(), step)).status == 200
        };
        let taken = (0..1_000).take_while(is_taken).count();
        assert!((20..1_000).contains(&taken), "its reserve took {taken} holds");
    }
    let refused = order("during", long_hold("H-3"));
    patient.is_the_error(plant.call("POST", "/v1/orders", &refused));
    tablet.record(&noise("P", 20));
    tablet.sync(plant).is_problem(503, "deferred", &["patient", patient.cause()]);
    assert_eq!(tablet.status()["unsent"], 20);
    site.run("send --data bay-1 --output shift").ok();
    patient.is_the_error(plant.call("POST", "/v1/receive", fs::read(site.path("shift")).unwrap()));
    assert_eq!(graz.accept("during, there", long_hold("H-4"))["copies"], 1);
    assert_eq!(plant.reading("P"), before);

    patient.set_failing(false);
    assert_eq!(plant.call("POST", "/v1/orders", &refused).json()["verdict"], "accepted");
    assert_eq!(tablet.sync(plant).json()["sent"], 20);
    converge(&[plant, &graz]);
    let trail = plant.get("/v1/trail?part=P");
    let count = |kind: &str| trail.text().lines().filter(|line| line.contains(&format!(r#""kind":"{kind}""#))).count();
    assert_eq!((count("receipt"), count("note")), (4, 20));
    patient.survives_a_crash(&options);
}

fn a_tablet(trouble: Trouble) {
    let site = Site::new();
    let (plant, other) = (site.plant("lyon", &[]), site.tablet("bay-2", &[]));
    let patient = Patient::start(&site, "tablet", "", trouble);
    let tablet = &patient.node;
    tablet.call("PUT", "/v1/worklist", r#"{"parts":["P"]}"#).json();
    tablet.record(&noise("P", 10));
    plant.accept("k", long_hold("H-1"));
    other.record(&noise("Q", 10));
    let before = tablet.reading("P");

    patient.set_failing(true);
    let refused = json_lines(&noise("P", 20));
    let bearer = format!("Bearer {}", tablet.token);
    let headers = [("Authorization", &bearer[..]), ("Idempotency-Key", "once")];
    let record = || tablet.call_with("POST", "/v1/patches", &headers, refused.as_bytes());
    patient.is_the_error(record());
    patient.is_the_error(tablet.call("PUT", "/v1/worklist", r#"{"all":true}"#));
    tablet.sync(&plant).is_problem(503, "deferred", &[patient.cause()]);
    other.sync(tablet).is_problem(503, "deferred", &[patient.cause()]);
    // A tablet with no room fetches nothing, but it delivers.
    let unsent = if patient.cause().contains("full") { 0 } else { 10 };
    assert_eq!((tablet.reading("P"), tablet.status()["unsent"].take()), (before, json!(unsent)));
    assert_eq!(plant.get("/v1/trail?part=P").text().matches(r#""kind":"note""#).count(), 10 - unsent);

    patient.set_failing(false);
    assert_eq!(record().json()["repeated"], false);
    other.sync(tablet).json();
    assert_eq!(tablet.sync(&plant).json()["sent"], 30 + unsent);
    eventually("both read the same", || {
        tablet.sync(&plant).json();
        (tablet.reading("P") == plant.reading("P")).then_some(())
    });
    patient.survives_a_crash("");
}

#[test]
fn a_plant_with_no_room() {
    a_plant(Trouble::FileLimit);
}

#[test]
fn a_plant_whose_writes_fail() {
    a_plant(Trouble::Writes);
}

#[test]
fn a_plant_whose_syncs_fail() {
    a_plant(Trouble::Syncs);
}

#[test]
fn a_tablet_with_no_room_or_a_failing_disk() {
    [Trouble::FileLimit, Trouble::Writes, Trouble::Syncs].into_iter().for_each(a_tablet);
}

#[test]
fn a_write_that_a_failed_sync_refused_is_not_found_after_a_kill() {
    for role in ["plant", "tablet"] {
        let site = Site::new();
        let patient = Patient::start(&site, role, "", Trouble::Syncs);
        let write = |key: &str| match role {
            "plant" => patient.node.call("POST", "/v1/orders", order(key, hold("P", key))),
            _ => patient.node.call("POST", "/v1/patches", json_lines(&noise("P", 1))),
        };
        write("before").json();
        patient.set_failing(true);
        patient.is_the_error(write("during"));
        patient.survives_a_crash("");
    }
}

#[test]
#[ignore = "it mounts a file system, so it must run as root"]
fn a_file_system_that_is_really_full() {
    a_plant(Trouble::Full);
    a_tablet(Trouble::Full);
}
