//! Answers whose lanes are partly in the archive. A step cannot be begun again, so what it will read is fetched first.

use super::making::{Made, Next, Request, SURVEY_LANES, Stage};
use super::message::Ending;
use crate::{Deferral, Host};
use std::sync::Arc;
use twinlaw_archive::{noting, pinning};

/// The most that a name's length takes in a message.
const LENGTH_BYTES: usize = 3;

/// Those of these parts that are cold, in order. None if they are too many for a message, or if what is cold is no lane's.
pub(super) fn unfetched(host: &dyn Host, parts: &[Arc<str>]) -> Option<Vec<String>> {
    let snapshot = host.store().snapshot();
    // The archive is not to be asked for them again.
    let is_cold = |part: &&Arc<str>| noting(|| host.touch_lanes(&snapshot, &[part])).1.is_some();
    let mut cold = Vec::from_iter(parts.iter().filter(is_cold).map(ToString::to_string));
    cold.sort_unstable();
    let size_bytes = cold.iter().map(|part| LENGTH_BYTES + part.len()).sum();
    (1..crate::MESSAGE_BYTES_MAX / 2).contains(&size_bytes).then_some(cold)
}

impl Request {
    /// The lanes that its next step reads. The first of the answer's go with them, which saves round trips.
    fn next_lanes(&self) -> Vec<&str> {
        let stated = self.locators.iter().rev().take(SURVEY_LANES).map(|(part, _)| part);
        let whole = self.lanes.iter().filter(|lane| self.partial.is_some() || self.snapshot.has_dropped(lane.after));
        let asked = whole.take(if self.partial.is_some() { usize::MAX } else { 2 * SURVEY_LANES }).map(|it| &it.part);
        let mut lanes = Vec::from_iter(stated.chain(self.survey.next_parts()).chain(asked).map(String::as_str));
        if let Some(partial) = &self.partial {
            lanes.extend(partial.runs.iter().flatten().map(|(part, _)| part.as_str()));
            lanes.extend(partial.shelved.iter().flat_map(|(_, parts)| parts).map(String::as_str));
        }
        let searched = self.unreadable.iter().flat_map(|search| search.next_lanes(&self.lanes));
        lanes.extend(searched.filter(|lane| self.snapshot.has_dropped(lane.after)).map(|lane| lane.part.as_str()));
        lanes.extend(self.rest.iter().map(|(run, _)| run.part()));
        lanes.sort_unstable();
        lanes.dedup();
        lanes
    }
}

impl Stage {
    fn touch(&mut self, host: &dyn Host) -> Result<(), Deferral> {
        match self {
            Stage::Asked(request) => host.touch_lanes(&request.snapshot, &request.next_lanes()),
            Stage::Answering(answer) => answer.touch(),
            Stage::Broken | Stage::Stalled(..) => Ok(()),
        }
    }

    /// Takes a step, unless something must be fetched first.
    pub fn step_if_warm(mut self, host: &dyn Host) -> Made {
        let has_floor = host.store().snapshot().floor().is_some();
        let (touched, _pins) = pinning(|| has_floor.then(|| noting(|| self.touch(host))));
        if let Some((Err(_), Some(cold))) = touched {
            let (step, ahead, shared, notice) = Default::default();
            return Made { next: Next::Fetch(self, cold), step, ahead, shared, notice };
        }
        let (mut made, missed) = noting(|| self.step(host));
        // The caches have let go of something meanwhile, so the tablet is to ask again once that is back.
        if let (Next::End(Some(Ending::Forgotten)), Some(cold)) = (&made.next, missed) {
            made.next = Next::Fetch(Stage::Broken, cold);
        }
        made
    }
}
