use super::*;
use crate::wiring::bench::Bench;
use crate::{LinkId, Problem};
use std::sync::mpsc;
use twinlaw_history::{Role, WriterId};

fn tip(number: u64) -> crate::message::ChainTip {
    (WriterId::default(), Tip { number: SealNumber(number), ..FIRST_TIP })
}

#[test]
fn a_tip_is_owed_once_and_a_peer_can_hand_over_only_so_many() {
    let (mut bench, mut owed) = (Bench::new(Role::Plant), Owed::default());
    let (link, node) = (bench.link(Role::Tablet), bench.node());
    [false, true, false].into_iter().for_each(|asked| owed.add(node, link, tip(1), asked).unwrap());
    assert_eq!(node.links()[&link].opening.owed, 1);
    assert_eq!([(); 2].map(|()| owed.remove(node, link, tip(1))), [Some(true), None]);
    let taken = (0..100_000).take_while(|number| owed.add(node, link, tip(*number), true).is_ok()).count();
    assert!((owed::HANDED_MAX..owed::HANDED_MAX + 256).contains(&taken), "{taken}");
}

#[test]
fn a_postponed_outcome_waits_for_its_link_and_for_a_while_for_a_retry() {
    let (mut owed, link) = (Owed::default(), LinkId(2));
    owed.postpone(link, tip(1), true, 0);
    assert_eq!(owed.take_postponed(link, true, |_| false, 60_000), None);
    assert_eq!(owed.take_postponed(link, false, |_| true, 61_000), None);
    assert_eq!(owed.take_postponed(link, false, |_| true, 70_000), Some([(tip(1), true)].into()));
    assert!(!owed.has_postponed(link));
}

#[test]
fn a_sync_tries_each_address_in_turn_and_names_every_failure() {
    let (mut bench, mut syncs, (sender, answers)) = (Bench::new(Role::Tablet), Syncs::default(), mpsc::channel());
    let addresses = vec!["a:1".to_owned(), "b:1".to_owned()];
    assert!(syncs.begin(bench.node(), addresses, None, Box::new(move |answer| sender.send(answer).unwrap())));
    for link in [1, 3] {
        let (sync, problem) = syncs.on_failed(LinkId(link), "no").unwrap();
        syncs.answer(bench.node(), sync, Err(problem));
    }
    assert_eq!(answers.try_recv(), Ok(Err(Problem::Unreachable("a:1: no; b:1: no".to_owned()))));
    let begun = (0..100).filter(|_| syncs.begin(bench.node(), vec![String::new()], None, Box::new(drop)));
    assert_eq!(begun.count(), syncs::SYNCS_MAX);
}

#[test]
fn a_peers_level_counts_only_while_it_stands_whichever_word_comes_first() {
    let mut opening = Opening::default();
    opening.forget_peer_level();
    opening.on_peer_level(0, None);
    opening.level_sent = true;
    assert!(!opening.take_level());
    opening.on_peer_level(0, None);
    assert_eq!([(); 2].map(|()| opening.take_level()), [true, false]);
}
