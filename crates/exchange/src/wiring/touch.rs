//! Connects being in touch to the roster, the log and the shelf.

use crate::held::Held;
use crate::message::Message;
use crate::touch::{Holdings, Span, Way};
use crate::{Exchange, Lease};
use twinlaw_history::{Hash, SealNumber, Tip, WriterId};
use twinlaw_store::Snapshot;

impl Exchange {
    /// None at a tablet.
    pub fn touch_lease(&mut self) -> Option<Lease> {
        self.count_for_touch();
        Some(self.touch.as_mut()?.lease(self.node.now_ms()))
    }

    /// Asks the other plants again, for a release that came at this time.
    pub fn hear_plants_after(&mut self, came_ms: u64) {
        self.touch.iter_mut().for_each(|touch| touch.hear_after(came_ms));
    }

    /// The plants that count and have not been heard in the last 5 s.
    pub fn unheard_plants(&self) -> Vec<String> {
        self.touch.as_ref().map_or_else(Vec::new, |touch| touch.unheard(self.node.now_ms()))
    }

    fn count_for_touch(&mut self) {
        if let Some((touch, quorums)) = self.touch.as_mut().zip(self.roster.take_new_quorums()) {
            touch.set_quorums(quorums, self.node.now_ms());
            touch.set_doubt(self.roster.is_in_doubt());
        }
    }

    /// Gives other plants the accounts that they have asked for, and looks at theirs.
    pub(super) fn settle_accounts(&mut self) {
        // Until it has read its shelf, it cannot say what is there.
        if self.roster.has_questions()
            && self.has_started()
            && let Some(touch) = &mut self.touch
        {
            let orders = touch.account(&Stock { log: self.node.view(), held: &self.held });
            self.roster.answer(&mut self.node, &orders);
        }
        let stock = Stock { log: self.node.view(), held: &self.held };
        self.roster.look_at_accounts(|orders| orders.is_saved(&stock, |tip| self.held.has_shelved(tip)));
    }

    pub(crate) fn advance_touch(&mut self) {
        self.count_for_touch();
        // Until it has caught up, any disk may have lost what it held.
        let is_ready = self.node.host().is_ready() && !self.roster.is_in_doubt();
        let (is_established, is_lagging) = (self.is_established(), self.is_lagging());
        if let Some(touch) = &mut self.touch {
            touch.set_lagging(is_lagging);
            touch.set_next_beat(self.spread.next_beat_ms(&self.node));
            let words = touch.speak(
                &Stock { log: self.node.view(), held: &self.held },
                is_ready,
                is_established,
                self.node.now_ms(),
            );
            for (link, word, way) in words {
                if way == Way::BehindRoster {
                    self.node.send(link, &Message::Roster(self.roster.listing()));
                }
                if way == Way::Letter {
                    self.spread.post(&mut self.node, link, word)
                } else {
                    word.send_directly(&mut self.node, link)
                }
            }
        }
    }
}

/// The log and the shelf of this plant.
struct Stock<'a> {
    log: &'a Snapshot,
    held: &'a Held,
}

impl Holdings for Stock<'_> {
    fn admitted_tips(&self, writer: WriterId) -> Vec<Tip> {
        self.log.tips(writer)
    }

    fn has_admitted(&self, writer: WriterId, tip: Tip) -> bool {
        self.log.holds_seal(writer, tip).is_yes()
    }

    fn shelved(&self) -> Vec<Span> {
        let span = |(before, (writer, last)): (Option<Tip>, _)| Span {
            writer,
            after: before.map_or(0, |tip| tip.number.0),
            last,
        };
        self.held.shelved_ticks().map(span).collect()
    }

    fn waiting(&self, writer: WriterId, number: SealNumber) -> Vec<Tip> {
        self.held.waiting_at(writer, number).collect()
    }

    fn has_all(&self, Span { writer, after, last }: Span) -> bool {
        let mut wanted = Some(last);
        while let Some(tip) = wanted.filter(|tip| tip.number.0 > after && !self.has_admitted(writer, *tip)) {
            let Some(before) = self.held.before_stretch((writer, tip)) else { return false };
            wanted = before;
        }
        true
    }

    fn bundles(&self) -> Vec<Hash> {
        self.held.bundles().collect()
    }

    fn unlogged_order(&self, bundle: Hash, from: usize) -> Option<usize> {
        self.log.first_lacked_order(self.held.bundle(bundle)?, from)
    }

    fn has_had(&self, bundle: Hash) -> bool {
        self.held.has_had(bundle)
    }
}
