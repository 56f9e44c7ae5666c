use super::*;
use crate::LinkId;
use crate::level::FIRST_TIP;
use crate::message::{ChainTip, Message, Span};
use crate::wiring::bench::Bench;
use twinlaw_history::{Prefix, Role, WriterId};

fn tip(writer: u8) -> ChainTip {
    (WriterId([writer; 32]), FIRST_TIP)
}

fn idle<T>(call: impl FnOnce(Pressure<'_>) -> T) -> T {
    call(Pressure { holders: &Default::default(), intake: &Default::default(), rests: &Default::default() })
}

/// The links and writers of the pulls that start. Each transfer has its writer's number.
fn start_pulls(fetch: &mut Fetch, bench: &mut Bench) -> Vec<(LinkId, u8)> {
    let mut started = Vec::new();
    fetch.wants.stir();
    idle(|pressure| {
        fetch.start_pulls(bench.node(), pressure, |_, link, writer, _, _| {
            started.push((link, writer.0[0]));
            writer.0[0].into()
        })
    });
    started
}

#[test]
fn one_tablet_cannot_take_all_the_places_for_hand_overs() {
    let (mut bench, mut fetch, holders) = (Bench::new(Role::Plant), Fetch::default(), Holders::default());
    let [busy, other] = [(); 2].map(|()| bench.link(Role::Tablet));
    (0..40).for_each(|writer| fetch.want(bench.node(), &holders, busy, tip(writer), Haste::Handed, None));
    fetch.want(bench.node(), &holders, other, tip(99), Haste::Handed, None);
    let mut started = start_pulls(&mut fetch, &mut bench);
    bench.pass(100);
    started.extend(start_pulls(&mut fetch, &mut bench));
    assert_eq!((started.len(), started.last()), (load::PER_TABLET_MAX + 1, Some(&(other, 99))));
}

#[test]
fn a_suffix_that_was_only_heard_of_waits_for_its_route_and_is_then_pulled_once() {
    let (mut bench, mut fetch, holders) = (Bench::new(Role::Plant), Fetch::default(), Holders::default());
    let links = [(); 2].map(|()| bench.link(Role::Plant));
    links.into_iter().for_each(|link| fetch.want(bench.node(), &holders, link, tip(1), Haste::Spare, None));
    assert_eq!(start_pulls(&mut fetch, &mut bench), []);
    bench.pass(crate::Tuning::default().spare_ms);
    assert_eq!(start_pulls(&mut fetch, &mut bench), [(links[0], 1)]);
    assert_eq!(start_pulls(&mut fetch, &mut bench), []);
}

#[test]
fn a_stream_that_brings_nothing_leads_to_three_more_comparisons_and_then_fails() {
    let (mut bench, mut fetch) = (Bench::new(Role::Plant), Fetch::default());
    let link = bench.link(Role::Tablet);
    fetch.on_shown(bench.node(), link, tip(1), true);
    for round in 0..4 {
        let Next::Stream { tips, everything, .. } = idle(|it| fetch.next_stream(bench.node(), it, link, None)) else {
            panic!()
        };
        assert!(matches!(idle(|it| fetch.next_stream(bench.node(), it, link, None)), Next::Wait));
        match (fetch.on_streamed(bench.node(), link, &tips, everything, false), &bench.sent()[..]) {
            (Streamed::Short, [(_, Message::Compare { .. })]) => assert!(round < 3),
            (Streamed::GivenUp(failed), []) => assert_eq!((round, failed), (3, [tip(1)].into())),
            _ => panic!(),
        }
        bench.node().opening_mut(link).unwrap().comparing = false;
    }
}

#[test]
fn a_plant_has_not_caught_up_while_any_of_a_whole_fleets_tips_is_unadmitted() {
    let writer = |index: u64| WriterId(twinlaw_history::Domain::Key.hash(&index.to_be_bytes()));
    let mut behind = Behind::default();
    (0..7_000).for_each(|index| behind.unadmitted(writer(index), FIRST_TIP, true));
    behind.forget_admitted(|(of, _)| of != writer(6_999));
    assert!(!behind.is_admitted() && behind.has_unadmitted(writer(6_999)) && !behind.has_unadmitted(writer(0)));
}

#[test]
fn a_plant_that_is_short_of_time_for_orders_spaces_its_shifts_and_takes_the_awaited_first() {
    let (mut bench, mut fetch, holders) = (Bench::new(Role::Plant), Fetch::default(), Holders::default());
    let (link, waybill) = (bench.link(Role::Plant), Some(Default::default()));
    (0..9).for_each(|writer| fetch.want(bench.node(), &holders, link, tip(writer), Haste::Routed, waybill));
    fetch.want(bench.node(), &holders, link, tip(9), Haste::Awaited, waybill);
    fetch.spacing.ms_per_mib = 32 * 40;
    bench.pass(100);
    assert_eq!(start_pulls(&mut fetch, &mut bench), [(link, 9), (link, 0), (link, 1)]);
    bench.pass(40);
    assert_eq!(start_pulls(&mut fetch, &mut bench), [(link, 2)]);
    fetch.spacing.ms_per_mib = 0;
    bench.pass(40);
    assert_eq!(start_pulls(&mut fetch, &mut bench).len(), 6);
}

#[test]
fn a_plant_that_lags_probes_no_link_during_a_comparison_nor_for_a_while_after_a_large_one() {
    let (mut bench, mut fetch) = (Bench::new(Role::Plant), Fetch { lagging_until_ms: u64::MAX, ..Fetch::default() });
    let link = bench.link(Role::Plant);
    // Each look is a whole gap between probes after the last.
    let probes = |fetch: &mut Fetch, bench: &mut Bench, looks| {
        for _ in 0..looks {
            bench.pass(crate::Tuning::default().probe_ms);
            fetch.probe_if_due(bench.node(), &Holders::default());
        }
        bench.sent().iter().filter(|(_, message)| matches!(message, Message::Probe(_))).count()
    };
    assert_eq!(probes(&mut fetch, &mut bench, 3), 3);
    let hashes = Span::Hashes { prefix: Prefix::default(), children: Box::new([1; 256]) };
    assert!(matches!(fetch.on_compare(bench.node(), link, true, vec![hashes]), Ok((_, false))));
    assert_eq!(probes(&mut fetch, &mut bench, 10), 0);
    let tips = Span::Tips { prefix: Prefix::default(), tips: vec![tip(1); 14_000], ask: false };
    assert!(matches!(fetch.on_compare(bench.node(), link, true, vec![tips]), Ok((_, true))));
    assert_eq!([2, 2].map(|looks| probes(&mut fetch, &mut bench, looks)), [0, 2]);
}
