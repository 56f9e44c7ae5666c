//! A row's limits: from limit columns, from a nominal and tolerances, and from the words of its requirement.

use std::cell::RefCell;
use std::collections::HashMap;
use std::collections::hash_map::Entry;

use super::fields::{Field, NUMBERS, TOLERANCES};
use super::marks::Marks;
use super::row::Row;
use super::rows::Table;
use crate::callout::{self, Callout, Stated};
use crate::number::{self, Decimal, Limits};
use crate::report::quoted;
use crate::{BlankTolerance, Error, LowerTolerance, Options};

/// How one file writes its numbers.
pub(super) struct Numbers {
    pub marks: Marks,
    /// `None` if the file does not show it.
    lower_tolerance: Option<LowerTolerance>,
    blank_tolerance: Option<BlankTolerance>,
    /// The callouts that have been read. Each part of a file repeats the same ones.
    callouts: RefCell<HashMap<(String, bool), Callout>>,
}

#[derive(Default)]
pub(super) struct Required {
    pub nominal: Option<Decimal>,
    pub limits: Limits,
    /// The unit that the requirement's words give.
    pub unit: Option<&'static str>,
    pub is_reference: bool,
    /// Its words name a geometric tolerance or a roughness.
    pub is_zone: bool,
}

/// Which values the limits have to be right for. A doubt that cannot change their verdict refuses nothing.
#[derive(Clone, Copy)]
pub(super) enum Judging<'a> {
    AnyValue,
    These(&'a [Decimal]),
}

impl Judging<'_> {
    fn any(self, matters: impl Fn(Decimal) -> bool) -> bool {
        match self {
            Self::AnyValue => true,
            Self::These(values) => values.iter().copied().any(matters),
        }
    }
}

impl Numbers {
    pub fn survey(table: &Table, options: &Options) -> Result<Self, Error> {
        let mut marks = Marks::new(options.decimal, table.separator);
        let mut has_minus = false;
        table.each_row(|row| {
            NUMBERS.iter().filter_map(|&field| row.get(field)).for_each(|text| marks.see(text));
            has_minus |= row.headings.has(Field::MinusTolerance);
            Ok(())
        })?;
        let mut this = Self {
            marks,
            lower_tolerance: options.lower_tolerance,
            blank_tolerance: options.blank_tolerance,
            callouts: RefCell::default(),
        };
        if has_minus && this.lower_tolerance.is_none() {
            let (mut signed, mut unsigned) = (false, false);
            table.each_row(|row| {
                if let Some(minus) = this.number(row, Field::MinusTolerance)? {
                    let plus = this.number(row, Field::PlusTolerance)?;
                    signed |= number::sign(minus).is_lt();
                    // Read as signed, this row would leave no room between its limits.
                    unsigned |= number::sign(minus).is_gt() && plus.is_some_and(|plus| !number::less(minus, plus));
                }
                Ok(())
            })?;
            this.lower_tolerance = match (signed, unsigned) {
                (true, false) => Some(LowerTolerance::Signed),
                (false, true) => Some(LowerTolerance::Unsigned),
                _ => None,
            };
        }
        Ok(this)
    }

    /// A number that says what is required. Unlike a measured value, an unreadable one refuses the file.
    pub fn number(&self, row: &Row, field: Field) -> Result<Option<Decimal>, Error> {
        let Some(text) = row.stated(field) else { return Ok(None) };
        let digits = if field == Field::Tolerance {
            text.trim_start_matches("+/-").trim_start_matches(['±', ' '])
        } else {
            text
        };
        let digits = if TOLERANCES.contains(&field) { digits.trim_end_matches(['%', ' ']) } else { digits };
        let cause = || row.error(format_args!("the {} {} is not a number", field.name(), quoted(text)));
        self.marks.read(digits).map_err(|cause| row.error(cause))?.ok_or_else(cause).map(Some)
    }

    pub fn required(&self, row: &Row, judging: Judging) -> Result<Required, Error> {
        // A first article form has its nominal as the requirement, with the tolerances beside it.
        let written =
            row.stated(Field::Requirement).filter(|_| TOLERANCES.iter().any(|&field| row.headings.has(field)));
        let written = written.and_then(|text| self.marks.read(text.trim_start_matches(['Ø', '⌀', 'R', ' '])).ok()?);
        let nominal = self.number(row, Field::Nominal)?.or(written);
        let stated = Limits { lower: self.number(row, Field::Lower)?, upper: self.number(row, Field::Upper)? };
        if let (Some(nominal), Some(lower), None) = (nominal, stated.lower, stated.upper)
            && number::sign(lower).is_lt()
            && number::sign(nominal).is_gt()
        {
            let fix = "give --column minus-tolerance=HEADING --column plus-tolerance=HEADING";
            return Err(row.error(format_args!("the lower limit {lower} looks like an offset from {nominal}; {fix}")));
        }
        let limits = stated.agreed(self.tolerances(row, nominal)?);
        let limits = limits.ok_or_else(|| row.error("the limits disagree with the nominal and its tolerances"))?;
        let mut required = Required { nominal, limits, ..Required::default() };
        for field in [Field::ToleranceText, Field::Requirement, Field::Description] {
            self.add_words(row, field, &mut required, judging)?;
        }
        if required.limits.is_open() {
            self.add_words(row, Field::Remark, &mut required, judging)?;
        }
        if required.limits.is_open() && !required.is_reference && self.has_limits_in_its_name(row) {
            self.add_words(row, Field::Characteristic, &mut required, judging)?;
        }
        self.fill_blank_side(row, &mut required, judging)?;
        required.limits = required.limits.checked().map_err(|cause| row.error(cause))?;
        Ok(required)
    }

    /// An offset from the nominal, which the file may give in percent.
    fn offset(&self, row: &Row, field: Field, nominal: Decimal) -> Result<Option<Decimal>, Error> {
        let Some(offset) = self.number(row, field)? else { return Ok(None) };
        if !row.headings.is_percent(field) && !row.get(field).is_some_and(|text| text.ends_with('%')) {
            return Ok(Some(offset));
        }
        if row.unit([None; 2])? == Some("%") || number::sign(nominal).is_eq() {
            return Err(row.error("this tolerance in percent may be no share of the nominal; write the limits instead"));
        }
        number::percent(offset, nominal).map(Some).map_err(|cause| row.error(cause))
    }

    fn tolerances(&self, row: &Row, nominal: Option<Decimal>) -> Result<Limits, Error> {
        if TOLERANCES.iter().all(|&field| row.stated(field).is_none()) {
            return Ok(Limits::default());
        }
        let nominal = nominal.ok_or_else(|| row.error("a tolerance needs a nominal"))?;
        let minus = match (self.offset(row, Field::MinusTolerance, nominal)?, self.lower_tolerance) {
            (Some(minus), Some(LowerTolerance::Unsigned)) => Some(number::negate(minus)),
            (Some(minus), None) if number::sign(minus).is_gt() => {
                return Err(row.error(format_args!(
                    "the lower tolerance {minus} may lie above or below nominal; \
                     give --lower-tolerance signed or --lower-tolerance unsigned"
                )));
            }
            (minus, _) => minus,
        };
        let both = self.offset(row, Field::Tolerance, nominal)?.map(Limits::either_way).unwrap_or_default();
        let offsets = Limits { lower: minus, upper: self.offset(row, Field::PlusTolerance, nominal)? }.agreed(both);
        offsets.ok_or_else(|| row.error("the tolerances disagree"))?.around(nominal).map_err(|cause| row.error(cause))
    }

    fn callout(&self, text: &str, is_requirement: bool) -> Result<Callout, String> {
        Ok(match self.callouts.borrow_mut().entry((text.to_owned(), is_requirement)) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => *new.insert(callout::read(text, is_requirement, &|text| self.marks.read(text))?),
        })
    }

    /// As in `Bore 10 ±0.05` and `Flatness 0.05`, but not `Position 1.2` or `1-2-3`, which are only names.
    fn has_limits_in_its_name(&self, row: &Row) -> bool {
        let name = row.get(Field::Characteristic).unwrap_or_default();
        let is_small = |limit: Decimal| limit.to_string().starts_with("0.");
        let is_plain = |it: Stated| name.contains(['±', '+']) || it.is_zone && it.limits.upper.is_some_and(is_small);
        name.contains([' ', '±']) && matches!(self.callout(name, false), Ok(Callout::Stated(it)) if is_plain(it))
    }

    /// Adds the limits that a cell gives in words. They must agree with those of the other columns.
    fn add_words(&self, row: &Row, field: Field, required: &mut Required, judging: Judging) -> Result<(), Error> {
        let Some(text) = row.stated(field) else { return Ok(()) };
        let is_requirement = matches!(field, Field::Requirement | Field::ToleranceText);
        let read = |text: &str| self.callout(text, is_requirement).map_err(|cause| row.error(cause));
        let is_offset =
            field == Field::ToleranceText && (text.starts_with(['±', '+', '-', '−', '0']) || text.len() <= 4);
        let callout = match row.stated(Field::Nominal).or(row.stated(Field::Requirement)).filter(|_| is_offset) {
            Some(nominal) => match read(&format!("{nominal} {text}"))? {
                Callout::Stated(stated) if stated.nominal.is_some() => Callout::Stated(stated),
                _ => read(text)?,
            },
            None => read(text)?,
        };
        // Beside `+Tol` alone, a column `Tol` may be the other side.
        let lacks_a_side = required.limits.lower.is_none() || required.limits.upper.is_none();
        let is_needed =
            (required.limits.is_open() || field == Field::ToleranceText && lacks_a_side) && judging.any(|_| true);
        // A plan has no values to show that a whole number, as in `Torque 12`, is about something that is measured.
        let callout = match (callout, judging) {
            (Callout::Doubtful { is_fraction: true }, _) | (Callout::Doubtful { .. }, Judging::These(_)) => {
                Callout::Unreadable
            }
            _ => callout,
        };
        match callout {
            Callout::Stated(stated) => {
                let disagree =
                    || row.error_in(field, format_args!("{} disagrees with the row's other limits", quoted(text)));
                required.limits = required.limits.agreed(stated.limits).ok_or_else(disagree)?;
                required.nominal = required.nominal.or(stated.nominal);
                required.unit = required.unit.or(stated.unit);
                required.is_zone |= stated.is_zone;
            }
            Callout::Reference => required.is_reference = required.limits.is_open(),
            _ if is_needed && field == Field::ToleranceText && text.contains(char::is_numeric) => {
                return Err(row.error(format_args!(
                    "the tolerance {} looks like a limit, but not which; give --column FIELD=HEADING with lower, upper, \
                     minus-tolerance, plus-tolerance or tolerance (for ±), or --column tolerance= to ignore it",
                    quoted(text)
                )));
            }
            Callout::Unreadable if is_needed => {
                let cause =
                    format!("the limits in {} cannot be read; put them in columns Lower and Upper", quoted(text));
                return Err(row.error_in(field, cause));
            }
            Callout::Unreadable | Callout::Doubtful { .. } | Callout::Words => {}
        }
        Ok(())
    }

    /// `8 +0.015` with an empty `-Tol` may start at 8, or have no lower limit. A zone from 0 has no such doubt.
    fn fill_blank_side(&self, row: &Row, required: &mut Required, judging: Judging) -> Result<(), Error> {
        let Some(nominal) = required.nominal.filter(|&nominal| number::sign(nominal).is_ne()) else { return Ok(()) };
        let is_blank = |own, other| row.headings.has(own) && row.stated(own).is_none() && row.stated(other).is_some();
        let mut closed = required.limits;
        if is_blank(Field::MinusTolerance, Field::PlusTolerance) {
            closed.lower.get_or_insert(nominal);
        } else if is_blank(Field::PlusTolerance, Field::MinusTolerance) {
            closed.upper.get_or_insert(nominal);
        }
        let matters = |value| closed.exclude(value) && !required.limits.exclude(value);
        match self.blank_tolerance {
            Some(BlankTolerance::Zero) => required.limits = closed,
            None if closed != required.limits && judging.any(matters) => {
                let fix = "give --blank-tolerance zero or --blank-tolerance open";
                return Err(row.error(format_args!("one tolerance is empty, which may mean 0 or no limit; {fix}")));
            }
            _ => {}
        }
        Ok(())
    }
}
