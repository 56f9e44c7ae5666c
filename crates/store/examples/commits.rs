//! Times ticks from several threads beside a stream of larger suffixes, on a real disk.
//!
//! `cargo run --release -p twinlaw-store --example commits -- TICKS_A_SECOND OTHERS_A_SECOND [PHOTO_KIB]`
//!
//! The others are shifts of 50,000 patches, or photos of that size. All is verified beforehand. A tick's time counts from when
//! it was due until it is durable, and each thread commits all of its ticks that are due together.

#[allow(dead_code, reason = "it has clocks for other examples too")]
mod common;

use common::*;
use std::sync::Arc;
use std::time::{Duration, Instant};
use twinlaw_history::{Item, PackBuilder, Role};
use twinlaw_store::*;

const SECONDS: usize = 5;
const TICK_THREADS: usize = 4;

/// Admits the suffixes at random times, and returns how long each waited.
fn play(store: &Store, suffixes: &[Verified], seed: u64) -> Result<Vec<Duration>> {
    let (mut rng, start) = (fastrand::Rng::with_seed(seed), Instant::now());
    let mut due = Vec::from_iter(suffixes.iter().map(|_| start + Duration::from_secs_f64(rng.f64() * SECONDS as f64)));
    due.sort_unstable();
    let mut waits = Vec::new();
    while let Some(next) = due.get(waits.len()) {
        std::thread::sleep(next.saturating_duration_since(Instant::now()));
        let taken = waits.len()..due.partition_point(|due| *due <= Instant::now());
        let mut batch = store.batch(&Vec::from_iter(&suffixes[taken.clone()]))?;
        assert_eq!(batch.added.len(), taken.len());
        let appended = batch.writer.append()?.snapshot.appended();
        drop(batch);
        store.await_durable(&appended)?;
        waits.extend(due[taken].iter().map(Instant::elapsed));
    }
    Ok(waits)
}

fn ticks(store: &Store, plant: usize, count: usize) -> Result<Vec<Verified>> {
    let mut author = Author::new(Role::Plant, plant as u16);
    store.admit(&store.verify_packs([&author.seal([])], Source::Peer)?)?;
    let tick = |number| {
        let part = part_name(2_000_000 + number * TICK_THREADS + plant);
        let run = author.order(&part, &part, &[], None, Vec::new());
        store.verify_packs([&author.seal([run])], Source::Peer)
    };
    (0..count).map(tick).collect()
}

fn photo(store: &Store, rng: &mut fastrand::Rng, size_kib: usize) -> Result<Verified> {
    let (mut bytes, mut pack) = (vec![0; size_kib << 10], PackBuilder::default());
    rng.fill(&mut bytes);
    pack.push(&Item::Photo(bytes.into()));
    store.verify_packs([&pack.unsealed(root().fleet())?], Source::Own)
}

fn processor_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

fn main() -> Result<()> {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse::<usize>().expect("a number")));
    let [tick_rate, other_rate, ref photo_kib @ ..] = numbers[..] else {
        panic!("usage: commits TICKS_A_SECOND OTHERS_A_SECOND [PHOTO_KIB]")
    };
    let folder = tempfile::tempdir()?;
    let store = &Store::open(Arc::new(RealDisk::open(folder.path())?), Options::plant(root().fleet(), 1))?;
    let mut workload = Workload::new("shifts", 0);
    let other = |_| match photo_kib.first() {
        Some(size_kib) => photo(store, &mut workload.rng, *size_kib),
        None => store.verify_packs(&workload.next()[0], Source::Peer),
    };
    let mut streams = vec![(0..other_rate * SECONDS).map(other).collect::<Result<Vec<_>>>()?];
    for plant in 0..TICK_THREADS {
        streams.push(ticks(store, plant, tick_rate * SECONDS / TICK_THREADS)?);
    }

    let before = processor_time();
    let waits = std::thread::scope(|scope| {
        let threads =
            Vec::from_iter(streams.iter().zip(0..).map(|(it, seed)| scope.spawn(move || play(store, it, seed))));
        while !threads.iter().all(|thread| thread.is_finished()) {
            if store.needs_maintenance() { store.maintain()? } else { std::thread::sleep(Duration::from_millis(20)) }
        }
        threads.into_iter().map(|thread| thread.join().expect("it has not panicked")).collect::<Result<Vec<_>>>()
    })?;
    for (what, waits) in [("ticks", waits[1..].concat()), ("others", waits[0].clone())] {
        if let Some(longest) = waits.iter().max().copied() {
            print!("{what}: {}, longest {longest:.2?}; ", percentiles(waits));
        }
    }
    println!("processor: {:.0?}", processor_time() - before);
    Ok(())
}
