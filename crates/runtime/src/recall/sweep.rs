//! Finding the lanes that are owed a void for a recalled gauge.
//!
//! The catalogue names the lanes that had the gauge when a recall began or ended, and the log those that get a value
//! later. A sweep passes a lane only once it has seen that it is owed nothing, whichever plant wrote the void.

use super::layers::{Clue, after};
use super::row::Kind;
use super::{Moment, Upkeep};
use crate::plant::voids::{ORDER_VOIDS_MAX, Occasion, Void, is_of_a_sweep};
use crate::{Code, Error, Replica, Result, WaitingOrder};
use serde::Serialize;
use std::collections::{BTreeSet, VecDeque};
use twinlaw_history::cbor::{Codec, Reader};
use twinlaw_history::entry::{Entry, Sketch, Time};
use twinlaw_history::{EffectId, Pack, Role, WriterId, cbor_struct};
use twinlaw_laws::{RECALLS, Recall, State};
use twinlaw_store::{Cursor, LogPosition, Snapshot};

const NOTE: &str = "recall-sweep";
/// One step looks at this many lanes and skims this much log, some tens of milliseconds each.
const STEP_LANES: usize = 256;
const STEP_BYTES: u64 = 1 << 20;
/// A restart looks again at up to this many of the catalogue's lanes, and about this much log.
const LISTED_LANES: usize = 4096;
const UNSAVED_BYTES_MAX: u64 = 8 << 20;

/// A recall as it stands. When it ends, each of its lanes is owed a second void.
type Stage = (EffectId, Option<Time>);

fn stage(recall: &Recall<'_>) -> Stage {
    (recall.id, recall.ended)
}

/// What needs no second look.
#[derive(Default)]
struct Passed {
    /// The log that all this is true of.
    log: String,
    /// Where the search for later values goes on.
    skimmed: String,
    listed: Vec<Stage>,
    /// The recall whose lanes are being listed, and where that goes on.
    listing: Option<(Stage, String)>,
}
cbor_struct!(Passed { log, skimmed, listed, listing });

impl Passed {
    /// With its `skimmed`. A note that is not of this log counts for nothing.
    fn read(replica: &Replica, snapshot: &Snapshot) -> (Passed, Cursor) {
        let saved = || {
            let passed = Passed::from_cbor(&replica.note(NOTE)?).ok()?;
            let skimmed = passed.skimmed.parse().ok()?;
            snapshot.continues(&passed.log.parse().ok()?).ok()?.then_some((passed, skimmed))
        };
        saved().unwrap_or_else(|| (Passed::default(), snapshot.cursor()))
    }
}

/// What one step found.
#[derive(Default)]
pub struct Swept {
    /// Some voids that are owed. Later steps find them again until a plant has written them.
    pub order: Option<WaitingOrder>,
    /// If any are owed, the least of the other plants that have written voids since the last step.
    pub other_writer: Option<WriterId>,
    /// Another step has work to do at once.
    pub more: bool,
    /// The fleet has had a recall, so any new history may need a step.
    pub has_recalls: bool,
}

/// A plant's way through the lanes.
#[derive(Default)]
pub struct Sweep {
    is_open: bool,
    passed: Passed,
    /// Lanes that got a value in the log before `skimmed`.
    late: VecDeque<String>,
    skimmed: Cursor,
    saved_position: u64,
    /// Lanes from the catalogue, with their recall and where its listing goes on after them.
    early: VecDeque<String>,
    page: Option<(Stage, Option<String>)>,
    /// The end of the log at the last step.
    watched: LogPosition,
}

impl Sweep {
    /// Does a bounded share of the search. After an error it can go on.
    pub fn step(&mut self, replica: &Replica) -> Result<Swept> {
        let moment = replica.plants_moment();
        let state = moment.recalls()?;
        let recalls: Vec<_> = state.recalls().collect();
        if recalls.is_empty() {
            return Ok(Swept::default());
        }
        if !std::mem::replace(&mut self.is_open, true) {
            (self.passed, self.skimmed) = Passed::read(replica, &moment.snapshot);
            (self.passed.skimmed, self.watched) = (self.skimmed.to_string(), moment.end);
        }
        if self.late.is_empty() {
            self.skim(&moment, &recalls)?;
        }
        if self.page.is_none() {
            self.list(&moment, &recalls)?;
        }
        let mut owed = Vec::new();
        for lanes in [&mut self.late, &mut self.early] {
            moment.look_at(lanes, &recalls, &mut owed)?;
        }
        self.pass(&moment)?;

        let since = std::mem::replace(&mut self.watched, moment.end);
        let is_listed = recalls.iter().all(|recall| self.passed.listed.contains(&stage(recall)));
        Ok(Swept {
            order: (!owed.is_empty()).then(|| replica.voiding_order(Occasion::Sweep, &owed)),
            other_writer: if owed.is_empty() { None } else { moment.other_writer(since)? },
            more: !is_listed || !self.late.is_empty() || self.skimmed.position() < moment.end,
            has_recalls: true,
        })
    }

    fn skim(&mut self, moment: &Moment<'_>, recalls: &[Recall<'_>]) -> Result<()> {
        let (start, snapshot) = (self.skimmed.position(), &moment.snapshot);
        let (mut parts, mut end) = (BTreeSet::new(), snapshot.cursor());
        for pack in snapshot.packs_between(start..moment.end) {
            let (position, bytes) = pack?;
            if position.0 - start.0 >= STEP_BYTES {
                end = snapshot.cursor_at(position);
                break;
            }
            Pack::parse(bytes, snapshot.fleet())?.skim(|_, part, entries| {
                if has_recalled_value(entries, recalls) {
                    parts.insert(part.to_owned());
                }
            })?;
        }
        (self.late, self.skimmed) = (parts.into_iter().collect(), end);
        Ok(())
    }

    /// Takes the next lanes of a recall from the catalogue, once that has caught up.
    fn list(&mut self, moment: &Moment<'_>, recalls: &[Recall<'_>]) -> Result<()> {
        let begun = |recall: &Recall<'_>| self.passed.listing.as_ref().filter(|(it, _)| *it == stage(recall));
        let unlisted = recalls.iter().filter(|recall| !self.passed.listed.contains(&stage(recall)));
        let Some(recall) = unlisted.min_by_key(|recall| (recall.ended.is_some(), begun(recall).is_none())) else {
            return Ok(());
        };
        if moment.replica.skim_for_catalogue()? == Upkeep::More {
            return Ok(());
        }
        let from = begun(recall).map_or("", |(_, from)| from);
        let clue = Clue { keys: vec![Kind::Gauge.term(recall.gauge)], since: u64::MAX };
        let parts: Vec<_> = moment.replica.mending_catalogue(|| {
            moment.layers()?.0.search(from, &clue).take(LISTED_LANES).map(|found| Ok(found?.0)).collect()
        })?;
        self.page = Some((stage(recall), parts.get(LISTED_LANES - 1).map(|last| after(last))));
        self.early = parts.into();
        Ok(())
    }

    /// Notes what has been passed, if that is worth a write.
    fn pass(&mut self, moment: &Moment<'_>) -> Result<()> {
        let mut is_due = self.saved_position == 0;
        if self.late.is_empty() {
            self.passed.skimmed = self.skimmed.to_string();
            is_due |= self.skimmed.position().0.saturating_sub(self.saved_position) > UNSAVED_BYTES_MAX;
        }
        if let Some((stage, next)) = self.page.take_if(|_| self.early.is_empty()) {
            if next.is_none() {
                self.passed.listed.retain(|(recall, _)| *recall != stage.0);
                self.passed.listed.push(stage);
            }
            (self.passed.listing, is_due) = (next.map(|next| (stage, next)), true);
        }
        if is_due {
            (self.passed.log, self.saved_position) = (moment.snapshot.cursor().to_string(), 0);
            moment.replica.set_note(NOTE, Some(&self.passed.to_cbor()))?;
            self.saved_position = self.skimmed.position().0;
        }
        Ok(())
    }
}

/// For a run whose entries were checked when it was admitted.
fn has_recalled_value(entries: &[u8], recalls: &[Recall<'_>]) -> bool {
    let is_recalled =
        |value: Sketch<'_>| recalls.iter().any(|it| value.gauge == Some(it.gauge.as_bytes()) && it.covers(value.at()));
    let mut r = Reader::new(entries);
    while !r.is_done() {
        match Sketch::take(&mut r) {
            Some(value) if is_recalled(value) => return true,
            Some(_) => {}
            // A run that does not start with a patch has none.
            None if !matches!(Entry::decode(&mut r), Ok(Entry::Patch(_))) => break,
            None => {}
        }
    }
    false
}

impl Moment<'_> {
    /// As [`Moment::state`], but it may be later. So a busy lane is never loaded again.
    fn state_or_later<T>(&self, part: &str, show: impl Fn(&State) -> T) -> Result<Option<T>> {
        match self.replica.with_latest(part, &self.snapshot, true, |latest| show(latest.state))? {
            None => self.loaded_state(part, show),
            shown => Ok(shown),
        }
    }

    fn recalls(&self) -> Result<State> {
        Ok(self.state_or_later(RECALLS, State::clone)?.unwrap_or_default())
    }

    /// Drops the first lanes that are owed nothing, and adds what the others are owed until that fills an order.
    fn look_at(&self, lanes: &mut VecDeque<String>, recalls: &[Recall<'_>], owed: &mut Vec<Void>) -> Result<()> {
        let mut kept = 0;
        for _ in 0..STEP_LANES {
            let Some(part) = lanes.get(kept).filter(|_| owed.len() < ORDER_VOIDS_MAX) else { break };
            let voids = |state: &State| recalls.iter().filter_map(|it| it.void_owed(state)).collect::<Vec<_>>();
            let voids = self.state_or_later(part, voids)?.unwrap_or_default();
            if voids.is_empty() {
                lanes.remove(kept);
                continue;
            }
            if !owed.iter().any(|(other, _)| other == part) {
                owed.extend(voids.into_iter().map(|void| (part.clone(), void)));
            }
            kept += 1;
        }
        Ok(())
    }

    fn other_writer(&self, since: LogPosition) -> Result<Option<WriterId>> {
        let mut writers = BTreeSet::new();
        for pack in self.snapshot.packs_between(since..self.end) {
            Pack::parse(pack?.1, self.snapshot.fleet())?.skim(|writer, _, entries| {
                if writer != self.replica.identity.id() && is_of_a_sweep(entries) {
                    writers.insert(writer);
                }
            })?;
        }
        Ok(writers.pop_first())
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct GaugeRecall {
    pub id: EffectId,
    pub gauge: String,
    pub text: String,
    /// When an order ended it, in RFC 3339.
    pub ended: Option<String>,
    /// Each part that this plant held when it learnt of the recall, or of its end, has its void.
    pub applied: bool,
}

impl Replica {
    fn plants_moment(&self) -> Moment<'_> {
        let snapshot = self.store().snapshot();
        Moment { replica: self, end: snapshot.position(), snapshot, unsealed: Default::default() }
    }

    /// The fleet's recalls by gauge, the open ones last.
    pub fn recalls(&self) -> Result<Vec<GaugeRecall>> {
        if self.role() != Role::Plant {
            return Err(Error::new(Code::WrongRole, "a tablet knows only the voids of its own parts: ask a plant"));
        }
        self.require_ready()?;
        let moment = self.plants_moment();
        let (state, (passed, _)) = (moment.recalls()?, Passed::read(self, &moment.snapshot));
        let mut recalls: Vec<_> = state.recalls().collect();
        recalls.sort_by_key(|recall| (recall.gauge, recall.ended.is_none(), recall.ended));
        let shown = |recall: &Recall<'_>| GaugeRecall {
            id: recall.id,
            gauge: recall.gauge.to_owned(),
            text: recall.text.to_owned(),
            ended: recall.ended.map(twinlaw_laws::time_text),
            applied: passed.listed.contains(&stage(recall)),
        };
        Ok(recalls.iter().map(shown).collect())
    }
}
