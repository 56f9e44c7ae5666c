//! The pages of an overlay, and the memory that they take.
//!
//! A cut copies the rest of a log several times, and the disk below still has that log. So once memory is short, a page that has
//! been written to its end keeps only where its bytes are below.

use crate::disk::{Disk, File};
use foldhash::HashMap;
use parking_lot::Mutex;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

/// The logs below are indexed by the bytes at each multiple of this.
const ANCHOR_GAP_BYTES: usize = 1 << 10;
/// With the room that a hash table leaves free.
const BYTES_AN_ANCHOR: u64 = 32;
/// A checksum interrupts a copy at least this often.
const MATCH_BYTES_MAX: usize = 9 << 10;
const MATCH_BYTES_MIN: usize = 64;
const LOG_FILES: [&str; 2] = ["log.v", "shelf.v"];

type Key = [u8; 8];

/// What all pages of an overlay share.
pub(super) struct Memory {
    below: Arc<dyn Disk>,
    limit_bytes: u64,
    used_bytes: AtomicU64,
    originals: OnceLock<Originals>,
}

#[derive(Default)]
struct Originals {
    /// Each with its size.
    files: Vec<(String, u64)>,
    /// A file, and a multiple of the gap in it.
    anchors: HashMap<Key, (u32, u32)>,
    last_read: Mutex<Option<(u32, Arc<dyn File>)>>,
}

/// Bytes of a page that a file below has.
struct Borrowed {
    at: u32,
    size_bytes: u32,
    file: u32,
    offset: u64,
}

impl Memory {
    pub fn new(below: Arc<dyn Disk>, limit_bytes: u64) -> Arc<Memory> {
        Arc::new(Memory { below, limit_bytes, used_bytes: 0.into(), originals: OnceLock::new() })
    }

    pub fn require_room(&self) -> io::Result<()> {
        if self.used_bytes.load(Relaxed) <= self.limit_bytes { Ok(()) } else { Err(super::no_room()) }
    }

    /// It leaves out what cannot be read, and the oldest files if they would take over half of the memory.
    fn index(&self) -> Originals {
        let (mut originals, mut block) = (Originals::default(), vec![0; 64 * ANCHOR_GAP_BYTES]);
        let names = self.below.list().unwrap_or_default().into_iter().rev();
        for name in names.filter(|name| LOG_FILES.iter().any(|start| name.starts_with(start))) {
            let Ok((size_bytes, file)) = self.below.open(&name).and_then(|it| Ok((it.size_bytes()?, it))) else {
                continue;
            };
            let index_bytes = size_bytes / ANCHOR_GAP_BYTES as u64 * BYTES_AN_ANCHOR;
            if self.used_bytes.load(Relaxed) + index_bytes > self.limit_bytes / 2 {
                break;
            }
            self.used_bytes.fetch_add(index_bytes, Relaxed);
            for offset in (0..size_bytes).step_by(block.len()) {
                let length = block.len().min((size_bytes - offset) as usize);
                let read = file.read_at(offset, &mut block[..length]).map_or(&[][..], |()| &block[..length]);
                let keys = read.chunks(ANCHOR_GAP_BYTES).filter_map(|bytes| bytes.first_chunk().copied());
                let places = ((offset / ANCHOR_GAP_BYTES as u64) as u32..).map(|it| (originals.files.len() as u32, it));
                originals.anchors.extend(keys.zip(places));
            }
            originals.files.push((name, size_bytes));
        }
        originals
    }

    fn originals(&self) -> &Originals {
        self.originals.get_or_init(|| self.index())
    }

    fn read(&self, number: u32, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let Originals { files, last_read, .. } = self.originals();
        let open = last_read.lock().take().filter(|(last, _)| *last == number);
        let file = open.map_or_else(|| self.below.open(&files[number as usize].0), |(_, file)| Ok(file))?;
        *last_read.lock() = Some((number, file.clone()));
        file.read_at(offset, buffer)
    }

    /// The stretch around `at` that a file below has too, if an anchor is there. It begins at `from` at the earliest.
    fn find(&self, bytes: &[u8], from: usize, at: usize) -> Option<Borrowed> {
        let Originals { files, anchors, .. } = self.originals();
        let &(file, multiple) = anchors.get::<Key>(bytes[at..].first_chunk()?)?;
        let anchor = u64::from(multiple) * ANCHOR_GAP_BYTES as u64;
        let back = anchor.min((at - from).min(MATCH_BYTES_MAX) as u64) as usize;
        let ahead = (files[file as usize].1 - anchor).min((bytes.len() - at).min(MATCH_BYTES_MAX) as u64) as usize;
        let mut original = vec![0; back + ahead];
        self.read(file, anchor - back as u64, &mut original).ok()?;
        let is_same = |(ours, theirs): &(&u8, &u8)| ours == theirs;
        let before = bytes[..at].iter().rev().zip(original[..back].iter().rev()).take_while(is_same).count();
        let size_bytes = before + bytes[at..].iter().zip(&original[back..]).take_while(is_same).count();
        let (at, offset) = ((at - before) as u32, anchor - before as u64);
        (size_bytes >= MATCH_BYTES_MIN).then_some(Borrowed { at, size_bytes: size_bytes as u32, file, offset })
    }
}

/// It has zeros after the last byte that was written.
pub(super) struct Page {
    memory: Arc<Memory>,
    /// In order. `own` has the bytes between and after them.
    borrowed: Vec<Borrowed>,
    own: Vec<u8>,
}

impl Page {
    pub fn new(memory: &Arc<Memory>, own: Vec<u8>) -> Page {
        Page::counted(memory, Vec::new(), own)
    }

    fn counted(memory: &Arc<Memory>, mut borrowed: Vec<Borrowed>, mut own: Vec<u8>) -> Page {
        borrowed.shrink_to_fit();
        own.shrink_to_fit();
        let page = Page { memory: memory.clone(), borrowed, own };
        memory.used_bytes.fetch_add(page.memory_bytes(), Relaxed);
        page
    }

    fn memory_bytes(&self) -> u64 {
        (size_of::<Page>() + self.own.len() + size_of_val(&self.borrowed[..])) as u64
    }

    pub fn read(&self, start: usize, buffer: &mut [u8]) -> io::Result<()> {
        buffer.fill(0);
        let end = start + buffer.len();
        // Which bytes of a piece are wanted, and where they go.
        let wanted = |at: usize, size_bytes: usize| {
            let (from, to) = (at.max(start), (at + size_bytes).min(end));
            (from < to).then(|| (from - at..to - at, from - start..to - start))
        };
        let (mut at, mut own) = (0, &self.own[..]);
        for next in self.borrowed.iter().map(Some).chain([None]) {
            let between = own.split_off(..next.map_or(own.len(), |it| it.at as usize - at)).expect("it has those");
            if let Some((within, part)) = wanted(at, between.len()) {
                buffer[part].copy_from_slice(&between[within]);
            }
            let Some(next) = next else { break };
            if let Some((within, part)) = wanted(next.at as usize, next.size_bytes as usize) {
                self.memory.read(next.file, next.offset + within.start as u64, &mut buffer[part])?;
            }
            at = (next.at + next.size_bytes) as usize;
        }
        Ok(())
    }

    /// After an error it is as it was.
    pub fn write(&mut self, start: usize, new: &[u8], is_last: bool) -> io::Result<()> {
        let borrows = is_last && self.memory.used_bytes.load(Relaxed) > self.memory.limit_bytes / 16;
        if self.borrowed.is_empty() && !borrows {
            let grown_bytes = (start + new.len()).saturating_sub(self.own.len());
            self.memory.used_bytes.fetch_add(grown_bytes as u64, Relaxed);
            self.own.reserve_exact(grown_bytes);
            self.own.resize(self.own.len() + grown_bytes, 0);
            self.own[start..][..new.len()].copy_from_slice(new);
            return Ok(());
        }
        let size_bytes = self.own.len() + self.borrowed.iter().map(|it| it.size_bytes as usize).sum::<usize>();
        let (memory, mut bytes) = (self.memory.clone(), vec![0; size_bytes.max(start + new.len())]);
        self.read(0, &mut bytes)?;
        bytes[start..][..new.len()].copy_from_slice(new);
        let (mut borrowed, mut own, mut from, mut at) = (Vec::new(), Vec::new(), 0, 0);
        while borrows && at < bytes.len() {
            if let Some(found) = memory.find(&bytes, from, at) {
                own.extend(&bytes[from..found.at as usize]);
                from = (found.at + found.size_bytes) as usize;
                borrowed.push(found);
            }
            at = from.max(at + 1);
        }
        own.extend(&bytes[from..]);
        *self = Page::counted(&memory, borrowed, own);
        Ok(())
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        self.memory.used_bytes.fetch_sub(self.memory_bytes(), Relaxed);
    }
}
