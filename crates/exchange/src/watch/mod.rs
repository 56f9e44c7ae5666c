//! Serving work lists. A node remembers each tablet's list and marks the lanes that move, so a later request costs
//! what is missing and not the size of the list.

mod answers;
mod growing;
mod lists;

use crate::message::{Change, End, Message, Staged, Stated, Token, TransferId};
use crate::{Commit, Exchange, LinkId};
use answers::{Answers, Request};
use foldhash::fast::FixedState;
use lists::Lists;
use std::collections::BTreeSet;
use std::hash::BuildHasher;
use twinlaw_store::LogPosition;

/// Memory for statements that are still arriving or waiting their turn. Past it, the largest that is arriving is dropped.
const PENDING_BYTES_MAX: usize = 384 << 20;

/// The pages of a statement that have come so far.
#[derive(Debug, Default)]
pub(crate) struct Statement {
    lanes: Vec<Stated>,
    size_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Watches {
    lists: Lists,
    answers: Answers,
    /// The links on which a statement may be arriving.
    stating: BTreeSet<LinkId>,
}

impl Exchange {
    pub(crate) fn mark_watches(&mut self, commit: &Commit) {
        // A tablet is not told of a pack of its own that it has just offered.
        let mut sources = Vec::new();
        if let [seal] = commit.suffix.seals() {
            let holders = self.pulls.holders((seal.writer, seal.tip)).map(|(link, _)| link);
            sources.extend(holders.filter(|link| self.tablet_at(*link) == Some(seal.writer)));
        }
        self.watches.lists.mark(commit, &sources).into_iter().for_each(|link| self.send(link, &Message::Changed));
    }

    pub(crate) fn on_statement(&mut self, id: LinkId, mut lanes: Vec<Stated>) -> Result<(), &'static str> {
        if lanes.iter().any(|lane| lane.part.len() > twinlaw_history::limits::PART_BYTES) {
            return Err("a part's name is past the limit");
        }
        let statement = &mut self.links.get_mut(&id).expect("the caller found the link").statement;
        lanes.iter_mut().for_each(|lane| lane.held.shrink_to_fit());
        let size_bytes = |lane: &Stated| size_of::<Stated>() + lane.part.len() + size_of_val(&lane.held[..]);
        statement.size_bytes += lanes.iter().map(size_bytes).sum::<usize>();
        statement.lanes.append(&mut lanes);
        self.watches.stating.insert(id);
        self.watches.stating.retain(|id| self.links.get(id).is_some_and(|link| link.statement.size_bytes > 0));
        let arriving = self.watches.stating.iter().map(|id| (self.links[id].statement.size_bytes, *id));
        let arriving_bytes: usize = arriving.clone().map(|(size_bytes, _)| size_bytes).sum();
        if arriving_bytes + self.watches.answers.queued_bytes() > PENDING_BYTES_MAX {
            let largest = arriving.max().map_or(id, |(_, largest)| largest);
            self.close(largest, "too many work lists wait for an answer here; try again later");
        }
        Ok(())
    }

    pub(crate) fn on_want_lanes(
        &mut self,
        id: LinkId,
        transfer: TransferId,
        since: Option<Token>,
        saved: Option<u64>,
        staged: Option<Staged>,
    ) {
        self.take_commits();
        let Some(link) = self.links.get_mut(&id) else { return };
        let (owner, listener) = ((link.peer.id(), link.peer_start), (!link.once).then_some(id));
        let Statement { lanes: statement, size_bytes } = std::mem::take(&mut link.statement);
        // Within one start a tablet only gains entries, so an answer to the same lanes still does.
        let stated = statement.iter().filter(|it| it.change != Change::Moved).map(|it| (&it.part, it.change as u8));
        let digest = stated.fold(0, |digest, lane| FixedState::with_seed(digest).hash_one(lane));
        let digest = FixedState::with_seed(digest).hash_one(since.map(|since| (since.watch, since.position)));
        if let Some(answer) = staged.and_then(|_| self.watches.answers.unfinished(owner, digest)) {
            return self.send_answer(id, transfer, answer, staged, true, true);
        }
        let slot = match since.map(|token| self.watches.lists.honouring(owner.0, token)) {
            None => self.watches.lists.create(owner, self.rng.u64(..)),
            Some(None) => return self.end_upload(id, transfer, End::Forgotten),
            Some(Some((earlier, slot))) => {
                if earlier != owner
                    && let Some(listener) = self.watches.lists.transfer(earlier, owner, self.rng.u64(..))
                {
                    self.send(listener, &Message::Changed);
                }
                slot
            }
        };
        let (after, watch) = (since.map_or(0, |since| since.position), self.watches.lists.watch(slot));
        if statement.iter().any(|stated| matches!(stated.change, Change::Added | Change::Dropped)) {
            watch.id = self.rng.u64(..);
        }
        let floor = LogPosition(after.min(saved.unwrap_or(after)));
        let lanes = self.watches.lists.requests(slot, floor, LogPosition(after), statement);
        let watch = self.watches.lists.watch(slot);
        (watch.listener, watch.used_ms) = (listener.or(watch.listener), self.now.steady_ms);
        // `view` is exactly the history that the marks reflect, so all of a tick's runs are sent or none.
        let token = Token { watch: watch.id, position: self.view.position().0 };
        if lanes.is_empty() {
            self.end_upload(id, transfer, End::Lanes { token, stale: false });
        } else {
            let request = Request {
                link: id,
                transfer,
                owner,
                digest,
                staged,
                snapshot: self.view.clone(),
                lanes,
                size_bytes,
                token,
            };
            self.watches.answers.queue(request);
        }
    }

    pub(crate) fn sweep_watches(&mut self) {
        self.watches.answers.sweep(self.now.steady_ms);
        self.watches.lists.trim().into_iter().for_each(|link| self.send(link, &Message::Changed));
        self.sweep_follows();
    }
}
