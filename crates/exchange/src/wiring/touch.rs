//! Connects being in touch to links, the roster and the history.

use crate::message::Message;
use crate::touch::{Echo, Lease, Stock, Touch};
use crate::{Commit, Exchange, LinkId, Now};
use twinlaw_history::Role;

/// The wall clock may gain this much on the steady one between two readings.
const DRIFT_MS_MAX: i64 = 500;

impl Exchange {
    /// None at a tablet.
    pub fn touch_lease(&mut self) -> Option<Lease> {
        let now_ms = self.node.now_ms();
        Some(self.touch()?.lease(now_ms))
    }

    /// The plants that count and have not been heard in the last 5 s.
    pub fn unheard_plants(&self) -> Vec<String> {
        self.touch.as_ref().map_or_else(Vec::new, |touch| touch.unheard(self.node.now.steady_ms))
    }

    /// It is told here of any change in the plants that count. None at a tablet.
    fn touch(&mut self) -> Option<&mut Touch> {
        let touch = self.touch.as_deref_mut()?;
        if self.roster.take_changed() {
            touch.set_plants(self.roster.counted().values());
        }
        Some(touch)
    }

    pub(super) fn start_touch(&mut self) {
        if self.node.role == Role::Plant {
            let mut touch = Touch::new(self.node.config.tuning.touch_round_ms);
            for plant in self.node.view.enrolments().filter(|it| it.role() == Role::Plant) {
                self.node.view.tips(plant.id()).into_iter().for_each(|tip| touch.on_admitted(plant.id(), tip, None));
            }
            self.touch = Some(Box::new(touch));
        }
    }

    pub(super) fn tell_touch(&mut self, commit: &Commit) {
        let Some(touch) = &mut self.touch else { return };
        for seal in commit.suffix.seals().iter().filter(|seal| seal.role == Role::Plant) {
            touch.on_admitted(seal.writer, seal.tip, seal.previous);
        }
    }

    /// A steady clock stands still while its machine is suspended, which only the wall clock shows. That clock is used
    /// only to doubt.
    pub(super) fn doubt_touch(&mut self, now: Now) {
        let gained_ms =
            (now.wall_ms - self.node.now.wall_ms) - now.steady_ms.saturating_sub(self.node.now.steady_ms) as i64;
        if let Some(touch) = self.touch.as_mut().filter(|_| gained_ms > DRIFT_MS_MAX) {
            touch.distrust(now.steady_ms);
        }
    }

    /// Two plants have greeted each other.
    pub(super) fn begin_touch(&mut self, id: LinkId) {
        self.touch.iter_mut().for_each(|touch| touch.on_link_up(id, self.node.links[&id].peer.name()));
    }

    pub(super) fn on_echo(&mut self, id: LinkId, echo: Echo) {
        let now_ms = self.node.now_ms();
        if let Some(touch) = self.touch() {
            touch.on_echo(id, echo, now_ms);
        }
    }

    pub(super) fn advance_touch(&mut self) {
        // A disk that has not caught up may have lost what it held, and a shelf that is unread may have anything.
        let is_sure = self.touch().is_some() && self.is_established() && self.has_started();
        let Some(touch) = &mut self.touch else { return };
        let stock = Stock { log: &self.node.view, held: &self.held };
        let echoes = if is_sure { touch.take_echoes(&stock) } else { Vec::new() };
        let asks = touch.advance(&stock, self.node.now_ms());
        echoes.into_iter().for_each(|(link, echo)| self.node.send(link, &Message::Echo(echo)));
        asks.into_iter().for_each(|(link, ask)| self.node.send(link, &Message::Ask(ask)));
    }
}
