//! A plant's own ticks that it has got back from a keeper's shelf, and cannot admit.
//!
//! If such a tick was answered with copies, its causes were in another plant's log. So a start that has heard every
//! plant goes on without it. A note says so, or each later start would have to hear them all again.

use super::{Event, Held};
use crate::link::Link;
use crate::{Host, Node, note};
use std::collections::BTreeSet;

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
        let tips = note::read::<Vec<Tip>>(host, NOTE);
        Forgone { tips: tips.into_iter().flatten().collect(), save_ms: Some(0) }
    }
}

impl Held {
    /// The first tick of each line on the shelf that goes on from this plant's chain, and what it lacks.
    fn own_waiting_ticks(&self, node: &Node) -> impl Iterator<Item = (Tip, &Missing)> {
        let ticks = self.room.of(node.me()).filter(|(_, it)| it.is_open() && it.awaited().is_none());
        ticks.map(|((_, tip), waiting)| (*tip, waiting.missing()))
    }

    pub fn own_missing_cause(&self, node: &Node) -> Option<&Missing> {
        self.own_waiting_ticks(node).find(|(tip, _)| !self.forgone.tips.contains(tip)).map(|(_, missing)| missing)
    }

    pub fn sweep_kept(&mut self, node: &mut Node) {
        if node.role() == Role::Plant {
            if node.host().is_ready() { self.note_forgone(node) } else { self.fetch_kept_again(node) }
        }
    }

    /// A keeper offers what it has shelved only as a link opens, and this plant's disk may have failed just then.
    fn fetch_kept_again(&mut self, node: &Node) {
        let has_failed = |link: &Link| link.opening.level_sent && link.behind.has_unadmitted(node.me());
        let is_due =
            |link: &Link| !link.behind.is_pending() && node.now_ms() >= link.opened_ms + node.tuning().own_refetch_ms;
        for id in node.link_ids(|link| has_failed(link) && is_due(link)) {
            self.events.push(Event::Reopen(id));
        }
    }

    fn note_forgone(&mut self, node: &mut Node) {
        if self.forgone.save_ms.is_none_or(|due_ms| node.now_ms() < due_ms) {
            return;
        }
        let tips: Vec<_> = self.own_waiting_ticks(node).map(|(tip, _)| tip).take(FORGONE_MAX).collect();
        if tips.iter().all(|tip| self.forgone.tips.contains(tip)) {
            return;
        }
        self.forgone.save_ms = None;
        note::save(node, NOTE, &tips.clone(), |held: &mut Self, node, worked| {
            held.forgone.save_ms = Some(node.now_ms() + SAVE_MS);
            if worked {
                held.forgone.tips = tips.into_iter().collect();
            }
        });
    }
}
