//! Copies of a file's row that tablets read in different time zones. From laws 5 on, they count once.

use super::{IndexMap, Saved};
use twinlaw_history::EntryId;
use twinlaw_history::entry::{MarkedValue, WrittenValue};

#[derive(Debug, Clone, Default)]
pub(super) struct Zones {
    /// How each written value was first read.
    first_readings: IndexMap<WrittenValue, MarkedValue>,
    /// For each reading that is joined to another, the index of its set.
    set_of_reading: IndexMap<MarkedValue, usize>,
    set_of_id: IndexMap<EntryId, usize>,
    /// One that was merged into another is empty.
    sets: Vec<Set>,
}

#[derive(Debug, Clone, Default)]
struct Set {
    readings: Vec<MarkedValue>,
    ids: Vec<EntryId>,
    copies: Vec<Saved>,
}

impl Zones {
    /// Takes in a measurement. `copies_at` gives all that have one reading, with the new one among them. Returns whether it
    /// has a copy with another date.
    pub fn add(
        &mut self,
        new: (EntryId, Saved),
        (reading, written): (MarkedValue, Option<WrittenValue>),
        copies_at: impl Fn(MarkedValue) -> Vec<(EntryId, Saved)>,
    ) -> bool {
        if let Some(&set) = self.set_of_reading.get(&reading) {
            self.put(set, [], [new]);
        }
        let first = written.map_or(reading, |written| *self.first_readings.entry(written).or_insert(reading));
        if first != reading {
            let mut both = [first, reading].map(|it| {
                self.set_of_reading.get(&it).copied().unwrap_or_else(|| {
                    self.sets.push(Set::default());
                    self.put(self.sets.len() - 1, [it], copies_at(it));
                    self.sets.len() - 1
                })
            });
            both.sort_by_key(|set| self.sets[*set].ids.len());
            let [smaller, larger] = both;
            if smaller != larger {
                let Set { readings, ids, copies } = std::mem::take(&mut self.sets[smaller]);
                self.put(larger, readings, ids.into_iter().zip(copies));
            }
        }
        self.set_of_reading.contains_key(&reading)
    }

    fn put(
        &mut self,
        set: usize,
        readings: impl IntoIterator<Item = MarkedValue>,
        copies: impl IntoIterator<Item = (EntryId, Saved)>,
    ) {
        for reading in readings {
            self.set_of_reading.insert(reading, set);
            self.sets[set].readings.push(reading);
        }
        for (id, copy) in copies {
            self.set_of_id.insert(id, set);
            self.sets[set].ids.push(id);
            self.sets[set].copies.push(copy);
        }
    }

    /// `None` if all of its copies have one date.
    pub fn copies_of(&self, id: &EntryId) -> Option<&[Saved]> {
        Some(&self.sets[*self.set_of_id.get(id)?].copies)
    }

    pub fn size_bytes(&self) -> usize {
        self.first_readings.len() * 176 + self.set_of_id.len() * 256
    }
}
