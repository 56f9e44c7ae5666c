//! Writing one era. Its objects follow from the manifest before it, its packs in their order, and its shape.

use crate::block::{BlockRef, ObjectWriter};
use crate::eras::adopted_order;
use crate::manifest::{Content, Span};
use crate::original::{Original, Pattern};
use crate::plans::PlansFields;
use crate::rows::{self, EraRow, ORDER_KEY_BYTES, PageRow, key, lane_key, topic};
use crate::table::{self, TableWriter};
use crate::terms::{Indexing, Terms};
use crate::volume::Packs;
use crate::{
    Archive, Blocks, BookRun, Eras, Error, Heads, ItemAt, Manifest, PackAt, Page, Result, Shape, Standing, book, names,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Domain, FleetId, Item, Nonce, Pack, Witness, WriterId, compact};

/// This many spans of one size become one.
const FAN_IN: usize = 8;
/// Each merge goes this many times as fast as rows come, so it ends within about two further spans.
const MERGE_PACE: u64 = 4;
/// A page is kept this far within what the compact form takes, which leaves room for the largest run behind it.
const PAGE_BYTES_MAX: u32 = 4 << 20;
/// One wrong answer from a place does not show that a plan is lost.
const PLAN_TRIES: u32 = 4;

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// It keeps the era's runs in memory until the end. After an error it must be dropped: what it wrote harms nothing.
pub struct EraWriter<'a> {
    archive: Archive,
    fleet: FleetId,
    previous: Option<&'a Manifest>,
    original: Option<Original>,
    is_of_first_format: bool,
    shape: Shape,
    next: PackAt,
    /// The packs of the volume's block that is being filled.
    suffix: Vec<u8>,
    /// Each block with its first and last pack.
    volume: ObjectWriter<(u32, u32)>,
    runs: Vec<BookRun>,
    plans: PlansFields,
    adopted: BTreeSet<Nonce>,
    block_start: u32,
    directory: Rows,
    side_table: Rows,
    /// The last seal number so far, by the key of its branch, and the highest that is witnessed, by that of its writer.
    highest: BTreeMap<Vec<u8>, u64>,
}

impl<'a> EraWriter<'a> {
    pub fn new(archive: &Archive, fleet: FleetId, previous: Option<&'a Manifest>, shape: Shape) -> Self {
        assert!(previous.is_none_or(|previous| previous.fleet() == fleet), "an archive is one fleet's");
        let (suffix, runs, directory, side_table, highest) = Default::default();
        let (next, volume) =
            (PackAt { era: previous.map_or(0, Manifest::era) + 1, index: 0 }, ObjectWriter::new(Pattern::default()));
        let block_start = 0;
        EraWriter {
            archive: archive.noting(),
            fleet,
            previous,
            original: None,
            is_of_first_format: false,
            shape,
            next,
            suffix,
            volume,
            runs,
            plans: PlansFields::default(),
            adopted: BTreeSet::new(),
            block_start,
            directory,
            side_table,
            highest,
        }
    }

    /// For an era with the shape and the format of `model`, of which it reads nothing.
    pub fn like(archive: &Archive, previous: Option<&'a Manifest>, model: &Manifest) -> Self {
        let writer = EraWriter::new(archive, model.fleet(), previous, model.shape());
        EraWriter { is_of_first_format: model.adopted.is_none(), ..writer }
    }

    /// For writing `original` again. If its packs give the same content, they then give the very same objects, even if the
    /// build that wrote it compressed differently.
    pub fn again(archive: &Archive, previous: Option<&'a Manifest>, original: &Manifest) -> Result<Self> {
        let writer = EraWriter::like(archive, previous, original);
        let original = Original::new(archive, original);
        Ok(EraWriter { volume: ObjectWriter::new(original.volume()?), original: Some(original), ..writer })
    }

    /// `root` is that of the same table in the original.
    fn table(&self, root: Option<BlockRef>) -> Result<TableWriter<'_>> {
        let patterns = self.original.as_ref().zip(root).map(|(original, root)| original.table(root));
        Ok(TableWriter::new(&self.archive, self.shape, patterns.transpose()?.unwrap_or_default()))
    }

    /// One of the two tables of the span that ends with this era.
    fn table_of_span(&self, eras: [u32; 2], root: fn(Span) -> BlockRef) -> Result<TableWriter<'_>> {
        self.table(self.original.as_ref().and_then(|original| original.span(eras)).map(root))
    }

    /// Adds a verified pack whose causes have been added or are in earlier eras. If it is sealed, `branch` is the one that
    /// it lies on in its writer's chain, as the [`Standing`] will number them.
    pub fn push(&mut self, pack: &Pack, branch: u16) -> Result<()> {
        let (at, sealer) = (self.next, pack.seal().map(|seal| seal.writer).zip(pack.tip()));
        if let Some((writer, tip)) = sealer {
            let prefix = key(topic::SEAL, &[&writer.0, &branch.to_be_bytes()]);
            self.side_table.insert([&prefix[..], &tip.number.0.to_be_bytes()].concat(), (tip.id, at.index).to_cbor());
            self.highest.insert(prefix, tip.number.0);
        }
        let mut index = 0;
        for frame in (0..pack.head().spans().len()).map(|frame| pack.frame(frame)) {
            let frame = frame?;
            while frame.has(index) {
                let (item, at) = (frame.item(index)?, ItemAt { pack: at, item: index });
                self.note(&item, at);
                let is_adopted = matches!(item, Item::Foreign { .. });
                if let Some(run) = item.into_run() {
                    let sealer = sealer.ok_or(Error::NotAnEra("a run is in no sealed pack"))?;
                    let proof = pack.head().proof(&frame, index).map(Box::new);
                    self.runs.push(BookRun { at, run, proof, adopter: is_adopted.then_some(sealer) });
                }
                index += 1;
            }
        }
        self.next.index = at.index.checked_add(1).ok_or(Error::NotAnEra("it has too many"))?;
        pack.append_to(&mut self.suffix);
        if self.suffix.len() < self.shape.volume_block_bytes.min(PAGE_BYTES_MAX) as usize {
            return Ok(());
        }
        self.close_volume(self.shape.object_bytes)
    }

    fn note(&mut self, item: &Item, at: ItemAt) {
        if let Some(order) = item.run().and_then(|run| run.summary().key) {
            self.side_table.insert(key(topic::ORDER, &[&order.0[..ORDER_KEY_BYTES], &at.key()]), Vec::new());
        }
        self.adopted.extend(adopted_order(item));
        let mut first_copy = |topic, id: [u8; 32]| _ = self.directory.entry(key(topic, &[&id])).or_insert(at.to_cbor());
        match item {
            Item::Plan(bytes) => {
                first_copy(topic::PLAN, Domain::Plan.hash(bytes));
                self.plans.add(bytes);
            }
            Item::Photo(bytes) => first_copy(topic::PHOTO, Domain::Photo.hash(bytes)),
            Item::Foreign { run, .. } => {
                self.directory.insert(key(topic::ADOPTION, &[&run.writer().0, &at.key()]), Vec::new());
            }
            Item::Witness(Witness::Suffix { writer, tip, .. }) => self.note_witness(writer, tip.number.0, at),
            Item::Witness(Witness::History { tips, .. }) => {
                tips.iter().for_each(|(writer, tip)| self.note_witness(writer, tip.number.0, at));
            }
            Item::Run(_) | Item::Enrolment(_) | Item::Keepers(_) | Item::Decree(_) => {}
        }
    }

    fn note_witness(&mut self, writer: &WriterId, number: u64, at: ItemAt) {
        self.side_table.insert(key(topic::WITNESS, &[&writer.0, &number.to_be_bytes(), &at.key()]), Vec::new());
        let highest = self.highest.entry(key(topic::WITNESS, &[&writer.0])).or_default();
        *highest = number.max(*highest);
    }

    /// Ends the volume's block, and its object if that has this many bytes.
    fn close_volume(&mut self, object_bytes: u32) -> Result<()> {
        if !self.suffix.is_empty() {
            let first = std::mem::replace(&mut self.block_start, self.next.index);
            self.volume.push((first, self.next.index - 1), Packs::block(&std::mem::take(&mut self.suffix)))?;
        }
        for ((first, last), block) in self.volume.close(object_bytes, &self.archive)? {
            self.side_table.insert(key(topic::VOLUME, &[&last.to_be_bytes()]), (first, block).to_cbor());
        }
        Ok(())
    }

    /// Writes the book, and returns its name set and its terms.
    fn write_book(&mut self) -> Result<(BlockRef, Terms)> {
        let mut runs = std::mem::take(&mut self.runs);
        runs.sort_unstable_by(|a, b| (a.run.part(), a.at).cmp(&(b.run.part(), b.at)));
        let pattern = self.original.as_ref().map(Original::book).transpose()?.unwrap_or_default();
        let (mut rest, mut object) = (&runs[..], ObjectWriter::new(pattern));
        while !rest.is_empty() {
            let mut room_bytes = Some(self.shape.page_bytes.min(PAGE_BYTES_MAX) as usize);
            let fitting = rest.iter().take(compact::CHUNK_RUNS_MAX).take_while(|run| {
                let has_room = room_bytes.is_some();
                room_bytes = room_bytes.and_then(|left| left.checked_sub(book::raw_bytes(run)));
                has_room
            });
            let count = fitting.count();
            let page = rest.split_off(..count).expect("they were counted");
            object.push(page, Page::block(page, self.fleet)?)?;
            let object_bytes = if rest.is_empty() { 0 } else { self.shape.object_bytes };
            object.close(object_bytes, &self.archive)?.into_iter().for_each(|(runs, page)| self.note_page(runs, page));
        }
        for lane in lanes(&runs) {
            let parents = BTreeSet::from_iter(lane.iter().flat_map(|it| it.run.parents()));
            let heads = Heads::among(lane.iter().map(|it| it.run.last()).filter(|end| !parents.contains(end)));
            let heads = heads.expect("nothing builds on the highest end").ends().to_vec();
            self.directory.insert(lane_key(lane[0].run.part()), heads.to_cbor());
        }
        let names = names::rows(lanes(&runs).map(|lane| lane[0].run.part()));
        let terms = self.terms(&runs)?;
        Ok((self.table_of_span([self.next.era; 2], |span| span.names)?.write(names)?, terms))
    }

    /// A lost plan must not stop all later eras. So an era says which plans its writer could not read, and whoever writes it
    /// again leaves out just those.
    fn terms(&mut self, runs: &[BookRun]) -> Result<Terms> {
        let mut cited = BTreeSet::from_iter(runs.iter().flat_map(|it| &it.run.summary().plans).copied());
        let mut sought = self.plans.lacking(&cited);
        if let Some(original) = &self.original {
            let Some(unread) = original.unread_plans()? else { return Ok(Terms::of(lanes(runs), Indexing::Exact)) };
            sought.retain(|plan| unread.binary_search(plan).is_err());
        } else if self.is_of_first_format {
            return Ok(Terms::of(lanes(runs), Indexing::Exact));
        }
        let mut fetch = || self.previous.map_or(Ok(()), |previous| self.plans.fetch(&self.archive, previous, &sought));
        let fetched = (1..PLAN_TRIES).fold(fetch(), |fetched, _| fetched.or_else(|_| fetch()));
        if self.original.is_some() {
            fetched?
        } else {
            _ = Error::unless_lost(fetched)?
        }
        cited.retain(|plan| self.plans.get(*plan).is_none());
        if !cited.is_empty() {
            let key = key(topic::UNREAD_PLANS, &[&self.next.era.to_be_bytes()]);
            self.directory.insert(key, Vec::from_iter(cited).to_cbor());
        }
        let earlier = self.previous.iter().flat_map(|previous| &previous.content.spans).map(|span| span.directory);
        self.directory.insert(vec![topic::OLD_DIRECTORIES], Vec::from_iter(earlier).to_cbor());
        Ok(Terms::of(lanes(runs), Indexing::Plain(&|plan| self.plans.get(plan))))
    }

    fn note_page(&mut self, runs: &[BookRun], page: BlockRef) {
        for lane in lanes(runs) {
            let lowest = lane.iter().map(|it| it.run.first_height()).min().expect("a lane has a run");
            let highest = lane.iter().map(|it| it.run.last().height).max().expect("a lane has a run");
            let key = [&lane_key(lane[0].run.part())[..], &lane[lane.len() - 1].at.key()].concat();
            let plans =
                BTreeSet::from_iter(lane.iter().flat_map(|it| &it.run.summary().plans)).into_iter().copied().collect();
            self.directory.insert(key, PageRow { lowest, highest, page, plans }.to_cbor());
        }
    }

    /// None for an era that is written again in the first format.
    fn adopted_orders(&self) -> Result<Option<Vec<Nonce>>> {
        if self.is_of_first_format {
            return Ok(None);
        }
        let (blocks, mut nonces) = (Arc::new(Blocks::new(self.fleet, 0, 0)), self.adopted.clone());
        if let Some(earlier) = self.previous.map(|previous| Eras::new(previous.clone(), blocks.clone())) {
            nonces.extend(blocks.warm(&self.archive, || earlier.adopted_orders(None))?.iter());
        }
        Ok(Some(Vec::from_iter(nonces)))
    }

    /// Returns once enough places have given back each new object. `standing` is as of the last pack.
    pub fn finish(mut self, standing: Standing) -> Result<Manifest> {
        let (archive, shape, PackAt { era, index: packs }) = (&self.archive.clone(), self.shape, self.next);
        if packs == 0 {
            return Err(Error::NotAnEra("none of them is new"));
        }
        self.close_volume(0)?;
        let adopted = self.adopted_orders()?;
        let (names, terms) = self.write_book()?;
        let (rows, root) = (std::mem::take(&mut self.side_table), self.original.as_ref().map(Original::side_table));
        let side_table = self.table(root.transpose()?)?.write(rows)?;
        let previous = self.previous.map(Manifest::id);
        self.directory.insert(key(topic::ERA, &[&era.to_be_bytes()]), EraRow { side_table, packs, previous }.to_cbor());
        for (prefix, number) in &self.highest {
            self.directory.insert([&prefix[..], &number.to_be_bytes(), &era.to_be_bytes()].concat(), Vec::new());
        }
        let (rows, mut added_bytes) = (std::mem::take(&mut self.directory).into_iter().chain(terms.rows()), 0);
        let rows = rows.inspect(|(key, value)| added_bytes += (key.len() + value.len()) as u64);
        let directory = self.table_of_span([era; 2], |span| span.directory)?.write(rows)?;
        let mut spans = self.previous.map_or(Vec::new(), |previous| previous.content.spans.clone());
        spans.push(Span { first_era: era, last_era: era, directory, names });
        let merging = self.merge_spans(&mut spans, (MERGE_PACE * added_bytes).max(shape.object_bytes.into()))?;
        let (fleet, objects) = (self.fleet, archive.written());
        let manifest =
            Manifest::new(Content { fleet, era, previous, shape, spans, merging, standing, objects }, adopted);
        let manifest = self.original.iter().fold(manifest, |own, original| original.manifest(own));
        archive.put(manifest.bytes().clone())?;
        Ok(manifest)
    }

    /// Eight spans of one size are merged once a ninth comes, so the newest eras, which most look-ups need, stay in small
    /// tables. Each era takes each merge `step_bytes` further, so none takes long at any age. It gives those that are unfinished.
    fn merge_spans(&self, spans: &mut Vec<Span>, step_bytes: u64) -> Result<Vec<Span>> {
        let (eras, mut merging, mut least) = (|span: &Span| span.last_era - span.first_era, Vec::new(), 0);
        let begun = self.previous.map_or(&[][..], |previous| &previous.content.merging);
        while let Some(size) = spans.iter().map(eras).filter(|size| *size >= least).min() {
            least = size + 1;
            let first = spans.partition_point(|span| eras(span) > size);
            if spans.get(first + FAN_IN).is_none_or(|ninth| eras(ninth) != size) {
                continue;
            }
            let inputs = &spans[first..first + FAN_IN];
            let (first_era, last_era) = (inputs[0].first_era, inputs[FAN_IN - 1].last_era);
            let so_far = begun.iter().find(|span| (span.first_era, span.last_era) == (first_era, last_era));
            let step = |root: fn(Span) -> BlockRef, combine: table::Combine| {
                let writer = self.table_of_span([first_era, last_era], root)?;
                let writer = so_far.iter().try_fold(writer, |writer, span| writer.resume(root(**span)))?;
                table::merge(writer, inputs.iter().copied().map(root), combine, step_bytes)
            };
            let (directory, has_all_rows) = step(|it| it.directory, rows::combine)?;
            let (names, has_all_names) = step(|it| it.names, names::union)?;
            let merged = Span { first_era, last_era, directory, names };
            match has_all_rows && has_all_names {
                true => drop(spans.splice(first..first + FAN_IN, [merged])),
                false => merging.insert(0, merged),
            }
        }
        Ok(merging)
    }
}

fn lanes(runs: &[BookRun]) -> impl Iterator<Item = &[BookRun]> {
    runs.chunk_by(|a, b| a.run.part() == b.run.part())
}
