//! The voids of one gauge in one lane.

use super::{Set, SortedMap};
use crate::Laws;
use twinlaw_history::EffectId;
use twinlaw_history::entry::Time;

#[derive(Debug, Clone, Default)]
pub(crate) struct GaugeVoids {
    /// The voids that name no recall.
    plain: Set<EffectId>,
    /// The exclusive or of their ids, which is one id that says a tablet saw them all, and the time of the latest.
    mark: Option<(EffectId, Time)>,
    /// Each recall that a void names, with the latest `before` that any gives it.
    recalls: SortedMap<EffectId, Option<Time>>,
    /// How many of those have none.
    open_recalls: usize,
    /// The latest that any has.
    recalled_before: Option<Time>,
    /// The time and text of the latest void of either kind.
    latest: Option<(Time, String)>,
}

impl GaugeVoids {
    pub fn void(&mut self, id: EffectId, at: Time, text: &str) {
        let (mark, latest) = self.mark.get_or_insert((EffectId::default(), at));
        *latest = at.max(*latest);
        if !self.plain.contains(&id) {
            self.plain.insert(id);
            mark.0.iter_mut().zip(id.0).for_each(|(a, b)| *a ^= b);
        }
        self.note(at, text);
    }

    pub fn recall(&mut self, recall: EffectId, before: Option<Time>, at: Time, text: &str) {
        let known = self.recalls.get(&recall).copied();
        let bound = before.max(known.flatten());
        self.open_recalls = self.open_recalls + usize::from(bound.is_none()) - usize::from(known == Some(None));
        self.recalls.insert(recall, bound);
        self.recalled_before = self.recalled_before.max(before);
        self.note(at, text);
    }

    fn note(&mut self, at: Time, text: &str) {
        if self.latest.as_ref().is_none_or(|(known_at, known)| (*known_at, &**known) < (at, text)) {
            self.latest = Some((at, text.to_owned()));
        }
    }

    /// The mark of the voids that name no recall, and the time of the latest.
    pub fn mark(&self) -> Option<(EffectId, Time)> {
        self.mark
    }

    /// Whether they void a measurement that is dated `at`, by a writer that saw `seen`.
    #[inline]
    pub fn strike(&self, laws: Laws, seen: &[EffectId], at: Time) -> bool {
        self.is_recalled()
            || Some(at) < self.before(laws)
            || self.mark.is_some_and(|(mark, _)| seen.binary_search(&mark).is_err())
    }

    /// Whether a recall that has not ended voids the gauge's measurements, whatever their dates.
    pub fn is_recalled(&self) -> bool {
        self.open_recalls > 0
    }

    /// Measurements that are dated before this are void, whatever their writers saw.
    #[inline]
    pub fn before(&self, laws: Laws) -> Option<Time> {
        self.recalled_before.max(self.mark.filter(|_| laws > Laws::One).map(|(_, at)| at))
    }

    /// What the lane's voids say of one recall: nothing, that it is open, or when it ended.
    pub fn of_recall(&self, recall: &EffectId) -> Option<Option<Time>> {
        self.recalls.get(recall).copied()
    }

    /// The text of the latest void.
    pub fn text(&self) -> &str {
        self.latest.as_ref().map_or("", |(_, text)| text)
    }
}
