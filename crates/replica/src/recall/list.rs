//! Listing the parts that match a filter, a page at a time and all pages at one frontier.

use super::archived::{BATCH_PARTS, UNFOLDED, terms_of};
use super::layers::{Clue, Layers, Rows};
use super::row::{Kind, Row, Term, field_terms, gauge_terms, status_term};
use super::upkeep::STEP_FOLDS;
use super::{Component, Moment};
use crate::{Code, Error, Replica, Result};
use parking_lot::MutexGuard;
use serde::Serialize;
use std::collections::BTreeSet;
use twinlaw_history::Hash;
use twinlaw_history::entry::Fields;
use twinlaw_laws::{Ground, State, Status};

/// A page that has any part ends after this many folds, about a second's work, even if it is not full.
const PAGE_FOLDS_MAX: usize = 8192;

/// A part must meet every field that is given.
#[derive(Debug, Clone, Default)]
pub struct Filter {
    /// It has one of these. With none, any will do.
    pub statuses: Vec<Status>,
    /// Its name starts with this.
    pub prefix: String,
    /// Its name is this or a later one.
    pub from: String,
    /// It has this tag now.
    pub tag: Option<String>,
    /// It was ever measured with this gauge in any spelling, whether or not that measurement still counts.
    pub gauge: Option<String>,
    /// It has an entry by the node with this id, or by any with this name.
    pub writer: Option<String>,
    /// It has each of these, in any spelling: on a patch, an accepted step or a line of one of its plans.
    pub fields: Fields,
    /// It rests on a file's value that is not known to be newer than a strike.
    pub in_question: bool,
}

impl Filter {
    /// No earlier name matches.
    pub(super) fn start(&self) -> &str {
        self.prefix.as_str().max(&self.from)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Listed {
    pub part: String,
    pub status: Status,
    /// What stands against the part that its status does not say.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub grounds: Vec<Ground>,
    /// See [`Status::is_marked_by`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unreleased_component: Option<Component>,
    /// At a tablet, what is held of it may be of any age.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub stale: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct PartsPage {
    /// By name. It is empty only if no more parts match.
    pub parts: Vec<Listed>,
    /// Parts with the prefix that a tablet holds, and shows no status of until a sync. Any of them might match.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub withheld: Vec<String>,
    /// The history hash of what every page of this listing reflects.
    pub frontier: Hash,
    /// Where the feed of changes goes on from that frontier.
    pub changes: String,
    /// Where the next page starts, unless this is the last.
    pub next: Option<String>,
}

impl Replica {
    /// At most `limit` matching parts. With the `next` of a page, it goes on at that page's frontier.
    pub fn parts(&self, filter: &Filter, next: Option<&str>, limit: usize) -> Result<PartsPage> {
        let mut page = self.some_parts(filter, next, limit)?;
        while let Some(next) = page.next.as_deref().filter(|_| page.parts.is_empty()) {
            page = self.some_parts(filter, Some(next), limit)?;
        }
        Ok(page)
    }

    /// The same, but under a floor it fetches only so many lanes. So the page may be empty though more parts match.
    pub fn some_parts(&self, filter: &Filter, next: Option<&str>, limit: usize) -> Result<PartsPage> {
        let (moment, mut bookmark) = self.resume_listing(next)?;
        let withheld = moment.withheld.left_out(&filter.prefix)?;
        bookmark.from = bookmark.from.max(filter.start().to_owned());
        let (mut parts, from) = self.mending_catalogue(|| moment.page(filter, &bookmark.from, limit.max(1)))?;
        if from.is_some() {
            self.remember_listing(&bookmark, next.is_none().then_some(&moment));
        }
        drop(moment);
        self.refuse_doubtful_releases(parts.iter().filter(|it| it.status == Status::Released).map(|it| &it.part))?;
        if filter.statuses.contains(&Status::Escape) {
            self.refuse_doubtful_answer()?;
        }
        let mut awaiting = self.awaiting();
        parts.iter_mut().for_each(|it| it.stale = it.stale || awaiting.at_a_tablet(&it.part));
        let (frontier, changes) = (bookmark.frontier, bookmark.cursor.clone());
        Ok(PartsPage { parts, withheld, frontier, changes, next: from.map(|from| bookmark.text_from(from)) })
    }
}

impl Moment<'_> {
    /// The terms for a filter's gauge, tag, fields and writer. A part must have had one of each list.
    fn terms(&self, filter: &Filter) -> Result<Vec<Vec<Term>>> {
        let mut terms = Vec::from_iter(filter.gauge.iter().map(|gauge| gauge_terms(gauge).to_vec()));
        terms.extend(filter.tag.iter().map(|tag| vec![Kind::Tag.term(tag)]));
        terms.extend(filter.fields.iter().map(|field| field_terms(field).into()));
        if let Some(writer) = &filter.writer {
            let nodes = self.snapshot.enrolments().chain([self.replica.identity.enrolment()]);
            let named = nodes.filter(|node| node.name() == writer || writer.parse().is_ok_and(|id| node.id() == id));
            let ids: Vec<_> = named.map(|node| Kind::Writer.term(node.id().0)).collect();
            if ids.is_empty() {
                return Err(Error::new(Code::BadInput, format!("no writer here has the name or whole id {writer:?}")));
            }
            terms.push(ids);
        }
        Ok(terms)
    }

    /// The catalogue with every run of this moment, and how far it is settled.
    pub fn layers(&self) -> Result<(Layers, u64)> {
        let (mut catalogue, plans) = (self.replica.catalogue.lock(), |plan| self.replica.line_fields(plan));
        while {
            catalogue.follow(&self.replica.store().snapshot(), &plans)?;
            catalogue.position() < self.end
        } {
            MutexGuard::bump(&mut catalogue);
        }
        if catalogue.floor > self.snapshot.floor_position() {
            return Err(twinlaw_store::Error::BelowFloor(self.snapshot.floor_position()).into());
        }
        let (mut layers, settled) = (catalogue.layers.clone(), catalogue.settled);
        drop(catalogue);
        // As if they were at the start of the log, so that they are before the end, and at its end, so that no fold
        // stands for them.
        let mut unsealed = Rows::new();
        for (part, run) in self.unsealed.iter().flat_map(|(part, runs)| runs.iter().map(move |run| (part, run))) {
            let share =
                Row { last: u64::MAX, ..Row::of_run(Default::default(), run.writer(), run.entry_bytes(), &plans) };
            unsealed.entry(part.clone()).and_modify(|row| row.absorb(&share)).or_insert(share);
        }
        layers.memory.push(unsealed.into());
        Ok((layers, settled))
    }

    /// The parts, and where the next page starts.
    pub(super) fn page(&self, filter: &Filter, from: &str, limit: usize) -> Result<(Vec<Listed>, Option<String>)> {
        let (terms, (layers, settled)) = (self.terms(filter)?, self.layers()?);
        // Each of these picks every part that matches, and some more. A stored status holds only for a settled part.
        let by_term = terms.iter().map(|keys| Clue::of_keys(keys.clone()));
        let statuses = filter.statuses.iter().copied().map(status_term).chain([UNFOLDED]).collect();
        let by_status =
            (!filter.statuses.is_empty()).then(|| Clue { since: settled.min(self.end.0), ..Clue::of_keys(statuses) });
        // The archive knows terms better than statuses.
        let has_floor = self.snapshot.floor().is_some();
        let by_status = by_status.filter(|_| !has_floor || terms.is_empty());
        // Nor does the catalogue know a status from before its floor.
        let by_status = by_status.filter(|_| self.dropped.is_none());
        let clue = by_term.chain(by_status).min_by_key(|clue| layers.cost(clue)).unwrap_or_default();
        let tag = filter.tag.as_ref().map(|tag| Kind::Tag.term(tag));
        let gauge = filter.gauge.as_deref();
        let mut proofs = Vec::from_iter(filter.fields.iter().map(|field| field_terms(field)[0]));
        proofs.extend(gauge.map(|gauge| gauge_terms(gauge)[0]));
        let matches = |state: &State| state.has_fields(&filter.fields) && gauge.is_none_or(|it| state.has_gauge(it));
        // An empty log has no position before its end.
        let end = self.end.0.max(self.unsealed.len().min(1) as u64);

        let (mut parts, mut next, mut folds, mut fold_count) = (Vec::new(), None, Vec::new(), 0);
        let mut assemblies = BTreeSet::new();
        let mut batch = Vec::new();
        if has_floor {
            let archived = if terms.is_empty() { terms_of(&filter.statuses) } else { clue.keys.clone() };
            let count = if filter.statuses.is_empty() { limit.min(BATCH_PARTS) } else { BATCH_PARTS };
            (batch, next) = self.batch((&layers, &clue, &archived), (&filter.prefix, from), &terms, count)?;
        }
        let logged = (!has_floor).then(|| layers.search(from, &clue));
        for found in batch.into_iter().map(Ok).chain(logged.into_iter().flatten()) {
            let (part, row) = found?;
            if !part.starts_with(&filter.prefix) {
                break;
            }
            if row.first >= end || !row.had_all(&terms, end) {
                continue;
            }
            if self.withheld.has(&part)? {
                continue;
            }
            if parts.len() == limit || fold_count >= PAGE_FOLDS_MAX && !parts.is_empty() {
                next = Some(part);
                break;
            }
            if !proofs.iter().all(|term| row.had(*term, end)) {
                fold_count += 1;
                if self.state(&part, matches)? != Some(true) {
                    continue;
                }
            }
            let folded = match row.folded_at(self.end) {
                Some(folded) => folded.clone(),
                None => {
                    let folded = self.fold(&part)?;
                    fold_count += 1;
                    if (self.snapshot.floor_position().0..self.end.0).contains(&row.last) {
                        folds.push((part.clone(), row.with_fold(folded.clone())));
                    }
                    folded
                }
            };
            if folds.len() == STEP_FOLDS {
                self.keep(std::mem::take(&mut folds));
            }
            let status = folded.status();
            let has_status = filter.statuses.is_empty() || filter.statuses.contains(&status);
            // Every tablet holds the lane of recalls. Nor is that of the people a part. Each is listed only if something is amiss there.
            let is_part = ![twinlaw_laws::RECALLS, twinlaw_laws::PEOPLE].contains(&&*part) || status != Status::InWork;
            if is_part && has_status && tag.is_none_or(|tag| folded.tags.contains(&tag)) {
                // An earlier release's fold does not say.
                fold_count += usize::from(filter.in_question);
                if filter.in_question && !self.rests_on_values_in_question(&part)? {
                    continue;
                }
                if folded.components > 0 {
                    fold_count += 1 + folded.components as usize;
                    assemblies.insert(part.clone());
                }
                let (stale, grounds) = (self.withheld.is_stale(&part), folded.grounds());
                parts.push(Listed { stale, part, status, grounds, unreleased_component: None });
            }
        }
        drop(layers);
        self.keep(folds);
        let mut worst = self.worst_components(assemblies)?;
        for listed in &mut parts {
            listed.unreleased_component = worst.remove(&listed.part).and_then(|it| it.marking(listed.status));
        }
        Ok((parts, next))
    }

    /// Saves the next listing these folds, if it can.
    fn keep(&self, folds: Vec<(String, Row)>) {
        if !self.replica.is_tablet() {
            self.replica.marked.lock().add(&folds);
        }
        let _ = self.replica.catalogue.lock().keep_folds(self.end, folds);
    }
}
