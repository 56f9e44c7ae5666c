//! A row is what a load saves or leaves out whole: a measurement with its further values, or one patch of another kind.

use twinlaw_files::{Source, is_an_echo};
use twinlaw_history::cbor::Writer;
use twinlaw_history::entry::{Body, Decimal, Measure, Patch, Tie, Time};

/// Each patch comes with a `T` that says where it is.
pub(super) struct Row<'a, T> {
    pub head: (T, Patch<'a>),
    pub further: Vec<(T, Patch<'a>)>,
}

/// Puts one writer's patches for one part into rows.
pub(super) struct Gatherer<'a, T> {
    /// They wait for their value.
    gauges: Vec<(T, Patch<'a>)>,
    /// Where its latest measurement is among the rows.
    latest: Option<usize>,
}

impl<'a, T> Gatherer<'a, T> {
    pub fn new() -> Self {
        Gatherer { gauges: Vec::new(), latest: None }
    }

    /// `tie` says only which kind of further value the patch is, if it is one.
    pub fn add(&mut self, rows: &mut Vec<Row<'a, T>>, patch: (T, Patch<'a>), tie: Option<Tie>) {
        match (tie, self.latest) {
            _ if !matches!(patch.1.body, Body::Measure(_)) => rows.push(Row { head: patch, further: Vec::new() }),
            (Some(Tie::Gauge { .. }), _) => self.gauges.push(patch),
            (Some(Tie::Value { .. }), Some(latest)) => {
                rows[latest].further.extend(self.gauges.drain(..).chain([patch]))
            }
            _ => {
                self.latest = Some(rows.len());
                rows.push(Row { head: patch, further: std::mem::take(&mut self.gauges) });
            }
        }
    }
}

pub(super) fn measure<'p, 'a>(patch: &'p Patch<'a>) -> Option<&'p Measure<'a>> {
    if let Body::Measure(measure) = &patch.body { Some(measure) } else { None }
}

/// The name that a sample shares with its repeats, and its number among them. The first has no number of its own.
pub(super) fn series(sample: Option<&str>) -> (Option<&str>, usize) {
    let Some(sample) = sample else { return (None, 1) };
    let (name, last) = sample.rsplit_once('/').map_or((None, sample), |(name, last)| (Some(name), last));
    last.parse().map_or((Some(sample), 1), |number| (name, number))
}

impl<'a, T> Row<'a, T> {
    pub fn patches(&self) -> impl Iterator<Item = &(T, Patch<'a>)> {
        [&self.head].into_iter().chain(&self.further)
    }

    /// None unless it is a measurement.
    pub fn characteristic(&self) -> Option<&'a str> {
        measure(&self.head.1).map(|it| it.characteristic)
    }

    pub fn sample(&self) -> Option<&'a str> {
        measure(&self.head.1)?.sample
    }

    /// What one of its patches' samples adds to the row's, such as `max`.
    pub fn addition(&self, sample: Option<&'a str>) -> Option<&'a str> {
        let rest = sample?.strip_prefix(self.sample().unwrap_or_default());
        rest.map_or(sample, |rest| Some(rest.trim_start_matches('/')).filter(|rest| !rest.is_empty()))
    }

    /// Its time as its file wrote it, if that gave no offset.
    pub fn time_text(&self) -> Option<&'a str> {
        Source::parse(self.head.1.source?)?.time
    }

    /// All that it says of its part, but for its sample, its time and its [details](Row::details).
    pub fn content(&self) -> Vec<u8> {
        let mut content = Vec::with_capacity(64);
        for (_, patch) in self.patches() {
            let mut body = patch.body.clone();
            match &mut body {
                Body::Measure(it) => {
                    [it.value, it.lower, it.upper] =
                        [it.value, it.lower, it.upper].map(|it| it.map(Decimal::without_zeros));
                    (it.sample, it.tie, it.further_count) = (self.addition(it.sample), None, 0);
                }
                Body::Untag { adds, .. } => adds.clear(),
                Body::Correct(fix) => fix.number = 0,
                _ => {}
            }
            Patch::new(Time::default(), body).encode(&mut Writer::new(&mut content));
        }
        content
    }

    /// Its author and its fields. JSON Lines state their own `source` too, where a converted file has only its name.
    pub fn details(&self, has_own_source: bool) -> Details<'a> {
        let Patch { by, source, fields, .. } = self.head.1;
        // Earlier releases wrote no such echo, and it makes no other row.
        let stated = fields.iter().filter(|field| !is_an_echo(*field, fields.iter()));
        (by, source.filter(|_| has_own_source), stated.collect())
    }
}

pub(super) type Details<'a> = (Option<&'a str>, Option<&'a str>, Vec<(&'a str, &'a str)>);
