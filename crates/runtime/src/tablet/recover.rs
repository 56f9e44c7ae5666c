//! Reading the journal of an earlier life, also where it or the log under it was damaged.
//!
//! An entry's id covers all that it builds on. Where some of that is lost, the entry is kept all the same, on top of
//! what is left, and so gets another id. Dropping it instead could hide a failing measurement.

use super::keys::Memo;
use super::unsealed::{Record, Unsealed, UnsealedLane};
use crate::{Error, Result};
use std::collections::BTreeMap;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Body, Entry, Patch};
use twinlaw_history::{Basis, EntryId, Header, Nonce, Position, Run, RunBuilder, WriterId, entry, limits};
use twinlaw_store::{Gap, Snapshot};

/// Parts that the report names.
const NAMED_MAX: usize = 20;

fn unreadable(cause: impl std::fmt::Display) -> Error {
    Error::unreadable("the journal", cause)
}

pub(super) struct Recovered {
    /// What the store does not have yet, with all its runs closed.
    pub unsealed: Unsealed,
    /// A line about the patches that got new ids.
    pub moved: Option<String>,
    /// The journal also has runs that the store has.
    pub has_sealed: bool,
}

/// Where each entry that got a new id now is, by its old id.
type Moves = BTreeMap<EntryId, Position>;

/// A crash between a seal's commit and the journal's reset leaves both with the same things. The store's stand.
pub(super) fn recover(
    (writer, nonce): (WriterId, Nonce),
    records: Vec<Vec<u8>>,
    gaps: &[Gap],
    snapshot: &Snapshot,
) -> Result<Recovered> {
    let (mut unsealed, mut lanes) = (Unsealed::default(), BTreeMap::<String, Vec<Vec<u8>>>::new());
    for (index, record) in records.iter().enumerate() {
        match Record::from_cbor(record).map_err(unreadable)? {
            Record::Run { part, bytes } => lanes.entry(part).or_default().push(bytes.into()),
            Record::Entries { part, bytes } => {
                let runs = lanes.entry(part.clone()).or_default();
                let follows_gap = gaps.first().is_some_and(|gap| gap.after_records <= index);
                if follows_gap && !runs.last().is_some_and(|run| has_room(writer, run, &bytes)) {
                    let parents = runs.last().map(|run| Run::parse(writer, run.clone().into())).transpose()?;
                    let parents = parents.iter().map(Run::last).collect();
                    runs.push(
                        RunBuilder::new(writer, &Header { part, nonce, parents, seen: Vec::new() }).bytes().into(),
                    );
                }
                runs.last_mut().ok_or_else(|| unreadable("it has entries before their header"))?.extend(bytes);
            }
            Record::Photo { id, bytes } => unsealed.photos.extend((!snapshot.holds_photo(id)?).then_some((id, bytes))),
            Record::Key { key, memo } => unsealed.keys.extend(snapshot.memo(&key.0)?.is_none().then_some((key, memo))),
        }
    }
    let (mut moved, mut moves, mut has_sealed) = (Vec::new(), Moves::new(), false);
    for (part, runs) in lanes {
        let mut lane = UnsealedLane::default();
        lane.write = 1;
        for bytes in runs {
            let mut run = Run::parse(writer, bytes.into()).map_err(unreadable)?;
            if snapshot.find(&part, run.last())?.is_some() {
                has_sealed = true;
                continue;
            }
            let held = held_parents(&run, &lane, snapshot)?;
            if held.len() < run.parents().len() {
                run = with_parents(&run, held.into_iter().chain(lane.last).collect(), &mut moves)?;
                moved.extend((moved.last() != Some(&part)).then(|| part.clone()));
            }
            lane.add(run);
        }
        unsealed.lanes.extend(lane.last.is_some().then_some((part, lane)));
    }
    for bytes in unsealed.keys.values_mut().filter(|_| !moves.is_empty()) {
        let mut memo = Memo::from_cbor(bytes).map_err(unreadable)?;
        memo.spans.iter_mut().for_each(|span| span.last = moves.get(&span.last.id).copied().unwrap_or(span.last));
        *bytes = memo.to_cbor().into();
    }
    Ok(Recovered { unsealed, moved: (!moved.is_empty()).then(|| new_ids(&moved)), has_sealed })
}

/// A run's limits hold only for the entries that were really added to it, and a later run's header may be in the gap.
fn has_room(writer: WriterId, run: &[u8], entries: &[u8]) -> bool {
    let fits =
        |count: u32| run.len() / 2 + count as usize <= limits::RUN_ENTRIES && run.len() + entries.len() < 1 << 20;
    // No entry is shorter than two bytes, so most runs need not be parsed to tell.
    entry::scan(entries).is_ok_and(|summary| fits(summary.count))
        || Run::parse(writer, [run, entries].concat().into()).is_ok()
}

/// Those that are in the store, or in the unsealed lane.
pub(super) fn held_parents(run: &Run, lane: &UnsealedLane, snapshot: &Snapshot) -> Result<Vec<Position>> {
    let mut held = Vec::new();
    for parent in run.parents() {
        let is_unsealed = lane.closed().rev().any(|earlier| earlier.count_through(*parent).is_some());
        held.extend((is_unsealed || snapshot.find(run.part(), *parent)?.is_some()).then_some(*parent));
    }
    Ok(held)
}

/// A patch that names a moved one, as a withdrawal does, must go on naming it.
fn with_parents(run: &Run, parents: Basis, moves: &mut Moves) -> Result<Run> {
    let mut moved = RunBuilder::new(run.writer(), &Header { parents, ..run.header().clone() });
    for (old, mut entry) in run.entries() {
        let follow = |id: &mut EntryId| *id = moves.get(id).map_or(*id, |new| new.id);
        match &mut entry {
            Entry::Patch(Patch { body: Body::Correct(correction), .. }) => follow(&mut correction.target),
            Entry::Patch(Patch { body: Body::Untag { adds, .. }, .. }) => {
                adds.iter_mut().for_each(follow);
                adds.sort_unstable();
            }
            _ => {}
        }
        moves.insert(old.id, moved.push(&entry));
    }
    Ok(moved.finish()?)
}

fn new_ids(moved: &[String]) -> String {
    let named = &moved[..moved.len().min(NAMED_MAX)];
    format!("unsent patches built on entries that are lost here, and have new ids, in {} parts: {named:?}", moved.len())
}
