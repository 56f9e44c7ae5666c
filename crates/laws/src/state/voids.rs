//! The voids of one gauge in one lane.

use super::recalls::{Span, covers, is_older, join};
use super::{Effect, Map, SortedMap, SortedSet, UNDATED};
use crate::Laws;
use twinlaw_history::entry::{RecallEnd, Time};
use twinlaw_history::{Domain, EffectId};

#[derive(Debug, Clone, Default)]
pub(crate) struct GaugeVoids {
    /// The voids that name no recall, each with its earliest copy's time, and the least laws that a copy was made under.
    plain: Map<EffectId, (Time, Laws)>,
    /// The exclusive or of their ids, which is one id that says a tablet saw them all, and the time of the latest copy.
    mark: Option<(EffectId, Time)>,
    /// The same by laws 3. A retry does not make a void later. And keys can be chosen so that more voids give any
    /// exclusive or, so once one of several was made under those laws, they go by a hash of it and their number.
    firm_mark: Option<(EffectId, Time)>,
    /// How many of them have only copies that were made under laws 3.
    plain_of_laws_3: usize,
    /// Each recall that a void names, with all that they say of its end, and the least of their texts.
    recalls: SortedMap<EffectId, (Option<RecallEnd>, String)>,
    /// For those that spare older values, the earliest `since`.
    bounds: SortedMap<EffectId, Time>,
    /// How many have no end.
    open_recalls: usize,
    /// The latest end of any.
    recalled_before: Option<Time>,
    /// Those whose ends a value must have seen.
    ends_to_see: SortedSet<EffectId>,
    ends_in_doubt: SortedSet<EffectId>,
    /// The time and text of the latest void of either kind.
    latest: Option<(Time, String)>,
}

impl GaugeVoids {
    pub fn void(&mut self, effect: &Effect, text: &str) {
        let (mark, latest) = self.mark.get_or_insert((EffectId::default(), effect.at));
        *latest = effect.at.max(*latest);
        let known = self.plain.get(&effect.id).copied();
        let (at, laws) =
            known.map_or((effect.at, effect.laws), |(at, laws)| (at.min(effect.at), laws.min(effect.laws)));
        self.plain.insert(effect.id, (at, laws));
        self.plain_of_laws_3 += usize::from(laws >= Laws::Three);
        self.plain_of_laws_3 -= usize::from(known.is_some_and(|(_, laws)| laws >= Laws::Three));
        let mut firm_at = self.firm_mark.map_or(at, |(_, latest)| latest.max(at));
        match known {
            None => mark.0.iter_mut().zip(effect.id.0).for_each(|(a, b)| *a ^= b),
            Some((was, _)) if was > at => firm_at = self.plain.values().map(|(at, _)| *at).fold(at, Time::max),
            Some(_) => {}
        }
        let count = self.plain.size() as u64;
        let counted = || EffectId(Domain::Effect.hash(&[&mark.0[..], &count.to_be_bytes()].concat()));
        self.firm_mark = Some((if self.plain_of_laws_3 > 0 && count > 1 { counted() } else { *mark }, firm_at));
        self.note(effect.at, text);
    }

    pub fn recall(&mut self, recall: EffectId, (since, end): Span, at: Time, text: &str) {
        let known = self.recalls.get(&recall);
        match known.map_or(since, |_| since.min(self.bounds.get(&recall).copied())) {
            Some(since) => self.bounds.insert(recall, since),
            None => _ = self.bounds.remove(&recall),
        }
        let (was_open, end) = (known.is_some_and(|(end, _)| end.is_none()), join(end, known.and_then(|it| it.0)));
        let least_text = known.map_or(text, |(_, known)| text.min(known)).to_owned();
        self.open_recalls = self.open_recalls + usize::from(end.is_none()) - usize::from(was_open);
        let is_earlier = known.and_then(|it| it.0).zip(end).is_some_and(|(known, end)| end.at < known.at);
        self.recalls.insert(recall, (end, least_text));
        self.recalled_before = match is_earlier {
            true => self.recalls.values().filter_map(|(end, _)| Some((*end)?.at)).max(),
            false => self.recalled_before.max(end.map(|end| end.at)),
        };
        let (must_be_seen, is_in_doubt) = end.map_or((false, false), |end| (end.must_be_seen, end.is_in_doubt()));
        for (ids, is_among) in [(&mut self.ends_to_see, must_be_seen), (&mut self.ends_in_doubt, is_in_doubt)] {
            if is_among { ids.insert(recall) } else { _ = ids.remove(&recall) }
        }
        self.note(at, text);
    }

    fn note(&mut self, at: Time, text: &str) {
        if self.latest.as_ref().is_none_or(|(known_at, known)| (*known_at, &**known) < (at, text)) {
            self.latest = Some((at, text.to_owned()));
        }
    }

    /// The mark of the voids that name no recall, and the time of the latest.
    #[inline]
    pub fn mark(&self, laws: Laws) -> Option<(EffectId, Time)> {
        if laws >= Laws::Three { self.firm_mark } else { self.mark }
    }

    /// The marks by every number of the laws.
    pub fn marks(&self) -> impl Iterator<Item = EffectId> + use<> {
        let [mark, firm] = [self.mark, self.firm_mark].map(|mark| Some(mark?.0));
        mark.into_iter().chain(firm.filter(|_| firm != mark))
    }

    /// The recalls whose ends a value must have seen, ascending.
    pub fn ends_to_see(&self) -> impl Iterator<Item = EffectId> {
        self.ends_to_see.iter().copied()
    }

    pub fn ends_in_doubt(&self) -> impl Iterator<Item = EffectId> {
        self.ends_in_doubt.iter().copied()
    }

    /// Whether they strike a measurement that did not see `id`.
    pub fn demands(&self, laws: Laws, id: &EffectId) -> bool {
        self.mark(laws).is_some_and(|(mark, _)| mark == *id) || self.ends_to_see.contains(id)
    }

    /// Whether they void a measurement that is dated `at`, by a writer that saw `seen`.
    #[inline]
    pub fn strike(&self, laws: Laws, seen: &[EffectId], at: Time) -> bool {
        let missed = |id: EffectId| seen.binary_search(&id).is_err();
        if laws >= Laws::Four
            && self.spares_older_values()
            && self.bounds.values().any(|since| is_older(laws, at, seen, *since))
        {
            return self.firm_mark.is_some_and(|(mark, voided_at)| at < voided_at || missed(mark))
                || self.recalls().any(|(id, span, _)| covers(laws, &id, span, at, seen));
        }
        self.is_recalled()
            || Some(at) < self.before(laws)
            || self.mark(laws).is_some_and(|(mark, _)| missed(mark))
            || (laws >= Laws::Three && !self.ends_to_see.is_empty() && self.ends_to_see().any(missed))
            || (laws >= Laws::Three && self.recalled_before.is_some() && !missed(UNDATED))
    }

    /// Whether a recall that has not ended voids the gauge's measurements, however late they are.
    pub fn is_recalled(&self) -> bool {
        self.open_recalls > 0
    }

    /// Measurements that are dated before this are void, whatever their writers saw.
    #[inline]
    pub fn before(&self, laws: Laws) -> Option<Time> {
        self.recalled_before.max(self.mark(laws).filter(|_| laws > Laws::One).map(|(_, at)| at))
    }

    /// Whether any of the recalls has a `since`.
    pub fn spares_older_values(&self) -> bool {
        !self.bounds.is_empty()
    }

    /// Measurements that are known to be older than this are not void.
    pub fn since(&self) -> Option<Time> {
        self.bounds.values().min().copied().filter(|_| self.mark.is_none() && self.bounds.size() == self.recalls.size())
    }

    /// What the lane's voids say of one recall: nothing, that it is open, or how it ended.
    pub fn of_recall(&self, recall: &EffectId) -> Option<Option<RecallEnd>> {
        self.recalls.get(recall).map(|(end, _)| *end)
    }

    /// Each recall that they name, with its span and its text.
    pub fn recalls(&self) -> impl Iterator<Item = (EffectId, Span, &str)> {
        self.recalls.iter().map(|(id, (end, text))| (*id, (self.bounds.get(id).copied(), *end), &**text))
    }

    /// The text of the latest void.
    pub fn text(&self) -> &str {
        self.latest.as_ref().map_or("", |(_, text)| text)
    }
}
