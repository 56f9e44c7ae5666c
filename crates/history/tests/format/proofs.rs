use crate::fixtures::*;
use fastrand::Rng;
use std::convert::Infallible;
use twinlaw_history::cbor::Codec;
use twinlaw_history::*;

fn proof_of(pack: &Pack, index: u32) -> Proof {
    pack.head().proof(&pack.frame(pack.head().frame_of(index).unwrap()).unwrap(), index).unwrap()
}

#[test]
fn every_flipped_bit_of_a_proof_is_refused_even_once_its_seal_has_passed() {
    let fleet = Fleet::new(1);
    let runs = ["a", "b", "c", "d", "e"].map(|text| notes(fleet.tablet.id(), &[], &[text]));
    let proof = proof_of(&sealed(&fleet.tablet, runs.clone().map(Item::Run)), 2);
    let mut checker = ProofChecker::default();
    let mut check = |run, proof: &Proof| checker.check(run, Some(proof), fleet.tablet.enrolment()).is_ok();
    assert!(check(&runs[2], &proof));
    assert!(!check(&runs[3], &proof));
    for flipped in flips(&proof.to_cbor()) {
        assert!(!Proof::from_cbor(&flipped).is_ok_and(|proof| check(&runs[2], &proof)));
    }
}

#[test]
fn nobody_proves_another_writers_run() {
    let fleet = Fleet::new(1);
    let thief = fleet.root.enrol_with_secret(key(50), "thief", Role::Tablet).unwrap();
    let forged = notes(fleet.tablet.id(), &[], &["forged"]);
    // The thief's seal has the forged run's leaf under its root. A bare pack could not state such a root.
    let seal_by = |by| builder([Item::Run(forged.clone())]).seal(by, EARLIER, true).unwrap().seal().unwrap().clone();
    let (mut seal, own) = (seal_by(&thief), Proof { seal: seal_by(&fleet.tablet), index: 0, path: Vec::new() });
    assert_eq!(seal.root, own.seal.root);
    assert!(ProofChecker::default().check(&forged, Some(&own), fleet.tablet.enrolment()).is_ok());
    let mut checker = ProofChecker::default();
    assert_eq!(checker.check_seal(&seal, thief.enrolment()), Ok(()));
    assert!(checker.check_seal(&seal, fleet.tablet.enrolment()).is_err());
    for writer in [thief.id(), fleet.tablet.id()] {
        seal.writer = writer;
        seal.signature = thief.sign(&seal.id().0);
        let proof = Proof { seal: seal.clone(), index: 0, path: Vec::new() };
        assert!(checker.check(&forged, Some(&proof), fleet.tablet.enrolment()).is_err());
    }
    let by_plant = checker.check(&notes(fleet.plant.id(), &[], &["a"]), None, fleet.plant.enrolment());
    assert_eq!(by_plant, Err(Invalid::Role { role: Role::Plant, what: "patches" }));
}

#[test]
fn a_witness_is_proven_like_a_run() {
    let fleet = Fleet::new(1);
    let witness = |at_ms| Witness::Suffix { writer: fleet.tablet.id(), tip: EARLIER.unwrap(), at_ms };
    for (sealer, allowed) in [(&fleet.plant, true), (&fleet.tablet, true), (&fleet.root, false)] {
        let proof = proof_of(&sealed(sealer, [1, 2, 3].map(witness).map(Item::Witness)), 1);
        let check = |at_ms| ProofChecker::default().check_witness(&witness(at_ms), &proof, sealer.enrolment()).is_ok();
        assert_eq!((check(2), check(3)), (allowed, false));
    }
}

/// Whether a path of last ids leads down from one run to another.
fn descends(runs: &[Outline<'_>], from: usize, to: usize) -> bool {
    let mut reached = vec![from];
    for index in (to..from).rev() {
        if reached.iter().flat_map(|above| runs[*above].parents).any(|parent| parent.id == runs[index].last) {
            reached.push(index);
        }
    }
    reached[1..].contains(&to)
}

#[test]
fn vouching_matches_a_search_for_each_pair() {
    let mut verdicts = [0; 2];
    for seed in 0..200 {
        let mut rng = Rng::with_seed(seed);
        // Some lanes have more repeating writers than a word has bits.
        let (count, writers) = if seed % 40 == 0 { (250, 90) } else { (25, 4) };
        let parent = |rng: &mut Rng, below: u8| Position {
            height: Height(1),
            // No run ends in 255: it stands for a parent in the middle of one.
            id: EntryId([rng.choice(below.saturating_sub(4)..below).filter(|_| rng.u32(..8) > 0).unwrap_or(255); 32]),
        };
        let parents: Vec<Vec<_>> =
            (0..count).map(|index| (0..rng.usize(1..4)).map(|_| parent(&mut rng, index)).collect()).collect();
        let runs: Vec<_> = (parents.iter().zip(0..count))
            .map(|(parents, id)| Outline {
                writer: WriterId([rng.u8(..writers); 32]),
                last: EntryId([id; 32]),
                parents,
            })
            .collect();
        let vouches: Vec<_> = runs.iter().map(|_| rng.bool()).collect();
        let mut visited = Vec::new();
        let Ok(()) = vouch::<Infallible>(&runs, |index, vouched| {
            let is_voucher = |other: &usize| vouches[*other] && runs[*other].writer == runs[index].writer;
            let expected = (index + 1..runs.len()).filter(is_voucher).any(|other| descends(&runs, other, index));
            assert_eq!(vouched, expected, "seed {seed}, run {index}");
            verdicts[usize::from(vouched)] += 1;
            visited.push(index);
            Ok(vouches[index])
        });
        let mut expected = Vec::from_iter((0..runs.len()).rev());
        [&mut visited, &mut expected].into_iter().for_each(|order| order.sort_by_key(|index| runs[*index].writer));
        assert_eq!(visited, expected);
    }
    assert!(verdicts.iter().all(|count| *count > 1_000), "{verdicts:?}");
}
