use super::*;
use crate::cold::Use;
use crate::{Archive, Blocks, MemoryPlace, Shape};
use fastrand::Rng;
use std::collections::BTreeMap;
use std::sync::Arc;

fn word(rng: &mut Rng, len_max: usize) -> Vec<u8> {
    (0..rng.usize(..=len_max)).map(|_| [0, 1, 0xff][rng.usize(..3)]).collect()
}

#[test]
fn merged_tables_of_any_depth_read_as_a_map_does() {
    for seed in 0..60 {
        let (rng, archive) = (&mut Rng::with_seed(seed), Archive::new(vec![Arc::new(MemoryPlace::new(seed))]));
        let shape = Shape { node_bytes: rng.u32(..200), object_bytes: rng.u32(..2000), ..Shape::default() };
        let writer = || TableWriter::new(&archive, (shape, crate::Format::Second), Vec::new());
        let (mut all, mut roots) = (BTreeMap::<_, Vec<u8>>::new(), Vec::new());
        for _ in 0..rng.usize(1..4) {
            let count = [0, 1, 30, 900][rng.usize(..4)];
            let rows = BTreeMap::from_iter((0..count).map(|_| (word(rng, 7), word(rng, 3))));
            rows.iter().for_each(|(key, value)| all.entry(key.clone()).or_default().extend(value));
            roots.push(writer().write(rows).unwrap());
        }
        let step = |writer, size| merge(writer, roots.iter().copied(), |_, a, b| Ok([a, b].concat()), size).unwrap();
        assert_eq!(step(writer(), u64::MAX), (writer().write(all.clone()).unwrap(), true));
        let mut merged = step(writer(), rng.u64(..500));
        while !merged.1 {
            merged = step(writer().resume(merged.0).unwrap(), rng.u64(..500));
        }
        let root = &merged.0;
        assert_eq!(step(writer().resume(*root).unwrap(), 0), merged);

        let blocks = &Blocks::new(Default::default(), 0, rng.usize(..5000));
        let (table, own) =
            (Table { blocks, root, used: Use::Other }, |a: &[u8], b: &[u8]| Ok((a.to_vec(), b.to_vec())));
        for _ in 0..40 {
            let (prefix, from) = (word(rng, 4), word(rng, 2));
            let rows = all.range([&prefix[..], &from].concat()..);
            let rows = Vec::from_iter(rows.map_while(|(key, value)| own(key.strip_prefix(&prefix[..])?, value).ok()));
            assert_eq!(blocks.warm(&archive, || table.all((&prefix, &from), &own)).unwrap(), rows, "seed {seed}");
            assert_eq!(blocks.warm(&archive, || table.first((&prefix, &from), own)).unwrap().as_ref(), rows.first());
        }
    }
}

#[test]
fn a_step_that_was_fetched_ahead_gives_the_same_table_and_asks_for_nothing_if_that_was_enough() {
    for seed in 0..30 {
        let (rng, place) = (&mut Rng::with_seed(seed), Arc::new(MemoryPlace::new(seed)));
        let archive = Archive::new(vec![place.clone()]);
        let shape = Shape { node_bytes: rng.u32(100..300), object_bytes: rng.u32(..2000), ..Shape::default() };
        let writer = |archive| TableWriter::new(archive, (shape, crate::Format::Third), Vec::new());
        let mut table = |count| BTreeMap::from_iter((0..count).map(|_| (word(rng, 12), word(rng, 3))));
        let inputs = Vec::from_iter([0, 1, 900, 2_000].map(|count| writer(&archive).write(table(count)).unwrap()));
        let (mut step, mut is_done) = (Step { inputs, so_far: None }, false);
        while !is_done {
            let (room_bytes, is_enough) = (rng.u64(..6_000), rng.bool());
            place.set_faults(&crate::Fault::ALL, if is_enough { 0.0 } else { 0.1 });
            let before = place.round_trips();
            let fetched = step.fetch(&archive, if is_enough { 1 << 20 } else { rng.u64(..3_000) });
            assert!(place.round_trips() - before <= 4, "seed {seed}: one for each level");
            place.set_faults(&[], 0.0);
            let run = |archive: &Archive| {
                let writer = TableWriter::new(archive, (shape, crate::Format::Third), Vec::new());
                let writer = step.so_far.into_iter().try_fold(writer, TableWriter::resume).unwrap();
                merge(writer, step.inputs.iter().copied(), |_, a, b| Ok([a, b].concat()), room_bytes).unwrap()
            };
            // An empty place has none of the inputs.
            let source = if is_enough { Archive::new(vec![Arc::new(MemoryPlace::new(0))]) } else { archive.clone() };
            let merged = run(&source.having(fetched));
            assert_eq!(merged, run(&archive), "seed {seed}");
            (step.so_far, is_done) = (Some(merged.0), merged.1);
        }
    }
}
