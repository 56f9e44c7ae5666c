//! `twinlaw demo` and `twinlaw fleet` on real processes. Every host is a loopback address of this machine.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::NamedTempFile;

const PATIENCE: Duration = Duration::from_secs(120);

/// A command that runs in `folder` and keeps its temporary files there. It is killed when dropped, and its standard
/// error is shown only if the test fails.
struct Running(Child, NamedTempFile);

impl Running {
    fn start(folder: &Path, words: &str) -> Running {
        let mut command = Command::new(env!("CARGO_BIN_EXE_twinlaw"));
        command.args(words.split_whitespace()).current_dir(folder).env("TMPDIR", folder);
        let log = NamedTempFile::new().unwrap();
        Running(command.stdout(Stdio::piped()).stderr(log.reopen().unwrap()).spawn().unwrap(), log)
    }

    /// Whether it succeeded, and its standard output.
    fn finish(mut self) -> (bool, String) {
        let output = std::io::read_to_string(self.0.stdout.take().unwrap()).unwrap();
        (self.0.wait().unwrap().success(), output)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
        eprint!("{}", fs::read_to_string(&self.1).unwrap_or_default());
    }
}

fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "never: {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn node_pid(data: &Path) -> Option<u64> {
    serde_json::from_slice::<Value>(&fs::read(data.join("node.json")).ok()?).ok()?["pid"].as_u64()
}

/// A process that has ended has no command line, even before it is reaped.
fn has_ended(pid: u64) -> Option<()> {
    fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default().is_empty().then_some(())
}

#[test]
fn the_demo_ends_with_an_escape_and_leaves_nothing_behind() {
    let folder = tempfile::tempdir().unwrap();
    let (passed, output) = Running::start(folder.path(), "demo --plants 2 --tablets 3 --patches 1000").finish();
    assert!(passed, "{output}");
    assert!(output.contains("All 3000 acknowledged patches and 840 orders were read back"), "{output}");
    assert!(output.contains("read it as: escape"), "{output}");
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}

#[test]
#[cfg(target_os = "linux")]
fn an_interrupted_or_killed_run_leaves_no_node_and_no_file() {
    for signal in [Signal::INT, Signal::KILL] {
        let folder = tempfile::tempdir().unwrap();
        let run = Running::start(folder.path(), "fleet --plants 1 --tablets 1 --patches 500 --duration-s 100");
        let pids = eventually("both nodes run", || {
            let data = folder.path().read_dir().ok()?.next()?.ok()?.path().join("data");
            Some([node_pid(&data.join("plant-00"))?, node_pid(&data.join("tablet-0000"))?])
        });
        kill_process(Pid::from_child(&run.0), signal).unwrap();
        assert!(!run.finish().0);
        pids.into_iter().for_each(|pid| eventually("the node ends", || has_ended(pid)));
        eventually("the folder goes", || folder.path().read_dir().unwrap().next().is_none().then_some(()));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn three_hosts_pass_though_one_is_killed_and_started_again() {
    let folder = tempfile::tempdir().unwrap();
    let start = |words: &str| Running::start(folder.path(), words);
    fs::write(folder.path().join("hosts"), "127.0.0.1 a plants\n127.0.0.2 b plants\n127.0.0.3 a tablets\n").unwrap();
    let is_free = |port: u32| {
        [("127.0.0.1", port), ("127.0.0.2", port + 1), ("127.0.0.1", port + 2)]
            .map(|(ip, port)| TcpListener::bind((ip, port as u16)).is_ok())
    };
    let port = (10_000 + std::process::id() % 3_000 * 2..16_380).find(|&port| is_free(port) == [true; 3]).unwrap();
    // A plant that runs in a copy gets its seat back only from a majority, so the first host has two plants.
    let shape = "--plants 3 --tablets 4 --trickle-tablets 1 --patches 1000 --order-rate 100 --duration-s 4";
    let plan = format!("fleet plan --hosts hosts --output plan --first-port {port} --patience-s 120 {shape}");
    assert!(start(&plan).finish().0);

    // The first host plays in the folder that it prepared, and the others in copies.
    let kept = |host: u32| format!("--plan plan --host 127.0.0.{host} --data kept-{host}");
    let share = |host: u32| match host {
        1 => kept(1),
        _ => format!("--plan plan --host 127.0.0.{host} --data data-{host} --prepared kept-{host}"),
    };
    let serving = [1, 2].map(|host| start(&format!("fleet prepare {}", kept(host))));
    assert!(start(&format!("fleet prepare {}", kept(3))).finish().0);
    for host in serving {
        kill_process(Pid::from_child(&host.0), Signal::TERM).unwrap();
        assert!(host.finish().0);
    }

    let start_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
    let run = |host: u32| start(&format!("fleet run {} --start {start_s} --records records/{host}", share(host)));
    let [first, doomed, tablets] = [1, 2, 3].map(run);
    let journal = || fs::read_to_string(folder.path().join("data-2/journal.jsonl")).ok();
    eventually("the host has receipts", || journal().filter(|text| text.matches("answered").count() > 40));
    let pid = node_pid(&folder.path().join("data-2/plant-01")).unwrap();
    drop(doomed);
    eventually("its plant ends", || has_ended(pid));
    for host in [run(2), first, tablets] {
        assert!(host.finish().0);
    }

    let report = "fleet report --plan plan --records records --json --plot plot.svg";
    let (passed, output) = start(report).finish();
    assert!(passed && output.contains(r#""wrong":[]"#) && output.contains("catch_up_p99"), "{output}");
    assert!(fs::read_to_string(folder.path().join("plot.svg")).unwrap().contains("<polyline"));

    fs::remove_dir_all(folder.path().join("records/2")).unwrap();
    let (passed, output) = start(report).finish();
    assert!(!passed && output.contains("127.0.0.2 did not finish"), "{output}");
}

fn figure(report: &Value, key: &str) -> f64 {
    report["figures"].as_array().unwrap().iter().find(|figure| figure["key"] == key).unwrap()["value"].as_f64().unwrap()
}

#[test]
#[cfg(target_os = "linux")]
fn a_run_on_one_machine_imitates_distance_a_split_and_a_lost_plant() {
    let folder = tempfile::tempdir().unwrap();
    let shape = "--plants 6 --tablets 6 --patches 1000 --order-rate 50 --duration-s 8";
    let words = format!("fleet {shape} --sites 3 --split-s 1 3 --kill-s 5 6 --records records --json");
    let (passed, output) = Running::start(folder.path(), &words).finish();
    assert!(passed, "{output}");
    let report: Value = serde_json::from_str(&output).unwrap();
    // Only lower bounds, which no slow machine can break: each hold has a plant that is 105 ms away.
    assert!(figure(&report, "hold_p50") >= 0.105, "{output}");
    assert!(figure(&report, "converged") > 0.0 && figure(&report, "lost_catch_up_max") >= 0.105, "{output}");
    // With the split said to be at another time, the holds that it held up are timed too.
    let words = "fleet report --plan records/plan.json --records records --split-s 900 901 --json";
    let report: Value = serde_json::from_str(&Running::start(folder.path(), words).finish().1).unwrap();
    assert!(figure(&report, "hold_p99") >= 1.5, "{report}");
}

#[test]
#[cfg(target_os = "linux")]
fn a_run_is_right_beside_a_sick_plant_and_through_a_rolling_upgrade() {
    let shape = "--plants 4 --tablets 4 --patches 1000 --order-rate 50 --duration-s 8 --json";
    let upgrade = format!("--unfinalised --upgrade-from {}", env!("CARGO_BIN_EXE_twinlaw"));
    for (more, says) in [("--hang-s 1 5 --slow-line-s 6 7", "answers again"), (&upgrade, "plant-03 has stopped")] {
        let folder = tempfile::tempdir().unwrap();
        let running = Running::start(folder.path(), &format!("fleet {shape} {more}"));
        let log = running.1.reopen().unwrap();
        let ((passed, output), log) = (running.finish(), std::io::read_to_string(log).unwrap());
        assert!(passed && log.contains(says), "{log}{output}");
    }
}

#[test]
fn runs_with_other_rates_start_from_one_prepared_folder() {
    let folder = tempfile::tempdir().unwrap();
    let run = |more: &str| {
        let words = format!("fleet --plants 2 --patches 500 --order-rate 20 --duration-s 2 {more}");
        let running = Running::start(folder.path(), &words);
        let log = running.1.reopen().unwrap();
        (running.finish().0, std::io::read_to_string(log).unwrap())
    };
    let (passed, log) = run("--tablets 2 --prepared kept --data played");
    assert!(passed && log.contains("of earlier history"), "{log}");
    let (passed, log) = run("--tablets 2 --prepared kept --rate-factor 2 --storm");
    assert!(passed && !log.contains("of earlier history"), "{log}");
    for (more, cause) in [("--tablets 3 --prepared kept", "differs"), ("--tablets 2 --prepared played", "was played")] {
        let (passed, log) = run(more);
        assert!(!passed && log.contains(cause), "{log}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_destroyed_site_loses_no_shift_and_no_order_with_two_sites() {
    let folder = tempfile::tempdir().unwrap();
    let shape = "--plants 6 --tablets 12 --patches 1000 --order-rate 100 --duration-s 8";
    let words = format!("fleet {shape} --sites 3 --destroy-s 4 --data data --json");
    let (passed, output) = Running::start(folder.path(), &words).finish();
    assert!(passed, "{output}");
    assert!(figure(&serde_json::from_str(&output).unwrap(), "displaced_max") >= 0.105, "{output}");
    let is_there = |plant| folder.path().join(format!("data/plant-0{plant}")).exists();
    assert_eq!([0, 1, 2].map(is_there), [false, false, true]);
}

/// The working day's shapes at a size that a test can afford. No plant is pinned, so that few cores will do.
const SMALL_DAY: &str = "--tablets 6 --patches 1000 --parts 1000 --order-rate 50 --duration-s 6 --trickle-tablets 2 \
    --file-rows --notes 2 --photos 2 --photo-bytes 50000 --disk-budget 32MiB";

#[test]
fn plants_with_archives_start_from_a_prepared_folder() {
    let folder = tempfile::tempdir().unwrap();
    for _ in 0..2 {
        let words = format!("fleet --plants 4 {SMALL_DAY} --earlier-patches 500 --prepared kept");
        let (passed, output) = Running::start(folder.path(), &words).finish();
        let has = |text: &str| output.contains(text);
        assert!(
            passed && has("lag of eras") && has("a photo is at two sites, or archived") && has("bytes of the photos"),
            "{output}"
        );
    }
}

#[test]
#[cfg(target_os = "linux")]
fn the_rough_day_pauses_and_restarts_its_plants_and_times_the_others() {
    let folder = tempfile::tempdir().unwrap();
    // With --reference, plants are not pinned.
    let words = format!("fleet --reference --rough-day --plants 6 --sites 3 {SMALL_DAY} --json");
    let (passed, output) = Running::start(folder.path(), &words).finish();
    assert!(passed, "{output}");
    let report: Value = serde_json::from_str(&output).unwrap();
    let has_lost = |key: &str| [0, 1, 2, 3, 4].map(|n| report["plants"][format!("plant-0{n}")][key].as_u64() > Some(0));
    assert_eq!(has_lost("paused_us"), [false, true, true, false, false], "{output}");
    assert_eq!(has_lost("down_us"), [false, false, false, true, false], "{output}");
    assert!(figure(&report, "left_out_plants") >= 5.0, "{output}");
}

#[test]
#[cfg(target_os = "linux")]
fn a_run_whose_plant_hangs_ends_and_reports_what_was_left_open() {
    let folder = tempfile::tempdir().unwrap();
    let shape = "--plants 3 --tablets 3 --patches 500 --order-rate 50 --duration-s 10";
    let run = Running::start(folder.path(), &format!("fleet {shape} --overtime-s 1 --data data --json"));
    let journal = || fs::read_to_string(folder.path().join("data/journal.jsonl")).ok();
    eventually("the run has receipts", || journal().filter(|text| text.contains("answered")));
    let pid = node_pid(&folder.path().join("data/plant-02")).unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::STOP).unwrap();
    let (passed, output) = run.finish();
    assert!(!passed && output.contains("had not caught up 1 s after") && output.contains("lower bounds"), "{output}");
    assert!(figure(&serde_json::from_str(&output).unwrap(), "unanswered") > 0.0, "{output}");
    eventually("the plant ends", || has_ended(pid));
}

#[test]
fn nodes_run_the_program_that_is_given() {
    let folder = tempfile::tempdir().unwrap();
    let running = Running::start(folder.path(), "fleet --plants 1 --tablets 0 --node-program ./no-such-build");
    let log = running.1.reopen().unwrap();
    assert!(!running.finish().0 && std::io::read_to_string(log).unwrap().contains("cannot start ./no-such-build"));
}
