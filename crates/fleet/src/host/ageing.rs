//! A run in which plants move their old history into archives.

use std::ffi::OsString;
use std::path::Path;

use anyhow::{Context, Result};
use tokio::time::Instant;
use twinlaw_runtime::folder::DataFolder;

use super::clock::elapsed_us;
use super::{Share, plants};
use crate::records::{Growth, Record};
use crate::workload::Node;

/// How many parts a wiped plant must read as it did before.
const COMPARED_PARTS: usize = 100;

/// Makes the archives' folders, and returns the options that give them to a plant.
pub fn archive_options(share: &Share) -> Result<Vec<OsString>> {
    let Some(budget) = &share.plan.rig.disk_budget else { return Ok(Vec::new()) };
    let count = share.plan.rig.archive_count();
    let mut options = ["--disk-budget", budget, "--min-archives", &count.to_string()].map(OsString::from).to_vec();
    for folder in ('a'..).take(count).map(|letter| share.data.join(format!("archive-{letter}"))) {
        std::fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
        options.extend(["--archive".into(), folder.into()]);
    }
    Ok(options)
}

/// A file that goes meanwhile counts as empty.
fn size_bytes(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| size_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

pub async fn record_growth(share: &Share, plant: u32, shift: u32, memory_bytes: u64, cpu_us: u64) -> Result<()> {
    let status = share.api(Node::Plant(plant)).for_probes().status().await?;
    let folder = share.data.join(Node::Plant(plant).to_string());
    let disk_bytes = tokio::task::spawn_blocking(move || size_bytes(&folder)).await?;
    let eras = status.archive.map_or(0, |archive| archive.era);
    share.journal.add(Record::Grown(Growth {
        shift,
        history_bytes: status.log_bytes,
        disk_bytes,
        memory_bytes,
        eras,
        cpu_us,
    }));
    Ok(())
}

/// Deletes the last plant's store, times the plant until it is ready, and checks that it holds what it did.
pub async fn wipe_a_plant(share: &Share) -> Result<()> {
    let (shape, mut rng) = (&share.plan.shape, share.workload.stream("wiped plant", &[]));
    let (plant, node) = (shape.plants - 1, Node::Plant(shape.plants - 1));
    let parts = [(); COMPARED_PARTS].map(|()| share.workload.part_of_any_age(shape.shifts - 1, &mut rng));
    let look = async || {
        let (api, mut readings) = (share.api(node), Vec::new());
        for part in parts {
            readings.push(api.reading(part, "").await?);
        }
        anyhow::Ok((api.status().await?.entries, readings))
    };
    let before = look().await?;
    let mut launch = share.nodes.kill(node);
    launch.peers = shape.survivors().take(1).map(|peer| share.plant_address(peer)).collect();
    std::fs::remove_dir_all(DataFolder::open(&launch.data)?.store_path())?;
    let wiped_at = Instant::now();
    share.start_node(launch).await?;
    plants::await_ready(share, plant).await?;
    share.journal.add(Record::Wiped { ready_us: elapsed_us(wiped_at) });
    if look().await? != before {
        share.wrong(format!("{node} was wiped, and once ready it has other entries or readings than before"));
    }
    Ok(())
}
