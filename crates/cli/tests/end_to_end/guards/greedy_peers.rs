//! Peers that ask for too much, or take their time. The node stays small, and serves the others.

use super::bad_peers::{note, sealed};
use super::peer::*;
use super::{assert_served, noise, peak_mib, raise_file_limit};
use crate::harness::{Node, Site, converge, eventually, hold};
use rustix::process::{Signal, kill_process};
use std::net::TcpStream;
use std::time::Duration;
use twinlaw_history::cbor::{Reader, Writer};
use twinlaw_history::{EntryId, Height, Item, Position, WriterId, compact};

/// The cap on a plant's memory in these tests. What they send would take several times this, if it were all kept.
const PEAK_MIB: u64 = 700;

#[track_caller]
fn assert_small(plant: &Node) {
    assert!(peak_mib(plant) < PEAK_MIB, "{} MiB", peak_mib(plant));
}

fn writer_of(node: &Node) -> WriterId {
    node.status()["writer"].as_str().unwrap().parse().unwrap()
}

/// Keeps each peer's link and transfers alive, with an empty piece now and then, for as long as `honest` takes.
fn trickling(peers: &mut [Peer], honest: impl FnOnce() + Send) {
    let mut transfers = vec![Vec::new(); peers.len()];
    let mut trickle = || {
        for (peer, transfers) in peers.iter_mut().zip(&mut transfers) {
            let wants = peer.settle().expect("the link ended").into_iter().filter(|(kind, _)| *kind == WANT);
            transfers.extend(wants.map(|(_, fields)| Reader::new(&fields).uint().unwrap()));
            transfers.iter().for_each(|transfer| _ = peer.send(&data(*transfer, b"", false)));
        }
    };
    trickle();
    std::thread::scope(|scope| {
        let honest = scope.spawn(honest);
        while !honest.is_finished() {
            trickle();
            std::thread::sleep(Duration::from_millis(50));
        }
    });
}

fn statement(part: &str, held: usize) -> Vec<u8> {
    let held = vec![Position { height: Height(1), id: EntryId(made_up_id()) }; held];
    let mut page = Vec::new();
    Writer::new(&mut page).uint(0).bytes(part.as_bytes()).array(1).uint(0).put(&held);
    message(QUESTION, 1, |w| compact::squeeze(&page, w.array(2).uint(0).array(2)))
}

#[test]
fn endless_offers_end_the_link() {
    let site = Site::new();
    let (plant, tablet, rogue) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]), enrol(&site, "rogue"));
    let offers = hand_over(&Vec::from_iter((0..15_000).map(|_| (WriterId(made_up_id()), made_up_tip()))));
    // The limit is on the key, however many links it has.
    let mut peers = [(); 2].map(|()| Peer::greeted(&rogue, &plant));
    assert!(peers[0].send(&offers) && peers[0].settle().is_some());
    peers[1].send(&offers);
    let [first, second] = peers;
    second.expect_bye("too many tips");
    trickling(&mut [first], || assert_served(&tablet, &plant));
    assert_small(&plant);
}

#[test]
fn an_endless_statement_ends_the_link() {
    let site = Site::new();
    let (plant, tablet, rogue) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]), enrol(&site, "rogue"));
    let (mut peer, page) = (Peer::greeted(&rogue, &plant), statement("P", 200_000));
    assert!(!(0..150).all(|_| peer.send(&page) && peer.settle().is_some()), "a gigabyte was taken");
    tablet.call("PUT", "/v1/worklist", r#"{"parts":["P"]}"#).json();
    assert_served(&tablet, &plant);
    assert_small(&plant);
}

#[test]
fn wants_that_are_never_taken_in_leave_room_for_others() {
    let site = Site::new();
    let (plant, tablet, rogue) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]), enrol(&site, "rogue"));
    tablet.record(&noise("P", 8_000));
    tablet.sync(&plant).json();
    let chain = [writer_of(&tablet)];

    // It gives credit, and never reads.
    let (mut deaf, mut transfers) = (Peer::greeted(&rogue, &plant), 0..);
    eventually("the link of a peer that never reads was closed", || {
        let last = transfers.next().unwrap();
        let credit = |transfer| message(CREDIT, 2, |w| _ = w.uint(transfer).uint(u64::MAX));
        (!(deaf.send(&want_chains(last, &chain)) && (0..=last).all(|transfer| deaf.send(&credit(transfer)))))
            .then_some(())
    });

    // They read, and never give credit.
    let mut stingy = Vec::new();
    for number in 0..70 {
        let mut peer = Peer::greeted(&enrol(&site, &format!("stingy-{number}")), &plant);
        peer.send(&statement("P", 0));
        peer.send(&message(QUESTION, 1, |w| {
            _ = w.array(2).uint(1).array(8).null().null().array(0).uint(0).array(0).bool(false).array(0).bool(false)
        }));
        peer.expect(QUESTION + 1);
        stingy.push(peer);
        stingy.iter_mut().for_each(|peer| _ = peer.settle().expect("the link ended"));
    }
    let newcomer = site.tablet("bay-2", &[]);
    newcomer.call("PUT", "/v1/worklist", r#"{"parts":["P"]}"#).json();
    trickling(&mut stingy, || assert_eq!(newcomer.sync(&plant).json()["received"], 8_000));
    assert_small(&plant);
}

#[test]
fn long_wants_are_not_all_kept() {
    let site = Site::new();
    let (plant, tablet, rogue) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]), enrol(&site, "rogue"));
    tablet.record(&noise("P", 8_000));
    tablet.sync(&plant).json();
    let writers: Vec<_> = (0..200_000).map(|_| WriterId(made_up_id())).chain([writer_of(&tablet)]).collect();
    let (mut peer, mut want) = (Peer::greeted(&rogue, &plant), want_chains(100, &writers));
    for transfer in 100..200 {
        want[4] = transfer;
        assert!(peer.send(&want) && peer.settle().is_some());
    }
    assert_served(&tablet, &plant);
    assert_small(&plant);
}

#[test]
fn a_peer_cannot_sit_on_the_fetches_or_on_another_tablets_chain() {
    let site = Site::new();
    let (plant, tablet, rogue) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]), enrol(&site, "rogue"));
    let mut peer = Peer::greeted(&rogue, &plant);
    peer.send(&hand_over(&[(writer_of(&tablet), made_up_tip())]));
    eventually("the plant asked for the chain", || (plant.status()["queued"] == 1).then_some(()));
    peer.send(&hand_over(&Vec::from_iter((0..1000).map(|_| (WriterId(made_up_id()), made_up_tip())))));
    trickling(&mut [peer], || assert_served(&tablet, &plant));
}

/// A plant takes 48 hand-overs at once, and does not know their sizes.
#[test]
fn many_long_uploads_do_not_starve_a_short_one() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    let slow = |number| {
        let identity = enrol(&site, &format!("slow-{number}"));
        let mut peer = Peer::greeted(&identity, &plant);
        peer.send(&hand_over(&[(identity.id(), made_up_tip())]));
        peer
    };
    trickling(&mut Vec::from_iter((0..60).map(slow)), || assert_served(&tablet, &plant));
}

/// A height far from any real one looks like a missing cause, so such a suffix is held. Each of these is 6 MB in memory.
#[test]
fn one_tablet_cannot_fill_memory_with_deferred_suffixes() {
    let site = Site::new();
    let (plant, tablet, rogue) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]), enrol(&site, "rogue"));
    let parents: Vec<_> =
        (0..16_000).map(|height| Position { height: Height((1 << 30) + height), id: EntryId([0; 32]) }).collect();
    let mut peer = Peer::greeted(&rogue, &plant);
    for suffix in 0..30 {
        let runs = (0..10).map(|run| Item::Run(note(&rogue, &parents, &format!("{suffix} {run}"))));
        let (tip, suffix) = sealed(&rogue, runs.collect());
        let outcome = peer.deliver(tip, &suffix);
        assert!(outcome.contains("a cause is missing"), "{outcome}");
    }
    let status = plant.status();
    assert!((1..15).contains(&status["shelved"].as_u64().unwrap()), "{}", status["shelved"]);
    assert!(status["deferred"].as_array().unwrap().len() < 30);
    assert_served(&tablet, &plant);
}

#[test]
fn one_key_cannot_hold_many_links_or_half_messages() {
    let site = Site::new();
    let (plant, tablet, rogue) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]), enrol(&site, "rogue"));
    let mut peers: Vec<_> = (0..128).map(|_| Peer::greeted(&rogue, &plant)).collect();
    let mut one_more = Peer::connect(&rogue, &plant);
    one_more.send(&hello(false));
    assert_eq!(one_more.next(), None);
    let most_of_a_message = [&(8_u32 << 20).to_be_bytes()[..], &vec![0; 7 << 20]].concat();
    for peer in &mut peers {
        peer.socket().set_write_timeout(Some(Duration::from_millis(10))).unwrap();
        peer.write(&most_of_a_message);
    }
    assert_served(&tablet, &plant);
    assert!(peak_mib(&plant) < 200, "{} MiB", peak_mib(&plant));
}

#[test]
fn thousands_of_idle_connections_keep_nobody_out() {
    raise_file_limit();
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    let idle: Vec<_> = (0..3000).map(|_| TcpStream::connect(&plant.address).unwrap()).collect();
    assert_served(&tablet, &plant);
    assert!(peak_mib(&plant) < 200, "{} MiB with {} connections", peak_mib(&plant), idle.len());
}

#[test]
fn a_paused_plant_and_a_paused_tablet_hold_up_nobody() {
    let site = Site::new();
    let lyon = site.plant("lyon", &[]);
    let (graz, oslo) = (site.plant("graz", &[&lyon]), site.plant("oslo", &[&lyon]));
    let (paused, tablet) = (site.tablet("bay-1", &[&lyon]), site.tablet("bay-2", &[]));
    paused.call("PUT", "/v1/worklist", r#"{"all":true}"#).json();
    lyon.accept("before", hold("P", "H-1"));
    converge(&[&lyon, &graz, &oslo, &paused]);
    let signal = |signal| [&oslo, &paused].map(|node| kill_process(node.pid(), signal).unwrap());
    signal(Signal::STOP);
    tablet.record(&noise("P", 2_000));
    assert_served(&tablet, &lyon);
    assert_eq!(lyon.accept("during", hold("P", "H-2"))["copies"], 2);
    converge(&[&lyon, &graz]);
    signal(Signal::CONT);
    converge(&[&lyon, &graz, &oslo, &paused]);
}
