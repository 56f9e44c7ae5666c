//! Finding the lanes that are owed a void for a recalled gauge, or a hold for a recalled lot. Both are called voids here.
//!
//! The catalogue names the lanes that had the gauge or the field when a recall began or ended, and the log those that get a value or
//! a void later. A sweep passes a lane only once it has seen that it is owed nothing, whichever plant wrote the void. A
//! lane or a pack that cannot be read or written is set aside and tried again, so that it holds up no other.

use super::struck_sweep::StruckSweep;
use crate::plant::voids::{ORDER_VOIDS_MAX, Occasion, is_of_a_sweep};
use crate::{Plant, WaitingOrder};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use twinlaw_history::cbor::{Codec, Malformed, Reader, Writer};
use twinlaw_history::entry::{Action, Body, Entry, Fields, FieldsRef, Patch, Sketch, Stamp, Step};
use twinlaw_history::{EffectId, Pack, PlanId, WriterId, cbor_struct};
use twinlaw_laws::{RECALLS, Recall, State};
use twinlaw_replica::recall::SlowClocks;
use twinlaw_replica::recall::layers::{Clue, after};
use twinlaw_replica::recall::row::terms_of_recall;
use twinlaw_replica::recall::{Moment, Upkeep};
use twinlaw_replica::recall::{Void, may_have_backdated_stamps, voids_owed};
use twinlaw_replica::{Code, Result};
use twinlaw_store::{Cursor, LogPosition, Snapshot};

const NOTE: &str = "recall-sweep";
/// One step looks at this many lanes and skims this much log, some tens of milliseconds each.
const STEP_LANES: usize = 256;
const STEP_BYTES: u64 = 1 << 20;
/// A restart looks again at up to this many of the catalogue's lanes, and about this much log.
const LISTED_LANES: usize = 4096;
const UNSAVED_BYTES_MAX: u64 = 8 << 20;
/// For recalls with more terms than this, it is cheaper to look at every lane than to search the catalogue.
const SEARCHED_TERMS_MAX: usize = 64;
/// The most voids in the order of a lane that was set aside. Fewer would cost a lane that is owed thousands their square.
const OWN_ORDER_VOIDS_MAX: usize = 1024;
/// With this many lanes set aside, the trouble is the plant's own, and the sweep waits for it to pass.
const STALLED_LANES_MAX: usize = 1024;

/// The name at which a listing goes on. The log's lanes come first, and then the archive's.
#[derive(Clone, Default)]
struct Onward {
    is_in_archive: bool,
    from: String,
}

impl Onward {
    /// None if nothing has been dropped.
    fn to_archive(snapshot: &Snapshot) -> Option<Onward> {
        snapshot.floor().map(|_| Onward { is_in_archive: true, from: String::new() })
    }
}

impl Codec for Onward {
    fn encode(&self, w: &mut Writer<'_>) {
        w.put(&(self.is_in_archive, self.from.clone()));
    }

    /// An earlier release wrote a bare text, which does not say where it was. That listing starts again.
    fn decode(r: &mut Reader<'_>) -> Result<Self, Malformed> {
        if r.clone().text().is_ok() {
            return r.text().map(|_| Onward::default());
        }
        Codec::decode(r).map(|(is_in_archive, from)| Onward { is_in_archive, from })
    }
}

/// A recall as it stands, in few bytes. When it ends, each of its lanes is owed a second void.
type Stage = u64;

/// Stands for no end. Earlier releases had 0 here and passed over some lanes, so what they listed is listed again.
const OPEN: i64 = 2;

fn stage(clocks: &SlowClocks, recall: &Recall<'_>) -> Stage {
    let end = recall.end.map_or(OPEN, |end| end.at.unix_ms() << 2 | i64::from(end.must_be_seen) << 1 | 1);
    let round = recall.end.map_or(0, |end| u64::from(end.round).reverse_bits());
    // Earlier releases spared more values for their dates, so such a recall is listed again. So it is after news of a slow clock.
    let spares = recall.since.map_or(0, |since| 1 << 48 ^ clocks.reach(since));
    u64::from_be_bytes(*recall.id.0.first_chunk().expect("8 of 32 bytes")) ^ end.cast_unsigned() ^ round ^ spares
}

/// Ascending.
fn stages_of<'a>(clocks: &SlowClocks, recalls: impl Iterator<Item = Recall<'a>>) -> Vec<Stage> {
    BTreeSet::from_iter(recalls.map(|recall| stage(clocks, &recall))).into_iter().collect()
}

/// Picks each lane that one of these recalls may call for a void in.
pub(super) fn clue_of(recalls: &[Recall<'_>]) -> Clue {
    match BTreeSet::from_iter(recalls.iter().flat_map(terms_of_recall)) {
        terms if terms.len() <= SEARCHED_TERMS_MAX => Clue::of_keys(Vec::from_iter(terms)),
        _ => Clue::default(),
    }
}

/// What needs no second look.
#[derive(Default)]
struct Passed {
    /// The log that all this is true of.
    log: String,
    /// Where the search for later values goes on.
    skimmed: String,
    /// Ascending.
    listed: Vec<Stage>,
    /// The recalls whose lanes are being listed, ascending, and where that goes on.
    listing: Option<(Vec<Stage>, Onward)>,
    /// But for these lanes, which were set aside.
    stalled: Vec<String>,
    /// And for the packs at these positions, which were damaged.
    unread: Vec<u64>,
    /// The search has gone back, and until it is here again some lanes of the listed recalls may be owed a void.
    again_until: u64,
}
cbor_struct!(Passed { log, skimmed, listed, listing, stalled, unread, again_until });

impl Passed {
    /// With its `skimmed`. A note that is not of this log counts for nothing.
    fn read(replica: &Plant, snapshot: &Snapshot) -> (Passed, Cursor) {
        let saved = || {
            let passed = Passed::from_cbor(&replica.long_note(NOTE)?).ok()?;
            let skimmed = passed.skimmed.parse().ok().filter(|it: &Cursor| !snapshot.has_dropped(it.position()))?;
            snapshot.continues(&passed.log.parse().ok()?).ok()?.then_some((passed, skimmed))
        };
        saved().unwrap_or_else(|| (Passed::default(), snapshot.cursor()))
    }

    fn is_stalled(&self) -> bool {
        !self.stalled.is_empty() || !self.unread.is_empty()
    }

    fn has_listed(&self, clocks: &SlowClocks, recall: &Recall<'_>) -> bool {
        self.listed.binary_search(&stage(clocks, recall)).is_ok()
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
    /// Some lanes or packs have been set aside, and a later step tries them again.
    pub is_stalled: bool,
    /// The fleet has had a recall, so any new history may need a step.
    pub has_recalls: bool,
}

/// A plant's way through the lanes.
#[derive(Default)]
pub struct Sweep {
    is_open: bool,
    passed: Passed,
    /// As of this step.
    clocks: SlowClocks,
    /// Lanes that got a value in the log before `skimmed`.
    late: VecDeque<String>,
    skimmed: Cursor,
    saved_position: u64,
    /// Lanes from the catalogue, with their recalls and where the listing goes on after them.
    early: VecDeque<String>,
    page: Option<(Vec<Stage>, Option<Onward>)>,
    /// Lanes that could not be read, were in an order that failed, or are owed more than fits in one. Each gets its voids
    /// in orders of its own, when no other lane is owed any.
    stalled: VecDeque<String>,
    /// The lanes that the last order was for.
    ordered: Vec<String>,
    /// The end of the log at the last step.
    watched: LogPosition,
    /// The lanes that the last step found cold.
    cold: Vec<String>,
    /// The lanes in `early` were named by the archive.
    is_in_archive: bool,
    /// A fetch has failed since the archive last named any.
    lacks_archive: bool,
    struck: StruckSweep,
    /// The end of the log at the last step, if that found steps owed for struck values.
    struck_watched: Option<LogPosition>,
}

impl Sweep {
    /// Does a bounded share of the search. After an error it can go on.
    pub fn step(&mut self, replica: &Plant) -> Result<Swept> {
        let moment = replica.plants_moment();
        let swept = self.step_for_recalls(&moment)?;
        if swept.order.is_some() {
            return Ok(swept);
        }
        let (owed, more) = self.struck.step(&moment);
        let since = std::mem::replace(&mut self.struck_watched, (!owed.is_empty()).then_some(moment.end));
        Ok(Swept {
            order: (!owed.is_empty()).then(|| replica.voiding_order(Occasion::Sweep, &owed)),
            other_writer: since.filter(|_| !owed.is_empty()).map_or(Ok(None), |since| moment.other_writer(since))?,
            more: swept.more || more,
            is_stalled: swept.is_stalled || !self.struck.is_done(),
            has_recalls: swept.has_recalls,
        })
    }

    fn step_for_recalls(&mut self, moment: &Moment<'_>) -> Result<Swept> {
        let (replica, recalls) = (Plant::cast(moment.replica), moment.recalls()?);
        if recalls.recalls().next().is_none() && replica.note(NOTE).is_none() {
            return Ok(Swept::default());
        }
        if !std::mem::replace(&mut self.is_open, true) {
            (self.passed, self.skimmed) = Passed::read(replica, &moment.snapshot);
            (self.passed.skimmed, self.watched) = (self.skimmed.to_string(), moment.end);
            self.stalled = self.passed.stalled.iter().cloned().collect();
        }
        let unseen = self.passed.unread.iter().map(|at| LogPosition(*at)).chain([self.skimmed.position()]).min();
        if unseen.is_some_and(|first| moment.snapshot.has_dropped(first)) {
            // Only the archive can now say which lanes got a value there, so every recall is listed again.
            let (stalled, struck) = (std::mem::take(&mut self.stalled), std::mem::take(&mut self.struck));
            *self = Sweep { is_open: true, stalled, struck, watched: moment.end, ..Sweep::default() };
            self.go_back(moment, moment.snapshot.floor_position());
        }
        self.clocks = replica.slow_clocks();
        if self.late.is_empty() {
            self.skim(moment, &recalls)?;
        }
        match if self.page.is_none() { self.list(moment, &recalls) } else { Ok(()) } {
            // The catalogue cannot pass a damaged pack, so the whole log is searched instead.
            Err(error) if error.kind() == Code::Damaged => {
                tracing::warn!(%error, "looking through all of the log for values of recalled gauges");
                self.page = Some((stages_of(&self.clocks, recalls.recalls()), Onward::to_archive(&moment.snapshot)));
                self.go_back(moment, moment.snapshot.floor_position());
            }
            Err(error) if error.unfetched().is_some() => {}
            listed => listed?,
        }
        let mut owed = self.look(moment, &recalls)?;
        self.pass(moment, &recalls)?;

        let is_listed = recalls.recalls().all(|recall| self.passed.has_listed(&self.clocks, &recall));
        let mut more = !is_listed || !self.late.is_empty() || self.skimmed.position() < moment.end;
        if owed.is_empty() && !more {
            (owed, more) = self.try_stalled(moment, &recalls);
            more |= self.try_unread(moment);
            self.pass(moment, &recalls)?;
        }
        let since = std::mem::replace(&mut self.watched, moment.end);
        Ok(Swept {
            order: (!owed.is_empty()).then(|| replica.voiding_order(Occasion::Sweep, &owed)),
            other_writer: if owed.is_empty() { None } else { moment.other_writer(since)? },
            more,
            is_stalled: self.passed.is_stalled(),
            has_recalls: true,
        })
    }

    /// Says that the last step's order got an error. Any of its lanes may be the cause.
    pub fn on_order_failed(&mut self) {
        for part in std::mem::take(&mut self.ordered) {
            self.set_aside(part);
        }
    }

    /// Says that the archive has not given what the last step found cold. Those lanes are then to hold up no recent one.
    pub fn on_fetch_failed(&mut self) {
        if self.is_in_archive {
            (self.page, self.early) = Default::default();
        }
        for part in std::mem::take(&mut self.cold) {
            if self.late.contains(&part) || self.early.contains(&part) {
                self.set_aside(part);
            }
        }
        self.lacks_archive = true;
    }

    /// False if there is no room.
    fn set_aside(&mut self, part: String) -> bool {
        let is_known = self.stalled.contains(&part);
        if !is_known && self.stalled.len() >= STALLED_LANES_MAX {
            return false;
        }
        [&mut self.late, &mut self.early].into_iter().for_each(|lanes| lanes.retain(|other| *other != part));
        self.stalled.extend((!is_known).then_some(part));
        true
    }

    /// Drops the first lanes that are owed nothing, and gives what the others are owed until that fills an order.
    fn look(&mut self, moment: &Moment<'_>, recalls: &State) -> Result<Vec<Void>> {
        let (mut owed, mut unread, mut large) = (Vec::new(), Vec::new(), Vec::new());
        self.ordered.clear();
        self.cold.clear();
        let has_room = self.stalled.len() + 2 * STEP_LANES <= STALLED_LANES_MAX;
        for lanes in [&mut self.late, &mut self.early] {
            let mut kept = 0;
            for _ in 0..STEP_LANES {
                let Some(part) = lanes.get(kept).filter(|_| owed.len() < ORDER_VOIDS_MAX) else { break };
                match moment.owed(recalls, part) {
                    Ok(voids) if voids.is_empty() => {
                        lanes.remove(kept);
                        continue;
                    }
                    Ok(voids) if voids.len() > ORDER_VOIDS_MAX && has_room => large.push(part.clone()),
                    Ok(voids) => {
                        let new = Vec::from_iter(voids.into_iter().filter(|void| !owed.contains(void)));
                        owed.extend(new.into_iter().take(ORDER_VOIDS_MAX - owed.len()));
                        self.ordered.push(part.clone());
                    }
                    Err(error) if error.kind() == Code::ArchiveStalled => self.cold.push(part.clone()),
                    Err(error) => unread.push((part.clone(), error)),
                }
                kept += 1;
            }
        }
        large.into_iter().for_each(|part| _ = self.set_aside(part));
        for (part, error) in unread {
            tracing::warn!(%error, part, "cannot look for values of recalled gauges in this part, and will try again");
            if !self.set_aside(part) {
                return Err(error);
            }
        }
        Ok(owed)
    }

    /// What the next lane that was set aside is owed, and whether it turned out to be owed nothing.
    fn try_stalled(&mut self, moment: &Moment<'_>, recalls: &State) -> (Vec<Void>, bool) {
        let Some(part) = self.stalled.pop_front() else { return (Vec::new(), false) };
        let touched = moment.replica.touch_with(&moment.snapshot, &part, &self.stalled);
        let owed = touched.and_then(|()| moment.owed(recalls, &part));
        let is_done = owed.as_ref().is_ok_and(Vec::is_empty);
        let owed = Vec::from_iter(owed.into_iter().flatten().take(OWN_ORDER_VOIDS_MAX));
        self.stalled.extend((!is_done).then_some(part));
        (owed, is_done)
    }

    /// Goes back to the first pack that was damaged and has been mended, and says whether there is one.
    fn try_unread(&mut self, moment: &Moment<'_>) -> bool {
        let is_mended = |at: &&u64| moment.snapshot.pack_at(LogPosition(**at)).is_ok();
        let mended = self.passed.unread.iter().find(is_mended).copied();
        mended.inspect(|at| self.go_back(moment, LogPosition(*at))).is_some()
    }

    fn go_back(&mut self, moment: &Moment<'_>, to: LogPosition) {
        self.passed.unread.retain(|at| *at < to.0);
        self.skimmed = moment.snapshot.cursor_at(to);
        (self.passed.skimmed, self.passed.again_until) = (self.skimmed.to_string(), moment.end.0);
        self.saved_position = 0;
    }

    fn skim(&mut self, moment: &Moment<'_>, recalls: &State) -> Result<()> {
        let (start, snapshot) = (self.skimmed.position(), &moment.snapshot);
        let (mut parts, mut end) = (BTreeSet::new(), snapshot.cursor());
        let mut plans = BTreeMap::new();
        let mut has_recalled_line = |plan| {
            let is_recalled = |sets: &[Fields]| sets.iter().any(|set| recalls.recalls_any_of(set.borrowed()));
            let look = || moment.replica.line_fields(plan).as_deref().is_none_or(is_recalled);
            recalls.has_recalled_lots() && *plans.entry(plan).or_insert_with(look)
        };
        for pack in snapshot.packs_between(start..moment.end) {
            let (position, bytes) = match pack {
                Err(twinlaw_store::Error::Damaged(damage)) => {
                    end = snapshot.cursor_at(snapshot.next_sealed_after(damage.position)?);
                    self.passed.unread.push(damage.position.0);
                    self.saved_position = 0;
                    break;
                }
                pack => pack?,
            };
            if position.0 - start.0 >= STEP_BYTES {
                end = snapshot.cursor_at(position);
                break;
            }
            Pack::parse(bytes, snapshot.fleet())?.skim_with_headers(|_, header, entries| {
                if may_be_owed(entries, &header.seen, recalls, &mut has_recalled_line) {
                    parts.insert(header.part.clone());
                }
            })?;
        }
        (self.late, self.skimmed) = (parts.into_iter().collect(), end);
        Ok(())
    }

    /// Takes the next lanes of some recalls from the catalogue, once that has caught up. Open recalls go first.
    fn list(&mut self, moment: &Moment<'_>, recalls: &State) -> Result<()> {
        let mut unlisted: Vec<_> =
            recalls.recalls().filter(|recall| !self.passed.has_listed(&self.clocks, recall)).collect();
        let has_open = unlisted.iter().any(|recall| recall.end.is_none());
        unlisted.retain(|recall| recall.end.is_none() == has_open);
        if unlisted.is_empty() || moment.replica.skim_for_catalogue()? == Upkeep::More {
            return Ok(());
        }
        let is_among =
            |stages: &[Stage], recall: &Recall<'_>| stages.binary_search(&stage(&self.clocks, recall)).is_ok();
        let begun = self.passed.listing.as_ref().filter(|(stages, _)| unlisted.iter().any(|it| is_among(stages, it)));
        // A new recall's recent lanes do not wait for an archive that is down.
        let goes_on =
            |(stages, _): &&(Vec<_>, _)| !self.lacks_archive || unlisted.iter().all(|it| is_among(stages, it));
        let begun = begun.filter(goes_on);
        unlisted.retain(|recall| begun.is_none_or(|(stages, _)| is_among(stages, recall)));
        let clue = clue_of(&unlisted);
        let Onward { is_in_archive, from } = begun.map(|(_, onward)| onward.clone()).unwrap_or_default();
        let parts: Vec<_> = if is_in_archive {
            let parts = moment.snapshot.old_parts(clue.archived(), &from, 0, LISTED_LANES)?;
            self.lacks_archive = false;
            parts.into_iter().collect()
        } else {
            moment.replica.mending_catalogue(|| {
                moment.layers()?.0.search(&from, &clue).take(LISTED_LANES).map(|found| Ok(found?.0)).collect()
            })?
        };
        let next = parts.get(LISTED_LANES - 1).map(|last| Onward { is_in_archive, from: after(last) });
        let next = next.or(Onward::to_archive(&moment.snapshot).filter(|_| !is_in_archive));
        (self.page, self.is_in_archive) = (Some((stages_of(&self.clocks, unlisted.into_iter()), next)), is_in_archive);
        self.early = parts.into();
        Ok(())
    }

    /// Notes what has been passed, if that is worth a write.
    fn pass(&mut self, moment: &Moment<'_>, recalls: &State) -> Result<()> {
        let stalled = Vec::from_iter(BTreeSet::from_iter(self.stalled.iter().cloned()));
        let mut is_due = self.saved_position == 0 || stalled != self.passed.stalled;
        self.passed.stalled = stalled;
        if self.late.is_empty() {
            self.passed.skimmed = self.skimmed.to_string();
            // The note must stay above the floor, however short the log is.
            let unsaved_bytes_max = UNSAVED_BYTES_MAX.min(moment.replica.options.store.file_bytes);
            is_due |= self.skimmed.position().0.saturating_sub(self.saved_position) > unsaved_bytes_max;
            is_due |= moment.snapshot.has_dropped(LogPosition(self.saved_position));
            if (1..=self.skimmed.position().0).contains(&self.passed.again_until) {
                (self.passed.again_until, is_due) = (0, true);
            }
        }
        if let Some((stages, next)) = self.page.take_if(|_| self.early.is_empty()) {
            if next.is_none() {
                let is_listed = |it: &Recall<'_>| {
                    self.passed.has_listed(&self.clocks, it) || stages.binary_search(&stage(&self.clocks, it)).is_ok()
                };
                self.passed.listed = stages_of(&self.clocks, recalls.recalls().filter(is_listed));
            }
            (self.passed.listing, is_due) = (next.map(|next| (stages, next)), true);
        }
        if is_due {
            (self.passed.log, self.saved_position) = (moment.snapshot.cursor().to_string(), 0);
            Plant::cast(moment.replica).set_long_note(NOTE, &self.passed.to_cbor())?;
            self.saved_position = self.passed.skimmed.parse().map_or(0, |saved: Cursor| saved.position().0.max(1));
        }
        Ok(())
    }
}

/// Whether a run, whose entries were checked when it was admitted, has a value, a field or a stamp that a recall covers, or a void that
/// says more or less of a recall than this plant knows, or whose end goes by its date.
fn may_be_owed<'a>(
    entries: &'a [u8],
    seen: &[EffectId],
    recalls: &State,
    has_recalled_line: &mut impl FnMut(PlanId) -> bool,
) -> bool {
    let (mut last_gauge, mut of_gauge) = (None, Vec::new());
    let mut is_recalled = |value: Sketch<'a>| {
        if std::mem::replace(&mut last_gauge, value.gauge) != value.gauge {
            of_gauge =
                value.gauge.map_or(Vec::new(), |gauge| recalls.recalls_of(&String::from_utf8_lossy(gauge)).collect());
        }
        // Only its lane can show that a value is older than a recall's `since`.
        of_gauge.iter().any(|recall| Recall { since: None, ..*recall }.covers(value.at(), seen))
    };
    let is_withdrawn = |stamp: &Stamp| recalls.withdrawals_of(&stamp.says.credential).next().is_some();
    let differs = |step: &Step| match step.action.carried_recall() {
        Some((recall, end)) => {
            recalls.recall(&recall).is_none_or(|known| known.end != end || end.is_some_and(|it| !it.must_be_seen))
        }
        None => {
            recalls.recalls_any_of(step.fields.borrowed())
                || matches!(step.action, Action::Revise { plan, .. } if has_recalled_line(plan))
                || matches!(&step.action, Action::Stamp(stamp) if is_withdrawn(stamp))
        }
    };
    let mut last = FieldsRef::default();
    let mut is_of_a_lot = |fields: FieldsRef<'a>| {
        !fields.is_empty() && std::mem::replace(&mut last, fields) != fields && recalls.recalls_any_of(fields)
    };
    let mut r = Reader::new(entries);
    while !r.is_done() {
        match Sketch::take(&mut r) {
            Some(value) if is_recalled(value) || is_of_a_lot(value.fields) => return true,
            Some(_) => {}
            None => match Entry::decode(&mut r) {
                Ok(Entry::Patch(patch)) if is_of_a_lot(patch.fields) => return true,
                Ok(Entry::Patch(Patch { body: Body::Stamp(stamp), .. })) if is_withdrawn(&stamp) => return true,
                Ok(Entry::Patch(_)) => {}
                Ok(Entry::Submission(order)) => return order.steps.iter().any(differs),
                _ => break,
            },
        }
    }
    false
}

/// What a sweep asks of the history at one frontier.
trait Owing {
    fn recalls(&self) -> Result<State>;

    fn owed(&self, recalls: &State, part: &str) -> Result<Vec<Void>>;

    fn other_writer(&self, since: LogPosition) -> Result<Option<WriterId>>;
}

impl Owing for Moment<'_> {
    fn recalls(&self) -> Result<State> {
        Ok(self.state_or_later(RECALLS, State::clone)?.unwrap_or_default())
    }

    fn owed(&self, recalls: &State, part: &str) -> Result<Vec<Void>> {
        // A clone of a busy lane's state makes the next patch copy its measurements.
        let look = |lane: &State| {
            let may_be_owed_more = !recalls.old_ends(lane).is_empty()
                || self.replica.slow_clocks().may_bear_on(recalls, lane)
                || may_have_backdated_stamps(recalls, lane);
            (voids_owed(recalls, part, lane, &[]), may_be_owed_more.then(|| lane.clone()))
        };
        match self.state_or_later(part, look)?.unwrap_or_default() {
            (owed, Some(lane)) if owed.is_empty() => {
                self.replica.voids_of_early_values(&self.snapshot, recalls, (part, &lane), || Ok(()))
            }
            (owed, _) => Ok(owed),
        }
    }

    fn other_writer(&self, since: LogPosition) -> Result<Option<WriterId>> {
        let mut writers = BTreeSet::new();
        // What is missed after damage only makes two plants write the same voids.
        for (_, pack) in self.snapshot.packs_between(since..self.end).flatten() {
            Pack::parse(pack, self.snapshot.fleet())?.skim(|writer, _, entries| {
                if writer != self.replica.identity.id() && is_of_a_sweep(entries) {
                    writers.insert(writer);
                }
            })?;
        }
        Ok(writers.pop_first())
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ListedRecall {
    pub id: EffectId,
    pub gauge: Option<String>,
    /// In RFC 3339.
    pub since: Option<String>,
    /// The fields of a lot.
    pub having: Option<BTreeMap<String, String>>,
    pub text: String,
    /// When an order ended it, in RFC 3339.
    pub ended: Option<String>,
    /// Its end rests on the clock of a plant with laws 2, and nobody has resolved it.
    pub in_doubt: bool,
    /// Each part that this plant held when it learnt of the recall, or of its end, has its void.
    pub applied: bool,
}

impl Plant {
    fn plants_moment(&self) -> Moment<'_> {
        self.moment_of(self.store().snapshot())
    }

    /// Comes before the commit of a recall's void, which may be all that is left of that recall. The sweep will look at
    /// all that follows `before`, even if the plant holds no recall, or stops first.
    pub(crate) fn sweep_from(&self, before: &Snapshot) {
        if self.note(NOTE).is_none() {
            let here = before.cursor().to_string();
            let passed = Passed { log: here.clone(), skimmed: here, ..Passed::default() };
            if let Err(error) = self.set_long_note(NOTE, &passed.to_cbor()) {
                tracing::warn!(%error, "cannot note where the voids of recalls begin");
            }
        }
    }

    /// The fleet's recalls by lot or gauge, the open ones last.
    pub fn recalls(&self) -> Result<Vec<ListedRecall>> {
        self.require_current()?;
        let moment = self.plants_moment();
        let (state, (passed, _)) = (moment.recalls()?, Passed::read(self, &moment.snapshot));
        let mut recalls: Vec<_> = state.recalls().collect();
        recalls.sort_by_key(|recall| (recall.of, recall.end.is_none(), recall.end.map(|end| end.at)));
        let clocks = self.slow_clocks();
        let shown = |recall: &Recall<'_>| ListedRecall {
            id: recall.id,
            gauge: recall.of.gauge().map(str::to_owned),
            since: recall.since.map(twinlaw_laws::time_text),
            having: recall.of.lot().map(|lot| lot.iter().map(|(name, text)| (name.into(), text.into())).collect()),
            text: recall.text.to_owned(),
            ended: recall.end.map(|end| twinlaw_laws::time_text(end.at)),
            in_doubt: recall.end.is_some_and(|end| end.is_in_doubt()),
            applied: passed.has_listed(&clocks, recall) && passed.again_until == 0 && !passed.is_stalled(),
        };
        Ok(recalls.iter().map(shown).collect())
    }
}
