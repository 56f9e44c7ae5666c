//! Copying what a tablet keeps from its log into that log's successor, in the same order. The successor checks each cause.

use super::choice::Choice;
use super::{SERVED_KEY, names};
use crate::tablet::hearing::GIVEN_KEY;
use crate::tablet::keys::Memo;
use foldhash::HashSet;
use std::collections::BTreeSet;
use std::ops::Range;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Domain, Item, KeyId, Pack, PhotoId, unsealed_suffix};
use twinlaw_store::{Error, LogPosition, Missing, Outcome, Result, RunPlace, Snapshot, Store, TOKENS_MEMO, Writer};

const BATCH_BYTES: u64 = 1 << 20;

pub(super) fn commit_if_large(writer: &mut Writer<'_>) -> Result<()> {
    let is_large = writer.snapshot().position().0 >= writer.snapshot().durable_position().0 + BATCH_BYTES;
    if is_large { writer.commit().map(drop) } else { Ok(()) }
}

/// What has been copied so far.
pub(super) struct Carried {
    pub choice: Choice,
    /// The old and the new position of each pack, ascending.
    moves: Vec<(LogPosition, LogPosition)>,
    /// The ids with which runs end.
    ends: HashSet<[u8; 32]>,
    cited_photos: BTreeSet<PhotoId>,
}

impl Carried {
    pub fn new(choice: Choice) -> Carried {
        Carried { choice, moves: Vec::new(), ends: HashSet::default(), cited_photos: BTreeSet::new() }
    }

    /// A position of the successor, before which it has nothing that the old log had at or after this one.
    pub fn moved(&self, old: LogPosition, end: LogPosition) -> LogPosition {
        self.moves.get(self.moves.partition_point(|(at, _)| *at < old)).map_or(end, |(_, new)| *new)
    }
}

pub(super) struct Carrier<'a> {
    pub carried: &'a mut Carried,
    old: &'a Snapshot,
    next: &'a Store,
    pub writer: Writer<'a>,
    /// The last pack was a sealed one that stays, or had photos that followed such a pack. They travel with it.
    follows_seal: bool,
}

impl<'a> Carrier<'a> {
    /// It begins with the enrolments that the successor lacks.
    pub fn new(carried: &'a mut Carried, old: &'a Snapshot, next: &'a Store) -> Result<Self> {
        let (held, mut carrier) =
            (next.snapshot(), Carrier { carried, old, next, writer: next.writer(), follows_seal: false });
        let lacked = old.enrolments().filter(|it| held.enrolment(it.id()).is_none());
        carrier.add_items(lacked.cloned().map(Item::Enrolment)).map(|()| carrier)
    }

    fn add(&mut self, pack: &Pack) -> Result<()> {
        match self.writer.add(&self.next.trust(pack.bytes())?)? {
            Outcome::Ready | Outcome::Known => Ok(()),
            Outcome::Deferred(missing) => Err(Error::Missing(missing)),
            Outcome::Refused(refusal) => Err(refusal.into()),
        }
    }

    fn add_items(&mut self, items: impl IntoIterator<Item = Item>) -> Result<()> {
        unsealed_suffix(self.old.fleet(), items.into_iter().map(Ok), |pack| self.add(&pack))
    }

    /// Copies what the choice keeps of one pack.
    pub fn carry(&mut self, at: LogPosition) -> Result<()> {
        let (pack, choice) = (Pack::parse(self.old.pack_at(at)?, self.old.fleet())?, &self.carried.choice);
        let is_whole = choice.keeps_whole(&pack, at) || choice.doubts.is_unread(at);
        let is_kept = |item: &Item| match item {
            _ if is_whole => true,
            Item::Photo(bytes) => choice.doubts.photos.contains(&PhotoId(Domain::Photo.hash(bytes))),
            item => item.run().is_some_and(|run| choice.lanes.contains(run.part())),
        };
        let (items, is_all) = self.select(&pack, at, is_kept)?;
        let has_photos = matches!(items.first(), Some(Item::Photo(_)));
        if !has_photos {
            commit_if_large(&mut self.writer)?;
        } else if !self.follows_seal {
            self.writer.commit()?;
        }
        self.follows_seal = if has_photos { self.follows_seal } else { is_whole && pack.seal().is_some() };
        self.carried.moves.push((at, self.writer.snapshot().position()));
        self.prepare_for(&items)?;
        if is_whole || (is_all && pack.seal().is_none()) { self.add(&pack) } else { self.add_items(items) }
    }

    /// The items that pass `is_kept`, each as it can stand outside its pack, and whether they are all of its runs and photos.
    fn select(&self, pack: &Pack, position: LogPosition, is_kept: impl Fn(&Item) -> bool) -> Result<(Vec<Item>, bool)> {
        let (mut items, mut is_all) = (Vec::new(), true);
        pack.visit(|index, item| {
            match item {
                item if !is_kept(&item) => is_all &= matches!(item, Item::Enrolment(_) | Item::Plan(_)),
                Item::Run(run) => {
                    let place =
                        RunPlace { position, item: index, last_height: run.last().height, entries: run.count() };
                    items.push(Item::Foreign { run, proof: self.old.proof(&place)?.map(Box::new) });
                }
                item => items.push(item),
            }
            Ok::<_, Error>(())
        })?;
        Ok((items, is_all))
    }

    /// Copies the plans that these items cite, and notes what else stays with them.
    fn prepare_for(&mut self, items: &[Item]) -> Result<()> {
        for run in items.iter().filter_map(Item::run) {
            self.carried
                .ends
                .extend((run.is_order() || run.writer() == self.carried.choice.me).then_some(run.last().id.0));
            self.carried.cited_photos.extend(run.summary().photos.iter().map(|(photo, _)| *photo));
            for plan in &run.summary().plans {
                if !self.writer.snapshot().holds(&Missing::Plan(*plan)).known()? {
                    self.add_items(self.old.plan(*plan)?.map(Item::Plan))?;
                }
            }
        }
        Ok(())
    }

    /// Keeps these lanes after all. It copies what they had before `end`, which is as far as the rest has been copied.
    pub fn revive(&mut self, mut parts: BTreeSet<String>, end: LogPosition) -> Result<()> {
        parts.retain(|part| !self.carried.choice.lanes.contains(part));
        let mut packs = BTreeSet::new();
        for part in &parts {
            packs.extend(self.old.lane(part, LogPosition::default())?.iter().map(|place| place.position));
        }
        // Their orders may seem to have come later than they did, and never earlier.
        self.carried.moves.push((end, self.writer.snapshot().position()));
        for at in packs.into_iter().filter(|at| *at < end) {
            let pack = Pack::parse(self.old.pack_at(at)?, self.old.fleet())?;
            let (items, _) = self.select(&pack, at, |item| item.run().is_some_and(|run| parts.contains(run.part())))?;
            self.prepare_for(&items)?;
            self.add_items(items)?;
        }
        self.carried.choice.lanes.extend(parts);
        Ok(())
    }

    /// Copies the memos in this part of the old log, and the photos that the runs so far cite.
    pub fn carry_the_rest(&mut self, range: Range<LogPosition>) -> Result<()> {
        for photo in std::mem::take(&mut self.carried.cited_photos) {
            if !self.writer.snapshot().holds_photo(photo).known()? {
                if std::mem::take(&mut self.follows_seal) {
                    self.writer.commit()?;
                }
                self.add_items(self.old.photo(photo)?.map(Item::Photo))?;
                commit_if_large(&mut self.writer)?;
            }
        }
        let old = self.old;
        old.visit_memos(range, |key, value| {
            if let Some(value) = self.as_kept(key, value) {
                self.writer.memo(key, &value)?;
            }
            commit_if_large(&mut self.writer)
        })
    }

    /// A memo's value in the successor, unless it is of no more use or is written anew.
    fn as_kept(&self, key: &[u8], value: &[u8]) -> Option<Vec<u8>> {
        let Carried { choice, ends, .. } = &*self.carried;
        let is_kept = if key.len() == size_of::<KeyId>() {
            // A call's key and a loaded file are never forgotten. Only a long call's way to ids that are gone is.
            let long = Memo::from_cbor(value).ok().filter(|memo| memo.verdicts.is_empty());
            let gone = long.filter(|memo| !memo.spans.iter().all(|it| ends.contains(&it.last.id.0)));
            return Some(gone.map_or(value.to_vec(), |memo| Memo { spans: Vec::new(), ..memo }.to_cbor()));
        } else if let Some(order) = key.strip_prefix(GIVEN_KEY) {
            ends.contains(order)
        } else if let Some(part) = key.strip_prefix(SERVED_KEY) {
            str::from_utf8(part).is_ok_and(|part| choice.lanes.contains(part))
        } else {
            key != TOKENS_MEMO && !key.starts_with(names::KEY) && !self.is_outdated(key, value)
        };
        is_kept.then(|| value.to_vec())
    }

    fn is_outdated(&self, key: &[u8], value: &[u8]) -> bool {
        let has_it = |log: &Snapshot| log.memo(key).map(|latest| latest.is_some_and(|it| it == value));
        has_it(self.old).is_ok_and(|has| !has) || has_it(self.writer.snapshot()).is_ok_and(|has| has)
    }
}
