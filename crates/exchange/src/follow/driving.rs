//! The questions and jobs of a fetch on one link.

use super::receiving::{Fetched, Next};
use super::{Event, Follower, Locators, Refusal, Request, Sequel, carried, parts, statement, token};
use crate::held::Lanes;
use crate::link::{Link, encode};
use crate::message::Message;
use crate::transfer::{Cargo, Rests};
use crate::watch::KEPT_MAX;
use crate::watch::fragments::Long;
use crate::watch::message::{Ask, Ending, Page, Question, Response};
use crate::{Channel, Class, Commit, Deferral, Host, LinkId, Node, Problem, WorkList};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_history::{Role, WriterId};
use twinlaw_store::Verified;

/// A peer that keeps asking for another try must not keep an exchange going for ever.
const REFETCHES_MAX: u32 = 3;

impl Follower {
    pub fn load_tokens(&mut self, node: &mut Node) {
        let list = node.list().clone();
        if parts(&list).is_empty() {
            return;
        }
        self.is_loading = true;
        node.job(
            Class::Bulk,
            move |host| (token::load(host, &list), list),
            |follower: &mut Self, node, (loaded, list)| {
                follower.restore(&list, loaded);
                node.stir_silent_links();
            },
        );
    }

    pub fn on_commit(&mut self, node: &mut Node, commit: &Commit) {
        // A fetched lane may be off the list just now, and back on it before a peer hears of either.
        let is_fetched = commit.suffix.seals().is_empty();
        let followed = || commit.suffix.parts().filter(|part| is_fetched || node.list().follows(part));
        self.mark(commit.suffix.seals().is_empty().then(|| commit.suffix.id()), followed);
        let is_own = !is_fetched && commit.suffix.seals().iter().all(|seal| seal.writer == node.me());
        if !node.is_whole() && !is_own && commit.suffix.parts().any(|part| !node.list().follows(part)) {
            self.on_former_lanes_changed(node);
        }
    }

    /// Fetches the lanes of a carried suffix too, so that the tablet can read them and holds their causes.
    pub fn follow_carried(&mut self, node: &mut Node, suffix: &Verified, is_read: bool, link: Option<LinkId>) {
        let Some(writer) = suffix.seals().last().map(|seal| seal.writer) else { return };
        if link.is_some() || !is_read {
            self.unread.add((writer, suffix.id()), suffix.parts().map(str::to_owned).collect());
        }
        link.into_iter().for_each(|id| self.follow_once(node, id, writer));
    }

    /// Loose lanes leave the shelf only when the log has their entries, so a plant is asked for those too.
    pub fn follow_loose(&mut self, node: &mut Node, id: LinkId, lanes: &Verified) {
        self.unread.add((node.me(), lanes.id()), lanes.parts().map(str::to_owned).collect());
        self.follow_once(node, id, node.me());
    }

    /// The peer has handed over this writer's chain, so it should have the lanes too.
    pub fn follow_once(&mut self, node: &mut Node, id: LinkId, writer: WriterId) {
        if self.unread.want(id, writer) {
            self.on_changed(node, id);
        }
    }

    pub fn on_list_changed(&mut self, node: &mut Node) {
        self.on_former_lanes_changed(node);
        node.link_ids(|_| true).into_iter().for_each(|id| self.on_changed(node, id));
    }

    pub fn on_changed(&mut self, node: &mut Node, id: LinkId) {
        self.end_back_off(id, node.tuning().list_retry_ms);
        self.ask_again(id, node.tuning().list_refresh_ms);
        node.stir(id);
    }

    pub fn sweep_links(&mut self, node: &mut Node) {
        self.sweep_former_lanes(node);
        self.past.sweep(node);
        // A plant may have no other way to learn of those runs.
        let is_due = |link: &Link| !link.once && link.peer.role() == Role::Plant && self.has_news_for(link.peer.id());
        node.link_ids(is_due).into_iter().for_each(|id| self.on_changed(node, id));
        self.sweep(|id| node.links().contains_key(&id)).into_iter().for_each(|id| node.stir(id));
        for id in self.downloads.stalled(node.now_ms()) {
            self.events.push(Event::Close(id, "the peer stopped answering the work list"));
        }
    }

    /// `is_saved` says that a plant is known to have all of this tablet's own packs.
    pub fn follow_if_due(&mut self, node: &mut Node, rests: &Rests, id: LinkId, is_saved: bool) {
        let now_ms = node.now_ms();
        let Some(link) = node.link(id).filter(|link| link.spoke && !node.is_whole()) else { return };
        let (opening, peer, is_plant) = (&link.opening, link.peer.id(), link.peer.role() == Role::Plant);
        let is_due = !opening.followed || (!link.once && self.is_due(id, now_ms));
        // Packs go first. The peer then knows this tablet's heads, and this tablet has the pack of each run it gets.
        let nothing_to_hand = is_plant && is_saved;
        let packs_done = link.greeted && opening.owed == 0 && (opening.followed || opening.unanswered.is_empty());
        let is_early = !(nothing_to_hand || packs_done);
        // But a new list is much to fetch, and comes down from a plant while they go up.
        let may_be_early = is_plant && !opening.followed && self.is_new_to(peer, node.list());
        // Each question would hand a plant that cannot save the lanes that it lacks, all over again.
        let is_spared = opening.followed
            && link.unsaved_history.is_some()
            && node.links().values().any(|other| !other.once && other.greeted && is_sound_plant(other));
        if is_due && is_spared {
            self.ask_at(id, now_ms + node.tuning().list_retry_ms);
        } else if is_due && rests.is_resting(node, Cargo::Lanes, id) {
            // Nothing else may stir a link that has just opened.
            self.ask_at(id, rests.until_ms(Cargo::Lanes));
        } else if is_due
            && (!is_early || may_be_early)
            && let Some(request) = self.begin(id, peer, node.list(), is_early, now_ms)
        {
            self.ask_for_lanes(node, id, peer, request, is_plant);
        }
    }

    fn ask_for_lanes(
        &mut self,
        node: &mut Node,
        id: LinkId,
        peer: WriterId,
        Request { since, saved, mut lanes, stated, digest }: Request,
        is_plant: bool,
    ) {
        // A statement that broke off is the same the next time.
        let salt = *self.memory_for(peer).salt.get_or_insert_with(|| node.rng().u64(..));
        let refused = self.fetches().any(|fetch| fetch.refusal.is_some()).then(|| node.list().clone());
        let is_judged = self.fetches().any(|fetch| fetch.refusal.as_ref().is_some_and(|it| !it.is_stalled));
        let has_grown = is_plant && self.closed.is_none() && !is_judged && node.host().has_list_grown();
        let hops = self.next_hops(node, id);
        let unclosed = (self.closed.is_none() && !is_plant).then(|| node.list().clone());
        let state = move |host: &dyn Host| {
            refused.map_or(Ok(()), |list| token::forget_closed(host, &list))?;
            let summed = statement::sum(host, &mut lanes, salt)?;
            let all = |list: &WorkList| parts(list).iter().map(|part| (part.clone(), Vec::new())).collect();
            let doubted = unclosed.as_ref().map_or(Some(Vec::new()), |list| statement::doubted(host, list, all(list)));
            // Lanes with no fetched run have no part of anything.
            let unclosed = unclosed.filter(|_| since.is_none());
            let closed = unclosed.filter(|list| statement::has_fetched(host, parts(list)).is_ok_and(|has| !has));
            Ok((statement::pages(host, lanes, stated)?, summed, host.incoming(peer, digest), closed, doubted))
        };
        node.job(Class::Bulk, state, move |follower: &mut Self, node, stated: Result<_, Deferral>| match stated {
            Ok((pages, mut summed, incoming, closed, doubted)) if node.links().contains_key(&id) => {
                closed.inspect(|list| follower.note_closed(list));
                let kept = incoming.kept().rchunks(KEPT_MAX).next().unwrap_or_default().to_vec();
                summed.differed = follower.memory_for(peer).differed.clone();
                let (salt, sums) = (summed.salt, summed.sums());
                let restates = !sums.is_empty() && !summed.differed.is_empty();
                let ask = Ask { since, saved, kept, salt, sums, restates, doubted, has_grown };
                follower.downloads.begin(id, peer, incoming, summed, node.now_ms());
                follower.state_lanes(node, id, hops, pages, Question::Ask(ask));
            }
            failed => {
                let problem = failed.err().map_or_else(link_ended, Problem::deferred);
                follower.on_lanes_fetched(node, id, Fetched { peer, ending: Ending::Failed(problem), admitted: None });
            }
        });
    }

    fn next_hops(&self, node: &Node, id: LinkId) -> u64 {
        node.link(id).map_or(0, |link| link.hops + 1)
    }

    /// The statement counts as following what had come when its job began.
    fn state_lanes(&mut self, node: &mut Node, id: LinkId, hops: u64, pages: Vec<Page>, last: Question) {
        node.link(id).inspect(|link| self.on_stated(link.peer.id(), &pages));
        let questions = Vec::from_iter(pages.into_iter().map(Question::State).chain([last]));
        let Some(long) = Long::of(&questions) else {
            return self.send_statement(node, id, hops, questions.into_iter());
        };
        node.send_bytes(id, Channel::Urgent, encode(hops, &Message::Question(long.hashes())));
        self.downloads.hold_statement(id, long);
    }

    fn send_statement(&mut self, node: &mut Node, id: LinkId, hops: u64, questions: impl Iterator<Item = Question>) {
        self.downloads.queue_statement(id, questions.map(|question| encode(hops, &Message::Question(question))));
        self.state_more(node, id);
    }

    fn state_more(&mut self, node: &mut Node, id: LinkId) {
        let (messages, has_more) = self.downloads.take_statement(id, node.now_ms());
        messages.into_iter().for_each(|message| node.send_bytes(id, Channel::Urgent, message));
        if has_more {
            node.send(id, &Message::Question(Question::Pause));
        }
    }

    pub fn on_response(&mut self, node: &mut Node, id: LinkId, response: Response) -> Result<(), &'static str> {
        let (downloads, now_ms) = (&mut self.downloads, node.now_ms());
        match response {
            Response::Differ(groups, is_last) => self.on_differ(node, id, &groups, is_last),
            Response::Piece(bytes, is_last) => downloads.on_piece(id, &bytes, is_last, now_ms),
            Response::Doubted(runs) => downloads.on_doubted(id, runs, now_ms),
            Response::Pause => downloads.on_pause(id, now_ms),
            Response::End(ending) => downloads.on_end(id, ending, now_ms),
            Response::Behind(lanes) => self.on_behind(node, id, lanes),
            Response::Halved(parts) => {
                downloads.on_query(id, now_ms)?;
                self.fetch_on(id).into_iter().for_each(|fetch| fetch.halved = Some(parts.clone()));
                Ok(())
            }
            Response::Unfetched(parts) => {
                downloads.on_query(id, now_ms)?;
                self.fetch_on(id).into_iter().for_each(|it| (it.is_stalled, it.halved) = (true, parts.clone()));
                Ok(())
            }
            Response::Kept(kept) => {
                let questions = downloads.take_held_statement(id, now_ms)?.questions(kept);
                self.send_statement(node, id, self.next_hops(node, id), questions);
                Ok(())
            }
            Response::More => {
                self.state_more(node, id);
                Ok(())
            }
            Response::Changed => {
                self.on_changed(node, id);
                Ok(())
            }
        }
    }

    fn on_differ(
        &mut self,
        node: &mut Node,
        id: LinkId,
        groups: &[(u32, Bytes)],
        is_last: bool,
    ) -> Result<(), &'static str> {
        let (peer, summed) = self.downloads.summed(id, node.now_ms())?;
        let added = summed.add(groups);
        self.memory_for(peer).differed.extend(added);
        if !is_last {
            return Ok(());
        }
        let lanes = self.downloads.take_summed(id, node.now_ms())?.differing();
        let hops = self.next_hops(node, id);
        node.job(
            Class::Bulk,
            |host| statement::pages(host, lanes, Locators::new()),
            move |follower: &mut Self, node, pages| match pages {
                Ok(pages) => follower.state_lanes(node, id, hops, pages, Question::Restated),
                Err(reason) => {
                    node.note_problem(id, &Problem::deferred(reason));
                    follower.events.push(Event::Close(id, "the tablet cannot read its lanes"));
                }
            },
        );
        Ok(())
    }

    fn on_behind(&mut self, node: &mut Node, id: LinkId, lanes: Lanes) -> Result<(), &'static str> {
        self.downloads.on_query(id, node.now_ms())?;
        self.fetch_on(id).into_iter().for_each(|fetch| fetch.is_behind = true);
        let (hops, list) = (self.next_hops(node, id), self.list_fetched_on(id).unwrap_or(node.list()).clone());
        node.job(
            Class::Bulk,
            move |host| statement::doubted(host, &list, lanes),
            move |follower: &mut Self, node, runs| {
                follower.state_lanes(node, id, hops, Vec::new(), Question::Doubted(runs))
            },
        );
        Ok(())
    }

    /// A whole-history node has brought this list up to date.
    pub fn on_level_with_whole(&mut self, node: &mut Node, id: LinkId, list: &Arc<WorkList>) {
        if node.host().on_list_fetched(list) | note_served(node, id, list) {
            node.job(Class::Bulk, |host| host.save_list_fetched(), |_: &mut Self, _, ()| {});
        }
    }

    /// If the list has changed during a fetch, the parts that are on both lists have been served all the same.
    fn on_earlier_list_served(&mut self, node: &mut Node, served: &Arc<WorkList>) {
        if Arc::ptr_eq(served, node.list()) || !self.is_last_asked(served) || node.is_whole() {
            return;
        }
        if node.host().on_rest_fetched(node.list(), &WorkList::Parts(parts(served) & parts(node.list()))) {
            node.job(Class::Bulk, |host| host.save_list_fetched(), |_: &mut Self, _, ()| {});
        }
    }

    /// What has come over a link that has ended is still kept.
    pub fn on_link_down(&mut self, node: &mut Node, id: LinkId, ended: &Link) {
        // It fails if no answer was arriving.
        let _ = self.downloads.on_end(id, Ending::Failed(link_ended()), node.now_ms());
        self.unread.forget_link(id);
        self.end_former_lanes(node, id, ended);
        // A peer tells of changes only on the standing link that asked last, which may have been this one.
        if !ended.once && !node.is_whole() {
            let others = node.link_ids(|link| !link.once && link.peer.id() == ended.peer.id());
            others.into_iter().for_each(|other| self.on_changed(node, other));
        }
    }

    pub fn advance(&mut self, node: &mut Node) {
        for id in self.downloads.links() {
            // Another peer has been told of a later list, and of what this tablet held without this answer.
            if self.list_fetched_on(id).is_some_and(|list| !self.is_last_asked(list)) {
                self.downloads.outdate(id);
            }
            let next = self.downloads.next(id);
            for _ in 0..self.downloads.take_credits(id) {
                node.send(id, &Message::Question(Question::More));
            }
            match next {
                Some(Next::Over(fetched)) => self.on_lanes_fetched(node, id, fetched),
                Some(Next::Task(task)) => node.job(
                    Class::Bulk,
                    |host| task.checked(&host.store().snapshot()).run(),
                    move |follower: &mut Self, node, taken| match follower.downloads.on_taken(id, taken) {
                        Ok(fetched) => follower.on_lanes_fetched(node, id, fetched),
                        Err(true) => node.send(id, &Message::Question(Question::Cancel)),
                        Err(false) => {}
                    },
                ),
                None => {}
            }
        }
    }

    fn drop_if_read(&mut self, node: &mut Node, mut names: Vec<carried::Name>) {
        if names.is_empty() {
            return;
        }
        let read = move |host: &dyn Host| {
            names.retain(|(_, id)| carried::is_read(host, *id).unwrap_or(false));
            names
        };
        node.job(Class::Heavy, read, |follower: &mut Self, _, read| {
            read.into_iter().for_each(|it| follower.unread.remove(it))
        });
    }

    /// Asks a plant that has refused a grown list for all but those of the `halved` parts that have joined it. Without those,
    /// any part may be one. `stalled` is the list that was asked for, if the archive was the reason. False if this is not the time.
    fn ask_for_rest(
        &mut self,
        node: &mut Node,
        id: LinkId,
        problem: &Problem,
        (halved, stalled): (Option<Vec<String>>, Option<Arc<WorkList>>),
        is_early: bool,
    ) -> bool {
        let is_due = problem.delay().is_some() && self.closed.is_none() && self.fetches().next().is_none();
        let Some(peer) = node.link(id).filter(|_| is_due && !node.is_whole()).map(|link| link.peer.id()) else {
            return false;
        };
        let Some(settled) = node.host().list_before_growth() else { return false };
        let (of, halved) = (node.list().clone(), halved.map(BTreeSet::from_iter));
        let is_served = |part: &&String| settled.follows(part) || halved.as_ref().is_some_and(|it| !it.contains(*part));
        let list = Arc::new(WorkList::Parts(parts(&of).iter().filter(is_served).cloned().collect()));
        if stalled.as_ref().is_some_and(|asked| parts(asked).is_subset(parts(&list))) {
            return false;
        }
        let refusal = Some(Refusal { problem: problem.clone(), of, is_stalled: stalled.is_some() });
        let request = self.begin_after(refusal, id, peer, &list, is_early, node.now_ms());
        request.map(|request| self.ask_for_lanes(node, id, peer, request, true)).is_some()
    }

    fn on_lanes_fetched(&mut self, node: &mut Node, id: LinkId, Fetched { peer, ending, admitted }: Fetched) {
        let fetch = self.peers.get(&peer).and_then(|memory| memory.fetch.as_ref()).filter(|fetch| fetch.link == id);
        let (is_behind, is_early) = fetch.map_or((false, false), |it| (it.is_behind, it.is_early));
        let stalled = fetch.filter(|it| it.is_stalled).map(|it| it.list.clone());
        // The plant knew nothing of a later list.
        let halved = fetch.filter(|it| Arc::ptr_eq(&it.list, node.list())).and_then(|it| it.halved.clone());
        if let Some((rest, refusal)) = fetch.and_then(|it| Some((&it.list, it.refusal.as_ref()?)))
            && matches!(ending, Ending::Level(_))
            && (node.host().on_rest_fetched(&refusal.of, rest) | note_served(node, id, rest))
        {
            node.job(Class::Bulk, |host| host.save_list_fetched(), |_: &mut Self, _, ()| {});
        }
        let answered = fetch.filter(|it| matches!(ending, Ending::Level(_)) && it.refusal.is_none());
        let answered = answered.map(|it| (it.list.clone(), it.carried.clone()));
        let Some(sequel) = self.end(id, peer, ending, admitted.map(|(suffix, _)| suffix)) else { return };
        self.past.on_fetch_ended(id, &sequel);
        let first_ms = node.tuning().list_retry_ms;
        let mut is_overtaken = false;
        if let Some((list, carried)) = answered {
            node.link_ids(|_| true).into_iter().for_each(|link| self.end_back_off(link, first_ms));
            if node.link(id).is_some_and(|link| link.peer_whole || link.peer.role() == Role::Plant) {
                self.note_closed(&list);
                self.on_level_with_whole(node, id, &list);
                self.on_earlier_list_served(node, &list);
                is_overtaken = !self.is_last_asked(&list) || !Arc::ptr_eq(node.list(), &node.host().work_list());
            }
            let may_have_loose = |link: &Link| link.peer_whole || link.peer_loose != 0;
            if !carried.is_empty() && node.tablet_at(id).is_some() && may_have_loose(&node.links()[&id]) {
                self.events.push(Event::Carries(id, carried.iter().map(|(_, suffix)| *suffix).collect()));
            }
            self.drop_if_read(node, carried);
        }
        let problem = if let Sequel::Failed(problem) = &sequel { Some(problem) } else { None };
        let refusal = problem.filter(|_| is_behind || stalled.is_some());
        if refusal.is_some_and(|problem| self.ask_for_rest(node, id, problem, (halved, stalled), is_early)) {
            return;
        }
        self.events.push(Event::Fetched(id, problem.cloned()));
        if let Some(problem) = problem {
            node.note_problem(id, problem);
            let wait_ms = if node.tablet_at(id).is_some() { self.back_off(id, first_ms) } else { first_ms };
            self.ask_at(id, node.now_ms() + wait_ms);
        } else if let Some((saved, list)) = self.token_to_save(peer, node.view().position().0) {
            let warn = |_: &mut Self, _: &mut Node, saved: Result<(), Deferral>| {
                saved.unwrap_or_else(|error| tracing::warn!(%error, "could not save a work list's token"));
            };
            node.job(Class::Bulk, move |host| token::save(host, &list, saved), warn);
        }
        if admitted.is_some_and(|(_, new_entries)| new_entries > 0) {
            // What is remembered of a peer goes by its id, so its clone would be taken to know of these runs.
            let start = node.link(id).map(|link| link.peer_start);
            // Nor can any other plant be left to the sweep: a sync with its clone may come first.
            let must_hear = |link: &Link| link.peer.id() == peer || link.peer.role() == Role::Plant;
            let is_due = |link: &Link| !link.once && must_hear(link) && Some(link.peer_start) != start;
            node.link_ids(is_due).into_iter().for_each(|other| self.on_changed(node, other));
        }
        node.link_ids(|_| true).into_iter().for_each(|id| node.stir(id));
        let Some(opening) = node.opening_mut(id) else { return };
        opening.entries += admitted.map_or(0, |(_, new_entries)| new_entries);
        opening.refetches += u32::from(sequel == Sequel::AskAgain && !opening.followed);
        let is_hopeless = opening.refetches > REFETCHES_MAX;
        match sequel {
            Sequel::AskAgain if !is_hopeless => self.ask_at(id, 0),
            Sequel::Restate => {}
            // The answer has settled no part that had joined, so the exchange needs another.
            Sequel::Nothing if is_overtaken => {}
            _ => opening.followed = true,
        }
        if is_hopeless {
            node.note_problem(id, &Problem::deferred("the peer keeps forgetting the work list"));
            self.ask_at(id, node.now_ms() + first_ms);
        }
    }
}

/// The peer has brought these lanes up to date. True if the host has news to save.
fn note_served(node: &Node, id: LinkId, lanes: &Arc<WorkList>) -> bool {
    node.link(id).is_some_and(is_sound_plant) && node.host().on_served_by_plant(lanes)
}

fn is_sound_plant(link: &Link) -> bool {
    link.peer.role() == Role::Plant && link.unsaved_history.is_none()
}

fn link_ended() -> Problem {
    Problem::Unreachable("the link ended".to_owned())
}
