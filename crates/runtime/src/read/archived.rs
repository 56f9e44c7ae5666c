//! The feed of changes from a cursor below the floor.
//!
//! What changed after such a cursor is no longer in the log. So the feed passes by name through the parts of the eras that the
//! cursor may lack, and then goes on from where the floor was when that pass began.

use crate::Result;
use twinlaw_archive::ANY_PART;
use twinlaw_store::{Changes, Cursor, Snapshot};

/// Stands before each field that a floor adds to the store's cursor.
const FIELD: char = '_';

/// Where the feed goes on. With no floor it is the store's cursor alone.
#[derive(Clone, Default)]
pub(super) struct Place {
    pub stored: Cursor,
    /// All of this era, and of those before it, has been given.
    era: u32,
    /// A pass that is under way: the era that it will have given, and the next name.
    pass: Option<(u32, String)>,
}

impl std::fmt::Display for Place {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Place { stored, era, pass } = self;
        match pass {
            None if *era == 0 => write!(f, "{stored}"),
            None => write!(f, "{stored}{FIELD}{era}"),
            Some((last, from)) => write!(f, "{stored}{FIELD}{era}{FIELD}{last}{FIELD}{}", hex::encode(from)),
        }
    }
}

impl Place {
    pub fn parse(text: &str) -> Option<Place> {
        let (stored, era, pass) = match Vec::from_iter(text.split(FIELD))[..] {
            [stored] => (stored, "0", None),
            [stored, era] => (stored, era, None),
            [stored, era, last, from] => {
                (stored, era, Some((last.parse().ok()?, String::from_utf8(hex::decode(from).ok()?).ok()?)))
            }
            _ => return None,
        };
        Some(Place { stored: stored.parse().ok()?, era: era.parse().ok()?, pass })
    }

    /// After all that is held.
    pub fn end(snapshot: &Snapshot) -> Place {
        Place { stored: snapshot.cursor(), era: snapshot.floor().map_or(0, |(_, era)| era.era()), pass: None }
    }

    pub fn is_end(&self, snapshot: &Snapshot) -> bool {
        self.pass.is_none() && self.stored == snapshot.cursor()
    }

    /// Whether it is known to be from another log. Of one below the floor that cannot be told, and need not be: all plants
    /// have the same eras.
    pub fn is_stale(&self, snapshot: &Snapshot) -> Result<bool> {
        Ok(!snapshot.has_dropped(self.stored.position()) && !snapshot.continues(&self.stored)?)
    }

    /// About `limit` of the parts that may have changed after it, and the place after those. None if it is stale.
    pub fn changes(&self, snapshot: &Snapshot, limit: usize) -> Result<Option<(Vec<String>, Place)>> {
        let mut place = self.clone();
        if let Some((floor, era)) =
            snapshot.floor().filter(|(floor, _)| self.stored.position() < *floor && self.pass.is_none())
        {
            (place.stored, place.pass) = (snapshot.cursor_at(floor), Some((era.era(), String::new())));
        }
        if let Some((last, from)) = place.pass.take() {
            let mut parts = snapshot.old_parts(&[ANY_PART], &from, place.era, limit + 1)?;
            place.pass = (parts.len() > limit).then(|| parts.pop_last()).flatten().map(|next| (last, next));
            place.era = if place.pass.is_some() { place.era } else { last };
            if !parts.is_empty() {
                return Ok((!place.is_stale(snapshot)?).then(|| (Vec::from_iter(parts), place)));
            }
        }
        // A tablet's new log begins with all that it has kept.
        if let Some(floor) = snapshot.succeeded_at().filter(|floor| place.stored.position() < *floor) {
            place.stored = snapshot.cursor_at(floor);
        }
        // The floor has risen during the pass.
        if snapshot.has_dropped(place.stored.position()) {
            return place.changes(snapshot, limit);
        }
        Ok(snapshot.changes(&place.stored, limit)?.map(|Changes { parts, next }| {
            (parts, if next == snapshot.cursor() { Place::end(snapshot) } else { Place { stored: next, ..place } })
        }))
    }
}
