//! The files of a log: their names, their handles, and what the manifest says of them.

use super::head::LogFile;
use super::{End, Log};
use crate::disk::{self, Disk, File};
use crate::manifest::{Extent, Manifest, is_format_file};
use crate::{Error, LogPosition, Result};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

/// A disk with less room gets no new head and no second place for a slot, so that what a log can do in little room needs neither.
const SPARE_ROOM_BYTES_MIN: u64 = 1 << 20;

/// By first position.
pub(super) type Files = BTreeMap<u64, Listed>;

#[derive(Clone)]
pub(super) struct Listed {
    has_head: bool,
    open: Option<LogFile>,
}

/// The layout stands in each file's name, where no damage to the bytes can change it.
pub(super) fn name_of(log: &str, start: u64, has_head: bool) -> String {
    format!("{log}.{}.{start:012x}", if has_head { "v2" } else { "v1" })
}

/// A file's first position and whether it has a head, if it is of this log.
pub(crate) fn parse_name(log: &str, file: &str) -> Result<Option<(u64, bool)>> {
    let parts = file.strip_prefix(log).and_then(|rest| rest.strip_prefix('.')?.split_once('.'));
    match parts.filter(|_| !is_format_file(file)).map(|(layout, start)| (layout, u64::from_str_radix(start, 16))) {
        Some((layout @ ("v1" | "v2"), Ok(start))) => Ok(Some((start, layout == "v2"))),
        Some((_, Ok(_))) => Err(Error::Format(file.to_owned())),
        _ => Ok(None),
    }
}

pub(super) fn list(disk: &dyn Disk, log: &str, floor: u64) -> Result<Files> {
    let mut files = Files::new();
    for file in disk.list()? {
        let found = parse_name(log, &file)?.filter(|(start, _)| *start >= floor);
        files.extend(found.map(|(start, has_head)| (start, Listed { has_head, open: None })));
    }
    Ok(files)
}

/// How the pack log and the shelf are laid out. A journal has one plain file for each time that it is emptied.
#[derive(Clone)]
pub(crate) struct Layout {
    pub manifest: Arc<Manifest>,
    pub file_bytes: u64,
    pub has_heads: bool,
}

impl Log {
    pub(super) fn has_head(&self, start: u64) -> bool {
        self.files.read().get(&start).is_some_and(|file| file.has_head)
    }

    pub(super) fn file_name(&self, start: u64) -> String {
        name_of(&self.name, start, self.has_head(start))
    }

    pub fn file_names(&self) -> Vec<String> {
        self.starts().into_iter().map(|start| self.file_name(start)).collect()
    }

    pub(super) fn starts(&self) -> Vec<u64> {
        self.files.read().keys().copied().collect()
    }

    /// Where the first file starts, or is to.
    pub fn start(&self) -> u64 {
        self.files.read().first_key_value().map_or(self.floor_position.load(SeqCst), |(&start, _)| start)
    }

    /// Whether it [reaches](Log::reaches) `end`, with no file missing or short between the floor and there. The files stay open,
    /// so a backup can read them even if another program removes them.
    pub fn has_files_up_to(&self, end: End) -> Result<bool> {
        let mut reached = self.floor().position;
        for start in self.starts() {
            if reached < start.min(end.position) {
                return Ok(false);
            }
            let (_, file) = self.file_at(start)?.expect("it was listed");
            reached = start + file.size_bytes()?;
        }
        self.reaches(end)
    }

    pub fn last_start(&self) -> u64 {
        self.files.read().last_key_value().map_or(0, |(&start, _)| start)
    }

    pub fn next_start(&self, position: u64) -> Option<u64> {
        self.files.read().range(position + 1..).next().map(|(&start, _)| start)
    }

    /// The records of the last file that starts at or before `position`, with its start.
    pub(super) fn file_at(&self, position: u64) -> Result<Option<(u64, Arc<dyn File>)>> {
        if let Some((&start, Listed { open: Some(file), .. })) = self.files.read().range(..=position).next_back() {
            return Ok(Some((start, file.records.clone())));
        }
        Ok(self.whole_file_at(position)?.map(|(start, file)| (start, file.records)))
    }

    pub(super) fn whole_file_at(&self, position: u64) -> Result<Option<(u64, LogFile)>> {
        let find = || self.files.read().range(..=position).next_back().map(|(start, file)| (*start, file.clone()));
        if let Some((start, Listed { open: Some(file), .. })) = find() {
            return Ok(Some((start, file)));
        }
        let _no_change = self.listing.lock();
        let Some((start, Listed { has_head, open })) = find() else {
            let is_dropped = position < self.floor_position.load(SeqCst);
            return if is_dropped { Err(Error::BelowFloor(LogPosition(position))) } else { Ok(None) };
        };
        let opened = || self.disk.open(&self.file_name(start)).map(|file| LogFile::new(file, has_head));
        let file = open.map_or_else(opened, Ok)?;
        self.keep_open(start, file.clone());
        Ok(Some((start, file)))
    }

    pub(super) fn remove_file(&self, start: u64) -> Result<()> {
        let _no_opening = self.listing.lock();
        self.disk.remove(&self.file_name(start))?;
        self.files.write().remove(&start);
        Ok(())
    }

    pub(super) fn remember(&self, start: u64, file: LogFile) {
        let _no_opening = self.listing.lock();
        self.keep_open(start, file);
    }

    fn keep_open(&self, start: u64, file: LogFile) {
        let (mut files, mut opened) = (self.files.write(), self.opened.lock());
        files.insert(start, Listed { has_head: file.head.is_some(), open: Some(file) });
        opened.retain(|other| *other != start);
        opened.push_back(start);
        if opened.len() > self.disk.open_files_max() {
            // The last stays open: only a handle that was open during a failed write-back is sure to report it.
            let is_last = files.last_key_value().is_some_and(|(last, _)| *last == opened[0]);
            let oldest = opened.remove(usize::from(is_last)).expect("there are many");
            files.entry(oldest).and_modify(|file| file.open = None);
        }
    }

    /// None for a journal, and for as long as the disk has no room for a manifest.
    pub(super) fn listed_layout(&self) -> Option<&Layout> {
        self.layout.as_ref().filter(|it| it.manifest.is_saved() || it.manifest.extent(&self.name).is_some())
    }

    /// Whether a file that is begun now is to have a head.
    pub fn wants_head(&self) -> bool {
        self.listed_layout().is_some_and(|layout| layout.has_heads) && self.has_spare_room()
    }

    pub(super) fn has_spare_room(&self) -> bool {
        self.disk.free_bytes().is_none_or(|free| free >= SPARE_ROOM_BYTES_MIN)
    }

    pub fn extent(&self) -> Extent {
        let listed = self.layout.as_ref().and_then(|layout| layout.manifest.extent(&self.name));
        listed.unwrap_or_else(|| Extent { floor: End { position: self.start(), digest: 0 }, ..Extent::default() })
    }

    /// Where the log begins. All before that has been dropped.
    pub fn floor(&self) -> End {
        self.layout.as_ref().and_then(|it| it.manifest.extent(&self.name)).map_or_else(End::default, |it| it.floor)
    }

    /// Durably changes what the manifest says of this log, if that says anything. Only the appender may.
    pub(super) fn change_extent(&self, change: impl FnOnce(&mut Extent)) -> Result<()> {
        let Some(layout) = self.listed_layout() else { return Ok(()) };
        let mut extent = self.extent();
        change(&mut extent);
        let floor = extent.floor.position;
        layout.manifest.set_extent(&self.name, extent)?;
        self.floor_position.store(floor, SeqCst);
        Ok(())
    }

    /// Removes the files before the one that starts at `floor`.
    pub(super) fn drop_below(&self, floor: End, floor_value: Bytes) -> Result<()> {
        self.change_extent(|extent| {
            extent.closed.retain(|end| end.position > floor.position);
            (extent.floor, extent.floor_value) = (floor, floor_value);
        })?;
        let mut dropped = self.starts();
        dropped.retain(|start| *start < floor.position);
        // Where no manifest has the floor, parity that has no file would mean that the file was lost.
        dropped.iter().try_for_each(|start| self.drop_parity(*start))?;
        self.disk.sync_folder()?;
        // The oldest goes first, so that a crash leaves no gap.
        for start in dropped {
            self.remove_file(start)?;
            self.disk.sync_folder()?;
        }
        Ok(())
    }

    /// Another log has taken this one's place from `floor` on. Every later read of this one fails.
    pub fn retire(&self, floor: u64) {
        let _no_opening = self.listing.lock();
        self.floor_position.store(floor, SeqCst);
        self.files.write().clear();
    }

    /// Finishes a drop that a crash cut short.
    pub(super) fn remove_dropped_files(&self) -> Result<()> {
        for file in self.disk.list()? {
            if parse_name(&self.name, &file)?.is_some_and(|(start, _)| start < self.floor_position.load(SeqCst)) {
                self.disk.remove(&file)?;
            }
        }
        Ok(())
    }

    /// Copies the log up to `end`, in plain files, into a folder that holds no log of this name.
    pub fn copy_to(&self, target: &dyn Disk, End { position: end, .. }: End) -> Result<()> {
        if target.list()?.iter().any(|name| name.starts_with(&format!("{}.", self.name))) {
            return Err(io::Error::new(ErrorKind::AlreadyExists, "the folder already holds a log").into());
        }
        let mut extent = Extent { last_start: None, ..self.extent() };
        extent.closed.retain(|closed| closed.position < end);
        let mut next = Some(extent.floor.position);
        while let Some(start) = next.filter(|start| *start < end) {
            let (_, file) = self.file_at(start)?.ok_or_else(|| Error::DamagedFile(self.file_name(start)))?;
            let copy = target.create(&name_of(&self.name, start, false))?;
            next = self.next_start(start);
            let file_end = next.map_or(end, |next| next.min(end));
            // The copy gets a parity of its own, which could not undo damage that came with it.
            for from in (start..file_end).step_by(disk::COPY_BYTES) {
                let to = file_end.min(from + disk::COPY_BYTES as u64);
                self.restore(from..to)?;
                disk::copy(&*file, &*copy, from - start..to - start)?;
            }
            copy.sync()?;
        }
        self.layout.iter().try_for_each(|layout| layout.manifest.copy_mark(target))?;
        Manifest::write_for_copy(target, &self.name, extent)
    }
}
