use super::{Mesh, Replayed, Selection};
use crate::state::ascending;
use crate::{Status, order_of};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::EffectId;
use twinlaw_history::entry::{Action, FieldsRef, Outcome, Time, effect_id};

pub struct Released<'a> {
    pub part: &'a str,
    pub id: EffectId,
    pub certificate: Option<&'a str>,
    /// The names of the revisions that were in force, ascending.
    pub revisions: Vec<&'a str>,
    /// No later release has replaced it, and no change has ended it.
    pub is_in_force: bool,
    /// The part's, now.
    pub status: Status,
    /// The person and the role of each stamp that it rests on, ascending.
    pub stamps: Vec<(&'a str, &'a str)>,
    pub fields: FieldsRef<'a>,
    /// These five are its order's.
    pub key: &'a str,
    pub by: &'a str,
    pub token: &'a str,
    pub at: Time,
    pub writer: Option<&'a str>,
}

impl Replayed<'_> {
    /// Those that were accepted, by position. Of a retried order, the first copy stands for all.
    pub fn releases(&self, selection: &Selection, mut visit: impl FnMut(&Released<'_>)) {
        if self.state.decisions.releases.count() == 0 {
            return;
        }
        let (state, mut given) = (&*self.state.sifted(), BTreeSet::new());
        let Some(mesh) = Mesh::new(selection, state) else { return };
        let (status, in_force) = (state.status(), state.decisions.standing_releases(false));
        let stamps =
            BTreeMap::from_iter(state.stamps_relied_on().into_iter().map(|(stamp, _)| (stamp.id(), &stamp.says)));
        for run in self.orders() {
            let Some((order, receipt)) = order_of(run).filter(|(_, receipt)| receipt.rejection.is_none()) else {
                continue;
            };
            for ((index, step), outcome) in order.indexed_steps().zip(&receipt.outcomes) {
                let (Action::Release { certificate }, Outcome::Released { revisions, .. }) = (&step.action, outcome)
                else {
                    continue;
                };
                let id = effect_id(&order.order_id(self.part), index);
                if !given.insert(id) || !mesh.passes(None, None, step.fields.borrowed(), receipt.at) {
                    continue;
                }
                let listed = receipt.stamps.iter().filter(|it| it.0 == index).filter_map(|it| stamps.get(&it.1));
                let revisions = revisions.iter().filter_map(|id| state.decisions.revisions.get(id));
                visit(&Released {
                    part: self.part,
                    id,
                    certificate: certificate.as_deref(),
                    revisions: ascending(revisions.map(|it| &*it.name)).collect(),
                    is_in_force: in_force.contains(&id),
                    status,
                    stamps: ascending(listed.map(|it| (&*it.credential.holder().person, &*it.role))).collect(),
                    fields: step.fields.borrowed(),
                    key: &order.key,
                    by: &order.by,
                    token: &receipt.token,
                    at: receipt.at,
                    writer: (self.name_of)(run.writer()),
                });
            }
        }
    }
}
