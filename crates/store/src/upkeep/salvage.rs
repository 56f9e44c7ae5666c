//! Going on after damage that is found during recovery.
//!
//! A log with a hole is not causally closed, so nothing past the hole may be served. The log is cut before the
//! damaged batch, after all that is readable beyond it has been put on the shelf. The node is then like one restored
//! from a backup: exchange brings what it lacks, and the shelved suffixes follow as their causes arrive.

use crate::log::{Ending, Kind, Log, Record, Scan};
use crate::suffix::SuffixId;
use crate::{Error, Outcome, Result, Shelf, Source, Spool, Store};
use bytes::Bytes;
use std::ops::Range;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{FleetId, Hash, PackHead};

/// Suffixes are shelved, and admitted again, with one sync for this many.
const SUFFIXES_PER_SYNC: usize = 256;

/// The key of the one memo that vouches for all the log before it, and so must not outlive damage there.
pub const TOKENS_MEMO: &[u8] = b"tokens";

#[derive(Default)]
pub(crate) struct Salvage {
    suffixes: Vec<(Hash, Source)>,
    memos: Vec<(Bytes, Bytes)>,
}

impl Salvage {
    /// Shelves the log from `damage` on, a batch to a suffix. Doing so again after a crash changes nothing.
    pub fn shelve(
        log: &Log,
        damage: Range<u64>,
        shelf: &Shelf,
        fleet: FleetId,
        spool: impl Fn() -> Spool,
    ) -> Result<Salvage> {
        let (mut salvage, mut waiting) = (Salvage::default(), Vec::new());
        let mut scan = Scan::new(log, Default::default());
        let mut next = Err(Ending::Damage(damage));
        // Batches in a row are set aside together. A lost dictionary takes thousands.
        let mut unreadable: Option<Range<u64>> = None;
        loop {
            if !matches!(next, Err(Ending::Damage(_))) {
                unreadable.take().map(|range| log.set_aside(range)).transpose()?;
            }
            // A whole batch was admitted once as it stands. What is left of a damaged one may be half a shift.
            let (records, source) = match next {
                Ok(crate::log::Batch { records, .. }) => (records, Source::Own),
                Err(Ending::Damage(range)) => {
                    unreadable.get_or_insert(range.clone()).end = range.end;
                    scan.skip(&range);
                    (log.survivors(range)?, Source::Peer)
                }
                Err(Ending::Tail) => break,
            };
            waiting.extend(salvage.collect(log, records, source, fleet, spool())?);
            if waiting.len() >= SUFFIXES_PER_SYNC {
                shelf.put_salvaged(&std::mem::take(&mut waiting))?;
            }
            next = scan.next_batch()?;
        }
        shelf.put_salvaged(&waiting)?;
        Ok(salvage)
    }

    fn collect(
        &mut self,
        log: &Log,
        records: Vec<Record>,
        source: Source,
        fleet: FleetId,
        mut spool: Spool,
    ) -> Result<Option<(Hash, Spool)>> {
        let mut id = SuffixId::default();
        for record in records {
            match (record.kind, record.payload(log)?) {
                (Kind::Note, Some(memo)) => self.memos.extend(Codec::from_cbor(&memo)),
                (Kind::Data | Kind::Abridged, Some(pack)) => {
                    // Nothing shows whether unsealed packs lack a part of their suffix, and a peer has those lanes.
                    if let Some(head) =
                        PackHead::parse(&pack, fleet).ok().filter(|head| source == Source::Own || head.seal().is_some())
                    {
                        id.add(&head);
                        spool.append_pack(&pack)?;
                    }
                }
                _ => {}
            }
        }
        let suffix = (!spool.is_empty()).then(|| (id.finish(), spool));
        self.suffixes.extend(suffix.as_ref().map(|(id, _)| (*id, source)));
        Ok(suffix)
    }

    /// Admits again what does not descend from anything lost, so that above all the node's own chain goes on.
    pub fn readmit(self, store: &Store) -> Result<()> {
        let mut writer = store.writer();
        let mut memos = self.memos.iter().filter(|(key, _)| key != TOKENS_MEMO);
        memos.try_for_each(|(key, value)| writer.memo(key, value))?;
        writer.commit()?;
        drop(writer);
        for suffixes in self.suffixes.chunks(SUFFIXES_PER_SYNC) {
            let (mut writer, mut settled) = (store.writer(), Vec::new());
            for &(id, source) in suffixes {
                let Some(spool) = store.shelf().load(id)? else { continue };
                let outcome = match crate::suffix::verify(writer.snapshot(), spool.into(), source, None) {
                    Ok(suffix) => writer.add(&suffix)?,
                    Err(Error::Missing(missing)) => Outcome::Deferred(missing),
                    Err(Error::Refused(refusal)) => Outcome::Refused(refusal),
                    Err(error) => return Err(error),
                };
                // What is refused is either the rest of a damaged batch, which was set aside, or stays shelved.
                match outcome {
                    Outcome::Ready | Outcome::Known => settled.push(id),
                    Outcome::Refused(_) if source == Source::Peer => settled.push(id),
                    _ => {}
                }
            }
            writer.commit()?;
            store.shelf().remove(&settled)?;
        }
        Ok(())
    }
}
