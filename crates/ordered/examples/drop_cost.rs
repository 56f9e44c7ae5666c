//! Feeds one plant the reference fleet's runs, drops its log as it goes, and prints the processor time of each stage of a drop.
//!
//! `drop_cost NEW_FOLDER SECONDS DROP_GAP_S ROUND_GAP_S`. Those are the fleet's seconds, and none is waited for. It needs Linux.
//! A run of one value stands for an order, and a correction for a void. The archive is in memory. See `journal/drops-with-no-shifts.md`.

use fastrand::Rng;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use twinlaw_archive::{Archive, Format, Manifest, MemoryPlace};
use twinlaw_exchange::Admit;
use twinlaw_history::entry::{Body, Correction, Decimal, Entry, Fields, Measure, Patch, Time};
use twinlaw_history::{Header, Identity, Item, Position, Role, RunBuilder, SecretKey, Tip, seal_suffix};
use twinlaw_ordered::{Archiving, Plant};
use twinlaw_replica::{Options, Shared};
use twinlaw_store::{LogPosition, MemoryDisk, NewEra, RealDisk, Source, Verified};

type Outcome<T = ()> = Result<T, Box<dyn std::error::Error>>;

const PARTS: usize = 1_000_000;
const LOT_PARTS: usize = 400;
const PLANTS: usize = 40;
const CONNECTED_TABLETS: usize = 3_000;
/// A quarter of the reference plant's, so that a short run drops. The log then holds about so many seconds.
const BUDGET_BYTES: u64 = 512 << 20;
const LOGGED_S: u64 = 48;

fn name_of(part: usize) -> String {
    format!("PN-{}/SN-{part:07}", 48_200 + part / LOT_PARTS % 50)
}

struct Fleet {
    rng: Rng,
    root: Identity,
    plant: Shared<Plant>,
    archive: Archive,
    writers: Vec<(Identity, Option<Tip>)>,
    heads: Vec<Option<Position>>,
    waiting: Vec<Arc<Verified>>,
}

impl Fleet {
    fn enrol(&mut self) -> Outcome<usize> {
        let key = SecretKey::from_seed(std::array::from_fn(|_| self.rng.u8(..)));
        self.writers.push((self.root.enrol_with_secret(key, "writer", Role::Tablet)?, None));
        Ok(self.writers.len() - 1)
    }

    /// By Zipf's law with an exponent of 0.8. The busiest parts are spread over the lots.
    fn busy_part(&mut self) -> usize {
        (self.rng.f64().powi(5) * PARTS as f64) as usize * 7_919 % PARTS
    }

    fn write(&mut self, writer: usize, parts: &[usize], rows: i64) -> Outcome {
        let ((identity, tip), mut runs) = (&mut self.writers[writer], Vec::new());
        for &part in parts {
            let (head, nonce) = (self.heads[part], self.rng.u64(..).to_le_bytes());
            let header = Header { part: name_of(part), nonce, parents: head.into_iter().collect(), seen: Vec::new() };
            let (mut run, lot) = (RunBuilder::in_schema(4, identity.id(), &header), format!("L{}", part / LOT_PARTS));
            let fields = Fields::new([("lot", &*lot), ("machine", "CMM 4")])?;
            for row in 0..rows {
                let (name, source) = (format!("Bore {row} diameter"), format!("{part}.csv:{row}"));
                let nominal = 1_000_000 * i128::from(row);
                let [value, lower, upper] =
                    [self.rng.i128(-9_999..9_999), -10_000, 10_000].map(|it| Decimal::new(nominal + it, 6));
                let gauge = Some(["G1", "G2", "G3"][row as usize % 3]);
                let body =
                    Body::Measure(Measure { characteristic: &name, gauge, value, lower, upper, ..Measure::default() });
                let at = Time::saturating_from_unix_ms((1 << 40) + 1_000 * row + self.rng.i64(0..1_000));
                run.push(&Entry::Patch(Patch {
                    by: Some("inspector"),
                    source: Some(&source),
                    fields: fields.borrowed(),
                    ..Patch::new(at, body)
                }));
            }
            if let Some(head) = head.filter(|_| self.rng.u32(..2_000) == 0) {
                let correction =
                    Correction { target: head.id, text: "bad setup", value: None, verdict: None, number: 0 };
                run.push(&Entry::Patch(Patch::new(Time::default(), Body::Correct(correction))));
            }
            let run = run.finish()?;
            self.heads[part] = Some(run.last());
            runs.push(Item::Run(run));
        }
        let packs = seal_suffix(identity, *tip, runs, false)?;
        *tip = packs.last().and_then(|pack| pack.tip());
        self.waiting.push(Arc::new(self.plant.store().verify_packs(&packs, Source::Own)?));
        Ok(())
    }

    fn admit(&mut self) -> Outcome {
        let outcomes = self.plant.fetching(|| self.plant.admit(&self.waiting))?.outcomes;
        let other = outcomes.iter().find(|it| !matches!(it, Admit::Admitted { .. }));
        assert_eq!(other, None, "each suffix is new, and has its causes");
        self.waiting.clear();
        self.maintain()
    }

    fn maintain(&self) -> Outcome {
        while self.plant.store().needs_maintenance() {
            self.plant.store().maintain()?;
        }
        Ok(())
    }

    /// Five shifts of 50,000 values, 4,000 orders, and 600 values of connected tablets.
    fn play_second(&mut self, second: usize) -> Outcome {
        for _ in 0..5 {
            let first = self.rng.usize(..PARTS / LOT_PARTS) * LOT_PARTS;
            let parts = Vec::from_iter((first..first + 380).chain((0..20).map(|_| self.busy_part())));
            let tablet = self.enrol()?;
            self.write(tablet, &parts, 125)?;
        }
        for (writer, runs) in (0..PLANTS)
            .map(|it| (it, 100))
            .chain((0..600).map(|it| (PLANTS + (600 * second + it) % CONNECTED_TABLETS, 1)))
        {
            let parts = Vec::from_iter((0..runs).map(|_| self.busy_part()));
            self.write(writer, &parts, 1)?;
        }
        self.admit()
    }

    /// Closes the log's stretch, and archives all that `previous` lacks.
    fn make_era(&self, previous: Option<&(LogPosition, Manifest)>) -> Outcome<(LogPosition, Manifest)> {
        let (store, archive) = (self.plant.store(), &self.archive);
        let (end, held) = (store.close()?, store.snapshot());
        let packs = held.packs_between(previous.map_or(LogPosition(0), |(end, _)| *end)..end).map(|pack| Ok(pack?.1));
        let new = NewEra {
            archive,
            previous: previous.map(|(_, era)| era),
            shape: Default::default(),
            format: Format::Third,
            source: Source::Own,
            held: Some(&held),
            scratch: Arc::new(MemoryDisk::new(0)),
            options: store.options().clone(),
        };
        let era = new.write(packs)?;
        self.maintain().map(|()| (end, era))
    }

    fn drop_to(&self, (end, era): &(LogPosition, Manifest), now_ms: u64, spent: &mut Spent) -> Outcome {
        let (plant, store) = (&self.plant, self.plant.store());
        let plan = || plant.fetching(|| Ok(store.plan_rise(*end, era)?));
        spent.on("compare", || store.snapshot().compare(&self.archive, Some(era)).map(drop))?;
        let rise = spent.on("plan", plan)?.ok_or("the checkpoint is behind")?;
        spent.on("strikes", || plant.fold_before_dropping(*end, era))?;
        spent.on("ends", || store.save_ends(&rise));
        spent.on("recent", || plant.keep_recent(&self.archive, &rise.applied_to(store.snapshot()), now_ms))?;
        assert!(spent.on("rise", || plant.rise(rise))?, "nothing else moves the floor");
        Ok(plant.fetching(|| Ok(store.snapshot().touch_for_ticks()?))?)
    }
}

/// Seconds of all threads, by stage.
#[derive(Default)]
struct Spent(BTreeMap<&'static str, f64>);

impl Spent {
    fn on<T>(&mut self, stage: &'static str, work: impl FnOnce() -> T) -> T {
        let cpu_s = || {
            let usage = getrusage(UsageWho::RUSAGE_SELF).expect("this is Linux");
            (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6
        };
        let (before_s, outcome) = (cpu_s(), work());
        *self.0.entry(stage).or_default() += cpu_s() - before_s;
        outcome
    }
}

fn main() -> Outcome {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [folder, seconds, drop_gap_s, round_gap_s] = &args[..] else { return Err("see the top of its source".into()) };
    let (seconds, drop_gap_s, round_gap_s): (u64, u64, u64) =
        (seconds.parse()?, drop_gap_s.parse()?, round_gap_s.parse()?);
    let (root, archive) =
        (Identity::found(SecretKey::from_seed([1; 32])), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
    let identity = root.enrol_with_secret(SecretKey::from_seed([2; 32]), "plant", Role::Plant)?;
    let mut options = Options { archive: Some(archive.clone()), ..Options::new(&identity, 1) };
    Archiving { budget_bytes: BUDGET_BYTES, ..Archiving::default() }.fit(&mut options);
    std::fs::create_dir(folder)?;
    let plant = Arc::new(Plant::open(Arc::new(RealDisk::open(folder.as_ref())?), identity, 1, options)?);
    let plant = Shared::<Plant>::new(&plant).ok_or("it is not a plant")?;
    plant.set_ready(true);
    plant.begin_watching_struck_values();
    let (rng, heads) = (Rng::with_seed(1), vec![None; PARTS]);
    let mut fleet = Fleet { rng, root, plant, archive, writers: Vec::new(), heads, waiting: Vec::new() };
    (0..PLANTS + CONNECTED_TABLETS).try_for_each(|_| fleet.enrol().map(drop))?;

    let mut eras = VecDeque::new();
    for lots in Vec::from_iter(0..PARTS).chunks(PARTS / 5) {
        for lot in lots.chunks(LOT_PARTS) {
            let tablet = fleet.enrol()?;
            fleet.write(tablet, lot, 1)?;
        }
        fleet.admit()?;
        eras = [fleet.make_era(eras.back())?].into();
    }
    let (mut spent, mut dropped_s) = (Spent::default(), 0);
    for second in 1..=seconds {
        fleet.play_second(second as usize)?;
        if second == LOGGED_S / 2 {
            fleet.drop_to(&eras[0], 1_000 * second, &mut spent)?;
        }
        if second % drop_gap_s == 0 {
            eras.push_back(fleet.make_era(eras.back())?);
        }
        if second % drop_gap_s == 0 && second > LOGGED_S {
            eras.pop_front();
            fleet.drop_to(&eras[0], 1_000 * second, &mut spent)?;
            dropped_s += drop_gap_s;
            let cores = Vec::from_iter(spent.0.iter().map(|(stage, s)| format!("{stage} {:.4}", s / dropped_s as f64)));
            println!(
                "{second} s, cores: {}; all {:.4}",
                cores.join(", "),
                spent.0.values().sum::<f64>() / dropped_s as f64
            );
        } else if second % round_gap_s == 0 {
            let held = fleet.plant.store().snapshot();
            spent.on("recent", || fleet.plant.keep_recent(&fleet.archive, &held, 1_000 * second))?;
        }
        if second == LOGGED_S {
            spent = Spent::default();
        }
    }
    Ok(())
}
