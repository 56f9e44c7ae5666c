//! When each tablet last called this plant, with which build, and why it was last refused.
//!
//! A plant saves these *contacts* in one small file, and no call waits for that. A crash loses the last half minute of
//! contacts, or the last two seconds if they showed a new tablet, another build or another refusal.

mod roll_call;
#[cfg(test)]
mod tests;

pub use roll_call::{Build, PlantBuild, RollCall, TabletContact, TabletRefusal};
pub(crate) use roll_call::{Presence, RollCalls};

use crate::link::Link;
use crate::{Class, Host, Node, STANDING_NOTE};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Role, WriterId, cbor_struct};
use twinlaw_store::{Disk, NO_ROLLBACK_FILE, read_file, replace_file};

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
    /// By the plant's wall clock, as is the time of a refusal.
    at_ms: i64,
    is_old: bool,
    /// An old build does not say.
    version: Option<String>,
    refusal: Option<(i64, String)>,
}
cbor_struct!(Contact { name, at_ms, is_old, version, refusal });

struct Saved {
    since_ms: i64,
    contacts: Vec<(WriterId, Contact)>,
}
cbor_struct!(Saved { since_ms, contacts });

impl Saved {
    /// The mark comes last, since it vouches for `since_ms`.
    fn write(&self, disk: &dyn Disk) -> twinlaw_store::Result<()> {
        replace_file(disk, FILE, &self.to_cbor())?;
        if disk.open(NO_ROLLBACK_FILE).is_err() {
            disk.create(NO_ROLLBACK_FILE)?;
            disk.sync_folder()?;
        }
        Ok(())
    }
}

pub(crate) struct Contacts {
    /// Since when this plant has kept them without a gap. An earlier call may be missing.
    since_ms: i64,
    contacts: BTreeMap<WriterId, Contact>,
    /// How long after the last save the next one is due. None if nothing has changed.
    save_after_ms: Option<u64>,
    saved_ms: Option<u64>,
    is_saving: bool,
    saves: u64,
    /// The number of the last save that was written, so that a job cannot overwrite the save of a stop.
    written: Arc<Mutex<u64>>,
    /// At a tablet: the plants that have had its version since its start. An empty sync has no room to repeat it.
    told: BTreeSet<WriterId>,
}

impl Contacts {
    /// A file that cannot be read is as none, and the plant then claims to know of no earlier call. A store that was
    /// put back from a copy has a gap, and so has one on which an old build has run.
    pub fn load(node: &Node) -> Contacts {
        let (disk, is_plant) = (node.host().disk(), node.role() == Role::Plant);
        let bytes = is_plant.then(|| read_file(&*disk, FILE).ok()?).flatten();
        let saved = bytes.and_then(|bytes| Saved::from_cbor(&bytes).ok());
        let has_no_gap = |_: &i64| node.host().note(STANDING_NOTE).is_some() && disk.open(NO_ROLLBACK_FILE).is_ok();
        let since_ms = saved.as_ref().map(|saved| saved.since_ms).filter(has_no_gap);
        let save_after_ms = (is_plant && since_ms.is_none()).then_some(NEWS_SAVE_MS);
        let (saved_ms, is_saving, saves, written, told) = Default::default();
        Contacts {
            since_ms: since_ms.unwrap_or(node.wall_ms()),
            contacts: BTreeMap::from_iter(saved.into_iter().flat_map(|saved| saved.contacts)),
            save_after_ms,
            saved_ms,
            is_saving,
            saves,
            written,
            told,
        }
    }

    /// The peer on this link is in contact now.
    pub fn on_heard(&mut self, node: &Node, link: &Link) {
        self.change(node, link, |_| {});
    }

    pub fn on_ended(&mut self, node: &Node, link: &Link) {
        self.on_heard(node, link);
        self.told.extend((link.greeted && self.owes_version(node, link)).then(|| link.peer.id()));
    }

    /// An old plant would end a link on which an unknown message came before it had answered the hello.
    pub fn owes_version(&self, node: &Node, link: &Link) -> bool {
        (node.role(), link.peer.role()) == (Role::Tablet, Role::Plant)
            && !link.ends.is_old
            && !self.told.contains(&link.peer.id())
    }

    pub fn on_version(&mut self, node: &Node, link: &Link, version: &str) {
        self.change(node, link, |contact| contact.version = Some(version.chars().take(VERSION_CHARS_MAX).collect()));
    }

    pub fn on_refused(&mut self, node: &Node, link: &Link, reason: &str) {
        let refusal = (node.wall_ms(), reason.chars().take(REASON_CHARS_MAX).collect());
        self.change(node, link, |contact| contact.refusal = Some(refusal));
    }

    fn change(&mut self, node: &Node, link: &Link, change: impl FnOnce(&mut Contact)) {
        if (node.role(), link.peer.role()) != (Role::Plant, Role::Tablet) {
            return;
        }
        let contact = self.contacts.entry(link.peer.id()).or_default();
        let before = contact.clone();
        link.peer.name().clone_into(&mut contact.name);
        (contact.at_ms, contact.is_old) = (node.wall_ms(), link.ends.is_old);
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
        if self.is_saving || !self.save_after_ms.is_some_and(is_due) {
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
            let outcome = saved.write(&*host.disk());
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
