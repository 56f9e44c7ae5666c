//! Q-DAS DFQ: what its values mean.

mod belonging;
mod characteristics;
mod fields;
mod keys;
mod pieces;
mod tracing;

use std::collections::{HashMap, HashSet};

use belonging::Belonging;
use characteristics::Characteristic;
use fields::{Field, File, Value};
use keys::*;
use tracing::{Trace, Tracing};

use crate::free_text::Text;
use crate::number::{self, Decimal};
use crate::report::{or_ignore, quoted};
use crate::sheet::{Measure, Origin, Sheet, UNCLEAR_STATUS};
use crate::skim::Skim;
use crate::text::filled;
use crate::words::Verdict;
use crate::{Error, Options, asides, callout, phrases, trouble};

/// DFQ has no thousands separators, so a comma is a decimal mark.
fn decimal(text: &str) -> Option<Decimal> {
    number::parse(&text.replace(',', "."))
}

/// An empty field and a filler keep the columns level, and hold no measurement.
fn is_filler(value: &Value) -> bool {
    matches!(value.get(ATTRIBUTE), Some("255" | "256"))
}

/// Programs write 0 in an empty field. Another number that fails may be a result that somebody has struck out.
fn check_filler(value: &Value, required: &Characteristic) -> Result<(), Error> {
    let stated = |key| value.get(key).and_then(decimal).filter(|&it| number::sign(it).is_ne());
    let in_words = value.get(VALUE).is_some_and(trouble::is_adverse);
    if in_words || stated(VALUE).is_some_and(|it| required.excludes(it)) || stated(DEFECTS).is_some() {
        let fix = "give it the attribute 0 if it was measured, or else the value 0";
        return Err(Error::at(value.line, format_args!("a value that is marked as empty fails; {fix}")));
    }
    Ok(())
}

pub(crate) fn results(text: &str, options: &Options, sheet: &mut Sheet) -> Result<(), Error> {
    let serial_keys = pieces::serial_keys(options)?;
    let file = File::parse(text, options, &serial_keys, Err)?;
    // A file that is still being written has its whole count already.
    let described = file.parts.len();
    if let Some(Field { line, text }) =
        file.field(COUNT, 0).filter(|it| it.text.parse().is_ok_and(|count: usize| count > described))
    {
        sheet.warnings.at(
            line,
            format_args!("K0100 counts {text} characteristics, and the file has {described}, so it may be cut short"),
        );
    }
    let characteristics = characteristics::read(&file, options)?;
    let serials = pieces::serials(&file, &serial_keys, options)?;
    let serials = Vec::from_iter(serials.iter().map(Option::as_deref));
    let (mut pieces, mut remarked) = (HashSet::new(), HashSet::new());
    let mut tracing = Tracing::default();
    let mut belonging = Belonging::new(&file, &serials, &serial_keys, options);
    // The places with no result since each piece's last result. An empty field has one, and a filler has not.
    let mut gaps = HashMap::<_, usize>::new();
    let (mut only_serials, mut serials_of_parts) = (HashMap::new(), HashMap::<_, HashSet<_>>::new());
    for (value, &serial) in file.values.iter().zip(&serials).filter(|(value, _)| !is_filler(value)) {
        let only = only_serials.entry(value.characteristic).or_insert(serial);
        *only = only.filter(|_| *only == serial);
        serials_of_parts.entry(file.parts[&value.characteristic]).or_default().insert(serial);
    }
    for (value, serial) in file.values.iter().zip(serials) {
        let characteristic = &characteristics[&value.characteristic];
        let part = characteristic.part;
        let (number, by) = (file.text(PART_NUMBER, part), file.text(INSPECTOR, part));
        if is_filler(value) {
            check_filler(value, characteristic)?;
            tracing.pass_on(value);
            let kept = belonging.next(value, serial)?;
            if value.get(ATTRIBUTE) == Some("255") {
                let only = only_serials.get(&value.characteristic).copied().flatten();
                *gaps.entry((value.characteristic, serial.or(only))).or_default() += 1;
                let of_part =
                    serials_of_parts.get(&part).filter(|all| all.len() == 1).and_then(|all| all.iter().next());
                let stated = serial.or_else(|| pieces::real(file.text(PART_SERIAL, part)));
                if let Some(serial) = stated.map(Some).or(of_part.copied()) {
                    let fields = sheet.keep(value.line, kept)?;
                    sheet.empty(
                        Origin { line: value.line, serial, number, fields, ..Origin::default() },
                        &characteristic.name,
                    )?;
                }
            }
            continue;
        }
        let trace = tracing.next(&file, value, options, sheet)?;
        let fields = sheet.keep(value.line, belonging.next(value, serial)?)?;
        let origin = Origin { line: value.line, serial, number, by, when: trace.when, fields };
        if let Some(event) = value.get(EVENT).filter(|&event| event != "0") {
            let cause = format!("the value has the event {}, which only a catalogue explains", quoted(event));
            return Err(Error::at(value.line, format_args!("{cause}; {}", or_ignore(&keys::name(EVENT)))));
        }
        let named = Measure { characteristic: &characteristic.name, ..Measure::default() };
        sheet.skip(origin, named, gaps.remove(&(value.characteristic, serial)).unwrap_or(0))?;
        if !record(&file, value, origin, &trace, characteristic, sheet)? {
            gaps.insert((value.characteristic, serial), 1);
        }
        let result = Measure {
            characteristic: &characteristic.name,
            value: value.get(VALUE).and_then(decimal).filter(|_| !file.is_counted(value.characteristic)),
            unit: characteristic.unit.as_deref(),
            limits: characteristic.limits,
            gauges: &trace.gauges,
            ..Measure::default()
        };
        let names = [NAME[0], SHORT_NAME].into_iter().filter_map(|key| file.text(key, value.characteristic));
        callout::check_names(result, names, options).map_err(|cause| Error::at(value.line, cause))?;
        sheet.described(origin, result, file.text(NAME[1], value.characteristic))?;
        let in_words = value.get(VALUE).and_then(filled).filter(|&text| decimal(text).is_none());
        let has_none = value.get(DEFECTS).and_then(decimal).is_some_and(|count| number::sign(count).is_eq());
        if let Some(text) = in_words.filter(|_| file.is_counted(value.characteristic) && has_none) {
            sheet.remark_on(origin, result, Text::Remark, text)?;
        }
        if let Some(text) = value.get(TEXT).filter(|&text| text != "0") {
            sheet.remark_on(origin, result, Text::Remark, text)?;
        }
        let remarks = CHARACTERISTIC_REMARKS.into_iter().filter_map(|key| remark(&file, key, value.characteristic));
        for (kind, remark) in remarks.filter(|(_, remark)| remarked.insert((value.characteristic, serial, remark.line)))
        {
            sheet.remark_on(Origin { line: remark.line, ..origin }, result, kind, remark.text)?;
        }
        if pieces.insert((part, serial)) {
            for (kind, remark) in PART_REMARKS.into_iter().filter_map(|key| remark(&file, key, part)) {
                sheet.remark(Origin { line: remark.line, ..origin }, kind, remark.text)?;
            }
        }
    }
    check_remarks(&file)
}

/// The results that can be made out of a refused file.
pub(crate) fn skim(text: &str, options: &Options, skim: &mut Skim) -> Result<(), Error> {
    let serial_keys = pieces::serial_keys(options)?;
    let file = File::parse(text, options, &serial_keys, |_| Ok(()))?;
    let described =
        characteristics::names(&file).map(|(at, name)| (at, (name, characteristics::limits(&file, at, options))));
    let (described, serials) = (HashMap::<_, _>::from_iter(described), pieces::serials(&file, &serial_keys, options));
    let mut tracing = Tracing::default();
    for (at, value) in file.values.iter().enumerate() {
        tracing.pass_on(value);
        if is_filler(value) {
            continue;
        }
        skim.date(|times| tracing.when(&file, value, times));
        let serial = match &serials {
            Ok(serials) => Some(serials[at].clone()),
            Err(_) => pieces::own_serial(value, &serial_keys).ok().filter(Option::is_some),
        };
        let number = file.text(PART_NUMBER, file.parts[&value.characteristic]);
        let (name, limits) = &described[&value.characteristic];
        let [measured, defects] = [VALUE, DEFECTS].map(|key| value.get(key).and_then(decimal));
        let fails = measured.is_some_and(|it| limits.iter().any(|limits| limits.exclude(it)))
            || defects.is_some_and(|it| number::sign(it).is_gt());
        let measured = measured.filter(|_| !file.is_counted(value.characteristic));
        let place = (value.line, serial.as_ref().map(|it| (it.as_deref(), number)));
        skim.add(place, [Some(name), None], measured, fails);
        if value.get(ATTRIBUTE).is_some_and(|attribute| attribute != "0") {
            skim.mark(value.line);
        }
        let result = Measure {
            characteristic: name,
            value: measured,
            verdict: fails.then_some(Verdict::Fail),
            unit: file.text(keys::UNIT, value.characteristic),
            limits: limits[0],
            ..Measure::default()
        };
        value.get(TEXT).into_iter().for_each(|text| skim.remark(place, Some(result), text, options));
    }
    Ok(())
}

/// A remark or a field of the shop's own, with what its label makes of it. Programs write 0 for none.
fn remark<'a>(file: &File<'a>, key: u16, index: usize) -> Option<(Text, Field<'a>)> {
    let label = keys::label_of(key).and_then(|label| file.text(label, index));
    Some((label.map_or(Text::Remark, asides::kind_of), file.field(key, index).filter(|field| field.text != "0")?))
}

/// Refuses a field of the shop's own that is more than a remark, and a remark that no value has taken up.
fn check_remarks(file: &File) -> Result<(), Error> {
    let values = file.values.iter().filter(|value| !is_filler(value));
    let measured: HashSet<_> = values.map(|value| value.characteristic).collect();
    let parts: HashSet<_> = measured.iter().map(|index| file.parts[index]).collect();
    let mut remarks: Vec<_> =
        file.fields().filter(|it| PART_REMARKS.contains(&it.0) || CHARACTERISTIC_REMARKS.contains(&it.0)).collect();
    remarks.sort_by_key(|&(key, index, field)| (field.line, key, index));
    for (key, index, Field { line, text }) in remarks {
        let name = keys::name(key);
        let is_taken_up = index == 0 || if key < 2000 { &parts } else { &measured }.contains(&index);
        if trouble::is_adverse(text) && !is_taken_up {
            let cause = format!("{name} remarks {}, but there is no value to show of which piece", quoted(text));
            return Err(Error::at(line, format_args!("{cause}; {}", or_ignore(&name))));
        }
        if let Some((kind, _)) = remark(file, key, index).filter(|_| !is_taken_up) {
            asides::check_unplaced(&name, kind, text).map_err(|cause| Error::at(line, cause))?;
        }
        if let Some(label) = keys::label_of(key).filter(|_| text != "0" || file.text(key - 2, index).is_some()) {
            let label = file.text(label, index).unwrap_or(&name);
            asides::check_own(&name, label, text).map_err(|cause| Error::at(line, cause))?;
        }
    }
    for value in file.values.iter().filter(|value| is_filler(value)) {
        if let Some(text) =
            value.get(TEXT).filter(|&text| text != "0" && !phrases::is_harmless(text, Measure::default()))
        {
            let cause = format!("a value that is marked as empty has the remark {}", quoted(text));
            return Err(Error::at(value.line, format_args!("{cause}; {}", or_ignore(&keys::name(TEXT)))));
        }
    }
    Ok(())
}

/// Returns false if the value only became a flag, and so took no sample.
fn record(
    file: &File,
    value: &Value,
    origin: Origin,
    trace: &Trace,
    required: &Characteristic,
    sheet: &mut Sheet,
) -> Result<bool, Error> {
    let index = value.characteristic;
    let text = value.get(VALUE).and_then(filled);
    let measure = Measure {
        characteristic: &required.name,
        limits: required.limits,
        gauges: &trace.gauges,
        ..Measure::default()
    };
    let mut unclear = |cause: &str| {
        let text = format!("the value {} {cause}", quoted(text.unwrap_or_default()));
        sheet.flag(origin, UNCLEAR_STATUS, Some(measure.characteristic), &text).map(|()| false)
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
        // Programs write 0 as the value of a count.
        if verdict != Some(Verdict::Fail)
            && text.and_then(decimal).is_some_and(|it| number::sign(it).is_ne() && required.excludes(it))
        {
            unclear("is outside its limits, but no defect is counted")?;
        }
        return sheet.measure(origin, None, Measure { verdict, ..measure }).map(|_| true);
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
    sheet
        .measure(origin, text, Measure { value: number, verdict, unit: required.unit.as_deref(), ..measure })
        .map(|_| true)
}
