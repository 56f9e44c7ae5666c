use super::*;

const LINK: LinkId = LinkId(1);
const PEER: WriterId = WriterId([1; 32]);
const TOKEN: Token = Token { watch: 1, position: 1 };

fn list(parts: &str) -> Arc<WorkList> {
    Arc::new(WorkList::Parts(parts.chars().map(String::from).collect()))
}

/// What a whole fetch states, and its sequel.
fn fetch(follower: &mut Follower, list: &Arc<WorkList>, is_early: bool, ending: Ending) -> (String, Sequel) {
    let request = follower.begin(LINK, PEER, list, is_early, 0).unwrap();
    assert!(follower.begin(LinkId(3), PEER, list, false, 0).is_none(), "one fetch a peer at a time");
    let lanes: Vec<_> = request.lanes.iter().map(|(part, change)| format!("{part} {change:?}")).collect();
    (lanes.join(", "), follower.end(LINK, PEER, ending, None).unwrap())
}

fn carry(follower: &mut Follower, parts: &str) {
    follower.unread.add((PEER, Hash::default()), parts.chars().map(String::from).collect());
    follower.unread.want(LINK, PEER);
}

#[test]
fn a_carried_lane_is_asked_for_though_it_has_just_left_the_list() {
    let mut follower = Follower::default();
    fetch(&mut follower, &list("AB"), false, Ending::Level(TOKEN));
    carry(&mut follower, "AC");
    assert_eq!(fetch(&mut follower, &list("B"), false, Ending::Level(TOKEN)).0, "A Dropped, A Once, C Once");
}

#[test]
fn a_peer_is_told_only_what_it_does_not_know() {
    let (mut follower, level, second) = (Follower::default(), || Ending::Level(TOKEN), list("BC"));
    assert_eq!(fetch(&mut follower, &list("AB"), false, level()), ("A Added, B Added".into(), Sequel::Nothing));
    follower.mark(None, || ["B"].into_iter());
    assert_eq!(fetch(&mut follower, &second, true, level()), ("A Dropped, B Moved, C Added".into(), Sequel::Restate));
    let cut = Problem::Unreachable("cut".into());
    assert_eq!(
        fetch(&mut follower, &second, false, Ending::Failed(cut.clone())),
        ("B Moved".into(), Sequel::Failed(cut))
    );
    assert_eq!(fetch(&mut follower, &second, false, Ending::Forgotten), ("B Moved".into(), Sequel::AskAgain));
    assert_eq!(fetch(&mut follower, &second, false, level()), ("B Added, C Added".into(), Sequel::Nothing));
    assert_eq!(fetch(&mut follower, &second, false, level()), (String::new(), Sequel::Nothing));
}

#[test]
fn lanes_that_another_peer_brings_during_a_fetch_are_stated_and_its_own_are_not() {
    let (mut follower, list, [own, other]) = (Follower::default(), list("AB"), [Hash([1; 32]), Hash([2; 32])]);
    follower.begin(LINK, PEER, &list, false, 0);
    follower.mark(Some(own), || ["A"].into_iter());
    follower.mark(Some(other), || ["B"].into_iter());
    follower.end(LINK, PEER, Ending::Level(TOKEN), Some(own));
    assert!(follower.has_news_for(PEER));
    assert_eq!(fetch(&mut follower, &list, false, Ending::Level(TOKEN)).0, "B Moved");
    assert!(!follower.has_news_for(PEER));
}

#[test]
fn a_locator_is_stated_again_only_while_its_lane_has_not_moved() {
    let (mut follower, list) = (Follower::default(), list("ABCD"));
    fetch(&mut follower, &list, false, Ending::Level(TOKEN));
    follower.mark(None, || ["A", "B", "C", "D"].into_iter());
    let lanes = follower.begin(LINK, PEER, &list, true, 0).unwrap().lanes;
    follower.mark(None, || ["A"].into_iter());
    let stated =
        lanes.into_iter().map(|(part, change)| crate::watch::message::Stated { part, change, held: Vec::new() });
    follower.on_stated(PEER, &[Page(stated.collect())]);
    follower.mark(Some(Hash([2; 32])), || ["B"].into_iter());
    follower.end(LINK, PEER, Ending::Level(TOKEN), None);
    follower.mark(Some(Hash([3; 32])), || ["C"].into_iter());
    assert_eq!(Vec::from_iter(follower.begin(LINK, PEER, &list, false, 0).unwrap().stated.into_keys()), ["D"]);
}

#[test]
fn a_digest_covers_the_list_and_the_carried_lanes_whatever_is_stated() {
    let mut follower = Follower::default();
    let mut digest = |parts: &str, carried: &str| {
        carry(&mut follower, carried);
        let request = follower.begin(LINK, PEER, &list(parts), false, 0).unwrap();
        follower.end(LINK, PEER, Ending::Level(TOKEN), None);
        request.digest
    };
    let [first, same, other, carrying] = [("AB", ""), ("AB", ""), ("AC", ""), ("AB", "X")].map(|(a, b)| digest(a, b));
    assert!(first == same && first != other && first != carrying);
}
