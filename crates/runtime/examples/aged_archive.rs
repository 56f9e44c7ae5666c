//! Makes the archive of an old fleet, far quicker than plants would. `benchmark/archive` then starts real plants on it.
//!
//! `aged_archive FLEET ARCHIVE ERAS [NAMES]`
//!
//! Each era has one lot of parts, which are revised, measured and mostly released. One part of an earlier lot comes back, and
//! the part `busy` gets an order and a patch. With `NAMES`, the name sets claim that many more parts, which have no history.

use serde_json::{Value, json};
use std::path::Path;
use std::sync::{Arc, mpsc};
use twinlaw_archive::{Archive, Attestation, Certificate, Folder, Manifest, Shape};
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Body, Decimal, Entry, Measure, Patch, Plan, Time};
use twinlaw_history::*;
use twinlaw_laws::State;
use twinlaw_runtime::Roles;
use twinlaw_runtime::folder::FleetFolder;
use twinlaw_runtime::{Admit, Answer, Options, Replica, TickInput, WaitingOrder};
use twinlaw_store::{LogPosition, MemoryDisk, NewEra, RealDisk, Source};

const LOT_PARTS: u32 = 100;
const CHARACTERISTICS: u32 = 20;
const PART_NUMBERS: u32 = 200;
const GAUGES: u32 = 50;
const TABLETS: u32 = 40;
const NOW_MS: i64 = 1_700_000_000_000;

fn part(lot: u32, index: u32) -> String {
    name(lot % PART_NUMBERS, lot / PART_NUMBERS * LOT_PARTS + index)
}

fn name(part_number: u32, serial: u32) -> String {
    format!("PN-{part_number:03}/SN-{serial:08}")
}

struct Site {
    plant: Replica,
    tablets: Vec<(Identity, Option<Tip>)>,
    random: fastrand::Rng,
}

impl Site {
    /// Each item is the steps of one order.
    fn tick(&mut self, orders: impl IntoIterator<Item = Value>) {
        let json = |steps| json!({"key": self.random.u64(..).to_string(), "by": "quality", "steps": steps}).to_string();
        let orders = orders.into_iter().map(json).map(|order| WaitingOrder::parse(order.as_bytes(), "api").unwrap());
        let input = TickInput { orders: orders.collect(), now_ms: NOW_MS, ..TickInput::default() };
        assert!(
            self.plant
                .as_plant()
                .tick(input)
                .unwrap()
                .answers
                .iter()
                .all(|answer| matches!(answer, Answer::Decided(_)))
        );
    }

    fn seen(&self, part: &str) -> Vec<EffectId> {
        let (held, mut state) = (self.plant.store().snapshot(), State::default());
        let plans = |id: &PlanId| Some(Arc::new(Plan::from_cbor(&held.plan(*id).unwrap()?).unwrap()));
        for run in held.load(part, &held.lane(part, LogPosition(0)).unwrap()).unwrap() {
            state.fold(&run, 0..run.count(), &plans).unwrap();
        }
        state.seen()
    }

    /// One value in a thousand fails.
    fn measure(&mut self, lot: u32, part: &str, count: u32) -> Item {
        let seen = if count == CHARACTERISTICS { self.seen(part) } else { Vec::new() };
        let header = Header { part: part.into(), nonce: [1; 8], parents: self.plant.sealed_heads(part).unwrap(), seen };
        let mut run = RunBuilder::new(self.tablets[(lot % TABLETS) as usize].0.id(), &header);
        for number in 0..count {
            let (characteristic, gauge) = (&format!("C{number}"), format!("G-{}", lot % GAUGES));
            let value = Decimal::new(100_000 + self.random.i128(0..=1_000), 4);
            let body = Body::Measure(Measure { characteristic, value, gauge: Some(&gauge), ..Measure::default() });
            let at = Time::saturating_from_unix_ms(NOW_MS + self.random.i64(0..28_800_000));
            run.push(&Entry::Patch(Patch { by: Some("inspector"), ..Patch::new(at, body) }));
        }
        Item::Run(run.finish().unwrap())
    }

    fn make(&mut self, lot: u32) {
        let parts = Vec::from_iter((0..LOT_PARTS).map(|index| part(lot, index)));
        let lower = format!("9.{:03}", lot % PART_NUMBERS);
        let line = |number| json!({"characteristic": format!("C{number}"), "lower": lower, "upper": "10.0999"});
        let lines = Vec::from_iter((0..CHARACTERISTICS).map(line));
        self.tick(
            parts.iter().map(|it| json!([{"kind": "revise", "part": it, "revision": "A", "characteristics": lines}])),
        );

        let back = (lot > 0).then(|| part(self.random.u32(..lot), self.random.u32(..LOT_PARTS)));
        let mut counts = Vec::from_iter(parts.iter().map(|part| (part.as_str(), CHARACTERISTICS)));
        counts.extend(back.as_deref().into_iter().chain(["busy"]).map(|part| (part, 1)));
        counts.sort_unstable();
        let items = Vec::from_iter(counts.into_iter().map(|(part, count)| self.measure(lot, part, count)));
        let (tablet, tip) = &mut self.tablets[(lot % TABLETS) as usize];
        let packs = seal_suffix(tablet, *tip, items, false).unwrap();
        *tip = packs.last().and_then(Pack::tip);
        let suffix = Arc::new(self.plant.store().verify_packs(&packs, Source::Peer).unwrap());
        assert!(matches!(self.plant.admit(&[suffix]).unwrap().outcomes[0], Admit::Admitted { .. }));

        let hold = json!({"kind": "hold", "part": "busy", "ref": "H-1", "text": "check the fixture"});
        let busy = json!([hold, {"kind": "lift", "part": "busy", "hold": "H-1"}]);
        self.tick(parts[1..].iter().map(|part| json!([{"kind": "release", "part": part}])).chain([busy]));
        while self.plant.store().needs_maintenance() {
            self.plant.store().maintain().unwrap();
        }
    }
}

/// Stretches of serials under each part number, with one serial in a hundred unused.
fn claims(names: u32) -> impl Iterator<Item = (String, u32)> {
    (0..PART_NUMBERS).flat_map(move |part_number| {
        let (mut random, mut next) = (fastrand::Rng::with_seed(part_number.into()), 0);
        std::iter::from_fn(move || {
            let (first, count) = (next, random.u32(1..=197));
            next += count + 1;
            (first < names / PART_NUMBERS / 99 * 100).then(|| (name(part_number, first), count))
        })
    })
}

fn number(text: &str) -> u32 {
    text.parse().expect("ERAS and NAMES are numbers")
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [fleet, folder, eras, names @ ..] = &arguments[..] else {
        panic!("usage: aged_archive FLEET ARCHIVE ERAS [NAMES]")
    };
    let (fleet, mut random) = (FleetFolder::open(Path::new(fleet)).unwrap(), fastrand::Rng::with_seed(1));
    let scratch = tempfile::tempdir().unwrap();
    let mut enrol = |name: String, role| {
        let key = SecretKey::from_seed(std::array::from_fn(|_| random.u8(..)));
        fleet.enrol_node(&scratch.path().join(&name), key, &name, role).unwrap().identity().unwrap()
    };
    let plant = enrol("founder".into(), Role::Plant);
    let tablets = (0..TABLETS).map(|number| (enrol(format!("retired-{number}"), Role::Tablet), None)).collect();
    let (options, store) = (Options::new(&plant, 1), tempfile::tempdir().unwrap());
    let disk = Arc::new(RealDisk::open(store.path()).unwrap());
    let mut site = Site {
        plant: twinlaw_runtime::open_replica(disk, plant.clone(), 1, options.clone()).unwrap(),
        tablets,
        random,
    };
    site.plant.set_ready(true);

    let (archive, (sender, volumes)) = (&Archive::new(vec![Arc::new(Folder::new(folder))]), mpsc::sync_channel(8));
    let (eras, names) = (number(eras), names.first().map(|names| number(names)));
    let maker = std::thread::spawn(move || {
        let mut start = LogPosition(0);
        for lot in 0..eras {
            site.make(lot);
            let held = site.plant.store().snapshot();
            let packs = held.packs_between(std::mem::replace(&mut start, held.position())..held.position());
            sender.send(Vec::from_iter(packs.map(|pack| pack.unwrap().1))).unwrap();
        }
    });
    let write = |previous: Option<Manifest>, packs: Vec<_>| {
        // Not in the last era, which plants may want to attest.
        let previous = previous.map(|era| match names.filter(|_| era.era() + 1 == eras) {
            Some(names) => era.claiming(archive, claims(names)).unwrap(),
            None => era,
        });
        let (previous, scratch, options) = (previous.as_ref(), Arc::new(MemoryDisk::new(0)), options.store.clone());
        let era = NewEra {
            archive,
            previous,
            shape: Shape::default(),
            format: twinlaw_archive::Format::Third,
            source: Source::Own,
            held: None,
            scratch,
            options,
        };
        Some(era.write(packs.into_iter().map(Ok)).unwrap())
    };
    let latest = volumes.into_iter().fold(None, write).expect("there is an era");
    maker.join().unwrap();
    let era = (&latest).into();
    let certificate = Certificate { era, attestations: vec![Attestation::new(&plant, era)] };
    for index in 0..archive.places().len() {
        archive.place_id(index, plant.fleet(), Some(twinlaw_history::Hash([index as u8; 32]))).unwrap();
        let record = archive.survey(index, plant.fleet(), twinlaw_archive::Search::Quick).unwrap();
        archive.publish((&certificate, &archive.line(&latest)), &[(index, &record)], u32::MAX).remove(0).unwrap();
    }
}
