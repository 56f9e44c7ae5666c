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
    /// By the last seal of each branch in each suffix. A pack can be here in several suffixes, since copies of it differ
    /// in what comes with it. The latest is last, and there is at least one.
    ends: BTreeMap<ChainTip, Vec<Shelved>>,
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
        self.ends.get(&(writer, tip))?.last()?.previous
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
        self.forget(suffix.id());
        self.ends_of.insert(suffix.id(), ends.keys().copied().collect());
        for (end, previous) in ends {
            self.ends.entry(end).or_default().push(Shelved { id: suffix.id(), previous });
        }
        self.unwanted.remove(&suffix.id());
    }

    fn of(&self, writer: WriterId) -> impl DoubleEndedIterator<Item = (Tip, &Shelved)> {
        let chain = self.ends.range((writer, FIRST_TIP)..=(writer, LAST_TIP));
        chain.filter_map(|((_, tip), copies)| Some((*tip, copies.last()?)))
    }

    /// The ends of the chains on the shelf, of one writer or of all.
    pub fn tips(&self, of: Option<WriterId>) -> Vec<ChainTip> {
        let shelved = self.ends.iter().filter(|((writer, _), _)| of.is_none_or(|of| of == *writer));
        let before = shelved.clone().filter_map(|((writer, _), copies)| Some((*writer, copies.last()?.previous?)));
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
        for id in self.copies_of(done.into_iter().map(|tip| (writer, tip))) {
            // Until all of a suffix can go, all of it is offered. The plants may yet lose what they have.
            if self.ends_of[&id].iter().all(|end| self.released.contains(end)) {
                self.remove(id);
            }
        }
    }

    /// The suffixes in which a branch has one of these ends.
    fn copies_of(&self, ends: impl Iterator<Item = ChainTip>) -> BTreeSet<Hash> {
        ends.filter_map(|end| self.ends.get(&end)).flatten().map(|copy| copy.id).collect()
    }

    /// Lets go of a suffix, and of each other copy of its packs that has nothing but what `is_logged`.
    fn remove_with_copies(&mut self, id: Hash, is_logged: impl Fn(&ChainTip) -> bool) {
        let mut copies = self.copies_of(self.ends_of.get(&id).into_iter().flatten().copied());
        copies.retain(|copy| self.ends_of[copy].iter().all(&is_logged));
        copies.into_iter().chain([id]).for_each(|copy| self.remove(copy));
    }

    fn forget(&mut self, id: Hash) {
        for end in self.ends_of.remove(&id).into_iter().flatten() {
            let copies = self.ends.get_mut(&end).expect("the two maps agree");
            copies.retain(|copy| copy.id != id);
            if copies.is_empty() {
                self.ends.remove(&end);
            }
        }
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
            self.held.shelf.remove_with_copies(id, |(writer, tip)| self.node.holds(*writer, *tip));
        }
    }

    /// A suffix that is shelved again while it is being removed may be found there, and then go after all.
    fn forget_if_removed(&mut self, id: Hash) {
        if !self.node.host.store().shelf().contains(id) {
            self.held.shelf.forget(id);
        }
    }

    /// `is_read` if the log has all its entries.
    pub(crate) fn on_carried(&mut self, suffix: &Verified, is_read: bool, origin: Origin) {
        self.held.shelf.shelved(suffix);
        self.forget_if_removed(suffix.id());
        let writers: BTreeSet<_> = suffix.seals().iter().map(|seal| seal.writer).collect();
        writers.into_iter().for_each(|writer| self.settle_owed(writer));
        self.follow_carried(suffix, is_read, origin.link);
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
