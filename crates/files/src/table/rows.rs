//! Finds a CSV file's separator and headers, and sorts its rows into results, labels and titles.

use csv::{Reader, ReaderBuilder, StringRecord};

use super::fields::{Field, Heading, NUMBERS};
use super::headings::Headings;
use super::labels::{self, Labels};
use super::row::Row;
use crate::report::quoted;
use crate::text::{Lines, filled};
use crate::{Error, Options, words};

const SEPARATORS: [u8; 4] = *b",;\t|";
/// The first header must be within this many rows and bytes of the start.
const MAX_PREAMBLE_ROWS: usize = 200;
const MAX_PREAMBLE_BYTES: usize = 64 << 10;
const MAX_COLUMNS: usize = 16_384;

pub(super) struct Table<'a> {
    text: &'a str,
    lines: Lines,
    pub separator: u8,
    options: &'a Options,
    /// A header has a characteristic and one of these.
    needs: &'a [Field],
    /// The offset in `text` just after the first header.
    body_offset: usize,
}

/// Each record, with the offset after it.
fn records(text: &str, separator: u8) -> impl Iterator<Item = (usize, StringRecord)> {
    let mut reader: Reader<&[u8]> =
        ReaderBuilder::new().has_headers(false).flexible(true).delimiter(separator).from_reader(text.as_bytes());
    std::iter::from_fn(move || {
        let mut record = StringRecord::new();
        let found = reader.read_record(&mut record).expect("a flexible reader cannot fail on text in memory");
        found.then(|| (reader.position().byte() as usize, record))
    })
}

fn is_end(cell: &str) -> bool {
    words::listed("end endofreport endoffile endofdata", &words::split(cell).concat())
}

fn is_number(cell: &str) -> bool {
    let cell = cell.trim();
    !cell.is_empty()
        && cell.chars().all(|c| c.is_ascii_digit() || ".,+-".contains(c))
        && cell.contains(char::is_numeric)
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
        Ok(Self { text, lines: Lines::of(text), separator, options, needs, body_offset })
    }

    /// Visits the rows of each table in the file, and returns what the rows around them say.
    pub fn each_row(&self, mut visit: impl FnMut(&Row) -> Result<(), Error>) -> Result<Labels, Error> {
        let (mut labels, mut current, mut start) = (Labels::default(), None::<Headings>, 0);
        // Why the rows since the last result are wrong, unless they turn out to stand above a header.
        let mut stray: Option<Error> = None;
        let mut rows = records(self.text, self.separator).peekable();
        while let Some((end, cells)) = rows.next() {
            let raw = self.text[start..end].trim_start_matches('\n');
            let line = self.lines.at(end - raw.len());
            let at_line = |cause| Error::at(line, cause);
            start = end;
            if width(&cells) == 0 || width(&cells) == 1 && is_end(&cells[0]) {
                continue;
            }
            let may_be_header = end == self.body_offset || end > self.body_offset && !cells.iter().any(is_number);
            if let Some(headings) = may_be_header.then(|| header(&cells, self.options, self.needs)).flatten() {
                headings.fault.clone().map_or(Ok(()), |fault| Err(at_line(fault)))?;
                if let Some(heading) = headings.missing.iter().find(|heading| !labels.has_seen(heading)) {
                    return Err(at_line(format!("no column has the heading {} that --column names", quoted(heading))));
                }
                (current, stray) = (Some(headings), None);
                continue;
            }
            if let Some(headings) = &current {
                let shape = self.check_shape(raw, &cells, headings).map_err(at_line);
                let row = Row { line, cells: &cells, headings, labels: &labels };
                let is_named = row.get(Field::Characteristic).is_some();
                let is_result = shape.is_ok() && is_named && self.needs.iter().any(|&field| row.get(field).is_some());
                let filled_count = cells.iter().filter_map(filled).count();
                let label =
                    (!is_result || filled_count == 2).then(|| labels::first_label(&cells, self.options)).flatten();
                // Under two columns, `Serial,S2` has the shape of a result. `Serial,OK` is the check of a marking.
                let verdict = || cells.iter().find_map(words::verdict);
                let is_of_the_part = match label {
                    Some(Field::Part | Field::PartNumber | Field::Unit) => verdict().is_none(),
                    Some(Field::Verdict) => verdict() == Some(words::Verdict::Fail),
                    _ => false,
                };
                let (is_label, is_title) =
                    (label.is_some() && !is_result || is_of_the_part, !is_result && filled_count == 1);
                if is_title && shape.is_ok() && is_named {
                    // A section's title cannot be told from a characteristic that has no result.
                    visit(&row)?;
                } else if is_title && !is_label {
                    stray.get_or_insert(shape.err().unwrap_or_else(|| row.error("the row names no characteristic")));
                } else if !is_label {
                    stray.take().map_or(shape, Err)?;
                    row.check_columns()?;
                    visit(&row)?;
                    labels.a_row_follows();
                    continue;
                }
            }
            let below = rows.next_if(|(_, below)| {
                labels::is_row_of_labels(&cells, self.options)
                    && width(below) > 0
                    && labels::first_label(below, self.options).is_none()
                    && header(below, self.options, self.needs).is_none()
            });
            if let Some((end, below)) = below {
                start = end;
                for (at, value) in below.iter().enumerate().filter_map(|(at, value)| Some((at, filled(value)?))) {
                    labels.set(line, cells.get(at).unwrap_or_default().trim(), value, self.options).map_err(at_line)?;
                }
            } else {
                labels.read(line, &cells, self.options).map_err(at_line)?;
            }
            if current.is_some() && labels.is_waiting_for_a_table() {
                let fix = "put it above a header, or give --ignore LABEL";
                stray.get_or_insert(at_line(format!("this label may be for the rows above it or below it; {fix}")));
            }
        }
        stray.map_or(Ok(labels), Err)
    }

    /// Refuses a row whose cells may have slipped into the wrong columns, or have swallowed other rows.
    fn check_shape(&self, raw: &str, cells: &StringRecord, headings: &Headings) -> Result<(), String> {
        let header_width = width(&headings.cells);
        let is_row = |line: &str| line.matches(char::from(self.separator)).count() + 1 >= header_width;
        let swallowed = |cell: &str| {
            cell.contains('\n') && (raw.matches('"').count() % 2 == 1 || cell.split('\n').skip(1).any(is_row))
        };
        if cells.iter().any(swallowed) {
            return Err("a quotation mark opens here and does not close before the next row".into());
        }
        let digits = |at: usize| cells.get(at).is_some_and(|cell| cell.trim().parse::<i128>().is_ok());
        let mut numbers = NUMBERS.iter().filter_map(|&field| headings.column(field));
        let is_long = width(cells) > header_width;
        let is_padded = cells.len() > headings.cells.len();
        // A number that a decimal comma has split spills into the next column, where it may pass for a note.
        let spills = |at: usize| digits(at + 1) && headings.field_at(at + 1) == Some(Field::Remark);
        if self.separator == b','
            && numbers.any(|at| digits(at) && (spills(at) || (is_long || is_padded) && digits(at + 1)))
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
