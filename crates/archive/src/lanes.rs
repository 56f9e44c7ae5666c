//! The lanes of an era that is being written. Each run is looked at once, as its pack is added. What is kept of it is one small
//! entry, and a copy only if the book is to have one.

use crate::block::{BlockRef, ObjectWriter};
use crate::lane_row::{PageRow, Pick};
use crate::page::PlainPage;
use crate::rows::{END_OF_NAME, topic};
use crate::table::RowList;
use crate::terms::{ANY_PART, Indexing, Term, TermKind, note_terms};
use crate::{Archive, BookRun, Heads, ItemAt, Page, Result, Shape, book};
use foldhash::{HashMap, HashSet};
use std::collections::BTreeSet;
use std::ops::Range;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{FleetId, Height, PlanId, Position, Proof, Run, Tip, WriterId, compact};

/// A page is kept this far within what the compact form takes, which leaves room for the largest run behind it.
pub(crate) const PAGE_BYTES_MAX: u32 = 4 << 20;

/// Where the archive will have a run.
pub(crate) enum Home {
    /// In a compact page, before format 3.
    Compact(Box<BookRun>),
    /// In a plain page. These are its record and its proof's, among those of all runs.
    Plain([Range<usize>; 2]),
    /// Only in the volume, in the frame with this index.
    Shift(usize),
}

struct Entry {
    /// Lanes are numbered as they come, and by name once they are sorted.
    lane: u32,
    at: ItemAt,
    first_height: Height,
    last: Position,
    parents: Range<usize>,
    plans: Range<usize>,
    home: Home,
}

#[derive(Default)]
pub(crate) struct Lanes {
    numbers: HashMap<Box<str>, u32>,
    entries: Vec<Entry>,
    parents: Vec<Position>,
    plans: Vec<PlanId>,
    /// Those of the runs for plain pages, and those of their proofs.
    records: [Vec<u8>; 2],
    /// Each with a lane that has it.
    terms: Vec<(Term, u32)>,
    writers: HashMap<WriterId, Term>,
    /// The entries of each run that cites a plan, with its lane. Their terms must wait for the plans.
    citing: Vec<(u32, Box<[u8]>)>,
    other_bytes: usize,
}

/// The same, by name and then by place.
pub(crate) struct SortedLanes {
    lanes: Lanes,
    /// The parts' names end to end, and where each begins. Each term goes through them again.
    names: String,
    starts: Vec<usize>,
}

impl Lanes {
    /// Copies a run for a plain page. `holder` is the seal of its pack.
    pub fn copy(&mut self, at: ItemAt, holder: (WriterId, Tip), run: &Run, proof: &Option<Proof>) -> Home {
        let starts = self.records.each_ref().map(Vec::len);
        PlainPage::add_records((at, holder), (run, proof), self.records.each_mut());
        Home::Plain([0, 1].map(|which| starts[which]..self.records[which].len()))
    }

    /// Runs come in the archive's order. `indexing` need know no plan. True if the run was seen to have only measurements.
    pub fn add(&mut self, at: ItemAt, run: &Run, home: Home, indexing: Indexing<'_>) -> bool {
        let lane = self.numbers.get(run.part()).copied().unwrap_or_else(|| {
            let lane = self.numbers.len() as u32;
            self.other_bytes += run.part().len() + 64;
            self.terms.push((ANY_PART, lane));
            self.numbers.insert(run.part().into(), lane);
            lane
        });
        let writer = self.writers.entry(run.writer()).or_insert_with_key(|writer| TermKind::Writer.term(writer.0));
        self.terms.push((*writer, lane));
        let are_measurements = if run.summary().plans.is_empty() {
            self.add_terms(lane, run.entry_bytes(), indexing)
        } else {
            self.other_bytes += run.entry_bytes().len();
            self.citing.push((lane, run.entry_bytes().into()));
            false
        };
        if let Home::Compact(run) = &home {
            self.other_bytes += run.size_bytes();
        }
        let (parents, plans) = (self.parents.len(), self.plans.len());
        self.parents.extend_from_slice(run.parents());
        self.plans.extend_from_slice(&run.summary().plans);
        let (parents, plans) = (parents..self.parents.len(), plans..self.plans.len());
        self.entries.push(Entry { lane, at, first_height: run.first_height(), last: run.last(), parents, plans, home });
        are_measurements
    }

    /// Gives a term to the lane of the last run.
    pub fn add_term(&mut self, term: Term) {
        self.terms.extend(self.entries.last().map(|entry| (term, entry.lane)));
    }

    fn add_terms(&mut self, lane: u32, entries: &[u8], indexing: Indexing<'_>) -> bool {
        let mut names = HashSet::default();
        let are_measurements = note_terms(entries, indexing, &mut names);
        self.terms.extend(names.into_iter().map(|(kind, name)| (kind.term(name), lane)));
        are_measurements
    }

    pub fn cited_plans(&self) -> BTreeSet<PlanId> {
        HashSet::from_iter(self.plans.iter().copied()).into_iter().collect()
    }

    /// About how much memory it holds.
    pub fn size_bytes(&self) -> usize {
        let lists = size_of_val(&self.entries[..]) + size_of_val(&self.parents[..]) + size_of_val(&self.terms[..]);
        lists + self.records[0].len() + self.records[1].len() + self.other_bytes
    }

    pub fn count_runs(&self) -> usize {
        self.entries.len()
    }

    pub fn sort(mut self) -> SortedLanes {
        let mut named = Vec::from_iter(std::mem::take(&mut self.numbers));
        named.sort_unstable();
        let mut ranks = vec![0; named.len()];
        named.iter().zip(0..).for_each(|((_, lane), rank)| ranks[*lane as usize] = rank);
        self.entries.iter_mut().for_each(|entry| entry.lane = ranks[entry.lane as usize]);
        self.entries.sort_by_cached_key(|entry| entry.lane);
        self.terms.iter_mut().for_each(|(_, lane)| *lane = ranks[*lane as usize]);
        self.citing.iter_mut().for_each(|(lane, _)| *lane = ranks[*lane as usize]);
        let (mut names, mut starts) = (String::new(), vec![0]);
        for (part, _) in named {
            names.push_str(&part);
            starts.push(names.len());
        }
        SortedLanes { lanes: self, names, starts }
    }
}

/// Some entries that one page has, as indexes of the sorted ones.
pub(crate) type Paged = Vec<usize>;

impl SortedLanes {
    fn part(&self, lane: usize) -> &str {
        &self.names[self.starts[lane]..self.starts[lane + 1]]
    }

    pub fn parts(&self) -> impl Iterator<Item = &str> {
        (0..self.starts.len() - 1).map(|lane| self.part(lane))
    }

    /// Writes the pages, and gives for each entry that has a copy its page and its index there.
    pub fn write_book(
        &self,
        mut object: ObjectWriter<Paged>,
        (fleet, shape): (FleetId, Shape),
        archive: &Archive,
    ) -> Result<Vec<Option<(BlockRef, u32)>>> {
        let entries = &self.lanes.entries;
        let mut copied = (0..entries.len()).filter(|index| !matches!(entries[*index].home, Home::Shift(_))).peekable();
        let mut places = vec![None; entries.len()];
        while copied.peek().is_some() {
            let (mut paged, mut size_bytes) = (Vec::new(), 0);
            while paged.len() < compact::CHUNK_RUNS_MAX
                && size_bytes <= shape.page_bytes.min(PAGE_BYTES_MAX) as usize
                && let Some(index) = copied.next()
            {
                paged.push(index);
                size_bytes += match &entries[index].home {
                    Home::Compact(run) => book::raw_bytes(run),
                    Home::Plain([run, proof]) => run.len().max(proof.len()),
                    Home::Shift(_) => unreachable!("it has no copy"),
                };
            }
            let page = self.page(&paged, fleet)?;
            object.push(paged, page)?;
            let object_bytes = if copied.peek().is_none() { 0 } else { shape.object_bytes };
            for (paged, page) in object.close(object_bytes, archive)? {
                paged.into_iter().zip(0..).for_each(|(entry, index)| places[entry] = Some((page, index)));
            }
        }
        Ok(places)
    }

    fn page(&self, paged: &[usize], fleet: FleetId) -> Result<Vec<u8>> {
        let (mut compact, mut plain) = (Vec::new(), [Vec::new(), Vec::new()]);
        for index in paged {
            match &self.lanes.entries[*index].home {
                Home::Compact(run) => compact.push(&**run),
                Home::Plain(ranges) => (plain.iter_mut().zip(&self.lanes.records).zip(ranges))
                    .for_each(|((page, all), range)| page.extend_from_slice(&all[range.clone()])),
                Home::Shift(_) => unreachable!("it has no copy"),
            }
        }
        if compact.is_empty() { Ok(PlainPage::block(&plain[0], &plain[1])) } else { Page::block(&compact, fleet) }
    }

    /// Adds each lane's heads and rows to a directory. `copies` are from [`SortedLanes::write_book`], and `shifts` has the head
    /// and then the frames of each pack that runs are left in.
    pub fn add_rows(
        &self,
        copies: &[Option<(BlockRef, u32)>],
        shifts: &HashMap<u32, Vec<BlockRef>>,
        directory: &mut RowList,
    ) {
        let (Lanes { entries, parents, plans, .. }, mut first) = (&self.lanes, 0);
        let block_of = |index: usize| match entries[index].home {
            Home::Shift(frame) => shifts[&entries[index].at.pack.index][1 + frame],
            _ => copies[index].expect("a page has it").0,
        };
        let (mut built_on, mut indexes) = (Vec::new(), Vec::new());
        for (lane, part) in entries.chunk_by(|a, b| a.lane == b.lane).zip(self.parts()) {
            let prefix = [&[topic::LANE], part.as_bytes(), &[END_OF_NAME]];
            built_on.clear();
            built_on.extend(lane.iter().flat_map(|entry| &parents[entry.parents.clone()]));
            built_on.sort_unstable();
            let ends = lane.iter().map(|entry| entry.last).filter(|end| built_on.binary_search(&end).is_err());
            directory.push(&prefix, &Heads::among(ends).expect("nothing builds on the highest end").to_cbor());
            indexes.clear();
            indexes.extend(first..first + lane.len());
            first += lane.len();
            for row in indexes.chunk_by(|a, b| block_of(*a) == block_of(*b)) {
                let (runs, start) = (&entries[row[0]..=row[row.len() - 1]], &entries[row[0]]);
                let pick = match start.home {
                    Home::Compact(_) => None,
                    Home::Plain(_) => copies[row[0]].map(|(_, first)| Pick::Copied { first, count: row.len() as u32 }),
                    Home::Shift(_) => Some(Pick::InShift {
                        head: shifts[&start.at.pack.index][0],
                        items: runs.iter().map(|entry| entry.at.item).collect(),
                    }),
                };
                let value = PageRow {
                    lowest: runs.iter().map(|entry| entry.first_height).min().expect("a row has a run"),
                    highest: runs.iter().map(|entry| entry.last.height).max().expect("a row has a run"),
                    page: block_of(row[0]),
                    plans: BTreeSet::from_iter(runs.iter().flat_map(|it| &plans[it.plans.clone()]))
                        .into_iter()
                        .copied()
                        .collect(),
                    pick,
                };
                directory.push(&[prefix[0], prefix[1], prefix[2], &runs[runs.len() - 1].at.key()], &value.to_cbor());
            }
        }
    }

    /// Gives `add` the key of each term's row. They ascend, and sort after all other rows of a directory. Now `indexing` knows each
    /// cited plan that can be read.
    pub fn term_rows(mut self, indexing: Indexing<'_>, mut add: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        for (lane, entries) in std::mem::take(&mut self.lanes.citing) {
            self.lanes.add_terms(lane, &entries, indexing);
        }
        self.lanes.terms.sort_unstable();
        self.lanes.terms.dedup();
        let mut key = vec![topic::TERM];
        self.lanes.terms.iter().try_for_each(|(term, lane)| {
            key.truncate(1);
            key.extend_from_slice(&term.to_be_bytes());
            key.extend_from_slice(self.part(*lane as usize).as_bytes());
            add(&key)
        })
    }
}
