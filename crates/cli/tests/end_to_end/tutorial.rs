//! Runs the tutorial and the guides as they are printed: the `sh` blocks in one shell, each held to the `text` block after it.

use crate::harness::eventually;
use rustix::process::{Pid, Signal, kill_process_group};
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

const END_OF_BLOCK: &str = "-- end of block --\n";

/// Each block of commands with its output, which is empty if none is shown.
fn blocks(page: &str) -> Vec<(&str, &str)> {
    let mut blocks = Vec::new();
    for fenced in page.split("```").skip(1).step_by(2) {
        match (fenced.split_once('\n').unwrap(), blocks.last_mut()) {
            (("sh", commands), _) => blocks.push((commands, "")),
            (("text", output), Some((_, shown @ ""))) => *shown = output,
            _ => panic!("a block that would not be checked: {fenced}"),
        }
    }
    blocks
}

/// `…` stands for one or more hexadecimal digits.
fn matches(shown: &str, output: &str) -> bool {
    let Some((start, shown)) = shown.split_once('…') else { return shown == output };
    let Some(output) = output.strip_prefix(start) else { return false };
    let rest = output.trim_start_matches(|c: char| c.is_ascii_hexdigit());
    rest.len() < output.len() && matches(shown, rest)
}

/// Takes the nodes that it started with it.
struct Shell(Child);

impl Drop for Shell {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.0), Signal::KILL);
    }
}

fn page(name: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs").join(name)).unwrap()
}

#[test]
fn the_tutorial_runs_as_printed() {
    run_as_printed(&blocks(&page("tutorial.md")));
}

#[test]
fn the_inspectors_guide_runs_as_printed() {
    run_guide("inspecting.md", 2);
}

#[test]
fn the_quality_engineers_guide_runs_as_printed() {
    run_guide("orders.md", 1);
}

/// A guide goes on from the tutorial's first sections. The tutorial's last block then stops the nodes.
fn run_guide(name: &str, sections: usize) {
    let (tutorial, guide) = (page("tutorial.md"), page(name));
    let tutorial = blocks(&tutorial);
    run_as_printed(&[&tutorial[..sections], &blocks(&guide), &tutorial[tutorial.len() - 1..]].concat());
}

fn run_as_printed(blocks: &[(&str, &str)]) {
    // The tutorial names a port, so two runs on one machine take turns.
    let turn = File::open(std::env::temp_dir()).unwrap();
    turn.lock().unwrap();

    let script: String =
        blocks.iter().map(|(commands, _)| format!("{commands}printf '%s' '{END_OF_BLOCK}'\n")).collect();
    let (folder, log) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let programs = Path::new(env!("CARGO_BIN_EXE_twinlaw")).parent().unwrap();
    let mut shell = Command::new("bash");
    shell.args(["-euo", "pipefail", "-c", &script]).current_dir(&folder).process_group(0);
    shell.env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap())).stdin(Stdio::null());
    shell.stdout(log.as_file().try_clone().unwrap()).stderr(log.as_file().try_clone().unwrap());
    let mut shell = Shell(shell.spawn().unwrap());
    let status = eventually("the tutorial ended", || shell.0.try_wait().unwrap());

    let printed = fs::read_to_string(&log).unwrap();
    assert!(status.success(), "{printed}");
    let outputs: Vec<_> = printed.split_terminator(END_OF_BLOCK).collect();
    assert!(outputs.len() == blocks.len() && blocks.len() > 5, "{printed}");
    for ((commands, shown), output) in blocks.iter().zip(outputs) {
        assert!(matches(shown, output), "{commands}\nprinted\n{output}\nand not\n{shown}");
    }
}

#[test]
fn other_output_would_be_noticed() {
    assert!(matches("tick …\n", "tick 0a1b\n"));
    assert!(
        ["tick \n", "tick none\n", "tick 0a\nmore\n", "tock 0a\n"].iter().all(|output| !matches("tick …\n", output))
    );
}
