//! What the shelf holds of each chain, and which of that may go.

mod loading;

use crate::level::{FIRST_TIP, LAST_TIP};
use crate::message::{ChainTip, Floor, Offer, OfferKind};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use twinlaw_history::{Hash, PhotoId, Role, Tip, WriterId};
use twinlaw_store::Verified;

const RELEASED_MAX: usize = 10_000;

#[derive(Debug, Clone, Copy)]
struct Shelved {
    id: Hash,
    previous: Option<Tip>,
}

#[derive(Debug, Default)]
pub(crate) struct Shelf {
    /// By the last seal of each branch in each suffix. A pack can be here in several suffixes, since copies of it differ
    /// in what comes with it. The latest is last, and there is at least one.
    ends: BTreeMap<ChainTip, Vec<Shelved>>,
    /// The same by suffix.
    ends_of: BTreeMap<Hash, Vec<ChainTip>>,
    /// By writer, each suffix that cites photos which it does not bring.
    absent_photos: BTreeMap<WriterId, BTreeMap<Hash, Vec<PhotoId>>>,
    /// Each suffix that brings photos.
    photos: BTreeMap<Hash, BTreeSet<PhotoId>>,
    /// What this start has let go of. A tablet that has not met a plant goes on offering it.
    released: BTreeSet<ChainTip>,
    /// The roots whose packs have been here. Those belong in every log, so they are fetched again once they are let go.
    roots: BTreeSet<WriterId>,
    unloaded: Vec<Hash>,
    /// Those that are being read or are going through the intake, in that order.
    current: VecDeque<Hash>,
    loading: bool,
    /// To be read again shortly. True for those that the scheduler knows nothing of until then.
    unread: BTreeMap<Hash, bool>,
    /// Those of them for whose copy there was no room.
    too_large: BTreeSet<Hash>,
    /// The copies of those that are held now, and may be damaged.
    suspects: BTreeMap<Hash, Arc<Verified>>,
    reread_ms: u64,
    unwanted: BTreeSet<Hash>,
    removing: bool,
}

/// The seal before the first one that this writer has in the suffix.
pub(crate) fn previous_of(suffix: &Verified, writer: WriterId) -> Option<Tip> {
    suffix.seals().iter().find(|seal| seal.writer == writer)?.previous
}

impl Shelf {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Peers are not greeted until it has been read.
    pub fn is_loading(&self) -> bool {
        self.loading
    }

    pub fn is_shelved(&self, writer: WriterId, tip: Tip) -> bool {
        self.ends.contains_key(&(writer, tip))
    }

    /// Whether the disk may still have suffixes that no longer count as shelved.
    pub fn is_letting_go(&self) -> bool {
        self.removing || !self.unwanted.is_empty() || !self.unread.is_empty()
    }

    /// The seal before the shelved suffix that ends with `tip`.
    pub fn previous(&self, writer: WriterId, tip: Tip) -> Option<Tip> {
        self.ends.get(&(writer, tip))?.last()?.previous
    }

    pub fn released(&self, writer: WriterId) -> impl DoubleEndedIterator<Item = Tip> {
        let is_root = self.roots.contains(&writer);
        self.released.range((writer, FIRST_TIP)..=(writer, LAST_TIP)).filter(move |_| !is_root).map(|(_, tip)| *tip)
    }

    pub fn shelved(&mut self, suffix: &Verified) {
        // The end of each branch, with the seal that the branch starts after.
        let mut ends = BTreeMap::new();
        for seal in suffix.seals() {
            self.roots.extend((seal.role == Role::Root).then_some(seal.writer));
            let continued = seal.previous.and_then(|previous| ends.remove(&(seal.writer, previous)));
            ends.insert((seal.writer, seal.tip), continued.unwrap_or(seal.previous));
        }
        self.forget(suffix.id());
        self.ends_of.insert(suffix.id(), ends.keys().copied().collect());
        for (end, previous) in ends {
            self.ends.entry(end).or_default().push(Shelved { id: suffix.id(), previous });
        }
        let absent = suffix.absent_photos();
        for (writer, _) in self.ends_of[&suffix.id()].iter().filter(|_| !absent.is_empty()) {
            self.absent_photos.entry(*writer).or_default().insert(suffix.id(), absent.clone());
        }
        self.photos.extend(Some((suffix.id(), suffix.brought_photos())).filter(|(_, photos)| !photos.is_empty()));
        self.unwanted.remove(&suffix.id());
    }

    /// The photos that this writer's suffixes cite and came without.
    pub fn absent_photos(&self, writer: WriterId) -> impl Iterator<Item = PhotoId> {
        self.absent_photos.get(&writer).into_iter().flat_map(BTreeMap::values).flatten().copied()
    }

    fn of(&self, writer: WriterId) -> impl DoubleEndedIterator<Item = (Tip, &Shelved)> {
        let chain = self.ends.range((writer, FIRST_TIP)..=(writer, LAST_TIP));
        chain.filter_map(|((_, tip), copies)| Some((*tip, copies.last()?)))
    }

    /// The ends of the chains on the shelf, of one writer or of all.
    pub fn tips(&self, of: Option<WriterId>) -> Vec<ChainTip> {
        let [first, last] = [0, 0xff].map(|byte| of.unwrap_or(WriterId([byte; 32])));
        let shelved = self.ends.range((first, FIRST_TIP)..=(last, LAST_TIP));
        let before = shelved.clone().filter_map(|((writer, _), copies)| Some((*writer, copies.last()?.previous?)));
        let before: BTreeSet<_> = before.collect();
        shelved.map(|(tip, _)| *tip).filter(|tip| !before.contains(tip)).collect()
    }

    /// The ends of the suffixes that lead up to `tip` with no gap, from that one backwards.
    pub fn stretch(&self, writer: WriterId, tip: Tip) -> impl Iterator<Item = Tip> {
        let before = std::iter::successors(Some(tip), move |tip| self.previous(writer, *tip));
        before.take_while(move |tip| self.is_shelved(writer, *tip))
    }

    /// The same from the first on, each with the photos that it brought.
    pub fn with_photos(&self, writer: WriterId, tip: Tip) -> Vec<(Tip, Vec<PhotoId>)> {
        let photos = |tip| self.ids(writer, tip).filter_map(|id| self.photos.get(&id)).flatten().copied().collect();
        Vec::from_iter(self.stretch(writer, tip)).into_iter().rev().map(|tip| (tip, photos(tip))).collect()
    }

    /// What that stretch starts above.
    pub fn floor(&self, writer: WriterId, tip: Tip) -> Floor {
        let before = self.stretch(writer, tip).last().map_or(Some(tip), |first| self.previous(writer, first));
        before.map(|before| before.number)
    }

    /// The suffixes that end with `tip`.
    pub fn ids(&self, writer: WriterId, tip: Tip) -> impl Iterator<Item = Hash> {
        self.ends.get(&(writer, tip)).into_iter().flatten().map(|copy| copy.id)
    }

    /// A tablet's hand-over of each stretch.
    pub fn offers(&self) -> Vec<Offer> {
        let offer = |(writer, tip)| Offer { writer, tip, kind: OfferKind::HandAbove(self.floor(writer, tip)) };
        self.tips(None).into_iter().map(offer).collect()
    }

    /// The tips on the shelf that are among `tips` or lead up to one.
    fn covered(&self, writer: WriterId, tips: &[Tip]) -> BTreeSet<Tip> {
        let mut covered: BTreeSet<_> = tips.iter().copied().collect();
        for (tip, shelved) in self.of(writer).rev() {
            if covered.contains(&tip) {
                covered.extend(shelved.previous);
            }
        }
        covered
    }

    /// The suffixes of this writer that a holder of `locator` may lack, oldest first.
    pub fn shelved_beyond(&self, writer: WriterId, locator: &[Tip]) -> impl Iterator<Item = Hash> + use<'_> {
        let covered = self.covered(writer, locator);
        self.of(writer).filter(move |(tip, _)| !covered.contains(tip)).map(|(_, shelved)| shelved.id)
    }

    /// Lets go of this chain through `safe`, which two plants hold.
    pub fn release(&mut self, writer: WriterId, safe: Tip) {
        let done = self.covered(writer, &[safe]);
        if self.released.len() >= RELEASED_MAX {
            self.released.clear();
        }
        self.released.extend(done.iter().map(|tip| (writer, *tip)).filter(|tip| self.ends.contains_key(tip)));
        for id in self.copies_of(done.into_iter().map(|tip| (writer, tip))) {
            // Until all of a suffix can go, all of it is offered. The plants may yet lose what they have.
            if self.ends_of[&id].iter().all(|end| self.released.contains(end)) {
                self.remove(id);
            }
        }
    }

    /// The suffixes in which a branch has one of these ends.
    fn copies_of(&self, ends: impl Iterator<Item = ChainTip>) -> BTreeSet<Hash> {
        ends.filter_map(|end| self.ends.get(&end)).flatten().map(|copy| copy.id).collect()
    }

    /// Lets go of a suffix. Each other copy of it whose packs are all logged is read again, which admits any photo that came
    /// with that copy alone, and then lets go of it too.
    fn remove_with_copies(&mut self, id: Hash, is_logged: impl Fn(&ChainTip) -> bool) {
        let mut copies = self.copies_of(self.ends_of.get(&id).into_iter().flatten().copied());
        copies.retain(|copy| self.ends_of[copy].iter().all(&is_logged));
        copies.into_iter().filter(|copy| *copy != id).for_each(|copy| _ = self.unread.entry(copy).or_insert(false));
        self.remove(id);
    }

    fn forget(&mut self, id: Hash) {
        self.photos.remove(&id);
        for end in self.ends_of.remove(&id).into_iter().flatten() {
            if self.absent_photos.get_mut(&end.0).is_some_and(|it| it.remove(&id).is_some() && it.is_empty()) {
                self.absent_photos.remove(&end.0);
            }
            let copies = self.ends.get_mut(&end).expect("the two maps agree");
            copies.retain(|copy| copy.id != id);
            if copies.is_empty() {
                self.ends.remove(&end);
            }
        }
    }

    fn remove(&mut self, id: Hash) {
        self.forget(id);
        self.unwanted.insert(id);
    }
}
