//! The cache on disk of the archive's blocks.
//!
//! Blocks are appended to the newest of a few files, and the oldest file goes when there is no room. A block that is still
//! in use moves on to the newest. No write waits for a sync, since each block is checked against its hash whenever it is read.

use crate::{Disk, File};
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock, Weak};
use twinlaw_history::Hash;

const PREFIX: &str = "cache.";
/// After the name of a file of blocks, it names the list of their hashes and sizes.
const LIST_SUFFIX: &str = ".list";
const ROW_BYTES: usize = 36;
const FILES: u64 = 16;
/// No read lasts so long that a cache of this size lets go of its first blocks before it has its last.
const ROOMY_BYTES: u64 = 256 << 20;

#[derive(Clone)]
struct Spot {
    number: u64,
    file: Arc<dyn File>,
    offset: u64,
    size_bytes: u32,
}

/// The file that is being filled.
struct Open {
    next: Spot,
    list: Arc<dyn File>,
    rows: u64,
}

#[derive(Default)]
struct Files {
    /// By number, with their lists.
    sizes: BTreeMap<u64, u64>,
    open: Option<Open>,
    /// The number of the first that may have unsynced writes.
    unsynced: u64,
}

#[derive(Default)]
struct Contents {
    spots: RwLock<HashMap<Hash, Spot>>,
    /// Held while writing, so that no read waits for that.
    files: Mutex<Files>,
}

pub(crate) struct Stash {
    /// A fetch may never end, and must not keep the folder locked.
    disk: Weak<dyn Disk>,
    limit_bytes: u64,
    /// They are first read when they are needed, so they cost a start nothing.
    contents: OnceLock<Contents>,
}

fn names(number: u64) -> [String; 2] {
    ["", LIST_SUFFIX].map(|suffix| format!("{PREFIX}{number}{suffix}"))
}

impl Contents {
    fn read(disk: &dyn Disk) -> Contents {
        let mut contents = Contents::default();
        for name in disk.list().unwrap_or_default() {
            let number = name.strip_prefix(PREFIX).and_then(|it| it.trim_end_matches(LIST_SUFFIX).parse().ok());
            let Some(number) = number else { continue };
            let size_bytes = disk.open(&name).and_then(|file| file.size_bytes()).unwrap_or(0);
            *contents.files.get_mut().sizes.entry(number).or_default() += size_bytes;
            if name.ends_with(LIST_SUFFIX) {
                // A file that cannot be listed only takes room until its turn comes to go.
                let _ = contents.list(disk, number, size_bytes as usize);
            }
        }
        contents
    }

    fn list(&mut self, disk: &dyn Disk, number: u64, list_bytes: usize) -> io::Result<()> {
        let [file, list] = names(number).map(|name| disk.open(&name));
        let (file, mut rows, mut offset) = (file?, vec![0; list_bytes], 0);
        let file_bytes = file.size_bytes()?;
        list?.read_at(0, &mut rows)?;
        for row in rows.as_chunks::<ROW_BYTES>().0 {
            let (hash, size) = (row.first_chunk().expect("a row has a hash"), row.last_chunk().expect("and a size"));
            let spot = Spot { number, file: file.clone(), offset, size_bytes: u32::from_le_bytes(*size) };
            offset += u64::from(spot.size_bytes);
            let is_newest = self.spots.get_mut().get(&Hash(*hash)).is_none_or(|other| other.number <= number);
            self.spots.get_mut().extend((offset <= file_bytes && is_newest).then_some((Hash(*hash), spot)));
        }
        Ok(())
    }
}

impl Stash {
    pub fn new(disk: &Arc<dyn Disk>, limit_bytes: u64) -> Stash {
        Stash { disk: Arc::downgrade(disk), limit_bytes, contents: OnceLock::new() }
    }

    fn contents(&self) -> &Contents {
        self.contents.get_or_init(|| self.disk.upgrade().map(|disk| Contents::read(&*disk)).unwrap_or_default())
    }

    fn append(&self, disk: &dyn Disk, hash: Hash, bytes: &[u8]) -> io::Result<()> {
        let (Contents { spots, files }, file_bytes) = (self.contents(), self.limit_bytes / FILES);
        let (Files { sizes, open, .. }, cost_bytes) = (&mut *files.lock(), (bytes.len() + ROW_BYTES) as u64);
        let number = sizes.last_key_value().map_or(0, |(last, _)| last + 1);
        // History needs a disk's last room more than copies do.
        let is_full = || disk.free_bytes().is_some_and(|free_bytes| free_bytes < file_bytes + cost_bytes);
        while sizes.values().sum::<u64>() + cost_bytes > self.limit_bytes || is_full() {
            let Some(oldest) = sizes.keys().next().copied() else { return Ok(()) };
            spots.write().retain(|_, spot| spot.number != oldest);
            open.take_if(|open| open.next.number == oldest);
            let unless_gone =
                |error: io::Error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) };
            names(oldest).iter().try_for_each(|name| disk.remove(name).or_else(unless_gone))?;
            sizes.remove(&oldest);
        }
        // After a failure, the next block begins another file.
        let Open { next, list, rows } = match open.take().filter(|open| open.next.offset < file_bytes) {
            Some(open) => open,
            None => {
                sizes.insert(number, 0);
                let [file, list] = names(number).map(|name| disk.create(&name));
                Open { next: Spot { number, file: file?, offset: 0, size_bytes: 0 }, list: list?, rows: 0 }
            }
        };
        let spot = Spot { size_bytes: bytes.len() as u32, ..next };
        *sizes.entry(spot.number).or_default() += cost_bytes;
        spot.file.write_at(spot.offset, bytes)?;
        list.write_at(rows * ROW_BYTES as u64, &[&hash.0[..], &spot.size_bytes.to_le_bytes()].concat())?;
        *open = Some(Open {
            next: Spot { offset: spot.offset + bytes.len() as u64, ..spot.clone() },
            list,
            rows: rows + 1,
        });
        spots.write().insert(hash, spot);
        Ok(())
    }
}

impl twinlaw_archive::Stash for Stash {
    fn get(&self, hash: Hash) -> Option<Bytes> {
        let spot = self.contents().spots.read().get(&hash)?.clone();
        let mut bytes = vec![0; spot.size_bytes as usize];
        spot.file.read_at(spot.offset, &mut bytes).ok().map(|()| bytes.into())
    }

    fn sync(&self) {
        let Some(disk) = self.disk.upgrade() else { return };
        let mut files = self.contents().files.lock();
        let numbers = Vec::from_iter(files.sizes.range(files.unsynced..).map(|(number, _)| *number));
        files.unsynced = numbers.last().copied().unwrap_or(0);
        drop(files);
        // What is lost is fetched again. The names become durable with the floor's file.
        numbers.into_iter().flat_map(names).for_each(|name| _ = disk.open(&name).and_then(|file| file.sync()));
    }

    fn is_fresh(&self, hash: Hash) -> bool {
        let Contents { spots, files } = self.contents();
        let Some(number) = spots.read().get(&hash).map(|spot| spot.number) else { return false };
        let newer_bytes = |files: &Files| files.sizes.range(number..).map(|(_, size)| size).sum::<u64>();
        files.try_lock().is_none_or(|files| newer_bytes(&files) <= self.limit_bytes * 5 / 8)
    }

    fn is_roomy(&self) -> bool {
        self.limit_bytes >= ROOMY_BYTES
    }

    fn put(&self, hash: Hash, bytes: &[u8]) {
        let fits = bytes.len() as u64 <= self.limit_bytes / 4;
        let Some(disk) = self.disk.upgrade().filter(|_| fits) else { return };
        // An earlier copy may be damaged, and must not pass for this one.
        self.contents().spots.write().remove(&hash);
        if !disk.is_overlay()
            && !disk.is_stand_in()
            && let Err(error) = self.append(&*disk, hash, bytes)
        {
            tracing::debug!(%error, "a block cannot be cached");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;
    use twinlaw_archive::{Blocks, Stash as _};

    #[test]
    fn it_stays_within_its_limit_across_restarts_and_keeps_the_newest() {
        const LIMIT_BYTES: u64 = 64 << 10;
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new(1));
        let block = |number: u32| number.to_le_bytes().repeat(1 + number as usize % 500);
        for life in 0..20 {
            let stash = Stash::new(&disk, LIMIT_BYTES);
            let has = |number| stash.get(Blocks::name_of(&block(number))).is_some_and(|it| it == block(number));
            assert!((life * 100 - life.min(1) * 20..life * 100).all(has) && (life < 5 || !has(0)));
            for number in life * 100..(life + 1) * 100 {
                stash.put(Blocks::name_of(&block(number)), &block(number));
                let sizes =
                    disk.list().unwrap().into_iter().map(|name| disk.open(&name).unwrap().size_bytes().unwrap());
                assert!(sizes.sum::<u64>() <= LIMIT_BYTES && stash.is_fresh(Blocks::name_of(&block(number))));
            }
        }
    }
}
