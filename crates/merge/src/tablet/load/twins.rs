//! Pairs a file's rows with the recorded rows that they equal exactly, each once.

use super::file::FileRow;
use super::held::{Held, Standing};
use super::memory::Log;
use super::rivals::wider_names;
use super::row::{Details, measure, series};
use foldhash::{HashMap, HashSet};
use std::collections::{BTreeSet, VecDeque};
use std::hash::Hash;
use twinlaw_files::{Clock, Source};
use twinlaw_history::entry::{Body, Decimal, Time};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum When<'a> {
    At(Time),
    /// As the file wrote it. A recorded row does not say whether its date is its own, so it has this form too.
    Text(Option<&'a str>),
    /// Any time on this line of its file.
    OnLine(usize),
    Any,
}

/// What twins have in common beside their content.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Likeness {
    Exact,
    Corrected,
    AtItsTime,
    OnItsLine,
}

pub(super) struct Twins<'t, 'a> {
    rows: &'t [FileRow<'a>],
    held: &'t [Held<'a>],
    has_own_sources: bool,
    /// For each row, its twin's index.
    of_row: Vec<Option<usize>>,
    is_taken: Vec<bool>,
}

impl<'t, 'a> Twins<'t, 'a> {
    pub fn new(rows: &'t [FileRow<'a>], held: &'t [Held<'a>], has_own_sources: bool) -> Self {
        let (of_row, is_taken) = (vec![None; rows.len()], vec![false; held.len()]);
        Twins { rows, held, has_own_sources, of_row, is_taken }
    }

    pub fn of(&self, row: usize) -> Option<&'t Held<'a>> {
        self.of_row[row].map(|twin| &self.held[twin])
    }

    /// The recorded rows that have no twin in the file so far.
    pub fn single(&self) -> impl Iterator<Item = &'t Held<'a>> {
        self.held.iter().zip(&self.is_taken).filter(|(_, is_taken)| !**is_taken).map(|(held, _)| held)
    }

    /// Pairs those of the chosen rows that are still single.
    pub fn pair(&mut self, is_chosen: impl Fn(&FileRow<'a>) -> bool, may_be_twin: impl Fn(&Held<'a>) -> bool) {
        self.pair_by(Likeness::Exact, is_chosen, may_be_twin);
    }

    /// The same for a file that replaces the recorded one. A patch that is no value may differ in its time and its details.
    pub fn pair_as_corrected(
        &mut self,
        is_chosen: impl Fn(&FileRow<'a>) -> bool,
        may_be_twin: impl Fn(&Held<'a>) -> bool,
    ) {
        self.pair_by(Likeness::Corrected, is_chosen, may_be_twin);
    }

    /// Whether it is a flag that a reader has worded. The flags of two inspections are then often equal.
    pub fn is_a_readers_flag(&self) -> impl Fn(&Held<'_>) -> bool + Copy + use<> {
        let is_converted = !self.has_own_sources;
        move |held| is_converted && matches!(held.row.head.1.body, Body::Flag(_))
    }

    /// Pairs such flags by a time of day, or else only with those of the `logs` that the file is a version of.
    pub fn pair_flags(&mut self, logs: &HashSet<Option<Log>>, is_replacing: bool) {
        let is_a_flag = self.is_a_readers_flag();
        self.pair(|row| row.clock != Clock::None, is_a_flag);
        let is_its_own = |held: &Held<'a>| is_a_flag(held) && logs.contains(&held.log);
        self.pair(|_| true, is_its_own);
        self.pair_but_for_time(|_| true, is_its_own);
        if is_replacing {
            [Likeness::AtItsTime, Likeness::OnItsLine]
                .into_iter()
                .for_each(|it| self.pair_by(it, |_| true, is_its_own));
        }
    }

    /// Pairs the chosen rows with those to which an earlier release gave a later time, such as that of the load.
    pub fn pair_but_for_time(&mut self, is_chosen: impl Fn(usize) -> bool, may_be_twin: impl Fn(&Held<'a>) -> bool) {
        self.pair_as_read_earlier(
            |held| may_be_twin(held).then(|| (&*held.content, series(held.row.sample()).0)),
            |index, row| Vec::from_iter(is_chosen(index).then(|| (&*row.content, series(row.row.sample()).0))),
        );
    }

    /// Pairs the chosen rows with withdrawn results of which an earlier release read less, such as only the verdict.
    pub fn pair_with_withdrawn(&mut self, is_chosen: impl Fn(usize) -> bool) {
        let gist =
            |value: Option<Decimal>, verdict| (value.map(Decimal::without_zeros), value.map_or(verdict, |_| None));
        self.pair_as_read_earlier(
            |held| {
                let it = measure(&held.row.head.1).filter(|_| held.standing == Standing::Withdrawn)?;
                Some((it.characteristic, gist(it.value, it.verdict)))
            },
            |index, row| {
                let Some(it) = measure(&row.row.head.1).filter(|_| is_chosen(index)) else { return Vec::new() };
                let names = [it.characteristic].into_iter().chain(wider_names(it.characteristic));
                names.flat_map(|name| [it.value, None].map(|value| (name, gist(value, it.verdict)))).collect()
            },
        );
    }

    /// Twins have a key in common. Each release has read JSON Lines alike.
    fn pair_as_read_earlier<K: Copy + Eq + Hash>(
        &mut self,
        key_of_held: impl Fn(&'t Held<'a>) -> Option<K>,
        keys_of_row: impl Fn(usize, &'t FileRow<'a>) -> Vec<K>,
    ) {
        let mut free = HashMap::<_, BTreeSet<_>>::default();
        for (index, held) in self.held.iter().enumerate().filter(|(at, _)| !self.is_taken[*at]) {
            if let Some(key) = key_of_held(held).filter(|_| held.is_of_an_earlier_reader()) {
                free.entry((key, held.row.time_text())).or_default().insert((held.at(), index));
            }
        }
        if free.is_empty() || self.has_own_sources {
            return;
        }
        for (index, row) in self.rows.iter().enumerate() {
            // The same text is the same time. With no text, the recorded time is the row's or a later one.
            let times = row.row.time_text().map(|text| (Some(text), None)).into_iter().chain([(None, row.date)]);
            let keys = keys_of_row(index, row).into_iter();
            let mut sought = keys.flat_map(|key| times.clone().map(move |time| (key, time)));
            self.of_row[index] = self.of_row[index].or_else(|| {
                sought.find_map(|(key, (text, earliest))| {
                    let equal = free.get_mut(&(key, text))?;
                    let twin = *earliest.map_or(equal.first(), |at| equal.range((at, 0)..).next())?;
                    equal.take(&twin).map(|(_, twin)| twin)
                })
            });
            self.of_row[index].into_iter().for_each(|twin| self.is_taken[twin] = true);
        }
    }

    /// A sample that is only a row's place among its repeats changes when rows move, so it decides only among equal rows.
    fn pair_by(
        &mut self,
        likeness: Likeness,
        is_chosen: impl Fn(&FileRow<'a>) -> bool,
        may_be_twin: impl Fn(&Held<'a>) -> bool,
    ) {
        for ignores_number in [false, true] {
            let is_open = |(index, row): &(usize, &FileRow<'a>)| {
                self.of_row[*index].is_none() && (row.number.is_some() || !ignores_number) && is_chosen(row)
            };
            let rows = Vec::from_iter(self.rows.iter().enumerate().filter(is_open));
            if rows.is_empty() {
                return;
            }
            let mut free = HashMap::<_, VecDeque<_>>::default();
            let held = self.held.iter().enumerate().filter(|(at, it)| !self.is_taken[*at] && may_be_twin(it));
            let mut held = Vec::from_iter(held);
            held.sort_by_key(|(_, it)| it.standing == Standing::Replaced);
            for (index, held) in held {
                let sample = if ignores_number { series(held.row.sample()).0 } else { held.row.sample() };
                let (whens, details) = self.forms(held, likeness);
                for when in whens {
                    free.entry((&*held.content, sample, when, details.clone())).or_default().push_back(index);
                }
            }
            if free.is_empty() {
                return;
            }
            for (index, row) in rows {
                let sample = if ignores_number { row.series() } else { row.row.sample() };
                let when = row.date.map_or(When::Text(row.row.time_text()), When::At);
                let forms = [
                    (when, Some(row.row.details(self.has_own_sources))),
                    (when, None),
                    (When::Any, None),
                    (When::OnLine(row.line), None),
                ];
                self.of_row[index] = forms.into_iter().find_map(|(when, details)| {
                    let equal = free.get_mut(&(&*row.content, sample, when, details))?;
                    std::iter::from_fn(|| equal.pop_front()).find(|twin| !self.is_taken[*twin])
                });
                self.of_row[index].into_iter().for_each(|twin| self.is_taken[twin] = true);
            }
        }
    }

    /// The times that a row may have to be its twin, and the details unless any will do.
    fn forms(&self, held: &Held<'a>, likeness: Likeness) -> ([When<'a>; 2], Option<Details<'a>>) {
        let stands = held.standing == Standing::Stands;
        let (is_replacing, times) =
            (likeness == Likeness::Corrected, [When::At(held.at()), When::Text(held.row.time_text())]);
        // Only a value can be withdrawn, so another patch with a corrected date would stand beside the old one.
        match (likeness, held.row.head.1.source.and_then(Source::parse)) {
            (Likeness::OnItsLine, Some(source)) => return ([When::OnLine(source.line); 2], None),
            (Likeness::AtItsTime | Likeness::OnItsLine, _) => return (times, None),
            _ if is_replacing && held.row.characteristic().is_none() && !self.has_own_sources => {
                return ([When::Any; 2], None);
            }
            _ => {}
        }
        // Earlier releases dropped a file's fields. That makes no new row, unless the new one is to replace the old.
        let has_details = !held.is_of_an_earlier_reader() || (is_replacing && stands);
        (times, has_details.then(|| held.row.details(self.has_own_sources)))
    }
}
