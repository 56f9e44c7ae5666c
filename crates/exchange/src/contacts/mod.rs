//! When each tablet last called this plant, with which build, and why it was last refused.
//!
//! It also keeps when each other plant last ran an old build, since that plant kept no contacts then.
//!
//! A plant saves these *contacts* in one small file, and no call waits for that. A crash loses the last half minute of
//! contacts, or the last two seconds if they showed a new tablet, another build or another refusal.

mod roll_call;
#[cfg(test)]
mod tests;

pub use roll_call::{Build, PlantBuild, RollCall, TabletContact, TabletRefusal};
pub(crate) use roll_call::{Presence, RollCalls};

use crate::link::Link;
use crate::{Class, Host, Node};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Role, WriterId, cbor_struct};
use twinlaw_store::{read_file, replace_file};

pub(crate) const VERSION: &str = env!("CARGO_PKG_VERSION");
const FILE: &str = "contacts";
/// The least time between two saves, if a change is news, and if it is only a later time.
const NEWS_SAVE_MS: u64 = 2_000;
const TIMES_SAVE_MS: u64 = 30_000;
const VERSION_CHARS_MAX: usize = 32;
const REASON_CHARS_MAX: usize = 400;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Contact {
    name: String,
    is_plant: bool,
    /// By the plant's wall clock, as is the time of a refusal.
    at_ms: i64,
    is_old: bool,
    /// An old build does not say.
    version: Option<String>,
    refusal: Option<(i64, String)>,
}
cbor_struct!(Contact { name, is_plant, at_ms, is_old, version, refusal });

struct Saved {
    since_ms: i64,
    contacts: Vec<(WriterId, Contact)>,
}
cbor_struct!(Saved { since_ms, contacts });

pub(crate) struct Contacts {
    /// When this plant's disk began to keep them. Nothing is known of an earlier call.
    since_ms: i64,
    contacts: BTreeMap<WriterId, Contact>,
    /// How long after the last save the next one is due. None if nothing has changed.
    save_after_ms: Option<u64>,
    saved_ms: Option<u64>,
    /// See [`Exchange::keep_contacts`](crate::Exchange::keep_contacts).
    pub are_kept: bool,
    is_saving: bool,
    saves: u64,
    /// The number of the last save that was written, so that a job cannot overwrite the save of a stop.
    written: Arc<Mutex<u64>>,
}

impl Contacts {
    /// A file that cannot be read is as none, and the plant then claims to know of no earlier call.
    pub fn load(node: &Node) -> Contacts {
        let bytes = (node.role() == Role::Plant).then(|| read_file(&*node.host().disk(), FILE).ok()?).flatten();
        let saved = bytes.and_then(|bytes| Saved::from_cbor(&bytes).ok());
        let save_after_ms = (saved.is_none() && node.role() == Role::Plant).then_some(NEWS_SAVE_MS);
        let Saved { since_ms, contacts } = saved.unwrap_or(Saved { since_ms: node.wall_ms(), contacts: Vec::new() });
        let (are_kept, saved_ms, is_saving, saves, written) = Default::default();
        Contacts {
            since_ms,
            contacts: BTreeMap::from_iter(contacts),
            save_after_ms,
            saved_ms,
            are_kept,
            is_saving,
            saves,
            written,
        }
    }

    /// The peer on this link is in contact now.
    pub fn on_heard(&mut self, node: &Node, link: &Link) {
        self.change(node, link, |_| {});
    }

    pub fn on_version(&mut self, node: &Node, link: &Link, version: &str) {
        self.change(node, link, |contact| contact.version = Some(version.chars().take(VERSION_CHARS_MAX).collect()));
    }

    pub fn on_refused(&mut self, node: &Node, link: &Link, reason: &str) {
        let refusal = (node.wall_ms(), reason.chars().take(REASON_CHARS_MAX).collect());
        self.change(node, link, |contact| contact.refusal = Some(refusal));
    }

    fn change(&mut self, node: &Node, link: &Link, change: impl FnOnce(&mut Contact)) {
        let is_plant = link.peer.role() == Role::Plant;
        if node.role() != Role::Plant || (is_plant && !link.ends.is_old) {
            return;
        }
        let contact = self.contacts.entry(link.peer.id()).or_default();
        let before = contact.clone();
        link.peer.name().clone_into(&mut contact.name);
        (contact.is_plant, contact.at_ms, contact.is_old) = (is_plant, node.wall_ms(), link.ends.is_old);
        contact.version.take_if(|_| link.ends.is_old);
        change(contact);
        let after_ms = if contact.news() == before.news() { TIMES_SAVE_MS } else { NEWS_SAVE_MS };
        self.save_after_ms = Some(after_ms.min(self.save_after_ms.unwrap_or(after_ms)));
    }

    /// A tablet with a standing link is in contact all the time.
    fn note_links(&mut self, node: &Node) {
        node.links().values().for_each(|link| self.on_heard(node, link));
    }

    pub fn sweep(&mut self, node: &mut Node) {
        let is_due = |after_ms| self.saved_ms.is_none_or(|saved_ms| node.now_ms() >= saved_ms + after_ms);
        if !self.are_kept || self.is_saving || !self.save_after_ms.is_some_and(is_due) {
            return;
        }
        self.is_saving = true;
        let save = self.begin_save(node);
        node.job(Class::Bulk, save, |contacts: &mut Contacts, _, is_saved| {
            contacts.is_saving = false;
            contacts.save_after_ms = contacts.save_after_ms.or((!is_saved).then_some(TIMES_SAVE_MS));
        });
    }

    /// For a stop. It blocks.
    pub fn save_now(&mut self, node: &Node) {
        if self.is_saving || self.save_after_ms.is_some() {
            self.begin_save(node)(&**node.host());
        }
    }

    fn begin_save(&mut self, node: &Node) -> impl FnOnce(&dyn Host) -> bool + Send + use<> {
        self.save_after_ms = None;
        // The links that are open make the next save due too.
        self.note_links(node);
        (self.saved_ms, self.saves) = (Some(node.now_ms()), self.saves + 1);
        let saved = Saved { since_ms: self.since_ms, contacts: Vec::from_iter(self.contacts.clone()) };
        let (number, written) = (self.saves, self.written.clone());
        move |host| {
            let mut written = written.lock().expect("a panic ends the process");
            if *written > number {
                return true;
            }
            *written = number;
            let outcome = replace_file(&*host.disk(), FILE, &saved.to_cbor());
            outcome.inspect_err(|error| tracing::debug!(%error, "could not save the tablets' contacts")).is_ok()
        }
    }
}

impl Contact {
    /// All of it but the times.
    fn news(&self) -> impl PartialEq {
        (&self.name, self.is_old, &self.version, self.refusal.as_ref().map(|(_, reason)| reason))
    }
}
