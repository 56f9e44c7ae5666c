//! Whether this node has been told that it is revoked. No node gives a revoked one history, so a plant's word is all
//! that it gets.

use crate::note::{self, Hint};
use crate::{Host, Node};
use twinlaw_history::WriterId;

const NOTE: &str = "revoked";

#[derive(Default)]
pub(crate) struct Told {
    by: Option<WriterId>,
    note: Hint,
}

impl Told {
    /// The word of a plant that has turned out to be revoked itself does not outlast a start.
    pub fn load(host: &dyn Host) -> Told {
        let by = note::read(host, NOTE).filter(|plant| !host.store().snapshot().is_revoked(*plant));
        Told { by, note: Hint::default() }
    }

    pub fn is_revoked(&self) -> bool {
        self.by.is_some()
    }

    /// It is saved each time, since the last save may have failed.
    pub fn on_told(&mut self, node: &mut Node, plant: WriterId) {
        self.by = Some(plant);
        self.note.on_changed();
        if self.note.is_due() {
            self.note.save(node, NOTE, &plant, |told: &mut Self| &mut told.note);
        }
    }
}
