//! Tokens, and what a terminal is shown.

use crate::harness::{Node, Site, eventually, hold, json_lines, note, order, revise};
use rustix::process::{Signal, kill_process};
use serde_json::json;
use std::io::{Read, Write};
use std::net::TcpStream;

#[test]
fn named_tokens_come_and_go_while_the_node_runs() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    let add = |arguments: &str| site.run(&format!("token add --data lyon {arguments}")).ok().trim().to_owned();
    let (writer, reader) = (add("erp"), add("dashboard --read-only"));
    let call = |token: &str, method, target, body: &str| {
        plant.call_with(method, target, &[("Authorization", &format!("Bearer {token}"))], body.as_bytes())
    };
    let held = order("k", hold("P", "H-1"));

    call("guess", "GET", "/v1/status", "").is_problem(401, "unauthorized", &[]);
    call(&reader, "POST", "/v1/orders", &held).is_problem(403, "forbidden", &["dashboard", "read-only"]);
    assert_eq!(call(&writer, "POST", "/v1/orders", &held).json()["verdict"], "accepted");
    assert!(call(&reader, "POST", "/v1/trail", r#"{"part":"P"}"#).text().contains(r#""token":"erp""#));
    let backup = json!({ "path": site.path("copy") }).to_string();
    call(&writer, "POST", "/v1/backup", &backup).is_problem(403, "forbidden", &["owner"]);

    site.run("token add --data lyon erp").fails(&["already"]);
    site.run("token remove --data lyon erp").ok();
    call(&writer, "GET", "/v1/status", "").is_problem(401, "unauthorized", &[]);
    assert_eq!(site.run("token list --data lyon").ok(), "dashboard  read-only\n");
}

#[test]
fn a_token_that_can_read_may_ask_for_some_of_the_work() {
    let site = Site::new();
    let tablet = site.tablet("bay", &[]);
    let bearer = format!("Bearer {}", site.run("token add --data bay screen --read-only").ok().trim());
    let work = tablet.call_with("POST", "/v1/work", &[("Authorization", &bearer)], br#"{"parts":["P"]}"#);
    assert_eq!(work.json()["parts"][0]["part"], "P");
}

#[test]
fn removing_a_token_frees_the_places_of_its_stalled_tables() {
    let site = Site::new();
    let tablet = site.tablet("bay", &[]);
    let flag = |n| json!({ "kind": "flag", "part": format!("P{n}"), "code": "burr", "text": "x".repeat(2_000) });
    tablet.record(&Vec::from_iter((0..20_000).map(flag)));
    let token = site.run("token add --data bay analyst --read-only").ok();
    let _stalled = [(); 4].map(|()| {
        let mut socket = TcpStream::connect(&tablet.api).unwrap();
        let call = "GET /v1/table?table=findings&format=csv HTTP/1.1";
        write!(socket, "{call}\r\nAuthorization: Bearer {}\r\n\r\n", token.trim()).unwrap();
        socket.read_exact(&mut [0; 12]).unwrap();
        socket
    });
    let status = || tablet.get("/v1/table?table=findings&format=csv&prefix=Q").status;
    assert_eq!(status(), 503);
    site.run("token remove --data bay analyst").ok();
    eventually("a place is free", || (status() == 200).then_some(()));
}

/// Sends a call's head, and returns once the node has taken its token and asks for the body.
fn begin(node: &Node, token: &str, call: &str, body: &str) -> TcpStream {
    let mut socket = TcpStream::connect(&node.api).unwrap();
    let fields = format!("Content-Length: {}\r\nExpect: 100-continue\r\nConnection: close", body.len());
    write!(socket, "{call} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n{fields}\r\n\r\n").unwrap();
    let mut go_on = [0; 25];
    socket.read_exact(&mut go_on).unwrap();
    assert_eq!(&go_on, b"HTTP/1.1 100 Continue\r\n\r\n");
    socket
}

#[track_caller]
fn assert_removed(socket: TcpStream) {
    let answer = std::io::read_to_string(socket).unwrap();
    assert!(answer.starts_with("HTTP/1.1 401") && answer.contains("has been removed"), "{answer}");
}

#[test]
fn a_call_that_began_before_its_token_was_removed_does_nothing() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    for (name, node, call, body) in [
        ("lyon", &plant, "POST /v1/orders", order("k", hold("P", "H-1"))),
        ("lyon", &plant, "POST /v1/receive", "a file".into()),
        ("bay-1", &tablet, "POST /v1/patches", json_lines(&[note("P", "late")])),
        ("bay-1", &tablet, "PUT /v1/worklist", r#"{"all":true}"#.into()),
    ] {
        let mut socket = begin(node, site.run(&format!("token add --data {name} erp")).ok().trim(), call, &body);
        site.run(&format!("token remove --data {name} erp")).ok();
        socket.write_all(body.as_bytes()).unwrap();
        assert_removed(socket);
        assert_eq!(node.status()["entries"], 0);
    }

    let body = r#"{"part":"P","wait_ms":30000}"#;
    let mut socket = begin(&plant, site.run("token add --data lyon erp").ok().trim(), "POST /v1/reading", body);
    socket.write_all(body.as_bytes()).unwrap();
    eventually("it waited", || plant.get("/metrics").text().contains("waiting_requests 1").then_some(()));
    site.run("token remove --data lyon erp").ok();
    plant.accept("k", hold("P", "H-1"));
    assert_removed(socket);
}

#[test]
fn an_order_that_waits_gets_no_receipt_once_its_token_is_removed() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let others = [site.plant("graz", &[&lyon]), site.plant("oslo", &[&lyon])];
    lyon.accept("plan", revise("P"));
    others.iter().for_each(|other| other.await_status("P", "in-work"));
    others.iter().for_each(|other| kill_process(other.pid(), Signal::STOP).unwrap());
    eventually("lyon was out of touch", || (lyon.status()["out_of_touch_with"] != json!([])).then_some(()));

    let mut plan = revise("P");
    plan["characteristics"] = json!([]);
    let body = json!({ "key": "k", "by": "erp", "steps": [plan, { "kind": "release", "part": "P" }] }).to_string();
    let mut socket = begin(&lyon, site.run("token add --data lyon erp").ok().trim(), "POST /v1/orders", &body);
    socket.write_all(body.as_bytes()).unwrap();
    eventually("the release waited", || (lyon.status()["orders_waiting"] == 1).then_some(()));
    site.run("token remove --data lyon erp").ok();
    others.iter().for_each(|other| kill_process(other.pid(), Signal::CONT).unwrap());
    assert_removed(socket);
    assert_eq!(lyon.reading("P")["entries"], 2);
}

#[test]
fn a_restored_token_works_only_once_it_is_resumed() {
    let site = Site::new();
    site.run("enrol fleet --role tablet --name bay-1 --data bay-1").ok();
    let bearer = format!("Bearer {}", site.run("token add --data bay-1 erp").ok().trim());
    site.run("backup --data bay-1 --output monday").ok();
    assert!(site.run("restore monday --data again").stderr.contains(r#"token "erp" is suspended"#));
    assert_eq!(site.run("token list --data again").ok(), "erp  read-write, suspended\n");
    let tablet = site.serve("again", "");
    let call = || tablet.call_with("GET", "/v1/status", &[("Authorization", &bearer)], b"");
    call().is_problem(401, "unauthorized", &["token resume"]);
    site.run("token resume --data again erp").ok();
    assert_eq!(call().status, 200);
}

#[test]
fn a_restore_does_not_bring_back_the_owners_token() {
    let site = Site::new();
    site.run("enrol fleet --role tablet --name bay-1 --data bay-1").ok();
    site.run("backup --data bay-1 --output monday").ok();
    assert!(site.path("monday/data/key").exists() && !site.path("monday/data/api-token").exists());
    let restored = site.run("restore monday --data again");
    let tablet = site.serve("again", "");
    let call = |folder: &str| {
        let bearer = format!("Bearer {}", site.read(&format!("{folder}/api-token")).trim());
        tablet.call_with("GET", "/v1/status", &[("Authorization", &bearer)], b"").status
    };
    assert_eq!((call("bay-1"), call("again")), (401, 200));
    assert!(restored.stderr.contains("the owner's token is new"));
}

#[test]
fn waiting_for_a_paused_node_ends_in_time() {
    let site = Site::new();
    let tablet = site.tablet("bay-1", &[]);
    kill_process(tablet.pid(), Signal::STOP).unwrap();
    site.run("status --data bay-1 --wait 1").fails(&["in time"]);
}

#[test]
fn a_token_for_some_kinds_of_step_can_write_nothing_else() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    let bearer = format!("Bearer {}", site.run("token add --data lyon line --may hold,lift").ok().trim());
    let post = |target, body: String| plant.call_with("POST", target, &[("Authorization", &bearer)], body.as_bytes());
    let (lift, release) =
        (json!({"kind": "lift", "part": "P", "hold": "H-1"}), json!({"kind": "release", "part": "P"}));

    assert_eq!(post("/v1/orders", order("k1", hold("P", "H-1"))).json()["verdict"], "accepted");
    // A large order is parsed on another thread.
    for padding in [0, 1 << 20] {
        let both = json!({ "key": "k2", "by": "quality", "steps": [lift, release] }).to_string() + &" ".repeat(padding);
        post("/v1/orders", both).is_problem(403, "forbidden", &["steps[1]", "release", "line", "hold, lift"]);
    }
    assert_eq!(post("/v1/reading", r#"{"part":"P"}"#.into()).json()["entries"], 2);
    assert_eq!(post("/v1/orders", order("k2", lift)).json()["verdict"], "accepted");
    for target in ["/v1/receive", "/v1/sync", "/v1/patches", "/v1/adopt", "/v1/found", "/v1/retire"] {
        post(target, "{}".into()).is_problem(403, "forbidden", &["hold, lift"]);
    }
    assert_eq!(site.run("token list --data lyon").ok(), "line  some-steps  hold, lift\n");
    assert_eq!(site.run("token add --data lyon typo --may hodl").code, Some(2));
}

#[test]
fn logs_are_structured_and_hold_no_secret() {
    let site = Site::new();
    site.run("enrol fleet --role plant --name lyon --data lyon").ok();
    let plant = site.serve("lyon", "--json --log trace");
    plant.accept("k", hold("P", "H-1"));
    plant.stop();
    let log = site.read("lyon.log");
    let events: Vec<serde_json::Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(events.iter().any(|event| event["route"] == "/v1/orders" && event["status"] == 200));
    assert_eq!(events.last().unwrap()["message"], "stopped");
    assert!(!log.contains(site.read("lyon/api-token").trim()) && !log.contains(site.read("lyon/key").trim()));
}

#[test]
fn users_text_cannot_steer_a_terminal_or_fake_a_line() {
    let site = Site::new();
    let tablet = site.tablet("bay-1", &[]);
    let text = "\u{1b}[2J\u{9b}31m\u{202e}\nstatus  released";
    let flag = json!({ "kind": "flag", "part": "P", "code": text, "text": text });
    let measure = json!({ "kind": "measure", "part": "P", "characteristic": text, "value": "1" });
    tablet.record(&[flag, measure, note("P", text), json!({ "kind": "tag", "part": "P", "tag": text })]);
    let unknown = site.run_with_input("record --data bay-1 -", &json!({ "kind": text, "part": "P" }).to_string());
    for printed in [site.run("read --data bay-1 P").ok(), site.run("trail --data bay-1 P").ok(), unknown.stderr] {
        assert!(printed.contains("[2J") && !printed.contains(['\u{1b}', '\u{9b}', '\u{202e}']), "{printed}");
        assert!(!printed.contains("\nstatus  released"), "{printed}");
    }
}

#[test]
fn a_closed_pipe_ends_a_command_quietly() {
    let site = Site::new();
    let tablet = site.tablet("bay-1", &[]);
    tablet.record(&vec![note("P", "a line of the trail"); 5000]);
    let mut trail = site.command("trail --data bay-1 P").spawn().unwrap();
    trail.stdout.take().unwrap().read_exact(&mut [0; 10]).unwrap();
    let output = trail.wait_with_output().unwrap();
    assert_eq!((output.status.code(), output.stderr), (Some(141), Vec::new()));
}

#[test]
fn a_token_for_the_metrics_gets_403_from_every_other_call() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    let bearer = format!("Bearer {}", site.run("token add --data lyon prometheus --metrics-only").ok().trim());
    let call = |method: &str, target: &str| plant.call_with(method, target, &[("Authorization", &bearer)], b"");
    assert!(call("GET", "/metrics").text().contains("twinlaw_ready 1"));
    let described = plant.get("/openapi.json").json();
    let paths = described["paths"].as_object().unwrap();
    assert!(paths.len() > 20);
    for (path, calls) in paths.iter().filter(|(path, _)| !["/metrics", "/health", "/"].contains(&path.as_str())) {
        for method in calls.as_object().unwrap().keys().filter(|key| *key != "parameters") {
            call(&method.to_uppercase(), path).is_problem(403, "forbidden", &["prometheus", "/metrics"]);
        }
    }
    assert_eq!(site.run("token list --data lyon").ok(), "prometheus  metrics-only\n");
    site.run("token remove --data lyon prometheus").ok();
    call("GET", "/metrics").is_problem(401, "unauthorized", &[]);
}
