//! What a tablet remembers of how far its own history, and what it carries, has got.
//!
//! Marks are saved some time after they change. Those that are lost or old only make the tablet offer more, and count more
//! as unsent.

use crate::message::ChainTip;
use std::collections::BTreeMap;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Role, SealNumber, Tip, WriterId, cbor_struct};
use twinlaw_store::Snapshot;

/// The latest seal on each branch of a chain in the log that a plant is known to have saved.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Reached {
    pub packs: Vec<Tip>,
    /// The same for the photos that those packs cite, which a plant fetches after them.
    pub photos: Vec<Tip>,
}
cbor_struct!(Reached { packs, photos });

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
    /// Each other tablet's pack before this position of the log came from a plant, or has been put into `delivered`.
    pub sorted: u64,
    /// The plant that last saved each chain in `delivered`. The chain's own writer stands for a plant that is not known.
    pub answered_by: BTreeMap<WriterId, WriterId>,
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
    Some(Marks { safe, delivered, sorted: 0, answered_by: BTreeMap::from([(me, me)]) })
}

impl Marks {
    /// From the note, and from what the log has got since that was saved. It may have come from a tablet.
    pub fn load(note: Option<&[u8]>, me: WriterId, log: &Snapshot) -> Marks {
        let saved = note.and_then(|bytes| Saved::from_cbor(bytes).ok()).map(
            |Saved { safe, logged, shelved, sorted, answered_by }| {
                let (logged, shelved) = (logged.into_iter().collect(), shelved.into_iter().collect());
                Marks {
                    safe,
                    delivered: Delivered { logged, shelved },
                    sorted,
                    answered_by: answered_by.into_iter().collect(),
                }
            },
        );
        let mut marks = saved.or_else(|| read_earlier(note?, me)).unwrap_or_default();
        marks.delivered.logged.entry(me).or_default();
        for (writer, tips) in log.all_tips().filter(|(writer, _)| *writer != me && is_tablet(log, *writer)) {
            let is_sorted = |tip: &Tip| matches!(log.seal_position(writer, *tip), Ok(Some(at)) if at.0 < marks.sorted);
            if !tips.iter().all(is_sorted) {
                let packs =
                    Vec::from_iter(log.locator(writer).unwrap_or_else(|_| tips.clone()).into_iter().filter(is_sorted));
                marks.delivered.logged.entry(writer).or_insert(Reached { photos: packs.clone(), packs });
            }
        }
        marks.forget_revoked(log);
        marks
    }

    /// Nothing will be taken from a revoked plant, so what it saved is unsent again. False if that changes nothing.
    pub fn forget_revoked(&mut self, log: &Snapshot) -> bool {
        // A tablet may lack the enrolment of a plant that it has synced with.
        let is_any_revoked = || log.revoked().any(|id| !is_tablet(log, id));
        let is_void = |writer: &WriterId, plant: &mut WriterId| {
            if plant == writer { is_any_revoked() } else { log.is_revoked(*plant) }
        };
        let forgotten = Vec::from_iter(self.answered_by.extract_if(.., is_void));
        for (writer, _) in &forgotten {
            let safe = Vec::from_iter(self.safe.iter().filter(|(of, _)| of == writer).map(|(_, tip)| *tip));
            self.delivered.logged.entry(*writer).and_modify(|it| *it = Reached { packs: safe.clone(), photos: safe });
            self.delivered.shelved.remove(writer);
        }
        !forgotten.is_empty()
    }

    pub fn to_save(&self) -> impl Codec + use<> {
        let Delivered { logged, shelved } = self.delivered.clone();
        let (logged, shelved) = (Vec::from_iter(logged), Vec::from_iter(shelved));
        let answered_by = Vec::from_iter(self.answered_by.clone());
        Saved { safe: self.safe.clone(), logged, shelved, sorted: self.sorted, answered_by }
    }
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
