//! What the catalogue knows of one part.

use super::archived::UNFOLDED;
use super::struck::is_watched;
use twinlaw_archive::{Indexing, LineFields};
use twinlaw_history::entry::{Suspect, Time};
use twinlaw_history::{WriterId, cbor_struct};
use twinlaw_laws::{Ground, Recall, State, Status};
use twinlaw_store::LogPosition;

pub(super) use twinlaw_archive::{Term, TermKind as Kind, field_terms, gauge_terms};

/// Among a fold's tags: the part may be owed a step for [struck values](super::struck).
pub(super) const MAY_BE_OWED: Term = Term::MAX - 1;

pub(super) fn status_term(status: Status) -> Term {
    status as Term
}

/// A lane that this recall calls for a step in has one of these.
pub fn terms_of_recall(recall: &Recall<'_>) -> Vec<Term> {
    match recall.of {
        Suspect::Gauge(gauge) => gauge_terms(gauge).into(),
        Suspect::Lot(_) if recall.end.is_some() => vec![Kind::Recall.term(recall.id.0)],
        Suspect::Lot(lot) => lot.iter().take(1).flat_map(field_terms).collect(),
    }
}

/// A layer's share of the facts about a part. Positions are in the log.
#[derive(Debug, Clone)]
pub struct Row {
    /// The positions of its first and last run.
    pub first: u64,
    pub last: u64,
    /// No row of a table is dated later than this by these runs.
    pub latest: Time,
    /// Ascending, each with the position of the first run that had it. A tag stays here after it is removed.
    pub terms: Vec<(Term, u64)>,
    pub folded: Option<Folded>,
}
cbor_struct!(Row { first, last, latest, terms, folded });

/// What the runs before `end` amount to.
#[derive(Debug, Clone)]
pub struct Folded {
    end: u64,
    status: Term,
    /// If the status may have grounds, the last term is no tag: it has a bit for each ground. The stored layout has no other
    /// place that `cb3e7c20` passes over.
    pub tags: Vec<Term>,
    pub components: u64,
}
cbor_struct!(Folded { end, status, tags, components });

impl Folded {
    pub fn of(state: &State, end: LogPosition) -> Folded {
        let (status, tags) = state.status_and_tags();
        let grounds = status.may_have_grounds().then(|| state.grounds(status).into_iter().map(bit_of).sum());
        let mark = is_watched(state, status).then_some(MAY_BE_OWED);
        let tags = tags.iter().map(|tag| Kind::Tag.term(tag)).chain(mark).chain(grounds).collect();
        Folded { end: end.0, status: status_term(status), tags, components: state.components().count() as u64 }
    }

    pub fn status(&self) -> Status {
        Status::ALL[self.status as usize]
    }

    /// None if an earlier release made the fold, and did not note them.
    fn ground_bits(&self) -> Option<Term> {
        let may_have_grounds = Status::ALL.get(self.status as usize).is_some_and(|it| it.may_have_grounds());
        if may_have_grounds { self.tags.last().copied().filter(|last| *last < 1 << Ground::ALL.len()) } else { Some(0) }
    }

    pub fn grounds(&self) -> Vec<Ground> {
        let bits = self.ground_bits().expect("`folded_at` gives no fold of an earlier release");
        Ground::ALL.into_iter().filter(|ground| bits & bit_of(*ground) != 0).collect()
    }
}

fn bit_of(ground: Ground) -> Term {
    1 << ground as u8
}

impl Row {
    /// For a run whose entries were checked when it was admitted.
    pub fn of_run(position: LogPosition, writer: WriterId, entries: &[u8], plans: LineFields<'_>) -> Row {
        let mut names = foldhash::HashSet::default();
        twinlaw_archive::note_terms(entries, Indexing::Plain(plans), &mut names);
        let terms = names.into_iter().map(|(kind, name)| kind.term(name)).chain([Kind::Writer.term(writer.0)]);
        let mut terms: Vec<_> = terms.map(|term| (term, position.0)).collect();
        terms.sort_unstable();
        Row {
            first: position.0,
            last: position.0,
            latest: twinlaw_laws::rows::latest_date(entries),
            terms,
            folded: None,
        }
    }

    /// The share that records a fold of this row's lane.
    pub fn with_fold(&self, folded: Folded) -> Row {
        Row { terms: Vec::new(), folded: Some(folded), ..*self }
    }

    /// Adds a later layer's share. That of a tablet's unsealed runs comes last, and has the first position.
    pub fn absorb(&mut self, later: &Row) {
        (self.first, self.last) = (self.first.min(later.first), self.last.max(later.last));
        self.latest = self.latest.max(later.latest);
        let news: Vec<_> = later.terms.iter().filter(|(term, at)| !self.had(*term, at.saturating_add(1))).collect();
        if !news.is_empty() {
            self.terms.extend(news);
            self.terms.sort();
            self.terms.dedup_by_key(|(term, _)| *term);
        }
        let end = |row: &Row| row.folded.as_ref().map(|folded| folded.end);
        if end(later) > end(self) {
            self.folded.clone_from(&later.folded);
        }
    }

    /// Whether a run before `end` had the term.
    pub fn had(&self, term: Term, end: u64) -> bool {
        self.terms.binary_search_by_key(&term, |(term, _)| *term).is_ok_and(|found| self.terms[found].1 < end)
    }

    /// Whether it had one term of each list.
    pub fn had_all(&self, terms: &[Vec<Term>], end: u64) -> bool {
        terms.iter().all(|any| any.iter().any(|term| self.had(*term, end)))
    }

    /// The fold, if it is of exactly the runs before `end`, and has its grounds. The row must have every layer's share.
    pub fn folded_at(&self, end: LogPosition) -> Option<&Folded> {
        self.folded.as_ref().filter(|folded| self.last < folded.end.min(end.0) && folded.ground_bits().is_some())
    }

    /// What a search can find it by.
    pub fn keys(&self) -> impl Iterator<Item = Term> {
        let mark = self.folded.iter().flat_map(|folded| &folded.tags).filter(|tag| **tag == MAY_BE_OWED);
        self.terms
            .iter()
            .map(|(term, _)| *term)
            .chain(self.folded.as_ref().map(|folded| folded.status))
            .chain(mark.copied())
    }

    /// Whether its fold has the mark for struck values, or could not be made since the lane was cold.
    pub fn may_be_owed(&self) -> bool {
        let folded = self.folded_at(LogPosition(u64::MAX));
        folded.map_or_else(|| self.had(UNFOLDED, u64::MAX), |folded| folded.tags.contains(&MAY_BE_OWED))
    }

    /// About how much memory it takes in a map, apart from its part's name.
    pub fn size_bytes(&self) -> usize {
        let tags = self.folded.as_ref().map_or(0, |folded| size_of_val(&folded.tags[..]));
        2 * size_of::<(String, Row)>() + size_of_val(&self.terms[..]) + tags
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_releases_fold_stands_only_if_its_status_has_no_grounds() {
        let row = Row::of_run(LogPosition(0), WriterId([1; 32]), &[], &|_| None);
        let stands = |status, tags: &[Term]| {
            let folded = Folded { end: 9, status: status_term(status), tags: tags.into(), components: 0 };
            row.with_fold(folded).folded_at(LogPosition(9)).map(Folded::grounds)
        };
        let tag = Kind::Tag.term("urgent");
        assert_eq!([stands(Status::Held, &[]), stands(Status::Held, &[tag])], [None, None]);
        assert_eq!(stands(Status::Released, &[tag]), Some(vec![]));
        assert_eq!(stands(Status::Held, &[tag, 1]), Some(vec![Ground::OpenFinding]));
    }

    #[test]
    fn a_run_that_is_sealed_during_a_listing_still_counts_as_unsealed() {
        let (writer, end) = (WriterId([1; 32]), 100);
        let mut row = Row::of_run(LogPosition(end), writer, &[], &|_| None);
        assert!(!row.had(Kind::Writer.term(writer.0), end));
        row.absorb(&Row::of_run(LogPosition(0), writer, &[], &|_| None));
        assert_eq!(row.terms, [(Kind::Writer.term(writer.0), 0)]);
    }
}
