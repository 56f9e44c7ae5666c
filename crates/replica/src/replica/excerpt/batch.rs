//! Some short lanes that have been read together, and are sent a chunk at a time.

use super::chunk::{CHUNK_RUNS, Cutter};
use super::loading::Loaded;
use crate::Result;
use std::collections::VecDeque;
use twinlaw_history::compact::{Body, Proven};
use twinlaw_store::{RunPlace, Slice, Snapshot};

/// Encoding this many runs, or this many bytes of a body, is a unit of work. So is copying this many bytes of a slice.
const RUNS_A_UNIT: usize = 4;
const BYTES_A_UNIT: usize = 256;
const SLICE_BYTES_A_UNIT: usize = 2 << 10;

#[derive(Default)]
pub(super) struct Batch {
    runs: Vec<Proven>,
    places: Vec<RunPlace>,
    sent: usize,
    /// The rest of its runs. They ascend.
    slices: VecDeque<Slice>,
    /// Otherwise its runs are lane by lane.
    pub is_in_log_order: bool,
    pub is_scattered: bool,
    /// Its first and last lanes.
    pub first: String,
    pub last: String,
}

/// One chunk's worth of a batch.
pub(super) struct Cut {
    pub body: Body,
    /// Of its last run, if that is in the log.
    pub through: Option<RunPlace>,
    pub units: usize,
}

impl Batch {
    /// `runs` are lane by lane.
    pub fn new(mut runs: Loaded, slices: Vec<Slice>, first: String, last: String) -> Batch {
        // In log order, the runs under one seal share a chunk. A tablet reads a lane faster if it lies together.
        let is_scattered = runs.len() > CHUNK_RUNS;
        let is_in_log_order = is_scattered || !slices.is_empty();
        if is_in_log_order {
            runs.sort_by_cached_key(|(place, _)| *place);
        }
        let (places, runs) = runs.into_iter().unzip();
        Batch { runs, places, sent: 0, slices: slices.into(), is_in_log_order, is_scattered, first, last }
    }

    /// Of runs that are not in the log.
    pub fn of_loose(runs: Vec<Proven>) -> Batch {
        Batch { runs, is_scattered: true, ..Batch::default() }
    }

    pub fn is_sent(&self) -> bool {
        self.sent == self.runs.len() && self.slices.is_empty()
    }

    /// The lane that it has come to, if it goes lane by lane.
    pub fn part_reached(&self) -> &str {
        self.runs[self.sent - 1].0.part()
    }

    pub fn cut(&mut self, snapshot: &Snapshot, cutter: &mut Cutter) -> Result<Cut> {
        let before = |slice: &Slice| self.places.partition_point(|place| *place < slice.first);
        let end = self.slices.front().map_or(self.runs.len(), before);
        if let Some(slice) = self.slices.pop_front_if(|_| end == self.sent) {
            let bytes = snapshot.read_slice(&slice)?;
            let units = 1 + bytes.len() / SLICE_BYTES_A_UNIT;
            let body = Body { bytes, writers: vec![slice.writer], plans: Vec::from_iter(slice.plans) };
            return Ok(Cut { body, through: Some(slice.last), units });
        }
        let (body, count) = cutter.cut(&self.runs[self.sent..end]);
        self.sent += count;
        let units = 1 + count / RUNS_A_UNIT + body.bytes.len() / BYTES_A_UNIT;
        Ok(Cut { body, through: self.places.get(self.sent - 1).copied(), units })
    }
}
