//! Killing plants: as a fault during the run, and after it to time their recovery.

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use tokio::time::Instant;

use super::api::Reading;
use super::clock::{Clock, elapsed_us};
use super::{Share, plants};
use crate::records::Record;
use crate::rig::span_us;
use crate::workload::{Node, Part};

/// Kills each of this host's plants that the plan loses for a while.
pub async fn lose_plants(share: &Share, clock: Clock) -> Result<()> {
    let killed = span_us(&share.plan.rig.kill_s).map(|span_us| (0, span_us));
    let restarted = share.plan.rough().map(|rough| (rough.restarted_plant, (rough.restart_us, rough.restart_us)));
    let lost = killed.into_iter().chain(restarted).filter(|(plant, _)| share.host.plants.contains(plant));
    try_join_all(lost.map(|(plant, span_us)| lose_plant(share, clock, plant, span_us))).await.map(drop)
}

/// The plant's clients wait, and find it again.
async fn lose_plant(share: &Share, clock: Clock, plant: u32, (from_us, to_us): (i64, i64)) -> Result<()> {
    let (node, clients) = (Node::Plant(plant), share.api(Node::Plant(plant)));
    // Until the wires are dark, its peers would hear its connections close.
    clock.until(from_us + 1_000).await;
    clients.move_to(None);
    let launch = share.nodes.kill(node);
    share.say(format_args!("{node} is killed"));
    clock.until(to_us).await;
    share.start_node(launch).await?;
    clients.move_to(Some(&share.api(node)));
    share.say(format_args!("{node} runs again"));
    Ok(())
}

/// Kills a plant, times it until its API answers, and checks that it lost nothing and reads its busiest part alike.
pub async fn restart(share: &Share, plant: u32) -> Result<()> {
    let (node, api) = (Node::Plant(plant), share.api(Node::Plant(plant)));
    let entries = api.status().await?.entries;
    let mut busiest = None::<(Part, Reading, _)>;
    for part in [share.workload.ranked(0), Part::SharedAssembly, Part::End(plant)] {
        let Some(bytes) = api.reading(part, "").await? else { continue };
        let reading: Reading = api.parse(&bytes)?;
        if busiest.as_ref().is_none_or(|(_, other, _)| reading.entries > other.entries) {
            busiest = Some((part, reading, bytes));
        }
    }
    let (part, reading, before) = busiest.with_context(|| format!("{node} has lost {}", Part::End(plant)))?;

    let launch = share.nodes.kill(node);
    let killed_at = Instant::now();
    share.start_node(launch).await?;
    let api = share.api(node);
    let recovered = api.status().await?.entries;
    let recovery_us = elapsed_us(killed_at);
    if recovered < entries {
        share.wrong(format!("{node} had {entries} entries before it was killed, and {recovered} after"));
    }
    if share.plan.is_one_host() {
        // Other hosts may have stopped their plants by now, and then this one would never be ready.
        plants::await_ready(share, plant).await?;
    }
    let asked_at = Instant::now();
    let after = api.reading(part, &format!("&basis={}", reading.basis)).await?;
    let cold_read_us = elapsed_us(asked_at);
    if after != Some(before) {
        share.wrong(format!("{node} reads {part} at one basis differently after a restart"));
    }
    share.journal.add(Record::Restarted { plant, recovery_us, cold_entries: reading.entries, cold_read_us });
    Ok(())
}
