//! Gathers the [evidence](crate::link::silence) on why a plant has fallen silent.

use crate::link::silence::SOUNDING_MS;
use crate::message::Message;
use crate::{Command, Exchange, LinkId, Output};

impl Exchange {
    /// Answers [`Command::Sound`]: the other end of the link last acknowledged bytes so long ago.
    pub fn on_acknowledged(&mut self, id: LinkId, ago_ms: u64) {
        let at_ms = self.node.now_ms().saturating_sub(ago_ms);
        self.node.links.entry(id).and_modify(|link| link.silence.on_acknowledged(at_ms));
    }

    pub(super) fn tell_own_address(&mut self, id: LinkId) {
        if let Some([own, _]) = self.node.links[&id].ends.addresses.clone() {
            self.node.send(id, &Message::Socket(own));
        }
    }

    /// The peer has said that it hears nothing from this plant. The answer to a ping would show that it does again.
    pub(super) fn on_unheard(&mut self, id: LinkId) {
        self.node.links.entry(id).and_modify(|link| link.silence.on_unheard(self.node.now.steady_ms));
        self.ping(id);
    }

    pub(super) fn sweep_silences(&mut self) {
        let now_ms = self.node.now_ms();
        for id in self.node.link_ids(|link| link.mesh && link.pulse.unanswered_ms(now_ms) >= SOUNDING_MS) {
            self.node.out.push_back(Output::Network(Command::Sound(id)));
            let link = self.node.links.get_mut(&id).expect("it was just listed");
            if link.silence.takes_telling(link.pulse.unanswered_ms(now_ms), now_ms) {
                self.node.send(id, &Message::Unheard);
            }
        }
    }
}
