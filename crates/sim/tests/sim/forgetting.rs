//! A wiped or restored tablet loads no file on a guess, and a sync gives it back what it had loaded.

use std::collections::BTreeMap;
use twinlaw_runtime::Roles;
use twinlaw_runtime::{Code, Load, Loaded, Mode, RawFile, Result, WorkList};
use twinlaw_sim::{NodeId, World};
use twinlaw_store::MemoryDisk;

const HEAD: &str = "serial,characteristic,value,lower,upper\n";

fn sheet<T: std::fmt::Display>(rows: impl IntoIterator<Item = T>) -> String {
    rows.into_iter().fold(HEAD.to_owned(), |text, row| text + &format!("{row},9.95,10.05\n"))
}

fn fleet<const PLANTS: usize>() -> (World, [NodeId; PLANTS], NodeId) {
    let (mut world, mut earlier) = (World::new(1), Vec::new());
    let plants = std::array::from_fn(|number| {
        earlier.push(world.add_plant(&format!("plant-{number}"), &earlier));
        earlier[number]
    });
    world.run_until_quiet();
    let tablet = world.add_tablet("tablet", &[]);
    (world, plants, tablet)
}

fn go_back(world: &mut World, tablet: NodeId, backup: &MemoryDisk) {
    world.restore(tablet, backup);
    world.start(tablet).unwrap();
    world.replica(tablet).as_tablet().forget_past(world.wall_ms(tablet)).unwrap();
}

pub fn wipe(world: &mut World, tablet: NodeId) {
    go_back(world, tablet, &MemoryDisk::new(0));
}

/// How many rows `--only-new` saves. None if it says to sync.
#[track_caller]
fn saved(world: &mut World, tablet: NodeId, text: &str) -> Option<usize> {
    match world.load(tablet, "log.csv", text, Mode::OnlyNew) {
        Err(error) if error.detail().contains("Sync with a plant") => None,
        loaded => Some(loaded.unwrap().recorded.ids.len()),
    }
}

#[test]
fn one_sync_brings_back_the_loads_of_many_shifts_whatever_the_tablet_follows() {
    for list in [WorkList::Parts([].into()), WorkList::Parts(["S7".to_owned()].into()), WorkList::All] {
        let (mut world, [plant], tablet) = fleet();
        let log = |parts: usize| sheet((0..parts).map(|part| format!("S{part},C1,10.01")));
        for shift in 1..=5 {
            assert_eq!(saved(&mut world, tablet, &log(shift * 600)), Some(600));
            world.sync(tablet, plant).unwrap();
        }
        wipe(&mut world, tablet);
        world.set_work_list(tablet, list).unwrap();
        world.restart(tablet);
        assert_eq!(saved(&mut world, tablet, &log(3_001)), None);
        world.sync(tablet, plant).unwrap();
        world.restart(tablet);
        assert_eq!(saved(&mut world, tablet, &log(3_001)), Some(1));
    }
}

#[test]
fn the_sync_that_brings_the_loads_back_delivers_the_withdrawals_of_needless_flags() {
    for list in [WorkList::Parts([].into()), WorkList::Parts(["P".to_owned()].into()), WorkList::All] {
        let (mut world, [plant], tablet) = fleet();
        saved(&mut world, tablet, &sheet(["P,C1,10.07"]));
        world.sync(tablet, plant).unwrap();
        wipe(&mut world, tablet);
        world.set_work_list(tablet, list).unwrap();
        assert_eq!(saved(&mut world, tablet, &sheet(["P,C1,10.07", "P,C1,10.08"])), None);
        world.restart(tablet);
        world.sync(tablet, plant).unwrap();
        let reading = world.read(plant, "P").unwrap();
        let open = reading["open_findings"].as_array().unwrap().iter();
        let flags = Vec::from_iter(open.filter_map(|it| it["text"].as_str()));
        assert!(matches!(flags[..], [only] if only.contains("10.08")), "{flags:?}");
    }
}

#[test]
fn a_plant_that_is_cut_off_ends_no_doubt_until_it_is_back() {
    let (mut world, [near, _, far], tablet) = fleet();
    world.isolate(&[far]);
    saved(&mut world, tablet, &sheet(["P,C1,10.01"]));
    world.sync(tablet, near).unwrap();
    world.heal_between(tablet, far);
    world.run_for(10_000);
    world.set_peers(tablet, &[far]);
    wipe(&mut world, tablet);
    world.sync(tablet, far).unwrap();
    let grown = sheet(["P,C1,10.01", "P,C2,10.02"]);
    assert_eq!(saved(&mut world, tablet, &grown), None);
    world.heal();
    world.run_for(60_000);
    assert_eq!(saved(&mut world, tablet, &grown), Some(1));
}

#[test]
fn a_load_that_a_carrier_delivers_late_comes_back_with_the_next_sync() {
    let (mut world, [plant], tablet) = fleet();
    let (carrier, grown) = (world.add_tablet("carrier", &[]), sheet(["P,C1,10.01", "P,C2,10.02"]));
    saved(&mut world, tablet, &sheet(["P,C1,10.01"]));
    world.sync(tablet, carrier).unwrap();
    wipe(&mut world, tablet);
    for node in [tablet, carrier, tablet] {
        world.sync(node, plant).unwrap();
    }
    assert_eq!(world.sync(tablet, plant).unwrap().round_trips, 1);
    assert_eq!(saved(&mut world, tablet, &grown), Some(1));
}

#[test]
fn a_load_that_depends_on_nothing_lost_needs_no_sync() {
    let timed = |at: &str| format!("part,characteristic,value,at\nP,C1,10.01,{at}\n");
    let report = |at: &str| format!("Date,{at}\npart,characteristic,value\nP,C1,10.01\n");
    let (mut world, [_], tablet) = fleet();
    let mut takes = |text: &dyn Fn(&str) -> String, mode| {
        wipe(&mut world, tablet);
        world.run_for(5_000);
        let now = twinlaw_history::entry::Time::saturating_from_unix_ms(world.wall_ms(tablet));
        let loaded = world.load(tablet, "a.csv", &text(&twinlaw_laws::time_text(now)), mode);
        loaded.inspect_err(|error| assert_eq!(error.kind(), Code::MayBeRecorded, "{error}")).is_ok()
    };
    let mut by_mode = |text: &dyn Fn(&str) -> String| {
        [Mode::Plain, Mode::OnlyNew, Mode::Again, Mode::Replace].map(|mode| takes(text, mode))
    };
    assert_eq!(by_mode(&timed), [true, true, false, false]);
    assert_eq!(by_mode(&|_| timed("2020-01-05T10:15:00Z")), [false; 4]);
    let failure = |at: &str| format!("part,characteristic,verdict,at\nP,C1,fail,{at}\n");
    assert_eq!(by_mode(&failure), [true, true, false, false]);
    assert_eq!(by_mode(&|_| failure("2020-01-05T10:15:00Z")), [false; 4]);
    assert_eq!(by_mode(&report), [true, true, false, false]);
    assert_eq!(by_mode(&|_| report("2020-01-05T10:15:00Z")), [false; 4]);
    assert_eq!(by_mode(&|_| sheet(["P,C1,10.01"])), [false, false, true, false]);
}

#[test]
fn a_timed_row_with_another_label_is_not_doubled_after_a_wipe() {
    let (mut world, [plant], tablet) = fleet();
    let log = |shift| format!("Shift: {shift}\nat,{}", sheet(["2020-01-05T10:01:01Z,P,C1,10.01"]));
    assert_eq!(saved(&mut world, tablet, &log(1)), Some(1));
    world.sync(tablet, plant).unwrap();
    wipe(&mut world, tablet);
    assert_eq!(saved(&mut world, tablet, &log(2)), None);
    world.sync(tablet, plant).unwrap();
    assert!(world.load(tablet, "log.csv", &log(2), Mode::OnlyNew).unwrap_err().detail().contains("Give --replace"));
    assert_eq!(world.load(tablet, "log.csv", &log(2), Mode::Replace).unwrap().withdrawn.len(), 1);
}

#[test]
fn a_replacement_reaches_across_a_wipe_only_within_one_file() {
    // The second file starts with the first load, or only overlaps it.
    for (later, withdrawn) in [([1, 2, 4], Some(1)), ([2, 4, 5], None)] {
        let (mut world, [plant], tablet) = fleet();
        let carrier = world.add_tablet("carrier", &[]);
        let load = |world: &mut World, rows: &[u8], mode| {
            let text = sheet(rows.iter().map(|row| format!("2020-01-05T10:0{row}:01Z,P,C{row},10.01")));
            world.load(tablet, "log.csv", &format!("at,{text}"), mode).map(|it| it.withdrawn.len())
        };
        load(&mut world, &[1, 2], Mode::Plain).unwrap();
        load(&mut world, &[1, 2, 3], Mode::Plain).unwrap();
        world.sync(tablet, carrier).unwrap();
        wipe(&mut world, tablet);
        world.sync(tablet, plant).unwrap();
        load(&mut world, &later, Mode::OnlyNew).unwrap();
        for node in [carrier, tablet] {
            world.sync(node, plant).unwrap();
        }
        let replaced = load(&mut world, &later, Mode::Replace);
        assert_eq!(replaced.inspect_err(|it| assert!(it.detail().contains("several earlier loads"))).ok(), withdrawn);
    }
}

#[test]
fn a_load_notes_once_that_it_left_out_another_tablets_row() {
    let (mut world, [plant], tablet) = fleet();
    let (other, text) = (world.add_tablet("other", &[]), sheet(["P,C1,10.01"]));
    saved(&mut world, other, &text);
    world.sync(other, plant).unwrap();
    world.set_work_list(tablet, WorkList::Parts(["P".to_owned()].into())).unwrap();
    for _ in 0..3 {
        world.sync(tablet, plant).unwrap();
        assert_eq!(saved(&mut world, tablet, &text), Some(0));
        world.sync(tablet, plant).unwrap();
        // The row, the note of its file, and this note.
        assert_eq!(world.read(plant, "P").unwrap()["entries"], 3);
        wipe(&mut world, tablet);
    }
}

/// A keyed call, whose text has `#` for the start of each part's name.
#[derive(Debug, Clone)]
struct Call(String, Mode, usize);

fn send(world: &World, tablet: NodeId, Call(text, mode, key): &Call) -> Result<Loaded> {
    let (text, options) =
        (text.replace('#', &format!("{}-", world.identity(tablet).enrolment().name())), Default::default());
    let file = RawFile { name: "a.csv", bytes: text.as_bytes(), options: &options, beside: &|_| Ok(Vec::new()) };
    let load = Load { mode: *mode, key: Some(key.to_string()), ..Load::default() };
    world.replica(tablet).as_tablet().load_file(&file, &load, world.wall_ms(tablet))
}

#[test]
fn the_repeat_of_a_replacement_that_changed_nothing_undoes_no_later_one() {
    let (mut world, [plant], tablet) = fleet();
    let call = |value: &str, key| Call(sheet([format!("#0,C1,{value}")]), Mode::Replace, key);
    for (key, value) in ["10.01", "10.01", "10.30"].into_iter().enumerate() {
        assert_eq!(send(&world, tablet, &call(value, key)).unwrap().recorded.repeated, key == 1);
    }
    world.sync(tablet, plant).unwrap();
    wipe(&mut world, tablet);
    world.sync(tablet, plant).unwrap();
    assert!(send(&world, tablet, &call("10.01", 1)).unwrap().recorded.repeated);
}

/// A twin that forgets nothing gets each call that the tablet has taken, on parts of its own.
fn compare_with_a_twin(seed: u64, syncs_first: bool) -> std::result::Result<(), String> {
    let ((mut world, [plant], tablet), mut rng) = (fleet(), fastrand::Rng::with_seed(seed));
    let (twin, is_timed) = (world.add_tablet("twin", &[]), rng.bool());
    let (mut rows, mut calls, mut backup) = (Vec::<String>::new(), Vec::<Call>::new(), MemoryDisk::new(0));
    let mut story = String::new();
    for step in 0..12 {
        match rng.usize(..6) {
            0 => {
                story += "a backup\n";
                backup = world.run_backup(tablet);
            }
            1 | 2 => {
                story += "a restore\n";
                go_back(&mut world, tablet, &backup);
                (is_timed && syncs_first).then(|| world.sync(tablet, plant).unwrap());
            }
            _ => {}
        }
        let row = format!("#{},C{},10.0{}", rng.usize(..2), rng.usize(..3), rng.usize(3..7));
        match rng.usize(..=rows.len() * 2) {
            index if index < rows.len() => rows[index] = row,
            _ => rows.push(row),
        }
        let timed = (0..).zip(&rows).map(|(minute, row)| format!("2020-01-05T10:{minute:02}:01Z,{row}"));
        let text = if is_timed { format!("at,{}", sheet(timed)) } else { sheet(&rows) };
        let mode = [Mode::Plain, Mode::OnlyNew, Mode::Replace, Mode::Replace, Mode::Again][rng.usize(..5)];
        let call = rng.choice(&calls).filter(|_| rng.bool()).cloned().unwrap_or(Call(text, mode, step));
        let answer = send(&world, tablet, &call).or_else(|error| {
            assert_eq!(error.kind(), Code::MayBeRecorded, "{error}");
            story += "a sync\n";
            world.sync(tablet, plant).unwrap();
            send(&world, tablet, &call)
        });
        story += &format!("{call:?}: {:?}\n", answer.as_ref().map(|it| (it.recorded.ids.len(), it.withdrawn.len())));
        if answer.is_ok() {
            story += &format!("the twin's refusal: {:?}\n", send(&world, twin, &call).err());
        }
        calls.extend(answer.is_ok().then_some(call));
        let [ours, twins] = [tablet, twin].map(|node| {
            world.sync(node, plant).unwrap();
            let mut counting = BTreeMap::new();
            for part in 0..2 {
                let reading = world
                    .read(plant, &format!("{}-{part}", world.identity(node).enrolment().name()))
                    .unwrap_or_default();
                for (name, it) in reading["measurements"].as_object().into_iter().flatten() {
                    counting.insert((part, name.clone()), format!("{} {} {}", it["count"], it["min"], it["max"]));
                }
            }
            counting
        });
        assert!(!twins.is_empty(), "{story}");
        if ours != twins {
            return Err(format!("seed {seed}:\n{story}{ours:?}\n{twins:?}\n"));
        }
    }
    Ok(())
}

#[test]
fn random_loads_count_as_they_do_at_a_tablet_that_forgets_nothing() {
    compare_with_twins((0..200).chain([582]), true);
}

#[test]
fn random_loads_count_the_same_if_timed_ones_come_before_a_sync() {
    compare_with_twins(0..200, false);
}

fn compare_with_twins(seeds: impl Iterator<Item = u64>, syncs_first: bool) {
    let mut faults = Vec::from_iter(seeds.filter_map(|seed| compare_with_a_twin(seed, syncs_first).err()));
    faults.sort_by_key(String::len);
    assert!(faults.is_empty(), "{} differ:\n{}", faults.len(), faults.concat());
}
