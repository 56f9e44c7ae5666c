//! What serving a work list costs a plant, and what admitting it costs a tablet. See `docs/performance-shapes.md`.

use anyhow::{Result, ensure};
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use twinlaw_fleet::keys::Keys;
use twinlaw_fleet::workload::{Node, Part, Shape, Workload};
use twinlaw_history::{Identity, Role};
use twinlaw_runtime::{Admit, LaneRequest, Options, Replica};
use twinlaw_store::{RealDisk, Source};

const TABLETS: u32 = 40;

#[derive(Parser)]
struct Args {
    /// The `--data` of a finished `twinlaw fleet` of the same shape
    data: PathBuf,
    #[command(flatten)]
    shape: Shape,
}

fn cpu_ms() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

fn open(folder: &Path, identity: &Identity) -> Result<Replica> {
    Ok(Replica::open(Arc::new(RealDisk::open(folder)?), identity.clone(), 1, Options::new(identity, 1))?)
}

/// Milliseconds to serve, to verify and to commit; kilobytes; entries.
fn fetch(plant: &Replica, tablet: &Replica, parts: Vec<Part>) -> Result<[f64; 5]> {
    let parts: BTreeSet<_> = parts.iter().map(Part::to_string).collect();
    let requests: Vec<_> = parts.into_iter().map(|part| LaneRequest { part, ..LaneRequest::default() }).collect();
    let start_ms = cpu_ms();
    let excerpt = plant.excerpt(&plant.store().snapshot().for_one_pass(), &requests)?;
    let (served_ms, size_kb) = (cpu_ms(), excerpt.spool.len() as f64 / 1e3);
    let suffix = tablet.store().verify(excerpt.spool, Source::Peer)?;
    let verified_ms = cpu_ms();
    let outcome = tablet.admit(&[Arc::new(suffix)])?.outcomes.remove(0);
    ensure!(matches!(outcome, Admit::Admitted { new_entries, .. } if new_entries == excerpt.entries), "{outcome:?}");
    Ok([served_ms - start_ms, verified_ms - served_ms, cpu_ms() - verified_ms, size_kb, excerpt.entries as f64])
}

fn main() -> Result<()> {
    let Args { data, shape } = Args::parse();
    shape.check()?;
    let own = (shape.tablet_parts() - shape.shared_parts() - 1) as usize;
    let workload = Workload::new(shape);
    let (keys, mut rng) = (Keys::new(&workload), fastrand::Rng::with_seed(1));
    for kind in ["in a row", "at random", "shared"] {
        let plant = open(&data.join(Node::Plant(0).to_string()).join("store"), &keys.node(Node::Plant(0))?)?;
        let mut costs = Vec::new();
        for tablet in 0..TABLETS {
            let parts = match kind {
                "in a row" => workload.worklist(1, tablet)[..own].to_vec(),
                "at random" => (0..=own).map(|_| workload.ordinary_part(&mut rng)).collect(),
                _ => workload.worklist(1, tablet).split_off(own),
            };
            let folder = tempfile::tempdir_in(&data)?;
            costs.push(fetch(&plant, &open(folder.path(), &keys.enrol("new", Role::Tablet)?)?, parts)?);
        }
        // A running plant has the busy lanes in its cache, which here the first tablets fill.
        let costs = &costs[if kind == "shared" { costs.len() / 2 } else { 0 }..];
        let [serve, verify, commit, size_kb, entries] =
            std::array::from_fn(|figure| costs.iter().map(|cost| cost[figure]).sum::<f64>() / costs.len() as f64);
        println!(
            "{kind}: {entries:.0} entries, {size_kb:.0} kB; ms: serve {serve:.1}, verify {verify:.1}, commit {commit:.1}"
        );
    }
    Ok(())
}
