//! CSV: one row for each measurement, or for each characteristic of a plan.

mod belonging;
mod dates;
mod extremes;
mod fields;
mod headings;
mod labels;
mod limits;
mod marks;
mod merged;
mod results;
mod row;
mod rows;
mod sameness;
mod skim;
mod sorting;
mod verdicts;

use std::collections::{BTreeSet, HashMap};

use belonging::Belonging;
pub(crate) use belonging::{given_as, of_label as kept_of_label, usual_of};
pub(crate) use fields::Field;
pub(crate) use labels::field_of_label;
use limits::{Judging, Numbers};
use merged::Merged;
use row::Row;
use rows::Table;
use sameness::Sameness;
pub(crate) use skim::skim;
pub(crate) use verdicts::{FIELDS as VERDICTS, read as read_verdict, yes_or_no};

use crate::kept;
use crate::number::{self, Limits};
use crate::plan::{self, PartNumbers, Stated};
use crate::report::{Warnings, quoted};
use crate::sheet::{Measure, Origin, PART_FAILED, Sheet};
use crate::{Characteristic, Error, Options, asides, callout, parts, phrases, trouble};

const RESULTS: [Field; 3] = [Field::Value, Field::Verdict, Field::Conforms];

pub(crate) fn results(text: &str, options: &Options, sheet: &mut Sheet) -> Result<(), Error> {
    let table = Table::find(text, options, &RESULTS)?;
    let (numbers, labels) = Numbers::survey(&table, options)?;
    let mut dates = dates::Dates::below(labels.closing_times().map_err(Error::new)?);
    let (mut pieces, mut features) = (Sameness::default(), Sameness::default());
    let (mut parts, mut above) = (BTreeSet::new(), results::Above::default());
    let (mut belonging, mut has_warned) = (Belonging::below(labels.closing_kept()), false);
    let mut merged = Merged::of_results();
    table.each_row(|row| {
        let cells = merged.fill(row, sorting::has_a_finding(row), options)?;
        let row = &Row { cells: cells.as_ref().unwrap_or(row.cells), ..*row };
        let (serial, number) = (row.serial(options)?, row.of_part(Field::PartNumber)?);
        let serial = serial.as_deref();
        let when = dates.next(row, options, &mut sheet.times)?;
        let by = row.or_label(Field::By);
        let (characteristic, feature, sample) = (row.characteristic()?, row.feature(), row.get(Field::Sample));
        let named =
            Measure { characteristic: &characteristic, feature: feature.as_deref(), sample, ..Measure::default() };
        pieces.of_piece(row, [serial, number], options)?;
        if let Some(name) = options.part.as_deref().filter(|_| !options.rename) {
            let name = parts::filled_in(name, serial, number);
            let count = (serial.is_none() || name.contains('/')).then(|| row.check_named_as(&name)).transpose()?;
            if let Some(count) =
                count.flatten().filter(|_| serial.is_none() && !std::mem::replace(&mut has_warned, true))
            {
                let name = quoted(&name);
                sheet
                    .warnings
                    .at(row.line, format_args!("partnb {count} is taken for a count of runs, and the part is {name}"));
            }
        }
        row.is_required()?;
        let thing = features.thing([serial, number, Some(&characteristic), named.feature, sample]);
        features.of_feature(
            row,
            thing,
            &[Field::Detail, Field::Description, Field::Requirement, Field::Remark],
            "feature",
        )?;
        features.of_size(row, thing, &numbers)?;
        sheet.numbering = sheet.numbering.take().or_else(|| row.numbering());
        let fields = sheet.keep(row.line, belonging.next(row, [serial, number], options)?)?;
        let origin = Origin { line: row.line, serial, number, by, when, fields };
        if parts.len() < 2 {
            parts.insert([serial, number].map(|name| name.map(str::to_owned)));
        }
        results::record(row, &numbers, origin, named, &mut above, options, sheet)
    })?;

    sheet.check_descriptions()?;
    let only = parts.first().filter(|_| parts.len() == 1);
    // Other labels say the same of one report. The same label again is that of a further report.
    let fails = labels.fails.iter().filter(|it| it.1 == labels.fails[0].1).map(|&(line, _)| (line, None));
    for (line, remark) in fails.chain(labels.remarks.iter().map(|(line, kind, text)| (*line, Some((*kind, text))))) {
        let Some([serial, number]) = only else {
            let fix = "split the file by part, or give --ignore LABEL";
            match remark.filter(|(_, text)| !trouble::is_adverse(text)) {
                Some((_, text)) if options.ignores(text) => {}
                Some((kind, text)) => {
                    let gauges = &Vec::from_iter(labels.all(Field::Gauge).map(|label| &*label.value));
                    if !phrases::is_harmless(text, Measure { gauges, ..Measure::default() }) {
                        asides::check_unplaced(text, kind, text).map_err(|cause| Error::at(line, cause))?;
                    }
                }
                None => {
                    return Err(Error::at(line, format_args!("this tells of a failure, but not of which part; {fix}")));
                }
            }
            continue;
        };
        let origin = Origin { line, serial: serial.as_deref(), number: number.as_deref(), ..Origin::default() };
        match remark {
            Some((kind, text)) => sheet.remark(origin, kind, text)?,
            None => sheet.flag(origin, PART_FAILED, None, "the part failed inspection")?,
        }
    }
    Ok(())
}

const MAY_BE_A_COUNT: &str =
    "with no 1 beside it, 0 may be the count that is required; write no if the line is optional";

pub(crate) fn plan(text: &str, options: &Options, warnings: &mut Warnings) -> Result<Stated, Error> {
    let needs = [Field::Nominal, Field::Lower, Field::Upper, Field::Requirement, Field::Description, Field::Required];
    let table = Table::find(text, options, &needs)?;
    let (numbers, labels) = Numbers::survey(&table, options)?;
    let (mut belonging, mut revisions) = (Belonging::below(labels.closing_kept()), Vec::new());
    let (mut zero, mut has_a_one, mut marks) = (None, false, plan::Marks::default());
    let (mut plan, mut features, mut part_numbers) = (Vec::new(), Sameness::default(), PartNumbers::new());
    let (mut merged, mut lines, mut above) = (Merged::of_a_plan(), HashMap::new(), None);
    table.each_row(|row| {
        let cells = merged.fill(row, true, options)?;
        let row = &Row { cells: cells.as_ref().unwrap_or(row.cells), ..*row };
        let characteristic = row.characteristic()?;
        // One line of a plan is met by one measurement, so it cannot stand for two features.
        let thing = features.thing([Some(&*characteristic)]);
        features.of_feature(row, thing, &[Field::Feature, Field::Detail], "axis")?;
        let has_results = RESULTS.into_iter().chain([Field::Part]).any(|field| row.stated(field).is_some());
        has_results.then(|| features.of_named_sample(row, &characteristic)).transpose()?;
        let stated = numbers.required(row, Judging::AnyValue)?;
        let demanded = (stated.limits, row.is_required()?);
        let earlier = lines.insert(characteristic.clone(), (row.line, demanded));
        let is_doubled =
            above.replace((row.line + 1, row.cells.clone())).is_some_and(|it| it.0 == row.line && it.1 == *row.cells);
        if let Some((line, _)) = earlier.filter(|it| it.1 == demanded && !has_results && !is_doubled) {
            let fix = "give each feature its own name, or --column axis=HEADING";
            return Err(row.error(format_args!("{} is also on line {line}; {fix}", quoted(&characteristic))));
        }
        if row.stated(Field::Value).is_none() || stated.limits.is_open() {
            extremes::measured(row, &numbers, stated.limits)?;
        }
        match row.get(Field::Required) {
            Some("0") => zero = zero.take().or_else(|| Some(row.error_in(Field::Required, MAY_BE_A_COUNT))),
            answer => has_a_one |= answer == Some("1"),
        }
        let required = row.is_required()?.unwrap_or(!stated.is_reference);
        match (row.of_part(Field::PartNumber)?, part_numbers.first()) {
            (Some(number), None) => part_numbers.push((row.line, number.to_owned())),
            (Some(number), Some((line, first))) if number != first => {
                let cause = format!("this row and line {line} are about different part numbers; split the file");
                return Err(row.error_in(Field::PartNumber, cause));
            }
            _ => {}
        }
        if required && stated.nominal.is_some() && stated.limits.is_open() {
            let name = quoted(&characteristic);
            warnings
                .at(row.line, format_args!("{name} has a nominal and no limits, so the plan cannot judge its values"));
        }
        // A dial may give a zone's width with a sign, which must not make it pass.
        let names = [Field::Characteristic, Field::Description, Field::Requirement, Field::Detail];
        let is_zone =
            names.into_iter().flat_map(|field| row.all(field)).any(|it| callout::names_a_geometric_zone(it.1));
        let below = stated.limits.upper.filter(|&upper| is_zone && number::sign(upper).is_gt()).map(number::negate);
        let all = belonging.next(row, [None; 2], options)?;
        revisions.extend(plan::revision_in(&all).map(|it| (row.line, it.clone())));
        let serial = row.serial(options).ok().flatten();
        marks.add(row.line, serial.as_deref(), &all, options)?;
        let details = belonging::cells(row).filter(|(field, kept)| match field {
            Field::Description => row.get(Field::Requirement).is_some(),
            Field::Detail => true,
            // Every part gets these lines, so they have nothing of one piece.
            _ => serial.is_none() && !plan::is_held_otherwise(kept),
        });
        let characteristic = Characteristic {
            fields: kept::fields(details.map(|(_, kept)| kept)).map_err(|cause| row.error(cause))?,
            demands: plan::demands_of_a_line(all).map_err(|cause| row.error(cause))?,
            characteristic,
            nominal: stated.nominal,
            limits: Limits { lower: stated.limits.lower.or(below), ..stated.limits },
            unit: row.unit([stated.unit, None], options)?.map(str::to_owned),
            requirement: row.get(Field::Requirement).or(row.get(Field::Description)).map(str::to_owned),
            required,
        };
        plan.push((row.line, characteristic));
        Ok(())
    })?;
    zero.filter(|_| !has_a_one).map_or(Ok(Stated { rows: plan, numbers: part_numbers, revisions, marks }), Err)
}
