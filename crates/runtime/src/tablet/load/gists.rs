//! What shows a result of a refused file to be the failure that a patch records.

use super::rivals::wider_names;
use super::row::series;
use foldhash::HashMap;
use std::collections::BTreeSet;
use twinlaw_files::{Glimpse, remark_of_flag};
use twinlaw_history::entry::{Body, Decimal, Patch};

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

/// Failures that are on record. Each accounts for one result, but an overall fail for all that say the same.
pub(super) struct Failures {
    by_description: HashMap<String, Vec<usize>>,
    is_taken: Vec<bool>,
}

impl Failures {
    pub fn new<'a>(all: impl Iterator<Item = Gist<'a>>) -> Self {
        let mut failures = Failures { by_description: HashMap::default(), is_taken: Vec::new() };
        for (index, gist) in all.enumerate() {
            // A refused file's repeats have no numbers, and its samples may not be known.
            for sample in BTreeSet::from([gist.sample, series(gist.sample).0, None]) {
                failures.by_description.entry(Gist { sample, ..gist }.describe()).or_default().push(index);
            }
            failures.is_taken.push(false);
        }
        failures
    }

    /// Whether they account for so many results with this description.
    pub fn have(&self, count: usize, description: &str) -> bool {
        self.by_description
            .get(description)
            .is_some_and(|all| all.len() >= count || description == Gist::default().describe())
    }

    /// Returns whether one was left that has this description.
    pub fn take(&mut self, description: &str) -> bool {
        let Some(indexes) = self.by_description.get_mut(description) else { return false };
        description == Gist::default().describe()
            || std::iter::from_fn(|| indexes.pop()).any(|index| !std::mem::replace(&mut self.is_taken[index], true))
    }
}
