//! Finds a CSV file's separator and headers, and sorts its rows into results, labels and titles.

use std::cell::Cell;

use csv::{Reader, ReaderBuilder, StringRecord};

use super::fields::{Field, Heading, NUMBERS};
use super::headings::Headings;
use super::labels::{self, Labels};
use super::row::Row;
use super::sorting::{self, Sort, is_number};
use crate::report::quoted;
use crate::text::{Lines, filled};
use crate::{Error, Options, phrases, words};

const SEPARATORS: [u8; 4] = *b",;\t|";
/// The first header must be within this many rows and bytes of the start.
const MAX_PREAMBLE_ROWS: usize = 200;
const MAX_PREAMBLE_BYTES: usize = 64 << 10;
const MAX_COLUMNS: usize = 16_384;
const HEADER_OR_RESULT: &str = "this may be a header or a row of results; load each table from a file of its own";

pub(super) struct Table<'a> {
    text: &'a str,
    lines: Lines,
    pub separator: u8,
    options: &'a Options,
    /// A header has a characteristic and one of these.
    needs: &'a [Field],
    /// The offset in `text` just after the first header.
    body_offset: usize,
    is_skimmed: bool,
    /// A visit has passed [`Row::check_columns`] for every row, so later visits need not.
    are_columns_checked: Cell<bool>,
}

/// What a line of a refused table seems to be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Shape {
    Whole,
    /// A result whose cells may be in the wrong columns.
    Slipped,
    NoResult,
}

/// Each record, with the offset after it.
fn records(text: &str, separator: u8) -> impl Iterator<Item = (usize, StringRecord)> {
    let mut reader: Reader<&[u8]> =
        ReaderBuilder::new().has_headers(false).flexible(true).delimiter(separator).from_reader(text.as_bytes());
    // Each record is copied out of this one, so that only this one grows.
    let mut record = StringRecord::new();
    std::iter::from_fn(move || {
        let found = reader.read_record(&mut record).expect("a flexible reader cannot fail on text in memory");
        found.then(|| (reader.position().byte() as usize, copy_of(&record)))
    })
}

/// Unlike a clone, it takes no more room than its cells need.
fn copy_of(record: &StringRecord) -> StringRecord {
    let mut copy = StringRecord::with_capacity(record.as_slice().len(), record.len());
    copy.extend(record);
    copy
}

fn is_end(cell: &str) -> bool {
    words::listed("end endofreport endoffile endofdata", &words::split(cell).concat())
}

fn header(cells: &StringRecord, options: &Options, needs: &[Field]) -> Option<Headings> {
    // This is asked of each row that has no number, so the quick test comes first.
    let is_given = options.columns.iter().any(|column| column.field == Field::Characteristic);
    let may_be = is_given || cells.iter().any(|cell| Heading::of(cell).rank(Field::Characteristic).is_some());
    let headings = (may_be && cells.len() <= MAX_COLUMNS).then(|| Headings::of(cells, options))?;
    (headings.has(Field::Characteristic) && needs.iter().any(|&field| headings.has(field))).then_some(headings)
}

/// `--column` can help only where a row of words stands above a row of as many cells.
fn no_header(preamble: &str, needs: &[Field]) -> Error {
    let has_headings = SEPARATORS.into_iter().any(|separator| {
        let rows: Vec<_> = records(preamble, separator).take(MAX_PREAMBLE_ROWS).map(|(_, cells)| cells).collect();
        let is_words = |cells: &StringRecord| {
            width(cells) > 1 && !cells.iter().any(|cell| cell.trim().starts_with(char::is_numeric))
        };
        rows.windows(2).any(|pair| is_words(&pair[0]) && pair[1].len() >= width(&pair[0]))
    });
    let names = needs.iter().map(|field| field.name()).collect::<Vec<_>>();
    let cause = format!("no row has headings for the characteristic and the {}", names.join(" or "));
    Error::new(if has_headings {
        format!("{cause}; name them, as in --column characteristic=HEADING --column {}=HEADING", names[0])
    } else {
        format!("its layout is not supported: {cause}; export it as a table with headings, or as QIF or DFQ")
    })
}

impl<'a> Table<'a> {
    /// The separator is the one under which a header comes first.
    pub fn find(text: &'a str, options: &'a Options, needs: &'a [Field]) -> Result<Self, Error> {
        let preamble = &text[..text.floor_char_boundary(MAX_PREAMBLE_BYTES)];
        let candidates = SEPARATORS.into_iter().filter_map(|separator| {
            let rows = records(preamble, separator).take(MAX_PREAMBLE_ROWS);
            let mut whole = rows.filter(|&(end, _)| end < preamble.len() || end == text.len());
            whole.find(|(_, cells)| header(cells, options, needs).is_some()).map(|(end, _)| (end, separator))
        });
        let (body_offset, separator) =
            candidates.min_by_key(|found| found.0).ok_or_else(|| no_header(preamble, needs))?;
        Ok(Self {
            text,
            lines: Lines::of(text),
            separator,
            options,
            needs,
            body_offset,
            is_skimmed: false,
            are_columns_checked: false.into(),
        })
    }

    /// From now on, no error ends a visit of its rows.
    pub fn skimmed(self) -> Self {
        Self { is_skimmed: true, ..self }
    }

    /// Visits each line below a header, with the labels that can be read.
    pub fn skim(&self, mut visit: impl FnMut(&Row, Shape)) -> Labels {
        let (mut labels, mut current, mut start) = (Labels::skimmed(), None, 0);
        let mut rows = records(self.text, self.separator).peekable();
        while let Some((end, cells)) = rows.next() {
            let raw = self.text[std::mem::replace(&mut start, end)..end].trim_start_matches('\n');
            let line = self.lines.at(end - raw.len());
            let row = current.as_ref().map(|headings| Row { line, cells: &cells, headings, labels: &labels });
            let may_be_header = end == self.body_offset || !cells.iter().any(is_number);
            let headings = may_be_header.then(|| header(&cells, self.options, self.needs)).flatten();
            if headings.as_ref().is_some_and(|it| row.as_ref().is_none_or(|row| !sorting::has_a_result(row, it))) {
                current = headings;
                continue;
            }
            if let Some(row) = row {
                let shape = self.shape(raw, &row);
                if shape != Shape::NoResult || labels::first_label(&cells, self.options) != Some(Field::Ignored) {
                    visit(&row, shape);
                }
                if shape != Shape::NoResult {
                    labels.a_row_follows();
                    continue;
                }
            }
            let below = rows.next_if(|(_, below)| self.are_values_of(&cells, below));
            start = below.as_ref().map_or(start, |it| it.0);
            drop(self.read_labels(&mut labels, (line, &cells), below.map(|it| it.1), false));
        }
        labels
    }

    fn shape(&self, raw: &str, row: &Row) -> Shape {
        let last = width(&row.headings.cells) - 1;
        let has_a_long_remark = row.cells.len() > last
            && row.headings.field_at(last) == Some(Field::Remark)
            && !is_number(&row.cells[last]);
        let is_whole = has_a_long_remark || self.check_shape(raw, row.cells, row.headings).is_ok();
        match sorting::sort(row, is_whole, self.needs, self.options) {
            Sort::Result if width(row.cells) > 0 => {
                if is_whole {
                    Shape::Whole
                } else {
                    Shape::Slipped
                }
            }
            _ => Shape::NoResult,
        }
    }

    /// Whether the row `below` has the values of a row of labels.
    fn are_values_of(&self, cells: &StringRecord, below: &StringRecord) -> bool {
        labels::is_row_of_labels(cells, self.options)
            && width(below) > 0
            && labels::first_label(below, self.options).is_none()
            && header(below, self.options, self.needs).is_none()
    }

    fn read_labels(
        &self,
        labels: &mut Labels,
        (line, cells): (usize, &StringRecord),
        below: Option<StringRecord>,
        may_be_a_name: bool,
    ) -> Result<(), String> {
        let Some(below) = below else { return labels.read(line, cells, may_be_a_name, self.options) };
        (0..cells.len().max(below.len())).try_for_each(|at| {
            labels.set(line, cells.get(at).unwrap_or_default().trim(), below.get(at).and_then(filled), self.options)
        })
    }

    /// Visits the rows of each table in the file, and returns what the rows around them say.
    pub fn each_row(&self, mut visit: impl FnMut(&Row) -> Result<(), Error>) -> Result<Labels, Error> {
        if self.is_skimmed {
            return Ok(self.skim(|row, shape| drop((shape == Shape::Whole).then(|| visit(row)))));
        }
        let (mut labels, mut current, mut start) = (Labels::default(), None::<Headings>, 0);
        // Why the rows since the last result are wrong, unless they turn out to stand above a header.
        let mut stray: Option<Error> = None;
        // The same for a header that may be a row of results, unless rows turn out to stand below it.
        let mut bare_header: Option<Error> = None;
        // Whether anything stands between this row and the table's last.
        let mut is_apart = false;
        let mut rows = records(self.text, self.separator).peekable();
        while let Some((end, cells)) = rows.next() {
            let raw = self.text[start..end].trim_start_matches('\n');
            let line = self.lines.at(end - raw.len());
            let at_line = |cause| Error::at(line, cause);
            is_apart |= raw.len() < end - start;
            start = end;
            if width(&cells) == 0 || width(&cells) == 1 && is_end(&cells[0]) {
                is_apart = true;
                continue;
            }
            let follows_the_table = !std::mem::replace(&mut is_apart, true);
            let row = current.as_ref().map(|headings| Row { line, cells: &cells, headings, labels: &labels });
            let may_be_header = end == self.body_offset || end > self.body_offset && !cells.iter().any(is_number);
            let mut headings = may_be_header.then(|| header(&cells, self.options, self.needs)).flatten();
            if let Some((row, other)) = row.as_ref().zip(headings.as_ref())
                && sorting::has_a_result(row, other)
            {
                if !follows_the_table && other.fields_are_known() {
                    return Err(at_line(HEADER_OR_RESULT.into()));
                }
                headings = None;
            }
            if let Some(headings) = headings {
                headings.fault.clone().map_or(Ok(()), |fault| Err(at_line(fault)))?;
                if let Some(heading) = headings.missing.iter().find(|heading| !labels.has_seen(heading)) {
                    return Err(at_line(format!("no column has the heading {} that --column names", quoted(heading))));
                }
                if current.as_ref().is_none_or(|current| current.cells != headings.cells) {
                    let doubt = (!headings.is_beyond_doubt()).then(|| at_line(HEADER_OR_RESULT.into()));
                    std::mem::replace(&mut bare_header, doubt).map_or(Ok(()), Err)?;
                }
                (current, stray, is_apart) = (Some(headings), None, false);
                continue;
            }
            let mut may_be_a_name = false;
            if let Some(row) = row {
                self.check_quotes(raw, &cells, row.headings).map_err(at_line)?;
                let shape = self.check_shape(raw, &cells, row.headings).map_err(at_line);
                match sorting::sort(&row, shape.is_ok(), self.needs, self.options) {
                    Sort::Result => {
                        stray.take().map_or(shape, Err)?;
                        if let Some((line, cause)) = &labels.blank {
                            return Err(Error::at(*line, cause));
                        }
                        if !self.are_columns_checked.get() {
                            row.check_columns()?;
                        }
                        visit(&row)?;
                        labels.a_row_follows();
                        (bare_header, is_apart) = (None, false);
                        continue;
                    }
                    Sort::Title if shape.is_ok() && row.get(Field::Characteristic).is_some() => {
                        visit(&row)?;
                        (bare_header, may_be_a_name) = (None, true);
                    }
                    // As a footer's `Page 1/2`, which is no row that was cut short.
                    Sort::Title
                        if cells
                            .iter()
                            .filter_map(filled)
                            .all(|it| phrases::is_a_title(it) && !phrases::is_a_callout(it)) => {}
                    Sort::Title => {
                        stray
                            .get_or_insert(shape.err().unwrap_or_else(|| row.error("the row names no characteristic")));
                    }
                    Sort::LabelOrResult => {
                        let fix = "end a label with a colon, and give a characteristic another name";
                        stray
                            .get_or_insert(row.error(format_args!("this may be a label or a row of the table; {fix}")));
                    }
                    Sort::Labels => {}
                }
            }
            let below = rows.next_if(|(_, below)| self.are_values_of(&cells, below));
            start = below.as_ref().map_or(start, |it| it.0);
            self.read_labels(&mut labels, (line, &cells), below.map(|it| it.1), may_be_a_name).map_err(at_line)?;
            if current.is_some() && labels.is_waiting_for_a_table() {
                let fix = "put it above a header, or give --ignore LABEL";
                stray.get_or_insert(at_line(format!("this label may be for the rows above it or below it; {fix}")));
            }
        }
        self.are_columns_checked.set(true);
        stray.or(bare_header.filter(|_| labels.has_rows)).map_or(Ok(labels), Err)
    }

    /// Refuses a cell that has swallowed others, as it does between two ditto marks.
    fn check_quotes(&self, raw: &str, cells: &StringRecord, headings: &Headings) -> Result<(), String> {
        let separator = char::from(self.separator);
        let has_a_row = |cell: &str| cell.matches(separator).count() + 1 >= width(&headings.cells);
        let swallowed = |cell: &str| {
            cell.contains('\n') && (raw.matches('"').count() % 2 == 1 || has_a_row(cell) || cell.starts_with(separator))
                || cell.starts_with(separator) && cell.ends_with(separator)
        };
        if raw.contains('"') && cells.iter().any(swallowed) {
            return Err("a quotation mark opens here and does not close in its cell; write out a ditto mark".into());
        }
        Ok(())
    }

    /// Refuses a row whose cells may have slipped into the wrong columns.
    fn check_shape(&self, raw: &str, cells: &StringRecord, headings: &Headings) -> Result<(), String> {
        let header_width = width(&headings.cells);
        let digits = |at: usize| cells.get(at).is_some_and(|cell| cell.trim().parse::<i128>().is_ok());
        let mut numbers = NUMBERS.iter().flat_map(|&field| headings.columns(field)).copied();
        let is_long = width(cells) > header_width;
        let is_padded = cells.len() > headings.cells.len();
        // A number that a decimal comma has split spills into the next column, where it may pass for a note.
        let spills = |at: usize| headings.field_at(at + 1) == Some(Field::Remark) && digits(at + 1);
        if self.separator == b','
            && numbers.any(|at| (spills(at) || (is_long || is_padded) && digits(at + 1)) && digits(at))
        {
            return Err("the row has more cells than it should; a number with a comma needs quotation marks".into());
        }
        // Some machines leave off empty cells at the end. A row with no line end may have been cut instead.
        let may_be_left_off = |at| headings.field_at(at).is_some_and(Field::may_be_left_off);
        let is_short =
            cells.len() < header_width && !(raw.ends_with('\n') && (cells.len()..header_width).all(may_be_left_off));
        if is_long || is_short {
            return Err(format!("the row has {} cells, but the header has {header_width}", cells.len()));
        }
        Ok(())
    }
}

/// The number of cells up to the last one with text.
fn width(cells: &StringRecord) -> usize {
    cells.len() - cells.iter().rev().take_while(|cell| filled(cell).is_none()).count()
}
