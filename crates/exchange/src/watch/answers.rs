//! Making and sending the answers to work lists, a few at a time.

use super::growing::Growing;
use super::lists::Owner;
use crate::message::{End, Staged, Token, TransferId};
use crate::{Class, Exchange, Introduced, LaneRequest, LinkId, Problem};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use twinlaw_store::{LogPosition, Snapshot};

/// Answers being made at once, and being made or sent. Requests for a few lanes have slots of their own.
const MAKING_MAX: [usize; 2] = [4, 2];
const SENDING_MAX: [usize; 2] = [1_024, 64];
const FEW_LANES: usize = 32;
/// An answer is made in steps, each sent while the next is made. They grow by an eighth from the first to the longest, in
/// lanes, so that a link which is nearly as fast as this node does not run dry.
const STEP_LANES: [usize; 2] = [FEW_LANES, 1_024];
/// Unfinished answers that are kept for a tablet to resume, and for how long.
const PARKED_MAX: usize = 64;
const PARKED_MS: u64 = 600_000;

pub(super) struct Request {
    pub link: LinkId,
    pub transfer: TransferId,
    pub owner: Owner,
    pub digest: u64,
    pub staged: Option<Staged>,
    pub snapshot: Snapshot,
    pub lanes: Vec<LaneRequest>,
    pub size_bytes: usize,
    pub token: Token,
}

#[derive(Clone)]
pub(super) struct Answer {
    owner: Owner,
    digest: u64,
    suffix: Arc<Growing>,
    token: Token,
    made_ms: u64,
}

/// An answer between two steps.
struct Making {
    /// It has the lanes that are left.
    request: Request,
    answer: Answer,
    many: usize,
    step_lanes: usize,
    introduced: Introduced,
    is_sent: bool,
}

#[derive(Default)]
pub(super) struct Answers {
    /// Requests for a few lanes, and for many.
    queues: [VecDeque<Request>; 2],
    making: [usize; 2],
    /// Those of them that have no job.
    between_steps: [VecDeque<Making>; 2],
    sending: [BTreeMap<(LinkId, TransferId), Answer>; 2],
    parked: VecDeque<Answer>,
}

impl Answers {
    pub fn queue(&mut self, request: Request) {
        let lanes = &request.lanes;
        let many = lanes.len() > FEW_LANES || lanes.iter().any(|lane| lane.after == LogPosition::default());
        self.queues[usize::from(many)].push_back(request);
    }

    /// The memory of the statements that wait their turn.
    pub fn queued_bytes(&self) -> usize {
        self.queues.iter().flatten().map(|request| request.size_bytes).sum()
    }

    /// The answer to the same request, if the tablet may have part of it. The old link may still seem to be up.
    pub fn unfinished(&mut self, owner: Owner, digest: u64) -> Option<Answer> {
        let mut answers = self.parked.iter().chain(self.sending.iter().flat_map(BTreeMap::values));
        let answer = answers.find(|answer| (answer.owner, answer.digest) == (owner, digest)).cloned();
        self.parked.retain(|answer| answer.owner != owner);
        answer
    }

    /// The uploads of an answer. A resumed one is among those of many lanes, as is any answer of several steps.
    fn readers(&self, answer: &Answer) -> Vec<(LinkId, TransferId)> {
        let sending = self.sending[1].iter().filter(|(_, sent)| Arc::ptr_eq(&sent.suffix, &answer.suffix));
        sending.map(|(upload, _)| *upload).collect()
    }

    pub fn sweep(&mut self, now_ms: u64) {
        self.parked.retain(|answer| now_ms < answer.made_ms + PARKED_MS);
    }
}

impl Exchange {
    pub(crate) fn start_excerpts(&mut self) {
        for many in [0, 1] {
            while self.watches.answers.making[many] < MAKING_MAX[many]
                && self.watches.answers.sending[many].len() < SENDING_MAX[many]
            {
                let Some(mut request) = self.watches.answers.queues[many].pop_front() else { break };
                // A few lanes have just been written, and other tablets will ask for them too.
                if many == 1 {
                    request.snapshot = request.snapshot.for_one_pass();
                }
                self.watches.answers.making[many] += 1;
                let Request { owner, digest, token, .. } = request;
                let suffix = Arc::new(Growing::new(self.host.store().spool()));
                let answer = Answer { owner, digest, suffix, token, made_ms: self.now.steady_ms };
                let (step_lanes, introduced) = (STEP_LANES[0], Introduced::default());
                let making = Making { request, answer, many, step_lanes, introduced, is_sent: false };
                self.watches.answers.between_steps[many].push_back(making);
            }
            while self.watches.answers.making[many] - self.watches.answers.between_steps[many].len() < MAKING_MAX[many]
                && let Some(making) = self.watches.answers.between_steps[many].pop_front()
            {
                self.make_step(making);
            }
        }
    }

    fn make_step(&mut self, mut making: Making) {
        let class = if making.many == 1 { Class::Heavy } else { Class::Bulk };
        let step = move |host: &dyn crate::Host| {
            let Making { request: Request { snapshot, lanes, .. }, answer, step_lanes, introduced, .. } = &mut making;
            let lanes: Vec<_> = lanes.drain(..lanes.len().min(*step_lanes)).collect();
            *step_lanes = STEP_LANES[1].min(*step_lanes + *step_lanes / 8);
            let made = host.excerpt(snapshot, &lanes, introduced).and_then(|(spool, unproven)| {
                answer.suffix.append(spool).map(|()| unproven).map_err(|error| error.to_string())
            });
            (making, made)
        };
        self.job(class, step, |exchange, (making, made)| match made {
            Ok(unproven) => exchange.on_step(making, &unproven),
            Err(reason) => exchange.on_step_failed(making, reason),
        });
    }

    fn on_step(&mut self, mut making: Making, unproven: &[String]) {
        let Making { request, answer, many, is_sent, .. } = &mut making;
        if let Some(part) = unproven.first() {
            tracing::warn!(part, lanes = unproven.len(), "left out lanes that this node cannot prove");
        }
        // Before the tablet can have the token.
        self.watches.lists.withhold(answer.owner, unproven);
        let is_whole = request.lanes.is_empty();
        if is_whole {
            answer.suffix.finish();
        }
        // Staged bytes can be skipped only if all of them have been made.
        if (is_whole || request.staged.is_none()) && !std::mem::replace(is_sent, true) {
            self.send_answer(request.link, request.transfer, answer.clone(), request.staged, false, *many == 1);
        }
        self.watches.answers.readers(answer).into_iter().for_each(|upload| self.uploads.on_grown(upload));
        match is_whole {
            true => self.watches.answers.making[*many] -= 1,
            false => self.watches.answers.between_steps[*many].push_back(making),
        }
    }

    fn on_step_failed(&mut self, Making { request, answer, many, .. }: Making, reason: String) {
        self.watches.answers.making[many] -= 1;
        for (link, transfer) in
            self.watches.answers.readers(&answer).into_iter().chain([(request.link, request.transfer)])
        {
            self.end_upload(link, transfer, End::Failed(Problem::deferred(reason.clone())));
        }
        self.watches.answers.parked.retain(|parked| !Arc::ptr_eq(&parked.suffix, &answer.suffix));
    }

    pub(super) fn send_answer(
        &mut self,
        link: LinkId,
        transfer: TransferId,
        answer: Answer,
        staged: Option<Staged>,
        stale: bool,
        many: bool,
    ) {
        if self.uploads.is_open(link, transfer) {
            let (suffix, end) = (answer.suffix.clone(), End::Lanes { token: answer.token, stale });
            self.watches.answers.sending[usize::from(many)].insert((link, transfer), answer);
            self.upload(link, transfer, Box::new(move || suffix.clone().pieces()), staged, end);
        }
    }

    /// Keeps a large answer for a while, since the link may break before its last bytes arrive.
    pub(crate) fn on_upload_over(&mut self, link: LinkId, transfer: TransferId) {
        for queue in &mut self.watches.answers.queues {
            queue.retain(|request| (request.link, request.transfer) != (link, transfer));
        }
        let answer = self.watches.answers.sending.iter_mut().find_map(|sending| sending.remove(&(link, transfer)));
        if let Some(answer) = answer.filter(|answer| answer.suffix.size_bytes() > crate::spread::PUSH_BYTES_MAX) {
            self.watches.answers.parked.truncate(PARKED_MAX - 1);
            self.watches.answers.parked.push_front(answer);
        }
    }

    /// The peer has its answer.
    pub(crate) fn forget_answer(&mut self, link: LinkId) {
        let owner = self.links.get(&link).map(|link| (link.peer.id(), link.peer_start));
        self.watches.answers.parked.retain(|answer| Some(answer.owner) != owner);
    }
}
