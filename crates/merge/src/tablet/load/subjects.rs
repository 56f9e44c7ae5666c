//! What a tablet keeps of a part's loaded rows when it lets go of them: how many patches were about each *subject*.
//!
//! A measurement's subject is its characteristic, and any other patch's is its content. A row is only ever compared with
//! rows of its subject. So it needs none of the old rows if its file has all that there were of that subject.

use super::memory::name;
use super::row::{Row, measure};
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::Lane;
use twinlaw_history::cbor::{Codec, Malformed, Reader, Writer};
use twinlaw_history::entry::{Entry, Patch};

/// A part with more may have had any.
const SUBJECTS_MAX: usize = 4_096;

/// Two subjects with one hash count as one, which can only cause a doubt.
pub(super) type Subject = [u8; 4];
pub(super) type Counts = BTreeMap<Subject, u64>;

pub(super) fn subject(patch: &Patch<'_>) -> Subject {
    let hash = match measure(patch) {
        Some(it) => name("characteristic", &[it.characteristic.as_bytes()]),
        None => name("content", &[&Row { head: ((), patch.clone()), further: Vec::new() }.content()]),
    };
    *hash.0.first_chunk().expect("4 of 32 bytes")
}

/// None if they are not known. Parts of one kind share theirs.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Subjects(Option<Arc<Counts>>);

impl Subjects {
    pub const UNKNOWN: Subjects = Subjects(None);

    pub fn none() -> Subjects {
        Subjects(Some(Arc::default()))
    }

    /// These and those of a lane, by any writer.
    pub fn and_of(&self, lane: &Lane) -> Subjects {
        let Some(mut counts) = self.0.as_deref().cloned() else { return Subjects::UNKNOWN };
        for held in lane.runs().iter().filter(|held| !held.run.is_order()) {
            if held.run.schema() < super::held::STATING_SCHEMA {
                return Subjects::UNKNOWN;
            }
            let is_loaded = twinlaw_laws::is_of_a_load(&held.run);
            for (entry, _) in is_loaded.then(|| held.run.decoded().skip(held.held as usize)).into_iter().flatten() {
                if let Entry::Patch(patch) = entry {
                    *counts.entry(subject(&patch)).or_default() += 1;
                }
            }
        }
        Subjects((counts.len() <= SUBJECTS_MAX).then(|| counts.into()))
    }

    /// Whether there may have been more patches about this one's subject than are `known`.
    pub(super) fn has_others(&self, patch: &Patch<'_>, known: &Counts) -> bool {
        let subject = subject(patch);
        self.0.as_ref().is_none_or(|counts| counts.get(&subject) > known.get(&subject))
    }
}

impl Codec for Subjects {
    fn encode(&self, w: &mut Writer<'_>) {
        w.put(&self.0.as_deref().cloned());
    }

    fn decode(r: &mut Reader<'_>) -> Result<Subjects, Malformed> {
        Ok(Subjects(Option::decode(r)?.map(Arc::new)))
    }
}
