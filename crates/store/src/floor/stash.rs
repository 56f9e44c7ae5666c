//! The cache on disk of the archive's blocks.
//!
//! Blocks are appended to a few files, and the oldest file goes when there is no room. A block that is still in use moves on
//! to the newest. Blocks that must be *kept* go into files of their own, which stay while nearly all in them must.
//! No write waits for a sync, since each block is checked against its hash whenever it is read.

use crate::{Disk, File, read_file, replace_file};
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use twinlaw_archive::Blocks;
use twinlaw_history::Hash;
use twinlaw_history::cbor::Codec;

const PREFIX: &str = "cache.";
/// After the name of a file of blocks, it names the list of their hashes and sizes.
const LIST_SUFFIX: &str = ".list";
/// It has the numbers of the files that are kept. They are mostly the oldest, so a restart must not forget them.
const KEPT_FILE: &str = "cache.kept";
const ROW_BYTES: usize = 36;
const FILES: u64 = 16;
/// No read lasts so long that this much room lets go of its first blocks before it has its last.
const ROOMY_BYTES: u64 = 160 << 20;

#[derive(Clone)]
struct Spot {
    number: u64,
    file: Arc<dyn File>,
    offset: u64,
    size_bytes: u32,
    /// It was written or found whole since the start, and since any damage was met in its file. A power cut tears many at once.
    is_sure: bool,
}

impl Spot {
    fn read(&self) -> Option<Bytes> {
        let mut bytes = vec![0; self.size_bytes as usize];
        self.file.read_at(self.offset, &mut bytes).ok().map(|()| bytes.into())
    }
}

/// A file that is being filled.
struct Open {
    next: Spot,
    list: Arc<dyn File>,
    rows: u64,
}

#[derive(Default)]
struct Files {
    /// By number, with their lists.
    sizes: BTreeMap<u64, u64>,
    /// Those that do not go.
    kept: BTreeSet<u64>,
    saved_kept: Vec<u64>,
    /// For blocks that may go, and for those that are kept.
    open: [Option<Open>; 2],
    unsynced: BTreeSet<u64>,
}

impl Files {
    /// Those that may go, from this number on.
    fn passing(&self, from: u64) -> impl Iterator<Item = (u64, u64)> {
        self.sizes.range(from..).map(|(number, size)| (*number, *size)).filter(|it| !self.kept.contains(&it.0))
    }
}

#[derive(Default)]
struct Contents {
    spots: RwLock<HashMap<Hash, Spot>>,
    /// Held while writing, so that no read waits for that.
    files: Mutex<Files>,
    /// The size of the files that are kept.
    kept_bytes: AtomicU64,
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
        let (mut contents, saved) = (Contents::default(), read_file(disk, KEPT_FILE).ok().flatten());
        contents.files.get_mut().saved_kept = saved.and_then(|bytes| Vec::from_cbor(&bytes).ok()).unwrap_or_default();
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
        let files = contents.files.get_mut();
        files.kept = files.saved_kept.iter().copied().filter(|number| files.sizes.contains_key(number)).collect();
        *contents.kept_bytes.get_mut() = files.kept.iter().map(|number| files.sizes[number]).sum();
        contents
    }

    fn list(&mut self, disk: &dyn Disk, number: u64, list_bytes: usize) -> io::Result<()> {
        let [file, list] = names(number).map(|name| disk.open(&name));
        let (file, mut rows, mut offset) = (file?, vec![0; list_bytes], 0);
        let file_bytes = file.size_bytes()?;
        list?.read_at(0, &mut rows)?;
        // A kept file may be older than another that has the same block.
        let kept = &self.files.get_mut().saved_kept;
        let rank = |number| (kept.contains(&number), number);
        for row in rows.as_chunks::<ROW_BYTES>().0 {
            let (hash, size) = (row.first_chunk().expect("a row has a hash"), row.last_chunk().expect("and a size"));
            let spot =
                Spot { number, file: file.clone(), offset, size_bytes: u32::from_le_bytes(*size), is_sure: false };
            offset += u64::from(spot.size_bytes);
            let is_best = self.spots.get_mut().get(&Hash(*hash)).is_none_or(|other| rank(other.number) <= rank(number));
            self.spots.get_mut().extend((offset <= file_bytes && is_best).then_some((Hash(*hash), spot)));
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

    fn append(&self, disk: &dyn Disk, hash: Hash, bytes: &[u8], is_kept: bool) -> io::Result<()> {
        let (Contents { spots, files, .. }, file_bytes) = (self.contents(), self.limit_bytes / FILES);
        let (files, cost_bytes) = (&mut *files.lock(), (bytes.len() + ROW_BYTES) as u64);
        // An earlier copy may be damaged, and must not pass for this one.
        let is_kept =
            spots.write().remove(&hash).is_some_and(|earlier| files.kept.contains(&earlier.number)) || is_kept;
        let number = files.sizes.last_key_value().map_or(0, |(last, _)| last + 1);
        // History needs a disk's last room more than copies do.
        let is_full = || disk.free_bytes().is_some_and(|free_bytes| free_bytes < file_bytes + cost_bytes);
        if is_full() {
            self.set_kept(files, BTreeSet::new());
        }
        while files.sizes.values().sum::<u64>() + cost_bytes > self.limit_bytes || is_full() {
            let Some((oldest, _)) = files.passing(0).next() else { return Ok(()) };
            spots.write().retain(|_, spot| spot.number != oldest);
            files.open.iter_mut().for_each(|open| _ = open.take_if(|open| open.next.number == oldest));
            let unless_gone =
                |error: io::Error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) };
            names(oldest).iter().try_for_each(|name| disk.remove(name).or_else(unless_gone))?;
            files.sizes.remove(&oldest);
            files.unsynced.remove(&oldest);
        }
        let (sizes, open) = (&mut files.sizes, &mut files.open[usize::from(is_kept)]);
        // After a failure, the next block begins another file.
        let Open { next, list, rows } = match open.take().filter(|open| open.next.offset < file_bytes) {
            Some(open) => open,
            None => {
                sizes.insert(number, 0);
                files.kept.extend(is_kept.then_some(number));
                let [file, list] = names(number).map(|name| disk.create(&name));
                Open {
                    next: Spot { number, file: file?, offset: 0, size_bytes: 0, is_sure: true },
                    list: list?,
                    rows: 0,
                }
            }
        };
        let spot = Spot { size_bytes: bytes.len() as u32, ..next };
        *sizes.entry(spot.number).or_default() += cost_bytes;
        self.contents().kept_bytes.fetch_add(if is_kept { cost_bytes } else { 0 }, Relaxed);
        files.unsynced.insert(spot.number);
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

    fn set_kept(&self, files: &mut Files, kept: BTreeSet<u64>) {
        for (open, is_kept) in files.open.iter_mut().zip([false, true]) {
            open.take_if(|open| kept.contains(&open.next.number) != is_kept);
        }
        self.contents().kept_bytes.store(kept.iter().map(|number| files.sizes[number]).sum(), Relaxed);
        files.kept = kept;
    }

    fn write(&self, hash: Hash, bytes: &[u8], is_kept: bool) {
        let fits = bytes.len() as u64 <= self.limit_bytes / 4;
        let Some(disk) = self.disk.upgrade().filter(|_| fits) else { return };
        if disk.is_overlay() || disk.is_stand_in() {
            self.contents().spots.write().remove(&hash);
        } else if let Err(error) = self.append(&*disk, hash, bytes, is_kept) {
            tracing::debug!(%error, "a block cannot be cached");
        }
    }

    fn spot(&self, hash: Hash) -> Option<Spot> {
        self.contents().spots.read().get(&hash).cloned()
    }
}

impl twinlaw_archive::Stash for Stash {
    fn get(&self, hash: Hash) -> Option<Bytes> {
        let bytes = self.spot(hash)?.read();
        if bytes.is_none() {
            self.on_damaged(hash);
        }
        bytes
    }

    fn on_damaged(&self, hash: Hash) {
        let mut spots = self.contents().spots.write();
        if let Some(Spot { number, is_sure: true, .. }) = spots.remove(&hash) {
            spots.values_mut().filter(|spot| spot.number == number).for_each(|spot| spot.is_sure = false);
        }
    }

    fn is_whole(&self, hash: Hash) -> bool {
        let Some(spot) = self.spot(hash) else { return false };
        let is_whole = spot.is_sure || spot.read().is_some_and(|bytes| Blocks::name_of(&bytes) == hash);
        if is_whole && !spot.is_sure {
            self.contents().spots.write().entry(hash).and_modify(|spot| spot.is_sure = true);
        }
        is_whole
    }

    fn sync(&self) {
        let Some(disk) = self.disk.upgrade() else { return };
        let mut files = self.contents().files.lock();
        let (numbers, kept) = (std::mem::take(&mut files.unsynced), Vec::from_iter(files.kept.iter().copied()));
        let has_changed = std::mem::replace(&mut files.saved_kept, kept.clone()) != kept;
        drop(files);
        // What is lost is fetched again.
        numbers.iter().copied().flat_map(names).for_each(|name| _ = disk.open(&name).and_then(|file| file.sync()));
        // That also makes the names of new files durable.
        has_changed.then(|| replace_file(&*disk, KEPT_FILE, &kept.to_cbor()));
    }

    fn is_fresh(&self, hash: Hash) -> bool {
        let Contents { spots, files, .. } = self.contents();
        let Some(number) = spots.read().get(&hash).map(|spot| spot.number) else { return false };
        let room_bytes = self.limit_bytes.saturating_sub(self.contents().kept_bytes.load(Relaxed));
        let newer_bytes = |files: &Files| files.passing(number).map(|(_, size)| size).sum::<u64>();
        files.try_lock().is_none_or(|files| files.kept.contains(&number) || newer_bytes(&files) <= room_bytes * 5 / 8)
    }

    fn is_roomy(&self) -> bool {
        self.limit_bytes >= self.contents().kept_bytes.load(Relaxed) + ROOMY_BYTES
    }

    fn put(&self, hash: Hash, bytes: &[u8]) {
        self.write(hash, bytes, false);
    }

    fn keep(&self, hash: Hash, bytes: Option<&[u8]>) -> bool {
        let spot = self.spot(hash).filter(|_| bytes.is_none());
        spot.as_ref().is_some_and(|spot| self.contents().files.lock().kept.contains(&spot.number))
            || bytes.or(spot.and_then(|it| it.read()).as_deref()).inspect(|it| self.write(hash, it, true)).is_some()
    }

    fn keep_only(&self, hashes: &[Hash]) {
        let mut wanted = Vec::from_iter(hashes.iter().filter_map(|hash| Some((self.spot(*hash)?, *hash))));
        wanted.sort_unstable_by_key(|(spot, _)| (spot.number, spot.offset));
        let mut files = self.contents().files.lock();
        let dense = wanted.chunk_by(|a, b| a.0.number == b.0.number).filter_map(|blocks| {
            let wanted_bytes =
                blocks.iter().map(|(spot, _)| u64::from(spot.size_bytes) + ROW_BYTES as u64).sum::<u64>();
            let number = blocks[0].0.number;
            (wanted_bytes >= files.sizes.get(&number)? / 8 * 7).then_some(number)
        });
        let dense = BTreeSet::from_iter(dense);
        self.set_kept(&mut files, dense.clone());
        drop(files);
        // The oldest go first, since theirs is the next file to make room.
        wanted.iter().filter(|(spot, _)| !dense.contains(&spot.number)).for_each(|(spot, hash)| {
            spot.read().inspect(|bytes| self.write(*hash, bytes, true));
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;
    use twinlaw_archive::Stash as _;

    #[test]
    fn what_it_must_keep_stays_through_any_flood_and_any_change_of_the_rest() {
        const LIMIT_BYTES: u64 = 64 << 10;
        let (disk, mut rng) = (Arc::new(MemoryDisk::new(1)) as Arc<dyn Disk>, fastrand::Rng::with_seed(1));
        let (block, mut kept) = (|number: u64| number.to_le_bytes().repeat(25), Vec::new());
        let mut stash = Stash::new(&disk, LIMIT_BYTES);
        for round in 0..50 {
            if round % 7 == 6 {
                stash = Stash::new(&disk, LIMIT_BYTES);
            }
            kept.retain(|_| rng.u8(..10) > round % 3);
            stash.keep_only(&kept);
            for bytes in (0..1_000).map(|_| block(rng.u64(..))) {
                let hash = Blocks::name_of(&bytes);
                stash.put(hash, &bytes);
                if ((kept.len() + 1) * (bytes.len() + ROW_BYTES)) as u64 <= LIMIT_BYTES / 4 * 3 {
                    assert!(stash.keep(hash, None));
                    kept.push(hash);
                }
            }
            assert!(kept.iter().all(|hash| stash.get(*hash).is_some_and(|it| Blocks::name_of(&it) == *hash)));
            let sizes = disk.list().unwrap().into_iter().map(|name| disk.open(&name).unwrap().size_bytes().unwrap());
            assert!(sizes.sum::<u64>() <= LIMIT_BYTES);
        }
    }

    #[test]
    fn a_kept_block_stays_after_a_restart_though_a_newer_file_has_it_too() {
        let (disk, block) = (Arc::new(MemoryDisk::new(1)) as Arc<dyn Disk>, |number: u8| [number; 1_000]);
        let (stash, hash) = (Stash::new(&disk, 64 << 10), |number| Blocks::name_of(&block(number)));
        stash.keep(hash(0), Some(&block(0)));
        stash.put(hash(1), &block(1));
        stash.keep(hash(1), None);
        stash.sync();
        let stash = Stash::new(&disk, 64 << 10);
        (2..200).for_each(|number| stash.put(hash(number), &block(number)));
        assert!(stash.is_whole(hash(1)));
    }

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
