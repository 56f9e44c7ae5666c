//! Reading the shelf at a start or after damage, and removing from it what has been let go.

use crate::held::loose::is_causes;
use crate::held::room::key_of;
use crate::held::{Event, Held};
use crate::message::ChainTip;
use crate::{Class, Host, Node, Problem};
use std::sync::Arc;
use twinlaw_history::Hash;
use twinlaw_store::{self as store, Spool, Verified};

enum Loaded {
    Packs(Spool),
    Causes(Verified),
    /// The shelf does not have it, and this copy is damaged.
    Ruined(Arc<Verified>),
}

fn is_damaged(host: &dyn Host, suffix: &Verified) -> bool {
    matches!(host.store().verify(suffix.spool().clone(), store::Source::Peer), Err(store::Error::Refused(_)))
}

impl Held {
    /// Takes each suffix on the shelf through the intake again, one at a time. Peers are not greeted until then.
    pub fn load_shelf(&mut self, node: &mut Node) {
        self.shelf.unloaded = node.host().store().shelf().list().iter().rev().map(|shelved| shelved.id).collect();
        self.shelf.loading = true;
        if self.shelf.current.is_none() {
            self.load_next_shelved(node);
        }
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
        }
        self.forget_if_removed(node, suffix.id());
        self.copies.forget_seen(suffix);
        self.events.push(Event::Ruined);
    }

    pub fn on_shelved_read(&mut self, problem: Option<&Problem>) {
        let id = self.shelf.current.expect("a suffix was being read");
        self.shelf.unread.remove(&id);
        if let Some(problem @ Problem::Deferred(_)) = problem {
            self.shelf.unread.insert(id, problem.delay() != Some(crate::Delay::MissingCause));
        }
    }

    pub fn load_next_shelved(&mut self, node: &mut Node) {
        self.shelf.current = self.shelf.unloaded.pop();
        let Some(id) = self.shelf.current else {
            self.shelf.loading = false;
            return node.stir_silent_links();
        };
        let (is_whole, suspect) = (node.is_whole(), self.shelf.suspects.remove(&id));
        let load = move |host: &dyn Host| match host.store().shelf().load(id)? {
            Some(spool) if is_whole && is_causes(host, &spool) => {
                host.store().verify(spool, store::Source::Peer).map(Loaded::Causes).map(Some)
            }
            Some(spool) => Ok(Some(Loaded::Packs(spool))),
            None => Ok(suspect.filter(|suffix| is_damaged(host, suffix)).map(Loaded::Ruined)),
        };
        node.job(Class::Bulk, load, |held: &mut Self, node, loaded| {
            let problem = loaded.as_ref().err().map(Problem::of_store);
            problem.iter().for_each(|problem| tracing::warn!(%problem, "a suffix on the shelf cannot be read"));
            if let Ok(Some(Loaded::Packs(spool))) = loaded {
                return held.events.push(Event::Read(spool));
            }
            held.on_shelved_read(problem.as_ref());
            match loaded {
                Ok(Some(Loaded::Causes(causes))) => held.hold_loose(node, causes.into()),
                Ok(Some(Loaded::Ruined(suffix))) => held.drop_ruined(node, &suffix),
                _ => {}
            }
            held.load_next_shelved(node);
        });
    }

    pub fn has_started(&self) -> bool {
        !self.shelf.loading && !self.shelf.unread.values().any(|unknown| *unknown)
    }

    pub fn unshelve(&mut self, node: &Node, id: Hash) {
        if node.host().store().shelf().contains(id) {
            self.shelf.remove_with_copies(id, |(writer, tip)| node.holds(*writer, *tip));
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
        if shelf.current.is_none() && !shelf.unread.is_empty() && node.now_ms() >= shelf.reread_ms {
            shelf.reread_ms = node.now_ms() + node.tuning().reread_ms;
            shelf.unloaded = shelf.unread.keys().copied().collect();
            self.load_next_shelved(node);
        }
        if !self.shelf.unwanted.is_empty() && !std::mem::replace(&mut self.shelf.removing, true) {
            let unwanted = Vec::from_iter(std::mem::take(&mut self.shelf.unwanted));
            let remove = move |host: &dyn Host| (host.store().shelf().remove(&unwanted), unwanted);
            node.job(Class::Bulk, remove, |held: &mut Self, node, (removed, ids)| {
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
