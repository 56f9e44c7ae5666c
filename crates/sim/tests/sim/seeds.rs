//! The quick set of seeds.

use twinlaw_sim::Tally;

const SEEDS_PER_HALF: u64 = 100;

/// A workload that stopped reaching any of these would pass for no good reason.
const EXERCISED: &[&str] = &[
    "fault: damage past repair",
    "fault: lost cause",
    "fault: lost sector",
    "fault: rollback in a calm fleet",
    "feed: followers that were level",
    "feed: refusals",
    "invalid suffixes refused",
    "orders accepted",
    "orders acknowledged with copies",
    "orders rejected",
    "orders that waited for patches",
    "recalled values checked",
    "releases accepted",
    "retired plants that returned",
    "seeds that are finalised midway",
    "seeds that start finalised",
    "seeds with over five plants",
    "seeds with sites",
    "starts of a plant that had copied orders and has lost a disk",
    "syncs whose cost was checked",
    "work: record again at another disk",
];

fn run_from(first: u64) {
    let mut tally = Tally::default();
    for seed in first..first + SEEDS_PER_HALF {
        println!("seed {seed}");
        tally.merge(&twinlaw_sim::run(seed, None).tally);
    }
    for wanted in EXERCISED {
        assert!(tally.count(wanted) > 0, "no seed had {wanted}");
    }
}

#[test]
fn the_first_hundred_seeds_keep_every_promise() {
    run_from(0);
}

#[test]
fn the_second_hundred_seeds_keep_every_promise() {
    run_from(SEEDS_PER_HALF);
}

#[test]
fn the_first_seeds_with_eras_keep_every_promise() {
    let mut tally = Tally::default();
    // Such a leap is rare, and any change moves it to other seeds.
    for seed in 0..200 {
        println!("seed {seed}");
        tally.merge(&twinlaw_sim::run(seed, Some(twinlaw_sim::Theme::Eras)).tally);
        let wanted = ["eras: drops", "eras: leaps asked for by plants with history"];
        if seed >= 19 && wanted.iter().all(|wanted| tally.count(wanted) > 0) {
            return;
        }
    }
    panic!("no seed had a drop, or a leap by a plant with history");
}

#[test]
fn the_first_seeds_with_photos_kept_apart_keep_every_promise() {
    let mut tally = Tally::default();
    for seed in 0..20 {
        println!("seed {seed}");
        tally.merge(&twinlaw_sim::run(seed, Some(twinlaw_sim::Theme::Photos)).tally);
    }
    for wanted in ["photos: let go by a plant", "photos: read at the end"] {
        assert!(tally.count(wanted) > 0, "no seed had {wanted}");
    }
}

#[test]
fn the_first_seeds_with_stamps_and_followers_keep_every_promise() {
    let mut tally = Tally::default();
    let wanted = ["stamps: releases checked", "stamps: parts held for a withdrawal", "feed: pages from an archive"];
    for seed in 0..200 {
        println!("seed {seed}");
        tally.merge(&twinlaw_sim::run(seed, Some(twinlaw_sim::Theme::Stamps)).tally);
        if seed >= 19 && wanted.iter().all(|wanted| tally.count(wanted) > 0) {
            return;
        }
    }
    panic!("the seeds lacked one of {wanted:?}");
}

#[test]
fn the_first_seeds_with_budgets_keep_every_promise() {
    let mut tally = Tally::default();
    // Such a repeat is rare, and any new timer moves it to other seeds.
    for seed in 0..200 {
        println!("seed {seed}");
        tally.merge(&twinlaw_sim::run(seed, Some(twinlaw_sim::Theme::Budgets)).tally);
        let wanted = ["budgets: parts that came back", "budgets: repeats answered with no ids"];
        if seed >= 29 && wanted.iter().all(|wanted| tally.count(wanted) > 0) {
            return;
        }
    }
    panic!("no seed had a part that came back, or a repeat that was answered with no ids");
}

#[test]
fn the_first_seeds_with_beats_keep_every_promise() {
    let mut tally = Tally::default();
    for seed in 0..10 {
        println!("seed {seed}");
        tally.merge(&twinlaw_sim::run(seed, Some(twinlaw_sim::Theme::Beats)).tally);
    }
    assert!(tally.count("fault: split on a beat") > 0);
}

#[test]
fn the_first_seeds_with_sick_plants_keep_every_promise() {
    let mut tally = Tally::default();
    for seed in 0..40 {
        println!("seed {seed}");
        tally.merge(&twinlaw_sim::run(seed, Some(twinlaw_sim::Theme::Sick)).tally);
    }
    for wanted in ["plants that found their disks hung", "fault: slow line", "fault: stop after a handover"] {
        assert!(tally.count(wanted) > 0, "no seed had {wanted}");
    }
}

#[test]
fn the_first_seeds_with_changing_members_meet_every_hold() {
    let mut tally = Tally::default();
    for seed in 0..80 {
        println!("seed {seed}");
        tally.merge(&twinlaw_sim::run(seed, Some(twinlaw_sim::Theme::Members)).tally);
    }
    assert!(tally.count("members: releases tried at a plant that lacked the hold") > 0);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 200..215 {
        // Another thread has other hashers and other compression contexts.
        let again = std::thread::spawn(move || twinlaw_sim::run(seed, None));
        assert_eq!(twinlaw_sim::run(seed, None), again.join().unwrap(), "seed {seed}");
    }
}
