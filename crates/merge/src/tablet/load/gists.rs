//! What shows a result of a refused file to be the failure that a patch records.

use super::held::tie_by_name;
use super::rivals::wider_names;
use super::row::series;
use foldhash::HashMap;
use std::collections::BTreeSet;
use twinlaw_files::{Glimpse, remark_of_flag};
use twinlaw_history::entry::{Body, Decimal, Patch, Tie, Time};

/// The default is an overall fail.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Gist<'a> {
    pub characteristic: Option<&'a str>,
    sample: Option<&'a str>,
    /// With no zeros at its end.
    pub value: Option<Decimal>,
    remark: Option<&'a str>,
}

impl<'a> Gist<'a> {
    pub fn of(result: &'a Glimpse) -> Self {
        let [characteristic, sample, value, remark] =
            [&result.characteristic, &result.sample, &result.value, &result.remark].map(Option::as_deref);
        Gist { characteristic, sample, value: value.and_then(|it| it.parse().ok()).map(Decimal::without_zeros), remark }
    }

    pub fn of_a_value(characteristic: Option<&'a str>, value: Decimal) -> Self {
        Gist { characteristic, value: Some(value.without_zeros()), ..Gist::default() }
    }

    pub fn of_patch(patch: &Patch<'a>) -> Self {
        match &patch.body {
            Body::Measure(it) => {
                let value = it.value.map(Decimal::without_zeros);
                Gist { characteristic: Some(it.characteristic), sample: it.sample, value, remark: None }
            }
            Body::Flag(it) => {
                Gist { characteristic: it.characteristic, remark: remark_of_flag(it.code, it.text), ..Gist::default() }
            }
            _ => Gist::default(),
        }
    }

    /// A stand-in's text. A later load goes by it.
    pub fn describe(self) -> String {
        let details = [
            self.sample.map(|sample| format!(" at sample {sample}")),
            self.value.map(|value| format!(" with {value}")),
            self.remark.map(|remark| format!(" for \"{remark}\"")),
        ];
        let details = String::from_iter(details.into_iter().flatten());
        format!("{} fails{details} in a file that was refused", self.characteristic.unwrap_or("the part"))
    }

    /// The first releases gave some results a wider name, and kept only the verdict of others.
    pub fn as_read_earlier(self) -> impl Iterator<Item = Gist<'a>> {
        let names = self.characteristic.into_iter().flat_map(|name| wider_names(name).chain([name]));
        names.flat_map(move |name| {
            [self.value, None].map(|value| Gist { characteristic: Some(name), sample: None, value, ..self })
        })
    }
}

/// One way to know a result's time again. Two results are of one time if they share any.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Occasion {
    Any,
    Undated,
    Written(String),
    At(Time),
    /// In RFC 3339. A spreadsheet that mends a file may respell its times, and cut their seconds.
    Minute(String),
}

impl Occasion {
    /// Those of a time with this text and this instant.
    pub fn all(text: Option<&str>, at: Option<Time>) -> Vec<Occasion> {
        let known =
            Vec::from_iter(text.map(|it| Occasion::Written(it.to_owned())).into_iter().chain(at.map(Occasion::At)));
        if known.is_empty() { vec![Occasion::Undated] } else { known }
    }

    pub fn of(result: &Glimpse) -> Vec<Occasion> {
        Occasion::all(result.time.as_deref(), result.at_ms.map(Time::saturating_from_unix_ms))
    }
}

pub(super) fn minute_of(at_ms: i64) -> String {
    twinlaw_laws::time_text(Time::saturating_from_unix_ms(at_ms.saturating_sub(at_ms.rem_euclid(60_000))))
}

/// Failures that are on record. Each accounts for one result of its time, but an overall fail for all that say the same.
pub(super) struct Failures {
    indexes: HashMap<(String, Occasion), Vec<usize>>,
    is_taken: Vec<bool>,
}

impl Failures {
    pub fn new<'a>(all: impl Iterator<Item = (Gist<'a>, Vec<Occasion>)>) -> Self {
        let mut failures = Failures { indexes: HashMap::default(), is_taken: Vec::new() };
        for (index, (gist, occasions)) in all.enumerate() {
            // A refused file's repeats have no numbers, its extremes have their rows' samples, and its samples may not be known.
            let is_an_extreme = |sample: &&str| matches!(tie_by_name(sample), Some(Tie::Value { .. }));
            let of_its_row = gist.sample.filter(is_an_extreme).map_or(gist.sample, |it| Some(it.rsplit_once('/')?.0));
            for sample in BTreeSet::from([gist.sample, series(gist.sample).0, of_its_row, series(of_its_row).0, None]) {
                let keys = occasions.iter().map(|it| (Gist { sample, ..gist }.describe(), it.clone()));
                keys.for_each(|key| failures.indexes.entry(key).or_default().push(index));
            }
            failures.is_taken.push(false);
        }
        failures
    }

    /// Whether they account for so many results with this description.
    pub fn have(&self, count: usize, description: &str, occasion: Occasion) -> bool {
        let all = self.indexes.get(&(description.to_owned(), occasion));
        all.is_some_and(|all| all.len() >= count || description == Gist::default().describe())
    }

    /// Returns whether one was left that has this gist, on one of these occasions.
    pub fn take(&mut self, gist: Gist<'_>, occasions: &[Occasion]) -> bool {
        occasions.iter().any(|occasion| {
            let Some(indexes) = self.indexes.get_mut(&(gist.describe(), occasion.clone())) else { return false };
            gist == Gist::default()
                || std::iter::from_fn(|| indexes.pop()).any(|index| !std::mem::replace(&mut self.is_taken[index], true))
        })
    }
}
