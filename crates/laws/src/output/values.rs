//! Which measurements count and which dispositions stand, so that no view has to work that out from a trail.

use super::json::{Json, fields, list};
use crate::State;
use crate::state::ascending;

impl State {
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
        let registers = self.decisions.dispositions.iter().filter(|(finding, _)| evidence.subject(finding).is_some());
        let standing = registers.flat_map(|(finding, register)| {
            register.groups().flatten().map(|(id, verdict)| (id, *finding, verdict.name()))
        });
        let standing = ascending(standing)
            .map(|(id, finding, verdict)| fields! { "finding": finding, "id": id, "verdict": verdict });
        Json::Object(fields! { "dispositions": list(standing), "values": list(shown) }).write(&mut out);
        out
    }
}
