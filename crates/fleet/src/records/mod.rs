//! What hosts write down during a run, and what the report reads: zstd-compressed JSON Lines, one file a host.

mod answers;
mod histogram;
mod journal;
mod tally;
mod usage;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub use self::answers::{Answered, Answers, IN_TIME_US};
pub use self::histogram::Histogram;
pub use self::journal::Journal;
pub use self::tally::{PatchFields, Tally};
pub use self::usage::{CoreTimes, EraSample, Sample, ThreadTimes, Usage};
use crate::workload::{Node, Part};

const SUFFIX: &str = ".records.jsonl.zst";

/// Delays (`_us`) count from when the request or reconnect was due.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    /// A host began its share, `late_us` after the start if it was not ready. A host that was restarted has several.
    Started {
        host: String,
        plan: u64,
        start_unix_ms: i64,
        late_us: i64,
        cores: usize,
    },
    /// What a node acknowledged, by slice of parts. A tablet has one for each shift.
    Acknowledged {
        node: Node,
        shift: u32,
        slices: BTreeMap<u32, Tally>,
    },
    /// One order's answer. Only the journal has these: a host's file has `Orders` and `Acknowledged` in their place.
    Answered(Answered),
    /// The orders that were due at one plant in one second.
    Orders {
        plant: u32,
        second: u32,
        answers: Answers,
    },
    /// A tablet reconnected, and could then read its new work list.
    Synced(Synced),
    /// A tablet that had synced just before its site's end was served elsewhere, this long after that end.
    SyncedAgain {
        tablet: u32,
        delay_us: i64,
    },
    /// One of a destroyed site's last orders, with the slice and tally of each lane. It is not among `Acknowledged`.
    LastOrder {
        key: String,
        sites: u32,
        lanes: Vec<(u32, Tally)>,
    },
    /// A plant could first read a part that it was watched for.
    Seen {
        plant: u32,
        part: Part,
        delay_us: i64,
    },
    /// A hold that every plant was watched for was refused before it was taken.
    RefusedProbe {
        part: Part,
    },
    /// A plant was first found to have these photos on its own disk.
    PhotosHeld {
        plant: u32,
        at_us: i64,
        photos: Vec<u32>,
    },
    /// A plant was first found to know that these photos have been read back from the archives.
    PhotosArchived {
        at_us: i64,
        photos: Vec<u32>,
    },
    /// A plant's program cannot say which photos it holds.
    PhotosUntimed {
        plant: u32,
    },
    /// A plant gave the right bytes for so many photos.
    PhotosRead {
        plant: u32,
        count: u64,
    },
    Sampled(Sample),
    ErasSampled(EraSample),
    /// What a plant sent to its peers during the shift changes.
    Sent {
        plant: u32,
        bytes: u64,
    },
    /// What a host's `twinlaw fleet` process itself cost during the shift changes.
    Generated {
        host: String,
        usage: Usage,
    },
    /// How long a plant took over readings of ordinary parts during a shift change.
    Replayed {
        plant: u32,
        times: Histogram,
    },
    /// What a plant's trails hold from each writer, over these slices of parts.
    Found {
        plant: u32,
        slices: BTreeSet<u32>,
        writers: BTreeMap<Node, Tally>,
        last_orders: BTreeMap<String, Tally>,
    },
    /// The reading bytes that a node gave for a set of parts.
    Read {
        node: Node,
        parts: PartSet,
        readings: Tally,
    },
    /// Each history hash that a plant showed after the run was over.
    Hashes {
        plant: u32,
        hashes: BTreeSet<String>,
    },
    /// A plant's size before the first shift change, and after the last.
    Sized {
        plant: u32,
        at_end: bool,
        entries: u64,
        disk_bytes: u64,
    },
    /// A plant's greatest `RssAnon` during a shift change, or a tablet's once it is idle after the last.
    Memory {
        node: Node,
        shift: u32,
        bytes: u64,
    },
    /// A plant was killed and started again, and then read its busiest part.
    Restarted {
        plant: u32,
        recovery_us: i64,
        cold_entries: u64,
        cold_read_us: i64,
    },
    Grown(Growth),
    /// A plant was started with no store, and was ready after this long.
    Wiped {
        ready_us: i64,
    },
    /// A wrong answer, or a failure that ended the host's share.
    Wrong {
        what: String,
    },
    Finished {
        host: String,
    },
    /// A host stopped watching, whether or not it had finished.
    Stopped {
        host: String,
        at_us: i64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartSet {
    Slice(u32),
    WorklistOf(u32),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Synced {
    pub tablet: u32,
    pub shift: u32,
    pub saved_us: i64,
    pub readable_us: i64,
    pub received: u64,
    pub bytes_received: u64,
    pub retries: u32,
}

/// A plant's sizes at the end of one shift change of a long run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Growth {
    pub shift: u32,
    /// All that it has ever logged.
    pub history_bytes: u64,
    /// The files in its folder.
    pub disk_bytes: u64,
    pub memory_bytes: u64,
    pub eras: u64,
    /// Processor time since the end of the shift change before.
    pub cpu_us: u64,
}

/// Sums up single orders, which would otherwise be most of a host's file.
fn condense(records: Vec<Record>) -> Vec<Record> {
    let mut seconds: BTreeMap<(u32, u32), Answers> = BTreeMap::new();
    let mut acknowledged: BTreeMap<u32, BTreeMap<u32, Tally>> = BTreeMap::new();
    let mut kept = Vec::new();
    for record in records {
        let Record::Answered(order) = record else {
            kept.push(record);
            continue;
        };
        let slices = acknowledged.entry(order.stand_in.unwrap_or(order.plant)).or_default();
        order.lanes.iter().for_each(|(slice, tally)| *slices.entry(*slice).or_default() += *tally);
        seconds.entry((order.plant, (order.due_us / 1_000_000) as u32)).or_default().add(order);
    }
    kept.extend(seconds.into_iter().map(|((plant, second), answers)| Record::Orders { plant, second, answers }));
    let total = |(plant, slices)| Record::Acknowledged { node: Node::Plant(plant), shift: 0, slices };
    kept.extend(acknowledged.into_iter().map(total));
    kept
}

/// Writes a host's file into `folder`, in place of any that it wrote before.
pub fn write(folder: &Path, host: &str, records: Vec<Record>) -> Result<()> {
    let path = folder.join(format!("{host}{SUFFIX}"));
    let write = || -> Result<()> {
        std::fs::create_dir_all(folder)?;
        let mut encoder = zstd::Encoder::new(File::create(&path)?, 9)?;
        for record in condense(records) {
            encoder.write_all(&line(&record))?;
        }
        Ok(encoder.finish()?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// The records of every host's file in `folder` and the folders below it.
pub fn read(folder: &Path) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    for entry in std::fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))? {
        let entry = entry?;
        let path = entry.path();
        if entry.file_type()?.is_dir() {
            records.extend(read(&path)?);
        } else if path.to_string_lossy().ends_with(SUFFIX) {
            for (number, line) in (1_u64..).zip(BufReader::new(zstd::Decoder::new(File::open(&path)?)?).lines()) {
                let place = || format!("line {number} of {}", path.display());
                records.push(serde_json::from_str(&line.with_context(place)?).with_context(place)?);
            }
        }
    }
    Ok(records)
}

fn line(record: &Record) -> Vec<u8> {
    let mut line = serde_json::to_vec(record).expect("a record is JSON");
    line.push(b'\n');
    line
}
