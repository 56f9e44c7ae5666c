//! Looking now and then at what has waited too long to be merely late.
//!
//! A held suffix is *stuck* once it has waited a moment on the shelf. If it came from a plant that is in reach,
//! which nearly always has its causes, it waits much longer. So the thousands of ticks that wait in a storm are not. Only what is stuck is surveyed, copied to
//! other plants and asked about.

use super::copies::Listed;
use super::resting::resting_on;
use super::room::{Stage, Waiting, key_of, name_of};
use super::survey::{Finding, Lack, Survey, is_loose};
use super::waiting::rest_after_walk_ms;
use super::{Event, Held};
use crate::fetch::Fetch;
use crate::message::ChainTip;
use crate::note::{self, Hint};
use crate::roster::Roster;
use crate::{Class, Host, Node};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Hash, Position, Role, WriterId};
use twinlaw_store::{Error, LogPosition, Missing, Verified};

const CLOSED_GAPS_NOTE: &str = "closed-gaps";
/// A look costs about this many walks over all that waits.
const LOOK_WALKS: u64 = 3;

/// See [`Held::note_closed_gaps`].
pub(super) struct ClosedGaps {
    tips: BTreeSet<ChainTip>,
    note: Hint,
}

impl ClosedGaps {
    pub fn new(host: &dyn Host) -> ClosedGaps {
        ClosedGaps { tips: note::read(host, CLOSED_GAPS_NOTE).unwrap_or_default(), note: Hint::default() }
    }
}

#[derive(Default)]
pub(super) struct Stuck {
    /// What the last survey was of, with sealed suffixes first, and what it found for each.
    suffixes: Vec<Arc<Verified>>,
    findings: Vec<Finding>,
    ids: BTreeSet<Hash>,
    surveyed_ms: u64,
    look_ms: u64,
    /// A survey reads all that is stuck, so the next one waits for as long as the last one took.
    rested_ms: u64,
    is_busy: bool,
    /// The log has grown since the last look, and it has grown by an adoption.
    has_grown: bool,
    is_stale: bool,
    searched: Searched,
}

/// The missing entries that the log does not have at another height either, up to a position.
#[derive(Clone, Default)]
struct Searched {
    entries: BTreeSet<(String, Position)>,
    through: LogPosition,
}

impl Searched {
    /// What waits for an entry that it finds is refused at its next try. Each run is read once for each missing entry.
    fn go_on<'a>(&mut self, host: &dyn Host, lacks: impl Iterator<Item = &'a Missing>) {
        let (log, mut lanes) = (host.store().snapshot(), BTreeMap::<_, Vec<_>>::new());
        for lack in lacks {
            let Missing::Entry { part, position } = lack else { continue };
            let is_old = self.entries.contains(&(part.clone(), *position)) && !log.has_dropped(self.through);
            lanes.entry((part, if is_old { self.through } else { LogPosition(0) })).or_default().push(*position);
        }
        // A lane that cannot be read is searched again next time.
        lanes.retain(|(part, after), sought| log.find_false_heights(part, sought, *after).is_ok());
        let entries = lanes.into_iter().flat_map(|((part, _), sought)| sought.into_iter().map(|it| (part.clone(), it)));
        *self = Searched { entries: entries.collect(), through: log.position() };
    }
}

impl Stuck {
    pub fn suffixes(&self) -> impl Iterator<Item = &Arc<Verified>> {
        self.suffixes.iter()
    }

    pub fn findings(&self) -> &[Finding] {
        &self.findings
    }

    pub fn on_commit(&mut self, has_adoptions: bool) {
        (self.has_grown, self.is_stale) = (true, self.is_stale || has_adoptions);
    }

    pub fn look_at_once(&mut self) {
        (self.look_ms, self.rested_ms) = (0, 0);
    }
}

/// Surveys, unless none of `lacks` has come. Loose lanes leave the shelf once the log has all their entries.
fn look(
    host: &dyn Host,
    survey: &mut Survey,
    stuck: &[Arc<Verified>],
    lacks: Option<&[Missing]>,
) -> Result<Option<Vec<Finding>>, Error> {
    let log = host.store().snapshot();
    if lacks.is_some_and(|lacks| lacks.iter().all(|lack| log.holds(lack).is_no())) {
        return Ok(None);
    }
    let mut findings = survey.go_on(host, stuck, &[], &Vec::new())?;
    findings.truncate(stuck.len());
    let done = stuck.iter().zip(&findings).filter(|(suffix, finding)| finding.is_logged && is_loose(suffix));
    host.store().shelf().remove(&Vec::from_iter(done.map(|(suffix, _)| suffix.id())))?;
    Ok(Some(findings))
}

fn gap_before(writer: WriterId, waiting: &Waiting) -> Lack {
    Lack { writer, is_plants: false, what: waiting.missing().clone() }
}

/// The writers of some sealed suffixes, and the parts of the shelved ticks among them.
#[derive(Default)]
pub(super) struct Unlisted {
    /// A tick may adopt the runs of any earlier one.
    writers: BTreeSet<WriterId>,
    parts: BTreeSet<String>,
    /// The suffixes of tablets, each with whether it only goes on from one that is listed. Their writers are not in `writers`.
    shifts: Vec<(Arc<Verified>, bool)>,
}

impl Unlisted {
    /// A missing entry is put down to whoever built on it, and may be in any plant's tick.
    pub fn may_have(&self, writer: WriterId, what: &Missing) -> bool {
        // A tablet's new work does not count, or one that goes on working would never be adopted.
        let in_shift = |(shift, goes_on): &(Arc<Verified>, bool)| {
            let mut numbers = shift.seals().iter().filter(|seal| seal.writer == writer).map(|seal| seal.tip.number);
            match what {
                // A restored tablet seals its journal first, so that pack may be a twin of the lost one.
                Missing::Seal { tip, .. } => numbers.any(|it| it == tip.number || (it < tip.number && !goes_on)),
                Missing::Entry { part, position } => shift.may_have(part, *position),
                _ => numbers.next().is_some(),
            }
        };
        self.writers.contains(&writer)
            || matches!(what, Missing::Entry { part, .. } if self.parts.contains(part))
            || self.shifts.iter().any(in_shift)
    }
}

impl Held {
    /// What is stuck, if all that came by `latest_ms` has waited long enough. Sealed suffixes come first.
    pub(super) fn held_since(
        &self,
        node: &Node,
        fetch: &Fetch,
        latest_ms: u64,
    ) -> impl Iterator<Item = &Arc<Verified>> {
        let now_ms = node.now_ms();
        let plants = node.plants().filter(|it| !self.room.is_empty() && it.is_responsive(now_ms));
        let in_reach = BTreeSet::from_iter(plants.map(|it| it.peer.id()));
        let (mut found, mut cold) = (BTreeSet::new(), BTreeSet::new());
        let is_stuck = move |(key @ (writer, _), waiting): &(&ChainTip, &Waiting)| {
            // What waits for the archive is not known to lack anything.
            if waiting.is_cold() || waiting.awaited().is_some_and(|before| cold.contains(&before)) {
                return !cold.insert(**key);
            }
            // A plant's own ticks may have come from the sender's shelf.
            let sender = waiting.origin.link.filter(|_| *writer != node.me()).and_then(|id| node.link(id));
            let has_help = in_reach.contains(writer)
                || sender.is_some_and(|link| link.mesh && link.is_responsive(now_ms))
                || waiting.awaited().is_some_and(|(writer, _)| fetch.wants.is_coming(writer));
            let is_late = waiting.since_ms > latest_ms
                || (has_help && now_ms < waiting.since_ms + node.tuning().stuck_from_plant_ms);
            let is_given_up = || self.vigil.is_given_up(waiting.suffix());
            // One with nothing left to show still links the suffix before it to those after it.
            let is_stuck = match waiting.is_adopted() {
                true => waiting.awaited().is_some_and(|before| found.contains(&before)),
                false => (waiting.is_shelved() && !is_late) || is_given_up(),
            };
            is_stuck && found.insert(**key)
        };
        let sealed = self.room.all().filter(is_stuck).map(|(_, waiting)| waiting.suffix());
        sealed.chain(self.loose.since(latest_ms))
    }

    /// What waits here and is not both in the last survey and on the list for the other plants. A suffix leaves that list
    /// as soon as it is no longer stuck, which may be long before the next survey ends.
    pub(super) fn unlisted(&self) -> Unlisted {
        let (listed, mut unlisted) = (self.copies.names(), Unlisted::default());
        // Any suffix may then be merely waiting for the archive, and have an entry that another lacks.
        let has_cold = self.room.heads().any(|(_, waiting)| waiting.is_cold());
        let is_listed = |it: &Verified| self.stuck.ids.contains(&it.id()) && listed.contains(&name_of(it));
        for (key, waiting) in self.room.all().filter(|(_, it)| it.stage() != Stage::Adopted && !is_listed(it.suffix()))
        {
            let suffix = waiting.suffix();
            if suffix.seals().iter().all(|seal| seal.role == Role::Tablet) {
                unlisted.shifts.push((suffix.clone(), self.room.line(*key).any(|it| is_listed(it.suffix()))));
            } else {
                unlisted.writers.extend(suffix.seals().iter().map(|seal| seal.writer));
            }
            if has_cold || (waiting.is_shelved() && suffix.seals().iter().any(|seal| seal.role == Role::Plant)) {
                unlisted.parts.extend(suffix.parts().map(str::to_owned));
            }
        }
        unlisted
    }

    pub fn sweep_stuck(&mut self, node: &mut Node, fetch: &Fetch) {
        let (now_ms, tuning, last) = (node.now_ms(), node.tuning(), &self.stuck);
        // What a lagging or flooded plant lacks is among all that it has yet to fetch. What only spreads from here is no reason to wait.
        let is_flooded = fetch.wants.len() as u64 > tuning.flood_suffixes;
        if now_ms < last.look_ms
            || fetch.is_lagging(node)
            || (is_flooded && !self.vigil.has_word())
            || !self.has_started()
        {
            return;
        }
        if cfg!(debug_assertions) {
            self.check_invariants();
        }
        // An operator's word is acted on with all that is here.
        let patience_ms = if self.vigil.has_word() { 0 } else { tuning.stuck_ms };
        let stuck: Vec<_> = self.held_since(node, fetch, now_ms.saturating_sub(patience_ms)).cloned().collect();
        let ids: BTreeSet<_> = stuck.iter().map(|suffix| suffix.id()).collect();
        let is_old = !ids.is_empty() && now_ms >= last.surveyed_ms + node.tuning().survey_again_ms;
        let must_survey = is_old || last.is_stale || ids != last.ids;
        self.stuck.look_ms = now_ms + tuning.stuck_look_ms.max(LOOK_WALKS * rest_after_walk_ms(self.room.len()));
        self.copies.keep_links(|id| node.links().contains_key(id));
        self.room.by_part.set_stuck(ids.clone());
        let must_wait = self.stuck.is_busy || self.vigil.is_busy() || now_ms < self.stuck.rested_ms;
        if must_wait || !must_survey {
            self.copies.set_stuck(stuck.iter().map(|suffix| Listed::of(suffix)));
        }
        if must_wait {
            // A failure must stop releases at the other plants, however long the work on what else is stuck takes.
            return self.list_stuck(node);
        }
        if !(std::mem::take(&mut self.stuck.has_grown) && !ids.is_empty() || must_survey) {
            return self.events.push(Event::Surveyed);
        }
        let lacks = self.stuck.findings.iter().flat_map(|finding| &finding.lacks).map(|lack| lack.what.clone());
        let (lacks, mut searched) = (Vec::from_iter(lacks), std::mem::take(&mut self.stuck.searched));
        // A survey that no change has called for trusts no earlier one. So it also finds a suffix that can no longer be read.
        let is_routine = is_old && !self.stuck.is_stale && ids == self.stuck.ids;
        let mut survey = if is_routine { Survey::default() } else { self.checklists.survey(stuck.iter()) };
        (self.stuck.is_busy, self.stuck.is_stale) = (true, false);
        node.read(
            Class::Bulk,
            move |host| {
                let found = look(host, &mut survey, &stuck, (!must_survey).then_some(&lacks));
                match &found {
                    Ok(Some(findings)) => {
                        searched.go_on(host, findings.iter().flat_map(|it| &it.lacks).map(|it| &it.what))
                    }
                    _ => searched.go_on(host, lacks.iter()),
                }
                (found, stuck.clone(), searched.clone(), survey.checklists())
            },
            move |held: &mut Self, node, (found, stuck, searched, checklists)| {
                held.checklists.add(node, checklists);
                held.stuck.searched = searched;
                (held.stuck.is_busy, held.stuck.rested_ms) = (false, 2 * node.now_ms() - now_ms);
                match found {
                    Ok(Some(findings)) => held.on_survey(node, stuck, ids, findings),
                    Ok(None) => held.events.push(Event::Surveyed),
                    Err(error) => {
                        tracing::warn!(%error, "what is stuck on the shelf cannot be surveyed");
                        held.stuck.is_stale = true;
                        held.reread_deferred();
                        held.vigil.fail_word();
                    }
                }
            },
        );
    }

    fn on_survey(
        &mut self,
        node: &Node,
        suffixes: Vec<Arc<Verified>>,
        ids: BTreeSet<Hash>,
        mut findings: Vec<Finding>,
    ) {
        // The survey has not seen the adopted suffixes. Their writer still has those, and could deny only the gap before them.
        let past_adopted = |mut lack: Lack| {
            if let Missing::Seal { writer, tip } = &mut lack.what {
                *tip =
                    self.room.gap_before((*writer, *tip)).filter(|(of, _)| of == writer).map_or(*tip, |(_, gap)| gap);
            }
            lack
        };
        for Finding { lacks, .. } in &mut findings {
            *lacks = std::mem::take(lacks).into_iter().map(past_adopted).collect();
        }
        let (now_ms, held) = (node.now_ms(), &mut *self);
        let is_bare = resting_on(&findings, |finding| !finding.bare_parts.is_empty());
        let is_known =
            |suffix: &Verified| key_of(suffix).and_then(|key| held.room.get(&key)).is_some_and(Waiting::is_adopted);
        let has_news = suffixes.iter().zip(&findings).any(|(suffix, finding)| finding.is_logged && !is_known(suffix));
        for ((suffix, finding), is_bare) in suffixes.iter().zip(&findings).zip(is_bare) {
            match key_of(suffix) {
                None if finding.is_logged => held.drop_loose(suffix.id()),
                Some(key) if finding.is_logged => held.room.set_stage(&key, Stage::Adopted),
                Some(key) if !is_bare => held.room.set_stage(&key, Stage::Supported),
                _ => {}
            }
        }
        if has_news {
            // What rested on those must be seen without them.
            held.stuck.is_stale = true;
            return held.stuck.look_at_once();
        }
        held.inquire_into(node, &findings);
        held.copies.set_stuck(suffixes.iter().map(|suffix| Listed::of(suffix)));
        held.vigil.on_survey();
        let stuck = &mut held.stuck;
        (stuck.suffixes, stuck.ids, stuck.findings, stuck.surveyed_ms) = (suffixes, ids, findings, now_ms);
        self.events.push(Event::Surveyed);
    }

    /// Has the inquiry go on with what these findings lack, and with the gaps before adopted suffixes.
    fn inquire_into(&mut self, node: &Node, findings: &[Finding]) {
        // A writer denies a gap once, or each of its later shifts would wait for another sync.
        let is_kept = |it: &Waiting, gap: &Lack| {
            self.inquiry.is_denied_by_writer(gap) || self.is_empty_after_an_open_gap(node, gap.writer, it)
        };
        let adopted = self.room.heads().filter(|(_, it)| it.is_adopted());
        let gaps = adopted.filter_map(|((writer, _), it)| Some(gap_before(*writer, it)).filter(|gap| is_kept(it, gap)));
        let gaps = Vec::from_iter(gaps);
        self.inquiry.set_lacks(findings.iter().flat_map(|finding| &finding.lacks).chain(&gaps));
    }

    /// A shift with no entries counts as adopted at once, though the packs before it may still come. A tablet that has let
    /// go of all its shifts ends its chain with such a one.
    pub(super) fn is_empty_after_an_open_gap(&self, node: &Node, writer: WriterId, waiting: &Waiting) -> bool {
        node.role() == Role::Plant
            && waiting.is_adopted()
            && waiting.awaited().is_some_and(|gap| !self.closed_gaps.tips.contains(&gap))
            && waiting.suffix().entries() == 0
            && waiting.suffix().seals().iter().all(|seal| seal.role == Role::Tablet)
            && !self.inquiry.is_gone(&gap_before(writer, waiting))
    }

    /// Notes which gaps before empty shifts are gone for good. No tick records that, since such a shift has nothing to adopt.
    pub(super) fn note_closed_gaps(&mut self, node: &mut Node) {
        let is_closed = |writer, it: &Waiting, gap: &ChainTip| {
            self.closed_gaps.tips.contains(gap)
                || (it.suffix().entries() == 0 && self.inquiry.is_gone(&gap_before(writer, it)))
        };
        let gaps =
            self.room.heads().filter_map(|((writer, _), it)| it.awaited().filter(|gap| is_closed(*writer, it, gap)));
        let (tips, closed) = (BTreeSet::from_iter(gaps), &mut self.closed_gaps);
        if !tips.is_subset(&closed.tips) {
            closed.tips = tips;
            closed.note.on_changed();
        }
        if closed.note.is_due() {
            closed.note.save(node, CLOSED_GAPS_NOTE, &closed.tips, |held: &mut Self| &mut held.closed_gaps.note);
        }
    }

    /// A tablet adopts nothing. It only has to notice when a plant has.
    pub fn act_on_survey(&mut self, node: &mut Node, roster: &Roster) {
        if node.role() == Role::Plant && (!self.stuck.ids.is_empty() || self.vigil.has_word()) {
            self.list_stuck(node);
            self.seek_packs(node, roster);
            if !self.stuck.is_stale {
                self.gather_orphans(node);
            }
        } else if node.role() == Role::Plant && !self.inquiry.is_empty() {
            self.inquire_into(node, &[]);
            if self.room.heads().any(|((writer, _), it)| self.is_empty_after_an_open_gap(node, *writer, it)) {
                self.seek_packs(node, roster);
            }
        }
    }
}
