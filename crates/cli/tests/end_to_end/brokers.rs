//! Plants that can only dial out.

use crate::harness::{Node, Site, converge, eventually, hold, revise};
use serde_json::json;
use std::net::TcpListener;

/// Each advertises a port of this test's, which takes connections and never answers, as a firewall does not.
fn serve_behind_nat(site: &Site, name: &str, wall: &TcpListener, brokers: &[&Node]) -> Node {
    let peers = String::from_iter(brokers.iter().map(|broker| format!(" --peer {}", broker.address)));
    site.serve(name, &format!("--advertise {}{peers}", wall.local_addr().unwrap()))
}

fn linked_plants(node: &Node) -> usize {
    node.status()["peers"].as_array().unwrap().iter().filter(|peer| peer["connected"] == true).count()
}

#[test]
fn plants_that_can_only_dial_out_start_release_and_restart_through_either_broker() {
    let (site, names) = (Site::new(), ["graz", "turin", "ghent", "porto"]);
    let lyon = site.plant("lyon", &[]);
    let derby = site.plant("derby", &[&lyon]);
    let walls = names.map(|_| TcpListener::bind("127.0.0.1:0").unwrap());
    let mut plants = Vec::new();
    for (name, wall) in names.iter().zip(&walls) {
        site.run(&format!("enrol fleet --role plant --name {name} --data {name}")).ok();
        plants.push(serve_behind_nat(&site, name, wall, &[&lyon, &derby]));
    }
    eventually("all were linked", || plants.iter().all(|plant| linked_plants(plant) == 5).then_some(()));
    assert!(plants[0].accept("hold", hold("Q", "H-1"))["copies"].as_u64() >= Some(2));

    // The broker that is left is only one of the five others, so both a start and a release must hear from those behind NAT.
    drop((lyon, plants.remove(0)));
    let graz =
        site.serve(names[0], &format!("--advertise {} --peer {}", walls[0].local_addr().unwrap(), derby.address));
    let mut without_lines = revise("P");
    without_lines["characteristics"] = json!([]);
    graz.accept("revise", without_lines);
    graz.accept("release", json!({"kind": "release", "part": "P"}));
    converge(&[&derby, &graz, &plants[0], &plants[1], &plants[2]]);
    assert_eq!(plants[2].reading("P")["status"], "released");
}
