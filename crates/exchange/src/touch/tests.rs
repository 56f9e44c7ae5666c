use super::*;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Domain, Hash, SealId, SealNumber, Tip, WriterId};

const ROUND_MS: u64 = 1_500;
/// The start of the plant that passes letters on.
const HUB: u64 = 7;

/// One plant's share of the part, and the ticks that it holds.
struct Plant {
    touch: Touch,
    ticks: Ticks,
}

#[derive(Default)]
struct Ticks {
    admitted: BTreeMap<WriterId, Vec<Tip>>,
    unadmitted: BTreeMap<WriterId, Vec<Tip>>,
    bundles: Vec<Hash>,
}

impl Holdings for Ticks {
    fn admitted_tips(&self, writer: WriterId) -> Vec<Tip> {
        self.admitted[&writer].last().copied().into_iter().collect()
    }

    fn has_admitted(&self, writer: WriterId, tip: Tip) -> bool {
        self.admitted.get(&writer).is_some_and(|tips| tips.contains(&tip))
    }

    fn shelved(&self) -> Vec<Span> {
        let span = |(writer, tips): (&WriterId, &Vec<Tip>)| Span {
            after: tips[0].number.0 - 1,
            ..Span::through(*writer, tips[tips.len() - 1])
        };
        self.unadmitted.iter().map(span).collect()
    }

    fn waiting(&self, writer: WriterId, number: SealNumber) -> Vec<Tip> {
        self.unadmitted.get(&writer).into_iter().flatten().copied().filter(|tip| tip.number == number).collect()
    }

    fn has_all(&self, Span { writer, after, last }: Span) -> bool {
        let all = || [&self.admitted, &self.unadmitted].into_iter().filter_map(|it| it.get(&writer)).flatten();
        all().any(|tip| *tip == last) && (after + 1..last.number.0).all(|it| all().any(|tip| tip.number.0 == it))
    }

    fn bundles(&self) -> Vec<Hash> {
        self.bundles.clone()
    }

    fn unlogged_order(&self, _: Hash, from: usize) -> Option<usize> {
        Some(from)
    }

    fn has_had(&self, bundle: Hash) -> bool {
        self.bundles.contains(&bundle)
    }
}

fn writer(index: u64) -> WriterId {
    WriterId(Domain::Key.hash(&index.to_be_bytes()))
}

fn tip(index: u64, number: u64, branch: u64) -> Tip {
    Tip { number: SealNumber(number), id: SealId(Domain::Key.hash(format!("{index} {number} {branch}").as_bytes())) }
}

impl Plant {
    /// It is linked to all others of a fleet of `size`, and has the first tick of each plant.
    fn new(size: u64) -> Plant {
        let mut plant = Plant { touch: Touch::new(writer(0), ROUND_MS), ticks: Ticks::default() };
        plant.touch.set_quorums(vec![Quorum::of((0..size).map(writer))], 0);
        (1..size).for_each(|index| plant.touch.on_link_up(LinkId(index), writer(index)));
        (0..size).for_each(|index| plant.admit(index, tip(index, 1, 0)));
        plant
    }

    fn admit(&mut self, index: u64, tip: Tip) {
        let tips = self.ticks.admitted.entry(writer(index)).or_default();
        self.touch.chains.on_admitted(writer(index), tip, tips.last().copied());
        tips.push(tip);
    }

    fn echo(&mut self, ask: Ask) -> Echo {
        self.echo_on(1, ask).unwrap().0
    }

    fn echo_on(&mut self, link: u64, ask: Ask) -> Option<(Echo, Way)> {
        self.touch.on_ask(LinkId(link), ask);
        let (_, echo, way) = self.touch.take_echoes(&self.ticks).pop()?;
        Some((Echo::from_cbor(&echo.to_cbor()).unwrap(), way))
    }

    /// One of two plants, which has heard the other at 0 ms and keeps a beat.
    fn on_a_beat(other: &mut Plant) -> Plant {
        let mut plant = Plant::new(2);
        plant.touch.set_next_beat(Some(0));
        plant.round(other, 1, 0);
        assert!(plant.is_in_touch(0));
        plant
    }

    fn ask(&mut self, now_ms: u64) -> Ask {
        let (link, mut ask) = self.touch.advance(&self.ticks, now_ms)[0];
        if ask.by_letter {
            ask.track.cross(HUB, link);
        }
        ask
    }

    /// Lets `other` answer for the first `answering` links, and returns how many were asked.
    fn round(&mut self, other: &mut Plant, answering: u64, now_ms: u64) -> usize {
        let asks = self.touch.advance(&self.ticks, now_ms);
        for (link, ask) in asks.iter().filter(|(link, _)| link.0 <= answering) {
            self.touch.on_echo(*link, other.echo(*ask), now_ms);
        }
        asks.len()
    }

    fn is_in_touch(&mut self, now_ms: u64) -> bool {
        self.touch.look_at_echoes(&self.ticks, now_ms);
        now_ms < self.touch.until_ms()
    }
}

#[test]
fn over_half_of_the_plants_with_this_one_are_enough_for_five_seconds() {
    for (size, needed) in [(1, 0), (2, 1), (3, 1), (4, 2), (5, 2), (6, 3), (40, 20)] {
        for answering in 0..size {
            let mut plant = Plant::new(size);
            plant.round(&mut Plant::new(size), answering, 100);
            assert_eq!(plant.is_in_touch(5_099), answering >= needed, "{answering} of {size}");
            assert_eq!(plant.touch.unheard(5_099).len() as u64, size - 1 - answering);
            assert_eq!(plant.is_in_touch(5_100), needed == 0);
        }
    }
}

#[test]
fn an_echo_counts_from_when_it_was_asked_for_and_not_from_when_it_came() {
    let (mut plant, mut other) = (Plant::new(3), Plant::new(3));
    let (link, ask) = plant.touch.advance(&plant.ticks, 0)[0];
    plant.touch.on_echo(link, other.echo(ask), 6_000);
    assert!(!plant.is_in_touch(6_000));
    plant.touch.on_echo(link, other.echo(Ask { sent_ms: 5_999, ..ask }), 6_000);
    assert!(!plant.is_in_touch(6_000), "it never asked at that time");
}

#[test]
fn a_plant_is_heard_only_once_its_ticks_are_held_admitted_or_not() {
    let (mut plant, mut other) = (Plant::new(3), Plant::new(3));
    (2..=3).for_each(|number| other.admit(2, tip(2, number, 0)));
    other.ticks.unadmitted.insert(writer(1), vec![tip(1, 2, 0)]);
    plant.round(&mut other, 1, 0);
    plant.admit(2, tip(2, 2, 0));
    plant.ticks.unadmitted.insert(writer(2), vec![tip(2, 3, 0), tip(2, 4, 0)]);
    assert!(!plant.is_in_touch(10), "the other has shelved a tick that is missing here");
    plant.admit(1, tip(1, 2, 0));
    assert!(plant.is_in_touch(20));
    let lease = plant.touch.lease(20);
    assert_eq!(lease.admitted_elsewhere, [(writer(2), SealNumber(3))].into());
    assert!(lease.covers(20) && plant.touch.lease(6_000).admitted_elsewhere.is_empty());
    plant.touch.on_dropped(&[(writer(2), tip(2, 4, 0))], 25);
    assert!(plant.is_in_touch(25));
    plant.touch.on_dropped(&[(writer(2), tip(2, 3, 0))], 30);
    assert!(!plant.is_in_touch(30) && !lease.covers(20), "a tick that it relied on was dropped");
}

#[test]
fn shelves_that_end_with_the_same_tick_are_not_taken_for_equal() {
    let (mut plant, mut other) = (Plant::new(3), Plant::new(3));
    let shelf = |from| [(writer(7), (from..=9).map(|number| tip(7, number, 0)).collect())].into();
    (plant.ticks.unadmitted, other.ticks.unadmitted) = (shelf(6), shelf(5));
    plant.round(&mut other, 1, 0);
    assert!(!plant.is_in_touch(10));
    plant.ticks.unadmitted = shelf(5);
    assert!(plant.is_in_touch(20), "the ticks before the gap are on neither plant");
}

#[test]
fn an_echo_that_names_what_never_comes_holds_up_no_later_one() {
    let (mut plant, mut other) = (Plant::new(3), Plant::new(3));
    other.ticks.bundles.push(Hash([1; 32]));
    plant.round(&mut other, 1, 0);
    assert!(!plant.is_in_touch(10));
    other.ticks.bundles.clear();
    plant.round(&mut other, 1, ROUND_MS);
    assert!(plant.is_in_touch(ROUND_MS));
}

#[test]
fn equal_numbers_on_different_branches_or_chains_are_not_taken_for_equal_ticks() {
    for (ours, theirs) in [((2, tip(2, 2, 0)), (2, tip(2, 2, 1))), ((3, tip(3, 1, 0)), (4, tip(4, 1, 0)))] {
        let (mut plant, mut other) = (Plant::new(3), Plant::new(3));
        plant.admit(ours.0, ours.1);
        other.admit(theirs.0, theirs.1);
        for now_ms in [0, 10, 20] {
            plant.round(&mut other, 1, now_ms);
            assert!(!plant.is_in_touch(now_ms));
        }
        plant.admit(theirs.0, theirs.1);
        assert!(plant.is_in_touch(30));
    }
}

#[test]
fn two_hundred_plants_ask_little_more_than_half_with_small_echoes_and_all_once_that_fails() {
    let (mut plant, mut other) = (Plant::new(200), Plant::new(200));
    (0..200)
        .for_each(|index| [&mut plant, &mut other].into_iter().for_each(|it| it.admit(index, tip(index, 60_000, 0))));
    assert!(
        other
            .echo(Ask {
                sent_ms: 0,
                in_full: false,
                named: 0,
                by_letter: false,
                pass: Pass::default(),
                track: Track::default()
            })
            .to_cbor()
            .len()
            < 650
    );
    let asked = [(0, 199), (3_000, 199), (6_000, 199), (9_000, 0), (10_000, 0)].map(|(now_ms, answering)| {
        let asked = plant.round(&mut other, answering, now_ms);
        assert!(plant.is_in_touch(now_ms + 1));
        asked
    });
    assert_eq!(asked, [199, 113, 113, 113, 199]);
}

#[test]
fn a_wall_clock_that_jumps_ahead_voids_what_was_heard() {
    let mut plant = Plant::new(3);
    plant.round(&mut Plant::new(3), 1, 0);
    let at = |steady_ms, wall_ms| crate::Now { steady_ms, wall_ms };
    plant.touch.on_time(at(0, 0), at(1_000, 1_400));
    assert!(plant.is_in_touch(1_000));
    plant.touch.on_time(at(1_000, 1_400), at(1_010, 60_000));
    assert!(!plant.is_in_touch(1_010));
}

#[test]
fn letters_from_before_a_restore_of_the_askers_memory_count_for_nothing() {
    let mut other = Plant::new(2);
    let [mut plant, mut image] = [(); 2].map(|()| Plant::on_a_beat(&mut other));
    let old_ask = plant.ask(ROUND_MS);
    let (old_echo, way) = other.echo_on(1, old_ask).unwrap();
    assert_eq!(way, Way::Letter);

    // The image's link to the other plant is silent, and its link to the hub is new.
    assert_eq!(image.ask(ROUND_MS), old_ask);
    for (asker, link_at_hub, counts) in [(&mut plant, 1, true), (&mut image, 2, false)] {
        let mut echo = old_echo.clone();
        echo.track.cross(HUB, LinkId(link_at_hub));
        asker.touch.on_echo(LinkId(1), echo, ROUND_MS);
        assert!(asker.is_in_touch(ROUND_MS));
        assert_eq!(asker.touch.lease(ROUND_MS).is_newer_than(ROUND_MS - 1), counts);
    }
    assert_eq!(other.echo_on(2, old_ask), None, "an echo on a new link could bear a time that has yet to come");
}

#[test]
fn no_echo_overtakes_a_change_of_its_senders_roster() {
    let mut other = Plant::new(2);
    let (mut plant, mut now_ms) = (Plant::on_a_beat(&mut other), 0);
    for _ in 0..2 {
        other.touch.set_quorums(vec![Quorum::of((0..3).map(writer))], 0);
        for (expected, arrives) in [(Way::BehindRoster, false), (Way::BehindRoster, true), (Way::Letter, true)] {
            plant.touch.hear_after(now_ms);
            now_ms += 20;
            let (echo, way) = other.echo_on(1, plant.ask(now_ms)).unwrap();
            assert_eq!(way, expected);
            if arrives {
                plant.touch.on_echo(LinkId(1), Echo { track: Track::default(), ..echo }, now_ms);
            }
            assert!(plant.is_in_touch(now_ms));
        }
    }
}

#[test]
fn an_echo_from_before_a_change_in_who_counts_lets_no_release_through() {
    let (mut plant, mut other) = (Plant::new(5), Plant::new(5));
    plant.touch.hear_after(0);
    plant.round(&mut other, 1, 10);
    assert!(!plant.is_in_touch(10));
    plant.touch.set_quorums(vec![Quorum::of((0..3).map(writer))], 20);
    assert!(plant.is_in_touch(20) && !plant.touch.lease(20).is_newer_than(0));
    plant.round(&mut other, 1, 40);
    assert!(plant.is_in_touch(40) && plant.touch.lease(40).is_newer_than(0));
}
