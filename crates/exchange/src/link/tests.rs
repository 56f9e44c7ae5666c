use super::*;
use twinlaw_history::{Identity, SecretKey};

fn link() -> Link {
    Link::new(Identity::found(SecretKey::from_seed([0; 32])).enrolment().clone(), Ends::default(), None, None, 0)
}

#[test]
fn messages_wait_in_order_until_this_node_can_speak_and_only_so_many_do() {
    let mut link = link();
    assert!(matches!(link.hold_if_early(Message::Confirm(0), true), Ok(Some(_))));
    assert!(matches!(link.hold_if_early(Message::Confirm(1), false), Ok(None)));
    assert!(matches!(link.hold_if_early(Message::Confirm(2), true), Ok(None)));
    assert!(matches!(link.take_early()[..], [Message::Confirm(1), Message::Confirm(2)]));
    let held = (0..1_000).take_while(|_| link.hold_if_early(Message::Vouches, false).is_ok());
    assert_eq!(held.count(), EARLY_MESSAGES_MAX);
}

#[test]
fn only_bulk_may_overtake_the_peers_hello() {
    let mut link = Link { spoke: true, ..link() };
    assert!(matches!(link.hold_if_early(Message::Resumed(1), true), Ok(None)));
    assert!(matches!(link.hold_if_early(Message::Vouches, true), Ok(Some(_))));
    link.bytes_received = EARLY_BYTES_MAX + 1;
    assert!(link.hold_if_early(Message::Resumed(1), true).is_err());
}
