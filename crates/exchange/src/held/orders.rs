//! Where held history may have orders, so that a plant can tell others what a release must be judged against.

use super::Held;
use super::shelf::previous_of;
use crate::level::FIRST_TIP;
use crate::message::ChainTip;
use twinlaw_history::{Hash, SealNumber, Tip, WriterId};
use twinlaw_store::Verified;

impl Held {
    /// Each row of ticks that are on the shelf and have yet to be read: the seal before it, and its last.
    pub fn shelved_ticks(&self) -> impl Iterator<Item = (Option<Tip>, ChainTip)> {
        let ticks = self.room.tick_stretches().filter(|(first, _)| first.is_open());
        ticks.map(|(first, last)| (previous_of(first.suffix(), last.0), last))
    }

    /// The waiting suffixes that end with a seal of this number.
    pub fn waiting_at(&self, writer: WriterId, number: SealNumber) -> impl Iterator<Item = Tip> {
        let tips = self.room.from((writer, Tip { number, ..FIRST_TIP })).map(|((_, tip), _)| *tip);
        tips.take_while(move |tip| tip.number == number)
    }

    /// If this suffix waits, the seal before some row of waiting suffixes that ends with it.
    pub fn before_stretch(&self, key: ChainTip) -> Option<Option<Tip>> {
        self.room.stretch_start(key).map(|first| previous_of(first.suffix(), key.0))
    }

    /// The waiting suffixes that have not been adopted.
    pub fn unread(&self) -> impl Iterator<Item = ChainTip> {
        self.room.all().filter(|(_, waiting)| !waiting.is_adopted()).map(|(key, _)| *key)
    }

    pub fn has_shelved(&self, key: ChainTip) -> bool {
        self.room.get(&key).is_some_and(|waiting| waiting.is_shelved())
    }

    /// The names of the loose lanes.
    pub fn bundles(&self) -> impl Iterator<Item = Hash> {
        self.loose.all().map(|it| it.id())
    }

    pub fn bundle(&self, name: Hash) -> Option<&Verified> {
        self.loose.get(name).map(|suffix| &**suffix)
    }

    /// Whether this bundle is here, or has been fetched and found to be in the log.
    pub fn has_had(&self, name: Hash) -> bool {
        self.bundle(name).is_some() || self.copies.has_seen(name)
    }
}
