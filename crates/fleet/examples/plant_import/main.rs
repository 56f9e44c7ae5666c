//! Times a plant's durable, verified import through its socket, with its process held to the given cores. Every node
//! is a `twinlaw serve`. It needs Linux and `taskset`. See `contributing/benchmarks.md`.

mod shifts;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use shifts::{Checked, SHIFT_PATCHES, Shifts};
use std::fs;
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};
use twinlaw_fleet::earlier::Earlier;
use twinlaw_fleet::keys::Keys;
use twinlaw_fleet::workload::{Node, Shape, Workload};
use twinlaw_fleet::{Launch, Process, copy_durably};
use twinlaw_history::Pack;
use twinlaw_runtime::folder::DataFolder;
use twinlaw_store::{Options, Outcome, RealDisk, Source, Store};

const PLANTS: u32 = 40;
/// Neither has written anything.
const SENDER: Node = Node::Plant(PLANTS);
const RECEIVER: Node = Node::Plant(PLANTS + 1);
const SYNCS_AT_ONCE: usize = 8;
const COMPARED_PARTS: u32 = 500;
const POLL: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(1_800);

#[derive(Parser)]
struct Args {
    load: Load,
    /// Entries to import, in millions
    millions: u32,
    /// Where histories are kept between runs
    folder: PathBuf,
    #[arg(long, default_value = "target/release/twinlaw")]
    binary: PathBuf,
    /// The receiving plant's cores, as `taskset` takes them
    #[arg(long, default_value = "0")]
    cores: String,
    /// The cores of everything else
    #[arg(long, default_value = "2-7")]
    other_cores: String,
    /// With `tablets`: the plant starts with this many million patches, of other tablets on other parts
    #[arg(long, default_value_t = 0)]
    held_millions: u32,
    /// With 0, it only makes the history
    #[arg(long, default_value_t = 3)]
    runs: u32,
    /// The parts of each shift that are read back after the clock has stopped
    #[arg(long, default_value = "first-and-last")]
    check: Checked,
    /// Also writes the shifts' measurements to this file, for other systems to import
    #[arg(long)]
    csv: Option<PathBuf>,
}

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum Load {
    /// Each tablet connects and hands over its shift: 125 patches on each of 400 new parts
    Tablets,
    /// The same shifts from another plant, on parts that each have an earlier entry
    Shifts,
    /// From another plant, each patch on another part and with an earlier entry as parent
    Scattered,
    /// An empty plant fetches the reference history, with hundreds of orders in a tick
    History,
    /// The same with two orders in a tick, as live plants write it
    LiveHistory,
}

/// Holds this thread, and the processes that it starts from now on, to `cores`.
fn pin(cores: &str) -> Result<()> {
    let pinned = Command::new("taskset").args(["-pc", cores, &std::process::id().to_string()]).output()?;
    ensure!(pinned.status.success(), "taskset: {}", String::from_utf8_lossy(&pinned.stderr));
    Ok(())
}

/// Signatures are left for the receiver to check.
fn admit(store: &Store, packs: &[Pack]) -> Result<()> {
    ensure!(store.admit(&store.verify_packs(packs, Source::Own)?)?.0 == Outcome::Ready, "a suffix was not admitted");
    while store.needs_maintenance() {
        store.maintain()?;
    }
    Ok(())
}

struct Bench<'a> {
    args: &'a Args,
    workload: &'a Workload,
    shifts: Option<Shifts<'a>>,
    /// Has the stores that the sender and the receiver start from.
    stores: PathBuf,
}

impl Bench<'_> {
    fn make_stores(&self) -> Result<()> {
        let draft = tempfile::tempdir_in(&self.args.folder)?;
        let [sender, receiver] = [SENDER, RECEIVER].map(|node| draft.path().join(node.to_string()));
        let options = Options::plant(Keys::new(self.workload).root.fleet(), fastrand::u64(..));
        let is_held = matches!(self.args.load, Load::Tablets);
        let store = Store::open(Arc::new(RealDisk::open(if is_held { &receiver } else { &sender })?), options)?;
        if let Some(shifts) = self.shifts.as_ref().filter(|_| is_held) {
            let held = Shifts { count: self.args.held_millions * (1_000_000 / SHIFT_PATCHES), ..*shifts };
            held.each(|shift| admit(&store, &held.packs(shifts.count + shift, false)?))?;
        } else if let Some(shifts) = &self.shifts {
            shifts.each(|shift| admit(&store, &shifts.packs(shift, true)?))?;
            copy_durably(&sender, &receiver)?;
            shifts.each(|shift| admit(&store, &shifts.packs(shift, false)?))?;
        } else {
            let mut earlier = Earlier::new(self.workload)?;
            if let Load::LiveHistory = self.args.load {
                earlier.tick_orders = 2;
            }
            let (lots, made) = std::sync::mpsc::sync_channel::<Vec<Pack>>(8);
            std::thread::scope(|scope| {
                let admitter = scope.spawn(|| made.into_iter().try_for_each(|packs| admit(&store, &packs)));
                let making = earlier.make(8, move |packs| Ok(lots.send(packs)?));
                admitter.join().expect("the admitter panicked").and(making)
            })?;
        }
        Ok(fs::rename(draft.keep(), &self.stores)?)
    }

    /// Makes a node's folder, with its store if one was made for it.
    fn enrol(&self, scratch: &Path, node: Node) -> Result<DataFolder> {
        let folder = DataFolder::create(&scratch.join(node.to_string()), &Keys::new(self.workload).node(node)?)?;
        let store = self.stores.join(node.to_string());
        if store.exists() {
            copy_durably(&store, &folder.store_path())?;
        }
        Ok(folder)
    }

    async fn start(&self, scratch: &Path, node: Node, peer: Option<String>) -> Result<Process> {
        pin(if node == RECEIVER { &self.args.cores } else { &self.args.other_cores })?;
        let (data, log) = (scratch.join(node.to_string()), scratch.join(format!("{node}.log")));
        let listen = matches!(node, Node::Plant(_)).then(|| "127.0.0.1:0".to_owned());
        let (binary, peers) = (self.args.binary.clone(), peer.into_iter().collect());
        let started = Process::start(Launch {
            options: Vec::new(),
            environment: Vec::new(),
            start_alone: false,
            node,
            binary,
            data,
            log,
            listen,
            advertise: None,
            peers,
            cores: Vec::new(),
            patience: PATIENCE,
        });
        let process = started.await;
        pin(&self.args.other_cores)?;
        process
    }

    /// The clock starts with the first sync, and stops when the plant has read the last shift.
    async fn hand_over(&self, scratch: &Path, shifts: &Shifts<'_>) -> Result<(Duration, f64, Process)> {
        shifts.each(|shift| {
            admit(self.enrol(scratch, Node::Tablet(shift))?.open_replica()?.store(), &shifts.packs(shift, false)?)
        })?;
        let mut tablets = Vec::new();
        for shift in 0..shifts.count {
            tablets.push(self.start(scratch, Node::Tablet(shift), None).await?);
        }
        let plant = self.start(scratch, RECEIVER, None).await?;
        let (address, began) = (plant.launch.listen.as_deref().expect("a plant listens"), Instant::now());
        let syncs = stream::iter(&tablets).map(|tablet| tablet.api.sync(address)).buffer_unordered(SYNCS_AT_ONCE);
        syncs.try_collect::<Vec<_>>().await?;
        shifts.check(&plant.api, shifts.count - 1, Checked::FirstAndLast).await?;
        Ok((began.elapsed(), cpu_s(plant.pid())?, plant))
    }

    /// The clock starts before the plant's process does, and stops when it has every entry and has read a part.
    async fn fetch(&self, scratch: &Path) -> Result<(Duration, f64, Process)> {
        self.enrol(scratch, SENDER)?;
        let sender = self.start(scratch, SENDER, None).await?;
        let (entries, began) = (sender.api.status().await?.entries, Instant::now());
        let plant = self.start(scratch, RECEIVER, sender.launch.listen.clone()).await?;
        while plant.api.status().await?.entries < entries {
            sender.check_alive()?;
            ensure!(began.elapsed() < PATIENCE, "the plant did not catch up");
            tokio::time::sleep(POLL).await;
        }
        let compare = async |rank| {
            let part = self.workload.ranked(rank);
            let (ours, theirs) = (plant.api.reading(part, "").await?, sender.api.reading(part, "").await?);
            ensure!(ours.is_some() && ours == theirs, "the plants read {part} differently");
            Ok(())
        };
        match &self.shifts {
            Some(shifts) => shifts.check(&plant.api, shifts.count - 1, Checked::FirstAndLast).await?,
            None => compare(0).await?,
        }
        let time = began.elapsed();
        for rank in (1..COMPARED_PARTS).filter(|_| self.shifts.is_none()) {
            compare(rank).await?;
        }
        Ok((time, cpu_s(plant.pid())?, plant))
    }

    async fn run(&self) -> Result<()> {
        let (Args { load, millions, .. }, scratch) = (self.args, tempfile::tempdir_in(&self.args.folder)?);
        self.enrol(scratch.path(), RECEIVER)?;
        let (time, cpu_s, plant) = match (load, &self.shifts) {
            (Load::Tablets, Some(shifts)) => self.hand_over(scratch.path(), shifts).await?,
            _ => self.fetch(scratch.path()).await?,
        };
        let memory_mib = plant.rss_anon_bytes().unwrap_or(0) >> 20;
        let (status, entries) = (plant.api.status().await?, u64::from(*millions) * 1_000_000);
        let held = u64::from(self.args.held_millions) * 1_000_000;
        let expected = entries + held + self.shifts.as_ref().map_or(0, Shifts::earlier_entries);
        ensure!(status.entries == expected, "the plant has {} entries, not {expected}", status.entries);
        if let Some(shifts) = &self.shifts {
            for shift in 0..shifts.count {
                shifts.check(&plant.api, shift, self.args.check).await?;
            }
        }
        let (time_s, bytes) = (time.as_secs_f64(), (status.log_bytes + status.index_bytes) as f64 / expected as f64);
        let rate = entries as f64 / time_s;
        println!("{load:?} {millions} M: {time_s:.2} s, {rate:.0}/s, cpu {cpu_s:.2} s, {bytes:.1} B, {memory_mib} MiB");
        Ok(())
    }
}

/// A process's user and system time.
fn cpu_s(pid: u32) -> Result<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let times = stat.rsplit(')').next().unwrap_or_default().split_whitespace().skip(11).take(2);
    Ok(times.map(str::parse::<f64>).sum::<Result<f64, _>>()? / rustix::param::clock_ticks_per_second() as f64)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Args::parse();
    ensure!(args.held_millions == 0 || matches!(args.load, Load::Tablets), "--held-millions goes with `tablets`");
    let shape = format!("--plants {PLANTS} --tablets 0 --parts {}", args.millions * 10_000);
    // With the five orders, which are two entries each, a part has 100 entries.
    let workload = Workload::new(Shape::from_flags(&format!("{shape} --earlier-patches 90"))?);
    let count = args.millions * (1_000_000 / SHIFT_PATCHES);
    let shifts = |patches, has_earlier| Some(Shifts { workload: &workload, count, patches, has_earlier });
    let shifts = match args.load {
        Load::Tablets => shifts(125, false),
        Load::Shifts => shifts(125, true),
        Load::Scattered => shifts(1, true),
        Load::History | Load::LiveHistory => None,
    };
    let stores = args.folder.join(format!("{:?}-{}-{}", args.load, args.millions, args.held_millions));
    let bench = Bench { args: &args, workload: &workload, shifts, stores };
    fs::create_dir_all(&args.folder)?;
    if let Some(path) = &args.csv {
        bench.shifts.as_ref().context("this load has no shifts")?.write_csv(BufWriter::new(fs::File::create(path)?))?;
    }
    if !bench.stores.exists() && (args.held_millions > 0 || !matches!(args.load, Load::Tablets)) {
        bench.make_stores()?;
    }
    for _ in 0..args.runs {
        bench.run().await?;
    }
    Ok(())
}
