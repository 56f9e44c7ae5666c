//! Answers to work lists, from the plant's steps to the tablet's commit.

use crate::site::*;
use bytes::Bytes;
use serde_json::json;
use std::sync::Arc;
use twinlaw_history::{Decree, Item, Pack, seal_suffix};
use twinlaw_runtime::*;
use twinlaw_store::{Disk, Snapshot, Source, Verified};

fn items(site: &Site, suffix: &Verified) -> Vec<Item> {
    suffix
        .spool()
        .packs()
        .flat_map(|pack| Pack::parse(pack.unwrap(), site.root.fleet()).unwrap().items().unwrap())
        .collect()
}

fn size_bytes(chunks: &[Bytes]) -> usize {
    chunks.iter().map(Bytes::len).sum()
}

/// Has a plant take this many holds on a part, ten to a tick.
fn holds(site: &Site, plant: &Replica, part: &str, count: usize) {
    for _ in 0..count / 10 {
        tick(plant, (0..10).map(|_| site.order(&[hold(part, &format!("H{}", site.next()))])).collect());
    }
}

#[test]
fn a_long_lane_is_served_in_blocks_that_need_no_more_proofs() {
    let site = Site::new();
    let (plant, writer, early, late) = (site.plant(), site.tablet(), site.tablet(), site.tablet());
    let mut snapshots = Vec::new();
    for round in 0..24 {
        holds(&site, &plant, "A", 50);
        fetch(&writer, &plant, &["A"]);
        record(&writer, &[count("A")]);
        send(&writer, &plant);
        if round < 2 {
            fetch([&early, &late][round], &plant, &["A"]);
        }
        holds(&site, &plant, "A", 50);
        snapshots.push(plant.store().snapshot());
    }
    let whole = [LaneRequest { part: "A".into(), ..LaneRequest::default() }];
    let serve = |from: &Replica, snapshot: &Snapshot| {
        let (chunks, reader) = (answer(from, snapshot, &whole, &[]).unwrap(), site.tablet());
        let suffix = take_in(&reader, from, &chunks).unwrap();
        let proofs =
            items(&site, &suffix).iter().filter(|item| matches!(item, Item::Foreign { proof: Some(_), .. })).count();
        admit(&reader, suffix.clone());
        assert_eq!(reader.entries(), suffix.entries());
        (chunks.len(), proofs, suffix.entries())
    };
    // Four blocks and the rest. Only the last run of each writer has a proof.
    for _ in 0..2 {
        assert_eq!(serve(&plant, &snapshots[23]), (5, 2, 4824));
    }
    assert_eq!(serve(&plant, &snapshots[11]), (2, 2, 2412), "blocks are kept that reach past the snapshot");
    assert_eq!(fetch(&late, &plant, &["A"]), 4824 - 302);
    assert_eq!(fetch(&early, &plant, &["A"]), 4824, "a block that is nearly all wanted comes whole");
    assert_eq!((early.entries(), read(&early, "A")), (4824, read(&plant, "A")));
    assert_sound(&early);
    let relayed = site.tablet();
    assert_eq!((fetch(&relayed, &late, &["A"]), read(&relayed, "A")), (4824, read(&plant, "A")));

    let twice = site.tablet();
    let sent = [14, 23]
        .map(|round| take_in(&twice, &plant, &answer(&plant, &snapshots[round], &whole, &[]).unwrap()).unwrap());
    twice.admit(&sent).unwrap();
    let logged = twice.store().snapshot().lane("A", Default::default()).unwrap().len();
    assert!(logged > plant.store().snapshot().lane("A", Default::default()).unwrap().len());
    assert_eq!(serve(&twice, &twice.store().snapshot()).2, 4824, "a run that is in the log twice is served once");
    assert_eq!(twice.excerpt(&twice.store().snapshot(), &whole).unwrap().entries, 4824);

    let decree = Item::Decree(Decree::Revoke { writer: writer.identity().id(), last: None });
    let packs = seal_suffix(&site.root, None, [decree], false).unwrap();
    admit(&plant, Arc::new(plant.store().verify_packs(&packs, Source::Peer).unwrap()));
    assert_eq!(serve(&plant, &plant.store().snapshot()), (5, 25, 4824), "a revoked writer's runs all get theirs");
}

#[test]
fn ids_that_follow_from_earlier_runs_do_not_travel() {
    let site = Site::new();
    let (plant, reader) = (site.plant(), site.tablet());
    for round in 0..200 {
        site.accept(&plant, &[hold("A", &format!("H{round}"))]);
        site.accept(&plant, &[lift("A", &format!("H{round}"))]);
    }
    let (snapshot, wanted) = (plant.store().snapshot(), requests(&reader, &["A"]));
    let chunks = answer(&plant, &snapshot, &wanted, &[]).unwrap();
    // Each order names its parent, and each lift its hold. Either id would take 32 bytes.
    assert!(size_bytes(&chunks) < 400 * 16, "{} bytes", size_bytes(&chunks));
    let as_packs = verified(&reader, plant.excerpt(&snapshot, &wanted).unwrap().spool);
    let [got, expected] = [take_in(&reader, &plant, &chunks).unwrap(), as_packs].map(|suffix| items(&site, &suffix));
    assert_eq!(format!("{got:?}"), format!("{expected:?}"));
}

#[test]
fn short_lanes_from_many_writers_share_their_seals_and_paths() {
    let site = Site::new();
    let (plant, reader) = (site.plant(), site.tablet());
    let names: Vec<_> = (0..150).map(|index| format!("P{index:03}")).collect();
    for _ in 0..40 {
        let writer = site.tablet();
        record(&writer, &names.iter().map(|part| measure(part, "1.5")).collect::<Vec<_>>());
        send(&writer, &plant);
    }
    let parts: Vec<_> = names.iter().map(String::as_str).collect();
    let chunks = answer(&plant, &plant.store().snapshot(), &requests(&reader, &parts), &[]).unwrap();
    // A proof by itself has a signature and eight hashes.
    assert!(size_bytes(&chunks) < 6_000 * 48, "{} bytes", size_bytes(&chunks));
    admit(&reader, take_in(&reader, &plant, &chunks).unwrap());
    assert_eq!((reader.entries(), read(&reader, "P149")), (6_000, read(&plant, "P149")));
    assert_sound(&reader);
}

#[test]
fn a_changed_chunk_is_refused_or_brings_only_true_runs() {
    let (site, mut rng) = (Site::new(), fastrand::Rng::with_seed(1));
    let (plant, writer) = (site.plant(), site.tablet());
    site.accept(&plant, &[revise("A"), hold("B", "H")]);
    site.accept(&plant, &[lift("B", "H")]);
    fetch(&writer, &plant, &["A", "B"]);
    record(&writer, &[measure("A", "1.5"), count("A"), measure("A", "-7"), measure("B", "1.25")]);
    send(&writer, &plant);
    let (reader, mut refused) = (site.tablet(), 0);
    let good = answer(&plant, &plant.store().snapshot(), &requests(&reader, &["A", "B"]), &[]).unwrap();
    let runs = |suffix: Arc<Verified>| {
        Vec::from_iter(items(&site, &suffix).iter().filter_map(Item::run).map(|run| run.last()))
    };
    let true_runs = runs(take_in(&reader, &plant, &good).unwrap());
    for at in 0..good[0].len() {
        let mut chunk = good[0].to_vec();
        chunk[at] ^= 1 << rng.u8(..8);
        match take_in(&reader, &plant, &[chunk.into()]) {
            Ok(suffix) => assert!(runs(suffix).iter().all(|run| true_runs.contains(run)), "byte {at}"),
            Err(_) => refused += 1,
        }
    }
    assert!(refused > good[0].len() * 3 / 4, "{refused} of {}", good[0].len());
}

fn noisy_note(part: &str, rng: &mut fastrand::Rng) -> serde_json::Value {
    json!({ "kind": "note", "part": part, "text": String::from_iter((0..200).map(|_| rng.alphanumeric())) })
}

/// A plant with a busy lane between many others, whose names it returns.
fn plant_with_much(site: &Site) -> (Node, Vec<String>) {
    let (plant, writer, mut rng) = (site.plant(), site.tablet(), fastrand::Rng::with_seed(2));
    let names: Vec<_> = (0..3_000).map(|index| format!("P{index:04}")).collect();
    record(&writer, &names.iter().map(|part| noisy_note(part, &mut rng)).collect::<Vec<_>>());
    send(&writer, &plant);
    holds(site, &plant, "P1500", 3_000);
    (plant, names)
}

/// Stops the tablet and the plant each time that 150 kB have come, and has the plant take an order on three lanes.
fn fetch_in_many_lives(site: &Site, mut plant: Node, names: &[String]) {
    let (parts, peer, mut tablet) =
        (Vec::from_iter(names.iter().map(String::as_str)), plant.identity().id(), site.tablet());
    let whole = answer(&plant, &plant.store().snapshot(), &requests(&tablet, &parts), &[]).unwrap();
    let (mut lives, mut travelled_bytes, moving) =
        (0, 0, [0, parts.len() / 2, parts.len() - 1].map(|index| parts[index]));
    let suffix = loop {
        let mut incoming = IncomingLanes::new(&tablet, peer, 7);
        plant.prepare_lane(moving[1], true).unwrap();
        let chunks = answer(&plant, &plant.store().snapshot(), &requests(&tablet, &parts), incoming.kept()).unwrap();
        let come = (1..=chunks.len()).take_while(|count| size_bytes(&chunks[..*count]) < 150_000).count();
        incoming.take(&tablet, &chunks[..come]).unwrap();
        travelled_bytes += size_bytes(&chunks[..come]);
        if come == chunks.len() {
            break incoming.finish(&tablet).unwrap().unwrap();
        }
        // A killed process leaves what it wrote.
        (tablet, plant, lives) = (site.copy(&tablet), site.restart(plant), lives + 1);
        assert!(tablet.entries() == 0 && lives < whole.len());
        site.accept(&plant, &moving.map(|part| hold(part, "all three")));
    };
    assert!(lives >= 2 && travelled_bytes < size_bytes(&whole) * 5 / 4, "{lives} lives, {travelled_bytes} bytes");
    assert_eq!(suffix.entries(), plant.entries());
    admit(&tablet, Arc::new(suffix));
    moving.into_iter().for_each(|part| assert_eq!(read(&tablet, part), read(&plant, part)));
    assert_sound(&tablet);
}

#[test]
fn a_tablet_that_is_stopped_again_and_again_gets_each_run_once_and_shows_no_tick_in_part() {
    let site = Site::new();
    let (plant, names) = plant_with_much(&site);
    fetch_in_many_lives(&site, plant, &names);
}

#[test]
fn a_prepared_lane_goes_first_and_is_not_read_again() {
    let site = Site::new();
    let ((plant, names), tablet) = (plant_with_much(&site), site.tablet());
    let (parts, cold) = (Vec::from_iter(names.iter().map(String::as_str)), site.copy(&plant));
    let first_step = |plant: &Replica| {
        let answer = LaneAnswer::new(plant.store().snapshot(), requests(&tablet, &parts), Vec::new());
        let (chunks, reader) = (answer.unwrap().unwrap().step(plant.as_plant()).unwrap().chunks, site.tablet());
        // The busy lane is six blocks and an end.
        take_in(&reader, plant, &chunks[..chunks.len().min(7)]).map_or(0, |suffix| suffix.entries())
    };
    // The first call makes the newest four of five blocks, and the second the one that has been added since.
    plant.prepare_lane("P1500", false).unwrap();
    holds(&site, &plant, "P1500", 500);
    plant.prepare_lane("P1500", false).unwrap();
    let steps_for_busy_lane = |plant: &Replica| {
        let mut answer = LaneAnswer::new(plant.store().snapshot(), requests(&tablet, &["P1500"]), Vec::new());
        (1..).find(|_| answer.as_mut().unwrap().as_mut().unwrap().step(plant.as_plant()).unwrap().is_last)
    };
    assert!(first_step(&site.copy(&cold)) <= 1_500, "only lanes before the busy one");
    assert_eq!([&cold, &plant].map(|plant| steps_for_busy_lane(plant)), [Some(5), Some(2)]);
    assert_eq!(first_step(&plant), 7_001, "all of the busy lane, and nothing before it");
    assert_eq!((fetch(&tablet, &plant, &parts), read(&tablet, "P1500")), (10_000, read(&plant, "P1500")));
}

#[test]
fn a_long_answer_is_on_the_disk_before_its_end_and_survives_whatever_becomes_of_that() {
    let (site, mut rng) = (Site::new(), fastrand::Rng::with_seed(5));
    let (plant, writer, names) = (site.plant(), site.tablet(), Vec::from_iter((0..120).map(|n| format!("P{n:03}"))));
    let noted = names.iter().flat_map(|part| std::iter::repeat_n(part, 150));
    record(&writer, &Vec::from_iter(noted.map(|part| noisy_note(part, &mut rng))));
    send(&writer, &plant);
    let parts = Vec::from_iter(names.iter().map(String::as_str));
    for trouble in ["none", "a failed sync", "a held pack"] {
        let tablet = site.tablet();
        let chunks = answer(&plant, &plant.store().snapshot(), &requests(&tablet, &parts), &[]).unwrap();
        let suffix = take_in(&tablet, &plant, &chunks).unwrap();
        match trouble {
            "a failed sync" => tablet.disk.fail_next_sync(),
            "a held pack" => _ = fetch(&tablet, &plant, &parts[..20]),
            _ => {}
        }
        let before_bytes = tablet.disk.used_bytes();
        admit(&tablet, suffix.clone());
        let is_written_again = tablet.disk.used_bytes() > before_bytes + suffix.size_bytes() / 2;
        assert!(trouble != "none" || !is_written_again);
        tablet.disk.power_loss();
        let tablet = site.restart(tablet);
        assert_eq!((assert_sound(&tablet).entries, read(&tablet, "P119")), (18_000, read(&plant, "P119")), "{trouble}");
    }
}

#[test]
fn a_download_goes_on_inside_a_lane_that_went_first() {
    let (site, mut rng) = (Site::new(), fastrand::Rng::with_seed(4));
    let (plant, names) = plant_with_much(&site);
    for _ in 0..100 {
        let mut noisy_hold = || hold("P1500", &String::from_iter((0..100).map(|_| rng.alphanumeric())));
        tick(&plant, (0..40).map(|_| site.order(&[noisy_hold()])).collect());
    }
    fetch_in_many_lives(&site, plant, &names);
}

#[test]
fn a_download_goes_on_inside_a_crowded_batch_and_inside_one_long_run() {
    let (site, mut rng) = (Site::new(), fastrand::Rng::with_seed(3));
    for (writers, parts, notes) in [(30, 120, 1), (1, 3, 1_500)] {
        let (plant, names) = (site.plant(), Vec::from_iter((0..parts).map(|index| format!("P{index:03}"))));
        for writer in (0..writers).map(|_| site.tablet()) {
            let noted = names.iter().flat_map(|part| std::iter::repeat_n(part, notes));
            record(&writer, &Vec::from_iter(noted.map(|part| noisy_note(part, &mut rng))));
            send(&writer, &plant);
        }
        fetch_in_many_lives(&site, plant, &names);
    }
}

#[test]
fn what_was_kept_counts_only_for_the_same_list_and_the_same_two_logs() {
    let site = Site::new();
    let ((plant, names), tablet) = (plant_with_much(&site), site.tablet());
    let (parts, peer) = (Vec::from_iter(names.iter().map(String::as_str)), plant.identity().id());
    let (old_plant, old_tablet) = (site.copy(&plant), site.copy(&tablet));
    site.accept(&plant, &[hold("P0001", "H")]);
    fetch(&tablet, &plant, &["P0001"]);
    let chunks = answer(&plant, &plant.store().snapshot(), &requests(&tablet, &parts), &[]).unwrap();
    IncomingLanes::new(&tablet, peer, 7).take(&tablet, &chunks[..3]).unwrap();
    let kept = |tablet: &Node, digest| IncomingLanes::new(tablet, peer, digest).kept().to_vec();
    assert_eq!((kept(&tablet, 7).len(), kept(&tablet, 8).len()), (1, 0));
    assert!(answer(&old_plant, &old_plant.store().snapshot(), &[], &kept(&tablet, 7)).is_none());

    let name = tablet.disk.list().unwrap().into_iter().find(|name| name.starts_with("incoming.")).unwrap();
    let bytes = tablet.disk.snapshot().map(&name).unwrap();
    old_tablet.disk.create(&name).unwrap().write_at(0, &bytes).unwrap();
    assert_eq!(kept(&old_tablet, 7), [], "the answer left out a lane that this log lacks");
    let far = kept(&tablet, 7);
    tablet.disk.open(&name).unwrap().write_at(bytes.len() as u64 - 9, b"torn").unwrap();
    assert!(kept(&tablet, 7).len() == 1 && kept(&tablet, 7) != far);
    IncomingLanes::new(&tablet, peer, 7).forget(true);
    assert!(!tablet.disk.list().unwrap().contains(&name));
}

#[test]
fn an_answer_may_expand_further_than_a_stretch_of_unsealed_packs() {
    const NOTE_BYTES: u64 = 1 << 20;
    let site = Site::new();
    let (writer, reader) = (site.tablet(), site.tablet());
    record(&writer, &[json!({"kind": "note", "part": "A", "text": "a".repeat(NOTE_BYTES as usize - 100)})]);
    writer.as_tablet().seal(Vec::new()).unwrap();
    let chunks = answer(&writer, &writer.store().snapshot(), &requests(&reader, &["A"]), &[]).unwrap();
    let mut incoming = IncomingLanes::new(&reader, writer.identity().id(), 0);
    for _ in 0..twinlaw_store::limits::SUFFIX_RAW_BYTES / NOTE_BYTES * 5 / 4 {
        incoming.take(&reader, &chunks).unwrap();
    }
    admit(&reader, Arc::new(incoming.finish(&reader).unwrap().unwrap()));
    assert_eq!(reader.entries(), 1);
}

#[test]
fn plans_that_are_longer_than_a_link_carries_between_breaks_arrive() {
    let (site, mut rng) = (Site::new(), fastrand::Rng::with_seed(1));
    let (plant, tablet) = (site.plant(), site.tablet());
    for (revision, part) in ["A", "A", "B"].iter().enumerate() {
        let mut noise = || String::from_iter((0..250).map(|_| rng.alphanumeric()));
        let lines =
            Vec::from_iter((0..2_000).map(|n| json!({"characteristic": format!("C{n}"), "requirement": noise()})));
        let step = json!({"kind": "revise", "part": part, "revision": revision.to_string(), "characteristics": lines});
        tick(&plant, vec![site.order(&[step])]);
    }
    for tries in 1.. {
        assert!(tries < 30, "it began again each time");
        let mut incoming = IncomingLanes::new(&tablet, plant.identity().id(), 0);
        let chunks =
            answer(&plant, &plant.store().snapshot(), &requests(&tablet, &["A", "B"]), incoming.kept()).unwrap();
        let carried = (1..=chunks.len()).take_while(|count| size_bytes(&chunks[..*count]) <= 150_000).count();
        incoming.take(&tablet, &chunks[..carried]).unwrap();
        if carried == chunks.len() {
            admit(&tablet, Arc::new(incoming.finish(&tablet).unwrap().unwrap()));
            break;
        }
    }
    assert_eq!(["A", "B"].map(|part| read(&tablet, part)), ["A", "B"].map(|part| read(&plant, part)));
}

#[test]
fn the_end_of_a_lane_is_kept_and_later_runs_follow_it() {
    let site = Site::new();
    let (plant, writer, begun, level) = (site.plant(), site.tablet(), site.tablet(), site.tablet());
    holds(&site, &plant, "A", 10);
    fetch(&begun, &plant, &["A"]);
    // This forks the lane, so the index alone cannot tell what a tablet has.
    record(&writer, &[count("A")]);
    send(&writer, &plant);
    holds(&site, &plant, "A", 200);
    let earlier = plant.store().snapshot();
    let serve = |snapshot: &Snapshot, reader: &Node| {
        let chunks = answer(&plant, snapshot, &requests(reader, &["A"]), &[]).unwrap();
        let suffix = take_in(reader, &plant, &chunks).unwrap();
        admit(reader, suffix.clone());
        assert_sound(reader);
        (chunks.len(), suffix.entries())
    };
    plant.prepare_lane("A", true).unwrap();
    holds(&site, &plant, "A", 30);
    assert_eq!(serve(&plant.store().snapshot(), &level), (2, 481), "the kept end, and the news");
    assert_eq!(serve(&plant.store().snapshot(), &begun), (2, 481), "a few runs come again");
    holds(&site, &plant, "A", 200);
    assert_eq!(serve(&plant.store().snapshot(), &level), (1, 400), "one that has much gets only what it lacks");
    assert_eq!(serve(&plant.store().snapshot(), &site.tablet()), (1, 881), "the end has doubled");
    assert_eq!(serve(&earlier, &site.tablet()), (1, 421), "the kept end reaches past the snapshot");
    assert_eq!(read(&level, "A"), read(&plant, "A"));
}
