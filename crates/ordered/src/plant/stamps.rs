//! The checks that a plant makes of a new stamp or warrant. The laws would record any, and never count a bad one.

use super::WaitingOrder;
use twinlaw_history::PLAIN_SCHEMA;
use twinlaw_history::entry::{Action, Time};
use twinlaw_laws::{BadInput, Occasion, Order, Place, State};
use twinlaw_replica::{Error, Result};
use twinlaw_store::Snapshot;

fn check_each(order: &Order, check: impl Fn(&str, &Action) -> Result<(), String>) -> Result<()> {
    order.steps().enumerate().try_for_each(|(index, (part, step))| {
        let refusal = |why| format!("the {} for part {part:?} is refused: {why}", step.action.kind());
        let bad = |why| BadInput { place: Place::Step(index), cause: refusal(why), too_large: false };
        Ok(check(part, &step.action).map_err(bad)?)
    })
}

/// Checks each stamp in the fleet that it claims. That is slow, so it is done before the order waits for a tick.
pub(super) fn check_signatures(order: &Order) -> Result<()> {
    check_each(order, |part, action| match action {
        Action::Stamp(stamp) => twinlaw_laws::check_sound(stamp, stamp.says.credential.fleet(), part),
        _ => Ok(()),
    })
}

impl WaitingOrder {
    /// Whether it has a step that an earlier release could not read.
    pub(crate) fn is_of_a_later_schema(&self) -> bool {
        self.order.steps().any(|(_, step)| step.schema() > PLAIN_SCHEMA)
    }

    /// The rest of the checks. A retry that has a receipt must not get here, since its stamps have grown old.
    pub(crate) fn check_stamps(&self, snapshot: &Snapshot, recalls: &State, now_ms: i64) -> Result<()> {
        if self.is_of_a_later_schema() && !snapshot.is_finalised() {
            return Err(Error::stamps_need_finalising());
        }
        let (fleet, at) = (snapshot.fleet(), Time::saturating_from_unix_ms(now_ms));
        check_each(&self.order, |part, action| match action {
            Action::Stamp(stamp) => recalls.check_new_stamp(&stamp.says, Occasion { fleet, part, at }),
            Action::Grant(credential) => {
                credential.check(fleet).map_err(|unsound| unsound.to_string())?;
                recalls.check_not_withdrawn(credential)
            }
            _ => Ok(()),
        })
    }
}
