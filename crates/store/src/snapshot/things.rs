//! What is held besides lanes and chains: blobs, orders by key, enrolments, declarations, witnesses and memos.

use crate::index::{MAX_NUMBER, Row, Topic};
use crate::{LogPosition, Lookup, Result, Snapshot};
use bytes::Bytes;
use std::collections::BTreeSet;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{
    Decree, Enrolment, Item, KeyId, PhotoId, PlanId, Proof, Refusal, Role, Run, Seal, SealId, SealNumber, Tip, Witness,
    WriterId,
};

/// A witness, with what shows who made it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Witnessed {
    pub witness: Witness,
    /// The seal of the pack that it is in.
    pub seal: Seal,
    pub position: LogPosition,
    pub item: u32,
}

impl Snapshot {
    fn item(&self, row: &Row) -> Result<Item> {
        Ok(self.frame_in(&*self.open(row.position())?, row.item())?.item(row.item()).map_err(Refusal::from)?)
    }

    fn blob(&self, topic: Topic, id: &[u8; 32]) -> Result<Option<Bytes>> {
        Ok(match self.rows_of(topic, id)?.first().map(|row| self.item(row)).transpose()? {
            Some(Item::Plan(bytes) | Item::Photo(bytes)) => Some(bytes),
            _ => None,
        })
    }

    /// A plan's encoded bytes.
    pub fn plan(&self, id: PlanId) -> Result<Option<Bytes>> {
        self.blob(Topic::Plan, &id.0)
    }

    pub fn photo(&self, id: PhotoId) -> Result<Option<Bytes>> {
        self.blob(Topic::Photo, &id.0)
    }

    pub fn holds_photo(&self, id: PhotoId) -> Lookup {
        Lookup::of(self.rows_of(Topic::Photo, &id.0), |rows| !rows.is_empty())
    }

    /// The photos that held entries cite, but whose bytes are not held, in ascending order from `first` on.
    pub fn wanted_photos(&self, first: PhotoId) -> impl Iterator<Item = PhotoId> {
        let mut last = None;
        let photos = self.state.wanted_photos.by_photo.range((first, WriterId::default())..).map(|&(photo, _)| photo);
        photos.filter(move |&photo| last.replace(photo) != Some(photo))
    }

    /// Those of the wanted photos that one writer's entries cite, in ascending order.
    pub fn wanted_photos_of(&self, writer: WriterId) -> impl Iterator<Item = PhotoId> {
        self.state
            .wanted_photos
            .by_writer
            .range((writer, PhotoId([0; 32]))..=(writer, PhotoId([255; 32])))
            .map(|&(_, photo)| photo)
    }

    /// The runs of `writer` that plants have adopted, in log order, each with its proof if it has one.
    pub fn adopted(&self, writer: WriterId) -> Result<Vec<(Run, Option<Box<Proof>>)>> {
        let mut runs = Vec::new();
        for row in self.rows_of(Topic::Adoption, &writer.0)? {
            if let Item::Foreign { run, proof } = self.item(&row)? {
                runs.push((run, proof));
            }
        }
        Ok(runs)
    }

    /// The runs, in all lanes and by all plants, of the orders submitted under a key, in log order. Each has its
    /// proof, whose seal is its tick's, unless it was adopted or came in a lane without one.
    pub fn orders(&self, key: KeyId) -> Result<Vec<(Run, Option<Proof>)>> {
        let mut runs = Vec::new();
        for row in self.rows(Topic::Order, &key.0, 0..=0, LogPosition(0))? {
            let pack = self.open(row.position())?;
            let frame = self.frame_in(&pack, row.item())?;
            let run =
                frame.item(row.item()).map_err(Refusal::from)?.into_run().filter(|run| run.summary().key == Some(key));
            runs.extend(run.map(|run| (run, pack.head.proof(&frame, row.item()))));
        }
        Ok(runs)
    }

    /// Whether an order under this key may have been logged at or after `after`.
    pub fn may_have_order(&self, key: KeyId, after: LogPosition) -> Lookup {
        Lookup::of(self.rows(Topic::Order, &key.0, 0..=0, after), |rows| !rows.is_empty())
    }

    /// Makes [`Snapshot::may_have_order`] quick for new keys, in this and later snapshots. It takes some 40 ms for each
    /// million orders that no earlier call has read.
    pub fn filter_order_keys(&self) -> Result<()> {
        self.watch(self.state.index.segments.iter().try_for_each(|segment| segment.filter_keys()))
    }

    pub fn enrolment(&self, writer: WriterId) -> Option<&Enrolment> {
        self.state.enrolments.get(&writer)
    }

    /// By ascending id.
    pub fn enrolments(&self) -> impl Iterator<Item = &Enrolment> {
        self.state.enrolments.values()
    }

    /// What the roots have said, in log order.
    pub fn decrees(&self) -> &[Decree] {
        &self.state.decrees
    }

    /// The writers that they have revoked. One that was revoked twice comes twice.
    pub fn revoked(&self) -> impl Iterator<Item = WriterId> {
        self.decrees().iter().filter_map(Decree::revoked)
    }

    pub fn is_revoked(&self, id: WriterId) -> bool {
        self.revoked().any(|writer| writer == id)
    }

    /// The names of the plants of which some tick is held.
    pub fn plants_with_ticks(&self) -> BTreeSet<&str> {
        let is_ticked = |it: &&Enrolment| it.role() == Role::Plant && !self.tips(it.id()).is_empty();
        self.enrolments().filter(is_ticked).map(|it| it.name()).collect()
    }

    /// The last declaration on each branch of a plant's chain, the highest last: its seal, and its lists of keepers, the
    /// newest last.
    pub fn declarations(&self, plant: WriterId) -> impl Iterator<Item = (Tip, &[Vec<WriterId>])> {
        let first = Tip { number: SealNumber(0), id: SealId([0; 32]) };
        let declarations = self.state.keepers.range((plant, first)..).take_while(move |((of, _), _)| *of == plant);
        declarations.map(|((_, tip), lists)| (*tip, &lists[..]))
    }

    /// The newest list in the highest of those.
    pub fn keepers(&self, plant: WriterId) -> Option<&[WriterId]> {
        self.declarations(plant).last()?.1.last().map(Vec::as_slice)
    }

    /// The first `limit` witnesses, in log order, that name a seal of `writer` numbered `from` or higher. Each of
    /// them covers the seals before the one that it names, on that branch.
    pub fn witnesses(&self, writer: WriterId, from: SealNumber, limit: usize) -> Result<Vec<Witnessed>> {
        let mut rows = self.rows(Topic::Witness, &writer.0, from.0..=MAX_NUMBER, LogPosition(0))?;
        rows.retain(|row| row.print() == self.keys().print(&writer.0));
        rows.dedup_by_key(|row| (row.position(), row.item()));
        let mut found = Vec::new();
        for row in rows.iter().take(limit) {
            if let (Item::Witness(witness), Some(seal)) = (self.item(row)?, self.seal_at(row.position())?) {
                found.push(Witnessed { witness, seal, position: row.position(), item: row.item() });
            }
        }
        Ok(found)
    }

    /// The value last written under a key with [`Writer::memo`](crate::Writer::memo).
    pub fn memo(&self, key: &[u8]) -> Result<Option<Bytes>> {
        for row in self.rows(Topic::Memo, key, 0..=0, LogPosition(0))?.iter().rev() {
            let (_, payload) = self.record(row.position())?;
            let (stored, value) = <(Bytes, Bytes)>::from_cbor(&payload).map_err(|_| self.damaged(row.position()))?;
            if stored == key {
                return Ok(Some(value));
            }
        }
        Ok(None)
    }
}
