use super::*;
use sha2::{Digest, Sha256};

/// What is chosen on this processor and on each that has fewer instructions, just as it is given out there. The
/// library stands in for the vectors that this one may lack.
fn choices() -> impl Iterator<Item = Option<Engine>> {
    fn each_lane(state: &mut [[u32; LANES]; 8], lanes: &[&[Block]; LANES], count: usize) {
        for (lane, blocks) in lanes.iter().enumerate() {
            let mut words = from_fn(|word| state[word][lane]);
            compress256(&mut words, &blocks[..count]);
            state.iter_mut().zip(words).for_each(|(lanes, word)| lanes[lane] = word);
        }
    }
    let plain = |lanes_min| Engine(each_lane, lanes_min);
    engines(false).chain(engines(true)).chain([1, 8, LANES].map(plain)).map(Some).chain([None])
}

#[test]
fn short_messages_get_the_librarys_hashes_however_many_they_are() {
    fn check<const N: usize>() {
        let message = |index: usize| from_fn::<u8, N, _>(|byte| (index * 31 + byte) as u8);
        for (engine, count) in choices().flat_map(|engine| (0..50).map(move |count| (engine, count))) {
            let expected = (0..count).map(|index| <[u8; 32]>::from(Sha256::digest(message(index))));
            assert!(hash_all_short_by(engine, count, message).into_iter().eq(expected));
        }
    }
    [check::<37>, check::<55>, check::<56>, check::<64>, check::<65>, check::<119>].iter().for_each(|it| it());
}

#[test]
fn every_choice_gives_the_librarys_hashes_at_every_length_and_count() {
    let mut rng = fastrand::Rng::with_seed(1);
    let bytes: Vec<u8> = (0..9_000).map(|_| rng.u8(..)).collect();
    for (engine, prefix_len) in choices().flat_map(|engine| [0, 1, 36, 55, 63].map(|len| (engine, len))) {
        let mut lens: Vec<_> = (0..260).chain(940..1_030).chain((0..40).map(|_| rng.usize(..8_000))).collect();
        rng.shuffle(&mut lens);
        let messages: Vec<_> = lens.iter().map(|len| &bytes[rng.usize(..1_000)..][..*len]).collect();
        let prefix = &bytes[..prefix_len];
        let expected: Vec<[u8; 32]> = messages.iter().map(|it| Sha256::digest([prefix, it].concat()).into()).collect();
        for count in (0..=2 * LANES + 2).chain([messages.len()]) {
            for pair in [pair_engine(), None] {
                assert!(hash_all_by(engine, pair, prefix, &messages[..count]) == expected[..count], "{count} messages");
            }
        }
    }
}
