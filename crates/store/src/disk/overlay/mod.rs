//! A view of a disk that keeps every change in memory, so that a folder can be opened and yet stay as it is.

mod page;

use self::page::{Memory, Page};
use super::{Disk, File, PAGE_BYTES, read_or_zeros};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// The pages of a file that is not below. Larger ones take less memory once they borrow their bytes.
const NEW_PAGE_BYTES: u64 = 64 << 10;

/// Only reads reach the disk below, whose files must not change once they have been opened here.
pub struct Overlay {
    below: Arc<dyn Disk>,
    memory: Arc<Memory>,
    /// The names that have been used. One that has been removed has no layer.
    layers: Mutex<BTreeMap<String, Option<Arc<Layer>>>>,
    mended: Mutex<BTreeSet<String>>,
}

#[derive(Default)]
struct Layer {
    /// The name of the file below.
    origin: Option<String>,
    changes: RwLock<Changes>,
}

#[derive(Default)]
struct Changes {
    size_bytes: u64,
    /// How much of the file below has not been cut off.
    below_bytes: u64,
    /// By number, those that differ from what is below.
    pages: BTreeMap<u64, Page>,
}

struct Handle {
    below: Option<Arc<dyn File>>,
    layer: Arc<Layer>,
    memory: Arc<Memory>,
}

pub(super) fn no_room() -> io::Error {
    io::Error::new(ErrorKind::StorageFull, "the node needs room to repair its store")
}

impl Overlay {
    pub fn new(below: Arc<dyn Disk>) -> Overlay {
        Overlay::within(below, u64::MAX)
    }

    /// Once its pages take this much memory, a write fails as on a full disk.
    pub(super) fn within(below: Arc<dyn Disk>, memory_bytes: u64) -> Overlay {
        let memory = Memory::new(below.clone(), memory_bytes);
        Overlay { below, memory, layers: Mutex::default(), mended: Mutex::default() }
    }

    /// The files in which damage has been undone here, and is still there below.
    pub fn mended(&self) -> BTreeSet<String> {
        self.mended.lock().clone()
    }

    fn layer(&self, name: &str) -> io::Result<Arc<Layer>> {
        let mut layers = self.layers.lock();
        if !layers.contains_key(name) {
            let size_bytes = self.below.open(name)?.size_bytes()?;
            let changes = RwLock::new(Changes { size_bytes, below_bytes: size_bytes, pages: BTreeMap::new() });
            layers.insert(name.to_owned(), Some(Arc::new(Layer { origin: Some(name.to_owned()), changes })));
        }
        layers[name].clone().ok_or_else(|| io::Error::new(ErrorKind::NotFound, format!("no file {name}")))
    }
}

impl Disk for Overlay {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let layer = self.layer(name)?;
        let below = layer.origin.as_ref().map(|name| self.below.open(name)).transpose()?;
        Ok(Arc::new(Handle { below, layer, memory: self.memory.clone() }))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.layers.lock().insert(name.to_owned(), Some(Arc::default()));
        self.open(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let layer = self.layer(from)?;
        self.layers.lock().extend([(from.to_owned(), None), (to.to_owned(), Some(layer))]);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.layer(name)?;
        self.layers.lock().insert(name.to_owned(), None);
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let (mut names, layers) = (BTreeSet::from_iter(self.below.list()?), self.layers.lock());
        names.extend(layers.keys().cloned());
        Ok(names.into_iter().filter(|name| layers.get(name).is_none_or(Option::is_some)).collect())
    }

    fn sync_folder(&self) -> io::Result<()> {
        Ok(())
    }

    fn map(&self, name: &str) -> io::Result<Bytes> {
        let layer = self.layer(name)?;
        let is_untouched = |changes: &Changes| changes.pages.is_empty() && changes.size_bytes == changes.below_bytes;
        if let Some(origin) = layer.origin.as_ref().filter(|_| is_untouched(&layer.changes.read())) {
            let mut bytes = self.below.map(origin)?;
            bytes.truncate(layer.changes.read().size_bytes as usize);
            return Ok(bytes);
        }
        let file = self.open(name)?;
        let mut bytes = vec![0; file.size_bytes()? as usize];
        file.read_at(0, &mut bytes).map(|()| bytes.into())
    }

    fn is_overlay(&self) -> bool {
        true
    }

    fn note_mended(&self, name: &str) {
        self.mended.lock().insert(name.to_owned());
    }
}

impl Handle {
    fn page_bytes(&self) -> u64 {
        if self.below.is_some() { PAGE_BYTES } else { NEW_PAGE_BYTES }
    }

    /// Each page that these bytes touch: its number, their place in it, and its place among them.
    fn pages_of(&self, offset: u64, size_bytes: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
        let (end, page_bytes) = (offset + size_bytes as u64, self.page_bytes());
        (offset / page_bytes..end.div_ceil(page_bytes)).map(move |page| {
            let (from, to) = (offset.max(page * page_bytes), end.min((page + 1) * page_bytes));
            let from_start = |start: u64| (from - start) as usize..(to - start) as usize;
            (page, from_start(page * page_bytes), from_start(offset))
        })
    }

    /// Fills `buffer` with zeros, and returns the part of it that the file below has.
    fn part_below<'a>(
        &self,
        changes: &Changes,
        offset: u64,
        buffer: &'a mut [u8],
    ) -> Option<(&dyn File, &'a mut [u8])> {
        buffer.fill(0);
        let size_bytes = changes.below_bytes.saturating_sub(offset).min(buffer.len() as u64) as usize;
        self.below.as_deref().filter(|_| size_bytes > 0).map(|file| (file, &mut buffer[..size_bytes]))
    }
}

impl File for Handle {
    fn size_bytes(&self) -> io::Result<u64> {
        Ok(self.layer.changes.read().size_bytes)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (changes, end) = (self.layer.changes.read(), offset + buffer.len() as u64);
        let read_below = |offset, buffer: &mut [u8]| {
            self.part_below(&changes, offset, buffer).map_or(Ok(()), |(file, part)| file.read_at(offset, part))
        };
        if end > changes.size_bytes {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        if changes.pages.range(offset / self.page_bytes()..end.div_ceil(self.page_bytes())).next().is_none() {
            return read_below(offset, buffer);
        }
        for (number, within, part) in self.pages_of(offset, buffer.len()) {
            match changes.pages.get(&number) {
                Some(page) => page.read(within.start, &mut buffer[part])?,
                None => read_below(offset + part.start as u64, &mut buffer[part])?,
            }
        }
        Ok(())
    }

    fn can_read(&self, offset: u64) -> bool {
        let changes = self.layer.changes.read();
        let is_held = offset >= changes.below_bytes || changes.pages.contains_key(&(offset / self.page_bytes()));
        is_held || self.below.as_ref().is_some_and(|file| file.can_read(offset))
    }

    fn rest(&self, duration: Duration) {
        self.below.iter().for_each(|file| file.rest(duration));
    }

    fn note_lost_sector(&self) {
        self.below.iter().for_each(|file| file.note_lost_sector());
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let changes = &mut *self.layer.changes.write();
        for (number, within, part) in self.pages_of(offset, bytes.len()) {
            self.memory.require_room()?;
            if self.below.is_some() && !changes.pages.contains_key(&number) {
                let (mut page, start) = (vec![0; PAGE_BYTES as usize], number * PAGE_BYTES);
                let below = self.part_below(changes, start, &mut page);
                let has_holes = below.map_or(Ok(false), |(file, part)| read_or_zeros(file, start, part))?;
                // A recovery writes its last batch again, which may be large.
                if !has_holes && page[within.clone()] == bytes[part.clone()] {
                    continue;
                }
                changes.pages.insert(number, Page::new(&self.memory, page));
            }
            let page = changes.pages.entry(number).or_insert_with(|| Page::new(&self.memory, Vec::new()));
            page.write(within.start, &bytes[part.clone()], within.end as u64 == self.page_bytes())?;
            changes.size_bytes = changes.size_bytes.max(offset + part.end as u64);
        }
        changes.size_bytes = changes.size_bytes.max(offset + bytes.len() as u64);
        Ok(())
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        let changes = &mut *self.layer.changes.write();
        (changes.size_bytes, changes.below_bytes) = (size_bytes, changes.below_bytes.min(size_bytes));
        let (page_bytes, kept_bytes) = (self.page_bytes(), size_bytes % self.page_bytes());
        changes.pages.split_off(&size_bytes.div_ceil(page_bytes));
        if let Some(page) = changes.pages.get_mut(&(size_bytes / page_bytes)) {
            let mut kept = vec![0; kept_bytes as usize];
            page.read(0, &mut kept)?;
            *page = Page::new(&self.memory, kept);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    fn contents(disk: &dyn Disk) -> Vec<(Bytes, String)> {
        disk.list().unwrap().into_iter().map(|name| (disk.map(&name).unwrap(), name)).collect()
    }

    /// Does one thing that the seed picks, and returns what came of it.
    fn act(disk: &dyn Disk, seed: u64) -> Result<Vec<u8>, ErrorKind> {
        let mut rng = fastrand::Rng::with_seed(seed);
        let ([name, other], offset) = ([(); 2].map(|()| rng.u8(..3).to_string()), rng.u64(..20_000));
        let mut bytes = vec![rng.u8(..3); rng.usize(1..9_000)];
        let done = match rng.u8(..20) {
            0 => disk.create(&name).map(drop),
            1 => disk.rename(&name, &other),
            2 => disk.remove(&name),
            3..6 => disk.open(&name).and_then(|file| file.truncate(offset)),
            6..12 => disk.open(&name).and_then(|file| file.write_at(offset, &bytes)),
            _ => disk.open(&name).and_then(|file| file.read_at(offset, &mut bytes)),
        };
        done.map(|()| bytes).map_err(|error| error.kind())
    }

    #[test]
    fn copies_of_a_log_take_little_memory_however_they_are_framed_and_other_bytes_are_refused() {
        let (below, mut rng) = (MemoryDisk::new(0), fastrand::Rng::with_seed(1));
        let [log, other] = [(); 2].map(|()| Vec::from_iter((0..2 << 20).map(|_| rng.u8(..))));
        below.create("log.v1.0").unwrap().write_at(0, &log).unwrap();
        let (copy, overlay) = (below.snapshot(), Overlay::within(Arc::new(below), 1 << 20));
        for (name, chunk_bytes) in [("a", 5_000), ("b", 8_192), ("c", 100_000)] {
            let framed = Vec::from_iter(log[chunk_bytes / 3..].chunks(chunk_bytes)).join(&b"checksum"[..]);
            for file in [copy.create(name).unwrap(), overlay.create(name).unwrap()] {
                (0..).zip(framed.chunks(30_000)).for_each(|(at, bytes)| file.write_at(at * 30_000, bytes).unwrap());
                file.write_at(1_000_000, b"changed")
                    .and(file.truncate(1_900_000))
                    .and(file.truncate(1_950_000))
                    .unwrap();
            }
            for offset in (0..200).map(|_| rng.usize(..1_900_000)) {
                let mut read = vec![0; offset % 20_000];
                overlay.open(name).unwrap().read_at(offset as u64, &mut read).unwrap();
                assert!(copy.map(name).unwrap()[offset..].starts_with(&read));
            }
        }
        assert!(contents(&overlay) == contents(&copy));
        assert_eq!(overlay.create("d").unwrap().write_at(0, &other).unwrap_err().kind(), ErrorKind::StorageFull);
    }

    #[test]
    fn it_acts_as_a_copy_would_and_leaves_the_disk_alone() {
        for round in (0..200).map(|round| round * 100) {
            let below = MemoryDisk::new(0);
            (0..3).for_each(|name| below.create(&name.to_string()).unwrap().write_at(5, &[1; 15_000]).unwrap());
            let (copy, overlay, operations) =
                (below.snapshot(), Overlay::new(Arc::new(below.clone())), below.operations());
            for seed in round..round + 40 {
                assert_eq!(act(&overlay, seed), act(&copy, seed), "seed {seed}");
                assert_eq!(contents(&overlay), contents(&copy), "seed {seed}");
            }
            assert_eq!(below.operations(), operations);
        }
    }
}
