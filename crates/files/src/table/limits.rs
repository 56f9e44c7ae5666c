//! A row's limits: from limit columns, from a nominal and tolerances, and from the words of its requirement.

use std::cell::RefCell;

use foldhash::HashSet;

use super::fields::{Field, NUMBERS, TOLERANCES};
use super::labels::Labels;
use super::marks::Marks;
use super::row::Row;
use super::rows::Table;
use crate::callout::{self, Callout, Named};
use crate::number::{self, Decimal, Limits};
use crate::report::{or_ignore, quoted};
use crate::text_map::{TextMap, TextNumbers};
use crate::{BlankTolerance, Error, LowerTolerance, Options, phrases, words};

/// The fields that are read for limits in words.
const IN_WORDS: [Field; 3] = [Field::ToleranceText, Field::Requirement, Field::Description];
/// Beside a nominal, such a word makes it a limit, or says that it has none.
const QUALIFIERS: &str = "max maximum min minimum ref reference basic bsc";

/// How one file writes its numbers.
pub(super) struct Numbers<'o> {
    options: &'o Options,
    pub marks: Marks,
    /// `None` if the file does not show it.
    lower_tolerance: Option<LowerTolerance>,
    /// Some row has an upper tolerance that is too small to be a limit.
    shows_offsets: bool,
    /// The callouts that have been read, as other texts and as requirements. Each part of a file repeats the same ones.
    callouts: RefCell<[TextMap<Callout>; 2]>,
    /// The same for the limits that names may give.
    names: RefCell<TextMap<Option<Named>>>,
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

impl Required {
    fn add_unit(&mut self, row: &Row, unit: Option<&'static str>) -> Result<(), Error> {
        self.unit = words::one_unit([self.unit, unit]).map_err(|cause| row.two_units(&cause))?;
        Ok(())
    }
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

impl<'o> Numbers<'o> {
    /// Also returns the labels as they stand at the end of the file.
    pub fn survey(table: &Table, options: &'o Options) -> Result<(Self, Labels), Error> {
        let marks = RefCell::new(Marks::new(options.decimal, table.separator));
        let (mut has_sides, mut seen) = (false, HashSet::default());
        let mut texts = TextNumbers::default();
        let labels = table.each_row(|row| {
            for text in NUMBERS.iter().chain(&[Field::Deviation]).flat_map(|&field| row.cells_of(field)).flatten() {
                marks.borrow_mut().see(text.trim_matches(|c: char| !c.is_ascii_digit() && !".,".contains(c)));
            }
            let characteristic = row.get(Field::Characteristic).unwrap_or_default();
            // Of the numbers in words, only those of limits show the mark. `Note 3.1` does not.
            let see = |text: &str| {
                marks.borrow_mut().see(text);
                Ok(None)
            };
            for (field, text) in IN_WORDS.into_iter().filter_map(|field| Some((field, row.get(field)?))) {
                if seen.insert([characteristic, text].map(|it| texts.of(it))) {
                    let text = if field == Field::ToleranceText { format!("1 {text}") } else { text.to_owned() };
                    callout::read(&text, field != Field::Description, &see, options)
                        .map_err(|cause| row.error(cause))?;
                }
            }
            marks.borrow_mut().end_row(characteristic);
            has_sides |= row.headings.has(Field::MinusTolerance) || row.headings.has(Field::PlusTolerance);
            Ok(())
        })?;
        let (marks, lower_tolerance) = (marks.into_inner(), options.lower_tolerance);
        let mut this = Self {
            options,
            marks,
            lower_tolerance,
            shows_offsets: false,
            callouts: RefCell::default(),
            names: RefCell::default(),
        };
        if has_sides {
            let (mut signed, mut unsigned, mut shows_offsets) = (false, false, false);
            table.each_row(|row| {
                if !shows_offsets {
                    let [nominal, plus] = [Field::Nominal, Field::PlusTolerance].map(|it| this.number(row, it).ok()?);
                    let half = nominal.and_then(|it| near(it, 50).ok()?.lower);
                    shows_offsets = plus.zip(half).is_some_and(|(plus, half)| number::less(plus, half));
                }
                if let Some(minus) = this.number(row, Field::MinusTolerance)? {
                    let plus = this.number(row, Field::PlusTolerance)?;
                    signed |= number::sign(minus).is_lt();
                    // Read as signed, this row would leave no room between its limits.
                    unsigned |= number::sign(minus).is_gt() && plus.is_some_and(|plus| !number::less(minus, plus));
                }
                Ok(())
            })?;
            this.shows_offsets = shows_offsets;
            this.lower_tolerance = lower_tolerance.or(match (signed, unsigned) {
                (true, false) => Some(LowerTolerance::Signed),
                (false, true) => Some(LowerTolerance::Unsigned),
                _ => None,
            });
        }
        Ok((this, labels))
    }

    /// A number that says what is required. Unlike a measured value, an unreadable one refuses the file.
    pub fn number(&self, row: &Row, field: Field) -> Result<Option<Decimal>, Error> {
        let Some(text) = row.stated(field) else { return Ok(None) };
        if field == Field::Nominal && phrases::is_a_thread(text) {
            return Ok(None);
        }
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
        if let Some(nominal) = nominal.filter(|&nominal| may_be_offsets(stated, nominal)) {
            let fix = "if so, give --column minus-tolerance=HEADING --column plus-tolerance=HEADING";
            return Err(row.error_in(
                Field::Nominal,
                format_args!("a limit looks like an offset from the nominal {nominal}; {fix}"),
            ));
        }
        nominal.map(|nominal| self.check_are_offsets(row, nominal, judging)).transpose()?;
        let limits = stated.agreed(self.tolerances(row, nominal)?);
        let limits = limits.ok_or_else(|| row.error("the limits disagree with the nominal and its tolerances"))?;
        let mut required = Required { nominal, limits, ..Required::default() };
        for field in IN_WORDS {
            self.add_words(row, field, &mut required, judging)?;
        }
        if required.limits.is_open() {
            self.add_words(row, Field::Remark, &mut required, judging)?;
        }
        self.fill_blank_side(row, &mut required, judging)?;
        self.add_qualifier(row, &mut required, judging)?;
        self.add_names(row, &mut required, judging)?;
        required.limits = required.limits.checked().map_err(|cause| row.error(cause))?;
        Ok(required)
    }

    /// The number that a cell starts with, as `9.9 mm` and `10.5*` do.
    pub fn leading(&self, text: &str) -> Option<Decimal> {
        let rest = text.trim_end_matches(|c: char| !c.is_ascii_digit());
        self.marks.read(rest).ok()?
    }

    /// What holds of a row's limits however its error is mended. If they may be offsets, a value must be outside the
    /// limits that come second too.
    pub fn surely_required(&self, row: &Row) -> (Required, Option<Limits>) {
        let read = |field| self.number(row, field).unwrap_or_else(|_| self.leading(row.stated(field)?));
        let nominal = read(Field::Nominal);
        let widest = |field| {
            let offset = [field, Field::Tolerance].into_iter().find_map(|it| self.offset(row, it, nominal?).ok()?);
            let offset = offset.or_else(|| self.marks.read(row.stated(Field::ToleranceText)?).ok()?)?;
            Limits::either_way(offset).around(nominal?).ok()
        };
        let lower = read(Field::Lower).or_else(|| widest(Field::MinusTolerance)?.lower);
        let limits = Limits { lower, upper: read(Field::Upper).or_else(|| widest(Field::PlusTolerance)?.upper) };
        let limits = limits.lower.zip(limits.upper).map_or(limits, |(a, b)| Limits::between(a, b));
        let as_offsets =
            nominal.filter(|&it| may_be_offsets(limits, it)).map(|it| limits.around(it).unwrap_or_default());
        (Required { nominal, limits, ..Required::default() }, as_offsets)
    }

    /// An offset from the nominal, which the file may give in percent.
    fn offset(&self, row: &Row, field: Field, nominal: Decimal) -> Result<Option<Decimal>, Error> {
        let Some(offset) = self.number(row, field)? else { return Ok(None) };
        if !is_in_percent(row, field) {
            return Ok(Some(offset));
        }
        if row.unit([None; 2], self.options)? == Some("%") || number::sign(nominal).is_eq() {
            return Err(row.error("this tolerance in percent may be no share of the nominal; write the limits instead"));
        }
        number::percent(offset, nominal).map(Some).map_err(|cause| row.error(cause))
    }

    /// Some forms have their limits under `Upper Tol` and `Lower Tol`.
    fn check_are_offsets(&self, row: &Row, nominal: Decimal, judging: Judging) -> Result<(), Error> {
        let sides = [Field::MinusTolerance, Field::PlusTolerance];
        let written = Limits { lower: self.number(row, sides[0])?, upper: self.number(row, sides[1])? };
        let is_plain = |field| is_in_percent(row, field) || self.options.given(field).next().is_some();
        let is_close = judging.any(|it| written.exclude(it)) && may_be_limits(written, nominal);
        let gained = gained_as_an_offset(written, nominal).filter(|_| !self.shows_offsets);
        let is_wide = gained.is_some_and(|gained| judging.any(|it| written.exclude(it) && !gained.exclude(it)));
        if (is_close || is_wide) && !sides.into_iter().any(is_plain) {
            return Err(row.error(format_args!(
                "a tolerance looks like a limit of the nominal {nominal}; if so, give --column lower=HEADING \
                 --column upper=HEADING; otherwise give --column plus-tolerance=HEADING"
            )));
        }
        Ok(())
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
        let callouts = &mut self.callouts.borrow_mut()[usize::from(is_requirement)];
        if let Some(known) = callouts.get(text) {
            return Ok(known.clone());
        }
        let callout = callout::read(text, is_requirement, &|text| self.marks.read(text), self.options)?;
        callouts.insert(text, callout.clone());
        Ok(callout)
    }

    fn named(&self, text: &str) -> Option<Named> {
        let mut names = self.names.borrow_mut();
        names.get(text).cloned().unwrap_or_else(|| {
            let named = Named::of(text, |is_requirement| self.callout(text, is_requirement));
            names.insert(text, named.clone());
            named
        })
    }

    /// Reads a nominal with the word beside it, as in `0.030` and `MAX`. No other word may stand for a tolerance.
    fn add_qualifier(&self, row: &Row, required: &mut Required, judging: Judging) -> Result<(), Error> {
        let nominal = row.stated(Field::Nominal).or(row.stated(Field::Requirement));
        let Some(nominal) = nominal.filter(|text| text.contains(char::is_numeric)) else { return Ok(()) };
        let fields = IN_WORDS.into_iter().chain([Field::Remark, Field::Detail]);
        for (at, text) in fields.flat_map(|field| row.all(field)).filter(|it| !it.1.contains(char::is_numeric)) {
            let is_tolerance = row.headings.field_at(at) == Some(Field::ToleranceText);
            if !is_tolerance && !required.limits.is_open() {
                continue;
            }
            let word = words::split(text).concat();
            let is_read = words::listed(QUALIFIERS, &word);
            let callout = is_read.then(|| self.callout(&format!("{nominal} {word}"), true)).transpose();
            let refuse =
                |cause| row.error(format_args!("{} {cause}; {}", quoted(text), or_ignore(row.headings.title(at))));
            match callout.map_err(|cause| row.error(cause))? {
                Some(Callout::Stated(stated)) => {
                    let limits = required.limits.agreed(stated.limits);
                    required.limits = limits.ok_or_else(|| refuse("disagrees with the row's other limits"))?;
                }
                Some(Callout::Reference) => required.is_reference = required.limits.is_open(),
                _ if (is_tolerance || is_read) && required.limits.is_open() && judging.any(|_| true) => {
                    return Err(refuse("is no tolerance that can be read; put the limits in columns Lower and Upper"));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Takes the limits that a name plainly gives. Any others in a name or a remark must not change a verdict.
    fn add_names(&self, row: &Row, required: &mut Required, judging: Judging) -> Result<(), Error> {
        let fields = [Field::Characteristic, Field::Detail, Field::Feature, Field::Description, Field::Remark];
        let texts = fields.into_iter().flat_map(|field| row.all(field).map(move |(at, text)| (field, at, text)));
        for (field, at, text) in texts.filter(|it| !self.options.ignores(it.2)) {
            let is_a_name =
                field == Field::Characteristic || row.headings.headings[at].rank(Field::Characteristic).is_some();
            let named = match self.named(text) {
                Some(Named::Plain(it))
                    if is_a_name && !required.is_reference && required.limits.agreed(it.limits).is_some() =>
                {
                    required.limits = required.limits.agreed(it.limits).expect("they agree");
                    required.nominal = required.nominal.or(it.nominal);
                    required.add_unit(row, it.unit)?;
                    required.is_zone |= it.is_zone;
                    continue;
                }
                Some(named)
                    if is_a_name
                        || field == Field::Description
                        || matches!(named, Named::Plain(_) | Named::Unsure(..)) =>
                {
                    named
                }
                // A result's remark is recorded and flagged, and a plan's is not.
                Some(named)
                    if field == Field::Remark && matches!(judging, Judging::AnyValue) && !required.limits.is_open() =>
                {
                    named.into_plain()
                }
                _ => continue,
            };
            let matters = match judging {
                Judging::AnyValue if required.limits.is_open() => !required.is_reference,
                Judging::AnyValue => named.narrows(required.limits),
                Judging::These(values) => values.iter().any(|&value| named.may_fail(value, required.limits)),
            };
            if matters {
                return Err(row.error(named.refusal(text)));
            }
        }
        Ok(())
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
        let may_give_a_side = field == Field::ToleranceText || is_requirement && matches!(callout, Callout::Unreadable);
        let is_needed = (required.limits.is_open() || may_give_a_side && lacks_a_side) && judging.any(|_| true);
        let names = [Field::Characteristic, Field::Description, Field::Detail, Field::Axis];
        let names = names.into_iter().flat_map(|field| row.all(field)).map(|(_, text)| text);
        // Beside a requirement, or in a remark, `(3)` cites a note.
        let may_be_a_dimension = is_requirement
            || row.stated(Field::Requirement).is_none()
                && (field != Field::Remark || text.contains(char::is_alphabetic));
        // A plan has no values to show that a whole number, as in `Torque 12`, is about something that is measured.
        let callout = match (&callout, judging) {
            (Callout::Doubtful { is_fraction: true }, _) | (Callout::Doubtful { .. }, Judging::These(_)) => {
                Callout::Unreadable
            }
            (Callout::Stated(it), _) if it.nominal.is_none() && callout::may_be_two_zones(text, it.limits, names) => {
                Callout::Unreadable
            }
            _ => callout,
        };
        let of_heading =
            row.headings.unit_of(field).filter(|_| field == Field::Requirement && !callout::names_a_roughness(text));
        match callout {
            Callout::Stated(stated) => {
                let disagree =
                    || row.error_in(field, format_args!("{} disagrees with the row's other limits", quoted(text)));
                required.limits = required.limits.agreed(stated.limits).ok_or_else(disagree)?;
                required.nominal = required.nominal.or(stated.nominal);
                required.add_unit(row, stated.unit.or(of_heading))?;
                required.is_zone |= stated.is_zone;
            }
            // The other columns show what the words mean.
            Callout::Unsure(stated, _) if required.limits.agreed(stated.limits) == Some(required.limits) => {
                required.nominal = required.nominal.or(stated.nominal);
                required.add_unit(row, stated.unit.or(of_heading))?;
                required.is_zone |= stated.is_zone;
            }
            Callout::Unsure(_, refusal) if judging.any(|_| true) && !self.options.ignores(text) => {
                return Err(row.error_in(field, refusal));
            }
            Callout::Reference => required.is_reference |= may_be_a_dimension && required.limits.is_open(),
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
            _ if field == Field::Requirement && !required.limits.is_open() => {
                required.add_unit(row, callout::unit_of_nominal(text))?;
            }
            Callout::Unreadable | Callout::Doubtful { .. } | Callout::Unsure(..) | Callout::Words => {}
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
        match self.options.blank_tolerance {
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

fn is_in_percent(row: &Row, field: Field) -> bool {
    row.headings.is_percent(field) || row.get(field).is_some_and(|text| text.ends_with('%'))
}

/// What lies within so many hundredths of the nominal.
fn near(nominal: Decimal, percent: i128) -> Result<Limits, String> {
    Limits::either_way(Decimal::new(percent, 0).expect("it fits")).percent_of(nominal)?.around(nominal)
}

/// Whether tolerances, as they are written, enclose their nominal or lie close beside it. `0.1 ±0.1` does neither.
fn may_be_limits(written: Limits, nominal: Decimal) -> bool {
    let sides = || [written.lower, written.upper].into_iter().flatten();
    let are_within = |percent| near(nominal, percent).is_ok_and(|near| sides().all(|it| !near.exclude(it)));
    sides().any(|it| it.compare(nominal).is_ne())
        && written.checked().is_ok()
        && (are_within(10)
            || sides().filter(|it| it.compare(nominal).is_ne()).count() == 2
                && !written.exclude(nominal)
                && are_within(75))
}

/// The values that pass only if an upper tolerance above its nominal is an offset: 12 to 22, for `10` and `12`.
fn gained_as_an_offset(written: Limits, nominal: Decimal) -> Option<Limits> {
    let is_unsigned = number::sign(nominal).is_gt() && written.lower.is_none_or(|it| number::sign(it).is_ge());
    let upper = written.upper.filter(|&it| is_unsigned && number::less(nominal, it))?;
    Some(Limits { lower: Some(upper), upper: number::add(nominal, upper).ok() })
}

/// A fit's limits lie close beside their nominal. Limits that lie far from it, or around 0, may be its tolerances.
fn may_be_offsets(limits: Limits, nominal: Decimal) -> bool {
    let Some(Ok(near)) = (!limits.is_open()).then(|| near(nominal, 10)) else { return false };
    let is_far = [near.lower, Some(nominal), near.upper].into_iter().flatten().all(|it| limits.exclude(it));
    let is_close = [limits.lower, limits.upper].into_iter().flatten().any(|limit| !near.exclude(limit));
    let is_around_zero = limits.lower.is_some_and(|lower| number::sign(lower).is_lt()) && number::sign(nominal).is_gt();
    let sum = limits.lower.zip(limits.upper).and_then(|(lower, upper)| number::add(lower, upper).ok());
    let is_centred = sum.zip(number::add(nominal, nominal).ok()).is_some_and(|(sum, twice)| sum.compare(twice).is_eq());
    number::sign(nominal).is_ne() && (is_far && !is_close || is_around_zero && !is_centred)
}
