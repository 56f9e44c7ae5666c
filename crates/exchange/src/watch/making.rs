//! The stages of one answer, and the job that takes it a step further.

use super::doubt;
use super::fingerprint::{self, Fingerprint, GROUP_LANES};
use super::message::{Ending, Response, Stated};
use crate::held::Lanes;
use crate::{Answer, Deferral, Delay, Host, Kept, LaneRequest, Problem, Step};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::Position;
use twinlaw_history::compact::Proven;
use twinlaw_store::Snapshot;

/// The stated lanes that one step looks up.
pub(super) const SURVEY_LANES: usize = 32 * GROUP_LANES;
/// The groups in one [`Response::Differ`], which then has about 8 KiB.
const DIFFER_GROUPS: usize = 32;
/// The lanes in one [`Response::Behind`], and the positions that it gives for each.
const BEHIND_LANES_MAX: usize = 4_096;
const SHARED_POSITIONS_MAX: usize = 8;

/// Lanes, each with the stated entries that end no run here.
pub(crate) type Ahead = Vec<(String, Vec<Position>)>;

pub(super) struct Request {
    pub snapshot: Snapshot,
    /// They ascend by part.
    pub lanes: Vec<LaneRequest>,
    pub kept: Vec<Kept>,
    /// Stated locators that have yet to be looked up, to find where the tablet is ahead.
    pub locators: Ahead,
    pub survey: Survey,
    /// The lanes whose runs may have to be [doubted](doubt).
    pub exposed: BTreeSet<String>,
    /// Set if the asker may have only part of some tick or shift, and has named those runs.
    pub partial: Option<doubt::Partial>,
    /// Set if it has yet to name them, with the lanes to ask it about.
    pub behind: Option<Lanes>,
    /// Runs from the shelf, without which the asker would show half of a tick or shift.
    pub rest: Vec<Proven>,
    /// Set if the asker is old, and the lanes may have runs that it cannot read.
    pub unreadable: Option<super::unreadable::Search>,
}

/// The lanes that a tablet has summed, while they are compared.
#[derive(Default)]
pub(super) struct Survey {
    parts: Vec<String>,
    salt: u64,
    sums: Vec<u64>,
    restates: bool,
    groups_done: usize,
    differing: Vec<(u32, Bytes)>,
}

impl Survey {
    /// None unless there is one sum for each group.
    pub fn new(parts: Vec<String>, salt: u64, sums: Vec<u64>, restates: bool) -> Option<Survey> {
        let is_sound = parts.len() <= fingerprint::SUMMED_LANES_MAX && parts.len().div_ceil(GROUP_LANES) == sums.len();
        (is_sound && parts.is_sorted()).then(|| Survey { parts, salt, sums, restates, ..Survey::default() })
    }

    /// Those that the next step compares.
    pub fn next_parts(&self) -> impl Iterator<Item = &String> {
        self.parts.iter().skip(self.groups_done * GROUP_LANES).take(SURVEY_LANES)
    }

    /// Returns whether all groups have been compared.
    fn step(&mut self, snapshot: &Snapshot) -> twinlaw_store::Result<bool> {
        for group in self.parts.chunks(GROUP_LANES).skip(self.groups_done).take(SURVEY_LANES / GROUP_LANES) {
            let ours = group.iter().map(|part| fingerprint::fingerprint(snapshot, part, self.salt));
            let ours = ours.collect::<Result<Vec<Fingerprint>, _>>()?;
            if fingerprint::sum(&ours) != self.sums[self.groups_done] {
                self.differing.push((self.groups_done as u32, ours.into_flattened().into()));
            }
            self.groups_done += 1;
        }
        Ok(self.groups_done == self.sums.len())
    }
}

impl Request {
    /// Ends the survey. The tablet holds just what this node does in each summed lane that it does not state again.
    pub fn restate(&mut self, statement: Vec<Stated>) {
        let mut stated: BTreeMap<_, _> = statement.into_iter().map(|it| (it.part, it.held)).collect();
        let summed = std::mem::take(&mut self.survey).parts;
        self.lanes.retain_mut(|lane| match stated.remove_entry(&lane.part) {
            Some((part, held)) => {
                lane.theirs.clone_from(&held);
                self.locators.push((part, held));
                true
            }
            None => summed.binary_search(&lane.part).is_err(),
        });
    }

    /// The lanes of `rest`, each with some entries under it that are held here.
    fn shared_under_rest(&self) -> twinlaw_store::Result<Lanes> {
        let mut lanes = BTreeMap::<_, Vec<_>>::new();
        for (run, _) in &self.rest {
            let here = lanes.entry(run.part().to_owned()).or_default();
            for parent in run.parents().iter().take(if here.is_empty() { SHARED_POSITIONS_MAX } else { 0 }) {
                here.extend(self.snapshot.run_ending_with(run.part(), *parent)?.map(|_| *parent));
            }
        }
        Ok(lanes.into_iter().collect())
    }

    /// Adds the same lanes to `shared`, each with the last of its stated entries that are held here.
    fn find_ahead(&mut self, shared: &mut Lanes) -> twinlaw_store::Result<Ahead> {
        let mut ahead = Ahead::new();
        for (part, held) in self.locators.drain(self.locators.len().saturating_sub(SURVEY_LANES)..) {
            let (mut lacking, mut here) = (Vec::new(), Vec::new());
            for position in held {
                if self.snapshot.run_ending_with(&part, position)?.is_some() { &mut here } else { &mut lacking }
                    .push(position);
            }
            if !lacking.is_empty() {
                shared.push((part.clone(), here.split_off(here.len().saturating_sub(SHARED_POSITIONS_MAX))));
                ahead.push((part, lacking));
            }
        }
        self.behind.iter_mut().for_each(|behind| behind.extend_from_slice(shared));
        Ok(ahead)
    }
}

pub(super) enum Stage {
    Asked(Box<Request>),
    Answering(Box<dyn Answer>),
    /// A step has met something cold, and so cannot go on.
    Broken,
    /// The archive has been waited for in vain. These are the parts on the list.
    Stalled(Vec<std::sync::Arc<str>>, Deferral),
}

/// What comes after a step.
pub(super) enum Next {
    Step(Stage),
    /// The same, once these blocks are at hand.
    Fetch(Stage, twinlaw_archive::Cold),
    /// The tablet is to be sent these, and the request waits for its reply.
    Query(Box<Request>, Vec<Response>),
    /// With none, the answer is whole.
    End(Option<Ending>),
}

pub(super) struct Made {
    pub next: Next,
    pub step: Step,
    pub ahead: Ahead,
    pub shared: Lanes,
    /// It goes before the step's chunks, and before the ending.
    pub notice: Option<Response>,
}

impl Stage {
    pub fn step(self, host: &dyn Host) -> Made {
        let (mut step, mut ahead, mut shared, mut notice) = Default::default();
        let next = self.try_step(host, &mut step, &mut ahead, &mut shared, &mut notice);
        Made {
            next: next.unwrap_or_else(|reason| match reason.delay {
                // The tablet keeps what has come, and asks for the rest.
                Delay::Archive => Next::End(Some(Ending::Forgotten)),
                _ => Next::End(Some(Ending::Failed(Problem::deferred(reason)))),
            }),
            step,
            ahead,
            shared,
            notice,
        }
    }

    fn try_step(
        self,
        host: &dyn Host,
        step: &mut Step,
        ahead: &mut Ahead,
        shared: &mut Lanes,
        notice: &mut Option<Response>,
    ) -> Result<Next, Deferral> {
        let mut answer = match self {
            Stage::Answering(answer) => answer,
            Stage::Broken => return Ok(Next::End(Some(Ending::Forgotten))),
            Stage::Stalled(parts, reason) => {
                *notice = Some(Response::Unfetched(super::cold::unfetched(host, &parts)));
                return Ok(Next::End(Some(Ending::Failed(Problem::Deferred(reason)))));
            }
            Stage::Asked(mut request) => {
                *ahead = request.find_ahead(shared)?;
                let is_surveyed =
                    request.survey.sums.is_empty() || request.survey.step(&request.snapshot.for_one_pass())?;
                if !is_surveyed || !request.locators.is_empty() {
                    return Ok(Next::Step(Stage::Asked(request)));
                }
                let differing = std::mem::take(&mut request.survey.differing);
                if !differing.is_empty() || request.survey.restates {
                    let pages = differing.chunks(DIFFER_GROUPS).map(|page| Response::Differ(page.to_vec(), false));
                    return Ok(Next::Query(request, pages.chain([Response::Differ(Vec::new(), true)]).collect()));
                }
                request.restate(Vec::new());
                if let Some(search) = &mut request.unreadable
                    && !search.step(host, &request.snapshot, &request.lanes)?
                {
                    return Ok(Next::Step(Stage::Asked(request)));
                }
                if let Some((reason, parts)) = request.unreadable.take().and_then(|search| search.refusal()) {
                    // If these parts have only just joined its list, the tablet then asks for the others.
                    *notice = Some(Response::Unfetched(parts));
                    return Err(reason);
                }
                if let Some(partial) = request.partial.take()
                    && let Some(refusal) = partial.check(host, &request.snapshot, &request.lanes, &mut request.rest)?
                {
                    let has_asked_all = request.behind.as_ref().is_some_and(Vec::is_empty);
                    *notice = refusal.parts.filter(|_| has_asked_all).map(Response::Halved);
                    return Err(refusal.reason);
                }
                if let Some(behind) = request.behind.as_mut().filter(|behind| !behind.is_empty()) {
                    let lanes = behind.split_off(behind.len().saturating_sub(BEHIND_LANES_MAX));
                    return Ok(Next::Query(request, vec![Response::Behind(lanes)]));
                }
                let exposed = request.lanes.iter().filter(|lane| request.exposed.contains(&lane.part));
                let doubted = doubt::doubted(host, &request.snapshot, exposed)?;
                *notice = (!doubted.is_empty()).then_some(Response::Doubted(doubted));
                // The asker will be further on than this log in those lanes too.
                shared.extend(request.shared_under_rest()?);
                let Some(answer) = host.answer(request.snapshot, request.lanes, request.kept, request.rest)? else {
                    return Ok(Next::End(Some(Ending::Afresh)));
                };
                answer
            }
        };
        *step = answer.step()?;
        Ok(if step.is_last { Next::End(None) } else { Next::Step(Stage::Answering(answer)) })
    }
}
