//! Archives a stopped plant's log into memory, and prints the processor time that it takes to write, attest and read eras.
//!
//! `era_cost DATA/store FLEET_ID FORMAT ERA_MIB log|scratch EARLIER_ENTRIES [ROUND_TRIP_MS]`. The fifth word says what checks the eras. Those that
//! begin among the earlier entries do not count. The plant must have no floor, and its folder is not changed.
//!
//! With a round trip, each request takes that long and requests overlap. It then prints how long a signer sleeps in each era.
//!
//! Rates are scaled to the reference fleet's. `journal/cheaper-eras.md` has the command that makes a log of that shape.

use bytes::Bytes;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, io};
use twinlaw_archive::{Archive, Blocks, Eras, Format, Manifest, MemoryPlace, Place, Proofs};
use twinlaw_history::{Height, Pack};
use twinlaw_store::{LogPosition, MemoryDisk, NewEra, Options, Overlay, RealDisk, Snapshot, Source, Store};

type Outcome<T = ()> = Result<T, Box<dyn std::error::Error>>;

const REFERENCE_ENTRIES_PER_S: f64 = 268_000.0;

/// The seconds for which this thread has run, and those for which it has waited for a core.
fn thread_s() -> [f64; 2] {
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat").expect("this is Linux");
    [0, 1].map(|at| stat.split(' ').nth(at).and_then(|ns| ns.parse::<f64>().ok()).expect("it has numbers") / 1e9)
}

/// With no round trip, this thread does all the work.
fn cpu_s() -> f64 {
    thread_s()[0]
}

/// A place with a round trip.
struct Far(Arc<MemoryPlace>, Duration);

impl Far {
    fn reach(&self) -> &MemoryPlace {
        std::thread::sleep(self.1);
        &self.0
    }
}

impl Place for Far {
    fn get(&self, name: &str) -> io::Result<Bytes> {
        self.reach().get(name)
    }

    fn get_ranges(&self, ranges: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        self.reach().get_ranges(ranges)
    }

    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.reach().put(name, bytes)
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        self.reach().put_if_absent(name, bytes)
    }

    fn settle(&self, name: &str) -> io::Result<()> {
        self.0.settle(name)
    }

    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        self.reach().list(folder, after)
    }

    fn takes_calls_at_once(&self) -> bool {
        !self.1.is_zero()
    }
}

impl fmt::Display for Far {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

fn main() -> Outcome {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [folder, fleet, format, era_mib, checker, earlier_entries, rest @ ..] = &args[..] else {
        return Err("see the top of its source".into());
    };
    let options = Options { has_heads: false, archive_disk_bytes: 0, ..Options::plant(fleet.parse()?, 1) };
    let disk = Overlay::new(Arc::new(RealDisk::open(folder.as_ref())?));
    let (held, began) = (Store::open(Arc::new(disk), options.clone())?.snapshot(), Instant::now());
    let (place, format) = (Arc::new(MemoryPlace::new(1)), if format == "3" { Format::Third } else { Format::Second });
    let round_trip = Duration::from_millis(rest.first().map_or(Ok(0), |ms| ms.parse())?);
    let archive = Archive::new(vec![Arc::new(Far(place.clone(), round_trip))]);
    let (mut last, mut spent_s) = (None::<Manifest>, [0.0; 2]);
    let slept_s = || began.elapsed().as_secs_f64() - thread_s().iter().sum::<f64>();
    let (mut uncounted, mut eras) = ((0, LogPosition(0), place.objects()), 0);
    loop {
        let new_era = |source| NewEra {
            archive: &archive,
            previous: last.as_ref(),
            shape: Default::default(),
            format,
            source,
            held: (checker == "log").then_some(&held),
            scratch: Arc::new(MemoryDisk::new(0)),
            options: options.clone(),
        };
        let slept_before_s = slept_s();
        let (before_s, comparison) = (cpu_s(), held.compare(&archive, last.as_ref())?);
        if comparison.first_sealed() == held.position() {
            break;
        }
        let packs = || comparison.lacked(comparison.first_sealed()..held.position()).map(|pack| Ok(pack?.1));
        let (era, written_s) = (new_era(Source::Own).write_up_to(era_mib.parse::<u64>()? << 20, packs)?, cpu_s());
        let slept_between_s = slept_s();
        assert_eq!(new_era(Source::Peer).write_again(&era)?.id(), era.id());
        if !round_trip.is_zero() {
            let (writer, attester) = (slept_between_s - slept_before_s, slept_s() - slept_between_s);
            println!("era {} {:.8}: the writer slept {writer:.2} s, the attester {attester:.2} s", era.era(), era.id());
        }
        if last.as_ref().map_or(0, |it| it.standing().entries) < earlier_entries.parse()? {
            uncounted = (era.standing().entries, held.compare(&archive, Some(&era))?.first_sealed(), place.objects());
        } else {
            (spent_s, eras) = ([spent_s[0] + written_s - before_s, spent_s[1] + cpu_s() - written_s], eras + 1);
        }
        last = Some(era);
    }
    if !round_trip.is_zero() {
        return Ok(());
    }
    let (last, (entries, position, objects)) = (last.ok_or("the log is empty")?, uncounted);
    let reference_s = (held.entries() - entries) as f64 / REFERENCE_ENTRIES_PER_S;
    let rate_mb_s = |kinds: &[u8]| {
        let new =
            place.objects().into_iter().filter(|(name, it)| !objects.contains_key(name) && kinds.contains(&it[0]));
        new.map(|(_, it)| it.len() as f64 / 1e6).sum::<f64>() / reference_s
    };
    let [writer, attester] = spent_s.map(|spent_s| spent_s / reference_s);
    println!("{eras} eras for {reference_s:.1} s of the reference fleet, in {:.1?}", began.elapsed());
    println!("the last manifest is {:.16}", last.id());
    println!("cores: writer {writer:.3}, attester {attester:.3}");
    let [volumes, books, tables, manifests] = [&b"vs"[..], b"bp", b"li", b"m"].map(rate_mb_s);
    let log = (held.position().0 - position.0) as f64 / 1e6 / reference_s;
    println!(
        "MB/s: log {log:.2}, volumes {volumes:.2}, books {books:.2}, tables {tables:.2}, manifests {manifests:.2}"
    );
    read_lanes(&held, &archive, &last)
}

/// Each lane is read with the tables decoded, and nothing else at hand.
fn read_lanes(held: &Snapshot, archive: &Archive, last: &Manifest) -> Outcome {
    let mut parts = Vec::new();
    for pack in held.scan() {
        Pack::parse(pack?.1, last.fleet())?.skim(|_, part, _| parts.push(part.to_owned()))?;
    }
    parts.sort_unstable();
    parts.dedup();
    fastrand::Rng::with_seed(1).shuffle(&mut parts);
    parts.truncate(300);
    for proofs in [Proofs::Without, Proofs::With] {
        let (mut spent_s, mut size_bytes, mut runs) = (0.0, 0, 0);
        for part in &parts {
            let blocks = Arc::new(Blocks::new(last.fleet(), 1 << 20, 64 << 20));
            let eras = Eras::new(last.clone(), blocks.clone());
            size_bytes += blocks.warm(archive, || eras.pages(part))?.iter().map(|it| it.0.size_bytes()).sum::<usize>();
            let began = Instant::now();
            let lane = blocks.warm(archive, || eras.lane(part, Height(0)..=Height(u64::MAX)))?;
            for run in &lane {
                let row = blocks.warm(archive, || eras.open_row(part, run.at))?.ok_or("a listed run has no row")?;
                runs += usize::from(row.run(run.at, proofs)?.is_some());
            }
            spent_s += began.elapsed().as_secs_f64();
        }
        let [us, kb, runs] = [spent_s * 1e6, size_bytes as f64 / 1e3, runs as f64].map(|all| all / parts.len() as f64);
        println!("a lane {proofs:?} proofs: {runs:.1} runs, {kb:.0} kB, {us:.0} us");
    }
    Ok(())
}
