//! Deciding what a plant adopts.
//!
//! An adoption shows runs without the rest of their shift or order, or without the packs before theirs. So nothing is
//! adopted while any pack that it lacks, or that something under it lacks, may still come. See [`super::inquiry`].

use super::Held;
use super::inquiry::Party;
use super::resting::{below, knots, resting_on};
use super::room::{Stage, key_of};
use super::survey::{Lack, is_loose};
use crate::Node;
use crate::roster::Roster;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Enrolment, Hash, Role, WriterId};
use twinlaw_store::{Missing, Verified};

/// The most adopted parts that the status names.
const NAMED_PARTS_MAX: usize = 1_000;

/// What a plant may adopt, since every pack that it lacks is gone for good.
#[derive(Default)]
pub struct Orphans {
    /// Loose lanes. Any run in them may be adopted, unless a suffix in `sealed` has it.
    pub loose: Vec<Arc<Verified>>,
    /// All sealed suffixes that are stuck, each chain's in order.
    pub sealed: Vec<Arc<Verified>>,
    /// Those of them that follow a gap in their chain. Each is adopted whole or not at all.
    pub after_gap: Vec<Arc<Verified>>,
    /// Others that have all their direct causes here. One is adopted, whole, only if its causes cannot be adopted
    /// without it.
    pub supported: Vec<Arc<Verified>>,
    /// Those of which whatever can be read is wanted, by an operator or by a tablet's suffix that rests on them.
    pub in_pieces: Vec<Arc<Verified>>,
    /// Tablets' suffixes through which a cause of those may have to be proved. Each is adopted whole or not at all.
    pub with_pieces: Vec<Arc<Verified>>,
    /// A number for each of all these, by its id. Those with one number rest on each other, so it may be that none can be
    /// adopted without the rest. None rests on one with a higher number.
    pub knots: BTreeMap<Hash, usize>,
}

/// What came of some [`Orphans`].
pub enum Adopted {
    Entries {
        count: u64,
        parts: BTreeSet<String>,
    },
    Nothing,
    /// A suffix is about to be admitted, which may change what is left to adopt.
    Later,
    /// All that is left to adopt is more than one tick can hold.
    TooLarge(String),
    Failed(String),
}

#[derive(Default)]
pub(super) struct Vigil {
    /// The writers of which an operator has said that what they lost is gone for good, until that has been acted on.
    word: BTreeSet<WriterId>,
    /// Whether acting on it went well, until the runtime takes that.
    word_outcome: Option<bool>,
    /// When to adopt, once there is something to.
    due_ms: Option<u64>,
    orphans: Option<Orphans>,
    /// What the adoption under way is for.
    trying: Option<BTreeSet<Hash>>,
    /// What has been tried in vain since the last survey.
    tried: BTreeSet<Hash>,
    /// Why the last adoption failed.
    failure: Option<String>,
    adopted_entries: u64,
    adopted_parts: BTreeSet<String>,
}

impl Vigil {
    pub fn is_busy(&self) -> bool {
        self.trying.is_some()
    }

    pub fn has_word(&self) -> bool {
        !self.word.is_empty()
    }

    pub fn is_given_up(&self, suffix: &Verified) -> bool {
        self.has_word() && suffix.seals().iter().any(|seal| self.word.contains(&seal.writer))
    }

    /// What keeps a suffix from being read, though its causes are here and no pack that it needs may still come.
    pub fn obstacle(&self, suffix: &Verified) -> Option<String> {
        match &self.failure {
            Some(reason) => Some(format!("an adoption, which has failed: {reason}")),
            None => {
                self.tried.contains(&suffix.id()).then(|| "an operator, since it cannot be adopted whole".to_owned())
            }
        }
    }

    pub fn on_survey(&mut self) {
        self.tried.clear();
    }

    pub fn fail_word(&mut self) {
        self.end_word(false);
    }

    fn end_word(&mut self, is_done: bool) {
        if !std::mem::take(&mut self.word).is_empty() {
            self.word_outcome = Some(is_done);
        }
    }

    /// The entries that this start has adopted, and some of their parts.
    pub fn adopted(&self) -> (u64, Vec<String>) {
        (self.adopted_entries, self.adopted_parts.iter().cloned().collect())
    }
}

/// The names of this plant and those in reach. A plant does not stand for its replacement.
fn present_plants<'a>(node: &'a Node, roster: &Roster) -> BTreeSet<&'a str> {
    let linked = node.plants().filter(|it| it.is_responsive(node.now_ms())).map(|it| (it.peer.id(), it.peer.name()));
    let present = linked.chain([(node.me(), node.host().identity().enrolment().name())]);
    present.filter(|(id, _)| !roster.has_successor(*id)).map(|(_, name)| name).collect()
}

impl Held {
    /// The plants that the log names, or what is stuck.
    pub fn enrolled_plants<'a>(&'a self, node: &'a Node) -> impl Iterator<Item = &'a Enrolment> {
        let enrolled = node.view().enrolments().chain(self.stuck.suffixes().flat_map(|it| it.enrolments()));
        enrolled.filter(|it| it.role() == Role::Plant)
    }

    pub fn take_orphans(&mut self) -> Option<Orphans> {
        self.vigil.orphans.take()
    }

    pub fn orphans_done(&mut self, adopted: Adopted) {
        let vigil = &mut self.vigil;
        let tried = vigil.trying.take().unwrap_or_default();
        vigil.failure = None;
        match adopted {
            Adopted::Entries { count, parts } => {
                tracing::warn!(entries = count, parts = parts.len(), "adopted entries whose packs are gone for good");
                vigil.adopted_entries += count;
                let room = NAMED_PARTS_MAX - vigil.adopted_parts.len();
                vigil.adopted_parts.extend(parts.into_iter().take(room));
                self.stuck.on_commit(true);
                self.stuck.look_at_once();
            }
            Adopted::Nothing => {
                (vigil.tried, vigil.due_ms) = (tried, None);
                vigil.end_word(true);
            }
            Adopted::Later => {}
            Adopted::TooLarge(reason) => {
                (vigil.tried, vigil.due_ms, vigil.failure) = (tried, None, Some(reason));
                vigil.end_word(false);
            }
            Adopted::Failed(reason) => {
                (vigil.due_ms, vigil.failure) = (None, Some(reason));
                vigil.end_word(false);
            }
        }
    }

    pub fn held_writers(&self, node: &Node, name: &str) -> BTreeSet<WriterId> {
        let waiting = self.room.all().filter(|(_, waiting)| waiting.stage() != Stage::Adopted);
        let suffixes = waiting.map(|(_, waiting)| waiting.suffix()).chain(self.loose.all());
        let is_named = |it: &&Enrolment| it.name() == name || it.id().to_string() == name;
        let mut found = BTreeSet::new();
        for suffix in suffixes {
            let sealers = suffix.seals().iter().filter_map(|seal| node.view().enrolment(seal.writer));
            found.extend(sealers.chain(suffix.enrolments()).filter(is_named).map(Enrolment::id));
        }
        let awaited =
            self.stuck.findings().iter().flat_map(|it| &it.lacks).filter_map(|it| node.view().enrolment(it.writer));
        found.extend(awaited.filter(is_named).map(Enrolment::id));
        found
    }

    pub fn give_up(&mut self, writers: BTreeSet<WriterId>) {
        self.vigil.word.extend(writers);
        self.stuck.on_commit(true);
        self.stuck.look_at_once();
    }

    pub fn take_given_up(&mut self) -> Option<bool> {
        self.vigil.word_outcome.take()
    }

    /// The plants that may have a missing pack, and have no link to this one. By name, since one may have been replaced.
    pub(super) fn absent_plants<'a>(&'a self, node: &'a Node, roster: &'a Roster) -> BTreeSet<&'a str> {
        let enrolled = self.enrolled_plants(node).filter(|it| !roster.is_gone(it.id())).map(Enrolment::name);
        let all = BTreeSet::from_iter(enrolled.chain(roster.others().values().map(String::as_str)));
        &all - &present_plants(node, roster)
    }

    /// The retired plants that have no link to this one, and have been neither revoked nor replaced. They are not asked
    /// about others' packs. But a plant is also retired when it goes on at a site with no link, so it may have its own.
    pub(super) fn retired_writers(&self, node: &Node, roster: &Roster) -> BTreeSet<WriterId> {
        let revoked = BTreeSet::from_iter(node.view().revoked());
        let present = present_plants(node, roster);
        let retired = self.enrolled_plants(node).filter(|it| roster.is_gone(it.id()) && !revoked.contains(&it.id()));
        retired.filter(|it| !present.contains(it.name())).map(Enrolment::id).collect()
    }

    /// Asks for the missing packs, and concludes what it can.
    pub(super) fn seek_packs(&mut self, node: &mut Node, roster: &Roster) {
        let plants = BTreeSet::from_iter(node.link_ids(|link| link.mesh && link.greeted));
        self.inquiry.set_links(plants.clone(), |id| node.links().contains_key(id));
        self.count_plant_answers(node);
        self.inquiry.give_up(&self.vigil.word);
        // A plant that is catching up may not know of all the others yet.
        if self.inquiry.is_empty() || !node.host().is_ready() {
            return;
        }
        let has_all = self.absent_plants(node, roster).is_empty() && !self.copies.is_behind();
        let (unlisted, retired) = (self.unlisted(), self.retired_writers(node, roster));
        let revoked = BTreeSet::from_iter(node.view().revoked());
        let may_be_unseen = |lack: &Lack| retired.contains(&lack.writer) || unlisted.may_have(lack.writer, &lack.what);
        self.inquiry.conclude(has_all, |writer| revoked.contains(&writer), may_be_unseen);
        self.note_closed_gaps(node);
        plants.into_iter().for_each(|id| _ = self.inquire(node, id, Party::Plant));
        for id in node.link_ids(|link| !link.mesh && link.opening.level_sent) {
            node.tablet_at(id).into_iter().for_each(|tablet| _ = self.inquire(node, id, Party::Tablet(tablet)));
        }
    }

    /// For each stuck suffix, whether a pack that it needs may still come, and whether it needs a run that is not here.
    pub(super) fn prospects(&self) -> Vec<(bool, bool)> {
        let (findings, inquiry) = (self.stuck.findings(), &self.inquiry);
        // Loose lanes that have come too lately for the last survey may have a run that it missed.
        let surveyed = BTreeSet::from_iter(self.stuck.suffixes().map(|it| it.id()));
        let unsurveyed = self.loose.all().filter(|it| !surveyed.contains(&it.id()));
        let unseen = BTreeSet::from_iter(unsurveyed.flat_map(|it| it.parts()));
        let is_open = resting_on(findings, |it| {
            it.lacks.iter().any(|lack| !inquiry.is_gone(lack)) || it.bare_parts.iter().any(|it| unseen.contains(&**it))
        });
        is_open.into_iter().zip(resting_on(findings, |it| !it.bare_parts.is_empty())).collect()
    }

    /// The ticks that a tablet's suffix or its loose lanes rest on, if those have all their causes and no pack may still come.
    ///
    /// A stranded tick can never be shown whole. Unless the rest of it is adopted, nothing that this tablet seals can be.
    fn ticks_under_tablets(&self, node: &Node, suffixes: &[Arc<Verified>], prospects: &[(bool, bool)]) -> Vec<usize> {
        let findings = self.stuck.findings();
        let is_held_up = |index: &usize| prospects[*index] == (false, true) && findings[*index].bare_parts.is_empty();
        let held_up = Vec::from_iter((0..suffixes.len()).filter(is_held_up));
        if held_up.is_empty() {
            return held_up;
        }
        let plants = BTreeSet::from_iter(self.enrolled_plants(node).map(Enrolment::id));
        let is_tick = |index: &usize| suffixes[*index].seals().iter().any(|seal| plants.contains(&seal.writer));
        below(findings, held_up.into_iter().filter(|index| !is_tick(index))).into_iter().filter(is_tick).collect()
    }

    pub(super) fn gather_orphans(&mut self, node: &mut Node) {
        let (suffixes, prospects) = (Vec::from_iter(self.stuck.suffixes().cloned()), self.prospects());
        let given_up = (0..suffixes.len()).filter(|index| self.vigil.is_given_up(&suffixes[*index]));
        let mut given_up = below(self.stuck.findings(), given_up);
        let by_word = given_up.clone();
        let ticks = self.ticks_under_tablets(node, &suffixes, &prospects);
        let under_ticks = below(self.stuck.findings(), ticks.iter().copied());
        // Until that adoption has been tried, what lacks no cause of its own may yet be read.
        let may_be_freed = ticks.iter().any(|tick| !self.vigil.tried.contains(&suffixes[*tick].id()));
        given_up.extend(ticks);
        let (mut orphans, mut trying) = (Orphans::default(), BTreeSet::new());
        orphans.knots = suffixes.iter().map(|suffix| suffix.id()).zip(knots(self.stuck.findings())).collect();
        for (index, (suffix, (is_open, is_bare))) in suffixes.into_iter().zip(prospects).enumerate() {
            let waiting = key_of(&suffix).and_then(|key| Some((key, self.room.get(&key)?)));
            orphans.sealed.extend((!is_loose(&suffix)).then(|| suffix.clone()));
            let is_given_up = given_up.contains(&index);
            let kind = match waiting {
                Some((key, it)) if is_open && !is_given_up && it.stage() == Stage::Stranded => {
                    self.room.set_stage(&key, Stage::Shelved);
                    continue;
                }
                _ if is_open && !is_given_up => continue,
                None if is_loose(&suffix) => &mut orphans.loose,
                None => continue,
                Some((key, _)) if is_bare => {
                    let has_own_causes = self.stuck.findings()[index].bare_parts.is_empty();
                    if is_given_up || !may_be_freed || !has_own_causes {
                        self.room.set_stage(&key, Stage::Stranded);
                    }
                    match (is_given_up, under_ticks.contains(&index)) {
                        (true, _) => &mut orphans.in_pieces,
                        (false, true) => &mut orphans.with_pieces,
                        // What it rests on is stranded, but the runs that it needs of that may be sound, or be elsewhere too.
                        (false, false) if has_own_causes && suffix.seals()[0].role == Role::Tablet => {
                            &mut orphans.supported
                        }
                        (false, false) => continue,
                    }
                }
                Some((key, _)) if self.is_after_gap(node, key) => &mut orphans.after_gap,
                Some(_) => &mut orphans.supported,
            };
            trying.insert(suffix.id());
            kind.push(suffix.clone());
            // If it cannot be adopted whole after all, the operator wants whatever of it can be.
            orphans.in_pieces.extend((by_word.contains(&index) && !is_bare && !is_loose(&suffix)).then_some(suffix));
        }
        let (now_ms, has_word) = (node.now_ms(), self.vigil.has_word());
        if !node.host().is_ready() || (!has_word && trying.is_subset(&self.vigil.tried)) {
            self.vigil.due_ms = None;
            return;
        }
        // Every plant has the same on its shelf, and may conclude at the same moment. Mostly the first adopts for all.
        let is_first = node.plants().all(|plant| plant.peer.id() >= node.me());
        let stagger_ms = node.tuning().adopt_stagger_ms;
        let due_ms = self.vigil.due_ms.get_or_insert_with(|| match is_first {
            true => now_ms,
            false => now_ms + node.rng().u64(stagger_ms..=3 * stagger_ms),
        });
        if has_word || now_ms >= *due_ms {
            (self.vigil.trying, self.vigil.orphans) = (Some(trying), Some(orphans));
        }
    }

    fn is_after_gap(&self, node: &Node, key: crate::message::ChainTip) -> bool {
        matches!(self.room.missing(key.0, key.1), Some(Missing::Seal { .. }))
            && !self.gapless(node, key.0, false).contains(key.1)
    }
}
