//! What plants have yet to write in the lanes of an export. A replay reads the lanes alone, so it would show them better than they are.

use super::awaited::is_worse;
use super::struck::is_watched;
use super::{Void, has_a_hold};
use crate::replica::View;
use crate::{Code, Error, Replica, Result};
use twinlaw_history::entry::Time;
use twinlaw_history::{Lane, Role};
use twinlaw_laws::{RECALLS, State, Status};
use twinlaw_store::Snapshot;

/// Steps that would make some part read worse. Others may be owed once these are written.
pub struct Unwritten {
    /// One of those parts.
    part: String,
    /// The export's parts, and the store as the export saw it. What revocations call for is found from these.
    pub parts: Vec<String>,
    pub snapshot: Snapshot,
    /// The steps for recalls and for struck values.
    pub owed: Vec<Void>,
}

impl From<Unwritten> for Error {
    fn from(Unwritten { part, .. }: Unwritten) -> Error {
        let detail = format!(
            "part {part:?} is owed a void or a hold for a recall, a revocation or a struck value, and its export would read \
             better without that. A running plant writes it: export at a plant, or follow the part here and sync with one. \
             To export the history without that, give --as-held, or as_held over HTTP"
        );
        Error::new(Code::Deferred, detail)
    }
}

impl Replica {
    /// For these lanes, which are as `snapshot` has them.
    pub(crate) fn unwritten(
        &self,
        snapshot: &Snapshot,
        lanes: &[(&str, &Lane)],
        now_ms: i64,
    ) -> Result<Option<Unwritten>> {
        let parts = Vec::from_iter(lanes.iter().map(|(part, _)| part.to_string()));
        let revoked = match self.role() {
            Role::Plant => self.overlay.part_owed_for_a_revocation(self, snapshot, &parts)?,
            _ => None,
        };
        let (moment, mut owed) = (self.moment_of(snapshot.clone()), Vec::<Void>::new());
        let recalls = moment.state(RECALLS, State::clone)?.unwrap_or_default();
        for &(part, lane) in lanes {
            let state = View::from(lane.clone()).stored_state(self)?.clone();
            let voids = moment.steps_owed(&recalls, part, &state, &[])?;
            let then = state.clone().once_paid(part, voids.clone(), Time::saturating_from_unix_ms(now_ms));
            let may_be_held = then.status() == Status::Released
                && is_watched(&then, Status::Released)
                && (!voids.is_empty() || moment.has_changed_since_the_upgrade(part, false)?);
            let struck = if may_be_held { then.steps_owed_alone(lane) } else { Vec::new() };
            if has_a_hold(&struck) || (!voids.is_empty() && is_worse(&then, &state)) {
                // The hold depends on the times of the voids.
                owed.extend(
                    if voids.is_empty() { struck } else { voids }.into_iter().map(|step| (part.to_owned(), step)),
                );
            }
        }
        let part = revoked.or_else(|| owed.first().map(|(part, _)| part.clone()));
        Ok(part.map(|part| Unwritten { part, parts, snapshot: snapshot.clone(), owed }))
    }
}
