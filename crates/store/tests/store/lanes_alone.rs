//! Runs that travel without their packs: to a work-list node, or in an adoption.

use crate::fixtures::*;
use twinlaw_history::cbor::Codec;

/// A plant's store with two runs of one tablet in lane `a`, and those runs as foreign items with proofs.
fn served() -> (Store, Item, Vec<Item>) {
    let ((_, plant), mut tablet) = (fresh(), tablet(1));
    let first = tablet.patches("a", &[], 3);
    let (second, other) = (tablet.patches("a", &[first.last()], 4), tablet.patches("b", &[], 2000));
    assert_eq!(offer(&plant, &[tablet.seal([first, other]), tablet.seal([second])]), Outcome::Ready);
    let held = plant.snapshot();
    let runs = held.load_proven("a", &held.lane("a", START).unwrap()).unwrap();
    let items = runs.into_iter().map(|(run, proof)| Item::Foreign { run, proof: proof.map(Box::new) }).collect();
    (plant, Item::Enrolment(tablet.identity.enrolment().clone()), items)
}

fn follower() -> Store {
    let (_, store) = fresh();
    store.set_holding(Holding::WorkList);
    store
}

fn bare(item: &Item) -> Item {
    Item::Foreign { run: item.run().unwrap().clone(), proof: None }
}

#[test]
fn a_lane_is_admitted_once_and_can_be_passed_on() {
    let ((plant, enrolment, runs), store) = (served(), follower());
    assert!(matches!(offer(&store, [&unsealed(runs.clone())]), Outcome::Deferred(Missing::Enrolment(_))));
    let pack = unsealed([enrolment, bare(&runs[0]), runs[1].clone()]);
    admit(&store, &pack);
    assert_eq!(offer(&store, [&pack]), Outcome::Known);
    let (held, places) = (store.snapshot(), store.snapshot().lane("a", START).unwrap());
    assert_eq!((held.entries(), held.all_tips().count()), (7, 0));
    assert_eq!(held.all_parts().unwrap(), ["a"]);
    assert_eq!(held.proof(&places[0]).unwrap(), None);
    let source = plant.snapshot();
    assert_eq!(held.proof(&places[1]).unwrap(), source.proof(&source.lane("a", START).unwrap()[1]).unwrap());

    let chain: Vec<_> = source.scan().map(|pack| Pack::parse(pack.unwrap().1, root().fleet()).unwrap()).collect();
    assert_eq!(offer(&store, &chain), Outcome::Ready);
    assert_eq!(store.snapshot().entries(), 2007);
    assert!(refusal(&plant, [&pack]).to_string().contains("only in sealed packs"));
}

#[test]
fn a_run_needs_its_own_proof_or_a_proven_descendant() {
    let ((_, enrolment, runs), store) = (served(), follower());
    admit(&store, &unsealed([enrolment]));
    let unproven = refusal(&store, [&unsealed([runs[0].clone(), bare(&runs[1])])]);
    assert_eq!((unproven.reason, unproven.item), (Invalid::Unproven, Some(1)));
    let Item::Foreign { proof, .. } = runs[1].clone() else { unreachable!() };
    let swapped = Item::Foreign { run: runs[0].run().unwrap().clone(), proof };
    assert!(matches!(refusal(&store, [&unsealed([swapped])]).reason, Invalid::Broken(_)));
}

#[test]
fn gathering_loose_items_has_the_outcome_of_verifying_their_packs() {
    let ((_, enrolment, runs), mut outcomes) = (served(), std::collections::BTreeSet::new());
    let (Item::Enrolment(author), Item::Foreign { proof: Some(proof), .. }) = (&enrolment, &runs[1]) else {
        unreachable!()
    };
    let with = |run: &Item, proof| Item::Foreign { run: run.run().unwrap().clone(), proof: Some(Box::new(proof)) };
    let (mut forged, mut unsigned) = ((**proof).clone(), author.to_cbor());
    forged.seal.signature[40] ^= 1;
    *unsigned.iter_mut().nth_back(20).unwrap() ^= 1;
    let enrolments =
        [enrolment.clone(), Item::Enrolment(Codec::from_cbor(&unsigned).unwrap()), Item::Plan(vec![0x80].into())];
    let firsts = [runs[0].clone(), bare(&runs[0]), with(&runs[0], (**proof).clone()), Item::Plan(vec![1].into())];
    let seconds = [runs[1].clone(), bare(&runs[1]), with(&runs[1], forged)];
    for index in 0..enrolments.len() * firsts.len() * seconds.len() * 2 {
        let (store, items) = (follower(), [&enrolments[index % 3], &firsts[index / 3 % 4], &seconds[index / 12 % 3]]);
        let (held, mut gathering) = (store.snapshot(), Gathering::new(&store));
        let add = |item| gathering.add(&held, chunk(item, author, index < 36).check(&held, &Signers::new(1))?);
        let got = items.into_iter().try_for_each(add).and_then(|()| gathering.finish()).map(Option::unwrap);
        let expected = store.verify_packs(&items.map(|item| unsealed([item.clone()])), Source::Peer);
        let packs = |suffix: &Verified| {
            Vec::from_iter(suffix.spool().packs().map(|pack| Pack::parse(pack.unwrap(), root().fleet()).unwrap()))
        };
        let all = |suffix: &Verified| format!("{:?}", Vec::from_iter(packs(suffix).iter().map(Pack::items)));
        assert_eq!(got.as_ref().ok().map(all), expected.as_ref().ok().map(all), "{index}: {got:?}");
        let may_travel = |suffix| store.verify_packs(&packs(suffix), Source::Peer).is_ok();
        assert!(got.iter().all(|suffix| may_travel(suffix) == (index < 36)), "only a node's own log has compact packs");
        outcomes.insert(got.is_ok_and(|suffix| store.admit(&suffix).unwrap().0 == Outcome::Ready));
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn a_revocation_does_not_change_what_is_valid() {
    let ((_, enrolment, runs), store) = (served(), follower());
    let revoke = Item::Decree(Decree::Revoke { writer: tablet(1).id(), last: None });
    admit(&store, &Author { identity: root(), ..tablet(9) }.seal_items([revoke], false));
    let items = [enrolment, bare(&runs[0]), runs[1].clone()];
    store.verify_packs([&unsealed(items.clone())], Source::Peer).unwrap();
    store.set_holding(Holding::Whole);
    admit(&store, &plant(1).seal_items(items.clone(), false));
    admit(&store, &plant(2).seal_items(items, false));
    assert_eq!((store.snapshot().entries(), store.snapshot().tips(tablet(1).id())), (7, vec![]));
}

#[test]
fn the_index_leaves_out_only_runs_that_the_peer_has() {
    let mut left_out = 0;
    for seed in 0..60 {
        let (mut rng, (_, store), mut tablet) = (fastrand::Rng::with_seed(seed), fresh(), tablet(1));
        let mut runs: Vec<Run> = Vec::new();
        for length in 1..12 {
            let parent = if rng.u8(..4) > 0 { runs.last() } else { rng.choice(&runs) };
            runs.push(tablet.patches("a", &Vec::from_iter(parent.map(Run::last)), length));
        }
        // The store lacks the last runs, as a plant that is behind does.
        assert_eq!(offer(&store, &[tablet.seal(runs[..8].to_vec())]), Outcome::Ready);
        let theirs: std::collections::BTreeSet<_> = (0..3).map(|_| rng.choice(&runs).unwrap().last()).collect();
        let (held, theirs) = (store.snapshot(), Vec::from_iter(theirs));
        let sent = held.load("a", &held.lane_beyond("a", &theirs).unwrap()).unwrap();
        let lane: twinlaw_history::Lane = runs[..8].iter().cloned().map(std::sync::Arc::new).collect();
        for lacked in lane.beyond(&theirs) {
            assert!(sent.iter().any(|run| run.last() == lane.runs()[lacked].run.last()), "seed {seed}");
        }
        left_out += 8 - sent.len();
    }
    assert!(left_out > 60, "{left_out}");
}
