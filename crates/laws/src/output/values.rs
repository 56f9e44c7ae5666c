//! Which measurements count, so that no view has to work that out from a trail.

use super::json::{Json, fields, list};
use crate::State;

impl State {
    /// Each measurement that counts, by position, with its value after any correction, and whether it states another
    /// field than a plan in force demands. As JSON.
    pub fn counting_values(&self) -> Vec<u8> {
        let (evidence, examiner) = (&**self.evidence, self.examiner());
        let mut rows = Vec::from_iter(evidence.rows.iter().filter(|row| examiner.counts(row)));
        rows.sort_unstable_by_key(|row| row.position);
        let shown = rows.into_iter().map(|row| {
            let stated = evidence.statements.get(row.fields);
            fields! {
                "id": row.position.id,
                "mismatched": self.decisions.mismatch(evidence.name(row.characteristic), stated).is_some(),
                "value": evidence.corrected(self.laws(), row).0,
            }
        });
        let mut out = Vec::new();
        Json::Object(fields! { "values": list(shown) }).write(&mut out);
        out
    }
}
