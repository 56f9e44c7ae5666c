//! Where the work lists meet the node: its links, its outbox and its jobs.

use super::message::{Ending, Question, Response};
use super::{Action, Asker, Event, Pause, Source, Watches};
use crate::held::Deferred;
use crate::link::encode;
use crate::message::Message;
use crate::wiring::Node;
use crate::{Channel, Class, LinkId, WorkList};
use twinlaw_history::Role;

fn asker<'a>(node: &'a Node, id: LinkId, closed: Option<&'a WorkList>, deferred: &'a Deferred) -> Option<Asker<'a>> {
    let link = node.link(id)?;
    let (owner, listens, is_old) = ((link.peer.id(), link.peer_start), !link.once, link.ends.is_old);
    let source =
        if node.role() == Role::Plant { Source::Plant } else { Source::Tablet { closed, is_whole: node.is_whole() } };
    Some(Asker { link: id, owner, listens, is_old, view: node.view(), source, deferred, now_ms: node.now_ms() })
}

impl Watches {
    /// Gives the question back, unless it is about fragments. Then it returns the one that they complete, if any.
    pub fn assemble(
        &mut self,
        node: &mut Node,
        id: LinkId,
        question: Question,
    ) -> Result<Option<Question>, &'static str> {
        let Some(tablet) = node.link(id).map(|link| link.peer.id()) else { return Ok(None) };
        match question {
            Question::Hashes(hashes) => {
                let kept = self.fragments.kept(tablet, &hashes, node.now_ms());
                node.send(id, &Message::Response(Response::Kept(kept)));
                Ok(None)
            }
            Question::Fragment(fragment, is_last) => self.fragments.add((id, tablet), fragment, is_last, node.now_ms()),
            question => Ok(Some(question)),
        }
    }

    /// `closed` is a tablet's [closed list](crate::follow::Follower::closed_list).
    pub fn hear(
        &mut self,
        node: &mut Node,
        id: LinkId,
        question: Question,
        closed: Option<&WorkList>,
        deferred: &Deferred,
    ) -> Result<(), &'static str> {
        let Some(hops) = node.link(id).map(|link| link.hops) else { return Ok(()) };
        let unserved = node.unserved_mut(id).expect("the link was just found");
        if matches!(question, Question::Ask(_) | Question::Restated | Question::Doubted(_)) {
            unserved.asked_hops = hops;
        }
        if matches!(question, Question::Ask(_)) {
            unserved.on_asked();
        }
        asker(node, id, closed, deferred).map_or(Ok(()), |asker| self.on_question(&asker, question))
    }

    /// Whether a long list is due its [next slice](Watches::take_a_slice).
    pub fn is_slice_due(&self) -> bool {
        self.pause == Some(Pause::Over)
    }

    /// Goes on with the request that has least left to apply, and with the lists that are being forgotten.
    pub fn take_a_slice(&mut self, node: &Node, closed: Option<&WorkList>, deferred: &Deferred) {
        self.pause = None;
        self.lists.clear_a_slice();
        let shortest = self.openings.iter().min_by_key(|(_, opening)| opening.statement.lanes.len() - opening.applied);
        if let Some((id, opening)) = shortest.map(|(id, _)| *id).and_then(|id| self.openings.remove_entry(&id))
            && let Some(asker) = asker(node, id, closed, deferred)
        {
            self.open(&asker, opening);
        }
    }

    /// A plant that `is_pressed` has no time to spare for lanes that nobody has asked for.
    pub fn sweep(&mut self, node: &mut Node, is_pressed: bool) {
        self.fragments.expire(node.now_ms());
        let listeners = self.lists.trim();
        self.tell_changed(listeners);
        if let Some(parts) = (!is_pressed).then(|| self.preparing.begin()).flatten() {
            let with_end = self.preparing.wants_ends(node.now_ms());
            node.job(
                Class::Heavy,
                // A failure is met again, and reported, when the lane is asked for.
                move |host| parts.iter().for_each(|part| _ = host.prepare_lane(part, with_end)),
                |watches: &mut Watches, _, ()| watches.preparing.on_done(),
            );
        }
    }

    pub fn start_steps(&mut self, node: &mut Node) {
        if self.pause.is_none() && (!self.openings.is_empty() || self.lists.has_lists_to_clear()) {
            self.pause = Some(Pause::Begun);
            node.job(Class::Hurried, |_| (), |watches: &mut Watches, _, ()| watches.pause = Some(Pause::Over));
        }
        for (link, number, cold) in self.answers.cold.drain(..) {
            node.fetch(cold, crate::Patience::Long, move |watches: &mut Watches, _, pins| {
                watches.answers.on_fetched(link, number, pins, &watches.lists);
            });
        }
        while let Some((class, task)) = self.answers.next_task() {
            node.job(class, |host| task.run(host), |watches: &mut Watches, _, stepped| watches.on_step(stepped));
        }
    }

    /// Sends what is due, up to the next thing that another part must deal with.
    pub fn act(&mut self, node: &mut Node) -> Option<Event> {
        loop {
            match self.actions.pop_front()? {
                Action::Tell(event) => return Some(event),
                Action::Send(id, Response::Changed) => {
                    let now_ms = node.now_ms();
                    node.unserved_mut(id).into_iter().for_each(|unserved| unserved.on_changed(now_ms));
                    node.send(id, &Message::Response(Response::Changed));
                }
                Action::Send(id, response) => {
                    if matches!(response, Response::End(Ending::Level(_))) {
                        node.unserved_mut(id).into_iter().for_each(|unserved| unserved.on_answered());
                    }
                    // An answer counts as following its question, whatever else has come since.
                    let hops = node.link(id).map_or(0, |link| link.unserved.asked_hops + 1);
                    let refusal =
                        if let Response::End(Ending::Failed(it)) = &response { Some(it.clone()) } else { None };
                    node.send_bytes(id, Channel::Bulk, encode(hops, &Message::Response(response)));
                    if let Some(problem) = refusal {
                        return Some(Event::Refused(id, problem));
                    }
                }
            }
        }
    }
}
