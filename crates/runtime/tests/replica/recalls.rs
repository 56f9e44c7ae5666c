//! Listings, held to what each part's own reading and trail say.

use crate::site::*;
use fastrand::Rng;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::Role;
use twinlaw_laws::Ground;
use twinlaw_laws::Status;
use twinlaw_runtime::*;
use twinlaw_store::Disk;

const PARTS: usize = 24;

fn name(number: usize) -> String {
    format!("{}/{number}", ["A", "AB", "é"][number % 3])
}

fn gauged(part: &str, gauge: &str, value: &str) -> Value {
    json!({ "kind": "measure", "part": part, "characteristic": "C1", "value": value, "gauge": gauge })
}

/// Each part's reading and trail.
fn survey(node: &Replica) -> BTreeMap<String, (Value, Vec<Value>)> {
    let held = (0..PARTS).map(name).filter(|part| node.has_part(part).unwrap());
    held.map(|part| (part.clone(), (read(node, &part), trail(node, &part)))).collect()
}

fn expected(survey: &BTreeMap<String, (Value, Vec<Value>)>, filter: &Filter) -> Vec<Listed> {
    let matching = survey.iter().filter_map(|(part, (reading, trail))| {
        let status = Status::from_name(reading["status"].as_str().unwrap()).unwrap();
        let measured = |gauge: &String| trail.iter().any(|entry| entry["gauge"] == *gauge);
        let is_match = part.starts_with(&filter.prefix)
            && *part >= filter.from
            && (filter.statuses.is_empty() || filter.statuses.contains(&status))
            && filter.tag.iter().all(|tag| reading["tags"].as_array().unwrap().contains(&json!(tag)))
            && filter.gauge.iter().all(measured)
            && filter.fields.iter().all(|(name, text)| {
                reading["fields"][name].as_array().is_some_and(|texts| texts.contains(&json!(text)))
            })
            && filter.writer.iter().all(|writer| trail.iter().any(|entry| entry["writer"] == *writer));
        let is_listed = |name: &str| !reading[name].as_array().unwrap().is_empty();
        let has_voids = status == Status::Escape && !reading["voided"].as_object().unwrap().is_empty();
        let grounds = [(Ground::OpenFinding, is_listed("open_findings")), (Ground::VoidedValues, has_voids)];
        let grounds = grounds.into_iter().filter(|it| it.1 && status < Status::Nonconforming).map(|it| it.0).collect();
        is_match.then(|| Listed { part: part.clone(), status, grounds, unreleased_component: None, stale: false })
    });
    matching.collect()
}

struct Day {
    site: Site,
    rng: Rng,
    plant: Node,
    tablets: Vec<Node>,
}

impl Day {
    fn write(&mut self) {
        let (part, tablet) = (name(self.rng.usize(..PARTS)), &self.tablets[self.rng.usize(..2)]);
        let (gauge, tag) = (format!("G{}", self.rng.usize(..4)), format!("t{}", self.rng.usize(..2)));
        let order = |steps: &[Value]| drop(tick(&self.plant, vec![self.site.order(steps)]));
        let heat = self.rng.usize(..3);
        let of_heat = |heat: usize, it| with_fields(it, json!({ "heat": format!(" H{heat}"), "lot": heat % 2 }));
        match self.rng.usize(..25) {
            20 => drop(record(tablet, &[of_heat(heat, count(&part))])),
            21 => drop(record(tablet, &[of_heat(heat, measure(&part, "1.5"))])),
            22 => drop(record(tablet, &Vec::from_iter((heat..20).map(|it| of_heat(it, measure(&part, "1.5")))))),
            23 => order(&[of_heat(heat, revise(&part))]),
            24 => order(&[of_heat(heat, lift(&part, "H"))]),
            0 => drop(record(tablet, &[gauged(&part, &gauge, "9")])),
            1..5 => drop(record(tablet, &[gauged(&part, &gauge, "1.5")])),
            5 | 6 => drop(record(tablet, &[json!({ "kind": "tag", "part": part, "tag": tag })])),
            7 | 8 => drop(record(tablet, &[json!({ "kind": "untag", "part": part, "tag": tag })])),
            9..12 => _ = send(tablet, &self.plant),
            12 if self.plant.has_part(&part).unwrap() => _ = fetch(tablet, &self.plant, &[&part]),
            13 => order(&[hold(&part, "H")]),
            14 | 15 => order(&[lift(&part, "H")]),
            16 => order(&[revise(&part)]),
            _ => order(&[revise(&part), release(&part)]),
        }
    }

    fn filter(&mut self, writer: String) -> Filter {
        let rng = &mut self.rng;
        let mut sometimes =
            |choices: &[&str]| rng.choice(choices).filter(|_| rng.usize(..3) == 0).map(|c| c.to_string());
        let (prefix, tag) = (sometimes(&["A", "AB", "A/1", "é", "Z"]).unwrap_or_default(), sometimes(&["t0", "t1"]));
        let (gauge, writer) = (sometimes(&["G0", "G1", "t0"]), sometimes(&[&writer]));
        let fields = Vec::from_iter(sometimes(&["heat=H0", "heat=H1 "]).into_iter().chain(sometimes(&["lot=1"])));
        Filter {
            in_question: false,
            from: sometimes(&["A/1", "B"]).unwrap_or_default(),
            fields: twinlaw_history::entry::Fields::parse_sought(&fields).unwrap(),
            statuses: rng.choose_multiple(Status::ALL, [0, 1, 3][rng.clone().usize(..3)]),
            prefix,
            tag,
            gauge,
            writer,
        }
    }

    /// Lists at the plant, while history grows and the catalogue is tended between the pages.
    fn list_at_plant(&mut self) -> Vec<Listed> {
        let writers: Vec<_> = self.plant.store().snapshot().enrolments().map(|node| node.id().to_string()).collect();
        let writer = self.rng.choice(writers).unwrap_or_else(|| self.plant.identity().id().to_string());
        let filter = self.filter(writer);
        let (wanted, frontier) = (expected(&survey(&self.plant), &filter), self.plant.history_hash().unwrap());
        let limit = self.rng.usize(1..9);
        for count in self.plant.counts(&filter, limit).unwrap().counts {
            let all = wanted.iter().filter(|it| it.status == count.status).count();
            assert!(if count.exact { count.parts == all } else { (limit..=all).contains(&count.parts) }, "{count:?}");
        }
        let (mut found, mut next) = (Vec::new(), None);
        loop {
            let page = self.plant.parts(&filter, next.as_deref(), self.rng.usize(1..6)).unwrap();
            assert_eq!(page.frontier, frontier);
            found.extend(page.parts);
            next = page.next;
            if next.is_none() {
                assert_eq!(found, wanted, "{filter:?}");
                return found;
            }
            (0..3).for_each(|_| self.disturb());
        }
    }

    fn list_at_tablet(&mut self) {
        let filter = self.filter(self.tablets[0].identity().id().to_string());
        let page = self.tablets[0].parts(&filter, None, PARTS).unwrap();
        // No plant has served it.
        let stale = expected(&survey(&self.tablets[0]), &filter).into_iter().map(|it| Listed { stale: true, ..it });
        assert_eq!(page.parts, Vec::from_iter(stale), "{filter:?}");
        assert_eq!(page.frontier, self.tablets[0].history_hash().unwrap());
    }

    fn disturb(&mut self) {
        match self.rng.usize(..24) {
            0..4 => _ = self.plant.tend_catalogue().unwrap(),
            4 => {
                // Its disk fails at some call, and then the power goes.
                self.plant.disk.fail_after(self.rng.u64(..12));
                let _ = self.plant.tend_catalogue();
                let placeholder = self.site.plant();
                self.plant = self.site.restart(std::mem::replace(&mut self.plant, placeholder));
            }
            _ => self.write(),
        }
    }
}

#[test]
fn a_listing_is_exact_at_its_frontier_however_far_the_catalogue_has_come() {
    let mut statuses = BTreeSet::new();
    for seed in 0..12 {
        let site = Site::new();
        // From a segment for each pack, to none.
        let node = |role| site.node(role, |options| options.cache_bytes = [0, 30_000, 1 << 20][seed as usize % 3]);
        let (plant, tablets) = (node(Role::Plant), vec![node(Role::Tablet), node(Role::Tablet)]);
        let mut day = Day { site, rng: Rng::with_seed(seed), plant, tablets };
        for _ in 0..60 {
            day.list_at_tablet();
            statuses.extend(day.list_at_plant().into_iter().map(|listed| listed.status));
            (0..6).for_each(|_| day.disturb());
        }
    }
    use Status::*;
    assert!(statuses.is_superset(&[Escape, Held, Nonconforming, InWork, Released].into()), "{statuses:?}");
}

fn names(node: &Replica, filter: &Filter) -> Vec<String> {
    let page = node.parts(filter, None, 10_000).unwrap();
    assert_eq!(page.next, None);
    page.parts.into_iter().map(|listed| listed.part).collect()
}

fn tend(node: &Replica) {
    while node.tend_catalogue().unwrap() == Upkeep::More {}
}

/// A plant with a saved catalogue of many blocks, in which every seventh of 3,000 parts has met gauge G0.
fn catalogued(site: &Site) -> (Node, Filter, Vec<String>) {
    let (plant, tablet) = (site.node(Role::Plant, |options| options.cache_bytes = 1 << 20), site.tablet());
    let part = |number: usize| format!("SN-{number:04}");
    for shift in 0..3 {
        let patch = |number: usize| gauged(&part(number), &format!("G{}", (number + shift * 7) % 21), "1");
        record(&tablet, &(0..3000).map(patch).collect::<Vec<_>>());
        send(&tablet, &plant);
        tend(&plant);
    }
    (plant, Filter { gauge: Some("G0".into()), ..Filter::default() }, (0..3000).step_by(7).map(part).collect())
}

#[test]
fn a_tended_catalogue_answers_after_a_restart_or_a_restore_without_the_log() {
    let site = Site::new();
    let (plant, filter, wanted) = catalogued(&site);
    let backup = twinlaw_store::MemoryDisk::new(1);
    plant.backup(std::sync::Arc::new(backup.clone())).unwrap();
    let restored = site.open(backup, plant.identity().clone(), plant.options.clone());
    for plant in [site.restart(plant), restored] {
        // Wide damage in every pack: any skim or fold would now fail.
        for name in plant.disk.list().unwrap().iter().filter(|name| name.starts_with("log.v")) {
            let file = plant.disk.open(name).unwrap();
            file.write_at(100, &vec![0; file.size_bytes().unwrap() as usize - 200]).unwrap();
        }
        assert_eq!(names(&plant, &filter), wanted);
        assert_eq!(names(&plant, &Filter { statuses: vec![Status::InWork], ..Filter::default() }).len(), 3000);
        assert!(plant.reading("SN-0007", &At::Latest).is_err());
    }
}

#[test]
fn a_table_since_a_time_looks_only_at_parts_with_a_later_entry() {
    let site = Site::new();
    let ((plant, ..), tablet) = (catalogued(&site), site.tablet());
    let dated = |mut patch: Value, year: u32| {
        patch["at"] = json!(format!("{year}-01-01T00:00:00Z"));
        patch
    };
    let flag = json!({ "kind": "flag", "part": "old flag", "code": "crack", "text": "deep" });
    record(&tablet, &[dated(measure("old value", "1"), 2003), dated(flag, 2005), dated(measure("SN-0001", "1"), 2001)]);
    send(&tablet, &plant);
    site.accept(&plant, &[hold("ordered", "H")]);
    let looked_at = |plant: &Replica, since_ms: i64| {
        let since = twinlaw_history::entry::Time::from_unix_ms(since_ms);
        let survey = plant.begin_survey("o", &twinlaw_laws::rows::Selection { since, ..Default::default() }, None);
        plant.survey_names(&survey.unwrap(), "").unwrap().0
    };
    let (start_of_2003_ms, start_of_2005_ms) = (1_041_379_200_000, 1_104_537_600_000);
    for is_saved in [false, true] {
        if is_saved {
            record(&tablet, &Vec::from_iter((0..3000).map(|number| measure(&format!("Z-{number}"), "1"))));
            send(&tablet, &plant);
            tend(&plant);
        }
        assert_eq!(looked_at(&plant, start_of_2003_ms), ["old flag", "old value", "ordered"]);
        assert_eq!(looked_at(&plant, start_of_2003_ms + 1), ["old flag", "ordered"]);
        assert_eq!(looked_at(&plant, start_of_2005_ms + 1), ["ordered"]);
        assert_eq!(looked_at(&plant, start_of_2005_ms * 9), [""; 0]);
    }
}

#[test]
fn a_damaged_or_foreign_catalogue_is_made_again() {
    let site = Site::new();
    let (plant, filter, wanted) = catalogued(&site);
    let files: Vec<_> = plant.disk.list().unwrap().into_iter().filter(|name| name.starts_with("catalogue")).collect();
    assert!(files.len() >= 2, "{files:?}");
    let (mut rng, other) = (Rng::with_seed(1), site.plant());
    for name in &files {
        for damage in 0..8 {
            let disk = plant.disk.snapshot();
            let file = disk.open(name).unwrap();
            let (at, mut byte) = (if damage == 2 { 5 } else { rng.u64(..file.size_bytes().unwrap()) }, [0]);
            file.read_at(at, &mut byte).unwrap();
            match damage {
                0 => disk.remove(name),
                1 => file.truncate(at),
                _ => file.write_at(at, &[byte[0] ^ 1 << rng.u8(..8)]),
            }
            .unwrap();
            let copy = site.open(disk, plant.identity().clone(), plant.options.clone());
            assert_eq!(names(&copy, &filter), wanted, "{name}, byte {at}");
        }
        other.disk.create(name).unwrap().write_at(0, &plant.disk.map(name).unwrap()).unwrap();
    }
    site.accept(&other, &[hold("only", "H")]);
    assert_eq!(names(&other, &Filter::default()), ["only"]);
}

#[test]
fn a_listing_that_cannot_go_on_at_its_frontier_says_so() {
    let site = Site::new();
    let (plant, tablet, all) = (site.plant(), site.tablet(), Filter::default());
    record(&tablet, &[count("A"), count("B")]);
    let next = tablet.parts(&all, None, 1).unwrap().next;
    assert_eq!(tablet.parts(&all, next.as_deref(), 1).unwrap().parts[0].part, "B");
    record(&tablet, &[count("AA")]);
    assert_eq!(tablet.parts(&all, next.as_deref(), 1).unwrap_err().code(), "stale-cursor");

    let restored = site.copy(&plant);
    send(&tablet, &plant);
    let next = plant.parts(&all, None, 1).unwrap().next.unwrap();
    assert_eq!(restored.parts(&all, Some(&next), 1).unwrap_err().code(), "stale-cursor");
    assert_eq!(plant.parts(&all, Some(&next[2..]), 1).unwrap_err().code(), "bad-input");
    let mistyped = Filter { writer: Some("nobody".into()), ..all };
    assert_eq!(plant.parts(&mistyped, None, 1).unwrap_err().code(), "bad-input");
}

#[test]
fn uses_follow_both_sides_of_a_contest_and_end_in_a_cycle() {
    let site = Site::new();
    let (lyon, graz, tablet) = (site.plant(), site.plant(), site.tablet());
    site.accept(&lyon, &[install("blade", "left"), install("left", "engine"), install("bolt", "spare")]);
    site.accept(&graz, &[install("blade", "right"), install("engine", "left")]);
    send(&graz, &lyon);
    let above = |node: &Replica| {
        let uses = node.uses(&["blade".into()].into()).unwrap();
        assert_eq!(uses.frontier, node.history_hash().unwrap());
        let shown = |used: Use| format!("{} {:?} {}", used.part, used.status, used.installed_in.join("+"));
        uses.parts.into_iter().map(shown).collect::<Vec<_>>()
    };
    let at_plant = [
        "blade Some(Contested) left+right",
        "engine Some(Contested) left",
        "left Some(Contested) engine",
        "right Some(InWork) ",
    ];
    assert_eq!(above(&lyon), at_plant);
    fetch(&tablet, &lyon, &["blade"]);
    assert_eq!(above(&tablet), [at_plant[0], "left None ", "right None "]);
    assert_eq!(lyon.uses(&["blad".into()].into()).unwrap_err().code(), "no-such-part");
}

#[test]
fn the_lane_of_recalls_is_not_listed_as_a_part() {
    let site = Site::new();
    let plant = site.plant();
    site.accept(&plant, &[revise("A"), serde_json::json!({ "kind": "recall", "gauge": "G", "text": "dropped" })]);
    let page = plant.parts(&Filter::default(), None, 10).unwrap();
    assert_eq!(Vec::from_iter(page.parts.iter().map(|listed| &*listed.part)), ["A"]);
}
