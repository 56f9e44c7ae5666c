//! Writes [rows](twinlaw_laws::rows) as Parquet or CSV. `spec/tables.md` describes the columns.
//!
//! Any number of threads can fill [`Rows`] and encode a [`Group`] of them. Only the last step, [`File::append`], takes turns.

mod arrow;
mod columns;
mod csv;
mod parquet;

use arrow_array::RecordBatch;
use columns::{Cells, DISPOSITIONS, FINDINGS, Kind, MEASUREMENTS, RELEASES, STAMPS};
use twinlaw_history::Hash;
use twinlaw_laws::rows::{Replayed, Selection};

/// A group of Parquet's rows ends once its arrays take this much memory.
pub const GROUP_BYTES: usize = 16 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Table {
    Measurements,
    Findings,
    Dispositions,
    Releases,
    Stamps,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    #[default]
    Parquet,
    Csv,
}

impl Table {
    fn columns(self) -> &'static [(&'static str, Kind)] {
        match self {
            Table::Measurements => MEASUREMENTS,
            Table::Findings => FINDINGS,
            Table::Dispositions => DISPOSITIONS,
            Table::Releases => RELEASES,
            Table::Stamps => STAMPS,
        }
    }

    fn write(self, lane: &Replayed<'_>, selection: &Selection, cells: &mut impl Cells) {
        match self {
            Table::Measurements => lane.measurements(selection, |row| columns::measurement(row, cells)),
            Table::Findings => lane.findings(selection, |row| columns::finding(row, cells)),
            Table::Dispositions => lane.dispositions(selection, |row| columns::disposition(row, cells)),
            Table::Releases => lane.releases(selection, |row| columns::release(row, cells)),
            Table::Stamps => lane.stamps(selection, |row| columns::stamp(row, cells)),
        }
    }
}

impl Format {
    pub fn media_type(self) -> &'static str {
        match self {
            Format::Parquet => "application/vnd.apache.parquet",
            Format::Csv => "text/csv; charset=utf-8",
        }
    }
}

/// What each step has for the two formats.
enum Either<P, C> {
    Parquet(P),
    Csv(C),
}

/// The rows of some consecutive lanes.
pub struct Rows(Table, Either<arrow::Builder, csv::Builder>);

impl Rows {
    pub fn new(table: Table, format: Format) -> Rows {
        match format {
            Format::Parquet => Rows(table, Either::Parquet(arrow::Builder::new(table))),
            Format::Csv => Rows(table, Either::Csv(csv::Builder::new(table))),
        }
    }

    pub fn add(&mut self, lane: &Replayed<'_>, selection: &Selection) {
        match &mut self.1 {
            Either::Parquet(builder) => self.0.write(lane, selection, builder),
            Either::Csv(builder) => self.0.write(lane, selection, builder),
        }
    }

    pub fn finish(self) -> Group {
        match self.1 {
            Either::Parquet(builder) => {
                let batches = builder.finish();
                Group {
                    size_bytes: batches.iter().map(RecordBatch::get_array_memory_size).sum(),
                    batches,
                    text: Vec::new(),
                }
            }
            Either::Csv(builder) => Group { text: builder.finish(), ..Group::default() },
        }
    }
}

/// Consecutive rows that are encoded together.
#[derive(Default)]
pub struct Group {
    batches: Vec<RecordBatch>,
    /// Of the batches.
    size_bytes: usize,
    text: Vec<u8>,
}

impl Group {
    pub fn extend(&mut self, later: Group) {
        self.size_bytes += later.size_bytes;
        self.batches.extend(later.batches);
        if self.text.is_empty() { self.text = later.text } else { self.text.extend(later.text) }
    }

    pub fn is_full(&self) -> bool {
        !self.text.is_empty() || self.size_bytes >= GROUP_BYTES
    }
}

/// A group in its final form.
pub struct Encoded(Either<parquet::RowGroup, Vec<u8>>);

/// A file that is handed out as it grows.
pub struct File(Either<parquet::File, Vec<u8>>);

impl File {
    pub fn new(table: Table, format: Format, frontier: Hash) -> File {
        match format {
            Format::Parquet => File(Either::Parquet(parquet::File::new(table, frontier))),
            Format::Csv => File(Either::Csv(csv::headings(table))),
        }
    }

    /// The work of encoding a group, for any thread.
    pub fn encoding(&self, Group { batches, text, .. }: Group) -> impl FnOnce() -> Encoded + Send + use<> {
        let encoder = if let Either::Parquet(file) = &self.0 { Some(file.encoder()) } else { None };
        move || Encoded(encoder.map_or(Either::Csv(text), |encoder| Either::Parquet(encoder.encode(batches))))
    }

    /// Gives the file's next bytes.
    pub fn append(&mut self, Encoded(group): Encoded) -> Vec<u8> {
        match (&mut self.0, group) {
            (Either::Parquet(file), Either::Parquet(group)) => file.append(group),
            (Either::Csv(unsent), Either::Csv(text)) if unsent.is_empty() => text,
            (Either::Csv(unsent), Either::Csv(text)) => [std::mem::take(unsent), text].concat(),
            _ => unreachable!("a file's groups have its format"),
        }
    }

    /// Gives its last bytes.
    pub fn finish(self) -> Vec<u8> {
        match self.0 {
            Either::Parquet(file) => file.finish(),
            Either::Csv(unsent) => unsent,
        }
    }
}
