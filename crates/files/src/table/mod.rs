//! CSV: one row for each measurement, or for each characteristic of a plan.

mod fields;
mod headings;
mod labels;
mod limits;
mod marks;
mod results;
mod row;
mod rows;
mod sameness;
mod verdicts;

use std::collections::BTreeSet;

pub(crate) use fields::Field;
use limits::{Judging, Numbers};
use rows::Table;
use sameness::Sameness;

use crate::report::{Warnings, quoted};
use crate::sheet::{Measure, Origin, PART_FAILED, Sheet};
use crate::{Characteristic, Error, Options, words};

pub(crate) fn results(text: &str, options: &Options, sheet: &mut Sheet) -> Result<(), Error> {
    let table = Table::find(text, options, &[Field::Value, Field::Verdict, Field::Conforms])?;
    let numbers = Numbers::survey(&table, options)?;
    let (mut pieces, mut features) = (Sameness::default(), Sameness::default());
    let (mut parts, mut above) = (BTreeSet::new(), results::Above::default());
    let labels = table.each_row(|row| {
        let (serial, number) = (row.of_part(Field::Part)?, row.of_part(Field::PartNumber)?);
        let origin =
            Origin { line: row.line, serial, number, by: row.or_label(Field::By), time: row.or_label(Field::At) };
        let (characteristic, feature, sample) = (row.characteristic()?, row.feature(), row.get(Field::Sample));
        let named =
            Measure { characteristic: &characteristic, feature: feature.as_deref(), sample, ..Measure::default() };
        // With no serial and no --part, the rows are recorded as those of a part number, whatever their pieces.
        if serial.is_some() || options.part.is_some() {
            pieces.of_piece(row, [serial, number])?;
        }
        if let (None, Some(part), false) = (serial, &options.part, options.rename) {
            row.check_named_as(part)?;
        }
        let name = [serial, number, Some(&characteristic), named.feature, sample];
        features.of_feature(
            row,
            &name,
            &[Field::Detail, Field::Description, Field::Requirement, Field::Remark],
            "feature",
        )?;
        if parts.len() < 2 {
            parts.insert([serial, number].map(|name| name.map(str::to_owned)));
        }
        results::record(row, &numbers, origin, named, &mut above, sheet)
    })?;

    let remarks = labels.remarks.iter().filter(|(_, text)| words::tells_of_trouble(text));
    let fails = labels.fails.iter().take(1).map(|&line| (line, None));
    for (line, remark) in fails.chain(remarks.map(|(line, text)| (*line, Some(text)))) {
        let (Some([serial, number]), 1) = (parts.first(), parts.len()) else {
            let fix = "split the file by part, or give --ignore LABEL";
            return Err(Error::at(line, format_args!("this tells of a failure, but not of which part; {fix}")));
        };
        let origin = Origin { line, serial: serial.as_deref(), number: number.as_deref(), ..Origin::default() };
        match remark {
            Some(text) => sheet.remark(origin, None, text)?,
            None => sheet.flag(origin, PART_FAILED, None, "the part failed inspection")?,
        }
    }
    Ok(())
}

pub(crate) fn plan(
    text: &str,
    options: &Options,
    warnings: &mut Warnings,
) -> Result<Vec<(usize, Characteristic)>, Error> {
    let needs = [Field::Nominal, Field::Lower, Field::Upper, Field::Requirement, Field::Description, Field::Required];
    let table = Table::find(text, options, &needs)?;
    let numbers = Numbers::survey(&table, options)?;
    let (mut plan, mut features) = (Vec::new(), Sameness::default());
    table.each_row(|row| {
        let characteristic = row.characteristic()?;
        // One line of a plan is met by one measurement, so it cannot stand for two features.
        features.of_feature(row, &[Some(&characteristic)], &[Field::Feature, Field::Detail], "axis")?;
        let stated = numbers.required(row, Judging::AnyValue)?;
        let required = match row.get(Field::Required) {
            None => !stated.is_reference,
            Some("x" | "X") => true,
            Some(word) => verdicts::yes_or_no(word)
                .ok_or_else(|| row.error(format_args!("required is {}, not yes or no", quoted(word))))?,
        };
        if required && stated.nominal.is_some() && stated.limits.is_open() {
            let name = quoted(&characteristic);
            warnings
                .at(row.line, format_args!("{name} has a nominal and no limits, so the plan cannot judge its values"));
        }
        let characteristic = Characteristic {
            characteristic,
            nominal: stated.nominal,
            limits: stated.limits,
            unit: row.unit([stated.unit, None])?.map(str::to_owned),
            requirement: row.get(Field::Requirement).or(row.get(Field::Description)).map(str::to_owned),
            required,
        };
        plan.push((row.line, characteristic));
        Ok(())
    })?;
    Ok(plan)
}
