//! All that a plant holds of a writer, for a revocation to trust.

use crate::{Replica, Result};
use std::collections::BTreeMap;
use twinlaw_archive::gather;
use twinlaw_history::{Item, Pack, Proof, Role, Run, SealId, SealNumber, Tip, Trusted, WriterId};
use twinlaw_store::Snapshot;

impl Replica {
    /// Every branch of a writer's chain, and what is on the shelf or was adopted.
    pub fn all_held_of(&self, writer: WriterId) -> Result<Trusted> {
        let loose = self.beyond_tips(Some(writer))?.remove(&writer).unwrap_or_default();
        Ok(Trusted { tips: self.store().snapshot().tips(writer), ..loose })
    }

    /// One seal of a writer, if it is held. With `last`, only if the log shows that it comes no later than that one.
    pub fn held_seal(&self, writer: WriterId, seal: SealId, last: Option<SealId>) -> Result<Trusted> {
        let snapshot = self.store().snapshot();
        match (find_seal(&snapshot, writer, seal)?, last) {
            (None, None) => Ok(self.all_held_of(writer)?.only(seal)),
            (Some(tip), Some(last)) => {
                let last = find_seal(&snapshot, writer, last)?;
                let is_before = last.map_or(Ok(false), |last| snapshot.descends(writer, last, tip).known())?;
                Ok(Trusted::through(is_before.then_some(tip)))
            }
            (tip, _) => Ok(Trusted::through(tip)),
        }
    }

    /// What is held of one writer, or of each, and is under no tip of its chain. History only moves from there to under
    /// the tips, so a caller that reads those afterwards misses nothing.
    pub(super) fn beyond_tips(&self, of: Option<WriterId>) -> Result<BTreeMap<WriterId, Trusted>> {
        let mut held = self.on_the_shelf()?;
        let snapshot = self.store().snapshot();
        let is_wanted = |writer: &WriterId| of.is_none_or(|of| of == *writer);
        for adopted in gather(snapshot.enrolments().map(|it| it.id()).filter(is_wanted).map(|it| snapshot.adopted(it)))?
        {
            adopted.into_iter().for_each(|(run, proof)| add_run(&mut held, &run, proof));
        }
        held.retain(|writer, _| is_wanted(writer));
        held.iter_mut().try_for_each(|(writer, loose)| tidy(&snapshot, *writer, loose))?;
        held.retain(|_, loose| *loose != Trusted::default());
        // A frontier names them too, so that `revoke` can tell that its folder lacks an enrolment.
        let unsealed =
            snapshot.enrolments().filter(|it| it.role() == Role::Tablet && snapshot.tips(it.id()).is_empty());
        unsealed.map(|it| it.id()).filter(is_wanted).for_each(|writer| _ = held.entry(writer).or_default());
        Ok(held)
    }

    fn on_the_shelf(&self) -> Result<BTreeMap<WriterId, Trusted>> {
        let (shelf, snapshot, mut held) = (self.store().shelf(), self.store().snapshot(), BTreeMap::new());
        let is_tablet = |writer| snapshot.enrolment(writer).is_some_and(|it| it.role() == Role::Tablet);
        for shelved in shelf.list() {
            let Some(spool) = shelf.load(shelved.id)? else { continue };
            for pack in spool.packs() {
                let pack = Pack::parse(pack?, snapshot.fleet())?;
                if let Some(seal) = pack.seal() {
                    // The seal before it shows which packs lead up to this one, while this one is still deferred.
                    let loose: &mut Trusted = held.entry(seal.writer).or_default();
                    loose.loose_seals.extend(seal.previous_tip().into_iter().chain([seal.tip()]));
                }
                // A tablet seals no runs but its own.
                if !pack.seal().is_some_and(|seal| is_tablet(seal.writer)) {
                    for item in pack.items()? {
                        if let Item::Foreign { run, proof } = item {
                            add_run(&mut held, &run, proof);
                        }
                    }
                }
            }
        }
        Ok(held)
    }
}

/// Seals are indexed by number, and the one that is asked for is nearly always a late one.
fn find_seal(snapshot: &Snapshot, writer: WriterId, id: SealId) -> Result<Option<Tip>> {
    // These need no archive, which the search below may ask about a longer branch.
    if let Some(tip) =
        [snapshot.tips(writer), snapshot.dropped_tips(writer)].concat().into_iter().find(|it| it.id == id)
    {
        return Ok(Some(tip));
    }
    let last = snapshot.tips(writer).last().map_or(0, |tip| tip.number.0);
    for tip in (1..=last).rev().map(|number| Tip { number: SealNumber(number), id }) {
        if snapshot.holds_seal(writer, tip).known()? {
            return Ok(Some(tip));
        }
    }
    Ok(None)
}

fn add_run(held: &mut BTreeMap<WriterId, Trusted>, run: &Run, proof: Option<Box<Proof>>) {
    let loose = held.entry(run.writer()).or_default();
    match proof {
        Some(proof) => loose.loose_seals.push(proof.seal.tip()),
        None => loose.loose_runs.push(run.last().id),
    }
}

/// Leaves out repeats, and the seals that are under the writer's tips.
fn tidy(snapshot: &Snapshot, writer: WriterId, loose: &mut Trusted) -> Result<()> {
    loose.loose_runs.sort_unstable();
    loose.loose_runs.dedup();
    let mut seals = std::mem::take(&mut loose.loose_seals);
    seals.sort_unstable();
    seals.dedup();
    for seal in seals {
        loose.loose_seals.extend((!snapshot.holds_seal(writer, seal).known()?).then_some(seal));
    }
    Ok(())
}
