//! Writing a pack's stencils, and the frames that gain from them.

use super::cells::{Piece, SAMPLE, TIME, VALUE};
use super::chapter::{Chapter, Frame, Slot};
use super::column::{BY_LINE, SUMMED};
use super::packing::{Draft, Widths, width_for};
use super::{STENCILS_MAX, WEIGHT_BYTES_MAX, cells_max, weight_bytes};
use std::ops::Range;

/// A pack with fewer patches has no stencil.
const PATCHES_MIN: usize = 64;
/// A chapter ends with the frame that takes it past either of these. Whoever reads one run decodes all of its stencil.
const CHAPTER_LINES: usize = 2_048;
const CHAPTER_ROWS: usize = 1 << 16;
/// About what a value costs that does not fit its width.
const OUTLIER_BITS: u64 = 24;
/// A line's usual value is the median of up to this many of its rows'.
const SAMPLES: u32 = 15;

/// Learns where a pack's patches are as its items are written, and then encodes its frames.
#[derive(Debug, Default)]
pub(in crate::pack) struct Encoder {
    /// Where each run's entries are in the pack's raw bytes, and how many they are.
    runs: Vec<(Range<usize>, usize)>,
}

/// A pack's stored stencils, and the stored bytes of each frame that uses one.
#[derive(Default)]
pub(in crate::pack) struct Encoded {
    pub stencils: Vec<Vec<u8>>,
    pub frames: Vec<Option<Vec<u8>>>,
    weight_bytes: usize,
}

impl Encoder {
    pub fn add_patches(&mut self, entries: Range<usize>, count: usize) {
        self.runs.push((entries, count));
    }

    /// `frames` say where each frame is in `raw`.
    pub fn encode(&self, raw: &[u8], frames: &[Range<usize>], level: i32) -> Encoded {
        let patches = |runs: &[(_, usize)]| runs.iter().map(|(_, count)| count).sum::<usize>();
        if patches(&self.runs) < PATCHES_MIN {
            return Encoded::default();
        }
        let (mut encoded, mut runs) =
            (Encoded { frames: vec![None; frames.len()], ..Encoded::default() }, &self.runs[..]);
        let own_runs = |frame: &Range<usize>| runs.split_off(..runs.partition_point(|(run, _)| run.end <= frame.end));
        let (runs, mut index) = (Vec::from_iter(frames.iter().filter_map(own_runs)), 0);
        while index < frames.len() {
            let (mut rows_max, mut end) = (0, index);
            while end < frames.len() && rows_max < CHAPTER_ROWS {
                (rows_max, end) = (rows_max + patches(runs[end]), end + 1);
            }
            let mut chapter = Chapter::new(raw, rows_max);
            while index < end && chapter.line_count < CHAPTER_LINES {
                chapter.add_frame(index, frames[index].clone(), runs[index].iter().map(|(run, _)| run.clone()));
                index += 1;
            }
            encoded.add(chapter, level);
        }
        encoded
    }
}

impl Encoded {
    /// It adds nothing that would be past a limit.
    fn add(&mut self, mut chapter: Chapter<'_>, level: i32) {
        let counts = chapter.settle_lines();
        chapter.frames.retain(|frame| !frame.stretches.is_empty());
        if chapter.frames.is_empty() || self.stencils.len() == STENCILS_MAX {
            return;
        }
        let (stencil, draft) = (Stencil::of(&chapter, &counts), &mut Draft::default());
        stencil.write(draft);
        let weight_bytes = self.weight_bytes + weight_bytes(chapter.line_count, draft.outline_len());
        if weight_bytes > WEIGHT_BYTES_MAX.min(chapter.raw.len()) {
            return;
        }
        let (stored, mut is_used) = (draft.finish(chapter.line_count, level), false);
        for (place, frame) in chapter.frames.iter().enumerate() {
            stencil.write_frame(place, frame, draft);
            let (raw_len, outline_len) = (frame.bytes.len(), draft.outline_len());
            let block = draft.finish(self.stencils.len(), level);
            if outline_len.max(block.len()) < raw_len && frame.rows().len() * stencil.slots.len() <= cells_max(raw_len)
            {
                (self.frames[frame.index], is_used) = (Some(block), true);
            }
        }
        if is_used {
            self.stencils.push(stored);
            self.weight_bytes = weight_bytes;
        }
    }
}

/// For each line, the number that most of its votes are for, if there is one.
fn majorities(lines: usize, votes: impl Iterator<Item = (u32, u32)>) -> Vec<u32> {
    let mut leads = vec![(0, 0_u32); lines];
    votes.for_each(|(line, vote)| {
        let (leader, lead) = &mut leads[line as usize];
        *leader = std::hint::select_unpredictable(*lead == 0, vote, *leader);
        *lead = *lead + 2 * u32::from(vote == *leader) - 1;
    });
    leads.into_iter().map(|(leader, _)| leader).collect()
}

fn write_pieces(pieces: &[Piece<'_>], draft: &mut Draft) {
    let (mut w, mut coded) = (draft.outline(), Vec::new());
    w.array(pieces.len());
    for (bytes, code) in pieces {
        coded.clear();
        coded.extend_from_slice(bytes);
        coded.push(*code);
        w.bytes(&coded);
    }
}

/// What a stencil has in one slot.
struct StencilSlot<'a> {
    place: usize,
    cells: &'a Slot<'a>,
    pieces: Vec<Piece<'a>>,
    /// The index among those of each of the chapter's pieces that is there.
    indexes: Vec<u32>,
    /// For each frame, the chapter's pieces that it uses, and whether it has them as its own.
    uses: Vec<(Vec<u32>, bool)>,
    /// These are by line.
    picks: Vec<u32>,
    numbers: Vec<i64>,
    widths: Vec<u8>,
}

impl<'a> StencilSlot<'a> {
    /// `None` if each cell is empty.
    fn of(chapter: &'a Chapter<'a>, place: usize, counts: &[u32]) -> Option<Self> {
        let cells = Some(&chapter.slots[place]).filter(|cells| cells.pieces.len() > 1)?;
        let (mut last_frames, mut frame_counts) =
            (vec![usize::MAX; cells.pieces.len()], vec![0_u32; cells.pieces.len()]);
        let mut uses = Vec::from_iter(chapter.frames.iter().map(|frame| {
            let mut used = Vec::new();
            for pick in only_or_all(&cells.picks[frame.rows()]) {
                if last_frames[*pick as usize] != frame.index {
                    last_frames[*pick as usize] = frame.index;
                    used.push(*pick);
                }
            }
            used.iter().for_each(|pick| frame_counts[*pick as usize] += 1);
            (used, false)
        }));
        let (mut pieces, mut indexes) = (Vec::new(), vec![u32::MAX; cells.pieces.len()]);
        for (used, is_own) in &mut uses {
            *is_own = 2 * used.iter().filter(|pick| frame_counts[**pick as usize] == 1).count() > used.len();
            for pick in used.iter().map(|pick| *pick as usize).filter(|_| !*is_own) {
                if indexes[pick] == u32::MAX {
                    indexes[pick] = pieces.len() as u32;
                    pieces.push(cells.pieces[pick]);
                }
            }
        }
        let voters = chapter.frames.iter().zip(&uses).filter(|(_, (used, is_own))| used.len() > 1 && !is_own);
        let votes = voters.flat_map(|(frame, _)| chapter.lines[frame.rows()].iter().zip(&cells.picks[frame.rows()]));
        let picks = majorities(counts.len(), votes.map(|(line, pick)| (*line, indexes[*pick as usize])));
        let (mut numbers, mut widths) = (vec![0; counts.len()], vec![0; counts.len()]);
        let rows = chapter.lines.iter().map(|line| *line as usize).zip(cells.numbers.iter().copied());
        match place {
            VALUE if !cells.numbers.is_empty() => (numbers, widths) = usual_values(rows, counts),
            TIME => {}
            _ => rows.rev().for_each(|(line, number)| numbers[line] = number),
        }
        Some(StencilSlot { place, cells, pieces, indexes, uses, picks, numbers, widths })
    }

    fn write_picks(&self, frame: usize, rows: Range<usize>, lines: &[u32], draft: &mut Draft) {
        let ((used, is_own), picks) = (&self.uses[frame], self.cells.picks[rows].iter());
        if *is_own {
            let mut used = used.clone();
            used.sort_unstable();
            write_pieces(&Vec::from_iter(used.iter().map(|pick| self.cells.pieces[*pick as usize])), draft);
            return draft.plain_column(picks.map(|pick| used.partition_point(|other| other < pick) as i64));
        }
        write_pieces(&[], draft);
        if let [only] = used[..] {
            draft.outline().uint(self.indexes[only as usize].into());
        } else {
            let picks = Vec::from_iter(picks.map(|pick| i64::from(self.indexes[*pick as usize])));
            let usual = Vec::from_iter(lines.iter().map(|line| i64::from(self.picks[*line as usize])));
            let same = |others: &[i64]| picks.iter().zip(others).filter(|(pick, other)| pick == other).count();
            let (same, mode) = (same(&usual), BY_LINE).max((same(&picks[1..]), SUMMED));
            let modes = [0, mode];
            draft.column(&picks, &usual, &modes[..if 2 * same > picks.len() { 2 } else { 1 }]);
        }
    }

    fn write_numbers(&self, rows: Range<usize>, lines: &[u32], widths: &[u8], draft: &mut Draft) {
        let Some(numbers) = self.cells.numbers.get(rows) else {
            draft.outline().uint(0);
            return;
        };
        let usual = || Vec::from_iter(lines.iter().map(|line| self.numbers[*line as usize]));
        match self.place {
            TIME => draft.column(numbers, &[], &[SUMMED]),
            VALUE => draft.column_in_widths(numbers, &usual(), widths),
            SAMPLE => draft.column(numbers, &usual(), &[SUMMED, SUMMED | BY_LINE]),
            _ => draft.column(numbers, &usual(), &[0, SUMMED, SUMMED | BY_LINE]),
        }
    }
}

/// Just one of them, if they are all alike.
fn only_or_all(picks: &[u32]) -> &[u32] {
    if picks[1..] == picks[..picks.len() - 1] { &picks[..1] } else { picks }
}

/// Each line's usual value, and the width that most of its rows need. `rows` have their lines and their values.
fn usual_values(rows: impl Iterator<Item = (usize, i64)> + Clone, counts: &[u32]) -> (Vec<i64>, Vec<u8>) {
    let mut samples = vec![([0; SAMPLES as usize], 0, 0); counts.len()];
    for (line, value) in rows.clone() {
        let (values, taken, wait) = &mut samples[line];
        if *wait == 0 {
            (values[*taken], *wait) = (value, counts[line].div_ceil(SAMPLES));
            *taken += 1;
        }
        *wait -= 1;
    }
    let median = |(values, taken, _): &mut ([i64; _], usize, _)| *values[..*taken].select_nth_unstable(*taken / 2).1;
    let (medians, mut widths) = (Vec::from_iter(samples.iter_mut().map(median)), vec![Widths::default(); counts.len()]);
    rows.for_each(|(line, value)| widths[line].add(width_for(value.wrapping_sub(medians[line]))));
    (medians, widths.iter().map(|widths| widths.best(OUTLIER_BITS).1).collect())
}

struct Stencil<'a> {
    chapter: &'a Chapter<'a>,
    next: Vec<u32>,
    slots: Vec<StencilSlot<'a>>,
}

impl<'a> Stencil<'a> {
    /// `counts` say how many rows each line has.
    fn of(chapter: &'a Chapter<'a>, counts: &[u32]) -> Self {
        let next = majorities(counts.len(), chapter.lines.windows(2).map(|pair| (pair[0], pair[1])));
        let slots = (0..chapter.slots.len()).filter_map(|place| StencilSlot::of(chapter, place, counts)).collect();
        Stencil { chapter, next, slots }
    }

    fn write(&self, draft: &mut Draft) {
        draft.outline().array(2);
        draft.plain_column(self.next.iter().copied());
        draft.outline().array(self.slots.len());
        for slot in &self.slots {
            draft.outline().array(4);
            write_pieces(&slot.pieces, draft);
            draft.plain_column(slot.picks.iter().copied());
            draft.plain_column(slot.numbers.iter().copied());
            draft.plain_column(slot.widths.iter().copied());
        }
    }

    /// The width of each stretch, and then that of each row. A stretch has one if many of its values are far from their lines'.
    fn widths(&self, frame: &Frame) -> (Vec<u8>, Vec<u8>) {
        let slot = self.slots.iter().find(|slot| slot.place == VALUE).expect("each row has a characteristic");
        let mut of_rows =
            Vec::from_iter(self.chapter.lines[frame.rows()].iter().map(|line| slot.widths[*line as usize]));
        let mut rest = &mut of_rows[..];
        let of_stretches = Vec::from_iter(frame.stretches.iter().map(|stretch| {
            let widths = rest.split_off_mut(..stretch.rows.len()).expect("the frame has its rows");
            let values = slot.cells.numbers.get(stretch.rows.clone()).unwrap_or_default();
            let (mut outliers, mut widest, mut bits) = (0, 0, 0);
            for ((value, line), width) in values.iter().zip(&self.chapter.lines[stretch.rows.clone()]).zip(&*widths) {
                let needed = width_for(value.wrapping_sub(slot.numbers[*line as usize]));
                (outliers, widest, bits) =
                    (outliers + u64::from(needed > *width), widest.max(needed), bits + u64::from(*width));
            }
            let is_far = u64::from(widest) * (values.len() as u64) < bits + outliers * (u64::from(widest) + 8);
            let width = if is_far && 4 * outliers > values.len() as u64 { widest } else { 0 };
            widths.iter_mut().for_each(|own| *own = width.max(*own));
            width
        }));
        (of_stretches, of_rows)
    }

    /// `place` is the frame's among the chapter's.
    fn write_frame(&self, place: usize, frame: &Frame, draft: &mut Draft) {
        let (raw, lines) = (self.chapter.raw, &self.chapter.lines[frame.rows()]);
        let (mut literal, mut gaps, mut done) = (Vec::new(), Vec::new(), frame.bytes.start);
        for stretch in &frame.stretches {
            literal.extend_from_slice(&raw[done..stretch.bytes.start]);
            gaps.push((stretch.bytes.start - std::mem::replace(&mut done, stretch.bytes.end)) as i64);
        }
        literal.extend_from_slice(&raw[done..frame.bytes.end]);
        draft.outline().array(7).bytes(&literal).uint(gaps.len() as u64);
        draft.plain_column(gaps);
        draft.plain_column(frame.stretches.iter().map(|stretch| stretch.rows.len() as i64));
        let (of_stretches, widths) = self.widths(frame);
        draft.plain_column(of_stretches);
        let code = |expected: u32, line: u32| if line == expected { 0 } else { i64::from(line) + 1 };
        let later = lines.windows(2).map(|pair| code(self.next[pair[0] as usize], pair[1]));
        draft.column(&Vec::from_iter([code(0, lines[0])].into_iter().chain(later)), &[], &[0]);
        draft.outline().array(self.slots.len());
        for slot in &self.slots {
            draft.outline().array(3);
            slot.write_picks(place, frame.rows(), lines, draft);
            slot.write_numbers(frame.rows(), lines, &widths, draft);
        }
    }
}
