//! Replaying many lanes by name at one frontier, for a table. Any number of threads can each take some of the names.

use super::Moment;
use super::bookmark::Anchor;
use super::layers::Clue;
use super::row::{Row, field_terms, gauge_terms};
use crate::replica::View;
use crate::yielding::yielding;
use crate::{At, FrontierFile, Replica, Result};
use twinlaw_history::{Enrolment, Hash, Lane};
use twinlaw_laws::rows::{Replayed, Selection};
use twinlaw_laws::{RECALLS, State, Status};
use twinlaw_store::LogPosition;

/// The most names that one call finds.
const NAMES: usize = 8_192;
/// Few entries are longer.
const ENTRY_BYTES: usize = 256;

pub struct Survey {
    /// The history hash of what it shows.
    pub frontier: Hash,
    pub selection: Selection,
    prefix: String,
    anchor: Anchor,
    at: At,
    /// It shows each run of the log before this position.
    all_before: LogPosition,
}

/// What one call got through.
pub struct Surveyed {
    pub parts: usize,
    /// A long entry counts as several, since its row may be as long.
    pub entries: u64,
}

impl Replica {
    /// With no frontier, it is of all that is held now.
    pub fn begin_survey(&self, prefix: &str, selection: &Selection, frontier: Option<&FrontierFile>) -> Result<Survey> {
        let at = frontier.cloned().map_or(At::Latest, At::Frontier);
        self.reader_for(RECALLS, &at).map(drop)?;
        let (moment, bookmark) = self.resume(None)?;
        moment.withheld.left_out(prefix)?.iter().try_for_each(|part| moment.withheld.refuse(part))?;
        // The parts come from this node's catalogue, which has none of those that only the frontier's tablet holds.
        let named = || frontier.iter().flat_map(|it| it.lanes.keys()).filter(|part| part.starts_with(prefix));
        self.touch_lanes(&moment.snapshot, named().map(String::as_str))?;
        for part in named() {
            self.reader().refuse_withheld(part)?;
            moment.lane(part, &at)?;
        }
        let all_before = match frontier {
            None => self.refuse_doubtful_answer().map(|()| moment.end)?,
            Some(named) if !self.is_tablet() => named.first_unnamed(&moment.snapshot).min(moment.end),
            Some(_) => LogPosition::default(),
        };
        let frontier = frontier.map_or(bookmark.frontier, |named| named.history_hash);
        Ok(Survey {
            frontier,
            selection: selection.clone(),
            prefix: prefix.to_owned(),
            anchor: Anchor::new(&moment, &bookmark),
            at,
            all_before,
        })
    }

    /// Some of the parts from `from` on that may have a selected row, and where the others begin.
    pub fn survey_names(&self, survey: &Survey, from: &str) -> Result<(Vec<String>, Option<String>)> {
        let (Survey { selection, prefix, .. }, (moment, _)) = (survey, self.return_to(&survey.anchor)?);
        self.mending_catalogue(|| {
            let (layers, _) = moment.layers()?;
            let by_gauge = selection.gauge.iter().map(|gauge| gauge_terms(gauge).to_vec());
            let keys = by_gauge.chain(selection.fields.iter().map(|field| field_terms(field).into()));
            let by_date = selection.since.map(|since| Clue { dated_from: Some(since), ..Clue::of_keys(Vec::new()) });
            // The archive knows terms, and no dates.
            let has_terms = selection.gauge.is_some() || !selection.fields.is_empty();
            let by_date = by_date.filter(|_| !has_terms || moment.snapshot.floor().is_none());
            let clues = keys.map(Clue::of_keys).chain(by_date);
            let clue = clues.min_by_key(|clue| layers.cost(clue)).unwrap_or_default();
            let (mut names, next) =
                moment.names((&layers, &clue, clue.archived()), (prefix, from.max(prefix)), NAMES)?;
            if selection.open {
                let (mut rows, floor) = (layers.rows(&names)?.into_iter(), moment.snapshot.floor_position().0);
                let is_shown = |row: &Row| (floor..survey.all_before.0).contains(&row.last);
                let mut status = || Some(rows.next()?.filter(is_shown)?.folded_at(moment.end)?.status());
                names.retain(|_| !matches!(status(), Some(Status::InWork | Status::Released)));
            }
            Ok((names, next))
        })
    }

    /// Replays the first of `parts`, until they have had `entries_max` entries.
    pub fn survey(
        &self,
        survey: &Survey,
        parts: &[String],
        entries_max: u64,
        mut visit: impl FnMut(&Replayed<'_>) + Send,
    ) -> Result<Surveyed> {
        let (moment, began) = self.return_to(&survey.anchor)?;
        if moment.snapshot.floor().is_some() {
            self.touch_lanes(&moment.snapshot, parts.iter().map(String::as_str))?;
        }
        let replay = || {
            let own = Some(self.identity.enrolment());
            let enrolment = |id| moment.snapshot.enrolment(id).or(own.filter(|own| own.id() == id));
            let mut done = Surveyed { parts: 0, entries: 0 };
            while let Some(part) = parts.get(done.parts).filter(|_| done.entries < entries_max) {
                if moment.withheld.has(part)? {
                    done.parts += 1;
                    continue;
                }
                let is_latest = survey.at == At::Latest || moment.is_all_before(part, survey.all_before)?;
                let lane = moment.lane(part, if is_latest { began } else { &survey.at })?;
                visit(&Replayed::new(part, &lane, &|id| enrolment(id).map(Enrolment::name), |state, held| {
                    self.fold(state, held)
                })?);
                let size_bytes: usize = lane.runs().iter().map(|held| held.run.bytes().len()).sum();
                let entries = lane.entries().max((size_bytes / ENTRY_BYTES) as u64);
                done = Surveyed { parts: done.parts + 1, entries: done.entries + entries };
            }
            Ok(done)
        };
        // An error says what was cold.
        self.work_for(survey, || twinlaw_archive::noting(replay).0)
    }

    /// Does some of a survey's work. That gives way to orders and imports once the plant has had any since the survey
    /// began. Until then, and at a tablet, it would give way only to other programs.
    pub fn work_for<T: Send>(&self, survey: &Survey, work: impl FnOnce() -> T + Send) -> T {
        let is_busy = !self.is_tablet() && self.store().snapshot().position() != survey.anchor.position;
        if is_busy { yielding(work) } else { work() }
    }
}

impl Moment<'_> {
    /// Whether all of a part's runs came before a position that is still in the log.
    fn is_all_before(&self, part: &str, end: LogPosition) -> Result<bool> {
        Ok(self.snapshot.floor_position() < end && self.snapshot.lane(part, end)?.is_empty())
    }

    /// As [`Moment::state`], at a frontier that this moment holds.
    pub fn state_at(&self, part: &str, at: &At) -> Result<Option<State>> {
        if *at == At::Latest {
            return self.state(part, State::clone);
        }
        let mut view = View::from(self.lane(part, at)?);
        Ok(Some(view.stored_state(self.replica)?).filter(|state| state.entries() > 0).cloned())
    }

    /// A copy of a part's lane at this moment, or at a frontier that this moment holds.
    pub fn lane(&self, part: &str, at: &At) -> Result<Lane> {
        let mut lane = self.replica.with_passing_lane(part, &self.snapshot, |cached| {
            Ok(match cached.runs_before(self.end) {
                runs if runs == cached.places.len() => cached.all.lane().clone(),
                runs => cached.all.lane().runs()[..runs].iter().map(|held| held.run.clone()).collect(),
            })
        })?;
        self.unsealed.get(part).into_iter().flatten().for_each(|run| _ = lane.add(run.clone()));
        let basis = if *at == At::Latest { None } else { self.replica.reader().basis(part, at)? };
        basis.map(|basis| crate::read::under(&lane, part, &basis)).unwrap_or(Ok(lane))
    }
}
