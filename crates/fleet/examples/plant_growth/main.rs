//! What the largest plant's work costs as a shift change goes on, with no network and no waiting. See
//! `journal/earlier-figures.md`.
//!
//! The first run in a folder records on a tape what the rest of the fleet sends. Later runs play that tape into a new
//! copy of the plant. The fleet's ticks build on the plant's own, so a receipt that differs by a byte fails the run.

mod fleet;
mod node;
mod plant;

use anyhow::Result;
use clap::Parser;
use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use twinlaw_fleet::earlier::Earlier;
use twinlaw_fleet::workload::{Shape, Workload};

#[cfg(target_os = "linux")]
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The plant ticks once in each step, and then hears what the others did in it.
const STEP_US: i64 = 20_000;

#[derive(Parser)]
struct Args {
    /// A folder for the earlier history and the tape, best in memory. It serves one shape.
    data: PathBuf,
    /// Stop playing after this second
    #[arg(long)]
    until_s: Option<u32>,
    /// After playing, time one hold on this many ordinary parts
    #[arg(long)]
    hold_parts: Option<u32>,
    #[command(flatten)]
    shape: Shape,
}

fn write_step(tape: &mut impl Write, suffixes: &[Vec<u8>]) -> Result<()> {
    tape.write_all(&u32::try_from(suffixes.len())?.to_le_bytes())?;
    for suffix in suffixes {
        tape.write_all(&u32::try_from(suffix.len())?.to_le_bytes())?;
        tape.write_all(suffix)?;
    }
    Ok(())
}

fn read_step(tape: &mut impl Read) -> Result<Vec<Vec<u8>>> {
    fn length(tape: &mut impl Read) -> Result<usize> {
        let mut word = [0; 4];
        tape.read_exact(&mut word)?;
        Ok(u32::from_le_bytes(word) as usize)
    }
    let suffix = |tape: &mut _| {
        let mut bytes = vec![0; length(tape)?];
        Read::read_exact(tape, &mut bytes)?;
        Ok(bytes)
    };
    (0..length(tape)?).map(|_| suffix(tape)).collect()
}

fn record(workload: &Workload, earlier: &Path, tape: &Path) -> Result<()> {
    let mut plant = plant::Plant::new(workload, earlier)?;
    let mut written = BufWriter::new(File::create(tape.with_extension("partial"))?);
    std::thread::scope(|scope| {
        let mut fleet = fleet::Fleet::new(workload, earlier, scope)?;
        let mut ticks = Vec::new();
        for step in 0..i64::from(workload.shape.duration_s) * 1_000_000 / STEP_US {
            let sent;
            (ticks, sent) = std::thread::scope(|scope| {
                let others = scope.spawn(|| fleet.step(step * STEP_US, &ticks));
                anyhow::Ok((plant.tick(step * STEP_US)?, others.join().expect("the fleet panicked")?))
            })?;
            plant.hear(step * STEP_US, &sent)?;
            write_step(&mut written, &sent)?;
        }
        anyhow::Ok(())
    })?;
    written.flush()?;
    Ok(fs::rename(tape.with_extension("partial"), tape)?)
}

fn main() -> Result<()> {
    let Args { data, until_s, hold_parts, shape } = Args::parse();
    shape.check()?;
    let (workload, earlier, tape) = (Workload::new(shape), data.join("earlier"), data.join("tape"));
    if !earlier.exists() {
        fs::create_dir_all(&data)?;
        let made = tempfile::tempdir_in(&data)?;
        Earlier::new(&workload)?.fill_store(made.path(), std::thread::available_parallelism()?.get(), |_| Ok(()))?;
        fs::rename(made.keep(), &earlier)?;
    }
    if !tape.exists() {
        return record(&workload, &earlier, &tape);
    }
    let (mut plant, mut tape) = (plant::Plant::new(&workload, &earlier)?, BufReader::new(File::open(tape)?));
    for step in 0..i64::from(until_s.unwrap_or(workload.shape.duration_s)) * 1_000_000 / STEP_US {
        plant.tick(step * STEP_US)?;
        plant.hear(step * STEP_US, &read_step(&mut tape)?)?;
    }
    hold_parts.map_or(Ok(()), |parts| plant.wide_hold(parts))
}
