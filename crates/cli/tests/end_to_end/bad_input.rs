//! Bad input gets an error that names the cause, and changes nothing.

use crate::harness::{Node, Site, eventually, hold, json_lines, measure, note, order};
use serde_json::{Value, json};
use std::io::{Read, Write};
use std::net::TcpStream;
use twinlaw_history::{Pack, PackBuilder, Seal};
use twinlaw_runtime::folder::DataFolder;

fn history(node: &Node) -> [Value; 2] {
    let status = node.status();
    [status["entries"].clone(), status["history_hash"].clone()]
}

#[test]
fn a_bad_patch_names_its_line_and_saves_none() {
    let site = Site::new();
    let tablet = site.tablet("bay-1", &[]);
    let (before, loader) = (history(&tablet), site.tablet("bay-2", &[]));
    for (line, cause) in [
        (r#"{"kind":"note","part":"P","text":"#, "JSON"),
        (r#"{"kind":"weigh","part":"P"}"#, "weigh"),
        (r#"{"kind":"note","part":"P","text":"t","colour":"red"}"#, "colour"),
        (r#"{"kind":"measure","part":"P","characteristic":"bore","value":"12,7"}"#, "value"),
        (r#"{"kind":"measure","part":"P","characteristic":"bore","value":12.7}"#, "value"),
        (r#"{"kind":"note","text":"t"}"#, "part"),
    ] {
        let body = json_lines(&[measure("P", "bore", "10.0")]) + line;
        tablet.call("POST", "/v1/patches", &body).is_problem(400, "bad-input", &["line 2", cause]);
        site.write("shift.jsonl", &body);
        site.run("record --data bay-2 shift.jsonl").fails(&["line 2"]);
    }
    tablet.call("POST", "/v1/patches", b"\xff\xfe").is_problem(400, "bad-input", &[]);
    tablet.call("POST", "/v1/orders", order("k", hold("P", "H-1"))).is_problem(400, "wrong-role", &[]);
    assert_eq!(history(&tablet), before);
    tablet.get("/v1/reading?part=P").is_problem(404, "no-such-part", &["P"]);
    // The refused files leave only a flag for each of their two values, since no plan judges those.
    let reading = loader.get("/v1/reading?part=P").json();
    assert_eq!(history(&loader)[0], 2);
    assert_eq!([&reading["measurements"], &reading["open_findings"]].map(Value::to_string), ["{}", "[]"]);
}

#[test]
fn a_bad_order_is_an_error_and_not_a_receipt() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    plant.accept("used", hold("P", "H-1"));
    let before = plant.status()["entries"].take();
    for (body, cause) in [
        ("{".to_owned(), "JSON"),
        ("[".repeat(100_000), ""),
        (order("k", json!({ "kind": "melt", "part": "P" })), "melt"),
        (order("k", json!({ "kind": "release", "part": "P", "urgent": true })), "urgent"),
    ] {
        plant.call("POST", "/v1/orders", body).is_problem(400, "bad-input", &[cause]);
    }
    plant.call("POST", "/v1/orders", order("used", hold("P", "H-2"))).is_problem(409, "key-reused", &[]);
    plant.call("POST", "/v1/patches", json_lines(&[note("P", "t")])).is_problem(400, "wrong-role", &[]);
    assert_eq!(plant.status()["entries"], before);
}

#[test]
fn a_bad_request_is_a_problem_too() {
    let site = Site::new();
    let tablet = site.tablet("bay-1", &[]);
    tablet.get("/v1/nothing").is_problem(404, "no-such-call", &["/v1/nothing"]);
    tablet.call("PUT", "/v1/status", "").is_problem(405, "wrong-method", &["PUT"]);
    for (target, cause) in [
        ("/v1/reading", "part"),
        ("/v1/reading?part=P&part=Q", "duplicate"),
        ("/v1/reading?part=%FF", "UTF-8"),
        ("/v1/reading?part=P&basis=yesterday", "basis"),
        ("/v1/reading?part=P&wait_ms=30001", "wait_ms"),
        ("/v1/trail?part=P&deep=true", "deep"),
        ("/v1/changes?after=somewhere", "cursor"),
        ("/v1/changes?limit=0", "limit"),
        ("/v1/photo?id=12", "hexadecimal"),
    ] {
        tablet.get(target).is_problem(400, "bad-input", &[cause]);
    }
    for body in ["{}", r#"{"all":true,"parts":[]}"#, r#"{"part":["P"]}"#, r#"{"parts":[""]}"#, r#"[["P"]]"#] {
        tablet.call("PUT", "/v1/worklist", body).is_problem(400, "bad-input", &[]);
    }
    tablet.call("POST", "/v1/sync", r#"{"peer":"no port"}"#).is_problem(400, "bad-input", &["HOST:PORT"]);
}

#[test]
fn a_body_past_the_limit_is_refused_in_a_way_that_its_sender_can_read() {
    let site = Site::new();
    let tablet = site.tablet("bay-1", &[]);
    let mut socket = TcpStream::connect(&tablet.api).unwrap();
    let token = &tablet.token;
    let head =
        format!("POST /v1/patches HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: 9000000000\r\n\r\n");
    socket.write_all(&[head.as_bytes(), &vec![b' '; 16 << 20]].concat()).unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 413") && answer.contains("too-large"), "{answer}");
}

fn suffix(packs: &[Pack]) -> Vec<u8> {
    let mut suffix = Vec::new();
    packs.iter().for_each(|pack| pack.append_to(&mut suffix));
    twinlaw_runtime::folder::suffix_file::holding(&suffix)
}

/// The same suffix, but its run says that it has schema 2. So small a frame is stored without compression.
fn with_unknown_schema(suffix: &[u8]) -> Vec<u8> {
    let start_of_run = [0x85, 5, 0x61, b'P'];
    let mut changed = suffix.to_vec();
    changed[suffix.windows(4).position(|bytes| bytes == start_of_run).unwrap() + 1] = 2;
    changed
}

#[test]
fn bad_history_is_refused_whole() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    tablet.record(&[measure("P", "bore", "10.0")]);
    site.run("send --data bay-1 --output shift").ok();
    let good = std::fs::read(site.path("shift")).unwrap();
    let mut changed = good.clone();
    *changed.last_mut().unwrap() ^= 1;

    site.run("enrol fleet --role tablet --name bay-2 --data bay-2").ok();
    let writer = DataFolder::open(&site.path("bay-2")).unwrap().identity().unwrap();
    let first = PackBuilder::after(&writer, None).seal(&writer, None, true).unwrap();
    let second = PackBuilder::default().seal(&writer, first.seal().map(Seal::tip), false).unwrap();
    let (mut forged, signature) = (suffix(&[first.clone(), second.clone()]), second.seal().unwrap().signature);
    let at = forged.windows(64).position(|bytes| bytes == signature).unwrap();
    forged[at] ^= 1;

    for (bytes, says) in [
        (changed, &["pack 1", "item"][..]),
        (forged, &["pack 2", "signature"]),
        (with_unknown_schema(&good), &["pack 1", "item 1", "unknown schema 2"]),
    ] {
        plant.call("POST", "/v1/receive", &bytes).is_problem(422, "refused", says);
        site.write("bad", bytes);
        site.run("receive --data lyon bad").fails(says);
    }
    let between_packs = suffix(&[first.clone(), second])[..suffix(&[first]).len()].to_vec();
    for (bytes, says) in [
        (between_packs, "cut short"),
        ([&good[..], &good[..]].concat(), "goes on past"),
        (Vec::new(), "twinlaw send"),
        (vec![b'x'; 30 << 20], "twinlaw send"),
    ] {
        site.write("bad", bytes);
        site.run("receive --data lyon bad").fails(&[says]);
    }
    assert_eq!(plant.status()["entries"], 0);
    assert_eq!(plant.get(&format!("/v1/chain?writer={}", writer.id())).json()["tips"], json!([]));
    assert!(site.run("status --data lyon").ok().contains("unknown schema 2"));
    assert_eq!(plant.call("POST", "/v1/receive", good).json()["entries"], 1);
}

#[test]
fn a_stranger_is_told_why_and_brings_nothing_in() {
    let (ours, theirs) = (Site::new(), Site::new());
    let (plant, stranger) = (ours.plant("lyon", &[]), theirs.tablet("bay-1", &[]));
    stranger.record(&[note("P", "from outside")]);
    stranger.sync(&plant).is_problem(502, "unreachable", &["another fleet", &ours.fleet_id[..12]]);
    theirs.run(&format!("send --data bay-1 --output {}", ours.path("shift").display())).ok();
    ours.run("receive --data lyon shift").fails(&["another fleet"]);

    TcpStream::connect(&plant.address).unwrap().write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    eventually("both were counted", || plant.get("/metrics").text().contains("handshakes_total 2").then_some(()));
    assert_eq!(plant.status()["entries"], 0);
}

#[test]
fn a_second_process_on_a_folder_changes_nothing() {
    let site = Site::new();
    let tablet = site.tablet("bay-1", &[]);
    let published = site.read("bay-1/node.json");
    site.run("serve --data bay-1").fails(&["bay-1", "in use by another process"]);
    site.run("enrol fleet --role tablet --name bay-2 --data bay-1").fails(&["already exists"]);
    site.run("init fleet").fails(&["already exists"]);
    assert_eq!(site.read("bay-1/node.json"), published);
    tablet.record(&[note("P", "still here")]);
}
