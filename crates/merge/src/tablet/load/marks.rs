//! Row marks, by which the laws count a timed row once, whichever tablets load it and from whichever version of its file.
//!
//! A mark is a hash of what the row says. Nothing else in the file goes into it, so a log may grow at either end, drop its
//! oldest rows or be sorted. Rows that are equal, in their times too, get the first marks of one sequence.
//!
//! Marks are made to compress. The laws compare a lone measurement's time and value, so its mark leaves those out. Each field
//! adds a number of its own, so another heat moves all of a part's marks by the same amount.
//! The hash is a stored format: a later build must give a row the same mark.

use super::file::FileRow;
use super::held::Held;
use super::memory::name;
use super::row::Row;
use foldhash::{HashMap, HashSet};
use twinlaw_files::Clock;
use twinlaw_history::KeyId;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::limits::{MAX_FIELDS, MAX_ROW_MARK};
use twinlaw_history::entry::{Body, Decimal, Time};
use twinlaw_laws::Zone;

/// Gives out the marks for one part's new rows.
pub(super) struct Marks<'t> {
    /// The part's drafts, by their ascending indexes.
    drafts: &'t [usize],
    /// With the content, since a row that damage has left incomplete is mended by a copy.
    held: HashSet<(u64, Time, &'t [u8])>,
    /// The zones in which the marked rows were read, by their local times and their contents.
    zones: HashMap<(i64, &'t [u8]), HashSet<Zone>>,
    /// The marked values that an earlier release read.
    earlier: HashSet<(Time, &'t [u8])>,
    /// How far each sequence has been used.
    used: HashMap<(KeyId, u64, Time, Option<Decimal>), u64>,
    /// The fields of the row before, with their numbers. The next row has most of them too.
    last_fields: Vec<((&'t str, &'t str), u64)>,
    has_own_sources: bool,
    /// The user says that the rows were measured again.
    are_again: bool,
}

impl<'t> Marks<'t> {
    pub fn new(drafts: &'t [usize], held: &'t [Held<'_>], has_own_sources: bool, are_again: bool) -> Self {
        let marked = || held.iter().filter(|it| it.row.head.1.row_mark != 0);
        let mut zones = HashMap::<_, HashSet<_>>::default();
        for (it, zone) in marked().map(|it| (it, Zone::of(&it.run().header().seen))) {
            if let Some(offset_ms) = zone.offset_ms() {
                zones.entry((it.at().unix_ms() + offset_ms, &*it.content)).or_default().insert(zone);
            }
        }
        let earlier = marked().filter(|it| it.run().schema() < 5 && it.row.characteristic().is_some());
        let earlier = earlier.map(|it| (it.at(), &*it.content)).collect();
        let held = marked().map(|it| (it.row.head.1.row_mark, it.at(), &*it.content)).collect();
        Marks {
            drafts,
            held,
            zones,
            earlier,
            used: HashMap::default(),
            last_fields: Vec::new(),
            has_own_sources,
            are_again,
        }
    }

    /// Whether it corrects the zone or the fields of a recorded row. As that row's copy, it would be withdrawn with it.
    fn is_held_otherwise(&self, row: &FileRow<'_>, date: Time) -> bool {
        let local = row.zone.offset_ms().map(|offset_ms| (date.unix_ms() + offset_ms, &*row.content));
        local.and_then(|it| self.zones.get(&it)).is_some_and(|zones| zones.iter().any(|zone| *zone != row.zone))
            || self.earlier.contains(&(date, &*row.content))
    }

    /// The mark of each draft of a row that is to be saved. A row gets none if it has no time of day of its own, or if it
    /// was measured again and yet restates a recorded row, since its time is then false.
    pub fn give(&mut self, row: &FileRow<'t>) -> Vec<(usize, u64, Zone)> {
        let Some(date) = row.date.filter(|date| row.clock == Clock::Own && !self.is_held_otherwise(row, *date)) else {
            return Vec::new();
        };
        // Ties go by the distances between marks, as they do by those between places in a call.
        let place = |draft: &usize| self.drafts.partition_point(|it| it < draft) as i64;
        let distances = row.row.patches().map(|(draft, _)| (*draft, place(draft) - place(&row.row.head.0)));
        let distances = Vec::from_iter(distances);
        // Outside JSON Lines, the author may be only whoever loads the file.
        let (by, source, fields) = row.row.details(self.has_own_sources);
        let sample = if row.number.is_some() { row.series() } else { row.row.sample() };
        let texts = [by.filter(|_| self.has_own_sources), source, sample].map(|it| it.map(str::to_owned).to_cbor());
        let layout = Vec::from_iter(distances.iter().flat_map(|(_, distance)| distance.to_be_bytes()));
        let mut head = row.row.head.1.clone();
        self.last_fields.truncate(fields.len());
        for (place, own @ (field, text)) in fields.into_iter().enumerate() {
            if self.last_fields.get(place).is_none_or(|(last, _)| *last != own) {
                let number = number("row field", &[field.as_bytes(), &[0xff], text.as_bytes()]);
                self.last_fields.resize(self.last_fields.len().max(place + 1), (own, 0));
                self.last_fields[place] = (own, number % (MAX_ROW_MARK / 4 / MAX_FIELDS as u64));
            }
        }
        let of_fields: u64 = self.last_fields.iter().map(|(_, number)| number).sum();
        let (value, said) = match &mut head.body {
            Body::Measure(lone) if row.row.further.is_empty() => {
                (lone.value.take(), Row { head: ((), head), further: Vec::new() }.content())
            }
            _ => (None, [&date.unix_ms().to_be_bytes(), &*row.content].concat()),
        };
        let sequence = name("row", &[&(layout.len() as u64).to_be_bytes(), &texts.concat(), &layout, &said]);
        let used = self.used.entry((sequence, of_fields, date, value.map(Decimal::without_zeros))).or_default();
        loop {
            // The middle half of the range leaves room for any distance.
            let own = number("row mark", &[&sequence.0, &used.to_be_bytes()]) % (MAX_ROW_MARK / 4);
            let mark = MAX_ROW_MARK / 4 + own + of_fields;
            if !self.held.contains(&(mark, date, &*row.content)) {
                *used += 1;
                return distances
                    .into_iter()
                    .map(|(draft, it)| (draft, mark.wrapping_add_signed(it), row.zone))
                    .collect();
            } else if self.are_again {
                return Vec::new();
            }
            *used += 1;
        }
    }
}

/// The mark of the flag with this text, for a result of a refused file. `start` is the hash of the file up to there.
pub(super) fn of_a_stand_in(start: &[u8; 32], text: &str) -> u64 {
    MAX_ROW_MARK / 4 + number("stand-in", &[start, text.as_bytes()]) % (MAX_ROW_MARK / 2)
}

fn number(kind: &str, pieces: &[&[u8]]) -> u64 {
    u64::from_be_bytes(*name(kind, pieces).0.first_chunk().expect("8 of 32 bytes"))
}
