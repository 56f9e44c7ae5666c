//! A tablet that was wiped or restored may have loaded more than it holds. Until a plant has given that back, it takes only
//! the loads that come out the same either way.

use super::Mode;
use super::compare::Findings;
use super::file::File;
use super::held::STATING_SCHEMA;
use crate::Tablet;
use foldhash::HashSet;
use twinlaw_exchange::Past;
use twinlaw_files::Clock;
use twinlaw_history::Run;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Body, Entry, Time};
use twinlaw_replica::Result;

const CAUSE: &str = "this tablet was wiped, restored or copied, and does not have its earlier loads back";
const UPGRADED_NOTE: &str = "upgraded";
const SYNC: &str = "Sync with a plant that is not cut off from the others, and load the file again";

/// Whether a later load's outcome can depend on this run.
pub fn bears_on_loads(run: &Run) -> bool {
    let bears = |entry| matches!(entry, Entry::Patch(it) if it.row_mark != 0 || matches!(it.body, Body::Correct(_)));
    run.schema() < STATING_SCHEMA
        || twinlaw_laws::is_of_a_load(run)
        || super::keyed::is_marked(run)
        || run.decoded().any(|(entry, _)| bears(entry))
}

impl Tablet {
    /// None if this is the tablet's first folder.
    pub fn past(&self) -> Option<Past> {
        let noted = self.note(Past::NOTE).map(|note| Past::from_cbor(&note).unwrap_or(Past::lost_at(i64::MAX)));
        noted.or_else(|| {
            (self.generation() > 0 || self.note(UPGRADED_NOTE).is_some_and(|it| it[..] == [1])).then(Past::default)
        })
    }

    /// Call this at each start, with whether the store has run before. Only the first call counts, so it tells whether an earlier
    /// release made the store. Those did not note a wipe, so such a tablet asks a plant whether it lacks any of its loads.
    pub fn note_upgrade(&self, has_run: bool) -> Result<()> {
        self.note(UPGRADED_NOTE)
            .map_or_else(|| self.set_note_at_least_in_memory(UPGRADED_NOTE, &[has_run.into()]), |_| Ok(()))
    }

    /// Says that this tablet may have saved more until now than it holds. That holds for this start even if it cannot be noted.
    pub fn forget_past(&self, now_ms: i64) -> Result<()> {
        self.set_note_at_least_in_memory(Past::NOTE, &Past::lost_at(now_ms).to_cbor())
    }

    /// Until when it may have loaded files that it does not have back.
    pub fn forgot_until(&self) -> Option<Time> {
        self.past()?.lost_ms.map(Time::saturating_from_unix_ms)
    }
}

/// Refuses a load whose outcome depends on what the tablet loaded `until` then.
pub(super) fn check(file: &File<'_>, mode: Mode, found: &Findings, until: Time) -> Result<()> {
    if found.doubts.is_let_go {
        return found.doubts.check(file.outline);
    }
    let (File { outline, drafts }, old) = (file, HashSet::from_iter(&found.old));
    let mut new = (0..drafts.len()).filter(|index| !old.contains(index));
    let clock = |index: usize| drafts[index].given_date().map_or(Clock::None, |_| outline.places[index].clock);
    let name = |index: usize| outline.name_line(outline.places[index].line);
    let doubt = match mode {
        Mode::Replace => Some((outline.name.clone(), "which values this file replaces", "")),
        // The laws would take a timed row for a copy of an equal one.
        Mode::Again => new
            .find(|index| clock(*index) != Clock::None)
            .map(|index| (name(index), "whether this row's time is that of an earlier test", "")),
        // Even a row with its own time could be the copy of a replaced one, or a recorded one with another label.
        Mode::Plain | Mode::OnlyNew => {
            let is_new = |index: usize| clock(index) != Clock::None && drafts[index].given_date() > Some(until);
            let is_untimed = (0..drafts.len()).all(|index| clock(index) == Clock::None);
            let or_again =
                if is_untimed && old.is_empty() { ". Or give --again if none of its rows was ever loaded" } else { "" };
            new.find(|index| !is_new(*index))
                .map(|index| (name(index), "whether this row is recorded already", or_again))
        }
    };
    doubt.map_or(Ok(()), |(place, what, other_fix)| {
        let cause = format!("{place}: {CAUSE}, so it cannot tell {what}");
        Err(found.doubts.refusal(outline, &cause, &format!("{SYNC}{other_fix}")))
    })
}
