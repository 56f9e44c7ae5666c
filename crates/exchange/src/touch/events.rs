//! How being in touch follows the history and the clocks, and what it sends.

use super::{Holdings, Touch, Way};
use crate::spread::letters::Word;
use crate::{Commit, LinkId, Node, Now};
use twinlaw_history::Role;

/// The wall clock may gain this much on the steady one between two readings.
const DRIFT_MS_MAX: i64 = 500;

impl Touch {
    /// None at a tablet.
    pub fn start(node: &Node) -> Option<Box<Touch>> {
        let mut touch = (node.role() == Role::Plant).then(|| Touch::new(node.me(), node.tuning().touch_round_ms))?;
        for plant in node.view().enrolled_plants() {
            node.view().tips(plant.id()).into_iter().for_each(|tip| touch.chains.on_admitted(plant.id(), tip, None));
        }
        Some(Box::new(touch))
    }

    pub fn on_commit(&mut self, commit: &Commit) {
        for seal in commit.suffix.seals().iter().filter(|seal| seal.role == Role::Plant) {
            self.chains.on_admitted(seal.writer, seal.tip, seal.previous);
        }
        if self.is_hurried {
            self.next_look_ms = self.looked_ms;
        }
    }

    /// A steady clock stands still while its machine is suspended, which only the wall clock shows. That clock is used
    /// only to doubt.
    pub fn on_time(&mut self, before: Now, now: Now) {
        if (now.wall_ms - before.wall_ms) - now.steady_ms.saturating_sub(before.steady_ms) as i64 > DRIFT_MS_MAX {
            self.distrust(now.steady_ms);
        }
    }

    /// The questions that are due, each with its way. The plant answers those of others too, unless it is established and not ready.
    pub fn speak(
        &mut self,
        holdings: &impl Holdings,
        is_ready: bool,
        is_established: bool,
        now_ms: u64,
    ) -> Vec<(LinkId, Word, Way)> {
        let echoes = match (is_ready, is_established) {
            (true, _) => self.take_echoes(holdings),
            (false, false) => self.take_empty_echoes(),
            (false, true) => Vec::new(),
        };
        let asks = self
            .advance(holdings, now_ms)
            .into_iter()
            .map(|(link, ask)| (link, Word::Ask(ask), Way::of(ask.by_letter)));
        echoes.into_iter().map(|(link, echo, way)| (link, Word::Echo(echo), way)).chain(asks).collect()
    }
}
