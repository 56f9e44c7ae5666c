//! Q-DAS DFQ: what its values mean.

mod characteristics;
mod fields;
mod keys;
mod pieces;

use std::collections::HashSet;

use characteristics::Characteristic;
use fields::{File, Value};
use keys::*;

use crate::number::{self, Decimal};
use crate::report::{or_ignore, quoted};
use crate::sheet::{Measure, Origin, Sheet, UNCLEAR_STATUS};
use crate::text::filled;
use crate::words::Verdict;
use crate::{Error, Options, callout};

/// DFQ has no thousands separators, so a comma is a decimal mark.
fn decimal(text: &str) -> Option<Decimal> {
    number::parse(&text.replace(',', "."))
}

/// An empty field and a filler keep the columns level, and hold no measurement.
fn is_filler(value: &Value) -> bool {
    matches!(value.get(ATTRIBUTE), Some("255" | "256"))
}

pub(crate) fn results(text: &str, options: &Options, sheet: &mut Sheet) -> Result<(), Error> {
    let serial_key = pieces::serial_key(options)?;
    let file = File::parse(text, options, serial_key)?;
    let characteristics = characteristics::read(&file)?;
    let serials = pieces::serials(&file, serial_key, options)?;
    let (mut pieces, mut remarked) = (HashSet::new(), HashSet::new());
    for (value, serial) in file.values.iter().zip(serials).filter(|(value, _)| !is_filler(value)) {
        let characteristic = &characteristics[&value.characteristic];
        let part = characteristic.part;
        let (number, by) = (file.text(PART_NUMBER, part), file.text(INSPECTOR, part));
        let origin = Origin { line: value.line, serial, number, by, time: value.get(TIME) };
        if let Some(event) = value.get(EVENT).filter(|&event| event != "0") {
            let cause = format!("the value has the event {}, which only a catalogue explains", quoted(event));
            return Err(Error::at(value.line, format_args!("{cause}; {}", or_ignore(&keys::name(EVENT)))));
        }
        record(&file, value, origin, characteristic, sheet)?;
        let result = Measure {
            characteristic: &characteristic.name,
            value: value.get(VALUE).and_then(decimal).filter(|_| !file.is_counted(value.characteristic)),
            unit: file.text(UNIT, value.characteristic),
            limits: characteristic.limits,
            ..Measure::default()
        };
        sheet.described(origin, result, file.text(NAME[1], value.characteristic))?;
        if let Some(text) = value.get(TEXT) {
            sheet.remark_on(origin, result, text)?;
        }
        let remarks = CHARACTERISTIC_REMARKS.into_iter().filter_map(|key| file.field(key, value.characteristic));
        for remark in remarks.filter(|remark| remarked.insert((value.characteristic, serial, remark.line))) {
            sheet.remark(Origin { line: remark.line, ..origin }, Some(&characteristic.name), remark.text)?;
        }
        if pieces.insert((part, serial)) {
            for remark in PART_REMARKS.into_iter().filter_map(|key| file.field(key, part)) {
                sheet.remark(Origin { line: remark.line, ..origin }, None, remark.text)?;
            }
        }
    }
    Ok(())
}

fn record(
    file: &File,
    value: &Value,
    origin: Origin,
    required: &Characteristic,
    sheet: &mut Sheet,
) -> Result<(), Error> {
    let index = value.characteristic;
    let text = value.get(VALUE).and_then(filled);
    let own = value.get(GAUGE).filter(|&number| number != "0").or(required.gauges[0]);
    let gauges: Vec<_> = own.into_iter().chain(required.gauges[1].filter(|&of_part| Some(of_part) != own)).collect();
    let measure = Measure {
        characteristic: &required.name,
        limits: required.limits,
        gauge: gauges.first().copied(),
        more_gauges: gauges.get(1..).unwrap_or_default(),
        ..Measure::default()
    };
    let mut unclear = |cause: &str| {
        let text = format!("the value {} {cause}", quoted(text.unwrap_or_default()));
        sheet.flag(origin, UNCLEAR_STATUS, Some(measure.characteristic), &text)
    };
    if let Some(attribute) = value.get(ATTRIBUTE).filter(|&attribute| attribute != "0") {
        return unclear(&format!("is marked with attribute {}", quoted(attribute)));
    }
    let defects = value.get(DEFECTS).map(|count| decimal(count).map(number::sign));
    if file.is_counted(index) || defects.is_some() && text.is_none() {
        let is_of_none = value.get(SUBGROUP_SIZE).and_then(decimal).is_some_and(|size| number::sign(size).is_eq());
        let verdict = match defects.flatten() {
            Some(sign) if sign.is_gt() => Some(Verdict::Fail),
            // No defects among no parts is no evidence.
            Some(sign) if sign.is_eq() => (!is_of_none).then_some(Verdict::Pass),
            _ => return unclear("is of an attribute check, but has no count of defects"),
        };
        return sheet.measure(origin, None, Measure { verdict, ..measure }).map(drop);
    }
    if matches!(file.text(TYPE, index), Some("3" | "4")) {
        return unclear("is a class from a catalogue");
    }
    let number = text.and_then(decimal);
    if number.is_some_and(|number| required.plausible.exclude(number)) {
        unclear("is outside the limits of what is plausible")?;
    }
    let is_in_doubt = |number| !required.limits.exclude(number) && required.worded.iter().any(|it| it.exclude(number));
    if number.is_some_and(is_in_doubt) {
        unclear("is within its limits, but outside those that the file gives in words")?;
    }
    let has_defects = defects.is_some_and(|count| count.is_none_or(|sign| sign.is_ne()));
    let names = WORDS.into_iter().chain([NAME[0]]).filter_map(|key| file.text(key, index));
    let fails =
        |number| required.scrap.exclude(number) || callout::is_wider_than_named_zone(number, required.limits, names);
    let verdict = (has_defects || number.is_some_and(fails)).then_some(Verdict::Fail);
    sheet.measure(origin, text, Measure { value: number, verdict, unit: file.text(UNIT, index), ..measure }).map(drop)
}
