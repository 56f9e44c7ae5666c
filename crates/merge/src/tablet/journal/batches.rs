//! What each batch of the journal holds, so that it is written again in the same batches.
//!
//! Damage costs the batch that it hits. That must stay little, and be whole calls with their photos and keys.

use crate::tablet::unsealed::{Record, Unsealed, print};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Header, Height, KeyId, PhotoId, Run, RunBuilder, Tip, WriterId};
use twinlaw_laws::{Moved, place_in_call};
use twinlaw_replica::Result;

/// Entries are known by their number alone, since damage may change their ids.
#[derive(Default)]
pub(super) struct Batches {
    count: usize,
    /// See [`Record::Follows`].
    follows: u64,
    /// By part: each batch that has entries of it, and how many.
    entries: BTreeMap<String, Vec<(usize, u64)>>,
    photos: BTreeMap<PhotoId, usize>,
    keys: BTreeMap<KeyId, usize>,
}

impl Batches {
    /// None so far, after this seal.
    pub fn after(seal: Option<Tip>) -> Batches {
        let follows = seal.map_or(0, |seal| u64::from_be_bytes(*seal.id.0.first_chunk().expect("8 of 32 bytes")));
        Batches { follows, ..Batches::default() }
    }

    /// The record that begins each.
    pub fn start(&self) -> Vec<u8> {
        Record::Follows { seal: self.follows }.to_cbor()
    }

    /// It passes over what is no record, which recovery refuses.
    pub fn read(writer: WriterId, batches: &[&[Vec<u8>]]) -> Batches {
        let count = |bytes: Bytes| Run::parse(writer, bytes).map_or(0, |run| run.count().into());
        let mut read = Batches::default();
        for batch in batches {
            let records = Vec::from_iter(batch.iter().filter_map(|record| Record::from_cbor(record).ok()));
            let entries = records.iter().filter_map(|record| match record {
                Record::Run { part, bytes } => Some((part, count(bytes.clone()))),
                Record::Continued { part, prints, .. } | Record::ContinuedEarlier { part, prints, .. } => {
                    Some((part, prints.as_chunks::<8>().0.len() as u64))
                }
                Record::Entries { part, bytes } => {
                    let parents = [].into_iter().collect();
                    let header = Header { part: part.clone(), nonce: [0; 8], parents, seen: Vec::new() };
                    Some((part, count([RunBuilder::new(writer, &header).bytes(), &bytes[..]].concat().into())))
                }
                Record::Photo { .. } | Record::Key { .. } | Record::Follows { .. } => None,
            });
            read.push(entries, &records);
        }
        read
    }

    /// Takes in a batch of these records, which have this many entries of each part.
    pub fn push<'a>(&mut self, entries: impl Iterator<Item = (&'a String, u64)>, records: &[Record]) {
        entries.for_each(|(part, count)| self.entries.entry(part.clone()).or_default().push((self.count, count)));
        for record in records {
            match record {
                Record::Photo { id, .. } => _ = self.photos.entry(*id).or_insert(self.count),
                Record::Key { key, .. } => _ = self.keys.insert(*key, self.count),
                Record::Follows { seal } => self.follows = *seal,
                _ => {}
            }
        }
        self.count += 1;
    }

    /// The batches from which the next start reads `unsealed` again.
    pub fn encode(&self, unsealed: &Unsealed) -> Result<Vec<Vec<Vec<u8>>>> {
        let mut batches = vec![vec![self.start()]; self.count.max(1)];
        let mut put = |batch: Option<&usize>, record: Record| batches[*batch.unwrap_or(&0)].push(record.to_cbor());
        for (part, lane) in &unsealed.lanes {
            // What is sealed was the lane's first, so they are counted from its end.
            let (mut starts, mut left) = (BTreeMap::new(), lane.entries());
            for (batch, count) in self.entries.get(part).into_iter().flatten().rev() {
                left = left.saturating_sub(*count);
                starts.entry(left).or_insert(*batch);
            }
            let mut first = 0;
            for run in lane.runs()? {
                let end = first + u64::from(run.count());
                // Such a run is of one call, and a piece of it would not know its place.
                let cuts = starts.range(first..end).filter(|_| place_in_call(&run).is_none());
                let cuts = BTreeSet::from_iter(cuts.map(|(start, _)| start - first).chain([0]));
                for (cut, record) in cuts.iter().zip(divide(&run, &cuts)) {
                    put(starts.range(..=first + cut).next_back().map(|(_, batch)| batch), record);
                }
                first = end;
            }
        }
        for (id, bytes) in &unsealed.photos {
            put(self.photos.get(id), Record::Photo { id: *id, bytes: bytes.clone() });
        }
        for (key, memo) in &unsealed.keys {
            put(self.keys.get(key), Record::Key { key: *key, memo: memo.clone() });
        }
        batches.retain(|batch| batch.len() > 1);
        Ok(batches)
    }
}

/// One record from each of these entries on. The first is 0.
fn divide(run: &Run, cuts: &BTreeSet<u64>) -> Vec<Record> {
    let (header, mut records) = (run.header(), Vec::new());
    let first = Moved::find(&header.seen).unwrap_or(Moved { nonce: header.nonce, height: run.first_height() });
    let (mut cut, mut start, mut end, mut prints) = (0, 0, run.header_bytes().len(), Vec::new());
    for (next, ((_, entry), (at, _))) in (1..).zip(run.decoded().zip(run.entries())) {
        end += entry.len();
        prints.extend(print(&at.id));
        if cuts.contains(&next) || next == u64::from(run.count()) {
            let (part, bytes, prints) =
                (header.part.clone(), run.bytes().slice(start..end), std::mem::take(&mut prints));
            let seen = header.seen.iter().copied().filter(|id| Moved::of_mark(id).is_none());
            let seen = seen.chain([Moved { height: Height(first.height.0 + cut), ..first }.mark()]);
            records.push(match cut {
                0 => Record::Run { part, bytes },
                _ => {
                    Record::Continued { part, schema: run.schema(), bytes, prints: prints.into(), seen: seen.collect() }
                }
            });
            (cut, start) = (next, end);
        }
    }
    records
}
