//! A corrected file saves a row anew if any of its labels has changed. That must not bring back a value that a person has taken back.
//!
//! Plants hold such a part, but those of `cb3e7c20` do not. So this refusal lasts only until the fleet is finalised.

use super::file::FileRow;
use super::held::{Held, Standing, Value};
use super::row::{Row, measure, series};
use foldhash::{HashMap, HashSet};
use twinlaw_history::entry::{Decimal, Time};

/// What stays when a row's time, fields, gauge or limits are mended: its characteristic, its series and its value.
type Gist<'a> = (&'a str, Option<&'a str>, Value);

fn gist<'a, T>(row: &Row<'a, T>) -> Option<Gist<'a>> {
    let it = measure(&row.head.1)?;
    let value = (it.value.map(Decimal::without_zeros), it.verdict.filter(|_| it.value.is_none()));
    Some((it.characteristic, series(it.sample).0, value))
}

/// The values with one gist that were taken back.
struct Group<'t, 'a> {
    first: &'t Held<'a>,
    /// A row that is dated after this was measured after they were loaded.
    until: Time,
    times: HashSet<&'a str>,
    /// How many sound values a row of the file could be instead.
    sound: usize,
}

impl Group<'_, '_> {
    fn may_have(&self, date: Option<Time>, text: Option<&str>) -> bool {
        date.is_none_or(|date| date <= self.until) || text.is_some_and(|text| self.times.contains(text))
    }
}

/// The values that were voided, withdrawn or corrected by their ids, and that no row of the file equals.
pub(super) struct TakenBack<'t, 'a>(HashMap<Gist<'a>, Group<'t, 'a>>);

impl<'t, 'a> TakenBack<'t, 'a> {
    pub fn new(single: impl Iterator<Item = &'t Held<'a>>) -> Self {
        let (taken_back, others): (Vec<_>, Vec<_>) = single.partition(|it| it.is_taken_back());
        let mut groups = HashMap::default();
        for (first, gist) in taken_back.into_iter().filter_map(|it| Some((it, gist(&it.row)?))) {
            let new = || Group { first, until: first.at(), times: HashSet::default(), sound: 0 };
            let group = groups.entry(gist).or_insert_with(new);
            group.until = first.loaded_at.into_iter().fold(group.until.max(first.at()), Time::max);
            group.times.extend(first.row.time_text());
        }
        for held in others.into_iter().filter(|it| it.standing == Standing::Stands) {
            if let Some(group) = gist(&held.row).and_then(|gist| groups.get_mut(&gist)) {
                let text = held.row.time_text();
                group.sound += usize::from(group.may_have(text.map(|_| held.at()), text));
            }
        }
        TakenBack(groups)
    }

    /// The value that a new row would bring back. Ask once for each row.
    pub fn revived_by(&mut self, row: &FileRow<'a>) -> Option<&'t Held<'a>> {
        let group = self.0.get_mut(&gist(&row.row)?).filter(|it| it.may_have(row.date, row.row.time_text()))?;
        let is_a_sound_one = group.sound > 0;
        group.sound -= usize::from(is_a_sound_one);
        (!is_a_sound_one).then_some(group.first)
    }
}
