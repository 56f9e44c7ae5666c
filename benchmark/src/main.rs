//! Imports the same shifts into twinlaw, Loro, Yrs and SQLite, each on one core. `README.md` has the method.

mod crdt;
mod frames;
mod loro_doc;
mod sqlite;
mod system;
mod workload;
mod yrs_doc;

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rustix::thread::{CpuSet, sched_getaffinity};

use system::SYSTEMS;

/// The CRDT libraries allocate a great deal, and are faster with this than with the system's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Args {
    /// Runs every system in turn, checks what each has stored, and prints their rates
    Compare(Comparison),
    /// One system's import, in a process of its own. It prints the seconds that this took.
    #[command(hide = true)]
    Import { system: usize, input: PathBuf, store: PathBuf },
}

#[derive(clap::Args)]
struct Comparison {
    /// The folder of twinlaw's release build
    #[arg(long)]
    build: PathBuf,
    /// Where the stores are made and removed again. It must be on a real disk.
    #[arg(long, default_value = "/var/tmp")]
    folder: PathBuf,
    /// The patches to import, in millions. Yrs needs 500 MiB of memory for each.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    millions: u32,
    /// How often each system imports them
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
}

/// Of the cores that this process may use, the first is for every import, and the rest are for twinlaw's tablets.
fn cores() -> Result<(String, String)> {
    let allowed = sched_getaffinity(None)?;
    let cores: Vec<_> =
        (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).map(|core| core.to_string()).collect();
    ensure!(cores.len() >= 2, "no core is left for the tablets");
    Ok((cores[0].clone(), cores[1..].join(",")))
}

/// Runs a program to its end, and returns what it printed.
fn output(command: &mut Command) -> Result<String> {
    let output = command.stderr(Stdio::inherit()).output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed");
    Ok(String::from_utf8(output.stdout)?)
}

impl Comparison {
    fn plant_import(&self, scratch: &Path) -> Result<Command> {
        let (core, others) = cores()?;
        let mut command = Command::new(self.build.join("examples/plant_import"));
        command.args(["tablets", &self.millions.to_string()]).arg(scratch);
        command.args(["--cores", &core, "--other-cores", &others]);
        command.arg("--binary").arg(self.build.join("twinlaw"));
        Ok(command)
    }

    /// Patches a second. `plant_import` reads every part back, and fails if a value differs.
    fn twinlaw_rate(&self, scratch: &Path) -> Result<f64> {
        let line = output(self.plant_import(scratch)?.args(["--runs", "1", "--check", "all"]))?;
        let rate = line.split(", ").find_map(|figure| figure.strip_suffix("/s"));
        Ok(rate.with_context(|| format!("{line:?} has no rate"))?.parse()?)
    }

    /// Patches a second, in the faster of two imports in a row. On a virtual machine, memory that no process has used
    /// lately is slow to touch, which can make the first take three times as long.
    fn other_rate(&self, system: usize, scratch: &Path, shifts: &[workload::Shift]) -> Result<f64> {
        let (stores, mut seconds) = ([tempfile::tempdir_in(scratch)?, tempfile::tempdir_in(scratch)?], f64::MAX);
        for store in &stores {
            let mut import = Command::new("taskset");
            import.args(["-c", &cores()?.0]).arg(std::env::current_exe()?);
            import.args(["import", &system.to_string()]).arg(input_path(scratch, system)).arg(store.path());
            seconds = seconds.min(output(&mut import)?.trim().parse()?);
        }
        for store in &stores {
            system::check(SYSTEMS[system].1, store.path(), shifts).context(SYSTEMS[system].0)?;
        }
        Ok(f64::from(self.millions) * 1e6 / seconds)
    }

    fn run(&self) -> Result<()> {
        let scratch = tempfile::tempdir_in(&self.folder)?;
        let (scratch, csv) = (scratch.path(), scratch.path().join("shifts.csv"));
        output(self.plant_import(scratch)?.args(["--runs", "0", "--csv"]).arg(&csv))?;
        let shifts = workload::read(&csv)?;
        fs::remove_file(csv)?;
        for system in 0..SYSTEMS.len() {
            write_input(system, scratch, &shifts)?;
        }
        let (mut ours, mut others) = (Vec::new(), SYSTEMS.map(|_| Vec::new()));
        for round in 1..=self.rounds {
            eprintln!("round {round} of {}", self.rounds);
            ours.push(self.twinlaw_rate(scratch)?);
            for (system, rates) in others.iter_mut().enumerate() {
                rates.push(self.other_rate(system, scratch, &shifts)?);
            }
        }
        report(ours, others);
        Ok(())
    }
}

fn input_path(scratch: &Path, system: usize) -> PathBuf {
    scratch.join(format!("input-{system}"))
}

/// The file is synced, so that no import has to wait for its pages.
fn write_input(system: usize, scratch: &Path, shifts: &[workload::Shift]) -> Result<()> {
    let mut input = Vec::new();
    for (tablet, shift) in (0..).zip(shifts) {
        frames::push(&mut input, "shift", &SYSTEMS[system].1.encode(tablet, shift)?);
    }
    let mut file = File::create(input_path(scratch, system))?;
    file.write_all(&input)?;
    Ok(file.sync_all()?)
}

/// Prints one system's row, and returns its median.
fn print_row(name: &str, mut rates: Vec<f64>) -> f64 {
    rates.sort_by(f64::total_cmp);
    let (last, median) = (rates.len() - 1, rates[(rates.len() - 1) / 2].midpoint(rates[rates.len() / 2]));
    println!("{name:<32} {:.2} ({:.2} to {:.2})", median / 1e6, rates[0] / 1e6, rates[last] / 1e6);
    median
}

fn report(ours: Vec<f64>, others: [Vec<f64>; SYSTEMS.len()]) {
    println!("Million patches a second: the median of {} rounds, and their range", ours.len());
    let ours = print_row("twinlaw", ours);
    let medians = SYSTEMS.iter().zip(others).map(|((name, _), rates)| (print_row(name, rates), name));
    let (fastest, name) = medians.max_by(|a, b| a.0.total_cmp(&b.0)).expect("there are other systems");
    println!("twinlaw imports {:.2} times as fast as the fastest other ({name}).", ours / fastest);
}

fn main() -> Result<()> {
    match Args::parse() {
        Args::Compare(comparison) => comparison.run(),
        Args::Import { system, input, store } => {
            let shifts: Vec<_> = frames::split(&fs::read(input)?).map(|(_, shift)| shift.to_vec()).collect();
            println!("{}", SYSTEMS[system].1.import(&shifts, &store)?.as_secs_f64());
            Ok(())
        }
    }
}
