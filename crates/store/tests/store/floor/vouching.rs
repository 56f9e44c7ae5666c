//! An era that is checked against a plant's own log must fare just as it does in a scratch store.

use super::examples::Aging;
use super::*;

/// The era's count of entries if it is true, and whether the log alone sufficed.
fn attest(aging: &Aging, packs: &[&Pack]) -> (Option<u64>, bool) {
    let (held, scratch) = (aging.store.snapshot(), MemoryDisk::new(1));
    let era = || NewEra { source: Source::Peer, ..new_era(&aging.archive, held.floor().map(|(_, era)| era)) };
    let bytes = || packs.iter().map(|pack| Ok(pack.bytes().clone()));
    let vouched = NewEra { held: Some(&held), scratch: Arc::new(scratch.clone()), ..era() }.write(bytes()).ok();
    assert_eq!(vouched.as_ref().map(EraManifest::id), era().write(bytes()).ok().map(|era| era.id()));
    (vouched.map(|era| era.standing().entries), scratch.list().unwrap().is_empty())
}

#[test]
fn the_log_vouches_for_packs_in_any_causal_order_and_for_no_era_that_lacks_a_cause() {
    for has_floor in [false, true] {
        let mut aging = Aging::new();
        let old = tablet(9).patches("A", &[], 5);
        let old_pack = tablet(9).seal([old.clone()]);
        aging.admit(&old_pack);
        has_floor.then(|| aging.drop_all());
        let attest = |aging: &Aging, packs: &[&Pack]| {
            attest(aging, &Vec::from_iter((!has_floor).then_some(&old_pack).into_iter().chain(packs.iter().copied())))
        };

        let first = tablet(1).patches("A", &[old.last()], 40);
        let middle = first.entries().nth(7).unwrap().0;
        let (plan_id, plan) = plan("C1");
        let named = entry::Named { part: "A".into(), basis: [first.last()].into_iter().collect(), written: false };
        let [mut one, mut other] = [tablet(1), tablet(5)];
        let parent = one.seal([first.clone()]);
        let next_seal = one.seal([tablet(1).patches("B", &[], 1)]);
        let child = tablet(2).seal([tablet(2).patches("A", &[first.last()], 2)]);
        let middle_child = tablet(3).seal([tablet(3).patches("A", &[middle], 2)]);
        let beside = other.seal([tablet(5).patches("A", &[old.last()], 3)]);
        let plan = unsealed([plan]);
        let citing = plant(1).seal([plant(1).order("k1", "C", &[], Some(plan_id), Vec::new())]);
        let naming = plant(2).seal([plant(2).order("k2", "D", &[], None, vec![named])]);
        let logged = [&parent, &next_seal, &child, &middle_child, &beside, &plan, &citing, &naming];
        logged.into_iter().for_each(|pack| aging.admit(pack));

        assert_eq!(attest(&aging, &logged), (Some(57), true));
        let reordered = [&plan, &naming, &beside, &citing, &parent, &middle_child, &child, &next_seal];
        assert_eq!(attest(&aging, &reordered), (Some(57), true));
        assert_eq!(attest(&aging, &[&beside]), (Some(8), true));
        let false_ones: [&[&Pack]; 10] = [
            &[&child],
            &[&child, &parent],
            &[&middle_child],
            &[&middle_child, &parent],
            &[&next_seal],
            &[&next_seal, &parent],
            &[&citing],
            &[&citing, &plan],
            &[&naming],
            &[&beside, &child],
        ];
        false_ones.into_iter().for_each(|packs| assert_eq!(attest(&aging, packs).0, None));

        let signature = &beside.seal().unwrap().signature;
        let mut forged = beside.bytes().to_vec();
        let at = forged.windows(64).position(|it| it == signature).unwrap();
        forged[at] ^= 1;
        let forged = Pack::parse(forged.into(), root().fleet()).unwrap();
        assert_eq!((forged.tip(), attest(&aging, &[&forged]).0), (beside.tip(), None));
        let unheld = other.seal([tablet(5).patches("E", &[], 1)]);
        assert_eq!(attest(&aging, &[&beside, &unheld]), (Some(9), false));
    }
}

#[test]
fn a_cause_at_a_height_that_another_run_spans_is_found_in_the_right_one() {
    for is_dropped in [false, true] {
        let mut aging = Aging::with(Options { archive_disk_bytes: 1 << 20, ..options() });
        let [old, beside] = [9, 1].map(|writer| tablet(writer).patches("A", &[], 20));
        let on = |writer, run: &Run, index| {
            tablet(writer).seal([tablet(writer).patches("A", &[run.entries().nth(index).unwrap().0], 1)])
        };
        let (on_old, on_beside, long) = (on(2, &old, 7), on(3, &beside, 7), tablet(4).patches("A", &[], 30));
        let (on_end, [old, beside, long]) =
            (on(5, &old, 19), [(9, old), (1, beside), (4, long)].map(|(writer, run)| tablet(writer).seal([run])));
        aging.admit(&old);
        is_dropped.then(|| aging.drop_all());
        [&beside, &long, &on_old, &on_beside, &on_end].into_iter().for_each(|pack| aging.admit(pack));
        let attest = |packs: &[&Pack]| {
            attest(&aging, &Vec::from_iter((!is_dropped).then_some(&old).into_iter().chain(packs.iter().copied())))
        };
        assert_eq!(attest(&[&on_old, &on_end, &beside, &on_beside, &long]), (Some(73), true));
        assert_eq!(attest(&[&long, &on_beside, &beside]).0, None);
        assert_eq!(attest(&[&on_beside]).0, None);
    }
}

#[test]
fn entries_that_a_writer_seals_twice_count_once_whether_the_first_copy_is_logged_or_dropped() {
    for (is_dropped, starts_again) in [(false, false), (true, false), (true, true)] {
        let (mut aging, mut writer) = (Aging::new(), tablet(1));
        let run = writer.patches("A", &[], 9);
        let packs = [writer.seal([run.prefix(4).unwrap()]), writer.seal([run])];
        aging.admit(&packs[0]);
        is_dropped.then(|| aging.drop_all());
        aging.admit(&packs[1]);
        let later = writer.seal([tablet(1).patches("B", &[], 1)]);
        if starts_again {
            drop(std::mem::replace(&mut aging.store, fresh().1));
            aging.store = open(&aging.disk);
        }
        aging.admit(&later);
        let packs = Vec::from_iter(packs.iter().skip(is_dropped.into()).chain([&later]));
        assert_eq!(attest(&aging, &packs), (Some(10), false));
    }
}
