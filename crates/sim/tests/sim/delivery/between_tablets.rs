//! A tablet that syncs with another shows all of a tick or shift for its work list, or none.

mod joined_parts;

use super::*;
use crate::split_fleet::{count, cycles, hold};
use std::collections::BTreeMap;
use twinlaw_runtime::Roles;
use twinlaw_runtime::{At, Code, ExportRequest, Filter};

const HOLD_BOTH: &str = r#"{"key":"h","by":"quality","steps":[
    {"kind":"hold","part":"A","ref":"H","text":"check"},{"kind":"hold","part":"B","ref":"H","text":"check"}]}"#;

fn following(world: &mut World, parts: &[&str]) -> NodeId {
    let tablet = world.add_tablet(&format!("tablet-{}", world.nodes().count()), &[]);
    world.follow(tablet, parts).unwrap();
    tablet
}

fn held(world: &World, tablet: NodeId) -> [bool; 2] {
    ["A", "B"].map(|part| world.read(tablet, part).is_ok_and(|reading| reading["status"] == "held"))
}

#[test]
fn half_an_order_is_not_taken_from_a_tablet_that_has_fetched_only_that_half() {
    for later in [None, Some(WorkList::Parts(["A", "B"].map(str::to_owned).into())), Some(WorkList::All)] {
        let (mut world, [plant]) = fleet();
        let (narrow, wide) = (following(&mut world, &["A"]), following(&mut world, &["A", "B"]));
        world.order(plant, HOLD_BOTH).unwrap();
        world.sync(narrow, plant).unwrap();
        later.into_iter().for_each(|list| world.set_work_list(narrow, list).unwrap());
        assert_eq!(world.sync(wide, narrow).unwrap_err().kind(), Code::Deferred);
        assert_eq!(held(&world, wide), [false; 2]);
        world.sync(wide, plant).unwrap();
        world.sync(wide, narrow).unwrap();
    }
}

#[test]
fn a_connected_tablet_asks_less_and_less_often_for_what_it_may_not_take() {
    let (mut world, [plant]) = fleet();
    let (narrow, wide) = (following(&mut world, &["A"]), following(&mut world, &["A", "B"]));
    world.order(plant, HOLD_BOTH).unwrap();
    world.sync(narrow, plant).unwrap();
    world.set_peers(wide, &[narrow]);
    world.restart(wide);
    let bytes_in_a_minute = |world: &mut World| {
        world.run_for(60_000);
        let before = world.bytes_sent_between(narrow, wide);
        world.run_for(60_000);
        world.bytes_sent_between(narrow, wide) - before
    };
    let refused = bytes_in_a_minute(&mut world);
    assert_eq!(held(&world, wide), [false; 2]);
    world.run_for(5_000);
    let answer = world.sync(wide, plant).unwrap().bytes_received;
    world.run_for(3_000);
    assert!(world.status(wide).unwrap().exchange.peers.iter().all(|peer| peer.level));
    let idle = bytes_in_a_minute(&mut world);
    assert!(refused < idle + 4 * answer, "{refused} bytes, against {idle} when idle and {answer} for one answer");
}

#[test]
fn a_part_that_joins_a_list_is_not_taken_from_a_tablet_that_is_behind() {
    for list in [WorkList::Parts(["A", "B"].map(str::to_owned).into()), WorkList::All] {
        let (mut world, [plant]) = fleet();
        let [grown, behind, third] = [&["A"][..], &[], &["A", "B"]].map(|parts| following(&mut world, parts));
        world.set_work_list(behind, list).unwrap();
        count(&mut world, third, "B");
        [third, behind].iter().for_each(|tablet| _ = world.sync(*tablet, plant).unwrap());
        world.order(plant, HOLD_BOTH).unwrap();
        world.sync(grown, plant).unwrap();
        world.follow(grown, &["A", "B"]).unwrap();
        assert_eq!(world.sync(grown, behind).unwrap_err().kind(), Code::Deferred);
        assert_eq!(cycles(&world, grown, "B"), "");
        assert!(world.sync(third, grown).is_err());
        assert_eq!(held(&world, third), [false; 2]);
        world.sync(behind, plant).unwrap();
        world.sync(grown, behind).unwrap();
        assert_eq!(held(&world, grown), [true; 2]);
    }
}

#[test]
fn a_deferred_shift_that_a_plant_has_is_not_unsent_once_it_is_admitted() {
    let (mut world, [plant]) = fleet();
    let [writer, whole] = [&["A"][..], &[]].map(|parts| following(&mut world, parts));
    world.set_work_list(whole, WorkList::All).unwrap();
    world.order(plant, HOLD_BOTH).unwrap();
    world.sync(writer, plant).unwrap();
    count(&mut world, writer, "A");
    _ = world.sync(whole, writer);
    assert_eq!(unsent(&mut world, whole), 1);
    [writer, whole].iter().for_each(|tablet| _ = world.sync(*tablet, plant).unwrap());
    world.run_until_quiet();
    assert_eq!((cycles(&world, whole, "A").as_str(), unsent(&mut world, whole)), ("1", 0));
}

#[test]
fn a_part_that_joins_a_list_is_not_taken_from_a_plant_that_is_behind() {
    for (has_met, has_recorded, restarts) in (0..8).map(|n| (n & 1 > 0, n & 2 > 0, n & 4 > 0)) {
        let (mut world, [ahead, behind]) = fleet();
        let [grown, writer] = [&["A"][..], &[]].map(|parts| following(&mut world, parts));
        count(&mut world, writer, "B");
        world.sync(writer, behind).unwrap();
        world.run_until_quiet();
        world.cut(ahead, behind);
        world.order(ahead, HOLD_BOTH).unwrap();
        world.sync(grown, ahead).unwrap();
        if has_met {
            world.sync(grown, behind).unwrap();
        }
        if has_recorded {
            (0..3).for_each(|_| count(&mut world, grown, "A"));
        }
        world.follow(grown, &["A", "B"]).unwrap();
        if restarts {
            world.restart(grown);
        }
        for _ in 0..2 {
            assert_eq!(world.sync(grown, behind).unwrap_err().kind(), Code::Deferred);
            assert_eq!(cycles(&world, grown, "B"), "");
        }
        world.heal();
        world.run_for(20_000);
        world.sync(grown, behind).unwrap();
        assert_eq!(held(&world, grown), [true; 2]);
    }
}

#[test]
fn a_plant_that_refuses_a_grown_list_serves_the_parts_that_were_on_it_before() {
    for (is_connected, restarts) in [(false, false), (false, true), (true, true)] {
        let (mut world, [ahead, behind]) = fleet();
        let [grown, writer] = [&["A", "P", "Q"][..], &[]].map(|parts| following(&mut world, parts));
        count(&mut world, writer, "B");
        world.sync(writer, behind).unwrap();
        world.run_until_quiet();
        world.cut(ahead, behind);
        world.order(ahead, HOLD_BOTH).unwrap();
        world.sync(grown, ahead).unwrap();
        world.cut(grown, ahead);
        world.follow(grown, &["A", "B", "P", "Q"]).unwrap();
        world.follow(grown, &["A", "B", "C", "P", "Q"]).unwrap();
        if is_connected {
            world.set_peers(grown, &[behind]);
        }
        if restarts {
            world.restart(grown);
        }
        for part in ["P", "Q"] {
            world.order(behind, &hold(part)).unwrap();
            if is_connected {
                world.run_for(10_000);
            } else {
                assert_eq!(world.sync(grown, behind).unwrap_err().kind(), Code::Deferred);
            }
            assert_eq!(world.read(grown, part).unwrap()["status"], "held");
            assert_eq!(cycles(&world, grown, "B"), "");
        }
        world.heal();
        world.run_for(20_000);
        world.sync(grown, behind).unwrap();
        assert_eq!(held(&world, grown), [true; 2]);
    }
}

#[test]
fn a_plant_that_lacks_what_came_for_the_older_parts_does_not_serve_a_part_that_has_joined() {
    let (mut world, [first, second]) = fleet();
    let [grown, writer] = [&["A", "P"][..], &[]].map(|parts| following(&mut world, parts));
    count(&mut world, writer, "B");
    world.sync(writer, first).unwrap();
    world.run_until_quiet();
    world.cut(first, second);
    world.order(first, &hold("P")).unwrap();
    world.sync(grown, first).unwrap();
    world.follow(grown, &["A", "B", "P"]).unwrap();
    world.order(second, HOLD_BOTH).unwrap();
    for plant in [second, first] {
        assert_eq!(world.sync(grown, plant).unwrap_err().kind(), Code::Deferred);
        assert_eq!((held(&world, grown)[0], cycles(&world, grown, "B").as_str()), (true, ""));
    }
}

#[test]
fn a_plant_that_is_behind_serves_a_list_that_has_not_grown_or_whose_runs_it_has() {
    let (mut world, [ahead, behind]) = fleet();
    let tablet = following(&mut world, &["A", "B", "C"]);
    world.cut(ahead, behind);
    world.order(ahead, HOLD_BOTH).unwrap();
    world.sync(tablet, ahead).unwrap();
    world.run_until_quiet();
    world.follow(tablet, &["A", "B"]).unwrap();
    world.sync(tablet, behind).unwrap();
    count(&mut world, tablet, "C");
    world.follow(tablet, &["C", "D"]).unwrap();
    world.sync(tablet, behind).unwrap();
}

#[test]
fn half_a_shift_is_not_taken_either() {
    let (mut world, [plant]) = fleet();
    let [writer, narrow, wide] = [&[][..], &["A"], &["A", "B"]].map(|parts| following(&mut world, parts));
    ["A", "B"].iter().for_each(|part| count(&mut world, writer, part));
    [writer, narrow].iter().for_each(|tablet| _ = world.sync(*tablet, plant).unwrap());
    assert!(world.sync(narrow, wide).is_err());
    assert_eq!(cycles(&world, wide, "A"), "");
}

#[test]
fn an_order_passes_along_tablets_whose_lists_cover_the_next_also_after_restarts() {
    let (mut world, [mut source]) = fleet();
    world.order(source, HOLD_BOTH).unwrap();
    for parts in [&["A", "B", "C"][..], &["A", "B"], &["A", "B"], &["A", "B"]] {
        let tablet = following(&mut world, parts);
        world.sync(tablet, source).unwrap();
        assert_eq!(held(&world, tablet), [true; 2]);
        world.run_until_quiet();
        world.restart(tablet);
        source = tablet;
    }
}

#[test]
fn own_and_carried_shifts_pass_between_any_lists() {
    let (mut world, [plant]) = fleet();
    let [writer, carrier, reader] = [["A", "X"], ["A", "Y"], ["A", "Z"]].map(|parts| following(&mut world, &parts));
    world.order(plant, HOLD_BOTH).unwrap();
    [writer, carrier, reader].iter().for_each(|tablet| _ = world.sync(*tablet, plant).unwrap());
    for tablet in [writer, reader] {
        (0..20).for_each(|_| count(&mut world, tablet, "A"));
    }
    world.sync(writer, carrier).unwrap();
    world.sync(carrier, reader).unwrap();
    assert_eq!([carrier, reader].map(|tablet| cycles(&world, tablet, "A")), ["40"; 2]);
}

const PARTS: [&str; 5] = ["A", "B", "C", "D", "E"];

/// Tablets with fixed lists, which meet each other and the plant at random.
struct Bay {
    world: World,
    rng: fastrand::Rng,
    plant: NodeId,
    tablets: Vec<(NodeId, Vec<&'static str>)>,
    /// The parts of each order and shift. Each leaves its index as a mark on them.
    writes: Vec<Vec<&'static str>>,
    /// The tablets that record nothing, and may change to following everything.
    readers: Vec<NodeId>,
    /// Those that have changed, and whether a whole-history node had served their list by then.
    changed: BTreeMap<NodeId, bool>,
}

impl Bay {
    fn new(seed: u64) -> Bay {
        let mut world = World::new(seed);
        let plant = world.add_plant("plant", &[]);
        let mut bay = Bay {
            world,
            rng: fastrand::Rng::with_seed(seed),
            plant,
            tablets: Vec::new(),
            writes: Vec::new(),
            readers: Vec::new(),
            changed: BTreeMap::new(),
        };
        for index in 0..5 {
            let parts = if index == 0 { PARTS.to_vec() } else { bay.some_parts() };
            let tablet = following(&mut bay.world, &parts);
            if index == 0 && bay.rng.bool() {
                bay.world.set_work_list(tablet, WorkList::All).unwrap();
            } else if bay.rng.u8(..4) == 0 {
                let neighbour = bay.tablets.last().map_or(plant, |(neighbour, _)| *neighbour);
                bay.world.set_peers(tablet, &[neighbour]);
                bay.world.restart(tablet);
            }
            bay.tablets.push((tablet, parts));
        }
        bay.world.run_until_quiet();
        bay
    }

    fn some_parts(&mut self) -> Vec<&'static str> {
        let count = self.rng.usize(1..=4);
        self.rng.choose_multiple(PARTS, count)
    }

    fn step(&mut self) {
        let ([tablet, other], mark) =
            ([(); 2].map(|()| self.tablets[self.rng.usize(..5)].0), format!("write {}.", self.writes.len()));
        match self.rng.u8(..12) {
            0 | 1 => {
                let parts = self.some_parts();
                let steps = Vec::from_iter(
                    parts.iter().map(|part| json!({"kind": "hold", "part": part, "ref": mark, "text": "check"})),
                );
                self.world
                    .order(self.plant, &json!({"key": mark, "by": "quality", "steps": steps}).to_string())
                    .unwrap();
                self.writes.push(parts);
            }
            2 | 3 if !self.readers.contains(&tablet) => {
                let parts = self.some_parts();
                let tags = Vec::from_iter(
                    parts.iter().map(|part| json!({"kind": "tag", "part": part, "tag": mark}).to_string()),
                );
                self.world.record(tablet, &tags.join("\n")).unwrap();
                self.writes.push(parts);
            }
            4 => self.world.restart(tablet),
            5 | 6 => _ = self.world.begin_sync(tablet, self.plant),
            _ if tablet != other => _ = self.world.begin_sync(tablet, other),
            _ => {}
        }
        self.world.run_for(self.rng.u64(..400));
    }

    /// A part's reading, which is empty if it has no history. None if the tablet rightly does not vouch for the part yet.
    fn read(&self, tablet: NodeId, part: &str, is_listed: bool) -> Option<String> {
        let has_joined = self.changed.get(&tablet).is_some_and(|was_served| !(*was_served && is_listed));
        let may_wait = has_joined && self.world.replica(tablet).as_tablet().list_before_growth().is_some();
        let replica = self.world.replica(tablet);
        let is_own_and_unserved = || {
            let trail = replica.trail(part, &At::Basis(replica.basis_held(part).unwrap())).unwrap();
            let me = replica.identity().id().to_string();
            String::from_utf8(trail).unwrap().lines().all(|line| line.contains(&me))
                && replica.as_tablet().list_before_growth().is_some_and(|served| !served.follows(part))
        };
        match self.world.read(tablet, part) {
            Ok(reading) => Some(reading.to_string()),
            Err(error) if error.kind() == Code::Deferred && (may_wait || is_own_and_unserved()) => None,
            Err(error) if error.kind() == Code::NoSuchPart => (is_listed || !may_wait).then(String::new),
            Err(error) => panic!("{tablet} does not show {part}: {error}"),
        }
    }

    /// Returns how many orders and shifts the tablet shows on more than one part.
    fn check_at(&self, seed: u64, (tablet, list): &(NodeId, Vec<&str>)) -> usize {
        let parts = if self.changed.contains_key(tablet) { &PARTS[..] } else { list };
        let read = |part| Some((part, self.read(*tablet, part, list.contains(&part))?));
        let (readings, mut whole) = (Vec::from_iter(parts.iter().copied().filter_map(read)), 0);
        for (index, parts) in self.writes.iter().enumerate() {
            let listed = readings.iter().filter(|(part, _)| parts.contains(part));
            let shown = Vec::from_iter(listed.map(|(_, reading)| reading.contains(&format!("write {index}."))));
            assert!(shown.iter().all(|it| *it == shown[0]), "seed {seed}: {tablet} shows half of write {index}");
            whole += usize::from(shown.len() > 1 && shown[0]);
        }
        whole
    }
}

#[test]
fn tablets_that_meet_at_random_never_show_half_of_anything() {
    let mut whole = 0;
    for seed in 0..30 {
        let mut bay = Bay::new(seed);
        for _ in 0..60 {
            bay.step();
            whole += bay.tablets.iter().map(|tablet| bay.check_at(seed, tablet)).sum::<usize>();
        }
    }
    assert!(whole > 1_000, "too little was shown to tell");
}

#[test]
fn tablets_that_change_to_following_everything_never_show_half_of_anything() {
    // At the tablets that have changed: what they showed whole while they waited, and afterwards.
    let (mut waiting, mut after) = (0, 0);
    for seed in 0..15 {
        let mut bay = Bay::new(seed);
        bay.readers = Vec::from_iter(bay.tablets[2..].iter().map(|(tablet, _)| *tablet));
        for step in 0..80 {
            if let Some(index) = [30, 40, 50].iter().position(|at| *at == step) {
                let reader = bay.readers[index];
                bay.changed.insert(reader, bay.world.replica(reader).as_tablet().list_before_growth().is_none());
                bay.world.set_work_list(reader, WorkList::All).unwrap();
            }
            bay.step();
            for tablet in &bay.tablets {
                let whole = bay.check_at(seed, tablet);
                if bay.changed.contains_key(&tablet.0) {
                    let waits = bay.world.replica(tablet.0).as_tablet().list_before_growth().is_some();
                    *if waits { &mut waiting } else { &mut after } += whole;
                }
            }
        }
        for tablet in bay.tablets.iter().chain(&bay.tablets).map(|(tablet, _)| *tablet) {
            _ = bay.world.sync(tablet, bay.plant);
        }
        let wide = bay.writes.iter().filter(|parts| parts.len() > 1).count();
        for tablet in &bay.tablets[2..] {
            bay.world.sync(tablet.0, bay.plant).unwrap();
            assert!(
                bay.world.replica(tablet.0).as_tablet().list_before_growth().is_none(),
                "seed {seed}: the wait goes on"
            );
            assert_eq!(bay.check_at(seed, tablet), wide, "seed {seed}: {} does not show every write", tablet.0);
        }
    }
    assert!(waiting > 1_000 && after > 6_000, "too little was shown to tell: {waiting} and {after}");
}

#[test]
fn half_an_order_is_not_taken_from_a_file_of_causes() {
    let (mut world, [plant]) = fleet();
    let (narrow, wide) = (following(&mut world, &["A"]), following(&mut world, &["A", "B"]));
    world.order(plant, HOLD_BOTH).unwrap();
    world.sync(narrow, plant).unwrap();
    count(&mut world, narrow, "A");
    let mut causes = Vec::new();
    twinlaw_runtime::write_suffix(world.replica(narrow), &Contents::Causes { after: None }, &mut causes).unwrap();
    let imported = world.import(wide, &causes);
    assert_eq!(held(&world, wide), [false; 2]);
    assert!(imported.unwrap_err().detail().contains("twinlaw adopt"));
}

#[test]
fn half_an_order_is_not_taken_from_the_loose_lanes_of_a_tablet_that_followed_everything() {
    let (mut world, [plant]) = fleet();
    let [narrow, whole] = [&["A"][..], &[]].map(|parts| following(&mut world, parts));
    world.set_work_list(whole, WorkList::All).unwrap();
    world.order(plant, HOLD_BOTH).unwrap();
    world.sync(narrow, plant).unwrap();
    count(&mut world, narrow, "A");
    _ = world.sync(narrow, whole);
    world.follow(whole, &["A", "B"]).unwrap();
    world.run_for(5_000);
    assert_eq!(held(&world, whole), [false; 2]);
    world.sync(whole, plant).unwrap();
    world.run_for(5_000);
    assert_eq!((held(&world, whole), unsent(&mut world, whole)), ([true; 2], 0));
}
