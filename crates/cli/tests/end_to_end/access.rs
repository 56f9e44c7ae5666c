//! Tokens, and what a terminal is shown.

use crate::harness::{Site, hold, note, order};
use serde_json::json;
use std::io::Read;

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
    for target in ["/v1/receive", "/v1/sync", "/v1/patches", "/v1/adopt", "/v1/retire"] {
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
