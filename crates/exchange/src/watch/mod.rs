//! Serving work lists. A node remembers each tablet's list and marks the lanes that move, so a later request costs
//! what is missing and not the size of the list.
//!
//! | module | job |
//! | --- | --- |
//! | `message` | what is said, in both directions |
//! | `lists` | the remembered lists, and their marks |
//! | `fingerprint` | comparing lanes on a first contact |
//! | `answers`, `making`, `flow` | whose turn it is, one step of an answer, and sending it |
//! | `doubt` | the runs that a tablet serves without knowing that it has the rest of their packs |
//! | `fragments` | going on with a long statement after a break |
//! | `preparing` | which busy lanes are encoded before they are asked for |
//! | `driving` | messages and jobs, in and out |

mod answers;
mod cold;
pub(crate) mod doubt;
mod driving;
pub(crate) mod fingerprint;
mod flow;
pub(crate) mod fragments;
mod lists;
mod making;
pub(crate) mod message;
mod preparing;
#[cfg(test)]
mod tests;
mod unreadable;

pub(crate) use flow::WINDOW_BYTES;

use crate::held::Deferred;
use crate::{Commit, LinkId, Problem, WorkList};
use answers::{Answers, Stepped};
use lists::{Lists, Owner, SLICE_PARTS};
use making::{Ahead, Request, Survey};
use message::{Ask, Change, Ending, Page, Question, Response, Stated, Token};
use preparing::Preparing;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use twinlaw_history::{Role, WriterId};
use twinlaw_store::{LogPosition, Snapshot};

/// Memory for statements that are still arriving or being answered. Past it, the largest that is arriving is dropped.
const PENDING_BYTES_MAX: usize = 384 << 20;
/// Answers to one tablet, over all its links.
const PER_TABLET_MAX: usize = 4;
/// How many broken-off answers a request may go on from. Each that a tablet keeps reaches less far than the one before.
pub(crate) const KEPT_MAX: usize = 256;

/// The pages of a statement that have come so far.
#[derive(Default)]
struct Statement {
    lanes: Vec<Stated>,
    size_bytes: usize,
}

/// A request whose statement is being applied to its list, a slice at a time.
struct Opening {
    ask: Ask,
    survey: Survey,
    statement: Statement,
    /// How many of the statement's lanes have been applied.
    applied: usize,
    owner: Owner,
    /// The list's id, which is another once a later request has changed or replaced the list.
    list: u64,
}

/// What this node's history is to a work list.
#[derive(Clone, Copy)]
enum Source<'a> {
    /// It has every pack whole.
    Plant,
    /// With the list, if any, in whose lanes it has all of each tick and shift that it has any of.
    Tablet { closed: Option<&'a WorkList>, is_whole: bool },
}

/// Who asks, and when.
struct Asker<'a> {
    link: LinkId,
    owner: Owner,
    /// The link stays open, so it is told when a lane moves.
    listens: bool,
    /// See [`Ends::is_old`](crate::Ends::is_old).
    is_old: bool,
    /// The history that the marks reflect. Answers are cut from it, so all of a tick's runs are sent or none.
    view: &'a Snapshot,
    source: Source<'a>,
    deferred: &'a Deferred,
    now_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pause {
    Begun,
    Over,
}

enum Action {
    Send(LinkId, Response),
    Tell(Event),
}

/// What another part must deal with.
pub(crate) enum Event {
    Close(LinkId, &'static str),
    /// A tablet holds entries that this node lacks.
    Ahead(LinkId, Ahead),
    /// A list has not been answered, for this reason.
    Refused(LinkId, Problem),
}

pub(crate) struct Watches {
    lists: Lists,
    answers: Answers,
    statements: BTreeMap<LinkId, Statement>,
    openings: BTreeMap<LinkId, Opening>,
    /// Other work has its turn between two slices of a long list. This says whether a job is out for that, or has come back.
    pause: Option<Pause>,
    fragments: fragments::Fragments,
    rng: fastrand::Rng,
    preparing: Preparing,
    actions: VecDeque<Action>,
}

impl Watches {
    /// `seed` must be fresh at each start, so that no token from before it is honoured.
    pub fn new(seed: u64) -> Watches {
        let (lists, answers, statements, openings, pause, fragments, preparing, actions) = Default::default();
        let rng = fastrand::Rng::with_seed(seed);
        Watches { lists, answers, statements, openings, pause, fragments, rng, preparing, actions }
    }

    fn tell_changed(&mut self, links: impl IntoIterator<Item = LinkId>) {
        self.actions.extend(links.into_iter().map(|link| Action::Send(link, Response::Changed)));
    }

    fn answering(&mut self, link: LinkId, act: impl FnOnce(&mut Answers, &mut Vec<Response>)) {
        let mut out = Vec::new();
        act(&mut self.answers, &mut out);
        self.actions.extend(out.into_iter().map(|response| Action::Send(link, response)));
    }

    /// Marks the lanes that a commit moved. The links in `sources` have all of it.
    pub fn mark(&mut self, commit: &Commit, sources: &[LinkId]) {
        let listeners = self.lists.mark(commit, sources);
        self.tell_changed(listeners);
        if !self.lists.is_empty() && commit.suffix.seals().last().is_some_and(|seal| seal.role == Role::Plant) {
            self.preparing.on_tick(commit.suffix.parts(), &mut self.rng);
        }
    }

    /// Whether an answer on this link is being made, or waits for its turn.
    pub fn is_working_for(&self, link: LinkId) -> bool {
        self.answers.is_working_for(link) || self.openings.contains_key(&link)
    }

    pub fn is_reading(&self) -> bool {
        self.answers.is_reading()
    }

    pub fn forget_link(&mut self, link: LinkId) {
        self.statements.remove(&link);
        self.openings.remove(&link);
        self.fragments.forget_link(link);
        self.answers.forget(link);
    }

    /// None of its tokens is honoured any more, so it states its whole list again.
    pub fn forget_tablet(&mut self, tablet: WriterId) {
        self.lists.forget_tablet(tablet);
    }

    fn on_question(&mut self, asker: &Asker<'_>, question: Question) -> Result<(), &'static str> {
        let link = asker.link;
        match question {
            Question::State(page) => self.on_page(link, page),
            Question::Ask(ask) => return self.on_ask(asker, ask),
            Question::Restated => {
                let Statement { lanes, size_bytes } = self.statements.remove(&link).unwrap_or_default();
                let is_awaited = self.answers.on_reply(link, size_bytes, |request| request.restate(lanes));
                return is_awaited.then_some(()).ok_or("lanes were restated unasked");
            }
            Question::Doubted(runs) => {
                let watch = self.lists.of(asker.owner);
                let is_listed = |part: &str| watch.is_some_and(|watch| watch.has_part(part));
                let partial = Some(doubt::Partial::at_plant(runs, asker.deferred, is_listed));
                let is_awaited = self.answers.on_reply(link, 0, |request| request.partial = partial);
                return is_awaited.then_some(()).ok_or("runs were named unasked");
            }
            Question::Hashes(_) | Question::Fragment(..) => return Err("fragments came inside a fragment"),
            Question::Pause => self.actions.push_back(Action::Send(link, Response::More)),
            Question::More => self.answering(link, |answers, out| answers.on_more(link, out)),
            Question::Cancel => {
                let ending = Ending::Failed(Problem::deferred("the answer was cancelled"));
                match self.openings.remove(&link) {
                    Some(_) => self.actions.push_back(Action::Send(link, Response::End(ending))),
                    None => self.answering(link, |answers, out| answers.end(link, ending, out)),
                }
            }
        }
        Ok(())
    }

    fn on_page(&mut self, link: LinkId, Page(mut lanes): Page) {
        let statement = self.statements.entry(link).or_default();
        let size_bytes = |lane: &Stated| size_of::<Stated>() + lane.part.len() + size_of_val(&lane.held[..]);
        statement.size_bytes += lanes.iter().map(size_bytes).sum::<usize>();
        statement.lanes.append(&mut lanes);
        let arriving = self.statements.iter().map(|(link, statement)| (statement.size_bytes, *link));
        let arriving_bytes: usize = arriving.clone().map(|(size_bytes, _)| size_bytes).sum();
        let opening_bytes: usize = self.openings.values().map(|opening| opening.statement.size_bytes).sum();
        if arriving_bytes + opening_bytes + self.answers.size_bytes() > PENDING_BYTES_MAX {
            let largest = arriving.max().map_or(link, |(_, largest)| largest);
            self.actions.push_back(Action::Tell(Event::Close(
                largest,
                "too many work lists wait for an answer here; try again later",
            )));
        }
    }

    /// The slot of the list that a request is about, unless its token is not honoured.
    fn slot_for(&mut self, owner: Owner, since: Option<Token>) -> Option<usize> {
        let Some(token) = since else { return Some(self.lists.create(owner, self.rng.u64(..))) };
        let (earlier, slot) = self.lists.honouring(owner.0, token)?;
        if earlier != owner {
            let listener = self.lists.transfer(earlier, owner, self.rng.u64(..));
            self.tell_changed(listener);
        }
        Some(slot)
    }

    fn on_ask(&mut self, asker: &Asker<'_>, mut ask: Ask) -> Result<(), &'static str> {
        let &Asker { link, owner, now_ms, .. } = asker;
        let mut statement = self.statements.remove(&link).unwrap_or_default();
        let summed = statement.lanes.iter().filter(|lane| lane.change == Change::Summed).map(|lane| lane.part.clone());
        let survey = Survey::new(summed.collect(), ask.salt, std::mem::take(&mut ask.sums), ask.restates)
            .ok_or("a work list's sums do not match its lanes")?;
        if self.answers.is_serving(link) || self.openings.contains_key(&link) || ask.kept.len() > KEPT_MAX {
            return Err("lanes were asked for twice at once, or past a limit");
        }
        statement.size_bytes += ask.kept.iter().map(|kept| kept.0.len()).sum::<usize>();
        let openings = self.openings.values().filter(|opening| opening.owner.0 == owner.0).count();
        if self.answers.count_for(owner.0) + openings >= PER_TABLET_MAX {
            let busy = Problem::deferred("the peer is sending this node too much already");
            self.actions.push_back(Action::Send(link, Response::End(Ending::Failed(busy))));
            return Ok(());
        }
        let Some(slot) = self.slot_for(owner, ask.since).filter(|slot| self.has_news_in_log(*slot, &ask, asker)) else {
            self.actions.push_back(Action::Send(link, Response::End(Ending::Forgotten)));
            return Ok(());
        };
        if statement.lanes.iter().any(|stated| !matches!(stated.change, Change::Moved | Change::Once)) {
            self.lists.watch(slot).id = self.rng.u64(..);
            self.preparing.on_list_changed(now_ms);
        }
        self.lists.reserve(slot, &statement.lanes);
        self.lists.watch(slot).used_ms = now_ms;
        let list = self.lists.watch(slot).id;
        self.open(asker, Opening { ask, survey, statement, applied: 0, owner, list });
        Ok(())
    }

    fn has_news_in_log(&mut self, slot: usize, ask: &Ask, asker: &Asker<'_>) -> bool {
        ask.since.is_none_or(|token| self.lists.watch(slot).has_news_in_log(token, asker.view.floor_position()))
    }

    /// Applies the next slice of a statement. After the last it begins the answer, from the history as it is then.
    fn open(&mut self, asker: &Asker<'_>, mut opening: Opening) {
        let position = opening.ask.since.map_or(0, |since| since.position);
        let slot = self.lists.honouring(opening.owner.0, Token { watch: opening.list, position }).map(|(_, slot)| slot);
        let Some(slot) = slot.filter(|slot| self.has_news_in_log(*slot, &opening.ask, asker)) else {
            return self.actions.push_back(Action::Send(asker.link, Response::End(Ending::Forgotten)));
        };
        let end = opening.statement.lanes.len().min(opening.applied + SLICE_PARTS);
        self.lists.apply(slot, &opening.statement.lanes[std::mem::replace(&mut opening.applied, end)..end]);
        if end < opening.statement.lanes.len() {
            self.openings.insert(asker.link, opening);
        } else {
            self.begin_answer(asker, slot, opening);
        }
    }

    fn begin_answer(&mut self, asker: &Asker<'_>, slot: usize, Opening { ask, survey, statement, .. }: Opening) {
        let &Asker { link, owner, listens, view, source, now_ms, .. } = asker;
        let Ask { since, saved, kept, doubted, has_grown, .. } = ask;
        let Statement { lanes: statement, size_bytes } = statement;
        let locators = statement.iter().filter(|lane| !lane.held.is_empty());
        let locators: Ahead = locators.map(|lane| (lane.part.clone(), lane.held.clone())).collect();
        let after = since.map_or(0, |since| since.position);
        let floor = LogPosition(after.min(saved.unwrap_or(after)));
        let mut lanes = self.lists.requests(slot, floor, LogPosition(after), statement);
        lanes.iter_mut().filter(|it| it.after.0 > 0).for_each(|it| it.after = it.after.max(view.floor_position()));
        let watch = self.lists.watch(slot);
        watch.quiet = view.position().0..u64::MAX;
        (watch.listener, watch.used_ms) = (listens.then_some(link).or(watch.listener), now_ms);
        let token = Token { watch: watch.id, position: view.position().0 };
        let partial = match source {
            Source::Tablet { closed, is_whole } if doubted.as_ref().is_none_or(|runs| !runs.is_empty()) => {
                let (listed, is_covered) = (watch.listed(&lanes), watch.is_covered_by(closed));
                Some(doubt::Partial { runs: doubted, listed, is_whole, is_covered, shelved: Vec::new() })
            }
            _ => None,
        };
        let behind = has_grown.then(|| watch.behind());
        let has_doubts = partial.is_some() || behind.as_ref().is_some_and(|behind| !behind.is_empty());
        if lanes.is_empty() && kept.is_empty() && locators.is_empty() && !has_doubts {
            self.actions.push_back(Action::Send(link, Response::End(Ending::Level(token))));
        } else {
            let exposed = if let Source::Tablet { closed, .. } = source {
                watch.exposed(&lanes, closed)
            } else {
                BTreeSet::new()
            };
            let request = Request {
                snapshot: view.clone(),
                lanes,
                kept,
                locators,
                survey,
                exposed,
                partial,
                behind,
                rest: Vec::new(),
                unreadable: (asker.is_old && view.is_finalised()).then(unreadable::Search::default),
            };
            self.answers.begin(link, owner, token, request, size_bytes);
        }
    }

    fn on_step(&mut self, mut stepped: Stepped) {
        if let Some(owner) = self.answers.owner_of(&stepped) {
            let (unproven, ahead) = (&stepped.made.step.unproven, std::mem::take(&mut stepped.made.ahead));
            if let Some(part) = unproven.first() {
                tracing::warn!(part, lanes = unproven.len(), "left out lanes that this node cannot prove");
            }
            // All before the tablet can have the token.
            self.lists.note_behind(owner, std::mem::take(&mut stepped.made.shared));
            self.lists.withhold(owner, unproven);
            self.actions.extend((!ahead.is_empty()).then_some(Action::Tell(Event::Ahead(stepped.link, ahead))));
            self.actions.extend(stepped.made.notice.take().map(|notice| Action::Send(stepped.link, notice)));
        }
        self.answering(stepped.link, |answers, out| answers.on_step(stepped, out));
    }
}
