//! A plant with a floor reads, judges and exports as one that has dropped nothing.

use crate::site::*;
use fastrand::Rng;
use std::sync::Arc;
use twinlaw_archive::{Archive, Fault, Manifest, MemoryPlace, Shape};
use twinlaw_history::Role;
use twinlaw_runtime::*;
use twinlaw_store::{LogPosition, MemoryDisk, NewEra, Source, Store};

const PARTS: [&str; 5] = ["SN-1", "SN-2", "SN-3", "SN-4", "SN-5"];

/// Goes on past each fault of the archive.
fn warm<T>(plant: &Replica, archive: &Archive, mut attempt: impl FnMut() -> Result<T>) -> T {
    let mut pins = Default::default();
    loop {
        match attempt() {
            Ok(found) => return found,
            Err(error) => _ = plant.store().fetch(error.unfetched().ok_or(&error).unwrap(), archive, &mut pins),
        }
    }
}

fn decide(plant: &Replica, archive: &Archive, key: &str, steps: &[serde_json::Value]) -> Decision {
    warm(plant, archive, || match plant.tick(input(vec![keyed(key, steps)]))?.answers.remove(0) {
        Answer::Failed(error) => Err(error),
        answer => Ok(decided(&answer).clone()),
    })
}

/// Everything that a user can ask about a part.
fn answers(plant: &Replica, part: &str, at: &At) -> Result<Option<[Vec<u8>; 4]>> {
    if !plant.has_part(part)? {
        return Ok(None);
    }
    let export =
        plant.export(&ExportRequest { part: part.to_owned(), at: at.clone(), photos: true, now_ms: NOW_MS })?;
    let dossier = twinlaw_audit::Dossier::open(export.into(), None).unwrap();
    let exported = dossier.as_exported();
    Ok(Some([
        plant.reading(part, at)?,
        plant.trail(part, at)?,
        exported.reading(),
        exported.trail().flatten().collect(),
    ]))
}

fn run(seed: u64) -> usize {
    let (site, rng, place) = (Site::new(), &mut Rng::with_seed(seed), Arc::new(MemoryPlace::new(seed)));
    let (archive, cache_bytes) = (Archive::new(vec![place.clone()]), [0, 1 << 20][rng.usize(..2)]);
    let mut plant = site.node(Role::Plant, |options| {
        (options.store.checkpoint_bytes, options.store.archive_cache_bytes) = (256, cache_bytes);
    });
    let (whole, tablets) = (site.plant(), [site.tablet(), site.tablet()]);
    let (mut era, mut archived) = (None::<Manifest>, LogPosition::default());
    let (mut orders, mut bases, mut drops) = (Vec::new(), Vec::new(), 0);
    for step in 0..80 {
        let [part, other] = [(); 2].map(|()| PARTS[rng.usize(..PARTS.len())]);
        place.set_faults(&Fault::ALL, 0.2);
        match rng.u8(..10) {
            0..4 => {
                let steps = [revise(part), hold(part, "H"), lift(part, "H"), release(part), install(part, other)];
                let (key, steps) =
                    (format!("key-{step}"), [steps[rng.usize(..4 + usize::from(part != other))].clone()]);
                let expected = gist(&tick(&site.copy(&whole), vec![keyed(&key, &steps)])[0]);
                let decision = decide(&plant, &archive, &key, &steps);
                assert_eq!(gist(&Answer::Decided(decision.clone())), expected, "seed {seed}");
                orders.push((key, steps, decision));
                send(&plant, &whole);
            }
            4..7 => {
                let tablet = &tablets[rng.usize(..2)];
                if rng.u8(..3) == 0 {
                    fetch(tablet, &whole, &[part]);
                }
                record(tablet, &[measure(part, ["1.5", "1.6", "3"][rng.usize(..3)]), count(part)]);
                send(tablet, &whole);
                let suffix = offer(&whole, &plant);
                warm(&plant, &archive, || plant.admit(std::slice::from_ref(&suffix)));
                bases.push((part, At::Basis(whole.basis_held(part).unwrap())));
            }
            _ if archived == whole.store().snapshot().position() => {}
            choice => {
                place.set_faults(&[], 0.0);
                let (held, options) = (whole.store().snapshot(), whole.store().options().clone());
                let (shape, scratch) = (Shape { page_bytes: 1500, ..Shape::default() }, Arc::new(MemoryDisk::new(1)));
                let new =
                    NewEra { archive: &archive, previous: era.as_ref(), shape, source: Source::Own, scratch, options };
                let packs = held.packs_between(std::mem::replace(&mut archived, held.position())..held.position());
                let era = era.insert(new.write(packs.map(|pack| Ok(pack?.1))).unwrap());
                if choice == 7 {
                    let disk = MemoryDisk::new(seed);
                    Store::begin(Arc::new(disk.clone()), plant.options.store.clone(), era).unwrap();
                    plant = site.open(disk, plant.identity().clone(), plant.options.clone());
                } else {
                    let end = plant.store().close().unwrap();
                    while plant.store().needs_maintenance() {
                        plant.store().maintain().unwrap();
                    }
                    drops += usize::from(warm(&plant, &archive, || plant.raise_floor(end, era)));
                }
            }
        }
        assert_eq!((plant.history_hash(), plant.entries()), (whole.history_hash(), whole.entries()), "seed {seed}");
        for (part, at) in [(other, At::Latest)].iter().chain(rng.choice(&bases)) {
            let ours = warm(&plant, &archive, || answers(&plant, part, at));
            assert!(ours == answers(&whole, part, at).unwrap(), "seed {seed}: {part} differs at step {step}");
        }
        if let Some((key, steps, first)) = rng.choice(&orders) {
            assert_eq!(decide(&plant, &archive, key, steps), *first, "seed {seed}: a retry takes effect once");
        }
    }
    drops
}

#[test]
fn readings_exports_and_receipts_do_not_depend_on_what_was_dropped() {
    let last = std::env::var("TWINLAW_LAST_SEED").map_or(15, |seed| seed.parse().unwrap());
    assert!((0..=last).map(run).sum::<usize>() > 50);
}
