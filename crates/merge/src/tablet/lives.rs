//! How much this tablet still has of each earlier life in which its feed showed unsealed patches.
//!
//! The log's own position says nothing of those. A backup has the note as it was then, so a restored tablet either does not
//! know a life, or ends it at the entries that the backup has.

use crate::Tablet;
use crate::tablet::Journal;
use twinlaw_history::cbor::Codec;

const NOTE: &str = "lives";
/// A cursor from an older one is refused.
const LIVES_MAX: usize = 1_000;
/// No later start has seen how this life ended.
const OPEN: u64 = u64::MAX;

/// Each life's name, with the entries that the next found.
type Lives = Vec<(String, u64)>;

impl Tablet {
    fn lives(&self, journal: &Journal) -> Lives {
        let mut lives = self.note(NOTE).and_then(|note| Lives::from_cbor(&note).ok()).unwrap_or_default();
        let own = self.life();
        // What an earlier life had in its journal may have been sealed since, and lost with a part of the log.
        lives.retain(|(life, _)| *life == own || !(journal.was_damaged || self.had_losses));
        for (_, entries) in lives.iter_mut().filter(|(life, entries)| *life != own && *entries == OPEN) {
            *entries = journal.opened_entries;
        }
        lives
    }

    /// A life that is not saved only has its cursors refused.
    fn save_lives(&self, lives: &Lives) {
        if let Err(error) = self.set_note(NOTE, (!lives.is_empty()).then(|| lives.to_cbor()).as_deref()) {
            tracing::warn!(%error, "the feed's cursors may be refused after a restart");
        }
    }

    /// For a start, before anything is recorded.
    pub(super) fn end_earlier_lives(&self) {
        self.save_lives(&self.lives(&self.state().journal.lock()));
    }

    pub(crate) fn remember_life(&self, journal: &Journal) {
        let (mut lives, own) = (self.lives(journal), self.life());
        if lives.last().is_none_or(|(life, _)| *life != own) {
            lives.push((own, OPEN));
            self.save_lives(&lives.split_off(lives.len().saturating_sub(LIVES_MAX)));
        }
    }

    /// Whether this tablet has all that an earlier life had when it had so many entries.
    pub(crate) fn has_kept(&self, journal: &Journal, life: &str, entries: u64) -> bool {
        self.lives(journal).iter().any(|(it, kept)| it == life && entries <= *kept)
    }
}
