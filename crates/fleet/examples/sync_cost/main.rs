//! What one sync costs, by how much is missing and how large the history is. See `contributing/benchmarks.md`.

mod wire;

use anyhow::{Result, ensure};
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use twinlaw_fleet::copy_durably;
use twinlaw_fleet::earlier::Earlier;
use twinlaw_fleet::keys::Keys;
use twinlaw_fleet::workload::{self, Part, Shape, Workload};
use twinlaw_history::{Decree, Item, Role, seal_suffix};
use twinlaw_runtime::{At, WorkList};
use twinlaw_store::Source;
use wire::Node;

/// 44 patches and 3 orders, so that even the smallest history has the parts for the longest work list.
const PART_ENTRIES: u32 = 50;
const LISTS: [u32; 2] = [400, 20_000];
/// What both ends do this soon after the answer is counted too.
const AFTERMATH: Duration = Duration::from_millis(20);

#[derive(Parser)]
struct Args {
    /// Where histories are kept between runs. It needs 7 GB for 100 million entries
    folder: PathBuf,
    /// Entries in the history, in millions
    #[arg(long, value_delimiter = ',', default_value = "1,10,100")]
    millions: Vec<u32>,
    #[arg(long, value_delimiter = ',', default_value = "60,6000")]
    writers: Vec<u32>,
    #[arg(long, value_delimiter = ',', default_value = "0,1,1000,50000")]
    missing: Vec<u32>,
    #[arg(long, value_delimiter = ',', default_value = "remembered,asker-restarted,first")]
    contact: Vec<Contact>,
    /// Threads that make a history
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
enum Contact {
    Remembered,
    AskerRestarted,
    /// The serving plant has just restarted, so it knows no list and has nothing in its caches.
    First,
}

/// Bytes, round trips, and microseconds of processor time at both ends together.
type Cost = [u64; 3];

fn cpu_us() -> u64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

/// Syncs, and checks that just the `missing` entries moved and that `parts` then read the same at both ends.
fn measure(asker: &Node, plant: &Node, missing: u32, parts: &[String]) -> Result<Cost> {
    let before_us = cpu_us();
    let synced = asker.sync(plant)?;
    std::thread::sleep(AFTERMATH);
    let cost = [synced.bytes_sent + synced.bytes_received, synced.round_trips, cpu_us() - before_us];
    ensure!(synced.sent + synced.received == u64::from(missing), "{missing} were missing: {synced:?}");
    for part in parts {
        let [ours, theirs] = [asker, plant].map(|node| node.runtime.replica().reading(part, &At::Latest));
        ensure!(ours? == theirs?, "{} and {} read {part} differently", asker.name(), plant.name());
    }
    Ok(cost)
}

fn history(args: &Args, millions: u32, writers: u32) -> Result<(Workload, PathBuf)> {
    let (plants, parts) = ((writers / 15).clamp(2, 40), millions * 1_000_000 / PART_ENTRIES);
    let flags = format!("--plants {plants} --tablets {} --parts {parts}", writers - plants);
    let workload = Workload::new(Shape::from_flags(&format!("{flags} --earlier-patches 44 --earlier-orders 3"))?);
    let path = args.folder.join(format!("history-{millions}-{writers}"));
    if !path.exists() {
        let (mut earlier, draft) = (Earlier::new(&workload)?, tempfile::tempdir_in(&args.folder)?);
        earlier.writers = writers - plants;
        earlier.fill_store(draft.path(), args.threads, |_| Ok(()))?;
        fs::rename(draft.keep(), &path)?;
    }
    Ok((workload, path))
}

/// The plant that serves, and the nodes that sync with it. The first of those records what the others then lack.
fn start_fleet(workload: &Workload, history: &Path, scratch: &Path, listed: &[String]) -> Result<(Node, Vec<Node>)> {
    let (keys, wires) = (Keys::new(workload), Arc::default());
    // A fleet that has run for a while has revoked someone, and each link compares the root's chain.
    let revoke = Decree::Revoke { writer: keys.enrol("lost", Role::Tablet)?.id(), last: None };
    let decree = seal_suffix(&keys.root, None, vec![Item::Decree(revoke)], false)?;
    let start_plant = |number| -> Result<Node> {
        let folder = scratch.join(format!("plant-{number}"));
        copy_durably(history, &folder)?;
        let plant = Node::start(&wires, &folder, keys.node(workload::Node::Plant(number))?)?;
        let replica = plant.runtime.replica();
        replica.admit(&[Arc::new(replica.store().verify_packs(&decree, Source::Peer)?)])?;
        ensure!(replica.entries() == workload.shape.earlier_entries(), "the history is not of the size asked for");
        Ok(plant)
    };
    let plant = start_plant(0)?;
    let start_tablet = |name: &str, parts: u32| -> Result<Node> {
        let tablet = Node::start(&wires, &scratch.join(name), keys.enrol(name, Role::Tablet)?)?;
        tablet.runtime.follow(WorkList::Parts(listed[..parts as usize].iter().cloned().collect()))?;
        // It then has a chain, which it hands over on every link.
        tablet.runtime.record(format!(r#"{{"kind":"note","part":"{name}","text":"first"}}"#).as_bytes(), None)?;
        measure(&tablet, &plant, parts * PART_ENTRIES + 1, &listed[..1])?;
        Ok(tablet)
    };
    let mut askers = vec![start_tablet("upload", LISTS[0])?, start_plant(1)?];
    for parts in LISTS {
        askers.push(start_tablet(&format!("tablet-{parts}"), parts)?);
    }
    askers[1].sync(&plant)?;
    Ok((plant, askers))
}

fn run(args: &Args, millions: u32, writers: u32) -> Result<()> {
    let ((workload, history), scratch) = (history(args, millions, writers)?, tempfile::tempdir_in(&args.folder)?);
    let listed: Vec<_> = (0..LISTS[1]).map(|rank| workload.ranked(rank)).map(|part: Part| part.to_string()).collect();
    let (mut plant, mut askers) = start_fleet(&workload, &history, scratch.path(), &listed)?;
    let (mut next_part, mut rng) = (listed[..LISTS[0] as usize].iter().cycle(), fastrand::Rng::with_seed(1));
    for &missing in &args.missing {
        for &contact in &args.contact {
            let mut costs = vec![Vec::new(); askers.len()];
            let rounds = if missing > 1 {
                3
            } else if contact == Contact::Remembered {
                21
            } else {
                5
            };
            for _ in 0..rounds {
                // As in a shift, 125 measurements to a part.
                let parts: Vec<_> = next_part.by_ref().take(missing.div_ceil(125).max(1) as usize).cloned().collect();
                let patch = |index: u32| {
                    let (part, name, value) = (&parts[index as usize / 125], index % 125, rng.u32(..10_000));
                    format!(
                        r#"{{"kind":"measure","part":"{part}","characteristic":"C{name}","value":"12.{value:04}"}}"#
                    )
                };
                if missing > 0 {
                    askers[0]
                        .runtime
                        .record((0..missing).map(patch).collect::<Vec<_>>().join("\n").as_bytes(), None)?;
                }
                for (index, costs) in costs.iter_mut().enumerate() {
                    match contact {
                        Contact::Remembered => {}
                        Contact::First => plant = plant.restart()?,
                        Contact::AskerRestarted => {
                            let asker = askers.remove(index).restart()?;
                            askers.insert(index, asker);
                        }
                    }
                    std::thread::sleep(AFTERMATH);
                    costs.push(measure(&askers[index], &plant, missing, &parts)?);
                }
            }
            for (asker, costs) in askers.iter().zip(&mut costs) {
                let [bytes, round_trips, cpu_us] = [0, 1, 2].map(|figure| {
                    costs.sort_unstable_by_key(|cost| cost[figure]);
                    costs[costs.len() / 2][figure]
                });
                let (asker, cpu_ms) = (asker.name(), cpu_us as f64 / 1_000.0);
                println!("{millions},{writers},{missing},{contact:?},{asker},{bytes},{round_trips},{cpu_ms:.2}");
            }
        }
    }
    Ok(())
}

fn main() -> Result<()> {
    let args = Args::parse();
    fs::create_dir_all(&args.folder)?;
    println!("millions,writers,missing,contact,asker,bytes,round_trips,cpu_ms");
    for &millions in &args.millions {
        for &writers in &args.writers {
            run(&args, millions, writers)?;
        }
    }
    Ok(())
}
