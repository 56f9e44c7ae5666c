//! A part that joins a list waits until the tablet can show it whole.

use super::*;
use twinlaw_runtime::Roles;

/// The plant has deferred a shift on A and B for good, and has holds on B and C. The tablet shows that shift on A.
fn with_a_deferred_shift(list: &[&str]) -> (World, NodeId, NodeId) {
    let (mut world, [gone, plant]) = fleet();
    world.cut(gone, plant);
    let [writer, tablet] = [&["X"][..], list].map(|parts| following(&mut world, parts));
    world.order(gone, &hold("X")).unwrap();
    world.sync(writer, gone).unwrap();
    ["A", "B", "X"].iter().for_each(|part| count(&mut world, writer, part));
    [writer, tablet].iter().for_each(|tablet| _ = world.sync(*tablet, gone).unwrap());
    world.kill(gone);
    world.sync(writer, plant).unwrap_err();
    ["B", "C"].iter().for_each(|part| _ = world.order(plant, &hold(part)).unwrap());
    (world, plant, tablet)
}

#[test]
fn a_part_that_joins_a_list_is_served_if_a_shift_that_the_plant_has_deferred_has_nothing_more_for_it() {
    for (before, after) in [(&["A"][..], &["A", "C"][..]), (&["A", "B"], &["A", "B", "C"])] {
        let (mut world, plant, tablet) = with_a_deferred_shift(before);
        world.follow(tablet, after).unwrap();
        world.sync(tablet, plant).unwrap();
        assert_eq!(world.read(tablet, "C").unwrap()["status"], "held");
    }
}

#[test]
fn only_the_parts_that_a_deferred_shift_writes_to_wait() {
    let (mut world, plant, tablet) = with_a_deferred_shift(&["A", "C"]);
    count(&mut world, tablet, "C");
    world.replica(tablet).as_tablet().seal(Vec::new()).unwrap();
    world.follow(tablet, &["A"]).unwrap();
    // The plant cannot add that shift's run on X, whose parent it lacks.
    world.follow(tablet, &["A", "B", "C", "X"]).unwrap();
    assert_eq!(world.replica(tablet).as_tablet().unsynced_parts().unwrap(), ["C"]);
    for _ in 0..2 {
        assert_eq!(world.sync(tablet, plant).unwrap_err().kind(), Code::Deferred);
        assert_eq!(world.read(tablet, "C").unwrap()["status"], "held");
        assert!(["B", "X"].iter().all(|part| world.read(tablet, part).is_err()), "it would show half of the shift");
        world.run_for(1_000);
        world.restart(tablet);
        assert!(world.replica(tablet).as_tablet().unsynced_parts().unwrap().is_empty());
    }
}

#[test]
fn a_part_that_joins_a_list_comes_with_its_run_of_a_deferred_shift_that_the_tablet_shows() {
    let (mut world, plant, tablet) = with_a_deferred_shift(&["A"]);
    world.follow(tablet, &["A", "B"]).unwrap();
    world.sync(tablet, plant).unwrap();
    assert_eq!(["A", "B"].map(|part| cycles(&world, tablet, part)), ["1"; 2]);
    assert_eq!(held(&world, tablet), [false, true]);
    assert_eq!(cycles(&world, plant, "B"), "", "the plant still shows none of it");

    // The plant knows that the tablet now shows that shift on B too.
    world.follow(tablet, &["B"]).unwrap();
    world.sync(tablet, plant).unwrap();
    world.follow(tablet, &["B", "X"]).unwrap();
    assert_eq!(world.sync(tablet, plant).unwrap_err().kind(), Code::Deferred);
}

/// The tablet has fetched a hold on A and B for A alone, at the first plant. The second lacks it, and has a revision of B.
fn with_half_an_order() -> (World, [NodeId; 3]) {
    let (mut world, [far, near]) = fleet();
    let revise = json!({"kind": "revise", "part": "B", "revision": "1", "characteristics": []});
    world.order(near, &json!({"key": "k", "by": "quality", "steps": [revise]}).to_string()).unwrap();
    world.run_until_quiet();
    world.cut(far, near);
    let tablet = following(&mut world, &["A", "C"]);
    world.order(far, HOLD_BOTH).unwrap();
    world.sync(tablet, far).unwrap();
    world.set_work_list(tablet, WorkList::All).unwrap();
    (world, [far, near, tablet])
}

#[test]
fn a_tablet_that_follows_everything_withholds_the_parts_that_joined_until_it_has_the_packs_of_its_fetched_runs() {
    for builds_on_it in [false, true] {
        let (mut world, [far, near, tablet]) = with_half_an_order();
        world.order(near, &hold("C")).unwrap();
        for _ in 0..2 {
            assert_eq!(world.sync(tablet, near).unwrap_err().kind(), Code::Deferred);
            if builds_on_it {
                ["A", "new"].iter().for_each(|part| count(&mut world, tablet, part));
                world.replica(tablet).as_tablet().seal(Vec::new()).unwrap();
                assert_eq!(world.read(tablet, "new").unwrap_err().kind(), Code::Deferred);
            }
            assert!(["A", "C"].iter().all(|part| world.read(tablet, part).unwrap()["status"] == "held"));
            let replica = world.replica(tablet);
            let export = ExportRequest {
                part: "B".into(),
                at: At::Latest,
                photos: false,
                as_held: false,
                known_at: None,
                now_ms: 0,
            };
            let views = [
                replica.reading("B", &At::Latest).err(),
                replica.reading("B", &At::Frontier(replica.frontier().unwrap())).err(),
                replica.deep_reading("B", &At::Latest).err(),
                replica.trail("B", &At::Latest).err(),
                replica.begin_survey("", &Default::default(), None).err(),
                replica.uses(&["B".to_owned()].into()).err(),
                replica.export(&export).err(),
            ];
            assert_eq!(views.map(|error| error.map(|it| it.kind())), [Some(Code::Deferred); 7]);
            let listing = replica.parts(&Default::default(), None, 10).unwrap();
            assert_eq!(Vec::from_iter(listing.parts.iter().map(|it| &it.part)), ["A", "C"]);
            assert_eq!(listing.withheld, ["B", "new"][..1 + usize::from(builds_on_it)]);
            assert!(replica.counts(&Default::default(), 10).unwrap().counts.iter().all(|count| !count.exact));
            world.restart(tablet);
        }
        world.sync(tablet, far).unwrap();
        assert_eq!(held(&world, tablet), [true; 2]);
        assert!(world.replica(tablet).as_tablet().list_before_growth().is_none());
    }
}

#[test]
fn no_node_reads_a_withheld_part_at_a_frontier_from_that_time() {
    for goes_back in [false, true] {
        let (mut world, [far, near, tablet]) = with_half_an_order();
        world.sync(tablet, near).unwrap_err();
        if goes_back {
            world.follow(tablet, &["A", "B"]).unwrap();
        }
        let frontier = world.replica(tablet).frontier().unwrap();
        if goes_back {
            world.sync(tablet, far).unwrap();
        } else {
            let mut file = Vec::new();
            twinlaw_runtime::write_suffix(world.replica(far), &Contents::Beyond(frontier.clone()), &mut file).unwrap();
            world.import(tablet, &file).unwrap();
        }
        assert_eq!(held(&world, tablet), [true; 2]);
        let (during, after) = (At::Frontier(frontier), At::Frontier(world.replica(tablet).frontier().unwrap()));
        for replica in [tablet, far].map(|node| world.replica(node)) {
            let export = ExportRequest {
                part: "B".into(),
                at: during.clone(),
                photos: false,
                as_held: false,
                known_at: None,
                now_ms: 0,
            };
            let views = [replica.reading("B", &during), replica.deep_reading("B", &during), replica.export(&export)];
            assert_eq!(views.map(|view| view.err().map(|it| it.kind())), [Some(Code::BadInput); 3]);
            for (part, at) in [("A", &during), ("B", &after)] {
                assert_eq!(replica.reading(part, at).unwrap(), replica.reading(part, &At::Latest).unwrap());
            }
        }
    }
}

#[test]
fn a_withheld_component_is_not_shown_later_by_a_listing_or_a_frontier_from_that_time() {
    let (mut world, [far, near]) = fleet();
    let revise = |part| json!({"kind": "revise", "part": part, "revision": "1", "characteristics": []});
    let release = |part| json!({"kind": "release", "part": part});
    let install = json!({"kind": "install", "part": "B", "assembly": "A2"});
    let steps = [revise("A2"), revise("B"), release("B"), install, release("A2")];
    world.order(near, &json!({"key": "k", "by": "quality", "steps": steps}).to_string()).unwrap();
    world.run_until_quiet();
    world.cut(far, near);
    let tablet = following(&mut world, &["A", "A2"]);
    world.order(far, HOLD_BOTH).unwrap();
    world.sync(tablet, far).unwrap();
    world.set_work_list(tablet, WorkList::All).unwrap();
    world.sync(tablet, near).unwrap_err();

    let filter = Filter { prefix: "A".into(), ..Filter::default() };
    let first = world.replica(tablet).parts(&filter, None, 1).unwrap();
    assert_eq!(first.parts[0].status.to_string(), "held");
    let second = |world: &World| world.replica(tablet).parts(&filter, first.next.as_deref(), 1);
    assert_eq!(second(&world).unwrap().parts[0].unreleased_component.as_ref().unwrap().part, "B");
    let at = At::Frontier(world.replica(tablet).frontier().unwrap());
    let deep = world.replica(tablet).deep_reading("A2", &at).unwrap();
    world.sync(tablet, far).unwrap();
    assert_eq!(second(&world).map_err(|error| error.kind()), Err(Code::StaleCursor));
    assert_eq!(world.replica(far).deep_reading("A2", &at).unwrap(), deep);
    assert_eq!(world.replica(far).reading(twinlaw_laws::RECALLS, &at).unwrap_err().kind(), Code::NoSuchPart);
}

#[test]
fn the_feed_gives_a_withheld_part_once_the_wait_is_over() {
    let (mut world, [far, near, tablet]) = with_half_an_order();
    world.order(near, &hold("D")).unwrap();
    world.sync(tablet, near).unwrap_err();
    let mut cursor = None;
    let mut has_d = |world: &World| {
        let page = world.replica(tablet).changes(cursor.as_deref(), 100).unwrap();
        cursor = Some(page.cursor);
        page.changes.iter().any(|it| it.part == "D")
    };
    assert_eq!([has_d(&world), has_d(&world)], [false; 2]);
    world.sync(tablet, far).unwrap();
    assert_eq!([has_d(&world), has_d(&world)], [true, false]);
}

#[test]
fn a_feed_that_starts_in_a_wait_gives_the_parts_that_were_withheld() {
    let (mut world, [far, near, tablet]) = with_half_an_order();
    world.order(near, &hold("D")).unwrap();
    world.sync(tablet, near).unwrap_err();
    let listing = world.replica(tablet).parts(&Filter { prefix: "A".into(), ..Filter::default() }, None, 10).unwrap();
    let page = |world: &World, after: &str| world.replica(tablet).changes(Some(after), 100).unwrap();
    let pages = ["now", &listing.changes].map(|after| page(&world, after));
    assert!(pages.iter().all(|page| page.changes.is_empty()));
    world.sync(tablet, far).unwrap();
    for cursor in pages.iter().map(|page| &page.cursor).chain([&listing.changes]) {
        let page = page(&world, cursor);
        assert!(page.changes.iter().any(|it| it.part == "D"), "{cursor} gave {page:?}");
    }
    assert!(page(&world, &page(&world, "now").cursor).changes.is_empty());
}

#[test]
fn a_withheld_part_stays_so_on_a_list_until_a_plant_serves_that() {
    for is_far_behind in [false, true] {
        let (mut world, [far, near, tablet]) = with_half_an_order();
        let withholds_b = |world: &World| world.read(tablet, "B").is_err_and(|error| error.kind() == Code::Deferred);
        let is_refused =
            |world: &mut World, plant| world.sync(tablet, plant).is_err_and(|error| error.kind() == Code::Deferred);
        assert!(is_refused(&mut world, near));
        world.follow(tablet, &["A", "B", "C"]).unwrap();
        if is_far_behind {
            world.order(near, &hold("C")).unwrap();
        }
        for _ in 0..2 {
            assert!(is_refused(&mut world, near) && withholds_b(&world));
            assert_eq!(world.read(tablet, "A").unwrap()["status"], "held");
            assert_eq!(world.read(tablet, "C").is_ok_and(|reading| reading["status"] == "held"), is_far_behind);
            world.restart(tablet);
        }
        // Each plant then lacks something that the tablet has fetched.
        if is_far_behind {
            assert!(is_refused(&mut world, far) && withholds_b(&world));
            world.heal();
            world.run_for(60_000);
            assert!(withholds_b(&world), "time alone has ended the wait");
        }
        world.sync(tablet, far).unwrap();
        assert_eq!(held(&world, tablet), [true; 2]);
    }
}

/// The plant answers for the shift while it is on the shelf, and only then brings its cause.
#[test]
fn a_shift_of_an_earlier_life_that_two_plants_have_is_not_unsent_once_it_is_admitted() {
    let (mut world, [plant, _]) = fleet();
    let [tablet, carrier] = [(); 2].map(|()| following(&mut world, &["A"]));
    world.order(plant, HOLD).unwrap();
    world.sync(tablet, plant).unwrap();
    count(&mut world, tablet, "A");
    [carrier, plant].iter().for_each(|peer| _ = world.sync(tablet, *peer).unwrap());
    world.run_until_quiet();
    crate::split_fleet::lose_disk(&mut world, tablet);
    world.set_work_list(tablet, WorkList::All).unwrap();
    _ = world.sync(carrier, tablet);
    assert_eq!(unsent(&mut world, tablet), 1);
    world.sync(tablet, plant).unwrap();
    assert_eq!((cycles(&world, tablet, "A").as_str(), unsent(&mut world, tablet)), ("1", 0));
}

#[test]
fn a_part_that_joins_with_only_the_tablets_own_patches_waits_until_it_is_served() {
    let grown = WorkList::Parts(["A", "B"].map(String::from).into());
    for (list, is_sealed) in [(grown.clone(), false), (grown, true), (WorkList::All, false), (WorkList::All, true)] {
        let (mut world, [plant]) = fleet();
        let tablet = following(&mut world, &["A"]);
        world.order(plant, HOLD_BOTH).unwrap();
        world.sync(tablet, plant).unwrap();
        count(&mut world, tablet, "B");
        is_sealed.then(|| world.replica(tablet).as_tablet().seal(Vec::new()).unwrap());
        world.set_work_list(tablet, list.clone()).unwrap();
        world.restart(tablet);
        assert_eq!(world.read(tablet, "B").unwrap_err().kind(), Code::Deferred);
        assert_eq!(world.read(tablet, "A").unwrap()["status"], "held");
        world.replica(tablet).basis_held("B").unwrap();
        if list != WorkList::All {
            let page = world.replica(tablet).parts(&Default::default(), None, 10).unwrap();
            assert_eq!((page.parts.len(), page.withheld), (1, vec!["B".to_owned()]));
        }
        world.sync(tablet, plant).unwrap();
        assert_eq!(held(&world, tablet), [true; 2]);
    }
}

#[test]
fn a_part_that_was_served_is_shown_though_the_list_grew_again_during_that_sync() {
    let (mut world, [plant]) = fleet();
    let tablet = following(&mut world, &["A"]);
    world.order(plant, &hold("A")).unwrap();
    ["B", "C"].into_iter().for_each(|part| count(&mut world, tablet, part));
    world.sync(tablet, plant).unwrap();
    world.follow(tablet, &["A", "B"]).unwrap();
    assert_eq!(world.read(tablet, "B").unwrap_err().kind(), Code::Deferred);
    world.set_distance(tablet, plant, 500);
    let (sync, before) = (world.begin_sync(tablet, plant), world.bytes_sent());
    assert!(world.run_until(10_000, |world| world.bytes_sent() > before));
    world.run_for(100);
    world.follow(tablet, &["A", "B", "C"]).unwrap();
    world.wait(sync).unwrap();
    world.run_until_quiet();
    for _ in 0..2 {
        assert_eq!(world.read(tablet, "B").unwrap()["counters"]["cycles"], "1");
        assert_eq!(world.read(tablet, "C").unwrap_err().kind(), Code::Deferred);
        world.restart(tablet);
    }
}
