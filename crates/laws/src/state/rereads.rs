//! Copies of a timed row that tablets read differently: in two time zones, or with two releases. This is from laws 5 on.
//!
//! Each patch gets one [`Kinship`], and copies are those with the same. So no chain of likenesses can join two rows of a log.
//! Nothing is worked out until two rows that were read differently are near in time.

use super::calls::{Content, Saved};
use super::evidence::{Evidence, IndexMap, Subject};
use super::numbers::Zone;
use crate::Laws;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::OnceLock;
use twinlaw_history::EntryId;
use twinlaw_history::entry::{Body, Decimal, Patch, Time};

/// The marks of one result are neighbours, and those of two are as far apart as two hashes.
const RESULT_BITS: u32 = 30;

/// A measurement or a flag with a row mark.
#[derive(Debug, Clone, Copy)]
struct Marked {
    subject: Subject,
    row_mark: u64,
    zone: Zone,
    is_earlier: bool,
    /// It is a further value or has some.
    is_tied: bool,
}

/// What copies have in common.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Kinship {
    Flag(u64),
    Value(u64, Time, Option<Decimal>),
    /// The index of a row that goes by its local time, and a distance from its least mark.
    Rezoned(usize, u64),
}

/// One row as it was read in one zone, or in none. It has the indexes of its patches by their marks, each list by position.
#[derive(Default)]
struct Reading(BTreeMap<u64, Vec<usize>>);

impl Reading {
    fn first(&self) -> usize {
        self.0.values().next().expect("a reading has a patch")[0]
    }

    fn by_distance(&self) -> impl Iterator<Item = (u64, &[usize])> {
        let least = *self.0.keys().next().expect("a reading has a patch");
        self.0.iter().map(move |(mark, copies)| (mark - least, &copies[..]))
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Likeness {
    /// The mark of a lone value does not depend on its time.
    Mark(u64, Option<Decimal>),
    /// With each patch's distance, and its fields.
    Content(Vec<(u64, Content, u32)>),
}

#[derive(Debug, Clone, Default)]
struct Sets {
    /// The index of each patch's set, and whether the patch is misread.
    by_id: IndexMap<EntryId, (usize, bool)>,
    /// The first of each set is of the same reading, for all the patches of a row.
    sets: IndexMap<Kinship, Vec<Saved>>,
}

#[derive(Debug, Clone, Default)]
pub(crate) struct Rereads {
    marked: Vec<Marked>,
    /// The dates of the rows that were read in each zone, by earlier releases or not.
    dates_ms: IndexMap<(Zone, bool), RangeInclusive<i64>>,
    /// None while the copies are surely those of laws 4, as they are for a patch that this lacks.
    sets: Option<OnceLock<Sets>>,
}

impl Rereads {
    pub fn size_bytes(&self) -> usize {
        self.marked.len() * (size_of::<Marked>() + if self.sets.is_some() { 224 } else { 0 })
    }
}

impl Evidence {
    /// Takes in a subject with a row mark.
    #[inline]
    pub(super) fn place_among_rereads(&mut self, subject: Subject, patch: &Patch<'_>, zone: Zone, schema: u64) {
        let is_tied = match &patch.body {
            Body::Measure(it) => it.tie.is_some() || it.further_count > 0,
            Body::Flag(_) => false,
            _ => return,
        };
        let is_a_copy = !self.copies_of(Laws::Four, &self.origin(subject).0.id).is_empty();
        let (Rereads { marked, dates_ms, sets }, at_ms) = (&mut self.rereads, patch.at.unix_ms());
        marked.push(Marked { subject, row_mark: patch.row_mark, zone, is_earlier: schema < 5, is_tied });
        let own = dates_ms.entry((zone, schema < 5)).or_insert(at_ms..=at_ms);
        *own = at_ms.min(*own.start())..=at_ms.max(*own.end());
        let is_near = |(&(other, is_earlier), dates): (&(Zone, bool), &RangeInclusive<i64>)| {
            let shift_ms = zone.offset_ms().zip(other.offset_ms()).map_or(0, |(own, other)| own - other);
            let may_meet_at_once = is_earlier != (schema < 5) || (sets.is_some() && other != zone);
            (shift_ms != 0 && dates.contains(&(at_ms + shift_ms))) || (may_meet_at_once && dates.contains(&at_ms))
        };
        if (is_a_copy && sets.is_some()) || dates_ms.iter().any(is_near) {
            *sets = Some(OnceLock::new());
            self.calls.note_repeat();
        }
    }

    /// A patch's set, and whether it is misread. None if laws 4 have the same answer.
    #[inline]
    pub(super) fn reread(&self, id: &EntryId) -> Option<(&[Saved], bool)> {
        let Sets { by_id, sets } = self.rereads.sets.as_ref()?.get_or_init(|| Sorting::of(self).sets());
        by_id.get(id).map(|(set, is_misread)| (&sets[*set][..], *is_misread))
    }
}

impl super::State {
    /// One of the copies of a patch with a row mark, which is the same for all of them. None if their marks show the copies.
    pub fn first_reading(&self, id: &EntryId) -> Option<EntryId> {
        let first = self.evidence.reread(id)?.0[0].subject()?;
        Some(self.evidence.origin(first).0.id)
    }
}

struct Sorting<'a> {
    evidence: &'a Evidence,
    /// By position, as are the readings.
    marked: Vec<Marked>,
    readings: Vec<Reading>,
}

impl<'a> Sorting<'a> {
    #[cold]
    fn of(evidence: &'a Evidence) -> Self {
        let mut sorting = Sorting { evidence, marked: evidence.rereads.marked.clone(), readings: Vec::new() };
        sorting.marked.sort_unstable_by_key(|it| evidence.origin(it.subject).0);
        let mut readings = IndexMap::<_, Reading>::default();
        for (index, it) in sorting.marked.iter().enumerate() {
            let row = if it.is_tied { Err(it.row_mark >> RESULT_BITS) } else { Ok(sorting.by_mark(index)) };
            let reading = readings.entry((evidence.date(it.subject), it.zone, row)).or_default();
            reading.0.entry(it.row_mark).or_default().push(index);
        }
        Sorting { readings: readings.into_values().collect(), ..sorting }
    }

    /// As under laws 4.
    fn by_mark(&self, index: usize) -> Kinship {
        let Marked { subject, row_mark, .. } = self.marked[index];
        match self.evidence.measurement(subject) {
            Some(row) => Kinship::Value(row_mark, row.at, row.value.map(Decimal::without_zeros)),
            None => Kinship::Flag(row_mark),
        }
    }

    fn content(&self, reading: &Reading) -> Vec<(u64, Content, u32)> {
        let said = |(distance, copies): (_, &[usize])| {
            let subject = self.marked[copies[0]].subject;
            (distance, self.evidence.content(Saved::Subject(subject)), self.evidence.field_set_of(subject))
        };
        reading.by_distance().map(said).collect()
    }

    /// The readings of each row, by its local time. Equal rows at one time pair off in their order. There are none unless several
    /// zones have read some row, which shows that one instant no longer means one row.
    fn rezoned(&self) -> impl Iterator<Item = Vec<&Reading>> {
        let (mut counts, mut rows) = (IndexMap::<_, usize>::default(), IndexMap::<_, Vec<_>>::default());
        for reading in &self.readings {
            let Marked { subject, zone, is_tied, .. } = self.marked[reading.first()];
            let Some(offset_ms) = zone.offset_ms() else { continue };
            let likeness = match self.by_mark(reading.first()) {
                Kinship::Value(mark, _, value) if !is_tied => Likeness::Mark(mark, value),
                _ => Likeness::Content(self.content(reading)),
            };
            let row = (self.evidence.date(subject).unix_ms() + offset_ms, likeness);
            let number = *counts.entry((zone, row.clone())).and_modify(|count| *count += 1).or_default();
            rows.entry((row, number)).or_default().push(reading);
        }
        let is_any_reread = rows.values().any(|readings| readings.len() > 1);
        rows.into_values().filter(move |_| is_any_reread)
    }

    /// Each misread reading, with the one that has more of its fields.
    fn misread(&self) -> Vec<[&Reading; 2]> {
        let mut alike = IndexMap::<_, Vec<_>>::default();
        for reading in &self.readings {
            let Kinship::Value(_, at, _) = self.by_mark(reading.first()) else { continue };
            let said = Vec::from_iter(self.content(reading).into_iter().map(|(distance, said, _)| (distance, said)));
            alike.entry((at, said)).or_default().push(reading);
        }
        let has =
            |it: &Reading, is_earlier| it.0.values().flatten().any(|it| self.marked[*it].is_earlier == is_earlier);
        let fields = |it: &Reading| Vec::from_iter(self.evidence.fields_of(self.marked[it.first()].subject).iter());
        let mut pairs = Vec::new();
        for readings in alike.into_values() {
            let (earlier, later): (Vec<_>, Vec<_>) = readings.into_iter().partition(|it| has(it, true));
            let [only] = earlier[..] else { continue };
            let is_confirmed =
                has(only, false) || later.iter().any(|it| self.by_mark(it.first()) == self.by_mark(only.first()));
            let (own, mut later) = (fields(only), later.into_iter().filter(|_| !is_confirmed));
            let has_more = |all: Vec<_>| all.len() > own.len() && own.iter().all(|field| all.contains(field));
            pairs.extend(later.find(|it| has_more(fields(it))).map(|fuller| [only, fuller]));
        }
        pairs
    }

    fn sets(&self) -> Sets {
        let mut kinships = Vec::from_iter((0..self.marked.len()).map(|index| (self.by_mark(index), false)));
        for (row, readings) in self.rezoned().enumerate() {
            for (distance, copies) in readings.into_iter().flat_map(Reading::by_distance) {
                copies.iter().for_each(|index| kinships[*index].0 = Kinship::Rezoned(row, distance));
            }
        }
        let mut followed = IndexMap::default();
        for (index, (kinship, _)) in kinships.iter().enumerate().filter(|it| matches!(it.1.0, Kinship::Rezoned(..))) {
            followed.entry(self.by_mark(index)).or_insert(*kinship);
        }
        for ((kinship, _), _) in kinships.iter_mut().zip(&self.marked).filter(|it| it.1.zone.offset_ms().is_none()) {
            *kinship = *followed.get(kinship).unwrap_or(kinship);
        }
        for [misread, fuller] in self.misread() {
            for (copies, others) in misread.0.values().zip(fuller.0.values()) {
                copies.iter().for_each(|index| kinships[*index] = (kinships[others[0]].0, true));
            }
        }
        let mut indexes = Vec::from_iter(0..self.marked.len());
        // In the order of folding, one writer's row stays together.
        indexes.sort_by_key(|index| (kinships[*index].1, self.marked[*index].subject.index()));
        let mut all = Sets::default();
        for index in indexes {
            let ((kinship, is_misread), subject) = (kinships[index], self.marked[index].subject);
            let set = all.sets.entry(kinship);
            all.by_id.insert(self.evidence.origin(subject).0.id, (set.index(), is_misread));
            set.or_default().push(Saved::Subject(subject));
        }
        all
    }
}
