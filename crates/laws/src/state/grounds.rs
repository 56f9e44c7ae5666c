//! What a list of parts says beside a status, since the worst status outranks all else that stands against a part.

use crate::{State, Status, Withdrawal};

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Ground {
    OpenFinding,
    /// The hold of a lot's recall is open.
    RecalledLot,
    /// Only an escape has this ground. A void or the recall of a gauge has struck some of its values.
    VoidedValues,
    /// The hold of a [withdrawal](Withdrawal) is open.
    WithdrawnStamp,
}

impl Ground {
    pub const ALL: [Ground; 4] =
        [Ground::OpenFinding, Ground::RecalledLot, Ground::VoidedValues, Ground::WithdrawnStamp];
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
            Ground::RecalledLot | Ground::WithdrawnStamp => self.decisions.held_lots.iter().any(|recall| {
                let is_a_withdrawal = recall.of.lot().and_then(Withdrawal::of).is_some();
                self.has_open_hold(&recall.id) && is_a_withdrawal == (*ground == Ground::WithdrawnStamp)
            }),
            Ground::VoidedValues => status == Status::Escape && self.voided_measurements() > 0,
        };
        Ground::ALL.into_iter().filter(|ground| status.may_have_grounds() && applies(ground)).collect()
    }
}
