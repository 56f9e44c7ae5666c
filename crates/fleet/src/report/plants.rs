//! Where each plant's time went during the shift changes, and how its disk and its eras grew.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;

use super::figures::Unit;
use super::text::{quantity, table};
use crate::records::{EraSample, Histogram, Record, Sample, Usage};
use crate::workload::{Node, Workload};

/// A plant that lost more than this share of its time is left out of some figures.
pub const STOLEN_SHARE_MAX: f64 = 0.1;
/// The text names the kinds of thread that computed most, and sums up the others.
const KINDS_SHOWN: usize = 9;

#[derive(Default, Serialize)]
pub struct PlantCost {
    /// From the start until the last shift change ends. The peaks also cover the time until all was answered.
    #[serde(flatten)]
    pub usage: Usage,
    sent_bytes: u64,
    receipt_p99: Option<f64>,
    pub peak_memory_bytes: u64,
    pub peak_disk_bytes: u64,
    pub eras: Option<EraLag>,
    #[serde(skip)]
    seconds: Vec<Sample>,
}

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct EraLag {
    pub budget_bytes: u64,
    /// The most log that was in no era, and the greatest age of that log. What came before the start counts from the start.
    pub bytes: u64,
    pub seconds: f64,
    /// The plant dropped history before the last shift change ended.
    pub has_dropped: bool,
}

#[derive(Default, Serialize)]
pub struct Costs {
    pub plants: BTreeMap<Node, PlantCost>,
    /// The `twinlaw fleet` process of each host.
    generators: BTreeMap<String, Usage>,
}

impl EraLag {
    /// The samples are in order of time.
    fn new(samples: &[&EraSample], end_us: i64) -> Option<EraLag> {
        let first = samples.first()?;
        let age_us = |now: &&EraSample| {
            let archived_bytes = now.log_bytes.saturating_sub(now.unarchived_bytes);
            let logged = samples.get(samples.partition_point(|then| then.log_bytes <= archived_bytes));
            logged.map_or(0, |then| now.at_us - then.at_us).max(0)
        };
        Some(EraLag {
            budget_bytes: first.budget_bytes,
            bytes: samples.iter().map(|it| it.unarchived_bytes).max()?,
            seconds: samples.iter().map(age_us).max()? as f64 / 1e6,
            has_dropped: samples.iter().any(|it| it.at_us <= end_us && it.floor_bytes > first.floor_bytes),
        })
    }
}

impl PlantCost {
    /// The sum of the plant's seconds that overlap a stretch of the run.
    pub fn between(&self, from_us: i64, to_us: i64) -> Usage {
        let later = &self.seconds[self.seconds.partition_point(|it| it.end_us <= from_us)..];
        later.iter().take_while(|it| it.end_us - (it.usage.wall_us as i64) < to_us).map(|it| &it.usage).sum()
    }
}

impl Costs {
    pub fn new(workload: &Workload, records: &[Record]) -> Costs {
        let mut costs = Costs::default();
        let (mut eras, mut receipts) = (BTreeMap::<u32, Vec<_>>::new(), BTreeMap::<u32, Histogram>::new());
        for record in records {
            match record {
                Record::Sampled(sample) => costs.of(sample.plant).seconds.push(sample.clone()),
                Record::ErasSampled(sample) => eras.entry(sample.plant).or_default().push(sample),
                Record::Sent { plant, bytes } => costs.of(*plant).sent_bytes = *bytes,
                Record::Orders { plant, answers, .. } => receipts.entry(*plant).or_default().merge(&answers.prompt),
                Record::Generated { host, usage } => drop(costs.generators.insert(host.clone(), usage.clone())),
                _ => {}
            }
        }
        eras.iter().for_each(|(plant, samples)| costs.of(*plant).eras = EraLag::new(samples, workload.end_us()));
        receipts.iter().for_each(|(plant, times)| costs.of(*plant).receipt_p99 = times.percentile_s(99));
        for cost in costs.plants.values_mut() {
            cost.usage = cost.between(0, workload.end_us());
            cost.peak_memory_bytes = cost.seconds.iter().map(|it| it.memory_bytes).max().unwrap_or(0);
            cost.peak_disk_bytes = cost.seconds.iter().map(|it| it.disk_bytes).max().unwrap_or(0);
        }
        costs
    }

    fn of(&mut self, plant: u32) -> &mut PlantCost {
        self.plants.entry(Node::Plant(plant)).or_default()
    }

    /// The plants whose hosts took too much of their time.
    pub fn robbed(&self) -> BTreeSet<u32> {
        let robbed = |(node, cost): (&Node, &PlantCost)| {
            let (Node::Plant(plant), cores) = (node, cost.usage.cores_with_pauses()) else { return None };
            (cores.share(cores.stolen_us) > STOLEN_SHARE_MAX).then_some(*plant)
        };
        self.plants.iter().filter_map(robbed).collect()
    }

    fn show_cores(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heads =
            "cores, or threads|plant|others|stolen|idle|runnable|on disk|switches/s|sent|written|peak disk|receipt p99";
        let row = |(node, cost): (&Node, &PlantCost)| {
            let (usage, cores, threads) = (&cost.usage, cost.usage.cores_with_pauses(), cost.usage.all_threads());
            let others_us = cores.busy_us.saturating_sub(usage.cpu_us);
            let times = [usage.cpu_us, others_us, cores.stolen_us, cores.idle_us, threads.runnable_us, threads.disk_us];
            let sizes = [cost.sent_bytes, usage.written_bytes, cost.peak_disk_bytes];
            [node.to_string()]
                .into_iter()
                .chain(times.map(|time_us| format!("{:.2}", usage.mean(time_us))))
                .chain([format!("{:.0}", usage.mean(usage.switches) * 1e6)])
                .chain(sizes.map(|bytes| quantity(bytes as f64, Unit::Bytes)))
                .chain([cost.receipt_p99.map(|seconds| quantity(seconds, Unit::Seconds)).unwrap_or_default()])
                .collect()
        };
        table(f, heads.split('|'), self.plants.iter().map(row))
    }

    fn show_threads(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all: Usage = self.plants.values().map(|cost| &cost.usage).sum();
        let mut kinds = Vec::from_iter(all.threads.keys().map(String::as_str));
        kinds.sort_by_key(|kind| std::cmp::Reverse(all.threads[*kind].cpu_us));
        kinds.truncate(KINDS_SHOWN);
        let row = |(node, cost): (&Node, &PlantCost)| {
            let usage = &cost.usage;
            let times = Vec::from_iter(kinds.iter().map(|kind| usage.threads.get(*kind).map_or(0, |it| it.cpu_us)));
            let rest_us = usage.cpu_us.saturating_sub(times.iter().sum());
            let cells = times.into_iter().chain([rest_us]).map(|time_us| format!("{:.2}", usage.mean(time_us)));
            [node.to_string()].into_iter().chain(cells).collect()
        };
        let heads = ["cores by thread"].into_iter().chain(kinds.iter().copied()).chain(["the rest"]);
        table(f, heads, self.plants.iter().map(row))
    }
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.show_cores(f)?;
        self.show_threads(f)?;
        let Some((host, usage)) = self.generators.iter().max_by_key(|(_, usage)| usage.cpu_us) else { return Ok(()) };
        writeln!(f, "The busiest generator, on {host}, took {:.2} cores.", usage.mean(usage.cpu_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eras_lag_by_the_age_of_the_oldest_log_that_is_in_none() {
        let sample = |(second, log_bytes, unarchived_bytes, floor_bytes): (i64, u64, u64, u64)| EraSample {
            at_us: second * 1_000_000,
            log_bytes,
            unarchived_bytes,
            floor_bytes,
            ..EraSample::default()
        };
        let samples =
            [(0, 100, 0, 7), (2, 200, 100, 7), (4, 300, 150, 7), (6, 400, 250, 7), (8, 500, 60, 9)].map(sample);
        let lag = |end_us| EraLag::new(&samples.each_ref(), end_us).unwrap();
        assert_eq!(lag(8_000_000), EraLag { budget_bytes: 0, bytes: 250, seconds: 4.0, has_dropped: true });
        assert!(!lag(7_000_000).has_dropped);
    }
}
