//! The holds that plants owe a lane for its stamps: that of a withdrawal, and one for a release that a split has left unstamped.

use super::checks::{Fitting, Grader, is_shared_out};
use crate::state::{Recall, ascending};
use crate::{State, Status, instant, order_of, time_text};
use std::collections::BTreeMap;
use twinlaw_history::entry::{Action, Credential, Fields, STAMP_FIELD, STAMP_SINCE_FIELD, Stamp, Time, effect_id};
use twinlaw_history::{Domain, EffectId, EntryId, Hash, Lane, PublicKey, StampId, Within};

/// The `ref` of the hold for a release that lacks stamps. It starts with [`STAMP_FIELD`], so only stamps can lift it.
pub const UNSTAMPED_HOLD: &str = "twinlaw/stamp-missing";
const NAMED_NEEDS_MAX: usize = 8;

/// The recall of a key's stamps. History has it as the recall of a lot.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Withdrawal {
    pub key: PublicKey,
    /// It spares the stamps that a plant had before this.
    pub since: Option<Time>,
}

impl Withdrawal {
    /// A time that cannot be read spares nothing.
    pub fn of(lot: &Fields) -> Option<Withdrawal> {
        let text = lot.get(STAMP_FIELD)?;
        let key = text.parse().ok().map(|Hash(key)| key).filter(|key| hex::encode(key) == text)?;
        Some(Withdrawal { key, since: lot.get(STAMP_SINCE_FIELD).and_then(|since| instant(since).ok()) })
    }

    pub fn lot(&self) -> Fields {
        let (key, since) = (hex::encode(self.key), self.since.map(time_text).unwrap_or_default());
        Fields::new([(STAMP_FIELD, &*key), (STAMP_SINCE_FIELD, &*since)]).expect("they are within the limits")
    }
}

/// These are for the state of [`RECALLS`](crate::RECALLS).
impl State {
    /// The withdrawals of any key in a credential.
    pub fn withdrawals_of<'a>(&'a self, credential: &'a Credential) -> impl Iterator<Item = (Recall<'a>, Withdrawal)> {
        let warrants = credential.warrants().filter(|_| self.has_withdrawals());
        warrants.flat_map(|warrant| {
            let recalls = self.open_recalls_with((STAMP_FIELD, &warrant.key_text())).into_iter();
            let withdrawals = recalls.filter_map(|recall| Some((recall, Withdrawal::of(recall.of.lot()?)?)));
            withdrawals.filter(|(_, withdrawal)| withdrawal.key == warrant.key)
        })
    }

    /// The holds that `lane` is owed for withdrawals. `was_had` says whether a plant had the patch with this id before this time.
    pub fn holds_for_withdrawals(&self, lane: &State, was_had: impl Fn(EntryId, Time) -> bool) -> Vec<Action> {
        if !self.has_withdrawals() {
            return Vec::new();
        }
        let (sifted, mut owed) = (lane.sifted(), BTreeMap::new());
        let is_older = |id: &StampId, stamp: &Stamp, since: Time| {
            let mut patches = sifted.evidence.stamps.iter().filter(|(_, same)| same == stamp);
            stamp.says.at < since
                && (lane.decisions.stamping.shown_at(id).is_some_and(|at| at < since)
                    || patches.any(|(patch, _)| was_had(*patch, since)))
        };
        for (id, stamp) in sifted.stamps() {
            for (recall, Withdrawal { since, .. }) in self.withdrawals_of(&stamp.says.credential) {
                let is_carried = lane.decisions.held_lots.has(&recall.id) || owed.contains_key(&recall.id);
                if !is_carried && !since.is_some_and(|since| is_older(&id, stamp, since)) {
                    owed.insert(recall.id, recall.step());
                }
            }
        }
        owed.into_values().collect()
    }
}

impl State {
    /// The hold that a released part is owed if it rests on a step that lacks its stamps. Such a step was judged at a plant that
    /// had not heard of the needs, or of a withdrawal. Only stamps that receipts list count here, so no signature is checked.
    ///
    /// `lane` has this state's entries, and may have more. With an empty one, a hold may be given that is not owed.
    pub fn hold_for_missing_stamps(&self, lane: &Lane) -> Option<Action> {
        let (decisions, stamping) = (&*self.decisions, &self.decisions.stamping);
        let is_in_doubt = !stamping.withdrawn_keys.is_empty() || !decisions.dispositions.is_empty();
        if !self.has_had_needs() || !is_in_doubt || !self.has_a_live_release() {
            return None;
        }
        let live = decisions.standing_releases(false);
        let lacking = self.unbacked_needs(&live);
        if lacking.is_empty() || self.status() != Status::Released {
            return None;
        }
        // Such a lift checked all that a release does, on all of that release's evidence.
        let lifts = lifts_after(lane, &live);
        if !lifts.is_empty() && self.unbacked_needs(&[&live[..], &lifts].concat()).is_empty() {
            return None;
        }
        // The mark makes the hold another order for each release and each set of needs, and the same at every plant.
        let lacking = Vec::from_iter(ascending(lacking));
        let mark = Hash(Domain::Evidence.hash(format!("{live:?}{lacking:?}").as_bytes()));
        let text = format!(
            "this part was released, but a plant that was cut off took a step without the stamps that it needs, or with a withdrawn \
             one. Stamp and then lift this hold. It lacks: {}. Check {mark:.12}.",
            lacking[..lacking.len().min(NAMED_NEEDS_MAX)].join(", ")
        );
        let was_lifted = decisions.holds.values().any(|hold| hold.reference == UNSTAMPED_HOLD && hold.text == text);
        (!was_lifted).then(|| Action::Hold { reference: UNSTAMPED_HOLD.to_owned(), text })
    }

    /// The labels of the needs that no stamp backs. A stamp that has gone stale still backs a need if one of `steps` went by its evidence.
    fn unbacked_needs(&self, steps: &[EffectId]) -> Vec<String> {
        let (sifted, stamping) = (self.sifted(), &self.decisions.stamping);
        let (fitting, mut grader, mut lacking) = (Fitting::new(sifted.listed_stamps()), Grader::new(self), Vec::new());
        for check in self.checks_of_a_release() {
            let backing = Vec::from_iter(check.needs.iter().map(|need| {
                let stamps = fitting.of(&check, need);
                let relied_on =
                    stamps.iter().filter(|(id, _)| stamping.steps_of(id).iter().any(|it| steps.contains(it)));
                let released_on = Vec::from_iter(relied_on.map(|(_, stamp)| stamp.says.evidence));
                Vec::from_iter(stamps.into_iter().map(|(_, stamp)| stamp).filter(|stamp| {
                    !stamping.is_withdrawn(stamp)
                        && (released_on.contains(&stamp.says.evidence) || grader.is_fresh(stamp))
                }))
            }));
            // A lift on one side of a split asks only for the withdrawn roles, so it may have taken them from a person who has another.
            let lacks_people = !backing.iter().any(Vec::is_empty) && !is_shared_out(backing.clone());
            let unbacked = check.needs.iter().zip(&backing).filter(|(_, stamps)| lacks_people || stamps.is_empty());
            lacking.extend(unbacked.map(|(need, _)| check.label(need)));
        }
        lacking
    }
}

/// The lifts with stamps of which every copy descends from every copy of these releases.
fn lifts_after(lane: &Lane, releases: &[EffectId]) -> Vec<EffectId> {
    let (mut released, mut lifts) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (place, run) in lane.runs().iter().map(|held| &held.run).enumerate() {
        let Some((order, receipt)) = order_of(run).filter(|(_, receipt)| receipt.rejection.is_none()) else { continue };
        let id = |index| effect_id(&order.order_id(run.part()), index);
        for (index, step) in order.indexed_steps() {
            match step.action {
                Action::Release { .. } if releases.contains(&id(index)) => released.push(place),
                Action::Lift { .. } if !receipt.stamps.is_empty() => lifts.entry(id(index)).or_default().push(place),
                _ => {}
            }
        }
    }
    let follows = |&run: &usize| {
        let covered = lane.covered([Within { run, count: 1 }]);
        released.iter().all(|release| covered[*release] == lane.runs()[*release].run.count())
    };
    lifts.retain(|_, copies| !released.is_empty() && copies.iter().all(follows));
    lifts.into_keys().collect()
}
