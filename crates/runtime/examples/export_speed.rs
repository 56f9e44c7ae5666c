//! Builds one part in each of several shapes at a plant, and times its export, its replay and the plant's first reading.
//!
//! `export_speed FOLDER [SHAPE]...` also leaves `FOLDER/SHAPE.export`, for timing `twinlaw replay` itself.

use serde_json::{Value, json};
use std::sync::Arc;
use std::time::Instant;
use twinlaw_audit::Dossier;
use twinlaw_history::entry::{Body, Decimal, Entry, Measure, Patch, Time};
use twinlaw_history::*;
use twinlaw_runtime::Roles;
use twinlaw_runtime::{Admit, Answer, At, ExportRequest, Options, Replica, TickInput, WaitingOrder};
use twinlaw_store::{MemoryDisk, Source};

const PART: &str = "PN-48213/SN-0012345";
const CHARACTERISTICS: u32 = 125;

struct Site {
    plant: Replica,
    disk: Arc<MemoryDisk>,
    tablets: Vec<(Identity, Option<Tip>)>,
    random: fastrand::Rng,
}

impl Site {
    fn new(tablets: usize) -> Site {
        let mut random = fastrand::Rng::with_seed(1);
        let mut key = || SecretKey::from_seed(std::array::from_fn(|_| random.u8(..)));
        let root = Identity::found(key());
        let mut enrol = |name: String, role| root.enrol_with_secret(key(), &name, role).unwrap();
        let plant = enrol("plant".into(), Role::Plant);
        let tablets = (0..tablets).map(|number| (enrol(format!("tablet-{number}"), Role::Tablet), None)).collect();
        let options = Options::new(&plant, 1);
        let disk = Arc::new(MemoryDisk::new(1));
        let site = Site {
            plant: twinlaw_runtime::open_replica(disk.clone(), plant, 1, options).unwrap(),
            disk,
            tablets,
            random,
        };
        site.plant.set_ready(true);
        let line = |number| json!({"characteristic": format!("C{number}"), "lower": "10", "upper": "10.099"});
        let lines: Vec<_> = (0..CHARACTERISTICS).map(line).collect();
        site.tick(
            [("plan".into(), json!({"kind": "revise", "part": PART, "revision": "A", "characteristics": lines}))],
            None,
        );
        site
    }

    fn tick(&self, orders: impl IntoIterator<Item = (String, Value)>, witness: Option<Witness>) {
        let json = |(key, step)| json!({"key": key, "by": "quality", "steps": [step]}).to_string();
        let orders = orders.into_iter().map(|order| WaitingOrder::parse(json(order).as_bytes(), "api").unwrap());
        let input = TickInput {
            orders: orders.collect(),
            extras: witness.map(Item::Witness).into_iter().collect(),
            ..TickInput::default()
        };
        assert!(
            self.plant
                .as_plant()
                .tick(input)
                .unwrap()
                .answers
                .iter()
                .all(|answer| matches!(answer, Answer::Decided(_)))
        );
        while self.plant.store().needs_maintenance() {
            self.plant.store().maintain().unwrap();
        }
    }

    /// One pack of runs on top of `parents`, which the plant admits and witnesses. One value in a hundred fails.
    fn shift(&mut self, tablet: usize, mut parents: Basis, runs: u32, patches: u32) {
        let (identity, tip) = &mut self.tablets[tablet];
        let mut items = Vec::new();
        for number in 0..runs {
            let mut run =
                RunBuilder::new(identity.id(), &Header { part: PART.into(), nonce: [1; 8], parents, seen: vec![] });
            for patch in 0..patches {
                let characteristic = format!("C{}", (number + patch) % CHARACTERISTICS);
                let value = Decimal::new(10_000 + self.random.i128(0..=100), 3);
                let body = Body::Measure(Measure { characteristic: &characteristic, value, ..Measure::default() });
                let at = Time::saturating_from_unix_ms(self.random.i64(0..28_800_000));
                run.push(&Entry::Patch(Patch { by: Some("inspector"), ..Patch::new(at, body) }));
            }
            let run = run.finish().unwrap();
            parents = Basis::from_iter([run.last()]);
            items.push(Item::Run(run));
        }
        let mut spool = self.plant.store().spool();
        for pack in seal_suffix(identity, *tip, items, false).unwrap() {
            spool.append_pack(pack.bytes()).unwrap();
            *tip = pack.seal().map(Seal::tip);
        }
        let suffix = Arc::new(self.plant.store().verify(spool, Source::Peer).unwrap());
        assert!(matches!(self.plant.admit(&[suffix]).unwrap().outcomes[0], Admit::Admitted { .. }));
        let witness = Witness::Suffix { writer: identity.id(), tip: tip.unwrap(), at_ms: 0 };
        self.tick([], Some(witness));
    }

    /// In each round, the tablets record on one basis, and the plant then takes holds and their lifts.
    fn play(tablets: usize, rounds: u32, [runs, patches, holds]: [u32; 3]) -> Site {
        let mut site = Site::new(tablets);
        for round in 0..rounds {
            let heads = site.plant.sealed_heads(PART).unwrap();
            (0..tablets).for_each(|tablet| site.shift(tablet, heads.clone(), runs, patches));
            let hold = json!({"kind": "hold", "part": PART, "ref": "H-1", "text": "gauge out of calibration"});
            let steps = [hold, json!({"kind": "lift", "part": PART, "hold": "H-1"})];
            let orders = (0..holds as usize * 2).map(|index| (format!("{round}-{index}"), steps[index % 2].clone()));
            site.tick(orders, None);
        }
        site
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (work(), start.elapsed().as_secs_f64() * 1e3)
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let (folder, wanted) = arguments.split_first().expect("give a folder");
    let shapes = [
        ("ordinary", 3, 1, [1, 125, 2]),
        ("100-tablets", 100, 80, [1, 125, 1]),
        ("3000-tablets", 3000, 3, [1, 112, 1]),
        ("one-patch-runs", 10, 10, [10_000, 1, 1]),
        ("only-orders", 0, 1000, [0, 0, 250]),
    ];
    for (name, tablets, rounds, each) in shapes {
        if !wanted.is_empty() && !wanted.iter().any(|wanted| wanted == name) {
            continue;
        }
        let Site { plant, disk, .. } = Site::play(tablets, rounds, each);
        let request = ExportRequest {
            part: PART.into(),
            at: At::Latest,
            photos: false,
            as_held: false,
            known_at: None,
            now_ms: 0,
        };
        let (file, export_ms) = timed(|| plant.export(&request).unwrap());
        std::fs::write(format!("{folder}/{name}.export"), &file).unwrap();
        let size_bytes = file.len();
        let (dossier, check_ms) = timed(|| Dossier::open(file.into(), None).unwrap());
        let (reading, read_ms) = timed(|| dossier.as_exported().reading());
        let identity = plant.identity().clone();
        drop((plant, dossier));
        let plant = twinlaw_runtime::open_replica(disk, identity.clone(), 2, Options::new(&identity, 2)).unwrap();
        plant.set_ready(true);
        let (first, first_ms) = timed(|| plant.reading(PART, &At::Latest).unwrap());
        assert!(reading == first);
        let entries = plant.entries();
        println!(
            "{name}: {entries} entries, {size_bytes} B, export {export_ms:.1} ms, check {check_ms:.1} ms, read {read_ms:.1} ms, \
             first reading after a restart {first_ms:.1} ms"
        );
    }
}
