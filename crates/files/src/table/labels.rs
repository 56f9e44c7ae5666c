//! The rows outside a table: titles, and labels with values, such as `Serial Number: SN-2`.

use csv::StringRecord;

use super::fields::Field::{self, *};
use super::fields::Heading;
use super::verdicts;
use crate::report::{or_ignore, quoted};
use crate::text::filled;
use crate::words::{self, Verdict::Fail};
use crate::{Options, number};

/// The fields that a label can give, in the order in which a heading is tried as each.
const LABELS: [Field; 11] = [Part, PartNumber, Unit, Gauge, By, At, Verdict, Conforms, Failed, Remark, Piece];
/// A label with one of these words is about the report or the shop, and not about what was found.
const HARMLESS: &str = "report inspection export exported generated created printed prepared approved reviewed signed \
    signature date time page sheet form title file filename source version software program routine plan project \
    customer supplier company organization department plant site line station shift machine cmm probe temperature \
    humidity material description name drawing order po fair fai author user contact address phone stats sep period \
    quantity qty operation";
/// Unless its label is understood, text with one of these words may bear on the results.
const BEARING: &str = "tol tolerance tolerances limit limits unit units inch inches mm µm um microns thou metric \
    imperial scale offset deviation deviations result status verdict disposition";
const MAX_PIECE_LABELS: usize = 100;
const SERIAL_WORDS: &str = "serial sn ser";

/// What the labels so far say of the rows below them.
#[derive(Default, Clone)]
pub(super) struct Labels {
    values: Vec<(Field, String)>,
    /// The labels that name a piece, such as its lot, with their values.
    pub pieces: Vec<(String, String)>,
    /// The fields that were given since the last row of results.
    fresh: Vec<Field>,
    /// The labels that `--column` names, as they have come.
    named: Vec<String>,
    /// The lines that give the part a fail.
    pub fails: Vec<usize>,
    pub remarks: Vec<(usize, String)>,
}

fn field_of(label: &str, options: &Options) -> Option<Field> {
    if options.ignores(label) {
        return Some(Other);
    }
    let heading = Heading::of(label);
    let given = options.columns.iter().find(|column| Heading::of(&column.heading).name == heading.name);
    // A bare `Part` above a table is the name of a design more often than that of a piece.
    let is_own = |&field: &Field| {
        heading.rank(field).is_some() && (field != Part && field != PartNumber || heading.name != "part")
    };
    let field = given.map(|column| column.field).filter(|field| LABELS.contains(field) && !heading.name.is_empty());
    let field = field.or_else(|| LABELS.into_iter().chain([Other]).find(is_own))?;
    let is_declined = options.columns.iter().any(|column| column.field == field && column.heading.is_empty());
    Some(if is_declined { Other } else { field })
}

/// Splits `Serial: SN-2` in one cell. A colon between digits is that of a time.
fn split(cell: &str) -> Option<(&str, Option<&str>)> {
    let (label, value) = cell.split_once([':', '='])?;
    let is_time = label.ends_with(|c: char| c.is_ascii_digit()) && value.starts_with(|c: char| c.is_ascii_digit());
    (!is_time).then(|| (label.trim(), filled(value)))
}

fn is_harmless(label: &str) -> bool {
    words::split(label).iter().any(|word| words::listed(HARMLESS, word))
}

/// The field of the label that the row starts with.
pub(super) fn first_label(cells: &StringRecord, options: &Options) -> Option<Field> {
    let first = cells.iter().find_map(filled).unwrap_or_default();
    field_of(split(first).map_or(first, |(label, _)| label), options)
}

/// Whether the row is several labels, whose values stand in the row below.
pub(super) fn is_row_of_labels(cells: &StringRecord, options: &Options) -> bool {
    let mut labels = cells.iter().filter_map(filled);
    labels.clone().count() > 1
        && labels.clone().any(|cell| field_of(cell, options).is_some_and(|field| field != Other))
        && labels.all(|cell| {
            !cell.contains(':')
                && words::verdict(cell).is_none()
                && (field_of(cell, options).is_some() || is_harmless(cell))
        })
}

impl Labels {
    pub fn get(&self, field: Field) -> Option<&str> {
        self.values.iter().find(|entry| entry.0 == field).map(|entry| entry.1.as_str())
    }

    pub fn has_seen(&self, label: &str) -> bool {
        self.named.contains(&Heading::of(label).name)
    }

    /// Whether a label that changes the meaning of rows has come since the last row.
    pub fn is_waiting_for_a_table(&self) -> bool {
        self.fresh.iter().any(|field| matches!(field, Part | PartNumber | Unit))
    }

    pub fn a_row_follows(&mut self) {
        self.fresh.clear();
    }

    /// Reads a row as labels and values in turn.
    pub fn read(&mut self, line: usize, cells: &StringRecord, options: &Options) -> Result<(), String> {
        let mut cells = cells.iter().filter_map(filled).peekable();
        while let Some(cell) = cells.next() {
            let (label, value) = split(cell).unwrap_or((cell, None));
            let is_label = |next: &str| split(next).is_some_and(|(label, _)| field_of(label, options).is_some());
            let is_value = |next: &&str| {
                !is_label(next)
                    && field_of(next, options).is_none_or(|field| matches!(field, Conforms | Failed | Other))
            };
            match value.or_else(|| cells.next_if(is_value)) {
                Some(value) => self.set(line, label, value, options)?,
                None if field_of(label, options).is_some() && words::verdict(label).is_none() => {}
                None => self.free_text(line, label, label)?,
            }
        }
        Ok(())
    }

    pub fn set(&mut self, line: usize, label: &str, value: &str, options: &Options) -> Result<(), String> {
        let name = Heading::of(label).name;
        if options.columns.iter().any(|column| Heading::of(&column.heading).name == name) && !self.has_seen(label) {
            self.named.push(name);
        }
        match field_of(label, options) {
            Some(Other) => {}
            Some(_) if words::is_nothing(value) => {}
            Some(field @ (Verdict | Conforms | Failed)) => {
                let verdict = verdicts::read(field, value).map_err(|cause| format!("{cause}; {}", or_ignore(label)))?;
                self.fails.extend((verdict == Some(Fail)).then_some(line));
            }
            Some(Remark) => self.remarks.push((line, value.to_owned())),
            Some(Piece) if self.pieces.len() > MAX_PIECE_LABELS => return Err("there are too many labels".into()),
            Some(Piece) => {
                self.pieces.retain(|entry| entry.0 != label);
                self.pieces.push((label.to_owned(), value.to_owned()));
            }
            Some(field) if self.get(field) == Some(value) => {}
            Some(field @ (Part | PartNumber | Unit)) if self.fresh.contains(&field) => {
                return Err(format!("a second {} is given for the same rows; {}", field.name(), or_ignore(label)));
            }
            // `Date` comes before `Time`, and says more.
            Some(field) if self.fresh.contains(&field) => {}
            Some(field) => {
                self.values.retain(|entry| entry.0 != field);
                self.values.push((field, value.to_owned()));
                self.fresh.push(field);
            }
            None if is_harmless(label) => {
                self.free_text(line, label, &format!("{label} {value}"))?;
            }
            None => {
                let fix = "if it is the serial number or another field, give --column FIELD=LABEL";
                return Err(format!("the label {} is not known; {fix}; {}", quoted(label), or_ignore(label)));
            }
        }
        Ok(())
    }

    fn free_text(&mut self, line: usize, label: &str, text: &str) -> Result<(), String> {
        let words = words::split(&text.to_lowercase().replace("s/n", "sn"));
        let names_a_serial = |word: &str| words::listed(SERIAL_WORDS, word.trim_end_matches(char::is_numeric));
        // Results with another separator, or with none, look like one cell of text.
        let is_decimal = |word: &&str| word.contains(['.', ',']) && number::parse(&word.replace(',', ".")).is_some();
        let decimals = text.split([' ', ';', '|', '\t']).filter(is_decimal).count();
        if decimals > usize::from(!text.contains([';', '|', '\t'])) {
            return Err(format!("{} looks like results outside a table; {}", quoted(text), or_ignore(label)));
        } else if words::tells_of_trouble(text) {
            self.remarks.push((line, text.to_owned()));
        } else if text.contains(['±']) || words.iter().any(|word| words::listed(BEARING, word) || names_a_serial(word))
        {
            let fix = "write it as a label and a value, such as Serial: or Unit:";
            return Err(format!("{} may bear on the results; {fix}; {}", quoted(text), or_ignore(label)));
        }
        Ok(())
    }
}
