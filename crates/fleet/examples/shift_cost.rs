//! The bytes of one tablet's shift, and the processor time to seal it, to verify it and to take one run out of it.
//! Its arguments are a shape, as `twinlaw fleet` takes one. See `contributing/benchmarks.md`.

use anyhow::{Context, Result, ensure};
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeMap;
use std::time::Duration;
use twinlaw_fleet::keys::Keys;
use twinlaw_fleet::workload::{Node, Shape, Workload};
use twinlaw_history::entry::Time;
use twinlaw_history::{
    EffectId, EntryId, Header, Height, Identity, Item, PLAIN_SCHEMA, Pack, PackHead, Position, Refusal, Run,
    RunBuilder, seal_suffix,
};
use twinlaw_laws::{State, parse_patches};

#[cfg(target_os = "linux")]
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const TABLETS: u32 = 8;
const TRIES: u32 = 15;

/// Each has one parent and has seen one revision.
fn runs(workload: &Workload, number: u32, tablet: &Identity) -> Result<Vec<Run>> {
    let (mut lanes, mut rng) = (BTreeMap::<String, Vec<u8>>::new(), workload.stream("causes", &[number]));
    for (_, patch) in workload.shift_patches(0, number) {
        let lines = lanes.entry(patch.part.clone()).or_default();
        serde_json::to_writer(&mut *lines, &patch)?;
        lines.push(b'\n');
    }
    let run = |(part, lines): (String, Vec<u8>)| {
        let [parent, revision] = [(); 2].map(|()| std::array::from_fn(|_| rng.u8(..)));
        let parents = [Position { height: Height(105), id: EntryId(parent) }].into_iter().collect();
        let state = State::default();
        let header = Header { part, nonce: [1; 8], parents, seen: vec![EffectId(revision)] };
        let mut run = RunBuilder::in_schema(PLAIN_SCHEMA, tablet.id(), &header);
        parse_patches(&lines)?.iter().for_each(|draft| _ = run.push(&draft.entry(&state, Time::default())));
        Ok(run.finish()?)
    };
    lanes.into_iter().map(run).collect()
}

/// The least processor time that `work` takes, in seconds.
fn best<T>(mut work: impl FnMut() -> Result<T>) -> Result<f64> {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
    (0..TRIES).try_fold(f64::MAX, |least, _| {
        let began = now();
        std::hint::black_box(work()?);
        Ok(least.min((now() - began).as_secs_f64()))
    })
}

/// Takes every 17th run out with its proof, parsing the head each time. Returns how many that was.
fn take_runs(pack: &Pack) -> Result<usize> {
    let indexes = (1..pack.seal().context("it is sealed")?.count).step_by(17);
    for index in indexes.clone() {
        let head = PackHead::parse(pack.bytes(), pack.head().fleet())?;
        let number = head.frame_of(index).context("it has the item")?;
        let frame = head.frame(number, &pack.bytes()[head.spans()[number].bytes.clone()])?;
        head.proof(&frame, index).context("it is a run")?;
    }
    Ok(indexes.len())
}

fn figures(workload: &Workload, number: u32) -> Result<[f64; 5]> {
    let tablet = Keys::new(workload).node(Node::Tablet(number))?;
    let runs = runs(workload, number, &tablet)?;
    let seal = || Ok(seal_suffix(&tablet, None, runs.iter().cloned().map(Item::Run), false)?);
    let (packs, mut sealed): (Vec<Pack>, _) = (seal()?, Vec::new());
    for pack in &packs {
        sealed.extend(pack.items()?);
    }
    ensure!(sealed.iter().filter_map(Item::run).map(Run::bytes).eq(runs.iter().map(Run::bytes)), "a run changed");
    let verify = |pack: &Pack| {
        Pack::parse(pack.bytes().clone(), tablet.fleet())?.verify::<Refusal>(Some(tablet.enrolment()), |_, _| Ok(()))
    };
    Ok([
        runs.iter().map(|run| run.bytes().len()).sum::<usize>() as f64 / 1e3,
        packs.iter().map(|pack| pack.bytes().len()).sum::<usize>() as f64 / 1e3,
        best(seal)? * 1e3,
        best(|| Ok(packs.iter().try_for_each(verify)?))? * 1e3,
        best(|| take_runs(&packs[0]))? * 1e6 / take_runs(&packs[0])? as f64,
    ])
}

fn main() -> Result<()> {
    let workload = Workload::new(Shape::from_flags(&Vec::from_iter(std::env::args().skip(1)).join(" "))?);
    let mut means = [0.0; 5];
    for number in 0..TABLETS {
        let figures = figures(&workload, number * 3)?;
        means.iter_mut().zip(figures).for_each(|(mean, figure)| *mean += figure / f64::from(TABLETS));
    }
    let [raw_kb, stored_kb, seal_ms, verify_ms, run_us] = means;
    println!(
        "{raw_kb:.0} kB raw, {stored_kb:.1} kB stored; sealing {seal_ms:.2} ms, verifying {verify_ms:.2} ms, one run {run_us:.1} µs"
    );
    Ok(())
}
