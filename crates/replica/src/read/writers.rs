//! The writers that a node knows of, and when each tablet last delivered history.

use crate::{Replica, Result};
use serde::Serialize;
use std::collections::BTreeSet;
use twinlaw_archive::gather;
use twinlaw_history::{Enrolment, Role, SealNumber, Tip, Witness, WriterId};
use twinlaw_store::Snapshot;

/// How far behind a tablet's latest seal a witness is looked for. Only the last seal of each suffix gets one.
const UNWITNESSED_SEALS_MAX: usize = 256;
/// How many witnesses are read at each number, where other branches have seals with that number too.
const FORKED_WITNESSES_MAX: usize = 64;

#[derive(Debug, Clone, Serialize)]
pub struct WriterStatus {
    pub name: String,
    pub role: Role,
    pub writer: WriterId,
    pub revoked: bool,
    /// The number of its highest seal that is held here, or 0.
    pub seals: u64,
    /// For a tablet: the first witness of the latest of its seals that has one, on the branch that was delivered last.
    pub witness: Option<Delivery>,
}

#[derive(Debug, Clone, Serialize)]
pub struct Delivery {
    pub by: String,
    /// As the witnessing node claims.
    pub at_ms: i64,
}

impl Replica {
    /// Every plant and tablet whose enrolment is held here, by role and name.
    pub fn writers(&self) -> Result<Vec<WriterStatus>> {
        self.writers_with(true)
    }

    /// Without `witnesses`, it needs no archive.
    pub fn writers_with(&self, witnesses: bool) -> Result<Vec<WriterStatus>> {
        let snapshot = self.store().snapshot();
        let revoked: BTreeSet<_> = snapshot.revoked().collect();
        let describe = |enrolment: &Enrolment| {
            let (writer, role) = (enrolment.id(), enrolment.role());
            let tips = snapshot.tips(writer);
            let seals = tips.last().map_or(0, |tip| tip.number.0);
            let mut deliveries = Vec::new();
            for tip in tips.iter().filter(|_| witnesses && role == Role::Tablet) {
                deliveries.extend(last_delivery(&snapshot, writer, *tip, tips.len() > 1)?);
            }
            let witness = deliveries.into_iter().max_by_key(|delivery| delivery.at_ms);
            let (name, revoked) = (enrolment.name().to_owned(), revoked.contains(&writer));
            Ok(WriterStatus { name, role, writer, revoked, seals, witness })
        };
        let writers = snapshot.enrolments().filter(|enrolment| enrolment.role() != Role::Root);
        let mut writers = gather::<_, crate::Error>(writers.map(describe))?;
        writers.sort_by(|a, b| (a.role, &a.name, a.writer).cmp(&(b.role, &b.name, b.writer)));
        Ok(writers)
    }
}

fn last_delivery(snapshot: &Snapshot, tablet: WriterId, end: Tip, is_forked: bool) -> Result<Option<Delivery>> {
    let limit = if is_forked { FORKED_WITNESSES_MAX } else { 1 };
    for number in (1..=end.number.0).rev().take(UNWITNESSED_SEALS_MAX) {
        for found in snapshot.witnesses(tablet, SealNumber(number), limit)? {
            let Witness::Suffix { tip, at_ms, .. } = found.witness else { continue };
            if is_forked && !snapshot.descends(tablet, end, tip).known()? {
                continue;
            }
            let by = found.seal.writer;
            let by = snapshot.enrolment(by).map_or_else(|| by.to_string(), |enrolment| enrolment.name().to_owned());
            return Ok(Some(Delivery { by, at_ms }));
        }
    }
    Ok(None)
}
