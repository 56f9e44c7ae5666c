//! Which options each reader follows. Any other is refused, since its user would believe that it had taken effect.
//!
//! An option that answers a question, as `--decimal` and `--ignore` do, is followed if the reader can ask that question.
//! So a shop may give such an option with every file of a format.

use crate::table::Field;
use crate::text::Format::{self, Csv, Dfq, JsonLines, Qif};
use crate::{Error, Options};

/// What a file is read as.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Results,
    Plan,
}

const CONVERTED: &[Format] = &[Csv, Qif, Dfq];
const ALL: &[Format] = &[Csv, Qif, Dfq, JsonLines];

/// Refuses the first option that the reader of this format would pass over.
pub(crate) fn check(options: &Options, format: Format, purpose: Purpose) -> Result<(), Error> {
    // A new option does not compile until it has a row below.
    let Options {
        part,
        columns,
        decimal,
        lower_tolerance,
        encoding,
        utc_offset,
        date_order,
        loading: _,
        blank_tolerance,
        gauge_list,
        blank_gauge,
        blank_field,
        ignore,
        same_piece,
        missing_serial,
        one_serial,
        rename,
    } = options;
    let is_not_the_part = columns.iter().any(|it| it.field != Field::Part);
    // Each option, whether it is given, and the formats that follow it in results and in a plan.
    let rows: [(&str, bool, &[Format], &[Format]); _] = [
        ("--part", part.is_some(), ALL, &[]),
        ("--rename", *rename, if part.is_some() { CONVERTED } else { &[] }, &[]),
        ("--column", !columns.is_empty(), if is_not_the_part { &[Csv] } else { &[Csv, Dfq] }, &[Csv]),
        ("--ignore", !ignore.is_empty(), CONVERTED, CONVERTED),
        ("--encoding", encoding.is_some(), ALL, ALL),
        ("--decimal", decimal.is_some(), &[Csv], &[Csv]),
        ("--lower-tolerance", lower_tolerance.is_some(), &[Csv], &[Csv]),
        ("--blank-tolerance", blank_tolerance.is_some(), &[Csv], &[Csv]),
        ("--blank-field", blank_field.is_some(), &[Csv, Dfq], &[Csv]),
        ("--blank-gauge", blank_gauge.is_some(), &[Csv, Dfq], &[]),
        ("--gauge-list", gauge_list.is_some(), CONVERTED, &[]),
        ("--utc-offset", utc_offset.is_some(), CONVERTED, &[]),
        ("--date-order", date_order.is_some(), CONVERTED, &[]),
        ("--one-serial", *one_serial, CONVERTED, &[]),
        ("--same-piece", *same_piece, &[Qif, Dfq], &[]),
        ("--missing-serial", missing_serial.is_some(), &[Qif], &[]),
    ];
    for (option, is_given, in_results, in_a_plan) in rows {
        let (followers, what) = if purpose == Purpose::Plan { (in_a_plan, "plan") } else { (in_results, "file") };
        if is_given && !followers.contains(&format) {
            return Err(passed_over(option, &format!("this {} {what}", format.name())));
        }
    }
    Ok(())
}

pub(crate) fn passed_over(option: &str, file: &str) -> Error {
    Error::new(format_args!("{option} as given does nothing for {file}; leave it out"))
}
