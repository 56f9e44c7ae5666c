//! Stamps, warrants and needs, as trails and readings show them.

use super::json::{Fields, Json, fields, list, sparse};
use crate::State;
use twinlaw_history::entry::{Credential, Meaning, Needs, Stamp, Warrant};

pub(super) fn needs(needs: &Needs) -> Json<'_> {
    fields! { "dispose": list(&needs.dispose), "release": list(&needs.release), "revise": list(&needs.revise) }.into()
}

pub(super) fn warrants(credential: &Credential) -> Json<'_> {
    list(credential.warrants().map(|warrant @ Warrant { person, roles, from, until, .. }| {
        fields! { "from": *from, "key": warrant.key_text(), "person": person, "roles": list(roles), "until": *until }
    }))
}

pub(super) fn stamp(stamp: &Stamp) -> Json<'_> {
    sparse(stamp_fields(stamp))
}

fn stamp_fields(stamp @ Stamp { says, .. }: &Stamp) -> Fields<'_> {
    let mut shown = match &says.meaning {
        Meaning::Release { operation } => fields! { "operation": operation.as_ref() },
        Meaning::Dispose { finding, verdict } => fields! { "finding": *finding, "verdict": *verdict },
        Meaning::Revise { revision, plan, needs: own } => {
            fields! { "needs": own.as_deref().map(needs), "plan": *plan, "revision": revision }
        }
    };
    shown.extend(fields! {
        "at": says.at,
        "evidence": says.evidence,
        "id": stamp.id(),
        "means": says.meaning.kind(),
        "role": &says.role,
        "warrants": warrants(&says.credential),
    });
    shown
}

/// The stamps that accepted steps list. None if there are none.
pub(super) fn listed(state: &State) -> Option<Json<'_>> {
    let (stamping, stamps) = (&state.decisions.stamping, state.listed_stamps());
    let shown = |(id, stamp)| {
        let steps = list(stamping.steps_of(&id).iter().copied());
        let withdrawn = stamping.is_withdrawn(stamp).then_some(true);
        sparse([stamp_fields(stamp), fields! { "steps": steps, "withdrawn": withdrawn }].concat())
    };
    (!stamps.is_empty()).then(|| list(stamps.into_iter().map(shown)))
}
