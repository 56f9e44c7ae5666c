use super::column::{BY_LINE, Columns, PADDING, SUMMED, Usual};
use super::expand::{self, Cells, Piece};
use super::packing::Draft;
use super::{Block, INTEGER, NO_NUMBER, compression, plain};
use crate::cbor::Codec;
use crate::entry::{Body, Entry, Patch};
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

/// Whether the row of these pieces and numbers is taken for plain. If so, the decoder and the general writer must agree.
fn is_plain(pieces: &[(Vec<u8>, u8); 4], time: i64, value: i64) -> bool {
    let pieces: [_; 4] = std::array::from_fn(|slot| [Piece::new(slot, &pieces[slot].0, pieces[slot].1)]);
    let numbers = [[time], [7], [value], [7]];
    let slots: [_; 4] = std::array::from_fn(|at| Cells { pieces: &pieces[at], picks: &[0], numbers: &numbers[at] });
    let [mut quick, mut general] = [[0; 512]; 2];
    let Some(len) = plain::write_rows(&mut quick, &slots, 0..1) else { return false };
    assert_eq!(expand::write_rows(&mut general, &slots, 0..1).unwrap().len(), 512 - len);
    assert_eq!(quick[..len], general[..len]);
    let mut r = crate::cbor::Reader::new(&quick[..len]);
    let Ok(Entry::Patch(patch @ Patch { body: Body::Measure(_), .. })) = Entry::decode(&mut r) else {
        panic!("{:x?} is no measurement", &quick[..len])
    };
    assert!(r.is_done() && patch.schema() == 1, "{:x?}", &quick[..len]);
    true
}

#[test]
fn a_row_is_plain_only_if_it_is_one_valid_measurement() {
    let ends: [(u8, &[u8]); 4] = [(0x85, b""), (0x86, b"\x62G1"), (0x87, b"\xf6\x62mm"), (0x88, b"\x61G\xf6\x01")];
    for ((head, end), author) in ends.into_iter().flat_map(|end| [(end, &b"\xf6"[..]), (end, b"\x63ana")]) {
        let pieces = [(&[head, 0][..], INTEGER), (author, NO_NUMBER), (b"\x62C1\x82\x04", INTEGER), (end, NO_NUMBER)];
        let pieces = pieces.map(|(bytes, code)| (bytes.to_vec(), code));
        assert!(is_plain(&pieces, 1 << 40, 127_010));
        for number in (0..63).flat_map(|bit| [1 << bit, (1 << bit) - 1]).chain([i64::MAX]).flat_map(|it| [it, !it]) {
            is_plain(&pieces, number, 1);
            assert!(is_plain(&pieces, 1 << 40, number));
            let mut bytes = [0; 32];
            let len = plain::write_integer(&mut bytes, number);
            assert_eq!(bytes[..len], number.to_cbor());
        }
        for (slot, byte) in (0..4).flat_map(|slot| (0..=255).map(move |byte| (slot, byte))) {
            for (at, change) in (0..=pieces[slot].0.len()).flat_map(|at| (0..4).map(move |change| (at, change))) {
                let mut changed = pieces.clone();
                let (bytes, code) = &mut changed[slot];
                match change {
                    0 => bytes.get_mut(at).into_iter().for_each(|old| *old = byte),
                    1 => bytes.insert(at, byte),
                    2 => bytes.truncate(at),
                    _ => *code = byte % 5,
                }
                is_plain(&changed, 1 << 40, 127_010);
            }
        }
    }
}
