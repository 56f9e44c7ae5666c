//! A view of a disk that keeps every change in memory, so that a folder can be opened and yet stay as it is.

use super::{Disk, File, PAGE_BYTES, read_or_zeros};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// Only reads reach the disk below, whose files must not change once they have been opened here.
pub struct Overlay {
    below: Arc<dyn Disk>,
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
    pages: BTreeMap<u64, Vec<u8>>,
}

struct Handle {
    below: Option<Arc<dyn File>>,
    layer: Arc<Layer>,
}

impl Overlay {
    pub fn new(below: Arc<dyn Disk>) -> Overlay {
        Overlay { below, layers: Mutex::default(), mended: Mutex::default() }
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
        Ok(Arc::new(Handle { below: layer.origin.as_ref().map(|name| self.below.open(name)).transpose()?, layer }))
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

/// Each page that these bytes touch: its number, their place in it, and its place among them.
fn pages_of(offset: u64, size_bytes: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let end = offset + size_bytes as u64;
    (offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |page| {
        let (from, to) = (offset.max(page * PAGE_BYTES), end.min((page + 1) * PAGE_BYTES));
        let from_start = |start: u64| (from - start) as usize..(to - start) as usize;
        (page, from_start(page * PAGE_BYTES), from_start(offset))
    })
}

impl Handle {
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
        if changes.pages.range(offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).next().is_none() {
            return read_below(offset, buffer);
        }
        for (number, within, part) in pages_of(offset, buffer.len()) {
            match changes.pages.get(&number) {
                Some(page) => buffer[part].copy_from_slice(&page[within]),
                None => read_below(offset + part.start as u64, &mut buffer[part])?,
            }
        }
        Ok(())
    }

    fn can_read(&self, offset: u64) -> bool {
        let changes = self.layer.changes.read();
        let is_held = offset >= changes.below_bytes || changes.pages.contains_key(&(offset / PAGE_BYTES));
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
        for (number, within, part) in pages_of(offset, bytes.len()) {
            if !changes.pages.contains_key(&number) {
                let (mut page, start) = (vec![0; PAGE_BYTES as usize], number * PAGE_BYTES);
                let below = self.part_below(changes, start, &mut page);
                let has_holes = below.map_or(Ok(false), |(file, part)| read_or_zeros(file, start, part))?;
                // A recovery writes its last batch again, which may be large.
                if !has_holes && page[within.clone()] == bytes[part.clone()] {
                    continue;
                }
                changes.pages.insert(number, page);
            }
            changes.pages.get_mut(&number).expect("it is there by now")[within].copy_from_slice(&bytes[part]);
        }
        changes.size_bytes = changes.size_bytes.max(offset + bytes.len() as u64);
        Ok(())
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        let changes = &mut *self.layer.changes.write();
        (changes.size_bytes, changes.below_bytes) = (size_bytes, changes.below_bytes.min(size_bytes));
        changes.pages.split_off(&size_bytes.div_ceil(PAGE_BYTES));
        if let Some(page) = changes.pages.get_mut(&(size_bytes / PAGE_BYTES)) {
            page[(size_bytes % PAGE_BYTES) as usize..].fill(0);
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
