use super::*;
use twinlaw_history::{SealId, SealNumber};

const LINK: LinkId = LinkId(1);
const OTHER: WriterId = WriterId([9; 32]);

struct Plant {
    arrears: Arrears,
    tips: BTreeMap<WriterId, Vec<Tip>>,
}

fn tip(number: u64, branch: u8) -> Tip {
    Tip { number: SealNumber(number), id: SealId([branch; 32]) }
}

impl Plant {
    fn linked(now_ms: u64) -> Plant {
        let mut arrears = Arrears::new(std::iter::empty(), 0, std::iter::empty(), now_ms);
        arrears.on_link_up(LINK, OTHER, now_ms);
        Plant { arrears, tips: BTreeMap::new() }
    }

    fn admit(&mut self, writer: u8, tip: Tip, now_ms: u64) {
        let tips = self.tips.entry(WriterId([writer; 32])).or_default();
        tips.retain(|other| other.id != tip.id);
        tips.push(tip);
        self.arrears.on_commit([(WriterId([writer; 32]), tip)].into_iter(), 10, now_ms);
    }

    /// Sends its tallies and takes the answers. Returns the age and the entries of what the other then lacks.
    fn ask(&mut self, other: &mut Plant, now_ms: u64) -> Option<(u64, u64)> {
        for (_, word) in self.arrears.take_tallies(|writer| self.tips[&writer].clone(), 0, now_ms) {
            let Word::Tally(tally) = word else { panic!("{word:?}") };
            other.arrears.on_tally(LINK, tally).unwrap();
        }
        for (_, word) in other.arrears.take_confirmations(|(writer, tip)| other.tips[&writer].contains(&tip)) {
            let Word::Confirm(tallies) = word else { panic!("{word:?}") };
            self.arrears.on_confirmed(LINK, tallies);
        }
        self.lack(now_ms)
    }

    fn lack(&self, now_ms: u64) -> Option<(u64, u64)> {
        self.arrears.lack(OTHER, now_ms).map(|lack| (lack.age_ms, lack.entries))
    }
}

fn pair() -> (Plant, Plant) {
    let (mut here, mut there) = (Plant::linked(0), Plant::linked(0));
    assert_eq!(here.ask(&mut there, 0), None);
    (here, there)
}

#[test]
fn a_plant_is_as_far_behind_as_the_oldest_history_that_it_lacks() {
    let (mut here, mut there) = pair();
    for (writer, now_ms) in [(1, 1_000), (2, 2_000), (3, 3_000)] {
        here.admit(writer, tip(1, 0), now_ms);
        here.ask(&mut there, now_ms);
    }
    for (writer, lack) in [(3, Some((9_000, 30))), (1, Some((8_000, 20))), (2, None)] {
        there.admit(writer, tip(1, 0), 10_000);
        assert_eq!(here.ask(&mut there, 10_000), lack);
    }
}

#[test]
fn a_plant_that_left_level_falls_behind_with_the_next_history_and_must_show_all_of_it_again() {
    let (mut here, mut there) = pair();
    [&mut here, &mut there].into_iter().for_each(|plant| plant.admit(1, tip(1, 0), 0));
    here.ask(&mut there, 0);
    here.arrears.on_link_down(LINK);
    assert_eq!(here.lack(5_000), None);
    here.admit(2, tip(1, 0), 6_000);
    assert_eq!(here.ask(&mut there, 9_000), Some((3_000, 10)));
    let mut wiped = Plant::linked(9_000);
    here.arrears.on_link_up(LINK, OTHER, 9_000);
    for (writer, lack) in [(2, Some((4_000, 10))), (1, None)] {
        wiped.admit(writer, tip(1, 0), 10_000);
        assert_eq!(here.ask(&mut wiped, 10_000), lack);
    }
}

#[test]
fn a_longer_branch_does_not_stand_for_another() {
    let (mut here, mut there) = pair();
    [&mut here, &mut there].into_iter().for_each(|plant| plant.admit(1, tip(9, 0), 0));
    here.admit(1, tip(2, 1), 0);
    assert_eq!(here.ask(&mut there, 50), Some((50, 20)));
    there.admit(1, tip(2, 1), 60);
    assert_eq!(here.ask(&mut there, 60), None);
}

#[test]
fn a_plant_that_is_long_behind_is_sent_a_bounded_number_of_tallies_and_still_becomes_level() {
    let (mut here, mut there) = pair();
    for number in 1..=2_000 {
        here.admit(1, tip(number, 0), number);
        here.ask(&mut there, number);
    }
    assert_eq!(there.arrears.peers[&LINK].awaited.len(), UNCONFIRMED_MAX);
    there.admit(1, tip(1_999, 0), 2_000);
    assert!(here.ask(&mut there, 2_000).and(here.ask(&mut there, 2_000)).is_some());
    there.admit(1, tip(2_000, 0), 2_000);
    assert_eq!(here.ask(&mut there, 2_000), None);
}
