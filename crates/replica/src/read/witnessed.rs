//! How far plants had seen a writer's chain by some time, for a revocation that trusts nothing later.

use crate::{Replica, Result};
use std::collections::BTreeSet;
use twinlaw_history::{Decree, Role, Seal, SealNumber, Tip, Witness, WriterId};
use twinlaw_store::Snapshot;

impl Replica {
    /// The last seal on each branch of a writer's chain that a plant witnessed before this time, by that plant's clock.
    pub fn witnessed_before(&self, writer: WriterId, before_ms: i64) -> Result<Vec<Tip>> {
        let (snapshot, mut found) = (self.store().snapshot(), BTreeSet::new());
        for tip in snapshot.tips(writer) {
            found.extend(last_witnessed(&snapshot, (writer, tip), before_ms)?);
        }
        let mut lasts = Vec::new();
        for seal in found.into_iter().rev() {
            if !leads_to_any(&snapshot, writer, seal, &lasts)? {
                lasts.insert(0, seal);
            }
        }
        Ok(lasts)
    }
}

/// It looks twice as far back each time, so its cost goes by the witnesses since that time and not by the writer's age.
fn last_witnessed(snapshot: &Snapshot, (writer, end): (WriterId, Tip), before_ms: i64) -> Result<Option<Tip>> {
    let mut from = end.number.0;
    loop {
        let mut seals = BTreeSet::new();
        for found in snapshot.witnesses(writer, SealNumber(from), usize::MAX)? {
            let (tips, at_ms) = match found.witness {
                Witness::Suffix { writer, tip, at_ms } => (vec![(writer, tip)], at_ms),
                Witness::History { tips, at_ms, .. } => (tips, at_ms),
            };
            if at_ms < before_ms && is_of_a_trusted_plant(snapshot, &found.seal)? {
                let named = tips.into_iter().filter(|(of, tip)| *of == writer && tip.number.0 >= from);
                seals.extend(named.map(|(_, tip)| tip));
            }
        }
        for seal in seals.into_iter().rev() {
            if leads_to_any(snapshot, writer, seal, &[end])? {
                return Ok(Some(seal));
            }
        }
        if from <= 1 {
            return Ok(None);
        }
        from = from.saturating_sub(end.number.0 - from + 1).max(1);
    }
}

/// A thief can have a tablet, or a plant that has since been revoked, witness anything at any time.
fn is_of_a_trusted_plant(snapshot: &Snapshot, seal: &Seal) -> Result<bool> {
    let mut is_trusted = snapshot.enrolment(seal.writer).is_some_and(|it| it.role() == Role::Plant);
    for (_, trusted) in snapshot.decrees().iter().filter_map(Decree::revocation).filter(|it| it.0 == seal.writer) {
        is_trusted &= leads_to_any(snapshot, seal.writer, seal.tip(), &Vec::from_iter(trusted.seals()))?;
    }
    Ok(is_trusted)
}

fn leads_to_any(snapshot: &Snapshot, writer: WriterId, seal: Tip, ends: &[Tip]) -> Result<bool> {
    for end in ends {
        if snapshot.descends(writer, *end, seal).known()? {
            return Ok(true);
        }
    }
    Ok(false)
}
