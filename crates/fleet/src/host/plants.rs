//! What a host does with each of its plants during the shift changes: give it orders, and watch it.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::api::{Api, GivenUp};
use super::clock::{Clock, elapsed_us, micros};
use super::{Share, ageing, destruction, inspect, usage};
use crate::records::{Answered, Histogram, Record, Tally};
use crate::workload::orders::Order;
use crate::workload::{Node, Part};

/// Reads that wait at one plant for tablets' shifts, and as many for holds. The rest take turns, which in a storm
/// can only make a delay look longer than it was.
const WAITS_MAX: usize = 128;
const WAIT_QUERY: &str = "&wait_ms=1000";
const WAIT_PAUSE_MIN: Duration = Duration::from_millis(2);
/// An order that is made alone finds its code and data out of the caches. So many take well under a millisecond.
const ORDERS_MADE_AT_ONCE: usize = 64;
/// How often a plant's memory is sampled and an ordinary part's reading is timed.
const SAMPLE_PERIOD_US: i64 = 100_000;

pub async fn await_ready(share: &Share, plant: u32) -> Result<()> {
    let api = &share.api(Node::Plant(plant));
    share.poll_until(format!("{} is ready", api.node), || async { Ok(api.status().await?.ready) }).await
}

pub async fn play(share: &Share, clock: Clock, plant: u32) -> Result<()> {
    let play = play_shifts(share, clock, plant);
    match share.plan.shape.doom_us(plant) {
        Some(doom_us) => destruction::destroy(share, clock, (plant, doom_us), play).await,
        None => play.await,
    }
}

async fn play_shifts(share: &Share, clock: Clock, plant: u32) -> Result<()> {
    let api = share.api(Node::Plant(plant));
    let answered = share.journal.collect(|record| match record {
        Record::Answered(order) if order.plant == plant => Some(order.key.clone()),
        _ => None,
    });
    let seen = share.journal.collect(|record| match record {
        Record::Seen { plant: at, part, .. } if *at == plant => Some(*part),
        _ => None,
    });
    let began_us = clock.now_us();
    let plant = Plant { share, probes: api.for_probes(), api, clock, number: plant, began_us, answered, seen };
    clock.until(-200_000).await;
    if !share.has_record(|record| matches!(record, Record::Sized { plant: at, .. } if *at == plant.number)) {
        record_size(share, plant.number, false).await?;
    }
    let cpu_us = || share.nodes.pid(plant.api.node).and_then(usage::cpu_us).unwrap_or(0);
    let shifts = async {
        let mut last_cpu_us = cpu_us();
        for shift in 0..share.plan.shape.shifts {
            let peak_bytes = plant.play_shift(shift).await?;
            if share.plan.shape.is_long() {
                share.await_running(plant.api.node).await?;
                // Of a plant that was restarted, only the last process counts.
                let (before_us, now_us) = (last_cpu_us, cpu_us());
                let used_us = now_us.checked_sub(before_us).unwrap_or(now_us);
                last_cpu_us = now_us;
                ageing::record_growth(share, plant.number, shift, peak_bytes, used_us).await?;
            }
        }
        Ok(())
    };
    tokio::try_join!(shifts, plant.count_sent_bytes())?;
    share.await_running(plant.api.node).await?;
    mark(share, plant.number, Part::End(plant.number)).await
}

/// Puts a hold on `part` for other hosts to see. It is neither timed nor tallied.
pub async fn mark(share: &Share, plant: u32, part: Part) -> Result<()> {
    let api = share.api(Node::Plant(plant));
    let receipt = api.order(share.workload.order_json(&Order::marker(part, 0))).await?;
    ensure!(receipt.verdict == "accepted", "{} rejected a plain hold: {:?}", api.node, receipt.reason);
    Ok(())
}

pub async fn record_size(share: &Share, plant: u32, at_end: bool) -> Result<()> {
    let status = share.api(Node::Plant(plant)).status().await?;
    let disk_bytes = status.log_bytes + status.index_bytes;
    share.journal.add(Record::Sized { plant, at_end, entries: status.entries, disk_bytes });
    Ok(())
}

struct Plant<'a> {
    share: &'a Share,
    api: Api,
    probes: Api,
    clock: Clock,
    number: u32,
    /// An earlier try of this run may have sent the orders that were due before this.
    began_us: i64,
    /// The keys of the orders, and the watched parts, that an earlier try of this run has recorded.
    answered: HashSet<String>,
    seen: HashSet<Part>,
}

impl Plant<'_> {
    async fn count_sent_bytes(&self) -> Result<()> {
        let (pid, before) = (self.share.nodes.pid(self.api.node), self.probes.sent_bytes().await?);
        self.clock.until(self.share.workload.end_us()).await;
        let now = self.probes.sent_bytes().await?;
        let bytes = if pid == self.share.nodes.pid(self.api.node) { now - before } else { now };
        self.share.journal.add(Record::Sent { plant: self.number, bytes });
        Ok(())
    }

    /// Gives the plant's peak memory.
    async fn play_shift(&self, shift: u32) -> Result<u64> {
        let workload = &self.share.workload;
        let holds = workload.hold_probes(shift).filter(|(at, _)| *at == self.number).map(|(_, order)| order);
        let (mut times, mut peak_bytes) = (Histogram::default(), 0);
        let load = async {
            let (orders, holds) = (self.submit_all(workload.orders(shift, self.number)), self.submit_all(holds));
            tokio::try_join!(orders, holds, self.watch_all(shift))?;
            self.clock.until(workload.shift_end_us(shift)).await;
            anyhow::Ok(())
        };
        tokio::select! {
            outcome = load => outcome?,
            outcome = self.sample(shift, &mut times, &mut peak_bytes) => outcome?,
        }
        self.share.journal.add(Record::Replayed { plant: self.number, times });
        self.share.journal.add(Record::Memory { node: self.api.node, shift, bytes: peak_bytes });
        Ok(peak_bytes)
    }

    /// Sends each order when it is due, whether or not earlier ones have their receipts.
    async fn submit_all(&self, orders: impl Iterator<Item = Order>) -> Result<()> {
        let orders = orders.filter(|order| !self.answered.contains(&order.key));
        let mut orders = orders.map(|order| (self.share.workload.order_json(&order), order));
        let batches = std::iter::repeat_with(move || Vec::from_iter(orders.by_ref().take(ORDERS_MADE_AT_ONCE)));
        let due = stream::iter(batches.take_while(|batch| !batch.is_empty()).flatten()).then(|(body, order)| async {
            self.clock.until(order.due_us).await;
            Ok((body, order))
        });
        // Once a task has used up its budget, tokio would have each further request polled in vain, again and again.
        tokio::task::unconstrained(due.try_for_each_concurrent(None, |(body, order)| self.submit(order, body))).await
    }

    async fn submit(&self, order: Order, body: String) -> Result<()> {
        let (part, late_us) = (order.steps[0].part, self.clock.now_us() - order.due_us);
        let is_probe = matches!(part, Part::HoldProbe { .. });
        let stand_in = self.share.stand_in_for(self.number, order.due_us as u32);
        let other = stand_in.map(|plant| self.share.api(Node::Plant(plant)));
        let api = other.as_ref().unwrap_or(if is_probe { &self.probes } else { &self.api });
        let overtime_s = self.share.plan.checking.give_up_s.filter(|_| !is_probe && order.due_us > self.began_us);
        let give_up_us = overtime_s.map(|seconds| self.share.workload.end_us() + i64::from(seconds) * 1_000_000);
        let (receipt, mut answer) = match api.order_with_tries(body, give_up_us.map(|us| self.clock.instant(us))).await
        {
            // The report finds it unanswered, and no trail may have it.
            Err(error) if error.is::<GivenUp>() => return Ok(()),
            outcome => outcome?,
        };
        answer.refused |= answer.retries > 0 && self.share.plan.rig.upgrade_from.is_some();
        let delay_us = self.clock.now_us() - order.due_us;
        let (kind, accepted) = (order.steps[0].action.kind(), receipt.verdict == "accepted");
        if answer.refused && is_probe {
            self.share.journal.add(Record::RefusedProbe { part });
        }
        if !accepted && is_probe {
            self.share.wrong(format!("{} rejected the plain hold {}: {:?}", self.api.node, order.key, receipt.reason));
        }
        let tally = |part: Part| {
            let tally = Tally::order(&part.to_string(), &order.key, &receipt.order, &receipt.verdict);
            (part.slice(self.share.plan.slice_count()), tally)
        };
        let mut lanes = order.lanes().into_iter().map(tally).collect();
        if self.share.plan.shape.is_last(self.number, order.due_us) {
            let (key, lanes) = (order.key.clone(), std::mem::take(&mut lanes));
            self.share.journal.add(Record::LastOrder { key, sites: receipt.sites, lanes });
        }
        self.share.journal.add(Record::Answered(Answered {
            plant: self.number,
            stand_in,
            lanes,
            key: order.key,
            kind: kind.into(),
            due_us: order.due_us,
            delay_us,
            accepted,
            copies: receipt.copies,
            sites: receipt.sites,
            waited: receipt.waited,
            waited_for_touch: receipt.waited_for_touch || answer.out_of_touch,
            refused: answer.refused,
            late_us,
        }));
        Ok(())
    }

    async fn watch_all(&self, shift: u32) -> Result<()> {
        let (for_shifts, for_holds) = (Semaphore::new(WAITS_MAX), Semaphore::new(WAITS_MAX));
        let mut probes = self.share.workload.probes(shift);
        probes.retain(|(_, part)| !self.seen.contains(part));
        let due = stream::iter(probes).then(|probe| async move {
            self.clock.until(probe.0).await;
            Ok(probe)
        });
        due.try_for_each_concurrent(None, |(due_us, part)| {
            self.watch(due_us, part, if matches!(part, Part::HoldProbe { .. }) { &for_holds } else { &for_shifts })
        })
        .await
    }

    /// Records when the plant can first read `part`, and checks that a shift which it shows is whole.
    async fn watch(&self, due_us: i64, part: Part, waits: &Semaphore) -> Result<()> {
        let began = Instant::now();
        let (bytes, _turn) = loop {
            let turn = waits.acquire().await?;
            let asked_at = Instant::now();
            if let Some(bytes) = self.probes.reading(part, WAIT_QUERY).await? {
                break (bytes, turn);
            }
            drop(turn);
            ensure!(began.elapsed() < self.share.patience(), "{} never showed {part}", self.api.node);
            // Only a node that answers without waiting is polled, less often as time goes by.
            sleep(WAIT_PAUSE_MIN.max(began.elapsed() / 25).saturating_sub(asked_at.elapsed())).await;
        };
        let delay_us = self.clock.now_us() - due_us;
        self.share.journal.add(Record::Seen { plant: self.number, part, delay_us });
        inspect::check_probe(self.share, &self.probes, part, &bytes).await
    }

    /// Runs until it is dropped, or fails.
    async fn sample(&self, shift: u32, times: &mut Histogram, peak_bytes: &mut u64) -> Result<()> {
        let mut rng = self.share.workload.stream("ordinary parts", &[shift, self.number]);
        self.clock.until(self.share.workload.shift_start_us(shift)).await;
        loop {
            let bytes = self.share.nodes.rss_anon_bytes(self.api.node);
            *peak_bytes = bytes.unwrap_or(0).max(*peak_bytes);
            let asked_at = Instant::now();
            if self.probes.reading(self.share.workload.part_of_any_age(shift, &mut rng), "").await?.is_some() {
                times.add(elapsed_us(asked_at));
            }
            sleep(micros(SAMPLE_PERIOD_US - elapsed_us(asked_at))).await;
        }
    }
}
