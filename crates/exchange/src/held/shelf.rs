//! What the shelf holds of each chain: reading it at a start, and letting suffixes go.

use crate::held::loose::is_causes;
use crate::held::room::key_of;
use crate::intake::{Origin, Source};
use crate::level::{FIRST_TIP, LAST_TIP};
use crate::message::ChainTip;
use crate::{Class, Exchange, Host, Problem};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use twinlaw_history::{Hash, Tip, WriterId};
use twinlaw_store::{self as store, Spool, Verified};

const RELEASED_MAX: usize = 10_000;

#[derive(Debug, Clone, Copy)]
struct Shelved {
    id: Hash,
    previous: Option<Tip>,
}

#[derive(Debug, Default)]
pub(crate) struct Shelf {
    /// By the last seal of each branch in each suffix.
    ends: BTreeMap<ChainTip, Shelved>,
    /// The same by suffix.
    ends_of: BTreeMap<Hash, Vec<ChainTip>>,
    /// What this start has let go of. A tablet that has not met a plant goes on offering it.
    released: BTreeSet<ChainTip>,
    unloaded: Vec<Hash>,
    /// The one that is going through the intake.
    current: Option<Hash>,
    pub loading: bool,
    /// To be read again shortly. True for those that the scheduler knows nothing of until then.
    unread: BTreeMap<Hash, bool>,
    /// The copies of those that are held now, and may be damaged.
    suspects: BTreeMap<Hash, Arc<Verified>>,
    reread_ms: u64,
    unwanted: BTreeSet<Hash>,
    removing: bool,
}

enum Loaded {
    Packs(Spool),
    Causes(Verified),
    /// The shelf does not have it, and this copy is damaged.
    Ruined(Arc<Verified>),
}

fn is_damaged(host: &dyn Host, suffix: &Verified) -> bool {
    matches!(host.store().verify(suffix.spool().clone(), store::Source::Peer), Err(store::Error::Refused(_)))
}

/// The seal before the first one that this writer has in the suffix.
pub(crate) fn previous_of(suffix: &Verified, writer: WriterId) -> Option<Tip> {
    suffix.seals().iter().find(|seal| seal.writer == writer)?.previous
}

impl Shelf {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_shelved(&self, writer: WriterId, tip: Tip) -> bool {
        self.ends.contains_key(&(writer, tip))
    }

    /// The seal before the shelved suffix that ends with `tip`.
    pub fn previous(&self, writer: WriterId, tip: Tip) -> Option<Tip> {
        self.ends.get(&(writer, tip))?.previous
    }

    pub fn released(&self, writer: WriterId) -> impl DoubleEndedIterator<Item = Tip> {
        self.released.range((writer, FIRST_TIP)..=(writer, LAST_TIP)).map(|(_, tip)| *tip)
    }

    pub fn shelved(&mut self, suffix: &Verified) {
        // The end of each branch, with the seal that the branch starts after.
        let mut ends = BTreeMap::new();
        for seal in suffix.seals() {
            let continued = seal.previous.and_then(|previous| ends.remove(&(seal.writer, previous)));
            ends.insert((seal.writer, seal.tip), continued.unwrap_or(seal.previous));
        }
        self.ends_of.insert(suffix.id(), ends.keys().copied().collect());
        self.ends.extend(ends.into_iter().map(|(end, previous)| (end, Shelved { id: suffix.id(), previous })));
        self.unwanted.remove(&suffix.id());
    }

    fn of(&self, writer: WriterId) -> impl DoubleEndedIterator<Item = (Tip, &Shelved)> {
        self.ends.range((writer, FIRST_TIP)..=(writer, LAST_TIP)).map(|((_, tip), shelved)| (*tip, shelved))
    }

    /// The ends of the chains on the shelf, of one writer or of all.
    pub fn tips(&self, of: Option<WriterId>) -> Vec<ChainTip> {
        let shelved = self.ends.iter().filter(|((writer, _), _)| of.is_none_or(|of| of == *writer));
        let before = shelved.clone().filter_map(|((writer, _), shelved)| Some((*writer, shelved.previous?)));
        let before: BTreeSet<_> = before.collect();
        shelved.map(|(tip, _)| *tip).filter(|tip| !before.contains(tip)).collect()
    }

    /// The tips on the shelf that are among `tips` or lead up to one.
    fn covered(&self, writer: WriterId, tips: &[Tip]) -> BTreeSet<Tip> {
        let mut covered: BTreeSet<_> = tips.iter().copied().collect();
        for (tip, shelved) in self.of(writer).rev() {
            if covered.contains(&tip) {
                covered.extend(shelved.previous);
            }
        }
        covered
    }

    /// The suffixes of this writer that a holder of `locator` may lack, oldest first.
    pub fn shelved_beyond(&self, writer: WriterId, locator: &[Tip]) -> impl Iterator<Item = Hash> + use<'_> {
        let covered = self.covered(writer, locator);
        self.of(writer).filter(move |(tip, _)| !covered.contains(tip)).map(|(_, shelved)| shelved.id)
    }

    /// Lets go of this chain through `safe`, which two plants hold.
    pub fn release(&mut self, writer: WriterId, safe: Tip) {
        let done = self.covered(writer, &[safe]);
        if self.released.len() >= RELEASED_MAX {
            self.released.clear();
        }
        self.released.extend(done.iter().map(|tip| (writer, *tip)).filter(|tip| self.ends.contains_key(tip)));
        let freed: BTreeSet<_> =
            done.iter().filter_map(|tip| self.ends.remove(&(writer, *tip))).map(|gone| gone.id).collect();
        for id in freed {
            if self.ends_in(id).is_empty() {
                self.remove(id);
            }
        }
    }

    /// The ends that are held as part of this suffix. Another copy of one may have taken its place.
    fn ends_in(&self, id: Hash) -> Vec<ChainTip> {
        let ends = self.ends_of.get(&id).into_iter().flatten().copied();
        ends.filter(|end| self.ends.get(end).is_some_and(|shelved| shelved.id == id)).collect()
    }

    fn forget(&mut self, id: Hash) {
        self.ends_in(id).iter().for_each(|end| _ = self.ends.remove(end));
        self.ends_of.remove(&id);
    }

    fn remove(&mut self, id: Hash) {
        self.forget(id);
        self.unwanted.insert(id);
    }
}

impl Exchange {
    /// Takes each suffix on the shelf through the intake again, one at a time. Peers are not greeted until then.
    pub(crate) fn load_shelf(&mut self) {
        self.held.shelf.unloaded =
            self.node.host.store().shelf().list().iter().rev().map(|shelved| shelved.id).collect();
        self.held.shelf.loading = true;
        if self.held.shelf.current.is_none() {
            self.load_next_shelved();
        }
    }

    /// Reads a waiting suffix from the shelf again, in case it is the staged copy that is damaged.
    pub(crate) fn reread(&mut self, suffix: Arc<Verified>) {
        self.held.shelf.unread.entry(suffix.id()).or_insert(false);
        self.held.shelf.suspects.insert(suffix.id(), suffix);
    }

    /// No sound copy is left here, so the suffix must no longer count as held, or it would not be fetched again.
    fn drop_ruined(&mut self, suffix: &Arc<Verified>) {
        tracing::error!(id = %suffix.id(), "a held suffix is damaged, and has to be fetched again");
        let is_waiting = |key: &ChainTip| self.held.room.get(key).is_some_and(|it| Arc::ptr_eq(it.suffix(), suffix));
        if let Some(key) = key_of(suffix).filter(is_waiting) {
            self.held.room.remove(&key);
        } else if self.held.loose.all().any(|lanes| Arc::ptr_eq(lanes, suffix)) {
            self.held.drop_loose(suffix.id());
        }
        self.forget_if_removed(suffix.id());
        self.held.copies.forget_seen(suffix);
        self.touch.iter_mut().for_each(|touch| touch.distrust(self.node.now.steady_ms));
    }

    pub(crate) fn on_shelved_read(&mut self, problem: Option<&Problem>) {
        let id = self.held.shelf.current.expect("a suffix was being read");
        self.held.shelf.unread.remove(&id);
        if let Some(problem @ Problem::Deferred(_)) = problem {
            self.held.shelf.unread.insert(id, problem.delay() != Some(crate::Delay::MissingCause));
        }
    }

    pub(crate) fn load_next_shelved(&mut self) {
        self.held.shelf.current = self.held.shelf.unloaded.pop();
        let Some(id) = self.held.shelf.current else {
            self.held.shelf.loading = false;
            return self.node.stir_silent_links();
        };
        let (is_whole, suspect) = (self.node.is_whole(), self.held.shelf.suspects.remove(&id));
        let load = move |host: &dyn Host| match host.store().shelf().load(id)? {
            Some(spool) if is_whole && is_causes(host, &spool) => {
                host.store().verify(spool, store::Source::Peer).map(Loaded::Causes).map(Some)
            }
            Some(spool) => Ok(Some(Loaded::Packs(spool))),
            None => Ok(suspect.filter(|suffix| is_damaged(host, suffix)).map(Loaded::Ruined)),
        };
        self.job(Class::Bulk, load, |exchange, loaded| {
            let problem = loaded.as_ref().err().map(Problem::of_store);
            problem.iter().for_each(|problem| tracing::warn!(%problem, "a suffix on the shelf cannot be read"));
            if let Ok(Some(Loaded::Packs(spool))) = loaded {
                return exchange.intake.push(Source::Shelf, spool, Some(Origin { handed: true, ..Origin::default() }));
            }
            exchange.on_shelved_read(problem.as_ref());
            match loaded {
                Ok(Some(Loaded::Causes(causes))) => exchange.hold_loose(causes.into()),
                Ok(Some(Loaded::Ruined(suffix))) => exchange.drop_ruined(&suffix),
                _ => {}
            }
            exchange.load_next_shelved();
        });
    }

    /// Whether the shelf has been read, so that [`Exchange::deferred_by_part`] is complete.
    pub fn has_started(&self) -> bool {
        !self.held.shelf.loading && !self.held.shelf.unread.values().any(|unknown| *unknown)
    }

    pub(crate) fn unshelve(&mut self, id: Hash) {
        if self.node.host.store().shelf().contains(id) {
            self.held.shelf.remove(id);
        }
    }

    /// A suffix that is shelved again while it is being removed may be found there, and then go after all.
    fn forget_if_removed(&mut self, id: Hash) {
        if !self.node.host.store().shelf().contains(id) {
            self.held.shelf.forget(id);
        }
    }

    pub(crate) fn on_carried(&mut self, suffix: &Verified, origin: Origin) {
        self.held.shelf.shelved(suffix);
        self.forget_if_removed(suffix.id());
        let writers: BTreeSet<_> = suffix.seals().iter().map(|seal| seal.writer).collect();
        writers.into_iter().for_each(|writer| self.settle_owed(writer));
        self.follow_carried(suffix, origin.link);
        self.carrier.on_carried(origin.link.is_some());
    }

    pub(crate) fn sweep_shelf(&mut self) {
        let shelf = &mut self.held.shelf;
        if shelf.current.is_none() && !shelf.unread.is_empty() && self.node.now.steady_ms >= shelf.reread_ms {
            shelf.reread_ms = self.node.now.steady_ms + self.node.config.tuning.reread_ms;
            shelf.unloaded = shelf.unread.keys().copied().collect();
            self.load_next_shelved();
        }
        if !self.held.shelf.unwanted.is_empty() && !std::mem::replace(&mut self.held.shelf.removing, true) {
            let unwanted = Vec::from_iter(std::mem::take(&mut self.held.shelf.unwanted));
            let remove = move |host: &dyn Host| (host.store().shelf().remove(&unwanted), unwanted);
            self.job(Class::Bulk, remove, |exchange, (removed, ids)| {
                for id in ids {
                    exchange.forget_if_removed(id);
                    // What is still there is read again, as at a start. It may have become the last copy by then.
                    if removed.is_err() && exchange.node.host.store().shelf().contains(id) {
                        exchange.held.shelf.unread.entry(id).or_insert(false);
                    }
                }
                exchange.held.shelf.removing = false;
                removed.err().inspect(|error| tracing::warn!(%error, "could not tidy the shelf"));
            });
        }
    }
}
