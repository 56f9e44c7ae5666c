//! A plant's own ticks that it has got back from a keeper's shelf, and cannot admit.
//!
//! If such a tick was answered with copies, its causes were in another plant's log. So a start that has heard every
//! plant goes on without it. A note says so, or each later start would have to hear them all again.

use crate::link::Link;
use crate::{Class, Exchange, Host};
use std::collections::BTreeSet;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Role, Tip};
use twinlaw_store::Missing;

const NOTE: &str = "forgone";
const FORGONE_MAX: usize = 1_000;
const SAVE_MS: u64 = 1_000;

/// The waiting ticks that this plant has been ready without.
pub(crate) struct Forgone {
    tips: BTreeSet<Tip>,
    /// None while the note is being saved.
    save_ms: Option<u64>,
}

impl Forgone {
    pub fn new(host: &dyn Host) -> Self {
        let tips = host.note(NOTE).and_then(|bytes| Vec::<Tip>::from_cbor(&bytes).ok());
        Forgone { tips: tips.into_iter().flatten().collect(), save_ms: Some(0) }
    }
}

impl Exchange {
    /// The first tick of each line on the shelf that goes on from this plant's chain, and what it lacks.
    fn own_waiting_ticks(&self) -> impl Iterator<Item = (Tip, &Missing)> {
        let ticks = self.held.room.of(self.node.me).filter(|(_, it)| it.is_open() && it.awaited().is_none());
        ticks.map(|((_, tip), waiting)| (*tip, waiting.missing()))
    }

    /// A cause that one of this plant's own ticks lacks, unless the plant has been ready without that tick.
    pub fn own_missing_cause(&self) -> Option<&Missing> {
        self.own_waiting_ticks().find(|(tip, _)| !self.held.forgone.tips.contains(tip)).map(|(_, missing)| missing)
    }

    /// Whether what one of its own waiting ticks lacked has just come.
    pub fn is_admitting_own(&self) -> bool {
        self.held.awaits_retry(&self.node, self.node.me)
    }

    pub(crate) fn sweep_kept(&mut self) {
        if self.node.role == Role::Plant {
            if self.node.host.is_ready() { self.note_forgone() } else { self.fetch_kept_again() }
        }
    }

    /// A keeper offers what it has shelved only as a link opens, and this plant's disk may have failed just then.
    fn fetch_kept_again(&mut self) {
        let has_failed = |link: &Link| link.opening.level_sent && link.behind.has_unadmitted(self.node.me);
        let is_due = |link: &Link| {
            !link.behind.is_pending()
                && self.node.now.steady_ms >= link.opened_ms + self.node.config.tuning.own_refetch_ms
        };
        for id in self.node.link_ids(|link| has_failed(link) && is_due(link)) {
            self.close(id, "the ticks that were kept for this plant must be fetched again");
        }
    }

    fn note_forgone(&mut self) {
        if self.held.forgone.save_ms.is_none_or(|due_ms| self.node.now.steady_ms < due_ms) {
            return;
        }
        let tips: Vec<_> = self.own_waiting_ticks().map(|(tip, _)| tip).take(FORGONE_MAX).collect();
        if tips.iter().all(|tip| self.held.forgone.tips.contains(tip)) {
            return;
        }
        self.held.forgone.save_ms = None;
        let save = move |host: &dyn Host| host.set_note(NOTE, &tips.to_cbor()).map(|()| tips);
        self.job(Class::Bulk, save, |exchange, saved| {
            exchange.held.forgone.save_ms = Some(exchange.node.now.steady_ms + SAVE_MS);
            match saved {
                Ok(tips) => exchange.held.forgone.tips = tips.into_iter().collect(),
                Err(error) => tracing::warn!(%error, "could not save which of its ticks this plant goes on without"),
            }
        });
    }
}
