//! An old tablet cannot read a run of schema 6. Its list is answered whole if it can read all of that, and otherwise not at all.
//!
//! No lane is left out, since the tablet would call that lane current, and could show half of an order.

use crate::{Deferral, Delay, Host, LaneRequest};
use twinlaw_history::PLAIN_SCHEMA;
use twinlaw_store::Snapshot;

/// The lanes that one step reads, and the runs that are in memory at once.
const STEP_LANES: usize = 64;
const LOADED_RUNS: usize = 256;
const NAMED_PARTS_MAX: usize = 5;
/// The parts that the tablet is told of, in one message.
const TOLD_PARTS_MAX: usize = 4_096;

/// Looks through the lanes of one request, before any of them is sent.
#[derive(Default)]
pub(super) struct Search {
    lanes_done: usize,
    parts: Vec<String>,
    schema: u64,
}

impl Search {
    /// Those that the next step reads.
    pub fn next_lanes<'a>(&self, lanes: &'a [LaneRequest]) -> impl Iterator<Item = &'a LaneRequest> + use<'a> {
        lanes.iter().skip(self.lanes_done).take(STEP_LANES)
    }

    /// Returns whether all lanes have been read.
    pub fn step(&mut self, host: &dyn Host, log: &Snapshot, lanes: &[LaneRequest]) -> Result<bool, Deferral> {
        for lane in self.next_lanes(lanes) {
            let mut schema = 0;
            for places in host.wanted(log, lane)?.chunks(LOADED_RUNS) {
                schema = log.load(&lane.part, places)?.iter().map(|run| run.schema()).fold(schema, u64::max);
            }
            self.parts.extend((schema > PLAIN_SCHEMA).then(|| lane.part.clone()));
            (self.lanes_done, self.schema) = (self.lanes_done + 1, self.schema.max(schema));
        }
        Ok(self.lanes_done >= lanes.len())
    }

    /// Why the list is refused, if it is, with the parts at fault unless they are too many.
    pub fn refusal(self) -> Option<(Deferral, Option<Vec<String>>)> {
        let named = Vec::from_iter(self.parts.iter().take(NAMED_PARTS_MAX).map(|part| format!("{part:?}"))).join(", ");
        let parts = match self.parts.len() {
            0 => return None,
            1 => format!("part {named} has"),
            count if count <= NAMED_PARTS_MAX => format!("parts {named} have"),
            count => format!("parts {named} and {} more have", count - NAMED_PARTS_MAX),
        };
        let reason = format!(
            "upgrade this tablet: {parts} entries of schema {}, which its release cannot read. Until it is upgraded or stops \
             following those parts, it can deliver, but its whole list is out of date and may lack a hold",
            self.schema
        );
        Some((Deferral { delay: Delay::Other, reason }, Some(self.parts).filter(|it| it.len() <= TOLD_PARTS_MAX)))
    }
}
