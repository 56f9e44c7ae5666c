//! Which measurements count and which dispositions stand, so that no view has to work that out from a trail.

use super::json::{Json, fields, list};
use crate::State;
use twinlaw_history::entry::Disposition;
use twinlaw_history::{EffectId, Position};

impl State {
    /// Each disposition that stands, with its finding and its verdict. They ascend by their ids, and then by their findings' ids.
    pub fn standing_dispositions(&self) -> Vec<(EffectId, Position, Disposition)> {
        let (evidence, mut standing) = (&**self.evidence, Vec::new());
        for (finding, register) in self.decisions.dispositions.iter() {
            let Some(position) = evidence.subject(finding).map(|subject| evidence.origin(subject).0) else { continue };
            standing.extend(register.groups().flatten().map(|(id, verdict)| (id, position, *verdict)));
        }
        standing.sort_unstable_by_key(|(id, finding, _)| (*id, finding.id));
        standing
    }

    /// Each measurement that counts, by round and position, with its value after any correction, and whether it states another
    /// field than a plan in force demands. With them come the dispositions that stand, if there are any. As JSON.
    pub fn counting_values(&self) -> Vec<u8> {
        let (evidence, examiner) = (&**self.evidence, self.examiner());
        let mut rows = Vec::from_iter(evidence.rows.iter().filter(|row| examiner.counts(row)));
        rows.sort_unstable_by_key(|row| evidence.rank(self.laws(), row));
        let shown = rows.into_iter().map(|row| {
            let stated = evidence.statements.get(row.fields);
            fields! {
                "id": row.position.id,
                "mismatched": self.decisions.mismatch(evidence.name(row.characteristic), stated).is_some(),
                "value": evidence.corrected(self.laws(), row).0,
            }
        });
        let mut out = Vec::new();
        let standing = (self.standing_dispositions().into_iter())
            .map(|(id, finding, verdict)| fields! { "finding": finding.id, "id": id, "verdict": verdict.name() });
        Json::Object(fields! { "dispositions": list(standing), "values": list(shown) }).write(&mut out);
        out
    }
}
