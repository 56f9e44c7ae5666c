use super::{About, Mesh, Replayed, Selection};
use crate::order_of;
use std::collections::BTreeSet;
use twinlaw_history::entry::{Action, Disposition, Outcome, Time, effect_id};
use twinlaw_history::{EffectId, EntryId};

pub struct Disposed<'a> {
    pub part: &'a str,
    pub id: EffectId,
    pub verdict: Disposition,
    pub text: Option<&'a str>,
    /// No later disposition has replaced it.
    pub stands: bool,
    pub finding: EntryId,
    pub about: About<'a>,
    pub is_finding_open: bool,
    /// These four are its order's.
    pub key: &'a str,
    pub by: &'a str,
    pub at: Time,
    pub writer: Option<&'a str>,
}

impl Replayed<'_> {
    /// By position. Of a retried order, the first copy stands for all.
    pub fn dispositions(&self, selection: &Selection, mut visit: impl FnMut(&Disposed<'_>)) {
        if self.state.decisions.dispositions.is_empty() {
            return;
        }
        let (state, mut given) = (&*self.state.sifted(), BTreeSet::new());
        let Some(mesh) = Mesh::new(selection, state) else { return };
        for run in self.orders() {
            let Some((order, receipt)) = order_of(run).filter(|(_, receipt)| receipt.rejection.is_none()) else {
                continue;
            };
            let order_id = std::cell::LazyCell::new(|| order.order_id(self.part));
            for ((index, step), outcome) in order.indexed_steps().zip(&receipt.outcomes) {
                let (Action::Dispose { verdict, text, .. }, Outcome::Disposed { finding, .. }) =
                    (&step.action, outcome)
                else {
                    continue;
                };
                let id = effect_id(&order_id, index);
                let about =
                    state.evidence.subject(finding).map(|subject| About::of(state, subject)).unwrap_or_default();
                if given.insert((id, *finding)) && about.passes(&mesh, receipt.at) {
                    let is_finding_open = state.assessment().open.contains_key(finding);
                    let disposed = Disposed {
                        part: self.part,
                        id,
                        verdict: *verdict,
                        text: text.as_deref(),
                        stands: state.decisions.dispositions[finding].groups().flatten().any(|(own, _)| own == id),
                        finding: *finding,
                        about,
                        is_finding_open,
                        key: &order.key,
                        by: &order.by,
                        at: receipt.at,
                        writer: (self.name_of)(run.writer()),
                    };
                    (is_finding_open || !selection.open).then(|| visit(&disposed));
                }
            }
        }
    }
}
