//! A lane's stamps, and what its revisions need of them. `spec/stamp-laws.md` has the rules.
//!
//! - Folding checks no signature. A stamp is checked when a step asks for it, so a lane with no needs pays nothing.
//! - Nothing here changes a status. A withdrawal works through an ordinary hold.
//! - The rules do not depend on the number of the laws, so no receipt can avoid them by its schema.

mod checks;
mod evidence;
mod owed;
mod view;

pub(crate) use checks::Check;
pub use checks::{CLOCK_TOLERANCE_MS, Occasion};
pub use owed::{UNSTAMPED_HOLD, Withdrawal};
pub use view::{NeedState, ShownNeed, ShownStamp};

use super::decisions::{Effect, update};
use super::register::unite;
use super::{SortedMap, SortedSet, State};
use std::collections::BTreeMap;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Action, Credential, Needs, Outcome, STAMP_FIELD, Stamp, Time};
use twinlaw_history::{EffectId, StampId};

/// What a lane's accepted orders say of stamps.
#[derive(Debug, Clone, Default)]
pub(crate) struct Stamping {
    /// Those of `stamp` steps.
    given: SortedMap<StampId, Box<Stamp>>,
    /// Of each revision that has any, standing or not.
    needs: SortedMap<EffectId, Box<Needs>>,
    listings: SortedMap<StampId, Listing>,
    /// The keys in the holds of withdrawals, as their texts.
    withdrawn_keys: SortedSet<String>,
    grants: SortedMap<EffectId, Credential>,
}

/// The copies that list one stamp, or are a step with it.
#[derive(Debug, Clone, Default)]
struct Listing {
    /// The earliest of their times.
    shown_at: Option<Time>,
    /// Those that list it, ascending.
    steps: Vec<EffectId>,
    /// The revisions that those replace, ascending.
    replaced: Vec<EffectId>,
}

impl Stamping {
    #[inline]
    pub fn apply(&mut self, effect: &Effect) {
        for id in &effect.stamps {
            self.note(*id, effect, |listing| {
                unite(&mut listing.steps, &[effect.id]);
                if let Outcome::Revised { replaces, .. } = &effect.outcome {
                    unite(&mut listing.replaced, replaces);
                }
            });
        }
        match &effect.step.action {
            Action::Revise { needs: Some(needs), .. }
                if self.needs.get(&effect.id).is_none_or(|known| needs.to_cbor() < known.to_cbor()) =>
            {
                self.needs.insert(effect.id, needs.clone());
            }
            Action::Stamp(stamp) => {
                let id = stamp.id();
                self.given.insert(id, stamp.clone());
                self.note(id, effect, |_| {});
            }
            Action::Grant(credential) => self.grants.insert(effect.id, credential.clone()),
            Action::HoldLot { lot, .. } => {
                lot.get(STAMP_FIELD).into_iter().for_each(|key| self.withdrawn_keys.insert(key.to_owned()));
            }
            _ => {}
        }
    }

    fn note(&mut self, id: StampId, copy: &Effect, change: impl FnOnce(&mut Listing)) {
        update(&mut self.listings, &id, |listing| {
            listing.shown_at = Some(listing.shown_at.map_or(copy.at, |at| at.min(copy.at)));
            change(listing);
        });
    }

    pub fn needs_of(&self, revision: &EffectId) -> Option<&Needs> {
        self.needs.get(revision).map(|needs| &**needs)
    }

    pub fn is_withdrawn(&self, stamp: &Stamp) -> bool {
        !self.withdrawn_keys.is_empty()
            && stamp.says.credential.warrants().any(|warrant| self.withdrawn_keys.contains(&warrant.key_text()))
    }

    /// The steps that list a stamp, ascending.
    pub fn steps_of(&self, id: &StampId) -> &[EffectId] {
        self.listings.get(id).map_or(&[], |listing| &listing.steps)
    }

    /// The earliest time by which a receipt shows that a stamp existed.
    fn shown_at(&self, id: &StampId) -> Option<Time> {
        self.listings.get(id)?.shown_at
    }
}

impl State {
    /// Whether any of its revisions, standing or not, has needs. If none has, no step looks at its stamps.
    pub fn has_had_needs(&self) -> bool {
        !self.decisions.stamping.needs.is_empty()
    }

    /// Those of each standing revision that has any.
    pub fn standing_needs(&self) -> impl Iterator<Item = &Needs> {
        let standing = self.decisions.revisions.groups().flatten();
        standing.filter_map(|(id, _)| self.decisions.stamping.needs_of(&id))
    }

    /// The credentials of its `grant` steps.
    pub fn grants(&self) -> impl Iterator<Item = &Credential> {
        self.decisions.stamping.grants.values()
    }

    /// Those of its patches and its steps, sound or not.
    pub(crate) fn stamps(&self) -> BTreeMap<StampId, &Stamp> {
        let of_patches = self.evidence.stamps.iter().map(|(_, stamp)| (stamp.id(), stamp));
        of_patches.chain(self.decisions.stamping.given.iter().map(|(id, stamp)| (*id, &**stamp))).collect()
    }

    /// Those that an accepted step lists.
    pub(crate) fn listed_stamps(&self) -> BTreeMap<StampId, &Stamp> {
        let stamping = &self.decisions.stamping;
        let mut stamps = if stamping.listings.is_empty() { BTreeMap::new() } else { self.stamps() };
        stamps.retain(|id, _| !stamping.steps_of(id).is_empty());
        stamps
    }

    /// The same from the earliest on, each with whether it is withdrawn.
    pub fn stamps_relied_on(&self) -> Vec<(&Stamp, bool)> {
        let mut stamps = Vec::from_iter(self.listed_stamps().into_values());
        stamps.sort_by_key(|stamp| stamp.says.at);
        stamps.into_iter().map(|stamp| (stamp, self.decisions.stamping.is_withdrawn(stamp))).collect()
    }

    /// Whether one of its stamps has a warrant for the key with this text, in either case.
    pub(crate) fn has_stamp_by(&self, key: &str) -> bool {
        let stamps = self.stamps();
        let mut warrants = stamps.values().flat_map(|stamp| stamp.says.credential.warrants());
        warrants.any(|warrant| warrant.key_text().eq_ignore_ascii_case(key))
    }
}
