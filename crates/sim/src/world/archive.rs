//! The fleet's archive: its places, each plant's way to them, and a record of all that plants ever wrote there.

use super::{NodeId, World};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::{fmt, io};
use twinlaw_archive::Blocks;
use twinlaw_archive::{Archive, MemoryPlace, Place};
use twinlaw_history::Hash;
use twinlaw_runtime::{Archiving, Replica, Result};

pub(super) struct Places {
    places: Vec<Arc<MemoryPlace>>,
    /// No fault reaches it.
    record: Arc<MemoryPlace>,
}

impl Default for Places {
    fn default() -> Places {
        Places { places: Vec::new(), record: Arc::new(MemoryPlace::new(0)) }
    }
}

/// What a plant has been given.
#[derive(Default)]
pub(super) struct Mounts {
    pub places: Vec<usize>,
    pub delay_ms: u64,
    is_cut_off: Arc<AtomicBool>,
    hang: Arc<Hang>,
    reads: Arc<Reads>,
}

/// What a plant has read from all its places.
#[derive(Default)]
pub struct Reads {
    /// The bytes of ranges that it has asked for.
    pub asked_bytes: AtomicU64,
    /// The bytes of whole objects that it has been given.
    pub whole_bytes: AtomicU64,
    /// A simulated read is over at once, so only a test adds to this, to stand for a slow link.
    pub arrived_bytes: AtomicU64,
    /// The objects that it has been given whole and sound, each with its place, since a checker last took these.
    sound: Mutex<BTreeSet<(Hash, usize)>>,
}

/// How long a plant waits for a place before it takes that for dead.
const PATIENCE_MS: u64 = 5_000;

/// Each of its sets has one bit for each place.
#[derive(Default)]
struct Hang {
    places: AtomicU64,
    /// Those that the plant has waited for, and whose requests now fail at once.
    noticed: AtomicU64,
    /// The job that has just stopped is such a wait.
    has_begun: AtomicBool,
}

impl Mounts {
    /// For how long the job that has just stopped waits for a place.
    pub fn take_wait_ms(&self) -> u64 {
        PATIENCE_MS * u64::from(self.hang.has_begun.swap(false, Relaxed))
    }
}

/// One name of a place, at one plant.
struct Mount {
    name: usize,
    number: usize,
    hang: Arc<Hang>,
    place: Arc<MemoryPlace>,
    is_cut_off: Arc<AtomicBool>,
    record: Arc<MemoryPlace>,
    reads: Arc<Reads>,
}

impl Mount {
    fn reach(&self) -> io::Result<&MemoryPlace> {
        super::disk_guard::require_job("wait for the archive");
        let (Hang { places, noticed, has_begun }, bit) = (&*self.hang, 1 << self.number);
        let hangs = || places.load(Relaxed) & bit != 0;
        if hangs() && noticed.load(Relaxed) & bit == 0 {
            has_begun.store(true, Relaxed);
            super::fibre::give_way();
            has_begun.store(false, Relaxed);
            noticed.fetch_or(bit, Relaxed);
        }
        if self.is_cut_off.load(Relaxed) || hangs() { Err(io::ErrorKind::TimedOut.into()) } else { Ok(&self.place) }
    }
}

impl Place for Mount {
    fn get(&self, name: &str) -> io::Result<Bytes> {
        let bytes = self.reach()?.get(name)?;
        self.reads.whole_bytes.fetch_add(bytes.len() as u64, Relaxed);
        let object = name.starts_with("objects/").then(|| Blocks::name_of(&bytes));
        let sound = object.filter(|object| name.ends_with(&object.to_string()));
        self.reads.sound.lock().expect("one thread runs").extend(sound.map(|object| (object, self.number)));
        Ok(bytes)
    }

    fn get_ranges(&self, ranges: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        self.reads.asked_bytes.fetch_add(ranges.iter().map(|(_, range)| range.end - range.start).sum(), Relaxed);
        self.reach().map_or_else(|error| vec![Err(error)], |place| place.get_ranges(ranges))
    }

    fn arrived_bytes(&self) -> u64 {
        self.reads.arrived_bytes.load(Relaxed)
    }

    fn settle(&self, name: &str) -> io::Result<()> {
        self.reach()?.settle(name)
    }

    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        self.reach()?.list(folder, after)
    }

    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.record.put(name, bytes.clone()).and_then(|()| self.reach()?.put(name, bytes))
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        self.record.put(name, bytes.clone()).and_then(|()| self.reach()?.put_if_absent(name, bytes))
    }
}

impl fmt::Display for Mount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "archive-{}", self.name)
    }
}

impl World {
    /// For the plant's next start. Places are numbered from 0, and are made as they are named. One that is named twice has two
    /// names there.
    pub fn give_archive(&mut self, plant: NodeId, places: &[usize], archiving: Archiving) {
        self.mount(plant, places);
        archiving.fit(self.options(plant));
        self.config(plant).archiving = archiving;
    }

    pub(super) fn mount(&mut self, plant: NodeId, numbers: &[usize]) {
        let (Places { places, record }, machine) = (&mut self.places, &mut self.nodes[plant.0]);
        let Some(last) = numbers.iter().max() else { return };
        places.resize_with(places.len().max(last + 1), || Arc::new(MemoryPlace::new(self.rng.u64(..))));
        let mount = |(name, number): (usize, &usize)| {
            let (place, is_cut_off) = (places[*number].clone(), machine.mounts.is_cut_off.clone());
            let (number, hang, reads) = (*number, machine.mounts.hang.clone(), machine.mounts.reads.clone());
            Arc::new(Mount { name, number, hang, place, is_cut_off, record: record.clone(), reads }) as Arc<dyn Place>
        };
        machine.options.archive = Some(Archive::new(numbers.iter().enumerate().map(mount).collect()));
        machine.mounts.places = numbers.to_vec();
    }

    /// For their faults.
    pub fn places(&self) -> &[Arc<MemoryPlace>] {
        &self.places.places
    }

    /// Makes each of a plant's requests to its archive fail, or ends that.
    pub fn cut_off_from_archive(&mut self, plant: NodeId, is_cut_off: bool) {
        self.nodes[plant.0].mounts.is_cut_off.store(is_cut_off, Relaxed);
    }

    /// Has a place leave all requests unanswered, or ends that.
    pub fn hang_place(&mut self, place: usize, hangs: bool) {
        for Hang { places, noticed, .. } in self.nodes.iter().map(|machine| &*machine.mounts.hang) {
            [places, noticed].into_iter().for_each(|set| _ = set.fetch_and(!(1 << place), Relaxed));
            places.fetch_or(u64::from(hangs) << place, Relaxed);
        }
    }

    /// Each of a plant's fetches from its archive takes this much longer.
    pub fn slow_archive(&mut self, plant: NodeId, by_ms: u64) {
        self.nodes[plant.0].mounts.delay_ms = by_ms;
    }

    pub fn archive_reads(&self, plant: NodeId) -> &Reads {
        &self.nodes[plant.0].mounts.reads
    }

    /// The objects that a plant has read whole and sound since the last call, each with its place.
    pub(crate) fn take_sound_reads(&self, plant: NodeId) -> BTreeSet<(Hash, usize)> {
        std::mem::take(&mut self.archive_reads(plant).sound.lock().expect("one thread runs"))
    }

    pub(crate) fn read_back_ms(&self, plant: NodeId) -> u64 {
        self.nodes[plant.0].config.tuning.read_back_ms
    }

    /// It has each object that a plant ever tried to write.
    pub(crate) fn perfect_archive(&self) -> Archive {
        Archive::new(vec![self.places.record.clone()])
    }

    pub(crate) fn archiving(&self, plant: NodeId) -> Archiving {
        self.nodes[plant.0].config.archiving
    }

    pub(crate) fn era_turn_ms(&self, plant: NodeId) -> u64 {
        self.nodes[plant.0].config.tuning.era_turn_ms
    }

    /// Reads from a running node, and fetches what is cold as its API does.
    pub fn fetching<T>(&self, node: NodeId, mut read: impl FnMut(&Arc<Replica>) -> Result<T>) -> Result<T> {
        self.replica(node).fetching(|| read(self.replica(node)))
    }
}
