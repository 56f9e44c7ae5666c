//! One row of a table, with the headings and labels that are in force there.

use std::fmt::Display;

use csv::StringRecord;

use super::fields::{Field, Heading};
use super::headings::Headings;
use super::labels::Labels;
use super::verdicts;
use crate::report::{or_ignore, quoted};
use crate::text::filled;
use crate::words::{self, PLAIN_FAILS, Verdict};
use crate::{Error, number, sheet};

const TOTALS: &str = "total totals subtotal grandtotal sum average mean";

pub(super) struct Row<'a> {
    pub line: usize,
    pub cells: &'a StringRecord,
    pub headings: &'a Headings,
    pub labels: &'a Labels,
}

impl<'a> Row<'a> {
    pub fn error(&self, cause: impl Display) -> Error {
        Error::at(self.line, cause)
    }

    /// An error that goes away if the field's column is not read.
    pub fn error_in(&self, field: Field, cause: impl Display) -> Error {
        let title = self.headings.column(field).map(|at| self.headings.title(at)).unwrap_or_default();
        self.error(format_args!("{cause}; {}", or_ignore(&title)))
    }

    pub fn get(&self, field: Field) -> Option<&'a str> {
        filled(self.cells.get(self.headings.column(field)?)?)
    }

    /// As `get`, for fields where a dash or `N/A` says that there is none.
    pub fn stated(&self, field: Field) -> Option<&'a str> {
        self.get(field).filter(|text| !words::is_nothing(text))
    }

    /// Each column of the field that states something, with its text.
    pub fn all(&self, field: Field) -> impl Iterator<Item = (usize, &'a str)> + use<'a> {
        let cells = self.cells;
        let texts = self.headings.columns(field).iter().filter_map(move |&at| Some((at, filled(cells.get(at)?)?)));
        texts.filter(|(_, text)| !words::is_nothing(text))
    }

    pub fn or_label(&self, field: Field) -> Option<&'a str> {
        self.stated(field).or_else(|| self.labels.get(field))
    }

    /// A name of the part, on which its cell and a label above the table must agree.
    pub fn of_part(&self, field: Field) -> Result<Option<&'a str>, Error> {
        match (self.stated(field), self.labels.get(field)) {
            (Some(own), Some(above)) if own != above => {
                let (own, above) = (quoted(own), quoted(above));
                Err(self
                    .error(format_args!("the row is about {own}, but a label above says {above}; give --ignore LABEL")))
            }
            (Some(text), _) | (_, Some(text))
                if field == Field::Part && text.contains("E+") && number::parse(&text.replace(',', ".")).is_some() =>
            {
                Err(self.error(format_args!("a spreadsheet has rounded the serial number to {}", quoted(text))))
            }
            (own, above) => Ok(own.or(above)),
        }
    }

    /// With no serial in the file, a label such as `Part: 4711` may name the piece, and another one than `--part`.
    pub fn check_named_as(&self, part: &str) -> Result<(), Error> {
        let names_another = |(label, text): &&(String, String)| {
            matches!(&*Heading::of(label).name, "part" | "piece")
                && text.contains(char::is_numeric)
                && !part.contains(text)
        };
        let Some((label, text)) = self.labels.pieces.iter().find(names_another) else { return Ok(()) };
        let fix = format!("if it is the serial number, give --column part={}; {}", quoted(label), or_ignore(label));
        Err(self.error(format_args!("a label above says {}, but --part is {}; {fix}", quoted(text), quoted(part))))
    }

    /// Each axis has limits of its own, so it is a characteristic of its own. PC-DMIS writes `M` for no axis.
    pub fn characteristic(&self) -> Result<String, Error> {
        let name = self.get(Field::Characteristic).ok_or_else(|| self.error("the row names no characteristic"))?;
        let is_total = |text: &str| words::listed(TOTALS, &text.to_lowercase().replace([' ', ':'], ""));
        let has_limits = [Field::Nominal, Field::Lower, Field::Upper, Field::Requirement]
            .iter()
            .any(|&field| self.stated(field).is_some());
        if is_total(name) && !has_limits || self.get(Field::Part).is_some_and(is_total) {
            return Err(self.error("this looks like a row of totals; remove it"));
        }
        let axes = self.all(Field::Axis).map(|(_, axis)| axis).filter(|&axis| axis != "M");
        Ok([name].into_iter().chain(axes).collect::<Vec<_>>().join("."))
    }

    pub fn feature(&self) -> Option<String> {
        sheet::joined(self.all(Field::Feature).map(|(_, feature)| Some(feature)))
    }

    /// The row's unit, on which all that state one must agree. A label is only the default.
    pub fn unit(&self, others: [Option<&'a str>; 2]) -> Result<Option<&'a str>, Error> {
        let unit = words::one_unit([self.stated(Field::Unit), self.headings.unit].into_iter().chain(others));
        Ok(unit.map_err(|cause| self.error(format_args!("the row has {cause}")))?.or(self.labels.get(Field::Unit)))
    }

    /// The worst of all the row's verdicts.
    pub fn verdict(&self) -> Result<Option<Verdict>, Error> {
        let mut worst = None;
        for field in verdicts::FIELDS {
            for (at, text) in self.all(field) {
                let refuse = |cause| self.error(format_args!("{cause}; {}", or_ignore(&self.headings.title(at))));
                worst = words::worse(worst, verdicts::read(field, text).map_err(refuse)?);
            }
        }
        Ok(worst)
    }

    /// Refuses anything in a column that is not understood.
    pub fn check_columns(&self) -> Result<(), Error> {
        let is_a_fail = |(_, text): &(usize, &str)| words::listed(PLAIN_FAILS, &text.to_lowercase());
        if let Some((at, text)) = self.all(Field::Detail).chain(self.all(Field::Piece)).find(is_a_fail) {
            let title = self.headings.title(at);
            let fix = format!("if it is one, give --column verdict={}; {}", quoted(&title), or_ignore(&title));
            return Err(self.error(format_args!("{} looks like a verdict; {fix}", quoted(text))));
        }
        let is_unread = |&at: &usize| {
            let text = self.cells.get(at).and_then(filled).filter(|text| !words::is_nothing(text));
            // Data frames write their row numbers first, under no heading.
            let is_row_number =
                |text: &str| at == 0 && self.headings.cells[0].is_empty() && text.parse::<u32>().is_ok();
            self.headings.field_at(at).is_none() && text.is_some_and(|text| !is_row_number(text))
        };
        let unread: Vec<_> =
            (0..self.headings.cells.len()).filter(is_unread).take(8).map(|at| self.headings.title(at)).collect();
        let Some(first) = unread.first() else { return Ok(()) };
        let (titles, first) = (unread.iter().map(|title| quoted(title)).collect::<Vec<_>>().join(", "), quoted(first));
        Err(self.error(format_args!(
            "a column that is not known could bear on the results: {titles}; \
             say what it holds with --column FIELD={first}, or that it does not matter with --ignore {first}"
        )))
    }
}
