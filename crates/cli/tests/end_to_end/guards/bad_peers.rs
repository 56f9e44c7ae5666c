//! Broken messages and false history on the peer port.

use super::peer::*;
use super::{assert_served, peak_mib};
use crate::harness::{Site, hold};
use twinlaw_history::entry::{Body, Entry, Patch, Time};
use twinlaw_history::*;
use twinlaw_runtime::MESSAGE_BYTES_MAX;

#[test]
fn a_peer_of_another_protocol_version_is_refused_with_both_versions() {
    let site = Site::new();
    let (plant, other) = (site.plant("lyon", &[]), enrol(&site, "bay-9"));
    let ours = plant.status()["protocol"].as_u64().unwrap();
    for theirs in [ours - 1, ours + 1] {
        let mut peer = Peer::connect(&other, &plant);
        peer.send(&message(HELLO, 3, |w| _ = w.uint(theirs).text("fields that this build does not know").null()));
        let says = format!("bay-9 speaks protocol version {theirs} and lyon speaks version {ours}");
        peer.expect_bye(&says);
        assert!(site.run("status --data lyon").ok().contains(&says));
    }
    // This is all that version 1 says of a hello of version 2.
    let mut peer = Peer::connect(&enrol(&site, "old"), &plant);
    peer.send(&message(BYE, 1, |w| _ = w.text("a message is not of protocol version 1: expected an array")));
    peer.expect_bye(&format!("old speaks protocol version 1 and lyon speaks version {ours}"));
}

#[test]
fn an_optional_message_of_a_later_build_is_skipped() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    let mut peer = Peer::greeted(&enrol(&site, "bay-9"), &plant);
    peer.send(&message(128, 1, |w| _ = w.text("something new")));
    assert!(peer.settle().is_some());
}

#[test]
fn a_broken_or_untimely_message_ends_only_its_own_link() {
    let site = Site::new();
    let (plant, tablet, rogue) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]), enrol(&site, "rogue"));
    let most_of_a_message = MESSAGE_BYTES_MAX - 100;
    for (bytes, says) in [
        (Vec::new(), "not of protocol version 5"),
        (message(OFFERS, 1, |w| _ = w.array(1 << 60)), "more bytes"),
        ([message(OFFERS, 1, |w| _ = w.array(most_of_a_message)), vec![0; most_of_a_message]].concat(), "an array"),
        ([message(OFFERS, 1, |_| {}), vec![0x81; most_of_a_message]].concat(), "an array of another length"),
        (message(99, 0, |_| {}), "a kind of message"),
        (hello(false), "one hello"),
        (
            message(KEEP, 1, |w| _ = w.array(3).uint(0).uint(0).array(4).uint(0).array(0).array(0).bytes(b"")),
            "not for this kind of link",
        ),
        (message(COMPARE, 2, |w| _ = w.bool(true).array(0)), "not for this kind of link"),
    ] {
        let mut peer = Peer::greeted(&rogue, &plant);
        peer.send(&bytes);
        peer.expect_bye(says);
    }
    let mut peer = Peer::connect(&rogue, &plant);
    peer.send(&want_chains(1, &[]));
    peer.expect_bye("a hello was expected");

    let mut peer = Peer::greeted(&rogue, &plant);
    peer.send(&hand_over(&[(rogue.id(), made_up_tip())]));
    let transfer = peer.wanted();
    peer.send(&message(DATA, 2, |w| {
        (0..1 << 20).fold(w.uint(transfer).array(1 << 20), |w, _| w.array(2).bytes(b"").bool(true));
    }));
    peer.expect_bye("past its window");

    let mut peer = Peer::greeted(&rogue, &plant);
    peer.write(&u32::MAX.to_be_bytes());
    assert_eq!(peer.settle(), None);

    // What is about a transfer that nobody asked for may be late, and is let pass.
    let mut peer = Peer::greeted(&rogue, &plant);
    peer.send(&data(7, b"unasked", true));
    peer.send(&message(CREDIT, 2, |w| _ = w.uint(7).uint(u64::MAX)));
    assert!(peer.settle().is_some());
    assert_served(&tablet, &plant);
    assert!(peak_mib(&plant) < 300, "{} MiB", peak_mib(&plant));
}

#[test]
fn a_reason_as_long_as_a_message_is_cut_short() {
    let site = Site::new();
    let (plant, rogue) = (site.plant("lyon", &[]), enrol(&site, "rogue"));
    let mut peer = Peer::greeted(&rogue, &plant);
    peer.send(&hand_over(&[(rogue.id(), made_up_tip())]));
    let (transfer, reason) = (peer.wanted(), "x".repeat(MESSAGE_BYTES_MAX - 20));
    peer.send(&message(END, 2, |w| _ = w.uint(transfer).array(2).uint(3).array(2).uint(1).text(&reason)));
    assert!(peer.expect(OUTCOME).len() < 1000);
    assert!(plant.get("/v1/status").text().len() < 10_000);
}

fn run(writer: &Identity, parents: &[Position], entry: &Entry<'_>) -> Run {
    let header = Header { part: "P".into(), nonce: [1; 8], parents: parents.iter().copied().collect(), seen: vec![] };
    let mut run = RunBuilder::new(writer.id(), &header);
    run.push(entry);
    run.finish().unwrap()
}

pub(super) fn note(writer: &Identity, parents: &[Position], text: &str) -> Run {
    let body = Body::Note { text, attachment: None };
    run(writer, parents, &Entry::Patch(Patch::new(Time::default(), body)))
}

/// A writer's first suffix, with its tip.
pub(super) fn sealed(writer: &Identity, items: Vec<Item>) -> ((WriterId, Tip), Vec<u8>) {
    let (packs, mut suffix) = (seal_suffix(writer, None, items, false).unwrap(), Vec::new());
    packs.iter().for_each(|pack| pack.append_to(&mut suffix));
    ((writer.id(), packs.last().unwrap().seal().unwrap().tip()), suffix)
}

#[test]
fn false_history_is_refused_with_its_reason() {
    let (site, elsewhere) = (Site::new(), Site::new());
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    let (rogue, stranger) = (enrol(&site, "rogue"), enrol(&elsewhere, "stranger"));
    let first = note(&rogue, &[], "first");
    let too_high = note(&rogue, &[Position { height: Height(900), ..first.last() }], "ahead of everyone");
    let revoke = Decree::Revoke { writer: rogue.id(), last: None };
    let mut peer = Peer::greeted(&rogue, &plant);
    for ((tip, suffix), says) in [
        (sealed(&rogue, vec![Item::Run(run(&rogue, &[], &Entry::Join))]), "orders"),
        (sealed(&rogue, vec![Item::Decree(revoke)]), "a decree"),
        (sealed(&rogue, vec![Item::Run(first), Item::Run(too_high)]), "height"),
        (sealed(&stranger, vec![Item::Run(note(&stranger, &[], "hello"))]), "another fleet"),
        (((rogue.id(), made_up_tip()), vec![0x7f; 100]), "size"),
    ] {
        let outcome = peer.deliver(tip, &suffix);
        assert!(outcome.contains(says), "{says}: {outcome}");
        assert!(plant.status()["refusals"][0]["reason"].as_str().unwrap().contains(says));
    }
    let status = plant.status();
    assert_eq!((&status["entries"], &status["shelved"]), (&0.into(), &0.into()));
    assert_served(&tablet, &plant);
}

/// Each pack is valid alone. Together they stand for 32 GiB.
#[test]
fn a_suffix_of_compression_bombs_is_refused_unopened() {
    let site = Site::new();
    let (plant, tablet, rogue) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]), enrol(&site, "rogue"));
    let (mut bomb, mut suffix) = (PackBuilder::default(), Vec::new());
    bomb.push(&Item::Photo(vec![0; 32 << 20].into()));
    bomb.unsealed(rogue.fleet()).unwrap().append_to(&mut suffix);
    let bombs = suffix.repeat(1024);
    let outcome = Peer::greeted(&rogue, &plant).deliver((rogue.id(), made_up_tip()), &bombs);
    assert!(outcome.contains("before compression"), "{outcome}");
    let file = twinlaw_runtime::folder::suffix_file::holding(&bombs);
    plant.call("POST", "/v1/receive", file).is_problem(422, "refused", &["before compression"]);
    plant.accept("k", hold("P", "H-1"));
    assert_served(&tablet, &plant);
    assert!(peak_mib(&plant) < 150, "{} MiB", peak_mib(&plant));
}

/// Runs with one header may share entries, as a restored tablet's do. Comparing each with each would take for ever.
#[test]
fn many_runs_with_one_header_are_counted_without_comparing_them_all() {
    let site = Site::new();
    let (plant, tablet, rogue) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]), enrol(&site, "rogue"));
    let mut peer = Peer::greeted(&rogue, &plant);
    for (numbers, entries) in [(0..30_000, 30_000), (20_000..50_000, 50_000)] {
        let runs = numbers.map(|number| Item::Run(note(&rogue, &[], &number.to_string())));
        let (tip, suffix) = sealed(&rogue, runs.collect());
        peer.deliver(tip, &suffix);
        // The plant's joins count too.
        assert!((entries..entries + 1000).contains(&plant.status()["entries"].as_u64().unwrap()));
    }
    assert!(plant.reading("P")["entries"].as_u64() >= Some(50_000));
    plant.accept("k", hold("P", "H-1"));
    assert_served(&tablet, &plant);
}
