//! Finding out that all of a frame's rows are well-formed measurements, so that nobody need scan their bytes.
//!
//! A cell takes a row from one [`Progress`] to the next. Each piece is looked at once for each progress that it follows,
//! and after that a row costs a look-up for each piece that varies, and a comparison for each number that has a limit.
//! A frame that does not pass is not refused here: its runs are scanned.

use super::numbers::{CLOCK_BYTES, count_digits, least_digits};
use super::pieces::{Cells, are_alike};
use super::{CLOCK, INTEGER, NO_NUMBER};
use crate::entry::{IntegerRole, Progress};
use std::ops::{Range, RangeInclusive};

/// The most kinds of progress that rows may have at the end of one slot.
const STATES_MAX: usize = 32;

/// The numbers for which a [`Step`] holds.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
enum Numbers {
    Any,
    Time,
    RowMark,
    /// Those that are written with as many digits as the first row's.
    Digits,
}

/// What a piece does to a row: the index of its next progress, its [`Numbers`], and how many digits it has at least and in fact.
/// It is one integer, so that rows are compared quickly. Zero stands for a step that is not known.
#[derive(Clone, Copy, PartialEq, Eq, Default)]
struct Step(u32);

impl Step {
    fn new(state: usize, numbers: Numbers, least: usize, digits: usize) -> Step {
        Step(u32::from_le_bytes([state as u8 + 1, numbers as u8, least as u8, digits as u8]))
    }

    fn state(self) -> usize {
        usize::from(self.0.to_le_bytes()[0]) - 1
    }

    /// It is empty for a step that is not known, and for one with over 18 digits.
    fn numbers(self) -> RangeInclusive<i64> {
        let [state, numbers, least, digits] = self.0.to_le_bytes();
        match numbers {
            _ if state == 0 || digits > 18 => RangeInclusive::new(1, 0),
            _ if numbers == Numbers::Any as u8 => i64::MIN..=i64::MAX,
            _ if numbers == Numbers::Time as u8 => IntegerRole::Time.range(),
            _ if numbers == Numbers::RowMark as u8 => IntegerRole::RowMark.range(),
            _ if digits == least => 0..=10_i64.pow(digits.into()) - 1,
            _ => 10_i64.pow(u32::from(digits) - 1)..=10_i64.pow(digits.into()) - 1,
        }
    }
}

/// What is known of one slot.
#[derive(Default)]
struct Slot {
    /// The kinds of progress that rows have had at its end.
    states: Vec<Progress>,
    /// By the index of the progress at its start, and then by piece. The second is for the present frame's own pieces.
    steps: [Vec<Vec<Step>>; 2],
}

/// It checks frames of one stencil.
#[derive(Default)]
pub(super) struct Checker {
    slots: Vec<Slot>,
}

impl Checker {
    /// If every row is one well-formed measurement, the first schema that has all that they say.
    pub fn check(&mut self, cells: &[Cells<'_>]) -> Option<u64> {
        self.slots.resize_with(cells.len(), Slot::default);
        self.slots.iter_mut().flat_map(|slot| &mut slot.steps[1]).for_each(Vec::clear);
        check_from(&mut self.slots, cells, 0..cells[0].picks.len(), (0, &Progress::default()))
    }
}

/// Checks these slots of rows that have all made the same progress, which comes with its index.
fn check_from(
    slots: &mut [Slot],
    cells: &[Cells<'_>],
    mut rows: Range<usize>,
    from: (usize, &Progress),
) -> Option<u64> {
    let (Some((slot, later_slots)), Some((own, later))) = (slots.split_first_mut(), cells.split_first()) else {
        return from.1.schema();
    };
    let (mut schema, start) = (0, rows.start);
    while !rows.is_empty() {
        let (state, count) = slot.pass_alike(own, rows.clone(), from, rows.start == start)?;
        let alike = rows.start..rows.start + count;
        rows.start = alike.end;
        schema = schema.max(check_from(later_slots, later, alike, (state, &slot.states[state]))?);
    }
    Some(schema)
}

impl Slot {
    /// The index of the progress that the first of these rows makes, and how many rows in a row make the same.
    /// With `may_be_all`, it first looks whether all do. That reads every row, so a caller asks it once.
    fn pass_alike(
        &mut self,
        cells: &Cells<'_>,
        rows: Range<usize>,
        from: (usize, &Progress),
        may_be_all: bool,
    ) -> Option<(usize, usize)> {
        let by_state = &mut self.steps[usize::from(cells.has_own_pieces)];
        by_state.resize_with(by_state.len().max(from.0 + 1), Vec::new);
        let steps = &mut by_state[from.0];
        steps.resize(cells.pieces.all.len(), Step::default());
        let (picks, numbers) = (&cells.picks[rows.clone()], &cells.numbers[rows]);
        let mut step_of = |steps: &mut [Step], row: usize| {
            let step = steps.get_mut(usize::try_from(picks[row]).ok()?)?;
            if !step.numbers().contains(&numbers[row]) {
                *step = find_step(cells, (picks[row], numbers[row]), from.1, &mut self.states)?;
            }
            Some(*step).filter(|step| step.numbers().contains(&numbers[row]))
        };
        let step = step_of(steps, 0)?;
        let (range, mut count) = (step.numbers(), 1);
        let is_any = range == (i64::MIN..=i64::MAX);
        // The highest bit is set for a number outside the range. Unlike a comparison, this can be done to several at once.
        let outside = |number: &i64| number.wrapping_sub(*range.start()) | range.end().wrapping_sub(*number);
        if may_be_all
            && are_alike(picks)
            && (is_any || numbers.iter().fold(0, |all, number| all | outside(number)) >= 0)
        {
            return Some((step.state(), picks.len()));
        }
        let is_piece = |pick: &i64| (*pick as u64) < steps.len() as u64;
        if may_be_all && is_any && steps.len() <= picks.len() && steps.iter().all(|other| *other == step) {
            return picks.iter().fold(true, |all, pick| all & is_piece(pick)).then_some((step.state(), picks.len()));
        }
        loop {
            let has_step = |pick: &i64| usize::try_from(*pick as u64).is_ok_and(|pick| steps.get(pick) == Some(&step));
            let later = picks[count..].iter().zip(&numbers[count..]);
            count += match is_any {
                true => later.take_while(|(pick, _)| has_step(pick)).count(),
                false => later.take_while(|(pick, it)| has_step(pick) & (outside(it) >= 0)).count(),
            };
            if count == picks.len() || step_of(steps, count)?.state() != step.state() {
                return Some((step.state(), count));
            }
            count += 1;
        }
    }
}

/// Looks at a cell's bytes.
#[inline(never)]
fn find_step(
    cells: &Cells<'_>,
    (pick, number): (i64, i64),
    from: &Progress,
    states: &mut Vec<Progress>,
) -> Option<Step> {
    let (piece, mut progress) = (cells.piece(pick)?, from.clone());
    progress.take_bytes(cells.bytes(piece))?;
    let (numbers, least, digits) = match piece.code {
        NO_NUMBER => (Numbers::Any, 0, 0),
        INTEGER => match progress.take_integer()? {
            IntegerRole::Time => (Numbers::Time, 0, 0),
            IntegerRole::OfDecimal => (Numbers::Any, 0, 0),
            IntegerRole::RowMark => (Numbers::RowMark, 0, 0),
        },
        CLOCK => progress.take_text(CLOCK_BYTES).map(|()| (Numbers::Any, 0, 0))?,
        code => {
            let digits = count_digits(number as u64, least_digits(code));
            progress.take_text(digits).map(|()| (Numbers::Digits, least_digits(code), digits))?
        }
    };
    let state = states.iter().position(|known| *known == progress).unwrap_or(states.len());
    if state == states.len() {
        (state < STATES_MAX).then(|| states.push(progress))?;
    }
    Some(Step::new(state, numbers, least, digits))
}
