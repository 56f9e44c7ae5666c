//! A file's drafts as rows, by part.

use super::row::{Gatherer, Row, measure, series};
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use twinlaw_files::{Clock, EmptyRow, Outline};
use twinlaw_history::cbor::{Codec, Writer};
use twinlaw_history::entry::{Patch, Time};
use twinlaw_laws::{Draft, Zone};

pub(super) struct FileRow<'a> {
    /// With each patch's index among the drafts.
    pub row: Row<'a, usize>,
    pub content: Vec<u8>,
    pub line: usize,
    pub date: Option<Time>,
    /// It is a value of JSON Lines that is recorded as taken just now.
    pub is_of_now: bool,
    pub clock: Clock,
    pub zone: Zone,
    /// Its place among the repeats of its [series](FileRow::series), if only that gave it its sample.
    pub number: Option<usize>,
}

impl<'a> FileRow<'a> {
    pub fn series(&self) -> Option<&'a str> {
        if self.number == Some(1) { self.row.sample() } else { series(self.row.sample()).0 }
    }
}

/// What a file has for one part.
#[derive(Default)]
pub(super) struct Share<'a> {
    /// Indexes among the drafts.
    pub patches: Vec<usize>,
    pub empty_rows: Vec<&'a EmptyRow>,
}

pub(super) struct File<'a> {
    pub outline: &'a Outline,
    /// One for each of the outline's places.
    pub drafts: &'a [Draft],
}

impl<'a> File<'a> {
    pub fn shares(&self) -> BTreeMap<&'a str, Share<'a>> {
        let mut shares = BTreeMap::<_, Share<'_>>::new();
        (0..).zip(self.drafts).for_each(|(index, it)| shares.entry(&*it.part).or_default().patches.push(index));
        self.outline.empty_rows.iter().for_each(|it| shares.entry(&*it.part).or_default().empty_rows.push(it));
        shares
    }

    fn zone(&self, draft: usize) -> Zone {
        self.outline.places[draft].offset_s.map(Zone::with_offset).unwrap_or_default()
    }

    pub fn rows(&self, share: &Share<'_>) -> Vec<FileRow<'a>> {
        let (mut gatherer, mut rows) = (Gatherer::new(), Vec::new());
        for &index in &share.patches {
            let patch = self.drafts[index].given();
            let tie = measure(&patch).and_then(|it| it.tie);
            gatherer.add(&mut rows, (index, patch), tie);
        }
        let row = |row: Row<'a, usize>| {
            let (place, date) = (self.outline.places[row.head.0], self.drafts[row.head.0].given_date());
            let line = row.patches().map(|(index, _)| self.outline.places[*index].line).fold(0, usize::max);
            let clock = if date.is_some() { place.clock } else { Clock::None };
            let is_of_now =
                self.drafts[row.head.0].is_taken_now() && measure(&row.head.1).is_some_and(|it| it.gauge.is_none());
            FileRow {
                content: row.content(),
                line,
                date,
                is_of_now,
                clock,
                zone: self.zone(row.head.0),
                number: place.number,
                row,
            }
        };
        rows.into_iter().map(row).collect()
    }

    /// All that was read from it but its name, with the lines, in their order.
    pub fn as_read(&self) -> Vec<(usize, Vec<u8>)> {
        self.as_read_in(|_| Zone::default())
    }

    /// Whether some row has only the time of day of its table or job, and that names no zone.
    pub fn has_a_local_time_in_its_head(&self) -> bool {
        self.outline.places.iter().any(|it| it.clock == Clock::Inherited && it.offset_s.is_some())
    }

    /// The [hash of its rows](super::memory::Print) as a tablet in UTC reads them, which a tablet in any zone can tell.
    pub fn rows_by_local_time(&self) -> [u8; 32] {
        let rows = self.as_read_in(|draft| self.zone(draft));
        rows.iter().fold(Sha256::new(), |hash, (_, row)| hash.chain_update(row)).finalize().into()
    }

    fn as_read_in(&self, zone_of: impl Fn(usize) -> Zone) -> Vec<(usize, Vec<u8>)> {
        let patches = self.drafts.iter().zip(&self.outline.places).enumerate().map(|(index, (draft, place))| {
            let (mut bytes, patch) = (Vec::with_capacity(256), draft.given());
            draft.part.encode(&mut Writer::new(&mut bytes));
            Patch { source: None, at: zone_of(index).local(patch.at), ..patch }.encode(&mut Writer::new(&mut bytes));
            (place.line, bytes)
        });
        let empty = |it: &EmptyRow| (it.line, [it.part.to_cbor(), it.characteristic.to_cbor()].concat());
        let mut read = Vec::from_iter(patches.chain(self.outline.empty_rows.iter().map(empty)));
        read.sort_by_key(|(line, _)| *line);
        read
    }
}
