//! Reading the journal of an earlier life, also where it or the log under it was damaged.
//!
//! An entry's id covers all that it builds on. Where some of that is lost, the entry is kept all the same, on top of
//! what is left, and so gets another id. Dropping it instead could hide a failing measurement. An entry that may have
//! been sealed keeps its id, since a plant that had it already would show it twice.

use super::keys::Memo;
use super::moving::{Mover, Moves};
use super::pieces::{Joined, Piece};
use super::unproved;
use super::unsealed::{Record, Unsealed, UnsealedLane};
use sha2::{Digest, Sha256};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{EffectId, Header, PLAIN_SCHEMA, Pack, Position, Run, RunBuilder, WriterId};
use twinlaw_replica::{Error, Result};
use twinlaw_store::{Gap, LogPosition, Snapshot, Store};

/// Parts that the report names.
const NAMED_MAX: usize = 20;
const NEW_IDS: &str = "unsent patches built on entries that are lost here, and have new ids";
const SET_ASIDE: &str = "patches whose ids are lost are attached to a flag `lost-patches`, to be recorded again";

fn unreadable(cause: impl std::fmt::Display) -> Error {
    Error::unreadable("the journal", cause)
}

pub(super) struct Recovered {
    /// What the store does not have yet, with all its runs closed.
    pub unsealed: Unsealed,
    /// A line about the patches that got new ids, and one about those that are set aside.
    pub changes: Vec<String>,
    /// The journal also has runs that the store has.
    pub has_sealed: bool,
    /// Runs that lack a cause, and that a plant may have, though no seal of them is left here. They are not in `unsealed`.
    pub to_shelve: Vec<Run>,
}

/// A crash between a seal's commit and the journal's reset leaves both with the same things. The store's stand.
pub(super) fn recover(
    writer: WriterId,
    records: Vec<Vec<u8>>,
    gaps: &[Gap],
    store: &Store,
    (is_offered, is_log_whole): (bool, bool),
) -> Result<Recovered> {
    let snapshot = &store.snapshot();
    let shelved = if records.is_empty() { BTreeMap::new() } else { shelved_runs(writer, store)? };
    let shelved = |part: &str| shelved.get(part).map_or(&[][..], Vec::as_slice);
    // For the runs that get new ids. Reading the same journal again must give the same ids, also once its end is cut off.
    let inner = gaps.iter().filter(|gap| gap.after_records < records.len());
    let read = inner.map(|gap| gap.copy.as_bytes()).chain(records.iter().map(Vec::as_slice));
    let digest = || read.fold(Sha256::new(), Sha256::chain_update).finalize();
    let nonce = LazyCell::new(|| *digest().first_chunk().expect("8 of 32 bytes"));
    let (mut unsealed, mut lanes) = (Unsealed::default(), BTreeMap::<String, Vec<Piece>>::new());
    let decoded = records.iter().map(|record| Record::from_cbor(record).map_err(unreadable));
    let decoded = decoded.collect::<Result<Vec<_>>>()?;
    let sealed_records = if gaps.is_empty() { 0 } else { sealed_records(writer, &decoded, snapshot)? };
    let left_records = if is_log_whole { 0 } else { before_last_possible_seal(&decoded, gaps) };
    for (index, record) in decoded.into_iter().enumerate() {
        let gaps_before = gaps.partition_point(|gap| gap.after_records <= index);
        let mut add = |part, has_header: bool, bytes: &[u8], prints: &[u8], (schema, seen): (u64, Vec<EffectId>)| {
            let pieces = lanes.entry(part).or_default();
            match pieces.last_mut().filter(|last| !has_header && last.gaps_before == gaps_before) {
                Some(last) => {
                    last.bytes.extend(bytes);
                    last.prints.extend(prints.as_chunks().0);
                }
                None if !has_header && gaps_before == 0 => {
                    return Err(unreadable("it has entries before their header"));
                }
                None => pieces.push(Piece {
                    has_header,
                    bytes: bytes.into(),
                    prints: prints.as_chunks().0.into(),
                    schema,
                    seen,
                    gaps_before,
                    unseen_bytes: gaps[..gaps_before].last().map_or(0, |gap| gap.unseen_bytes),
                    is_sealed: index < sealed_records,
                    may_have_left: index < left_records,
                }),
            }
            Ok(())
        };
        match record {
            Record::Run { part, bytes } => add(part, true, &bytes, &[], Default::default())?,
            Record::Entries { part, bytes } => add(part, false, &bytes, &[], (1, Vec::new()))?,
            Record::ContinuedEarlier { part, bytes, prints, seen } => add(part, false, &bytes, &prints, (1, seen))?,
            Record::Continued { part, schema, bytes, prints, seen } => {
                add(part, false, &bytes, &prints, (schema, seen))?
            }
            Record::Photo { id, bytes } => {
                unsealed.photos.extend((!snapshot.holds_photo(id).known()?).then_some((id, bytes)))
            }
            Record::Key { key, memo } => unsealed.keys.extend(snapshot.memo(&key.0)?.is_none().then_some((key, memo))),
            Record::Follows { .. } => {}
        }
    }
    let (mut moved, mut moves, mut has_sealed, mut to_shelve) = (Vec::new(), Moves::new(), false, Vec::new());
    let mut flagged = Vec::new();
    for (part, pieces) in lanes {
        let mut joined = Joined::new((writer, &nonce), &part, pieces, (snapshot, shelved(&part)))?;
        let (runs, mut lane) = (std::mem::take(&mut joined.runs), UnsealedLane::default());
        let unproved = std::mem::take(&mut joined.unproved);
        let mut mover = Mover::new(&joined, &mut moves);
        lane.write = 1;
        for run in runs {
            if snapshot.find(&part, run.last())?.is_some() {
                has_sealed = true;
                continue;
            }
            let mut parents = held_parents(&run, &lane, snapshot)?;
            let lacks_parent = parents.len() < run.parents().len();
            if lacks_parent && shelved(&part).iter().any(|sealed| sealed.count_through(run.last()).is_some()) {
                has_sealed = true;
                continue;
            }
            // The sign says nothing of what was saved after it, and no node may ever have had a lost batch.
            let was_offered = is_offered && gaps.is_empty();
            if lacks_parent && (was_offered || mover.joined.may_have_left.contains(&run.last().id)) {
                to_shelve.push(run);
                continue;
            }
            if !lacks_parent && gaps.is_empty() {
                lane.add(run);
                continue;
            }
            parents.extend(lane.last.filter(|_| lacks_parent));
            if (lacks_parent || run.header().nonce == *nonce) && mover.needs_kept(&run) {
                let stored = snapshot.load(&part, &snapshot.lane(&part, LogPosition::default())?)?;
                let own = stored.iter().filter(|run| run.writer() == writer);
                mover.note_kept(own.chain(lane.closed().map(|run| &**run)));
            }
            mover.rebuild(&run, parents.into_iter().collect(), *nonce)?.into_iter().for_each(|run| lane.add(run));
            let has_new_ids = lane.last != Some(run.last()) || mover.joined.has_new_ids();
            moved.extend((has_new_ids && moved.last() != Some(&part)).then(|| part.clone()));
        }
        if !unproved.is_empty() {
            let header = Header {
                part: part.clone(),
                nonce: *nonce,
                parents: lane.last.into_iter().collect(),
                seen: Vec::new(),
            };
            let mut flags = RunBuilder::in_schema(PLAIN_SCHEMA, writer, &header);
            unsealed.photos.extend(unproved::flag(unproved, &mut flags)?);
            lane.add(flags.finish()?);
            flagged.push(part.clone());
        }
        unsealed.lanes.extend(lane.last.is_some().then_some((part, lane)));
    }
    for bytes in unsealed.keys.values_mut().filter(|_| !moves.is_empty()) {
        let mut memo = Memo::from_cbor(bytes).map_err(unreadable)?;
        memo.spans.iter_mut().for_each(|span| span.last = moves.get(&span.last.id).copied().unwrap_or(span.last));
        *bytes = memo.to_cbor().into();
    }
    if !flagged.is_empty() {
        drop_keys_without_patches(&mut unsealed, &to_shelve)?;
    }
    let changes = [(NEW_IDS, moved), (SET_ASIDE, flagged)].into_iter().filter(|(_, parts)| !parts.is_empty());
    let changes = changes
        .map(|(what, parts)| format!("{what}, in {} parts: {:?}", parts.len(), &parts[..parts.len().min(NAMED_MAX)]));
    Ok(Recovered { unsealed, changes: changes.collect(), has_sealed, to_shelve })
}

/// How many records come before the last one that begins a run which the store has.
fn sealed_records(writer: WriterId, records: &[Record], snapshot: &Snapshot) -> Result<usize> {
    for (index, record) in records.iter().enumerate().rev() {
        if let Record::Run { part, bytes } = record
            && snapshot.find(part, Run::parse(writer, bytes.clone())?.last())?.is_some()
        {
            return Ok(index);
        }
    }
    Ok(0)
}

/// How many records come before the last place at which the journal may have been sealed. A gap may hide a seal, unless
/// the batches on both sides of it follow the same one.
fn before_last_possible_seal(records: &[Record], gaps: &[Gap]) -> usize {
    let follows = |record: &Record| if let Record::Follows { seal } = record { Some(*seal) } else { None };
    let (mut count, mut before) = (0, None);
    for index in 0..=records.len() {
        let (here, is_after_gap) =
            (records.get(index).and_then(follows), gaps.iter().any(|gap| gap.after_records == index));
        let differs = before.zip(here).map_or(is_after_gap, |(before, here)| before != here);
        (count, before) = (if differs { index } else { count }, here.or(before));
    }
    count
}

/// A call whose patches are all set aside is saved by its repeat.
fn drop_keys_without_patches(unsealed: &mut Unsealed, shelved: &[Run]) -> Result<()> {
    let runs = unsealed.lanes.values().flat_map(UnsealedLane::closed).map(|run| &**run).chain(shelved);
    let kept = BTreeSet::from_iter(runs.flat_map(Run::entries).map(|(at, _)| at));
    for (key, memo) in std::mem::take(&mut unsealed.keys) {
        let spans = Memo::from_cbor(&memo).map_err(unreadable)?.spans;
        let is_kept = spans.is_empty() || spans.iter().any(|span| kept.contains(&span.last));
        unsealed.keys.extend(is_kept.then_some((key, memo)));
    }
    Ok(())
}

/// The tablet's own runs that wait on its shelf for a cause, by part.
fn shelved_runs(writer: WriterId, store: &Store) -> Result<BTreeMap<String, Vec<Run>>> {
    let mut runs = BTreeMap::<_, Vec<_>>::new();
    for pack in store.shelf().list().into_iter().flat_map(|suffix| store.shelf().packs_of(suffix.id)) {
        let pack = Pack::parse(pack?, store.options().fleet)?;
        if pack.seal().is_none_or(|seal| seal.writer == writer) {
            for run in pack.items()?.into_iter().filter_map(|item| item.into_run()).filter(|run| run.writer() == writer)
            {
                runs.entry(run.part().to_owned()).or_default().push(run);
            }
        }
    }
    Ok(runs)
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
