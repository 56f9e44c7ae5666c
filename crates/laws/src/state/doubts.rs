//! Which orders a patch follows, where its own run does not settle that. All of this is from laws 4 on.
//!
//! Its copies may have seen different things, or its tablet may have been [unsure](super::UNSURE). Each such id is a *doubt*. A
//! patch does not follow an order that is in doubt, until a `resolve` says that it does.

use super::decisions::{Decisions, Stance};
use super::evidence::{Evidence, NONE, Row, Subject};
use super::{
    BEHIND, Map, STAMPED, Set, SortedMap, UNDATED, UNSURE, Zone, adjust, ascending, complement, longest_span_ms,
    span_mark, span_ms,
};
use crate::Laws;
use crate::input::second;
use std::borrow::Cow;
use std::sync::Arc;
use twinlaw_history::entry::{Doubt, Taken, Time};
use twinlaw_history::{EffectId, EntryId};

/// What a lane's `resolve` steps say of its doubts.
#[derive(Debug, Clone, Default)]
pub(crate) struct Resolutions {
    before: Set<Doubt>,
    /// For each step that says `after`, what all of its copies list. A retry may have met doubts that nobody was shown.
    lists: Map<EffectId, Arc<[Doubt]>>,
    /// How many of those have each.
    after: SortedMap<Doubt, u32>,
}

impl Resolutions {
    pub fn add(&mut self, step: EffectId, taken: Taken, doubts: &[Doubt]) {
        match (taken, self.lists.get(&step).cloned()) {
            (Taken::Before, _) => doubts.iter().for_each(|doubt| self.before.insert(*doubt)),
            (Taken::After, None) => {
                doubts.iter().for_each(|doubt| _ = adjust(&mut self.after, *doubt, 1));
                self.lists.insert(step, doubts.into());
            }
            (Taken::After, Some(known)) => {
                let (kept, dropped): (Vec<_>, Vec<_>) = known.iter().partition(|it| doubts.binary_search(it).is_ok());
                dropped.into_iter().for_each(|doubt| _ = adjust(&mut self.after, doubt, -1));
                self.lists.insert(step, kept.into());
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.before.is_empty() && self.lists.is_empty()
    }

    /// Where steps differ, `before` holds, since no part reads better for it.
    fn of(&self, copies: &[EntryId], id: EffectId) -> Option<Taken> {
        let mut doubts = copies.iter().map(|copy| (*copy, id));
        match doubts.clone().any(|doubt| self.before.contains(&doubt)) {
            true => Some(Taken::Before),
            false => doubts.any(|doubt| self.after.contains_key(&doubt)).then_some(Taken::After),
        }
    }
}

/// One id that a patch may or may not follow.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Open {
    pub id: EffectId,
    /// Some copy saw it. Otherwise a tablet did not know its order's age.
    pub is_between_copies: bool,
    pub resolved: Option<Taken>,
}

/// What a patch and its copies saw, taken together.
struct Pooled {
    /// Ascending.
    sure: Vec<EffectId>,
    open: Vec<Open>,
    /// The earliest and the latest of the copies that are not late.
    dates: (Time, Time),
}

impl Open {
    fn is_granted(&self, stance: Stance) -> bool {
        self.resolved.map_or(stance == Stance::Hopeful, |taken| taken == Taken::After)
    }
}

/// The ids that a patch follows, ascending, and the date that a gauge's cut-off is held against.
pub(crate) struct Followed<'a> {
    pub ids: Cow<'a, [EffectId]>,
    pub at: Time,
}

impl Evidence {
    /// False if no patch has a doubt, or follows anything but what its own run saw.
    #[inline]
    pub fn may_have_doubts(&self, laws: Laws) -> bool {
        laws >= Laws::Four && (self.calls.repeats() > 0 || self.is_unsure)
    }

    fn seen_by(&self, subject: Subject) -> &[EffectId] {
        &self.views[self.origin(subject).1 as usize]
    }

    /// None for a patch whose own run says it all.
    #[cold]
    fn pooled(&self, decisions: &Decisions, subject: Subject) -> Option<Pooled> {
        let (position, view) = self.origin(subject);
        let differ = self.copies(decisions.laws, &position.id).any(|copy| self.origin(copy).1 != view)
            || self.rezoned_copies(&position.id).is_some();
        (differ || self.seen_by(subject).binary_search(&UNSURE).is_ok()).then(|| self.pool(decisions, subject))?
    }

    fn pool(&self, decisions: &Decisions, subject: Subject) -> Option<Pooled> {
        let has = |subject, id: &EffectId| self.seen_by(subject).binary_search(id).is_ok();
        let (laws, copies) = (decisions.laws, self.copies(decisions.laws, &self.origin(subject).0.id));
        let mut copies = Vec::from_iter(copies.filter(|copy| *copy != subject).chain([subject]));
        let ids = Vec::from_iter(copies.iter().map(|copy| self.origin(*copy).0.id));
        copies.retain(|it| !matches!(it, Subject::Measurement(row) if self.is_restated(decisions, self.row(*row))));
        let originals = Vec::from_iter(copies.iter().copied().filter(|copy| !self.is_late(laws, *copy)));
        // Before schema 4, no tablet held a flag's date against what it saw.
        let is_earlier_flag = |it| matches!(it, Subject::Flag(index) if !self.flags[index as usize].is_of_schema_4);
        let own_date = |it| (!is_earlier_flag(it) && !has(it, &STAMPED)).then(|| self.date(it));
        let alike = |of: Subject| {
            copies
                .iter()
                .copied()
                .filter(move |it| *it == of || own_date(of).is_some_and(|at| own_date(*it) == Some(at)))
        };
        let heeded = || originals.iter().flat_map(|original| alike(*original));
        let seen = Vec::from_iter(ascending(heeded().flat_map(|copy| self.seen_by(copy)).copied()));
        let unsure = heeded().filter(|copy| has(*copy, &UNSURE)).flat_map(|copy| self.seen_by(copy)).map(complement);
        let is_sure = |id: &EffectId| {
            [UNDATED, BEHIND].contains(id)
                || span_ms(id).is_some()
                || originals.iter().all(|it| alike(*it).any(|copy| has(copy, id)))
        };
        let mut sure = Vec::from_iter(seen.iter().copied().filter(is_sure));
        let dates = originals.iter().map(|copy| self.date(*copy));
        let dates = dates.clone().min().zip(dates.max())?;
        // Either zone may be the right one. A sheet has no zone marks, so its copies' dates tell how far apart the zones are.
        let mut offsets_ms = seen.iter().filter_map(|id| Zone::of_mark(id)?.offset_ms());
        let apart_ms = match self.rezoned_copies(&self.origin(subject).0.id) {
            Some(_) => Some(dates.1.unix_ms().abs_diff(dates.0.unix_ms())),
            None => offsets_ms.next().zip(offsets_ms.next_back()).map(|(least, greatest)| greatest.abs_diff(least)),
        };
        if let Some(apart_ms) = apart_ms {
            let span = span_mark(longest_span_ms(&sure).saturating_add(apart_ms));
            sure = ascending(sure.into_iter().chain([span])).collect();
        }
        let others = ascending(seen.iter().copied().chain(unsure)).filter(|id| sure.binary_search(id).is_err());
        let open = others.map(|id| Open {
            id,
            is_between_copies: seen.binary_search(&id).is_ok(),
            resolved: decisions.resolutions.of(&ids, id),
        });
        let open = open.collect();
        Some(Pooled { sure, open, dates })
    }

    /// A fix is about the part as it was when its target was measured, so it follows what that does.
    pub fn followed(&self, decisions: &Decisions, subject: Subject) -> Followed<'_> {
        let about = match subject {
            Subject::Fix(index) => self.row_of(&self.fixes[index as usize].target).map(Subject::Measurement),
            _ => Some(subject),
        };
        let about = about.filter(|_| self.may_have_doubts(decisions.laws));
        let Some(Pooled { mut sure, open, dates: (earliest, latest) }) =
            about.and_then(|it| self.pooled(decisions, it))
        else {
            let view = self.view_of_releases(decisions.laws, subject);
            return Followed { ids: Cow::Borrowed(&self.views[view as usize]), at: self.date(subject) };
        };
        let granted = open.iter().filter(|it| it.is_granted(decisions.stance)).map(|it| it.id);
        // A copy that missed a void is then the repeat, and its date says nothing.
        let row = self.measurement(subject);
        let is_after_void = granted.clone().any(|id| row.is_some_and(|row| self.is_of_its_gauge(decisions, row, &id)));
        sure.extend(granted);
        sure.sort_unstable();
        Followed { ids: Cow::Owned(sure), at: if is_after_void { latest } else { earliest } }
    }

    /// [`Evidence::followed`], for one of the rows.
    #[inline]
    pub fn followed_by(&self, decisions: &Decisions, row: &Row) -> Followed<'_> {
        match self.may_have_doubts(decisions.laws).then(|| self.row_of(&row.position.id)).flatten() {
            Some(index) => self.followed(decisions, Subject::Measurement(index)),
            None => Followed { ids: Cow::Borrowed(&self.views[row.view as usize]), at: row.at },
        }
    }

    /// The revisions that a value for `row` names, if that came in a run with `view` and another copy of `row` changes them.
    ///
    /// No tablet holds a date against a revision, so that is done here. A looser plan must not clear an old file that is loaded again.
    #[inline]
    pub fn renamed(&self, decisions: &Decisions, row: &Row, view: u32) -> Option<Vec<EffectId>> {
        let has_copies = decisions.laws >= Laws::Four && self.copies_of(decisions.laws, &row.position.id).len() > 1;
        if has_copies && decisions.revisions.count() > 0 { self.latest_revisions(decisions, row, view) } else { None }
    }

    #[cold]
    fn latest_revisions(&self, decisions: &Decisions, row: &Row, view: u32) -> Option<Vec<EffectId>> {
        let (revisions, own) = (&decisions.revisions, &self.views[view as usize]);
        let is_other = |id: &EffectId| revisions.get(id).is_some() && own.binary_search(id).is_err();
        if !self.copies(decisions.laws, &row.position.id).any(|copy| self.seen_by(copy).iter().any(is_other)) {
            return None;
        }
        let Pooled { sure, open, dates: (earliest, _) } = self.pool(decisions, self.subject(&row.position.id)?)?;
        let is_in_time = |id: &EffectId| revisions.get(id).is_some_and(|it| second(it.at) <= second(earliest));
        let granted = open.iter().filter(|it| it.is_between_copies && it.is_granted(decisions.stance)).map(|it| it.id);
        let mut all = Vec::from_iter(sure.into_iter().filter(is_in_time).chain(granted).filter(is_other));
        if all.is_empty() {
            return None;
        }
        all.extend(own.iter().filter(|id| revisions.get(id).is_some()));
        let latest = all.iter().copied().filter(|id| !all.iter().any(|later| revisions.supersedes(*later, *id)));
        Some(ascending(latest).collect())
    }

    /// What a value for `row`, in a run with `view`, has its plans from.
    pub fn named(&self, decisions: &Decisions, row: &Row, view: u32) -> Cow<'_, [EffectId]> {
        self.renamed(decisions, row, view).map_or(Cow::Borrowed(&self.views[view as usize]), Cow::Owned)
    }

    /// Whether a value must follow `id` for its gauge's voids to spare it.
    fn is_of_its_gauge(&self, decisions: &Decisions, row: &Row, id: &EffectId) -> bool {
        let gauge = (row.gauge != NONE).then(|| &*self.gauges[row.gauge as usize]);
        gauge.and_then(|gauge| decisions.voided_gauges.get(gauge)).is_some_and(|it| it.demands(decisions.laws, id))
    }

    /// The doubts of a measurement or a flag that can bear on a reading, resolved or not.
    pub fn doubts(&self, decisions: &Decisions, subject: Subject) -> Vec<Open> {
        let may_have = self.may_have_doubts(decisions.laws) && !matches!(subject, Subject::Fix(_));
        let Some(Pooled { mut open, .. }) = may_have.then(|| self.pooled(decisions, subject)).flatten() else {
            return Vec::new();
        };
        let is_its_rework = |row: &Row, id: &EffectId| {
            let mut findings = decisions.reworks.get(id).into_iter().flatten().filter_map(|it| self.subject(it));
            findings.any(|finding| self.characteristic_of(finding) == Some(row.characteristic))
        };
        let row = self.measurement(subject);
        let ids = Vec::from_iter(open.iter().map(|it| it.id).filter(|id| decisions.revisions.get(id).is_some()));
        let is_later_revision = |id: &EffectId| ids.iter().any(|other| decisions.revisions.supersedes(*id, *other));
        open.retain(|Open { id, .. }| {
            decisions.ended.contains(id)
                || row.is_some_and(|row| {
                    is_its_rework(row, id) || self.is_of_its_gauge(decisions, row, id) || is_later_revision(id)
                })
        });
        open
    }
}
