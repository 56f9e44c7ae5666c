use super::column::{BY_LINE, Columns, PADDING, SUMMED, Usual};
use super::packing::Draft;
use super::{Block, compression};
use fastrand::Rng;

fn number(rng: &mut Rng, bits: u32) -> i64 {
    if rng.u8(..40) == 0 { rng.choice([i64::MIN, i64::MAX, 0, -1]).unwrap() } else { rng.i64(..) >> (64 - bits) }
}

#[test]
fn a_column_reads_as_it_was_written_in_every_mode() {
    for seed in 0..4_000 {
        let rng = &mut Rng::with_seed(seed);
        let (count, bits, step) = (rng.usize(1..70), rng.u32(1..=64), rng.choice([1, 1, 1_000, i64::MIN]).unwrap());
        let numbers = Vec::from_iter((0..count).map(|_| number(rng, bits).wrapping_mul(step)));
        let (of_lines, widths) = ([(); 3].map(|()| number(rng, bits)), [(); 3].map(|()| rng.u8(..=64)));
        let rows = Vec::from_iter((0..count).map(|_| (rng.u32(..3), rng.u8(..8))));
        let usual = Vec::from_iter(rows.iter().map(|(line, _)| of_lines[*line as usize]));
        let mut draft = Draft::default();
        [0, SUMMED, BY_LINE, SUMMED | BY_LINE].iter().for_each(|mode| draft.column(&numbers, &usual, &[*mode]));
        let of_rows = Vec::from_iter(rows.iter().map(|(line, least)| widths[*line as usize].max(*least)));
        draft.column_in_widths(&numbers, &usual, &of_rows);

        let stored = draft.finish(0, 1);
        let block = Block::parse(&stored).unwrap();
        let outline = compression::decompress(block.outline, block.outline_len).unwrap();
        let padded = [block.bits, &[0; PADDING]].concat();
        let (mut columns, mut read) = (Columns::new(&outline, &padded), vec![0; count]);
        for column in 0..5 {
            columns.read_into(&mut read, Some(Usual { rows: &rows, numbers: &of_lines, widths: &widths })).unwrap();
            assert_eq!(read, numbers, "seed {seed}, column {column}");
        }
        columns.finish().unwrap();
    }
}
