//! The exchange that opens each link, from the hellos until both ends are level, and its outcome.

use crate::link::Link;
use crate::message::{ChainTip, Message, Outcome};
use crate::{Exchange, LinkId, Problem, Reply};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Role, SealId, SealNumber, Tip, WriterId};

/// Syncs that may be under way at once.
const SYNCS_MAX: usize = 64;
/// Tips that one peer may show and this node still lack.
const OWED_MAX: usize = 200_000;
/// Those of them that it has handed over, each of which costs a fetch and an answer.
const HANDED_MAX: usize = 20_000;
/// A peer may have many links, so theirs are added up each time one of them has this many more.
const OWED_STEP: usize = 256;
/// The longest that an outcome waits for a suffix whose cause has come to be admitted.
const RETRY_PATIENCE_MS: u64 = 5_000;

/// The outcome of one exchange, both ways. Bytes are those of messages, without TLS.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct Synced {
    pub peer: String,
    /// Entries that were new to the peer.
    pub sent: u64,
    /// Entries that were new here.
    pub received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub round_trips: u64,
    /// How long after the call the peer had this node's own suffix on its disk.
    pub saved_ms: u64,
}

pub(crate) struct Sync {
    pub address: String,
    /// The addresses to try if this one cannot be reached, the next one last.
    pub spares: Vec<String>,
    /// Why those before it could not.
    pub failures: Vec<String>,
    pub reply: Reply<Synced>,
    pub called_ms: u64,
    pub saved_ms: Option<u64>,
}

impl std::fmt::Debug for Sync {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "sync with {}", self.address)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Opening {
    pub sync: Option<Sync>,
    pub comparing: bool,
    /// How many of the peer's tips are in [`Owed`].
    pub owed: usize,
    handed: usize,
    /// This node's hand-overs that have no outcome yet.
    pub unanswered: BTreeSet<ChainTip>,
    /// The work list has been fetched on this link.
    pub followed: bool,
    pub refetches: u32,
    /// The peer should have the witness of what it handed over before the exchange ends.
    pub awaits_witness: bool,
    /// New entries that came over this link.
    pub entries: u64,
    /// The first thing that kept history from the peer out of this node.
    pub problem: Option<Problem>,
    asked_photos: bool,
    pub level_sent: bool,
    pub caught_up: bool,
    is_timed: bool,
    peer_level: Option<(u64, Option<Problem>)>,
    /// How often the peer has said so, less how often it has taken that back. The two can overtake each other.
    standing_levels: i64,
}

impl Opening {
    /// As [`Opening::is_peer_level`], and nothing has gone wrong here or been taken back there.
    pub fn is_still_level(&self) -> bool {
        self.is_peer_level() && self.standing_levels > 0 && self.problem.is_none()
    }

    /// The peer has found more to deal with, and will say again when it is level.
    pub fn forget_peer_level(&mut self) {
        self.standing_levels -= 1;
    }

    /// The peer has admitted all that this node held when the link opened.
    pub fn is_peer_level(&self) -> bool {
        matches!(self.peer_level, Some((_, None)))
    }
}

/// The tips that peers have shown or handed over, and that this node has yet to deal with.
#[derive(Debug, Default)]
pub(crate) struct Owed {
    /// True where the peer waits for an outcome.
    tips: BTreeMap<(WriterId, Tip, LinkId), bool>,
    /// Deferred tips that have no outcome yet, since their causes may be among the rest of what the link brings.
    postponed: BTreeMap<LinkId, Postponed>,
    dialling: BTreeMap<LinkId, Sync>,
}

#[derive(Debug, Default)]
struct Postponed {
    tips: BTreeMap<ChainTip, bool>,
    /// When the link last had anything else to bring.
    busy_ms: u64,
}

pub(crate) const FIRST_TIP: Tip = Tip { number: SealNumber(0), id: SealId([0; 32]) };
pub(crate) const LAST_TIP: Tip = Tip { number: SealNumber(u64::MAX), id: SealId([0xff; 32]) };

impl Owed {
    pub fn take_sync(&mut self, link: LinkId) -> Option<Sync> {
        self.dialling.remove(&link)
    }

    pub fn forget_link(&mut self, link: LinkId) {
        self.tips.retain(|(_, _, owner), _| *owner != link);
        self.postponed.remove(&link);
    }

    pub fn has(&self, writer: WriterId, link: LinkId) -> bool {
        self.of(writer).any(|(_, owner)| owner == link)
    }

    /// The tips of this chain for which a peer waits for an outcome.
    pub fn handed(&self, writer: WriterId) -> impl Iterator<Item = (Tip, LinkId)> {
        self.of(writer).filter(move |(tip, link)| self.tips[&(writer, *tip, *link)])
    }

    fn of(&self, writer: WriterId) -> impl Iterator<Item = (Tip, LinkId)> {
        let range = (writer, FIRST_TIP, LinkId(0))..=(writer, LAST_TIP, LinkId(u64::MAX));
        self.tips.range(range).map(|((_, tip, link), _)| (*tip, *link))
    }
}

impl Exchange {
    /// One exchange with the node at `address`, both ways, on a link of its own. Without an address, it is with the
    /// first `--peer` that can be reached.
    pub fn sync(&mut self, address: Option<String>, reply: Reply<Synced>) {
        let mut spares = address.map_or_else(|| self.peers_to_try(), |address| vec![address]);
        spares.reverse();
        let Some(address) = spares.pop() else {
            return reply(Err(Problem::Unreachable("no peer was named, and this node has no --peer".to_owned())));
        };
        if self.owed.dialling.len() + self.node.link_ids(|link| link.opening.sync.is_some()).len() >= SYNCS_MAX {
            return reply(Err(Problem::deferred(format!("{SYNCS_MAX} syncs are under way already"))));
        }
        self.dial_for(Sync {
            address,
            spares,
            failures: Vec::new(),
            reply,
            called_ms: self.node.now.steady_ms,
            saved_ms: None,
        });
        self.sealer.hurry(&self.node);
    }

    /// Answers the call, unless its peer could not be reached and there is another to try.
    pub(crate) fn answer_sync(&mut self, mut sync: Sync, outcome: Result<Synced, Problem>) {
        let Err(Problem::Unreachable(reason)) = outcome else { return (sync.reply)(outcome) };
        sync.failures.push(reason);
        match sync.spares.pop() {
            Some(address) => _ = self.dial_for(Sync { address, ..sync }),
            None => (sync.reply)(Err(Problem::Unreachable(sync.failures.join("; ")))),
        }
    }

    pub(crate) fn dial_for(&mut self, sync: Sync) -> LinkId {
        let link = self.dial(&sync.address);
        self.owed.dialling.insert(link, sync);
        link
    }

    /// Notes a tip that this node lacks. False if the peer is past its limit, and its link has been closed.
    pub(crate) fn owe(&mut self, id: LinkId, (writer, tip): ChainTip, answer: bool) -> bool {
        let Some(link) = self.node.links.get(&id) else { return false };
        if (1 + if answer { link.opening.handed } else { link.opening.owed }).is_multiple_of(OWED_STEP) {
            let theirs =
                self.node.links.values().filter(|other| other.peer.id() == link.peer.id()).map(|it| &it.opening);
            let (owed, handed) = theirs.fold((0, 0), |(owed, handed), it| (owed + it.owed, handed + it.handed));
            if owed >= OWED_MAX || handed >= HANDED_MAX {
                self.close(id, "too many tips are outstanding");
                return false;
            }
        }
        let link = self.node.links.get_mut(&id).expect("it was just found");
        let answered = self.owed.tips.entry((writer, tip, id)).or_insert_with(|| {
            link.opening.owed += 1;
            false
        });
        link.opening.handed += usize::from(answer && !*answered);
        *answered |= answer;
        true
    }

    /// Answers for each owed tip of `writer` that is now in the log or on the shelf.
    pub(crate) fn settle_owed(&mut self, writer: WriterId) {
        for (tip, link) in self.owed.of(writer).collect::<Vec<_>>() {
            if let Some(outcome) = self.outcome_for(link, writer, tip) {
                self.conclude_owed(link, (writer, tip), outcome);
            }
        }
    }

    /// Gives up, for now, on a tip that was to come over this link.
    pub(crate) fn fail_owed(&mut self, link: LinkId, tip: ChainTip, problem: &Problem) {
        self.conclude_owed(link, tip, Outcome::Problem(problem.clone()));
    }

    fn conclude_owed(&mut self, id: LinkId, (writer, tip): ChainTip, outcome: Outcome) {
        let Some(answer) = self.owed.tips.remove(&(writer, tip, id)) else { return };
        if let Some(Link { opening, .. }) = self.node.links.get_mut(&id) {
            (opening.owed, opening.handed) = (opening.owed - 1, opening.handed - usize::from(answer));
        }
        self.answer(id, (writer, tip), outcome, answer);
    }

    /// Records how a peer's tip fared here, and tells the peer if it asked.
    pub(crate) fn answer(&mut self, id: LinkId, tip: ChainTip, outcome: Outcome, asked: bool) {
        if matches!(outcome, Outcome::Shelved(Some(_))) && self.node.links.get(&id).is_some_and(|link| !link.mesh) {
            let postponed = self.owed.postponed.entry(id).or_default();
            postponed.busy_ms = self.node.now.steady_ms;
            *postponed.tips.entry(tip).or_default() |= asked;
            return;
        }
        self.answer_now(id, tip, outcome, asked);
    }

    /// Answers for deferred tips once nothing that came with them can still change the answer.
    fn answer_postponed(&mut self) {
        let now_ms = self.node.now.steady_ms;
        for (id, mut postponed) in std::mem::take(&mut self.owed.postponed) {
            let Some(link) = self.node.links.get(&id) else { continue };
            let busy = link.opening.comparing || link.opening.owed > 0 || self.awaits_causes(id);
            if busy {
                postponed.busy_ms = now_ms;
            }
            let retrying = || postponed.tips.keys().any(|(writer, _)| self.awaits_retry(*writer));
            if busy || (now_ms < postponed.busy_ms + RETRY_PATIENCE_MS && retrying()) {
                self.owed.postponed.insert(id, postponed);
                continue;
            }
            for ((writer, tip), asked) in postponed.tips {
                let gone = match (self.held.missing(writer, tip), self.refusals.last_of(&self.node, id)) {
                    (Some(missing), _) => Problem::missing(missing),
                    (None, Some(reason)) => Problem::Refused(reason.to_owned()),
                    (None, None) => Problem::deferred("the suffix is no longer held here: offer it again"),
                };
                let outcome = self.outcome_for(id, writer, tip).unwrap_or(Outcome::Problem(gone));
                self.answer_now(id, (writer, tip), outcome, asked);
            }
        }
    }

    fn answer_now(&mut self, id: LinkId, (writer, tip): ChainTip, mut outcome: Outcome, asked: bool) {
        if let Outcome::Problem(problem) | Outcome::Shelved(Some(problem)) = &outcome {
            self.node.note_problem(id, problem);
            self.node.links.entry(id).and_modify(|link| link.behind.unadmitted(writer, tip, link.mesh));
        }
        if asked {
            // The history may have come over another link, or one that broke before its photos.
            if self.node.links.get(&id).is_some_and(|link| !link.mesh)
                && self.node.host.store().snapshot().enrolment(writer).is_some()
            {
                self.photos.expect(id, writer);
                outcome = self.photos.withhold(&mut self.node, id, (writer, tip), outcome);
            }
            self.node.send(id, &Message::Outcome { writer, tip, outcome });
        }
        self.node.stir(id);
    }

    /// The witnesses from [`Exchange::take_witnesses`] have been sealed, or could not be.
    pub fn witnesses_sealed(&mut self) {
        if self.witnesses.is_empty() {
            for (id, link) in self.node.links.iter_mut().filter(|(_, link)| link.opening.awaits_witness) {
                link.opening.awaits_witness = false;
                self.node.stirred.insert(*id);
            }
        }
    }

    pub(crate) fn on_level(&mut self, id: LinkId, entries: u64, problem: Option<Problem>, tips: Vec<ChainTip>) {
        if let Some(Problem::Refused(reason)) = &problem {
            self.refusals.note(&self.node, Some(id), true, reason);
        }
        self.node.links.entry(id).and_modify(|link| link.opening.peer_level = Some((entries, problem)));
        self.node.links.entry(id).and_modify(|link| link.opening.standing_levels += 1);
        self.time_catch_up(id);
        if self.node.is_whole() && !tips.is_empty() {
            self.on_shown(id, tips, true);
            self.start_stream(id);
        }
        self.node.stir(id);
    }

    fn time_catch_up(&mut self, id: LinkId) {
        let Some(Link { opening, mesh: false, opened_ms, .. }) = self.node.links.get_mut(&id) else { return };
        if opening.level_sent && opening.is_still_level() && !std::mem::replace(&mut opening.is_timed, true) {
            self.catch_ups.note(self.node.now.steady_ms - *opened_ms);
        }
    }

    pub(crate) fn advance_openings(&mut self) {
        self.answer_postponed();
        while let Some(id) = self.node.stirred.pop_first() {
            if self.node.links.get(&id).is_some_and(|link| !link.spoke) && self.can_speak() {
                self.speak(id);
            }
            self.follow_if_due(id);
            self.fetch_photos_if_due(id);
            self.finish_opening(id);
        }
    }

    fn finish_opening(&mut self, id: LinkId) {
        if self.awaits_tablet(id) || self.awaits_second_copy(id) {
            return;
        }
        let (whole, fetching) = (self.node.is_whole(), self.photos.is_fetching_on(id));
        let Some(link) = self.node.links.get_mut(&id) else { return };
        let opening = &mut link.opening;
        let busy = opening.comparing || opening.owed > 0 || opening.awaits_witness || (fetching && !link.mesh);
        if !link.greeted || busy || self.owed.postponed.contains_key(&id) || !(whole || opening.followed) {
            return;
        }
        if self.node.role == Role::Plant
            && link.peer_whole
            && !link.mesh
            && !std::mem::replace(&mut opening.asked_photos, true)
        {
            // A whole-history tablet may have photos of history that it did not hand over.
            self.fetch_photos(|it| it.photos.any(&mut it.node, id));
            return self.node.stir(id);
        }
        // A commit can be seen before the result of the job that made it, which has the count and the witness.
        if link.once && self.downloads.brings_packs(id) {
            return;
        }
        opening.caught_up |= link.behind.is_admitted();
        if !std::mem::replace(&mut opening.level_sent, true) {
            // A whole-history tablet should leave with the witness of its own suffix, so that the hashes agree.
            let witnessed = self.node.role == Role::Plant && link.peer_whole && !link.mesh && opening.entries > 0;
            let tips = if witnessed { self.node.view.tips(self.node.me) } else { Vec::new() };
            let tips = tips.into_iter().map(|tip| (self.node.me, tip)).collect();
            let level = Message::Level { entries: opening.entries, problem: opening.problem.clone(), tips };
            self.node.send(id, &level);
        }
        self.time_catch_up(id);
        let link = self.node.links.get_mut(&id).expect("sending leaves the link open");
        let Some((sent, theirs)) = link.opening.peer_level.clone().filter(|_| link.opening.standing_levels > 0) else {
            return;
        };
        let Some(sync) = link.opening.sync.take() else { return };
        let problem = match (link.opening.problem.take(), theirs) {
            (_, Some(Problem::Refused(reason))) => Some(Problem::Refused(format!("by {}: {reason}", link.peer.name()))),
            (None, Some(Problem::Deferred(crate::Deferral { reason, .. }) | Problem::Unreachable(reason))) => {
                Some(Problem::deferred(format!("by {}: {reason}", link.peer.name())))
            }
            (ours, _) => ours,
        };
        let synced = Synced {
            peer: link.peer.name().to_owned(),
            sent,
            received: link.opening.entries,
            bytes_sent: link.bytes_sent,
            bytes_received: link.bytes_received,
            round_trips: link.hops.div_ceil(2),
            saved_ms: sync.saved_ms.unwrap_or(self.node.now.steady_ms) - sync.called_ms,
        };
        self.hang_up(id, "the exchange is over");
        self.end_sync(id, sync, problem.map_or(Ok(synced), Err));
    }
}
