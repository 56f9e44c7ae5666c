//! A row of results: its values, its verdict, and whatever else in it says that the part is bad.

use std::sync::LazyLock;

use foldhash::HashMap;
use regex::Regex;

use super::extremes;
use super::fields::Field;
use super::limits::{Judging, Numbers, Required};
use super::row::Row;
use crate::free_text::Text;
use crate::number::{self, Decimal, Limits};
use crate::report::quoted;
use crate::sheet::{Measure, Origin, Sheet, UNCLEAR_STATUS};
use crate::text::filled;
use crate::words::{self, Verdict};
use crate::{Error, Options, callout};

/// A value as a first article form has it: `Ø10.02 mm`, or the range of several, `10.01 - 10.03`.
static WRITTEN: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r#"^[Ø⌀R]?\s*(?:(?<first>[0-9]*[.,][0-9]+)\s*(?:-|–|/|to)\s*(?<last>[0-9]*[.,][0-9]+)|(?<only>-?[0-9.,]+))\s*(?<unit>[\p{L}°"%]*)$"#;
    Regex::new(pattern).expect("the pattern is fixed")
});

const BY_EYE: &str = "visual visually appearance cosmetic marking markings deburr deburred burrs workmanship cert \
    certificate sichtprüfung";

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

/// What the rows above give. A spreadsheet's merged cells give their text only in the first of their rows.
#[derive(Default)]
pub(super) struct Above {
    characteristic: String,
    limits: Limits,
    /// The last text in each column of gauges, by its heading.
    gauges: HashMap<String, String>,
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

    /// Takes the next row, and returns each text that names its gauges.
    fn gauges<'a>(&'a mut self, row: &Row<'a>, may_have_one: bool, options: &Options) -> Result<Vec<&'a str>, Error> {
        let columns = row.headings.columns(Field::Gauge).iter();
        let cells = columns.map(|&at| (&row.headings.headings[at].name, row.cells.get(at).and_then(filled)));
        self.gauges.retain(|heading, _| cells.clone().any(|cell| cell.0 == heading));
        for (heading, text) in cells.clone() {
            match text {
                Some(text) if words::is_nothing(text) => drop(self.gauges.remove(heading)),
                Some(text) if !words::is_ditto(text) => match self.gauges.get_mut(heading) {
                    Some(above) => text.clone_into(above),
                    None => drop(self.gauges.insert(heading.clone(), text.to_owned())),
                },
                _ => {}
            }
        }
        let mut texts = Vec::new();
        for (heading, text) in cells {
            let is_in_doubt = text.map_or(may_have_one, words::is_ditto);
            match self.gauges.get(heading).filter(|_| is_in_doubt) {
                Some(above) => texts.extend(options.blank_gauge(above).map_err(|cause| row.error(cause))?),
                None => texts.extend(text.filter(|text| !words::is_nothing(text))),
            }
        }
        texts.extend(row.labels.all(Field::Gauge).map(|label| &*label.value));
        Ok(texts)
    }
}

/// The row's readings, with `None` for one that is marked as not needed. Empty cells after the last are no readings.
fn readings<'a>(row: &Row<'a>, numbers: &Numbers) -> Result<Vec<Option<Cell<'a>>>, Error> {
    let has_others = row.stated(Field::Value).is_some();
    let mut texts = Vec::from_iter(row.cells_of(Field::Value));
    let is_unneeded = |text: Option<&str>| has_others && text.is_some_and(words::is_nothing);
    let last = texts.iter().rposition(|&text| text.is_some() && !is_unneeded(text));
    texts.resize(last.map_or(1, |last| last + 1), None);
    if !has_others {
        texts = vec![row.get(Field::Value)];
    }
    let read = |text| (!is_unneeded(text)).then(|| Cell::read(text, numbers)).transpose();
    texts.into_iter().map(read).collect::<Result<_, _>>().map_err(|cause| row.error(cause))
}

/// The values that can be read of a row, each with whether it is outside the limits that can, and those limits with their unit.
pub(super) fn plain_values<'a>(
    row: &Row<'a>,
    numbers: &Numbers,
    options: &Options,
) -> (Vec<(Decimal, bool)>, Measure<'a>) {
    let each = || Vec::from_iter(row.cells_of(Field::Value).map(|text| Cell::read(text, numbers).ok()));
    let cells = readings(row, numbers).unwrap_or_else(|_| each());
    let values = cells.iter().flatten().flat_map(|cell| [cell.value, cell.last]).flatten();
    let required = numbers.required(row, Judging::These(&[])).ok();
    let required = required.filter(|it| !it.limits.is_open() || row.stated(Field::ToleranceText).is_none());
    let (required, besides) = required.map(|it| (it, None)).unwrap_or_else(|| numbers.surely_required(row));
    let limits = with_bonus(row, numbers, &required, &[]).unwrap_or_default();
    let plain = |field| numbers.number(row, field).ok().flatten().filter(|_| row.headings.doubt_of(field).is_none());
    let spread = extremes::measured(row, numbers, limits);
    let spread = spread.unwrap_or_else(|_| Limits { lower: plain(Field::Min), upper: plain(Field::Max) });
    let of_extremes = around_a_zone(&required, limits).unwrap_or(limits);
    let extremes = [spread.lower, spread.upper].into_iter().flatten().filter(|&it| of_extremes.exclude(it));
    let is_outside = |value| limits.exclude(value) && besides.is_none_or(|it| it.exclude(value));
    let judged = values.map(|value| (value, is_outside(value) || is_too_wide(row, &required, limits, value)));
    let marked =
        cells.iter().flatten().filter(|cell| cell.value.is_none()).filter_map(|cell| numbers.leading(cell.text?));
    let unit =
        row.unit([cells.iter().flatten().find_map(|cell| cell.unit), required.unit], options).unwrap_or_default();
    let outside = extremes.chain(marked.filter(|&it| is_outside(it))).map(|it| (it, true));
    (judged.chain(outside).collect(), Measure { limits, unit, ..Measure::default() })
}

fn is_too_wide(row: &Row, required: &Required, limits: Limits, value: Decimal) -> bool {
    let is_width = required.is_zone || required.nominal.is_some_and(|nominal| number::sign(nominal).is_eq());
    let names = [Field::Characteristic, Field::Description, Field::Requirement, Field::Feature, Field::Detail];
    let names = names.into_iter().flat_map(|field| row.all(field)).map(|(_, text)| text);
    is_width && number::sign(value).is_lt() && limits.exclude_by_size(value)
        || callout::is_wider_than_named_zone(value, limits, names)
}

/// Beside the width of a zone, a row's extremes are signed distances, and none can be greater than the widest zone.
fn around_a_zone(required: &Required, limits: Limits) -> Option<Limits> {
    let is_from_zero = limits.lower.is_none_or(|lower| number::sign(lower).is_eq());
    (is_zone(required.nominal, required.limits) && is_from_zero)
        .then(|| limits.upper.map(Limits::either_way).unwrap_or_default())
}

pub(super) fn record(
    row: &Row,
    numbers: &Numbers,
    origin: Origin,
    named: Measure,
    above: &mut Above,
    options: &Options,
    sheet: &mut Sheet,
) -> Result<(), Error> {
    let readings = readings(row, numbers)?;
    let cells = || readings.iter().flatten();
    let extremes = [numbers.number(row, Field::Min)?, numbers.number(row, Field::Max)?];
    let values: Vec<_> = cells().flat_map(|cell| [cell.value, cell.last]).chain(extremes).flatten().collect();
    let required = numbers.required(row, Judging::These(&values))?;
    let limits = with_bonus(row, numbers, &required, &values)?;
    let mut verdict = row.verdict()?;
    let written = words::one_unit(cells().map(|cell| cell.unit));
    let written = written.map_err(|cause| row.two_units(&cause))?;
    let unit = row.unit([written, required.unit], options)?;
    if !values.is_empty() && cells().any(|cell| cell.unit.is_none()) {
        check_unit_label(row, unit)?;
    }
    if written == Some("%") && row.unit([None, required.unit], options)? != written {
        check_shares(row, limits, &values)?;
    }
    let spread = extremes::measured(row, numbers, limits)?;
    let mut extremes = [spread.lower, spread.upper];
    let result = |cell: &Cell, verdict| Measure {
        value: cell.value,
        verdict: words::worse(verdict, cell.verdict),
        unit,
        limits,
        ..named
    };
    // A row has one deviation, which may be that of any of its readings.
    cells()
        .map(|cell| check_deviation(row, numbers, &required, result(cell, verdict)))
        .reduce(Result::or)
        .transpose()?;
    if above.would_fail(named.characteristic, &required, &values) {
        let text = "the row has no limits, and its value is outside those of the row above";
        sheet.flag(origin, UNCLEAR_STATUS, Some(named.characteristic), text)?;
    }

    if let Some(widest) = around_a_zone(&required, limits) {
        if extremes.iter().flatten().any(|&extreme| widest.exclude(extreme)) {
            verdict = Some(Verdict::Fail);
        }
        extremes = extremes.map(|extreme| extreme.filter(|&extreme| number::sign(extreme).is_ge()));
    } else if cells().filter_map(|cell| cell.value).any(|value| spread.exclude(value) && !limits.exclude(value)) {
        let field = if extremes[0].is_some() { Field::Min } else { Field::Max };
        return Err(row.error_in(field, "the value is not between the least and the greatest that were measured"));
    }

    let is_judged = verdict.is_some() || cells().any(|cell| cell.verdict.is_some());
    let may_have_a_gauge = !values.is_empty() || is_judged && (options.blank_gauge.is_some() || !is_by_eye(row));
    let gauges = &above.gauges(row, may_have_a_gauge, options)?;
    // A row with no reading has only a verdict, or extremes.
    let places = if row.stated(Field::Value).is_some() { &row.headings.places[..] } else { &[1] };
    let (mut results, mut taken) = (Vec::new(), 0);
    for (&place, cell) in places.iter().zip(&readings) {
        let Some(cell) = cell else { continue };
        sheet.skip(origin, named, place - 1 - std::mem::replace(&mut taken, place))?;
        let is_a_gap = readings.len() > 1 && cell.text.is_none() && cell.verdict.is_none();
        let verdict = if cell.value.is_some_and(|it| is_too_wide(row, &required, limits, it)) {
            Some(Verdict::Fail)
        } else {
            verdict
        };
        let measure = Measure { gauges, ..result(cell, verdict.filter(|_| !is_a_gap)) };
        // The row's extremes go with its first reading.
        let [min, max] = if is_a_gap { [None; 2] } else { std::mem::take(&mut extremes) };
        let others = [("to", cell.last), ("min", min), ("max", max)];
        let mut others = others.into_iter().filter_map(|(which, value)| Some((which, value?)));
        // With only a least and a greatest value, the first stands for the row.
        let value = cell.value.or_else(|| cell.text.is_none().then(|| others.next()).flatten().map(|other| other.1));
        let own = named.sample.filter(|_| place > 1).map(|sample| format!("{sample}/{place}"));
        let sample = own.as_deref().or(named.sample);
        let sample = sheet.measure(origin, cell.text, Measure { value, sample, ..measure })?;
        for (which, value) in others {
            sheet.extreme(origin, Measure { sample: sample.as_deref(), ..measure }, which, "", Some(value))?;
        }
        results.extend((!is_a_gap).then_some(Measure { value, ..measure }));
    }
    sheet.skip(origin, named, places[places.len() - 1] - taken)?;

    // What the row says in words is held against its worst reading.
    let is_not_zero = |it: &Measure| it.value.is_some_and(|value| number::sign(value).is_ne());
    let result = results.into_iter().max_by_key(|it| (it.fails(), is_not_zero(it))).expect("a row has a reading");
    let descriptions = [Field::Description, Field::Requirement, Field::Feature, Field::Detail, Field::Piece];
    let descriptions = descriptions.into_iter().flat_map(|field| row.all(field)).map(|(_, text)| text);
    sheet.described(origin, result, descriptions)?;
    if row.headings.has(Field::Description) && !result.fails() {
        let (part, text) = (sheet.part_index(origin)?, row.all(Field::Description).next());
        sheet.descriptions.add(origin, part, result, text.map_or("", |(_, text)| text));
    }
    row.all(Field::Remark).try_for_each(|(_, text)| sheet.remark_on(origin, result, Text::Remark, text))
}

/// A label of the report's unit yields to that of an angle or a roughness. Any other length may be only the limits'.
fn check_unit_label(row: &Row, unit: Option<&str>) -> Result<(), Error> {
    let length = |text: Option<&str>| words::unit(text?).filter(|it| words::listed("mm cm m in µm µin thou", it));
    let has_its_own = row.stated(Field::Unit).is_some()
        || [Field::Value, Field::Min, Field::Max].into_iter().any(|field| row.headings.unit_of(field).is_some());
    let mut names =
        [Field::Characteristic, Field::Description, Field::Requirement].into_iter().flat_map(|it| row.all(it));
    match (length(row.labels.get(Field::Unit)), length(unit)) {
        (Some(label), Some(unit))
            if label != unit && !has_its_own && !names.any(|it| callout::names_a_roughness(it.1)) =>
        {
            Err(row.error(format_args!("the value may be in {label} or in {unit}; write its unit beside it")))
        }
        _ => Ok(()),
    }
}

/// A spreadsheet may show a value as `80%`, and its limit as `0.95`.
fn check_shares(row: &Row, limits: Limits, values: &[Decimal]) -> Result<(), Error> {
    let one = Decimal::new(1, 0).expect("it fits");
    let are_shares = [limits.lower, limits.upper].into_iter().flatten().all(|limit| !number::less(one, limit));
    let matters = |&value: &Decimal| {
        number::less(one, value)
            && !limits.exclude(value)
            && number::percent(value, one).is_ok_and(|it| limits.exclude(it))
    };
    if are_shares && values.iter().any(matters) {
        return Err(row.two_units("a value in percent, and limits that may be shares of 1"));
    }
    Ok(())
}

/// Whether a whole cell of the row says that its check takes no gauge.
fn is_by_eye(row: &Row) -> bool {
    let fields = [Field::Characteristic, Field::Description, Field::Requirement, Field::Detail, Field::Other];
    let mut cells = fields.into_iter().flat_map(|field| row.all(field)).map(|(_, text)| words::split(text));
    cells.any(|mut words| {
        words.retain(|word| !words::listed("check inspection part", word));
        !words.is_empty() && words.iter().all(|word| words::listed(BY_EYE, word))
    })
}

/// Whether these may be the limits of a geometric tolerance, such as a flatness or a position.
fn is_zone(nominal: Option<Decimal>, limits: Limits) -> bool {
    limits.upper.is_some() && nominal.map_or(limits.lower.is_none(), |nominal| number::sign(nominal).is_eq())
}

/// A bonus widens a zone. Machines also print it beside the size that earned it, whose limits stay.
fn with_bonus(row: &Row, numbers: &Numbers, required: &Required, values: &[Decimal]) -> Result<Limits, Error> {
    let Some(bonus) = numbers.number(row, Field::Bonus)? else { return Ok(required.limits) };
    let limits = required.limits;
    let upper = limits.upper.filter(|_| is_zone(required.nominal, limits)).map(|upper| number::add(upper, bonus));
    let wide = Limits { upper: upper.transpose().map_err(|cause| row.error(cause))?.or(limits.upper), ..limits };
    let names = [Field::Characteristic, Field::Description, Field::Requirement, Field::Axis, Field::Detail];
    let is_named = names.into_iter().flat_map(|field| row.all(field)).any(|(_, text)| callout::names_a_zone(text));
    let is_from_zero = required.nominal.is_some() && required.limits.lower.is_none_or(|it| number::sign(it).is_eq());
    if is_named || is_from_zero {
        return Ok(wide);
    }
    if values.iter().any(|&value| required.limits.exclude(value) != wide.exclude(value)) {
        let cause = "the bonus decides this value, but it widens only a zone, and the row names none";
        return Err(row.error_in(Field::Bonus, cause));
    }
    Ok(required.limits)
}

/// A deviation is not recorded, so it must tell of nothing that the result hides.
fn check_deviation(row: &Row, numbers: &Numbers, required: &Required, result: Measure) -> Result<(), Error> {
    let Some(text) = row.stated(Field::Deviation).filter(|_| !result.fails()) else { return Ok(()) };
    let refuse = |cause: &str| Err(row.error_in(Field::Deviation, format_args!("the deviation {cause}")));
    let Some(deviation) = numbers.marks.read(text).map_err(|cause| row.error(cause))? else {
        return refuse(&format!("{} is not a number", quoted(text)));
    };
    let unit = row.headings.unit_of(Field::Deviation);
    let is_of_a_size = result.unit.is_none() && matches!(unit.and_then(words::unit), Some("µm" | "µin" | "thou" | "%"));
    if is_of_a_size || words::one_unit([result.unit, unit]).is_err() {
        return refuse("may be in another unit than the value, and so cannot be checked");
    }
    let Limits { lower, upper } = result.limits;
    let sum = |a, b| number::add(a, b).map_err(|cause| row.error(cause));
    let is_out = match (required.nominal, lower, upper, result.value) {
        // Only a plan will judge the value, so the two must say the same, but for their rounding.
        (Some(nominal), None, None, Some(value)) => {
            let rounding = Decimal::new(1, deviation.scale().min(value.scale())).expect("it fits");
            let offset = sum(value, number::negate(nominal))?;
            let around = |offset| Limits::either_way(rounding).around(offset).map_err(|cause| row.error(cause));
            around(offset)?.exclude(deviation) && around(number::negate(offset))?.exclude(deviation)
        }
        (_, None, None, None) => {
            return refuse("is the row's only number, and has no limits; give --column value=HEADING");
        }
        (Some(nominal), ..) => result.limits.exclude(sum(nominal, deviation)?),
        // Whatever it deviates from lies within the limits.
        (None, Some(lower), Some(upper), _) => {
            Limits::either_way(sum(upper, number::negate(lower))?).exclude(deviation)
        }
        (None, None, Some(upper), _) => Limits::either_way(upper).exclude(deviation),
        (None, _, None, value) => value.is_none() && number::sign(deviation).is_lt(),
    };
    if is_out {
        return refuse("is out of tolerance or at odds with the value, but the row does not fail");
    }
    if result.value.is_none() && result.verdict.is_none() && row.get(Field::Value).is_none() {
        return refuse("is the row's only result; write its value, or give --column value=HEADING");
    }
    Ok(())
}
