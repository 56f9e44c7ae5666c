//! What one work list costs a plant and a tablet, as real processes. See `contributing/benchmarks.md`.
//!
//! The first run in a folder makes the history. Each run then serves a copy of it to one tablet after another.
//! A tablet first hands over its own runs with no list, so the sync that is measured only fetches.

mod history;

use anyhow::{Result, ensure};
use clap::{Parser, Subcommand};
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use twinlaw_fleet::earlier::Earlier;
use twinlaw_fleet::keys::Keys;
use twinlaw_fleet::workload::{EPOCH_MS, Node, Part, Shape, Workload};
use twinlaw_fleet::{Launch, Process, copy_durably};
use twinlaw_history::{Item, seal_suffix};
use twinlaw_runtime::Roles;
use twinlaw_runtime::folder::DataFolder;
use twinlaw_runtime::{LaneRequest, Replica};
use twinlaw_store::Source;

#[derive(Parser)]
struct Args {
    /// The `twinlaw` program to measure
    binary: PathBuf,
    /// A folder for the history. It serves one kind of list, and needs up to 3.5 GB
    data: PathBuf,
    /// Tablets that sync. The first half only warm the plant's caches
    #[arg(long, default_value_t = 64)]
    tablets: u32,
    /// The first tablet fetches every list's parts. So the busy lanes are ready, as at a plant that saw them grow
    #[arg(long)]
    prepared: bool,
    #[command(subcommand)]
    lists: Lists,
}

#[derive(Clone, Copy, Subcommand)]
enum Lists {
    /// The reference shift's lists, this many seconds into the shift change
    Reference { second: u32 },
    /// Each writer has made one patch on each of these parts, and a list has one part in every `stride`
    Crowded { writers: u32, parts: u32, stride: u32 },
    /// Each part has a revision, five patches and an order, as before a working day, and a list has this many parts
    Short {
        listed: u32,
        /// A list has one part in so many
        stride: u32,
    },
}

/// What a tablet follows. Those that sync are the workload's idle ones, so the plant has nothing of theirs.
fn list(workload: &Workload, lists: Lists, tablet: u32) -> Vec<Part> {
    match lists {
        Lists::Reference { .. } => workload.worklist(1, tablet),
        Lists::Crowded { parts, stride, .. } => {
            (tablet % stride..parts).step_by(stride as usize).map(Part::Serial).collect()
        }
        Lists::Short { listed, stride } => (0..listed).map(|at| Part::Serial(at * stride + tablet % stride)).collect(),
    }
}

/// Gives a tablet the earlier history of the parts that it keeps from its last shift, and a run of its own on each.
fn prepare(workload: &Workload, plant: &Replica, tablet: &Replica, number: u32) -> Result<()> {
    let next = workload.worklist(1, number);
    let is_kept = |part: &Part| next.contains(part);
    let kept = workload.worklist(0, number).into_iter().filter(is_kept);
    let requests = Vec::from_iter(kept.map(|part| LaneRequest { part: part.to_string(), ..LaneRequest::default() }));
    let lanes = plant.excerpt(&plant.store().snapshot(), &requests)?.spool;
    tablet.admit(&[Arc::new(tablet.store().verify(lanes, Source::Peer)?)])?;
    let mut lines = Vec::new();
    for (_, patch) in workload.shift_patches(0, number).filter(|(part, _)| is_kept(part)) {
        serde_json::to_writer(&mut lines, &patch)?;
        lines.push(b'\n');
    }
    tablet.as_tablet().record(&lines, None, EPOCH_MS)?;
    Ok(tablet.as_tablet().seal(Vec::new()).map(drop)?)
}

fn make(workload: &Workload, args: &Args, tablets: &[u32], data: &Path) -> Result<()> {
    let keys = Keys::new(workload);
    let create =
        |node: Node| anyhow::Ok(DataFolder::create(&data.join(node.to_string()), &keys.node(node)?)?.open_replica()?);
    let plant = create(Node::Plant(0))?;
    let second = match args.lists {
        Lists::Reference { second } => second,
        Lists::Short { .. } => {
            Earlier::new(workload)?.make(2, |packs| history::admit(plant.store(), &[packs]))?;
            return tablets.iter().try_for_each(|tablet| create(Node::Tablet(*tablet)).map(drop));
        }
        Lists::Crowded { writers, parts, .. } => {
            let visits = Vec::from_iter((0..parts).map(|serial| (Part::Serial(serial), 1)));
            for writer in 0..writers {
                let (identity, runs) = history::measure(workload, writer, &visits, &history::Known::new())?;
                history::admit(
                    plant.store(),
                    &[seal_suffix(&identity, None, runs.into_iter().map(Item::Run), false)?],
                )?;
            }
            return tablets.iter().try_for_each(|tablet| create(Node::Tablet(*tablet)).map(drop));
        }
    };
    let listed: BTreeSet<_> = tablets.iter().flat_map(|tablet| list(workload, args.lists, *tablet)).collect();
    let mut earlier = Earlier::new(workload)?;
    let first_of =
        |lot: u32| Part::Serial((u64::from(lot) * u64::from(workload.shape.parts()) / u64::from(earlier.lots)) as u32);
    earlier.left_out =
        (0..earlier.lots).filter(|lot| listed.range(first_of(*lot)..first_of(lot + 1)).next().is_none()).collect();
    earlier.make(std::thread::available_parallelism()?.get(), |packs| history::admit(plant.store(), &[packs]))?;
    for tablet in tablets {
        prepare(workload, &plant, &create(Node::Tablet(*tablet))?, *tablet)?;
    }
    history::play(workload, plant.store(), &listed, second)
}

/// Of all its threads, also those that have ended.
fn cpu_ms(process: &Process) -> Result<f64> {
    // The id of a process's clock on Linux: see clock_getcpuclockid.
    let clock = !i32::try_from(process.pid())? << 3 | 2;
    Ok(Duration::from(nix::time::clock_gettime(nix::time::ClockId::from_raw(clock))?).as_secs_f64() * 1e3)
}

async fn start(args: &Args, node: Node, scratch: &Path) -> Result<Process> {
    let (from, data) =
        (DataFolder::open(&args.data.join("made").join(node.to_string()))?, scratch.join(node.to_string()));
    copy_durably(&from.store_path(), &DataFolder::create(&data, &from.identity()?)?.store_path())?;
    start_in(args, node, data, scratch).await
}

async fn start_in(args: &Args, node: Node, data: PathBuf, scratch: &Path) -> Result<Process> {
    let (binary, log, listen) = (args.binary.clone(), scratch.join("log"), Some("127.0.0.1:0".to_owned()));
    let patience = Duration::from_secs(120);
    Process::start(Launch {
        node,
        binary,
        data,
        log,
        listen,
        advertise: None,
        peers: Vec::new(),
        patience,
        options: Vec::new(),
        start_alone: matches!(node, Node::Plant(_)),
        environment: Vec::new(),
        cores: Default::default(),
    })
    .await
}

/// Waits until a process has had nothing to do for a while.
async fn settle(process: &Process, quiet: Duration) -> Result<()> {
    loop {
        let before_ms = cpu_ms(process)?;
        tokio::time::sleep(quiet).await;
        if cpu_ms(process)? < before_ms + 1.0 + quiet.as_secs_f64() * 6.0 {
            return Ok(());
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Args::parse();
    let shape = match args.lists {
        Lists::Short { .. } => "--plants 6 --tablets 300 --parts 200000 --earlier-patches 5 --earlier-orders 1",
        _ => "--reference",
    };
    let workload = Workload::new(Shape::from_flags(shape)?);
    let tablets = Vec::from_iter((workload.shape.tablets..).take(args.tablets as usize));
    if !args.data.join("made").exists() {
        fs::create_dir_all(&args.data)?;
        let draft = tempfile::tempdir_in(&args.data)?;
        make(&workload, &args, &tablets, draft.path())?;
        // A plant first catalogues its parts, which takes longer than all the rest of a run.
        let plant = start_in(&args, Node::Plant(0), draft.path().join(Node::Plant(0).to_string()), draft.path());
        settle(&plant.await?, Duration::from_secs(3)).await?;
        fs::rename(draft.keep(), args.data.join("made"))?;
    }
    let scratch = tempfile::tempdir_in(&args.data)?;
    let plant = start(&args, Node::Plant(0), scratch.path()).await?;
    // Each sync would otherwise wait two seconds for the plant to be in touch with a fleet.
    plant.api.found(true).await?;
    settle(&plant, Duration::from_secs(2)).await?;
    let (address, mut rows) = (plant.launch.listen.clone().unwrap_or_default(), Vec::new());
    for number in &tablets {
        let (tablet, parts) =
            (start(&args, Node::Tablet(*number), scratch.path()).await?, list(&workload, args.lists, *number));
        let all_lists =
            || Vec::from_iter(tablets.iter().flat_map(|it| list(&workload, args.lists, *it)).collect::<BTreeSet<_>>());
        let parts = if args.prepared && rows.is_empty() { all_lists() } else { parts };
        let before_ms = cpu_ms(&plant)?;
        tablet.api.sync(&address).await?;
        let handing_ms = cpu_ms(&plant)? - before_ms;
        // The plant goes on to catalogue what it was handed.
        settle(&plant, Duration::from_millis(100)).await?;
        tablet.api.follow(&parts).await?;
        let began = (Instant::now(), cpu_ms(&plant)?, cpu_ms(&tablet)?);
        let (synced, _) = tablet.api.sync(&address).await?;
        let (wall_ms, plant_ms, tablet_ms) =
            (began.0.elapsed().as_secs_f64() * 1e3, cpu_ms(&plant)? - began.1, cpu_ms(&tablet)? - began.2);
        let (entries, size_kb) = (synced.received as f64, synced.bytes_received as f64 / 1e3);
        let synced_ms = cpu_ms(&tablet)?;
        let log_kb = tablet.api.status().await?.log_bytes as f64 / 1e3;
        let status_ms = cpu_ms(&tablet)? - synced_ms;
        for part in parts.iter().step_by(parts.len().div_ceil(8)) {
            ensure!(
                tablet.api.reading(part, "").await? == plant.api.reading(part, "").await?,
                "{part} reads differently"
            );
        }
        let reading_ms = cpu_ms(&tablet)? - synced_ms - status_ms;
        rows.push([entries, size_kb, log_kb, plant_ms, tablet_ms, wall_ms, handing_ms, status_ms, reading_ms]);
    }
    let names = [
        "entries",
        "answer, kB",
        "tablet's log, kB",
        "plant's CPU, ms",
        "tablet's CPU, ms",
        "sync, ms",
        "plant's CPU, no list",
        "then a status, ms",
        "then 8 readings, ms",
    ];
    println!("{:>20} {:>9} {:>9} {:>9} {:>9}", "", "first", "median", "mean", "most");
    for (column, name) in names.into_iter().enumerate() {
        let mut values = Vec::from_iter(rows[rows.len() / 2..].iter().map(|row| row[column]));
        values.sort_by(f64::total_cmp);
        let (median, mean, most) =
            (values[values.len() / 2], values.iter().sum::<f64>() / values.len() as f64, values[values.len() - 1]);
        println!("{name:>20} {:9.1} {median:9.1} {mean:9.1} {most:9.1}", rows[0][column]);
    }
    Ok(())
}
