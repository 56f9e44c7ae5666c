//! CSV: one row for each measurement, or for each characteristic of a plan.

mod headings;
mod limits;
mod marks;
mod rows;

pub(crate) use headings::Field;
use limits::Numbers;
use rows::{Row, Table};

use crate::number::Limits;
use crate::report::{Warnings, quoted};
use crate::sheet::{self, Measure, Origin, Sheet, Verdict};
use crate::{Characteristic, Error, Options};

pub(crate) fn results(text: &str, options: &Options, sheet: &mut Sheet) -> Result<(), Error> {
    let table = Table::find(text, options, &[Field::Value, Field::Verdict], sheet.warnings)?;
    let numbers = Numbers::survey(&table, options)?;
    table.each_row(|row| {
        let origin = Origin {
            line: row.line,
            serial: serial(row)?,
            number: row.get(Field::PartNumber),
            by: row.get(Field::By),
            time: row.get(Field::At),
        };
        let mut verdict = match row.stated(Field::Verdict) {
            Some(word) => Some(sheet::verdict(word).ok_or_else(|| {
                Error::at(row.line, format_args!("the verdict {} is neither pass nor fail", quoted(word)))
            })?),
            None => None,
        };
        let mut text = row.get(Field::Value);
        // A go/no-go check has its verdict where others have a value.
        if let Some(word) = text.and_then(sheet::verdict) {
            text = None;
            verdict = verdict.filter(|&verdict| verdict == Verdict::Fail).or(Some(word));
        }
        let measure = Measure {
            characteristic: characteristic(row)?,
            sample: row.get(Field::Sample),
            value: text.map(|text| numbers.marks.read(row.line, text)).transpose()?.flatten(),
            verdict,
            unit: row.unit(),
            limits: numbers.limits(row)?,
            gauge: row.get(Field::Gauge),
        };
        sheet.measure(origin, text, measure)
    })
}

pub(crate) fn plan(
    text: &str,
    options: &Options,
    warnings: &mut Warnings,
) -> Result<Vec<(usize, Characteristic)>, Error> {
    let needs = [Field::Nominal, Field::Lower, Field::Upper, Field::Requirement, Field::Required];
    let table = Table::find(text, options, &needs, warnings)?;
    let numbers = Numbers::survey(&table, options)?;
    let mut plan = Vec::new();
    table.each_row(|row| {
        let required = match row.get(Field::Required).map(str::to_lowercase).as_deref() {
            None | Some("true" | "yes" | "y" | "1" | "x") => true,
            Some("false" | "no" | "n" | "0") => false,
            Some(word) => return Err(Error::at(row.line, format_args!("required is {}, not yes or no", quoted(word)))),
        };
        let characteristic = Characteristic {
            characteristic: characteristic(row)?.to_owned(),
            nominal: numbers.number(row, Field::Nominal)?,
            limits: numbers.limits(row)?,
            unit: row.unit().map(str::to_owned),
            requirement: row.get(Field::Requirement).map(str::to_owned),
            required,
        };
        if required && characteristic.nominal.is_some() && characteristic.limits == Limits::default() {
            let name = quoted(&characteristic.characteristic);
            warnings.at(row.line, format_args!("{name} has a nominal and no limits, so any value passes"));
        }
        plan.push((row.line, characteristic));
        Ok(())
    })?;
    Ok(plan)
}

fn characteristic<'a>(row: &Row<'a>) -> Result<&'a str, Error> {
    row.get(Field::Characteristic).ok_or_else(|| Error::at(row.line, "the row names no characteristic"))
}

fn serial<'a>(row: &Row<'a>) -> Result<Option<&'a str>, Error> {
    match row.get(Field::Part) {
        Some(text) if text.contains("E+") && crate::number::parse(&text.replace(',', ".")).is_some() => {
            Err(Error::at(row.line, format_args!("a spreadsheet has rounded the serial number to {}", quoted(text))))
        }
        serial => Ok(serial),
    }
}
