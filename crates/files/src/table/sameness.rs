//! Checks that rows which get the same name are about the same thing.

use std::collections::HashMap;

use super::fields::{Field, REQUIRING};
use super::limits::Numbers;
use super::row::Row;
use crate::report::{or_ignore, quoted};
use crate::{Error, Options, parts, words};

/// These name repeats.
const IN_TURN: &str = "first second third middle last start end setup final repeat retest";

#[derive(Default)]
pub(super) struct Sameness {
    /// The first text of each column, with its line, for each thing that has a name.
    firsts: HashMap<String, Vec<(String, String, usize)>>,
    /// The first unit of each.
    units: HashMap<String, String>,
}

impl Sameness {
    /// Rows of one part must not differ in lot, cavity, revision or the like.
    pub fn of_piece(&mut self, row: &Row, part: [Option<&str>; 2], options: &Options) -> Result<(), Error> {
        let texts = texts(row, &[Field::Piece]).chain(row.labels.pieces.iter().cloned());
        self.check(
            row,
            || format!("{part:?}"),
            texts,
            |title| format!("they may be of different pieces; {}", parts::name_also_by(title, options)),
        )
    }

    /// Repeats of a characteristic that nothing tells apart must not differ in these fields.
    pub fn of_feature(
        &mut self,
        row: &Row,
        name: &[Option<&str>],
        fields: &[Field],
        advice: &str,
    ) -> Result<(), Error> {
        self.check(row, || format!("{name:?}"), texts(row, fields), |title| two_features(advice, title))
    }

    /// Nor in their nominal or their limits, whatever digits those are written with.
    pub fn of_size(&mut self, row: &Row, name: &[Option<&str>], numbers: &Numbers) -> Result<(), Error> {
        let sizes = REQUIRING.into_iter().filter_map(|field| {
            let size = numbers.number(row, field).ok()??.to_string();
            let size = if size.contains('.') { size.trim_end_matches('0').trim_end_matches('.') } else { &size };
            Some((row.headings.title(row.headings.column(field)?), size.to_owned()))
        });
        // Limits in another unit than the first row's cannot be compared with its own.
        let unit = row.stated(Field::Unit).map(str::to_lowercase).map(|it| words::unit(&it).map_or(it, str::to_owned));
        let unit = unit.filter(|unit| unit != self.units.entry(format!("{name:?}")).or_insert_with(|| unit.clone()));
        let sizes = sizes.chain(texts(row, &[Field::ToleranceText]));
        self.check(row, || format!("{:?}", (name, &unit)), sizes, |title| two_features("feature", title))
    }

    /// In a report that is read as a plan, numbered samples are repeats, but `hole A` and `hole B` are two features.
    pub fn of_named_sample(&mut self, row: &Row, characteristic: &str) -> Result<(), Error> {
        let named = texts(row, &[Field::Sample]).filter(|it| {
            !it.1.contains(char::is_numeric) && !words::split(&it.1).iter().any(|word| words::listed(IN_TURN, word))
        });
        let remarks = texts(row, &[Field::Remark]).filter(|_| row.stated(Field::Sample).is_none());
        let name = || format!("{:?}", (characteristic, row.stated(Field::Part)));
        self.check(row, name, named.chain(remarks), |title| two_features("axis", title))
    }

    fn check(
        &mut self,
        row: &Row,
        name: impl Fn() -> String,
        texts: impl Iterator<Item = (String, String)>,
        advice: impl Fn(&str) -> String,
    ) -> Result<(), Error> {
        let mut texts = texts.peekable();
        if texts.peek().is_none() {
            return Ok(());
        }
        let known = self.firsts.entry(name()).or_default();
        for (title, text) in texts {
            match known.iter().find(|entry| entry.0 == title) {
                None => known.push((title, text, row.line)),
                Some((_, first, _)) if *first == text => {}
                Some((_, _, line)) => {
                    let (shown, ignore) = (quoted(&title), or_ignore(&title));
                    let advice = advice(&shown);
                    return Err(
                        row.error(format_args!("this row and line {line} differ in {shown}, so {advice}; {ignore}"))
                    );
                }
            }
        }
        Ok(())
    }
}

fn two_features(advice: &str, title: &str) -> String {
    format!("they may be of different features; if so, give --column {advice}={title}")
}

fn texts(row: &Row, fields: &[Field]) -> impl Iterator<Item = (String, String)> {
    fields.iter().flat_map(|&field| row.all(field)).map(|(at, text)| (row.headings.title(at), text.to_owned()))
}
