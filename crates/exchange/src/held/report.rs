//! What the status says of history that is held and not admitted.

use super::Held;
use super::inquiry::Doubt;
use super::resting::below;
use super::room::{Stage, Waiting, name_of};
use crate::Node;
use crate::message::ChainTip;
use crate::roster::Roster;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Tip, WriterId};
use twinlaw_store::Verified;

const SUFFIXES_MAX: usize = 100;
const NAMES_MAX: usize = 20;

/// See [`crate::Status`].
pub(crate) struct HeldStatus {
    pub deferred: Vec<DeferredStatus>,
    pub stranded: Vec<DeferredStatus>,
    pub adopted: u64,
    pub adopted_parts: Vec<String>,
    pub shelved: usize,
}

#[derive(Debug, Clone, Serialize)]
pub struct DeferredStatus {
    /// The same at every plant. A `clear` step names it.
    pub id: String,
    /// For loose lanes, these two name one of the packs that their runs are from.
    pub writer: String,
    pub seal: Tip,
    /// It is runs that a tablet gave without their packs.
    pub loose: bool,
    pub entries: u64,
    /// Up to 20 of its parts.
    pub parts: Vec<String>,
    pub missing: String,
    /// Up to 20 of the tablets and plants that may have a pack which it needs, and have yet to say that they do not.
    /// If something else is in the way, that is given in words.
    pub awaits: Vec<String>,
    pub durable: bool,
    /// Its causes are on the shelf too, so a plant can adopt them without any other node.
    pub causes_held: bool,
    pub waited_ms: u64,
}

/// The plants that keep packs from being taken for gone, whatever they have answered.
#[derive(Default)]
struct Silent<'a> {
    absent: BTreeSet<&'a str>,
    retired: BTreeSet<WriterId>,
    uncopied: Vec<String>,
}

/// As many as the status lists. Each writer's first goes before any writer's second, so that a long chain hides no other.
fn fair_share<'a>(all: impl Iterator<Item = (&'a ChainTip, &'a Waiting)>) -> Vec<(&'a ChainTip, &'a Waiting)> {
    let mut counts = BTreeMap::<WriterId, usize>::new();
    let mut all = Vec::from_iter(
        all.map(|it @ ((writer, _), _)| (*counts.entry(*writer).and_modify(|n| *n += 1).or_default(), it)),
    );
    all.sort_by_key(|(place, _)| *place);
    all.into_iter().take(SUFFIXES_MAX).map(|(_, it)| it).collect()
}

impl Held {
    fn writer_name(&self, node: &Node, writer: WriterId, suffix: &Verified) -> String {
        let elsewhere = || self.stuck.suffixes().find_map(|other| other.enrolment(writer));
        let enrolment = suffix.enrolment(writer).or_else(|| node.view().enrolment(writer)).or_else(elsewhere);
        enrolment.map_or_else(|| writer.to_string(), |it| it.name().to_owned())
    }

    /// Who has yet to deny a pack that this stuck suffix needs. Its writers come first.
    fn awaited_for(&self, node: &Node, index: usize, suffix: &Verified, silent: &Silent<'_>) -> Vec<String> {
        let (findings, mut writers, mut plants) = (self.stuck.findings(), BTreeSet::new(), BTreeSet::new());
        let mut denials = BTreeSet::new();
        for lack in below(findings, [index]).into_iter().flat_map(|index| &findings[index].lacks) {
            match self.inquiry.doubt(lack) {
                Some(Doubt::Writer) => _ = writers.insert(lack.writer),
                Some(Doubt::Plants(denied)) => {
                    writers.extend(silent.retired.get(&lack.writer));
                    denials.insert(denied);
                }
                Some(Doubt::Gone(_)) | None => {}
            }
        }
        if node.role() == twinlaw_history::Role::Plant && !(writers.is_empty() && denials.is_empty()) {
            let linked =
                node.links().iter().filter(|(id, link)| link.mesh && denials.iter().any(|it| !it.contains(id)));
            plants.extend(silent.absent.iter().copied().chain(linked.map(|(_, link)| link.peer.name())));
            plants.extend(silent.uncopied.iter().map(String::as_str));
        }
        let writers = writers.into_iter().map(|writer| self.writer_name(node, writer, suffix));
        writers.chain(plants.into_iter().map(str::to_owned)).take(NAMES_MAX).collect()
    }

    fn silent<'a>(&'a self, node: &'a Node, roster: &'a Roster) -> Silent<'a> {
        let room = if self.has_room_for_copies() { "" } else { "room for " };
        let uncopied = node.links().iter().filter(|(id, link)| link.mesh && self.copies.is_behind_on(**id));
        Silent {
            absent: self.absent_plants(node, roster),
            retired: self.retired_writers(node, roster),
            uncopied: uncopied
                .map(|(_, link)| format!("{room}a copy of what is stuck at {}", link.peer.name()))
                .collect(),
        }
    }

    fn describe(&self, node: &Node, suffix: &Verified, (writer, seal): ChainTip, since_ms: u64) -> DeferredStatus {
        let mut parts: Vec<_> = suffix.parts().take(NAMES_MAX).map(str::to_owned).collect();
        parts.sort();
        DeferredStatus {
            id: name_of(suffix).to_string(),
            writer: self.writer_name(node, suffix.seals().last().map_or(writer, |seal| seal.writer), suffix),
            seal,
            loose: suffix.seals().is_empty(),
            entries: suffix.entries(),
            parts,
            missing: String::new(),
            awaits: Vec::new(),
            durable: true,
            causes_held: false,
            waited_ms: node.now_ms() - since_ms,
        }
    }

    pub fn held_status(&self, node: &Node, roster: &Roster) -> HeldStatus {
        let (room, stuck) = (&self.room, &self.stuck);
        let places: BTreeMap<_, _> = stuck.suffixes().enumerate().map(|(index, it)| (it.id(), index)).collect();
        let silent = if places.is_empty() { Silent::default() } else { self.silent(node, roster) };
        let prospects = self.prospects();
        let awaits = |suffix: &Verified| match places.get(&suffix.id()) {
            Some(index) if prospects[*index] == (false, false) => Vec::from_iter(self.vigil.obstacle(suffix)),
            Some(index) => self.awaited_for(node, *index, suffix, &silent),
            None => Vec::new(),
        };
        let is_awaited = |waiting: &Waiting| !matches!(waiting.stage(), Stage::Adopted | Stage::Stranded);
        let is_behind = |it: &Waiting| it.awaited().and_then(|key| room.get(&key)).is_some_and(is_awaited);
        let list = |wanted: &dyn Fn(&Waiting) -> bool| -> Vec<_> {
            let describe = |(key, waiting): (&ChainTip, &Waiting)| DeferredStatus {
                missing: waiting.missing().to_string(),
                awaits: awaits(waiting.suffix()),
                durable: waiting.is_shelved(),
                causes_held: waiting.stage() == Stage::Supported,
                ..self.describe(node, waiting.suffix(), *key, waiting.since_ms)
            };
            fair_share(room.all().filter(|(_, waiting)| wanted(waiting))).into_iter().map(describe).collect()
        };
        let mut deferred = list(&|waiting| is_awaited(waiting) && !is_behind(waiting));
        let mut stranded = list(&|waiting| waiting.stage() == Stage::Stranded);
        for ((suffix, finding), (is_open, is_bare)) in
            stuck.suffixes().zip(stuck.findings()).zip(prospects.iter().copied())
        {
            // Loose lanes that lack no pack only repeat a suffix that is listed.
            let since_ms = self.loose.since_ms(suffix.id());
            let Some(((seal, lack), since_ms)) = finding.seal.zip(finding.lacks.first()).zip(since_ms) else {
                continue;
            };
            let list = if !is_open && is_bare { &mut stranded } else { &mut deferred };
            list.extend((list.len() < SUFFIXES_MAX).then(|| DeferredStatus {
                missing: lack.what.to_string(),
                awaits: awaits(suffix),
                causes_held: !is_bare,
                ..self.describe(node, suffix, seal, since_ms)
            }));
        }
        let (adopted, adopted_parts) = self.vigil.adopted();
        HeldStatus { deferred, stranded, adopted, adopted_parts, shelved: self.shelf.len() }
    }
}
