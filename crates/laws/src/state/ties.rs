//! Results that have several measurements, as schema 4 states them.
//!
//! A further value says how far its result is, in its call or its writer's chain, and a result says how many it has. Copies
//! of a patch have the same [`Spot`], so a tie holds between whichever of them survive.

use super::calls::Spot;
use super::evidence::{Evidence, IndexMap, NONE, Row};
use crate::Laws;
use std::collections::BTreeSet;
use twinlaw_history::entry::{Measure, Tie};

/// What a measurement states of its result.
#[derive(Debug, Clone, Copy)]
struct Stated {
    spot: Spot,
    tie: Option<Tie>,
    further_count: u32,
}

/// The rows that have further values at one spot, and those that are tied to it.
#[derive(Debug, Clone, Default)]
struct Group {
    named: Vec<u32>,
    further: Vec<u32>,
    /// From how many spots those come.
    further_spots: u32,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Ties {
    stated: Vec<Stated>,
    groups: IndexMap<Spot, Group>,
}

impl Stated {
    fn of(spot: Spot, measure: &Measure<'_>) -> Option<Stated> {
        let Measure { tie, further_count, .. } = *measure;
        (tie.is_some() || further_count > 0).then_some(Stated { spot, tie, further_count })
    }

    fn own_group(&self) -> Option<Spot> {
        (self.further_count > 0).then_some(self.spot)
    }

    fn named_group(&self) -> Option<Spot> {
        self.tie.map(|tie| self.spot.moved_by(tie.distance()))
    }
}

impl Ties {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.stated.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.stated.len() * 48 + self.groups.len() * 160
    }

    /// The tie and the count of further values of the row with this index, if it has either.
    pub fn stated_by(&self, index: u32) -> Option<(Option<Tie>, u32)> {
        self.stated.get(index as usize).map(|it| (it.tie, it.further_count))
    }

    fn group(&self, spot: Option<Spot>) -> Option<&Group> {
        self.groups.get(&spot?)
    }
}

impl Evidence {
    /// Takes in the row that was added last.
    #[inline]
    pub(super) fn place_among_ties(&mut self, spot: Spot, measure: &Measure<'_>) {
        let Some(stated) = Stated::of(spot, measure) else { return };
        let (Ties { stated: all, groups }, rows) = (&mut self.ties, &mut self.rows);
        let index = rows.len() - 1;
        rows[index].tied = all.len() as u32;
        all.push(stated);
        if let Some(spot) = stated.own_group() {
            groups.entry(spot).or_default().named.push(index as u32);
        }
        if let Some(spot) = stated.named_group() {
            let group = groups.entry(spot).or_default();
            let is_new = group.further.iter().all(|row| all[rows[*row as usize].tied as usize].tie != stated.tie);
            group.further_spots += u32::from(is_new);
            group.further.push(index as u32);
        }
    }

    /// Whether its ties are only those that it states. Otherwise they are [told by names](super::companions).
    #[inline]
    pub(super) fn states_its_ties(&self, laws: Laws, row: &Row) -> bool {
        laws >= Laws::Four && row.is_of_schema_4
    }

    #[inline]
    fn stated(&self, row: &Row) -> Option<&Stated> {
        self.ties.stated.get(row.tied as usize)
    }

    #[inline]
    pub(super) fn stated_tie(&self, row: &Row) -> Option<Tie> {
        self.stated(row)?.tie
    }

    /// The measurements that a further value names. They are copies, unless two lives of a tablet have had one nonce.
    pub(super) fn named_by(&self, row: &Row) -> impl Iterator<Item = &Row> + use<'_> {
        let (tie, group) = (self.stated_tie(row), self.ties.group(self.stated(row).and_then(Stated::named_group)));
        let named = group.into_iter().flat_map(|group| &group.named).map(|row| self.row(*row));
        named.filter(move |named| {
            matches!((tie, self.stated_tie(named)), (_, None) | (Some(Tie::Gauge { .. }), Some(Tie::Value { .. })))
        })
    }

    /// The measurements that are tied to its spot, if it says that it has any.
    pub(super) fn tied_to(&self, row: &Row) -> impl Iterator<Item = &Row> + use<'_> {
        let group = self.ties.group(self.stated(row).and_then(Stated::own_group));
        group.into_iter().flat_map(|group| &group.further).map(|row| self.row(*row))
    }

    fn is_extreme_by_its_tie(&self, row: &Row) -> bool {
        matches!(self.stated_tie(row), Some(Tie::Value { .. }))
    }

    /// Whether fewer are tied to it than it says.
    fn is_short(&self, row: &Row) -> bool {
        let lacks_some =
            |it: &Stated| self.ties.group(it.own_group()).is_some_and(|group| group.further_spots < it.further_count);
        self.stated(row).is_some_and(lacks_some)
    }

    fn lacks_a_value(&self, row: &Row) -> bool {
        self.is_short(row) || self.tied_to(row).any(|it| self.is_extreme_by_its_tie(it) && self.is_short(it))
    }

    /// Whether some measurement of its result is not here.
    #[inline]
    pub(super) fn is_incomplete(&self, laws: Laws, row: &Row) -> bool {
        if laws < Laws::Four || row.tied == NONE {
            return false;
        }
        let is_alone = self.stated_tie(row).is_some() && self.named_by(row).next().is_none();
        is_alone
            || self.lacks_a_value(row)
            || (self.is_extreme_by_its_tie(row) && self.named_by(row).any(|result| self.lacks_a_value(result)))
    }

    pub(super) fn has_an_incomplete_result(&self, laws: Laws) -> bool {
        !self.ties.is_empty() && self.rows.iter().any(|row| self.is_incomplete(laws, row))
    }

    /// Every row whose meaning may rest, by stated ties, on a measurement that is about to be added at `spot`.
    pub(super) fn kin_of_new(&self, spot: Spot, measure: &Measure<'_>) -> BTreeSet<u32> {
        self.kin(Stated::of(spot, measure).as_ref())
    }

    /// The same for a row.
    pub(super) fn kin_of(&self, row: u32) -> BTreeSet<u32> {
        self.kin(self.stated(self.row(row)))
    }

    fn kin(&self, start: Option<&Stated>) -> BTreeSet<u32> {
        let groups_of = |stated: &Stated| stated.own_group().into_iter().chain(stated.named_group());
        let (mut waiting, mut visited, mut rows) =
            (Vec::from_iter(start.into_iter().flat_map(groups_of)), BTreeSet::new(), BTreeSet::new());
        while let Some(spot) = waiting.pop() {
            let group = self.ties.groups.get(&spot).filter(|_| visited.insert(spot));
            for row in group.into_iter().flat_map(|group| group.named.iter().chain(&group.further)) {
                rows.insert(*row);
                waiting.extend(self.stated(self.row(*row)).into_iter().flat_map(groups_of));
            }
        }
        rows
    }
}
