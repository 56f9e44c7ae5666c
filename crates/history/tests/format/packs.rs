use crate::fixtures::*;
use crate::merkle::outside_tree;
use bytes::Bytes;
use cbor_core::Value;
use fastrand::Rng;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Entry, Plan};
use twinlaw_history::*;

#[test]
fn packs_of_every_size_and_framing_have_the_outside_trees_root_and_prove_each_run() {
    let fleet = Fleet::new(1);
    let mut frame_sizes = std::collections::BTreeSet::new();
    for count in 0..=70 {
        let mut rng = Rng::with_seed(count);
        let mut run = |_| {
            let len = [40_000, 9_000, 3_000, 0][rng.usize(..4 + count as usize % 7 * 10).min(3)] + rng.usize(..200);
            notes(fleet.tablet.id(), &[], &[&text(&mut rng, 8).repeat(len / 8)])
        };
        let runs: Vec<_> = (0..count).map(&mut run).collect();
        let pack = sealed(&fleet.tablet, runs.iter().cloned().map(Item::Run));
        let (seal, items) = fleet.receive(pack.bytes()).unwrap();
        assert!(items.iter().map(|item| item.run().unwrap().bytes()).eq(runs.iter().map(Run::bytes)));

        let outside = outside_tree(runs.iter().map(|run| cbor(|w| _ = w.array(2).uint(0).put(&run.last().id))));
        assert_eq!(seal.unwrap().root.0[..], outside.root().as_bytes()[..]);

        // One run comes out of the head and its own frame.
        let head_len = PackHead::len_from(&pack.bytes()[..5], pack.bytes().len()).unwrap();
        let head = PackHead::parse(&pack.bytes()[..head_len], fleet.id()).unwrap();
        let mut checker = ProofChecker::default();
        for (run, index) in runs.iter().zip(0..) {
            let frame = head.frame_of(index).unwrap();
            frame_sizes.insert(head.spans()[frame].node.leaves.len());
            let frame = head.frame(frame, &pack.bytes()[head.spans()[frame].bytes.clone()]).unwrap();
            let proof = head.proof(&frame, index).unwrap();
            assert_eq!(checker.check(run, Some(&proof), fleet.tablet.enrolment()), Ok(()));
        }
        assert_eq!(head.frame_of(count as u32), None);
    }
    assert!([1, 2, 3, 4, 5, 8, 16, 32].iter().all(|size| frame_sizes.contains(size)), "{frame_sizes:?}");
}

#[test]
fn keepers_with_a_quorum_or_a_site_have_the_documented_bytes_and_no_others() {
    let (fleet, [a, b]) = (Fleet::new(1), [1, 2].map(|byte| WriterId([byte; 32])));
    let site = Site { name: Some("lyon".to_owned()), near: [a].into(), far: [b].into() };
    let keepers = Keepers { plants: vec![a, b], quorum: 2, site: Some(site.into()) };
    let (id_a, id_b) = ([&[0x58, 0x20][..], &a.0].concat(), [&[0x58, 0x20][..], &b.0].concat());
    let bytes = [&[0x83, 0x02, 0x82][..], &id_a, &id_b, b"\x83\x64lyon\x81", &id_a, &[0x81], &id_b].concat();
    assert!(
        sealed(&fleet.plant, [Item::Keepers(keepers.clone())]).bytes().ends_with(&[&[0x82, 0x09][..], &bytes].concat())
    );
    assert_eq!(Keepers::from_cbor(&bytes), Ok(keepers));
    assert_eq!(Keepers::from_cbor(&vec![a, b, a].to_cbor()).unwrap().quorum, 2);
    for quorum in [0, 1, 3] {
        assert!(Keepers::from_cbor(&[&[0x83, quorum, 0x82][..], &id_a, &id_b, &[0xf6]].concat()).is_err(), "{quorum}");
    }
}

#[test]
fn a_seal_a_bare_pack_and_a_head_have_the_documented_bytes() {
    let fleet = Fleet::new(1);
    let pack = sealed(&fleet.plant, [Item::Keepers(Keepers::default())]);
    let root = sha256(&[&[0x00, 0x82, 0x06, 0x80]]);
    let b = |bytes: &[u8]| Value::ByteString(bytes.to_vec().into());
    let chain = [b(&fleet.plant.id().0), 7.into(), b(&[6; 32]), false.into()];
    let body = Value::Array([&[1.into(), b(&fleet.id().0)][..], &chain, &[1.into(), b(&root)]].concat());
    let signed = fleet.plant.sign(&sha256(&[b"tl1s", &body.encode()]));
    let signature = b(&signed);
    assert_eq!(pack.seal().unwrap().to_cbor(), Value::Array(vec![body, signature.clone()]).encode());

    assert_eq!(pack.bytes()[..], [&[0][..], &fleet.plant.id().0, &[6; 32], &signed, &[7, 0x82, 0x06, 0x80]].concat());

    let short = Value::Array([&[1.into()][..], &chain, &[signature]].concat());
    let frame = Value::Array(vec![1.into(), 3.into(), 3.into(), b(&root)]);
    let head = Value::Array(vec![1.into(), short, Value::Array(vec![frame])]).encode();
    let framed = [&[0x18, head.len() as u8][..], &head, &[0x82, 0x06, 0x80]].concat();
    let framed = Pack::parse(framed.into(), fleet.id()).unwrap();
    assert_eq!((framed.seal(), framed.items().unwrap().len()), (pack.seal(), 1));
}

#[test]
fn each_kind_of_item_is_allowed_only_where_the_table_says() {
    let fleet = Fleet::new(1);
    let sealers = [Some(&fleet.root), Some(&fleet.plant), Some(&fleet.tablet), None];
    for (column, sealer) in sealers.into_iter().enumerate() {
        let writer = sealer.map_or(WriterId::default(), Identity::id);
        let table = [
            (Item::Run(notes(writer, &[], &["a"])), "--T-"),
            (Item::Run(run_of(writer, &header(&[]), &[Entry::Join]).unwrap()), "-P--"),
            (Item::Foreign { run: notes(fleet.tablet.id(), &[], &["a"]), proof: None }, "-P-U"),
            (Item::Plan(Plan::default().to_cbor().into()), "-P-U"),
            (Item::Plan(Bytes::from_static(b"not a plan")), "----"),
            (Item::Photo(Bytes::from_static(b"photo")), "---U"),
            (Item::Enrolment(fleet.plant.enrolment().clone()), "RPTU"),
            (Item::Enrolment(Fleet::new(10).plant.enrolment().clone()), "----"),
            (Item::Witness(Witness::History { hash: Hash::default(), tips: Vec::new(), at_ms: -1 }), "-PT-"),
            (Item::Keepers(Keepers::new(vec![fleet.plant.id()])), "-P--"),
            (Item::Decree(Decree::Revoke { writer, last: EARLIER }), "R---"),
        ];
        for (item, allowed) in table {
            let pack = match sealer {
                Some(sealer) => sealed(sealer, [item.clone()]),
                None => builder([item.clone()]).unsealed(fleet.id()).unwrap(),
            };
            let outcome = fleet.receive(pack.bytes()).map(|(_, items)| format!("{items:?}"));
            let expected = if allowed.as_bytes()[column] == b'-' { Err(Some(0)) } else { Ok(format!("[{item:?}]")) };
            assert_eq!(outcome.map_err(|refusal| refusal.item), expected, "{item:?} in column {column}");
        }
    }
}

#[test]
fn a_first_pack_starts_with_its_enrolment_even_for_a_node_that_knows_the_writer() {
    let fleet = Fleet::new(1);
    let [own, other] = [&fleet.tablet, &fleet.plant].map(|writer| Item::Enrolment(writer.enrolment().clone()));
    let run = Item::Run(notes(fleet.tablet.id(), &[], &["a"]));
    for (items, valid) in
        [(vec![own.clone(), run.clone()], true), (vec![run, own], false), (vec![other], false), (vec![], false)]
    {
        let pack = builder(items).seal(&fleet.tablet, None, false).unwrap();
        assert_eq!((pack.own_enrolment().is_ok(), fleet.receive(pack.bytes()).is_ok()), (valid, valid));
    }
}

#[test]
fn a_long_suffix_chains_its_packs_and_marks_all_but_the_last() {
    let fleet = Fleet::new(1);
    let run = Item::Run(notes(fleet.tablet.id(), &[], &[&"x".repeat(1 << 20)]));
    let mut suffix = Vec::new();
    for pack in seal_suffix(&fleet.tablet, None, vec![run; 20], false).unwrap() {
        pack.append_to(&mut suffix);
    }
    assert!(take_pack(&mut Bytes::copy_from_slice(&suffix[..3])).is_err());
    assert!(take_pack(&mut Bytes::copy_from_slice(&suffix[..100])).is_err());
    let (mut suffix, mut previous, mut marks, mut items) = (Bytes::from(suffix), None, Vec::new(), 0);
    while !suffix.is_empty() {
        let seal = fleet.receive(&take_pack(&mut suffix).unwrap()).unwrap().0.unwrap();
        assert_eq!(seal.previous_tip(), previous);
        (previous, items) = (Some(seal.tip()), items + seal.count);
        marks.push(seal.more);
    }
    assert_eq!((marks, items), (vec![true, true, false], 21));
}

#[test]
fn the_smallest_items_still_fit_the_limit_on_a_frame() {
    let fleet = Fleet::new(1);
    let pack = sealed(&fleet.plant, vec![Item::Keepers(Keepers::default()); 50_000]);
    assert_eq!(fleet.receive(pack.bytes()).unwrap().1.len(), 50_000);
}
