//! The quick set of seeds.

use twinlaw_sim::Tally;

const SEEDS_PER_HALF: u64 = 100;

/// A workload that stopped reaching any of these would pass for no good reason.
const EXERCISED: &[&str] = &[
    "fault: lost cause",
    "invalid suffixes refused",
    "orders accepted",
    "orders acknowledged with copies",
    "orders rejected",
    "orders that waited for patches",
    "releases accepted",
    "starts of a plant that had copied orders and has lost a disk",
    "syncs whose cost was checked",
];

fn run_from(first: u64) {
    let mut tally = Tally::default();
    for seed in first..first + SEEDS_PER_HALF {
        println!("seed {seed}");
        tally.merge(&twinlaw_sim::run(seed).tally);
    }
    for wanted in EXERCISED {
        assert!(tally.iter().any(|(what, count)| what == *wanted && count > 0), "no seed had {wanted}");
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

/// A plant dropped held causes that had a later failure in them, and then released the part.
#[test]
fn seed_35904_keeps_every_promise() {
    twinlaw_sim::run(35904);
}

/// A suffix was committed twice. A tick built on the first copy while the second was spreading, and said two copies.
#[test]
fn seeds_316099_and_325937_keep_every_promise() {
    twinlaw_sim::run(316099);
    twinlaw_sim::run(325937);
}

/// A plant never started again, since indexing its log's tail needed a damaged pack from before the checkpoint.
#[test]
fn seed_330920_keeps_every_promise() {
    twinlaw_sim::run(330920);
}

/// A tick was stranded before the parent of one of its runs was adopted. A later tick waited on that run for ever.
#[test]
fn seed_388565_keeps_every_promise() {
    twinlaw_sim::run(388565);
}

/// Plants asked each other twice a second, for ever, for hundreds of photos that were lost.
#[test]
fn seed_345999_keeps_every_promise() {
    twinlaw_sim::run(345999);
}

/// A connected tablet handed over its clone's pack, and was never told that those lanes had moved.
#[test]
fn seed_523229_keeps_every_promise() {
    twinlaw_sim::run(523229);
}

/// A tablet put held causes in a file, which a plant then refused.
#[test]
fn seed_522009_keeps_every_promise() {
    twinlaw_sim::run(522009);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 200..215 {
        // Another thread has other hashers and other compression contexts.
        let again = std::thread::spawn(move || twinlaw_sim::run(seed));
        assert_eq!(twinlaw_sim::run(seed), again.join().unwrap(), "seed {seed}");
    }
}
