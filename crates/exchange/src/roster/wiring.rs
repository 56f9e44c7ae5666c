//! Connects the roster to links, the note and the history.

use super::{Member, Roster};
use crate::message::Message;
use crate::{Class, Commit, Exchange, Host, LinkId};
use std::collections::BTreeMap;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Decree, Role, WriterId};

const NOTE: &str = "roster";

impl Exchange {
    /// The other plants that count, with their names: all that have ever been linked to the fleet, less those that are
    /// revoked or retired. A plant and its replacement have one name, and are one plant.
    pub fn counted_plants(&self) -> &BTreeMap<WriterId, String> {
        self.roster.counted()
    }

    /// Whether a plant is revoked or retired, so that nothing should wait for it.
    pub fn is_gone(&self, id: WriterId) -> bool {
        self.roster.is_gone(id)
    }

    /// The name of a plant that has been linked to the fleet.
    pub fn plant_name(&self, id: WriterId) -> Option<&str> {
        self.roster.name(id)
    }

    /// Stops counting the plants of these names, until one of them is linked again. On an error nothing has changed.
    pub fn retire(&mut self, names: &[String]) -> Result<(), String> {
        // A plant of which only history has come does not count, but it is asked for missing packs.
        let enrolled = self.enrolled_plants().map(|it| Member { id: it.id(), name: it.name().to_owned(), turns: 0 });
        let (members, mut retired) = (Vec::from_iter(enrolled.chain(self.roster.members())), Vec::new());
        for name in names {
            let is_named = |it: &&Member| it.name == *name || format!("{:.12}", it.id) == *name;
            let (linked, absent): (Vec<_>, Vec<_>) =
                members.iter().filter(is_named).cloned().partition(|it| self.is_linked(it.id));
            match (linked.is_empty(), absent.is_empty()) {
                (true, true) => return Err(format!("this plant knows of no plant named {name:?}")),
                (false, true) => return Err(format!("{name:?} is linked to this plant now: stop it first")),
                _ => retired.extend(absent),
            }
        }
        self.roster.merge(retired.clone(), |_| false);
        retired.into_iter().for_each(|member| self.roster.retire(member.id));
        Ok(())
    }

    /// Whether the list of plants that count would be the same after a restart.
    pub fn is_roster_durable(&self) -> bool {
        self.roster.is_durable()
    }

    fn is_linked(&self, id: WriterId) -> bool {
        id == self.node.me || self.plants().any(|plant| plant.enrolment.id() == id)
    }

    pub(crate) fn load_roster(host: &dyn Host) -> Roster {
        let saved = crate::note::read(host, NOTE);
        Roster::new(host.identity().enrolment().name(), saved.unwrap_or_default())
    }

    pub(crate) fn start_roster(&mut self) {
        if self.node.role == Role::Plant && self.node.host.note(NOTE).is_none() {
            // Release 0.1.0 kept only the plants' addresses.
            let name = |id| self.node.view.enrolment(id).map_or("", |enrolment| enrolment.name()).to_owned();
            let members = self.dialler.addresses().into_iter().map(|(id, _)| Member { id, name: name(id), turns: 0 });
            self.roster.merge(members.collect(), |_| false);
        }
        self.take_revocations();
    }

    pub(crate) fn mark_roster(&mut self, commit: &Commit) {
        if commit.suffix.seals().iter().any(|seal| seal.role == Role::Root) {
            self.take_revocations();
        }
    }

    fn take_revocations(&mut self) {
        for decree in self.node.view.decrees() {
            if let Decree::Revoke { writer, .. } = decree {
                self.roster.on_revoked(*writer);
            }
        }
    }

    /// Two plants have greeted each other.
    pub(crate) fn enter_in_roster(&mut self, id: LinkId) {
        for plant in [&self.node.links[&id].peer, self.node.host.identity().enrolment()] {
            self.roster.on_linked(plant.id(), plant.name());
        }
    }

    pub(crate) fn send_roster(&mut self, id: LinkId) {
        self.node.send(id, &Message::Roster(self.roster.members()));
    }

    pub(crate) fn on_roster(&mut self, members: Vec<Member>) {
        // A link can outlast its plant by seconds, so only the plant itself says that it is alive. It hears of this too.
        self.roster.merge(members, |id| id == self.node.me);
    }

    pub(crate) fn advance_roster(&mut self) {
        if let Some(news) = self.roster.take_news(self.node.now.steady_ms) {
            self.node.send_to_plants(&Message::Roster(news));
        }
        if let Some(members) = self.roster.take_unsaved(self.node.now.steady_ms) {
            let save = move |host: &dyn Host| host.set_note(NOTE, &members.to_cbor());
            self.job(Class::Urgent, save, |exchange, result| {
                let result = result.inspect_err(|error| tracing::warn!(%error, "could not save the list of plants"));
                exchange.roster.on_saved(result.is_ok(), exchange.node.now.steady_ms);
            });
        }
    }
}
