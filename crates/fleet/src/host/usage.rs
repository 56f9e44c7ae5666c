//! What a process has cost so far, from Linux's `/proc`. Elsewhere the counts are zero.

use std::fs;

use anyhow::Result;

use super::Share;
use super::clock::Clock;
use crate::records::Usage;
use crate::workload::Node;

/// The counters of one process at one moment.
pub struct Meter {
    pid: u32,
    so_far: Usage,
}

impl Meter {
    pub fn of_process(pid: u32, clock: Clock) -> Meter {
        let (cpu_us, switches) = (cpu_us(pid).unwrap_or(0), switches(pid).unwrap_or(0));
        Meter { pid, so_far: Usage { wall_us: clock.now_us(), cpu_us, switches, sent_bytes: 0 } }
    }

    pub async fn of_plant(share: &Share, plant: u32, clock: Clock) -> Result<Meter> {
        let sent_bytes = share.api(Node::Plant(plant)).for_probes().sent_bytes().await?;
        let mut meter = Meter::of_process(share.nodes.with(Node::Plant(plant), |process| process.pid()), clock);
        meter.so_far.sent_bytes = sent_bytes;
        Ok(meter)
    }

    /// Of a plant that was restarted in between, this counts the last process only.
    pub fn since(&self, earlier: &Meter) -> Usage {
        let (now, before) = (self.so_far, if earlier.pid == self.pid { earlier.so_far } else { Usage::default() });
        Usage {
            wall_us: now.wall_us - earlier.so_far.wall_us,
            cpu_us: now.cpu_us.saturating_sub(before.cpu_us),
            switches: now.switches.saturating_sub(before.switches),
            sent_bytes: now.sent_bytes.saturating_sub(before.sent_bytes),
        }
    }
}

fn cpu_us(pid: u32) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // User and system time are the 12th and 13th fields after the program's name.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: u64 = times.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(ticks * 1_000_000 / rustix::param::clock_ticks_per_second())
}

/// The kernel shows these for each thread, so those of a thread that has ended are left out.
fn switches(pid: u32) -> Option<u64> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).ok()?.flatten();
    let of_thread = |status: String| -> u64 {
        status
            .lines()
            .filter_map(|line| line.split_once("voluntary_ctxt_switches:")?.1.trim().parse::<u64>().ok())
            .sum()
    };
    Some(threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok()).map(of_thread).sum())
}
