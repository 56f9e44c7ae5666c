use super::*;
use twinlaw_archive::Fault;

/// A plant that archives and drops all that it has, again and again.
pub(super) struct Aging {
    pub disk: MemoryDisk,
    pub store: Store,
    pub place: Arc<MemoryPlace>,
    pub archive: Archive,
    era: Option<EraManifest>,
}

impl Aging {
    pub fn new() -> Aging {
        Aging::with(options())
    }

    pub fn with(options: Options) -> Aging {
        let (disk, place) = (MemoryDisk::new(1), Arc::new(MemoryPlace::new(1)));
        let store = Store::open(Arc::new(disk.clone()), Options { checkpoint_bytes: 64, ..options }).unwrap();
        Aging { disk, store, archive: Archive::new(vec![place.clone()]), place, era: None }
    }

    pub fn admit(&self, pack: &Pack) {
        assert_eq!(self.store.warm(&self.archive, || try_offer(&self.store, [pack])).unwrap(), Outcome::Ready);
    }

    pub fn drop_all(&mut self) {
        let (end, held) = (self.store.close().unwrap(), self.store.snapshot());
        let start = held.floor_position();
        let era = self.era.insert(write_era(&self.archive, self.era.as_ref(), &held, start..end).unwrap());
        settle(&self.store);
        assert!(self.store.warm(&self.archive, || self.store.raise_floor(end, era)).unwrap());
        settle(&self.store);
    }

    /// A plant with an empty disk and cache.
    fn wiped(&self) -> (MemoryDisk, Store) {
        let disk = MemoryDisk::new(2);
        let store = Store::begin(Arc::new(disk.clone()), options(), self.era.as_ref().unwrap()).unwrap();
        (disk, store)
    }
}

/// Twenty eras, each with a run on the part `busy` and one on a part of its own. The first also has an order.
fn aged() -> (Aging, Vec<Run>) {
    let (mut aging, mut tablet, mut plant, mut busy) = (Aging::new(), tablet(1), plant(1), Vec::<Run>::new());
    aging.admit(&plant.seal(["SN-0", "SN-100"].map(|part| plant.order("first", part, &[], None, Vec::new()))));
    for era in 1..=20 {
        busy.push(tablet.patches("busy", &Vec::from_iter(busy.last().map(Run::last)), 2000));
        let own = tablet.patches(&format!("SN-{era}"), &[], 3);
        aging.admit(&tablet.seal([busy[era - 1].clone(), own]));
        aging.drop_all();
    }
    (aging, busy)
}

fn is_cold<T>(read: Result<T>) -> bool {
    matches!(read, Err(Error::Cold(_)))
}

#[test]
fn with_a_dead_archive_old_history_is_cold_and_never_absent_and_new_parts_go_on() {
    let (aging, busy) = aged();
    let reads = aging.place.reads();
    let (disk, store) = aging.wiped();
    assert_eq!((aging.place.reads(), store.snapshot().entries()), (reads, aging.store.snapshot().entries()));
    assert!(is_cold(store.snapshot().lane("SN-21", START)), "without its name sets it cannot tell that a part is new");
    store.warm(&aging.archive, || store.snapshot().touch_names()).unwrap();
    aging.place.set_faults(&[Fault::Failure], 1.0);

    let (held, mut other) = (store.snapshot(), tablet(2));
    assert!(is_cold(held.lane("SN-7", START)) && is_cold(held.orders(entry::key_id("first"), ["SN-0"])));
    assert!(is_cold(held.holds(&Missing::Entry { part: "busy".into(), position: busy[0].last() }).known()));
    assert!(is_cold(held.holds_seal(tablet(1).id(), Tip { number: SealNumber(3), id: SealId([1; 32]) }).known()));
    assert!(matches!(held.all_parts(), Err(Error::BelowFloor(_))));
    assert!(matches!(store.warm(&aging.archive, || held.lane("SN-7", START)), Err(Error::Archive(_))));

    let run = other.patches("SN-21", &[], 1);
    admit(&store, &other.seal([run.clone()]));
    let late = other.patches("busy", &[busy[0].last()], 1);
    assert!(is_cold(try_offer(&store, [&other.seal([late])])));
    drop((store, held));
    disk.power_loss();
    let store = open(&disk);
    assert_eq!(store.snapshot().entries(), aging.store.snapshot().entries() + 1);
    aging.place.set_faults(&[], 0.0);
    assert_eq!(store.warm(&aging.archive, || lane(&store.snapshot(), "SN-21")).unwrap(), [run.last()]);
}

#[test]
fn a_hold_with_no_parents_needs_the_archive_only_if_it_was_adopted_and_dropped() {
    for is_adopted in [false, true] {
        let (mut aging, mut writer, mut adopter) = (Aging::new(), plant(1), plant(2));
        let model = writer.order("hold", "A", &[], None, Vec::new());
        aging.admit(&writer.seal([model.clone()]));
        let mut hold =
            RunBuilder::new(writer.id(), &Header { nonce: nonce_after(writer.tip), ..model.header().clone() });
        model.entries().for_each(|(_, entry)| _ = hold.push(&entry));
        let hold = hold.finish().unwrap();
        let tick = writer.seal([hold.clone()]);
        let proof = tick.head().proof(&tick.frame(0).unwrap(), 0).map(Box::new);
        aging.admit(&adopter.seal_items(is_adopted.then_some(Item::Foreign { run: hold, proof }), false));
        aging.drop_all();
        aging.admit(&adopter.seal([adopter.order("later", "B", &[], None, Vec::new())]));
        aging.drop_all();
        let store = aging.wiped().1;
        assert_eq!(is_cold(try_offer(&store, [&tick])), is_adopted);
        store.warm(&aging.archive, || try_offer(&store, [&tick])).unwrap();
        assert_eq!(store.snapshot().entries(), 6);
    }
}

#[test]
fn a_patch_with_causes_in_the_first_era_fetches_none_of_the_pages_after_it() {
    let (aging, busy) = aged();
    let inside = busy[0].entries().nth(5).unwrap().0;
    for (parent, pages) in [(busy[19].last(), 0), (busy[0].last(), 2), (inside, 1)] {
        let ((_, store), mut other) = (aging.wiped(), tablet(2));
        let run = other.patches("busy", &[parent], 1);
        let pack = other.seal([run.clone()]);
        assert_eq!(store.warm(&aging.archive, || try_offer(&store, [&pack])).unwrap(), Outcome::Ready);
        let held = store.snapshot();
        let at_hand = busy.iter().filter(|old| held.run_ending_with("busy", old.last()).is_ok());
        assert_eq!(at_hand.count(), pages);
        let ends = Vec::from_iter(busy.iter().chain([&run]).map(Run::last));
        assert_eq!(store.warm(&aging.archive, || lane(&held, "busy")).unwrap(), ends);
    }
}

#[test]
fn an_old_order_is_found_in_all_its_lanes_from_any_one_of_them() {
    let (aging, _) = aged();
    let (store, key) = (aging.wiped().1, entry::key_id("first"));
    let lanes = |part| {
        let runs = store.warm(&aging.archive, || store.snapshot().orders(key, [part])).unwrap();
        Vec::from_iter(runs.iter().map(|(run, proof)| (run.part().to_owned(), proof.as_ref().unwrap().index)))
    };
    assert_eq!(lanes("SN-100"), [("SN-0".to_owned(), 1), ("SN-100".to_owned(), 2)]);
    assert_eq!(lanes("SN-1"), []);
}

#[test]
fn the_log_and_the_index_do_not_grow_with_the_eras() {
    let (mut aging, mut tablet, mut sizes) = (Aging::new(), tablet(1), Vec::new());
    for era in 0..80 {
        for shift in 0..3 {
            let runs = Vec::from_iter((0..20).map(|part| tablet.patches(&format!("SN-{era}-{shift}-{part}"), &[], 1)));
            aging.admit(&tablet.seal(runs));
            settle(&aging.store);
        }
        aging.drop_all();
        sizes.push((aging.disk.list().unwrap().len(), aging.store.snapshot().index_bytes()));
    }
    assert!(sizes[40..].iter().max() <= sizes[..10].iter().max(), "{sizes:?}");
    assert_eq!((names(&aging.disk, "floor.").len(), aging.store.snapshot().entries()), (1, 4800));
}

#[test]
fn a_store_that_has_lost_both_files_of_its_floor_does_not_open() {
    let (aging, _) = aged();
    let name = names(&aging.disk, "floor.").remove(0);
    [name.clone(), format!("spare-{name}")].iter().for_each(|name| aging.disk.remove(name).unwrap());
    let opened = Store::open(Arc::new(aging.disk.snapshot()), options());
    assert!(matches!(opened, Err(Error::DamagedFile(file)) if file == name));
}

#[test]
fn a_floor_does_not_move_to_another_line_of_eras() {
    let (mut aging, mut tablet) = (Aging::new(), tablet(1));
    let packs = ["a", "b"].map(|part| tablet.patches(part, &[], 1)).map(|run| tablet.seal([run]));
    // Only the floor's own line has this.
    aging.admit(&unsealed([Item::Photo(vec![1; 9].into())]));
    aging.admit(&packs[0]);
    aging.drop_all();
    aging.admit(&packs[1]);
    let write = |previous, pack: &Pack| new_era(&aging.archive, previous).write([Ok(pack.bytes().clone())].into_iter());
    let (other, end) = (write(None, &packs[0]).unwrap(), aging.store.close().unwrap());
    settle(&aging.store);
    let raise = |era: EraManifest| aging.store.warm(&aging.archive, || aging.store.raise_floor(end, &era));
    assert!(matches!(raise(write(Some(&other), &packs[1]).unwrap()), Err(Error::Floor(_))));
    assert!(raise(write(aging.era.as_ref(), &packs[1]).unwrap()).unwrap());
}

#[test]
fn an_era_takes_only_whole_shifts_with_all_their_causes() {
    let (aging, mut tablet) = (Aging::new(), tablet(1));
    let run = tablet.patches("a", &[], 1);
    let packs = [tablet.seal_items([Item::Run(run)], true), tablet.seal([])];
    let write = |packs: &[Pack]| new_era(&aging.archive, None).write(packs.iter().map(|pack| Ok(pack.bytes().clone())));
    assert!(matches!(write(&packs[..1]), Err(Error::Archive(twinlaw_archive::Error::NotAnEra(_)))));
    assert!(matches!(write(&packs[1..]), Err(Error::Missing(_))));
    let era = write(&packs).unwrap();

    admit(&aging.store, &unsealed([plan("C1").1]));
    assert!(matches!(Store::begin(Arc::new(aging.disk.snapshot()), options(), &era), Err(Error::Floor(_))));
}

#[test]
fn a_floor_waits_rather_than_put_a_run_before_its_parent() {
    let (aging, writer, mut other) = (Aging::new(), fresh().1, tablet(2));
    let run = tablet(1).patches("a", &[], 3);
    let [first, twin] =
        [vec![run.clone()], vec![run.clone(), tablet(1).patches("b", &[], 1)]].map(|it| tablet(1).seal(it));
    let child = other.patches("a", &[run.last()], 1);
    let child = other.seal([child]);
    [&twin, &child, &first].into_iter().for_each(|pack| admit(&writer, pack));
    let era = write_era(&aging.archive, None, &writer.snapshot(), START..writer.snapshot().position()).unwrap();
    let [between, after] = [&[&first, &child][..], &[&twin]].map(|packs| {
        packs.iter().for_each(|pack| aging.admit(pack));
        aging.store.close().unwrap()
    });
    settle(&aging.store);
    let raise = |end| aging.store.warm(&aging.archive, || aging.store.raise_floor(end, &era));
    assert!(matches!(raise(between), Err(Error::Twins { .. })) && raise(after).unwrap());
    assert_eq!(aging.store.warm(&aging.archive, || lane(&aging.store.snapshot(), "a")).unwrap()[0], run.last());
}

#[test]
fn a_peer_that_is_above_the_floor_is_served_with_no_fetch() {
    let (mut aging, mut tablet, peer) = (Aging::new(), tablet(1), fresh().1);
    for number in 0..12 {
        let pack = tablet.seal([]);
        aging.admit(&pack);
        (number < 10).then(|| admit(&peer, &pack));
        (number == 8).then(|| aging.drop_all());
    }
    let locator = peer.snapshot().locator(tablet.id()).unwrap();
    let held = open(&aging.disk.snapshot()).snapshot();
    let sent = held.missing(&[(tablet.id(), locator)]).map(|pack| pack.unwrap().tip().unwrap().number.0);
    assert_eq!(Vec::from_iter(sent), [11, 12]);
}

#[test]
fn a_plan_that_was_made_before_a_drop_is_made_again() {
    let (mut aging, run) = (Aging::new(), tablet(1).patches("a", &[], 3));
    aging.admit(&tablet(1).seal([run.clone()]));
    let twin = tablet(1).seal([run, tablet(1).patches("b", &[], 1)]);
    let prepared = aging.store.prepare(&aging.store.verify_packs([&twin], Source::Peer).unwrap()).unwrap();
    aging.drop_all();
    assert!(is_cold(aging.store.writer().add_prepared(prepared)), "its twin's run is now below the floor");
    aging.admit(&twin);
    assert_eq!(open(&aging.disk.snapshot()).snapshot().entries(), 4);
}

#[test]
fn the_floor_rises_among_commits_upkeep_and_reads() {
    let (Aging { disk, store, archive, .. }, mut tablet) = (Aging::new(), tablet(1));
    let (mut ends, mut packs) = (Vec::<Position>::new(), Vec::new());
    for _ in 0..300 {
        let run = tablet.patches("a", &Vec::from_iter(ends.last().copied()), 2);
        ends.push(run.last());
        packs.push(tablet.seal([run]));
    }
    let (is_done, (admitted, due)) = (|| store.snapshot().entries() == 600, std::sync::mpsc::sync_channel(1));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for (some, admitted) in packs.chunks(10).zip(std::iter::repeat(admitted)) {
                some.iter().for_each(|pack| _ = store.warm(&archive, || try_offer(&store, [pack])).unwrap());
                admitted.send(()).unwrap();
            }
        });
        scope.spawn(|| {
            while !is_done() {
                let held = store.snapshot();
                match store.warm(&archive, || lane(&held, "a")) {
                    Err(Error::BelowFloor(_)) => {}
                    found => assert_eq!(found.unwrap(), ends[..held.entries() as usize / 2]),
                }
                store.maintain().unwrap();
            }
        });
        let (mut start, mut last) = (START, None);
        for () in due {
            let end = store.close().unwrap();
            match write_era(&archive, last.as_ref(), &store.snapshot(), start..end) {
                Err(Error::Archive(twinlaw_archive::Error::NotAnEra(_))) => continue,
                era => (start, last) = (end, Some(era.unwrap())),
            }
            settle(&store);
            store.warm(&archive, || store.raise_floor(end, last.as_ref().unwrap())).unwrap();
        }
    });
    let store = open(&disk.snapshot());
    assert!(store.snapshot().floor().is_some());
    assert_eq!(store.warm(&archive, || lane(&store.snapshot(), "a")).unwrap(), ends);
}

#[test]
fn a_replay_keeps_no_dropped_declaration_that_was_superseded_before_a_fork() {
    let (mut aging, mut first_life) = (Aging::new(), plant(1));
    let declare = |plant: &mut Author, number: u8| {
        plant.seal_items([Item::Keepers(Keepers::new(vec![WriterId([number; 32])]))], false)
    };
    [declare(&mut first_life, 1), first_life.seal([])].iter().for_each(|pack| aging.admit(pack));
    aging.drop_all();
    [declare(&mut first_life, 2), plant(1).seal([])].iter().for_each(|pack| aging.admit(pack));
    let disk = aging.disk.snapshot();
    disk.remove("index.checkpoint").unwrap();
    let held = open(&disk).snapshot();
    assert_eq!(Vec::from_iter(held.declarations(first_life.id()).map(|(tip, _)| tip.number.0)), [3]);
}
