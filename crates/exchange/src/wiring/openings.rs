//! Takes the exchange that opens each link as far as it can go, and ends it when no part has more to do for it.

use crate::message::{ChainTip, Message};
use crate::{Class, Exchange, LinkId, Problem, Reply, SyncCall, SyncWith, Synced};
use twinlaw_history::Role;

impl Exchange {
    /// One exchange with one node, both ways, on a link of its own.
    pub fn sync(&mut self, call: impl Into<SyncCall>, reply: Reply<Synced>) {
        let SyncCall { with, caller } = call.into();
        self.end_abandoned_syncs();
        let addresses = match with {
            SyncWith::Any => self.peers_to_try(None),
            SyncWith::First(address) => self.peers_to_try(Some(address)),
            SyncWith::Only(address) => vec![address],
        };
        if self.syncs.begin(&mut self.node, addresses, caller, reply) {
            self.sealer.hurry(&self.node);
        }
    }

    pub(super) fn end_abandoned_syncs(&mut self) {
        for id in self.syncs.abandoned(&self.node) {
            self.hang_up(id, "nobody waits for this sync any more");
        }
    }

    fn time_catch_up(&mut self, id: LinkId) {
        if let Some(link) = self.node.links.get_mut(&id).filter(|link| !link.mesh)
            && link.opening.take_level()
        {
            self.catch_ups.note(self.node.now.steady_ms - link.opened_ms);
            if link.peer_whole && self.node.is_whole() {
                let list = self.node.list.clone();
                self.follower.on_level_with_whole(&mut self.node, id, &list);
            }
        }
    }

    pub(super) fn on_level(&mut self, id: LinkId, entries: u64, problem: Option<Problem>, tips: Vec<ChainTip>) {
        if let Some(Problem::Refused(reason)) = &problem {
            self.note_refusal(Some(id), true, reason);
        }
        self.node.links.entry(id).and_modify(|link| link.opening.on_peer_level(entries, problem));
        self.time_catch_up(id);
        if self.node.is_whole() && !tips.is_empty() {
            self.on_shown(id, tips, true);
            self.start_stream(id);
        }
        self.node.stir(id);
    }

    pub(super) fn advance_openings(&mut self) {
        self.renew_word_of_unsaved_history();
        self.answer_postponed();
        while let Some(id) = self.node.stirred.pop_first() {
            if self.node.links.get(&id).is_some_and(|link| !link.spoke) && self.can_speak() {
                self.speak(id);
            }
            let is_saved = self.node.role == Role::Tablet && self.carrier.is_own_saved(&self.node, &self.held);
            self.follower.follow_if_due(&mut self.node, &self.rests, id, is_saved);
            self.fetch_photos_if_due(id);
            self.finish_opening(id);
        }
    }

    fn finish_opening(&mut self, id: LinkId) {
        if self.awaits_tablet(id) || self.awaits_second_copy(id) || self.is_gated(id) || self.carrier.awaits_answer(id)
        {
            return;
        }
        let (whole, fetching) = (self.node.is_whole(), self.photos.is_fetching_on(id));
        let Some(link) = self.node.links.get_mut(&id) else { return };
        let opening = &mut link.opening;
        let busy = opening.comparing || opening.owed > 0 || opening.awaits_witness || (fetching && !link.mesh);
        if !link.greeted || busy || self.owed.has_postponed(id) || !(whole || opening.followed) {
            return;
        }
        if self.node.role == Role::Plant && link.peer_whole && !link.mesh && opening.ask_for_photos() {
            // A whole-history tablet may have photos of history that it did not hand over.
            self.fetch_photos(|it| it.photos.any(&mut it.node, id));
            return self.node.stir(id);
        }
        // A commit can be seen before the result of the job that made it, which has the count and the witness.
        if link.once && (self.downloads.brings_packs(id) || self.telling.lags.holds_up(id)) {
            return;
        }
        opening.caught_up |= link.behind.is_admitted();
        let (is_whole_tablet, is_once) = (link.peer_whole && !link.mesh, link.once);
        // A dated file is often loaded as soon as a sync returns.
        if self.asking.ask(&mut self.node, id)
            | self.follower.regain_past(&mut self.node, id, self.carrier.saved())
            | (self.seeking.ask(&mut self.node, &self.carrier, id) && is_once)
        {
            return;
        }
        let opening = &mut self.node.links.get_mut(&id).expect("asking leaves the link open").opening;
        if !std::mem::replace(&mut opening.level_sent, true) {
            // A whole-history tablet should leave with the witness of its own suffix, so that the hashes agree.
            let witnessed = self.node.role == Role::Plant && is_whole_tablet && opening.entries > 0;
            let tips = if witnessed { self.node.view.tips(self.node.me) } else { Vec::new() };
            let tips = tips.into_iter().map(|tip| (self.node.me, tip)).collect();
            let level = Message::Level { entries: opening.entries, problem: opening.problem.clone(), tips };
            self.node.send(id, &level);
        }
        self.time_catch_up(id);
        let link = self.node.links.get_mut(&id).expect("sending leaves the link open");
        let Some((sync, sent)) = link.opening.end_sync(link.peer.name()) else { return };
        // A tablet that follows only the recalls shows no part as current.
        let only_delivers = matches!(&*self.node.list, crate::WorkList::Parts(lanes) if lanes.len() <= 1);
        let lack = link.lack().filter(|_| !only_delivers);
        let outcome = sent.and_then(|sent| lack.map_or(Ok(sent), Err)).map(|sent| Synced {
            peer: link.peer.name().to_owned(),
            sent,
            received: link.opening.entries,
            bytes_sent: link.bytes_sent,
            bytes_received: link.bytes_received,
            round_trips: link.hops.div_ceil(2),
            saved_ms: sync.saved_ms.unwrap_or(self.node.now.steady_ms) - sync.called_ms,
        });
        let may_be_behind = link.peer_whole && outcome.is_ok() && self.node.host.may_withhold();
        self.hang_up(id, "the exchange is over");
        if !may_be_behind {
            return self.end_sync(id, sync, outcome);
        }
        self.job(
            Class::Bulk,
            |host| host.require_all_shown(),
            move |it, shown| {
                it.end_sync(id, sync, shown.map_err(Problem::Deferred).and(outcome));
            },
        );
    }
}
