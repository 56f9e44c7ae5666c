//! Filling one commit with many suffixes, while holding the commit lock for as little as can be.
//!
//! Small ones are *joined*: their causes are found in one pass over the index, and they make one write to the log and one
//! layer of the index. So a tick pays for little but its own bytes.

use super::{Outcome, Prepared, Writer};
use crate::{Result, Store, Verified};
use foldhash::HashSet;

/// How often a large suffix is prepared outside the commit lock, before that is done inside.
const PREPARATIONS_MAX: usize = 3;
/// Up to this size, doing so inside holds up a tick for about a tenth of a millisecond.
const QUICK_BYTES_MAX: u64 = 64 << 10;
/// The most bytes, and memory for what is known of them, that are joined. Each is copied once.
const JOINED_BYTES_MAX: u64 = 16 << 20;

/// Suffixes that have been offered to a writer, whose batch is still to be committed.
pub struct Batch<'a> {
    pub writer: Writer<'a>,
    /// One for each suffix, in the order that they were given.
    pub outcomes: Vec<Outcome>,
    /// The indexes of those that are `Ready`, in the order of the log.
    pub added: Vec<usize>,
}

/// The indexes of the suffixes that are prepared together.
fn groups(suffixes: &[&Verified], large_bytes: u64) -> Vec<Vec<usize>> {
    let (mut groups, mut joined, mut joined_bytes) = (Vec::<Vec<usize>>::new(), None, 0);
    let mut seals = HashSet::default();
    for (index, suffix) in suffixes.iter().enumerate() {
        let size_bytes = suffix.size_bytes() + suffix.fact_bytes();
        let joins = size_bytes <= large_bytes
            && joined_bytes + size_bytes <= JOINED_BYTES_MAX
            && suffix.is_all_sealed()
            && suffix.seals().iter().all(|seal| seals.insert((seal.writer, seal.tip)));
        let group = if joins { *joined.get_or_insert(groups.len()) } else { groups.len() };
        groups.resize_with(groups.len().max(group + 1), Vec::new);
        groups[group].push(index);
        joined_bytes += if joins { size_bytes } else { 0 };
    }
    groups
}

impl Store {
    /// Takes the commit lock and adds each suffix whose causes are held or among the others. They may come in any order.
    pub fn batch(&self, suffixes: &[&Verified]) -> Result<Batch<'_>> {
        let groups = groups(suffixes, self.options().large_suffix_bytes);
        let prepare = |group: &Vec<usize>| self.prepare(&Verified::joined(group.iter().map(|index| suffixes[*index])));
        let mut prepared = groups.iter().map(prepare).collect::<Result<Vec<_>>>()?;
        let writer = self.writer_for(&mut prepared)?;
        let mut batch = Batch { writer, outcomes: vec![Outcome::Known; suffixes.len()], added: Vec::new() };
        // A single suffix has just been judged against all that is held.
        let mut is_stale = suffixes.len() > 1;
        for (group, prepared) in groups.iter().zip(prepared) {
            let (outcomes, order) = batch.writer.add_members(prepared)?;
            group.iter().zip(outcomes).for_each(|(index, outcome)| batch.outcomes[*index] = outcome);
            batch.added.extend(order.into_iter().map(|member| group[member]));
        }
        // Each round adds a suffix or is the last.
        while std::mem::take(&mut is_stale) {
            for (index, suffix) in suffixes.iter().enumerate() {
                if let Outcome::Deferred(missing) = &batch.outcomes[index]
                    && batch.writer.snapshot().may_hold(missing).known()?
                {
                    batch.outcomes[index] = batch.writer.add(suffix)?;
                    let is_added = batch.outcomes[index] == Outcome::Ready;
                    batch.added.extend(is_added.then_some(index));
                    is_stale |= is_added;
                }
            }
        }
        Ok(batch)
    }

    /// Takes the commit lock. If a commit has outdated the work on a large suffix, that is done again without the lock,
    /// where it holds up no tick.
    fn writer_for(&self, prepared: &mut [Prepared]) -> Result<Writer<'_>> {
        for _ in 1..PREPARATIONS_MAX {
            let (writer, mut outdated) = (self.writer(), Vec::new());
            for prepared in prepared.iter_mut() {
                if prepared.suffix().size_bytes() > QUICK_BYTES_MAX.min(self.options().large_suffix_bytes)
                    && !writer.is_current(prepared)?
                {
                    outdated.push(prepared);
                }
            }
            if outdated.is_empty() {
                return Ok(writer);
            }
            drop(writer);
            for prepared in outdated {
                *prepared = self.prepare(prepared.suffix())?;
            }
        }
        Ok(self.writer())
    }
}
