//! `twinlaw archive`, on what a real plant has archived.

use crate::harness::{Node, PATIENCE, Site, converge, eventually, hold, measure, revise};
use serde_json::{Value, json};
use std::sync::Arc;
use twinlaw_archive::{Archive, Certificate, Place};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Basis, Height, Position};

const NEEDS_S3: &str = "this needs a server: run `.ci/run s3`";

/// Gives the names of new, empty places, and has the site's commands reach them.
type NewPlaces = fn(&mut Site) -> [String; 3];

fn folders(site: &mut Site) -> [String; 3] {
    ["a", "b", "new"].map(|name| site.path(name)).map(|path| {
        std::fs::create_dir(&path).unwrap();
        path.display().to_string()
    })
}

fn buckets(site: &mut Site) -> [String; 3] {
    let [server, roots] = ["TWINLAW_TEST_S3", "TWINLAW_TEST_S3_CA"].map(|name| std::env::var(name).expect(NEEDS_S3));
    let settings = [
        ("ENDPOINT_URL", &server[..]),
        ("CA_BUNDLE", &roots),
        ("ACCESS_KEY_ID", "twinlaw"),
        ("SECRET_ACCESS_KEY", "twinlaw"),
    ];
    site.environment = settings.map(|(name, value)| (format!("AWS_{name}"), value.to_owned())).into();
    site.environment.push(("NO_PROXY".to_owned(), "127.0.0.1".to_owned()));
    ["a", "b", "new"].map(|name| format!("s3://twinlaw/{}/{name}", site.fleet_id))
}

fn open(site: &Site, name: &str) -> Arc<dyn Place> {
    twinlaw_places::open(name, &site.environment.iter().cloned().collect(), PATIENCE).unwrap()
}

/// It is more than an era's worth.
fn add_ballast(tablet: &Node, plant: &Node, seed: u64) {
    tablet.record(&crate::archiving::ballast("SN-2", seed));
    tablet.sync(plant).json();
}

/// Makes two tests of each function: one in folders, and one in buckets.
macro_rules! in_each_kind_of_place {
    ($($test:ident),*) => {
        mod in_folders {
            $(#[test] fn $test() { super::$test(super::folders) })*
        }
        mod in_buckets {
            $(#[test] #[ignore = "`.ci/run s3` runs it"] fn $test() { super::$test(super::buckets) })*
        }
    };
}

in_each_kind_of_place!(
    a_race_for_a_name_has_one_winner,
    a_place_passes_only_if_it_gives_the_latest_era_by_itself,
    a_fleet_that_has_lost_every_plant_and_one_archive_is_rebuilt_from_the_other,
    an_archive_is_listed_verified_mended_and_exported_from_with_no_node
);

#[test]
fn a_bucket_with_no_credentials_is_refused_and_nothing_is_dialled() {
    let (mut site, listener) = (Site::new(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let service = |name: &str| (name.to_owned(), format!("http://{}", listener.local_addr().unwrap()));
    site.environment = ["AWS_ENDPOINT_URL", "AWS_METADATA_ENDPOINT"].map(service).into();
    site.run("enrol fleet --role plant --name lyon --data lyon").ok();
    let list = format!("archive list --fleet {}", site.fleet_id);
    for command in ["serve --data lyon --listen 127.0.0.1:0", &list, "archive export --data lyon --output part SN-1"] {
        site.run(&format!("{command} --archive s3://bucket/eras")).fails(&["no credentials", "AWS_ACCESS_KEY_ID"]);
    }
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err());
}

fn a_race_for_a_name_has_one_winner(new_places: NewPlaces) {
    let mut site = Site::new();
    let [name, ..] = new_places(&mut site);
    let (place, start) = (open(&site, &name), std::sync::Barrier::new(4));
    let (mut names, mut settled) = ((0..).map(|round| format!("race{round}")), 0);
    // A busy server may fail a request, which then says nothing of who won. A plant tries again too.
    eventually("four races ended with no failure", || {
        let name = names.next()?;
        let race = |racer: u8| {
            start.wait();
            place.put_if_absent(&name, vec![racer].into()).map(|has_won| has_won.then_some(racer))
        };
        let answers = std::thread::scope(|scope| {
            let racers = Vec::from_iter((0..4).map(|racer| scope.spawn(move || race(racer))));
            Vec::from_iter(racers.into_iter().map(|racer| racer.join().unwrap().inspect_err(|it| eprintln!("{it}"))))
        });
        let winners = Vec::from_iter(answers.iter().flatten().flatten().copied());
        assert!(winners.len() <= 1, "{answers:?}");
        if answers.iter().all(Result::is_ok) {
            assert_eq!(place.get(&name).ok()?, winners);
            settled += 1;
        }
        (settled == 4).then_some(())
    });
}

fn an_archive_is_listed_verified_mended_and_exported_from_with_no_node(new_places: NewPlaces) {
    let mut site = Site::new();
    let names = new_places(&mut site);
    let [a, b, new] = names.each_ref().map(|name| format!("--archive {name}"));
    site.run("enrol fleet --role plant --name lyon --data lyon").ok();
    let (lyon, bay) = (site.serve("lyon", &format!("{a} {b} --disk-budget 32MiB")), site.tablet("bay", &[]));
    lyon.accept("plan", revise("SN-1"));
    lyon.accept("hold", hold("SN-1", "H-1"));
    bay.record(&[measure("SN-1", "bore", "10.2")]);
    for era in 1..=3 {
        add_ballast(&bay, &lyon, era);
        // A plant's status shows an era before the places have its certificate.
        eventually("the era is published", || {
            let latest = |name: &String| Certificate::from_cbor(&open(&site, name).get("eras/latest").ok()?).ok();
            names[..2].iter().all(|name| latest(name).is_some_and(|it| u64::from(it.era.number) >= era)).then_some(())
        });
    }
    let reading = site.run("read --data lyon SN-1 --json").ok();
    drop((lyon, bay));

    let run = |words: &str| site.run(&format!("archive {words} --fleet {}", site.fleet_id));
    let list = run(&format!("list {a} --json")).json();
    assert!(list["eras"].as_array().unwrap().len() >= 2 && list["attesters"] == json!(["lyon"]), "{list}");
    assert!(run(&format!("verify {a} {b}")).ok().contains("are whole"));
    run(&format!("verify {a} --from 90")).fails(&["no era"]);
    run(&format!("list {new}")).fails(&["no era that a plant of this fleet has signed"]);
    site.run(&format!("archive list {a} --fleet {}", Site::new().fleet_id)).fails(&["another fleet"]);

    let place = open(&site, &names[0]);
    let era =
        Archive::new(vec![place.clone()]).manifest(list["eras"][1]["manifest"].as_str().unwrap().parse().unwrap());
    let (largest, _) = era.unwrap().objects().max_by_key(|(_, size_bytes)| *size_bytes).unwrap();
    let largest = format!("objects/{largest:.2}/{largest}");
    place.put(&largest, "damaged".into()).unwrap();
    for places in [&a, &format!("{a} {b}")] {
        let ran = run(&format!("verify {places}"));
        assert!(ran.code == Some(3) && ran.stdout.contains("gave other bytes"), "{ran:?}");
    }
    assert_eq!(place.get(&largest).unwrap(), "damaged");
    assert_eq!(run(&format!("mend {a} {new}")).code, Some(3));
    assert!(open(&site, &names[2]).get("id").is_err());
    assert_eq!(run(&format!("mend {a} {new} --accept-loss")).code, Some(3));
    assert_eq!(run(&format!("list {new} --json")).json(), list);
    assert_eq!(run(&format!("mend {a} {b} --json")).json()["copied"], 1);
    run(&format!("mend {a} {new}")).ok();
    run(&format!("verify {new}")).ok();

    site.run("enrol fleet --role tablet --name auditor --data auditor").ok();
    site.run(&format!("archive export {new} --data auditor SN-1 --output part")).ok();
    assert_eq!(site.run(&format!("replay part --fleet {}", site.fleet_id)).ok(), reading);
    site.run(&format!("archive export {new} --data auditor SN-9 --output none")).fails(&["SN-9"]);
}

fn a_fleet_that_has_lost_every_plant_and_one_archive_is_rebuilt_from_the_other(new_places: NewPlaces) {
    let mut site = Site::new();
    let [lost, kept, new] = new_places(&mut site).map(|name| format!("--archive {name}"));
    for name in ["lyon", "graz", "brno", "turin"] {
        site.run(&format!("enrol fleet --role plant --name {name} --data {name}")).ok();
    }
    let (lyon, bay) =
        (site.serve("lyon", &format!("{lost} {kept} --disk-budget 32MiB --start-alone")), site.tablet("bay", &[]));
    let (receipt, reading) = (lyon.accept("hold", hold("SN-1", "H-1")), lyon.reading("SN-1"));
    let archived = |plant: &Node| {
        eventually("eras had nearly all of the log", || {
            let archive = plant.status()["archive"].take();
            (archive["unarchived_bytes"].as_u64() < Some(1 << 20)).then(|| archive["era"].as_u64())
        })
    };
    // However few and large the eras are, that is too much for a new plant to fetch from a peer.
    (0..28).for_each(|seed| add_ballast(&bay, &lyon, seed));
    let (era, run) = (archived(&lyon), |words: String| site.run(&format!("archive {words} --fleet {}", site.fleet_id)));
    let listed = || serde_json::from_str::<Value>(&run(format!("list {kept} --json")).stdout).ok();
    eventually("the last era had a certificate", || (listed()?["latest"].as_u64() >= era).then_some(()));
    drop((lyon, bay));

    run(format!("mend {kept} {new}")).ok();
    let options = format!("{kept} {new} --disk-budget 32MiB");
    // A plant's API is away for a moment as it leaps.
    let await_leap = |name: &str| {
        eventually("the plant was ready on the last era", || {
            let status: Value = serde_json::from_str(&site.run(&format!("status --data {name} --json")).stdout).ok()?;
            (status["ready"] == true && status["archive"]["floor_era"].as_u64() >= era).then_some(())
        })
    };
    let graz = site.launch("graz", &format!("{options} --start-alone"), &[]);
    await_leap("graz");
    site.run("retire --data graz lyon --force").ok();
    let [brno, turin] = ["brno", "turin"].map(|it| site.launch(it, &format!("{options} --peer {}", graz.address), &[]));
    ["brno", "turin"].into_iter().for_each(await_leap);
    // After a forced retirement, each plant reads no part until it has searched the archives.
    for plant in [&graz, &brno, &turin] {
        eventually("the search ended", || (plant.get("/v1/reading?part=NONE").status == 404).then_some(()));
    }
    let (began, unheld) =
        (std::time::Instant::now(), Basis::from_iter([Position { height: Height(99), id: Default::default() }]));
    brno.get(&format!("/v1/reading?part=SN-1&basis={unheld}&wait_ms=1000")).is_problem(409, "basis-not-held", &[]);
    assert!(began.elapsed().as_millis() >= 1_000, "a cold lane does not end a wait");
    add_ballast(&site.tablet("dock", &[]), &turin, 28);
    converge(&[&graz, &brno, &turin]);
    for plant in [&graz, &brno, &turin] {
        assert_eq!(plant.reading("SN-1"), reading);
        assert_eq!(plant.accept("hold", hold("SN-1", "H-1"))["tick"], receipt["tick"]);
        eventually("eras went on", || (plant.status()["archive"]["era"].as_u64() > era).then_some(()));
    }
    assert!(run(format!("verify {new} --from 2 --to 3")).ok().contains("eras 2 to 3 are whole"));
}

fn a_place_passes_only_if_it_gives_the_latest_era_by_itself(new_places: NewPlaces) {
    let mut site = Site::new();
    let names = new_places(&mut site);
    let [a, b, new] = names.each_ref().map(|name| format!("--archive {name}"));
    let [first, second, _] = names.each_ref().map(|name| open(&site, name));
    site.run("enrol fleet --role plant --name lyon --data lyon").ok();
    let bay = site.tablet("bay", &[]);
    for (seeds, places) in [(0..2, format!("{a} {b}")), (2..4, a.clone())] {
        let lyon = site.serve("lyon", &format!("{places} --disk-budget 32MiB --start-alone"));
        for seed in seeds {
            let before = first.get("eras/latest").ok();
            add_ballast(&bay, &lyon, seed);
            eventually("an era was published", || {
                first.get("eras/latest").ok().filter(|it| Some(it) != before.as_ref())
            });
        }
    }
    drop(bay);
    let run = |words: String| site.run(&format!("archive {words} --fleet {}", site.fleet_id));
    let finds = |words: String, problem: &str| {
        let ran = run(words);
        assert!(ran.code == Some(3) && ran.stdout.contains(problem), "{ran:?}");
    };
    finds(format!("verify {a} {b} --to 1"), "has no certificate after era");
    run(format!("mend {a} {b} --from 2")).ok();
    let latest = |place: &str| run(format!("list {place} --json")).json()["latest"].as_u64().unwrap();
    assert_eq!(latest(&b), latest(&a));

    site.run(&format!("archive export {a} {new} --data bay SN-2 --output part")).fails(&[&names[2], "later eras"]);
    finds(format!("mend {a} {new} --to 1"), "has no certificate");
    run(format!("mend {a} {new} --from 2")).ok();
    assert_eq!(latest(&new), latest(&a));
    finds(format!("mend {a} {a}/"), "same id");

    for name in ["eras/latest".to_owned(), format!("eras/{:010}", latest(&a)), format!("eras/{:010}", 1)] {
        second.put(&name, "damaged".into()).unwrap();
        finds(format!("verify {b}"), &format!("damaged certificate, {name}"));
        run(format!("mend {a} {b}")).ok();
    }
    run(format!("verify {a} {b} {new}")).ok();
}
