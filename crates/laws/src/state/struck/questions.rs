//! Which values from files are not known to be newer than a strike of their characteristic.

use super::records::{LoadOption, LoadedRun, Loading, RowTime, strike_of};
use crate::state::calls::Call;
use crate::state::evidence::{NONE, Row, Subject};
use crate::state::written::is_from_a_file;
use crate::{State, order_of};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::entry::{Action, Time, effect_id, firm_gauge};
use twinlaw_history::{EffectId, Height, Lane, Position, Within, WriterId};

/// The id of a measurement, a correction, a void or a recall.
pub(super) type Id = [u8; 32];

/// What saved a measurement. The rows of one load are different measurements.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Origin {
    Load(Call),
    /// Nothing shows what was saved with this row.
    Alone(u32),
}

/// What one void, recall or correction did to the values of one characteristic.
#[derive(Debug)]
pub(super) struct Strike {
    pub id: Id,
    /// The later of its own time and those of the values.
    at: Time,
    /// Of the values, if they have only one.
    origin: Option<Origin>,
    is_of_a_gauge: bool,
    correction: Option<Position>,
}

/// By characteristic, the latest first.
pub(super) fn strikes(state: &State) -> BTreeMap<u32, Vec<Strike>> {
    let (evidence, decisions) = (&**state.evidence, &*state.decisions);
    let (voids, mut found) = (&decisions.strikes, BTreeMap::<_, BTreeMap<_, Strike>>::new());
    let mut add = |index: u32, id: Id, at: Time, is_of_a_gauge, correction| {
        let (row, origin) = (evidence.row(index), origin_of(state, index));
        let first = Strike { id, at, origin, is_of_a_gauge, correction };
        let strike = found.entry(row.characteristic).or_default().entry(id).or_insert(first);
        (strike.at, strike.origin) = (strike.at.max(row.at), origin.filter(|_| strike.origin == origin));
    };
    for it in &evidence.loads.amended {
        let target = evidence.row_of(&it.target);
        target.into_iter().for_each(|index| add(index, it.position.id.0, it.at, false, Some(it.position)));
    }
    for (index, ids) in voids.by_id.iter().filter_map(|(value, ids)| Some((evidence.row_of(value)?, ids))) {
        ids.iter().for_each(|id| add(index, id.0, voids.times[id], false, None));
    }
    for (gauge, used) in evidence.gauges.iter().zip(&evidence.gauge_uses) {
        let Some(ids) = voids.by_gauge.get(&firm_gauge(gauge)) else { continue };
        for &index in &used.rows {
            let followed = evidence.followed_by(decisions, evidence.row(index));
            if decisions.voids(gauge, &followed.ids, followed.at)
                && !evidence.is_late(state.laws(), Subject::Measurement(index))
            {
                ids.iter().for_each(|id| add(index, id.0, voids.times[id], true, None));
            }
        }
    }
    let latest_first = |strikes: BTreeMap<_, Strike>| {
        let mut strikes = Vec::from_iter(strikes.into_values());
        strikes.sort_by_key(|strike| std::cmp::Reverse(strike.at));
        strikes
    };
    found.into_iter().map(|(characteristic, strikes)| (characteristic, latest_first(strikes))).collect()
}

/// None if the copy that stands for it has another sample. That copy may have taken the place of another row of its load.
fn origin_of(state: &State, index: u32) -> Option<Origin> {
    let (evidence, row) = (&**state.evidence, state.evidence.row(index));
    let origin = evidence.loads.run_of(index).map_or(Origin::Alone(index), |run| Origin::Load(run.call));
    (evidence.standing(state.laws(), row).sample == row.sample).then_some(origin)
}

/// Holds values against strikes.
pub(super) struct Inquiry<'a> {
    state: &'a State,
    lane: &'a Lane,
    /// The loads of earlier releases that came just after a corrected file's withdrawals.
    replacing: BTreeSet<(WriterId, [u8; 16])>,
    /// The copies of each void that the lane has.
    voids: BTreeMap<EffectId, Vec<Within>>,
    /// For each run of a load, by its writer, call and first height: whether it descends from each strike that it was held against.
    descents: BTreeMap<(WriterId, [u8; 16], Height, Id), bool>,
    /// The last run that was asked about, with its ancestors.
    covered: Option<(LoadedRun, Vec<u32>)>,
}

impl<'a> Inquiry<'a> {
    /// A value that `lane` lacks descends from nothing.
    pub fn new(state: &'a State, lane: &'a Lane) -> Self {
        let (loads, mut voids) = (&state.evidence.loads, BTreeMap::<_, Vec<_>>::new());
        let follows_a_withdrawal =
            |run: &&LoadedRun| loads.replaced.contains(&(run.writer, Height(run.first_height.0.saturating_sub(1))));
        let replacing = loads.runs().filter(follows_a_withdrawal).map(|run| (run.writer, run.call.2)).collect();
        for (run, held) in lane.runs().iter().enumerate() {
            let Some((submission, _)) = order_of(&held.run).filter(|(_, it)| it.rejection.is_none()) else { continue };
            let order = submission.order_id(held.run.part());
            for (index, step) in submission.indexed_steps() {
                if let Action::Void { what, .. } = &step.action {
                    let receipt = Within { run, count: held.run.count() };
                    voids.entry(strike_of(effect_id(&order, index), what)).or_default().push(receipt);
                }
            }
        }
        Inquiry { state, lane, replacing, voids, descents: BTreeMap::new(), covered: None }
    }

    /// Those of `strikes` whose values the measurement at `index` may be one of. A value that no file gave has none.
    pub fn unanswered<'s>(&mut self, index: u32, strikes: &'s [Strike]) -> impl Iterator<Item = &'s Strike> {
        let (state, evidence) = (self.state, &**self.state.evidence);
        let (row, loading) = (evidence.row(index), self.loading(index));
        let copies = evidence.copies(state.laws(), &row.position.id).map(Subject::index);
        let origins = Vec::from_iter(copies.chain([index]).filter_map(|index| origin_of(state, index)));
        let is_a_version = loading.is_some_and(|it| matches!(it.option, LoadOption::OnlyNew | LoadOption::Replace));
        let count = match loading {
            None => 0,
            Some(Loading { time: RowTime::Own, .. }) if !is_a_version => strikes.partition_point(|it| it.at >= row.at),
            Some(_) => strikes.len(),
        };
        let says_it_is_later = move |strike: &Strike| {
            loading.is_some_and(|Loading { option, time }| {
                (time > RowTime::Undated && row.at > strike.at) || (option == LoadOption::Again && time <= RowTime::Day)
            })
        };
        strikes[..count].iter().filter(move |strike| {
            let is_of_its_own_load = strike.origin.is_some_and(|origin| origins.contains(&origin));
            // The laws themselves hold a value that states a gauge against that gauge's voids.
            let mut is_new = || {
                (strike.is_of_a_gauge && row.gauge != NONE)
                    || (says_it_is_later(strike) && self.descends(index, strike))
            };
            !is_of_its_own_load && (is_a_version || !is_new())
        })
    }

    /// None for a value that no file gave.
    fn loading(&self, index: u32) -> Option<Loading> {
        let evidence = &**self.state.evidence;
        let (row, run) = (evidence.row(index), evidence.loads.run_of(index));
        let source = evidence.sources.get_index(row.source as usize);
        if run.is_none() && !source.is_some_and(|source| is_from_a_file(source)) {
            return None;
        }
        let unstated = || {
            let is_replacing = run.is_some_and(|run| self.replacing.contains(&(run.writer, run.call.2)));
            let time = match run {
                _ if row.has_row_mark => RowTime::Own,
                Some(run) if run.has_times_of_day() => RowTime::Inherited,
                _ => RowTime::Undated,
            };
            Loading { option: if is_replacing { LoadOption::Replace } else { LoadOption::Plain }, time }
        };
        Some(Loading::of(&evidence.views[row.view as usize]).unwrap_or_else(unstated))
    }

    /// Whether the tablet that saved the measurement at `index` held the strike.
    fn descends(&mut self, index: u32, strike: &Strike) -> bool {
        let Inquiry { state, lane, voids, descents, covered, .. } = self;
        let Some(run) = state.evidence.loads.run_of(index) else { return false };
        *descents.entry((run.writer, run.call.2, run.first_height, strike.id)).or_insert_with(|| {
            let Row { position, .. } = state.evidence.row(index);
            covered.take_if(|(last, _)| last != run);
            let (_, covered) = covered.get_or_insert_with(|| (*run, lane.covered(lane.find(*position))));
            let copies = voids.get(&EffectId(strike.id)).into_iter().flatten().copied();
            copies.chain(strike.correction.and_then(|it| lane.find(it))).any(|it| covered[it.run] >= it.count)
        })
    }
}
