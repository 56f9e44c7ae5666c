use super::*;

const NAMES: [&str; 4] = ["a", "b", "c", "d"];
const TURN_MS: u64 = 15_000;

fn start(index: usize) -> PlantStart {
    (WriterId([index as u8; 32]), Default::default())
}

/// Four plants with an era due, whose jobs never end unless they are called off.
struct Plants {
    turns: [Turns; 4],
    tasks: [Option<Task>; 4],
    now_ms: u64,
}

impl Plants {
    fn new() -> Plants {
        let mut plants = Plants { turns: Default::default(), tasks: [None; 4], now_ms: 0 };
        plants.turns.iter_mut().for_each(|it| it.words.own.is_able = true);
        plants
    }

    fn say(&mut self, from: usize) {
        for to in (0..4).filter(|to| *to != from) {
            let word = self.turns[from].words.own.clone();
            self.turns[to].hear(FleetId([0; 32]), start(from), word);
        }
    }

    /// Each says what is new. After so long, each looks, and those that are then writing are given.
    fn writers_after(&mut self, wait_ms: u64) -> Vec<usize> {
        for from in 0..4 {
            if self.turns[(from + 1) % 4].words.others.get(&start(from)) != Some(&self.turns[from].words.own) {
                self.say(from);
            }
        }
        self.now_ms += wait_ms;
        (0..4).for_each(|index| self.look(index));
        (0..4).filter(|index| self.tasks[*index].is_some()).collect()
    }

    fn facts(&self, index: usize) -> Facts<'static> {
        Facts {
            me: (start(index).0, NAMES[index]),
            fleet: Fleet { counted: NAMES.into(), has_several_sites: false, are_apart: &|_, _| false },
            in_reach: (0..4).filter(|it| *it != index).map(|it| (start(it), NAMES[it])).collect(),
            starting: Vec::new(),
            is_gone: &|_| false,
            floor: None,
            position: LogPosition(100),
            now_ms: self.now_ms,
            turn_ms: TURN_MS,
        }
    }

    fn look(&mut self, index: usize) {
        let facts = self.facts(index);
        let (turns, task) = (&mut self.turns[index], &mut self.tasks[index]);
        turns.count(&facts);
        if task.take_if(|task| !turns.needs(*task, None)).is_some() {
            turns.on_unfinished(facts.position);
        }
        *task = task.or_else(|| turns.next(&facts, Some(LogPosition(0))));
    }
}

#[test]
fn plants_that_become_busy_one_after_another_do_not_all_write() {
    let mut plants = Plants::new();
    for busy in 0..4 {
        assert_eq!(plants.writers_after(500), [0]);
        plants.turns[busy].words.own.load = 5;
    }
}

#[test]
fn a_slow_writer_keeps_its_turn_and_a_stuck_one_gives_way_to_one_other() {
    let mut plants = Plants::new();
    for _ in 0..100 {
        assert_eq!(plants.writers_after(TURN_MS / 3), [0]);
        plants.say(0);
    }
    assert_eq!([0, TURN_MS - 1, 1, 0, 0].map(|ms| plants.writers_after(ms)), [&[0][..], &[0], &[0, 1], &[1], &[1]]);
    assert_eq!(plants.turns[0].rival_end, Some(LogPosition(100)));
}

#[test]
fn of_two_claims_that_cross_one_stands() {
    let mut plants = Plants::new();
    plants.turns.iter_mut().for_each(|it| it.words.own.load = 5);
    (0..4).for_each(|from| plants.say(from));
    for index in [2, 3] {
        plants.turns[index].words.own.load = 0;
        plants.look(index);
    }
    assert!(plants.tasks[2].is_some() && plants.tasks[3].is_some());
    assert_eq!([0, 0].map(|ms| plants.writers_after(ms)), [[2], [2]]);
}

#[test]
fn a_writer_that_is_behind_is_relieved_only_by_a_plant_that_is_four_classes_less_busy() {
    let is_relieved = |(end, load): (u64, u32)| {
        let mut plants = Plants::new();
        assert_eq!(plants.writers_after(500), [0]);
        let era = EraId { number: 1, manifest: Hash([1; 32]) };
        plants.turns[0].on_written(Written { era, end: LogPosition(end) }, None);
        plants.turns[0].words.own.load = load;
        plants.turns[0].can_be_relieved(&plants.facts(0))
    };
    assert_eq!([(100, 1), (100, 2), (50, 3), (50, 4)].map(is_relieved), [false, true, false, true]);
}

#[test]
fn only_the_next_writer_measures_anothers_era_and_it_then_needs_no_round() {
    let (mut plants, era) = (Plants::new(), EraId { number: 1, manifest: Hash([1; 32]) });
    plants.turns.iter_mut().for_each(|it| it.words.own.attested = Some(Certificate { era, attestations: Vec::new() }));
    (0..4).for_each(|from| plants.say(from));
    let (facts, stale) = ([0, 1].map(|index| plants.facts(index)), (None, LogPosition(0)));
    let asked = [1, 0, 0].map(|index| plants.turns[index].take_era_to_measure(&facts[index], stale));
    assert_eq!((asked, plants.turns[0].covered(&facts[0], stale, 10)), ([None, Some(era), None], None));
    plants.turns[0].on_measured(Written { era, end: LogPosition(50) });
    assert_eq!(plants.turns[0].covered(&facts[0], stale, 10), Some(LogPosition(50)));
}
