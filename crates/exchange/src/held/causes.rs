//! Fetching from a tablet the runs that this node lacks, and holding them as *loose lanes*.
//!
//! A tablet has its lanes with proofs, but not their packs. A whole-history node asks for the lanes in which a suffix
//! from that tablet lacks a cause, and a plant also for those in which the tablet is ahead of it. They are on the shelf
//! before the exchange ends. They are never admitted: nearly always their packs come, and they are dropped.
//!
//! A tablet may have many links at once, and is asked about its suffixes on one at a time. The others wait for that round.

use super::ahead::Start;
use super::loose::{is_causes, shelve_loose};
use super::resting::{below, resting_on};
use super::room::{Stage, Waiting, key_of};
use super::survey::{Lanes, Survey, despite_rises, is_loose};
use super::{Event, Held};
use crate::level::Owed;
use crate::message::ChainTip;
use crate::transfer::message::Want;
use crate::transfer::{Recipe, source};
use crate::{Class, Host, LaneRequest, LinkId, Node, Problem};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Role, WriterId};
use twinlaw_store::{Error, Source, Spool, Verified};

/// The causes of a suffix with more lanes than this may cost as much as the suffix, so their packs get a moment first.
const FEW_LANES: usize = 256;
/// Positions in one want, counting each lane as 32 more, for its name.
const PAGE_POSITIONS: usize = 100_000;
/// No link waits for the answer on another that has been silent for this long.
const SILENT_MS: u64 = 1_500;
/// Limits on what one tablet is giving, and on all loose lanes.
const ANSWER_BYTES_MAX: u64 = 256 << 20;
const ANSWER_SUFFIXES_MAX: u64 = 1_024;
const LOOSE_BYTES_MAX: u64 = 1 << 30;

#[derive(Default)]
struct Asking {
    /// The chains that the tablet has handed over or shown, and that were not in the log.
    writers: BTreeSet<WriterId>,
    round: Option<Round>,
    /// Its last answer did not come whole, or could not be shelved.
    failed: bool,
    /// It has waited for another link's round, which failed.
    is_next: bool,
}

/// What a tablet is being asked about.
struct Round {
    tablet: Start,
    batch: Vec<ChainTip>,
    heads: Lanes,
    pages: Vec<Lanes>,
    answers: Vec<Spool>,
    is_surveying: bool,
    /// The tablet's other links that wait for this round.
    behind: BTreeSet<LinkId>,
}

#[derive(Default)]
pub(super) struct Causes {
    links: BTreeMap<LinkId, Asking>,
    /// For each tablet, how many rounds are about lanes in which it is ahead, and the links that wait for those.
    giving: BTreeMap<WriterId, (usize, BTreeSet<LinkId>)>,
    /// For each start of a tablet, the link of its latest round about suffixes, while that lasts.
    rounds: BTreeMap<Start, LinkId>,
    /// The suffixes that have come so far in the transfer on each link.
    arrived: BTreeMap<LinkId, Vec<Spool>>,
    /// When the standing links whose suffixes wait are next stirred. Each then walks over those, as does the sweep of checklists.
    stirring_ms: u64,
}

/// The wants for these lanes, each with a locator of what the log has there.
pub(super) fn pages(host: &dyn Host, parts: BTreeSet<&String>) -> Result<Vec<Lanes>, Error> {
    let (mut pages, mut room) = (Vec::<Lanes>::new(), 0_usize);
    host.store().snapshot().touch_lanes(parts.iter().map(|part| part.as_str()))?;
    for part in parts {
        let held = despite_rises(host, || Ok(host.locator(part).map_err(std::io::Error::other)?))?;
        if room == 0 {
            pages.push(Vec::new());
            room = PAGE_POSITIONS;
        }
        room = room.saturating_sub(held.len() + 32);
        pages.last_mut().expect("a page was just added").push((part.clone(), held));
    }
    Ok(pages)
}

impl Causes {
    /// Whether the last answer on this link did not come whole, or could not be shelved.
    pub fn has_failed(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|asking| asking.failed)
    }

    /// Whether the tablet is giving lanes on some link. If so, `link` is stirred when it has.
    pub fn waits_for_other_link(&mut self, tablet: WriterId, link: LinkId) -> bool {
        self.giving.get_mut(&tablet).map(|(_, waiting)| waiting.insert(link)).is_some()
    }

    fn end_giving(&mut self, tablet: WriterId) -> BTreeSet<LinkId> {
        let (rounds, waiting) = self.giving.remove(&tablet).expect("the round was counted");
        self.giving.extend((rounds > 1).then(|| (tablet, (rounds - 1, BTreeSet::new()))));
        waiting
    }

    pub fn add_answer(&mut self, link: LinkId, answer: Spool, loose_bytes: u64) -> Result<(), Problem> {
        let arrived = self.arrived.entry(link).or_default();
        let round = self.links.get(&link).and_then(|asking| asking.round.as_ref());
        let earlier = arrived.iter().chain(round.iter().flat_map(|round| &round.answers));
        let (count, size_bytes) = earlier.fold((1, answer.len()), |(count, sum), it| (count + 1, sum + it.len()));
        // What another plant has stuck was within these limits there.
        let size_bytes = if round.is_some() { size_bytes } else { 0 };
        Error::check_limit("bytes of one tablet's causes", size_bytes, ANSWER_BYTES_MAX)
            .and(Error::check_limit("suffixes of one tablet's causes", count, ANSWER_SUFFIXES_MAX))
            .and(Error::check_limit(
                "bytes of held causes",
                round.map_or(0, |_| loose_bytes) + size_bytes,
                LOOSE_BYTES_MAX,
            ))
            .map(|()| arrived.push(answer))
            .map_err(|error| Problem::of_store(&error))
    }
}

impl Held {
    /// A tablet has handed over or shown a tip of this chain that is not in the log.
    pub fn expect_causes(&mut self, node: &Node, id: LinkId, writer: WriterId) {
        if node.is_whole() && node.tablet_at(id).is_some() {
            self.causes.links.entry(id).or_default().writers.insert(writer);
        }
    }

    /// Asks the tablet on this link for lanes, if there are any to ask for. True until they are on the shelf.
    pub fn awaits_causes(&mut self, node: &mut Node, id: LinkId) -> bool {
        let (Some(tablet), held) = (node.tablet_at(id), &*self) else { return false };
        let (link, now_ms, asking) = (&node.links()[&id], node.now_ms(), held.causes.links.get(&id));
        if asking.is_some_and(|asking| asking.round.is_some()) {
            return true;
        }
        // A whole-history tablet mostly has the causes' packs. Any other is asked at once, in case it does not come again.
        if !link.greeted || link.opening.comparing || (link.peer_whole && link.opening.owed > 0) {
            return false;
        }
        let tuning = node.tuning();
        let is_next = asking.is_some_and(|asking| asking.is_next);
        let is_due = |waiting: &Waiting| is_next || waiting.is_due(link, now_ms, tuning.causes_again_ms);
        let handed = asking.into_iter().flat_map(|asking| &asking.writers).flat_map(|writer| held.room.of(*writer));
        let batch: BTreeMap<_, _> = handed.filter(|(_, it)| it.lacks_support() && is_due(it)).collect();
        let is_early = |it: &&Waiting| {
            now_ms < it.since_ms + tuning.causes_grace_ms && it.suffix().parts().nth(FEW_LANES).is_some()
        };
        if batch.values().any(is_early) {
            return true;
        }
        let (batch, tablet): (Vec<_>, _) = (batch.into_keys().copied().collect(), (tablet, link.peer_start));
        // A link that has fallen silent may never bring its answer.
        let is_heard = |other| node.link(other).is_some_and(|it| now_ms < it.pulse.heard_ms() + SILENT_MS);
        if let Some(&other) = self.causes.rounds.get(&tablet).filter(|_| !batch.is_empty())
            && (self.round(other).is_surveying || is_heard(other))
        {
            self.round(other).behind.insert(id);
            return true;
        }
        self.causes.links.entry(id).and_modify(|asking| asking.is_next = false);
        // Until its packs are in, the tablet is ahead by its own runs.
        let has_handed = link.opening.owed == 0;
        // A sync has no later, but one that has failed must end.
        let cannot_wait = link.once && !self.causes.has_failed(id);
        let heads = if has_handed { self.ahead.take(tablet, cannot_wait, now_ms) } else { Vec::new() };
        if batch.is_empty() && heads.is_empty() {
            return false;
        }
        if !heads.is_empty() {
            self.causes.giving.entry(tablet.0).or_default().0 += 1;
        }
        self.causes.rounds.extend((!batch.is_empty()).then_some((tablet, id)));
        let (pages, answers, is_surveying, behind) = Default::default();
        let round = Round { tablet, batch, heads, pages, answers, is_surveying, behind };
        let asking = self.causes.links.entry(id).or_default();
        (asking.round, asking.failed) = (Some(round), false);
        self.survey_round(node, id, true);
        true
    }

    fn round(&mut self, id: LinkId) -> &mut Round {
        self.causes.links.get_mut(&id).and_then(|asking| asking.round.as_mut()).expect("a round stays to its end")
    }

    /// Shelves the round's answers, and notes which of its suffixes have all their causes. If it `goes_on`, the lanes
    /// that are still lacking are then asked for.
    fn survey_round(&mut self, node: &mut Node, id: LinkId, goes_on: bool) {
        let Round { batch, heads, answers, is_surveying, .. } = self.round(id);
        *is_surveying = true;
        let (batch, heads, mut answers) = (batch.clone(), heads.clone(), std::mem::take(answers));
        let room = &self.room;
        let suffix = |key: ChainTip| Some((key, room.get(&key)?.suffix().clone()));
        let (keys, suffixes): (Vec<_>, Vec<_>) = batch.into_iter().filter_map(suffix).unzip();
        let parts = suffixes.iter().flat_map(|it| it.parts()).chain(heads.iter().map(|(part, _)| part.as_str()));
        let is_supported = |it: &Arc<Verified>| {
            key_of(it).is_none_or(|key| room.get(&key).is_some_and(|it| it.stage() == Stage::Supported))
        };
        let others = parts.flat_map(|part| room.by_part.touching(part)).filter(is_supported);
        let others = BTreeMap::from_iter(others.map(|it| (it.id(), it))).into_values();
        let (loose, supported): (Vec<_>, Vec<_>) = others.partition(|it| is_loose(it));
        let (mut new, mut is_saved) = (Vec::new(), true);
        let mut survey = self.checklists.survey(suffixes.iter().chain(&loose));
        let mut work = move |host: &dyn Host, survey: &mut Survey, new: &mut Vec<_>| {
            // A second try, after a fetch, no longer has the answers that the first could not save.
            if !std::mem::take(&mut is_saved) {
                return Err(std::io::Error::other("the lanes could not be checked and shelved").into());
            }
            let answers = answers.drain(..).filter(|answer| is_causes(host, answer));
            let lanes = answers.map(|answer| host.store().verify(answer, Source::Peer).map(Arc::new));
            new.extend(shelve_loose(host, lanes.collect::<Result<_, _>>()?)?);
            is_saved = true;
            // Loose lanes that were copied from another plant lack what that one's log had, so they are surveyed too.
            let subjects = [&suffixes[..], new, &loose].concat();
            let findings = survey.go_on(host, &subjects, &supported, &heads)?;
            let needed = below(&findings, (0..suffixes.len()).chain([subjects.len()]));
            let parts = needed.into_iter().flat_map(|index| &findings[index].bare_parts).filter(|_| goes_on);
            Ok::<_, Error>((resting_on(&findings, |it| !it.bare_parts.is_empty()), pages(host, parts.collect())?))
        };
        node.read(
            Class::Saving,
            move |host| (work(host, &mut survey, &mut new), new.clone(), survey.checklists()),
            move |held: &mut Self, node, (found, new, checklists)| {
                held.round(id).is_surveying = false;
                held.checklists.add(node, checklists);
                new.into_iter().for_each(|lanes| held.hold_loose(node, lanes));
                let (is_bare, pages) = match found {
                    Ok(found) => found,
                    Err(error) => return held.end_round(node, id, Some(Problem::of_store(&error))),
                };
                for (key, _) in keys.iter().zip(is_bare).filter(|(_, is_bare)| !is_bare) {
                    held.room.set_stage(key, Stage::Supported);
                }
                held.round(id).pages = pages;
                held.ask_next_page(node, id, None);
            },
        );
    }

    /// A transfer of loose lanes, or of what another plant has stuck, has ended.
    pub fn on_causes_fetched(&mut self, node: &mut Node, id: LinkId, problem: Option<Problem>) {
        let arrived = self.causes.arrived.remove(&id).unwrap_or_default();
        if self.copies.is_fetching_on(id) {
            return self.on_copies_fetched(node, arrived, problem);
        }
        if self.awaits_carried_causes(id) {
            return self.on_carried_causes(node, id, arrived, problem);
        }
        self.round(id).answers.extend(arrived);
        self.ask_next_page(node, id, problem);
    }

    /// Asks for the next page of lanes, or shelves what has come.
    fn ask_next_page(&mut self, node: &mut Node, id: LinkId, mut problem: Option<Problem>) {
        if let Some(page) = self.round(id).pages.pop().filter(|_| problem.is_none()) {
            if node.links().contains_key(&id) {
                return self.events.push(Event::Want(id, Want::Causes(page)));
            }
            problem = Some(Problem::Unreachable("the link ended".to_owned()));
        }
        if self.round(id).answers.is_empty() {
            return self.end_round(node, id, problem);
        }
        problem.into_iter().for_each(|problem| self.fail_round(node, id, &problem));
        self.survey_round(node, id, false);
    }

    fn fail_round(&mut self, node: &mut Node, id: LinkId, problem: &Problem) {
        tracing::warn!(%problem, "the lanes that a tablet was asked for are not saved");
        node.note_problem(
            id,
            &Problem::deferred(format!("runs that only this tablet may have are not saved: {problem}")),
        );
        self.causes.links.entry(id).and_modify(|asking| asking.failed = true);
    }

    fn end_round(&mut self, node: &mut Node, id: LinkId, problem: Option<Problem>) {
        problem.into_iter().for_each(|problem| self.fail_round(node, id, &problem));
        let (now_ms, asking) = (node.now_ms(), self.causes.links.get_mut(&id).expect("a round keeps it"));
        let Round { tablet, batch, heads, behind, .. } = asking.round.take().expect("a round ends once");
        let has_failed = asking.failed;
        let gave = node.link(id).filter(|_| !has_failed && node.role() == Role::Plant).map(|link| link.peer_loose);
        // A round that was cut off must not stand for a link that opened meanwhile.
        if !has_failed || node.link(id).is_some() {
            batch.iter().for_each(|key| self.room.note_asked(key, tablet, now_ms, gave));
        }
        if self.causes.rounds.get(&tablet) == Some(&id) {
            self.causes.rounds.remove(&tablet);
        }
        for other in behind {
            self.causes.links.entry(other).and_modify(|asking| asking.is_next |= has_failed);
            node.stir(other);
        }
        if !heads.is_empty() {
            self.causes.end_giving(tablet.0).into_iter().for_each(|other| node.stir(other));
        }
        if has_failed {
            self.ahead.put_back(tablet, heads, now_ms + node.tuning().causes_again_ms);
        }
        node.stir(id);
    }

    /// Lets links go on that were held up by a grace, or whose suffixes have been admitted meanwhile.
    pub fn sweep_askings(&mut self, node: &mut Node, owed: &Owed) {
        self.log_at_hello.retain(|id, _| node.links().contains_key(id));
        let due = self.ahead.due_tablets(node.now_ms());
        if !due.is_empty() {
            node.link_ids(|link| due.contains(&link.peer.id())).into_iter().for_each(|id| node.stir(id));
        }
        let are_all_due = node.now_ms() >= self.causes.stirring_ms;
        if are_all_due {
            self.checklists.sweep();
            self.causes.stirring_ms = node.now_ms() + super::waiting::rest_after_walk_ms(self.room.len());
        }
        self.causes.links.retain(|id, asking| {
            let waits = |writer: &WriterId| self.room.of(*writer).next().is_some();
            if !are_all_due && node.link(*id).is_some_and(|link| !link.once) {
                return true;
            }
            if asking.writers.iter().any(waits) {
                node.stir(*id);
            }
            asking.writers.retain(|writer| waits(writer) || owed.has(*writer, *id));
            asking.round.is_some() || ((asking.failed || !asking.writers.is_empty()) && node.links().contains_key(id))
        });
    }

    /// The answer to a want of causes: the lanes in the log, and any loose ones that a whole-history tablet holds.
    pub fn causes_for(&self, node: &Node, lanes: Lanes) -> Recipe {
        let lanes: BTreeMap<_, _> = lanes.into_iter().filter(|_| node.role() == Role::Tablet).collect();
        let held = self.loose.all().filter(|loose| lanes.keys().any(|part| loose.touches(part)));
        let (host, held): (_, Vec<_>) = (node.host().clone(), held.map(|loose| loose.id()).collect());
        let request = |(part, theirs)| LaneRequest { part, theirs, ..LaneRequest::default() };
        let requests: Vec<_> = lanes.into_iter().map(request).collect();
        Box::new(move || match host.excerpt(&host.store().snapshot(), &requests, &mut Default::default()) {
            Ok((spool, _unproven)) => {
                Box::new(source::spool(Arc::new(spool)).chain(source::shelf(host.clone(), held.clone())))
            }
            Err(reason) => Box::new(std::iter::once(Err(std::io::Error::other(reason).into()))),
        })
    }
}
