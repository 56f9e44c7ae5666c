//! The parts that a tablet has fetched from a plant with no other in reach, until another plant has seen their heads.
//!
//! A tablet states only the lanes that it follows, and its list changes with each shift. These are the lanes in which it
//! most likely has an entry's last copy, so it states them once more even after they have left the list.

use super::talk::Talk;
use crate::{Class, Exchange, Host, LinkId, WorkList};
use std::collections::BTreeSet;
use std::sync::Arc;
use twinlaw_history::Role;
use twinlaw_history::cbor::Codec;

const NOTE: &str = "unconfirmed parts";
/// A quarter of what all notes may take. Past it, the parts that have left the list are forgotten.
const NAME_BYTES_MAX: usize = 1 << 20;

pub(super) struct Unconfirmed {
    parts: BTreeSet<String>,
    /// The list that was last added to them.
    added: Option<Arc<WorkList>>,
    /// The links whose plants have said that they are alone.
    alone: BTreeSet<LinkId>,
    /// What has been stated, and on which link.
    stated: Option<(LinkId, Vec<String>)>,
    is_unsaved: bool,
    is_saving: bool,
}

impl Unconfirmed {
    pub fn new(host: &dyn Host) -> Self {
        let parts = host.note(NOTE).and_then(|bytes| Vec::<String>::from_cbor(&bytes).ok());
        let (added, alone, stated, is_unsaved, is_saving) = Default::default();
        Unconfirmed { parts: parts.into_iter().flatten().collect(), added, alone, stated, is_unsaved, is_saving }
    }

    fn on_alone(&mut self, link: LinkId, list: &Arc<WorkList>) {
        self.alone.insert(link);
        self.stated = None;
        let WorkList::Parts(parts) = &**list else { return };
        if self.added.replace(list.clone()).is_some_and(|added| Arc::ptr_eq(&added, list))
            || parts.is_subset(&self.parts)
        {
            return;
        }
        if self.parts.union(parts).map(String::len).sum::<usize>() > NAME_BYTES_MAX {
            self.parts.clear();
        }
        let mut room = NAME_BYTES_MAX;
        let fits = |part: &&String| room.checked_sub(part.len()).map(|left| room = left).is_some();
        self.parts.extend(parts.iter().take_while(fits).cloned());
        self.is_unsaved = true;
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// The parts to state on this link, whose plant has said by now if it is alone.
    pub fn state(&mut self, link: LinkId) -> Vec<String> {
        let parts = Vec::from_iter(self.parts.iter().filter(|_| !self.alone.contains(&link)).cloned());
        self.stated = Some((link, parts.clone()));
        parts
    }

    /// The exchange on this link has ended well, so the plant has what was stated there.
    pub fn on_level(&mut self, link: LinkId) {
        if let Some((_, parts)) = self.stated.take_if(|(on, parts)| *on == link && !parts.is_empty()) {
            parts.iter().for_each(|part| _ = self.parts.remove(part));
            (self.added, self.is_unsaved) = (None, true);
        }
    }
}

impl Exchange {
    /// Warns a tablet that what it is about to fetch may be on no other plant. A plant with no fleet never does.
    pub(crate) fn say_if_alone(&mut self, id: LinkId) {
        let has_list =
            self.node.links.get(&id).is_some_and(|link| link.peer.role() == Role::Tablet && !link.peer_whole);
        if has_list
            && self.node.role == Role::Plant
            && !self.counted_plants().is_empty()
            && !self.plants().any(|plant| plant.responsive)
        {
            self.tell(id, Talk::Alone);
        }
    }

    pub(super) fn on_plant_alone(&mut self, id: LinkId) {
        self.held.unconfirmed.alone.retain(|id| self.node.links.contains_key(id));
        self.held.unconfirmed.on_alone(id, &self.node.list);
        self.save_unconfirmed();
    }

    pub(super) fn save_unconfirmed(&mut self) {
        let unconfirmed = &mut self.held.unconfirmed;
        if !unconfirmed.is_unsaved || std::mem::replace(&mut unconfirmed.is_saving, true) {
            return;
        }
        unconfirmed.is_unsaved = false;
        let parts = Vec::from_iter(unconfirmed.parts.iter().cloned()).to_cbor();
        self.job(
            Class::Bulk,
            move |host| host.set_note(NOTE, &parts),
            |exchange, saved| {
                exchange.held.unconfirmed.is_saving = false;
                saved.err().inspect(
                    |error| tracing::warn!(%error, "could not save which parts came from a plant that was alone"),
                );
            },
        );
    }
}
