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
