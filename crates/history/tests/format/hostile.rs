//! Packs that are damaged, or made to do harm.

use crate::fixtures::*;
use twinlaw_history::cbor::Codec;
use twinlaw_history::*;

/// An unsealed pack of frames given as (items, raw size, stored bytes, hash).
fn forge(frames: &[(u32, usize, &[u8], Hash)]) -> Vec<u8> {
    let head = cbor(|w| {
        w.array(3).uint(1).null().array(frames.len());
        for (items, raw_len, stored, hash) in frames {
            w.array(4).put(items).uint(*raw_len as u64).uint(stored.len() as u64).put(hash);
        }
    });
    let stored = frames.iter().flat_map(|frame| frame.2).copied().collect();
    [(head.len() as u64).to_cbor(), head, stored].concat()
}

fn photo(len: usize) -> Vec<u8> {
    cbor(|w| _ = w.array(2).uint(3).bytes(&vec![0; len]))
}

fn compress(raw: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(raw, 3).unwrap()
}

fn reason(pack: &[u8]) -> Option<Invalid> {
    Fleet::new(1).receive(pack).err().map(|refusal| refusal.reason)
}

fn past_limit(pack: &[u8]) -> Option<usize> {
    if let Invalid::TooLarge { limit, .. } = reason(pack)? { Some(limit) } else { panic!("another cause") }
}

#[test]
fn every_flipped_bit_of_a_pack_is_refused_or_changes_nothing() {
    let fleet = Fleet::new(1);
    let run = |text: &str| notes(fleet.tablet.id(), &[], &[text, "b"]);
    let witness = Item::Witness(Witness::Suffix { writer: fleet.plant.id(), tip: EARLIER.unwrap(), at_ms: 5 });
    let own = [Item::Run(run("a")), Item::Run(run(&"long ".repeat(7_000))), witness];
    let packs = [
        seal_suffix(&fleet.tablet, None, own, false).unwrap().remove(0),
        builder([Item::Foreign { run: run(&"a".repeat(200)), proof: None }]).unsealed(fleet.id()).unwrap(),
        sealed(&fleet.tablet, [Item::Run(run("a")), Item::Run(run("b"))]),
    ];
    assert_eq!(packs.each_ref().map(|pack| pack.bytes()[0] == 0), [false, false, true], "only the last is bare");
    let is_compressed = |span: &FrameSpan| span.bytes.len() < span.raw_len;
    assert!(packs[0].head().spans().iter().any(is_compressed) && !packs[0].head().spans().iter().all(is_compressed));
    for pack in packs {
        let content = |bytes: &[u8]| fleet.receive(bytes).map(|content| format!("{content:?}"));
        let original = content(pack.bytes()).unwrap();
        for flipped in flips(pack.bytes()) {
            // Zstandard has bits that no decoder reads, and more than one way to say the same.
            assert!(content(&flipped).ok().is_none_or(|content| content == original));
        }
        assert!((0..pack.bytes().len()).all(|len| content(&pack.bytes()[..len]).is_err()));
        assert!(content(&[&pack.bytes()[..], &[0]].concat()).is_err());
    }
}

#[test]
fn another_fleets_pack_and_later_versions_are_refused_by_name() {
    let (fleet, other) = (Fleet::new(1), Fleet::new(10));
    let first = seal_suffix(&other.tablet, None, [], false).unwrap().remove(0);
    let refusal = Pack::parse(first.bytes().clone(), fleet.id()).unwrap().own_enrolment().unwrap_err();
    assert_eq!(refusal.reason, Invalid::OtherFleet(other.id()));
    let version = Invalid::Unknown { what: "format version", version: 2 };
    for (offset, number, expected) in [(3, 3, Invalid::UnknownEncoding(3)), (5, 2, version)] {
        let mut later = sealed(&fleet.plant, []).bytes().to_vec();
        later[offset] = number;
        assert_eq!(reason(&later), Some(expected));
    }
}

#[test]
fn only_seal_1_has_no_previous() {
    let fleet = Fleet::new(1);
    let seal = sealed(&fleet.plant, []).seal().unwrap().clone();
    for mut seal in [Seal { previous: None, ..seal.clone() }, Seal { number: SealNumber(1), ..seal }] {
        seal.signature = fleet.plant.sign(&seal.id().0);
        assert!(matches!(seal.check(fleet.plant.enrolment()), Err(Invalid::Broken(_))));
    }
}

#[test]
fn a_stored_frame_is_one_zstandard_frame_of_the_declared_size() {
    let raw = photo(5_000);
    let check = |raw_len, stored: &[u8]| reason(&forge(&[(1, raw_len, stored, merkle::leaf(&raw))]));
    let skippable = [0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0];
    assert_eq!(check(raw.len(), &compress(&raw)), None);
    for (raw_len, stored) in [
        (raw.len() - 1, compress(&raw)),
        (raw.len() + 1, compress(&raw)),
        (raw.len(), [compress(&raw[..100]), compress(&raw[100..])].concat()),
        (raw.len(), [&skippable[..], &compress(&raw)].concat()),
        (raw.len(), [&compress(&raw)[..], &skippable].concat()),
        // A bomb, with and without its true size in its own header.
        (raw.len() * 10, compress(&vec![0; 256 << 20])),
        (raw.len() * 10, zstd::stream::encode_all(&vec![0; 256 << 20][..], 1).unwrap()),
    ] {
        assert_eq!(check(raw_len, &stored), Some(Invalid::Compression));
    }
}

/// A libzstd whose one-pass call does not hold blocks to their limit would admit packs that other nodes refuse.
#[test]
fn a_zstandard_block_is_no_larger_than_128_kib_or_its_window() {
    for (window, len, valid) in
        [(0x88, 128 << 10, true), (0x88, (128 << 10) + 1, false), (0, 1024, true), (0, 1025, false)]
    {
        let raw = photo(len);
        let head = &raw[..raw.len() - len];
        let block = |len: usize, kind: u32| ((len as u32) << 3 | kind).to_le_bytes()[..3].to_vec();
        // The item's head as a raw block, and its zeros as a last block of one repeated byte.
        let stored =
            [&[0x28, 0xb5, 0x2f, 0xfd, 0, window], &block(head.len(), 0)[..], head, &block(len, 3), &[0]].concat();
        let found = reason(&forge(&[(1, raw.len(), &stored, merkle::leaf(&raw))]));
        assert_eq!(found, (!valid).then_some(Invalid::Compression), "{len}");
    }
}

#[test]
fn sizes_past_a_limit_are_refused_from_the_head_alone() {
    let frame = |items, raw_len| (items, raw_len, &[0][..], Hash::default());
    assert_eq!(past_limit(&forge(&[frame(1, 32 << 20), frame(1, (32 << 20) + 1)])), Some(64 << 20));
    assert_eq!(past_limit(&forge(&[frame(16_385, 1)])), Some(16_384));
    assert_eq!(past_limit(&forge(&[frame(16_384, 1); 65])), Some(1 << 20));
    assert_eq!(past_limit(&[0; 4097]), Some(4096));
    assert_eq!(past_limit(&u64::MAX.to_cbor()), Some(128 << 20));
    for (len, limit) in [(32 << 20, None), ((32 << 20) + 1, Some(32 << 20))] {
        let raw = photo(len);
        assert_eq!(past_limit(&forge(&[(1, raw.len(), &compress(&raw), merkle::leaf(&raw))])), limit);
    }
}

#[test]
fn frames_hold_exactly_the_items_of_one_node() {
    let (one, two) = (photo(0), photo(0).repeat(2));
    let leaf = merkle::leaf(&one);
    let single = (1, one.len(), &one[..], leaf);
    let pair = (2, two.len(), &two[..], merkle::root(&merkle::nodes([leaf; 2])));
    assert_eq!(reason(&forge(&[pair, single])), None);
    assert_eq!(reason(&forge(&[single, pair])), Some(Invalid::Broken("a frame is not a node of the Merkle tree")));
    for frame in [(0, 0, &[][..], leaf), (1, two.len(), &two, leaf), (2, one.len(), &one, leaf), (1, 2, &one, leaf)] {
        assert!(matches!(reason(&forge(&[frame])), Some(Invalid::Malformed(_))));
    }
}
