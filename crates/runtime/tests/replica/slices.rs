//! Lists whose parts lie together in their packs, and so are served as they are stored.

use crate::site::*;
use bytes::Bytes;
use twinlaw_history::{Item, Pack, SLICE_MARK};
use twinlaw_runtime::*;
use twinlaw_store::{Source, Verified};

fn names(range: std::ops::Range<usize>) -> Vec<String> {
    range.map(|serial| format!("P{serial:03}")).collect()
}

fn strs(names: &[String]) -> Vec<&str> {
    names.iter().map(String::as_str).collect()
}

/// Each part gets a revision, then some measurements, and then a hold. Each of those is one pack.
fn plant_with_lot(site: &Site, lot: &[String]) -> Node {
    let (plant, writer) = (site.plant(), site.tablet());
    tick(&plant, lot.iter().map(|part| site.order(&[revise(part)])).collect());
    fetch(&writer, &plant, &strs(lot));
    record(&writer, &Vec::from_iter(lot.iter().flat_map(|part| ["1.5", "2"].map(|value| measure(part, value)))));
    send(&writer, &plant);
    tick(&plant, lot.iter().map(|part| site.order(&[hold(part, "H")])).collect());
    plant
}

fn serve(plant: &Replica, reader: &Replica, list: &[String]) -> Vec<Bytes> {
    answer(plant, &plant.store().snapshot(), &requests(reader, &strs(list)), &[]).unwrap()
}

fn slices(site: &Site, suffix: &Verified) -> Vec<Pack> {
    let packs = suffix.spool().packs().map(Result::unwrap).filter(|bytes| bytes[0] == SLICE_MARK);
    packs.map(|bytes| Pack::parse(bytes, site.root.fleet()).unwrap()).collect()
}

#[test]
fn most_of_a_lot_comes_in_slices_that_bring_no_other_part_and_can_be_passed_on() {
    let site = Site::new();
    let (plant, reader, next) = (plant_with_lot(&site, &names(0..300)), site.tablet(), site.tablet());
    let list = [names(40..150), names(151..290)].concat();
    let suffix = take_in(&reader, &plant, &serve(&plant, &reader, &list)).unwrap();
    let sliced = slices(&site, &suffix);
    assert_eq!(
        sliced.len(),
        4,
        "measurements and holds, on each side of the gap. The revisions are shorter than their head"
    );
    admit(&reader, suffix);
    let reader = site.restart(reader);
    assert_eq!(reader.store().snapshot().all_parts().unwrap(), list);
    assert_eq!([reader.entries(), fetch(&next, &reader, &strs(&list))], [6 * list.len() as u64; 2]);
    list.iter().for_each(|part| assert!([&reader, &next].iter().all(|node| read(node, part) == read(&plant, part))));
    assert_sound(&reader);
    assert_eq!(fetch(&reader, &plant, &strs(&list)), 0);
    assert!(next.store().verify_packs(&sliced[..1], Source::Peer).is_err(), "a suffix may not have a slice");
}

#[test]
fn a_slice_comes_with_the_plan_that_only_its_runs_cite() {
    let site = Site::new();
    let (plant, reader, lot) = (site.plant(), site.tablet(), names(0..128));
    site.accept(&plant, &[revise("first")]);
    tick(&plant, lot.iter().map(|part| site.order(&[revise(part)])).collect());
    let chunks = serve(&plant, &reader, &lot);
    let suffix = take_in(&reader, &plant, &chunks).unwrap();
    assert_eq!((chunks.len(), slices(&site, &suffix).len()), (1, 1));
    admit(&reader, suffix);
    assert_eq!(read(&reader, "P100"), read(&plant, "P100"));
}

#[test]
fn adopted_runs_go_in_no_slice() {
    let site = Site::new();
    let (plant, lost, reader, lot) = (site.plant(), site.tablet(), site.tablet(), names(0..128));
    record(&lost, &Vec::from_iter(lot.iter().map(|part| count(part))));
    lost.as_tablet().seal(Vec::new()).unwrap();
    adopt(&plant, &lost, &strs(&lot));
    assert_eq!(fetch(&site.tablet(), &plant, &strs(&lot)), 128);
    // Each run is now in the log twice.
    send(&lost, &plant);
    fetch(&reader, &plant, &strs(&lot));
    assert_eq!((reader.entries(), read(&reader, "P064")), (128, read(&plant, "P064")));
    assert_sound(&reader);
}

#[test]
fn a_changed_slice_is_refused_or_brings_only_true_runs() {
    let (site, mut rng) = (Site::new(), fastrand::Rng::with_seed(1));
    let (plant, writer, reader, lot) = (site.plant(), site.tablet(), site.tablet(), names(0..64));
    for parts in [&names(999..1_000), &lot] {
        let values = parts.iter().flat_map(|part| (0..8).map(|value| measure(part, &format!("1.{value}"))));
        record(&writer, &Vec::from_iter(values));
        send(&writer, &plant);
    }
    let runs = |chunk: Bytes| {
        let packs = slices(&site, &*take_in(&reader, &plant, &[chunk]).ok()?);
        Some(Vec::from_iter(
            packs.iter().flat_map(|it| it.items().unwrap()).filter_map(Item::into_run).map(|it| it.last()),
        ))
    };
    let [good] = &serve(&plant, &reader, &lot)[..] else { panic!("it is one slice") };
    let (true_runs, mut refused) = (runs(good.clone()).unwrap(), 0);
    assert_eq!(true_runs.len(), 64);
    for at in 0..good.len() {
        let mut chunk = good.to_vec();
        chunk[at] ^= 1 << rng.u8(..8);
        match runs(chunk.into()) {
            Some(runs) => assert_eq!(runs, true_runs, "byte {at}"),
            None => refused += 1,
        }
    }
    assert!(refused > good.len() * 3 / 4, "{refused} of {}", good.len());
}
