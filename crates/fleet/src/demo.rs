//! `twinlaw demo`: a small shift change, and then one late failure that turns a released part into an escape.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde_json::{Value, json};

use crate::commands::{Folders, on_this_machine};
use crate::host::Share;
use crate::host::api::{Api, Reading};
use crate::plan::{Checking, Plan};
use crate::report::Output;
use crate::workload::{Node, Shape};

const PART: &str = "PN-70001/SN-0000001";

/// Play a whole shift change on this machine, and check it
#[derive(clap::Args, Debug)]
pub struct DemoArgs {
    /// Plants, each a process
    #[arg(long, default_value_t = 3)]
    plants: u32,
    /// Tablets, each a process
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    tablets: u32,
    /// Measurements that each tablet records offline
    #[arg(long, default_value_t = 5_000)]
    patches: u32,
}

/// Runs `twinlaw demo`. `binary` is the `twinlaw` program that serves the nodes. Call it outside any async runtime.
pub fn demo(DemoArgs { plants, tablets, patches }: DemoArgs, binary: &Path) -> Result<()> {
    // Five tablets reconnect each second, as in the reference shift.
    let duration_s = tablets.div_ceil(5).max(4);
    let shape = Shape { plants, tablets, patches, duration_s, order_rate: 200, ..Shape::from_flags("")? };
    let plan = Plan::on_this_machine(shape, Checking::default())?;
    on_this_machine(plan, binary, Folders::default(), async |share, report| {
        report.give(&Output::default())?;
        late_failure(share).await
    })
}

async fn late_failure(share: &Share) -> Result<()> {
    let (home, address) = (share.api(Node::Plant(0)), share.plant_address(0));
    let (far, tablet) = (share.api(Node::Plant(share.plan.shape.plants - 1)), share.api(Node::Tablet(0)));
    println!("\nOne more part, {PART}, whose bore must be from 12.690 to 12.710 mm:");
    let bore = json!({"characteristic": "bore", "lower": "12.690", "upper": "12.710", "unit": "mm"});
    order(&home, json!({"kind": "revise", "part": PART, "revision": "A", "characteristics": [bore]})).await?;
    tablet.follow(&[PART]).await?;
    tablet.sync(&address).await?;

    measure(&tablet, "12.702").await?;
    tablet.sync(&address).await?;
    println!("  {} measures 12.702 mm and syncs.", tablet.node);
    measure(&tablet, "12.731").await?;
    println!("  Offline again, it measures 12.731 mm with a better gauge. No plant knows.");
    order(&home, json!({"kind": "release", "part": PART})).await?;
    let (released, released_bytes) = read(&home, None, "released").await?;
    println!("  {} releases the part, and reads it as: {}", home.node, released.status);

    tablet.sync(&address).await?;
    println!("  {} reconnects.", tablet.node);
    let (escape, on_tablet) = read(&tablet, None, "escape").await?;
    let (_, on_plant) = read(&far, Some(&escape.basis), "escape").await?;
    ensure!(on_plant == on_tablet, "{} and {} read {PART} differently at one basis", far.node, tablet.node);
    let (plant, bytes) = (far.node, on_plant.len());
    println!("  {} and {plant} now give the same {bytes} bytes, and read it as: {}", tablet.node, escape.status);

    let (then, then_bytes) = read(&tablet, Some(&released.basis), "released").await?;
    ensure!(then_bytes == released_bytes, "{} reads the release's basis otherwise than {} did", tablet.node, home.node);
    println!("  The receipt stands: at the release's basis, the tablet too reads it as: {}", then.status);
    Ok(())
}

async fn order(plant: &Api, step: Value) -> Result<()> {
    let receipt = plant.order(json!({"key": step["kind"], "by": "quality-4", "steps": [step]}).to_string()).await?;
    ensure!(receipt.verdict == "accepted", "{} rejected {step}: {:?}", plant.node, receipt.reason);
    Ok(())
}

async fn measure(tablet: &Api, value: &str) -> Result<()> {
    let patch = json!({"kind": "measure", "part": PART, "characteristic": "bore", "value": value, "unit": "mm"});
    tablet.record(value, patch.to_string().into_bytes()).await.map(drop)
}

/// The part's reading, which must have this status. A node is given time to get a basis that it lacks.
async fn read(node: &Api, basis: Option<&str>, status: &str) -> Result<(Reading, Bytes)> {
    let query = basis.map(|basis| format!("&basis={basis}&wait_ms=30000")).unwrap_or_default();
    let bytes = node.reading(PART, &query).await?.with_context(|| format!("{} does not know {PART}", node.node))?;
    let reading: Reading = node.parse(&bytes)?;
    ensure!(reading.status == status, "{} reads {PART} as {}, not as {status}", node.node, reading.status);
    Ok((reading, bytes))
}
