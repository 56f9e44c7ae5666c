//! Which column of a table holds what.

use csv::StringRecord;

use super::belonging;
use super::fields::Field::{self, *};
use super::fields::{FIELDS, Heading, NUMBERS, REQUIRING, TOLERANCES};
use crate::kept::Usual;
use crate::report::quoted;
use crate::text::filled;
use crate::{Column, Options, words};

pub(super) struct Headings {
    pub cells: StringRecord,
    pub headings: Vec<Heading>,
    titles: Vec<String>,
    /// Each column's field. A column with none refuses the file as soon as it holds anything.
    fields: Vec<Option<Field>>,
    /// Each field's columns.
    columns: Vec<Vec<usize>>,
    /// For each column of values, its place among a row's readings, from 1.
    pub places: Vec<usize>,
    /// The fields that `--column` names.
    given: Vec<Field>,
    /// The columns whose text is kept, each with its field and any usual name.
    pub kept: Vec<(usize, Field, Option<Usual>)>,
    /// The unit that the headings of the number columns give.
    pub unit: Option<&'static str>,
    /// The headings that `--column` names and no column has. Each must be a label above.
    pub missing: Vec<String>,
    /// Why these headings cannot be read, if they are a header.
    pub fault: Option<String>,
}

impl Headings {
    pub fn of(cells: &StringRecord, options: &Options) -> Self {
        let title = |(at, cell): (usize, _)| filled(cell).map_or_else(|| format!("column {}", at + 1), str::to_owned);
        let mut this = Self {
            titles: cells.iter().enumerate().map(title).collect(),
            cells: cells.clone(),
            headings: cells.iter().map(Heading::of).collect(),
            fields: vec![None; cells.len()],
            columns: vec![Vec::new(); FIELDS.len()],
            given: options.columns.iter().map(|column| column.field).collect(),
            places: Vec::new(),
            kept: Vec::new(),
            unit: None,
            missing: Vec::new(),
            fault: None,
        };
        let mut given = Vec::from_iter(options.columns.iter().filter(|column| !column.heading.is_empty()));
        given.sort_by_key(|column| matches!(column.field, Feature | Axis));
        for Column { field, heading, .. } in given {
            let Heading { name, unit } = Heading::of(heading);
            let is_it = |own: &Heading| own.name == name && (unit.is_none() || own.unit == unit);
            if this.take(*field, this.free(is_it)) {
                continue;
            }
            // A column that is named as a limit may tell features apart as well.
            let limits = REQUIRING.into_iter().chain([ToleranceText]).flat_map(|it| this.columns(it)).copied();
            match Vec::from_iter(limits.filter(|&at| is_it(&this.headings[at])))[..] {
                [at] if matches!(field, Feature | Axis) => this.columns[*field as usize].push(at),
                _ => this.missing.push(heading.clone()),
            }
        }
        let ignored = (0..cells.len()).filter(|&at| this.fields[at].is_none() && options.ignores(this.title(at)));
        this.take(Ignored, ignored.collect());
        for (field, ..) in FIELDS {
            this.find(field, options);
        }
        this.keep_own_meanings();
        this.read_min_and_max_as_limits();
        this.place_readings();
        let kept = |(at, field): (usize, &Option<Field>)| {
            Some((at, (*field)?, belonging::kept_as(&this.headings[at], (*field)?, options)?))
        };
        this.kept = this.fields.iter().enumerate().filter_map(kept).collect();
        if let Err(cause) = this.find_unit() {
            this.fault = Some(format!("the columns are in {cause}"));
        }
        this
    }

    fn free(&self, matches: impl Fn(&Heading) -> bool) -> Vec<usize> {
        (0..self.fields.len()).filter(|&at| self.fields[at].is_none() && matches(&self.headings[at])).collect()
    }

    /// Gives the field its best columns. Those that `--column FIELD=` has turned down are not read at all. Those that
    /// `--column` has displaced are left to another field, or else refuse the file.
    fn find(&mut self, field: Field, options: &Options) {
        let is_declined = options
            .columns
            .iter()
            .filter(|column| column.heading.is_empty())
            .any(|column| column.field == field || (column.field, field) == (Tolerance, ToleranceText));
        let mut free = self.free(|heading| heading.rank(field).is_some());
        if field == Other {
            free.retain(|&at| !self.is_the_answer_no(at));
        }
        if matches!(field, Gauge | At) {
            free.sort_by_key(|&at| self.headings[at].rank(field));
        }
        if is_declined {
            self.take(Ignored, free);
        } else if field.has_many_columns() {
            self.take(field, free);
        } else if !self.given.contains(&field) {
            let best = free.iter().filter_map(|&at| self.headings[at].rank(field)).min();
            self.take(field, free.into_iter().filter(|&at| self.headings[at].rank(field) == best).collect());
        }
    }

    /// A column that `--column` makes tell features apart is still a limit, a remark or a gauge.
    fn keep_own_meanings(&mut self) {
        let given = [Feature, Axis].into_iter().filter(|field| self.given.contains(field));
        let naming = Vec::from_iter(given.flat_map(|field| self.columns(field)).copied());
        for field in REQUIRING.into_iter().chain([ToleranceText, Requirement, Remark, Gauge]) {
            if field.has_many_columns() || !self.has(field) && !self.given.contains(&field) {
                let is_only_a_name = |at: usize| matches!(self.fields[at], Some(Feature | Axis));
                let own = naming.iter().filter(|&&at| is_only_a_name(at) && self.headings[at].rank(field).is_some());
                self.columns[field as usize].extend(own);
            }
        }
    }

    /// A bare `No` after `OK`, or beside `Yes`, heads ticks, and no numbers of rows.
    pub fn is_the_answer_no(&self, at: usize) -> bool {
        let is_yes = |it: &Heading| it.name == "yes" || it.rank(Conforms).is_some();
        self.cells[at].trim().trim_end_matches(['?', ':']).eq_ignore_ascii_case("no")
            && (self.headings[..at].last().is_some_and(is_yes)
                || self.headings.get(at + 1).is_some_and(|it| it.name == "yes"))
    }

    fn take(&mut self, field: Field, columns: Vec<usize>) -> bool {
        columns.iter().for_each(|&at| self.fields[at] = Some(field));
        self.columns[field as usize].extend(&columns);
        let is_given = self.given.contains(&field);
        let rivals = match field {
            Part if is_given => columns.clone(),
            _ if field.has_many_columns() || field.may_be_given_twice() && is_given => Vec::new(),
            Value => columns.iter().copied().filter(|&at| self.headings[at].reading().is_none()).collect(),
            _ => self.columns(field).to_vec(),
        };
        if let [first, second, ..] = rivals[..] {
            let (first, second, name) = (quoted(&self.cells[first]), quoted(&self.cells[second]), field.name());
            let fix = match field {
                Value => "give --column value=HEADING for each that is a reading, and --ignore any other".to_owned(),
                _ if is_given => format!("a row has one {name}, so give --column {name}= only once, for one column"),
                _ => format!("give --column {name}=HEADING, and --ignore the other"),
            };
            self.fault = Some(format!("both {first} and {second} could be the {name}; {fix}"));
        }
        !columns.is_empty()
    }

    /// The field that this column would have had, if `--column` had not given it another.
    pub fn displaced_from(&self, column: usize) -> Option<Field> {
        self.given.iter().copied().find(|&field| self.headings[column].rank(field).is_some())
    }

    /// A reading's number says which sample it is, wherever its column stands. Headings with no numbers of their own go by
    /// their order.
    fn place_readings(&mut self) {
        let number = |at: usize| self.headings[at].reading().map_or(1, |(_, number)| usize::from(number));
        let mut numbered = Vec::from_iter(self.columns(Value).iter().map(|&at| (number(at), at)));
        numbered.sort_unstable();
        if numbered.windows(2).any(|pair| pair[0].0 == pair[1].0) || numbered.first().is_some_and(|it| it.0 == 0) {
            numbered.sort_unstable_by_key(|it| it.1);
            (1..).zip(&mut numbered).for_each(|(place, it)| it.0 = place);
        }
        (self.places, self.columns[Value as usize]) = numbered.into_iter().unzip();
    }

    /// With no other limits, and nothing that was found, a bare `Min` and `Max` are a plan's limits.
    fn read_min_and_max_as_limits(&mut self) {
        let rivals = [ToleranceText, Lower, Upper, Value, Verdict, Conforms];
        if TOLERANCES.into_iter().chain(rivals).any(|field| self.has(field)) {
            return;
        }
        for (extreme, limit) in [(Min, Lower), (Max, Upper)] {
            if self.doubt_of(extreme).is_some() && !self.given.contains(&limit) {
                let columns = std::mem::take(&mut self.columns[extreme as usize]);
                self.take(limit, columns);
            }
        }
    }

    /// Why the column of `Min` or `Max` may as well hold limits, if its heading is bare.
    pub fn doubt_of(&self, extreme: Field) -> Option<String> {
        let is_bare = |&at: &usize| self.headings[at].rank(extreme) == Some(1) && !self.given.contains(&extreme);
        let title = quoted(self.cells[self.column(extreme).filter(is_bare)?].trim());
        let (limit, extreme) = (if extreme == Min { Lower } else { Upper }.name(), extreme.name());
        Some(format!(
            "{title} may be a limit or a measured value; give --column {limit}={title} or --column {extreme}={title}"
        ))
    }

    pub fn fields_are_known(&self) -> bool {
        self.cells.iter().zip(&self.fields).all(|(cell, field)| field.is_some() || filled(cell).is_none())
    }

    /// Whether these cells can be nothing but a header.
    pub fn is_beyond_doubt(&self) -> bool {
        self.fields_are_known() && self.cells.iter().all(|cell| words::verdict(cell).is_none())
    }

    fn find_unit(&mut self) -> Result<(), String> {
        let own = NUMBERS.iter().filter(|&&field| !(TOLERANCES.contains(&field) && self.is_percent(field)));
        let columns = own.chain(&[ToleranceText]).flat_map(|&field| self.columns(field));
        self.unit = words::one_unit(columns.map(|&at| self.headings[at].unit))?;
        // Sizes in millimetres or inches often have their tolerances in a smaller unit.
        let is_bare = |field| self.has(field) && self.unit_of(field).is_none();
        if let Some(unit @ ("µm" | "µin" | "thou")) = self.unit
            && is_bare(Nominal)
            && (is_bare(Value) || !self.has(Value))
        {
            return Err(format!("{unit}, but perhaps not the nominal; write its unit in its heading too"));
        }
        // Limits in percent beside a plain value are shares of something, and no limits of that value.
        let is_plain = |field| self.has(field) && !self.is_percent(field);
        if self.unit == Some("%") && (is_plain(Value) || is_plain(Nominal) && !self.has(Value)) {
            return Err("percent and in another unit; a share of the nominal needs --column plus-tolerance=HEADING \
                        and --column minus-tolerance=HEADING"
                .into());
        }
        Ok(())
    }

    pub fn unit_of(&self, field: Field) -> Option<&'static str> {
        self.columns(field).iter().find_map(|&at| self.headings[at].unit)
    }

    pub fn is_percent(&self, field: Field) -> bool {
        self.unit_of(field) == Some("%")
    }

    pub fn has(&self, field: Field) -> bool {
        self.column(field).is_some()
    }

    pub fn column(&self, field: Field) -> Option<usize> {
        self.columns(field).first().copied()
    }

    pub fn columns(&self, field: Field) -> &[usize] {
        &self.columns[field as usize]
    }

    pub fn field_at(&self, column: usize) -> Option<Field> {
        *self.fields.get(column)?
    }

    /// What `--ignore` calls the column.
    pub fn title(&self, column: usize) -> &str {
        &self.titles[column]
    }
}
