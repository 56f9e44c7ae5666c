//! Long trails, graphs and the list of writers.

use crate::harness::{Site, eventually, hold, measure, note};
use serde_json::{Value, json};

#[test]
fn a_trail_in_pages_is_the_whole_trail() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    for name in ["bay-1", "bay-2", "bay-3"] {
        let tablet = site.tablet(name, &[]);
        tablet.record(&vec![measure("P", "bore", "1.5"); 1500]);
        tablet.sync(&plant).json();
    }
    let whole = plant.get("/v1/trail?part=P&limit=4500");
    assert!(whole.body.len() > 1 << 20, "it is sent in pieces");
    assert_eq!(whole.headers["content-length"], whole.body.len().to_string(), "or a cut one could look whole");
    assert_eq!(plant.get("/v1/trail?part=P&after=1&limit=4400").text().lines().count(), 4400);
    let (mut paged, mut after) = (String::new(), "0".to_owned());
    // Three entries have each height, so pages end in the middle of one.
    loop {
        let page = plant.get(&format!("/v1/trail?part=P&after={after}&limit=1000"));
        let Some(last) = page.text().lines().last() else { break };
        let last: Value = serde_json::from_str(last).unwrap();
        after = format!("{}:{}", last["height"], last["id"].as_str().unwrap());
        paged += page.text();
    }
    assert_eq!(paged.lines().count(), 4500);
    assert!(paged == whole.text());
    assert_eq!(plant.get("/v1/trail?part=P&after=1499").text().lines().count(), 3);

    for (target, says) in [
        ("trail?part=P&after=high", "height"),
        ("trail?part=P&after=3:abc", "id"),
        ("trail?part=P&limit=0", "limit"),
        ("trail?part=P&skip=1", "skip"),
        ("reading?part=P&limit=1", "limit"),
        ("graph?part=P&after=1", "after"),
        ("graph?part=P&limit=1001", "1000"),
    ] {
        plant.get(&format!("/v1/{target}")).is_problem(400, "bad-input", &[says]);
    }
}

#[test]
fn a_graph_has_a_row_for_each_run() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    plant.accept("k", hold("P", "H-1"));
    site.run("follow --data bay-1 P").ok();
    tablet.sync(&plant).json();
    let flag = json!({ "kind": "flag", "part": "P", "code": "burr", "text": "at the bore" });
    tablet.record(&[measure("P", "bore", "1.5"), flag, measure("P", "bore", "1.6"), note("P", "done")]);

    let graph = tablet.get("/v1/graph?part=P").json();
    let shown =
        |row: usize| ["name", "kinds", "open_findings", "parents", "children"].map(|it| &graph["runs"][row][it]);
    assert_eq!(json!(shown(0)), json!(["bay-1", { "flag": 1, "measure": 2, "note": 1 }, 1, [1], 0]));
    assert_eq!(json!(shown(1)), json!(["lyon", { "receipt": 1, "submission": 1 }, 0, [], 1]));
    let older = tablet.call("POST", "/v1/graph", r#"{"part":"P","skip":1,"limit":5}"#).json();
    assert_eq!(older, json!({ "rows": 2, "runs": [graph["runs"][1]] }));
    tablet.get("/v1/graph?part=Q").is_problem(404, "no-such-part", &["Q"]);
}

#[test]
fn a_plant_knows_when_each_tablet_last_delivered() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    for text in ["first", "second"] {
        let before_ms = plant.get("/v1/writers").json()["now_ms"].as_i64();
        tablet.record(&[note("P", text)]);
        tablet.sync(&plant).json();
        let listed = eventually("a witness of this suffix", || {
            let listed = plant.get("/v1/writers").json()["writers"][1].clone();
            (listed["witness"]["at_ms"].as_i64() >= before_ms).then_some(listed)
        });
        assert_eq!(
            json!([listed["name"], listed["witness"]["by"], listed["revoked"]]),
            json!(["bay-1", "lyon", false])
        );
    }
}
