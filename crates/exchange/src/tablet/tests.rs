use super::*;
use crate::level::FIRST_TIP;
use crate::wiring::bench::Bench;
use std::sync::atomic::Ordering::Relaxed;
use twinlaw_history::{Role, SealNumber, Tip, WriterId};

fn tablet_with_patches() -> (Bench, Sealer) {
    let bench = Bench::new(Role::Tablet);
    bench.host.has_patches.store(true, Relaxed);
    (bench, Sealer::default())
}

#[test]
fn a_link_that_opens_during_a_seal_waits_for_the_next_unless_sealing_fails() {
    for has_worked in [true, false] {
        let (mut bench, mut sealer) = tablet_with_patches();
        sealer.hurry(bench.node());
        assert!(sealer.begin_if_due(bench.node()) && sealer.is_owed());
        sealer.hurry(bench.node());
        assert!(!sealer.begin_if_due(bench.node()));
        sealer.on_sealed(bench.node(), has_worked);
        assert_eq!((sealer.is_owed(), sealer.begin_if_due(bench.node())), (has_worked, has_worked));
        sealer.on_sealed(bench.node(), true);
        assert!(!sealer.is_owed());
    }
}

#[test]
fn only_a_connected_tablet_seals_unasked_and_it_rests_in_between() {
    let (mut bench, mut sealer) = tablet_with_patches();
    assert!(!sealer.begin_if_due(bench.node()));
    bench.link(Role::Plant);
    assert!(sealer.begin_if_due(bench.node()) && !sealer.is_owed());
    sealer.on_sealed(bench.node(), true);
    assert!(!sealer.begin_if_due(bench.node()));
    bench.pass(crate::Tuning::default().seal_gap_ms);
    assert!(sealer.begin_if_due(bench.node()));
}

#[test]
fn offers_of_what_is_carried_thin_out_until_something_happens() {
    let (mut bench, gap_ms) = (Bench::new(Role::Tablet), crate::Tuning::default().offer_again_ms);
    bench.link(Role::Plant);
    let mut offered = Vec::new();
    for round in 1..=52 {
        bench.pass(gap_ms);
        bench.with(|carrier: &mut Carrier, node| {
            if round == 50 {
                carrier.on_news();
            }
            carrier.sweep(node, || {
                vec![crate::message::hand(WriterId::default(), Tip { number: SealNumber(1), ..FIRST_TIP })]
            });
        });
        offered.extend(bench.sent().iter().map(|_| round));
    }
    assert_eq!(offered, [1, 3, 7, 15, 31, 47, 50, 52]);
}

#[test]
fn the_fourth_releases_marks_also_rest_on_an_unknown_plant() {
    use twinlaw_history::cbor::Codec;
    let (mut bench, [me, plant]) = (Bench::new(Role::Tablet), [1, 2].map(|byte| WriterId([byte; 32])));
    let note = [&b"\x85\x80\x80\x80\x00"[..], &vec![(me, plant)].to_cbor()].concat();
    let marks = marks::Marks::load(Some(&note), me, &bench.node().snapshot(), &Default::default());
    assert_eq!(marks.answered_by, [(me, me), (me, plant)].into());
}
