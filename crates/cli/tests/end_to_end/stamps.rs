//! Stamps through the commands and the API. A release needs an inspector and an engineer. Ana is both, Bo is an engineer on the
//! review board, and Cy is an inspector.

use crate::archiving::{ARCHIVES, age, make_archives};
use crate::harness::*;
use serde_json::{Value, json};
use std::fs;
use twinlaw_badge::{Badge, signed};
use twinlaw_history::entry::{Time, Unsigned};
use twinlaw_laws::{from_text, time_text};
use twinlaw_runtime::wall_ms;

const PASSPHRASE: &str = "correct horse";

fn needing(part: &str) -> Value {
    let mut step = revise(part);
    step["needs"] = json!({"release": ["inspector", "engineer"], "dispose": ["mrb"], "revise": ["engineer"]});
    step
}

fn release(part: &str) -> Value {
    json!({"kind": "release", "part": part})
}

fn at(ms: i64) -> String {
    time_text(Time::saturating_from_unix_ms(ms))
}

struct Shop {
    site: Site,
    plant: Node,
    tablet: Node,
}

impl Shop {
    fn new(parts: &[&str]) -> Shop {
        let site = Site::new();
        Shop::at(site.plant("lyon", &[]), site, parts)
    }

    /// Each part has its plan and a passing value, which the plant and the tablet both hold.
    fn at(plant: Node, site: Site, parts: &[&str]) -> Shop {
        let shop = Shop { tablet: site.tablet("bay", &[]), plant, site };
        shop.site.write("pass", format!("{PASSPHRASE}\r\n"));
        shop.warrant("reg", "--fleet fleet --role registrar --from 2020-01-01 --until 2101-01-01").ok();
        for (name, roles) in [("ana", "inspector --role engineer"), ("bo", "engineer --role mrb"), ("cy", "inspector")]
        {
            shop.warrant(name, &format!("--registrar reg.badge --role {roles} --from 2020-01-01 --until 2100-01-01"))
                .ok();
        }
        shop.site.run(&format!("follow --data bay {}", parts.join(" "))).ok();
        parts.iter().for_each(|part| _ = shop.plant.accept(&format!("plan {part}"), needing(part)));
        shop.sync();
        shop.tablet.record(&Vec::from_iter(parts.iter().map(|part| measure(part, "bore", "10.0"))));
        shop.sync();
        shop
    }

    fn warrant(&self, name: &str, options: &str) -> Ran {
        self.site.run(&format!("badge {name}.badge --passphrase-file pass")).ok();
        self.site.run(&format!("grant --data lyon {name}.badge --person {name} --passphrase-file pass {options}"))
    }

    fn badge(&self, name: &str) -> Badge {
        Badge::parse(&self.site.read(&format!("{name}.badge"))).unwrap()
    }

    fn key(&self, name: &str) -> String {
        hex::encode(self.badge(name).key())
    }

    fn sync(&self) {
        self.tablet.sync(&self.plant).json();
    }

    fn stamp(&self, node: &str, name: &str, role: &str, what: &str) -> Ran {
        self.site.run(&format!("stamp --data {node} --badge {name}.badge --passphrase-file pass --role {role} {what}"))
    }

    /// Ana as inspector at the tablet, and Bo as engineer at the plant.
    fn stamp_and_release(&self, part: &str) {
        self.stamp("bay", "ana", "inspector", part).ok();
        self.sync();
        self.stamp("lyon", "bo", "engineer", part).ok();
        self.plant.accept(&format!("ship {part}"), release(part));
    }

    /// Asserts that an order exits with 3 for this reason, and gives its blockers.
    #[track_caller]
    fn rejects(&self, step: Value, reason: &str) -> Value {
        let key = fastrand::u64(..).to_string();
        let ran = self.site.run_with_input("order --data lyon - --json", &order(&key, step));
        let mut answer: Value = serde_json::from_str(&ran.stdout).unwrap();
        assert_eq!((ran.code, &answer["reason"]), (Some(3), &json!(reason)), "{ran:?}");
        answer["blocked_by"].take()
    }

    /// What a node offers for a release, changed and then signed.
    fn signed(&self, node: &Node, name: &str, part: &str, change: impl FnOnce(&mut Unsigned)) -> Value {
        let badge = self.badge(name);
        let credential = twinlaw_laws::as_text(badge.credential().unwrap());
        let asked = json!({"credential": credential, "role": "inspector", "steps": [release(part)]});
        let offered = node.call("POST", "/v1/to-sign", asked.to_string()).json();
        let mut says: Unsigned = from_text(offered["stamps"][0]["stamp"].as_str().unwrap()).unwrap();
        assert_eq!(offered["stamps"][0]["digest"], hex::encode(says.digest(part)));
        change(&mut says);
        signed(part, says, &badge.unlock(PASSPHRASE).unwrap())
    }

    fn withdraw(&self, name: &str, options: &str) {
        self.site
            .run(&format!(
                "recall --data lyon --stamp {} --key lost-{name} --by qa --text lost {options}",
                self.key(name)
            ))
            .ok();
    }
}

fn states(node: &Node, part: &str) -> Vec<String> {
    let needs = node.get(&format!("/v1/needs?part={part}")).json();
    needs["needs"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| format!("{} {}", it["need"], it["state"]).replace('"', ""))
        .collect()
}

fn lift(node: &Node, part: &str) -> Value {
    json!({"kind": "lift", "part": part, "hold": node.reading(part)["holds"][0]["id"]})
}

#[test]
fn a_release_needs_fresh_stamps_from_two_people_and_an_auditor_sees_whose() {
    let shop = Shop::new(&["P", "Q"]);
    assert_eq!(shop.rejects(release("P"), "missing-stamp"), json!(["engineer", "inspector"]));
    assert!(shop.site.run("work --data bay P").ok().contains("stamps: engineer missing, inspector missing"));

    for role in ["inspector", "engineer"] {
        let ran = shop.stamp("bay", "ana", role, "P Q");
        assert!(
            ran.stderr.contains("P  the part may be released; it reads in-work, at revision A, with 1 value"),
            "{ran:?}"
        );
        assert_eq!(ran.ok(), "saved 2 stamps\n");
    }
    assert_eq!(shop.tablet.get("/v1/work").json()["parts"][0]["needs"][0]["state"], "same-person");
    shop.tablet.record(&[measure("Q", "bore", "10.01")]);
    shop.sync();
    shop.rejects(release("P"), "same-person");

    shop.stamp("lyon", "bo", "engineer", "P Q").ok();
    assert_eq!(shop.rejects(release("Q"), "stale-stamp"), json!(["inspector"]));
    assert_eq!(states(&shop.plant, "Q"), ["engineer met", "inspector stale"]);
    shop.plant.accept("ship", release("P"));

    shop.site.run("export --data lyon P --output p.export").ok();
    let replayed = shop.site.run(&format!("replay p.export --fleet {} --json", shop.site.fleet_id));
    assert_eq!(replayed.stdout, shop.plant.get("/v1/reading?part=P").text());
    for told in [replayed.stderr, shop.site.run("why --data lyon P").ok()] {
        assert!(
            told.contains("\"ana\" as inspector, for the release") && told.contains("\"bo\" as engineer"),
            "{told}"
        );
    }
    assert!(shop.site.run("read --data lyon P").ok().contains("inspector  met  ana at "));
    let table = shop.site.run("table stamps --data lyon --output -").ok();
    assert!(table.contains("P,release,inspector,ana,") && table.lines().count() == 4, "{table}");
    shop.site.run("table stamps --data lyon --output stamps.parquet").ok();
    let table = shop.site.run("table releases --data lyon --output -").ok();
    assert!(table.contains("ana as inspector; bo as engineer"), "{table}");
    shop.site.run("verify --data lyon").ok();
    assert_eq!(shop.site.run("parts --data lyon --json").json()["parts"].as_array().unwrap().len(), 2);

    let seed = shop.badge("ana").unlock(PASSPHRASE).unwrap().seed();
    let mut paths =
        Vec::from_iter(["lyon", "bay", "lyon.log", "bay.log", "ana.badge"].map(|name| shop.site.path(name)));
    while let Some(path) = paths.pop() {
        paths.extend(fs::read_dir(&path).into_iter().flatten().flatten().map(|it| it.path()));
        let bytes = fs::read(&path).unwrap_or_default();
        for secret in [&seed[..], hex::encode(seed).as_bytes(), PASSPHRASE.as_bytes()] {
            assert!(!bytes.windows(secret.len()).any(|it| it == secret), "{}", path.display());
        }
    }
}

#[test]
fn a_stamp_that_could_not_count_is_refused_and_nothing_is_saved() {
    let shop = Shop::new(&["P", "Q"]);
    let before = shop.plant.reading("P");
    shop.warrant("old", "--fleet fleet --role inspector --from 2020-01-01 --until 2021-01-01").ok();
    shop.warrant("dee", "--registrar ana.badge --role inspector --until 2099-01-01").fails(&["ana.badge cannot grant"]);
    shop.site.run("badge ana.badge --passphrase-file pass").fails(&["ana.badge", "exists"]);
    shop.site.run("init other").ok();
    shop.warrant("far", "--fleet other --role inspector --until 2100-01-01").fails(&["another fleet"]);
    shop.site.write("wrong", "correct horses");
    for (name, node) in [("bay", &shop.tablet), ("lyon", &shop.plant)] {
        let wrong = format!("stamp --data {name} --badge ana.badge --passphrase-file wrong --role inspector P");
        shop.site.run(&wrong).fails(&["the passphrase is wrong"]);
        shop.stamp(name, "cy", "engineer", "P").fails(&["\"cy\" does not have the role \"engineer\""]);
        shop.stamp(name, "old", "inspector", "P").fails(&["until 2021-01-01"]);
        shop.stamp(name, "dee", "inspector", "P").fails(&["no warrant"]);
        shop.stamp(name, "ana", "inspector", "P R").fails(&["\"R\""]);
        shop.stamp(name, "ana", "inspector", "P --operation 20").fails(&["operation=20"]);

        let mut copied = shop.signed(node, "ana", "Q", |_| {});
        copied["part"] = "P".into();
        let backdated = shop.signed(node, "ana", "P", |it| it.at = Time::saturating_from_unix_ms(wall_ms() - 400_000));
        for (stamp, said) in [(copied, "for another part"), (backdated, "over 5 minutes")] {
            let (path, body) =
                if name == "bay" { ("/v1/patches", stamp.to_string()) } else { ("/v1/orders", order("k", stamp)) };
            node.call("POST", path, body).is_problem(400, "bad-input", &[said]);
        }
        assert_eq!(node.reading("P"), before);
    }
    let people = shop.plant.get("/v1/people").json();
    assert_eq!((&people["people"][0]["registrar"], people["people"].as_array().unwrap().len()), (&json!("reg"), 5));
    assert!(shop.site.run("people --data lyon").ok().lines().any(|it| it.starts_with("old") && it.contains("expired")));
}

#[test]
fn a_disposition_and_a_revision_need_their_stamps() {
    let shop = Shop::new(&["P"]);
    let scratch = json!({"kind": "flag", "part": "P", "code": "scratch", "text": "on the flange", "ref": "S-1"});
    let failure = shop.tablet.record(&[measure("P", "bore", "10.2"), scratch])["ids"][0].take();
    shop.sync();
    let dispose =
        |finding: &Value, verdict| json!({"kind": "dispose", "part": "P", "finding": finding, "verdict": verdict});
    let empty = json!({"kind": "revise", "part": "P", "revision": "A", "characteristics": []});
    shop.rejects(dispose(&failure, "use-as-is"), "missing-stamp");
    assert_eq!(shop.rejects(empty.clone(), "missing-stamp"), json!(["engineer for the revision"]));

    let ran =
        shop.stamp("bay", "bo", "mrb", &format!("P --finding {:.12} --verdict use-as-is", failure.as_str().unwrap()));
    assert!(ran.stderr.contains("(bore = 10.2) is use-as-is") && ran.code == Some(0), "{ran:?}");
    shop.sync();
    shop.plant.accept("accept", dispose(&failure, "use-as-is"));

    let verified = dispose(&json!("S-1"), "rework-verified");
    shop.rejects(verified.clone(), "nothing-to-verify");
    shop.plant.accept("rework", dispose(&json!("S-1"), "rework"));
    shop.rejects(verified.clone(), "missing-stamp");
    shop.stamp("lyon", "bo", "mrb", "P --finding S-1 --verdict rework-verified").ok();
    shop.plant.accept("verify", verified);
    assert_eq!(shop.plant.reading("P")["status"], "in-work");

    // A revise opens its lane without the patches, unless the lane has needs. This stamp is a patch, in a lane that is not cached.
    shop.site.write("revise.json", order("shed", empty));
    shop.stamp("bay", "bo", "engineer", "--order revise.json").ok();
    shop.sync();
    shop.plant.stop();
    let _plant = shop.site.serve("lyon", "");
    shop.site.run("order --data lyon revise.json").ok();
    assert!(shop.site.run("why --data lyon P").ok().contains("Its plan requires no stamp"));
    shop.site.run("verify --data lyon").ok();
}

#[test]
fn a_withdrawal_holds_what_its_key_stamped_since_then() {
    let shop = Shop::new(&["monday", "early", "wednesday", "late", "backdated"]);
    shop.stamp_and_release("monday");
    shop.stamp("bay", "ana", "inspector", "early").ok();
    shop.sync();
    // The plant's witness of the tablet's seal is dated when a tick takes it.
    shop.plant.accept("tick", hold("other", "H"));
    let last_ms = wall_ms();
    let tuesday_ms = eventually("a moment passed", || Some(wall_ms()).filter(|now| *now > last_ms + 2));
    shop.stamp_and_release("wednesday");
    shop.stamp("bay", "ana", "inspector", "late").ok();
    let backdated =
        shop.signed(&shop.tablet, "ana", "backdated", |it| it.at = Time::saturating_from_unix_ms(tuesday_ms - 1));
    shop.tablet.record(&[backdated]);
    let too_late = shop.signed(&shop.plant, "ana", "early", |_| {});

    shop.withdraw("ana", &format!("--since {}", at(tuesday_ms)));
    let statuses = ["monday", "early", "wednesday"].map(|part| shop.plant.reading(part)["status"].take());
    assert_eq!(statuses, ["released", "in-work", "escape"]);
    shop.plant.call("POST", "/v1/orders", order("k", too_late)).is_problem(400, "bad-input", &["is withdrawn"]);
    shop.sync();
    ["late", "backdated"].into_iter().for_each(|part| shop.plant.await_status(part, "held"));
    shop.stamp("bay", "ana", "inspector", "early").fails(&["is withdrawn"]);
    let listed = shop.site.run(&format!("parts --data lyon --stamp {} --json", shop.key("ana"))).json();
    assert_eq!(listed["parts"].as_array().unwrap().len(), 5);

    for (part, status) in [("late", "in-work"), ("wednesday", "released")] {
        assert_eq!(states(&shop.plant, part)[1], "inspector withdrawn");
        assert_eq!(shop.rejects(lift(&shop.plant, part), "missing-stamp"), json!(["inspector"]));
        shop.stamp("lyon", "cy", "inspector", part).ok();
        shop.plant.accept(&format!("lift {part}"), lift(&shop.plant, part));
        assert_eq!(shop.plant.reading(part)["status"], status);
    }
    shop.stamp("lyon", "bo", "engineer", "early").ok();
    shop.plant.accept("ship early", release("early"));
    shop.site.run("verify --data lyon").ok();
}

#[test]
fn a_withdrawal_finds_archived_parts() {
    let site = Site::new();
    make_archives(&site);
    site.run("enrol fleet --role plant --name lyon --data lyon").ok();
    let shop = Shop::at(site.serve("lyon", ARCHIVES), site, &["P", "Q"]);
    shop.stamp_and_release("P");
    shop.stamp("lyon", "bo", "engineer", "Q").ok();
    age(&shop.plant, &shop.tablet);
    shop.withdraw("ana", "");
    assert_eq!(["P", "Q"].map(|part| shop.plant.reading(part)["status"].take()), ["escape", "in-work"]);
    shop.withdraw("reg", "");
    assert_eq!(shop.plant.reading("Q")["status"], "held");
}

#[test]
fn a_restore_that_loses_a_withdrawal_gets_it_back_from_a_held_part() {
    let shop = Shop::new(&["P", "Q"]);
    shop.stamp_and_release("P");
    shop.stamp_and_release("Q");
    shop.site.run("backup --data lyon --output saved").ok();
    shop.site.run("follow --data bay --drop Q").ok();
    shop.withdraw("ana", "");
    shop.sync();
    shop.tablet.record(&[note("P", "set aside")]);
    let Shop { site, plant, tablet } = shop;
    drop(plant);
    fs::remove_dir_all(site.path("lyon")).unwrap();
    site.run("restore saved --data lyon").ok();
    let plant = site.serve("lyon", "--start-alone");
    assert_eq!(plant.reading("Q")["status"], "released");
    tablet.sync(&plant);
    eventually("the plant held the part that only it has", || {
        site.run("adopt --data lyon --name lyon");
        (plant.reading("Q")["status"] == "escape").then_some(())
    });
}

#[test]
fn a_disposition_that_a_cut_off_plant_took_without_its_stamp_holds_the_released_part() {
    let shop = Shop::new(&["P"]);
    let (graz, other) = (shop.site.lone_plant("graz"), shop.site.tablet("dock", &[]));
    let flag = json!({"kind": "flag", "part": "P", "code": "crack", "text": "seen", "ref": "C-1"});
    other.record(&[flag]);
    other.sync(&graz).json();
    graz.accept("accept", json!({"kind": "dispose", "part": "P", "finding": "C-1", "verdict": "use-as-is"}));
    shop.stamp_and_release("P");
    graz.sync(&shop.plant).json();
    shop.plant.await_status("P", "escape");
    assert_eq!(shop.plant.reading("P")["holds"][0]["ref"], "twinlaw/stamp-missing");
    assert_eq!(states(&shop.plant, "P"), ["engineer stale", "inspector stale", "mrb missing"]);
}
