//! A tablet's duty to its own packs and those it carries: to offer them to every peer, and to mark what two plants have.

use super::Enclosed;
use super::marks::{Delivered, Marks, Reached, Stretch, is_tablet, lower, raise};
use crate::ages::Lag;
use crate::assurance::QUESTION_PLANTS_MAX;
use crate::held::Held;
use crate::message::{ChainTip, Message, Offer, OfferKind, Outcome};
use crate::note::Hint;
use crate::{Commit, Host, LinkId, Node, Problem};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Hash, PhotoId, Role, SealNumber, Tip, WriterId};
use twinlaw_store::{SealFacts, Snapshot, Verified};

const NOTE: &str = "marks";
/// How often the gap between offers doubles while nothing happens.
const OFFER_DOUBLINGS_MAX: u32 = 4;

fn is_passed_on(node: &Node, seal: &SealFacts) -> bool {
    node.role() == Role::Tablet && seal.role == Role::Tablet && seal.writer != node.me()
}

fn shelf_of(host: &dyn Host) -> BTreeSet<Hash> {
    host.store().shelf().list().iter().map(|shelved| shelved.id).collect()
}

#[derive(Debug, Default)]
pub(crate) struct Carrier {
    me: WriterId,
    marks: Marks,
    /// Where each commit of other tablets' packs starts, until it is known whether it came from a plant.
    unsorted: BTreeMap<Hash, u64>,
    /// The photos that packs from other tablets came without, each with the seal that its shift ends with.
    coming: BTreeMap<(WriterId, PhotoId), Tip>,
    is_importing: bool,
    /// The marks were last saved during an import, so a start would doubt more than it need.
    was_importing: bool,
    /// A link has been open since the shelf was last compared with the marks. It may have brought loose lanes.
    was_linked: bool,
    /// The tip whose next outcome on each link says nothing of its photos.
    photos_awaited: BTreeMap<LinkId, ChainTip>,
    /// The tips whose photos a plant is asking for. True if one has come since, of which its answer says nothing.
    photos_asked: BTreeMap<(LinkId, ChainTip), bool>,
    /// For a chain whose later packs have come from the plant on a link, the seal before those, and the last. They brought
    /// no photo, so that plant's word on the photos of the first seal goes for them too.
    fetched: BTreeMap<(LinkId, WriterId), (Tip, Tip)>,
    /// The tips of its earlier lives that came in the sync on a link and were offered back, until the plant has answered.
    offered_back: BTreeSet<(LinkId, Tip)>,
    note: Hint,
    /// When the marks may next be saved.
    rested_ms: u64,
    offered_ms: u64,
    /// Rounds of offers since anything happened.
    idle_offers: u32,
    /// Why a plant did not admit this tablet's latest suffix.
    problem: Option<Problem>,
    /// That suffix, if it is small.
    latest: Option<Enclosed>,
}

impl Carrier {
    pub fn new(host: &dyn Host) -> Self {
        let (me, log) = (host.identity().id(), host.store().snapshot());
        if host.identity().role() != Role::Tablet {
            return Carrier::default();
        }
        let note = host.note(NOTE);
        let mut carrier =
            Carrier { me, marks: Marks::load(note.as_deref(), me, &log, &shelf_of(host)), ..Carrier::default() };
        if host.store().shelf().list().is_empty() {
            carrier.marks.delivered.shelved.clear();
        }
        // If the log has been cut, other packs will come at the positions that were sorted.
        if carrier.marks.sorted > log.position().0 || note.is_some_and(|note| note != carrier.marks.to_save().to_cbor())
        {
            carrier.note.on_changed();
        }
        // The marks have just taken all of that into account.
        (carrier.marks.sorted, carrier.marks.sorted_shelf) = (log.position().0, shelf_of(host));
        carrier
    }

    pub fn saved(&self) -> Option<Tip> {
        self.marks.delivered.logged.get(&self.me)?.packs.iter().max().copied()
    }

    /// Whether a plant is known to have this tablet's own chain. After damage, some of that is on its shelf.
    pub fn is_own_saved(&self, node: &Node, held: &Held) -> bool {
        let marks = self.marks.delivered.shelved.get(&self.me).map_or(&[][..], Vec::as_slice);
        let is_marked = |(_, tip): &ChainTip| marks.iter().any(|mark| mark.tip == *tip);
        node.view().tips(self.me).last().copied() == self.saved()
            && held.shelf().tips(Some(self.me)).iter().all(is_marked)
    }

    /// What to send a plant with an offer: the latest suffix, if it is all that no plant is known to have.
    pub fn enclosed(&self) -> Option<Enclosed> {
        self.latest.clone().filter(|latest| latest.previous == self.saved())
    }

    pub fn delivered(&self) -> &Delivered {
        &self.marks.delivered
    }

    pub fn safe(&self, writer: WriterId) -> impl Iterator<Item = Tip> {
        self.marks.safe.iter().filter(move |(marked, _)| *marked == writer).map(|(_, tip)| *tip)
    }

    pub fn on_awaits_photos(&mut self, link: LinkId, tip: ChainTip) {
        self.photos_awaited.insert(link, tip);
        self.photos_asked.insert((link, tip), false);
    }

    /// Photos of this writer's seals from this number on may have come. Plants that asked for them earlier went without.
    pub fn on_photos_came(&mut self, writer: WriterId, from: SealNumber) {
        let is_affected = |tip: Tip| tip.number >= from;
        let asked = self.photos_asked.iter_mut().filter(|((_, (of, tip)), _)| *of == writer && is_affected(*tip));
        asked.for_each(|(_, is_outdated)| *is_outdated = true);
        for mark in self.marks.delivered.shelved.get_mut(&writer).into_iter().flatten() {
            if is_affected(mark.tip) && std::mem::take(&mut mark.has_photos) {
                self.note.on_changed();
                self.rested_ms = 0;
            }
        }
    }

    /// A photo that this writer's packs cite has come from a tablet, by itself.
    pub fn on_photo_fetched(&mut self, node: &Node, writer: WriterId, suffix: &Verified) {
        self.on_photos_came(writer, SealNumber(0));
        let (log, reached) = (node.snapshot(), self.marks.delivered.logged.get(&writer));
        let is_unmarked =
            |tip| reached.is_some_and(|it| it.photos.iter().all(|mark| log.descends(writer, *mark, tip).is_no()));
        let mut photos = suffix.brought_photos().into_iter();
        let is_counted = photos.all(|photo| self.coming.remove(&(writer, photo)).is_some_and(is_unmarked));
        if node.role() == Role::Tablet && !is_counted {
            self.marks.doubt_photos(writer, &log, self.me);
            self.save_soon();
        }
    }

    /// A file has brought photos that none of its packs cite.
    pub fn on_stray_photos(&mut self, node: &Node) {
        if node.role() == Role::Tablet {
            self.photos_asked.values_mut().for_each(|is_outdated| *is_outdated = true);
            self.marks.doubt_all_photos(&node.snapshot(), self.me);
            self.save_soon();
        }
    }

    pub fn meet(&mut self, plants: impl IntoIterator<Item = WriterId>) {
        for plant in plants {
            if self.marks.plants.len() < QUESTION_PLANTS_MAX && self.marks.plants.insert(plant) {
                self.note.on_changed();
            }
        }
    }

    /// Those that are not known to be revoked.
    pub fn known_plants(&self, node: &Node) -> Vec<WriterId> {
        self.marks.plants.iter().copied().filter(|plant| !node.view().is_revoked(*plant)).collect()
    }

    pub fn save_soon(&mut self) {
        self.note.on_changed();
        self.rested_ms = 0;
    }

    /// Says whether a suffix may be on the disk of which this part has yet to hear.
    pub fn set_importing(&mut self, is_importing: bool) {
        self.is_importing = is_importing;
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
        if self.marks.trusts_shelf() {
            self.note.on_changed();
        }
        self.on_news();
    }

    /// [`Carrier::on_admitted`] follows, unless the tablet stops first.
    pub fn on_commit(&mut self, node: &Node, commit: &Commit) {
        if commit.is_fresh && node.role() == Role::Tablet {
            self.latest = Enclosed::of(&commit.suffix);
        }
        if commit.suffix.seals().iter().any(|seal| seal.role == Role::Root) && self.marks.forget_revoked(node.view()) {
            self.note.on_changed();
        }
        if node.role() == Role::Tablet && commit.suffix.photo_indexes().next().is_some() {
            self.note.on_changed();
        }
        if commit.suffix.seals().iter().any(|seal| is_passed_on(node, seal)) {
            self.unsorted.insert(commit.suffix.id(), commit.range.start.0);
        }
    }

    /// A whole-history tablet passes on other tablets' packs like those it would carry, unless they came from a plant.
    pub fn on_admitted(&mut self, node: &Node, suffix: &Verified, is_from_plant: bool, link: Option<LinkId>) {
        let (log, Delivered { logged, shelved }) = (node.snapshot(), &mut self.marks.delivered);
        for seal in suffix.seals().iter().filter(|seal| seal.role == Role::Tablet) {
            let tip = (seal.writer, seal.tip);
            if is_from_plant {
                self.note.on_changed();
                let Some(reached) = logged.get_mut(&seal.writer) else { continue };
                raise(&mut reached.packs, tip, &log);
                let plant = link.and_then(|link| node.link(link)).map_or(seal.writer, |link| link.peer.id());
                self.marks.answered_by.insert((seal.writer, plant));
                match seal.previous.zip(link) {
                    Some((previous, _)) if reached.photos.contains(&previous) => {
                        _ = raise(&mut reached.photos, tip, &log)
                    }
                    Some((previous, link)) => {
                        let earlier = self.fetched.get(&(link, seal.writer)).filter(|(_, last)| *last == previous);
                        self.fetched
                            .insert((link, seal.writer), (earlier.map_or(previous, |(first, _)| *first), seal.tip));
                    }
                    None => {}
                }
            } else if is_passed_on(node, seal) {
                // Plants have each other branch of a chain that has no marks.
                let all = || Reached { packs: log.tips(seal.writer), photos: log.tips(seal.writer) };
                let reached = logged.entry(seal.writer).or_insert_with(all);
                // A later pack may have been heard of first.
                lower(&mut reached.packs, tip, seal.previous, &log);
                lower(&mut reached.photos, tip, seal.previous, &log);
                self.idle_offers = 0;
            }
            // A plant may have answered for it while it waited on the shelf. It may be of this tablet's earlier life.
            let Some(reached) = logged.get_mut(&seal.writer) else { continue };
            let marks = shelved.get(&seal.writer).into_iter().flatten();
            for mark in marks.filter(|mark| mark.tip == seal.tip && mark.floor.is_none()) {
                raise(&mut reached.packs, tip, &log);
                if mark.has_photos {
                    raise(&mut reached.photos, tip, &log);
                }
            }
            self.note.on_changed();
        }
        if let Some(seal) = suffix.seals().last().filter(|_| !is_from_plant && link.is_some()) {
            for photo in suffix.absent_photos() {
                self.coming.entry((seal.writer, photo)).or_insert(seal.tip);
            }
        }
        self.unsorted.remove(&suffix.id());
    }

    /// A plant has sent this suffix in a sync. If an earlier life wrote it, only the answer to an offer shows that the plant
    /// has its photos too.
    pub fn offer_back(&mut self, node: &mut Node, suffix: &Verified, link: LinkId) {
        let is_sync = node.link(link).is_some_and(|it| it.once && it.peer.role() == Role::Plant);
        if !is_sync || suffix.seals().iter().all(|seal| seal.writer != self.me) {
            return;
        }
        let (log, reached) = (node.snapshot(), &self.marks.delivered.logged[&self.me]);
        let is_due = |tip: &Tip| !reached.photos.contains(tip) && suffix.seals().iter().any(|seal| seal.tip == *tip);
        for tip in Vec::from_iter(log.tips(self.me).into_iter().filter(is_due)) {
            node.send(link, &Message::Offers(vec![self.hand(&log, (self.me, tip))]));
            self.offered_back.insert((link, tip));
        }
    }

    pub fn awaits_answer(&self, link: LinkId) -> bool {
        self.offered_back.iter().any(|(on, _)| *on == link)
    }

    /// Another tablet has handed over a chain that this one has in its log, from when it followed everything. It no
    /// longer compares chains with plants, so it must pass that on.
    pub fn on_handed_again(&mut self, node: &Node, (writer, tip): ChainTip) {
        if !self.marks.delivered.logged.contains_key(&writer) && is_tablet(&node.snapshot(), writer) {
            self.marks.delivered.logged.insert(writer, Reached { packs: vec![tip], photos: Vec::new() });
            self.note.on_changed();
            self.rested_ms = 0;
        }
    }

    /// Hands over a chain in the log. What two plants have of it may be left out.
    pub fn hand(&self, log: &Snapshot, (writer, tip): ChainTip) -> Offer {
        let safe = self.safe(writer).filter(|safe| log.descends(writer, tip, *safe).is_yes());
        Offer {
            writer,
            tip,
            kind: OfferKind::HandAbove(safe.map(|safe| safe.number).max().max(log.let_go_through(writer, tip))),
        }
    }

    /// What a tablet hands from its log to a peer of this role. A plant is always offered the tablet's own chain.
    pub fn logged_offers(&self, node: &Node, peer: Role) -> Vec<Offer> {
        let log = node.snapshot();
        let writers = self.marks.delivered.logged.keys().copied();
        let logged = writers.flat_map(|writer| log.tips(writer).into_iter().map(move |tip| (writer, tip)));
        let due = logged.filter(|tip| !self.marks.safe.contains(tip) || (tip.0 == node.me() && peer == Role::Plant));
        due.map(|tip| self.hand(&log, tip)).collect()
    }

    /// Returns the seal through which the chain may be let go.
    pub fn on_plant_outcome(
        &mut self,
        node: &Node,
        held: &Held,
        link: LinkId,
        (writer, tip): ChainTip,
        outcome: &Outcome,
    ) -> Option<Tip> {
        let (log, mut is_changed) = (node.snapshot(), false);
        let awaits_photos = self.photos_awaited.remove(&link) == Some((writer, tip));
        self.offered_back.remove(&(link, tip));
        let is_saved = !matches!(outcome, Outcome::Problem(_));
        let is_outdated = !awaits_photos && self.photos_asked.remove(&(link, (writer, tip))) == Some(true);
        let has_photos = is_saved && !awaits_photos && !is_outdated;
        let is_logged = log.holds_seal(writer, tip).is_yes();
        if writer == node.me() && is_logged {
            self.problem = match outcome {
                Outcome::Problem(problem) | Outcome::Shelved(Some(problem)) => Some(problem.clone()),
                _ => None,
            };
        }
        let (plant, Delivered { logged, shelved }) = (node.links()[&link].peer.id(), &self.marks.delivered);
        let is_marked =
            logged.contains_key(&writer) || shelved.contains_key(&writer) || held.shelf().is_shelved(writer, tip);
        let last = self.fetched.get(&(link, writer)).filter(|(first, _)| *first == tip).map_or(tip, |(_, last)| *last);
        if let Some(Reached { packs, photos }) = self.marks.delivered.logged.get_mut(&writer).filter(|_| is_logged) {
            is_changed |= is_saved && raise(packs, (writer, tip), &log);
            is_changed |= has_photos && raise(photos, (writer, last), &log);
        }
        if is_saved && held.shelf().is_shelved(writer, tip) {
            let floor = if matches!(outcome, Outcome::Held { .. }) { None } else { held.shelf().floor(writer, tip) };
            is_changed |= self.mark_shelved(held, writer, Stretch { tip, floor, has_photos });
        }
        let safe = if let Outcome::Held { safe } = *outcome { safe.filter(|_| !is_outdated) } else { None };
        is_changed |= match outcome {
            Outcome::Held { .. } => safe.is_some_and(|safe| self.mark_safe((writer, safe), &log)),
            // The plants that had it may have lost it, so it is offered again until two have it once more.
            _ => self.marks.safe.extract_if(.., |safe| *safe == (writer, tip)).count() > 0,
        };
        if is_saved && is_marked {
            let tips = if has_photos { vec![tip, last] } else { Vec::new() };
            is_changed |= self.marks.on_word(plant, writer, &tips, &log);
        } else if is_marked {
            is_changed |= self.marks.on_denied(plant, (writer, tip), &log);
        }
        if is_changed {
            self.note.on_changed();
        }
        safe
    }

    /// False if that changes nothing.
    fn mark_shelved(&mut self, held: &Held, writer: WriterId, new: Stretch) -> bool {
        let marks = self.marks.delivered.shelved.entry(writer).or_default();
        let says_all_of =
            |more: &Stretch, less: &Stretch| more.floor <= less.floor && more.has_photos >= less.has_photos;
        if marks.iter().any(|mark| mark.tip == new.tip && says_all_of(mark, &new)) {
            return false;
        }
        let under = BTreeSet::from_iter(held.shelf().stretch(writer, new.tip));
        // What has been let go is counted until it has left the disk.
        let may_be_here = |tip| held.shelf().is_shelved(writer, tip) || held.shelf().is_letting_go();
        marks.retain(|mark| may_be_here(mark.tip) && !(under.contains(&mark.tip) && says_all_of(&new, mark)));
        marks.push(new);
        true
    }

    /// False if that changes nothing.
    fn mark_safe(&mut self, (writer, safe): ChainTip, held: &Snapshot) -> bool {
        let (mut safe_tips, marks) = (Vec::from_iter(self.safe(writer)), &mut self.marks);
        if !(marks.delivered.logged.contains_key(&writer) && raise(&mut safe_tips, (writer, safe), held)) {
            return false;
        }
        marks.safe.retain(|(marked, _)| *marked != writer);
        if writer != self.me && held.tips(writer).iter().all(|tip| safe_tips.contains(tip)) {
            marks.delivered.logged.remove(&writer);
        } else {
            marks.safe.extend(safe_tips.into_iter().map(|tip| (writer, tip)));
        }
        true
    }

    fn marks_to_save(&mut self, node: &Node) -> impl Codec + use<> {
        self.was_importing = self.is_importing;
        if !self.is_importing {
            self.marks.sorted = self.unsorted.values().copied().fold(node.view().position().0, u64::min);
            self.marks.sorted_shelf = shelf_of(&**node.host());
        }
        self.marks.to_save()
    }

    /// It blocks. No job may be running.
    pub fn save_now(&mut self, node: &Node) {
        if (!self.note.is_saved() || self.was_importing)
            && let Err(error) = node.host().set_note(NOTE, &self.marks_to_save(node).to_cbor())
        {
            tracing::warn!(%error, "could not save what this tablet has delivered");
        }
    }

    /// Saves the marks, and offers again what no second plant has, which includes all that is `shelved`.
    pub fn sweep(&mut self, node: &mut Node, shelved: impl FnOnce() -> Vec<Offer>) {
        let now_ms = node.now_ms();
        self.photos_awaited.retain(|link, _| node.link(*link).is_some());
        self.offered_back.retain(|(link, _)| node.link(*link).is_some());
        self.fetched.retain(|(link, _), _| node.link(*link).is_some());
        self.photos_asked.retain(|(link, _), _| node.link(*link).is_some());
        if node.links().is_empty() && !self.is_importing {
            self.coming.clear();
            if std::mem::take(&mut self.was_linked)
                && self.marks.trusts_shelf()
                && !shelf_of(&**node.host()).is_subset(&self.marks.sorted_shelf)
            {
                self.note.on_changed();
            }
        }
        self.was_linked |= !node.links().is_empty();
        if self.was_importing && !self.is_importing {
            self.note.on_changed();
        }
        if self.note.is_due() && (now_ms >= self.rested_ms || node.links().is_empty()) {
            self.rested_ms = now_ms + node.tuning().delivered_save_ms;
            let marks = self.marks_to_save(node);
            self.note.save(node, NOTE, &marks, |carrier: &mut Self| &mut carrier.note);
        }
        let gap_ms = node.tuning().offer_again_ms << self.idle_offers.min(OFFER_DOUBLINGS_MAX);
        if node.role() != Role::Tablet || now_ms < self.offered_ms + gap_ms {
            return;
        }
        (self.idle_offers, self.offered_ms) = (self.idle_offers + 1, now_ms);
        let offers = [self.logged_offers(node, Role::Tablet), shelved()].concat();
        let to_plants = [offers.clone(), self.safe_but_unanswered(&node.snapshot())].concat();
        for id in node.link_ids(|link| link.greeted && !link.once) {
            let offers = if node.links()[&id].peer.role() == Role::Plant { &to_plants } else { &offers };
            if !offers.is_empty() {
                // A plant is told of each lag at once.
                if node.tablet_at(id).is_some()
                    && let Some(lags) = Lag::to_go_with(&Lag::all_in(node.host().note(Lag::NOTE)), node, offers)
                {
                    node.send(id, &lags);
                }
                node.send(id, &Message::Offers(offers.clone()));
            }
        }
    }

    /// The tips of its own chain that two plants have, but that count as unsent until one answers again, as after a late photo.
    fn safe_but_unanswered(&self, log: &Snapshot) -> Vec<Offer> {
        let Some(Reached { packs, photos }) = self.marks.delivered.logged.get(&self.me) else { return Vec::new() };
        let tips = log.tips(self.me).into_iter().filter(|tip| !(packs.contains(tip) && photos.contains(tip)));
        tips.map(|tip| (self.me, tip))
            .filter(|tip| self.marks.safe.contains(tip))
            .map(|tip| self.hand(log, tip))
            .collect()
    }
}
