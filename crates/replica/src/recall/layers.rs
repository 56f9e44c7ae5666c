//! Searching the catalogue's layers together. A part's row is the sum of its shares in all of them.

use super::row::{Row, Term};
use super::segment::{Block, Segment};
use crate::Result;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use twinlaw_history::entry::Time;

pub(super) type Rows = BTreeMap<String, Row>;

/// Oldest first. A clone is a snapshot.
#[derive(Clone, Default)]
pub struct Layers {
    pub segments: Vec<Segment>,
    pub memory: Vec<Arc<Rows>>,
}

/// Picks each part that has, in some layer, one of `keys`, a run at or after `since`, or an entry that is `dated_from` a
/// time on. The default picks all.
#[derive(Default)]
pub struct Clue {
    pub keys: Vec<Term>,
    pub since: u64,
    pub dated_from: Option<Time>,
}

impl Clue {
    /// Picks only by these.
    pub fn of_keys(keys: Vec<Term>) -> Clue {
        Clue { keys, since: u64::MAX, dated_from: None }
    }

    fn fits_dates_to(&self, latest: Time) -> bool {
        self.dated_from.is_some_and(|from| latest >= from)
    }

    /// What picks the same parts in the archive, if its keys are terms.
    pub fn archived(&self) -> &[Term] {
        if self.keys.is_empty() { &[twinlaw_archive::ANY_PART] } else { &self.keys }
    }

    fn fits(&self, row: &Row) -> bool {
        row.last >= self.since || self.fits_dates_to(row.latest) || row.keys().any(|key| self.keys.contains(&key))
    }

    fn may_fit(&self, block: &Block<'_>) -> bool {
        block.last >= self.since || self.fits_dates_to(block.latest) || self.keys.iter().any(|key| block.may_have(*key))
    }
}

/// Moves forward through a segment, and decodes only the blocks that it stops in.
struct Walk<'a> {
    blocks: Box<dyn Iterator<Item = Result<Block<'a>>> + 'a>,
    rows: VecDeque<(String, Row)>,
}

impl<'a> Walk<'a> {
    fn new(segment: &'a Segment) -> Walk<'a> {
        Walk { blocks: Box::new(segment.blocks()), rows: VecDeque::new() }
    }

    /// The first row from `from` on that fits. No call may ask for less than an earlier one did.
    fn seek(&mut self, from: &str, clue: &Clue) -> Result<Option<&(String, Row)>> {
        loop {
            while self.rows.pop_front_if(|(part, row)| part.as_str() < from || !clue.fits(row)).is_some() {}
            if !self.rows.is_empty() {
                return Ok(self.rows.front());
            }
            let Some(block) = self.blocks.next().transpose()? else { return Ok(None) };
            if block.last_part >= from && clue.may_fit(&block) {
                self.rows = block.rows()?.into();
            }
        }
    }
}

/// The least text after `part`.
pub fn after(part: &str) -> String {
    format!("{part}\0")
}

impl Layers {
    /// How many blocks a search by this clue would decode to find its parts.
    pub fn cost(&self, clue: &Clue) -> usize {
        self.segments.iter().flat_map(Segment::blocks).flatten().filter(|block| clue.may_fit(block)).count()
    }

    /// The whole row of each of these ascending parts that has one.
    pub fn rows(&self, parts: &[String]) -> Result<Vec<Option<Row>>> {
        let (mut readers, all) = (Vec::from_iter(self.segments.iter().map(Walk::new)), Clue::default());
        parts.iter().map(|part| self.row(part, &mut readers, &all)).collect()
    }

    fn row(&self, part: &str, readers: &mut [Walk<'_>], all: &Clue) -> Result<Option<Row>> {
        let mut shares = Vec::new();
        for reader in readers {
            shares.extend(reader.seek(part, all)?.filter(|(found, _)| found == part).map(|(_, share)| share));
        }
        shares.extend(self.memory.iter().filter_map(|rows| rows.get(part)));
        Ok(shares.split_first().map(|(first, later)| {
            let mut row = (*first).clone();
            later.iter().for_each(|share| row.absorb(share));
            row
        }))
    }

    /// The whole row of each part that the clue picks, by name, from `from` on. The caller must stop at an error.
    pub fn search<'a>(&'a self, from: &str, clue: &'a Clue) -> impl Iterator<Item = Result<(String, Row)>> + use<'a> {
        let walks = || self.segments.iter().map(Walk::new).collect::<Vec<_>>();
        // Finders skip what does not fit, though it may be a share of a part that another layer picks. Readers fetch
        // those. Where everything fits, the finders have skipped nothing.
        let (mut finders, mut readers, all) = (walks(), (clue.since > 0).then(walks), Clue::default());
        let ahead = |rows: &'a Arc<Rows>| {
            let rows = rows.range::<str, _>((Bound::Included(from), Bound::Unbounded));
            rows.filter(|(_, row)| clue.fits(row)).map(|(part, _)| part.as_str()).peekable()
        };
        let (mut in_memory, mut from) = (self.memory.iter().map(ahead).collect::<Vec<_>>(), from.to_owned());
        let mut next = move || {
            let mut firsts: Vec<&str> = in_memory.iter_mut().filter_map(|parts| parts.peek().copied()).collect();
            for finder in &mut finders {
                firsts.extend(finder.seek(&from, clue)?.map(|(part, _)| part.as_str()));
            }
            let Some(part) = firsts.into_iter().min().map(str::to_owned) else { return Ok(None) };
            let row = self.row(&part, readers.as_mut().unwrap_or(&mut finders), &all)?.expect("a layer has it");
            in_memory.iter_mut().for_each(|parts| _ = parts.next_if_eq(&part.as_str()));
            from = after(&part);
            Ok(Some((part, row)))
        };
        std::iter::from_fn(move || next().transpose())
    }
}
