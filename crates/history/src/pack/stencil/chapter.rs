//! A *chapter* is the frames that will share one stencil. This takes in their measurements, and gives each a line.

use super::NO_NUMBER;
use super::cells::{self, GAUGE, LIMITS, Piece, Row, SAMPLE, SLOTS, VALUE};
use crate::cbor::len_of;
use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use std::hash::{BuildHasher, Hasher};
use std::ops::Range;

/// A line that fewer rows have would cost more than it saves, so those stay literal bytes.
const LINE_ROWS_MIN: u32 = 3;
/// A key gets a new line once this many values in a row are this many times nearer to the one before than to its line's first.
/// That happens where two drawings use one name.
const STRAYS_MAX: u8 = 3;
const STRAY_RATIO: u64 = 32;

/// Short pieces are compared without a call.
#[inline(always)]
fn is_alike((a, a_code): Piece<'_>, (b, b_code): Piece<'_>) -> bool {
    #[inline(always)]
    fn by_ends<const N: usize>(a: &[u8], b: &[u8]) -> bool {
        (a.first_chunk::<N>() == b.first_chunk()) & (a.last_chunk::<N>() == b.last_chunk())
    }
    a_code == b_code
        && a.len() == b.len()
        && match a.len() {
            0..2 => a.first() == b.first(),
            2..4 => by_ends::<2>(a, b),
            4..8 => by_ends::<4>(a, b),
            8..16 => by_ends::<8>(a, b),
            16..=32 => by_ends::<16>(a, b),
            33..=64 => by_ends::<32>(a, b),
            _ => a == b,
        }
}

#[inline(always)]
fn hash(state: &RandomState, (bytes, _): Piece<'_>) -> u64 {
    let mut hasher = state.build_hasher();
    hasher.write(bytes);
    hasher.finish()
}

/// One slot of each of a chapter's rows.
#[derive(Default)]
pub(super) struct Slot<'a> {
    /// The first is empty. There are none until a row has a cell here.
    pub pieces: Vec<Piece<'a>>,
    indexes: HashTable<u32>,
    hasher: RandomState,
    pub picks: Vec<u32>,
    /// There are none until a row has one here.
    pub numbers: Vec<i64>,
}

impl<'a> Slot<'a> {
    #[inline(always)]
    fn look_up(&mut self, piece: Piece<'a>, rows_max: usize) -> u32 {
        let is_it = |index: &u32| is_alike(self.pieces[*index as usize], piece);
        self.indexes.find(hash(&self.hasher, piece), is_it).copied().unwrap_or_else(|| self.add(piece, rows_max))
    }

    #[cold]
    fn add(&mut self, piece: Piece<'a>, rows_max: usize) -> u32 {
        if self.pieces.is_empty() && piece != (&[], NO_NUMBER) {
            self.add((&[], NO_NUMBER), rows_max);
        }
        if self.picks.is_empty() {
            self.picks = vec![0; rows_max];
        }
        if self.numbers.is_empty() && piece.1 != NO_NUMBER {
            self.numbers = vec![0; rows_max];
        }
        let hash_at = |index: &u32| hash(&self.hasher, self.pieces[*index as usize]);
        self.indexes.insert_unique(hash(&self.hasher, piece), self.pieces.len() as u32, hash_at);
        self.pieces.push(piece);
        self.pieces.len() as u32 - 1
    }

    #[inline(always)]
    fn pick_if_alike(&self, row: usize, piece: Piece<'_>) -> Option<u32> {
        let pick = *self.picks.get(row)?;
        is_alike(self.pieces[pick as usize], piece).then_some(pick)
    }

    #[inline(always)]
    fn pick(&self, row: usize) -> u32 {
        self.picks.get(row).copied().unwrap_or(0)
    }
}

/// The rows with one characteristic, sample and pair of limits.
struct Key {
    line: u32,
    /// The value of that line's first row.
    first_value: i64,
    last_value: i64,
    /// The latest first.
    last_rows: [u32; STRAYS_MAX as usize],
    strays: u8,
    /// The key that followed it last.
    next: u32,
}

/// Measurements that follow each other with no other bytes between.
pub(super) struct Stretch {
    pub bytes: Range<usize>,
    pub rows: Range<usize>,
}

pub(super) struct Frame {
    /// Its index in its pack.
    pub index: usize,
    pub bytes: Range<usize>,
    pub stretches: Vec<Stretch>,
}

impl Frame {
    pub fn rows(&self) -> Range<usize> {
        self.stretches.first().zip(self.stretches.last()).map_or(0..0, |(first, last)| first.rows.start..last.rows.end)
    }
}

pub(super) struct Chapter<'a> {
    /// Of the whole pack.
    pub raw: &'a [u8],
    pub frames: Vec<Frame>,
    pub slots: [Slot<'a>; SLOTS],
    /// Each row's.
    pub lines: Vec<u32>,
    pub line_count: usize,
    keys: Vec<Key>,
    key_indexes: HashMap<(&'a [u8], u32, u32), u32>,
    last_key: usize,
    /// The row that the next is most likely to be like.
    model_row: usize,
    rows_max: usize,
}

impl<'a> Row<'a> for Chapter<'a> {
    #[inline(always)]
    fn cell(&mut self, place: usize, piece: Piece<'a>, number: i64) {
        let (slot, row) = (&mut self.slots[place], self.lines.len());
        // Gauges may change at random, and a wrong guess costs more than a look-up.
        slot.picks[row] = if place == GAUGE {
            slot.look_up(piece, self.rows_max)
        } else if let Some(pick) = slot.pick_if_alike(self.model_row, piece) {
            pick
        } else if let Some(pick) = slot.pick_if_alike(row.wrapping_sub(1), piece) {
            pick
        } else {
            slot.look_up(piece, self.rows_max)
        };
        if piece.1 != NO_NUMBER {
            slot.numbers[row] = number;
        }
    }
}

impl<'a> Chapter<'a> {
    pub fn new(raw: &'a [u8], rows_max: usize) -> Self {
        Chapter {
            raw,
            frames: Vec::new(),
            slots: Default::default(),
            lines: Vec::with_capacity(rows_max),
            line_count: 0,
            keys: Vec::new(),
            key_indexes: HashMap::default(),
            last_key: 0,
            model_row: 0,
            rows_max,
        }
    }

    /// `runs` say where the entries of the frame's runs of patches are.
    pub fn add_frame(&mut self, index: usize, bytes: Range<usize>, runs: impl Iterator<Item = Range<usize>>) {
        let mut stretches = Vec::new();
        for run in runs {
            let mut entries = &self.raw[run.clone()];
            while !entries.is_empty() {
                let (start, first_row) = (run.end - entries.len(), self.lines.len());
                while cells::is_measurement(entries) {
                    entries = cells::cut(entries, self);
                    self.end_row();
                }
                if self.lines.len() == first_row {
                    entries = &entries[len_of(entries, 1)..];
                } else {
                    stretches
                        .push(Stretch { bytes: start..run.end - entries.len(), rows: first_row..self.lines.len() });
                }
            }
        }
        self.frames.push(Frame { index, bytes, stretches });
    }

    fn new_line(&mut self) -> u32 {
        self.line_count += 1;
        self.line_count as u32 - 1
    }

    #[inline(never)]
    fn look_up_key(&mut self, row: usize, value: i64) -> usize {
        let (name, _) = self.slots[VALUE].pieces[self.slots[VALUE].pick(row) as usize];
        let name = (&name[..len_of(name, 1)], self.slots[SAMPLE].pick(row), self.slots[LIMITS].pick(row));
        let index = *self.key_indexes.entry(name).or_insert(self.keys.len() as u32);
        if index as usize == self.keys.len() {
            let (line, last_rows) = (self.new_line(), [row as u32; _]);
            self.keys.push(Key { line, first_value: value, last_value: value, last_rows, strays: 0, next: index });
        }
        self.keys[self.last_key].next = index;
        index as usize
    }

    #[inline(always)]
    fn end_row(&mut self) {
        let row = self.lines.len();
        let value = self.slots[VALUE].numbers.get(row).copied().unwrap_or(0);
        let is_alike = |slot: usize| self.slots[slot].pick(row) == self.slots[slot].pick(self.model_row);
        self.last_key = match row > 0 && is_alike(VALUE) && is_alike(SAMPLE) && is_alike(LIMITS) {
            true => self.keys[self.last_key].next as usize,
            false => self.look_up_key(row, value),
        };
        let key = &mut self.keys[self.last_key];
        let is_stray = value.abs_diff(key.first_value) / STRAY_RATIO > value.abs_diff(key.last_value);
        key.strays = u8::from(is_stray) * (key.strays + 1);
        if key.strays == STRAYS_MAX {
            (key.line, key.first_value, key.strays) = (self.line_count as u32, value, 0);
            key.last_rows.iter().for_each(|row| self.lines[*row as usize] = key.line);
            self.line_count += 1;
        }
        (key.last_value, key.last_rows) = (value, [row as u32, key.last_rows[0], key.last_rows[1]]);
        self.lines.push(key.line);
        let next = key.next;
        self.model_row = self.keys[next as usize].last_rows[0] as usize;
    }

    /// Drops the lines that few rows have, with those rows, and numbers the others in the order of their first rows.
    /// Returns how many rows each has.
    pub fn settle_lines(&mut self) -> Vec<u32> {
        let (mut counts, mut order) = (vec![0; self.line_count], Vec::new());
        for line in &self.lines {
            order.extend((counts[*line as usize] == 0).then_some(*line as usize));
            counts[*line as usize] += 1;
        }
        if order.extract_if(.., |line| counts[*line] < LINE_ROWS_MIN).count() > 0 {
            self.keep_rows(&Vec::from_iter(self.lines.iter().map(|line| counts[*line as usize] >= LINE_ROWS_MIN)));
        }
        let mut numbers = vec![0; self.line_count];
        (0..).zip(&order).for_each(|(number, line)| numbers[*line] = number);
        self.lines.iter_mut().for_each(|line| *line = numbers[*line as usize]);
        self.line_count = order.len();
        order.into_iter().map(|line| counts[line]).collect()
    }

    fn keep_rows(&mut self, is_kept: &[bool]) {
        let mut count = 0;
        for frame in &mut self.frames {
            let mut kept = Vec::<Stretch>::new();
            for stretch in frame.stretches.drain(..) {
                let (mut start, mut row) = (stretch.bytes.start, stretch.rows.start);
                for alike in is_kept[stretch.rows.clone()].chunk_by(|a, b| a == b) {
                    let rows = row..row + alike.len();
                    let end = match rows.end == stretch.rows.end {
                        true => stretch.bytes.end,
                        false => alike.iter().fold(start, |at, _| at + len_of(&self.raw[at..], 1)),
                    };
                    kept.extend(alike[0].then(|| Stretch { bytes: start..end, rows: rows.clone() }));
                    (start, row) = (end, rows.end);
                }
            }
            for Stretch { rows, .. } in &mut kept {
                self.lines.copy_within(rows.clone(), count);
                for Slot { picks, numbers, .. } in &mut self.slots {
                    (!picks.is_empty()).then(|| picks.copy_within(rows.clone(), count));
                    (!numbers.is_empty()).then(|| numbers.copy_within(rows.clone(), count));
                }
                *rows = count..count + rows.len();
                count = rows.end;
            }
            frame.stretches = kept;
        }
        self.lines.truncate(count);
    }
}
