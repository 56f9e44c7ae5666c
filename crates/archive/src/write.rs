//! Writing one era. Its objects follow from the manifest before it, its packs in their order, and its shape.

use crate::archive::Found;
use crate::block::{BlockRef, ObjectWriter};
use crate::eras::adopted_order;
use crate::lanes::{Home, Lanes, PAGE_BYTES_MAX};
use crate::manifest::{Content, Span};
use crate::original::{Original, Pattern};
use crate::overlap::Begun;
use crate::plans::PlansFields;
use crate::rows::{self, EraRow, ORDER_KEY_BYTES, key, topic};
use crate::shift::Pieces;
use crate::strikes::may_strike;
use crate::table::{self, RowList, Step, TableWriter};
use crate::terms::{Indexing, TermKind};
use crate::volume::Packs;
use crate::{Archive, Blocks, BookRun, Eras, Error, Format, ItemAt, Manifest, PackAt, Result, Shape, Standing, names};
use foldhash::HashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::Law;
use twinlaw_history::{BARE_MARK, Domain, FleetId, Frame, Item, Nonce, Pack, PhotoId, PlanId, Witness, WriterId};

/// This many spans of one size become one.
const FAN_IN: usize = 8;
/// Each merge goes this many times as fast as rows come, so it ends within about two further spans.
const MERGE_PACE: u64 = 4;
/// The patches of a pack are left in the volume if it has at least a page's size, divided by this, before compression.
const SHIFTS_IN_A_PAGE: u32 = 4;
/// About what a run's rows take of a directory as it is stored, with some to spare.
const STORED_BYTES_PER_RUN: u64 = 128;
/// No more is fetched ahead for the tables of one merge. It stays in memory until the era ends.
const MERGE_AHEAD_BYTES_MAX: u64 = 24 << 20;

/// Which plans' lines get terms.
enum PlanTerms {
    /// None do, and fields have [exact](Indexing::Exact) terms.
    Exact,
    /// All that can be read.
    Readable,
    /// All but these, which ascend.
    AllBut(Vec<PlanId>),
}

/// After an error it must be dropped: what it wrote harms nothing.
pub struct EraWriter<'a> {
    archive: Archive,
    fleet: FleetId,
    previous: Option<&'a Manifest>,
    original: Option<Original>,
    format: Format,
    shape: Shape,
    next: PackAt,
    /// The packs of the volume's block that is being filled, and the index of the first.
    suffix: Vec<u8>,
    block_start: u32,
    /// Each block with its first and last pack, and its pieces if it is a shift.
    volume: ObjectWriter<(u32, u32, Option<Pieces>)>,
    /// The head and the frames of each shift, by its index.
    shifts: HashMap<u32, Vec<BlockRef>>,
    lanes: Lanes,
    plans: PlansFields,
    plan_terms: PlanTerms,
    /// What is being fetched for the era's end. No pack is added once either has begun.
    sought_plans: Option<Begun<(PlansFields, Result<()>)>>,
    merged_blocks: Option<Begun<Found>>,
    adopted: BTreeSet<Nonce>,
    /// See [`Manifest::photos`].
    photos: BTreeSet<PhotoId>,
    directory: RowList,
    side_table: RowList,
    /// The last seal number so far on each writer's branch.
    last_seals: BTreeMap<(WriterId, u16), u64>,
    highest_witnessed: BTreeMap<WriterId, u64>,
}

impl<'a> EraWriter<'a> {
    /// The era has this format, or that of the era before if that is later.
    pub fn new(
        archive: &Archive,
        fleet: FleetId,
        previous: Option<&'a Manifest>,
        shape: Shape,
        format: Format,
    ) -> Self {
        assert!(previous.is_none_or(|previous| previous.fleet() == fleet), "an archive is one fleet's");
        // Before format 3, a rollback could bring an earlier format back.
        let format =
            previous.map(Manifest::format).filter(|it| *it >= Format::Third).map_or(format, |it| it.max(format));
        EraWriter {
            archive: archive.noting(None),
            fleet,
            previous,
            original: None,
            format,
            shape: shape.for_format(format),
            next: PackAt { era: previous.map_or(0, Manifest::era) + 1, index: 0 },
            suffix: Vec::new(),
            block_start: 0,
            volume: ObjectWriter::new(Pattern::default()),
            shifts: HashMap::default(),
            lanes: Lanes::default(),
            plans: PlansFields::default(),
            plan_terms: if format == Format::First { PlanTerms::Exact } else { PlanTerms::Readable },
            sought_plans: None,
            merged_blocks: None,
            adopted: BTreeSet::new(),
            photos: BTreeSet::new(),
            directory: RowList::default(),
            side_table: RowList::default(),
            last_seals: BTreeMap::new(),
            highest_witnessed: BTreeMap::new(),
        }
    }

    /// For an era with the shape and the format of `model`, of which it reads nothing.
    pub fn like(archive: &Archive, previous: Option<&'a Manifest>, model: &Manifest) -> Self {
        let writer = EraWriter::new(archive, model.fleet(), previous, model.shape(), model.format());
        EraWriter { shape: model.shape(), ..writer }
    }

    /// For writing `original` again, without reading it. It fails with [`Error::Differs`] rather than write another object. Even
    /// a true era may differ if another build wrote it, and [`EraWriter::again`] then tells.
    pub fn expecting(archive: &Archive, previous: Option<&'a Manifest>, original: &Manifest) -> Self {
        EraWriter { archive: archive.noting(Some(original)), ..EraWriter::like(archive, previous, original) }
    }

    /// For writing `original` again. If its packs give the same content, they then give the very same objects, even if the
    /// build that wrote it compressed differently.
    pub fn again(archive: &Archive, previous: Option<&'a Manifest>, original: &Manifest) -> Result<Self> {
        let writer = EraWriter::like(archive, previous, original);
        let original = Original::new(archive, original);
        let plan_terms = original.unread_plans()?.map_or(PlanTerms::Exact, PlanTerms::AllBut);
        Ok(EraWriter { volume: ObjectWriter::new(original.volume()?), original: Some(original), plan_terms, ..writer })
    }

    /// About how much memory it holds for the packs so far. It keeps that until the end.
    pub fn size_bytes(&self) -> usize {
        self.lanes.size_bytes() + self.directory.size_bytes() + self.side_table.size_bytes()
    }

    /// `root` is that of the same table in the original.
    fn table(&self, root: Option<BlockRef>) -> Result<TableWriter<'_>> {
        let patterns = self.original.as_ref().zip(root).map(|(original, root)| original.table(root));
        Ok(TableWriter::new(&self.archive, (self.shape, self.format), patterns.transpose()?.unwrap_or_default()))
    }

    /// One of the two tables of the span that ends with this era.
    fn table_of_span(&self, eras: [u32; 2], root: fn(Span) -> BlockRef) -> Result<TableWriter<'_>> {
        self.table(self.original.as_ref().and_then(|original| original.span(eras)).map(root))
    }

    /// Adds a verified pack whose causes have been added or are in earlier eras. If it is sealed, `branch` is the one that
    /// it lies on in its writer's chain, as the [`Standing`] will number them.
    pub fn push(&mut self, pack: &Pack, branch: u16) -> Result<()> {
        self.push_visiting(pack, branch, |_, _| {})
    }

    /// The same. It gives each item to `visit`, with its index, so that nobody need decode the pack again.
    pub fn push_visiting(&mut self, pack: &Pack, branch: u16, mut visit: impl FnMut(u32, Item)) -> Result<()> {
        assert!(self.sought_plans.is_none() && self.merged_blocks.is_none(), "the era's packs have ended");
        let (at, sealer) = (self.next, pack.seal().map(|seal| seal.writer).zip(pack.tip()));
        if let Some((writer, tip)) = sealer {
            let key = [&[topic::SEAL][..], &writer.0, &branch.to_be_bytes(), &tip.number.0.to_be_bytes()];
            self.side_table.push(&key, &(tip.id, at.index).to_cbor());
            self.last_seals.insert((writer, branch), tip.number.0);
        }
        let raw_bytes: usize = pack.head().spans().iter().map(|span| span.raw_len).sum();
        let is_large = pack.bytes()[0] != BARE_MARK && raw_bytes >= (self.shape.page_bytes / SHIFTS_IN_A_PAGE) as usize;
        let (may_refer, mut is_shift, mut last_frame) =
            (is_large && self.format >= Format::Third, false, None::<Frame>);
        pack.visit(|index, item| -> Result<()> {
            let at = ItemAt { pack: at, item: index };
            self.note(&item, at);
            if let Some(run) = item.run() {
                let sealer = sealer.ok_or(Error::NotAnEra("a run is in no sealed pack"))?;
                let (is_own, frame) =
                    (matches!(item, Item::Run(_)), pack.head().frame_of(index).expect("it has the item"));
                let home = if may_refer && is_own && run.law() == Law::Merge {
                    is_shift = true;
                    Home::Shift(frame)
                } else {
                    let frame = last_frame.take().filter(|it| it.has(index)).map_or_else(|| pack.frame(frame), Ok)?;
                    let proof = pack.head().proof(last_frame.insert(frame), index);
                    if self.format >= Format::Third {
                        self.lanes.copy(at, sealer, run, &proof)
                    } else {
                        let (proof, holder) = (proof.map(Box::new), (!is_own).then_some(sealer));
                        Home::Compact(BookRun { at, run: run.clone(), proof, holder }.into())
                    }
                };
                let is_exact = matches!(self.plan_terms, PlanTerms::Exact);
                let indexing = if is_exact { Indexing::Exact } else { Indexing::Plain(&|_| None) };
                let are_measurements = self.lanes.add(at, run, home, indexing);
                if self.format >= Format::Third && !are_measurements && may_strike(run.entry_bytes()) {
                    self.lanes.add_term(TermKind::Strike.term(""));
                }
            }
            visit(index, item);
            Ok(())
        })?;
        self.add_to_volume(pack, is_shift)
    }

    fn add_to_volume(&mut self, pack: &Pack, is_shift: bool) -> Result<()> {
        let index = self.next.index;
        if is_shift {
            self.close_volume(self.shape.object_bytes)?;
            let (pieces, block) = Pieces::of(pack);
            self.volume.push((index, index, Some(pieces)), block)?;
        } else {
            pack.append_to(&mut self.suffix);
        }
        self.next.index = index.checked_add(1).ok_or(Error::NotAnEra("it has too many"))?;
        if is_shift || self.suffix.len() >= self.shape.volume_block_bytes.min(PAGE_BYTES_MAX) as usize {
            self.close_volume(self.shape.object_bytes)?;
        }
        Ok(())
    }

    fn note(&mut self, item: &Item, at: ItemAt) {
        if let Some(order) = item.run().and_then(|run| run.summary().key) {
            self.side_table.push(&[&[topic::ORDER], &order.0[..ORDER_KEY_BYTES], &at.key()], &[]);
        }
        self.adopted.extend(adopted_order(item));
        let mut first_copy = |topic, id: [u8; 32]| self.directory.push(&[&[topic], &id], &at.to_cbor());
        match item {
            Item::Plan(bytes) => {
                first_copy(topic::PLAN, Domain::Plan.hash(bytes));
                self.plans.add(bytes);
            }
            Item::Photo(bytes) => first_copy(topic::PHOTO, Domain::Photo.hash(bytes)),
            Item::ArchivedPhotos(photos) => {
                photos.iter().for_each(|photo| first_copy(topic::PHOTO, photo.0));
                self.photos.extend(photos);
            }
            Item::Foreign { run, .. } => self.directory.push(&[&[topic::ADOPTION], &run.writer().0, &at.key()], &[]),
            Item::Witness(Witness::Suffix { writer, tip, .. }) => self.note_witness(writer, tip.number.0, at),
            Item::Witness(Witness::History { tips, .. }) => {
                tips.iter().for_each(|(writer, tip)| self.note_witness(writer, tip.number.0, at));
            }
            Item::Run(_) | Item::Enrolment(_) | Item::Keepers(_) | Item::Decree(_) => {}
        }
    }

    fn note_witness(&mut self, writer: &WriterId, number: u64, at: ItemAt) {
        self.side_table.push(&[&[topic::WITNESS], &writer.0, &number.to_be_bytes(), &at.key()], &[]);
        let highest = self.highest_witnessed.entry(*writer).or_default();
        *highest = number.max(*highest);
    }

    /// Ends the volume's block, and its object if that has this many bytes.
    fn close_volume(&mut self, object_bytes: u32) -> Result<()> {
        let first = std::mem::replace(&mut self.block_start, self.next.index);
        if !self.suffix.is_empty() {
            self.volume.push((first, self.next.index - 1, None), Packs::block(&self.suffix))?;
            self.suffix.clear();
        }
        for ((first, last, pieces), block) in self.volume.close(object_bytes, &self.archive)? {
            self.side_table.push(&[&[topic::VOLUME], &last.to_be_bytes()], &(first, block).to_cbor());
            self.shifts.extend(pieces.map(|pieces| (first, pieces.within(block))));
        }
        Ok(())
    }

    /// The plans that its runs cite and that it has not met. [`EraWriter::finish`] seeks those in the earlier eras, unless it is
    /// [given](EraWriter::give_plan) them.
    pub fn lacked_plans(&self) -> Vec<PlanId> {
        let mut lacked = self.plans.lacking(&self.lanes.cited_plans());
        match &self.plan_terms {
            PlanTerms::Exact => lacked.clear(),
            PlanTerms::Readable => {}
            PlanTerms::AllBut(unread) => lacked.retain(|plan| unread.binary_search(plan).is_err()),
        }
        lacked
    }

    /// An earlier era must have this plan.
    pub fn give_plan(&mut self, plan: &[u8]) {
        self.plans.add(plan);
    }

    /// Begins to seek the [lacked plans](EraWriter::lacked_plans), beside the rest of the work. No pack may follow.
    pub fn seek_plans(&mut self) {
        if let Some(previous) = self.previous.filter(|_| self.sought_plans.is_none()).cloned() {
            let (archive, lacked) = (self.archive.clone(), self.lacked_plans());
            self.sought_plans = Some(self.archive.begin(move || PlansFields::seek(&archive, &previous, &lacked)));
        }
    }

    /// Begins to fetch what this era's merges will read, beside the rest of the work. No pack may follow.
    pub fn fetch_for_merges(&mut self) {
        let Some(previous) = self.previous.filter(|_| self.merged_blocks.is_none()) else { return };
        let (earlier, mut steps) = (&previous.content.spans, Vec::new());
        let sizes = Vec::from_iter(earlier.iter().map(size_of_span).chain([0]));
        for first in BTreeSet::from_iter(&sizes).into_iter().filter_map(|size| first_to_merge(&sizes, *size)) {
            let inputs = &earlier[first..first + FAN_IN];
            let so_far = self.merged_so_far(inputs);
            let step = |root: fn(&Span) -> BlockRef| Step {
                inputs: inputs.iter().map(root).collect(),
                so_far: so_far.map(root),
            };
            steps.extend([step(|it| it.names), step(|it| it.directory)]);
        }
        let step_bytes = MERGE_PACE * STORED_BYTES_PER_RUN * self.lanes.count_runs() as u64;
        let (archive, size_bytes) = (self.archive.clone(), step_bytes.max(self.shape.object_bytes.into()));
        let fetch = move || {
            let fetch = |index: usize| steps[index].fetch(&archive, size_bytes.min(MERGE_AHEAD_BYTES_MAX));
            archive.at_once(steps.len(), fetch).into_iter().flatten().collect()
        };
        self.merged_blocks = Some(self.archive.begin(fetch));
    }

    /// The lanes' terms need the `cited` plans. A lost plan must not stop all later eras. So an era says which plans its writer could
    /// not read, and whoever writes it again leaves out just those.
    fn await_plans(&mut self, cited: &BTreeSet<PlanId>, rows: &mut RowList) -> Result<()> {
        let (found, fetched) = self.sought_plans.take().map_or((PlansFields::default(), Ok(())), Begun::wait);
        self.plans.append(found);
        match self.plan_terms {
            PlanTerms::Exact => return Ok(()),
            PlanTerms::Readable => _ = Error::unless_lost(fetched)?,
            PlanTerms::AllBut(_) => fetched?,
        }
        let unread = self.plans.lacking(cited);
        if !unread.is_empty() {
            rows.push(&[&[topic::UNREAD_PLANS], &self.next.era.to_be_bytes()], &unread.to_cbor());
        }
        let earlier = self.previous.iter().flat_map(|previous| &previous.content.spans).map(|span| span.directory);
        rows.push(&[&[topic::OLD_DIRECTORIES]], &Vec::from_iter(earlier).to_cbor());
        Ok(())
    }

    /// Writes the book and the tables of this era alone. With its span, it gives the size of the directory's keys and values.
    fn write_span(&mut self) -> Result<(Span, u64)> {
        let (PackAt { era, index: packs }, cited) = (self.next, self.lanes.cited_plans());
        let lanes = std::mem::take(&mut self.lanes).sort();
        let pattern = self.original.as_ref().map(Original::book).transpose()?.unwrap_or_default();
        let copies = lanes.write_book(ObjectWriter::new(pattern), (self.fleet, self.shape), &self.archive)?;
        let (mut rows, mut side_rows) = (std::mem::take(&mut self.directory), std::mem::take(&mut self.side_table));
        lanes.add_rows(&copies, &self.shifts, &mut rows);
        let names = names::rows(lanes.parts());
        let names = self.table_of_span([era; 2], |span| span.names)?.write(names)?;
        let root = self.original.as_ref().map(Original::side_table).transpose()?;
        let side_table = self.table(root)?.write(side_rows.sorted())?;
        let (previous, number) = (self.previous.map(Manifest::id), era.to_be_bytes());
        rows.push(&[&key(topic::ERA, &[&number])], &EraRow { side_table, packs, previous }.to_cbor());
        if self.format >= Format::Third && self.previous.is_some_and(|it| it.format() < Format::Third) {
            rows.push(&[&[topic::LAST_OLD_ERA]], &(era - 1).to_cbor());
        }
        // An era's own list of objects is not whole until its directory has been written.
        for (object, _) in
            self.previous.filter(|_| self.format >= Format::Third).into_iter().flat_map(Manifest::objects)
        {
            rows.push(&[&[topic::OBJECT], &object.0], &[]);
        }
        for ((writer, branch), last) in &self.last_seals {
            rows.push(&[&[topic::SEAL], &writer.0, &branch.to_be_bytes(), &last.to_be_bytes(), &number], &[]);
        }
        for (writer, highest) in &self.highest_witnessed {
            rows.push(&[&[topic::WITNESS], &writer.0, &highest.to_be_bytes(), &number], &[]);
        }
        self.await_plans(&cited, &mut rows)?;
        let (mut directory, mut added_bytes) = (self.table_of_span([era; 2], |span| span.directory)?, 0);
        let mut add = |key: &[u8], value: &[u8]| {
            added_bytes += (key.len() + value.len()) as u64;
            directory.push(key, value)
        };
        rows.sorted().try_for_each(|(key, value)| add(key, value))?;
        let (is_exact, line_fields) = (matches!(self.plan_terms, PlanTerms::Exact), |plan| self.plans.get(plan));
        lanes.term_rows(if is_exact { Indexing::Exact } else { Indexing::Plain(&line_fields) }, |key| add(key, &[]))?;
        Ok((Span { first_era: era, last_era: era, directory: directory.finish()?, names }, added_bytes))
    }

    /// The nonces of all adopted orders so far. The first format lists none.
    fn adopted_orders(&self) -> Result<Vec<Nonce>> {
        let (blocks, mut nonces) = (Arc::new(Blocks::new(self.fleet, 0, 0)), self.adopted.clone());
        let previous = self.previous.filter(|_| self.format > Format::First);
        if let Some(earlier) = previous.map(|previous| Eras::new(previous.clone(), blocks.clone())) {
            nonces.extend(blocks.warm(&self.archive, || earlier.adopted_orders(None))?.iter());
        }
        Ok(Vec::from_iter(nonces))
    }

    /// Returns once enough places have given back each new object. `standing` is as of the last pack.
    pub fn finish(mut self, standing: Standing) -> Result<Manifest> {
        let (fleet, shape, PackAt { era, index: packs }) = (self.fleet, self.shape, self.next);
        if packs == 0 {
            return Err(Error::NotAnEra("none of them is new"));
        }
        self.seek_plans();
        self.fetch_for_merges();
        self.close_volume(0)?;
        let (adopted, (span, added_bytes)) = (self.adopted_orders()?, self.write_span()?);
        let mut spans = self.previous.map_or(Vec::new(), |previous| previous.content.spans.clone());
        spans.push(span);
        self.archive = self.archive.having(self.merged_blocks.take().map(Begun::wait).unwrap_or_default());
        let merging = self.merge_spans(&mut spans, (MERGE_PACE * added_bytes).max(shape.object_bytes.into()))?;
        // No place gets a manifest before all that it names.
        let (previous, objects) = (self.previous.map(Manifest::id), self.archive.written()?);
        let content = Content { fleet, era, previous, shape, spans, merging, standing, objects };
        let manifest = Manifest::new(content, self.format, adopted, Vec::from_iter(self.photos));
        let manifest = self.original.iter().fold(manifest, |own, original| original.manifest(own));
        self.archive.end_era(&manifest).map(|()| manifest)
    }

    /// Eight spans of one size are merged once a ninth comes, so the newest eras, which most look-ups need, stay in small
    /// tables. Each era takes each merge `step_bytes` further, so none takes long at any age. It gives those that are unfinished.
    fn merge_spans(&self, spans: &mut Vec<Span>, step_bytes: u64) -> Result<Vec<Span>> {
        let (mut merging, mut least) = (Vec::new(), 0);
        while let Some(size) = spans.iter().map(size_of_span).filter(|size| *size >= least).min() {
            least = size + 1;
            let Some(first) = first_to_merge(&Vec::from_iter(spans.iter().map(size_of_span)), size) else { continue };
            let inputs = &spans[first..first + FAN_IN];
            let (first_era, last_era) = (inputs[0].first_era, inputs[FAN_IN - 1].last_era);
            let so_far = self.merged_so_far(inputs);
            let step = |root: fn(Span) -> BlockRef, combine: table::Combine| {
                let writer = self.table_of_span([first_era, last_era], root)?;
                let writer = so_far.iter().try_fold(writer, |writer, span| writer.resume(root(**span)))?;
                table::merge(writer, inputs.iter().copied().map(root), combine, step_bytes)
            };
            let ((names, has_all_names), (directory, has_all_rows)) =
                self.archive.both(|| step(|it| it.names, names::union), || step(|it| it.directory, rows::combine))?;
            let merged = Span { first_era, last_era, directory, names };
            match has_all_rows && has_all_names {
                true => drop(spans.splice(first..first + FAN_IN, [merged])),
                false => merging.insert(0, merged),
            }
        }
        Ok(merging)
    }

    /// What earlier eras have merged of these spans.
    fn merged_so_far(&self, inputs: &[Span]) -> Option<&'a Span> {
        let eras = (inputs[0].first_era, inputs[FAN_IN - 1].last_era);
        self.previous?.content.merging.iter().find(|span| (span.first_era, span.last_era) == eras)
    }
}

fn size_of_span(span: &Span) -> u32 {
    span.last_era - span.first_era
}

/// The index of the first span of this size, if there are more of those than one merge takes. `sizes` descend.
fn first_to_merge(sizes: &[u32], size: u32) -> Option<usize> {
    Some(sizes.partition_point(|it| *it > size)).filter(|first| sizes.get(first + FAN_IN) == Some(&size))
}
