//! Times durable, verified import on one thread and a real disk, then reads and a restart.
//!
//! `cargo run --release -p twinlaw-store --example import -- SHAPE ENTRIES [FOLDER]`
//!
//! - `shifts`: 125 patches on each of 400 parts out of a million.
//! - `scattered`: 50,000 patches a suffix, each on another part. Each part is touched twice, half the run apart.
//! - `ticks-1`, `ticks-2`, ...: that many orders a tick, from 40 plants, with 16 ticks to a commit and 5 orders a part.
//!
//! The clock runs for spooling, verifying, admitting and all maintenance. It stops while the next suffix is made.

mod common;

use common::*;
use std::sync::Arc;
use std::time::Duration;
use twinlaw_store::*;

fn import(store: &Store, workload: &mut Workload, entries: u64) -> Result<()> {
    let ([mut verify, mut prepare, mut maintain], mut locked) = ([Duration::ZERO; 3], Vec::new());
    let mut last_tenth = None;
    while store.snapshot().entries() < entries {
        if store.snapshot().entries() >= entries - entries / 10 && last_tenth.is_none() {
            last_tenth = Some((store.snapshot().entries(), verify + prepare + maintain + locked.iter().sum()));
        }
        let (mut prepared, mut lock) = (Vec::new(), Duration::ZERO);
        for packs in workload.next() {
            let suffix = timed(&mut verify, || store.verify_packs(&packs, Source::Peer))?;
            prepared.push(timed(&mut prepare, || store.prepare(&suffix))?);
        }
        timed(&mut lock, || {
            let mut writer = store.writer();
            for suffix in prepared {
                assert_eq!(writer.add_prepared(suffix)?, Outcome::Ready);
            }
            writer.commit()
        })?;
        locked.push(lock);
        while timed(&mut maintain, || store.needs_maintenance().then(|| store.maintain()).transpose())?.is_some() {}
    }
    let (held, commit) = (store.snapshot(), locked.iter().sum::<Duration>());
    let (entries, total) = (held.entries() as f64, verify + prepare + commit + maintain);
    let (before, then) = last_tenth.unwrap_or_default();
    let (rate, late_rate) = (entries / total.as_secs_f64(), (entries - before as f64) / (total - then).as_secs_f64());
    println!("{entries} entries at {rate:.0} a second; the last tenth at {late_rate:.0}");
    println!("verify {verify:.2?}, prepare {prepare:.2?}, commit {commit:.2?}, maintain {maintain:.2?}");
    println!("commit lock held: {}", percentiles(locked));
    let [log, index] = [held.log_bytes(), held.index_bytes()].map(|bytes| bytes as f64 / entries);
    println!("bytes an entry: {log:.2} of log + {index:.2} of index (an order is two entries)");
    println!("memory, with the workload's own: {}", anonymous_memory());
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [shape, number, folder @ ..] = &arguments[..] else { panic!("usage: import SHAPE ENTRIES [FOLDER]") };
    let open = |path: &str| Store::open(Arc::new(RealDisk::open(path.as_ref())?), Options::plant(root().fleet(), 1));
    if shape == "restart" {
        let mut time = Duration::ZERO;
        let store = timed(&mut time, || open(&folder[0]))?;
        assert_eq!(store.snapshot().entries().to_string(), *number);
        println!(
            "restart: {time:.2?}, {} bytes replayed, memory {}",
            store.recovery().replayed_bytes,
            anonymous_memory()
        );
        return Ok(());
    }
    let entries = number.parse().expect("ENTRIES is a number");
    let scratch = folder.first().map_or_else(tempfile::tempdir, tempfile::tempdir_in)?;
    let path = scratch.path().to_str().expect("the folder's name is text");
    let (store, mut workload) = (open(path)?, Workload::new(shape, entries));
    import(&store, &mut workload, entries)?;

    let (held, mut times) = (store.snapshot(), Vec::new());
    while times.len() < 2000 {
        let (part, mut time) = (workload.rng.usize(..workload.heads.len()), Duration::ZERO);
        let runs = timed(&mut time, || held.load(&part_name(part), &held.lane(&part_name(part), LogPosition(0))?))?;
        assert_eq!(runs.last().map(|run| run.last()), workload.heads[part]);
        times.extend(workload.heads[part].map(|_| time));
    }
    println!("loading a lane: {}", percentiles(times));

    let mut time = Duration::ZERO;
    let changes =
        timed(&mut time, || held.changes(&Cursor::default(), 50_000))?.expect("the first cursor is always good");
    println!("the feed of changes: {:.2?} a part", time / changes.parts.len() as u32);

    // In a process of its own, so that its memory is the store's alone.
    drop(store);
    let restart = ["restart", &held.entries().to_string(), path].map(str::to_owned);
    drop(held);
    assert!(std::process::Command::new(std::env::current_exe()?).args(restart).status()?.success());
    Ok(())
}
