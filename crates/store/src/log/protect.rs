//! Keeping a [`Parity`] beside each file of a log, and restoring damaged bytes from it.
//!
//! Parity is written after the commit that it covers is durable, and a commit stands even if that fails. It is made file by
//! file and stretch by stretch, each synced before the next begins. So only the last stretch can be unfinished.

use super::Log;
use super::parity::{Parity, Remade, blocks_of};
use crate::disk::is_unreadable;
use crate::{Error, Result};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::ops::Range;

const PREFIX: &str = "parity-";
const STRETCH_BYTES: u64 = 64 << 20;

impl Log {
    fn parity_name(&self, start: u64) -> String {
        format!("{PREFIX}{}", self.file_name(start))
    }

    /// Of the file that holds this position, with that file's start.
    fn parity_at(&self, position: u64) -> Result<Option<(u64, Parity)>> {
        let Some((start, data)) = self.file_at(position)? else { return Ok(None) };
        match self.disk.open(&self.parity_name(start)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            slots => Ok(Some((start, Parity { data, slots: slots? }))),
        }
    }

    /// How far the parity of the file that holds this position shows the log to have been committed.
    pub(super) fn protected_end(&self, position: u64) -> Result<u64> {
        let Some((start, parity)) = self.parity_at(position)? else { return Ok(0) };
        Ok(Some(parity.end()?).filter(|end| *end > 0).map_or(0, |end| start + end))
    }

    /// The positions before the first file, if a file that held them has gone and has left its parity.
    pub fn lost_start(&self) -> Result<Option<Range<u64>>> {
        let prefix = format!("{PREFIX}{}.{}.", self.name, super::FORMAT);
        let start_of = |name: &String| u64::from_str_radix(name.strip_prefix(&prefix)?, 16).ok();
        let first = self.disk.list()?.iter().filter_map(start_of).min();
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
        self.overwrite(position, &bytes, &mut self.lost_writes.lock())?;
        self.count_repair(position, changed_bits.max(1));
        tracing::warn!(log = self.name, position, "restored a damaged sector from its parity");
        Ok(())
    }

    /// Must come before bytes from any other source are written over damage.
    pub(super) fn correct_parity(&self, position: u64, good: &[u8]) -> Result<()> {
        let _no_restoring = self.protecting.lock();
        let Some((start, parity)) = self.parity_at(position)? else { return Ok(()) };
        if parity.correct(position - start, good)? { Ok(parity.slots.sync()?) } else { Ok(()) }
    }

    /// For a log that is about to be cut at `end`. Returns how far it is protected.
    ///
    /// Other bytes will take the place of those that go. So any parity of those must be gone for good first.
    pub(super) fn take_over_parity(&self, end: u64) -> Result<u64> {
        let mut kept = self.starts();
        kept.retain(|start| *start < end);
        if !kept.is_empty() && self.protected_end(end - 1)? > end {
            kept.pop();
        }
        let prefix = format!("{PREFIX}{}.", self.name);
        let mut names = BTreeSet::from_iter(self.disk.list()?);
        names.retain(|name| name.starts_with(&prefix));
        let is_there: Vec<_> = kept.iter().map(|start| names.remove(&self.parity_name(*start))).collect();
        if !names.is_empty() {
            names.iter().try_for_each(|name| self.disk.remove(name))?;
            self.disk.sync_folder()?;
        }
        let Some(last) = is_there.iter().take_while(|is_there| **is_there).count().checked_sub(1) else {
            return Ok(self.start());
        };
        let covered_bytes = self.protected_end(kept[last])?.saturating_sub(kept[last] + 1);
        Ok(kept[last] + covered_bytes / STRETCH_BYTES * STRETCH_BYTES)
    }

    /// As [`Log::protect`], for this many bytes at most, and as far as the disk allows.
    pub(super) fn protect_more(&self, protected: &mut u64, end: u64, size_bytes: u64) {
        let end = end.min(self.start().max(*protected).saturating_add(size_bytes));
        if !self.disk.is_overlay()
            && let Err(error) = self.protect(protected, end)
        {
            tracing::debug!(%error, log = self.name, "the parity is behind its log");
        }
    }

    /// Durably covers the committed bytes from `protected` up to `end`, and moves it as far as that has been done.
    fn protect(&self, protected: &mut u64, end: u64) -> Result<()> {
        *protected = self.start().max(*protected);
        while *protected < end {
            let (start, parity) = self.parity_at(*protected)?.map_or_else(|| self.new_parity(*protected), Ok)?;
            let from = *protected - start;
            let file_end = self.next_start(start).map_or(end, |next| next.min(end));
            let to = (file_end - start).min((from + 1).next_multiple_of(STRETCH_BYTES));
            let extended = {
                let _no_restoring = self.protecting.lock();
                parity.extend(from..to)
            };
            match extended {
                Ok(true) => parity.slots.sync()?,
                Ok(false) => {}
                // A slot cannot be written over a part of a bad page, so the next try begins a new file.
                Err(error) if is_unreadable(&error) && parity.has_bad_slot(from..to) => {
                    self.drop_parity(start)?;
                    *protected = start;
                    return Err(error.into());
                }
                Err(error) => return Err(error.into()),
            }
            *protected = start + to;
        }
        Ok(())
    }

    /// Makes again whatever is damaged or missing of the parity before `end`. Else only the last stretch is ever looked at.
    pub fn renew_parity(&self, end: u64) -> Result<()> {
        if self.disk.is_overlay() || self.has_unsaved() {
            return Ok(());
        }
        // A try that meets an unreadable slot removes that file, and the next goes on from its start.
        let (mut protected, mut failed_at) = (0, None);
        loop {
            match self.protect(&mut protected, end) {
                Err(Error::Io(_)) if failed_at.replace(protected) != Some(protected) => {}
                done => return done,
            }
        }
    }

    fn new_parity(&self, position: u64) -> Result<(u64, Parity)> {
        let (start, data) = self.file_at(position)?.expect("committed files stay");
        let slots = self.disk.create(&self.parity_name(start))?;
        self.disk.sync_folder()?;
        Ok((start, Parity { data, slots }))
    }

    pub(super) fn drop_parity(&self, start: u64) -> Result<()> {
        match self.disk.remove(&self.parity_name(start)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}
