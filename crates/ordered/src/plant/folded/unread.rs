//! Tablets' runs that a lane leaves in the log until something asks what they say.
//!
//! Most orders look at no patch, and a tablet's run is the dearest to load, since a whole frame must be expanded for it.
//! So a lane that is first loaded for such an order passes over those that the index alone shows to be settled, to be no
//! head and to have no twin. The laws fold entries in any order, so they can be added whenever they are wanted.

use super::{FoldedLane, Moment, Unsettled};
use crate::plant::standing::Standing;
use twinlaw_history::LaneRun;
use twinlaw_replica::Result;
use twinlaw_replica::replica::load_in_batches;
use twinlaw_store::RunPlace;

/// A plant's run is a join, or a submission and its receipt.
const PLANT_ENTRIES_MAX: u32 = 2;

fn first_height(place: &RunPlace) -> u64 {
    place.last_height.0 + 1 - u64::from(place.entries)
}

/// How many of a lane's first runs are settled and make one line, with no other entry at their heights. An entry has a
/// parent just below it, so each of them builds on the one before.
fn settled_line(places: &[RunPlace], unsettled: &Unsettled) -> usize {
    let mut top = 0;
    let follows = |place: &&RunPlace| first_height(place) == std::mem::replace(&mut top, place.last_height.0) + 1;
    let line = places.iter().take_while(follows).take_while(|place| !unsettled.starts_by(place.position)).count();
    let lowest_other = places[line..].iter().map(first_height).min().unwrap_or(u64::MAX);
    places[..line].partition_point(|place| place.last_height.0 < lowest_other)
}

impl FoldedLane {
    /// Loads the first of a new lane's runs, but for those that can stay unread, and returns the places that are left.
    pub(super) fn load_line<'p>(
        &mut self,
        part: &str,
        moment: &Moment<'_>,
        places: &'p [RunPlace],
    ) -> Result<&'p [RunPlace]> {
        let below_the_last = &places[..settled_line(places, &moment.unsettled).saturating_sub(1)];
        let Some(last_unread) = below_the_last.iter().rposition(|place| place.entries > PLANT_ENTRIES_MAX) else {
            return Ok(places);
        };
        let (line, rest) = places.split_at(last_unread + 1);
        let (unread, read): (Vec<_>, Vec<_>) = line.iter().partition(|place| place.entries > PLANT_ENTRIES_MAX);
        load_in_batches(&moment.snapshot, part, &read, |place, run| self.add(moment, place, run))?;
        // The next run builds on them all.
        self.settled.forget_heads();
        self.unread = unread;
        Ok(rest)
    }

    /// Whether one of these new runs may share entries with an unread one.
    pub(super) fn may_repeat_unread(&self, places: &[RunPlace]) -> bool {
        self.unread.last().is_some_and(|unread| places.iter().any(|place| first_height(place) <= first_height(unread)))
    }

    pub(in crate::plant) fn unread(&self) -> &[RunPlace] {
        &self.unread
    }

    /// After an error, the lane must be dropped unless it was the budget's.
    pub(super) fn read_unread(&mut self, part: &str, moment: &Moment<'_>) -> Result<()> {
        if self.unread.is_empty() {
            return Ok(());
        }
        moment.budget.spend_on(&self.unread)?;
        (self.widest, self.recent) = Default::default();
        load_in_batches(&moment.snapshot, part, &std::mem::take(&mut self.unread), |place, run| {
            self.repeats.add(&moment.snapshot, &run, place)?;
            self.tablets_bytes += run.bytes().len();
            let run = LaneRun { run, held: 0, parents: Box::default() };
            let fold = |standing: &mut Standing| moment.replica.fold(&mut standing.state, &run);
            [&mut self.settled].into_iter().chain(&mut self.whole).try_for_each(fold)
        })
    }
}
