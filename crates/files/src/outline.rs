//! What a tablet must know of a file beside its patches, to tell the old rows from the new.

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outline {
    pub name: String,
    /// Decoded, and with line feeds for line ends. JSON Lines have none, since their patches are their text.
    pub text: Option<String>,
    /// One for each patch.
    pub places: Vec<Place>,
    pub empty_rows: Vec<EmptyRow>,
    /// The heading of a column such as `No.`, which may count the rows or may name their features.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub numbering: Option<String>,
}

/// Where a patch comes from. It travels as a list, since a file may have a million.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(from = "Listed", into = "Listed")]
pub struct Place {
    /// In the text, counted from 1.
    pub line: usize,
    pub clock: Clock,
    /// Its place among the values of its characteristic and feature, if the file gives it no sample. From 2 on, its sample
    /// ends in this number.
    pub number: Option<usize>,
    /// How far ahead of UTC its time was taken to be, if the file does not say.
    pub offset_s: Option<i32>,
}

#[derive(Serialize, Deserialize)]
struct Listed(usize, Clock, Option<usize>, #[serde(default, skip_serializing_if = "Option::is_none")] Option<i32>);

/// Whose time of day a row has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Clock {
    /// It lacks a day or a time of day. Databases write a bare date as its midnight, so that counts as none.
    None,
    /// That of its table, job or inspection, which a later test may have too.
    Inherited,
    Own,
}

/// A row that names a characteristic and has no result.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmptyRow {
    pub line: usize,
    pub part: String,
    pub characteristic: String,
}

impl From<Listed> for Place {
    fn from(Listed(line, clock, number, offset_s): Listed) -> Place {
        Place { line, clock, number, offset_s }
    }
}

impl From<Place> for Listed {
    fn from(Place { line, clock, number, offset_s }: Place) -> Self {
        Listed(line, clock, number, offset_s)
    }
}

/// What the `source` of a converted patch says, as in `run.dfq:12 (02.03.2026/07:05:09)`.
#[derive(Debug, Clone, Copy)]
pub struct Source<'a> {
    pub file: &'a str,
    pub line: usize,
    /// The text of a time that does not give its own offset.
    pub time: Option<&'a str>,
}

impl<'a> Source<'a> {
    pub fn parse(source: &'a str) -> Option<Source<'a>> {
        let timed = source.strip_suffix(')').and_then(|source| source.rsplit_once(" ("));
        let (place, time) = timed.map_or((source, None), |(place, time)| (place, Some(time)));
        let (file, line) = place.rsplit_once(':')?;
        Some(Source { file, line: line.parse().ok()?, time })
    }
}

impl Outline {
    /// Names a line of a converted file as its patches' `source` does.
    pub fn name_line(&self, line: usize) -> String {
        format!("{}{}{line}", self.name, if self.text.is_some() { ":" } else { " line " })
    }

    /// A message about a patch starts with its line of the JSON Lines. This puts its place in the file there.
    pub fn locate(&self, message: String) -> String {
        let located = || {
            let (line, rest) = message.strip_prefix("line ").filter(|_| self.text.is_some())?.split_once(": ")?;
            let place = self.places.get(line.parse::<usize>().ok()?.checked_sub(1)?)?;
            Some(format!("{}: {rest}", self.name_line(place.line)))
        };
        located().unwrap_or(message)
    }
}
