use crate::site::*;
use std::sync::Arc;
use twinlaw_history::{Decree, Item, Pack, seal_suffix};
use twinlaw_runtime::*;
use twinlaw_store::{Disk, Snapshot, Source};

/// A letter for each item: an enrolment, a plan, a run with a proof (R) or one without (r).
fn shape(site: &Site, excerpt: &Excerpt) -> String {
    let packs = excerpt.spool.packs().map(|pack| Pack::parse(pack.unwrap(), site.root.fleet()).unwrap());
    let letter = |item| match item {
        Item::Enrolment(_) => 'e',
        Item::Plan(_) => 'p',
        Item::Foreign { proof: Some(_), .. } => 'R',
        Item::Foreign { proof: None, .. } => 'r',
        other => panic!("{other:?}"),
    };
    packs.flat_map(|pack| pack.items().unwrap()).map(letter).collect()
}

/// The same request, served from the log by a new start of `node` and from the cache by `node` itself.
fn both_ways(site: &Site, node: &Node, snapshot: &Snapshot, request: LaneRequest) -> Excerpt {
    let requests = [request];
    let cold = site.copy(node).excerpt(snapshot, &requests).unwrap();
    read(node, &requests[0].part);
    let cached = node.excerpt(snapshot, &requests).unwrap();
    assert_eq!(cold.spool.read(0, 1 << 20).unwrap(), cached.spool.read(0, 1 << 20).unwrap());
    cached
}

fn all_of(part: &str) -> LaneRequest {
    LaneRequest { part: part.to_owned(), ..LaneRequest::default() }
}

#[test]
fn a_lane_travels_with_just_the_proofs_that_it_needs() {
    let site = Site::new();
    let (plant, writer, reader) = (site.plant(), site.tablet(), site.tablet());
    site.accept(&plant, &[revise("A")]);
    record(&writer, &[count("A")]);
    send(&writer, &plant);
    site.accept(&plant, &[hold("A", "H")]);
    let earlier = plant.store().snapshot();
    let first = both_ways(&site, &plant, &earlier, all_of("A"));
    assert_eq!((shape(&site, &first).as_str(), first.entries), ("eperRR", 5));
    admit(&reader, verified(&reader, first.spool));
    assert_eq!(read(&reader, "A"), read(&plant, "A"));

    site.accept(&plant, &[revise("A")]);
    let now = plant.store().snapshot();
    let by_position = LaneRequest { after: earlier.position(), ..all_of("A") };
    for request in [by_position, requests(&reader, &["A"]).remove(0)] {
        assert_eq!(shape(&site, &both_ways(&site, &plant, &now, request.clone())), "epR");
        assert!(both_ways(&site, &plant, &earlier, request).spool.is_empty());
    }
    let cut = both_ways(&site, &plant, &earlier, all_of("A"));
    assert_eq!(shape(&site, &cut), "eperRR", "the cache is further than the snapshot");
}

#[test]
fn a_tablet_passes_on_a_busy_lane_that_it_was_served() {
    // The lane has 125 runs. Up to an eighth of them may come again, which is 13 with their 16 entries, and not 38.
    assert_eq!([9, 29].map(entries_passed_to_one_that_fetched_in), [150, 150 - 46]);
}

fn entries_passed_to_one_that_fetched_in(early_round: usize) -> u64 {
    let site = Site::new();
    let (plant, first, second) = (site.plant(), site.tablet(), site.tablet());
    let writers = [site.tablet(), site.tablet(), site.tablet()];
    for round in 0..100 {
        let writer = &writers[round % 3];
        if round % 4 == 0 {
            fetch(writer, &plant, &["A"]);
            site.accept(&plant, &[hold("A", "H")]);
        }
        record(writer, &[count("A")]);
        send(writer, &plant);
        if round == early_round {
            fetch(&second, &plant, &["A"]);
        }
    }
    assert_eq!(fetch(&first, &plant, &["A"]), 150);
    let passed = fetch(&second, &first, &["A"]);
    assert_eq!(second.entries(), 150);
    assert_eq!((read(&second, "A"), fetch(&second, &plant, &["A"])), (read(&plant, "A"), 0));
    assert_sound(&second);
    passed
}

#[test]
fn cold_lanes_stay_out_of_the_cache() {
    let site = Site::new();
    let (plant, writer, reader) = (site.plant(), site.tablet(), site.tablet());
    let names: Vec<_> = (0..3000).map(|index| format!("P{index}")).collect();
    record(&writer, &names.iter().map(|part| count(part)).collect::<Vec<_>>());
    send(&writer, &plant);
    let parts: Vec<_> = names.iter().rev().map(String::as_str).chain(["unknown"]).collect();
    assert_eq!((fetch(&reader, &plant, &parts), plant.cached_lanes().0), (3000, 0));
    assert_eq!(reader.history_hash().unwrap(), writer.history_hash().unwrap());
}

#[test]
fn saved_heads_give_the_hash_that_the_lanes_do() {
    let site = Site::new();
    let tablet = site.tablet();
    let patches = |prefix: &str| (0..1000).map(|index| count(&format!("{prefix}{index}"))).collect::<Vec<_>>();
    record(&tablet, &patches("P"));
    tablet.as_tablet().seal(Vec::new()).unwrap();
    let [earlier, other] = [site.copy(&tablet), site.copy(&tablet)];
    record(&tablet, &[count("P1"), count("unsealed")]);
    tablet.history_hash().unwrap();
    let saved = tablet.disk.map("lane-heads").expect("a thousand lanes are worth saving");

    record(&tablet, &[count("P2")]);
    tablet.as_tablet().seal(Vec::new()).unwrap();
    record(&other, &patches("Q"));
    other.as_tablet().seal(Vec::new()).unwrap();
    other.history_hash().unwrap();
    let foreign = other.disk.map("lane-heads").unwrap();
    let mut damaged = saved.to_vec();
    damaged[20_000] ^= 1;
    let damaged = damaged.into();
    // A log that has grown, one whose journal is gone, another life's file, a damaged one, and noise.
    for (node, file) in
        [(&tablet, &saved), (&earlier, &saved), (&tablet, &foreign), (&earlier, &foreign), (&tablet, &damaged)]
    {
        let [with, without] = [&file[..], b"noise"].map(|file| {
            let copy = site.copy(node);
            copy.disk.create("lane-heads").unwrap().write_at(0, file).unwrap();
            copy.history_hash().unwrap()
        });
        assert_eq!(with, without);
    }
    let mut lanes = twinlaw_history::LaneFrontier::default();
    for part in (0..1000).map(|index| format!("P{index}")).chain(["unsealed".to_owned()]) {
        lanes.set(<sha2::Sha256 as sha2::Digest>::digest(&part).into(), tablet.sealed_heads(&part).unwrap());
    }
    assert_eq!(tablet.history_hash().unwrap(), lanes.history_hash());
}

#[test]
fn a_revoked_writers_runs_travel_with_all_the_proofs_that_are_held() {
    let site = Site::new();
    let (plant, writer, relay) = (site.plant(), site.tablet(), site.tablet());
    for _ in 0..2 {
        record(&writer, &[count("A")]);
        send(&writer, &plant);
    }
    fetch(&relay, &plant, &["A"]);
    let decree = Item::Decree(Decree::Revoke { writer: writer.identity().id(), last: None });
    let packs = seal_suffix(&site.root, None, [decree], false).unwrap();
    let [from_plant, from_relay] = [&plant, &relay].map(|node| {
        admit(node, Arc::new(node.store().verify_packs(&packs, Source::Peer).unwrap()));
        both_ways(&site, node, &node.store().snapshot(), all_of("A"))
    });
    assert_eq!(shape(&site, &from_plant), "eRR");
    assert_eq!(shape(&site, &from_relay), "erR");
}

/// The news has the middle run first, so it is not in causal order, and the last run no longer vouches for the first.
#[test]
fn news_of_runs_that_were_adopted_twice_is_served() {
    let site = Site::new();
    let (plant, other, lost, middle, reader) =
        (site.plant(), site.plant(), site.tablet(), site.tablet(), site.tablet());
    for (writer, next) in [(&lost, &middle), (&middle, &lost), (&lost, &reader)] {
        record(writer, &[count("A")]);
        writer.as_tablet().seal(Vec::new()).unwrap();
        fetch(next, writer, &["A"]);
    }
    let lane = reader.excerpt(&reader.store().snapshot(), &[all_of("A")]).unwrap();
    assert_eq!(shape(&site, &lane), "eerRR");
    for adopter in [&plant, &other] {
        let packs = lane.spool.packs().map(|pack| Pack::parse(pack.unwrap(), site.root.fleet()).unwrap());
        let extras = packs.flat_map(|pack| pack.items().unwrap()).collect();
        adopter.as_plant().tick(TickInput { extras, ..TickInput::default() }).unwrap();
    }
    let after = plant.store().snapshot().position();
    send(&middle, &plant);
    send(&other, &plant);
    site.accept(&plant, &[hold("A", "H")]);

    let news = plant.excerpt(&plant.store().snapshot(), &[LaneRequest { after, ..all_of("A") }]).unwrap();
    assert_eq!(news.unproven, [""; 0]);
    let chunks = answer(&plant, &plant.store().snapshot(), &[LaneRequest { after, ..all_of("A") }], &[]).unwrap();
    assert_eq!(take_in(&reader, &plant, &chunks).unwrap().entries(), news.entries);
    admit(&reader, verified(&reader, news.spool));
    assert_eq!(read(&reader, "A"), read(&plant, "A"));
}
