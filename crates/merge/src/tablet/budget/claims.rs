//! The record of what plants have assured a tablet of. All of its log before a cursor is assured, but for some *claims*.
//!
//! A lost record costs only the questions, since it counts as having a cursor at the start.

use std::collections::{BTreeMap, BTreeSet};
use twinlaw_exchange::Thing;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Domain, Item, Nonce, Pack, PhotoId, Seal, Tip, WriterId};
use twinlaw_replica::Result;
use twinlaw_store::{Cursor, Disk, LogPosition, Snapshot, read_file, replace_file};

const FILE: &str = "assured";
/// No more of the log is read while so many are open.
const CLAIMS_MAX: usize = 16_384;
/// One claim stands for at most this much of the log, so that a seal which no plant has holds little back.
const CLAIMED_BYTES_MAX: u64 = 4 << 20;

/// The positions of the first and the last pack with something that a claim stands for.
type Span = (u64, u64);

pub(super) struct Claims {
    pub read: LogPosition,
    open: BTreeMap<Thing, Span>,
}

/// The open claims, in the form in which a pass over the log needs them.
#[derive(Default)]
pub(super) struct Doubts {
    read: LogPosition,
    /// Where the first span begins.
    first: Option<u64>,
    /// They ascend, and do not overlap.
    spans: BTreeMap<WriterId, Vec<Span>>,
    pub photos: BTreeSet<PhotoId>,
    packs_of_photos: BTreeSet<u64>,
}

impl Doubts {
    /// Whether the tablet may have the only lasting copy of what a writer has in this pack.
    pub fn has_writer(&self, writer: WriterId, at: LogPosition) -> bool {
        let spans = self.spans.get(&writer).map_or(&[][..], Vec::as_slice);
        self.is_unread(at) || spans.get(spans.partition_point(|it| it.1 < at.0)).is_some_and(|it| it.0 <= at.0)
    }

    pub fn has_any_writer(&self, at: LogPosition) -> bool {
        self.is_unread(at) || self.first.is_some_and(|first| first <= at.0)
    }

    pub fn has_photo_in(&self, at: LogPosition) -> bool {
        self.packs_of_photos.contains(&at.0)
    }

    pub fn is_unread(&self, at: LogPosition) -> bool {
        at >= self.read
    }
}

/// An assurance does not say which plants gave it, so none outlasts a revocation.
pub(super) fn revocations(log: &Snapshot) -> u64 {
    log.revoked().count() as u64
}

impl Claims {
    pub fn load(disk: &dyn Disk, log: &Snapshot) -> Claims {
        let saved = || {
            let ((cursor, revoked), open) =
                <((String, u64), Vec<(Thing, Span)>)>::from_cbor(&read_file(disk, FILE).ok()??).ok()?;
            (revoked == revocations(log)).then_some(())?;
            let cursor = cursor.parse::<Cursor>().ok().filter(|it| log.continues(it).unwrap_or(false))?;
            Some(Claims { read: cursor.position(), open: BTreeMap::from_iter(open) })
        };
        saved().unwrap_or(Claims { read: log.floor_position(), open: BTreeMap::new() })
    }

    pub fn save(&self, disk: &dyn Disk, log: &Snapshot) -> Result<()> {
        let saved = ((log.cursor_at(self.read).to_string(), revocations(log)), Vec::from_iter(self.open.clone()));
        Ok(replace_file(disk, FILE, &saved.to_cbor())?)
    }

    pub fn things(&self) -> Vec<Thing> {
        self.open.keys().copied().collect()
    }

    pub fn close(&mut self, assured: &[Thing]) {
        assured.iter().for_each(|thing| _ = self.open.remove(thing));
    }

    /// A seal stands for an `earlier` one on its branch too, if that was found `since` this reading began. An older claim must
    /// stay, or the tablet would always ask about a seal that has had no time to spread.
    fn add(&mut self, (writer, tip): (WriterId, Tip), earlier: Option<Tip>, since: u64, at: u64) {
        let earlier = earlier.map(|tip| Thing::Seal { writer, tip });
        let near = earlier
            .filter(|it| self.open.get(it).is_some_and(|(first, _)| *first >= since && first + CLAIMED_BYTES_MAX > at));
        let first = near.and_then(|it| self.open.remove(&it)).map_or(at, |(first, _)| first);
        let span = self.open.entry(Thing::Seal { writer, tip }).or_insert((first, at));
        *span = (span.0.min(first), at);
    }

    /// Makes claims of what the log has gained.
    pub fn read_on(&mut self, log: &Snapshot) -> Result<()> {
        // One life of a plant writes one branch, so its highest seal stands for the others.
        let mut highest = BTreeMap::<(WriterId, Nonce), Tip>::new();
        let since = self.read.0;
        for pack in log.packs_between(self.read..log.position()) {
            let (position @ LogPosition(at), bytes) = pack?;
            self.read = position;
            if self.open.len() >= CLAIMS_MAX {
                return Ok(());
            }
            let (pack, mut last) = (Pack::parse(bytes, log.fleet())?, None::<Seal>);
            if let Some(seal) = pack.seal() {
                self.add((seal.writer, seal.tip()), seal.previous_tip(), since, at);
                continue;
            }
            pack.visit(|_, item| {
                match item {
                    Item::Photo(bytes) => {
                        _ = self.open.insert(Thing::Photo(PhotoId(Domain::Photo.hash(&bytes))), (at, at))
                    }
                    // A run with no proof is a cause of one that has.
                    Item::Foreign { run, proof: Some(proof) } if last.as_ref() != Some(&proof.seal) => {
                        let seal = last.insert(proof.seal);
                        let (mut tip, mut earlier) = (seal.tip(), seal.previous_tip());
                        if run.is_order() {
                            let top = highest.entry((seal.writer, run.header().nonce)).or_insert(tip);
                            (tip, earlier) = (tip.max(*top), Some(*top));
                            *top = tip;
                        }
                        self.add((seal.writer, tip), earlier, since, at);
                    }
                    _ => {}
                }
                Result::<()>::Ok(())
            })?;
        }
        self.read = log.position();
        Ok(())
    }

    pub fn doubts(&self) -> Doubts {
        let mut doubts = Doubts { read: self.read, ..Doubts::default() };
        let mut claims = Vec::from_iter(&self.open);
        claims.sort_by_key(|(_, span)| **span);
        for (thing, &(first, last)) in claims {
            match thing {
                Thing::Seal { writer, .. } => {
                    doubts.first.get_or_insert(first);
                    let spans = doubts.spans.entry(*writer).or_default();
                    match spans.last_mut().filter(|earlier| earlier.1 >= first) {
                        Some(earlier) => earlier.1 = last.max(earlier.1),
                        None => spans.push((first, last)),
                    }
                }
                Thing::Photo(photo) => {
                    doubts.photos.insert(*photo);
                    doubts.packs_of_photos.insert(last);
                }
            }
        }
        doubts
    }
}
