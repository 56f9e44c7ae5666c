//! The catalogue's layers, how far they have followed the log, and their files.

use super::layers::{Clue, Layers};
use super::row::Row;
use super::segment::{self, Info, Segment};
use crate::Result;
use std::sync::Arc;
use twinlaw_archive::LineFields;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Pack, cbor_struct};
use twinlaw_laws::Laws;
use twinlaw_store::{Cursor, Disk, Error as StoreError, LogPosition, Snapshot, read_file, replace_file};

const FILE: &str = "catalogue";
/// Covers the segments too. A catalogue of another version, or by other laws, is made again.
const VERSION: u64 = 5;
/// One step skims about this much log: some tens of milliseconds.
const STEP_BYTES: u64 = 1 << 20;
/// The most log that a restart skims again, apart from one step.
const UNSAVED_BYTES_MAX: u64 = 32 << 20;

struct Saved {
    version: (u64, u64),
    cursor: String,
    settled: u64,
    segments: Vec<Info>,
}
cbor_struct!(Saved { version, cursor, settled, segments });

/// A saved catalogue, on its way into a backup.
pub(crate) struct CatalogueFiles {
    list: Vec<u8>,
    segments: Vec<(String, Vec<u8>)>,
}

impl CatalogueFiles {
    pub fn write_to(&self, target: &dyn Disk) -> Result<()> {
        for (name, bytes) in &self.segments {
            let write = target.create(name).and_then(|file| file.write_at(0, bytes).and_then(|()| file.sync()));
            write.map_err(StoreError::from)?;
        }
        Ok(replace_file(target, FILE, &self.list)?)
    }
}

pub(crate) struct Catalogue {
    disk: Arc<dyn Disk>,
    memory_bytes_max: usize,
    /// The files are first read when they are needed, so they cost a start nothing.
    is_open: bool,
    /// They have every run from `floor` up to `cursor`, and no later one. A row with no such run means nothing.
    pub(super) layers: Layers,
    cursor: Cursor,
    pub(super) floor: LogPosition,
    /// Each part whose last run is before this position has a fold that is up to date.
    pub(super) settled: u64,
    /// A pass over the unsettled parts that is under way: the position that it will settle, and where it goes on.
    pub(super) sweep: Option<(u64, String)>,
    memory_bytes: usize,
    saved_position: u64,
    /// The list on disk is known to name exactly the segments in `layers`.
    is_listed: bool,
}

impl Catalogue {
    pub fn new(disk: Arc<dyn Disk>, memory_bytes_max: usize) -> Catalogue {
        let layers = Layers { segments: Vec::new(), memory: vec![Arc::default()] };
        let (is_open, cursor, settled, sweep, memory_bytes, saved_position, is_listed) = Default::default();
        Catalogue {
            disk,
            memory_bytes_max,
            is_open,
            layers,
            cursor,
            floor: LogPosition::default(),
            settled,
            sweep,
            memory_bytes,
            saved_position,
            is_listed,
        }
    }

    pub(super) fn position(&self) -> LogPosition {
        self.cursor.position()
    }

    /// Starts again from nothing. The files go at the next save.
    pub(crate) fn forget(&mut self) {
        *self = Catalogue { is_open: true, ..Catalogue::new(self.disk.clone(), self.memory_bytes_max) };
    }

    /// None unless the files are whole, and were made from a log that this one continues.
    fn read(&self, snapshot: &Snapshot) -> Option<(Cursor, u64, Vec<Segment>)> {
        let saved = Saved::from_cbor(&read_file(&*self.disk, FILE).ok()??).ok()?;
        let cursor = saved.cursor.parse().ok().filter(|cursor| snapshot.continues(cursor).unwrap_or(false))?;
        let segments = saved.segments.iter().map(|info| Segment::open(&*self.disk, *info).ok());
        (saved.version == (VERSION, Laws::OF_STATUSES.number())).then_some((
            cursor,
            saved.settled,
            segments.collect::<Option<_>>()?,
        ))
    }

    /// Its files, as they are on disk. There are none if any cannot be read.
    pub(crate) fn files(&self) -> Option<CatalogueFiles> {
        let list = read_file(&*self.disk, FILE).ok()??;
        let read = |info: &Info| {
            let mut bytes = vec![0; usize::try_from(info.size_bytes).ok()?];
            self.disk.open(&info.name()).ok()?.read_at(0, &mut bytes).ok()?;
            Some((info.name(), bytes))
        };
        let segments = Saved::from_cbor(&list).ok()?.segments.iter().map(read).collect::<Option<_>>()?;
        Some(CatalogueFiles { list, segments })
    }

    /// Reads all of its files. If one is damaged or gone, it starts again from nothing.
    pub(crate) fn check(&mut self) {
        let is_sound = |info: &Info| {
            let segment = Segment::open(&*self.disk, *info);
            segment.is_ok_and(|it| it.blocks().all(|block| block.and_then(|block| block.rows()).is_ok()))
        };
        let saved = read_file(&*self.disk, FILE).map(|bytes| Saved::from_cbor(&bytes?).ok());
        let current = saved.map(|saved| saved.filter(|it| it.version == (VERSION, Laws::OF_STATUSES.number())));
        if !current.is_ok_and(|saved| saved.is_none_or(|it| it.segments.iter().all(is_sound))) {
            self.disk.note_mended(FILE);
            // A list that stays is found out again when it is used.
            let _ = self.disk.remove(FILE);
            self.forget();
        }
    }

    /// Skims one step of the log. Afterwards it may be further than `snapshot`, if it was before.
    pub(super) fn follow(&mut self, snapshot: &Snapshot, plans: LineFields<'_>) -> Result<()> {
        if !std::mem::replace(&mut self.is_open, true)
            && let Some(saved) = self.read(snapshot)
        {
            (self.cursor, self.settled, self.layers.segments) = saved;
            (self.saved_position, self.is_listed) = (self.position().0, true);
        }
        self.floor = self.floor.max(snapshot.floor_position());
        if self.position() < self.floor {
            self.forget();
            (self.floor, self.cursor) = (snapshot.floor_position(), snapshot.cursor_at(snapshot.floor_position()));
        }
        let (start, end) = (self.position(), snapshot.position());
        for pack in snapshot.packs_between(start..end) {
            let (position, bytes) = pack?;
            self.cursor = snapshot.cursor_at(position);
            self.make_room()?;
            if position.0 - start.0 >= STEP_BYTES {
                return Ok(());
            }
            // After an error some of the pack is in, and adding it again changes nothing.
            Pack::parse(bytes, snapshot.fleet())?
                .skim(|writer, part, entries| self.add(part, Row::of_run(position, writer, entries, plans)))?;
        }
        if start < end {
            self.cursor = snapshot.cursor();
        }
        Ok(())
    }

    pub(super) fn add(&mut self, part: &str, share: Row) {
        let rows = Arc::make_mut(&mut self.layers.memory[0]);
        if let Some(row) = rows.get_mut(part) {
            self.memory_bytes -= row.size_bytes();
            row.absorb(&share);
            self.memory_bytes += row.size_bytes();
        } else {
            self.memory_bytes += part.len() + share.size_bytes();
            rows.insert(part.to_owned(), share);
        }
    }

    /// Must pass before each batch is added, so that memory stays bounded on a full disk too.
    pub(super) fn make_room(&mut self) -> Result<()> {
        self.save_past(1)
    }

    /// Saves the rows in memory if they, or the log that they stand for, have reached one `parts`-th of their limit.
    pub(super) fn save_past(&mut self, parts: usize) -> Result<()> {
        let unsaved_bytes = self.position().0 - self.saved_position;
        if self.memory_bytes <= self.memory_bytes_max / parts && unsaved_bytes <= UNSAVED_BYTES_MAX / parts as u64 {
            return Ok(());
        }
        let outcome = self.save();
        // A failure may have left either list on disk. One whose segments are missing is not used.
        let used: Vec<_> = self.layers.segments.iter().map(|segment| segment.info.name()).collect();
        let names = self.disk.list().unwrap_or_default();
        for unused in names.iter().filter(|name| name.starts_with(segment::PREFIX) && !used.contains(name)) {
            let _ = self.disk.remove(unused);
        }
        outcome
    }

    /// Merges memory with the newest segments, as far as each is no larger than twice what is newer. So there are
    /// logarithmically many, and a row is written that many times.
    fn save(&mut self) -> Result<()> {
        let (mut kept, mut rows) = (self.layers.segments.clone(), self.layers.memory[0].len() as u64);
        while let Some(merged) = kept.pop_if(|segment| segment.info.rows <= 2 * rows) {
            rows += merged.info.rows;
        }
        let inputs = Layers { segments: self.layers.segments[kept.len()..].into(), memory: self.layers.memory.clone() };
        // A number may be used again, after a failure or a new beginning, so no list must be left that names it.
        let number = self.layers.segments.last().map_or(0, |segment| segment.info.number + 1);
        if !self.is_listed {
            replace_file(&*self.disk, FILE, &[])?;
        }
        self.is_listed = false;
        let (all, floor) = (Clue::default(), self.floor.0);
        let rows = inputs.search("", &all).filter(|found| !matches!(found, Ok((_, row)) if row.last < floor));
        kept.push(Segment::write(&*self.disk, number, rows)?);
        self.disk.sync_folder().map_err(StoreError::from)?;
        let (cursor, segments) = (self.cursor.to_string(), kept.iter().map(|segment| segment.info).collect());
        let saved = Saved { version: (VERSION, Laws::OF_STATUSES.number()), cursor, settled: self.settled, segments };
        replace_file(&*self.disk, FILE, &saved.to_cbor())?;
        self.layers = Layers { segments: kept, memory: vec![Arc::default()] };
        (self.memory_bytes, self.saved_position, self.is_listed) = (0, self.position().0, true);
        Ok(())
    }
}
