//! One row of a table, with the headings and labels that are in force there.

use std::borrow::Cow;
use std::fmt::Display;

use csv::StringRecord;

use super::fields::{Field, Heading};
use super::headings::Headings;
use super::labels::Labels;
use super::verdicts;
use crate::remembered::remembered;
use crate::report::{or_ignore, quoted};
use crate::text::filled;
use crate::words::{self, Verdict};
use crate::{Error, Options, asides, callout, kept, parts, sheet};

/// The headings and labels that may name a piece or its design.
const NAMING: &str = "part partnb piece pieceno piecenr piecenumber pieceid";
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
        let title = self.headings.column(field).map_or("LABEL", |at| self.headings.title(at));
        self.error(format_args!("{cause}; {}", or_ignore(title)))
    }

    /// The field's first filled cell.
    pub fn get(&self, field: Field) -> Option<&'a str> {
        self.cells_of(field).flatten().next()
    }

    /// The cell in each column of the field, or `None` where it is empty.
    pub fn cells_of(&self, field: Field) -> impl Iterator<Item = Option<&'a str>> + use<'a> {
        let cells = self.cells;
        self.headings.columns(field).iter().map(move |&at| filled(cells.get(at)?))
    }

    /// As `get`, for fields where a dash or `N/A` says that there is none.
    pub fn stated(&self, field: Field) -> Option<&'a str> {
        self.all(field).next().map(|(_, text)| text)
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

    /// The serial number. Where `--column` names several columns or labels, it is made of them all.
    pub fn serial(&self, options: &Options) -> Result<Option<Cow<'a, str>>, Error> {
        if !parts::is_joined(options) {
            return Ok(self.of_part(Field::Part)?.map(Cow::from));
        }
        if let Some(above) = self.labels.get(Field::Part) {
            let above = quoted(above);
            return Err(self.error(format_args!("a label above says that the part is {above}; give --ignore LABEL")));
        }
        let pieces = options.given(Field::Part).map(|title| {
            let name = Heading::of(title).name;
            let cell = self.all(Field::Part).find(|&(at, _)| self.headings.headings[at].name == name);
            let label = || self.labels.pieces.iter().find(|(label, _)| Heading::of(label).name == name);
            (title, cell.map(|(_, text)| text).or_else(|| label().map(|(_, text)| &**text)))
        });
        parts::joined(pieces).map(|name| Some(name.into())).map_err(|cause| self.error(cause))
    }

    /// A name of the part, on which its cell and a label above the table must agree.
    pub fn of_part(&self, field: Field) -> Result<Option<&'a str>, Error> {
        match (self.stated(field), self.labels.get(field)) {
            (Some(own), Some(above)) if own != above => {
                let (own, above) = (quoted(own), quoted(above));
                Err(self
                    .error(format_args!("the row is about {own}, but a label above says {above}; give --ignore LABEL")))
            }
            (own, above) => Ok(own.or(above)),
        }
    }

    /// A label or column such as `Part` or `partnb` may name the piece or its design, and another one than `name`.
    ///
    /// Calypso also counts its runs in `partnb`. Such a count is returned, for a warning.
    pub fn check_named_as(&self, name: &str) -> Result<Option<&'a str>, Error> {
        let labels = self.labels.pieces.iter().map(|(label, text)| (&**label, &**text, "a label above"));
        let cells = self.all(Field::Piece).map(|(at, text)| (self.headings.cells[at].trim(), text, "the row"));
        let may_name = |title: &str| remembered!(title, bool, words::listed(NAMING, &Heading::of(title).name));
        let is_other = |(title, text, _): &(&str, &str, _)| may_name(title) && parts::is_other_name(name, text);
        let mut count = None;
        for (title, text, place) in labels.chain(cells).filter(is_other) {
            match &*Heading::of(title).name {
                "partnb" if text.len() <= 3 && !text.starts_with('0') && text.parse::<u16>().is_ok() => {
                    count = Some(text)
                }
                _ => {
                    let fix = format!(
                        "if it is the serial number, give --column part={}; {}",
                        quoted(title),
                        or_ignore(title)
                    );
                    return Err(self.error(format_args!(
                        "{place} says {}, but --part is {}; {fix}",
                        quoted(text),
                        quoted(name)
                    )));
                }
            }
        }
        Ok(count)
    }

    /// Each axis has limits of its own, so it is a characteristic of its own. PC-DMIS writes `M` for no axis.
    pub fn characteristic(&self) -> Result<String, Error> {
        let name = self.get(Field::Characteristic).ok_or_else(|| self.error("the row names no characteristic"))?;
        let is_total =
            |text: &str| remembered!(text, bool, words::listed(TOTALS, &text.to_lowercase().replace([' ', ':'], "")));
        let has_limits = || {
            [Field::Nominal, Field::Lower, Field::Upper, Field::Requirement]
                .iter()
                .any(|&field| self.stated(field).is_some())
        };
        if is_total(name) && !has_limits() || self.get(Field::Part).is_some_and(is_total) {
            return Err(self.error("this looks like a row of totals; remove it"));
        }
        let axes = self.all(Field::Axis).map(|(_, axis)| axis).filter(|&axis| axis != "M");
        Ok(axes.fold(name.to_owned(), |name, axis| name + "." + axis))
    }

    pub fn feature(&self) -> Option<String> {
        sheet::joined(self.all(Field::Feature).map(|(_, feature)| Some(feature)))
    }

    /// The heading of its `No.`
    pub fn numbering(&self) -> Option<String> {
        let (at, _) = self.all(Field::Other).find(|(at, _)| self.headings.headings[*at].name == "no")?;
        Some(self.headings.title(at).to_owned())
    }

    /// The row's unit, on which all that state one must agree. A label is only the default.
    pub fn unit(&self, others: [Option<&'a str>; 2], options: &Options) -> Result<Option<&'a str>, Error> {
        let unit = words::one_unit([self.stated(Field::Unit), self.headings.unit].into_iter().chain(others));
        let names = [Field::Characteristic, Field::Description, Field::Requirement, Field::Feature, Field::Detail];
        let names = names.into_iter().flat_map(|field| self.all(field)).map(|it| it.1);
        let unit = callout::unit_with_names(unit.map_err(|cause| self.two_units(&cause))?, names, options);
        Ok(unit.map_err(|cause| self.error(cause))?.or(self.labels.get(Field::Unit)))
    }

    pub fn two_units(&self, cause: &str) -> Error {
        self.error(format_args!("the row has {cause}; write its values and its limits in one unit"))
    }

    /// What a plan's column `Required` says.
    pub fn is_required(&self) -> Result<Option<bool>, Error> {
        let answer = |word| verdicts::yes_or_no(word).or(matches!(word, "x" | "X").then_some(true));
        let refuse = |word| self.error_in(Field::Required, format_args!("required is {}, not yes or no", quoted(word)));
        self.get(Field::Required).map(|word| answer(word).ok_or_else(|| refuse(word))).transpose()
    }

    /// The worst of all the row's verdicts.
    pub fn verdict(&self) -> Result<Option<Verdict>, Error> {
        let mut worst = None;
        for field in verdicts::FIELDS {
            for (at, text) in self.all(field) {
                let refuse = |cause| self.error(format_args!("{cause}; {}", or_ignore(self.headings.title(at))));
                worst = words::worse(worst, verdicts::read(field, text).map_err(refuse)?);
            }
        }
        Ok(worst)
    }

    /// Refuses anything in a column that is not understood.
    pub fn check_columns(&self) -> Result<(), Error> {
        for (at, text) in self.all(Field::Other) {
            self.headings.headings[at]
                .check_harmless(self.headings.title(at), text)
                .map_err(|cause| self.error(cause))?;
        }
        let worded = [Field::Requirement, Field::ToleranceText, Field::Description, Field::Characteristic];
        for (field, (at, text)) in worded.into_iter().flat_map(|field| self.all(field).map(move |it| (field, it))) {
            if kept::is_an_error(text) {
                let refuse = |cause| self.error(format_args!("{cause}; {}", or_ignore(self.headings.title(at))));
                kept::check_unspoilt(field.name(), text).map_err(refuse)?;
            }
        }
        let copied = [Field::Part, Field::PartNumber, Field::Characteristic, Field::Requirement];
        if let Some((_, text)) = copied.into_iter().flat_map(|it| self.all(it)).find(|it| words::is_ditto(it.1)) {
            return Err(self.error(format_args!("{} stands for another cell; write it out", quoted(text))));
        }
        let names =
            [Field::Detail, Field::Piece, Field::By, Field::Unit, Field::Sample, Field::Axis, Field::ToleranceText];
        if let Some((at, text)) = names.into_iter().flat_map(|it| self.all(it)).find(|it| asides::is_a_fail(it.1)) {
            let title = self.headings.title(at);
            let fix = format!("if it is one, give --column verdict={}; {}", quoted(title), or_ignore(title));
            return Err(self.error(format_args!("{} looks like a verdict; {fix}", quoted(text))));
        }
        for (at, text) in [Field::Gauge, Field::By, Field::Sample].into_iter().flat_map(|field| self.all(field)) {
            asides::check_name(self.headings.title(at), text).map_err(|cause| self.error(cause))?;
        }
        for (at, text) in self.all(Field::Piece) {
            asides::check_lot(self.headings.title(at), text).map_err(|cause| self.error(cause))?;
        }
        let is_unread = |&at: &usize| {
            let text = self.cells.get(at).and_then(filled).filter(|text| !words::is_nothing(text));
            // Data frames write their row numbers first, under no heading.
            let is_row_number =
                |text: &str| at == 0 && self.headings.cells[0].is_empty() && text.parse::<u32>().is_ok();
            self.headings.field_at(at).is_none() && text.is_some_and(|text| !is_row_number(text))
        };
        let unread = Vec::from_iter((0..self.headings.cells.len()).filter(is_unread).take(8));
        if let Some((at, field)) = unread.iter().find_map(|&at| Some((at, self.headings.displaced_from(at)?))) {
            let (title, name) = (self.headings.title(at), field.name());
            let too = field.may_be_given_twice().then(|| format!("give --column {name}={} too; ", quoted(title)));
            let cause = format!("{} is not read, since --column names another as the {name}", quoted(title));
            return Err(self.error(format_args!("{cause}; {}{}", too.unwrap_or_default(), or_ignore(title))));
        }
        let unread = Vec::from_iter(unread.into_iter().map(|at| self.headings.title(at)));
        let mut spoilt = unread.iter().filter(|title| kept::is_an_error(title));
        spoilt.try_for_each(|title| kept::check_unspoilt("heading", title)).map_err(|cause| self.error(cause))?;
        let Some(first) = unread.first() else { return Ok(()) };
        let (titles, first) = (unread.iter().map(|title| quoted(title)).collect::<Vec<_>>().join(", "), quoted(first));
        Err(self.error(format_args!(
            "a column that is not known could bear on the results: {titles}; \
             say what it holds with --column FIELD={first}, or that it does not matter with --ignore {first}"
        )))
    }
}
