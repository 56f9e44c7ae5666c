//! A row of results: its values, its verdict, and whatever else in it says that the part is bad.

use std::sync::LazyLock;

use regex::Regex;

use super::fields::Field;
use super::limits::{Judging, Numbers, Required};
use super::row::Row;
use crate::number::{self, Decimal, Limits};
use crate::sheet::{Measure, Origin, Sheet, UNCLEAR_STATUS};
use crate::words::{self, Verdict};
use crate::{Error, callout};

/// A value as a first article form has it: `Ø10.02 mm`, or the range of several, `10.01 - 10.03`.
static WRITTEN: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r#"^[Ø⌀R]?\s*(?:(?<first>[0-9]*[.,][0-9]+)\s*(?:-|–|/|to)\s*(?<last>[0-9]*[.,][0-9]+)|(?<only>-?[0-9.,]+))\s*(?<unit>[\p{L}°"%]*)$"#;
    Regex::new(pattern).expect("the pattern is fixed")
});

/// What the value's cell holds.
#[derive(Default)]
struct Cell<'a> {
    text: Option<&'a str>,
    value: Option<Decimal>,
    /// The other end of a range.
    last: Option<Decimal>,
    unit: Option<&'static str>,
    verdict: Option<Verdict>,
}

impl<'a> Cell<'a> {
    fn read(text: Option<&'a str>, numbers: &Numbers) -> Result<Self, String> {
        let Some(text) = text else { return Ok(Self::default()) };
        let plain = Self { text: Some(text), value: numbers.marks.read(text)?, ..Self::default() };
        if plain.value.is_some() {
            return Ok(plain);
        }
        // A go/no-go check has its verdict where others have a value.
        if let Some(verdict) = words::verdict(text) {
            return Ok(Self { verdict: Some(verdict), ..Self::default() });
        }
        let found =
            WRITTEN.captures(text).filter(|found| found["unit"].is_empty() || words::unit(&found["unit"]).is_some());
        let Some(found) = found else { return Ok(plain) };
        let number = |name| found.name(name).map_or(Ok(None), |text| numbers.marks.read(text.as_str()));
        Ok(Self {
            value: number("only")?.or(number("first")?),
            last: number("last")?,
            unit: words::unit(&found["unit"]),
            ..plain
        })
    }
}

/// The characteristic and limits of the row above. A spreadsheet's merged cells give limits only in the first of their rows.
#[derive(Default)]
pub(super) struct Above {
    characteristic: String,
    limits: Limits,
}

impl Above {
    /// Takes the next row, and says whether it requires nothing and has a value that the limits above would fail.
    fn would_fail(&mut self, characteristic: &str, required: &Required, values: &[Decimal]) -> bool {
        let is_blank = required.limits.is_open() && required.nominal.is_none() && !required.is_reference;
        if is_blank && self.characteristic == characteristic {
            return values.iter().any(|&value| self.limits.exclude(value));
        }
        characteristic.clone_into(&mut self.characteristic);
        self.limits = required.limits;
        false
    }
}

pub(super) fn record(
    row: &Row,
    numbers: &Numbers,
    origin: Origin,
    named: Measure,
    above: &mut Above,
    sheet: &mut Sheet,
) -> Result<(), Error> {
    let cell = Cell::read(row.get(Field::Value), numbers).map_err(|cause| row.error(cause))?;
    let mut extremes = [numbers.number(row, Field::Min)?, numbers.number(row, Field::Max)?];
    let values: Vec<_> = [cell.value, cell.last].into_iter().chain(extremes).flatten().collect();
    let required = numbers.required(row, Judging::These(&values))?;
    let limits = with_bonus(row, numbers, &required)?;
    let mut verdict = words::worse(row.verdict()?, cell.verdict);
    check_deviation(row, numbers, &required, limits, cell.value, verdict)?;
    if above.would_fail(named.characteristic, &required, &values) {
        let text = "the row has no limits, and its value is outside those of the row above";
        sheet.flag(origin, UNCLEAR_STATUS, Some(named.characteristic), text)?;
    }

    let is_width = required.is_zone || required.nominal.is_some_and(|nominal| number::sign(nominal).is_eq());
    let is_too_wide = |value| {
        let names = [Field::Characteristic, Field::Description, Field::Requirement, Field::Feature, Field::Detail];
        let names = names.into_iter().flat_map(|field| row.all(field)).map(|(_, text)| text);
        is_width && number::sign(value).is_lt() && limits.exclude_by_size(value)
            || callout::is_wider_than_named_zone(value, limits, names)
    };
    if cell.value.is_some_and(is_too_wide) {
        verdict = Some(Verdict::Fail);
    }

    let spread = Limits { lower: extremes[0], upper: extremes[1] };
    if sides(spread) == sides(limits) && limits.agreed(spread).is_some() {
        // They only repeat the limits.
        extremes = [None; 2];
    } else if is_zone(&required) && limits.lower.is_none_or(|lower| number::sign(lower).is_eq()) {
        // Beside the width of a zone, they are signed distances, and none can be greater than the widest zone.
        let widest = limits.upper.map(Limits::either_way).unwrap_or_default();
        if extremes.iter().flatten().any(|&extreme| widest.exclude(extreme)) {
            verdict = Some(Verdict::Fail);
        }
        extremes = extremes.map(|extreme| extreme.filter(|&extreme| number::sign(extreme).is_ge()));
    } else if cell.value.is_some_and(|value| spread.exclude(value) && !limits.exclude(value)) {
        let field = if extremes[0].is_some() { Field::Min } else { Field::Max };
        return Err(row.error_in(field, "the value is not between the least and the greatest that were measured"));
    }

    let unit = row.unit([cell.unit, required.unit])?;
    let gauges = row.or_label(Field::Gauge).map(gauges).unwrap_or_default();
    let (gauge, more_gauges) = (gauges.first().copied(), gauges.get(1..).unwrap_or_default());
    let measure = Measure { value: cell.value, verdict, unit, limits, gauge, more_gauges, ..named };
    let others = [("to", cell.last), ("min", extremes[0]), ("max", extremes[1])];
    let mut others = others.into_iter().filter_map(|(which, value)| Some((which, value?)));
    // With only a least and a greatest value, the first stands for the row.
    let value = cell.value.or_else(|| cell.text.is_none().then(|| others.next()).flatten().map(|other| other.1));
    let sample = sheet.measure(origin, cell.text, Measure { value, ..measure })?;
    for (which, value) in others {
        sheet.extreme(origin, Measure { sample: sample.as_deref(), ..measure }, which, "", Some(value))?;
    }
    let descriptions = [Field::Description, Field::Requirement, Field::Feature, Field::Detail, Field::Piece];
    let descriptions = descriptions.into_iter().flat_map(|field| row.all(field)).map(|(_, text)| text);
    sheet.described(origin, Measure { value, ..measure }, descriptions)?;
    row.all(Field::Remark).try_for_each(|(_, text)| sheet.remark_on(origin, Measure { value, ..measure }, text))
}

/// `G-3, G-7` is two gauges, and `Caliper, 150 mm` is one.
fn gauges(text: &str) -> Vec<&str> {
    let pieces =
        text.split([',', ';', '&', '+']).flat_map(|piece| piece.split(" / ")).flat_map(|piece| piece.split(" and "));
    let pieces: Vec<_> = pieces.map(str::trim).collect();
    let is_code = |piece: &&str| piece.starts_with(char::is_alphabetic) && piece.ends_with(char::is_numeric);
    if pieces.iter().all(is_code) { pieces } else { vec![text] }
}

fn sides(limits: Limits) -> [bool; 2] {
    [limits.lower.is_some(), limits.upper.is_some()]
}

/// Whether this is a geometric tolerance, such as a flatness or a position.
fn is_zone(required: &Required) -> bool {
    let Required { nominal, limits, .. } = required;
    limits.upper.is_some() && nominal.map_or(limits.lower.is_none(), |nominal| number::sign(nominal).is_eq())
}

/// A bonus widens a zone. Machines also print it beside the size that earned it, whose limits stay.
fn with_bonus(row: &Row, numbers: &Numbers, required: &Required) -> Result<Limits, Error> {
    let bonus = numbers.number(row, Field::Bonus)?.filter(|_| is_zone(required));
    let Some((bonus, upper)) = bonus.zip(required.limits.upper) else { return Ok(required.limits) };
    Ok(Limits { upper: Some(number::add(upper, bonus).map_err(|cause| row.error(cause))?), ..required.limits })
}

/// A deviation must not tell of a failure that the value hides.
fn check_deviation(
    row: &Row,
    numbers: &Numbers,
    required: &Required,
    limits: Limits,
    value: Option<Decimal>,
    verdict: Option<Verdict>,
) -> Result<(), Error> {
    let is_comparable = row.headings.unit_of(Field::Deviation).is_none_or(|unit| Some(unit) == row.headings.unit);
    let Some(text) = row.stated(Field::Deviation).filter(|_| is_comparable) else { return Ok(()) };
    let deviation = numbers.marks.read(text).ok().flatten().zip(required.nominal);
    let implied = deviation.and_then(|(deviation, nominal)| number::add(nominal, deviation).ok());
    let fails = verdict == Some(Verdict::Fail) || value.is_some_and(|value| limits.exclude(value));
    if !fails && (implied.is_some_and(|implied| limits.exclude(implied)) || words::tells_of_trouble(text)) {
        return Err(row.error_in(Field::Deviation, "the deviation is out of tolerance, but the value is not"));
    }
    Ok(())
}
