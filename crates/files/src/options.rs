//! What a user can say about a file. Each type parses from its command-line form, which is also its form in JSON.

use std::fmt;
use std::str::FromStr;

use jiff::fmt::strtime;
use jiff::tz::Offset;
use serde::{Deserialize, Deserializer};

use crate::remembered::remembered;
use crate::report::quoted;
use crate::table::{self, Field};
use crate::{Loading, time};

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    /// `--part`. `{serial}` and `{number}` in it stand for the file's serial number and part number.
    pub part: Option<String>,
    /// `--column`, for CSV headings that are not recognised.
    pub columns: Vec<Column>,
    /// `--decimal`, for CSV that does not show whether `1,234` is about one or about a thousand.
    pub decimal: Option<DecimalMark>,
    /// `--lower-tolerance`, for CSV that does not show whether a `-Tol` of `0.1` lies above or below nominal.
    pub lower_tolerance: Option<LowerTolerance>,
    /// `--encoding`: a label such as `windows-1252`. The default is UTF-8, and a byte-order mark overrides both.
    pub encoding: Option<String>,
    /// `--utc-offset`, for times that the file gives without one, or with the name of a zone such as `PST`.
    pub utc_offset: Option<UtcOffset>,
    /// `--date-order`, for files that do not show which day `03/04/2026` is.
    pub date_order: Option<DateOrder>,
    /// Gives the zone of local times, and shows which times have not come yet. Without it, local times are unknown.
    #[serde(skip)]
    pub loading: Option<Loading>,
    /// `--blank-tolerance`, for CSV that gives a size a tolerance on one side and an empty cell on the other.
    pub blank_tolerance: Option<BlankTolerance>,
    /// `--gauge-list`, for a text such as `1042, 1077`.
    pub gauge_list: Option<GaugeList>,
    /// `--blank-gauge`, for a value that names no gauge below one that does.
    pub blank_gauge: Option<BlankCell>,
    /// `--blank-field`, for an empty operation, revision, lot or the like below a filled one.
    pub blank_field: Option<BlankCell>,
    /// `--ignore`: the columns, labels, QIF elements and K-fields that the user knows not to matter.
    pub ignore: Vec<String>,
    /// `--same-piece`: results that have the same serial number, or none, are of one piece.
    pub same_piece: bool,
    /// `--missing-serial`: the serial number of the one QIF component that has none.
    pub missing_serial: Option<String>,
    /// `--one-serial`: a serial number such as `S1/S2` is that of one part, and no list.
    pub one_serial: bool,
    /// `--rename`: `--part` is right, although the file gives another serial number or part number.
    pub rename: bool,
}

impl Options {
    /// The headings that `--column` gives the field, in the order in which they were given.
    pub(crate) fn given(&self, field: Field) -> impl Iterator<Item = &str> {
        self.columns.iter().filter(move |it| it.field == field && !it.heading.is_empty()).map(|it| &*it.heading)
    }

    pub(crate) fn ignores(&self, name: &str) -> bool {
        if self.ignore.is_empty() {
            return false;
        }
        let lower_case = name.trim().to_lowercase();
        // A refusal shows only the start of a long text, with its control characters escaped.
        let shown = remembered!(name, String, quoted(name.trim()));
        let shown = shown.trim_end_matches('.').strip_prefix('"').and_then(|it| it.strip_suffix('"'));
        let is_shown_as = |ignored: &str| shown == Some(ignored);
        self.ignore.iter().any(|ignored| {
            ignored.trim().to_lowercase() == lower_case
                || is_shown_as(ignored)
                || ignored.contains('"') && is_shown_as(&ignored.replace('"', "\\\""))
        })
    }

    /// The gauge of a value that names none, below a value that names `above`.
    pub(crate) fn blank_gauge<'a>(&self, above: &'a str) -> Result<Option<&'a str>, String> {
        let fix = "give --blank-gauge above or --blank-gauge none";
        let doubt = || format!("this value names no gauge, and may have {} from above; {fix}", quoted(above));
        Ok((self.blank_gauge.ok_or_else(doubt)? == BlankCell::Above).then_some(above))
    }

    /// Whether an empty operation, revision, lot or the like has the text `above` it.
    pub(crate) fn blank_field(&self, title: &str, above: &str) -> Result<bool, String> {
        let fix = "give --blank-field above or --blank-field none";
        let doubt = || format!("{} is not stated here, and may be {} from above; {fix}", quoted(title), quoted(above));
        Ok(self.blank_field.ok_or_else(doubt)? == BlankCell::Above)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BlankTolerance {
    /// The nominal is the limit on that side.
    Zero,
    /// That side has no limit.
    Open,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DateOrder {
    DayFirst,
    MonthFirst,
    YearFirst,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum GaugeList {
    /// The whole text is one gauge's name.
    One,
    Several,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BlankCell {
    /// It has the last text above it, as in a merged cell.
    Above,
    None,
}

/// `FIELD=HEADING`: read a field from the column with that heading. `FIELD=` reads it from none.
#[derive(Debug, Clone)]
pub struct Column {
    pub(crate) field: Field,
    pub(crate) heading: String,
    /// The name under which its text is kept, for a `FIELD` such as `lot`.
    pub(crate) kept_as: Option<&'static str>,
    as_given: String,
}

impl FromStr for Column {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (field, heading) = text.split_once('=').ok_or("expected FIELD=HEADING, such as value=Actual")?;
        let (kept_as, field) = match table::given_as(field) {
            Some(_) if heading.is_empty() => {
                return Err(format!("expected a heading; to read no {field}, give --ignore"));
            }
            Some((name, field)) => (Some(name), field),
            None => (None, field.parse()?),
        };
        Ok(Self { field, heading: heading.to_owned(), kept_as, as_given: text.to_owned() })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DecimalMark {
    Point,
    Comma,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LowerTolerance {
    /// The lower limit is nominal plus the tolerance.
    Signed,
    /// The lower limit is nominal minus the tolerance.
    Unsigned,
}

/// `+01:00` for times that name no zone, or `EST=-05:00` for those that name this one. Commas join several.
#[derive(Debug, Clone)]
pub struct UtcOffset {
    by_zone: Vec<(Option<String>, Offset)>,
    as_given: String,
}

impl UtcOffset {
    pub(crate) fn of(&self, zone: Option<&str>) -> Option<Offset> {
        let zone = zone.map(str::to_uppercase);
        self.by_zone.iter().find(|it| it.0 == zone).map(|it| it.1)
    }
}

impl FromStr for UtcOffset {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut all = Self { by_zone: Vec::new(), as_given: text.to_owned() };
        for piece in text.split(',') {
            let (zone, offset) = piece.split_once('=').map_or((None, piece), |it| (Some(it.0.trim()), it.1));
            let offset = strtime::parse("%:z", offset.trim()).ok().and_then(|time| time.offset());
            let offset = offset.ok_or("expected an offset such as +01:00, or a zone's such as EST=-05:00")?;
            if zone.is_some_and(|zone| !time::may_mean_several_zones(zone)) {
                return Err("only a name that may mean several zones, such as EST or IST, takes an offset");
            } else if all.of(zone).is_some() {
                return Err("a zone has one offset");
            }
            all.by_zone.push((zone.map(str::to_uppercase), offset));
        }
        Ok(all)
    }
}

/// Gives each choice its word, and perhaps a second spelling.
macro_rules! choices {
    ($($type:ident, $expected:literal: $($choice:ident $word:literal $(or $other:literal)?),+;)*) => {$(
        impl FromStr for $type {
            type Err = &'static str;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                match text {
                    $($word $(| $other)? => Ok(Self::$choice),)+
                    _ => Err(concat!("expected ", $expected)),
                }
            }
        }

        impl fmt::Display for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(match self { $(Self::$choice => $word,)+ })
            }
        }
    )*};
}

choices! {
    BlankCell, "above or none": Above "above", None "none";
    BlankTolerance, "zero or open": Zero "zero", Open "open";
    DateOrder, "day-first, month-first or year-first": DayFirst "day-first", MonthFirst "month-first", YearFirst "year-first";
    DecimalMark, "point or comma": Point "point" or ".", Comma "comma" or ",";
    GaugeList, "one or several": One "one", Several "several";
    LowerTolerance, "signed or unsigned": Signed "signed", Unsigned "unsigned";
}

impl fmt::Display for Column {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.as_given)
    }
}

impl fmt::Display for UtcOffset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.as_given)
    }
}

macro_rules! deserialize_from_text {
    ($($type:ty),*) => {$(
        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
            }
        }
    )*};
}

deserialize_from_text!(BlankCell, BlankTolerance, Column, DateOrder, DecimalMark, GaugeList, LowerTolerance, UtcOffset);
