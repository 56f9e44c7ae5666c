//! Destroying a site's plants, and what its tablets then do.

use anyhow::{Context, Result};

use super::Share;
use super::clock::Clock;
use crate::records::Record;
use crate::workload::Node;

/// A shift that was delivered this shortly before may not have left the site. Any earlier one must have.
const UNSPREAD_US: i64 = 5_000_000;

/// Plays a plant's part until its end, and then kills the plant and deletes its folder.
pub async fn destroy(
    share: &Share,
    clock: Clock,
    (plant, doom_us): (u32, i64),
    play: impl Future<Output = Result<()>>,
) -> Result<()> {
    tokio::select! {
        Err(error) = play => return Err(error),
        // Until the wires are dark, its peers would hear its connections close.
        () = clock.until(doom_us + 1_000) => {}
    }
    let launch = share.nodes.kill(Node::Plant(plant));
    share.say(format_args!("{} is destroyed", launch.node));
    let removed = tokio::task::spawn_blocking(move || std::fs::remove_dir_all(launch.data)).await?;
    removed.context("cannot delete a destroyed plant's folder")
}

/// Has a tablet that has just synced do so again after its site's end, if its shift may have been nowhere else.
pub async fn sync_again(share: &Share, clock: Clock, tablet: u32) -> Result<()> {
    let shape = &share.plan.shape;
    let Some(doom_us) = shape.doom_us(share.workload.home(tablet)) else { return Ok(()) };
    let was_before = share.workload.reconnect_due_us(0, tablet) < doom_us;
    if was_before && (shape.storm || clock.now_us() > doom_us - UNSPREAD_US) {
        clock.until(doom_us + 1_000_000).await;
        share.expect_call(Node::Tablet(tablet));
        share.api(Node::Tablet(tablet)).sync_any(|_| serde_json::json!({})).await?;
        share.journal.add(Record::SyncedAgain { tablet, delay_us: clock.now_us() - doom_us });
    }
    Ok(())
}
