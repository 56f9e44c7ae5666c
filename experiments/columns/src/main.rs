//! One tablet's shift of 50,000 measurements, in frames of rows and of columns. `journal/rows-or-columns.md` has the results.

mod columns;

use std::collections::BTreeMap;
use std::time::Instant;
use twinlaw_fleet::workload::inspection::Length;
use twinlaw_fleet::workload::{Shape, Workload};
use twinlaw_history::cbor::{Reader, Writer};
use twinlaw_history::entry::{Body, Decimal, Entry, Measure, Patch, Time};
use twinlaw_history::*;
use zstd::bulk::{Compressor, Decompressor};

const PATCHES: f64 = 50_000.0;
const WRITER: WriterId = WriterId([1; 32]);
/// What a frame takes in its pack's head: its hash and three numbers.
const HEAD_BYTES: usize = 42;

/// Each run has one parent and one revision seen, as on a part with history.
fn shift(parts: u32) -> Vec<Run> {
    let workload = Workload::new(Shape::from_flags(&format!("--reference --tablet-parts {parts}")).unwrap());
    let mut runs = BTreeMap::new();
    for (_, patch) in workload.shift_patches(0, 0) {
        let run = runs.entry(patch.part.clone()).or_insert_with(|| {
            let id = |domain: Domain| domain.hash(patch.part.as_bytes());
            let parents = Basis::from_iter([Position { height: Height(100), id: EntryId(id(Domain::Entry)) }]);
            let seen = vec![EffectId(id(Domain::Effect))];
            RunBuilder::new(WRITER, &Header { part: patch.part.clone(), nonce: [7; 8], parents, seen })
        });
        let body = Body::Measure(Measure {
            characteristic: patch.characteristic.as_deref().unwrap(),
            value: Decimal::new(Length::parse(patch.value.as_deref().unwrap()).unwrap().0.into(), 4),
            gauge: patch.gauge,
            unit: patch.unit,
            ..Measure::default()
        });
        let at = Time::saturating_from_unix_ms(patch.at_ms);
        run.push(&Entry::Patch(Patch { by: Some(&patch.by), ..Patch::new(at, body) }));
    }
    runs.into_values().map(|run| run.finish().unwrap()).collect()
}

fn encode_rows(runs: &[Run], zstd: &mut Compressor<'_>) -> Vec<u8> {
    let mut raw = Vec::new();
    runs.iter().for_each(|run| _ = Writer::new(&mut raw).array(2).uint(0).bytes(run.bytes()));
    zstd.compress(&raw).unwrap()
}

fn decode_rows(stored: &[u8], zstd: &mut Decompressor<'_>, mut visit: impl FnMut(&[u8]) -> bool) {
    let len = zstd::zstd_safe::get_frame_content_size(stored).unwrap().unwrap();
    let raw = zstd.decompress(stored, len as usize).unwrap();
    let mut r = Reader::new(&raw);
    while !r.is_done() && visit(r.array().and_then(|_| r.uint()).and_then(|_| r.bytes()).unwrap()) {}
}

fn median_us(tries: usize, mut work: impl FnMut(usize)) -> f64 {
    let time = |attempt| {
        let start = Instant::now();
        work(attempt);
        start.elapsed().as_secs_f64() * 1e6
    };
    let mut times: Vec<_> = (0..tries).map(time).collect();
    times.sort_by(f64::total_cmp);
    times[tries / 2]
}

fn measure(runs: &[Run], frame_runs: usize, as_columns: bool) {
    let (mut compressor, mut zstd) = (Compressor::new(3).unwrap(), Decompressor::new().unwrap());
    let (encode, mut frames) = (if as_columns { columns::encode } else { encode_rows }, Vec::new());
    let write_us =
        median_us(5, |_| frames = runs.chunks(frame_runs).map(|runs| encode(runs, &mut compressor)).collect());
    // Checks and hashes the wanted runs of a frame, as an importer does, and compares their ids with the originals.
    let mut take = |frame: usize, wanted: std::ops::Range<usize>| {
        let mut index = frame * frame_runs;
        let visit = |bytes: &[u8]| {
            if wanted.contains(&index) {
                assert_eq!(Run::parse(WRITER, bytes.to_vec().into()).unwrap().last(), runs[index].last());
            }
            index += 1;
            index < wanted.end
        };
        let stored: &Vec<u8> = &frames[frame];
        if as_columns {
            columns::decode(stored, &mut zstd, visit)
        } else {
            decode_rows(stored, &mut zstd, visit)
        }
        assert_eq!(index, wanted.end.min((frame + 1) * frame_runs));
    };
    let import_us = median_us(21, |_| (0..frames.len()).for_each(|frame| take(frame, 0..runs.len())));
    let one_us = median_us(1001, |attempt| {
        let index = attempt * 7919 % runs.len();
        take(index / frame_runs, index..index + 1);
    });
    let bytes = frames.iter().map(|frame| frame.len() + HEAD_BYTES).sum::<usize>() as f64 / PATCHES;
    let (form, write_ms, rate) = (if as_columns { "columns" } else { "rows" }, write_us / 1e3, PATCHES / import_us);
    println!("{},{frame_runs},{form},{bytes:.2},{write_ms:.1},{rate:.2},{one_us:.0}", runs.len());
}

fn main() {
    println!("runs,runs a frame,form,B a patch,ms to write,M patches/s,us for one run");
    // But for the second, these are the frames that a pack has today.
    for (parts, frame_runs) in [(400, 4), (400, 32), (5_000, 32), (50_000, 128)] {
        let runs = shift(parts);
        [false, true].into_iter().for_each(|as_columns| measure(&runs, frame_runs, as_columns));
    }
}
