//! The largest plant, with a timer on each kind of work.

use super::STEP_US;
use super::node::Node;
use anyhow::{Result, ensure};
use rustix::time::{ClockId, clock_gettime};
use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use twinlaw_fleet::keys::Keys;
use twinlaw_fleet::workload::orders::{Action, Order, Step};
use twinlaw_fleet::workload::{self, Part, Workload};
use twinlaw_history::WriterId;
use twinlaw_runtime::Roles;
use twinlaw_runtime::{Answer, At, LaneAnswer, LaneRequest, WaitingOrder};
use twinlaw_store::Verified;

const READING_US: i64 = 100_000;
const REPORT_US: i64 = 60_000_000;

#[derive(Clone, Copy)]
enum Work {
    Parse,
    Load,
    Tick,
    Join,
    Import,
    Serve,
    Read,
}

const NAMES: [&str; 7] = ["parse", "load", "tick", "join", "import", "serve", "read"];

pub struct Plant<'a> {
    node: Node<'a>,
    workload: &'a Workload,
    /// Its own tablets' numbers.
    tablets: HashMap<WriterId, u32>,
    rng: fastrand::Rng,
    /// Since the last report: each kind's total, and its longest call.
    spent_ms: [(f64, f64); NAMES.len()],
}

fn cpu_ms() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

impl<'a> Plant<'a> {
    pub fn new(workload: &'a Workload, earlier: &Path) -> Result<Self> {
        let keys = Keys::new(workload);
        let own = (0..workload.shape.tablets).filter(|tablet| workload.home(*tablet) == 0);
        let tablets = own.map(|n| Ok((keys.node(workload::Node::Tablet(n))?.id(), n))).collect::<Result<_>>()?;
        let (node, rng) = (Node::new(workload, earlier, 0..1)?, workload.stream("readings", &[]));
        Ok(Plant { node, workload, tablets, rng, spent_ms: Default::default() })
    }

    fn timed<T>(&mut self, kind: Work, work: impl FnOnce(&mut Node<'a>) -> T) -> T {
        let (start_ms, result) = (cpu_ms(), work(&mut self.node));
        let (spent_ms, (total_ms, longest_ms)) = (cpu_ms() - start_ms, self.spent_ms[kind as usize]);
        self.spent_ms[kind as usize] = (total_ms + spent_ms, longest_ms.max(spent_ms));
        result
    }

    pub fn tick(&mut self, now_us: i64) -> Result<Vec<Vec<u8>>> {
        self.timed(Work::Join, |node| node.settle(now_us));
        let bodies = self.node.due(now_us);
        self.timed(Work::Parse, |node| node.submit(&bodies))?;
        let orders = std::mem::take(&mut self.node.ready);
        let mut input = self.node.input(now_us, orders);
        input.warmed = vec![self.timed(Work::Load, |node| Arc::new(node.replica.as_plant().preload(&input)))];
        Ok(Vec::from_iter(self.timed(Work::Tick, |node| node.tick(input))?))
    }

    pub fn hear(&mut self, now_us: i64, suffixes: &[Vec<u8>]) -> Result<()> {
        for shift in self.timed(Work::Import, |node| node.import(now_us, suffixes))? {
            if let Some(tablet) = self.tablets.get(&shift.seals()[0].writer) {
                let requests = self.requests(*tablet, &shift)?;
                self.timed(Work::Serve, |node| {
                    let answer = LaneAnswer::new(node.replica.store().snapshot(), requests, Vec::new())?;
                    let mut answer = answer.expect("it goes on from no earlier answer");
                    while !answer.step(&node.replica)?.is_last {}
                    anyhow::Ok(())
                })?;
            }
        }
        if now_us % READING_US == 0 {
            let part = self.workload.ordinary_part(&mut self.rng).to_string();
            self.timed(Work::Read, |node| node.replica.reading(&part, &At::Latest))?;
        }
        if (now_us + STEP_US) % REPORT_US == 0 {
            self.report((now_us + STEP_US) / 1_000_000)?;
        }
        Ok(())
    }

    /// Other orders wait only for its tick.
    pub fn wide_hold(&mut self, parts: u32) -> Result<()> {
        let action = || Action::Hold { reference: "H-wide".into() };
        let steps = (0..parts).map(|serial| Step { part: Part::Serial(serial), action: action() }).collect();
        let (body, node) = (self.workload.order_json(&Order { key: "wide".into(), due_us: 0, steps }), &mut self.node);
        let start_ms = cpu_ms();
        let mut input = node.input(0, vec![WaitingOrder::parse(body.as_bytes(), "owner")?]);
        let warmed = Arc::new(node.replica.as_plant().warm(&input));
        input.warmed = vec![warmed.clone()];
        let warm_ms = cpu_ms();
        let answers = node.replica.as_plant().tick(input)?.answers;
        let tick_ms = cpu_ms();
        drop(warmed);
        let [warm, tick, free] = [warm_ms - start_ms, tick_ms - warm_ms, cpu_ms() - tick_ms];
        ensure!(
            matches!(&answers[..], [Answer::Decided(it)] if it.answer.is_accepted() && it.bases.len() == parts as usize)
        );
        println!("a hold on {parts} parts, ms: warm {warm:.0}, tick {tick:.0}, free {free:.0}");
        Ok(())
    }

    /// The tablet's next work list, of which it holds only the parts that it has just measured.
    fn requests(&self, tablet: u32, shift: &Verified) -> Result<Vec<LaneRequest>> {
        let mut parts: Vec<_> = self.workload.worklist(1, tablet).iter().map(ToString::to_string).collect();
        parts.sort_unstable();
        let request = |part: String| {
            let mut theirs = Vec::new();
            shift.runs(&part)?.iter().for_each(|run| theirs.extend(run.parents().iter().copied().chain([run.last()])));
            Ok(LaneRequest { part, theirs, ..LaneRequest::default() })
        };
        parts.into_iter().map(request).collect()
    }

    fn report(&mut self, second: i64) -> Result<()> {
        let status = std::fs::read_to_string("/proc/self/status")?;
        let memory = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.trim().strip_suffix(" kB"));
        let memory_mib = memory.unwrap_or_default().parse::<u64>()? >> 10;
        let share = |total_ms: f64| total_ms * 1e5 / REPORT_US as f64;
        let spent_ms = std::mem::take(&mut self.spent_ms);
        let all = share(spent_ms.iter().map(|(total_ms, _)| total_ms).sum());
        print!("{second:3} s, {memory_mib:4} MiB, {all:.1}% of a core (longest call, ms):");
        for (name, (total_ms, longest_ms)) in NAMES.into_iter().zip(spent_ms) {
            print!(" {name} {:.1} ({longest_ms:.0})", share(total_ms));
        }
        println!();
        Ok(())
    }
}
