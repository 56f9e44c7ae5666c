use super::checker::Checker;
use super::column::{BY_LINE, Columns, PADDING, SUMMED, Usual};
use super::packing::Draft;
use super::pieces::{Cells, Pieces, SPARE_BYTES};
use super::rows::Rows;
use super::{Block, CLOCK, DAY_S, DIGITS, INTEGER, NO_NUMBER, compression};
use crate::cbor::{Codec, Reader, Writer};
use crate::entry::{Body, Entry, Known, Measurements, Patch, scan_in, scan_knowing};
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

/// A piece's bytes, its code, and the number after it.
type Cell = (Vec<u8>, u8, i64);

/// A row as `spec/stencils.md` spells it out.
fn spelled_out(row: &[Cell]) -> Vec<u8> {
    let cell = |(bytes, code, number): &Cell| {
        let second = number.wrapping_add(row[0].2.div_euclid(1_000)).rem_euclid(DAY_S);
        let written = match *code {
            NO_NUMBER => Vec::new(),
            INTEGER => number.to_cbor(),
            CLOCK => format!("{:02}:{:02}:{:02}", second / 3_600, second / 60 % 60, second % 60).into_bytes(),
            _ => format!("{:01$}", *number as u64, usize::from(code - 2)).into_bytes(),
        };
        [&bytes[..], &written].concat()
    };
    row.iter().flat_map(cell).collect()
}

fn schema_by_decoder(bytes: &[u8]) -> Option<u64> {
    let mut r = Reader::new(bytes);
    let Ok(Entry::Patch(patch @ Patch { body: Body::Measure(_), .. })) = Entry::decode(&mut r) else { return None };
    r.is_done().then(|| patch.schema())
}

/// Whether the checker passes a frame of these rows. The writer must give their bytes, and the decoder must pass what the checker does.
fn is_passed(checker: &mut Checker, rows: &[Vec<Cell>]) -> bool {
    let columns = Vec::from_iter((0..rows[0].len()).map(|slot| {
        let (mut known, mut outline) = (Vec::new(), Vec::new());
        let picks = Vec::from_iter(rows.iter().map(|row| {
            let piece = [&row[slot].0[..], &[row[slot].1]].concat();
            known.extend((!known.contains(&piece)).then(|| piece.clone()));
            known.iter().position(|it| *it == piece).unwrap() as i64
        }));
        let mut w = Writer::new(&mut outline);
        w.array(known.len());
        known.iter().for_each(|piece| _ = w.bytes(piece));
        outline.extend([0; SPARE_BYTES]);
        let pieces = Pieces::read(&mut Reader::new(&outline), usize::MAX).unwrap();
        (outline, pieces, picks, Vec::from_iter(rows.iter().map(|row| row[slot].2)))
    }));
    let slots = Vec::from_iter(columns.iter().map(|(outline, pieces, picks, numbers)| Cells {
        outline,
        pieces,
        has_own_pieces: true,
        picks,
        numbers,
    }));
    let spelled = Vec::from_iter(rows.iter().map(|row| spelled_out(row)));
    let (all, mut raw) = (spelled.concat(), Vec::new());
    let mut writer = Rows::new(&slots, all.len());
    [rows.len() / 2, rows.len().div_ceil(2)].into_iter().for_each(|count| writer.append(count, &mut raw).unwrap());
    assert_eq!(raw, all);
    assert!(all.is_empty() || Rows::new(&slots, all.len() - 1).append(rows.len(), &mut Vec::new()).is_none());
    let Some(schema) = checker.check(&slots) else { return false };
    let schemas = spelled.iter().map(|row| schema_by_decoder(row).unwrap_or_else(|| panic!("{row:x?} passed")));
    assert_eq!(schemas.max(), Some(schema), "{all:x?}");
    true
}

/// Each has the same count of cells.
fn good_rows() -> [Vec<Cell>; 5] {
    let (piece, time) = (|bytes: &[u8]| (bytes.to_vec(), NO_NUMBER, 7), |head| (vec![head, 0], INTEGER, 1 << 40));
    let value = (b"\x62C1\x82\x04".to_vec(), INTEGER, 127_010);
    let rows = [
        vec![time(0x85), piece(b"\xf6"), value.clone()],
        vec![time(0x88), piece(b"\x63ana"), piece(b"\x61C\xf6"), piece(b"\x61G\xf6\x01")],
        vec![time(0x89), piece(b"\xf6"), value.clone(), piece(b"\xf6\xf6\xf6"), (b"\x64A".to_vec(), DIGITS + 2, 7)],
        vec![piece(b"\x8f\x00\x01\xf6\x61C\x82\x18\x40\x20"), piece(b"\xf6\xf6\xf6\xf6\xf6\xf6\xf6\xf6\x20\x02")],
        vec![
            time(0x90),
            piece(b"\x63ana"),
            value,
            piece(b"\x62G1\x63\xc2\xb5m\xf6"),
            piece(b"\xf6\x82\x02\x18\x64\x82\x02\x19\x01\x2c"),
            (b"\x71a.c:".to_vec(), DIGITS, 17),
            (b" (".to_vec(), CLOCK, 5),
            piece(b")"),
            piece(b"\x86\x61b\x62x "),
            piece(b"\x61c\x61y\x62ca\x61z"),
            (b"\xf6\xf6".to_vec(), INTEGER, 1 << 61),
        ],
    ];
    rows.map(|mut row| {
        row.resize(11, piece(b""));
        row
    })
}

fn edge_numbers() -> Vec<i64> {
    let powers = (0..63).map(|bit| 1 << bit).chain((0..19).map(|power| 10_i64.pow(power)));
    let edges = powers.chain([24, 62_135_596_800_000, 253_370_764_800_000]).flat_map(|it| [it - 1, it, it + 1]);
    edges.chain([i64::MAX]).flat_map(|it| [it, !it]).collect()
}

fn change(cell: &mut Cell, way: u8, at: usize, byte: u8) {
    match way {
        0 => cell.0.get_mut(at).into_iter().for_each(|old| *old = byte),
        1 => cell.0.insert(at, byte),
        2 => cell.0.truncate(at),
        _ => cell.1 = byte % 23,
    }
}

/// The changed row comes after the good one, so that what the checker has learnt from that must not carry over.
#[test]
fn a_row_passes_only_if_it_is_one_valid_measurement() {
    let checker = &mut Checker::default();
    for good in good_rows() {
        assert!(is_passed(checker, &[good.clone(), good.clone()]), "{good:x?}");
        for slot in (0..good.len()).take_while(|slot| *slot == 0 || !good[slot - 1].0.is_empty()) {
            for number in edge_numbers() {
                let mut changed = good.clone();
                changed[slot].2 = number;
                let is_valid = schema_by_decoder(&spelled_out(&changed)).is_some();
                assert_eq!(is_passed(&mut Checker::default(), &[good.clone(), changed]), is_valid, "{slot} {number}");
            }
            for (at, byte) in (0..=good[slot].0.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
                for way in (0..4).filter(|way| *way < 2 || byte < 23) {
                    let mut changed = good.clone();
                    change(&mut changed[slot], way, at, byte);
                    is_passed(&mut Checker::default(), &[good.clone(), changed]);
                }
            }
        }
    }
}

#[test]
fn frames_of_mixed_rows_are_written_to_the_byte_and_pass_only_if_every_row_is_valid() {
    let (good, numbers, mut passed) = (good_rows(), edge_numbers(), 0);
    for seed in 0..400 {
        let (rng, checker) = (&mut Rng::with_seed(seed), &mut Checker::default());
        for _ in 0..3 {
            let (kinds, count) = (rng.usize(..5)..5, rng.usize(1..300));
            let mut rows = Vec::from_iter((0..count).map(|_| good[rng.usize(kinds.clone())].clone()));
            for _ in 0..rng.usize(..3) {
                let (row, slot) = (rng.usize(..count), rng.usize(..11));
                let (other, cell) = (&good[rng.usize(..5)], &mut rows[row][slot]);
                match rng.u8(..7) {
                    4 => cell.2 = *rng.choice(&numbers).unwrap(),
                    5 => *cell = rng.choice(other).unwrap().clone(),
                    6 => cell.0.extend(vec![b'x'; rng.usize(..40_000) >> rng.u8(..12)]),
                    way => change(cell, way, rng.usize(..=cell.0.len()), rng.u8(..)),
                }
            }
            passed += u32::from(is_passed(checker, &rows));
        }
    }
    assert!((400..900).contains(&passed), "{passed}");
}

#[test]
fn frames_of_short_rows_are_written_to_the_byte_and_pass_only_if_every_row_is_valid() {
    let (numbers, mut passed) = (edge_numbers(), 0);
    let text = |len: usize| {
        let mut bytes = Vec::new();
        Writer::new(&mut bytes).text(&"a".repeat(len));
        bytes
    };
    for seed in 0..1_000 {
        let (rng, checker) = (&mut Rng::with_seed(seed), &mut Checker::default());
        let (author, name_len_max) = (text(rng.usize(1..34)), rng.usize(2..32));
        for _ in 0..2 {
            let mut rows = Vec::from_iter((0..rng.usize(1..400)).map(|_| {
                let name = [&text(rng.usize(1..name_len_max))[..], b"\x82\x04"].concat();
                let gauge = text(rng.usize(1..3));
                let (time, value) = (rng.i64(0..1 << 41), *rng.choice(&numbers).unwrap());
                let cells = [(vec![0x86, 0], INTEGER, time), (author.clone(), NO_NUMBER, 0), (name, INTEGER, value)];
                [&cells[..], &[(gauge, NO_NUMBER, 0)]].concat()
            }));
            let (row, slot) = (rng.usize(..rows.len()), rng.usize(..4));
            let cell = &mut rows[row][slot];
            match rng.u8(..8) {
                4.. => cell.2 = *rng.choice(&numbers).unwrap(),
                way => change(cell, way, rng.usize(..=cell.0.len()), rng.u8(..)),
            }
            passed += u32::from(is_passed(checker, &rows));
        }
    }
    assert!((600..1_400).contains(&passed), "{passed}");
}

#[test]
fn every_code_writes_every_kind_of_number_as_the_format_says() {
    let numbers = Vec::from_iter(edge_numbers().into_iter().chain((0..100_000_000).step_by(99_991)));
    for code in 0..23 {
        let row = |number: &i64| vec![(Vec::new(), NO_NUMBER, !number), (Vec::new(), code, *number)];
        is_passed(&mut Checker::default(), &Vec::from_iter(numbers.iter().map(row)));
    }
    is_passed(&mut Checker::default(), &Vec::from_iter((0..DAY_S).map(|second| vec![(Vec::new(), CLOCK, second)])));
}

/// A stretch may start anywhere, such as inside a note's text or before the run.
#[test]
fn a_scan_gives_the_same_with_known_stretches_as_without() {
    let good = good_rows().map(|row| spelled_out(&row));
    let literals: [&[u8]; 6] = [b"", b"", b"\x84\x02\x01\xf6\x61n", &good[0], b"\x84\x02\x01\xf6\x75", b"\x81\x09"];
    for seed in 0..20_000 {
        let (rng, mut frame, mut stretches) = (&mut Rng::with_seed(seed), Vec::new(), Vec::new());
        for _ in 0..rng.usize(1..4) {
            frame.extend(rng.choice(literals).unwrap());
            let rows = Vec::from_iter((0..rng.usize(1..3)).map(|_| rng.choice(&good).unwrap().clone()));
            let schema = rows.iter().filter_map(|row| schema_by_decoder(row)).max().unwrap();
            let start = frame.len();
            frame.extend(rows.concat());
            stretches.push(Measurements { bytes: start..frame.len(), count: rows.len() as u32, schema });
        }
        frame.extend(rng.choice(literals).unwrap());
        let (entries, schema) = (&frame[rng.choice([0, 0, 0, 6, 20]).unwrap()..], rng.choice([1, 4]).unwrap());
        let known = Known { stretches: &stretches, end: frame.len() };
        assert_eq!(scan_knowing(schema, entries, known), scan_in(schema, entries), "seed {seed}");
    }
}
