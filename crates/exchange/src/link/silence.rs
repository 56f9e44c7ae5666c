//! Why a plant has fallen silent, as far as there is evidence.
//!
//! The kernel of a paused plant still acknowledges what it is sent, and a network that is cut does not. A plant that hears
//! nothing says so, which shows a cut in one direction. The evidence decides only how long an answer waits.

use super::PLANT_SILENT_MS;

/// From when a ping has gone unanswered for this long, the network is asked what the peer's machine has acknowledged.
pub(crate) const SOUNDING_MS: u64 = PLANT_SILENT_MS / 2;
/// From when a ping has gone unanswered for this long, the peer is told.
pub(crate) const TELLING_MS: u64 = 700;
/// A plant that has been told so is given this long, beyond a round trip, to get a ping through. It may only have been paused itself.
const PROOF_MS: u64 = 250;

#[derive(Debug, Default)]
pub(crate) struct Silence {
    /// A proxy or a translation of addresses is on the way, so the acknowledgements may not be the peer's.
    pub is_indirect: bool,
    acknowledged_ms: Option<u64>,
    /// When the peer first said that it hears nothing, since its last answer to a ping.
    unheard_ms: Option<u64>,
    told_ms: Option<u64>,
}

impl Silence {
    pub fn on_acknowledged(&mut self, at_ms: u64) {
        self.acknowledged_ms = Some(at_ms);
    }

    /// Whether the peer's own machine has taken bytes lately, and since the ping that is `unanswered_ms` old.
    pub fn is_machine_alive(&self, unanswered_ms: u64, now_ms: u64) -> bool {
        !self.is_indirect
            && self.acknowledged_ms.is_some_and(|at_ms| now_ms - at_ms <= unanswered_ms.min(PLANT_SILENT_MS))
    }

    /// Whether the peer should be told now that it is not heard.
    pub fn takes_telling(&mut self, unanswered_ms: u64, now_ms: u64) -> bool {
        let is_due = unanswered_ms >= TELLING_MS && self.told_ms.is_none_or(|told_ms| told_ms + unanswered_ms < now_ms);
        self.told_ms = if is_due { Some(now_ms) } else { self.told_ms };
        is_due
    }

    pub fn on_unheard(&mut self, now_ms: u64) {
        self.unheard_ms.get_or_insert(now_ms);
    }

    pub fn on_pong(&mut self) {
        self.unheard_ms = None;
    }

    /// Whether nothing from this plant reaches the peer.
    pub fn is_unheard(&self, round_trip_ms: u64, now_ms: u64) -> bool {
        self.unheard_ms.is_some_and(|since_ms| now_ms >= since_ms + round_trip_ms + PROOF_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_fresh_acknowledgements_from_the_peers_own_machine_show_a_pause() {
        let is_alive = |(is_indirect, acknowledged_ms, unanswered_ms)| {
            let mut silence = Silence { is_indirect, ..Silence::default() };
            silence.on_acknowledged(acknowledged_ms);
            silence.is_machine_alive(unanswered_ms, 9_000)
        };
        let cases = [(false, 8_500, 3_000), (true, 8_500, 3_000), (false, 7_000, 3_000), (false, 8_200, 600)];
        assert_eq!(cases.map(is_alive), [true, false, false, false]);
    }

    #[test]
    fn a_peer_is_told_once_in_each_silence() {
        let mut silence = Silence::default();
        let told = [(600, 600), (700, 700), (3_000, 3_000), (700, 4_000)];
        assert_eq!(
            told.map(|(unanswered_ms, now_ms)| silence.takes_telling(unanswered_ms, now_ms)),
            [false, true, false, true]
        );
    }
}
