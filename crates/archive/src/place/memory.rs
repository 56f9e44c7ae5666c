use super::Place;
use bytes::Bytes;
use fastrand::Rng;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

/// What a [`MemoryPlace`] can do to one request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// It fails. A write may have been done all the same.
    Failure,
    /// A read finds nothing, and a write that is acknowledged keeps nothing.
    Absence,
    /// One bit is wrong in what is read or kept.
    Flip,
    /// The end is missing.
    Cut,
    /// The bytes are those of another object.
    Swap,
}

impl Fault {
    pub const ALL: [Fault; 5] = [Fault::Failure, Fault::Absence, Fault::Flip, Fault::Cut, Fault::Swap];
}

/// A place for tests and simulations, whose faults follow from a seed.
pub struct MemoryPlace(Mutex<Content>);

struct Content {
    objects: BTreeMap<String, Bytes>,
    /// The names that a power cut would take.
    unsynced: BTreeSet<String>,
    do_syncs_fail: bool,
    is_full: bool,
    takes_calls_at_once: bool,
    rng: Rng,
    faults: (Vec<Fault>, f64),
    reads: u64,
    round_trips: u64,
}

impl MemoryPlace {
    pub fn new(seed: u64) -> MemoryPlace {
        let (objects, unsynced, do_syncs_fail, is_full, faults, reads, round_trips) = Default::default();
        let rng = Rng::with_seed(seed);
        MemoryPlace(Mutex::new(Content {
            objects,
            unsynced,
            do_syncs_fail,
            is_full,
            takes_calls_at_once: false,
            rng,
            faults,
            reads,
            round_trips,
        }))
    }

    /// From now on it gets calls from several threads, as a real place does. Its faults then follow from no seed.
    pub fn take_calls_at_once(&self) {
        self.0.lock().takes_calls_at_once = true;
    }

    /// While that is so, each write fails after its object has got its name.
    pub fn fail_syncs(&self, do_fail: bool) {
        self.0.lock().do_syncs_fail = do_fail;
    }

    /// While that is so, each write fails and keeps nothing.
    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }

    /// Loses each object whose name was never synced.
    pub fn cut_power(&self) {
        let mut content = self.0.lock();
        std::mem::take(&mut content.unsynced).iter().for_each(|name| _ = content.objects.remove(name));
    }

    pub fn is_synced(&self, name: &str) -> bool {
        !self.0.lock().unsynced.contains(name)
    }

    /// From now on, this share of the requests meets one of these faults.
    pub fn set_faults(&self, faults: &[Fault], share: f64) {
        self.0.lock().faults = (faults.to_vec(), share);
    }

    pub fn objects(&self) -> BTreeMap<String, Bytes> {
        self.0.lock().objects.clone()
    }

    /// Changes what it keeps, as rot or an operator would.
    pub fn edit<T>(&self, change: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> T {
        change(&mut self.0.lock().objects)
    }

    /// How many objects and ranges have been asked for.
    pub fn reads(&self) -> u64 {
        self.0.lock().reads
    }

    /// The same, with those that were asked for at once counted once.
    pub fn round_trips(&self) -> u64 {
        self.0.lock().round_trips
    }
}

impl Content {
    fn fault(&mut self) -> Option<Fault> {
        let (faults, share) = &self.faults;
        (self.rng.f64() < *share).then(|| self.rng.choice(faults).copied()).flatten()
    }

    fn spoil(&mut self, bytes: Bytes, fault: Option<Fault>) -> Bytes {
        match fault.filter(|_| !bytes.is_empty()) {
            Some(Fault::Flip) => {
                let (mut bytes, at) = (bytes.to_vec(), self.rng.usize(..bytes.len()));
                bytes[at] ^= 1 << self.rng.u8(..8);
                bytes.into()
            }
            Some(Fault::Cut) => bytes.slice(..self.rng.usize(..bytes.len())),
            Some(Fault::Swap) => self.rng.choice(self.objects.values()).cloned().unwrap_or_default(),
            _ => bytes,
        }
    }

    fn read(&mut self, name: &str, range: Option<&Range<u64>>) -> io::Result<Bytes> {
        self.reads += 1;
        let fault = self.fault();
        if fault == Some(Fault::Failure) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let object = self.objects.get(name).filter(|_| fault != Some(Fault::Absence)).ok_or(io::ErrorKind::NotFound)?;
        let range = range.map_or(0..object.len(), |range| range.start as usize..range.end as usize);
        let bytes = object.slice_ref(object.get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(self.spoil(bytes, fault))
    }

    fn write(&mut self, name: &str, bytes: Bytes) -> io::Result<()> {
        if self.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let fault = self.fault();
        // A write that spoilt the very same bytes could take their last copy, which a test must do on purpose.
        let is_kept = self.objects.get(name) == Some(&bytes);
        if !is_kept && fault != Some(Fault::Absence) && (fault != Some(Fault::Failure) || self.rng.bool()) {
            let bytes = self.spoil(bytes, fault);
            if self.objects.insert(name.to_owned(), bytes).is_none() && self.do_syncs_fail {
                self.unsynced.insert(name.to_owned());
            }
        }
        if fault == Some(Fault::Failure) { Err(io::ErrorKind::TimedOut.into()) } else { self.sync(name) }
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        if self.do_syncs_fail {
            return Err(io::Error::other("its folder cannot be synced"));
        }
        self.unsynced.remove(name);
        Ok(())
    }
}

impl Place for MemoryPlace {
    fn takes_calls_at_once(&self) -> bool {
        self.0.lock().takes_calls_at_once
    }

    fn get(&self, name: &str) -> io::Result<Bytes> {
        let mut content = self.0.lock();
        content.round_trips += 1;
        content.read(name, None)
    }

    fn get_ranges(&self, ranges: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        let mut content = self.0.lock();
        content.round_trips += 1;
        ranges.iter().map(|(name, range)| content.read(name, Some(range))).collect()
    }

    fn settle(&self, name: &str) -> io::Result<()> {
        let mut content = self.0.lock();
        if content.fault() == Some(Fault::Failure) { Err(io::ErrorKind::TimedOut.into()) } else { content.sync(name) }
    }

    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let (mut content, prefix) = (self.0.lock(), format!("{folder}/"));
        (content.reads, content.round_trips) = (content.reads + 1, content.round_trips + 1);
        if content.fault() == Some(Fault::Failure) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let names = content.objects.range(format!("{prefix}{after}")..);
        Ok(names.map_while(|(name, _)| name.strip_prefix(&prefix)).map(str::to_owned).collect())
    }

    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.0.lock().write(name, bytes)
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        let mut content = self.0.lock();
        if content.objects.contains_key(name) { Ok(false) } else { content.write(name, bytes).map(|()| true) }
    }
}

impl std::fmt::Display for MemoryPlace {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("in memory")
    }
}
