//! How much a plant's log still has of each life that gave out a cursor of the feed.
//!
//! A cursor names the end of the log by its digest, which cannot be checked once the floor has passed that end. So a plant's
//! cursor also names the life that gave it, and the plant keeps a note of how far its log is the one that each life saw. A wiped
//! plant has no such note, and a restored plant's note ends where its backup does.
//!
//! Invariants:
//! - Up to a life's position, the plant has all that the life had.
//! - A lost or unwritten note only shortens the list or lowers a position, so it can only have a cursor refused.

use super::Replica;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Role, cbor_struct};
use twinlaw_store::{Cursor, Loss, Snapshot, Store};

const NOTE: &str = "feed lives";
/// A cursor from an older life is refused once the floor has passed it.
const LIVES_MAX: usize = 1_000;

#[derive(Default)]
pub struct FeedLives {
    /// Each life's name and position, the oldest first.
    lives: Mutex<Vec<(String, u64)>>,
    /// This life's last note is an open one.
    is_open: AtomicBool,
}

struct Note {
    lives: Vec<(String, u64)>,
    /// The end of the log when the note was written. If the log no longer reaches that, the positions hold only to `floor`.
    end: String,
    floor: u64,
    /// The last life wrote the note and went on, and no release that keeps no such note can have opened the folder since.
    is_open: bool,
}
cbor_struct!(Note { lives, end, floor, is_open });

impl Note {
    fn new(lives: Vec<(String, u64)>, held: &Snapshot, is_open: bool) -> Note {
        Note { lives, end: held.cursor().to_string(), floor: held.floor_position().0, is_open }
    }
}

impl FeedLives {
    /// For a store that has just been opened, and has admitted nothing since.
    pub fn read(store: &Store, losses: &[Loss]) -> FeedLives {
        let Some(Ok(note)) = store.manifest().notes().get(NOTE).map(|note| Note::from_cbor(note)) else {
            return FeedLives::default();
        };
        let (held, mut lives) = (store.snapshot(), note.lives);
        if !note.end.parse().is_ok_and(|end| held.continues(&end).unwrap_or(false)) {
            lives.iter_mut().for_each(|(_, position)| *position = note.floor.min(*position));
        } else if let Some((_, position)) = lives.last_mut().filter(|_| note.is_open && losses.is_empty()) {
            *position = held.position().0;
        }
        FeedLives { lives: Mutex::new(lives), ..FeedLives::default() }
    }

    /// For the store that a leap has made of the one that these were read from. A leap loses nothing.
    pub fn carry_to(self, store: &Store) {
        let (lives, mut notes) = (self.lives.into_inner(), store.manifest().notes());
        if !lives.is_empty() {
            notes.insert(NOTE.to_owned(), Note::new(lives, &store.snapshot(), false).to_cbor().into());
            _ = store.manifest().set_notes(&notes).inspect_err(warn);
        }
    }
}

fn warn(error: &impl std::fmt::Display) {
    tracing::warn!(%error, "old cursors of the feed may be refused after a restart");
}

impl Replica {
    /// Call it before a plant gives out a cursor. It writes once in each life, and once more if the fleet is finalised meanwhile.
    pub(crate) fn enter_feed_life(&self) {
        let (mut lives, own) = (self.feed_lives.lives.lock(), self.life());
        let is_new = lives.last().is_none_or(|(life, _)| *life != own);
        if is_new {
            let surplus = (lives.len() + 1).saturating_sub(LIVES_MAX);
            lives.drain(..surplus);
            lives.push((own, 0));
        }
        drop(lives);
        if is_new || (!self.feed_lives.is_open.load(Relaxed) && self.store.snapshot().is_finalised()) {
            self.save_feed_lives();
        }
    }

    /// Call it at a start, before each rise of the floor, and at a stop.
    pub fn save_feed_lives(&self) {
        let (mut lives, held) = (self.feed_lives.lives.lock(), self.store.snapshot());
        let Some((life, position)) = lives.last_mut() else { return };
        assert_eq!(self.role(), Role::Plant, "a tablet keeps its lives with its journal");
        let is_own = *life == self.life();
        if is_own {
            *position = held.position().0;
        }
        let note = Note::new(lives.clone(), &held, is_own && held.is_finalised());
        self.feed_lives.is_open.store(note.is_open, Relaxed);
        _ = self.set_note_at_least_in_memory(NOTE, &note.to_cbor()).inspect_err(warn);
    }

    /// Whether this plant is known to have all that it had when `life` gave out the cursor.
    pub(crate) fn has_all_shown(&self, life: &str, cursor: &Cursor) -> bool {
        let is_kept = |(it, position): &(String, u64)| it == life && cursor.log_end().0 <= *position;
        life == self.life() || self.feed_lives.lives.lock().iter().any(is_kept)
    }
}
