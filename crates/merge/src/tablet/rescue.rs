//! Making a tablet's own history deliverable again, after damage has cut its log.
//!
//! The store has put all that it could read beyond the cut on the shelf. But no node takes a shift that does not end, or a
//! run without a seal, and only the tablet's key can supply those. Every entry keeps its id, so whatever a plant has
//! already counts once.

use super::UnsealedLane;
use super::recover::held_parents;
use std::collections::BTreeMap;
use twinlaw_history::{Hash, Identity, Item, Pack, Run, Seal, Tip, seal_suffix};
use twinlaw_replica::{Code, Result};
use twinlaw_store::{Missing, Outcome, SealFacts, Shelved, Source, Spool, Store};

pub(super) const NO_ROOM: &str = "the log was damaged, and some patches that were saved from it may not be sent until this \
    tablet is started with more room on its disk";

/// The shelved packs of one shift, as far as they have been found.
struct Shift {
    parts: Vec<Hash>,
    spool: Spool,
    tip: Tip,
}

struct Rescue<'a> {
    store: &'a Store,
    identity: &'a Identity,
    /// The shifts that have not ended.
    open: Vec<Shift>,
}

/// It goes by what is on the shelf, so the next start finishes whatever a crash or an earlier release has left undone.
pub(crate) fn rescue(store: &Store, identity: &Identity) -> Result<()> {
    if store.recovery().has_left_runs {
        return Err(twinlaw_replica::Error::new(Code::DiskFull, NO_ROOM));
    }
    let mut rescue = Rescue { store, identity, open: Vec::new() };
    rescue.in_order()?.into_iter().try_for_each(|id| unless_invalid(rescue.look_at(id)))?;
    for Shift { parts, mut spool, tip } in std::mem::take(&mut rescue.open) {
        seal_suffix(identity, Some(tip), [], false)?.iter().try_for_each(|pack| spool.append_pack(pack.bytes()))?;
        unless_invalid(rescue.settle(spool, &parts))?;
    }
    Ok(())
}

/// Durably seals runs that lack a cause as a shift of their own.
pub(super) fn shelve(store: &Store, identity: &Identity, runs: Vec<Run>) -> Result<()> {
    Rescue { store, identity, open: Vec::new() }.seal_on_shelf(runs, &[])
}

/// What cannot be rescued stays on the shelf, and must not keep the tablet from delivering the rest.
fn unless_invalid(rescued: Result<()>) -> Result<()> {
    match rescued {
        Err(error) if matches!(error.kind(), Code::Deferred | Code::Refused | Code::TooLarge) => {
            tracing::error!(%error, "a suffix on the shelf cannot be rescued");
            Ok(())
        }
        rescued => rescued,
    }
}

impl Rescue<'_> {
    /// What may need work, with the tablet's own packs in the order of its chain. Freeing room may have moved some to the end.
    fn in_order(&self) -> Result<Vec<Hash>> {
        let (mut all, mut number, me) = (Vec::new(), None, self.identity.id());
        for Shelved { mut id, .. } in self.store.shelf().list() {
            let (mut own, mut last) = (None, None);
            for pack in self.store.shelf().packs_of(id) {
                let pack = Pack::parse(pack?, self.identity.fleet())?;
                own = own.or(pack.seal().filter(|seal| seal.writer == me).map(|seal| seal.number));
                last = pack.seal().map(|seal| seal.more).or(last);
            }
            if own.is_some() && self.has_others(id)? {
                id = self.part_own(id)?;
            }
            number = own.or(number);
            // The rest is whole history that it carries for others.
            all.extend((own.is_some() || last != Some(false)).then_some((number, id)));
        }
        all.sort_by_key(|(number, _)| *number);
        Ok(all.into_iter().map(|(_, id)| id).collect())
    }

    /// Photos count as its own, since they have no causes.
    fn is_own(&self, pack: &Pack) -> Result<bool> {
        Ok(match pack.seal() {
            Some(seal) => seal.writer == self.identity.id(),
            None => pack.items()?.iter().all(|item| matches!(item, Item::Photo(_))),
        })
    }

    fn has_others(&self, id: Hash) -> Result<bool> {
        for pack in self.store.shelf().packs_of(id) {
            if !self.is_own(&Pack::parse(pack?, self.identity.fleet())?)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// One batch of the log may have held both its own shifts and what it had fetched, which may now lack any cause.
    /// Returns the suffix of its own.
    fn part_own(&self, id: Hash) -> Result<Hash> {
        let (mut own, mut others) = (self.store.spool(), self.store.spool());
        for pack in self.store.shelf().packs_of(id) {
            let pack = Pack::parse(pack?, self.identity.fleet())?;
            if self.is_own(&pack)? { &mut own } else { &mut others }.append_pack(pack.bytes())?;
        }
        Ok(self.store.shelf().divide(id, vec![others, own])?[1])
    }

    fn look_at(&mut self, id: Hash) -> Result<()> {
        let Some(spool) = self.store.shelf().load(id)? else { return Ok(()) };
        let heads = spool.heads(self.identity.fleet()).map(|head| Ok(head?.seal().cloned()));
        let seals: Vec<Seal> = heads.filter_map(Result::transpose).collect::<Result<_>>()?;
        let (Some(first), Some(last)) = (seals.first(), seals.last()) else { return self.seal_again(id, &spool) };
        if seals.iter().any(|seal| seal.writer != self.identity.id()) {
            // Half of another writer's shift or tick is of no use to anyone.
            return if last.more { Ok(self.store.shelf().remove(&[id])?) } else { Ok(()) };
        }
        let earlier = self.open.extract_if(.., |shift| Some(shift.tip.id) == first.previous).next();
        let (mut parts, spool) = match earlier {
            Some(Shift { parts, spool: mut joined, .. }) => {
                spool.packs().try_for_each(|pack| joined.append_pack(&pack?))?;
                (parts, joined)
            }
            None => (Vec::new(), spool),
        };
        parts.push(id);
        if !last.more {
            return self.settle(spool, &parts);
        }
        self.open.push(Shift { parts, spool, tip: last.tip() });
        Ok(())
    }

    /// Puts a whole shift in place of its `parts`: in the log if its causes are there, and else on the shelf, from where
    /// it travels like one that is carried.
    fn settle(&self, spool: Spool, parts: &[Hash]) -> Result<()> {
        // Only a chain's first pack tells a node whose it is.
        let first = spool.heads(self.identity.fleet()).next().transpose()?;
        let is_first = first.is_some_and(|head| head.seal().is_some_and(|seal| seal.previous.is_none()));
        if !is_first && self.store.snapshot().tips(self.identity.id()).is_empty() {
            self.seal_in_log(Vec::new())?;
        }
        let shift = self.store.verify(spool, Source::Own)?;
        // The log knows the last shift that it has let go of, and no longer has it.
        let has_gone = |seal: &SealFacts| {
            let log = self.store.snapshot();
            log.tips(seal.writer).into_iter().any(|tip| log.let_go_through(seal.writer, tip) >= Some(seal.tip.number))
        };
        let is_logged = match self.store.admit(&shift)?.0 {
            Outcome::Ready => true,
            Outcome::Known => !shift.seals().iter().any(has_gone),
            _ => false,
        };
        if !is_logged {
            self.store.shelf().put(&[&shift])?;
        }
        let replaced = parts.iter().copied().filter(|part| is_logged || *part != shift.id());
        Ok(self.store.shelf().remove(&Vec::from_iter(replaced))?)
    }

    /// Seals the tablet's own runs that are left of a damaged pack. Those that lack a cause get a shift of their own, so
    /// that they hold up no others.
    fn seal_again(&self, id: Hash, spool: &Spool) -> Result<()> {
        let (held, mut lanes) = (self.store.snapshot(), BTreeMap::<String, UnsealedLane>::new());
        let (mut ready, mut deferred) = (Vec::new(), Vec::new());
        for pack in spool.packs() {
            for item in Pack::parse(pack?, held.fleet())?.items()? {
                let Some(run) = item.run().filter(|run| run.writer() == self.identity.id()) else { return Ok(()) };
                if held.find(run.part(), run.last())?.is_some() {
                    continue;
                }
                let lane = lanes.entry(run.part().to_owned()).or_default();
                let mut has_causes = held_parents(run, lane, &held)?.len() == run.parents().len();
                for plan in &run.summary().plans {
                    has_causes &= held.holds(&Missing::Plan(*plan)).known()?;
                }
                has_causes.then(|| lane.add(run.clone()));
                if has_causes { &mut ready } else { &mut deferred }.push(run.clone());
            }
        }
        if !ready.is_empty() {
            self.seal_in_log(ready)?;
        }
        self.seal_on_shelf(deferred, &[id])
    }

    fn seal_on_shelf(&self, runs: Vec<Run>, replaced: &[Hash]) -> Result<()> {
        if runs.is_empty() {
            return Ok(self.store.shelf().remove(replaced)?);
        }
        // A first pack must never be the one that waits.
        let (tip, mut shift) = (self.seal_in_log(Vec::new())?, self.store.spool());
        let packs = seal_suffix(self.identity, Some(tip), runs.into_iter().map(Item::Run), false)?;
        packs.iter().try_for_each(|pack| shift.append_pack(pack.bytes()))?;
        self.settle(shift, replaced)
    }

    /// The runs' causes must be held.
    fn seal_in_log(&self, runs: Vec<Run>) -> Result<Tip> {
        let (held, me) = (self.store.snapshot(), self.identity.id());
        let previous = held.open_tips(me)?.pop().or_else(|| held.tips(me).pop());
        let packs = seal_suffix(self.identity, previous, runs.into_iter().map(Item::Run), false)?;
        match self.store.admit(&self.store.verify_packs(&packs, Source::Own)?)?.0 {
            Outcome::Ready | Outcome::Known => {
                Ok(packs.last().and_then(Pack::tip).expect("a suffix has a sealed pack"))
            }
            Outcome::Deferred(missing) => Err(twinlaw_store::Error::Missing(missing).into()),
            Outcome::Refused(refusal) => Err(refusal.into()),
        }
    }
}
