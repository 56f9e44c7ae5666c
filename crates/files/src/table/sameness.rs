//! Checks that rows which get the same name are about the same thing.

use std::borrow::Cow;

use foldhash::HashMap;

use super::fields::{Field, REQUIRING};
use super::limits::Numbers;
use super::row::Row;
use crate::number::Decimal;
use crate::report::{or_ignore, quoted};
use crate::text_map::{TextNumber, TextNumbers};
use crate::{Error, Options, parts, words};

/// These name repeats.
const IN_TURN: &str = "first second third middle last start end setup final repeat retest";

/// The texts that name a piece or a feature. The last is a unit, for sizes that are not in the feature's first.
type Name = [Option<TextNumber>; 6];

/// A piece or a feature that rows are about.
#[derive(Clone, Copy)]
pub(super) struct Thing(Name, usize);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Aspect {
    Texts,
    Sizes,
    Samples,
}

/// What the first rows have said of a thing.
#[derive(Default)]
struct Firsts {
    unit: Option<TextNumber>,
    /// The title and text of each column, with its line.
    cells: Vec<(Aspect, TextNumber, TextNumber, usize)>,
}

#[derive(Default)]
pub(super) struct Sameness {
    texts: TextNumbers,
    indexes: HashMap<Name, usize>,
    firsts: Vec<Firsts>,
}

impl Sameness {
    pub fn thing<const N: usize>(&mut self, texts: [Option<&str>; N]) -> Thing {
        let mut name = Name::default();
        name[..N].iter_mut().zip(texts).for_each(|(number, text)| *number = self.texts.of_any(text));
        self.named(name)
    }

    fn named(&mut self, name: Name) -> Thing {
        let index = *self.indexes.entry(name).or_insert(self.firsts.len());
        self.firsts.resize_with(self.indexes.len(), Firsts::default);
        Thing(name, index)
    }

    /// Rows of one part must not differ in lot, cavity, revision or the like.
    pub fn of_piece(&mut self, row: &Row, part: [Option<&str>; 2], options: &Options) -> Result<(), Error> {
        let labels = row.labels.pieces.iter().map(|(label, text)| (&**label, &**text));
        let advice = |title: &str| format!("they may be of different pieces; {}", parts::name_also_by(title, options));
        let piece = self.thing(part);
        self.check(row, (piece, Aspect::Texts), texts(row, &[Field::Piece]).chain(labels), advice)
    }

    /// Repeats of a characteristic that nothing tells apart must not differ in these fields.
    pub fn of_feature(&mut self, row: &Row, feature: Thing, fields: &[Field], advice: &str) -> Result<(), Error> {
        self.check(row, (feature, Aspect::Texts), texts(row, fields), |title| two_features(advice, title))
    }

    /// Nor in their nominal or their limits, whatever digits those are written with.
    pub fn of_size(&mut self, row: &Row, mut feature: Thing, numbers: &Numbers) -> Result<(), Error> {
        let mut rooms = [[0; Decimal::MAX_TEXT_BYTES]; REQUIRING.len()];
        let sizes = REQUIRING.into_iter().zip(&mut rooms).filter_map(|(field, room)| {
            let size = numbers.number(row, field).ok()??.without_zeros().text(room);
            Some((row.headings.title(row.headings.column(field)?), size))
        });
        // Limits in another unit than the first row's cannot be compared with its own.
        if let Some(unit) = row.stated(Field::Unit) {
            let unit = words::unit(unit).map_or_else(|| Cow::from(unit.to_lowercase()), Cow::from);
            let (unit, Thing(mut name, index)) = (self.texts.of(&unit), feature);
            if *self.firsts[index].unit.get_or_insert(unit) != unit {
                name[5] = Some(unit);
                feature = self.named(name);
            }
        }
        self.check(row, (feature, Aspect::Sizes), sizes.chain(texts(row, &[Field::ToleranceText])), |title| {
            two_features("feature", title)
        })
    }

    /// In a report that is read as a plan, numbered samples are repeats, but `hole A` and `hole B` are two features.
    pub fn of_named_sample(&mut self, row: &Row, characteristic: &str) -> Result<(), Error> {
        let named = texts(row, &[Field::Sample]).filter(|it| {
            !it.1.contains(char::is_numeric) && !words::split(it.1).iter().any(|word| words::listed(IN_TURN, word))
        });
        let remarks = texts(row, &[Field::Remark]).filter(|_| row.stated(Field::Sample).is_none());
        let feature = self.thing([Some(characteristic), row.stated(Field::Part)]);
        self.check(row, (feature, Aspect::Samples), named.chain(remarks), |title| two_features("axis", title))
    }

    fn check<'t>(
        &mut self,
        row: &Row,
        (Thing(_, index), aspect): (Thing, Aspect),
        texts: impl Iterator<Item = (&'t str, &'t str)>,
        advice: impl Fn(&str) -> String,
    ) -> Result<(), Error> {
        let known = &mut self.firsts[index].cells;
        for (title, text) in texts {
            let (column, text) = (self.texts.of(title), self.texts.of(text));
            match known.iter().find(|entry| (entry.0, entry.1) == (aspect, column)) {
                None => known.push((aspect, column, text, row.line)),
                Some((.., first, _)) if *first == text => {}
                Some((.., line)) => {
                    let (shown, ignore) = (quoted(title), or_ignore(title));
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

/// Each after the title of its column.
fn texts<'a>(row: &Row<'a>, fields: &[Field]) -> impl Iterator<Item = (&'a str, &'a str)> {
    fields.iter().flat_map(|&field| row.all(field)).map(|(at, text)| (row.headings.title(at), text))
}
