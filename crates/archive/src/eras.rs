//! Looking things up in an era and all before it. No call waits for a place: each gives [`Cold`](crate::Cold) instead.

use crate::block::BlockRef;
use crate::cold::{self, ColdBlock, Use};
use crate::lane_reading::Row;
use crate::lane_row::PageRow;
use crate::manifest::Span;
use crate::memo::{Found, Memo};
use crate::names::{Name, Serials};
use crate::rows::{self, EraRow, ORDER_KEY_BYTES, key, lane_key, topic};
use crate::table::Table;
use crate::terms::{self, ANY_PART, Term, TermKind};
use crate::{Blocks, Chain, Error, Heads, ItemAt, Manifest, PackAt, Result, gather};
use bytes::Bytes;
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Hash, Item, KeyId, Nonce, Pack, PhotoId, PlanId, SealId, SealNumber, Tip, WriterId};

#[derive(Clone)]
pub struct Eras {
    manifest: Manifest,
    blocks: Arc<Blocks>,
    memos: Arc<Memos>,
}

/// A lane's pages in order, each after the place of its last run there.
type PageRows = Vec<(ItemAt, PageRow)>;

struct Memos {
    /// Of all name sets together, by a row's key.
    serials: Memo<Serials>,
    plans: Memo<Option<ItemAt>>,
    /// These two are by part.
    heads: Memo<Option<Heads>>,
    pages: Memo<PageRows>,
}

/// One table names what another lacks.
fn inconsistent() -> Error {
    Error::Format("its tables do not agree".to_owned())
}

/// The nonce of the order that an item adopts.
pub(crate) fn adopted_order(item: &Item) -> Option<Nonce> {
    let Item::Foreign { run, .. } = item else { return None };
    run.summary().key.map(|_| run.header().nonce)
}

fn flattened<T>(found: Vec<impl IntoIterator<Item = T>>) -> Vec<T> {
    found.into_iter().flatten().collect()
}

/// The rows under a lane's key in one directory. The row of its heads gives none.
pub(crate) fn lane_rows(directory: Table<'_>, key: &[u8]) -> Result<Vec<Option<(ItemAt, PageRow)>>> {
    let page = |rest: &[u8], row: &[u8]| match rest.is_empty() {
        true => Ok(None),
        false => Ok(Some((ItemAt::ending(rest)?, PageRow::from_cbor(row)?))),
    };
    directory.all((key, &[]), &page)
}

pub(crate) fn blocks_of<'a>(rows: impl Iterator<Item = &'a (ItemAt, PageRow)>) -> Vec<(ColdBlock, Vec<PlanId>)> {
    rows.flat_map(|(_, row)| row.blocks().map(|block| (block, row.plans.clone()))).collect()
}

fn era_in(key: &[u8], _: &[u8]) -> Result<u32> {
    rows::ending(key).map(u32::from_be_bytes)
}

fn item_in(key: &[u8], _: &[u8]) -> Result<ItemAt> {
    ItemAt::ending(key)
}

impl Eras {
    pub fn new(manifest: Manifest, blocks: Arc<Blocks>) -> Eras {
        let [name_bytes, other_bytes] = blocks.memo_bytes;
        let memos = Memos {
            serials: Memo::new(name_bytes),
            plans: Memo::new(name_bytes),
            heads: Memo::new(other_bytes),
            pages: Memo::new(other_bytes),
        };
        Eras { manifest, blocks, memos: memos.into() }
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub(crate) fn blocks(&self) -> &Blocks {
        &self.blocks
    }

    pub(crate) fn spans(&self) -> &[Span] {
        &self.manifest.content.spans
    }

    pub(crate) fn table<'a>(&'a self, root: &'a BlockRef) -> Table<'a> {
        Table { blocks: &self.blocks, root, used: Use::Other }
    }

    pub(crate) fn name_set<'a>(&'a self, span: &'a Span) -> Table<'a> {
        Table { blocks: &self.blocks, root: &span.names, used: Use::Names }
    }

    fn directories(&self) -> impl Iterator<Item = Table<'_>> {
        self.spans().iter().map(|span| self.table(&span.directory))
    }

    pub(crate) fn directory_of(&self, era: u32) -> Result<Table<'_>> {
        let span = self.spans().iter().find(|span| (span.first_era..=span.last_era).contains(&era));
        Ok(self.table(&span.ok_or_else(inconsistent)?.directory))
    }

    pub(crate) fn era(&self, era: u32) -> Result<EraRow> {
        let key = key(topic::ERA, &[&era.to_be_bytes()]);
        self.directory_of(era)?.first((&key, &[]), |_, row| Ok(EraRow::from_cbor(row)?))?.ok_or_else(inconsistent)
    }

    /// The id of the manifest of this era or an earlier one.
    pub fn manifest_of(&self, era: u32) -> Result<Option<Hash>> {
        match era.cmp(&self.manifest.era()) {
            Ordering::Greater => Ok(None),
            Ordering::Equal => Ok(Some(self.manifest.id())),
            Ordering::Less if era + 1 == self.manifest.era() => Ok(self.manifest.previous()),
            Ordering::Less => Ok(self.era(era + 1)?.previous),
        }
    }

    /// Cold until the name sets are at hand, the newest first: in memory as far as their cache goes, and then on disk.
    pub fn touch_names(&self) -> Result<()> {
        let (mut memory_bytes, mut disk_bytes) = (self.blocks.kept_name_bytes, self.blocks.stashed_name_bytes);
        let sets = || self.spans().iter().rev().map(|span| self.name_set(span));
        let decoded = sets().map(|set| set.touch(&mut memory_bytes));
        gather(decoded.chain(sets().map(|set| set.touch_stored(&mut disk_bytes)))).map(drop)
    }

    /// Reads each directory whose name set has the part, the oldest first.
    fn in_lane<T>(&self, part: &str, read: impl Fn(Table<'_>, &[u8]) -> Result<Vec<T>>) -> Result<Vec<T>> {
        let name = Name::of(part);
        let found = self.spans().iter().filter_map(|span| {
            match self.name_set(span).first((&name.key, &[]), |_, row| name.is_in(row)) {
                Ok(None | Some(false)) => None,
                named => Some(named.and_then(|_| read(self.table(&span.directory), &lane_key(part)))),
            }
        });
        gather(found).map(flattened)
    }

    /// None if the archive has no run of this part. That reads no page.
    pub fn heads(&self, part: &str) -> Result<Option<Heads>> {
        if !self.may_have(part)? {
            return Ok(None);
        }
        let read =
            |table: Table<'_>, key: &[u8]| Ok(Vec::from_iter(table.first((key, &[]), |_, it| Heads::parse(it))?));
        let found = self.memos.heads.get_or(part.as_bytes(), cold::is_listing(), || {
            let heads = Heads::among(self.in_lane(part, read)?.iter().flat_map(|heads| heads.ends().iter().copied()));
            Ok((heads.clone(), heads.map_or(0, |heads| size_of_val(heads.ends()))))
        });
        Ok(found?.value.clone())
    }

    /// It may be none if there are none.
    pub(crate) fn page_rows(&self, part: &str) -> Result<Option<Arc<Found<PageRows>>>> {
        let find = || {
            let rows = self.in_lane(part, lane_rows).map(flattened)?;
            let plans_bytes: usize = rows.iter().map(|(_, row)| size_of_val(&row.plans[..])).sum();
            let size_bytes = rows.capacity() * size_of::<(ItemAt, PageRow)>() + plans_bytes;
            Ok((rows, size_bytes))
        };
        (cold::is_listing() || self.may_have(part)?)
            .then(|| self.memos.pages.get_or(part.as_bytes(), cold::is_listing(), find))
            .transpose()
    }

    /// False if the archive has no run of this part. It reads only the name sets.
    pub fn may_have(&self, part: &str) -> Result<bool> {
        let name = Name::of(part);
        let found = self.memos.serials.get_or(&name.key, false, || {
            let mut serials = Serials::default();
            gather(self.spans().iter().map(|it| self.name_set(it).first((&name.key, &[]), |_, row| serials.add(row))))?;
            let size_bytes = serials.size_bytes();
            Ok((serials, size_bytes))
        });
        Ok(found?.value.has(&name))
    }

    /// The blocks that have a lane, each with the plans that the lane cites there. It reads none of them.
    pub fn pages(&self, part: &str) -> Result<Vec<(ColdBlock, Vec<PlanId>)>> {
        Ok(blocks_of(self.page_rows(part)?.iter().flat_map(|all| &all.value)))
    }

    /// The first `limit` parts from the name `from` on that have one of these terms. It may leave out those that got it
    /// no later than the era `after`.
    pub fn parts(&self, terms: &[Term], from: &str, after: u32, limit: usize) -> Result<BTreeSet<String>> {
        let spans = self.spans().iter().filter(|span| span.last_era > after);
        let mut sought = Vec::from_iter(spans.flat_map(|span| terms.iter().map(|term| (span.directory, *term))));
        if terms.contains(&TermKind::AnyField.term("")) {
            sought.extend(self.exact_directories()?.into_iter().map(|directory| (directory, ANY_PART)));
        }
        let lists = sought.iter().map(|(directory, term)| {
            let mut names = Vec::new();
            self.table(directory).some((&terms::prefix(*term), from.as_bytes()), limit, &mut names).map(|()| names)
        });
        let names = BTreeSet::from_iter(flattened(gather(lists)?)).into_iter().take(limit);
        names.map(|name| String::from_utf8(name).map_err(|_| inconsistent())).collect()
    }

    /// The directories of just the eras whose terms are [exact](crate::Indexing::Exact), even if those have been merged with later
    /// ones. Any part in them may have any field.
    fn exact_directories(&self) -> Result<Vec<BlockRef>> {
        let find = |table: Table<'_>| table.first((&[topic::OLD_DIRECTORIES], &[]), |_, row| Ok(Vec::from_cbor(row)?));
        let first = self.directories().find_map(|table| find(table).transpose());
        first.unwrap_or_else(|| Ok(self.spans().iter().map(|span| span.directory).collect()))
    }

    /// [Lists](crate::listing) the blocks that say where lanes are, the newest first, as far as they fit in `room_bytes`. With those
    /// at hand, a lane takes one round trip.
    pub fn list_lane_rows(&self, mut room_bytes: u64) -> Result<()> {
        let prefixes = [crate::strikes::prefix(), vec![topic::LANE]];
        let tables = self.spans().iter().rev().flat_map(|span| prefixes.iter().map(|prefix| (&span.directory, prefix)));
        gather(tables.map(|(root, prefix)| self.table(root).list(prefix, &mut room_bytes))).map(drop)
    }

    /// False if no era up to this one has a run of the part. It reads only the name sets.
    pub fn may_have_by(&self, part: &str, era: u32) -> Result<bool> {
        if era == 0 || !self.may_have(part)? {
            return Ok(false);
        }
        let (name, spans) = (Name::of(part), self.spans().iter().take_while(|span| span.first_era <= era));
        let named = gather(spans.map(|span| self.name_set(span).first((&name.key, &[]), |_, row| name.is_in(row))))?;
        Ok(named.contains(&Some(true)))
    }

    /// Cold until it can tell whether it has any plan, as far as each directory has at most `limit`.
    pub fn touch_plans(&self, limit: usize) -> Result<()> {
        gather(self.directories().map(|table| table.some((&[topic::PLAN], &[]), limit, &mut Vec::new()))).map(drop)
    }

    /// One of the `rows` that a part's lane has.
    pub(crate) fn row<'a>(&self, part: &'a str, rows: usize, last: ItemAt, row: &'a PageRow) -> Row<'a> {
        Row { part, last, row, is_of_long_lane: rows > self.blocks.short_lane_pages }
    }

    /// Reads the first row of a part's lane that ends at this place or later, if its era has one.
    pub(crate) fn with_row<T>(
        &self,
        part: &str,
        at: ItemAt,
        read: impl FnOnce(Row<'_>) -> Result<T>,
    ) -> Result<Option<T>> {
        if let Some(Found { value: rows, .. }) = self.memos.pages.get(part.as_bytes()).as_deref() {
            let row = rows.get(rows.partition_point(|(last, _)| *last < at));
            return row.map(|(last, row)| read(self.row(part, rows.len(), *last, row))).transpose();
        }
        let read = |rest: &[u8], row: &[u8]| read(self.row(part, 1, ItemAt::ending(rest)?, &PageRow::from_cbor(row)?));
        self.directory_of(at.pack.era)?.first((&lane_key(part), &at.key()), read)
    }

    pub fn chain(&self, writer: WriterId) -> Option<&Chain> {
        let chains = &self.manifest.standing().chains;
        Some(&chains[chains.binary_search_by_key(&writer, |(writer, _)| *writer).ok()?].1)
    }

    /// The seal with this number on a branch of the archive's own [chain](Eras::chain), which must have one.
    pub fn seal(&self, writer: WriterId, branch: usize, number: SealNumber) -> Result<(Tip, PackAt)> {
        let (prefix, from) = (key(topic::SEAL, &[&writer.0, &(branch as u16).to_be_bytes()]), number.0.to_be_bytes());
        // The first era that reaches the number has it.
        let eras = flattened(gather(self.directories().map(|table| table.first((&prefix, &from), era_in)))?);
        let era = *eras.first().ok_or_else(inconsistent)?;
        let read = |_: &[u8], row: &[u8]| Ok(<(SealId, u32)>::from_cbor(row)?);
        let found = self.table(&self.era(era)?.side_table).first((&[&prefix[..], &from].concat(), &[]), read)?;
        found.map(|(id, index)| (Tip { number, id }, PackAt { era, index })).ok_or_else(inconsistent)
    }

    /// The eras that have the seals with these numbers on the way to the tip of one of the archive's branches.
    pub fn sealing_eras(&self, writer: WriterId, branch: usize, numbers: RangeInclusive<u64>) -> Result<Vec<u32>> {
        let (chain, mut next, mut eras) = (self.chain(writer).ok_or_else(inconsistent)?, *numbers.start(), Vec::new());
        while next <= *numbers.end() {
            let on = chain.ancestor_branch(branch, SealNumber(next));
            let prefix = key(topic::SEAL, &[&writer.0, &(on as u16).to_be_bytes()]);
            let read = |key: &[u8], _: &[u8]| {
                Ok((u64::from_be_bytes(*key.first_chunk().ok_or_else(inconsistent)?), era_in(key, &[])?))
            };
            let rows = gather(self.directories().map(|table| table.first((&prefix, &next.to_be_bytes()), read)))?;
            let (last, era) = rows.into_iter().flatten().next().ok_or_else(inconsistent)?;
            eras.push(era);
            // The way may leave this branch before the era does.
            let forks = chain.branches.iter().map(|it| it.first.0).filter(|first| *first > next);
            next = forks.fold(last + 1, u64::min);
        }
        Ok(eras)
    }

    /// The branch and the pack of a seal, if the archive has it. One past every tip is never cold.
    pub fn find_seal(&self, writer: WriterId, tip: Tip) -> Result<Option<(usize, PackAt)>> {
        let branches = self.chain(writer).into_iter().flat_map(|chain| chain.branches.iter().enumerate());
        let branches = branches.filter(|(_, branch)| (branch.first..=branch.tip.number).contains(&tip.number));
        let seals =
            gather(branches.map(|(branch, _)| Ok::<_, Error>((branch, self.seal(writer, branch, tip.number)?))))?;
        Ok(seals.into_iter().find(|(_, (found, _))| *found == tip).map(|(branch, (_, at))| (branch, at)))
    }

    /// How many packs one of the eras has.
    pub fn packs_in(&self, era: u32) -> Result<u32> {
        Ok(self.era(era)?.packs)
    }

    /// The blocks of an era's volume, in their order.
    pub(crate) fn volume(&self, era: u32) -> Result<Vec<BlockRef>> {
        let block = |_: &[u8], row: &[u8]| Ok(<(u32, BlockRef)>::from_cbor(row)?.1);
        self.table(&self.era(era)?.side_table).all((&[topic::VOLUME], &[]), &block)
    }

    pub fn pack(&self, at: PackAt) -> Result<Bytes> {
        let read = |_: &[u8], row: &[u8]| {
            let (first, block) = <(u32, BlockRef)>::from_cbor(row)?;
            let block = self.blocks.get(&block, Use::Other)?;
            Ok(block.packs()?.0.get(at.index.wrapping_sub(first) as usize).cloned())
        };
        let found = self.table(&self.era(at.era)?.side_table).first((&[topic::VOLUME], &at.index.to_be_bytes()), read);
        found?.flatten().ok_or_else(inconsistent)
    }

    fn first_copy(&self, topic: u8, id: &[u8; 32]) -> Result<Option<ItemAt>> {
        let find = |table: Table<'_>| table.first((&key(topic, &[id]), &[]), |_, at| Ok(ItemAt::from_cbor(at)?));
        Ok(gather(self.directories().map(find))?.into_iter().flatten().next())
    }

    pub fn plan(&self, id: PlanId) -> Result<Option<ItemAt>> {
        let find = || Ok((self.first_copy(topic::PLAN, &id.0)?, 0));
        Ok(self.memos.plans.get_or(&id.0, cold::is_listing(), find)?.value)
    }

    pub fn photo(&self, id: PhotoId) -> Result<Option<ItemAt>> {
        self.first_copy(topic::PHOTO, &id.0)
    }

    /// The runs of `writer` that plants have adopted, in the archive's order.
    pub fn adoptions(&self, writer: WriterId) -> Result<Vec<ItemAt>> {
        let prefix = key(topic::ADOPTION, &[&writer.0]);
        gather(self.directories().map(|table| table.all((&prefix, &[]), &item_in))).map(flattened)
    }

    /// The nonces of all adopted orders, ascending, or at least of those that one plant wrote. It is cold only under a manifest
    /// of the first format.
    pub fn adopted_orders(&self, of: Option<WriterId>) -> Result<Arc<Vec<Nonce>>> {
        if let Some(listed) = &self.manifest.adopted {
            return Ok(listed.clone());
        }
        self.read_adopted_orders(of)
    }

    /// Cold until the adopted runs of any writer can be read.
    pub fn touch_adoptions(&self) -> Result<()> {
        self.read_adopted_orders(None).map(drop)
    }

    fn read_adopted_orders(&self, of: Option<WriterId>) -> Result<Arc<Vec<Nonce>>> {
        let prefix = of.map_or(vec![topic::ADOPTION], |writer| key(topic::ADOPTION, &[&writer.0]));
        let runs = flattened(gather(self.directories().map(|table| table.all((&prefix, &[]), &item_in)))?);
        let mut nonces = BTreeSet::new();
        for pack in gather(BTreeSet::from_iter(runs.iter().map(|it| it.pack)).into_iter().map(|at| self.pack(at)))? {
            nonces.extend(Pack::parse(pack, self.manifest.fleet())?.items()?.iter().filter_map(adopted_order));
        }
        Ok(Arc::new(Vec::from_iter(nonces)))
    }

    /// The runs of one era that may be under this key, in the archive's order.
    pub fn orders(&self, era: u32, order: KeyId) -> Result<Vec<ItemAt>> {
        let prefix = key(topic::ORDER, &[&order.0[..ORDER_KEY_BYTES]]);
        self.table(&self.era(era)?.side_table).all((&prefix, &[]), &item_in)
    }

    /// What `read` makes of the start of each order's key id in one era, ascending. An order comes once for each of its runs.
    pub(crate) fn order_keys<T>(&self, era: u32, read: impl Fn(&[u8]) -> T) -> Result<Vec<T>> {
        self.table(&self.era(era)?.side_table).all((&[topic::ORDER], &[]), &|key, _| Ok(read(key)))
    }

    /// The eras that have a witness of a seal of `writer` numbered `from` or higher, in ascending order.
    pub fn witnessing_eras(&self, writer: WriterId, from: SealNumber) -> Result<Vec<u32>> {
        let (prefix, from) = (key(topic::WITNESS, &[&writer.0]), from.0.to_be_bytes());
        let mut eras = flattened(gather(self.directories().map(|table| table.all((&prefix, &from), &era_in)))?);
        eras.sort_unstable();
        Ok(eras)
    }

    /// Those witnesses in one era, in the archive's order.
    pub fn witnesses(&self, era: u32, writer: WriterId, from: SealNumber) -> Result<Vec<ItemAt>> {
        let prefix = key(topic::WITNESS, &[&writer.0]);
        let mut found = self.table(&self.era(era)?.side_table).all((&prefix, &from.0.to_be_bytes()), &item_in)?;
        found.sort_unstable();
        found.dedup();
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::manifest::Content;
    use crate::names::{self, ROW_SERIALS};
    use crate::table::TableWriter;
    use crate::{Archive, Format, MemoryPlace, Shape};

    #[test]
    fn a_million_new_serial_numbers_cause_no_fetch_against_a_billion_old_ones() {
        const OLD: u64 = 1_000_000_000;
        let (place, shape) = (Arc::new(MemoryPlace::new(1)), Shape::default());
        let (archive, part) = (Archive::new(vec![place.clone()]), |serial: u64| format!("SN-{serial:010}"));
        let row = |first| (Name::of(&part(first)).key, names::row(vec![(0, ROW_SERIALS.min(OLD - first) as u32)]));
        let names = TableWriter::new(&archive, (shape, Format::Second), Vec::new())
            .write((0..OLD).step_by(ROW_SERIALS as usize).map(row))
            .unwrap();
        let directory = TableWriter::new(&archive, (shape, Format::Second), Vec::new()).finish().unwrap();
        let (spans, (fleet, standing)) = (vec![Span { first_era: 1, last_era: 1, directory, names }], <_>::default());
        let objects = Default::default();
        let manifest = Manifest::new(
            Content { fleet, era: 1, previous: None, shape, spans, merging: Vec::new(), standing, objects },
            Format::Second,
            Vec::new(),
            Vec::new(),
        );
        let blocks = Arc::new(Blocks::new(fleet, 32 << 20, 0));
        let eras = Eras::new(manifest, blocks.clone());

        assert!(matches!(eras.heads(&part(OLD)), Err(Error::Cold(_))), "with no name set, no part is known to be new");
        blocks.warm(&archive, || eras.touch_names()).unwrap();
        assert!(place.objects().values().map(Bytes::len).sum::<usize>() < 1 << 20 && place.round_trips() < 20);
        assert!((OLD..OLD + 1_000_000).all(|serial| matches!(eras.heads(&part(serial)), Ok(None))));
        for serial in [0, 4095, 4096, OLD / 2, OLD - 1] {
            assert!(matches!(eras.heads(&part(serial)), Err(Error::Cold(_))), "an old part is looked up");
        }
    }
}
