//! Checking that each run which came with no pack and no proof is vouched for.

use super::Facts;
use foldhash::HashMap;
use twinlaw_history::{Descent, EntryId, Invalid, Refusal, Run, WriterId};

struct LooseRun {
    /// Its index among the facts' runs, counted from `first`.
    run: u32,
    writer: WriterId,
    last: EntryId,
    is_proven: bool,
    /// How many of the `distances` are its own.
    near: u16,
}

/// Some consecutive ones among a suffix's runs that came without their packs.
#[derive(Default)]
pub(super) struct Loose {
    pub first: usize,
    runs: Vec<LooseRun>,
    /// How many of these runs back each parent is that the facts leave out.
    distances: Vec<u32>,
}

impl Loose {
    /// `distances` are as for [`Facts::add_run`].
    pub fn push(&mut self, index: usize, run: &Run, is_proven: bool, distances: &[u32]) {
        let before = self.distances.len();
        self.distances.extend(distances.iter().filter(|distance| **distance > 0));
        let near = (self.distances.len() - before) as u16;
        self.runs.push(LooseRun { run: index as u32, writer: run.writer(), last: run.last().id, is_proven, near });
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.runs[..]) + size_of_val(&self.distances[..])
    }
}

/// The facts' runs are still in the suffix's order.
pub(super) fn check(facts: &Facts, all: &[Loose]) -> Result<(), Refusal> {
    let runs =
        all.iter().flat_map(|loose| loose.runs.iter().map(|it| (it, &facts.runs[loose.first + it.run as usize])));
    if runs.clone().all(|(run, _)| run.is_proven) {
        return Ok(());
    }
    let (runs, mut descent) = (Vec::from_iter(runs), Descent::default());
    // For each parent, the latest run so far that ends with it.
    let mut ends: HashMap<&EntryId, Option<u32>> = facts.parents.iter().map(|parent| (&parent.id, None)).collect();
    let mut distances = all.iter().flat_map(|loose| &loose.distances);
    for (index, (run, known)) in (0..).zip(&runs) {
        let near = distances.by_ref().take(run.near.into()).map(|distance| index - distance);
        let far = facts.parents(known).iter().filter_map(|parent| ends[&parent.id]);
        descent.push(run.writer, near.chain(far.filter(|far| facts.part(runs[*far as usize].1) == facts.part(known))));
        ends.get_mut(&run.last).into_iter().for_each(|end| *end = Some(index));
    }
    descent.vouch(|index, is_vouched| {
        let (run, (pack, item)) = (runs[index].0, runs[index].1.place());
        (run.is_proven || is_vouched)
            .then_some(run.is_proven)
            .ok_or_else(|| facts.refusal(pack, Some(item), Invalid::Unproven))
    })
}
