//! What a test can do to a [`MemoryDisk`].

use super::{Inode, MemoryDisk, Names, Relink};
use crate::log::{SLOTS_IN_HEAD, parse_name, records_offset};
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

impl MemoryDisk {
    /// How many operations have tried to change the disk: writes, truncations, syncs and changes to the folder.
    pub fn operations(&self) -> u64 {
        self.0.lock().operations
    }

    /// How many of those were syncs, of a file or of the folder.
    pub fn syncs(&self) -> u64 {
        self.0.lock().syncs
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// Lets this many more operations succeed, and fails all later ones. Reads go on working.
    pub fn fail_after(&self, operations: u64) {
        let mut folder = self.0.lock();
        folder.fail_from = Some(folder.operations + operations);
    }

    pub fn fail_next_sync(&self) {
        self.fail_sync_after(0);
    }

    /// Lets this many more syncs succeed, and fails only the next.
    pub fn fail_sync_after(&self, syncs: u64) {
        let mut folder = self.0.lock();
        folder.failing_sync = Some(folder.syncs + syncs + 1);
    }

    /// No file can be truncated any more.
    pub fn fail_cuts(&self) {
        self.0.lock().fails_cuts = true;
    }

    /// A write that would pass this size writes what fits, and fails.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Ends all failures, and any limit on size.
    pub fn heal(&self) {
        let mut folder = self.0.lock();
        (folder.fail_from, folder.failing_sync, folder.capacity_bytes) = (None, None, None);
        folder.fails_cuts = false;
    }

    /// Keeps a random part of what was not synced, and ends [`MemoryDisk::fail_after`]. Files that were open fail from
    /// now on. Drop a store before opening its successor, since it still knows the folder.
    pub fn power_loss(&self) {
        let folder = &mut *self.0.lock();
        for change in std::mem::take(&mut folder.unsynced) {
            if folder.rng.bool() {
                change.apply(&mut folder.durable);
            }
        }
        // Two renames of one file, of which only the later was kept, leave it two names: each gets a copy.
        for inode in folder.durable.values_mut() {
            let mut content = inode.lock().clone();
            content.lose_power(&mut folder.rng);
            *inode = Arc::new(Mutex::new(content));
        }
        folder.visible = folder.durable.clone();
        folder.life += 1;
        (folder.fail_from, folder.taken) = (None, None);
    }

    /// Flips one bit of a file, on the medium and in what reads see.
    pub fn flip_bit(&self, name: &str, bit: u64) {
        self.0.lock().inode(name).expect("the file to damage exists").lock().flip(bit);
    }

    /// These bytes of a file are zeros from now on. If they are unreadable, a read of any of them fails with `EIO`, as does
    /// a write of only some of those in a page.
    pub fn lose(&self, name: &str, bytes: Range<usize>, is_unreadable: bool) {
        self.0.lock().inode(name).expect("the file to damage exists").lock().lose(bytes, is_unreadable);
    }

    /// Reads of these bytes fail with `EIO` until readers of the file have rested this long. No byte is lost.
    pub fn fail_reads(&self, name: &str, bytes: Range<usize>, outage: Duration) {
        self.0.lock().inode(name).expect("the file to fail exists").lock().outage = (bytes, outage);
    }

    /// Removes a file as another program would. Its handles go on working, but no sync does until the next power loss.
    pub fn take_away(&self, name: &str) {
        let mut folder = self.0.lock();
        folder.visible.remove(name);
        folder.durable.remove(name);
        folder.taken = Some(name.to_owned());
    }

    /// Makes zeros of the logs' parity, so that what a log loses next cannot be restored from it.
    pub fn lose_parity(&self) {
        let folder = self.0.lock();
        let files = folder.visible.iter().filter(|(name, _)| name.starts_with("parity-"));
        files.for_each(|(_, inode)| inode.lock().lose(0..usize::MAX, false));
        let with_heads = folder.visible.iter().filter(|(name, _)| records_offset(name) > 0);
        with_heads.for_each(|(_, inode)| inode.lock().lose(SLOTS_IN_HEAD, false));
    }

    /// The file of a log that has this position, and the offset of that in it.
    pub fn locate(&self, log: &str, position: u64) -> (String, u64) {
        let folder = self.0.lock();
        let start_of = |name: &String| Some((parse_name(log, name).ok()??.0, name.clone()));
        let found = folder.visible.keys().filter_map(start_of).filter(|(start, _)| *start <= position).max();
        found.map(|(start, name)| (name.clone(), records_offset(&name) + position - start)).expect("the log has a file")
    }

    /// Flips every bit of these positions of a log, and takes the parity that could undo that.
    pub fn scribble(&self, log: &str, positions: Range<u64>) {
        self.lose_parity();
        for (name, offset) in positions.map(|position| self.locate(log, position)) {
            (0..8).for_each(|bit| self.flip_bit(&name, 8 * offset + bit));
        }
    }

    /// Makes zeros of a sector's worth of a log from this position on, and takes the parity that could undo that.
    pub fn lose_sector_of(&self, log: &str, position: u64) {
        self.lose_parity();
        let (name, offset) = self.locate(log, position);
        self.lose(&name, offset as usize..offset as usize + 512, false);
    }

    /// Flips a bit drawn evenly from the files whose names start with `prefix`, and says which. A log's head is spared,
    /// since it would take most flips from a short file's records.
    pub fn flip_random_bit(&self, prefix: &str) -> Option<(String, u64)> {
        let folder = &mut *self.0.lock();
        let files = || folder.visible.iter().filter(|(name, _)| name.starts_with(prefix));
        let bits =
            |name: &str, inode: &Inode| (inode.lock().visible.len() as u64).saturating_sub(records_offset(name)) * 8;
        let total: u64 = files().map(|(name, inode)| bits(name, inode)).sum();
        let mut bit = folder.rng.u64(..total.max(1));
        for (name, inode) in files() {
            if bit < bits(name, inode) {
                bit += 8 * records_offset(name);
                inode.lock().flip(bit);
                return Some((name.clone(), bit));
            }
            bit -= bits(name, inode);
        }
        None
    }

    /// An independent disk with the same files, synced as far as these are, and with no faults set.
    pub fn snapshot(&self) -> MemoryDisk {
        let copy = MemoryDisk::new(self.0.lock().rng.u64(..));
        copy.restore(self);
        copy
    }

    /// Replaces every file with those of another disk. Files that were open fail from now on.
    pub fn restore(&self, backup: &MemoryDisk) {
        assert!(!Arc::ptr_eq(&self.0, &backup.0), "a disk cannot be its own backup");
        let backup = backup.0.lock();
        let mut copies: Vec<(Inode, Inode)> = Vec::new();
        let mut copy = |(name, inode): (&String, &Inode)| {
            let known = copies.iter().position(|(original, _)| Arc::ptr_eq(original, inode));
            let index = known.unwrap_or_else(|| {
                copies.push((inode.clone(), Arc::new(Mutex::new(inode.lock().clone()))));
                copies.len() - 1
            });
            (name.clone(), copies[index].1.clone())
        };
        let mut folder = self.0.lock();
        folder.visible = backup.visible.iter().map(&mut copy).collect::<Names>();
        folder.durable = backup.durable.iter().map(&mut copy).collect::<Names>();
        folder.unsynced = (backup.unsynced.iter())
            .map(|change| Relink {
                remove: change.remove.clone(),
                insert: change.insert.as_ref().map(|(name, inode)| copy((name, inode))),
            })
            .collect();
        (folder.life, folder.taken) = (folder.life + 1, None);
    }
}
