//! How the exchange drives its [`Follower`](super::Follower).

use super::receiving::{Fetched, Next};
use super::{Locators, Request, Sequel, parts, statement, token};
use crate::link::{Link, encode};
use crate::message::Message;
use crate::transfer::Cargo;
use crate::watch::KEPT_MAX;
use crate::watch::message::{Ask, Ending, Page, Question, Response};
use crate::{Channel, Class, Commit, Exchange, Host, LinkId, Problem};
use bytes::Bytes;
use twinlaw_history::{Role, WriterId};
use twinlaw_store::Verified;

/// A peer that keeps asking for another try must not keep an exchange going for ever.
const REFETCHES_MAX: u32 = 3;

impl Exchange {
    pub(crate) fn load_tokens(&mut self) {
        let list = self.node.list.clone();
        if parts(&list).is_empty() {
            return;
        }
        self.follower.is_loading = true;
        self.job(
            Class::Bulk,
            move |host| (token::load(host, &list), list),
            |exchange, (loaded, list)| {
                exchange.follower.restore(&list, loaded);
                exchange.node.stir_silent_links();
            },
        );
    }

    pub(crate) fn mark_followed(&mut self, commit: &Commit) {
        // A fetched lane may be off the list just now, and back on it before a peer hears of either.
        let is_fetched = commit.suffix.seals().is_empty();
        let followed = || commit.suffix.parts().filter(|part| is_fetched || self.node.list.follows(part));
        self.follower.mark(commit.suffix.seals().is_empty().then(|| commit.suffix.id()), followed);
        let is_own = !is_fetched && commit.suffix.seals().iter().all(|seal| seal.writer == self.node.me);
        if !self.node.is_whole() && !is_own && commit.suffix.parts().any(|part| !self.node.list.follows(part)) {
            self.on_former_lanes_changed();
        }
    }

    /// Fetches the lanes of a carried suffix too, so that the tablet can read them and holds their causes.
    pub(crate) fn follow_carried(&mut self, suffix: &Verified, is_read: bool, link: Option<LinkId>) {
        let Some(writer) = suffix.seals().last().map(|seal| seal.writer) else { return };
        if link.is_some() || !is_read {
            self.follower.want_carried(writer, suffix.parts().map(str::to_owned));
        }
        link.into_iter().for_each(|id| self.follow_once(id, writer));
    }

    /// The peer has handed over this writer's chain, so it should have the lanes too.
    pub(crate) fn follow_once(&mut self, id: LinkId, writer: WriterId) {
        if self.follower.want_once(id, writer) {
            self.on_changed(id);
        }
    }

    pub(crate) fn on_list_changed(&mut self) {
        self.on_former_lanes_changed();
        self.node.link_ids(|_| true).into_iter().for_each(|id| self.on_changed(id));
    }

    pub(crate) fn on_changed(&mut self, id: LinkId) {
        self.follower.ask_again(id, self.node.config.tuning.list_refresh_ms);
        self.node.stir(id);
    }

    pub(crate) fn sweep_follows(&mut self) {
        self.sweep_former_lanes();
        // A plant may have no other way to learn of those runs.
        let is_due =
            |link: &Link| !link.once && link.peer.role() == Role::Plant && self.follower.has_news_for(link.peer.id());
        self.node.link_ids(is_due).into_iter().for_each(|id| self.on_changed(id));
        self.follower.sweep(|id| self.node.links.contains_key(&id)).into_iter().for_each(|id| self.node.stir(id));
        for id in self.follower.downloads.stalled(self.node.now.steady_ms) {
            self.close(id, "the peer stopped answering the work list");
        }
    }

    pub(crate) fn follow_if_due(&mut self, id: LinkId) {
        let now_ms = self.node.now.steady_ms;
        let Some(link) = self.node.links.get(&id).filter(|link| link.spoke && !self.node.is_whole()) else { return };
        let (opening, peer, is_plant) = (&link.opening, link.peer.id(), link.peer.role() == Role::Plant);
        let is_due = !opening.followed || (!link.once && self.follower.is_due(id, now_ms));
        // Packs go first. The peer then knows this tablet's heads, and this tablet has the pack of each run it gets.
        let nothing_to_hand = is_plant && self.node.view.tips(self.node.me).last() == self.carrier.saved().as_ref();
        let packs_done = link.greeted && opening.owed == 0 && (opening.followed || opening.unanswered.is_empty());
        let is_early = !(nothing_to_hand || packs_done);
        // But a new list is much to fetch, and comes down from a plant while they go up.
        let may_be_early = is_plant && !opening.followed && self.follower.is_new_to(peer, &self.node.list);
        if is_due && self.rests.is_resting(&self.node, Cargo::Lanes, id) {
            // Nothing else may stir a link that has just opened.
            self.follower.ask_at(id, self.rests.until_ms(Cargo::Lanes));
        } else if is_due
            && (!is_early || may_be_early)
            && let Some(request) = self.follower.begin(id, peer, &self.node.list, is_early, now_ms)
        {
            self.ask_for_lanes(id, peer, request);
        }
    }

    fn ask_for_lanes(
        &mut self,
        id: LinkId,
        peer: WriterId,
        Request { since, saved, mut lanes, stated, digest }: Request,
    ) {
        let (salt, hops) = (self.node.rng.u64(..), self.next_hops(id));
        let state = move |host: &dyn Host| {
            let summed = statement::sum(host, &mut lanes, salt)?;
            Ok((statement::pages(host, lanes, stated)?, summed, host.incoming(peer, digest)))
        };
        self.job(Class::Bulk, state, move |exchange, stated: Result<_, String>| match stated {
            Ok((pages, summed, incoming)) if exchange.node.links.contains_key(&id) => {
                let kept = incoming.kept().rchunks(KEPT_MAX).next().unwrap_or_default().to_vec();
                let ask = Ask { since, saved, kept, salt: summed.salt, sums: summed.sums() };
                exchange.follower.downloads.begin(id, peer, incoming, summed, exchange.node.now.steady_ms);
                exchange.state_lanes(id, hops, pages, Question::Ask(ask));
            }
            failed => {
                let problem = failed.err().map_or_else(link_ended, Problem::deferred);
                exchange.on_lanes_fetched(id, Fetched { peer, ending: Ending::Failed(problem), admitted: None });
            }
        });
    }

    fn next_hops(&self, id: LinkId) -> u64 {
        self.node.links.get(&id).map_or(0, |link| link.hops + 1)
    }

    /// The statement counts as following what had come when its job began.
    fn state_lanes(&mut self, id: LinkId, hops: u64, pages: Vec<Page>, last: Question) {
        self.node.links.get(&id).inspect(|link| self.follower.on_stated(link.peer.id(), &pages));
        let questions = pages.into_iter().map(Question::State).chain([last]);
        questions
            .for_each(|question| self.node.send_bytes(id, Channel::Urgent, encode(hops, &Message::Question(question))));
    }

    pub(crate) fn on_response(&mut self, id: LinkId, response: Response) -> Result<(), &'static str> {
        let (downloads, now_ms) = (&mut self.follower.downloads, self.node.now.steady_ms);
        match response {
            Response::Differ(groups) => self.on_differ(id, &groups),
            Response::Piece(bytes, is_last) => downloads.on_piece(id, &bytes, is_last, now_ms),
            Response::Pause => downloads.on_pause(id, now_ms),
            Response::End(ending) => downloads.on_end(id, ending, now_ms),
            Response::Changed => {
                self.on_changed(id);
                Ok(())
            }
        }
    }

    fn on_differ(&mut self, id: LinkId, groups: &[(u32, Bytes)]) -> Result<(), &'static str> {
        let lanes = self.follower.downloads.take_summed(id, self.node.now.steady_ms)?.differing(groups);
        let hops = self.next_hops(id);
        self.job(
            Class::Bulk,
            |host| statement::pages(host, lanes, Locators::new()),
            move |exchange, pages| match pages {
                Ok(pages) => exchange.state_lanes(id, hops, pages, Question::Restated),
                Err(reason) => {
                    exchange.node.note_problem(id, &Problem::deferred(reason));
                    exchange.close(id, "the tablet cannot read its lanes");
                }
            },
        );
        Ok(())
    }

    /// What has come over a link that has ended is still kept.
    pub(crate) fn abandon_follow(&mut self, id: LinkId) {
        // It fails if no answer was arriving.
        let _ = self.follower.downloads.on_end(id, Ending::Failed(link_ended()), self.node.now.steady_ms);
    }

    pub(crate) fn advance_follows(&mut self) {
        for id in self.follower.downloads.links() {
            let next = self.follower.downloads.next(id);
            for _ in 0..self.follower.downloads.take_credits(id) {
                self.node.send(id, &Message::Question(Question::More));
            }
            match next {
                Some(Next::Over(fetched)) => self.on_lanes_fetched(id, fetched),
                Some(Next::Task(task)) => self.job(
                    Class::Bulk,
                    |_| task.run(),
                    move |exchange, taken| match exchange.follower.downloads.on_taken(id, taken) {
                        Ok(fetched) => exchange.on_lanes_fetched(id, fetched),
                        Err(true) => exchange.node.send(id, &Message::Question(Question::Cancel)),
                        Err(false) => {}
                    },
                ),
                None => {}
            }
        }
    }

    fn on_lanes_fetched(&mut self, id: LinkId, Fetched { peer, ending, admitted }: Fetched) {
        let Some(sequel) = self.follower.end(id, peer, ending, admitted.map(|(suffix, _)| suffix)) else { return };
        let problem = if let Sequel::Failed(problem) = &sequel { Some(problem) } else { None };
        self.rests.on_download_ended(Cargo::Lanes, problem, self.node.now.steady_ms);
        if let Some(problem) = problem {
            if let Problem::Refused(reason) = problem {
                self.refusals.note(&self.node, Some(id), false, reason);
            }
            self.node.note_problem(id, problem);
            self.follower.ask_at(id, self.node.now.steady_ms + self.node.config.tuning.list_retry_ms);
        } else if let Some((saved, list)) = self.follower.token_to_save(peer, self.node.view.position().0) {
            let warn = |_: &mut Exchange, saved: Result<(), String>| {
                saved.unwrap_or_else(|error| tracing::warn!(%error, "could not save a work list's token"));
            };
            self.job(Class::Bulk, move |host| token::save(host, &list, saved), warn);
        }
        self.node.link_ids(|_| true).into_iter().for_each(|id| self.node.stir(id));
        let Some(opening) = self.node.links.get_mut(&id).map(|link| &mut link.opening) else { return };
        opening.entries += admitted.map_or(0, |(_, new_entries)| new_entries);
        opening.refetches += u32::from(sequel == Sequel::AskAgain && !opening.followed);
        let is_hopeless = opening.refetches > REFETCHES_MAX;
        match sequel {
            Sequel::AskAgain if !is_hopeless => self.follower.ask_at(id, 0),
            Sequel::Restate => {}
            _ => opening.followed = true,
        }
        if is_hopeless {
            self.node.note_problem(id, &Problem::deferred("the peer keeps forgetting the work list"));
        }
    }
}

fn link_ended() -> Problem {
    Problem::Unreachable("the link ended".to_owned())
}
