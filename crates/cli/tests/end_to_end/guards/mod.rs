//! Failing disks, broken and greedy peers, and overload. Only Linux lets a test see and limit another process.

mod bad_peers;
mod damage;
mod disk_calls;
mod failing_disk;
mod greedy_peers;
mod overload;
mod peer;
mod secrets;
mod stopped;
mod taken_files;

use crate::harness::{Node, note};
use serde_json::Value;

/// The most memory that the node's process has had so far.
fn peak_mib(node: &Node) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", node.pid().as_raw_pid())).unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    kib.unwrap().parse::<u64>().unwrap() >> 10
}

/// Notes of 1 KiB each, which do not compress.
fn noise(part: &str, count: usize) -> Vec<Value> {
    let text = || std::iter::repeat_with(fastrand::alphanumeric).take(1024).collect::<String>();
    (0..count).map(|_| note(part, &text())).collect()
}

/// Asserts that a patch gets from the tablet into the plant's trail.
#[track_caller]
fn assert_served(tablet: &Node, plant: &Node) {
    let id = tablet.record(&[note("served", "still")])["ids"][0].take();
    tablet.sync(plant).json();
    assert!(plant.get("/v1/trail?part=served").text().contains(id.as_str().unwrap()));
}

/// Lets this process open thousands of sockets.
fn raise_file_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}
