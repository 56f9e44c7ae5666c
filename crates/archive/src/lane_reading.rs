//! Reading an archived lane. Listing its runs and loading them are apart, as they are in a log: a listing expands no frame of a
//! shift, and hashes no proof.
//!
//! Invariants:
//! - A row's listing depends only on the row and its blocks. So it is cached by those, and stays right under every later era.
//! - A row is first listed only when all of its blocks are at hand. So a cold lane takes one round trip, and not one more to load it.

use crate::blocks::Held;
use crate::cold::{self, ColdBlock, Use};
use crate::lane_row::{PageRow, Pick};
use crate::{Blocks, BookRun, Eras, Error, ItemAt, Page, Proofs, Result, gather};
use bytes::Bytes;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock};
use twinlaw_history::{EntryId, Height, PackHead, Proof, Run, Tip, WriterId};

/// What is known of an archived run without loading it.
pub struct ListedRun {
    pub at: ItemAt,
    pub last_height: Height,
    pub entries: u32,
    /// The seal of the pack that it is in.
    pub holder: (WriterId, Tip),
    /// Set once the run has been loaded.
    last_id: OnceLock<EntryId>,
}

impl ListedRun {
    fn of(loaded: &BookRun) -> ListedRun {
        let (last, entries) = (loaded.run.last(), loaded.run.count());
        ListedRun { at: loaded.at, last_height: last.height, entries, holder: loaded.holder(), last_id: last.id.into() }
    }
}

/// The runs of one row, in the archive's order.
pub(crate) struct RowListing(Box<[ListedRun]>);

impl RowListing {
    pub fn size_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

/// The runs of a lane that have an entry at one of some heights.
pub struct Listing {
    rows: Vec<Arc<RowListing>>,
    heights: RangeInclusive<Height>,
}

impl Listing {
    /// In the archive's order.
    pub fn runs(&self) -> impl Iterator<Item = &ListedRun> {
        let (lowest, highest) = (*self.heights.start(), self.heights.end().0);
        let first_height = |run: &ListedRun| run.last_height.0 + 1 - u64::from(run.entries);
        self.rows
            .iter()
            .flat_map(|row| &row.0)
            .filter(move |run| run.last_height >= lowest && first_height(run) <= highest)
    }
}

/// A row of a part's lane, with the place of its last run.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub part: &'a str,
    pub last: ItemAt,
    pub row: &'a PageRow,
    /// Such a lane takes only its own runs from a compact page. All its pages together would fit in no cache, so each pass over
    /// the lane would decode them again.
    pub is_of_long_lane: bool,
}

/// A row's blocks, decoded.
enum Source {
    /// With the range of the page that has the row's runs.
    Compact(Page, Range<usize>),
    Copied(Arc<Held>, Range<u32>),
    InShift {
        head: Arc<Held>,
        frame: Arc<Held>,
        items: Vec<u32>,
    },
}

impl Source {
    fn open(blocks: &Blocks, Row { part, last, row, is_of_long_lane }: Row<'_>) -> Result<Source> {
        Ok(match &row.pick {
            None => {
                let page = blocks.compact_page(&row.page, part, is_of_long_lane)?;
                let range = page.range_of(part);
                Source::Compact(page, range)
            }
            Some(Pick::Copied { first, count }) => {
                Source::Copied(blocks.get(&row.page, Use::Other)?, *first..first.saturating_add(*count))
            }
            Some(Pick::InShift { head, items }) => {
                let [head, frame] = blocks.frame(head, &row.page, last.item)?;
                Source::InShift { head, frame, items: items.clone() }
            }
        })
    }

    fn runs(&self) -> usize {
        match self {
            Source::Compact(_, range) => range.len(),
            Source::Copied(_, range) => range.len(),
            Source::InShift { items, .. } => items.len(),
        }
    }

    /// The row's run with this index, checked. `last` is the place of the row's last run.
    fn run(&self, index: usize, last: ItemAt, proofs: Proofs) -> Result<BookRun> {
        match self {
            Source::Compact(page, range) => Ok(page.0[range.start + index].clone()),
            Source::Copied(page, range) => page.plain_page()?.run(last.pack.era, range.start + index as u32, proofs),
            Source::InShift { head, frame, items } => {
                head.shift_head()?.run(frame.frame()?, ItemAt { item: items[index], ..last }, proofs)
            }
        }
    }
}

/// A row whose runs can be loaded with no further look-up.
pub struct OpenRow {
    source: Source,
    last: ItemAt,
    listing: Arc<RowListing>,
}

impl OpenRow {
    fn index_of(&self, at: ItemAt) -> Option<usize> {
        self.listing.0.binary_search_by_key(&at, |run| run.at).ok()
    }

    /// None unless the row has a run at this place. The same holds for the methods below.
    pub fn listed(&self, at: ItemAt) -> Option<&ListedRun> {
        self.index_of(at).map(|index| &self.listing.0[index])
    }

    pub fn run(&self, at: ItemAt, proofs: Proofs) -> Result<Option<BookRun>> {
        self.index_of(at).map(|index| self.source.run(index, self.last, proofs)).transpose()
    }

    /// Quicker for a run of a shift, whose entries are not read. Its block's hash shows that it is as its era's signers found it.
    pub fn run_to_send(&self, at: ItemAt) -> Result<Option<Run>> {
        if let (Source::InShift { frame, .. }, Some(listed)) = (&self.source, self.listed(at))
            && let Some(run) = frame.frame()?.own_run(at.item, listed.entries)
            && run.last().height == listed.last_height
        {
            listed.last_id.get_or_init(|| run.last().id);
            return Ok(Some(run));
        }
        Ok(self.run(at, Proofs::Without)?.map(|old| old.run))
    }

    pub fn proof(&self, at: ItemAt) -> Result<Option<Proof>> {
        let Some(index) = self.index_of(at) else { return Ok(None) };
        Ok(match &self.source {
            Source::Compact(page, range) => page.0[range.start + index].proof.as_deref().cloned(),
            Source::Copied(page, range) => page.plain_page()?.proof(range.start + index as u32)?.map(|proof| *proof),
            Source::InShift { head, frame, .. } => {
                let frame = frame.frame()?;
                frame.has(at.item).then_some(&head.shift_head()?.head).and_then(|head| head.proof(frame, at.item))
            }
        })
    }
}

/// One frame of a shift, as it is stored.
#[derive(Clone)]
pub struct StoredFrame {
    head: Arc<Held>,
    bytes: Arc<Bytes>,
}

impl StoredFrame {
    pub fn head(&self) -> &PackHead {
        &self.head.shift_head().expect("it was found to be one").head
    }

    /// The shift's bytes before its first frame.
    pub fn head_bytes(&self) -> &[u8] {
        &self.head.bytes()[1..]
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

impl Row<'_> {
    fn touch(self, blocks: &Blocks) -> Result<()> {
        let is_decoded = self.row.pick.is_none() && blocks.has_compact_lane(&self.row.page, self.part);
        gather(self.row.blocks().filter(|_| !is_decoded).map(|block| blocks.touch(block))).map(drop)
    }

    fn known_listing(self, blocks: &Blocks) -> Option<Arc<RowListing>> {
        (!cold::is_watched()).then(|| blocks.listings.get(self.row.key(self.last)))?
    }

    fn list(self, blocks: &Blocks) -> Result<Arc<RowListing>> {
        let Row { last, row, .. } = self;
        let runs: Box<[_]> = match &row.pick {
            // The row's heights are that one run's.
            Some(Pick::InShift { head, items }) if items[..] == [last.item] => {
                let entries = row.highest.0.checked_sub(row.lowest.0).and_then(|more| u32::try_from(more).ok());
                let entries = entries.filter(|more| *more < u32::MAX).ok_or_else(misplaced)? + 1;
                let holder = blocks.get(head, Use::Other)?.shift_head()?.holder;
                [ListedRun { at: last, last_height: row.highest, entries, holder, last_id: OnceLock::new() }].into()
            }
            _ => {
                let source = Source::open(blocks, self)?;
                let listed = |index| Ok(ListedRun::of(&source.run(index, last, Proofs::Without)?));
                (0..source.runs()).map(listed).collect::<Result<_>>()?
            }
        };
        Ok(blocks.keep_listing(row.key(last), RowListing(runs)))
    }
}

fn misplaced() -> Error {
    Error::Format("a lane's row does not agree with its runs".to_owned())
}

impl Eras {
    /// Lists those runs of a lane that have an entry at one of these heights.
    pub fn list(&self, part: &str, heights: RangeInclusive<Height>) -> Result<Listing> {
        let is_above = heights.start().0 > 0 && self.heads(part)?.is_none_or(|heads| heads.top() < *heights.start());
        let all = if is_above { None } else { self.page_rows(part)? };
        let all = all.as_ref().map_or(&[][..], |all| &all.value);
        let sought = all.iter().filter(|(_, row)| row.highest >= *heights.start() && row.lowest <= *heights.end());
        let rows = sought.map(|(last, row)| self.row(part, all.len(), *last, row));
        let rows = Vec::from_iter(rows.map(|row| (row, row.known_listing(self.blocks()))));
        // A hold must learn at once that a long lane is cold, and not after the pages at hand have been decoded.
        gather(rows.iter().filter(|(_, known)| known.is_none()).map(|(row, _)| row.touch(self.blocks())))?;
        let rows = gather(rows.into_iter().map(|(row, known)| known.map_or_else(|| row.list(self.blocks()), Ok)))?;
        Ok(Listing { rows, heights })
    }

    /// A lane's runs at these places, which it must have. They may lack their proofs.
    pub fn load(&self, part: &str, places: impl IntoIterator<Item = ItemAt>) -> Result<Vec<BookRun>> {
        let mut open = None::<OpenRow>;
        gather(places.into_iter().map(|at| {
            if open.as_ref().is_none_or(|row| row.listed(at).is_none()) {
                open = self.open_row(part, at)?;
            }
            open.as_ref().ok_or_else(misplaced)?.run(at, Proofs::Without)?.ok_or_else(misplaced)
        }))
    }

    /// Lists and loads.
    pub fn lane(&self, part: &str, heights: RangeInclusive<Height>) -> Result<Vec<BookRun>> {
        self.load(part, self.list(part, heights)?.runs().map(|run| run.at))
    }

    /// The id of a listed run's last entry. The run is loaded for that only once.
    pub fn last_id(&self, part: &str, listed: &ListedRun) -> Result<EntryId> {
        if let Some(id) = listed.last_id.get() {
            return Ok(*id);
        }
        let run =
            self.open_row(part, listed.at)?.ok_or_else(misplaced)?.run_to_send(listed.at)?.ok_or_else(misplaced)?;
        Ok(*listed.last_id.get_or_init(|| run.last().id))
    }

    /// The only row of a part's lane that can have a run at this place.
    pub fn open_row(&self, part: &str, at: ItemAt) -> Result<Option<OpenRow>> {
        self.with_row(part, at, |row| {
            let source = Source::open(self.blocks(), row)?;
            let listing = row.known_listing(self.blocks()).map_or_else(|| row.list(self.blocks()), Ok)?;
            Ok(OpenRow { source, last: row.last, listing })
        })
    }

    /// The frame that has a part's run, if that is in a shift. Nothing is expanded.
    pub fn stored_frame(&self, part: &str, at: ItemAt) -> Result<Option<StoredFrame>> {
        let read = |Row { last, row, .. }: Row<'_>| {
            let Some(Pick::InShift { head, items }) = &row.pick else { return Ok(None) };
            if last.pack != at.pack || !items.contains(&at.item) {
                return Ok(None);
            }
            let head = self.blocks().get(head, Use::Other)?;
            head.shift_head()?;
            Ok(Some(StoredFrame { head, bytes: self.blocks().bytes(ColdBlock(row.page, Use::Other))? }))
        };
        Ok(self.with_row(part, at, read)?.flatten())
    }
}
