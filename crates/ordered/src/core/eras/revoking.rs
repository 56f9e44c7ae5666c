//! What a revocation needs of the archives. It takes away for good the trust in all that its plant does not hold.
//!
//! A plant with archives must have heard each of them since the census began, and must hold every era that they show. It must
//! also have searched them for the eras of the plants that are lost. A plant with none must be able to rule out that its fleet has an era.

use super::Eras;
use super::rule::ATTESTERS;
use super::start::describe_search;
use crate::core::PlantCore;
use crate::core::start::listed;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_archive::EraId;
use twinlaw_exchange::LossKind;
use twinlaw_history::{Role, WriterId};

/// How long a census waits for the archives, and for the eras that they show.
const LOOK_MS_MAX: u64 = 10_000;

impl Eras {
    fn lacked_era(&self) -> Option<EraId> {
        self.report.lacked.iter().copied().rfind(|tip| !self.merges.is_refused(*tip))
    }

    /// Whether a round that began no earlier than this has ended.
    fn has_asked_since(&self, since_ms: u64) -> bool {
        self.asked_ms.is_some_and(|asked_ms| asked_ms >= since_ms)
    }
}

impl PlantCore {
    /// See [`ArchiveStatus::lacks`](super::ArchiveStatus::lacks).
    pub(super) fn why_it_lacks(&self, eras: &Eras) -> Option<String> {
        let doubt = self.replica.require_no_doubt().err().map(|error| error.to_string());
        let remedy = "If that archive is lost for good, start this plant without its --archive";
        let unheard = || eras.report.unheard().map(|place| format!("not every archive answers. {place}. {remedy}"));
        let is_late = !eras.has_asked_since(eras.ended_census_ms);
        let searching = || {
            let why = describe_search(&eras.report);
            format!(
                "plants that are gone or out of reach may have left eras there, so ask again once it has searched{why}"
            )
        };
        doubt
            .or_else(|| eras.lacked_era().map(|tip| format!("it lacks era {}", tip.number)))
            .or_else(unheard)
            .or_else(|| eras.searches.is_due().then(searching))
            .or_else(|| is_late.then(|| "it is still reading them".to_owned()))
    }

    /// Why the fleet may have an era, whatever this plant's own archives show. Such a plant takes no empty folder for a new archive.
    ///
    /// An era that this plant has not heard of was made out of its reach, and a census finds that history at the era's signers.
    /// So the history can be missed only if enough plants to sign an era are lost. A revoked plant does not count as lost, since
    /// the operator has answered for its history.
    pub(super) fn why_the_fleet_may_have_eras(&self) -> Option<String> {
        if self.hearsay.has_heard_of_an_era() {
            return Some("its fleet has made eras".to_owned());
        }
        self.lost_attesters().map(|lost| {
            let names = BTreeSet::from_iter(lost.iter().map(|plant| self.plant_name(*plant)));
            format!(
                "{} are retired or out of reach, and could have made eras that it has not heard of. If they had no archive and \
                 are gone, revoke them with --allow-stale, which ends this for good",
                listed(&names)
            )
        })
    }

    /// The plants that are retired or out of reach and are not revoked, if they are enough to sign an era.
    fn lost_attesters(&self) -> Option<BTreeSet<WriterId>> {
        let (me, snapshot) = (self.replica.identity().id(), self.replica.store().snapshot());
        let enrolled = snapshot.enrolled_plants().map(|it| it.id());
        let mut lost = BTreeSet::from_iter(enrolled.chain(self.exchange.other_plants().keys().copied()));
        for plant in self.exchange.plants().filter(|it| it.responsive && !self.exchange.is_gone(it.enrolment.id())) {
            lost.remove(&plant.enrolment.id());
        }
        lost.retain(|plant| *plant != me && !snapshot.is_revoked(*plant));
        (lost.len() >= ATTESTERS).then_some(lost)
    }

    /// The plants that may have written eras of which no plant has told a census, even since they left.
    fn unheard_writers(&self, unheard: &BTreeMap<WriterId, String>) -> BTreeSet<WriterId> {
        let snapshot = self.replica.store().snapshot();
        let forced = self.exchange.losses().into_iter().filter(|it| matches!(it.kind, LossKind::ForcedOut(_)));
        let forced = forced.map(|it| it.plant).filter(|plant| !snapshot.is_revoked(*plant));
        forced.chain(unheard.keys().copied()).chain(self.lost_attesters().unwrap_or_default()).collect()
    }

    /// At a plant with no archive, why the archives of other plants may have history that it lacks.
    pub(in crate::core) fn unasked_archives(&self) -> Option<String> {
        if self.eras.is_some() || self.replica.role() != Role::Plant {
            return None;
        }
        let keeping = BTreeSet::from_iter(self.plants_with_archives().map(|(name, _)| name));
        let kept = (!keeping.is_empty()).then(|| format!("cannot ask the archives of {}", listed(&keeping)));
        kept.or_else(|| self.why_the_fleet_may_have_eras()).map(|why| format!("it has no --archive, and {why}"))
    }

    pub(in crate::core) fn begin_census_of_archives(&mut self) {
        let now_ms = self.now.steady_ms;
        if let Some(eras) = &mut self.eras {
            eras.begun_census_ms = now_ms;
            eras.look_again();
        }
    }

    /// Whether a census that began then may end. From then on, no earlier round counts as an answer of the archives.
    pub(in crate::core) fn end_census_of_archives(
        &mut self,
        began_ms: u64,
        unheard: &BTreeMap<WriterId, String>,
    ) -> bool {
        let writers = self.eras.is_some().then(|| self.unheard_writers(unheard));
        let Some((eras, writers)) = self.eras.as_mut().zip(writers) else { return true };
        eras.searches.ask(writers, began_ms, self.now.steady_ms);
        let has_all = eras.lacked_era().is_none() && !eras.searches.is_due();
        let is_known = eras.has_asked_since(began_ms) && (has_all || eras.report.unheard().is_some());
        let may_end = is_known || self.now.steady_ms >= began_ms + LOOK_MS_MAX;
        if may_end {
            eras.ended_census_ms = eras.ended_census_ms.max(began_ms);
            eras.searches.on_census_ended();
        }
        may_end
    }
}
