//! What parts are found by. A directory lists the parts under each term, and so does a node's catalogue of its log.

use crate::BookRun;
use crate::rows::{key, topic};
use foldhash::{HashMap, HashSet};
use sha2::{Digest, Sha256};
use twinlaw_history::cbor::Reader;
use twinlaw_history::entry::{Action, Body, Disposition, Entry, Patch, Sketch};

/// Stands for a gauge, tag, writer or step. Two are equal by a chance of 2^-64, which could add a part to a listing and
/// never take one away.
pub type Term = u64;

/// Every part has it.
pub const ANY_PART: Term = 0;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum TermKind {
    Gauge,
    Tag,
    Writer,
    /// These three have no name. The lane has an order with such a step, whatever its verdict.
    Hold,
    Release,
    Scrap,
}

impl TermKind {
    pub fn term(self, name: impl AsRef<[u8]>) -> Term {
        let hash = Sha256::new().chain_update([self as u8]).chain_update(name).finalize();
        u64::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Adds all but the writer of a run, whose entries were checked when it was admitted.
pub fn note_terms<'a>(entries: &'a [u8], names: &mut HashSet<(TermKind, &'a [u8])>) {
    let mut r = Reader::new(entries);
    while !r.is_done() {
        if let Some(measure) = Sketch::take(&mut r) {
            names.extend(measure.gauge.map(|gauge| (TermKind::Gauge, gauge)));
            continue;
        }
        let steps = match Entry::decode(&mut r).expect("history holds checked entries") {
            Entry::Patch(Patch { body: Body::Tag { tag }, .. }) => {
                names.insert((TermKind::Tag, tag.as_bytes()));
                continue;
            }
            Entry::Patch(_) => continue,
            Entry::Submission(order) => order.steps,
            _ => Vec::new(),
        };
        // A run that does not start with a patch has none.
        return names.extend(steps.iter().filter_map(|step| match step.action {
            Action::Hold { .. } => Some((TermKind::Hold, &[][..])),
            Action::Release { .. } => Some((TermKind::Release, &[])),
            Action::Dispose { verdict: Disposition::Scrap, .. } => Some((TermKind::Scrap, &[])),
            _ => None,
        }));
    }
}

pub(crate) fn prefix(term: Term) -> Vec<u8> {
    key(topic::TERM, &[&term.to_be_bytes()])
}

/// The terms of one era's lanes.
pub(crate) struct Terms {
    parts: Vec<String>,
    /// Each with the index of a part that has it. They ascend.
    pairs: Vec<(Term, usize)>,
}

impl Terms {
    /// The lanes ascend by part.
    pub fn of<'a>(lanes: impl Iterator<Item = &'a [BookRun]>) -> Terms {
        let (mut parts, mut pairs) = (Vec::new(), Vec::new());
        let (mut names, mut hashed, mut writers) = (HashSet::default(), HashMap::default(), HashMap::default());
        for lane in lanes {
            lane.iter().for_each(|it| note_terms(it.run.entry_bytes(), &mut names));
            let named = names.drain().map(|it @ (kind, name)| *hashed.entry(it).or_insert_with(|| kind.term(name)));
            let written = lane.iter().map(|it| it.run.writer());
            let written = written.map(|it| *writers.entry(it).or_insert_with(|| TermKind::Writer.term(it.0)));
            pairs.extend(named.chain(written).chain([ANY_PART]).map(|term| (term, parts.len())));
            parts.push(lane[0].run.part().to_owned());
        }
        pairs.sort_unstable();
        pairs.dedup();
        Terms { parts, pairs }
    }

    /// They sort after all other rows of a directory.
    pub fn rows(&self) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        self.pairs.iter().map(|(term, part)| ([&prefix(*term), self.parts[*part].as_bytes()].concat(), Vec::new()))
    }
}
