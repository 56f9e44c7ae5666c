use super::*;
use crate::RollCall;
use crate::message::Message;
use crate::wiring::bench::Bench;
use std::sync::mpsc;

fn hear(bench: &mut Bench, link: crate::LinkId, change: impl FnOnce(&mut Contacts, &Node, &Link)) {
    bench.with(|contacts: &mut Contacts, node| change(contacts, node, node.link(link).unwrap()));
}

/// How many saves a sweep begins after so long.
fn saves_after(bench: &mut Bench, duration_ms: u64) -> usize {
    bench.pass(duration_ms);
    bench.with(|contacts: &mut Contacts, node| contacts.sweep(node));
    bench.run_jobs()
}

#[test]
fn news_is_saved_soon_and_mere_calls_share_a_later_save() {
    let mut bench = Bench::new(Role::Plant);
    let link = bench.link(Role::Tablet);
    assert_eq!(saves_after(&mut bench, 0), 1);
    (0..6_000).for_each(|_| hear(&mut bench, link, Contacts::on_heard));
    assert_eq!([TIMES_SAVE_MS - 1, 1].map(|ms| saves_after(&mut bench, ms)), [0, 1]);
    hear(&mut bench, link, |contacts, node, link| contacts.on_refused(node, link, "no"));
    assert_eq!([NEWS_SAVE_MS - 1, 1].map(|ms| saves_after(&mut bench, ms)), [0, 1]);
    let restarted = Contacts::load(bench.node());
    let refusals = Vec::from_iter(restarted.contacts.values().map(|it| (&*it.name, it.refusal.clone())));
    assert_eq!(refusals, [("peer-2", Some((0, "no".to_owned())))]);
}

#[test]
fn a_roll_call_asks_a_plant_that_links_while_it_waits() {
    let (mut bench, mut roll_calls) = (Bench::new(Role::Plant), RollCalls::default());
    let mut twin = Bench::new(Role::Plant);
    let same_link = twin.link(Role::Plant);
    let others = [(twin.node().link(same_link).unwrap().peer.id(), "peer-2".to_owned())].into();
    let own = bench.with(|contacts: &mut Contacts, node| contacts.presence(node));
    roll_calls.begin(bench.node(), own, &others, Box::new(|_| panic!("it has ended without that plant")));
    bench.link(Role::Plant);
    (0..2).for_each(|_| roll_calls.sweep(bench.node()));
    assert!(matches!(bench.sent()[..], [(_, Message::RollCall(1))]));
}

#[test]
fn a_roll_call_takes_each_tablets_latest_contact_whatever_the_plants_clocks_say() {
    let (mut bench, mut roll_calls, (sender, receiver)) =
        (Bench::new(Role::Plant), RollCalls::default(), mpsc::channel());
    let links = [(); 3].map(|()| bench.link(Role::Plant));
    let peer = |link: &Link| (link.peer.id(), link.peer.name().to_owned());
    let others = BTreeMap::from_iter(bench.node().links().values().map(peer));
    let own = bench.with(|contacts: &mut Contacts, node| contacts.presence(node));
    roll_calls.begin(bench.node(), own, &others, Box::new(move |ended| sender.send(ended).unwrap()));
    assert!(matches!(bench.sent()[..], [(_, Message::RollCall(1)), _, _]));

    // The first plant's clock is far ahead, and its contact is the earlier one. The third plant says nothing.
    for (link, now_ms, ago_ms, is_old) in [(links[0], 900_000, 50, true), (links[1], 1_000, 20, false)] {
        let contact = Contact { name: "bay".to_owned(), at_ms: now_ms - ago_ms, is_old, ..Contact::default() };
        let contacts = vec![(WriterId([9; 32]), contact)];
        let presence = Presence { version: "9.9".to_owned(), now_ms, since_ms: 0, contacts, is_last: true };
        roll_calls.on_presence(bench.node(), link, 1, presence);
    }
    assert!(receiver.try_recv().is_err());
    bench.pass(roll_call::WAIT_MS);
    roll_calls.sweep(bench.node());
    let RollCall { plants, tablets, .. } = receiver.try_recv().unwrap().unwrap();
    assert_eq!(Vec::from_iter(plants.iter().map(|it| it.build)), [Build::New, Build::New, Build::New, Build::Unknown]);
    let tablets = Vec::from_iter(tablets.iter().map(|it| (it.build, it.silent_ms, it.plant.as_deref())));
    assert_eq!(tablets, [(Build::New, Some(20), Some("peer-4"))]);
}

#[test]
fn a_plant_vouches_for_no_time_before_a_rollback_or_a_copy() {
    let mut bench = Bench::new(Role::Plant);
    bench.with(|contacts: &mut Contacts, _| contacts.since_ms -= 5_000);
    saves_after(&mut bench, 0);
    let watched_ms = |bench: &mut Bench| bench.node().wall_ms() - Contacts::load(bench.node()).since_ms;
    assert_eq!(watched_ms(&mut bench), 0, "a copy has no standing");
    bench.node().host().set_note(STANDING_NOTE, &[]).unwrap();
    assert_eq!(watched_ms(&mut bench), 5_000);
    bench.node().host().disk().remove(NO_ROLLBACK_FILE).unwrap();
    assert_eq!(watched_ms(&mut bench), 0);
}
