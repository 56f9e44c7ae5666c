//! A run in which plants move their old history into archives.

use std::ffi::OsString;

use anyhow::{Context, Result};
use tokio::time::Instant;
use twinlaw_runtime::folder::DataFolder;

use super::api::{Api, Archived, Status};
use super::clock::{Clock, elapsed_us};
use super::{Share, plants, usage};
use crate::records::{EraSample, Growth, Record};
use crate::workload::Node;

/// How many parts a wiped plant must read as it did before.
const COMPARED_PARTS: usize = 100;
const ERA_SAMPLE_PERIOD_US: i64 = 2_000_000;

/// Makes the archives' folders if the plan names no places, and returns the options that give the archives to a plant.
pub fn archive_options(share: &Share) -> Result<Vec<OsString>> {
    let archives = &share.plan.archives;
    let Some(budget) = &archives.disk_budget else { return Ok(Vec::new()) };
    let count = archives.count();
    let mut options = ["--disk-budget", budget, "--min-archives", &count.to_string()].map(OsString::from).to_vec();
    options.extend(archives.places.iter().flat_map(|place| ["--archive".into(), place.into()]));
    for letter in ('a'..).take(count - archives.places.len()) {
        let folder = share.data.join(format!("archive-{letter}"));
        std::fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
        options.extend(["--archive".into(), folder.into()]);
    }
    Ok(options)
}

impl Share {
    /// Waits until the earlier history is in eras, as that of a fleet that has run for years would be.
    pub async fn await_eras(&self) -> Result<()> {
        for api in self.host.plants.iter().map(|plant| self.api(Node::Plant(*plant))) {
            let lag = async || {
                let archive = api.status().await?.archive;
                // A plant begins an era at a 64th of its budget, or sooner.
                anyhow::Ok(
                    archive.filter(|it| it.unarchived_bytes > it.budget_bytes / 64).map(|it| it.unarchived_bytes),
                )
            };
            while let Some(bytes) = lag().await? {
                self.say(format_args!("{} has {} MB of log that is in no era", api.node, bytes / 1_000_000));
                let has_moved = || async { Ok(lag().await? != Some(bytes)) };
                self.poll_until(format!("{} has another era", api.node), has_moved).await?;
            }
        }
        Ok(())
    }
}

/// Records how far a plant's eras lag, until this is dropped. Without archives it does nothing.
pub async fn sample_eras(share: &Share, clock: Clock, (plant, api): (u32, Api)) -> Result<()> {
    clock.until(0).await;
    while share.plan.archives.disk_budget.is_some() {
        let Status { log_bytes, archive, .. } = api.status().await?;
        let Archived { unarchived_bytes, floor_bytes, budget_bytes, .. } = archive.context("a plant has no archive")?;
        let at_us = clock.now_us();
        let sample = EraSample { plant, at_us, log_bytes, unarchived_bytes, floor_bytes, budget_bytes };
        share.journal.add(Record::ErasSampled(sample));
        clock.until(at_us + ERA_SAMPLE_PERIOD_US).await;
    }
    Ok(())
}

pub async fn record_growth(share: &Share, plant: u32, shift: u32, memory_bytes: u64, cpu_us: u64) -> Result<()> {
    let status = share.api(Node::Plant(plant)).for_probes().status().await?;
    let folder = share.data.join(Node::Plant(plant).to_string());
    let disk_bytes = tokio::task::spawn_blocking(move || usage::disk_bytes(&folder)).await?;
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
