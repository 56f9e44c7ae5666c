//! Building the runs of a chunk again, one at a time.

use super::columns::{Column, Cursors, Expanded};
use super::{CHUNK_BYTES_MAX, CHUNK_RUNS_MAX, Life, MALFORMED, NEXT_PART, NUMBERED_PART, Proven, SAME_PART};
use super::{measurements, proofs, size_bytes, values};
use crate::cbor::{Reader, Writer};
use crate::{EntryId, FleetId, Height, Invalid, Position, Run, WriterId, limits};
use bytes::Bytes;

/// How much of a chunk is worked out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Care {
    /// Each run is found to be well formed.
    Checking,
    /// These very bytes have been checked before, so entries are not read.
    Trusting,
    /// The same, and no run gets its proof.
    RunsAlone,
}

/// The runs that were encoded. They are well formed, but nothing has been checked against a signature.
pub fn decode(bytes: &[u8], writers: &[WriterId], fleet: FleetId) -> Result<Vec<Proven>, Invalid> {
    let mut runs = Vec::new();
    visit(bytes, writers, fleet, Care::Checking, |run, _| {
        runs.push(run);
        Ok::<_, Invalid>(())
    })?;
    Ok(runs)
}

/// As [`decode`], one run at a time. With each comes a number for each of its parents: how many runs back the run of the
/// same lane is that ends with that parent, or 0 if the chunk does not say.
pub fn visit<E: From<Invalid>>(
    bytes: &[u8],
    writers: &[WriterId],
    fleet: FleetId,
    care: Care,
    mut take: impl FnMut(Proven, &[u32]) -> Result<(), E>,
) -> Result<(), E> {
    let mut r = Reader::new(bytes);
    let columns = Expanded::parse(&mut r)?;
    let mut proofs = (care != Care::RunsAlone).then(|| proofs::Decoder::new(r, fleet)).transpose()?;
    let (mut decoder, mut total_bytes) = (Decoder::new(columns.cursors(), writers), 0);
    while !decoder.from.is_done(Column::Lives) {
        Invalid::unless_within("the number of runs in a chunk", decoder.ends.len() + 1, CHUNK_RUNS_MAX)?;
        let (writer, count) = decoder.run().ok_or(MALFORMED)?;
        let bytes = Bytes::copy_from_slice(&decoder.bytes);
        let run = match care {
            Care::Checking => Some(Run::parse(writer, bytes)?).filter(|run| run.count() == count).ok_or(MALFORMED)?,
            _ => Run::verified_earlier(writer, bytes, count, None)?,
        };
        // The strings that a header is made of are the sender's, and could shift its fields.
        let is_as_meant = super::leading_fields(&run).map(<[u8]>::len) == decoder.lengths;
        is_as_meant.then_some(()).ok_or(MALFORMED)?;
        decoder.ends.push((run.last(), decoder.last_part));
        let proof = proofs.as_mut().map_or(Some(None), |proofs| proofs.decode(&run)).ok_or(MALFORMED)?;
        let proven = (run, proof);
        total_bytes += size_bytes(&proven);
        Invalid::unless_within("the size of a chunk's runs", total_bytes, CHUNK_BYTES_MAX)?;
        take(proven, &decoder.distances)?;
    }
    Ok(())
}

struct Decoder<'a> {
    from: Cursors<'a>,
    writers: &'a [WriterId],
    /// How many of them have been used.
    writers_used: usize,
    lives: Vec<Life<'a>>,
    parts: Vec<&'a [u8]>,
    last_part: usize,
    /// The last entry of each run so far, and the number of its part.
    ends: Vec<(Position, usize)>,
    values: values::Decoder<'a>,
    measurements: measurements::Decoder<'a>,
    /// Of the latest run.
    bytes: Vec<u8>,
    lengths: [usize; 3],
    distances: Vec<u32>,
}

impl<'a> Decoder<'a> {
    fn new(from: Cursors<'a>, writers: &'a [WriterId]) -> Self {
        let (lives, parts, last_part, measurements, bytes, lengths, distances) = Default::default();
        let runs_max = from.rest(Column::Lives).len().min(CHUNK_RUNS_MAX);
        let (ends, values) = (Vec::with_capacity(runs_max), values::Decoder::new(runs_max));
        Decoder {
            from,
            writers,
            writers_used: 0,
            lives,
            parts,
            last_part,
            ends,
            values,
            measurements,
            bytes,
            lengths,
            distances,
        }
    }

    fn life(&mut self) -> Option<Life<'a>> {
        let from = &mut self.from;
        if let Some(known) = from.index(Column::Lives)?.checked_sub(1) {
            return self.lives.get(known).copied();
        }
        let writer = from.index(Column::Shape)?.checked_sub(1).unwrap_or(self.writers_used);
        self.writers_used += usize::from(writer == self.writers_used);
        self.lives.push((writer, from.string(Column::Text)?, from.string(Column::Text)?));
        self.lives.last().copied()
    }

    fn part(&mut self) -> Option<&'a [u8]> {
        self.last_part = match self.from.number(Column::Shape)? {
            SAME_PART => self.last_part,
            NEXT_PART => self.last_part + 1,
            code => usize::try_from(code - NUMBERED_PART).ok()?,
        };
        if self.last_part == self.parts.len() {
            self.parts.push(self.from.string(Column::Text)?);
        }
        self.parts.get(self.last_part).copied()
    }

    /// Makes the next run's bytes, and returns its writer and its number of entries.
    fn run(&mut self) -> Option<(WriterId, u32)> {
        let ((writer, lead, nonce), part) = (self.life()?, self.part()?);
        self.lengths = [lead, part, nonce].map(<[u8]>::len);
        let Decoder { from, values, measurements, bytes, distances, ends, .. } = self;
        bytes.clear();
        distances.clear();
        [lead, part, nonce].into_iter().for_each(|field| bytes.extend_from_slice(field));
        let parents = from.index(Column::Parents).filter(|count| *count <= limits::RUN_PARENTS)?;
        Writer::new(bytes).array(parents);
        for _ in 0..parents {
            let distance = from.index(Column::Parents)?;
            let parent = match distance {
                0 => Position { height: Height(from.number(Column::Shape)?), id: EntryId(values.id(from)?) },
                _ => Some(ends[ends.len().checked_sub(distance)?]).filter(|(_, part)| *part == self.last_part)?.0,
            };
            Writer::new(bytes).array(2).uint(parent.height.0).bytes(&parent.id.0);
            distances.push(distance as u32);
        }
        values.values(from, bytes)?;
        let count = from.index(Column::Shape).filter(|count| (1..=limits::RUN_ENTRIES).contains(count))?;
        let mut first = bytes.len()..bytes.len();
        for entry in 0..count {
            if !measurements.decode(from, bytes)? {
                values.values(from, bytes)?;
                first.end = if entry == 0 { bytes.len() } else { first.end };
            }
            (bytes.len() <= limits::ORDER_RUN_BYTES).then_some(())?;
        }
        values.end_run(part, &bytes[first]);
        Some((*self.writers.get(writer)?, count as u32))
    }
}
