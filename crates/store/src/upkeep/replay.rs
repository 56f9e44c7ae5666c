//! Deriving the state again from the log.

use super::{Maintainer, is_due};
use crate::admit::Plan;
use crate::floor::AMENDMENT_MEMO;
use crate::index::Topic;
use crate::log::{Ending, Kind, Record, Scan};
use crate::suffix::Facts;
use crate::{Error, LogPosition, Options, Result, Snapshot, Spool, Verified};
use bytes::Bytes;
use std::ops::Range;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Hash, Pack};

/// Packs that lie next to each other are indexed together, up to about this size.
const GROUP_BYTES: u64 = 1 << 20;

/// Brings `held` up to where the scan stops, and says why it did. Signatures and causes were checked when the packs
/// were admitted, and the log's checksums show that these are the same bytes.
pub(crate) fn replay(
    held: &mut Snapshot,
    scan: &mut Scan<'_>,
    maintainer: &mut Maintainer,
    options: &Options,
) -> Result<Ending> {
    held.is_replaying = true;
    let mut can_save = true;
    loop {
        // A plant's batches are of a few ticks, and a pass over the index for each would cost far more.
        let (mut records, start, mut ending) = (Vec::new(), scan.end, None);
        while ending.is_none() && scan.end.position - start.position < GROUP_BYTES.min(options.checkpoint_bytes).max(1)
        {
            match scan.next_batch()? {
                Ok(batch) => records.extend(batch.records),
                Err(why) => ending = Some(why),
            }
        }
        // Only now is the batch before these known to be durable, and the index must never run ahead of the log.
        let is_durable = scan.end != start && start.position <= scan.proving_end;
        while can_save && is_durable && is_due(held.state(), options.checkpoint_bytes) {
            let result = maintainer.step(&held.clone(), &mut |change| {
                change(held.state_mut());
                held.clone()
            });
            match result {
                // A full disk must not keep the node from starting.
                Err(Error::Full(_)) => can_save = false,
                result => result?,
            }
        }
        apply(held, records)?;
        held.state_mut().committed(scan.end);
        if let Some(ending) = ending {
            (held.is_replaying, held.needs_amendment) = (false, false);
            return Ok(ending);
        }
    }
}

/// Packs that were verified earlier.
pub(crate) struct Group {
    records: Vec<Range<u64>>,
    facts: Facts,
    spool: Spool,
}

impl Group {
    pub fn new(held: &Snapshot) -> Group {
        Group { records: Vec::new(), facts: Facts::new(held.keys(), held.fleet()), spool: Spool::in_memory() }
    }

    pub fn add(&mut self, pack: Vec<u8>) -> Result<()> {
        let Group { facts, spool, .. } = self;
        spool.append_pack(&pack)?;
        let pack = Pack::parse(pack.into(), facts.fleet)?;
        facts.begin_pack(&pack)?;
        pack.visit(|index, item| match item {
            twinlaw_history::Item::Enrolment(enrolment) if enrolment.fleet() != facts.fleet => {
                Err(Error::other_fleet(enrolment.fleet()))
            }
            item => facts.add(index, item),
        })
    }

    pub fn into_suffix(self) -> Verified {
        Verified::new(self.facts, self.spool.into(), Hash::default(), Vec::new())
    }

    fn apply(mut self, held: &mut Snapshot) -> Result<()> {
        let records = std::mem::take(&mut self.records);
        Plan::replayed(held, &self.into_suffix())?.apply(held, &records).map(drop)
    }
}

fn apply(held: &mut Snapshot, records: Vec<Record>) -> Result<()> {
    let mut group: Option<Group> = None;
    for record in records {
        let (range, kind) = (record.position..record.end, record.kind);
        let unreadable = |held: &Snapshot| held.damaged(LogPosition(range.start));
        let payload = record.payload(&held.shared.packs.log)?.ok_or_else(|| unreadable(held))?;
        if let Some(full) = group.take_if(|group| !kind.is_data() || group.spool.len() >= GROUP_BYTES) {
            full.apply(held)?;
        }
        if kind == Kind::Note {
            let (key, value) = <(Bytes, Bytes)>::from_cbor(&payload).map_err(|_| unreadable(held))?;
            if key == AMENDMENT_MEMO {
                held.amend(range.start, &value)?;
            }
            held.apply_record(Topic::Memo, &key, range)?;
            continue;
        }
        if kind == Kind::Dictionary {
            held.apply_record(Topic::Dictionary, &[], range)?;
            continue;
        }
        let group = group.get_or_insert_with(|| Group::new(held));
        group.records.push(range);
        group.add(payload)?;
    }
    group.map_or(Ok(()), |group| group.apply(held))
}
