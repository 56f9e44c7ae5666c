//! Looking for struck values in the lanes that leave the log before the catalogue has folded them, as nearly all do at a busy plant.
//!
//! Few lanes have ever had a strike, and the era on which the floor is to rest lists those. So a drop starts from that list, and reads
//! no shift. It needs nothing of the catalogue, whose rows for the stretch would go with the stretch.

use super::struck::is_watched;
use crate::{Replica, Result};
use twinlaw_archive::{Eras, Manifest, may_strike, noting};
use twinlaw_history::Pack;
use twinlaw_store::{LogPosition, Snapshot};

/// With more parts than this on the archive's list, it is quicker to start from the parts that a drop has.
const LISTED_MAX: usize = 32 << 10;

impl Replica {
    /// Comes before the floor rises to `floor`, where it is to rest on `era`. It marks the leaving lanes that may be owed a step for
    /// struck values, unless the catalogue and the sweep are through with them. It may wait for the archive.
    pub fn fold_before_dropping(&self, floor: LogPosition, era: &Manifest) -> Result<()> {
        let held = self.store().snapshot();
        let Some(since) = self.watching_since(&held) else { return Ok(()) };
        // The catalogue marks a part before it counts the part as settled.
        let (settled, first) = (self.catalogue.lock().settled, since.max(held.floor_position()));
        let unsettled = LogPosition(settled.min(self.marked.lock().first_open(first.0))).max(first);
        if unsettled >= floor {
            return Ok(());
        }
        let (moment, mut marked) = (self.moment_of(held.clone()), Vec::new());
        let searched = self.parts_with_strikes(&held, floor, &held.eras(era))?.into_iter().try_for_each(|part| {
            if held.lane(&part, unsettled)?.last().is_some_and(|last| last.position < floor) {
                // Only the sweep fetches a cold lane. It also tries again one that cannot be read now.
                let may_be_owed = noting(|| moment.state_or_later(&part, |state| is_watched(state, state.status()))).0;
                marked.extend((!matches!(may_be_owed, Ok(Some(false)))).then_some(part));
            }
            Ok(())
        });
        self.mark_dropped_parts(marked);
        searched
    }

    /// Among them is each part that has its last run below `floor`, and may have had a strike. `eras` have all that is below `floor`.
    fn parts_with_strikes(&self, held: &Snapshot, floor: LogPosition, eras: &Eras) -> Result<Vec<String>> {
        if let Ok(Some(listed)) = self.fetching(|| Ok(eras.parts_with_strikes(LISTED_MAX)?)) {
            return Ok(Vec::from_iter(listed));
        }
        let mut going = foldhash::HashMap::<String, bool>::default();
        for pack in held.packs_between(held.floor_position()..floor) {
            Pack::parse(pack?.1, held.fleet())?.skim(|_, part, entries| match going.get_mut(part) {
                Some(has_strike) => *has_strike = *has_strike || may_strike(entries),
                None => _ = going.insert(part.to_owned(), may_strike(entries)),
            })?;
        }
        let mut leaving = Vec::new();
        for part in going.keys() {
            leaving.extend(held.lane(part, floor)?.is_empty().then(|| part.clone()));
        }
        leaving.sort_unstable();
        // An archive that cannot say leaves it to the folds.
        let had_strikes = self.fetching(|| Ok(held.may_have_old_strikes(&leaving)?));
        let mut had_strikes = had_strikes.unwrap_or_else(|_| vec![true; leaving.len()]).into_iter();
        leaving.retain(|part| had_strikes.next() == Some(true) || going[part]);
        Ok(leaving)
    }
}
