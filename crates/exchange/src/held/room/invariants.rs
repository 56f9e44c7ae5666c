//! What must be true of the room between any two calls.

use super::{Room, Waiting, key_of};
use crate::message::ChainTip;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_store::Verified;

impl Room {
    /// Panics if an index disagrees with the suffixes. Ticks must see exactly those that are not adopted, and `loose`.
    pub fn check_invariants<'a>(&'a self, loose: impl Iterator<Item = &'a Arc<Verified>>) {
        let keys = |wanted: &dyn Fn(&Waiting) -> bool| -> BTreeSet<ChainTip> {
            self.all().filter(|(_, waiting)| wanted(waiting)).map(|(key, _)| *key).collect()
        };
        assert!(self.all().all(|(key, waiting)| key_of(&waiting.suffix) == Some(*key)));
        assert_eq!(self.unshelved, keys(&|it| !it.is_shelved()));
        assert_eq!(self.unkept, keys(&|it| !it.is_shelved() && it.origin.keep));
        assert_eq!(self.heads, keys(&|it| it.awaited().is_none_or(|awaited| !self.waiting.contains_key(&awaited))));
        assert_eq!(self.followers, self.all().filter_map(|(key, it)| Some((it.awaited()?, *key))).collect());
        assert_eq!(self.bytes, self.waiting.values().map(Waiting::size_bytes).sum::<u64>());
        assert_eq!(self.unshelved_bytes, self.unshelved().map(|(_, it)| it.size_bytes()).sum::<u64>());
        let unread = self.waiting.values().filter(|it| !it.is_adopted()).map(Waiting::suffix).chain(loose);
        assert!(self.by_part.is_exactly(unread), "ticks see other suffixes than those that are held");
    }
}
