//! Whether a new measurement is known to follow the voids and the recalls of its gauge, and the lane's reworks and
//! the ends of its releases.
//!
//! A value counts after a void, or after a recall's end, only if its run says that its writer saw that. A tablet says so
//! only for a value that it knows to have been taken later, and judges that by its own clock alone. So no wrong clock at
//! a plant makes a value count. Where no plant could tell the tablet when the order was given, the run says that it is unsure.

use super::heard::{Sequence, second};
use super::{Draft, Heard, News};
use crate::state::{GaugeVoids, Span, UNSURE, ascending, complement, covers, span_mark};
use crate::{Laws, State};
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::EffectId;
use twinlaw_history::entry::{Body, Correction, Measure, Time};

/// How far the clock of an instrument or a plant may be ahead of the tablet's. Past that, one of the two is wrong.
const AHEAD_MS_MAX: i64 = 5 * 60_000;

/// A span that ends with its saving is rounded up to this, so that values of about one age share a run.
const OPEN_SPAN_STEP_MS: u64 = 3_600_000;

/// What a patch says of when it was taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Taken {
    /// It gives no time.
    Now,
    At(Time),
    /// It says that its time is unknown.
    Unknown,
    /// The same, but it is after the reworks that its tablet holds.
    AfterRework,
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Until {
    Time(Time),
    /// Only its start is known.
    Saving,
}

/// What a tablet knows of one gauge's recalls from the lane [`RECALLS`](crate::RECALLS).
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Recalled {
    spans: Vec<(EffectId, Span)>,
    /// The latest `since`.
    since: Option<Time>,
    is_open: bool,
    /// The latest end.
    cut_off: Option<Time>,
    /// The ends that must be seen, by their recalls' ids, each with when the tablet heard of it.
    heard: BTreeMap<EffectId, News>,
    /// The [marks](crate::end_mark) of the orders that gave those ends, and the ids of the recalls whose ends are in doubt, likewise.
    end_marks: Vec<(EffectId, News)>,
    /// When the last of the ends that are in doubt is known to have been given.
    heard_of_the_rest: Option<Time>,
}

impl Recalled {
    fn of(gauge: &str, recalls: &State, heard: &Heard) -> Option<Recalled> {
        let mut found = None;
        for recall in recalls.recalls_of(gauge) {
            let found = found.get_or_insert_with(Recalled::default);
            found.spans.push((recall.id, (recall.since, recall.end)));
            found.since = found.since.max(recall.since);
            found.cut_off = found.cut_off.max(recall.end.map(|end| end.at));
            match recall.end {
                None => found.is_open = true,
                Some(end) if end.must_be_seen => _ = found.heard.insert(recall.id, heard.of(&recall.id)),
                Some(end) if !end.is_in_doubt() => {}
                Some(_) => {
                    let news = heard.of(&recall.id);
                    found.heard_of_the_rest = found.heard_of_the_rest.max(Some(news.given_by));
                    found.end_marks.push((recall.id, news));
                }
            }
        }
        let mut found = found?;
        found.end_marks.extend(recalls.decisions.recalls.end_marks(gauge).map(|mark| (mark, heard.of(&mark))));
        Some(found)
    }
}

/// Holds the drafts that a tablet is about to save at `now` against the fleet's recalls, whose lane is in the state
/// `recalls`. `heard` is of that lane, and by the same clock.
pub fn meet_recalls(drafts: &mut [Draft], recalls: &State, heard: &Heard, now: Time) {
    let (mut gauges, has_recalls) = (BTreeMap::<String, _>::new(), recalls.recalls().next().is_some());
    for draft in drafts {
        draft.is_ahead = matches!(draft.taken, Taken::At(at) if at.unix_ms() - now.unix_ms() > AHEAD_MS_MAX);
        if let (Taken::At(at), Some(Until::Saving)) = (draft.taken, draft.until) {
            let span_ms = now.max(at).unix_ms().abs_diff(at.unix_ms()).next_multiple_of(OPEN_SPAN_STEP_MS);
            draft.until =
                Some(Until::Time(Time::saturating_from_unix_ms(at.unix_ms().saturating_add_unsigned(span_ms))));
        }
        draft.clock = (!matches!(draft.taken, Taken::At(_))).then_some(now);
        draft.is_clock_slow = heard.is_by_a_slow_clock;
        if has_recalls && let Body::Measure(Measure { gauge: Some(gauge), .. }) = draft.decoded().body {
            let of_gauge = || Recalled::of(gauge, recalls, heard).map(Arc::new);
            draft.recalled = gauges.entry(gauge.to_owned()).or_insert_with(of_gauge).clone();
        }
    }
}

/// What a measurement's run must have in its `seen` and must not have.
#[derive(Default)]
pub(super) struct Sight {
    /// What it is known to follow.
    pub follows: Vec<EffectId>,
    /// The marks, recalls, reworks and ended releases that it is not known to follow.
    pub barred: Vec<EffectId>,
}

impl Sight {
    pub fn add(&mut self, id: EffectId, sequence: Sequence) {
        match sequence {
            Sequence::After => self.follows.push(id),
            Sequence::Unsure => {
                self.follows.extend([UNSURE, complement(&id)]);
                self.barred.push(id);
            }
            Sequence::Before => self.barred.extend([id, complement(&id)]),
        }
    }
}

impl Draft {
    /// Whether it is a measurement or a flag with a date of its own, and so needs [`Draft::heard`].
    pub fn is_dated(&self) -> bool {
        matches!(self.taken, Taken::At(_)) && matches!(self.decoded().body, Body::Measure(_) | Body::Flag(_))
    }

    /// Holds a date against a turning point of its lane, whose receipt has the time `claimed`.
    fn against(&self, at: Time, id: &EffectId, claimed: Option<Time>) -> Sequence {
        match &self.heard {
            _ if Some(second(at)) < claimed.map(second) => Sequence::Before,
            Some(heard) => heard.of(id).place_to_the_second(at),
            None => Sequence::After,
        }
    }

    /// A date that has not come says no more than none.
    fn when(&self) -> Taken {
        if self.is_ahead { Taken::Unknown } else { self.taken }
    }

    /// Whether its date says nothing of when it was taken.
    fn is_undated(&self) -> bool {
        matches!(self.when(), Taken::Unknown | Taken::AfterRework)
    }

    /// Whether it may be from before a rework that its tablet holds.
    fn may_be_early(&self) -> bool {
        matches!(self.taken, Taken::At(_) | Taken::Unknown)
    }

    /// Whether its run needs the undated mark. An end that goes by dates may have had a slow clock, and nothing else strikes
    /// what was taken before the tablet heard of it.
    pub(super) fn follows_no_end(&self) -> bool {
        let heard = self.recalled.as_ref().and_then(|recalled| recalled.heard_of_the_rest);
        self.is_undated() || matches!(self.taken, Taken::At(at) if Some(at) < heard)
    }

    /// Whether it has a gauge, and its tablet dates it by a clock that a plant or an order has shown to be slow.
    pub(super) fn is_behind(&self, state: &State) -> bool {
        let is_slow = |clock: Time| {
            self.is_clock_slow
                || state.decisions.latest_at.is_some_and(|at| at.unix_ms() - clock.unix_ms() > AHEAD_MS_MAX)
                || self.recalled.as_ref().is_some_and(|recalled| Some(clock) < recalled.since)
        };
        self.clock.is_some_and(is_slow) && state.laws() >= Laws::Four && self.is_by_a_gauge()
    }

    /// How long after its date it may have been taken. That matters only to a gauge's recall.
    pub(super) fn span_ms(&self, state: &State) -> u64 {
        match (self.taken, self.until.filter(|_| state.laws() >= Laws::Five && self.is_by_a_gauge())) {
            (Taken::At(at), Some(Until::Time(until))) => until.unix_ms().abs_diff(at.unix_ms()),
            (_, Some(_)) => u64::MAX,
            (_, None) => 0,
        }
    }

    pub(super) fn span_mark(&self, state: &State) -> Option<EffectId> {
        Some(self.span_ms(state)).filter(|span_ms| *span_ms > 0).map(span_mark)
    }

    /// Whether its date is held against those of the lane's values.
    pub(super) fn reads_dates(&self, state: &State) -> bool {
        let has_mark = |measure: &Measure<'_>| {
            state.voids_of(measure).is_some_and(|voids| voids.marks().next().is_some())
                || state.marks_of_other_spellings(measure).next().is_some()
        };
        let has_reworks = !state.decisions.reworks.is_empty();
        self.may_be_early()
            && (has_reworks || !state.decisions.voided_gauges.is_empty())
            && matches!(&self.decoded().body, Body::Measure(measure) if has_reworks || has_mark(measure))
    }

    /// A date that is unknown or false comes before it.
    pub(super) fn against_rework(&self, rework: &EffectId, state: &State) -> Sequence {
        match self.when() {
            Taken::Now | Taken::AfterRework => Sequence::After,
            Taken::At(at) => self.against(at, rework, Some(state.time_of_rework(rework))),
            Taken::Unknown => Sequence::Before,
        }
    }

    pub(super) fn follows_rework(&self, rework: &EffectId, state: &State) -> bool {
        self.against_rework(rework, state) == Sequence::After
    }

    /// A fix is about the time of its target.
    pub(super) fn against_end_of(&self, release: &EffectId, state: &State) -> Sequence {
        match (self.decoded().body, self.when()) {
            (Body::Measure(_), Taken::At(at)) => self.against(at, release, state.decisions.time_of_end(release)),
            (Body::Measure(_), Taken::Unknown | Taken::AfterRework) => Sequence::Before,
            (Body::Correct(Correction { target, .. }), _) => {
                Sequence::after_if(state.evidence.row_of(&target).is_some_and(|target| {
                    let target = state.evidence.standing(state.laws(), state.evidence.row(target));
                    state.evidence.views[target.view as usize].binary_search(release).is_ok()
                }))
            }
            _ => Sequence::After,
        }
    }

    /// Whether it is known to be about the part as it was after a release ended.
    pub(super) fn follows_end_of(&self, release: &EffectId, state: &State) -> bool {
        self.against_end_of(release, state) == Sequence::After
    }

    /// Whether `id` would claim too much of a rework, whether or not that still waits: that this follows it, or may.
    pub(super) fn precedes_rework(&self, id: &EffectId, state: &State) -> bool {
        let claims = [(*id, Sequence::After), (complement(id), Sequence::Unsure)];
        self.may_be_early()
            && claims.iter().any(|(rework, claim)| {
                state.decisions.reworks.contains_key(rework)
                    && matches!(self.decoded().body, Body::Measure(_))
                    && self.against_rework(rework, state) < *claim
            })
    }

    /// Holds its date against the news of its gauge's voids. The laws themselves hold it against their receipts.
    fn against_news_of_void(&self, measure: &Measure<'_>, state: &State) -> Sequence {
        match (self.taken, state.voids_of(measure).and_then(|voids| voids.mark(state.laws()))) {
            (Taken::At(at), Some((mark, _))) => self.against(at, &mark, None),
            _ => Sequence::After,
        }
    }

    /// Whether its date is no later than that of a value which a void of its gauge has struck. The instrument's clock may be
    /// ahead of the tablet's.
    fn is_among_voided(&self, measure: &Measure<'_>, state: &State) -> bool {
        let (Taken::At(at), true) = (self.taken, state.laws() >= Laws::Three) else { return false };
        let own = state.voids_of(measure).and_then(|it| Some((it.mark(state.laws())?.0, it.before(state.laws())?)));
        let mut marks = own.into_iter().chain(state.marks_of_other_spellings(measure));
        marks.any(|(mark, cut_off)| at >= cut_off && state.has_voided_since(measure, mark, at))
    }

    pub(super) fn is_by_a_gauge(&self) -> bool {
        matches!(self.decoded().body, Body::Measure(Measure { gauge: Some(_), .. }))
    }

    /// Whether [`Draft::sight`] could have anything.
    pub(super) fn may_meet_a_void(&self, state: &State) -> bool {
        self.recalled.is_some() || !state.decisions.voided_gauges.is_empty()
    }

    pub(super) fn sight(&self, measure: &Measure<'_>, state: &State) -> Sight {
        let (voids, heard) = (state.voids_of(measure), self.recalled.as_ref().map(|recalled| &recalled.heard));
        let mut sight = Sight::default();
        let in_lane = voids.into_iter().flat_map(|voids| voids.ends_to_see());
        for recall in heard.into_iter().flat_map(BTreeMap::keys).copied().chain(in_lane) {
            sight.add(recall, self.against_news(heard.and_then(|heard| heard.get(&recall))));
        }
        for mark in voids.into_iter().flat_map(|voids| voids.marks()) {
            let is_early = self.is_undated() || self.is_among_voided(measure, state);
            sight.add(mark, if is_early { Sequence::Before } else { self.against_news_of_void(measure, state) });
        }
        for (mark, _) in state.marks_of_other_spellings(measure) {
            let sequence = match self.taken {
                _ if self.is_undated() || self.is_among_voided(measure, state) => Sequence::Before,
                Taken::At(at) => self.against(at, &mark, None),
                _ => Sequence::After,
            };
            sight.add(mark, sequence);
        }
        sight
    }

    /// Adds the ends that it need not have seen in order to count. They bear on it after a revocation, or if they are in doubt.
    pub(super) fn add_end_marks(&self, sight: &mut Sight) {
        for (mark, news) in self.recalled.iter().flat_map(|recalled| &recalled.end_marks) {
            sight.add(*mark, Sequence::after_if(self.against_news(Some(news)) == Sequence::After));
        }
    }

    /// For the end of a recall, with its news if that came in the lane of the recalls.
    fn against_news(&self, news: Option<&News>) -> Sequence {
        match self.when() {
            Taken::Now => Sequence::After,
            Taken::At(at) => news.map_or(Sequence::Before, |news| news.place(at)),
            Taken::Unknown | Taken::AfterRework => Sequence::Before,
        }
    }

    /// Whether it is keyed, and its date does not show that its copies follow what it saw. [`Draft::date`] may give a measurement
    /// its gauge's cut-off, and a flag sees the end of a release whatever its date.
    pub(super) fn is_stamped(&self, state: &State) -> bool {
        self.call.is_some()
            && match self.taken {
                Taken::Now => {
                    self.may_meet_a_void(state)
                        && matches!(&self.decoded().body, Body::Measure(it) if self.cut_off(it, state).is_some())
                }
                Taken::At(at) => state.decisions.standing_releases(true).into_iter().any(|release| {
                    matches!(self.decoded().body, Body::Flag(_))
                        && (self.is_ahead
                            || self.against(at, &release, state.decisions.time_of_end(&release)) < Sequence::After)
                }),
                Taken::Unknown | Taken::AfterRework => false,
            }
    }

    /// Values of its gauge that are dated before this are void.
    fn cut_off(&self, measure: &Measure<'_>, state: &State) -> Option<Time> {
        let in_lane = state.voids_of(measure).and_then(|voids| voids.before(state.laws()));
        let as_spelled_otherwise = state.marks_of_other_spellings(measure).map(|(_, at)| at).max();
        in_lane.max(as_spelled_otherwise).max(self.recalled.as_ref().and_then(|recalled| recalled.cut_off))
    }

    /// The date of a measurement that is saved at `now`.
    pub(super) fn date(&self, measure: &Measure<'_>, state: &State, now: Time) -> Time {
        match self.taken {
            Taken::At(at) => at,
            // It is taken after each void that its writer has seen, so a slow clock must not make it void.
            Taken::Now => self.cut_off(measure, state).map_or(now, |cut_off| cut_off.max(now)),
            Taken::Unknown | Taken::AfterRework => now,
        }
    }

    /// Whether a measurement that was saved at `at`, in a run with `seen`, is void, or will be once a plant has it.
    pub(super) fn was_struck(&self, gauge: &str, state: &State, (at, seen): (Time, &[EffectId])) -> bool {
        let mut spans = self.recalled.iter().flat_map(|recalled| &recalled.spans);
        state.decisions.voids(gauge, seen, at) || spans.any(|(id, span)| covers(state.laws(), id, *span, at, seen))
    }

    /// Whether its own date is before a recall's `since`, and nothing else strikes it.
    fn is_spared(&self, measure: &Measure<'_>, state: &State) -> bool {
        let (Taken::At(at), Some(gauge), Some(recalled)) = (self.when(), measure.gauge, &self.recalled) else {
            return false;
        };
        let seen =
            || Vec::from_iter(ascending(self.sight(measure, state).follows.into_iter().chain(self.span_mark(state))));
        Some(at) < recalled.since && !self.follows_no_end() && !self.was_struck(gauge, state, (at, &seen()))
    }

    /// Why a new measurement is void from the start, or will be once a plant has it.
    pub(super) fn why_void(&self, measure: &Measure<'_>, state: &State) -> Option<&'static str> {
        if self.is_spared(measure, state) {
            return None;
        }
        let recalled = self.recalled.as_deref();
        // The lane's own void may not have been told of the end yet.
        let is_open_in_lane =
            |voids: &GaugeVoids| voids.is_recalled() && recalled.is_none_or(|recalled| recalled.cut_off.is_none());
        let is_barred = || !self.sight(measure, state).barred.is_empty();
        if recalled.is_some_and(|it| it.is_open) || state.voids_of(measure).is_some_and(is_open_in_lane) {
            return Some("is recalled");
        }
        match self.taken {
            Taken::Now => None,
            Taken::Unknown | Taken::AfterRework => {
                self.cut_off(measure, state).map(|_| "was voided or recalled, and this value has no date")
            }
            Taken::At(at) if Some(at) < self.cut_off(measure, state) => {
                Some("was voided or recalled after this value's date")
            }
            Taken::At(_) if self.is_ahead => {
                self.cut_off(measure, state).map(|_| "was voided or recalled, and this value's date has not come yet")
            }
            Taken::At(_) if self.is_among_voided(measure, state) => {
                Some("was voided, and so was a value of this date or a later one")
            }
            Taken::At(_) if self.against_news_of_void(measure, state) < Sequence::After => {
                Some("was voided, and that is not known to have been before this value's date")
            }
            Taken::At(_) if !is_barred() && !self.follows_no_end() => None,
            Taken::At(_) => Some("was recalled, and the recall is not known to have ended before this value's date"),
        }
    }
}
