//! The carried suffixes whose lanes have yet to be fetched. Until they are, the tablet lacks those suffixes' causes.
//!
//! Each peer that hands a chain over is asked for them once. It may lack them too, so only the log says when they are here.

use crate::{Host, LinkId};
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::{Hash, WriterId};
use twinlaw_store::{Result, Source};

/// A suffix's writer and id.
pub(super) type Name = (WriterId, Hash);

struct Suffix {
    parts: Vec<String>,
    asked_on: Vec<LinkId>,
}

#[derive(Default)]
pub(super) struct Unread {
    suffixes: BTreeMap<WriterId, BTreeMap<Hash, Suffix>>,
    /// The writers to ask about on each link.
    due: BTreeMap<LinkId, BTreeSet<WriterId>>,
}

impl Unread {
    pub fn add(&mut self, (writer, id): Name, parts: Vec<String>) {
        self.suffixes.entry(writer).or_default().insert(id, Suffix { parts, asked_on: Vec::new() });
    }

    pub fn remove(&mut self, (writer, id): Name) {
        if self.suffixes.get_mut(&writer).is_some_and(|suffixes| suffixes.remove(&id).is_some() && suffixes.is_empty())
        {
            self.suffixes.remove(&writer);
        }
    }

    /// The peer on this link is to be asked about a writer's suffixes. False if there is nothing more to ask it.
    pub fn want(&mut self, link: LinkId, writer: WriterId) -> bool {
        let mut suffixes = self.suffixes.get(&writer).into_iter().flat_map(BTreeMap::values);
        let is_due = suffixes.any(|suffix| !suffix.asked_on.contains(&link));
        if is_due {
            self.due.entry(link).or_default().insert(writer);
        }
        is_due
    }

    /// The suffixes to ask about on this link now, and their parts.
    pub fn take(&mut self, link: LinkId) -> (Vec<Name>, BTreeSet<String>) {
        let (mut names, mut parts) = (Vec::new(), BTreeSet::new());
        for writer in self.due.remove(&link).into_iter().flatten() {
            let suffixes = self.suffixes.get_mut(&writer).into_iter().flatten();
            for (id, suffix) in suffixes.filter(|(_, suffix)| !suffix.asked_on.contains(&link)) {
                suffix.asked_on.push(link);
                names.push((writer, *id));
                parts.extend(suffix.parts.iter().cloned());
            }
        }
        (names, parts)
    }

    /// The question about these got no answer.
    pub fn put_back(&mut self, link: LinkId, names: Vec<Name>) {
        for (writer, id) in names {
            let Some(suffix) = self.suffixes.get_mut(&writer).and_then(|it| it.get_mut(&id)) else { continue };
            suffix.asked_on.retain(|asked| *asked != link);
            self.due.entry(link).or_default().insert(writer);
        }
    }

    /// A fetch may fail after its link has ended.
    pub fn keep_links(&mut self, is_open: impl Fn(LinkId) -> bool) {
        self.due.retain(|link, _| is_open(*link));
    }

    pub fn forget_link(&mut self, link: LinkId) {
        let suffixes = self.suffixes.values_mut().flat_map(BTreeMap::values_mut);
        suffixes.for_each(|suffix| suffix.asked_on.retain(|asked| *asked != link));
    }
}

/// Whether the log has all the entries of a suffix, or it has left the shelf.
pub(super) fn is_read(host: &dyn Host, id: Hash) -> Result<bool> {
    let Some(spool) = host.store().shelf().load(id)? else { return Ok(true) };
    host.store().snapshot().holds_entries(&host.store().verify(spool, Source::Peer)?).known()
}
