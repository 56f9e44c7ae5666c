use super::{About, Mesh, Replayed, Selection};
use twinlaw_history::entry::{Meaning, Stamp};

/// A stamp that an accepted order rests on. No other is shown, since no plant has checked it.
pub struct Stamped<'a> {
    pub part: &'a str,
    pub stamp: &'a Stamp,
    pub is_withdrawn: bool,
}

impl Replayed<'_> {
    /// From the earliest on. The stamp of a disposition has the characteristic, the gauge and the fields of its finding.
    pub fn stamps(&self, selection: &Selection, mut visit: impl FnMut(&Stamped<'_>)) {
        if !self.state.has_had_needs() {
            return;
        }
        let state = &*self.state.sifted();
        let Some(mesh) = Mesh::new(selection, state) else { return };
        for (stamp, is_withdrawn) in state.stamps_relied_on() {
            let finding = match &stamp.says.meaning {
                Meaning::Dispose { finding, .. } => state.evidence.subject(finding),
                _ => None,
            };
            if finding.map(|subject| About::of(state, subject)).unwrap_or_default().passes(&mesh, stamp.says.at) {
                visit(&Stamped { part: self.part, stamp, is_withdrawn });
            }
        }
    }
}
