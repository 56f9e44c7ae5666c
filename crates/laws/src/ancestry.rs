//! Compares two bases of one lane, at a cost that grows with how far apart they are and not with the lane.

use crate::state::order_of;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use twinlaw_history::entry::Law;
use twinlaw_history::{Basis, Lane, Position, Run, Within};

/// How a step's `expect` stands to the heads that it is judged on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Since {
    /// The basis is under the heads, and only joins, rejected orders and their passing holds came after it.
    Unchanged,
    /// A patch or an accepted order is under the heads and not under the basis.
    Changed,
    /// The basis has entries that are not under the heads.
    NotHeld,
}

/// Answers an `expect` of `basis` at `heads`. The lane may hold more than is under `heads`.
pub fn since(lane: &Lane, heads: &Basis, basis: &Basis) -> Since {
    let Some(differences) = differences(lane, heads, basis) else { return Since::NotHeld };
    let mut since = Since::Unchanged;
    for difference in differences {
        match difference {
            Difference::Gained(run, _) if has_effect(run) => return Since::Changed,
            Difference::Gained(..) => {}
            Difference::Lost => since = Since::NotHeld,
        }
    }
    since
}

/// Starts the keys of the holds that a plant writes before a rejected order, and of their lifts in the same tick.
pub const PASSING_KEY: &str = "twinlaw/recall/release/passing/";

fn has_effect(run: &Run) -> bool {
    let is_passing = |key: &str| run.schema() >= 5 && key.starts_with(PASSING_KEY);
    run.summary().law == Law::Merge
        || order_of(run).is_some_and(|(order, receipt)| receipt.rejection.is_none() && !is_passing(&order.key))
}

/// Some of a run's entries, counted from 0.
pub(crate) type Stretch = (Arc<Run>, Range<u32>);

/// Brings the heads of a set of entries past a stretch whose ancestors are all in it.
pub(crate) fn advance(heads: &mut BTreeSet<Position>, (run, range): &Stretch) {
    let end_of_first = |count: u32| match count == run.count() {
        true => run.last(),
        false => run.entries().nth(count as usize - 1).expect("the stretch is within its run").0,
    };
    match range.start {
        0 => run.parents().iter().for_each(|parent| _ = heads.remove(parent)),
        count => _ = heads.remove(&end_of_first(count)),
    }
    heads.insert(end_of_first(range.end));
}

/// What is under `new` and not under `old`, in a causal order. `None` unless `old` is under `new`, and both are held.
pub(crate) fn gained(lane: &Lane, new: &Basis, old: &Basis) -> Option<Vec<Stretch>> {
    let gained = differences(lane, new, old)?.map(|difference| match difference {
        Difference::Gained(run, range) => Some((run.clone(), range)),
        Difference::Lost => None,
    });
    let mut gained = gained.collect::<Option<Vec<_>>>()?;
    gained.reverse();
    Some(gained)
}

enum Difference<'a> {
    /// Entries of a run that are under the new basis alone.
    Gained(&'a Arc<Run>, Range<u32>),
    /// Some entries are under the old basis alone.
    Lost,
}

/// What differs between two bases, descendants first. `None` if the lane lacks an entry of either.
fn differences<'a>(lane: &'a Lane, new: &Basis, old: &Basis) -> Option<impl Iterator<Item = Difference<'a>>> {
    let mut walk = Walk { lane, reached: BTreeMap::new(), differing: 0 };
    for (side, basis) in [new, old].into_iter().enumerate() {
        for position in basis.positions() {
            walk.reach(side, lane.find(*position)?);
        }
    }
    Some(walk)
}

/// An entry that twins share belongs to the first of them, so that it is always found in the same place.
pub(crate) fn first_holder(lane: &Lane, Within { run, count }: Within) -> usize {
    let runs = lane.runs();
    if count > runs[run].held {
        return run;
    }
    let first = runs.iter().position(|other| other.run.shared_entries(&runs[run].run) >= count);
    first.expect("a run shares its entries with itself")
}

/// Goes down from both bases at once, until all that is left is under both.
struct Walk<'a> {
    lane: &'a Lane,
    /// By run: how many of its entries are under the new basis, and under the old.
    reached: BTreeMap<usize, [u32; 2]>,
    /// How many of those pairs are unequal.
    differing: usize,
}

impl Walk<'_> {
    fn reach(&mut self, side: usize, Within { run, count }: Within) {
        let whole = &self.lane.runs()[run].run;
        // A submission stands only with its receipt.
        self.mark(side, Within { run, count: if whole.summary().law == Law::Ordered { whole.count() } else { count } });
    }

    fn mark(&mut self, side: usize, Within { run, count }: Within) {
        let run = first_holder(self.lane, Within { run, count });
        let counts = self.reached.entry(run).or_default();
        self.differing -= usize::from(counts[0] != counts[1]);
        counts[side] = counts[side].max(count);
        self.differing += usize::from(counts[0] != counts[1]);
    }
}

impl<'a> Iterator for Walk<'a> {
    type Item = Difference<'a>;

    fn next(&mut self) -> Option<Difference<'a>> {
        while self.differing > 0 {
            let (index, [new, old]) = self.reached.pop_last()?;
            let held = &self.lane.runs()[index];
            self.differing -= usize::from(new != old);
            for side in [new, old].into_iter().enumerate().filter(|(_, count)| *count > 0).map(|(side, _)| side) {
                match held.held {
                    0 => held.parents.iter().for_each(|parent| self.reach(side, *parent)),
                    // Only what it shares with its earlier twin, which may be a submission with another receipt.
                    count => self.mark(side, Within { run: index, count }),
                }
            }
            if new != old {
                return Some(if new > old {
                    Difference::Gained(&held.run, old.max(held.held)..new)
                } else {
                    Difference::Lost
                });
            }
        }
        None
    }
}
