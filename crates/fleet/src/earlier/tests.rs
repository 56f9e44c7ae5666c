use std::collections::BTreeMap;

use twinlaw_history::Lane;
use twinlaw_laws::{Archive, Check, Rejudge, Status, replay};
use twinlaw_store::{LogPosition, Snapshot};

use super::*;
use crate::workload::{Part, Shape};

struct Stored {
    held: Snapshot,
    _folder: tempfile::TempDir,
}

impl Stored {
    /// Makes the history, and opens its store afresh.
    fn new(flags: &str, threads: usize) -> Stored {
        let (workload, folder) = (Workload::new(Shape::from_flags(flags).unwrap()), tempfile::tempdir().unwrap());
        let earlier = Earlier::new(&workload).unwrap();
        earlier.fill_store(folder.path(), threads, |_| Ok(())).unwrap();
        let options = Options::plant(earlier.plants[0].fleet(), 0);
        let held = Store::open(Arc::new(RealDisk::open(folder.path()).unwrap()), options).unwrap().snapshot();
        assert_eq!(held.entries(), workload.shape.earlier_entries(), "{flags}");
        Stored { held, _folder: folder }
    }

    fn tips(&self) -> BTreeMap<twinlaw_history::WriterId, Vec<Tip>> {
        self.held.all_tips().collect()
    }
}

impl Archive for Stored {
    fn fleet(&self) -> twinlaw_history::FleetId {
        self.held.fleet()
    }

    fn lane(&self, part: &str) -> Option<Arc<Lane>> {
        let runs = self.held.load(part, &self.held.lane(part, LogPosition(0)).unwrap()).unwrap();
        Some(Arc::new(runs.into_iter().map(Arc::new).collect()))
    }

    fn plan(&self, id: &PlanId) -> Option<Arc<Plan>> {
        Some(Arc::new(Plan::from_cbor(&self.held.plan(*id).unwrap()?).unwrap()))
    }
}

#[test]
fn every_receipt_is_true_and_most_parts_are_released() {
    let stored = Stored::new("--parts 1000", 2);
    let mut released = 0;
    for serial in 0..1_000 {
        let (lane, mut rejudge) = (stored.lane(&Part::Serial(serial).to_string()).unwrap(), Rejudge::default());
        assert!(lane.runs().iter().all(|held| rejudge.check(&held.run, &stored) == Check::True), "{serial}");
        released += u32::from(replay(&lane, &|id: &PlanId| stored.plan(id)).unwrap().status() == Status::Released);
    }
    assert!((800..900).contains(&released), "{released}");
}

#[test]
fn the_history_depends_on_the_seed_and_not_on_the_threads() {
    let tips = Stored::new("--parts 800", 1).tips();
    assert_eq!(tips.len(), 1 + 4 + 20, "the root, the plants and the tablets");
    assert_eq!(tips, Stored::new("--parts 800", 3).tips());
    assert_ne!(tips, Stored::new("--parts 800 --seed 2", 1).tips());
}

#[test]
fn either_half_of_the_history_can_be_left_out() {
    for flags in ["--earlier-patches 0", "--earlier-orders 0", "--earlier-patches 0 --earlier-orders 0"] {
        Stored::new(&format!("--parts 800 {flags}"), 2);
    }
}
