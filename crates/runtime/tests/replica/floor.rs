//! A plant with a floor reads, judges, lists, recalls and exports as one that has dropped nothing.

mod marks;

use crate::site::*;
use fastrand::Rng;
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_archive::{Archive, Fault, Manifest, MemoryPlace, Shape};
use twinlaw_history::Role;
use twinlaw_laws::Status;
use twinlaw_laws::rows::Selection;
use twinlaw_runtime::*;
use twinlaw_store::{Disk, LogPosition, MemoryDisk, NewEra, Overlay, Source, Store};

const PARTS: [&str; 7] = ["SN-1", "SN-10", "SN-2", "SN-3", "SN-4", "SN-5", "T"];
const NAMES: [&str; 4] = ["a", "b", "c", "d"];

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
    warm(plant, archive, || match plant.as_plant().tick(input(vec![keyed(key, steps)]))?.answers.remove(0) {
        Answer::Failed(error) => Err(error),
        answer => Ok(decided(&answer).clone()),
    })
}

/// Everything that a user can ask about a part.
fn answers(plant: &Replica, part: &str, at: &At) -> Result<Option<[Vec<u8>; 4]>> {
    if !plant.has_part(part)? {
        return Ok(None);
    }
    let export = plant.export(&ExportRequest {
        part: part.to_owned(),
        at: at.clone(),
        photos: true,
        as_held: true,
        known_at: None,
        now_ms: NOW_MS,
    })?;
    let dossier = twinlaw_audit::Dossier::open(export.into(), None).unwrap();
    let exported = dossier.as_exported();
    Ok(Some([
        plant.reading(part, at)?,
        plant.trail(part, at)?,
        exported.reading(),
        exported.trail().flatten().collect(),
    ]))
}

fn any_filter(rng: &mut Rng, writer: &Replica) -> Filter {
    let name = |rng: &mut Rng| rng.choice(NAMES).filter(|_| rng.u8(..3) == 0).map(str::to_owned);
    let has_written = !writer.store().snapshot().tips(writer.identity().id()).is_empty();
    Filter {
        statuses: (0..rng.usize(..3)).filter_map(|_| rng.choice(Status::ALL)).collect(),
        prefix: ["", "", "SN-", "SN-1"][rng.usize(..4)].to_owned(),
        from: ["", "", "SN-2"][rng.usize(..3)].to_owned(),
        tag: name(rng),
        gauge: name(rng),
        fields: twinlaw_history::entry::Fields::sought(name(rng).as_deref().map(|heat| ("heat", heat))).unwrap(),
        writer: (has_written && rng.u8(..3) == 0).then(|| writer.identity().id().to_string()),
        in_question: false,
    }
}

fn listing(plant: &Replica, archive: &Archive, filter: &Filter, limit: usize) -> Vec<Listed> {
    let (mut all, mut next) = (Vec::new(), None);
    loop {
        let page = warm(plant, archive, || plant.parts(filter, next.as_deref(), limit));
        all.extend(page.parts);
        let Some(text) = page.next else { return all };
        next = Some(text);
    }
}

/// Each selected measurement, with why it does not count, and each open finding.
fn table(plant: &Replica, archive: &Archive, Filter { prefix, gauge, fields, .. }: &Filter) -> Vec<String> {
    let (mut rows, mut next) = (Vec::new(), Some(String::new()));
    let selection =
        Selection { gauge: gauge.clone(), fields: fields.clone(), open: prefix.is_empty(), ..Selection::default() };
    let survey = warm(plant, archive, || plant.begin_survey(prefix, &selection, None));
    while let Some(from) = next {
        let parts;
        (parts, next) = warm(plant, archive, || plant.survey_names(&survey, &from));
        rows.extend(warm(plant, archive, || {
            let mut rows = Vec::new();
            let done = plant.survey(&survey, &parts, u64::MAX, |lane| match selection.open {
                true => lane.findings(&selection, |row| rows.push(format!("{} {}", row.part, row.id))),
                false => lane.measurements(&selection, |row| rows.push(format!("{} {:?}", row.id, row.struck))),
            });
            done.map(|_| rows)
        }));
    }
    rows
}

/// Follows the feed, and knows each part as its last page showed it.
#[derive(Default)]
struct Subscriber {
    cursor: Option<String>,
    bases: BTreeMap<String, String>,
}

impl Subscriber {
    /// Whether there is more.
    fn turn_page(&mut self, plant: &Replica, archive: &Archive) -> bool {
        let page = warm(plant, archive, || plant.changes(self.cursor.as_deref(), 2));
        self.bases.extend(page.changes.into_iter().map(|change| (change.part, change.basis)));
        self.cursor = Some(page.cursor);
        page.more
    }
}

/// Whether there is more to do.
fn sweep_once(plant: &Replica, archive: &Archive, sweep: &mut Sweep) -> bool {
    warm(plant, archive, || {
        let (swept, missed) = twinlaw_archive::noting(|| sweep.step(plant.as_plant()));
        missed.map_or(Ok(()), |cold| Err(twinlaw_store::Error::Cold(cold)))?;
        let Swept { order, more, .. } = swept?;
        match order
            .map(|order| plant.as_plant().tick(input(vec![order])))
            .transpose()?
            .and_then(|mut tick| tick.answers.pop())
        {
            Some(Answer::Failed(error)) => Err(error),
            answer => Ok(more || answer.is_some()),
        }
    })
}

/// Whether the plant has dropped its whole log.
fn drop_all(plant: &Replica, archive: &Archive, era: &Manifest) -> bool {
    let end = plant.store().close().unwrap();
    while plant.store().needs_maintenance() {
        plant.store().maintain().unwrap();
    }
    warm(plant, archive, || plant.raise_floor(end, era))
}

fn archiving(site: &Site, archive: &Archive) -> Node {
    site.node(Role::Plant, |options| (options.archive, options.store.checkpoint_bytes) = (Some(archive.clone()), 64))
}

/// Makes the plant's log the era after its floor's.
fn next_era(plant: &Replica, archive: &Archive) -> Manifest {
    next_era_in(plant, archive, twinlaw_archive::Format::Third)
}

fn next_era_in(plant: &Replica, archive: &Archive, format: twinlaw_archive::Format) -> Manifest {
    let (held, options, scratch) =
        (plant.store().snapshot(), plant.store().options().clone(), Arc::new(MemoryDisk::new(1)));
    let previous = held.floor().map(|(_, era)| era);
    let new = NewEra {
        archive,
        previous,
        shape: Shape::default(),
        format,
        source: Source::Own,
        held: None,
        scratch,
        options,
    };
    new.write(held.packs_between(held.floor_position()..held.position()).map(|pack| Ok(pack?.1))).unwrap()
}

fn archive_and_drop(plant: &Replica, archive: &Archive) -> Manifest {
    let era = next_era(plant, archive);
    assert!(drop_all(plant, archive, &era));
    era
}

fn run(seed: u64) -> usize {
    let (site, rng, place) = (Site::new(), &mut Rng::with_seed(seed), Arc::new(MemoryPlace::new(seed)));
    let (archive, cache_bytes) = (Archive::new(vec![place.clone()]), [0, 1 << 20][rng.usize(..2)]);
    let mut plant = site.node(Role::Plant, |options| {
        (options.store.checkpoint_bytes, options.store.archive_cache_bytes) = (256, cache_bytes);
        options.store.archive_disk_bytes = [0, 20_000, 1 << 30][rng.usize(..3)];
        (options.archive, options.cache_bytes) = (Some(archive.clone()), [10_000, 1 << 20][rng.usize(..2)]);
    });
    let (whole, tablets) = (site.plant(), [site.tablet(), site.tablet()]);
    let (mut era, mut archived) = (None::<Manifest>, LogPosition::default());
    let (mut orders, mut bases, mut drops) = (Vec::new(), Vec::new(), 0);
    let (mut subscriber, mut sweep) = (Subscriber::default(), Sweep::default());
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
                let mut value = measure(part, ["1.5", "1.6", "1.7", "3"][rng.usize(..4)]);
                (value["gauge"], value["fields"]) = (json!(rng.choice(NAMES)), json!({ "heat": rng.choice(NAMES) }));
                record(tablet, &[value, count(part), json!({ "kind": "tag", "part": part, "tag": rng.choice(NAMES) })]);
                send(tablet, &whole);
                let suffix = offer(&whole, &plant);
                warm(&plant, &archive, || plant.admit(std::slice::from_ref(&suffix)));
                bases.push((part, At::Basis(whole.basis_held(part).unwrap())));
            }
            _ if step % 16 == 15 => {
                let recall = match rng.bool() {
                    true => json!({ "kind": "recall", "gauge": rng.choice(NAMES), "text": "dropped" }),
                    false => json!({ "kind": "recall", "having": { "heat": rng.choice(NAMES) }, "text": "brittle" }),
                };
                let order = keyed("dry", std::slice::from_ref(&recall));
                place.set_faults(&[], 0.0);
                assert_eq!(
                    plant.as_plant().dry_run(&order, NOW_MS).unwrap(),
                    whole.as_plant().dry_run(&order, NOW_MS).unwrap(),
                    "seed {seed}"
                );
                decide(&plant, &archive, &format!("key-{step}"), &[recall]);
                send(&plant, &whole);
            }
            _ if archived == whole.store().snapshot().position() => {}
            choice => {
                place.set_faults(&[], 0.0);
                let (held, options) = (whole.store().snapshot(), whole.store().options().clone());
                let (shape, scratch) = (Shape { page_bytes: 1500, ..Shape::default() }, Arc::new(MemoryDisk::new(1)));
                let new = NewEra {
                    archive: &archive,
                    previous: era.as_ref(),
                    shape,
                    format: twinlaw_archive::Format::Third,
                    source: Source::Own,
                    held: None,
                    scratch,
                    options,
                };
                let packs = held.packs_between(std::mem::replace(&mut archived, held.position())..held.position());
                let era = era.insert(new.write(packs.map(|pack| Ok(pack?.1))).unwrap());
                if choice == 7 {
                    let disk = MemoryDisk::new(seed);
                    Store::begin(Arc::new(disk.clone()), plant.options.store.clone(), era).unwrap();
                    plant = site.open(disk, plant.identity().clone(), plant.options.clone());
                    (subscriber, sweep) = Default::default();
                } else {
                    drops += usize::from(drop_all(&plant, &archive, era));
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
        while rng.bool() && plant.tend_catalogue().unwrap() == Upkeep::More {}
        let filter = any_filter(rng, &tablets[0]);
        let listed = listing(&plant, &archive, &filter, rng.usize(1..5));
        assert_eq!(listed, listing(&whole, &archive, &filter, 100), "seed {seed}, step {step}: {filter:?}");
        assert_eq!(table(&plant, &archive, &filter), table(&whole, &archive, &filter), "seed {seed}, step {step}");
        if (0..rng.usize(..3)).any(|_| !subscriber.turn_page(&plant, &archive)) {
            let all = whole.changes(None, 1_000).unwrap().changes.into_iter().map(|it| (it.part, it.basis));
            assert_eq!(subscriber.bases, all.collect(), "seed {seed}, step {step}: the feed misses nothing");
        }
        let is_swept = (0..rng.usize(..3)).any(|_| !sweep_once(&plant, &archive, &mut sweep));
        send(&plant, &whole);
        if is_swept {
            let (copy, mut again) = (site.copy(&whole), Sweep::default());
            while sweep_once(&copy, &archive, &mut again) {}
            assert_eq!(copy.entries(), whole.entries(), "seed {seed}, step {step}: a sweep leaves no void owed");
        }
    }
    place.set_faults(&[], 0.0);
    assert_eq!(assert_sound(&plant).unchecked_receipt_count, 0);
    let (target, options) = (MemoryDisk::new(seed), Options { archive: None, ..plant.options.clone() });
    assert_eq!(plant.backup(Arc::new(target.clone())).unwrap().history_hash, whole.history_hash().unwrap());
    assert_sound(&site.open(target, plant.identity().clone(), options));
    drops
}

#[test]
fn readings_listings_recalls_exports_and_receipts_do_not_depend_on_what_was_dropped() {
    let last = std::env::var("TWINLAW_LAST_SEED").map_or(15, |seed| seed.parse().unwrap());
    assert!((0..=last).map(run).sum::<usize>() > 50);
}

#[test]
fn a_tablet_that_has_most_of_a_long_forked_lane_gets_the_archived_runs_that_it_lacks() {
    let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
    let plant = archiving(&site, &archive);
    let (writer, reader) = (site.tablet(), site.tablet());
    // The index alone cannot tell what a tablet has above a fork.
    record(&writer, &[count("A")]);
    for _ in 0..6 {
        tick(&plant, (0..100).map(|_| site.order(&[release("A")])).collect());
    }
    send(&writer, &plant);
    fetch(&reader, &plant, &["A"]);
    site.accept(&plant, &[hold("A", "H")]);

    archive_and_drop(&plant, &archive);
    let expected = warm(&plant, &archive, || plant.reading("A", &At::Latest));
    assert_eq!(fetch(&reader, &plant, &["A"]), 2);
    assert_eq!(reader.reading("A", &At::Latest).unwrap(), expected);
}

#[test]
fn a_busy_lanes_blocks_outlast_a_drop_that_puts_its_runs_in_another_order() {
    let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
    let [plant, writer] = [(); 2].map(|()| archiving(&site, &archive));
    let order = |plant: &Replica, count| tick(plant, (0..count).map(|_| site.order(&[release("A")])).collect());
    for _ in 0..7 {
        [&plant, &writer].into_iter().for_each(|plant| _ = order(plant, 100));
        send(&plant, &writer);
        send(&writer, &plant);
    }
    let asked = requests(&site.tablet(), &["A"]);
    let serve = |kept: &[twinlaw_exchange::Kept]| answer(&plant, &plant.store().snapshot(), &asked, kept).unwrap();
    serve(&[]);
    assert!(drop_all(&plant, &archive, &next_era(&writer, &archive)));
    for _ in 0..30 {
        decide(&plant, &archive, &format!("later-{}", site.next()), &[release("A")]);
    }
    let expected = warm(&plant, &archive, || plant.reading("A", &At::Latest));

    let mut again = LaneAnswer::new(plant.store().snapshot(), asked.clone(), Vec::new()).unwrap().unwrap();
    let step = again.step(&plant).unwrap();
    assert!(step.is_last, "1,430 runs take three steps, unless their blocks are kept");
    // The download may break after any chunk.
    for come in 0..=step.chunks.len() {
        let (reader, peer) = (site.tablet(), plant.identity().id());
        IncomingLanes::new(&reader, peer, 7).take(&reader, &step.chunks[..come]).unwrap();
        let mut incoming = IncomingLanes::new(&reader, peer, 7);
        incoming.take(&reader, &serve(incoming.kept())).unwrap();
        admit(&reader, Arc::new(incoming.finish(&reader).unwrap().unwrap()));
        assert_eq!((reader.entries(), reader.reading("A", &At::Latest).unwrap()), (2 * 1_430, expected.clone()));
        assert_sound(&reader);
    }
}

#[test]
fn a_dropped_lot_comes_in_slices_of_its_shift() {
    let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
    let (plant, writer, reader) = (archiving(&site, &archive), site.tablet(), site.tablet());
    let lot = Vec::from_iter((0..300).map(|serial| format!("P{serial:03}")));
    tick(&plant, lot.iter().map(|part| site.order(&[revise(part)])).collect());
    fetch(&writer, &plant, &Vec::from_iter(lot.iter().map(String::as_str)));
    record(&writer, &Vec::from_iter(lot.iter().flat_map(|part| ["1.5", "2", "3"].map(|value| measure(part, value)))));
    send(&writer, &plant);
    site.accept(&plant, &[hold("P100", "H")]);
    let list = Vec::from_iter(lot[40..150].iter().chain(&lot[151..290]).map(String::as_str));
    let expected = Vec::from_iter(list.iter().map(|part| read(&plant, part)));
    archive_and_drop(&plant, &archive);

    warm(&plant, &archive, || plant.touch_lanes(&plant.store().snapshot(), list.iter().copied()));
    let chunks = answer(&plant, &plant.store().snapshot(), &requests(&reader, &list), &[]).unwrap();
    let suffix = take_in(&reader, &plant, &chunks).unwrap();
    let slices = suffix.spool().packs().filter(|pack| pack.as_ref().unwrap()[0] == twinlaw_history::SLICE_MARK);
    assert_eq!(slices.count(), 2, "one on each side of the gap");
    admit(&reader, suffix);
    assert_eq!(reader.store().snapshot().all_parts().unwrap(), list);
    assert_eq!(Vec::from_iter(list.iter().map(|part| read(&reader, part))), expected);
    assert_sound(&reader);
}

#[test]
fn the_feed_gives_the_parts_of_rival_eras_after_a_leap() {
    for is_within_a_pass in [false, true] {
        let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
        let [east, west] = [(); 2].map(|()| archiving(&site, &archive));
        site.accept(&east, &["B", "C", "D", "E"].map(|part| hold(part, "H")));
        site.accept(&west, &[hold("A", "H")]);
        let [_, rival] = [&east, &west].map(|plant| archive_and_drop(plant, &archive));
        let mut subscriber = Subscriber::default();
        while subscriber.turn_page(&east, &archive) && !is_within_a_pass {}

        east.store().request_leap(&rival).unwrap();
        let east = site.restart(east);
        assert_eq!(east.store().snapshot().floor().map(|(_, era)| era.id()), Some(rival.id()));
        while subscriber.turn_page(&east, &archive) {}
        assert_eq!(Vec::from_iter(subscriber.bases.keys()), ["A", "B", "C", "D", "E"]);
    }
}

#[test]
fn a_table_and_a_dry_run_keep_their_frontier_when_the_log_there_is_dropped() {
    let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
    let (plant, tablet) = (archiving(&site, &archive), site.tablet());
    let take = |part, gauge| {
        let mut value = measure(part, "1.5");
        value["gauge"] = json!(gauge);
        record(&tablet, &[value]);
        send(&tablet, &plant);
    };
    [("A", "G"), ("B", "other")].into_iter().for_each(|(part, gauge)| take(part, gauge));
    let (selection, recall) = (Selection::default(), json!({ "kind": "recall", "gauge": "G", "text": "worn" }));
    let (order, survey) = (keyed("dry", &[recall]), plant.begin_survey("", &selection, None).unwrap());
    let (expected, (run, rest)) =
        (plant.as_plant().dry_run(&order, NOW_MS).unwrap(), plant.as_plant().begin_dry_run(&order, NOW_MS).unwrap());
    ["A", "B", "C"].into_iter().for_each(|part| take(part, "G"));
    archive_and_drop(&plant, &archive);

    let (parts, _) = warm(&plant, &archive, || plant.survey_names(&survey, ""));
    let rows = warm(&plant, &archive, || {
        let mut rows = Vec::new();
        plant.survey(&survey, &parts, u64::MAX, |lane| {
            lane.measurements(&selection, |row| rows.push(row.part.to_owned()))
        })?;
        Ok(rows)
    });
    assert_eq!(rows, ["A", "B"]);
    let (share, _) = warm(&plant, &archive, || plant.as_plant().share_dry_run(rest.as_ref().unwrap()));
    assert_eq!(run.with([warm(&plant, &archive, || plant.as_plant().continue_dry_run(&share))]), expected);
}

#[test]
fn a_listing_keeps_its_frontier_when_the_log_there_is_dropped() {
    let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
    let (plant, tablet) = (archiving(&site, &archive), site.tablet());
    let take = |(part, gauge)| {
        let mut value = measure(part, "1.5");
        value["gauge"] = json!(gauge);
        record(&tablet, &[value]);
        send(&tablet, &plant);
    };
    [("A", "G"), ("B", "other"), ("C", "G"), ("E", "G")].into_iter().for_each(take);
    let filters = [
        Filter::default(),
        Filter { gauge: Some("G".into()), ..Filter::default() },
        Filter { statuses: vec![twinlaw_laws::Status::InWork], ..Filter::default() },
    ];
    let begun = filters.map(|it| (plant.parts(&it, None, 9).unwrap(), plant.parts(&it, None, 1).unwrap().next, it));
    let drop_all = || {
        archive_and_drop(&plant, &archive);
        warm(&plant, &archive, || Ok(plant.store().snapshot().touch_lanes(["B", "C", "D", "E"])?));
    };
    for held in ["C", "E"] {
        drop_all();
        [("B", "G"), ("D", "G")].into_iter().for_each(take);
        drop_all();
        site.accept(&plant, &[hold(held, "H")]);
        for (all, next, filter) in &begun {
            let rest = warm(&plant, &archive, || plant.parts(filter, next.as_deref(), 9));
            assert_eq!((&rest.parts[..], rest.frontier), (&all.parts[1..], all.frontier));
        }
    }
}

#[test]
fn a_listing_keeps_its_frontier_across_a_drop_and_a_restart_in_either_order() {
    let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
    let (mut plant, filter) = (archiving(&site, &archive), Filter::default());
    site.accept(&plant, &["A", "B", "D"].map(revise));
    let (all, next) = (plant.parts(&filter, None, 9).unwrap(), plant.parts(&filter, None, 1).unwrap().next);
    plant = site.restart(plant);
    site.accept(&plant, &[hold("B", "H"), revise("C")]);
    archive_and_drop(&plant, &archive);
    for _ in 0..2 {
        let rest = warm(&plant, &archive, || plant.parts(&filter, next.as_deref(), 9));
        assert_eq!((&rest.parts[..], rest.frontier), (&all.parts[1..], all.frontier));
        plant = site.restart(plant);
    }
}

/// Does something before it takes each piece.
struct Meanwhile<F>(F);

impl<F: FnMut()> std::io::Write for Meanwhile<F> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_drop_waits_for_a_file_that_is_being_written() {
    let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
    let plant = Arc::new(archiving(&site, &archive).replica);
    site.accept(&plant, &[hold("A", "H")]);
    archive_and_drop(&plant, &archive);
    for part in PARTS {
        decide(&plant, &archive, part, &[hold(part, "H")]);
    }
    let era = next_era(&plant, &archive);
    let write = |out: &mut dyn std::io::Write| write_suffix(&plant, &Contents::Everything, out).unwrap();
    assert_eq!(write(&mut Vec::new()), write(&mut Meanwhile(|| _ = drop_all(&plant, &archive, &era))));
    assert!(drop_all(&plant, &archive, &era));
}

#[test]
fn a_file_does_not_repeat_what_its_receiver_has_dropped() {
    let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
    let (main, far) = (archiving(&site, &archive), Arc::new(site.plant().replica));
    for number in 0..60 {
        site.accept(&main, &[hold(&format!("P{number}"), "H")]);
        (number == 40).then(|| send(&main, &far));
    }
    archive_and_drop(&main, &archive);
    let size = |contents| write_suffix(&far, &contents, &mut Vec::new()).unwrap();
    assert!(size(Contents::Beyond(main.frontier().unwrap())) * 10 < size(Contents::Everything));
}

#[test]
fn a_plant_whose_holds_have_filled_its_disk_can_still_drop() {
    for restarts in [false, true] {
        let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
        let mut plant = archiving(&site, &archive);
        PARTS.into_iter().for_each(|part| _ = site.accept(&plant, &[hold(part, "H")]));
        let (era, end) = (next_era(&plant, &archive), plant.store().close().unwrap());
        while plant.store().needs_maintenance() {
            plant.store().maintain().unwrap();
        }
        // The first hold takes the reserve for holds, and the disk is then full again.
        for part in ["first", "second"] {
            plant.disk.set_capacity(Some(plant.disk.used_bytes()));
            let _ = plant.as_plant().tick(input(vec![site.order(&[hold(part, "H")])]));
        }
        if restarts {
            plant = site.restart(plant);
        }
        assert!(plant.raise_floor(end, &era).unwrap());
    }
}

#[test]
fn a_check_that_changes_nothing_names_each_damaged_file_that_a_start_would_make_again() {
    let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
    let (plant, tablet) = (archiving(&site, &archive), site.tablet());
    site.accept(&plant, &[hold("A", "H")]);
    archive_and_drop(&plant, &archive);
    record(&tablet, &[count("A")]);
    twinlaw_store::replace_file(&plant.disk, "catalogue", &[]).unwrap();
    for (node, prefix) in
        [(&plant, "spare-floor."), (&plant, "catalogue"), (&plant, "log.v2"), (&tablet, "end-of-journal")]
    {
        let disk = node.disk.snapshot();
        let mended = || {
            let overlay = Arc::new(Overlay::new(Arc::new(disk.clone())));
            assert_sound(&open_replica(overlay.clone(), node.identity().clone(), 1, node.options.clone()).unwrap());
            Vec::from_iter(overlay.mended())
        };
        assert!(mended().is_empty());
        let name = disk.list().unwrap().into_iter().rfind(|name| name.starts_with(prefix)).unwrap();
        disk.lose(&name, 0..8192, false);
        assert_eq!(mended(), [name]);
        assert_sound(&site.open(disk.clone(), node.identity().clone(), node.options.clone()));
        assert!(mended().is_empty(), "{prefix}");
    }
}

#[test]
fn a_reload_ends_no_escape_of_a_part_that_is_archived_before_or_after_it() {
    use twinlaw_archive::Format;
    let cases = [(true, false, true), (false, false, false), (false, false, true), (false, true, false)];
    for (format, (is_dropped_first, gets_a_count, is_restarted)) in
        [Format::Second, Format::Third].into_iter().flat_map(|format| cases.map(|case| (format, case)))
    {
        let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
        let plant = archiving(&site, &archive);
        plant.begin_watching_struck_values();
        let load = |plant: &Replica| {
            let (tablet, alone) = (site.tablet(), |_: &str| Err(std::io::ErrorKind::NotFound.into()));
            let bytes = b"Serial,Char,Value\nP,C1,1.5\n";
            let file = RawFile { name: "a.csv", bytes, options: &Default::default(), beside: &alone };
            let ids = tablet.as_tablet().load_file(&file, &Load::default(), NOW_MS).unwrap().recorded.ids;
            let suffix = offer(&tablet, plant);
            warm(plant, &archive, || plant.admit(std::slice::from_ref(&suffix)));
            ids
        };
        let void = json!({"kind": "void", "part": "P", "measurements": load(&plant), "text": "bad setup"});
        site.accept(&plant, &[revise("P"), release("P"), void]);
        if !is_dropped_first {
            load(&plant);
        }
        let era = next_era_in(&plant, &archive, format);
        if !is_dropped_first {
            plant.fold_before_dropping(plant.store().snapshot().position(), &era).unwrap();
        }
        assert!(drop_all(&plant, &archive, &era));
        let plant = if is_restarted { site.restart(plant) } else { plant };
        if is_dropped_first {
            load(&plant);
        }
        if gets_a_count {
            let tablet = site.tablet();
            record(&tablet, &[count("P")]);
            let suffix = offer(&tablet, &plant);
            warm(&plant, &archive, || plant.admit(std::slice::from_ref(&suffix)));
        }
        let request = ExportRequest {
            part: "P".into(),
            at: At::Latest,
            photos: false,
            as_held: false,
            known_at: None,
            now_ms: NOW_MS,
        };
        assert!(
            warm(&plant, &archive, || plant.export_unless_owed(&request, &|_| Ok(None))).is_err(),
            "{is_dropped_first} {gets_a_count} {is_restarted}"
        );
        while twinlaw_archive::without_waiting(|| plant.tend_catalogue()).unwrap() == Upkeep::More {}
        let mut sweep = Sweep::default();
        while sweep_once(&plant, &archive, &mut sweep) {}
        let reading = warm(&plant, &archive, || plant.reading("P", &At::Latest));
        assert_eq!(serde_json::from_slice::<serde_json::Value>(&reading).unwrap()["status"], "escape");
    }
}

#[test]
fn only_a_lane_with_a_strike_or_with_runs_in_an_earlier_format_may_have_had_one() {
    use twinlaw_archive::Format;
    for first_format in [Format::Second, Format::Third] {
        let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
        let plant = archiving(&site, &archive);
        let void = |part| json!({"kind": "void", "part": part, "gauge": "G1", "text": "bad setup"});
        site.accept(&plant, &[revise("early"), void("early"), revise("old")]);
        assert!(drop_all(&plant, &archive, &next_era_in(&plant, &archive, first_format)));
        warm(&plant, &archive, || {
            Ok(plant.store().snapshot().touch_for_ticks().and(plant.store().snapshot().touch_plans())?)
        });
        site.accept(&plant, &[revise("late"), revise("later"), void("later")]);
        archive_and_drop(&plant, &archive);
        let parts = ["early", "old", "late", "later", "new"].map(str::to_owned);
        let found = warm(&plant, &archive, || Ok(plant.store().snapshot().may_have_old_strikes(&parts)?));
        assert_eq!(found, [true, first_format == Format::Second, false, true, false]);
    }
}

/// A plant that is finalised, and whose subscriber has heard of a hold that came after the plant last noted its life.
fn followed(site: &Site, archive: &Archive, before_the_hold: impl FnOnce(&Node)) -> (Node, Subscriber) {
    let (plant, mut subscriber) = (archiving(site, archive), Subscriber::default());
    site.finalise(&plant);
    site.accept(&plant, &[hold("A", "H")]);
    while subscriber.turn_page(&plant, archive) {}
    before_the_hold(&plant);
    site.accept(&plant, &[hold("B", "H")]);
    while subscriber.turn_page(&plant, archive) {}
    (plant, subscriber)
}

#[test]
fn a_cursor_below_the_floor_outlasts_power_cuts_drops_and_a_leap() {
    for leaps in [false, true] {
        let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
        let (mut plant, mut subscriber) = followed(&site, &archive, |_| {});
        for part in ["C", "D"] {
            if leaps {
                decide(&plant, &archive, part, &[hold(part, "H")]);
                plant.store().request_leap(&next_era(&plant, &archive)).unwrap();
            } else {
                plant = site.restart(plant);
                decide(&plant, &archive, part, &[hold(part, "H")]);
                archive_and_drop(&plant, &archive);
            }
            plant = site.restart(plant);
            assert!(plant.store().snapshot().floor().is_some());
        }
        while subscriber.turn_page(&plant, &archive) {}
        assert_eq!(Vec::from_iter(subscriber.bases.keys()), ["A", "B", "C", "D"]);
    }
}

#[test]
fn a_cursor_below_the_floor_is_refused_by_a_plant_that_lacks_what_it_showed() {
    let (site, archive) = (Site::new(), Archive::new(vec![Arc::new(MemoryPlace::new(1))]));
    let (backup, mut image) = (MemoryDisk::new(1), None);
    let (plant, subscriber) = followed(&site, &archive, |plant| {
        plant.backup(Arc::new(backup.clone())).unwrap();
        image = Some(plant.disk.snapshot());
    });
    for disk in [backup, image.unwrap(), MemoryDisk::new(2)] {
        let mut later = site.open(disk, plant.identity().clone(), plant.options.clone());
        later.save_feed_lives();
        while later.store().snapshot().position() <= plant.store().snapshot().position() {
            site.accept(&later, &[hold("C", "H")]);
        }
        archive_and_drop(&later, &archive);
        for _ in 0..2 {
            let refusal = later.changes(subscriber.cursor.as_deref(), 10).map(drop).unwrap_err();
            assert_eq!(refusal.code(), "stale-cursor");
            later = site.restart(later);
        }
    }
}
