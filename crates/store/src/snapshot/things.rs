//! What is held besides lanes and chains: blobs, orders by key, enrolments, declarations, witnesses and memos.

use crate::index::{MAX_NUMBER, Row, Topic};
use crate::{LogPosition, Lookup, Result, Snapshot};
use bytes::Bytes;
use std::collections::BTreeSet;
use twinlaw_archive::ItemAt;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{
    Decree, Enrolment, Formats, Item, Keepers, KeyId, PlanId, Proof, Refusal, Role, Run, Seal, SealId, SealNumber, Tip,
    Witness, WriterId,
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

/// A pack, and the index of an item in it.
pub(super) type Spot = (LogPosition, u32);

pub(super) fn spot(row: &Row) -> Spot {
    (row.position(), row.item())
}

impl Snapshot {
    fn item(&self, (position, item): Spot) -> Result<Item> {
        match position.archived() {
            Some(pack) => Ok(self.old_item(ItemAt { pack, item })?.item),
            None => Ok(self.frame_in(&*self.open(position)?, item)?.item(item).map_err(Refusal::from)?),
        }
    }

    /// A copy in the log, or else the one that `old` finds.
    fn blob_at(
        &self,
        topic: Topic,
        id: &[u8; 32],
        old: impl FnOnce() -> Result<Option<ItemAt>>,
    ) -> Result<Option<Spot>> {
        match self.rows_of(topic, id)?.first() {
            Some(row) => Ok(Some(spot(row))),
            None => Ok(old()?.map(|at| (at.pack.into(), at.item))),
        }
    }

    pub(super) fn plan_at(&self, id: PlanId) -> Result<Option<Spot>> {
        self.blob_at(Topic::Plan, &id.0, || self.old_plan(id))
    }

    pub(super) fn blob(&self, found: Option<Spot>) -> Result<Option<Bytes>> {
        Ok(match found.map(|spot| self.item(spot)).transpose()? {
            Some(Item::Plan(bytes) | Item::Photo(bytes)) => Some(bytes),
            _ => None,
        })
    }

    /// A plan's encoded bytes.
    pub fn plan(&self, id: PlanId) -> Result<Option<Bytes>> {
        self.blob(self.plan_at(id)?)
    }

    /// Cold until [`Snapshot::plan`] can be read. It does not decode the plan.
    pub fn touch_plan(&self, id: PlanId) -> Result<()> {
        self.plan_at(id)?.and_then(|(position, _)| position.archived()).map_or(Ok(()), |at| self.old_pack(at).map(drop))
    }

    /// The runs of `writer` that plants have adopted, in log order, each with its proof if it has one.
    pub fn adopted(&self, writer: WriterId) -> Result<Vec<(Run, Option<Box<Proof>>)>> {
        let mut runs = Vec::new();
        let logged = self.rows_of(Topic::Adoption, &writer.0)?.into_iter().map(|row| self.item(spot(&row)));
        for item in self.old_adoptions(writer)?.into_iter().map(Ok).chain(logged) {
            if let Item::Foreign { run, proof } = item? {
                runs.push((run, proof));
            }
        }
        Ok(runs)
    }

    /// The runs, in all lanes and by all plants, of the orders submitted under a key, in log order. Each has its
    /// proof, whose seal is its tick's, unless it was adopted or came in a lane without one.
    ///
    /// An order below the floor is found only if it has a run in one of `parts`, or is in one of the
    /// [latest eras](twinlaw_archive::OrderKeys).
    pub fn orders<'a>(
        &self,
        key: KeyId,
        parts: impl IntoIterator<Item = &'a str>,
    ) -> Result<Vec<(Run, Option<Proof>)>> {
        let mut runs = Vec::new();
        for row in self.rows(Topic::Order, &key.0, 0..=0, LogPosition(0))? {
            let pack = self.open(row.position())?;
            let frame = self.frame_in(&pack, row.item())?;
            let run =
                frame.item(row.item()).map_err(Refusal::from)?.into_run().filter(|run| run.summary().key == Some(key));
            runs.extend(run.map(|run| (run, pack.head.proof(&frame, row.item()))));
        }
        let logged = runs.iter().map(|(run, _)| run.part().to_owned());
        // An era may have a logged order too, whose retry must not need the archive.
        let eras = if runs.is_empty() { self.eras_with_key(key) } else { Vec::new() };
        runs.splice(..0, self.old_orders(key, parts.into_iter().map(str::to_owned).chain(logged), &eras)?);
        Ok(runs)
    }

    /// Whether an order under this key may have been logged at or after `after`. `parts` are as in [`Snapshot::orders`].
    pub fn may_have_order<'a>(
        &self,
        key: KeyId,
        parts: impl IntoIterator<Item = &'a str>,
        after: LogPosition,
    ) -> Lookup {
        match Lookup::of(self.rows(Topic::Order, &key.0, 0..=0, after), |rows| !rows.is_empty()) {
            Lookup::No if after < self.floor_position() => {
                Lookup::of(self.eras_of_order(key, parts.into_iter()), |eras| {
                    !eras.is_empty() || !self.eras_with_key(key).is_empty()
                })
            }
            logged => logged,
        }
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
        self.state.enrolments.all().values()
    }

    /// The plants among those, with no walk over the tablets.
    pub fn enrolled_plants(&self) -> impl Iterator<Item = &Enrolment> {
        self.state.enrolments.plants()
    }

    /// What the roots have said, in log order.
    pub fn decrees(&self) -> &[Decree] {
        &self.state.decrees
    }

    /// The formats that those decrees allow.
    pub fn formats(&self) -> Formats {
        Formats::allowed_by(self.decrees())
    }

    /// Whether this node may store and send what the earlier release cannot read.
    pub fn is_finalised(&self) -> bool {
        self.formats().is_finalised()
    }

    /// The writers that the roots have revoked. One that was revoked twice comes twice.
    pub fn revoked(&self) -> impl Iterator<Item = WriterId> {
        self.decrees().iter().filter_map(Decree::revoked)
    }

    pub fn is_revoked(&self, id: WriterId) -> bool {
        self.revoked().any(|writer| writer == id)
    }

    /// Whether it has a seal of any plant or tablet. A new node has none, though it may have its root's first decree.
    pub fn has_history(&self) -> bool {
        self.all_tips().any(|(writer, _)| self.enrolment(writer).is_none_or(|it| it.role() != Role::Root))
    }

    /// The names of the plants of which some tick is held.
    pub fn plants_with_ticks(&self) -> BTreeSet<&str> {
        self.enrolled_plants().filter(|it| !self.tips(it.id()).is_empty()).map(|it| it.name()).collect()
    }

    /// The last declaration on each branch of a plant's chain, the highest last: its seal, and its lists of keepers, the
    /// newest last.
    pub fn declarations(&self, plant: WriterId) -> impl Iterator<Item = (Tip, &[Keepers])> {
        let first = Tip { number: SealNumber(0), id: SealId([0; 32]) };
        let declarations = self.state.keepers.range((plant, first)..).take_while(move |((of, _), _)| *of == plant);
        declarations.map(|((_, tip), lists)| (*tip, &lists[..]))
    }

    /// The newest list in the highest of those.
    pub fn keepers(&self, plant: WriterId) -> Option<&[WriterId]> {
        self.declarations(plant).last()?.1.last().map(|list| &list.plants[..])
    }

    /// The first `limit` witnesses, in log order, that name a seal of `writer` numbered `from` or higher. Each of
    /// them covers the seals before the one that it names, on that branch.
    pub fn witnesses(&self, writer: WriterId, from: SealNumber, limit: usize) -> Result<Vec<Witnessed>> {
        let mut rows = self.rows(Topic::Witness, &writer.0, from.0..=MAX_NUMBER, LogPosition(0))?;
        rows.retain(|row| row.print() == self.keys().print(&writer.0));
        rows.dedup_by_key(|row| (row.position(), row.item()));
        let mut found = self.old_witnesses(writer, from, limit)?;
        for row in rows.iter().take(limit - found.len()) {
            if let (Item::Witness(witness), Some(seal)) = (self.item(spot(row))?, self.seal_at(row.position())?) {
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
