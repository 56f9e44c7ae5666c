//! A tablet's duty to its own packs and those it carries: to offer them to every peer, and to mark what two plants have.

use crate::message::{ChainTip, Message, Outcome, hand};
use crate::note::Hint;
use crate::{Host, LinkId, Node, Problem};
use std::collections::BTreeMap;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Role, Tip, WriterId, cbor_struct};
use twinlaw_store::{Snapshot, Verified};

const NOTE: &str = "marks";
/// How often the gap between offers doubles while nothing happens.
const OFFER_DOUBLINGS_MAX: u32 = 4;

/// The latest seal on each branch of a tablet's own chain that a plant is known to have saved.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Delivered {
    pub packs: Vec<Tip>,
    /// The same for the photos that those packs cite, which a plant fetches after them.
    pub photos: Vec<Tip>,
}
cbor_struct!(Delivered { packs, photos });

/// What plants have said. A mark never keeps anything from a plant: it only spares other tablets, so losing it or
/// restoring an old one costs nothing but bytes.
#[derive(Debug, Default, Clone)]
struct Marks {
    /// The latest seal on each branch of each chain that two plants hold, with its photos.
    safe: Vec<ChainTip>,
    /// Other tablets' chains in a whole-history tablet's log that are not safe yet.
    passing: Vec<WriterId>,
    delivered: Delivered,
}
cbor_struct!(Marks { safe, passing, delivered });

/// The marks as release 0.1.0 wrote them. They say nothing of photos.
struct FirstMarks {
    safe: Vec<ChainTip>,
    passing: Vec<WriterId>,
    saved: Option<Tip>,
}
cbor_struct!(FirstMarks { safe, passing, saved });

impl Marks {
    fn read(bytes: &[u8]) -> Option<Marks> {
        Marks::from_cbor(bytes).ok().or_else(|| {
            let FirstMarks { safe, passing, saved } = FirstMarks::from_cbor(bytes).ok()?;
            Some(Marks { safe, passing, delivered: Delivered { packs: Vec::from_iter(saved), photos: Vec::new() } })
        })
    }
}

/// Moves the mark on `tip`'s branch up to it, and drops marks on seals that the log does not have. False if that mark was
/// there or further already.
fn raise(marks: &mut Vec<Tip>, (writer, tip): ChainTip, held: &Snapshot) -> bool {
    if marks.iter().any(|mark| *mark == tip || held.descends(writer, *mark, tip).unwrap_or(false)) {
        return false;
    }
    let is_held = |mark: Tip| held.holds_seal(writer, mark).unwrap_or(false);
    marks.retain(|mark| is_held(*mark) && !held.descends(writer, tip, *mark).unwrap_or(false));
    marks.push(tip);
    true
}

#[derive(Debug, Default)]
pub(crate) struct Carrier {
    marks: Marks,
    /// The tip whose next outcome on each link says nothing of its photos.
    photos_awaited: BTreeMap<LinkId, ChainTip>,
    note: Hint,
    /// When the marks may next be saved.
    rested_ms: u64,
    offered_ms: u64,
    /// Rounds of offers since anything happened.
    idle_offers: u32,
    /// Why a plant did not admit this tablet's latest suffix.
    problem: Option<Problem>,
}

impl Carrier {
    pub fn new(host: &dyn Host) -> Self {
        let marks = host.note(NOTE).and_then(|bytes| Marks::read(&bytes));
        Carrier { marks: marks.unwrap_or_default(), ..Carrier::default() }
    }

    pub fn saved(&self) -> Option<Tip> {
        self.marks.delivered.packs.iter().max().copied()
    }

    pub fn delivered(&self) -> &Delivered {
        &self.marks.delivered
    }

    pub fn safe(&self, writer: WriterId) -> impl Iterator<Item = Tip> {
        self.marks.safe.iter().filter(move |(marked, _)| *marked == writer).map(|(_, tip)| *tip)
    }

    pub fn on_awaits_photos(&mut self, link: LinkId, tip: ChainTip) {
        self.photos_awaited.insert(link, tip);
    }

    pub fn problem(&self) -> Option<&Problem> {
        self.problem.as_ref()
    }

    pub fn set_problem(&mut self, problem: Problem) {
        self.problem = Some(problem);
    }

    /// Something has happened, so offers are no longer put off for longer and longer.
    pub fn on_news(&mut self) {
        self.idle_offers = 0;
    }

    /// A suffix is on the shelf. One that has just come from a peer is offered to the others at once.
    pub fn on_carried(&mut self, is_from_peer: bool) {
        if is_from_peer {
            self.offered_ms = 0;
        }
        self.on_news();
    }

    /// A whole-history tablet has admitted other tablets' packs, and passes them on like those it would carry.
    pub fn pass_on(&mut self, node: &Node, suffix: &Verified) {
        for seal in suffix.seals().iter().filter(|seal| seal.role == Role::Tablet && seal.writer != node.me()) {
            self.on_news();
            if !self.marks.passing.contains(&seal.writer) {
                self.marks.passing.push(seal.writer);
                self.note.on_changed();
            }
        }
    }

    /// What a tablet hands from its log to a peer of this role. A plant is always offered the tablet's own chain.
    pub fn logged_tips(&self, node: &Node, peer: Role) -> Vec<ChainTip> {
        let snapshot = node.snapshot();
        let writers = self.marks.passing.iter().copied().chain([node.me()]);
        let logged = writers.flat_map(|writer| snapshot.tips(writer).into_iter().map(move |tip| (writer, tip)));
        logged.filter(|tip| !self.marks.safe.contains(tip) || (tip.0 == node.me() && peer == Role::Plant)).collect()
    }

    pub fn on_plant_outcome(&mut self, node: &Node, link: LinkId, (writer, tip): ChainTip, outcome: &Outcome) {
        let (held, mut is_changed) = (node.snapshot(), false);
        let awaits_photos = self.photos_awaited.remove(&link) == Some((writer, tip));
        if writer == node.me() && held.holds_seal(writer, tip).unwrap_or(false) {
            self.problem = match outcome {
                Outcome::Problem(problem) | Outcome::Shelved(Some(problem)) => Some(problem.clone()),
                _ => None,
            };
            let Delivered { packs, photos } = &mut self.marks.delivered;
            is_changed |= !matches!(outcome, Outcome::Problem(_)) && raise(packs, (writer, tip), &held);
            is_changed |=
                matches!(outcome, Outcome::Held { .. }) && !awaits_photos && raise(photos, (writer, tip), &held);
        }
        is_changed |= match *outcome {
            Outcome::Held { safe } => safe.is_some_and(|safe| self.mark_safe(node.me(), (writer, safe), &held)),
            // The plants that had it may have lost it, so it is offered again until two have it once more.
            _ => self.marks.safe.extract_if(.., |safe| *safe == (writer, tip)).count() > 0,
        };
        if is_changed {
            self.note.on_changed();
        }
    }

    /// False if that changes nothing.
    fn mark_safe(&mut self, me: WriterId, (writer, safe): ChainTip, held: &Snapshot) -> bool {
        let (mut safe_tips, marks) = (Vec::from_iter(self.safe(writer)), &mut self.marks);
        let is_passing = marks.passing.contains(&writer);
        if !((writer == me || is_passing) && raise(&mut safe_tips, (writer, safe), held)) {
            return false;
        }
        marks.safe.retain(|(marked, _)| *marked != writer);
        if is_passing && held.tips(writer).iter().all(|tip| safe_tips.contains(tip)) {
            marks.passing.retain(|marked| *marked != writer);
        } else {
            marks.safe.extend(safe_tips.into_iter().map(|tip| (writer, tip)));
        }
        true
    }

    /// Saves the marks, and offers again what no second plant has, which includes all that is `shelved`.
    pub fn sweep(&mut self, node: &mut Node, shelved: impl FnOnce() -> Vec<ChainTip>) {
        let now_ms = node.now_ms();
        self.photos_awaited.retain(|link, _| node.link(*link).is_some());
        if self.note.is_due() && (now_ms >= self.rested_ms || node.links().is_empty()) {
            self.rested_ms = now_ms + node.tuning().delivered_save_ms;
            self.note.save(node, NOTE, &self.marks, |carrier: &mut Self| &mut carrier.note);
        }
        let gap_ms = node.tuning().offer_again_ms << self.idle_offers.min(OFFER_DOUBLINGS_MAX);
        if node.role() != Role::Tablet || now_ms < self.offered_ms + gap_ms {
            return;
        }
        (self.idle_offers, self.offered_ms) = (self.idle_offers + 1, now_ms);
        let tips = self.logged_tips(node, Role::Tablet).into_iter().chain(shelved());
        let offers: Vec<_> = tips.map(|(writer, tip)| hand(writer, tip)).collect();
        for id in node.link_ids(|link| link.greeted && !link.once && !offers.is_empty()) {
            node.send(id, &Message::Offers(offers.clone()));
        }
    }
}
