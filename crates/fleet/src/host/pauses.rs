//! Imitating a virtual machine whose host takes a share of its time.

use anyhow::Result;
use rustix::process::Signal;

use super::Share;
use super::clock::Clock;
use crate::days::LOST_SHARE;
use crate::workload::Node;

/// The mean length of a pause. Pauses and the times between them have exponential lengths.
const PAUSE_US: f64 = 15_000.0;

/// Stops and continues one of the rough day's slow plants, until the last shift change ends.
pub async fn slow_down(share: &Share, clock: Clock, plant: u32) -> Result<()> {
    let (node, mut rng) = (Node::Plant(plant), share.workload.stream("pauses", &[plant]));
    let mut draw_us = |mean_us: f64| (-mean_us * (1.0 - rng.f64()).ln()) as i64;
    let mut due_us = clock.now_us().max(0);
    while due_us < share.workload.end_us() {
        due_us += draw_us(PAUSE_US * (1.0 - LOST_SHARE) / LOST_SHARE);
        clock.until(due_us).await;
        let paused_at_us = clock.now_us();
        share.nodes.with(node, |process| process.signal(Signal::STOP))?;
        due_us += draw_us(PAUSE_US);
        clock.until(due_us).await;
        share.nodes.with(node, |process| process.signal(Signal::CONT))?;
        share.nodes.add_paused_us(node, (clock.now_us() - paused_at_us) as u64);
    }
    Ok(())
}
