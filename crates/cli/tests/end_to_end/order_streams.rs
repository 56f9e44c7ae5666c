//! Many orders in one call, and `twinlaw order` with a file of them.

use crate::harness::{Node, Site, hold, json_lines, order};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

fn keyed(key: impl ToString, step: Value) -> Value {
    json!({ "key": key.to_string(), "by": "quality", "steps": [step] })
}

fn plan(part: &str) -> Value {
    json!({ "kind": "revise", "part": part, "revision": "A", "characteristics": [] })
}

fn release(part: &str) -> Value {
    json!({ "kind": "release", "part": part })
}

fn parsed(lines: &str) -> Vec<Value> {
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn stream(plant: &Node, orders: &[Value]) -> Vec<Value> {
    parsed(plant.call("POST", "/v1/order-stream", json_lines(orders)).text())
}

/// The reason of a rejection, "accepted", or a problem's code.
fn gists(answers: &[Value]) -> Vec<&str> {
    let fields = answers.iter().map(|it| [&it["problem"]["code"], &it["receipt"]["reason"], &it["receipt"]["verdict"]]);
    fields.map(|fields| fields.into_iter().find_map(Value::as_str).unwrap()).collect()
}

#[test]
fn each_line_of_a_file_gets_its_own_answer_and_the_file_can_be_sent_again() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    let [first, reused, rejected, last] =
        [("a", hold("P", "H")), ("a", hold("Q", "H")), ("b", release("P")), ("c", plan("P"))]
            .map(|(key, it)| order(key, it));
    site.write("orders.jsonl", format!("\u{feff}{first}\r\n\r\n{{\"key\":\n{reused}\n{rejected}\n{last}"));
    let ran = site.run("order --data lyon orders.jsonl --json");
    let answers = parsed(&ran.stdout);
    assert_eq!(gists(&answers), ["accepted", "bad-input", "key-reused", "open-hold", "accepted"]);
    assert_eq!(Vec::from_iter(answers.iter().map(|it| it["line"].as_u64().unwrap())), [1, 3, 4, 5, 6]);
    ran.fails(&["2 lines got an error", "line 1: part \"P\" had no history"]);
    assert_eq!(plant.call("POST", "/v1/orders", &first).json(), answers[0]["receipt"]);
    assert_eq!(parsed(&site.run("order --data lyon orders.jsonl --json").stdout), answers);

    let ran = site.run_with_input("order --data lyon --lines -", &format!("{first}\n{rejected}\n"));
    let shown = "line 2: rejected: the part has an open hold (open-hold)\n1 order accepted, 1 rejected\n";
    assert_eq!((ran.code, &*ran.stdout), (Some(3), shown));
    site.run_with_input("order --data lyon --lines -", &format!("{first}\n{last}\n")).ok();
    plant.accept("lift", json!({ "kind": "lift", "part": "P", "hold": "H" }));
    let ran = site.run_with_input("order --data lyon --lines -", &first);
    assert!(ran.code == Some(3) && ran.stdout.contains("has been lifted"), "{ran:?}");
    site.run_with_input("order --data lyon -", &format!("{first}\n{last}\n")).fails(&["--lines"]);
    site.run_with_input("order --data lyon --lines -", "\n").fails(&["no orders"]);
}

#[test]
fn no_line_passes_one_that_was_refused_for_now_on_a_part_that_it_names_or_reads() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    let install = json!({ "kind": "install", "part": "bolt", "assembly": "pump" });
    let steps = [
        plan("bolt"),
        plan("pump"),
        install,
        release("bolt"),
        hold("bolt", "H"),
        release("bolt"),
        release("pump"),
        plan("nut"),
    ];
    let mut orders = Vec::from_iter(steps.into_iter().enumerate().map(|(key, step)| keyed(key, step)));
    orders[4]["min_copies"] = 3.into();
    let (answers, (ok, refused)) = (stream(&plant, &orders), ("accepted", "too-few-copies"));
    assert_eq!(gists(&answers), [ok, ok, ok, ok, refused, refused, refused, ok]);
    assert!(answers[5]["problem"]["detail"].as_str().unwrap().contains("after line 5"));
    orders[4]["min_copies"] = 1.into();
    assert_eq!(gists(&stream(&plant, &orders))[4..7], [ok, "open-hold", "component-not-released"]);
}

#[test]
fn a_release_waits_for_earlier_lines_on_its_components_and_for_recalls() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    // A large order is decided later than the small ones that came with it.
    let large = |step| json!([step, { "kind": "void", "part": "other", "gauge": "G", "text": "x".repeat(100_000) }]);
    let mut heat = plan("nut");
    heat["fields"] = json!({ "heat": "H-9" });
    let install = json!({ "kind": "install", "part": "bolt", "assembly": "pump" });
    let recall = json!({ "kind": "recall", "having": { "heat": "H-9" }, "text": "cracks" });
    let orders = [
        json!([plan("bolt"), plan("pump"), install, heat]),
        large(release("bolt")),
        json!([release("pump")]),
        large(recall),
        json!([release("nut")]),
    ];
    let orders =
        orders.iter().enumerate().map(|(key, steps)| json!({ "key": key.to_string(), "by": "q", "steps": steps }));
    let answers = stream(&plant, &Vec::from_iter(orders));
    assert_eq!(gists(&answers), ["accepted", "accepted", "accepted", "accepted", "open-hold"]);
}

#[test]
fn a_stream_that_is_broken_off_again_and_again_ends_as_if_it_had_been_sent_once() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    let round = |number: usize| {
        let (part, reference) = (format!("P{}", number % 37), format!("H{number}"));
        let lift = json!({ "kind": "lift", "part": part, "hold": reference });
        [plan(&part), hold(&part, &reference), release(&part), lift, release(&part)]
    };
    let orders = Vec::from_iter((0..1_000).flat_map(round).enumerate().map(|(key, step)| keyed(key, step)));
    for sent_lines in [900, 2_000, 4_000] {
        let (mut socket, body) = (TcpStream::connect(&plant.api).unwrap(), json_lines(&orders[..sent_lines]));
        let head = format!("POST /v1/order-stream HTTP/1.1\r\nAuthorization: Bearer {}", plant.token);
        write!(socket, "{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
        let awaited = format!("\"line\":{},", sent_lines / 2);
        assert!(BufReader::new(socket).lines().any(|line| line.unwrap().contains(&awaited)));
    }
    let answers = stream(&plant, &orders);
    assert_eq!(gists(&answers), ["accepted", "accepted", "open-hold", "accepted", "accepted"].repeat(1_000));
    assert_eq!(plant.reading("P36")["entries"], 2 * 5 * 27);
}

#[test]
fn each_line_is_held_to_its_tokens_steps_and_a_tablet_takes_no_stream() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    let orders = json_lines(&[keyed("a", plan("P")), keyed("b", hold("P", "H"))]);
    let with = |options: &str| {
        let token = format!("Bearer {}", site.run(&format!("token add --data lyon {options}")).ok().trim());
        plant.call_with("POST", "/v1/order-stream", &[("Authorization", &token)], orders.as_bytes())
    };
    assert_eq!(gists(&parsed(with("line --may hold").text())), ["forbidden", "accepted"]);
    with("screen --read-only").is_problem(403, "forbidden", &["read-only"]);
    tablet.call("POST", "/v1/order-stream", &orders).is_problem(400, "wrong-role", &["plant"]);
}
