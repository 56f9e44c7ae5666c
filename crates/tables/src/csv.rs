//! Rows as CSV that is safe to open in a spreadsheet.

use crate::Table;
use crate::columns::{Cell, Cells, Scratch, in_hex};
use serde::Serializer;
use twinlaw_files::cell::needs_apostrophe;
use twinlaw_laws::time_text;

const IN_MEMORY: &str = "it is written to memory";

pub(crate) struct Builder {
    writer: Box<csv::Writer<Vec<u8>>>,
    scratch: Scratch,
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
        Builder { writer, scratch: Scratch::default(), fields: (Vec::new(), b"{}".into()) }
    }

    pub fn finish(self) -> Vec<u8> {
        self.writer.into_inner().expect(IN_MEMORY)
    }
}

impl Cells for Builder {
    #[inline(always)]
    fn put(&mut self, _: usize, cell: Cell<'_>) {
        let Builder { writer, scratch, fields: (last, json) } = self;
        let written = match cell {
            Cell::Text(Some(text)) if needs_apostrophe(text) => writer.write_field(scratch.of(format_args!("'{text}"))),
            Cell::Text(text) | Cell::Word(text) => writer.write_field(text.unwrap_or_default()),
            Cell::Id(id) | Cell::Writer(id) => writer.write_field(in_hex(id)),
            Cell::Exact(value) | Cell::Number(value) => writer.write_field(value.map_or("", |value| scratch.of(value))),
            Cell::Truth(truth) => writer.write_field(if truth { "true" } else { "false" }),
            Cell::Time(time) => writer.write_field(time_text(time)),
            Cell::Fields(fields) => {
                if last != fields.as_bytes() {
                    (*last, *json) = (fields.as_bytes().into(), Vec::new());
                    let pairs = fields.iter().map(|(name, text)| (name, text.trim_ascii()));
                    serde_json::Serializer::new(&mut *json).collect_map(pairs).expect(IN_MEMORY);
                }
                writer.write_field(json)
            }
        };
        written.expect(IN_MEMORY);
    }

    fn end_row(&mut self) {
        self.writer.write_record(None::<&[u8]>).expect(IN_MEMORY);
    }
}
