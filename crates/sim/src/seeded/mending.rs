//! Damage past repair to one node's log, in a fleet that is level. It must never be served, and a peer must mend it.

use super::Run;
use crate::NodeId;
use crate::check::demand;
use twinlaw_runtime::{At, Code};
use twinlaw_store::{Disk, records_offset};

const MEND_MS: u64 = 20_000;
const POLL_MS: u64 = 2_000;

impl Run {
    /// This comes last, since the checkers' record of the node's log is of no use afterwards.
    pub(super) fn damage_and_mend(&mut self) -> Option<()> {
        if self.rng.bool() { self.damage_a_plant() } else { self.damage_a_tablet() }
    }

    fn reading(&self, node: NodeId, part: &str) -> twinlaw_runtime::Result<Vec<u8>> {
        self.world.fetching(node, |it| it.reading(part, &At::Latest))
    }

    /// A few bytes or a sector, and the parity. The first record says what the file is, and is spared.
    fn damage_log(&mut self, node: NodeId) -> Option<()> {
        let disk = self.world.disk(node).clone();
        let logs: Vec<_> = disk.list().ok()?.into_iter().filter(|name| name.starts_with("log.v")).collect();
        let log = self.pick(&logs)?;
        if self.rng.bool() {
            self.lose_sector_of(node, &log, 1)?;
        } else {
            let size_bytes = disk.open(&log).ok()?.size_bytes().ok()? as usize;
            let first_byte = self.rng.choice(records_offset(&log) as usize + 64..size_bytes.saturating_sub(64))? as u64;
            tracing::info!(ms = self.world.now_ms(), "{node} has damage at byte {first_byte} of {log}");
            (0..16).for_each(|byte| disk.flip_bit(&log, 8 * (first_byte + byte)));
        }
        disk.lose_parity();
        self.check.tally.add("fault: damage past repair", 1);
        Some(())
    }

    /// It may be in the tablet's own packs. The tablet must go on recording and delivering, and nothing may count twice.
    fn damage_a_tablet(&mut self) -> Option<()> {
        let (tablet, plant) = (self.pick(&self.tablets.clone())?, self.pick(&self.plants.clone())?);
        let counters = |run: &Run, part: &String| run.world.read(plant, part).ok().map(|it| it["counters"].clone());
        let before = Vec::from_iter(self.check.parts_at(plant).into_iter().map(|part| (counters(self, &part), part)));
        self.damage_log(tablet)?;
        if self.rng.bool() {
            self.world.restart(tablet);
        }
        drop(self.world.replica(tablet).verify(&mut |_| {}));
        self.run_and_reopen(tablet);
        let recorded = self.world.record(tablet, r#"{"kind":"count","part":"mended","counter":"t0","delta":1}"#);
        demand!("P8", recorded.is_ok(), "{tablet} cannot record after damage: {recorded:?}");
        for _ in 0..2 {
            let synced = self.world.sync(tablet, plant);
            tracing::info!(ms = self.world.now_ms(), "{tablet} synced with {plant}: {synced:?}");
            self.run_and_reopen(tablet);
        }
        demand!("P1", self.world.read(plant, "mended").is_ok(), "{tablet} cannot deliver after damage");
        let ours = self.world.replica(tablet);
        for (counted, part) in before {
            demand!("P8", counters(self, &part) == counted, "the counters of {part} change with damage to {tablet}");
            let is_level = || self.reading(tablet, &part) == self.reading(plant, &part);
            demand!("P8", !ours.work_list().follows(&part) || is_level(), "{tablet} misreads damaged {part}");
        }
        let report = ours.verify(&mut |_| {});
        demand!("P8", report.as_ref().is_ok_and(|it| it.is_sound()), "{tablet} is not mended: {report:?}");
        Some(())
    }

    /// A real tablet starts again by itself when it has damage that no peer's copy can mend.
    fn run_and_reopen(&mut self, tablet: NodeId) {
        for _ in 0..MEND_MS / POLL_MS / 2 {
            self.world.run_for(POLL_MS);
            let store = self.world.replica(tablet).store();
            if store.is_stuck() || (store.damage().iter().any(|it| it.pack.is_none()) && !store.needs_maintenance()) {
                self.world.restart(tablet);
            }
        }
    }

    fn damage_a_plant(&mut self) -> Option<()> {
        let (plant, peer) = (*self.plants.first()?, *self.plants.get(1)?);
        self.damage_log(plant)?;
        let parts = self.check.parts_at(peer);
        let is_mended = |run: &Run| {
            let (ours, theirs) = (run.world.replica(plant), run.world.replica(peer));
            let mut is_whole =
                run.world.fetching(plant, |it| it.verify(&mut |_| {})).is_ok_and(|report| report.is_sound());
            for part in &parts {
                match run.reading(plant, part) {
                    Err(error) if matches!(error.kind(), Code::Damaged | Code::CatchingUp) => is_whole = false,
                    read => demand!("P8", read == run.reading(peer, part), "{plant} misreads damaged {part}"),
                }
            }
            is_whole && ours.history_hash() == theirs.history_hash()
        };
        // What is not a sealed pack is mended only by a start.
        for restarts in [self.rng.bool(), true] {
            if restarts {
                self.world.restart(plant);
            }
            for _ in 0..MEND_MS / POLL_MS {
                if is_mended(self) {
                    return Some(());
                }
                self.world.run_for(POLL_MS);
                if self.world.replica(plant).store().is_to_leap() {
                    self.world.restart(plant);
                }
                if self.world.replica(plant).store().damage().iter().any(|damage| damage.pack.is_none()) {
                    break;
                }
            }
            let unmended = self.world.replica(plant).store().damage();
            demand!(
                "P8",
                unmended.is_empty() || unmended.iter().any(|it| it.pack.is_none()),
                "{plant} still has {unmended:?}"
            );
        }
        demand!("P8", false, "{plant} is not mended, even by a start");
        None
    }
}
