//! Rows as CSV that is safe to open in a spreadsheet.

use crate::Table;
use crate::columns::{Cell, Cells, in_hex};
use serde::Serializer;
use twinlaw_files::cell::needs_apostrophe;
use twinlaw_laws::time_text;

const IN_MEMORY: &str = "it is written to memory";

pub(crate) struct Builder {
    writer: Box<csv::Writer<Vec<u8>>>,
    row: csv::ByteRecord,
    /// The last fields that were written, and their JSON.
    fields: (Vec<u8>, Vec<u8>),
}

/// With a byte-order mark, without which a spreadsheet may not take the file for UTF-8.
pub(crate) fn headings(table: Table) -> Vec<u8> {
    format!("\u{feff}{}\n", Vec::from_iter(table.columns().iter().map(|(name, _)| *name)).join(",")).into()
}

impl Builder {
    pub fn new() -> Builder {
        let writer = csv::Writer::from_writer(Vec::new()).into();
        Builder { writer, row: Default::default(), fields: Default::default() }
    }

    pub fn finish(self) -> Vec<u8> {
        self.writer.into_inner().expect(IN_MEMORY)
    }
}

impl Cells for Builder {
    #[inline(always)]
    fn put(&mut self, _: usize, cell: Cell<'_>) {
        let Builder { row, fields: (last, json), .. } = self;
        match cell {
            Cell::Text(None) | Cell::Word(None) | Cell::Exact(None) | Cell::Number(None) => row.push_field(&[]),
            Cell::Text(Some(text)) if needs_apostrophe(text) => row.push_field(format!("'{text}").as_bytes()),
            Cell::Text(Some(text)) | Cell::Word(Some(text)) => row.push_field(text.as_bytes()),
            Cell::Id(id) => row.push_field(&in_hex(id)),
            Cell::Exact(Some(value)) | Cell::Number(Some(value)) => row.push_field(value.text(&mut [0; _]).as_bytes()),
            Cell::Truth(truth) => row.push_field(if truth { b"true" } else { b"false" }),
            Cell::Time(time) => row.push_field(time_text(time).as_bytes()),
            Cell::Fields(fields) if fields.is_empty() => row.push_field(b"{}"),
            Cell::Fields(fields) => {
                if last != fields.as_bytes() {
                    (*last, *json) = (fields.as_bytes().into(), Vec::with_capacity(2 * json.len()));
                    let pairs = fields.iter().map(|(name, text)| (name, text.trim_ascii()));
                    serde_json::Serializer::new(&mut *json).collect_map(pairs).expect(IN_MEMORY);
                }
                row.push_field(json);
            }
        }
    }

    fn end_row(&mut self) {
        self.writer.write_byte_record(&self.row).expect(IN_MEMORY);
        self.row.clear();
    }
}
