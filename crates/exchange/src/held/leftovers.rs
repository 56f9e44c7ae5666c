//! Letting go of held causes that no waiting suffix needs.
//!
//! A tablet gives whole lanes, so causes can have later entries too, such as a failure whose pack has not come. A plant
//! that dropped those would release a part that it knew to have failed. So they stay until the log has all their entries,
//! and meanwhile count as stranded: they stop only a release that they speak against.

use crate::{Class, Exchange, Host};
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::Hash;
use twinlaw_store::Verified;

/// Causes that are left over for this long are logged, with this many of their parts.
const WARN_MS: u64 = 60_000;
const WARNED_PARTS_MAX: usize = 20;

struct Leftover {
    since_ms: u64,
    looked_ms: u64,
}

#[derive(Default)]
pub(crate) struct Leftovers(BTreeMap<Hash, Leftover>);

impl Leftovers {
    pub fn ids(&self) -> impl Iterator<Item = Hash> {
        self.0.keys().copied()
    }
}

impl Exchange {
    pub(crate) fn drop_causes(&mut self) {
        let now_ms = self.now.steady_ms;
        let is_needed = |causes: &Verified| {
            causes.parts().any(|part| self.held.room.by_part.touching(part).iter().any(|it| !it.seals().is_empty()))
        };
        let is_due = |it: &Leftover| now_ms >= it.looked_ms + (it.looked_ms - it.since_ms) / 4;
        let due =
            self.held.causes.held.iter().filter(|(id, _)| self.held.causes.leftovers.0.get(id).is_none_or(is_due));
        let unneeded: Vec<_> = due.map(|(_, causes)| causes).filter(|causes| !is_needed(causes)).cloned().collect();
        if unneeded.is_empty() {
            return;
        }
        self.held.causes.dropping = true;
        let remove_logged = move |host: &dyn Host| {
            let snapshot = host.store().snapshot();
            let (logged, left): (Vec<_>, _) =
                unneeded.into_iter().partition(|causes| snapshot.holds_entries(causes).unwrap_or(false));
            let removed = host.store().shelf().remove(&Vec::from_iter(logged.iter().map(|causes| causes.id())));
            (if removed.is_ok() { logged } else { Vec::new() }, left)
        };
        self.job(Class::Bulk, remove_logged, |exchange, (removed, left)| {
            exchange.held.causes.dropping = false;
            for id in removed.iter().map(|causes| causes.id()) {
                exchange.held.causes.leftovers.0.remove(&id);
                exchange.held.causes.held.remove(&id).inspect(|causes| exchange.held.room.by_part.remove(causes));
            }
            left.iter().for_each(|causes| exchange.note_leftover(causes));
        });
    }

    fn note_leftover(&mut self, causes: &Arc<Verified>) {
        let now_ms = self.now.steady_ms;
        let new = Leftover { since_ms: now_ms, looked_ms: now_ms };
        let Leftover { since_ms, looked_ms } = self.held.causes.leftovers.0.entry(causes.id()).or_insert(new);
        if (*looked_ms..now_ms).contains(&(*since_ms + WARN_MS)) {
            let parts = Vec::from_iter(causes.parts().take(WARNED_PARTS_MAX));
            tracing::warn!(?parts, "a tablet showed entries whose packs have not come: sync it, or adopt these lanes");
        }
        *looked_ms = now_ms;
    }
}
