//! What a whole-history node admits, defers and refuses, and what it then answers.

use crate::fixtures::*;
use twinlaw_history::entry::{self, Attachment, Body, Entry, Named, Patch, Time};

#[test]
fn each_kind_of_missing_cause_is_named_and_then_held() {
    let ((_, store), mut tablet, mut near, mut far) = (fresh(), tablet(1), plant(1), plant(2));
    let (hello, second, third) = (tablet.seal([]), tablet.seal([]), tablet.seal([]));
    let run = tablet.patches("a", &[], 5);
    let middle = run.entries().nth(2).unwrap().0;
    let (shift, (plan, plan_item)) = (tablet.seal([run.clone()]), plan("C1"));
    let named = vec![Named { part: "a".into(), basis: [middle].into_iter().collect(), written: false }];
    let tick = near.seal([near.order("k", "b", &[], Some(plan), named)]);
    let planned = far.seal_items([plan_item], false);

    for (early, missing, causes) in [
        (&second, Missing::Enrolment(tablet.id()), vec![&hello]),
        (&third, Missing::Seal { writer: tablet.id(), tip: tip(&second) }, vec![&second]),
        (&tick, Missing::Plan(plan), vec![&planned]),
        (&tick, Missing::Entry { part: "a".into(), position: middle }, vec![&third, &shift]),
    ] {
        assert_eq!(offer(&store, [early]), Outcome::Deferred(missing.clone()));
        assert!(!store.snapshot().holds(&missing).known().unwrap());
        assert_eq!(offer(&store, causes.clone()), Outcome::Ready);
        assert!(store.snapshot().holds(&missing).known().unwrap());
        assert_eq!(store.snapshot().holder(&missing).unwrap().unwrap().1, tip(causes[causes.len() - 1]));
    }
    admit(&store, &tick);
    assert_eq!(offer(&store, [&hello, &tick]), Outcome::Known);
    let orders = store.snapshot().orders(entry::key_id("k"), []).unwrap();
    assert_eq!((orders.len(), orders[0].1.as_ref().unwrap().seal.tip()), (1, tip(&tick)));
    assert!(store.snapshot().orders(entry::key_id("other"), []).unwrap().is_empty());
    assert_eq!(Domain::Plan.hash(&store.snapshot().plan(plan).unwrap().unwrap()), plan.0);
}

#[test]
fn a_parent_must_come_before_its_child_and_in_its_lane() {
    let ((_, store), mut tablet) = (fresh(), tablet(1));
    let parent = tablet.patches("a", &[], 2);
    let (child, stray) = (tablet.patches("a", &[parent.last()], 2), tablet.patches("b", &[parent.last()], 2));
    for runs in [[child.clone(), parent.clone()], [parent.clone(), stray]] {
        assert!(matches!(offer(&store, [&tablet.clone().seal(runs)]), Outcome::Deferred(Missing::Entry { .. })));
    }
    admit(&store, &tablet.seal([parent, child]));
}

#[test]
fn a_false_height_is_refused() {
    let ((_, store), mut tablet) = (fresh(), tablet(1));
    let parent = tablet.patches("a", &[], 3);
    let liar = tablet.patches("a", &[Position { height: Height(900), ..parent.last() }], 1);
    assert_eq!(refusal(&store, [&tablet.clone().seal([parent.clone(), liar.clone()])]).item, Some(2));
    admit(&store, &tablet.seal([parent]));
    assert!(refusal(&store, [&tablet.seal([liar])]).to_string().contains("false height"));
}

#[test]
fn a_submission_is_refused_as_a_parent() {
    let ((_, store), mut plant, mut tablet) = (fresh(), plant(1), tablet(1));
    let order = plant.order("key", "a", &[], None, Vec::new());
    let child = tablet.patches("a", &[order.entries().next().unwrap().0], 1);
    let packs = [plant.seal([order]), tablet.seal([child])];
    assert_eq!(refusal(&store, &packs).reason, Invalid::SubmissionAsParent);
    admit(&store, &packs[0]);
    assert_eq!(refusal(&store, [&packs[1]]).reason, Invalid::SubmissionAsParent);
}

#[test]
fn only_a_nodes_own_suffix_may_end_where_more_follows() {
    let ((_, store), mut tablet) = (fresh(), tablet(1));
    let run = tablet.patches("a", &[], 3);
    let half = tablet.seal_items([Item::Run(run)], true);
    assert!(refusal(&store, [&half]).to_string().contains("more follows"));
    let own = store.verify_packs([&half], Source::Own).unwrap();
    assert_eq!(store.admit(&own).unwrap().0, Outcome::Ready);
    assert!(store.snapshot().pack(tablet.id(), tip(&half)).unwrap().unwrap().more);
}

#[test]
fn no_changed_or_cut_suffix_gets_in() {
    let ((_, store), mut tablet, mut stream) = (fresh(), tablet(1), Vec::new());
    let run = tablet.patches("a", &[], 2);
    tablet.seal([run]).append_to(&mut stream);
    let changed = (0..stream.len()).map(|at| [&stream[..at], &[!stream[at]], &stream[at + 1..]].concat());
    for bytes in changed.chain((1..stream.len()).map(|len| stream[..len].to_vec())) {
        let mut spool = store.spool();
        spool.append(&bytes).unwrap();
        assert!(matches!(store.verify(spool, Source::Peer), Err(Error::Refused(_))));
    }
}

#[test]
fn roles_and_fleets_are_checked() {
    let ((disk, store), mut tablet) = (fresh(), tablet(1));
    let order = tablet.order("k", "a", &[], None, vec![]);
    assert!(matches!(refusal(&store, [&tablet.clone().seal([order])]).reason, Invalid::Role { .. }));
    let other = Identity::found(SecretKey::from_seed([3; 32]));
    let stranger = PackBuilder::after(&other, None).seal(&other, None, false).unwrap();
    assert_eq!(refusal(&store, [&stranger]).reason, Invalid::OtherFleet(other.fleet()));

    admit(&store, &tablet.seal([]));
    drop(store);
    let opened = Store::open(Arc::new(disk), Options { fleet: other.fleet(), ..options() });
    assert!(matches!(opened, Err(Error::Refused(Refusal { reason: Invalid::OtherFleet(_), .. }))));
}

#[test]
fn declarations_photos_and_memos_survive_a_checkpoint_and_a_rebuild() {
    let ((disk, store), mut tablet, mut plant) = (fresh(), tablet(1), plant(1));
    let photos = [b"seen", b"lost"].map(|bytes| PhotoId(Domain::Photo.hash(bytes)));
    let mut run = tablet.begin("a", &[]);
    for photo in photos {
        let attachment = Some(Attachment { name: "n", media_type: "image/png", photo, length_bytes: 4 });
        run.push(&Entry::Patch(Patch {
            row_mark: 0,
            fields: Default::default(),
            at: Time::default(),
            by: None,
            source: None,
            body: Body::Note { text: "t", attachment },
        }));
    }
    admit(&store, &tablet.seal([run.finish().unwrap()]));
    admit(&store, &unsealed([Item::Photo(b"seen"[..].into())]));
    assert_eq!(offer(&store, [&unsealed([Item::Photo(b"seen"[..].into())])]), Outcome::Known);
    let witness = Witness::Suffix { writer: tablet.id(), tip: tablet.tip.unwrap(), at_ms: 5 };
    admit(&store, &plant.seal_items([Item::Keepers(Keepers::default()), Item::Witness(witness.clone())], false));
    admit(&store, &plant.seal_items([Item::Keepers(Keepers::new(vec![WriterId([4; 32])]))], false));
    let decree = Decree::Revoke { writer: tablet.id(), last: None };
    admit(
        &store,
        &Author { identity: root(), tip: None, ..plant.clone() }.seal_items([Item::Decree(decree.clone())], false),
    );
    for value in [vec![1; 9000], vec![2; 9000]] {
        let mut writer = store.writer();
        writer.memo(b"key", &value).unwrap();
        writer.commit().unwrap();
    }
    store.writer().memo(b"key", b"never committed").unwrap();

    let check = |store: Store| {
        let held = store.snapshot();
        assert_eq!(held.wanted_photos(PhotoId::default()).collect::<Vec<_>>(), [photos[1]]);
        assert_eq!(held.wanted_photos_of(tablet.id()).collect::<Vec<_>>(), [photos[1]]);
        assert_eq!(held.wanted_photos_of(plant.id()).count(), 0);
        assert_eq!((held.photo(photos[0]).unwrap(), held.photo(photos[1]).unwrap()), (Some(b"seen"[..].into()), None));
        assert_eq!(held.keepers(plant.id()), Some(&[WriterId([4; 32])][..]));
        assert_eq!((held.decrees(), held.enrolments().count()), (std::slice::from_ref(&decree), 3));
        assert_eq!(held.witnesses(tablet.id(), SealNumber(1), 9).unwrap()[0].witness, witness);
        assert_eq!(held.witnesses(tablet.id(), SealNumber(2), 9).unwrap(), []);
        assert_eq!((held.memo(b"key").unwrap(), held.memo(b"other").unwrap()), (Some(vec![2; 9000].into()), None));
        settle(&store);
        store.recovery().replayed_bytes
    };
    check(store);
    assert_eq!(check(open(&disk)), 0);
    names(&disk, "index.").iter().for_each(|name| disk.remove(name).unwrap());
    assert!(check(open(&disk)) > 18_000);
}

#[test]
fn the_feed_gives_each_change_and_knows_a_cursor_from_before_a_restore() {
    let ((_, store), mut tablet, backup) = (fresh(), tablet(1), MemoryDisk::new(2));
    let write = |store: &Store, tablet: &mut Author, part: &str| {
        let run = tablet.patches(part, &[], 200);
        admit(store, &tablet.seal([run]));
    };
    write(&store, &mut tablet, "a");
    let (early, mut restored_tablet) = (store.snapshot(), tablet.clone());
    ["b", "c"].iter().for_each(|part| write(&store, &mut tablet, part));
    early.copy_to(&backup).unwrap();
    assert!(early.copy_to(&backup).is_err());

    let (held, mut cursor) = (store.snapshot(), Cursor::default());
    for expected in [&["a", "b"][..], &["c"], &[]] {
        let changes = held.changes(&cursor, 2).unwrap().unwrap();
        assert_eq!(changes.parts, expected);
        cursor = changes.next.to_string().parse().unwrap();
    }
    assert_eq!(held.all_parts().unwrap(), ["a", "b", "c"]);
    assert_eq!(
        (held.lane("a", early.position()).unwrap().len(), held.lane("b", early.position()).unwrap().len()),
        (0, 1)
    );
    assert_eq!(format!("1{cursor}").parse::<Cursor>(), Err(NotACursor));

    backup.power_loss();
    let restored = open(&backup);
    assert_eq!(restored.snapshot().entries(), 200);
    for part in ["x", "y", "z"] {
        assert_eq!(restored.snapshot().changes(&cursor, 9).unwrap(), None);
        write(&restored, &mut restored_tablet, part);
    }
    assert_eq!(restored.snapshot().changes(&early.cursor(), 9).unwrap().unwrap().parts, ["x", "y", "z"]);
}

#[test]
fn a_verified_suffix_tells_what_it_holds() {
    let ((_, store), mut tablet) = (fresh(), tablet(1));
    let runs = [tablet.patches("a", &[], 900), tablet.patches("b", &[], 900), tablet.patches("a", &[], 1)];
    let packs = [tablet.seal(runs[..2].to_vec()), tablet.seal(runs[2..].to_vec())];
    let suffix = store.verify_packs(&packs, Source::Peer).unwrap();
    assert_eq!(
        (suffix.entries(), suffix.parts().count(), suffix.touches("b"), suffix.touches("c")),
        (1801, 2, true, false)
    );
    assert_eq!(suffix.runs("a").unwrap().iter().map(Run::last).collect::<Vec<_>>(), [runs[0].last(), runs[2].last()]);
    assert_eq!((suffix.seals()[1].previous, suffix.seals()[1].role), (Some(tip(&packs[0])), Role::Tablet));
    assert_ne!(suffix.id(), store.verify_packs(&packs[..1], Source::Peer).unwrap().id());
}

/// A chain, in which the heights of each run's twins reach all later runs, and a fan, in which all parents are level.
#[test]
fn thousands_of_runs_on_one_part_are_told_from_those_held() {
    const RUNS: u64 = 10_000;
    let ((_, store), mut first, mut second) = (fresh(), tablet(1), tablet(2));
    let mut held = vec![first.patches("chain", &[], 1)];
    for _ in 1..RUNS {
        held.push(first.patches("chain", &[held[held.len() - 1].last()], 1));
    }
    for nonce in (0..RUNS).map(u64::to_be_bytes) {
        let header = Header { part: "fan".into(), nonce, parents: Basis::default(), seen: Vec::new() };
        let mut run = RunBuilder::new(first.id(), &header);
        first.measure(&mut run, 1);
        held.push(run.finish().unwrap());
    }
    admit(&store, &first.seal(held.clone()));
    let children: Vec<_> = held.iter().map(|run| second.patches(run.part(), &[run.last()], 1)).collect();
    admit(&store, &second.seal(children));
    assert_eq!(store.snapshot().entries(), 4 * RUNS);

    // Every 500th comes again with one entry more.
    let longer = held.iter().step_by(500).map(|run| {
        let mut longer = RunBuilder::new(run.writer(), run.header());
        run.decoded().for_each(|(entry, _)| _ = longer.push(&entry));
        second.measure(&mut longer, 1);
        longer.finish().unwrap()
    });
    admit(&store, &first.seal(longer));
    assert_eq!(store.snapshot().entries(), 4 * RUNS + 2 * RUNS / 500);
}

#[test]
fn a_false_height_in_a_shift_is_refused_however_far_off_it_is() {
    let ((_, store), mut tablet) = (fresh(), tablet(1));
    let parent = tablet.patches("a", &[], 3);
    let liar = tablet.patches("a", &[Position { height: Height(1_000_000), ..parent.last() }], 1);
    admit(&store, &tablet.seal([parent]));
    assert!(refusal(&store, [&tablet.seal([liar])]).to_string().contains("false height"));
}

#[test]
fn a_pack_of_an_unknown_writer_that_follows_another_writers_seal_is_refused() {
    let ((_, store), mut tablet) = (fresh(), tablet(1));
    let runs = [(); 2].map(|()| tablet.patches("a", &[], 1));
    let [first, second] = runs.map(|run| tablet.seal([run]));
    let (mut bytes, writer) = (second.bytes().to_vec(), second.seal().unwrap().writer);
    let at = bytes.windows(32).position(|it| it == writer.0).unwrap();
    bytes[at] ^= 2;
    let flipped = twinlaw_history::Pack::parse(bytes.into(), store.snapshot().fleet()).unwrap();
    let verify =
        |packs: &[&twinlaw_history::Pack]| store.verify_packs(packs.iter().copied(), twinlaw_store::Source::Peer).err();
    assert!(matches!(verify(&[&flipped]), Some(twinlaw_store::Error::Missing(_))), "nothing shows it yet");
    assert!(matches!(verify(&[&first, &flipped]), Some(twinlaw_store::Error::Refused(_))));
    admit(&store, &first);
    assert!(matches!(verify(&[&flipped]), Some(twinlaw_store::Error::Refused(_))));
}

#[test]
fn a_pack_of_an_unknown_writer_is_refused_for_any_fault_that_shows_without_its_enrolment() {
    let ((_, store), mut tablet, mut stranger) = (fresh(), tablet(1), tablet(2));
    admit(&store, &tablet.seal([]));
    let [known, unknown] = [&mut tablet, &mut stranger].map(|writer| {
        let (_, run) = (writer.seal([]), writer.patches("a", &[], 1));
        writer.seal([run])
    });
    let verify = |pack: &twinlaw_history::Pack, flipped: Option<usize>| {
        let (mut bytes, mut spool) = (pack.bytes().to_vec(), store.spool());
        flipped.into_iter().for_each(|at| bytes[at] ^= 0x82);
        spool.append_pack(&bytes).unwrap();
        store.verify(spool, Source::Peer).err().unwrap()
    };
    let writer_at = known.bytes().windows(32).position(|it| it == known.seal().unwrap().writer.0);
    assert!(verify(&known, writer_at).to_string().contains("damaged copy of a known"));
    assert!(matches!(verify(&unknown, None), Error::Missing(Missing::Enrolment(_))));
    let part_at = unknown.bytes().windows(2).rposition(|it| it == b"\x61a");
    assert!(matches!(verify(&unknown, part_at), Error::Refused(_)));
}

#[test]
fn each_of_many_parents_inside_runs_is_looked_for_in_the_suffix_and_in_the_log() {
    let ((_, store), mut tablet) = (fresh(), tablet(1));
    let [held, brought, lacked] = [(); 3].map(|()| tablet.patches("a", &[], 9));
    admit(&store, &tablet.seal([held.clone()]));
    let inside = |run: &twinlaw_history::Run| Vec::from_iter(run.entries().map(|(position, _)| position));
    let parents = [inside(&held), inside(&brought)].concat();
    let children = Vec::from_iter(parents.iter().map(|parent| tablet.patches("a", &[*parent], 2)));
    let orphan = tablet.patches("a", &inside(&lacked)[4..5], 1);
    let missing = |position| Outcome::Deferred(Missing::Entry { part: "a".to_owned(), position });
    let offer_runs = |runs: &[&[_]]| offer(&store, [&tablet.clone().seal(runs.concat())]);
    assert_eq!(offer_runs(&[&children, std::slice::from_ref(&brought)]), missing(inside(&brought)[0]));
    assert_eq!(offer_runs(&[std::slice::from_ref(&brought), &children, &[orphan]]), missing(inside(&lacked)[4]));
    assert_eq!(offer_runs(&[&[brought], &children]), Outcome::Ready);
}
