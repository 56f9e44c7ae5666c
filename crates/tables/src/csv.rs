//! Rows as CSV that is safe to open in a spreadsheet.

use crate::Table;
use crate::columns::{Cell, Cells, in_hex};
use serde::Serializer;
use std::ops::Range;
use twinlaw_files::cell::needs_apostrophe;
use twinlaw_laws::time_text;

pub(crate) struct Builder {
    /// Each cell is followed by a comma, until its row ends.
    text: Vec<u8>,
    /// What each column of users' text had last, and where that was written. Most cells repeat the one above.
    above: Vec<(Vec<u8>, Range<usize>)>,
    quoting: Box<csv_core::Writer>,
}

/// With a byte-order mark, without which a spreadsheet may not take the file for UTF-8.
pub(crate) fn headings(table: Table) -> Vec<u8> {
    format!("\u{feff}{}\n", Vec::from_iter(table.columns().iter().map(|(name, _)| *name)).join(",")).into()
}

impl Builder {
    pub fn new(table: Table) -> Builder {
        Builder { text: Vec::new(), above: vec![Default::default(); table.columns().len()], quoting: Box::default() }
    }

    pub fn finish(self) -> Vec<u8> {
        self.text
    }

    /// Copies the cell above if that was made from the same `source`.
    #[inline(always)]
    fn repeat_or(&mut self, column: usize, source: &[u8], write: impl FnOnce(&mut Self)) {
        if self.above[column].0 == source {
            return self.text.extend_from_within(self.above[column].1.clone());
        }
        let start = self.text.len();
        write(self);
        source.clone_into(&mut self.above[column].0);
        self.above[column].1 = start..self.text.len();
    }

    fn write_quoted(&mut self, cell: &[u8]) {
        if !self.quoting.should_quote(cell) {
            return self.text.extend_from_slice(cell);
        }
        let start = self.text.len() + 1;
        self.text.resize(start + 2 * cell.len() + 1, b'"');
        let (_, _, written) = csv_core::quote(cell, &mut self.text[start..], b'"', b'"', true);
        self.text.truncate(start + written + 1);
    }
}

impl Cells for Builder {
    #[inline(always)]
    fn put(&mut self, column: usize, cell: Cell<'_>) {
        let mut plain = |bytes: &[u8]| self.text.extend_from_slice(bytes);
        match cell {
            Cell::Text(None) | Cell::Word(None) | Cell::Exact(None) | Cell::Number(None) => {}
            Cell::Text(Some(text)) | Cell::Word(Some(text)) => {
                self.repeat_or(column, text.as_bytes(), |it| match needs_apostrophe(text) {
                    true => it.write_quoted(format!("'{text}").as_bytes()),
                    false => it.write_quoted(text.as_bytes()),
                })
            }
            Cell::Id(id) => plain(&in_hex(id)),
            Cell::Exact(Some(value)) | Cell::Number(Some(value)) => plain(value.text(&mut [0; _]).as_bytes()),
            Cell::Truth(true) => plain(b"true"),
            Cell::Truth(false) => plain(b"false"),
            Cell::Time(time) => plain(time_text(time).as_bytes()),
            Cell::Fields(fields) if fields.is_empty() => plain(b"{}"),
            Cell::Fields(fields) => self.repeat_or(column, fields.as_bytes(), |it| {
                let (mut json, pairs) = (Vec::new(), fields.iter().map(|(name, text)| (name, text.trim_ascii())));
                serde_json::Serializer::new(&mut json).collect_map(pairs).expect("it is written to memory");
                it.write_quoted(&json);
            }),
        }
        self.text.push(b',');
    }

    fn end_row(&mut self) {
        *self.text.last_mut().expect("a row has cells") = b'\n';
    }
}
