//! The answers that are under way, and whose turn it is.
//!
//! An answer is made only as fast as its tablet takes it, and holds no turn while it waits for that. So no number of slow
//! downloads holds up another. Requests for a few lanes have turns of their own.

use super::flow::Flows;
use super::lists::Owner;
use super::lists::{Lists, Watch};
use super::making::{Made, Next, Request, Stage};
use super::message::{Ending, Response, Token};
use crate::{Class, Deferral, Host, LinkId};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_archive::{Cold, Pins};
use twinlaw_history::WriterId;

/// A request for up to this many lanes is quick for this many steps.
const FEW_LANES: usize = 32;
const QUICK_STEPS: u32 = 2;
/// Answers go in the order of their requests, but one goes to the back once it has cost this much, and again after each
/// further turn. A step costs one, and one more for each [`COST_BYTES`] that it makes.
const FIRST_TURN_COST: usize = 12;
const TURN_COST: usize = 1_024;
const COST_BYTES: usize = 8 << 10;
/// So many later requests may then have their first turns before it, so a small list never waits for the large ones to end.
const PASSING_MAX: u64 = 1_024;
/// A request for many lanes is known to cost more. For each few more, it lets one later request pass, and its first turn is
/// one longer. Otherwise each of a crowd of long lists would wait for all that came after it to begin.
const MANY_LANES: usize = 1_024;
const LANES_A_COST: usize = 16;
const STATED_COST_MAX: usize = 256;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Speed {
    Quick,
    Long,
}

/// For each speed, how many steps may be out at once, and as what. With fewer, cores would idle while a busy state machine
/// gets round to each result.
const TURNS: [(Speed, usize, Class); 2] = [(Speed::Quick, 4, Class::Hurried), (Speed::Long, 6, Class::Heavy)];
/// So few answers are a small part of a plant's work, and go before all other bulk work. Each comes at the same moment as
/// its tablet's shift and photos, and would otherwise get a third of a core.
const FEW_ANSWERS_MAX: usize = 3;

/// Lower goes first. An answer that is midway through a batch holds memory, so it goes before any that is not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    speed: Speed,
    is_between_batches: bool,
    ticket: u64,
}

enum State {
    /// A job has its stage.
    Running,
    Idle(Stage),
    AwaitsReply(Box<Request>),
    AwaitsArchive(Stage),
    /// All has been made.
    Ending(Ending),
}

struct Serving {
    /// Tells it from an earlier answer on the same link.
    number: u64,
    owner: Owner,
    token: Token,
    state: State,
    place: Place,
    steps: u32,
    /// What is left of its turn.
    turn: usize,
    /// The memory of its statement.
    size_bytes: usize,
    /// What has been fetched for its next step.
    pins: Pins,
}

/// One step of one answer. Any thread may run it.
pub(crate) struct Task {
    link: LinkId,
    number: u64,
    speed: Speed,
    stage: Stage,
}

pub(crate) struct Stepped {
    pub(super) link: LinkId,
    number: u64,
    speed: Speed,
    pub(super) made: Made,
}

impl Task {
    pub fn run(self, host: &dyn Host) -> Stepped {
        Stepped { link: self.link, number: self.number, speed: self.speed, made: self.stage.step_if_warm(host) }
    }
}

#[derive(Default)]
pub(super) struct Answers {
    serving: BTreeMap<LinkId, Serving>,
    runnable: BTreeSet<(Place, LinkId)>,
    running: [usize; TURNS.len()],
    flows: Flows,
    /// What must be fetched, for the answer with this link and number.
    pub cold: Vec<(LinkId, u64, Cold)>,
    tickets: u64,
    size_bytes: usize,
}

impl Answers {
    pub fn is_serving(&self, link: LinkId) -> bool {
        self.serving.contains_key(&link)
    }

    pub fn is_working_for(&self, link: LinkId) -> bool {
        let has_work = |it: &Serving| matches!(it.state, State::Running) || self.runnable.contains(&(it.place, link));
        self.serving.get(&link).is_some_and(has_work)
    }

    /// Whether some answer has yet to read the log.
    pub fn is_reading(&self) -> bool {
        self.serving.values().any(|serving| !matches!(serving.state, State::Ending(_)))
    }

    pub fn count_for(&self, tablet: WriterId) -> usize {
        self.serving.values().filter(|serving| serving.owner.0 == tablet).count()
    }

    /// The memory of the statements that are being answered.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Whose answer a step belongs to, unless that has ended.
    pub fn owner_of(&self, stepped: &Stepped) -> Option<Owner> {
        self.serving.get(&stepped.link).filter(|serving| serving.number == stepped.number).map(|serving| serving.owner)
    }

    pub fn begin(&mut self, link: LinkId, owner: Owner, token: Token, request: Request, size_bytes: usize) {
        self.tickets += 1;
        self.size_bytes += size_bytes;
        let lanes = request.lanes.len().max(request.locators.len());
        let speed = if lanes <= FEW_LANES { Speed::Quick } else { Speed::Long };
        let cost = (lanes.saturating_sub(MANY_LANES) / LANES_A_COST).min(STATED_COST_MAX);
        let (place, state) = (
            Place { speed, is_between_batches: true, ticket: self.tickets + cost as u64 },
            State::Idle(Stage::Asked(Box::new(request))),
        );
        self.serving.insert(
            link,
            Serving {
                number: self.tickets,
                owner,
                token,
                state,
                place,
                steps: 0,
                turn: FIRST_TURN_COST + cost,
                size_bytes,
                pins: Pins::default(),
            },
        );
        self.runnable.insert((place, link));
    }

    /// Adds the tablet's reply to its request. False unless the answer was waiting for one.
    pub fn on_reply(&mut self, link: LinkId, size_bytes: usize, add: impl FnOnce(&mut Request)) -> bool {
        let Some(serving) = self.serving.get_mut(&link) else { return false };
        match std::mem::replace(&mut serving.state, State::Running) {
            State::AwaitsReply(mut request) => {
                add(&mut request);
                serving.state = State::Idle(Stage::Asked(request));
                serving.size_bytes += size_bytes;
                self.size_bytes += size_bytes;
                self.runnable.insert((serving.place, link))
            }
            other => {
                serving.state = other;
                false
            }
        }
    }

    pub fn next_task(&mut self) -> Option<(Class, Task)> {
        let (class, (place, link)) = TURNS.into_iter().find_map(|(speed, running_max, class)| {
            let first = (Place { speed, is_between_batches: false, ticket: 0 }, LinkId(0));
            let next = self.runnable.range(first..).next().filter(|(place, _)| place.speed == speed)?;
            (self.running[speed as usize] < running_max).then_some((class, *next))
        })?;
        let class = if self.serving.len() <= FEW_ANSWERS_MAX { Class::Listing } else { class };
        self.runnable.remove(&(place, link));
        self.running[place.speed as usize] += 1;
        let serving = self.serving.get_mut(&link).expect("a runnable answer is being served");
        let State::Idle(stage) = std::mem::replace(&mut serving.state, State::Running) else {
            unreachable!("a runnable answer is idle")
        };
        Some((class, Task { link, number: serving.number, speed: place.speed, stage }))
    }

    pub fn on_step(&mut self, Stepped { link, number, speed, made }: Stepped, out: &mut Vec<Response>) {
        self.running[speed as usize] -= 1;
        let Some(serving) = self.serving.get_mut(&link).filter(|serving| serving.number == number) else { return };
        if let Next::Fetch(stage, cold) = made.next {
            serving.state = State::AwaitsArchive(stage);
            return self.cold.push((link, number, cold));
        }
        (serving.steps, serving.pins) = (serving.steps + 1, Pins::default());
        serving.place.is_between_batches = !made.step.is_midway;
        if serving.steps >= QUICK_STEPS {
            serving.place.speed = Speed::Long;
        }
        let made_bytes: usize = made.step.chunks.iter().map(|chunk| chunk.len()).sum();
        serving.turn = serving.turn.saturating_sub(1 + made_bytes / COST_BYTES);
        if serving.turn == 0 && !made.step.is_midway {
            self.tickets += 1;
            (serving.place.ticket, serving.turn) = (self.tickets + PASSING_MAX, TURN_COST);
        }
        serving.state = match made.next {
            Next::Step(stage) | Next::Fetch(stage, _) => State::Idle(stage),
            Next::Query(request, query) => {
                out.extend(query);
                State::AwaitsReply(request)
            }
            Next::End(None) => State::Ending(Ending::Level(serving.token)),
            Next::End(Some(ending)) => return self.end(link, ending, out),
        };
        self.flows.send(link, made.step.chunks, out);
        self.go_on(link, out);
    }

    pub fn on_fetched(&mut self, link: LinkId, number: u64, pins: Result<Pins, Deferral>, lists: &Lists) {
        let Some(serving) = self.serving.get_mut(&link).filter(|serving| serving.number == number) else { return };
        let State::AwaitsArchive(stage) = std::mem::replace(&mut serving.state, State::Running) else {
            unreachable!("nothing else ends that wait")
        };
        pins.iter().for_each(|pins| serving.pins.add(pins));
        let listed = || lists.of(serving.owner).into_iter().flat_map(Watch::parts).cloned().collect();
        serving.state = State::Idle(pins.map_or_else(|reason| Stage::Stalled(listed(), reason), |_| stage));
        self.runnable.insert((serving.place, link));
    }

    pub fn on_more(&mut self, link: LinkId, out: &mut Vec<Response>) {
        self.flows.on_more(link);
        self.flows.send(link, Vec::new(), out);
        self.go_on(link, out);
    }

    fn go_on(&mut self, link: LinkId, out: &mut Vec<Response>) {
        let Some(serving) = self.serving.get(&link) else { return };
        match (&serving.state, self.flows.is_drained(link)) {
            (State::Ending(ending), true) => self.end(link, ending.clone(), out),
            (State::Idle(_), is_drained) if is_drained || !serving.place.is_between_batches => {
                self.runnable.insert((serving.place, link));
            }
            _ => {}
        }
    }

    /// Does nothing if the link's answer has ended already.
    pub fn end(&mut self, link: LinkId, ending: Ending, out: &mut Vec<Response>) {
        let Some(serving) = self.serving.remove(&link) else { return };
        self.runnable.remove(&(serving.place, link));
        self.size_bytes -= serving.size_bytes;
        self.flows.end(link, out);
        out.push(Response::End(ending));
    }

    pub fn forget(&mut self, link: LinkId) {
        self.end(link, Ending::Forgotten, &mut Vec::new());
        self.flows.forget(link);
    }
}

#[cfg(test)]
mod tests {
    use super::super::flow::WINDOW_BYTES;
    use super::super::tests::empty_snapshot;
    use super::*;
    use crate::{LaneRequest, Step};
    use bytes::Bytes;

    fn ask(answers: &mut Answers, link: u64, lanes: usize) {
        let (lanes, (kept, locators, survey, exposed)) = (vec![LaneRequest::default(); lanes], Default::default());
        let request = Request {
            snapshot: empty_snapshot(),
            lanes,
            kept,
            locators,
            survey,
            exposed,
            partial: None,
            behind: None,
            rest: Vec::new(),
            unreadable: None,
        };
        answers.begin(LinkId(link), Owner::default(), Token { watch: link, position: 0 }, request, 1);
    }

    /// Has a task make one chunk, and returns what is sent.
    fn make(
        answers: &mut Answers,
        Task { link, number, speed, stage }: Task,
        chunk: Bytes,
        is_last: bool,
    ) -> Vec<Response> {
        let next = if is_last { Next::End(None) } else { Next::Step(stage) };
        let (made, mut out) = (
            Made {
                next,
                step: Step { chunks: vec![chunk], ..Step::default() },
                ahead: Vec::new(),
                shared: Vec::new(),
                notice: None,
            },
            Vec::new(),
        );
        answers.on_step(Stepped { link, number, speed, made }, &mut out);
        out
    }

    #[test]
    fn tablets_that_take_nothing_hold_up_no_other() {
        let (mut answers, chunk) = (Answers::default(), Bytes::from(vec![0; WINDOW_BYTES / 4]));
        (0..500).for_each(|link| ask(&mut answers, link, [1, 400][link as usize % 2]));
        let mut steps = 0;
        while let Some((_, task)) = answers.next_task() {
            make(&mut answers, task, chunk.clone(), false);
            steps += 1;
        }
        assert!(steps < 500 + 128, "{steps} steps were made for tablets with no room");
        for (link, lanes) in [(1_000, 1), (1_001, 400)] {
            ask(&mut answers, link, lanes);
            let (_, task) = answers.next_task().expect("it has its turn at once");
            let sent = make(&mut answers, task, Bytes::from_static(b"small"), true);
            assert!(
                matches!(sent[..], [Response::Piece(..), Response::End(Ending::Level(Token { watch, .. }))] if watch == link)
            );
        }
    }

    #[test]
    fn a_few_lanes_pass_long_answers_and_an_endless_answer_lets_others_in() {
        let mut answers = Answers::default();
        (0..7).for_each(|link| ask(&mut answers, link, 400));
        let [mut first, ..] = [(); 6].map(|()| answers.next_task().unwrap().1);
        assert!(answers.next_task().is_none());
        ask(&mut answers, 9, 1);
        assert!(matches!(answers.next_task(), Some((Class::Hurried, Task { link: LinkId(9), .. }))));
        for _ in 0..FIRST_TURN_COST {
            assert_eq!(first.link, LinkId(0));
            make(&mut answers, first, Bytes::from_static(b"x"), false);
            first = answers.next_task().unwrap().1;
        }
        assert_eq!(first.link, LinkId(6));
    }

    #[test]
    fn a_small_list_passes_hundreds_of_large_ones_that_are_under_way() {
        let (mut answers, large) = (Answers::default(), Bytes::from(vec![0; FIRST_TURN_COST * COST_BYTES]));
        for link in 0..300 {
            ask(&mut answers, link, 400);
            let (_, task) = answers.next_task().unwrap();
            make(&mut answers, task, large.clone(), false);
        }
        ask(&mut answers, 999, 400);
        for step in 0..8 {
            let (_, task) = answers.next_task().unwrap();
            assert_eq!(task.link, LinkId(999));
            make(&mut answers, task, large.slice(..3_000), step == 7);
        }
        assert_eq!(answers.next_task().unwrap().1.link, LinkId(0));
    }

    #[test]
    fn lists_of_many_lanes_end_in_the_order_that_they_came_and_a_small_one_passes_them() {
        let (mut answers, chunk) = (Answers::default(), Bytes::from(vec![0; 50_000]));
        (0..50).for_each(|link| ask(&mut answers, link, 2_500));
        ask(&mut answers, 99, 400);
        for (link, step) in [99].into_iter().chain(0..50).flat_map(|link| (0..10).map(move |step| (link, step))) {
            let (_, task) = answers.next_task().unwrap();
            assert_eq!(task.link, LinkId(link));
            make(&mut answers, task, chunk.slice(..if link == 99 { 5_000 } else { 50_000 }), step == 9);
        }
    }

    #[test]
    fn a_step_of_a_cancelled_answer_is_not_sent_with_the_next() {
        let mut answers = Answers::default();
        ask(&mut answers, 0, 1);
        let (_, task) = answers.next_task().unwrap();
        answers.end(LinkId(0), Ending::Forgotten, &mut Vec::new());
        ask(&mut answers, 0, 1);
        assert!(make(&mut answers, task, Bytes::from_static(b"old"), true).is_empty());
        assert!(answers.next_task().is_some());
    }
}
