//! How far an answer has come. Each chunk says so, and a tablet whose download broke off shows the peer what it has kept.

use twinlaw_exchange::Kept;
use twinlaw_history::cbor::Codec;
use twinlaw_history::cbor_enum;
use twinlaw_store::{Cursor, LogPosition, Result, RunPlace, Snapshot};

/// A pack's position in the sender's log, and an item of it.
pub(super) type Spot = (LogPosition, u32);

pub(super) fn spot(place: &RunPlace) -> Spot {
    (place.position, place.item)
}

/// Stands between a mark's cursor and the floor, if there is one. Dropped runs have other spots under another floor.
const ABOVE: char = '/';

pub(super) fn cursor_of(snapshot: &Snapshot) -> String {
    let floor = snapshot.floor().map(|(floor, _)| format!("{ABOVE}{}", floor.0));
    format!("{}{}", snapshot.cursor(), floor.unwrap_or_default())
}

fn parse(text: &str) -> Option<(Cursor, LogPosition)> {
    let (cursor, floor) = text.split_once(ABOVE).unwrap_or((text, "0"));
    Some((cursor.parse().ok()?, LogPosition(floor.parse().ok()?)))
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Mark {
    /// The tablet has the lanes before `first` as they were at `cursor` in the sender's log. Of those from `first` to
    /// `last` it has the runs up to and including `through`, or with none, as much as of the others.
    Lanes { cursor: String, first: String, last: String, through: Option<Spot> },
    /// It has the start of the very long chunk that has this hash.
    Bytes { hash: u64, len: u64 },
    /// Of one lane that was sent out of turn, it has the runs up to and including `through`.
    Lane { cursor: String, part: String, through: Spot },
    /// It has the first `count` of the plans whose ids have this hash.
    Plans { hash: u64, count: u64 },
}
cbor_enum!(Mark, "a mark" {
    0 => Lanes { cursor, first, last, through }, 1 => Bytes { hash, len }, 2 => Lane { cursor, part, through },
    3 => Plans { hash, count },
});

impl Mark {
    pub fn to_kept(&self) -> Kept {
        Kept(self.to_cbor().into())
    }

    /// Whether it came from this log, and what it says of that still holds.
    pub fn is_good_for(&self, snapshot: &Snapshot) -> Result<bool> {
        let (text, through) = match self {
            Mark::Lanes { cursor, through, .. } => (cursor, *through),
            Mark::Lane { cursor, through, .. } => (cursor, Some(*through)),
            Mark::Bytes { .. } | Mark::Plans { .. } => return Ok(true),
        };
        let (Some((cursor, then)), now) = (parse(text), snapshot.floor_position()) else { return Ok(false) };
        Ok((then == now || through.is_none_or(|(position, _)| position >= now)) && snapshot.continues(&cursor)?)
    }

    /// Whether an earlier mark says nothing more that is of use.
    pub fn replaces(&self, earlier: &Mark) -> bool {
        match (self, earlier) {
            (Mark::Lanes { first, last, through, .. }, Mark::Lanes { first: from, last: to, through: before, .. }) => {
                let is_further = through.is_none() || (from <= first && before.is_some() && before <= through);
                to < first || (to <= last && is_further)
            }
            (Mark::Lanes { first, .. }, Mark::Lane { part, .. }) => part < first,
            (Mark::Lane { part, through, .. }, Mark::Lane { part: same, through: before, .. }) => {
                part == same && before <= through
            }
            (Mark::Bytes { .. }, Mark::Bytes { .. }) | (Mark::Plans { .. }, Mark::Plans { .. }) => true,
            _ => false,
        }
    }

    /// The first spot in the log from which the tablet may lack runs of this lane, if the mark says anything of it.
    pub fn next_spot(&self, part: &str) -> Option<Spot> {
        let (cursor, first, last, through) = match self {
            Mark::Lanes { cursor, first, last, through } => (cursor, first, last, *through),
            Mark::Lane { cursor, part: own, through } if own == part => (cursor, own, own, Some(*through)),
            _ => return None,
        };
        match through.filter(|_| part >= first.as_str()) {
            _ if part > last.as_str() => None,
            Some((position, item)) => Some((position, item.saturating_add(1))),
            None => Some((parse(cursor)?.0.position(), 0)),
        }
    }
}
