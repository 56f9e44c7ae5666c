//! The feed of changes from a cursor below the floor.
//!
//! What changed after such a cursor is no longer in the log. So the feed passes by name through the parts of the eras that the
//! cursor may lack, and then goes on from where the floor was when that pass began.

use crate::Result;
use twinlaw_archive::{ANY_PART, Manifest};
use twinlaw_history::Hash;
use twinlaw_store::{Changes, Cursor, Snapshot};

/// Stands before each field that a floor adds to the store's cursor.
const FIELD: char = '_';
/// Stands between an era's number and its print.
const PRINT: char = '-';

/// An era and all before it. After a split, rival eras have the same numbers, so it also has the start of its manifest's id.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Era {
    number: u32,
    print: u64,
}

impl Era {
    fn new(number: u32, id: Hash) -> Era {
        Era { number, print: u64::from_be_bytes(*id.0.first_chunk().expect("an id is longer than a print")) }
    }

    fn of(manifest: &Manifest) -> Era {
        Era::new(manifest.era(), manifest.id())
    }

    /// An earlier release gave only the number, which matches no era.
    fn parse(text: &str) -> Option<Era> {
        let (number, print) = text.split_once(PRINT).unwrap_or((text, "0"));
        Some(Era { number: number.parse().ok()?, print: u64::from_str_radix(print, 16).ok()? })
    }

    /// Whether it is the floor's era, or one that led to it.
    fn leads_to(self, snapshot: &Snapshot, floor: &Manifest) -> twinlaw_store::Result<bool> {
        let is_it = |id| Era::new(self.number, id) == self;
        Ok(self.number == 0 || snapshot.eras(floor).manifest_of(self.number)?.is_some_and(is_it))
    }
}

impl std::fmt::Display for Era {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}{PRINT}{:x}", self.number, self.print)
    }
}

/// Where the feed goes on. With no floor it is the store's cursor alone.
#[derive(Clone, Default)]
pub(super) struct Place {
    pub stored: Cursor,
    /// All of this has been given.
    era: Era,
    /// A pass that is under way: the era that it will have given, and the next name.
    pass: Option<(Era, String)>,
}

impl std::fmt::Display for Place {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Place { stored, era, pass } = self;
        match pass {
            None if era.number == 0 => write!(f, "{stored}"),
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
                (stored, era, Some((Era::parse(last)?, String::from_utf8(hex::decode(from).ok()?).ok()?)))
            }
            _ => return None,
        };
        Some(Place { stored: stored.parse().ok()?, era: Era::parse(era)?, pass })
    }

    /// After all that is held.
    pub fn end(snapshot: &Snapshot) -> Place {
        let era = snapshot.floor().map(|(_, manifest)| Era::of(manifest)).unwrap_or_default();
        Place { stored: snapshot.cursor(), era, pass: None }
    }

    pub fn is_end(&self, snapshot: &Snapshot) -> bool {
        self.pass.is_none() && self.stored == snapshot.cursor()
    }

    /// Whether it is known to be from another log. The log cannot tell that of a place below the floor, so there
    /// the cursor's [life](crate::FeedLives) decides.
    pub fn is_stale(&self, snapshot: &Snapshot) -> Result<bool> {
        Ok(!snapshot.has_dropped(self.stored.position()) && !snapshot.continues(&self.stored)?)
    }

    /// About `limit` of the parts that may have changed after it, and the place after those. None if it is stale.
    pub fn changes(&self, snapshot: &Snapshot, limit: usize) -> Result<Option<(Vec<String>, Place)>> {
        let mut place = self.clone();
        if let Some((floor, manifest)) = snapshot.floor()
            && (self.stored.position() < floor || self.pass.is_some())
        {
            if !self.pass.as_ref().map_or(self.era, |(last, _)| *last).leads_to(snapshot, manifest)? {
                if self.is_stale(snapshot)? {
                    return Ok(None);
                }
                place = Place::default();
            }
            if place.pass.is_none() {
                (place.stored, place.pass) = (snapshot.cursor_at(floor), Some((Era::of(manifest), String::new())));
            }
        }
        if let Some((last, from)) = place.pass.take() {
            let mut parts = snapshot.old_parts(&[ANY_PART], &from, place.era.number, limit + 1)?;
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
