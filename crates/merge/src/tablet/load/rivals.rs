//! Whether a row may be one that its part has from another file, or a correction of one.

use super::file::FileRow;
use super::held::{Held, Standing, Value, file_of};
use super::memory::Log;
use super::row::{measure, series};
use super::twins::When;
use foldhash::HashMap;
use twinlaw_files::Clock;
use twinlaw_history::entry::{Decimal, Measure, Verdict};

/// Time zones are up to 26 hours apart, and a time may have been rounded too.
const SAME_TIME_MS: i64 = 27 * 3_600_000;

/// Why a row cannot be saved without the user's word.
#[derive(Debug, Clone, Copy)]
pub(super) enum Clash {
    Undated,
    NotLater,
    Repeats,
    /// Its time is written as a recorded one's is, and is read otherwise.
    Redated,
    /// It is no measurement, and an equal patch is recorded.
    Equal,
}

/// What a value may be known by.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Sign {
    /// With its own digits.
    Value(i128, u8),
    /// With fewer.
    Rounded(i128, u8),
    Verdict(Verdict),
    /// The first release kept only the verdict of some values.
    VerdictOfAValue(Verdict),
}

/// The value to each smaller number of decimals. A half may have gone either way.
fn roundings(value: Decimal) -> impl Iterator<Item = (i128, u8)> {
    (0..value.scale())
        .flat_map(move |scale| {
            let Some(unit) = 10_i128.checked_pow((value.scale() - scale).into()) else {
                return [Some((0, scale)), None];
            };
            let (below, rest) = (value.integer().div_euclid(unit), value.integer().rem_euclid(unit));
            [(rest <= unit / 2).then_some((below, scale)), (rest >= unit / 2).then_some((below + 1, scale))]
        })
        .flatten()
}

fn signs_of_held((value, verdict): Value, is_of_an_earlier_reader: bool) -> Vec<Sign> {
    let Some(value) = value else {
        let of_a_value = verdict.filter(|_| is_of_an_earlier_reader).map(Sign::VerdictOfAValue);
        return verdict.map(Sign::Verdict).into_iter().chain(of_a_value).collect();
    };
    let rounded = roundings(value).map(|(integer, scale)| Sign::Rounded(integer, scale));
    rounded.chain([Sign::Value(value.integer(), value.scale())]).collect()
}

/// The signs of the recorded values that this one repeats, to the digits of the shorter.
fn signs_sought((value, verdict): Value) -> Vec<Sign> {
    let Some(value) = value else { return Vec::from_iter(verdict.map(Sign::Verdict)) };
    let own = [Sign::Value(value.integer(), value.scale()), Sign::Rounded(value.integer(), value.scale())];
    let rounded = roundings(value).map(|(integer, scale)| Sign::Value(integer, scale));
    rounded.chain(own).chain(verdict.map(Sign::VerdictOfAValue)).collect()
}

fn signs_of_row(row: &FileRow<'_>) -> impl Iterator<Item = Sign> {
    row.row.patches().filter_map(|(_, patch)| measure(patch)).flat_map(|it| signs_sought((it.value, it.verdict)))
}

/// The names under which an earlier release may have recorded a characteristic, as `LOC1` for `LOC1.X` or `LOC1#7`.
pub(super) fn wider_names(name: &str) -> impl Iterator<Item = &str> {
    let narrows = |rest: &str| rest.starts_with('#') || rest[1..].starts_with(char::is_alphabetic);
    name.match_indices(['#', '.']).filter(move |(at, _)| narrows(&name[*at..])).map(|(at, _)| &name[..at])
}

/// The recorded results of one characteristic.
struct Results<'t, 'a> {
    /// Oldest first.
    all: Vec<&'t Held<'a>>,
    latest: &'t Held<'a>,
    /// None is from JSON Lines.
    are_all_converted: bool,
    /// By the texts of their times.
    written: HashMap<&'a str, &'t Held<'a>>,
    /// The latest result with each sign. It is filled when a later row comes.
    signs: Option<HashMap<Sign, &'t Held<'a>>>,
}

pub(super) struct Rivals<'t, 'a> {
    by_characteristic: HashMap<&'a str, Vec<&'t Held<'a>>>,
    results: HashMap<&'a str, Option<Results<'t, 'a>>>,
    others: HashMap<(&'t [u8], When<'a>), &'t Held<'a>>,
}

impl<'t, 'a> Rivals<'t, 'a> {
    pub fn new(held: impl Iterator<Item = &'t Held<'a>>) -> Self {
        let (mut by_characteristic, mut others) = (HashMap::<_, Vec<_>>::default(), HashMap::default());
        for held in held {
            match held.row.characteristic() {
                Some(characteristic) => by_characteristic.entry(characteristic).or_default().push(held),
                None => {
                    let whens = [When::Any, When::At(held.at()), When::Text(held.row.time_text())];
                    others.extend(whens.map(|when| ((&*held.content, when), held)));
                }
            }
        }
        Rivals { by_characteristic, results: HashMap::default(), others }
    }

    pub fn of(&mut self, characteristic: &'a str) -> &[&'t Held<'a>] {
        self.results(characteristic).map_or(&[], |results| &results.all)
    }

    fn results(&mut self, characteristic: &'a str) -> Option<&mut Results<'t, 'a>> {
        let find = || {
            let named = |name| self.by_characteristic.get(name).into_iter().flatten().copied();
            let wider = wider_names(characteristic).flat_map(named).filter(|it| it.is_of_an_earlier_reader());
            let mut all = Vec::from_iter(named(characteristic).chain(wider));
            all.sort_by_key(|it| it.at());
            let are_all_converted = all.iter().all(|it| file_of(&it.row.head.1).is_some());
            let written = all.iter().filter_map(|&it| Some((it.row.time_text()?, it))).collect();
            Some(Results { written, latest: all.last()?, are_all_converted, all, signs: None })
        };
        self.results.entry(characteristic).or_insert_with(find).as_mut()
    }

    /// The recorded value that a row gave if it was loaded while its time was half written.
    pub fn cut_from(&mut self, row: &FileRow<'a>) -> Option<&'t Held<'a>> {
        let (text, own) = (row.row.time_text()?, measure(&row.row.head.1)?);
        let Results { written, .. } = self.results(own.characteristic)?;
        // In another file, `2026/3/2` is a day of its own beside `2026/3/20`.
        let is_its_file = |it: &Held<'_>| file_of(&it.row.head.1) == file_of(&row.row.head.1);
        // A whole date that only lacks its time of day is the same day, which other rules notice.
        let cuts = text.match_indices(|c: char| c.is_ascii_digit()).map(|(at, _)| &text[..at]);
        cuts.filter_map(|start| written.get(start).copied()).find(|it| it.values[0].0 == own.value && is_its_file(it))
    }

    /// The standing value of `characteristic` that a flag may stand for: one of the flag's time, or any if it has none.
    pub fn struck_by(&mut self, flag: &FileRow<'a>, characteristic: &'a str) -> Option<&'t Held<'a>> {
        let text = flag.row.time_text();
        let is_of_its_time = |it: &Held<'_>| {
            flag.date.is_none_or(|date| date == it.at()) || (text.is_some() && text == it.row.time_text())
        };
        self.of(characteristic).iter().copied().find(|it| it.standing == Standing::Stands && is_of_its_time(it))
    }

    pub fn clash(&mut self, row: &'t FileRow<'a>) -> Option<(Clash, &'t Held<'a>)> {
        let Some(characteristic) = row.row.characteristic() else {
            let text = row.row.time_text().map(|text| When::Text(Some(text)));
            let mut whens = [row.date.map_or(When::Any, When::At)].into_iter().chain(text);
            return whens.find_map(|when| self.others.get(&(&*row.content, when))).map(|&held| (Clash::Equal, held));
        };
        let Results { all, latest, signs, are_all_converted, written } = self.results(characteristic)?;
        match row.date {
            // "Just now" is later than a machine's file, but it may be the same "now" as that of other JSON Lines.
            None if !(row.is_of_now && *are_all_converted) => return Some((Clash::Undated, latest)),
            Some(date) if date <= latest.at() => return Some((Clash::NotLater, latest)),
            _ => {}
        }
        let signs = signs.get_or_insert_with(|| {
            let signs = |&held: &&'t Held<'a>| {
                let signs = held.values.iter().flat_map(|value| signs_of_held(*value, held.is_of_an_earlier_reader()));
                signs.map(move |sign| (sign, held))
            };
            all.iter().flat_map(signs).collect()
        });
        let mut repeated = signs_of_row(row).filter_map(|sign| signs.get(&sign).copied());
        let Some(date) = row.date else { return repeated.next().map(|held| (Clash::Undated, held)) };
        let repeated = repeated.find(|held| date.unix_ms() - held.at().unix_ms() <= SAME_TIME_MS);
        let redated = || Some((Clash::Redated, *written.get(row.row.time_text()?)?));
        repeated.map(|held| (Clash::Repeats, held)).or_else(redated)
    }
}

/// Whether a row has each value of a recorded one, and has more fields, gauges or limits.
fn only_gains(row: &FileRow<'_>, held: &Held<'_>) -> bool {
    let ((.., fields), (.., held_fields)) = (row.row.details(false), held.row.details(false));
    let is_kept = |old: &Measure<'_>| {
        row.row.patches().filter_map(|(_, patch)| measure(patch)).any(|new| {
            let [old_numbers, numbers] =
                [old, new].map(|it| [it.value, it.lower, it.upper].map(|it| it.map(Decimal::without_zeros)));
            let gains_limits = old_numbers[1..] == [None; 2]
                && numbers[1..] != [None; 2]
                && old.unit.is_none_or(|it| new.unit == Some(it));
            let keeps_limits = gains_limits || (old_numbers, old.unit) == (numbers, new.unit);
            (old_numbers[0], old.verdict, old.gauge) == (numbers[0], new.verdict, new.gauge) && keeps_limits
        })
    };
    let keeps_all = held.row.patches().filter_map(|(_, patch)| measure(patch)).all(is_kept);
    keeps_all && (held_fields.len() < fields.len() || row.content != held.content)
}

/// What shows two rows with one value to be of one measurement.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Occasion<'a> {
    Second(i64),
    /// A spreadsheet cuts the seconds, or rounds them.
    Minute(i64),
    Written(&'a str),
    /// The row lies in the text that this log was loaded from.
    Text(Log),
    /// The two have this day or none, and the row only says more.
    Day(Option<&'a str>),
    /// The two have this day or none, and differ only in their labels. The second text is their sample or its series.
    Sample(Option<&'a str>, Option<&'a str>),
}

/// The recorded values that no row equals. A row may still be one of them, with other fields, limits or digits.
pub(super) struct Restated<'t, 'a>(HashMap<(&'a str, Occasion<'a>, Sign), &'t Held<'a>>);

impl<'t, 'a> Restated<'t, 'a> {
    pub fn new(held: impl Iterator<Item = &'t Held<'a>>) -> Self {
        let mut all = HashMap::default();
        for held in held.filter(|it| !it.is_of_an_earlier_reader()) {
            let Some(characteristic) = held.row.characteristic() else { continue };
            let second = held.at().unix_ms().div_euclid(1000);
            let minutes = [second, second + 30].map(|it| Occasion::Minute(it.div_euclid(60)));
            let others = [
                Some(Occasion::Second(second)),
                held.row.time_text().map(Occasion::Written),
                held.log.map(Occasion::Text),
                Some(Occasion::Day(held.row.time_text())),
                Some(Occasion::Sample(held.row.time_text(), held.row.sample())),
                Some(Occasion::Sample(held.row.time_text(), series(held.row.sample()).0)),
            ];
            let signs = signs_of_held(held.values[0], false);
            for occasion in others.into_iter().flatten().chain(minutes) {
                all.extend(signs.iter().map(|&sign| ((characteristic, occasion, sign), held)));
            }
        }
        Restated(all)
    }

    /// `log` is that of the loaded text that the row lies in. A row that `fails` under another label is a finding of its own.
    pub fn by(&self, row: &FileRow<'a>, log: Option<Log>, fails: bool) -> Option<&'t Held<'a>> {
        let (characteristic, mut occasions) = (row.row.characteristic()?, Vec::from_iter(log.map(Occasion::Text)));
        if let Some(date) = row.date.filter(|_| row.clock != Clock::None) {
            let second = date.unix_ms().div_euclid(1000);
            occasions.extend([second, second - second.rem_euclid(60)].map(Occasion::Second));
            occasions.extend((second % 60 == 0).then_some(Occasion::Minute(second / 60)));
            occasions.extend(row.row.time_text().map(Occasion::Written));
        }
        signs_of_row(row).find_map(|sign| {
            let held = |occasion| self.0.get(&(characteristic, occasion, sign)).copied();
            let of_its_day = || {
                held(Occasion::Day(row.row.time_text())).filter(|it| row.clock == Clock::None && only_gains(row, it))
            };
            let relabelled = || {
                let sample = if row.number.is_some() { row.series() } else { row.row.sample() };
                held(Occasion::Sample(row.row.time_text(), sample))
                    .filter(|it| row.clock == Clock::None && (row.content == it.content || only_gains(row, it)))
            };
            occasions.iter().copied().find_map(held).or_else(of_its_day).or_else(|| (!fails).then(relabelled)?)
        })
    }
}
