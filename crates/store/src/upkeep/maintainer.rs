//! Moving the index's rows from memory into segments, and merging segments.

use super::{Checkpoint, Writers, writers};
use crate::disk::Temporaries;
use crate::index::{Index, Merge, Row, SEGMENT_PREFIX, Segment, SegmentWriter};
use crate::state::State;
use crate::{Disk, Result, Snapshot};
use std::collections::BTreeMap;
use std::sync::Arc;

/// This many segments of one level become one of the next, so a row is written once for each fourfold growth.
const FAN_IN: usize = 4;
/// A merge needs its inputs' size in free space, so none makes more than 1 GiB.
const MAX_SEGMENT_BYTES: u64 = 1 << 30;
/// Entries can compress to almost nothing and must still be replayed, so each counts as at least this much log.
const MIN_ENTRY_BYTES: u64 = 4;

/// A checkpoint lists all writers itself while there is this much log between checkpoints for each.
const LOG_BYTES_A_WRITER: u64 = 32 << 10;

/// How many times over the work that a restart would replay has reached `checkpoint_bytes`.
pub(crate) fn unflushed_share(state: &State, checkpoint_bytes: u64) -> u64 {
    let (bytes, entries) = (state.commit.position - state.flushed.0, state.entries - state.flushed.1);
    bytes.max(entries * MIN_ENTRY_BYTES) / checkpoint_bytes.max(1)
}

fn size_bytes(segments: &[Arc<Segment>]) -> u64 {
    segments.iter().map(|segment| segment.info.size_bytes() as u64).sum()
}

/// How many segments are wholly below the floor.
fn expired(index: &Index) -> usize {
    index.segments.partition_point(|segment| index.floor > 0 && segment.info.end <= index.floor)
}

/// The oldest segments of the lowest level that has enough. Levels never rise along the list, and this keeps it so.
fn merge_inputs(index: &Index) -> Option<&[Arc<Segment>]> {
    let fits = |group: &&[Arc<Segment>]| size_bytes(group) <= MAX_SEGMENT_BYTES;
    // One that reaches below the floor is left to expire, which bounds the index as the floor bounds the log.
    let straddling = if index.floor == 0 { 0 } else { expired(index) + 1 };
    (index.segments.get(straddling..)?)
        .chunk_by(|a, b| a.info.level == b.info.level)
        .rev()
        .find_map(|level| level.windows(FAN_IN).find(fits))
}

pub(crate) fn is_due(state: &State, checkpoint_bytes: u64) -> bool {
    unflushed_share(state, checkpoint_bytes) > 0 || expired(&state.index) > 0 || merge_inputs(&state.index).is_some()
}

/// Applies a change to the latest state between commits, and returns the result.
pub(crate) type Edit<'a> = &'a mut dyn FnMut(&dyn Fn(&mut State)) -> Snapshot;

pub(crate) struct Maintainer {
    disk: Arc<dyn Disk>,
    temporaries: Arc<Temporaries>,
    checkpoint_bytes: u64,
    next_number: u64,
    /// The state that the segments cover.
    flushed: State,
    writers: Writers,
    /// How many chains the checkpoints have listed since those were written.
    listed: usize,
    /// `flushed` has changed since the checkpoint on disk.
    pub unsaved: bool,
    /// The checkpoint has been removed for good, so that the next start reads the whole log.
    pub abandoned: bool,
    /// By the number of the first input. A long merge gives way to those of lower levels.
    merges: BTreeMap<u64, Merge>,
    /// That number, of a merge whose next step someone is doing without this.
    lent: Option<u64>,
}

impl Maintainer {
    /// `flushed` is the state in the checkpoint on disk, which builds on `writers`. If it is empty, there must be none.
    pub fn new(
        disk: Arc<dyn Disk>,
        temporaries: Arc<Temporaries>,
        checkpoint_bytes: u64,
        (flushed, writers): (State, Writers),
    ) -> Result<Self> {
        let numbers = flushed.index.segments.iter().map(|segment| segment.info.number).chain(writers.number);
        let next_number = numbers.max().map_or(0, |last| last + 1);
        let merges = BTreeMap::new();
        let maintainer = Maintainer {
            disk,
            temporaries,
            checkpoint_bytes,
            next_number,
            flushed,
            writers,
            listed: 0,
            unsaved: false,
            abandoned: false,
            merges,
            lent: None,
        };
        // The checkpoint that was read may be newer than the durable one, whose segments must outlast it.
        maintainer.disk.sync_folder()?;
        maintainer.remove_unused()?;
        Ok(maintainer)
    }

    fn remove_unused(&self) -> Result<()> {
        let used: Vec<String> =
            self.flushed.index.segments.iter().map(|segment| segment.info.name()).chain(self.writers.name()).collect();
        let names = self.disk.list()?;
        Ok(names
            .iter()
            .filter(|name| {
                [SEGMENT_PREFIX, writers::PREFIX].iter().any(|prefix| name.starts_with(prefix)) && !used.contains(name)
            })
            .try_for_each(|name| self.disk.remove(name))?)
    }

    pub fn flushed(&self) -> &State {
        &self.flushed
    }

    /// How much of the log the checkpoint on disk covers.
    pub fn saved_position(&self) -> Option<u64> {
        (!self.unsaved && !self.abandoned).then_some(self.flushed.commit.position)
    }

    fn number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number - 1
    }

    /// Does one bounded piece of what is due in `held`, which is a recent snapshot.
    pub fn step(&mut self, held: &Snapshot, edit: Edit<'_>) -> Result<()> {
        if unflushed_share(held.state(), self.checkpoint_bytes) > 0 {
            self.flush(edit)?;
        } else if let count @ 1.. = expired(&held.state().index) {
            edit(&|state| drop(state.index.segments.drain(..count)));
            self.flushed.index.segments.drain(..count);
            // Their inputs may have gone, or be left to expire.
            let kept = &self.flushed.index.segments;
            self.merges.retain(|first, _| kept.iter().skip(1).any(|segment| segment.info.number == *first));
            self.unsaved = true;
        } else if let Some(inputs) = merge_inputs(&held.state().index) {
            held.watch(self.merge(inputs, edit))?;
        }
        if self.unsaved {
            if !self.abandoned {
                self.save(held)?;
            }
            self.remove_unused()?;
            self.unsaved = false;
        }
        Ok(())
    }

    fn save(&mut self, held: &Snapshot) -> Result<()> {
        held.shared.packs.log.require_saved(self.flushed.commit.position)?;
        let count = self.flushed.chains.size();
        if self.listed >= count && count as u64 > self.checkpoint_bytes / LOG_BYTES_A_WRITER {
            let number = self.number();
            (self.writers, self.listed) = (Writers::write(&*self.disk, number, &self.flushed)?, 0);
        }
        self.listed += Checkpoint::write(&*self.disk, held.fleet(), held.keys(), &self.flushed, &self.writers)?;
        Ok(())
    }

    pub fn flush(&mut self, edit: Edit<'_>) -> Result<()> {
        let mut frozen = edit(&|state| state.index.frozen = state.index.memory.len()).state().clone();
        let layers = std::mem::take(&mut frozen.index.memory);
        let mut rows: Vec<Row> = layers.iter().map(|layer| &layer.rows[..]).collect::<Vec<_>>().concat();
        // The stable sort finds the layers as runs, and only merges them.
        rows.sort();
        let (temporary, number) = (self.temporaries.create()?, self.number());
        let segment = Arc::new(SegmentWriter::write(temporary, number, &rows, frozen.position, &*self.disk)?);
        edit(&|state| {
            state.index.segments.push(segment.clone());
            state.index.memory.drain(..layers.len());
            state.index.frozen = 0;
            state.flushed = (frozen.position, frozen.entries);
        });
        frozen.index.segments.push(segment);
        (self.flushed, self.unsaved) = (frozen, true);
        Ok(())
    }

    /// The inputs of a merge that writes more than a checkpoint's worth, if a step of that is all that is due. Putting it
    /// off costs each look-up only a few more segments.
    pub fn long_merge<'a>(&self, state: &'a State) -> Option<&'a [Arc<Segment>]> {
        let is_done = |inputs: &[Arc<Segment>]| self.merges.get(&inputs[0].info.number).is_some_and(|it| it.is_done);
        let inputs = merge_inputs(&state.index).filter(|_| unflushed_share(state, self.checkpoint_bytes) == 0);
        inputs.filter(|inputs| !self.unsaved && size_bytes(inputs) > self.checkpoint_bytes && !is_done(inputs))
    }

    /// Gives out such a merge for one step.
    pub fn lend(&mut self, state: &State) -> Result<Option<Merge>> {
        let Some(inputs) = self.long_merge(state).filter(|_| self.lent.is_none()) else { return Ok(None) };
        let merge = self.take_merge(inputs)?;
        self.lent = Some(inputs[0].info.number);
        Ok(Some(merge))
    }

    /// None if its step failed. One that was lent before the index was rebuilt is dropped.
    pub fn take_back(&mut self, merge: Option<Merge>) {
        self.merges.extend(self.lent.take().zip(merge));
    }

    fn take_merge(&mut self, inputs: &[Arc<Segment>]) -> Result<Merge> {
        Ok(match self.merges.remove(&inputs[0].info.number) {
            Some(merge) => merge,
            None => Merge::new(self.temporaries.create()?, self.number(), inputs.to_vec()),
        })
    }

    fn merge(&mut self, inputs: &[Arc<Segment>], edit: Edit<'_>) -> Result<()> {
        let first = inputs[0].info.number;
        if self.lent == Some(first) {
            return Ok(());
        }
        let mut merge = self.take_merge(inputs)?;
        if !merge.is_done {
            merge.step()?;
        }
        if !merge.is_done {
            self.merges.insert(first, merge);
            return Ok(());
        }
        let merged = Arc::new(merge.writer.finish(&*self.disk)?);
        let install = |state: &mut State| {
            let segments = &mut state.index.segments;
            let at =
                segments.iter().position(|segment| segment.info.number == first).expect("only merges remove segments");
            segments.splice(at..at + FAN_IN, [merged.clone()]);
        };
        edit(&install);
        install(&mut self.flushed);
        self.unsaved = true;
        Ok(())
    }
}
