//! The hash of what a stamp's signer was shown. It is of a set of ids, so it needs no ancestry, and no clock can fool it.

use crate::State;
use crate::state::{Subject, ascending};
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{FieldsRef, Meaning};
use twinlaw_history::{Domain, EffectId, EntryId, Hash};

const OPERATION: &str = "operation";

fn operation_of(fields: FieldsRef<'_>) -> Option<&str> {
    fields.get(OPERATION).map(str::trim_ascii)
}

impl State {
    /// The `evidence` that a fresh stamp with this meaning has.
    pub fn evidence_for(&self, meaning: &Meaning) -> Hash {
        let decisions = &*self.decisions;
        let revisions = || decisions.revisions.all().map(|(id, _)| id);
        let (patches, effects): (_, Vec<EffectId>) = match meaning {
            Meaning::Release { operation: None } => (self.inspected(None), decisions.changes.iter().copied().collect()),
            Meaning::Release { operation: Some(operation) } => (self.inspected(Some(operation)), revisions().collect()),
            Meaning::Dispose { finding, verdict } => {
                let all = decisions.dispositions.get(finding).into_iter().flat_map(|register| register.all());
                (Vec::new(), all.filter(|(_, other)| *other != verdict).map(|(id, _)| id).collect())
            }
            Meaning::Revise { .. } => {
                (Vec::new(), revisions().filter(|id| self.meaning_of_revision(id) != *meaning).collect())
            }
        };
        Hash(Domain::Evidence.hash(&(patches, Vec::from_iter(ascending(effects))).to_cbor()))
    }

    /// What a stamp for one of its revisions means.
    pub(super) fn meaning_of_revision(&self, id: &EffectId) -> Meaning {
        let revision = self.decisions.revisions.get(id).expect("it is a revision of this lane");
        let needs = self.decisions.stamping.needs.get(id).cloned();
        Meaning::Revise { revision: revision.name.clone(), plan: revision.plan_id, needs }
    }

    /// How many measurements state this operation.
    pub fn values_of_operation(&self, operation: &str) -> usize {
        let stated = self.evidence.rows.iter().map(|row| operation_of(self.evidence.statements.get(row.fields)));
        stated.filter(|stated| *stated == Some(operation)).count()
    }

    /// Its measurements, flags and corrections, less those of another operation than this one. They ascend.
    fn inspected(&self, operation: Option<&str>) -> Vec<EntryId> {
        let evidence = &**self.evidence;
        let is_another = |subject| operation_of(evidence.fields_of(subject)).is_some_and(|it| Some(it) != operation);
        let is_left_out = |id: &EntryId| {
            let subject = operation.and_then(|_| evidence.subject(id));
            subject.is_some_and(|subject| !matches!(subject, Subject::Fix(_)) && is_another(subject))
        };
        let own = evidence.rows.iter().map(|row| row.position.id).chain(evidence.flags.keys().copied());
        let fixes = evidence.fixes.iter().map(|(id, fix)| (*id, fix.target));
        let all = own.map(|id| (id, id)).chain(fixes).chain(evidence.withdrawals.iter().copied());
        ascending(all.filter(|(_, about)| !is_left_out(about)).map(|(id, _)| id)).collect()
    }
}
