//! After the last shift change: wait until the fleet is quiet, inspect it, and restart each plant.
//!
//! Readings can be compared only once nobody writes, and plants must stay up while other hosts' tablets need them.
//! Hosts see both from marker parts in the history: first every `Part::End`, then `Part::Quiet`, and last
//! every `Part::Checked`. A plan with one host needs only the first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::{Share, ageing, inspect, plants, restart, tablets};
use crate::plan::Host;
use crate::records::Record;
use crate::workload::{Node, Part};

/// The fleet is quiet once no plant has gained an entry for this long. Plants write joins a moment after traffic.
const QUIET_ON_ONE_HOST: Duration = Duration::from_secs(2);
const QUIET_ON_MANY_HOSTS: Duration = Duration::from_secs(5);
/// A tablet gives back the memory of a sync within this time.
const IDLE_AFTER_SYNC: Duration = Duration::from_secs(5);
const HASH_PERIOD: Duration = Duration::from_millis(500);
const LOOKOUT_PERIOD: Duration = Duration::from_secs(1);

/// Each hash that each plant showed once it held the whole run. Witnesses change the hash at moments that other
/// hosts cannot know, so the last one alone might differ in a right run.
type Hashes = Mutex<BTreeMap<u32, BTreeSet<String>>>;

/// Waits until this host's plants have all that the run wrote, and lack no photo that they want.
pub async fn await_end(share: &Share) -> Result<()> {
    plants_await(share, share.plan.shape.survivors().map(Part::End)).await?;
    for api in share.survivors().into_iter().map(|plant| share.api(Node::Plant(plant))) {
        let has_photos = || async { Ok(api.status().await?.photos_missing == 0) };
        share.poll_until(format!("{} lacks no photo", api.node), has_photos).await?;
    }
    Ok(())
}

pub async fn wind_down(share: &Arc<Share>) -> Result<()> {
    let (shape, many_hosts) = (&share.plan.shape, !share.plan.is_one_host());
    let (hashes, lookout) = (Hashes::default(), lookout(share, &share.host).filter(|_| many_hosts));
    if many_hosts {
        // One plant speaks for all. If each did, each mark would end the quiet of those still waiting.
        if let Some(first) = shape.survivors().next().filter(|first| share.host.plants.contains(first)) {
            await_quiet(share, &hashes).await?;
            plants::mark(share, first, Part::Quiet).await?;
        }
        plants_await(share, [Part::Quiet].into_iter()).await?;
    }
    await_quiet(share, &hashes).await?;
    if let Some(tablet) = lookout {
        tablet_awaits_quiet(share, tablet).await?;
        sleep(IDLE_AFTER_SYNC).await;
    }
    for &tablet in &share.host.tablets {
        let (node, shift) = (Node::Tablet(tablet), share.plan.shape.shifts - 1);
        let bytes = share.nodes.rss_anon_bytes(node).unwrap_or(0);
        share.journal.add(Record::Memory { node, shift, bytes });
    }

    share.say("the fleet is quiet; checking trails and readings against what was acknowledged");
    let tablets = async {
        inspect::inspect_tablets(share).await?;
        let Some(tablet) = lookout else { return Ok(()) };
        let api = share.api(Node::Tablet(tablet));
        let note = json!({"kind": "note", "part": Part::Checked(tablet).to_string(), "text": "checked"});
        api.record("checked", note.to_string().into_bytes()).await?;
        api.sync(&tablets::final_address(share, tablet)).await.map(drop)
    };
    let inspection = async {
        tokio::try_join!(inspect::inspect_plants(share), tablets)?;
        if many_hosts {
            let lookouts = share.plan.hosts.iter().filter_map(|host| self::lookout(share, host));
            plants_await(share, lookouts.map(Part::Checked)).await?;
            // Time for what these plants hold to reach the others, and for all to show one hash.
            await_quiet(share, &hashes).await?;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        outcome = inspection => outcome?,
        outcome = watch_hashes(share, &hashes) => outcome?,
    }
    for (plant, hashes) in hashes.into_inner() {
        share.journal.add(Record::Hashes { plant, hashes });
        plants::record_size(share, plant, true).await?;
    }
    if share.holds_plants() {
        share.say("killing and restarting each plant");
    }
    for plant in share.survivors() {
        restart::restart(share, plant).await?;
    }
    // Other hosts may have stopped their plants by now.
    if share.plan.archives.disk_budget.is_some() && shape.plants > 1 && !many_hosts {
        ageing::wipe_a_plant(share).await?;
    }
    Ok(())
}

/// The tablet that reads and writes marker parts for a host, if the host has any that ever connects.
fn lookout(share: &Share, host: &Host) -> Option<u32> {
    host.tablets.iter().copied().find(|&tablet| tablet < share.plan.shape.tricklers().end)
}

/// One question to each plant covers all the markers, of which there may be one for each host.
async fn plants_await(share: &Share, markers: impl Iterator<Item = Part>) -> Result<()> {
    let markers: &[Part] = &markers.collect::<Vec<_>>();
    for plant in share.survivors() {
        let (api, lacking) = (&share.api(Node::Plant(plant)), &Mutex::new(None));
        let shown = || async move {
            let unknown = api.unknown(markers).await?;
            Ok(unknown.map(|answer| *lacking.lock() = Some(answer)).is_none())
        };
        let outcome = share.poll_until(format!("{} shows every marker", api.node), shown).await;
        outcome.with_context(|| lacking.lock().take().unwrap_or_else(|| "awaiting markers".into()))?;
    }
    Ok(())
}

async fn tablet_awaits_quiet(share: &Share, tablet: u32) -> Result<()> {
    let (api, home) = (&share.api(Node::Tablet(tablet)), &tablets::final_address(share, tablet));
    let worklist = share.workload.worklist(share.plan.shape.shifts, tablet);
    api.follow(&[if tablet < share.plan.shape.tablets { &worklist[..] } else { &[] }, &[Part::Quiet]].concat()).await?;
    let shown = || async {
        sleep(LOOKOUT_PERIOD).await;
        api.sync(home).await?;
        Ok(api.reading(Part::Quiet, "").await?.is_some())
    };
    share.poll_until(format!("{} shows {}", api.node, Part::Quiet), shown).await
}

/// Waits until this host's plants have gained no entry for a while, and agree on their history hash.
async fn await_quiet(share: &Share, hashes: &Hashes) -> Result<()> {
    let quiet = if share.plan.is_one_host() { QUIET_ON_ONE_HOST } else { QUIET_ON_MANY_HOSTS };
    let last_change = &Mutex::new((0, Instant::now()));
    let is_quiet = || async {
        let (entries, distinct) = look_at_plants(share, hashes).await?;
        let mut last_change = last_change.lock();
        if entries != last_change.0 {
            *last_change = (entries, Instant::now());
        }
        Ok(distinct == 0 || (distinct == 1 && last_change.1.elapsed() >= quiet))
    };
    share.poll_until("the plants are quiet, with one history hash", is_quiet).await
}

/// Runs until it is dropped, or fails.
async fn watch_hashes(share: &Share, hashes: &Hashes) -> Result<()> {
    loop {
        look_at_plants(share, hashes).await?;
        sleep(HASH_PERIOD).await;
    }
}

/// Notes each plant's history hash. Returns the sum of their entries, and how many different hashes they show.
async fn look_at_plants(share: &Share, hashes: &Hashes) -> Result<(u64, usize)> {
    let (mut entries, mut distinct) = (0, BTreeSet::new());
    for plant in share.survivors() {
        let status = share.api(Node::Plant(plant)).status().await?;
        entries += status.entries;
        distinct.insert(status.history_hash.clone());
        hashes.lock().entry(plant).or_default().insert(status.history_hash);
    }
    Ok((entries, distinct.len()))
}
