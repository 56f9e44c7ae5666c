use crate::fixtures::sha256;
use fastrand::Rng;
use std::collections::BTreeMap;
use twinlaw_history::cbor::Codec;
use twinlaw_history::*;

/// The trie as `spec/format.md` words it.
fn model(leaves: &BTreeMap<String, Vec<u8>>, prefix: &str) -> [u8; 32] {
    let under: Vec<_> = leaves.iter().filter(|(key, _)| key.starts_with(prefix)).collect();
    let content: Vec<u8> = match prefix.len() {
        1.. if under.is_empty() => return [0; 32],
        3 => under.into_iter().flat_map(|(key, leaf)| [hex::decode(key).unwrap(), leaf.clone()].concat()).collect(),
        _ => (0..16).flat_map(|digit| model(leaves, &format!("{prefix}{digit:x}"))).collect(),
    };
    sha256(&[b"tl1C", &[prefix.len() as u8], &content])
}

#[test]
fn the_cached_trie_matches_the_model_after_any_updates() {
    let mut rng = Rng::with_seed(1);
    let (mut frontier, mut leaves) = (ChainFrontier::default(), BTreeMap::new());
    for _ in 0..400 {
        if rng.u32(..3) == 0 {
            assert_eq!(frontier.history_hash().0, model(&leaves, ""));
        }
        // Few values a byte, so that keys share buckets, replace each other and lie at the buckets' edges.
        let mut key = [rng.choice([0, 255]).unwrap(); 32];
        key[..2].fill_with(|| rng.choice([0x00, 0x0f, 0x10, 0x7f, 0xf0, 0xff]).unwrap());
        let tips = vec![Tip { number: SealNumber(rng.u64(1..1000)), id: SealId([rng.u8(..); 32]) }];
        leaves.insert(hex::encode(key), tips.to_cbor());
        frontier.set(key, tips);
    }
    let children = Prefix::default().children().unwrap();
    assert_eq!(children.iter().map(|child| frontier.under(*child).count()).sum::<usize>(), leaves.len());
}

#[test]
fn empty_frontiers_of_the_two_kinds_differ() {
    assert_eq!(ChainFrontier::default().history_hash().0, sha256(&[b"tl1C", &[0; 513]]));
    assert_eq!(LaneFrontier::default().history_hash().0, sha256(&[b"tl1L", &[0; 513]]));
}

#[test]
fn a_prefix_has_at_most_three_digits() {
    for (digits, value, valid) in [(0, 0, true), (0, 1, false), (3, 0xfff, true), (3, 0x1000, false), (40, 0, false)] {
        assert_eq!(Prefix::from_cbor(&<(u32, u32)>::to_cbor(&(digits, value))).is_ok(), valid);
    }
}
