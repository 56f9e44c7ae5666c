use super::relay::Cargo;
use super::sites::Tree;
use super::*;
use crate::fetch::Haste;
use crate::level::FIRST_TIP;
use crate::message::Message;
use crate::wiring::bench::Bench;
use bytes::Bytes;
use twinlaw_history::WriterId;

const TIP: ChainTip = (WriterId([1; 32]), FIRST_TIP);

#[test]
fn a_plant_that_must_pass_a_suffix_on_fetches_it_first_and_sends_nothing_until_then() {
    let mut bench = Bench::new(Role::Plant);
    let (link, mut spread) = (bench.link(Role::Plant), Spread::new(bench.node()));
    for (targets, expected) in [(vec![], Haste::Routed), (vec![7], Haste::Duty)] {
        let routed = spread.on_route(
            bench.node(),
            link,
            Route { tip: TIP, from: 0, targets, waybill: Waybill::default(), suffix: None },
        );
        assert!(matches!(routed, Some(Routed::Fetch(from, haste)) if (from, haste) == (link, expected)));
    }
    assert!(bench.sent().is_empty());
    spread.advance(bench.node(), &Default::default());
    assert_eq!(spread.duties[&TIP].targets, [7]);
    bench.pass(crate::Tuning::default().spreading_look_ms);
    spread.advance(bench.node(), &Default::default());
    assert!(spread.duties.is_empty(), "nothing is fetching it");
    spread.on_greeted(bench.node(), link);
    assert!(matches!(bench.sent()[..], [(_, Message::Place(_))]));
}

#[test]
fn a_relayed_tick_is_delivered_once_and_not_to_a_keeper_that_was_sent_it_directly() {
    let mut bench = Bench::new(Role::Plant);
    let (link, mut spread, own) = (bench.link(Role::Plant), Spread::new(bench.node()), bench.node().start());
    let (mut sender, tree) = (Relay::new(5), Tree { children: vec![link], ..Tree::default() });
    for (byte, keepers) in [(1, vec![]), (2, vec![own])] {
        sender.publish(&tree, Cargo::Suffix { keepers, asked: vec![], bytes: Bytes::from(vec![byte]) }, 0);
    }
    let [(_, Message::Relayed { bundle, .. })] = &sender.take_for(&[link])[..] else { panic!("one message is due") };
    let (parcels, mut delivered) = ([&bundle.parcels[..]; 2].concat(), Vec::new());
    spread.on_relayed(bench.node(), link, false, parcels, |relayed| match relayed {
        Relayed::Suffix { pushed, .. } => delivered.extend(pushed.bytes),
        Relayed::Hurry(_) => panic!("no hurry was relayed"),
    });
    assert_eq!(delivered, [1]);
}
