//! What a tablet remembers of how far its own history, and what it carries, has got.
//!
//! Marks are saved some time after they change. So a start doubts whatever the log or the shelf has gained since, and marks that
//! are lost or old only make the tablet offer more, and count more as unsent.

use crate::message::ChainTip;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Hash, Item, Pack, Role, SealNumber, Tip, WriterId, cbor_struct};
use twinlaw_store::{Error, LogPosition, Snapshot};

/// The latest seal on each branch of a chain in the log that a plant is known to have saved.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Reached {
    pub packs: Vec<Tip>,
    /// The same for the photos that those packs cite, which a plant fetches after them.
    pub photos: Vec<Tip>,
}
cbor_struct!(Reached { packs, photos });

impl Reached {
    fn retain(&mut self, is_kept: impl Fn(&Tip) -> bool) {
        self.packs.retain(&is_kept);
        self.photos.retain(&is_kept);
    }
}

/// Packs on the shelf that a plant has saved: the one at `tip`, and those before it with numbers above `floor`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stretch {
    pub tip: Tip,
    pub floor: Option<SealNumber>,
    pub has_photos: bool,
}
cbor_struct!(Stretch { tip, floor, has_photos });

/// What plants are known to have saved of all that a tablet must deliver.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Delivered {
    /// Its own chain, and those in its log that it passes on. Plants have all the others.
    pub logged: BTreeMap<WriterId, Reached>,
    pub shelved: BTreeMap<WriterId, Vec<Stretch>>,
}

#[derive(Debug, Default, Clone)]
pub(super) struct Marks {
    /// The latest seal on each branch of each chain that two plants hold, with its photos.
    pub safe: Vec<ChainTip>,
    /// Another tablet's chain leaves `logged` once it is safe.
    pub delivered: Delivered,
    /// Each photo and each other tablet's pack before this position of the log came from a plant, or has been put into `delivered`.
    pub sorted: u64,
    /// The suffixes on the shelf whose photos `delivered` has taken into account.
    pub sorted_shelf: BTreeSet<Hash>,
    /// Each chain with each plant on whose word its marks rest. The chain's own writer stands for a plant that is not known.
    pub answered_by: BTreeSet<(WriterId, WriterId)>,
    /// The plant that last answered for each chain in this life, and the marked tips that it has with their photos.
    pub last_word: BTreeMap<WriterId, (WriterId, BTreeSet<Tip>)>,
    /// All that the tablet has ever met or been told of. Plants that have lost their disks may have forgotten a whole site.
    pub plants: BTreeSet<WriterId>,
}

struct Saved {
    safe: Vec<ChainTip>,
    logged: Vec<(WriterId, Reached)>,
    shelved: Vec<(WriterId, Vec<Stretch>)>,
    sorted: u64,
    answered_by: Vec<(WriterId, WriterId)>,
}
cbor_struct!(Saved { safe, logged, shelved, sorted, answered_by });

/// The marks as the second release wrote them.
struct SecondMarks {
    safe: Vec<ChainTip>,
    passing: Vec<WriterId>,
    own: Reached,
}
cbor_struct!(SecondMarks { safe, passing, own });

/// The marks as release 0.1.0 wrote them. They say nothing of photos.
struct FirstMarks {
    safe: Vec<ChainTip>,
    passing: Vec<WriterId>,
    saved: Option<Tip>,
}
cbor_struct!(FirstMarks { safe, passing, saved });

/// Those releases could forget a chain that was to be passed on, so none of the log counts as sorted.
fn read_earlier(bytes: &[u8], me: WriterId) -> Option<Marks> {
    let SecondMarks { safe, passing, own } = SecondMarks::from_cbor(bytes).ok().or_else(|| {
        let FirstMarks { safe, passing, saved } = FirstMarks::from_cbor(bytes).ok()?;
        Some(SecondMarks { safe, passing, own: Reached { packs: Vec::from_iter(saved), photos: Vec::new() } })
    })?;
    let logged = passing.into_iter().map(|writer| (writer, Reached::default())).chain([(me, own)]).collect();
    let delivered = Delivered { logged, shelved: BTreeMap::new() };
    Some(Marks { safe, delivered, answered_by: BTreeSet::from([(me, me)]), ..Marks::default() })
}

impl Marks {
    /// From the note, and from what the log has got since that was saved. It may have come from a tablet.
    pub fn load(note: Option<&[u8]>, me: WriterId, log: &Snapshot, shelf: &BTreeSet<Hash>) -> Marks {
        // Earlier releases did not list the shelf or the plants.
        let read = |bytes| {
            Codec::from_cbor(bytes).or_else(|_| Saved::from_cbor(bytes).map(|it| (it, Default::default()))).ok()
        };
        let saved = note.and_then(read).map(
            |(Saved { safe, logged, shelved, sorted, answered_by }, (sorted_shelf, plants)): (_, (Vec<_>, Vec<_>))| {
                let (logged, shelved) = (logged.into_iter().collect(), shelved.into_iter().collect());
                Marks {
                    safe,
                    delivered: Delivered { logged, shelved },
                    sorted,
                    answered_by: answered_by.into_iter().collect(),
                    sorted_shelf: sorted_shelf.into_iter().collect(),
                    last_word: BTreeMap::new(),
                    plants: plants.into_iter().collect(),
                }
            },
        );
        let mut marks = saved.or_else(|| read_earlier(note?, me)).unwrap_or_default();
        // They also named only the last of the plants that a chain's marks rested on.
        if note.is_some_and(|bytes| Saved::from_cbor(bytes).is_ok()) {
            marks.answered_by =
                marks.answered_by.iter().flat_map(|&(writer, plant)| [(writer, plant), (writer, writer)]).collect();
        }
        marks.delivered.logged.entry(me).or_default();
        for (writer, tips) in log.all_tips().filter(|(writer, _)| *writer != me && is_tablet(log, *writer)) {
            let is_sorted = |tip: &Tip| matches!(log.seal_position(writer, *tip), Ok(Some(at)) if at.0 < marks.sorted);
            if !tips.iter().all(is_sorted) {
                let packs =
                    Vec::from_iter(log.locator(writer).unwrap_or_else(|_| tips.clone()).into_iter().filter(is_sorted));
                let reached = marks.delivered.logged.entry(writer).or_insert(Reached { photos: packs.clone(), packs });
                reached.retain(is_sorted);
            }
        }
        if has_stray_photo(log, LogPosition(marks.sorted), me).unwrap_or(true) {
            marks.doubt_all_photos(log, me);
        } else if !shelf.is_subset(&marks.sorted_shelf) {
            marks.doubt_shelved_photos();
        }
        marks.forget_revoked(log);
        marks
    }

    /// Nothing will be taken from a revoked plant, so what it saved is unsent again. False if that changes nothing.
    pub fn forget_revoked(&mut self, log: &Snapshot) -> bool {
        // A tablet may lack the enrolment of a plant that it has synced with.
        let is_any_revoked = || log.revoked().any(|id| !is_tablet(log, id));
        let is_void = |(writer, plant): &&(WriterId, WriterId)| {
            if plant == writer { is_any_revoked() } else { log.is_revoked(*plant) }
        };
        let forgotten = BTreeSet::from_iter(self.answered_by.iter().filter(is_void).map(|(writer, _)| *writer));
        self.last_word.retain(|_, (plant, _)| !log.is_revoked(*plant));
        forgotten.iter().for_each(|writer| self.keep_only_last_word(*writer, log));
        !forgotten.is_empty()
    }

    /// A plant cannot say that it has this tip. If it has said so before, it may have lost its disk. False if that changes nothing.
    pub fn on_denied(&mut self, plant: WriterId, (writer, tip): ChainTip, log: &Snapshot) -> bool {
        let is_void = self.answered_by.contains(&(writer, plant)) && self.marked_tips(writer, log).contains(&tip);
        if is_void {
            self.last_word.retain(|of, (by, _)| (*of, *by) != (writer, plant));
            self.keep_only_last_word(writer, log);
        }
        is_void
    }

    /// Even what was safe goes, since nothing says which plant had its second copy.
    fn keep_only_last_word(&mut self, writer: WriterId, log: &Snapshot) {
        let word = self.last_word.get(&writer);
        let is_kept = |tip: &Tip| word.is_some_and(|(_, tips)| tips.contains(tip));
        if self.delivered.logged.contains_key(&writer) || (is_tablet(log, writer) && !log.tips(writer).is_empty()) {
            self.delivered.logged.entry(writer).or_default().retain(is_kept);
        }
        self.delivered.shelved.entry(writer).and_modify(|marks| marks.retain(|mark| is_kept(&mark.tip)));
        self.safe.retain(|(of, _)| *of != writer);
        self.rest_on(writer, word.map(|(plant, _)| *plant));
    }

    /// False if the chain's marks rested on no other plant.
    fn rest_on(&mut self, writer: WriterId, plant: Option<WriterId>) -> bool {
        self.answered_by.extend(plant.map(|plant| (writer, plant)));
        let all = (writer, WriterId([0; 32]))..=(writer, WriterId([0xff; 32]));
        self.answered_by.extract_if(all, |(_, other)| Some(*other) != plant).count() > 0
    }

    fn marked_tips(&self, writer: WriterId, log: &Snapshot) -> BTreeSet<Tip> {
        let Delivered { logged, shelved } = &self.delivered;
        let logged = logged.get(&writer).map_or_else(|| log.tips(writer), |it| [&it.packs[..], &it.photos].concat());
        shelved.get(&writer).into_iter().flatten().map(|mark| mark.tip).chain(logged).collect()
    }

    /// A chain's marks now rest on this plant too, which has `tips` with their photos. Once it has all that is marked, they
    /// rest on no other. False if that changes nothing.
    pub fn on_word(&mut self, plant: WriterId, writer: WriterId, tips: &[Tip], log: &Snapshot) -> bool {
        let (marked, is_new) = (self.marked_tips(writer, log), self.answered_by.insert((writer, plant)));
        let earlier = self.last_word.remove(&writer).filter(|(by, _)| *by == plant).unwrap_or_default().1;
        let said = BTreeSet::from_iter(earlier.iter().chain(tips).copied().filter(|tip| marked.contains(tip)));
        let has_all = said == marked;
        self.last_word.insert(writer, (plant, said));
        (has_all && self.rest_on(writer, Some(plant))) || is_new
    }

    /// A photo has come that this chain in the log may cite. A plant that is offered any of its packs asks for all its photos.
    pub fn doubt_photos(&mut self, writer: WriterId, log: &Snapshot, me: WriterId) {
        let packs = log.tips(writer);
        if !packs.is_empty() {
            self.delivered.logged.entry(writer).or_insert(Reached { packs, photos: Vec::new() }).photos.clear();
            self.safe.retain(|(of, _)| *of != writer || writer == me);
        }
    }

    /// A photo has come, and nothing says who cites it.
    pub fn doubt_all_photos(&mut self, log: &Snapshot, me: WriterId) {
        let tablets = log.all_tips().map(|(writer, _)| writer).filter(|writer| is_tablet(log, *writer));
        tablets.for_each(|writer| self.doubt_photos(writer, log, me));
        self.doubt_shelved_photos();
    }

    /// Whether a start that found more on the shelf would have anything to doubt.
    pub fn trusts_shelf(&self) -> bool {
        self.delivered.shelved.values().flatten().any(|mark| mark.has_photos)
    }

    fn doubt_shelved_photos(&mut self) {
        self.delivered.shelved.values_mut().flatten().for_each(|mark| mark.has_photos = false);
    }

    pub fn to_save(&self) -> impl Codec + use<> {
        let Delivered { logged, shelved } = self.delivered.clone();
        let (logged, shelved) = (Vec::from_iter(logged), Vec::from_iter(shelved));
        let answered_by = Vec::from_iter(self.answered_by.clone());
        let saved = Saved { safe: self.safe.clone(), logged, shelved, sorted: self.sorted, answered_by };
        (saved, (Vec::from_iter(self.sorted_shelf.clone()), Vec::from_iter(self.plants.clone())))
    }
}

/// Whether the log has a photo from here on that was not committed with one of this tablet's seals.
fn has_stray_photo(log: &Snapshot, from: LogPosition, me: WriterId) -> Result<bool, Error> {
    let mut packs = log.packs_between(from.clamp(log.floor_position(), log.position())..log.position());
    while let Some((at, bytes)) = packs.next().transpose()? {
        let pack = Pack::parse(bytes, log.fleet())?;
        match pack.seal() {
            Some(seal) if seal.writer == me => packs.by_ref().take(log.rest_of_commit(at).count()).for_each(drop),
            None if matches!(pack.first_item()?, Some(Item::Photo(_))) => return Ok(true),
            _ => {}
        }
    }
    Ok(false)
}

pub(super) fn is_tablet(log: &Snapshot, writer: WriterId) -> bool {
    log.enrolment(writer).is_some_and(|enrolment| enrolment.role() == Role::Tablet)
}

/// Moves the mark on `tip`'s branch up to it, and drops marks on seals that the log does not have. False if that mark was
/// there or further already.
pub(super) fn raise(marks: &mut Vec<Tip>, (writer, tip): ChainTip, held: &Snapshot) -> bool {
    if marks.iter().any(|mark| *mark == tip || held.descends(writer, *mark, tip).is_yes()) {
        return false;
    }
    marks.retain(|mark| !held.holds_seal(writer, *mark).is_no() && !held.descends(writer, tip, *mark).is_yes());
    marks.push(tip);
    true
}

/// Moves the marks that stand for the seal at `tip` back to the `previous` one.
pub(super) fn lower(marks: &mut Vec<Tip>, (writer, tip): ChainTip, previous: Option<Tip>, held: &Snapshot) {
    if marks.extract_if(.., |mark| !held.descends(writer, *mark, tip).is_no()).count() > 0 {
        marks.extend(previous);
    }
}
