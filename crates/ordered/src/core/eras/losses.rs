//! When a plant searches the archives for eras with no certificate, because other plants may have left some there.
//!
//! Each plant keeps a note of the [losses](Loss) since which it has searched, and merged what it found. The list of plants brings
//! each loss to each plant, and outlasts a restart. So the difference between the two is the search that a plant owes.
//!
//! | the losses that are not searched for | the plant searches | until then, it refuses |
//! | --- | --- | --- |
//! | A plant is forced out, or enough plants to attest an era have left. | Yes | Releases, readings and `revoke` |
//! | Fewer have left, or that many have lost their disks. | Yes | `revoke` |
//! | Fewer have lost their disks. | No | Nothing |
//!
//! Fewer plants write an era only while they hear one that stays, or in the seconds until they miss it. So such an era adds only
//! the last seconds' history, which no majority had.

use super::Eras;
use super::rule::ATTESTERS;
use crate::Plant;
use crate::core::PlantCore;
use crate::eras::Searched;
use std::collections::BTreeSet;
use twinlaw_exchange::{Class, Loss, LossKind};
use twinlaw_history::WriterId;
use twinlaw_history::cbor::Codec;

/// See [`Searches::searched`].
const SEARCHED_NOTE: &str = "archive-searched";
/// A search that has outlasted its census counts for this long after its end, so that the command can be repeated.
const REPEAT_MS_MAX: u64 = 600_000;

/// A search that a census has asked for.
struct Asked {
    /// The plants that the census did not hear.
    unheard: BTreeSet<WriterId>,
    began_ms: u64,
    ended_ms: Option<u64>,
    has_outlasted_a_census: bool,
}

pub(super) struct Searches {
    /// The losses since which this plant, or one that vouched for it, has searched.
    searched: BTreeSet<Loss>,
    /// The losses that the search under way is for.
    owed: BTreeSet<Loss>,
    asked: Option<Asked>,
    /// A search begins anew whenever this grows.
    pub number: u64,
    is_vouched_for: bool,
}

fn count_plants<'a>(losses: impl Iterator<Item = &'a Loss>) -> usize {
    BTreeSet::from_iter(losses.map(|loss| loss.plant)).len()
}

fn is_departure(loss: &&Loss) -> bool {
    !matches!(loss.kind, LossKind::Disk(_))
}

impl Searches {
    pub fn new(replica: &Plant) -> Searches {
        let noted = replica.note(SEARCHED_NOTE).and_then(|bytes| BTreeSet::from_cbor(&bytes).ok());
        let searched = noted.unwrap_or_default();
        Searches { searched, owed: BTreeSet::new(), asked: None, number: 0, is_vouched_for: false }
    }

    fn owe(&mut self, losses: &BTreeSet<Loss>) {
        let mut owed = losses - &self.searched;
        if !owed.iter().any(|loss| is_departure(&loss)) && count_plants(owed.iter()) < ATTESTERS {
            owed.clear();
        }
        self.number += u64::from(!owed.is_subset(&self.owed));
        self.owed = owed;
    }

    pub fn is_due(&self) -> bool {
        !self.owed.is_empty() || self.asked.as_ref().is_some_and(|asked| asked.ended_ms.is_none())
    }

    /// Whether the plants that have left could have gone on by themselves. One that was forced out may have forced out this one.
    pub fn may_lack_a_line(&self) -> bool {
        self.owed.iter().any(|loss| matches!(loss.kind, LossKind::ForcedOut(_)))
            || count_plants(self.owed.iter().filter(is_departure)) >= ATTESTERS
    }

    /// A census that began at `census_ms` has not heard these plants, which may have written eras until then.
    pub fn ask(&mut self, unheard: BTreeSet<WriterId>, census_ms: u64, now_ms: u64) {
        let counts = |asked: &Asked| {
            let is_recent = asked.ended_ms.is_none_or(|ended_ms| now_ms < ended_ms + REPEAT_MS_MAX);
            unheard.is_subset(&asked.unheard)
                && (asked.began_ms >= census_ms || (asked.has_outlasted_a_census && is_recent))
        };
        if !unheard.is_empty() && !self.asked.as_ref().is_some_and(counts) {
            self.asked = Some(Asked { unheard, began_ms: now_ms, ended_ms: None, has_outlasted_a_census: false });
            self.number += 1;
        }
    }

    pub fn on_census_ended(&mut self) {
        self.asked.iter_mut().for_each(|asked| asked.has_outlasted_a_census |= asked.ended_ms.is_none());
    }
}

impl PlantCore {
    /// Whether this plant reads and releases nothing until it has searched for the eras of plants that have left.
    pub(in crate::core) fn may_lack_a_line(&self) -> bool {
        self.eras.as_ref().is_some_and(|eras| eras.searches.may_lack_a_line())
    }

    /// Call this after each change of the list of plants, before the next tick.
    pub(super) fn review_losses(&mut self, eras: &mut Eras) {
        let losses = self.exchange.losses();
        if !eras.searches.is_vouched_for && !self.exchange.is_established() && !self.relies_on(Some(eras)) {
            eras.searches.is_vouched_for = true;
            self.note_searched(eras, losses.clone());
        }
        eras.searches.owe(&losses);
        self.show_doubt(eras);
    }

    /// Call this after each round.
    pub(super) fn review_search(&mut self, eras: &mut Eras) {
        let report = &eras.report;
        let is_done = eras.searches.is_due()
            && report.search_number == eras.searches.number
            && matches!(report.searched, Searched::Wholly(_))
            && report.unheard().is_none()
            && self.awaited_tips(eras).iter().all(|tip| eras.merges.is_refused(*tip));
        if is_done {
            eras.searches.asked.iter_mut().for_each(|asked| _ = asked.ended_ms.get_or_insert(self.now.steady_ms));
            let owed = std::mem::take(&mut eras.searches.owed);
            self.note_searched(eras, owed);
        }
    }

    fn note_searched(&mut self, eras: &mut Eras, losses: BTreeSet<Loss>) {
        if losses.is_subset(&eras.searches.searched) {
            return;
        }
        eras.searches.searched.extend(losses);
        // If this fails, or an earlier such job comes later, the next start only searches again.
        let note = eras.searches.searched.to_cbor();
        self.job(Class::Urgent, move |replica| drop(replica.set_note(SEARCHED_NOTE, Some(&note))), |_, ()| {});
    }
}
