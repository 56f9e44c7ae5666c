//! What a tablet has saved and not yet sealed.

use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::Arc;
use twinlaw_history::entry::Entry;
use twinlaw_history::{
    EffectId, EntryId, Header, Height, KeyId, Nonce, PhotoId, Position, Run, RunBuilder, WriterId, cbor_enum, limits,
};
use twinlaw_laws::Moved;
use twinlaw_replica::Result;
use twinlaw_store::{RunPlace, patch_run_fact_bytes};

/// A run takes no more patches once it has this many bytes. The largest patch still fits within the format's limit.
const RUN_TARGET_BYTES: usize = 1 << 20;
/// The memory that a plant needs to verify a run counts this many times in a shift's weight. That leaves room for the
/// largest call in the shift's last seal.
const FACT_WEIGHT: u64 = 4;

/// One record of the journal.
#[derive(Debug)]
pub(super) enum Record {
    /// A header and its first entries.
    Run {
        part: String,
        bytes: Bytes,
    },
    /// As `Continued`, from a release that kept no prints.
    Entries {
        part: String,
        bytes: Bytes,
    },
    Photo {
        id: PhotoId,
        bytes: Bytes,
    },
    Key {
        key: KeyId,
        memo: Bytes,
    },
    /// As `Continued`, from a release whose patches had schema 1.
    ContinuedEarlier {
        part: String,
        bytes: Bytes,
        prints: Bytes,
        seen: Vec<EffectId>,
    },
    /// Further entries of the part's newest run, the [`Print`] of each, and the `seen` that they need if they are moved:
    /// that of the run's header, and their move mark.
    Continued {
        part: String,
        schema: u64,
        bytes: Bytes,
        prints: Bytes,
        seen: Vec<EffectId>,
    },
    /// Begins each batch, with the start of the id of the tablet's seal before it. No seal lies between two that agree.
    Follows {
        seal: u64,
    },
}
cbor_enum!(Record, "a kind of journal record" {
    0 => Run { part, bytes },
    1 => Entries { part, bytes },
    2 => Photo { id, bytes },
    3 => Key { key, memo },
    4 => ContinuedEarlier { part, bytes, prints, seen },
    5 => Continued { part, schema, bytes, prints, seen },
    6 => Follows { seal },
});

/// The start of an entry's id, which cannot be worked out again if an earlier record of its run is lost.
pub(super) type Print = [u8; 8];

pub(super) fn print(id: &EntryId) -> Print {
    *id.0.first_chunk().expect("8 of 32 bytes")
}

/// The run that a lane's next patch may extend.
#[derive(Debug, Clone)]
pub(super) struct OpenRun {
    builder: RunBuilder,
    /// How many of its bytes have been put in records.
    recorded_bytes: usize,
    /// Of the entries after those bytes, unless the header is among them.
    prints: Vec<u8>,
    pub schema: u64,
    pub seen: Vec<EffectId>,
    pub nonce: Nonce,
    /// The lane's last run in the store when it began.
    pub stored_last: Option<RunPlace>,
}

impl OpenRun {
    pub fn count(&self) -> u32 {
        self.builder.count()
    }

    pub fn is_full(&self) -> bool {
        self.builder.count() as usize >= limits::RUN_ENTRIES || self.builder.bytes().len() >= RUN_TARGET_BYTES
    }
}

/// One lane's unsealed runs, in the order of writing.
#[derive(Debug, Clone, Default)]
pub(crate) struct UnsealedLane {
    /// Each call works on a clone of its lanes, which must not cost more as they grow.
    closed: rpds::VectorSync<Arc<Run>>,
    closed_entries: u64,
    pub(super) open: Option<OpenRun>,
    pub last: Option<Position>,
    /// The number, in this life, of the latest write that changed it.
    pub write: u64,
}

impl UnsealedLane {
    pub fn runs(&self) -> Result<Vec<Arc<Run>>> {
        let open = self.open.as_ref().map(|open| open.builder.clone().finish()).transpose()?;
        Ok(self.closed.iter().cloned().chain(open.map(Arc::new)).collect())
    }

    pub fn entries(&self) -> u64 {
        self.closed_entries + self.open.as_ref().map_or(0, |open| open.builder.count().into())
    }

    /// Oldest first.
    pub(super) fn closed(&self) -> impl DoubleEndedIterator<Item = &Arc<Run>> {
        self.closed.iter()
    }

    /// Adds a whole run, while none is open.
    pub(super) fn add(&mut self, run: Run) {
        (self.last, self.closed_entries) = (Some(run.last()), self.closed_entries + u64::from(run.count()));
        self.closed.push_back_mut(Arc::new(run));
    }

    pub(super) fn begin(&mut self, (schema, writer): (u64, WriterId), header: Header, stored_last: Option<RunPlace>) {
        assert!(self.open.is_none(), "the open run is closed first");
        let builder = RunBuilder::in_schema(schema, writer, &header);
        self.open = Some(OpenRun {
            builder,
            schema,
            recorded_bytes: 0,
            prints: Vec::new(),
            seen: header.seen,
            nonce: header.nonce,
            stored_last,
        });
    }

    /// Whether the next patch is the first of its run.
    pub(super) fn is_at_start(&self) -> bool {
        self.open.as_ref().is_none_or(|open| open.builder.count() == 0)
    }

    pub(super) fn push(&mut self, entry: &Entry<'_>) -> Position {
        let open = self.open.as_mut().expect("a run has begun");
        let last = open.builder.push(entry);
        if open.recorded_bytes > 0 {
            open.prints.extend(print(&last.id));
        }
        *self.last.insert(last)
    }

    /// The record of what was pushed since the last call.
    pub(super) fn take_record(&mut self, part: &str) -> Option<Record> {
        let open = self.open.as_mut()?;
        let start = std::mem::replace(&mut open.recorded_bytes, open.builder.bytes().len());
        let (part, bytes) = (part.to_owned(), Bytes::copy_from_slice(&open.builder.bytes()[start..]));
        let count = (open.prints.len() / size_of::<Print>()) as u64;
        let height = Height(self.last.map_or(0, |last| last.height.0) + 1 - count);
        let seen = [&open.seen[..], &[Moved { nonce: open.nonce, height }.mark()]].concat();
        match start {
            0 => Some(Record::Run { part, bytes }),
            _ => (!bytes.is_empty()).then_some(Record::Continued {
                part,
                schema: open.schema,
                bytes,
                prints: std::mem::take(&mut open.prints).into(),
                seen,
            }),
        }
    }

    pub(super) fn close(&mut self) -> Result<()> {
        if let Some(open) = self.open.take() {
            self.add(open.builder.finish()?);
        }
        Ok(())
    }
}

/// The journal's content, or a change to it.
#[derive(Debug, Default)]
pub(crate) struct Unsealed {
    pub lanes: BTreeMap<String, UnsealedLane>,
    pub photos: BTreeMap<PhotoId, Bytes>,
    pub(super) keys: BTreeMap<KeyId, Bytes>,
    /// A change has something that is not to wait for others to share its seal.
    pub(super) is_pressing: bool,
}

impl Unsealed {
    /// Takes in a change, whose lanes stand in for those that they grew from.
    pub(super) fn absorb(&mut self, change: Unsealed) {
        self.lanes.extend(change.lanes);
        self.photos.extend(change.photos);
        self.keys.extend(change.keys);
        self.is_pressing |= change.is_pressing;
    }

    /// How far this, whose `runs` these are, takes a shift toward the limits of a suffix. Photos count by half: they are in the shift's suffix only
    /// when it is carried, and then leave room enough.
    pub(super) fn weight_bytes<'a>(&self, runs: impl Iterator<Item = &'a Run>) -> u64 {
        let runs = runs.map(|run| run.bytes().len() as u64 + FACT_WEIGHT * patch_run_fact_bytes(run));
        runs.chain(self.photos.values().map(|photo| photo.len() as u64 / 2)).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty() && self.photos.is_empty() && self.keys.is_empty()
    }
}
