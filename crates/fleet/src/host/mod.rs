//! One host's share of a run: prepare, play the shift changes, wind down and inspect.
//!
//! Hosts never talk to each other. Each knows from the plan what the others send and when, drives only its own
//! nodes, on loopback, and learns that the run is over from marker parts, as `wind_down` describes.

mod ageing;
pub mod api;
mod clock;
mod destruction;
pub mod folders;
mod http;
mod inspect;
mod nodes;
mod pinning;
mod plants;
pub mod process;
mod restart;
mod tablets;
mod usage;
mod wind_down;
mod wires;

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::try_join;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep};

use self::api::Api;
use self::clock::Clock;
use self::nodes::Nodes;
use self::usage::Meter;
use self::wires::Wires;
use crate::keys::Keys;
use crate::plan::{Host, Plan};
use crate::records::{Journal, Record};
use crate::workload::{Node, Part, Workload};

/// How often nodes are checked for life and the journal is saved. A power loss takes the records of this long.
const WATCH_PERIOD: Duration = Duration::from_millis(250);
const TABLETS_A_THREAD: usize = 32;
const POLL_PERIOD: Duration = Duration::from_millis(100);
const PROGRESS_PERIOD_US: i64 = 2_000_000;

pub struct Share {
    pub plan: Plan,
    pub workload: Workload,
    host: Host,
    /// The nodes by the ids that trails show. Only a host with plants reads trails.
    writers: HashMap<String, Node>,
    writer_ids: HashMap<Node, String>,
    /// The keys of a destroyed site's last orders, and the parts that may be lost with them.
    last_orders: (HashSet<String>, HashSet<Part>),
    /// Plants listen elsewhere than in the preparation, so a tablet cannot go on to others by itself.
    has_new_ports: bool,
    /// Every plant's folder is a copy, so one must be told that they are the whole fleet.
    is_copied: bool,
    binary: PathBuf,
    data: PathBuf,
    _lock: File,
    journal: Journal,
    nodes: Nodes,
    /// The cores that each plant is pinned to, if any are.
    plant_cores: Vec<Vec<usize>>,
    wires: Option<Wires>,
    /// One permit for each core, for work that would otherwise start on all nodes at once.
    cores: Semaphore,
    began: Instant,
    cancelled: AtomicBool,
}

impl Share {
    /// `data` holds the nodes' folders and the journal. If it is from an earlier try, the run goes on from there.
    /// Otherwise it begins as a copy of `prepared`, if that is given.
    pub fn open(plan: Plan, host: &str, binary: &Path, data: &Path, prepared: Option<&Path>) -> Result<Arc<Share>> {
        // Hundreds of requests may be in flight at each plant, each on a connection of its own. A system that refuses
        // keeps its lower limit, which is enough for a small run.
        let files = getrlimit(Resource::Nofile);
        let _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
        let host = plan.host(host)?.clone();
        let workload = Workload::new(plan.shape.clone());
        let lock = folders::claim(data, &plan, &host.name)?;
        prepared.map(|prepared| folders::copy_prepared(prepared, data, &plan, &host.name)).transpose()?;
        let writers = if host.plants.is_empty() { HashMap::new() } else { Keys::new(&workload).writers()? };
        Ok(Arc::new(Share {
            writer_ids: writers.iter().map(|(id, node)| (*node, id.clone())).collect(),
            writers,
            last_orders: (
                workload.last_orders().map(|order| order.key).collect(),
                workload
                    .last_orders()
                    .flat_map(|it| it.lanes())
                    .filter(|it| !workload.has_earlier_history(*it))
                    .collect(),
            ),
            has_new_ports: prepared.is_some() && plan.first_port.is_none(),
            is_copied: prepared.is_some(),
            _lock: lock,
            journal: Journal::open(&data.join("journal.jsonl"))?,
            nodes: Nodes::default(),
            // First, so that the threads of the wires stay off the plants' cores.
            plant_cores: pinning::deal(&plan)?,
            wires: plan.rig.has_wires().then(|| Wires::lay(&plan, &workload)).transpose()?,
            cores: Semaphore::new(cores()),
            began: Instant::now(),
            cancelled: AtomicBool::new(false),
            binary: binary.into(),
            data: data.into(),
            workload,
            plan,
            host,
        }))
    }

    /// Runs `work` while watching the nodes and saving the journal. SIGINT, SIGTERM or a node's death is an error.
    pub async fn supervise<T>(self: &Arc<Self>, work: impl Future<Output = Result<T>>) -> Result<T> {
        let watch = async {
            loop {
                sleep(WATCH_PERIOD).await;
                self.nodes.check_alive()?;
                self.blocking(|share| share.journal.save()).await?;
            }
        };
        let outcome = tokio::select! {
            outcome = work => outcome,
            outcome = watch => outcome,
            outcome = stop_signal() => outcome.and_then(|()| Err(Interrupted.into())),
        };
        self.journal.save()?;
        // A node's death explains whatever error it caused.
        self.nodes.check_alive().and(outcome)
    }

    /// Makes keys and the earlier history, starts the nodes, and has tablets record their first shift offline.
    /// Steps that an earlier try finished are left out.
    pub async fn prepare(self: &Arc<Self>) -> Result<()> {
        self.blocking(folders::make).await?;
        self.start_nodes().await?;
        self.say(format_args!("{} plants and {} tablets are running", self.host.plants.len(), self.host.tablets.len()));
        self.each(self.host.nodes(), |share, node| async move {
            match node {
                Node::Tablet(tablet) => tablets::prepare(&share, tablet).await,
                Node::Plant(_) => Ok(()),
            }
        })
        .await
    }

    /// Plays every shift change from `start_unix_ms`, or at once, and checks the outcome.
    pub async fn play(self: &Arc<Self>, start_unix_ms: Option<i64>) -> Result<()> {
        folders::mark_played(&self.data)?;
        // Not before, since the first plant's peers may be on hosts that are prepared later.
        if self.host.plants.contains(&0) {
            self.api(Node::Plant(0)).found(self.is_copied).await?;
        }
        if start_unix_ms.is_none() {
            self.each(self.host.plants.clone(), async |share, plant| plants::await_ready(&share, plant).await).await?;
        }
        let start_unix_ms = start_unix_ms.unwrap_or_else(|| jiff::Timestamp::now().as_millisecond() + 300);
        let clock = Clock::starting_at(start_unix_ms);
        self.wires.iter().for_each(|wires| wires.start(clock));
        let cores = cores() + self.plant_cores.iter().flatten().count();
        let (host, late_us) = (self.host.name.clone(), clock.now_us().max(0));
        self.journal.add(Record::Started { host, plan: self.plan.digest(), start_unix_ms, late_us, cores });
        match late_us {
            0 => self.say(format_args!("the shift change starts in {:.1} s", -clock.now_us() as f64 / 1e6)),
            _ => self.say(format_args!("the shift change started {:.1} s ago", late_us as f64 / 1e6)),
        }

        let nodes = self.each(self.host.nodes(), move |share, node| async move {
            match node {
                Node::Plant(plant) => plants::play(&share, clock, plant).await,
                Node::Tablet(tablet) => tablets::play(&share, clock, tablet).await,
            }
        });
        clock.until(-300_000).await;
        let before = Meter::of_process(std::process::id(), clock);
        tokio::select! {
            outcome = try_join(nodes, restart::lose_largest_plant(self, clock)) => drop(outcome?),
            () = self.show_progress(clock) => {}
        }
        let usage = Meter::of_process(std::process::id(), clock).since(&before);
        self.journal.add(Record::Generated { host: self.host.name.clone(), usage });
        wind_down::wind_down(self).await?;
        self.journal.add(Record::Finished { host: self.host.name.clone() });
        Ok(())
    }

    /// Writes this host's records into `folder`, with the error that ended its share, if one did.
    pub fn write_records(&self, folder: &Path, failure: Option<&anyhow::Error>) -> Result<()> {
        let mut records: Vec<Record> = self.journal.collect(|record| Some(record.clone()));
        records.extend(failure.map(|error| Record::Wrong { what: format!("{}: {error:#}", self.host.name) }));
        crate::records::write(folder, &self.host.name, records)
    }

    /// How many threads should time requests. Spare ones would only wake each other, on cores that plants need.
    pub fn threads(&self) -> usize {
        (self.host.plants.len() + self.host.tablets.len().div_ceil(TABLETS_A_THREAD)).clamp(1, cores())
    }

    pub fn holds_plants(&self) -> bool {
        !self.host.plants.is_empty()
    }

    /// This host's plants that are there at the end.
    fn survivors(&self) -> Vec<u32> {
        self.host.plants.iter().copied().filter(|plant| !self.plan.shape.is_doomed(*plant)).collect()
    }

    pub fn api(&self, node: Node) -> Api {
        self.nodes.with(node, |process| process.api.clone())
    }

    /// Has long work, such as making the earlier history, give up soon.
    pub fn cancel(&self) {
        self.cancelled.store(true, Ordering::Relaxed);
    }

    /// Kills every node of this host.
    pub fn stop(&self) {
        self.nodes.stop();
    }

    pub fn say(&self, text: impl std::fmt::Display) {
        eprintln!("[{:6.1} s] {text}", self.began.elapsed().as_secs_f64());
    }

    fn wrong(&self, what: String) {
        self.journal.add(Record::Wrong { what });
    }

    fn has_record(&self, test: impl Fn(&Record) -> bool) -> bool {
        !self.journal.collect::<(), Vec<()>>(|record| test(record).then_some(())).is_empty()
    }

    fn patience(&self) -> Duration {
        clock::micros(self.plan.patience_us())
    }

    /// Asks `test` again and again until it is true, or patience runs out.
    async fn poll_until<F>(&self, what: impl std::fmt::Display, mut test: impl FnMut() -> F) -> Result<()>
    where
        F: Future<Output = Result<bool>>,
    {
        let began = Instant::now();
        while !test().await? {
            if began.elapsed() > self.patience() {
                bail!("waited {:?} in vain until {what}", self.patience());
            }
            sleep(POLL_PERIOD.max(began.elapsed() / 20)).await;
        }
        Ok(())
    }

    /// Runs a task for each item, all at once. The first error stops the others.
    async fn each<I, F>(
        self: &Arc<Self>,
        items: impl IntoIterator<Item = I>,
        task: impl Fn(Arc<Self>, I) -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let mut tasks: JoinSet<_> = items.into_iter().map(|item| task(self.clone(), item)).collect();
        while let Some(outcome) = tasks.join_next().await {
            outcome??;
        }
        Ok(())
    }

    /// Runs long work off the threads that time requests.
    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Share) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let share = self.clone();
        spawn_blocking(move || work(&share)).await?
    }

    async fn show_progress(&self, clock: Clock) {
        let period_us = PROGRESS_PERIOD_US.max(self.workload.shift_end_us(0) / 30);
        let (mut orders, mut synced, mut counted) = (0, 0, 0);
        for tick in (clock.now_us().max(0) / period_us + 1).. {
            clock.until(tick * period_us).await;
            counted = self.journal.visit_from(counted, |record| {
                orders += u64::from(matches!(record, Record::Answered(_)));
                synced += u64::from(matches!(record, Record::Synced(_)));
            });
            self.say(format_args!("{synced} tablets have reconnected, {orders} orders have their receipts"));
        }
    }
}

/// The run was stopped by SIGINT or SIGTERM.
#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
pub struct Interrupted;

async fn stop_signal() -> Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
