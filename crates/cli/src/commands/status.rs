//! How a node is doing, and whether its history is sound.

use super::{No, Target, entries, number};
use crate::client::Client;
use crate::output::{self, duration, fields, items, section, table, words};
use crate::progress;
use anyhow::{Result, ensure};
use serde_json::Value;
use std::time::{Duration, Instant};
use twinlaw_runtime::folder::DataFolder;

/// Show how a node is doing
#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    target: Target,
    /// First wait up to this long for the node to run and be ready
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
    /// Show each tablet's last contact, build, delivery and refusal, the longest silent first
    #[arg(long)]
    tablets: bool,
    /// Also list the tablets in this fleet's folder that have never called
    #[arg(long, value_name = "FLEET", requires = "tablets")]
    fleet: Option<std::path::PathBuf>,
}

impl Status {
    pub fn run(self) -> Result<()> {
        if let Some(seconds) = self.wait {
            let deadline = Instant::now() + Duration::from_secs(seconds.into());
            // Even `--wait 0` gives a node that runs a moment to answer.
            let left = || deadline.saturating_duration_since(Instant::now()).max(Duration::from_secs(1));
            while !Client::find(&self.target.data)?.is_some_and(|node| node.is_ready(left()).unwrap_or(false)) {
                ensure!(Instant::now() < deadline, "no node was ready at {} in time", self.target.data.display());
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        let (node, format) = (self.target.connect()?, self.target.format);
        match self.tablets {
            true => super::tablets::list(&node, self.fleet.as_deref(), format),
            false => format.print_answer(node.get("/v1/status"), describe_status).map(drop),
        }
    }
}

fn describe_status(status: &Value) -> Vec<String> {
    let text = |name: &str| words(&status[name]);
    let said_if = |name: &str, remark: &str| if status[name] == true { remark.to_owned() } else { String::new() };
    let count = |name: &str| if number(&status[name]) > 0 { text(name) } else { String::new() };
    let (archive, budget) = (&status["archive"], &status["budget"]);
    let [used, allowed] = ["used_bytes", "budget_bytes"].map(|name| output::size(number(&budget[name])));
    let log = output::size(number(&status["log_bytes"]).saturating_sub(number(&archive["floor_bytes"])));
    let index = output::size(number(&status["index_bytes"]));
    let state = if status["ready"] == true { "ready" } else { "catching up" };
    let delivery = match number(&status["unsent"]) {
        _ if status["role"] != "tablet" => String::new(),
        0 => "all that was saved here is held by a plant".into(),
        _ => format!("{} saved here, and not yet held by a plant", entries(&status["unsent"])),
    };
    let keepers = match text("keepers") {
        none if none.is_empty() && status["role"] == "plant" => {
            "none, so each receipt is on this plant alone at first".into()
        }
        names => names,
    };
    let days = status["disk_days_left"].as_f64().map(|days| format!(" for {days} days")).unwrap_or_default();
    let free = status["disk_free_bytes"].as_u64().map(|bytes| format!(", {} free{days}", output::size(bytes)));
    let [median, p99, max] = ["median_ms", "p99_ms", "max_ms"].map(|name| duration(number(&status["catch_up"][name])));
    let catch_ups = match number(&status["catch_up"]["count"]) {
        0 => String::new(),
        count => format!("{count}; the latest took {median} at the median, {p99} at p99 and {max} at most"),
    };
    let summary = output::facts([
        ("node", format!("{} {}, {state}", text("role"), text("name"))),
        ("version", format!("{}, peer protocol {}", text("version"), text("protocol"))),
        (
            "upgrade",
            if status["finalised"] == false {
                "not finalised, so this node can be rolled back".into()
            } else {
                String::new()
            },
        ),
        ("not ready", text("waiting_for")),
        ("started alone", said_if("start_alone", "it did not wait for its keepers")),
        ("releases", said_if("releases_stopped", "stopped: this build cannot read the fleet's schema")),
        ("does not count yet, and awaits", text("joining_awaits")),
        ("counting", text("counting_problem")),
        ("releases wait to hear from", text("out_of_touch_with")),
        ("fleet", text("fleet")),
        ("writer", text("writer")),
        ("history", format!("{}, hash {}", entries(&status["entries"]), text("history_hash"))),
        ("disk", format!("{log} of log, {index} of indexes{}", free.unwrap_or_default())),
        ("disk problem", text("disk_problem")),
        ("budget", if budget.is_null() { String::new() } else { format!("{used} of {allowed} used") }),
        ("over budget", words(&budget["over"])),
        ("archive", describe_archive(archive)),
        ("archive stalled", words(&archive["stalled"])),
        ("keys used twice", words(&archive["reused_keys"])),
        (
            "bad copies in archives",
            archive["bad_copies"].as_u64().filter(|it| *it > 0).map(|it| it.to_string()).unwrap_or_default(),
        ),
        ("syncs", catch_ups),
        ("delivery", delivery),
        ("not admitted", text("problem")),
        ("site", text("site")),
        ("counted", text("counted_plants")),
        ("keepers", keepers),
        ("orders waiting", count("orders_waiting")),
        ("suffixes to fetch", count("queued")),
        ("suffixes that some plant lacks", count("spreading")),
        ("suffixes on the shelf", count("shelved")),
        ("photos to fetch", count("photos_missing")),
        ("photos to archive", count("photos_unarchived")),
    ]);
    let list = |name: &'static str| items(&status[name]).iter();
    [
        summary,
        section("peers", table(list("peers").map(describe_peer))),
        section(
            "archives",
            table(items(&archive["places"]).iter().map(|it| [words(&it["place"]), words(&it["problem"])])),
        ),
        section("deferred", table(list("deferred").map(describe_deferred))),
        section("stranded", table(list("stranded").map(describe_stranded))),
        section("refusals", table(list("refusals").map(describe_refusal))),
        section("forks", table(list("forks").map(|fork| [words(&fork["name"]), fields(fork, &["name"])]))),
        section("damage", list("damage").map(words)),
        section("recovered from", describe_recovery(&status["recovery"])),
    ]
    .concat()
}

fn describe_archive(archive: &Value) -> String {
    let [era, floor] = ["era", "floor_era"].map(|name| number(&archive[name]));
    let [store, budget, rest] =
        ["store_bytes", "budget_bytes", "unarchived_bytes"].map(|it| output::size(number(&archive[it])));
    let dropped = if floor == 0 { "nothing dropped".to_owned() } else { format!("dropped up to era {floor}") };
    let line = || format!("{era} eras and {rest} of later log, {dropped}, {store} used of {budget}");
    archive.is_object().then(line).unwrap_or_default()
}

fn describe_recovery(recovery: &Value) -> Vec<String> {
    let count = |name: &str| recovery[name].as_u64().filter(|count| *count > 0);
    let found = [
        count("torn_bytes").map(|bytes| format!("{bytes} bytes at the end of the log were never acknowledged")),
        count("repaired_bits").map(|bits| output::counted(bits, "flipped bit", "flipped bits")),
    ];
    let lines = ["losses", "journal"].into_iter().flat_map(|name| items(&recovery[name])).map(words);
    found.into_iter().flatten().chain(lines).collect()
}

fn describe_peer(peer: &Value) -> [String; 6] {
    let state = match (peer["connected"] == true, peer["level"] == true) {
        (false, _) => "not connected",
        (true, false) => "connected",
        (true, true) => "level",
    };
    let state = match peer["behind_s"].as_f64().filter(|seconds| *seconds > 0.0) {
        Some(seconds) if number(&peer["behind_entries"]) == 0 => {
            format!("{state}, behind by {}", duration((seconds * 1e3) as u64))
        }
        Some(seconds) => {
            format!("{state}, behind by {} and {}", entries(&peer["behind_entries"]), duration((seconds * 1e3) as u64))
        }
        None if state == "connected" => format!("connected, last heard {} ago", duration(number(&peer["silent_ms"]))),
        None => state.into(),
    };
    let [name, role, address, problem] = ["name", "role", "address", "problem"].map(|field| words(&peer[field]));
    let round_trip = peer["round_trip_ms"].as_u64().map(|ms| format!("{ms} ms")).unwrap_or_default();
    [name, role, address, state, round_trip, problem]
}

fn describe_deferred(suffix: &Value) -> [String; 4] {
    let mut waited = format!("has waited {} s for {}", number(&suffix["waited_ms"]) / 1000, words(&suffix["missing"]));
    let awaited: Vec<_> = suffix["awaits"].as_array().into_iter().flatten().map(words).collect();
    if !awaited.is_empty() {
        waited += &format!(", and awaits {}", awaited.join(", "));
    }
    [words(&suffix["writer"]), entries(&suffix["entries"]), waited, format!("id {}", words(&suffix["id"]))]
}

fn describe_stranded(suffix: &Value) -> [String; 4] {
    let mut row = describe_deferred(suffix);
    row[2] += &format!(". If no tablet has that, `twinlaw adopt --name {}` shows the rest", row[0]);
    row
}

fn describe_refusal(refusal: &Value) -> [String; 3] {
    let direction = if refusal["by_peer"] == true { "by" } else { "from" };
    let whose = format!("{direction} {}", refusal["peer"].as_str().unwrap_or("a file"));
    [whose, output::counted(number(&refusal["count"]), "time", "times"), words(&refusal["reason"])]
}

/// Check the whole history again from the log, with no caches. It needs no running node
#[derive(clap::Args)]
pub struct Verify {
    #[command(flatten)]
    target: Target,
}

impl Verify {
    pub fn run(self) -> Result<()> {
        let report = match Client::find(&self.target.data)? {
            Some(node) => {
                self.target.format.checked(progress::of_job(&node, || node.post("/v1/verify", "")))?.json()?
            }
            None => {
                let folder = DataFolder::open(&self.target.data)?;
                serde_json::to_value(progress::here(|report| folder.verify_stopped(report))?)?
            }
        };
        self.target.format.print(&report, describe_verification)?;
        if is_sound(&report) { Ok(()) } else { Err(No("the history is not sound".into()).into()) }
    }
}

fn is_sound(report: &Value) -> bool {
    report["fault_count"] == 0 && report["false_receipt_count"] == 0
}

fn describe_verification(report: &Value) -> Vec<String> {
    let checked = ["packs", "runs", "entries", "lanes", "receipts"].map(|name| format!("{name} {}", report[name]));
    let verdict = if is_sound(report) { "sound" } else { "NOT sound" };
    let list = |title: &str, name: &str| {
        let listed = items(&report[format!("{name}s")]).iter().map(words);
        section(&format!("{title}: {}", report[format!("{name}_count")]), listed)
    };
    [
        vec![format!("{verdict}: {}", checked.join(", "))],
        list("faults", "fault"),
        list("false receipts", "false_receipt"),
        list("receipts that name a lane not held here", "unchecked_receipt"),
        section("lost before", items(&report["losses"]).iter().map(words)),
    ]
    .concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stranded_suffix_names_the_command_that_shows_it() {
        let lines = describe_status(&serde_json::json!({"stranded": [{"writer": "bay-1", "missing": "entry 1"}]}));
        assert!(lines.iter().any(|line| line.contains("twinlaw adopt --name bay-1")), "{lines:?}");
    }
}
