//! Going on after damage that parity cannot undo.
//!
//! A log with a hole is not causally closed, so nothing past the hole may be served. The log is cut before the
//! damaged batch, after all that is readable beyond it has been put on the shelf. The node is then like one restored
//! from a backup: exchange brings what it lacks, and the shelved suffixes follow as their causes arrive.
//!
//! If the disk has no room for all that twice, it moves in steps. Each step is removed from the log once the shelf has it,
//! and from the shelf once it is admitted again.

use super::Survey;
use super::remains::Remains;
use crate::disk::Temporaries;
use crate::floor::AMENDMENT_MEMO;
use crate::log::{Batch, Ending, Kind, Record, Scan};
use crate::packs::Packs;
use crate::suffix::SuffixId;
use crate::{Disk, Error, Options, Outcome, Result, Shelf, Source, Spool, Store};
use bytes::Bytes;
use std::ops::Range;
use std::sync::Arc;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Hash, PackHead};

/// At most this many suffixes wait to be shelved, or to leave the shelf once they are admitted again.
const WAITING_SUFFIXES_MAX: usize = 256;

/// The key of the one memo that vouches for all the log before it, and so must not outlive damage there.
pub const TOKENS_MEMO: &[u8] = b"tokens";

/// A suffix on its way from the log to the shelf.
pub(super) struct Salvaged {
    id: SuffixId,
    spool: Spool,
    /// How it is to be admitted again, if at all.
    source: Option<Source>,
}

impl Salvaged {
    pub fn new(spool: Spool, source: Option<Source>) -> Salvaged {
        Salvaged { id: SuffixId::default(), spool, source }
    }

    /// Unless it is empty.
    pub fn named(self) -> Option<(Hash, Spool)> {
        (!self.spool.is_empty()).then(|| (self.id.finish(), self.spool))
    }

    pub fn add(&mut self, head: &PackHead, pack: &[u8]) -> Result<()> {
        self.id.add(head);
        self.spool.append_pack(pack)
    }
}

#[derive(Default)]
pub(crate) struct Salvage {
    suffixes: Vec<(Hash, Source)>,
    memos: Vec<(Bytes, Bytes)>,
    pub has_left_runs: bool,
}

impl Salvage {
    /// Shelves the log from `damage` on, a batch to a suffix. Doing so again after a crash changes nothing.
    pub fn shelve(
        packs: &Packs,
        damage: Range<u64>,
        shelf: &Shelf,
        options: &Options,
        (disk, temporaries): (&dyn Disk, &Arc<Temporaries>),
    ) -> Result<Salvage> {
        let (log, mut salvage, mut waiting) = (&*packs.log, Salvage::default(), Vec::new());
        let spool = || Spool::new(temporaries.clone(), options.large_suffix_bytes / 16);
        log.record_loss(&log.loss_at(damage.start))?;
        let mut steps = Survey::new(packs, damage.start, u64::MAX, options)?;
        if disk.free_bytes().is_none_or(|free| steps.fits_twice(free)) {
            steps = Survey::default();
        }
        log.split(&steps.file_starts(), || Ok(temporaries.create()?))?;
        let (mut scan, cut) = (Scan::new(log, Default::default()), damage.start);
        let mut next = Err(Ending::Damage(damage));
        // Batches in a row are set aside together. A lost dictionary takes thousands.
        let mut unreadable: Option<Range<u64>> = None;
        loop {
            if !matches!(next, Err(Ending::Damage(_))) {
                unreadable.take().map(|range| log.set_aside(range)).transpose()?;
            }
            let end = if let Err(Ending::Damage(range)) = &next { range.end } else { scan.end.position };
            let found = match next {
                // A whole batch was admitted once as it stands.
                Ok(Batch { records }) => {
                    let mut suffix = Salvaged::new(spool(), Some(Source::Own));
                    for record in records {
                        let Some(pack) = salvage.pack_in(packs, record)? else { continue };
                        PackHead::parse(&pack, options.fleet).map_or(Ok(()), |head| suffix.add(&head, &pack))?;
                    }
                    vec![suffix]
                }
                Err(Ending::Damage(range)) => {
                    unreadable.get_or_insert(range.clone()).end = range.end;
                    scan.skip(&range);
                    let mut remains = Remains::new(options.fleet, &spool);
                    for record in log.records_within(range)? {
                        let position = record.position;
                        match (record.kind.is_data(), salvage.pack_in(packs, record)?) {
                            (_, Some(pack)) => remains.add_pack(pack)?,
                            // The disk under a stand-in keeps them for a later start.
                            (true, None) => {
                                salvage.has_left_runs |= remains.add_frames(packs, position, disk.is_stand_in())?;
                                temporaries.remove_litter();
                            }
                            (false, None) => {}
                        }
                    }
                    remains.finish(options.is_tablet).collect()
                }
                Err(Ending::Tail) => break,
            };
            for Salvaged { id, spool, source } in found.into_iter().filter(|suffix| !suffix.spool.is_empty()) {
                let id = id.finish();
                salvage.suffixes.extend(source.map(|source| (id, source)));
                // A start that was cut short may have shelved it, and a second copy would take room.
                waiting.extend((!shelf.contains(id)).then_some((id, spool)));
            }
            let ends_step = steps.ends.binary_search(&end).is_ok();
            if ends_step || waiting.len() >= WAITING_SUFFIXES_MAX {
                shelf.put_salvaged(&std::mem::take(&mut waiting))?;
                temporaries.remove_litter();
            }
            if ends_step {
                unreadable.take().map(|range| log.set_aside(range)).transpose()?;
                // The file with the damage stays, so that a start after a crash finds it at the same place.
                log.remove_within(cut + 1..end, &steps.dictionaries)?;
            }
            next = scan.next_batch()?;
        }
        // Other packs will take these positions.
        packs.forget();
        shelf.put_salvaged(&waiting)?;
        Ok(salvage)
    }

    /// The record's pack, if it is one and is sound. A memo is kept.
    fn pack_in(&mut self, packs: &Packs, record: Record) -> Result<Option<Bytes>> {
        match (record.kind, record.payload(&packs.log)?) {
            (Kind::Note, Some(memo)) => self.memos.extend(Codec::from_cbor(&memo)),
            (Kind::Data | Kind::Abridged, pack) => return Ok(pack.map(Bytes::from)),
            _ => {}
        }
        Ok(None)
    }

    /// Admits again what does not descend from anything lost, so that above all the node's own chain goes on.
    pub fn readmit(self, store: &Store) -> Result<()> {
        let mut writer = store.writer();
        let mut memos = self.memos.iter().filter(|(key, _)| key != TOKENS_MEMO && key != AMENDMENT_MEMO);
        memos.try_for_each(|(key, value)| writer.memo(key, value))?;
        writer.commit()?;
        drop(writer);
        let mut suffixes = self.suffixes.iter();
        while suffixes.len() > 0 {
            let (mut writer, mut settled, mut size_bytes) = (store.writer(), Vec::new(), 0);
            let (bytes_max, mut batch_bytes) = (store.shelf().shared_batch_bytes(2 * store.options().step_bytes()), 0);
            while size_bytes <= store.options().step_bytes()
                && settled.len() < WAITING_SUFFIXES_MAX
                && let Some(&(id, source)) = suffixes.next()
            {
                let Some(spool) = store.shelf().load(id)? else { continue };
                if batch_bytes + spool.len() > bytes_max {
                    writer.commit()?;
                    batch_bytes = 0;
                }
                (size_bytes, batch_bytes) = (size_bytes + spool.len(), batch_bytes + spool.len());
                let outcome = match crate::suffix::verify(writer.snapshot(), spool.into(), source, None) {
                    Ok(suffix) => match writer.add(&suffix) {
                        // A start does not wait for the archive. The batch is undone, and stays on the shelf with the rest.
                        Err(Error::Cold(_)) => return Ok(()),
                        outcome => outcome?,
                    },
                    Err(Error::Missing(missing)) => Outcome::Deferred(missing),
                    Err(Error::Refused(refusal)) => Outcome::Refused(refusal),
                    Err(error) => return Err(error),
                };
                // What is refused of a damaged batch is half a shift or tick. A tablet can end one that is its own.
                match outcome {
                    Outcome::Ready | Outcome::Known => settled.push(id),
                    Outcome::Refused(_) if source == Source::Peer && !store.options().is_tablet => settled.push(id),
                    _ => {}
                }
            }
            writer.commit()?;
            store.temporaries.remove_litter();
            store.shelf().remove(&settled)?;
            if store.shelf().crowds_disk() {
                store.shelf().compact()?;
            }
        }
        Ok(())
    }
}
