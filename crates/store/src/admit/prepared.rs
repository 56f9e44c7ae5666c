//! All the work of admitting that needs no lock: judging causes, sorting rows and framing records.

use super::{Outcome, Plan};
use crate::log::{Framed, Header, Kind, Staged};
use crate::{LogPosition, Result, Snapshot, Store, Verified};
use std::ops::Range;

/// A suffix whose causes were checked, and whose bytes if many were written, outside the commit lock.
pub struct Prepared {
    pub(super) suffix: Verified,
    pub(super) as_of: LogPosition,
    pub(super) epoch: std::sync::Arc<super::Epoch>,
    /// Its plan says what rests on the archive only under this floor.
    pub(super) floor: LogPosition,
    /// Some of its records name a dictionary.
    pub(super) is_abridged: bool,
    /// One for each member.
    pub(super) outcomes: Vec<Outcome>,
    /// None if no member is `Ready`.
    pub(super) plan: Option<(Plan, Written, Records)>,
}

pub(super) enum Written {
    InMemory(Framed),
    InFile(Staged),
}

impl Written {
    fn is_abridged(&self) -> bool {
        match self {
            Written::InMemory(framed) => framed.is_abridged(),
            Written::InFile(staged) => staged.is_abridged(),
        }
    }
}

/// The bytes that each of a plan's packs takes, counted from the first.
type Records = Vec<Range<u64>>;

fn write_packs(held: &Snapshot, plan: &Plan, mut write: impl FnMut(Kind, &[u8]) -> Result<()>) -> Result<Records> {
    let (mut records, mut start) = (Vec::with_capacity(plan.packs.len()), 0);
    for &pack in &plan.packs {
        let (kind, payload) = held.shared.packs.record_for(plan.suffix.pack_bytes(pack)?);
        write(kind, &payload)?;
        let end = start + Header { kind, payload_bytes: payload.len() }.record_bytes();
        records.push(std::mem::replace(&mut start, end)..end);
    }
    Ok(records)
}

impl Prepared {
    /// With `in_memory` it makes no file, however large the suffix is.
    pub(crate) fn new(store: &Store, held: &Snapshot, suffix: &Verified, in_memory: bool) -> Result<Prepared> {
        held.mend(suffix)?;
        let (outcomes, plan) = Plan::checked(held, suffix, held.holding())?;
        let write = |plan: Plan| -> Result<_> {
            let (packs, ahead) = (&suffix.facts().packs, suffix.ahead().lock().take().filter(|_| !in_memory));
            if let Some(Ok(staged)) = ahead.filter(|_| plan.packs.len() == packs.len()).map(|ahead| ahead.finish()) {
                let sizes =
                    packs.iter().map(|pack| Header { kind: Kind::Data, payload_bytes: pack.len }.record_bytes());
                let records = sizes.scan(0, |end, size| Some(std::mem::replace(end, *end + size)..*end)).collect();
                return Ok((plan, Written::InFile(staged), records));
            }
            let inline_bytes = store.options().large_suffix_bytes.max(store.options().inline_suffix_bytes);
            if plan.size_bytes > inline_bytes && outcomes.len() == 1 && !in_memory {
                let mut staged = Staged::new(store.temporary()?, &held.shared.packs.log)?;
                let records = write_packs(held, &plan, |kind, payload| staged.push(kind, payload))?;
                return Ok((plan, Written::InFile(staged.finish()?), records));
            }
            let mut framed = Framed::for_payloads(plan.size_bytes as usize, plan.packs.len());
            let records = write_packs(held, &plan, |kind, payload| {
                framed.push(kind, payload);
                Ok(())
            })?;
            Ok((plan, Written::InMemory(framed), records))
        };
        let plan = plan.map(write).transpose()?;
        let is_abridged = plan.as_ref().is_some_and(|(_, written, _)| written.is_abridged());
        Ok(Prepared {
            suffix: suffix.clone(),
            as_of: held.position(),
            epoch: held.epoch.clone(),
            floor: held.floor_position(),
            is_abridged,
            plan,
            outcomes,
        })
    }

    pub fn suffix(&self) -> &Verified {
        &self.suffix
    }
}
