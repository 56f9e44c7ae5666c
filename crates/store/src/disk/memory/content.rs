//! One file of a [`MemoryDisk`](super::MemoryDisk): what reads see, and what a power loss would leave.

use crate::disk::PAGE_BYTES;
use fastrand::Rng;
use std::ops::Range;
use std::time::Duration;

const SECTOR_BYTES: usize = 512;

#[derive(Clone)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Resize(usize),
}

#[derive(Clone, Default)]
pub(super) struct Content {
    pub visible: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
    /// Parts of pages that the medium cannot read, each until all of it is written at once or cut off.
    unreadable: Vec<Range<usize>>,
    /// Sound bytes that cannot be read until readers have rested this much longer.
    pub outage: (Range<usize>, Duration),
}

fn write(into: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    into.resize(into.len().max(offset + bytes.len()), 0);
    into[offset..][..bytes.len()].copy_from_slice(bytes);
}

fn overlap(a: &Range<usize>, b: &Range<usize>) -> bool {
    a.start.max(b.start) < a.end.min(b.end)
}

impl Content {
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.unreadable.retain(|bad| !overlap(bad, &(offset..offset + bytes.len())));
        write(&mut self.visible, offset, bytes);
        self.unsynced.push(Change::Write { offset, bytes: bytes.to_vec() });
    }

    pub fn resize(&mut self, size: usize) {
        self.unreadable.iter_mut().for_each(|bad| bad.end = bad.end.min(size));
        self.visible.resize(size, 0);
        self.unsynced.push(Change::Resize(size));
    }

    pub fn sync(&mut self) {
        for change in std::mem::take(&mut self.unsynced) {
            match change {
                Change::Write { offset, bytes } => write(&mut self.durable, offset, &bytes),
                Change::Resize(size) => self.durable.resize(size, 0),
            }
        }
        self.durable.resize(self.visible.len(), 0);
    }

    /// As Linux does: some of the writes are lost for good, yet reads go on seeing them, and a later sync succeeds.
    /// Changes of size are the file system's own, and stay pending.
    pub fn fail_sync(&mut self, rng: &mut Rng) {
        self.unsynced.retain(|change| matches!(change, Change::Resize(_)) || rng.bool());
    }

    /// Keeps none, all or some of the unsynced sectors. A sector that is lost within the file's new size reads as
    /// zeros or as noise, if the file had no bytes there before.
    pub fn lose_power(&mut self, rng: &mut Rng) {
        let kept_percent = [0, 50, 90, 100][rng.usize(..4)];
        for change in std::mem::take(&mut self.unsynced) {
            match change {
                Change::Resize(size) if rng.u32(..100) < kept_percent => self.durable.resize(size, 0),
                Change::Resize(_) => {}
                Change::Write { mut offset, bytes } => {
                    let (first, rest) = bytes.split_at(bytes.len().min(SECTOR_BYTES - offset % SECTOR_BYTES));
                    for sector in [first].into_iter().chain(rest.chunks(SECTOR_BYTES)) {
                        if rng.u32(..100) < kept_percent {
                            write(&mut self.durable, offset, sector);
                        } else if offset >= self.durable.len() && rng.u32(..8) == 0 {
                            let noise: Vec<u8> = sector.iter().map(|_| rng.u8(..)).collect();
                            write(&mut self.durable, offset, &noise);
                        }
                        offset += sector.len();
                    }
                }
            }
        }
        self.visible = self.durable.clone();
        self.unreadable.iter_mut().for_each(|bad| bad.end = bad.end.min(self.durable.len()));
    }

    pub fn lose(&mut self, range: Range<usize>, is_unreadable: bool) {
        let range = range.start..range.end.min(self.visible.len());
        for bytes in [&mut self.visible, &mut self.durable] {
            bytes.iter_mut().take(range.end).skip(range.start).for_each(|byte| *byte = 0);
        }
        let pages = range.clone().step_by(PAGE_BYTES as usize).filter(|_| is_unreadable);
        self.unreadable.extend(pages.map(|start| start..range.end.min(start + PAGE_BYTES as usize)));
    }

    pub fn is_unreadable(&self, range: Range<usize>) -> bool {
        let (out, left) = &self.outage;
        self.unreadable.iter().chain((!left.is_zero()).then_some(out)).any(|bad| overlap(bad, &range))
    }

    /// To write a part of a sector, the system must read the rest.
    pub fn is_unwritable(&self, range: Range<usize>) -> bool {
        self.unreadable.iter().any(|bad| overlap(bad, &range) && (bad.start < range.start || range.end < bad.end))
    }

    pub fn flip(&mut self, bit: u64) {
        for bytes in [&mut self.visible, &mut self.durable] {
            if let Some(byte) = bytes.get_mut((bit / 8) as usize) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }
}
