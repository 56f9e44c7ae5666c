//! A tablet's duty to its own packs and those it carries: to offer them to every peer, and to mark what two plants have.

use crate::message::{ChainTip, Message, Outcome};
use crate::offer::hand;
use crate::{Class, Exchange, Host, LinkId, Problem};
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
    unsaved: bool,
    saving: bool,
    /// When the marks may next be saved.
    rested_ms: u64,
    pub offered_ms: u64,
    /// Rounds of offers since anything happened.
    pub idle_offers: u32,
    /// Why a plant did not admit this tablet's latest suffix.
    pub problem: Option<Problem>,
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
}

impl Exchange {
    /// A whole-history tablet has admitted other tablets' packs, and passes them on like those it would carry.
    pub(crate) fn pass_on(&mut self, suffix: &Verified) {
        for seal in suffix.seals().iter().filter(|seal| seal.role == Role::Tablet && seal.writer != self.node.me) {
            self.carrier.idle_offers = 0;
            if !self.carrier.marks.passing.contains(&seal.writer) {
                self.carrier.marks.passing.push(seal.writer);
                self.carrier.unsaved = true;
            }
        }
    }

    /// What a tablet hands to a peer of this role. A plant is always offered the tablet's own chain.
    pub(crate) fn tablet_tips(&self, peer: Role) -> Vec<ChainTip> {
        let snapshot = self.node.host.store().snapshot();
        let writers = self.carrier.marks.passing.iter().copied().chain([self.node.me]);
        let logged = writers.flat_map(|writer| snapshot.tips(writer).into_iter().map(move |tip| (writer, tip)));
        let unsafe_or_own = |(writer, tip): &ChainTip| {
            !self.carrier.marks.safe.contains(&(*writer, *tip)) || (*writer == self.node.me && peer == Role::Plant)
        };
        logged.filter(unsafe_or_own).chain(self.held.shelf().tips(None)).collect()
    }

    pub(crate) fn on_plant_outcome(&mut self, link: LinkId, writer: WriterId, tip: Tip, outcome: Outcome) {
        let (held, carrier) = (self.node.host.store().snapshot(), &mut self.carrier);
        let awaits_photos = carrier.photos_awaited.remove(&link) == Some((writer, tip));
        if writer == self.node.me && held.holds_seal(writer, tip).unwrap_or(false) {
            carrier.problem = match &outcome {
                Outcome::Problem(problem) | Outcome::Shelved(Some(problem)) => Some(problem.clone()),
                _ => None,
            };
            let Delivered { packs, photos } = &mut carrier.marks.delivered;
            if !matches!(outcome, Outcome::Problem(_)) {
                carrier.unsaved |= raise(packs, (writer, tip), &held);
            }
            if matches!(outcome, Outcome::Held { .. }) && !awaits_photos {
                carrier.unsaved |= raise(photos, (writer, tip), &held);
            }
        }
        if !matches!(outcome, Outcome::Held { .. }) {
            // The plants that had it may have lost it, so it is offered again until two have it once more.
            carrier.unsaved |= carrier.marks.safe.extract_if(.., |safe| *safe == (writer, tip)).count() > 0;
        }
        let Outcome::Held { safe: Some(safe) } = outcome else { return };
        self.held.release(writer, safe);
        let (mut safe_tips, marks) = (Vec::from_iter(carrier.safe(writer)), &mut carrier.marks);
        let passing = marks.passing.contains(&writer);
        if (writer == self.node.me || passing) && raise(&mut safe_tips, (writer, safe), &held) {
            marks.safe.retain(|(marked, _)| *marked != writer);
            if passing && held.tips(writer).iter().all(|tip| safe_tips.contains(tip)) {
                marks.passing.retain(|marked| *marked != writer);
            } else {
                marks.safe.extend(safe_tips.into_iter().map(|tip| (writer, tip)));
            }
            carrier.unsaved = true;
        }
    }

    pub(crate) fn sweep_carried(&mut self) {
        let carrier = &mut self.carrier;
        carrier.photos_awaited.retain(|link, _| self.node.links.contains_key(link));
        let is_due = self.node.now.steady_ms >= carrier.rested_ms || self.node.links.is_empty();
        if carrier.unsaved && is_due && !std::mem::replace(&mut carrier.saving, true) {
            (carrier.unsaved, carrier.rested_ms) =
                (false, self.node.now.steady_ms + self.node.config.tuning.delivered_save_ms);
            let marks = carrier.marks.to_cbor();
            let save = move |host: &dyn Host| host.set_note(NOTE, &marks);
            self.job(Class::Bulk, save, |exchange, saved| {
                exchange.carrier.saving = false;
                saved.err().inspect(|error| tracing::warn!(%error, "could not save what plants have said"));
            });
        }
        let gap_ms = self.node.config.tuning.offer_again_ms << self.carrier.idle_offers.min(OFFER_DOUBLINGS_MAX);
        if self.node.role != Role::Tablet || self.node.now.steady_ms < self.carrier.offered_ms + gap_ms {
            return;
        }
        self.carrier.idle_offers += 1;
        self.carrier.offered_ms = self.node.now.steady_ms;
        let offers: Vec<_> =
            self.tablet_tips(Role::Tablet).into_iter().map(|(writer, tip)| hand(writer, tip)).collect();
        for id in self.node.link_ids(|link| link.greeted && !link.once && !offers.is_empty()) {
            self.node.send(id, &Message::Offers(offers.clone()));
        }
    }
}
