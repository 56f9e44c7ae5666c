//! What a process, and the cores that it runs on, did in a stretch of time.

use std::collections::BTreeMap;
use std::iter::Sum;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub wall_us: u64,
    pub cpu_us: u64,
    pub switches: u64,
    pub written_bytes: u64,
    /// The run itself kept the process paused for this long, and down for this long.
    pub paused_us: u64,
    pub down_us: u64,
    pub cores: CoreTimes,
    /// By the threads' names. They miss the last moments of a thread that has ended.
    pub threads: BTreeMap<String, ThreadTimes>,
}

/// Summed over the cores that a process may run on, whatever ran there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CoreTimes {
    pub busy_us: u64,
    /// The host of a virtual machine gave this time to others.
    pub stolen_us: u64,
    pub idle_us: u64,
}

/// Summed over threads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ThreadTimes {
    pub cpu_us: u64,
    /// Ready to run, and waiting for a core.
    pub runnable_us: u64,
    /// In the kernel's uninterruptible sleep, which is nearly always a wait for the disk.
    pub disk_us: u64,
}

/// One second of a plant.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub plant: u32,
    pub end_us: i64,
    pub usage: Usage,
    /// Apart from page cache.
    pub memory_bytes: u64,
    /// What the files in its folder take.
    pub disk_bytes: u64,
}

/// What a plant's status said of its archives.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EraSample {
    pub plant: u32,
    pub at_us: i64,
    /// All that it has ever logged.
    pub log_bytes: u64,
    pub unarchived_bytes: u64,
    pub floor_bytes: u64,
    pub budget_bytes: u64,
}

impl Usage {
    pub fn add(&mut self, more: &Usage) {
        self.wall_us += more.wall_us;
        self.cpu_us += more.cpu_us;
        self.switches += more.switches;
        self.written_bytes += more.written_bytes;
        self.paused_us += more.paused_us;
        self.down_us += more.down_us;
        self.cores.busy_us += more.cores.busy_us;
        self.cores.stolen_us += more.cores.stolen_us;
        self.cores.idle_us += more.cores.idle_us;
        more.threads.iter().for_each(|(name, times)| self.threads.entry(name.clone()).or_default().add(times));
    }

    /// A time as the mean number of cores, or of threads, that it stands for.
    pub fn mean(&self, time_us: u64) -> f64 {
        time_us as f64 / self.wall_us.max(1) as f64
    }

    pub fn all_threads(&self) -> ThreadTimes {
        let mut sum = ThreadTimes::default();
        self.threads.values().for_each(|times| sum.add(times));
        sum
    }

    /// The cores' times, in which a pause counts as stolen and not as idle.
    pub fn cores_with_pauses(&self) -> CoreTimes {
        let CoreTimes { busy_us, stolen_us, idle_us } = self.cores;
        let paused_us = (self.mean(self.paused_us) * (busy_us + idle_us) as f64) as u64;
        let from_busy_us = paused_us.saturating_sub(idle_us);
        let (busy_us, idle_us) = (busy_us.saturating_sub(from_busy_us), idle_us.saturating_sub(paused_us));
        CoreTimes { busy_us, stolen_us: stolen_us + paused_us, idle_us }
    }
}

impl<'a> Sum<&'a Usage> for Usage {
    fn sum<I: Iterator<Item = &'a Usage>>(usages: I) -> Usage {
        let mut sum = Usage::default();
        usages.for_each(|usage| sum.add(usage));
        sum
    }
}

impl CoreTimes {
    pub fn share(&self, time_us: u64) -> f64 {
        time_us as f64 / (self.busy_us + self.stolen_us + self.idle_us).max(1) as f64
    }
}

impl ThreadTimes {
    pub fn add(&mut self, more: &ThreadTimes) {
        self.cpu_us += more.cpu_us;
        self.runnable_us += more.runnable_us;
        self.disk_us += more.disk_us;
    }
}
