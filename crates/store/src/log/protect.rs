//! Keeping a [`Parity`] beside each file of a log, and restoring damaged bytes from it.
//!
//! Parity is written after the commit that it covers is durable, and a commit stands even if that fails. It is made file by
//! file and stretch by stretch, each synced before the next begins. So only the last stretch can be unfinished.

use super::Log;
use super::files::parse_name;
use super::parity::{Extension, Parity, Place, Remade, STRIPE_BYTES, blocks_of};
use crate::disk::{File, is_unreadable};
use crate::{Error, Result};
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

const PREFIX: &str = "parity-";
const STRETCH_BYTES: u64 = 64 << 20;

/// When the last file's head is synced, after slots have been written to it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum HeadSync {
    Now,
    ByCaller,
}

impl Log {
    fn parity_name(&self, start: u64) -> String {
        format!("{PREFIX}{}", self.file_name(start))
    }

    fn parity_file(&self, start: u64) -> io::Result<Option<Arc<dyn File>>> {
        match self.disk.open(&self.parity_name(start)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            file => file.map(Some),
        }
    }

    fn make_parity_file(&self, start: u64) -> io::Result<Arc<dyn File>> {
        let file = self.disk.create(&self.parity_name(start))?;
        self.disk.sync_folder().map(|()| file)
    }

    /// Of the file that holds this position, with that file's start.
    fn parity_at(&self, position: u64) -> Result<Option<(u64, Parity)>> {
        let Some((start, file)) = self.whole_file_at(position)? else { return Ok(None) };
        let parity = Parity { data: file.records, head: file.head, beside: self.parity_file(start)? };
        Ok((parity.head.is_some() || parity.beside.is_some()).then_some((start, parity)))
    }

    /// A failure may have lost the open batch's writes to the same file.
    fn sync_head(&self, parity: &Parity) -> Result<()> {
        let mut lost_writes = self.lost_writes.lock();
        Ok(parity.data.sync().inspect_err(|_| *lost_writes = true)?)
    }

    /// Writes the last file's head anew, for a log that ends at `end`. False if that file has none.
    pub(super) fn rewrite_head(&self, end: u64) -> Result<bool> {
        let _no_restoring = self.protecting.lock();
        let Some((start, parity @ Parity { head: Some(head), .. })) = &self.parity_at(u64::MAX)? else {
            return Ok(false);
        };
        let slots = parity.head_slots()?;
        let kept = slots.iter().map(|slot| slot.as_ref().filter(|(covered, _)| start + covered <= end));
        head.rewrite(end, kept.map(|slot| slot.map(|(_, bytes)| &bytes[..])))?;
        Ok(true)
    }

    /// How far the parity of the file that holds this position shows the log to have been committed.
    pub(super) fn protected_end(&self, position: u64) -> Result<u64> {
        let Some((start, parity)) = self.parity_at(position)? else { return Ok(0) };
        Ok(Some(parity.end()?).filter(|end| *end > 0).map_or(0, |end| start + end))
    }

    /// The positions before the first file, if the manifest or a file of parity shows that a file held them.
    pub fn lost_start(&self) -> Result<Option<Range<u64>>> {
        let start_of = |name: &String| Some(parse_name(&self.name, name.strip_prefix(PREFIX)?).ok()??.0);
        let first = match self.layout.as_ref().and_then(|layout| layout.manifest.extent(&self.name)) {
            Some(extent) => Some(extent.floor.position),
            None => self.disk.list()?.iter().filter_map(start_of).min(),
        };
        Ok(first.map(|first| first..self.start()).filter(|lost| !lost.is_empty()))
    }

    /// Tries a read again if it fails, once those of these bytes that can be have been restored.
    pub(super) fn or_restored<T>(&self, bytes: Range<u64>, read: impl Fn() -> Result<Option<T>>) -> Result<Option<T>> {
        match read()? {
            // Another reader may have restored them meanwhile.
            None if self.restore(bytes)? => read(),
            found => Ok(found),
        }
    }

    /// Writes again the damaged blocks among these bytes of one file. False if the file has no parity.
    pub(super) fn restore(&self, bytes: Range<u64>) -> Result<bool> {
        let _no_change = self.protecting.lock();
        let Some((start, parity)) = self.parity_at(bytes.start)? else { return Ok(false) };
        for block in blocks_of(bytes.start - start..bytes.end - start) {
            if let Some(remade) = parity.remake(block)? {
                self.write_back(start, remade)?;
            }
        }
        Ok(true)
    }

    fn write_back(&self, start: u64, Remade { offset, bytes, changed_bits }: Remade) -> Result<()> {
        let position = start + offset;
        self.overwrite(&[(position, bytes)], &mut self.lost_writes.lock())?;
        self.count_repair(position, changed_bits.max(1));
        tracing::warn!(log = self.name, position, "restored a damaged sector from its parity");
        Ok(())
    }

    /// Must come before bytes from any other source are written over damage in one file.
    pub(super) fn correct_parity(&self, pieces: &[(u64, Vec<u8>)]) -> Result<()> {
        let _no_restoring = self.protecting.lock();
        let Some((start, parity)) = self.parity_at(pieces[0].0)? else { return Ok(()) };
        let mut has_written = false;
        for (position, good) in pieces {
            has_written |= parity.correct(position - start, good)?;
        }
        if has_written {
            parity.beside.iter().try_for_each(|file| file.sync())?;
            parity.head.iter().try_for_each(|_| self.sync_head(&parity))?;
        }
        Ok(())
    }

    /// For a log that is about to be cut at `end`. Returns how far it is protected.
    ///
    /// Other bytes will take the place of those that go. So any parity of those must be gone for good first. That in
    /// a head is left to [`Log::rewrite_head`].
    pub(super) fn take_over_parity(&self, end: u64) -> Result<u64> {
        let mut kept = self.starts();
        kept.retain(|start| *start < end);
        let prefix = format!("{PREFIX}{}.", self.name);
        let mut names = BTreeSet::from_iter(self.disk.list()?);
        names.retain(|name| name.starts_with(&prefix));
        let mut is_there = Vec::new();
        for (&start, &file_end) in kept.iter().zip(kept.iter().skip(1).chain([&end])) {
            let is_ahead = match (file_end == end).then(|| self.parity_at(start)).transpose()?.flatten() {
                Some((_, parity)) => start + parity.end_beside()? > end,
                None => false,
            };
            let needs_none = self.has_head(start) && file_end - start < STRIPE_BYTES;
            is_there.push((!is_ahead && names.remove(&self.parity_name(start))) || needs_none);
        }
        if !names.is_empty() {
            names.iter().try_for_each(|name| self.disk.remove(name))?;
            self.disk.sync_folder()?;
        }
        kept.truncate(is_there.iter().take_while(|is_there| **is_there).count());
        for &start in kept.iter().rev() {
            let covered_end = self.protected_end(start)?.min(end);
            // A head is there before any of its slots is.
            if covered_end > 0 || !self.has_head(start) {
                return Ok(start + covered_end.saturating_sub(start + 1) / STRETCH_BYTES * STRETCH_BYTES);
            }
        }
        Ok(self.start())
    }

    /// As [`Log::protect`], for this many bytes at most, and as far as the disk allows. Only the appender may call it.
    pub(super) fn protect_more(&self, protected: &mut u64, end: u64, size_bytes: u64, head_sync: HeadSync) {
        self.newest_end.store(end, SeqCst);
        let end = end.min(self.start().max(*protected).saturating_add(size_bytes));
        if !(self.disk.is_overlay() || self.disk.is_stand_in())
            && let Err(error) = self.protect(protected, end, head_sync)
        {
            tracing::debug!(%error, log = self.name, "the parity is behind its log");
        }
        self.protecting.lock().clear();
    }

    /// Durably covers the committed bytes from `protected` up to `end`, and moves it as far as that has been done.
    fn protect(&self, protected: &mut u64, end: u64, head_sync: HeadSync) -> Result<()> {
        *protected = self.start().max(*protected);
        while *protected < end {
            let mut adopted = self.protecting.lock();
            let (start, file) = self.whole_file_at(*protected)?.expect("committed files stay");
            if let Some(staged) = adopted.get_mut(&start)
                && let Some(slots) = staged.slots.take()
            {
                slots.keep_as(&self.parity_name(start)).and_then(|_| self.disk.sync_folder())?;
                *protected = start + staged.covered_bytes;
                continue;
            }
            let (from, next) = (*protected - start, self.next_start(start));
            let file_bytes = next.unwrap_or(self.newest_end.load(SeqCst).max(end)) - start;
            let bytes_beside = if file.head.is_some() { file_bytes - file_bytes % STRIPE_BYTES } else { file_bytes };
            let (place, to) =
                if from < bytes_beside { (Place::Beside, bytes_beside) } else { (Place::Head, file_bytes) };
            let to = to.min(end - start).min((from + 1).next_multiple_of(STRETCH_BYTES));
            let mut parity = Parity { data: file.records, head: file.head, beside: None };
            if place == Place::Beside {
                parity.beside = Some(self.parity_file(start)?.map_or_else(|| self.make_parity_file(start), Ok)?);
            }
            let mut written = adopted.get(&start).map(|staged| staged.rest.clone()).unwrap_or_default();
            written.extend(self.tail.starting_in(start..start + to).into_iter().map(|(at, bytes)| (at - start, bytes)));
            let write_back = &|block| self.write_back(start, block).map_err(io::Error::other);
            let has_room = &|| self.has_spare_room();
            let extended = parity.extend(from..to, &Extension { place, has_room, written: &written, write_back });
            drop(adopted);
            match (extended, place) {
                (Ok(true), Place::Beside) => parity.beside.iter().try_for_each(|file| file.sync())?,
                (Ok(true), Place::Head) if next.is_some() || head_sync == HeadSync::Now => self.sync_head(&parity)?,
                (Ok(_), _) => {}
                // A slot cannot be written over a part of a bad page, so the next try begins a new file.
                (Err(error), _) if is_unreadable(&error) && parity.has_bad_slot(from..to) => {
                    self.drop_parity(start)?;
                    *protected = start;
                    return Err(error.into());
                }
                (Err(error), _) => return Err(error.into()),
            }
            *protected = start + to;
        }
        Ok(())
    }

    /// Makes again whatever is damaged or missing of the parity before `end`. Else only the last stretch is ever looked at.
    pub fn renew_parity(&self, end: u64) -> Result<()> {
        self.renew_parity_from(0, end)
    }

    /// The same for all that shares its parity with these bytes.
    pub fn renew_parity_of(&self, bytes: Range<u64>, committed_end: u64) -> Result<()> {
        let stripe_start = |position| {
            Ok::<_, Error>(self.file_at(position)?.map_or(0, |(start, _)| position - (position - start) % STRIPE_BYTES))
        };
        let end = (stripe_start(bytes.end)? + STRIPE_BYTES).min(committed_end);
        self.renew_parity_from(stripe_start(bytes.start)?, end)
    }

    fn renew_parity_from(&self, start: u64, end: u64) -> Result<()> {
        if self.disk.is_overlay() {
            return self.note_damaged_parity(start..end);
        }
        if self.has_unsaved() {
            return Ok(());
        }
        // A try that meets an unreadable slot removes that file, and the next goes on from its start.
        let (mut protected, mut failed_at) = (start, None);
        loop {
            match self.protect(&mut protected, end, HeadSync::Now) {
                Err(Error::Io(_)) if failed_at.replace(protected) != Some(protected) => {}
                done => return done,
            }
        }
    }

    /// Tells an [`Overlay`](crate::Overlay), on which no parity is made, of the damage that making it would mend.
    pub(super) fn note_damaged_parity(&self, bytes: Range<u64>) -> Result<()> {
        for start in self.starts().into_iter().filter(|start| self.disk.is_overlay() && *start < bytes.end) {
            let (from, to) = (bytes.start.max(start), self.next_start(start).unwrap_or(u64::MAX).min(bytes.end));
            let Some((_, parity)) = self.parity_at(start)?.filter(|_| from < to) else { continue };
            match parity.damaged_place(from - start..to - start)? {
                Some(Place::Head) => self.disk.note_mended(&self.file_name(start)),
                Some(Place::Beside) => self.disk.note_mended(&self.parity_name(start)),
                None => {}
            }
        }
        Ok(())
    }

    pub(super) fn drop_parity(&self, start: u64) -> Result<()> {
        match self.disk.remove(&self.parity_name(start)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}
