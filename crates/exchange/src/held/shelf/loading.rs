//! Reading the shelf at a start or after damage, and removing from it what has been let go.

use crate::held::loose::is_causes;
use crate::held::room::key_of;
use crate::held::{Event, Held};
use crate::message::ChainTip;
use crate::{Class, Host, Node, Problem};
use std::sync::Arc;
use twinlaw_history::Hash;
use twinlaw_store::{self as store, Spool, Verified};

/// A cut of the log leaves a suffix for each of its batches. With jobs of its own for each, a start would take minutes.
const GROUP_SUFFIXES: usize = 256;
const GROUP_BYTES: u64 = 64 << 10;

enum Loaded {
    Packs(Spool),
    Causes(Verified),
    /// The shelf does not have it, and this copy is damaged.
    Ruined(Arc<Verified>),
}

fn is_damaged(host: &dyn Host, suffix: &Verified) -> bool {
    matches!(host.store().verify(suffix.spool().clone(), store::Source::Peer), Err(store::Error::Refused(_)))
}

fn load(host: &dyn Host, id: Hash, suspect: Option<Arc<Verified>>) -> store::Result<Option<Loaded>> {
    match host.store().shelf().load(id)? {
        Some(spool) if is_causes(host, &spool) => {
            host.store().verify(spool, store::Source::Peer).map(Loaded::Causes).map(Some)
        }
        Some(spool) => Ok(Some(Loaded::Packs(spool))),
        None => Ok(suspect.filter(|suffix| is_damaged(host, suffix)).map(Loaded::Ruined)),
    }
}

impl Held {
    /// Takes each suffix on the shelf through the intake again, in order. Peers are not greeted until then.
    pub fn load_shelf(&mut self, node: &mut Node) {
        self.shelf.unloaded = node.host().store().shelf().list().iter().rev().map(|shelved| shelved.id).collect();
        self.shelf.loading = true;
        self.load_next_shelved(node);
    }

    /// Reads a waiting suffix from the shelf again, in case it is the staged copy that is damaged.
    pub fn reread(&mut self, suffix: Arc<Verified>) {
        self.shelf.unread.entry(suffix.id()).or_insert(false);
        self.shelf.suspects.insert(suffix.id(), suffix);
    }

    /// No sound copy is left here, so the suffix must no longer count as held, or it would not be fetched again.
    fn drop_ruined(&mut self, node: &Node, suffix: &Arc<Verified>) {
        tracing::error!(id = %suffix.id(), "a held suffix is damaged, and has to be fetched again");
        let is_waiting = |key: &ChainTip| self.room.get(key).is_some_and(|it| Arc::ptr_eq(it.suffix(), suffix));
        if let Some(key) = key_of(suffix).filter(is_waiting) {
            self.room.remove(&key);
        } else if self.loose.all().any(|lanes| Arc::ptr_eq(lanes, suffix)) {
            self.drop_loose(suffix.id());
            self.room.forget_asked();
        }
        self.forget_if_removed(node, suffix.id());
        self.copies.forget_seen(suffix);
        self.events.push(Event::Ruined);
    }

    pub fn on_shelved_read(&mut self, problem: Option<&Problem>) {
        let id = self.shelf.current.pop_front().expect("a suffix was being read");
        self.note_read(id, problem);
    }

    fn note_read(&mut self, id: Hash, problem: Option<&Problem>) {
        self.shelf.unread.remove(&id);
        if let Some(problem @ Problem::Deferred(_)) = problem {
            self.shelf.unread.insert(id, problem.delay() != Some(crate::Delay::MissingCause));
        }
    }

    /// Reads the next group, unless the last is still on its way.
    pub fn load_next_shelved(&mut self, node: &mut Node) {
        let shelf = &mut self.shelf;
        if !shelf.current.is_empty() {
            return;
        }
        shelf.current.extend(std::iter::from_fn(|| shelf.unloaded.pop()).take(GROUP_SUFFIXES));
        if shelf.current.is_empty() {
            shelf.loading = false;
            return node.stir_silent_links();
        }
        let group = Vec::from_iter(shelf.current.iter().map(|id| (*id, shelf.suspects.remove(id))));
        let load_group = move |host: &dyn Host| {
            let (mut rest, mut all, mut size_bytes) = (group.into_iter(), Vec::new(), 0);
            while size_bytes < GROUP_BYTES
                && let Some((id, suspect)) = rest.next()
            {
                let loaded = load(host, id, suspect);
                size_bytes += if let Ok(Some(Loaded::Packs(spool))) = &loaded { spool.len() } else { GROUP_BYTES };
                all.push((id, loaded));
            }
            (all, rest)
        };
        node.job(Class::Bulk, load_group, |held: &mut Self, node, (all, rest)| {
            for (id, suspect) in rest.rev() {
                held.shelf.unloaded.push(id);
                suspect.into_iter().for_each(|suspect| _ = held.shelf.suspects.entry(id).or_insert(suspect));
            }
            held.shelf.current.clear();
            all.into_iter().for_each(|(id, loaded)| held.on_loaded(node, id, loaded));
            held.load_next_shelved(node);
        });
    }

    fn on_loaded(&mut self, node: &mut Node, id: Hash, loaded: store::Result<Option<Loaded>>) {
        match loaded {
            Err(store::Error::Full(_) | store::Error::Io(_)) => self.shelf.too_large.insert(id),
            _ => self.shelf.too_large.remove(&id),
        };
        if let Ok(Some(Loaded::Packs(spool))) = loaded {
            self.shelf.current.push_back(id);
            return self.events.push(Event::Read(spool));
        }
        let problem = loaded.as_ref().err().map(Problem::of_store);
        problem.iter().for_each(|problem| tracing::warn!(%problem, "a suffix on the shelf cannot be read"));
        self.note_read(id, problem.as_ref());
        match loaded {
            Ok(Some(Loaded::Causes(causes))) => self.hold_loose(node, causes.into()),
            Ok(Some(Loaded::Ruined(suffix))) => self.drop_ruined(node, &suffix),
            _ => {}
        }
    }

    /// Why a sync cannot have delivered all that is on the shelf.
    pub fn undeliverable(&self) -> Option<Problem> {
        let reason = "the disk has no room to read a large suffix that this node holds, or has failed. Free some room, and sync again";
        (!self.shelf.too_large.is_empty()).then(|| Problem::deferred(reason))
    }

    pub fn has_started(&self) -> bool {
        !self.shelf.loading && !self.shelf.unread.values().any(|unknown| *unknown)
    }

    pub fn unshelve(&mut self, node: &Node, id: Hash) {
        if node.host().store().shelf().contains(id) {
            self.shelf.remove_with_copies(id, |(writer, tip)| node.holds(*writer, *tip).is_yes());
        }
    }

    /// A suffix that is shelved again while it is being removed may be found there, and then go after all.
    fn forget_if_removed(&mut self, node: &Node, id: Hash) {
        if !node.host().store().shelf().contains(id) {
            self.shelf.forget(id);
        }
    }

    /// A work-list tablet has put this suffix on its shelf.
    pub fn on_carried(&mut self, node: &Node, suffix: &Verified) {
        self.shelf.shelved(suffix);
        self.forget_if_removed(node, suffix.id());
    }

    pub fn sweep_shelf(&mut self, node: &mut Node) {
        let shelf = &mut self.shelf;
        if shelf.current.is_empty() && !shelf.unread.is_empty() && node.now_ms() >= shelf.reread_ms {
            shelf.reread_ms = node.now_ms() + node.tuning().reread_ms;
            shelf.unloaded = shelf.unread.keys().copied().collect();
            self.load_next_shelved(node);
        }
        if !self.shelf.unwanted.is_empty() && !std::mem::replace(&mut self.shelf.removing, true) {
            let unwanted = Vec::from_iter(std::mem::take(&mut self.shelf.unwanted));
            let remove = move |host: &dyn Host| (host.store().shelf().remove(&unwanted), unwanted);
            // It holds the shelf through its syncs, and ticks that are to be kept wait for that.
            node.job(Class::Urgent, remove, |held: &mut Self, node, (removed, ids)| {
                for id in ids {
                    held.forget_if_removed(node, id);
                    // What is still there is read again, as at a start. It may have become the last copy by then.
                    if removed.is_err() && node.host().store().shelf().contains(id) {
                        held.shelf.unread.entry(id).or_insert(false);
                    }
                }
                held.shelf.removing = false;
                removed.err().inspect(|error| tracing::warn!(%error, "could not tidy the shelf"));
            });
        }
    }
}
