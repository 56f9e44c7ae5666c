//! A rolling upgrade with one rollback, as an operator would make it behind a balancer.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use super::Share;
use super::api::Api;
use super::clock::Clock;
use super::process::Launch;
use crate::workload::Node;

/// The balancer checks a plant this often, and takes it out at the first failure.
const CHECK_PERIOD: Duration = Duration::from_millis(100);
/// So many checks go before each stop. An earlier release does not drain, so its operator takes it out for as long.
const CHECKS_BEFORE: u32 = 5;

/// The plants that get no orders now.
#[derive(Default)]
pub struct Balancer(Mutex<BTreeSet<u32>>);

impl Balancer {
    fn set(&self, plant: u32, is_in: bool) {
        let mut out = self.0.lock();
        _ = if is_in { out.remove(&plant) } else { out.insert(plant) };
    }
}

impl Share {
    /// The plant that takes an order in place of its own, if that is out. `salt` spreads such orders over the site.
    pub(super) fn stand_in_for(&self, plant: u32, salt: u32) -> Option<u32> {
        self.balancer.0.lock().contains(&plant).then_some(())?;
        let mate = Some(self.plan.stand_in(plant, salt)).filter(|mate| *mate != plant);
        Some(mate.unwrap_or((plant + 1) % self.plan.shape.plants))
    }
}

/// Upgrades half of the plants, takes the largest back, and then upgrades all that are left. The steps are spread over the
/// first shift change.
pub async fn roll(share: &Share, clock: Clock) -> Result<()> {
    let Some(old) = &share.plan.rig.upgrade_from else { return Ok(()) };
    let (plants, new) = (share.plan.shape.plants, &share.binary);
    let upgrades = |plants: std::ops::Range<u32>| plants.map(|plant| (plant, new));
    let steps = upgrades(0..plants / 2).chain([(0, old)]).chain(upgrades(plants / 2..plants)).chain([(0, new)]);
    let clients = Vec::from_iter((0..plants).map(|plant| share.api(Node::Plant(plant))));
    for (step, (plant, program)) in (0..).zip(steps) {
        clock.until(share.workload.shift_end_us(0) * (2 * step + 1) / (2 * i64::from(plants + 3))).await;
        replace(share, plant, &clients[plant as usize], program).await?;
    }
    Ok(())
}

async fn replace(share: &Share, plant: u32, clients: &Api, program: &Path) -> Result<()> {
    let node = Node::Plant(plant);
    let drains = share.nodes.with(node, |process| process.launch.binary == share.binary);
    let check = async || {
        share.balancer.set(plant, drains && clients.is_healthy().await);
        sleep(CHECK_PERIOD).await;
    };
    for _ in 0..CHECKS_BEFORE {
        check().await;
    }
    let (process, began) = (share.nodes.take(node), Instant::now());
    process.signal(Signal::TERM)?;
    while !process.has_stopped()? {
        ensure!(began.elapsed() < share.patience(), "{node} did not stop in {:?}", share.patience());
        check().await;
    }
    share.balancer.set(plant, false);
    clients.move_to(None);
    let stopped = began.elapsed();
    share.start_node(Launch { binary: program.into(), ..process.launch }).await?;
    clients.move_to(Some(&share.api(node)));
    share.poll_until(format!("{node} is healthy"), || async { Ok(clients.is_healthy().await) }).await?;
    share.balancer.set(plant, true);
    let (program, ready) = (program.display(), began.elapsed() - stopped);
    share.say(format_args!("{node} has stopped in {stopped:.1?}, and is ready with {program} after {ready:.1?}"));
    Ok(())
}
