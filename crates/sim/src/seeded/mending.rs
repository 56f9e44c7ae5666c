//! Damage past repair to one plant's log, in a fleet that is level. It must never be served, and a peer must mend it.

use super::Run;
use crate::NodeId;
use crate::check::demand;
use twinlaw_runtime::{At, Code};
use twinlaw_store::Disk;

const MEND_MS: u64 = 20_000;
const POLL_MS: u64 = 2_000;

impl Run {
    /// This comes last, since the checkers' record of the plant's log is of no use afterwards.
    pub(super) fn damage_and_mend(&mut self) -> Option<()> {
        let (plant, id) = (*self.plants.first()?, |plant: &NodeId| self.world.identity(*plant).id());
        // A plant with nothing but a clone is a fleet of one, which waits for nobody.
        let peer = *self.plants.iter().find(|other| id(other) != id(&plant))?;
        let disk = self.world.disk(plant).clone();
        let logs: Vec<_> = disk.list().ok()?.into_iter().filter(|name| name.starts_with("log.")).collect();
        let log = self.pick(&logs)?;
        // The first record says what the file is, and damage at the very end cannot be told from a torn write.
        let first_byte =
            self.rng.choice(64..(disk.open(&log).ok()?.size_bytes().ok()? as usize).saturating_sub(64))? as u64;
        tracing::info!(ms = self.world.now_ms(), "{plant} has damage at byte {first_byte} of {log}");
        disk.lose_parity();
        (0..16).for_each(|byte| disk.flip_bit(&log, 8 * (first_byte + byte)));
        self.check.tally.add("fault: damage past repair", 1);

        let parts = self.check.parts_at(peer);
        let is_mended = |run: &Run| {
            let (ours, theirs) = (run.world.replica(plant), run.world.replica(peer));
            let mut is_whole = ours.verify(&mut |_| {}).is_ok_and(|report| report.is_sound());
            for part in &parts {
                match ours.reading(part, &At::Latest) {
                    Err(error) if matches!(error.kind(), Code::Damaged | Code::CatchingUp) => is_whole = false,
                    read => demand!("P8", read == theirs.reading(part, &At::Latest), "{plant} misreads damaged {part}"),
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
