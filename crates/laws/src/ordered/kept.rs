//! A lane as it is kept between the checks of its receipts.

use crate::ancestry::{Stretch, advance, gained};
use crate::state::order_of;
use crate::{Laws, MissingPlan, Plans, State};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::entry::{Law, Receipt, Submission};
use twinlaw_history::{Basis, Lane, OrderId, Position, Run, WriterId};

/// The states kept for one lane, one for each plant that wrote a receipt resting on it.
const MAX_CURSORS: usize = 64;

/// A state of the orders alone is kept after this many runs, and takes about this much memory of its own.
const MARK_RUNS: usize = 8;
const MARK_BYTES: usize = 12 << 10;

const SHORT_ENTRIES_MAX: u64 = 1024;

/// What the orders under some entries put in force.
#[derive(Clone, Default)]
struct Mark {
    tops: BTreeSet<Position>,
    state: State,
    runs_since_kept: usize,
}

pub(super) struct Kept {
    pub lane: Arc<Lane>,
    /// The most recently used comes last.
    cursors: Vec<(WriterId, Basis, State)>,
    /// By their highest entries.
    marks: BTreeMap<Position, Mark>,
    /// The one that was last asked for.
    last_mark: Option<Mark>,
    /// Some basis was not above the one before it. Until then, no other mark is of use.
    has_gone_back: bool,
    /// Built when first needed.
    siblings: Option<BTreeMap<OrderId, Vec<Arc<Sibling>>>>,
}

/// A run of an order that touches other lanes too.
pub(super) struct Sibling {
    run: Arc<Run>,
    pub submission: Box<Submission>,
    pub receipt: Box<Receipt>,
    /// The places of the steps that passed and are about the lane's own part, rather than a component.
    pub own_steps: Vec<usize>,
}

impl Kept {
    pub fn new(lane: Arc<Lane>) -> Self {
        Kept {
            lane,
            cursors: Vec::new(),
            marks: BTreeMap::new(),
            last_mark: None,
            has_gone_back: false,
            siblings: None,
        }
    }

    pub fn is_short(&self) -> bool {
        self.lane.entries() <= SHORT_ENTRIES_MAX
    }

    pub fn size_bytes(&self) -> usize {
        let marks = self.marks.len() * MARK_BYTES + self.last_mark.as_ref().map_or(0, |mark| mark.state.size_bytes());
        self.lane.size_bytes() + marks + self.cursors.iter().map(|(_, _, state)| state.size_bytes()).sum::<usize>()
    }

    /// Goes on from the state that `plant` last built on, or else from any under `basis`. `None` if it is not held.
    pub fn state_at(
        &mut self,
        basis: &Basis,
        plant: WriterId,
        laws: Laws,
        plans: &impl Plans,
    ) -> Result<Option<State>, MissingPlan> {
        let own = self.cursors.iter().position(|(writer, ..)| *writer == plant).map(|place| self.cursors.remove(place));
        let others = self.cursors.iter().rev().map(|(_, from, state)| (from.clone(), state.clone()));
        let empty = std::iter::once_with(|| {
            let mut state = State::default();
            state.reserve(self.lane.runs());
            (Basis::default(), state)
        });
        for (from, mut state) in own.map(|(_, from, state)| (from, state)).into_iter().chain(others).chain(empty) {
            let Some(gained) = gained(&self.lane, basis, &from) else { continue };
            state = state.under(laws);
            for (run, range) in gained {
                state.fold(&run, range, plans)?;
            }
            if self.cursors.len() == MAX_CURSORS {
                self.cursors.remove(0);
            }
            self.cursors.push((plant, basis.clone(), state.clone()));
            return Ok(Some(state));
        }
        Ok(None)
    }

    /// What the orders under `basis` put in force, with no patch. `None` if it is not held.
    ///
    /// An assembly is read by the receipts of all its components, at bases that come in no order. So such states are
    /// kept all along the lane. They share nearly all their memory, which states with patches would not.
    pub fn orders_at(&mut self, basis: &Basis, plans: &impl Plans) -> Result<Option<State>, MissingPlan> {
        let Some((mut mark, gained)) = self.nearest_mark(basis) else { return Ok(None) };
        for stretch in gained {
            advance(&mut mark.tops, &stretch);
            let (run, range) = stretch;
            if run.summary().law == Law::Ordered {
                mark.state.fold(&run, range, plans)?;
            }
            mark.runs_since_kept += 1;
            let is_due = self.has_gone_back && mark.runs_since_kept >= MARK_RUNS.max(mark.tops.len());
            if let Some(top) = mark.tops.last().filter(|_| is_due) {
                mark.runs_since_kept = 0;
                self.marks.entry(*top).or_insert_with(|| mark.clone());
            }
        }
        Ok(Some(self.last_mark.insert(mark).state.clone()))
    }

    /// A mark under `basis`, with what lies between the two. Marks on other branches are passed in growing strides.
    fn nearest_mark(&mut self, basis: &Basis) -> Option<(Mark, Vec<Stretch>)> {
        let top = basis.positions().last();
        let below = top.into_iter().flat_map(|top| self.marks.range(..=top).rev()).map(|(_, mark)| mark);
        let mut below = below.zip(1_usize..).filter(|(_, place)| place.is_power_of_two()).map(|it| it.0).peekable();
        let is_nearer =
            |last: &Mark| (below.peek().and_then(|mark| mark.tops.last())..=top).contains(&last.tops.last());
        let leading_on = |mark: Mark| Some((gained(&self.lane, basis, &mark.tops.iter().copied().collect())?, mark));
        let last = Some(self.last_mark.take().unwrap_or_default()).filter(is_nearer).and_then(leading_on);
        self.has_gone_back |= last.is_none();
        let (gained, mark) = last.or_else(|| below.cloned().chain([Mark::default()]).find_map(leading_on))?;
        Some((mark, gained))
    }

    /// This lane's run of `order`, written on `parents` together with `other`.
    pub fn sibling(&mut self, order: OrderId, other: &Run, parents: &Basis) -> Option<Arc<Sibling>> {
        let siblings = self.siblings.get_or_insert_with(|| {
            let mut siblings = BTreeMap::<_, Vec<_>>::new();
            for run in self.lane.runs().iter().map(|held| &held.run) {
                let Some((submission, receipt)) = order_of(run) else { continue };
                let Some(order) = submission.share.as_ref().map(|share| share.order) else { continue };
                let is_own = |place: &usize| submission.steps[*place].part_in(run.part()) == run.part();
                let own_steps = (0..receipt.outcomes.len()).filter(is_own).collect();
                siblings.entry(order).or_default().push(Arc::new(Sibling {
                    run: run.clone(),
                    submission,
                    receipt,
                    own_steps,
                }));
            }
            siblings
        });
        let origin = |run: &Run| (run.writer(), run.header().nonce);
        let is_it = |run: &Run| origin(run) == origin(other) && run.header().parents == *parents;
        siblings.get(&order)?.iter().find(|sibling| is_it(&sibling.run)).cloned()
    }
}
