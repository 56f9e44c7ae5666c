//! A tablet that was wiped or restored may have loaded more than it holds. Until a plant has given that back, it takes only
//! the loads that come out the same either way.

use super::Mode;
use super::compare::Findings;
use super::file::File;
use super::held::STATING_SCHEMA;
use crate::{Replica, Result};
use foldhash::HashSet;
use twinlaw_exchange::Past;
use twinlaw_files::Clock;
use twinlaw_history::Run;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Body, Entry, Time};

const CAUSE: &str = "this tablet was wiped, restored or copied, and does not have its earlier loads back";
const SYNC: &str = "Sync with a plant that is not cut off from the others, and load the file again";
const OR_ONLY_NEW: &str = ". Or give --only-new, by which a row that was replaced stays so";

/// Whether a later load's outcome can depend on this run.
pub(crate) fn bears_on_loads(run: &Run) -> bool {
    let bears = |entry| matches!(entry, Entry::Patch(it) if it.row_mark != 0 || matches!(it.body, Body::Correct(_)));
    run.schema() < STATING_SCHEMA
        || twinlaw_laws::is_of_a_load(run)
        || super::keyed::is_marked(run)
        || run.decoded().any(|(entry, _)| bears(entry))
}

impl Replica {
    /// None if this is the tablet's first folder.
    pub(crate) fn past(&self) -> Option<Past> {
        let noted = self.note(Past::NOTE).map(|note| Past::from_cbor(&note).unwrap_or(Past::lost_at(i64::MAX)));
        noted.or_else(|| (self.generation() > 0).then(Past::default))
    }

    /// Says that this tablet may have saved more until now than it holds. That holds for this start even if it cannot be noted.
    pub fn forget_past(&self, now_ms: i64) -> Result<()> {
        self.set_note_at_least_in_memory(Past::NOTE, &Past::lost_at(now_ms).to_cbor())
    }

    /// Until when it may have loaded files that it does not have back.
    pub(crate) fn forgot_until(&self) -> Option<Time> {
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
        // A row with its own time has a row mark, and so counts once. But it could be the copy of a replaced one, and only the
        // lost plans may show that it fails. So it takes the user's word that a row which equals a recorded one is old.
        Mode::Plain | Mode::OnlyNew => {
            let is_new = |index: usize| clock(index) != Clock::None && drafts[index].given_date() > Some(until);
            let fails = |index: usize| found.doubts.fails(outline.places[index].line);
            let is_untimed = (0..drafts.len()).all(|index| clock(index) == Clock::None);
            let or_again =
                if is_untimed && old.is_empty() { ". Or give --again if none of its rows was ever loaded" } else { "" };
            let mut earlier = new.filter(|index| !is_new(*index));
            let needs_a_sync = earlier.clone().find(|index| clock(*index) != Clock::Own || fails(*index));
            let needs_a_word = earlier.next().filter(|_| mode == Mode::Plain);
            let doubt = needs_a_sync.map(|index| (name(index), "whether this row is recorded already", or_again));
            doubt
                .or(needs_a_word
                    .map(|index| (name(index), "whether a corrected file has replaced this row", OR_ONLY_NEW)))
        }
    };
    doubt.map_or(Ok(()), |(place, what, other_fix)| {
        let cause = format!("{place}: {CAUSE}, so it cannot tell {what}");
        Err(found.doubts.refusal(outline, &cause, &format!("{SYNC}{other_fix}")))
    })
}
