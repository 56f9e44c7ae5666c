//! The hold that a part is owed if it rests on a file's value that may be a struck one again.
//!
//! A void strikes an id, so by the laws a second load of the same row makes up for it. Nothing here changes a reading: plants
//! write and lift ordinary holds. `spec/struck-values.md` has the rule.
//!
//! - The steps follow from the lane alone, so all plants agree on them once they hold the same entries.
//! - A lane that has been given its steps is owed no more.
//! - A plant lifts no hold that names an entry which the plant lacks.

mod questions;
mod records;

pub use records::{LoadOption, Loading, OWED_KEY, REPLACED, RowTime, STRUCK_HOLD};
pub(super) use records::{Loads, Strikes};

use super::State;
use super::examiner::Fate;
use questions::{Id, Inquiry, strikes};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::entry::Action;
use twinlaw_history::{EffectId, EntryId, Lane};

/// The most values, and the most strikes, that one hold names. Once a person has lifted it, another names the next.
const NAMED_IDS_MAX: usize = 1024;
const NAMED_CHARACTERISTICS_MAX: usize = 5;
/// A hold's text has its ids after the last of these.
const IDS_HEADING: &str = "Values:";

/// What a hold says.
#[derive(Default)]
struct Stake<'a> {
    characteristics: BTreeSet<&'a str>,
    values: BTreeSet<Id>,
    strikes: BTreeSet<Id>,
}

impl Stake<'_> {
    /// `number` makes each hold of a lane another order, even if it names the same.
    fn text(&self, number: usize) -> String {
        let names = Vec::from_iter(self.characteristics.iter().take(NAMED_CHARACTERISTICS_MAX).copied()).join(", ");
        let others = self.characteristics.len().saturating_sub(NAMED_CHARACTERISTICS_MAX);
        let others = if others > 0 { format!(" and {others} more") } else { String::new() };
        let ids = |ids: &BTreeSet<Id>| String::from_iter(ids.iter().map(|id| format!(" {}", EntryId(*id))));
        format!(
            "{names}{others}: a value was voided, withdrawn or corrected, and no value from a file is known to be its retest. \
             Sync a tablet that follows this part, measure again and load with --again. Or lift this hold if the values below \
             are sound. Check {number}. {IDS_HEADING}{}. Strikes:{}.",
            ids(&self.values),
            ids(&self.strikes)
        )
    }

    fn is_among(&self, named: &BTreeSet<Id>) -> bool {
        self.values.is_subset(named) && self.strikes.is_subset(named)
    }
}

fn named_in(text: &str) -> BTreeSet<Id> {
    let words = text.rsplit(IDS_HEADING).take(1).flat_map(|ids| ids.split([' ', '.']));
    words.filter_map(|word| word.parse().ok()).map(|EntryId(id)| id).collect()
}

impl State {
    /// False if [`State::steps_owed_alone`] is empty with any lane.
    pub fn may_be_owed_alone(&self) -> bool {
        self.may_be_owed_for_struck_values() || self.hold_for_missing_stamps(&Lane::default()).is_some()
    }

    /// The steps that plants owe it with no recall: those for struck values, and the hold for missing stamps.
    pub fn steps_owed_alone(&self, lane: &Lane) -> Vec<Action> {
        self.hold_for_missing_stamps(lane).into_iter().chain(self.steps_for_struck_values(lane)).collect()
    }

    /// False if [`State::steps_for_struck_values`] is empty with any lane. Unless the part has had both a file and a strike, this
    /// costs no more than its status.
    pub fn may_be_owed_for_struck_values(&self) -> bool {
        self.has_a_struck_hold() || self.stake(&Lane::default()).is_some()
    }

    /// Whether a release would rest on a value in question. `lane` has this state's entries, and may have more.
    pub fn rests_on_values_in_question(&self, lane: &Lane) -> bool {
        self.stake(lane).is_some()
    }

    /// The hold that it is owed for that, and the lifts of the plants' holds that it does not need.
    pub fn steps_for_struck_values(&self, lane: &Lane) -> Vec<Action> {
        let (stake, decisions) = (self.stake(lane), &*self.decisions);
        let open = Vec::from_iter(self.open_struck_holds().map(|(id, text)| (id, named_in(text))));
        let kept = open.iter().find(|(_, named)| stake.as_ref().is_some_and(|it| it.is_among(named))).map(|it| it.0);
        let text = stake.filter(|_| kept.is_none()).map(|it| it.text(decisions.strikes.holds.size() + 1));
        let corrections = BTreeSet::from_iter(self.corrections_if(!open.is_empty()));
        let is_held = |id: &Id| {
            corrections.contains(id)
                || decisions.strikes.times.contains_key(&EffectId(*id))
                || self.evidence.row_of(&EntryId(*id)).is_some()
        };
        let spare = open.iter().filter(|(id, named)| Some(*id) != kept && named.iter().all(is_held));
        let hold = text.map(|text| Action::Hold { reference: STRUCK_HOLD.to_owned(), text });
        hold.into_iter().chain(spare.map(|(id, _)| Action::Lift { hold: id.to_string() })).collect()
    }

    fn corrections_if(&self, are_wanted: bool) -> impl Iterator<Item = Id> {
        let amended = are_wanted.then(|| &self.evidence.loads.amended);
        amended.into_iter().flatten().map(|it| it.position.id.0)
    }

    pub fn has_a_struck_hold(&self) -> bool {
        self.open_struck_holds().next().is_some()
    }

    /// Ascending, with their texts.
    fn open_struck_holds(&self) -> impl Iterator<Item = (EffectId, &str)> {
        let decisions = &*self.decisions;
        decisions.strikes.holds.iter().filter_map(|id| Some((*id, &*decisions.open_holds.get(id)?.text)))
    }

    /// What each hold named that a person has lifted.
    fn vouched(&self) -> Vec<BTreeSet<Id>> {
        let (decisions, strikes) = (&*self.decisions, &self.decisions.strikes);
        let by_a_person = |hold: &&EffectId| decisions.lifts_of(hold).any(|lift| !strikes.plants_lifts.contains(lift));
        strikes.holds.iter().filter(by_a_person).map(|hold| named_in(&decisions.holds[hold].text)).collect()
    }

    /// If not, no value is in question.
    pub fn has_a_file_and_a_strike(&self) -> bool {
        let sifted = self.sifted();
        let (evidence, loads) = (&sifted.evidence, &sifted.evidence.loads);
        loads.may_have_a_file(evidence.passed.has_a_source || !evidence.sources.is_empty())
            && !(self.decisions.strikes.times.is_empty() && loads.amended.is_empty())
    }

    /// None unless the part would have a further fault without its values in question.
    fn stake(&self, lane: &Lane) -> Option<Stake<'_>> {
        if self.is_scrapped() || !self.has_a_file_and_a_strike() {
            return None;
        }
        let (evidence, examiner, strikes, vouched) = (&**self.evidence, self.examiner(), strikes(self), self.vouched());
        let is_vouched = |value: &Id, strike: &Id| vouched.iter().any(|it| it.contains(value) && it.contains(strike));
        let (mut inquiry, mut supposed) = (Inquiry::new(self, lane), BTreeMap::new());
        for (characteristic, strikes) in &strikes {
            for (index, row) in evidence.rows_of(*characteristic).map(|index| (index, evidence.row(index))) {
                let is_open = |strike: &questions::Strike| !is_vouched(&row.position.id.0, &strike.id);
                if examiner.counts(row) && inquiry.unanswered(index, strikes).any(is_open) {
                    supposed.insert(row.position.id, (index, None));
                }
            }
        }
        for (index, void) in self.voids_under_withdrawals() {
            let id = evidence.row(index).position.id;
            supposed.extend((!is_vouched(&id.0, &void.0)).then_some((id, (index, Some(void)))));
        }
        let fates = supposed.iter().map(|(id, (_, void))| (*id, void.map_or(Fate::Repeat, |_| Fate::VoidedById)));
        let at_stake = (!supposed.is_empty()).then(|| self.characteristics_worse_in(&self.supposing(fates)))?;

        let mut stake = Stake::default();
        let named =
            supposed.into_iter().filter(|(_, (index, _))| at_stake.contains(&evidence.row(*index).characteristic));
        for (EntryId(id), (index, void)) in named.take(NAMED_IDS_MAX) {
            let characteristic = evidence.row(index).characteristic;
            stake.characteristics.insert(evidence.name(characteristic));
            stake.values.insert(id);
            match void {
                Some(void) => _ = stake.strikes.insert(void.0),
                None => {
                    let unanswered = inquiry.unanswered(index, &strikes[&characteristic]).map(|strike| strike.id);
                    stake.strikes.extend(unanswered.filter(|strike| !is_vouched(&id, strike)));
                }
            }
        }
        stake.strikes = stake.strikes.into_iter().take(NAMED_IDS_MAX).collect();
        (!stake.values.is_empty()).then_some(stake)
    }

    /// The values that a void lists and that only a corrected file has withdrawn, each with such a void. By the laws, the withdrawal
    /// ends the need to measure that sample again.
    fn voids_under_withdrawals(&self) -> Vec<(u32, EffectId)> {
        let (evidence, examiner) = (&**self.evidence, self.examiner());
        let standing = |id: &EntryId| {
            evidence.row_of(&evidence.standing(self.laws(), evidence.row(evidence.row_of(id)?)).position.id)
        };
        let by_hand = evidence.loads.amended.iter().filter(|it| it.is_withdrawal).filter_map(|it| standing(&it.target));
        let by_hand = BTreeSet::from_iter(by_hand);
        let is_taken_by_hand = |index: u32| {
            let results = evidence.results_of(self.laws(), evidence.row(index)).into_iter();
            results.filter_map(|it| standing(&it.position.id)).chain([index]).any(|it| by_hand.contains(&it))
        };
        let voided = self.decisions.strikes.by_id.iter().filter_map(|(id, voids)| Some((standing(id)?, voids[0])));
        let mut found =
            Vec::from_iter(voided.filter(|(index, _)| {
                examiner.fate(evidence.row(*index)) == Fate::Withdrawn && !is_taken_by_hand(*index)
            }));
        found.sort_unstable();
        found
    }

    /// The same entries, with these fates in place of those that the laws give.
    fn supposing(&self, fates: impl Iterator<Item = (EntryId, Fate)>) -> State {
        let mut other = State { derived: Arc::default(), ..self.clone() };
        let supposed = &mut Arc::make_mut(&mut other.decisions).supposed;
        fates.for_each(|(id, fate)| supposed.insert(id, fate));
        other
    }
}

#[cfg(all(test, feature = "testing"))]
mod tests {
    use crate::testing::Site;
    use crate::{Laws, replay};
    use serde_json::json;

    /// The inquiry folds a lane in full for each release, so a lane of an early release must not get it for its schema alone.
    #[test]
    fn an_early_lane_with_a_void_may_have_a_file_only_if_a_value_has_a_source() {
        let order = |key, step| json!({"key": key, "by": "q", "steps": [step]}).to_string();
        for (source, value) in [None, Some("run.csv:2")].into_iter().flat_map(|it| [(it, "1"), (it, "3")]) {
            let mut site = Site::default();
            site.laws = Laws::Three;
            let line = json!({"characteristic": "C", "upper": "2"});
            site.order(&order("a", json!({"kind": "revise", "part": "P", "revision": "A", "characteristics": [line]})));
            let measure =
                json!({"kind": "measure", "part": "P", "characteristic": "C", "value": value, "source": source});
            site.record(&measure.to_string());
            site.order(&order("b", json!({"kind": "void", "part": "P", "gauge": "G", "text": "bent"})));
            let sifted = replay(&site.log.iter().cloned().collect(), &|id: &_| site.plans.get(id).cloned()).unwrap();
            for state in [sifted, site.state("P")] {
                assert_eq!(state.has_a_file_and_a_strike(), source.is_some(), "{source:?} {value}");
            }
        }
    }
}
