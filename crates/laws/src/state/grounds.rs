//! What a list of parts says beside a status, since the worst status outranks all else that stands against a part.

use crate::{State, Status};

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Ground {
    OpenFinding,
    /// The hold of a lot's recall is open.
    RecalledLot,
    /// Only an escape has this ground. A void or the recall of a gauge has struck some of its values.
    VoidedValues,
}

impl Ground {
    pub const ALL: [Ground; 3] = [Ground::OpenFinding, Ground::RecalledLot, Ground::VoidedValues];
}

impl Status {
    /// Whether a part with this status may have [grounds](State::grounds).
    pub fn may_have_grounds(self) -> bool {
        self < Status::Nonconforming
    }
}

impl State {
    pub fn has_open_finding(&self) -> bool {
        !self.sifted().assessment().open.is_empty()
    }

    /// What stands against the part that `status`, which is its own, does not say.
    pub fn grounds(&self, status: Status) -> Vec<Ground> {
        let applies = |ground: &Ground| match ground {
            Ground::OpenFinding => self.has_open_finding(),
            Ground::RecalledLot => self.decisions.held_lots.iter().any(|recall| self.has_open_hold(&recall.id)),
            Ground::VoidedValues => status == Status::Escape && self.voided_measurements() > 0,
        };
        Ground::ALL.into_iter().filter(|ground| status.may_have_grounds() && applies(ground)).collect()
    }
}
