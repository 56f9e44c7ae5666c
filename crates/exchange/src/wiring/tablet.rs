//! Seals a tablet's patches, holds its hellos back until they would be true, and acts on how its fetches end.

use crate::follow::{Event, Follower, LoadedParts};
use crate::message::Message;
use crate::transfer::Cargo;
use crate::{Class, Exchange, LinkId, Patience, Problem};
use twinlaw_history::{Role, Tip};

impl Exchange {
    /// Whether this node's hello would tell the whole truth.
    pub(super) fn can_speak(&self) -> bool {
        !self.held.shelf().is_loading()
            && !self.is_silent
            && !self.sealer.is_owed()
            && !self.follower.is_loading()
            && !self.downloads.is_loading()
    }

    pub(super) fn on_link_opened(&mut self) {
        self.node.host.set_connected(true);
        self.carrier.on_news();
        self.sealer.hurry(&self.node);
    }

    /// Saves what would otherwise wait for a job. It blocks, and is for a node that has stopped all its jobs.
    pub fn stop(&mut self) {
        self.carrier.set_importing(self.intake.is_busy());
        self.carrier.save_now(&self.node);
        self.node.host.save_list_fetched();
    }

    pub(super) fn act_on_follower(&mut self) {
        for event in self.follower.take_events() {
            match event {
                Event::Fetched(id, problem) => {
                    self.rests.on_download_ended(Cargo::Lanes, problem.as_ref(), self.node.now_ms());
                    // The question of ages shares its round trip with the fetch that may follow.
                    if problem.is_none() {
                        self.asking.ask(&mut self.node, id);
                    }
                    if let Some(Problem::Refused(reason)) = problem {
                        self.note_refusal(Some(id), false, &reason);
                    }
                }
                Event::Carries(id, suffixes) => self.held.fetch_carried_causes(&mut self.node, id, suffixes),
                Event::Close(id, reason) => self.close(id, reason),
            }
        }
    }

    pub(super) fn tell_what_was_loaded(&mut self, id: LinkId, known: Vec<Tip>) -> Result<(), &'static str> {
        let asker = self.node.tablet_at(id).filter(|_| self.node.role == Role::Plant);
        let tablet = asker.ok_or("only a plant tells a tablet what that has loaded")?;
        let shelved = self.held.shelf().tips(Some(tablet)).into_iter().map(|(_, tip)| tip);
        let shelved = Vec::from_iter(shelved.filter(|tip| !known.contains(tip)));
        // A tablet that follows everything gets the ticks that adopted them.
        let ends = shelved.iter().filter(|_| !self.node.links[&id].peer_whole);
        let ends = ends.flat_map(|tip| self.held.shelf().stretch(tablet, *tip));
        let adopted = Vec::from_iter(ends.filter_map(|tip| self.held.adopted((tablet, tip)).cloned()));
        let is_sure = self.node.host.is_ready()
            && self.told_unsaved_history.is_none()
            && self.doubt.is_none()
            && self.touch_lease().is_some_and(|lease| lease.covers(self.node.now_ms()))
            && shelved.iter().all(|tip| self.held.adopted((tablet, *tip)).is_some());
        self.node.read_within(
            (Class::Bulk, Patience::Short),
            move |host| LoadedParts::read(host, tablet, &known, is_sure).with_adopted(&known, &shelved, &adopted),
            move |_: &mut Follower, node, parts| node.send(id, &Message::Loaded(parts)),
        );
        Ok(())
    }

    pub(super) fn seal_if_due(&mut self) {
        if !self.sealer.begin_if_due(&self.node) {
            return;
        }
        self.carrier.on_news();
        let witnesses = self.take_witnesses();
        self.job(
            Class::Commit,
            |host| host.seal(witnesses),
            |Exchange { node, sealer, carrier, .. }, sealed| {
                sealer.on_sealed(node, sealed.is_ok());
                if let Err(reason) = sealed {
                    let problem = Problem::deferred(format!("this tablet cannot seal its patches: {reason}"));
                    node.link_ids(|_| true).into_iter().for_each(|id| node.note_problem(id, &problem));
                    carrier.set_problem(problem);
                }
            },
        );
    }
}
