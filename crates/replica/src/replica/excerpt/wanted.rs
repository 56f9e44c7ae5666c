//! Which runs of a lane a peer may lack, as far as that is known before they are read.

use crate::{Replica, Result};
use twinlaw_exchange::LaneRequest;
use twinlaw_store::{LogPosition, RunPlace, Snapshot};

/// A lane with this many wanted runs is worth some trouble to send less of it.
const LONG_RUNS: usize = 512;
/// The most runs that are read to learn which of the wanted ones a peer has after all.
const HELD_RUNS_MAX: usize = 16;

pub(super) struct Wanted {
    pub request: LaneRequest,
    /// They ascend.
    pub places: Vec<RunPlace>,
}

impl Wanted {
    /// It asks the index. Only a long lane of which the peer may have much is loaded for this.
    pub fn find(replica: &Replica, snapshot: &Snapshot, request: LaneRequest) -> Result<Wanted> {
        let LaneRequest { part, after, theirs } = &request;
        let places = match *after == LogPosition::default() && !theirs.is_empty() {
            true => snapshot.lane_beyond(part, theirs)?,
            false => snapshot.lane(part, *after)?,
        };
        let top = theirs.iter().map(|held| held.height).max();
        let may_be_held = places.iter().filter(|place| Some(place.last_height) <= top).count();
        let mut wanted = Wanted { request, places };
        // A peer's own shift is as high as hundreds of orders, though it may have none of those.
        if wanted.places.len() >= LONG_RUNS
            && may_be_held > wanted.places.len() / 4
            && !wanted.leave_out_few(snapshot)?
        {
            let LaneRequest { part, after, theirs } = &wanted.request;
            wanted.places = replica.with_lane(part, snapshot, |lane| {
                let beyond = lane.all.lane().beyond(theirs).into_iter().map(|index| lane.places[index]);
                // Position 0 stands for the start of history, though the archive's positions come before it.
                let beyond = beyond.filter(|place| *after == LogPosition::default() || place.position >= *after);
                // The cached lane may be further than the snapshot.
                Ok(beyond.filter(|place| place.position < snapshot.position()).collect())
            })?;
        }
        Ok(wanted)
    }

    /// Leaves out the runs that the peer has, if those are few. False if it cannot tell that without reading the lane.
    pub fn leave_out_few(&mut self, snapshot: &Snapshot) -> Result<bool> {
        let (LaneRequest { part, theirs, .. }, mut reader) = (&self.request, snapshot.run_reader());
        let (mut sought, mut held) = (theirs.clone(), Vec::new());
        while let Some(entry) = sought.pop() {
            let place = snapshot.run_ending_with(part, entry)?;
            if let Some(place) = place.filter(|it| self.places.binary_search(it).is_ok() && !held.contains(it)) {
                if held.len() == HELD_RUNS_MAX {
                    return Ok(false);
                }
                let run = reader.run_to_send(part, &place)?.filter(|run| run.last() == entry);
                sought.extend(run.iter().flat_map(|run| run.parents()));
                held.extend(run.map(|_| place));
            }
        }
        self.places.retain(|place| !held.contains(place));
        Ok(true)
    }

    /// What to try next if these runs cannot be proven. Runs that lie in the log twice can put a lane's news out of
    /// causal order, and then they vouch for too few.
    pub fn whole_lane(&self) -> Option<LaneRequest> {
        let after = LogPosition::default();
        (self.request.after != after).then(|| LaneRequest { after, ..self.request.clone() })
    }
}

impl Replica {
    pub fn wanted(&self, snapshot: &Snapshot, request: &LaneRequest) -> Result<Vec<RunPlace>> {
        Ok(Wanted::find(self, snapshot, request.clone())?.places)
    }
}
