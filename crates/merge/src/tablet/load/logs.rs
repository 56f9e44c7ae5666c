//! Which of a tablet's loads are of one file, once a wipe or a restore has taken the memos that said so.
//!
//! The runs come back from a plant, so a load leaves two ids in their `seen`: its log, and a hash of its text. Each starts as a
//! [key's mark](super::keyed) does, and means nothing to the laws.

use super::compare::Findings;
use super::held::Held;
use super::memory::Log;
use foldhash::HashSet;
use std::collections::BTreeMap;
use twinlaw_history::{EffectId, Run};

const LOG_MARK_PREFIX: [u8; 24] = *b"\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfaof a log:";
const TEXT_MARK_PREFIX: [u8; 24] = *b"\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfa\xfaits text:";

/// The start of a text's hash.
pub(super) type TextId = [u8; 8];

pub(super) fn log_mark(log: Log) -> EffectId {
    mark(LOG_MARK_PREFIX, log)
}

pub(super) fn text_mark(text: TextId) -> EffectId {
    mark(TEXT_MARK_PREFIX, text)
}

/// A log's first load needs no mark, since its nonce names the log.
pub(super) fn log_of(run: &Run) -> Log {
    marked(LOG_MARK_PREFIX, run).unwrap_or(run.header().nonce)
}

pub(super) fn text_of(run: &Run) -> Option<TextId> {
    marked(TEXT_MARK_PREFIX, run)
}

/// Whether a load wrote this run, even if that holds none of its rows.
pub(crate) fn is_of_a_file(run: &Run) -> bool {
    twinlaw_laws::is_of_a_load(run) || text_of(run).is_some()
}

fn mark(prefix: [u8; 24], name: [u8; 8]) -> EffectId {
    EffectId([&prefix[..], &name].concat().try_into().expect("these are 32 bytes"))
}

fn marked(prefix: [u8; 24], run: &Run) -> Option<[u8; 8]> {
    run.header().seen.iter().find_map(|id| id.0.strip_prefix(&prefix)?.try_into().ok())
}

/// A timed file that a tablet loads while it lacks its earlier loads starts a second log. The rows that both have show that.
#[derive(Default)]
pub(super) struct Overlaps {
    /// The logs that share a row, in both orders, and where that row is from.
    pairs: BTreeMap<(Log, Log), String>,
    /// Those whose first load has a row that they share with no other.
    with_own_start: HashSet<Log>,
}

impl Overlaps {
    pub fn add_part(&mut self, held: &[Held<'_>]) {
        for (row, log) in held.iter().filter_map(|it| Some((it, it.log?))) {
            if row.further_logs.is_empty() && row.run().header().nonce == log {
                self.with_own_start.insert(log);
            }
            for pair in row.further_logs.iter().flat_map(|&other| [(log, other), (other, log)]) {
                self.pairs.entry(pair).or_insert_with(|| row.origin());
            }
        }
    }

    /// Takes a log that a correction fits, and each that it overlaps, for one file if either has all of the other's first load.
    /// Otherwise the correction fits both, unless it would withdraw nothing from the second.
    pub fn join(mut self, found: &mut Findings) {
        let Some(&kept) = found.fitting.keys().flatten().next() else { return };
        let (mut joined, mut others) = (HashSet::from_iter([kept]), BTreeMap::new());
        while let Some(&(one, other)) = self.pairs.keys().find(|it| joined.contains(&it.0) && !joined.contains(&it.1)) {
            let origin = self.pairs.remove(&(one, other)).expect("it was just found");
            if self.with_own_start.contains(&one) && self.with_own_start.contains(&other) {
                others.insert(Some(other), origin);
                continue;
            }
            joined.insert(other);
            found.fitting.remove(&Some(other));
            let lacking = found.lacking.remove(&Some(other)).unwrap_or_default();
            found.lacking.entry(Some(kept)).or_default().extend(lacking);
        }
        found.fitting.extend(others.into_iter().filter(|(log, _)| found.lacking.contains_key(log)));
    }
}
