use super::*;
use crate::level::FIRST_TIP;
use crate::message::Message;
use crate::wiring::bench::Bench;
use twinlaw_history::{Role, SealNumber};

#[test]
fn a_plant_is_told_of_a_missing_pack_one_question_at_a_time_and_a_tablet_may_not_ask() {
    let mut bench = Bench::new(Role::Plant);
    let [plant, tablet] = [Role::Plant, Role::Tablet].map(|role| bench.link(role));
    let (writer, tip) = (WriterId::default(), Tip { number: SealNumber(1), ..FIRST_TIP });
    let question = Talk::Ask(vec![(writer, Missing::Seal { writer, tip })]);
    for _ in 0..2 {
        let mut ask = |link| bench.with(|held: &mut Held, node| held.on_talk(node, link, question.clone())).is_ok();
        assert_eq!([plant, plant, tablet].map(&mut ask), [true, false, false]);
        let [(to, Message::Held(Talk::Denied(denied, tips)))] = &bench.sent()[..] else { panic!("one answer is sent") };
        assert_eq!((*to, &denied[..], &tips[..]), (plant, &[true][..], &[][..]));
    }
}

#[test]
fn a_tablet_with_no_loose_heads_states_nothing_and_lets_its_exchange_end() {
    let mut bench = Bench::new(Role::Tablet);
    let link = bench.link(Role::Plant);
    assert!(bench.with(|held: &mut Held, node| held.state_heads(node, link) && held.state_heads(node, link)));
    assert_eq!((bench.run_jobs(), bench.sent().len()), (1, 0));
    assert!(!bench.with(|held: &mut Held, node| held.state_heads(node, link)));
}
