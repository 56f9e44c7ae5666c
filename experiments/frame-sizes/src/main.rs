//! One tablet's shift of 50,000 patches, framed in several ways. `journal/format.md` has the results.

use std::collections::BTreeMap;
use std::time::Instant;
use twinlaw_fleet::workload::{Shape, Workload};
use twinlaw_history::cbor::{Codec, Writer};
use twinlaw_history::entry::Time;
use twinlaw_history::*;
use twinlaw_laws::{State, parse_patches};

const PATCHES: f64 = 50_000.0;
const WRITER: WriterId = WriterId([1; 32]);

/// Each run has one parent and one revision seen, as on a part with history. No two runs share either id.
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
        let draft = parse_patches(&serde_json::to_vec(&patch).unwrap()).unwrap().remove(0);
        run.push(&draft.entry(&State::default(), Time::default()));
    }
    runs.into_values().map(|run| run.finish().unwrap()).collect()
}

fn without_seen(run: &Run) -> Run {
    let mut bare = RunBuilder::new(WRITER, &Header { seen: Vec::new(), ..run.header().clone() });
    run.decoded().for_each(|(entry, _)| _ = bare.push(&entry));
    bare.finish().unwrap()
}

/// The item, with the writer's id as well if `with_writer`.
fn item(run: &Run, with_writer: bool) -> Vec<u8> {
    let mut out = Vec::new();
    Writer::new(&mut out).array(2).uint(0).bytes(&[&WRITER.0[..32 * usize::from(with_writer)], run.bytes()].concat());
    out
}

/// How many items each frame takes: as many as fit, or if `aligned`, as many as fit and form a node of the tree.
fn cut(items: &[Vec<u8>], target_bytes: usize, aligned: bool) -> Vec<std::ops::Range<usize>> {
    let (mut frames, mut start) = (Vec::new(), 0);
    while start < items.len() {
        let end = |count: usize| (start + count).min(items.len());
        let mut count = 1;
        loop {
            let next = if aligned { count * 2 } else { count + 1 };
            let fits = items[start..end(next)].iter().map(Vec::len).sum::<usize>() <= target_bytes;
            if end(count) == items.len() || !fits || next > limits::FRAME_ITEMS || (aligned && start % next != 0) {
                break;
            }
            count = next;
        }
        frames.push(start..end(count));
        start = end(count);
    }
    frames
}

fn compress(items: &[Vec<u8>]) -> Vec<u8> {
    let raw = items.concat();
    let compressed = zstd::bulk::compress(&raw, 3).unwrap();
    if compressed.len() < raw.len() - raw.len() / 8 { compressed } else { raw }
}

/// A pack as `spec/format.md` lays it out, with a blank signature.
fn pack(runs: &[Run], target_bytes: usize, with_writer: bool) -> Vec<u8> {
    let items: Vec<_> = runs.iter().map(|run| item(run, with_writer)).collect();
    let leaves = merkle::nodes(runs.iter().map(|run| merkle::leaf(&(0_u64, run.last().id).to_cbor())));
    let (frames, mut head, mut body) = (cut(&items, target_bytes, true), Vec::new(), Vec::new());
    let mut w = Writer::new(&mut head);
    w.array(3)
        .uint(1)
        .array(6)
        .uint(1)
        .put(&WRITER)
        .uint(2)
        .put(&[2; 32])
        .bool(false)
        .put(&[3; 64])
        .array(frames.len());
    for frame in frames {
        let (stored, raw_len) = (compress(&items[frame.clone()]), items[frame.clone()].concat().len());
        w.array(4).uint(frame.len() as u64).uint(raw_len as u64).uint(stored.len() as u64);
        w.put(&merkle::root(&leaves[frame]));
        body.extend(stored);
    }
    [(head.len() as u64).to_cbor(), head, body].concat()
}

/// The same with frames cut anywhere, and so with each leaf stored. A frame's line in the head takes about 10 bytes.
fn stored_leaves_len(runs: &[Run], target_bytes: usize) -> usize {
    let items: Vec<_> = runs.iter().map(|run| item(run, false)).collect();
    let frames = cut(&items, target_bytes, false).into_iter().map(|frame| compress(&items[frame]).len() + 10);
    145 + frames.sum::<usize>() + 32 * runs.len()
}

/// Parses the head, then decodes and checks one frame, and makes the run's proof. It gives the median.
fn take_one_us(pack: &[u8], runs: usize) -> f64 {
    let take = |attempt: usize| {
        let (index, start) = ((attempt * 7919 % runs) as u32, Instant::now());
        let head = PackHead::parse(pack, FleetId::default()).unwrap();
        let number = head.frame_of(index).unwrap();
        let frame = head.frame(number, &pack[head.spans()[number].bytes.clone()]).unwrap();
        std::hint::black_box(head.proof(&frame, index).unwrap());
        start.elapsed().as_secs_f64() * 1e6
    };
    let mut times: Vec<_> = (0..301).map(take).collect();
    times.sort_by(f64::total_cmp);
    times[150]
}

fn main() {
    for parts in [400, 5_000, 50_000] {
        let runs = shift(parts);
        println!("{} runs: frame KiB, B a patch, with stored leaves, us to take one run", runs.len());
        for kib in [4, 8, 16, 32, 64, 256, 8192] {
            let pack = pack(&runs, kib << 10, false);
            let (aligned, stored) = (pack.len() as f64, stored_leaves_len(&runs, (kib << 10).min(256 << 10)) as f64);
            let stored = if kib > 256 { "-".into() } else { format!("{:.2}", stored / PATCHES) };
            println!("{kib:>6} {:>8.2} {stored:>8} {:>8.0}", aligned / PATCHES, take_one_us(&pack, runs.len()));
        }
        let bare: Vec<_> = runs.iter().map(without_seen).collect();
        let [bare, with_writer] =
            [pack(&bare, 32 << 10, false), pack(&runs, 32 << 10, true)].map(|pack| pack.len() as f64);
        println!(
            "at 32 KiB: {:.2} with no `seen`, {:.2} with the writer in each run",
            bare / PATCHES,
            with_writer / PATCHES
        );
    }
}
