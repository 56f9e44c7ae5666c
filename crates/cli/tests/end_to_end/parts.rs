//! A part's life, through the commands and the reads.

use crate::harness::{Node, Site, converge, encoded, eventually, hold, json_lines, measure, note, order, revise};
use base64::Engine;
use serde_json::{Value, json};

#[test]
fn a_late_failure_turns_a_release_into_an_escape_everywhere() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let (graz, _early, _late) = (site.plant("graz", &[&lyon]), site.tablet("early", &[]), site.tablet("late", &[]));
    site.write("plan.csv", "characteristic,lower,upper,unit\nbore,9.9,10.1,mm\n");
    site.write("revise.json", site.run("plan plan.csv --part PN-1/SN-1 --revision A --key k1 --by quality").ok());
    site.write("release.json", order("k2", json!({ "kind": "release", "part": "PN-1/SN-1" })));
    site.write("too-soon.json", order("k3", json!({ "kind": "release", "part": "PN-1/SN-1" })));
    site.write("good.csv", "characteristic,value,unit\nbore,10.00,mm\n");
    site.write("bad.jsonl", json_lines(&[measure("PN-1/SN-1", "bore", "10.2")]));

    site.run("order --data lyon revise.json").ok();
    let rejected = site.run("order --data lyon too-soon.json");
    assert!(rejected.code == Some(3) && rejected.stdout.contains("rejected"), "{rejected:?}");
    for tablet in ["early", "late"] {
        site.run(&format!("follow --data {tablet} PN-1/SN-1")).ok();
        site.run(&format!("sync --data {tablet} {}", lyon.address)).ok();
    }
    assert_eq!(site.run("record --data early good.csv --part PN-1/SN-1").ok(), "saved 1 patch\n");
    site.run("record --data late bad.jsonl").ok();
    assert!(site.run("status --data early").ok().contains("2 entries saved here, and not yet held by a plant"));
    site.run(&format!("sync --data early {}", lyon.address)).ok();
    assert!(site.run("status --data early").ok().contains("all that was saved here is held by a plant"));
    let released = site.run("order --data lyon release.json --json").json();
    site.run("frontier --data lyon --output then").ok();

    site.run(&format!("sync --data late {}", lyon.address)).ok();
    graz.await_status("PN-1/SN-1", "escape");
    converge(&[&lyon, &graz]);
    site.run(&format!("sync --data late {}", graz.address)).ok();
    let read = |arguments: &str| site.run(&format!("read PN-1/SN-1 --json --data {arguments}"));
    let now = lyon.get(&format!("/v1/reading?part={}", encoded("PN-1/SN-1")));
    assert_eq!([read("graz").ok(), read("late").ok()], [now.text(); 2]);
    let basis = released["bases"]["PN-1/SN-1"].as_str().unwrap();
    assert_eq!(read(&format!("late --basis {basis}")).json()["status"], "released");
    assert_eq!(read("graz --frontier then").json()["status"], "released");

    let shown = site.run("read --data graz PN-1/SN-1").ok();
    assert!(["escape", "open findings", "10.2", "9.9"].iter().all(|words| shown.contains(words)), "{shown}");
    assert_eq!(site.run("trail --data graz PN-1/SN-1 --json").ok(), lyon.get("/v1/trail?part=PN-1/SN-1").text());
    assert!(site.run("form3 --data graz PN-1/SN-1").ok().contains("bore"));
    assert_eq!(lyon.call("POST", "/v1/verify", "").json()["receipts"], 3);
}

#[test]
fn record_says_at_once_which_values_fail() {
    let site = Site::new();
    let (lyon, _tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    site.write("plan.csv", "characteristic,lower,upper,unit\nbore,9.9,10.1,mm\n");
    site.write("revise.json", site.run("plan plan.csv --part P --revision A --key k1 --by quality").ok());
    site.run("order --data lyon revise.json").ok();
    site.run("follow --data bay-1 P").ok();
    site.run(&format!("sync --data bay-1 {}", lyon.address)).ok();
    let strangers: String = (0..150).map(|part| format!("Q{part},bore,10,mm,,\n")).collect();
    let rows = "P,bore,10.0,mm,,\nP,bore,9.8,mm,,\nP,bore,10.0,in,,\nP,depth,5.5,mm,5.2,\nP,burrs,,,,fail\n";
    site.write("a.csv", format!("serial,characteristic,value,unit,upper,verdict\n{strangers}{rows}"));
    let failures = |command| {
        let stderr = site.run(command).stderr;
        stderr.lines().filter(|line| line.contains(" fails: ")).map(str::to_owned).collect::<Vec<_>>()
    };
    let expected = [
        r#"warning: a.csv:153: part "P": "bore", sample "2", fails: 9.8 is below the plan's lower limit of 9.9"#,
        r#"warning: a.csv:154: part "P": "bore", sample "3", fails: it is in "in", and the plan asks for "mm""#,
        r#"warning: a.csv:155: part "P": "depth" fails: 5.5 is above its own upper limit of 5.2"#,
        r#"warning: a.csv:156: part "P": "burrs" fails: its verdict is fail"#,
    ];
    assert_eq!(failures("record a.csv --dry-run"), expected[2..]);
    assert_eq!(failures("record --data bay-1 a.csv"), expected);
}

#[test]
fn a_file_or_a_key_is_recorded_once() {
    let site = Site::new();
    let tablet = site.tablet("bay-1", &[]);
    for name in ["a.csv", "b.csv"] {
        site.write(name, "serial,characteristic,value,upper\nP,bore,10.0,11\n");
    }
    assert!(site.run("record a.csv --dry-run").ok().contains(r#""value":"10.0""#));
    assert!(site.run("record --data bay-1 a.csv").stderr.contains("warning"));
    for name in ["a.csv", "b.csv"] {
        assert!(site.run(&format!("record --data bay-1 {name}")).ok().contains("already recorded"));
    }
    // Each load that saves the value also notes its file.
    assert_eq!(tablet.reading("P")["entries"], 2);
    site.run("record --data bay-1 a.csv --again").ok();

    let headers = [("Authorization", &*format!("Bearer {}", tablet.token)), ("Idempotency-Key", "k")];
    let post = |text| tablet.call_with("POST", "/v1/patches", &headers, json_lines(&[note("P", text)]).as_bytes());
    assert_eq!(post("one").json()["ids"], post("one").json()["ids"]);
    post("two").is_problem(409, "key-reused", &[]);
    assert_eq!(tablet.reading("P")["entries"], 5);
}

#[test]
fn reads_wait_for_a_part_a_basis_or_a_change() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    tablet.record(&[note("P", "first"), note("Q", "first")]);
    let basis = tablet.reading("Q")["basis"].take();
    let at_basis = format!("/v1/reading?part=Q&basis={}", basis.as_str().unwrap());
    let cursor = plant.get("/v1/changes?after=now").json()["cursor"].take();
    plant.get("/v1/reading?part=P&wait_ms=20").is_problem(404, "no-such-part", &[]);
    plant.get(&format!("{at_basis}&wait_ms=20")).is_problem(409, "basis-not-held", &[]);

    let targets = ["/v1/reading?part=P".into(), at_basis, format!("/v1/changes?after={}", cursor.as_str().unwrap())];
    let [part, at_basis, changes] = std::thread::scope(|scope| {
        let plant = &plant;
        let waits = targets.map(|target| scope.spawn(move || plant.get(&format!("{target}&wait_ms=30000")).json()));
        eventually("all waited", || plant.get("/metrics").text().contains("waiting_requests 3").then_some(()));
        tablet.sync(plant).json();
        waits.map(|wait| wait.join().unwrap())
    });
    assert_eq!([part, at_basis], [tablet.reading("P"), tablet.reading("Q")]);
    let changed: Vec<_> = changes["changes"].as_array().unwrap().iter().map(|change| &change["part"]).collect();
    assert_eq!(changed, ["P", "Q"]);
}

#[test]
fn a_deep_reading_shows_the_worst_component() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    plant.accept("k1", revise("wing"));
    plant.accept("k2", revise("rib"));
    plant.accept("k3", json!({ "kind": "install", "part": "rib", "assembly": "wing" }));
    plant.accept("k4", hold("rib", "H-1"));
    let deep = plant.get("/v1/reading?part=wing&deep=true").json();
    assert_eq!([&deep["reading"]["status"], &deep["status"]], ["in-work", "held"]);
    let shown = site.run("read --data lyon wing --deep").ok();
    assert!(shown.lines().any(|line| line.split_whitespace().eq(["rib", "held"])), "{shown}");
}

#[test]
fn a_photo_reaches_a_plant_and_is_served_as_plain_bytes() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    let bytes: Vec<u8> = (0..3_000_000_u32).map(|index| (index.wrapping_mul(2_654_435_761) >> 24) as u8).collect();
    let mut patch = note("P", "a crack");
    let base64 = base64::engine::general_purpose::STANDARD.encode(&bytes);
    patch["attachment"] = json!({ "name": "crack.html", "type": "text/html", "base64": base64 });
    tablet.record(&[patch]);
    tablet.sync(&plant).json();
    let entry: Value = plant.get("/v1/trail?part=P").json();
    let id = entry["attachment"]["photo"].as_str().unwrap();
    let photo =
        eventually("the photo came", || Some(plant.get(&format!("/v1/photo?id={id}"))).filter(|it| it.status == 200));
    assert!(photo.body == bytes && photo.headers["content-type"] == "application/octet-stream");
    site.run(&format!("photo --data lyon {id} --output crack")).ok();
    assert!(std::fs::read(site.path("crack")).unwrap() == bytes);
    plant.get(&format!("/v1/photo?id={}", "0".repeat(64))).is_problem(404, "no-such-photo", &[]);

    let other = site.tablet("bay-other", &[&plant]);
    let ask = |node: &Node, ids: &[&str]| node.call("POST", "/v1/held-photos", json!({ "ids": ids }).to_string());
    let held = |node: &Node| ask(node, &[&"0".repeat(64), id]).json()["held"].clone();
    assert_eq!([&tablet, &plant, &other].map(held), [json!([id]), json!([id]), json!([])]);
    eventually("the other tablet fetches it", || {
        (other.get(&format!("/v1/photo?id={id}")).status == 200).then_some(())
    });
    assert_eq!(held(&other), json!([id]));
    ask(&plant, &vec![id; 10_001]).is_problem(413, "too-large", &["10000"]);
}
