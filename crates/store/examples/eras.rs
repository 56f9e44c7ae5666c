//! Ages a store that archives and drops its history, beside one that drops nothing. Then times a start from the last era, and
//! reads of old parts from an archive that is 30 ms away.
//!
//! `cargo run --release -p twinlaw-store --example eras -- SHAPE ENTRIES ERA_KIB [FOLDER]`
//!
//! The shapes are those of the example `import`. The log keeps one era above its floor.

mod common;

use bytes::Bytes;
use common::*;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{fmt, io};
use twinlaw_archive::{Archive, Folder, Manifest as EraManifest, Place, gather};
use twinlaw_history::Pack;
use twinlaw_store::*;

/// A folder whose reads are counted, and take a round trip.
struct Far {
    folder: Folder,
    delay: Duration,
    round_trips: AtomicU64,
    read_bytes: AtomicU64,
}

impl Place for Far {
    fn get(&self, name: &str) -> io::Result<Bytes> {
        std::thread::sleep(self.delay);
        self.folder.get(name)
    }

    fn get_ranges(&self, ranges: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        std::thread::sleep(self.delay);
        self.round_trips.fetch_add(1, Relaxed);
        self.read_bytes.fetch_add(ranges.iter().map(|(_, range)| range.end - range.start).sum(), Relaxed);
        self.folder.get_ranges(ranges)
    }

    fn settle(&self, name: &str) -> io::Result<()> {
        self.folder.settle(name)
    }

    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        self.folder.list(folder, after)
    }

    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.folder.put(name, bytes)
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        self.folder.put_if_absent(name, bytes)
    }
}

impl fmt::Display for Far {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.folder.fmt(f)
    }
}

fn megabytes(path: &Path) -> f64 {
    let Ok(entries) = path.read_dir() else { return path.metadata().map_or(0.0, |file| file.len() as f64 / 1e6) };
    entries.flatten().map(|entry| megabytes(&entry.path())).sum()
}

fn disk(path: &Path) -> Result<Arc<dyn Disk>> {
    std::fs::create_dir_all(path)?;
    Ok(Arc::new(RealDisk::open(path)?))
}

fn settle(store: &Store) -> Result<()> {
    while store.needs_maintenance() {
        store.maintain()?;
    }
    Ok(())
}

fn import(store: &Store, archive: &Archive, suffixes: &[Vec<Pack>]) -> Result<()> {
    let verified = suffixes.iter().map(|packs| store.verify_packs(packs, Source::Peer)).collect::<Result<Vec<_>>>()?;
    store.warm(archive, || {
        let Batch { mut writer, outcomes, .. } = store.batch(&Vec::from_iter(&verified))?;
        assert!(outcomes.iter().all(|outcome| *outcome == Outcome::Ready));
        writer.commit()
    })?;
    settle(store)
}

/// Returns the last era, which has all of the workload.
fn age(
    workload: &mut Workload,
    entries: u64,
    options: &Options,
    archive: &Archive,
    root: &Path,
) -> Result<EraManifest> {
    let [whole, store] = ["whole", "floor"].map(|name| Store::open(disk(&root.join(name))?, options.clone()));
    let (whole, store, mut last) = (whole?, store?, None::<(LogPosition, EraManifest)>);
    for tenth in 1..=10 {
        let [mut plain, mut floored, mut writing, mut dropping] = [Duration::ZERO; 4];
        while store.snapshot().entries() < entries * tenth / 10 {
            let suffixes = workload.next();
            timed(&mut plain, || import(&whole, archive, &suffixes))?;
            timed(&mut floored, || import(&store, archive, &suffixes))?;
            let (held, start) = (store.snapshot(), last.as_ref().map_or(LogPosition(0), |(end, _)| *end));
            if held.position().0 - start.0 < options.file_bytes && held.entries() < entries {
                continue;
            }
            let (end, scratch) = (store.close()?, tempfile::tempdir_in(root)?);
            let (previous, scratch, options) =
                (last.as_ref().map(|(_, era)| era), disk(scratch.path())?, options.clone());
            let new = NewEra {
                archive,
                previous,
                shape: Default::default(),
                format: twinlaw_archive::Format::Third,
                source: Source::Own,
                held: None,
                scratch,
                options,
            };
            let era = timed(&mut writing, || new.write(held.packs_between(start..end).map(|pack| Ok(pack?.1))))?;
            if let Some((end, era)) = last.replace((end, era)) {
                timed(&mut dropping, || store.warm(archive, || store.raise_floor(end, &era)))?;
            }
        }
        assert_eq!(store.snapshot().entries(), whole.snapshot().entries());
        let [whole_mb, floor_mb, archive_mb] = ["whole", "floor", "archive"].map(|name| megabytes(&root.join(name)));
        println!(
            "tenth {tenth}: import {plain:.2?}, with a floor {floored:.2?}; writing eras {writing:.2?}, dropping {dropping:.2?}; \
             {whole_mb:.0} MB, with a floor {floor_mb:.0}, archive {archive_mb:.0}; memory {}",
            anonymous_memory()
        );
    }
    Ok(last.expect("the last commit ends an era").1)
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [shape, entries, era_kib, folder @ ..] = &arguments[..] else {
        panic!("usage: eras SHAPE ENTRIES ERA_KIB [FOLDER]")
    };
    let [entries, era_kib] = [entries, era_kib].map(|number| number.parse::<u64>().expect("it is a number"));
    let scratch = folder.first().map_or_else(tempfile::tempdir, tempfile::tempdir_in)?;
    let (path, mut workload) = (scratch.path().join("archive"), Workload::new(shape, entries));
    let options = Options::plant(root().fleet(), 1);
    let options =
        Options { file_bytes: era_kib << 10, checkpoint_bytes: options.checkpoint_bytes.min(era_kib << 9), ..options };
    std::fs::create_dir(&path)?;
    let era = age(&mut workload, entries, &options, &Archive::new(vec![Arc::new(Folder::new(&path))]), scratch.path())?;
    println!("{} eras, {} directories, a manifest of {} bytes", era.era(), era.directories(), era.bytes().len());

    let delay = Duration::from_millis(30);
    let far = Arc::new(Far { folder: Folder::new(path), delay, round_trips: 0.into(), read_bytes: 0.into() });
    let (archive, wiped) = (Archive::new(vec![far.clone()]), disk(&scratch.path().join("wiped"))?);
    let report = |what: &str, time: String| {
        let [round_trips, read_bytes] = [&far.round_trips, &far.read_bytes].map(|count| count.swap(0, Relaxed));
        println!("{what}: {time}, with {round_trips} round trips for {read_bytes} bytes");
    };
    let [mut beginning, mut opening, mut naming, mut listing] = [Duration::ZERO; 4];
    drop(timed(&mut beginning, || Store::begin(wiped.clone(), options.clone(), &archive.manifest(era.id())?))?);
    let store = timed(&mut opening, || Store::open(wiped, options))?;
    let held = store.snapshot();
    timed(&mut naming, || store.warm(&archive, || held.touch_names()))?;
    report("beginning, a restart and the name sets", format!("{beginning:.2?}, {opening:.2?} and {naming:.2?}"));

    let used = Vec::from_iter((0..workload.heads.len()).filter(|part| workload.heads[*part].is_some()));
    let mut chosen = Vec::from_iter((0..500).map(|_| used[workload.rng.usize(..used.len())]));
    let read = |part: &usize| -> Result<()> {
        let runs = held.load(&part_name(*part), &held.lane(&part_name(*part), LogPosition(0))?)?;
        assert_eq!(runs.last().map(|run| run.last()), workload.heads[*part]);
        Ok(())
    };
    let mut times = vec![Duration::ZERO; 100];
    for (time, part) in times.iter_mut().zip(chosen.split_off(400)) {
        timed(time, || store.warm(&archive, || read(&part)))?;
    }
    report("100 old parts, one by one", percentiles(times));
    timed(&mut listing, || store.warm(&archive, || gather(chosen.iter().map(read))))?;
    report("a list of 400", format!("{listing:.2?}"));

    let (mut time, first) = (Duration::ZERO, workload.heads.len());
    timed(&mut time, || assert!((first..first + 1_000_000).all(|part| held.holds_lane(&part_name(part)).is_no())));
    report("a million new serial numbers", format!("{time:.2?}"));
    Ok(())
}
