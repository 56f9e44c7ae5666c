//! How the roster follows links and the history, and is saved and passed on.

use super::listing::FormerMember;
use super::{Listing, Member, Roster};
use crate::message::Message;
use crate::{Class, Commit, Host, LinkId, Node, note};
use twinlaw_history::{Enrolment, Role, WriterId};

const NOTE: &str = "roster";

fn is_linked(node: &Node, id: WriterId) -> bool {
    node.plants().any(|plant| plant.peer.id() == id)
}

impl Roster {
    pub fn load(host: &dyn Host) -> Roster {
        let saved = note::read(host, NOTE).or_else(|| note::read::<Vec<FormerMember>>(host, NOTE).map(Listing::from));
        Roster::new(host.identity().enrolment().name(), saved.unwrap_or_default())
    }

    pub fn retire_named<'a>(
        &mut self,
        node: &Node,
        names: &[String],
        enrolled: impl Iterator<Item = &'a Enrolment>,
        known: Vec<WriterId>,
    ) -> Result<(), String> {
        // A plant of which only history has come does not count, but it is asked for missing packs.
        let enrolled = enrolled.map(|it| Member::new(it.id(), it.name()));
        // After a lost disk, a start may wait for a keeper of which it knows only the id. So may any start for
        // a plant whose address has come, and no more.
        let declared = node.view().enrolments().flat_map(|it| node.view().declarations(it.id()));
        let keepers = declared.flat_map(|(_, lists)| lists.iter().flatten()).chain(&known);
        let keepers = keepers.map(|id| Member::new(*id, ""));
        let (members, mut retired) = (Vec::from_iter(enrolled.chain(keepers).chain(self.members())), Vec::new());
        for name in names {
            let is_named = |it: &&Member| (it.name == *name && !name.is_empty()) || format!("{:.12}", it.id) == *name;
            let (linked, absent): (Vec<_>, Vec<_>) =
                members.iter().filter(is_named).cloned().partition(|it| it.id == node.me() || is_linked(node, it.id));
            match (linked.is_empty(), absent.is_empty()) {
                (true, true) => return Err(format!("this plant knows of no plant named {name:?}")),
                (false, true) => return Err(format!("{name:?} is linked to this plant now: stop it first")),
                _ => retired.extend(absent),
            }
        }
        let ids = Vec::from_iter(retired.iter().map(|member| member.id));
        self.merge(retired);
        self.ordered.extend(&ids);
        self.retire(&ids, |id| is_linked(node, id));
        Ok(())
    }

    pub fn start(&mut self, node: &Node, addresses: Vec<(WriterId, String)>, is_established: bool) {
        if node.role() == Role::Plant && node.host().note(NOTE).is_none() {
            // Release 0.1.0 kept only the plants' addresses.
            let name = |id| node.view().enrolment(id).map_or("", |enrolment| enrolment.name());
            let members = addresses.into_iter().map(|(id, _)| Member::new(id, name(id)));
            self.merge(members.collect());
        }
        if let Some(own) = self.members.get_mut(&node.me()).filter(|_| !is_established) {
            // Its hello says so, and to a stranger its list must say the same.
            own.is_joining = true;
        }
        self.take_revocations(node);
    }

    pub fn on_commit(&mut self, node: &Node, commit: &Commit) {
        // A plant with a tick has joined.
        self.has_changed |=
            commit.suffix.seals().iter().any(|seal| seal.role == Role::Plant && seal.previous.is_none());
        if commit.suffix.seals().iter().any(|seal| seal.role == Role::Root) {
            self.take_revocations(node);
        }
    }

    fn take_revocations(&mut self, node: &Node) {
        node.view().revoked().for_each(|writer| self.on_revoked(writer));
    }

    /// Two plants have greeted each other.
    pub fn on_greeted(&mut self, node: &Node, id: LinkId) {
        let (link, own) = (&node.links()[&id], node.host().identity().enrolment());
        self.on_linked(own.id(), own.name(), link.vouch.ours.established, own.id());
        self.on_linked(link.peer.id(), link.peer.name(), link.vouch.theirs.established, own.id());
    }

    pub fn advance(&mut self, node: &mut Node) {
        if node.host().is_ready() {
            self.ordered.clear();
            self.recall_plants(node.me());
            self.on_established(node.me(), |id| is_linked(node, id));
        }
        if let Some(news) = self.take_news(node.now_ms(), node.me()) {
            node.send_to_plants(&Message::Roster(news));
        }
        if let Some(listing) = self.take_unsaved(node.now_ms()) {
            note::save(node, Class::Urgent, NOTE, &listing, |it: &mut Self, node, worked| {
                it.on_saved(worked, node.now_ms())
            });
        }
    }
}
