//! Empty cells of an operation, a revision, a heat or the like, below a filled one.
//!
//! A spreadsheet saves a merged cell in the first of its rows only. A value that states none of these meets any plan, so
//! to take such a cell for empty could release a part on a value from another operation, or keep it
//! from its heat's recall.

use csv::StringRecord;
use foldhash::{HashMap, HashSet};

use super::fields::Field;
use super::row::Row;
use crate::kept::{self, Usual};
use crate::text::filled;
use crate::text_map::{TextNumber, TextNumbers};
use crate::{Error, Options, words};

/// The last text of a column, and the serial number of the last row that had it.
struct Above {
    text: String,
    serial: Option<String>,
}

pub(super) struct Merged {
    is_watched: fn(&Row, &str) -> bool,
    /// The lots and the like that each serial number has been given, by heading.
    given: HashSet<(TextNumber, TextNumber)>,
    texts: TextNumbers,
    /// By heading, since a second page repeats its header.
    above: HashMap<String, Above>,
}

impl Merged {
    pub fn of_results() -> Self {
        Self {
            is_watched: |_, name| kept::decides(name),
            given: HashSet::default(),
            texts: TextNumbers::default(),
            above: HashMap::default(),
        }
    }

    /// A plan has one part number and one revision, whichever row gives them. So it has each heat or the like, unless its rows
    /// name their pieces.
    pub fn of_a_plan() -> Self {
        let is_watched = |row: &Row, name: &str| {
            name == kept::OPERATION || kept::RECALLED.contains(&name) && row.headings.has(Field::Part)
        };
        Self { is_watched, given: HashSet::default(), texts: TextNumbers::default(), above: HashMap::default() }
    }

    /// Takes the next row, and returns its cells if any is to be read otherwise. Only a row that `decides` anything, or
    /// whose part a recall might miss, is refused.
    pub fn fill(&mut self, row: &Row, decides: bool, options: &Options) -> Result<Option<StringRecord>, Error> {
        let columns = Vec::from_iter(columns(row).filter(|(_, (name, _))| (self.is_watched)(row, name)));
        let heading = |at: usize| &row.headings.headings[at].name;
        let own = |at: usize| row.cells.get(at).and_then(filled).filter(|text| !words::is_ditto(text));
        self.above.retain(|name, _| columns.iter().any(|&(at, _)| heading(at) == name));
        let serial = if columns.is_empty() { None } else { row.serial(options)? };
        let (serial, mut changes) = (serial.as_deref(), Vec::new());
        for &(at, usual) in &columns {
            let is_recalled = kept::RECALLED.contains(&usual.0);
            let piece =
                serial.filter(|_| is_recalled).map(|serial| (self.texts.of(heading(at)), self.texts.of(serial)));
            let text = own(at);
            self.given.extend(text.and(piece));
            match (text, self.above.get_mut(heading(at))) {
                (Some(text), _) if words::is_nothing(text) => drop(self.above.remove(heading(at))),
                (Some(text), Some(above)) if above.text == text && above.serial.as_deref() == serial => {}
                (Some(text), _) => {
                    let above = Above { text: text.to_owned(), serial: serial.map(Into::into) };
                    self.above.insert(heading(at).clone(), above);
                }
                (None, None) => {}
                (None, Some(above)) => {
                    let stated = columns.iter().filter(|it| own(it.0).is_some_and(|text| !words::is_nothing(text)));
                    let is_as_good = |other: Usual| other.0 == usual.0 && other.1 <= usual.1;
                    let is_stated = match is_recalled {
                        true => row.labels.kept().any(|it| it.usual == Some(usual) && *it.text == *above.text),
                        false => stated.map(|it| it.1).chain(labels(row)).any(is_as_good),
                    };
                    let is_empty = row.cells.get(at).and_then(filled).is_none();
                    // One piece has one part number and one revision. With no serial, part numbers name the pieces.
                    let is_of_its_piece = usual.0 != kept::OPERATION
                        && above.serial.as_deref() == serial
                        && (serial.is_some() || !row.headings.has(Field::PartNumber));
                    let is_merged = match options.blank_field(row.headings.title(at), &above.text) {
                        _ if is_stated => false,
                        // A recall finds the piece by its other rows.
                        _ if is_empty
                            && (is_recalled && is_of_its_piece || piece.is_some_and(|it| self.given.contains(&it))) =>
                        {
                            false
                        }
                        _ if is_of_its_piece => true,
                        Err(cause) if decides || piece.is_some() => return Err(row.error(cause)),
                        answer => answer.unwrap_or(false),
                    };
                    if is_merged {
                        above.serial = serial.map(Into::into);
                    }
                    changes.push((at, if is_merged { above.text.clone() } else { String::new() }));
                }
            }
        }
        let cell = |at| changes.iter().find(|it| it.0 == at).map(|it| &*it.1).or(row.cells.get(at)).unwrap_or_default();
        Ok((!changes.is_empty()).then(|| (0..row.cells.len().max(row.headings.cells.len())).map(cell).collect()))
    }
}

const PART_NUMBER: Usual = (kept::PART_NUMBER, 0);

fn columns<'a>(row: &Row<'a>) -> impl Iterator<Item = (usize, Usual)> + use<'a> {
    let numbers = row.headings.columns(Field::PartNumber).iter().map(|&at| (at, PART_NUMBER));
    numbers.chain(row.headings.kept.iter().filter_map(|&(at, _, usual)| Some((at, usual?))))
}

/// What the labels above the row state.
fn labels<'a>(row: &Row<'a>) -> impl Iterator<Item = Usual> + use<'a> {
    let stated = row.labels.kept().filter(|it| !words::is_nothing(&it.text)).filter_map(|it| it.usual);
    stated.chain(row.labels.get(Field::PartNumber).map(|_| PART_NUMBER))
}
