//! Storage for the CRDT libraries, which have none: a log of the updates that they have accepted.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::marker::PhantomData;
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::frames;
use crate::system::System;
use crate::workload::{Part, Patch, Shift};

/// The name of the only map in a document for one part.
const ONLY_MAP: &str = "m";
/// No tablet has this number.
const PLANT: u32 = 1 << 20;

/// Has named maps, each with one part's measurements.
pub trait Document: Sized {
    fn new(writer: u32) -> Result<Self>;
    /// Commits each patch by itself, as a tablet records it.
    fn record(&self, map: &str, patches: &[Patch]) -> Result<()>;
    /// Its whole history.
    fn export(&self) -> Result<Vec<u8>>;
    fn import(&self, update: &[u8]) -> Result<()>;
    fn maps(&self) -> Result<BTreeMap<String, Vec<Patch>>>;
}

pub struct Log<D> {
    is_for_each_part: bool,
    document: PhantomData<fn() -> D>,
}

impl<D: Document> Log<D> {
    pub const FOR_EACH_PART: Self = Log { is_for_each_part: true, document: PhantomData };
    pub const FOR_ALL_PARTS: Self = Log { is_for_each_part: false, document: PhantomData };

    fn encode_parts(&self, tablet: u32, parts: &[Part]) -> Result<Vec<u8>> {
        let document = D::new(tablet)?;
        for part in parts {
            document.record(if self.is_for_each_part { ONLY_MAP } else { &part.name }, &part.patches)?;
        }
        document.export()
    }

    fn load(update: &[u8]) -> Result<D> {
        let document = D::new(PLANT)?;
        document.import(update)?;
        Ok(document)
    }
}

impl<D: Document> System for Log<D> {
    fn encode(&self, tablet: u32, shift: &Shift) -> Result<Vec<u8>> {
        let mut encoded = Vec::new();
        for parts in shift.chunks(if self.is_for_each_part { 1 } else { shift.len() }) {
            frames::push(&mut encoded, &parts[0].name, &self.encode_parts(tablet, parts)?);
        }
        Ok(encoded)
    }

    /// A second thread on the same core writes the log, so that the import goes on while the disk syncs.
    fn import(&self, shifts: &[Vec<u8>], store: &Path) -> Result<Duration> {
        let mut log = File::create(store.join("log"))?;
        File::open(store)?.sync_all()?;
        let (accepted, to_write) = mpsc::channel::<&Vec<u8>>();
        let (all_parts, began) = (D::new(PLANT)?, Instant::now());
        std::thread::scope(|scope| -> Result<()> {
            let write = move |shift: &Vec<u8>| log.write_all(shift).and_then(|()| log.sync_data());
            let writer = scope.spawn(|| to_write.into_iter().try_for_each(write));
            for shift in shifts {
                for (_, update) in frames::split(shift) {
                    if self.is_for_each_part {
                        Self::load(update)?;
                    } else {
                        all_parts.import(update)?;
                    }
                }
                if accepted.send(shift).is_err() {
                    break;
                }
            }
            drop(accepted);
            Ok(writer.join().expect("the writer panicked")?)
        })?;
        Ok(began.elapsed())
    }

    fn read(&self, store: &Path) -> Result<BTreeMap<String, Vec<Patch>>> {
        let (all_parts, mut parts) = (D::new(PLANT)?, BTreeMap::new());
        for (name, update) in frames::split(&fs::read(store.join("log"))?) {
            if self.is_for_each_part {
                parts.insert(name.to_owned(), Self::load(update)?.maps()?.into_values().flatten().collect());
            } else {
                all_parts.import(update)?;
            }
        }
        parts.append(&mut all_parts.maps()?);
        Ok(parts)
    }
}
