//! What processes and cores do, from Linux's `/proc`. Elsewhere the counts are zero.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;

use super::clock::Clock;
use super::{Share, pinning};
use crate::records::{CoreTimes, Record, Sample, ThreadTimes, Usage};
use crate::workload::Node;

/// A thread that ends loses its time since the last look, and each look stands for that long in a thread's state.
const LOOK_PERIOD_US: i64 = 200_000;
const SAMPLE_PERIOD_US: i64 = 1_000_000;

/// Sums up what a process does from look to look, also across its restarts.
pub struct Meter {
    /// The cores whose times are counted.
    cores: Vec<usize>,
    tasks: Tasks,
    last: Counters,
    usage: Usage,
}

/// The kernel's counters at one moment.
struct Counters {
    at: Instant,
    pid: Option<u32>,
    cpu_us: u64,
    written_bytes: u64,
    cores: CoreTimes,
    threads: HashMap<u32, Thread>,
}

/// The open files of a process's threads. The meter shares the plant's cores, and most threads sleep through most looks.
#[derive(Default)]
struct Tasks(HashMap<u32, Task>);

struct Task {
    stat: File,
    schedstat: File,
    /// What those said at the last look.
    stat_text: String,
    schedstat_text: String,
}

impl Tasks {
    fn read(&mut self, pid: Option<u32>) -> HashMap<u32, Thread> {
        let mut before = std::mem::take(&mut self.0);
        let folders = pid.and_then(|pid| fs::read_dir(format!("/proc/{pid}/task")).ok());
        let thread = |folder: fs::DirEntry| {
            let id = folder.file_name().to_str()?.parse().ok()?;
            let mut task = before.remove(&id).or_else(|| Task::open(&folder.path()))?;
            let thread = task.read()?;
            self.0.insert(id, task);
            Some((id, thread))
        };
        folders.into_iter().flatten().flatten().filter_map(thread).collect()
    }
}

impl Task {
    fn open(folder: &Path) -> Option<Task> {
        let [stat, schedstat] = ["stat", "schedstat"].map(|file| File::open(folder.join(file)).ok());
        Some(Task { stat: stat?, schedstat: schedstat?, stat_text: String::new(), schedstat_text: String::new() })
    }

    /// `None` once the thread has ended.
    fn read(&mut self) -> Option<Thread> {
        let text = |file: &File| {
            let mut bytes = [0; 1_024];
            let length = file.read_at(&mut bytes, 0).ok()?;
            Some(String::from_utf8_lossy(&bytes[..length]).into_owned())
        };
        let schedstat_text = text(&self.schedstat)?;
        // A thread takes a name, or begins to wait for the disk, only by running.
        let was_on_disk = parse_thread(&self.stat_text, &self.schedstat_text).is_some_and(|it| it.is_on_disk);
        if was_on_disk || schedstat_text != self.schedstat_text {
            (self.stat_text, self.schedstat_text) = (text(&self.stat)?, schedstat_text);
        }
        parse_thread(&self.stat_text, &self.schedstat_text)
    }
}

#[derive(Debug, Default, PartialEq)]
struct Thread {
    name: String,
    is_on_disk: bool,
    cpu_us: u64,
    runnable_us: u64,
    switches: u64,
}

impl Meter {
    /// `pid` is `None` while the process is down.
    pub fn new(pid: Option<u32>, cores: Vec<usize>) -> Meter {
        let mut tasks = Tasks::default();
        Meter { last: Counters::read(pid, &cores, &mut tasks), cores, tasks, usage: Usage::default() }
    }

    pub fn look(&mut self, pid: Option<u32>) {
        let now = Counters::read(pid, &self.cores, &mut self.tasks);
        self.count_until(now);
    }

    /// What was counted since the last call.
    pub fn take(&mut self) -> Usage {
        std::mem::take(&mut self.usage)
    }

    fn count_until(&mut self, now: Counters) {
        let (last, usage) = (&mut self.last, &mut self.usage);
        if last.pid != now.pid {
            (last.cpu_us, last.written_bytes, last.threads) = Default::default();
        }
        let wall_us = (now.at - last.at).as_micros() as u64;
        usage.wall_us += wall_us;
        usage.down_us += if now.pid.is_some() && last.pid == now.pid { 0 } else { wall_us };
        usage.cpu_us += now.cpu_us.saturating_sub(last.cpu_us);
        usage.written_bytes += now.written_bytes.saturating_sub(last.written_bytes);
        usage.cores.busy_us += now.cores.busy_us.saturating_sub(last.cores.busy_us);
        usage.cores.stolen_us += now.cores.stolen_us.saturating_sub(last.cores.stolen_us);
        usage.cores.idle_us += now.cores.idle_us.saturating_sub(last.cores.idle_us);
        for (id, thread) in &now.threads {
            let before = last.threads.remove(id).unwrap_or_default();
            usage.switches += thread.switches.saturating_sub(before.switches);
            let times = ThreadTimes {
                cpu_us: thread.cpu_us.saturating_sub(before.cpu_us),
                runnable_us: thread.runnable_us.saturating_sub(before.runnable_us),
                disk_us: if thread.is_on_disk { wall_us } else { 0 },
            };
            if times != ThreadTimes::default() {
                usage.threads.entry(thread.name.clone()).or_default().add(&times);
            }
        }
        self.last = now;
    }
}

impl Counters {
    fn read(pid: Option<u32>, cores: &[usize], tasks: &mut Tasks) -> Counters {
        let of_process = |file: &str| fs::read_to_string(format!("/proc/{}/{file}", pid?)).ok();
        let written = |io: String| io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok());
        Counters {
            at: Instant::now(),
            pid,
            cpu_us: pid.and_then(cpu_us).unwrap_or(0),
            written_bytes: of_process("io").and_then(written).unwrap_or(0),
            cores: parse_cores(&fs::read_to_string("/proc/stat").unwrap_or_default(), cores),
            threads: tasks.read(pid),
        }
    }
}

/// A process's processor time since it started.
pub fn cpu_us(pid: u32) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // User and system time are the 12th and 13th fields after the program's name.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    times.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>().map(ticks_us)
}

fn ticks_us(ticks: u64) -> u64 {
    ticks * 1_000_000 / rustix::param::clock_ticks_per_second()
}

fn numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().map_while(|word| word.parse().ok()).collect()
}

fn parse_thread(stat: &str, schedstat: &str) -> Option<Thread> {
    let (name, after_name) = stat.split_once('(')?.1.rsplit_once(") ")?;
    let &[cpu_ns, runnable_ns, switches] = numbers(schedstat).first_chunk()?;
    let (name, is_on_disk) = (name.to_owned(), after_name.starts_with('D'));
    Some(Thread { name, is_on_disk, cpu_us: cpu_ns / 1_000, runnable_us: runnable_ns / 1_000, switches })
}

fn parse_cores(stat: &str, cores: &[usize]) -> CoreTimes {
    let mut sum = CoreTimes::default();
    for (core, times) in stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' ')) {
        let is_wanted = core.parse().is_ok_and(|core| cores.contains(&core));
        if let Some(&[user, nice, system, idle, io_wait, irq, soft_irq, stolen]) =
            numbers(times).first_chunk().filter(|_| is_wanted)
        {
            sum.busy_us += ticks_us(user + nice + system + irq + soft_irq);
            sum.stolen_us += ticks_us(stolen);
            sum.idle_us += ticks_us(idle + io_wait);
        }
    }
    sum
}

/// The disk that a file takes, or a folder with all that is below it. A file that goes meanwhile counts as empty.
pub fn disk_bytes(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| disk_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.blocks() * 512),
    }
}

/// Records each second of a plant, until this is dropped. It asks the plant nothing, so it outlasts a collapse.
pub async fn sample_plant(share: &Arc<Share>, clock: Clock, plant: u32) -> Result<()> {
    let (node, pinned) = (Node::Plant(plant), share.plant_cores.get(plant as usize).cloned());
    let cores = pinned.unwrap_or_else(|| pinning::allowed().unwrap_or_default());
    clock.until(0).await;
    let mut meter = share.blocking(move |share| Ok(Meter::new(share.nodes.pid(node), cores))).await?;
    loop {
        let next_us = |period_us: i64| (clock.now_us() / period_us + 1) * period_us;
        let sample_due_us = next_us(SAMPLE_PERIOD_US);
        clock.until(next_us(LOOK_PERIOD_US)).await;
        let look = move |share: &Share| {
            meter.look(share.nodes.pid(node));
            if clock.now_us() >= sample_due_us || meter.usage.wall_us > SAMPLE_PERIOD_US as u64 {
                share.journal.add(Record::Sampled(Sample {
                    plant,
                    end_us: clock.now_us(),
                    usage: Usage { paused_us: share.nodes.take_paused_us(node), ..meter.take() },
                    memory_bytes: share.nodes.rss_anon_bytes(node).unwrap_or(0),
                    disk_bytes: disk_bytes(&share.data.join(node.to_string())),
                }));
            }
            Ok(meter)
        };
        meter = share.blocking(look).await?;
    }
}

/// Records what this process costs during the shift changes.
pub async fn meter_generator(share: &Share, clock: Clock) -> Result<()> {
    clock.until(0).await;
    let pid = Some(std::process::id());
    let mut meter = Meter::new(pid, Vec::new());
    clock.until(share.workload.end_us()).await;
    meter.look(pid);
    share.journal.add(Record::Generated { host: share.host.name.clone(), usage: meter.take() });
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_the_given_cores_count() {
        let stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 1 2 3 40 50 4 5 600 0 0\ncpu1 7 0 0 0 0 0 0 0 0 0\nintr 1 2";
        let [busy_us, stolen_us, idle_us] = [15, 600, 90].map(ticks_us);
        assert_eq!(parse_cores(stat, &[0]), CoreTimes { busy_us, stolen_us, idle_us });
        assert_eq!(parse_cores(stat, &[0, 1]).busy_us, ticks_us(22));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn open_files_give_a_threads_present_times() {
        let (mut tasks, pid) = (Tasks::default(), Some(std::process::id()));
        let mut spin = || {
            let own: u32 = fs::read_link("/proc/thread-self")
                .unwrap()
                .iter()
                .next_back()
                .unwrap()
                .to_str()
                .unwrap()
                .parse()
                .unwrap();
            let first_us = tasks.read(pid)[&own].cpu_us;
            let began = Instant::now();
            while tasks.read(pid)[&own].cpu_us == first_us {
                assert!(began.elapsed() < Duration::from_secs(600), "the thread's time stands still");
            }
            tasks.read(pid).remove(&own).unwrap().name
        };
        let name = std::thread::scope(|scope| {
            std::thread::Builder::new().name("spinner".into()).spawn_scoped(scope, &mut spin).unwrap().join().unwrap()
        });
        assert_eq!(name, "spinner");
    }

    #[test]
    fn a_meter_counts_on_through_a_restart() {
        let began = Instant::now();
        let counters = |second, pid: Option<u32>, state: &str, cpu_us: u64| {
            let thread = parse_thread(&format!("7 (a) b) {state} 1 2"), &format!("{cpu_us}000 5000 3\n"));
            let (at, threads) = (began + Duration::from_secs(second), pid.zip(thread).into_iter().collect());
            Counters { at, pid, cpu_us, written_bytes: 0, cores: CoreTimes::default(), threads }
        };
        let mut meter = Meter { last: counters(0, Some(7), "S", 100), ..Meter::new(None, Vec::new()) };
        for (second, pid, state, cpu_us) in [(1, Some(7), "D", 130), (2, None, "", 0), (3, Some(8), "R", 4)] {
            meter.count_until(counters(second, pid, state, cpu_us));
        }
        let usage = meter.take();
        assert_eq!((usage.wall_us, usage.down_us, usage.cpu_us, usage.switches), (3_000_000, 2_000_000, 34, 3));
        assert_eq!(usage.threads["a) b"], ThreadTimes { cpu_us: 34, runnable_us: 5, disk_us: 1_000_000 });
    }
}
